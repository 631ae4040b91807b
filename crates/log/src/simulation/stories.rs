//! One thing at a time, in fair weather, where it can be said exactly what must happen and by when.

use std::time::Duration;

use tokio::sync::oneshot;

use super::node::NODES;
use super::weather::Weather;
use super::world::World;
use super::{FIVE, GROUPS, SECOND, THREE, ms, on_all_cores};
use crate::driver::Input;

const FOR_EVER: Duration = Duration::from_secs(3600);

/// Tells a story on a cluster whose groups have all their members, and then checks every promise.
fn tell(story: impl Fn(&mut World) + Sync) {
    on_all_cores(0..100, |seed| {
        let mut world = World::new(seed, Weather { has_steward: true, ..Weather::fair() });
        world.run_for(2 * SECOND).unwrap();
        story(&mut world);
        world.checker.finish().unwrap();
    });
}

impl World {
    #[track_caller]
    fn expect_within(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) {
        assert!(self.run_until(limit, done).unwrap(), "{}", self.statuses());
    }

    fn doubt(&self, node: usize) -> Option<String> {
        self.status(node, THREE)?.doubt
    }

    fn is_sure(&self, node: usize) -> bool {
        self.status(node, THREE).is_some_and(|status| status.doubt.is_none())
    }

    /// Waits until no packet has been sent for a while.
    #[track_caller]
    fn expect_silence(&mut self) {
        self.steward().quiet.extend(GROUPS);
        self.run_for(5 * SECOND).unwrap();
        let packets = self.checker.tally.packets;
        self.run_for(5 * SECOND).unwrap();
        assert_eq!(self.checker.tally.packets, packets, "{}", self.statuses());
    }
}

#[test]
fn a_rebooted_follower_is_vouched_for_without_an_election() {
    tell(|world| {
        let term = world.status(0, THREE).unwrap().term;
        world.reboot(1, ms(100));
        world.expect_within(ms(200), |world| world.doubt(1).is_some());
        world.expect_within(ms(500), |world| world.is_sure(1));
        assert_eq!(world.status(0, THREE).unwrap().term, term);
    });
}

#[test]
fn after_a_power_cut_every_group_has_a_leader_within_two_seconds_of_the_last_node() {
    tell(|world| {
        (0..NODES).for_each(|node| world.reboot(node, ms(300) * node as u32));
        world.run_for(ms(1200)).unwrap();
        world
            .expect_within(2 * SECOND, |it| GROUPS.iter().all(|group| it.leader(*group).is_some()));
    });
}

#[test]
fn four_of_five_come_back_from_a_power_cut_but_two_of_three_wait_and_say_for_whom() {
    tell(|world| {
        (0..NODES).for_each(|node| world.reboot(node, if node == 2 { FOR_EVER } else { ms(1) }));
        world.expect_within(3 * SECOND, |world| world.leader(FIVE).is_some());
        // The mark agrees with the disk now, but that must not end the doubt.
        (0..2).for_each(|node| world.crash(node, ms(1)));
        assert!(!world.run_until(5 * SECOND, |world| world.leader(THREE).is_some()).unwrap());
        assert!(world.doubt(0).unwrap().ends_with("to hear from node 3"));
    });
}

#[test]
fn an_old_disk_waits_for_the_only_other_holder_of_a_saved_entry() {
    tell(|world| {
        world.nodes[0].back_up();
        world.crash(2, 2 * SECOND);
        world.run_for(SECOND).unwrap();
        world.crash(1, 6 * SECOND);
        world.reboot(0, ms(1));
        world.nodes[0].go_back();
        // Or the leader of another group would know what it had acknowledged, and give it away.
        (3..NODES).for_each(|node| world.crash(node, ms(1)));
        assert!(!world.run_until(5 * SECOND, |world| world.leader(THREE).is_some()).unwrap());
        world.expect_within(4 * SECOND, |world| world.is_sure(0));
    });
}

#[test]
fn a_founder_that_led_is_moved_away_and_back_and_no_proposal_is_left_in_doubt() {
    tell(|world| {
        world.place(THREE, &[1, 2, 3]);
        world.expect_within(3 * SECOND, |world| !world.nodes[0].replicas.contains_key(&THREE));
        world.place(THREE, &[0, 1, 2]);
        world.expect_within(8 * SECOND, |world| world.leader(THREE) == Some(0));
        assert_eq!(world.checker.tally.unknown, 0);
    });
}

