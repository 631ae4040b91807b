//! The data directory.
//!
//! ```text
//! lock          held while the node runs
//! disk          the directory's random id, drawn before the node first joins
//! cluster-ID    empty; its name has the cluster's id
//! founding      the order of `trefoil init`, until the node has carried it out
//! identity      its cluster and its name there, once it has joined
//! catalog       its latest copy of the catalog, to find its peers and replicas after a restart
//! hosted        a copy that may be later, saved before a replica of a new partition was started
//! voter         on a voter of the catalog: its state machine, as of a position in its log
//! lapses        on such a voter: the lapses of the catalog's group that it has yet to note
//! format        present once an upgrade is being finished: the version that its program must know
//! inode         that of the log's mark, which tells these files from copies of them
//! log/          the write-ahead log of all its Raft groups
//! replicas/N/   its replica of partition N, and any checkpoint that is on its way in
//! backups/      hard links to the files that a backup has yet to send
//! suspended     present while the node waits for a forced recovery
//! recovery      the plan of the last forced recovery
//! allow-recovery  put there by `trefoil recover --data-dir`, while it runs
//! retired       present from when the disk is found old or damaged until the node has a new name
//! former-*/     what the disk held before that, until the cluster is known to have it all
//! set-aside/    entries and replicas that it gave up, and that their groups are not known to have
//! apply-delay   put there by an operator, to rehearse lag
//! scratch/      queries' spills; emptied at each start
//! ```

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use trefoil_model::format::{self, HEADER_LEN, NAME, check_version, unknown_version};
use trefoil_model::{Error, ErrorKind, PartitionId, Result};

/// How many of the replicas' files, beside their manifests, are checked for their version at a start.
/// Any others are checked before they are replaced as damaged.
const HEADERS_READ: usize = 20_000;

/// A data directory that no other process is using.
pub(crate) struct Disk {
    root: PathBuf,
    lock: File,
}

impl Drop for Disk {
    /// Closing the file would not do: a process that another thread is just starting shares it, and so the lock.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl Disk {
    /// Fails before it changes anything if the directory has a file of another version.
    pub fn open(root: &Path) -> Result<Self> {
        check_formats(root)?;
        check_has_no_strangers_folder(root)?;
        let at_root = |error: io::Error| Error::from(error).context(root.display());
        fs::create_dir_all(root).map_err(at_root)?;
        let lock = File::create(root.join("lock")).map_err(at_root)?;
        lock.try_lock().map_err(|_| {
            ErrorKind::Io
                .error(format!("another node is running on {}", root.display()))
                .with_hint("Stop it, or give this node a data directory of its own.")
        })?;
        let disk = Self { root: root.to_owned(), lock };
        remove_dir_if_present(&disk.scratch()).map_err(at_root)?;
        for dir in [disk.scratch(), disk.replicas()] {
            fs::create_dir_all(dir).map_err(at_root)?;
        }
        // A process that was killed may have left a file in place whose name is not yet durable.
        sync_dir(root).map_err(at_root)?;
        if !disk.has_log()? {
            sync_ancestors(root).map_err(at_root)?;
        }
        Ok(disk)
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn log(&self) -> PathBuf {
        self.root.join("log")
    }

    /// Fails if that cannot be told, since a disk without its log is retired.
    pub fn has_log(&self) -> Result<bool> {
        exists(&self.log())
    }

    pub fn replicas(&self) -> PathBuf {
        self.root.join("replicas")
    }

    /// The partitions that have a folder here.
    pub fn stored_partitions(&self) -> Result<Vec<PartitionId>> {
        let dirs: Vec<_> = fs::read_dir(self.replicas())?.collect::<io::Result<_>>()?;
        let ids =
            dirs.iter().filter_map(|dir| dir.file_name().to_str()?.parse().ok().map(PartitionId));
        Ok(ids.filter(|&id| id != PartitionId::CATALOG).collect())
    }

    pub fn set_aside(&self) -> PathBuf {
        self.root.join(trefoil_log::SET_ASIDE)
    }

    pub fn scratch(&self) -> PathBuf {
        self.root.join("scratch")
    }

    /// Replaces a small file, atomically and durably. `backup/place.rs` must know its name.
    pub fn save(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.save_as(format::active(), name, value)
    }

    /// The same, in some version of the format.
    pub fn save_as(&self, version: u8, name: &str, value: &impl Serialize) -> Result<()> {
        let body = postcard::to_stdvec(value).expect("small files always serialise");
        let (path, draft) = (self.root.join(name), self.root.join(format!("{name}.new")));
        let write = || {
            // Opened first, so that only the fsync can fail once the new file is in place.
            let root = File::open(&self.root)?;
            let mut file = File::create(&draft)?;
            let content = [&format::header_of(version)[..], &body].concat();
            file.write_all(&[&crc32fast::hash(&content).to_le_bytes(), &content[..]].concat())?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            root.sync_all()
        };
        write().map_err(|error| Error::from(error).context(path.display()))
    }

    /// Removes a small file, durably.
    pub fn forget(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.root.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(sync_dir(&self.root)?),
        }
    }

