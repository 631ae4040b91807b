//! Rollups: the summaries of some segments, added up over longer periods, in a file of their own.
//!
//! A busy partition has a segment for each five minutes, so no segment can summarise more. A rollup
//! is like a segment that has no rows, and they come in [levels](LEVELS), each made from those below:
//!
//! ```text
//! a day, whole       |-----------------------------------------------|
//! a day, by hours    |-----------|-----------|-----------|-----------|
//! an hour, by 10 min |-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|
//! segments           |||||||||||||||||||||||||||||||||||||||||||||||||  and later ones: |||
//! ```
//!
//! A layout that begins with the time is seldom asked about single series over hours, so its hour is one
//! period. Cohorts are few, so every rollup has them by shorter periods too.
//!
//! A rollup names its segments, and is of their rows as they were written. Segments never change, so
//! it is never wrong: later corrections are their replacements, and later rows are in other segments. It
//! goes when one of its own is merged, and is made again. Of two rollups that share a segment, the
//! higher has all the segments of the lower.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use trefoil_model::TimeRange;

use super::policy::{is_settled, slice_of};
use crate::rowset::range_of;
use crate::segment::{Periods, Segment};
use crate::version::Version;

const MINUTE: i64 = 60_000_000;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// The time that one rollup is for, the length of its series' periods, and those of its cohorts'.
type Level = (i64, i64, &'static [i64]);
const LEVELS: [Level; 3] = [
    (HOUR, 10 * MINUTE, &[MINUTE, 10 * MINUTE]),
    (DAY, HOUR, &[10 * MINUTE, HOUR]),
    (DAY, DAY, &[DAY]),
];
const LEVELS_BY_TIME: [Level; 3] =
    [(HOUR, HOUR, &[MINUTE, 10 * MINUTE, HOUR]), LEVELS[1], LEVELS[2]];
/// A rollup must have so many times fewer summaries than what it is made from. If it stands for so many
/// files it saves their requests too, and half that gain will do.
const GAIN: u64 = 3;

#[derive(Clone)]
pub struct Rollup {
    pub data: Arc<Segment>,
    pub level: usize,
    /// The numbers of its segments, ascending. There is at least one.
    pub segments: Arc<[u64]>,
}

impl Rollup {
    pub fn has(&self, segment: u64) -> bool {
        self.segments.binary_search(&segment).is_ok()
    }
}

/// What the choice knows of a segment or a rollup that is not part of any other.
#[derive(Clone, Copy)]
struct Top {
    /// None for a segment.
    level: Option<usize>,
    time: TimeRange,
    periods: Periods,
    ranks: u64,
}

/// A rollup that is worth making.
pub struct Plan {
    pub level: usize,
    pub periods: Periods,
    /// The lengths of the periods that its cohorts may have.
    pub cohort_periods: &'static [i64],
    pub sources: Vec<Arc<Segment>>,
    pub segments: Arc<[u64]>,
}

/// The next rollup to make, now that rows have moved on to `front`. It must stand for `least`
/// summaries or more.
pub fn next(version: &Version, front: i64, least: u64) -> Option<Plan> {
    let (mut files, mut taken) = (Vec::new(), HashSet::default());
    for Rollup { data, level, segments } in version.rollups.iter() {
        if !taken.contains(&segments[0]) {
            taken.extend(segments.iter().copied());
            files.push((data, Some(*level), &segments[..]));
        }
    }
    let bare = version.segments.iter().filter(|it| !taken.contains(&it.data.file.number));
    files.extend(bare.map(|it| (&it.data, None, std::slice::from_ref(&it.data.file.number))));

    let top = |&(file, level, _): &(&Arc<Segment>, _, _)| {
        let index = &file.index;
        Top {
            level,
            time: index.time,
            periods: index.series.periods,
            ranks: index.series.ranks.into(),
        }
    };
    let begins_with_time = version.order.first() == Some(&version.table.time);
    let levels = if begins_with_time { LEVELS_BY_TIME } else { LEVELS };
    let tops: Vec<Top> = files.iter().map(top).collect();
    let (level, periods, chosen) = choose(&tops, levels, front, least)?;
    let mut segments: Vec<u64> = chosen.iter().flat_map(|&at| files[at].2).copied().collect();
    segments.sort_unstable();
    let sources = chosen.iter().map(|&at| Arc::clone(files[at].0)).collect();
    Some(Plan {
        level,
        periods,
        cohort_periods: levels[level].2,
        sources,
        segments: segments.into(),
    })
}

/// A level, its periods, and the positions of its sources. The lowest level goes first, and in it
/// the latest time. Every choice leaves fewer summaries on top, so choosing comes to an end.
fn choose(
    tops: &[Top],
    levels: [Level; 3],
    front: i64,
    least: u64,
) -> Option<(usize, Periods, Vec<usize>)> {
    levels.into_iter().enumerate().find_map(|(level, (span, length, _))| {
        let mut families: BTreeMap<i64, Vec<usize>> = BTreeMap::new();
        for (at, top) in tops.iter().enumerate() {
            let span = slice_of(top.time.first, span);
            if top.level < Some(level)
                && is_settled(span, front)
                && top.periods.nest_in(length, top.time)
            {
                families.entry(span.first).or_default().push(at);
            }
        }
        families.into_values().rev().find_map(|family| {
            let members = || family.iter().map(|&at| tops[at]);
            let time = range_of(members().flat_map(|top| [top.time.first, top.time.last]));
            let periods = Periods::on_grid(time, length)?;
            let before: u64 = members().map(|top| top.ranks * top.periods.len() as u64).sum();
            let after = members().map(|top| top.ranks).max()? * periods.len() as u64;
            let enough =
                if family.len() as u64 >= GAIN { (GAIN * after).div_ceil(2) } else { GAIN * after };
            (before >= least.max(enough)).then_some((level, periods, family))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many files of 100 series one after another, each so long, with periods so long.
    fn in_a_row(level: Option<usize>, count: i64, span: i64, length: i64) -> Vec<Top> {
        let top = |at: i64| {
            let time = TimeRange { first: at * span, last: (at + 1) * span - 1 };
            Top { level, time, periods: Periods::on_grid(time, length).unwrap(), ranks: 100 }
        };
        (0..count).map(top).collect()
    }

    #[test]
    fn what_has_settled_is_rolled_up_a_level_at_a_time() {
        let (spells, at_rest) = (in_a_row(None, 30, 5 * MINUTE, MINUTE), i64::MAX);
        let hours = in_a_row(Some(0), 24, HOUR, 10 * MINUTE);
        let seldom = in_a_row(None, 24, HOUR, HOUR);
        for (case, tops, front, least, expected) in [
            ("late rows may yet come", &spells, HOUR, 0, None),
            ("an hour", &spells, 2 * HOUR, 0, Some((0, 6, 0..12))),
            (
                "an hour of five-minute summaries",
                &in_a_row(None, 12, 5 * MINUTE, 5 * MINUTE),
                at_rest,
                0,
                Some((0, 6, 0..12)),
            ),
            ("the latest first", &spells, at_rest, 0, Some((0, 3, 24..30))),
            ("an hour that is too small", &spells, at_rest, 7_000, Some((1, 3, 0..30))),
            ("a day that is too small", &spells, at_rest, 20_000, None),
            ("a day that goes on", &hours, DAY, 0, None),
            ("a day", &hours, at_rest, 0, Some((1, 24, 0..24))),
            ("and then whole", &in_a_row(Some(1), 1, DAY, HOUR), at_rest, 0, Some((2, 1, 0..1))),
            ("and no more", &in_a_row(Some(2), 1, DAY, DAY), at_rest, 0, None),
            ("hours gain nothing by hours", &seldom, at_rest, 0, Some((2, 1, 0..24))),
            (
                "periods across days",
                &in_a_row(None, 9, 7 * HOUR, 7 * HOUR),
                at_rest,
                0,
                Some((2, 1, 0..3)),
            ),
        ] {
            let found =
                choose(tops, LEVELS, front, least).map(|(at, periods, of)| (at, periods.len(), of));
            assert_eq!(found, expected.map(|(at, len, of)| (at, len, of.collect())), "{case}");
        }
    }
}
