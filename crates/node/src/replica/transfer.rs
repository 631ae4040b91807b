//! Catching up by copying a peer's checkpoint.
//!
//! The peer flushes, pins its files and sends them as they are, in its own order, which costs it no
//! sorting. They are usable as soon as they are installed, and merging then rewrites them into this
//! replica's layout.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, NodeId, PartitionId, ReplicaState, Result};
use trefoil_store::Checkpoint;

use super::Replica;
use super::host::{Host, Workshop};
use crate::disk::remove_dir_if_present;
use crate::net::call::{Call, Handlers};
use crate::net::lane::Lane;
use crate::threads::blocking;

const CHUNK_BYTES: u64 = 2 << 20;
/// Files stay pinned for this long after they were last read.
const LOAN_LAPSES_AFTER: Duration = Duration::from_secs(20);
const LENDER_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Asks for a checkpoint at or above an index.
#[derive(Serialize, Deserialize)]
struct Borrow {
    partition: PartitionId,
    at_least: LogIndex,
}

impl Call for Borrow {
    /// The loan's id, and each file's name and length.
    type Reply = Result<(u64, Vec<(String, u64)>)>;
    const NAME: &'static str = "borrow-checkpoint";
    const TIMEOUT: Duration = Duration::from_secs(120);
}

/// Reads part of a borrowed file.
#[derive(Serialize, Deserialize)]
struct Fetch {
    loan: u64,
    file: usize,
    offset: u64,
}

impl Call for Fetch {
    type Reply = Result<Bytes>;
    const NAME: &'static str = "fetch-checkpoint";
    const LANE: Lane = Lane::Bulk;
}

/// The checkpoints that peers are copying from this node.
struct Lender {
    host: Arc<Host>,
    loans: Mutex<HashMap<u64, (Arc<Checkpoint>, Instant)>>,
}

pub(super) fn serve(host: &Arc<Host>, handlers: &mut Handlers) {
    let lender = Arc::new(Lender { host: host.clone(), loans: Mutex::default() });
    handlers.serve(&lender, Lender::lend);
    handlers.serve(&lender, Lender::fetch);
}

impl Lender {
    async fn lend(self: Arc<Self>, borrow: Borrow) -> Result<(u64, Vec<(String, u64)>)> {
        let replica = self.host.replica(borrow.partition).await?;
        replica.wait_until(|applied| applied.index >= borrow.at_least, LENDER_PATIENCE).await?;
        let pin = move || -> Result<_> {
            let checkpoint = replica.store.checkpoint()?;
            replica.flushes.send_replace(());
            let sized = |(name, path)| Ok((name, fs::metadata::<std::path::PathBuf>(path)?.len()));
            Ok((checkpoint.files().into_iter().map(sized).collect::<Result<_>>()?, checkpoint))
        };
        let (files, checkpoint) = self.host.workshop.flushes.run(pin).await?;
        let loan = rand::random();
        self.loans.lock().insert(loan, (Arc::new(checkpoint), Instant::now()));
        tokio::spawn(self.reclaim(loan));
        Ok((loan, files))
    }

    async fn reclaim(self: Arc<Self>, loan: u64) {
        while self.loans.lock()[&loan].1.elapsed() < LOAN_LAPSES_AFTER {
            tokio::time::sleep(LOAN_LAPSES_AFTER / 4).await;
        }
        let lapsed = self.loans.lock().remove(&loan);
        blocking(|| drop(lapsed)).await;
    }

    async fn fetch(self: Arc<Self>, Fetch { loan, file, offset }: Fetch) -> Result<Bytes> {
        let lapsed = || ErrorKind::Unavailable.error("the checkpoint is no longer on loan");
        let checkpoint = self.loans.lock().get_mut(&loan).map(|(checkpoint, last_read)| {
            *last_read = Instant::now();
            checkpoint.clone()
        });
        let checkpoint = checkpoint.ok_or_else(lapsed)?;
        blocking(move || {
            let file = File::open(&checkpoint.files().get(file).ok_or_else(lapsed)?.1)?;
            let length = file.metadata()?.len().saturating_sub(offset).min(CHUNK_BYTES);
            let mut chunk = vec![0; length as usize];
            file.read_exact_at(&mut chunk, offset)?;
            Ok(chunk.into())
        })
        .await
    }
}

impl Replica {
    /// Tries each peer once. The caller comes back for as long as the log needs a checkpoint.
    pub(super) async fn copy_checkpoint(
        self: &Arc<Self>,
        at_least: LogIndex,
        workshop: &Workshop,
    ) -> Result<()> {
        let id = self.id;
        self.progress.send_modify(|progress| progress.setback = Some(ReplicaState::Copying));
        // The leader has enough to do.
        let leader = self.group.status().borrow().leader;
        let mut peers: Vec<NodeId> = self.partition.lock().nodes().collect();
        peers.retain(|&node| node != workshop.peers.me.node);
        peers.sort_by_key(|&node| Some(node) == leader);

        let at_least = at_least.max(self.store.applied().index);
        for peer in peers {
            match self.copy_from(peer, at_least, workshop).await {
                Ok(applied) => {
                    tracing::info!(
                        "copied partition {id} from node {peer}, up to entry {}",
                        applied.index
                    );
                    self.group.restore(applied).await?;
                    self.progress.send_replace(super::Progress { applied, setback: None });
                    self.flushes.send_replace(());
                    return Ok(());
                }
                Err(error) => {
                    tracing::warn!("cannot copy partition {id} from node {peer}: {error}")
                }
            }
        }
        // The log may yet find a way without a checkpoint, if another member takes the lead.
        tokio::time::sleep(RETRY_AFTER).await;
        self.progress.send_modify(|progress| progress.setback = None);
        Ok(())
    }

    async fn copy_from(
        self: &Arc<Self>,
        peer: NodeId,
        at_least: LogIndex,
        workshop: &Workshop,
    ) -> Result<LogPosition> {
        let _turn = workshop.copies.acquire().await;
        let partition = self.id;
        let (loan, files) = workshop.peers.call(peer, &Borrow { partition, at_least }).await??;

        let staging = workshop.disk.scratch().join(format!("checkpoint-{partition}"));
        let dir = staging.clone();
        blocking(move || remove_dir_if_present(&dir).and_then(|()| fs::create_dir(&dir))).await?;
        for (file, (name, length)) in files.into_iter().enumerate() {
            if Path::new(&name).file_name() != Some(name.as_ref()) {
                return Err(ErrorKind::Corrupt.error(format!("{name:?} is not a file's name")));
            }
            let copy = Arc::new(File::create(staging.join(name))?);
            for offset in (0..length).step_by(CHUNK_BYTES as usize) {
                let chunk = workshop.peers.call(peer, &Fetch { loan, file, offset }).await??;
                let copy = copy.clone();
                blocking(move || (&*copy).write_all(&chunk)).await?;
            }
            blocking(move || copy.sync_all()).await?;
        }

        let replica = self.clone();
        blocking(move || {
            let position = replica.store.install(&staging)?;
            let _ = remove_dir_if_present(&staging);
            Ok(position)
        })
        .await
    }
}
