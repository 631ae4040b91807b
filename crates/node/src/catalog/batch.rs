//! Gathering requests for stamps into batches, for this node and as a proxy for others.
//!
//! A queue sends one request for everyone who is waiting in it. **Nobody shares a request that left before they
//! arrived**: its stamps might be older than a write that was acknowledged in between. Nor do they wait for its reply,
//! since a few requests may be under way at once, and may end in any order. A node has one queue for its queries, one
//! for its writes, and one for each tier in which it may be asked to act as a proxy (see [`Catalog::stamp_route`]).
//!
//! That rule is all that makes a proxy safe. Its request begins after those that it serves, so a stamp
//! that is fresh for the proxy is fresh for them. It takes in the changes of the catalog and the writes
//! that come with its stamps before it hands any out, so it can pass on what each asker lacks of both.
//! A proxy keeps nothing that matters, and a request may be sent to two at once: stamps that nobody uses
//! are thrown away.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until};
use trefoil_catalog::{Catalog, Revision, StampRoute, WatermarkDelta};
use trefoil_model::{ErrorKind, NodeId, Result, Stamp};
use trefoil_resources::metrics;

use super::client::{CatalogClient, QUEUE, join_next_batch};
use super::copy::Update;
use super::oracle::{CatalogOp, CatalogRequest, CatalogResponse, StampsWanted};
use super::term_check::{Answer, TermCheck};
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::hedge::hedge;
use crate::net::leaders::{GroupMembers, PATIENCE};
use crate::net::under_way::UnderWay;

/// The requests that a queue may have under way. With so many, its next one gathers all who come until one has ended.
const MOST_UNDER_WAY: usize = 4;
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
    route: Mutex<Option<(Revision, Arc<StampRoute>)>>,
    /// Until when the second choice of proxy is asked first.
    swapped_until: Mutex<Option<Instant>>,
    /// A stamp up to which its replies have brought the watermark table.
    known: Mutex<Stamp>,
    /// When the latest of its requests that have ended began.
    latest_ended: Mutex<Option<Instant>>,
}

impl Batcher {
    pub fn new(client: &Arc<CatalogClient>, traffic_class: TrafficClass, tier: usize) -> Self {
        let term_check = TermCheck::new(client.leaders.clone(), client.seat.clone(), traffic_class);
        let (route, swapped_until, known, latest_ended) = Default::default();
        let client = client.clone();
        Self { client, traffic_class, tier, term_check, route, swapped_until, known, latest_ended }
    }

    pub async fn run(self, waiting: mpsc::Receiver<Waiter>) -> Result<()> {
        let send = |batch| {
            let catalog = self.client.copy.get();
            let route = self.route(&catalog);
            (route.pause, self.serve(batch, catalog, route))
        };
        keep_sending(waiting, send).await;
        Ok(())
    }

    fn route(&self, catalog: &Catalog) -> Arc<StampRoute> {
        let mut route = self.route.lock();
        route.take_if(|(revision, _)| *revision != catalog.revision());
        let (me, group) = (self.client.leaders.peers.me.node, self.client.stamp_group);
        let work_out = || (catalog.revision(), catalog.stamp_route(me, self.tier, group).into());
        route.get_or_insert_with(work_out).1.clone()
    }

    /// Sends one request for a whole batch, and divides its stamps.
    async fn serve(&self, batch: Vec<Waiter>, catalog: Arc<Catalog>, route: Arc<StampRoute>) {
        let (client, began) = (&self.client, Instant::now());
        let wanted = StampsWanted::sum(batch.iter().map(|(wanted, _)| wanted), *self.known.lock());
        let (has_reads, mut answered) = (wanted.reads > 0, Vec::new());

        let mut next = self.ask(&catalog, &route, wanted).await.map(|(response, by)| {
            raise(&client.confirmed, Some(began));
            raise(&client.recent, Some((began, response.first_read)));
            if has_reads {
                client.watermarks.write().absorb(response.writes);
                *self.known.lock() = response.first_read;
            }
            answered = by;
            (response.first_read, response.first_write)
        });
        if self.traffic_class == TrafficClass::Leading && raise(&self.latest_ended, Some(began)) {
            *client.answered_for_writes.lock() = answered;
        }
        for (wanted, reply) in batch {
            let _ = reply.send(next.clone());
            next = next.map(|(read, write)| {
                (Stamp(read.0 + wanted.reads as i64), Stamp(write.0 + wanted.for_writes() as i64))
            });
        }
    }

    /// The stamps, and the voters that have answered for them, if it knows. By the time that this returns, the copy of
    /// the catalog has every change below the stamps.
    async fn ask(
        &self,
        catalog: &Catalog,
        route: &StampRoute,
        wanted: StampsWanted,
    ) -> Result<(CatalogResponse, Vec<NodeId>)> {
        let Self { client, traffic_class, tier, term_check, swapped_until, .. } = self;
        client.check_may_ask()?;
        let Answer { response, update, by } = if route.proxies.is_empty() {
            ask_leader(client, term_check, catalog, &wanted).await?
        } else {
            let call = AskProxy { tier: *tier + 1, version: catalog.version, wanted };
            let by_proxy = ask_proxies(client, *traffic_class, route, &call, swapped_until);
            let directly = ask_leader(client, term_check, catalog, &call.wanted);
            Box::pin(hedge(by_proxy, sleep(PROXIES_TIMEOUT), || directly)).await?
        };
        client.copy.accept(update);
        client.copy.check_not_forked()?;
        Ok((response, by))
    }
}

