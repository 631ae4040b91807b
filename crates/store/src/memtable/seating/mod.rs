//! Turns a write's rows into chunks.
//!
//! A series has a *seat*: its slot in the [roster](super::Roster) of its source. Rows go to their seats in whatever
//! order they come, and those that fill at least half of a roster are a frame. If too many are left over, their series
//! get new rosters. What is left over after that is listed.
//!
//! Most writes skip the series and the seats, and are framed [by bursts](bursts), or straight from their [sheets].
//!
//! This decides only how one replica holds rows in memory, so replicas need not agree on it.

mod bursts;
mod hall;
mod names;
mod plan;
mod rosters;
mod sheets;

use std::ops::Range;
use std::sync::Arc;

use hall::Hall;
use plan::{Draft, Plan};
use trefoil_kernels::bitset::BitSet;
use trefoil_model::Stamp;

use super::roster::MAX_SLOTS;
use super::{Chunk, Frame, Roster, Tick, VACANT};
use crate::rowset::RowSet;
use crate::series::Dictionary;
use crate::value_column::ValueColumn;

/// A frame has from so many times fewer cells than a block has rows, to so many times more rows.
const BLOCK_RATIO: usize = 16;
/// The most cells in a frame, of all its columns.
const MAX_CELLS: usize = 512 << 10;
/// Rosters that serve only one write may be made for one row in so many.
const ROWS_PER_WASTED: usize = 8;
/// A source may take back the series that another has taken once in so many of its writes.
const WRITES_PER_RECLAIM: usize = 256;

#[derive(Clone, Copy)]
struct Seat {
    /// A position in [`Seating::halls`].
    hall: u32,
    line: u16,
    slot: u16,
}

const UNSEATED: Seat = Seat { hall: u32::MAX, line: 0, slot: 0 };

#[derive(Default)]
pub struct Seating {
    /// By series.
    seats: Vec<Seat>,
    /// No row of each series is later than this, or else than its line's [last burst](hall::LastTimes::of_bursts).
    last_times: Vec<i64>,
    halls: Vec<Option<Hall>>,
    /// The positions in `halls` that have none.
    free: Vec<u32>,
    /// Sources that send other series each time would be given new rosters for nothing. None is made for so many rows.
    rows_to_wait: usize,
    /// The same for sources whose rosters have lost series. Two that share some would take them from each other in turn.
    rows_before_reclaiming: usize,
}

impl Seating {
    /// For series none of whose rows is later than these.
    pub fn new(last_times: Vec<i64>) -> Self {
        Self { last_times, ..Self::default() }
    }

