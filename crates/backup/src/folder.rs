//! A place that is a folder. No link inside it is followed, and a file is durable before it has its name.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, AtFlags, Mode, OFlags, fadvise, openat, unlinkat};

use crate::names::draft_of;
use crate::repository::IDENTITY;
use crate::store::Listing;

/// A place holds every row, and what is kept of each password. So it is for its user and group alone.
const FOLDER_MODE: u32 = 0o770;
const FILE_MODE: u32 = 0o660;
/// The command writes the identity, perhaps as another user than the nodes', and it holds no secret.
const IDENTITY_MODE: u32 = 0o664;

#[derive(Clone)]
pub(crate) struct Folder(pub PathBuf);

/// A file that is being written. It is removed unless it is finished.
pub(crate) struct Draft {
    file: File,
    path: PathBuf,
    folder: Folder,
    name: String,
}

impl Folder {
    pub fn make(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(&self.0)
    }

    /// Makes the folder's own name durable, and those of the folders that it was made with.
    pub fn sync_parents(&self) -> io::Result<()> {
        let (path, device) = (self.0.canonicalize()?, self.0.metadata()?.dev());
        for parent in path.ancestors().skip(1) {
            match File::open(parent) {
                // We have not made a folder that we may not read.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
                Ok(parent) if parent.metadata()?.dev() != device => break,
                parent => parent?.sync_all()?,
            }
        }
        Ok(())
    }

    /// The names of all that is directly in it, of whatever kind.
    pub fn contents(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
    }

    /// The path of a folder inside it, to which only real folders lead.
    fn descend(&self, folder: &str, makes: bool) -> io::Result<PathBuf> {
        let mut path = self.0.clone();
        for step in folder.split('/').filter(|step| !step.is_empty()) {
            path.push(step);
            if makes
                && let Err(error) = DirBuilder::new().mode(FOLDER_MODE).create(&path)
                && error.kind() != ErrorKind::AlreadyExists
            {
                return Err(error);
            }
            if !path.symlink_metadata()?.is_dir() {
                return Err(not_followed(&path, "folder"));
            }
        }
        Ok(path)
    }

    /// The path of a file, unless something else has its name.
    fn locate(&self, name: &str, makes: bool) -> io::Result<PathBuf> {
        let (folder, leaf) = name.rsplit_once('/').unwrap_or(("", name));
        let path = self.descend(folder, makes)?.join(leaf);
        match path.symlink_metadata() {
            Ok(found) if !found.is_file() => Err(not_followed(&path, "file")),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(path),
        }
    }

    pub fn open(&self, name: &str) -> io::Result<File> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let file =
            OpenOptions::new().read(true).custom_flags(flags).open(self.locate(name, false)?)?;
        // What counts is what the disk holds, and not what this machine remembers having written.
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
        Ok(file)
    }

    pub fn create(&self, name: &str) -> io::Result<Draft> {
        self.locate(name, true)?;
        let path = self.0.join(draft_of(name));
        let mode = if name == IDENTITY { IDENTITY_MODE } else { FILE_MODE };
        let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&path)?;
        Ok(Draft { file, path, folder: self.clone(), name: name.into() })
    }

    /// Writes a file unless there is one of that name: a link, unlike a rename, replaces nothing.
    pub fn put_if_absent(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut draft = self.create(name)?;
        draft.write(bytes)?;
        draft.file.sync_all()?;
        match fs::hard_link(&draft.path, self.locate(name, false)?) {
            // Not every file system has links.
            Err(error) if error.kind() != ErrorKind::AlreadyExists => draft.finish(),
            _ => self.sync_name(name),
        }
    }

    /// Makes a file's name durable, with those of the folders that lead to it.
    pub fn sync_name(&self, name: &str) -> io::Result<()> {
        let mut folders = Path::new(name).ancestors().skip(1);
        folders.try_for_each(|folder| File::open(self.0.join(folder))?.sync_all())
    }

    /// The real files and folders that are directly in a folder.
    pub fn list(&self, folder: &str) -> io::Result<Listing> {
        let mut listing = Listing::default();
        let path = match self.descend(folder, false) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(listing),
            path => path?,
        };
        // The names are read before anything else, so that they are of one moment if they are few.
        for entry in fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()? {
            let Some(name) = entry.file_name().to_str().map(|it| format!("{folder}/{it}")) else {
                continue;
            };
            match entry.metadata() {
                // It is listed as it was a moment ago, since what has replaced it may not be.
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    listing.add(name, 0, std::time::SystemTime::now())
                }
                Err(error) => return Err(error),
                Ok(found) if found.is_dir() => listing.folders.push(name),
                Ok(found) if found.is_file() => listing.add(name, found.len(), found.modified()?),
                Ok(_) => {}
            }
        }
        Ok(listing)
    }

    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.locate(name, false)?;
        // Each folder is held open, so that nobody can put a link in its place meanwhile.
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let (mut folder, mut steps) = (File::open(&self.0)?, name.split('/'));
        let leaf = steps.next_back().unwrap_or_default();
        for step in steps {
            folder = openat(&folder, step, flags, Mode::empty())?.into();
        }
        Ok(unlinkat(&folder, leaf, AtFlags::empty())?)
    }
}

impl Draft {
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    pub fn finish(self) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(&self.path, self.folder.locate(&self.name, false)?)?;
        self.folder.sync_name(&self.name)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn not_followed(path: &Path, wanted: &str) -> io::Error {
    let message = format!("{} is not a plain {wanted}, and no link is followed", path.display());
    io::Error::new(ErrorKind::InvalidInput, message)
}
