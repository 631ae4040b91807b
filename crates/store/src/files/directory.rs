//! A replica's files: how they are named, made durable, checked and removed.
//!
//! Every file but the manifest has a number that is never used twice, and never changes once
//! written. It is removed when the manifest no longer names it and its last reader has let go.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_kernels::varint::{Cursor, put_compressed};
use trefoil_model::format::{self, HEADER_LEN, check_version, header, readable_version};
use trefoil_model::{Error, ErrorKind, Result};

pub const MANIFEST: &str = "manifest";
const NEXT_MANIFEST: &str = "manifest.next";
/// Present while the manifest is one whose name failed to sync. It need not outlive the page cache.
const UNSYNCED: &str = "unsynced";
/// What reading a bad sector gives.
const EIO: i32 = 5;

/// The highest number that this process has seen on any file. A replica can be deleted and made again
/// under the same path while views of the old one remain, and those must not find, or remove, a new
/// file by an old name.
static HIGHEST_NUMBER: AtomicU64 = AtomicU64::new(0);

/// The kinds of numbered file.
#[derive(Clone, Copy)]
pub enum Kind {
    Segment,
    Rollup,
    Series,
    /// Chunks of the memtable.
    Pack,
    /// Parts of transactions that have yet to be published.
    Staged,
    /// A copy of the manifest, for a peer to fetch.
    Checkpoint,
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::Segment, Self::Rollup, Self::Series, Self::Pack, Self::Staged, Self::Checkpoint];

    pub fn name(self, number: u64) -> String {
        let extension = match self {
            Self::Segment => "segment",
            Self::Rollup => "rollup",
            Self::Series => "series",
            Self::Pack => "pack",
            Self::Staged => "staged",
            Self::Checkpoint => "checkpoint",
        };
        format!("{number:08}.{extension}")
    }

    /// The number in `name`, if it is the name of a file of any kind.
    pub fn number_in(name: &str) -> Option<u64> {
        let number = name.split_once('.')?.0.parse().ok()?;
        Self::ALL.iter().any(|kind| kind.name(number) == name).then_some(number)
    }
}

/// A claim on a numbered file. Dropping it removes the file, unless the manifest names it.
pub struct StoredFile {
    pub number: u64,
    pub path: PathBuf,
    in_manifest: AtomicBool,
}

impl StoredFile {
    /// A file that the manifest in `dir` names.
    pub fn listed(dir: &Path, kind: Kind, number: u64) -> Self {
        Self { number, path: dir.join(kind.name(number)), in_manifest: true.into() }
    }

    /// Its name in its directory.
    pub fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    pub fn set_in_manifest(&self, named: bool) {
        self.in_manifest.store(named, Ordering::Relaxed);
    }
}

