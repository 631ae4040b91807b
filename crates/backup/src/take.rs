//! Adding a backup to a place: which files it may share, what it calls the others, and when it exists.
//!
//! A file may be shared if the latest backup lists it, or an interrupted backup of the same generation has sent
//! it. [`prune`](crate::prune) says why no prune can delete one of those. Each is read against its checksum first,
//! and none is shared that anybody has found damaged, since another reader may get other bytes from a cache.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result};
use xxhash_rust::xxh3::xxh3_128;

use crate::index::BACKUPS;
use crate::names::{BackupName, FileName, is_id, leaf};
use crate::{Backup, Owner, Part, PartFile, Repository};

pub(crate) const FINISHING: &str = "finishing";
/// A release of format 12 does not see backups that bear a cluster's id, and would prune their files. It stops at
/// this record in `finishing` instead, as one of a later format.
pub(crate) const LATER_FORMAT: &str = "9999999999-Z-000000000000000000";
const DAMAGED: &str = "damaged";

/// How a place stood when a backup began.
#[derive(PartialEq, Eq)]
pub struct Start {
    /// The name of its latest backup.
    pub latest: Option<String>,
    generation: u64,
    number: u64,
    has_had_format_12: bool,
    /// Each note of damage, with the object that it names.
    damage: HashMap<String, String>,
}

/// Where one part of a backup goes, and what it may share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Destination {
    folder: String,
    generation: u64,
    /// The latest backup's part in that folder.
    earlier: Option<Part>,
    /// Whether files that are there are written again.
    pub full: bool,
}

/// A [`Destination`], with what its folder holds.
pub struct Shelf<'a> {
    repository: &'a Repository,
    to: &'a Destination,
    /// The objects of the earlier part, by their keys.
    listed: HashMap<u128, String>,
    sizes: HashMap<String, u64>,
}

impl Start {
    /// Where the part for a folder goes, given the latest backup's.
    pub fn destination(&self, folder: String, earlier: Option<Part>, full: bool) -> Destination {
        let full = full || self.damage.values().any(|object| folder_of(object) == folder);
        Destination { folder, generation: self.generation, earlier, full }
    }
}

impl Destination {
    /// The folder.
    pub fn folder(&self) -> &str {
        &self.folder
    }

    /// The latest backup's part in it.
    pub fn earlier(&self) -> Option<&Part> {
        self.earlier.as_ref()
    }

    fn name(&self, key: u128) -> String {
        FileName { key, generation: self.generation }.within(&self.folder)
    }
}

impl Shelf<'_> {
    /// The object for a file with this key. All files with one key have the same bytes.
    pub fn object_for(&self, key: u128) -> String {
        self.listed.get(&key).cloned().unwrap_or_else(|| self.to.name(key))
    }

    /// Whether a file is there, whole and durable, so that it need not be sent. `pace` is told of what is read.
    pub async fn has<Turn: Future<Output = ()>>(
        &self,
        PartFile { object, bytes, .. }: &PartFile,
        pace: impl Fn(u64) -> Turn,
    ) -> Result<bool> {
        if self.to.full || self.sizes.get(object) != Some(bytes) {
            return Ok(false);
        }
        // A sector that cannot be read is as bad as one that has changed, and sending does no harm.
        if self.repository.download((object, *bytes), None, pace).await.is_err() {
            return Ok(false);
        }
        if !FileName::parse(object).is_some_and(|name| self.listed.contains_key(&name.key)) {
            self.repository.sync_name(object).await?;
        }
        Ok(true)
    }

    /// Writes the list of the part's files, and returns the object's name.
    pub async fn put_list(&self, files: &[PartFile]) -> Result<String> {
        let key = xxh3_128(&serde_json::to_vec(files).expect("plain data serialises"));
        let is_same = |list: &&String| FileName::parse(list).is_some_and(|it| it.key == key);
        let earlier = self.to.earlier.as_ref().map(|part| &part.list).filter(is_same);
        let name = earlier.cloned().unwrap_or_else(|| self.to.name(key));
        self.repository.put(&name, &files).await.map(|()| name)
    }
}

