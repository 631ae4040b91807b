//! Deciding when a query may go on, and whether it is refused.
//!
//! Every query comes to the panels' gate before it is planned, since refusing it then saves the most.
//! That gate guards the query threads, which no queue orders. Once a query has been routed it has a
//! price. If that is small, it keeps its place while it runs. If it is large, the query gives its place
//! up, since the replicas' queues will decide when it runs. And if much is left
//! to do above the replicas, it waits at the analysts' gate.
//!
//! Wherever it is, a query of [`dashboards`] can be refused until its first row, if the node is overloaded.

mod dashboards;
mod queue;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_resources::{Cache, Share};
use trefoil_router::{Class, Kind, QueryFingerprint};
use trefoil_scan::route::{Dispatcher, Route};

use self::dashboards::{Dashboards, Sheddable};
use self::queue::{AdmissionQueue, Place};
use crate::Running;

/// About what a small query takes, on all nodes together.
const SMALL_QUERY: Duration = Duration::from_micros(1_200);
/// The longest that a dashboard's query waits among the analysts. It will be asked again anyway.
const DASHBOARDS_PATIENCE: Duration = Duration::from_secs(2);
/// So many queries may hold a worker each while they wait at the analysts' gate.
const MAX_WAITING_PLANNED: usize = 16;
/// While so many queries wait for a worker, there may be panels among them that analysts are holding up.
const MAX_WAITING_UNPLANNED: usize = 64;
const FINGERPRINT_BYTES: u64 = 64;
const MAX_FINGERPRINTS: u64 = 1 << 12;

/// One node's gates.
pub(crate) struct Admission {
    panels: Arc<AdmissionQueue>,
    analysts: Arc<AdmissionQueue>,
    dashboards: Arc<Dashboards>,
    /// The fingerprints that have lately been analysts', each with its last price.
    dear_fingerprints: Cache<QueryFingerprint, Duration>,
}

/// One query's dealings with [`Admission`].
pub(crate) struct Permit {
    admission: Arc<Admission>,
    running: Arc<Running>,
    fingerprint: QueryFingerprint,
    connection: Option<SocketAddr>,
    refusal: CancellationToken,
    state: Mutex<PermitState>,
}

#[derive(Default)]
struct PermitState {
    class: Class,
    /// At the gate of its class.
    place: Option<Place>,
    /// If it is a dashboard's, until its answer begins.
    sheddable: Option<Sheddable>,
    is_answered: bool,
}

impl Admission {
    pub fn new(threads: usize, dispatcher: &Arc<Dispatcher>) -> Self {
        let dashboards = Dashboards::new(threads);
        let queue = |class| {
            Arc::new(AdmissionQueue::new(class, threads, dispatcher.clone(), dashboards.clone()))
        };
        Self {
            panels: queue(Class::Panel),
            analysts: queue(Class::Analyst),
            dashboards,
            dear_fingerprints: Cache::new(
                "dear_forms",
                Share::Plans,
                MAX_FINGERPRINTS * FINGERPRINT_BYTES,
                FINGERPRINT_BYTES,
            ),
        }
    }

    /// Waits until a statement that came over this connection may be planned, or refuses it.
    pub async fn enter(
        self: &Arc<Self>,
        fingerprint: QueryFingerprint,
        connection: Option<SocketAddr>,
        running: &Arc<Running>,
    ) -> Result<Permit> {
        let (place, refusal) =
            (Some(self.panels.enter(SMALL_QUERY, running).await?), CancellationToken::new());
        let is_dashboards = connection.is_some_and(|it| self.dashboards.has(it));
        let sheddable = is_dashboards.then(|| self.dashboards.enter(refusal.clone()));
        let state = Mutex::new(PermitState { place, sheddable, ..PermitState::default() });
        Ok(Permit {
            admission: self.clone(),
            running: running.clone(),
            fingerprint,
            connection,
            refusal,
            state,
        })
    }
}

