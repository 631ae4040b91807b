//! Rows of up to 16 series side by side, as [vector kernels](trefoil_kernels::lanes) take them.
//!
//! Each series is a *lane*. A *row* of a strip has a reading of each lane, or a gap, from about the same
//! time. So a bucket of time is a range of rows, and no reading needs a time of its own, unless a bucket or
//! the window ends within its row.
//!
//! Strips of few rows cost more to set up than to add. So series that a question does not tell apart may make a *stack*:
//! the first rows of several strips, then their second rows, and so on, under the series of any one of them.

use std::ops::Range;

use trefoil_kernels::lanes::{
    DigitRow, DigitScale, Digits, Isa, LANES, Magnitudes, Page, Row, lanes_in,
};
use trefoil_model::{ColumnType, Result, TimeRange};

use crate::series::Tags;
use crate::value_column::ValueColumn;

/// A stack of so many rows stays in the processor's nearest cache.
pub const STACK_ROWS: usize = 192;

/// Gives the time of a reading from its row and its lane. Those of one lane rise, except in a stack.
pub trait Times: Fn(usize, usize) -> i64 {
    /// Those of some lanes of a row, in one call. It leaves the others as they are.
    #[inline]
    fn of_row(&self, row: usize, lanes: u16, out: &mut [i64; LANES]) {
        lanes_in(lanes).for_each(|lane| out[lane] = self(row, lane));
    }
}

impl<F: Fn(usize, usize) -> i64> Times for F {}

pub type TimeOf<'a> = &'a dyn Times;
/// Whatever takes strips.
pub type Visit<'a> = &'a mut dyn FnMut(&mut Strip, TimeOf) -> Result<()>;

#[derive(Default)]
pub struct Strip {
    /// That of each lane.
    pub series: Vec<u32>,
    /// For each row, the lanes that have a reading, and a range around the times of those.
    pub present: Vec<u16>,
    pub spans: Vec<TimeRange>,
    /// Unless it is zero, each span is that before it, so much later.
    pub step: i64,
    pub is_stack: bool,
    /// Some of the tags in which all its series agree.
    pub shared_tags: Tags,
    /// The values that are read, none of which is text.
    pub columns: Vec<Numbers>,
}

/// One value of each reading: an integer, or any float as a double.
pub struct Numbers {
    pub value: usize,
    pub ty: ColumnType,
    /// There may be more than the strip has. They mean nothing while it has [digits](Self::digits).
    pub rows: Vec<Row>,
    digits: Vec<DigitRow>,
    /// That of the digits, and a bound on their magnitudes, if it has those.
    scale: Option<(DigitScale, u32)>,
    /// For each row, the lanes that are null. It is empty if none is.
    pub nulls: Vec<u16>,
    /// Whether all are known to be zero, or doubles between 10^-9 and 2^52 in magnitude, and none is -0.
    pub are_decimals: bool,
    /// Closer bounds than those, if any are known.
    pub magnitudes: Option<Magnitudes>,
}

impl Strip {
    /// Has it take these values from now on, in the memory that it has.
    pub fn set_values(&mut self, like: &[ValueColumn]) {
        let mut old = std::mem::take(&mut self.columns).into_iter();
        self.columns.extend(like.iter().map(|&ValueColumn { value, ty, .. }| {
            let (rows, digits) = old.next().map(|it| (it.rows, it.digits)).unwrap_or_default();
            let (scale, nulls, are_decimals, magnitudes) = Default::default();
            Numbers { value, ty, rows, digits, scale, nulls, are_decimals, magnitudes }
        }));
    }

    /// Gives it the spans of some ticks, given when tick zero begins, their length, and bounds on the distance of a time from
    /// the start of its tick.
    #[inline]
    pub fn set_ticks(&mut self, (origin, step): (i64, i64), phases: [i64; 2], rows: Range<usize>) {
        let [early, late] = phases;
        let span = |row: usize| {
            let tick = origin.wrapping_add(step.wrapping_mul(row as i64));
            TimeRange { first: tick.wrapping_add(early), last: tick.wrapping_add(late) }
        };
        if (self.step, self.spans.len(), self.spans.first())
            != (step, rows.len(), Some(&span(rows.start)))
        {
            self.spans.clear();
            self.spans.extend(rows.map(span));
            self.step = step;
        }
    }

    /// Takes out the readings that some lanes have in a range of time.
    pub fn hide(&mut self, lanes: u16, time: TimeRange, time_of: TimeOf) {
        let mut rows = 0..self.spans.len();
        if self.step > 0 {
            rows.start = self.spans.partition_point(|it| it.last < time.first);
            rows.end = self.spans.partition_point(|it| it.first <= time.last);
        }
        for row in rows {
            let (present, span) = (&mut self.present[row], self.spans[row]);
            if time.intersect(span) == span {
                *present &= !lanes;
            } else if span.overlaps(time) {
                let hidden =
                    lanes_in(*present & lanes).filter(|&it| time.contains(time_of(row, it)));
                hidden.for_each(|lane| *present &= !(1 << lane));
            }
        }
    }
}

impl Numbers {
    /// Makes room for so many rows, which have any numbers and no nulls.
    #[inline]
    pub fn reset(&mut self, rows: usize) {
        if self.rows.len() < rows {
            self.rows.resize(rows, Row::default());
        }
        self.nulls.clear();
        (self.are_decimals, self.magnitudes, self.scale) = (false, None, None);
    }

    /// Takes some rows of a page as its own from this one on. All its rows come so, in order. It keeps them as digits for as long
    /// as they have one scale.
    #[inline]
    pub fn unpack(&mut self, page: &Page, rows: Range<usize>, at: usize) {
        let (isa, before) = (Isa::chosen(), if at == 0 { None } else { self.scale });
        if at == 0 || before.is_some() {
            self.digits.resize(self.rows.len(), DigitRow::default());
            if let Some((scale, most)) =
                isa.unpack_digits(page, rows.clone(), &mut self.digits[at..])
                && before.is_none_or(|it| it.0 == scale)
            {
                let most = before.map_or(most, |it| it.1.max(most));
                (self.scale, self.magnitudes) = (Some((scale, most)), Some(scale.magnitudes(most)));
                self.are_decimals = true;
                return;
            }
            self.widen(at);
        }
        let own = isa.unpack_numbers(page, rows, &mut self.rows[at..], 1);
        let before = if at == 0 { Some(Magnitudes::NONE) } else { self.magnitudes };
        self.magnitudes = before.zip(own).map(|(before, own)| before.with(own));
        self.are_decimals = self.magnitudes.is_some();
    }

    /// Its first so many rows, if it has them as digits.
    #[inline]
    pub fn digits(&self, len: usize) -> Option<Digits<'_>> {
        self.scale.map(|(scale, most)| Digits { rows: &self.digits[..len], scale, most })
    }

    /// Has those as doubles from now on.
    #[inline]
    pub fn widen(&mut self, len: usize) {
        if let Some((scale, most)) = self.scale.take() {
            Isa::chosen().widen(Digits { rows: &self.digits[..len], scale, most }, &mut self.rows);
        }
    }

    /// Marks some lanes of a row as null, in a strip of so many rows.
    pub fn set_nulls(&mut self, row: usize, lanes: u16, rows: usize) {
        self.nulls.resize(rows, 0);
        self.nulls[row] |= lanes;
    }
}
