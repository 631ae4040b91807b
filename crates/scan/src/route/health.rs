//! What replies have lately shown of nodes' load, and of replicas' waits and failures.
//!
//! Figures ride on replies, so a node that is being avoided sends none. Its failures
//! are therefore soon forgotten, which sends it a query again. Finding out that way whether a replica
//! is still late would make that query late, so such a replica is *probed* instead, on the side.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use trefoil_cluster::EngineOptions;
use trefoil_model::{NodeId, PartitionId};
use trefoil_router::{
    Allowance, BUSY_PATIENCE, Backlog, Candidate, Load, RecentWait, Shortage, Toll, UsualWait,
    hedge_delay,
};

/// A load that matters is [asked for](super::tolls) once it is so old. Any is forgotten after the second time.
const LOAD_RENEWAL: Duration = Duration::from_secs(1);
const LOAD_LIFE: Duration = Duration::from_secs(3);
/// Queues come and go within milliseconds, so a cluster counts as busy for a while after it was seen to be.
const BUSY_LIFE: Duration = Duration::from_secs(2);
/// A detour also fills a second cache, which pushes out others, and its panel comes back cold.
const DETOUR_COST: u32 = 4;
/// No detour is charged for more than this for each thread, so that any node can afford one now and then.
const DEAREST_DETOUR: Duration = Duration::from_millis(10);
const FAILURE_LIFE: Duration = Duration::from_secs(2);
const WAIT_LIFE: Duration = Duration::from_secs(30);
const PROBE_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct ReplicaHealth(Mutex<State>);

struct State {
    loads: HashMap<NodeId, (Load, Instant)>,
    replicas: HashMap<(NodeId, PartitionId), Record>,
    /// When each [probe](super::probes) of a node that is unanswered was sent.
    node_probes: HashMap<NodeId, Instant>,
    swept: Instant,
    was_busy: Option<Instant>,
    usual: UsualWait,
    hedges: Allowance,
    detours: Allowance,
    dearest_detour: Duration,
}

struct Record {
    wait: RecentWait,
    /// When it was last heard of, or probed.
    noted: Instant,
    failed: Option<Instant>,
    /// Whether it failed only by being behind, as all do during an election. A prompt probe then clears it.
    was_behind: bool,
}

impl State {
    fn record(&mut self, node: NodeId, partition: PartitionId, now: Instant) -> &mut Record {
        if now - self.swept > WAIT_LIFE {
            self.swept = now;
            self.replicas.retain(|_, record| now - record.noted < WAIT_LIFE);
        }
        let new =
            Record { wait: RecentWait::default(), noted: now, failed: None, was_behind: false };
        self.replicas.entry((node, partition)).and_modify(|old| old.noted = now).or_insert(new)
    }
}

impl ReplicaHealth {
    pub fn new(options: &EngineOptions) -> Self {
        let (loads, replicas, node_probes) = Default::default();
        let usual = UsualWait::new(options.tolerated_wait);
        let hedges = Allowance::new(options.threads);
        Self(Mutex::new(State {
            loads,
            replicas,
            node_probes,
            swept: Instant::now(),
            was_busy: None,
            usual,
            hedges,
            detours: Allowance::new(options.threads),
            dearest_detour: DEAREST_DETOUR * options.threads as u32,
        }))
    }

    pub fn note_load(&self, node: NodeId, load: Load) {
        self.0.lock().loads.insert(node, (load, Instant::now()));
    }

    /// Forgets the loads that are old, and gives the usual backlog of the nodes other than this one.
    pub fn review_peers(&self, own: NodeId) -> Option<Backlog> {
        let (State { loads, was_busy, .. }, now) = (&mut *self.0.lock(), Instant::now());
        loads.retain(|_, &mut (_, noted)| now - noted < LOAD_LIFE);
        let peers = loads.iter().filter(|&(&node, _)| node != own);
        let backlogs = Vec::from_iter(peers.filter_map(|(_, (load, _))| load.backlog));
        let (count, usual) = (backlogs.len(), Backlog::usual(backlogs));
        if count > 1 && usual.is_some_and(Backlog::is_overworked) {
            *was_busy = Some(now);
        }
        usual
    }

    /// That which a node with this toll sees in the loads that it has lately heard.
    pub fn shortage(&self, own: Toll) -> Shortage {
        Shortage::of(own, self.0.lock().loads.values().map(|it| it.0))
    }

    /// Those of some `nodes`, and of all that have a toll, whose load is due to be asked for.
    pub fn unheard(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let loads = &self.0.lock().loads;
        nodes.extend(loads.iter().filter(|(_, (it, _))| it.toll > Toll::NONE).map(|it| *it.0));
        nodes.retain(|node| loads.get(node).is_none_or(|(_, at)| at.elapsed() > LOAD_RENEWAL));
        nodes
    }

