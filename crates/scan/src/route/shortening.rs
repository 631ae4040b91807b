//! Decides what the replicas may leave out of their totals, by the [directory](super::directory) of tags.

use std::sync::Arc;

use foldhash::HashSet;
use trefoil_model::{Function, Grouping, Operand};
use trefoil_store::{Best, Shortening};

use super::apart::do_not_meet;
use super::dispatcher::Dispatcher;
use super::routed::Route;

impl Dispatcher {
    /// What the replicas may leave out of a grouping's totals, as far as the listings at hand tell.
    pub(super) async fn shortening(
        self: &Arc<Self>,
        route: &Route,
        of: &Grouping,
        best: Option<Best>,
    ) -> Shortening {
        let counted = of.measures.iter().filter_map(|it| match (it.function, it.of) {
            (Function::Distinct, Operand::Column(tag)) => Some(tag),
            _ => None,
        });
        let (counted, best) =
            (Vec::from_iter(counted), best.filter(|_| of.grid.is_none() && of.row_keys.is_empty()));
        let is_plain = route.shortcuts && of.tag_keys.is_empty() && of.time_keys.is_empty();
        if !is_plain || counted.is_empty() && best.is_none() {
            return Shortening::default();
        }
        let ranked = of.tags.iter().filter(|_| best.is_some());
        let apart =
            Box::pin(self.tags_apart(route, ranked.chain(&counted).copied().collect())).await;
        Shortening {
            best: best.filter(|_| of.tags.iter().any(|tag| apart.contains(tag))),
            counts_members: counted.iter().all(|tag| apart.contains(tag)),
        }
    }

    /// Those of some tags whose values are each known to be in only one of a route's partitions.
    async fn tags_apart(self: &Arc<Self>, route: &Route, tags: Vec<usize>) -> Vec<usize> {
        if route.targets.len() <= 1 {
            return tags;
        }
        let ids = HashSet::from_iter(route.targets.iter().map(|it| it.partition));
        let window = route.entry.window_at(route.times.first).into_iter();
        let partitions = window.flat_map(|it| &it.partitions).filter(|it| ids.contains(&it.id));
        let (partitions, mut apart) = (Vec::from_iter(partitions.cloned()), Vec::new());
        if partitions.len() < ids.len() {
            return apart;
        }
        let listings = self.listings(&partitions, route.stamp, false).await;
        for (tag, column) in
            route.entry.table.tags.iter().enumerate().filter(|it| tags.contains(it.1))
        {
            let lists =
                listings.iter().map(|it| Some(it.as_ref()?.list(&route.entry.table, tag)?.id));
            let Some(lists) = lists.collect::<Option<Vec<_>>>() else { continue };
            let mut is_apart = self.directory.are_apart.get(&lists);
            if is_apart.is_none() {
                let (found, bytes) = (
                    do_not_meet(&listings, (&route.entry.table, tag), None).await,
                    64 + size_of_val(&lists[..]),
                );
                self.directory.are_apart.insert(lists, *is_apart.insert(found), bytes as u64);
            }
            apart.extend((is_apart == Some(true)).then_some(column));
        }
        apart
    }
}
