//! Finding a [time vector](super::vectors) for each run of a segment that is being written.
//!
//! Nothing is assumed about which tags name a machine: runs share a vector if their times and stamps
//! are alike. A run tries the vector that last came after that of the run before it, then that one
//! itself, and then those that begin with one of the pairs of times that it begins with.
//! If none will do, it becomes a new vector.
//!
//! The first run of a machine has gaps like any other, so a vector grows by the times that later runs
//! add to it. It is only written once all the runs that are in memory together have been seen. After
//! that it cannot change, and a run that would add to it makes a longer copy.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::HashMap;
use foldhash::fast::FixedState;

use super::keys::{Gap, for_each_kept};
use super::vectors::{MAX_TIMES, MIN_PAGED, TimeVector};

/// A vector is found by so many of its first pairs of times.
const ANCHORS: usize = 6;
/// Vectors are kept for later runs until they have so many times in all, which take 64 MiB.
const MAX_KEPT_TIMES: usize = 4 << 20;

/// How a run differs from its vector.
#[derive(Clone, Default)]
pub struct Fit {
    /// The vector's position in [`Sharing::vectors`], and the length that it had.
    pub vector: u32,
    vector_len: u32,
    /// Positions in [`Differences`].
    pub gaps: Range<u32>,
    pub restamped: Range<u32>,
}

/// The gaps of some runs, and their rows that have other stamps, counted from each run's start.
#[derive(Default)]
pub struct Differences {
    pub gaps: Vec<Gap>,
    pub restamped: Vec<(u32, i64)>,
}

impl Differences {
    #[inline]
    pub fn gaps_of(&self, fit: &Fit) -> &[Gap] {
        &self.gaps[fit.gaps.start as usize..fit.gaps.end as usize]
    }

    #[inline]
    pub fn restamped_of(&self, fit: &Fit) -> &[(u32, i64)] {
        &self.restamped[fit.restamped.start as usize..fit.restamped.end as usize]
    }
}

#[derive(Default)]
pub struct Sharing {
    /// The first `written` can no longer change.
    pub vectors: Vec<TimeVector>,
    pub written: usize,
    pub differences: Differences,
    kept_times: usize,
    anchors: HashMap<u64, u32>,
    last: u32,
    /// For each vector, the one that was found next the last time.
    successors: Vec<u32>,
    /// For each time of a vector that has grown, how long the vector was before it had that.
    ages: HashMap<u32, Vec<u16>>,
}

impl Sharing {
    /// Finds or makes a vector that has all of a run's times.
    pub fn find(&mut self, times: &[i64], stamps: &[i64]) -> Fit {
        let before = self.last;
        let likely = self.successors.get(before as usize).copied().unwrap_or(before);
        let fit = self
            .try_vector(likely, times, stamps)
            .unwrap_or_else(|| self.search(likely, times, stamps));
        self.successors.get_mut(before as usize).into_iter().for_each(|next| *next = fit.vector);
        self.last = fit.vector;
        fit
    }

    fn search(&mut self, tried: u32, times: &[i64], stamps: &[i64]) -> Fit {
        let (mut anchors, mut failed) = (anchors(times, stamps), tried);
        let mut next = Some(self.last).filter(|&last| last != tried);
        loop {
            let is_new = |&&other: &&u32| ![tried, failed, self.last].contains(&other);
            let anchored =
                || anchors.by_ref().filter_map(|it| self.anchors.get(&it)).find(is_new).copied();
            let Some(at) = next.take().or_else(anchored) else { break };
            if let Some(fit) = self.try_vector(at, times, stamps) {
                return fit;
            }
            failed = at;
        }
        let vector = self.add(TimeVector { times: times.into(), stamps: stamps.into() });
        Fit { vector, vector_len: times.len() as u32, ..Fit::default() }
    }

    /// The fit of a run of so many rows that has these gaps in some times, given theirs, if those are just a vector's.
    #[inline]
    pub fn with_gaps(&mut self, whole: &Fit, gaps: &[Gap], rows: usize) -> Option<Fit> {
        let is_current =
            self.vectors[whole.vector as usize].times.len() == whole.vector_len as usize;
        (is_current
            && whole.gaps.is_empty()
            && whole.restamped.is_empty()
            && are_few(gaps.len(), rows))
        .then(|| {
            let start = self.differences.gaps.len() as u32;
            self.differences.gaps.extend_from_slice(gaps);
            Fit { gaps: start..start + gaps.len() as u32, ..whole.clone() }
        })
    }

    /// Brings a fit up to date, if its vector has grown since it was found.
    #[inline]
    pub fn refresh(&mut self, fit: &mut Fit) {
        if self.vectors[fit.vector as usize].times.len() != fit.vector_len as usize {
            let TimeVector { times, stamps } = self.run_of(fit);
            *fit = self.refit(fit.vector, &times, &stamps);
        }
    }

