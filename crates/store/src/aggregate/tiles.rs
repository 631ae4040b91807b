//! Cutting a window into tiles, most of which the same window will have again a little later.
//!
//! Tiles lie on a ladder of grids. The coarsest is chosen by the window's length, and finer ones
//! lead up to it at each end:
//!
//! ```text
//! .:::|-|-|---------|---------|---------|---------|-|-|-|::.
//! ```
//!
//! So a window has a few dozen tiles however long it is, and what is left over at each end is
//! shorter than the finest.

use std::ops::RangeInclusive;

use trefoil_model::{Grid, TimeRange};

use super::partial::intervals;
use crate::rowset::range_of;

pub const SECOND: i64 = 1_000_000;
pub const SECONDS: Grid = Grid { width: SECOND, origin: 0 };
/// Rows that are on time keep coming for so long after their second has ended.
const ON_TIME: i64 = SECOND + SECOND / 5;
/// The lengths of tiles, in seconds. Each divides the next.
const LADDER: [i64; 8] = [1, 10, 60, 300, 1_800, 3_600, 21_600, 86_400];
/// The same for a table that has a cell for every few series. Its tiles cost more to keep and to merge than their rows do to read.
const LADDER_OF_SMALL_GROUPS: [i64; 7] = [30, 60, 300, 1_800, 3_600, 21_600, 86_400];
/// Such a table has at least so many groups, of fewer than so many series.
const MANY_GROUPS: usize = 16;
const SMALL_GROUP: usize = 4;
/// The lengths in buckets, where a tile may not cut one.
const LADDER_OF_BUCKETS: [i64; 3] = [1, 6, 36];
/// How many origins the ladders of different aggregates are spread over: the shortest tiles in an hour.
pub const PHASES: u64 = 360;
/// Tiles of one second are for so many series at least, and so many in a group, that are asked for so often.
const OFTEN: i64 = 3 * SECOND;
const CROWD: usize = 512;
const CROWDED_GROUP: usize = 8;
/// A tile that is [in step](in_step) with the refreshes has about the length of the finest that others have.
const IN_STEP: RangeInclusive<i64> = 5 * SECOND..=15 * SECOND;
/// The coarsest tile is at most this share of its window. As the window leaves one, the rest of it
/// has to be worked out again in finer tiles.
const COARSEST_SHARE: u64 = 9;
/// Rows keep coming for a while after their time, and each that falls in a tile has all of it worked
/// out again. So smaller tiles stand in for one until it is half its length old, or this old.
const SETTLING: i64 = 300 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tile {
    pub time: TimeRange,
    /// Whether it is on the ladder, and so worth keeping.
    pub lasts: bool,
}

/// Whether a second of so many series in so many groups is likely to be worth a tile, if the
/// aggregate was last asked for so long ago.
pub fn is_crowded(series: usize, groups: usize, idle: Option<i64>) -> bool {
    series >= CROWD && has_large_groups(series, groups) && idle.is_some_and(|idle| idle <= OFTEN)
}

/// Whether a few seconds of so many series cost more to read than their cells in so many groups do to keep.
pub fn has_large_groups(series: usize, groups: usize) -> bool {
    series >= CROWDED_GROUP * groups
}

/// Whether so many series make so many groups that a table of them should have few tiles.
pub fn has_small_groups(series: usize, groups: usize) -> bool {
    groups >= MANY_GROUPS && series < SMALL_GROUP * groups
}

/// Tiles within `wanted` that cover `held`, which is the part of it that can have rows. None that
/// lasts reaches beyond `now`, where rows keep coming.
pub fn cover(
    (is_crowded, origin): (bool, i64),
    wanted: TimeRange,
    held: TimeRange,
    now: i64,
) -> Vec<Tile> {
    let ladder = LADDER.map(|seconds| seconds * SECOND);
    cover_by((&ladder[usize::from(!is_crowded)..], origin), wanted, held, now)
}