/// Raises a value to `new`, and says whether it is that now.
fn raise<T: Ord>(value: &Mutex<T>, new: T) -> bool {
    let mut value = value.lock();
    let is_highest = new >= *value;
    if is_highest {
        *value = new;
    }
    is_highest
}

/// Has a request sent for each batch of a queue, until that is closed. `send` also says what pause the request costs.
///
/// A page's panels come together. So beside another request, one leaves only once its thread has had nothing else to do.
async fn keep_sending<T, Request: Future<Output = ()>>(
    mut waiting: mpsc::Receiver<T>,
    send: impl Fn(Vec<T>) -> (Duration, Request),
) {
    let (mut batch, mut under_way) = (Vec::new(), UnderWay::default());
    let mut paid_until = Instant::now();
    loop {
        let (room, is_alone) = (QUEUE - batch.len(), under_way.is_empty());
        let has_place = !batch.is_empty() && under_way.len() < MOST_UNDER_WAY;
        let is_due = async {
            if paid_until > Instant::now() + BURST {
                sleep_until(paid_until - BURST).await;
            } else if !is_alone {
                yield_now().await;
            }
        };
        tokio::select! {
            biased;
            () = under_way.next() => {}
            count = waiting.recv_many(&mut batch, room), if room > 0 => if count == 0 {
                return;
            },
            () = is_due, if has_place => {
                let (pause, request) = send(std::mem::take(&mut batch));
                under_way.extend([request]);
                paid_until = paid_until.max(Instant::now()) + pause;
            }
        }
    }
}

/// Asks the first proxy that is not suspect, and the next if that one is slow or fails.
async fn ask_proxies(
    client: &CatalogClient,
    traffic_class: TrafficClass,
    route: &StampRoute,
    call: &AskProxy,
    swapped_until: &Mutex<Option<Instant>>,
) -> Option<Answer> {
    let peers = &client.leaders.peers;
    let mut present = route.proxies.iter().copied().filter(|&proxy| !peers.is_suspect(proxy));
    let mut choices = [present.next(), present.next()];
    let is_swapped = swapped_until.lock().is_some_and(|until| Instant::now() < until);
    choices.rotate_left(usize::from(is_swapped));

    let ask = async |proxy: Option<NodeId>| {
        Some((proxy, peers.call_on(traffic_class, proxy?, call).await.ok()?.ok()?))
    };
    let second = || ask(choices[1]).map(|reply| reply.ok_or(()));
    let (by, reply) =
        hedge(ask(choices[0]), sleep(route.delay + PROXY_TIMEOUT), second).await.ok()?;
    if by != choices[0] {
        *swapped_until.lock() = (!is_swapped).then(|| Instant::now() + PREFER_FOR);
    }
    Some(reply.into())
}

/// Asks the likeliest leader with a term check. If that does not work, finds the leader and has it confirm.
async fn ask_leader(
    client: &CatalogClient,
    term_check: &TermCheck,
    catalog: &Catalog,
    wanted: &StampsWanted,
) -> Result<Answer> {
    let (leaders, voters) = (&client.leaders, GroupMembers::from(catalog));
    let catalog_request =
        CatalogRequest { version: catalog.version, op: CatalogOp::Stamps(wanted.clone()) };
    let leader = leaders.guess(&voters);
    let overdue =
        tokio::time::timeout(LEADER_TIMEOUT, leaders.find_way_round(leader, &voters)).map(drop);
    let confirmed = || leaders.ask(&voters, &catalog_request).map_ok(Answer::from);
    let outcome =
        hedge(term_check.ask(catalog, leader, catalog_request.clone()), overdue, confirmed).await;
    outcome.map_err(|unconfirmed| unconfirmed.error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A request that has left, which ends when this is dropped.
    type Sent = (Vec<u32>, oneshot::Sender<()>);

    fn queue_with(pause: Duration) -> (mpsc::Sender<u32>, mpsc::UnboundedReceiver<Sent>) {
        let ((queue, waiting), (leave, left)) = (mpsc::channel(QUEUE), mpsc::unbounded_channel());
        tokio::spawn(keep_sending(waiting, move |batch| {
            let (end, ended) = oneshot::channel();
            leave.send((batch, end)).unwrap();
            (pause, ended.map(drop))
        }));
        (queue, left)
    }

    #[tokio::test]
    async fn nobody_waits_for_an_earlier_request_until_a_few_are_under_way() {
        let ((queue, mut left), mut under_way) = (queue_with(Duration::ZERO), Vec::new());
        for asker in 0..MOST_UNDER_WAY as u32 {
            queue.try_send(asker).unwrap();
            let sent = tokio::time::timeout(Duration::from_secs(60), left.recv()).await;
            under_way.push(sent.unwrap().filter(|(batch, _)| *batch == [asker]).unwrap());
        }
        for asker in [7, 8] {
            queue.try_send(asker).unwrap();
            sleep(Duration::from_millis(5)).await;
        }
        assert!(left.is_empty());
        under_way.remove(2);
        assert_eq!(left.recv().await.unwrap().0, [7, 8]);
    }

    #[tokio::test]
    async fn a_proxy_keeps_its_pauses_with_several_requests_under_way() {
        let (began, pause) = (Instant::now(), 3 * BURST);
        let ((queue, mut left), mut under_way) = (queue_with(pause), Vec::new());
        for asker in 0..3 {
            queue.try_send(asker).unwrap();
            under_way.push(left.recv().await);
        }
        assert!(began.elapsed() >= 2 * pause - BURST);
    }
}
