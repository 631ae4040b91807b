//! Materialized views that were filled before format 17, which has no record of the tables that their rows came from.
//!
//! A view that one of them reads may have had any other query then. So its rows may be those of any older table.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_catalog::{Redefinition, TableEntry};
use trefoil_cluster::Snapshot;
use trefoil_model::{Edit, RightsEdit, TableId};

/// The changes that leave such views to admins, as a table that they no longer lead to gets row security.
pub(super) fn locks_for(
    table: TableId,
    Snapshot { stamp, catalog }: &Snapshot,
) -> Vec<Redefinition> {
    let may_escape = |view: &&Arc<TableEntry>| {
        let (mut next, mut reached, mut reads_a_view) = (vec![*view], BTreeSet::new(), false);
        while let Some(entry) = next.pop() {
            reads_a_view |= entry.table.view().is_some();
            let query = entry.table.query();
            if reached.insert(entry.id) {
                let sources = query.into_iter().flat_map(|it| &it.sources);
                next.extend(sources.filter_map(|it| catalog.table_at(&it.table, *stamp)));
            }
        }
        reads_a_view && !reached.contains(&table)
    };
    let untraced = catalog.tables_at(*stamp).filter(|it| {
        it.id > table
            && it.lineage.upgraded.is_some()
            && it.table.materialized().is_some_and(|it| it.is_populated)
    });
    let lock = Edit::Rights(RightsEdit::RowSecurity(true));
    untraced.filter(may_escape).map(|it| Redefinition::Edit(it.id, lock.clone())).collect()
}
