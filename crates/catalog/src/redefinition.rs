//! Changes to tables, views and schemas, of which any number are made at one stamp.
//!
//! A transaction keeps its changes in a list until it commits, and sees the catalog as if they had been made. A
//! table that it creates needs partitions before that. So it exists at once, but [unseen](crate::RESTORE_LEASE), like one
//! that is being restored. A temporary table is one that stays so.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{
    ColumnEdit, Edit, Error, ErrorKind, Groups, PartitionId, Result, RightsEdit, SchemaEdit,
    SchemaRights, Stamp, TEMPORARY, Table, TableId, TimeSet, WHOLE_DATABASE, cut_name, full_name,
};

use crate::{Catalog, Recomputation, TableEntry};

/// Every node holds them all.
const MAX_SCHEMAS: usize = 10_000;

/// One such change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redefinition {
    /// Shows a table that was unseen.
    Show {
        /// The table.
        table: TableId,
        /// The schema that it goes into.
        schema: String,
        /// Its name there.
        name: String,
    },
    /// Moves a table to the trash.
    Drop(TableId),
    /// Changes a table's definition.
    Edit(TableId, Edit),
    /// Creates a schema, unless it exists.
    CreateSchema(String),
    /// Removes a schema that is empty.
    DropSchema(String),
    /// Keeps a view on the tables that these names meant when its text was read. Until it is committed,
    /// others do not see it, and so rename and drop tables without regard to it.
    Tie(TableId, Vec<(String, TableId)>),
    /// Takes away a materialized view, which must still have this definition, for the refreshed copy with the second id, which is shown next.
    Supersede(TableId, Arc<Table>, TableId),
    /// Changes nothing, but fails unless a table is still so. Since format 17.
    Expect(TableId, crate::Expected),
    /// Notes the tables from which a materialized view was filled. Since format 17.
    Trace(TableId, BTreeSet<TableId>),
    /// Outdates the expired windows of a table that an `UPDATE` or a `DELETE` has [missed](TableEntry::windows_missed_at).
    Outdate(TableId, Vec<PartitionId>),
    /// What format 18 has for `KeepGroups`.
    Keep(TableId, TimeSet),
    /// Has a continuous aggregate compute buckets again.
    Recompute(TableId, Box<Recomputation>),
    /// Changes the rights on a schema, or on the database.
    Schema(String, SchemaEdit),
    /// Has a continuous aggregate [keep](trefoil_model::Holdings::keep_groups) some groups of these buckets as they are
    /// stored. It fails if one of the buckets is [stale](Catalog::stale_buckets). Since format 20.
    KeepGroups(TableId, Groups, TimeSet),
    /// Moves windows of a table to the trash, which makes their buckets final. It fails likewise. Since format 20.
    DropWindows(TableId, Vec<PartitionId>),
    /// Changes the rights on a table that was in the trash, unless it is gone by now. Since format 20.
    RightsInTrash(TableId, RightsEdit),
}

impl Redefinition {
    /// The table that it changes.
    pub fn table(&self) -> Option<TableId> {
        match self {
            Self::Show { table, .. }
            | Self::Drop(table)
            | Self::Edit(table, _)
            | Self::Supersede(table, ..)
            | Self::Expect(table, _)
            | Self::Trace(table, _)
            | Self::Outdate(table, _)
            | Self::Keep(table, _)
            | Self::KeepGroups(table, ..)
            | Self::DropWindows(table, _)
            | Self::RightsInTrash(table, _)
            | Self::Recompute(table, _)
            | Self::Tie(table, _) => Some(*table),
            Self::CreateSchema(_) | Self::DropSchema(_) | Self::Schema(..) => None,
        }
    }
}

