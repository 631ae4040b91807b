//! Which segments to merge. A pure decision.
//!
//! Time is divided into *slices* of an hour or so, which no segment crosses, and those into *spells*
//! of five minutes. A spell or a slice is *settled* once rows have moved on a spell's length beyond
//! its end, by when most late rows and corrections have come. Until about then a spell's frames stay in the memtable,
//! packed, so a busy partition writes a row once, and ends with a segment for each spell. Rows that were flushed sooner
//! are then merged into one segment, if that is not too large. A quieter partition ends with one for each slice.
//!
//! If a layout has many groups, as one that begins with the sensor does, each has only a sliver of a spell's
//! file, and a long query pays a read for each. So once a slice is over, such segments are *gathered* into one
//! that may be far larger than any other. That writes their rows once more, but decodes few of their runs.
//!
//! Until a spell is settled, only what is cheap is merged, so that a trickle does not leave a file for each flush.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use trefoil_model::{Table, TimeRange};

use crate::segment::MAX_SUMMARIES;

/// Slices in a window, unless that would make them shorter than [`MIN_SLICE`].
const SLICES: u32 = 24;
const MIN_SLICE: Duration = Duration::from_secs(3600);
const SPELL: i64 = 300_000_000;
/// A merge must make even its largest input this much larger, as a fraction, which bounds how often
/// a row is rewritten. Three equal segments qualify, and two do not.
const GROWTH: (u64, u64) = (5, 2);
/// The same for a small slice that is settled: that is cheap, and likely to be its last merge.
const LAST_GROWTH: (u64, u64) = (9, 8);
const MAX_INPUTS: usize = 128;
/// A merge of up to this share of the largest segment is cheap enough to need no other reason.
pub const CHEAP_SHARE: u64 = 64;
/// A segment below this share of the largest costs next to nothing to rewrite, and counts as that
/// large.
const TINY_SHARE: u64 = 4096;
/// A segment is rewritten when one in so many of its rows is marked, or is of no use to anyone.
const MARKED_SHARE: u64 = 32;
const EXPIRED_SHARE: u64 = 8;
/// Replacements are in memory and in every manifest. Beyond this many, the segment that has most is rewritten.
const MAX_REPLACEMENTS: u64 = 1 << 16;
/// Beyond those, each so many count as a segment of the backlog, so that writers feel them.
const REPLACEMENTS_PER_SEGMENT: u64 = 1 << 15;
const MAX_TOMBSTONES: usize = 32;
/// Re-sorting a copy can take hours, so it gives way to merging once that is this far behind.
const BACKLOG_BEFORE_SORTING: u64 = 16;

/// A gathered segment may be so many times as large as any other.
const GATHERED_TIMES: u64 = 8;
/// A segment is worth gathering if it has so many groups, and each has less of its file than one read takes in.
pub const MANY_GROUPS: u32 = 16;
const SLIVER_BYTES: u64 = 256 << 10;

/// Whether a file of so many bytes has little for each of its groups.
pub fn is_in_slivers(file_bytes: u64, groups: u32) -> bool {
    groups >= MANY_GROUPS && file_bytes < SLIVER_BYTES * u64::from(groups)
}

/// The time that one slice covers, in a replica of this [window](crate::Options::window).
pub fn slice_micros(table: &Table, window: Option<TimeRange>) -> i64 {
    let length = |window: TimeRange| Duration::from_micros(window.last.abs_diff(window.first) + 1);
    let length = window.map_or(table.time_window, length);
    // A window that was made longer for having few rows is best kept in one segment.
    let slices = if table.adapts_windows && length > table.time_window { 1 } else { SLICES };
    (length / slices).max(MIN_SLICE).as_micros() as i64
}

/// The slice of this length that holds `time`.
pub fn slice_of(time: i64, length: i64) -> TimeRange {
    let into = time.rem_euclid(length);
    TimeRange { first: time.saturating_sub(into), last: time.saturating_add(length - 1 - into) }
}

