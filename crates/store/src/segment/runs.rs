//! What the [writer](super::Writer) takes: runs of scaled integers, and any other rows beside them.
//!
//! A *piece* is some live rows of one series whose values are all plain numbers. It has no time or stamp for each
//! row: it names a *clock*, which many pieces share, and lists its gaps. Its values may still be coded, as they were
//! in a file. So a piece takes a byte or two a row, where a *loose* row takes 24.
//!
//! Pieces come in any order. Those of one series may overlap in time, with one another and with its loose rows.

use std::ops::Range;

use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::prefetch::prefetch;
use trefoil_kernels::rice::{Packer, Shelf, Shelved};
use trefoil_kernels::scale::{ladder, to_cells};
use trefoil_model::{ColumnType, ErrorKind, Result, Stamp, TimeRange};

use super::keys::{Gap, Keys, Run, for_each_kept};
use crate::rowset::{RowSet, Visibility};

/// Some rising times, each with the stamp of the rows that have it.
#[derive(Clone, Copy)]
pub struct Clock(pub(super) u32);

pub(super) struct Piece {
    pub series: u32,
    pub len: u32,
    pub clock: Clock,
    gaps: Range<u32>,
    /// Positions in [`Runs::restamped`].
    pub restamped: Range<u32>,
}

/// One column of a piece.
#[derive(Clone, Copy)]
pub(super) struct Scaled {
    /// A position on the type's [ladder].
    pub scale: u8,
    pub integers: Integers,
}

#[derive(Clone, Copy)]
pub(super) enum Integers {
    Coded(Shelved),
    /// From this position of [`Stock::plain`] on.
    Plain(u32),
    /// From this position of [`Stock::cells`] on. No scale has been sought for them, and they have the ladder's last.
    Cells(u32),
}

/// The integers of pieces, and of the runs that are made from them.
#[derive(Default)]
pub(super) struct Stock {
    pub shelf: Shelf,
    plain: Vec<i64>,
    cells: Vec<u64>,
}

pub struct Runs {
    /// The loose rows, with their visibilities and all the table's values.
    pub rows: RowSet,
    pub(super) pieces: Vec<Piece>,
    /// The columns of the first piece, then of the next, and so on.
    pub(super) columns: Vec<Scaled>,
    pub(super) stock: Stock,
    gaps: Vec<Gap>,
    /// Rows of pieces whose stamps are not their clocks', each with its own.
    restamped: Vec<(u32, i64)>,
    /// Where each clock is in the next two.
    clocks: Vec<Range<u32>>,
    times: Vec<i64>,
    stamps: Vec<i64>,
}

impl Runs {
    pub fn new(rows: RowSet) -> Self {
        let (pieces, columns, stock, gaps, restamped, clocks, times, stamps) = Default::default();
        Self { rows, pieces, columns, stock, gaps, restamped, clocks, times, stamps }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.pieces.clear();
        self.columns.clear();
        self.stock.shelf.clear();
        self.stock.plain.clear();
        self.stock.cells.clear();
        self.gaps.clear();
        self.restamped.clear();
        self.clocks.clear();
        self.times.clear();
        self.stamps.clear();
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        let keys = size_of_val(&*self.pieces)
            + size_of_val(&*self.gaps)
            + 16 * (self.times.len() + self.restamped.len());
        let integers =
            self.stock.shelf.bytes() + 8 * (self.stock.plain.len() + self.stock.cells.len());
        self.rows.bytes() + keys + size_of_val(&*self.columns) + integers
    }

    pub fn add_clock(&mut self, times: &[i64], stamps: &[i64]) -> Clock {
        assert_eq!(times.len(), stamps.len(), "each time has a stamp");
        self.times.extend_from_slice(times);
        self.stamps.extend_from_slice(stamps);
        self.clocks.push((self.times.len() - times.len()) as u32..self.times.len() as u32);
        Clock(self.clocks.len() as u32 - 1)
    }

    /// A clock's times and stamps.
    #[inline]
    pub(super) fn clock(&self, Clock(at): Clock) -> [&[i64]; 2] {
        let Range { start, end } = self.clocks[at as usize];
        [&self.times, &self.stamps].map(|all| &all[start as usize..end as usize])
    }

    pub(super) fn clocks(&self) -> usize {
        self.clocks.len()
    }

    #[inline]
    pub(super) fn gaps_of(&self, piece: &Piece) -> &[Gap] {
        &self.gaps[piece.gaps.start as usize..piece.gaps.end as usize]
    }

