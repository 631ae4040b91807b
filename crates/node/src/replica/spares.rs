//! Keeping the files of replicas that were replaced while this node was away.
//!
//! The catalog's leader will soon move replicas here again, and prefers those that the node has *spares* of.
//! A spare is only a folder. Its log is gone, so it comes back as a newcomer to its group, like any other
//! replica, and counts only once its digest has been recomputed. But it need not be copied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, PartitionKey, REPLICAS};
use trefoil_model::{LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Stamp};
use trefoil_store::View;

use super::Replica;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;

/// Spares are given up once nothing has moved for this long. No move is planned while a node is down
/// within its grace time, so that is added.
const UNWANTED_AFTER: Duration = Duration::from_secs(30);

/// Asks how far a replica that is in service has come, and what it holds there.
#[derive(Serialize, Deserialize)]
struct GetContent(PartitionId);

impl Call for GetContent {
    type Reply = Result<(LogPosition, Option<Content>)>;
    const NAME: &'static str = "content";
}

/// Stamps rise along a log. So replicas for which this is equal have applied the same writes, and
/// hold the same staged parts.
#[derive(PartialEq, Serialize, Deserialize)]
struct Content {
    last_write: Stamp,
    digest: u128,
    transactions: u128,
}

impl Content {
    fn of(view: &View) -> Option<Self> {
        let is_whole = !view.is_unwritten() && view.unfinished_write().is_none();
        is_whole.then(|| Self {
            last_write: view.last_write(),
            digest: view.digest(),
            transactions: view.digest_of_transactions(),
        })
    }
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, GetContent(id)| async move {
        let view = local.counted_replica(id).await?.view(None, Duration::ZERO).await?;
        Ok((view.position(), Content::of(&view)))
    });
}

/// A folder that is kept, with its partition and its layout.
pub(super) type Spare = (PartitionKey, usize);

#[derive(Default)]
pub(crate) struct Spares {
    kept: Mutex<BTreeMap<PartitionId, Spare>>,
    /// Those whose logs have yet to be removed, which may take several attempts.
    pub(super) pending: Mutex<BTreeMap<PartitionId, Spare>>,
    /// When one was last kept, or a move was last seen under way.
    last_hope: Mutex<Option<Instant>>,
    pub(super) grace: Duration,
}

impl Spares {
    pub fn layouts(&self) -> BTreeMap<PartitionId, usize> {
        self.kept.lock().iter().map(|(&id, &(_, layout))| (id, layout)).collect()
    }

    pub(super) fn has(&self, id: PartitionId) -> bool {
        self.kept.lock().contains_key(&id)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.kept.lock().is_empty()
    }

    pub(super) fn keep(&self, id: PartitionId, spare: Spare) {
        self.kept.lock().insert(id, spare);
        *self.last_hope.lock() = Some(Instant::now());
    }

    /// Notes that the folder belongs to a replica again.
    pub(super) fn take(&self, id: PartitionId) {
        self.pending.lock().remove(&id);
        if self.kept.lock().remove(&id).is_some() {
            trefoil_resources::metrics::REPLICAS_KEPT.inc();
        }
    }

    /// Forgets those that will not be asked for, or all if the disk is full. Says whether there were any.
    pub(super) fn give_up_unwanted(&self, catalog: &Catalog, has_room: bool) -> bool {
        let mut last_hope = self.last_hope.lock();
        if catalog.partitions().any(|partition| partition.incoming.is_some()) {
            *last_hope = Some(Instant::now());
        }
        let is_too_late = last_hope.is_some_and(|it| it.elapsed() > self.grace + UNWANTED_AFTER);
        let mut kept = self.kept.lock();
        let before = kept.len();
        kept.retain(|_, (key, _)| has_room && !is_too_late && catalog.partition(*key).is_some());
        kept.len() < before
    }
}

