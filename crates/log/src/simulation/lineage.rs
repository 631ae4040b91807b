//! Old disks that only [what peers remember](crate::lineage) gives away.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::oneshot;

use super::node::{NODES, member};
use super::weather::Weather;
use super::world::World;
use super::{GROWING, SECOND, THREE, endure, endure_all, ms, on_all_cores};
use crate::driver::Input;

const FOR_EVER: Duration = Duration::from_secs(3600);

/// Tells a story on a cluster whose groups have all their members, and then checks every promise.
fn tell(story: impl Fn(&mut World) + Sync) {
    on_all_cores(0..50, |seed| {
        let weather = Weather { has_steward: true, peers_remember: true, ..Weather::fair() };
        let mut world = World::new(seed, weather);
        world.run_for(2 * SECOND).unwrap();
        story(&mut world);
        world.checker.finish().unwrap();
    });
}

impl World {
    /// Puts a node's backup in place, with a mark that agrees with it.
    fn resume(&mut self, node: usize) {
        self.crash(node, ms(1));
        self.nodes[node].go_back_with_mark();
        self.steward().suspect(node);
    }

    fn cut(&mut self, one: usize, other: usize, until: Duration) {
        (self.cut_until[one][other], self.cut_until[other][one]) = (until, until);
    }

    #[track_caller]
    fn expect_retirement(&mut self, node: usize) {
        let is_retired = |world: &Self| world.nodes[node].me != member(node);
        assert!(self.run_until(3 * SECOND, is_retired).unwrap(), "{}", self.statuses());
    }
}

/// No sound disk is ever accused either, since the world allows that only of the one that it put back.
#[test]
fn the_promises_hold_through_every_upheaval_when_peers_remember() {
    let total = endure_all(|seed| Weather {
        peers_remember: true,
        tells_of_losses: true,
        stops_cleanly: seed.is_multiple_of(2),
        ..Weather::upheavals(seed)
    });
    assert!(total.is_none_or(|total| total.covers_upheavals()), "the storms were too mild");
}

#[test]
fn the_promises_hold_when_peers_remember_and_members_clog_or_nobody_tells_of_losses() {
    on_all_cores(0..600, |seed| {
        let mut weather = Weather { peers_remember: true, ..Weather::upheavals(seed) };
        if seed.is_multiple_of(2) {
            weather.options.unreleased_bytes = 1000;
        }
        endure(seed, weather).unwrap()
    });
}

#[test]
fn a_disk_that_goes_back_with_its_mark_is_given_away_by_a_peer_that_missed_the_last_writes() {
    tell(|world| {
        world.nodes[0].back_up();
        world.run_for(SECOND).unwrap();
        (2..NODES)
            .for_each(|node| world.crash(node, if node == 2 { 2 * SECOND } else { FOR_EVER }));
        world.run_for(SECOND).unwrap();
        world.crash(1, FOR_EVER);
        world.resume(0);
        world.expect_retirement(0);
    });
}

#[test]
fn a_disk_that_goes_back_with_its_mark_waits_for_the_slow_word_of_the_only_peer_that_knows() {
    tell(|world| {
        (2..NODES)
            .for_each(|node| world.crash(node, if node == 2 { 2 * SECOND } else { FOR_EVER }));
        world.run_for(ms(500)).unwrap();
        world.nodes[0].back_up();
        world.run_for(ms(1500)).unwrap();
        world.crash(1, ms(1400));
        world.resume(0);
        world.expect_retirement(0);
    });
}

