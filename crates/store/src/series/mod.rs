//! The series dictionary: one integer for each combination of tags.
//!
//! Each distinct value of a tag has a *code*, and a series is one code for each tag. Both are
//! numbered as they first appear and never change, so the dictionary only grows and every view can
//! share it: a series that is newer than a view simply has no rows there. To [forget](crate::compaction::forget) series,
//! a replica makes a new dictionary.
//!
//! A query over many days reads a dictionary for each, and needs little of it. So one that is read from its [file](stored) has
//! only the codes. Each of its indexes is made when it is first used, and is kept up from then on.

mod bare;
mod cardinalities;
mod cohorts;
mod differences;
mod handle;
mod keys;
mod listing;
mod outline;
mod posting;
mod ranking;
mod renumbering;
mod selection;
mod stems;
mod stored;
mod verdicts;

use std::hash::{BuildHasher, Hasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, DictionaryArray, Int64Array, StringViewArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::error::ArrowError;
use cohorts::AllCohorts;
pub use cohorts::SeriesGrouping;
pub use differences::{Tags, bit_of};
use foldhash::{HashMap, HashSet};
pub use handle::{Handle, Reading, drop_large_dormant_series};
pub use listing::ListedValues;
use outline::{Outline, Run};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use posting::Posting;
pub use ranking::Ranking;
pub use renumbering::Renumbering;
pub use selection::{ListedSelection, SelectedRanks, Selection};
use stems::{Stems, UNKNOWN};
use trefoil_exact::Digest;
use trefoil_model::{ColumnSet, ColumnType, Keys, Result, Rows, Table, Tag, TagColumn};
use trefoil_resources::{Budget, Charge};

use crate::rowset::runs;

/// Rows that begin with more of one series than this are taken to come in runs.
const RUN: usize = 4;
/// The rows whose new series are added at a time. Readers wait for that long.
const TILE: usize = 1024;

/// About the memory of a series with a ranking, of each of its tags, and of a tag's distinct value.
const SERIES_BYTES: usize = 56;
const TAG_BYTES: usize = 4;
/// The same for one that is only read: its codes with its cohort, its place in a ranking, and that in a posting.
const READ_SERIES_BYTES: usize = 12;
const RANK_BYTES: usize = 12;
const POSTING_BYTES: usize = 8;
const STEM_BYTES: usize = 24;
const VALUE_BYTES: usize = 160;
/// A tag's text is kept once for writes, and once for scans.
const TEXT_COPIES: usize = 2;
/// A batch keeps all of an array that its tags were gathered from. So beyond this much text, it gets its own.
const SHARED_TEXT_BYTES: usize = 4 << 20;

static WRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);

/// About the memory of the series of all this process's replicas that take writes.
pub fn written_series_bytes() -> u64 {
    WRITTEN_BYTES.load(Relaxed)
}

/// The most that those may take. It is more than what new series are admitted to, so that replicas which are all in use
/// do not take turns.
pub fn written_series_limit() -> u64 {
    Budget::current().total() / 100 * 40
}

/// The series of one replica, shared between its writer and its readers.
pub struct Dictionary {
    /// No other dictionary of this process has had the same.
    id: u64,
    table: Arc<Table>,
    series: RwLock<Series>,
    /// The latest ranking in each order that has been asked for.
    rankings: Mutex<Vec<Arc<Ranking>>>,
    outlines: Mutex<Vec<Arc<Outline>>>,
    cardinalities: Mutex<Option<Arc<trefoil_model::Cardinalities>>>,
    /// Its weight in the cache of dormant ones, if it has been put there.
    weighed: AtomicU64,
    /// Its part of [`written_series_bytes`].
    counted: AtomicU64,
    /// One that belongs to a branch is counted here instead.
    charge: OnceLock<Mutex<Charge>>,
}

