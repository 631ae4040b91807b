//! Finds out whether rows of an earlier snapshot were gone by a later one.

use std::sync::Arc;

use futures::future::select_ok;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use trefoil_catalog::{Partition, table_was_dropped};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Filter, Result, Stamp, TableId};

use crate::cluster::ClusterHandle;
use crate::replica::delete::FindLosses;

const ASKED_AT_ONCE: usize = 16;

impl ClusterHandle {
    pub(crate) async fn find_losses(
        &self,
        table: TableId,
        filter: &Filter,
        stamps: [Stamp; 2],
    ) -> Result<bool> {
        let Snapshot { stamp: now, catalog } = self.snapshot(None).await?;
        let entry = catalog.tables.get(&table).ok_or_else(table_was_dropped)?;
        let [before, after] = stamps.map(|it| entry.as_of(it));
        let filter = &Filter { time: filter.time, tags: filter.tags.clone(), ..Filter::default() };
        let mut partitions = before.partitions_matching(filter);
        if entry.name_at(stamps[1]).is_none()
            || before.table.declared().iter().any(|(at, _)| after.table.hides(*at))
            || partitions.iter().any(|it| !after.windows.contains_key(&it.time.first))
        {
            return Ok(true);
        }
        partitions.retain(|it| self.last_write(&[it.id], now) > stamps[0]);
        let thresholds = self.thresholds(&partitions, now);
        let ask = |(partition, threshold): (Arc<Partition>, _)| async move {
            let call =
                FindLosses { partition: partition.id, filter: filter.clone(), stamps, threshold };
            let reply = |node| self.leaders.peers.call(node, &call).map(|it| it?).boxed();
            select_ok(partition.nodes().map(reply)).await.map(|(has_lost, _)| has_lost)
        };
        let replies = Vec::from_iter(partitions.into_iter().zip(thresholds).map(ask));
        stream::iter(replies).buffer_unordered(ASKED_AT_ONCE).try_any(std::future::ready).await
    }
}