    /// The times and stamps of a run whose vector has grown.
    fn run_of(&self, fit: &Fit) -> TimeVector {
        let (own, ages) = (&self.vectors[fit.vector as usize], &self.ages[&fit.vector]);
        let old =
            Vec::from_iter((0..ages.len()).filter(|&at| u32::from(ages[at]) < fit.vector_len));
        let mut run = TimeVector::default();
        for_each_kept(self.differences.gaps_of(fit), old.len(), |kept| {
            run.times.extend(old[kept.clone()].iter().map(|&at| own.times[at]));
            run.stamps.extend(old[kept].iter().map(|&at| own.stamps[at]));
        });
        for &(row, stamp) in self.differences.restamped_of(fit) {
            run.stamps[row as usize] = stamp;
        }
        run
    }

    /// How a run differs from a vector that has all its times.
    fn refit(&mut self, vector: u32, times: &[i64], stamps: &[i64]) -> Fit {
        let fit = self.compare(vector, times, stamps, false);
        fit.expect("a comparison that may not give up has an outcome").0
    }

    /// To be called when the runs so far have been written, with their vectors.
    pub fn end_batch(&mut self) {
        let added: usize = self.vectors[self.written..].iter().map(|it| it.times.len() + 8).sum();
        if self.kept_times + added <= MAX_KEPT_TIMES {
            self.kept_times += added;
        } else {
            // Where the same vectors are needed again and again, some old ones are worth more than none.
            self.vectors.truncate(self.written);
            self.successors.truncate(self.written);
            self.anchors.retain(|_, vector| (*vector as usize) < self.written);
        }
        self.written = self.vectors.len();
        self.ages.clear();
        self.differences.gaps.clear();
        self.differences.restamped.clear();
    }

    fn add(&mut self, vector: TimeVector) -> u32 {
        self.successors.push(self.vectors.len() as u32);
        self.vectors.push(vector);
        self.anchor(self.vectors.len() as u32 - 1)
    }

    fn anchor(&mut self, at: u32) -> u32 {
        let TimeVector { times, stamps } = &self.vectors[at as usize];
        self.anchors.extend(anchors(times, stamps).map(|anchor| (anchor, at)));
        at
    }

    /// Fits a run to a vector, if they are alike, after adding to that the times that it lacks.
    fn try_vector(&mut self, at: u32, times: &[i64], stamps: &[i64]) -> Option<Fit> {
        let len = self.vectors.get(at as usize)?.times.len();
        let before = (self.differences.gaps.len(), self.differences.restamped.len());
        let outcome = self.compare(at, times, stamps, true).filter(|(fit, lacking)| {
            are_few(fit.gaps.len(), times.len())
                && fit.restamped.len() <= times.len() / 4
                && *lacking <= times.len() / 2
                && len + lacking <= MAX_TIMES
        });
        if let Some((fit, 0)) = outcome {
            return Some(fit);
        }
        self.differences.gaps.truncate(before.0);
        self.differences.restamped.truncate(before.1);
        outcome?;
        let union = union(&self.vectors[at as usize], times, stamps);
        let at = if (at as usize) < self.written {
            self.add(union)
        } else {
            let old = std::mem::replace(&mut self.vectors[at as usize], union);
            let ages = self.ages.remove(&at).unwrap_or_else(|| vec![0; len]);
            let mut old = old.times.iter().zip(ages).peekable();
            let age = |time| old.next_if(|it| it.0 == time).map_or(len as u16, |it| it.1);
            self.ages.insert(at, self.vectors[at as usize].times.iter().map(age).collect());
            self.anchor(at)
        };
        Some(self.refit(at, times, stamps))
    }

    /// Lists how a run differs from a vector, and counts the run's times that the vector lacks. If it
    /// `may_give_up`, it does so as soon as they seem to have little in common.
    fn compare(
        &mut self,
        vector: u32,
        times: &[i64],
        stamps: &[i64],
        may_give_up: bool,
    ) -> Option<(Fit, usize)> {
        let (own, Differences { gaps, restamped }) =
            (&self.vectors[vector as usize], &mut self.differences);
        let starts = (gaps.len() as u32, restamped.len() as u32);
        let (mut row, mut at, mut after_gap, mut lacking, mut unlike) = (0, 0, 0, 0, 0);
        loop {
            let same =
                alike([&times[row..], &stamps[row..]], [&own.times[at..], &own.stamps[at..]]);
            (row, at) = (row + same, at + same);
            let skipped = match times.get(row) {
                Some(time) => own.times[at..].iter().take_while(|&other| other < time).count(),
                None => own.times.len() - at,
            };
            if skipped > 0 {
                gaps.push(Gap { kept: (row - after_gap) as u32, skipped: skipped as u32 });
                (after_gap, at) = (row, at + skipped);
                continue;
            }
            let Some(time) = times.get(row) else { break };
            if own.times.get(at) == Some(time) {
                restamped.push((row as u32, stamps[row]));
                at += 1;
            } else {
                lacking += 1;
            }
            (row, unlike) = (row + 1, unlike + 1);
            if may_give_up && unlike > 4 + row / 2 {
                return None;
            }
        }
        let (gaps, restamped) = (starts.0..gaps.len() as u32, starts.1..restamped.len() as u32);
        Some((Fit { vector, vector_len: own.times.len() as u32, gaps, restamped }, lacking))
    }
}

