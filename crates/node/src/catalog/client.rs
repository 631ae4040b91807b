//! Asking the catalog's leader for stamps and changes.
//!
//! Requests for stamps are gathered into [batches](super::batch).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, oneshot};
use trefoil_catalog::{
    Applicant, Catalog, Change, Fate, PROXY_TIERS, Partition, Request, Stamped, Subjects,
    Transition, WriteWatermarks, request_is_too_old,
};
use trefoil_model::{Error, ErrorKind, MemberId, NodeId, Result, Stamp, TableId, TimeRange};

use super::batch::{self, Batcher, Waiter};
use super::commits::Published;
use super::copy::{CatalogCopy, has_new_columns};
use super::oracle::{CatalogOp, CatalogRequest, CatalogResponse, StampsWanted, Watch};
use super::voter::Seat;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{GroupMembers, Leaders, Unconfirmed};
use crate::net::peers::{Peers, Ping};
use crate::runtime::supervisor::Supervisor;

pub(super) const QUEUE: usize = 1 << 14;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A request is overtaken only when another of its subject succeeds, so this many may be made at once.
const MOST_OVERTAKINGS: usize = 1000;
/// For each node of the cluster, how long one waits before it asks for changes again. So the leader
/// answers at most 500 such calls a second, however many nodes there are and however much changes.
const FOLLOWING_PAUSE: Duration = Duration::from_millis(2);
/// An applicant asks again far sooner than this, for as long as it waits.
const APPLICANT_WAITS_FOR: Duration = Duration::from_secs(15);
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
/// For so long after it is cut off, a node may send rows whose fate is then unknown, where it would have refused them.
const RECENT_FOR: Duration = Duration::from_millis(250);
const MOST_APPLICANTS: usize = 64;

/// What an applicant's machine has besides its new disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Past {
    /// Nothing that an operator is counting on.
    Nothing,
    /// A disk that was to take part in a forced recovery, and has turned out to be damaged.
    DamagedCopy,
}

/// Has a node bring its copy of the catalog up to a version at once. Says whether it has got that far.
#[derive(Serialize, Deserialize)]
struct CatchUp(u64);

impl Call for CatchUp {
    type Reply = bool;
    const NAME: &'static str = "catch-up-catalog";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

type Reopener = (Transition, oneshot::Sender<Result<()>>);

pub(crate) struct CatalogClient {
    pub copy: Arc<CatalogCopy>,
    /// Covers every stamp that [`Self::stamp`] has returned.
    pub watermarks: RwLock<WriteWatermarks>,
    /// What every request is told, once the node is waiting for a forced recovery.
    refusal: Mutex<Option<Error>>,
    /// What they are told once the node [has heard](crate::membership::discovery) that its cluster has been replaced.
    withheld: Mutex<Option<Error>>,
    /// Who has asked to be admitted, and when.
    applicants: Mutex<VecDeque<(Applicant, Past, Instant)>>,
    pub(super) leaders: Arc<Leaders>,
    pub(super) seat: Seat,
    /// The most nodes that share a proxy.
    pub(super) stamp_group: usize,
    /// When it last asked for a stamp that it got. The copy has every change from before that.
    pub confirmed: Mutex<Option<tokio::time::Instant>>,
    /// The last such stamp, with the time of its request.
    pub(super) recent: Mutex<Option<(tokio::time::Instant, Stamp)>>,
    /// The nodes that answered its last request for writes' stamps. The next one most likely asks them again.
    pub answered_for_writes: Mutex<Vec<NodeId>>,
    /// The highest stamp that this node has been given.
    covered: AtomicI64,
    hurry: Notify,
    readers: mpsc::Sender<Waiter>,
    writers: mpsc::Sender<Waiter>,
    /// Other nodes' requests for stamps, for each tier of proxies.
    pub(super) proxied: Vec<mpsc::Sender<Waiter>>,
    reopeners: mpsc::Sender<Reopener>,
    pub(super) published: Published,
}

impl CatalogClient {
    pub fn start(
        (copy, seat): (Arc<CatalogCopy>, Seat),
        leaders: Arc<Leaders>,
        refusal: Option<Error>,
        stamp_group: usize,
        handlers: &mut Handlers,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let (readers, reading) = mpsc::channel(QUEUE);
        let (writers, writing) = mpsc::channel(QUEUE);
        let (proxied, proxying): (_, Vec<_>) =
            (0..PROXY_TIERS).map(|_| mpsc::channel(QUEUE)).unzip();
        let (reopeners, reopening) = mpsc::channel(QUEUE);
        let (watermarks, withheld, applicants, hurry) = Default::default();
        let refusal = Mutex::new(refusal);
        let client = Arc::new(Self {
            copy,
            watermarks,
            refusal,
            withheld,
            applicants,
            leaders,
            seat,
            stamp_group,
            confirmed: Mutex::default(),
            recent: Mutex::default(),
            answered_for_writes: Mutex::default(),
            covered: AtomicI64::default(),
            hurry,
            readers,
            writers,
            proxied,
            reopeners,
            published: Published::default(),
        });
        batch::serve(&client, handlers);
        handlers.serve(&client, |client, CatchUp(version)| async move {
            client.catch_up(version).await;
            client.copy.get().version >= version
        });
        handlers.serve(&client, |client, Save(version)| async move {
            client.catch_up(version).await;
            let is_saved = |saved: &Option<Arc<Catalog>>| {
                saved.as_ref().is_some_and(|it| it.version >= version)
            };
            drop(client.copy.settled().wait_for(is_saved).await);
        });
        for (name, traffic_class, queue) in [
            ("stamping queries", TrafficClass::Stamps, reading),
            ("stamping writes", TrafficClass::Leading, writing),
        ] {
            // A query or a leader then gets its stamp without waking any other thread of this node.
            let _its_threads = client.leaders.peers.runtime(traffic_class).enter();
            supervisor.spawn(name, Batcher::new(&client, traffic_class, 0).run(queue));
        }
        for (tier, queue) in (1..).zip(proxying) {
            supervisor.spawn(
                "stamping for others",
                Batcher::new(&client, TrafficClass::Control, tier).run(queue),
            );
        }
        supervisor.spawn("reopening partitions", client.clone().keep_reopening(reopening));
        supervisor.spawn("reporting published commits", client.clone().keep_reporting_published());
        supervisor.spawn("following the catalog", client.clone().keep_following());
        client
    }

