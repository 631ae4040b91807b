//! This node's copy of the catalog. Within an epoch it only moves forward, and changes travel as
//! differences.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trefoil_catalog::{Catalog, Change};
use trefoil_model::{ErrorKind, PartitionId, Result, Stamp};
use trefoil_resources::Budget;

use super::successors::Successors;
use crate::disk::Disk;
use crate::net::call::encode;
use crate::runtime::threads::blocking;

/// A node that is further behind than this gets the whole catalog.
const REMEMBERED_CHANGES: usize = 4096;
/// So does one that lacks more than this share of the budget, as the changes are encoded. One commit may have a megabyte.
const REMEMBERED_SHARE: u64 = 64;
const FILE: &str = "catalog";
/// The catalog as it was when a replica was last started that neither file knew of. Unlike the other, it is
/// saved at once, and whether or not the catalog's leader has been heard from. Nothing is deleted by it.
pub(crate) const HOSTED: &str = "hosted";
/// For each node of the cluster, the least time between saves: the file grows with the cluster, and so
/// does the rate of changes. An old file only puts off deleting, unless its voters are not the present ones.
const SAVING_PAUSE: Duration = Duration::from_millis(10);
/// How long commits that change only rows may be missing from the file. The voters' logs have them.
const SAVE_COMMITS_WITHIN: Duration = Duration::from_secs(2);

/// What brings a copy up to date.
#[derive(Serialize, Deserialize)]
pub(crate) enum Update {
    /// The changes that follow version `after`. Often none.
    Changes {
        after: u64,
        /// The stamp of the change that made that version, if it is remembered.
        base: Option<Stamp>,
        #[serde(with = "trefoil_model::format::named")]
        changes: Vec<(Stamp, Change)>,
    },
    Whole(Whole),
}

/// A whole catalog, which is encoded only once: after a restart, every node may need it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub(crate) struct Whole {
    catalog: Arc<Catalog>,
    encoded: Arc<OnceLock<Bytes>>,
}

impl From<Arc<Catalog>> for Whole {
    fn from(catalog: Arc<Catalog>) -> Self {
        Self { catalog, encoded: Arc::default() }
    }
}

impl From<Whole> for Bytes {
    fn from(whole: Whole) -> Self {
        whole.encoded.get_or_init(|| encode(&whole.catalog)).clone()
    }
}

impl TryFrom<Bytes> for Whole {
    type Error = postcard::Error;

    fn try_from(bytes: Bytes) -> postcard::Result<Self> {
        postcard::from_bytes::<Arc<Catalog>>(&bytes).map(Self::from)
    }
}

pub(crate) struct CatalogCopy {
    /// It wakes its receivers only for a new revision.
    current: watch::Sender<Arc<Catalog>>,
    /// The same catalog, with receivers that are woken for every version.
    every_version: watch::Sender<Arc<Catalog>>,
    /// The changes that led up to `current`, which changes only under this lock.
    recent: Mutex<Recent>,
    settled: watch::Sender<Option<Arc<Catalog>>>,
    last_sent: Mutex<Whole>,
    /// The version at which it met changes from another history. It takes none from then on.
    forked_at: OnceLock<u64>,
    /// The last id that either file knows of.
    saved_id: tokio::sync::Mutex<u64>,
    pub(super) successors: Successors,
}

/// The latest changes, each with its bytes.
#[derive(Default)]
struct Recent {
    changes: VecDeque<((Stamp, Change), usize)>,
    bytes: usize,
}

impl Recent {
    /// Adds the next change, and forgets the oldest while there are too many. The last is always kept.
    fn push(&mut self, stamp: Stamp, change: Change) {
        let bytes = serialized_size(&change).expect("a change can be encoded");
        self.bytes += bytes;
        let most = (Budget::current().total() / REMEMBERED_SHARE) as usize;
        while (self.bytes > most || self.changes.len() >= REMEMBERED_CHANGES)
            && let Some((_, oldest)) = self.changes.pop_front()
        {
            self.bytes -= oldest;
        }
        self.changes.push_back(((stamp, change), bytes));
    }
}

/// Saves the first catalog that a disk has of a cluster, or of an epoch.
pub(crate) fn save(disk: &Disk, catalog: &Catalog) -> Result<()> {
    disk.forget(HOSTED)?;
    disk.save(FILE, catalog)
}

/// The latest catalog that a data directory has. The directory need not be open.
pub fn saved_catalog(root: &std::path::Path) -> Result<Catalog> {
    // An empty catalog would make a node take itself for a founder.
    let missing = || ErrorKind::Corrupt.error("the node's copy of the catalog is missing");
    let saved: Catalog = crate::disk::load_from(root, FILE)?.ok_or_else(missing)?;
    let hosted = match crate::disk::load_from::<Catalog>(root, HOSTED) {
        Err(error) if error.kind == ErrorKind::Corrupt => None,
        outcome => outcome?,
    };
    let later = hosted.filter(|it| it.epoch == saved.epoch && it.version > saved.version);
    Ok(later.unwrap_or(saved))
}

