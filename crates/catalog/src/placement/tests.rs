use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_model::NodeId;

use super::topology::Topology;
use crate::repair::story::Story;
use crate::{Action, Change, Health, LossCosts, ShardPlan, Step, check_zone, plan_repairs};

const GB: u64 = 1_000_000_000;

fn nodes_of(plan: &ShardPlan) -> BTreeSet<u32> {
    plan.replicas.iter().map(|replica| replica.member.node.0).collect()
}

fn voters(story: &Story) -> String {
    story.zones_of(story.catalog.voters.iter().map(|voter| voter.node))
}

fn held_back(story: &Story) -> String {
    let plan = plan_repairs(&story.catalog, &story.health, &LossCosts::default());
    plan.held_back.problems().map(|problem| problem.message).collect()
}

fn bring_all_back(story: &mut Story) {
    story.health = Health { disks: story.health.disks.clone(), ..Health::default() };
}

/// Nodes in three zones, whose disks of 1,000 GB are so many percent full of sealed replicas of 5 GB.
fn filled(nodes_in_a_zone: usize, percent: usize) -> Story {
    let mut story = Story::in_zones(&"a b c ".repeat(nodes_in_a_zone)).with_disks(&[1000 * GB]);
    story.fill(percent, 2 * nodes_in_a_zone as u32, |_| 5 * GB);
    story.seal();
    assert_eq!((story.repair(), story.fullness()[0]), (0, percent as u64));
    story
}

#[test]
fn a_zone_is_a_path_of_names() {
    for zone in ["a", "eu-west-1a/rack 3/host7", "1/2/3/4/5/6/7/8"] {
        assert!(check_zone(zone).is_ok(), "{zone}");
    }
    for zone in ["", "/", "a/", "/a", "a//b", "a/ b", "1/2/3/4/5/6/7/8/9"] {
        assert!(check_zone(zone).is_err(), "{zone}");
    }
}

#[test]
fn zones_are_the_widest_domains_that_divide_the_cluster() {
    for (nodes, zones) in [
        ("- - -", ""),
        ("a a a", "a"),
        ("a a -", "a"),
        ("a/1 a/2 b/1", "a b"),
        ("eu/a/1 eu/a/2 eu/b/1", "eu/a eu/b"),
    ] {
        let story = Story::in_zones(nodes);
        assert_eq!(Vec::from_iter(story.catalog.zones().into_keys()).join(" "), zones);
    }
}

#[test]
fn shares_follow_the_disks_as_far_as_the_zones_allow() {
    for (zones, weights, percents) in [
        ("- -", &[1, 9][..], &[100, 100][..]),
        ("- - - -", &[1, 1, 1, 9], &[67, 67, 67, 100]),
        ("- - - - - -", &[3, 3, 3, 3, 1, 1], &[64, 64, 64, 64, 21, 21]),
        ("a a a b c", &[1, 1, 2, 1, 1], &[25, 25, 50, 100, 100]),
        ("a a b b", &[1, 1, 1, 1], &[75, 75, 75, 75]),
        ("a a a b", &[5, 5, 5, 1], &[67, 67, 67, 100]),
        ("a/1 a/1 a/2 b", &[1, 1, 1, 1], &[50, 50, 100, 100]),
        ("a a a b c d", &[1; 6], &[33, 33, 33, 67, 67, 67]),
    ] {
        let story = Story::in_zones(zones);
        let weights = Vec::from_iter(weights.iter().map(|&weight| f64::from(weight)));
        let shares =
            Topology::of(&story.catalog).shares(&Vec::from_iter(0..weights.len()), &weights);
        assert_eq!(
            Vec::from_iter(shares.iter().map(|it| (it * 100.0).round() as i32)),
            percents,
            "{zones}"
        );
    }
}

