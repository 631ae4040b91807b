//! What an operator keeps beside the readings: a register of turbines, a log of events, forecasts and prices.
//!
//! Like the readings, all of it is a function of the seed and the time, so the checker needs no copy.

use std::ops::RangeInclusive;

use super::{Fleet, MODELS};
use crate::chance::Chance;
use crate::clock::{Micros, SECOND};

pub const FORECAST_SECONDS: i64 = 300;
pub const PRICE_SECONDS: i64 = 900;
pub const EVENT_KINDS: [&str; 4] = ["curtailment", "fault", "icing", "service"];

const OWNERS: u64 = 20;
/// A turbine has at most one event in so many seconds, which lasts for at most half of them.
const SLOT_SECONDS: i64 = 1_200;
const SHORTEST_EVENT_SECONDS: i64 = 20;
const SHARE_OF_SLOTS_WITH_EVENTS: f64 = 0.15;
/// The log goes back this far before the readings.
const LOG_LEAD: Micros = 86_400 * SECOND;

#[derive(Clone, Copy)]
pub struct Operations {
    chance: Chance,
    /// Where the readings begin.
    pub since: Micros,
}

/// A turbine's row in the register.
pub struct Spec {
    pub owner: String,
    /// In kW.
    pub rated_power: f64,
    /// For its bearings.
    pub temperature_limit: f64,
}

/// Its times are whole seconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Event {
    pub id: i64,
    pub turbine: usize,
    /// Its place in [`EVENT_KINDS`].
    pub kind: usize,
    pub began: Micros,
    pub ended: Option<Micros>,
}

impl Operations {
    pub fn new(seed: u64, since: Micros) -> Self {
        Self { chance: Chance::new(seed).named("operations"), since }
    }

    /// A site has one or two owners. Each turbine is derated by its own amount.
    pub fn spec(&self, fleet: &Fleet, turbine: usize) -> Spec {
        let (own, at) = (&fleet.turbines[turbine], turbine as i64);
        let owner = self.chance.named("owner").at(own.site as i64).bits(at / 16 % 2) % OWNERS;
        let megawatts = MODELS[own.model].rsplit('-').next().and_then(|it| it.parse::<f64>().ok());
        let derating = 10 * (self.chance.named("derating").bits(at) % 30);
        Spec {
            owner: format!("owner-{owner:02}"),
            rated_power: (megawatts.expect("a model's name ends with its power") * 1e3).round()
                - derating as f64,
            temperature_limit: 64.0 + (self.chance.named("limit").bits(at) % 12) as f64 / 2.0,
        }
    }

    /// The power that each turbine of a site is expected to make at this time, in kW.
    pub fn forecast(&self, site: usize, time: Micros) -> f64 {
        let second = start_of(FORECAST_SECONDS, time) / SECOND;
        let curve = self.chance.named("forecast").at(site as i64).curve(second, 12);
        (1_200.0 + 1_000.0 * curve).round()
    }

    /// Of a MWh in a region at this time. It is above zero.
    pub fn price(&self, region: usize, time: Micros) -> f64 {
        let second = start_of(PRICE_SECONDS, time) / SECOND;
        let curve = self.chance.named("price").at(region as i64).curve(second, 13);
        (7_000.0 + 6_000.0 * curve).round() / 100.0
    }

    /// A turbine's events that overlap these times, oldest first, as the log has them at the time `as_of`.
    pub fn events(
        &self,
        turbine: usize,
        times: RangeInclusive<Micros>,
        as_of: Micros,
    ) -> impl Iterator<Item = Event> + use<> {
        let (chance, log_begins) =
            (self.chance.named("events").at(turbine as i64), self.since - LOG_LEAD);
        let phase = (chance.bits(-1) % SLOT_SECONDS as u64) as i64;
        let (first, last) = (log_begins.max(*times.start()), as_of.min(*times.end()));
        let slot_of = |time: Micros| (time / SECOND - phase).div_euclid(SLOT_SECONDS);
        (slot_of(first)..=slot_of(last)).filter_map(move |slot| {
            let mut dice = chance.at(slot).dice();
            dice.happens(SHARE_OF_SLOTS_WITH_EVENTS).then_some(())?;
            let began = (slot * SLOT_SECONDS + phase + dice.within(0..SLOT_SECONDS / 2)) * SECOND;
            let ended = began + dice.within(SHORTEST_EVENT_SECONDS..SLOT_SECONDS / 2) * SECOND;
            ((log_begins..=last).contains(&began) && (ended >= first || ended > as_of)).then(|| {
                Event {
                    id: slot * 1_000_000 + turbine as i64,
                    turbine,
                    kind: dice.below(EVENT_KINDS.len()),
                    began,
                    ended: (ended <= as_of).then_some(ended),
                }
            })
        })
    }

    /// The starts of the periods of so many seconds that the readings fall in, up to some time.
    pub fn periods(&self, seconds: i64, until: Micros) -> impl Iterator<Item = Micros> + use<> {
        (start_of(seconds, self.since)..=until).step_by((seconds * SECOND) as usize)
    }
}

/// The start of the period of so many seconds that has this time.
pub fn start_of(seconds: i64, time: Micros) -> Micros {
    time - time.rem_euclid(seconds * SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Micros = 1_800_000_000 * SECOND;

    #[test]
    fn the_log_of_any_times_is_a_part_of_the_whole_and_shows_only_what_has_happened() {
        let (operations, mut open) = (Operations::new(7, NOW - 600 * SECOND), 0);
        for turbine in 0..200 {
            let all = Vec::from_iter(operations.events(turbine, 0..=Micros::MAX, NOW));
            assert!(all.iter().all(|it| it.began <= NOW && it.ended <= Some(NOW)));
            let recent = NOW - 3_000 * SECOND..=NOW - 100 * SECOND;
            let overlaps = |it: &&Event| {
                it.began <= *recent.end() && it.ended.is_none_or(|end| end >= *recent.start())
            };
            assert!(
                operations
                    .events(turbine, recent.clone(), NOW)
                    .eq(all.iter().filter(overlaps).copied())
            );
            open += all.iter().filter(|it| it.ended.is_none()).count();
        }
        assert!((2..20).contains(&open), "{open}");
    }
}
