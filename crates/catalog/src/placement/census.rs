//! Who holds how much, as it will be once the moves under way have finished.

use std::sync::Arc;

use foldhash::HashMap;
use trefoil_model::{MemberId, PartitionId};

use super::health::{DiskReport, Health, limit};
use super::topology::Topology;
use crate::{Catalog, Partition, Placement, REPLICAS};

/// A replica weighs its bytes, and this part of an average disk besides. So small ones are spread too, for
/// their memory and their queries, and a few megabytes more or less move nothing.
const EMPTY_REPLICAS_TO_A_DISK: f64 = 16_384.0;

/// Something that each node should have its share of, in every window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    Replica,
    Lead,
    Layout(usize),
}

/// How often a node has each duty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Duties([i32; 2 + REPLICAS]);

impl Duty {
    fn slot(self) -> usize {
        match self {
            Self::Replica => 0,
            Self::Lead => 1,
            Self::Layout(layout) => 2 + layout,
        }
    }
}

impl Duties {
    pub fn of(&self, duty: Duty) -> i32 {
        self.0[duty.slot()]
    }

    pub fn add(&mut self, duty: Duty, change: i32) {
        self.0[duty.slot()] += change;
    }

    fn add_replica(&mut self, layout: usize, change: i32) {
        self.add(Duty::Replica, change);
        self.add(Duty::Layout(layout), change);
    }
}

/// One node, over all windows.
#[derive(Clone, Default)]
pub(crate) struct Account<'a> {
    pub disk: Option<&'a DiskReport>,
    pub is_down: bool,
    pub is_stuck: bool,
    pub max_replicas: u64,
    /// See [`Topology::shares`].
    pub share: f64,
    pub cell: usize,
    pub duties: Duties,
    pub bytes: u64,
    /// Those of them in partitions that have yet to be [weighed](Census::is_weighed).
    pub growing: u64,
    /// The bytes that its replicas of the window being placed are expected to get.
    pub expected: f64,
    /// The bytes of the replicas that it is giving up, which take room until they are deleted.
    pub departing: u64,
    /// How many replicas it is building.
    pub building: usize,
    /// Whether a move to it, and one from it, has been [counted](Census::count_move).
    pub has_taken: bool,
    pub has_given: bool,
}

impl Account<'_> {
    /// Whether it would stay below `percent` of its capacity with `bytes` more.
    pub fn has_room(&self, bytes: u64, percent: u64) -> bool {
        self.is_below(self.bytes + self.departing + bytes, percent)
    }

    /// Whether it says that it is overfull, and still would be once its moves have finished. One that has
    /// only just started may not have reported its replicas yet, and then seems to have little capacity.
    pub fn is_overfull(&self) -> bool {
        let disk = self.disk.filter(|disk| disk.size > 0);
        disk.is_some_and(|disk| !self.is_below(self.bytes.min(disk.stored), limit::OVERFULL))
    }

    fn is_below(&self, bytes: u64, percent: u64) -> bool {
        let limit = |disk: &DiskReport| u128::from(disk.capacity()) * u128::from(percent);
        self.disk.is_none_or(|disk| u128::from(bytes) * 100 < limit(disk))
    }
}

pub(crate) struct Census<'a> {
    pub catalog: &'a Catalog,
    pub topology: Topology<'a>,
    /// By the nodes' positions.
    pub accounts: Vec<Account<'a>>,
    /// The largest replica of each partition, as far as any has been reported.
    sizes: HashMap<PartitionId, u64>,
    empty_weight: f64,
    /// What the replicas of all partitions weigh, and what the nodes' shares add up to.
    pub total_weight: f64,
    pub total_share: f64,
}

impl<'a> Census<'a> {
    /// Shares are divided among the nodes that `has_share` picks, which must be at least one.
    pub fn of(
        catalog: &'a Catalog,
        health: &'a Health,
        has_share: impl Fn(&crate::NodeEntry, &Account) -> bool,
    ) -> Self {
        let topology = Topology::of(catalog);
        let account = |(&node, cell)| {
            let disk = health.disks.get(&node).map(Arc::as_ref);
            let unlisted = |it: &DiskReport| it.stored.saturating_sub(it.replicas.values().sum());
            Account {
                disk,
                is_down: health.down.contains(&node),
                is_stuck: health.stuck.contains(&node),
                max_replicas: catalog.capacity_of(node),
                cell,
                bytes: disk.map_or(0, unlisted),
                ..Account::default()
            }
        };
        #[cfg(not(test))]
        let cells = topology.cells(super::topology::CELL_NODES);
        #[cfg(test)]
        let cells = topology.cells(super::copysets::CELL_NODES.get());
        let accounts = Vec::from_iter(catalog.nodes.keys().zip(cells).map(account));

        let mut sizes = HashMap::<_, u64>::default();
        for (&partition, &bytes) in health.disks.values().flat_map(|disk| &disk.replicas) {
            sizes.entry(partition).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
        }
        let weights = Vec::from_iter(catalog.nodes.keys().copied().map(health.disk_sizes()));

        let empty_weight = health.mean_disk_size() / EMPTY_REPLICAS_TO_A_DISK;
        let (total_weight, total_share) = Default::default();
        let mut census =
            Self { catalog, topology, accounts, sizes, empty_weight, total_weight, total_share };
        catalog.partitions().for_each(|partition| census.count(partition));
        let nodes = 0..census.accounts.len();
        census.total_weight = nodes.clone().map(|node| census.load(node)).sum();

        let holders =
            nodes.filter(|&it| has_share(census.topology.nodes[it], &census.accounts[it]));
        let shares = census.topology.shares(&Vec::from_iter(holders), &weights);
        census.total_share = shares.iter().sum();
        census.accounts.iter_mut().zip(shares).for_each(|(account, share)| account.share = share);
        census
    }