    /// About the memory of what it knows of each series.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.last_times[..]) + size_of_val(&self.seats[..])
    }

    /// Whether a series may have a row at this time.
    #[inline]
    pub fn may_have(&self, id: u32, time: i64) -> bool {
        let of_line = |seat: &Seat| {
            let hall = self.halls.get(seat.hall as usize)?.as_ref()?;
            Some(hall.last_times[usize::from(seat.line)].of_bursts)
        };
        let own = self.last_times.get(id as usize).copied();
        Some(time) <= own.max(self.seats.get(id as usize).and_then(of_line))
    }

    /// Notes rows of some of so many `series`, and gives the positions of those that are not the latest of theirs so far.
    pub fn note(&mut self, rows: impl Iterator<Item = (u32, i64)>, series: usize) -> Vec<u32> {
        self.make_room(series);
        let (mut suspects, last_times, seats) =
            (Vec::new(), &mut self.last_times[..], &self.seats[..]);
        for (row, (id, time)) in rows.enumerate() {
            let (last, seat) = (&mut last_times[id as usize], seats[id as usize]);
            let mut latest = *last;
            if let Some(Some(hall)) = self.halls.get_mut(seat.hall as usize) {
                let line = &mut hall.last_times[usize::from(seat.line)];
                (line.of_all, latest) = (line.of_all.max(time), latest.max(line.of_bursts));
            }
            if time > latest {
                *last = time;
            } else {
                suspects.push(row as u32);
            }
        }
        suspects
    }

    fn make_room(&mut self, series: usize) {
        let series = series.max(self.last_times.len());
        self.last_times.resize(series, i64::MIN);
        self.seats.resize(series, UNSEATED);
    }

    /// The chunks of some rows that have been [noted](Self::note), no two of which have the same key. Unless they are
    /// `all_sent` in their write, they say nothing of which series belong together.
    pub fn chunks(
        &mut self,
        (rows, all_sent): (RowSet, bool),
        stamp: Stamp,
        dictionary: &Dictionary,
        block_rows: usize,
    ) -> Vec<Chunk> {
        let width = rows.values.len().max(1);
        let least = (block_rows / BLOCK_RATIO / width.min(BLOCK_RATIO)).max(2);
        let most = (block_rows * BLOCK_RATIO).min(MAX_SLOTS).min(MAX_CELLS / width).max(least);
        let (mut chunks, mut listed) = (Vec::new(), Vec::from_iter(Some(0..rows.len())));
        if rows.len() >= least {
            self.make_room(dictionary.len());
            let plan = match all_sent {
                true => self.plan_with_rosters(&rows, dictionary, least..most),
                false => Plan::new(&rows, &self.seats, &self.halls),
            };
            chunks = self.frames(&plan, &rows.values, stamp);
            listed = plan.listed().collect();
        }
        let lists = into_blocks(rows, &listed, block_rows).into_iter();
        chunks.extend(lists.map(|rows| Chunk::new(rows, stamp, dictionary)));
        chunks
    }

    /// The chunks of rows whose series have no seats.
    pub fn lists(
        rows: RowSet,
        stamp: Stamp,
        dictionary: &Dictionary,
        block_rows: usize,
    ) -> Vec<Chunk> {
        let all = 0..rows.len();
        let lists = into_blocks(rows, &[all], block_rows).into_iter();
        lists.map(|rows| Chunk::new(rows, stamp, dictionary)).collect()
    }

    /// New rosters, if it takes any, have `sizes` slots.
    fn plan_with_rosters(
        &mut self,
        rows: &RowSet,
        dictionary: &Dictionary,
        sizes: Range<usize>,
    ) -> Plan {
        self.count_down(rows.len());
        let plan = Plan::new(rows, &self.seats, &self.halls);
        let left_over: usize = plan.listed().map(|some| some.len()).sum();
        // A few series are missing from any one batch, and join the others when they are first seen.
        let are_few = 4 * left_over <= rows.len();
        let reclaims = are_few
            && self.rows_before_reclaiming == 0
            && plan.frames.iter().any(|draft| !self.hall(draft.hall).is_whole());
        if are_few && !plan.has_unseated && !reclaims || self.rows_to_wait > 0 {
            return plan;
        }
        if reclaims {
            let frame_rows = rows.len() / plan.frames.len();
            self.rows_before_reclaiming = WRITES_PER_RECLAIM * frame_rows;
        }
        let all = Vec::from_iter(Some(0..rows.len()));
        let some = if are_few { all } else { plan.listed().collect() };
        let mut series = rosters::first_times(rows, &some, self.seats.len());
        if are_few {
            let mut seen = BitSet::of(self.seats.len(), series.iter().map(|&(id, _)| id));
            for (draft, hall) in plan.frames.iter().map(|draft| (draft, self.hall(draft.hall))) {
                for &id in hall.roster.series.iter().filter(|&&id| id != VACANT) {
                    if !seen.contains(id) && self.seats[id as usize].hall == draft.hall {
                        seen.insert(id);
                        series.push((id, None));
                    }
                }
            }
        }
        if series.len() < sizes.start {
            return plan;
        }
        let all = dictionary.read();
        for (roster, reach) in rosters::rosters(series, &all, sizes.end) {
            self.seat(Hall::new(roster, reach, &all), !are_few);
        }
        Plan::new(rows, &self.seats, &self.halls)
    }

    fn count_down(&mut self, rows: usize) {
        self.rows_to_wait = self.rows_to_wait.saturating_sub(rows);
        self.rows_before_reclaiming = self.rows_before_reclaiming.saturating_sub(rows);
    }

    fn hall(&self, at: u32) -> &Hall {
        self.halls[at as usize].as_ref().expect("series are seated in it")
    }

    /// Gives a roster's series their seats in it. A hall that loses half of its series is closed.
    fn seat(&mut self, mut new: Hall, counts_waste: bool) {
        let at = self.free.pop().unwrap_or_else(|| {
            self.halls.push(None);
            self.halls.len() as u32 - 1
        });
        let (mut closing, roster) = (Vec::new(), &new.roster);
        for (first, column) in (0..).step_by(roster.lines).zip(roster.series.chunks(roster.lines)) {
            for (line, &id) in column.iter().enumerate().filter(|&(_, &id)| id != VACANT) {
                let seat = Seat { hall: at, line: line as u16, slot: (first + line) as u16 };
                let old = std::mem::replace(&mut self.seats[id as usize], seat);
                let last = &mut self.last_times[id as usize];
                if let Some(Some(hall)) = self.halls.get_mut(old.hall as usize) {
                    *last = hall.last_times[usize::from(old.line)].of_bursts.max(*last);
                    hall.seated -= 1;
                    closing.extend((hall.seated == hall.roster.members() / 2).then_some(old.hall));
                }
                new.last_times[line].of_all = new.last_times[line].of_all.max(*last);
            }
        }
        for old in closing {
            let hall = self.halls[old as usize].take().expect("it is open");
            for &id in &hall.roster.series {
                if let Some(seat) = self.seats.get_mut(id as usize).filter(|it| it.hall == old) {
                    let last = &mut self.last_times[id as usize];
                    *last = hall.last_times[usize::from(seat.line)].of_bursts.max(*last);
                    *seat = UNSEATED;
                }
            }
            self.free.push(old);
            if counts_waste && hall.uses <= 1 {
                self.rows_to_wait += ROWS_PER_WASTED * hall.roster.members();
            }
        }
        self.halls[at as usize] = Some(new);
    }

    /// The frames of a plan, given its rows' values. Of rows that have one slot in a frame, the last counts.
    fn frames(&mut self, plan: &Plan, values: &[ValueColumn], stamp: Stamp) -> Vec<Chunk> {
        let mut pieces = Vec::from_iter(plan.pieces.iter().filter(|piece| piece.frame.is_some()));
        pieces.sort_by_key(|piece| piece.frame);
        let mut has_row = Vec::new();

        let (mut chunks, mut used) = (Vec::with_capacity(plan.frames.len()), BitSet::default());
        for (draft, pieces) in plan.frames.iter().zip(pieces.chunk_by(|a, b| a.frame == b.frame)) {
            let slots = self.hall(draft.hall).roster.series.len();
            let own = || pieces.iter().map(|piece| piece.rows.clone());
            let values = values.iter().map(|cells| cells.scattered(own(), &plan.slots, slots));
            // Setting a byte needs no load, as setting a bit would.
            has_row.clear();
            has_row.resize(slots.next_multiple_of(64), 0);
            for some in own() {
                let has_row = &mut has_row[..];
                plan.slots[some].iter().for_each(|&slot| has_row[usize::from(slot)] = 1);
            }
            chunks.push(self.frame((draft, &has_row), values.collect(), stamp, &mut used));
        }
        chunks
    }

    /// The frame of a draft, given a byte for each slot that says whether it has a row. `used` has the halls of the write's earlier frames.
    fn frame(
        &mut self,
        (draft, has_row): (&Draft, &[u8]),
        values: Vec<ValueColumn>,
        stamp: Stamp,
        used: &mut BitSet,
    ) -> Chunk {
        let hall = self.halls[draft.hall as usize].as_mut().expect("series are seated in it");
        let (present, rows_of_lines) = tally(has_row, &hall.roster);
        let tick = Tick::new(stamp, draft.lines.iter().map(|it| it.time).collect(), rows_of_lines);
        let chunk = hall.chunk(Frame { roster: Arc::clone(&hall.roster), tick, present }, values);
        hall.uses += usize::from(!used.contains(draft.hall));
        used.insert(draft.hall);
        chunk
    }
}

