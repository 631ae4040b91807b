//! A replica's share of an [outer](Outer) aggregate, such as the sum over turbines of their means.
//!
//! Its inner groups are worked out a *slice* of time after another, and are [folded](super::fold) into
//! the outer ones at once. Only those are cached, in tiles of whole buckets, and sent. So a partition's
//! million inner cells never take more memory than one slice does.
//!
//! An inner group can be finished here only if no other partition has rows of it. It stays *loose*, and is
//! sent as it is, if its bucket reaches beyond this partition's window, or if the asker says that its
//! tags are [shared](Outer::shared). All other tags are *claimed*, so that the asker can tell if they are.

use std::collections::VecDeque;
use std::sync::Arc;

use trefoil_model::{Grid, Grouping, Outer, Result, ShardKey, TimeRange};

use super::cache::{Entry, Key};
use super::fold::{FOLDED_AT_ONCE, Fold};
use super::formulas::declined;
use super::groups::{Groups, Resolved};
use super::partial::{Partial, count_intervals, intervals};
use super::question::Question;
use super::reuse::Reusable;
use super::stretches::Stretches;
use super::sweep::Sweep;
use super::tiles::{self, PHASES, SECOND, Tile};
use super::tiling::Tiling;
use super::{Strategy, Totals, finish, most_cells};

const SLICE_CELLS: usize = 1 << 17;
/// A cell costs as much whether or not it has rows, so a scan is better for very fine buckets.
const MAX_INNER_CELLS: u64 = 1 << 24;
/// Wider buckets have too many rows to read again at each refresh and for each correction. So their inner
/// groups have tiles of their own, at the window's start and for its last minutes.
const WIDE: i64 = 40 * SECOND;
const RECENT: i64 = 540 * SECOND;

pub struct Nested {
    pub question: Arc<Question>,
    /// The series whose inner groups the gaps are for: all, and then those of each patch.
    resolved: Arc<Resolved>,
    /// If its buckets are wide: the last of its time, in whole buckets but for the end.
    recent: Option<TimeRange>,
    grid: Grid,
    fold: Fold,
    groups: Arc<Groups>,
    /// For each inner group, its outer one, unless its tags are shared.
    targets: Vec<Option<u32>>,
    /// The buckets that lie within the partition's window.
    own: TimeRange,
    partial: Partial,
    pub tiling: Option<Tiling>,
    /// The times whose inner groups are still to be worked out.
    gaps: VecDeque<TimeRange>,
    /// Those of the slice in hand.
    slice: Vec<TimeRange>,
    claims: Vec<ShardKey>,
    loose: Vec<Totals>,
}

