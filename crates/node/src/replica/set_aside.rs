//! The folder `set-aside`: what a node has given up, and that nobody could show to be elsewhere.
//!
//! The log puts the entries that it overwrites there, as [`Tail`]s. Most are writes that a deposed leader failed to
//! commit, and that were then sent again. Those are deleted here. A replica puts links to its files there, if its group
//! has forgotten too much to vouch for them. Only an operator deletes what stays, and `status` names it.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::ClusterId;
use trefoil_log::{Entry, Group, Tail};
use trefoil_model::{LogIndex, LogPosition, PartitionId, Result, Severity};
use trefoil_store::{Owner, Reach};

use super::Replica;
use super::local::LocalReplicas;
use super::logged::Logged;
use crate::catalog::voter::Voter;
use crate::disk::{Disk, exists, remove_dir_if_present};
use crate::notices::Notices;
use crate::runtime::threads::blocking;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// For so many looks, a group's new entries are searched for a tail's writes. Senders give up sooner.
const LOOKS_FOR_A_TAIL: usize = 180;
const READ_BYTES: usize = 4 << 20;
const KIND: &str = "set_aside";
/// Any cut can leave a tail, and must need no operator. So tails are named for only this long, unless they add up.
const NAME_TAILS_FOR: Duration = Duration::from_secs(24 * 3600);
const UNNAMED_BYTES: u64 = 256 << 20;

/// Keeps a replica that a checkpoint is about to replace, unless its group has all of it.
pub(super) fn keep_unless_proven(disk: &Disk, replica: &Replica, differs: bool) -> Result<()> {
    let status = replica.group.status().borrow().clone();
    if !differs && !status.is_unproven && !status.is_forked {
        return Ok(());
    }
    // Its manifest may not name its files.
    if replica.is_quarantined() {
        return keep_folder(disk, replica.id, status.last);
    }
    let pinned = replica.store.checkpoint()?;
    keep_files(disk, replica.id, pinned.position(), pinned.files())
}

/// Keeps the files of a replica that has stopped.
pub(super) fn keep_folder(disk: &Disk, id: PartitionId, at: LogPosition) -> Result<()> {
    let files = paths_in(&disk.replicas().join(id.to_string()))?.into_iter();
    let named = |path: PathBuf| Some((path.file_name()?.to_str()?.to_owned(), path));
    keep_files(disk, id, at, files.filter_map(named).collect())
}

/// Keeps a spare that may have entries from `first` on, which is where its partition begins anew.
pub(crate) fn keep_spare_unless_below(
    disk: &Disk,
    (cluster, id): (ClusterId, PartitionId),
    first: LogIndex,
) -> Result<()> {
    let owner = Owner { cluster: cluster.0, partition: id };
    match Reach::read(&disk.replicas().join(id.to_string()), owner) {
        Ok(reach) if reach.position.index < first => Ok(()),
        reach => keep_folder(disk, id, reach.unwrap_or_default().position),
    }
}

fn keep_files(
    disk: &Disk,
    id: PartitionId,
    at: LogPosition,
    files: Vec<(String, PathBuf)>,
) -> Result<()> {
    let dir = disk.set_aside().join(format!("{id}-{}-{}", at.index.0, at.term.0));
    let (draft, sync) = (dir.with_extension("new"), |path: &Path| File::open(path)?.sync_all());
    if !exists(&dir)? {
        remove_dir_if_present(&draft).and_then(|()| fs::create_dir_all(&draft))?;
        for (name, from) in files {
            if exists(&from)? && !from.is_dir() {
                let to = draft.join(name);
                // The replicas may be on another file system.
                fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop))?;
                sync(&to)?;
            }
        }
        sync(&draft).and_then(|()| fs::rename(&draft, &dir))?;
        tracing::warn!("partition {id} is not known to have all of {}", dir.display());
    }
    Ok(sync(&disk.set_aside()).and_then(|()| sync(disk.root()))?)
}

