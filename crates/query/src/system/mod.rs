//! The `system` tables and `trefoil_verify()`: the cluster, described in SQL.
//!
//! They are computed when scanned, and need no majority, since that is when they are wanted most.

mod clocks;
mod computed;
mod problems;
mod queries;
mod replicas;
mod trash;
mod verify;

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{ErrorKind, Result, Stamp};

use self::computed::computed;
pub use self::problems::find_problems;
pub(crate) use self::queries::{Queries, Running};
use crate::{Cluster, Snapshot};

pub(crate) struct System {
    pub cluster: Arc<dyn Cluster>,
    pub queries: Arc<Queries>,
}

impl System {
    /// The table `system.name`.
    pub fn table(&self, name: &str, snapshot: Option<&Snapshot>) -> Option<Arc<dyn TableProvider>> {
        let (cluster, queries) = (self.cluster.clone(), self.queries.clone());
        let (catalog, tables) = self.catalog(snapshot);
        Some(match name {
            "nodes" => computed(replicas::node_columns, move || {
                replicas::nodes(cluster.clone(), catalog.clone())
            }),
            "replicas" => computed(replicas::replica_columns, move || {
                replicas::replicas(cluster.clone(), tables.clone())
            }),
            "tables" => computed(replicas::table_columns, move || {
                std::future::ready(replicas::tables(&tables, &catalog))
            }),
            "trash" => {
                computed(trash::columns, move || trash::trash(cluster.clone(), catalog.clone()))
            }
            "problems" => computed(problems::columns, move || {
                let cluster = cluster.clone();
                async move { find_problems(&*cluster).await }
            }),
            "clocks" => computed(clocks::columns, move || clocks::clocks(cluster.clone())),
            "queries" => computed(queries::columns, move || std::future::ready(queries.list())),
            _ => return None,
        })
    }

    /// The table `trefoil_verify(arguments)`.
    pub fn verify(
        &self,
        arguments: &[Expr],
        snapshot: Option<&Snapshot>,
    ) -> Result<Arc<dyn TableProvider>> {
        let (_, mut tables) = self.catalog(snapshot);
        if !arguments.is_empty() {
            let name = match arguments {
                [Expr::Literal(name, _)] => name.try_as_str().flatten(),
                _ => None,
            };
            let usage = "trefoil_verify takes the name of one table, as a literal, or nothing";
            let name = name.ok_or_else(|| ErrorKind::InvalidParameter.error(usage))?;
            tables.retain(|entry| entry.table.name == name);
            if tables.is_empty() {
                let message = format!("table \"{name}\" does not exist");
                return Err(ErrorKind::UndefinedTable.error(message));
            }
        }
        let cluster = self.cluster.clone();
        Ok(computed(verify::columns, move || verify::verify(cluster.clone(), tables.clone())))
    }

    fn catalog(&self, snapshot: Option<&Snapshot>) -> (Arc<Catalog>, Vec<Arc<TableEntry>>) {
        let (catalog, stamp) = match snapshot {
            Some(snapshot) => (snapshot.catalog.clone(), snapshot.stamp),
            None => (self.cluster.catalog(), Stamp(i64::MAX)),
        };
        let tables = catalog.tables_at(stamp).cloned().collect();
        (catalog, tables)
    }
}
