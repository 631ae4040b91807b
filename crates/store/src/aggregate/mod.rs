//! Grouped aggregates, answered inside the replica, and incrementally.
//!
//! Every aggregate of ours is exact, so rows can be added in any order and in any portions, and still
//! give the bits of a plain scan. A window is therefore cut into [tiles] on a fixed grid, and each
//! tile's partial result is [cached](cache). When the window has moved on, only its edges are new, and
//! whatever a write has [touched](crate::changes) since. That holds for any
//! [`Grouping`], since what the store cannot compute it leaves to [formulas].
//!
//! Tags are constant within a series, so all that depends on them is [resolved](groups) once. A row
//! then costs two lookups, which find its *cell* in a [partial] aggregate of intervals by groups.
//!
//! A [sweep] fills the tiles that are missing, from the cheapest source that will do:
//!
//! - A segment has [summaries] of each series, which stand in for its rows wherever a whole period
//!   falls in one cell and its least and greatest value settle the conditions. Rollups do
//!   [the same](sources) for hours and days.
//! - A question that does not tell the series of a [cohort](crate::series::SeriesGrouping) apart takes one
//!   summary for them all, from a segment or from the memtable.
//! - The rows that an edge is about to pass are kept as an [excerpt], if they are few.
//! - Anything else is added [row by row](rows).
//!
//! A question about the last row of each group, or about which groups there are, is asked of the
//! most recent times first, and ends when every group has been found.

mod cache;
mod calls;
mod cost;
mod deleted;
mod excerpt;
mod finish;
mod formulas;
mod groups;
mod members;
mod names;
mod packed;
mod partial;
mod parts;
mod question;
mod reuse;
mod rows;
mod sheet;
mod sources;
mod stretches;
mod summaries;
mod sweep;
mod tiles;
mod totals;
mod wholes;

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use trefoil_model::{Cost, Filter, Grouping, Result, Stamp, TimeRange};

use crate::View;
use crate::rowset::range_of;
use crate::series::Selection;
use crate::version::Version;
pub use cache::Cache;
use cache::{Entry, Key, Window};
use excerpt::{Excerpt, Label};
pub use formulas::{Accumulator, Aggregate, Compiled, Known, declined};
use groups::Resolved;
use partial::{Partial, Slab, count_intervals, intervals};
use question::Question;
use reuse::Reusable;
use sweep::Sweep;
use tiles::{SECOND, Tile};
pub use totals::Totals;
pub use wholes::Whole;

/// The most cells that one replica works on at once, and the most memory that they may take.
const MAX_CELLS: u64 = 1 << 18;
const MAX_BYTES: usize = 64 << 20;
/// The time that each round of a search backwards takes in. If those do not find every group, some
/// series have fallen silent or report seldom. A few are looked for in all the rest at once. For many,
/// tiles are better than searching on every refresh.
const ROUNDS: [i64; 4] = [SECOND, 3 * SECOND, 16 * SECOND, 160 * SECOND];

/// One replica's share of a grouped aggregate, as work to be done in steps.
pub struct Aggregation {
    question: Arc<Question>,
    sweep: Sweep,
    strategy: Strategy,
    /// By a search that was given up.
    blocks_wasted: u64,
}

enum Strategy {
    /// The sweep covers all that is wanted.
    Whole,
    /// The sweep has covered the times after `earlier`, in so many rounds.
    Backwards { earlier: TimeRange, rounds: usize },
    /// The sweep covers those of the tiles that had no slab in the entry that was `found`.
    Tiled { key: Key, found: Option<Entry>, tiles: Tiles, middle: Middle, edges: Edges },
}