    fn count(&mut self, partition: &Partition) {
        self.accounts[self.topology.position(leader_to_be(partition))].duties.add(Duty::Lead, 1);
        let is_weighed = self.is_weighed(partition);
        for placement in partition.placements() {
            let Some(node) = self.holder(placement.member) else { continue };
            let bytes = self.bytes_on(node, partition);
            let account = &mut self.accounts[node];
            if replicas_to_be(partition).any(|it| it == *placement) {
                account.duties.add_replica(placement.layout, 1);
                account.bytes += bytes;
                account.growing += if is_weighed { 0 } else { bytes };
            } else {
                account.departing += bytes;
            }
            let is_incoming = partition.incoming.is_some_and(|it| it.placement == *placement);
            account.building += usize::from(is_incoming);
        }
    }

    /// The position of a member's node, unless the member's disk is gone.
    pub fn holder(&self, member: MemberId) -> Option<usize> {
        let node = self.topology.position(member.node);
        (self.topology.nodes[node].member == member).then_some(node)
    }

    /// The bytes that a new replica of a partition should be given room for.
    pub fn size(&self, partition: &Partition) -> u64 {
        self.reported_size(partition).unwrap_or(0)
    }

    pub fn reported_size(&self, partition: &Partition) -> Option<u64> {
        self.sizes.get(&partition.id).copied()
    }

    fn bytes_on(&self, node: usize, partition: &Partition) -> u64 {
        let own = self.accounts[node].disk.and_then(|disk| disk.replicas.get(&partition.id));
        own.copied().unwrap_or_else(|| self.size(partition))
    }

    /// What a replica of so many bytes weighs.
    pub fn weight(&self, bytes: u64) -> f64 {
        bytes as f64 + self.empty_weight
    }

    /// Whether a partition's replicas may be moved to even out bytes. What it weighs is not known while it grows, and
    /// moving it would disturb its writes.
    pub fn is_weighed(&self, partition: &Partition) -> bool {
        partition.seal().is_some() || self.weight(self.size(partition)) < 2.0 * self.weight(0)
    }

    /// What all of a node's replicas weigh.
    pub fn load(&self, node: usize) -> f64 {
        let account = &self.accounts[node];
        let replicas = f64::from(account.duties.of(Duty::Replica));
        account.bytes as f64 + account.expected + replicas * self.empty_weight
    }

    /// What they would weigh if it had exactly its share.
    pub fn fair_load(&self, node: usize) -> f64 {
        self.total_weight * self.accounts[node].share / self.total_share
    }

    /// Counts a replica as moved `to` a node, `from` another unless it is new or its disk is gone.
    pub fn count_move(
        &mut self,
        window: &mut WindowCensus,
        (partition, layout): (&Partition, usize),
        from: Option<usize>,
        to: usize,
    ) {
        for (node, change) in from.map(|from| (from, -1)).into_iter().chain([(to, 1)]) {
            window.duties[node].add_replica(layout, change);
            self.accounts[node].duties.add_replica(layout, change);
        }
        self.accounts[to].bytes += self.size(partition);
        self.accounts[to].has_taken = true;
        if let Some(from) = from {
            self.accounts[from].has_given = true;
            let bytes = self.bytes_on(from, partition);
            self.accounts[from].bytes -= bytes;
            self.accounts[from].departing += bytes;
        }
    }

    /// The census of a window that exists.
    pub fn window(&self, partitions: &[Arc<Partition>]) -> WindowCensus {
        let layouts = self.catalog.tables[&partitions[0].table].table.layouts.len();
        let mut window = self.empty_window(partitions.len(), layouts);
        for partition in partitions {
            window.duties[self.topology.position(leader_to_be(partition))].add(Duty::Lead, 1);
            for replica in replicas_to_be(partition) {
                if let Some(node) = self.holder(replica.member) {
                    window.duties[node].add_replica(replica.layout, 1);
                }
            }
        }
        window
    }

    pub fn empty_window(&self, shards: usize, layouts: usize) -> WindowCensus {
        let duties = vec![Duties::default(); self.accounts.len()];
        WindowCensus { shards, layouts, duties, pairs: HashMap::default() }
    }
}

/// The same within one window, whose partitions are busy together.
pub(crate) struct WindowCensus {
    pub shards: usize,
    pub layouts: usize,
    /// By the nodes' positions.
    pub duties: Vec<Duties>,
    /// While the window is being placed, how many partitions two nodes share.
    pub pairs: HashMap<(usize, usize), i32>,
}

fn replicas_to_be(partition: &Partition) -> impl Iterator<Item = Placement> {
    let replaced = partition.incoming.and_then(|it| it.replaces);
    let staying = partition.replicas.iter().filter(move |it| Some(it.member) != replaced);
    staying.copied().chain(partition.incoming.map(|it| it.placement))
}

/// A replica inherits the lead of the one that it replaces.
fn leader_to_be(partition: &Partition) -> trefoil_model::NodeId {
    let leader = partition.preferred_leader;
    let heir = partition.incoming.filter(|it| it.replaces.is_some_and(|old| old.node == leader));
    heir.map_or(leader, |it| it.placement.member.node)
}
