//! The finished buckets of charts, kept by the node that was asked for them.
//!
//! Tiles save a refresh from reading old rows, but it would still merge, send and finish every bucket
//! of every partition: some hundreds times some dozens, of which a few have changed. So this node keeps
//! a chart's finished groups, and tells the replicas which buckets it [knows](Known), and at which
//! stamp. They leave those out, and say instead which of them writes have touched since. If there
//! are any, they are asked again with those as gaps.
//!
//! Late rows fall in the last minutes. A small chart always asks for all the buckets of those, and so needs one round.
//! A large one first asks only which have changed, and then for those alone.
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
use trefoil_store::{Known, Totals};

use super::routed::Route;

const SECOND: i64 = 1_000_000;
/// A chart's latest buckets are always asked for: at first those of this much time, and after a late
/// row those of a little more than its lateness, up to the second figure.
const FIRST_MARGIN: i64 = 15 * SECOND;
const MAX_MARGIN: i64 = 600 * SECOND;
/// To ask a node for changes costs about as much as it does to make, send and merge so many bytes of totals.
const ROUND_BYTES: usize = 12 << 10;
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
    /// None until it has been refreshed.
    margin: Option<i64>,
    /// About what each group took in the totals of a node.
    group_bytes: usize,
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
    /// Those of them that have changed, once that is known.
    gaps: Option<Arc<[TimeRange]>>,
    is_large: bool,
    margin: i64,
    /// The bytes of a node's totals.
    reply_bytes: usize,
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
        let margin = earlier.as_ref().and_then(|chart| chart.margin).unwrap_or(FIRST_MARGIN);
        let earlier = earlier.filter(|chart| chart.partitions == partitions);
        let is_large = earlier.as_ref().is_some_and(|chart| {
            let settled = chart.end.saturating_sub(chart.margin.unwrap_or(MAX_MARGIN / 2));
            let fresh = rows_before(&chart.groups, chart.end.saturating_sub(FIRST_MARGIN));
            (fresh - rows_before(&chart.groups, settled)) * chart.group_bytes > ROUND_BYTES
        });
        let taken = earlier.as_ref().map_or(NOTHING, |chart| {
            let last = chart.end.saturating_sub(if is_large { 0 } else { margin });
            let settled = TimeRange { last, ..chart.time };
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
            gaps: None,
            is_large,
            margin,
            reply_bytes: 0,
        })
    }
}

const NOTHING: TimeRange = TimeRange { first: 0, last: -1 };

impl Refresh<'_> {
    /// What the replicas need not send.
    pub fn known(&self) -> Option<Known> {
        let chart = self.earlier.as_ref().filter(|_| !self.taken.is_empty())?;
        Some(match self.gaps.clone() {
            Some(gaps) => Known { stamp: self.route.stamp, time: self.taken, gaps },
            None => Known::new(chart.stamp, self.taken),
        })
    }

    /// Whether the replicas are to say what has changed before they are asked for any bucket.
    pub fn asks_for_changes(&self) -> bool {
        self.is_large && self.gaps.is_none() && !self.taken.is_empty()
    }

    /// Gives up the buckets in which rows have `changed`. The second time, it gives up all.
    pub fn give_up(&mut self, changed: Vec<TimeRange>) {
        let end = self.earlier.as_ref().map_or(i64::MIN, |chart| chart.end);
        let latenesses = changed.iter().map(|it| end.saturating_sub(it.first));
        if let Some(lateness) = latenesses.filter(|it| (0..=MAX_MARGIN).contains(it)).max() {
            self.margin = self.margin.max(lateness + lateness / 4).min(MAX_MARGIN);
        }
        if self.gaps.replace(changed.into()).is_some() {
            self.taken = NOTHING;
        }
    }

    /// Takes note of the size of what the nodes have sent.
    pub fn weigh(&mut self, totals: &[Totals]) {
        let bytes = totals.iter().map(|it| it.bytes() - size_of_val(&it.claims[..]));
        self.reply_bytes = bytes.sum::<usize>() / totals.len().max(1);
    }

    /// The whole answer, given the groups that the replicas sent. It is kept for the next refresh.
    pub fn finish(self, sent: RecordBatch) -> Result<RecordBatch> {
        let group_bytes = self.reply_bytes / sent.num_rows().max(1);
        let all = match self.earlier.as_ref().filter(|_| !self.taken.is_empty()) {
            Some(chart) => {
                let gaps =
                    self.gaps.iter().flat_map(|it| &**it).flat_map(|it| [it.first, it.last + 1]);
                let cuts = [i64::MIN, self.taken.first].into_iter().chain(gaps);
                let cuts = Vec::from_iter(cuts.chain([self.taken.last + 1, i64::MAX]));
                let parts = cuts.windows(2).zip([&sent, &chart.groups].into_iter().cycle());
                let parts =
                    parts.map(|(it, of)| within(of, TimeRange { first: it[0], last: it[1] - 1 }));
                compacted(
                    concat_batches(sent.schema_ref(), &Vec::from_iter(parts))
                        .map_err(from_arrow)?,
                )?
            }
            None => sent,
        };
        let time = self.grid.whole_buckets(self.route.filter.time);
        let (groups, bytes) = (within(&all, time), all.get_array_memory_size());
        if groups.num_rows() >= MIN_GROUPS && bytes <= MAX_BYTES {
            let latest =
                starts(&all).last().map_or(time.last, |&start| self.grid.bucket(start).last);
            let Self { buckets, key, route, partitions, margin, earlier, .. } = self;
            let (stamp, margin) = (route.stamp, earlier.map(|_| margin));
            let end = latest.min(route.filter.time.last);
            let texts = postcard::experimental::serialized_size(&(&key.filter, &key.grouping));
            let bytes = bytes + KEY_BYTES + texts.unwrap_or(0) + size_of_val(&partitions[..]);
            let chart = Chart { stamp, time, end, partitions, groups, margin, group_bytes };
            buckets.0.insert(key, Arc::new(chart), bytes as u64);
        }
        Ok(all)
    }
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
    fn only_whole_buckets_are_taken() {
        let (grid, range) =
            (Grid { width: 10, origin: 3 }, |first, last| TimeRange { first, last });
        assert_eq!(grid.whole_buckets(range(3, 42)), range(3, 42));
        assert_eq!(grid.whole_buckets(range(4, 41)), range(13, 32));
        assert_eq!(grid.whole_buckets(range(4, 21)), NOTHING);
    }
}
