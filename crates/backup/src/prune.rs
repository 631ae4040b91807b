//! Deleting old backups, and the files that no other needs.
//!
//! A backup that is being taken relies on files that no finished one may name. So taking and pruning must not
//! overlap. Each first writes a marker, and then looks for one of the other kind: of two that begin together,
//! at least one sees the other, and gives way. A marker that has not been rewritten for a while is that of an
//! activity which was interrupted. Ages are judged by the store's clock alone.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use trefoil_model::{ErrorKind, Result};

use crate::index::DATA;
use crate::{Part, Repository};

const RUNNING: &str = "running";
/// How often an activity must [renew](Repository::renew) its marker.
pub const MARKER_RENEWAL: Duration = Duration::from_secs(60);
const MARKER_LAPSES_AFTER: Duration = Duration::from_secs(600);
const FOLDERS_AT_ONCE: usize = 16;

/// Something that changes a place, with a random number that tells it from others of its kind.
#[derive(Clone, Copy)]
pub enum Activity {
    /// A backup is being taken.
    Taking(u64),
    /// Old backups are being deleted.
    Pruning(u64),
}

impl Activity {
    fn marker(self) -> String {
        match self {
            Self::Taking(id) => format!("{RUNNING}/taking-{id:016x}"),
            Self::Pruning(id) => format!("{RUNNING}/pruning-{id:016x}"),
        }
    }
}

impl Repository {
    /// Says that an activity is under way. Fails if one of the other kind is.
    pub async fn begin(&self, activity: Activity) -> Result<()> {
        self.renew(activity).await?;
        let (own, markers) = (activity.marker(), self.list(RUNNING).await?);
        let rival = if matches!(activity, Activity::Taking(_)) { "pruning" } else { "taking" };
        let now = markers.iter().find(|it| it.location.as_ref() == own).map(|it| it.last_modified);
        for marker in markers {
            let age = now.and_then(|now| (now - marker.last_modified).to_std().ok());
            if age.is_some_and(|age| age > MARKER_LAPSES_AFTER) {
                self.delete(marker.location.as_ref()).await?;
            } else if marker.location.filename().is_some_and(|name| name.starts_with(rival)) {
                self.end(activity).await?;
                let place = &self.location.place;
                return Err(ErrorKind::Overloaded
                    .error(format!("another command is {rival} backups in {place}"))
                    .with_hint(
                        "Try again when it has ended, or ten minutes after it was interrupted.",
                    ));
            }
        }
        Ok(())
    }

    /// Says that an activity goes on.
    pub async fn renew(&self, activity: Activity) -> Result<()> {
        self.put(&activity.marker(), &()).await
    }

    /// Says that an activity is over.
    pub async fn end(&self, activity: Activity) -> Result<()> {
        self.delete(&activity.marker()).await
    }

    /// Deletes all but the latest `keep` backups, and every file that those do not need. Returns how many
    /// backups went. Nothing is deleted if one that is to be kept cannot be read.
    pub async fn prune(&self, keep: usize) -> Result<usize> {
        let names = self.names().await?;
        let (old, kept) = names.split_at(names.len().saturating_sub(keep));
        let mut parts: BTreeMap<String, BTreeMap<String, Part>> = BTreeMap::new();
        for name in kept {
            for part in self.read(name).await?.parts() {
                parts
                    .entry(part.folder().into())
                    .or_default()
                    .insert(part.list.clone(), part.clone());
            }
        }
        for name in old {
            self.forget(name).await?;
        }
        let mut sweeps = Vec::new();
        for table in self.folders(DATA).await? {
            for folder in self.folders(&table).await? {
                let parts = parts.remove(&folder).unwrap_or_default().into_values().collect();
                sweeps.push(self.sweep(folder, parts));
            }
        }
        stream::iter(sweeps).buffer_unordered(FOLDERS_AT_ONCE).try_collect::<()>().await?;
        Ok(old.len())
    }

    async fn sweep(&self, folder: String, parts: Vec<Part>) -> Result<()> {
        let mut needed = HashSet::new();
        for part in parts {
            needed.extend(self.files_of(&part).await?.into_iter().map(|file| file.object));
            needed.insert(part.list);
        }
        for object in self.list(&folder).await? {
            if !needed.contains(object.location.as_ref()) {
                self.delete(object.location.as_ref()).await?;
            }
        }
        Ok(())
    }
}
