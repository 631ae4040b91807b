//! Copying a replica: one end pins its files, and the other adopts copies of them as they are.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use foldhash::HashSet;
use trefoil_model::{Content, Error, ErrorKind, LogPosition, Result, Table};

use super::difference::Difference;
use super::directory::{Directory, Kind, MANIFEST, StoredFile, failed, seal, unreadable};
use super::manifest::Manifest;
use crate::Owner;
use crate::audit::{check_files, check_rows_beside};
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

/// What a copy takes the place of. That decides which files it needs, and how they are checked.
pub enum Predecessor {
    /// Nothing that counts. Checksums are then enough, and the rows are checked as they are sorted.
    Nothing,
    /// A replica that is given up. It may be the last that is right, so every row of the copy is checked.
    Replaced,
    /// The same, but an earlier state of the peer's, which keeps its segments wherever the two do not differ.
    /// If the result is not the peer's content, installing fails with `Mismatch`.
    Behind(Box<Checkpoint>),
}

impl Predecessor {
    /// The part of the manifest in `staging` that must be fetched, and what makes up the rest.
    fn split(&self, peers: Manifest, staging: &Path) -> Result<(Manifest, Option<Difference<'_>>)> {
        let Self::Behind(own) = self else { return Ok((peers, None)) };
        let version = peers.load(|kind, number| Ok(StoredFile::listed(staging, kind, number)))?;
        Ok(match Difference::between(&own.version, &version) {
            Some(it) => (Manifest::of(&it.to_fetch(version), &peers.writers), Some(it)),
            None => (peers, None),
        })
    }
}

/// Given a checkpoint's manifest in `staging`, names the files that have yet to be copied there.
///
/// A segment that an earlier attempt left is kept if the manifest's checksums vouch for every byte
/// of it, whichever checkpoint it came with. Everything else is removed.
pub fn still_to_copy(staging: &Path, predecessor: &Predecessor) -> Result<Vec<String>> {
    let (whole, mut missing) = (Manifest::read(&staging.join(MANIFEST))?, Vec::new());
    // Files that the predecessor makes needless stay, in case it turns out to be of no use.
    let mut kept = HashSet::from_iter(whole.files().map(|it| it.0).chain([MANIFEST.to_owned()]));
    let (manifest, _) = predecessor.split(whole, staging)?;
    for (name, index) in manifest.files() {
        if index.is_none_or(|index| check_bytes(&staging.join(&name), index).is_err()) {
            kept.remove(&name);
            missing.push(name);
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

/// Links the files in `staging` into `directory` under new numbers, durably, and checks them, telling
/// `checked` the bytes of each. They are removed again unless a manifest comes to name them.
pub(crate) fn adopt(
    directory: &Directory,
    (staging, predecessor): (&Path, &Predecessor),
    (owner, table): (Owner, &Arc<Table>),
    checked: &dyn Fn(u64),
) -> Result<(Version, Writers)> {
    let manifest = Manifest::read_of(&staging.join(MANIFEST), owner, table)?;
    let (manifest, difference) = predecessor.split(manifest, staging)?;
    let mut version = manifest.load(|kind, number| {
        let (source, file) = (staging.join(kind.name(number)), directory.claim(kind));
        fs::hard_link(&source, &file.path).map_err(unreadable(&source))?;
        directory.sync(&File::open(&file.path).map_err(failed(&file.path))?, &file.path)?;
        Ok(file)
    })?;
    match (predecessor, difference) {
        (Predecessor::Nothing, _) => check_files(&version, checked)?,
        (_, None) => check_rows_beside(&version, Content::default(), checked)?,
        (_, Some(difference)) => {
            let complete = || {
                check_rows_beside(&version, difference.kept_content()?, checked)?;
                difference.complete(version.clone())
            };
            // Either side may be at fault, or neither.
            version = complete().map_err(|error| match error.kind {
                ErrorKind::Corrupt | ErrorKind::Io => Error { kind: ErrorKind::Mismatch, ..error },
                _ => error,
            })?;
        }
    }
    Ok((version, manifest.writers))
}