impl Drop for StoredFile {
    fn drop(&mut self) {
        if !*self.in_manifest.get_mut() {
            // What cannot be removed now is an orphan for the next open.
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// The directory that holds one replica.
pub struct Directory {
    pub path: PathBuf,
    poison: Mutex<Option<Error>>,
}

impl Directory {
    /// Opens or creates the directory, and lists its numbered files.
    pub fn open(path: &Path) -> Result<(Self, Vec<(u64, PathBuf)>)> {
        let is_full = match fs::create_dir_all(path) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => true,
            made => made.map(|()| false).map_err(failed(path))?,
        };
        let entries = match fs::read_dir(path) {
            // It is made again before anything is written.
            Err(error) if is_full && error.kind() == io::ErrorKind::NotFound => None,
            entries => Some(entries.map_err(failed(path))?),
        };
        let mut files = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry.map_err(failed(path))?;
            if let Some(number) = entry.file_name().to_str().and_then(Kind::number_in) {
                files.push((number, entry.path()));
            }
        }
        let highest = files.iter().map(|&(number, _)| number).max().unwrap_or(0);
        HIGHEST_NUMBER.fetch_max(highest, Ordering::Relaxed);
        Ok((Self { path: path.into(), poison: Mutex::default() }, files))
    }

    /// Keeps the number of a file that is missing from being used again.
    pub fn retire_number(&self, number: u64) {
        // No file that was really written has a number that could overflow.
        HIGHEST_NUMBER.fetch_max(number.min(u64::MAX / 2), Ordering::Relaxed);
    }

    /// Claims a name that no file has.
    pub fn claim(&self, kind: Kind) -> StoredFile {
        let number = HIGHEST_NUMBER.fetch_add(1, Ordering::Relaxed) + 1;
        let file = StoredFile::listed(&self.path, kind, number);
        file.set_in_manifest(false);
        file
    }

    /// Fails if an earlier failure has left it unknown what the disk holds.
    pub fn check_healthy(&self) -> Result<()> {
        self.poison.lock().clone().map_or(Ok(()), Err)
    }

    /// For when nothing is left that would rely on what was being written.
    pub fn forget_poison(&self) {
        *self.poison.lock() = None;
    }

    /// Makes a file or a directory durable.
    ///
    /// After a failed fsync the kernel may drop the pages and report success the next time, so a
    /// failure poisons the directory: nothing that is under way can be committed.
    pub fn sync(&self, file: &File, path: &Path) -> Result<()> {
        timed_sync(file).map_err(|error| self.poisoned(path, &error))
    }

    /// Writes a whole file durably. Its name is durable only once the manifest has been replaced.
    pub fn write(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        self.write_parts(path, &[bytes])
    }

    /// The same for bytes that do not lie together.
    pub fn write_parts(&self, path: &Path, parts: &[&[u8]]) -> Result<()> {
        let mut file = File::create(path).map_err(failed(path))?;
        parts.iter().try_for_each(|part| file.write_all(part)).map_err(failed(path))?;
        // Some file systems find out only now that they are full. Nothing relies on the file yet,
        // and the next attempt writes all of it again.
        timed_sync(&file).map_err(self.full_or_poisoned(path))
    }

    /// Replaces the manifest, atomically and durably. `new_files` says whether it names any file
    /// that the last one did not. After a failure the old one stands, or the directory is poisoned.
    pub fn replace_manifest(&self, bytes: &[u8], new_files: bool) -> Result<()> {
        self.check_healthy()?;
        let (next, manifest) = (self.path.join(NEXT_MANIFEST), self.path.join(MANIFEST));
        let directory = File::open(&self.path).map_err(failed(&self.path))?;
        self.write(&next, bytes)?;
        if new_files {
            self.sync(&directory, &self.path)?;
        }
        fs::rename(&next, &manifest).map_err(self.full_or_poisoned(&manifest))?;
        self.sync_manifests_name(&directory)
    }

    fn sync_manifests_name(&self, directory: &File) -> Result<()> {
        let (synced, note) = (self.sync(directory, &self.path), self.path.join(UNSYNCED));
        let _ = if synced.is_ok() { fs::remove_file(note) } else { File::create(note).map(drop) };
        synced
    }

    /// Makes the manifest that an earlier process left in place durable. If that process tried and
    /// failed, another fsync would prove nothing, so it is written anew.
    pub fn settle_manifest(&self) -> Result<()> {
        if !self.path.join(UNSYNCED).try_exists().map_err(failed(&self.path))? {
            return self.sync_manifests_name(&File::open(&self.path).map_err(failed(&self.path))?);
        }
        let manifest = self.path.join(MANIFEST);
        self.replace_manifest(&fs::read(&manifest).map_err(unreadable(&manifest))?, false)
    }

    /// Makes the directory, if it is not there, and makes its name durable.
    pub fn establish(&self) -> Result<()> {
        fs::create_dir_all(&self.path).map_err(failed(&self.path))?;
        let parent = self.path.join("..");
        let synced = self.sync(&File::open(&parent).map_err(failed(&parent))?, &parent);
        // If it is new it is empty, and the next attempt must make it again.
        synced.inspect_err(|_| _ = fs::remove_dir(&self.path))
    }

    fn full_or_poisoned(&self, path: &Path) -> impl Fn(io::Error) -> Error {
        move |error| match error.kind() {
            io::ErrorKind::StorageFull => failed(path)(error),
            _ => self.poisoned(path, &error),
        }
    }

    fn poisoned(&self, path: &Path, error: &io::Error) -> Error {
        let message = format!("{} could not be made durable: {error}", path.display());
        self.poison.lock().get_or_insert(ErrorKind::Io.error(message)).clone()
    }
}

/// Says which file an operation failed on.
pub fn failed(path: &Path) -> impl Fn(io::Error) -> Error + '_ {
    move |error| Error::from(error).context(path.display())
}