/// The same for a table that [has small groups](has_small_groups).
pub fn cover_coarsely(origin: i64, wanted: TimeRange, held: TimeRange, now: i64) -> Vec<Tile> {
    cover_by((&LADDER_OF_SMALL_GROUPS.map(|seconds| seconds * SECOND), origin), wanted, held, now)
}

/// The same, with tiles that cut no bucket of a grid.
pub fn cover_buckets(grid: Grid, wanted: TimeRange, held: TimeRange, now: i64) -> Vec<Tile> {
    let ladder = LADDER_OF_BUCKETS.map(|buckets| grid.width.saturating_mul(buckets));
    cover_by((&ladder, grid.origin), wanted, held, now)
}

/// Whether a window is long enough for tiles of some width.
fn suits(width: i64, wanted: TimeRange, now: i64) -> bool {
    let length = wanted.last.min(now).saturating_sub(wanted.first).max(0) as u64;
    (width as u64).saturating_mul(COARSEST_SHARE) <= length
}

fn cover_by(
    (ladder, origin): (&[i64], i64),
    wanted: TimeRange,
    held: TimeRange,
    now: i64,
) -> Vec<Tile> {
    let ladder = &ladder[..ladder.iter().take_while(|&&it| suits(it, wanted, now)).count().max(1)];
    let grid = |width: i64| Grid { width, origin };
    let coarsest = grid(ladder[ladder.len() - 1]);

    // Where the rows end before the window does, whole tiles cost no more than small ones.
    let (first, last) = (coarsest.bucket(held.first).first, coarsest.bucket(held.last).last);
    let time = wanted.intersect(TimeRange { first, last: last.min(now.max(held.last)) });
    let lasting = time.last.min(now);

    let is_ripe = |time: &TimeRange| {
        let length = time.last - time.first + 1;
        let wait = if length == ladder[0] { 0 } else { SETTLING.min(length / 2) };
        time.last <= lasting.min(now.saturating_sub(wait))
    };

    let (mut tiles, mut first) = (Vec::with_capacity(48), time.first);
    loop {
        let buckets = ladder.iter().map(|&width| grid(width).bucket(first));
        let whole = buckets.take_while(|time| time.first == first && is_ripe(time)).last();
        let rest = || {
            let finest = grid(ladder[0]).bucket(first).last;
            TimeRange { first, last: if finest < lasting { finest } else { time.last } }
        };
        let tile = Tile { time: whole.unwrap_or_else(rest), lasts: whole.is_some() };
        tiles.push(tile);
        if tile.time.last == time.last {
            return tiles;
        }
        first = tile.time.last + 1;
    }
}

/// The last time whose second has had most of its rows by `now`.
pub fn last_settled(now: i64) -> i64 {
    SECONDS.bucket(now.saturating_sub(ON_TIME)).first.saturating_sub(1)
}

/// The same tiles, but that those which last end with the last second that has settled. So the next refresh reads none
/// of those again.
pub fn up_to_settled(mut tiles: Vec<Tile>, now: i64) -> Vec<Tile> {
    let settled = last_settled(now);
    let count =
        tiles.iter().rposition(|it| it.lasts && it.time.last <= settled).map_or(0, |at| at + 1);
    let mut rest = span(tiles.drain(count..));
    let start = SECONDS.whole_buckets(TimeRange { last: rest.last.min(settled), ..rest });
    if !start.is_empty() && start.first == rest.first {
        tiles.push(Tile { time: start, lasts: true });
        rest.first = start.last + 1;
    }
    tiles.extend((!rest.is_empty()).then_some(Tile { time: rest, lasts: false }));
    tiles
}

