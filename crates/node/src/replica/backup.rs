//! A replica's part in a [backup or a restore](crate::backup): holding its files, sending them to the
//! store, fetching them from it, and installing them.
//!
//! Held files are hard links under `backups/JOB/PARTITION` in the data directory, so they outlast a restart.
//! They go when the job says so, or has not been heard from for a while. Transfers run on threads of low
//! priority, and share the rate that copies between nodes have.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use trefoil_backup::{Destination, Location, Part, PartFile, Repository};
use trefoil_model::{
    Content, ErrorKind, LogIndex, LogPosition, PartitionId, Result, Stamp, Threshold, format,
};
use trefoil_store::{ExportedFile, exported_files};

use super::Replica;
use super::lead::Payload;
use super::local::{LocalReplicas, ReplicaContext};
use crate::backup_place::check_place;
use crate::disk::remove_dir_if_present;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{LeaderError, Leaders};
use crate::runtime::supervisor::Supervisor;
use crate::runtime::threads::{Pool, blocking};

pub(crate) const HOLDS: &str = "backups";
/// In a replica's folder: the files that have been fetched, and those that are being fetched.
pub(crate) const STAGED: &str = "from-backup";
const ARRIVING: &str = "from-backup.part";
const HOLD_LAPSES_AFTER: Duration = Duration::from_secs(600);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);
/// Each file that is on its way takes up to 24 MiB.
const FILES_AT_ONCE: usize = 4;

/// A place that holds backups, with the id that the node which gives the orders has found there.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    pub location: Location,
    pub id: String,
}

/// Has a replica keep its files as of a stamp, unless it had no rows then, or those of `unless`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hold {
    pub job: u64,
    pub partition: PartitionId,
    pub stamp: Stamp,
    /// Its table's definition then.
    pub table: Arc<trefoil_model::Table>,
    pub threshold: Threshold,
    pub unless: Option<Content>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Held {
    pub content: Content,
    /// About the size of the files, if any are held.
    pub bytes: Option<u64>,
}

impl Call for Hold {
    type Reply = Result<Held>;
    const NAME: &'static str = "backup-hold";
    const TIMEOUT: Duration = Duration::from_secs(600);
}

/// Keeps a job's holds from lapsing.
#[derive(Serialize, Deserialize)]
pub(crate) struct RenewHolds(pub u64);

impl Call for RenewHolds {
    type Reply = ();
    const NAME: &'static str = "backup-renew";
}

/// Lets go of one of a job's holds, or of all.
#[derive(Serialize, Deserialize)]
pub(crate) struct Release {
    pub job: u64,
    pub partition: Option<PartitionId>,
}

impl Call for Release {
    type Reply = ();
    const NAME: &'static str = "backup-release";
}

/// Sends held files to a folder of the store, but for those that can be shared.
#[derive(Serialize, Deserialize)]
pub(crate) struct Upload {
    pub job: u64,
    pub partition: PartitionId,
    pub place: Place,
    pub to: Destination,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Uploaded {
    /// The object that lists the files.
    pub list: String,
    pub bytes: u64,
    pub sent_bytes: u64,
    /// No file is of a later version.
    pub format: u8,
}

impl Call for Upload {
    type Reply = Result<Uploaded>;
    const NAME: &'static str = "backup-upload";
    const TIMEOUT: Duration = TRANSFER_TIMEOUT;
}

/// Fetches and checks a part's files, and keeps them durably beside a partition's replica, if one is named.
#[derive(Serialize, Deserialize)]
pub(crate) struct Download {
    pub place: Place,
    pub part: Part,
    pub partition: Option<PartitionId>,
}

impl Call for Download {
    /// The bytes that were fetched.
    type Reply = Result<u64>;
    const NAME: &'static str = "backup-download";
    const TIMEOUT: Duration = TRANSFER_TIMEOUT;
}

/// Has a leader log that its partition, which has never been written to, holds the files that were fetched.
#[derive(Serialize, Deserialize)]
pub(crate) struct Install {
    pub partition: PartitionId,
    pub content: Content,
}

impl Call for Install {
    type Reply = Result<LogIndex, LeaderError>;
    const NAME: &'static str = "backup-install";
}

/// Asks what a replica holds once it has applied that entry. `None` means that it is still at work on it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Installed {
    pub partition: PartitionId,
    pub index: LogIndex,
}

