//! An operator who keeps changing one option of a table, each time to a higher number.
//!
//! Once an order has succeeded, no earlier one may take effect: not a copy of one that succeeded, and not
//! one that the operator gave up on.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trefoil_catalog::Change;
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::TableChanges;

use super::clients::{Clients, table};
use super::machine::RunningNode;
use super::weather::{any, ms, up_to};
use super::world::World;

const TABLE: &str = "ordered";

#[derive(Clone, Copy)]
pub struct Orders {
    world: &'static World,
    clients: Clients,
    /// The number of the last order that succeeded.
    carried_out: &'static AtomicU64,
}

impl Orders {
    pub fn start(world: &'static World, clients: Clients, tasks: &mut JoinSet<()>) -> Self {
        let orders = Self { world, clients, carried_out: Box::leak(Box::default()) };
        tasks.spawn(async move {
            for number in 1.. {
                let _ = timeout(ms(any(&[100, 2000])), orders.give(number)).await;
                sleep(up_to(ms(400))).await;
            }
        });
        orders
    }

    async fn give(self, number: u64) -> Option<()> {
        let give = |node: Arc<RunningNode>| async move {
            let Snapshot { stamp, catalog } = self.checked_snapshot(&node).await?;
            let Some(entry) = catalog.table_at(TABLE, stamp) else {
                return node.cluster.create_table(table(TABLE)).await.ok();
            };
            let trash_retention = Some(Some(Duration::from_secs(number)));
            let changes = TableChanges { trash_retention, ..TableChanges::default() };
            node.cluster.change(Change::AlterTable(entry.id, changes)).await.ok()?;
            self.carried_out.fetch_max(number, Relaxed);
            self.world.checker.count("orders carried out", 1);
            Some(())
        };
        self.clients.on(self.world.any_machine().id, give).await
    }

    pub async fn check(self) -> Option<()> {
        let look = |node: Arc<RunningNode>| async move { self.checked_snapshot(&node).await };
        self.clients.on(self.world.any_machine().id, look).await.map(drop)
    }

    async fn checked_snapshot(self, node: &RunningNode) -> Option<Snapshot> {
        let carried_out = self.carried_out.load(Relaxed);
        let snapshot = node.cluster.snapshot(None).await.ok()?;
        let entry = snapshot.catalog.table_at(TABLE, snapshot.stamp);
        let in_force = entry.and_then(|it| it.table.trash_retention).map_or(0, |it| it.as_secs());
        assert!(in_force >= carried_out, "order {in_force} has undone order {carried_out}");
        Some(snapshot)
    }
}