    /// Reads what [`save`](Self::save) wrote, if it ever did.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        load_from(&self.root, name)
    }
}

/// As [`Disk::load`], from a data directory that is not open.
pub(crate) fn load_from<T: DeserializeOwned>(root: &Path, name: &str) -> Result<Option<T>> {
    let path = root.join(name);
    let Some((version, body)) = read(&path)? else { return Ok(None) };
    format::decode(version, &body).map(Some).map_err(|_| {
        ErrorKind::UnknownFormat.error(format!(
            "{} is from another version of Trefoil; run the one that wrote it",
            path.display()
        ))
    })
}

/// The version in which a small file was saved, if it ever was.
pub(crate) fn version_in(root: &Path, name: &str) -> Result<Option<u8>> {
    Ok(read(&root.join(name))?.map(|(version, _)| version))
}

fn read(path: &Path) -> Result<Option<(u8, Vec<u8>)>> {
    match fs::read(path) {
        Ok(bytes) => body_of(path, &bytes).map(Some),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::from(error).context(path.display())),
    }
}

/// A small file is a checksum of the rest, the header, and its body. This returns its version too.
fn body_of(path: &Path, bytes: &[u8]) -> Result<(u8, Vec<u8>)> {
    let damaged = || ErrorKind::Corrupt.error(format!("{} is damaged", path.display()));
    let (checksum, content) = bytes.split_first_chunk().ok_or_else(damaged)?;
    check_version(path.display(), content)?;
    let is_intact = crc32fast::hash(content) == u32::from_le_bytes(*checksum);
    let (&[.., version], body) =
        content.split_first_chunk::<HEADER_LEN>().filter(|_| is_intact).ok_or_else(damaged)?;
    match format::readable_version(content) {
        Some(version) => Ok((version, body.to_vec())),
        None => Err(unknown_version(path.display(), version)),
    }
}

/// Fails if a directory that no node has used has a `scratch` folder with somebody's files, since each start empties that.
fn check_has_no_strangers_folder(root: &Path) -> Result<()> {
    for own in ["lock", "disk", "identity"] {
        if exists(&root.join(own))? {
            return Ok(());
        }
    }
    let scratch = root.join("scratch");
    let is_spill = |name: &str| name.starts_with("datafusion-") || name.starts_with("worker-");
    let mut entries = fs::read_dir(&scratch).into_iter().flatten().flatten();
    if entries.all(|it| it.file_name().to_str().is_some_and(is_spill)) {
        return Ok(());
    }
    Err(ErrorKind::InvalidParameter
        .error(format!("{} is not a node's, and a node would empty it", scratch.display()))
        .with_hint("Move it away, or give the node an empty data directory."))
}

