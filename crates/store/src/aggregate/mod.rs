//! Grouped aggregates, answered inside the replica.
//!
//! Tags are constant within a series, so a filter and a grouping are resolved once, to a
//! [group](groups) for each series. A row then costs two lookups, which find its *cell* in a
//! [sheet](sheet) of intervals of time by groups. No tag is ever made into a column.
//!
//! Sums are exact, so rows can be added in any order and in any portions, and still give the bits of
//! a plain scan. The shortcuts all rest on that:
//!
//! - A segment has a summary of each series in each minute, which [stands in](summaries) for its
//!   rows wherever the whole minute falls in one cell. Rollups do [the same](sources) for hours and days.
//! - A question that does not tell the series of a [cohort](crate::series::Grain) apart takes one
//!   summary for them all, from a segment or from the buffer.
//! - A window is cut into [tiles](tiles) on a fixed grid, and each tile's cells are
//!   [cached](cache). When the window has moved on, only its edges are new, and those tiles that a
//!   write has [touched](crate::changes) since.
//! - The rows that an edge is about to pass are kept as an [excerpt](excerpt), if they are few.
//! - A question about the last row of each group, or about which groups there are, is asked of the
//!   most recent times first, and ends when every group has been found.

mod cache;
mod excerpt;
mod groups;
mod names;
mod packed;
mod sheet;
mod sources;
mod summaries;
mod sweep;
mod tiles;
mod totals;
mod wholes;

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use trefoil_model::{Filter, Grid, Grouping, Measure, Result, Stamp, TimeRange};

use crate::View;
use crate::rowset::range_of;
use crate::scan::Sieve;
use crate::series::{Grain, Selection};
use crate::version::Version;
pub use cache::Cache;
use cache::{Key, Slab, Slabs};
use excerpt::{Excerpt, Label};
use groups::Groups;
use sheet::{Kind, Part, Sheet};
use sweep::{Shortcuts, Sweep};
use tiles::{SECOND, Tile};
pub use totals::Totals;
pub use wholes::Whole;

/// The most cells that one replica works on at once.
const MAX_CELLS: u64 = 1 << 18;
/// The time that each round of a search backwards takes in. If those do not find every group, some
/// series has fallen silent or reports seldom, and tiles are better than searching on every refresh.
const ROUNDS: [i64; 4] = [SECOND, 3 * SECOND, 16 * SECOND, 160 * SECOND];

/// One replica's share of a grouped aggregate, as work to be done in steps.
pub struct Aggregation {
    question: Question,
    sweep: Sweep,
    strategy: Strategy,
    /// By a search that was given up.
    blocks_wasted: u64,
}

struct Question {
    version: Arc<Version>,
    stamp: Stamp,
    filter: Filter,
    grouping: Grouping,
    parts: Vec<Part>,
    cache: Option<Cache>,
}

enum Strategy {
    /// The sweep covers all that is wanted.
    Whole,
    /// The sweep has covered the times after `earlier`, in so many rounds.
    Backwards { earlier: TimeRange, rounds: usize },
    /// The sweep covers those of the tiles that were not among the slabs `found` in the cache.
    Tiled {
        key: Key,
        found: Option<Arc<Slabs>>,
        tiles: Vec<(Tile, Option<Arc<Slab>>)>,
        edges: (Vec<Label>, Vec<Arc<Excerpt>>),
    },
}

impl View {
    /// Plans an aggregate of the rows that were live at `stamp` and pass `filter`. Without a
    /// `cache` it takes no shortcut, and reads every one of those rows.
    ///
    /// Gives nothing if that would take too many cells, and so had better be done by a scan.
    /// Refuses a stamp below the horizon.
    pub fn aggregate(
        &self,
        stamp: Stamp,
        filter: &Filter,
        grouping: &Grouping,
        cache: Option<&Cache>,
    ) -> Result<Option<Aggregation>> {
        self.0.check_readable(stamp)?;
        let question = Question {
            version: self.0.awake()?,
            stamp,
            filter: filter.clone(),
            grouping: grouping.clone(),
            parts: Part::all_for(&self.0.table, grouping)?,
            cache: cache.cloned(),
        };
        question.version.check_tests(stamp, filter)?;
        let only_last = grouping
            .measures
            .iter()
            .all(|measure| matches!(measure, Measure::Last(_) | Measure::LastTime(_)));
        let planned = question.plan(cache.is_some() && only_last && grouping.grid.is_none());
        Ok(planned.map(|(sweep, strategy)| {
            let mut aggregation = Aggregation { question, sweep, strategy, blocks_wasted: 0 };
            aggregation.search_further();
            aggregation
        }))
    }
}

impl Question {
    /// No write of the replica is stamped between the two, so the answer is the same at either.
    fn effective_stamp(&self) -> Stamp {
        self.stamp.min(self.version.applied.stamp)
    }

