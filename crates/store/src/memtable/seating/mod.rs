//! Turns a write's rows into chunks.
//!
//! A series has a *seat*: its slot in the [roster](super::Roster) of its source. Rows go to their seats in whatever
//! order they come, and those that fill at least half of a roster are a frame. If too many are left over, their series
//! get new rosters. What is left over after that is listed.
//!
//! This decides only how one replica holds rows in memory, so replicas need not agree on it.

mod plan;
mod rosters;

use std::ops::Range;
use std::sync::Arc;

use plan::Plan;
use trefoil_exact::Digest;
use trefoil_kernels::bitset::BitSet;
use trefoil_model::Stamp;

use super::roster::MAX_SLOTS;
use super::{Chunk, Frame, Roster, Times, VACANT};
use crate::rowset::RowSet;
use crate::series::Dictionary;
use crate::value_column::ValueColumn;

/// A frame has from so many times fewer cells than a block has rows, to so many times more rows.
const BLOCK_RATIO: usize = 16;
/// The most cells in a frame, of all its columns.
const MAX_CELLS: usize = 512 << 10;
/// Rosters that serve only one write may be made for one row in so many.
const ROWS_PER_WASTED: usize = 8;

#[derive(Clone, Copy)]
struct Seat {
    /// A position in [`Seating::halls`].
    hall: u32,
    line: u16,
    slot: u16,
}

const UNSEATED: Seat = Seat { hall: u32::MAX, line: 0, slot: 0 };

/// A roster that series have their seats in.
struct Hall {
    roster: Arc<Roster>,
    /// How far in time the rows of one frame may be from its first, in microseconds.
    reach: u64,
    /// How many of its series have no seat in a newer one.
    seated: usize,
    /// The writes that it has made frames of.
    uses: usize,
}

#[derive(Default)]
pub struct Seating {
    /// By series.
    seats: Vec<Seat>,
    halls: Vec<Option<Hall>>,
    /// The positions in `halls` that have none.
    free: Vec<u32>,
    /// Sources that send other series each time would be given new rosters for nothing. None is made for so many rows.
    rows_to_wait: usize,
}

impl Seating {
    /// The chunks of some rows, no two of which have the same key.
    pub fn chunks(
        &mut self,
        rows: RowSet,
        stamp: Stamp,
        dictionary: &Dictionary,
        block_rows: usize,
    ) -> Vec<Chunk> {
        let width = rows.values.len().max(1);
        let least = (block_rows / BLOCK_RATIO / width.min(BLOCK_RATIO)).max(2);
        let most = (block_rows * BLOCK_RATIO).min(MAX_SLOTS).min(MAX_CELLS / width).max(least);
        let (mut chunks, mut listed) = (Vec::new(), Vec::from_iter(Some(0..rows.len())));
        if rows.len() >= least {
            let plan = self.plan_with_rosters(&rows, dictionary, least..most);
            chunks = self.frames(&plan, &rows, stamp, dictionary);
            listed = plan.listed().collect();
        }
        let lists = into_blocks(rows, &listed, block_rows).into_iter();
        chunks.extend(lists.map(|rows| Chunk::new(rows, stamp, dictionary)));
        chunks
    }

