//! Keeping room on this node: telling the catalog how many replicas its memory allows, warning when the
//! cluster nears that limit, and giving up the trash when the disk runs low.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trefoil_catalog::{Catalog, Change, TrashItem};
use trefoil_model::{MemberId, PartitionId, Result};
use trefoil_resources::Share;

use crate::Config;
use crate::catalog::client::CatalogClient;
use crate::disk::{Disk, entries_named, size_and_available};
use crate::runtime::threads::blocking;

const ROUND: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(600);
/// The memory that a sealed, unloaded replica takes, rounded up. `journal/replica-limit.md` has the
/// measurement.
pub(crate) const REPLICA_BYTES: u64 = 96 << 10;
/// The most replicas that a node offers by default, since some of its chores visit every one.
const MOST_REPLICAS: u64 = 65_536;
/// By default the trash is given up while less than a twentieth of the disk is free, within these bounds. The
/// lower one is above the point at which the log starts to refuse writes.
const WANTED_FREE_BYTES: (u64, u64) = (128 << 20, 16 << 30);
/// A trash that is smaller than that by over this factor is kept, since its room would hardly help.
/// Any trash is kept until the node has grown by as much.
const NEGLIGIBLE: u64 = 16;

pub(crate) async fn keep_room(
    client: Arc<CatalogClient>,
    disk: Arc<Disk>,
    me: MemberId,
    Config { max_replicas, keep_free, .. }: Config,
) -> Result<()> {
    let capacity = max_replicas.unwrap_or_else(default_capacity);
    let mut warned: Option<Instant> = None;
    let mut purged = Vec::new();
    let mut when_low = None;
    loop {
        let catalog = client.copy.get();
        let (mut change, trash) = (None, trash_on(&catalog, me));
        if catalog.capacities.get(&me.node) != Some(&capacity) {
            change = catalog.is_current(me).then_some(Change::SetCapacity(me.node, capacity));
        } else if needs_room(&disk, keep_free, &mut when_low, &trash, purged.clone()).await
            && let [item, ..] = &trash[..]
        {
            let what =
                if item.window.is_some() { "a window of table" } else { "the dropped table" };
            tracing::warn!("the disk is nearly full: purging {what} \"{}\"", item.entry.table.name);
            purged = item.partitions().map(|partition| partition.id).collect();
            change = Some(Change::Purge(vec![item.key()]));
        }
        if let Some(change) = change
            && let Err(error) = client.change(change).await
        {
            tracing::debug!("cannot tell the catalog of this node's room: {error}");
            purged.clear();
        }

        match catalog.usage().problem() {
            Some(problem) if warned.is_none_or(|warned| warned.elapsed() > WARN_EVERY) => {
                tracing::warn!("{}", problem.message);
                warned = Some(Instant::now());
            }
            _ => {}
        }
        tokio::time::sleep(ROUND).await;
    }
}

/// Replicas may fill their own share, and then half of the caches', which shrink to make room.
fn default_capacity() -> u64 {
    let caches = [Share::Tiles, Share::Indexes, Share::Dictionaries].map(Share::bytes);
    ((Share::Replicas.bytes() + caches.iter().sum::<u64>() / 2) / REPLICA_BYTES).min(MOST_REPLICAS)
}

fn trash_on(catalog: &Catalog, me: MemberId) -> Vec<TrashItem> {
    let is_here = |item: &TrashItem| item.partitions().any(|it| it.nodes().any(|n| n == me.node));
    catalog.trash().into_iter().filter(is_here).collect()
}

fn bytes_under(path: &Path) -> u64 {
    match path.symlink_metadata() {
        Ok(it) if it.is_dir() => entries_named(path, "").iter().map(|it| bytes_under(it)).sum(),
        other => other.map_or(0, |it| it.blocks() * 512),
    }
}

/// Whether the disk wants the room of the `trash`, even though the files of the partitions that were `purged` last are gone.
///
/// The trash gives way only to what the node has added to the bytes that it had when the disk ran low, `when_low`. Another
/// program can give back what it has taken, but a purge is for good.
async fn needs_room(
    disk: &Disk,
    keep_free: Option<u64>,
    when_low: &mut Option<u64>,
    trash: &[TrashItem],
    purged: Vec<PartitionId>,
) -> bool {
    let (replicas, before) = (disk.replicas(), *when_low);
    let own = [disk.replicas(), disk.log(), disk.set_aside()];
    let trash = Vec::from_iter(trash.iter().flat_map(|it| it.partitions().map(|it| it.id)));
    let found = blocking(move || {
        let (size, available) = size_and_available(&replicas)?;
        let (least, most) = WANTED_FREE_BYTES;
        let wanted = Some(keep_free.unwrap_or((size / 20).clamp(least, most)))
            .filter(|&it| available < it)?;
        let own = || own.iter().flat_map(std::fs::canonicalize).map(|it| bytes_under(&it)).sum();
        let (before, much) = (before.unwrap_or_else(own), wanted / NEGLIGIBLE);
        let folder = |id: &PartitionId| replicas.join(id.to_string());
        let helps = || trash.iter().map(|id| bytes_under(&folder(id))).sum::<u64>() >= much;
        let is_wanted = wanted > size || helps() && own() >= before + much;
        Some((before, is_wanted && !purged.iter().any(|id| folder(id).exists())))
    })
    .await;
    *when_low = found.map(|it| it.0);
    found.is_some_and(|it| it.1)
}
