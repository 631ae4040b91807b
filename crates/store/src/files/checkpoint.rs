//! Copying a replica: one end pins its files, and the other adopts copies of them as they are.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use foldhash::HashSet;
use trefoil_model::{LogPosition, Result, Table};

use super::directory::{Directory, Kind, MANIFEST, StoredFile, failed, seal, unreadable};
use super::manifest::Manifest;
use crate::Owner;
use crate::audit::check_rows;
use crate::segment::check_bytes;
use crate::version::Version;
use crate::write::writers::Writers;

/// The name of the file that a copy begins with.
pub const MANIFEST_NAME: &str = MANIFEST;

/// The files of a replica at one log position. They stay on disk, unchanged, until it is dropped.
pub struct Checkpoint {
    /// A copy, since the replica's own is replaced at every flush.
    manifest: StoredFile,
    version: Version,
}

impl Checkpoint {
    /// Pins the flushed part of `version`, given the writers as they then were.
    pub(crate) fn new(directory: &Directory, version: &Version, writers: &Writers) -> Result<Self> {
        let manifest = directory.claim(Kind::Checkpoint);
        let bytes = seal(&Manifest::of(version, writers));
        fs::write(&manifest.path, bytes).map_err(failed(&manifest.path))?;
        Ok(Self { manifest, version: version.flushed_part() })
    }

    /// The last entry that the files cover.
    pub fn position(&self) -> LogPosition {
        self.version.flushed.position
    }

    /// The name that each file must have in the staging directory, and where to read it.
    pub fn files(&self) -> Vec<(String, PathBuf)> {
        let named = |file: &StoredFile| (file.name(), file.path.clone());
        let manifest = (MANIFEST.to_owned(), self.manifest.path.clone());
        self.version.files().map(named).chain([manifest]).collect()
    }
}

/// Given a checkpoint's manifest in `staging`, names the files that have yet to be copied there.
///
/// A segment that an earlier attempt left is kept if the manifest's checksums vouch for every byte
/// of it, whichever checkpoint it came with. Everything else is removed.
pub fn still_to_copy(staging: &Path) -> Result<Vec<String>> {
    let (mut kept, mut missing) = (HashSet::from_iter([MANIFEST.to_owned()]), Vec::new());
    for (name, index) in Manifest::read(&staging.join(MANIFEST))?.files() {
        match index.map(|index| check_bytes(&staging.join(&name), index)) {
            Some(Ok(())) => _ = kept.insert(name),
            _ => missing.push(name),
        }
    }
    for entry in fs::read_dir(staging).map_err(failed(staging))? {
        let entry = entry.map_err(failed(staging))?;
        if !kept.contains(&*entry.file_name().to_string_lossy()) {
            fs::remove_file(entry.path()).map_err(failed(&entry.path()))?;
        }
    }
    Ok(missing)
}

/// Links the files in `staging` into `directory` under new numbers, durably, and checks every row
/// of them. They are removed again unless a manifest comes to name them.
pub(crate) fn adopt(
    directory: &Directory,
    staging: &Path,
    owner: Owner,
    table: &Arc<Table>,
) -> Result<(Version, Writers)> {
    let manifest = Manifest::read_of(&staging.join(MANIFEST), owner, table)?;
    let version = manifest.load(|kind, number| {
        let (source, file) = (staging.join(kind.name(number)), directory.claim(kind));
        fs::hard_link(&source, &file.path).map_err(unreadable(&source))?;
        directory.sync(&File::open(&file.path).map_err(failed(&file.path))?, &file.path)?;
        Ok(file)
    })?;
    check_rows(&version)?;
    Ok((version, manifest.writers))
}
