//! Where a scan goes: for each partition a threshold, and its replicas in the order to ask them.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Partition, Placement, TableEntry};
use trefoil_model::{
    Error, ErrorKind, Filter, NodeId, PartitionId, Result, Stamp, Table, Threshold, TimeRange,
};
use trefoil_router::{Candidate, Class, rank, wait_in};

use super::cancellation::Cancellations;
use super::estimates::Remembered;
use super::inquiry::ByNode;
use super::replicas::Replicas;
use super::sample::Sample;
use super::scanner::{Patience, Piece, Read, Scan, Scanner, Work};
use super::tally::{Tallies, Tally};
use super::weather::Weather;
use super::wire;
use crate::{Cluster, EngineOptions, Settings};

const FIRST_WAIT: Duration = Duration::from_millis(300);
const SUSPICION_CHECK: Duration = Duration::from_millis(50);
const PROBE_PATIENCE: Duration = Duration::from_millis(500);
/// On a saturated node, more work must save so many times as much waiting.
const SATURATED_PRICE: u32 = 4;

/// One node's means of sending scans to replicas, its own included.
pub(crate) struct Dispatcher {
    pub(super) cluster: Arc<dyn Cluster>,
    pub(super) scanner: Arc<Scanner>,
    pub(super) remembered: Remembered,
    pub(super) weather: Weather,
    pub tallies: Tallies,
    pub cancellations: Cancellations,
    pub(super) estimate_grace: Duration,
    turns: AtomicU64,
}

/// One partition of a scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Target {
    pub partition: PartitionId,
    pub threshold: Threshold,
    /// The replicas that may still be asked, best first. Never empty.
    pub replicas: Vec<Choice>,
    /// Whether it is in the far past of a long scan, and was left out of the [`Sample`].
    pub is_long_ago: bool,
}

impl Target {
    /// How long the first replica may take to reach the threshold, if another could be asked. It may be
    /// cut off from its leader, or have no room for its log. When all are behind they take turns, since
    /// nothing shows which will catch up.
    ///
    /// One that merely lags is allowed as much as its stand-in would take. If that lags about as much,
    /// the write is slow to apply anywhere, and the first is waited for after all.
    pub(super) fn patience(&self, weather: &Weather) -> Option<Patience> {
        let lag = self.relief().and_then(|at| match self.replicas[at] {
            Choice { lag: Some(lag), .. } => Some(lag / 2),
            Choice { hedge_blocks, .. } => hedge_blocks.map(|blocks| weather.hedge_delay(blocks)),
        });
        let wait = FIRST_WAIT * (self.replicas[0].passes + 1);
        (self.replicas.len() > 1).then_some(Patience { wait, lag })
    }

    /// Notes that the first replica lags, and has another asked.
    pub(super) fn step_aside(&mut self, lag: Duration) {
        let relief = self.relief().unwrap_or(0);
        self.replicas[0].lag = Some(lag);
        self.replicas.swap(0, relief);
    }

    /// Which replica to ask if the first says that it lags. None may say so twice.
    fn relief(&self) -> Option<usize> {
        let lagging = self.replicas.iter().position(|choice| choice.lag.is_some());
        let stand_in = || Some(1 + self.replicas[1..].iter().position(Choice::may_stand_in)?);
        lagging.or_else(stand_in).filter(|&at| at > 0)
    }

    /// The replica that a hedge would go to.
    pub(super) fn stand_in(&self) -> Option<Choice> {
        self.replicas[1..].iter().copied().find(Choice::may_stand_in)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Choice {
    pub node: NodeId,
    pub layout: usize,
    /// How often it has been passed over for being behind.
    pub passes: u32,
    /// The blocks that it would read as a hedge, if it may be one.
    pub hedge_blocks: Option<u64>,
    /// The lag that it has told this scan of.
    pub lag: Option<Duration>,
}

impl Choice {
    fn may_stand_in(&self) -> bool {
        self.hedge_blocks.is_some() && self.passes == 0 && self.lag.is_none()
    }
}

/// What a scan is routed for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A query of this class, with its predicted cost. An analyst's is worth estimates of its own.
    Run(Class, Option<Duration>),
    /// `EXPLAIN`, which waits for every replica's estimate.
    Explain,
}

/// One scan, ready to be sent.
#[derive(Debug)]
pub(crate) struct Route {
    /// In a worker, this has no windows.
    pub entry: Arc<TableEntry>,
    pub routing: Routing,
    pub tally: Arc<Tally>,
    pub replicas: Arc<dyn Replicas>,
}

/// What routing has found out about a scan, and decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Routing {
    pub stamp: Stamp,
    pub filter: Filter,
    /// The times that its filter and its partitions' windows leave room for.
    pub times: TimeRange,
    /// Whether summaries and caches may stand in for its rows.
    pub shortcuts: bool,
    pub targets: Vec<Target>,
    /// For each layout, the blocks that it would read in each partition that has an estimate.
    pub blocks: Vec<Vec<u64>>,
    /// The blocks that the chosen replicas would read, if they had nothing cached.
    pub chosen_blocks: u64,
    /// About how many rows pass the filter.
    pub rows: u64,
    /// How many partitions the whole table has. They are counted only for `EXPLAIN`.
    pub all_partitions: usize,
}