impl Call for Installed {
    type Reply = Result<Option<Content>>;
    const NAME: &'static str = "backup-installed";
    const TIMEOUT: Duration = Duration::from_secs(60);
}

/// An [`Install`] as the log has it.
#[derive(Clone, Copy)]
pub(super) struct Installation {
    pub position: LogPosition,
    pub stamp: Stamp,
    pub content: Content,
}

struct Service {
    local: Arc<LocalReplicas>,
    leaders: Arc<Leaders>,
    threads: Handle,
    exports: Pool,
    files: Semaphore,
    /// When each job that has holds here was last heard from.
    heard: Mutex<HashMap<PathBuf, Instant>>,
}

pub(crate) fn serve(
    (local, leaders): (&Arc<LocalReplicas>, &Arc<Leaders>),
    threads: &Handle,
    handlers: &mut Handlers,
    supervisor: &Supervisor,
) {
    let service = Arc::new(Service {
        local: local.clone(),
        leaders: leaders.clone(),
        threads: threads.clone(),
        exports: Pool::new(threads, 2),
        files: Semaphore::new(FILES_AT_ONCE),
        heard: Mutex::default(),
    });
    handlers.serve(&service, Service::hold);
    handlers.serve(&service, |service, RenewHolds(job)| async move { drop(service.holds_of(job)) });
    handlers.serve(&service, |service, Release { job, partition }| async move {
        let mut dir = service.holds_of(job);
        dir.extend(partition.map(|it| it.to_string()));
        let _ = service.exports.run(move || remove_dir_if_present(&dir)).await;
    });
    handlers.serve(&service, |it, call| it.clone().aside(it.upload(call)));
    handlers.serve(&service, |it, call| it.clone().aside(it.download(call)));
    handlers.serve(local, |local, Install { partition, content }| async move {
        local
            .member_of(partition)?
            .append(Payload::Install(content), None)
            .await
            .map(|(index, _)| index)
    });
    handlers.serve(local, |local, Installed { partition, index }| async move {
        local.replica(partition).await?.installed(index).await
    });
    supervisor.spawn("releasing held files", service.keep_releasing());
}

impl Place {
    async fn open(&self) -> Result<Repository> {
        let repository = Repository::open(&self.location).await?;
        if repository.id == self.id {
            return Ok(repository);
        }
        let message = format!("{} is not the same folder on all nodes", self.location.place);
        Err(ErrorKind::InvalidParameter.error(message))
    }
}

impl LocalReplicas {
    /// [`check_place`], as this node sees it.
    pub(crate) fn check_place(&self, location: &Location) -> Result<bool> {
        let is_alone = self.catalog.copy.get().nodes.len() == 1;
        check_place(location, Some(self.context.disk.root()), is_alone)
    }
}