/// The spell that holds `time`, given the length of a slice.
pub fn spell_of(time: i64, slice: i64) -> TimeRange {
    slice_of(time, SPELL).intersect(slice_of(time, slice))
}

/// Whether most late rows for `time` have come, now that rows have moved on to `front`.
pub fn is_settled(time: TimeRange, front: i64) -> bool {
    time.last.saturating_add(SPELL) <= front
}

/// What the policy knows of the packed chunks of one spell.
pub struct PackedSpell {
    pub time: TimeRange,
    /// The microseconds of stamps from the last time that frames were packed into it, to the last flush of any rows.
    pub idle: i64,
    pub rows: u64,
    pub replacements: u64,
}

/// The packed spell to write to a segment now that rows have moved on to `front`. Its late rows are awaited for as long
/// as `patience`, if any is given.
pub fn spell_to_settle(
    spells: &[PackedSpell],
    front: i64,
    patience: Option<Duration>,
) -> Option<TimeRange> {
    let is_due = |spell: &&PackedSpell| {
        let Some(patience) = patience.map(|it| it.as_micros() as i64) else { return true };
        spell.idle > 0 && spell.time.last.saturating_add(patience) <= front
            || spell.idle >= SPELL + patience
            || spell.replacements * MARKED_SHARE > spell.rows
            || spell.replacements > MAX_REPLACEMENTS
    };
    spells.iter().filter(is_due).map(|spell| spell.time).min_by_key(|time| time.first)
}

/// Whether a segment of so many `rows` is rewritten just to drop some that no snapshot sees.
pub fn is_worth_dropping(expired_rows: u64, rows: u64) -> bool {
    expired_rows.saturating_mul(EXPIRED_SHARE) > rows
}

/// Whether a segment is rewritten for its tombstones, of which some may be below the horizon. It waits for
/// that, so that one rewrite drops their rows, unless there are so many that they slow its readers.
pub fn are_tombstones_due(all: usize, below_horizon: usize) -> bool {
    all > MAX_TOMBSTONES || (all > 0 && all == below_horizon)
}

/// What the policy knows of a segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidate {
    pub time: TimeRange,
    pub stray: bool,
    pub bytes: u64,
    pub rows: u64,
    /// Whether it is in another layout's order.
    pub foreign: bool,
    /// How many queries have wanted it.
    pub demand: u64,
    /// The replacements that a rewrite would take in.
    pub replacements: u64,
    /// The replaced rows that a rewrite would drop.
    pub expired_rows: u64,
    /// See [`are_tombstones_due`].
    pub has_due_tombstones: bool,
    /// Whether it has pages whose rows are no longer recent, and would be smaller packed.
    pub has_old_pages: bool,
    /// See [`is_in_slivers`].
    pub is_in_slivers: bool,
    /// Those of its finest tier of cohorts.
    pub summaries: u64,
}

/// A replica, as the policy sees it.
pub struct Situation {
    pub segments: Vec<Candidate>,
    /// The length of a slice.
    pub slice: i64,
    pub max_bytes: u64,
    /// The time that rows have moved on to.
    pub front: i64,
    /// About the time of its last write. Rows may pause, but a slice is not over before this has passed it.
    pub now: i64,
}

impl Situation {
    /// The positions of the segments to rewrite next, if any.
    ///
    /// Every choice leaves fewer segments, or fewer that are foreign, marked, expired or paged, so merging
    /// comes to an end.
    pub fn next_merge(&self) -> Option<Vec<usize>> {
        if let cheap @ Some(_) = self.cheap_merge() {
            return cheap;
        }
        let segments = &self.segments;
        let those = |wanted: fn(&Candidate) -> bool| {
            (0..segments.len()).filter(move |&at| wanted(&segments[at]))
        };
        if let Some(foreign) = self.next_to_sort(|_| true) {
            return Some(vec![foreign]);
        }
        self.best(self.due())
            .or_else(|| {
                let worn = those(|segment| {
                    segment.replacements * MARKED_SHARE > segment.rows
                        || is_worth_dropping(segment.expired_rows, segment.rows)
                        || segment.has_due_tombstones
                        || segment.has_old_pages
                });
                let too_many = self.excess_replacements() > 0;
                let marked = those(|segment| segment.replacements > 0).filter(|_| too_many);
                let most_marked =
                    marked.min_by_key(|&at| segments[at].rows / segments[at].replacements);
                worn.max_by_key(|&at| segments[at].time.last).or(most_marked).map(|at| vec![at])
            })
            .or_else(|| self.gathering())
    }

