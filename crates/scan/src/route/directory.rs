//! The directory of tags: which values each partition has, so that a scan goes only where it may find rows.
//!
//! A node keeps a *listing* of each partition that its queries have come across. It comes from any one replica, and
//! is used only while it [covers](Coverage) every write that may have brought a new value. A partition that
//! has no such listing is read as if there were no directory, and is listed on the side. In a small cluster, so are the sealed
//! partitions of a table that is in use, ahead of the first query that goes so far back.
//!
//! One window of a shard has mostly the same values as the next, and every shard may have the same sensors. So equal
//! lists are kept once, and a scan holds each against its filter once.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use trefoil_catalog::{Coverage, Partition, TableEntry};
use trefoil_model::{Filter, NodeId, PartitionId, Stamp, Table, TableId, Tag, TagTest, Threshold};
use trefoil_resources::{Cache, Share};
use trefoil_store::ListedValues;

use super::calls;
use super::dispatcher::Dispatcher;
use super::inquiry::PATIENCE;
use crate::messages::Listed;
use crate::serve::tag_tests;

/// A partition is listed no more often than this, however many new values it gets.
const PAUSE: Duration = Duration::from_secs(1);
/// By then a request for listings has ended, or another does no harm.
const LONGEST_REQUEST: Duration = Duration::from_secs(60);
/// The partitions of one request.
const AT_ONCE: usize = 32;
/// A scan waits for the listings of so many sealed partitions, since that is quicker than to read them all.
const WORTH_WAITING_FOR: usize = 256;
/// How often a table in use has its sealed partitions listed ahead, and how many of the latest.
const AHEAD_EVERY: Duration = Duration::from_secs(60);
const MOST_AHEAD: usize = 8192;
/// With more nodes than this, that would connect each to all the others, even if its queries are about one site.
/// Each then has so few partitions that they are soon listed when they are wanted.
const MOST_NODES_AHEAD: usize = 32;
/// About the memory of a listing without its values, and of a test's outcome.
const LISTING_BYTES: usize = 256;
const OUTCOME_BYTES: u64 = 64;

pub(super) struct Directory {
    listings: Cache<PartitionId, Arc<Listing>>,
    /// The lists that are in use, by their fingerprints.
    lists: Mutex<HashMap<u64, Weak<List>>>,
    /// The share of a list's values that pass a test, by the list's id and the test's digest.
    outcomes: Cache<(u64, u128), f32>,
    /// Whether no value is in two of some lists, by their ids.
    pub are_apart: Cache<Vec<u64>, bool>,
    /// When each partition that has lately been listed may be listed again.
    paused: Mutex<HashMap<PartitionId, Instant>>,
    /// When each table was last listed ahead.
    listed_ahead: Mutex<HashMap<TableId, Instant>>,
}

pub(super) struct Listing {
    coverage: Coverage,
    /// For each of the table's tags, unless it has too many values.
    tags: Vec<Option<Arc<List>>>,
}

pub(super) struct List {
    /// No other list of this process has had the same.
    pub id: u64,
    pub values: ListedValues,
}

impl Listing {
    /// The values of one of the table's tags, if they are known.
    pub fn list(&self, table: &Table, tag: usize) -> Option<&List> {
        // It may be from before or after a tag was added.
        self.tags[trefoil_model::place_of_tag(tag, table.tags.len(), self.tags.len())?].as_deref()
    }
}

impl Default for Directory {
    fn default() -> Self {
        let (share, bytes) = (Share::Dictionaries, Share::Dictionaries.bytes());
        Self {
            listings: Cache::new("tag_listings", share, bytes / 4, 4 << 10),
            lists: Mutex::default(),
            outcomes: Cache::new("tests_of_listings", share, bytes / 128, OUTCOME_BYTES),
            are_apart: Cache::new("listings_apart", share, bytes / 128, LISTING_BYTES as u64),
            paused: Mutex::default(),
            listed_ahead: Mutex::default(),
        }
    }
}

impl Directory {
    /// The last listing of a partition, which may lack newer values.
    pub fn latest(&self, partition: PartitionId) -> Option<Arc<Listing>> {
        self.listings.peek(&partition)
    }

    fn keep(&self, partition: PartitionId, coverage: Coverage, tags: Vec<Option<Vec<Tag>>>) {
        let tags = Vec::from_iter(tags.into_iter().map(|values| Some(self.shared(values?))));
        let own_part = |list: &Arc<List>| list.values.bytes() / Arc::strong_count(list);
        let bytes = LISTING_BYTES + tags.iter().flatten().map(own_part).sum::<usize>();
        self.listings.insert(partition, Arc::new(Listing { coverage, tags }), bytes as u64);
    }

