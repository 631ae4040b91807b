//! Tells a period, such as `08:00-08:10`, from a clock with an offset, which is how SQL reads it.

use arrow::array::StringViewArray;
use trefoil_model::{Error, ErrorKind};
use trefoil_scalar::text::excerpt;

const MINUTES_OF_DAY: i32 = 24 * 60;
/// The offsets west of Greenwich, in minutes, that zones have had since 1980 besides whole hours.
const HALF_HOURS: [i32; 6] = [90, 150, 210, 270, 510, 570];
/// In microseconds since 1970. Before it, places kept all kinds of offsets.
const YEAR_1980: i64 = 315_532_800_000_000;

pub fn refusal(text: &str) -> Error {
    let message = format!("\"{}\" is ambiguous: it may end with a period or a zone", excerpt(text));
    ErrorKind::InvalidText.error(message).with_hint(
        "Write only a period's start or its end. For a zone, give a --time-format with %z.",
    )
}

/// Whether the `offset`, in seconds, that SQL has read in a `text` is not one as zones have and programs write them.
pub fn is_no_zone(text: &str, offset: i32, local: i64) -> bool {
    let is_used = offset % 3600 == 0 && offset >= -12 * 3600
        || HALF_HOURS.iter().any(|it| it * -60 == offset);
    let stands_apart =
        |(before, after): (&str, &str)| before.contains(':') && after.starts_with(' ');
    offset < 0 && !is_used && local >= YEAR_1980 || text.rsplit_once('-').is_some_and(stands_apart)
}

/// The first row of some texts, if all are periods. A zone's offset would neither move with the clock, nor be the next row's clock.
pub fn first_of_periods(texts: &StringViewArray) -> Option<usize> {
    let (row, text) = texts.iter().enumerate().find_map(|(row, text)| Some((row, text?)))?;
    let first = period(text)?;
    let (mut above, mut has_moved, mut adjoins) = (first, false, false);
    let (mut have_one_length, mut end_in_their_day) = (true, true);
    for text in texts.iter().flatten() {
        let (start, length) = period(text).filter(|it| it.1 > 0)?;
        has_moved |= start != first.0;
        adjoins |= start == (above.0 + above.1) % MINUTES_OF_DAY;
        have_one_length &= length == first.1;
        end_in_their_day &= start + length <= MINUTES_OF_DAY;
        above = (start, length);
    }
    // After a T, one clock with an offset is far likelier than one period.
    let is_short = first.1 <= 60 && !text.contains('T');
    (have_one_length && (has_moved || is_short) || adjoins && end_in_their_day).then_some(row)
}

/// Its start and its length in minutes, if a text ends with two clocks that are written alike.
fn period(text: &str) -> Option<(i32, i32)> {
    let (start, end) = text.trim_end().rsplit_once([' ', 'T'])?.1.split_once('-')?;
    let minutes = |clock: &str| {
        let mut parts = clock.split(':').map(|it| it.parse::<u8>().ok().map(i32::from));
        Some(parts.next()?? * 60 + parts.next()??)
    };
    (start.matches(':').count() == end.matches(':').count()).then_some(())?;
    Some((minutes(start)?, (minutes(end)? - minutes(start)?).rem_euclid(MINUTES_OF_DAY)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_that_moves_with_the_clock_is_the_end_of_a_period() {
        for (clocks, are_periods) in [
            ("08:00-09:00", true),
            ("08:00:00-09:00:00 09:00:00-10:00:00", true),
            ("00:00-12:00 12:00-00:00", true),
            ("23:00-00:00", true),
            ("00:00-06:00 06:00-08:00 08:00-12:00", true),
            ("00:00-05:00 05:00-06:00 12:00-05:00", false),
            ("00:00-05:00 00:00-05:00", false),
            ("04:00-05:00 05:00-05:00", false),
            ("00:00-04:00 01:00-05:00 03:00-05:00", false),
            ("04:00:00-05:00", false),
        ] {
            let texts = clocks.split(' ').map(|it| format!("2026-03-01 {it}"));
            let found = first_of_periods(&StringViewArray::from_iter_values(texts));
            assert_eq!(found.is_some(), are_periods, "{clocks}");
        }
    }
}
