//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`.

use trefoil_model::{ErrorKind, Result};
use trefoil_sql::variables::Variables;

use super::{Transaction, TransactionStatus, outside};
use crate::Session;
use crate::replacements::Replacements;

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
    holds: usize,
    replacements: Replacements,
    rows: trefoil_cluster::Savepoint,
}

impl Transaction {
    /// Undoes what it has done since the newest savepoint, and lets go those who wait for that. Says whether there is a savepoint.
    pub(super) fn undo_since_savepoint(&mut self) -> bool {
        // It is taken apart, so that each new field must be decided.
        let Self {
            savepoints,
            rows,
            definitions,
            users,
            replacements,
            holds,
            // `ROLLBACK TO` sets these, together with the connection's own state.
            status: _,
            context: _,
            // The client has seen the snapshot, its time and what was read, whatever is undone.
            has_queried: _,
            time: _,
            held: _,
            reads: _,
            last_target: _,
            first_read: _,
            // These may cover too much, which costs only a check or a short wait.
            dated_keys: _,
            computed_times: _,
            passes: _,
            reminder: _,
        } = self;
        let Some(savepoint) = savepoints.last() else { return false };
        if let Some(rows) = rows {
            rows.roll_back_to(savepoint.rows);
            rows.release_locks_since(savepoint.rows);
        }
        definitions.truncate(savepoint.definitions);
        users.truncate(savepoint.users);
        holds.truncate(savepoint.holds);
        replacements.clone_from(&savepoint.replacements);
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
            holds: self.transaction.holds.len(),
            replacements: self.transaction.replacements.clone(),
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
        transaction.undo_since_savepoint();
        let savepoint = &transaction.savepoints[place];
        let context = transaction.context.as_mut().expect("a block has its context");
        context.after_commit = savepoint.after_commit.clone();
        context.modes.read_only = savepoint.read_only;
        self.variables = savepoint.variables.clone();
        self.last_cursor_kept = Some(savepoint.cursors);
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