impl Nested {
    /// For the part of the filter's `time` that may have rows, with the cache's entry if it has tiles.
    pub fn new(
        question: &Arc<Question>,
        resolved: Arc<Resolved>,
        time: TimeRange,
        cached: Option<(Key, Option<Entry>)>,
    ) -> Result<Self> {
        let Question { version, filter, aggregate, .. } = &**question;
        let Grouping { grid: Some(grid), outer: Some(outer), .. } = question.grouping() else {
            return Err(declined("an outer aggregate has no inner buckets"));
        };
        let (Outer { grouping, shared, is_census, .. }, grid) = (&**outer, *grid);
        let window = version.window.unwrap_or_else(|| version.table.window_of(time.first));
        let groups = resolved.outer.clone().expect("it has an outer aggregate");
        let mut claims = resolved.groups.hashes(version, window.first);
        let is_alone = |claim: &ShardKey| shared.binary_search(claim).is_err();
        let target = |(&leader, claim)| is_alone(claim).then(|| groups.of(leader));
        let targets = Vec::from_iter(resolved.groups.leaders().iter().zip(&claims).map(target));
        claims.retain(is_alone);

        let (fold, own) = (Fold::new(&version.table, aggregate)?, grid.whole_buckets(window));
        let mut partial = Partial::new(&fold.parts, groups.len(), false);
        let buckets = count_intervals(time, Some(grid));
        if buckets.saturating_mul(targets.len() as u64) > MAX_INNER_CELLS
            || count_intervals(time, grouping.grid) * groups.len() as u64 > most_cells(&partial)
        {
            return Err(declined("it has too many groups"));
        }
        let (now, is_wide) =
            (version.time_of(question.stamp), grid.width > WIDE && cached.is_some());
        let first = grid.bucket(time.last.min(now).saturating_sub(RECENT)).first;
        let recent = is_wide.then(|| filter.time.intersect(TimeRange { first, last: i64::MAX }));
        let (tiling, mut gaps) = match cached {
            _ if *is_census => (None, Vec::new()),
            // Tiles would lack the loose groups.
            Some((key, found)) if claims.len() == targets.len() => {
                // As `super::phase` explains, each has tiles that begin at other buckets.
                let shift = grid.width.checked_mul((key.digest() % PHASES) as i64);
                let origin =
                    shift.and_then(|it| it.checked_add(grid.origin)).unwrap_or(grid.origin);
                let tiles = tiles_of(Grid { origin, ..grid }, (filter.time, time, now), own);
                // One group is never patched. Wide buckets are mended in their inner tiles instead.
                let patched = if is_wide { Arc::new(groups.united()) } else { Arc::clone(&groups) };
                let resolved = Arc::new(resolved.regrouped(patched));
                let reusable = Reusable::of(found.as_ref(), question, &resolved);
                let (tiling, gaps) = Tiling::new(
                    (question, &resolved),
                    (key, found.clone()),
                    (tiles, &reusable),
                    &mut partial,
                );
                (Some(tiling), gaps)
            }
            _ => {
                let gaps = Vec::from_iter(question.unknown_in(time));
                partial.add_intervals(gaps.iter().flat_map(|&gap| intervals(gap, grouping.grid)));
                (None, gaps)
            }
        };
        gaps.iter_mut().for_each(|gap| *gap = gap.intersect(time));
        gaps.retain(|gap| !gap.is_empty());
        if question.unknown_in(time).next().is_none() {
            claims.clear();
        }
        Ok(Self {
            question: Arc::clone(question),
            resolved,
            recent,
            grid,
            fold,
            groups,
            targets,
            own,
            partial,
            tiling,
            gaps: gaps.into(),
            slice: Vec::new(),
            claims,
            loose: Vec::new(),
        })
    }

    /// The work for the next slice, if there is one.
    pub fn next_slice(&mut self) -> Result<Option<(Sweep, Strategy)>> {
        if self.gaps.is_empty()
            && let Some((outer, times)) = self.tiling.as_mut().and_then(|it| it.patches.pop())
        {
            self.resolved = Arc::new(outer.regrouped(Arc::clone(&self.resolved.groups)));
            self.gaps = times.into();
        }
        let Some(&first) = self.gaps.front() else { return Ok(None) };
        let grid = self.grid;
        let old = self.recent.map_or(i64::MAX, |recent| recent.first.saturating_sub(1));
        if let Some(recent) = self.recent.filter(|_| first.first > old) {
            self.slice = self.gaps.drain(..).collect();
            return self.by_tiles(recent).map(Some);
        }
        let is_edge = |gap: TimeRange| old < i64::MAX && count_intervals(gap, Some(grid)) <= 2;
        if is_edge(first) {
            self.slice = self.gaps.drain(..1).collect();
            return self.by_tiles(first).map(Some);
        }
        let (mut room, mut slice) = ((SLICE_CELLS / self.targets.len()).max(1), Vec::new());
        while room > 0
            && let Some(gap) = self.gaps.pop_front_if(|gap| gap.first <= old && !is_edge(*gap))
        {
            let buckets = intervals(TimeRange { last: gap.last.min(old), ..gap }, Some(grid));
            let (count, last) = buckets.take(room).fold((0, 0), |it, at| (it.0 + 1, at.last));
            if last < gap.last {
                self.gaps.push_front(TimeRange { first: last + 1, ..gap });
            }
            slice.push(TimeRange { last, ..gap });
            room -= count;
        }
        let mut sweep = Sweep::new(&self.question, &self.resolved);
        sweep.partial.add_intervals(slice.iter().flat_map(|&time| intervals(time, Some(grid))));
        sweep.cover(&slice);
        self.slice = slice;
        Ok(Some((sweep, Strategy::Whole)))
    }

    /// The work for the slice in hand, from the inner tiles of a time that holds it.
    fn by_tiles(&self, time: TimeRange) -> Result<(Sweep, Strategy)> {
        let before = self.grid.whole_buckets(TimeRange { last: self.slice[0].first - 1, ..time });
        super::plan(&Arc::new(self.question.inner(time, before)?), false)
    }

    /// About how many times as long as the slice in hand all that is left will take.
    pub fn slices_left(&self) -> f64 {
        let in_hand: f64 = self.slice.iter().map(|time| time.length()).sum();
        1.0 + self.gaps.iter().map(|gap| gap.length()).sum::<f64>() / in_hand.max(1.0)
    }

