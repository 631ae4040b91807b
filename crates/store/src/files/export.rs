//! Exports: a replica as it was at one stamp, as a folder of files that a backup copies.
//!
//! Nearly all of a replica's segments were written before the stamp, and go into the folder as hard
//! links, which cost no space and outlive merges, restarts and the replica itself. Packed chunks are flushed into it. The
//! rest of the memtable, and any segment that has later changes in it, are read at the stamp and written again. The folder has a
//! manifest, so it is a [checkpoint](super::checkpoint) like any other, of a replica that has no log.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::format::HEADER_LEN;
use trefoil_model::{Content, ErrorKind, LogPosition, Result, Stamp};

use super::directory::{Kind, MANIFEST, StoredFile, failed, seal, unreadable, unseal};
use super::manifest::Manifest;
use crate::View;
use crate::audit::check_rows;
use crate::compaction::rewrite::Rewriter;
use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::read::content::Holder;
use crate::replacements::{Replacements, WithReplacements};
use crate::rowset::Visibility;
use crate::segment::{Extent, Segment, check_bytes};
use crate::version::{Progress, SeriesFile, Version};
use crate::write::writers::Writers;

/// One file of an export.
#[derive(Clone, Debug)]
pub struct ExportedFile {
    /// Its name in the folder.
    pub name: String,
    /// The same for all files with these bytes, whatever their names. Of a segment only the header is
    /// read to find it.
    pub key: u128,
    /// Its length.
    pub bytes: u64,
    index: Option<Extent>,
}

impl ExportedFile {
    /// Fails with `Corrupt` unless every byte passes its checksum.
    pub fn check(&self, dir: &Path) -> Result<()> {
        let path = dir.join(&self.name);
        self.index.map_or_else(|| unseal::<()>(&path), |index| check_bytes(&path, index))
    }
}

/// The files of the export in `dir`.
pub fn exported_files(dir: &Path) -> Result<Vec<ExportedFile>> {
    let version = load(dir)?;
    let small = |name: String| {
        let path = dir.join(&name);
        let bytes = fs::read(&path).map_err(unreadable(&path))?;
        Ok(ExportedFile { name, key: Digest::of(&bytes).0, bytes: bytes.len() as u64, index: None })
    };
    // The index has the digest of the rows, and checksums that lead to every byte but the header's.
    let indexed = |Segment { file, index_extent, index, .. }: &Segment| {
        let mut header = [0; HEADER_LEN];
        let read = fs::File::open(&file.path).and_then(|mut it| it.read_exact(&mut header));
        read.map_err(unreadable(&file.path))?;
        let identity =
            postcard::to_stdvec(&(header, index_extent, index)).expect("plain data serialises");
        let (key, bytes) = (Digest::of(&identity).0, index_extent.end());
        Ok(ExportedFile { name: file.name(), key, bytes, index: Some(*index_extent) })
    };
    let names = version.series_file.iter().map(|it| it.file.name()).chain([MANIFEST.to_owned()]);
    version.indexed_files().map(indexed).chain(names.map(small)).collect()
}

fn load(dir: &Path) -> Result<Version> {
    Manifest::read(&dir.join(MANIFEST))?.load(|kind, at| Ok(StoredFile::listed(dir, kind, at)))
}

impl View {
    /// Whether no write has ever been applied to the replica.
    pub fn is_unwritten(&self) -> bool {
        self.last_write() == Visibility::ALWAYS
    }

    /// The last stamp of a write of which it holds only some [parts](crate::Replica::apply_part).
    pub fn unfinished_write(&self) -> Option<Stamp> {
        self.0.unfinished().map(|stamps| stamps.end)
    }

    /// The content of all the rows at `stamp`. It reads no file if nothing has been written since.
    pub fn content_at(&self, stamp: Stamp) -> Result<Content> {
        if stamp >= self.last_write() {
            return Ok(self.0.content());
        }
        self.0.check_readable(stamp)?;
        let change = self.0.awake()?.change_since(stamp, &Predicate::ALL);
        Ok(self.0.content() - change.inspect_err(|error| self.0.alarm.note(error))?)
    }
}

