//! The file system on which raft-engine runs.
//!
//! raft-engine is sound on a disk that never fails. This makes up for what it does on one that does:
//!
//! - At a start it takes a failed read for a torn tail, and a failed `stat` for a missing file. So it may
//!   change nothing unless it has opened every file that was listed here, and no read has failed.
//! - When its own file system finds the disk full, it begins a new file, and may go on in the old one,
//!   which then ends in zeros and is not the last. It knows that error by its text, which ours lacks.
//! - A purge writes many batches for one fsync, though a start checks the entries of only the last. So
//!   each batch of a purge is synced.
//! - A purge that fails forgets which groups were removed, and their records would come back. So it
//!   waits for room instead.
//! - It skips all files before a gap in their numbers. So each deletion is synced, and a gap is damage.
//! - It gives up at the first call that fails. So each is repeated for a while, unless it is an fsync. A write
//!   is repeated whole, and all before it is durable, so nothing rests on what the failed one left.
//! - When it changes files it opens the folder to sync it, past this file system, and panics if it cannot.
//!   So the new name is synced here first, and that one panic is [caught](catch_folder_failure).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use rustix::io::Errno;

use crate::format::ENGINE_HEADER_LEN;
use crate::remains::save_cut;
use crate::threads::reason_of;

/// The extension of the files that batches are written to.
pub(crate) const APPENDED: &str = "raftlog";
/// That of the files to which a purge moves what is still needed.
pub(crate) const REWRITTEN: &str = "rewrite";
const READ_ATTEMPTS: usize = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A disk that fails a call for this long is of no use. Its node stops, and is rebuilt elsewhere.
const PATIENCE: Duration = Duration::from_secs(30);

thread_local! {
    /// Whether this thread is in a purge, which cannot be taken up again after a failed read.
    static IS_PURGING: Cell<bool> = const { Cell::new(false) };
    /// Whether the last thing that the engine did on this thread was to sync a new file.
    static IS_CHANGING_FILES: Cell<bool> = const { Cell::new(false) };
    /// Whether this thread is in a call of the engine that reports any error by a panic.
    static FAILS_BY_PANIC: Cell<bool> = const { Cell::new(false) };
}

/// The files in one folder.
#[derive(Clone)]
pub(crate) struct Files(Arc<Shared>);

struct Shared {
    dir: File,
    /// Present until the engine has been opened.
    start: Mutex<Option<Start>>,
    /// The number of the last file of a purge, and how much of it is durable.
    rewritten: Mutex<(u64, u64)>,
    is_closing: AtomicBool,
    /// The last file in which a read has failed.
    unreadable: Mutex<Option<PathBuf>>,
}

/// Why the engine's idea of the log may be wrong.
struct Start {
    unopened: BTreeSet<PathBuf>,
    failure: Option<String>,
}

pub(crate) struct LogFile {
    file: File,
    path: PathBuf,
    permission: Permission,
    files: Files,
    /// Whether the engine is changing to it, and has yet to write a batch.
    is_new: AtomicBool,
}

/// A place in a file, to read or write at.
pub(crate) struct Cursor {
    file: Arc<LogFile>,
    offset: u64,
}

fn number_of(path: &Path, extension: &str) -> Option<u64> {
    path.extension().filter(|&it| it == extension)?;
    path.file_stem()?.to_str().filter(|stem| stem.len() == 16)?.parse().ok()
}

/// Whether a file is named like one of raft-engine's.
pub(crate) fn is_engines(path: &Path) -> bool {
    number_of(path, APPENDED).or(number_of(path, REWRITTEN)).is_some()
}

/// Whether a call failed for want of room or of descriptors, which others may give back.
fn is_shortage(error: &io::Error) -> bool {
    let shortages = [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE];
    Errno::from_io_error(error).is_some_and(|errno| shortages.contains(&errno))
}

/// The same, but a batch that finds no room goes back to the writer, which has the reserve to draw on.
fn is_shortage_but_of_room(error: &io::Error) -> bool {
    is_shortage(error) && error.kind() != ErrorKind::StorageFull
}

/// Whether a panic on this thread only says that raft-engine has met an error of the disk, and will be caught.
pub fn is_panic_foreseen() -> bool {
    IS_CHANGING_FILES.get() || FAILS_BY_PANIC.get()
}

/// Makes a call of the engine that unwraps its errors, and fails if it does.
pub(crate) fn catch_unwrapped_error<T>(call: impl FnOnce() -> T) -> io::Result<T> {
    FAILS_BY_PANIC.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(call));
    FAILS_BY_PANIC.set(false);
    outcome.map_err(|panic| io::Error::other(reason_of(&*panic)))
}

/// Makes a call of the engine, and fails if that panics for want of its folder. It has then closed the old
/// file, and written nothing but a header to the new one, with which it begins again.
pub(crate) fn catch_folder_failure<T>(call: impl FnOnce() -> T) -> io::Result<T> {
    let (outcome, is_foreseen) = (catch_unwind(AssertUnwindSafe(call)), IS_CHANGING_FILES.take());
    outcome.map_err(|panic| match is_foreseen {
        true => io::Error::other(format!("cannot open the log's folder: {}", reason_of(&*panic))),
        false => resume_unwind(panic),
    })
}

