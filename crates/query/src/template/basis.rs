//! What a cached plan rests on, which is checked each time that it is used.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use serde::{Deserialize, Serialize};
use trefoil_catalog::TableEntry;
use trefoil_cluster::{Clearance, Snapshot};
use trefoil_model::Table;
use trefoil_plan::logical::Named;
use trefoil_plan::table::{UserTable, scans_of};

/// The tables and views whose definitions decide a plan.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Basis {
    tables: Vec<Arc<Table>>,
    /// Those that its own text names, and that therefore need a grant.
    named: Vec<String>,
}

impl Basis {
    /// That of a plan, if nothing else decides it.
    pub fn of(plan: &LogicalPlan, named: Named) -> Option<Self> {
        let table = |scan| Some(UserTable::of(scan)?.entry.table.clone());
        let mut tables: Vec<_> = scans_of(plan).iter().map(table).collect::<Option<_>>()?;
        (!tables.is_empty() && !named.may_be_hidden).then_some(())?;
        tables.extend(named.views);
        tables.sort_by(|one, other| one.name.cmp(&other.name));
        tables.dedup();
        Some(Self { tables, named: named.sources.into_iter().map(|it| it.table).collect() })
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether the same plan would be made at a snapshot. Its names may mean other tables there, with other grants.
    pub fn holds_at(&self, snapshot: &Snapshot, clearance: &Clearance) -> bool {
        self.tables.iter().all(|table| {
            entry_of(table, snapshot).is_some_and(|entry| {
                !self.named.contains(&table.name)
                    || clearance.check_may_read(snapshot, entry).is_ok()
            })
        })
    }

    /// One of its tables at a snapshot, if that has the same definition there.
    pub fn entry<'a>(&self, name: &str, snapshot: &'a Snapshot) -> Option<&'a Arc<TableEntry>> {
        entry_of(self.tables.iter().find(|it| it.name == name)?, snapshot)
    }
}

fn entry_of<'a>(table: &Arc<Table>, snapshot: &'a Snapshot) -> Option<&'a Arc<TableEntry>> {
    snapshot
        .catalog
        .table_at(&table.name, snapshot.stamp)
        .filter(|entry| entry.table_as_of(snapshot.stamp) == *table)
}
