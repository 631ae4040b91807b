//! The rows just ahead of a window's edge, kept for its next refreshes.
//!
//! An edge falls inside a tile, so no [slab](super::partial::Slab) serves it, and each refresh has a
//! few seconds of rows to read there. In a layout with a long grain, those lie in runs that hold minutes
//! of them, and finding a row in a run costs nearly as much as decoding all. So the rows that the edge
//! will pass next are taken along. Like a slab, an excerpt is true until a write touches its time.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use trefoil_model::{Grid, Result, TimeRange};

use super::tiles::SECOND;
use crate::predicate::Predicate;
use crate::read::scan::Pruner;
use crate::rowset::RowSet;
use crate::segment::Reader;
use crate::value_column::ValueColumn;
use crate::version::Version;

/// An excerpt is expected to have at most so many rows, or so many for each block that its edge lies in.
/// The second is some twenty seconds of runs that last five minutes.
const ROWS: usize = 8192;
const ROWS_PER_BLOCK: usize = 320;
/// It ends with a tile of one of these lengths, so that it holds all of each that the edge enters.
const LENGTHS: [i64; 3] = [300 * SECOND, 60 * SECOND, STEP];
/// It reaches at least this far beyond the edge, and stays as far behind the present.
const STEP: i64 = 10 * SECOND;
/// It may take so many times the blocks of the edge alone, and so many in all.
const DEARER: usize = 3;
const MAX_BLOCKS: usize = 2048;

/// The name of an excerpt, which no other has had in this process, and its time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label {
    pub id: u64,
    pub time: TimeRange,
}

/// All the rows that some series have in a range of time.
pub struct Excerpt {
    pub label: Label,
    /// Where they are in each segment of the version that it was planned for.
    blocks: Vec<(usize, Vec<u32>)>,
    rows: OnceLock<Rows>,
}

/// In order of their whole seconds.
struct Rows {
    /// Where the rows of each second begin, and where the last end.
    starts: Vec<u32>,
    /// Times, counted from the excerpt's first.
    offsets: Vec<u32>,
    series: Vec<u32>,
    values: Vec<ValueColumn>,
}

/// The times that an excerpt for `edge` might have, the longest first, if `span` is about as much as
/// it can hold.
fn choices(edge: TimeRange, span: i64, now: i64) -> impl Iterator<Item = TimeRange> {
    let floor = |time, width| Grid { width, origin: 0 }.bucket(time).first;
    let first = floor(edge.first, STEP);
    let end = first.saturating_add(span.min(LENGTHS[0])).min(now.saturating_sub(STEP));
    let up_to = move |length| TimeRange { first, last: floor(end, length).saturating_sub(1) };
    LENGTHS.into_iter().map(up_to).filter(move |time| time.last.saturating_sub(edge.last) >= STEP)
}

