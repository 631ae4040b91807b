//! Old disks that only [what peers remember](crate::lineage) gives away.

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
        let cut = |world: &mut World, other: usize, until| {
            (world.cut_until[1][other], world.cut_until[other][1]) = (until, until);
        };
        cut(&mut world, 0, FOR_EVER);
        world.input(1, Input::LeaveReceipt((0..3).map(member).collect(), oneshot::channel().0));
        assert!(world.run_until(2 * SECOND, |it| it.nodes[1].disk.receipt.is_some()).unwrap());
        cut(&mut world, 0, Duration::ZERO);
        cut(&mut world, 2, FOR_EVER);
        world.reboot(1, ms(1));
        // This is the disk as it was just before the receipt was saved.
        let receipt = world.nodes[1].disk.receipt.take();
        world.run_for(3 * SECOND).unwrap();
        assert_eq!(world.status(1, THREE).unwrap().doubt, None);

        cut(&mut world, 2, Duration::ZERO);
        world.reboot(1, ms(1));
        world.nodes[1].disk.receipt = receipt;
        world.run_for(SECOND).unwrap();
        let disk = &world.nodes[1].disk;
        assert_eq!((&disk.receipt, disk.reboots.doubted), (&None, disk.reboots.count));
    });
}

/// A known issue. Such a holder is one of the catalog's voters, for a node that is not.
#[test]
#[should_panic(expected = "the receipt was honoured")]
fn a_receipt_is_void_even_if_its_holder_shares_no_group_with_the_earlier_copy_that_ran() {
    let mut world = World::new(0, Weather { has_steward: true, ..Weather::fair() });
    world.run_for(2 * SECOND).unwrap();
    world.input(1, Input::LeaveReceipt(vec![member(3)], oneshot::channel().0));
    assert!(world.run_until(2 * SECOND, |it| it.nodes[1].disk.receipt.is_some()).unwrap());
    // It hears nothing of the groups that it does share.
    world.cut_until.iter_mut().for_each(|from| from[3] = FOR_EVER);
    world.reboot(1, ms(1));
    let receipt = world.nodes[1].disk.receipt.take();
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(world.status(1, THREE).unwrap().doubt, None);

    world.reboot(1, ms(1));
    world.nodes[1].disk.receipt = receipt;
    world.cut_until[1][3] = Duration::ZERO;
    world.run_for(SECOND).unwrap();
    let reboots = world.nodes[1].disk.reboots;
    assert_eq!(reboots.doubted, reboots.count, "the receipt was honoured");
}
