//! A connection's transaction: a lone statement, the statements of a message or a pipeline, or a `BEGIN` block.
//!
//! Its rows wait in a [`trefoil_cluster::Transaction`], and its changes of definitions, rights and users in lists
//! here. Only its own statements see either. They are [committed](commit) at one stamp, or dropped.

mod clock;
mod commit;
mod forgotten;
mod isolation;
mod savepoints;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::UserChange;
use trefoil_cluster::turnstile::Pass;
use trefoil_model::{Error, ErrorKind, Result, SnapshotId, Stamp, TableId};
use trefoil_sql::modes::{GivenModes, Modes};
use trefoil_sql::statement::{Command, Statement};
use trefoil_sql::variables::Variables;

use self::savepoints::Savepoint;
use crate::Session;
use crate::definitions::Uncommitted;
use crate::holding::Holding;
use crate::replacements::Replacements;
use crate::write::{ComputedTimes, DatedKeys};

const SETTLED_POLL: Duration = Duration::from_millis(2);

/// Where a connection stands between `BEGIN` and `COMMIT`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Outside a block.
    #[default]
    Idle,
    /// Inside one.
    Open,
    /// Inside one in which a statement has failed. Only its end, or a rollback to a savepoint, is accepted.
    Failed,
}

/// All that a connection has done since its last commit or rollback. Dropping it is a rollback.
#[derive(Default)]
pub(crate) struct Transaction {
    status: TransactionStatus,
    /// Kept from `BEGIN`, or else from the first change of a setting.
    context: Option<Box<Context>>,
    /// Oldest first.
    savepoints: Vec<Savepoint>,
    /// Its changes of rows, and its locks.
    rows: Option<Arc<dyn trefoil_cluster::Transaction>>,
    /// Kept once it has had rows while it waited for its client.
    reminder: Option<forgotten::Reminder>,
    pub definitions: Uncommitted,
    /// Each with the number of its request.
    users: Vec<(u64, UserChange)>,
    /// Whether it has run a statement that PostgreSQL takes a snapshot for.
    has_queried: bool,
    time: clock::Time,
    pub dated_keys: DatedKeys,
    pub computed_times: ComputedTimes,
    /// The snapshot of all its queries, from `REPEATABLE READ` up.
    held: Option<(SnapshotId, Stamp)>,
    /// In `SERIALIZABLE`, the tables that it has read, and the table of its last write.
    reads: BTreeSet<TableId>,
    last_target: Option<TableId>,
    /// A stamp from before its first such read, for one that holds no snapshot.
    first_read: Option<Stamp>,
    pub replacements: Replacements,
    /// Keeps others' writes from the tables that it replaces or empties.
    holds: Vec<Holding>,
    /// Has such holds of others wait for its own writes.
    passes: BTreeMap<TableId, Pass>,
}

/// A transaction's modes, and what becomes of the connection's settings and cursors at its end.
pub(crate) struct Context {
    /// At first, the connection's defaults when the transaction began.
    pub modes: Modes,
    pub after_rollback: Variables,
    /// The connection's variables without the effects of `SET LOCAL`.
    pub after_commit: Variables,
    /// The number of the connection's last cursor before it.
    cursors: u64,
}

impl Transaction {
    /// Whether it began with `BEGIN`.
    pub fn is_block(&self) -> bool {
        self.status != TransactionStatus::Idle
    }

    pub fn has_rows(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| !rows.is_empty())
    }

    /// Covers the times of the rows that it has changed in a table.
    pub async fn times_written(&self, table: TableId) -> Result<trefoil_model::TimeSet> {
        let Some(rows) = self.rows.as_ref().filter(|it| !it.is_empty()) else {
            return Ok(Default::default());
        };
        Ok(rows.own_writes().await?.remove(&table).map(|it| it.times).unwrap_or_default())
    }

    /// Covers the times of those that it has inserted or updated.
    pub fn times_of_values(&self, table: TableId) -> trefoil_model::TimeSet {
        self.rows.as_ref().map(|it| it.times_of_values(table)).unwrap_or_default()
    }

    /// Whether it changes definitions, rights or users.
    fn changes_catalog(&self) -> bool {
        !self.definitions.is_empty() || !self.users.is_empty()
    }

    /// Whether a commit has been sent, and has not been refused.
    pub fn may_have_committed(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| rows.may_have_committed())
    }

    pub fn modes(&self) -> Option<Modes> {
        self.context.as_ref().map(|context| context.modes)
    }

    pub fn users(&self) -> &[(u64, UserChange)] {
        &self.users
    }
}