impl CatalogCopy {
    pub fn load(disk: &Disk) -> Result<Arc<Self>> {
        saved_catalog(disk.root()).map(Self::new)
    }

    pub fn new(catalog: Catalog) -> Arc<Self> {
        let (recent, settled, last_sent, forked_at) = Default::default();
        let catalog = Arc::new(catalog);
        Arc::new(Self {
            saved_id: catalog.last_id.into(),
            current: watch::Sender::new(catalog.clone()),
            every_version: watch::Sender::new(catalog),
            recent,
            settled,
            last_sent,
            forked_at,
            successors: Successors::default(),
        })
    }

    pub fn get(&self) -> Arc<Catalog> {
        self.current.borrow().clone()
    }

    /// Always has the latest version, but is woken only for a new [revision](Catalog::revision).
    pub fn watch(&self) -> watch::Receiver<Arc<Catalog>> {
        self.current.subscribe()
    }

    /// Is woken for every version, also for those that only commit rows.
    pub fn watch_all(&self) -> watch::Receiver<Arc<Catalog>> {
        self.every_version.subscribe()
    }

    fn set(&self, catalog: Arc<Catalog>) {
        self.current.send_if_modified(|current| {
            std::mem::replace(current, catalog.clone()).revision() != catalog.revision()
        });
        self.every_version.send_replace(catalog);
    }

    /// Takes the first catalog of a new epoch, whatever its version. Nothing may be running yet.
    pub async fn replace(&self, disk: &Disk, catalog: Arc<Catalog>) -> Result<()> {
        save(disk, &catalog)?;
        *self.saved_id.lock().await = catalog.last_id;
        self.set(catalog);
        Ok(())
    }

    /// Sees to it that the disk knows of a partition, before a replica of it takes any write. A forced recovery
    /// may have no other catalog to say which table and window its rows belong to.
    pub async fn save_up_to(&self, disk: &Arc<Disk>, partition: PartitionId) -> Result<()> {
        let mut saved_id = self.saved_id.lock().await;
        let settled_id = self.settled.borrow().as_ref().map_or(0, |it| it.last_id);
        if partition.0 > settled_id.max(*saved_id) {
            let (disk, catalog) = (disk.clone(), self.get());
            let save = move || disk.save(HOSTED, &catalog).map(|()| catalog.last_id);
            *saved_id = blocking(save).await?;
        }
        Ok(())
    }

    /// The latest version that is on disk and no older than this process: one to delete things by.
    pub fn settled(&self) -> watch::Receiver<Option<Arc<Catalog>>> {
        self.settled.subscribe()
    }

    /// What a copy at `version` lacks of this one.
    pub fn since(&self, version: u64) -> Update {
        let recent = self.recent.lock();
        let current = self.get();
        let missing = current.version.saturating_sub(version) as usize;
        match recent.changes.len().checked_sub(missing) {
            Some(known) => Update::Changes {
                after: version.min(current.version),
                base: current.stamp_of(version.min(current.version)),
                changes: recent.changes.range(known..).map(|it| it.0.clone()).collect(),
            },
            None => {
                let mut last_sent = self.last_sent.lock();
                if last_sent.catalog.version != current.version {
                    *last_sent = current.into();
                }
                Update::Whole(last_sent.clone())
            }
        }
    }

    /// Fails once the copy has met changes that do not follow from it.
    pub fn check_not_forked(&self) -> Result<()> {
        let Some(version) = self.forked_at.get() else { return Ok(()) };
        Err(ErrorKind::Unavailable.error(format!(
            "the catalog has forked at version {version} or before, since some disk lost saved changes; \
             stop the nodes whose side is to be given up, and name them in `trefoil recover --lost`"
        )))
    }

    fn note_fork(&self, version: u64) {
        if self.forked_at.set(version).is_ok() {
            tracing::error!("{}", self.check_not_forked().expect_err("it was just noted"));
        }
    }

    /// Takes whatever is new in an update that was made for this version or an earlier one.
    pub fn accept(&self, update: Update) {
        let mut recent = self.recent.lock();
        let mut catalog = self.get();
        let before = catalog.version;
        match update {
            _ if self.forked_at.get().is_some() => {}
            Update::Whole(whole) if whole.catalog.has_forked_from(&catalog) => {
                self.note_fork(before)
            }
            Update::Whole(whole) if whole.catalog.version > before => {
                *recent = Recent::default();
                catalog = whole.catalog;
            }
            Update::Whole(_) => {}
            Update::Changes { after, base, changes } => {
                let known = before.checked_sub(after).expect("an update leaves no gap");
                let theirs =
                    [base].into_iter().chain(changes.iter().map(|(stamp, _)| Some(*stamp)));
                let own = (after..).map(|version| catalog.stamp_of(version));
                if theirs
                    .zip(own)
                    .any(|(theirs, own)| theirs.zip(own).is_some_and(|it| it.0 != it.1))
                {
                    return self.note_fork(before);
                }
                for (stamp, change) in changes.into_iter().skip(known as usize) {
                    // A change does to every copy what it did to the first.
                    if Arc::make_mut(&mut catalog).apply(stamp, &change).is_err() {
                        self.note_fork(catalog.version);
                        break;
                    }
                    recent.push(stamp, change);
                }
            }
        }
        if catalog.version > before {
            self.set(catalog);
        }
    }

