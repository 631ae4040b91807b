//! The fleet, and everything that it will ever send, as pure functions of a seed.
//!
//! Any reading of any second can be computed on its own in a few nanoseconds. So the writer needs
//! no state to speak of, and the checker needs no copy of the table: it computes again the rows
//! that a query covers.
//!
//! This file says who stands where, `sensors` what they read, and `schedule` when they send it.

pub mod operations;
mod schedule;
mod sensors;

use std::ops::Range;

use anyhow::{Result, ensure};

pub use self::schedule::{Delivery, Outbox, Rows, TIME_WINDOW};
pub use self::sensors::{SENSORS, Sensor, Version};
use crate::chance::{Chance, Dice};
use crate::clock::{MILLISECOND, Micros, SECOND};

pub const REGIONS: [&str; 8] =
    ["atlantic", "baltic", "delta", "highlands", "islands", "plains", "sierra", "tundra"];

pub const MODELS: [&str; 12] = [
    "A90-2.0", "A110-2.2", "A126-3.4", "A150-4.2", "B82-2.3", "B115-3.0", "B138-4.2", "B160-5.5",
    "C100-2.5", "C117-3.6", "C149-4.5", "C163-5.7",
];

/// The largest site of a full fleet has this many times the turbines of the smallest.
const SITE_SPREAD: f64 = 400.0 / 10.0;
const SHARE_OF_CLOCKS_OFF: f64 = 0.25;

/// These two apply only to a fleet [with uneven clocks](Fleet::with_uneven_clocks).
const SITES_IN_FIVE_WITH_UNEVEN_CLOCKS: usize = 2;
const SHARE_OF_SENSORS_DEAD: f64 = 0.01;

/// Sites, turbines and sensors are each numbered in the order of their names.
pub struct Fleet {
    pub sites: Vec<Site>,
    pub turbines: Vec<Turbine>,
    pub sensors: Vec<Sensor>,
}

pub struct Site {
    pub name: String,
    pub region: usize,
    pub turbines: Range<usize>,
    /// How far past the whole second its readings are timed. With uneven clocks, the most that it is.
    pub clock_offset: Micros,
    /// Whether each turbine stamps each second's readings with a millisecond of its own.
    pub has_uneven_clocks: bool,
    /// How long after a reading its batch leaves, when it is not late.
    send_delay: Micros,
    weather: Chance,
    network: Chance,
}

pub struct Turbine {
    pub name: String,
    pub site: usize,
    pub model: usize,
    chance: Chance,
    /// A bit for each sensor that never sends anything.
    dead_sensors: u128,
}

impl Fleet {
    pub fn new(seed: u64, turbines: usize, sites: usize) -> Result<Self> {
        ensure!((1..10_000).contains(&sites), "a fleet has 1 to 9,999 sites");
        ensure!(turbines >= sites, "{sites} sites need at least as many turbines");
        ensure!(turbines < 1_000_000, "a fleet has fewer than a million turbines");
        let chance = Chance::new(seed);
        let mut dice = chance.named("sites").dice();
        let mut sizes = site_sizes(turbines, sites);
        ensure!(sizes.iter().all(|&size| size <= 1 << 16), "{turbines} turbines need more sites");
        dice.shuffle(&mut sizes);

        let mut fleet = Self { sites: vec![], turbines: vec![], sensors: Sensor::all() };
        for (site, size) in sizes.into_iter().enumerate() {
            let first = fleet.turbines.len();
            let models = site_models(size, &mut dice);
            fleet.turbines.extend((first..first + size).map(|turbine| Turbine {
                name: format!("wt-{turbine:06}"),
                site,
                model: models[(turbine - first) * models.len() / size],
                chance: chance.named("turbine").at(turbine as i64),
                dead_sensors: 0,
            }));
            let is_off = dice.happens(SHARE_OF_CLOCKS_OFF);
            fleet.sites.push(Site {
                name: format!("site-{site:04}"),
                region: site % REGIONS.len(),
                turbines: first..first + size,
                clock_offset: if is_off { dice.within(1..1000) * MILLISECOND } else { 0 },
                has_uneven_clocks: false,
                send_delay: dice.within(0..SECOND),
                weather: chance.named("weather").at(site as i64),
                network: chance.named("network").at(site as i64),
            });
        }
        Ok(fleet)
    }

    /// The same fleet, in which the turbines of two sites in five keep their own time, and a few
    /// sensors are dead. The other readings keep their values.
    pub fn with_uneven_clocks(mut self, seed: u64) -> Self {
        let mut dice = Chance::new(seed).named("uneven clocks").dice();
        let mut sites: Vec<&mut Site> = self.sites.iter_mut().collect();
        dice.shuffle(&mut sites);
        let uneven = (sites.len() * SITES_IN_FIVE_WITH_UNEVEN_CLOCKS).div_ceil(5);
        for site in &mut sites[..uneven] {
            (site.has_uneven_clocks, site.clock_offset) = (true, SECOND - MILLISECOND);
        }
        for turbine in &mut self.turbines {
            let dead = (0..SENSORS).filter(|_| dice.happens(SHARE_OF_SENSORS_DEAD));
            turbine.dead_sensors = dead.map(|sensor| 1 << sensor).sum();
        }
        self
    }