#[test]
fn replicas_and_voters_are_kept_apart_in_the_widest_domains_first() {
    for (zones, spreads, seats) in [
        ("a a a b b b c c c", &["a b c"][..], "a a b b c"),
        ("a a a b c", &["a b c"], "a b c"),
        ("a a a a b b c", &["a b c"], "a a b b c"),
        ("a a b c", &["a b c"], "a b c"),
        ("a a a b b b", &["a a b", "a b b"], "a a a b b"),
        ("a a a a a b", &["a a b"], "a a a a b"),
        ("a a b b -", &["- a b"], "- a a b b"),
        ("a/1 a/1 a/2 b/1 b/1", &["a/1 a/2 b/1"], "a/1 a/1 a/2 b/1 b/1"),
        ("x/1 x/1 x/1 x/2 x/2 x/2 x/3", &["x/1 x/2 x/3"], "x/1 x/1 x/2 x/2 x/3"),
        (
            "a/1 a/1 a/2 b/1 b/1 b/2 c c",
            &["a/1 b/1 c", "a/1 b/2 c", "a/2 b/1 c", "a/2 b/2 c"],
            "a/1 a/2 b/1 b/2 c",
        ),
    ] {
        // Whether the table is made last or on the first node, it ends up spread in the same way.
        let mut late = Story::in_zones(zones);
        late.open_window(36);
        assert_eq!((late.repair(), voters(&late)), (0, seats.into()), "{zones}");
        assert_eq!(late.spreads(), spreads, "{zones}");

        let (first, rest) = zones.split_once(' ').unwrap();
        let mut early = Story::in_zones(first);
        early.open_window(36);
        for zone in rest.split(' ') {
            early.add(zone);
            early.repair();
        }
        assert!(early.spreads().iter().all(|it| spreads.contains(&&**it)), "{zones}");
        assert_eq!(voters(&early), seats);
    }
}

#[test]
fn a_zone_that_returns_gets_its_replicas_and_its_votes_back() {
    for nodes_in_a_zone in 1..=4 {
        let mut story = Story::in_zones(&"a b c ".repeat(nodes_in_a_zone));
        for zone in ["c", "a", "b", "a"] {
            story.open_window(12);
            story.stop_zone(zone, true);
            story.repair();
            story.open_window(64);
            assert!(story.spreads().iter().all(|it| it[..1] != it[4..]), "none is in one zone");
            assert_eq!(story.is_whole(), nodes_in_a_zone > 1);
            bring_all_back(&mut story);
            story.repair();
            assert_eq!(story.spreads(), ["a b c"]);
            let seats = ["a", "b", "c"].map(|zone| voters(&story).matches(zone).count());
            assert!(seats.iter().all(|it| 2 * it < story.catalog.voters.len()), "{seats:?}");
        }
    }
}

#[test]
fn no_sound_voter_is_moved_while_another_is_silent() {
    let mut story = Story::in_zones("a a a b b");
    story.stop(4, false);
    story.add("c");
    assert_eq!(voters(&story), "a a a b b");
    bring_all_back(&mut story);
    story.repair();
    assert_eq!(voters(&story), "a a b b c");
}

#[test]
fn every_window_spreads_leads_and_each_layout_evenly() {
    let plain = (3..14).chain([19, 31]).map(|nodes| "- ".repeat(nodes));
    for zones in plain.chain([2, 3, 7, 18].map(|nodes| "a b c ".repeat(nodes))) {
        let empty = Story::in_zones(&zones);
        for shards in 1..40 {
            let mut story = empty.clone();
            for _ in 0..3 {
                let plans = story.place(shards);
                assert!(
                    plans.iter().all(
                        |it| nodes_of(it).len() == 3 && it.leader == it.replicas[0].member.node
                    )
                );
                for layouts in [0..1, 1..2, 2..3, 0..3] {
                    let replicas = || plans.iter().flat_map(|plan| &plan.replicas[layouts.clone()]);
                    let count =
                        |node: &NodeId| replicas().filter(|it| it.member.node == *node).count();
                    let counts = BTreeSet::from_iter(story.catalog.nodes.keys().map(count));
                    assert!(
                        counts.last().unwrap() - counts.first().unwrap() <= 1,
                        "{shards} on {zones}"
                    );
                }
                story.open_window(shards);
            }
            assert_eq!(story.repair(), 0, "{shards} shards on {zones}");
        }
    }
}

#[test]
fn many_small_windows_even_out_together() {
    let mut story = Story::in_zones(&"- ".repeat(7));
    (0..25).for_each(|_| story.open_window(2));
    let (least, most) = story.shares(1..=7);
    assert!(most - least <= 2, "{least} to {most}");
    assert_eq!(story.plan(), []);
}