    /// Keeps the file close behind. To be started once the catalog's leader has been heard from.
    pub async fn keep_saving(self: Arc<Self>, disk: Arc<Disk>) -> Result<()> {
        let (mut changes, mut revisions) = (self.watch_all(), self.watch());
        changes.mark_changed();
        revisions.mark_changed();
        while changes.changed().await.is_ok() {
            let _ = tokio::time::timeout(SAVE_COMMITS_WITHIN, revisions.changed()).await;
            changes.mark_unchanged();
            let (disk, catalog) = (disk.clone(), revisions.borrow_and_update().clone());
            match blocking(move || disk.save(FILE, &catalog).map(|()| catalog)).await {
                Ok(saved) => {
                    self.settled.send_replace(Some(saved.clone()));
                    let mut news = self.watch();
                    let is_urgent = |now: &Arc<Catalog>| {
                        now.voters != saved.voters || has_new_columns(now, &saved)
                    };
                    let urgent = news.wait_for(is_urgent).map(drop);
                    let pause = SAVING_PAUSE * saved.nodes.len() as u32;
                    let _ = tokio::time::timeout(pause, urgent).await;
                }
                Err(error) => {
                    tracing::warn!("cannot save the catalog: {error}");
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    changes.mark_changed();
                    revisions.mark_changed();
                }
            }
        }
        Ok(())
    }
}

/// Replicas know only how a column is stored. So its name and type must be on disk before its values are.
pub(super) fn has_new_columns(now: &Catalog, before: &Catalog) -> bool {
    before.tables.iter().any(|(id, old)| {
        now.tables.get(id).is_some_and(|new| new.table.columns.len() > old.table.columns.len())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn advance(copy: &CatalogCopy, versions: usize) {
        let changes = vec![(Stamp(1), Change::Expire); versions];
        copy.accept(Update::Changes { after: copy.get().version, base: None, changes });
    }

    #[test]
    fn updates_may_overlap_and_arrive_in_any_order() {
        let (ahead, behind) =
            (CatalogCopy::new(Catalog::default()), CatalogCopy::new(Catalog::default()));
        advance(&ahead, 2);
        let early = ahead.since(0);
        advance(&ahead, 3);
        behind.accept(ahead.since(0));
        behind.accept(early);
        assert_eq!(behind.get().version, 5);
        assert!(matches!(ahead.since(4), Update::Changes { changes, .. } if changes.len() == 1));
    }

    #[test]
    fn changes_from_another_history_are_not_taken_for_those_with_the_same_numbers() {
        let history = |stamps: &[i64]| {
            let copy = CatalogCopy::new(Catalog::default());
            let changes = stamps.iter().map(|&stamp| (Stamp(stamp), Change::Expire)).collect();
            copy.accept(Update::Changes { after: 0, base: None, changes });
            copy
        };
        for (other, since) in [(&[1, 3][..], 2), (&[1, 3, 4], 2), (&[1, 3, 4], 0), (&[3], 2)] {
            let own = history(&[1, 2]);
            own.accept(history(other).since(since));
            assert!(own.check_not_forked().is_err() && own.get().version == 2, "{other:?}");
            let own = history(&[1, 2]);
            own.accept(Update::Whole(history(other).get().into()));
            assert!(own.check_not_forked().is_err() && own.get().version == 2, "{other:?}, whole");
        }
    }

    #[test]
    fn large_changes_are_remembered_by_their_bytes() {
        use trefoil_model::{Edit, TableId};
        let (mut recent, most) = (Recent::default(), Budget::current().total() / REMEMBERED_SHARE);
        for stamp in 0..40 {
            let edit = Edit::Comment(Some("x".repeat(most as usize / 10)));
            let edit = trefoil_catalog::Redefinition::Edit(TableId(1), edit);
            recent.push(Stamp(stamp), Change::Redefine(vec![edit]));
        }
        assert!(recent.changes.iter().map(|it| it.0.0.0).eq(31..40));
    }

    #[test]
    fn a_copy_that_is_far_behind_gets_the_whole_catalog() {
        let ahead = CatalogCopy::new(Catalog::default());
        advance(&ahead, REMEMBERED_CHANGES + 1);
        assert!(matches!(ahead.since(0), Update::Whole(_)));
        assert!(matches!(ahead.since(1), Update::Changes { .. }));
        for _ in 0..2 {
            let behind = CatalogCopy::new(Catalog::default());
            behind.accept(postcard::from_bytes(&encode(&ahead.since(0))).unwrap());
            assert_eq!(behind.get(), ahead.get());
            advance(&ahead, 1);
        }
    }
}