impl Catalog {
    /// The catalog as it looks, at `stamp`, to the connection that has made these changes. They prevail over what
    /// others have done since, although that may fail their commit. The name of a table that has been
    /// [lost](was_lost) leads to no other, in any schema.
    pub fn with_uncommitted(&self, changes: &[Redefinition], stamp: Stamp) -> Self {
        let mut seen = self.clone();
        for change in changes {
            if let Redefinition::Show { table, schema, name }
            | Redefinition::Edit(table, Edit::Move(schema, name)) = change
            {
                if !self.tables.contains_key(table) {
                    seen.tables.retain(|_, it| it.table.own_name() != name);
                }
                let name = full_name(schema, name);
                seen.tables.retain(|id, it| id == table || it.name_at(stamp) != Some(&name));
            }
            if let Redefinition::Edit(table, _)
            | Redefinition::KeepGroups(table, ..)
            | Redefinition::DropWindows(table, _)
            | Redefinition::Recompute(table, _) = change
            {
                seen.rewind(*table, stamp);
            }
            let _ = seen.make_one(stamp, change);
        }
        seen
    }

    /// Forgets what has been declared of a table and its views after `stamp`, which would come before an edit at `stamp`.
    fn rewind(&mut self, table: TableId, stamp: Stamp) {
        let Some(name) = self.tables.get(&table).map(|it| it.table.name.clone()) else { return };
        for entry in self.tables.values_mut().filter(|it| it.id == table || it.table.reads(&name)) {
            let then = entry.table_as_of(stamp);
            if Arc::ptr_eq(&then, &entry.table) {
                continue;
            }
            let entry = Arc::make_mut(entry);
            let now = Arc::make_mut(&mut entry.table);
            now.declaration = then.declaration.clone();
            // The transaction itself may have reserved these.
            let added = then.columns.len()..now.columns.len();
            Arc::make_mut(&mut now.declaration).columns.extend(added.map(|at| (at, None)));
            entry.former_declarations = Default::default();
            entry.columns_added.clear();
        }
    }

    /// The schemas that users have made. One comes back with any table of it that is restored.
    pub fn schemas_at(&self, stamp: Stamp) -> BTreeSet<&str> {
        let of_tables = self.tables_at(stamp).map(|it| it.table.schema());
        let of_tables = of_tables.filter(|&it| it != "public" && it != TEMPORARY);
        self.schemas.iter().map(String::as_str).chain(of_tables).collect()
    }

    /// The table that a client means by a name in a schema, at `stamp`.
    pub fn table_in(&self, schema: &str, name: &str, stamp: Stamp) -> Option<&Arc<TableEntry>> {
        let found = match schema {
            "public" => self.table_meant(name, stamp),
            _ => self.table_at(&full_name(cut_name(schema), cut_name(name)), stamp),
        };
        found.filter(|entry| entry.table_as_of(stamp).schema() == cut_name(schema))
    }

    /// The views that name a table.
    pub fn views_of(&self, name: &str, stamp: Stamp) -> impl Iterator<Item = &Arc<TableEntry>> {
        self.tables_at(stamp).filter(move |entry| entry.table.reads(name))
    }

    /// Makes the changes in turn. After an error, only some have been made.
    pub fn redefine(&mut self, stamp: Stamp, changes: &[Redefinition]) -> Result<()> {
        let is_drop = |it: &Redefinition| matches!(it, Redefinition::Drop(_));
        // Views may be dropped together with what they read, in any order.
        for run in changes.chunk_by(|one, next| is_drop(one) && is_drop(next)) {
            let ids = run.iter().filter(|it| is_drop(it)).filter_map(Redefinition::table);
            let live = ids.filter_map(|id| self.tables.get(&id).filter(|it| it.dropped.is_none()));
            let dropped = Vec::from_iter(live.map(|entry| entry.table.clone()));
            for change in run {
                self.check_can_make(stamp, change)?;
                self.make_one(stamp, change)?;
            }
            for table in dropped {
                if let Some(view) = self.views_of(&table.name, stamp).next() {
                    let what = format!("{} \"{}\"", table.noun(), table.name);
                    return Err(is_needed(&what, &view.table));
                }
            }
        }
        Ok(())
    }

