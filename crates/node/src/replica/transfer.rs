//! Replacing the store by a peer's checkpoint: to catch up, to rebuild, or to repair.
//!
//! The peer saves its memtable, pins its files and [sends](super::checkpoint_source) them as they are, in its own order,
//! which costs it no sorting. They are usable as soon as they are installed, and merging then rewrites
//! them into this replica's layout. A replica that is only behind keeps its own files wherever the two do not differ.
//!
//! Files wait in a folder for each peer, which outlives a crash of either end. Every attempt leases
//! a new checkpoint and fetches only the segments that the folder lacks. That also lets a long copy
//! catch up with its source before it is installed, by when the log may have moved far on.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trefoil_catalog::Placement;
use trefoil_log::Verdict;
use trefoil_model::{Error, ErrorKind, LogIndex, LogPosition, NodeId, ReplicaState, Result, Task};
use trefoil_resources::metrics;
use trefoil_store::{Damage, MANIFEST_NAME, Predecessor, still_to_copy};

use super::Replica;
use super::checkpoint_source::{Fetch, LEASE_LAPSES_AFTER, LeaseCheckpoint, Renew, Wanted};
use super::damage::Suspect;
use super::departure::{FormerLog, compare_with_successors};
use super::local::ReplicaContext;
use super::pace::Meter;
use crate::catalog::inventories::GetDiskSummary;
use crate::disk::remove_dir_if_present;
use crate::net::call::{Call, NoReply};
use crate::runtime::threads::blocking;

const STAGING: &str = "from-node-";
/// How long to wait for a silent peer, rather than give up on the files that it has sent.
const SOURCE_PATIENCE: Duration = Duration::from_secs(15);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// For how long a chunk whose call was lost is asked for again under the same lease. Each new round may need
/// other files, so over lossy links a copy of many files would never end if one lost call ended its round.
const CHUNK_PATIENCE: Duration = Duration::from_secs(5);
/// A round that took this long is followed by another, for what has been written meanwhile.
const LONG_ROUND: Duration = Duration::from_secs(10);
const MAX_ROUNDS: usize = 4;
/// Small files cost mostly round trips and fsyncs, so several are on their way at once.
const FILES_AT_ONCE: usize = 8;

/// What speaks against copying from a peer, the gravest first. The least is tried first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    must_start_over: bool,
    is_silent: bool,
    /// Its disk is full or hangs, so it may never flush what it is to lend.
    is_unwritable: bool,
    /// The copy would have to be sorted, which takes many times as long as sending it.
    has_another_layout: bool,
    /// Bytes cost more between zones than within one.
    shared_domains: Reverse<usize>,
    /// Its runs are of another length. They suit this layout's queries worse, and take three times as long to sort.
    has_another_grain: bool,
    /// This node's copies from it, which spreads them over both survivors.
    copies: usize,
    leads: bool,
}

/// Another replica of the partition.
#[derive(Clone, Copy)]
struct Source {
    node: NodeId,
    is_unwritable: bool,
    has_another_layout: bool,
    has_another_grain: bool,
    shared_domains: usize,
}

/// One copy, from one peer. While it exists it counts among that peer's.
struct Transfer<'a> {
    replica: &'a Arc<Replica>,
    context: &'a ReplicaContext,
    peer: NodeId,
    staging: PathBuf,
    last_heard: Mutex<Instant>,
    /// Files of many chunks come one at a time, so that a crash leaves few that are not whole.
    large_files: Semaphore,
}

impl Replica {
    /// Tries each peer in turn. The caller comes back for as long as it needs a checkpoint.
    pub(super) async fn copy_checkpoint(
        self: &Arc<Self>,
        at_least: LogIndex,
        context: &ReplicaContext,
    ) -> Result<()> {
        self.progress.send_modify(|now| _ = now.setback.get_or_insert(ReplicaState::Copying));
        let incoming = self.partition.lock().incoming;
        let incoming = incoming.filter(|it| it.placement.member == context.peers.me);
        self.copy_rank.store(incoming.map_or(0, |it| it.rank), Ordering::Relaxed);
        let installed = self.copy_from_any(at_least.max(self.store.applied().index), context).await;
        self.meter_sorting();
        let position = installed.inspect_err(|_| {
            // The log may yet find a way without a checkpoint, if another member takes the lead.
            let is_copying = |state: &mut ReplicaState| *state == ReplicaState::Copying;
            self.progress.send_modify(|now| _ = now.setback.take_if(is_copying));
        })?;
        self.group.restore(position).await?;
        self.remove_staging().await;
        self.absolve().await;
        self.flushes.send_replace(());
        Ok(())
    }

