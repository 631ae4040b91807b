//! One query's use of the cache: which of its tiles it finds there, and what it leaves for the next.

use std::sync::Arc;

use trefoil_model::{Result, TimeRange};

use super::arrivals::Arrival;
use super::cache::{Cache, Entry, Key, Window};
use super::calls::Compaction;
use super::core::Core;
use super::differences;
use super::groups::Resolved;
use super::needs::{LARGE_BYTES, Needs};
use super::partial::{Partial, Slab, count_intervals, intervals};
use super::patches::{Patch, Patches};
use super::question::Question;
use super::ranking::Ranking;
use super::reuse::{Piece, Reusable};
use super::spans::KeptSpans;
use super::tiles::{self, Tile};
use crate::rowset::range_of;

pub struct Tiling {
    key: Key,
    found: Option<Entry>,
    needs: Needs,
    spans: KeptSpans,
    /// What must be added with the gaps.
    pub arrivals: Vec<Arrival>,
    /// What must still be added once the gaps have been.
    pub patches: Vec<Patch>,
    /// Each with its slab, if that was cached.
    tiles: Vec<(Tile, Option<Arc<Slab>>)>,
    core: Option<Core>,
    ranking: Option<Ranking>,
    resolved: Arc<Resolved>,
}

fn lies_in(own: TimeRange, time: Option<TimeRange>) -> bool {
    time.is_some_and(|time| time.intersect(own) == own)
}

/// Whether the slabs within some time take too much memory to be kept in case they are needed.
fn are_large(slabs: &[Arc<Slab>], time: TimeRange) -> bool {
    let within = slabs.iter().filter(|slab| lies_in(slab.time, Some(time)));
    within.map(|slab| slab.bytes).sum::<usize>() > LARGE_BYTES
}

impl Tiling {
    /// Gives `partial` the intervals of each tile that has no slab, and what the cache holds of those.
    /// Returns the gaps that are left too, in order.
    pub fn new(
        (question, resolved): (&Arc<Question>, &Arc<Resolved>),
        (key, found): (Key, Option<Entry>),
        (all, reusable): (Vec<Tile>, &Reusable),
        partial: &mut Partial,
    ) -> (Self, Vec<TimeRange>) {
        let grid = question.grouping().answer().grid;
        let ranking = Ranking::of(question, partial.groups);
        let columns = ranking.as_ref().map(|it| Arc::clone(&it.columns));
        let core =
            grid.is_none().then(|| Core::of(&all, question.now(), reusable, columns)).flatten();
        let needs = Needs::after(found.as_ref().map(|entry| entry[0].needs), question);
        let are_large = |old: &TimeRange| found.iter().any(|it| are_large(&it[0].slabs, *old));
        let (unneeded, mut tiles, mut missing) =
            (needs.unneeded(question).filter(are_large), Vec::with_capacity(all.len()), Vec::new());
        for mut tile in all {
            let unknown =
                range_of(question.unknown_in(tile.time).flat_map(|it| [it.first, it.last]));
            if unknown.is_empty() && (!tile.lasts || lies_in(tile.time, unneeded)) {
                continue;
            }
            tile.time = if tile.lasts { tile.time } else { unknown };
            if let Some(slab) = reusable.slab_of(tile.time) {
                tiles.push((tile, Some(Arc::clone(slab))));
                continue;
            }
            // A tile that the asker knows is kept up for other askers, but is not worth making anew.
            let pieces = reusable.pieces_of(tile.time, grid);
            if !(pieces.is_empty() && unknown.is_empty()) {
                tiles.push((tile, None));
                missing.push((tile.time, pieces));
            }
        }

        partial.add_intervals(missing.iter().flat_map(|it| intervals(it.0, grid)));
        let (mut patches, mut gaps, mut arrivals) = (Patches::default(), Vec::new(), Vec::new());
        let pieces = || missing.iter().flat_map(|it| &it.1);
        pieces().for_each(|it| partial.add_slab(it.slab, it.intervals.clone(), it.time.first));
        let rows = Vec::from_iter(pieces().flat_map(Piece::differences));
        let spoilt = match rows.is_empty() {
            true => Vec::new(),
            false => differences::apply((question, resolved), &rows, partial),
        };
        for (time, pieces) in &missing {
            let (mut pieces, before) = (&pieces[..], arrivals.len());
            arrivals.extend(pieces.iter().flat_map(Piece::arrivals));
            // A patch reads all the rows of its cells, and so would add those of an arrival once more.
            if arrivals.len() > before && Patches::are_needed(pieces, &spoilt) {
                arrivals.truncate(before);
                partial.clear(*time);
                pieces = &[];
            }
            patches.add(pieces, &spoilt, partial);
            tiles::add_gaps(*time, pieces.iter().map(|piece| piece.time), &mut gaps);
        }
        let spans = resolved.spans.as_ref().map(|it| it.kept()).unwrap_or_default();
        let (patches, resolved) = (patches.plan(resolved), Arc::clone(resolved));
        (Self { key, found, needs, spans, arrivals, patches, tiles, core, ranking, resolved }, gaps)
    }