impl View {
    /// Plans an aggregate of the rows that were live at `stamp` and pass `filter`, but for its value ranges.
    /// Without a `cache` it takes no shortcut, and reads every one of those rows.
    ///
    /// This or any step may be [`declined`], for instance if it would take too many cells, and then
    /// had better be done by a scan. Refuses a stamp below the horizon.
    pub fn aggregate(
        &self,
        stamp: Stamp,
        filter: &Filter,
        aggregate: &Aggregate,
        cache: Option<&Cache>,
    ) -> Result<Aggregation> {
        self.0.check_readable(stamp)?;
        self.0.check_columns(aggregate.grouping.columns())?;
        let question = Arc::new(Question::new(self.0.awake()?, stamp, (filter, aggregate), cache)?);
        question.version.check_tests(stamp, filter)?;
        let (sweep, strategy) =
            plan(&question, cache.is_some() && question.grouping().needs_only_latest())?;
        let mut aggregation = Aggregation { question, sweep, strategy, blocks_wasted: 0 };
        aggregation.search_further();
        Ok(aggregation)
    }

    /// The share of the filter's time, as far as that may have rows, which is not [`uncached`](Self::uncached).
    pub fn cached_share(&self, filter: &Filter, grouping: &Arc<Grouping>, cache: &Cache) -> f32 {
        let uncached: f64 =
            self.uncached(filter, grouping, cache).iter().map(|time| time.length()).sum();
        (1.0 - uncached / filter.time.intersect(times_held(&self.0)).length()) as f32
    }

    /// The parts of the filter's time that may have rows and that no cached tile of this aggregate
    /// covers, whatever has been written since. It is far quicker than planning, and reads nothing.
    pub fn uncached(
        &self,
        filter: &Filter,
        grouping: &Arc<Grouping>,
        cache: &Cache,
    ) -> Vec<TimeRange> {
        let time = filter.time.intersect(times_held(&self.0));
        let entry = cache.peek(&Key::new(&self.0, filter, grouping)).unwrap_or_default();
        let reusable = Reusable(entry.iter().map(|window| (&**window, Vec::new())).collect());
        let mut gaps = Vec::new();
        if !time.is_empty() {
            let pieces = reusable.pieces_of(filter.time, grouping.grid);
            let covered = pieces.iter().map(|piece| piece.time.intersect(time));
            tiles::add_gaps(time, covered.filter(|it| !it.is_empty()), &mut gaps);
        }
        gaps
    }
}

fn plan(question: &Arc<Question>, searches: bool) -> Result<(Sweep, Strategy)> {
    let Question { version, stamp, filter, aggregate, cache, .. } = &**question;
    let (now, grid) = (version.time_of(*stamp), aggregate.grouping.grid);
    // Most replicas that are asked about one value of a tag do not have it.
    let most = Selection::most_matching(&version.dictionary, filter);
    // The slabs are taken before the series are, so that they hold no series unknown to us.
    let cached = cache.as_ref().filter(|_| most > 0).map(|cache| {
        let key = Key::new(version, filter, &aggregate.grouping);
        (cache.get(&key).filter(|_| cache.has_tiles()), key, cache)
    });
    // If there are tiles, an earlier search has failed, and this one would most likely fail too.
    let searches = searches && cached.as_ref().is_none_or(|(found, ..)| found.is_none());
    let resolve = || match most {
        0 => Resolved::new(question, Some(Selection::of(0, Vec::new()))),
        _ => Resolved::new(question, Selection::matching(&version.dictionary, filter)),
    };
    let resolved = match &cached {
        Some((_, key, cache)) => cache.resolved((version, key), most, resolve)?,
        None => Arc::new(resolve()?),
    };
    let (mut sweep, groups) = (Sweep::new(question, &resolved), resolved.groups.len());
    let time = (groups > 0).then(|| filter.time.intersect(times_held(version)));
    let Some(time) = time.filter(|time| !time.is_empty()) else {
        return Ok((sweep, Strategy::Whole));
    };

    let most_intervals = MAX_CELLS / groups as u64;
    if count_intervals(time, grid) > most_intervals {
        return Err(declined("it has too many groups"));
    }
    if let Some((found, key, cache)) = cached.filter(|it| !searches && it.2.has_tiles())
        && let tiles =
            tiles::cover(filter.time, time, now, tiles::is_crowded(resolved.len(), groups))
        && count_intervals(tiles::span(tiles.iter().copied()), grid)
            .saturating_add(tiles.len() as u64)
            <= most_intervals
    {
        let windows = found.iter().flat_map(|entry| entry.iter()).filter_map(|window| {
            let (stamp, series) = (question.effective_stamp(), resolved.series.as_ref());
            Some((&**window, version.changes.between(window.stamp, stamp, series)?))
        });
        let reusable = Reusable(windows.collect());
        let middle = tiles::middle(&tiles).filter(|_| grid.is_none());
        let middle = middle.map(|time| (time, reusable.middle_of(time).cloned()));
        let (tiles, edges) = plan_tiles(&mut sweep, tiles, &reusable, cache);
        return Ok((sweep, Strategy::Tiled { key, found, tiles, middle, edges }));
    }
    sweep.partial.add_intervals(intervals(time, grid));
    if searches {
        return Ok((sweep, Strategy::Backwards { earlier: time, rounds: 0 }));
    }
    sweep.cover(&[time]);
    Ok((sweep, Strategy::Whole))
}