impl Rewriter<'_> {
    /// Makes the folder `dir` of the version at this rewriter's stamp, where its rows have this `content`.
    /// Only the segments that `keeps` chooses stay as they are. Nothing is synced.
    pub fn export(
        &self,
        content: Content,
        keeps: impl Fn(&Segment) -> bool,
        dir: &Path,
    ) -> Result<()> {
        let version = self.version;
        let (mut segments, others): (Vec<_>, Vec<_>) =
            version.segments.iter().cloned().partition(|segment| keeps(&segment.data));
        let is_kept = |chunk: &WithReplacements<Chunk>| chunk.data.is_written_by(self.stamp);
        let (packed, later): (Vec<_>, Vec<_>) = version.packed().iter().cloned().partition(is_kept);
        let flushed = if packed.is_empty() { Vec::new() } else { self.flush(&packed)? };
        let last_write = if segments.is_empty() && flushed.is_empty() {
            Visibility::ALWAYS
        } else {
            self.stamp.min(version.applied.stamp)
        };
        let mut rollups = Vec::clone(&version.rollups);
        rollups.retain(|rollup| {
            keeps(&rollup.data) && !others.iter().any(|it| rollup.has(it.data.file.number))
        });

        let memtable = later.iter().chain(&version.memtable[version.packed().len()..]);
        let holders = others.iter().map(Holder::Segment).chain(memtable.map(Holder::Chunk));
        let written = [flushed, self.write_live_rows(holders)?].concat();
        let mut series_file = version.series_file.clone();
        // The tombstones of a segment that stays may name series that have no row left.
        let is_empty = written.is_empty() && segments.is_empty();
        if !is_empty && version.series() > series_file.as_ref().map_or(0, |it| it.series) {
            let (new, bytes) =
                SeriesFile::of(&version.dictionary, self.directory.claim(Kind::Series));
            fs::write(&new.file.path, &bytes).map_err(failed(&new.file.path))?;
            series_file = Some(Arc::new(new));
        }
        segments.extend(
            written.into_iter().map(|data| WithReplacements::with(data, Replacements::default())),
        );

        let (rows, digest) = (content.rows, Digest(content.digest));
        let flushed = Progress { stamp: last_write, rows, digest, ..Progress::default() };
        let (segments, rollups) = (Arc::new(segments), Arc::new(rollups));
        let empty = Version::empty(Arc::clone(&version.table));
        let export = Version { series_file, segments, rollups, flushed, ..empty };

        fs::create_dir_all(dir).map_err(failed(dir))?;
        for file in export.files() {
            fs::hard_link(&file.path, dir.join(file.name())).map_err(unreadable(&file.path))?;
        }
        let manifest = dir.join(MANIFEST);
        fs::write(&manifest, seal(&Manifest::of(&export, &Writers::default())))
            .map_err(failed(&manifest))
    }

    /// Writes the rows that are live at the stamp as if they had always been there, a memtable at a time.
    fn write_live_rows<'a>(
        &self,
        holders: impl Iterator<Item = Holder<'a>>,
    ) -> Result<Vec<Arc<Segment>>> {
        let predicate = Predicate { stamp: self.stamp, ..Predicate::ALL };
        let (mut segments, mut chunks, mut bytes) = (Vec::new(), Vec::new(), 0);
        for holder in holders {
            holder.read(self.version, &predicate, |rows| {
                let chunk = Chunk::new(rows, Visibility::ALWAYS, &self.version.dictionary);
                bytes += chunk.bytes();
                chunks.push(WithReplacements::new(chunk));
                if bytes >= self.options.buffer_bytes {
                    segments.extend(self.flush(&std::mem::take(&mut chunks))?);
                    bytes = 0;
                }
                Ok(())
            })?;
        }
        if !chunks.is_empty() {
            segments.extend(self.flush(&chunks)?);
        }
        Ok(segments)
    }
}

/// Makes the export in `dir`, which must have this `content`, a checkpoint of `owner`'s replica whose only
/// write is the one at `position` and `stamp`.
///
/// An export holds stamps of the cluster that made it. Those of another cluster are nearly always higher,
/// since both begin at the time of day. If they are not, it is given to `rewrite`, which must make an export
/// without stamps in another folder. Returns the folder that is to be installed.
pub fn as_checkpoint(
    dir: &Path,
    owner: crate::Owner,
    content: Content,
    (position, stamp): (LogPosition, Stamp),
    rewrite: impl FnOnce(&Version, &Path) -> Result<()>,
) -> Result<std::path::PathBuf> {
    let (mut dir, version) = (dir.to_owned(), Arc::new(load(dir)?));
    if version.content() != content {
        return Err(ErrorKind::Corrupt.error(format!("{} holds other rows", dir.display())));
    }
    if version.applied.stamp > stamp {
        check_rows(&version)?;
        dir.push("rewritten");
        let _ = fs::remove_dir_all(&dir);
        rewrite(&*version.awake()?, &dir)?;
    }
    claim(&dir, &Writers::default(), |export| Version {
        owner,
        flushed: Progress { position, stamp, ..export.flushed },
        ..export
    })?;
    Ok(dir)
}

/// Makes the export in `dir`, which is of a flushed `version` at `stamp`, a checkpoint of that version's replica. It
/// gets the version's position and staged parts, and cannot be read before the stamp.
pub fn as_own_checkpoint(
    dir: &Path,
    version: &Version,
    stamp: Stamp,
    writers: &Writers,
) -> Result<()> {
    for file in version.flushed_transactions.files() {
        fs::hard_link(&file.path, dir.join(file.name())).map_err(unreadable(&file.path))?;
    }
    claim(dir, writers, |export| Version {
        owner: version.owner,
        flushed: Progress { position: version.flushed.position, stamp, ..export.flushed },
        flushed_transactions: Arc::clone(&version.flushed_transactions),
        donors_horizon: stamp,
        ..export
    })
}

/// Gives the export in `dir` the manifest of what `edit` makes of it.
fn claim(dir: &Path, writers: &Writers, edit: impl FnOnce(Version) -> Version) -> Result<()> {
    let manifest = Manifest::of(&edit(load(dir)?), writers);
    // A crash must leave one manifest or the other, since this is then done again.
    let (draft, path) = (dir.join("manifest.next"), dir.join(MANIFEST));
    fs::write(&draft, seal(&manifest))
        .and_then(|()| fs::File::open(&draft)?.sync_all())
        .and_then(|()| fs::rename(&draft, &path))
        .map_err(failed(&path))
}
