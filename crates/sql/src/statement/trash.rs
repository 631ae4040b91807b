//! `RESTORE` and `PURGE`: the commands that take things out of the trash.

use std::collections::BTreeSet;

use trefoil_catalog::{Change, TrashItem};
use trefoil_cluster::{Snapshot, find_table};
use trefoil_model::{Error, ErrorKind, Result, cut_name, find_named, full_name};

use super::TableName;
use super::objects::unsupported;
use crate::lexer::Lexer;

#[derive(Debug)]
pub enum TrashCommand {
    /// `RESTORE TABLE name [AS other]`, for the table of that name that was dropped last.
    RestoreTable { name: String, new_name: Option<TableName> },
    /// `RESTORE WINDOWS OF name`.
    RestoreWindows(String),
    /// `PURGE TRASH [OF name]`.
    Purge(Option<String>),
}

/// The trash goes by no `search_path`.
fn table_name(lexer: &mut Lexer) -> Result<String> {
    Ok(super::table_name(lexer)?.to_string())
}

/// Parses what follows `RESTORE`.
pub(super) fn restore(lexer: &mut Lexer) -> Result<TrashCommand> {
    if lexer.keywords("windows of") {
        return table_name(lexer).map(TrashCommand::RestoreWindows);
    }
    if !lexer.keywords("table") {
        return Err(lexer.expected("TABLE or WINDOWS OF"));
    }
    let name = table_name(lexer)?;
    let new_name = lexer.keywords("as").then(|| super::table_name(lexer)).transpose()?;
    Ok(TrashCommand::RestoreTable { name, new_name })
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
    pub fn change(&self, snapshot: &Snapshot) -> Result<Change> {
        let trash = snapshot.catalog.trash();
        let names = BTreeSet::from_iter(trash.iter().map(|it| &*it.entry.table.name));
        let of = |name: &str| {
            let name = find_named(names.iter().map(|&it| (it, it)), name);
            Vec::from_iter(trash.iter().filter(|it| Some(&*it.entry.table.name) == name))
        };
        match self {
            Self::RestoreTable { name, new_name } => {
                let dropped = of(name).into_iter().rfind(|item| item.window.is_none());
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
                Ok(Change::RestoreTable { table: entry.id, name })
            }
            Self::RestoreWindows(name) => Ok(Change::RestoreWindows(find_table(snapshot, name)?.0)),
            Self::Purge(None) => Ok(Change::Purge(trash.iter().map(TrashItem::key).collect())),
            Self::Purge(Some(name)) => {
                let keys: Vec<_> = of(name).into_iter().map(TrashItem::key).collect();
                if keys.is_empty() && find_table(snapshot, name).is_err() {
                    return Err(none_in_trash("table", name));
                }
                Ok(Change::Purge(keys))
            }
        }
    }
}

fn none_in_trash(what: &str, name: &str) -> Error {
    ErrorKind::UndefinedTable
        .error(format!("the trash has no {what} \"{name}\""))
        .with_hint("system.trash lists what it has. For expired windows: RESTORE WINDOWS OF name.")
}
