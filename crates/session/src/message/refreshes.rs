//! Lets a transaction that ends in a refresh commit although another refresh of its view has ended first.
//!
//! In PostgreSQL one would have waited for the other. Here the other's rows may be the newer, so this one is run again.

use std::sync::Arc;

use trefoil_catalog::Redefinition;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{Command, Definition, Materialization, Statement, TableName};

use crate::definitions::Uncommitted;
use crate::{Replacements, Session};

/// A transaction's only definition, if that is a refresh which would mean the same just after its commit.
#[derive(Default)]
pub(crate) enum Refreshes {
    #[default]
    None,
    /// With the settings that it ran under.
    One(Statement, Arc<[(String, String)]>),
    /// It has defined something else, or has written or rolled back since.
    Tied,
}

/// The statement as a refresh, and the name of its view.
fn as_refresh(statement: &Statement) -> Option<(&Definition, &TableName)> {
    let Command::Define(definition) = &*statement.0 else { return None };
    match &**definition {
        Definition::Materialize { name, action: Materialization::Refresh(_) } => {
            Some((definition, name))
        }
        _ => None,
    }
}

impl Session {
    /// Takes note of a statement that is about to run.
    pub(crate) fn note_refresh(&mut self, statement: &Statement) {
        let is_first = self.open().is_none_or(|it| matches!(it.refreshes, Refreshes::None));
        self.current().refreshes = match &*statement.0 {
            _ if !self.defers() => return,
            _ if is_first && as_refresh(statement).is_some() => {
                Refreshes::One(statement.clone(), self.variables.settings.variables.clone())
            }
            Command::Define(_) | Command::CreateTable { .. } => Refreshes::Tied,
            Command::RollbackTo(_) if !is_first => Refreshes::Tied,
            other if !is_first && !other.changed_tables().is_empty() => Refreshes::Tied,
            _ => return,
        };
    }

    /// Commits the transaction's definitions and rows.
    pub(super) async fn commit_or_refresh(
        &mut self,
        definitions: Uncommitted,
        replacements: Replacements,
    ) -> Result<()> {
        let refreshes = std::mem::take(&mut self.current().refreshes);
        let refresh = match &refreshes {
            Refreshes::One(it, settings) if *settings == self.variables.settings.variables => {
                as_refresh(it)
            }
            _ => None,
        };
        let Some((refresh, name)) = refresh.filter(|_| !self.is_isolated()) else {
            return self.commit_waiting(definitions, replacements).await;
        };
        let catalog = self.engine.cluster().catalog();
        let view = definitions.list().iter().find_map(|change| match change {
            Redefinition::Supersede(old, ..) => Some(catalog.tables.get(old)?.first_id()),
            _ => None,
        });
        self.commit_waiting(Uncommitted::default(), replacements).await?;
        let lost = match self.commit_definitions(definitions, Some(&Replacements::default())).await
        {
            Err(error) if error.kind == ErrorKind::Conflict => error,
            outcome => return outcome,
        };
        let now = self.find_as(&self.fresh_snapshot().await?, name, None);
        if !now.is_ok_and(|it| Some(it.first_id()) == view) {
            let message = format!("{}; the transaction's rows are saved", lost.message);
            return Err(ErrorKind::UndefinedTable.error(message));
        }
        self.variables.settings.unsaved.clear();
        let is_in_message = std::mem::take(&mut self.is_in_message);
        self.run_definition(refresh, Vec::new()).await?;
        self.is_in_message = is_in_message;
        Ok(())
    }
}
