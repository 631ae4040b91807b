//! The `system` tables, `trefoil_verify()` and `trefoil_advise()`: the cluster, described in SQL.
//!
//! They are computed when scanned, and those about the cluster need no majority, since that is when they are wanted most.

mod advise;
mod aggregates;
mod cancel;
mod clocks;
mod computed;
mod connections;
mod monitoring;
mod problems;
mod queries;
mod replicas;
mod trash;
mod users;
mod verify;

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_cluster::{
    Clearance, Cluster, MonitorRequest, Selection, Settings, Snapshot, find_problems, require,
};
use trefoil_model::{Client, FIRST_USER, Result, Role, Stamp, UserId};
use trefoil_plan::system::SystemTables;
use trefoil_scan::route::Dispatcher;

use self::computed::{Describe, computed, fallible, guarded};
pub use self::connections::{ConnectionState, Connections, ListedConnection};
pub use self::queries::Queries;
pub use self::queries::Running;
pub(crate) use self::queries::cancel_query;
use crate::monitor::rows_of_all;

/// The columns about what a query has read. They would tell whether a hidden row meets its conditions.
const WORK: &str = "layouts blocks bytes_read requests replica_cpu_ms slowest_node slowest_node_ms";

pub(crate) struct System {
    pub cluster: Arc<dyn Cluster>,
    pub queries: Arc<Queries>,
    pub dispatcher: Arc<Dispatcher>,
    pub audit: Arc<trefoil_cluster::Audit>,
    /// Who is reading. Only admins see the audit log and the queries of others.
    pub viewer: Option<Arc<Client>>,
    /// It learns nothing of the rows that this keeps from it.
    pub clearance: Clearance,
}

impl System {
    /// The tables as the client of these settings may see them.
    pub fn seen_by(&self, settings: &Settings) -> Self {
        let (cluster, queries) = (self.cluster.clone(), self.queries.clone());
        let (viewer, clearance) = (settings.client.clone(), settings.clearance.clone());
        Self {
            cluster,
            queries,
            dispatcher: self.dispatcher.clone(),
            audit: self.audit.clone(),
            viewer,
            clearance,
        }
    }

    /// A check that the viewer is an admin at the moment when it is made.
    fn admins_only(&self) -> impl Fn() -> Result<()> + Send + Sync + use<> {
        let (cluster, viewer) = (self.cluster.clone(), self.viewer.clone());
        move || viewer.iter().try_for_each(|it| require(&cluster.catalog(), it, Some(Role::Admin)))
    }

    /// The same for reading `what`, with a refusal on record.
    fn guard(&self, what: &'static str) -> impl Fn() -> Result<()> + Send + Sync + use<> {
        let (check, audit, viewer) = (self.admins_only(), self.audit.clone(), self.viewer.clone());
        move || {
            check().inspect_err(|error| {
                viewer.iter().for_each(|it| audit.denied(it, &format!("read {what}"), error));
            })
        }
    }

    /// A check that the viewer may read every row, for a table that describes the whole cluster.
    fn unrestricted_only(&self, name: &str) -> impl Fn() -> Result<()> + Send + Sync + use<> {
        let (clearance, what) = (self.clearance.clone(), format!("system.{name}"));
        move || clearance.check_covers_all(&what, what == "system.trash")
    }

    /// A table about users and what they do. A node that is cut off cannot know who has been dropped, so for any
    /// viewer who can be, it first takes a stamp, and with it the catalog.
    fn personal<Row: 'static, Rows>(
        &self,
        describe: Describe<Row>,
        check: impl Fn() -> Result<()> + Send + Sync + 'static,
        compute: impl Fn() -> Rows + Send + Sync + 'static,
    ) -> Arc<dyn TableProvider>
    where
        Rows: Future<Output = Vec<Row>> + Send + 'static,
    {
        let viewer = self.viewer.clone().filter(|it| it.user != FIRST_USER);
        let parts = Arc::new((self.cluster.clone(), viewer, check, compute));
        let rows = move || {
            let parts = parts.clone();
            async move {
                let (cluster, viewer, check, compute) = &*parts;
                if let Some(viewer) = viewer {
                    require(&cluster.snapshot(None).await?.catalog, viewer, None)?;
                }
                check()?;
                Ok(compute().await)
            }
        };
        fallible(describe, || Ok(()), rows)
    }

    /// Gives the one user whose queries the viewer may see at that moment, unless it may see everybody's.
    fn only_own(&self) -> impl Fn() -> Option<UserId> + Send + Sync + use<> {
        let (is_admin, viewer) = (self.admins_only(), self.viewer.clone());
        move || viewer.as_ref().filter(|_| is_admin().is_err()).map(|it| it.user_id)
    }
}

