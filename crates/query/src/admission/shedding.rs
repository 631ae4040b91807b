//! Telling the [`Shedder`] the time, and stopping the queries that it refuses.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use trefoil_router::{Class, Demand, QueryId, Shedder, Shortage};
use trefoil_scan::route::Dispatcher;

use crate::worker::Pool;

const TICK: Duration = Duration::from_millis(25);

pub(super) struct Shedding {
    dispatcher: Arc<Dispatcher>,
    workers: Arc<Pool>,
    state: Mutex<State>,
}

struct State {
    shedder: Shedder,
    /// How to stop each of the shedder's queries.
    refusals: HashMap<QueryId, CancellationToken>,
    /// Whether a task is telling the shedder the time.
    is_ticking: bool,
}

impl Shedding {
    pub fn new(threads: usize, dispatcher: Arc<Dispatcher>, workers: Arc<Pool>) -> Arc<Self> {
        let state = State {
            shedder: Shedder::new(threads, Instant::now()),
            refusals: HashMap::new(),
            is_ticking: false,
        };
        Arc::new(Self { dispatcher, workers, state: Mutex::new(state) })
    }

    /// Adds a query, unless it is refused. If it is refused later for being slow, `refusal` is cancelled.
    pub fn enter(self: &Arc<Self>, demand: Demand, refusal: &CancellationToken) -> Option<QueryId> {
        let mut state = self.state.lock();
        let id = state.shedder.enter(demand, Instant::now())?;
        state.refusals.insert(id, refusal.clone());
        if state.shedder.needs_ticks() && !std::mem::replace(&mut state.is_ticking, true) {
            tokio::spawn(self.clone().keep_ticking());
        }
        Some(id)
    }

    /// Says whether a query may go on.
    pub fn revise(&self, id: QueryId, demand: Demand) -> bool {
        self.state.lock().shedder.revise(id, demand)
    }

    /// Must follow for every query that has entered.
    pub fn leave(&self, id: QueryId, is_answered: bool) {
        let mut state = self.state.lock();
        state.refusals.remove(&id);
        state.shedder.leave(id, is_answered, Instant::now());
    }

    /// Whether queries wait for processors: to scan, where no toll is about to end that, or on this node to be planned,
    /// or to be served at all. The last shows as a tick that `took` twice its time. Any host makes ticks a little late.
    fn is_busy(&self, took: Duration) -> bool {
        let do_scans_wait = match self.dispatcher.shortage() {
            Shortage::Lasting => true,
            Shortage::Passing => false,
            Shortage::Unknown => self.dispatcher.is_overworked(),
        };
        do_scans_wait
            || self.workers.waiting() > 0 && self.dispatcher.is_saturated(Class::Panel)
            || took > 2 * TICK
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            tokio::time::sleep(TICK).await;
            let is_busy = self.is_busy(began.elapsed());
            let State { shedder, refusals, is_ticking } = &mut *self.state.lock();
            let refused = shedder.tick(TICK, is_busy, Instant::now());
            refused.iter().filter_map(|id| refusals.get(id)).for_each(CancellationToken::cancel);
            *is_ticking = shedder.needs_ticks();
            if !*is_ticking {
                return;
            }
        }
    }
}
