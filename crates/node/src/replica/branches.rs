//! What any replica tells of a transaction that has yet to commit: its [branch](TransactionBranch), whether its guards
//! hold, and the verdict on its next rows. It also prepares large commits.
//!
//! A branch can always be made again from the staged parts. Recent ones are cached, so that a transaction's next
//! statement applies only the parts that it has added.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trefoil_model::{Content, PartitionId, Parts, Result, Staged, Stamp, Threshold, TransactionId};
use trefoil_resources::Budget;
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
/// The cached branches may take this share of the node's budget.
const BUDGET_SHARE: u64 = 16;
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
        let (Staged { transaction, parts, .. }, cache) =
            (staged.clone(), self.context.branches.clone());
        let (key, bytes) = ((replica.id, transaction), view.staged_bytes(transaction, &parts));
        // A statement's scans of one partition come together, and only the first makes the branch.
        let mut slot = cache.slot(key).lock_owned().await;
        let make = move || {
            let serves = |it: &TransactionBranch| match &purpose {
                _ if it.is_based_on(&view, snapshot) => Ok(true),
                Purpose::Query => Ok(false),
                Purpose::Verdict(rows) => {
                    view.has_any_key_changed(rows, it.snapshot()).map(|it| !it)
                }
            };
            let mut branch = match slot.take().filter(|it| it.leads_to(&view, &parts)) {
                Some(it) if serves(&it)? => it,
                _ => view.branch(transaction, snapshot)?,
            };
            branch.extend(&replica.store, &view, &parts)?;
            if let Purpose::Query = purpose {
                branch.check_guards(&view)?;
            }
            cache.note_use(key, branch.bytes());
            Ok(slot.insert(branch).view())
        };
        self.work_on(bytes, make).await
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
pub(super) struct Branches(Mutex<HashMap<Key, Cached>>);

struct Cached {
    slot: Slot,
    bytes: u64,
    last_use: Instant,
}

impl Branches {
    fn slot(&self, key: Key) -> Slot {
        let empty = || Cached { slot: Slot::default(), bytes: 0, last_use: Instant::now() };
        self.0.lock().entry(key).or_insert_with(empty).slot.clone()
    }

    /// Notes the size of a branch that has just been used. Drops the least recently used others while there are too many.
    fn note_use(&self, key: Key, bytes: u64) {
        // Declared first, so that the branches are freed after the lock is.
        let mut dropped = Vec::new();
        let mut all = self.0.lock();
        if let Some(cached) = all.get_mut(&key) {
            (cached.bytes, cached.last_use) = (bytes, Instant::now());
        }
        let mut total: u64 = all.values().map(|it| it.bytes).sum();
        while (total > Budget::current().total() / BUDGET_SHARE || all.len() > MOST_CACHED)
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
        let dropped = Vec::from_iter(self.0.lock().extract_if(is_done));
        drop(dropped);
    }
}

/// Keeps the cache from holding memory and files that nobody will ask for.
pub(super) async fn keep_sweeping(local: Arc<LocalReplicas>) -> Result<()> {
    loop {
        tokio::time::sleep(KEPT_FOR / 10).await;
        if local.context.branches.0.lock().is_empty() {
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