    async fn copy_from_any(
        self: &Arc<Self>,
        at_least: LogIndex,
        context: &ReplicaContext,
    ) -> Result<LogPosition> {
        // The entries that it has missed may have changed nothing but the group's members.
        let holders = Vec::from_iter(self.partition.lock().nodes());
        if let Some(position) = self.position_of_equal_peer(&context.peers, holders, at_least).await
        {
            let replica = self.clone();
            let skip =
                move || replica.store.apply(position, None).and_then(|()| replica.store.flush());
            return context.flushes.run(skip).await;
        }
        let _turn = context.copies.acquire().await;
        let mut untried = self.sources(context).await;
        let mut failures = String::new();
        while let Some(mut transfer) = Transfer::choose(self, context, &mut untried) {
            let (id, peer) = (self.id, transfer.peer);
            match transfer.persist(at_least).await {
                Ok(position) => {
                    metrics::REBUILDS.inc();
                    let index = position.index;
                    tracing::info!("copied partition {id} from node {peer}, up to entry {index}");
                    self.settle_copied_packs(context).await;
                    return Ok(position);
                }
                Err(error) if error.kind == ErrorKind::DiskFull => return Err(error),
                Err(error) => {
                    if error.kind == ErrorKind::Corrupt {
                        let _ = context.peers.call(peer, &Suspect(id)).await;
                    }
                    failures += &format!("; node {peer}: {error}");
                }
            }
        }
        Err(ErrorKind::Unavailable.error(format!("it has no peer to copy from{failures}")))
    }

    /// Fetches from each damaged peer the files that may make up for `damage`, and returns their folders.
    pub(super) async fn fetch_donors(
        self: &Arc<Self>,
        damage: &Arc<Damage>,
        context: &ReplicaContext,
    ) -> Vec<PathBuf> {
        let (mut untried, mut donors) = (self.sources(context).await, Vec::new());
        while let Some(mut transfer) = Transfer::choose(self, context, &mut untried) {
            let damage = damage.clone();
            match transfer.round(Wanted::Damaged, move |staging| damage.files_needed(staging)).await
            {
                Ok(_) => donors.push(transfer.staging.clone()),
                Err(error) => tracing::debug!("node {} lends no files: {error}", transfer.peer),
            }
        }
        donors
    }

    /// The replicas on other nodes. In a planned move, the one that is to be replaced is among them.
    async fn sources(&self, context: &ReplicaContext) -> Vec<Source> {
        let (peers, partition) = (&context.peers, self.partition.lock().clone());
        let layout = partition.placements().find(|it| it.member == peers.me).map(|it| it.layout);
        let table = peers.catalog().tables.get(&partition.table).map(|it| it.table.clone());
        let grain_of = |layout: Option<usize>| {
            let (table, layout) = table.as_ref().zip(layout)?;
            table.layouts.get(layout).map(|it| (it.grain, it.order.first() == Some(&table.time)))
        };
        let source = async |replica: &Placement| {
            let node = replica.member.node;
            let is_writable = peers.knows(replica.member)
                && !peers.is_suspect(node)
                && peers.call(node, &GetDiskSummary).await.is_ok_and(|it| it.is_writable);
            Source {
                node,
                is_unwritable: !is_writable,
                has_another_layout: Some(replica.layout) != layout,
                has_another_grain: grain_of(Some(replica.layout)) != grain_of(layout),
                shared_domains: peers.domains_shared_with(node),
            }
        };
        join_all(partition.replicas.iter().filter(|it| it.member.node != peers.me.node).map(source))
            .await
    }

    /// Removes what a copy left that turned out not to be needed.
    pub(super) async fn discard_abandoned_copies(&self) {
        if self.report().state == ReplicaState::Ready {
            self.remove_staging().await;
        }
    }

    pub(super) async fn remove_staging(&self) {
        let dir = self.store.dir().to_owned();
        blocking(move || {
            for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
                if entry.file_name().to_string_lossy().starts_with(STAGING) {
                    let _ = remove_dir_if_present(&entry.path());
                }
            }
        })
        .await;
    }

    fn staging(&self, peer: NodeId) -> PathBuf {
        self.store.dir().join(format!("{STAGING}{peer}"))
    }

    /// Starts measuring how long it takes to sort whatever is in another order.
    pub(super) fn meter_sorting(&self) {
        let foreign = self.store.stats().foreign_bytes;
        *self.meter.lock() = Meter::start(Task::Sorting, foreign, foreign);
    }
}

