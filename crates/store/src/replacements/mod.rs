//! Notes that rows which cannot be changed have been replaced.
//!
//! A replacement names its row by key, not by position. That is enough, because a chunk or a segment holds
//! at most one row of a key that was live when it was made. It is also what lets a flush or a merge
//! run while writes go on: the replacements made meanwhile move to its output as they are.

mod absorber;
mod batch;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub use absorber::Absorber;
use batch::Run;
pub use batch::{Batch, Replacement};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use trefoil_kernels::varint::Cursor;
use trefoil_model::format::is_reading_before;
use trefoil_model::{Stamp, TimeRange};

use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::segment::Segment;
use crate::tombstone::Tombstones;

/// Batches are joined up to this size, so that a trickle of corrections makes few.
const JOINED_BYTES: u64 = 8 << 10;

static ALL_BYTES: AtomicU64 = AtomicU64::new(0);

/// About the memory of the replacements of all this process's replicas.
pub fn all_replacement_bytes() -> u64 {
    ALL_BYTES.load(Relaxed)
}

/// One replica's part of [`all_replacement_bytes`].
#[derive(Default)]
pub struct Gauge(AtomicU64);

impl Gauge {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, bytes: u64) {
        ALL_BYTES.fetch_add(bytes.wrapping_sub(self.0.swap(bytes, Relaxed)), Relaxed);
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// The replacements on one chunk or segment, and its tombstones. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Replacements {
    batches: Arc<[Arc<Batch>]>,
    /// Many segments share each, so a manifest keeps them apart.
    pub tombstones: Tombstones,
}

impl<'a> FromIterator<Replacement<'a>> for Replacements {
    fn from_iter<I: IntoIterator<Item = Replacement<'a>>>(replacements: I) -> Self {
        let (mut all, mut batch) = (Self::default(), Batch::default());
        batch.extend(replacements);
        all.add(batch);
        all
    }
}

impl Replacements {
    pub fn with(self, tombstones: Tombstones) -> Self {
        Self { tombstones, ..self }
    }

    pub fn add(&mut self, mut batch: Batch) {
        batch.shrink_to_fit();
        self.add_shared(Arc::new(batch));
    }

    fn add_shared(&mut self, mut batch: Arc<Batch>) {
        if batch.len() == 0 {
            return;
        }
        let mut kept = &self.batches[..];
        if let [earlier @ .., last] = kept
            && last.bytes() + batch.bytes() <= JOINED_BYTES
        {
            let mut both = Batch::clone(last);
            both.extend(batch.runs().flat_map(Run::iter));
            both.shrink_to_fit();
            (kept, batch) = (earlier, Arc::new(both));
        }
        self.batches = kept.iter().cloned().chain([batch]).collect();
    }

    /// Adds those of others that are on rows in `time`, and were made from the first of two stamps to the second.
    pub fn add_some(&mut self, others: &Self, time: TimeRange, stamps: [Stamp; 2]) {
        for batch in others.batches.iter().filter(|batch| may_have(batch, time, stamps)) {
            let [first, last] = batch.untils;
            if time.intersect(batch.time) == batch.time && stamps[0] <= first && last <= stamps[1] {
                self.add_shared(Arc::clone(batch));
                continue;
            }
            let mut some = Batch::default();
            some.extend(runs_of(batch, time, stamps).flat_map(Run::iter));
            self.add(some);
        }
    }

    /// Adds so much to the stamps of them all, and of the tombstones.
    pub fn shift_stamps(&mut self, shift: i64) {
        let batches = Arc::make_mut(&mut self.batches).iter_mut();
        batches.for_each(|batch| Arc::make_mut(batch).shift_stamps(shift));
        self.tombstones = self.tombstones.shifted(shift);
    }

    /// The replacements that had been made by `stamp`, without the tombstones.
    pub fn as_of(&self, stamp: Stamp) -> Self {
        let mut earlier = Self::default();
        if self.batches.iter().all(|batch| batch.untils[1] <= stamp) {
            earlier.batches = Arc::clone(&self.batches);
        } else {
            earlier.add_some(self, TimeRange::default(), [Stamp(i64::MIN), stamp]);
        }
        earlier
    }

    /// Whether it has neither a replacement nor a tombstone.
    #[inline]
    pub fn hide_nothing(&self) -> bool {
        self.batches.is_empty() && self.tombstones.is_empty()
    }

