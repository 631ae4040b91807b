//! Markers, by which backups and prunes keep out of one another's way.
//!
//! A [prune](crate::prune) makes any backup fail that is being taken. So each first writes a marker, and then
//! looks for one of the other kind: of two that begin together, at least one sees the other, and gives way. A
//! marker that has not been rewritten for a while is taken for that of an activity which was interrupted. Ages
//! are judged by the store's clock alone. The markers only save work: no file's safety rests on them.

use std::time::Duration;

use trefoil_model::{ErrorKind, Result};

use crate::Repository;
use crate::names::{is_id, leaf, without_draft};

const RUNNING: &str = "running";
/// How often an activity must [renew](Repository::renew) its marker.
pub const MARKER_RENEWAL: Duration = Duration::from_secs(60);
const MARKER_LAPSES_AFTER: Duration = Duration::from_secs(600);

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
        let (own, markers) = (activity.marker(), self.list(RUNNING).await?.objects);
        let rival = if matches!(activity, Activity::Taking(_)) { "pruning" } else { "taking" };
        let now = markers.iter().find(|it| it.name == own).map(|it| it.modified);
        for marker in markers {
            let name = without_draft(&marker.name);
            let kind = match leaf(name).split_once('-') {
                Some((kind @ ("taking" | "pruning"), id)) if is_id(id) => kind,
                _ => continue,
            };
            let age = now.and_then(|now| now.duration_since(marker.modified).ok());
            if age.is_some_and(|age| age > MARKER_LAPSES_AFTER) {
                self.delete(&marker.name).await?;
            } else if kind == rival && name == marker.name {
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
}
