//! Sorting replicas again, after their table has been given other layouts.
//!
//! A replica writes its new files in its new order at once. The old ones are then like those of a copy: they answer
//! queries as they are, and each is replaced by a sorted one that has the same digest. So no replica stops, moves or
//! loses its vote, and nothing need be remembered across a crash, since each file says what order it is in.
//!
//! Sorting takes processor time, and a replica loses its rollups meanwhile. So a node sorts one replica at a time, the
//! newest first, and gives way to rebuilds. The replicas of a partition go in the order of their layouts: before each
//! segment, a node asks those ahead of its own whether they are done. One that does not answer is not waited for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use trefoil_catalog::{Partition, PartitionKey, Placement};
use trefoil_model::{MemberId, NodeId, PartitionId, Result, Table};
use trefoil_store::Arrangement;

use super::Replica;
use super::compaction_throttle::SortOrder;
use super::local::LocalReplicas;
use super::retry::Backoff;
use crate::net::call::{Call, Handlers};
use crate::runtime::supervisor::failing_on_panic;
use crate::runtime::threads::blocking;

/// A node looks for one whose turn it is among so many of its newest replicas, and else pauses for so long.
const LOOK_AHEAD: usize = 128;
const PAUSE: Duration = Duration::from_millis(100);
/// For so long a replica that could not sort lets others go first.
const STEP_ASIDE_FOR: Duration = Duration::from_secs(4);
const AFTER_EVERY_COPY: SortOrder = (Reverse((0, i64::MIN)), u8::MAX);

/// The replicas of a node that are yet to be sorted.
#[derive(Default)]
pub(crate) struct Relayout {
    /// Each with the moment from which it wants its turn.
    pending: Mutex<BTreeMap<PartitionKey, (PartitionId, Instant)>>,
    added: Notify,
}

/// Asks a node which of these partitions it is sorting or about to sort, each as of a revision.
#[derive(Serialize, Deserialize)]
struct GetUnsorted(Vec<(PartitionId, u64)>);

impl Call for GetUnsorted {
    type Reply = Vec<PartitionId>;
    const NAME: &'static str = "unsorted";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, GetUnsorted(asked)| async move {
        let is_unsorted = |&(id, revision): &(PartitionId, u64)| {
            local.member_of(id).is_ok_and(|replica| {
                let is_behind = replica.partition.lock().revision < revision;
                is_behind || local.context.relayout.wants_turn(&replica)
            })
        };
        asked.into_iter().filter(is_unsorted).map(|(id, _)| id).collect()
    });
}

impl Relayout {
    /// Gives a running replica one of its table's layouts, unless it has it.
    pub(super) async fn arrange(&self, replica: &Arc<Replica>, table: &Table, layout: usize) {
        let new =
            Arrangement { layout: table.layouts[layout].clone(), cohort_tags: table.cohort_tags() };
        let old = replica.store.arrangement();
        if *old == new {
            return;
        }
        let (changed, must_sort) = (replica.clone(), !old.layout.sorts_like(&new.layout));
        let rearrange = move || {
            if must_sort {
                changed.store.defer_sorting(true);
            }
            changed.store.rearrange(new);
        };
        blocking(rearrange).await;
        if must_sort {
            replica.meter_sorting();
            self.add(replica, Duration::ZERO);
        }
    }

    /// Takes up a replica that has just been opened, if a change of layouts may have been cut short.
    pub(super) fn resume(&self, replica: &Replica, table: &Table) {
        if table.has_changed_layouts() && replica.is_unsorted() {
            replica.store.defer_sorting(true);
            self.add(replica, Duration::ZERO);
        }
    }

    fn add(&self, replica: &Replica, pause: Duration) {
        self.pending.lock().insert(replica.key(), (replica.id, Instant::now() + pause));
        self.added.notify_one();
    }

    fn wants_turn(&self, replica: &Replica) -> bool {
        let from = self.pending.lock().get(&replica.key()).map(|&(_, from)| from);
        from.is_some_and(|from| from <= Instant::now())
            && replica.progress.borrow().setback.is_none()
    }
}

