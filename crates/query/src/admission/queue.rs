//! Waiting at a [`Gate`], and telling it the time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use trefoil_model::Result;
use trefoil_router::{Budget, Class, Gate, Ticket, Verdict};
use trefoil_scan::route::Dispatcher;

use super::dashboards::Dashboards;
use super::refusal;
use crate::Running;

const TICK: Duration = Duration::from_millis(5);
/// Timers are good to a millisecond. A tick that is later than this had to wait for a thread.
const LATE: Duration = Duration::from_millis(2);

/// A gate, and those who wait to hear from it.
pub(super) struct AdmissionQueue {
    class: Class,
    dispatcher: Arc<Dispatcher>,
    dashboards: Arc<Dashboards>,
    state: Mutex<QueueState>,
}

struct QueueState {
    gate: Gate,
    waiting: HashMap<Ticket, oneshot::Sender<Verdict>>,
    /// Whether a task is telling the gate the time.
    is_ticking: bool,
}

/// A query's place at a gate, waiting or running, until it is dropped.
pub(super) struct Place(Arc<AdmissionQueue>, Ticket);

impl AdmissionQueue {
    pub fn new(
        class: Class,
        threads: usize,
        dispatcher: Arc<Dispatcher>,
        dashboards: Arc<Dashboards>,
    ) -> Self {
        let (gate, waiting) = (Gate::new(Budget::of(class, threads)), HashMap::new());
        Self {
            class,
            dispatcher,
            dashboards,
            state: Mutex::new(QueueState { gate, waiting, is_ticking: false }),
        }
    }

    /// How many queries are waiting.
    pub fn waiting(&self) -> usize {
        self.state.lock().waiting.len()
    }

    pub async fn enter(self: &Arc<Self>, cost: Duration, running: &Running) -> Result<Place> {
        running.wait_as(self.class);
        let (tell, verdict) = oneshot::channel();
        let place = {
            let mut state = self.state.lock();
            let ticket = state.gate.arrive(cost, Instant::now());
            state.waiting.insert(ticket, tell);
            state.announce();
            if !state.waiting.is_empty() && !std::mem::replace(&mut state.is_ticking, true) {
                tokio::spawn(self.clone().keep_ticking());
            }
            Place(self.clone(), ticket)
        };
        match verdict.await {
            Ok(Verdict::Admitted) => Ok(place),
            _ => Err(refusal()),
        }
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            tokio::time::sleep(TICK).await;
            let elapsed = began.elapsed();
            // Partitions are spread evenly, so this node's load stands for that of the others. The
            // scans in their queues hold no place among the panels, and delay none that does.
            let is_saturated = elapsed > TICK + LATE
                || match self.class {
                    Class::Panel => self.dispatcher.is_starved(),
                    Class::Analyst => self.dispatcher.is_saturated(Class::Analyst),
                };
            let saturated = if is_saturated { elapsed } else { Duration::ZERO };
            let is_excused = self.class == Class::Panel && self.dashboards.is_excused();
            let mut state = self.state.lock();
            state.gate.excuse(is_excused);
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
