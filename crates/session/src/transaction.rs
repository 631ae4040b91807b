//! `BEGIN`, savepoints and their ends.
//!
//! Unless it [waits](super::message), each write is saved as it is made. A transaction exists because drivers open one
//! around everything. What it can undo, it does undo, which is the effect of `SET`, `DECLARE` and
//! [definitions](super::definitions), and the state of having failed.
//! A rollback that would have to undo a write is an error that says so.
//!
//! As in PostgreSQL, the statements of one message are an implicit transaction. So `SET LOCAL` holds for
//! the rest of them.

use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::modes::{GivenModes, Modes};
use trefoil_sql::variables::Variables;

use super::Session;
use super::definitions::Uncommitted;
use super::effects::Moment;
use super::isolation::HeldSnapshot;
use super::replacements::Replacements;
use super::write::Dated;

const MAX_SAVEPOINTS: usize = 1000;
const SETTLED_POLL: std::time::Duration = std::time::Duration::from_millis(2);

/// What lies between `BEGIN` and its end.
pub(super) struct Transaction {
    pub after_rollback: Variables,
    /// The connection's variables without the effects of `SET LOCAL`.
    pub after_commit: Variables,
    /// At first, the connection's defaults when it began.
    pub modes: Modes,
    pub held: HeldSnapshot,
    /// Its `now()`: the time of the first snapshot that one of its statements has read at.
    time: Option<i64>,
    pub dated: Arc<Mutex<Dated>>,
    pub definitions: Uncommitted,
    pub replacements: Replacements,
    pub locks: crate::modification::locks::Locks,
    pub refreshes: super::message::Refreshes,
    /// How many cursors the connection had declared before it.
    cursors: u64,
    pub failed: bool,
    /// Oldest first.
    savepoints: Vec<Savepoint>,
}

struct Savepoint {
    name: String,
    variables: Variables,
    after_commit: Variables,
    read_only: bool,
    cursors: u64,
    /// How many of the transaction's `definitions` came before it.
    definitions: usize,
    locks: crate::modification::locks::Locks,
    at: Moment,
}

/// Where a connection stands between `BEGIN` and `COMMIT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Outside a transaction.
    Idle,
    /// Inside one.
    Open,
    /// Inside one in which a statement has failed. Only its end, or a rollback, is accepted.
    Failed,
}

impl Transaction {
    fn new(Session { variables, cursors, .. }: &Session) -> Self {
        Self {
            after_rollback: variables.clone(),
            after_commit: variables.clone(),
            modes: variables.defaults,
            held: HeldSnapshot::default(),
            time: None,
            dated: Arc::default(),
            definitions: Uncommitted::default(),
            replacements: Replacements::default(),
            locks: Default::default(),
            refreshes: Default::default(),
            cursors: *cursors,
            failed: false,
            savepoints: Vec::new(),
        }
    }

    /// The newest savepoint of this name.
    fn find(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            ErrorKind::UndefinedSavepoint.error(format!("savepoint \"{name}\" does not exist"))
        })
    }
}

impl Session {
    /// Where the connection stands.
    pub fn transaction_status(&self) -> TransactionStatus {
        match &self.transaction {
            None => TransactionStatus::Idle,
            Some(transaction) if transaction.failed => TransactionStatus::Failed,
            Some(_) => TransactionStatus::Open,
        }
    }

    /// Waits until no write of a statement that has failed can land. Only then may its client hear of that, and correct the rows.
    pub async fn until_settled(&self) {
        while self.sender.is_unsettled() {
            tokio::time::sleep(SETTLED_POLL).await;
        }
    }

    /// Fails if the connection is in a transaction that has failed.
    pub fn check_not_aborted(&self) -> Result<()> {
        if self.transaction_status() != TransactionStatus::Failed {
            return Ok(());
        }
        Err(ErrorKind::FailedTransaction.error(
            "current transaction is aborted, commands ignored until end of transaction block",
        ))
    }

    /// How many cursors the connection has ever declared. That numbers them, from 1.
    pub fn cursors_declared(&self) -> u64 {
        self.cursors
    }

    /// After a rollback, the number of the last cursor that it leaves open. The door closes the later ones.
    pub fn take_last_cursor_kept(&mut self) -> Option<u64> {
        self.last_cursor_kept.take()
    }

    pub(super) fn begin(&mut self) {
        if self.transaction.is_none() {
            self.current().replacements.is_interactive = true;
            self.transaction = self.implicit.take().map(|it| *it);
        }
    }

    /// Gives the next statement its transaction's `now()`, unless the client has pinned a snapshot.
    pub(super) fn keep_time(&mut self) {
        let settings = &mut self.variables.settings;
        let last = settings.recency.take_last_time();
        let open = self.transaction.as_mut().filter(|_| settings.snapshot.is_none());
        settings.transaction_time = open.and_then(|open| {
            let mut dated = open.dated.lock();
            let kept = open.time.or(dated.last_time);
            dated.may_be_stale |= kept.is_none() && !settings.max_staleness.is_zero();
            open.time = kept.or(last).max(dated.last_time);
            open.time
        });
    }

    /// The transaction that is open, or else the implicit one if it has begun.
    pub(super) fn open(&self) -> Option<&Transaction> {
        self.transaction.as_ref().or(self.implicit.as_deref())
    }

    /// The transaction that is open, or else the implicit one.
    pub(super) fn current(&mut self) -> &mut Transaction {
        if self.open().is_none() {
            self.implicit = Some(Transaction::new(self).into());
        }
        self.transaction.as_mut().or(self.implicit.as_deref_mut()).expect("one has just begun")
    }