    fn shared(&self, values: Vec<Tag>) -> Arc<List> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let values = ListedValues::new(values);
        let mut lists = self.lists.lock();
        if lists.len() == lists.capacity() {
            lists.retain(|_, list| list.strong_count() > 0);
        }
        let known = lists.entry(values.fingerprint()).or_default();
        known.upgrade().filter(|known| known.values == values).unwrap_or_else(|| {
            let list = Arc::new(List { id: NEXT_ID.fetch_add(1, Relaxed), values });
            *known = Arc::downgrade(&list);
            list
        })
    }

    /// Leaves only the partitions that may be listed now, which no other scan then does.
    fn claim(&self, wanted: &mut Vec<(&Arc<Partition>, Threshold)>) {
        let (mut paused, now) = (self.paused.lock(), Instant::now());
        wanted.retain(|(partition, _)| paused.get(&partition.id).is_none_or(|&until| until <= now));
        if !wanted.is_empty() {
            paused.retain(|_, until| *until > now);
            paused
                .extend(wanted.iter().map(|(partition, _)| (partition.id, now + LONGEST_REQUEST)));
        }
    }
}

impl Dispatcher {
    /// Has a table's sealed partitions listed on the side, if it has many, while there is ample room for that.
    pub(super) fn list_ahead(self: &Arc<Self>, entry: &Arc<TableEntry>, stamp: Stamp) {
        if entry.windows.len() < 2 || entry.table.shards < 2 {
            return;
        }
        let (Directory { listings, listed_ahead, .. }, now) = (&self.directory, Instant::now());
        let mut last = listed_ahead.lock();
        if last.get(&entry.id).is_some_and(|&at| now - at < AHEAD_EVERY) {
            return;
        }
        last.retain(|_, at| now - *at < AHEAD_EVERY);
        last.insert(entry.id, now);
        if self.cluster.catalog().nodes.len() > MOST_NODES_AHEAD {
            return;
        }
        let latest = entry.windows.values().rev().flat_map(|window| &window.partitions);
        let mut sealed =
            Vec::from_iter(latest.filter(|it| it.seal().is_some()).take(MOST_AHEAD).cloned());
        sealed.reverse();
        if sealed.len() >= WORTH_WAITING_FOR && listings.bytes() < listings.capacity() / 2 {
            let dispatcher = self.clone();
            tokio::spawn(async move { dispatcher.listings(&sealed, stamp, false).await });
        }
    }

