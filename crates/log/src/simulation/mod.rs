//! Real drivers in a simulated world, where a seed decides everything.
//!
//! Five nodes run three groups: one of three voters, one of five, and one that grows from a single
//! founder. Clients propose and fence wherever someone claims to lead; state machines apply, flush,
//! release and copy checkpoints. Meanwhile packets are lost, repeated and delayed, links are cut,
//! processes pause, and nodes lose power with whatever they had not synced. Then the faults end, and
//! every member must catch up. The `checker` sees only what callers see.
//!
//! A second kind of storm adds `upheaval`s: reboots, old and lost disks, moves and sleep. A third adds
//! `clean_stops` to those.
//!
//! Not simulated: the threads, raft-engine, and the files behind the marks and the reserve.
//!
//! `TREFOIL_SEEDS=17..18 cargo test -p trefoil-log promises` replays seed 17.

mod checker;
mod clean_stops;
mod client;
mod failover;
mod forks;
mod lineage;
mod node;
mod stories;
mod surveys;
mod upheaval;
mod weather;
mod world;

use std::ops::Range;
use std::time::Duration;

use trefoil_model::{PartitionId, Result};

use self::checker::Tally;
use self::weather::{Sabotage, Weather};
use self::world::World;
use crate::threads::without_panic;

const THREE: PartitionId = PartitionId(1);
const FIVE: PartitionId = PartitionId(2);
const GROWING: PartitionId = PartitionId(3);
const GROUPS: [PartitionId; 3] = [THREE, FIVE, GROWING];

const SECOND: Duration = Duration::from_secs(1);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn storm(seed: u64, sabotage: Option<Sabotage>) -> Result<Tally> {
    endure(seed, Weather { sabotage, peers_remember: sabotage.is_none(), ..Weather::stormy(seed) })
}

fn endure(seed: u64, weather: Weather) -> Result<Tally> {
    without_panic(|| {
        let mut world = World::new(seed, weather);
        world.run_for(15 * SECOND)?;
        world.calm_down()?;
        world.checker.finish()
    })
    .map_err(|error| error.context(format!("seed {seed}")))
}

fn on_all_cores<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let share = |core| seeds.clone().skip(core).step_by(cores).map(&run);
        let spawn = |core| scope.spawn(move || share(core).collect::<Vec<_>>());
        let threads: Vec<_> = (0..cores).map(spawn).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn chosen_seeds() -> Option<Range<u64>> {
    let range = std::env::var("TREFOIL_SEEDS").ok()?;
    let (from, to) = range.split_once("..").expect("a range, such as 17..18");
    Some(from.parse().unwrap()..to.parse().unwrap())
}

/// Returns what happened in all, unless the seeds were chosen by hand.
fn endure_all(weather: fn(u64) -> Weather) -> Option<Tally> {
    let chosen = chosen_seeds();
    let outcomes =
        on_all_cores(chosen.clone().unwrap_or(0..2000), |seed| endure(seed, weather(seed)));
    let failures: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    failures.iter().take(10).for_each(|failure| println!("{failure}"));
    assert_eq!(failures.len(), 0, "seeds that failed");

    let total = outcomes.into_iter().flatten().fold(Tally::default(), Tally::plus);
    println!("{total:?}");
    chosen.is_none().then_some(total)
}

#[test]
fn the_promises_hold_in_every_storm() {
    let total = endure_all(Weather::stormy);
    assert!(total.is_none_or(|total| total.covers_everything()), "the storms were too mild");
}

#[test]
fn the_promises_hold_through_every_upheaval() {
    let total = endure_all(Weather::upheavals);
    assert!(total.is_none_or(|total| total.covers_upheavals()), "the storms were too mild");
}

#[test]
fn the_promises_hold_when_surveys_do_not_wait_for_emptied_disks() {
    let total = endure_all(|seed| Weather { tells_of_losses: true, ..Weather::upheavals(seed) });
    let covers = |total: Tally| total.covers_upheavals() && total.losses_told > 100;
    assert!(total.is_none_or(covers), "the storms were too mild");
}

