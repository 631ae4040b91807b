//! A store that is found damaged: out of service at once, and then replaced by a peer's checkpoint.
//!
//! Whoever comes across the damage *quarantines* the store: opening it, a scan, a merge, the scrub, or
//! peers that outvote its digest. From then on it answers nothing and changes none of its files. Its
//! member goes on voting, since the log is unharmed, and [`apply`](super::apply) starts a copy.
//!
//! A disk that does this deserves an operator's eye even though nothing was lost. So the *finding*
//! is kept, in memory and in a file, until it has been both repaired and reported by `verify`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, PartitionId, ReplicaState, Result};

use super::Replica;
use super::local::{LocalReplicas, ReplicaContext};
use crate::disk::exists;
use crate::net::call::{Call, Handlers};
use crate::runtime::threads::blocking;

const FILE: &str = "damage";
const DRAFT: &str = "damage.next";
/// How long the `verify` that first reports damage waits for the repair, so that the next can pass.
const REPAIR_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Finding {
    error: Error,
    /// Whether the store has been replaced since, or is trusted again for another reason.
    pub(super) is_mended: bool,
    is_reported: bool,
    /// Whether it only stands in for one that could not be read, and so must not take its place on disk.
    #[serde(skip)]
    is_unread: bool,
}

/// Tells a replica that the other two agree with each other and not with it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outvote {
    pub partition: PartitionId,
    pub why: String,
    /// Whether the caller is a `verify`, which will say so itself.
    pub is_reported: bool,
}

impl Call for Outvote {
    type Reply = ();
    const NAME: &'static str = "outvote";
}

/// Tells a replica that a copy of its files failed its checks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Suspect(pub PartitionId);

impl Call for Suspect {
    type Reply = ();
    const NAME: &'static str = "suspect";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Outvote { partition, why, is_reported }| async move {
        let Ok(replica) = local.replica(partition).await else { return };
        replica.quarantine(ErrorKind::Mismatch.error(why));
        if is_reported {
            replica.confess().await;
        }
    });
    handlers.serve(local, |local, Suspect(partition)| async move {
        if let Ok(replica) = local.replica(partition).await {
            replica.suspicion.notify_one();
        }
    });
}

impl Finding {
    /// What an earlier process left in a replica's directory.
    ///
    /// One that cannot be read may say that the store was outvoted, which no audit would show. At the
    /// `last_try` it is taken to say that, until it [can be read](Replica::reread_finding).
    pub fn load(dir: &Path, last_try: bool) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        if !exists(&path)? {
            return Ok(None);
        }
        match fs::read(&path).map_err(|error| Error::from(error).context(path.display())) {
            Ok(bytes) => Ok(postcard::from_bytes(&bytes).ok()),
            Err(error) if last_try => {
                let error = Error { kind: ErrorKind::Mismatch, ..error };
                Ok(Some(Self { error, is_mended: false, is_reported: false, is_unread: true }))
            }
            Err(error) => Err(error),
        }
    }

    /// The earlier file stands until the new one is whole, since no audit would find again that it was outvoted.
    fn save(finding: Option<&Self>, dir: &Path) -> io::Result<()> {
        let Some(finding) = finding else { return fs::remove_file(dir.join(FILE)) };
        if finding.is_unread && !finding.is_mended {
            return Ok(());
        }
        fs::create_dir_all(dir)?;
        let mut file = File::create(dir.join(DRAFT))?;
        file.write_all(&postcard::to_stdvec(finding).map_err(io::Error::other)?)?;
        file.sync_all()?;
        fs::rename(dir.join(DRAFT), dir.join(FILE))?;
        File::open(dir)?.sync_all()
    }
}

impl Replica {
    /// Carries on from the finding of an earlier process, and from a failure to open the store.
    pub(super) fn take_stock(self: &Arc<Self>, earlier: Option<Finding>, failure: Option<Error>) {
        self.listen_for_damage();
        *self.finding.lock() = earlier.clone().map(|one| Finding { is_mended: true, ..one });
        match (failure, earlier.filter(|finding| !finding.is_mended)) {
            // This comes first, since passing an audit does not undo it.
            (_, Some(Finding { error, is_unread, .. })) if error.kind == ErrorKind::Mismatch => {
                self.quarantine(error);
                self.finding.lock().iter_mut().for_each(|finding| finding.is_unread = is_unread);
            }
            (Some(failure), _) => self.quarantine(Error { kind: ErrorKind::Corrupt, ..failure }),
            // Checksums keep such damage from being served, and the file may have been put back.
            (_, Some(_)) => self.suspicion.notify_one(),
            (None, None) => {}
        }
    }

