//! Prices each replica of a scan from its [profile](super::profiles), and from the [directory](super::directory) of tags.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use trefoil_catalog::Partition;
use trefoil_model::{Filter, Stamp, Table, TagSet};
use trefoil_router::{Quote, Selectivity, Wish};

use super::directory::List;
use super::dispatcher::Dispatcher;
use super::profiles::Freshness;

/// The share of a tag's values that pass a test or lie in an interval, for want of a listing.
const OF_TEST: f64 = 1.0 / 16.0;
const OF_INTERVAL: f64 = 1.0 / 4.0;
/// A set of up to so many values is taken to have only values that each partition has, if that has no listing.
const FEW_VALUES: usize = 8;

/// A quote for each of a partition's replicas that can be priced, in the order of the catalog.
pub(super) type Quotes = Vec<Option<Quote>>;

/// What a scan's prices show besides themselves.
#[derive(Clone)]
pub(super) struct Priced {
    pub partitions: Vec<Quotes>,
    /// Whether the filter leaves so little to be guessed that the estimate of its rows cannot be far too low.
    pub are_rows_known: bool,
    /// Whether every partition's profiles are [settled](super::profiles::Known::is_settled).
    pub is_lasting: bool,
}

/// A filter that leaves up to so many series or rows in each partition needs no better estimate.
const FEW_SERIES: f64 = 4.0;
const FEW_ROWS: f64 = 4096.0;

impl Dispatcher {
    /// The quotes of each partition, with no tiles cached.
    pub(super) async fn price_replicas(
        self: &Arc<Self>,
        (table, partitions): (&Arc<Table>, &[Arc<Partition>]),
        (filter, wish): (&Filter, Wish),
        stamp: Stamp,
        freshness: Freshness,
    ) -> Priced {
        let known = self.profiles((table, partitions), stamp, freshness).await;
        let tags = Vec::from_iter(table.tags.iter().copied().enumerate().filter(|&(_, column)| {
            filter.tags.contains_key(&column)
                || filter.tests.iter().any(|it| it.columns() == [column])
        }));
        let points = |&(_, column): &(usize, usize)| {
            let is_tested = filter.tests.iter().any(|it| it.columns() == [column]);
            filter
                .tags
                .get(&column)
                .filter(|it| !is_tested && it.0.len() <= FEW_VALUES)?
                .points()
                .map(|it| it.len())
        };
        let points = Vec::from_iter(tags.iter().map(points));
        let are_all_points = points.iter().all(Option::is_some);
        if !are_all_points && partitions.len() == 1 {
            // Nothing else has a lone partition listed.
            self.listings(partitions, stamp, freshness == Freshness::New).await;
        }
        let (now, mut judged, mut shares) = (Instant::now(), HashMap::default(), Vec::new());
        let mut priced = Priced {
            partitions: Vec::with_capacity(partitions.len()),
            are_rows_known: true,
            is_lasting: true,
        };
        for (partition, known) in partitions.iter().zip(known) {
            let Some(known) = known else {
                priced.partitions.push(vec![None; partition.replicas.len()]);
                (priced.are_rows_known, priced.is_lasting) = (false, false);
                continue;
            };
            priced.is_lasting &= known.is_settled(partition);
            let listing = points
                .iter()
                .any(|&it| it != Some(1))
                .then(|| self.directory.latest(partition.id))
                .flatten();
            shares.clear();
            for (&(tag, column), &points) in tags.iter().zip(&points) {
                let values = known.counts.values[tag].max(1.0);
                let share = match listing
                    .as_ref()
                    .and_then(|it| it.list(table, tag))
                    .filter(|_| points != Some(1))
                {
                    Some(list) if let Some(&share) = judged.get(&(list.id, tag)) => share,
                    Some(list) => {
                        let share = self.share_of(list, (table, filter), column).await;
                        *judged.entry((list.id, tag)).or_insert(share)
                    }
                    None => {
                        filter.tags.get(&column).map_or(OF_TEST, |set| guessed_share(set, values))
                    }
                };
                // A listing may be out of date, and what is truly absent costs little anywhere.
                shares.push((tag, share.clamp(1.0 / values, 1.0)));
            }
            let selectivity = Selectivity::new(&shares, &known.counts);
            let grown =
                if partition.seal().is_some() { 0 } else { (now - known.made).as_micros() as i64 };
            let quote = |replica| Some(known.pricer(replica)?.quote(&wish, &selectivity, grown));
            let quotes = Vec::from_iter(partition.replicas.iter().map(quote));
            let share = selectivity.of_series();
            priced.are_rows_known &= filter.tag_columns().next().is_none()
                || are_all_points && known.counts.series * share <= FEW_SERIES
                || quotes
                    .iter()
                    .flatten()
                    .all(|it| it.rows as f64 <= FEW_ROWS * share.max(1.0 / FEW_ROWS));
            priced.partitions.push(quotes);
        }
        priced
    }

    /// The share of a listed tag's values that pass a filter.
    async fn share_of(
        &self,
        list: &List,
        (table, filter): (&Table, &Filter),
        column: usize,
    ) -> f64 {
        let mut share = filter.tags.get(&column).map_or(1.0, |set| list.values.share_in(set));
        for test in filter.tests.iter().filter(|it| it.columns() == [column]) {
            share = share.min(self.share_passing(list, (table, filter), test).await.into());
        }
        share
    }
}

/// The share of so many `values` that a set is likely to have.
fn guessed_share(set: &TagSet, values: f64) -> f64 {
    use std::ops::Bound::{Included, Unbounded};
    let are_points =
        set.0.iter().all(|it| matches!(it, (Included(low), Included(high)) if low == high));
    let excludes_some =
        set.0.iter().any(|it| it.0 == Unbounded) && set.0.iter().any(|it| it.1 == Unbounded);
    match (are_points, excludes_some) {
        (true, _) => set.0.len() as f64 / values,
        (_, true) => 1.0,
        _ => OF_INTERVAL,
    }
}
