//! Finding all that may hold rows below a path: replicas, tails and logs.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use trefoil_model::{Error, PartNumbers, PartitionId, Stamp, Table, TransactionId};
use trefoil_node::{Excerpt, Logged};
use trefoil_store::Inspection;

use super::legend::Legend;

/// What was found, and what could not be read.
#[derive(Default)]
pub struct Survey {
    pub replicas: Vec<(Inspection, Legend)>,
    pub excerpts: Vec<(Excerpt, Legend)>,
    pub failures: Vec<Error>,
    /// The parts that each transaction has committed in a partition, if anything here tells.
    pub outcomes: HashMap<(PartitionId, TransactionId), PartNumbers>,
    /// Whether some columns have the names that their replica stores, since no catalog has their table.
    pub lacks_catalog: bool,
    /// The tables of each folder's catalog, with the stamp of that.
    catalogs: HashMap<PathBuf, BTreeMap<PartitionId, (Arc<Table>, Stamp)>>,
    max_rows: usize,
}

impl Survey {
    pub fn of(path: &Path, max_rows: usize) -> Result<Self> {
        let mut survey = Self { max_rows, ..Self::default() };
        if fs::metadata(path)?.is_dir() {
            survey.add_folder(path)?;
        } else if is_tail(path) {
            survey.add_tail(path)?;
        } else {
            let dir = path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
            survey.add_replica(dir, &|file| file.file_name() == path.file_name())?;
            let is_empty = |it: &Inspection| it.files.is_empty() && it.staged.is_empty();
            if survey.failures.is_empty() && survey.replicas.iter().all(|it| is_empty(&it.0)) {
                bail!("it is no tail, and no segment, pack or staged file that a manifest names");
            }
        }
        Ok(survey)
    }

    fn add_folder(&mut self, dir: &Path) -> Result<(), Error> {
        if self.add_replica(dir, &|_| true)? {
            return Ok(());
        }
        let list = || fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect();
        let children: Result<Vec<_>, Error> = list();
        let mut children = children.map_err(|error| error.context(dir.display()))?;
        if children.iter().any(|it| it.extension().is_some_and(|it| it == "raftlog")) {
            return self.add_log(dir);
        }
        children.sort();
        for child in children.iter().filter(|it| !is_only_a_copy(it)) {
            let outcome = match fs::metadata(child) {
                Ok(found) if found.is_dir() => self.add_folder(child),
                Ok(_) if is_tail(child) => self.add_tail(child),
                Ok(_) => Ok(()),
                Err(error) => Err(Error::from(error).context(child.display())),
            };
            // A running node may have removed it.
            self.failures.extend(outcome.err().filter(|_| child.symlink_metadata().is_ok()));
        }
        Ok(())
    }

    /// Says whether the folder is a replica's.
    fn add_replica(&mut self, dir: &Path, wanted: &dyn Fn(&Path) -> bool) -> Result<bool, Error> {
        let Some(mut replica) = trefoil_store::inspect(dir, wanted, self.max_rows)? else {
            return Ok(false);
        };
        self.failures.append(&mut replica.failures);
        let legend = self.legend(dir, replica.partition, Some(&replica));
        self.replicas.push((replica, legend));
        Ok(true)
    }

    fn add_tail(&mut self, path: &Path) -> Result<(), Error> {
        let renamed = || {
            let message = format!("{} has lost the name that its node gave it", path.display());
            trefoil_model::ErrorKind::InvalidParameter.error(message)
        };
        self.add_excerpt(Excerpt::of_tail(path).ok_or_else(renamed)?);
        Ok(())
    }

    /// Adds the entries that the replicas beside a log had yet to flush. One that is gone has been handed over whole.
    fn add_log(&mut self, dir: &Path) -> Result<(), Error> {
        let replicas = dir.join("../replicas");
        let flushed = |partition: PartitionId| {
            let folder = replicas.join(partition.to_string());
            let flushed = || outline(&folder).map(|it| it.flushed.index).unwrap_or_default();
            (folder.exists() || !replicas.exists()).then(flushed)
        };
        Excerpt::of_log(dir, flushed)?.into_iter().for_each(|it| self.add_excerpt(it));
        Ok(())
    }

    fn add_excerpt(&mut self, mut excerpt: Excerpt) {
        self.failures.append(&mut excerpt.failures);
        if excerpt.entries.is_empty() {
            return;
        }
        let (path, partition) = (&excerpt.path, excerpt.partition);
        for (_, logged) in &excerpt.entries {
            if let Logged::Ended(transaction, parts) = logged {
                self.note_outcome((partition, *transaction), parts);
            }
        }
        let beside = |dir: PathBuf| outline(&dir.join("replicas").join(partition.to_string()));
        let replica = folders_above(path).into_iter().take(2).find_map(beside);
        let legend = self.legend(path, partition, replica.as_ref());
        self.excerpts.push((excerpt, legend));
    }

    /// Parts that arrive after their commit are discarded, which undoes nothing.
    fn note_outcome(&mut self, key: (PartitionId, TransactionId), parts: &PartNumbers) {
        let known = self.outcomes.entry(key).or_default();
        if known.is_empty() {
            known.clone_from(parts);
        }
    }

    /// Goes by the nearest catalog that has the partition, which for a disk that is kept is that disk's own.
    fn legend(
        &mut self,
        path: &Path,
        partition: PartitionId,
        replica: Option<&Inspection>,
    ) -> Legend {
        let of_folder = |dir: PathBuf| {
            if !self.catalogs.contains_key(&dir) {
                self.read_catalog(&dir);
            }
            self.catalogs[&dir].get(&partition).cloned()
        };
        let defined = folders_above(path).into_iter().find_map(of_folder);
        self.lacks_catalog |= defined.is_none() && replica.is_some();
        let defined = defined.as_ref().map(|(table, as_of)| (&**table, *as_of));
        Legend::new(defined, replica.map(|it| &*it.table), replica.and_then(|it| it.last_commit))
    }

    fn read_catalog(&mut self, dir: &Path) {
        let mut tables = BTreeMap::new();
        if let Ok(catalog) = trefoil_node::saved_catalog(dir) {
            for partition in catalog.partitions() {
                let table = Arc::clone(&catalog.tables[&partition.table].table);
                tables.insert(partition.id, (table, catalog.changed));
                for staged in catalog.unpublished(partition.id).map(|it| &it.staged) {
                    self.note_outcome((partition.id, staged.transaction), &staged.parts);
                }
            }
        }
        self.catalogs.insert(dir.into(), tables);
    }
}

fn is_tail(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "tail")
}

/// Whether a node has made this of something that is whole elsewhere: a draft, a peer's files on their way in, a
/// backup on its way out, or queries' spills.
fn is_only_a_copy(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_in_data_directory = || path.with_file_name("lock").is_file();
    let is_set_aside = path.parent().is_some_and(|it| it.ends_with("set-aside"));
    name.starts_with("from-node-")
        || name.ends_with(".new") && (is_set_aside || name == "log.new")
        || ["backups", "scratch"].contains(&&*name) && is_in_data_directory()
}

/// What a replica's manifest says, if that can be read.
fn outline(dir: &Path) -> Option<Inspection> {
    trefoil_store::inspect(dir, &|_| false, 0).ok()?
}

/// The nearest comes first. Links are not followed, since a data directory's `replicas` may be one.
fn folders_above(path: &Path) -> Vec<PathBuf> {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    path.ancestors().skip(1).map(PathBuf::from).collect()
}
