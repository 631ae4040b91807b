//! Taking the runs of a segment as [pieces](super::runs), without decoding them: for merges.
//!
//! A run is left to be read as rows if it is replaced or marked. So are all
//! those of a block that has nulls, text or hardly any runs to speak of.

use std::ops::Range;

use foldhash::HashMap;
use trefoil_kernels::rice::Unpacker;
use trefoil_kernels::scale::ladder;
use trefoil_kernels::varint::Cursor;
use trefoil_model::{ColumnType, Result, TimeRange};

use super::column::Pick;
use super::keys::{Keys, Place, for_each_kept};
use super::read::Wanted;
use super::runs::{Clock, Integers, Runs, Scaled, within};
use super::{Index, Reader, Segment, malformed};
use crate::predicate::Predicate;
use crate::replacements::{Absorber, WithReplacements};
use crate::rowset::RowSet;
use crate::value_column::is_odd;

/// Shorter runs take less memory and time as rows.
const MIN_MEAN_ROWS: usize = 2;
const STORED: Wanted = Wanted { replaced: true, visibilities: true };

impl WithReplacements<Segment> {
    /// Adds the runs that have a predicate's series, and rows that may lie beyond its time. Their visibilities are as
    /// they were known at its stamp. `blocks` must include all that have such rows.
    ///
    /// Once `out` takes over so many bytes, `drain` must empty it and say so. Otherwise this gives up. Says whether it
    /// came to the end.
    pub fn read_runs(
        &self,
        predicate: &Predicate,
        blocks: Vec<u32>,
        out: &mut Runs,
        most_bytes: usize,
        mut drain: impl FnMut(&mut Runs) -> Result<bool>,
    ) -> Result<bool> {
        let (index, path) = (&*self.data.index, &self.data.file.path);
        let mut reader = Reader::open(index, path, blocks, &out.rows)?;
        let mut replacements = Absorber::new(&self.replacements, predicate);
        let is_deleted = |series: u32| {
            self.replacements.tombstones.as_of(predicate.stamp).any(|it| it.has(series))
        };
        let may_lift = are_all_numbers(&out.rows, index.values);
        let mut lifter = Lifter::default();
        while reader.next_keys(index, predicate, STORED)? {
            trefoil_resources::give_way();
            lifter.is_lifted.clear();
            let keys = reader.keys();
            if may_lift && !keys.runs.is_empty() && keys.rows() >= MIN_MEAN_ROWS * keys.runs.len() {
                lifter.choose(keys, |series| {
                    predicate.wants(series) && !replacements.has(series) && !is_deleted(series)
                });
                lifter.lift(&self.data, &mut reader, predicate.time, out)?;
            }
            let start = out.rows.len();
            reader.decode_rows(index, (predicate, STORED), &lifter.is_lifted, &mut out.rows)?;
            replacements.absorb(&mut out.rows, start);
            if out.bytes() > most_bytes {
                if !drain(out)? {
                    return Ok(false);
                }
                lifter.paged.clear();
            }
        }
        replacements.finish().map(|()| true).map_err(|error| error.context(path.display()))
    }
}

/// Whether a segment of so many values has all of these, and none is text.
fn are_all_numbers(like: &RowSet, values: usize) -> bool {
    like.values.len() == values && like.values.iter().all(|cells| cells.ty != ColumnType::Text)
}

/// The times at some positions of a vector of `len` times.
#[derive(Clone)]
struct Excerpt {
    clock: Clock,
    positions: Range<usize>,
    len: usize,
}

#[derive(Default)]
struct Lifter {
    /// For each run of the block at hand, or else empty.
    is_lifted: Vec<bool>,
    /// The rows that are taken of those.
    picks: Vec<Pick>,
    /// Those of the block's vectors, and by their numbers and the time that is wanted those of the segment's.
    excerpts: Vec<Option<Excerpt>>,
    paged: HashMap<(u32, TimeRange), Excerpt>,
    scales: Vec<i64>,
    cells: Vec<u64>,
}

impl Lifter {
    fn choose(&mut self, keys: &Keys, is_wanted: impl Fn(u32) -> bool) {
        self.is_lifted
            .extend(keys.runs.iter().map(|run| !run.is_replaced && is_wanted(run.series)));
    }

    /// Adds the chosen runs, or chooses none after all.
    fn lift(
        &mut self,
        segment: &Segment,
        reader: &mut Reader,
        time: TimeRange,
        out: &mut Runs,
    ) -> Result<()> {
        // A packed run stays coded, and so whole. Pages are decoded, which for each plot of a layout of short runs would
        // be many times the work.
        let time = if reader.has_pages() { time } else { TimeRange::default() };
        self.pick(segment, reader, time, out)?;
        let (index, path) = (&*segment.index, &segment.file.path);
        let (first, blank) = (out.columns.len(), Scaled { scale: 0, integers: Integers::Plain(0) });
        let count = self.picks.len();
        out.columns.resize(first + count * index.values, blank);
        for value in (0..index.values).filter(|_| count > 0) {
            let is_plain = if reader.has_pages() {
                self.lift_pages((index, reader), (first + value, value), out)?
            } else {
                let (keys, bytes) = reader.column(index, value)?;
                let outcome = self.lift_column(keys, bytes, (first + value, value), out);
                outcome.ok_or_else(|| malformed(path))?
            };
            if !is_plain {
                out.columns.truncate(first);
                self.is_lifted.clear();
                return Ok(());
            }
        }

        for Pick { run, rows } in &self.picks {
            let (keys, run) = (reader.keys(), &reader.keys().runs[*run]);
            let excerpt =
                self.excerpts[run.vector as usize].clone().expect("it was picked by that");
            out.push_keys((keys, run), rows.clone(), (excerpt.clock, excerpt.positions));
        }
        Ok(())
    }

