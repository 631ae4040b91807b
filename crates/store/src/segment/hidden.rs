//! Finding the rows of a block that replacements hide, without looking at any other row.

use trefoil_kernels::bitset::BitSet;

use crate::predicate::Predicate;
use crate::replacements::Replacements;
use crate::rowset::RowSet;

/// The replacements that matter to one reader of a segment.
pub struct Hidden {
    /// Their series and times, sorted.
    keys: Vec<(u32, i64)>,
    series: BitSet,
}

impl Hidden {
    pub fn new(replacements: &Replacements, predicate: &Predicate) -> Self {
        let mut keys: Vec<(u32, i64)> = replacements
            .hiding(predicate)
            .map(|replacement| (replacement.series, replacement.time))
            .collect();
        keys.sort_unstable();
        keys.dedup();
        let bound = keys.last().map_or(0, |&(series, _)| series as usize + 1);
        let series = BitSet::of(bound, keys.iter().map(|&(series, _)| series));
        Self { keys, series }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Whether a series has any.
    #[inline]
    pub fn has(&self, series: u32) -> bool {
        self.series.contains(series)
    }

    /// The times of a series' hidden rows.
    #[inline]
    pub fn times_of(&self, series: u32) -> impl Iterator<Item = i64> {
        let from = &self.keys[self.keys.partition_point(|key| key.0 < series)..];
        from.iter().take_while(move |key| key.0 == series).map(|key| key.1)
    }

    /// The positions of the hidden rows in the runs of `rows` from `first_run` on, in order.
    pub fn among(&self, rows: &RowSet, first_run: usize) -> Vec<usize> {
        let mut found = Vec::new();
        for run in rows.long_runs[first_run..].iter().take_while(|_| !self.keys.is_empty()) {
            let (start, series) = (run.start as usize, rows.series[run.start as usize]);
            if self.series.contains(series) {
                let times = &rows.times[start..run.end as usize];
                let from = self.keys.partition_point(|&key| key < (series, times[0]));
                let last = (series, times[times.len() - 1]);
                let own = self.keys[from..].iter().take_while(|&&key| key <= last);
                found.extend(own.filter_map(|key| Some(start + times.binary_search(&key.1).ok()?)));
            }
        }
        found
    }
}
