//! The catalog's leader keeps the lock table, in memory and for one term.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use trefoil_model::Term;

use super::table::{Answer, Claim, HolderId, LockTable};
use crate::catalog::voter::Voter;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, leading_term};

/// A holder's locks end this long after its node last spoke for it.
const SILENCE: Duration = Duration::from_secs(5);
/// A request that waits is answered after this long, and repeated. So it soon finds a new leader.
const LONGEST_WAIT: Duration = Duration::from_millis(300);

/// Asks for locks, and waits a while for them.
#[derive(Serialize, Deserialize)]
pub(super) struct Lock(pub Claim);

impl Call for Lock {
    type Reply = Result<Answer, LeaderError>;
    const NAME: &'static str = "lock";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
}

/// Ends a holder's locks of some steps.
#[derive(Serialize, Deserialize)]
pub(super) struct Unlock(pub HolderId, pub Range<u64>);

impl Call for Unlock {
    type Reply = Result<(), LeaderError>;
    const NAME: &'static str = "unlock";
}

/// Keeps a process's live holders' locks, and ends those of its other holders below `next`, whose [`Unlock`] was lost.
#[derive(Serialize, Deserialize)]
pub(super) struct KeepLocks {
    pub next: HolderId,
    /// Their numbers, ascending.
    pub live: Vec<u64>,
}

impl Call for KeepLocks {
    type Reply = Result<(), LeaderError>;
    const NAME: &'static str = "keep-locks";
    const IS_AWAITED: bool = false;
}

struct Service {
    voter: Arc<Voter>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    term: Term,
    table: LockTable,
    heard: BTreeMap<HolderId, Instant>,
    /// Tells the waiting requests that locks may have been granted.
    released: watch::Sender<()>,
}

impl State {
    fn end_where(&mut self, has_ended: impl Fn(HolderId, Instant) -> bool) {
        for (holder, _) in self.heard.extract_if(.., |&holder, &mut at| has_ended(holder, at)) {
            self.table.release(holder, 0..u64::MAX);
            self.released.send_replace(());
        }
    }
}

/// Serves the calls, which fail unless this node leads the catalog.
pub(crate) fn serve(voter: Arc<Voter>, handlers: &mut Handlers) {
    let service = Arc::new(Service { voter, state: Mutex::default() });
    handlers.serve(&service, Service::lock);
    handlers.serve(&service, |service, Unlock(holder, steps)| async move {
        service.with_state(|state| {
            state.table.release(holder, steps);
            state.released.send_replace(());
        })
    });
    handlers.serve(&service, |service, KeepLocks { next, live }| async move {
        service.with_state(|state| {
            let earlier = HolderId { number: 0, ..next }..next;
            state.heard.range_mut(earlier.clone()).for_each(|(_, at)| *at = Instant::now());
            state.end_where(|it, _| {
                earlier.contains(&it) && live.binary_search(&it.number).is_err()
            });
        })
    });
}

impl Service {
    fn with_state<T>(&self, work: impl FnOnce(&mut State) -> T) -> Result<T, LeaderError> {
        let term =
            self.voter.group().ok_or(LeaderError::NotLeader(None)).and_then(|it| leading_term(&it));
        let mut state = self.state.lock();
        if term.as_ref().ok() != Some(&state.term) {
            *state = State::default();
        }
        state.term = term?;
        Ok(work(&mut state))
    }

    async fn lock(self: Arc<Self>, Lock(claim): Lock) -> Result<Answer, LeaderError> {
        let holder = claim.holder;
        let (answer, mut released) = self.with_state(|state| {
            state.heard.insert(holder, Instant::now());
            state.end_where(|_, heard| heard.elapsed() > SILENCE);
            let answer = state.table.request(claim);
            if answer == Answer::Deadlock {
                state.released.send_replace(());
            }
            (answer, state.released.subscribe())
        })?;
        if answer != Answer::Waiting {
            return Ok(answer);
        }
        let granted = async {
            while released.changed().await.is_ok() {
                if !self.state.lock().table.is_waiting(holder) {
                    return Answer::Granted;
                }
            }
            Answer::Waiting
        };
        Ok(timeout(LONGEST_WAIT, granted).await.unwrap_or(Answer::Waiting))
    }
}
