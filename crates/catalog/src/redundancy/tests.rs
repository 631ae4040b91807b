use std::sync::Arc;

use trefoil_model::{Fence, LogIndex, Term};

use super::*;
use crate::example::catalog_with_windows;
use crate::{NodeEntry, Partition, Phase, Placement};

/// Each digit is the first incarnation of a node.
fn members(digits: &str) -> Vec<MemberId> {
    let member = |digit: u8| MemberId { node: NodeId((digit - b'0').into()), incarnation: 0 };
    digits.bytes().map(member).collect()
}

fn placements(digits: &str) -> Vec<Placement> {
    let placement = |member| Placement { member, layout: 0, newcomer: false };
    members(digits).into_iter().map(placement).collect()
}

/// Five nodes that all vote in the catalog, and one partition on the first three. All is well.
struct Scene {
    catalog: Catalog,
    nodes: HashMap<NodeId, Memberships>,
    partition: PartitionId,
}

impl Scene {
    fn new() -> Self {
        let mut catalog = Catalog { voters: members("12345"), ..catalog_with_windows(1) };
        catalog.nodes.extend((1..=5).map(|n| (NodeId(n), NodeEntry::numbered(n, None).into())));
        let partition = catalog.partitions().next().unwrap().id;
        let nodes = catalog.nodes.keys().map(|&node| (node, Memberships::default())).collect();
        let mut scene = Self { catalog, nodes, partition };
        scene.partition().replicas = placements("123");
        scene.run(PartitionId::CATALOG, "12345", "12345");
        scene.run(partition, "123", "123");
        scene
    }

    fn run(&mut self, group: PartitionId, on: &str, voters: &str) {
        let report =
            MemberReport { voters: members(voters), has_leader: true, ..Default::default() };
        for member in members(on) {
            self.node(member.node.0).groups.insert(group, report.clone());
        }
    }

    fn partition(&mut self) -> &mut Partition {
        let key = self.catalog.partitions().next().unwrap().key();
        self.catalog.partition_mut(key).unwrap()
    }

    fn node(&mut self, node: u32) -> &mut Memberships {
        self.nodes.get_mut(&NodeId(node)).unwrap()
    }

    fn member(&mut self, node: u32) -> &mut MemberReport {
        let partition = self.partition;
        self.node(node).groups.get_mut(&partition).unwrap()
    }

    fn stop(&mut self, nodes: &str) {
        for member in members(nodes) {
            self.nodes.remove(&member.node);
            self.nodes.values_mut().for_each(|node| node.long_silent.push(member.node));
        }
    }

    fn empty_disk(&mut self, node: u32) {
        Arc::make_mut(self.catalog.nodes.get_mut(&NodeId(node)).unwrap()).member.incarnation = 1;
        self.node(node).incarnation = 1;
    }

    /// The catalog has put node 4 in the place of node 3, and the group has these voters.
    fn move_replica(&mut self, voters: &str) {
        (self.partition().replicas, self.partition().leaving) =
            (placements("124"), placements("3"));
        self.run(self.partition, "1234", voters);
    }

    fn seal(&mut self) {
        self.partition().phase = Phase::Sealed(Fence { index: LogIndex(1), term: Term(1) });
        (1..=3).for_each(|node| self.member(node).has_leader = false);
    }

    fn verdict(&self) -> String {
        let answers = self.nodes.iter().map(|(&node, report)| (node, report)).collect();
        let problems = risks(&self.catalog, &answers).into_iter();
        problems.map(|problem| problem.message).collect::<Vec<_>>().join("; ")
    }
}