    fn check_can_make(&self, stamp: Stamp, change: &Redefinition) -> Result<()> {
        let table = |id| self.tables.get(id).map(|it| &it.table).ok_or_else(was_lost);
        let check_sources = |view: Option<&trefoil_model::View>| {
            let mut sources = view.iter().flat_map(|it| &it.sources);
            match sources.find(|it| self.table_at(&it.table, stamp).is_none()) {
                Some(gone) => Err(ErrorKind::UndefinedTable
                    .error(format!("table \"{}\" was dropped or renamed meanwhile", gone.table))),
                None => Ok(()),
            }
        };
        match change {
            Redefinition::Show { table: id, .. } => check_sources(table(id)?.query()),
            Redefinition::Supersede(id, expected, _) => {
                let entry = self.tables.get(id).filter(|it| it.dropped.is_none());
                entry.filter(|it| it.table == *expected).map(drop).ok_or_else(|| {
                    let message =
                        format!("\"{}\" was refreshed or changed meanwhile", expected.name);
                    ErrorKind::Conflict.error(message).with_hint("Run the statement again.")
                })
            }
            Redefinition::Expect(id, expected) => self.check_expected(stamp, *id, expected),
            Redefinition::Outdate(id, windows) => {
                self.tables.get(id).map_or(Ok(()), |it| it.check_still_expired(windows))
            }
            Redefinition::Recompute(id, how) => self.check_recomputation(stamp, *id, how),
            Redefinition::Edit(id, Edit::Show(stored, _)) => match table(id)?.column(stored) {
                Some(at) if self.tables[id].hides_old_text(at) => Err(ErrorKind::Conflict
                    .error("the upgrade was finished while the column was being added")
                    .with_hint("Run the transaction again.")),
                _ => Ok(()),
            },
            Redefinition::Edit(_, Edit::Query(view, _)) => check_sources(Some(view)),
            Redefinition::Edit(id, Edit::Column(at, ColumnEdit::Drop)) => {
                let table = table(id)?;
                let mut views = self.views_of(&table.name, stamp);
                let user = views.find(|it| it.table.may_use(&table.name, *at));
                user.map_or(Ok(()), |view| Err(is_needed("the column", &view.table)))
            }
            Redefinition::Tie(view, sources) => {
                let view = table(view)?;
                match sources.iter().find(|source| self.tied_to(view, source, stamp).is_none()) {
                    Some((name, _)) => Err(ErrorKind::UndefinedTable.error(format!(
                        "table \"{name}\", or a column of it, was dropped meanwhile"
                    ))),
                    None => Ok(()),
                }
            }
            Redefinition::DropSchema(name) => {
                let table = self.tables_at(stamp).find(|it| it.table.schema() == name);
                table.map_or(Ok(()), |it| Err(is_needed(&format!("schema \"{name}\""), &it.table)))
            }
            Redefinition::Schema(name, _)
                if !["public", WHOLE_DATABASE].contains(&&**name)
                    && !self.schemas_at(stamp).contains(&**name) =>
            {
                Err(ErrorKind::UndefinedSchema.error(format!("schema \"{name}\" does not exist")))
            }
            Redefinition::CreateSchema(_) if self.schemas.len() >= MAX_SCHEMAS => {
                Err(ErrorKind::TooLarge.error(format!("there are {MAX_SCHEMAS} schemas already")))
            }
            _ => Ok(()),
        }
    }