#[test]
fn in_a_small_cluster_a_node_shares_partitions_with_all_the_others() {
    let plans = Story::in_zones(&"- ".repeat(6)).place(12);
    let with_one = plans.iter().map(nodes_of).filter(|nodes| nodes.contains(&1));
    assert_eq!(with_one.flatten().collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn the_queries_of_a_lost_node_fall_on_all_others_although_some_held_more_before() {
    for earlier_shards in [1, 2, 3, 7] {
        let mut story = Story::with(6, earlier_shards);
        let plans = story.place(64);
        let pairs = |count| (0..count).flat_map(move |one| (0..one).map(move |other| (one, other)));
        for (one, other) in pairs(3) {
            let nodes = |plan: &ShardPlan| [one, other].map(|at| plan.replicas[at].member.node);
            let alike = |plan| plans.iter().filter(|it| nodes(it) == nodes(plan)).count();
            let most = plans.iter().map(alike).max().unwrap();
            assert!(most <= 4, "{most} of a node's 11 have one stand-in, after {earlier_shards}");
        }

        story.open_window(64);
        let (mut moves, mut lost) = (0, 0);
        for node in 1..=6 {
            let mut story = story.clone();
            let holders = story.catalog.partitions().flat_map(|it| it.nodes());
            lost += holders.filter(|it| it.0 == node).count();
            story.stop(node, true);
            moves += story.repair();
        }
        println!("{moves} moves for {lost} replicas");
        assert!(moves <= lost + 6, "{moves} moves for {lost} replicas");
    }
}

#[test]
fn absent_and_full_nodes_are_used_only_to_make_up_three_replicas() {
    for (nodes, down, full, used) in [
        (4, &[3][..], &[][..], &[1, 2, 4][..]),
        (4, &[], &[1], &[2, 3, 4]),
        (4, &[3], &[1], &[1, 2, 4]),
        (3, &[2], &[], &[1, 2, 3]),
        (2, &[], &[], &[1, 2]),
        (1, &[], &[], &[1]),
    ] {
        let mut story = Story::in_zones(&"- ".repeat(nodes));
        down.iter().for_each(|&node| story.stop(node, false));
        story.health.stuck.extend(full.iter().copied().map(NodeId));
        for plan in story.place(4) {
            assert_eq!(Vec::from_iter(nodes_of(&plan)), used);
        }
    }
}

#[test]
fn unequal_disks_fill_in_proportion_without_a_move() {
    for (zones, disks) in [
        ("- - - - - -", &[600, 600, 600, 600, 200, 200][..]),
        ("a b c a b c", &[900, 600, 300, 300, 600, 900]),
        (&"a b c ".repeat(10), &[800, 800, 800, 400, 400, 400]),
    ] {
        for shards in [1, 2, 6, 64] {
            let disks = Vec::from_iter(disks.iter().map(|size| size * GB));
            let mut story = Story::in_zones(zones).with_disks(&disks);
            let (room, windows) = (story.capacities.values().sum::<u64>(), 400.min(3000 / shards));
            story.fill(windows as usize, shards, |_| {
                room * 7 / 10 / u64::from(3 * windows * shards)
            });
            story.seal();
            let fullness = story.fullness();
            assert!(
                fullness.iter().all(|it| (65..=75).contains(it)),
                "{shards} on {zones}: {fullness:?}"
            );
            assert_eq!(story.repair(), 0, "{shards} on {zones}");
        }
    }
}

#[test]
fn one_heavy_shard_does_not_fill_the_same_nodes_every_day() {
    let mut story = Story::in_zones(&"a b c ".repeat(4)).with_disks(&[1000 * GB]);
    story.fill(80, 8, |shard| if shard == 5 { 28 * GB } else { GB });
    assert!(story.fullness().iter().all(|it| (65..=75).contains(it)), "{:?}", story.fullness());
}

#[test]
fn a_new_node_takes_bytes_by_the_size_of_its_disk_even_from_windows_of_one_shard() {
    for shards in [1, 12] {
        let mut story = Story::in_zones(&"- ".repeat(6)).with_disks(&[1000 * GB]);
        story.fill(120 / shards as usize, shards, |_| 12 * GB);
        story.seal();
        story.add("- -");
        story.capacities.extend([(NodeId(7), 500 * GB), (NodeId(8), 2000 * GB)]);
        story.report_disks();
        story.repair();
        assert!(story.fullness().iter().all(|it| (45..=60).contains(it)), "{:?}", story.fullness());
    }
}

#[test]
fn nothing_moves_to_and_fro_while_the_replicas_of_a_growing_partition_overtake_each_other() {
    for (others, bytes) in [(4, 1000), (40, GB / 10), (40, GB)] {
        let mut story = Story::in_zones(&"- ".repeat(5)).with_disks(&[1000 * GB]);
        story.fill(others, 1, |_| bytes);
        story.seal();
        story.fill(1, 1, |_| 50 * GB);
        story.repair();
        let growing = story.catalog.partitions().last().unwrap().clone();
        let flush = |node: NodeId| {
            story.report_disks();
            let disk = Arc::make_mut(story.health.disks.get_mut(&node).unwrap());
            *disk.replicas.get_mut(&growing.id).unwrap() += 3 * GB;
            (disk.stored, disk.free) = (disk.stored + 3 * GB, disk.free - 3 * GB);
            story.take_steps().unwrap_or(0)
        };
        let moves =
            Vec::from_iter(Vec::from_iter(growing.nodes()).repeat(10).into_iter().map(flush));
        assert_eq!(moves[10..].iter().sum::<usize>(), 0, "{others} of {bytes} bytes: {moves:?}");
    }
}

#[test]
fn replicas_that_could_not_even_out_two_nodes_stay_where_they_are() {
    let mut story = Story::in_zones(&"- ".repeat(6)).with_disks(&[1000 * GB]);
    story.fill(4, 1, |_| 1000);
    story.fill(1, 1, |_| 50 * GB);
    assert_eq!(story.repair(), 0);
}

#[test]
fn a_lost_zone_is_rebuilt_only_while_the_others_are_under_half_full() {
    for (before, after, waiting) in [(20, 30, ""), (40, 50, "replicas"), (72, 72, "288 replicas")] {
        let mut story = filled(2, before);
        story.stop_zone("c", true);
        story.repair();
        assert!(story.fullness().into_iter().max().unwrap().abs_diff(after) <= 1);
        let said = held_back(&story);
        assert_eq!(said.is_empty(), waiting.is_empty());
        assert!(said.is_empty() || said.contains(&format!("{waiting} of nodes 3, 6")), "{said}");
        assert!(said.is_empty() || said.contains("their zone is away"), "{said}");
        assert!(!voters(&story).contains('c'));

        bring_all_back(&mut story);
        assert_eq!(story.repair() == 0, before == 72);
        assert_eq!(story.spreads(), ["a b c"]);
    }
}

#[test]
fn spares_bring_no_stopgap_to_a_disk_that_is_over_half_full() {
    let mut story = filled(2, 72);
    let elsewhere = story.catalog.partitions().find(|it| it.nodes().all(|it| it != NodeId(1)));
    let spares = BTreeMap::from([(elsewhere.unwrap().id, 0)]);
    Arc::make_mut(story.health.disks.get_mut(&NodeId(1)).unwrap()).spares = spares;
    story.stop_zone("c", true);
    story.repair();
    assert_eq!(story.spreads(), ["a b c"]);
}

#[test]
fn draining_a_lost_zone_has_it_rebuilt_but_never_up_to_where_writes_stop() {
    for (before, after) in [(56, 84), (72, 89)] {
        let mut story = filled(2, before);
        story.stop_zone("c", true);
        [3, 6]
            .into_iter()
            .for_each(|node| story.change(Change::Drain { node: NodeId(node), draining: true }));
        story.repair();
        assert_eq!(story.fullness().into_iter().max(), Some(after));
        assert_eq!(held_back(&story).contains("over 90% full"), !story.is_whole());
        assert_eq!(story.is_whole(), before == 56);
    }
}

#[test]
fn a_zone_rebuilds_its_own_nodes_until_it_is_nine_tenths_full() {
    let mut story = filled(6, 70);
    story.stop(3, true);
    story.repair();
    assert!(
        story.is_whole() && story.fullness().iter().all(|&it| it <= 87),
        "{:?}",
        story.fullness()
    );
    story.stop(6, true);
    story.repair();
    assert_eq!(story.fullness().into_iter().max(), Some(89));
    assert_eq!(story.spreads(), ["a b c"]);
    assert!(held_back(&story).contains("over 90% full"));

    story.add("c");
    story = story.with_disks(&[1000 * GB]);
    story.repair();
    assert!(story.is_whole() && held_back(&story).is_empty());
}

#[test]
fn new_windows_leave_a_lost_zone_its_replicas_once_the_others_are_nearly_full() {
    for (percent, spreads) in [(72, &["a a b", "a b b", "a b c"][..]), (88, &["a b c"])] {
        let mut story = filled(2, percent);
        story.stop_zone("c", true);
        story.open_window(8);
        assert_eq!(story.spreads(), spreads);
    }
}

#[test]
fn a_stopgap_is_given_up_when_the_zone_returns_first() {
    let mut story = filled(2, 10);
    story.stop_zone("c", true);
    story.change(Change::Repair(story.plan()));
    bring_all_back(&mut story);
    let abandons = |step: &&Step| matches!(step, Step::Partition { action: Action::Abandon, .. });
    assert_eq!(story.plan().iter().filter(abandons).count(), 16);
    assert_eq!(story.repair(), 0);
}

#[test]
fn a_disk_that_something_else_has_filled_gives_up_just_enough_and_gets_none_back() {
    let mut story = filled(3, 60);
    let squeeze = |story: &mut Story| {
        let disk = Arc::make_mut(story.health.disks.get_mut(&NodeId(1)).unwrap());
        disk.free = 600 * GB - disk.stored;
    };
    squeeze(&mut story);
    while story.take_steps().is_some() {
        squeeze(&mut story);
    }
    assert_eq!((story.fullness()[0], story.spreads()), (56, vec!["a b c".into()]));
}

#[test]
fn a_node_that_returns_is_given_the_replicas_whose_files_it_still_has() {
    for away in [&[3][..], &[3, 6, 9]] {
        let mut story = filled(3, 20);
        let places = |story: &Story| {
            let all = story.catalog.partitions();
            BTreeSet::from_iter(
                all.flat_map(|p| p.replicas.iter().map(|it| (it.member.node, p.id, it.layout))),
            )
        };
        let before = places(&story);
        away.iter().for_each(|&node| story.stop(node, true));
        let rebuilt = story.repair();
        bring_all_back(&mut story);
        for &(node, partition, layout) in before.iter().filter(|it| away.contains(&it.0.0)) {
            Arc::make_mut(story.health.disks.get_mut(&node).unwrap())
                .spares
                .insert(partition, layout);
        }
        assert!(story.repair() <= rebuilt);
        assert!(story.health.disks.values().all(|disk| disk.spares.is_empty()));
    }
}

#[test]
fn whatever_happens_the_moves_end_with_replicas_apart_and_no_disk_too_full() {
    use std::hash::BuildHasher;
    for seed in 0..150 {
        let mut draws =
            (0..).map(|it: u64| foldhash::quality::FixedState::with_seed(seed).hash_one(it));
        let mut below = |end: usize| (draws.next().unwrap() % end as u64) as usize;
        let all = ["a/1", "b/1", "c/1", "a/2", "b/2", "-", "d"];
        let zones = &all[..1 + below(all.len())];
        let mut story = Story::default();
        for event in 0..30 {
            let node = 1 + below(story.catalog.nodes.len().max(1)) as u32;
            match if event < 5 { 0 } else { below(6) } {
                0 | 1 => {
                    story.add(zones[below(zones.len())]);
                    let size = [300, 1000, 1000, 2500][below(4)] * GB;
                    story.capacities.insert(NodeId(story.catalog.nodes.len() as u32), size);
                }
                2 if story.fullness().iter().all(|&it| it < 50) => {
                    story.fill(1 + below(3), 1 + below(12) as u32, |shard| {
                        u64::from(shard % 3 + 1) * GB
                    });
                    story.seal();
                }
                3 if story.health.down.is_empty() => story.stop(node, true),
                _ => bring_all_back(&mut story),
            }
            story.report_disks();
            story.repair();
            assert!(story.fullness().iter().all(|&it| it < 90), "seed {seed}");
        }
        bring_all_back(&mut story);
        story.repair();
        let topology = Topology::of(&story.catalog);
        let everyone = Vec::from_iter(0..topology.nodes.len());
        let is_apart = |nodes: Vec<NodeId>| {
            let group = Vec::from_iter(nodes.into_iter().map(|node| topology.position(node)));
            topology.crowding_within(&group)
                == topology.crowding_within(&topology.widest_group(&everyone, group.len()))
        };
        assert!(is_apart(story.catalog.voters.iter().map(|it| it.node).collect()), "seed {seed}");
        let is_short_of_room = story.fullness().iter().any(|&it| it > 85);
        assert!(
            is_short_of_room || story.catalog.partitions().all(|it| is_apart(it.nodes().collect())),
            "seed {seed}"
        );
    }
}