impl Session {
    /// Where the connection stands.
    pub fn transaction_status(&self) -> TransactionStatus {
        self.transaction.status
    }

    /// Says that more statements may follow in this transaction, until [`Self::close_message`].
    pub fn begin_message(&mut self) {
        self.is_in_message = true;
    }

    /// Says that a message has no more statements. The door then saves any batch, and [commits](Self::commit_implicit).
    pub fn close_message(&mut self) {
        self.is_in_message = false;
    }

    /// Whether the transaction may go on after the statement that is running.
    pub(crate) fn defers(&self) -> bool {
        self.transaction.is_block() || self.is_in_message
    }

    /// Has the statement that is running take several steps, of which none commits. Returns what [`Self::end_steps`] needs.
    pub(crate) fn begin_steps(&mut self) -> bool {
        std::mem::replace(&mut self.is_in_message, true)
    }

    /// Commits those steps or rolls them back, if their statement is a transaction by itself.
    pub(crate) async fn end_steps<T>(
        &mut self,
        was_in_message: bool,
        outcome: Result<T>,
    ) -> Result<T> {
        self.is_in_message = was_in_message;
        match outcome {
            Ok(done) => self.commit_if_alone().await.map(|()| done),
            Err(error) if self.defers() => Err(error),
            Err(error) => {
                self.end(false);
                Err(error)
            }
        }
    }

    /// Waits until no write of a statement that has failed can land. Only then may its client hear of that, and correct the rows.
    pub async fn until_settled(&self) {
        while self.sender.is_unsettled() {
            tokio::time::sleep(SETTLED_POLL).await;
        }
    }

    /// Fails if the connection is in a block that has failed.
    pub fn check_not_aborted(&self) -> Result<()> {
        if self.transaction.status != TransactionStatus::Failed {
            return Ok(());
        }
        Err(ErrorKind::FailedTransaction.error(
            "current transaction is aborted, commands ignored until end of transaction block",
        ))
    }

    /// The same, unless a statement can end that state.
    pub(crate) fn check_transaction(&self, statement: &Statement) -> Result<()> {
        match *statement.0 {
            Command::Commit | Command::Rollback | Command::RollbackTo(_) => Ok(()),
            _ => self.check_not_aborted(),
        }
    }

    /// Comes before a statement that no rollback could undo. A block refuses it, and in a message it acts as a `COMMIT` first.
    pub(crate) async fn leave_transaction(&mut self, statement: &str) -> Result<()> {
        if self.transaction.is_block() {
            return Err(ErrorKind::ActiveTransaction
                .error(format!("{statement} cannot run inside a transaction block"))
                .with_hint("COMMIT first, and turn the driver's autocommit on."));
        } else if self.has_work_to_commit() {
            self.commit_block().await?;
        }
        Ok(())
    }

    /// The number for a cursor that is declared now, or a portal that is bound now. They rise from 1.
    pub fn next_cursor(&mut self) -> u64 {
        self.cursors += 1;
        self.cursors
    }

    /// After a rollback, the number of the last cursor that it leaves open. The door closes the later ones.
    pub fn take_last_cursor_kept(&mut self) -> Option<u64> {
        self.last_cursor_kept.take()
    }

    /// The transaction's changes of rows.
    pub(crate) fn rows(&mut self) -> Result<Arc<dyn trefoil_cluster::Transaction>> {
        let rows = match &self.transaction.rows {
            Some(rows) => rows,
            None => {
                let buffer = self.variables.transaction_buffer();
                let rows = self.engine.cluster().begin(self.sender.clone(), buffer)?;
                self.transaction.rows.insert(rows)
            }
        };
        rows.limit_lock_waits(Some(self.variables.lock_timeout).filter(|it| !it.is_zero()));
        Ok(rows.clone())
    }

