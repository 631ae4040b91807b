//! Which of a transaction's definitions would lose what others write before its end.
//!
//! PostgreSQL makes those writers wait, and they then write to what has taken the place of the table or the column.
//! Here they are [held back](super::holding) only for a while, and the commit fails if one got through. A drop or a renaming
//! that puts nothing in its place needs no such care: the outcome is that of the writes having come first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_catalog::{Catalog, Redefinition, TableEntry};
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{ColumnEdit, Edit, Result, Stamp, TableId, ViewSource, cut_name};
use trefoil_query::Engine;
use trefoil_sql::Query;
use trefoil_sql::lexer::{Lexer, Token};
use trefoil_sql::statement::{Command, Definition, Statement};

use super::Session;

#[derive(Clone, Default)]
pub(super) struct Replacements {
    /// When each table was first truncated, or its name or columns were changed, which is when PostgreSQL would have locked it.
    since: BTreeMap<TableId, Stamp>,
    /// Whether the transaction has written rows that may come from a table.
    has_copied: bool,
    /// A stamp from before its first statement that may have copied a table, or just one of its columns.
    copied: BTreeMap<(TableId, Option<usize>), Stamp>,
    /// Those of `since` from which it has later deleted rows. In PostgreSQL none of those could have been another's new row.
    deleted_from: BTreeSet<TableId>,
    /// Those that it has truncated before it had a snapshot.
    emptied_early: BTreeSet<TableId>,
    /// Whether its client may have been told of a change before the commit.
    pub is_interactive: bool,
}

impl Replacements {
    pub fn is_empty(&self) -> bool {
        self.since.is_empty()
    }

    pub fn note_deletion(&mut self, table: TableId) {
        self.deleted_from.extend(self.since.contains_key(&table).then_some(table));
    }

    /// Notes that all of a table's rows are copied, and [then given up](Self::note_emptying).
    pub fn note_whole_copy(&mut self, table: TableId, held: Option<Stamp>) {
        self.has_copied = true;
        self.note_emptying(table, held);
    }

    /// Notes that all of a table's rows go, as found at a snapshot that is `held` or else from after its writers were held back.
    pub fn note_emptying(&mut self, table: TableId, held: Option<Stamp>) {
        self.note_deletion(table);
        self.copied.extend(held.map(|stamp| ((table, None), stamp)));
    }

    /// Notes that all of a table's rows go, in a transaction that has no snapshot yet.
    pub fn note_early_emptying(&mut self, table: TableId) {
        self.emptied_early.insert(table);
    }

    /// A snapshot that is taken after a truncation may show others' rows which that has left.
    pub fn note_snapshot(&mut self) {
        std::mem::take(&mut self.emptied_early).into_iter().for_each(|it| self.note_deletion(it));
    }

    /// The tables that nobody else may have written to, and since when, if these changes are to be made.
    pub fn of(&self, changes: &[Redefinition], before: &Catalog) -> Vec<(TableId, Stamp)> {
        if self.is_empty()
            || !self.has_copied && !self.is_interactive && self.deleted_from.is_empty()
        {
            return Vec::new();
        }
        let now = Stamp(before.changed.0 + 1);
        let after = before.with_uncommitted(changes, now);
        let replaced = |(&id, &since): (&TableId, &Stamp)| {
            let since = |column| self.copied.get(&(id, column)).map_or(since, |it| since.min(*it));
            let entry = before.tables.get(&id).filter(|it| it.table.query().is_none())?;
            let heir = after.table_at(entry.name_at(now)?, now);
            if heir.is_some_and(|it| it.id != id) || self.deleted_from.contains(&id) {
                return Some((id, since(None)));
            }
            let Some(kept) = after.tables.get(&id).filter(|it| it.dropped.is_none()) else {
                return self.has_copied.then(|| (id, since(None)));
            };
            let columns = entry.table.declared().into_iter();
            let lost =
                columns.filter(|(at, column)| match kept.table.declared_named(&column.name) {
                    Ok(heir) => heir != *at,
                    Err(_) => self.has_copied && kept.table.hides(*at),
                });
            lost.map(|it| (id, since(Some(it.0)))).min()
        };
        self.since.iter().filter_map(replaced).collect()
    }
}

