//! Files that aggregates have lately opened.
//!
//! Opening a file takes longer than reading a block of it, and the panels of a busy partition want the same few
//! files dozens of times a second. So they share a descriptor for a moment. All other readers go by the file's name.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_model::Result;

use crate::files::directory::unreadable;

/// A file is kept open if it is opened so many times within a while. After that long it is opened again, so that one
/// which has been removed or replaced is soon noticed.
const OFTEN: u32 = 3;
const WHILE: Duration = Duration::from_secs(1);

/// It takes few of the descriptors that connections leave to files.
static KEPT: LazyLock<Kept> = LazyLock::new(|| {
    let most = (trefoil_resources::open_files_limit().unwrap_or(u64::MAX) / 16).min(4096);
    Kept { most: most as usize, all: Mutex::default() }
});

/// The files that are kept open, the oldest first.
struct Kept {
    most: usize,
    all: Mutex<VecDeque<Weak<Mutex<State>>>>,
}

/// One file's descriptor, if that is kept. Dropping this closes it.
#[derive(Default)]
pub struct Opened(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    file: Option<Arc<File>>,
    /// When the present while began, and how often the file has been opened in it.
    since: Option<Instant>,
    times: u32,
}

/// For a reader that asks for just the ranges that it wants, in requests that are long enough. The system would
/// otherwise take two near reads for the start of a scan, and fetch up to megabytes after them.
pub fn open(path: &Path) -> Result<Arc<File>> {
    let file = File::open(path).map_err(unreadable(path))?;
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    Ok(file.into())
}

impl Opened {
    /// The file, which is always at the same `path`.
    pub fn get(&self, path: &Path) -> Result<Arc<File>> {
        self.get_at(path, Instant::now(), &KEPT)
    }

    fn get_at(&self, path: &Path, now: Instant, kept: &Kept) -> Result<Arc<File>> {
        let is_fresh = |state: &State| state.since.is_some_and(|since| now - since < WHILE);
        if let state = self.0.lock()
            && let Some(file) = state.file.as_ref().filter(|_| is_fresh(&state))
        {
            return Ok(Arc::clone(file));
        }
        let (file, mut state) = (open(path)?, self.0.lock());
        if !is_fresh(&state) {
            (state.since, state.times) = (Some(now), 0);
        }
        state.times += 1;
        let is_busy = state.times >= OFTEN || state.file.is_some();
        let is_new = is_busy && state.file.replace(Arc::clone(&file)).is_none();
        drop(state);
        if is_new {
            kept.add(self);
        }
        Ok(file)
    }
}

impl Kept {
    /// Closes the oldest, if that makes too many.
    fn add(&self, opened: &Opened) {
        let mut kept = self.all.lock();
        kept.push_back(Arc::downgrade(&opened.0));
        let oldest = if kept.len() > self.most { kept.pop_front() } else { None };
        drop(kept);
        if let Some(state) = oldest.as_ref().and_then(Weak::upgrade) {
            state.lock().file = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_busy_files_are_kept_open_and_a_loss_is_noticed_after_a_while() {
        let (file, opened) = (tempfile::NamedTempFile::new().unwrap(), Opened::default());
        let (path, now) = (file.path().to_owned(), Instant::now());
        let kept = &Kept { most: 1, all: Mutex::default() };
        let holders = |it: &Opened| Arc::strong_count(&it.get_at(&path, now, kept).unwrap());
        assert_eq!([&opened; 4].map(holders), [1, 1, 2, 2]);
        let other = Opened::default();
        assert_eq!([&other; 3].map(holders), [1, 1, 2]);
        drop(file);
        assert!(opened.get_at(&path, now, kept).is_err());
        assert!(other.get_at(&path, now, kept).is_ok());
        assert!(other.get_at(&path, now + WHILE, kept).is_err());
    }
}