/// The same time as some tiles, in which the last fine ones are cut where earlier refreshes ended, as the times of
/// their `cached` tiles show.
///
/// A refresh seldom ends on the grid. It would then complete the tile that the last one began, and begin another. Now it
/// adds one tile, and merges none. Those are still cut where a longer tile of the window, which is `wanted` at `now`, will be.
pub fn in_step(
    mut tiles: Vec<Tile>,
    cached: impl Iterator<Item = TimeRange>,
    (origin, wanted, now): (i64, TimeRange, i64),
) -> Vec<Tile> {
    let length = |time: TimeRange| time.last.saturating_sub(time.first).saturating_add(1);
    let end = tiles.iter().rposition(|it| it.lasts).map_or(0, |at| at + 1);
    let is_fine = |it: &&Tile| length(it.time) <= LADDER[1] * SECOND;
    let start = end - tiles[..end].iter().rev().take_while(is_fine).count();
    let fine = Vec::from_iter(tiles.splice(start..end, []));
    let (all, mut own) = (span(fine.iter().copied()), Vec::with_capacity(fine.len() + 4));
    let longer = Some(Grid { width: LADDER[2] * SECOND, origin });
    let longer = longer.filter(|it| suits(it.width, wanted, now));
    let fill = |gap: TimeRange, own: &mut Vec<Tile>| match length(gap) {
        _ if gap.is_empty() => {}
        // The window's start has entered a tile, the rest of which will be of no use again.
        long if long <= *IN_STEP.end() && start == 0 && own.is_empty() && gap.last < all.last => {
            own.push(Tile { time: gap, lasts: false });
        }
        long if long <= *IN_STEP.end() && fine[0].lasts | !own.is_empty() => {
            own.extend(intervals(gap, longer).map(|time| Tile { time, lasts: true }));
        }
        _ => {
            // Only the first of them all may fail to last, since a core must have a slab of each tile within it.
            let cut = |it: &Tile| Tile {
                time: it.time.intersect(gap),
                lasts: it.lasts || gap.first > all.first,
            };
            let cut = fine.iter().map(cut);
            own.extend(cut.filter(|it| !it.time.is_empty()));
        }
    };
    let mut next = all.first;
    for time in cached.filter(|&time| !all.is_empty() && time.intersect(all) == time) {
        let meets_longer = |grid: Grid| {
            time.first == grid.bucket(time.last).first || time.last == grid.bucket(time.first).last
        };
        let is_short = length(time) < *IN_STEP.start();
        let is_within = longer.is_none_or(|it| time.last <= it.bucket(time.first).last);
        if is_within
            && (IN_STEP.contains(&length(time)) || is_short && longer.is_some_and(meets_longer))
        {
            fill(TimeRange { first: next, last: time.first - 1 }, &mut own);
            own.push(Tile { time, lasts: true });
            next = time.last + 1;
        }
    }
    fill(TimeRange { first: next, ..all }, &mut own);
    tiles.splice(start..start, own);
    tiles
}

/// All the time of some tiles.
pub fn span(tiles: impl Iterator<Item = Tile>) -> TimeRange {
    range_of(tiles.flat_map(|tile| [tile.time.first, tile.time.last]))
}

