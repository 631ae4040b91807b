//! What a node's earlier disks held, in folders named `former-*`, and when that may be deleted.
//!
//! A disk that is [retired](super::rejoin) may hold the only copy of some rows. It is deleted only where the
//! cluster is known to have all that it held: in the same cluster, with no forced recovery since, if it
//! was no sole voter, and once a majority of each group has replaced its replica. Any other folder is *kept*: `status` names it
//! until an operator takes it away.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use trefoil_catalog::{Catalog, Partition};
use trefoil_log::{Lane, Log, Options, Remains, SET_ASIDE, Transport, Verdict};
use trefoil_model::{Error, ErrorKind, LogIndex, MemberId, NodeId, PartitionId, Result, Severity};

use super::identity::Identity;
use crate::catalog::copy::{CatalogCopy, HOSTED};
use crate::disk::{Disk, entries_named, remove_dir_if_present};
use crate::net::peers::Peers;
use crate::notices::Notices;
use crate::replica::departure::{FormerLog, compare_with_successors};
use crate::replica::set_aside::paths_in;
use crate::runtime::threads::blocking;

pub(crate) const PREFIX: &str = "former-";
/// In a folder that is kept, with the reason. The reason may cease to show, as the catalog goes on.
const KEPT: &str = "kept";
/// How often a node looks whether an operator has taken a kept folder away.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What an earlier disk says about itself, as far as that can be read.
struct Origin {
    identity: Option<Identity>,
    catalog: Option<Catalog>,
}

impl Origin {
    /// Whether a partition has yet to replace the disk's replica. The node may have had another number then.
    fn is_needed_by(&self, partition: &Partition, now: &Catalog) -> bool {
        partition.replicas.iter().any(|replica| match self.identity {
            Some(identity) => replica.member == identity.member,
            None => !now.is_current(replica.member),
        })
    }

    /// Why a cluster with this catalog may lack something that the disk held, if it may.
    fn doubt(&self, own: Option<Identity>, now: &Catalog) -> Option<&'static str> {
        if self.identity.zip(own).is_some_and(|(old, own)| old.cluster != own.cluster) {
            return Some("it is from another cluster");
        }
        // A disk that was named as lost may have saved the catalog that says so, before it gave way.
        let has_place =
            |then: &&Catalog| self.identity.is_some_and(|it| then.is_current(it.member));
        let recovered = self.catalog.as_ref().filter(has_place).map(|then| then.recovered);
        if recovered.unwrap_or_default() != now.recovered {
            return Some("the cluster was recovered without it");
        }
        // A recovery is noted before the disks that were named are written off, so one may have saved only that.
        let was_named = self.identity.zip(self.catalog.as_ref()).is_some_and(|(it, then)| {
            let entries = then.nodes.get(&it.member.node).zip(now.nodes.get(&it.member.node));
            entries.is_some_and(|(then, now)| !now.remembers(then.disk))
        });
        if was_named {
            return Some("the cluster has written it off");
        }
        let is_ahead = |then: &Catalog| then.epoch != now.epoch || then.version > now.version;
        if self.catalog.as_ref().is_some_and(is_ahead) {
            return Some("it is ahead of the cluster");
        }
        if self.catalog.as_ref().is_some_and(|then| then.has_forked_from(now)) {
            return Some("its catalog has changes that the cluster has lost");
        }
        // A copy from before the others joined may have run, and saved writes that no peer has seen.
        let was_alone = |then: &Catalog| {
            let is_own = |member: MemberId| self.identity.is_some_and(|it| it.member == member);
            let is_sole = |it: &Arc<Partition>| it.replicas.iter().all(|one| is_own(one.member));
            then.voters.iter().copied().all(is_own) || then.partitions().any(is_sole)
        };
        self.catalog.as_ref().is_some_and(was_alone).then_some("it could save writes by itself")
    }
}

