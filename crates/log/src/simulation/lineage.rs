//! Old disks that only [what peers remember](crate::lineage) gives away.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::oneshot;
use trefoil_model::Result;

use super::node::{NODES, member};
use super::weather::Weather;
use super::world::World;
use super::{FIVE, GROWING, SECOND, THREE, chosen_seeds, endure, endure_all, ms, on_all_cores};
use crate::driver::Input;

pub const FOR_EVER: Duration = Duration::from_secs(3600);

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
    pub fn resume(&mut self, node: usize) {
        self.crash(node, ms(1));
        self.nodes[node].go_back_with_mark();
        self.steward().suspect(node);
    }

    pub fn cut(&mut self, one: usize, other: usize, until: Duration) {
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
    on_all_cores(chosen_seeds().unwrap_or(0..600), |seed| {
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

/// The voters of a group whose leader has been resumed from just before an entry that it confirmed.
struct Cast {
    leader: usize,
    holders: Vec<usize>,
    /// With the leader they are a majority.
    ignorant: Vec<usize>,
}

impl World {
    fn isolate(&mut self, nodes: &[usize], time: Duration) {
        for &node in nodes {
            (0..NODES).for_each(|other| self.cut(node, other, self.now + time));
        }
    }

    fn keep_apart(&mut self, ones: &[usize], others: &[usize]) {
        ones.iter().for_each(|&one| others.iter().for_each(|&it| self.cut(one, it, FOR_EVER)));
    }

    pub fn kill(&mut self, nodes: &[usize], outage: Duration) {
        nodes.iter().for_each(|&node| self.crash(node, outage));
    }
}

/// A leader sends an entry before it has saved it, and counts its own copy before any peer has that batch's mark.
/// Whatever `then` does as it returns, for each of the `delays` in ms, the group must go on with that entry.
fn resume_a_leader_from_before_its_last_write(
    delays: impl IntoIterator<Item = u64>,
    then: impl Fn(&mut World, &Cast, Duration) + Sync,
) {
    for (delay, (group, size)) in
        delays.into_iter().flat_map(|it| [(it, (THREE, 3)), (it, (FIVE, 5))])
    {
        let outcomes = on_all_cores(delay..delay + 4, |seed| -> Result<bool> {
            let weather = Weather { has_steward: true, peers_remember: true, ..Weather::fair() };
            let mut world = World::new(seed, weather);
            world.run_for(2 * SECOND).unwrap();
            let leader = world.leader(group).unwrap();
            let mut holders = Vec::from_iter((1..size).map(|step| (leader + step) % size));
            let ignorant = holders.split_off(size / 2);
            let last = |it: &World, node: usize| it.nodes[node].disk.group(group).unwrap().last;
            world.keep_apart(&[leader], &ignorant);
            let is_saving = |it: &World| {
                let mut updates = it.nodes[leader].writing.iter().flat_map(|batch| &batch.updates);
                updates.any(|update| update.group == group && !update.entries.is_empty())
            };
            assert!(world.run_until(2 * SECOND, |it| !is_saving(it))?);
            assert!(world.run_until(2 * SECOND, is_saving)?);
            let entry = last(&world, leader) + 1;
            world.nodes[leader].back_up();
            world.cut_until[leader] = [FOR_EVER; NODES];
            world.run_for(ms(10)).unwrap();
            let is_confirmed = world.checker.last_committed(group).index.0 >= entry;
            world.resume(leader);
            world.cut_until = Default::default();
            then(&mut world, &Cast { leader, holders, ignorant }, ms(delay));
            let has_gone_on = |it: &World| it.checker.last_committed(group).index.0 > entry + 10;
            let has_gone_on = world.run_until(ms(delay) + 10 * SECOND, has_gone_on)?;
            assert!(has_gone_on, "seed {seed}, {delay} ms: {}", world.statuses());
            world.run_for(SECOND)?;
            world.checker.finish().map(|_| is_confirmed)
        });
        let have_happened = Result::<Vec<_>>::from_iter(outcomes);
        assert!(have_happened.unwrap_or_else(|it| panic!("{delay} ms: {it}")).contains(&true));
    }
}

#[test]
fn a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_while_the_others_are_up() {
    resume_a_leader_from_before_its_last_write((0..64).step_by(4), |_, _, _| {});
}

#[test]
fn a_resumed_leader_whose_clock_has_lost_time_waits_for_a_holder_that_is_down() {
    resume_a_leader_from_before_its_last_write([4000, 8000], |world, cast, delay| {
        world.nodes[cast.leader].clock_offset = -1500;
        world.kill(&cast.holders, delay);
        world.kill(&cast.ignorant, ms(1));
    });
}

/// A stated limit, if the clock is moved on too. The other two hold and hear just what they would if the entry had never been sent.
#[test]
#[should_panic(expected = "has two different entries")]
fn a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_while_the_holder_is_down() {
    resume_a_leader_from_before_its_last_write([4000], |world, cast, delay| {
        world.kill(&cast.holders, delay);
    });
}

#[test]
fn a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_if_a_follower_is_late() {
    let delays = || (0..6000).step_by(300).chain((1800..2600).step_by(16));
    resume_a_leader_from_before_its_last_write(delays(), |world, cast, delay| {
        world.isolate(&cast.ignorant, delay);
    });
    resume_a_leader_from_before_its_last_write((0..6000).step_by(200), |world, cast, delay| {
        world.kill(&cast.holders, ms(1));
        world.kill(&cast.ignorant, delay);
    });
}

#[test]
fn a_resumed_leader_loses_nothing_if_the_holder_is_late_but_no_later_than_the_follower() {
    for lead in [0, 300, 2000].map(ms) {
        let delays = || (0..5000).step_by(450);
        resume_a_leader_from_before_its_last_write(delays(), |world, cast, delay| {
            world.isolate(&cast.ignorant, delay + lead);
            world.kill(&cast.holders, delay);
        });
        resume_a_leader_from_before_its_last_write(delays(), |world, cast, delay| {
            world.isolate(&cast.holders, delay);
            world.isolate(&cast.ignorant, delay + lead);
        });
    }
}

#[test]
fn a_resumed_leader_loses_nothing_if_the_holder_cannot_reach_the_follower() {
    let delays = || (0..5000).step_by(300);
    resume_a_leader_from_before_its_last_write(delays(), |world, cast, delay| {
        world.kill(&cast.ignorant, delay);
        world.keep_apart(&cast.holders, &cast.ignorant);
    });
    // The holder asks the follower in vain, and cannot lead meanwhile.
    resume_a_leader_from_before_its_last_write((0..1800).step_by(100), |world, cast, delay| {
        world.kill(&cast.holders, delay);
        world.keep_apart(&cast.holders, &cast.ignorant);
    });
}

#[test]
fn a_resumed_leader_loses_nothing_if_it_restarts_once_more_before_the_follower_returns() {
    resume_a_leader_from_before_its_last_write((0..4000).step_by(200), |world, cast, delay| {
        world.kill(&cast.holders, 3 * SECOND);
        world.isolate(&cast.ignorant, 3 * SECOND + delay);
        world.run_for(ms(2500)).unwrap();
        world.crash(cast.leader, ms(1));
    });
}

/// The holder is elected, and then hesitates for long enough to be deposed.
#[test]
fn a_resumed_leader_loses_nothing_if_the_holder_is_deposed_before_it_has_passed_the_entry_on() {
    resume_a_leader_from_before_its_last_write([700, 900, 1100], |world, cast, delay| {
        world.keep_apart(&cast.holders, &cast.ignorant);
        let group = if cast.holders.len() == 1 { THREE } else { FIVE };
        let follows =
            |it: &World| it.status(cast.leader, group).is_some_and(|it| it.leader.is_some());
        assert!(world.run_until(5 * SECOND, follows).unwrap());
        cast.holders.iter().for_each(|&holder| world.pause(holder, delay));
    });
}

/// Having rebooted, the holder cannot stand before it has heard from the follower.
#[test]
fn a_resumed_leader_fetches_its_lost_entry_from_a_holder_that_cannot_lead() {
    resume_a_leader_from_before_its_last_write([0, 16], |world, cast, _| {
        cast.holders.iter().for_each(|&holder| world.reboot(holder, ms(1)));
        world.keep_apart(&cast.holders, &cast.ignorant);
    });
}

/// All three voters are killed, with an entry that only node 1 has. That node reboots, so it must hear from both others.
fn restart_with_a_longer_log_in_doubt() -> World {
    let mut world = World::new(0, Weather { peers_remember: true, ..Weather::fair() });
    world.run_for(SECOND).unwrap();
    world.cut(0, 2, FOR_EVER);
    let last = |it: &World, node: usize| it.nodes[node].disk.group(THREE).unwrap().last;
    assert!(world.run_until(5 * SECOND, |it| last(it, 1) > last(it, 0)).unwrap());
    world.nodes[0].writing = None;
    world.kill(&[0, 2], ms(1));
    world.reboot(1, ms(1));
    world.cut_until = Default::default();
    world
}

/// No disk has lost anything, but the former leader cannot tell that of its own.
#[test]
fn two_sound_voters_elect_a_leader_although_the_third_has_a_longer_log_and_cannot_lead() {
    let mut world = restart_with_a_longer_log_in_doubt();
    world.cut(1, 2, FOR_EVER);
    let is_led = world.run_until(15 * SECOND, |it| it.leader(THREE).is_some()).unwrap();
    assert!(is_led, "two sound voters elect nobody");
}

/// The leader is killed with an entry that only one follower has, and that one at any moment after the restart.
#[test]
fn a_former_leader_waits_under_two_seconds_for_a_longer_log_whose_node_is_killed() {
    let waits = on_all_cores(0..400, |seed| {
        let mut world = World::new(seed, Weather { peers_remember: true, ..Weather::fair() });
        world.run_for(SECOND).unwrap();
        world.cut(0, 2, FOR_EVER);
        let last = |it: &World, node: usize| it.nodes[node].disk.group(THREE).unwrap().last;
        world.run_until(ms(300), |it| last(it, 1) > last(it, 0)).unwrap();
        world.kill(&[0, 1, 2], ms(1));
        world.cut_until = Default::default();
        world.run_for(ms(20 + 3 * seed)).unwrap();
        let killed = world.now;
        world.crash(1, FOR_EVER);
        assert!(world.run_until(5 * SECOND, |it| it.leader(THREE).is_some()).unwrap());
        world.now - killed
    });
    let longest = waits.into_iter().max().unwrap();
    assert!(longest < 2 * SECOND, "{longest:?}");
}

/// That follower is elected again and again, and its entry never arrives.
#[test]
fn a_former_leader_gives_up_a_longer_log_whose_links_lose_every_entry() {
    on_all_cores(0..1000, |seed| {
        let mut world = World::new(seed, Weather { peers_remember: true, ..Weather::fair() });
        world.run_for(SECOND).unwrap();
        world.cut(0, 2, FOR_EVER);
        let last = |it: &World, node: usize| it.nodes[node].disk.group(THREE).unwrap().last;
        world.run_until(ms(300), |it| last(it, 1) > last(it, 0)).unwrap();
        world.kill(&[0, 1, 2], ms(1));
        (world.cut_until, world.black_hole) = (Default::default(), Some(1));
        let before = world.checker.last_committed(THREE).index.0;
        let has_gone_on = |it: &World| it.checker.last_committed(THREE).index.0 > before + 10;
        assert!(world.run_until(6 * SECOND, has_gone_on).unwrap(), "seed {seed}");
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
