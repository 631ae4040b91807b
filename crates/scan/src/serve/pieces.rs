//! Runs a [local](Local) plan one *piece* at a time: some of one partition's times, or of its values of a tag.
//!
//! A piece is small enough for the rows that its joins and sorts keep to stay in the processor's cache.

use std::cmp::{max_by, min_by};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use trefoil_dialect::bounded::Footprint;
use trefoil_model::{Filter, PartitionId, Tag, TagRange, TagSet, TimeRange};
use trefoil_store::View;

use super::loans::Loans;
use super::morsels::{Morsels, in_steps};
use super::tag_tests;
use crate::barrier::{self, BarrierKind};
use crate::messages::Local;
use crate::operators::stand_in::{self, Plan, StandIn};

/// About how many rows a piece keeps. One of up to twice as many is not divided.
const ROWS: u64 = 1 << 16;
const MOST_ROWS: u64 = 6 * ROWS;
/// Opening a block costs about as much as working on so many rows.
const ROWS_PER_BLOCK: u64 = 256;
const ROWS_PER_VALUE: u64 = 8;
const MAX_PARTS: u64 = 256;
/// A series' run is decoded from its start, and mostly lies between two multiples of this.
const RUN: i64 = 300_000_000;

/// The pieces of one request that no lane has taken yet.
pub(super) struct Pieces {
    local: Arc<Local>,
    loans: Arc<Loans>,
    waiting: Mutex<Vec<Piece>>,
    /// Held while a piece is divided, so that no lane takes the work for done.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Piece {
    partition: PartitionId,
    view: View,
    times: TimeRange,
    tags: Vec<(usize, TagRange)>,
}

impl Pieces {
    pub fn new(local: Arc<Local>, loans: Arc<Loans>, views: Vec<(PartitionId, View)>) -> Arc<Self> {
        let whole = |(partition, view)| Piece {
            partition,
            times: TimeRange::default(),
            view,
            tags: Vec::new(),
        };
        let waiting = Mutex::new(views.into_iter().map(whole).collect());
        Arc::new(Self { local, loans, waiting, turn: Default::default() })
    }

    /// Makes one lane's copy of a fragment, whose scans read `sides`, run its local plan for each piece that it takes.
    pub fn feed(
        self: &Arc<Self>,
        fragment: Plan,
        sides: Arc<[Arc<Morsels>]>,
        footprint: Footprint,
    ) -> Result<Plan> {
        let replace = |plan: Plan| {
            if plan.is::<StandIn>() || barrier::only_forgets(&plan) {
                return Ok(Transformed::yes(StandIn::plan(plan, move |plan, lane, task| {
                    Ok(in_steps(stand_in::execute(plan, lane, task)?, footprint))
                })));
            } else if barrier::kind_of(&plan) != Some(BarrierKind::Pieces) {
                return Ok(Transformed::no(plan));
            }
            let (pieces, sides) = (self.clone(), sides.clone());
            Ok(Transformed::yes(StandIn::plan(plan, move |plan, _, task| {
                let state = (pieces.clone(), sides.clone(), plan.children()[0].clone(), task);
                let each = stream::try_unfold(state, async |state| {
                    let (pieces, sides, plan, task) = &state;
                    if !pieces.load_next(sides).await? {
                        return Result::<_>::Ok(None);
                    }
                    Ok(Some((stand_in::execute(plan, 0, task.clone())?, state)))
                });
                let all = RecordBatchStreamAdapter::new(plan.schema(), each.try_flatten());
                Ok(in_steps(Box::pin(all), footprint))
            })))
        };
        Ok(fragment.transform_up(replace)?.data)
    }

    /// Gives each side the morsels of another piece, unless none is left.
    async fn load_next(&self, sides: &[Arc<Morsels>]) -> Result<bool> {
        sides.iter().for_each(|morsels| morsels.clear());
        loop {
            tokio::task::yield_now().await;
            let turn = self.turn.lock().await;
            let Some(piece) = self.waiting.lock().pop() else { return Ok(false) };
            let (partition, view) = (piece.partition, &piece.view);
            let blame = |error| sides[0].blame(partition, error);
            let loan = self.loans.take(partition, view).await.map_err(blame)?;
            let filters =
                Vec::from_iter(self.local.sides.iter().map(|it| piece.narrow(&it.filter)));
            for filter in &filters {
                tag_tests::evaluate(filter, view).await;
            }
            let parts = piece.divided(&self.local, &filters).map_err(blame)?;
            if parts.len() > 1 {
                self.waiting.lock().extend(parts.into_iter().rev());
                continue;
            }
            drop(turn);
            for (morsels, filter) in sides.iter().zip(&filters) {
                morsels.plan((partition, view), filter, loan.clone()).await.map_err(blame)?;
            }
            return Ok(true);
        }
    }
}

impl Piece {
    fn narrow(&self, filter: &Filter) -> Filter {
        let mut filter = Filter { time: filter.time.intersect(self.times), ..filter.clone() };
        for (column, range) in &self.tags {
            let set = filter.tags.entry(*column).or_insert(TagSet(vec![(Unbounded, Unbounded)]));
            set.0 = set.0.iter().filter_map(|own| intersection(own, range)).collect();
        }
        filter
    }