type Arrange = fn(&mut Scene);
type Case = (&'static str, Arrange);

#[test]
fn a_cluster_is_safe_whenever_every_group_can_spare_a_voter_and_a_copy() {
    let cases: [Case; 7] = [
        ("all is well", |_| {}),
        ("one of five voters is down, and holds no replica", |it| it.stop("5")),
        ("a sealed partition sleeps without a leader", Scene::seal),
        ("a move, before the new replica votes", |it| it.move_replica("123")),
        ("a move, while both vote", |it| it.move_replica("1234")),
        ("a move, once the old one has no vote", |it| it.move_replica("124")),
        ("the old one is down, and has no vote", |it| (it.move_replica("124"), it.stop("3")).1),
    ];
    for (case, arrange) in cases {
        let mut scene = Scene::new();
        arrange(&mut scene);
        assert_eq!(scene.verdict(), "", "{case}");
    }
}

#[test]
fn whatever_keeps_a_group_from_sparing_a_node_is_named() {
    let cases: [Case; 23] = [
        ("node 5 has only just fallen silent", |it| _ = it.nodes.remove(&NodeId(5))),
        ("a replica is moving to node 5, which is silent", |it| {
            let placement = placements("5")[0];
            it.partition().incoming = Some(crate::Incoming { placement, replaces: None, rank: 0 });
            it.stop("5");
        }),
        ("this node's catalog is behind", |it| it.node(5).catalog_version = u64::MAX),
        ("node 1 has an old copy of the catalog", |it| it.catalog.nodes_version = 1),
        ("in 1 of 1 partitions (2), node 3 does not answer", |it| it.stop("3")),
        ("in the catalog, node 4 does not answer", |it| it.stop("45")),
        ("no majority, so writes are refused: 1 of 1", |it| it.stop("23")),
        ("refused: the catalog and 1 of 1", |it| it.stop("123")),
        ("node 3 is stopping", |it| it.node(3).is_stopping = true),
        ("node 3 lost its copy with an earlier disk", |it| it.empty_disk(3)),
        ("node 3 does not answer", |it| it.node(3).incarnation = 1),
        ("node 3 has no running member", |it| it.node(3).groups.clear()),
        ("node 2 cannot vote: why", |it| it.member(2).doubt = Some("why".into())),
        ("node 2 has no whole copy", |it| it.member(2).lacks_copy = true),
        ("node 2 has no room", |it| it.member(2).is_full = true),
        ("node 2 knows of no leader", |it| it.member(2).has_leader = false),
        ("node 2 is catching up", |it| it.member(1).lagging = members("2")),
        ("node 3 has no vote yet", |it| it.run(it.partition, "123", "12")),
        ("node 3 has no vote yet", |it| it.member(2).voters = members("12")),
        ("node 4 has no vote yet", |it| {
            it.move_replica("123");
            it.member(1).next_voters = Some(members("12"));
        }),
        ("node 3 does not answer", |it| (it.move_replica("1234"), it.stop("3")).1),
        ("node 3 does not answer", |it| (it.seal(), it.stop("3")).1),
        ("only 2 of 3 members exist", |it| {
            it.partition().replicas = placements("12");
            it.run(it.partition, "12", "12");
        }),
    ];
    for (expected, arrange) in cases {
        let mut scene = Scene::new();
        arrange(&mut scene);
        assert!(scene.verdict().contains(expected), "{expected}: {}", scene.verdict());
    }
}

#[test]
fn one_node_alone_is_told_so_once() {
    let mut scene = Scene::new();
    scene.catalog.nodes.retain(|node, _| node.0 == 1);
    (scene.catalog.voters, scene.partition().replicas) = (members("1"), placements("1"));
    [PartitionId::CATALOG, scene.partition]
        .into_iter()
        .for_each(|group| scene.run(group, "1", "1"));
    assert_eq!(scene.verdict(), too_few_nodes(1).unwrap().message);
}

#[test]
fn a_node_falls_short_only_for_what_it_has_lost_itself() {
    let cases: [(u32, bool, Arrange); 7] = [
        (3, false, |it| it.stop("12")),
        (3, true, |it| it.empty_disk(3)),
        (2, false, |it| it.empty_disk(3)),
        (3, true, |it| it.member(3).doubt = Some("why".into())),
        (3, false, |it| {
            it.member(3).doubt = Some("why".into());
            it.member(3).lacks_only_a_majority = true;
        }),
        (4, false, |it| it.move_replica("123")),
        (4, true, |it| it.move_replica("12")),
    ];
    for (number, (node, falls_short, arrange)) in cases.into_iter().enumerate() {
        let mut scene = Scene::new();
        arrange(&mut scene);
        let found = own_shortcoming(&scene.catalog, NodeId(node), &scene.nodes[&NodeId(node)]);
        assert_eq!(found.is_some(), falls_short, "case {number}: {found:?}");
    }
}

#[test]
fn a_disk_is_needed_unless_each_of_its_groups_has_a_majority_and_two_copies_without_it() {
    let cases: [(Case, bool); 9] = [
        (("all is well", |_| {}), false),
        (("its node is down", |it| it.stop("3")), false),
        (("a node that shares only the catalog is down too", |it| it.stop("35")), false),
        (("another replica is down", |it| it.stop("23")), true),
        (("the catalog would lack a majority", |it| it.stop("45")), true),
        (("another replica is damaged", |it| it.member(1).lacks_copy = true), true),
        (("another replica is in doubt", |it| it.member(1).doubt = Some("?".into())), true),
        (("it has been replaced", |it| it.move_replica("124")), false),
        (
            ("its successor has no vote, and another is down", |it| {
                (it.move_replica("123"), it.stop("1")).1
            }),
            true,
        ),
    ];
    for ((case, arrange), is_needed) in cases {
        let mut scene = Scene::new();
        arrange(&mut scene);
        let answers = scene.nodes.iter().map(|(&node, report)| (node, report)).collect();
        let why = why_needed(&scene.catalog, &answers, members("3")[0]);
        assert_eq!(why.is_some(), is_needed, "{case}");
    }
}

#[test]
fn a_zone_can_be_lost_if_the_sound_voters_outside_it_are_a_majority_of_every_group() {
    let partition = "1 of 1 partitions (2)";
    let cases: [(_, Arrange, &[_]); 8] = [
        ("-----", |it| it.stop("1"), &[]),
        ("abcab", |_| {}, &[]),
        ("abcaa", |_| {}, &[("a", "the catalog")]),
        ("aabbc", |_| {}, &[("a", partition)]),
        ("abcab", |it| it.stop("4"), &[("b", "the catalog")]),
        ("abcde", |it| it.stop("1"), &[("b", partition), ("c", partition)]),
        // The catalog has parted the replicas, but the group has not.
        ("abbca", |it| it.move_replica("123"), &[("b", partition)]),
        ("abbca", |it| it.move_replica("124"), &[]),
    ];
    for (zones, arrange, expected) in cases {
        let mut scene = Scene::new();
        for (entry, zone) in scene.catalog.nodes.values_mut().zip(zones.chars()) {
            Arc::make_mut(entry).zone = (zone != '-').then(|| format!("{zone}/rack"));
        }
        arrange(&mut scene);
        let answers = scene.nodes.iter().map(|(&node, report)| (node, report)).collect();
        let problem = |(zone, groups): &(&str, &str)| {
            let message = format!("cannot lose zone {zone}: {groups} would have no majority");
            Severity::Unhealthy.problem(ZONE_REDUNDANCY, message)
        };
        assert_eq!(
            zone_risks(&scene.catalog, &answers),
            Vec::from_iter(expected.iter().map(problem)),
            "{zones}"
        );
    }
}
