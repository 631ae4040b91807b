//! What any replica tells of a transaction that has yet to commit: its [branch](TransactionBranch), whether its guards
//! hold, and the verdict on its next rows. It also prepares large commits.
//!
//! A branch can always be made again from the staged parts. Recent ones are cached, so that a transaction's next
//! statement applies only the parts that it has added.
//!
//! A branch that finds no room in the account [`BRANCHES`] has the idle ones dropped, and waits. A scan holds its branches of
//! many partitions at once, so several could wait for each other for ever. Therefore the transaction that has been making
//! branches for the longest may overdraw the account, and so may any small branch.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use trefoil_model::{
    Content, ErrorKind, PartNumbers, PartitionId, Parts, Result, Staged, Stamp, Threshold,
    TransactionId,
};
use trefoil_resources::Charge;
use trefoil_resources::accounts::BRANCHES;
use trefoil_store::{Judgement, TransactionBranch, View};

use super::Replica;
use super::delete::Count;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::Leaders;
use crate::runtime::threads::blocking;

const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);
/// Work on fewer decoded bytes than this does not queue behind larger work.
const SMALL_BYTES: usize = 1 << 20;
/// The cached branches may take this share of the account.
const CACHED_SHARE: usize = 2;
/// One transaction may overdraw the account by so many times its limit, which is enough for all the series that it may add.
const OVERDRAFT_TIMES: usize = 2;
/// A branch that lacks no more than this may overdraw it, by that many times the limit and once more.
const SMALL_LACK: usize = 256 << 10;
/// How often one that waits for room looks for other ways, and how long it waits while nobody gets any.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const REFUSE_AFTER: Duration = Duration::from_secs(10);
const MOST_CACHED: usize = 1024;
/// A branch keeps its replica's old files and chunks, so an unused one is dropped after this long.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// Asks whether nobody else has changed the rows of a transaction's guarded parts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Check {
    pub partition: PartitionId,
    /// That of the snapshot at which they must be unchanged. Any later write that the replica has counts too.
    pub threshold: Threshold,
    pub staged: Staged,
    /// The parts below this number have passed a check at this stamp.
    pub passed: Option<(u32, Stamp)>,
}

impl Call for Check {
    type Reply = Result<bool>;
    const NAME: &'static str = "check-guards";
    const TIMEOUT: Duration = Count::TIMEOUT;
}

/// Asks what would come of adding rows to a transaction.
#[derive(Serialize, Deserialize)]
pub(crate) struct Judge {
    pub partition: PartitionId,
    /// A fresh snapshot.
    pub at: (Threshold, Stamp),
    /// The transaction's earlier parts here, if they matter.
    pub staged: Option<Staged>,
    /// When the transaction read the rows with these keys, if it did.
    pub since: Option<Stamp>,
    pub rows: Parts,
}

impl Call for Judge {
    type Reply = Result<Judgement>;
    const NAME: &'static str = "judge-rows";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Count::TIMEOUT;
}

/// Asks for the content of a deletion's committed rows, and for how many rows it covers in a transaction's branch.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountInBranch {
    pub count: Count,
    pub staged: Staged,
}

impl Call for CountInBranch {
    type Reply = Result<(Content, u64)>;
    const NAME: &'static str = "count-in-branch";
    const TRAFFIC_CLASS: TrafficClass = Count::TRAFFIC_CLASS;
    const TIMEOUT: Duration = Count::TIMEOUT;
}

/// Has a replica [prepare](trefoil_store::Replica::prepare) a large commit. Nothing but speed depends on it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub partition: PartitionId,
    /// A fresh snapshot.
    pub at: (Threshold, Stamp),
    pub staged: Staged,
}

impl Call for Prepare {
    type Reply = Result<()>;
    const NAME: &'static str = "prepare-commit";
    const TIMEOUT: Duration = Count::TIMEOUT;
}