    pub fn peers(&self) -> &Arc<Peers> {
        &self.leaders.peers
    }

    /// Refuses every request from now on, and stops following the catalog.
    pub fn suspend(&self, refusal: Error) {
        *self.refusal.lock() = Some(refusal);
    }

    pub fn is_suspended(&self) -> bool {
        self.refusal.lock().is_some()
    }

    /// Refuses every request for now, or ceases to.
    pub fn withhold(&self, refusal: Option<Error>) {
        *self.withheld.lock() = refusal;
    }

    pub(super) fn check_may_ask(&self) -> Result<()> {
        let refusal = self.refusal.lock().clone();
        refusal.or_else(|| self.withheld.lock().clone()).map_or(Ok(()), Err)
    }

    /// Has the catalog take in an applicant that has come to the [right cluster](crate::membership::admit).
    pub async fn admit(&self, applicant: Applicant, past: Past) -> Result<Catalog> {
        // The catalog takes its first node for the founder of its group. Another node in that
        // place would elect itself, and lead a second catalog.
        if self.copy.get().nodes.is_empty() {
            return Err(ErrorKind::Unavailable.error("it has yet to enter its own catalog"));
        }
        let catalog = self.copy.get();
        let is_new = catalog.node_with_disk(applicant.disk).is_none();
        let predecessor = catalog.predecessor_of(&applicant);
        self.note_applicant(&applicant, past);
        self.check_may_ask()?;
        // A replacement that asks for a node's number at a new address says the same of that node's disk.
        let holder = applicant.node.and_then(|node| catalog.nodes.get(&node));
        let displaced = holder.filter(|_| is_new).map(|holder| holder.member);
        if let Some(old) = displaced.filter(|_| predecessor.is_none())
            && self.leaders.peers.call(old.node, &Ping).await.is_err()
        {
            self.tell_voters(&catalog, &Emptied(old)).await;
        }
        if let Some(old) = predecessor {
            if self.leaders.peers.has_moved(old.node) {
                let moved = format!("node {} has yet to give its new address", old.node);
                return Err(ErrorKind::Unavailable.error(moved));
            }
            // The request may be a late one, from an empty disk that has been taken away since.
            if self.leaders.peers.call(old.node, &Ping).await.is_ok() {
                let running = format!("node {} is running on another disk", old.node);
                return Err(ErrorKind::Unavailable.error(running));
            }
            self.copy.successors.expect(&applicant, old);
            self.tell_voters(&catalog, &Emptied(old)).await;
        }
        match (self.change(Change::Join(applicant.clone())).await, holder) {
            (Err(spent), _) if spent == trefoil_catalog::disk_id_is_spent() => return Err(spent),
            // A replaced machine or container has its number, an empty disk and a new address. The
            // node's entry is moved there, so that the next attempt is that of any emptied disk.
            (Err(taken), Some(holder))
                if taken.kind == ErrorKind::InvalidParameter
                    && self.leaders.peers.call(holder.member.node, &Ping).await.is_err() =>
            {
                self.change(Change::Join(Applicant { disk: holder.disk, ..applicant })).await?;
                let silent = format!("{taken}, and does not answer, so this one will replace it");
                return Err(ErrorKind::Unavailable.error(silent));
            }
            (outcome, _) => outcome?,
        }
        Ok(Catalog::clone(&self.copy.get()))
    }