    fn make_one(&mut self, stamp: Stamp, change: &Redefinition) -> Result<()> {
        match change {
            Redefinition::Show { table, schema, name } => {
                self.check_name_is_free(&full_name(schema, name), stamp)?;
                let entry = Arc::make_mut(self.tables.get_mut(table).ok_or_else(was_lost)?);
                entry.table = entry.table.moved(schema, name).into();
                (entry.created, entry.restoring) = (stamp, None);
            }
            Redefinition::Drop(table) => {
                self.lock_stored_view(stamp, *table)?;
                if let Some(entry) = self.tables.get_mut(table) {
                    let dropped = &mut Arc::make_mut(entry).dropped;
                    *dropped = Some(dropped.map_or(stamp, |earlier| earlier.min(stamp)));
                }
            }
            Redefinition::Supersede(table, _, copy) => {
                self.make_one(stamp, &Redefinition::Drop(*table))?;
                // Only snapshots can still want it.
                let entry = Arc::make_mut(self.table_mut(*table)?);
                Arc::make_mut(&mut entry.table).trash_retention = Some(Stamp::HORIZON_LAG);
                let first = entry.first_id();
                Arc::make_mut(self.tables.get_mut(copy).ok_or_else(was_lost)?).lineage.copy_of =
                    Some(first);
            }
            Redefinition::Edit(table, edit) => self.edit(stamp, *table, edit)?,
            Redefinition::CreateSchema(name) => {
                Arc::make_mut(&mut self.schemas).insert(name.clone());
            }
            Redefinition::DropSchema(name) => {
                Arc::make_mut(&mut self.schemas).remove(name);
                Arc::make_mut(&mut self.schema_rights).remove(name);
            }
            Redefinition::Schema(name, edit) => {
                let edited = SchemaRights::edited(self.schema_rights.get(name), edit);
                Arc::make_mut(&mut self.schema_rights).insert(name.clone(), edited);
            }
            Redefinition::Tie(view, sources) => self.tie(stamp, *view, sources)?,
            Redefinition::Expect(..) => {}
            Redefinition::Outdate(table, windows) => {
                Arc::make_mut(self.table_mut(*table)?)
                    .outdate_windows(|it| windows.contains(&it.id()));
            }
            Redefinition::Keep(view, buckets) => {
                self.change_aggregate(*view, |_, it| it.holdings.keep(stamp, buckets));
            }
            Redefinition::KeepGroups(view, groups, buckets) => {
                self.change_aggregate(*view, |_, it| {
                    it.holdings.keep_groups(stamp, groups, buckets)
                });
            }
            Redefinition::RightsInTrash(table, edit) => {
                if let Some(entry) = self.tables.get_mut(table).map(Arc::make_mut) {
                    entry.redefine(stamp, entry.table.edited(&Edit::Rights(edit.clone()))?);
                }
            }
            Redefinition::DropWindows(table, windows) => {
                self.drop_windows(stamp, *table, windows)?
            }
            Redefinition::Recompute(view, how) => self.recompute(stamp, *view, how)?,
            Redefinition::Trace(view, origins) => {
                let view = self.tables.get_mut(view).ok_or_else(was_lost)?;
                Arc::make_mut(view).lineage.origins.extend(origins);
            }
        }
        Ok(())
    }

    /// The table that a view knew by a name, given its [first id](TableEntry::first_id), if it still has all that the view may use.
    fn tied_to(
        &self,
        view: &Table,
        (name, id): &(String, TableId),
        stamp: Stamp,
    ) -> Option<&Arc<TableEntry>> {
        let own =
            self.tables.get(id).filter(|it| it.name_at(stamp).is_some() && it.first_id() == *id);
        let entry =
            own.or_else(|| self.tables_at(stamp).find(|it| it.lineage.copy_of == Some(*id)))?;
        let read = view.query().into_iter().flat_map(|it| &it.sources);
        let mut used = read.filter(|it| it.table == *name).flat_map(|it| &it.used);
        used.all(|&at| entry.table.declared_at(at).is_some()).then_some(entry)
    }