fn check_formats(root: &Path) -> Result<()> {
    let entries =
        |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    for path in entries(root).filter(|path| path.is_file() && path.extension().is_none()) {
        let mut bytes = Vec::new();
        let mut read = |most| File::open(&path)?.take(most).read_to_end(&mut bytes);
        // Anything else may have been left here, and may be large.
        if read(12).is_ok()
            && bytes.get(4..11) == Some(&NAME)
            && format::readable_version(&bytes[4..]).is_none()
        {
            match body_of(&path, &fs::read(&path).unwrap_or_default()) {
                Err(error) if error.kind == ErrorKind::UnknownFormat => return Err(error),
                _ => {}
            }
        }
    }
    match trefoil_log::check_format(&root.join("log")) {
        // Opening the log checks again, and one that cannot be read may have to be set aside instead.
        Err(error) if error.kind == ErrorKind::Io => {}
        outcome => outcome?,
    }
    let check = |left: usize, dir: PathBuf| Ok(left - trefoil_store::check_format(&dir, left)?);
    entries(&root.join("replicas")).try_fold(HEADERS_READ, check).map(drop)
}

/// Unlike `Path::exists`, this does not take an error for a no.
pub(crate) fn exists(path: &Path) -> Result<bool> {
    path.try_exists().map_err(|error| Error::from(error).context(path.display()))
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Makes the name of a new folder durable, and those of the folders above it, which may be as new.
fn sync_ancestors(dir: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    fs::canonicalize(dir)?.ancestors().skip(1).try_for_each(|above| match sync_dir(above) {
        // Then it is not one that was made for this node.
        Err(error)
            if matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem) =>
        {
            Ok(())
        }
        outcome => outcome,
    })
}

pub(crate) fn remove_dir_if_present(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

pub(crate) fn entries_named(dir: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let named = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    named.map(|entry| entry.path()).collect()
}

/// The bytes of the file system that `path` is on, and how many of them are free.
pub(crate) fn size_and_available(path: &Path) -> Option<(u64, u64)> {
    #[cfg(all(test, target_os = "linux"))]
    if crate::simulation::here().is_some() {
        // The room on the real disk is no part of a seed.
        return Some((1 << 40, 1 << 40));
    }
    let disk = rustix::fs::statvfs(path).ok()?;
    Some((disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_is_an_error_and_not_a_missing_one() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path()).unwrap();
        assert_eq!(disk.load::<u32>("number"), Ok(None));
        disk.save("number", &7u32).unwrap();
        assert_eq!(disk.load("number"), Ok(Some(7u32)));

        let mut bytes = fs::read(dir.path().join("number")).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(dir.path().join("number"), bytes).unwrap();
        assert_eq!(disk.load::<u32>("number").unwrap_err().kind, ErrorKind::Corrupt);
    }

    #[test]
    fn a_new_node_does_not_empty_a_scratch_folder_that_was_there_before_it() {
        let dir = tempfile::tempdir().unwrap();
        let notes = dir.path().join("scratch/notes");
        fs::create_dir_all(&notes).unwrap();
        for _ in 0..2 {
            assert!(Disk::open(dir.path()).is_err() && notes.exists());
        }
        // Once a node has used the directory, the folder is its own.
        fs::write(dir.path().join("lock"), "").unwrap();
        assert!(Disk::open(dir.path()).is_ok() && !notes.exists());
    }

    #[test]
    fn a_directory_is_free_at_once_although_a_new_process_still_shares_its_lock_file() {
        let dir = tempfile::tempdir().unwrap();
        let _inherited = Disk::open(dir.path()).unwrap().lock.try_clone().unwrap();
        assert!(Disk::open(dir.path()).is_ok());
    }

    #[test]
    fn two_nodes_cannot_share_a_directory() {
        let dir = tempfile::tempdir().unwrap();
        let _first = Disk::open(dir.path()).unwrap();
        assert!(Disk::open(dir.path()).is_err());
    }
}