    /// The nodes that are asking this one for admission.
    pub fn applicants(&self) -> Vec<(Applicant, Past)> {
        let applicants = self.applicants.lock();
        let waiting = applicants.iter().filter(|(.., asked)| asked.elapsed() < APPLICANT_WAITS_FOR);
        waiting.map(|(applicant, past, _)| (applicant.clone(), *past)).collect()
    }

    /// After a power cut, the voters may be waiting for the very disk that is gone. One that is leaving
    /// still votes until its group has let it go.
    async fn tell_voters(&self, catalog: &Catalog, news: &Emptied) {
        let voters = catalog.voters.iter().chain(&catalog.leaving_voters);
        join_all(voters.map(|voter| self.peers().call(voter.node, news))).await;
    }

    fn note_applicant(&self, applicant: &Applicant, past: Past) {
        let mut applicants = self.applicants.lock();
        applicants.retain(|(earlier, ..)| earlier.disk != applicant.disk);
        applicants.push_front((applicant.clone(), past, Instant::now()));
        applicants.truncate(MOST_APPLICANTS);
    }

    /// A stamp to read at, above every stamp issued before this call. By the time that it returns,
    /// the copy has every change below it, and the watermark table every write.
    pub async fn stamp(&self) -> Result<Stamp> {
        let wanted = StampsWanted { reads: 1, ..StampsWanted::default() };
        join_next_batch(&self.readers, wanted).await.map(|(read, _)| self.given(read, 1))
    }

    /// The first of `count` consecutive stamps, all above every stamp issued before this call. By
    /// the time that it returns, the copy has every change below them. Only the partition that is
    /// named may log them: without one, they just show a statement the catalog and the time.
    pub async fn write_stamps(&self, writes: Option<Stamped>, count: u32) -> Result<Stamp> {
        let wanted = StampsWanted { writes: vec![(writes, count)], ..StampsWanted::default() };
        join_next_batch(&self.writers, wanted).await.map(|(_, write)| self.given(write, count))
    }

    /// A stamp that this node has asked for a moment ago, if any. The copy has every change below it.
    pub fn recent_stamp(&self) -> Option<Stamp> {
        let (asked, stamp) = (*self.recent.lock())?;
        (asked.elapsed() < RECENT_FOR && self.check_may_ask().is_ok()).then_some(stamp)
    }

    fn given(&self, first: Stamp, count: u32) -> Stamp {
        self.covered.fetch_max(first.0 + i64::from(count) - 1, SeqCst);
        first
    }

    /// Sees to it that the copy has every change up to a stamp that has been issued. That seldom takes a call.
    pub async fn cover(&self, stamp: Stamp) -> Result<()> {
        if self.covered.load(SeqCst) < stamp.0 {
            self.write_stamps(None, 1).await?;
        }
        Ok(())
    }

    /// Has a partition that is closing or sealed take writes again.
    pub async fn reopen(&self, partition: &Partition) -> Result<()> {
        join_next_batch(&self.reopeners, partition.to_open()).await
    }

    /// Changes the catalog, and the copy with it.
    pub async fn change(&self, change: Change) -> Result<()> {
        let sent = self.with_last_writes(&change).await;
        self.request(change.subjects(), |request| CatalogOp::Change(request, sent.clone())).await?;
        self.outlast_old_rights(&change).await;
        Ok(())
    }

