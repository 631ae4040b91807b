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
//!   summary for them all.
//! - Anything else is read as [strips] of 16 series side by side, and added with vector instructions.
//! - What those cannot do is added [row by row](rows).
//!
//! A question about the last row of each group, or about which groups there are, is asked of the
//! most recent times first, and ends when every group has been found. An aggregate over a chart's
//! groups is [nested]: those are finished here, and only the outer ones are kept.

mod arrivals;
mod backlog;
mod bands;
mod branch;
mod cache;
mod calls;
mod constants;
mod core;
mod cost;
mod deleted;
mod differences;
mod division;
mod feed;
mod finish;
mod fold;
mod formulas;
mod groups;
mod known;
mod members;
mod names;
mod needs;
mod nested;
mod own_states;
mod packed;
mod partial;
mod parts;
mod patches;
mod question;
mod ranking;
mod reuse;
mod rows;
mod scope;
mod sheet;
mod shortening;
mod slices;
mod sources;
mod spans;
mod stretches;
mod strips;
mod subtotals;
mod summaries;
mod sweep;
mod tiles;
mod tiling;
mod totals;
mod walks;
mod wholes;
mod workspace;

use std::sync::Arc;

use trefoil_model::{Cost, ErrorKind, Filter, Result, Stamp, TimeRange};
use trefoil_resources::Share;

use crate::View;
use crate::rowset::range_of;
use crate::series::Selection;
use crate::version::Version;
pub use branch::Branch;
pub use cache::Cache;
use cache::{Entry, Key};
pub use constants::{Chain, ranks_equal_to};
pub use formulas::{Accumulator, Aggregate, Compiled, Derived, Outline, declined};
use groups::Resolved;
pub use known::Known;
use nested::Nested;
use partial::{Partial, count_intervals, intervals};
use question::Question;
use reuse::Reusable;
use scope::Scope;
pub use shortening::{Best, Shortening};
use sweep::Sweep;
use tiles::{PHASES, SECOND, Tile};
use tiling::Tiling;
pub use totals::Totals;
pub use wholes::Whole;

/// The most memory that one replica's cells may take, and again the states of its calls. On a small
/// node, the cells get only one part in so many of the memory for queries.
const MAX_BYTES: usize = 64 << 20;
const QUERIES_SHARE: u64 = 6;
/// Most of so many buckets would be empty, and a scan pays nothing for those.
const MAX_INTERVALS: u64 = 1 << 18;
/// A group with row keys costs as much as so many rows do in a scan, which also finishes groups on the replica. So a
/// question that would make very many such groups is declined. Each of its rows counts for several in a [`Cost`].
const TINY_GROUP: u64 = 32;
const MAX_TINY_GROUPS: u64 = 1 << 15;
const OPERATIONS_BY_ROW_KEYS: u64 = 8;
/// Finishing an inner group and adding it to an outer one takes as long as so many rows.
const ROWS_PER_FOLDED_CELL: u64 = 4;
/// The time that each round of a search backwards takes in. If those do not find every group, some
/// series have fallen silent or report seldom. A few are looked for in all the rest at once. For many,
/// tiles are better than searching on every refresh.
const ROUNDS: [i64; 4] = [SECOND, 3 * SECOND, 16 * SECOND, 160 * SECOND];

/// One replica's share of a grouped aggregate, as work to be done in steps.
pub struct Aggregation {
    sweep: Sweep,
    strategy: Strategy,
    /// If there is an outer aggregate, the sweep is of one slice of its inner groups.
    nested: Option<Box<Nested>>,
    /// Those of the buckets that the asker knows which have changed.
    changed: Vec<TimeRange>,
    /// By earlier slices or patches, or by a search that was given up.
    blocks_before: u64,
}

enum Strategy {
    /// The sweep covers all that is wanted.
    Whole,
    /// The sweep has covered the times after `earlier`, in so many rounds.
    Backwards { earlier: TimeRange, rounds: usize },
    /// The sweep covers the tiles that the cache lacks.
    Tiled(Box<Tiling>),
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
        self.0.check_columns(aggregate.grouping.columns().chain(filter.tag_columns()))?;
        let question = Arc::new(Question::new(self.0.awake()?, stamp, (filter, aggregate), cache)?);
        question.version.check_tests(stamp, filter)?;
        Aggregation::new(&question)
    }
}

