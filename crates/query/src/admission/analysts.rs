//! Waiting at the analysts' [`Gate`], and telling it the time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use trefoil_model::{ErrorKind, Result, UserId};
use trefoil_router::{Class, Gate, Ticket, Verdict};
use trefoil_scan::route::Dispatcher;

use crate::Running;

const TICK: Duration = Duration::from_millis(25);
/// Timers are good to a millisecond. A tick that is later than this had to wait for a thread.
const LATE: Duration = Duration::from_millis(2);

/// The gate, and those who wait to hear from it.
pub(super) struct Analysts {
    dispatcher: Arc<Dispatcher>,
    state: Mutex<QueueState>,
}

struct QueueState {
    gate: Gate,
    waiting: HashMap<Ticket, oneshot::Sender<Verdict>>,
    /// Whether a task is telling the gate the time.
    is_ticking: bool,
}

/// A query's place at a gate, waiting or running, until it is dropped.
pub(super) struct Place(Arc<Analysts>, Ticket);

impl Analysts {
    pub fn new(threads: usize, dispatcher: Arc<Dispatcher>) -> Arc<Self> {
        let state =
            QueueState { gate: Gate::new(threads), waiting: HashMap::new(), is_ticking: false };
        Arc::new(Self { dispatcher, state: Mutex::new(state) })
    }

    /// How many queries are waiting.
    pub fn waiting(&self) -> usize {
        self.state.lock().waiting.len()
    }

    pub async fn enter(
        self: &Arc<Self>,
        user: UserId,
        cost: Duration,
        running: &Running,
    ) -> Result<Place> {
        running.wait_as(Class::Analyst);
        let (tell, verdict) = oneshot::channel();
        let place = {
            let mut state = self.state.lock();
            let ticket = state.gate.arrive(user, cost, Instant::now());
            state.waiting.insert(ticket, tell);
            state.announce();
            if !state.waiting.is_empty() && !std::mem::replace(&mut state.is_ticking, true) {
                tokio::spawn(self.clone().keep_ticking());
            }
            Place(self.clone(), ticket)
        };
        match verdict.await {
            Ok(Verdict::Admitted) => Ok(place),
            _ => Err(ErrorKind::Overloaded.error("this node has more queries than it can answer")),
        }
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            tokio::time::sleep(TICK).await;
            let elapsed = began.elapsed();
            // Partitions are spread evenly, so this node's load stands for that of the others.
            let is_saturated =
                elapsed > TICK + LATE || self.dispatcher.is_saturated(Class::Analyst);
            let saturated = if is_saturated { elapsed } else { Duration::ZERO };
            let mut state = self.state.lock();
            state.gate.tick(Instant::now(), saturated);
            state.announce();
            if state.waiting.is_empty() {
                state.is_ticking = false;
                return;
            }
        }
    }
}

impl QueueState {
    fn announce(&mut self) {
        for (ticket, verdict) in self.gate.verdicts() {
            // One that has stopped listening is about to leave.
            self.waiting.remove(&ticket).map(|tell| tell.send(verdict));
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.waiting.remove(&self.1);
        state.gate.leave(self.1, Instant::now());
        state.announce();
    }
}