impl<'a> Transfer<'a> {
    /// Takes the best of the peers that are `untried`.
    fn choose(
        replica: &'a Arc<Replica>,
        context: &'a ReplicaContext,
        untried: &mut Vec<Source>,
    ) -> Option<Self> {
        let leader = replica.group.status().borrow().leader;
        let mut sources = context.sources.lock();
        let drawbacks = |source: Source| Drawbacks {
            must_start_over: !has_files(&replica.staging(source.node)),
            is_silent: context.peers.is_suspect(source.node),
            is_unwritable: source.is_unwritable,
            has_another_layout: source.has_another_layout,
            shared_domains: Reverse(source.shared_domains),
            has_another_grain: source.has_another_grain,
            copies: sources.iter().filter(|&&busy| busy == source.node).count(),
            leads: leader == Some(source.node),
        };
        let peer =
            untried.remove((0..untried.len()).min_by_key(|&at| drawbacks(untried[at]))?).node;
        sources.push(peer);
        let staging = replica.staging(peer);
        let (last_heard, large_files) = (Instant::now().into(), Semaphore::new(1));
        Some(Self { replica, context, peer, staging, last_heard, large_files })
    }

    /// Stays with the peer through a restart.
    async fn persist(&mut self, at_least: LogIndex) -> Result<LogPosition> {
        loop {
            match self.copy(at_least).await {
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && has_files(&self.staging)
                        && self.last_heard.lock().elapsed() < SOURCE_PATIENCE =>
                {
                    tokio::time::sleep(RETRY_AFTER).await
                }
                outcome => return outcome,
            }
        }
    }

    async fn copy(&mut self, at_least: LogIndex) -> Result<LogPosition> {
        let (replica, status) =
            (self.replica.clone(), self.replica.group.status().borrow().clone());
        let is_behind = !(replica.is_quarantined() || status.is_unproven || status.is_forked);
        // A repair must find out whether its donor has the same fault.
        let whole = match replica.is_quarantined() || replica.counts_for(self.context.peers.me) {
            true => Predecessor::Replaced,
            false => Predecessor::Nothing,
        };
        if is_behind && !replica.store.view().is_unwritten() {
            // A store that cannot flush may yet be replaced whole.
            let pin = move || replica.store.checkpoint();
            if let Ok(own) = self.context.installs.run(pin).await {
                match self.copy_over(Predecessor::Behind(own.into()), at_least).await {
                    Err(error) if error.kind == ErrorKind::Mismatch => {
                        tracing::info!("partition {} can keep no file: {error}", self.replica.id)
                    }
                    outcome => return outcome,
                }
            }
        }
        self.copy_over(whole, at_least).await
    }

    async fn copy_over(&mut self, own: Predecessor, at_least: LogIndex) -> Result<LogPosition> {
        let own = Arc::new(own);
        for _ in 0..MAX_ROUNDS {
            let own = own.clone();
            let needed = move |staging: &Path| still_to_copy(staging, &own);
            if self.round(Wanted::AtLeast(at_least), needed).await? < LONG_ROUND {
                break;
            }
        }
        let (replica, staging) = (self.replica.clone(), self.staging.clone());
        let disk = self.context.disk.clone();
        // A repair does not wait for the group to compare its members' logs.
        let differs = replica.is_quarantined() && {
            let (partition, folder) =
                (replica.partition.lock().clone(), replica.store.dir().to_owned());
            let ReplicaContext { peers, log, .. } = self.context;
            let own = (Some(peers.me), Some(FormerLog::Whole(log.clone())));
            let compared = compare_with_successors(peers, &partition, own, folder);
            !matches!(compared.await?.0, Verdict::Has(_))
        };
        let install = move || {
            super::set_aside::keep_unless_proven(&disk, &replica, differs)?;
            let bytes = bytes_in(&staging);
            *replica.meter.lock() = Meter::start(Task::Checking, bytes, bytes);
            let checked = |bytes| replica.meter.lock().advance(bytes);
            let position = replica.store.install_over(&own, &staging, &checked)?;
            #[cfg(all(test, target_os = "linux"))]
            if position.index < replica.group.status().borrow().committed {
                crate::simulation::check_is_no_last_copy(replica.id);
            }
            Ok(position)
        };
        self.context.installs.run(install).await
    }