/// Each with its slab, if that was cached.
type Tiles = Vec<(Tile, Option<Arc<Slab>>)>;
/// The same for the window's [middle](tiles::middle).
type Middle = Option<(TimeRange, Option<Arc<Slab>>)>;
/// The excerpts for a window's edges: the labels of all, and those that there are.
type Edges = (Vec<Label>, Vec<Arc<Excerpt>>);

/// Takes from the cache what it holds of each tile, and has `sweep` cover the rest.
fn plan_tiles(
    sweep: &mut Sweep,
    tiles: Vec<Tile>,
    reusable: &Reusable,
    cache: &Cache,
) -> (Tiles, Edges) {
    let (grid, mut gaps) = (sweep.question.grouping().grid, Vec::new());
    // Reading ahead of an edge pays only if the query comes again, so it begins at the second sight.
    let edges =
        tiles.iter().filter(|tile| !tile.lasts && !reusable.0.is_empty()).map(|tile| tile.time);
    let edges = sweep.excerpts_for(edges, &reusable.excerpts(), cache);
    let plan = |tile: Tile| {
        if let Some(slab) = reusable.slab_of(tile.time) {
            return Some((tile, Some(Arc::clone(slab))));
        }
        let pieces = reusable.pieces_of(tile.time, grid);
        // A tile that the asker knows is kept up for other askers, but is not worth making anew.
        if pieces.is_empty() && sweep.question.unknown_in(tile.time).next().is_none() {
            return None;
        }
        sweep.partial.add_intervals(intervals(tile.time, grid));
        for piece in &pieces {
            sweep.partial.add_slab(piece.slab, piece.intervals.clone(), piece.time.first);
        }
        tiles::add_gaps(tile.time, pieces.iter().map(|piece| piece.time), &mut gaps);
        Some((tile, None))
    };
    let tiles = tiles.into_iter().filter_map(plan).collect();
    sweep.cover_from(&gaps, &edges.1);
    (tiles, edges)
}

impl Aggregation {
    /// The blocks that it has yet to read, as far as is known.
    pub fn blocks(&self) -> u64 {
        self.sweep.blocks_left()
    }

    /// About what it has yet to do, as far as is known.
    pub fn cost(&self) -> Cost {
        self.sweep.cost()
    }

    /// About the memory that its cells take. That can grow with each step.
    pub fn bytes(&self) -> usize {
        self.sweep.bytes()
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
            && cache.peek(key).as_deref().map(<[_]>::as_ptr) != found.as_deref().map(<[_]>::as_ptr)
            && let Ok((sweep, strategy)) = plan(&self.question, false)
        {
            (self.sweep, self.strategy) = (sweep, strategy);
        }
    }