    /// Finds the rows that the chosen runs have in some time.
    fn pick(
        &mut self,
        segment: &Segment,
        reader: &mut Reader,
        time: TimeRange,
        out: &mut Runs,
    ) -> Result<()> {
        self.picks.clear();
        self.excerpts.clear();
        self.excerpts.resize(reader.keys().vectors.len(), None);
        for run in (0..self.is_lifted.len()).filter(|&at| self.is_lifted[at]) {
            let vector = reader.keys().runs[run].vector as usize;
            let Excerpt { positions, len, .. } = match &mut self.excerpts[vector] {
                Some(known) => known,
                unknown => unknown.insert(excerpt_of(
                    segment,
                    reader,
                    (vector, time),
                    &mut self.paged,
                    out,
                )?),
            };
            let (keys, mut rows) = (reader.keys(), 0..0);
            for_each_kept(keys.gaps_of(&keys.runs[run]), *len, |kept| {
                let before = |end: usize| end.min(kept.end).saturating_sub(kept.start);
                rows = rows.start + before(positions.start)..rows.end + before(positions.end);
            });
            self.picks.extend((!rows.is_empty()).then_some(Pick { run, rows }));
        }
        Ok(())
    }

    /// Shelves one of the table's values, and puts it among the columns of each new piece, from a position on. Says
    /// whether it could, since the value has no oddities.
    fn lift_column(
        &mut self,
        keys: &Keys,
        bytes: &[u8],
        (mut place, value): (usize, usize),
        out: &mut Runs,
    ) -> Option<bool> {
        let mut bytes = Cursor(bytes);
        if !bytes.section()?.is_empty() {
            return Some(false);
        }
        let (mut pack, scales) = (Unpacker::new(bytes.0)?, ladder(out.rows.values[value].ty).len());
        pack.read(keys.runs.len(), &mut self.scales)?;
        for ((run, &scale), &is_lifted) in keys.runs.iter().zip(&self.scales).zip(&self.is_lifted) {
            if !is_lifted {
                pack.skip(run.len as usize);
                continue;
            }
            let integers = Integers::Coded(out.stock.shelf.take(&mut pack, run.len as usize)?);
            let scale = u8::try_from(scale).ok().filter(|&scale| usize::from(scale) < scales)?;
            out.columns[place] = Scaled { scale, integers };
            place += out.rows.values.len();
        }
        Some(true)
    }

    /// The same for a block of [pages](super::value_pages), whose cells it decodes.
    fn lift_pages(
        &mut self,
        (index, reader): (&Index, &mut Reader),
        (mut place, value): (usize, usize),
        out: &mut Runs,
    ) -> Result<bool> {
        let picks = &self.picks;
        let mut cells = out.rows.values[value].emptied();
        cells.bits = std::mem::take(&mut self.cells);
        cells.clear();
        reader.decode_picks(index, picks, &mut cells)?;
        let (ty, mut rest) = (cells.ty, &cells.bits[..]);
        let is_plain =
            !cells.has_nulls() && !rest.iter().fold(false, |any, &it| any | is_odd(ty, it));
        for pick in picks.iter().take_while(|_| is_plain) {
            let own = rest.split_off(..pick.rows.len()).expect("each row has a cell");
            out.columns[place] = out.stock.add_cells(ty, own);
            place += out.rows.values.len();
        }
        self.cells = cells.bits;
        Ok(is_plain)
    }
}

/// What one of the vectors of the block at hand has of some time.
fn excerpt_of(
    segment: &Segment,
    reader: &mut Reader,
    (vector, time): (usize, TimeRange),
    paged: &mut HashMap<(u32, TimeRange), Excerpt>,
    out: &mut Runs,
) -> Result<Excerpt> {
    let (keys, path) = (reader.keys(), &segment.file.path);
    let len = keys.vectors[vector].len as usize;
    let mut add = |times: &[i64], stamps: &[i64]| {
        let positions = within(&times[..len], time);
        let clock = out.add_clock(&times[positions.clone()], &stamps[positions.clone()]);
        Excerpt { clock, positions, len }
    };
    let number = match keys.vectors[vector].place {
        Place::Inline(start) => return Ok(add(&keys.times[start..], &keys.stamps[start..])),
        Place::Paged(number) | Place::Regular { number, .. } => number,
    };
    if let Some(known) = paged.get(&(number, time)) {
        return Some(known.clone()).filter(|it| it.len == len).ok_or_else(|| malformed(path));
    }
    let (page, at) = reader.stamped_page_with(&segment.index, number)?;
    let start = page.start_of(at, len).ok_or_else(|| malformed(path))?;
    let excerpt = add(&page.times[start..], &page.stamps[start..]);
    paged.insert((number, time), excerpt.clone());
    Ok(excerpt)
}