/// For how long two pairs of times and stamps are the same. That tends to be long, so several are compared at a time.
#[inline]
fn alike([times, stamps]: [&[i64]; 2], [other_times, other_stamps]: [&[i64]; 2]) -> usize {
    const STRIDE: usize = 8;
    let len = times.len().min(other_times.len());
    let (stamps, other_stamps) = (&stamps[..len], &other_stamps[..len]);
    let mut at = 0;
    while at + STRIDE <= len {
        let [a, b, c, d] =
            [times, other_times, stamps, other_stamps].map(|it| &it[at..at + STRIDE]);
        let differing = (0..STRIDE)
            .fold(0u8, |all, at| all | u8::from((a[at] ^ b[at]) | (c[at] ^ d[at]) != 0) << at);
        if differing != 0 {
            return at + differing.trailing_zeros() as usize;
        }
        at += STRIDE;
    }
    (at..len)
        .find(|&at| (times[at], stamps[at]) != (other_times[at], other_stamps[at]))
        .unwrap_or(len)
}

/// A series that reports less often than the others is better off with a vector of its own.
#[inline]
fn are_few(gaps: usize, rows: usize) -> bool {
    gaps <= rows * 3 / 4 + 1
}

/// Hashes of the first pairs of times, unless there are too few for sharing to be worth a search.
fn anchors(times: &[i64], stamps: &[i64]) -> impl Iterator<Item = u64> {
    let count = if times.len() < MIN_PAGED { 0 } else { ANCHORS };
    (0..count).map(|at| FixedState::default().hash_one((times[at], times[at + 1], stamps[at])))
}

/// A vector's times and a run's. Where both have a time, it keeps the vector's stamp.
fn union(vector: &TimeVector, times: &[i64], stamps: &[i64]) -> TimeVector {
    let own = vector.times.iter().zip(&vector.stamps);
    let mut all: Vec<(&i64, &i64)> = own.chain(times.iter().zip(stamps)).collect();
    all.sort_by_key(|&(time, _)| time);
    all.dedup_by_key(|&mut (time, _)| time);
    let (times, stamps) = all.into_iter().unzip();
    TimeVector { times, stamps }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// How many vectors it takes for 20 sensors of 30 machines, which come a sensor at a time in so
    /// many batches. `time` is that of a machine's reading, and `has` whether a sensor has it.
    fn vectors(
        batches: usize,
        time: impl Fn(u64, i64) -> i64,
        mut has: impl FnMut(usize, i64) -> bool,
    ) -> usize {
        let mut sharing = Sharing::default();
        for sensor in 0..20 {
            for machine in 0..30 {
                let seconds = (0..300).filter(|&second| has(sensor, second));
                let times: Vec<i64> = seconds.map(|second| time(machine, second)).collect();
                let fit = sharing.find(&times, &vec![7; times.len()]);
                let own = &sharing.vectors[fit.vector as usize].times;
                assert!(times.iter().all(|time| own.binary_search(time).is_ok()));
            }
            if (sensor + 1) % (20 / batches) == 0 {
                sharing.end_batch();
            }
        }
        sharing.vectors.len()
    }

    #[test]
    fn there_is_about_one_vector_for_each_clock() {
        let even = |_, second| second * 1_000;
        let uneven = |machine: u64, second: i64| {
            second * 1_000 + (FixedState::default().hash_one((machine, second)) % 1_000) as i64
        };
        let mut rng = StdRng::seed_from_u64(1);
        assert_eq!(vectors(1, even, |_, _| rng.random_bool(0.97)), 1);
        assert_eq!(vectors(1, uneven, |_, _| rng.random_bool(0.97)), 30);
        assert!(vectors(5, uneven, |_, _| rng.random_bool(0.97)) <= 32);
        assert!(vectors(1, uneven, |_, _| rng.random_bool(0.8)) <= 45);
        let at_two_rates = |sensor, second| sensor % 2 == 0 || second % 10 == 0;
        assert!(vectors(1, uneven, at_two_rates) <= 60);
    }
}
