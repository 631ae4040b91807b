//! Exact sums of doubles, or of their squares, for each lane of some bands.
//!
//! A double is summed exactly by adding it to a large constant, which rounds it to a fixed grid. What was
//! rounded off is added to a smaller constant in the same way. If nothing is left of any value after the
//! last, then each total less its constant is exact, and so is the sum of that over the lanes.

use super::digits::{SINGLES, WHOLE, by_way};
use super::simd::Simd;
use super::{Digits, Isa, LANES, Portions, Row};

/// The doubles that make up a sum of values, and a sum of their squares.
pub const SUM_PARTS: usize = 2;
#[allow(missing_docs)]
pub const SQUARE_PARTS: usize = 4;
/// Magnitudes are taken to lie within this factor of one, so that squares and grids are ordinary doubles.
const RANGE: f64 = 1e90;
/// The grids to try: for values so many times larger than those at hand, and so many times more rows.
const MARGINS: [(f64, usize); 2] = [(4.0, 16), (1.0, 1)];

/// Bounds on some finite doubles: none is greater in magnitude than `most`, and each is a multiple of the last place of `least`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Magnitudes {
    pub least: f64,
    pub most: f64,
}

impl Magnitudes {
    /// Those of no doubles.
    pub const NONE: Self = Self { least: f64::INFINITY, most: 0.0 };

    /// Those of decimals, given about the unit of their last place and the largest of them.
    #[inline(always)]
    pub(super) fn of_decimals(unit: f64, largest: f64) -> Self {
        // Rounding, to a float at worst, moves a decimal by far less than this.
        const SLACK: f64 = 1.001;
        Self { least: unit * (1.0 / SLACK), most: SLACK * largest }
    }

    /// Those of its doubles and some others.
    #[inline(always)]
    pub fn with(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }
}

/// Totals to which any number of calls may add, as long as their bands correspond.
#[derive(Default)]
pub struct Sums {
    are_of_squares: bool,
    /// The grids are for so many rows of each band, with magnitudes below a ceiling. Both are powers of two.
    most_rows: usize,
    ceiling: f64,
    rows: usize,
    totals: Vec<Row>,
    /// The next totals, until they are known to be exact.
    next: Vec<Row>,
}

impl Sums {
    /// Forgets its grids, and keeps its memory. It must have no totals.
    #[inline]
    pub fn reset(&mut self, are_of_squares: bool) {
        (self.are_of_squares, self.most_rows) = (are_of_squares, 0);
    }