    fn shortcuts(&self) -> Shortcuts {
        let summaries = self.cache.is_some() && self.parts.iter().all(|it| it.kind != Kind::Last);
        let keeps = |grain: Grain| {
            let mut tags = self.filter.tag_columns().chain(self.grouping.tags.iter().copied());
            summaries && tags.all(|tag| grain.keeps(&self.version.table, tag))
        };
        Shortcuts {
            summaries,
            stems: self.parts.is_empty() && keeps(Grain::Stem),
            cohorts: keeps(Grain::Cohort),
        }
    }

    fn plan(&self, searches: bool) -> Option<(Sweep, Strategy)> {
        let Self { version, stamp, filter, grouping, parts, cache } = self;
        let now = version.time_of(*stamp);
        // Most replicas that are asked about one value of a tag do not have it.
        let most = Selection::most_matching(&version.dictionary, filter);
        // The slabs are taken before the series are, so that they hold no series unknown to us.
        let cached = cache.as_ref().filter(|_| !searches && most > 0).map(|cache| {
            let key = Key::new(version, filter, grouping, parts, tiles::rungs(filter.time, now));
            (cache.get(&key), key, cache)
        });
        let resolve = || {
            let series = match most {
                0 => Some(Selection::of(0, Vec::new())),
                _ => Selection::matching(&version.dictionary, filter),
            };
            let groups = Groups::new(version, series.as_ref(), &grouping.tags);
            (series, Arc::new(groups))
        };
        let (series, groups) = match cache {
            Some(cache) => cache.resolved(version, (filter, grouping), most, resolve),
            None => resolve(),
        };
        let sieve = Sieve { stamp: *stamp, time: filter.time, series, ..Sieve::ALL };
        let series = sieve.series.as_ref().map_or(groups.series_bound, Selection::len);
        let is_crowded = tiles::is_crowded(series, groups.len());
        let mut sweep = Sweep::new(version, sieve, groups, parts.clone(), self.shortcuts());
        let time = (sweep.groups() > 0).then(|| filter.time.intersect(times_held(version)));
        let (Some(time), grid) = (time.filter(|time| !time.is_empty()), grouping.grid) else {
            return Some((sweep, Strategy::Whole));
        };

        let most_intervals = MAX_CELLS / sweep.groups() as u64;
        if buckets_in(time, grid) > most_intervals {
            return None;
        }
        if let Some((found, key, cache)) = cached
            && let tiles = tiles::cover(filter.time, time, now, is_crowded)
            && buckets_in(tiles::span(tiles.iter().copied()), grid)
                .saturating_add(tiles.len() as u64)
                <= most_intervals
        {
            let valid = |slabs: &Arc<Slabs>| {
                slabs.valid_at(self.effective_stamp(), version, sweep.series())
            };
            let valid = found.as_ref().map(valid).unwrap_or_default();
            let edges = tiles.iter().filter(|tile| !tile.lasts).map(|tile| tile.time);
            let edges = sweep.excerpts_for(edges, &valid.excerpts, cache);
            let tiles = plan_tiles(&mut sweep, grid, tiles, &valid.slabs, &edges.1);
            return Some((sweep, Strategy::Tiled { key, found, tiles, edges }));
        }
        sweep.add_intervals(intervals(time, grid));
        if searches {
            return Some((sweep, Strategy::Backwards { earlier: time, rounds: 0 }));
        }
        sweep.cover(&[time]);
        Some((sweep, Strategy::Whole))
    }
}

/// Takes from `slabs` what they hold of each tile, and has `sweep` cover the rest.
fn plan_tiles(
    sweep: &mut Sweep,
    grid: Option<Grid>,
    tiles: Vec<Tile>,
    slabs: &[Arc<Slab>],
    excerpts: &[Arc<Excerpt>],
) -> Vec<(Tile, Option<Arc<Slab>>)> {
    let mut gaps = Vec::new();
    let plan = |tile: Tile| {
        let from = &slabs[slabs.partition_point(|slab| slab.time.first < tile.time.first)..];
        let within = &from[..from.partition_point(|slab| slab.time.last <= tile.time.last)];
        if let [slab] = within
            && slab.time == tile.time
        {
            return (tile, Some(Arc::clone(slab)));
        }
        sweep.add_intervals(intervals(tile.time, grid));
        within.iter().for_each(|slab| sweep.add_slab(slab, grid));
        tiles::add_gaps(tile.time, within.iter().map(|slab| slab.time), &mut gaps);
        (tile, None)
    };
    let tiles = tiles.into_iter().map(plan).collect();
    sweep.cover_from(&gaps, excerpts);
    tiles
}

impl Aggregation {
    /// The blocks that it has yet to read, as far as is known.
    pub fn blocks(&self) -> u64 {
        self.sweep.blocks_left()
    }

    /// About the memory that its cells take.
    pub fn bytes(&self) -> usize {
        self.sweep.sheet().bytes()
    }

    /// The blocks that it has read.
    pub fn blocks_read(&self) -> u64 {
        self.blocks_wasted + self.sweep.blocks_read()
    }

