//! Which statements' changes of rows [wait](super::write::Deferred) for the end of their transaction, and when they stop waiting.
//!
//! Outside `BEGIN`, the statements of one message, or of a driver's pipeline, are a transaction too.

use std::collections::BTreeSet;

use trefoil_catalog::Redefinition;
use trefoil_cluster::Snapshot;
use trefoil_model::{ColumnEdit, Edit, Result, TEMPORARY, TableId, cut_name};
use trefoil_sql::lexer::{Lexer, Token};
use trefoil_sql::statement::{Command, Definition, Statement};

use super::definitions::{Uncommitted, find};
use super::{Replacements, Session};

impl Session {
    /// Says that more statements may follow before [`Self::end_message`]. A failure gives up what waits for that.
    pub fn begin_message(&mut self) {
        self.is_in_message = true;
    }

    /// Ends a message whose statements have all succeeded. Returns its commit, if anything waits for one.
    pub fn end_message(&mut self) -> Option<impl Future<Output = Result<()>>> {
        self.is_in_message = false;
        self.awaits_implicit_commit().then(|| self.commit_implicit())
    }

    fn awaits_implicit_commit(&self) -> bool {
        let has_defined = self.implicit.as_ref().is_some_and(|it| !it.definitions.is_empty());
        self.transaction.is_none() && (has_defined || !self.deferred.tables().is_empty())
    }

    /// Makes the changes that wait for the end of their message.
    pub(super) async fn commit_implicit(&mut self) -> Result<()> {
        if !self.awaits_implicit_commit() {
            return Ok(());
        }
        let changes = std::mem::take(&mut self.current().definitions);
        let replacements = std::mem::take(&mut self.current().replacements);
        Box::pin(self.commit_waiting(changes, replacements)).await
    }

    /// Commits definitions, and then rows: a deletion must not outlive the failure of the table that its rows were copied to.
    /// Nor may a drop outlive the failure of rows that were copied from it, so those then come first.
    pub(super) async fn commit_waiting(
        &mut self,
        definitions: Uncommitted,
        replacements: Replacements,
    ) -> Result<()> {
        let (changes, deferred) = (definitions.list(), self.deferred.clone());
        let is_redefined = |table| changes.iter().any(|it| it.table() == Some(table));
        for table in deferred.tables() {
            deferred.check(table).await?;
        }
        self.progress.lock().effects.forget(|table| definitions.creates(table));
        let drops = |change: &Redefinition| match change {
            Redefinition::Drop(table)
            | Redefinition::Edit(table, Edit::Column(_, ColumnEdit::Drop)) => {
                !definitions.creates(*table)
            }
            _ => false,
        };
        let copies = deferred.tables_with_copies();
        if !copies.is_empty() && changes.iter().any(drops) {
            // What would fail the definitions is found while nothing is saved.
            let cluster = self.engine.cluster();
            let Snapshot { stamp, catalog } = cluster.snapshot(None).await?;
            catalog.with_uncommitted(&self.temporary.list(), stamp).redefine(stamp, &changes)?;
            cluster
                .check_unwritten(self.sender.author, &replacements.of(&changes, &catalog))
                .await?;
            for table in copies {
                deferred.save_at(table, deferred.check(table).await?).await?;
            }
        }
        for table in
            deferred.tables().into_iter().filter(|&it| changes.contains(&Redefinition::Drop(it)))
        {
            deferred.forget(table);
        }
        if !definitions.is_empty() {
            self.commit_definitions(definitions, Some(&replacements)).await?;
        }
        for table in deferred.tables() {
            let snapshot = match is_redefined(table) {
                true => self.engine.cluster().snapshot(None).await?,
                false => deferred.check(table).await?,
            };
            deferred.save_at(table, snapshot).await?;
        }
        Ok(())
    }

    /// Whether a deletion from this table should wait.
    pub(super) fn defers_deletions(&self, table: TableId) -> bool {
        self.defers() && !self.open().is_some_and(|it| it.definitions.creates(table))
    }

    /// Whether any new rows for it should.
    pub(super) fn defers_rows(&self, table: TableId) -> bool {
        let changes_columns = |change: &Redefinition| matches!(change, Redefinition::Edit(id, Edit::Show(..) | Edit::Column(_, ColumnEdit::Drop)) if *id == table);
        self.deferred.has(table)
            || self.defers_deletions(table)
                && self.open().is_some_and(|it| it.definitions.list().iter().any(changes_columns))
    }

