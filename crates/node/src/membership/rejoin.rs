//! Starting afresh on a disk that cannot be trusted.
//!
//! A disk that has gone back in time, or whose log is damaged, has forgotten votes and
//! acknowledgements that others rely on. Its member must never be heard from again. So the disk is
//! *retired*, the process starts over, and the node applies to its cluster as a new incarnation, whose
//! replicas are rebuilt like those of any new node.
//!
//! Nothing is deleted on the way. The old files stay where they are until a majority without this
//! node has admitted the new incarnation, and are then [set aside](super::former). If all
//! nodes go back in time together, they all wait for an operator.
//!
//! A disk whose epoch has been replaced goes the same way. Its node applies only to the successor, and
//! meanwhile passes the news on to its old peers.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Basis, ClusterId, FORMER_DISKS};
use trefoil_log::Log;
use trefoil_model::format::{Until15, since_15};
use trefoil_model::{Error, ErrorKind, MemberId, NodeId, Result};

use super::admit::{Join, Wanted};
use super::discovery::{Introduce, superseded_by};
use super::identity::{self, Identity};
use super::{copied, former, join, suspension};
use crate::catalog::client::{Emptied, Past};
use crate::catalog::copy::{self, CatalogCopy, HOSTED};
use crate::disk::{Disk, entries_named, exists};
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::{Config, admitted, public_folder};

const FILE: &str = "retired";
const TELL_EVERY: Duration = Duration::from_millis(500);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(500);
/// A drained node that has been silent for this long has been stopped, and has forgotten the receipts that it held.
const STOPPED_AFTER: Duration = Duration::from_secs(5);
const MOST_PEERS: usize = 16;
const STATE: [&str; 8] =
    ["identity", "disk", copied::FILE, "catalog", HOSTED, "voter", "log", "replicas"];
/// What the next incarnation takes over, unless it cannot be read.
const INHERITED: [&str; 1] = ["format"];

#[derive(Serialize, Deserialize)]
struct Retirement {
    why: String,
    next_disk_id: u128,
    /// The nodes that the old catalog knew of.
    peers: Vec<String>,
    called_as: Until15<Option<NodeId>>,
    /// The node that it has given way to, with what their cluster [drew](Identity::cluster).
    #[serde(deserialize_with = "since_15")]
    successor: Option<(ClusterId, Introduce)>,
}

/// Retires the disk if `error` is its fault. The error is then `StaleDisk`: start the node again, after
/// [`finish_retiring`].
pub(crate) fn retire_if_at_fault(disk: &Disk, error: Error) -> Error {
    if error == trefoil_catalog::disk_id_is_spent() {
        return give_up_disk_id(disk).err().unwrap_or(Error { kind: ErrorKind::Restart, ..error });
    }
    if !matches!(error.kind, ErrorKind::Corrupt | ErrorKind::StaleDisk) {
        return error;
    }
    // The process must not go on with this disk while it waits for room.
    if !matches!(disk.load::<Retirement>(FILE), Ok(Some(_))) {
        let _ = retire(disk, &error.message, None);
    }
    Error { kind: ErrorKind::StaleDisk, ..error }
}

/// Has the next process ask to join under another id.
fn give_up_disk_id(disk: &Disk) -> Result<()> {
    match disk.load(FILE)? {
        Some(old) => disk.save(FILE, &Retirement { next_disk_id: rand::random(), ..old }),
        None => disk.forget("disk"),
    }
}

/// Retires the disk that the last process found stale, unless that had room to do so itself. It waits for
/// room, since the node might run for a while before it met the same proof again.
pub fn finish_retiring(config: &Config, why: &str) -> Result<()> {
    let attempt = || {
        let disk = Disk::open(&config.data_dir)?;
        if exists(&disk.root().join(FILE))? { Ok(()) } else { retire(&disk, why, None) }
    };
    let mut has_waited = false;
    loop {
        match attempt() {
            Err(error) if error.kind == ErrorKind::DiskFull => {
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::warn!("the node waits for room to retire its disk: {error}");
                }
                std::thread::sleep(LOOK_FOR_ROOM_EVERY);
            }
            outcome => return outcome,
        }
    }
}