/// The dictionary's contents.
#[derive(Clone)]
pub struct Series {
    tags: Vec<TagValues>,
    stems: Stems,
    /// Those of its file, if they are long and have all its series.
    runs: Option<Arc<[Run]>>,
    table: Arc<Table>,
    cohorts: AllCohorts,
    /// A hash of each series' tags, which is the same on every replica.
    hashes: OnceLock<Vec<u128>>,
}

/// The distinct values of one tag, by code.
#[derive(Clone, Default)]
struct TagValues {
    values: Vec<Tag>,
    text_bytes: usize,
    codes: HashMap<Tag, u32>,
    /// How many series have each value, and which.
    counts: Vec<u32>,
    postings: OnceLock<Vec<Posting>>,
    /// `values` for scans to gather from, made when one needs it.
    array: OnceLock<Result<ArrayRef, String>>,
}

impl Dictionary {
    pub fn new(table: Arc<Table>) -> Self {
        let tags = table.tags.iter().map(|_| TagValues::default()).collect();
        let (stems, own) = (Stems::new(table.tags.len()), Arc::clone(&table));
        let (cohorts, hashes) = Default::default();
        let series = RwLock::new(Series { tags, stems, runs: None, table: own, cohorts, hashes });
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (rankings, outlines, weighed, counted) = Default::default();
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            table,
            series,
            rankings,
            outlines,
            cardinalities: Mutex::default(),
            weighed,
            counted,
            charge: OnceLock::new(),
        }
    }

    /// A dictionary with the same series and indexes, which grows apart from this one.
    pub fn copy(&self) -> Self {
        let mut copy = Self::new(Arc::clone(&self.table));
        // First, so that no ranking has a series that the copy lacks.
        copy.rankings.get_mut().clone_from(&self.rankings.lock());
        *copy.series.get_mut() = self.read().clone();
        copy
    }

    /// Makes it a branch's own, whose memory a charge covers from now on.
    pub fn charge_to(&self, mut charge: Charge) {
        charge.set(self.bytes() as usize);
        assert!(self.charge.set(charge.into()).is_ok(), "a dictionary has one owner");
    }

    /// Whether it is a branch's own.
    pub fn is_charged(&self) -> bool {
        self.charge.get().is_some()
    }

    /// Holds up the writer if it has a new series, so is for short uses, one at a time.
    pub fn read(&self) -> RwLockReadGuard<'_, Series> {
        self.series.read()
    }

    pub fn len(&self) -> usize {
        self.read().len()
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> u64 {
        let series = self.read();
        let tag = |tag: &TagValues| {
            TAG_BYTES * series.len() + VALUE_BYTES * tag.values.len() + TEXT_COPIES * tag.text_bytes
        };
        (SERIES_BYTES * series.len() + series.tags.iter().map(tag).sum::<usize>()) as u64
    }

    /// The same for as long as nothing is written, which is less if it has only been read from its file.
    fn bytes_while_dormant(&self) -> u64 {
        let ranks: usize = self.rankings.lock().iter().map(|it| it.len()).sum();
        let outlines: usize = self.outlines.lock().iter().map(|it| it.bytes()).sum();
        let (all, series) = (self.bytes(), self.read());
        if series.hashes.get().is_some() || series.stems.has_members() {
            return all;
        }
        let (count, width) = (series.len(), series.tags.len());
        let has_postings = series.tags.last().is_some_and(|it| it.postings.get().is_some());
        let stems =
            series.stems.leaders().len() * (STEM_BYTES + (TAG_BYTES + POSTING_BYTES) * width);
        let own = (READ_SERIES_BYTES + POSTING_BYTES * usize::from(has_postings)) * count
            + series.runs.as_deref().map_or(0, size_of_val);
        let of_values = all.saturating_sub(((SERIES_BYTES + TAG_BYTES * width) * count) as u64);
        all.min(of_values + (own + stems + RANK_BYTES * ranks + outlines) as u64)
    }

    /// About how much more memory it would take with the series of these rows. `counted` has a hash of
    /// each new series and tag that earlier rows have brought.
    pub fn growth(&self, rows: &Rows, counted: &mut HashSet<u64>) -> u64 {
        let (series, state) = (self.read(), foldhash::quality::FixedState::default());
        let keys = &*rows.keys.with_tags(series.tags.len());
        let unknown = keys.rows().zip(series.find(keys)).filter(|&(_, id)| id == UNKNOWN);
        let (mut bytes, mut hashes) = (0, Vec::<Vec<u64>>::new());
        for (tag, (known, column)) in series.tags.iter().zip(&keys.tags).enumerate() {
            let own = column.dictionary.iter().map(|value| state.hash_one((tag, value)));
            for (value, &hash) in column.dictionary.iter().zip(&*hashes.push_mut(own.collect())) {
                if known.code(value) == UNKNOWN && counted.insert(hash) {
                    bytes += VALUE_BYTES + TEXT_COPIES * value.text_bytes();
                }
            }
        }
        drop(series);
        let key_hash = |(place, _)| {
            let mut hasher = state.build_hasher();
            for (tag, hashes) in hashes.iter().enumerate() {
                hasher.write_u64(hashes[keys.code(tag, place) as usize]);
            }
            hasher.finish()
        };
        let new = unknown.map(key_hash).filter(|&hash| counted.insert(hash)).count();
        (bytes + new * (SERIES_BYTES + TAG_BYTES * keys.tags.len())) as u64
    }

    /// Says whether its replica takes writes, and so cannot let go of it.
    fn set_written(&self, is_written: bool) {
        let bytes = if is_written { self.bytes() } else { 0 };
        if let Some(charge) = self.charge.get() {
            return charge.lock().set(bytes as usize);
        }
        WRITTEN_BYTES.fetch_add(bytes.wrapping_sub(self.counted.swap(bytes, Relaxed)), Relaxed);
    }

    /// The series of each row, adding those that are new.
    pub fn intern(&self, rows: &Rows) -> Vec<u32> {
        assert!(rows.keys.tags.len() <= self.table.tags.len(), "it is widened first");
        let keys = &*rows.keys.with_tags(self.table.tags.len());
        let (mut ids, mut has_grown) = (self.read().find(keys), false);
        for (start, ids) in (0..).step_by(TILE).zip(ids.chunks_mut(TILE)) {
            if ids.iter().fold(false, |any, &id| any | (id == UNKNOWN)) {
                self.series.write().intern_unknown(keys, start, ids);
                has_grown = true;
            }
        }
        if has_grown {
            self.set_written(true);
        }
        ids
    }

    /// The series of each row, unless one is new.
    pub fn find(&self, rows: &Rows) -> Option<Vec<u32>> {
        Some(self.read().find(&rows.keys)).filter(|ids| !ids.contains(&UNKNOWN))
    }

    /// The series of each row, if it is known.
    pub fn find_each(&self, rows: &Rows) -> impl Iterator<Item = Option<u32>> + use<> {
        self.read().find(&rows.keys).into_iter().map(|id| (id != UNKNOWN).then_some(id))
    }

    /// The order of at least the first `series` series in a layout.
    pub fn ranking(&self, order: &[usize], series: usize) -> Arc<Ranking> {
        let usable = |ranking: &&Arc<Ranking>| ranking.order == order && ranking.len() >= series;
        if let Some(ranking) = self.rankings.lock().iter().find(usable) {
            return Arc::clone(ranking);
        }
        let ranking = Arc::new(Ranking::new(&self.table, order, &self.read()));
        let mut rankings = self.rankings.lock();
        rankings.retain(|other| other.order != order);
        rankings.push(Arc::clone(&ranking));
        ranking
    }

    /// A cheaper way than a ranking to compare so many series in a layout, if there is one.
    fn outline(&self, order: &[usize], places: usize) -> Option<Arc<Outline>> {
        (!self.rankings.lock().iter().any(|it| it.order == order)).then_some(())?;
        let series = self.read();
        let (runs, mut outlines) = (series.runs.clone()?, self.outlines.lock());
        let known = outlines.iter().find(|it| it.order == order).cloned();
        let new =
            || outlines.push_mut(Outline::new(&self.table, order, &series, runs).into()).clone();
        Some(known.unwrap_or_else(new)).filter(|it| it.is_worth(places))
    }

    /// About how much of a tag's text [`gather`](Self::gather) copies for each series.
    pub fn copied_bytes(&self, tag: usize) -> usize {
        let all = &self.read().tags[tag];
        if all.text_bytes > SHARED_TEXT_BYTES { all.text_bytes / all.values.len() } else { 0 }
    }

    /// The values of one of [`Table::tags`] for these series.
    /// If it `may_code`, texts that are fewer than the rows come as a dictionary.
    pub fn gather(&self, tag: usize, ids: &[u32], may_code: bool) -> Result<ArrayRef, ArrowError> {
        let series = self.read();
        let mut codes = Vec::with_capacity(ids.len());
        match ids.first() == ids.get(RUN) {
            _ if series.codes_of(tag) == 1 => codes.resize(ids.len(), 0),
            true => {
                runs(ids).for_each(|run| codes.resize(run.end, series.code(ids[run.start], tag)))
            }
            false => series.stems.gather(ids, tag, &mut codes),
        }
        let (all, ty) = (&series.tags[tag], self.table.columns[self.table.tags[tag]].ty);
        let values = match all.text_bytes > SHARED_TEXT_BYTES {
            true => array_of(all.renumber(&mut codes).into_iter(), ty)?,
            false => all.array(ty)?,
        };
        drop(series);
        if may_code && values.len() <= ids.len() && !values.data_type().is_primitive() {
            return Ok(Arc::new(DictionaryArray::try_new(UInt32Array::from(codes), values)?));
        }
        take(&values, &UInt32Array::from(codes), None)
    }
}