pub(super) async fn keep_sorting(local: Arc<LocalReplicas>) -> Result<()> {
    let relayout = &local.context.relayout;
    loop {
        if relayout.pending.lock().is_empty() {
            relayout.added.notified().await;
        }
        let Some(replica) = local.next_to_sort().await else {
            sleep(PAUSE).await;
            continue;
        };
        let outcome = failing_on_panic(local.sort_some(&replica)).await;
        if outcome.is_err() {
            relayout.add(&replica, STEP_ASIDE_FOR);
        }
        if let Err(error) = replica.cope(outcome, &mut Backoff::default()).await {
            replica.fail(&error);
        }
    }
}

impl LocalReplicas {
    /// The newest replica that is to be sorted and has no peer to wait for.
    async fn next_to_sort(&self) -> Option<Arc<Replica>> {
        let (peers, newest) = (&self.context.peers, self.newest_unsorted());
        let mut questions = BTreeMap::<NodeId, Vec<_>>::new();
        for partition in &newest {
            for node in ahead_of(partition, peers.me).filter(|&node| !peers.is_suspect(node)) {
                questions.entry(node).or_default().push((partition.id, partition.revision));
            }
        }
        let ask = async |(node, asked)| peers.call(node, &GetUnsorted(asked)).await;
        let answers = join_all(questions.into_iter().map(ask)).await;
        let taken = BTreeSet::from_iter(answers.into_iter().flatten().flatten());
        self.member_of(newest.iter().find(|it| !taken.contains(&it.id))?.id).ok()
    }

    fn newest_unsorted(&self) -> Vec<Arc<Partition>> {
        let (relayout, mut newest) = (&self.context.relayout, Vec::new());
        let mut next = relayout.pending.lock().last_key_value().map(|(&key, it)| (key, it.0));
        while let Some((key, id)) = next.filter(|_| newest.len() < LOOK_AHEAD) {
            match self.member_of(id) {
                Ok(replica) if relayout.wants_turn(&replica) => {
                    newest.push(replica.partition.lock().clone())
                }
                // It may be about to start.
                _ if self.posting(&self.catalog.copy.get(), key).is_some() => {}
                Ok(_) => {}
                Err(_) => _ = relayout.pending.lock().remove(&key),
            }
            next = relayout.pending.lock().range(..key).next_back().map(|(&key, it)| (key, it.0));
        }
        newest
    }

    /// Sorts one segment, or several if the node is not being queried. After the last, it passes the turn on.
    async fn sort_some(&self, replica: &Arc<Replica>) -> Result<()> {
        let (context, arrangement) = (&self.context, replica.store.arrangement());
        let turn = context.throttle.turn_to_sort_alone(AFTER_EVERY_COPY).await;
        let most = if turn.is_some() { 1 } else { usize::MAX };
        let any = replica.sort(&context.sorts, most, || async {}).await?;
        drop(turn);
        if replica.is_unsorted() {
            if !any {
                context.relayout.add(replica, STEP_ASIDE_FOR);
            }
            return Ok(());
        }
        // That makes its rollups again. It also has it sort, by itself, what a flush may yet add in the old order.
        let sorted = replica.clone();
        blocking(move || sorted.store.defer_sorting(false)).await;
        replica.merge(context, true).await?;
        replica.flushes.send_replace(());
        let mut pending = context.relayout.pending.lock();
        if replica.store.arrangement() == arrangement && !replica.store.defers_sorting() {
            pending.remove(&replica.key());
        }
        Ok(())
    }
}

impl Replica {
    fn key(&self) -> PartitionKey {
        self.partition.lock().key()
    }

    pub(super) fn is_unsorted(&self) -> bool {
        self.store.stats().foreign_segments > 0
    }
}

/// The nodes whose replicas of a partition are sorted before this member's.
fn ahead_of(partition: &Partition, me: MemberId) -> impl Iterator<Item = NodeId> {
    let place = |it: &Placement| (it.layout, it.member);
    let own = partition.replicas.iter().find(|it| it.member == me).map(place);
    partition.replicas.iter().filter(move |it| Some(place(it)) < own).map(|it| it.member.node)
}
