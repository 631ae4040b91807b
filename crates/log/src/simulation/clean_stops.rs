//! Nodes that stop cleanly and lose their marks, and disks that are copied while they are stopped.
//!
//! This is where [receipts](crate::receipt) meet real groups. Their own model has no Raft in it.

use std::time::Duration;

use rand::Rng;
use tokio::sync::oneshot;

use super::node::NODES;
use super::weather::{Sabotage, Weather};
use super::world::{Local, World};
use super::{SECOND, THREE, endure_all, ms, on_all_cores};
use crate::driver::Input;

const FOR_EVER: Duration = Duration::from_secs(3600);

impl World {
    /// Has a node do what it does on SIGTERM, with the first so many nodes for the catalog's voters.
    fn begin_to_stop(&mut self, node: usize, voters: usize) {
        let voters = self.nodes[..voters].iter().map(|voter| voter.me).collect();
        self.input(node, Input::Abdicate(oneshot::channel().0));
        self.input(node, Input::LeaveReceipt(voters, oneshot::channel().0));
    }

    /// An upheaval. The process ends at any moment of its stop, or some time after it.
    pub fn stop_cleanly(&mut self) {
        let voters = if self.rng.random() { 3 } else { NODES };
        let victim = self.rng.random_range(0..NODES);
        if self.rng.random() {
            let (other, outage) =
                (self.rng.random_range(0..voters), self.up_to(self.weather.outage));
            self.crash(other, outage);
        }
        self.begin_to_stop(victim, voters);
        self.within(2 * SECOND, victim, Local::Exit);
    }

    /// Ends the process of a node that was stopping. Its mark is mostly lost, and its disk often copied.
    pub fn exit(&mut self, node: usize) {
        let outage = self.up_to(self.weather.outage / 4);
        self.crash(node, outage);
        if self.rng.random_bool(0.7) {
            self.nodes[node].mark = None;
        }
        if self.nodes[node].disk.receipt.is_some() {
            self.checker.tally.receipts += 1;
            self.nodes[node].back_up();
        }
    }

    fn stop_with_receipt(&mut self, node: usize) {
        self.begin_to_stop(node, 3);
        self.expect(2 * SECOND, |world| world.nodes[node].disk.receipt.is_some());
    }

    #[track_caller]
    fn expect(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) {
        assert!(self.run_until(limit, done).unwrap(), "{}", self.statuses());
    }

    /// Whether the group of three commits something new within a few seconds.
    fn makes_progress(&mut self) -> trefoil_model::Result<bool> {
        self.run_for(SECOND)?;
        let before = self.checker.last_committed(THREE).index;
        self.run_until(4 * SECOND, |world| world.checker.last_committed(THREE).index > before)
    }

    fn cut_off(&mut self, node: usize, until: Duration) {
        for other in 0..NODES {
            (self.cut_until[node][other], self.cut_until[other][node]) = (until, until);
        }
    }
}

fn settled_world(seed: u64, sabotage: Option<Sabotage>) -> World {
    let mut world = World::new(seed, Weather { has_steward: true, sabotage, ..Weather::fair() });
    world.run_for(2 * SECOND).unwrap();
    world
}

#[test]
fn the_promises_hold_through_clean_stops_and_copies_of_stopped_disks() {
    let total = endure_all(|seed| Weather {
        stops_cleanly: true,
        tells_of_losses: true,
        ..Weather::upheavals(seed)
    });
    assert!(
        total.is_none_or(|total| total.receipts > 1000 && total.old_receipts > 100),
        "too mild"
    );
}

#[test]
fn with_one_of_three_down_the_other_two_can_be_rebooted_in_turn() {
    on_all_cores(0..100, |seed| {
        let mut world = settled_world(seed, None);
        world.crash(2, FOR_EVER);
        for node in [1, 0, 1] {
            world.stop_with_receipt(node);
            world.reboot(node, ms(300));
            assert!(world.makes_progress().unwrap(), "{}", world.statuses());
        }
        world.checker.finish().unwrap();
    });
}

#[test]
fn a_receipt_with_two_holders_is_spent_with_either() {
    on_all_cores(0..100, |seed| {
        let mut world = settled_world(seed, None);
        world.stop_with_receipt(1);
        world.crash(2 * (seed as usize % 2), FOR_EVER);
        world.crash(1, ms(300));
        assert!(world.makes_progress().unwrap(), "{}", world.statuses());
    });
}

#[test]
fn a_node_waits_for_its_only_holder_even_with_its_mark_and_says_so() {
    on_all_cores(0..100, |seed| {
        let mut world = settled_world(seed, None);
        world.crash(2, 3 * SECOND);
        world.stop_with_receipt(1);
        world.cut_off(0, FOR_EVER);
        world.crash(1, ms(300));
        assert!(!world.makes_progress().unwrap());
        assert!(world.status(1, THREE).unwrap().doubt.unwrap().ends_with("last stop with node 1"));
        world.cut_off(0, Duration::ZERO);
        assert!(world.makes_progress().unwrap());
    });
}

