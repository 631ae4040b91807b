//! Noticing that the data directory is a copy of the one that the node last ran on.
//!
//! After a power cut, a group goes on without a disk that was emptied, since it takes that for the only bad one.
//! A node whose files were copied knows better: they may be old, and the emptied disk have been the only witness.
//!
//! A copy has the same bytes, but not the same inodes. A snapshot of a whole volume has both, and is not noticed.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use trefoil_model::Result;

use crate::catalog::client::CatalogClient;
use crate::catalog::voter::Voter;
use crate::disk::Disk;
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
        let file = disk.log().join(trefoil_log::MARK).metadata()?;
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(Self { number: file.ino(), born })
    }
}

/// Whether the files may have been copied since peers last found them current.
pub(crate) fn may_be_a_copy(disk: &Disk) -> bool {
    let is_same = |noted: Inode| Inode::of(disk).is_ok_and(|now| now == noted);
    !disk.load(FILE).is_ok_and(|noted| noted.is_none_or(is_same))
}

/// Waits until this node has heard from the catalog's leader, and none of its members is in doubt.
pub(crate) async fn until_out_of_doubt(
    client: &CatalogClient,
    voter: &Voter,
    local: &LocalReplicas,
) {
    client.confirm().await;
    local.until_all_started().await;
    let groups = || local.groups().into_iter().map(|(_, group)| group).chain(voter.group());
    while groups().any(|group| group.status().borrow().doubt.is_some()) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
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
        until_out_of_doubt(&client, &voter, &local).await;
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
