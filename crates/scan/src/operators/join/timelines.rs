//! The kept side of a join on a time, as a *timeline* for each value of the other keys.
//!
//! A replica gives each series' rows in runs of rising time. So the kept side needs no hashing, but only to be dealt
//! out, and a row of the other side mostly finds its match right after that of the row before.

use std::ops::Range;

use super::table::NONE;

pub(super) struct Timelines {
    /// The timelines end to end, each in order: its times, and the rows that have them.
    times: Vec<i64>,
    rows: Vec<u32>,
    /// Where each timeline ends.
    ends: Vec<u32>,
}

impl Timelines {
    /// Of `count` timelines, given runs of rows with the timeline of each. Chains the rows of one time through `next`.
    pub fn new(times: &[i64], runs: &[(u32, Range<u32>)], count: usize, next: &mut [u32]) -> Self {
        let mut ends = vec![0; count];
        runs.iter().for_each(|(line, run)| ends[*line as usize] += run.end - run.start);
        let total =
            ends.iter_mut().fold(0, |before, it| before + std::mem::replace(it, before)) as usize;
        let mut all = Self { times: vec![0; total], rows: vec![0; total], ends };
        for (line, run) in runs {
            let end = &mut all.ends[*line as usize];
            let places = *end as usize..*end as usize + run.len();
            *end = places.end as u32;
            all.times[places.clone()].copy_from_slice(&times[run.start as usize..run.end as usize]);
            all.rows[places].iter_mut().zip(run.clone()).for_each(|(place, row)| *place = row);
        }
        for line in 0..count as u32 {
            let places = all.places(line);
            let (own, rows) = (&mut all.times[places.clone()], &mut all.rows[places]);
            if !own.is_sorted_by(|a, b| a < b) {
                rows.sort_by_key(|&row| times[row as usize]);
                own.iter_mut().zip(&*rows).for_each(|(time, &row)| *time = times[row as usize]);
                (1..own.len())
                    .filter(|&at| own[at - 1] == own[at])
                    .for_each(|at| next[rows[at - 1] as usize] = rows[at]);
            }
        }
        all
    }

    fn places(&self, line: u32) -> Range<usize> {
        let start = line.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        start as usize..self.ends[line as usize] as usize
    }

    /// Appends, for each of some times, the first row of a timeline that has it.
    pub fn find(&self, line: u32, mut wanted: &[i64], found: &mut Vec<u32>) {
        let (times, rows) = (&self.times[self.places(line)], &self.rows[self.places(line)]);
        let mut at = 0;
        while let Some(time) = wanted.first() {
            // Mostly one side has merely lacked a reading.
            let is_place = |&at: &usize| {
                at <= times.len()
                    && times[..at].last() < Some(time)
                    && times.get(at).is_none_or(|it| it >= time)
            };
            at = (at..at + 2)
                .find(is_place)
                .unwrap_or_else(|| times.partition_point(|it| it < time));
            let mut before = None;
            let is_first_match = |(own, wanted): &(&i64, &i64)| {
                (own == wanted) & (before.replace(**own) != Some(**own))
            };
            let count = times[at..].iter().zip(wanted).take_while(is_first_match).count();
            match count {
                0 => found.push(NONE),
                _ => found.extend_from_slice(&rows[at..at + count]),
            }
            (at, wanted) = (at + count, &wanted[count.max(1)..]);
        }
    }
}
