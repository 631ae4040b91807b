//! A version's way to its dictionary, which a *dormant* replica does not keep.
//!
//! Every partition of the past has a dictionary, of some 70 bytes a series. Those that nobody
//! writes to share one cache for the whole process, and are read from their files again when needed.
//!
//! However a replica's versions come by its dictionary, there is never more than one copy. Cached
//! tiles rely on that: none holds a series that a later reader's dictionary lacks.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::{Condvar, Mutex, MutexGuard};
use trefoil_model::{Result, Table};
use trefoil_resources::{Budget, Cache, Share};

use super::Dictionary;
use super::bare::BareSeries;
use crate::version::SeriesFile;

/// Far more than a usual one takes, so that the cache has few shards and the largest fits in one.
const USUAL_BYTES: u64 = 4 << 20;
/// A dictionary that does not fit the cache several times over would be read for every query, so it is kept apart.
const FITS_TIMES: u64 = 4;
/// Those may take this share of the node's whole budget.
const LARGE_SHARE: u64 = 6;
/// The dictionaries that are being read from their files at one moment may take this share of it, or be one.
const READING_SHARE: u64 = 16;

static LARGE: Mutex<Large<Arc<Dictionary>>> = Mutex::new(Large(VecDeque::new()));

/// Lets go of the dormant replicas' dictionaries that no cache has. One alone may be larger than the node's budget.
pub fn drop_large_dormant_series() {
    let gone = std::mem::take(&mut LARGE.lock().0);
    drop(gone);
}

/// A few large things, each with its key and its bytes. The last was used last.
struct Large<T>(VecDeque<(u64, T, u64)>);

impl<T> Large<T> {
    /// Keeps one, however large, and returns those that must make room for it.
    fn keep(&mut self, (key, thing, bytes): (u64, T, u64), capacity: u64) -> Vec<T> {
        let gone = self.remove(key).into_iter().chain(self.make_room(bytes, capacity)).collect();
        self.0.push_back((key, thing, bytes));
        gone
    }

    /// Takes out those that would have to make room for one of so many bytes.
    fn make_room(&mut self, bytes: u64, capacity: u64) -> Vec<T> {
        let mut gone = Vec::new();
        let mut held = bytes + self.0.iter().map(|it| it.2).sum::<u64>();
        while let Some((_, oldest, bytes)) = self.0.pop_front_if(|_| held > capacity) {
            held -= bytes;
            gone.push(oldest);
        }
        gone
    }

    fn remove(&mut self, key: u64) -> Option<T> {
        self.0.remove(self.0.iter().position(|it| it.0 == key)?).map(|it| it.1)
    }
}

/// The memory of the dictionaries that are being read, and the news that one has been.
static READING: (Mutex<u64>, Condvar) = (Mutex::new(0), Condvar::new());

/// Leave to read a series file. Whoever waits for it waits only for other threads that are reading.
pub struct Reading(u64);

impl Reading {
    pub fn begin(bytes: u64) -> Self {
        let (budget, mut all) = (Budget::current().total(), READING.0.lock());
        // The figure comes from a file.
        let bytes = bytes.min(budget);
        READING.1.wait_while(&mut all, |all| *all > 0 && *all + bytes > budget / READING_SHARE);
        *all += bytes;
        Self(bytes)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        *READING.0.lock() -= self.0;
        READING.1.notify_all();
    }
}

fn is_large(bytes: u64) -> bool {
    bytes > Share::Dictionaries.bytes() / FITS_TIMES
}

fn room_for_large() -> u64 {
    Budget::current().total() / LARGE_SHARE
}

static CACHE: LazyLock<Cache<u64, Arc<Dictionary>>> = LazyLock::new(|| {
    Cache::new("dictionaries", Share::Dictionaries, Share::Dictionaries.bytes(), USUAL_BYTES)
});

/// Derefs to the dictionary if it holds it. One that may not must be [filled](Self::filled) first.
#[derive(Clone)]
pub struct Handle {
    held: Option<Arc<Dictionary>>,
    shared: Arc<Shared>,
}

/// What all the handles of one replica have in common.
struct Shared {
    key: u64,
    places: Mutex<Places>,
    bare: Mutex<BareSeries>,
}

struct Places {
    /// The one copy, if there is any.
    copy: Weak<Dictionary>,
    /// Has all its series, and is here only while they cannot change.
    file: Option<Arc<SeriesFile>>,
    /// Keeps the copy if there is no file.
    kept: Option<Arc<Dictionary>>,
}

impl Handle {
    pub fn holding(dictionary: Dictionary) -> Self {
        let dictionary = Arc::new(dictionary);
        Self { shared: Shared::new(Some(Arc::clone(&dictionary)), None), held: Some(dictionary) }
    }

    pub fn to_file(file: Arc<SeriesFile>) -> Self {
        Self { held: None, shared: Shared::new(None, Some(file)) }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_none()
    }

    /// Whether both lead to one dictionary.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }

