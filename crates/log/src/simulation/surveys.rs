//! What the [survey](crate::doubt) does for a member that has its mark.
//!
//! Packets carry no marks here, so that nothing else gives an old disk away.

use tokio::sync::oneshot;

use super::lineage::FOR_EVER;
use super::node::{NODES, member};
use super::weather::Weather;
use super::world::World;
use super::{SECOND, THREE, endure_all, ms, on_all_cores};
use crate::driver::Input;

impl World {
    /// Whether the group of three commits some more entries within so many seconds.
    pub fn goes_on_within(&mut self, seconds: u32) -> bool {
        let before = self.checker.last_committed(THREE).index.0;
        let has_gone_on = |it: &World| it.checker.last_committed(THREE).index.0 > before + 3;
        self.run_until(seconds * SECOND, has_gone_on).unwrap()
    }
}

/// The leader, node 0, has saved entries with node 1 alone, whose backup is from before them.
fn save_with_one_follower(seed: u64) -> World {
    let mut world = World::new(seed, Weather { has_steward: true, ..Weather::fair() });
    world.run_for(2 * SECOND).unwrap();
    world.crash(2, FOR_EVER);
    world.run_for(ms(100)).unwrap();
    world.nodes[1].back_up();
    assert!(world.goes_on_within(10));
    world
}

#[test]
fn a_follower_that_goes_back_with_its_mark_loses_nothing_if_the_holder_is_up() {
    on_all_cores(0..200, |seed| {
        let mut world = save_with_one_follower(seed);
        for node in 0..NODES {
            let outage = world.up_to(ms(seed * 8));
            world.crash(node, outage);
        }
        world.resume(1);
        if seed.is_multiple_of(2) {
            world.cut(0, 2, FOR_EVER);
        }
        assert!(world.goes_on_within(15), "seed {seed}: {}", world.statuses());
        world.checker.finish().unwrap();
    });
}

#[test]
fn a_holder_whose_node_is_still_starting_its_groups_is_waited_for() {
    on_all_cores(0..20, |seed| {
        let mut world = save_with_one_follower(seed);
        world.kill(&[0, 2, 3, 4], ms(1));
        world.resume(1);
        world.nodes[0].replicas.get_mut(&THREE).unwrap().starting = Some(oneshot::channel().1);
        assert!(!world.goes_on_within(3));
        world.nodes[0].replicas.get_mut(&THREE).unwrap().starting = None;
        assert!(world.goes_on_within(10), "{}", world.statuses());
        world.checker.finish().unwrap();
    });
}

/// The leader keeps its lead, and can commit nothing without the member that it is to vouch for.
#[test]
fn a_follower_that_restarts_with_its_mark_needs_no_other_followers_disk() {
    on_all_cores(0..50, |seed| {
        let mut world = World::new(seed, Weather::fair());
        world.run_for(SECOND).unwrap();
        world.nodes[2].is_hung = true;
        world.crash(1, ms(1));
        let is_sure = |it: &World| it.status(1, THREE).is_some_and(|it| it.doubt.is_none());
        assert!(world.run_until(ms(50), is_sure).unwrap(), "{}", world.statuses());
        assert!(world.goes_on_within(10));
    });
}

#[test]
fn no_survey_of_a_partition_ends_before_most_of_the_catalogs_voters_have_checked_the_disk() {
    on_all_cores(0..20, |seed| {
        let mut world = World::new(seed, Weather::fair());
        world.run_for(SECOND).unwrap();
        world.crash(2, FOR_EVER);
        world.crash(3, 10 * SECOND);
        world.kill(&[0, 1], ms(1));
        world.run_for(ms(10)).unwrap();
        for node in 0..2 {
            world.input(node, Input::RevokeReceipts((2..NODES).map(member).collect()));
        }
        assert!(!world.goes_on_within(9));
        let why = world.status(0, THREE).unwrap().doubt.unwrap();
        assert!(why.contains("the catalog's voters"), "{why}");
        assert!(world.goes_on_within(10), "{}", world.statuses());
    });
}

#[test]
fn two_survivors_come_back_from_a_power_cut_once_the_third_is_overdue_and_give_it_its_vote_back() {
    on_all_cores(0..50, |seed| {
        let mut world = save_with_one_follower(seed);
        world.crash(2, 20 * SECOND);
        (0..2).for_each(|node| world.input(node, Input::Overdue(vec![member(2).node])));
        world.run_for(2 * SECOND).unwrap();
        (0..2).for_each(|node| world.reboot(node, ms(1)));
        if seed.is_multiple_of(2) {
            world.nodes[1].go_back();
            world.kill(&[3, 4], ms(1));
        }
        assert!(world.goes_on_within(10), "{}", world.statuses());
        let all_vote = |it: &World| it.status(0, THREE).unwrap().voters.len() == 3;
        assert!(!all_vote(&world) && world.run_until(25 * SECOND, all_vote).unwrap());
        world.checker.finish().unwrap();
    });
}

#[test]
fn an_overdue_voter_keeps_its_vote_if_another_has_only_just_died() {
    on_all_cores(0..50, |seed| {
        let mut world = World::new(seed, Weather { has_steward: true, ..Weather::fair() });
        world.run_for(2 * SECOND).unwrap();
        world.crash(2, 3 * SECOND);
        world.run_for(2 * SECOND).unwrap();
        world.crash(1, FOR_EVER);
        world.input(0, Input::Overdue(vec![member(2).node]));
        world.run_for(5 * SECOND).unwrap();
        assert!(world.goes_on_within(10), "seed {seed}: {}", world.statuses());
    });
}

/// Every node counts as overdue, so any voter that is silent for a moment is demoted.
#[test]
fn the_promises_hold_when_silent_voters_are_demoted() {
    let total = endure_all(|seed| Weather {
        demotes: true,
        tells_of_losses: true,
        peers_remember: seed.is_multiple_of(2),
        ..Weather::upheavals(seed)
    });
    assert!(total.is_none_or(|total| total.covers_upheavals()), "the storms were too mild");
}

#[test]
fn a_sound_member_that_a_survey_sends_for_a_checkpoint_sets_nothing_aside() {
    let seed = 7_103_359;
    let weather = Weather::upheavals(seed);
    let weather =
        Weather { demotes: true, tells_of_losses: true, peers_remember: false, ..weather };
    super::endure(seed, weather).unwrap();
}
