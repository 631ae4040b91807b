//! Which rows go into which segment, and which segments to merge. Pure decisions.
//!
//! In a layout that begins with tags, every block reaches over most of its segment's time, so
//! pruning by time is only as good as segments are short. Hence two rules. Rows that are far in
//! time from the rest (late batches, corrections, a wrong clock) go into *stray* segments, which
//! merge only with one another. And only neighbours in time are merged.

use std::cmp::Reverse;
use std::time::Duration;

use trefoil_model::{Table, TimeRange};

/// Slices in a window, unless that would make them shorter than [`MIN_SLICE`].
const SLICES: u32 = 24;
const MIN_SLICE: Duration = Duration::from_secs(3600);
/// A merge must make even its largest input this much larger, as a fraction, which bounds how often
/// a row is rewritten. Three equal segments qualify, and two do not.
const GROWTH: (u64, u64) = (5, 2);
const MAX_INPUTS: usize = 32;
/// A segment below this share of the largest costs next to nothing to rewrite, and counts as that
/// large.
const TINY_SHARE: u64 = 256;
/// A segment is rewritten when one in so many of its rows is marked, or is of no use to anyone.
const MARKED_SHARE: u64 = 32;
const EXPIRED_SHARE: u64 = 8;
/// Re-sorting a copy can take hours, so it gives way to merging once that is this far behind.
const BACKLOG_BEFORE_SORTING: u64 = 16;

/// The time that one slice covers. Slices form a grid that all replicas share and no segment
/// crosses.
pub fn slice_micros(table: &Table) -> i64 {
    (table.time_window / SLICES).max(MIN_SLICE).as_micros() as i64
}

/// Where to cut rows, by time, into segments.
#[derive(Debug, PartialEq, Eq)]
pub struct Cuts {
    /// Rows outside this range are strays.
    pub body: TimeRange,
    /// A new segment begins at each of these times. Ascending.
    pub starts: Vec<i64>,
}

impl Cuts {
    /// Cuts rows, of which `sample` has some times in ascending order, into `parts` of about one
    /// size, and cuts off the strays if asked to.
    pub fn new(sample: &[i64], parts: usize, find_strays: bool) -> Self {
        let mut starts: Vec<i64> = (1..parts)
            .filter_map(|part| sample.get(sample.len() * part / parts).copied())
            .collect();
        let mut body = TimeRange::default();
        if find_strays && !sample.is_empty() {
            let tail = sample.len() / 20;
            let (low, high) = (sample[tail], sample[sample.len() - 1 - tail]);
            let margin = high.saturating_sub(low) / 2;
            body =
                TimeRange { first: low.saturating_sub(margin), last: high.saturating_add(margin) };
            starts.extend([body.first, body.last.saturating_add(1)]);
        }
        starts.sort_unstable();
        starts.dedup();
        Self { body, starts }
    }

    /// The times that share a segment with `time`, given the length of a slice.
    pub fn piece_of(&self, time: i64, slice: i64) -> TimeRange {
        let (before, after) = self.starts.split_at(self.starts.partition_point(|&at| at <= time));
        let into_slice = time.rem_euclid(slice);
        let first = time.saturating_sub(into_slice);
        let last = time.saturating_add(slice - 1 - into_slice);
        TimeRange {
            first: before.last().map_or(first, |&start| start.max(first)),
            last: after.first().map_or(last, |&next| (next - 1).min(last)),
        }
    }
}

/// What the policy knows of a segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidate {
    pub slice: i64,
    pub stray: bool,
    /// The middle of its time.
    pub time: i64,
    pub bytes: u64,
    pub rows: u64,
    /// Whether it is in another layout's order.
    pub foreign: bool,
    /// How many queries have wanted it.
    pub demand: u64,
    /// The marks that a rewrite would take in.
    pub marks: u64,
    /// The replaced rows that a rewrite would drop.
    pub expired_rows: u64,
}

/// The positions of the segments to rewrite next, if any.
///
/// Every choice leaves fewer segments, or fewer that are foreign, marked or expired, so merging
/// comes to an end.
pub fn next_merge(segments: &[Candidate], max_bytes: u64) -> Option<Vec<usize>> {
    let those = |wanted: fn(&Candidate) -> bool| {
        (0..segments.len()).filter(move |&at| wanted(&segments[at]))
    };
    let urgency = |&at: &usize| (segments[at].demand, segments[at].time);
    if let Some(foreign) = those(|segment| segment.foreign).max_by_key(urgency)
        && backlog(segments, max_bytes) < BACKLOG_BEFORE_SORTING
    {
        return Some(vec![foreign]);
    }
    neighbours(segments, max_bytes).or_else(|| {
        let worn = those(|segment| {
            segment.marks * MARKED_SHARE > segment.rows
                || segment.expired_rows * EXPIRED_SHARE > segment.rows
        });
        worn.max_by_key(|&at| segments[at].time).map(|at| vec![at])
    })
}

/// How many fewer segments there would be after one round of the merges that are due.
pub fn backlog(segments: &[Candidate], max_bytes: u64) -> u64 {
    let mut backlog = 0;
    for alike in families(segments) {
        let mut start = 0;
        while start < alike.len() {
            let count = runs(segments, &alike[start..], max_bytes).last().map_or(1, |run| run.0);
            backlog += count as u64 - 1;
            start += count;
        }
    }
    backlog
}