/// Retires a disk whose epoch has been replaced, and returns the reason for its node to start over.
pub(crate) fn give_way(disk: &Disk, founded: ClusterId, successor: Introduce) -> Error {
    let error = superseded_by(&successor.epoch);
    // If there is no room, the next process retires it.
    let _ = retire(disk, &error.message, Some((founded, successor)));
    error
}

fn retire(disk: &Disk, why: &str, successor: Option<(ClusterId, Introduce)>) -> Result<()> {
    let (why, peers, called_as) = (why.into(), saved_peers(disk), Until15::default());
    disk.save(FILE, &Retirement { why, next_disk_id: rand::random(), peers, called_as, successor })
}

/// The addresses of some nodes in the saved catalog, if that can be read.
pub(crate) fn saved_peers(disk: &Disk) -> Vec<String> {
    let catalog = CatalogCopy::load(disk).map(|copy| copy.get()).unwrap_or_default();
    // After a forced recovery, none of the old voters may be left.
    let mut nodes: Vec<_> = catalog.nodes.values().collect();
    nodes.sort_by_key(|entry| !catalog.voters.contains(&entry.member));
    nodes.iter().take(MOST_PEERS).map(|entry| entry.addresses.peer.clone()).collect()
}

/// Gives a retired disk more nodes to apply to. One from before the others joined knows of none.
pub(crate) fn add_seeds(disk: &Disk, seeds: Vec<String>) -> Result<()> {
    let retirement = disk.load::<Retirement>(FILE)?.filter(|_| !seeds.is_empty());
    let Some(mut retirement) = retirement else { return Ok(()) };
    retirement.peers.extend(seeds);
    disk.save(FILE, &retirement)
}

/// If the disk is retired, gets the node a new name and an empty disk, and says so.
pub(crate) async fn rejoin_if_retired(config: &Config, disk: &Disk) -> Result<bool> {
    let Some(Retirement { why, next_disk_id, mut peers, successor, .. }) = disk.load(FILE)? else {
        return Ok(false);
    };
    tracing::warn!(
        "this disk can neither vote nor answer ({why}), so the node asks to start afresh; \
         if it holds the best copy that is left, stop it and see `trefoil recover --help`"
    );
    let wanted = match &successor {
        Some((founded, it)) => Wanted::Successor(*founded, it.epoch.clone()),
        None if suspension::is_cloning(disk) => Wanted::Clone,
        None => {
            identity::cluster_of(disk.root()).or(config.cluster).map_or(Wanted::Any, Wanted::Named)
        }
    };
    peers.splice(..0, admitted::with_join_list(config));
    peers.extend(successor.iter().map(|(_, it)| it.address.clone()));
    let past = if suspension::is_suspended(disk)? { Past::DamagedCopy } else { Past::Nothing };
    let join = Join { applicant: join::applicant(config, next_disk_id), past, wanted };
    let tell_peers = async || {
        let Some((founded, news)) = &successor else { return };
        let tell = |peer| {
            let call = join::call_seed(peer, *founded, config.tls.as_ref(), news);
            tokio::time::timeout(Introduce::TIMEOUT, call)
        };
        let others = peers.iter().filter(|peer| **peer != config.advertise.peer);
        join_all(others.map(String::as_str).map(tell)).await;
    };
    let keep_telling = async {
        loop {
            tokio::time::sleep(TELL_EVERY).await;
            tell_peers().await;
        }
    };
    tell_peers().await;
    let (identity, catalog) = tokio::select! {
        joined = join::find_cluster(config, || peers.clone(), &join, None) => joined?,
        never = keep_telling => never,
    };

    let former = disk.root().join(format!("{}{next_disk_id:032x}", former::PREFIX));
    // Every step can be repeated, as it is after a crash, or once a full disk has room.
    fs::create_dir_all(&former)?;
    let unreadable = INHERITED.into_iter().filter(|name| disk.load::<()>(name).is_err());
    for name in STATE.into_iter().chain(suspension::FILES).chain(unreadable) {
        // After a crash in here, what is in place may be the new incarnation's, and still unused.
        if exists(&disk.root().join(name))? && !exists(&former.join(name))? {
            fs::rename(disk.root().join(name), former.join(name))?;
        }
    }
    // Saving the next file makes the old names' removal durable.
    fs::File::open(&former)?.sync_all()?;
    fs::create_dir_all(disk.replicas())?;
    identity::set_disk_id(disk, next_disk_id)?;
    identity.save(disk, &catalog)?;
    disk.forget(FILE).map(|()| true)
}

