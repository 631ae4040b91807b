//! What rounding to microseconds takes off the times of a write, by which [collisions](super::collisions) are found.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit, TimestampNanosecondType};

const SECOND: i64 = 1_000_000_000;

/// The fraction of a second in a time's text, if it has more digits than are kept.
pub fn nanoseconds_in(text: &[u8]) -> Option<i64> {
    let fraction = &text[memchr::memrchr(b'.', text)? + 1..];
    let digits = fraction.iter().take(9).take_while(|it| it.is_ascii_digit());
    let (count, number) =
        digits.fold((0, 0), |(count, number), it| (count + 1, number * 10 + i64::from(it - b'0')));
    (count > 6).then(|| number * 10_i64.pow(9 - count))
}

/// The nanoseconds of some rows, up to the last that has any. So whole microseconds take no room.
#[derive(Default)]
pub struct RoundedOff(Vec<i16>);

impl RoundedOff {
    pub(super) fn is_nothing(&self) -> bool {
        self.0.is_empty()
    }

    /// What was rounded off a row's time.
    pub fn of(&self, row: usize) -> i16 {
        self.0.get(row).copied().unwrap_or(0)
    }

    /// Only the fractions of their seconds count, since a zone may have moved the rest.
    fn note(&mut self, row: usize, nanos: i64, micros: i64) {
        let ahead = nanos % SECOND - micros % (SECOND / 1000) * 1000;
        self.push(row, ((ahead + SECOND / 2).rem_euclid(SECOND) - SECOND / 2) as i16);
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
        let rows = (first..).zip(times.iter().copied());
        match sent.data_type() {
            DataType::Dictionary(_, values) if let Ok(plain) = cast(sent, values) => {
                self.note_array(first, &plain, times);
            }
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                let all = sent.as_primitive::<TimestampNanosecondType>().values();
                rows.zip(all).for_each(|((row, time), &nanos)| self.note(row, nanos, time));
            }
            ty if ty.is_string()
                && let Ok(texts) = cast(sent, &DataType::Utf8View) =>
            {
                for ((row, time), text) in rows.zip(texts.as_string_view().bytes_iter()) {
                    self.note_text(row, text, time);
                }
            }
            _ => {}
        }
    }
}
