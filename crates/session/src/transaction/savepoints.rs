//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`.

use trefoil_model::{ErrorKind, Result};
use trefoil_sql::variables::Variables;

use super::{Transaction, TransactionStatus, outside};
use crate::Session;

const MAX_SAVEPOINTS: usize = 1000;

/// The state of a transaction and its connection at some point.
pub(super) struct Savepoint {
    name: String,
    variables: Variables,
    after_commit: Variables,
    read_only: bool,
    /// How many of each came before it.
    cursors: u64,
    definitions: usize,
    users: usize,
    rows: trefoil_cluster::Savepoint,
}

impl Transaction {
    /// Undoes the changes of rows since the newest savepoint, and releases their locks. Says whether there is a savepoint.
    pub(super) fn undo_rows_since_savepoint(&self) -> bool {
        let Some(savepoint) = self.savepoints.last() else { return false };
        if let Some(rows) = &self.rows {
            rows.roll_back_to(savepoint.rows);
            rows.release_locks_since(savepoint.rows);
        }
        true
    }
}

impl Session {
    pub(crate) fn savepoint(&mut self, name: &str) -> Result<&'static str> {
        if !self.transaction.is_block() {
            return Err(outside("SAVEPOINT"));
        } else if self.transaction.savepoints.len() == MAX_SAVEPOINTS {
            return Err(ErrorKind::TooLarge
                .error(format!("a transaction has at most {MAX_SAVEPOINTS} savepoints at once"))
                .with_hint("RELEASE those that you no longer need."));
        }
        let savepoint = Savepoint {
            name: name.into(),
            variables: self.variables.clone(),
            after_commit: self.context().after_commit.clone(),
            read_only: self.modes().read_only,
            cursors: self.cursors,
            definitions: self.transaction.definitions.len(),
            users: self.transaction.users.len(),
            rows: self.transaction.rows.as_ref().map(|rows| rows.savepoint()).unwrap_or_default(),
        };
        self.transaction.savepoints.push(savepoint);
        Ok("SAVEPOINT")
    }

    pub(crate) fn release(&mut self, name: &str) -> Result<&'static str> {
        let place = self.find_savepoint(name, "RELEASE SAVEPOINT")?;
        self.context().modes.read_only = self.transaction.savepoints[place].read_only;
        self.transaction.savepoints.truncate(place);
        Ok("RELEASE")
    }

    pub(crate) fn rollback_to(&mut self, name: &str) -> Result<&'static str> {
        let place = self.find_savepoint(name, "ROLLBACK TO SAVEPOINT")?;
        let transaction = &mut self.transaction;
        transaction.savepoints.truncate(place + 1);
        transaction.undo_rows_since_savepoint();
        let savepoint = &transaction.savepoints[place];
        let context = transaction.context.as_mut().expect("a block has its context");
        context.after_commit = savepoint.after_commit.clone();
        context.modes.read_only = savepoint.read_only;
        self.variables = savepoint.variables.clone();
        self.last_cursor_kept = Some(savepoint.cursors);
        transaction.definitions.truncate(savepoint.definitions);
        transaction.users.truncate(savepoint.users);
        transaction.status = TransactionStatus::Open;
        self.hide_own_writes();
        Ok("ROLLBACK")
    }

    /// The place of the newest savepoint of this name.
    fn find_savepoint(&self, name: &str, statement: &str) -> Result<usize> {
        if !self.transaction.is_block() {
            return Err(outside(statement));
        }
        self.transaction.savepoints.iter().rposition(|it| it.name == name).ok_or_else(|| {
            ErrorKind::UndefinedSavepoint.error(format!("savepoint \"{name}\" does not exist"))
        })
    }
}