    /// Whether this node is saturated, or most of its peers do not keep up, or that has lately been so.
    pub fn is_busy(&self, is_saturated: bool) -> bool {
        if is_saturated {
            self.0.lock().was_busy = Some(Instant::now());
        }
        self.was_lately_busy()
    }

    /// Notes the wait of one request to these replicas of a node.
    pub fn note_wait(&self, node: NodeId, of: impl Iterator<Item = PartitionId>, wait: Duration) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.usual.note(wait);
        let usual = state.usual;
        of.for_each(|id| state.record(node, id, now).wait.note_unexplained(wait, usual));
    }

    /// Probes go only to the late, and only they tell of lag. Neither says what is usual.
    pub fn note_probe(&self, node: NodeId, partition: PartitionId, wait: Duration) {
        let mut state = self.0.lock();
        let is_prompt = wait < state.usual.tolerated();
        let record = state.record(node, partition, Instant::now());
        record.wait.note(wait);
        if is_prompt && std::mem::take(&mut record.was_behind) {
            record.failed = None;
        }
    }

    /// With each replica comes whether it was only behind.
    pub fn note_failure(&self, node: NodeId, of: impl Iterator<Item = (PartitionId, bool)>) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        for (partition, was_behind) in of {
            let record = state.record(node, partition, now);
            (record.failed, record.was_behind) = (Some(now), was_behind);
        }
    }

    /// What is known of a replica at `now`, and whether the caller is to probe it.
    pub fn candidate(
        &self,
        (node, partition): (NodeId, PartitionId),
        now: Instant,
    ) -> (Candidate, bool) {
        let State { loads, replicas, node_probes, usual, .. } = &mut *self.0.lock();
        // A silence that has lasted so long will, on average, last as long again.
        let silence = node_probes.get(&node).map_or(Duration::ZERO, |&sent| now - sent);
        let lateness = silence.saturating_sub(usual.tolerated());
        let toll = loads.get(&node).map_or(Toll::NONE, |(load, _)| load.toll);
        let mut candidate = Candidate { node, lateness, toll, ..Candidate::default() };
        let Some(record) = replicas.get_mut(&(node, partition)) else { return (candidate, false) };
        candidate.suspect = record.failed.is_some_and(|failed| now - failed < FAILURE_LIFE);
        let recent = record.wait.lateness(*usual);
        candidate.lateness = lateness.max(recent);
        let probe = (!recent.is_zero() || candidate.suspect && record.was_behind)
            && now - record.noted > PROBE_EVERY;
        if probe {
            record.noted = now;
        }
        (candidate, probe)
    }

    /// Whether the caller is to probe it: not if another has, or the node has only just replied.
    pub fn begin_node_probe(&self, node: NodeId) -> bool {
        let (State { loads, node_probes, usual, .. }, now) = (&mut *self.0.lock(), Instant::now());
        let has_replied = loads.get(&node).is_some_and(|&(_, at)| now - at < usual.tolerated());
        !has_replied && !node_probes.contains_key(&node) && node_probes.insert(node, now).is_none()
    }

    pub fn end_node_probe(&self, node: NodeId) {
        self.0.lock().node_probes.remove(&node);
    }

    /// For how long a probe has gone unanswered.
    pub fn silence(&self, node: NodeId) -> Duration {
        self.0.lock().node_probes.get(&node).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// How long to wait before a hedge of this price.
    pub fn hedge_delay(&self, price: Duration) -> Duration {
        hedge_delay(self.0.lock().usual, price)
    }

    /// How far a replica may lag, or its node be silent, before one of this price is asked instead.
    pub fn tolerated_lag(&self, price: Duration) -> Duration {
        let least = if self.was_lately_busy() { BUSY_PATIENCE } else { Duration::ZERO };
        self.hedge_delay(price).max(least)
    }

    fn was_lately_busy(&self) -> bool {
        self.0.lock().was_busy.is_some_and(|at| at.elapsed() < BUSY_LIFE)
    }

    /// Pays for detours of this price. A node that cannot has made so many that the cluster counts as busy.
    pub fn pay_for_detours(&self, price: Duration) -> bool {
        let (State { detours, dearest_detour, was_busy, .. }, now) =
            (&mut *self.0.lock(), Instant::now());
        let is_paid = detours.spend(price.min(*dearest_detour) * DETOUR_COST, now);
        *was_busy = if is_paid { *was_busy } else { Some(now) };
        is_paid
    }

    /// Pays for that hedge, if this node can afford it.
    pub fn pay_for_hedge(&self, price: Duration) -> bool {
        self.0.lock().hedges.spend(price, Instant::now())
    }
}
