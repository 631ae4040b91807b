//! A transaction's changes of rows, as the node that coordinates it offers them to SQL.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Change, TablePremise};
use trefoil_model::{
    Deletion, Gathered, PartitionId, Result, Saved, Staged, Stamp, TableId, TimeSet,
};

use crate::{Counted, Snapshot};

/// The changes of rows of one transaction, which nobody else sees until all are committed at one stamp.
///
/// Dropping it rolls it back and releases its row locks. A method that fails, or whose future is dropped, may leave
/// some of its rows in the transaction, so the caller then [rolls back](Self::roll_back_to) the statement.
pub trait Transaction: Send + Sync {
    /// Adds rows, whose times must all be accepted at `snapshot`. They are buffered, and staged once the buffer is full.
    ///
    /// Rows that rest on stored ones are first locked, and judged against the present rows and the transaction's
    /// own: that can give `DuplicateKey`, collisions, a lower count, `Deadlock`, or `Conflict` if a row has changed
    /// since its statement read it. Locks outlast such an error, so the statement can then run again and succeed.
    ///
    /// If the transaction holds a snapshot, `held` is its stamp, and even blind rows must not have changed since.
    fn write<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
        held: Option<Stamp>,
    ) -> BoxFuture<'a, Result<Saved>>;

    /// Adds the last rows and commits, with nothing in [`Commit`]. If the transaction has no other rows and these
    /// fall in one partition, that is one plain write. After `Conflict` or `DuplicateKey`, it is still open.
    fn write_and_commit<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>>;

    /// Counts the committed rows that a deletion covers at a snapshot. Also returns how many rows the transaction
    /// itself sees there. It changes nothing.
    fn count_to_delete<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Deletion,
    ) -> BoxFuture<'a, Result<(Counted, u64)>>;

    /// Adds a deletion that this transaction has counted. It commits only if nobody else changes that range.
    fn delete(&self, table: TableId, counted: Counted) -> BoxFuture<'_, Result<()>>;

    /// Waits until it has locked all the rows of a table.
    fn lock_table(&self, table: TableId) -> BoxFuture<'_, Result<()>>;

    /// From now on, a wait for locks fails with `LockNotAvailable` after so long.
    fn limit_lock_waits(&self, longest: Option<Duration>);

    /// Marks the changes and the locks so far.
    fn savepoint(&self) -> Savepoint;

    /// Undoes the changes that were added after the mark. It sends nothing, and keeps the locks.
    fn roll_back_to(&self, savepoint: Savepoint);

    /// Releases the locks that were first taken after the mark. The changes since must have been undone.
    fn release_locks_since(&self, savepoint: Savepoint);

    /// Whether it has no change of rows to commit.
    fn is_empty(&self) -> bool;

    /// Covers the times of the rows that it has inserted or updated in a table.
    fn times_of_values(&self, table: TableId) -> TimeSet;

    /// Stages all that is buffered, and tells a query where to find the transaction's changes.
    fn own_writes(&self) -> BoxFuture<'_, Result<BTreeMap<TableId, OwnWrites>>>;

    /// Makes all its changes at one stamp. `Ok` means that they are durable, and that every later snapshot has them.
    /// `OutcomeUnknown` means all or none. Any other error means none. Dropping the future leaves the outcome unknown.
    fn commit(&self, commit: Commit) -> BoxFuture<'_, Result<()>>;

    /// Whether it has committed, or something that could commit it is on its way or unanswered.
    fn may_have_committed(&self) -> bool;
}

/// A point in a transaction. The default is its beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Savepoint {
    /// How many calls had added changes by then.
    pub changes: u64,
    /// How many had asked for locks.
    pub locks: u64,
}

/// What a transaction commits besides rows, and on which further conditions.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// Its changes of definitions, rights and users.
    pub change: Option<Change>,
    /// It fails with `Conflict` if anybody else has written to one of these tables after its stamp.
    pub unwritten: Vec<(TableId, Stamp)>,
    /// For a `SERIALIZABLE` transaction, its snapshot and the tables that it has read. It fails with `Conflict` if
    /// another serializable transaction has committed a change to one of those tables since.
    pub serializable: Option<(Stamp, Vec<TableId>)>,
}

/// A transaction's uncommitted changes to one table, which its own queries must see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnWrites {
    /// The partitions that have any.
    pub partitions: BTreeMap<PartitionId, Staged>,
    /// Covers the times of all the changed rows.
    pub times: TimeSet,
    /// A query can show the changes only at a snapshot at which these hold.
    pub premises: Vec<TablePremise>,
}
