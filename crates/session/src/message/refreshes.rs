//! Lets a transaction that ends in refreshes commit although another refresh of one of its views has ended first.
//!
//! In PostgreSQL one would have waited for the other. Here the other's rows may be the newer, so these are run again.

use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{Command, Definition, Materialization, Statement};

use crate::definitions::Uncommitted;
use crate::{Replacements, Session};

const MOST_REFRESHES: usize = 100;

/// A transaction's refreshes, for as long as they would give the same rows just after its commit.
#[derive(Default)]
pub(crate) struct Refreshes {
    statements: Vec<Statement>,
    /// Whether it has defined anything else, or has written or rolled back since the first.
    are_tied: bool,
}

impl Session {
    /// Takes note of a statement that is about to run.
    pub(crate) fn note_refresh(&mut self, statement: &Statement) {
        let has_any = self.open().is_some_and(|it| !it.refreshes.statements.is_empty());
        let ties = match &*statement.0 {
            _ if !self.defers() => false,
            Command::Define(it)
                if matches!(
                    **it,
                    Definition::Materialize { action: Materialization::Refresh(_), .. }
                ) =>
            {
                let own = &mut self.current().refreshes.statements;
                own.extend((own.len() < MOST_REFRESHES).then(|| statement.clone()));
                own.len() == MOST_REFRESHES
            }
            Command::Define(_) | Command::CreateTable { .. } => true,
            Command::RollbackTo(_) => has_any,
            other => has_any && !other.changed_tables().is_empty(),
        };
        if ties {
            self.current().refreshes.are_tied = true;
        }
    }

    /// Commits the transaction's definitions and rows.
    pub(super) async fn commit_or_refresh(
        &mut self,
        definitions: Uncommitted,
        replacements: Replacements,
    ) -> Result<()> {
        let Refreshes { statements, are_tied } = std::mem::take(&mut self.current().refreshes);
        if statements.is_empty() || are_tied || self.is_isolated() {
            return self.commit_waiting(definitions, replacements).await;
        }
        self.commit_waiting(Uncommitted::default(), replacements).await?;
        match self.commit_definitions(definitions, Some(&Replacements::default())).await {
            Err(error) if error.kind == ErrorKind::Conflict => {}
            outcome => return outcome,
        }
        self.variables.settings.unsaved.clear();
        let is_in_message = std::mem::take(&mut self.is_in_message);
        for statement in statements {
            if let Command::Define(refresh) = &*statement.0 {
                self.run_definition(refresh, Vec::new()).await?;
            }
        }
        self.is_in_message = is_in_message;
        Ok(())
    }
}