#[test]
fn a_node_that_abdicates_leads_nothing_and_leaves_no_proposal_in_doubt() {
    tell(|world| {
        let (reply, mut done) = oneshot::channel();
        world.input(0, Input::Abdicate(reply));
        while done.try_recv().is_err() {
            assert!(world.now < 3 * SECOND);
            world.run_for(ms(1)).unwrap();
        }
        assert!(!world.run_until(8 * SECOND, |world| world.leader(THREE) == Some(0)).unwrap());
        assert!(world.leader(THREE).is_some() && world.checker.tally.unknown == 0);
    });
}

#[test]
fn a_leader_that_goes_deaf_is_replaced_as_soon_as_a_dead_one() {
    tell(|world| {
        (1..NODES).for_each(|node| world.cut_until[node][0] = FOR_EVER);
        world.expect_within(ms(1500), |world| world.leader(THREE).is_some_and(|node| node != 0));
    });
}

#[test]
fn a_leader_that_is_known_to_be_gone_is_replaced_without_a_timeout() {
    tell(|world| {
        let leader = world.nodes[0].me;
        world.crash(0, FOR_EVER);
        // Its last packets arrive before the end of its connections does.
        world.run_for(ms(10)).unwrap();
        (1..NODES).for_each(|node| world.input(node, Input::Gone(leader)));
        world.expect_within(ms(500), |world| world.leader(THREE).is_some());
    });
}

#[test]
fn a_false_word_that_a_leader_is_gone_needs_a_majority_to_depose_it_and_breaks_no_promise() {
    tell(|world| {
        let (leader, term) = (world.nodes[0].me, world.status(0, THREE).unwrap().term);
        for _ in 0..10 {
            world.input(1, Input::Gone(leader));
            world.run_for(ms(130)).unwrap();
        }
        assert_eq!(world.status(0, THREE).unwrap().term, term);

        for turn in 0..20 {
            let leader = world.leader(GROUPS[turn % GROUPS.len()]).unwrap_or(0);
            for node in (0..NODES).filter(|&node| node != leader) {
                world.cut_until[leader][node] = world.now + ms(20) * turn as u32;
                world.input(node, Input::Gone(world.nodes[leader].me));
            }
            world.run_for(ms(230)).unwrap();
        }
        assert!(world.status(0, THREE).unwrap().term > term);
        world.calm_down().unwrap();
    });
}

#[test]
fn a_leader_whose_disk_hangs_gives_way() {
    tell(|world| {
        world.nodes[0].is_hung = true;
        world.expect_within(7 * SECOND, |world| world.leader(THREE).is_some_and(|node| node != 0));
    });
}

#[test]
fn full_disks_refuse_proposals_but_not_fences_until_there_is_room() {
    tell(|world| {
        world.input(0, Input::Full(true));
        world.expect_within(SECOND, |world| world.leader(THREE).is_some_and(|node| node != 0));
        (1..NODES - 1).for_each(|node| world.input(node, Input::Full(true)));
        world.run_for(SECOND).unwrap();
        let before = world.checker.tally;
        world.run_for(3 * SECOND).unwrap();
        let after = world.checker.tally;
        assert_eq!((after.acknowledged, after.unknown), (before.acknowledged, 0));
        assert!(after.refused > before.refused + 20 && after.fences > before.fences + 20);

        (0..NODES).for_each(|node| world.input(node, Input::Full(false)));
        world.calm_down().unwrap();
    });
}

#[test]
fn two_full_disks_do_not_hand_the_lead_back_and_forth() {
    for roomy in 0..3 {
        tell(|world| {
            let term = |world: &World| world.status(roomy, THREE).unwrap().term.0;
            let before = term(world);
            (0..3).filter(|&it| it != roomy).for_each(|it| world.input(it, Input::Full(true)));
            world.run_for(3 * SECOND).unwrap();
            assert_eq!(world.leader(THREE), Some(roomy), "{}", world.statuses());
            assert!(term(world) <= before + 2, "{}", world.statuses());

            (0..3).for_each(|node| world.input(node, Input::Full(false)));
            world.calm_down().unwrap();
        });
    }
}