pub(crate) fn serve(local: &Arc<LocalReplicas>, leaders: &Arc<Leaders>, handlers: &mut Handlers) {
    let both = Arc::new((local.clone(), leaders.clone()));
    handlers.serve(&both, |both, call: Check| async move { both.0.check(call, &both.1).await });
    handlers.serve(&both, |both, call: Judge| async move { both.0.judge(call, &both.1).await });
    handlers.serve(&both, |both, call: Prepare| async move { both.0.prepare(call, &both.1).await });
    handlers.serve(&both, |both, call: CountInBranch| async move {
        both.0.count_in_branch(call, &both.1).await
    });
}

impl LocalReplicas {
    /// See [`trefoil_cluster::Cluster::branch`].
    pub async fn branch(
        &self,
        partition: PartitionId,
        (threshold, snapshot): (Threshold, Stamp),
        staged: &Staged,
        leaders: &Leaders,
    ) -> Result<View> {
        let (replica, view) = self.view_with(partition, threshold, Some(staged), leaders).await?;
        self.branch_of((replica, view), snapshot, staged, Purpose::Query).await
    }

    async fn check(&self, call: Check, leaders: &Leaders) -> Result<bool> {
        let Check { partition, threshold, staged, passed } = call;
        let (_, view) = self.view_with(partition, threshold, Some(&staged), leaders).await?;
        let bytes = view.staged_bytes(staged.transaction, &staged.parts);
        self.work_on(bytes, move || view.is_unchanged(staged.transaction, &staged.parts, passed))
            .await
    }

    async fn judge(&self, call: Judge, leaders: &Leaders) -> Result<Judgement> {
        let Judge { partition, at: (threshold, snapshot), staged, since, rows } = call;
        let (replica, view) =
            self.view_with(partition, threshold, staged.as_ref(), leaders).await?;
        let own = match &staged {
            None => view.clone(),
            Some(staged) => {
                let purpose = Purpose::Verdict(rows.clone());
                self.branch_of((replica, view.clone()), snapshot, staged, purpose).await?
            }
        };
        let bytes = rows.decoded_bytes();
        let judge = move || {
            let has_changed = since.map_or(Ok(false), |it| view.has_any_key_changed(&rows, it))?;
            Ok(Judgement { has_changed, verdict: own.verdict_on(&rows)? })
        };
        self.work_on(bytes, judge).await
    }

    async fn count_in_branch(
        &self,
        call: CountInBranch,
        leaders: &Leaders,
    ) -> Result<(Content, u64)> {
        let CountInBranch { count: Count { partition, rows, stamp, threshold }, staged } = call;
        let (replica, view) = self.view_with(partition, threshold, Some(&staged), leaders).await?;
        let own = self.branch_of((replica, view.clone()), stamp, &staged, Purpose::Query).await?;
        let hung_up = CancellationToken::new();
        let _until_dropped = hung_up.clone().drop_guard();
        let count = move || {
            let is_wanted = || !hung_up.is_cancelled();
            let committed = view.content_of(&rows, stamp, is_wanted)?;
            Ok((committed, own.content_of(&rows, own.last_write(), is_wanted)?.rows))
        };
        self.context.counts.run(count).await
    }

    async fn prepare(&self, call: Prepare, leaders: &Leaders) -> Result<()> {
        let Prepare { partition, at: (threshold, snapshot), staged } = call;
        let (replica, _) = self.view_with(partition, threshold, Some(&staged), leaders).await?;
        let hung_up = CancellationToken::new();
        let _until_dropped = hung_up.clone().drop_guard();
        let prepare = move || {
            let is_wanted =
                || !hung_up.is_cancelled() && replica.progress.borrow().setback.is_none();
            replica.store.prepare((staged.transaction, &staged.parts), snapshot, is_wanted)
        };
        self.context.preparing.run(prepare).await
    }

    /// This node's replica, once it has reached a threshold and has a transaction's parts.
    async fn view_with(
        &self,
        partition: PartitionId,
        threshold: Threshold,
        staged: Option<&Staged>,
        leaders: &Leaders,
    ) -> Result<(Arc<Replica>, View)> {
        let replica = self.counted_replica(partition).await?;
        if let Some(staged) = staged {
            replica.wait_for_entry(staged.logged, CATCH_UP_PATIENCE).await?;
        }
        let view = replica.view_at(threshold, leaders, CATCH_UP_PATIENCE).await?;
        Ok((replica, view))
    }

