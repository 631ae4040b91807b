use std::collections::BTreeSet;
use std::time::Duration;

use trefoil_model::{NodeId, Stamp, TableId};

use super::story::Story;
use crate::{Action, Change, Health, Step};

#[test]
fn a_freshly_placed_window_needs_no_move() {
    for (nodes, shards) in (1..10).flat_map(|nodes| (1..25).map(move |shards| (nodes, shards))) {
        let story = Story::with(nodes, shards);
        assert!(story.catalog.partitions().flat_map(|p| &p.replicas).all(|r| !r.newcomer));
    }
}

#[test]
fn the_catalog_has_three_voters_and_five_from_five_nodes_up() {
    let voters: Vec<usize> = (1..=7).map(|nodes| Story::with(nodes, 1).voters().len()).collect();
    assert_eq!(voters, [1, 2, 3, 3, 5, 5, 5]);
}

#[test]
fn nothing_is_rebuilt_for_a_blip() {
    let mut story = Story::with(6, 12);
    story.stop(2, false);
    assert_eq!(story.plan(), []);
}

#[test]
fn a_lost_node_is_rebuilt_on_many_others_at_once_and_loses_its_vote() {
    let mut story = Story::with(6, 30);
    story.stop(2, true);
    let targets = story.plan().into_iter().filter_map(|step| match step {
        Step::Partition { action: Action::Begin(new), .. } => Some(new.placement.member.node),
        _ => None,
    });
    assert_eq!(targets.collect::<BTreeSet<_>>().len(), 5);
    story.repair();
    assert!(story.is_whole());
    assert_eq!(story.shares([1, 3, 4, 5, 6]), (6, 6));
    assert_eq!(story.voters(), ["1.0", "3.0", "4.0", "5.0", "6.0"]);
}

#[test]
fn the_layout_whose_loss_costs_most_is_rebuilt_first() {
    for dearest in 0..3 {
        // Three nodes can begin 12 of the 48 replicas, and 16 are of each layout.
        let mut story = Story::with(4, 64);
        story.costs.add(TableId(1), dearest, Duration::from_secs(9));
        story.costs.add(TableId(1), (dearest + 1) % 3, Duration::from_secs(1));
        story.stop(2, true);
        let begun = story.plan().into_iter().filter_map(|step| match step {
            Step::Partition { action: Action::Begin(it), .. } => {
                Some((it.placement.layout, it.rank))
            }
            _ => None,
        });
        // One of them may already have a replica of each partition that lacks the dearest.
        let begun = Vec::from_iter(begun);
        assert_eq!((begun.len(), &begun[..8]), (12, &[(dearest, 0); 8][..]));
        assert!(begun.is_sorted_by_key(|&(_, rank)| rank));
    }
}

#[test]
fn many_small_sealed_replicas_are_rebuilt_at_once_unless_a_large_one_waits() {
    for (large, is_sealed, at_once) in [(0, true, 32), (0, false, 4), (4, true, 32), (5, true, 4)] {
        let mut story = Story::in_zones("- - -").with_disks(&[1 << 40]);
        story.fill(10, 6, |_| 1000);
        story.fill(large, 1, |_| 1 << 30);
        is_sealed.then(|| story.seal());
        story.join(3, None);
        story.report_disks();
        story.change(Change::Repair(story.plan()));
        assert_eq!(story.finish(|_| true), at_once, "{large} large ones");
    }
}

#[test]
fn on_three_nodes_the_rebuild_waits_for_a_replacement() {
    let mut story = Story::with(3, 6);
    story.stop(3, true);
    assert_eq!(story.plan(), []);
    story.join(4, None);
    assert_eq!(story.repair(), 6);
    assert!(story.is_whole());
    assert_eq!(story.voters(), ["1.0", "2.0", "4.0"]);
}

#[test]
fn a_node_with_a_new_disk_gets_its_own_replicas_back_without_waiting() {
    let mut story = Story::with(6, 12);
    story.join(1, None);
    assert_eq!(story.repair(), 6);
    assert!(story.is_whole());
    assert_eq!(story.shares(1..=6), (2, 2));
    assert!(!story.voters().contains(&"1.0".to_owned()));
}

#[test]
fn a_partition_without_a_majority_is_left_alone() {
    let mut story = Story::with(3, 1);
    story.join(4, None);
    story.stop(1, true);
    story.stop(2, false);
    assert_eq!(story.repair(), 0);
}

#[test]
fn new_nodes_take_their_share_with_few_more_moves_than_that_needs() {
    let mut story = Story::with(3, 12);
    (4..=6).for_each(|node| story.join(node, None));
    // Half of the 36 replicas must move. Choosing greedily, a few move that need not have.
    assert!((18..=20).contains(&story.repair()));
    assert_eq!(story.shares(1..=6), (2, 2));
}