/// Appends the parts of `time` that lie outside `covered`, which are within it and in order. Gaps
/// that meet become one.
pub fn add_gaps(
    time: TimeRange,
    covered: impl Iterator<Item = TimeRange>,
    gaps: &mut Vec<TimeRange>,
) {
    let mut add = |gap: TimeRange| match gaps.last_mut() {
        _ if gap.is_empty() => {}
        Some(before) if before.last + 1 == gap.first => before.last = gap.last,
        _ => gaps.push(gap),
    };
    let mut first = time.first;
    for range in covered {
        add(TimeRange { first, last: range.first - 1 });
        first = range.last + 1;
    }
    add(TimeRange { first, ..time });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(first: i64, end: i64) -> TimeRange {
        TimeRange { first: first * SECOND, last: end * SECOND - 1 }
    }

    /// Each tile's length in seconds, negative unless it lasts.
    fn lengths(wanted: TimeRange, held: TimeRange, now: i64) -> Vec<i64> {
        let tiles = cover((false, 0), wanted, held, now * SECOND - 1);
        assert!(tiles.windows(2).all(|pair| pair[0].time.last + 1 == pair[1].time.first));
        let length = |tile: &Tile| (tile.time.last + 1 - tile.time.first) / SECOND;
        tiles.iter().map(|tile| if tile.lasts { length(tile) } else { -length(tile) }).collect()
    }

    #[test]
    fn fine_tiles_lead_up_to_coarse_ones_at_each_end() {
        let window = seconds(163, 3_075);
        let expected = [&[-7, 10, 60, 60][..], &[300; 8], &[60; 5], &[10; 7], &[-5]].concat();
        assert_eq!(lengths(window, window, 3_075), expected);
    }

    #[test]
    fn only_what_has_settled_lasts_and_that_to_the_second() {
        let last = |end| {
            let window = seconds(0, end);
            let tiles = up_to_settled(cover((false, 0), window, window, window.last), window.last);
            assert_eq!(span(tiles.iter().copied()), window);
            tiles.iter().rfind(|tile| tile.lasts).unwrap().time
        };
        assert_eq!([last(47), last(41)], [seconds(40, 45), seconds(30, 39)]);
    }

    /// The tiles of some refreshes in turn, each given those that the one before has left.
    fn refreshes(length: i64, ends: impl Iterator<Item = i64>) -> Vec<Vec<Tile>> {
        let mut all = vec![Vec::<Tile>::new()];
        for end in ends {
            let window = TimeRange { first: (end - length) * SECOND + 1, last: end * SECOND };
            let tiles = up_to_settled(cover((false, 0), window, window, window.last), window.last);
            let cached = all[all.len() - 1].iter().filter(|it| it.lasts).map(|it| it.time);
            let tiles = in_step(tiles, cached, (0, window, window.last));
            assert!(tiles.iter().all(|it| !it.time.is_empty()) && tiles.len() < 70);
            assert!(tiles.is_sorted_by(|a, b| a.time.last + 1 == b.time.first));
            assert_eq!(span(tiles.iter().copied()), window);
            all.push(tiles);
        }
        all.split_off(1)
    }

    #[test]
    fn a_refresh_adds_to_the_fine_tiles_of_the_last_and_replaces_none() {
        for (length, period) in [(300, 10), (300, 7), (3_600, 10), (3_600, 13)] {
            let all = refreshes(length, (0..90).map(|it| 9_007 + it * period));
            for [before, after] in all[1..].array_windows() {
                let last = before.iter().rfind(|it| it.lasts).unwrap();
                assert!(after.contains(last), "{length} {period} {before:?} {after:?}");
                let new = after.iter().filter(|it| it.lasts && it.time.first > last.time.last);
                assert!(new.count() <= 1 + usize::from(length > 300));
            }
        }
    }

    #[test]
    fn tiles_stay_few_and_cover_the_window_at_any_pace() {
        for length in [1, 9, 25, 300, 700, 3_600] {
            for period in [0, 1, 2, 4, 16, 45, 400] {
                refreshes(length, (0..200).map(|it| 9_007 + it * period));
            }
        }
    }

    #[test]
    fn rows_that_ended_long_ago_get_only_coarse_tiles() {
        assert_eq!(lengths(seconds(0, 3_600), seconds(7, 895), 9_999), [300; 3]);
    }

    #[test]
    fn a_long_tile_waits_for_late_rows() {
        let (all, held) = (TimeRange::default(), seconds(0, 1_800));
        assert_eq!(lengths(all, held, 2_090)[..7], [300, 300, 300, 300, 300, 300, 60]);
        assert_eq!(lengths(all, held, 2_100)[..2], [1_800, 60]);
    }

    #[test]
    fn nothing_from_the_present_on_is_kept() {
        assert_eq!(lengths(seconds(0, 999), seconds(0, 900), 25), [10, 10, -880]);
        assert_eq!(lengths(seconds(50, 60), seconds(50, 60), 25), [-10]);
    }

    #[test]
    fn gaps_that_meet_are_one() {
        let mut gaps = Vec::new();
        add_gaps(seconds(0, 10), [seconds(0, 2), seconds(4, 6)].into_iter(), &mut gaps);
        add_gaps(seconds(10, 20), [seconds(15, 20)].into_iter(), &mut gaps);
        assert_eq!(gaps, [seconds(2, 4), seconds(6, 15)]);
    }
}