/// What is known of a question before any row is read.
struct Start {
    resolved: Arc<Resolved>,
    /// The part of its time that may have rows, if any may.
    time: Option<TimeRange>,
    /// Its key and what the cache has under it, unless it is to use no tiles.
    cached: Option<(Key, Option<Entry>)>,
}

impl Start {
    fn of(question: &Question) -> Result<Self> {
        let Question { version, filter, aggregate, cache, .. } = question;
        // Most replicas that are asked about one value of a tag do not have it.
        let most = Selection::most_matching(&version.dictionary, filter);
        let resolve = |scope: &mut Scope| Resolved::new(question, scope).map(Arc::new);
        let (resolved, cached) = match cache.as_ref().filter(|_| most > 0) {
            Some(cache) => {
                let key = Key::new(version, filter, aggregate);
                // The slabs are taken before the series are, so that they hold no series unknown to us.
                let found = cache.has_tiles().then(|| cache.get(&key));
                (
                    cache.in_scope((version, filter, &key), most, resolve)?,
                    found.map(|found| (key, found)),
                )
            }
            None if most == 0 => {
                (resolve(&mut Scope::with(Some(Selection::of(0, Vec::new()))))?, None)
            }
            None => (resolve(&mut Scope::of(version, filter))?, None),
        };
        let time = (resolved.groups.len() > 0 && resolved.len() > 0)
            .then(|| filter.time.intersect(times_held(version)));
        Ok(Self { resolved, time: time.filter(|time| !time.is_empty()), cached })
    }
}

/// The work for a question that has no outer aggregate.
fn plan(question: &Arc<Question>, searches: bool) -> Result<(Sweep, Strategy)> {
    let grid = question.grouping().grid;
    let Start { resolved, time, cached } = Start::of(question)?;
    // If there are tiles, an earlier search has failed, and this one would most likely fail too.
    let searches = searches && cached.as_ref().is_none_or(|(_, found)| found.is_none());
    let (mut sweep, groups) = (Sweep::new(question, &resolved), resolved.groups.len());
    let Some(time) = time else { return Ok((sweep, Strategy::Whole)) };

    let most_intervals = MAX_INTERVALS.min(most_cells(&sweep.partial) / groups as u64);
    if count_intervals(time, grid) > most_intervals {
        return Err(declined("it has too many groups"));
    }
    if let Some((key, found)) = cached.filter(|_| !searches)
        && let tiles = tiles_of((question, &resolved), (&key, found.as_ref()), time)
        && count_intervals(tiles::span(tiles.iter().copied()), grid)
            .saturating_add(tiles.len() as u64)
            <= most_intervals
    {
        let (reusable, entry) =
            (Reusable::of(found.as_ref(), question, &resolved), (key, found.clone()));
        let (tiling, gaps) =
            Tiling::new((question, &resolved), entry, (tiles, &reusable), &mut sweep.partial);
        sweep.cover(&gaps);
        sweep.add_arrivals(&tiling.arrivals);
        return Ok((sweep, Strategy::Tiled(tiling.into())));
    }
    sweep.partial.add_intervals(intervals(time, grid));
    if searches {
        return Ok((sweep, Strategy::Backwards { earlier: time, rounds: 0 }));
    }
    sweep.cover(&[time]);
    Ok((sweep, Strategy::Whole))
}

/// The tiles of a question that has no outer aggregate, given its entry in the cache and the time that may have rows.
fn tiles_of(
    (question, resolved): (&Question, &Resolved),
    (key, found): (&Key, Option<&Entry>),
    held: TimeRange,
) -> Vec<Tile> {
    let (wanted, now, origin) = (question.filter.time, question.now(), phase(question, key));
    let (series, groups) = (resolved.len(), resolved.groups.len());
    let is_table = question.grouping().grid.is_none();
    if is_table && tiles::has_small_groups(series, groups) {
        return tiles::cover_coarsely(origin, wanted, held, now);
    }
    let windows = || found.into_iter().flat_map(|entry| entry.iter());
    let is_crowded = tiles::is_crowded(series, groups, windows().next().map(|it| now - it.now));
    let tiles = tiles::cover((is_crowded, origin), wanted, held, now);
    if !tiles::has_large_groups(series, groups) {
        return tiles;
    }
    let tiles = tiles::up_to_settled(tiles, now);
    // A chart's tiles share only the bucket in which they meet, so those are cheap to complete.
    let may_step = is_table && !is_crowded;
    match windows().find(|it| may_step && it.is_followed_by(wanted, now)) {
        Some(last) => {
            tiles::in_step(tiles, last.slabs.iter().map(|it| it.time), (origin, wanted, now))
        }
        None => tiles,
    }
}