/// Whether it can be a step in replacing a table or a column.
fn may_replace(change: &Redefinition) -> bool {
    use ColumnEdit::{Drop, Rename};
    match change {
        Redefinition::Edit(_, edit) => {
            matches!(edit, Edit::Move(..) | Edit::Show(..) | Edit::Column(_, Drop | Rename(_)))
        }
        other => matches!(other, Redefinition::Drop(_)),
    }
}

/// Tables that are read, also through views of any kind, and their columns.
pub(super) type Sources = BTreeSet<(TableId, Option<usize>)>;

/// All that a query may read, to go by its words.
pub(super) fn named_in(query: &str, Snapshot { stamp, catalog }: &Snapshot) -> Sources {
    let names = BTreeSet::from_iter(Lexer::new(query).names().map(|it| cut_name(&it).to_owned()));
    let has_all = names.contains("table") || has_star(query);
    let next = Vec::from_iter(
        catalog.tables_at(*stamp).filter(|it| names.contains(cut_name(it.table.own_name()))),
    );
    let mut found = BTreeSet::new();
    for entry in &next {
        let named = entry
            .table
            .declared()
            .into_iter()
            .filter(|it| has_all || names.contains(cut_name(&it.1.name)));
        found.extend(named.map(|it| (entry.id, Some(it.0))));
    }
    with_their_sources(next, found, catalog, *stamp)
}

/// What the binder says that a query reads.
pub(super) async fn read_by(
    engine: &Arc<Engine>,
    query: &Query,
    settings: &Settings,
    snapshot: &Snapshot,
) -> Option<Sources> {
    let settings =
        Settings { snapshot: Some(snapshot.id()), plan_cache: false, ..settings.clone() };
    let bound = engine.prepare(query, &[], &settings).await.ok()?;
    Some(behind(&bound.sources, snapshot))
}

/// The sources of a query or a view, and all that they read.
pub(super) fn behind(sources: &[ViewSource], Snapshot { stamp, catalog }: &Snapshot) -> Sources {
    let mut found = Sources::new();
    let tables = Vec::from_iter(sources.iter().filter_map(|source| {
        let entry = catalog.table_at(&source.table, *stamp)?;
        found.extend(source.used.iter().map(|&at| (entry.id, Some(at))));
        Some(entry)
    }));
    with_their_sources(tables, found, catalog, *stamp)
}

fn with_their_sources<'a>(
    mut next: Vec<&'a Arc<TableEntry>>,
    mut found: Sources,
    catalog: &'a Catalog,
    stamp: Stamp,
) -> Sources {
    while let Some(entry) = next.pop() {
        let is_new = found.insert((entry.id, None));
        for source in entry.table.query().filter(|_| is_new).into_iter().flat_map(|it| &it.sources)
        {
            if let Some(read) = catalog.table_at(&source.table, stamp) {
                found.extend(source.used.iter().map(|&at| (read.id, Some(at))));
                next.push(read);
            }
        }
    }
    found
}

/// Whether a query has a `*` that stands for columns.
fn has_star(query: &str) -> bool {
    let mut lexer = Lexer::new(query);
    loop {
        if lexer.symbol(b'.') {
            if lexer.symbol(b'*') {
                return true;
            }
        } else if lexer.symbol(b'*') {
            if lexer.any_of(&["from", "into"]).is_some() || lexer.symbol(b',') {
                return true;
            }
        } else if !lexer.next().is_ok_and(|it| it != Token::End) {
            return false;
        }
    }
}

