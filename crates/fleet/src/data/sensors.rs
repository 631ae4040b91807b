//! What each sensor reads at each second.
//!
//! A site has one wind: a sum of smooth random curves, from gusts to weather. Each turbine sees it
//! with turbulence of its own, and makes power by its cube. A sensor is a mix of that wind, that
//! power, a curve of its own and white noise, rounded to the decimals that it reports. So readings
//! are neither trivial to compress nor noise.

use super::{Fleet, Turbine};
use crate::chance::Chance;

pub const SENSORS: usize = 120;

/// Readings go missing in two ways, 5% in all: a turbine falls silent for a while, or one is lost.
const SHARE_OF_TIME_SILENT: f64 = 0.02;
const SILENCE_SECONDS: i64 = 45;
const LOST_OF_65536: u64 = 2006;

/// The wind, in m/s, from which a turbine makes its full power.
const RATED_WIND: f64 = 13.0;
const COUNTER_WRAPS_AT: f64 = 100_000.0;
const STATE_SECONDS: i64 = 1_800;

/// Which value of a reading: the one first sent, or the one that replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Original,
    Corrected,
}

pub struct Sensor {
    pub name: String,
    shape: Shape,
    precision: Precision,
}

#[derive(Clone, Copy)]
enum Shape {
    /// `base`, plus so much of the wind and of the power, a curve of 8 s and white noise.
    Fast { base: f64, wind: f64, power: f64, swing: f64, noise: f64 },
    /// A drift over some 17 minutes, and enough noise to flicker between two steps.
    Slow { base: f64, swing: f64, noise: f64 },
    /// Rises unevenly at about this rate a second, and rolls over.
    Counter { rate: f64 },
    /// Nearly always zero.
    State { levels: u64 },
}

#[derive(Clone, Copy, PartialEq)]
enum Precision {
    /// Rounded to one part in this: 1, 10 or 100.
    Steps(f64),
    /// All that a float32 holds.
    Float32,
}

/// Name, how many there are, and what they read.
const FAMILIES: [(&str, usize, Shape, Precision); 21] = {
    use Precision::{Float32, Steps};
    use Shape::{Counter, Slow, State};
    const fn fast(base: f64, wind: f64, power: f64, swing: f64, noise: f64) -> Shape {
        Shape::Fast { base, wind, power, swing, noise }
    }
    [
        ("wind_speed", 4, fast(0.5, 1.0, 0.0, 0.1, 0.3), Steps(100.0)),
        ("wind_direction", 3, fast(200.0, 0.0, 0.0, 25.0, 4.0), Steps(10.0)),
        ("active_power", 4, fast(0.0, 0.0, 3_000.0, 5.0, 8.0), Steps(10.0)),
        ("reactive_power", 3, fast(-20.0, 0.0, 161.0, 12.0, 4.0), Steps(10.0)),
        ("rotor_speed", 4, fast(4.0, 0.8, 0.0, 0.2, 0.1), Steps(100.0)),
        ("phase_current", 6, fast(20.0, 0.0, 2_400.0, 8.0, 10.0), Steps(1.0)),
        ("phase_voltage", 6, fast(690.0, 0.0, 4.0, 3.0, 1.5), Steps(10.0)),
        ("blade_load", 9, fast(300.0, 90.0, 0.0, 60.0, 40.0), Steps(1.0)),
        ("vibration", 3, fast(1.0, 0.05, 0.5, 0.3, 0.4), Float32),
        ("ambient_temp", 4, Slow { base: 6.0, swing: 9.0, noise: 0.04 }, Steps(10.0)),
        ("bearing_temp", 12, Slow { base: 62.0, swing: 8.0, noise: 0.06 }, Steps(10.0)),
        ("winding_temp", 12, Slow { base: 95.0, swing: 20.0, noise: 0.08 }, Steps(10.0)),
        ("oil_temp", 6, Slow { base: 55.0, swing: 4.0, noise: 0.02 }, Steps(100.0)),
        ("cabinet_temp", 8, Slow { base: 34.0, swing: 6.0, noise: 0.1 }, Steps(1.0)),
        ("energy", 4, Counter { rate: 0.4 }, Steps(10.0)),
        ("revolutions", 4, Counter { rate: 0.2 }, Steps(1.0)),
        ("run_hours", 4, Counter { rate: 1.0 / 3_600.0 }, Steps(100.0)),
        ("alarm_code", 8, State { levels: 900 }, Steps(1.0)),
        ("breaker_state", 6, State { levels: 1 }, Steps(1.0)),
        ("pump_state", 6, State { levels: 2 }, Steps(1.0)),
        ("operating_mode", 4, State { levels: 7 }, Steps(1.0)),
    ]
};

