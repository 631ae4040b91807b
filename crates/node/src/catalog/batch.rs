//! Gathering requests for stamps into batches, for this node and as a proxy for others.
//!
//! Each queue has one request under way at a time, for everyone who was waiting when it was sent.
//! **Nobody shares a request that left before they arrived**: its stamps might be older than a write that
//! was acknowledged in between. A node has one queue for its queries, one for its writes, and one for each
//! tier in which it may be asked to act as a proxy (see [`Catalog::stamp_route`]).
//!
//! That rule is all that makes a proxy safe. Its request begins after those that it serves, so a stamp
//! that is fresh for the proxy is fresh for them. It takes in the changes of the catalog and the writes
//! that come with its stamps before it hands any out, so it can pass on what each asker lacks of both.
//! A proxy keeps nothing that matters, and a request may be sent to two at once: stamps that nobody uses
//! are thrown away.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use trefoil_catalog::{Catalog, Revision, StampRoute, WatermarkDelta};
use trefoil_model::{ErrorKind, NodeId, Result, Stamp};
use trefoil_resources::metrics;

use super::client::{CatalogClient, QUEUE, join_next_batch};
use super::copy::Update;
use super::oracle::{CatalogOp, CatalogRequest, CatalogResponse, StampsWanted};
use super::term_check::TermCheck;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::hedge::hedge;
use crate::net::leaders::{GroupMembers, PATIENCE};

/// How long a proxy may take, beyond its pauses, before the next one is asked too.
const PROXY_TIMEOUT: Duration = Duration::from_millis(40);
/// A proxy may be this far ahead of its pauses. So it makes none while it is asked less often than it may ask.
const BURST: Duration = Duration::from_millis(20);
/// How long the second choice of proxy stays the first, once it has been the quicker.
const PREFER_FOR: Duration = Duration::from_secs(1);
/// When the leader is asked directly as well. That is after most elections, which no proxy can speed up.
const PROXIES_TIMEOUT: Duration = Duration::from_millis(800);
/// When the leader is asked again over another connection, even though nobody knows of a better way to it.
const LEADER_TIMEOUT: Duration = Duration::from_millis(500);

/// A request in a queue. It is answered with its first stamp to read at, and its first for writes.
pub(super) type Waiter = (StampsWanted, oneshot::Sender<Result<(Stamp, Stamp)>>);

/// Asks a node for stamps as a proxy of `tier`, for a node whose copy of the catalog is at `version`.
#[derive(Serialize, Deserialize)]
struct AskProxy {
    tier: usize,
    version: u64,
    wanted: StampsWanted,
}

impl Call for AskProxy {
    type Reply = Result<(CatalogResponse, Update)>;
    const NAME: &'static str = "ask-proxy";
    const TIMEOUT: Duration = PATIENCE;
}

pub(super) fn serve(client: &Arc<CatalogClient>, handlers: &mut Handlers) {
    handlers.serve(client, |client, AskProxy { tier, version, wanted }| async move {
        let queue = tier.checked_sub(1).and_then(|tier| client.proxied.get(tier));
        let queue = queue.ok_or_else(|| ErrorKind::Internal.error("no such tier of proxies"))?;
        metrics::STAMP_REQUESTS.with(["proxy"]).inc();
        let known = (wanted.reads > 0).then_some(wanted.known);
        let (first_read, first_write) = join_next_batch(queue, wanted).await?;
        let writes = known
            .map_or_else(WatermarkDelta::default, |known| client.watermarks.read().since(known));
        Ok((CatalogResponse { first_read, first_write, writes }, client.copy.since(version)))
    });
}

/// The task behind one queue.
pub(super) struct Batcher {
    client: Arc<CatalogClient>,
    traffic_class: TrafficClass,
    /// In which tier it is a proxy, or 0 if it asks for this node alone.
    tier: usize,
    term_check: TermCheck,
    /// Its route, and the revision of the catalog that it was worked out from.
    route: Option<(Revision, Arc<StampRoute>)>,
    /// Until when the second choice of proxy is asked first.
    swapped_until: Option<Instant>,
}

impl Batcher {
    pub fn new(client: &Arc<CatalogClient>, traffic_class: TrafficClass, tier: usize) -> Self {
        let term_check = TermCheck::new(client.leaders.clone(), client.seat.clone(), traffic_class);
        Self {
            client: client.clone(),
            traffic_class,
            tier,
            term_check,
            route: None,
            swapped_until: None,
        }
    }

