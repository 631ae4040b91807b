//! Reading windows from the newest back, for an aggregate that needs only the latest row of each group.
//!
//! That is a last value, or no measure at all, as in a drop-down. A row of an older window cannot change a group that a
//! newer one has settled. So an older partition is read only if its [listing](super::directory) leaves room for
//! some other group: if not every combination of its values of the grouping's tags has been found.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use foldhash::{HashMap, HashSet};
use trefoil_catalog::Partition;
use trefoil_model::{Filter, Grouping, Result, Tag};
use trefoil_sql::failure::from_arrow;
use trefoil_store::Totals;

use super::directory::List;
use super::fetch::Fetch;
use super::routed::{FEW_GROUPS, Route};
use super::target::Target;

/// The windows of each round but the last, which takes all that are left.
const ROUNDS: [usize; 2] = [1, 7];

impl Fetch {
    /// The totals of a route's partitions, or of enough of them.
    pub async fn totals(&self, route: &Route, grouping: &Arc<Grouping>) -> Result<Vec<Totals>> {
        // What a formula makes of tags or times cannot be told from a listing.
        let is_plain = grouping.tag_keys.is_empty() && grouping.time_keys.is_empty();
        let spans_windows = route.entry.window_of(route.times.first).last < route.times.last;
        match route.shortcuts && grouping.needs_only_latest() && is_plain && spans_windows {
            true => Box::pin(self.newest_first(route, grouping)).await,
            false => self.run(route.targets.clone()).await,
        }
    }

    async fn newest_first(&self, route: &Route, grouping: &Arc<Grouping>) -> Result<Vec<Totals>> {
        let all = HashMap::from_iter(route.entry.partitions().map(|it| (it.id, it)));
        let with_partition = |target: &Target| Some((*all.get(&target.partition)?, target.clone()));
        let Some(mut left) = route.targets.iter().map(with_partition).collect::<Option<Vec<_>>>()
        else {
            return self.run(route.targets.clone()).await;
        };
        let mut totals = Vec::new();
        for windows in ROUNDS {
            let starts =
                BTreeSet::from_iter(left.iter().map(|(partition, _)| partition.time.first));
            let Some(&first) = starts.iter().nth_back(windows - 1) else { break };
            let newest = left.extract_if(.., |(partition, _)| partition.time.first >= first);
            totals.extend(self.run(newest.map(|(_, target)| target).collect()).await?);
            if left.is_empty() || totals.iter().map(Totals::len).sum::<usize>() > FEW_GROUPS {
                break;
            }
            let partitions = Vec::from_iter(left.iter().map(|&(partition, _)| partition.clone()));
            let mut may_add =
                self.may_add_groups(route, grouping, &totals, &partitions).await?.into_iter();
            left.retain(|_| may_add.next() != Some(false));
        }
        totals.extend(self.run(left.into_iter().map(|(_, target)| target).collect()).await?);
        Ok(totals)
    }

    /// Whether each of some older partitions may have a group that the `totals` of newer windows leave open.
    async fn may_add_groups(
        &self,
        route: &Route,
        grouping: &Arc<Grouping>,
        totals: &[Totals],
        partitions: &[Arc<Partition>],
    ) -> Result<Vec<bool>> {
        let (table, found) = (&route.entry.table, Totals::merge(totals.to_vec()));
        if found.is_empty() {
            return Ok(vec![true; partitions.len()]);
        }
        let found = found.into_batch(table, &self.dispatcher.scanner.compile(grouping)?)?;
        let settled = settled_groups(&found, grouping.tags.len())?;
        if grouping.tags.is_empty() {
            return Ok(vec![settled.is_empty(); partitions.len()]);
        }
        let tag = |column: &usize| table.tags.iter().position(|tag| tag == column);
        let mut judged = HashMap::default();
        let listings = self.dispatcher.listings(partitions, route.stamp, false).await;
        let may_add = listings.iter().map(|listing| {
            let lists =
                grouping.tags.iter().map(|column| listing.as_ref()?.list(table, tag(column)?));
            let Some(lists) = lists.collect::<Option<Vec<_>>>() else { return true };
            *judged.entry(Vec::from_iter(lists.iter().map(|list| list.id))).or_insert_with(|| {
                !are_all_settled(&lists, (&grouping.tags, &route.filter), &settled)
            })
        });
        Ok(may_add.collect())
    }
}

/// The tags of those groups that have all their measures. A null may only mean that no row has had a value yet.
fn settled_groups(groups: &RecordBatch, keys: usize) -> Result<HashSet<Vec<Tag>>> {
    let values = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) => Ok(texts.iter().map(|text| text.map(Tag::from)).collect()),
        None => {
            let integers = cast(column, &DataType::Int64).map_err(from_arrow)?;
            Ok(integers.as_primitive::<Int64Type>().iter().map(|it| it.map(Tag::Integer)).collect())
        }
    };
    let (tags, measures) = groups.columns().split_at(keys);
    let tags: Vec<Vec<Option<Tag>>> = tags.iter().map(values).collect::<Result<_>>()?;
    let nulls = Vec::from_iter(measures.iter().filter_map(|measure| measure.logical_nulls()));
    let rows = (0..groups.num_rows()).filter(|&row| nulls.iter().all(|it| it.is_valid(row)));
    Ok(rows.filter_map(|row| tags.iter().map(|tag| tag[row].clone()).collect()).collect())
}

/// Whether every combination of the listed values of some columns is settled, as far as a filter's sets allow it.
fn are_all_settled(
    lists: &[&List],
    (columns, filter): (&[usize], &Filter),
    settled: &HashSet<Vec<Tag>>,
) -> bool {
    let mut combinations = vec![Vec::new()];
    for (list, column) in lists.iter().zip(columns) {
        let values = list.values.within(filter.tags.get(column));
        if combinations.len().saturating_mul(values.len()) > settled.len() {
            return false;
        }
        let extended = |start: &Vec<Tag>| {
            Vec::from_iter(
                values.iter().map(|&value| [&start[..], std::slice::from_ref(value)].concat()),
            )
        };
        combinations = combinations.iter().flat_map(extended).collect();
    }
    combinations.iter().all(|group| settled.contains(group))
}
