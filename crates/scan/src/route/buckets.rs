//! The finished buckets of charts, kept by the node that was asked for them.
//!
//! Tiles save a refresh from reading old rows, but it would still merge, send and finish every bucket
//! of every partition: some hundreds times some dozens, of which a few have changed. So this node keeps
//! a chart's finished groups, and tells the replicas which buckets it [knows](Known), and at which
//! stamp. They leave those out, and say instead whether a write has touched any of them since. If one
//! has, they are asked again for more.
//!
//! Stamps mean the same on every replica, so what is kept here outlives the loss of a node.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::TimestampMicrosecondType;
use trefoil_catalog::Catalog;
use trefoil_model::{Filter, Grid, Grouping, PartitionId, Result, Stamp, TableId, TimeRange};
use trefoil_resources::{Cache, Share};
use trefoil_sql::failure::from_arrow;
use trefoil_store::Known;

use super::routed::Route;

const SECOND: i64 = 1_000_000;
/// A chart's latest buckets are always asked for: at first those of this much time, and after a late
/// row those of a little more than its lateness, up to the second figure.
const FIRST_MARGIN: i64 = 15 * SECOND;
const MAX_MARGIN: i64 = 600 * SECOND;
/// A chart of fewer groups is not worth keeping, and one of more bytes would push out too many.
const MIN_GROUPS: usize = 8;
const MAX_BYTES: usize = 8 << 20;
const USUAL_BYTES: u64 = 16 << 10;
const KEY_BYTES: usize = 1 << 10;

/// The finished buckets of the charts that this node has lately answered.
pub struct Buckets(Cache<Key, Arc<Chart>>);

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    table: TableId,
    /// Without its time.
    filter: Filter,
    grouping: Arc<Grouping>,
    /// Keeps an hour's chart from taking the place of a day's.
    size: u32,
    /// The layout that was insisted on, so that an answer from it is from no other.
    layout: Option<usize>,
}

/// The groups of some whole buckets at one stamp, in order.
struct Chart {
    stamp: Stamp,
    time: TimeRange,
    /// When its window ended, or its last bucket that had rows if that is earlier.
    end: i64,
    /// Those that it was read from. A window that expires or is restored changes them, with no write.
    partitions: Vec<PartitionId>,
    groups: RecordBatch,
    margin: i64,
}

/// One refresh of a chart.
pub(super) struct Refresh<'a> {
    buckets: &'a Buckets,
    key: Key,
    route: &'a Route,
    grid: Grid,
    partitions: Vec<PartitionId>,
    earlier: Option<Arc<Chart>>,
    /// The buckets that it takes from the earlier one.
    taken: TimeRange,
    margin: i64,
    misses: u32,
}

impl Default for Buckets {
    fn default() -> Self {
        Self(Cache::new("finished_buckets", Share::Tiles, Self::bytes(), USUAL_BYTES))
    }
}

impl Buckets {
    /// Their part of the memory for tiles.
    pub fn bytes() -> u64 {
        Share::Tiles.bytes() / 10
    }

    /// Nothing, unless each of the grouping's groups lies in one bucket.
    pub(super) fn refresh<'a>(
        &'a self,
        route: &'a Route,
        grouping: &Arc<Grouping>,
        catalog: &Catalog,
    ) -> Option<Refresh<'a>> {
        let Grouping { grid, time_keys, .. } = grouping.answer();
        let grid = grid.filter(|_| route.shortcuts && route.tiles && time_keys.is_empty())?;
        let wanted = route.filter.time;
        // An end that is open is as far away as any, and then the other says little about the length.
        let length = wanted.last.abs_diff(wanted.first).min(1 << 50);
        let key = Key {
            table: route.entry.id,
            filter: Filter { time: TimeRange::default(), ..route.filter.clone() },
            grouping: grouping.clone(),
            size: (length + length / 3).max(1).ilog2(),
            layout: route.targets.first().and_then(|it| match it.replicas[..] {
                [only] => Some(only.layout),
                _ => None,
            }),
        };
        let mut partitions: Vec<_> = route.targets.iter().map(|target| target.partition).collect();
        partitions.sort_unstable();
        // A forced recovery can take rows away without a write, and no replica would report that.
        let earlier = self.0.get(&key).filter(|it| catalog.check_barrier(it.stamp).is_ok());
        if earlier.as_ref().is_some_and(|chart| chart.stamp > route.stamp) {
            return None;
        }
        let margin = earlier.as_ref().map_or(FIRST_MARGIN, |chart| chart.margin);
        let earlier = earlier.filter(|chart| chart.partitions == partitions);
        let taken = earlier.as_ref().map_or(NOTHING, |chart| {
            let settled = TimeRange { last: chart.end.saturating_sub(margin), ..chart.time };
            grid.whole_buckets(settled.intersect(chart.time).intersect(wanted))
        });
        Some(Refresh {
            buckets: self,
            key,
            route,
            grid,
            partitions,
            earlier,
            taken,
            margin,
            misses: 0,
        })
    }
}

