//! Follows each series' clock through all the files, to tell the two passes of a repeated hour apart.

use std::collections::HashMap;

use super::times::Instants;

const OUT_OF_ORDER: &str = "its time is ambiguous, and in-order cannot place it, since its series has had a later \
    time already\nGive the files and their rows in the order of time, or give --repeated-hour earlier or later.";
const STANDS_STILL: &str = "its time is ambiguous, and in-order cannot place it, since the row before in its series \
    has the same time, and it may be a duplicate of that or begin the second pass\nRemove it if it is a duplicate. \
    Otherwise give the times their offsets, or give --repeated-hour earlier or later.";

#[derive(Default)]
pub struct Passes {
    /// The value columns of each sequence of files. Files without one in common each have the whole hour.
    sequences: Vec<Vec<String>>,
    current: usize,
    /// The instant of the latest row, and how long before that the one before was, by their sequence and the hash of their series.
    latest: HashMap<(usize, u128), (i64, i64)>,
}

impl Passes {
    /// The rows from here on have these value columns.
    pub fn begin(&mut self, values: &[String]) {
        let continues = |it: &Vec<String>| it == values || it.iter().any(|it| values.contains(it));
        self.current = self.sequences.iter().position(continues).unwrap_or_else(|| {
            self.sequences.push(values.into());
            self.sequences.len() - 1
        });
    }

    /// Which of its instants the next row of a series has: the first that follows the row before. An error says why that is unknown.
    ///
    /// A clock that stands still has gone back if its series has rows no more often than the hour is long. Otherwise the row
    /// may as well be a duplicate.
    pub fn choose(
        &mut self,
        series: u128,
        [earlier, later]: Instants,
    ) -> Result<usize, &'static str> {
        let (latest, step) =
            self.latest.entry((self.current, series)).or_insert((i64::MIN, i64::MAX));
        let is_second = earlier != later && earlier <= *latest;
        if is_second && later < *latest {
            return Err(OUT_OF_ORDER);
        } else if is_second && earlier == *latest && *step < later - earlier {
            return Err(STANDS_STILL);
        }
        let now = if is_second { later } else { earlier };
        if now != *latest {
            *step = now.checked_sub(*latest).filter(|it| *it > 0).unwrap_or(i64::MAX);
        }
        *latest = now;
        Ok(is_second.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clocks show the minutes from 60 to 119 twice. Each file has one value column.
    fn follow(files: &[(&str, &[i64])]) -> Result<Vec<i64>, &'static str> {
        let (mut passes, mut chosen) = (Passes::default(), Vec::new());
        for &(column, clocks) in files {
            passes.begin(&[column.into()]);
            for &clock in clocks {
                let instants = [120, 60].map(|from| clock + 60 * i64::from(clock >= from));
                chosen.push(instants[passes.choose(7, instants)?]);
            }
        }
        Ok(chosen)
    }

    #[test]
    fn the_second_pass_begins_where_the_clock_goes_back() {
        assert_eq!(follow(&[("kw", &[50, 110, 60, 110, 120])]).unwrap(), [50, 110, 120, 170, 180]);
        assert_eq!(follow(&[("kw", &[60, 90]), ("kw", &[60, 90])]).unwrap(), [60, 90, 120, 150]);
    }

    #[test]
    fn a_file_with_other_columns_or_an_earlier_start_has_both_passes_again() {
        assert_eq!(follow(&[("kw", &[60, 60]), ("wind", &[60, 60])]).unwrap(), [60, 120, 60, 120]);
        assert_eq!(follow(&[("kw", &[60, 60]), ("kw", &[0, 60])]).unwrap(), [60, 120, 0, 60]);
    }

    #[test]
    fn a_clock_that_stands_still_has_gone_back_only_in_an_hourly_series() {
        assert_eq!(follow(&[("kw", &[0, 40, 60, 60])]), Err(STANDS_STILL));
        assert_eq!(follow(&[("kw", &[50, 70]), ("kw", &[70, 80])]), Err(STANDS_STILL));
        assert_eq!(follow(&[("kw", &[60, 90, 60, 60, 90])]).unwrap(), [60, 90, 120, 120, 150]);
        assert_eq!(follow(&[("kw", &[0, 0, 60, 60, 120])]).unwrap(), [0, 0, 60, 120, 180]);
    }

    #[test]
    fn rows_out_of_order_have_no_pass() {
        for clocks in [&[120, 60, 60, 0][..], &[60, 90, 60, 90, 60]] {
            assert_eq!(follow(&[("kw", clocks)]), Err(OUT_OF_ORDER));
        }
    }
}
