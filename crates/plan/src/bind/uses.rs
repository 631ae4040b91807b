//! Which columns of its tables a query's own text uses. A view depends on just those.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use trefoil_catalog::TableEntry;
use trefoil_cluster::Clearance;
use trefoil_model::{Error, ViewSource};

use super::Binder;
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
    /// Notes a table that the text names, and those of its columns that a user with grants on only some may not name.
    pub fn offer(&mut self, entry: &TableEntry, stored: &Stored, clearance: &Clearance) {
        let table = &entry.table;
        let shown = table.declared().into_iter().map(|it| it.0).zip(&stored.relation.columns);
        // A column of the key can also be named as it is stored.
        let key = [table.time].into_iter().chain(table.tags.iter().copied()).zip(&stored.identity);
        for (at, column) in shown.chain(key.filter(|it| !table.hides(it.0))) {
            self.offered.push((table.name.clone(), at, column.expr.clone()));
            let refusal = clearance.refusal_of_column(entry, at);
            self.forbidden.extend(refusal.map(|it| (column.expr.clone(), it)));
        }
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
