//! The forms of `ALTER TABLE` that rewrite rows: another type for a column, and a new column with a default.
//!
//! Each is a few ordinary steps of one transaction. So queries see the old table until the commit, and writers wait.

use std::collections::BTreeSet;
use std::time::Instant;

use trefoil_catalog::{Expected, Redefinition, TableEntry, table_was_dropped};
use trefoil_cluster::{Settings, holder, require_on};
use trefoil_model::{
    ColumnEdit, ColumnType, Declared, Edit, ErrorKind, Privilege, Result, RightsEdit, SqlType,
    Table, TableId,
};
use trefoil_scalar::quote_name;
use trefoil_sql::Query;
use trefoil_sql::statement::{Alteration, Command, Statement};

use crate::Session;
use crate::replacements::behind;
use crate::upkeep::sql_name;

/// Whether it needs more than a change of the definition.
pub(super) fn rewrites_rows(alteration: &Alteration) -> bool {
    match alteration {
        Alteration::AddColumn { column, is_tag, .. } => {
            !is_tag && (column.not_null || column.default.is_some())
        }
        other => matches!(other, Alteration::Retype { .. } | Alteration::AddKey(_)),
    }
}

impl Session {
    pub(super) async fn alter_in_steps(
        &mut self,
        mut id: TableId,
        alterations: &[Alteration],
    ) -> Result<()> {
        let mut replaced = BTreeSet::new();
        // As in PostgreSQL, a default is dropped before its column gets another type, wherever the statement says so.
        let mut alterations = Vec::from_iter(alterations);
        for at in 0..alterations.len() {
            if let Alteration::Column { name, edit: ColumnEdit::Default(None), .. } =
                alterations[at]
                && let Some(retype) = alterations[..at].iter().position(
                    |it| matches!(it, Alteration::Retype { name: own, .. } if own == name),
                )
            {
                alterations[retype..=at].rotate_right(1);
            }
        }
        for alteration in alterations {
            let before = self.entry(id).await?;
            match alteration {
                Alteration::AddKey(key) => id = Box::pin(self.add_key(id, key)).await?,
                Alteration::Retype { name, ty, using } => {
                    if let Some(using) = using.as_ref().filter(|_| !replaced.is_empty()) {
                        self.check_reads_old_values(id, using, &replaced).await?;
                    }
                    self.retype(id, name, ty, using.as_deref()).await?;
                }
                other => {
                    let changes = self.alter(id, std::slice::from_ref(other)).await?;
                    let is_made = !changes.is_empty();
                    self.redefine(changes).await?;
                    if let (Alteration::AddColumn { column, .. }, true) =
                        (other, is_made && rewrites_rows(other))
                    {
                        self.update(id, &format!("{} = DEFAULT", quote_name(&column.name))).await?;
                    }
                }
            }
            // A new key copies the table, and changes no value.
            if id == before.id {
                replaced.extend(names_that_left(&before.table, &self.entry(id).await?.table));
            }
        }
        Ok(())
    }

    /// In PostgreSQL every `USING` sees the old row. Here one would see the new columns of the names that earlier steps have `replaced`.
    async fn check_reads_old_values(
        &self,
        id: TableId,
        using: &str,
        replaced: &BTreeSet<String>,
    ) -> Result<()> {
        let table = self.entry(id).await?.table.clone();
        let query = Query::new(&format!("SELECT ({using}\n) FROM {}", sql_name(&table)));
        let settings = Settings { plan_cache: false, ..self.variables.settings.clone() };
        let sources = self.engine.prepare(&query, &[], &settings).await?.sources;
        let read = behind(&sources, &self.fresh_snapshot().await?);
        let is_read = |name: &&String| {
            table.declared_named(name).is_ok_and(|at| read.contains(&(id, Some(at))))
        };
        replaced.iter().find(is_read).map_or(Ok(()), |column| {
            Err(ErrorKind::Unsupported
                .error(format!(
                    "USING cannot read \"{column}\", which this statement has converted or replaced"
                ))
                .with_hint("Change that column last, or copy it to another first."))
        })
    }

    /// A table as the transaction sees it now.
    pub(super) async fn entry(&self, id: TableId) -> Result<std::sync::Arc<TableEntry>> {
        self.fresh_snapshot().await?.catalog.tables.get(&id).cloned().ok_or_else(table_was_dropped)
    }