/// Runs a purge, whose reads wait for an error to pass as its writes do.
pub(crate) fn purging<T>(purge: impl FnOnce() -> T) -> T {
    IS_PURGING.set(true);
    let outcome = purge();
    IS_PURGING.set(false);
    outcome
}

/// A failed fsync must not pass for a full disk, after which the same file is written and synced again.
fn unsynced(path: &Path, error: &io::Error) -> io::Error {
    io::Error::other(format!("{} could not be made durable: {error}", path.display()))
}

impl Files {
    /// Lists the files in `dir`, and makes what they hold durable. Damage is `InvalidData`.
    pub fn list(dir: &Path) -> io::Result<Self> {
        let paths: Vec<_> =
            fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
        let mut unopened = BTreeSet::new();
        for extension in [APPENDED, REWRITTEN] {
            let numbered = |path: &PathBuf| Some((number_of(path, extension)?, path.clone()));
            let queue: BTreeSet<_> = paths.iter().filter_map(numbered).collect();
            let Some(((first, _), (last, path))) = queue.first().zip(queue.last()) else {
                continue;
            };
            if last - first >= queue.len() as u64 {
                let message = format!("a file is missing before {}", path.display());
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
            settle(path)?;
            unopened.extend(queue.into_iter().map(|(_, path)| path));
        }
        Ok(Self(Arc::new(Shared {
            dir: File::open(dir)?,
            start: Mutex::new(Some(Start { unopened, failure: None })),
            rewritten: Mutex::default(),
            is_closing: AtomicBool::new(false),
            unreadable: Mutex::default(),
        })))
    }

    /// Fails if an error has kept the engine from reading the whole log, whatever it has made of that.
    pub fn check_all_read(&self) -> io::Result<()> {
        let start = self.0.start.lock();
        let Some(Start { unopened, failure }) = &*start else { return Ok(()) };
        let skipped = || unopened.first().map(|path| format!("cannot open {}", path.display()));
        failure.clone().or_else(skipped).map_or(Ok(()), |why| Err(io::Error::other(why)))
    }

    /// To be called once the engine is open. It syncs the folder when it changes files, but not for the first.
    pub fn finish_start(&self) -> io::Result<()> {
        self.check_all_read()?;
        *self.0.start.lock() = None;
        self.sync_dir()
    }

    /// How far purges have written. This only grows, unless the files are damaged.
    pub fn rewritten(&self) -> (u64, u64) {
        *self.0.rewritten.lock()
    }

    /// A file in which a read has failed since this was last asked.
    pub fn take_unreadable(&self) -> Option<PathBuf> {
        self.0.unreadable.lock().take()
    }

    /// Has whatever waits for the disk give up.
    pub fn close(&self) {
        self.0.is_closing.store(true, SeqCst);
    }

    /// Keeps an engine that is starting from acting on a failure.
    fn note_failure(&self, call: &str, path: &Path, error: &io::Error) {
        if let Some(start) = &mut *self.0.start.lock() {
            start.failure = Some(format!("cannot {call} {}: {error}", path.display()));
        }
    }

    fn sync_dir(&self) -> io::Result<()> {
        self.0.dir.sync_all().map_err(|error| unsynced(Path::new("the log's folder"), &error))
    }

    /// Repeats a call that fails: without end while its error `passes`, and otherwise for a while. A full disk
    /// that does not pass here is the caller's to deal with.
    pub fn persist<T>(
        &self,
        passes: impl Fn(&io::Error) -> bool,
        mut call: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let may_wait = || self.0.start.lock().is_none() && !self.0.is_closing.load(SeqCst);
        let (mut pause, mut failing_since) = (FIRST_PAUSE, None);
        loop {
            let error = match call() {
                Err(error) if may_wait() => error,
                outcome => return outcome,
            };
            if passes(&error) {
                failing_since = None;
            } else if error.kind() == ErrorKind::StorageFull
                || failing_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE
            {
                return Err(error);
            }
            if pause == FIRST_PAUSE {
                tracing::warn!("the log will keep trying: {error}");
            }
            std::thread::sleep(pause);
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    fn adopt(&self, file: File, path: &Path, permission: Permission) -> io::Result<LogFile> {
        let is_new = self.0.start.lock().is_none().into();
        let file = LogFile { file, path: path.to_owned(), permission, files: self.clone(), is_new };
        if permission == Permission::ReadWrite {
            file.note_length(file.file_size()? as u64);
        }
        Ok(file)
    }
}

/// A process that was killed may have left its last batch readable, but not durable, and another must not
/// follow it yet. And after a failed fsync the page cache may hold a batch that the disk never will, and would
/// call it synced. So the file is then read from the disk itself.
fn settle(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_data().map_err(|error| unsynced(path, &error))?;
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    Ok(())
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_all_read()?;
        let path = path.as_ref();
        let is_rewritten = number_of(path, REWRITTEN).is_some();
        let passes = if is_rewritten { is_shortage } else { is_shortage_but_of_room };
        let create = || {
            // The engine opens the folder next, and needs a descriptor for that too.
            let _spare = self.0.dir.try_clone()?;
            File::options().read(true).write(true).create(true).truncate(false).open(path)
        };
        self.adopt(self.persist(passes, create)?, path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let path = path.as_ref();
        let file = File::options().read(true).write(permission == Permission::ReadWrite).open(path);
        let file = file.inspect_err(|error| self.note_failure("open", path, error))?;
        self.0.start.lock().iter_mut().for_each(|start| _ = start.unopened.remove(path));
        self.adopt(file, path, permission)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.check_all_read()?;
        self.persist(is_shortage, || match fs::remove_file(&path) {
            // An attempt that was said to fail may have worked.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })?;
        self.sync_dir()
    }

    /// Only files that are recycled are renamed, and none are.
    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0 })
    }
}

impl LogFile {
    /// Looks again before it gives up.
    fn look<T>(&self, mut call: impl FnMut(&File) -> io::Result<T>) -> io::Result<T> {
        let first = call(&self.file);
        let outcome = (1..READ_ATTEMPTS).fold(first, |last, _| last.or_else(|_| call(&self.file)));
        outcome.inspect_err(|error| {
            self.files.note_failure("read", &self.path, error);
            *self.files.0.unreadable.lock() = Some(self.path.clone());
        })
    }

    fn is_rewritten(&self) -> bool {
        number_of(&self.path, REWRITTEN).is_some()
    }

    fn note_length(&self, length: u64) {
        let has_batches = length > ENGINE_HEADER_LEN as u64;
        // A new file's name is synced only after its header, so it counts from its first batch.
        let counts = has_batches || self.files.0.start.lock().is_some();
        if let Some(number) = number_of(&self.path, REWRITTEN).filter(|_| counts) {
            *self.files.0.rewritten.lock() = (number, if has_batches { length } else { 0 });
        }
    }
}

impl Handle for LogFile {
    fn truncate(&self, length: usize) -> io::Result<()> {
        self.files.check_all_read()?;
        if self.permission == Permission::ReadOnly {
            let message = format!("{} ends in a damaged batch", self.path.display());
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        // Most cuts are of a torn batch, and a full disk must not keep the log from opening.
        if self.files.0.start.lock().is_some()
            && let Err(error) = save_cut(&self.path, length as u64)
        {
            tracing::warn!("cannot save the end of {}: {error}", self.path.display());
        }
        self.files.persist(is_shortage, || self.file.set_len(length as u64))?;
        self.note_length(length as u64);
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        self.files.persist(is_shortage, || self.look(|file| Ok(file.metadata()?.len() as usize)))
    }

    fn sync(&self) -> io::Result<()> {
        IS_CHANGING_FILES.set(false);
        // The engine is being dropped, as after a failed fsync. Nobody relies on this one, and a second
        // panic would abort the process.
        if std::thread::panicking() {
            return Ok(());
        }
        let synced = self.file.sync_data();
        let synced = synced.inspect_err(|error| self.files.note_failure("sync", &self.path, error));
        synced.map_err(|error| unsynced(&self.path, &error))?;
        if self.is_new.load(SeqCst) {
            self.files.sync_dir()?;
            IS_CHANGING_FILES.set(true);
        }
        Ok(())
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // The engine reads until it is given nothing.
        if buffer.is_empty() {
            return Ok(0);
        }
        let mut read = || self.file.look(|file| file.read_at(buffer, self.offset));
        let read =
            if IS_PURGING.get() { self.file.files.persist(is_shortage, read) } else { read() }?;
        self.offset += read as u64;
        Ok(read)
    }
}

impl Write for Cursor {
    /// The engine writes a whole batch at a time.
    fn write(&mut self, batch: &[u8]) -> io::Result<usize> {
        let LogFile { file, files, is_new, .. } = &*self.file;
        IS_CHANGING_FILES.set(false);
        is_new.fetch_and(self.offset == 0, SeqCst);
        files.check_all_read()?;
        let write = || file.write_all_at(batch, self.offset);
        let end = self.offset + batch.len() as u64;
        if self.file.is_rewritten() {
            // While it waits it holds no room, which votes may need.
            files
                .persist(is_shortage, || write().inspect_err(|_| _ = file.set_len(self.offset)))?;
            self.file.sync()?;
            self.file.note_length(end);
        } else {
            files.persist(is_shortage_but_of_room, write)?;
        }
        self.offset = end;
        Ok(batch.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => (self.file.file_size()? as u64).saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, length: usize) -> io::Result<()> {
        self.file.truncate(length)?;
        self.offset = length as u64;
        Ok(())
    }

    /// Only spares fsyncs from recording a new length, so a failure does not matter.
    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.file.files.check_all_read()?;
        if !self.file.is_rewritten() {
            let flags = rustix::fs::FallocateFlags::empty();
            let _ = rustix::fs::fallocate(&self.file.file, flags, offset as u64, bytes as u64);
        }
        Ok(())
    }
}
