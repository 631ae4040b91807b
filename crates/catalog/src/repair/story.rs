//! A cluster on paper, for the tests of placement and repair.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{
    Column, ColumnType, Fence, NodeId, PartitionId, Stamp, Table, TableDefinition, TableId,
};

use crate::{
    Action, Applicant, Catalog, Change, DiskReport, Health, LossCosts, NodeEntry, Partition,
    ShardPlan, Step, balance, place, plan_repairs,
};

/// A catalog, and a stand-in for the nodes that finishes every move that is begun.
#[derive(Clone, Default)]
pub struct Story {
    pub catalog: Catalog,
    pub health: Health,
    pub costs: LossCosts,
    /// The size of each node's disk. Nodes report their disks only if they have one here.
    pub capacities: BTreeMap<NodeId, u64>,
    /// The bytes of each replica of a partition.
    pub sizes: BTreeMap<PartitionId, u64>,
    disks: u128,
}

impl Story {
    pub fn with(nodes: u32, shards: u32) -> Self {
        let mut story = Self::default();
        (1..=nodes).for_each(|node| story.join(node, None));
        story.open_window(shards);
        story.repair();
        story
    }

    /// A node for each word, which is its zone or `-`. The voters are chosen anew after each has joined.
    pub fn in_zones(zones: &str) -> Self {
        let mut story = Self::default();
        story.add(zones);
        story
    }

    pub fn add(&mut self, zones: &str) {
        for zone in zones.split_whitespace() {
            self.join(self.catalog.nodes.len() as u32 + 1, Some(zone).filter(|&it| it != "-"));
            if self.catalog.tables.is_empty() && self.catalog.nodes.len() < 20 {
                self.repair();
            }
        }
    }

    /// Gives the nodes disks of these sizes, over and over.
    pub fn with_disks(mut self, sizes: &[u64]) -> Self {
        self.capacities =
            self.catalog.nodes.keys().copied().zip(sizes.iter().copied().cycle()).collect();
        self.report_disks();
        self
    }

    /// Opens windows, and fills each shard with the bytes that `size` gives for it.
    pub fn fill(&mut self, windows: usize, shards: u32, size: impl Fn(u32) -> u64) {
        let weights = Vec::from_iter((0..shards).map(size));
        for _ in 0..windows {
            let mut plans = self.place(shards);
            if weights.iter().any(|&weight| weight != weights[0]) {
                plans = balance(&plans, &weights, &self.health);
            }
            self.open(plans);
            let (_, newest) = self.catalog.tables[&TableId(1)].windows.last_key_value().unwrap();
            self.sizes
                .extend(newest.partitions.iter().map(|it| it.id).zip(weights.iter().copied()));
            self.report_disks();
        }
    }

    pub fn report_disks(&mut self) {
        let empty =
            |(&node, &size)| (node, DiskReport { size, free: size, ..DiskReport::default() });
        let mut disks = BTreeMap::from_iter(self.capacities.iter().map(empty));
        for (node, disk) in &mut disks {
            disk.spares =
                self.health.disks.get(node).map(|it| it.spares.clone()).unwrap_or_default();
        }
        for partition in self.catalog.partitions().filter(|_| !self.capacities.is_empty()) {
            let bytes = self.sizes.get(&partition.id).copied().unwrap_or(0);
            for replica in partition.replicas.iter().filter(|it| self.catalog.is_current(it.member))
            {
                let disk = disks.get_mut(&replica.member.node).unwrap();
                (disk.stored, disk.free) = (disk.stored + bytes, disk.free.saturating_sub(bytes));
                disk.replicas.insert(partition.id, bytes);
                disk.spares.remove(&partition.id);
            }
        }
        self.health.disks = disks.into_iter().map(|(node, disk)| (node, disk.into())).collect();
    }

    /// How full each node's disk is, in percent.
    pub fn fullness(&self) -> Vec<u64> {
        self.health.disks.values().map(|disk| 100 * disk.stored / disk.size).collect()
    }

    /// Stops every node whose zone begins so.
    pub fn stop_zone(&mut self, zone: &str, past_grace: bool) {
        for (node, entry) in self.catalog.nodes.clone() {
            if entry.zone.as_ref().is_some_and(|it| it.starts_with(zone)) {
                self.stop(node.0, past_grace);
            }
        }
    }

    /// The zones of these nodes, sorted.
    pub fn zones_of(&self, nodes: impl IntoIterator<Item = NodeId>) -> String {
        let zone = |node| self.catalog.nodes[&node].zone.as_deref().unwrap_or("-");
        let mut zones = Vec::from_iter(nodes.into_iter().map(zone));
        zones.sort_unstable();
        zones.join(" ")
    }

    /// Every way in which a partition is spread over zones.
    pub fn spreads(&self) -> Vec<String> {
        let spreads = self.catalog.partitions().map(|it| self.zones_of(it.nodes()));
        BTreeSet::from_iter(spreads).into_iter().collect()
    }

    pub fn change(&mut self, change: Change) {
        self.catalog.apply(Stamp(0), &change).unwrap();
    }