impl Service {
    async fn aside<T: Send + 'static>(
        self: Arc<Self>,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let outcome = AbortOnDropHandle::new(self.threads.spawn(work)).await;
        outcome.map_err(|error| ErrorKind::Internal.error(error.to_string()))?
    }

    /// The folder of a job's holds, which this keeps from lapsing.
    fn holds_of(&self, job: u64) -> PathBuf {
        let dir = self.local.context.disk.root().join(HOLDS).join(format!("{job:016x}"));
        self.heard.lock().insert(dir.clone(), Instant::now());
        dir
    }

    async fn keep_releasing(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(HOLD_LAPSES_AFTER / 10).await;
            let all = jobs_in(&self.local.context.disk.root().join(HOLDS));
            let mut lapsed = Vec::new();
            {
                let mut heard = self.heard.lock();
                for job in all {
                    heard.entry(job).or_insert_with(Instant::now);
                }
                lapsed.extend(heard.extract_if(|_, last| last.elapsed() > HOLD_LAPSES_AFTER));
            }
            for (dir, _) in lapsed {
                let _ = self.exports.run(move || remove_dir_if_present(&dir)).await;
            }
        }
    }

    async fn hold(self: Arc<Self>, hold: Hold) -> Result<Held> {
        let Hold { job, partition, stamp, table, threshold, unless } = hold;
        let replica = self.local.counted_replica(partition).await?;
        let view = replica.view_at(threshold, &self.leaders, CATCH_UP_TIMEOUT).await?;
        self.local.catalog.copy.get().check_barrier(stamp)?;
        let dir = self.holds_of(job).join(partition.to_string());
        let export = move || {
            let content = view.content_at(stamp)?;
            if content.rows == 0 || unless == Some(content) {
                return Ok(Held { content, bytes: None });
            }
            // An earlier hold goes only once there is a new one.
            let draft = dir.with_extension(format!("{:x}", rand::random::<u64>()));
            replica.store.export(&view, (stamp, table), content, &draft)?;
            remove_dir_if_present(&dir)?;
            fs::rename(&draft, &dir)?;
            let sizes = fs::read_dir(dir)?.map(|file| Ok(file?.metadata()?.len()));
            Ok(Held { content, bytes: Some(sizes.sum::<Result<u64>>()?) })
        };
        self.exports.run(export).await
    }

    async fn upload(self: Arc<Self>, upload: Upload) -> Result<Uploaded> {
        let Upload { job, partition, place, to } = upload;
        self.local.check_place(&place.location)?;
        let (repository, dir) =
            (place.open().await?, self.holds_of(job).join(partition.to_string()));
        let held = dir.clone();
        let files = blocking(move || exported_files(&held)).await.map_err(worth_holding_again)?;
        let shelf = repository.shelf(&to).await?;
        let listed = |file: &ExportedFile| PartFile {
            name: file.name.clone(),
            object: shelf.object_for(file.key),
            bytes: file.bytes,
        };
        let list: Vec<PartFile> = files.iter().map(listed).collect();

        let mut sends = Vec::new();
        for (file, listed) in files.into_iter().zip(&list) {
            let (this, repository, shelf, dir) = (&self, &repository, &shelf, dir.clone());
            sends.push(async move {
                let (_turn, path) = (this.files.acquire().await, dir.join(&file.name));
                if shelf.has(listed, |bytes| this.local.context.receiving.take(bytes)).await? {
                    return Ok(0);
                }
                if let Err(error) = blocking(move || file.check(&dir)).await {
                    this.local.member_of(partition).iter().for_each(|it| it.suspicion.notify_one());
                    return Err(worth_holding_again(error));
                }
                let pace = |bytes| this.local.context.sending.take(bytes);
                repository.upload(&listed.object, path, pace).await.map(|()| listed.bytes)
            });
        }
        let sent: Vec<u64> =
            stream::iter(sends).buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        Ok(Uploaded {
            list: shelf.put_list(&list).await?,
            bytes: list.iter().map(|file| file.bytes).sum(),
            sent_bytes: sent.into_iter().sum(),
            format: format::active(),
        })
    }

    async fn download(
        self: Arc<Self>,
        Download { place, part, partition }: Download,
    ) -> Result<u64> {
        let repository = place.open().await?;
        let mut dir = None;
        if let Some(partition) = partition {
            let home = self.local.replica(partition).await?.store.dir().to_owned();
            if home.join(STAGED).exists() {
                return Ok(0);
            }
            // An attempt that was given up may still be writing in its own folder.
            let arriving = home.join(ARRIVING).join(format!("{:x}", rand::random::<u64>()));
            dir = Some((home.clone(), arriving.clone()));
            let _ = blocking(move || remove_dir_if_present(&home.join(ARRIVING))).await;
            blocking(move || fs::create_dir_all(arriving)).await?;
        }
        let files = repository.files_of(&part).await?;
        let mut fetches = Vec::new();
        for PartFile { name, object, bytes } in &files {
            let target = dir.as_ref().map(|(_, arriving)| arriving.join(name));
            fetches.push(async {
                let _turn = self.files.acquire().await;
                let pace = |bytes| self.local.context.receiving.take(bytes);
                let outcome = repository.download((object, *bytes), target, pace).await;
                if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
                    repository.note_damage(object).await;
                }
                outcome
            });
        }
        stream::iter(fetches).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        if let Some((home, arriving)) = dir {
            let sync = |dir: &Path| fs::File::open(dir)?.sync_all();
            let stage = move || {
                sync(&arriving)?;
                fs::rename(&arriving, home.join(STAGED))?;
                sync(&home).and_then(|()| sync(&home.join("..")))
            };
            blocking(stage).await?;
        }
        Ok(part.bytes)
    }
}