/// The leader has moved on to the next run by then, which the late packet's mark is no part of.
#[test]
fn an_acknowledgement_that_arrives_after_its_disk_has_gone_back_commits_nothing() {
    let has_happened = AtomicBool::new(false);
    tell(|world| {
        let leader = world.leader(THREE).unwrap();
        let [forgetful, ignorant] = [1, 2].map(|step| (leader + step) % 3);
        world.cut(leader, ignorant, FOR_EVER);
        world.nodes[forgetful].back_up();
        let former_run = world.nodes[forgetful].disk.lineage.last.run;
        world.delay_to = [ms(150); NODES];
        world.delay_to[forgetful] = Duration::ZERO;
        world.run_for(ms(40)).unwrap();
        world.resume(forgetful);
        (world.delay_to, world.black_hole) = (Default::default(), Some(leader));
        world.run_for(ms(100)).unwrap();
        let (reply, mut heard) = oneshot::channel();
        world.input(leader, Input::HeardFrom(member(forgetful), reply));
        if heard.try_recv().unwrap().unwrap().run == former_run {
            return;
        }
        has_happened.store(true, Relaxed);

        let before = world.status(leader, THREE).unwrap().committed.0;
        let is_held_by_one = |world: &World| {
            let last = |node: usize| world.nodes[node].disk.group(THREE).map_or(0, |it| it.last);
            let committed = world.status(leader, THREE).unwrap().committed.0;
            let is_in_place = world.nodes[forgetful].me == member(forgetful);
            is_in_place && committed > before.max(last(forgetful)).max(last(ignorant))
        };
        assert!(!world.run_until(ms(200), is_held_by_one).unwrap(), "{}", world.statuses());
    });
    assert!(has_happened.into_inner());
}

/// A leader sends an entry before it has saved it, and counts its own copy before any peer has that
/// batch's mark. The follower that missed the entry is out of reach for so long after the leader returns.
fn resume_a_leader_from_before_its_last_write(lateness: u64) {
    for seed in 0..50 {
        let weather = Weather { has_steward: true, peers_remember: true, ..Weather::fair() };
        let mut world = World::new(seed, weather);
        world.run_for(2 * SECOND).unwrap();
        let leader = world.leader(THREE).unwrap();
        let [holder, ignorant] = [1, 2].map(|step| (leader + step) % 3);
        let last = |it: &World, node: usize| it.nodes[node].disk.group(THREE).unwrap().last;
        world.cut(leader, ignorant, FOR_EVER);
        let is_ahead = |it: &World| last(it, holder) > last(it, leader).max(last(it, ignorant));
        if !world.run_until(ms(300), is_ahead).unwrap() {
            continue;
        }
        world.nodes[leader].back_up();
        world.cut_until[leader] = [FOR_EVER; NODES];
        world.run_for(ms(10)).unwrap();
        world.resume(leader);
        world.cut_until = Default::default();
        if lateness > 0 {
            for other in [leader, holder] {
                world.cut_until[ignorant][other] = FOR_EVER;
                world.cut_until[other][ignorant] = FOR_EVER;
            }
            world.run_for(ms(lateness)).unwrap();
            world.cut_until = Default::default();
        }
        world.run_for(2 * SECOND).unwrap();
        world.checker.finish().unwrap();
    }
}

#[test]
fn a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_while_the_others_are_up() {
    resume_a_leader_from_before_its_last_write(0);
}

/// A known issue. Its roll call has given up on that follower, so it is not wary.
#[test]
#[should_panic(expected = "has two different entries")]
fn a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_if_a_follower_is_late() {
    for lateness in (1800..2600).step_by(100) {
        resume_a_leader_from_before_its_last_write(lateness);
    }
}

#[test]
fn a_founder_whose_disk_is_from_when_it_was_alone_is_given_away_while_it_is_held() {
    on_all_cores(0..50, |seed| {
        let mut weather = Weather { has_steward: true, peers_remember: true, ..Weather::fair() };
        weather.options.holds_sole_voters = true;
        let mut world = World::new(seed, weather);
        assert!(world.run_until(SECOND, |world| world.leader(GROWING).is_some()).unwrap());
        world.nodes[2].back_up();
        assert!(world.nodes[2].was_alone_in_backup());
        world.run_for(2 * SECOND).unwrap();
        (0..NODES).for_each(|node| world.reboot(node, if node == 2 { ms(1) } else { 2 * SECOND }));
        world.nodes[2].go_back();
        world.steward().suspect(2);
        world.expect_retirement(2);
        world.checker.finish().unwrap();
    });
}

