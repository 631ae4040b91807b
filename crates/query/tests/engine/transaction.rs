//! A stand-in for the transaction of one `INSERT`. It saves rows as they come, since these tests roll nothing back.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::BoxFuture;
use trefoil_cluster::{Cluster, Commit, Counted, OwnWrites, Savepoint, Snapshot, Transaction};
use trefoil_model::{Deletion, Gathered, Result, Saved, Stamp, TableId};

pub struct Unbuffered<C>(pub C);

impl<C: Cluster> Transaction for Unbuffered<C> {
    fn write<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
        _: Option<Stamp>,
    ) -> BoxFuture<'a, Result<Saved>> {
        self.0.write(snapshot, table, rows)
    }

    fn write_and_commit<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>> {
        self.0.write(snapshot, table, rows)
    }

    fn count_to_delete<'a>(
        &'a self,
        _: &'a Snapshot,
        _: TableId,
        _: Deletion,
    ) -> BoxFuture<'a, Result<(Counted, u64)>> {
        unreachable!("these tests delete nothing")
    }

    fn delete(&self, _: TableId, _: Counted) -> BoxFuture<'_, Result<()>> {
        unreachable!("these tests delete nothing")
    }

    fn lock_table(&self, _: TableId) -> BoxFuture<'_, Result<()>> {
        unreachable!("these tests write only readings")
    }

    fn limit_lock_waits(&self, _: Option<Duration>) {}

    fn savepoint(&self) -> Savepoint {
        Savepoint::default()
    }

    fn roll_back_to(&self, _: Savepoint) {}

    fn release_locks_since(&self, _: Savepoint) {}

    fn is_empty(&self) -> bool {
        true
    }

    fn times_of_values(&self, _: TableId) -> trefoil_model::TimeSet {
        Default::default()
    }

    fn own_writes(&self) -> BoxFuture<'_, Result<BTreeMap<TableId, OwnWrites>>> {
        Box::pin(async { Ok(BTreeMap::new()) })
    }

    fn commit(&self, _: Commit) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn may_have_committed(&self) -> bool {
        false
    }
}