impl Permit {
    /// Ends if the query is to be stopped, with the error for its client.
    pub fn refused(&self) -> impl Future<Output = Error> + Send + use<> {
        futures::FutureExt::map(self.refusal.clone().cancelled_owned(), |()| shed())
    }

    /// Waits until these scans, of a plan of this kind, may run, and gives their class.
    pub async fn proceed(&self, routes: &[Arc<Route>], kind: Kind) -> Result<Class> {
        let price = routes.iter().map(|it| it.price).fold(SMALL_QUERY, Duration::saturating_add);
        let (before, class) = {
            let (mut state, dashboards) = (self.state.lock(), &self.admission.dashboards);
            if routes.iter().any(|route| route.is_refresh) {
                self.connection.into_iter().for_each(|it| dashboards.note_refresh(it));
                state.sheddable.get_or_insert_with(|| dashboards.enter(self.refusal.clone()));
            }
            if let Some(sheddable) = &state.sheddable {
                sheddable.price(price, routes.iter().any(|route| route.is_displaced));
            }
            (state.class, Class::of(kind, price, state.sheddable.is_some()))
        };
        match (before, class) {
            _ if self.refusal.is_cancelled() => return Err(shed()),
            (Class::Analyst, _) => return Ok(Class::Analyst),
            (_, Class::Analyst) => {
                self.admission.dear_fingerprints.insert(self.fingerprint, price, FINGERPRINT_BYTES);
                self.join_analysts(price).await?;
            }
            _ if routes.iter().any(|route| route.is_queued) => self.leave_gate(),
            _ => {}
        }
        Ok(class)
    }

    /// Notes that its answer has begun, or that it has ended. It is not refused from now on.
    pub fn note_answer(&self) {
        let mut state = self.state.lock();
        (state.sheddable, state.is_answered) = (None, true);
    }

    /// Gives up its place to wait for a worker, whose pool limits it instead, unless it is refused.
    pub fn turn_to_worker(&self) -> Result<()> {
        self.leave_gate();
        self.state.lock().sheddable.iter().for_each(Sheddable::plan);
        if self.refusal.is_cancelled() { Err(shed()) } else { Ok(()) }
    }

    /// Gives up its place: at its end, or while something other than the gate limits it.
    pub fn leave_gate(&self) {
        self.state.lock().place = None;
    }

    /// Its likely price, if it is to wait with the analysts before it takes a worker, and not after.
    /// That is so only while their queue or that for workers is long, since a query like theirs may be far cheaper.
    pub fn likely_analyst(&self, waiting_for_workers: usize) -> Option<Duration> {
        let is_crowded = self.admission.analysts.waiting() >= MAX_WAITING_PLANNED
            || waiting_for_workers >= MAX_WAITING_UNPLANNED;
        let is_undecided = is_crowded && self.state.lock().class == Class::Panel;
        is_undecided.then(|| self.admission.dear_fingerprints.get(&self.fingerprint))?
    }

    /// Gives up any place that it has, and waits for one among the analysts.
    pub async fn join_analysts(&self, price: Duration) -> Result<()> {
        let is_dashboards = {
            let mut state = self.state.lock();
            (state.class, state.place) = (Class::Analyst, None);
            state.sheddable.is_some()
        };
        let entering = self.admission.analysts.enter(price, &self.running);
        let place = match is_dashboards {
            true => {
                tokio::time::timeout(DASHBOARDS_PATIENCE, entering).await.map_err(|_| refusal())?
            }
            false => entering.await,
        };
        self.state.lock().place = Some(place?);
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let is_abandoned = !self.state.get_mut().is_answered;
        self.connection
            .into_iter()
            .for_each(|it| self.admission.dashboards.note_end(it, is_abandoned));
    }
}

fn refusal() -> Error {
    ErrorKind::Overloaded.error("this node has more queries than it can answer")
}

fn shed() -> Error {
    ErrorKind::Overloaded
        .error("this node is overloaded, and refuses the dearest of its dashboards' queries")
        .with_hint("Try again in a moment, or ask about fewer rows.")
}