impl Drop for Dictionary {
    fn drop(&mut self) {
        self.set_written(false);
    }
}

impl Series {
    pub fn len(&self) -> usize {
        self.stems.len()
    }

    #[inline]
    pub fn hash(&self, id: u32) -> u128 {
        self.hashes.get_or_init(|| self.all_hashes())[id as usize]
    }

    #[cold]
    fn all_hashes(&self) -> Vec<u128> {
        (0..self.len() as u32).map(|id| self.hash_of_tags(id)).collect()
    }

    fn hash_of_tags(&self, id: u32) -> u128 {
        let mut bytes = Vec::with_capacity(128);
        let put = |bytes: &mut Vec<u8>, tag: usize| match self.value(id, tag) {
            Tag::Integer(integer) => bytes.extend(integer.to_le_bytes()),
            Tag::Text(text) => {
                bytes.extend((text.len() as u64).to_le_bytes());
                bytes.extend(text.as_bytes());
            }
        };
        self.table.first_tags().for_each(|tag| put(&mut bytes, tag));
        // Adding a tag changes no hash, so replicas agree whenever each hears of it.
        let first = self.tags.len() - self.table.added_tags;
        for tag in first.saturating_sub(1)..self.tags.len() {
            let ordinal = self.table.ordinal_of_tag(tag);
            if ordinal >= first && !self.value(id, tag).is_empty() {
                bytes.extend((ordinal as u64).to_le_bytes());
                put(&mut bytes, tag);
            }
        }
        Digest::of(&bytes).0
    }