    pub fn bare_series(&self) -> MutexGuard<'_, BareSeries> {
        self.shared.bare.lock()
    }

    /// Whether filling it would read no file.
    pub fn is_at_hand(&self) -> bool {
        self.held.is_some()
            || self.shared.places.try_lock().is_some_and(|it| it.copy.strong_count() > 0)
    }

    /// One that holds the dictionary.
    pub fn filled(&self, table: &Arc<Table>) -> Result<Self> {
        let cached = || CACHE.get(&self.shared.key);
        let held = self.held.clone().or_else(cached).map_or_else(|| self.shared.load(table), Ok)?;
        Ok(Self { held: Some(held), shared: Arc::clone(&self.shared) })
    }

    /// One that does not hold the dictionary.
    pub fn emptied(&self) -> Self {
        Self { held: None, shared: Arc::clone(&self.shared) }
    }

    /// One that holds the dictionary, if the replica keeps that in memory anyway.
    pub fn if_kept(&self) -> Option<Self> {
        let held = self.shared.places.lock().kept.clone()?;
        Some(Self { held: Some(held), shared: Arc::clone(&self.shared) })
    }

    /// The memory of the dictionary, if neither this handle nor the replica keeps it.
    pub fn unkept_bytes(&self) -> Option<u64> {
        self.is_empty().then(|| Some(self.shared.places.lock().file.as_ref()?.memory))?
    }

    /// Says that the dictionary which it holds is about to grow, and so outgrow its file.
    pub fn take_back(&self) {
        let mut places = self.shared.places.lock();
        (places.file, places.kept) = (None, self.held.clone());
        self.set_written(true);
        self.shared.forget();
    }

    /// Leaves the dictionary to the cache, if `file` has all of it.
    pub fn put_away(&mut self, file: &Arc<SeriesFile>) {
        if let Some(dictionary) = self.held.take_if(|held| held.len() == file.series) {
            dictionary.set_written(false);
            let mut places = self.shared.places.lock();
            places.file = Some(Arc::clone(file));
            self.shared.keep(&mut places, dictionary);
        }
    }
}

/// A query may have had indexes made. So the last one to let go of a cached dictionary has it weighed again.
impl Drop for Handle {
    fn drop(&mut self) {
        if let Some(held) = self.held.take_if(|held| Arc::strong_count(held) == 2)
            && let weighed @ 1.. = held.weighed.load(Ordering::Relaxed)
            && let Some(places) = self.shared.places.try_lock()
            && places.file.is_some()
            && let bytes = held.bytes_while_dormant()
            && bytes > weighed
        {
            self.shared.cache(bytes, held);
        }
    }
}

impl Deref for Handle {
    type Target = Dictionary;

    #[inline]
    fn deref(&self) -> &Dictionary {
        self.held.as_ref().expect("a dormant version is woken before it is read")
    }
}

impl Shared {
    fn new(kept: Option<Arc<Dictionary>>, file: Option<Arc<SeriesFile>>) -> Arc<Self> {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let copy = kept.as_ref().map(Arc::downgrade).unwrap_or_default();
        let places = Mutex::new(Places { copy, file, kept });
        Arc::new(Self { key: NEXT.fetch_add(1, Ordering::Relaxed), places, bare: Mutex::default() })
    }

    fn load(&self, table: &Arc<Table>) -> Result<Arc<Dictionary>> {
        let mut places = self.places.lock();
        let dictionary = match (places.copy.upgrade(), &places.file) {
            (Some(dictionary), _) => dictionary,
            (None, Some(file)) => {
                if is_large(file.memory) {
                    let room = room_for_large();
                    let gone = LARGE.lock().make_room(file.memory.min(room), room);
                    drop(gone);
                }
                Arc::new(file.read(table)?)
            }
            (None, None) => unreachable!("one without a file is kept"),
        };
        places.copy = Arc::downgrade(&dictionary);
        if places.file.is_some() {
            self.keep(&mut places, Arc::clone(&dictionary));
        }
        Ok(dictionary)
    }

    fn forget(&self) {
        CACHE.remove(&self.key);
        let gone = LARGE.lock().remove(self.key);
        drop(gone);
    }

    fn keep(&self, places: &mut Places, dictionary: Arc<Dictionary>) {
        places.kept = None;
        match dictionary.bytes() {
            bytes if is_large(bytes) => {
                // They are freed once the lock is.
                let gone = LARGE.lock().keep((self.key, dictionary, bytes), room_for_large());
                drop(gone);
            }
            _ => self.cache(dictionary.bytes_while_dormant(), dictionary),
        }
    }

    fn cache(&self, bytes: u64, dictionary: Arc<Dictionary>) {
        dictionary.weighed.store(bytes, Ordering::Relaxed);
        CACHE.insert(self.key, dictionary, bytes);
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.forget();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_dictionaries_make_room_for_one_another_and_the_last_is_always_kept() {
        let mut large = Large(VecDeque::new());
        let mut keep = |key, bytes| large.keep((key, key, bytes), 100);
        assert!(keep(1, 40).is_empty() && keep(2, 40).is_empty());
        assert_eq!(keep(1, 40), [1], "only its earlier entry");
        assert_eq!(keep(3, 40), [2]);
        assert_eq!(keep(4, 500), [1, 3]);
    }
}
