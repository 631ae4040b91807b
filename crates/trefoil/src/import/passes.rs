//! Follows each series' clock through all the files, to tell the two passes of a repeated hour apart.

use std::collections::HashMap;

use super::times::Instants;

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

    /// Which of its instants the next row of a series has: the first that follows the row before. None if both are past.
    ///
    /// A clock that stands still has gone back only if its series has rows no more often than the hour is long. Otherwise the
    /// row is a duplicate.
    pub fn choose(&mut self, series: u128, [earlier, later]: Instants) -> Option<usize> {
        let (latest, step) =
            self.latest.entry((self.current, series)).or_insert((i64::MIN, i64::MAX));
        let has_gone_back = earlier < *latest || earlier == *latest && *step >= later - earlier;
        let is_second = earlier != later && has_gone_back;
        if is_second && later < *latest {
            return None;
        }
        let now = if is_second { later } else { earlier };
        if now != *latest {
            *step = now.checked_sub(*latest).filter(|it| *it > 0).unwrap_or(i64::MAX);
        }
        *latest = now;
        Some(is_second.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clocks show the minutes from 60 to 119 twice. Each file has one value column.
    fn follow(files: &[(&str, &[i64])]) -> Option<Vec<i64>> {
        let (mut passes, mut chosen) = (Passes::default(), Vec::new());
        for &(column, clocks) in files {
            passes.begin(&[column.into()]);
            for &clock in clocks {
                let instants = [120, 60].map(|from| clock + 60 * i64::from(clock >= from));
                chosen.push(instants[passes.choose(7, instants)?]);
            }
        }
        Some(chosen)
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
    fn a_duplicated_line_begins_no_second_pass() {
        let clocks = [50, 60, 60, 90, 90, 90, 60, 60, 90];
        assert_eq!(follow(&[("kw", &clocks)]).unwrap(), [50, 60, 60, 90, 90, 90, 120, 120, 150]);
        assert_eq!(follow(&[("kw", &[50, 70]), ("kw", &[70, 80])]).unwrap(), [50, 70, 70, 80]);
        assert_eq!(follow(&[("kw", &[0, 0, 60, 60, 120])]).unwrap(), [0, 0, 60, 120, 180]);
    }

    #[test]
    fn rows_out_of_order_have_no_pass() {
        for clocks in [&[120, 60, 60, 0][..], &[60, 90, 60, 90, 60]] {
            assert_eq!(follow(&[("kw", clocks)]), None);
        }
    }
}