impl Sensor {
    pub(super) fn all() -> Vec<Self> {
        let family = |(name, count, shape, precision)| {
            (1..=count).map(move |n| Self { name: format!("{name}_{n:02}"), shape, precision })
        };
        let mut sensors: Vec<Self> = FAMILIES.into_iter().flat_map(family).collect();
        sensors.sort_by(|a, b| a.name.cmp(&b.name));
        sensors
    }
}

/// One site in one second.
pub struct SiteMoment<'a> {
    fleet: &'a Fleet,
    second: i64,
    wind: f64,
}

/// One turbine in one second: what its sensors have in common.
pub struct TurbineMoment<'a> {
    sensors: &'a [Sensor],
    turbine: &'a Turbine,
    second: i64,
    wind: f64,
    /// As a share of full power.
    power: f64,
}

impl Fleet {
    pub fn moment(&self, site: usize, second: i64) -> SiteMoment<'_> {
        let weather = self.sites[site].weather;
        let wind = 8.5
            + 4.5 * weather.at(0).curve(second, 13)
            + 1.8 * weather.at(1).curve(second, 8)
            + 0.9 * weather.at(2).curve(second, 4);
        SiteMoment { fleet: self, second, wind }
    }
}

impl<'a> SiteMoment<'a> {
    /// One of the site's turbines, unless it is silent.
    pub fn turbine(&self, turbine: usize) -> Option<TurbineMoment<'a>> {
        let spell = (self.second + turbine as i64).div_euclid(SILENCE_SECONDS);
        let turbine = &self.fleet.turbines[turbine];
        // The sensors' own sources are those from zero up.
        let (silence, turbulence) = (turbine.chance.at(-1), turbine.chance.at(-2));
        if silence.unit(spell) < SHARE_OF_TIME_SILENT {
            return None;
        }
        let wind = self.wind * (1.0 + 0.06 * turbulence.curve(self.second, 2));
        let share = (wind / RATED_WIND).min(1.0);
        let power = share * share * share;
        Some(TurbineMoment {
            sensors: &self.fleet.sensors,
            turbine,
            second: self.second,
            wind,
            power,
        })
    }
}