    /// Does a bounded piece of the work. The last step gives the totals, and none may follow it.
    pub fn step(&mut self) -> Result<Option<Totals>> {
        self.sweep.step()?;
        if self.sweep.partial.sheet.len() as u64 > MAX_CELLS || self.sweep.call_bytes() > MAX_BYTES
        {
            return Err(declined("its states are too large"));
        }
        self.search_further();
        if !self.sweep.is_done() {
            return Ok(None);
        }
        let changed = self.question.changed(self.sweep.resolved.series.as_ref());
        Ok(Some(Totals { changed, ..self.finish()? }))
    }

    /// Gives a search that has run out of work its next round, unless it is over.
    fn search_further(&mut self) {
        while self.sweep.is_done()
            && let Strategy::Backwards { earlier, rounds } = &mut self.strategy
            && !earlier.is_empty()
            && self.sweep.narrow_to_unseen()
        {
            if *rounds == ROUNDS.len()
                && !self.sweep.is_narrow()
                && let Ok((sweep, strategy)) = plan(&self.question, false)
            {
                self.blocks_wasted = self.sweep.blocks_read();
                (self.sweep, self.strategy) = (sweep, strategy);
                return;
            }
            self.sweep.use_summaries_for_ends(*rounds == ROUNDS.len());
            let length = ROUNDS.get(*rounds).copied().unwrap_or(i64::MAX);
            let first = earlier.last.saturating_sub(length - 1).max(earlier.first);
            self.sweep.cover(&[TimeRange { first, ..*earlier }]);
            (earlier.last, *rounds) = (first - 1, *rounds + 1);
        }
    }

    fn finish(&mut self) -> Result<Totals> {
        self.sweep.finish()?;
        let (question, sweep) = (&*self.question, &self.sweep);
        let strategy = std::mem::replace(&mut self.strategy, Strategy::Whole);
        let (Strategy::Tiled { key, tiles, middle, edges, .. }, Some(cache)) =
            (strategy, &question.cache)
        else {
            return Ok(Totals::of(&sweep.partial, question, &sweep.resolved));
        };

        let Grouping { grid, row_keys, .. } = question.grouping();
        let empty = || Partial::new(&question.parts, sweep.partial.groups, !row_keys.is_empty());
        let mut all = empty();
        let span = tiles::span(tiles.iter().map(|it| it.0));
        all.add_intervals(question.unknown_in(span).flat_map(|time| intervals(time, *grid)));
        let missing = tiles.iter().filter(|it| it.1.is_none()).map(|it| it.0.time);
        let (mut new, mut slabs) = (sweep.partial.slabs(missing), Vec::with_capacity(tiles.len()));
        for (tile, cached) in &tiles {
            let slab = cached.clone().or_else(|| new.next().map(Arc::new)).expect("it was missing");
            let position =
                |last| count_intervals(TimeRange { last, ..tile.time }, *grid) as usize - 1;
            let is_in_middle = middle.as_ref().is_some_and(|(time, _)| time.overlaps(tile.time));
            for time in question.unknown_in(tile.time).filter(|_| !is_in_middle) {
                all.add_slab(&slab, position(time.first)..position(time.last) + 1, time.first);
            }
            slabs.extend(tile.lasts.then_some(slab));
        }
        let middle = middle.map(|(time, cached)| {
            cached.map_or_else(
                || empty().merging(&slabs, time, &question.aggregate).map(Arc::new),
                Ok,
            )
        });
        let middle = middle.transpose()?;
        middle.iter().for_each(|slab| all.add_slab(slab, 0..1, slab.time.first));
        let window = Window {
            stamp: question.effective_stamp(),
            now: question.version.time_of(question.stamp),
            wanted: question.filter.time,
            slabs,
            middle,
            excerpts: edges.0,
        };
        cache.put(key, window, &edges.1);
        all.sheet.compact(&question.aggregate)?;
        Ok(Totals::of(&all, question, &sweep.resolved))
    }
}

/// A range that holds the time of every row.
fn times_held(version: &Version) -> TimeRange {
    let segments = version.segments.iter().map(|segment| segment.time);
    let chunks = version.memtable.iter().map(|chunk| chunk.time);
    range_of(segments.chain(chunks).flat_map(|time| [time.first, time.last]))
}