/// The slots that have a row, and how many of those each line has, given a byte of 0 or 1 for each, in whole words.
fn tally(has_row: &[u8], roster: &Roster) -> (BitSet, Box<[u32]>) {
    // The product has the lowest bit of each byte in its highest byte.
    let bits = |&bytes: &[u8; 8]| {
        (u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    let word = |bytes: &[u8; 64]| {
        u64::from_le_bytes(std::array::from_fn(|at| bits(&bytes.as_chunks().0[at])))
    };
    let mut counts = vec![0; roster.lines];
    for column in has_row[..roster.series.len()].chunks_exact(roster.lines) {
        counts.iter_mut().zip(column).for_each(|(count, &has)| *count += u32::from(has));
    }
    (BitSet::of_words(has_row.as_chunks().0.iter().map(word).collect()), counts.into())
}

/// Cuts `some` of the rows into blocks.
fn into_blocks(rows: RowSet, some: &[Range<usize>], block_rows: usize) -> Vec<RowSet> {
    let count: usize = some.iter().map(Range::len).sum();
    if count == rows.len() && (1..=block_rows).contains(&count) {
        return vec![rows];
    }
    let empty = |start: usize| {
        let mut block = rows.emptied();
        block.reserve(block_rows.min(count - start));
        block
    };
    let mut blocks: Vec<RowSet> = (0..count).step_by(block_rows).map(empty).collect();
    let mut placed = 0;
    for Range { mut start, end } in some.iter().cloned() {
        while start < end {
            let count = (end - start).min(block_rows - placed % block_rows);
            blocks[placed / block_rows].extend_by_range(&rows, start..start + count);
            (start, placed) = (start + count, placed + count);
        }
    }
    blocks
}

#[cfg(test)]
mod tests;