    /// [Locks](Table::locked) a materialized view as it is dropped, or as a view that it reads is replaced.
    /// From format 17 on, its [lineage](crate::Lineage) does that.
    fn lock_stored_view(&mut self, stamp: Stamp, id: TableId) -> Result<()> {
        if !self.replays_before(17) {
            return Ok(());
        }
        // Its sources may be dropped at the same stamp.
        let named = |name: &str| {
            let entries = [stamp, Stamp(stamp.0 - 1)].map(|at| self.table_at(name, at));
            entries.into_iter().flatten().map(|it| &*it.table).collect()
        };
        if let Some(locked) = self.tables.get(&id).and_then(|it| it.table.locked(named)) {
            Arc::make_mut(self.table_mut(id)?).table = locked.into();
        }
        Ok(())
    }

    fn tie(&mut self, stamp: Stamp, id: TableId, sources: &[(String, TableId)]) -> Result<()> {
        let before = self.tables.get(&id).ok_or_else(was_lost)?.table.clone();
        let after = before.with_source_names(|_, old| {
            let source = sources.iter().find(|it| it.0 == old)?;
            let name = self.tied_to(&before, source, stamp).and_then(|it| it.name_at(stamp));
            Some(name.map_or_else(|| format!("{old} (dropped)"), Into::into))
        });
        if after.declaration != before.declaration {
            Arc::make_mut(self.table_mut(id)?).redefine(stamp, after);
        }
        Ok(())
    }

    fn edit(&mut self, stamp: Stamp, id: TableId, edit: &Edit) -> Result<()> {
        let entry = self.tables.get(&id).filter(|it| it.dropped.is_none());
        let before = entry.ok_or_else(crate::table_was_dropped)?.table.clone();
        let mut after = before.edited(edit)?;
        if let (Edit::Column(at, ColumnEdit::Drop), true) = (edit, !self.replays_before(17)) {
            Arc::make_mut(&mut after.declaration).notes.dropped.insert(*at);
        }
        if let Edit::StartInterval(..) = edit {
            after.continuous_mut().into_iter().for_each(|it| it.policy_set = stamp);
        }
        let mut sources = before.view().into_iter().flat_map(|it| &it.sources);
        if sources.any(|it| !after.reads(&it.table)) {
            let (mut next, mut seen) = (vec![before.name.clone()], BTreeSet::new());
            while let Some(name) = next.pop() {
                let readers = self.views_of(&name, stamp).filter(|it| seen.insert(it.id));
                next.extend(readers.map(|it| it.table.name.clone()));
            }
            seen.into_iter().try_for_each(|id| self.lock_stored_view(stamp, id))?;
        }
        if let Edit::Move(..) = edit {
            self.check_name_is_free(&after.name, stamp)?;
            for id in Vec::from_iter(self.views_of(&before.name, stamp).map(|it| it.id)) {
                let entry = Arc::make_mut(self.table_mut(id)?);
                let new_name = |_, old: &str| (old == before.name).then(|| after.name.clone());
                entry.redefine(stamp, entry.table.with_source_names(new_name));
            }
        }
        Arc::make_mut(self.table_mut(id)?).redefine(stamp, after);
        // One transaction may have thousands of edits.
        self.condense_declarations(stamp);
        if self.replays_before(18) {
            self.restore_unexpired(stamp);
            return Ok(());
        }
        if let Edit::Column(at, ColumnEdit::Drop) = edit {
            self.untie_from_column(stamp, id, *at);
        }
        let entry = Arc::make_mut(self.table_mut(id)?);
        if let Edit::Column(at, ColumnEdit::Drop | ColumnEdit::Rename(_)) = *edit
            && let Some(column) = before.declared_at(at)
        {
            entry.note_former_column(stamp, at, column);
        }
        if let Edit::Column(..) | Edit::Show(..) = edit {
            entry.outdate_for_replaced_columns();
        }
        Ok(())
    }
}

impl TableEntry {
    /// Its id, or that which it had before it was ever refreshed.
    pub fn first_id(&self) -> TableId {
        self.lineage.copy_of.unwrap_or(self.id)
    }