    /// The series that have each value of a tag.
    fn postings(&self, tag: usize) -> &[Posting] {
        self.tags[tag].postings.get_or_init(|| {
            let mut all = Vec::from_iter(self.tags[tag].values.iter().map(|_| Posting::default()));
            if tag + 1 == self.tags.len() {
                all.iter_mut()
                    .zip(&self.tags[tag].counts)
                    .for_each(|(it, &count)| it.reserve(count));
                (0..self.len() as u32)
                    .for_each(|id| all[self.last_code(id) as usize].push(id..id + 1));
            } else {
                self.stems.runs().for_each(|ids| all[self.code(ids.start, tag) as usize].push(ids));
            }
            all
        })
    }

    #[inline]
    pub fn code(&self, id: u32, tag: usize) -> u32 {
        self.stems.code(id, tag)
    }

    /// The code of its last tag.
    #[inline]
    pub fn last_code(&self, id: u32) -> u32 {
        self.stems.code(id, usize::MAX)
    }

    /// How many tags each has.
    pub fn tag_count(&self) -> usize {
        self.tags.len()
    }

    /// The first series of the set that has this one.
    #[inline]
    pub fn leader(&self, series_grouping: SeriesGrouping, id: u32) -> u32 {
        match series_grouping {
            SeriesGrouping::Stem => self.stems.leader(id),
            SeriesGrouping::Cohort(tags) => self.cohort_leader(tags)(id),
        }
    }