#[test]
fn nodes_that_all_stop_together_leave_no_receipt() {
    on_all_cores(0..100, |seed| {
        let mut world = settled_world(seed, None);
        for node in 0..3 {
            world.begin_to_stop(node, 3);
            world.run_for(ms(seed * 4)).unwrap();
        }
        world.run_for(2 * SECOND).unwrap();
        let holders =
            |node: usize| world.nodes[node].disk.receipt.as_ref().map(|it| it.serials.len());
        assert!(holders(0) != Some(1) && holders(1).or(holders(2)).is_none(), "seed {seed}");
    });
}

/// The model goes only one stop deep.
#[test]
fn of_two_stops_in_a_row_only_the_later_copy_is_trusted() {
    on_all_cores(0..100, |seed| {
        let mut world = settled_world(seed, None);
        // Nobody but the holder is left to give the copy away, and the marks of its packets are blanked.
        (2..NODES).for_each(|node| world.crash(node, FOR_EVER));
        world.stop_with_receipt(1);
        world.reboot(1, ms(300));
        world.nodes[1].back_up();
        assert!(world.makes_progress().unwrap(), "{}", world.statuses());
        world.stop_with_receipt(1);
        world.reboot(1, ms(300));
        let is_earlier = seed.is_multiple_of(2);
        if is_earlier {
            world.nodes[1].go_back();
            world.steward().suspect(1);
        }
        assert_eq!(world.makes_progress().unwrap(), !is_earlier, "{}", world.statuses());
    });
}

/// Were the receipt honoured, the disk would lack what the earlier copy has saved since.
#[test]
fn a_receipt_is_void_once_an_earlier_copy_of_the_disk_has_run() {
    on_all_cores(0..100, |seed| {
        let mut world = settled_world(seed, None);
        world.stop_with_receipt(1);
        world.reboot(1, ms(1));
        // This is the disk as it was just before the receipt was saved.
        let receipt = world.nodes[1].disk.receipt.take();
        world.expect(SECOND, |world| world.is_running(1));
        let voters = world.nodes[..3].iter().map(|voter| voter.me).collect();
        world.input(1, Input::RevokeReceipts(voters));
        world.run_for(SECOND).unwrap();

        world.nodes[1].disk.receipt = receipt;
        world.reboot(1, ms(1));
        world.run_for(SECOND).unwrap();
        let disk = &world.nodes[1].disk;
        assert_eq!((&disk.receipt, disk.reboots.doubted), (&None, disk.reboots.count));
    });
}

/// Node 2 is copied while it is stopped, comes back, and saves entries that only it and node 3 hold. The
/// copy is then put back while node 3 is down, and presents its receipt to node 1 again.
fn put_a_copy_back(seed: u64, sabotage: Option<Sabotage>) -> trefoil_model::Result<()> {
    let mut world = settled_world(seed, sabotage);
    world.crash(2, 2 * SECOND);
    world.stop_with_receipt(1);
    world.crash(1, ms(100));
    world.nodes[1].back_up();
    if seed.is_multiple_of(2) {
        world.nodes[1].mark = None;
    }
    world.run_for(4 * SECOND)?;

    world.cut_off(0, FOR_EVER);
    assert!(world.makes_progress()?, "{}", world.statuses());
    world.crash(2, 8 * SECOND);
    world.reboot(1, ms(1));
    world.nodes[1].go_back();
    // Or the leader of another group would know what it had acknowledged, and give it away.
    (3..NODES).for_each(|node| world.crash(node, 8 * SECOND));
    world.cut_off(0, Duration::ZERO);
    world.run_for(6 * SECOND)?;
    assert!(sabotage.is_some() || world.leader(THREE).is_none(), "{}", world.statuses());
    world.run_for(3 * SECOND)?;
    assert!(world.makes_progress()?, "{}", world.statuses());
    world.checker.finish().map(drop)
}

#[test]
fn a_copy_taken_during_a_stop_is_not_accepted_a_second_time() {
    on_all_cores(0..100, |seed| put_a_copy_back(seed, None).unwrap());
}

#[test]
fn the_checker_catches_a_receipt_that_is_honoured_twice() {
    for seed in 0..10 {
        let error = put_a_copy_back(seed, Some(Sabotage::HonourAnyReceipt)).unwrap_err();
        let signs = ["two leaders", "two different entries", "a fence misses"];
        assert!(signs.iter().any(|sign| error.message.contains(sign)), "{error}");
    }
}
