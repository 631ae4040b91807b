//! Which rows of a write make which frames.
//!
//! Each roster has one open *draft*. A row joins it, unless its line has another time there, or the draft is of
//! another moment. Then the row begins the next.

use std::ops::Range;

use foldhash::HashMap;

use super::{Hall, Seat, UNSEATED};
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
const NO_DRAFT: u32 = 0;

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

impl Plan {
    pub fn new(rows: &RowSet, seats: &[Seat], halls: &[Option<Hall>]) -> Self {
        let (mut frames, mut frame_of) = (Vec::new(), vec![None]);
        let (mut pieces, mut slots) = (Vec::<Piece>::new(), vec![0; rows.len()]);
        let (mut all_open, mut places) = (Vec::<Open>::new(), HashMap::default());
        let mut last = 0;
        for Range { mut start, end } in runs(&rows.times) {
            let time = rows.times[start];
            while start < end {
                let seat = seats[rows.series[start] as usize];
                let len = take_line(seat, &rows.series[start..end], seats, &mut slots[start..end]);
                let mut draft = NO_DRAFT;
                if seat.hall != UNSEATED.hall {
                    if all_open.get(last).is_none_or(|open| open.at != seat.hall) {
                        last = *places.entry(seat.hall).or_insert(all_open.len());
                    }
                    let next = frame_of.len() as u32;
                    if last == all_open.len() {
                        let hall = halls[seat.hall as usize].as_ref().expect("it has a seat");
                        let lines = vec![Line::default(); hall.roster.lines];
                        let (at, draft, first_time) = (seat.hall, next, time);
                        all_open.push(Open {
                            at,
                            hall,
                            draft,
                            first_time,
                            is_even: true,
                            rows: 0,
                            lines,
                        });
                        frame_of.push(None);
                    }
                    let open = &mut all_open[last];
                    if !open.takes(seat.line, time) {
                        open.close(&mut frames, &mut frame_of);
                        (open.draft, open.first_time, open.is_even, open.rows) =
                            (next, time, true, 0);
                        frame_of.push(None);
                    }
                    open.add(seat.line, time, len);
                    draft = open.draft;
                }
                match pieces.last_mut() {
                    Some(piece) if piece.draft == draft => piece.rows.end += len,
                    _ => pieces.push(Piece { rows: start..start + len, frame: None, draft }),
                }
                start += len;
            }
        }
        all_open.iter().for_each(|open| open.close(&mut frames, &mut frame_of));
        let has_unseated = pieces.iter().any(|piece| piece.draft == NO_DRAFT);
        pieces.iter_mut().for_each(|piece| piece.frame = frame_of[piece.draft as usize]);
        pieces.dedup_by(|next, piece| {
            let is_alike = next.frame == piece.frame;
            piece.rows.end = if is_alike { next.rows.end } else { piece.rows.end };
            is_alike
        });
        Self { frames, pieces, slots, has_unseated }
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
