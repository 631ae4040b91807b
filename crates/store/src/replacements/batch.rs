//! Replacements by columns, in runs of one series, so that correcting hours of rows takes 16 bytes for each.

use trefoil_kernels::prefetch::prefetch;
use trefoil_kernels::varint::{Cursor, put_signed, put_unsigned};
use trefoil_model::{Stamp, TimeRange};

use crate::rowset::{RowSet, range_of};

/// The row of this time and series was replaced at this stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement<'a> {
    pub time: i64,
    pub series: u32,
    pub until: Stamp,
    /// A bit for each of the row's values that is a number, and those numbers. A summary that counts the row is
    /// corrected by them. Text is left out.
    pub(super) masks: &'a [u64],
    pub(super) numbers: &'a [u64],
}

impl Replacement<'_> {
    /// One of the row's numbers. It has none in a column that was added later.
    pub fn number(&self, value: usize) -> Option<u64> {
        let (mask, bit) = (self.masks.get(value / 64)?, 1u64 << (value % 64));
        let before = self.masks[..value / 64].iter().copied().chain([mask & (bit - 1)]);
        let at: u32 = before.map(u64::count_ones).sum();
        self.numbers.get(at as usize).copied().filter(|_| mask & bit != 0)
    }
}

/// Replacements of one series and stamp, at rising times, on rows that have numbers in the same columns.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub series: u32,
    pub until: Stamp,
    pub times: &'a [i64],
    masks: &'a [u64],
    numbers: &'a [u64],
    width: usize,
}

impl<'a> Run<'a> {
    /// The part of it that is in `time`.
    #[inline]
    pub fn within(self, time: TimeRange) -> Self {
        if time.first <= self.times[0] && self.times[self.times.len() - 1] <= time.last {
            return self;
        }
        let start = self.times.partition_point(|&it| it < time.first);
        let end = self.times.partition_point(|&it| it <= time.last).max(start);
        let numbers = &self.numbers[start * self.width..end * self.width];
        Self { times: &self.times[start..end], numbers, ..self }
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Replacement<'a>> {
        let Self { series, until, times, masks, numbers, width } = self;
        times.iter().enumerate().map(move |(at, &time)| Replacement {
            time,
            series,
            until,
            masks,
            numbers: &numbers[at * width..][..width],
        })
    }
}

/// How a run is kept.
#[derive(Clone, Copy, Debug)]
struct Head {
    until: Stamp,
    series: u32,
    len: u8,
    masks: u8,
    width: u16,
}

impl Head {
    #[inline]
    fn words(self) -> usize {
        usize::from(self.masks) + usize::from(self.len) * usize::from(self.width)
    }
}

/// Some replacements, in no particular order.
#[derive(Clone, Debug)]
pub struct Batch {
    /// These are around them all.
    pub time: TimeRange,
    pub(super) untils: [Stamp; 2],
    heads: Vec<Head>,
    times: Vec<i64>,
    /// For each run, its masks and then its rows' numbers.
    words: Vec<u64>,
}

impl Default for Batch {
    fn default() -> Self {
        let (heads, times, words) = Default::default();
        Self { time: range_of([]), untils: [Stamp(i64::MAX), Stamp(i64::MIN)], heads, times, words }
    }
}

impl<'a> Extend<Replacement<'a>> for Batch {
    fn extend<I: IntoIterator<Item = Replacement<'a>>>(&mut self, replacements: I) {
        replacements.into_iter().for_each(|replacement| self.push(replacement));
    }
}

impl Batch {
    pub fn len(&self) -> usize {
        self.times.len()
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> u64 {
        (size_of_val(&*self.heads) + 8 * (self.times.len() + self.words.len())) as u64
    }

    /// Begins to load its first runs' series into the processor's cache.
    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch(&self.heads[..self.heads.len().min(64)]);
    }

    pub(super) fn shift_stamps(&mut self, shift: i64) {
        let untils = self.heads.iter_mut().map(|head| &mut head.until);
        untils.chain(&mut self.untils).for_each(|until| until.0 += shift);
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.heads.shrink_to_fit();
        self.times.shrink_to_fit();
        self.words.shrink_to_fit();
    }

    /// Notes that `some` of these rows, which have all the table's values, are replaced at a stamp.
    pub fn add_rows(&mut self, rows: &RowSet, some: &[usize], until: Stamp) {
        let (mut masks, mut numbers) = (vec![0; rows.values.len().div_ceil(64)], Vec::new());
        for &row in some {
            masks.iter_mut().for_each(|mask| *mask = 0);
            numbers.clear();
            for (value, cells) in rows.values.iter().enumerate() {
                if let Some(number) = cells.number(row) {
                    masks[value / 64] |= 1 << (value % 64);
                    numbers.push(number);
                }
            }
            let (time, series) = (rows.times[row], rows.series[row]);
            self.push(Replacement { time, series, until, masks: &masks, numbers: &numbers });
        }
    }

