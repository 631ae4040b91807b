//! Where a scan goes: for each partition a threshold, and its replicas in the order to ask them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use trefoil_catalog::{Partition, Placement, TableEntry};
use trefoil_cluster::{Cluster, EngineOptions, Settings};
use trefoil_model::{Error, ErrorKind, Filter, Grouping, NodeId, Result, Stamp, Table, TimeRange};
use trefoil_router::{Candidate, Class, Quote, rank};

use super::buckets::Buckets;
use super::calls;
use super::cancellation::Cancellations;
use super::directory::Directory;
use super::estimates::{Quoted, Remembered};
use super::health::ReplicaHealth;
use super::inquiry::ByNode;
use super::routed::{Route, Routing};
use super::sample::Sample;
use super::savings::Savings;
use super::sharing::Hints;
use super::stats::StatsRegistry;
use super::target::{Choice, Target};
use super::unsorted::Unsorted;
use crate::advice::Adviser;
use crate::messages::{Piece, Read, Subject};
use crate::serve::Scanner;

const SUSPICION_CHECK: Duration = Duration::from_millis(50);
/// A dashboard is expected to refresh so many more times, which share the price of filling a cache.
const REFRESHES_AHEAD: u32 = 128;

/// One node's means of sending scans to replicas, its own included.
pub struct Dispatcher {
    pub(crate) cluster: Arc<dyn Cluster>,
    pub(crate) scanner: Arc<Scanner>,
    pub(super) directory: Directory,
    pub(super) remembered: Remembered,
    pub(super) unsorted: Unsorted,
    pub(super) health: ReplicaHealth,
    /// What each layout has been worth to this node's queries.
    pub savings: Savings,
    /// Its part in advice on layouts.
    pub adviser: Adviser,
    /// What this node's queries have read, for other nodes to add to.
    pub stats_registry: StatsRegistry,
    /// The work that other nodes are doing for this one's queries.
    pub cancellations: Cancellations,
    pub(super) estimate_grace: Duration,
    pub(super) buckets: Buckets,
    pub(super) hints: Hints,
    pub(super) turns: AtomicU64,
}

fn matching_rows(estimates: &[ByNode]) -> u64 {
    let rows = |known: &ByNode| known.values().map(|quote| quote.rows).min();
    estimates.iter().filter_map(rows).sum()
}

impl Dispatcher {
    /// A dispatcher that reads this node's own replicas through `scanner`.
    pub fn new(cluster: Arc<dyn Cluster>, scanner: Scanner, options: &EngineOptions) -> Self {
        Self {
            cluster,
            directory: Directory::default(),
            remembered: Remembered::default(),
            unsorted: Unsorted::default(),
            health: ReplicaHealth::new(options),
            scanner: Arc::new(scanner),
            savings: Savings::default(),
            adviser: Adviser::new(&options.spill_dir),
            stats_registry: StatsRegistry::default(),
            cancellations: Cancellations::default(),
            estimate_grace: options.estimate_grace,
            buckets: Buckets::default(),
            hints: Hints::default(),
            turns: AtomicU64::new(0),
        }
    }

    /// Whether a query of this class would find no processor to spare on this node.
    pub fn is_saturated(&self, class: Class) -> bool {
        self.scanner.is_saturated(class)
    }

    /// Whether the cluster has lately had no processors to spare, as far as this node can tell.
    pub(super) fn is_busy(&self) -> bool {
        self.health.is_busy(self.scanner.is_saturated(Class::Panel))
    }

    pub(super) fn is_suspect(&self, node: NodeId) -> bool {
        node != self.cluster.node() && self.cluster.is_suspect(node)
    }

    /// Ends when one of the nodes falls under suspicion, which is sooner than its channel gives up.
    pub async fn suspicion(&self, nodes: &[NodeId]) -> Error {
        loop {
            tokio::time::sleep(SUSPICION_CHECK).await;
            if let Some(&node) = nodes.iter().find(|&&node| self.is_suspect(node)) {
                return calls::unreachable_node(node, "it has gone silent");
            }
        }
    }

