//! Retiring old backups, and deleting the files that no other needs.
//!
//! A prune may be paused for any time before any request, and a request may reach a bucket long after it was
//! given up. No lock or lease survives that. So a prune deletes only names that no backup can ever use again:
//!
//! 1. It chooses the backups to retire, and then begins a new *generation*, with a record that also retires them.
//! 2. It reads the records in `finishing`, and then those in `backups`. If a later generation has begun by then,
//!    it stops: that prune may have removed the record of a backup whose files a running one shares.
//! 3. It deletes the files of earlier generations that none of those needs.
//!
//! A backup [that began](crate::take) after step 1 sends files under names of the new generation. Of older
//! files it shares only those of the latest backup, which this prune has kept. A backup that began before step 1
//! puts its record in `finishing`, and then looks at the generation. Either step 2 sees that record, or the
//! backup sees the new generation and fails. The store need only list what it has confirmed.
//!
//! Clusters may share a place, and files in it. Each counts and retires only the backups that bear its id.

use std::collections::{BTreeMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use trefoil_model::{ErrorKind, Result};

use crate::index::{BACKUPS, DATA};
use crate::names::{BackupName, FileName, leaf, without_draft};
use crate::take::{FINISHING, LATER_FORMAT};
use crate::{Backup, Owner, Part, Repository};

const PRUNED: &str = "pruned";
/// In place of a backup's name, while none has been retired.
const NONE: &str = "none";
const FOLDERS_AT_ONCE: usize = 16;

/// What the prunes so far have recorded. Neither the generation nor a retired backup ever goes back.
#[derive(Default)]
pub(crate) struct Prunes {
    pub generation: u64,
    /// For each cluster, the last of its backups that has been retired.
    pub retired: BTreeMap<Option<Owner>, BackupName>,
    /// The records, each with the backup that it retires.
    records: Vec<(String, Option<BackupName>)>,
}

impl Prunes {
    /// Such a backup does not exist, even if its record is still there, or arrives late.
    pub fn has_retired(&self, name: &BackupName) -> bool {
        self.retired.get(&name.cluster).is_some_and(|last| name <= last)
    }

    fn retire(&mut self, name: &BackupName) {
        if !self.has_retired(name) {
            self.retired.insert(name.cluster, name.clone());
        }
    }
}

/// What a prune has done.
pub struct Pruned {
    /// The names of the backups that went.
    pub gone: Vec<String>,
    /// How many it left alone because they are not known to be its cluster's.
    pub foreign: usize,
}

/// The parts that must stay, by their folders and lists, each with whether a finished backup has it.
#[derive(Default)]
struct Needed(BTreeMap<String, BTreeMap<String, (Part, bool)>>);

impl Needed {
    fn add(&mut self, backup: &Backup, is_finished: bool) {
        for part in backup.parts() {
            let parts = self.0.entry(part.folder().into()).or_default();
            parts.entry(part.list.clone()).or_insert_with(|| (part.clone(), false)).1 |=
                is_finished;
        }
    }
}

impl Repository {
    pub(crate) async fn prunes(&self) -> Result<Prunes> {
        let parse = |name: &str| {
            let (digits, retired) = leaf(name).split_once('-')?;
            let generation =
                digits.parse::<u64>().ok().filter(|it| format!("{it:020}") == digits)?;
            Some((
                generation,
                if retired == NONE { None } else { Some(BackupName::parse(retired)?) },
            ))
        };
        let mut prunes = Prunes::default();
        for record in self.list(PRUNED).await?.objects {
            if let Some((generation, retired)) = parse(&record.name) {
                prunes.generation = prunes.generation.max(generation);
                retired.iter().for_each(|name| prunes.retire(name));
                prunes.records.push((record.name, retired));
            }
        }
        Ok(prunes)
    }

    /// Retires all but the latest `keep` backups of a cluster, and deletes every file that no other backup needs.
    /// Nothing is retired if one that is to stay cannot be read.
    pub async fn prune(&self, cluster: Owner, keep: usize) -> Result<Pruned> {
        let is_own = |name: &BackupName| name.cluster == Some(cluster);
        let names = self.names_after(BACKUPS, &self.prunes().await?).await?;
        let (mut old, mut kept): (Vec<_>, Vec<_>) = names.into_iter().partition(is_own);
        let foreign = kept.len();
        kept.extend(old.split_off(old.len().saturating_sub(keep.max(1))));
        let mut needed = Needed::default();
        for name in &kept {
            let name = name.to_string();
            needed.add(&self.read(&name).await?, true);
            // Whoever wrote it may not have made it durable yet, and the others are about to go.
            self.sync_name(&format!("{BACKUPS}/{name}")).await?;
        }

        // This is read after the choice, which is thus older than the generation even if another prune
        // begins the same one.
        let mut prunes = self.prunes().await?;
        old.iter().for_each(|name| prunes.retire(name));
        let generation = prunes.generation + 1;
        let last = prunes.retired.get(&Some(cluster)).map_or(NONE.into(), ToString::to_string);
        self.put(&format!("{PRUNED}/{generation:020}-{last}"), &()).await?;

        for name in self.names_after(FINISHING, &prunes).await? {
            match self.read_in(FINISHING, &name.to_string()).await {
                Ok(backup) => needed.add(&backup, false),
                Err(_) if name.to_string() == LATER_FORMAT => {}
                // It has been finished or given up.
                Err(_) if !self.has(&format!("{FINISHING}/{name}")).await? => {}
                Err(error) => return Err(error),
            }
        }
        for name in self.names_after(BACKUPS, &prunes).await? {
            if !kept.contains(&name) {
                needed.add(&self.read(&name.to_string()).await?, true);
            }
        }
        let pruned = Pruned { gone: old.iter().map(ToString::to_string).collect(), foreign };
        if self.prunes().await?.generation > generation {
            return Ok(pruned);
        }

        for (record, retired) in &prunes.records {
            if retired.as_ref().is_none_or(is_own) {
                self.delete(record).await?;
            }
        }
        for folder in [BACKUPS, FINISHING] {
            let is_retired = |record: &str| {
                BackupName::parse(without_draft(leaf(record)))
                    .is_some_and(|it| prunes.has_retired(&it))
            };
            self.delete_in(folder, is_retired).await?;
        }
        let mut sweeps = Vec::new();
        for table in self.list(DATA).await?.folders.iter().filter(|it| Part::is_tables_folder(it)) {
            let folders = self.list(table).await?.folders.into_iter();
            for folder in folders.filter(|it| Part::is_partitions_folder(it)) {
                let parts = needed.0.remove(&folder).unwrap_or_default().into_values().collect();
                sweeps.push(self.sweep(folder, parts, generation));
            }
        }
        stream::iter(sweeps).buffer_unordered(FOLDERS_AT_ONCE).try_collect::<()>().await?;
        Ok(pruned)
    }

    async fn sweep(&self, folder: String, parts: Vec<(Part, bool)>, generation: u64) -> Result<()> {
        let mut needed = HashSet::new();
        for (part, is_finished) in parts {
            match self.files_of(&part).await {
                Ok(files) => needed.extend(files.into_iter().map(|file| file.object)),
                // An earlier prune has overtaken that backup, which will never be finished.
                Err(error) if error.kind == ErrorKind::Corrupt && !is_finished => {}
                Err(error) => return Err(error),
            }
            needed.insert(part.list);
        }
        let is_unused = |object: &str| {
            let name = FileName::parse(without_draft(object));
            name.is_some_and(|it| it.generation < generation) && !needed.contains(object)
        };
        self.delete_in(&folder, is_unused).await
    }
}