    #[inline]
    fn push(&mut self, Replacement { time, series, until, masks, numbers }: Replacement) {
        let continues = |head: &&mut Head| {
            let own = &self.words[self.words.len() - head.words()..][..head.masks.into()];
            (head.series, head.until) == (series, until)
                && head.len < u8::MAX
                && self.times.last() < Some(&time)
                && own.iter().eq(masks)
        };
        match self.heads.last_mut().filter(continues) {
            Some(head) => head.len += 1,
            None => {
                let width = numbers.len() as u16;
                self.heads.push(Head { until, series, len: 1, masks: masks.len() as u8, width });
                masks.iter().for_each(|&mask| self.words.push(mask));
                self.untils = [self.untils[0].min(until), self.untils[1].max(until)];
            }
        }
        self.times.push(time);
        numbers.iter().for_each(|&number| self.words.push(number));
        self.time = TimeRange { first: self.time.first.min(time), last: self.time.last.max(time) };
    }

    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let (mut times, mut words) = (&self.times[..], &self.words[..]);
        self.heads.iter().map(move |&head| {
            let (own_times, own_words);
            (own_times, times) = times.split_at(head.len.into());
            (own_words, words) = words.split_at(head.words());
            let (masks, numbers) = own_words.split_at(head.masks.into());
            let Head { series, until, width, .. } = head;
            Run { series, until, times: own_times, masks, numbers, width: width.into() }
        })
    }

    /// Each run as its head, the steps between its times, and its words. Most of that repeats, and so compresses quickly.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (mut series, mut until, mut first) = (0, 0, 0);
        let step = |last: &mut i64, next: i64| next.wrapping_sub(std::mem::replace(last, next));
        out.reserve(self.bytes() as usize);
        for run in self.runs() {
            put_signed(out, step(&mut series, run.series.into()));
            put_signed(out, step(&mut until, run.until.0));
            put_signed(out, step(&mut first, run.times[0]));
            out.extend([run.times.len() as u8, run.masks.len() as u8]);
            run.times.windows(2).for_each(|it| put_unsigned(out, it[1].abs_diff(it[0])));
            run.masks.iter().for_each(|&mask| put_unsigned(out, mask));
            run.numbers.iter().for_each(|number| out.extend_from_slice(&number.to_le_bytes()));
        }
    }

    /// Reads what [`Self::encode`] wrote.
    pub(super) fn decode(mut bytes: Cursor) -> Option<Self> {
        let (mut batch, mut last) = (Self::default(), [0i64; 3]);
        let (mut times, mut masks, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
        while !bytes.0.is_empty() {
            for last in &mut last {
                *last = last.wrapping_add(bytes.signed()?);
            }
            let (series, until) = (u32::try_from(last[0]).ok()?, Stamp(last[1]));
            let (len, mask_count) = (bytes.byte()?, bytes.byte()?);
            times.clear();
            times.push(last[2]);
            for _ in 1..len {
                times.push(times.last()?.checked_add_unsigned(bytes.unsigned()?)?);
            }
            masks.clear();
            (0..mask_count).try_for_each(|_| bytes.unsigned().map(|mask| masks.push(mask)))?;
            let width = masks.iter().map(|mask| mask.count_ones() as usize).sum::<usize>();
            for &time in &times {
                numbers.clear();
                numbers.extend(
                    bytes.bytes(8 * width)?.as_chunks().0.iter().copied().map(u64::from_le_bytes),
                );
                batch.push(Replacement { time, series, until, masks: &masks, numbers: &numbers });
            }
        }
        Some(batch)
    }

    /// From the replacements of format 12. Each has, for each 64 values, a mask and then its numbers.
    pub(super) fn of_12(all: &[(i64, u32, Stamp, Vec<u64>)]) -> Option<Self> {
        let mut batch = Self::default();
        for &(time, series, until, ref words) in all {
            let (mut masks, mut numbers, mut words) = (Vec::new(), Vec::new(), &words[..]);
            while let Some(&mask) = words.split_off_first() {
                u8::try_from(masks.len() + 1).ok()?;
                masks.push(mask);
                numbers.extend_from_slice(words.split_off(..mask.count_ones() as usize)?);
            }
            batch.push(Replacement { time, series, until, masks: &masks, numbers: &numbers });
        }
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::ColumnType;

    use super::*;
    use crate::value_column::ValueColumn;

    #[test]
    fn a_rows_numbers_are_found_again_whichever_are_null() {
        for (values, every) in [(0, 1), (1, 1), (64, 1), (65, 2), (254, 1), (254, 7), (254, 253)] {
            let number = |row: usize, at: usize| {
                (at < values && (at + row / 400).is_multiple_of(every))
                    .then_some(!((row + at) as u64))
            };
            let mut rows = RowSet::of(vec![ValueColumn::of_type(ColumnType::Int64); values]);
            for row in 0..600 {
                rows.series.push(u32::from(row % 500 == 499));
                rows.times.push(row as i64 % 450 - 9);
                for (at, cells) in rows.values.iter_mut().enumerate() {
                    cells.bits.extend(number(row, at));
                    cells.push_nulls(row + 1 - cells.bits.len());
                }
            }
            let (mut batch, mut bytes) = (Batch::default(), Vec::new());
            batch.add_rows(&rows, &Vec::from_iter(0..600), Stamp(7));
            batch.encode(&mut bytes);
            let back = Batch::decode(Cursor(&bytes)).unwrap();
            assert!(back.len() == 600 && back.heads.len() <= 6);
            for (row, it) in back.runs().flat_map(Run::iter).enumerate() {
                assert_eq!(
                    (it.time, it.series, it.until),
                    (rows.times[row], rows.series[row], Stamp(7))
                );
                assert!((0..400).all(|at| it.number(at) == number(row, at)), "{values}, {every}");
            }
            assert!(Batch::decode(Cursor(&bytes[..bytes.len() - 1])).is_none());
        }
    }

    #[test]
    fn those_of_format_12_keep_their_numbers() {
        let batch = Batch::of_12(&[(5, 2, Stamp(9), vec![0b101, 10, 12, 0b10, 65])]).unwrap();
        let only = batch.runs().flat_map(Run::iter).next().unwrap();
        assert_eq!(
            [0, 1, 2, 64, 65].map(|at| only.number(at)),
            [Some(10), None, Some(12), None, Some(65)]
        );
        assert!(Batch::of_12(&[(5, 2, Stamp(9), vec![0b11, 10])]).is_none());
    }
}