impl Session {
    /// Takes note of a statement that may write rows which were read from a table. Says whether it may read them itself.
    pub(super) fn note_copy(&mut self, statement: &Statement) -> bool {
        let command = &*statement.0;
        let has_subquery = matches!(command, Command::InsertValues(_, rows) if rows.computes() && statement.may_read());
        let may_copy = has_subquery
            || match command {
                Command::InsertQuery(..) => true,
                // The client may have fetched them.
                Command::InsertValues(..) | Command::CopyIn(..) => {
                    !self.transaction.replacements.since.is_empty()
                }
                Command::Modify(it) => !it.assignments.is_empty(),
                Command::Define(it) => it.query().is_some(),
                _ => false,
            };
        if !may_copy {
            return false;
        }
        self.transaction.replacements.has_copied = true;
        match command {
            Command::Define(it) => !matches!(**it, Definition::CreateView { .. }),
            _ => has_subquery || matches!(command, Command::InsertQuery(..) | Command::Modify(_)),
        }
    }

    /// Notes what such a statement names. Its writers are not held back, since most copies replace nothing.
    pub(super) async fn note_sources(&mut self, statement: &Statement) -> Result<()> {
        let only_updates = matches!(&*statement.0, Command::Modify(it) if !it.reads_more());
        let Some(query) = statement.source() else { return Ok(()) };
        let is_copied = |it: &(_, Option<usize>)| it.1.is_some() || !only_updates;
        let mut known = named_in(query, &self.latest_known());
        known.retain(is_copied);
        // This node may not have heard of a new table.
        if known.is_empty()
            || known.iter().any(|it| !self.transaction.replacements.copied.contains_key(it))
        {
            let snapshot = self.fresh_snapshot().await?;
            let stamp = self.held_stamp().unwrap_or(snapshot.stamp);
            let sources = match &*statement.0 {
                Command::Modify(update) if only_updates => {
                    let own = self.find_as(&snapshot, &update.table, None)?.id;
                    named_in(query, &snapshot).into_iter().filter(|it| it.0 == own).collect()
                }
                _ => self.sources_of(statement, &snapshot).await,
            };
            let copied = &mut self.transaction.replacements.copied;
            sources
                .into_iter()
                .filter(is_copied)
                .for_each(|it| _ = copied.entry(it).or_insert(stamp));
        }
        Ok(())
    }

    /// What a statement reads, as the binder tells. If that cannot bind it alone, all that it names.
    pub(super) async fn sources_of(&self, statement: &Statement, snapshot: &Snapshot) -> Sources {
        let named = statement.source().map(|it| named_in(it, snapshot)).unwrap_or_default();
        let Some(query) = statement.query().filter(|_| !named.is_empty()) else { return named };
        read_by(&self.engine, query, &self.variables.settings, snapshot).await.unwrap_or(named)
    }

    /// Holds back others' writes to the tables of changes that will wait for their commit.
    pub(super) async fn reserve_for(&mut self, changes: &[Redefinition]) -> Result<()> {
        let tables = changes.iter().filter(|it| may_replace(it)).filter_map(Redefinition::table);
        self.reserve_tables(tables.collect()).await
    }

    /// Holds back others' writes to tables that PostgreSQL would now lock against them.
    pub(super) async fn reserve_tables(&mut self, mut tables: Vec<TableId>) -> Result<()> {
        let cluster = self.engine.cluster().clone();
        let (catalog, since) = (cluster.catalog(), &self.transaction.replacements.since);
        let takes_writes =
            |it: &Arc<TableEntry>| it.restoring.is_none() && it.table.query().is_none();
        tables.retain(|id| {
            catalog.tables.get(id).is_some_and(takes_writes) && !since.contains_key(id)
        });
        if !tables.is_empty() {
            self.hold_tables(tables.clone()).await;
            let stamp = cluster.snapshot(None).await?.stamp;
            self.transaction.replacements.since.extend(tables.into_iter().map(|it| (it, stamp)));
        }
        Ok(())
    }
}
