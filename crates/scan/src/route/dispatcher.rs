//! Where a scan goes: for each partition a threshold, and its replicas in the order to ask them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use trefoil_catalog::{Partition, Placement, TableEntry};
use trefoil_cluster::{Cluster, EngineOptions, Settings};
use trefoil_model::{Error, ErrorKind, Filter, Grouping, NodeId, Result, Stamp, Table, TimeRange};
use trefoil_router::{Candidate, Class, Quote, Reason, ScanFingerprint, Wish, rank};

use super::buckets::Buckets;
use super::calls;
use super::cancellation::Cancellations;
use super::directory::Directory;
use super::health::ReplicaHealth;
use super::inquiry::PATIENCE;
use super::prices::{Priced, Quotes};
use super::profiles::{Freshness, Profiles};
use super::repeats::{self, Repeats};
use super::routed::{Route, Routing};
use super::sample::Sample;
use super::savings::Savings;
use super::sharing::Hints;
use super::stats::StatsRegistry;
use super::target::{Choice, Target};
use super::warmth::Warmth;
use crate::advice::Adviser;
use crate::messages::{Piece, Read};
use crate::serve::Scanner;

const SUSPICION_CHECK: Duration = Duration::from_millis(50);
/// A dashboard is expected to refresh so many more times, which share the price of filling a cache.
const REFRESHES_AHEAD: u32 = 128;
/// How long a dashboard's raw scan goes by one correction of its rows.
const CORRECTION_LIFE: Duration = Duration::from_secs(300);

