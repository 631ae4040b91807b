//! Which nodes may fail together.
//!
//! A node's `zone` is a path of failure domains, widest first, such as `a/rack3/host7`. Below the end of
//! its path, and everywhere if it has none, a node is a domain of its own.

use std::collections::BTreeMap;

use foldhash::HashMap;
use trefoil_model::{ErrorKind, NodeId, Result};

use crate::{Catalog, NodeEntry, REPLICAS};

const MAX_DEPTH: usize = 8;
/// Enough to count the pairs among five voters.
const BITS_PER_DEPTH: usize = 4;
/// How many nodes share their partitions with one another. `journal/copysets.md` compares other sizes.
pub(crate) const CELL_NODES: usize = 9;

/// How many members share a node's domain, at each depth. Any number in a wider domain is worse than
/// any in a narrower one.
pub(crate) type Crowding = u64;

/// Fails unless `zone` is a path of failure domains, such as `a` or `a/rack3/host7`.
pub fn check_zone(zone: &str) -> Result<()> {
    let is_name = |name: &str| !name.is_empty() && name.trim() == name;
    if zone.split('/').all(is_name) && zone.split('/').count() <= MAX_DEPTH {
        return Ok(());
    }
    Err(ErrorKind::InvalidParameter.error(format!(
        "{zone:?} is not a zone: write up to {MAX_DEPTH} names with slashes between them, widest \
         first, as in a/rack3/host7"
    )))
}

/// The domains that a node is in, widest first: `a`, `a/rack3`, `a/rack3/host7`.
fn domains_of(entry: &NodeEntry) -> impl Iterator<Item = &str> {
    let zone = entry.zone.as_deref().unwrap_or_default();
    let ends = zone.match_indices('/').map(|(at, _)| at).chain([zone.len()]);
    ends.filter(|&end| end > 0).map(|end| &zone[..end]).take(MAX_DEPTH)
}

impl NodeEntry {
    /// How many failure domains the two nodes share.
    pub fn domains_shared_with(&self, other: &Self) -> usize {
        domains_of(self).zip(domains_of(other)).take_while(|(own, its)| own == its).count()
    }
}

impl Catalog {
    /// The nodes of each zone. Zones are the widest domains that do not hold the whole cluster, if there
    /// are such. Nodes that have none are left out.
    pub fn zones(&self) -> BTreeMap<&str, Vec<NodeId>> {
        let entries = self.nodes.values().filter(|entry| !self.is_removed(entry.member.node));
        let entries = Vec::from_iter(entries);
        let at_depth = |depth| {
            let mut zones = BTreeMap::<_, Vec<_>>::new();
            for entry in &entries {
                if let Some(zone) = domains_of(entry).nth(depth) {
                    zones.entry(zone).or_default().push(entry.member.node);
                }
            }
            zones
        };
        let divides =
            |zones: &BTreeMap<_, Vec<_>>| zones.values().any(|it| it.len() < entries.len());
        (0..MAX_DEPTH).map(at_depth).find(divides).unwrap_or_else(|| at_depth(0))
    }
}

/// The catalog's nodes in their domains. A node is known by its position here, which follows its id.
pub(crate) struct Topology<'a> {
    pub nodes: Vec<&'a NodeEntry>,
    positions: HashMap<NodeId, usize>,
    /// For each node, a number for each domain that it is in, widest first.
    paths: Vec<Vec<usize>>,
}

impl<'a> Topology<'a> {
    pub fn of(catalog: &'a Catalog) -> Self {
        let nodes = Vec::from_iter(catalog.nodes.values().map(|entry| &**entry));
        let mut numbers = HashMap::default();
        let mut number = |domain| {
            let next = numbers.len();
            *numbers.entry(domain).or_insert(next)
        };
        let paths = nodes.iter().map(|&it| domains_of(it).map(&mut number).collect()).collect();
        Self { positions: catalog.nodes.keys().copied().zip(0..).collect(), nodes, paths }
    }

    pub fn position(&self, node: NodeId) -> usize {
        self.positions[&node]
    }

    /// How near a member on `node` would be to the `others` of its group.
    pub fn crowding(&self, node: usize, others: &[usize]) -> Crowding {
        let with = |&other: &usize| {
            let shared =
                self.paths[node].iter().zip(&self.paths[other]).take_while(|(a, b)| a == b);
            (0..shared.count()).map(|depth| 1 << (BITS_PER_DEPTH * (MAX_DEPTH - 1 - depth)))
        };
        others.iter().flat_map(with).sum()
    }

    /// The same over all the pairs of a group.
    pub fn crowding_within(&self, group: &[usize]) -> Crowding {
        (0..group.len()).map(|at| self.crowding(group[at], &group[..at])).sum()
    }

    /// A group of up to `size` of these nodes that is as little crowded as any.
    pub fn widest_group(&self, nodes: &[usize], size: usize) -> Vec<usize> {
        let mut group = Vec::new();
        for _ in 0..size {
            let others = nodes.iter().copied().filter(|node| !group.contains(node));
            let next = others.min_by_key(|&node| self.crowding(node, &group));
            group.extend(next);
        }
        group
    }