/// As [`failed`], for reading a file that must be there, and whole.
pub fn unreadable(path: &Path) -> impl Fn(io::Error) -> Error + '_ {
    move |error| match error.kind() {
        io::ErrorKind::NotFound => corrupt(path, "is missing"),
        io::ErrorKind::UnexpectedEof => corrupt(path, "is cut short"),
        _ if error.raw_os_error() == Some(EIO) => corrupt(path, "cannot be read from the disk"),
        _ => failed(path)(error),
    }
}

pub fn corrupt(path: &Path, fault: &str) -> Error {
    ErrorKind::Corrupt.error(format!("{} {fault}", path.display()))
}

/// The version of a file that begins with `bytes`.
pub fn check_header(path: &Path, bytes: &[u8]) -> Result<u8> {
    if let Some(version) = readable_version(bytes) {
        return Ok(version);
    }
    // Either way the file cannot be read. The node looks again before it replaces one.
    check_version(path.display(), bytes).map_err(|it| Error { kind: ErrorKind::Corrupt, ..it })?;
    Err(corrupt(path, "has a damaged header"))
}

/// The bytes of a small file that holds `value`: the header, the value compressed, and a checksum.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = header().to_vec();
    put_compressed(&mut bytes, &postcard::to_stdvec(value).expect("plain data serialises"));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Reads what [`seal`] made.
pub fn unseal<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).map_err(unreadable(path))?;
    let version = check_header(path, &bytes)?;
    let decode = || {
        let (body, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(())?;
        let mut scratch = Vec::new();
        let value = Cursor(body.get(HEADER_LEN..)?).compressed()?.expand(&mut scratch)?;
        format::decode(version, value.0).ok()
    };
    decode().ok_or_else(|| corrupt(path, "fails its checksum"))
}

fn timed_sync(file: &File) -> std::io::Result<()> {
    trefoil_resources::metrics::FSYNC.with(["replica"]).time(|| file.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_that_outlives_its_directory_spares_the_files_of_the_next() {
        let temp = tempfile::tempdir().unwrap();
        let claim = || Directory::open(temp.path()).unwrap().0.claim(Kind::Segment);
        let (old, new) = (claim(), claim());
        fs::write(&new.path, "rows").unwrap();
        drop(old);
        assert!(new.path.exists());
    }

    #[test]
    fn a_manifest_whose_name_failed_to_sync_is_written_anew_and_not_synced_again() {
        use std::os::unix::fs::MetadataExt;
        let temp = tempfile::tempdir().unwrap();
        let (directory, _) = Directory::open(temp.path()).unwrap();
        directory.replace_manifest(b"files", false).unwrap();
        let (manifest, note) = (temp.path().join(MANIFEST), temp.path().join(UNSYNCED));
        let inode = || fs::metadata(&manifest).unwrap().ino();
        let first = inode();
        directory.settle_manifest().unwrap();
        assert_eq!(inode(), first);

        fs::write(&note, "").unwrap();
        directory.settle_manifest().unwrap();
        assert!(inode() != first && fs::read(&manifest).unwrap() == b"files" && !note.exists());
    }

    #[test]
    fn nothing_is_saved_after_a_failed_fsync() {
        let temp = tempfile::tempdir().unwrap();
        let (directory, _) = Directory::open(temp.path()).unwrap();
        // A pipe refuses fsync.
        let pipe = File::from(std::os::fd::OwnedFd::from(io::pipe().unwrap().1));
        assert!(directory.sync(&pipe, Path::new("pipe")).is_err());
        assert_eq!(directory.replace_manifest(b"", false).unwrap_err().kind, ErrorKind::Io);
        assert!(!temp.path().join(MANIFEST).exists());
    }
}