const NOTHING: TimeRange = TimeRange { first: 0, last: -1 };

impl Refresh<'_> {
    /// What the replicas need not send.
    pub fn known(&self) -> Option<Known> {
        let chart = self.earlier.as_ref().filter(|_| !self.taken.is_empty())?;
        Some(Known { stamp: chart.stamp, time: self.taken })
    }

    /// Gives up at least the buckets in which rows have `changed`. The second time, it gives up all.
    pub fn give_up(&mut self, changed: TimeRange) {
        let end = self.earlier.as_ref().map_or(changed.last, |chart| chart.end);
        let lateness = end.saturating_sub(changed.first);
        if lateness <= MAX_MARGIN {
            self.margin = self.margin.max(lateness + lateness / 4).min(MAX_MARGIN);
        }
        self.misses += 1;
        self.taken =
            if self.misses > 1 { NOTHING } else { longer_side(self.taken, changed, self.grid) };
    }

    /// The whole answer, given the groups that the replicas sent. It is kept for the next refresh.
    pub fn finish(self, sent: RecordBatch) -> Result<RecordBatch> {
        let all = match self.earlier.as_ref().filter(|_| !self.taken.is_empty()) {
            Some(chart) => {
                let (before, after) =
                    (rows_before(&sent, self.taken.first), rows_before(&sent, self.taken.last + 1));
                let parts = [
                    sent.slice(0, before),
                    within(&chart.groups, self.taken),
                    sent.slice(after, sent.num_rows() - after),
                ];
                compacted(concat_batches(sent.schema_ref(), &parts).map_err(from_arrow)?)?
            }
            None => sent,
        };
        let time = self.grid.whole_buckets(self.route.filter.time);
        let (groups, bytes) = (within(&all, time), all.get_array_memory_size());
        if groups.num_rows() >= MIN_GROUPS && bytes <= MAX_BYTES {
            let latest =
                starts(&all).last().map_or(time.last, |&start| self.grid.bucket(start).last);
            let Self { buckets, key, route, partitions, margin, .. } = self;
            let end = latest.min(route.filter.time.last);
            let texts = postcard::experimental::serialized_size(&(&key.filter, &key.grouping));
            let bytes = bytes + KEY_BYTES + texts.unwrap_or(0) + size_of_val(&partitions[..]);
            let chart = Chart { stamp: route.stamp, time, end, partitions, groups, margin };
            buckets.0.insert(key, Arc::new(chart), bytes as u64);
        }
        Ok(all)
    }
}

/// The whole buckets of `time` before `changed`, or those after it if they are more.
fn longer_side(time: TimeRange, changed: TimeRange, grid: Grid) -> TimeRange {
    let before = TimeRange { last: changed.first.saturating_sub(1), ..time };
    let after = TimeRange { first: changed.last.saturating_add(1), ..time };
    let [before, after] = [before, after].map(|side| grid.whole_buckets(side.intersect(time)));
    if before.last - before.first >= after.last - after.first { before } else { after }
}

fn starts(groups: &RecordBatch) -> &[i64] {
    groups.column(0).as_primitive::<TimestampMicrosecondType>().values()
}

fn rows_before(groups: &RecordBatch, time: i64) -> usize {
    starts(groups).partition_point(|&start| start < time)
}

fn within(groups: &RecordBatch, time: TimeRange) -> RecordBatch {
    let first = rows_before(groups, time.first);
    groups.slice(first, rows_before(groups, time.last + 1) - first)
}

/// Joining texts keeps the buffers of all the parts, so a chart would keep those of every refresh.
fn compacted(groups: RecordBatch) -> Result<RecordBatch> {
    let compact = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) if texts.data_buffers().len() > 1 => Arc::new(texts.gc()) as Arc<dyn Array>,
        _ => column.clone(),
    };
    RecordBatch::try_new(groups.schema(), groups.columns().iter().map(compact).collect())
        .map_err(from_arrow)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_buckets_that_no_change_lies_in_are_taken() {
        let (grid, range) =
            (Grid { width: 10, origin: 3 }, |first, last| TimeRange { first, last });
        assert_eq!(grid.whole_buckets(range(3, 42)), range(3, 42));
        assert_eq!(grid.whole_buckets(range(4, 41)), range(13, 32));
        assert_eq!(grid.whole_buckets(range(4, 21)), NOTHING);
        assert_eq!(longer_side(range(3, 102), range(72, 73), grid), range(3, 62));
        assert_eq!(longer_side(range(3, 102), range(20, 23), grid), range(33, 102));
        assert_eq!(longer_side(range(3, 102), TimeRange::default(), grid), NOTHING);
    }
}