#[test]
fn a_node_that_returns_too_late_gets_its_share_back_with_hardly_a_needless_move() {
    let (mut moves, mut needed) = (0, 0);
    for (nodes, shards, windows) in [
        (5, 4, 6),
        (5, 3, 8),
        (5, 12, 2),
        (4, 4, 6),
        (6, 12, 5),
        (7, 4, 20),
        (12, 4, 30),
        (12, 64, 3),
    ] {
        for away in 1..=nodes {
            let mut story = Story::with(nodes, shards);
            (1..windows).for_each(|_| story.open_window(shards));
            story.stop(away, true);
            story.repair();
            story.health = Health::default();
            moves += story.repair();
            // It had nothing left, so each replica that it has now took one move.
            let holders = story.catalog.partitions().flat_map(|partition| partition.nodes());
            needed += holders.filter(|&node| node == NodeId(away)).count();
            let (least, most) = story.shares(1..=nodes);
            assert!(most <= 2 * least, "{shards} shards on {nodes} nodes: {least} to {most}");
            let held = |node| {
                story
                    .catalog
                    .partitions()
                    .flat_map(|it| it.nodes())
                    .filter(|it| it.0 == node)
                    .count()
            };
            let fair = (3 * shards * windows / nodes) as usize;
            assert!((1..=nodes).all(|node| held(node).abs_diff(fair) <= 2 + fair / 10));
        }
    }
    assert!(moves * 10 <= needed * 11, "{moves} moves, where {needed} were needed");
}

/// The widest gap between two of these nodes, in the replicas of one layout in one window.
fn widest_gap_in_a_window(story: &Story, nodes: &[u32]) -> usize {
    let windows = story.catalog.tables[&TableId(1)].windows.values();
    let gaps = windows.flat_map(|window| {
        (0..3).map(move |layout| {
            let held = nodes.iter().map(|&node| {
                let replicas = window.partitions.iter().flat_map(|it| &it.replicas);
                replicas.filter(|it| (it.member.node.0, it.layout) == (node, layout)).count()
            });
            held.clone().max().unwrap() - held.min().unwrap()
        })
    });
    gaps.max().unwrap()
}

#[test]
fn each_window_keeps_each_layout_even_while_a_node_is_lost_and_returns() {
    for (nodes, shards) in [(3, 4), (6, 12), (6, 64), (18, 64)] {
        for zones in [["-"; 3], ["a", "b", "c"]] {
            let zone = |node: u32| zones[node as usize % 3];
            let (all, case) = (Vec::from_iter(1..=nodes), (nodes, shards, zones));
            let mut story = Story::in_zones(&Vec::from_iter((1..=nodes).map(zone)).join(" "));
            (0..6).for_each(|_| story.open_window(shards));
            assert_eq!(story.repair(), 0, "{case:?}");
            assert!(widest_gap_in_a_window(&story, &all) <= 1, "{case:?}");

            story.stop(1, true);
            story.repair();
            let heirs = Vec::from_iter((2..=nodes).filter(|&it| nodes == 3 || zone(it) == zone(1)));
            assert!(widest_gap_in_a_window(&story, &heirs) <= 1, "{case:?}");

            story.health = Health::default();
            story.repair();
            // With exact quotas, the one move that is left may be to a node that has that partition.
            let most = if shards % nodes == 0 { 2 } else { 1 };
            assert!(widest_gap_in_a_window(&story, &all) <= most, "{case:?}");
        }
    }
}

#[test]
fn a_single_node_gains_its_other_two_layouts_when_others_join() {
    let mut story = Story::with(1, 4);
    (2..=3).for_each(|node| story.join(node, None));
    assert_eq!(story.repair(), 8);
    assert!(story.is_whole());
}

#[test]
fn a_drained_node_ends_empty_handed_but_three_must_remain() {
    let mut story = Story::with(4, 12);
    story.change(Change::Drain { node: NodeId(1), draining: true });
    story.repair();
    assert!(story.is_whole() && story.catalog.is_empty_handed(NodeId(1)));
    assert!(
        story.catalog.apply(Stamp(0), &Change::Drain { node: NodeId(2), draining: true }).is_err()
    );
}

#[test]
fn replicas_that_share_a_zone_are_parted_when_a_third_zone_appears() {
    let zones = ["a", "a", "b", "b", "c", "c"];
    let mut story = Story::default();
    (1..=4).for_each(|node| story.join(node, Some(zones[node as usize - 1])));
    story.open_window(8);
    (5..=6).for_each(|node| story.join(node, Some("c")));
    story.repair();
    for partition in story.catalog.partitions() {
        let used: BTreeSet<_> = partition.nodes().map(|node| zones[node.0 as usize - 1]).collect();
        assert_eq!(used.len(), 3);
    }
}