    /// New rosters, if it takes any, have `sizes` slots.
    fn plan_with_rosters(
        &mut self,
        rows: &RowSet,
        dictionary: &Dictionary,
        sizes: Range<usize>,
    ) -> Plan {
        self.seats.resize(dictionary.len(), UNSEATED);
        self.rows_to_wait = self.rows_to_wait.saturating_sub(rows.len());
        let plan = Plan::new(rows, &self.seats, &self.halls);
        let left_over: usize = plan.listed().map(|some| some.len()).sum();
        // A few series are missing from any one batch, and join the others when they are first seen.
        let are_few = 4 * left_over <= rows.len();
        if are_few && !plan.has_unseated || !are_few && self.rows_to_wait > 0 {
            return plan;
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
        if series.len() < sizes.start || self.rows_to_wait > 0 {
            return plan;
        }
        for (roster, reach) in rosters::rosters(series, &dictionary.read(), sizes.end) {
            self.seat(roster, reach, !are_few);
        }
        Plan::new(rows, &self.seats, &self.halls)
    }

    fn hall(&self, at: u32) -> &Hall {
        self.halls[at as usize].as_ref().expect("series are seated in it")
    }

    /// Gives a roster's series their seats in it. A hall that loses half of its series is closed.
    fn seat(&mut self, roster: Roster, reach: u64, counts_waste: bool) {
        let at = self.free.pop().unwrap_or_else(|| {
            self.halls.push(None);
            self.halls.len() as u32 - 1
        });
        let mut closing = Vec::new();
        for (first, column) in (0..).step_by(roster.lines).zip(roster.series.chunks(roster.lines)) {
            for (line, &id) in column.iter().enumerate().filter(|&(_, &id)| id != VACANT) {
                let seat = Seat { hall: at, line: line as u16, slot: (first + line) as u16 };
                let old = std::mem::replace(&mut self.seats[id as usize], seat).hall;
                if let Some(Some(hall)) = self.halls.get_mut(old as usize) {
                    hall.seated -= 1;
                    closing.extend((hall.seated == hall.roster.members() / 2).then_some(old));
                }
            }
        }
        for old in closing {
            let Hall { roster, uses, .. } = self.halls[old as usize].take().expect("it is open");
            for &id in &roster.series {
                if let Some(seat) = self.seats.get_mut(id as usize).filter(|it| it.hall == old) {
                    *seat = UNSEATED;
                }
            }
            self.free.push(old);
            if counts_waste && uses <= 1 {
                self.rows_to_wait += ROWS_PER_WASTED * roster.members();
            }
        }
        let (seated, roster) = (roster.members(), Arc::new(roster));
        self.halls[at as usize] = Some(Hall { roster, reach, seated, uses: 0 });
    }

    fn frames(
        &mut self,
        plan: &Plan,
        rows: &RowSet,
        stamp: Stamp,
        dictionary: &Dictionary,
    ) -> Vec<Chunk> {
        if plan.frames.is_empty() {
            return Vec::new();
        }
        let digests = rows.digests(plan.pieces.iter().map(|it| it.rows.len()), dictionary);
        let mut pieces = Vec::from_iter(plan.pieces.iter().zip(digests));
        pieces.retain(|(piece, _)| piece.frame.is_some());
        pieces.sort_by_key(|(piece, _)| piece.frame);

        let (mut chunks, mut used) = (Vec::with_capacity(plan.frames.len()), BitSet::default());
        for (draft, pieces) in
            plan.frames.iter().zip(pieces.chunk_by(|a, b| a.0.frame == b.0.frame))
        {
            let hall = self.halls[draft.hall as usize].as_mut().expect("series are seated in it");
            let (roster, is_first) = (Arc::clone(&hall.roster), hall.uses == 0);
            hall.uses += usize::from(!used.contains(draft.hall));
            used.insert(draft.hall);

            let own = || pieces.iter().map(|(piece, _)| piece.rows.clone());
            let scatter =
                |cells: &ValueColumn| cells.scattered(own(), &plan.slots, roster.series.len());
            let values = rows.values.iter().map(scatter).collect();
            let mut present = vec![0; roster.series.len().div_ceil(64)];
            for some in own() {
                for &slot in &plan.slots[some] {
                    present[usize::from(slot / 64)] |= 1 << (slot % 64);
                }
            }
            let frame = Frame {
                roster,
                stamp,
                times: Times::new(draft.lines.iter().map(|line| line.time).collect()),
                present: BitSet::of_words(present),
                rows_of_lines: draft.lines.iter().map(|line| line.rows).collect(),
            };
            let digest: Digest = pieces.iter().map(|&(_, digest)| digest).sum();
            chunks.push(Chunk::of_frame(frame, values, digest, is_first));
        }
        chunks
    }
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