    /// At how many depths the loss of one domain would leave a group without a majority.
    pub fn exposure(&self, group: &[usize]) -> usize {
        let is_fatal = |domain: &Vec<usize>| domain.len() > 1 && 2 * domain.len() >= group.len();
        (0..MAX_DEPTH).filter(|&depth| self.split(group, depth).iter().any(is_fatal)).count()
    }

    /// These nodes by their domains at a depth, in the order of each domain's first node.
    fn split(&self, nodes: &[usize], depth: usize) -> Vec<Vec<usize>> {
        let (mut domains, mut known) = (Vec::<Vec<usize>>::new(), HashMap::default());
        for &node in nodes {
            let new = domains.len();
            let at = self.paths[node].get(depth).map_or(new, |it| *known.entry(it).or_insert(new));
            domains.resize_with(new.max(at + 1), Vec::new);
            domains[at].push(node);
        }
        domains
    }

    /// The part of all partitions that each node should hold a replica of, if only `holders` hold any.
    ///
    /// It follows the nodes' `weights` as far as keeping replicas apart allows. Each of three zones holds
    /// a replica of everything, however large it is.
    pub fn shares(&self, holders: &[usize], weights: &[f64]) -> Vec<f64> {
        let mut shares = vec![0.0; self.nodes.len()];
        let mut due = vec![(holders.to_vec(), 0, REPLICAS.min(holders.len()) as f64)];
        while let Some((nodes, depth, replicas)) = due.pop() {
            if let [node] = nodes[..] {
                shares[node] = replicas;
                continue;
            }
            let domains = self.split(&nodes, depth);
            let weigh = |it: &Vec<usize>| (it.len(), it.iter().map(|&node| weights[node]).sum());
            let parts = divide(replicas, &Vec::from_iter(domains.iter().map(weigh)));
            due.extend(domains.into_iter().zip(parts).map(|(it, part)| (it, depth + 1, part)));
        }
        shares
    }

    /// The number of each node's *cell*: the nodes, at most `size` and from all zones alike, with which it
    /// shares its partitions. Cells with near numbers help each other out.
    ///
    /// A cluster that could not fill two cells is one. Cells follow the nodes' ids, so new nodes form new
    /// cells, and a node that is down keeps its place.
    pub fn cells(&self, size: usize) -> Vec<usize> {
        let has_left = |entry: &NodeEntry| entry.draining && entry.addresses.peer.is_empty();
        let members = Vec::from_iter((0..self.nodes.len()).filter(|&it| !has_left(self.nodes[it])));
        let mut cells = vec![0; self.nodes.len()];
        if members.len() / 2 < size {
            return cells;
        }
        // Cells are made of whole threes. Where those do not come out even, the last cells have fewer.
        let (threes, in_a_cell) = (members.len() / REPLICAS, size / REPLICAS);
        let count = threes.div_ceil(in_a_cell);
        let nodes_in = |cell| REPLICAS * (threes / count + usize::from(cell < threes % count));
        let numbers = (0..count).flat_map(|cell| std::iter::repeat_n(cell, nodes_in(cell)));
        let numbers = numbers.chain(std::iter::repeat(count - 1));
        self.interleave(&members, 0).into_iter().zip(numbers).for_each(|(at, it)| cells[at] = it);
        cells
    }

    /// These nodes in an order in which every stretch draws on all domains in proportion.
    fn interleave(&self, nodes: &[usize], depth: usize) -> Vec<usize> {
        if nodes.len() < 2 {
            return nodes.to_vec();
        }
        let mut spaced = Vec::new();
        for domain in self.split(nodes, depth) {
            let place = |rank: usize| (rank as f64 + 0.5) / domain.len() as f64;
            spaced.extend((0..).map(place).zip(self.interleave(&domain, depth + 1)));
        }
        spaced.sort_by(|a, b| a.0.total_cmp(&b.0));
        spaced.into_iter().map(|(_, node)| node).collect()
    }
}

/// Divides a partition's `replicas` among domains that have so many nodes and so much weight. No domain
/// gets a second while another has none, nor a third while another has room for a second.
fn divide(replicas: f64, domains: &[(usize, f64)]) -> Vec<f64> {
    const ROUNDING: f64 = 1e-6;
    let taken = |each: usize| domains.iter().map(|&(nodes, _)| nodes.min(each)).sum::<usize>();
    let each = (0..=REPLICAS).rfind(|&it| taken(it) as f64 <= replicas + ROUNDING).unwrap_or(0);
    let parts = |scale: f64| {
        domains.iter().map(move |&(nodes, weight)| {
            (scale * weight).clamp(nodes.min(each) as f64, nodes.min(each + 1) as f64)
        })
    };
    let lightest = domains.iter().map(|&(_, weight)| weight).fold(f64::MAX, f64::min);
    let (mut low, mut high) = (0.0, replicas / lightest);
    for _ in 0..f64::MANTISSA_DIGITS {
        let middle = (low + high) / 2.0;
        if parts(middle).sum::<f64>() < replicas { low = middle } else { high = middle }
    }
    parts(high).collect()
}