#[test]
fn a_move_to_a_node_that_is_lost_in_turn_is_made_again_elsewhere() {
    let mut story = Story::with(5, 1);
    story.stop(1, true);
    story.change(Change::Repair(story.plan()));
    let incoming = story.catalog.partitions().next().unwrap().incoming.unwrap();
    story.stop(incoming.placement.member.node.0, true);
    assert_eq!(story.repair(), 1);
    assert!(story.is_whole());
}

#[test]
fn a_move_that_is_stuck_is_made_again_elsewhere_or_else_left_to_wait() {
    for (nodes, steps) in [(4, 0), (5, 1)] {
        let mut story = Story::with(nodes, 1);
        let partition = |story: &Story| story.catalog.partitions().next().unwrap().clone();
        story.stop(partition(&story).replicas[0].member.node.0, true);
        story.change(Change::Repair(story.plan()));
        let stuck = partition(&story).incoming.unwrap().placement.member.node;
        story.health.stuck.insert(stuck);
        assert_eq!(story.plan().len(), steps);
        story.repair();
        assert!(partition(&story).nodes().all(|node| node != stuck));
    }
}

#[test]
fn a_replica_that_still_votes_is_taken_back_when_its_successor_is_lost() {
    let mut story = Story::with(3, 1);
    let partition = |story: &Story| story.catalog.partitions().next().unwrap().clone();
    let voters = partition(&story).founders.clone();
    story.join(4, None);
    story.change(Change::Drain { node: NodeId(1), draining: true });
    story.change(Change::Repair(story.plan()));
    story.change(Change::Repair(vec![partition(&story).step(Action::Finish)]));
    story.change(Change::Drain { node: NodeId(1), draining: false });
    story.stop(4, true);

    let is_lost = |member: trefoil_model::MemberId| member.node == NodeId(4);
    let demoted = Vec::from_iter(voters.iter().copied().filter(|it| it.node != NodeId(1)));
    assert_eq!(partition(&story).take_back(&demoted, is_lost, &story.catalog), None);
    let action = partition(&story).take_back(&voters, is_lost, &story.catalog).unwrap();
    story.change(Change::Repair([story.plan(), vec![partition(&story).step(action)]].concat()));
    assert!(story.is_whole());
    assert_eq!(story.voters(), ["2.0", "3.0", "1.0"]);
    assert_eq!(story.catalog.leaving_voters, [story.catalog.nodes[&NodeId(4)].member]);
}

#[test]
fn a_replica_that_has_just_moved_is_not_taken_back_for_one_of_a_lost_zone() {
    let mut story = Story::in_zones("a b c");
    story.open_window(1);
    let partition = |story: &Story| story.catalog.partitions().next().unwrap().clone();
    story.join(4, Some("a"));
    story.change(Change::Drain { node: NodeId(1), draining: true });
    story.change(Change::Repair(story.plan()));
    story.change(Change::Repair(vec![partition(&story).step(Action::Finish)]));

    let is_lost = |member: trefoil_model::MemberId| member.node == NodeId(3);
    let mut voters = Vec::from_iter(partition(&story).placements().map(|it| it.member));
    voters.retain(|&voter| !is_lost(voter));
    assert_eq!(voters.len(), 3);
    assert_eq!(partition(&story).take_back(&voters, is_lost, &story.catalog), None);
}

#[test]
fn when_five_voters_become_three_a_silent_one_goes_before_the_drained_one() {
    let mut story = Story::with(5, 1);
    story.stop(4, false);
    story.change(Change::Drain { node: NodeId(2), draining: true });
    story.change(Change::Repair(story.plan()));
    assert_eq!(story.voters(), ["1.0", "2.0", "3.0", "5.0"]);
    story.repair();
    assert_eq!(story.voters(), ["1.0", "3.0", "5.0"]);
}

#[test]
fn a_step_that_arrives_late_changes_nothing() {
    let mut story = Story::with(4, 4);
    story.stop(1, true);
    let early = story.plan();
    story.repair();
    let before = story.catalog.clone();
    story.change(Change::Repair(early));
    assert_eq!((&story.catalog.tables, &story.catalog.voters), (&before.tables, &before.voters));
}

#[test]
fn a_thousand_nodes_begin_even_and_rebuild_only_what_is_lost() {
    let mut story = Story::with(1000, 64);
    (1..90).for_each(|_| story.open_window(64));
    assert_eq!(story.repair(), 0);

    let is_lost = |node: NodeId| node.0.is_multiple_of(33);
    let lost = story.catalog.partitions().flat_map(|p| p.nodes()).filter(|&it| is_lost(it)).count();
    (33..=1000).step_by(33).for_each(|node| story.stop(node, true));
    assert_eq!(story.repair(), lost);
    assert!(!story.catalog.partitions().flat_map(|p| p.nodes()).any(is_lost));
}
