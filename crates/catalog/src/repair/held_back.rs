//! The repairs that wait for room, and what an operator is told of them.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{NodeId, Problem, Severity};

use crate::placement::health::limit;

/// How many of the nodes that share an obstacle are named.
const MAX_NAMED: usize = 12;

/// Why a replica is not rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Obstacle {
    /// It could only go to a failure domain that has another, and those lack ample room.
    ZoneIsAway,
    /// The nodes where it belongs are too full.
    NoRoom,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Backlog {
    replicas: u64,
    bytes: u64,
    /// The nodes that they are to be replaced on.
    nodes: BTreeSet<NodeId>,
}

/// The replicas that should be rebuilt or moved off a node, and are not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeldBack(BTreeMap<Obstacle, Backlog>);

impl HeldBack {
    pub(super) fn add(&mut self, obstacle: Obstacle, node: Option<NodeId>, bytes: u64) {
        let backlog = self.0.entry(obstacle).or_default();
        backlog.replicas += 1;
        backlog.bytes += bytes;
        backlog.nodes.extend(node);
    }

    /// How many there are.
    pub fn replicas(&self) -> u64 {
        self.0.values().map(|backlog| backlog.replicas).sum()
    }

    /// What is held back, why, and what can be done about it.
    pub fn problems(&self) -> impl Iterator<Item = Problem> {
        self.0.iter().map(|(obstacle, Backlog { replicas, bytes, nodes })| {
            let mut named = Vec::from_iter(nodes.iter().take(MAX_NAMED).map(NodeId::to_string));
            named.extend((nodes.len() > MAX_NAMED).then(|| "...".into()));
            let whose = match nodes.len() {
                0 => String::new(),
                1 => format!(" of node {}", named[0]),
                _ => format!(" of nodes {}", named.join(", ")),
            };
            let why = match obstacle {
                Obstacle::ZoneIsAway => format!(
                    "their zone is away, and other zones stand in only while their disks are under {}% \
                     full. Bring it back or add nodes to it. To rebuild in the others, up to {}%, drain \
                     the lost nodes",
                    limit::STOPGAP,
                    limit::REPAIR
                ),
                Obstacle::NoRoom => format!(
                    "the nodes that could take them would be over {}% full. Add nodes or disk, or drop data",
                    limit::REPAIR
                ),
            };
            let (plural, megabytes) = (if *replicas == 1 { "" } else { "s" }, bytes.div_ceil(1_000_000));
            let message = format!("not rebuilding {replicas} replica{plural}{whose} ({megabytes} MB): {why}");
            Severity::Unhealthy.problem("repair_held_back", message)
        })
    }
}
