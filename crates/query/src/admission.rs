//! Holding queries at the [`Gate`] of their class, and learning what they cost.
//!
//! A query comes to the gate before it is planned, at the price of the last ones of its [`Form`].
//! Routing may then show it to be an analyst's after all, and it changes gates.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use trefoil_model::{ErrorKind, Result};
use trefoil_router::{
    Budget, Class, Form, Gate, Kind, Ticket, Verdict, guessed_cost, query_cost, revise,
};

use crate::leaf::{Dispatcher, Purpose, Route, Tally};
use crate::system::Running;

const MAX_FORMS: usize = 1 << 14;
const TICK: Duration = Duration::from_millis(5);
/// Timers are good to a millisecond. A tick that is later than this had to wait for a thread.
const LATE: Duration = Duration::from_millis(2);

/// One node's gates, and its predictions.
pub(crate) struct Admission {
    panels: Arc<Lobby>,
    analysts: Arc<Lobby>,
    /// What the queries of each form have cost, and the kind of the last one.
    costs: Mutex<HashMap<Form, (Duration, Kind)>>,
    /// Forms that have no cost yet, but that routing has shown to be analysts'.
    likely_analysts: Mutex<HashMap<Form, Duration>>,
}

/// One query's dealings with [`Admission`].
pub(crate) struct Pass {
    admission: Arc<Admission>,
    running: Arc<Running>,
    form: Form,
    predicted: Option<Duration>,
    state: Mutex<PassState>,
}

struct PassState {
    class: Class,
    kind: Kind,
    place: Option<Place>,
    /// What each of its scans has done.
    tallies: Vec<Arc<Tally>>,
}

impl Admission {
    pub fn new(threads: usize, dispatcher: &Arc<Dispatcher>) -> Self {
        let lobby = |class| Arc::new(Lobby::new(class, threads, dispatcher.clone()));
        Self {
            panels: lobby(Class::Panel),
            analysts: lobby(Class::Analyst),
            costs: Mutex::default(),
            likely_analysts: Mutex::default(),
        }
    }

    /// Waits until a statement may be planned, or refuses it.
    pub async fn enter(self: &Arc<Self>, form: Form, running: &Arc<Running>) -> Result<Pass> {
        let known = self.costs.lock().get(&form).copied();
        let (cost, kind) = known.unwrap_or((query_cost(Duration::ZERO), Kind::Totals));
        let (class, predicted) = (Class::of(kind, cost), known.map(|_| cost));
        let place = Some(self.lobby(class).enter(cost, running).await?);
        let state = Mutex::new(PassState { class, kind, place, tallies: Vec::new() });
        Ok(Pass { admission: self.clone(), running: running.clone(), form, predicted, state })
    }

    fn lobby(&self, class: Class) -> &Arc<Lobby> {
        match class {
            Class::Panel => &self.panels,
            Class::Analyst => &self.analysts,
        }
    }
}

impl Pass {
    /// What the router should know of it.
    pub fn purpose(&self) -> Purpose {
        Purpose::Run(self.state.lock().class, self.predicted)
    }

    /// Waits until these scans, of a plan of this kind, may run, and gives their class.
    pub async fn proceed(&self, routes: &[Arc<Route>], kind: Kind) -> Result<Class> {
        let guess = || guessed_cost(kind, routes.iter().map(|route| route.chosen_blocks).sum());
        let cost = self.predicted.unwrap_or_else(guess);
        let class = {
            let mut state = self.state.lock();
            state.kind = kind;
            state.tallies.extend(routes.iter().map(|route| route.tally.clone()));
            let class = match state.class {
                Class::Panel => Class::of(kind, cost),
                Class::Analyst => Class::Analyst,
            };
            if class == state.class && state.place.is_some() {
                return Ok(class);
            }
            class
        };
        if class == Class::Analyst && self.predicted.is_none() {
            let mut likely = self.admission.likely_analysts.lock();
            if likely.len() >= MAX_FORMS {
                likely.clear();
            }
            likely.insert(self.form, cost);
        }
        let cost = if class == Class::Panel { query_cost(Duration::ZERO) } else { cost };
        self.join(class, cost).await.map(|()| class)
    }

    /// Gives up its place until it has been routed, if nothing is known of it. Planning it may take
    /// any time, in which it would keep panels out. The pool of workers limits such queries instead.
    pub fn leave_if_unknown(&self) {
        if self.predicted.is_none() {
            self.state.lock().place = None;
        }
    }

    /// Its likely cost, if it was let in as a panel and another like it has turned out to be an
    /// analyst's. It should then wait with the analysts before it takes a worker, and not after.
    pub fn likely_analyst(&self) -> Option<Duration> {
        let is_unknown = self.predicted.is_none() && self.state.lock().class == Class::Panel;
        self.admission.likely_analysts.lock().get(&self.form).copied().filter(|_| is_unknown)
    }

    /// Gives up any place that it has, and waits for one in this class.
    pub async fn join(&self, class: Class, cost: Duration) -> Result<()> {
        {
            let mut state = self.state.lock();
            (state.class, state.place) = (class, None);
        }
        let place = self.admission.lobby(class).enter(cost, &self.running).await?;
        self.state.lock().place = Some(place);
        Ok(())
    }

    /// Gives up its place, and if it ran to its end, has the next of its form priced by it.
    pub fn finish(&self, is_complete: bool) {
        let mut state = self.state.lock();
        state.place = None;
        if is_complete {
            let cost = query_cost(state.tallies.iter().map(|tally| tally.get().work).sum());
            let mut costs = self.admission.costs.lock();
            if costs.len() >= MAX_FORMS {
                costs.clear();
            }
            let revised = costs.get(&self.form).map_or(cost, |&(old, _)| revise(old, cost));
            costs.insert(self.form, (revised, state.kind));
        }
    }
}

/// A gate, and those who wait to hear from it.
struct Lobby {
    class: Class,
    dispatcher: Arc<Dispatcher>,
    state: Mutex<LobbyState>,
}

struct LobbyState {
    gate: Gate,
    waiting: HashMap<Ticket, oneshot::Sender<Verdict>>,
    /// Whether a task is telling the gate the time.
    is_ticking: bool,
}

/// A query's place at a gate, waiting or running, until it is dropped.
struct Place(Arc<Lobby>, Ticket);

impl Lobby {
    fn new(class: Class, threads: usize, dispatcher: Arc<Dispatcher>) -> Self {
        let (gate, waiting) = (Gate::new(Budget::of(class, threads)), HashMap::new());
        Self {
            class,
            dispatcher,
            state: Mutex::new(LobbyState { gate, waiting, is_ticking: false }),
        }
    }

    async fn enter(self: &Arc<Self>, cost: Duration, running: &Running) -> Result<Place> {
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
            _ => Err(ErrorKind::Overloaded.error("this node has more queries than it can answer")),
        }
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            tokio::time::sleep(TICK).await;
            // Partitions are spread evenly, so this node's load stands for that of the others.
            let elapsed = began.elapsed();
            let is_saturated = elapsed > TICK + LATE || self.dispatcher.is_saturated(self.class);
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

impl LobbyState {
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