    /// Adds live rows of a series at all the times of a clock but the `absent` positions, which ascend. For each of
    /// the table's values, `columns` has a cell for each row, none of which is odd.
    pub fn push<'a>(
        &mut self,
        series: u32,
        clock: Clock,
        absent: impl IntoIterator<Item = u32>,
        columns: impl IntoIterator<Item = &'a [u64]>,
    ) {
        let (first_gap, mut next, mut len) =
            (self.gaps.len(), 0, self.clock(clock)[0].len() as u32);
        for at in absent {
            match self.gaps[first_gap..].last_mut() {
                Some(gap) if at == next => gap.skipped += 1,
                _ => self.gaps.push(Gap { kept: at - next, skipped: 1 }),
            }
            (next, len) = (at + 1, len - 1);
        }
        if len == 0 {
            return;
        }
        let gaps = first_gap as u32..self.gaps.len() as u32;
        self.pieces.push(Piece { series, len, clock, gaps, restamped: 0..0 });
        for (cells, like) in columns.into_iter().zip(&self.rows.values) {
            assert_eq!(cells.len(), len as usize, "each row has a cell");
            self.columns.push(self.stock.add_cells(like.ty, cells));
        }
        assert_eq!(self.columns.len(), self.pieces.len() * self.rows.values.len());
    }

    /// Adds some `rows` of a block's run as a piece, and leaves its columns to the caller. They are those that the run
    /// has at some positions of its vector, whose `times` are the clock's.
    #[inline]
    pub(super) fn push_keys(
        &mut self,
        (keys, run): (&Keys, &Run),
        rows: Range<usize>,
        (clock, times): (Clock, Range<usize>),
    ) {
        let (first_gap, first_stamp) = (self.gaps.len() as u32, self.restamped.len() as u32);
        let inside = |at: u32| at.clamp(times.start as u32, times.end as u32);
        let (mut at, mut next) = (0, times.start as u32);
        for gap in keys.gaps_of(run) {
            let [start, end] = [at + gap.kept, at + gap.kept + gap.skipped].map(inside);
            at += gap.kept + gap.skipped;
            if start < end {
                self.gaps.push(Gap { kept: start - next, skipped: end - start });
                next = end;
            }
        }
        let (first, len) = (run.row + rows.start as u32, rows.len() as u32);
        let own = keys.restamped[keys.restamped.partition_point(|it| it.0 < first)..].iter();
        let own = own.map(|&(row, stamp)| (row.wrapping_sub(first), stamp));
        self.restamped.extend(own.take_while(|it| it.0 < len));
        let (gaps, restamped) =
            (first_gap..self.gaps.len() as u32, first_stamp..self.restamped.len() as u32);
        self.pieces.push(Piece { series: run.series, len, clock, gaps, restamped });
    }

    /// Appends a piece's times and stamps.
    #[inline]
    pub(super) fn keys_of(&self, piece: &Piece, times: &mut Vec<i64>, stamps: &mut Vec<i64>) {
        let (clock, start) = (self.clock(piece.clock), stamps.len());
        for_each_kept(self.gaps_of(piece), clock[0].len(), |kept| {
            times.extend_from_slice(&clock[0][kept.clone()]);
            stamps.extend_from_slice(&clock[1][kept]);
        });
        for &(row, stamp) in
            &self.restamped[piece.restamped.start as usize..piece.restamped.end as usize]
        {
            stamps[start + row as usize] = stamp;
        }
    }

    /// The first and the last of a piece's times.
    #[inline]
    pub(super) fn time_of(&self, piece: &Piece) -> TimeRange {
        let ([times, _], mut ends) = (self.clock(piece.clock), [usize::MAX, 0]);
        for_each_kept(self.gaps_of(piece), times.len(), |kept| {
            ends = if kept.is_empty() { ends } else { [ends[0].min(kept.start), kept.end - 1] };
        });
        TimeRange { first: times[ends[0]], last: times[ends[1]] }
    }

    /// Makes all the pieces' stamps up to the horizon alike.
    pub(super) fn forget_stamps(&mut self, horizon: Stamp) {
        let forgotten = |stamp: i64| if stamp <= horizon.0 { Visibility::ALWAYS.0 } else { stamp };
        let all = self.stamps.iter_mut().chain(self.restamped.iter_mut().map(|it| &mut it.1));
        all.for_each(|stamp| *stamp = forgotten(*stamp));
    }

    /// To be called once all have come. A run of integers cannot take in a null, so the pieces of a series that has a
    /// live one become loose rows, as far as they lie in `time`. Says whether all then fit in so many bytes.
    pub fn settle(&mut self, time: TimeRange, most_bytes: usize) -> Result<bool> {
        let (rows, width) = (&self.rows, self.rows.values.len());
        let has_oddity = |&row: &usize| rows.values.iter().any(|cells| !cells.is_plain(row));
        let all = 0..if self.pieces.is_empty() { 0 } else { rows.len() };
        let live = all.filter(has_oddity).filter(|&row| !rows.visibility_of(row).is_replaced());
        let odd = Vec::from_iter(live.map(|row| rows.series[row]));
        let Some(&last) = odd.iter().max() else { return Ok(self.bytes() <= most_bytes) };
        let odd = BitSet::of(last as usize + 1, odd);

        let (pieces, columns) =
            (std::mem::take(&mut self.pieces), std::mem::take(&mut self.columns));
        let (mut times, mut stamps, mut integers) = (Vec::new(), Vec::new(), Vec::new());
        for (at, piece) in pieces.into_iter().enumerate() {
            let columns = &columns[at * width..][..width];
            if !odd.contains(piece.series) {
                self.pieces.push(piece);
                self.columns.extend_from_slice(columns);
                continue;
            }
            times.clear();
            stamps.clear();
            self.keys_of(&piece, &mut times, &mut stamps);
            let (wanted, rows) = (within(&times, time), &mut self.rows);
            rows.times.extend_from_slice(&times[wanted.clone()]);
            rows.series.resize(rows.times.len(), piece.series);
            for &stamp in &stamps[wanted.clone()] {
                let visibility = rows.add_visibility(Visibility::starting(Stamp(stamp)));
                rows.visibility.push(visibility);
            }
            integers.resize(times.len(), 0);
            for (cells, column) in rows.values.iter_mut().zip(columns) {
                self.stock.read(column.integers, &mut integers)?;
                let scale = ladder(cells.ty)[usize::from(column.scale)];
                to_cells(scale, &integers[wanted.clone()], &mut cells.bits);
            }
            if self.bytes() > most_bytes {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Stock {
    /// Fills `out`, which is as long as they are.
    #[inline]
    pub fn read(&self, integers: Integers, out: &mut [i64]) -> Result<()> {
        match integers {
            Integers::Coded(at) => self.shelf.read(at, out).ok_or_else(|| {
                ErrorKind::Corrupt.error("a run passes its checksum but does not decode")
            }),
            Integers::Plain(at) => {
                out.copy_from_slice(&self.plain[at as usize..][..out.len()]);
                Ok(())
            }
            Integers::Cells(at) => {
                let cells = &self.cells[at as usize..][..out.len()];
                out.iter_mut().zip(cells).for_each(|(integer, &cell)| *integer = cell as i64);
                Ok(())
            }
        }
    }

    #[inline]
    pub fn pack(&self, integers: Integers, len: usize, packer: &mut Packer) {
        match integers {
            Integers::Coded(at) => self.shelf.put(at, len, packer),
            Integers::Plain(at) => packer.push(&self.plain[at as usize..][..len]),
            Integers::Cells(_) => unreachable!("cells get their scale before they are packed"),
        }
    }

    /// Keeps some integers that have a scale.
    pub fn add_integers(&mut self, scale: u8, integers: &[i64]) -> Scaled {
        self.plain.extend_from_slice(integers);
        Scaled { scale, integers: Integers::Plain((self.plain.len() - integers.len()) as u32) }
    }

    /// Keeps some cells, none of which is odd.
    pub fn add_cells(&mut self, ty: ColumnType, cells: &[u64]) -> Scaled {
        let integers = Integers::Cells(self.cells.len() as u32);
        self.cells.extend_from_slice(cells);
        Scaled { scale: ladder(ty).len() as u8 - 1, integers }
    }

    /// So many cells, if those are what it has kept.
    #[inline]
    pub fn cells(&self, integers: Integers, len: usize) -> Option<&[u64]> {
        let Integers::Cells(at) = integers else { return None };
        Some(&self.cells[at as usize..][..len])
    }

    /// Begins to load so many integers into the processor's cache. A block's runs lie all over the stock.
    #[inline]
    pub fn prefetch(&self, integers: Integers, len: usize) {
        match integers {
            Integers::Coded(_) => {}
            Integers::Plain(at) => prefetch(&self.plain[at as usize..][..len]),
            Integers::Cells(at) => prefetch(&self.cells[at as usize..][..len]),
        }
    }
}

/// The positions of those of some rising times that lie in a range.
#[inline]
pub(super) fn within(times: &[i64], range: TimeRange) -> Range<usize> {
    if times.first() >= Some(&range.first) && times.last() <= Some(&range.last) {
        return 0..times.len();
    }
    let from = times.partition_point(|&it| it < range.first);
    from..times.partition_point(|&it| it <= range.last).max(from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::value_column::ValueColumn;

    #[test]
    fn a_live_null_makes_loose_rows_of_its_own_series_only() {
        let mut runs = Runs::new(RowSet::of(vec![ValueColumn::of_type(ColumnType::Float64)]));
        let clock = runs.add_clock(&[10, 20, 30, 40, 50, 60], &[1, 2, 3, 4, 5, 6]);
        runs.push(7, clock, [0, 2, 3], [&[1.5, 2.5, 3.5].map(f64::to_bits)[..]]);
        runs.push(8, clock, [], [&[0; 6][..]]);
        runs.push(9, clock, 0..6, [&[][..]]);
        let visibility = runs.rows.add_visibility(Visibility::starting(Stamp(9)));
        (runs.rows.series, runs.rows.times, runs.rows.visibility) =
            (vec![7], vec![30], vec![visibility]);
        runs.rows.values[0].push_nulls(1);

        assert!(runs.settle(TimeRange { first: 0, last: 55 }, usize::MAX).unwrap());
        let Runs { rows, pieces, .. } = &runs;
        assert_eq!(Vec::from_iter(pieces.iter().map(|it| (it.series, it.len))), [(8, 6)]);
        let row = |row| {
            (
                rows.times[row],
                rows.visibility_of(row).from.0,
                rows.values[0].number(row).map(f64::from_bits),
            )
        };
        assert_eq!(
            Vec::from_iter((0..rows.len()).map(row)),
            [(30, 9, None), (20, 2, Some(1.5)), (50, 5, Some(2.5))]
        );
    }
}
