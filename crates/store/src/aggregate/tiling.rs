//! One query's use of the cache: which of its tiles it finds there, and what it leaves for the next.

use std::sync::Arc;

use trefoil_model::{Result, TimeRange};

use super::cache::{Cache, Entry, Key, Window};
use super::differences;
use super::groups::Resolved;
use super::partial::{Partial, Slab, count_intervals, intervals};
use super::patches::{Patch, Patches};
use super::question::Question;
use super::reuse::{Piece, Reusable};
use super::tiles::{self, SECOND, Tile};

/// An asker keeps a chart's finished buckets, and asks again for those of its last minutes, which late
/// rows may change. Older ones are dropped here, once no asker has lacked any for a while.
const OLD: i64 = 660 * SECOND;
const UNNEEDED: i64 = 60 * SECOND;

pub struct Tiling {
    key: Key,
    found: Option<Entry>,
    /// For its [window](Window::needed).
    needed: i64,
    /// What must still be added once the gaps have been.
    pub patches: Vec<Patch>,
    /// Each with its slab, if that was cached.
    tiles: Vec<(Tile, Option<Arc<Slab>>)>,
    /// The same for the window's [middle](tiles::middle).
    middle: Option<(TimeRange, Option<Arc<Slab>>)>,
}

impl Tiling {
    /// Gives `partial` the intervals of each tile that has no slab, and what the cache holds of those.
    /// Returns the gaps that are left too, in order.
    pub fn new(
        (question, resolved): (&Arc<Question>, &Arc<Resolved>),
        (key, found): (Key, Option<Entry>),
        (tiles, reusable): (Vec<Tile>, &Reusable),
        partial: &mut Partial,
    ) -> (Self, Vec<TimeRange>) {
        let (grid, mut gaps) = (question.grouping().answer().grid, Vec::new());
        let middle = tiles::middle(&tiles).filter(|_| grid.is_none());
        let middle = middle.map(|time| (time, reusable.middle_of(time).cloned()));
        let mut patches = Patches::default();
        let (now, old) = (question.version.time_of(question.stamp), old_and_known(question));
        let before = found.as_ref().and_then(|entry| entry.first()).filter(|_| old.is_some());
        let needed = before.map_or(now, |window| window.needed);
        let dropped = old.filter(|_| now - needed > UNNEEDED);
        let plan = |tile: Tile| {
            if dropped.is_some_and(|time| time.intersect(tile.time) == tile.time) {
                return None;
            }
            if let Some(slab) = reusable.slab_of(tile.time) {
                return Some((tile, Some(Arc::clone(slab))));
            }
            let pieces = reusable.pieces_of(tile.time, grid);
            // A tile that the asker knows is kept up for other askers, but is not worth making anew.
            if pieces.is_empty() && question.unknown_in(tile.time).next().is_none() {
                return None;
            }
            partial.add_intervals(intervals(tile.time, grid));
            for piece in &pieces {
                partial.add_slab(piece.slab, piece.intervals.clone(), piece.time.first);
            }
            let rows = Vec::from_iter(pieces.iter().flat_map(Piece::differences));
            let spoilt = match rows.is_empty() {
                true => Vec::new(),
                false => differences::apply((question, resolved), &rows, partial),
            };
            patches.add(&pieces, &spoilt, partial);
            tiles::add_gaps(tile.time, pieces.iter().map(|piece| piece.time), &mut gaps);
            Some((tile, None))
        };
        let tiles = tiles.into_iter().filter_map(plan).collect();
        (Self { key, found, needed, patches: patches.plan(resolved), tiles, middle }, gaps)
    }

    /// A number that it shares with those that would add the same tiles to the cache, if it adds any.
    pub fn kin(&self) -> Option<u64> {
        let adds = self.tiles.iter().any(|(tile, cached)| tile.lasts && cached.is_none());
        adds.then(|| self.key.digest())
    }

    /// Whether its aggregate has been asked before.
    pub fn is_refresh(&self) -> bool {
        self.found.is_some()
    }

    /// Whether another query has changed its entry since it was planned.
    pub fn is_overtaken(&self, cache: &Cache) -> bool {
        let address = |entry: Option<&Entry>| entry.map(|it| it.as_ptr());
        address(cache.peek(&self.key).as_ref()) != address(self.found.as_ref())
    }

    /// Caches the new tiles, once `partial` has its gaps too. Returns the cells of all tiles, as far as
    /// the asker does not know them.
    pub fn finish(self, question: &Question, partial: &Partial, cache: &Cache) -> Result<Partial> {
        let (Self { key, needed, tiles, middle, .. }, aggregate) =
            (self, question.aggregate.answer());
        let (grid, mut all) = (aggregate.grouping.grid, partial.emptied());
        let span = tiles::span(tiles.iter().map(|it| it.0));
        all.add_intervals(question.unknown_in(span).flat_map(|time| intervals(time, grid)));
        let missing = tiles.iter().filter(|it| it.1.is_none()).map(|it| it.0.time);
        let (mut new, mut slabs) = (partial.slabs(missing), Vec::with_capacity(tiles.len()));
        for (tile, cached) in &tiles {
            let slab = cached.clone().or_else(|| new.next().map(Arc::new)).expect("it was missing");
            let position =
                |last| count_intervals(TimeRange { last, ..tile.time }, grid) as usize - 1;
            let is_in_middle = middle.as_ref().is_some_and(|(time, _)| time.overlaps(tile.time));
            for time in question.unknown_in(tile.time).filter(|_| !is_in_middle) {
                all.add_slab(&slab, position(time.first)..position(time.last) + 1, time.first);
            }
            slabs.extend(tile.lasts.then_some(slab));
        }
        let middle = middle.map(|(time, cached)| {
            cached.map_or_else(
                || partial.emptied().merging(&slabs, time, aggregate).map(Arc::new),
                Ok,
            )
        });
        let middle = middle.transpose()?;
        middle.iter().for_each(|slab| all.add_slab(slab, 0..1, slab.time.first));
        let window = Window {
            stamp: question.effective_stamp(),
            now: question.version.time_of(question.stamp),
            wanted: question.filter.time,
            needed,
            slabs,
            middle,
        };
        cache.put(key, window);
        all.sheet.compact(aggregate)?;
        Ok(all)
    }
}

/// The time of a chart's old buckets, if the asker knows them all. Those of an outer aggregate are small
/// and dear, and are never dropped.
fn old_and_known(question: &Question) -> Option<TimeRange> {
    let (known, wanted) = (question.aggregate.known.as_ref()?.time, question.filter.time);
    let grid = question.grouping().grid.filter(|_| question.grouping().outer.is_none())?;
    let last = wanted.last.min(question.version.time_of(question.stamp)).saturating_sub(OLD);
    let old = grid.whole_buckets(TimeRange { last, ..wanted });
    (known.intersect(old) == old).then_some(old)
}