/// Whether the disk was retired while its node was drained. The catalog takes the next for a new one if
/// the node was removed.
pub(crate) fn is_retired_while_drained(disk: &Disk) -> bool {
    let look = || {
        // An old disk may know of a drain that was called off since.
        let is_old =
            |it: &Retirement| it.successor.is_some() || it.why.contains("gone back in time");
        disk.load::<Retirement>(FILE).ok()?.filter(|it| !is_old(it))?;
        let identity = disk.load::<Identity>("identity").ok()??;
        Some(CatalogCopy::load(disk).ok()?.get().nodes.get(&identity.member.node)?.draining)
    };
    look().unwrap_or(false)
}

pub(crate) fn serve(log: &Arc<Log>, handlers: &mut Handlers) {
    handlers.serve(log, |log, Emptied(member)| async move { log.note_emptied(member) });
}

/// Tells the catalog's voters that this node's earlier disks are gone, while any of those has a vote.
///
/// They were told when this node joined. But a power cut makes them forget, and may come before they
/// have saved a catalog that has this node. They would then wait for the old disk for ever.
pub(crate) async fn keep_disowning(copy: Arc<CatalogCopy>, peers: Arc<Peers>) -> Result<()> {
    loop {
        let catalog = copy.get();
        let voters = || catalog.voters.iter().chain(&catalog.leaving_voters);
        let is_former = |old: &&MemberId| {
            old.node == peers.me.node && **old != peers.me && !catalog.is_current(**old)
        };
        let news: Vec<_> = voters().filter(is_former).map(|&old| Emptied(old)).collect();
        if news.is_empty() {
            return Ok(());
        }
        for news in &news {
            join_all(voters().map(|voter| peers.call(voter.node, news))).await;
        }
        tokio::time::sleep(TELL_EVERY).await;
    }
}

/// Tells the log of each member whose node the catalog has given to another disk, or given back,
/// and of each node that has been removed, or drained and stopped.
pub(crate) async fn watch_successions(
    copy: Arc<CatalogCopy>,
    peers: Arc<Peers>,
    log: Arc<Log>,
) -> Result<()> {
    let (mut changes, mut told, mut removed) = (copy.watch(), BTreeSet::new(), BTreeSet::new());
    loop {
        let catalog = changes.borrow_and_update().clone();
        let gone: BTreeSet<_> = catalog.nodes.values().flat_map(|it| it.gone_members()).collect();
        gone.difference(&told).for_each(|&member| log.note_emptied(member));
        told.difference(&gone).for_each(|&member| log.note_returned(member));
        told = gone;
        let silent = peers.silent_for(STOPPED_AFTER);
        let is_stopped = |node| silent.contains(&node) && catalog.is_empty_handed(node);
        for member in catalog.nodes.values().filter(|it| it.draining).map(|it| it.member) {
            if !removed.contains(&member)
                && (catalog.is_removed(member.node) || is_stopped(member.node))
            {
                removed.insert(member);
                log.note_removed(member);
            }
        }
        let _ = tokio::time::timeout(STOPPED_AFTER, changes.changed()).await;
    }
}

/// Has the catalog's voters, whoever they come to be, revoke the receipts of this node's earlier stops.
pub(crate) async fn keep_revoking_receipts(copy: Arc<CatalogCopy>, log: Arc<Log>) -> Result<()> {
    let mut changes = copy.watch();
    loop {
        let voters = changes.borrow_and_update().voters.clone();
        log.revoke_receipts(voters.clone());
        drop(changes.wait_for(|catalog| catalog.voters != voters).await);
    }
}

