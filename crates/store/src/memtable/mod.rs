//! The rows that are in no segment yet, as they arrived.
//!
//! A source sends many series at one time, and in about the order in which they were numbered. So a
//! chunk keeps its keys as *instants* and *stretches*, at under a byte a row, and a scan tests a
//! whole stretch against the series that it wants with one mask.

mod condensed;

use std::ops::Range;
use std::sync::OnceLock;

use condensed::Condensed;
pub use condensed::MIN_ROWS as CONDENSATION;
use trefoil_exact::Digest;
use trefoil_model::{Result, Stamp, TimeRange};

use crate::predicate::Predicate;
use crate::replacements::{Absorber, WithReplacements, series_of};
use crate::rowset::{RowSet, Visibility, range_of, runs};
use crate::series::{Dictionary, Selection, SeriesGrouping};
use crate::value_column::{ValueColumn, find};

/// The most rows in a stretch: the bits of a mask.
const MAX_STRETCH: usize = 64;
/// The series that a stretch writes at a time, however few it has.
const STRIDE: usize = 16;

/// The memtable's block: at most a block's worth of rows, from one write or a few small ones.
pub struct Chunk {
    pub time: TimeRange,
    /// The digest of all the rows, replaced or not.
    pub digest: Digest,
    /// The code of each tag that is the same in every row. A write tends to come from one source,
    /// so this spares most scans most chunks.
    shared_codes: Vec<Option<u32>>,
    /// The least and the greatest of its series.
    series: [u32; 2],
    keys: Keys,
    /// It may lack those that are null in all its rows.
    values: Vec<ValueColumn>,
    rows: usize,
    /// By each grain, once a query has wanted that.
    condensed: [OnceLock<Option<Condensed>>; 2],
}

#[derive(Clone, Default)]
struct Keys {
    instants: Vec<Instant>,
    stretches: Vec<Stretch>,
}

/// Rows of consecutive series within an instant: the first series, and how many.
type Stretch = (u32, u32);

/// Consecutive rows of one time and visibility.
#[derive(Clone)]
struct Instant {
    time: i64,
    visibility: Visibility,
    /// Where its rows and its stretches end.
    rows_end: u32,
    stretches_end: u32,
}

impl Instant {
    fn passes(&self, predicate: &Predicate) -> bool {
        predicate.time.contains(self.time) && self.visibility.covers(predicate.stamp)
    }
}

impl Keys {
    /// Each instant, with its rows and its stretches.
    fn instants(&self) -> impl Iterator<Item = (&Instant, Range<usize>, &[Stretch])> {
        self.instants.iter().scan((0, 0), |starts, instant| {
            let ends = (instant.rows_end as usize, instant.stretches_end as usize);
            let (row, stretch) = std::mem::replace(starts, ends);
            Some((instant, row..ends.0, &self.stretches[stretch..ends.1]))
        })
    }
}

impl Chunk {
    /// A chunk of at least one row, all written at `stamp`.
    pub fn new(rows: RowSet, stamp: Stamp, dictionary: &Dictionary) -> Self {
        let (digest, shared_codes) =
            (rows.digest(dictionary), dictionary.read().shared_codes(&rows.series));
        let runs = runs(&rows.times).map(|run| (run.len(), Visibility::starting(stamp))).collect();
        Self::of(rows, runs, digest, shared_codes)
    }