    /// The tables for which changes wait, by the names that statements call them.
    pub(super) fn deferred_names(&self) -> Vec<(TableId, String)> {
        let tables = self.deferred.tables();
        if tables.is_empty() {
            return Vec::new();
        }
        let catalog = self.engine.cluster().catalog();
        let seen = self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog });
        let name = |id| Some(cut_name(seen.catalog.tables.get(&id)?.table.own_name()).into());
        tables.into_iter().filter_map(|id| Some((id, name(id)?))).collect()
    }

    /// Saves the changes that a statement has to see, or that must not be saved after its own.
    pub(super) async fn save_deferred_before(&mut self, statement: &Statement) -> Result<()> {
        if self.batch.is_some() {
            return Ok(());
        }
        if super::isolation::may_read(statement) || !statement.0.changed_tables().is_empty() {
            // Another node may have made a view, or replaced one of the tables, just now.
            self.deferred.check_at(&self.engine.cluster().snapshot(None).await?, None)?;
        }
        for (table, name) in self.deferred_names() {
            let is_read = match &*statement.0 {
                Command::Modify(it) if cut_name(&it.table) == name => {
                    it.names_again(&name) || !self.deferred.only_deletes_keys(table)
                }
                Command::Define(it) if matches!(**it, Definition::Materialize { .. }) => true,
                Command::Backup(_) | Command::Trash(_) => true,
                _ => {
                    statement.has_name(|it| it == name) && !self.names_only_others(statement, table)
                }
            };
            // A snapshot that has been read at lacks them, so a statement that needs them is refused.
            let is_seen =
                self.guard().is_none() && (is_read || self.names_a_view_of(statement, table));
            if is_seen || self.writes_beside(&statement.0, table) {
                self.deferred.save_early(table).await?;
            }
        }
        Ok(())
    }

    /// Whether a command writes to another table that outlasts a rollback. What is saved must be a prefix of the statements.
    fn writes_beside(&self, command: &Command, table: TableId) -> bool {
        use Command::{CopyIn, InsertQuery, InsertValues, Modify};
        let (catalog, settings) = (self.engine.cluster().catalog(), &self.variables.settings);
        let seen = settings.view(Snapshot { stamp: catalog.changed, catalog });
        let target = |name| find(&seen, settings.conventions.search_path, name).ok();
        let mut targets = command.changed_tables().iter().map(target);
        matches!(command, InsertValues(..) | InsertQuery(..) | CopyIn(..) | Modify(_))
            && targets.any(|it| it.is_some_and(|it| it.id != table && self.defers_deletions(it.id)))
    }

    /// Whether a statement has the name of a table only after that of another schema, or of an alias.
    fn names_only_others(&self, statement: &Statement, table: TableId) -> bool {
        let catalog = self.engine.cluster().catalog();
        let seen = self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog });
        let table = seen.catalog.tables.get(&table).map(|it| &it.table);
        let Some((query, table)) =
            statement.query().zip(table.filter(|it| it.schema() != TEMPORARY))
        else {
            return false;
        };
        let (mut lexer, mut is_of_another) = (Lexer::new(&query.text), false);
        while let Ok(token) = lexer.next() {
            let name = token.name();
            match name.as_deref().map(cut_name) {
                None if token == Token::End => return true,
                Some(name) if name == cut_name(table.own_name()) && !is_of_another => break,
                name => {
                    is_of_another =
                        name.is_some_and(|it| it != table.schema()) && lexer.symbol(b'.')
                }
            }
        }
        false
    }

    /// Whether a statement may read a table through views.
    fn names_a_view_of(&self, statement: &Statement, table: TableId) -> bool {
        let catalog = self.engine.cluster().catalog();
        let Snapshot { stamp, catalog } =
            self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog });
        let (mut next, mut seen) = (Vec::from_iter(catalog.tables.get(&table)), BTreeSet::new());
        let mut names = BTreeSet::new();
        while let Some(source) = next.pop() {
            for view in catalog.views_of(&source.table.name, stamp).filter(|it| seen.insert(it.id))
            {
                names.insert(cut_name(view.table.own_name()));
                next.push(view);
            }
        }
        !names.is_empty() && statement.has_name(|name| names.contains(name))
    }
}
