//! Which nodes gather other nodes' requests for stamps.
//!
//! If every node asked the catalog's leader, that one machine would handle a message for each query and
//! write of the cluster. So a large cluster is divided into *groups*, and one node of each is its *proxy*:
//! it asks once for everyone who is waiting. Where the proxies are many, they have proxies in turn, in
//! *tiers*. The leader's load then has a limit, and a proxy's depends only on the traffic of its own group.
//!
//! Every node works the tree out from its own copy of the catalog. Nothing is lost if they disagree,
//! since any node will act as a proxy of any tier for whoever asks.

use std::ops::Range;
use std::time::Duration;

use trefoil_model::NodeId;

use crate::{Catalog, NodeEntry};

/// The most nodes that share a proxy by default. A cluster of no more than this has no proxies.
pub const STAMP_GROUP: usize = 32;
/// The most tiers of proxies, which by default is enough for 16,384 nodes.
pub const PROXY_TIERS: usize = 3;
/// The most proxies that ask one node.
const FAN_IN: usize = 8;
/// A proxy's requests are on average at least this far apart, times the proxies that ask the same node. So that
/// node gets at most 4,000 requests a second from them all.
const PAUSE_PER_PROXY: Duration = Duration::from_micros(250);

/// Whom a node asks for stamps, in one of its roles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StampRoute {
    /// The proxies of the next tier, in the order in which to try them. With none, it asks the leader.
    pub proxies: Vec<NodeId>,
    /// The least mean time from one request to the next.
    pub pause: Duration,
    /// How long the tiers above may pause with a request, in all.
    pub delay: Duration,
}

impl Catalog {
    /// The route of `node` as a proxy of `tier`. Tier 0 is the node asking for itself.
    pub fn stamp_route(&self, node: NodeId, tier: usize, group: usize) -> StampRoute {
        // Neighbours are in one zone where they can be, so that few requests leave it.
        let mut nodes: Vec<&NodeEntry> = self.nodes.values().map(|entry| &**entry).collect();
        nodes.sort_by_key(|entry| (&entry.zone, entry.member));
        let place = nodes.iter().position(|entry| entry.member.node == node).unwrap_or(0);
        let tiers = tiers(nodes.len(), place, group);

        let pause = |tier: &Tier| PAUSE_PER_PROXY * tier.siblings as u32;
        let candidates = |above: &Tier| {
            let usable = |entry: &&&NodeEntry| !entry.draining && entry.disk != 0;
            let mut members: Vec<_> =
                nodes[above.places.clone()].iter().filter(usable).map(|it| it.member).collect();
            // Voters have work of their own, and so have the first two choices of each lower tier.
            members.sort_by_key(|member| self.voters.contains(member));
            let taken = (2 * tier).checked_rem(members.len()).unwrap_or(0);
            members.rotate_left(taken);
            members.into_iter().map(|member| member.node).collect()
        };
        StampRoute {
            proxies: tiers.get(tier).map(candidates).unwrap_or_default(),
            pause: tier
                .checked_sub(1)
                .and_then(|own| tiers.get(own))
                .map(pause)
                .unwrap_or_default(),
            delay: tiers.iter().skip(tier).map(pause).sum(),
        }
    }
}

/// One proxy on the way from a node to the leader.
struct Tier {
    /// The nodes that it serves, by their places in the order of all.
    places: Range<usize>,
    /// How many proxies ask the same node as it does, itself included.
    siblings: usize,
}

/// The tiers above the node at `place`, lowest first.
fn tiers(nodes: usize, place: usize, group: usize) -> Vec<Tier> {
    let (group, mut tiers) = (group.max(2), Vec::new());
    // The first place of each node or proxy that asks, and then the end.
    let mut starts: Vec<usize> = (0..=nodes).collect();
    let mut fan_in = group;
    while starts.len() - 1 > fan_in && tiers.len() < PROXY_TIERS {
        let askers = starts.len() - 1;
        let proxies = askers.div_ceil(fan_in);
        let firsts: Vec<usize> = (0..=proxies).map(|proxy| proxy * askers / proxies).collect();
        let own = firsts.partition_point(|&first| starts[first] <= place) - 1;
        if let Some(Tier { siblings, .. }) = tiers.last_mut() {
            *siblings = firsts[own + 1] - firsts[own];
        }
        starts = firsts.into_iter().map(|first| starts[first]).collect();
        tiers.push(Tier { places: starts[own]..starts[own + 1], siblings: proxies });
        fan_in = FAN_IN.min(group);
    }
    tiers
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn cluster(nodes: u32, zones: &[&str]) -> Catalog {
        let zone = |node: u32| zones.iter().cycle().nth(node as usize).copied();
        let entry =
            |node| (NodeId(node), NodeEntry { disk: 1, ..NodeEntry::numbered(node, zone(node)) });
        let nodes: BTreeMap<_, _> =
            (1..=nodes).map(entry).map(|(id, it)| (id, it.into())).collect();
        let mut catalog = Catalog { nodes, ..Catalog::default() };
        catalog.voters = catalog.nodes.values().take(5).map(|entry| entry.member).collect();
        catalog
    }

    #[test]
    fn a_cluster_of_one_group_asks_the_leader_and_never_pauses() {
        for nodes in [0, 1, 3, 6, 32] {
            for tier in 0..=PROXY_TIERS {
                let route = cluster(nodes, &[]).stamp_route(NodeId(1), tier, STAMP_GROUP);
                assert_eq!(route, StampRoute::default());
            }
        }
    }

    #[test]
    fn however_large_the_cluster_no_node_hears_from_many_or_has_two_jobs() {
        for nodes in [33, 48, 192, 256, 257, 1000, 2100] {
            let catalog = cluster(nodes, &[]);
            let mut askers = BTreeSet::from_iter(catalog.nodes.keys().copied());
            let mut busy = BTreeSet::from_iter(catalog.voters.iter().map(|voter| voter.node));
            for tier in 0..=PROXY_TIERS {
                let mut pauses = BTreeMap::<_, Vec<_>>::new();
                for &asker in &askers {
                    let route = catalog.stamp_route(asker, tier, STAMP_GROUP);
                    pauses.entry(route.proxies.first().copied()).or_default().push(route.pause);
                }
                for (asked, pauses) in &pauses {
                    let rate: f64 = pauses.iter().map(|pause| 1.0 / pause.as_secs_f64()).sum();
                    assert!(pauses.len() <= STAMP_GROUP && (tier == 0 || rate < 4000.1), "{nodes}");
                    assert!(asked.is_none_or(|proxy| busy.insert(proxy)), "{nodes} nodes");
                }
                askers = pauses.into_keys().flatten().collect();
            }
            assert!(askers.is_empty(), "every route ends at the leader");
        }
    }

    #[test]
    fn a_proxy_is_in_its_groups_zone_and_is_not_leaving() {
        let mut catalog = cluster(192, &["north", "south", "east"]);
        let first = catalog.stamp_route(NodeId(9), 0, STAMP_GROUP).proxies[0];
        std::sync::Arc::make_mut(catalog.nodes.get_mut(&first).unwrap()).draining = true;
        for (&node, entry) in &catalog.nodes {
            let proxy = catalog.stamp_route(node, 0, STAMP_GROUP).proxies[0];
            assert!(proxy != first && catalog.nodes[&proxy].zone == entry.zone);
        }
    }
}