#[test]
fn two_old_disks_in_one_power_cut_leave_their_group_waiting() {
    tell(|world| {
        (0..2).for_each(|node| world.nodes[node].back_up());
        world.run_for(SECOND).unwrap();
        world.crash(2, FOR_EVER);
        world.run_for(SECOND).unwrap();
        (0..NODES).for_each(|node| world.reboot(node, ms(1)));
        for node in 0..2 {
            world.nodes[node].go_back();
            world.steward().suspect(node);
        }
        (0..2).for_each(|node| world.expect_retirement(node));
        assert!(!world.run_until(4 * SECOND, |world| world.leader(THREE).is_some()).unwrap());
    });
}

/// The earlier copy never reaches the holder, but the entry that vouches for it does.
#[test]
fn a_receipt_is_void_once_its_holder_has_stored_the_entry_that_vouches_for_an_earlier_copy() {
    on_all_cores(0..50, |seed| {
        let mut world = World::new(seed, Weather { has_steward: true, ..Weather::fair() });
        world.run_for(2 * SECOND).unwrap();
        world.cut(1, 0, FOR_EVER);
        world.input(1, Input::LeaveReceipt((0..3).map(member).collect(), oneshot::channel().0));
        assert!(world.run_until(2 * SECOND, |it| it.nodes[1].disk.receipt.is_some()).unwrap());
        world.cut(1, 0, Duration::ZERO);
        world.cut(1, 2, FOR_EVER);
        world.reboot(1, ms(1));
        // This is the disk as it was just before the receipt was saved.
        let receipt = world.nodes[1].disk.receipt.take();
        world.run_for(3 * SECOND).unwrap();
        assert_eq!(world.status(1, THREE).unwrap().doubt, None);

        world.cut(1, 2, Duration::ZERO);
        world.reboot(1, ms(1));
        world.nodes[1].disk.receipt = receipt;
        world.run_for(SECOND).unwrap();
        let disk = &world.nodes[1].disk;
        assert_eq!((&disk.receipt, disk.reboots.doubted), (&None, disk.reboots.count));
    });
}

/// Node 2 stops with a receipt that only node 4 holds, as one of the catalog's voters does for a node that is not. An
/// earlier copy then saves entries with node 1, and the stopped disk is put back while node 1 is down.
fn put_the_stopped_disk_back(world: &mut World, settle_the_doubt: impl Fn(&mut World)) {
    world.input(1, Input::LeaveReceipt(vec![member(3)], oneshot::channel().0));
    assert!(world.run_until(2 * SECOND, |it| it.nodes[1].disk.receipt.is_some()).unwrap());
    // Only the group of three is to know of the earlier copy.
    for outsider in 3..NODES {
        (0..NODES).for_each(|node| world.cut(node, outsider, FOR_EVER));
    }
    world.reboot(1, ms(1));
    world.nodes[1].back_up();
    world.nodes[1].disk.receipt = None;
    settle_the_doubt(world);
    let is_sure = |it: &World| it.status(1, THREE).is_some_and(|status| status.doubt.is_none());
    assert!(world.run_until(5 * SECOND, is_sure).unwrap(), "{}", world.statuses());
    world.crash(2, 3 * SECOND);
    world.run_for(2 * SECOND).unwrap();

    world.crash(0, FOR_EVER);
    world.reboot(1, SECOND);
    world.nodes[1].go_back();
    world.steward().suspect(1);
    (2..4).for_each(|node| world.cut(1, node, Duration::ZERO));
    world.run_for(SECOND).unwrap();
    world.expect_retirement(1);
}

#[test]
fn a_disk_with_a_receipt_is_refused_by_a_follower_that_only_stored_the_word_for_an_earlier_copy() {
    tell(|world| put_the_stopped_disk_back(world, |world| world.cut(1, 2, FOR_EVER)));
}

#[test]
fn a_disk_with_a_receipt_is_refused_by_a_voter_that_an_earlier_copy_surveyed() {
    tell(|world| {
        put_the_stopped_disk_back(world, |world| {
            [0, 2].into_iter().for_each(|it| world.reboot(it, ms(1)))
        });
    });
}