    /// Gives the first series that agrees with another in these tags.
    pub fn cohort_leader(&self, tags: ColumnSet) -> impl Fn(u32) -> u32 {
        let cohorts = self.cohorts.by(tags, &self.table.tags, &self.stems);
        move |id| cohorts.map_or(id, |cohorts| cohorts.leader(id))
    }

    /// How many distinct values a tag has.
    pub fn codes_of(&self, tag: usize) -> usize {
        self.tags[tag].values.len()
    }

    pub fn value(&self, id: u32, tag: usize) -> &Tag {
        &self.tags[tag].values[self.code(id, tag) as usize]
    }

    /// The code of each tag that is the same in all of these series, of which there is at least one.
    pub fn shared_codes(&self, ids: &[u32]) -> Vec<Option<u32>> {
        let stems = self.stems.one_of_each_stem(ids);
        let shared = |tag: usize| {
            let (code, is_last) = (self.code(ids[0], tag), tag + 1 == self.tags.len());
            let telling = if is_last { ids } else { &stems };
            telling.iter().all(|&id| self.code(id, tag) == code).then_some(code)
        };
        (0..self.tags.len()).map(shared).collect()
    }

    /// The series of one row of a burst, if it is known.
    pub fn find_one(&self, keys: &Keys, place: (usize, usize)) -> Option<u32> {
        let code = |(at, tag): (usize, &TagValues)| tag.code(keys.tag(at, place));
        let codes = Vec::from_iter(self.tags.iter().enumerate().map(code));
        let (&last, stem) = codes.split_last()?;
        Some(self.stems.members(stem)?.find(last)).filter(|&id| id != UNKNOWN)
    }

    /// The series of each row, or [`UNKNOWN`].
    fn find(&self, keys: &Keys) -> Vec<u32> {
        let width = self.tags.len();
        if keys.tags.len() != width {
            let found = keys.rows().zip(self.find(&keys.with_tags(width)));
            return found
                .map(|(at, id)| if keys.fits_tags(width, at) { id } else { UNKNOWN })
                .collect();
        }
        let own_codes = |(tag, column): (&TagValues, &TagColumn)| -> Vec<u32> {
            column.dictionary.iter().map(|value| tag.code(value)).collect()
        };
        let own: Vec<Vec<u32>> = self.tags.iter().zip(&keys.tags).map(own_codes).collect();
        let Some((last, stem_tags)) = keys.tags.split_last() else {
            return vec![if self.len() == 0 { UNKNOWN } else { 0 }; keys.len()];
        };
        let own_last = &own[stem_tags.len()][..];
        let (mut stem, mut members) = (vec![UNKNOWN; stem_tags.len()], None);
        let members_of = |burst: usize| {
            let mut is_new = burst == 0;
            for ((code, column), own) in stem.iter_mut().zip(stem_tags).zip(&own) {
                is_new |= std::mem::replace(code, own[column.codes[burst] as usize]) != *code;
            }
            if is_new {
                members = self.stems.members(&stem).inspect(|members| members.warm());
            }
            members
        };
        // A replica sees a stem once a second, and so finds none in the cache. In a loop of their own the misses overlap.
        let all = Vec::from_iter((0..keys.ends.len()).map(members_of));
        let mut ids = Vec::with_capacity(keys.len());
        for (members, &end) in all.into_iter().zip(&keys.ends) {
            let codes = last.codes[ids.len()..end as usize].iter();
            match members {
                Some(members) => members.find_all(codes.map(|&it| own_last[it as usize]), &mut ids),
                None => ids.resize(end as usize, UNKNOWN),
            }
        }
        ids
    }

