//! Deciding when a query may go on, and whether it is refused.
//!
//! A panel never waits here, since the replicas' queues decide when it runs. But an overloaded node is
//! [`shedding`], and asks each time that it learns more of a query's cost: as the query comes, when it turns out to
//! need a worker, and when it has been routed. If much is left to do above the replicas, the query also
//! waits among the [`analysts`].

mod analysts;
mod dashboards;
mod shedding;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use trefoil_model::{Client, Error, ErrorKind, Result, UserId};
use trefoil_resources::{Cache, Share};
use trefoil_router::{Class, Demand, Kind, Magnitude, QueryFingerprint, QueryId};
use trefoil_scan::route::{Dispatcher, Route};

use self::analysts::{Analysts, Place};
use self::dashboards::Dashboards;
use self::shedding::Shedding;
use crate::Running;
use crate::worker::Pool;

/// About what a query that scans takes besides its scans.
const SMALL_QUERY: Duration = Duration::from_micros(500);
/// What a new statement costs until it has a price. Planning takes longer, but its refreshes share that.
/// At its full cost, a new panel of one series would be refused before a refresh of all of them.
const PLANNING: Duration = Duration::from_micros(1500);
/// So many queries may hold a worker each while they wait at the analysts' gate.
const MAX_WAITING_PLANNED: usize = 16;
/// While so many queries wait for a worker, there may be panels among them that analysts are holding up.
const MAX_WAITING_UNPLANNED: usize = 64;
const FINGERPRINT_BYTES: u64 = 80;
const MAX_FINGERPRINTS: u64 = 1 << 13;

/// One node's decisions.
pub(crate) struct Admission {
    shedding: Arc<Shedding>,
    analysts: Arc<Analysts>,
    dashboards: Dashboards,
    expectations: Cache<QueryFingerprint, Expectation>,
}

/// What statements with one fingerprint have lately been like.
#[derive(Clone, Copy, Default, PartialEq)]
struct Expectation {
    /// It is the least of all if they read no table, as monitoring does.
    cost: Magnitude,
    /// The last price, if that was an analyst's.
    as_analysts: Option<Duration>,
}

/// One query's dealings with [`Admission`].
pub(crate) struct Permit {
    admission: Arc<Admission>,
    fingerprint: QueryFingerprint,
    expected: Option<Expectation>,
    user: UserId,
    connection: Option<SocketAddr>,
    refusal: CancellationToken,
    state: Mutex<PermitState>,
}

#[derive(Default)]
struct PermitState {
    class: Class,
    is_dashboards: bool,
    /// The price of its scans, once it has been planned.
    scans: Option<Duration>,
    /// Until its answer begins.
    sheddable: Option<QueryId>,
    /// At the analysts' gate.
    place: Option<Place>,
}

impl Admission {
    pub fn new(threads: usize, dispatcher: &Arc<Dispatcher>, workers: &Arc<Pool>) -> Self {
        let bytes = MAX_FINGERPRINTS * FINGERPRINT_BYTES;
        Self {
            shedding: Shedding::new(threads, dispatcher.clone(), workers.clone()),
            analysts: Analysts::new(threads, dispatcher.clone()),
            dashboards: Dashboards::new(),
            expectations: Cache::new("expected_costs", Share::Plans, bytes, FINGERPRINT_BYTES),
        }
    }

    /// Lets a client's statement be planned, or refuses it.
    pub fn enter(
        self: &Arc<Self>,
        fingerprint: QueryFingerprint,
        client: Option<&Client>,
    ) -> Result<Permit> {
        let (user, connection) = client.map(|it| (it.user_id, it.address)).unzip();
        let (user, expected) = (user.unwrap_or_default(), self.expectations.get(&fingerprint));
        let is_dashboards = connection.is_some_and(|it| self.dashboards.has(it));
        let (cost, refusal) = (expected.unwrap_or_default().cost, CancellationToken::new());
        let id =
            self.shedding.enter(Demand { user, is_dashboards, cost }, &refusal).ok_or_else(shed)?;
        let state = Mutex::new(PermitState {
            is_dashboards,
            sheddable: Some(id),
            ..PermitState::default()
        });
        let admission = self.clone();
        Ok(Permit { admission, fingerprint, expected, user, connection, refusal, state })
    }
}

impl Permit {
    /// Ends if the query is to be stopped, with the error for its client.
    pub fn refused(&self) -> impl Future<Output = Error> + Send + use<> {
        futures::FutureExt::map(self.refusal.clone().cancelled_owned(), |()| shed())
    }

