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
use crate::threads::blocking;

/// Files stay pinned for this long after the borrower was last heard from.
pub(super) const LOAN_LAPSES_AFTER: Duration = Duration::from_secs(20);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);

/// Asks for a checkpoint at or above an index.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow {
    pub partition: PartitionId,
    pub at_least: LogIndex,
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
        replica.wait_until(|applied| applied.index >= borrow.at_least, CATCH_UP_PATIENCE).await?;
        let pin = move || -> Result<_> {
            let checkpoint = replica.store.checkpoint()?;
            replica.flushes.send_replace(());
            let sized = |(name, path)| Ok((name, fs::metadata::<PathBuf>(path)?.len()));
            let lengths: Result<_> = checkpoint.files().into_iter().map(sized).collect();
            Ok((lengths.inspect_err(|_| replica.suspicion.notify_one())?, checkpoint))
        };
        let (lengths, checkpoint) = self.host.workshop.flushes.run(pin).await?;
        let (id, paths) = (rand::random(), checkpoint.files().into_iter().collect());
        self.loans.lock().insert(id, Loan { paths, renewed: Instant::now(), _pin: checkpoint });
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
        let path = self.loans.lock().get(&loan).and_then(|loan| loan.paths.get(&name).cloned());
        let path = path.ok_or_else(|| ErrorKind::Unavailable.error("the file is not on loan"))?;
        let throttle = &self.host.workshop.sending;
        let bytes = bytes.min(throttle.chunk_bytes());
        throttle.take(bytes).await;
        blocking(move || {
            let mut chunk = vec![0; bytes as usize];
            File::open(path)?.read_exact_at(&mut chunk, offset)?;
            Ok(chunk.into())
        })
        .await
    }
}
