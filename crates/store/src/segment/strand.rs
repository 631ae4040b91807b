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
    /// The rows from the first that moves to the last.
    window: Range<usize>,
    /// Where each row comes from, if any moves.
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
        self.pieces.clear();
        let overlaps = |times: &[i64], start: usize| {
            times[..start].last().zip(times.get(start)).is_some_and(|(last, first)| last > first)
        };
        let mut has_overlap = false;
        for &piece in pieces {
            let start = times.len();
            self.pieces.push((piece, start));
            runs.keys_of(&runs.pieces[piece as usize], times, stamps);
            has_overlap |= overlaps(times, start);
        }
        let start = times.len();
        times.extend(loose.iter().map(|&row| runs.rows.times[row as usize]));
        stamps.extend(loose.iter().map(|&row| stamp_of(row)));
        moves.window = 0..0;
        if has_overlap || overlaps(times, start) {
            moves.find(times);
        }
        moves.apply(times, |it| it, |it| it);
        moves.apply(stamps, |it| it, |it| it);
        self.loose.clear();
        self.loose.extend_from_slice(loose);
    }

    /// Appends the columns of the run at each of `cuts`, which are ascending positions in [`Self::times`]. If they are
    /// `for_pages`, it does not pack them.
    pub fn code(
        &mut self,
        runs: &mut Runs,
        (cuts, for_pages): (&[Range<usize>], bool),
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
                let stock = &mut runs.stock;
                let mut packed = |scale, integers: &[i64]| Scaled {
                    scale,
                    integers: Integers::Coded(stock.shelf.code(integers)),
                };
                out[first + at * width + column] = match (whole, common, for_pages) {
                    (Some(piece), ..) => runs.columns[*piece as usize * width + column],
                    (None, Some(scale), false) => packed(scale, &self.integers[cut.clone()]),
                    (None, None, false) => {
                        let scale = to_integers(ty, &self.cells[cut.clone()], &mut self.integers);
                        packed(scale as u8, &self.integers)
                    }
                    (None, Some(scale), true) => {
                        stock.add_integers(scale, &self.integers[cut.clone()])
                    }
                    (None, None, true) => stock.add_cells(ty, &self.cells[cut.clone()]),
                };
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
                    && self.moves.leave(cut)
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
        let has_it =
            |own: Scaled| own.scale == scale && !matches!(own.integers, Integers::Cells(_));
        if self.loose.is_empty() && self.pieces.iter().all(|it| has_it(of(it.0))) {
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
    /// Finds those that sort some times. A stable sort makes use of their rising stretches.
    fn find(&mut self, times: &[i64]) {
        self.sources.clear();
        self.sources.extend(0..times.len() as u32);
        self.sources.sort_by_key(|&row| times[row as usize]);
        let mut moved = (0..times.len()).filter(|&row| self.sources[row] as usize != row);
        self.window = moved.next().zip(moved.next_back()).map_or(0..0, |(a, b)| a..b + 1);
    }

    /// Whether these rows all stay where they are.
    fn leave(&self, rows: &Range<usize>) -> bool {
        (rows.start.max(self.window.start)..rows.end.min(self.window.end))
            .all(|row| self.sources[row] as usize == row)
    }

    /// Moves items that are in the order that the times had.
    fn apply<T: Copy>(&mut self, items: &mut [T], to: impl Fn(T) -> i64, back: impl Fn(i64) -> T) {
        let sources = self.sources[self.window.clone()].iter();
        self.scratch.clear();
        self.scratch.extend(sources.map(|&at| to(items[at as usize])));
        let moved = items[self.window.clone()].iter_mut().zip(&self.scratch);
        moved.for_each(|(item, &it)| *item = back(it));
    }
}