/// Moves replicas that a forced recovery has no use for to a folder of their own, with copies of all else
/// that is needed to read them. Nothing may be running, and it can be repeated.
///
/// No clone would show a table that was still being filled, so the entries of those that the catalog lacks are kept as tails too.
pub(crate) fn set_aside(
    (disk, log): (&Disk, &Log),
    epoch: u64,
    replicas: &[PartitionId],
    is_unlisted: impl Fn(&PartitionId) -> bool,
) -> Result<()> {
    if replicas.is_empty() {
        return Ok(());
    }
    let dir = disk.root().join(format!("{PREFIX}{epoch:016x}"));
    let sync = |path: &Path| fs::File::open(path)?.sync_all();
    let copy = |from: &Path, to: PathBuf| fs::copy(from, &to).and_then(|_| sync(&to));
    let draft = dir.join("log.new");
    let copy_the_rest = || {
        for name in ["identity", "disk", "catalog", HOSTED, "voter"] {
            if disk.root().join(name).try_exists()? {
                copy(&disk.root().join(name), dir.join(name))?;
            }
        }
        fs::create_dir_all(&draft)?;
        for file in fs::read_dir(disk.log())? {
            let file = file?;
            if file.file_type()?.is_file() {
                copy(&file.path(), draft.join(file.file_name()))?;
            }
        }
        sync(&draft).and_then(|()| fs::rename(&draft, dir.join("log")))
    };
    fs::create_dir_all(dir.join("replicas"))?;
    if !dir.join("log").try_exists()? {
        copy_the_rest().map_err(|error| Error::from(error).context(dir.display()))?;
    }
    for id in replicas.iter().copied().filter(is_unlisted) {
        log.keep_tail(id, LogIndex(0), &dir.join(SET_ASIDE))?;
    }
    for name in replicas.iter().map(PartitionId::to_string) {
        fs::rename(disk.replicas().join(&name), dir.join("replicas").join(&name))?;
    }
    Ok([&dir.join("replicas"), &dir, disk.root()].into_iter().try_for_each(sync)?)
}

/// Deletes what earlier incarnations left as the cluster ceases to need it, and reports what is kept.
pub(crate) async fn look_after(
    disk: Arc<Disk>,
    copy: Arc<CatalogCopy>,
    peers: Arc<Peers>,
    notices: Arc<Notices>,
) -> Result<()> {
    let mut folders = entries_named(disk.root(), PREFIX);
    folders.retain(|dir| is_named_by_a_node(dir));
    let each = |dir| look_after_one(dir, disk.clone(), &copy, &peers, &notices);
    futures::future::join_all(folders.into_iter().map(each)).await;
    Ok(())
}

/// Whether a folder has the id of a disk or of an epoch in its name. Any other is somebody else's.
fn is_named_by_a_node(dir: &Path) -> bool {
    let id = dir.file_name().and_then(|name| name.to_str()?.strip_prefix(PREFIX));
    id.is_some_and(|id| matches!(id.len(), 16 | 32) && id.bytes().all(|it| it.is_ascii_hexdigit()))
}