    /// Fetches the manifest of a new checkpoint into the folder, and then the files that `needed` names
    /// given that. Says how long those took.
    async fn round(
        &mut self,
        wanted: Wanted,
        needed: impl FnOnce(&Path) -> Result<Vec<String>> + Send + 'static,
    ) -> Result<Duration> {
        let (peers, peer, partition) = (&self.context.peers, self.peer, self.replica.id);
        let (lease, lengths) =
            from_source(peers.call(peer, &LeaseCheckpoint { partition, wanted }).await)?;
        let length_of = |name: &str| {
            let is_plain = Path::new(name).file_name() == Some(name.as_ref());
            let length = lengths.get(name).copied().filter(|_| is_plain);
            length.ok_or_else(|| ErrorKind::Corrupt.error(format!("the loan lacks {name:?}")))
        };
        let renewing = async {
            loop {
                tokio::time::sleep(LEASE_LAPSES_AFTER / 4).await;
                let _ = peers.call(peer, &Renew(lease)).await;
            }
        };
        let fetching = async {
            let staging = self.staging.clone();
            blocking(move || fs::create_dir_all(staging)).await?;
            self.fetch(lease, MANIFEST_NAME, length_of(MANIFEST_NAME)?).await?;
            let staging = self.staging.clone();
            let missing = self.context.installs.run(move || needed(&staging)).await?;

            let left = missing.iter().map(|name| length_of(name)).sum::<Result<u64>>()?;
            let total = lengths.values().sum();
            tracing::info!(
                "fetching {left} of {total} bytes of partition {partition} from node {peer}"
            );
            *self.replica.meter.lock() = Meter::start(Task::Copying(peer), total, left);
            let started = Instant::now();
            let (this, length_of) = (&*self, &length_of);
            let fetch =
                |name: String| async move { this.fetch(lease, &name, length_of(&name)?).await };
            let fetches = futures::stream::iter(missing).map(fetch);
            fetches.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
            Ok(started.elapsed())
        };
        tokio::select! {
            took = fetching => took,
            never = renewing => never,
        }
    }

    async fn call_for_chunk(&self, fetch: &Fetch) -> Result<<Fetch as Call>::Reply, NoReply> {
        let began = Instant::now();
        loop {
            match self.context.peers.call(self.peer, fetch).await {
                Err(_) if began.elapsed() < CHUNK_PATIENCE => {
                    tokio::time::sleep(RETRY_AFTER / 5).await
                }
                reply => return reply,
            }
        }
    }

    async fn fetch(&self, lease: u64, name: &str, length: u64) -> Result<()> {
        let receiving = &self.context.receiving;
        let turn = match length > receiving.chunk_bytes() {
            true => self.large_files.acquire().await.ok(),
            false => None,
        };
        let (path, mut file, mut offset) = (Arc::new(self.staging.join(name)), None, 0);
        let last = loop {
            let bytes = (length - offset).min(receiving.chunk_bytes());
            let fetch = Fetch { lease, name: name.to_owned(), offset, bytes };
            let chunk = match bytes {
                0 => Default::default(),
                _ => from_source(self.call_for_chunk(&fetch).await)?,
            };
            let bytes = chunk.len() as u64;
            (offset, *self.last_heard.lock()) = (offset + bytes, Instant::now());
            self.replica.meter.lock().advance(bytes);
            metrics::REBUILD_COPIED.inc_by(bytes);
            receiving.take(bytes).await;
            if offset >= length {
                break chunk;
            }
            let path = path.clone();
            file = Some(blocking(move || append(file, &path, &chunk)).await?);
        };
        drop(turn);
        // What failed to sync may read back whole, and a later attempt would keep it.
        let finish = move || {
            append(file, &path, &last)?.sync_all().inspect_err(|_| _ = fs::remove_file(&*path))
        };
        Ok(blocking(finish).await?)
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let mut sources = self.context.sources.lock();
        let at = sources.iter().position(|&source| source == self.peer);
        sources.swap_remove(at.expect("it was added when it was chosen"));
    }
}

/// Writes to a file that has been begun, or else begins it.
fn append(file: Option<File>, path: &Path, bytes: &[u8]) -> io::Result<File> {
    let mut file = file.map_or_else(|| create_anew(path), Ok)?;
    file.write_all(bytes).map(|()| file)
}

/// A file that an earlier copy left may have been installed since, as a hard link, and must not be written to.
fn create_anew(path: &Path) -> io::Result<File> {
    match File::create_new(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            fs::remove_file(path).and_then(|()| File::create_new(path))
        }
        outcome => outcome,
    }
}

fn bytes_in(staging: &Path) -> u64 {
    let entries = fs::read_dir(staging).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|it| it.len()).sum()
}

/// Whether a folder holds more than a manifest.
fn has_files(staging: &Path) -> bool {
    fs::read_dir(staging).is_ok_and(|mut entries| entries.nth(1).is_some())
}

/// A source's reply. Its disk's troubles must not be taken for this one's.
fn from_source<T>(reply: Result<Result<T>, NoReply>) -> Result<T> {
    reply?.map_err(|error| match error.kind {
        ErrorKind::DiskFull => Error { kind: ErrorKind::Unavailable, ..error },
        ErrorKind::Io => Error { kind: ErrorKind::Corrupt, ..error },
        _ => error,
    })
}