#[test]
fn a_log_stops_growing_behind_a_stuck_state_machine_and_two_of_those_refuse_proposals() {
    let stick = |world: &mut World, node: usize, is_stuck| {
        world.nodes[node].replicas.get_mut(&THREE).unwrap().is_copying = is_stuck;
    };
    let end = |world: &World, node| world.status(node, THREE).unwrap().last.index;
    on_all_cores(0..20, |seed| {
        let mut weather = Weather::fair();
        weather.options.unreleased_bytes = 10_000;
        let mut world = World::new(seed, weather);
        world.run_for(SECOND).unwrap();
        stick(&mut world, 0, true);
        world.expect_within(30 * SECOND, |it| it.leader(THREE).is_some_and(|node| node != 0));
        world.run_for(SECOND).unwrap();
        let (stuck, sound) = (end(&world, 0), end(&world, 1));
        world.run_for(3 * SECOND).unwrap();
        assert!(end(&world, 0) == stuck && end(&world, 1) > sound);

        stick(&mut world, 1, true);
        world.expect_within(30 * SECOND, |it| it.status(1, THREE).unwrap().is_full);
        world.run_for(2 * SECOND).unwrap();
        let last = end(&world, 2);
        world.run_for(3 * SECOND).unwrap();
        assert_eq!((end(&world, 2), world.checker.tally.unknown), (last, 0));

        (0..2).for_each(|node| stick(&mut world, node, false));
        world.calm_down().unwrap();
        world.checker.finish().unwrap();
    });
}

#[test]
fn a_resting_group_falls_silent_again_after_a_restart_a_reboot_and_a_move() {
    tell(|world| {
        world.expect_silence();
        world.crash(1, ms(1));
        world.reboot(2, SECOND);
        world.expect_silence();
        assert!(world.is_sure(2));
        (0..NODES).for_each(|node| world.reboot(node, ms(1)));
        world.expect_silence();
        assert!((0..3).all(|node| world.is_sure(node)));
        world.place(THREE, &[1, 2, 3]);
        world.expect_silence();
        assert!(world.is_sure(3) && !world.nodes[0].replicas.contains_key(&THREE));
    });
}

#[test]
fn a_sleeping_group_replaces_a_dead_leader_once_woken_and_sleeps_without_it() {
    tell(|world| {
        world.expect_silence();
        world.crash(0, FOR_EVER);
        world.input(1, Input::Wake(THREE));
        world.expect_within(2 * SECOND, |world| world.leader(THREE).is_some());
        world.expect_within(3 * SECOND, |world| world.status(1, THREE).unwrap().asleep);
    });
}

#[test]
fn a_newcomer_that_is_down_keeps_nobody_awake_and_catches_up_when_it_comes() {
    tell(|world| {
        world.crash(3, 8 * SECOND);
        world.steward().quiet.insert(THREE);
        world.place(THREE, &[0, 1, 3]);
        let sleeps = |world: &World| (0..3).all(|node| world.status(node, THREE).unwrap().asleep);
        world.expect_within(3 * SECOND, sleeps);
        assert!(!world.run_until(4 * SECOND, |world| !sleeps(world)).unwrap());
        world.expect_within(6 * SECOND, |world| !world.nodes[2].replicas.contains_key(&THREE));
    });
}

#[test]
fn a_voter_that_returns_makes_up_for_a_disk_that_is_lost_while_it_is_being_replaced() {
    tell(|world| {
        world.crash(2, 4 * SECOND);
        world.crash(3, SECOND);
        world.place(THREE, &[0, 1, 3]);
        let moment = world.up_to(2 * SECOND);
        world.run_for(moment).unwrap();
        let lost = world.nodes[1].me;
        world.crash(1, FOR_EVER);
        if moment.as_millis().is_multiple_of(2) {
            world.reboot(0, ms(1));
        }
        world.run_for(4 * SECOND).unwrap();
        [0, 2, 3].into_iter().for_each(|node| world.input(node, Input::Emptied(lost)));
        world.expect_within(8 * SECOND, |world| world.leader(THREE).is_some());
    });
}