    /// Whether it has no totals.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.totals.is_empty()
    }

    /// Whether its grids take any doubles of these magnitudes exactly.
    #[inline]
    fn suits(&self, Magnitudes { least, most }: Magnitudes) -> bool {
        most < self.ceiling && self.constants::<SUM_PARTS>()[SUM_PARTS - 1] <= least
    }

    /// Adds some portions and says so, unless its grids do not suit them.
    #[inline]
    pub fn add(&mut self, isa: Isa, rows: &[Row], portions: Portions) -> bool {
        if self.rows + portions.longest > self.most_rows {
            return false;
        }
        if !self.are_of_squares && portions.magnitudes.is_some_and(|it| self.suits(it)) {
            isa.sum_surely(self, rows, portions);
        } else {
            let is_exact = match self.are_of_squares {
                false => isa.sum(self, rows, portions),
                true if portions.are_short => isa.sum_short_squares(self, rows, portions),
                true => isa.sum_squares(self, rows, portions),
            };
            if !is_exact {
                return false;
            }
            std::mem::swap(&mut self.totals, &mut self.next);
        }
        self.rows += portions.longest;
        true
    }

    /// The same for the numbers that some digits stand for. It begins new grids if it has no totals.
    #[inline]
    pub fn add_digits(&mut self, isa: Isa, digits: Digits, portions: Portions) -> bool {
        let Magnitudes { least, most } = digits.scale.magnitudes(digits.most.max(1));
        // Whole numbers and floats end in zeros, as doubles that are so much greater do not.
        let coarseness = match digits.scale.way() {
            WHOLE => 1u64 << 51,
            SINGLES => 1 << 28,
            _ => 1,
        };
        let magnitudes = Magnitudes { least: least * coarseness as f64, most };
        let suits = |it: &Self| it.rows + portions.longest <= it.most_rows && it.suits(magnitudes);
        if !suits(self) && self.totals.is_empty() {
            // Each doubling of the rows takes two bits. Any strip with as many digits should suit the grids.
            let spare_bits = 38 - digits.most.max(1).ilog2();
            self.set_grids(most.to_bits(), (4.0, 1), portions);
            self.most_rows = self.most_rows.max(1 << (spare_bits / 2));
        }
        let is_added = !self.are_of_squares && suits(self);
        if is_added {
            isa.sum_digits(self, digits, portions);
            self.rows += portions.longest;
        }
        is_added
    }

    /// Has grids for values so many times larger than a magnitude, and so many times more rows than some portions have.
    fn set_grids(&mut self, largest: u64, (larger, more): (f64, usize), portions: Portions) {
        self.ceiling = 2.0 * larger * f64::from_bits(largest & f64::INFINITY.to_bits());
        self.most_rows = more * portions.longest.next_power_of_two();
    }

    /// The same as [`add`](Self::add) on new grids, for one that has no totals. It is false if the values are not all finite, or their
    /// magnitudes are too far apart. Squares are only exact if the values themselves can be summed.
    pub fn begin(&mut self, isa: Isa, rows: &[Row], portions: Portions) -> bool {
        if let Some(known) =
            portions.magnitudes.filter(|it| (1.0 / RANGE..RANGE).contains(&it.most))
        {
            self.set_grids(known.most.to_bits(), MARGINS[0], portions);
            if self.add(isa, rows, portions) {
                return true;
            }
        }
        let largest = isa.largest(rows, portions.masks);
        let mut with = |margin| {
            self.set_grids(largest, margin, portions);
            self.add(isa, rows, portions)
        };
        largest <= RANGE.to_bits() && MARGINS.into_iter().any(&mut with)
    }

    /// Gives `take` any totals, and leaves none. Each band has so many rows of doubles, which add up to exactly its sums.
    #[inline]
    pub fn drain(&mut self, isa: Isa, take: impl FnOnce(&mut [Row], usize)) {
        if !self.totals.is_empty() {
            let parts = if self.are_of_squares { SQUARE_PARTS } else { SUM_PARTS };
            isa.take_off(&self.constants::<SQUARE_PARTS>()[..parts], &mut self.totals);
            take(&mut self.totals, parts);
            self.totals.clear();
        }
        self.rows = 0;
    }

    /// The totals of each of so many bands, which it begins if it has none.
    #[inline(always)]
    fn of_bands(&mut self, bands: usize) -> &mut [[Row; SUM_PARTS]] {
        let blank = self.constants::<SUM_PARTS>().map(|it| Row([it.to_bits(); LANES]));
        self.totals.reserve((SUM_PARTS * bands).saturating_sub(self.totals.len()));
        while self.totals.len() < SUM_PARTS * bands {
            self.totals.extend_from_slice(&blank);
        }
        self.totals.as_chunks_mut().0
    }

    #[inline(always)]
    fn constants<const PARTS: usize>(&self) -> [f64; PARTS] {
        let (mut ceiling, terms) = match self.are_of_squares {
            false => (self.ceiling, self.most_rows),
            true => (self.ceiling * self.ceiling, 2 * self.most_rows),
        };
        let (room, mut constants) = ((2 * LANES * terms) as f64, [0.0; PARTS]);
        for constant in &mut constants {
            *constant = 1.5 * room * ceiling;
            ceiling *= room * f64::EPSILON / 2.0;
        }
        constants
    }
}

kernel!(
    /// The bits of the largest magnitude, or of the smallest that is in range.
    fn largest(rows: &[Row], masks: &[u16]) -> u64 = largest
);

#[inline(always)]
fn largest<S: Simd>(simd: S, rows: &[Row], masks: &[u16]) -> u64 {
    let (magnitude, mut largest) =
        (simd.splat(i64::MAX as u64), simd.splat((1.0 / RANGE).to_bits()));
    for (row, &mask) in rows.iter().zip(masks) {
        largest =
            simd.select(mask, simd.max(largest, simd.and(simd.load(row), magnitude)), largest);
    }
    simd.greatest(largest) as u64
}

kernel!(fn sum(sums: &mut Sums, rows: &[Row], portions: Portions) -> bool = sum::<_, SUM_PARTS, false>);
kernel!(fn sum_squares(sums: &mut Sums, rows: &[Row], portions: Portions) -> bool = sum::<_, SQUARE_PARTS, false>);
kernel!(fn sum_short_squares(sums: &mut Sums, rows: &[Row], portions: Portions) -> bool = sum::<_, SQUARE_PARTS, true>);

