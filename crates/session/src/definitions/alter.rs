//! `ALTER TABLE`, `ALTER VIEW` and `COMMENT`.

mod reserved;

use trefoil_catalog::{Change, Expected, Redefinition, TableEntry, table_was_dropped};
use trefoil_cluster::Snapshot;
use trefoil_model::{
    Column, ColumnEdit, Declared, Edit, ErrorKind, Result, RightsEdit, TEMPORARY, Table, TableId,
    TableKind,
};
use trefoil_sql::statement::{Alteration, Noun};

pub(super) use self::reserved::Reserved;
use super::Uncommitted;
use super::drop::drops;
use super::names::check_schema;
use super::owners::check_may_make;
use super::uncommitted::never_seen;
use crate::Session;

/// As in PostgreSQL, `ALTER TABLE` takes a view too.
pub(super) const EITHER: Noun = Noun::Table;
const MAX_COMMENT_BYTES: usize = 8 << 10;

pub(super) fn comment(
    entry: &TableEntry,
    column: Option<&str>,
    text: &Option<String>,
) -> Result<Vec<Redefinition>> {
    if text.as_ref().is_some_and(|it| it.len() > MAX_COMMENT_BYTES) {
        return Err(
            ErrorKind::TooLarge.error(format!("a comment has at most {MAX_COMMENT_BYTES} bytes"))
        );
    }
    let edit = match column {
        Some(name) => {
            Edit::Column(entry.table.declared_named(name)?, ColumnEdit::Comment(text.clone()))
        }
        None => Edit::Comment(text.clone()),
    };
    Ok(vec![Redefinition::Edit(entry.id, edit)])
}

impl Session {
    pub(super) async fn alter(
        &self,
        id: TableId,
        alterations: &[Alteration],
    ) -> Result<Uncommitted> {
        drop(self.giving_back.write().await);
        loop {
            if let Some(changes) = self.try_to_alter(id, alterations).await? {
                return Ok(changes);
            }
        }
    }

    /// Gives nothing if another statement has taken a spare column first.
    async fn try_to_alter(
        &self,
        id: TableId,
        alterations: &[Alteration],
    ) -> Result<Option<Uncommitted>> {
        let (mut added, mut taken) = (Vec::new(), Vec::new());
        let (snapshot, mut changes) = (self.fresh_snapshot().await?, Vec::new());
        let mut table =
            Table::clone(&snapshot.catalog.tables.get(&id).ok_or_else(table_was_dropped)?.table);
        for alteration in alterations {
            let mut edits = self.edits(&snapshot, &table, alteration).await?;
            if let [
                reserve @ (Edit::Reserve(stored) | Edit::ReserveTag(stored)),
                Edit::Show(_, column),
            ] = &edits[..]
            {
                // A new column comes after all that are shown. Another stored name would pass for a rename.
                let after = table.shown_columns().into_iter().max().unwrap_or(0);
                let spare = snapshot.catalog.tables[&id].lineage.spare_columns.range(after + 1..);
                let spare = spare.copied().find(|&at| {
                    table
                        .columns
                        .get(at)
                        .is_some_and(|it| it.ty == stored.ty && it.name == column.name)
                        && table.tags.contains(&at) == matches!(reserve, Edit::ReserveTag(_))
                });
                added.push(spare.map_or(stored, |at| &table.columns[at]).name.clone());
                if let Some(at) = spare {
                    taken.push(at);
                    edits = vec![Edit::Show(table.columns[at].name.clone(), column.clone())];
                }
            }
            if let (Alteration::Column { cascade: true, .. }, [Edit::Column(at, _)]) =
                (alteration, &edits[..])
            {
                let views = snapshot.catalog.views_of(&table.name, snapshot.stamp);
                let views = views.filter(|it| it.table.may_use(&table.name, *at));
                changes.extend(drops(&snapshot, views.map(|it| it.id).collect(), true));
            }
            for edit in edits {
                let expected = match edit {
                    Edit::Move(..) => Some(Expected::Name(table.name.clone())),
                    Edit::Column(at, _) => {
                        table.declared_at(at).map(|it| Expected::Column(at, it.name))
                    }
                    _ => None,
                };
                changes.extend(expected.map(|it| Redefinition::Expect(id, it)));
                table = table.edited(&edit)?;
                changes.push(Redefinition::Edit(id, edit));
            }
        }
        let signed = Vec::from_iter(changes.iter().map(|it| (it, Some(&*self.client))));
        check_may_make(&self.with_committed_users(&snapshot), &signed)?;
        if table.view().is_none() {
            self.check_defaults(&table).await?;
        }
        let cluster = self.engine.cluster();
        if !taken.is_empty() {
            match cluster.change(Change::TakeColumns(id, taken)).await {
                Err(error) if error.kind == ErrorKind::Conflict => return Ok(None),
                other => other.map_err(never_seen)?,
            }
        }
        // Rows can be written to a new column before the others see it, so the replicas must know of it now.
        let is_reserve = |it: &mut Redefinition| {
            matches!(it, Redefinition::Edit(_, Edit::Reserve(_) | Edit::ReserveTag(_)))
        };
        if self.defers() || table.schema() == TEMPORARY {
            let reserves = Vec::from_iter(changes.extract_if(.., is_reserve));
            if !reserves.is_empty() {
                self.engine
                    .cluster()
                    .change(Change::Redefine(reserves))
                    .await
                    .map_err(never_seen)?;
                self.variables.settings.recency.note_write();
                self.engine.cluster().spread_catalog().await;
            }
        }
        let (mut changes, catalog) = (Uncommitted::from(changes), cluster.catalog());
        if self.defers() && !added.is_empty() {
            let columns = added.iter().filter_map(|it| catalog.tables.get(&id)?.table.column(it));
            changes.reserve(Reserved::new(self, id, columns.collect()));
        }
        Ok(Some(changes))
    }