    /// To be called before a setting is changed or a cursor is declared, so that a rollback can undo that.
    pub(crate) fn context(&mut self) -> &mut Context {
        self.transaction.context.get_or_insert_with(|| {
            Box::new(Context {
                modes: self.variables.defaults,
                after_rollback: self.variables.clone(),
                after_commit: self.variables.clone(),
                cursors: self.cursors,
            })
        })
    }

    pub(crate) fn modes(&self) -> Modes {
        self.transaction.modes().unwrap_or(self.variables.defaults)
    }

    /// Changes the transaction's modes, unless it is too late for that by PostgreSQL's rules.
    pub(crate) fn set_modes(&mut self, given: GivenModes) -> Result<()> {
        let is_late = self.transaction.has_queried || !self.transaction.savepoints.is_empty();
        let modes = &mut self.context().modes;
        let isolation = given.isolation.unwrap_or(modes.isolation);
        let read_only = given.read_only.unwrap_or(modes.read_only);
        if is_late && (isolation != modes.isolation || modes.read_only && !read_only) {
            return Err(ErrorKind::ActiveTransaction.error(
                "the isolation level and READ WRITE must be set before any query or savepoint",
            ));
        }
        *modes = Modes { isolation, read_only };
        Ok(())
    }

    /// `BEGIN`. As in PostgreSQL, the block takes in the earlier statements of its message.
    pub(crate) fn begin(&mut self, modes: GivenModes) -> Result<()> {
        self.transaction.status = TransactionStatus::Open;
        self.transaction.replacements.is_interactive = true;
        self.set_modes(modes)
    }

    /// `COMMIT`. A block that has failed is rolled back.
    pub(crate) async fn commit_block(&mut self) -> Result<&'static str> {
        if self.transaction.status == TransactionStatus::Failed {
            return Ok(self.rollback());
        }
        // From here on a failure ends the transaction, as one ends a message.
        self.transaction.status = TransactionStatus::Idle;
        Box::pin(self.commit_changes(true)).await?;
        self.end(true);
        Ok("COMMIT")
    }

    pub(crate) fn rollback(&mut self) -> &'static str {
        self.end(false);
        "ROLLBACK"
    }

    /// Ends the transaction unless it is a block. A door calls this after its commit, before it says that it is ready.
    pub fn end_implicit(&mut self) {
        self.set_busy(false);
        if !self.transaction.is_block() {
            debug_assert!(!self.has_work_to_commit(), "a door commits before it is ready");
            self.end(true);
        }
    }

    /// Fails a block, and rolls back any other transaction.
    pub(crate) fn abort(&mut self, error: &Error) {
        self.is_in_message = false;
        if !self.transaction.is_block() {
            return self.end(false);
        }
        self.note_failure(error);
        self.set_busy(false);
        // Nothing since the last savepoint can be committed now, so nobody need wait for its locks.
        if !self.transaction.undo_since_savepoint() {
            let context = self.transaction.context.take();
            self.transaction = Transaction { context, ..Transaction::default() };
        }
        self.transaction.status = TransactionStatus::Failed;
    }

    /// Begins the next transaction, and gives up whatever this one has not committed.
    pub(crate) fn end(&mut self, has_committed: bool) {
        let ended = std::mem::take(&mut self.transaction);
        let must_settle = ended.context.is_some() || ended.changes_catalog();
        if let Some(context) = ended.context {
            if has_committed {
                self.variables = context.after_commit;
            } else {
                self.variables = context.after_rollback;
                self.last_cursor_kept = Some(context.cursors);
            }
        }
        self.variables.settings.recency.take_last_time();
        self.variables.settings.transaction_time = None;
        self.hide_own_writes();
        if must_settle {
            self.settle();
        }
    }
}

/// The error for a statement that means nothing outside a block.
pub(crate) fn outside(statement: &str) -> Error {
    ErrorKind::NoTransaction.error(format!("{statement} can only be used in transaction blocks"))
}