    /// Routes a scan at `stamp`, of whose rows the replicas are to make `grouping` if there is one. One
    /// that `is_explained` waits for every replica's quote.
    pub async fn route(
        self: &Arc<Self>,
        entry: &Arc<TableEntry>,
        (filter, grouping): (&Filter, Option<&Arc<Grouping>>),
        stamp: Stamp,
        settings: &Settings,
        is_explained: bool,
    ) -> Result<Arc<Route>> {
        entry.check_readable(stamp)?;
        entry.check_whole_at(stamp)?;
        let table = &entry.table;
        let forced =
            settings.layout.as_deref().map(|name| layout_named(table, name)).transpose()?;
        let hopeless = filter.time.is_empty() || filter.tags.values().any(|set| set.0.is_empty());
        let mut partitions = if hopeless { Vec::new() } else { entry.partitions_matching(filter) };
        let own = settings.own_writes.get(&entry.id).map(|it| &it.partitions);
        let staged = partitions.iter().filter_map(|it| Some((it.id, own?.get(&it.id)?.clone())));
        let branches = Some(BTreeMap::from_iter(staged)).filter(|it| !it.is_empty()).map(Arc::new);
        // Listings of tags, tiles and kept buckets know only the committed rows.
        let (shortcuts, tiles) = (settings.shortcuts && branches.is_none(), settings.tiles);
        if shortcuts {
            self.list_ahead(entry, stamp);
            partitions =
                self.those_that_may_match(partitions, (table, filter), stamp, is_explained).await;
        }
        let thresholds = self.cluster.thresholds(&partitions, stamp);
        assert_eq!(thresholds.len(), partitions.len(), "a partition would go unread");
        let sample = Sample::of(&partitions);
        let subject =
            Subject { filter: filter.clone(), grouping: grouping.cloned(), shortcuts, tiles };
        let time = self.cluster.catalog().time.at(stamp);
        let Quoted { partitions: estimates, fingerprint, is_refresh, least_work } =
            self.quotes(&sample, &subject, time, is_explained).await;

        self.health.note_loads(self.cluster.node(), self.scanner.load());
        let is_busy = !is_explained && self.is_busy();
        let runs = if is_refresh { REFRESHES_AHEAD } else { 1 };
        let mut quotes = vec![Vec::new(); if is_explained { table.layouts.len() } else { 0 }];
        let mut late = BTreeMap::<NodeId, Vec<_>>::new();
        let mut candidates = Vec::with_capacity(partitions.len());
        for ((partition, known), &threshold) in partitions.iter().zip(&estimates).zip(&thresholds) {
            let all = self.candidates(partition, known, |node| {
                late.entry(node).or_default().push((partition.id, threshold));
            });
            for (layout, quotes) in quotes.iter_mut().enumerate() {
                let of_layout = all.iter().filter(|candidate| candidate.layout == layout);
                quotes.extend(of_layout.filter_map(|it| it.quote).min_by_key(Quote::price));
            }
            candidates.push(all);
        }
        late.into_iter().for_each(|(node, replicas)| self.probe(node, replicas));
        self.savings.note(entry.id, &candidates);
        let turn = self.turns.fetch_add(1, Relaxed);
        let detours = rank(settings.routing, turn, (runs, is_busy), &mut candidates);
        if !is_busy && !is_explained && !detours.is_zero() && !self.health.pay_for_detours(detours)
        {
            rank(settings.routing, turn, (runs, true), &mut candidates);
        }

        let choice = |candidate: &Candidate| Choice {
            node: candidate.node,
            layout: candidate.layout,
            passes: 0,
            hedge_price: candidate.hedge_price,
            lag: None,
        };
        let mut targets = Vec::with_capacity(partitions.len());
        for ((partition, threshold), ranked) in partitions.iter().zip(thresholds).zip(candidates) {
            let allowed = ranked.iter().filter(|it| forced.is_none_or(|only| it.layout == only));
            let replicas: Vec<_> = allowed.map(choice).collect();
            if replicas.is_empty() {
                let message = format!("partition {} has no replica in that layout", partition.id);
                return Err(ErrorKind::Unavailable
                    .error(message)
                    .with_hint("RESET trefoil.layout."));
            }
            let (partition, is_long_ago) = (partition.id, sample.is_long_ago(targets.len()));
            targets.push(Target { partition, threshold, replicas, is_long_ago });
        }
        let price = |(target, known): (&Target, &ByNode)| {
            Some(known.get(&target.replicas[0].node)?.price())
        };
        let price = least_work.max(targets.iter().zip(&estimates).filter_map(price).sum());
        let first = partitions.iter().map(|partition| partition.time.first).min().unwrap_or(0);
        let last = partitions.iter().map(|partition| partition.time.last).max().unwrap_or(0);
        let routing = Routing {
            times: filter.time.intersect(TimeRange { first, last }),
            stamp,
            filter: filter.clone(),
            branches,
            shortcuts,
            tiles,
            targets,
            quotes,
            price,
            is_refresh,
            user: settings.client.as_ref().map(|it| it.user_id).unwrap_or_default(),
            fingerprint,
            rows: matching_rows(&estimates),
            all_partitions: if is_explained { entry.partitions().count() } else { 0 },
        };
        let (entry, replicas) = (entry.clone(), self.clone());
        Ok(Arc::new(Route { entry, routing, stats: Arc::default(), replicas }))
    }