/// One node's means of sending scans to replicas, its own included.
pub struct Dispatcher {
    pub(crate) cluster: Arc<dyn Cluster>,
    pub(crate) scanner: Arc<Scanner>,
    pub(super) directory: Directory,
    pub(super) profiles: Profiles,
    repeats: Repeats,
    warmth: Warmth,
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

impl Dispatcher {
    /// A dispatcher that reads this node's own replicas through `scanner`.
    pub fn new(cluster: Arc<dyn Cluster>, scanner: Scanner, options: &EngineOptions) -> Self {
        Self {
            cluster,
            directory: Directory::default(),
            profiles: Profiles::default(),
            repeats: Repeats::default(),
            warmth: Warmth::default(),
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

    /// Whether this node's panels wait for its threads, and not for a disk that hangs.
    pub fn is_overworked(&self) -> bool {
        self.scanner.pools().scheduler.is_overworked()
    }

    /// The nodes that have lately been away, and whose tiles this node's dashboards need and may still be filling.
    pub fn cold_nodes(&self) -> Vec<NodeId> {
        self.warmth.cold_nodes(Instant::now())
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
    /// that `is_explained` also has every replica count its blocks.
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
        let time = self.cluster.catalog().time.at(stamp);
        let fingerprint =
            repeats::fingerprint((entry.id, filter, grouping), (shortcuts, tiles), time);
        let repeat = match is_explained || partitions.is_empty() {
            true => self.repeats.peek(fingerprint),
            false => self.repeats.note_scan(fingerprint, filter.time, sample.asked.len()),
        };
        let is_refresh = !is_explained && repeat.lock().is_refresh;
        let freshness = match (is_explained, is_refresh) {
            (true, _) => Freshness::New,
            (_, true) => Freshness::Any,
            _ => Freshness::Trusted,
        };
        let kept = is_refresh.then(|| repeat.lock().prices(&sample.asked)).flatten();
        let Priced { partitions: priced, are_rows_known, .. } = match kept {
            Some(priced) => priced,
            None => {
                let wish = Wish::new(table, filter, grouping.map(|it| &**it), shortcuts);
                let priced = self
                    .price_replicas((table, &sample.asked), (filter, wish), stamp, freshness)
                    .await;
                if is_refresh {
                    repeat.lock().keep_prices(&sample.asked, &priced);
                }
                priced
            }
        };
        let (mut priced, now) = (sample.spread(priced), Instant::now());
        let (least_work, correction) = {
            let window = filter.time.last.min(time).saturating_sub(filter.time.first).max(1) as f32;
            let repeat = repeat.lock();
            for (partition, quotes) in partitions.iter().zip(&mut priced) {
                for (node, quote) in partition.nodes().zip(quotes) {
                    quote.iter_mut().for_each(|it| {
                        it.cached = repeat.cached((partition.id, node), window, now)
                    });
                }
            }
            (
                repeat.least_work(),
                repeat.correction.filter(|it| is_refresh && now - it.1 < CORRECTION_LIFE),
            )
        };
        let quotes = match is_explained {
            true => Box::pin(self.explained(table, (&partitions, &sample), filter, &priced)).await,
            false => Vec::new(),
        };

        let is_busy = !is_explained && self.is_busy();
        let runs = if is_refresh { REFRESHES_AHEAD } else { 1 };
        let mut late = BTreeMap::<NodeId, Vec<_>>::new();
        let mut candidates = Vec::with_capacity(partitions.len());
        for ((partition, known), &threshold) in partitions.iter().zip(&priced).zip(&thresholds) {
            let all = self.candidates(partition, (fingerprint, known), |node| {
                late.entry(node).or_default().push((partition.id, threshold));
            });
            candidates.push(all);
        }
        late.into_iter().for_each(|(node, replicas)| self.probe(node, replicas));
        self.savings.note(entry.id, &candidates);
        if is_refresh && grouping.is_some() {
            self.warmth.note_refresh(&candidates, now);
        }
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
            is_from_disk: candidate.quote.is_some_and(|quote| quote.is_from_disk),
            price: candidate.quote.map_or(Duration::ZERO, |quote| quote.price()),
            hedge_price: candidate.hedge_price,
            lag: None,
        };
        let (mut targets, mut reasons) = (Vec::with_capacity(partitions.len()), BTreeSet::new());
        let mut chosen = Vec::with_capacity(partitions.len());
        for ((partition, threshold), ranked) in partitions.iter().zip(thresholds).zip(candidates) {
            let allowed = ranked.iter().filter(|it| forced.is_none_or(|only| it.layout == only));
            let replicas: Vec<_> = allowed.map(choice).collect();
            if replicas.is_empty() {
                let message = format!("partition {} has no replica in that layout", partition.id);
                return Err(ErrorKind::Unavailable
                    .error(message)
                    .with_hint("RESET trefoil.layout."));
            }
            if is_explained {
                let reason = forced
                    .map_or_else(|| Reason::of(settings.routing, &ranked), |_| Reason::Forced);
                reasons.insert((replicas[0].layout, reason));
            }
            // The ranking has given an empty partition the quotes of another.
            let own = partition.nodes().zip(&priced[targets.len()]);
            let own = own.filter_map(|(node, quote)| Some((partition.id, node, (*quote)?)));
            chosen.extend(own.min_by_key(|&(_, node, _)| node != replicas[0].node));
            let (partition, is_long_ago) = (partition.id, sample.is_long_ago(targets.len()));
            targets.push(Target { partition, threshold, replicas, is_long_ago });
        }
        let mut factors = correction.map(|(factors, _)| factors);
        if grouping.is_none() && !are_rows_known && factors.is_none() {
            let asked = targets.iter().filter(|it| !it.is_long_ago).map(|it| it.partition);
            let asked = BTreeSet::from_iter(asked);
            let asked = Vec::from_iter(chosen.iter().copied().filter(|it| asked.contains(&it.0)));
            factors = Box::pin(self.correction(&asked, filter)).await;
            repeat.lock().correction = factors.map(|factors| (factors, now));
        }
        let [of_rows, of_price] = factors.unwrap_or([1.0; 2]);
        let rows = (chosen.iter().map(|it| it.2.rows as f64).sum::<f64>() * of_rows).round() as u64;
        let price = chosen.iter().map(|it| it.2.price().as_secs_f64()).sum::<f64>() * of_price;
        let price = least_work.max(Duration::try_from_secs_f64(price).unwrap_or(Duration::MAX));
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
            reasons,
            price,
            is_refresh,
            user: settings.client.as_ref().map(|it| it.user_id).unwrap_or_default(),
            fingerprint: (!is_explained).then_some(fingerprint),
            rows,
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
        self.repeats.note_answer(fingerprint, warm, route.stats.get().work);
    }

    /// For each layout, the quotes of the replicas that have counted their blocks.
    async fn explained(
        self: &Arc<Self>,
        table: &Table,
        (partitions, sample): (&[Arc<Partition>], &Sample<'_>),
        filter: &Filter,
        priced: &[Quotes],
    ) -> Vec<Vec<Quote>> {
        let counted = self.estimates_of_all(sample, filter, PATIENCE).await;
        let of_layout = |layout: usize| {
            let of_partition =
                |((partition, priced), counted): ((&Arc<Partition>, &Quotes), &Quotes)| {
                    let all = partition.replicas.iter().zip(priced.iter().zip(counted));
                    let all = all.filter(|(replica, _)| replica.layout == layout);
                    let both = all.filter_map(|(_, (priced, counted))| {
                        Some(Quote { blocks: (*counted)?.blocks, ..(*priced)? })
                    });
                    both.min_by_key(Quote::price)
                };
            partitions.iter().zip(priced).zip(&counted).filter_map(of_partition).collect()
        };
        (0..table.layouts.len()).map(of_layout).collect()
    }

    fn candidates(
        &self,
        partition: &Partition,
        (scan, quotes): (ScanFingerprint, &Quotes),
        mut probe: impl FnMut(NodeId),
    ) -> Vec<Candidate> {
        let now = Instant::now();
        let candidate = |(replica, &quote): (&Placement, &Option<Quote>)| {
            let node = replica.member.node;
            let (known, needs_probe) = self.health.candidate((node, partition.id), now);
            let is_silent = self.is_suspect(node);
            if needs_probe && !is_silent {
                probe(node);
            }
            Candidate {
                layout: replica.layout,
                quote,
                toll: known.toll.for_scan(scan),
                suspect: known.suspect || is_silent,
                ..known
            }
        };
        partition.replicas.iter().zip(quotes).map(candidate).collect()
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
