//! Finding the rows that replacements are on, a run at a time.

use trefoil_kernels::bitset::{BitSet, CountedBitSet};
use trefoil_model::{ErrorKind, Result, Stamp};

use super::Replacements;
use crate::predicate::Predicate;
use crate::rowset::{RowSet, Visibility};

/// The replacements that hide rows from a predicate, by series.
pub struct Absorber<'a> {
    replacements: &'a Replacements,
    stamp: Stamp,
    /// The series that have any, and where the runs of each of those end.
    series: BitSet,
    numbering: CountedBitSet,
    ends: Vec<u32>,
    /// Those of a series are in order of their first times.
    runs: Vec<Marks<'a>>,
    expected: usize,
    found: usize,
}

#[derive(Clone, Copy)]
struct Marks<'a> {
    times: &'a [i64],
    until: Stamp,
    /// The latest time of this run and of those before it in its series.
    reach: i64,
}

impl<'a> Absorber<'a> {
    pub fn new(replacements: &'a Replacements, predicate: &Predicate) -> Self {
        let marks = |run: super::Run<'a>| {
            (run.series, Marks { times: run.times, until: run.until, reach: i64::MIN })
        };
        let all = Vec::from_iter(replacements.runs_hiding(predicate).map(marks));
        let bound = all.iter().map(|it| it.0 as usize + 1).max().unwrap_or(0);
        let series = BitSet::of(bound, all.iter().map(|it| it.0));
        let (numbering, mut ends, mut order) = (series.clone().counted(), Vec::new(), Vec::new());
        let piles = all.iter().map(|it| numbering.before(it.0));
        crate::segment::deal(piles, series.iter().count(), (&mut ends, &mut order));

        let (mut runs, mut start) = (Vec::from_iter(order.iter().map(|&at| all[at as usize].1)), 0);
        for &end in &ends {
            let own = &mut runs[std::mem::replace(&mut start, end as usize)..end as usize];
            own.sort_unstable_by_key(|run| run.times[0]);
            let mut reach = i64::MIN;
            for run in own {
                reach = reach.max(run.times[run.times.len() - 1]);
                run.reach = reach;
            }
        }
        let expected = runs.iter().map(|run| run.times.len()).sum();
        Self {
            replacements,
            stamp: predicate.stamp,
            series,
            numbering,
            ends,
            runs,
            expected,
            found: 0,
        }
    }

    /// Whether any is on a row of this series.
    #[inline]
    pub fn has(&self, series: u32) -> bool {
        self.series.contains(series)
    }

    /// Gives `visit` each row from `start` on that has the key of a replacement, and the stamp of that.
    #[inline]
    pub fn for_each(
        &self,
        (series, times): (&[u32], &[i64]),
        start: usize,
        mut visit: impl FnMut(usize, Stamp),
    ) {
        let mut end = if self.runs.is_empty() { series.len() } else { start };
        while let Some(&id) = series.get(end) {
            let start = end;
            end += 1;
            if !self.has(id) {
                continue;
            }
            while series.get(end) == Some(&id) && times[end - 1] < times[end] {
                end += 1;
            }
            let (times, at) = (&times[start..end], self.numbering.before(id));
            let own = &self.runs
                [at.checked_sub(1).map_or(0, |it| self.ends[it]) as usize..self.ends[at] as usize];
            let own = own[own.partition_point(|run| run.reach < times[0])..].iter();
            for run in own.take_while(|run| run.times[0] <= times[times.len() - 1]) {
                let marks = &run.times[run.times.partition_point(|&it| it < times[0])..];
                let mut row =
                    marks.first().map_or(0, |first| times.partition_point(|it| it < first));
                for mark in marks {
                    row += times[row..].iter().take_while(|&it| it < mark).count();
                    match times.get(row) {
                        Some(time) if time == mark => visit(start + row, run.until),
                        Some(_) => {}
                        None => break,
                    }
                }
            }
        }
    }

    /// Writes them, and then the tombstones, into the visibilities of `rows` from `start` on.
    pub fn absorb(&mut self, rows: &mut RowSet, start: usize) {
        let RowSet { series, times, visibility, visibilities, .. } = rows;
        let (mut found, mut last) = (0, None);
        self.for_each((series, times), start, |row, until| {
            let own = visibilities[visibility[row] as usize];
            if !own.is_replaced() {
                let ended = Visibility { until, ..own };
                if last.replace(ended) != Some(ended) {
                    visibilities.push(ended);
                }
                (visibility[row], found) = (visibilities.len() as u32 - 1, found + 1);
            }
        });
        self.found += found;
        // A row that has both was replaced first, since a write finds no row that has been deleted.
        self.replacements.tombstones.end_visibilities_in(rows, start, self.stamp);
    }

    /// Checks that each replacement had one row.
    pub fn finish(&self) -> Result<()> {
        let Self { expected, found, .. } = self;
        if found == expected {
            return Ok(());
        }
        Err(ErrorKind::Corrupt.error(format!("{expected} replacements fit {found} stored rows")))
    }
}
