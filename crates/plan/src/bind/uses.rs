//! Which columns of its tables a query's own text uses. A view depends on just those.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use trefoil_catalog::TableEntry;
use trefoil_cluster::Clearance;
use trefoil_model::{Error, Table, ViewSource};

use super::Binder;
use super::scope::Named;
use super::stored::Stored;

#[derive(Default)]
pub(super) struct Uses {
    /// Each column of each table that the text names: the table, the position there, and the plan's column.
    offered: Vec<(String, usize, Expr)>,
    named: RefCell<HashSet<Column>>,
    /// Those that its user may not read, each with the error for naming it.
    forbidden: Vec<(Expr, Error)>,
}

impl Uses {
    pub fn offer(&mut self, table: &Table, columns: &[Named]) {
        let each = table.declared().into_iter().zip(columns);
        self.offered.extend(each.map(|((at, _), it)| (table.name.clone(), at, it.expr.clone())));
    }

    /// Notes the columns of a table that a user with grants on only some may not name, also by their stored names.
    pub fn forbid(&mut self, entry: &TableEntry, stored: &Stored, clearance: &Clearance) {
        if clearance.covers(entry) {
            return;
        }
        let table = &entry.table;
        let shown = table.declared().into_iter().map(|it| it.0).zip(&stored.relation.columns);
        let key = [table.time].into_iter().chain(table.tags.iter().copied()).zip(&stored.identity);
        self.forbidden.extend(shown.chain(key).filter_map(|(at, column)| {
            Some((column.expr.clone(), clearance.refusal_of_column(entry, at)?))
        }));
    }

    /// Fails if the text has named one of those.
    pub fn check_allowed(&self) -> Result<(), Error> {
        let named = self.named.borrow();
        let is_named = |expr: &Expr| expr.column_refs().into_iter().any(|it| named.contains(it));
        self.forbidden.iter().find(|it| is_named(&it.0)).map_or(Ok(()), |it| Err(it.1.clone()))
    }

    pub fn note_in(&self, sources: &mut [ViewSource]) {
        let named = self.named.borrow();
        let is_named = |expr: &Expr| expr.column_refs().into_iter().any(|it| named.contains(it));
        for source in sources {
            let used = self.offered.iter().filter(|it| it.0 == source.table && is_named(&it.2));
            source.used = Vec::from_iter(BTreeSet::from_iter(used.map(|it| it.1)));
        }
    }
}

impl Binder<'_> {
    /// Notes what a name, a `*` or a `USING` has stood for.
    pub(super) fn note_use(&self, meant: &Expr) {
        if !self.views.is_empty() {
            return;
        }
        let _ = meant.apply(|it| {
            if let Expr::Column(column) | Expr::OuterReferenceColumn(_, column) = it {
                self.uses.named.borrow_mut().insert(column.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
    }
}
