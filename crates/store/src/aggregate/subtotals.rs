//! Totals of [strips](crate::strip) that are not in their cells yet.
//!
//! Neighbouring strips mostly have the same [bands](super::bands) and groups. So each lane of each band keeps its
//! own totals from strip to strip, and lanes are added up and cells are touched only when those change.

use trefoil_exact::Moments;
use trefoil_kernels::lanes::{
    Arithmetic, Digits, Extremes, INTEGER_PARTS, Isa, Portions, Reduction, Row, SQUARE_PARTS,
    SUM_PARTS, Sums,
};

use super::bands::Bands;
use super::sheet::Column;

/// Those of one part.
#[derive(Default)]
pub struct Subtotals {
    /// Counts, keys of extremes, or parts of sums of integers.
    pub integers: Vec<Row>,
    sums: Sums,
    squares: Sums,
    /// Those that are still digits, and what is to be done to their numbers.
    extremes: Extremes,
    then: Arithmetic,
}

/// Some doubles of a strip.
pub type Doubles<'a> = (&'a [Row], Portions<'a>);

impl Subtotals {
    /// For another part.
    pub fn reset(&mut self) {
        self.sums.reset(false);
        self.squares.reset(true);
        self.then = Arithmetic::default();
    }

    /// Adds doubles to sums, which `add` does in the end for a cell.
    #[inline]
    pub fn add_to_sums(
        &mut self,
        bands: &Bands,
        doubles: Doubles,
        mut add: impl FnMut(usize, f64),
    ) {
        if !hold(&mut self.sums, bands, doubles, &mut add) {
            for_each_double(bands, doubles, add);
        }
    }

    /// The same for digits. Says whether it could.
    #[inline]
    pub fn add_digits_to_sums(
        &mut self,
        bands: &Bands,
        (digits, portions): (Digits, Portions),
        add: impl FnMut(usize, f64),
    ) -> bool {
        self.sums.add_digits(Isa::chosen(), digits, portions) || {
            drain(&mut self.sums, bands, add);
            self.sums.add_digits(Isa::chosen(), digits, portions)
        }
    }

    /// Takes in the greatest or, with all the bits of `flip` set, the least of what some arithmetic makes of digits. That
    /// keeps their order, and is the same for all strips.
    #[inline]
    pub fn add_digits_to_extremes(
        &mut self,
        flip: i64,
        (digits, portions): (Digits, Portions),
        then: &Arithmetic,
    ) {
        if self.then.steps().len() != then.steps().len() {
            self.then.clone_from(then);
        }
        self.extremes.add(Isa::chosen(), flip, digits, portions);
    }

    pub fn add_to_moments(&mut self, bands: &Bands, doubles: Doubles, all: &mut [Moments]) {
        if !hold(&mut self.sums, bands, doubles, |cell, part| all[cell].add_to_sum(part)) {
            return for_each_double(bands, doubles, |cell, value| all[cell].add(value));
        }
        bands.count(doubles.1, &mut self.integers);
        if !hold(&mut self.squares, bands, doubles, |cell, part| all[cell].add_to_squares(part)) {
            for_each_double(bands, doubles, |cell, value| {
                all[cell].add_to_squares(value * value);
                all[cell].add_to_squares(value.mul_add(value, -(value * value)));
            });
        }
    }

    /// Moves them into their part's column, or into the moments that stand in for it.
    pub fn settle(&mut self, bands: &Bands, column: &mut Column, moments: &mut [Moments]) {
        use Reduction::{GreatestInteger, SumOfDoubles, SumOfIntegers};
        let flip = -i64::from(matches!(column, Column::Least(_)));
        self.extremes.drain(Isa::chosen(), (flip, &self.then), &mut self.integers);
        let integers = &mut self.integers[..];
        match column {
            Column::Counts(all) => {
                bands.reduce_counts(integers);
                bands.for_each_count(integers, |cell, count| all[cell] += count);
            }
            Column::Sums(all) if bands.are_by_lanes() => {
                self.sums.drain(Isa::chosen(), |rows, _| {
                    bands.reduce(SumOfDoubles, rows, |cell, [high, low]| {
                        all[cell].add_first_pair(f64::from_bits(high), f64::from_bits(low));
                    });
                })
            }
            Column::Sums(all) => self.sums.drain(Isa::chosen(), |rows, _| {
                bands.reduce(SumOfDoubles, rows, |cell, [high, low]| {
                    all[cell].add_pair(f64::from_bits(high), f64::from_bits(low));
                });
            }),
            Column::IntegerSums(all) => {
                bands.reduce::<INTEGER_PARTS>(SumOfIntegers, integers, |cell, [low, high]| {
                    all[cell] += i128::from(low) + (i128::from(high as i64) << 32);
                });
            }
            Column::Least(all) => bands.reduce(GreatestInteger, integers, |cell, [key]| {
                all[cell] = all[cell].min(!key as i64);
            }),
            Column::Greatest(all) => bands.reduce(GreatestInteger, integers, |cell, [key]| {
                all[cell] = all[cell].max(key as i64);
            }),
            Column::Calls(..) => {
                bands.reduce_counts(integers);
                bands.for_each_count(integers, |cell, it| moments[cell].add_count(it));
                drain(&mut self.sums, bands, |cell, part| moments[cell].add_to_sum(part));
                drain(&mut self.squares, bands, |cell, part| moments[cell].add_to_squares(part));
            }
            Column::Latest(_) | Column::Members(_) => {}
        }
        self.integers.clear();
    }
}

/// Adds doubles to subtotals, which may have to be drained first, unless they are too odd for vectors.
#[inline]
fn hold(
    sums: &mut Sums,
    bands: &Bands,
    (rows, portions): Doubles,
    add: impl FnMut(usize, f64),
) -> bool {
    // The grids of other cells, which may be of another sensor, are not worth a try.
    !sums.is_empty() && sums.add(Isa::chosen(), rows, portions) || {
        drain(sums, bands, add);
        sums.begin(Isa::chosen(), rows, portions)
    }
}

fn drain(sums: &mut Sums, bands: &Bands, mut add: impl FnMut(usize, f64)) {
    let mut add_all =
        |cell, parts: &[u64]| parts.iter().for_each(|&it| add(cell, f64::from_bits(it)));
    sums.drain(Isa::chosen(), |rows, parts| match parts {
        SUM_PARTS => {
            bands.reduce::<SUM_PARTS>(Reduction::SumOfDoubles, rows, |cell, it| add_all(cell, &it))
        }
        _ => bands
            .reduce::<SQUARE_PARTS>(Reduction::SumOfDoubles, rows, |cell, it| add_all(cell, &it)),
    });
}

#[cold]
fn for_each_double(bands: &Bands, (rows, portions): Doubles, mut visit: impl FnMut(usize, f64)) {
    bands.for_each_reading(portions.masks, |cell, row, lane| {
        visit(cell, f64::from_bits(rows[row].0[lane]));
    });
}