impl std::ops::Deref for Route {
    type Target = Routing;

    fn deref(&self) -> &Routing {
        &self.routing
    }
}

impl Route {
    /// About how many of the table's rows would pass another filter.
    pub async fn estimate_rows(&self, filter: &Filter) -> u64 {
        self.replicas.clone().estimate_rows(self, filter).await
    }
}

fn matching_rows(estimates: &[ByNode]) -> u64 {
    let rows = |known: &ByNode| known.values().map(|estimate| estimate.matching_rows).min();
    estimates.iter().filter_map(rows).sum()
}

impl Dispatcher {
    pub fn new(cluster: Arc<dyn Cluster>, scanner: Scanner, options: &EngineOptions) -> Self {
        Self {
            cluster,
            remembered: Remembered::default(),
            weather: Weather::new(options),
            scanner: Arc::new(scanner),
            tallies: Tallies::default(),
            cancellations: Cancellations::default(),
            estimate_grace: options.estimate_grace,
            turns: AtomicU64::new(0),
        }
    }

    /// Whether a query of this class would find no processor to spare on this node.
    pub fn is_saturated(&self, class: Class) -> bool {
        self.scanner.is_saturated(class)
    }

    pub(super) fn is_suspect(&self, node: NodeId) -> bool {
        node != self.cluster.node() && self.cluster.is_suspect(node)
    }

    /// Ends when one of the nodes falls under suspicion, which is sooner than its channel gives up.
    pub async fn suspicion(&self, nodes: &[NodeId]) -> Error {
        loop {
            tokio::time::sleep(SUSPICION_CHECK).await;
            if let Some(&node) = nodes.iter().find(|&&node| self.is_suspect(node)) {
                return wire::unreachable_node(node, "it has gone silent");
            }
        }
    }

    /// Routes a scan at `stamp`.
    pub async fn route(
        self: &Arc<Self>,
        entry: &Arc<TableEntry>,
        filter: &Filter,
        stamp: Stamp,
        settings: &Settings,
        purpose: Purpose,
    ) -> Result<Arc<Route>> {
        entry.check_readable(stamp)?;
        let table = &entry.table;
        let forced =
            settings.layout.as_deref().map(|name| layout_named(table, name)).transpose()?;
        let hopeless = filter.time.is_empty() || filter.tags.values().any(|set| set.0.is_empty());
        let partitions = if hopeless { Vec::new() } else { entry.partitions_matching(filter) };
        let thresholds = self.cluster.thresholds(&partitions, stamp);
        assert_eq!(thresholds.len(), partitions.len(), "a partition would go unread");
        let sample = Sample::of(&partitions);
        let estimates = sample.spread(self.estimates(&sample.asked, filter, stamp, purpose).await);

        let mut blocks = vec![Vec::new(); table.layouts.len()];
        self.weather.note_loads(self.cluster.node(), self.scanner.loads());
        let (class, cost, lateness_divisor) = match purpose {
            // With no processor to spare, another replica's cold cache is paid for in full, and by all.
            Purpose::Run(class, _) if self.is_saturated(class) => (class, None, SATURATED_PRICE),
            Purpose::Run(class, cost) => (class, cost, 1),
            Purpose::Explain => (Class::Panel, None, 1),
        };
        let mut candidates = Vec::with_capacity(partitions.len());
        for ((partition, known), &threshold) in partitions.iter().zip(&estimates).zip(&thresholds) {
            let mut all = self.candidates(partition, known, class, |node| {
                self.probe(node, (partition.id, threshold), stamp);
            });
            all.iter_mut().for_each(|candidate| candidate.lateness /= lateness_divisor);
            for (layout, blocks) in blocks.iter_mut().enumerate() {
                let of_layout = all.iter().filter(|candidate| candidate.layout == layout);
                blocks.extend(of_layout.filter_map(|candidate| candidate.blocks).min());
            }
            candidates.push(all);
        }
        rank(settings.routing, self.turns.fetch_add(1, Relaxed), cost, &mut candidates);

        for ranked in &candidates {
            if ranked.iter().any(|other| other.blocks < ranked[0].blocks) {
                tracing::trace!(
                    ?ranked,
                    "the replica that is chosen may not read the fewest blocks"
                );
            }
        }

        let choice = |candidate: &Candidate| Choice {
            node: candidate.node,
            layout: candidate.layout,
            passes: 0,
            hedge_blocks: candidate.hedge_blocks,
            lag: None,
        };
        let mut targets = Vec::with_capacity(partitions.len());
        for ((partition, threshold), candidates) in
            partitions.iter().zip(thresholds).zip(candidates)
        {
            let allowed = candidates.iter().filter(|c| forced.is_none_or(|only| c.layout == only));
            let replicas: Vec<_> = allowed.map(choice).collect();
            if replicas.is_empty() {
                let message = format!("partition {} has no replica in that layout", partition.id);
                return Err(ErrorKind::Unavailable
                    .error(message)
                    .with_hint("RESET trefoil.layout."));
            }
            let is_long_ago = !sample.has(targets.len());
            targets.push(Target { partition: partition.id, threshold, replicas, is_long_ago });
        }
        let chosen = targets.iter().zip(&estimates);
        let chosen = chosen.filter_map(|(target, known)| known.get(&target.replicas[0].node));
        let chosen_blocks = chosen.map(|estimate| estimate.blocks).sum();
        let first = partitions.iter().map(|partition| partition.time.first).min().unwrap_or(0);
        let last = partitions.iter().map(|partition| partition.time.last).max().unwrap_or(0);
        let routing = Routing {
            times: filter.time.intersect(TimeRange { first, last }),
            stamp,
            filter: filter.clone(),
            shortcuts: settings.shortcuts,
            targets,
            blocks,
            chosen_blocks,
            rows: matching_rows(&estimates),
            all_partitions: match purpose {
                Purpose::Explain => entry.partitions().count(),
                Purpose::Run(..) => 0,
            },
        };
        let (entry, replicas) = (entry.clone(), self.clone());
        Ok(Arc::new(Route { entry, routing, tally: Arc::default(), replicas }))
    }

