//! What replies have lately said of nodes' load and replicas' lag and failures.
//!
//! Figures ride on replies, so a node that is being avoided sends none. They are therefore soon
//! forgotten, which sends it a query again and so finds out whether it has recovered.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_model::{NodeId, PartitionId};
use trefoil_router::{Candidate, Load};

const LOAD_LIFE: Duration = Duration::from_millis(250);
const FAILURE_LIFE: Duration = Duration::from_secs(2);
const MAX_LAG_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Trouble {
    Lag(Duration),
    Failure,
}

impl Trouble {
    /// A hiccup must not send queries to a worse layout for long, and finding out that a replica is
    /// still seconds behind costs a query those seconds. So lag is remembered in proportion.
    fn life(self) -> Duration {
        match self {
            Self::Lag(lag) => lag.saturating_mul(4).min(MAX_LAG_LIFE),
            Self::Failure => FAILURE_LIFE,
        }
    }
}

#[derive(Default)]
pub(super) struct Weather {
    loads: Mutex<HashMap<NodeId, (Load, Instant)>>,
    troubles: Mutex<HashMap<(NodeId, PartitionId), (Trouble, Instant)>>,
}

impl Weather {
    pub fn note_load(&self, node: NodeId, load: Load) {
        self.loads.lock().insert(node, (load, Instant::now()));
    }

    pub fn note_troubles(&self, node: NodeId, new: impl Iterator<Item = (PartitionId, Trouble)>) {
        let mut new = new.peekable();
        if new.peek().is_some() {
            let now = Instant::now();
            let mut troubles = self.troubles.lock();
            troubles.retain(|_, (trouble, noted)| now - *noted < trouble.life());
            troubles.extend(new.map(|(partition, trouble)| ((node, partition), (trouble, now))));
        }
    }

    /// A candidate with what is known of this replica at `now`.
    pub fn candidate(&self, node: NodeId, partition: PartitionId, now: Instant) -> Candidate {
        let mut candidate = Candidate { node, ..Candidate::default() };
        if let Some(&(load, noted)) = self.loads.lock().get(&node)
            && now - noted < LOAD_LIFE
        {
            candidate.load = load;
        }
        if let Some(&(trouble, noted)) = self.troubles.lock().get(&(node, partition))
            && now - noted < trouble.life()
        {
            match trouble {
                Trouble::Lag(lag) => candidate.lag = lag,
                Trouble::Failure => candidate.suspect = true,
            }
        }
        candidate
    }
}
