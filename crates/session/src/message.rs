//! The statements of one message, or of a driver's pipeline, outside `BEGIN`.
//!
//! PostgreSQL undoes them all if one fails. Here what defines or empties a table waits for their end instead: a
//! [definition](super::definitions) always, and a `TRUNCATE` unless a later statement has to see its effect.

use trefoil_model::{Error, Result, cut_name};
use trefoil_sql::statement::{Command, Noun, Statement};

use super::{Outcome, Session};

/// The deletions of one message.
#[derive(Default)]
pub(super) struct Deletions {
    /// Each `TRUNCATE` that has yet to run.
    waiting: Vec<Statement>,
    has_deleted: bool,
}

impl Deletions {
    /// Whether a statement does the same before those that wait as after them.
    fn can_wait_for(&self, statement: &Statement) -> bool {
        use Command::*;
        let mut tables = self.waiting.iter().flat_map(|it| it.0.changed_tables());
        match &*statement.0 {
            Rollback | Show(_) | Named(_) => true,
            Modify(delete) if delete.is_truncate => true,
            // Like `SET`, it can change what their names mean.
            _ if statement.has_name(|name| name == crate::setting_functions::SET) => false,
            Query(_)
            | CopyOut(..)
            | InsertValues(..)
            | InsertQuery(..)
            | CopyIn(..)
            | Modify(_)
            | CreateTable { .. } => {
                !tables.any(|table| statement.has_name(|name| name == cut_name(table)))
                    && !self.waiting.iter().any(|it| changes_the_same(it, statement))
            }
            _ => self.waiting.is_empty(),
        }
    }

    /// Adds to a statement's error what the client would expect to be undone, and is not.
    pub fn own_up(&self, error: &mut Error) {
        if self.has_deleted {
            error.message.push_str("; the rows that earlier statements deleted stay deleted");
        }
    }
}

fn changes_the_same(one: &Statement, other: &Statement) -> bool {
    let is_others = |it: &str| other.0.changed_tables().iter().any(|t| cut_name(t) == cut_name(it));
    one.0.changed_tables().iter().any(|it| is_others(it))
}

impl Session {
    /// Says that more statements may follow before [`Self::end_message`]. A failure gives up what waits for that.
    pub fn begin_message(&mut self) {
        self.is_in_message = true;
    }

    /// Ends a message whose statements have all succeeded.
    pub async fn end_message(&mut self) -> Result<()> {
        self.is_in_message = false;
        self.run_truncations().await?;
        self.commit_implicit_definitions().await
    }

    /// Runs the truncations that a statement has to see.
    pub(super) async fn truncate_before(&mut self, statement: &Statement) -> Result<()> {
        let must_run = |it: &Deletions| {
            !it.waiting.is_empty() && (!it.can_wait_for(statement) || self.names_a_view(statement))
        };
        match self.implicit.as_ref().is_some_and(|it| must_run(&it.deletions)) {
            true => self.run_truncations().await,
            false => Ok(()),
        }
    }

    /// Leaves a statement for the end of its message, if it is a `TRUNCATE` that can wait.
    pub(super) async fn put_off(&mut self, statement: &Statement) -> Result<Option<Outcome>> {
        let Command::Modify(delete) = &*statement.0 else { return Ok(None) };
        let is_implicit = self.is_in_message && self.transaction.is_none();
        // A snapshot that is held would be from before a deletion that came late.
        if !delete.is_truncate || !is_implicit || self.is_isolated() {
            return Ok(None);
        }
        self.check_writable()?;
        self.find_as(&self.fresh_snapshot().await?, &delete.table, Some(Noun::Table))?;
        self.current().deletions.waiting.push(statement.clone());
        Ok(Some(Outcome::Done("TRUNCATE TABLE")))
    }

    /// Takes note of a deletion that was made.
    pub(super) fn note_deletion(&mut self, outcome: &Outcome) {
        if self.is_in_message
            && !matches!(outcome, Outcome::Counted(_, 0) | Outcome::Counted("UPDATE", _))
        {
            self.current().deletions.has_deleted = true;
        }
    }

    async fn run_truncations(&mut self) -> Result<()> {
        let Some(open) = &mut self.implicit else { return Ok(()) };
        for statement in std::mem::take(&mut open.deletions.waiting) {
            let Command::Modify(delete) = &*statement.0 else { unreachable!("only these wait") };
            Box::pin(self.modify(delete, Vec::new())).await?;
            self.current().deletions.has_deleted = true;
        }
        Ok(())
    }
}
