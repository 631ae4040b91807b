//! `RESTORE` and `PURGE`: the commands that take things out of the trash.

use std::collections::BTreeSet;

use trefoil_catalog::{Change, TrashItem};
use trefoil_cluster::Snapshot;
use trefoil_model::{
    Error, ErrorKind, Result, SearchPath, TableId, cut_name, find_named, full_name,
};

use super::objects::unsupported;
use super::{Command, Definition, TableName, table_name};
use crate::lexer::Lexer;

#[derive(Debug)]
pub enum TrashCommand {
    /// `RESTORE TABLE name [AS other]`, for the table of that name that was dropped last.
    RestoreTable { name: TableName, new_name: Option<TableName> },
    /// `RESTORE WINDOWS OF name`.
    RestoreWindows(TableName),
    /// `PURGE TRASH [OF name]`.
    Purge(Option<TableName>),
}

/// Parses what follows `RESTORE`.
pub(super) fn restore(lexer: &mut Lexer) -> Result<Command> {
    if lexer.keywords("windows of") {
        let name = table_name(lexer)?;
        return Ok(match lexer.keywords("as").then(|| table_name(lexer)).transpose()? {
            None => Command::Trash(TrashCommand::RestoreWindows(name)),
            Some(new_name) => Command::Define(Definition::RestoreWindows { name, new_name }.into()),
        });
    }
    if !lexer.keywords("table") {
        return Err(lexer.expected("TABLE or WINDOWS OF"));
    }
    let name = table_name(lexer)?;
    let new_name = lexer.keywords("as").then(|| table_name(lexer)).transpose()?;
    Ok(Command::Trash(TrashCommand::RestoreTable { name, new_name }))
}

/// Parses what follows `PURGE`.
pub(super) fn purge(lexer: &mut Lexer) -> Result<TrashCommand> {
    lexer.expect_keywords("trash")?;
    lexer.keywords("of").then(|| table_name(lexer)).transpose().map(TrashCommand::Purge)
}

impl TrashCommand {
    /// What the client is told when it is done.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::RestoreTable { .. } => "RESTORE TABLE",
            Self::RestoreWindows(_) => "RESTORE WINDOWS",
            Self::Purge(_) => "PURGE TRASH",
        }
    }

    /// The change that it asks for, given the trash of a fresh snapshot.
    pub fn change(&self, snapshot: &Snapshot, path: SearchPath) -> Result<Change> {
        let trash = snapshot.catalog.trash();
        let named = |name| Namesakes::along(path, name, snapshot, &trash);
        match self {
            Self::RestoreTable { name, new_name } => {
                let all = named(name);
                let dropped = all.iter().rev().filter_map(Namesakes::last_dropped);
                let dropped = dropped.max_by_key(|it| it.trashed);
                let entry = &dropped.ok_or_else(|| none_in_trash("dropped table", name))?.entry;
                let name = match new_name {
                    None => entry.table.name.clone(),
                    Some(new) => match new.schema.as_deref().unwrap_or(entry.table.schema()) {
                        schema if schema == entry.table.schema() => {
                            full_name(schema, cut_name(new))
                        }
                        _ => return Err(unsupported("restoring a table into another schema")),
                    },
                };
                let restore = Change::RestoreTable { table: entry.id, name };
                let mut others = snapshot.catalog.withdrawn_since_replacement(entry);
                others.extend(snapshot.catalog.listing_of(entry.table.schema()));
                Ok(match others.is_empty() {
                    true => restore,
                    false => Change::Together(vec![restore, Change::Redefine(others)]),
                })
            }
            Self::RestoreWindows(name) => {
                let live = named(name).iter().find_map(|it| it.live);
                live.map(Change::RestoreWindows).ok_or_else(|| {
                    ErrorKind::UndefinedTable.error(format!("table \"{name}\" does not exist"))
                })
            }
            Self::Purge(None) => Ok(Change::Purge(trash.iter().map(TrashItem::key).collect())),
            Self::Purge(Some(name)) => {
                let all = named(name);
                let (first, others) =
                    all.split_first().ok_or_else(|| none_in_trash("table", name))?;
                // A query, or the last `DROP TABLE`, would then have meant another table by this name.
                let dropped = |it: &Namesakes| it.last_dropped().map(|it| it.trashed);
                let is_meant = |it: &Namesakes| {
                    first.live.is_none() && it.live.is_some() || dropped(it) > dropped(first)
                };
                if others.iter().any(is_meant) {
                    return Err(ErrorKind::InvalidParameter
                        .error(format!("several schemas have or had a table \"{name}\""))
                        .with_hint("Write the schema before the table's name."));
                }
                let ids = first.live.into_iter().chain(first.trash.iter().map(|it| it.entry.id));
                let ids = snapshot.catalog.with_predecessors(ids.collect());
                let replaced = trash.iter().filter(|it| ids.contains(&it.entry.id));
                Ok(Change::Purge(replaced.map(TrashItem::key).collect()))
            }
        }
    }
}

/// All that has one name in one schema.
struct Namesakes<'a> {
    live: Option<TableId>,
    /// Oldest first.
    trash: Vec<&'a TrashItem>,
}

impl<'a> Namesakes<'a> {
    /// Those of each schema that a name leads to, in order. A schema counts even if it has been dropped.
    fn along(
        path: SearchPath,
        name: &TableName,
        Snapshot { stamp, catalog }: &Snapshot,
        trash: &'a [TrashItem],
    ) -> Vec<Self> {
        let mut made = catalog.schemas_at(*stamp);
        made.extend(trash.iter().map(|it| it.entry.table.schema()));
        let schemas = match &name.schema {
            Some(schema) => vec![&**schema],
            None => path.searched(made.iter().copied()),
        };
        let in_schema = |schema| {
            let items = trash.iter().filter(|it| it.entry.table.schema() == schema);
            let names = BTreeSet::from_iter(items.clone().map(|it| it.entry.table.own_name()));
            let stored = find_named(names.iter().map(|&it| (it, it)), name);
            Self {
                live: catalog.table_in(schema, name, *stamp).map(|it| it.id),
                trash: items.filter(|it| Some(it.entry.table.own_name()) == stored).collect(),
            }
        };
        let all = schemas.into_iter().map(in_schema);
        all.filter(|it| it.live.is_some() || !it.trash.is_empty()).collect()
    }

    fn last_dropped(&self) -> Option<&'a TrashItem> {
        self.trash.iter().copied().rfind(|it| it.window.is_none())
    }
}

fn none_in_trash(what: &str, name: &TableName) -> Error {
    ErrorKind::UndefinedTable
        .error(format!("the trash has no {what} \"{name}\""))
        .with_hint("system.trash lists what it has. For expired windows: RESTORE WINDOWS OF name.")
}