    /// A transaction's branch of a replica's view.
    async fn branch_of(
        &self,
        (replica, view): (Arc<Replica>, View),
        snapshot: Stamp,
        staged: &Staged,
        purpose: Purpose,
    ) -> Result<View> {
        let Staged { transaction, parts, .. } = staged.clone();
        let (key, bytes) = ((replica.id, transaction), view.staged_bytes(transaction, &parts));
        let cache = &self.context.branches;
        // A statement's scans of one partition come together, and only the first makes the branch.
        let (mut slot, mut room) = (cache.slot(key).lock_owned().await, None);
        let maker = cache.maker(transaction);
        let order = Arc::new(Order { replica, view, snapshot, transaction, parts, purpose });
        loop {
            let order = order.clone();
            let make = move || (order.advance(&mut slot, room), slot);
            let (lack, back) = self.work_on(bytes, make).await;
            slot = back;
            let lack = lack?;
            match (lack, slot.as_ref().expect("it is kept unless it has failed")) {
                (Some(lack), _) => room = Some(maker.room(lack).await?),
                (None, branch) => {
                    cache.note_use(key, branch.bytes());
                    return Ok(branch.view());
                }
            }
        }
    }

    async fn work_on<T: Send + 'static>(
        &self,
        bytes: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match bytes < SMALL_BYTES {
            true => blocking(job).await,
            false => self.context.branching.run(job).await,
        }
    }
}

/// The branch that is wanted.
struct Order {
    replica: Arc<Replica>,
    view: View,
    snapshot: Stamp,
    transaction: TransactionId,
    parts: PartNumbers,
    purpose: Purpose,
}

impl Order {
    /// Makes it in a `slot`, from what is there if that serves. Gives the bytes that it lacks, if it needs more `room` to go on.
    fn advance(
        &self,
        slot: &mut Option<TransactionBranch>,
        room: Option<Charge>,
    ) -> Result<Option<usize>> {
        let Self { replica, view, snapshot, transaction, parts, purpose } = self;
        let serves = |it: &TransactionBranch| match purpose {
            _ if it.is_based_on(view, *snapshot) => Ok(true),
            Purpose::Query => Ok(false),
            Purpose::Verdict(rows) => view.has_any_key_changed(rows, it.snapshot()).map(|it| !it),
        };
        let mut branch = match slot.take().filter(|it| it.leads_to(view, parts)) {
            Some(it) if serves(&it)? => it,
            _ => view.branch(*transaction, *snapshot)?,
        };
        room.into_iter().for_each(|room| branch.give_room(room));
        let lack = branch.extend(&replica.store, view, parts)?;
        if let (None, Purpose::Query) = (lack, purpose) {
            branch.check_guards(view)?;
        }
        *slot = Some(branch);
        Ok(lack)
    }
}

/// What a branch is wanted for.
enum Purpose {
    Query,
    /// Any branch serves in which these keys are up to date. A long load beside other writers would otherwise apply all
    /// its parts again for each batch.
    Verdict(Parts),
}

type Key = (PartitionId, TransactionId);
type Slot = Arc<tokio::sync::Mutex<Option<TransactionBranch>>>;

/// A node's recent branches.
#[derive(Default)]
pub(super) struct Branches {
    cached: Mutex<HashMap<Key, Cached>>,
    makers: Mutex<Makers>,
}

/// The branches that are being made.
#[derive(Default)]
struct Makers {
    /// The transaction of each, in the order in which they began.
    in_order: BTreeMap<u64, TransactionId>,
    /// When one that had to wait last got its room.
    last_served: Option<Instant>,
}

/// One branch's place among those, until it is dropped.
struct Maker<'a>(&'a Branches, u64, TransactionId);

impl Drop for Maker<'_> {
    fn drop(&mut self) {
        self.0.makers.lock().in_order.remove(&self.1);
    }
}

