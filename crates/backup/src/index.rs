//! What one backup consists of.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{FormerSource, Original, User};
use trefoil_model::{
    Content, ErrorKind, NodeId, Result, ShardMap, SnapshotId, Table, TimeRange, format,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::names::{BackupName, leaf};
use crate::prune::Prunes;
use crate::{Owner, Repository};

pub(crate) const BACKUPS: &str = "backups";
pub(crate) const DATA: &str = "data";

/// A cluster's tables and users at one snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Backup {
    /// The version of the format of this record, and of the replicas' files.
    pub format: u8,
    /// Its snapshot, in the cluster that it was taken of.
    #[serde(rename = "stamp")]
    pub snapshot: SnapshotId,
    /// Its time, in microseconds since 1970.
    pub time: i64,
    /// The tables that it saw. Nothing in the trash is among them.
    pub tables: Vec<TableBackup>,
    /// The users, with the verifiers of their passwords.
    pub users: Vec<(String, Arc<User>)>,
    /// The key that gave the salts of all other names.
    pub decoys: Option<trefoil_model::Secret>,
    /// The schemas that users had made.
    #[serde(default)]
    pub schemas: Vec<String>,
    /// The rights on schemas and on the database.
    #[serde(default)]
    pub schema_rights: std::collections::BTreeMap<String, trefoil_model::SchemaRights>,
}

/// One table of a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableBackup {
    /// Its definition.
    pub table: Arc<Table>,
    /// Its windows, oldest first.
    pub windows: Vec<WindowBackup>,
    /// Lets a view that is restored alone find this very table.
    #[serde(default)]
    pub original: Option<Original>,
    /// Lets a materialized view be locked once one of these gets row security.
    #[serde(default)]
    pub former_sources: Vec<FormerSource>,
    /// Keeps one bucket's points from replacing those of another.
    #[serde(default)]
    pub feeds: Arc<trefoil_catalog::Feeds>,
    /// How many of its last columns were added, and so may replace an earlier one. Release 0.3.0 did not say.
    #[serde(default)]
    pub added_columns: usize,
}

/// One window of a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WindowBackup {
    /// Its first microsecond.
    pub first: i64,
    /// Its last. In format 12 a window is as long as its table says.
    #[serde(default)]
    pub last: Option<i64>,
    /// The rows of each shard, unless it had none.
    pub shards: Vec<Option<Part>>,
    /// Which of those its large keys are in.
    pub map: Arc<ShardMap>,
}

/// The rows of one partition, as the files of one of its replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// What the rows add up to.
    pub content: Content,
    /// The size of the files.
    pub bytes: u64,
    /// The object that lists them. They are in the same folder.
    pub list: String,
    /// The node that sent them. The next backup asks it first, since another's files are sorted otherwise.
    pub source: NodeId,
}

/// One file of a part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartFile {
    /// Its name in a replica's folder.
    pub name: String,
    /// The object that holds it.
    pub object: String,
    /// Its length.
    pub bytes: u64,
}

impl WindowBackup {
    /// The times that it covers.
    pub fn time(&self, table: &Table) -> TimeRange {
        TimeRange { first: self.first, last: self.last.unwrap_or(table.window_of(self.first).last) }
    }
}

impl TableBackup {
    /// Its parts.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.windows.iter().flat_map(|window| window.shards.iter().flatten())
    }
}

impl Backup {
    /// The parts of all its tables.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.tables.iter().flat_map(TableBackup::parts)
    }
}

impl Part {
    /// The folder for the files of one shard of one window of a table.
    pub fn folder_for(table: &str, window: i64, shard: u32) -> String {
        let letters: String = table.chars().filter(char::is_ascii_alphanumeric).take(40).collect();
        let (hash, second) = (xxh3_64(table.as_bytes()) as u32, window.div_euclid(1_000_000));
        format!("{DATA}/{letters}-{hash:08x}/{second}-{shard}")
    }

    /// Whether a folder in `data` is named like those that hold a table's. Others are not looked into.
    pub(crate) fn is_tables_folder(folder: &str) -> bool {
        let is_hash = |text: &str| text.len() == 8 && text.chars().all(|it| it.is_ascii_hexdigit());
        let is_name = |text: &str| text.chars().all(|it| it.is_ascii_alphanumeric());
        leaf(folder).split_once('-').is_some_and(|(name, hash)| is_name(name) && is_hash(hash))
    }

