//! Joining the [pieces](super::runs) and the live loose rows of one series, and cutting them into a segment's runs.
//!
//! Only one series is ever decoded at a time, so all of this stays in the processor's nearest cache. A run that is
//! just one piece is not decoded at all.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use trefoil_kernels::scale::{ladder, to_cells, to_integers};
use trefoil_model::{Result, TimeRange};

use super::runs::{Runs, Scaled, within};
use super::sharing::{Fit, Sharing};
use super::sort::Order;

/// One series after another, in the same memory. Its *parts* are its pieces and then its loose rows, end to end.
#[derive(Default)]
pub struct Strand {
    /// Its rows in order of time, and the runs that they make.
    pub laps: Vec<Lap>,
    pub cuts: Vec<Cut>,
    pieces: Vec<Member>,
    loose: Vec<u32>,
    /// For each run, the piece that is just that, if there is one.
    wholes: Vec<Option<usize>>,
    times: Vec<i64>,
    stamps: Vec<i64>,
    integers: [Vec<i64>; 2],
    cells: [Vec<u64>; 2],
}

struct Member {
    piece: usize,
    rows: Range<usize>,
    is_whole: bool,
}

/// Rows of one part, between which no other has any.
pub struct Lap {
    pub part: usize,
    pub rows: Range<usize>,
}

/// A run.
pub struct Cut {
    /// Positions in the laps, end to end.
    pub rows: Range<usize>,
    pub time: TimeRange,
    pub fit: Fit,
}

impl Strand {
    /// Begins on some pieces, and on some loose rows that are in order. Says which rows each piece is.
    #[inline]
    pub fn begin(
        &mut self,
        runs: &Runs,
        pieces: &[u32],
        loose: &[u32],
    ) -> impl Iterator<Item = Range<usize>> {
        self.laps.clear();
        self.cuts.clear();
        self.pieces.clear();
        let mut end = 0;
        self.pieces.extend(pieces.iter().map(|&piece| {
            let (piece, start) = (piece as usize, end);
            end += runs.pieces[piece].len as usize;
            Member { piece, rows: start..end, is_whole: false }
        }));
        loose.clone_into(&mut self.loose);
        self.pieces.iter().map(|member| member.rows.clone())
    }

    /// Begins, and finds the laps and the cuts in `time` from the time of each row.
    pub fn join(
        &mut self,
        (runs, pieces): (&Runs, &[u32]),
        (loose, stamp_of): (&[u32], impl Fn(u32) -> i64),
        (time, order): (TimeRange, &Order),
        sharing: &mut Sharing,
    ) {
        _ = self.begin(runs, pieces, loose);
        let Self { times, stamps, laps, integers: [scratch, _], .. } = self;
        times.clear();
        stamps.clear();
        pieces.iter().for_each(|&piece| runs.keys_of(&runs.pieces[piece as usize], times, stamps));
        times.extend(loose.iter().map(|&row| runs.rows.times[row as usize]));
        stamps.extend(loose.iter().map(|&row| stamp_of(row)));
        interleave(times, self.pieces.iter().map(|it| it.rows.len()).chain([loose.len()]), laps);
        arrange(laps, times, scratch);
        arrange(laps, stamps, scratch);
        self.cuts.extend(order.cuts(times, within(times, time)).map(|rows| Cut {
            time: TimeRange { first: times[rows.start], last: times[rows.end - 1] },
            fit: sharing.find(&times[rows.clone()], &stamps[rows.clone()]),
            rows,
        }));
    }

    /// Appends the columns of each of its cuts.
    pub fn code(&mut self, runs: &mut Runs, out: &mut Vec<Scaled>) -> Result<()> {
        let (width, first) = (runs.rows.values.len(), out.len());
        self.find_wholes();
        out.resize(first + self.cuts.len() * width, Scaled::default());
        for column in 0..width {
            let ty = runs.rows.values[column].ty;
            let common =
                if self.wholes.contains(&None) { self.decode(runs, column)? } else { None };
            let ([integers, _], [cells, _]) = (&mut self.integers, &self.cells);
            for (at, (cut, whole)) in self.cuts.iter().zip(&self.wholes).enumerate() {
                out[first + at * width + column] = match (whole, common) {
                    (Some(piece), _) => runs.columns[piece * width + column],
                    (None, Some(scale)) => {
                        Scaled { scale, integers: runs.shelf.code(&integers[cut.rows.clone()]) }
                    }
                    (None, None) => {
                        let scale = to_integers(ty, &cells[cut.rows.clone()], integers) as u8;
                        Scaled { scale, integers: runs.shelf.code(integers) }
                    }
                };
            }
        }
        Ok(())
    }

