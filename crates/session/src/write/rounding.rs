//! What rounding to microseconds takes off the times of a write, by which [collisions](super::collisions) are found.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Time64NanosecondType, TimeUnit, TimestampNanosecondType};
use datafusion::common::ScalarValue;
use trefoil_scalar::time::micros_of_nanos;

const SECOND: i64 = 1_000_000_000;

/// The fraction of a second in a time's text, if it has more digits than are kept.
pub fn nanoseconds_in(text: &[u8]) -> Option<i64> {
    let fraction = &text[memchr::memrchr(b'.', text)? + 1..];
    let digits = fraction.iter().take(9).take_while(|it| it.is_ascii_digit());
    let (count, number) =
        digits.fold((0, 0), |(count, number), it| (count + 1, number * 10 + i64::from(it - b'0')));
    (count > 6).then(|| number * 10_i64.pow(9 - count))
}

/// What was rounded off `nanos` to give `micros`, if that is how they came about. Only the fractions of their seconds
/// count, since a zone may have moved the rest.
fn rest(nanos: i64, micros: i64) -> Option<i16> {
    let ahead = nanos % SECOND - micros % (SECOND / 1000) * 1000;
    let rest = (ahead + SECOND / 2).rem_euclid(SECOND) - SECOND / 2;
    (rest.abs() < 1000).then_some(rest as i16)
}

/// The nanoseconds of some rows, up to the last that has any. So whole microseconds take no room.
///
/// Those of their times come first, and then a mix of those of any other times in their keys.
#[derive(Default)]
pub struct RoundedOff(Vec<i16>, Vec<i16>);

impl RoundedOff {
    /// A timestamp that was read from `text`, with any nanoseconds that were rounded off it.
    pub fn restore(value: ScalarValue, text: &[u8]) -> ScalarValue {
        if let &ScalarValue::TimestampMicrosecond(Some(micros), ref zone) = &value
            && let Some(rest) = nanoseconds_in(text).and_then(|nanos| rest(nanos, micros))
            && let Some(nanos) = micros.checked_mul(1000).and_then(|it| it.checked_add(rest.into()))
        {
            // Digits beyond the ninth may have decided a half.
            let nanos = nanos + micros - micros_of_nanos(nanos);
            return ScalarValue::TimestampNanosecond(Some(nanos), zone.clone());
        }
        value
    }

    pub(super) fn is_nothing(&self) -> bool {
        self.0.is_empty() && self.1.is_empty()
    }

    /// What was rounded off a row's time.
    pub fn of(&self, row: usize) -> i16 {
        let [time, tags] = [&self.0, &self.1].map(|it| it.get(row).copied().unwrap_or(0));
        mix(tags, time)
    }

    /// For the next row, whose time may have been rounded from `nanos`.
    pub(super) fn note(&mut self, row: usize, nanos: i64, micros: i64) {
        self.push(row, rest(nanos, micros).unwrap_or(0));
    }

    /// For a row with a tag that was rounded from `nanos`.
    pub(super) fn note_tag(&mut self, row: usize, nanos: i64) {
        if let rest @ 1.. = nanos.rem_euclid(1000) as i16 {
            self.1.resize(self.1.len().max(row + 1), 0);
            self.1[row] = mix(self.1[row], rest);
        }
    }

    /// The same for the rows from `first` on, whose tags were `sent` so.
    pub(super) fn note_tags(&mut self, first: usize, sent: &ArrayRef) {
        for_each_fine(sent, &mut |row, nanos| self.note_tag(first + row, nanos));
    }

    fn push(&mut self, row: usize, rest: i16) {
        if rest != 0 {
            self.0.resize(row, 0);
            self.0.push(rest);
        }
    }

    /// For the next row. Its time in the binary format may be followed by two bytes of nanoseconds, as
    /// `trefoil import` sends it. Returns the time alone.
    #[inline]
    pub(super) fn note_binary<'a>(&mut self, row: usize, field: &'a [u8]) -> &'a [u8] {
        match field.split_last_chunk() {
            Some((time, &rest))
                if time.len() == 8 && i16::from_be_bytes(rest).unsigned_abs() < 1000 =>
            {
                self.push(row, i16::from_be_bytes(rest));
                time
            }
            _ => field,
        }
    }

    /// For the next row, which has the time of the one above.
    pub(super) fn repeat(&mut self, row: usize) {
        if self.0.len() == row {
            self.0.extend(self.0.last().copied());
        }
    }

    /// For the next row, whose `text` was read as `time`.
    pub(super) fn note_text(&mut self, row: usize, text: &[u8], time: i64) {
        if let Some(nanos) = nanoseconds_in(text) {
            self.note(row, nanos, time);
        }
    }

    /// For the next rows, from `first` on, which were `sent` so and were read as `times`.
    pub fn note_array(&mut self, first: usize, sent: &ArrayRef, times: &[i64]) {
        for_each_fine(sent, &mut |row, nanos| self.note(first + row, nanos, times[row]));
    }
}

fn mix(earlier: i16, next: i16) -> i16 {
    earlier.wrapping_mul(1021).wrapping_add(next)
}

/// Visits the rows of an array of times that have nanoseconds.
fn for_each_fine(sent: &ArrayRef, visit: &mut impl FnMut(usize, i64)) {
    let mut each = |all: &[i64]| all.iter().enumerate().for_each(|(row, &it)| visit(row, it));
    match sent.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            each(sent.as_primitive::<TimestampNanosecondType>().values());
        }
        DataType::Time64(TimeUnit::Nanosecond) => {
            each(sent.as_primitive::<Time64NanosecondType>().values());
        }
        DataType::Dictionary(_, values) if let Ok(plain) = cast(sent, values) => {
            for_each_fine(&plain, visit);
        }
        ty if ty.is_string()
            && let Ok(texts) = cast(sent, &DataType::Utf8View) =>
        {
            for (row, text) in texts.as_string_view().bytes_iter().enumerate() {
                nanoseconds_in(text).into_iter().for_each(|nanos| visit(row, nanos));
            }
        }
        _ => {}
    }
}
