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
    DigitRow, DigitScale, Digits, Excerpt, Isa, Magnitudes, Order, PAGE_ROWS, Row, lanes_in,
};
use trefoil_model::{ColumnType, Result, TimeRange};

use crate::series::Tags;
use crate::value_column::ValueColumn;

/// A stack of so many rows stays in the processor's nearest cache.
pub const STACK_ROWS: usize = 192;

/// The times of a strip's readings. Those of one lane rise, except in a stack and at [breaks](Strip::breaks).
pub trait Times {
    /// That of one reading.
    fn of(&self, row: usize, lane: usize) -> i64;

    /// Those of some lanes of a row. The other lanes get anything.
    #[inline]
    fn of_row(&self, row: usize, lanes: u16, out: &mut Row) {
        lanes_in(lanes).for_each(|lane| out.0[lane] = self.of(row, lane) as u64);
    }
}

impl<F: Fn(usize, usize) -> i64> Times for F {
    #[inline]
    fn of(&self, row: usize, lane: usize) -> i64 {
        self(row, lane)
    }
}

/// Those of some lanes of a row of times that lie in a range.
#[inline]
pub fn lanes_within(times: &Row, mut lanes: u16, range: TimeRange) -> u16 {
    let (rows, masks) = (std::slice::from_ref(times), std::slice::from_mut(&mut lanes));
    Isa::chosen().keep_within(Order::new(false), &[[range.first, range.last]], rows, masks);
    lanes
}

pub type TimeOf<'a> = &'a dyn Times;
/// Whatever takes strips.
pub type Visit<'a> = &'a mut dyn FnMut(&mut Strip, TimeOf) -> Result<()>;

#[derive(Default)]
pub struct Strip {
    /// That of each lane.
    pub series: Vec<u32>,
    /// For each row, the lanes that have a reading.
    pub present: Vec<u16>,
    /// For each row of the strips in its stack, a range around the times of those.
    pub spans: Vec<TimeRange>,
    /// The positions of the spans whose times need not be later than those before them, in order.
    pub breaks: Vec<usize>,
    /// Unless it is zero, each span is that before it, so much later.
    pub step: i64,
    /// How many strips its stack has, or one.
    pub width: usize,
    /// Whether it is known to have the spans and the width that it had when it was last handed over.
    pub keeps_spans: bool,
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
        self.width = 1;
    }

    /// For spans that will serve all the next strips, each of which [has its width set](Self::set_width).
    pub fn clear_spans(&mut self) {
        self.spans.clear();
        self.breaks.clear();
        (self.step, self.width) = (0, 0);
    }

    #[inline]
    pub fn set_width(&mut self, width: usize) {
        self.keeps_spans = std::mem::replace(&mut self.width, width) == width;
    }

    #[inline]
    pub fn is_stack(&self) -> bool {
        self.width > 1
    }

    /// A range around the times of a row.
    #[inline]
    pub fn span(&self, row: usize) -> TimeRange {
        self.spans[if self.is_stack() { (row as u32 / self.width as u32) as usize } else { row }]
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
        let mut some = 0..self.spans.len();
        if self.step > 0 {
            some.start = self.spans.partition_point(|it| it.last < time.first);
            some.end = self.spans.partition_point(|it| it.first <= time.last);
        }
        for at in some.filter(|&at| self.spans[at].overlaps(time)) {
            let is_whole = self.spans[at].intersect(time) == self.spans[at];
            for row in at * self.width..(at + 1) * self.width {
                let (mut hidden, mut times) = (self.present[row] & lanes, Row::default());
                if !is_whole && hidden != 0 {
                    time_of.of_row(row, hidden, &mut times);
                    hidden = lanes_within(&times, hidden, time);
                }
                self.present[row] &= !hidden;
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

    /// Takes the rows of some excerpts, each a `step` apart, and gives `masks` theirs. It keeps them as digits if they
    /// have one scale. It gives nothing if a page is malformed.
    #[inline]
    pub fn unpack(&mut self, excerpts: &[Excerpt], step: usize, masks: &mut [u16]) -> Option<()> {
        // It is quicker to unpack all the rows that a page may have.
        let (isa, room) = (Isa::chosen(), masks.len() + PAGE_ROWS);
        if self.digits.len() < room {
            self.digits.resize(room, DigitRow::default());
        }
        self.scale = isa.unpack_digits(excerpts, step, (&mut self.digits, masks));
        self.magnitudes = match self.scale {
            Some((scale, most)) => Some(scale.magnitudes(most)),
            None => isa.unpack_numbers(excerpts, step, (&mut self.rows, masks))?,
        };
        self.are_decimals = self.magnitudes.is_some();
        Some(())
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