    /// Whether a column of text is hidden, and older than format 17. It counts as dropped, though no drop was noted then.
    pub fn hides_old_text(&self, at: usize) -> bool {
        let mut added = (0..self.table.columns.len()).rev().zip(self.columns_added.iter().rev());
        added.any(|(it, &stamp)| it == at && Some(stamp) < self.lineage.upgraded)
            && self.table.columns[at].ty == trefoil_model::ColumnType::Text
            && self.table.hides(at)
    }

    /// Gives it another definition, and keeps what earlier snapshots need of the last one.
    pub(crate) fn redefine(&mut self, stamp: Stamp, table: Table) {
        let before = std::mem::replace(&mut self.table, table.into());
        self.columns_added.extend(self.table.columns[before.columns.len()..].iter().map(|_| stamp));
        if before.layouts != self.table.layouts {
            self.deal_layouts(&before.layouts);
        }
        if before.name != self.table.name {
            self.trash.note_former_name(stamp, &before.name);
        }
        self.former_declarations.retain(|(until, _)| stamp.horizon() < *until);
        if before.declaration != self.table.declaration {
            self.former_declarations
                .push((stamp, crate::FormerDeclaration::whole(&before.declaration).into()));
        }
    }
}

fn is_needed(what: &str, by: &Table) -> Error {
    ErrorKind::DependentObjects
        .error(format!("cannot drop {what} because {} \"{}\" depends on it", by.noun(), by.name))
        .with_hint("Add CASCADE to drop that too.")
}