    /// `runs` are the length and visibility of each instant.
    fn of(
        rows: RowSet,
        runs: Vec<(usize, Visibility)>,
        digest: Digest,
        shared_codes: Vec<Option<u32>>,
    ) -> Self {
        let (mut stretches, mut end) = (Vec::new(), 0);
        let instant = |(len, visibility): (usize, Visibility)| {
            add_stretches(&rows.series[end..end + len], &mut stretches);
            let time = rows.times[end];
            end += len;
            Instant {
                time,
                visibility,
                rows_end: end as u32,
                stretches_end: stretches.len() as u32,
            }
        };
        let instants: Vec<Instant> = runs.into_iter().map(instant).collect();
        let time = range_of(instants.iter().map(|instant| instant.time));
        let ends = |[least, greatest]: [u32; 2], &(first, len): &(u32, u32)| {
            [least.min(first), greatest.max(first + len - 1)]
        };
        let series = stretches.iter().fold([u32::MAX, 0], ends);
        let keys = Keys { instants, stretches: stretches.as_slice().into() };
        Self {
            time,
            digest,
            shared_codes,
            series,
            keys,
            rows: end,
            values: rows.values,
            condensed: Default::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.rows
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let keys = size_of_val(&*self.keys.instants) + size_of_val(&*self.keys.stretches);
        keys + 8 * self.rows * self.values.len() + self.text_bytes()
    }

    pub fn text_bytes(&self) -> usize {
        self.values.iter().map(ValueColumn::text_bytes).sum()
    }

    /// The time of each instant, and how many rows it has.
    pub fn counts(&self) -> impl Iterator<Item = (i64, usize)> {
        self.keys.instants().map(|(instant, rows, _)| (instant.time, rows.len()))
    }

    /// The series that have rows in `time`, some of them many times over.
    pub fn series_in(&self, time: TimeRange) -> impl Iterator<Item = Range<usize>> {
        let in_time = self.keys.instants().filter(move |(instant, ..)| time.contains(instant.time));
        let stretches = in_time.flat_map(|(.., stretches)| stretches);
        stretches.map(|&(first, len)| first as usize..(first + len) as usize)
    }

    /// Appends the rows of these series in those instants that pass, and calls `after` with each.
    fn select(
        &self,
        series: Option<&Selection>,
        passes: impl Fn(&Instant) -> bool,
        out: &mut RowSet,
        mut after: impl FnMut(&Instant, &mut RowSet),
    ) {
        // A write tends to come from one source, of which a query wants either little or all.
        let lacks_some = |series: &&Selection| {
            let mut stretches = self.keys.stretches.iter();
            stretches.any(|&(first, len)| series.window(first).trailing_ones() < len)
        };
        let (series, mut picks) = (series.filter(lacks_some), Vec::new());
        for (instant, rows, stretches) in
            self.keys.instants().filter(|(instant, ..)| passes(instant))
        {
            let Some(series) = series else {
                self.copy(instant.time, rows, stretches, out);
                after(instant, out);
                continue;
            };
            for_each_member(rows.start, stretches, Some(series), |row, id| {
                picks.push(row);
                out.series.push(id);
            });
            out.times.resize(out.len(), instant.time);
            after(instant, out);
        }
        for cells in &mut out.values {
            match find(&self.values, cells.value) {
                Some(own) => cells.extend(own, picks.iter().copied()),
                None => cells.push_nulls(picks.len()),
            }
        }
    }

    /// Appends the rows that have the predicate's times and series, with the visibilities that they had when
    /// the chunk was made.
    fn read_with_visibilities(&self, predicate: &Predicate, out: &mut RowSet) {
        let in_time = |instant: &Instant| predicate.time.contains(instant.time);
        self.select(predicate.series.as_ref(), in_time, out, |instant, out| {
            let visibility = out.add_visibility(instant.visibility);
            out.visibility.resize(out.len(), visibility);
        });
    }

    /// Appends one whole instant, without its visibility.
    fn copy(&self, time: i64, rows: Range<usize>, stretches: &[Stretch], out: &mut RowSet) {
        let mut end = out.len();
        out.series.resize(end + rows.len() + STRIDE, 0);
        for &(first, len) in stretches {
            for done in (0..len).step_by(STRIDE) {
                let ids: [u32; STRIDE] = std::array::from_fn(|at| first + done + at as u32);
                out.series[end + done as usize..][..STRIDE].copy_from_slice(&ids);
            }
            end += len as usize;
        }
        out.series.truncate(end);
        out.times.resize(end, time);
        for cells in &mut out.values {
            match find(&self.values, cells.value) {
                Some(own) => cells.extend_by_range(own, rows.clone()),
                None => cells.push_nulls(rows.len()),
            }
        }
    }
}

/// Gives `visit` each row of some stretches, counting from `row`, that is of a wanted series.
#[inline(always)]
fn for_each_member(
    mut row: usize,
    stretches: &[Stretch],
    wanted: Option<&Selection>,
    mut visit: impl FnMut(usize, u32),
) {
    for &(first, len) in stretches {
        let mut found =
            wanted.map_or(u64::MAX, |wanted| wanted.window(first)) & u64::MAX >> (u64::BITS - len);
        while found != 0 {
            visit(row + found.trailing_zeros() as usize, first + found.trailing_zeros());
            found &= found - 1;
        }
        row += len as usize;
    }
}

/// Cuts `series` wherever one does not follow the last. The cuts are found a mask at a time, since a
/// branch for each row would be mispredicted at every one.
fn add_stretches(series: &[u32], stretches: &mut Vec<Stretch>) {
    for series in series.chunks(MAX_STRETCH) {
        let breaks = series.iter().zip(&series[1..]).map(|(&id, &next)| id + 1 != next);
        let mut ends = (breaks.enumerate())
            .fold(1 << (series.len() - 1), |ends, (at, breaks)| ends | u64::from(breaks) << at);
        let mut start = 0;
        while ends != 0 {
            let end = ends.trailing_zeros() + 1;
            stretches.push((series[start as usize], end - start));
            (start, ends) = (end, ends & (ends - 1));
        }
    }
}

impl WithReplacements<Chunk> {
    /// Whether any row might pass.
    pub fn may_match(&self, predicate: &Predicate) -> bool {
        self.time.overlaps(predicate.time)
            && predicate.series.as_ref().is_none_or(|series| {
                series.admits(&self.data.shared_codes) && series.any_in(self.data.series)
            })
    }

