//! Which columns keep the rows of some partitions apart, by the [directory](super::directory) of tags.
//!
//! A table that is sharded by site has each turbine in one shard, although nothing in its definition says so.
//! A listing has every value that its partition has at a stamp, so lists that do not meet prove it.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use trefoil_model::TagSet;

use super::directory::Listing;
use super::dispatcher::Dispatcher;
use super::routed::Route;

/// Sets of a table's columns. Rows of some scans that agree in all the columns of one set are in one partition.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Apart(Vec<Vec<usize>>);

impl Apart {
    /// Whether rows that agree in these columns are in one partition.
    pub(crate) fn by(&self, columns: &BTreeSet<usize>) -> bool {
        self.0.iter().any(|set| set.iter().all(|column| columns.contains(column)))
    }
}

impl Dispatcher {
    /// For at least one route, all of one table at one stamp, and those of its `tags` that matter.
    pub(super) async fn find_apart(
        self: &Arc<Self>,
        routes: &[Arc<Route>],
        tags: &[usize],
    ) -> Apart {
        let (table, stamp) = (&routes[0].entry.table, routes[0].stamp);
        let ids =
            BTreeSet::from_iter(routes.iter().flat_map(|it| &it.targets).map(|it| it.partition));
        if ids.len() <= 1 {
            return Apart(vec![Vec::new()]);
        }
        let mut partitions =
            Vec::from_iter(routes.iter().flat_map(|it| it.entry.partitions_matching(&it.filter)));
        partitions.retain(|it| ids.contains(&it.id));
        partitions.sort_by_key(|it| (it.time.first, it.id));
        partitions.dedup_by_key(|it| it.id);
        if partitions.len() != ids.len() {
            return Apart::default();
        }
        let windows = Vec::from_iter(partitions.chunk_by(|a, b| a.time == b.time).map(<[_]>::len));
        let mut sets = Vec::from_iter((windows.len() == ids.len()).then(|| vec![table.time]));
        let listings = self.listings(&partitions, stamp, true).await;
        for (tag, column) in table.tags.iter().enumerate().filter(|it| tags.contains(it.1)) {
            let sets_of_each = routes.iter().map(|it| Some(it.filter.tags.get(column)?.0.clone()));
            let wanted = sets_of_each.collect::<Option<Vec<_>>>().map(|all| TagSet(all.concat()));
            let (mut rest, mut is_apart) = (&listings[..], true);
            for &count in &windows {
                let window = rest.split_off(..count).expect("the windows have all the partitions");
                is_apart = is_apart && do_not_meet(window, (table, tag), wanted.as_ref()).await;
            }
            if is_apart
                && (windows.len() == 1
                    || do_not_meet(&listings, (table, tag), wanted.as_ref()).await)
            {
                sets.push(vec![*column]);
            } else if is_apart {
                sets.push(vec![*column, table.time]);
            }
        }
        Apart(sets)
    }
}

/// Whether it is certain that no `wanted` value of a tag is in two of the partitions.
pub(super) async fn do_not_meet(
    listings: &[Option<Arc<Listing>>],
    (table, tag): (&trefoil_model::Table, usize),
    wanted: Option<&TagSet>,
) -> bool {
    let mut seen = HashSet::default();
    for listing in listings.iter().filter(|_| listings.len() > 1) {
        let Some(list) = listing.as_ref().and_then(|it| it.list(table, tag)) else { return false };
        let values = list.values.within(wanted);
        if values.iter().any(|value| seen.contains(value)) {
            return false;
        }
        seen.extend(values);
        tokio::task::consume_budget().await;
    }
    true
}