    /// A number that it shares with those that would add the same tiles to the cache, if it adds any.
    pub fn kin(&self) -> Option<u64> {
        let adds = self.tiles.iter().any(|(tile, cached)| tile.lasts && cached.is_none());
        adds.then(|| self.key.digest())
    }

    /// Whether another query has changed its entry since it was planned.
    pub fn is_overtaken(&self, cache: &Cache) -> bool {
        let address = |entry: Option<&Entry>| entry.map(|it| it.as_ptr());
        address(cache.peek(&self.key).as_ref()) != address(self.found.as_ref())
    }

    /// Caches the new tiles, once `partial` has its gaps too. Returns the cells of all tiles, as far as
    /// the asker does not know them.
    pub fn finish(
        self,
        question: &Arc<Question>,
        partial: &Partial,
        cache: &Cache,
    ) -> Result<Partial> {
        let Self { key, found, needs, spans, tiles, core, ranking, resolved, .. } = self;
        let (aggregate, columns) =
            (question.aggregate.answer(), ranking.as_ref().map(|it| &*it.columns));
        let in_core = core.as_ref().map(|it| it.time);
        let wanted = |tile: Tile| {
            question.unknown_in(tile.time).filter(move |_| !lies_in(tile.time, in_core))
        };
        let read = tiles.iter().filter(|it| wanted(it.0).next().is_some());
        read.filter_map(|it| it.1.as_deref()).for_each(Slab::warm);

        let (grid, mut all) = (aggregate.grouping.grid, partial.emptied());
        let span = tiles::span(tiles.iter().map(|it| it.0));
        all.add_intervals(question.unknown_in(span).flat_map(|time| intervals(time, grid)));
        let missing = tiles.iter().filter(|it| it.0.lasts && it.1.is_none()).map(|it| it.0.time);
        let (mut new, mut slabs, mut edges) = (
            partial.slabs(Vec::from_iter(missing).into_iter()),
            Vec::with_capacity(tiles.len()),
            Vec::new(),
        );
        for (tile, cached) in tiles {
            // Cells with row keys have to be sorted for each use, so their slab is used if there is one.
            let is_at_hand =
                cached.is_none() && (!tile.lasts || aggregate.grouping.row_keys.is_empty());
            let slab = cached
                .or_else(|| tile.lasts.then(|| Arc::new(new.next().expect("it was missing"))));
            let position =
                |last| count_intervals(TimeRange { last, ..tile.time }, grid) as usize - 1;
            for time in wanted(tile) {
                match slab.as_ref().filter(|_| !is_at_hand || columns.is_some()) {
                    Some(slab) if columns.is_some() => all.add_columns_of(slab, columns),
                    Some(slab) => all.add_slab(
                        slab,
                        position(time.first)..position(time.last) + 1,
                        time.first,
                    ),
                    None => all.add_part(partial, time),
                }
            }
            edges.extend((slab.is_none() && columns.is_some()).then_some(tile.time));
            slabs.extend(slab);
        }
        let core = core.map(|it| it.finish(&slabs, partial, (question, &resolved))).transpose()?;
        core.iter().for_each(|core| all.add_columns_of(&core.slab, columns));
        if let Some(ranking) = &ranking {
            ranking.complete(&mut all, &slabs, (&edges, partial), (question, &resolved.groups));
        }

        if let old @ Some(time) = needs.old(question).filter(|_| found.is_none())
            && are_large(&slabs, time)
        {
            slabs.retain(|slab| !lies_in(slab.time, old));
        }
        let (stamp, now, wanted) =
            (question.effective_stamp(), question.now(), question.filter.time);
        cache.put(key, Window { stamp, now, wanted, needs, spans, slabs, core });
        // Of a ranking, only a few cells will be sent.
        if aggregate.shortening.best.is_none() {
            // A node has only a few replicas that take writes, so what those pass on stays small.
            let is_live = !question.version.memtable.is_empty();
            all.sheet.compact_some(
                aggregate,
                if is_live { Compaction::Most } else { Compaction::All },
            )?;
        }
        Ok(all)
    }
}