impl Excerpt {
    /// Plans one for an edge of so many series, unless they have too many rows. If their layout makes
    /// it too dear, there is only a label, so that the next refreshes need not find that out again.
    pub fn plan(
        version: &Version,
        (pruner, series): (&mut Pruner, usize),
        edge: TimeRange,
        now: i64,
    ) -> Option<(Label, Option<Self>)> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let label = |time| Label { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), time };
        let segments = || version.segments.iter().map(|segment| &*segment.data);
        let ahead = TimeRange { last: edge.last.saturating_add(LENGTHS[0]), ..edge };
        let rates = segments().filter(|it| it.index.time.overlaps(ahead)).map(|it| {
            let length = it.index.time.last.abs_diff(it.index.time.first) as f64 + SECOND as f64;
            it.index.rows as f64 / f64::from(it.index.series.ranks.max(1)) / length
        });
        let rate = series as f64 * rates.reduce(f64::max)?;
        let choices_of = |rows: usize| choices(edge, (rows as f64 / rate) as i64, now);
        choices_of(ROWS_PER_BLOCK * MAX_BLOCKS).next()?;

        let mut blocks_in = |time| {
            let each = segments().map(|segment| pruner.blocks_in(segment, time)).enumerate();
            each.filter(|(_, blocks)| !blocks.is_empty()).collect::<Vec<_>>()
        };
        let of_edge = count(&blocks_in(edge)).min(MAX_BLOCKS);
        let mut choices = choices_of(ROWS.max(ROWS_PER_BLOCK * of_edge)).peekable();
        let (first_choice, most) = (*choices.peek()?, MAX_BLOCKS.min(DEARER * of_edge));
        let cheap = choices.map(|time| (time, blocks_in(time))).find(|(_, it)| count(it) <= most);
        let Some((time, blocks)) = cheap else { return Some((label(first_choice), None)) };
        let label = label(time);
        Some((label, Some(Self { label, blocks, rows: OnceLock::new() })))
    }

    /// The blocks that it has yet to read.
    pub fn blocks(&self) -> u64 {
        self.rows.get().map_or(count(&self.blocks) as u64, |_| 0)
    }

    /// The memory that it takes, or nothing if it has not been read.
    pub fn bytes(&self) -> Option<usize> {
        let Rows { starts, series, values, .. } = self.rows.get()?;
        let text: usize = values.iter().map(ValueColumn::text_bytes).sum();
        Some(size_of::<Self>() + 4 * starts.len() + series.len() * (8 + 8 * values.len()) + text)
    }

    /// Appends those of its rows that have the predicate's time. The first call reads them all, and is
    /// made by the sweep that planned it.
    pub fn read(
        &self,
        version: &Version,
        predicate: &mut Predicate,
        out: &mut RowSet,
    ) -> Result<()> {
        let wanted = predicate.time;
        let Rows { starts, offsets, series, values } = match self.rows.get() {
            Some(rows) => rows,
            None => {
                predicate.time = self.label.time;
                let rows = self.gather(version, predicate, out.emptied())?;
                self.rows.get_or_init(|| rows)
            }
        };
        let (origin, wanted) = (self.label.time.first, wanted.intersect(self.label.time));
        if wanted.is_empty() {
            return Ok(());
        }
        let within = (wanted.first - origin) as u32..=(wanted.last - origin) as u32;
        let near = starts[second_of(*within.start())]..starts[second_of(*within.end()) + 1];
        let (mut rows, mut count) = (vec![0; near.len()], 0);
        let near = near.start as usize..near.end as usize;
        for (row, offset) in near.clone().zip(&offsets[near]) {
            rows[count] = row;
            count += usize::from(within.contains(offset));
        }
        let rows = rows[..count].iter().copied();
        out.times.extend(rows.clone().map(|row| origin + i64::from(offsets[row])));
        out.series.extend(rows.clone().map(|row| series[row]));
        out.values.iter_mut().zip(values).for_each(|(cells, own)| cells.extend(own, rows.clone()));
        Ok(())
    }

    fn gather(&self, version: &Version, predicate: &Predicate, mut rows: RowSet) -> Result<Rows> {
        for (at, blocks) in &self.blocks {
            let segment = &version.segments[*at];
            let (index, path) = (&segment.data.index, &segment.data.file.path);
            let mut reader = Reader::open(index, path, blocks.clone(), &rows)?;
            while reader.read(segment, predicate, &mut rows)? {}
        }
        for chunk in version.memtable.iter().filter(|chunk| chunk.may_match(predicate)) {
            chunk.read(predicate, &mut rows);
        }
        let TimeRange { first, last } = self.label.time;
        let offset = |time: i64| (time - first) as u32;
        let mut starts = vec![0; second_of(offset(last)) + 2];
        rows.times.iter().for_each(|&time| starts[second_of(offset(time)) + 1] += 1);
        (1..starts.len()).for_each(|second| starts[second] += starts[second - 1]);
        let (mut next, mut order) = (starts.clone(), vec![0; rows.len()]);
        for (row, &time) in rows.times.iter().enumerate() {
            let place = &mut next[second_of(offset(time))];
            order[*place as usize] = row;
            *place += 1;
        }
        let sorted = |cells: &ValueColumn| {
            let mut sorted = cells.emptied();
            sorted.extend(cells, order.iter().copied());
            sorted
        };
        let series = order.iter().map(|&row| rows.series[row]).collect();
        let offsets = order.iter().map(|&row| offset(rows.times[row])).collect();
        Ok(Rows { starts, offsets, series, values: rows.values.iter().map(sorted).collect() })
    }
}

fn second_of(offset: u32) -> usize {
    (offset / SECOND as u32) as usize
}

fn count(blocks: &[(usize, Vec<u32>)]) -> usize {
    blocks.iter().map(|(_, blocks)| blocks.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excerpt_ends_with_a_tile_beyond_the_edge_and_well_before_the_present() {
        let edge = TimeRange { first: 133 * SECOND, last: 140 * SECOND - 1 };
        for (span, now, ends) in [
            (9_999, 9_999, vec![300, 420, 430]),
            (75, 9_999, vec![180, 200]),
            (20, 9_999, vec![150]),
            (19, 9_999, vec![]),
            (9_999, 195, vec![180, 180]),
            (9_999, 140, vec![]),
        ] {
            let found = choices(edge, span * SECOND, now * SECOND);
            let found = found.inspect(|time| assert_eq!(time.first, 130 * SECOND));
            assert_eq!(found.map(|time| (time.last + 1) / SECOND).collect::<Vec<_>>(), ends);
        }
    }
}
