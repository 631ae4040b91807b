//! The sending end of a [transfer](super::transfer): checkpoints, pinned while a peer copies them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, LogIndex, PartitionId, Result};
use trefoil_resources::Share;
use trefoil_store::Checkpoint;

use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::runtime::threads::blocking;

/// Files stay pinned for this long after the copying peer was last heard from.
pub(super) const LEASE_LAPSES_AFTER: Duration = Duration::from_secs(20);
/// A checkpoint's packed rows take at most this part of the buffers' share. The peer takes several checkpoints at once.
const PACKED_SHARE: usize = 16;
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

/// What the disk is asked for at a time, after it has failed to read a whole chunk.
const SECTOR_BYTES: usize = 4096;

/// Asks for a checkpoint.
#[derive(Serialize, Deserialize)]
pub(super) struct LeaseCheckpoint {
    pub partition: PartitionId,
    pub wanted: Wanted,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Wanted {
    /// One of a sound store, at or above this index.
    AtLeast(LogIndex),
    /// The files of a damaged store, as far as they can be read, to [salvage](super::salvage) rows from.
    Damaged,
}

impl Call for LeaseCheckpoint {
    /// The lease's id, and the length of each file.
    type Reply = Result<(u64, HashMap<String, u64>)>;
    const NAME: &'static str = "borrow-checkpoint";
    const TIMEOUT: Duration = Duration::from_secs(120);
}

/// Reads part of a leased file: at least one byte, and at most `bytes`.
#[derive(Serialize, Deserialize)]
pub(super) struct Fetch {
    pub lease: u64,
    pub name: String,
    pub offset: u64,
    pub bytes: u64,
}

impl Call for Fetch {
    type Reply = Result<Bytes>;
    const NAME: &'static str = "fetch-checkpoint";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(120);
}

/// Keeps a lease from lapsing.
#[derive(Serialize, Deserialize)]
pub(super) struct Renew(pub u64);

impl Call for Renew {
    type Reply = ();
    const NAME: &'static str = "renew-checkpoint";
}

struct CheckpointLease {
    paths: HashMap<String, PathBuf>,
    renewed: Instant,
    is_damaged: bool,
    _pin: Checkpoint,
}

/// The checkpoints that peers are copying from this node.
struct CheckpointSource {
    local: Arc<LocalReplicas>,
    leases: Mutex<HashMap<u64, CheckpointLease>>,
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    let source = Arc::new(CheckpointSource { local: local.clone(), leases: Mutex::default() });
    handlers.serve(&source, CheckpointSource::grant_lease);
    handlers.serve(&source, CheckpointSource::fetch);
    handlers.serve(&source, |source, Renew(lease)| async move {
        source.leases.lock().entry(lease).and_modify(|lease| lease.renewed = Instant::now());
    });
}

impl CheckpointSource {
    async fn grant_lease(
        self: Arc<Self>,
        borrow: LeaseCheckpoint,
    ) -> Result<(u64, HashMap<String, u64>)> {
        let replica = self.local.replica(borrow.partition).await?;
        let is_damaged = match borrow.wanted {
            // The copying peer would wait for one that is only unavailable.
            Wanted::AtLeast(_) if replica.is_quarantined() => {
                return Err(ErrorKind::Corrupt.error("its replica is being repaired too"));
            }
            Wanted::AtLeast(index) => {
                replica.wait_until(|applied| applied.index >= index, CATCH_UP_PATIENCE).await?;
                false
            }
            Wanted::Damaged if replica.has_corrupt_files() => true,
            Wanted::Damaged => return Err(replica.unavailable("is not known to be damaged")),
        };
        let pin = move || -> Result<_> {
            let store = &replica.store;
            let most_packed = Share::Buffers.bytes() as usize / PACKED_SHARE;
            let checkpoint = if is_damaged { store.pin_files() } else { store.lend(most_packed) }?;
            replica.flushes.send_replace(());
            let sized = |(name, path)| match fs::metadata::<PathBuf>(path) {
                Err(_) if is_damaged => Ok((name, 0)),
                metadata => Ok((name, metadata?.len())),
            };
            let lengths: Result<_> = checkpoint.files().into_iter().map(sized).collect();
            Ok((lengths.inspect_err(|_| replica.suspicion.notify_one())?, checkpoint))
        };
        let (lengths, checkpoint) = self.local.context.flushes.run(pin).await?;
        let (id, paths) = (rand::random(), checkpoint.files().into_iter().collect());
        self.leases.lock().insert(
            id,
            CheckpointLease { paths, renewed: Instant::now(), is_damaged, _pin: checkpoint },
        );
        tokio::spawn(self.reclaim(id));
        Ok((id, lengths))
    }

    async fn reclaim(self: Arc<Self>, lease: u64) {
        while self.leases.lock()[&lease].renewed.elapsed() < LEASE_LAPSES_AFTER {
            tokio::time::sleep(LEASE_LAPSES_AFTER / 4).await;
        }
        let lapsed = self.leases.lock().remove(&lease);
        blocking(|| drop(lapsed)).await;
    }

    async fn fetch(self: Arc<Self>, Fetch { lease, name, offset, bytes }: Fetch) -> Result<Bytes> {
        let find =
            |lease: &CheckpointLease| Some((lease.paths.get(&name)?.clone(), lease.is_damaged));
        let found = self.leases.lock().get(&lease).and_then(find);
        let (path, is_damaged) =
            found.ok_or_else(|| ErrorKind::Unavailable.error("the file is not on loan"))?;
        let throttle = &self.local.context.sending;
        let bytes = bytes.min(throttle.chunk_bytes());
        throttle.take(bytes).await;
        blocking(move || {
            let (file, mut chunk) = (File::open(path)?, vec![0; bytes as usize]);
            match file.read_exact_at(&mut chunk, offset) {
                // A sector that cannot be read is sent as it comes, and fails its checksum there.
                Err(_) if is_damaged => {
                    let offsets = (offset..).step_by(SECTOR_BYTES);
                    for (sector, offset) in chunk.chunks_mut(SECTOR_BYTES).zip(offsets) {
                        let _ = file.read_exact_at(sector, offset);
                    }
                }
                outcome => outcome?,
            }
            Ok(chunk.into())
        })
        .await
    }
}