    /// Changes the transaction's modes, unless it is too late for that by PostgreSQL's rules.
    pub(super) fn set_modes(&mut self, given: GivenModes) -> Result<()> {
        let is_late = self.has_queried || !self.current().savepoints.is_empty();
        let modes = &mut self.current().modes;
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

    /// Ends the implicit transaction, if there is one. A door calls this before it says that it is ready.
    pub fn end_implicit(&mut self, commits: bool) {
        self.set_busy(false);
        self.progress.lock().effects.end_batches();
        if self.transaction.is_none() {
            self.end(commits);
        }
    }

    /// Ends the transaction of either kind, and gives up whatever still waits in it.
    fn end(&mut self, commits: bool) {
        self.has_queried = false;
        self.variables.settings.recency.take_last_time();
        self.deferred.roll_back(Moment::default());
        self.progress.lock().effects.clear();
        if let Some(ended) = self.transaction.take().or(self.implicit.take().map(|it| *it)) {
            if !commits || ended.failed {
                self.last_cursor_kept = Some(ended.cursors);
            }
            self.variables = if commits { ended.after_commit } else { ended.after_rollback };
            self.settle();
        }
    }

    /// Whether anything was changed that no rollback undoes.
    fn has_written(&self) -> bool {
        let is_new = |table| self.open().is_some_and(|it| it.definitions.creates(table));
        self.progress
            .lock()
            .effects
            .since(Moment::default())
            .any(|it| !it.table().is_some_and(is_new))
    }

    /// Fails the transaction. If that ends it, the error says what stays.
    pub(super) fn abort(&mut self, error: &mut Error) {
        if let Some(transaction) = &mut self.transaction {
            transaction.failed = true;
            return self.set_busy(false);
        }
        let effects = &mut self.progress.lock().effects;
        effects.forget(|table| self.open().is_some_and(|it| it.definitions.creates(table)));
        effects.own_up(error);
    }

    /// PostgreSQL answers `ROLLBACK` if the transaction had failed. We do only if that is true.
    pub(super) async fn commit(&mut self) -> Result<&'static str> {
        if let Some(failed) = self.transaction.as_ref().filter(|it| it.failed) {
            let waits = !failed.definitions.is_empty() || !self.deferred.is_empty();
            if waits || !self.has_written() {
                return self.rollback();
            }
        }
        // From here on a failure ends it, as one ends a message.
        if let Some(transaction) = self.transaction.take() {
            self.implicit = Some(transaction.into());
        }
        self.commit_implicit().await?;
        self.end(true);
        Ok("COMMIT")
    }

    pub(super) fn rollback(&mut self) -> Result<&'static str> {
        let has_written = self.has_written();
        let has_waiting = !self.deferred.is_empty();
        self.end(false);
        if !has_written {
            return Ok("ROLLBACK");
        }
        let which = if has_waiting { "some of this transaction's" } else { "this transaction's" };
        Err(ErrorKind::InvalidTransaction
            .error(format!("cannot roll back: {which} writes were saved as they were made"))
            .with_hint("The transaction has ended, and changed no definition. To correct a row, write its key again."))
    }

    pub(super) fn savepoint(&mut self, name: &str) -> Result<&'static str> {
        let transaction = self.transaction.as_mut().ok_or_else(|| outside("SAVEPOINT"))?;
        if transaction.savepoints.len() == MAX_SAVEPOINTS {
            return Err(ErrorKind::TooLarge
                .error(format!("a transaction has at most {MAX_SAVEPOINTS} savepoints at once"))
                .with_hint("RELEASE those that you no longer need."));
        }
        transaction.savepoints.push(Savepoint {
            name: name.into(),
            variables: self.variables.clone(),
            after_commit: transaction.after_commit.clone(),
            read_only: transaction.modes.read_only,
            definitions: transaction.definitions.len(),
            locks: transaction.locks.clone(),
            cursors: self.cursors,
            at: self.progress.lock().effects.advance(),
        });
        Ok("SAVEPOINT")
    }

    pub(super) fn release(&mut self, name: &str) -> Result<&'static str> {
        let transaction = self.transaction.as_mut().ok_or_else(|| outside("RELEASE SAVEPOINT"))?;
        let place = transaction.find(name)?;
        transaction.modes.read_only = transaction.savepoints[place].read_only;
        transaction.savepoints.truncate(place);
        Ok("RELEASE")
    }

    pub(super) fn rollback_to(&mut self, name: &str) -> Result<&'static str> {
        let transaction =
            self.transaction.as_mut().ok_or_else(|| outside("ROLLBACK TO SAVEPOINT"))?;
        let place = transaction.find(name)?;
        transaction.savepoints.truncate(place + 1);
        if self.progress.lock().effects.since(transaction.savepoints[place].at).next().is_some() {
            let message = format!(
                "cannot roll back: the writes since savepoint \"{name}\" were saved as they were made"
            );
            return Err(ErrorKind::InvalidTransaction
                .error(message)
                .with_hint("End the transaction. To correct a row, write its key again."));
        }
        let savepoint = &transaction.savepoints[place];
        self.variables = savepoint.variables.clone();
        self.last_cursor_kept = Some(savepoint.cursors);
        transaction.after_commit = savepoint.after_commit.clone();
        (transaction.modes.read_only, transaction.failed) = (savepoint.read_only, false);
        transaction.definitions.truncate(savepoint.definitions);
        transaction.locks.clone_from(&savepoint.locks);
        self.deferred.roll_back(savepoint.at);
        Ok("ROLLBACK")
    }
}

/// The error for a statement that means nothing outside a transaction.
pub(super) fn outside(statement: &str) -> Error {
    ErrorKind::NoTransaction.error(format!("{statement} can only be used in transaction blocks"))
}