/// How many cells like its own a partial aggregate may have.
fn most_cells(partial: &Partial) -> u64 {
    (Share::Queries.bytes() / QUERIES_SHARE).min(MAX_BYTES as u64) / partial.cell_bytes() as u64
}

/// A time at which all of an aggregate's tiles may begin.
///
/// When a window's start enters a long tile that has no buckets, the rest of that is read again. On one
/// grid, all dashboards would do so in every partition at the same moment. So those that must read rows for it
/// each have a grid of their own, which cuts no summary of a minute.
fn phase(question: &Question, key: &Key) -> i64 {
    let (shortcuts, wanted) = (question.shortcuts(), question.filter.time);
    let length =
        question.version.time_of(question.stamp).min(wanted.last).saturating_sub(wanted.first);
    let may_use_rollups = length > 2 * 86_400 * SECOND;
    let step = match (question.grouping().grid, shortcuts.summaries) {
        (None, false) => 10 * SECOND,
        (None, true) if shortcuts.are_uncertain && !may_use_rollups => 60 * SECOND,
        _ => 0,
    };
    step * (key.digest() % PHASES) as i64
}

impl Aggregation {
    fn new(question: &Arc<Question>) -> Result<Self> {
        let (resolved, (sweep, strategy), nested) = if question.aggregate.outer.is_some() {
            let Start { resolved, time, cached } = Start::of(question)?;
            let nested = time.map(|time| Nested::new(question, resolved.clone(), time, cached));
            let mut nested = nested.transpose()?.map(Box::new);
            let first = nested.as_mut().map_or(Ok(None), |it| it.next_slice())?;
            let first = first.unwrap_or_else(|| (Sweep::new(question, &resolved), Strategy::Whole));
            (resolved, first, nested)
        } else {
            let searches = question.cache.is_some() && question.grouping().needs_only_latest();
            let (sweep, strategy) = plan(question, searches)?;
            (Arc::clone(&sweep.resolved), (sweep, strategy), None)
        };
        if let Some(rows @ ..=TINY_GROUP) = question.rows_of_an_instant(&resolved)
            && sweep.cost().rows > MAX_TINY_GROUPS * rows * OPERATIONS_BY_ROW_KEYS
        {
            return Err(declined("its groups have only a few rows each"));
        }
        let changed = question.changed(resolved.series.as_ref());
        let mut aggregation = Self { sweep, strategy, nested, changed, blocks_before: 0 };
        aggregation.search_further();
        Ok(aggregation)
    }

    /// The blocks that it has yet to read, as far as is known.
    pub fn blocks(&self) -> u64 {
        self.sweep.blocks_left()
    }

    /// About what it has yet to do, as far as is known.
    pub fn cost(&self) -> Cost {
        let cost = self.sweep.cost();
        let Some(nested) = &self.nested else { return cost };
        let folding = ROWS_PER_FOLDED_CELL * self.sweep.partial.sheet.len() as u64;
        Cost { rows: cost.rows + folding, ..cost }.scaled(nested.slices_left())
    }

    /// About the memory that its cells take. That can grow with each step.
    pub fn bytes(&self) -> usize {
        self.sweep.bytes() + self.nested.as_ref().map_or(0, |nested| nested.bytes())
    }

    /// What its next steps will read, unless it has said so already.
    pub fn next_fetches(&mut self) -> Vec<crate::Fetch> {
        self.sweep.next_fetches()
    }

    /// See [`View::has_buffered_rows`].
    pub fn has_buffered_rows(&self) -> bool {
        !self.sweep.question.version.memtable.is_empty()
    }

    /// The blocks that it has read.
    pub fn blocks_read(&self) -> u64 {
        self.blocks_before + self.sweep.blocks_read()
    }

    /// The question that it was asked, and the tiles of its answer.
    fn tiling(&self) -> Option<(&Arc<Question>, &Tiling)> {
        match (&self.nested, &self.strategy) {
            (Some(nested), _) => Some((&nested.question, nested.tiling.as_ref()?)),
            (None, Strategy::Tiled(tiling)) => Some((&self.sweep.question, tiling)),
            (None, _) => None,
        }
    }

    /// A number that it shares with those that would add the same tiles to the cache, if it adds any.
    /// They do well to go one at a time, each [reconsidering](Self::reconsider) after the last.
    pub fn kin(&self) -> Option<u64> {
        self.tiling()?.1.kin()
    }