/// The longest run of neighbours that is worth merging, and the smallest of those.
fn neighbours(segments: &[Candidate], max_bytes: u64) -> Option<Vec<usize>> {
    let families = families(segments);
    let rests = families.iter().flat_map(|alike| (0..alike.len()).map(|start| &alike[start..]));
    let all = rests.flat_map(|rest| {
        runs(segments, rest, max_bytes).map(move |(count, bytes)| (&rest[..count], bytes))
    });
    all.min_by_key(|&(run, bytes)| (Reverse(run.len()), bytes)).map(|(run, _)| run.to_vec())
}

/// The positions of segments that may merge with one another, in order of time.
fn families(segments: &[Candidate]) -> Vec<Vec<usize>> {
    let kind = |at: usize| (segments[at].slice, segments[at].stray);
    let mut order: Vec<usize> = (0..segments.len()).collect();
    order.sort_by_key(|&at| (kind(at), segments[at].time));
    order.chunk_by(|&a, &b| kind(a) == kind(b)).map(<[usize]>::to_vec).collect()
}

/// The length and bytes of each run from the start of `rest` that is worth merging, shortest first.
fn runs(
    segments: &[Candidate],
    rest: &[usize],
    max_bytes: u64,
) -> impl Iterator<Item = (usize, u64)> {
    let sums = (1..=MAX_INPUTS).zip(rest).scan((0, 0), move |(total, largest), (count, &at)| {
        let bytes = segments[at].bytes.max(max_bytes / TINY_SHARE).max(1);
        (*total, *largest) = (*total + bytes, bytes.max(*largest));
        (*total <= max_bytes).then_some((count, *total, *largest))
    });
    let worthwhile = sums.filter(|(_, total, largest)| total * GROWTH.1 >= largest * GROWTH.0);
    worthwhile.map(|(count, total, _)| (count, total))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_a_row(sizes: &[u64]) -> Vec<Candidate> {
        let segment =
            |(time, &bytes)| Candidate { time, bytes, rows: bytes, ..Candidate::default() };
        (0..).zip(sizes).map(segment).collect()
    }

    #[test]
    fn only_neighbours_of_like_size_are_merged() {
        for (sizes, expected) in [
            (&[100, 100][..], None),
            (&[100, 100, 100], Some(vec![0, 1, 2])),
            (&[900, 100, 100, 100], Some(vec![1, 2, 3])),
            (&[900, 300, 100, 100], None),
            (&[100, 2500, 100, 2500, 100], None),
            (&[1000, 1000, 1000], None),
            (&[10, 1, 1], Some(vec![0, 1, 2])),
        ] {
            assert_eq!(next_merge(&in_a_row(sizes), 2560), expected, "{sizes:?}");
        }
    }

    #[test]
    fn slices_and_strays_are_kept_apart() {
        let mut segments = in_a_row(&[100; 4]);
        segments[1].stray = true;
        assert_eq!(next_merge(&segments, 2560), Some(vec![0, 2, 3]));
        segments[3].slice = 1;
        assert_eq!(next_merge(&segments, 2560), None);
    }

    #[test]
    fn the_most_wanted_foreign_segment_goes_first_and_otherwise_the_newest() {
        let mut segments = in_a_row(&[100; 4]);
        (segments[0].foreign, segments[2].foreign) = (true, true);
        assert_eq!(next_merge(&segments, 2560), Some(vec![2]));
        (segments[0].demand, segments[1].demand) = (1, 9);
        assert_eq!(next_merge(&segments, 2560), Some(vec![0]));
    }

    #[test]
    fn sorting_gives_way_to_a_backlog_of_merges() {
        let mut segments = in_a_row(&[100; 20]);
        segments[0].foreign = true;
        assert_eq!(next_merge(&segments, 2560), Some(Vec::from_iter(0..20)));
    }

    #[test]
    fn only_what_merging_would_remove_is_a_backlog() {
        for (sizes, expected) in [
            (&[100, 100][..], 0),
            (&[2000; 50], 0),
            (&[100, 2500, 100, 2500, 100], 0),
            (&[100, 100, 100, 2500, 100, 100, 100], 4),
            (&[500; 50], 40),
        ] {
            assert_eq!(backlog(&in_a_row(sizes), 2560), expected, "{sizes:?}");
        }
    }

    #[test]
    fn a_few_corrections_rewrite_nothing() {
        for (marks, expired_rows, rewritten) in [(3, 9, false), (40, 0, true), (0, 200, true)] {
            let segment = Candidate { marks, expired_rows, ..in_a_row(&[1000])[0] };
            assert_eq!(next_merge(&[segment], 2560).is_some(), rewritten);
        }
    }

    #[test]
    fn stragglers_fall_outside_the_body() {
        let sample: Vec<i64> = [5, 300].into_iter().chain(1000..1100).chain([9000]).collect();
        let Cuts { body, starts } = Cuts::new(&sample, 1, true);
        assert_eq!(sample.iter().filter(|&&time| !body.contains(time)).count(), 3);
        assert_eq!(starts, [body.first, body.last + 1]);
    }
}