/// Works out the next totals, and says whether they are exact.
#[inline(always)]
fn sum<S: Simd, const PARTS: usize, const ARE_SHORT: bool>(
    simd: S,
    sums: &mut Sums,
    rows: &[Row],
    portions: Portions,
) -> bool {
    let (zero, magnitude) = (simd.splat(0), simd.splat(i64::MAX as u64));
    let mut blank = [Row::default(); PARTS];
    for (row, constant) in blank.iter_mut().zip(&sums.constants::<PARTS>()) {
        *row = Row([constant.to_bits(); LANES]);
    }
    let mut before = sums.totals.as_chunks::<PARTS>().0.iter();
    let (mut left, mut largest) = (zero, zero);
    sums.next.truncate(PARTS * portions.bands.len());
    super::fold::begin(&mut sums.next, PARTS * portions.bands.len(), 0);
    for (band, next) in portions.bands.iter().zip(sums.next.as_chunks_mut::<PARTS>().0) {
        let mut totals = [zero; PARTS];
        for (total, row) in totals.iter_mut().zip(before.next().unwrap_or(&blank)) {
            *total = simd.load(row);
        }
        for (row, mask) in band.of(rows, portions.masks) {
            let terms = simd.keep(mask, simd.load(row));
            largest = simd.larger(simd.and(terms, magnitude), largest);
            if PARTS == SQUARE_PARTS {
                let squares = simd.mul(terms, terms);
                if !ARE_SHORT {
                    let errors = simd.mul_add(terms, terms, simd.xor(squares, simd.splat(1 << 63)));
                    left = simd.or(left, add(simd, errors, &mut totals[1..]));
                }
                left = simd.or(left, add(simd, squares, &mut totals[..PARTS - 1]));
            } else {
                left = simd.or(left, add(simd, terms, &mut totals));
            }
        }
        for (next, &total) in next.iter_mut().zip(&totals) {
            *next = simd.store(total);
        }
    }
    // A NaN is not the largest, but it is left over.
    simd.above(simd.and(left, magnitude), zero) == 0
        && simd.above(simd.splat(sums.ceiling.to_bits()), largest) == u16::MAX
}

kernel!(fn sum_surely(sums: &mut Sums, rows: &[Row], portions: Portions) = sum_surely);

/// Adds to totals whose grids are known to suit the doubles.
#[inline(always)]
fn sum_surely<S: Simd>(simd: S, sums: &mut Sums, rows: &[Row], portions: Portions) {
    for (band, own) in portions.bands.iter().zip(sums.of_bands(portions.bands.len())) {
        let mut totals = [simd.load(&own[0]), simd.load(&own[1])];
        for (row, mask) in band.of(rows, portions.masks) {
            add(simd, simd.keep(mask, simd.load(row)), &mut totals);
        }
        *own = [simd.store(totals[0]), simd.store(totals[1])];
    }
}

kernel!(fn sum_digits(sums: &mut Sums, digits: Digits, portions: Portions) = sum_digits);

/// Adds to totals whose grids are known to suit the digits.
#[inline(always)]
fn sum_digits<S: Simd>(simd: S, sums: &mut Sums, digits: Digits, portions: Portions) {
    let Digits { rows, scale, most } = digits;
    // A band's whole numbers then add up in 32 bits, and its floats in one double, with nothing lost.
    let is_short = u64::from(most) * portions.longest as u64 <= 1 << 27;
    let bands = portions.bands.iter().zip(sums.of_bands(portions.bands.len()));
    by_way!(WAY = scale => for (band, own) in bands {
        let mut totals = [simd.load(&own[0]), simd.load(&own[1])];
        if WAY == WHOLE && is_short {
            let mut sum = simd.splat32(0);
            for (row, mask) in band.of(rows, portions.masks) {
                sum = simd.plus32(sum, simd.keep32(mask, simd.load32(&row.0)));
            }
            add(simd, simd.doubles(sum), &mut totals);
        } else if WAY == SINGLES && is_short {
            let mut sum = simd.splat(0);
            for (row, mask) in band.of(rows, portions.masks) {
                let terms = scale.numbers::<S, WAY>(simd, simd.keep32(mask, simd.load32(&row.0)));
                sum = simd.add(sum, terms);
            }
            add(simd, sum, &mut totals);
        } else {
            for (row, mask) in band.of(rows, portions.masks) {
                let terms = scale.numbers::<S, WAY>(simd, simd.keep32(mask, simd.load32(&row.0)));
                add(simd, terms, &mut totals);
            }
        }
        *own = [simd.store(totals[0]), simd.store(totals[1])];
    });
}

/// Adds as much of each term to each total in turn as its grid takes, and gives what is left.
#[inline(always)]
fn add<S: Simd>(simd: S, mut terms: S::Wide, totals: &mut [S::Wide]) -> S::Wide {
    for total in totals {
        let next = simd.add(*total, terms);
        (*total, terms) = (next, simd.sub(terms, simd.sub(next, *total)));
    }
    terms
}

kernel!(
    /// Subtracts some constants from rows in turn.
    fn take_off(constants: &[f64], rows: &mut [Row]) = take_off
);

#[inline(always)]
fn take_off<S: Simd>(simd: S, constants: &[f64], rows: &mut [Row]) {
    for (row, constant) in rows.iter_mut().zip(constants.iter().cycle()) {
        *row = simd.store(simd.sub(simd.load(row), simd.splat(constant.to_bits())));
    }
}