    /// The latest merge that gathers slivers. None is in any hurry, so they are no part of the backlog.
    fn gathering(&self) -> Option<Vec<usize>> {
        let (segments, mut due) = (&self.segments, Vec::new());
        let slice = |at: usize| slice_of(segments[at].time.first, self.slice);
        let is_over = |at: usize| is_settled(slice(at), self.front.min(self.now));
        let slivers = (0..segments.len()).filter(|&at| segments[at].is_in_slivers && is_over(at));
        for mut family in grouped(slivers, |at| slice(at).first) {
            // A segment with more summaries than this would go without its finest tier.
            let (bytes, summaries) =
                (self.bytes(&family), family.iter().map(|&at| segments[at].summaries).sum::<u64>());
            let summarised = bytes as f64 * (MAX_SUMMARIES as f64 / summaries as f64) * 0.9;
            let limit = self.max_bytes.saturating_mul(GATHERED_TIMES).min(summarised as u64);
            self.take_merges(&mut family, limit, GROWTH, &mut due);
        }
        due.pop()
    }

    /// Which of the foreign segments that are free to sort next, unless merging is too far behind for that.
    pub fn next_to_sort(&self, is_free: impl Fn(usize) -> bool) -> Option<usize> {
        let foreign =
            (0..self.segments.len()).filter(|&at| self.segments[at].foreign && is_free(at));
        let urgency = |&at: &usize| (self.segments[at].demand, self.segments[at].time.last);
        foreign.max_by_key(urgency).filter(|_| self.backlog() < BACKLOG_BEFORE_SORTING)
    }

    /// A merge that is due and takes next to no time, if there is one. It comes before all others, since
    /// a query pays about as much for a small segment as for a large one.
    pub fn cheap_merge(&self) -> Option<Vec<usize>> {
        let mut due = self.due();
        due.retain(|inputs| self.bytes(inputs) <= self.max_bytes / CHEAP_SHARE);
        self.best(due)
    }

    fn best(&self, merges: Vec<Vec<usize>>) -> Option<Vec<usize>> {
        merges.into_iter().min_by_key(|inputs| (Reverse(inputs.len()), self.bytes(inputs)))
    }

    /// How many fewer segments there would be after one round of the merges that are due, and some
    /// more if there are too many replacements.
    pub fn backlog(&self) -> u64 {
        let fewer: u64 = self.due().iter().map(|inputs| inputs.len() as u64 - 1).sum();
        fewer + self.excess_replacements() / REPLACEMENTS_PER_SEGMENT
    }

    fn excess_replacements(&self) -> u64 {
        self.segments
            .iter()
            .map(|segment| segment.replacements)
            .sum::<u64>()
            .saturating_sub(MAX_REPLACEMENTS)
    }

    /// Merges that are worth doing now, no two of which share a segment.
    fn due(&self) -> Vec<Vec<usize>> {
        let (segments, cheap) = (&self.segments, self.max_bytes / CHEAP_SHARE);
        let is_settled = |time: TimeRange| is_settled(time, self.front);
        let slice = |at: usize| slice_of(segments[at].time.first, self.slice);
        let mut due = Vec::new();
        for mut rest in grouped(0..segments.len(), |at| slice(at).first) {
            let (slice, bytes) = (slice(rest[0]), self.bytes(&rest));
            if is_settled(slice) && bytes <= self.max_bytes {
                let growth = if bytes <= cheap { LAST_GROWTH } else { GROWTH };
                self.take_merges(&mut rest, self.max_bytes, growth, &mut due);
                continue;
            }
            // What crosses spells has only the slice for its home, and so has all of a small slice.
            let home = |at: usize| {
                let spell = spell_of(segments[at].time.first, self.slice);
                if bytes > cheap && spell.contains(segments[at].time.last) { spell } else { slice }
            };
            let family = |at: usize| {
                let home = home(at);
                (home.first, home.last, segments[at].stray && !is_settled(home))
            };
            let (mut left_over, due_before) = (Vec::new(), due.len());
            for mut family in grouped(rest.into_iter(), family) {
                let limit = if is_settled(home(family[0])) { self.max_bytes } else { cheap };
                self.take_merges(&mut family, limit, GROWTH, &mut due);
                left_over.extend(family);
            }
            // Corrections that came too late for their spells.
            if is_settled(slice) && due.len() == due_before {
                self.take_merges(&mut left_over, cheap, GROWTH, &mut due);
            }
        }
        due
    }