    /// The same, for a folder in one of those.
    pub(crate) fn is_partitions_folder(folder: &str) -> bool {
        let numbers = leaf(folder).rsplit_once('-');
        numbers.is_some_and(|(second, shard)| {
            second.parse::<i64>().is_ok() && shard.parse::<u32>().is_ok()
        })
    }

    /// The folder that it is in.
    pub fn folder(&self) -> &str {
        self.list.rsplit_once('/').map_or("", |(folder, _)| folder)
    }
}

impl Repository {
    /// The names of the backups that were finished and have not been retired, oldest snapshot first.
    pub async fn names(&self) -> Result<Vec<String>> {
        let prunes = self.prunes().await?;
        Ok(self.names_after(BACKUPS, &prunes).await?.iter().map(ToString::to_string).collect())
    }

    /// The records in a folder that are left after some prunes, in order.
    pub(crate) async fn names_after(
        &self,
        folder: &str,
        prunes: &Prunes,
    ) -> Result<Vec<BackupName>> {
        let found = self.list(folder).await?.objects;
        let names = found.iter().filter_map(|it| BackupName::parse(leaf(&it.name)));
        let mut names = Vec::from_iter(names.filter(|name| !prunes.has_retired(name)));
        names.sort();
        Ok(names)
    }

    /// Reads the backup of this name, or else the latest of `cluster`, or else the latest. Returns it with its
    /// name, and with a note for the user if another cluster's may have been meant.
    pub async fn find(
        &self,
        name: Option<&str>,
        cluster: Owner,
    ) -> Result<(String, Backup, Option<String>)> {
        let mut names = self.names_after(BACKUPS, &self.prunes().await?).await?;
        names.retain(|other| name.is_none_or(|name| name == other.to_string()));
        let own = names.iter().rfind(|name| name.cluster == Some(cluster));
        let Some(found) = own.or(names.last()) else {
            let wanted = name.map_or("that was finished".into(), |name| format!("\"{name}\""));
            return Err(ErrorKind::UndefinedObject
                .error(format!("{} has no backup {wanted}", self.location.place))
                .with_hint("`trefoil backup --list` shows what it has."));
        };
        let is_plain = own == names.last() || names.iter().all(|it| it.cluster == found.cluster);
        let note =
            "the place also has backups of other clusters; `trefoil backup --list` shows them";
        let name = found.to_string();
        self.read(&name).await.map(|backup| (name, backup, (!is_plain).then(|| note.into())))
    }

    /// Reads the backup of this name.
    pub async fn read(&self, name: &str) -> Result<Backup> {
        self.read_in(BACKUPS, name).await
    }

    pub(crate) async fn read_in(&self, folder: &str, name: &str) -> Result<Backup> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u8,
        }
        let object = format!("{folder}/{name}");
        let bytes = self.get_bytes(&object).await?;
        let damaged = |error: serde_json::Error| self.damaged(&object, &error.to_string());
        let Versioned { format } = serde_json::from_slice(&bytes).map_err(damaged)?;
        if format::readable_version(&format::header_of(format)).is_none() {
            return Err(format::unknown_version(format_args!("backup {name}"), format));
        }
        // JSON has names, so the fields that format 12 lacks need no help. It stores the others as format 15 does.
        format::reading(format.max(15), || serde_json::from_slice(&bytes)).map_err(damaged)
    }

    /// The files of a part.
    pub async fn files_of(&self, part: &Part) -> Result<Vec<PartFile>> {
        let files: Vec<PartFile> = self.get(&part.list).await?;
        let is_plain = |name: &str| std::path::Path::new(name).file_name() == Some(name.as_ref());
        match files.iter().all(|file| is_plain(&file.name)) {
            true => Ok(files),
            false => Err(self.damaged(&part.list, "it names a file outside its folder")),
        }
    }

    /// Fails with `Corrupt` unless each of a part's files is there, and as long as it was. None is read.
    pub async fn check_present(&self, part: &Part) -> Result<()> {
        let (files, sizes) = tokio::try_join!(self.files_of(part), self.sizes(part.folder()))?;
        files.iter().try_for_each(|file| match sizes.get(&file.object) {
            None => Err(self.damaged(&file.object, "it is missing")),
            Some(&bytes) if bytes != file.bytes => {
                Err(self.damaged(&file.object, "it is not as long as it was written"))
            }
            Some(_) => Ok(()),
        })
    }
}