    /// `ids` are those of the rows from `start` on.
    fn intern_unknown(&mut self, keys: &Keys, start: usize, ids: &mut [u32]) {
        let (mut key, mut burst) = (vec![0; self.tags.len()], keys.burst_of(start));
        // The code in the write that each of those stands for.
        let mut sent = vec![UNKNOWN; self.tags.len()];
        for (row, id) in (start..).zip(ids).filter(|(_, id)| **id == UNKNOWN) {
            burst += keys.ends[burst..].iter().take_while(|&&end| end as usize <= row).count();
            for (at, tag) in self.tags.iter_mut().enumerate() {
                if std::mem::replace(&mut sent[at], keys.code(at, (burst, row))) != sent[at] {
                    key[at] = tag.intern(keys.tag(at, (burst, row)));
                }
            }
            *id = self.intern(&key);
        }
    }

    fn intern(&mut self, key: &[u32]) -> u32 {
        let known = self.len();
        let id = self.stems.intern(key);
        if (id as usize) < known {
            return id;
        }
        self.runs = None;
        for (tag, &code) in self.tags.iter_mut().zip(key) {
            tag.counts[code as usize] += 1;
            tag.postings.get_mut().into_iter().for_each(|all| all[code as usize].push(id..id + 1));
        }
        self.cohorts.add(&self.stems, id);
        let hash = self.hashes.get().map(|_| self.hash_of_tags(id));
        self.hashes.get_mut().into_iter().for_each(|hashes| hashes.extend(hash));
        id
    }
}

impl TagValues {
    fn code(&self, value: &Tag) -> u32 {
        self.codes.get(value).copied().unwrap_or(UNKNOWN)
    }

    fn intern(&mut self, value: &Tag) -> u32 {
        self.codes.get(value).copied().unwrap_or_else(|| {
            let code = self.values.len() as u32;
            self.codes.insert(value.clone(), code);
            self.values.push(value.clone());
            self.text_bytes += value.text_bytes();
            self.counts.push(0);
            self.postings.get_mut().into_iter().for_each(|all| all.push(Posting::default()));
            self.array.take();
            code
        })
    }

    /// The values of some codes, each once. The codes become positions among them.
    fn renumber(&self, codes: &mut [u32]) -> Vec<&Tag> {
        let (mut positions, mut values) = (HashMap::default(), Vec::new());
        for code in codes {
            *code = *positions.entry(*code).or_insert_with(|| {
                values.push(&self.values[*code as usize]);
                values.len() as u32 - 1
            });
        }
        values
    }

    fn array(&self, ty: ColumnType) -> Result<ArrayRef, ArrowError> {
        let build = || array_of(self.values.iter(), ty).map_err(|error| error.to_string());
        self.array.get_or_init(build).clone().map_err(ArrowError::CastError)
    }
}

/// Some values of a tag, as a column of its type.
fn array_of<'a>(
    values: impl Iterator<Item = &'a Tag>,
    ty: ColumnType,
) -> Result<ArrayRef, ArrowError> {
    if ty == ColumnType::Text {
        // In one buffer: once a batch has been sent, each of its buffers counts as large as the whole message.
        return Ok(Arc::new(StringViewArray::from_iter_values(values.map(Tag::to_string)).gc()));
    }
    let integers = values.map(|value| match value {
        Tag::Integer(integer) => Some(*integer),
        Tag::Text(_) => None,
    });
    cast(&integers.collect::<Int64Array>(), &ty.arrow())
}