/// The folders of holds. An operator may have put backups in a folder of that name, to restore them.
fn jobs_in(holds: &Path) -> Vec<PathBuf> {
    let is_job =
        |name: &str| u64::from_str_radix(name, 16).is_ok_and(|id| format!("{id:016x}") == name);
    let entries = fs::read_dir(holds).into_iter().flatten().flatten();
    entries.filter(|it| it.file_name().to_str().is_some_and(is_job)).map(|it| it.path()).collect()
}

/// Held files that are missing or damaged say nothing against the backup, or against another attempt.
fn worth_holding_again(error: trefoil_model::Error) -> trefoil_model::Error {
    trefoil_model::Error { kind: ErrorKind::Unavailable, ..error }
}

impl Replica {
    /// Applies an [`Install`], with the files that were fetched for it, or else with a peer's.
    pub(super) async fn install_backup(
        self: &Arc<Self>,
        Installation { position, stamp, content }: Installation,
        context: &ReplicaContext,
    ) -> Result<()> {
        let (replica, staged) = (self.clone(), self.store.dir().join(STAGED));
        if staged.exists() {
            let install = move || replica.store.install_export(&staged, content, position, stamp);
            context.installs.run(install).await?;
            self.meter_sorting();
            self.absolve().await;
            self.progress.send_modify(|now| now.last_write = stamp);
            self.flushes.send_replace(());
        } else {
            let committed = self.group.status().borrow().committed;
            self.copy_checkpoint(committed, context).await?;
        }
        self.remove_staged().await;
        Ok(())
    }

    async fn installed(self: Arc<Self>, index: LogIndex) -> Result<Option<Content>> {
        if let Err(error) =
            self.wait_until(|applied| applied.index >= index, CATCH_UP_TIMEOUT).await
        {
            let is_at_work = self.progress.borrow().setback.is_none()
                && self.group.status().borrow().committed >= index;
            return if is_at_work { Ok(None) } else { Err(error) };
        }
        self.remove_staged().await;
        let view = self.store.view();
        view.content_at(view.last_write()).map(Some)
    }

    /// Removes fetched files that were installed before the node started. A power cut may have brought them back.
    pub(super) async fn remove_installed(&self) {
        if !self.store.view().is_unwritten() {
            self.remove_staged().await;
        }
    }

    async fn remove_staged(&self) {
        let home = self.store.dir().to_owned();
        blocking(move || {
            [STAGED, ARRIVING].map(|name| remove_dir_if_present(&home.join(name)).ok())
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jobs_holds_lapse_and_nothing_else_in_their_folder() {
        let holds = tempfile::tempdir().unwrap();
        for name in ["00000000000000a7", "data", "backups", "2027"] {
            fs::create_dir(holds.path().join(name)).unwrap();
        }
        assert_eq!(jobs_in(holds.path()), [holds.path().join("00000000000000a7")]);
    }
}