    /// Adds to a change that names tables those of their last writes that the leader does not know.
    pub(super) async fn with_last_writes(&self, change: &Change) -> Change {
        let unknown = self.copy.get().named_below_floor(change, &self.watermarks.read());
        let writes = crate::replica::last_writes::ask(&self.leaders.peers, &unknown).await;
        if writes.is_empty() {
            return change.clone();
        }
        let note = Change::Filled(writes, Change::Together(Vec::new()).into());
        Change::Together(vec![change.clone(), note])
    }

    /// Waits until no node serves stale reads by rights that a change has withdrawn.
    pub(super) async fn outlast_old_rights(&self, change: &Change) {
        let catalog = self.copy.get();
        if change.withdraws_rights() {
            // Another node's clock may run slower.
            let lease = tokio::time::sleep(Change::RIGHTS_LEASE.mul_f32(1.05));
            let (peers, call) = (&self.leaders.peers, CatchUp(catalog.version));
            let nodes = catalog.nodes.keys().filter(|&&node| !catalog.is_removed(node));
            let replies =
                join_all(Vec::from_iter(nodes.map(|&node| peers.call(node, &call)))).await;
            if !replies.iter().all(|it| matches!(it, Ok(true))) {
                lease.await;
            }
        }
    }

    /// Closes, seals or reopens partitions.
    pub async fn make_transitions(&self, transitions: Vec<Transition>) -> Result<()> {
        let outcome = self.catalog_request(CatalogOp::Transitions(transitions)).await;
        outcome.map(drop).map_err(|unconfirmed| unconfirmed.error)
    }

    /// Has an operation carried out once, however many copies of it are sent.
    async fn request(&self, subjects: Subjects, op: impl Fn(Request) -> CatalogOp) -> Result<()> {
        for _ in 0..MOST_OVERTAKINGS {
            let before = self.copy.get();
            let request = before.request(rand::random(), subjects);
            match self.catalog_request(op(request)).await {
                Ok(_) => match self.copy.get().requests.fate(&request) {
                    Fate::Applied => {
                        self.secure_columns(&before).await;
                        return Ok(());
                    }
                    Fate::Overtaken => {}
                    Fate::Open | Fate::Forgotten => {
                        let error = request_is_too_old();
                        return Err(Unconfirmed { maybe_done: true, error }.into_outcome());
                    }
                },
                // This node has been away, and any stamp brings its copy up to date.
                Err(Unconfirmed { maybe_done: false, error }) if error == request_is_too_old() => {
                    self.write_stamps(None, 1).await?;
                }
                Err(unconfirmed) => return Err(unconfirmed.into_outcome()),
            }
        }
        Err(ErrorKind::Overloaded.error("others keep changing the same table, node or user"))
    }

    async fn catch_up(&self, version: u64) {
        if self.copy.get().version < version {
            // Any stamp brings the changes below it. A node that gets none follows when it can.
            let _ = self.write_stamps(None, 1).await;
        }
    }

    /// Has every node that answers save the columns that are new since `before`.
    pub(super) async fn secure_columns(&self, before: &Catalog) {
        let now = self.copy.get();
        if has_new_columns(&now, before) {
            let call = Save(now.revision().version);
            join_all(now.nodes.keys().map(|&node| self.peers().call(node, &call))).await;
        }
    }

    /// Waits until every node that answers has all that this node's copy has.
    pub async fn spread(&self) {
        self.spread_to(self.copy.get().nodes.keys().copied()).await;
    }

    /// The same, for some nodes.
    pub async fn spread_to(&self, nodes: impl Iterator<Item = NodeId>) {
        let (peers, call) = (&self.leaders.peers, CatchUp(self.copy.get().version));
        join_all(nodes.map(|node| peers.call(node, &call))).await;
    }

    /// Has the catalog's leader take the voters' clocks for right.
    pub async fn accept_clocks(&self) -> Result<()> {
        self.request(Subjects::TIME, CatalogOp::AcceptClocks).await
    }

    /// Makes sure that the window which holds `time` has its partitions. A new one lies `within` those bounds.
    pub async fn open_window(&self, table: TableId, time: i64, within: TimeRange) -> Result<()> {
        let outcome = self.catalog_request(CatalogOp::Window { table, time, within }).await;
        outcome.map(drop).map_err(|unconfirmed| unconfirmed.error)
    }

