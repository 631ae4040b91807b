//! Noticing that the data directory is a copy of the one that the node last ran on.
//!
//! After a power cut, a group goes on without a disk that was emptied, since it takes that for the only bad one.
//! A node whose files were copied knows better: they may be old, and the emptied disk have been the only witness.
//!
//! A copy has the same bytes, but not the same inodes. A snapshot of a whole volume has both, and is not noticed.
//!
//! A directory that was moved to another volume is a copy too. So a node that stops notes beside it how far it has got,
//! and deletes that note as it starts. A copy that has got as far lacks nothing, unless the note is a copy as well.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use trefoil_model::Result;

use super::identity;
use crate::catalog::client::CatalogClient;
use crate::catalog::voter::Voter;
use crate::disk::Disk;
use crate::public_folder::{check_is_own, claim};
use crate::replica::local::LocalReplicas;
use crate::runtime::threads::blocking;

pub(crate) const FILE: &str = "inode";
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// That of the log's mark. Every batch changes that file, so even a tool that skips unchanged files replaces it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Inode {
    number: u64,
    /// Numbers are used again.
    born: Option<Duration>,
}

impl Inode {
    fn of(disk: &Disk) -> Result<Self> {
        Self::at(&disk.log().join(trefoil_log::MARK))
    }

    fn at(path: &Path) -> Result<Self> {
        let file = path.metadata()?;
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(Self { number: file.ino(), born })
    }
}

/// What a node notes as it stops.
#[derive(Serialize, Deserialize)]
struct Stop {
    /// That of the note itself.
    inode: Inode,
    disk: u128,
    batch: u64,
}

fn stop_file(disk: &Disk) -> Result<PathBuf> {
    Ok(PathBuf::from_iter(std::path::absolute(disk.root())?.components())
        .with_added_extension("stopped"))
}

fn sync_folder_of(file: &Path) -> Result<()> {
    Ok(File::open(file.with_file_name(""))?.sync_all()?)
}

/// Notes how far the disk has got, for a node that makes no further promise.
pub(crate) fn note_stop(disk: &Disk) -> Result<()> {
    let Some(batch) = trefoil_log::last_batch(&disk.log()) else { return Ok(()) };
    let file = stop_file(disk)?;
    claim(&file)?;
    let stop = Stop { inode: Inode::at(&file)?, disk: identity::disk_id(disk)?, batch };
    fs::write(&file, postcard::to_stdvec(&stop).expect("numbers serialise"))?;
    File::open(&file)?.sync_all()?;
    sync_folder_of(&file)
}

/// Deletes that note, and takes the files for the node's own if they are as it says.
pub(crate) fn accept_if_only_moved(disk: &Disk, id: u128) -> Result<()> {
    let file = stop_file(disk)?;
    if check_is_own(&file).is_err() {
        return Ok(());
    }
    let (note, inode) = (fs::read(&file), Inode::at(&file));
    fs::remove_file(&file)?;
    sync_folder_of(&file)?;
    let is_current = postcard::from_bytes(&note?).is_ok_and(|it: Stop| {
        inode == Ok(it.inode)
            && it.disk == id
            && trefoil_log::last_batch(&disk.log()) >= Some(it.batch)
    });
    if is_current && may_be_a_copy(disk) { disk.save(FILE, &Inode::of(disk)?) } else { Ok(()) }
}

/// Whether the files may have been copied since peers last found them current.
pub(crate) fn may_be_a_copy(disk: &Disk) -> bool {
    let is_same = |noted: Inode| Inode::of(disk).is_ok_and(|now| now == noted);
    !disk.load(FILE).is_ok_and(|noted| noted.is_none_or(is_same))
}

/// Notes that these files are the node's own. For a copy, that waits until none of its members is in doubt.
pub(crate) async fn accept(
    disk: Arc<Disk>,
    client: Arc<CatalogClient>,
    voter: Arc<Voter>,
    local: Arc<LocalReplicas>,
) -> Result<()> {
    let looked_at = disk.clone();
    if blocking(move || may_be_a_copy(&looked_at)).await {
        client.confirm().await;
        local.until_all_started().await;
        let groups = || local.groups().into_iter().map(|(_, group)| group).chain(voter.group());
        while groups().any(|group| group.status().borrow().doubt.is_some()) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
    let note = move || {
        let now = Inode::of(&disk)?;
        if disk.load(FILE) == Ok(Some(now)) { Ok(()) } else { disk.save(FILE, &now) }
    };
    while let Err(error) = blocking(note.clone()).await {
        tracing::debug!("cannot note whose files these are: {error}");
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}
