//! How soon a leader is replaced after each kind of failure, and when it must not be.

use std::time::Duration;

use super::node::NODES;
use super::weather::Weather;
use super::world::{Local, World};
use super::{FIVE, SECOND, THREE, ms, on_all_cores};
use crate::driver::Input;

const FOR_EVER: Duration = Duration::from_secs(3600);

/// A cluster in fair weather at any moment between two heartbeats.
fn settled(seed: u64) -> World {
    let mut world = World::new(seed, Weather::fair());
    world.run_for(SECOND + ms(seed % 100)).unwrap();
    world
}

#[test]
fn a_leader_that_fails_in_any_way_is_replaced_within_half_a_second_as_a_rule() {
    type Failure = fn(&mut World, usize);
    let failures: [(&str, Failure); 7] = [
        ("killed", |world, node| {
            let leader = world.nodes[node].me;
            world.crash(node, FOR_EVER);
            world.run_for(ms(2)).unwrap();
            (0..NODES).for_each(|other| world.input(other, Input::Gone(leader)));
        }),
        ("paused", |world, node| world.pause(node, FOR_EVER)),
        ("unheard", |world, node| world.cut_until[node] = [FOR_EVER; NODES]),
        ("deaf", |world, node| world.cut_until.iter_mut().for_each(|from| from[node] = FOR_EVER)),
        ("black-holed", |world, node| world.black_hole = Some(node)),
        ("slow", |world, node| world.delay_to[node] = ms(400)),
        ("with a hung disk", |world, node| world.nodes[node].is_hung = true),
    ];
    for (how, fail) in failures {
        for group in [THREE, FIVE] {
            let mut waits = on_all_cores(0..100, |seed| {
                let mut world = settled(seed);
                let (leader, failed) = (world.leader(group).unwrap(), world.now);
                fail(&mut world, leader);
                let is_replaced = |world: &World| {
                    let others = (0..NODES).filter(|&node| node != leader);
                    others.filter_map(|node| world.status(node, group)).any(|it| it.leading)
                };
                world.run_until(3 * SECOND, is_replaced).unwrap();
                world.now - failed
            });
            waits.sort();
            println!("{how}, group {group}: median {:?}, most {:?}", waits[50], waits[99]);
            assert!(waits[50] < ms(500) && waits[99] < ms(1200), "a leader that is {how}");
        }
    }
}

#[test]
fn a_network_that_is_slow_everywhere_costs_one_election_at_most() {
    on_all_cores(0..50, |seed| {
        let mut world = settled(seed);
        world.delay_to = [ms(160 + seed); NODES];
        world.run_for(2 * SECOND).unwrap();
        let before = world.checker.tally;
        world.run_for(6 * SECOND).unwrap();
        assert!(world.checker.tally.acknowledged > before.acknowledged + 20);
        // The lead may go back to the preferred node.
        assert!(world.checker.tally.terms <= before.terms + 3, "seed {seed}");
    });
}

#[test]
fn an_election_while_all_nodes_are_slow_does_not_send_the_lead_round_in_a_circle() {
    on_all_cores(0..50, |seed| {
        let mut world = settled(seed);
        let term =
            |world: &World| (0..NODES).filter_map(|it| Some(world.status(it, FIVE)?.term.0)).max();
        let before = term(&world).unwrap();
        world.pause(world.leader(FIVE).unwrap(), FOR_EVER);
        (0..NODES).for_each(|node| world.input(node, Input::Choked));
        world.run_for(2 * SECOND).unwrap();
        let elections = term(&world).unwrap() - before;
        assert!((1..=4).contains(&elections), "seed {seed}: {elections} elections");
    });
}