    /// Begins to load into the processor's cache which series the last few are of.
    #[inline]
    pub fn prefetch(&self) {
        self.batches.last().inspect(|batch| batch.prefetch());
    }

    pub fn len(&self) -> usize {
        self.batches.iter().map(|batch| batch.len()).sum()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.bytes()).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Replacement<'_>> {
        self.within(TimeRange::default())
    }

    /// The replacements on rows in `time`.
    pub fn within(&self, time: TimeRange) -> impl Iterator<Item = Replacement<'_>> {
        self.runs(time, Stamp(i64::MAX)).flat_map(Run::iter)
    }

    /// The replacements that hide a row which `predicate` would otherwise pass.
    pub fn hiding<'a>(&'a self, predicate: &Predicate) -> impl Iterator<Item = Replacement<'a>> {
        self.runs_hiding(predicate).flat_map(Run::iter)
    }

    #[inline]
    fn runs_hiding<'a>(&'a self, predicate: &Predicate) -> impl Iterator<Item = Run<'a>> {
        let (time, stamps) = (predicate.time, [Stamp(i64::MIN), predicate.stamp]);
        let batches = self.batches.iter().filter(move |batch| may_have(batch, time, stamps));
        // The series is tested first, since that reads no time.
        let all = batches.flat_map(|batch| batch.runs()).filter(|run| predicate.wants(run.series));
        all.filter_map(move |run| part_of(run, time, stamps))
    }

    fn runs(&self, time: TimeRange, stamp: Stamp) -> impl Iterator<Item = Run<'_>> {
        let stamps = [Stamp(i64::MIN), stamp];
        let batches = self.batches.iter().filter(move |batch| may_have(batch, time, stamps));
        batches.flat_map(move |batch| runs_of(batch, time, stamps))
    }
}

#[inline]
fn may_have(batch: &Batch, time: TimeRange, [first, last]: [Stamp; 2]) -> bool {
    batch.time.overlaps(time) && first <= batch.untils[1] && batch.untils[0] <= last
}

fn runs_of(batch: &Batch, time: TimeRange, stamps: [Stamp; 2]) -> impl Iterator<Item = Run<'_>> {
    batch.runs().filter_map(move |run| part_of(run, time, stamps))
}

#[inline]
fn part_of(run: Run<'_>, time: TimeRange, [first, last]: [Stamp; 2]) -> Option<Run<'_>> {
    (first..=last).contains(&run.until).then(|| run.within(time)).filter(|it| !it.times.is_empty())
}

impl Serialize for Replacements {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        struct Encoded<'a>(&'a Batch);
        impl Serialize for Encoded<'_> {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                let mut bytes = Vec::new();
                self.0.encode(&mut bytes);
                to.serialize_bytes(&bytes)
            }
        }
        to.collect_seq(self.batches.iter().map(|batch| Encoded(batch)))
    }
}

impl<'de> Deserialize<'de> for Replacements {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let batches = match is_reading_before(15) {
            true => vec![Batch::of_12(&Vec::deserialize(from)?)],
            false => {
                Vec::deserialize(from)?.into_iter().map(|it| Batch::decode(Cursor(it))).collect()
            }
        };
        let mut all = Self::default();
        for batch in batches {
            all.add(batch.ok_or_else(|| de::Error::custom("replacements do not decode"))?);
        }
        Ok(all)
    }
}

/// A chunk or a segment, with the replacements that it had at one log position.
pub struct WithReplacements<T> {
    pub data: Arc<T>,
    pub replacements: Replacements,
    /// That of its rows. Every query looks at hundreds of these, and should not miss the cache for each.
    pub time: TimeRange,
}

impl WithReplacements<Chunk> {
    pub fn new(chunk: Chunk) -> Self {
        Self { time: chunk.time, data: Arc::new(chunk), replacements: Replacements::default() }
    }
}

impl WithReplacements<Segment> {
    pub fn with(data: Arc<Segment>, replacements: Replacements) -> Self {
        Self { time: data.index.time, data, replacements }
    }
}

impl<T> Clone for WithReplacements<T> {
    fn clone(&self) -> Self {
        Self {
            data: Arc::clone(&self.data),
            replacements: self.replacements.clone(),
            time: self.time,
        }
    }
}