    #[inline]
    fn find_wholes(&mut self) {
        let (mut lap, mut start) = (0, 0);
        self.wholes.clear();
        for cut in &self.cuts {
            while start + self.laps[lap].rows.len() <= cut.rows.start {
                (lap, start) = (lap + 1, start + self.laps[lap].rows.len());
            }
            let Lap { part, rows } = &self.laps[lap];
            let is_cut =
                |it: &&mut Member| it.rows == *rows && cut.rows == (start..start + rows.len());
            self.wholes.push(self.pieces.get_mut(*part).filter(is_cut).map(|member| {
                member.is_whole = true;
                member.piece
            }));
        }
    }

    /// Fills in the integers of a column and gives their scale, if they all have one. Otherwise it fills in the cells.
    /// Whole pieces' rows have anything.
    fn decode(&mut self, runs: &Runs, column: usize) -> Result<Option<u8>> {
        let (width, loose) = (runs.rows.values.len(), &runs.rows.values[column]);
        let of = |member: &Member| runs.columns[member.piece * width + column];
        let ([integers, spare_integers], [cells, spare_cells]) =
            (&mut self.integers, &mut self.cells);
        integers.resize(self.pieces.last().map_or(0, |last| last.rows.end), 0);
        let mut scales = 0u64;
        for member in self.pieces.iter().filter(|it| !it.is_whole) {
            runs.read(of(member).integers, &mut integers[member.rows.clone()])?;
            scales |= 1 << of(member).scale;
        }
        if self.loose.is_empty() && scales.is_power_of_two() {
            arrange(&self.laps, integers, spare_integers);
            return Ok(Some(scales.ilog2() as u8));
        }
        cells.clear();
        for member in &self.pieces {
            to_cells(
                ladder(loose.ty)[usize::from(of(member).scale)],
                &integers[member.rows.clone()],
                cells,
            );
        }
        cells.extend(self.loose.iter().map(|&row| loose.bits[row as usize]));
        arrange(&self.laps, cells, spare_cells);
        Ok(None)
    }
}

/// Replaces `laps` by those that sort the times of parts of these lengths, each of which is sorted.
pub fn interleave(times: &[i64], lens: impl Iterator<Item = usize>, laps: &mut Vec<Lap>) {
    let parts = lens.scan(0, |end, len| Some(std::mem::replace(end, *end + len)..*end));
    laps.clear();
    laps.extend(
        parts.enumerate().map(|(part, rows)| Lap { part, rows }).filter(|lap| !lap.rows.is_empty()),
    );
    if laps.is_sorted_by(|a, b| times[a.rows.end - 1] <= times[b.rows.start]) {
        return;
    }
    let rest = |part, start: usize, end| Reverse((times[start], part, start, end));
    let mut rests = BinaryHeap::from_iter(
        laps.drain(..).map(|lap| rest(lap.part, lap.rows.start, lap.rows.end)),
    );
    while let Some(Reverse((_, part, start, end))) = rests.pop() {
        let next = rests.peek().map_or(i64::MAX, |Reverse(other)| other.0);
        let stop = start + times[start..end].iter().take_while(|&&time| time <= next).count();
        laps.push(Lap { part, rows: start..stop });
        rests.extend((stop < end).then(|| rest(part, stop, end)));
    }
}

/// Makes `items` begin with those of each lap in turn.
#[inline]
fn arrange<T: Copy>(laps: &[Lap], items: &mut Vec<T>, spare: &mut Vec<T>) {
    if laps.iter().try_fold(0, |at, lap| (lap.rows.start == at).then_some(lap.rows.end)).is_none() {
        spare.clear();
        laps.iter().for_each(|lap| spare.extend_from_slice(&items[lap.rows.clone()]));
        std::mem::swap(items, spare);
    }
}
