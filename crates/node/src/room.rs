//! Keeping room on this node: telling the catalog how many replicas its memory allows, warning when the
//! cluster nears that limit, and giving up the trash when the disk runs low.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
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
const NEGLIGIBLE: u64 = 16;
/// What other programs have on the disk is noted this often, and remembered for a day.
const NOTE_EVERY: Duration = Duration::from_hours(1);
const NOTES: usize = 24;

pub(crate) async fn keep_room(
    client: Arc<CatalogClient>,
    disk: Arc<Disk>,
    me: MemberId,
    Config { max_replicas, keep_free, .. }: Config,
) -> Result<()> {
    let capacity = max_replicas.unwrap_or_else(default_capacity);
    let mut warned: Option<Instant> = None;
    let mut purged = Vec::new();
    let (mut others, mut noted) = (VecDeque::new(), None::<Instant>);
    loop {
        if noted.is_none_or(|it| it.elapsed() > NOTE_EVERY) {
            noted = Some(Instant::now());
            others.extend(usual_bytes_of_others(&disk, keep_free).await);
            others.drain(..others.len().saturating_sub(NOTES));
        }
        let catalog = client.copy.get();
        let mut change = None;
        if catalog.capacities.get(&me.node) != Some(&capacity) {
            change = catalog.is_current(me).then_some(Change::SetCapacity(me.node, capacity));
        } else if let trash @ [item, ..] = &trash_on(&catalog, me)[..]
            && needs_room(
                &disk,
                keep_free,
                others.iter().copied().min().unwrap_or(0),
                trash,
                purged.clone(),
            )
            .await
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

fn wanted_free(size: u64, keep_free: Option<u64>) -> u64 {
    keep_free.unwrap_or((size / 20).clamp(WANTED_FREE_BYTES.0, WANTED_FREE_BYTES.1))
}

fn bytes_under(path: &Path) -> u64 {
    match path.symlink_metadata() {
        Ok(it) if it.is_dir() => entries_named(path, "").iter().map(|it| bytes_under(it)).sum(),
        other => other.map_or(0, |it| it.blocks() * 512),
    }
}

fn own_folders(disk: &Disk) -> [PathBuf; 4] {
    [disk.replicas(), disk.log(), disk.set_aside(), disk.scratch()]
}

/// What is taken on the disk of the `replicas`, but not by the node's `own` folders.
fn bytes_of_others(replicas: &Path, own: &[PathBuf]) -> Option<u64> {
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    let own = own.iter().flat_map(std::fs::canonicalize);
    let own = own.filter(|it| device(it) == device(replicas)).map(|it| bytes_under(&it)).sum();
    size_and_available(replicas).map(|(size, free)| size.saturating_sub(free).saturating_sub(own))
}

/// The same, unless they may just have filled it.
async fn usual_bytes_of_others(disk: &Disk, keep_free: Option<u64>) -> Option<u64> {
    let (replicas, own) = (disk.replicas(), own_folders(disk));
    blocking(move || {
        let (size, available) = size_and_available(&replicas)?;
        (available >= wanted_free(size, None).min(wanted_free(size, keep_free))).then_some(())?;
        bytes_of_others(&replicas, &own)
    })
    .await
}

/// Whether the disk wants the room of the `trash`, even though the files of the partitions that were `purged` last are gone.
/// What other programs have taken beyond the `usual` counts as free: they can give that back, but a purge is for good.
async fn needs_room(
    disk: &Disk,
    keep_free: Option<u64>,
    usual: u64,
    trash: &[TrashItem],
    purged: Vec<PartitionId>,
) -> bool {
    let (replicas, own) = (disk.replicas(), own_folders(disk));
    let trash = Vec::from_iter(trash.iter().flat_map(|it| it.partitions().map(|it| it.id)));
    blocking(move || {
        let folder = |id: &PartitionId| replicas.join(id.to_string());
        let is_low = size_and_available(&replicas).is_some_and(|(size, available)| {
            let wanted = wanted_free(size, keep_free);
            let helps = || {
                trash.iter().map(|id| bytes_under(&folder(id))).sum::<u64>() >= wanted / NEGLIGIBLE
            };
            let taken = || bytes_of_others(&replicas, &own).unwrap_or(size).saturating_sub(usual);
            wanted > size || available < wanted && helps() && available + taken() < wanted
        });
        is_low && !purged.iter().any(|id| folder(id).exists())
    })
    .await
}