    /// Those of some partitions that may have series which pass a filter at `stamp`.
    pub(super) async fn those_that_may_match(
        self: &Arc<Self>,
        partitions: Vec<Arc<Partition>>,
        (table, filter): (&Table, &Filter),
        stamp: Stamp,
        is_explained: bool,
    ) -> Vec<Arc<Partition>> {
        let is_restricted = |&(_, column): &(usize, &usize)| {
            filter.tags.contains_key(column) || tests_of(filter, *column).next().is_some()
        };
        let tags = Vec::from_iter(table.tags.iter().enumerate().filter(is_restricted));
        if tags.is_empty() || partitions.len() < 2 {
            return partitions;
        }
        let listings = self.listings(&partitions, stamp, is_explained).await;
        let (mut matching, mut judged) = (Vec::new(), HashMap::default());
        'partitions: for (partition, listing) in partitions.into_iter().zip(listings) {
            for &(tag, &column) in &tags {
                let list = listing.as_ref().and_then(|it| it.list(table, tag));
                let Some(list) = list else { continue };
                let may_match = match judged.get(&(list.id, tag)) {
                    Some(&known) => known,
                    None => self.may_match(list, (table, filter), column).await,
                };
                judged.insert((list.id, tag), may_match);
                if !may_match {
                    continue 'partitions;
                }
            }
            matching.push(partition);
        }
        matching
    }

    async fn may_match(
        &self,
        list: &List,
        (table, filter): (&Table, &Filter),
        column: usize,
    ) -> bool {
        if filter.tags.get(&column).is_some_and(|set| !list.values.may_overlap(set)) {
            return false;
        }
        for test in tests_of(filter, column) {
            if self.share_passing(list, (table, filter), test).await == 0.0 {
                return false;
            }
        }
        true
    }

    /// The share of a list's values that pass one of a filter's tests, which reads only that tag.
    pub(super) async fn share_passing(
        &self,
        list: &List,
        (table, filter): (&Table, &Filter),
        test: &TagTest,
    ) -> f32 {
        let (outcomes, key) = (&self.directory.outcomes, (list.id, test.digest()));
        if let Some(known) = outcomes.get(&key) {
            return known;
        }
        tag_tests::prepare(filter, &self.scanner.states);
        let mut share = 0.0;
        for passed in list.values.outcomes(test, table.columns[test.columns()[0]].ty) {
            share += passed;
            tokio::task::yield_now().await;
        }
        outcomes.insert(key, share, OUTCOME_BYTES);
        share
    }

    /// The listing of each partition that has one which is whole at `stamp`. The others are asked for theirs.
    pub(super) async fn listings(
        self: &Arc<Self>,
        partitions: &[Arc<Partition>],
        stamp: Stamp,
        is_explained: bool,
    ) -> Vec<Option<Arc<Listing>>> {
        let (directory, catalog) = (&self.directory, self.cluster.catalog());
        if catalog.check_barrier(stamp).is_err() {
            return vec![None; partitions.len()];
        }
        let (thresholds, barrier) =
            (self.cluster.tag_thresholds(partitions, stamp), catalog.barrier());
        let all = || partitions.iter().zip(thresholds.iter().copied());
        let whole = |(partition, threshold): (&Arc<Partition>, Threshold)| {
            directory
                .listings
                .get(&partition.id)
                .filter(|it| it.coverage.reaches(threshold, barrier))
        };
        let found = Vec::from_iter(all().map(whole));
        let lacking = all().zip(&found).filter(|(_, listing)| listing.is_none());
        let mut wanted = Vec::from_iter(lacking.map(|(wanted, _)| wanted));
        if !wanted.is_empty() && !is_explained {
            directory.claim(&mut wanted);
        }
        if wanted.is_empty() {
            return found;
        }
        let sealed = wanted.iter().filter(|(partition, _)| partition.seal().is_some()).count();
        let asking = tokio::spawn(self.clone().list(self.by_lister(wanted), stamp, barrier));
        if !is_explained && sealed < WORTH_WAITING_FOR {
            return found;
        }
        let _ = tokio::time::timeout(PATIENCE, asking).await;
        all().map(whole).collect()
    }

    /// Picks a replica of each partition, and another the next time, in case that one cannot answer.
    fn by_lister(&self, wanted: Vec<(&Arc<Partition>, Threshold)>) -> Requests {
        let (mut requests, turn) = (Requests::new(), self.turns.load(Relaxed) as usize);
        for (partition, threshold) in wanted {
            let nodes = Vec::from_iter(partition.nodes());
            let in_turn = nodes.iter().cycle().skip(turn % nodes.len().max(1)).take(nodes.len());
            if let Some(&node) = in_turn.min_by_key(|&&node| self.is_suspect(node)) {
                requests.entry(node).or_default().push((partition.id, threshold));
            }
        }
        requests
    }

    async fn list(self: Arc<Self>, requests: Requests, stamp: Stamp, barrier: Stamp) {
        let ask = async |(node, partitions): (NodeId, Vec<(PartitionId, Threshold)>)| {
            // The latest windows are wanted most.
            for some in partitions.rchunks(AT_ONCE) {
                let reply = match node == self.cluster.node() {
                    true => self.scanner.list(some, stamp).await,
                    false => calls::list(&*self.cluster, node, some.into(), stamp)
                        .await
                        .unwrap_or_default(),
                };
                for (&(partition, threshold), listed) in some.iter().zip(reply) {
                    let Some(Listed { last_write, tags }) = listed else { continue };
                    self.directory.keep(
                        partition,
                        Coverage::new(threshold, last_write, barrier),
                        tags,
                    );
                    tokio::task::yield_now().await;
                }
                let until = Instant::now() + PAUSE;
                self.directory.paused.lock().extend(some.iter().map(|&(id, _)| (id, until)));
            }
        };
        join_all(requests.into_iter().map(ask)).await;
    }
}

/// The partitions that each node is to list.
type Requests = BTreeMap<NodeId, Vec<(PartitionId, Threshold)>>;

/// The tests that read one tag and no other.
fn tests_of(filter: &Filter, column: usize) -> impl Iterator<Item = &TagTest> {
    filter.tests.iter().filter(move |test| test.columns() == [column])
}