impl Repository {
    /// Begins a backup. Its snapshot must be taken after this, and before [`is_current`](Self::is_current).
    pub async fn start(&self) -> Result<Start> {
        // A backup removes the notes after it has become the latest, so they are read first.
        let (damage, prunes) = (self.damage().await?, self.prunes().await?);
        let mut names = self.names_after(BACKUPS, &prunes).await?;
        let has_had_format_12 = names.iter().any(|it| it.cluster.is_none());
        let latest = names.pop();
        // A name below one that has been retired would count as retired too.
        let number =
            latest.iter().chain(prunes.retired.values()).map(|it| it.number).max().unwrap_or(0) + 1;
        let latest = latest.map(|name| name.to_string());
        Ok(Start { latest, generation: prunes.generation, number, has_had_format_12, damage })
    }

    /// Whether a backup that began now would begin in the same way. If not, it must start again.
    pub async fn is_current(&self, start: &Start) -> Result<bool> {
        Ok(self.start().await? == *start)
    }

    /// Finds out what a part's folder holds.
    pub async fn shelf<'a>(&'a self, to: &'a Destination) -> Result<Shelf<'a>> {
        let mut listed = HashMap::new();
        if let Some(part) = &to.earlier {
            let files = match self.files_of(part).await {
                Err(error) if error.kind == ErrorKind::Corrupt => Vec::new(),
                files => files?,
            };
            let own = files.into_iter().filter(|file| folder_of(&file.object) == to.folder);
            listed.extend(own.filter_map(|it| Some((FileName::parse(&it.object)?.key, it.object))));
        }
        Ok(Shelf { repository: self, to, listed, sizes: self.sizes(&to.folder).await? })
    }

    /// Adds a backup whose parts are all there, and returns its name, which shows `time` and `cluster`.
    pub async fn commit(
        &self,
        start: &Start,
        backup: &Backup,
        time: &str,
        cluster: Owner,
    ) -> Result<String> {
        let mended = self.check_new_damage(start, backup).await?;
        let name = BackupName::new(start.number, backup.snapshot, time, cluster);
        if start.has_had_format_12 {
            let record = serde_json::json!({ "format": backup.format });
            self.put(&format!("{FINISHING}/{LATER_FORMAT}"), &record).await?;
        }
        let intent = format!("{FINISHING}/{name}");
        self.put(&intent, backup).await?;
        if let Err(error) = self.check_not_pruned(start).await {
            let _ = self.delete(&intent).await;
            return Err(error);
        }
        // If this fails it may still arrive, so the intent stays until a prune retires its name.
        self.put(&format!("{BACKUPS}/{name}"), backup).await?;
        for done in start.damage.keys().chain(&mended).chain([&intent]) {
            let _ = self.delete(done).await;
        }
        Ok(name.to_string())
    }

    /// Fails if a prune has begun since a backup did, which may have deleted its files.
    pub async fn check_not_pruned(&self, start: &Start) -> Result<()> {
        if self.prunes().await?.generation == start.generation {
            return Ok(());
        }
        let place = &self.location.place;
        Err(ErrorKind::Overloaded
            .error(format!("another command has pruned {place} while this backup was being taken"))
            .with_hint("One of the two was silent for over ten minutes. Take the backup again."))
    }

    /// Keeps later backups from sharing an object that has failed its checksum, if the place can be written.
    pub async fn note_damage(&self, object: &str) {
        let _ = self.put(&format!("{DAMAGED}/{:016x}", rand::random::<u64>()), &object).await;
    }

    async fn damage(&self) -> Result<HashMap<String, String>> {
        let mut notes = HashMap::new();
        for note in self.list(DAMAGED).await?.objects.into_iter().filter(|it| is_id(leaf(&it.name)))
        {
            match self.get(&note.name).await {
                Ok(object) => drop(notes.insert(note.name, object)),
                Err(error) if error.kind == ErrorKind::Corrupt => {}
                Err(error) => return Err(error),
            }
        }
        Ok(notes)
    }

    /// Fails if a backup has a file that was found damaged while it was being taken, and still is.
    /// Returns the notes on those that it has mended.
    async fn check_new_damage(&self, start: &Start, backup: &Backup) -> Result<Vec<String>> {
        let (mut damage, mut mended) = (self.damage().await?, Vec::new());
        damage.retain(|note, _| !start.damage.contains_key(note));
        for (note, object) in &damage {
            for part in backup.parts().filter(|part| part.folder() == folder_of(object)) {
                for file in self.files_of(part).await?.iter().filter(|it| it.object == *object) {
                    self.download((object, file.bytes), None, |_| std::future::ready(())).await?;
                    mended.push(note.clone());
                }
            }
        }
        Ok(mended)
    }
}

fn folder_of(object: &str) -> &str {
    object.rsplit_once('/').map_or("", |(folder, _)| folder)
}