    pub async fn run(mut self, mut waiting: mpsc::Receiver<Waiter>) -> Result<()> {
        let (mut batch, mut known) = (Vec::<Waiter>::new(), Stamp::default());
        let mut paid_until = Instant::now();
        while waiting.recv_many(&mut batch, QUEUE).await > 0 {
            let (began, catalog) = (Instant::now(), self.client.copy.get());
            let route = self.route(&catalog);
            let wanted = StampsWanted::sum(batch.iter().map(|(wanted, _)| wanted), known);
            let has_reads = wanted.reads > 0;

            let mut next = self.ask(&catalog, &route, wanted).await.map(|response| {
                let mut confirmed = self.client.confirmed.lock();
                *confirmed = confirmed.max(Some(began));
                drop(confirmed);
                *self.client.recent.lock() = Some((began, response.first_read));
                if has_reads {
                    self.client.watermarks.write().absorb(response.writes);
                    known = response.first_read;
                }
                (response.first_read, response.first_write)
            });
            let answered = std::mem::take(&mut self.term_check.answered);
            if self.traffic_class == TrafficClass::Leading {
                *self.client.answered_for_writes.lock() = answered;
            }
            for (wanted, reply) in batch.drain(..) {
                let _ = reply.send(next.clone());
                next = next.map(|(read, write)| {
                    (
                        Stamp(read.0 + wanted.reads as i64),
                        Stamp(write.0 + wanted.for_writes() as i64),
                    )
                });
            }
            paid_until = paid_until.max(began) + route.pause;
            if paid_until > Instant::now() + BURST {
                sleep_until(paid_until - BURST).await;
            }
        }
        Ok(())
    }

    fn route(&mut self, catalog: &Catalog) -> Arc<StampRoute> {
        self.route.take_if(|(revision, _)| *revision != catalog.revision());
        let (me, group) = (self.client.leaders.peers.me.node, self.client.stamp_group);
        let work_out = || (catalog.revision(), catalog.stamp_route(me, self.tier, group).into());
        self.route.get_or_insert_with(work_out).1.clone()
    }

    /// By the time that this returns, the copy of the catalog has every change below the stamps.
    async fn ask(
        &mut self,
        catalog: &Catalog,
        route: &StampRoute,
        wanted: StampsWanted,
    ) -> Result<CatalogResponse> {
        let Self { client, traffic_class, tier, term_check, swapped_until, .. } = self;
        client.check_may_ask()?;
        let (response, update) = if route.proxies.is_empty() {
            ask_leader(client, term_check, catalog, &wanted).await?
        } else {
            let call = AskProxy { tier: *tier + 1, version: catalog.version, wanted };
            let by_proxy = ask_proxies(client, *traffic_class, route, &call, swapped_until);
            let directly = ask_leader(client, term_check, catalog, &call.wanted);
            hedge(by_proxy, sleep(PROXIES_TIMEOUT), || directly).await?
        };
        client.copy.accept(update);
        client.copy.check_not_forked()?;
        Ok(response)
    }
}

/// Asks the first proxy that is not suspect, and the next if that one is slow or fails.
async fn ask_proxies(
    client: &CatalogClient,
    traffic_class: TrafficClass,
    route: &StampRoute,
    call: &AskProxy,
    swapped_until: &mut Option<Instant>,
) -> Option<(CatalogResponse, Update)> {
    let peers = &client.leaders.peers;
    let mut present = route.proxies.iter().copied().filter(|&proxy| !peers.is_suspect(proxy));
    let mut choices = [present.next(), present.next()];
    let is_swapped = swapped_until.is_some_and(|until| Instant::now() < until);
    choices.rotate_left(usize::from(is_swapped));

    let ask = async |proxy: Option<NodeId>| {
        Some((proxy, peers.call_on(traffic_class, proxy?, call).await.ok()?.ok()?))
    };
    let second = || ask(choices[1]).map(|reply| reply.ok_or(()));
    let (by, reply) =
        hedge(ask(choices[0]), sleep(route.delay + PROXY_TIMEOUT), second).await.ok()?;
    if by != choices[0] {
        *swapped_until = (!is_swapped).then(|| Instant::now() + PREFER_FOR);
    }
    Some(reply)
}

/// Asks the likeliest leader with a term check. If that does not work, finds the leader and has it confirm.
async fn ask_leader(
    client: &CatalogClient,
    term_check: &mut TermCheck,
    catalog: &Catalog,
    wanted: &StampsWanted,
) -> Result<(CatalogResponse, Update)> {
    let (leaders, voters) = (&client.leaders, GroupMembers::from(catalog));
    let catalog_request =
        CatalogRequest { version: catalog.version, op: CatalogOp::Stamps(wanted.clone()) };
    let leader = leaders.guess(&voters);
    let overdue =
        tokio::time::timeout(LEADER_TIMEOUT, leaders.find_way_round(leader, &voters)).map(drop);
    let confirmed = || leaders.ask(&voters, &catalog_request);
    let outcome =
        hedge(term_check.ask(catalog, leader, catalog_request.clone()), overdue, confirmed).await;
    outcome.map_err(|unconfirmed| unconfirmed.error)
}