    /// Its parts, if it is too large and has any. `filters` are those of its sides.
    fn divided(&self, local: &Local, filters: &[Filter]) -> trefoil_model::Result<Vec<Self>> {
        let (mut rows, mut largest) = (0, (0, &filters[0]));
        for (_, filter) in
            local.sides.iter().zip(filters).filter(|it| it.0.is_kept && !it.1.time.is_empty())
        {
            let own = self.view.estimate(filter)?.matching_rows;
            rows += own;
            largest = std::cmp::max_by_key(largest, (own, filter), |it| it.0);
        }
        if rows <= 2 * ROWS {
            return Ok(Vec::new());
        }
        let (count, (_, filter)) = ((rows / ROWS).min(MAX_PARTS), largest);
        let by_time = |unit| {
            let slices = slices(self.times, filter.time.intersect(self.view.times()), count, unit)
                .filter(|_| local.is_by_time);
            Vec::from_iter(slices.map(|times| Self { times, ..self.clone() }))
        };
        let whole_runs = by_time(RUN);
        if whole_runs.len() > 1 {
            return Ok(whole_runs);
        }
        for &column in &local.tags {
            let parts = self.by_tag(filter, column, count)?;
            let [first, _, ..] = &parts[..] else { continue };
            // If the layout does not keep a tag's values apart, each part opens many blocks for its few rows.
            let opened = self.view.estimate(&first.narrow(filter))?.blocks;
            // And each holds all of the tag's values against its own.
            let overhead =
                opened * ROWS_PER_BLOCK + self.view.values_of_tag(column)? as u64 * ROWS_PER_VALUE;
            let fewer = rows / overhead.clamp(ROWS, MOST_ROWS);
            return if 2 * fewer > count { Ok(parts) } else { self.by_tag(filter, column, fewer) };
        }
        Ok(if rows > MOST_ROWS { by_time(1) } else { Vec::new() })
    }

    fn by_tag(
        &self,
        filter: &Filter,
        column: usize,
        count: u64,
    ) -> trefoil_model::Result<Vec<Self>> {
        let cuts = self.view.quantiles_of_tag(filter, column, count as usize)?;
        let starts = [Unbounded].into_iter().chain(cuts.iter().cloned().map(Included));
        let ends = cuts.iter().cloned().map(Excluded).chain([Unbounded]);
        let part =
            |range| Self { tags: [&self.tags[..], &[(column, range)]].concat(), ..self.clone() };
        Ok(starts.zip(ends).map(part).collect())
    }
}

/// Cuts `times` at multiples of `unit`, so that the slices have about one in `count` of the times of the `rows`.
fn slices(
    times: TimeRange,
    rows: TimeRange,
    count: u64,
    unit: i64,
) -> impl Iterator<Item = TimeRange> {
    let step = ((rows.last.abs_diff(rows.first) / count.max(2)) as i64 / unit).max(1) * unit;
    let after = move |time: &i64| {
        time.checked_add(step - time.rem_euclid(step)).filter(|&it| it <= rows.last)
    };
    let cuts = std::iter::successors(after(&rows.first), after);
    let ends = cuts.clone().map(|cut| cut - 1).chain([times.last]);
    [times.first].into_iter().chain(cuts).zip(ends).map(|(first, last)| TimeRange { first, last })
}

/// The values that are in both intervals, unless it is plain that there are none.
fn intersection(a: &TagRange, b: &TagRange) -> Option<TagRange> {
    fn end(bound: &Bound<Tag>) -> Option<(&Tag, bool)> {
        match bound {
            Included(tag) => Some((tag, true)),
            Excluded(tag) => Some((tag, false)),
            Unbounded => None,
        }
    }
    let as_start = |bound| end(bound).map(|(tag, is_in)| (tag, !is_in));
    let as_end = |bound| (end(bound).is_none(), end(bound));
    let low = max_by(&a.0, &b.0, |a, b| as_start(*a).cmp(&as_start(*b)));
    let high = min_by(&a.1, &b.1, |a, b| as_end(*a).cmp(&as_end(*b)));
    let is_empty = end(low)
        .zip(end(high))
        .is_some_and(|(low, high)| low.0 > high.0 || low.0 == high.0 && !(low.1 && high.1));
    (!is_empty).then(|| (low.clone(), high.clone()))
}

#[cfg(test)]
mod tests {
    use std::ops::RangeBounds;

    use super::*;

    #[test]
    fn slices_leave_no_time_out_and_have_none_twice() {
        let (range, all) = (|first, last| TimeRange { first, last }, TimeRange::default());
        let cases =
            [(all, all), (all, range(5, 5)), (all, range(-7, 93)), (range(0, 10), range(0, 1))];
        for (times, rows) in cases {
            for (count, unit) in [(2, 1), (3, 10), (256, 1), (7, RUN)] {
                let mut next = Some(times.first);
                for slice in slices(times, rows, count, unit) {
                    assert!(Some(slice.first) == next && slice.overlaps(rows));
                    next = slice.last.checked_add(1);
                }
                assert_eq!(next, times.last.checked_add(1));
            }
        }
    }

    #[test]
    fn an_intersection_has_just_the_values_of_both_intervals() {
        let ends = (1..4).map(Tag::Integer).flat_map(|it| [Included(it.clone()), Excluded(it)]);
        let ends = Vec::from_iter(ends.chain([Unbounded]));
        let ranges =
            Vec::from_iter(ends.iter().flat_map(|a| ends.iter().map(|b| (a.clone(), b.clone()))));
        for (a, b) in ranges.iter().flat_map(|a| ranges.iter().map(move |b| (a, b))) {
            for tag in (0..5).map(Tag::Integer) {
                let found = intersection(a, b).is_some_and(|both| both.contains(&tag));
                assert_eq!(found, a.contains(&tag) && b.contains(&tag), "{a:?} {b:?}");
            }
        }
    }
}
