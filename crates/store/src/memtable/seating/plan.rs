//! Which rows of a write make which frames.
//!
//! Each roster has one open *draft*. A row joins it, unless its line has another time there, or the draft is of
//! another moment. Then the row begins the next.

use std::ops::Range;

use foldhash::HashMap;

use super::hall::Hall;
use super::{Seat, UNSEATED};
use crate::rowset::{RowSet, runs};

pub struct Plan {
    /// The drafts that fill at least half of their rosters.
    pub frames: Vec<Draft>,
    /// All the rows, in order.
    pub pieces: Vec<Piece>,
    /// The slot of each row that has one.
    pub slots: Vec<u16>,
    pub has_unseated: bool,
}

pub struct Draft {
    pub hall: u32,
    pub lines: Vec<Line>,
}

#[derive(Clone, Copy, Default)]
pub struct Line {
    /// The draft that it last had rows in.
    draft: u32,
    pub rows: u32,
    pub time: i64,
}

/// Consecutive rows of one draft.
pub struct Piece {
    pub rows: Range<usize>,
    /// Its position in [`Plan::frames`], if it has become one.
    pub frame: Option<u32>,
    draft: u32,
}

/// Drafts are numbered from 1, and this stands for the rows that have no seat.
pub const NO_DRAFT: u32 = 0;

/// A roster's open draft.
struct Open<'a> {
    at: u32,
    hall: &'a Hall,
    draft: u32,
    first_time: i64,
    /// Whether all its rows have that time.
    is_even: bool,
    rows: usize,
    lines: Vec<Line>,
}

impl Open<'_> {
    #[inline]
    fn takes(&self, line: u16, time: i64) -> bool {
        let Line { draft, time: own, .. } = self.lines[usize::from(line)];
        if draft == self.draft {
            return own == time;
        }
        // A machine that was silent may be the first of the next second.
        let is_complete = self.is_even && 2 * self.rows > self.hall.roster.series.len();
        time == self.first_time || !is_complete && time.abs_diff(self.first_time) < self.hall.reach
    }

    #[inline]
    fn add(&mut self, line: u16, time: i64, rows: usize) {
        let line = &mut self.lines[usize::from(line)];
        let before = if line.draft == self.draft { line.rows } else { 0 };
        *line = Line { draft: self.draft, rows: before + rows as u32, time };
        self.is_even &= time == self.first_time;
        self.rows += rows;
    }

    /// Adds it to the frames, if it is full enough.
    #[inline]
    fn close(&self, frames: &mut Vec<Draft>, frame_of: &mut [Option<u32>]) {
        if 2 * self.rows >= self.hall.roster.series.len() {
            let empty = Line { time: self.first_time, ..Line::default() };
            let own = |&line: &Line| if line.draft == self.draft { line } else { empty };
            frame_of[self.draft as usize] = Some(frames.len() as u32);
            frames.push(Draft { hall: self.at, lines: self.lines.iter().map(own).collect() });
        }
    }
}

/// A plan in the making.
pub struct Planner<'a> {
    halls: &'a [Option<Hall>],
    all_open: Vec<Open<'a>>,
    /// The position there of each hall's, and of the one that was used last.
    places: HashMap<u32, usize>,
    last: usize,
    frames: Vec<Draft>,
    /// By draft.
    frame_of: Vec<Option<u32>>,
    pieces: Vec<Piece>,
}

impl<'a> Planner<'a> {
    pub fn new(halls: &'a [Option<Hall>]) -> Self {
        let (all_open, places, frames, pieces) = Default::default();
        Self { halls, all_open, places, last: 0, frames, frame_of: vec![None], pieces }
    }

    /// Takes the next rows, which have one time and are in one line of a hall. Returns their draft.
    #[inline]
    pub fn add(&mut self, (at, line): (u32, u16), time: i64, rows: Range<usize>) -> u32 {
        if self.all_open.get(self.last).is_none_or(|open| open.at != at) {
            self.last = *self.places.entry(at).or_insert(self.all_open.len());
        }
        let next = self.frame_of.len() as u32;
        if self.last == self.all_open.len() {
            let hall = self.halls[at as usize].as_ref().expect("it has a seat");
            let (draft, first_time, lines) = (next, time, vec![Line::default(); hall.roster.lines]);
            self.all_open.push(Open { at, hall, draft, first_time, is_even: true, rows: 0, lines });
            self.frame_of.push(None);
        }
        let open = &mut self.all_open[self.last];
        if !open.takes(line, time) {
            open.close(&mut self.frames, &mut self.frame_of);
            (open.draft, open.first_time, open.is_even, open.rows) = (next, time, true, 0);
            self.frame_of.push(None);
        }
        open.add(line, time, rows.len());
        let draft = open.draft;
        self.put(draft, rows);
        draft
    }

    /// Gives the next rows to a draft that has their line and time already, though it be closed, or to none.
    #[inline]
    pub fn put(&mut self, draft: u32, rows: Range<usize>) {
        match self.pieces.last_mut() {
            Some(piece) if piece.draft == draft => piece.rows.end = rows.end,
            _ => self.pieces.push(Piece { rows, frame: None, draft }),
        }
    }

    pub fn finish(self, slots: Vec<u16>) -> Plan {
        let Self { all_open, mut frames, mut frame_of, mut pieces, .. } = self;
        all_open.iter().for_each(|open| open.close(&mut frames, &mut frame_of));
        let has_unseated = pieces.iter().any(|piece| piece.draft == NO_DRAFT);
        pieces.iter_mut().for_each(|piece| piece.frame = frame_of[piece.draft as usize]);
        pieces.dedup_by(|next, piece| {
            let is_alike = next.frame == piece.frame;
            piece.rows.end = if is_alike { next.rows.end } else { piece.rows.end };
            is_alike
        });
        Plan { frames, pieces, slots, has_unseated }
    }
}

impl Plan {
    pub fn new(rows: &RowSet, seats: &[Seat], halls: &[Option<Hall>]) -> Self {
        let (mut planner, mut slots) = (Planner::new(halls), vec![0; rows.len()]);
        for Range { mut start, end } in runs(&rows.times) {
            while start < end {
                let seat = seats[rows.series[start] as usize];
                let len = take_line(seat, &rows.series[start..end], seats, &mut slots[start..end]);
                if seat.hall == UNSEATED.hall {
                    planner.put(NO_DRAFT, start..start + len);
                } else {
                    planner.add((seat.hall, seat.line), rows.times[start], start..start + len);
                }
                start += len;
            }
        }
        planner.finish(slots)
    }

    /// The rows that are in no frame.
    pub fn listed(&self) -> impl Iterator<Item = Range<usize>> {
        self.pieces.iter().filter(|piece| piece.frame.is_none()).map(|piece| piece.rows.clone())
    }
}

/// Notes the slots of as many of `series` as are in the line of the `first`, and says how many those are.
#[inline]
fn take_line(first: Seat, series: &[u32], seats: &[Seat], slots: &mut [u16]) -> usize {
    for (at, (&id, slot)) in series.iter().zip(slots).enumerate() {
        let seat = seats[id as usize];
        if (seat.hall, seat.line) != (first.hall, first.line) {
            return at;
        }
        *slot = seat.slot;
    }
    series.len()
}