    /// Takes the store out of service until it has been replaced.
    pub(super) fn quarantine(&self, error: Error) {
        let mut finding = self.finding.lock();
        if finding.as_ref().is_some_and(|finding| !finding.is_mended) {
            return;
        }
        tracing::error!("the replica of partition {} is damaged: {error}", self.id);
        trefoil_resources::metrics::DAMAGE.inc();
        self.progress.send_modify(|now| {
            if !matches!(now.setback, Some(ReplicaState::Failed(_))) {
                now.setback = Some(ReplicaState::Repairing(error.to_string()));
            }
        });
        self.recharge();
        *finding = Some(Finding { error, is_mended: false, is_reported: false, is_unread: false });
        self.quarantined.notify_one();
    }

    /// Looks again at a finding that could not be read. Unless it was outvoted, the store need only pass an audit.
    pub(super) async fn reread_finding(&self) -> Result<()> {
        if !self.finding.lock().as_ref().is_some_and(|finding| finding.is_unread) {
            return Ok(());
        }
        let dir = self.store.dir().to_owned();
        let read = blocking(move || Finding::load(&dir, false)).await?;
        let outvoted = read.filter(|it| !it.is_mended && it.error.kind == ErrorKind::Mismatch);
        if let Some(finding) = self.finding.lock().as_mut().filter(|finding| finding.is_unread) {
            let suspected = Error { kind: ErrorKind::Corrupt, ..finding.error.clone() };
            finding.error = outvoted.map_or(suspected, |it| it.error);
            finding.is_unread = false;
        }
        Ok(())
    }

    pub(super) fn is_quarantined(&self) -> bool {
        self.finding.lock().as_ref().is_some_and(|finding| !finding.is_mended)
    }

    /// Whether it is quarantined for files that fail their own checks, and not for disagreeing with peers.
    pub(super) fn has_corrupt_files(&self) -> bool {
        let finding = self.finding.lock();
        finding.as_ref().is_some_and(|it| !it.is_mended && it.error.kind == ErrorKind::Corrupt)
    }

    pub(super) async fn until_sound(&self) {
        let mut progress = self.progress.subscribe();
        let _ =
            progress.wait_for(|now| !matches!(now.setback, Some(ReplicaState::Repairing(_)))).await;
    }

    /// Puts the store back into service, now that it has been replaced or salvaged.
    pub(super) async fn absolve(self: &Arc<Self>) {
        let has_finding = {
            let mut finding = self.finding.lock();
            finding.iter_mut().for_each(|finding| finding.is_mended = true);
            let applied = self.store.applied();
            self.progress.send_modify(|now| (now.applied, now.setback) = (applied, None));
            finding.is_some()
        };
        self.listen_for_damage();
        if has_finding {
            self.save_finding().await;
        }
    }

    /// What `verify` must hear: damage that has yet to be repaired, or that it has not heard of.
    pub async fn confess(self: &Arc<Self>) -> Option<Error> {
        if !self.finding.lock().as_ref()?.is_reported {
            let _ = tokio::time::timeout(REPAIR_PATIENCE, self.until_sound()).await;
        }
        let before = {
            let mut finding = self.finding.lock();
            let finding = finding.as_mut()?;
            std::mem::replace(finding, Finding { is_reported: true, ..finding.clone() })
        };
        self.save_finding().await;
        let since = match (before.is_mended, before.is_reported) {
            (true, true) => return None,
            (true, false) => "it has been repaired since, and this is said only once",
            (false, _) => "it is out of service until a peer's copy has replaced it",
        };
        Some(before.error.kind.error(format!("{}; {since}", before.error)))
    }

    /// Brings the file up to date, if the disk allows: without it, damage is only found again later.
    pub(super) async fn save_finding(self: &Arc<Self>) {
        let replica = self.clone();
        let save = move || {
            let _in_turn = replica.saving_finding.lock();
            let finding = {
                let mut finding = replica.finding.lock();
                finding.take_if(|finding| finding.is_mended && finding.is_reported);
                finding.clone()
            };
            Finding::save(finding.as_ref(), replica.store.dir())
        };
        if let Err(error) = blocking(save).await {
            tracing::debug!("cannot record damage to partition {}: {error}", self.id);
        }
    }

    /// Audits the store whenever there is a reason to doubt it.
    pub(super) async fn keep_clearing_suspicion(&self, context: &ReplicaContext) {
        loop {
            self.suspicion.notified().await;
            if let Ok(view) = self.view(None, Duration::ZERO).await {
                // The store's alarm passes on what it finds.
                let _ = context.audits.run(move || view.audit()).await;
            }
        }
    }

    fn listen_for_damage(self: &Arc<Self>) {
        let replica = Arc::downgrade(self);
        self.store.on_damage(move |error| {
            if let Some(replica) = replica.upgrade() {
                replica.quarantine(error);
            }
        });
    }
}