    /// Fills a new column with the old one's values, and then has it take that one's name and place.
    async fn retype(
        &mut self,
        id: TableId,
        name: &str,
        ty: &SqlType,
        using: Option<&str>,
    ) -> Result<()> {
        let table = self.entry(id).await?.table.clone();
        let at = table.declared_named(name)?;
        let old = table.declared_at(at).expect("it has just been found");
        if old.ty == *ty && using.is_none() {
            return Ok(());
        }
        self.check_may_retype(&table, at, using.is_none() && takes_fractions(&old.ty, ty)).await?;
        let default = self.converted_default(&old, ty).await?;
        // The column's rights and its default are copied from this definition.
        let unchanged = Redefinition::Expect(id, Expected::Definition(table.clone()));
        self.redefine_as_signed(vec![unchanged].into()).await?;

        let interim = Declared::new(free_name(&table), ty.clone());
        let add =
            Alteration::AddColumn { column: interim.clone(), if_not_exists: false, is_tag: false };
        let added = self.alter(id, &[add]).await?;
        self.redefine(added).await?;
        let wider = self.entry(id).await?.table.clone();
        let new = wider.declared_named(&interim.name)?;
        let show =
            |column| Redefinition::Edit(id, Edit::Show(wider.columns[new].name.clone(), column));
        if old.not_null {
            self.redefine_as_signed(
                vec![show(Declared { not_null: true, ..interim.clone() })].into(),
            )
            .await?;
        }
        let (from, to) = (quote_name(&old.name), quote_name(&interim.name));
        let assignment = match using {
            Some(expression) => format!("{to} = ({expression}\n)"),
            None => format!("{to} = {from} WHERE {from} IS NOT NULL"),
        };
        self.update(id, &assignment).await?;

        let place = old.place.or(Some(at));
        let column = Declared { ty: ty.clone(), place, default, ..old.clone() };
        let grants = table.declaration.rights.column_grants.iter().filter(|it| it.2 == at);
        let grants = grants
            .map(|&(to, it, _)| Edit::Rights(RightsEdit::Columns(true, vec![(it, new)], vec![to])));
        let mut changes = vec![
            Redefinition::Expect(id, Expected::Column(at, old.name)),
            Redefinition::Edit(id, Edit::Column(at, ColumnEdit::Drop)),
            show(column),
        ];
        changes.extend(grants.map(|it| Redefinition::Edit(id, it)));
        self.redefine_as_signed(changes.into()).await?;
        self.check_defaults(&self.entry(id).await?.table).await
    }

    /// One that only `takes_fractions` is also for those who may extend the table and rewrite all its rows.
    async fn check_may_retype(
        &self,
        table: &Table,
        at: usize,
        takes_fractions: bool,
    ) -> Result<()> {
        let snapshot = self.with_committed_users(&self.fresh_snapshot().await?);
        let catalog = &snapshot.catalog;
        let has_fully =
            |&it: &Privilege| matches!(require_on(catalog, &self.client, table, it), Ok(None));
        let may_widen = takes_fractions
            && [Privilege::Select, Privilege::Update].iter().all(has_fully)
            && table.declaration.rights.allow(holder(catalog, &self.client)?, Privilege::Extend);
        if !may_widen {
            super::owners::check_owns(holder(catalog, &self.client)?, table)?;
        }
        let name = table.declared_at(at).map(|it| it.name).unwrap_or_default();
        if table.query().is_some() {
            return Err(
                ErrorKind::WrongObjectType.error(format!("\"{}\" is not a table", table.name))
            );
        } else if !table.values.contains(&at) {
            let message = format!(
                "changing the type of \"{name}\", which is in the primary key, is not supported"
            );
            return Err(ErrorKind::Unsupported
                .error(message)
                .with_hint("Copy the rows to a new table."));
        }
        let mut views = catalog.views_of(&table.name, snapshot.stamp);
        views.find(|it| it.table.may_use(&table.name, at)).map_or(Ok(()), |view| {
            let hint = match view.table.continuous() {
                None => "Drop that, change the type and create it again, all in one transaction.",
                Some(_) => {
                    "Add a column of the new type instead. To drop the aggregate and create it again would lose \
                     its statistics of all expired and thinned rows."
                }
            };
            let (noun, view) = (view.table.noun(), &view.table.name);
            Err(ErrorKind::Unsupported
                .error(format!(
                    "cannot change the type of \"{name}\", which {noun} \"{view}\" uses"
                ))
                .with_hint(hint))
        })
    }

    /// Runs an `UPDATE` of a table whose writers are held back. The commit fails if one of them has got through.
    async fn update(&mut self, id: TableId, assignment: &str) -> Result<()> {
        let sql = format!("UPDATE {} SET {assignment}", sql_name(&self.entry(id).await?.table));
        let statement = Statement::parse_all(&sql)?.remove(0);
        let Command::Modify(update) = &*statement.0 else { unreachable!("it begins with UPDATE") };
        self.settle();
        self.enter(&statement, Instant::now()).await?;
        let held = self.held_stamp();
        self.transaction.replacements.note_whole_copy(id, held);
        Box::pin(self.modify(update, Vec::new())).await.map(drop)
    }
}

fn takes_fractions(old: &SqlType, new: &SqlType) -> bool {
    old.is(ColumnType::Int64) && (new.is(ColumnType::Float64) || *new == SqlType::named("numeric"))
}

/// The names whose columns a step has converted, dropped or renamed.
fn names_that_left(before: &Table, after: &Table) -> impl Iterator<Item = String> {
    let stays = |at, name: &str| after.declared_at(at).is_some_and(|it| it.name == name);
    before.declared().into_iter().filter(move |(at, it)| !stays(*at, &it.name)).map(|it| it.1.name)
}

/// A name that no column of a table has.
fn free_name(table: &Table) -> String {
    let mut names = (table.columns.len()..).map(|number| format!("trefoil_column_{number}"));
    names.find(|it| table.declared_named(it).is_err()).expect("there are more numbers than columns")
}