impl LocalReplicas {
    /// Makes the files of a replica that has been stopped fit for a spare, if they are worth keeping.
    ///
    /// One that saw itself being replaced was moved on purpose, and must not attract its partition back.
    pub(super) async fn spare_of(&self, replica: Arc<Replica>, layout: usize) -> Option<Spare> {
        let (peers, catalog) = (&self.context.peers, self.catalog.copy.get());
        let last_seen = replica.partition.lock().clone();
        let partition = catalog.partition(last_seen.key())?;
        let newest = partition.replicas.last()?.member;
        let was_away = replica.counts_for(peers.me)
            && !has_handed_over(&replica.group.status().borrow().voters, peers.me, newest);
        (was_away && !catalog.nodes.get(&peers.me.node)?.draining).then_some(())?;
        let successors = Vec::from_iter(partition.nodes());
        replica.position_of_equal_peer(peers, successors, LogIndex(0)).await?;
        self.context.flushes.run(move || replica.store.flush()).await.ok()?;
        Some((last_seen.key(), layout))
    }
}

/// Whether the `voters` that a replica last knew show its vote going to a `successor`.
///
/// One that returns just before its group drops it hears only that it lost its vote for being overdue.
fn has_handed_over(voters: &[MemberId], me: MemberId, successor: MemberId) -> bool {
    voters.contains(&successor) || !voters.contains(&me) && voters.len() >= REPLICAS
}

impl Replica {
    /// The position, at or above an index, of a replica on one of these nodes that holds just what this does.
    pub(super) async fn position_of_equal_peer(
        &self,
        peers: &Arc<Peers>,
        nodes: Vec<NodeId>,
        at_least: LogIndex,
    ) -> Option<LogPosition> {
        let own = Content::of(&self.store.view()).filter(|_| !self.is_quarantined())?;
        for node in nodes {
            if node != peers.me.node
                && !peers.is_suspect(node)
                && let Ok(Ok((position, content))) = peers.call(node, &GetContent(self.id)).await
                && position.index >= at_least
            {
                return (content? == own).then_some(position);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{
        Column, ColumnType, Deletion, Part, PartChange, Table, TableDefinition, TransactionId,
        WriteId,
    };

    use super::*;

    /// A replica that equals a peer skips to the peer's position, and would then lack the parts of a commit.
    #[test]
    fn a_replica_that_has_missed_only_a_staged_part_does_not_equal_its_peer() {
        let time = Column { name: "time".into(), ty: ColumnType::Timestamp };
        let (columns, primary_key) = (vec![time], vec!["time".into()]);
        let definition =
            TableDefinition { name: "t".into(), columns, primary_key, ..Default::default() };
        let (table, dir) =
            (Arc::new(Table::new(definition).unwrap()), tempfile::tempdir().unwrap());
        let layout = table.layouts[0].clone();
        let store =
            trefoil_store::Replica::open(dir.path(), table, layout, Default::default()).unwrap();
        let at = |index| LogPosition { index: LogIndex(index), ..LogPosition::default() };
        let id = WriteId { writer: 1, sequence: 0, settled_below: 0 };
        let (rows, counted) = (Deletion::default(), Default::default());
        let delete = trefoil_store::Delete { id, rows: rows.clone(), counted };
        store.apply_delete(at(1), Stamp(1), &delete).unwrap();
        let before = Content::of(&store.view()).unwrap();

        let transaction = TransactionId { began: Stamp(2), node: NodeId(1) };
        let part = Part { number: 0, change: PartChange::Deletion { rows, counted }, guard: None };
        store.stage(at(2), transaction, &[part]).unwrap();
        assert!(Content::of(&store.view()).unwrap() != before);
        store.discard(at(3), transaction).unwrap();
        assert!(Content::of(&store.view()).unwrap() == before);
    }

    #[test]
    fn a_replica_that_was_demoted_while_away_has_not_handed_over() {
        let [me, successor, a, b] =
            [1, 2, 3, 4].map(|node| MemberId { node: NodeId(node), incarnation: 0 });
        assert!(!has_handed_over(&[me, a, b], me, successor));
        assert!(!has_handed_over(&[a, b], me, successor));
        assert!(has_handed_over(&[me, a, b, successor], me, successor));
        assert!(has_handed_over(&[a, b, successor], me, successor));
        assert!(has_handed_over(&[a, successor], me, successor));
    }
}
