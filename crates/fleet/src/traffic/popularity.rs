//! Which sites and sensors people look at: the same ones, whatever the rate or the mix.

use super::Scope;
use crate::chance::{Chance, Dice, Zipf};
use crate::data::{Fleet, SENSORS};

const ZIPF_EXPONENT: f64 = 1.1;

pub struct Popularity {
    sites: Zipf,
    sensors: Zipf,
}

impl Popularity {
    pub fn new(fleet: &Fleet, seed: u64) -> Self {
        let dice = &mut Chance::new(seed).named("popularity").dice();
        let sites = Zipf::new(fleet.sites.len(), ZIPF_EXPONENT, dice);
        Self { sites, sensors: Zipf::new(SENSORS, ZIPF_EXPONENT, dice) }
    }

    /// A turbine of a drawn site, with its region and model, so that nobody asks for a pair that is
    /// not built.
    pub fn turbine(&self, fleet: &Fleet, dice: &mut Dice) -> Scope {
        let site = self.sites.draw(dice);
        let turbines = &fleet.sites[site].turbines;
        let turbine = turbines.start + dice.below(turbines.len());
        Scope {
            region: Some(fleet.sites[site].region),
            site: Some(site),
            model: Some(fleet.turbines[turbine].model),
            turbine: Some(turbine),
            sensors: None,
        }
    }

    /// From `least` to `most` different sensors.
    pub fn sensors(&self, least: usize, most: usize, dice: &mut Dice) -> Vec<usize> {
        let count = least + dice.below(most - least + 1);
        let mut sensors = vec![];
        while sensors.len() < count {
            let sensor = self.sensors.draw(dice);
            if !sensors.contains(&sensor) {
                sensors.push(sensor);
            }
        }
        sensors
    }
}