impl TurbineMoment<'_> {
    /// The value that is sent, unless it is lost. Always finite, and a multiple of 2^-64.
    pub fn reading(&self, sensor: usize, version: Version) -> Option<f64> {
        let chance = self.turbine.chance.at(sensor as i64);
        // Curves and states read their sources at positive indexes, so this is independent of them.
        let bits = chance.bits(!self.second);
        if bits & 0xffff < LOST_OF_65536 || self.turbine.dead_sensors >> sensor & 1 == 1 {
            return None;
        }
        let noise = f64::from(i32::from((bits >> 16) as u16) - i32::from((bits >> 32) as u16));
        let Sensor { shape, precision, .. } = self.sensors[sensor];
        let mut level = self.level(shape, chance, noise / 65_536.0);
        if version == Version::Corrected {
            level += f64::from(2 + (bits >> 61) as u8);
        }
        Some(match precision {
            Precision::Float32 => f64::from(level as f32),
            Precision::Steps(steps) => {
                let value = (level * steps + 0.5f64.copysign(level)) as i64 as f64 / steps;
                if self.turbine.model % 2 == 1 { f64::from(value as f32) } else { value }
            }
        })
    }

    fn level(&self, shape: Shape, chance: Chance, white: f64) -> f64 {
        match shape {
            Shape::Fast { base, wind, power, swing, noise } => {
                let own = swing * chance.curve(self.second, 3) + noise * white;
                base + wind * self.wind + power * self.power + own
            }
            Shape::Slow { base, swing, noise } => {
                base + swing * chance.curve(self.second, 10) + noise * white
            }
            Shape::Counter { rate } => {
                // The curve's slope is at most 3/64, so the count never falls.
                let seconds = self.second as f64 + 20.0 * chance.curve(self.second, 6);
                let laps = chance.unit(0) + rate * seconds / COUNTER_WRAPS_AT;
                (laps - laps as i64 as f64) * COUNTER_WRAPS_AT
            }
            Shape::State { levels } => {
                let phase = (chance.bits(0) >> 48) as i64;
                let draw = chance.bits((self.second + phase) / STATE_SECONDS);
                if draw.is_multiple_of(8) { (1 + (draw >> 8) % levels) as f64 } else { 0.0 }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const START: i64 = 1_800_000_000;

    fn fleet() -> Fleet {
        Fleet::new(7, 24, 6).unwrap()
    }

    fn series(fleet: &Fleet, turbine: usize, sensor: usize, seconds: i64) -> Vec<Option<f64>> {
        let site = fleet.turbines[turbine].site;
        let read = |s| fleet.moment(site, s).turbine(turbine)?.reading(sensor, Version::Original);
        (START..START + seconds).map(read).collect()
    }

    fn sensor(fleet: &Fleet, name: &str) -> usize {
        fleet.sensors.iter().position(|sensor| sensor.name == name).unwrap()
    }

    fn correlation(a: Vec<Option<f64>>, b: Vec<Option<f64>>) -> f64 {
        let pairs: Vec<_> = a.into_iter().zip(b).filter_map(|(a, b)| a.zip(b)).collect();
        let mean = |f: fn(f64, f64) -> f64| {
            pairs.iter().map(|&(a, b)| f(a, b)).sum::<f64>() / pairs.len() as f64
        };
        let (a, b) = (mean(|a, _| a), mean(|_, b| b));
        let spread = (mean(|a, _| a * a) - a * a) * (mean(|_, b| b * b) - b * b);
        (mean(|a, b| a * b) - a * b) / spread.sqrt()
    }

    #[test]
    fn sensors_are_35_percent_fast_35_slow_10_counters_and_20_states() {
        let mut counts = [0; 4];
        for sensor in Sensor::all() {
            counts[match sensor.shape {
                Shape::Fast { .. } => 0,
                Shape::Slow { .. } => 1,
                Shape::Counter { .. } => 2,
                Shape::State { .. } => 3,
            }] += 1;
        }
        assert_eq!(counts, [42, 42, 12, 24]);
    }

    #[test]
    fn five_percent_of_readings_are_missing() {
        let fleet = fleet();
        let all: Vec<_> = (0..24).flat_map(|turbine| series(&fleet, turbine, 3, 40_000)).collect();
        let missing = all.iter().filter(|value| value.is_none()).count() as f64 / all.len() as f64;
        assert!((0.047..0.053).contains(&missing), "{missing}");
    }

    #[test]
    fn wind_is_shared_within_a_site_and_power_follows_its_cube() {
        let fleet = fleet();
        let (wind, power) = (sensor(&fleet, "wind_speed_01"), sensor(&fleet, "active_power_01"));
        let first = fleet.sites.iter().find(|site| site.turbines.len() > 1).unwrap().turbines.start;
        let read = |turbine, sensor| series(&fleet, turbine, sensor, 20_000);
        assert!(correlation(read(first, wind), read(first + 1, wind)) > 0.9);
        let cube = |wind: Option<f64>| wind.map(|wind| (wind - 0.5).min(RATED_WIND).powi(3));
        let cubes = read(first, wind).into_iter().map(cube).collect();
        assert!(correlation(cubes, read(first, power)) > 0.99);
    }

    #[test]
    fn half_of_the_models_widen_float32() {
        let fleet = fleet();
        for (index, turbine) in fleet.turbines.iter().enumerate() {
            let values = series(&fleet, index, sensor(&fleet, "phase_voltage_01"), 300);
            let values = || values.iter().flatten();
            let widened = values().all(|&value| f64::from(value as f32) == value);
            let decimal = values().all(|&value| format!("{value:.1}").parse() == Ok(value));
            assert_eq!((widened, decimal), (turbine.model % 2 == 1, turbine.model % 2 == 0));
        }
    }

    #[test]
    fn counters_fall_only_by_rolling_over() {
        let fleet = fleet();
        let values = series(&fleet, 0, sensor(&fleet, "energy_01"), 20_000);
        let values: Vec<f64> = values.into_iter().flatten().collect();
        assert!(values.is_sorted_by(|a, b| a <= b || a - b > COUNTER_WRAPS_AT / 2.0));
    }

    #[test]
    fn a_correction_always_changes_the_value() {
        let fleet = fleet();
        for turbine in
            (0..24).filter_map(|t| fleet.moment(fleet.turbines[t].site, START).turbine(t))
        {
            for sensor in 0..SENSORS {
                let original = turbine.reading(sensor, Version::Original);
                let corrected = turbine.reading(sensor, Version::Corrected);
                assert_eq!(original.is_some(), corrected.is_some());
                assert!(original.is_none() || original != corrected);
            }
        }
    }

    #[test]
    fn the_deltas_of_decimal_readings_hold_about_a_third_of_a_byte() {
        let fleet = fleet();
        let (mut bits, mut rows) = (0.0, 0.0);
        for (turbine, sensor) in (0..24).step_by(4).flat_map(|t| (0..SENSORS).map(move |s| (t, s)))
        {
            let Precision::Steps(steps) = fleet.sensors[sensor].precision else { continue };
            let values = series(&fleet, turbine, sensor, 3_600).into_iter().flatten();
            let values: Vec<i64> = values.map(|value| (value * steps).round() as i64).collect();
            let mut counts = HashMap::<i64, f64>::new();
            values.windows(2).for_each(|pair| *counts.entry(pair[1] - pair[0]).or_default() += 1.0);
            let total = (values.len() - 1) as f64;
            bits += counts.values().map(|count| count * (total / count).log2()).sum::<f64>();
            rows += total;
        }
        let bytes = bits / rows / 8.0;
        println!("{bytes:.3} bytes a row");
        assert!((0.33..0.39).contains(&bytes), "{bytes}");
    }
}
