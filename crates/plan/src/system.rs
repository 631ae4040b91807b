//! What the planner knows of the `system` tables, which the engine computes.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use trefoil_cluster::Snapshot;
use trefoil_model::Result;

/// The names of the tables, for `pg_catalog` to list.
pub const TABLES: &[&str] = &[
    "audit",
    "clocks",
    "connections",
    "continuous_aggregates",
    "memory",
    "nodes",
    "problems",
    "queries",
    "query_totals",
    "replicas",
    "slow_queries",
    "tables",
    "trash",
    "users",
];

/// The functions that give such tables.
pub const FUNCTIONS: [&str; 2] = ["trefoil_advise", "trefoil_verify"];

/// The tables that only a node can compute. A worker asks its node for them.
pub trait SystemTables: Send + Sync {
    /// The table `system.name`.
    fn table(&self, name: &str, snapshot: Option<&Snapshot>) -> Option<Arc<dyn TableProvider>>;

    /// The table of one of the [`FUNCTIONS`].
    fn function(
        &self,
        name: &str,
        arguments: &[Expr],
        snapshot: Option<&Snapshot>,
    ) -> Result<Arc<dyn TableProvider>>;
}