async fn look_after_one(
    dir: PathBuf,
    disk: Arc<Disk>,
    copy: &CatalogCopy,
    peers: &Arc<Peers>,
    notices: &Notices,
) {
    let Some(why) = discard_unless_in_doubt(&dir, disk, copy, peers).await else { return };
    let (node, place) = (peers.me.node, dir.display().to_string());
    let message = format!(
        "node {node} keeps {place}, which may hold rows that the cluster lacks, since {why}; \
         see docs/recovery.md for how to read them, and delete the folder to free its room"
    );
    tracing::warn!("{message}");
    notices.post(&place, Severity::Warning.problem("kept_disk", message));
    let is_gone = |dir: PathBuf| blocking(move || matches!(dir.try_exists(), Ok(false)));
    while !is_gone(dir.clone()).await {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    notices.withdraw(&place);
}

/// Returns the reason if the folder is kept.
///
/// Each old replica goes as soon as it has been replaced. If all waited for the last, a disk that was
/// over half full would never have room for it.
async fn discard_unless_in_doubt(
    dir: &Path,
    disk: Arc<Disk>,
    copy: &CatalogCopy,
    peers: &Arc<Peers>,
) -> Option<String> {
    let folder = dir.file_name()?.to_string_lossy().into_owned();
    let note = format!("{folder}/{KEPT}");
    let read = {
        let (disk, note) = (disk.clone(), note.clone());
        move || -> Result<_> {
            let identity = load_unless_damaged(&disk, &format!("{folder}/identity"))?;
            let catalog = load_unless_damaged(&disk, &format!("{folder}/catalog"))?;
            Ok((Origin { identity, catalog }, disk.load("identity")?, disk.load(&note)?))
        }
    };
    // That reason is not noted, so the next start looks again.
    let (origin, own, kept): (_, _, Option<String>) = match blocking(read).await {
        Ok(found) => found,
        Err(error) => return Some(format!("it cannot tell where that is from ({error})")),
    };
    if kept.is_some() {
        return kept;
    }

    let why = discard_what_is_replaced(dir, (&origin, own), copy, peers).await?;
    if let Err(error) = blocking(move || disk.save(&note, &why)).await {
        tracing::warn!("cannot note why an earlier disk is kept: {error}");
    }
    Some(why.into())
}

/// Goes on until the folder is gone, or there is a reason to keep what is left of it.
async fn discard_what_is_replaced(
    dir: &Path,
    (origin, own): (&Origin, Option<Identity>),
    copy: &CatalogCopy,
    peers: &Arc<Peers>,
) -> Option<&'static str> {
    let (mut settled, mut unopened, mut log) = (copy.settled(), origin.identity, None);
    loop {
        let catalog = settled.borrow_and_update().clone();
        if let Some(now) = catalog {
            if let Some(why) = origin.doubt(own, &now) {
                return Some(why);
            }
            if let Some(identity) = unopened.take() {
                let dir = dir.to_owned();
                log = blocking(move || open_log(&dir, identity)).await;
            }
            match sweep(dir, origin, &mut log, &now, peers).await {
                Ok(Left::Nothing) => return None,
                Ok(Left::LostWrites) => {
                    return Some("it has saved writes that a partition has lost");
                }
                Ok(Left::Unproven) => {
                    return Some("a partition has no hashes left to compare it with");
                }
                Ok(Left::Needed) => {}
                Err(error) => {
                    tracing::debug!("cannot delete what an earlier incarnation left yet: {error}");
                    tokio::time::sleep(LOOK_EVERY).await;
                    continue;
                }
            }
        }
        settled.changed().await.ok()?;
    }
}

/// What an earlier disk's folder still has.
enum Left {
    Nothing,
    Needed,
    LostWrites,
    Unproven,
}

/// Deletes the replicas that have been replaced, unless one's successors may lack its entries, and then the folder.
async fn sweep(
    dir: &Path,
    origin: &Origin,
    log: &mut Option<FormerLog>,
    now: &Catalog,
    peers: &Arc<Peers>,
) -> Result<Left> {
    let replicas = dir.join("replicas");
    let stored = blocking(move || paths_in(&replicas)).await?;
    let mut unneeded: HashSet<PathBuf> = stored.into_iter().collect();
    let mut left = Ok(Left::Nothing);
    for partition in Vec::from_iter(now.partitions()) {
        let folder = dir.join("replicas").join(partition.id.to_string());
        if origin.is_needed_by(partition, now) {
            unneeded.remove(&folder);
            left = left.and(Ok(Left::Needed));
        } else if unneeded.contains(&folder) {
            let own = (origin.identity.map(|it| it.member), log.clone());
            match compare_with_successors(peers, partition, own, folder.clone()).await {
                Ok((Verdict::Forked, _)) => {
                    // No clone could start from it, so its writes are put where they can be read.
                    if let Some(FormerLog::Damaged(remains)) = log.clone() {
                        let (ids, to) =
                            (Vec::from_iter(now.partitions().map(|it| it.id)), dir.join(SET_ASIDE));
                        let keep = move |id| remains.keep_tail(id, LogIndex(0), &to);
                        blocking(move || ids.into_iter().try_for_each(keep)).await?;
                    }
                    return Ok(Left::LostWrites);
                }
                // It may not have heard that its last entries were committed.
                Ok((Verdict::Has(proven), _)) => {
                    let (log, id, to) = (log.clone(), partition.id, dir.with_file_name(SET_ASIDE));
                    blocking(move || log.map_or(Ok(()), |log| log.keep_tail(id, proven, &to)))
                        .await?;
                }
                Ok((Verdict::Unknown | Verdict::Behind, _)) => return Ok(Left::Unproven),
                Err(error) => {
                    unneeded.remove(&folder);
                    left = Err(error);
                }
            }
        }
    }
    if matches!(left, Ok(Left::Nothing)) {
        let log = log.take();
        blocking(move || drop(log)).await;
        unneeded = HashSet::from([dir.to_owned()]);
    }
    let mut folders = unneeded.into_iter().filter(|it| it.is_dir());
    blocking(move || folders.try_for_each(|it| remove_dir_if_present(&it))).await?;
    left
}