    /// The time on a turbine's readings of that second.
    pub fn time(&self, turbine: usize, second: i64) -> Micros {
        let Turbine { site, chance, .. } = self.turbines[turbine];
        match self.sites[site].has_uneven_clocks {
            // The sensors' sources are those from zero up, and `sensors` has two more.
            true => second * SECOND + (chance.at(-3).bits(second) % 1_000) as i64 * MILLISECOND,
            false => self.sites[site].time(second),
        }
    }

    /// Rows a second, were no reading missing.
    pub fn series(&self) -> usize {
        self.turbines.len() * SENSORS
    }
}

impl Site {
    /// The time on its readings of that second, or the latest that they can have.
    pub fn time(&self, second: i64) -> Micros {
        second * SECOND + self.clock_offset
    }

    pub fn series(&self) -> usize {
        self.turbines.len() * SENSORS
    }
}

/// Sizes spread evenly on a logarithmic scale. They do not depend on the seed, so that seeds differ
/// in which sites are popular, and not in how uneven the fleet is.
fn site_sizes(turbines: usize, sites: usize) -> Vec<usize> {
    let weight = |site: usize| SITE_SPREAD.powf(site as f64 / sites as f64);
    let mut weight_left: f64 = (0..sites).map(weight).sum();
    let mut left = turbines;
    let sizes = (0..sites).map(|site| {
        let share = (left as f64 * weight(site) / weight_left).round() as usize;
        let size = share.clamp(1, left - (sites - site - 1));
        weight_left -= weight(site);
        left -= size;
        size
    });
    sizes.collect()
}

fn site_models(turbines: usize, dice: &mut Dice) -> Vec<usize> {
    let mut models: Vec<usize> = (0..MODELS.len()).collect();
    dice.shuffle(&mut models);
    models.truncate((1 + dice.below(3)).min(turbines));
    models
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn sites_share_out_every_turbine_and_none_is_empty() {
        for (turbines, sites) in [(40_000, 400), (1_000, 72), (40, 24), (5, 5), (7, 1)] {
            let sizes = site_sizes(turbines, sites);
            assert_eq!(sizes.iter().sum::<usize>(), turbines);
            assert!(sizes.iter().all(|&size| size >= 1));
        }
    }

    #[test]
    fn a_full_fleet_has_sites_of_about_10_to_400_turbines_and_one_to_three_models() {
        let fleet = Fleet::new(1, 40_000, 400).unwrap();
        let sizes = || fleet.sites.iter().map(|site| site.turbines.len());
        assert_eq!(sizes().min(), Some(10));
        assert!((370..=400).contains(&sizes().max().unwrap()));
        let models = |site: &Site| {
            fleet.turbines[site.turbines.clone()].iter().map(|t| t.model).collect::<BTreeSet<_>>()
        };
        let counts: BTreeSet<_> = fleet.sites.iter().map(|site| models(site).len()).collect();
        assert_eq!(counts, BTreeSet::from([1, 2, 3]));
    }

    #[test]
    fn uneven_clocks_are_at_two_sites_in_five_and_change_every_second() {
        let fleet = Fleet::new(1, 1_000, 70).unwrap().with_uneven_clocks(1);
        let offsets = |site: &Site| {
            let times = (0..50).map(|second| fleet.time(site.turbines.start, second));
            times.map(|time| time % SECOND).collect::<BTreeSet<_>>().len()
        };
        assert_eq!(fleet.sites.iter().filter(|site| offsets(site) > 40).count(), 28);
        assert_eq!(fleet.sites.iter().filter(|site| offsets(site) == 1).count(), 42);
        let dead: u32 = fleet.turbines.iter().map(|t| t.dead_sensors.count_ones()).sum();
        assert!((1_000..1_400).contains(&dead));
    }

    #[test]
    fn numbers_follow_the_order_of_names() {
        let fleet = Fleet::new(1, 1_000, 72).unwrap();
        assert!(fleet.sites.is_sorted_by(|a, b| a.name < b.name));
        assert!(fleet.turbines.is_sorted_by(|a, b| a.name < b.name));
        assert!(fleet.sensors.is_sorted_by(|a, b| a.name < b.name));
    }

    #[test]
    fn impossible_fleets_are_refused() {
        for (turbines, sites) in [(10, 0), (3, 4), (100_000, 1), (2_000_000, 400)] {
            assert!(Fleet::new(1, turbines, sites).is_err());
        }
    }
}
