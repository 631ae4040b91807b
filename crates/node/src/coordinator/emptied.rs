//! Ends the windows whose rows have all been deleted, once a write needs their room.
//!
//! Their partitions are closed before they are counted. So a write that comes later reopens one, and its window stays.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use trefoil_catalog::{Change, Fix, TableEntry, Upkeep, Window, is_current};
use trefoil_cluster::Snapshot;
use trefoil_model::{Deletion, PartitionId, Result, Stamp, TableId, TimeRange, TimeSet};

use super::write::Writer;
use crate::catalog::windows::weigh;
use crate::replica::questions::LastWrite;

/// For how long a write waits for room. The next one goes on from there.
const PATIENCE: Duration = Duration::from_secs(10);
/// Any replica is taken to have applied a write that is older than this.
const APPLIED_AFTER: Duration = Duration::from_secs(10);
const ASKED_AT_ONCE: usize = 16;

/// The windows that need not be looked at again until they are written, each with a bound on its last write.
pub(super) type Occupied = tokio::sync::Mutex<BTreeMap<PartitionId, Stamp>>;

impl Writer {
    /// Ends those of all tables, but for the `spared` times of one.
    pub(super) async fn end_emptied_windows(&self, spared: (TableId, TimeSet)) {
        let ending = async {
            let mut occupied = self.occupied.lock().await;
            let stamp = self.catalog.stamp().await?;
            let catalog = self.catalog.copy.get();
            catalog.require(Fix::KEPT_GROUPS, "ending emptied windows")?;
            let all = catalog.tables.values().flat_map(|it| it.windows.values());
            *occupied = all.filter_map(|it| Some((it.id(), *occupied.get(&it.id())?))).collect();
            for entry in catalog.tables_at(stamp).filter(|it| it.check_whole().is_ok()) {
                let may_end = |time: TimeRange| {
                    !is_current(time, catalog.time.at(stamp))
                        && (entry.id != spared.0 || spared.1.intersect(&time.into()).is_empty())
                };
                let emptied = self.seemingly_emptied(entry, may_end, stamp, &mut occupied).await;
                self.end_if_empty(entry.id, &emptied).await?;
            }
            Result::<()>::Ok(())
        };
        // Whatever has come of it, the write hears whether there is room.
        let _ = tokio::time::timeout(PATIENCE, ending).await;
    }

    async fn seemingly_emptied(
        &self,
        entry: &TableEntry,
        may_end: impl Fn(TimeRange) -> bool,
        stamp: Stamp,
        occupied: &mut BTreeMap<PartitionId, Stamp>,
    ) -> Vec<Arc<Window>> {
        let mut looks = Vec::new();
        for window in entry.windows.values().filter(|it| may_end(it.time)) {
            let bound = window.partitions.iter().map(|it| self.last_write(it.id)).max();
            if let Some(bound) = bound.filter(|it| occupied.get(&window.id()) != Some(it)) {
                looks.push(async move { (window, bound, self.seems_emptied(window, stamp).await) });
            }
        }
        let (mut looks, mut emptied) = (stream::iter(looks).buffered(ASKED_AT_ONCE), Vec::new());
        while let Some((window, bound, seems_emptied)) = looks.next().await {
            match seems_emptied {
                Some(true) => emptied.push(window.clone()),
                Some(false) if bound.plus(APPLIED_AFTER) < stamp => {
                    _ = occupied.insert(window.id(), bound)
                }
                _ => {}
            }
        }
        emptied
    }

    /// A window that has never been written is still waiting for its first rows.
    async fn seems_emptied(&self, window: &Window, stamp: Stamp) -> Option<bool> {
        let mut was_written = false;
        for partition in &window.partitions {
            let call = LastWrite(partition.id, self.threshold(partition, stamp));
            was_written |= self.ask_a_replica(partition, &call).await.ok()? > Stamp::default();
        }
        let shards = weigh(&self.leaders.peers, Some(window)).await?;
        Some(was_written && shards.iter().all(|it| it.rows == 0))
    }

    async fn end_if_empty(&self, table: TableId, windows: &[Arc<Window>]) -> Result<()> {
        if windows.is_empty() {
            return Ok(());
        }
        let closing =
            |window: &Window| Vec::from_iter(window.partitions.iter().map(|it| it.to_closing()));
        self.catalog
            .change(Change::Transitions(windows.iter().flat_map(|it| closing(it)).collect()))
            .await?;
        let stamp = self.catalog.stamp().await?;
        let (snapshot, mut closed) =
            (Snapshot { stamp, catalog: self.catalog.copy.get() }, Vec::new());
        for window in windows {
            let rows = Deletion { time: window.time, ..Deletion::default() };
            if self.count_rows(&snapshot, table, rows).await?.total() == 0 {
                closed.extend(closing(window));
            }
        }
        self.catalog.change(Change::Upkeep(Upkeep::EndWindows(table, closed))).await
    }
}