    /// Starts a node on an empty disk.
    pub fn join(&mut self, node: u32, zone: Option<&str>) {
        let NodeEntry { addresses, zone, .. } = NodeEntry::numbered(node, zone);
        self.disks += 1;
        let (node, disk) = (Some(NodeId(node)), self.disks);
        self.change(Change::Join(Applicant { node, disk, addresses, zone, expected_nodes: 1 }));
    }

    /// Opens the window of the first day that has none.
    pub fn open_window(&mut self, shards: u32) {
        self.open(self.place(shards));
    }

    pub fn place(&self, shards: u32) -> Vec<ShardPlan> {
        let staying = self.catalog.nodes.values().filter(|entry| !entry.draining);
        let nodes = Vec::from_iter(staying.map(|entry| entry.member.node));
        place(&self.catalog, &self.health, &nodes, shards, 3)
    }

    /// Seals every partition.
    pub fn seal(&mut self) {
        let fence = Fence { index: Default::default(), term: Default::default() };
        let steps = self.catalog.partitions().flat_map(|it| [it.to_closing(), it.to_sealed(fence)]);
        self.change(Change::Transitions(steps.collect()));
    }

    fn open(&mut self, shards: Vec<ShardPlan>) {
        let column = |name: &str, ty| Column { name: name.into(), ty };
        let key =
            [("time", ColumnType::Timestamp), ("a", ColumnType::Text), ("b", ColumnType::Text)];
        let table = Table::new(TableDefinition {
            columns: key.map(|(name, ty)| column(name, ty)).into(),
            primary_key: key.map(|(name, _)| name.into()).into(),
            ..TableDefinition::default()
        });
        self.change(Change::CreateTable { table: table.unwrap().into(), request: 1 });
        let time = self.catalog.tables[&TableId(1)].windows.len() as i64 * 86_400_000_000;
        self.change(Change::OpenWindow {
            table: TableId(1),
            time,
            shards,
            map: Default::default(),
            within: None,
        });
    }

    pub fn stop(&mut self, node: u32, past_grace: bool) {
        self.health.down.insert(NodeId(node));
        self.health.lost.extend(past_grace.then_some(NodeId(node)));
    }

    pub fn plan(&self) -> Vec<Step> {
        plan_repairs(&self.catalog, &self.health, &self.costs).steps
    }

    /// Repairs until nothing is left to do, and returns the number of replicas built.
    pub fn repair(&mut self) -> usize {
        let mut built = 0;
        for _ in 0..1000 {
            let Some(more) = self.take_steps() else { return built };
            built += more;
        }
        panic!("the repairs never end");
    }

    /// Plans once and finishes what that begins, unless there is nothing to do.
    pub fn take_steps(&mut self) -> Option<usize> {
        let steps = self.plan();
        if steps.is_empty() {
            return None;
        }
        self.change(Change::Repair(steps));
        Some(self.finish(|_| true))
    }

    /// Finishes some of the moves that are under way, and returns their number.
    pub fn finish(&mut self, is_done: impl Fn(&Partition) -> bool) -> usize {
        let done = self.catalog.partitions().filter(|it| it.incoming.is_some() && is_done(it));
        let finished: Vec<Step> = done.map(|p| p.step(Action::Finish)).collect();
        let built = finished.len();
        self.change(Change::Repair(finished));
        let settled = self.catalog.partitions().filter(|it| it.unsettled).map(|partition| {
            let voters = partition.replicas.iter().map(|replica| replica.member).collect();
            partition.step(Action::Settle { voters, learners: Vec::new() })
        });
        let left = self.catalog.leaving_voters.iter().copied().map(Step::VoterLeft);
        self.change(Change::Repair(settled.chain(left).collect()));
        self.report_disks();
        built
    }

    /// The fewest and the most that any of `nodes` has of a layout, or of the leads.
    pub fn shares(&self, nodes: impl IntoIterator<Item = u32>) -> (usize, usize) {
        let mut shares = BTreeSet::new();
        for node in nodes.into_iter().map(NodeId) {
            let partitions = || self.catalog.partitions();
            shares.insert(partitions().filter(|p| p.preferred_leader == node).count());
            for layout in 0..3 {
                let replicas = partitions().flat_map(|p| &p.replicas);
                shares.insert(
                    replicas.filter(|r| (r.member.node, r.layout) == (node, layout)).count(),
                );
            }
        }
        (*shares.first().unwrap(), *shares.last().unwrap())
    }

    pub fn is_whole(&self) -> bool {
        self.catalog.partitions().all(|partition| {
            let layouts: BTreeSet<_> = partition.replicas.iter().map(|r| r.layout).collect();
            let is_there = |r: &crate::Placement| {
                self.catalog.is_current(r.member) && !self.health.down.contains(&r.member.node)
            };
            (layouts.len(), partition.nodes().collect::<BTreeSet<_>>().len()) == (3, 3)
                && partition.replicas.iter().all(is_there)
        })
    }

    pub fn voters(&self) -> Vec<String> {
        self.catalog.voters.iter().map(ToString::to_string).collect()
    }
}