    /// Plans again if the cache has changed meanwhile. For one that has taken no step.
    pub fn reconsider(&mut self) {
        if let Some((question, tiling)) = self.tiling()
            && question.cache.as_ref().is_some_and(|cache| tiling.is_overtaken(cache))
            && let Ok(again) = Self::new(question)
        {
            *self = again;
        }
    }

    /// Does a bounded piece of the work. The last step gives the totals, and none may follow it.
    pub fn step(&mut self) -> Result<Option<Totals>> {
        let question = self.nested.as_ref().map_or(&self.sweep.question, |it| &it.question);
        let leaping =
            (question.may_leap && question.aggregate.has_walk()).then(|| question.clone());
        match (self.try_step(), leaping) {
            (Err(error), Some(question)) if error.kind == ErrorKind::TooLarge => {
                let (blocks_before, question) = (self.blocks_read(), question.without_leaps());
                *self = Self { blocks_before, ..Self::new(&Arc::new(question))? };
                Ok(None)
            }
            (outcome, _) => outcome,
        }
    }

    fn try_step(&mut self) -> Result<Option<Totals>> {
        self.sweep.step()?;
        let cells = &self.sweep.partial;
        if cells.sheet.len() as u64 > most_cells(cells) || self.sweep.call_bytes() > MAX_BYTES {
            *self = self.without_tiles().ok_or_else(|| declined("its states are too large"))??;
            return Ok(None);
        }
        self.search_further();
        if !self.sweep.is_done() {
            return Ok(None);
        }
        self.sweep.finish()?;
        if self.begin_a_patch() {
            return Ok(None);
        }
        let (partial, changed) = (self.cells()?, self.changed.clone());
        let Some(mut nested) = self.nested.take() else {
            let Sweep { question, resolved, .. } = &self.sweep;
            let totals = Totals::of_all(partial, question, resolved);
            return Ok(Some(Totals { changed, ..totals }));
        };
        nested.add(&partial, &self.sweep)?;
        drop(partial);
        if let Some(next) = nested.next_slice()? {
            (self.blocks_before, self.nested) = (self.blocks_read(), Some(nested));
            (self.sweep, self.strategy) = next;
            return Ok(None);
        }
        Ok(Some(Totals { changed, ..nested.finish()? }))
    }

    /// The same from its start, if it then has far fewer states. Without buckets, each tile has a state for every group. A scan
    /// would keep no tiles either, and take ten times as long.
    fn without_tiles(&self) -> Option<Result<Self>> {
        let (question, _) = self.tiling()?;
        (question.grouping().grid.is_none() && !question.aggregate.has_walk()).then(|| {
            let cache = question.cache.as_ref().map(Cache::without_tiles);
            let again = Self::new(&Arc::new(Question { cache, ..Question::clone(question) }))?;
            Ok(Self { blocks_before: self.blocks_read(), ..again })
        })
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
                && let Ok((sweep, strategy)) = plan(&self.sweep.question, false)
            {
                self.blocks_before = self.sweep.blocks_read();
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

    /// Hands the cells of a finished sweep to another for the next patch, if there is one.
    fn begin_a_patch(&mut self) -> bool {
        let Strategy::Tiled(tiling) = &mut self.strategy else { return false };
        let Some((resolved, times)) = tiling.patches.pop() else { return false };
        let mut sweep = Sweep::new(&self.sweep.question, &resolved);
        std::mem::swap(&mut sweep.partial, &mut self.sweep.partial);
        sweep.cover(&times);
        (self.blocks_before, self.sweep) = (self.blocks_read(), sweep);
        true
    }

    /// The cells of the sweep's question, once it has finished.
    fn cells(&mut self) -> Result<Partial> {
        let Sweep { question, partial, .. } = &mut self.sweep;
        match (std::mem::replace(&mut self.strategy, Strategy::Whole), &question.cache) {
            (Strategy::Tiled(tiling), Some(cache)) => tiling.finish(question, partial, cache),
            _ => Ok(std::mem::replace(partial, partial.emptied())),
        }
    }
}

/// A range that holds the time of every row.
fn times_held(version: &Version) -> TimeRange {
    let segments = version.segments.iter().map(|segment| segment.time);
    let chunks = version.memtable.iter().map(|chunk| chunk.time);
    range_of(segments.chain(chunks).flat_map(|time| [time.first, time.last]))
}