#[test]
fn the_promises_hold_when_members_keep_clogging() {
    let weather = |seed| {
        let mut weather = Weather::upheavals(seed);
        weather.options.unreleased_bytes = 1000;
        weather
    };
    on_all_cores(chosen_seeds().unwrap_or(0..300), |seed| endure(seed, weather(seed)).unwrap());
}

#[test]
fn the_checker_catches_an_old_disk_that_votes() {
    let caught = |seed| {
        let weather =
            Weather { sabotage: Some(Sabotage::TrustAnyDisk), ..Weather::upheavals(seed) };
        endure(seed, weather).is_err_and(|error| error.message.contains("two different entries"))
    };
    assert!((0..1000).any(caught));
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(storm(1, None).unwrap(), storm(1, None).unwrap());
    let upheaval = || endure(1, Weather::upheavals(1)).unwrap();
    assert_eq!(upheaval(), upheaval());
    assert_ne!(storm(1, None).unwrap().packets, storm(2, None).unwrap().packets);
}

#[test]
fn the_checker_catches_each_broken_rule() {
    let cases = [
        (Sabotage::AcknowledgeBeforeFsync, "two different entries"),
        (Sabotage::FenceWithoutMajority, "a fence misses"),
        (Sabotage::CallUnknownRefused, "refused, yet"),
    ];
    for (sabotage, complaint) in cases {
        let caught = |seed| {
            storm(seed, Some(sabotage)).is_err_and(|error| error.message.contains(complaint))
        };
        assert!((0..1000).any(caught), "{sabotage:?} went unnoticed");
    }
}

#[test]
fn a_new_group_is_led_by_its_preferred_leader_within_a_few_round_trips() {
    for seed in 0..50 {
        let mut world = World::new(seed, Weather::fair());
        assert!(world.run_until(ms(50), |world| world.leader(THREE) == Some(0)).unwrap());
    }
}

#[test]
fn a_dead_leader_is_replaced_within_two_seconds() {
    let mut waits = on_all_cores(0..1000, |seed| {
        let mut world = World::new(seed, Weather::fair());
        world.run_for(ms(500 + seed % 100)).unwrap();
        let died = world.now;
        world.crash(0, 60 * SECOND);
        assert!(world.run_until(5 * SECOND, |world| world.leader(THREE).is_some()).unwrap());
        world.now - died
    });
    waits.sort();
    println!("p50 {:?}, p99 {:?}, max {:?}", waits[499], waits[989], waits[999]);
    assert!(waits[499] < ms(1200) && waits[989] < 2 * SECOND);
}

#[test]
fn handing_the_lead_back_leaves_no_proposal_in_doubt() {
    on_all_cores(0..100, |seed| {
        let mut world = World::new(seed, Weather { request_gap: ms(2), ..Weather::fair() });
        world.crash(0, 2 * SECOND);
        assert!(world.run_until(2 * SECOND, |world| world.leader(THREE).is_some()).unwrap());
        assert!(world.run_until(6 * SECOND, |world| world.leader(THREE) == Some(0)).unwrap());
        assert_eq!(world.checker.finish().unwrap().unknown, 0, "seed {seed}");
    });
}

#[test]
fn a_paused_follower_and_slow_disks_cause_no_election() {
    on_all_cores(0..100, |seed| {
        let mut world = World::new(seed, Weather::fair());
        world.run_for(SECOND).unwrap();
        let terms = world.checker.tally.terms;
        world.pause(1, 3 * SECOND);
        world.weather.fsync = 4 * SECOND;
        let fences = world.checker.tally.fences;
        world.run_for(6 * SECOND).unwrap();
        assert!(world.checker.tally.fences > fences + 50, "fences do not wait for disks");
        assert_eq!((world.leader(THREE), world.checker.tally.terms), (Some(0), terms));
    });
}