    /// Waits until these scans, of a plan of this kind, may run, and gives their class.
    pub async fn proceed(
        &self,
        routes: &[Arc<Route>],
        kind: Kind,
        running: &Running,
    ) -> Result<Class> {
        let price = routes.iter().map(|it| it.price).fold(SMALL_QUERY, Duration::saturating_add);
        let class = {
            let mut state = self.state.lock();
            if routes.iter().any(|route| route.is_refresh) {
                self.connection.into_iter().for_each(|it| self.admission.dashboards.add(it));
                state.is_dashboards = true;
            }
            let class = Class::of(kind, price, state.is_dashboards);
            let scans = state.scans.get_or_insert_default();
            if !routes.is_empty() {
                *scans = scans.saturating_add(price);
            }
            // An analyst waits instead.
            if !routes.is_empty() && (class == Class::Panel || state.is_dashboards) {
                self.revise(&state, Duration::ZERO)?;
            }
            if state.class == Class::Analyst {
                return Ok(Class::Analyst);
            }
            class
        };
        if class == Class::Analyst {
            self.expect(|last| Expectation { as_analysts: Some(price), ..last });
            self.join_analysts(price, running).await?;
        }
        Ok(class)
    }

    /// Fails if it is refused for what is now known of it. Planning that is done no longer counts.
    fn revise(&self, state: &PermitState, planning: Duration) -> Result<()> {
        let cost = state.scans.unwrap_or_default().max(planning);
        let (is_dashboards, cost) = (state.is_dashboards, Magnitude::of(cost));
        let demand = Demand { user: self.user, is_dashboards, cost };
        let may_go_on = |id| self.admission.shedding.revise(id, demand);
        if state.sheddable.is_none_or(may_go_on) { Ok(()) } else { Err(shed()) }
    }

    fn expect(&self, change: impl FnOnce(Expectation) -> Expectation) {
        let known = self.admission.expectations.peek(&self.fingerprint);
        let next = change(known.unwrap_or_default());
        if known != Some(next) {
            self.admission.expectations.insert(self.fingerprint, next, FINGERPRINT_BYTES);
        }
    }

    /// Notes that its answer has begun, or that it has ended. It is not refused from now on.
    pub fn note_answer(&self) {
        let mut state = self.state.lock();
        if let Some(id) = state.sheddable.take() {
            self.admission.shedding.leave(id, true);
        }
        if let Some(scans) = state.scans.take().map(Magnitude::of) {
            self.expect(|last| Expectation { cost: last.cost.expected_after(scans), ..last });
        }
    }

    /// Notes that it needs a worker, and fails if it is then refused.
    pub fn turn_to_worker(&self) -> Result<()> {
        let reads_no_table = (self.expected)
            .map_or(self.fingerprint.may_be_monitoring(), |it| it.cost == Magnitude::default());
        if reads_no_table { Ok(()) } else { self.revise(&self.state.lock(), PLANNING) }
    }

    /// Gives up any place among the analysts.
    pub fn leave_gate(&self) {
        self.state.lock().place = None;
    }

    /// Its likely price, if it is to wait with the analysts before it takes a worker, and not after.
    /// That is so only while their queue or that for workers is long, since a query like theirs may be far cheaper.
    pub fn likely_analyst(&self, waiting_for_workers: usize) -> Option<Duration> {
        let is_crowded = self.admission.analysts.waiting() >= MAX_WAITING_PLANNED
            || waiting_for_workers >= MAX_WAITING_UNPLANNED;
        let is_undecided = is_crowded && self.state.lock().class == Class::Panel;
        is_undecided.then(|| self.admission.expectations.get(&self.fingerprint))??.as_analysts
    }

    /// Waits for a place among the analysts. A dashboard's query goes on holding its connection there.
    pub async fn join_analysts(&self, price: Duration, running: &Running) -> Result<()> {
        {
            let PermitState { class, is_dashboards, sheddable, .. } = &mut *self.state.lock();
            *class = Class::Analyst;
            if let Some(id) = sheddable.take_if(|_| !*is_dashboards) {
                self.admission.shedding.leave(id, true);
            }
        }
        let place = self.admission.analysts.enter(self.user, price, running).await?;
        self.state.lock().place = Some(place);
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(id) = self.state.get_mut().sheddable {
            self.admission.shedding.leave(id, false);
        }
    }
}

fn shed() -> Error {
    ErrorKind::Overloaded
        .error("this node is overloaded, and refuses the dearest of its queries")
        .with_hint("Try again in a moment, or ask about fewer rows.")
}