    /// Notes that the replicas which a route chose have worked out its aggregate, and so have its tiles.
    pub(super) fn note_cached(&self, route: &Route) {
        let Some(fingerprint) = route.fingerprint.filter(|_| route.shortcuts && route.tiles) else {
            return;
        };
        let asked = route.targets.iter().filter(|target| !target.is_long_ago);
        let warm = asked.map(|target| (target.partition, target.replicas[0].node));
        self.remembered.note_cached((route.entry.id, fingerprint), warm, route.stats.get().work);
    }

    /// About how many of a table's rows would pass a filter.
    pub(super) async fn count(self: &Arc<Self>, route: &Route, filter: &Filter) -> u64 {
        let (table, mut partitions) =
            (&*route.entry.table, route.entry.partitions_matching(filter));
        if route.shortcuts {
            partitions =
                self.those_that_may_match(partitions, (table, filter), route.stamp, false).await;
        }
        let sample = Sample::of(&partitions);
        let subject =
            Subject { filter: filter.clone(), grouping: None, shortcuts: false, tiles: false };
        let known = self.inquire(&sample.asked, &subject).wait(Duration::ZERO).await;
        matching_rows(&sample.spread(known))
    }

    fn candidates(
        &self,
        partition: &Partition,
        estimates: &ByNode,
        mut probe: impl FnMut(NodeId),
    ) -> Vec<Candidate> {
        let now = Instant::now();
        let candidate = |replica: &Placement| {
            let node = replica.member.node;
            let (known, needs_probe) = self.health.candidate((node, partition.id), now);
            let (quote, is_silent) = (estimates.get(&node).copied(), self.is_suspect(node));
            if needs_probe && !is_silent {
                probe(node);
            }
            Candidate {
                layout: replica.layout,
                quote,
                suspect: known.suspect || is_silent,
                ..known
            }
        };
        partition.replicas.iter().map(candidate).collect()
    }

    /// Sends a request to a node, which may be this one.
    pub(super) fn read(&self, node: NodeId, read: Read) -> BoxStream<'static, Piece> {
        match node == self.cluster.node() {
            true => self.scanner.clone().read(read),
            false => calls::read(&*self.cluster, node, read),
        }
    }
}

impl fmt::Debug for Dispatcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the dispatcher of node {}", self.cluster.node())
    }
}

fn layout_named(table: &Table, name: &str) -> Result<usize> {
    trefoil_model::find_named(table.layouts.iter().map(|it| &*it.name).zip(0..), name).ok_or_else(
        || {
            let names: Vec<_> = table.layouts.iter().map(|layout| layout.name.as_str()).collect();
            ErrorKind::UndefinedObject
                .error(format!("table \"{}\" has no layout \"{name}\"", table.name))
                .with_hint(format!("Set trefoil.layout to auto, or one of: {}.", names.join(", ")))
        },
    )
}
