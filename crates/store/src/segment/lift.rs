//! Taking the runs of a segment as [pieces](super::runs), without decoding them: for merges.
//!
//! A run is left to be read as rows if it is replaced or marked. So are all
//! those of a block that has nulls, text or hardly any runs to speak of.

use foldhash::HashMap;
use trefoil_kernels::rice::Unpacker;
use trefoil_kernels::scale::ladder;
use trefoil_kernels::varint::Cursor;
use trefoil_model::{ColumnType, Result};

use super::column::Pick;
use super::keys::{Keys, Place};
use super::read::Wanted;
use super::runs::{Clock, Integers, Runs, Scaled};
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
            lifter.is_lifted.clear();
            let keys = reader.keys();
            if may_lift && !keys.runs.is_empty() && keys.rows() >= MIN_MEAN_ROWS * keys.runs.len() {
                lifter.choose(keys, |series| {
                    predicate.wants(series) && !replacements.has(series) && !is_deleted(series)
                });
                lifter.lift(&self.data, &mut reader, out)?;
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

#[derive(Default)]
struct Lifter {
    /// For each run of the block at hand, or else empty.
    is_lifted: Vec<bool>,
    /// Those of the block's vectors, and by their numbers those of the segment's.
    clocks: Vec<Option<Clock>>,
    paged: HashMap<u32, Clock>,
    scales: Vec<i64>,
    cells: Vec<u64>,
}

impl Lifter {
    fn choose(&mut self, keys: &Keys, is_wanted: impl Fn(u32) -> bool) {
        self.is_lifted
            .extend(keys.runs.iter().map(|run| !run.is_replaced && is_wanted(run.series)));
    }

    /// Adds the chosen runs, or chooses none after all.
    fn lift(&mut self, segment: &Segment, reader: &mut Reader, out: &mut Runs) -> Result<()> {
        let (index, path) = (&*segment.index, &segment.file.path);
        let (first, blank) = (out.columns.len(), Scaled { scale: 0, integers: Integers::Plain(0) });
        let count = self.is_lifted.iter().filter(|&&is_lifted| is_lifted).count();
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

        self.clocks.clear();
        self.clocks.resize(reader.keys().vectors.len(), None);
        for at in (0..self.is_lifted.len()).filter(|&at| self.is_lifted[at]) {
            let vector = reader.keys().runs[at].vector as usize;
            let clock = match self.clocks[vector] {
                Some(clock) => clock,
                None => *self.clocks[vector].insert(clock_of(
                    segment,
                    reader,
                    vector,
                    &mut self.paged,
                    out,
                )?),
            };
            out.push_keys((reader.keys(), &reader.keys().runs[at]), clock);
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
        let lifted = reader.keys().runs.iter().enumerate().filter(|it| self.is_lifted[it.0]);
        let picks = Vec::from_iter(lifted.map(|(run, it)| Pick { run, rows: 0..it.len as usize }));
        let mut cells = out.rows.values[value].emptied();
        cells.bits = std::mem::take(&mut self.cells);
        cells.clear();
        reader.decode_picks(index, &picks, &mut cells)?;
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

/// The clock for one of the vectors of the block at hand.
fn clock_of(
    segment: &Segment,
    reader: &mut Reader,
    vector: usize,
    paged: &mut HashMap<u32, Clock>,
    out: &mut Runs,
) -> Result<Clock> {
    let (keys, path) = (reader.keys(), &segment.file.path);
    let len = keys.vectors[vector].len as usize;
    let number = match keys.vectors[vector].place {
        Place::Inline(start) => {
            return Ok(out.add_clock(&keys.times[start..][..len], &keys.stamps[start..][..len]));
        }
        Place::Paged(number) | Place::Regular { number, .. } => number,
    };
    if let Some(clock) = paged.get(&number) {
        return Some(*clock)
            .filter(|&clock| out.clock(clock)[0].len() == len)
            .ok_or_else(|| malformed(path));
    }
    let (page, at) = reader.stamped_page_with(&segment.index, number)?;
    let start = page.start_of(at, len).ok_or_else(|| malformed(path))?;
    let clock = out.add_clock(&page.times[start..][..len], &page.stamps[start..][..len]);
    paged.insert(number, clock);
    Ok(clock)
}