impl Maker<'_> {
    /// Waits for so much room. Fails once no branch has had any for a while, as when idle cursors hold it.
    async fn room(&self, bytes: usize) -> Result<Charge> {
        let (&Self(all, _, transaction), limit, began) = (self, BRANCHES.limit(), Instant::now());
        let mut in_turn = pin!(async {
            if bytes > limit { std::future::pending().await } else { BRANCHES.take(bytes).await }
        });
        let room = loop {
            let idle = all.take_idle();
            blocking(move || drop(idle)).await;
            let (is_first, since) = {
                let Makers { in_order, last_served } = &*all.makers.lock();
                let since = last_served.map_or(began, |it| it.max(began));
                (in_order.values().next() == Some(&transaction), since)
            };
            let times = if bytes <= SMALL_LACK {
                Some(OVERDRAFT_TIMES + 1)
            } else {
                is_first.then_some(OVERDRAFT_TIMES)
            };
            if let Some(room) = times.and_then(|times| BRANCHES.overdraw(bytes, times * limit)) {
                break room;
            } else if let Ok(room) = timeout(LOOK_EVERY, &mut in_turn).await {
                break room;
            } else if since.elapsed() > REFUSE_AFTER {
                return Err(ErrorKind::OutOfMemory
                    .error("a node has no memory left for reading the rows that transactions have changed")
                    .with_hint("Commit before reading the table, close idle cursors, or give the nodes more --memory."));
            }
        };
        all.makers.lock().last_served = Some(Instant::now());
        Ok(room)
    }
}

struct Cached {
    slot: Slot,
    bytes: u64,
    last_use: Instant,
}

impl Branches {
    fn maker(&self, transaction: TransactionId) -> Maker<'_> {
        let in_order = &mut self.makers.lock().in_order;
        let place = in_order.last_key_value().map_or(0, |(last, _)| last + 1);
        in_order.insert(place, transaction);
        Maker(self, place, transaction)
    }

    /// Takes out those that nobody is extending.
    fn take_idle(&self) -> Vec<(Key, Cached)> {
        self.cached.lock().extract_if(|_, it| Arc::strong_count(&it.slot) == 1).collect()
    }

    fn slot(&self, key: Key) -> Slot {
        let empty = || Cached { slot: Slot::default(), bytes: 0, last_use: Instant::now() };
        self.cached.lock().entry(key).or_insert_with(empty).slot.clone()
    }

    /// Notes the size of a branch that has just been used. Drops the least recently used others while there are too many.
    fn note_use(&self, key: Key, bytes: u64) {
        // Declared first, so that the branches are freed after the lock is.
        let mut dropped = Vec::new();
        let mut all = self.cached.lock();
        if let Some(cached) = all.get_mut(&key) {
            (cached.bytes, cached.last_use) = (bytes, Instant::now());
        }
        let mut total: u64 = all.values().map(|it| it.bytes).sum();
        while (total > (BRANCHES.limit() / CACHED_SHARE) as u64 || all.len() > MOST_CACHED)
            && let Some((&oldest, cached)) =
                all.iter().filter(|it| *it.0 != key).min_by_key(|it| it.1.last_use)
        {
            total -= cached.bytes;
            dropped.extend(all.remove(&oldest));
        }
    }

    /// Drops the branches that have not been used lately, and those of transactions that have ended.
    fn sweep(&self, is_staged: impl Fn(Key) -> bool) {
        let is_done = |&key: &Key, cached: &mut Cached| {
            let is_in_use = Arc::strong_count(&cached.slot) > 1;
            !is_in_use && (cached.last_use.elapsed() > KEPT_FOR || !is_staged(key))
        };
        let dropped = Vec::from_iter(self.cached.lock().extract_if(is_done));
        drop(dropped);
    }
}

/// Keeps the cache from holding memory and files that nobody will ask for.
pub(super) async fn keep_sweeping(local: Arc<LocalReplicas>) -> Result<()> {
    loop {
        tokio::time::sleep(KEPT_FOR / 10).await;
        if local.context.branches.cached.lock().is_empty() {
            continue;
        }
        let local = local.clone();
        let sweep = move || {
            local.context.branches.sweep(|(partition, transaction)| {
                let staged =
                    local.member_of(partition).map(|it| it.store.view().staged_transactions());
                staged.is_ok_and(|all| all.contains(&transaction))
            });
        };
        blocking(sweep).await;
    }
}