    /// About the memory that it takes, beside the slice in hand.
    pub fn bytes(&self) -> usize {
        self.partial.bytes() + self.loose.iter().map(Totals::bytes).sum::<usize>()
    }

    /// Takes in the inner groups of a slice, which `sweep` has worked out.
    pub fn add(&mut self, inner: &Partial, sweep: &Sweep) -> Result<()> {
        let Question { version, aggregate, parts, .. } = &*sweep.question;
        let mut cells = Vec::with_capacity(inner.sheet.len().min(FOLDED_AT_ONCE));
        let (mut targets, mut loose) = (Stretches::default(), Vec::new());
        let fold = |cells: &mut Vec<usize>, targets: &mut Stretches, outer: &mut Partial| {
            let measures = finish::measures(&version.table, aggregate, parts, &inner.sheet, cells)?;
            cells.clear();
            self.fold.add(measures, std::mem::take(targets), &mut outer.sheet)
        };
        let alike = self.targets.chunk_by(|a, b| a == b).flat_map(|it| it.chunks(FOLDED_AT_ONCE));
        let alike = Vec::from_iter(alike);
        let is_wanted = |time: TimeRange| self.slice.iter().any(|it| it.overlaps(time));
        for (at, interval) in inner.intervals.iter().enumerate().filter(|it| is_wanted(*it.1)) {
            let is_own = self.own.contains(interval.first);
            let first = self.partial.interval_at(interval.first) * self.partial.groups;
            let rows = &inner.sheet.rows[at * inner.groups..][..inner.groups];
            // The sweep may know of more groups, but only by series that have no rows at the stamp.
            let mut rest = (at * inner.groups..).zip(rows);
            for alike in &alike {
                let own = rest.by_ref().take(alike.len());
                let Some(group) = alike[0].filter(|_| is_own) else {
                    loose.extend(own.filter(|it| *it.1 > 0).map(|it| it.0));
                    continue;
                };
                if cells.len() + alike.len() > FOLDED_AT_ONCE {
                    fold(&mut cells, &mut targets, &mut self.partial)?;
                }
                // Whether a short bucket has a row is as good as random, so nothing branches on it.
                let mut len = cells.len();
                cells.resize(len + alike.len(), 0);
                for (cell, &rows) in own {
                    (cells[len], len) = (cell, len + usize::from(rows > 0));
                }
                cells.truncate(len);
                if cells.len() > targets.rows() {
                    targets.extend(first as u32 + group, cells.len());
                }
            }
        }
        if !cells.is_empty() {
            fold(&mut cells, &mut targets, &mut self.partial)?;
        }
        if !loose.is_empty() {
            self.loose.push(Totals::of_cells(inner, loose, &sweep.question, &sweep.resolved));
        }
        match self.loose.iter().map(Totals::len).sum::<usize>() as u64 <= most_cells(inner) {
            true => Ok(()),
            false => Err(declined("too many of its groups are in other partitions too")),
        }
    }

    /// Its totals, once it has taken in every slice.
    pub fn finish(mut self) -> Result<Totals> {
        let (question, outer) = (&self.question, self.question.aggregate.answer());
        self.partial.sheet.compact(outer)?;
        if let Some((tiling, cache)) = self.tiling.zip(question.cache.as_ref()) {
            self.partial = tiling.finish(question, &self.partial, cache)?;
        }
        let (cells, version) = (self.partial.occupied(), &question.version);
        let folded =
            Totals::of_groups(&self.partial, cells, outer.grouping.grid, (&self.groups, version));
        Ok(Totals { loose: Totals::merge(self.loose).cells, claims: self.claims, ..folded })
    }
}

/// Tiles of whole buckets, as [`tiles::cover`] would give. Only those of the partition's `own` last.
fn tiles_of(
    grid: Grid,
    (wanted, held, now): (TimeRange, TimeRange, i64),
    own: TimeRange,
) -> Vec<Tile> {
    let passing = |time: TimeRange| (!time.is_empty()).then_some(Tile { time, lasts: false });
    if !held.overlaps(own) || own.is_empty() {
        return Vec::from_iter(passing(held));
    }
    let before = passing(TimeRange { last: own.first - 1, ..held });
    let after = passing(TimeRange { first: own.last + 1, ..held });
    let within = tiles::cover_buckets(grid, wanted.intersect(own), held.intersect(own), now);
    before.into_iter().chain(within).chain(after).collect()
}
