//! Which statements' changes of rows [wait](super::write::Deferred) for the end of their transaction, and when they stop waiting.
//!
//! Outside `BEGIN`, the statements of one message, or of a driver's pipeline, are a transaction too.

mod columns;
mod commit;
mod refreshes;

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_catalog::{Redefinition, TableEntry};
use trefoil_cluster::Snapshot;
use trefoil_model::{ColumnEdit, Edit, Privilege, Result, TEMPORARY, Table, TableId, cut_name};
use trefoil_sql::lexer::{Lexer, Token};
use trefoil_sql::statement::{Command, Definition, Materialization, Modification, Statement};

pub(super) use self::refreshes::Refreshes;
use super::Session;
use super::definitions::find;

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
        self.transaction.is_none() && (has_defined || !self.deferred.is_empty())
    }

    /// Makes the changes that wait for the end of their message.
    pub(super) async fn commit_implicit(&mut self) -> Result<()> {
        if !self.awaits_implicit_commit() {
            return Ok(());
        }
        for table in self.deferred.tables_to_hold() {
            Box::pin(self.take_turn(table)).await;
        }
        Box::pin(self.serialize()).await?;
        let changes = std::mem::take(&mut self.current().definitions);
        let replacements = std::mem::take(&mut self.current().replacements);
        self.current().locks.clear();
        Box::pin(self.commit_or_refresh(changes, replacements)).await
    }

    /// Whether a deletion from this table should wait.
    pub(super) fn defers_deletions(&self, table: TableId) -> bool {
        self.defers() && !self.open().is_some_and(|it| it.definitions.creates(table))
    }

    /// Whether every other write should too. One that came before the snapshot of a [serializable](super::isolation)
    /// transaction would let others change its rows unseen.
    pub(super) fn defers_all(&self) -> bool {
        !self.deferred.is_empty() || self.commits_in_turn()
    }

    /// Whether an `UPDATE` or a `DELETE` should.
    pub(super) fn defers_change(
        &self,
        (id, table): (TableId, &Table),
        change: &Modification,
    ) -> bool {
        self.defers_deletions(id)
            && (change.assignments.is_empty()
                || self.defers_all()
                || self.may_overwrite_moved((id, table), change))
    }

    /// Whether any new rows for a table should.
    pub(super) fn defers_rows(&self, table: TableId) -> bool {
        let changes_columns = |change: &Redefinition| matches!(change, Redefinition::Edit(id, Edit::Show(..) | Edit::Column(_, ColumnEdit::Drop)) if *id == table);
        let keeps_longer = |change: &Redefinition| {
            change.table() == Some(table)
                && commit::new_retention(change, &self.engine.cluster().catalog()).is_gt()
        };
        self.defers_deletions(table)
            && (self.defers_all()
                || self.has_moved_from(table)
                || self.open().is_some_and(|it| {
                    it.definitions.list().iter().any(|it| changes_columns(it) || keeps_longer(it))
                }))
    }

    /// Saves all that waits, before the commit.
    pub(super) async fn save_deferred(&mut self) -> Result<()> {
        let (cluster, author) = (self.engine.cluster().clone(), self.sender.author);
        self.current().replacements.take_turns_again(&cluster, author).await;
        self.current().held.give_up_unless_read();
        self.variables.settings.unsaved.clear();
        self.deferred.save_early().await
    }

    /// The tables for which changes wait, by the names that statements call them.
    pub(super) fn deferred_names(&self) -> Vec<(TableId, String)> {
        let mut tables = self.deferred.tables();
        tables.retain(|&it| self.deferred.has(it));
        if tables.is_empty() {
            return Vec::new();
        }
        let catalog = self.engine.cluster().catalog();
        let seen = self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog });
        let name = |id| Some(cut_name(seen.catalog.tables.get(&id)?.table.own_name()).into());
        tables.into_iter().filter_map(|id| Some((id, name(id)?))).collect()
    }

    /// Shows a statement the changes that it has to see, or else saves them.
    pub(super) async fn save_deferred_before(&mut self, statement: &Statement) -> Result<()> {
        if self.batch.is_some() {
            return Ok(());
        }
        if super::isolation::may_read(statement) || !statement.0.changed_tables().is_empty() {
            // Another node may have made a view, or replaced one of the tables, just now.
            let snapshot = self.engine.cluster().snapshot(None).await?;
            self.deferred.check_at(&snapshot, None)?;
            self.deferred.keep_verified(snapshot.stamp).await?;
        }
        let target = self.written_by(&statement.0);
        let skips = matches!(&*statement.0, Command::InsertValues(to, _) | Command::InsertQuery(to, _)
            if to.conflict.as_ref().is_some_and(|it| it.assignments.is_none()));
        if let Some(entry) = target.as_ref().filter(|it| skips && self.defers_rows(it.id)) {
            self.require_on(&entry.table, Privilege::Insert)?;
            self.take_turn(entry.id).await;
        }
        // A deletion of buckets cannot wait.
        let needs_all = target.as_ref().is_some_and(|it| it.table.continuous().is_some());
        for (table, name) in self.deferred_names() {
            let (is_target, is_named) = match &*statement.0 {
                Command::Modify(it) if cut_name(&it.table) == name => (true, it.names_again(&name)),
                _ => (
                    false,
                    self.reads_name(statement, |it| it == name)
                        && !self.names_only_others(statement, table),
                ),
            };
            let has_view = self.names_a_view_of(statement, table);
            if !(needs_all || is_target || is_named || has_view) {
                continue;
            }
            let scope = self.variables.settings.clearance.scope(table);
            let shown = if needs_all { None } else { self.deferred.show(table, scope)? };
            match shown {
                Some(_) if self.variables.settings.snapshot.is_some() => {}
                Some(unsaved) => self.variables.settings.unsaved.push(unsaved),
                // It passes over the rows that are deleted already.
                None if !(needs_all || is_named || has_view)
                    && self.deferred.only_deletes_keys(table) => {}
                // A snapshot that has been read at would lack them, so the statement is refused.
                None if self.guard().is_some() => self.current().held.note_written(name),
                None => return self.save_deferred().await,
            }
        }
        Ok(())
    }

    /// Whether a name passes a test, in the query that a statement runs. A continuous aggregate stores only what is
    /// saved, and hears of the rest at the commit.
    fn reads_name(&self, statement: &Statement, test: impl Fn(&str) -> bool) -> bool {
        let Command::Define(definition) = &*statement.0 else { return statement.has_name(test) };
        match &**definition {
            Definition::Materialize { action: Materialization::Create(view), .. } => {
                let mut names = Lexer::new(&view.query.text).names();
                view.with_data && !view.is_continuous && names.any(|it| test(cut_name(&it)))
            }
            Definition::Materialize { name, action: Materialization::Refresh(with_data) } => {
                let view = self.find_as(&self.latest_known(), name, None);
                *with_data
                    && view.is_ok_and(|it| it.table.continuous().is_none())
                    && test(cut_name(name))
            }
            _ => statement.has_name(test),
        }
    }

    /// The table whose rows a command changes.
    pub(super) fn written_by(&self, command: &Command) -> Option<Arc<TableEntry>> {
        use Command::{CopyIn, InsertQuery, InsertValues, Modify};
        matches!(command, InsertValues(..) | InsertQuery(..) | CopyIn(..) | Modify(_))
            .then_some(())?;
        let (catalog, settings) = (self.engine.cluster().catalog(), &self.variables.settings);
        let seen = settings.view(Snapshot { stamp: catalog.changed, catalog });
        find(&seen, settings.conventions.search_path, command.changed_tables().first()?).ok()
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

    /// Whether a statement may read a table through views of any kind.
    fn names_a_view_of(&self, statement: &Statement, table: TableId) -> bool {
        let Snapshot { stamp, catalog } = self.latest_known();
        let mut next = Vec::from_iter(catalog.tables.get(&table));
        let (mut seen, mut names) = (BTreeSet::new(), BTreeSet::new());
        while let Some(source) = next.pop() {
            for view in catalog.views_of(&source.table.name, stamp) {
                if seen.insert(view.id) {
                    names.insert(cut_name(view.table.own_name()));
                    next.push(view);
                }
            }
        }
        !names.is_empty() && self.reads_name(statement, |name| names.contains(name))
    }
}