    /// Moves merges of at most `limit` bytes from `family` to `due`: each time, as many of the
    /// smallest as are worth merging. Those of like size are taken in order of time.
    fn take_merges(
        &self,
        family: &mut Vec<usize>,
        limit: u64,
        growth: (u64, u64),
        due: &mut Vec<Vec<usize>>,
    ) {
        let bytes = |at: usize| self.segments[at].bytes.max(self.max_bytes / TINY_SHARE).max(1);
        family.sort_by_key(|&at| (bytes(at).ilog2(), self.segments[at].time.first));
        loop {
            let (mut total, mut largest, mut count) = (0, 0, 0);
            for (taken, &at) in (1..=MAX_INPUTS).zip(&*family) {
                (total, largest) = (total + bytes(at), largest.max(bytes(at)));
                if total <= limit && total * growth.1 >= largest * growth.0 {
                    count = taken;
                }
            }
            if count == 0 {
                return;
            }
            due.push(family.drain(..count).collect());
        }
    }

    fn bytes(&self, positions: &[usize]) -> u64 {
        positions.iter().map(|&at| self.segments[at].bytes).sum()
    }
}

fn grouped<K: Ord>(
    positions: impl Iterator<Item = usize>,
    key: impl Fn(usize) -> K,
) -> impl Iterator<Item = Vec<usize>> {
    let mut groups: BTreeMap<K, Vec<usize>> = BTreeMap::new();
    positions.for_each(|at| groups.entry(key(at)).or_default().push(at));
    groups.into_values()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compaction::cuts::{Cut, cut};
    use crate::rowset::range_of;

    const SECOND: i64 = 1_000_000;
    /// So a merge of 1,000 is cheap, and 15 is tiny.
    const MAX_BYTES: u64 = 64_000;

    /// Segments of these sizes, each as long as `seconds`, one after another.
    fn in_a_row(sizes: &[u64], seconds: i64, front: i64) -> Situation {
        let segment = |(at, &bytes): (i64, _)| {
            let first = at * seconds * SECOND;
            let time = TimeRange { first, last: first + seconds * SECOND - 1 };
            Candidate { time, bytes, rows: bytes, ..Candidate::default() }
        };
        let segments = (0..).zip(sizes).map(segment).collect();
        let (slice, front) = (3600 * SECOND, front * SECOND);
        Situation { segments, slice, max_bytes: MAX_BYTES, front, now: front }
    }

    fn next(situation: &Situation) -> Vec<usize> {
        let mut next = situation.next_merge().unwrap_or_default();
        next.sort_unstable();
        next
    }

    #[test]
    fn a_packed_spell_is_written_when_its_late_rows_have_come_or_memory_is_short() {
        let minutes = |minutes: u64| Some(Duration::from_secs(60 * minutes));
        for (case, idle, replacements, front, patience, expected) in [
            ("corrections are still to come", 200, 0, 500, minutes(5), None),
            ("most have come", 300, 0, 600, minutes(5), Some(0)),
            ("history is still being loaded into it", 0, 0, 9_000, minutes(5), None),
            ("its source has stopped", 600, 0, 310, minutes(5), Some(0)),
            ("much of it has been corrected", 0, 40, 310, minutes(5), Some(0)),
            ("memory is short", 0, 0, 310, None, Some(0)),
        ] {
            let spell = |first: i64, idle: i64, replacements| PackedSpell {
                time: spell_of(first * SECOND, 3600 * SECOND),
                idle: idle * SECOND,
                rows: 1000,
                replacements,
            };
            let spells = [spell(300, 0, 0), spell(0, idle, replacements)];
            let chosen = spell_to_settle(&spells, front * SECOND, patience);
            assert_eq!(chosen.map(|it| it.first), expected, "{case}");
        }
    }

    #[test]
    fn what_is_merged_depends_on_its_size_and_on_whether_it_is_settled() {
        for (case, sizes, seconds, front, expected) in [
            ("two of a size", &[100, 100][..], 30, 60, 0..0),
            ("three small ones, at once", &[100, 100, 100], 30, 90, 0..3),
            ("but not into a large one", &[900, 100, 100, 100], 30, 120, 1..4),
            ("large ones wait", &[2000; 19], 30, 599, 0..0),
            ("until their spell is settled", &[2000; 20], 30, 600, 0..10),
            ("a spell too large for one segment", &[9000; 10], 30, 600, 0..7),
            ("spells wait for their slice", &[3000; 12], 300, 3899, 0..0),
            ("until it is settled", &[3000; 12], 300, 3900, 0..12),
            ("a slice too large for one segment", &[20_000; 12], 300, 9999, 0..0),
            ("a trickle crosses spells", &[20, 20, 20], 300, 900, 0..3),
            ("nothing crosses slices", &[20, 20, 20], 3600, 99_999, 0..0),
        ] {
            assert_eq!(next(&in_a_row(sizes, seconds, front)), Vec::from_iter(expected), "{case}");
        }
    }

    #[test]
    fn slivers_are_gathered_once_their_slice_is_over() {
        for (case, bytes, summaries, now, expected) in [
            ("an hour", 20_000, 1000, 3900, 0..12),
            ("a pause within it", 20_000, 1000, 3899, 0..0),
            ("too large for one file", 60_000, 1000, 3900, 8..12),
            ("too many summaries for one", 20_000, 150_000, 3900, 6..12),
        ] {
            let mut situation =
                Situation { now: now * SECOND, ..in_a_row(&[bytes; 12], 300, 9999) };
            situation
                .segments
                .iter_mut()
                .for_each(|it| (it.is_in_slivers, it.summaries) = (true, summaries));
            assert_eq!(
                (next(&situation), situation.backlog()),
                (Vec::from_iter(expected), 0),
                "{case}"
            );
        }
    }

    #[test]
    fn strays_keep_to_themselves_until_their_spell_takes_them_in() {
        let mut situation = in_a_row(&[300, 1, 300, 300, 5000], 30, 150);
        situation.segments[1].stray = true;
        assert_eq!(next(&situation), [0, 2, 3]);
        situation.front = 600 * SECOND;
        assert_eq!(next(&situation), [0, 1, 2, 3]);
    }

    #[test]
    fn strays_that_came_too_late_for_their_spells_are_gathered_by_the_slice() {
        let mut situation = in_a_row(&[20_000; 12], 300, 9999);
        let stray = |at: usize| Candidate { stray: true, bytes: 1, ..situation.segments[at] };
        let strays = [2, 5, 7].map(stray);
        situation.segments.extend(strays);
        assert_eq!(next(&situation), [12, 13, 14]);
    }

    #[test]
    fn the_most_wanted_foreign_segment_goes_first_and_otherwise_the_newest() {
        let mut situation = in_a_row(&[2000; 4], 30, 900);
        (situation.segments[0].foreign, situation.segments[2].foreign) = (true, true);
        assert_eq!(next(&situation), [2]);
        (situation.segments[0].demand, situation.segments[1].demand) = (1, 9);
        assert_eq!(next(&situation), [0]);
    }

    #[test]
    fn a_cheap_merge_goes_before_any_other() {
        let mut situation = in_a_row(&[&[2000; 10][..], &[100; 3]].concat(), 30, 600);
        situation.segments[0].foreign = true;
        assert_eq!(next(&situation), [10, 11, 12]);
    }

    #[test]
    fn sorting_gives_way_to_a_backlog_of_merges() {
        let mut situation = in_a_row(&[2000; 20], 10, 600);
        situation.segments[0].foreign = true;
        assert_eq!(next(&situation), Vec::from_iter(0..20));
    }

    #[test]
    fn only_what_merging_would_remove_is_a_backlog() {
        for (sizes, front, expected) in [
            (&[100, 100][..], 60, 0),
            (&[50_000; 50], 9999, 0),
            (&[2000; 50], 599, 0),
            (&[2000; 50], 1500, 36),
            (&[300; 9], 270, 6),
        ] {
            assert_eq!(in_a_row(sizes, 30, front).backlog(), expected, "{sizes:?}");
        }
    }

    #[test]
    fn a_flood_of_corrections_is_a_backlog() {
        let mut situation = in_a_row(&[1000], 30, 0);
        situation.segments[0].replacements = MAX_REPLACEMENTS + 70 * REPLACEMENTS_PER_SEGMENT;
        assert_eq!(situation.backlog(), 70);
    }

    /// How often a row is written, and the most segments that there are, over a day of flushes every
    /// 30 s. One row in 10,000 is up to five minutes late.
    fn a_day(rows_a_second: usize) -> (f64, usize) {
        let mut situation = Situation { max_bytes: 64 << 20, ..in_a_row(&[], 0, 0) };
        let (mut written, mut most) = (0, 0);
        for now in (17..86_400).step_by(30) {
            let late = (now - 300..now - 30).step_by(10).map(|at| (at, rows_a_second / 1000 + 1));
            let all = late.chain((now - 30..now).map(|at| (at, rows_a_second)));
            let instants: Vec<_> = all.map(|(second, rows)| (second * SECOND, rows)).collect();
            for Cut { time, rows, stray } in cut(&instants, situation.slice, usize::MAX) {
                let (bytes, rows) = (rows as u64, rows as u64);
                situation.segments.push(Candidate {
                    time,
                    stray,
                    bytes,
                    rows,
                    ..Default::default()
                });
                written += rows;
            }
            situation.front = now * SECOND;
            most = most.max(situation.segments.len());
            while let Some(mut inputs) = situation.next_merge() {
                let bytes = situation.bytes(&inputs);
                inputs.sort_unstable();
                let inputs: Vec<_> =
                    inputs.iter().rev().map(|&at| situation.segments.remove(at)).collect();
                let time = range_of(inputs.iter().flat_map(|it| [it.time.first, it.time.last]));
                let stray = inputs.iter().all(|input| input.stray);
                situation.segments.push(Candidate { time, stray, bytes, rows: bytes, ..inputs[0] });
                written += bytes;
            }
        }
        (written as f64 / (86_400 * rows_a_second) as f64, most)
    }

    #[test]
    fn over_a_day_rows_are_written_seldom_and_segments_stay_few() {
        for (rows_a_second, writings, segments) in
            [(200_000, 2.01, 330), (75_000, 2.01, 330), (10_000, 4.0, 70), (100, 8.0, 70)]
        {
            let found = a_day(rows_a_second);
            println!("{rows_a_second} rows a second: {found:?}");
            assert!(found.0 <= writings && found.1 <= segments, "{rows_a_second}: {found:?}");
        }
    }

    #[test]
    fn a_few_corrections_rewrite_nothing() {
        for (rows, replacements, expired_rows, rewritten) in [
            (1000, 3, 9, false),
            (1000, 40, 0, true),
            (1000, 0, 200, true),
            (1 << 30, MAX_REPLACEMENTS, 0, false),
            (1 << 30, MAX_REPLACEMENTS + 1, 0, true),
        ] {
            let mut situation = in_a_row(&[1000], 30, 0);
            situation.segments[0] =
                Candidate { rows, replacements, expired_rows, ..situation.segments[0] };
            assert_eq!(situation.next_merge().is_some(), rewritten);
        }
    }
}
