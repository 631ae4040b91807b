//! What a change of definitions took for granted when its statement ran.
//!
//! A statement names things, and its change has their ids and positions. Others may change what the names mean before
//! it is committed. It must then fail, or it would take what its client never named.

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result, Stamp, TableId};

use crate::{Catalog, Change};

/// One such thing about a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expected {
    /// It has this name. If it has been dropped, no other has.
    Name(String),
    /// The column at this position has this name, unless it has been dropped.
    Column(usize, String),
    /// It is a view with this text.
    Text(String),
    /// It has this name, these columns, this retention and these rights, which have been copied to its successor.
    Definition(std::sync::Arc<trefoil_model::Table>),
    /// The column at this position, which had this name, has been neither dropped nor replaced.
    Declared(usize, String),
}

impl Catalog {
    /// Refuses a definition that has turned `before` into this, if it puts a table into a schema that is gone. Only the
    /// leader asks, since 0.2.0 has logged such changes.
    pub fn check_schemas(&self, before: &Self, stamp: Stamp, change: &Change) -> Result<()> {
        let defines = |it| matches!(it, &Change::CreateTable { .. } | &Change::Redefine(_));
        if !change.leaves().into_iter().any(defines) {
            return Ok(());
        }
        let (had, has) = (before.schemas_at(stamp), self.schemas_at(stamp));
        has.difference(&had).find(|&&it| !self.schemas.contains(it)).map_or(Ok(()), |name| {
            let message = format!("schema \"{name}\" was dropped meanwhile");
            Err(ErrorKind::Conflict.error(message).with_hint("Create the schema again."))
        })
    }

    pub(crate) fn check_expected(
        &self,
        stamp: Stamp,
        id: TableId,
        expected: &Expected,
    ) -> Result<()> {
        let live = self.tables.get(&id).filter(|it| it.dropped.is_none()).map(|it| &it.table);
        let (holds, name) = match (expected, live) {
            (Expected::Name(name), _) => {
                (self.table_at(name, stamp).map(|it| it.id) == live.map(|_| id), name)
            }
            (Expected::Column(at, name), Some(table)) => {
                (table.declared_at(*at).is_none_or(|it| it.name == *name), name)
            }
            (Expected::Declared(at, name), Some(table)) => (table.declared_at(*at).is_some(), name),
            (Expected::Text(text), Some(table)) => {
                (table.view().is_some_and(|it| it.text == *text), &table.name)
            }
            (Expected::Definition(then), Some(table)) => {
                let is_same = table.declared() == then.declared()
                    && (&table.name, table.retention) == (&then.name, then.retention)
                    && table.declaration.rights == then.declaration.rights;
                (is_same, &then.name)
            }
            (_, None) => return Ok(()),
        };
        // With these kinds, a statement that is no part of a transaction is decided again.
        let kind = match expected {
            Expected::Column(..) | Expected::Declared(..) => ErrorKind::UndefinedColumn,
            _ => ErrorKind::UndefinedTable,
        };
        let message = format!("\"{name}\" was renamed, replaced or refreshed meanwhile");
        holds.then_some(()).ok_or_else(|| kind.error(message).with_hint("Run it again."))
    }
}