    /// Tells the catalog about this node, until it has listened. The founder enters its own catalog
    /// this way, and any node its new addresses.
    pub async fn announce(&self, applicant: &Applicant) {
        let is_known = |catalog: Arc<Catalog>| {
            // A disk that has been replaced or written off must not apply as if it were a new one.
            let entry = catalog.nodes.get(&self.leaders.peers.me.node);
            entry.is_some_and(|entry| {
                entry.disk != applicant.disk
                    || (&entry.addresses, &entry.zone) == (&applicant.addresses, &applicant.zone)
            })
        };
        while !is_known(self.copy.get()) && !self.is_suspended() {
            if let Err(error) = self.change(Change::Join(applicant.clone())).await {
                tracing::warn!("cannot tell the catalog this node's addresses: {error}");
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Announces this node again whenever the catalog says otherwise. The copy that a node starts with may
    /// be from before it last moved.
    pub async fn keep_announcing(&self, applicant: &Applicant) {
        let mut changes = self.copy.watch();
        while !self.is_suspended() {
            self.announce(applicant).await;
            tokio::time::sleep(ANNOUNCE_EVERY).await;
            changes.changed().await.expect("the copy is held here");
        }
    }

    /// Waits, however long it takes, until the copy is as new as the leader's was at some moment
    /// after this call.
    pub async fn confirm(&self) -> Arc<Catalog> {
        while self.stamp().await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        self.copy.get()
    }

    /// Has the copy brought up to date without a pause, since a peer seems to know more.
    pub fn hurry(&self) {
        self.hurry.notify_waiters();
    }

    pub(super) async fn catalog_request(
        &self,
        op: CatalogOp,
    ) -> Result<CatalogResponse, Unconfirmed> {
        self.check_may_ask().map_err(|error| Unconfirmed { maybe_done: false, error })?;
        let catalog = self.copy.get();
        let catalog_request = CatalogRequest { version: catalog.version, op };
        let (response, update) =
            self.leaders.ask(&GroupMembers::from(&*catalog), &catalog_request).await?;
        self.copy.accept(update);
        Ok(response)
    }

    /// Late rows come for many partitions at once, and each change holds up all stamps for an fsync.
    async fn keep_reopening(self: Arc<Self>, mut waiting: mpsc::Receiver<Reopener>) -> Result<()> {
        let mut batch = Vec::new();
        while waiting.recv_many(&mut batch, QUEUE).await > 0 {
            let (transitions, replies): (_, Vec<_>) = batch.drain(..).unzip();
            let outcome = self.make_transitions(transitions).await;
            replies.into_iter().for_each(|reply| _ = reply.send(outcome.clone()));
        }
        Ok(())
    }

    /// Keeps the copy current on a node that asks for no stamps, so that it starts its new replicas.
    async fn keep_following(self: Arc<Self>) -> Result<()> {
        while !self.is_suspended() {
            let catalog = self.copy.get();
            let watch = Watch { version: catalog.version };
            match self.leaders.ask(&GroupMembers::from(&*catalog), &watch).await {
                Ok(update) => {
                    self.copy.accept(update);
                    if self.copy.check_not_forked().is_err() {
                        break;
                    }
                    let pause = FOLLOWING_PAUSE * catalog.nodes.len() as u32;
                    let _ = tokio::time::timeout(pause, self.hurry.notified()).await;
                }
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
        Ok(())
    }
}

pub(super) async fn join_next_batch<R, T>(
    queue: &mpsc::Sender<(R, oneshot::Sender<Result<T>>)>,
    request: R,
) -> Result<T> {
    let (reply, replied) = oneshot::channel();
    queue.try_send((request, reply)).map_err(|_| {
        ErrorKind::Overloaded.error("too many requests are waiting for the catalog")
    })?;
    replied.await.map_err(|_| ErrorKind::Unavailable.error("the node is stopping"))?
}

/// Has a node bring its copy of the catalog up to a version, and waits until that is on its disk.
#[derive(Serialize, Deserialize)]
struct Save(u64);

impl Call for Save {
    type Reply = ();
    const NAME: &'static str = "save-catalog";
    const TIMEOUT: Duration = Duration::from_secs(1);
}

/// Tells a voter of the catalog that a member's node has come back with another disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Emptied(pub MemberId);

impl Call for Emptied {
    type Reply = ();
    const NAME: &'static str = "emptied";
}
