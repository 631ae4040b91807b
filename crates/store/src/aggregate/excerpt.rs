//! The rows just ahead of a window's edge, kept for its next refreshes.
//!
//! An edge falls inside a tile, so no [slab](super::partial::Slab) serves it, and each refresh has a
//! few seconds of rows to read there. For a few series, those lie in blocks that hold minutes of them,
//! and finding any row in a block costs nearly as much as decoding all. So the rows that the edge will
//! pass next are taken along. Like a slab, an excerpt is true until a write touches its time.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use trefoil_model::{Grid, Result, TimeRange};

use super::tiles::SECOND;
use crate::cells::Cells;
use crate::rowset::{RowSet, runs};
use crate::scan::{Pruner, Sieve};
use crate::segment::Reader;
use crate::version::Version;

/// An excerpt is expected to have at most so many rows.
const ROWS: f64 = 8192.0;
/// It ends with a tile of one of these lengths, so that it holds all of each that the edge enters.
const LENGTHS: [i64; 3] = [300 * SECOND, 60 * SECOND, STEP];
/// It reaches at least this far beyond the edge, and stays as far behind the present.
const STEP: i64 = 10 * SECOND;
/// It may take so many times the blocks of the edge alone, and so many in all.
const DEARER: usize = 3;
const MAX_BLOCKS: usize = 64;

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

/// In order of time.
struct Rows {
    /// Each time, and where its rows begin.
    instants: Vec<(i64, usize)>,
    series: Vec<u32>,
    values: Vec<Cells>,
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
        let rates = segments().filter(|it| it.index.time.overlaps(edge)).map(|it| {
            let length = it.index.time.last.abs_diff(it.index.time.first) as f64 + SECOND as f64;
            it.index.rows as f64 / f64::from(it.index.series.ranks.max(1)) / length
        });
        let span = ROWS / (series as f64 * rates.reduce(f64::max)?);
        let mut choices = choices(edge, span as i64, now).peekable();
        let first_choice = *choices.peek()?;

        let mut blocks_in = |time| {
            let each = segments().map(|segment| pruner.blocks_in(segment, time)).enumerate();
            each.filter(|(_, blocks)| !blocks.is_empty()).collect::<Vec<_>>()
        };
        let most = MAX_BLOCKS.min(DEARER * count(&blocks_in(edge)));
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
        let Rows { instants, series, values } = self.rows.get()?;
        Some(size_of::<Self>() + size_of_val(&instants[..]) + series.len() * (4 + 8 * values.len()))
    }

    /// Appends those of its rows that have the sieve's time. The first call reads them all, and is
    /// made by the sweep that planned it.
    pub fn read(&self, version: &Version, sieve: &mut Sieve, out: &mut RowSet) -> Result<()> {
        let wanted = sieve.time;
        let Rows { instants, series, values } = match self.rows.get() {
            Some(rows) => rows,
            None => {
                sieve.time = self.label.time;
                let rows = self.gather(version, sieve, out.emptied())?;
                self.rows.get_or_init(|| rows)
            }
        };
        let from = instants.partition_point(|&(time, _)| time < wanted.first);
        let end = instants.partition_point(|&(time, _)| time <= wanted.last);
        let start_of = |at: usize| instants.get(at).map_or(series.len(), |&(_, row)| row);
        for (at, &(time, row)) in (from..end).zip(&instants[from..end]) {
            out.times.resize(out.times.len() + start_of(at + 1) - row, time);
        }
        out.series.extend_from_slice(&series[start_of(from)..start_of(end)]);
        for (cells, own) in out.values.iter_mut().zip(values) {
            cells.extend_by_range(own, start_of(from)..start_of(end));
        }
        Ok(())
    }

    fn gather(&self, version: &Version, sieve: &Sieve, mut rows: RowSet) -> Result<Rows> {
        for (at, blocks) in &self.blocks {
            let segment = &version.segments[*at];
            let (index, path) = (&segment.data.index, &segment.data.file.path);
            let mut reader = Reader::open(index, path, blocks.clone(), &rows)?;
            while reader.read(segment, sieve, &mut rows)? {}
        }
        for chunk in version.buffer.iter().filter(|chunk| chunk.may_match(sieve)) {
            chunk.read(sieve, &mut rows);
        }
        // Whole runs are sorted, since there are far fewer of those than of rows.
        let mut runs: Vec<_> = runs(&rows.times).collect();
        runs.sort_by_key(|run| rows.times[run.start]);
        let (mut instants, mut order) = (Vec::new(), Vec::with_capacity(rows.len()));
        for instant in runs.chunk_by(|a, b| rows.times[a.start] == rows.times[b.start]) {
            instants.push((rows.times[instant[0].start], order.len()));
            instant.iter().for_each(|run| order.extend(run.clone()));
        }
        let sorted = |cells: &Cells| {
            let mut sorted = cells.emptied();
            sorted.extend(cells, order.iter().copied());
            sorted
        };
        let series = order.iter().map(|&row| rows.series[row]).collect();
        Ok(Rows { instants, series, values: rows.values.iter().map(sorted).collect() })
    }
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