    /// A number that it shares with those that would add the same tiles to the cache, if it adds any.
    /// They do well to go one at a time, each [reconsidering](Self::reconsider) after the last.
    pub fn kin(&self) -> Option<u64> {
        let Strategy::Tiled { key, tiles, .. } = &self.strategy else { return None };
        let adds = tiles.iter().any(|(tile, cached)| tile.lasts && cached.is_none());
        adds.then(|| FixedState::default().hash_one(key))
    }

    /// Plans again if the cache has changed meanwhile. For one that has taken no step.
    pub fn reconsider(&mut self) {
        if let (Strategy::Tiled { key, found, .. }, Some(cache)) =
            (&self.strategy, &self.question.cache)
            && cache.get(key).as_ref().map(Arc::as_ptr) != found.as_ref().map(Arc::as_ptr)
            && let Some((sweep, strategy)) = self.question.plan(false)
        {
            (self.sweep, self.strategy) = (sweep, strategy);
        }
    }

    /// Does a bounded piece of the work. The last step gives the totals, and none may follow it.
    pub fn step(&mut self) -> Result<Option<Totals>> {
        self.sweep.step()?;
        self.search_further();
        Ok(self.sweep.is_done().then(|| self.finish()))
    }

    /// Gives a search that has run out of work its next round, unless it is over.
    fn search_further(&mut self) {
        while self.sweep.is_done()
            && let Strategy::Backwards { earlier, rounds } = &mut self.strategy
            && !earlier.is_empty()
            && self.sweep.narrow_to_unseen()
        {
            if *rounds == ROUNDS.len()
                && let Some((sweep, strategy)) = self.question.plan(false)
            {
                self.blocks_wasted = self.sweep.blocks_read();
                (self.sweep, self.strategy) = (sweep, strategy);
                return;
            }
            let length = ROUNDS.get(*rounds).copied().unwrap_or(i64::MAX);
            let first = earlier.last.saturating_sub(length - 1).max(earlier.first);
            self.sweep.cover(&[TimeRange { first, ..*earlier }]);
            (earlier.last, *rounds) = (first - 1, *rounds + 1);
        }
    }

    fn finish(&mut self) -> Totals {
        let Question { grouping, cache, .. } = &self.question;
        let (sweep, grid) = (&self.sweep, grouping.grid);
        let strategy = std::mem::replace(&mut self.strategy, Strategy::Whole);
        let (Strategy::Tiled { key, found, tiles, edges }, Some(cache)) = (strategy, cache) else {
            return sweep.totals(sweep.intervals(), sweep.sheet(), grouping);
        };

        let time = tiles::span(tiles.iter().map(|&(tile, _)| tile));
        let buckets: Vec<TimeRange> = intervals(time, grid).collect();
        let mut sheet = sweep.sheet().emptied(buckets.len() * sweep.groups());
        let mut kept = Vec::with_capacity(tiles.len());
        for (tile, cached) in tiles {
            let slab = cached.unwrap_or_else(|| Arc::new(sweep.slab(tile.time)));
            slab.add_to(&mut sheet, &buckets, sweep.groups(), grid);
            kept.extend(tile.lasts.then_some(slab));
        }
        let slabs =
            Slabs { stamp: self.question.effective_stamp(), slabs: kept, excerpts: edges.0 };
        cache.put(key, slabs, &edges.1, found.as_deref());
        sweep.totals(&buckets, &sheet, grouping)
    }
}

/// A range that holds the time of every row.
fn times_held(version: &Version) -> TimeRange {
    let segments = version.segments.iter().map(|segment| segment.time);
    let chunks = version.buffer.iter().map(|chunk| chunk.time);
    range_of(segments.chain(chunks).flat_map(|time| [time.first, time.last]))
}

/// `time`, cut wherever a bucket begins.
fn intervals(time: TimeRange, grid: Option<Grid>) -> impl Iterator<Item = TimeRange> {
    let from = move |first: i64| {
        let last = grid.map_or(time.last, |grid| grid.bucket(first).last.min(time.last));
        (first <= last).then_some(TimeRange { first, last })
    };
    std::iter::successors(from(time.first), move |last| from(last.last.checked_add(1)?))
}

/// At least the number of [`intervals`].
fn buckets_in(time: TimeRange, grid: Option<Grid>) -> u64 {
    match grid {
        Some(grid) => (time.last.abs_diff(time.first) / grid.width as u64).saturating_add(2),
        None => 1,
    }
}

impl Slab {
    /// Adds its cells to those of a sheet that has `groups` of them for each of some intervals. Each
    /// of the slab's own intervals lies within one of those.
    fn add_to(&self, sheet: &mut Sheet, all: &[TimeRange], groups: usize, grid: Option<Grid>) {
        let first = all.partition_point(|interval| interval.last < self.time.first);
        // It can have more groups only by series that came as it was planned, and had no rows.
        let len = self.groups.min(groups);
        for at in 0..intervals(self.time, grid).count() {
            self.cells.add_to(
                at * self.groups..at * self.groups + len,
                sheet,
                (first + at) * groups,
            );
        }
    }
}