impl SystemTables for System {
    fn table(&self, name: &str, snapshot: Option<&Snapshot>) -> Option<Arc<dyn TableProvider>> {
        let (cluster, queries) = (self.cluster.clone(), self.queries.clone());
        let ((catalog, tables), only) = (self.catalog(snapshot), self.only_own());
        let of_all = self.unrestricted_only(name);
        macro_rules! of_queries {
            ($columns:path) => {
                if of_all().is_ok() { $columns } else { |it| it.all_but(WORK, $columns) }
            };
        }
        Some(match name {
            "nodes" => {
                let dispatcher = self.dispatcher.clone();
                guarded(replicas::node_columns, of_all, move || {
                    replicas::nodes(cluster.clone(), dispatcher.clone(), catalog.clone())
                })
            }
            "replicas" => {
                let trash = if of_all().is_ok() { catalog.trash() } else { Vec::new() };
                computed(replicas::replica_columns, move || {
                    replicas::replicas(cluster.clone(), tables.clone(), trash.clone())
                })
            }
            "tables" => computed(replicas::table_columns, move || {
                std::future::ready(replicas::tables(&tables, &catalog))
            }),
            "continuous_aggregates" => computed(aggregates::columns, move || {
                std::future::ready(aggregates::buckets(&tables))
            }),
            "trash" => guarded(trash::columns, of_all, move || {
                trash::trash(cluster.clone(), catalog.clone())
            }),
            "problems" => guarded(problems::columns, of_all, move || {
                let cluster = cluster.clone();
                async move { find_problems(&*cluster).await }
            }),
            "clocks" => guarded(clocks::columns, of_all, move || clocks::clocks(cluster.clone())),
            "queries" => self.personal(
                of_queries!(queries::columns),
                || Ok(()),
                move || queries::list(queries.clone(), cluster.clone(), only()),
            ),
            "connections" => self.personal(
                connections::columns,
                || Ok(()),
                move || {
                    let wanted = Selection::new(&*cluster, only());
                    connections::list(cluster.clone(), wanted)
                },
            ),
            "query_totals" => self.personal(
                of_queries!(monitoring::totals_columns),
                || Ok(()),
                move || {
                    rows_of_all(
                        cluster.clone(),
                        MonitorRequest::Totals(Selection::new(&*cluster, only())),
                    )
                },
            ),
            "slow_queries" => self.personal(
                of_queries!(monitoring::slow_columns),
                || Ok(()),
                move || {
                    rows_of_all(
                        cluster.clone(),
                        MonitorRequest::Slow(Selection::new(&*cluster, only())),
                    )
                },
            ),
            "memory" => guarded(monitoring::memory_columns, of_all, move || {
                rows_of_all(cluster.clone(), MonitorRequest::Memory)
            }),
            "users" => self.personal(users::user_columns, of_all, move || {
                std::future::ready(users::users(&cluster.catalog()))
            }),
            "audit" => self.personal(users::event_columns, self.guard("system.audit"), move || {
                std::future::ready(users::events(&cluster.catalog()))
            }),
            _ => return None,
        })
    }

    fn function(
        &self,
        name: &str,
        arguments: &[Expr],
        snapshot: Option<&Snapshot>,
    ) -> Result<Arc<dyn TableProvider>> {
        if name == "trefoil_advise" {
            let (entry, dispatcher) =
                (advise::select(self.catalog(snapshot).1, arguments)?, self.dispatcher.clone());
            // It shows what others ask, and has nodes sort rows.
            return Ok(fallible(advise::columns, self.guard("trefoil_advise()"), move || {
                let (table, advice) =
                    (entry.table.clone(), dispatcher.clone().advise(entry.clone()));
                async move { Ok(vec![(table, advice.await?)]) }
            }));
        }
        let tables = verify::select(self.catalog(snapshot).1, arguments)?;
        let cluster = self.cluster.clone();
        // It has every replica read all its files.
        Ok(guarded(verify::columns, self.guard("trefoil_verify()"), move || {
            verify::verify(cluster.clone(), tables.clone())
        }))
    }
}

impl System {
    fn catalog(&self, snapshot: Option<&Snapshot>) -> (Arc<Catalog>, Vec<Arc<TableEntry>>) {
        let (catalog, stamp) = match snapshot {
            Some(snapshot) => (snapshot.catalog.clone(), snapshot.stamp),
            None => (self.cluster.catalog(), Stamp(i64::MAX)),
        };
        let is_listed =
            |it: &&Arc<TableEntry>| it.table.view().is_none() && self.clearance.covers(it, stamp);
        let tables = catalog.tables_at(stamp).filter(is_listed).cloned().collect();
        (catalog, tables)
    }
}