#[test]
fn a_choked_leader_gives_way_for_good_although_its_followers_are_slow() {
    on_all_cores(0..40, |seed| {
        let mut world = settled(seed);
        let hesitate = |world: &mut World, is_choked: bool| {
            is_choked.then(|| world.input(0, Input::Choked));
            [1, 2].into_iter().for_each(|node| world.nodes[node].is_hung = true);
            world.run_for(ms(250)).unwrap();
            for node in [1, 2] {
                world.nodes[node].is_hung = false;
                if world.nodes[node].writing.is_some() {
                    world.within(ms(1), node, Local::Synced);
                }
            }
            world.run_for(ms(1250)).unwrap();
            world.leader(THREE)
        };
        assert_eq!(hesitate(&mut world, false), Some(0));
        // Half of the time its own entries are lost too, so it cannot hand over.
        world.black_hole = (seed % 2 == 0).then_some(0);
        for _ in 0..6 {
            assert!(matches!(hesitate(&mut world, true), Some(1 | 2)), "seed {seed}");
        }
    });
}

#[test]
fn a_leader_that_keeps_hesitating_is_soon_borne_with() {
    on_all_cores(0..50, |seed| {
        let mut world = settled(seed);
        let terms = world.checker.tally.terms;
        for pause in [150, 150, 200, 200, 250, 300, 400, 450, 450] {
            world.pause(0, ms(pause));
            world.run_for(SECOND + ms(seed)).unwrap();
        }
        assert_eq!(world.checker.tally.terms, terms, "seed {seed}");
    });
}

#[test]
fn a_leader_that_is_far_from_the_others_gives_way_and_is_tried_again_ever_more_seldom() {
    on_all_cores(0..10, |seed| {
        let mut world = settled(seed);
        world.delay_to[0] = ms(120);
        assert!(
            world
                .run_until(SECOND, |world| world.leader(THREE) == Some(1)
                    || world.leader(THREE) == Some(2))
                .unwrap()
        );
        let term = |world: &World| world.status(1, THREE).unwrap().term.0;
        world.run_for(40 * SECOND).unwrap();
        let before = term(&world);
        world.run_for(30 * SECOND).unwrap();
        assert!(term(&world) <= before + 2, "seed {seed}");
    });
}

/// A write crosses that distance many times, each behind others, which can take over 2 s.
#[test]
fn a_leader_that_is_just_under_two_ticks_from_the_others_gives_way_too() {
    let mut world = settled(0);
    assert_eq!(world.leader(THREE), Some(0));
    world.delay_to[0] = ms(70);
    let is_replaced = |world: &World| world.leader(THREE).is_some_and(|leader| leader != 0);
    assert!(world.run_until(2 * SECOND, is_replaced).unwrap(), "it still leads");
}

#[test]
fn members_that_are_all_a_tick_apart_keep_their_leaders() {
    on_all_cores(0..20, |seed| {
        let mut world = settled(seed);
        let terms = world.checker.tally.terms;
        world.delay_to = [ms(28 + seed / 2); NODES];
        world.run_for(6 * SECOND).unwrap();
        assert_eq!(world.checker.tally.terms, terms, "seed {seed}");
    });
}

#[test]
fn a_lead_that_was_handed_over_to_end_a_swap_is_not_handed_back() {
    on_all_cores(0..20, |seed| {
        let mut world = settled(seed);
        let members = Vec::from_iter(world.nodes.iter().map(|node| node.me));
        let (old, new) = (0, 3);
        (0..NODES).for_each(|it| world.input(it, Input::Prefer(FIVE, Some(members[old].node))));
        assert!(world.run_until(20 * SECOND, |it| it.leader(FIVE) == Some(old)).unwrap());
        let term = world.status(old, FIVE).unwrap().term;
        world.input(old, Input::Prefer(FIVE, Some(members[new].node)));
        for (revision, voters, learners) in [(1, 0..3, 3..4), (2, 1..4, 0..0)] {
            world.run_for(2 * SECOND).unwrap();
            let (voters, learners) = (members[voters].to_vec(), members[learners].to_vec());
            let roster = crate::Roster { revision, voters, learners };
            world.input(old, Input::Steer(FIVE, term, roster));
        }
        // The new voter gives its lead away before anybody has told it of the roster.
        assert!(world.run_until(2 * SECOND, |it| it.leader(FIVE) == Some(new)).unwrap());
        world.input(new, Input::Choked);
        world.run_for(2 * SECOND).unwrap();
        assert!(matches!(world.leader(FIVE), Some(1 | 2)), "seed {seed}");
    });
}
