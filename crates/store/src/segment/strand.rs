//! Joining the [pieces](super::runs) and the live loose rows of one series, and cutting them into a segment's runs.
//!
//! Only one series is ever decoded at a time, so all of this stays in the processor's nearest cache. A run that is
//! just one piece is not decoded at all.

use std::ops::Range;

use trefoil_kernels::scale::{ladder, to_cells, to_integers};
use trefoil_model::Result;

use super::runs::{Integers, Runs, Scaled};

/// One series after another, in the same memory.
#[derive(Default)]
pub struct Strand {
    /// Those of its rows, in order of time.
    pub times: Vec<i64>,
    pub stamps: Vec<i64>,
    /// Its pieces, each with where its rows begin before any are moved. The loose rows come after them all.
    pieces: Vec<(u32, usize)>,
    loose: Vec<u32>,
    moves: Moves,
    /// For each run, the piece that is just that, if there is one.
    wholes: Vec<Option<u32>>,
    integers: Vec<i64>,
    cells: Vec<u64>,
}

/// What brings rows into order where one part overlaps those before it, as a late write does.
#[derive(Default)]
struct Moves {
    /// Stretches of rows, and for each of their rows in turn, where it comes from.
    windows: Vec<Range<usize>>,
    sources: Vec<u32>,
    scratch: Vec<i64>,
}

impl Strand {
    /// Begins on some pieces, and on some loose rows that are in order. `stamp_of` gives a loose row's stamp.
    pub fn join(
        &mut self,
        runs: &Runs,
        pieces: &[u32],
        loose: &[u32],
        stamp_of: impl Fn(u32) -> i64,
    ) {
        let Self { times, stamps, moves, .. } = self;
        times.clear();
        stamps.clear();
        moves.windows.clear();
        moves.sources.clear();
        self.pieces.clear();
        for &piece in pieces {
            let start = times.len();
            self.pieces.push((piece, start));
            runs.keys_of(&runs.pieces[piece as usize], times, stamps);
            moves.merge(times, start);
        }
        let start = times.len();
        times.extend(loose.iter().map(|&row| runs.rows.times[row as usize]));
        stamps.extend(loose.iter().map(|&row| stamp_of(row)));
        moves.merge(times, start);
        moves.apply(stamps, |it| it, |it| it);
        self.loose.clear();
        self.loose.extend_from_slice(loose);
    }

    /// Appends the columns of the run at each of `cuts`, which are ascending positions in [`Self::times`].
    pub fn code(
        &mut self,
        runs: &mut Runs,
        cuts: &[Range<usize>],
        out: &mut Vec<Scaled>,
    ) -> Result<()> {
        let width = runs.rows.values.len();
        self.find_wholes(runs, cuts);
        let first = out.len();
        out.resize(first + cuts.len() * width, Scaled { scale: 0, integers: Integers::Plain(0) });
        for column in 0..width {
            let ty = runs.rows.values[column].ty;
            let must_decode = self.wholes.contains(&None);
            let common = if must_decode { self.decode(runs, column)? } else { None };
            for (at, (cut, whole)) in cuts.iter().zip(&self.wholes).enumerate() {
                let (scale, integers) = match (whole, common) {
                    (Some(piece), _) => {
                        out[first + at * width + column] =
                            runs.columns[*piece as usize * width + column];
                        continue;
                    }
                    (None, Some(scale)) => (scale, &self.integers[cut.clone()]),
                    (None, None) => {
                        let scale = to_integers(ty, &self.cells[cut.clone()], &mut self.integers);
                        (scale as u8, &self.integers[..])
                    }
                };
                let integers = Integers::Coded(runs.stock.shelf.code(integers));
                out[first + at * width + column] = Scaled { scale, integers };
            }
        }
        Ok(())
    }

    fn find_wholes(&mut self, runs: &Runs, cuts: &[Range<usize>]) {
        let mut pieces = self.pieces.iter().peekable();
        self.wholes.clear();
        for cut in cuts {
            while pieces.next_if(|it| it.1 < cut.start).is_some() {}
            let is_cut = |&&&(piece, start): &&&(u32, usize)| {
                (start..start + runs.pieces[piece as usize].len as usize) == *cut
                    && self
                        .moves
                        .windows
                        .iter()
                        .all(|it| it.end <= cut.start || cut.end <= it.start)
            };
            self.wholes.push(pieces.peek().filter(is_cut).map(|it| it.0));
        }
    }

    /// Fills in the integers of a column and gives their scale, if they all have one. Otherwise it fills in the cells.
    fn decode(&mut self, runs: &Runs, column: usize) -> Result<Option<u8>> {
        let (width, loose) = (runs.rows.values.len(), &runs.rows.values[column]);
        let of = |piece: u32| runs.columns[piece as usize * width + column];
        let rows = |&(piece, start): &(u32, usize)| {
            start..start + runs.pieces[piece as usize].len as usize
        };
        self.integers.resize(self.times.len(), 0);
        for piece in &self.pieces {
            runs.stock.read(of(piece.0).integers, &mut self.integers[rows(piece)])?;
        }
        let scale = of(self.pieces[0].0).scale;
        if self.loose.is_empty() && self.pieces.iter().all(|it| of(it.0).scale == scale) {
            self.moves.apply(&mut self.integers, |it| it, |it| it);
            return Ok(Some(scale));
        }
        self.cells.clear();
        for piece in &self.pieces {
            let scale = ladder(loose.ty)[usize::from(of(piece.0).scale)];
            to_cells(scale, &self.integers[rows(piece)], &mut self.cells);
        }
        self.cells.extend(self.loose.iter().map(|&row| loose.bits[row as usize]));
        self.moves.apply(&mut self.cells, |it| it as i64, |it| it as u64);
        Ok(None)
    }
}

impl Moves {
    /// Sorts times that rise before `start`, and again from there, and notes what that has moved.
    #[inline]
    fn merge(&mut self, times: &mut [i64], start: usize) {
        let (earlier, later) = times.split_at(start);
        let Some((&last, &first)) = earlier.last().zip(later.first()).filter(|(a, b)| a > b) else {
            return;
        };
        let from = earlier.partition_point(|&time| time <= first);
        let end = start + later.partition_point(|&time| time < last);
        let (mut a, mut b) = (from, start);
        self.scratch.clear();
        for _ in from..end {
            let next = if b == end || a < start && times[a] <= times[b] { &mut a } else { &mut b };
            self.sources.push(*next as u32);
            self.scratch.push(times[*next]);
            *next += 1;
        }
        times[from..end].copy_from_slice(&self.scratch);
        self.windows.push(from..end);
    }

    /// Moves other items as the times were moved.
    fn apply<T: Copy>(&mut self, items: &mut [T], to: impl Fn(T) -> i64, back: impl Fn(i64) -> T) {
        let mut sources = self.sources.iter();
        for window in &self.windows {
            self.scratch.clear();
            self.scratch
                .extend(sources.by_ref().take(window.len()).map(|&at| to(items[at as usize])));
            items[window.clone()]
                .iter_mut()
                .zip(&self.scratch)
                .for_each(|(item, &it)| *item = back(it));
        }
    }
}