/// An earlier disk's log, with no group running. It may be why the disk was retired, and not open.
fn open_log(dir: &Path, identity: Identity) -> Option<FormerLog> {
    struct Nowhere;
    impl Transport for Nowhere {
        fn send(&self, _: NodeId, _: Lane, _: &[Bytes]) {}
    }
    let dir = Some(dir.join("log")).filter(|dir| dir.is_dir())?;
    let log = Log::open(&dir, identity.member, Options::default(), Arc::new(Nowhere));
    let log = log.map(|it| FormerLog::Whole(it.into()));
    let log = log.or_else(|_| Remains::read(&dir).map(|it| FormerLog::Damaged(it.into())));
    log.inspect_err(|error| {
        tracing::info!("only what an earlier disk had flushed can be compared: {error}")
    })
    .ok()
}

/// A read that fails says nothing about a file, which may yet show that its disk must be kept.
fn load_unless_damaged<T: DeserializeOwned>(disk: &Disk, name: &str) -> Result<Option<T>> {
    disk.load(name).or_else(|error| match error.kind {
        ErrorKind::Corrupt | ErrorKind::UnknownFormat => Ok(None),
        _ => Err(error),
    })
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Addresses, Applicant, Change, Step};
    use trefoil_model::Stamp;

    use super::*;
    use trefoil_catalog::ClusterId;

    #[test]
    fn an_earlier_disk_is_deleted_only_where_the_cluster_has_gone_on_from_it_without_a_loss() {
        let after = |catalog: &Catalog, change| {
            let mut next = catalog.clone();
            next.apply(Stamp(catalog.changed.0 + 1), &change).map(|()| next).unwrap()
        };
        let addresses = Addresses::default();
        let node = Applicant { node: None, disk: 7, addresses, zone: None, expected_nodes: 1 };
        let alone = after(&Catalog::default(), Change::Join(node));
        let identity = Identity::of(alone.voters[0]);
        let mut first = alone.clone();
        first.voters.push(MemberId { node: NodeId(2), incarnation: 0 });
        let (later, recovered) = (after(&first, Change::Expire), after(&first, Change::Recover));
        let written_off = after(&recovered, Change::Repair(vec![Step::WriteOff(identity.member)]));
        let forked = Catalog { changed: Stamp(later.changed.0 + 1), ..later.clone() };

        for (case, then, now, is_kept) in [
            ("the cluster went on", Some(&first), &later, false),
            ("it took part in the recovery", Some(&recovered), &recovered, false),
            ("it heard of the recovery that named it", Some(&recovered), &written_off, true),
            ("its catalog is damaged, and nothing was ever given up", None, &later, false),
            ("it missed a recovery", Some(&first), &recovered, true),
            ("it heard that it was written off", Some(&written_off), &written_off, true),
            ("its catalog is damaged, after a recovery", None, &recovered, true),
            ("it is from before the others joined", Some(&alone), &later, true),
            ("it is from the other side of a fork", Some(&forked), &later, true),
            ("the cluster went back", Some(&later), &first, true),
        ] {
            let origin = Origin { identity: Some(identity), catalog: then.cloned() };
            assert_eq!(origin.doubt(Some(identity), now).is_some(), is_kept, "{case}");
        }
        let origin = Origin { identity: Some(identity), catalog: Some(first) };
        assert!(
            origin.doubt(Some(Identity { cluster: ClusterId(2), ..identity }), &later).is_some()
        );
    }
}
