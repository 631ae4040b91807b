//! `BEGIN`, savepoints and their ends.
//!
//! A transaction groups no writes: each is saved as it is made. It exists because drivers open one
//! around everything. What it can undo, it does undo, which is the effect of `SET`, `DECLARE` and
//! [definitions](super::definitions), and the state of having failed.
//! A rollback that would have to undo a write is an error that says so.
//!
//! As in PostgreSQL, the statements of one message are an implicit transaction. So `SET LOCAL` holds for
//! the rest of them.

use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::modes::{GivenModes, Modes};
use trefoil_sql::variables::Variables;

use super::Session;
use super::definitions::Uncommitted;
use super::isolation::HeldSnapshot;
use super::message::Deletions;
use super::replacements::Replacements;

const MAX_SAVEPOINTS: usize = 1000;

/// What lies between `BEGIN` and its end.
pub(super) struct Transaction {
    pub after_rollback: Variables,
    /// The connection's variables without the effects of `SET LOCAL`.
    pub after_commit: Variables,
    /// At first, the connection's defaults when it began.
    pub modes: Modes,
    pub held: HeldSnapshot,
    pub definitions: Uncommitted,
    pub deletions: Deletions,
    pub replacements: Replacements,
    /// Whether it has tried to change anything that giving up its `definitions` does not undo.
    pub has_gone_further: bool,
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
    /// Whether anything was written between the savepoint before this one, or `BEGIN`, and this
    /// one. The session's `Progress` says the same of the time since the last savepoint.
    follows_a_write: bool,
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
            definitions: Uncommitted::default(),
            deletions: Deletions::default(),
            replacements: Replacements::default(),
            has_gone_further: false,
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

    /// Forgets the savepoints from `first` on, and says whether any of them followed a write.
    fn forget(&mut self, first: usize) -> bool {
        self.savepoints.drain(first..).any(|savepoint| savepoint.follows_a_write)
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
            self.progress.lock().changed = false;
            self.current().replacements.is_interactive = true;
            self.transaction = self.implicit.take().map(|it| *it);
        }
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
        self.has_queried &= self.transaction.is_some();
        self.set_busy(false);
        if let Some(ended) = self.implicit.take() {
            if !commits {
                self.last_cursor_kept = Some(ended.cursors);
            }
            self.variables = if commits { ended.after_commit } else { ended.after_rollback };
            self.settle();
        }
    }

    /// Takes the transaction that is open, and says whether it has changed what no rollback undoes.
    fn end(&mut self) -> Option<(Transaction, bool)> {
        let mut transaction = self.transaction.take()?;
        self.has_queried = false;
        let has_written = transaction.forget(0) || self.progress.lock().changed;
        let is_lasting = has_written && transaction.has_gone_further;
        Some((transaction, is_lasting))
    }

    /// PostgreSQL answers `ROLLBACK` if the transaction had failed. We do only if that is true.
    pub(super) async fn commit(&mut self) -> Result<&'static str> {
        self.commit_implicit_definitions().await?;
        self.end_implicit(true);
        let Some((transaction, has_written)) = self.end() else { return Ok("COMMIT") };
        let has_defined = !transaction.definitions.is_empty();
        if transaction.failed {
            self.last_cursor_kept = Some(transaction.cursors);
            if has_defined || !has_written {
                return self.undo(transaction, has_written);
            }
        }
        self.variables = transaction.after_commit;
        if has_defined {
            self.commit_definitions(transaction.definitions, Some(transaction.replacements))
                .await?;
        }
        Ok("COMMIT")
    }

    pub(super) fn rollback(&mut self) -> Result<&'static str> {
        self.end_implicit(false);
        let Some((transaction, has_written)) = self.end() else { return Ok("ROLLBACK") };
        self.undo(transaction, has_written)
    }

    fn undo(&mut self, ended: Transaction, has_written: bool) -> Result<&'static str> {
        self.variables = ended.after_rollback;
        self.last_cursor_kept = Some(ended.cursors);
        self.settle();
        if !has_written {
            return Ok("ROLLBACK");
        }
        Err(ErrorKind::InvalidTransaction
            .error("cannot roll back: this transaction's writes were saved as they were made")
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
            cursors: self.cursors,
            follows_a_write: std::mem::take(&mut self.progress.lock().changed),
        });
        Ok("SAVEPOINT")
    }

    pub(super) fn release(&mut self, name: &str) -> Result<&'static str> {
        let transaction = self.transaction.as_mut().ok_or_else(|| outside("RELEASE SAVEPOINT"))?;
        let place = transaction.find(name)?;
        self.progress.lock().changed |= transaction.forget(place);
        Ok("RELEASE")
    }

    pub(super) fn rollback_to(&mut self, name: &str) -> Result<&'static str> {
        let transaction =
            self.transaction.as_mut().ok_or_else(|| outside("ROLLBACK TO SAVEPOINT"))?;
        let place = transaction.find(name)?;
        self.progress.lock().changed |= transaction.forget(place + 1);
        if self.progress.lock().changed {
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
        Ok("ROLLBACK")
    }
}

/// The error for a statement that means nothing outside a transaction.
pub(super) fn outside(statement: &str) -> Error {
    ErrorKind::NoTransaction.error(format!("{statement} can only be used in transaction blocks"))
}