/// What is said of an unseen table that the catalog has given up.
pub fn was_lost() -> Error {
    ErrorKind::UndefinedTable
        .error("a temporary table, or one that the transaction made, has been lost")
        .with_hint("A forced recovery, or ten minutes without the catalog, ends such tables.")
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Declared, Materialized, SqlType, TableDefinition, View, ViewSource};

    use super::*;
    use crate::example::{TABLE, at, catalog_with_windows, create_table};
    use crate::{Change, RestoreStep};

    const VIEW: TableId = TableId(2);

    /// It has a view of its table, which is unseen, and the change that shows that.
    fn with_a_view() -> (Catalog, Redefinition) {
        let (written, columns, used, stored) = Default::default();
        let source = ViewSource { written, table: "t".into(), columns, used, stored };
        let (text, zone, date_order) = Default::default();
        let view = View { text, sources: vec![source], zone, date_order, has_old_buckets: true };
        let definition = TableDefinition { name: "unseen".into(), ..Default::default() };
        let definition =
            definition.with_view(view, vec![Declared::new("n", SqlType::named("int4"))]);
        let begin = RestoreStep::Begin(vec![Table::new(definition).unwrap().into()]);
        let mut catalog = catalog_with_windows(0);
        catalog.apply(at(1), &Change::Restore(7, begin)).unwrap();
        (catalog, Redefinition::Show { table: VIEW, schema: "public".into(), name: "v".into() })
    }

    #[test]
    fn a_view_follows_its_table_and_earlier_snapshots_see_neither_change() {
        let (mut catalog, show) = with_a_view();
        let rename = Redefinition::Edit(TABLE, Edit::Move("work".into(), "u".into()));
        catalog.apply(at(2), &Change::Redefine(vec![show])).unwrap();
        catalog.apply(at(3), &Change::Redefine(vec![rename])).unwrap();
        for (second, schema, name) in [(2, "public", "t"), (3, "work", "u")] {
            assert_eq!(catalog.table_in(schema, name, at(second)).map(|it| it.id), Some(TABLE));
            assert!(catalog.tables[&VIEW].table_as_of(at(second)).reads(&full_name(schema, name)));
        }
        assert!(catalog.table_in("public", "work.u", at(3)).is_none());
    }

    /// Whether a view that was dropped an hour before the upgrade is then known to have read its table.
    fn is_tied_after(dropped: &[TableId]) -> bool {
        let (mut catalog, show) = with_a_view();
        catalog.format = 15;
        let drops = dropped.iter().copied().map(Redefinition::Drop).collect();
        let upgrade = Change::SetFormat { format: 17, nodes_version: catalog.nodes_version };
        for (second, change) in
            [(2, Change::Redefine(vec![show])), (3, Change::Redefine(drops)), (3600, upgrade)]
        {
            catalog.apply(at(second), &change).unwrap();
        }
        catalog.tables[&VIEW].lineage.ties.get(&0) == Some(&TABLE)
    }

    #[test]
    fn a_view_that_was_dropped_with_its_table_long_before_the_upgrade_knows_it() {
        assert!(is_tied_after(&[TABLE, VIEW]));
    }

    /// A known issue: format 15 forgets which table had a name.
    #[test]
    #[should_panic(expected = "it would have no table")]
    fn a_view_that_was_dropped_alone_long_before_the_upgrade_knows_its_table() {
        assert!(is_tied_after(&[VIEW]), "it would have no table");
    }

    /// Whether the upgrade finds the table that filled a materialized view, whose inner view was replaced an hour
    /// before these edits.
    fn is_traced_after(edits: &[Edit]) -> bool {
        let (mut catalog, show) = with_a_view();
        catalog.format = 15;
        let inner = catalog.tables[&VIEW].table.clone();
        let mut view = inner.view().unwrap().clone();
        let other = View { text: "other".into(), sources: Vec::new(), ..view.clone() };
        let replace = Edit::Query(other, inner.declared().into_iter().map(|it| it.1).collect());
        view.sources[0].table = "v".into();
        let Change::CreateTable { mut table, request } = create_table("m", 1, None) else {
            panic!()
        };
        Arc::make_mut(&mut Arc::make_mut(&mut table).declaration).materialized =
            Some(Materialized { view, is_populated: true, continuous: None });
        let edit = |all: &[Edit]| {
            Change::Redefine(all.iter().map(|it| Redefinition::Edit(VIEW, it.clone())).collect())
        };
        for (second, change) in [
            (2, Change::Redefine(vec![show])),
            (3, Change::CreateTable { table, request }),
            (4, edit(&[replace])),
            (3600, edit(edits)),
            (7200, Change::Expire),
            (7201, Change::SetFormat { format: 18, nodes_version: catalog.nodes_version }),
        ] {
            catalog.apply(at(second), &change).unwrap();
        }
        catalog.table_at("m", at(7201)).unwrap().lineage.origins.contains(&TABLE)
    }

    #[test]
    fn the_upgrade_knows_what_a_view_read_before_it_was_replaced_long_ago() {
        assert!(is_traced_after(&[]));
    }

    #[test]
    fn the_upgrade_knows_what_a_replaced_view_read_although_it_was_changed_again() {
        assert!(is_traced_after(&[Edit::Comment(Some("why".into()))]), "it would not be locked");
    }

    #[test]
    fn a_table_is_dropped_only_with_its_views() {
        let (mut catalog, show) = with_a_view();
        let before = catalog.clone();
        let mut changes = vec![show, Redefinition::Drop(TABLE)];
        let refusal = catalog.apply(at(2), &Change::Redefine(changes.clone())).unwrap_err();
        assert_eq!((refusal.kind, &catalog), (ErrorKind::DependentObjects, &before));
        changes.push(Redefinition::Drop(VIEW));
        catalog.apply(at(2), &Change::Redefine(changes)).unwrap();
        assert_eq!(catalog.tables_at(at(2)).count(), 0);
    }

    #[test]
    fn a_transaction_sees_its_own_table_although_another_has_taken_the_name() {
        let (catalog, _) = with_a_view();
        let show = [Redefinition::Show { table: VIEW, schema: "public".into(), name: "t".into() }];
        assert_eq!(catalog.with_uncommitted(&show, at(2)).table_at("t", at(2)).unwrap().id, VIEW);
        assert!(catalog.clone().apply(at(2), &Change::Redefine(show.into())).is_err());
    }
}
