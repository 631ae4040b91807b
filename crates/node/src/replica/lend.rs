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
use trefoil_store::Checkpoint;

use super::host::Host;
use crate::net::call::{Call, Handlers};
use crate::net::lane::Lane;
use crate::runtime::threads::blocking;

/// Files stay pinned for this long after the borrower was last heard from.
pub(super) const LOAN_LAPSES_AFTER: Duration = Duration::from_secs(20);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

/// What the disk is asked for at a time, after it has failed to read a whole chunk.
const SECTOR_BYTES: usize = 4096;

/// Asks for a checkpoint.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow {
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

impl Call for Borrow {
    /// The loan's id, and the length of each file.
    type Reply = Result<(u64, HashMap<String, u64>)>;
    const NAME: &'static str = "borrow-checkpoint";
    const TIMEOUT: Duration = Duration::from_secs(120);
}

/// Reads part of a borrowed file: at least one byte, and at most `bytes`.
#[derive(Serialize, Deserialize)]
pub(super) struct Fetch {
    pub loan: u64,
    pub name: String,
    pub offset: u64,
    pub bytes: u64,
}

impl Call for Fetch {
    type Reply = Result<Bytes>;
    const NAME: &'static str = "fetch-checkpoint";
    const LANE: Lane = Lane::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(120);
}

/// Keeps a loan from lapsing.
#[derive(Serialize, Deserialize)]
pub(super) struct Renew(pub u64);

impl Call for Renew {
    type Reply = ();
    const NAME: &'static str = "renew-checkpoint";
}

struct Loan {
    paths: HashMap<String, PathBuf>,
    renewed: Instant,
    is_damaged: bool,
    _pin: Checkpoint,
}

/// The checkpoints that peers are copying from this node.
struct Lender {
    host: Arc<Host>,
    loans: Mutex<HashMap<u64, Loan>>,
}

pub(super) fn serve(host: &Arc<Host>, handlers: &mut Handlers) {
    let lender = Arc::new(Lender { host: host.clone(), loans: Mutex::default() });
    handlers.serve(&lender, Lender::lend);
    handlers.serve(&lender, Lender::fetch);
    handlers.serve(&lender, |lender, Renew(loan)| async move {
        lender.loans.lock().entry(loan).and_modify(|loan| loan.renewed = Instant::now());
    });
}

impl Lender {
    async fn lend(self: Arc<Self>, borrow: Borrow) -> Result<(u64, HashMap<String, u64>)> {
        let replica = self.host.replica(borrow.partition).await?;
        let is_damaged = match borrow.wanted {
            // The borrower would wait for one that is only unavailable.
            Wanted::AtLeast(_) if replica.is_condemned() => {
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
            let checkpoint = if is_damaged { store.pin_files() } else { store.checkpoint() }?;
            replica.flushes.send_replace(());
            let sized = |(name, path)| match fs::metadata::<PathBuf>(path) {
                Err(_) if is_damaged => Ok((name, 0)),
                metadata => Ok((name, metadata?.len())),
            };
            let lengths: Result<_> = checkpoint.files().into_iter().map(sized).collect();
            Ok((lengths.inspect_err(|_| replica.suspicion.notify_one())?, checkpoint))
        };
        let (lengths, checkpoint) = self.host.workshop.flushes.run(pin).await?;
        let (id, paths) = (rand::random(), checkpoint.files().into_iter().collect());
        self.loans
            .lock()
            .insert(id, Loan { paths, renewed: Instant::now(), is_damaged, _pin: checkpoint });
        tokio::spawn(self.reclaim(id));
        Ok((id, lengths))
    }

    async fn reclaim(self: Arc<Self>, loan: u64) {
        while self.loans.lock()[&loan].renewed.elapsed() < LOAN_LAPSES_AFTER {
            tokio::time::sleep(LOAN_LAPSES_AFTER / 4).await;
        }
        let lapsed = self.loans.lock().remove(&loan);
        blocking(|| drop(lapsed)).await;
    }

    async fn fetch(self: Arc<Self>, Fetch { loan, name, offset, bytes }: Fetch) -> Result<Bytes> {
        let find = |loan: &Loan| Some((loan.paths.get(&name)?.clone(), loan.is_damaged));
        let found = self.loans.lock().get(&loan).and_then(find);
        let (path, is_damaged) =
            found.ok_or_else(|| ErrorKind::Unavailable.error("the file is not on loan"))?;
        let throttle = &self.host.workshop.sending;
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