    /// About how many of a table's rows would pass a filter.
    pub(super) async fn count(self: &Arc<Self>, entry: &TableEntry, filter: &Filter) -> u64 {
        let partitions = entry.partitions_matching(filter);
        let sample = Sample::of(&partitions);
        let known = self.inquire(&sample.asked, filter).wait(Duration::ZERO).await;
        matching_rows(&sample.spread(known))
    }

    fn candidates(
        &self,
        partition: &Partition,
        estimates: &ByNode,
        class: Class,
        probe: impl Fn(NodeId),
    ) -> Vec<Candidate> {
        let now = Instant::now();
        let candidate = |replica: &Placement| {
            let node = replica.member.node;
            let (known, needs_probe) = self.weather.candidate((node, partition.id), class, now);
            let (estimate, is_silent) = (estimates.get(&node), self.is_suspect(node));
            if needs_probe && !is_silent {
                probe(node);
            }
            Candidate {
                layout: replica.layout,
                blocks: estimate.map(|estimate| estimate.blocks),
                unsorted_blocks: estimate.map_or(0, |estimate| estimate.unsorted_blocks),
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
            false => wire::read(&*self.cluster, node, read),
        }
    }

    /// Finds out, on the side, how long a replica would keep a query at `stamp` waiting.
    fn probe(
        self: &Arc<Self>,
        node: NodeId,
        (partition, threshold): (PartitionId, Threshold),
        stamp: Stamp,
    ) {
        let scan = Arc::new(Scan { stamp, filter: Filter::default(), work: Work::Probe });
        let (dispatcher, began) = (self.clone(), Instant::now());
        let patience = Some(Patience { wait: FIRST_WAIT, lag: None });
        let pieces =
            self.read(node, Read { scan, partitions: vec![(partition, threshold, patience)] });
        tokio::spawn(async move {
            let _ = tokio::time::timeout(PROBE_PATIENCE, pieces.count()).await;
            dispatcher.weather.note_probe(
                node,
                partition,
                wait_in(began.elapsed(), Duration::ZERO),
            );
        });
    }
}

impl fmt::Debug for Dispatcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the dispatcher of node {}", self.cluster.node())
    }
}

fn layout_named(table: &Table, name: &str) -> Result<usize> {
    table.layouts.iter().position(|layout| layout.name == name).ok_or_else(|| {
        let names: Vec<_> = table.layouts.iter().map(|layout| layout.name.as_str()).collect();
        ErrorKind::UndefinedObject
            .error(format!("table \"{}\" has no layout \"{name}\"", table.name))
            .with_hint(format!("Set trefoil.layout to auto, or one of: {}.", names.join(", ")))
    })
}