pub(crate) fn paths_in(dir: &Path) -> Result<Vec<PathBuf>> {
    if !exists(dir)? {
        return Ok(Vec::new());
    }
    fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

/// The search of a group's log for the writes of one tail.
struct Search {
    tail: Tail,
    /// The keys of those that have yet to be found.
    missing: HashSet<u64>,
    next: LogIndex,
    looks: usize,
}

impl Search {
    fn new(tail: Tail) -> Result<Self> {
        let mut missing = HashSet::new();
        for entry in tail.entries()? {
            missing.extend(Logged::of(tail.group, &entry?)?.and_then(|it| it.key()));
        }
        Ok(Self { missing, next: tail.first, looks: 0, tail })
    }

    /// Reads on, and leaves in the tail only what is still missing. That changes its name.
    fn advance(&mut self, group: Option<&Group>) -> Result<()> {
        let (id, before) = (self.tail.group, self.missing.len());
        let key = |entry: &Entry| Logged::of(id, entry).map(|it| it?.key());
        if let Some(group) = group.filter(|_| self.looks < LOOKS_FOR_A_TAIL) {
            let status = group.status().borrow().clone();
            (self.next, self.looks) = (self.next.max(status.first_index), self.looks + 1);
            while self.next <= status.committed && !self.missing.is_empty() {
                let entries = group.read(self.next, READ_BYTES).unwrap_or_default();
                let Some(last) = entries.last() else { break };
                self.next = LogIndex(last.position.index.0 + 1);
                entries
                    .iter()
                    .flat_map(key)
                    .flatten()
                    .for_each(|key| _ = self.missing.remove(&key));
            }
        }
        if self.missing.len() < before || before == 0 {
            // The ends of transactions stay with the rest, since they tell which staged rows were saved.
            let is_needed = |logged: Logged| match logged.key() {
                Some(key) => self.missing.contains(&key),
                None => !self.missing.is_empty(),
            };
            let is_settled =
                |entry: &Entry| Logged::of(id, entry).is_ok_and(|it| !it.is_some_and(is_needed));
            let rest = self.tail.entries()?.filter(|it| !it.as_ref().is_ok_and(is_settled));
            let rest = Tail::write(self.tail.path.parent().expect("it was listed"), id, rest)?;
            fs::remove_file(&self.tail.path)?;
            self.tail = rest.unwrap_or_else(|| self.tail.clone());
        }
        Ok(())
    }
}

#[derive(Default)]
struct Searches(BTreeMap<PathBuf, Search>);

impl Searches {
    /// Returns what is left in `dir`.
    fn sift(
        &mut self,
        dir: &Path,
        group: impl Fn(PartitionId) -> Option<Group>,
    ) -> Result<Vec<PathBuf>> {
        let (mut paths, mut earlier) = (paths_in(dir)?, std::mem::take(&mut self.0));
        paths.retain_mut(|path| {
            let Some(tail) = Tail::at(path) else { return path.extension().is_none() };
            let search = earlier.remove(path).map_or_else(|| Search::new(tail), Ok);
            // One that cannot be read or rewritten stays as it is.
            let Ok(mut search) = search else { return true };
            let is_gone = search.advance(group(search.tail.group).as_ref()).is_ok()
                && search.missing.is_empty();
            path.clone_from(&search.tail.path);
            self.0.insert(path.clone(), search);
            !is_gone
        });
        paths.sort();
        Ok(paths)
    }
}

fn worth_naming(mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
    let size_if_old_tail = |path: &PathBuf| {
        let file = Tail::at(path)?.path.metadata().ok()?;
        (file.modified().ok()?.elapsed().ok()? > NAME_TAILS_FOR).then_some(file.len())
    };
    if paths.iter().filter_map(size_if_old_tail).sum::<u64>() <= UNNAMED_BYTES {
        paths.retain(|path| size_if_old_tail(path).is_none());
    }
    paths
}

/// Deletes what the groups turn out to have, and reports the rest.
pub(crate) async fn look_after(
    local: Arc<LocalReplicas>,
    voter: Arc<Voter>,
    notices: Arc<Notices>,
) -> Result<()> {
    let (mut searches, node) = (Searches::default(), local.context.peers.me.node);
    loop {
        let (local, voter) = (local.clone(), voter.clone());
        let sift = move || {
            let group = |id| match id {
                PartitionId::CATALOG => voter.group(),
                _ => local.groups().into_iter().find(|it| it.0 == id).map(|it| it.1),
            };
            (searches.sift(&local.context.disk.set_aside(), group).map(worth_naming), searches)
        };
        let left;
        (left, searches) = blocking(sift).await;
        match left.as_deref() {
            Ok([]) => notices.withdraw(KIND),
            Ok([first, rest @ ..]) => {
                let more = if rest.is_empty() {
                    String::new()
                } else {
                    format!(" and {} more", rest.len())
                };
                let message = format!(
                    "node {node} keeps {}{more}, with writes that the cluster is not known to have; it cannot tell \
                     whether clients were told that they are saved, as they may have been if a disk has gone back \
                     in time; read them with `trefoil inspect`, write again what is missing, and then delete them",
                    first.display()
                );
                notices.post(KIND, Severity::Warning.problem(KIND, message));
            }
            Err(error) => tracing::debug!("cannot look at what is set aside: {error}"),
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