    async fn edits(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        alteration: &Alteration,
    ) -> Result<Vec<Edit>> {
        let is_of_names = matches!(
            alteration,
            Alteration::Rename(_)
                | Alteration::SetSchema(_)
                | Alteration::Owner(_)
                | Alteration::Column { edit: ColumnEdit::Rename(_), .. }
        );
        let is_of_columns =
            matches!(alteration, Alteration::AddColumn { .. } | Alteration::Column { .. });
        if !is_of_names && (table.view().is_some() || table.query().is_some() && is_of_columns) {
            return Err(
                ErrorKind::WrongObjectType.error(format!("\"{}\" is not a table", table.name))
            );
        }
        Ok(vec![match alteration {
            Alteration::Rename(name) => Edit::Move(table.schema().into(), name.clone()),
            Alteration::SetSchema(_) if table.schema() == TEMPORARY => {
                return Err(ErrorKind::Unsupported.error("a temporary table cannot be moved"));
            }
            Alteration::SetSchema(schema) if schema == table.schema() => return Ok(Vec::new()),
            Alteration::SetSchema(schema) => {
                check_schema(snapshot, schema)?;
                Edit::Move(schema.clone(), table.own_name().into())
            }
            Alteration::RowSecurity(is_on) => Edit::Rights(RightsEdit::RowSecurity(*is_on)),
            Alteration::Options(options) => Edit::Options(options.clone()),
            Alteration::Owner(name) => {
                let edits = super::owners::passing_on(table, self.owner_named(snapshot, name)?);
                return Ok(edits.map(Edit::Rights).collect());
            }
            Alteration::AddKey(_) | Alteration::Retype { .. } => {
                unreachable!("they take several steps")
            }
            Alteration::AddColumn { is_tag: true, .. }
                if table.declaration.kind != TableKind::Readings || table.has_no_key() =>
            {
                return Err(ErrorKind::Unsupported
                    .error("a tag can be added only to the key of a table of readings"));
            }
            Alteration::AddColumn { column, if_not_exists, is_tag } => {
                let reserve = if *is_tag { Edit::ReserveTag } else { Edit::Reserve };
                let stored = Column { name: table.free_name(&column.name), ty: column.ty.stored() };
                return match table.declared_named(&column.name) {
                    Ok(_) if *if_not_exists => Ok(Vec::new()),
                    Ok(_) => Err(table.has_column_already(&column.name)),
                    Err(_) => {
                        let column = Declared {
                            default: self.fixed_default(column).await?,
                            ..column.clone()
                        };
                        Ok(vec![reserve(stored.clone()), Edit::Show(stored.name, column)])
                    }
                };
            }
            Alteration::Column { name, edit, if_exists, .. } => {
                match (table.declared_named(name), edit) {
                    (Err(_), _) if *if_exists => return Ok(Vec::new()),
                    (Ok(at), ColumnEdit::Default(default)) => {
                        let column = table.declared_at(at).expect("it has just been found");
                        let default = self
                            .fixed_default(&Declared { default: default.clone(), ..column })
                            .await?;
                        Edit::Column(at, ColumnEdit::Default(default))
                    }
                    (at, edit) => Edit::Column(at?, edit.clone()),
                }
            }
        }])
    }
}