    /// One chunk with the rows of this one and of the next.
    pub fn joined(&self, next: &Chunk) -> Result<Chunk> {
        let own = &self.data;
        let mut values =
            Vec::from_iter(own.values.iter().chain(&next.values).map(ValueColumn::emptied));
        values.sort_by_key(|cells| cells.value);
        values.dedup_by_key(|cells| cells.value);
        let mut rows = RowSet::of(values);
        rows.reserve(own.rows + next.rows);
        self.read_stored(&Predicate::ALL, &mut rows)?;
        next.read_with_visibilities(&Predicate::ALL, &mut rows);
        let codes = own.shared_codes.iter().zip(&next.shared_codes);
        let shared_codes = codes.map(|(&own, &next)| own.filter(|_| own == next)).collect();
        let runs = rows.instants().map(|run| (run.len(), rows.visibility_of(run.start))).collect();
        Ok(Chunk::of(rows, runs, own.digest + next.digest, shared_codes))
    }

    /// Appends the rows that have the predicate's times and series, replaced or not, with their visibilities
    /// as they were known at its stamp.
    pub fn read_stored(&self, predicate: &Predicate, out: &mut RowSet) -> Result<()> {
        let (start, mut replacements) = (out.len(), Absorber::new(&self.replacements, predicate));
        self.data.read_with_visibilities(predicate, out);
        replacements.absorb(out, start);
        replacements.finish()
    }

    /// What stands for the rows that pass, if that is much smaller and none of them is marked.
    pub fn condensed(
        &self,
        series_grouping: SeriesGrouping,
        of: &Dictionary,
        predicate: &Predicate,
    ) -> Option<&Condensed> {
        let condense = || Condensed::of(&self.data, series_grouping, of);
        let condensed =
            self.data.condensed[series_grouping as usize].get_or_init(condense).as_ref();
        let is_deleted =
            self.replacements.tombstones.iter().any(|it| it.hides_from(predicate, self.time));
        condensed.filter(|_| !is_deleted && self.replacements.hiding(predicate).next().is_none())
    }

    /// Appends the rows that pass.
    pub fn read(&self, predicate: &Predicate, out: &mut RowSet) {
        let start = out.len();
        self.data.select(predicate.series.as_ref(), |it| it.passes(predicate), out, |_, _| {});
        if let Some(marked) = series_of(self.replacements.hiding(predicate)) {
            let is_hidden = |&row: &usize| {
                marked.contains(out.series[row])
                    && self.replacements.hide(out.times[row], out.series[row], predicate.stamp)
            };
            let hidden: Vec<usize> = (start..out.len()).filter(is_hidden).collect();
            out.remove(&hidden);
        }
        self.replacements.tombstones.remove_from(out, start, predicate.stamp);
    }
}