/// Where the log keeps the mark by which it knows this disk, if there is a place for one.
///
/// The name depends on the directory's path too, so that a copy which is run elsewhere is not taken
/// for the original gone back in time. The marks of the last few disks that were at this path are kept,
/// since one of them may be [put back](super::reinstate).
pub(crate) fn mark(config: &Config, disk: &Disk, disk_id: u128) -> Result<Option<PathBuf>> {
    let Some((dir, prefix)) = marks(config)? else { return Ok(None) };
    let mark = dir.join(format!("{prefix}{disk_id:032x}"));
    match public_folder::claim(&mark) {
        Err(error) if is_taken(&mark, &error) => {
            let mark = mark.display();
            tracing::warn!("{mark} may be another account's, so this start counts as a reboot");
            return Ok(None);
        }
        outcome => outcome.map_err(|error| Error::from(error).context(mark.display()))?,
    }
    // An operator has said that the disk is old, so its mark has nothing to tell.
    if suspension::is_restored(disk)? {
        fs::write(&mark, [])?;
    }
    let mut earlier = entries_named(&dir, &prefix);
    earlier.retain(|other| *other != mark && public_folder::check_is_own(other).is_ok());
    earlier.sort_by_cached_key(|other| fs::metadata(other).and_then(|it| it.modified()).ok());
    earlier.iter().rev().skip(FORMER_DISKS).try_for_each(fs::remove_file)?;
    Ok(Some(mark))
}

/// Whether a claim has failed for another account's file, and not for a folder that is closed to this one.
fn is_taken(mark: &Path, error: &io::Error) -> bool {
    use io::ErrorKind::{AlreadyExists, PermissionDenied};
    error.kind() == AlreadyExists
        || public_folder::check_is_own(mark).is_err_and(|it| it.kind() == PermissionDenied)
}

/// Has a stopped node take its disk as it is, although it is known to be old.
///
/// This is for restoring a cluster from copies of its disks. The node then waits for the others, and
/// they begin a new epoch with the most that any of them has. What was saved later than that is lost.
/// That epoch replaces the one that they came from, unless it `is_clone`.
pub fn trust_disk(config: &Config, is_clone: bool) -> Result<()> {
    let disk = Disk::open(&config.data_dir)?;
    let Some(identity) = Identity::load(&disk)? else {
        let empty = format!("{} holds no node's data", config.data_dir.display());
        return Err(ErrorKind::InvalidParameter.error(empty));
    };
    if is_clone {
        mend(&disk, identity.member)?;
    }
    suspension::suspend(&disk, if is_clone { Basis::Clone } else { Basis::Copies })?;
    disk.save("identity", &Identity { named: config.cluster, ..identity })?;
    disk.forget(FILE)
}

/// Replaces a damaged id or catalog, so that a disk which was kept for that damage can be read.
fn mend(disk: &Disk, member: MemberId) -> Result<()> {
    let is_damaged = |name| {
        crate::disk::version_in(disk.root(), name).is_err_and(|it| it.kind == ErrorKind::Corrupt)
    };
    if is_damaged("catalog") {
        let lost =
            || ErrorKind::Corrupt.error("its `catalog` is damaged, and it has no other copy");
        copy::save(disk, &disk.load(HOSTED)?.ok_or_else(lost)?)?;
        tracing::warn!("its `catalog` is damaged, so an earlier copy is used");
    }
    if is_damaged("disk") {
        let listed = CatalogCopy::load(disk)?.get().nodes.get(&member.node).map(|it| it.disk);
        identity::set_disk_id(disk, listed.filter(|&id| id != 0).unwrap_or_else(rand::random))?;
    }
    Ok(())
}

/// The directory of marks, and how the names of this data directory's marks begin.
fn marks(config: &Config) -> Result<Option<(PathBuf, String)>> {
    let dir = match &config.mark_dir {
        Some(dir) => fs::create_dir_all(dir).map(|()| dir.clone())?,
        None => PathBuf::from("/dev/shm"),
    };
    let path = fs::canonicalize(&config.data_dir)?;
    let prefix = format!("trefoil-{:08x}-", crc32fast::hash(path.as_os_str().as_encoded_bytes()));
    Ok(exists(&dir)?.then_some((dir, prefix)))
}
