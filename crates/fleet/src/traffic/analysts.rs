//! The analysts: six kinds of study, two for each layout, whose constants never repeat.
//!
//! A study looks at a span that ends anywhere in the history, to the microsecond, so no answer can
//! serve twice. Spans are sized for the whole fleet, where a study covers from ten thousand rows to a
//! hundred million. A smaller fleet is asked the same questions.

use std::ops::{Range, RangeInclusive};

use serde::Serialize;

use super::{Layout, Popularity, Scope};
use crate::chance::{Chance, Dice};
use crate::clock::{self, Micros, SECOND};
use crate::data::{Fleet, Version};

/// The p95 that studies should keep within.
pub const STUDY_TARGET: Micros = 10 * SECOND;

/// A threshold search lists this many turbines at most.
pub const WORST_TURBINES: usize = 50;

/// A threshold is the greatest of this many readings, so about one reading in as many is over it.
const THRESHOLD_SAMPLES: usize = 200;

/// The families of sensors whose high readings worry someone.
const WATCHED: [&str; 5] = ["bearing_temp", "winding_temp", "oil_temp", "vibration", "blade_load"];

/// With more history, people look at longer spans: so many times longer for each hour, up to this.
const MOST_STRETCH: i64 = 24;

/// The six kinds of study.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&'static str")]
pub enum Kind {
    PowerCurve,
    Threshold,
    Correlation,
    Steps,
    Percentiles,
    Export,
}

impl Kind {
    pub const ALL: [Self; 6] = [
        Self::PowerCurve,
        Self::Threshold,
        Self::Correlation,
        Self::Steps,
        Self::Percentiles,
        Self::Export,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::PowerCurve => "power_curve",
            Self::Threshold => "threshold",
            Self::Correlation => "correlation",
            Self::Steps => "steps",
            Self::Percentiles => "percentiles",
            Self::Export => "export",
        }
    }

    /// The layout whose leading columns it restricts the most.
    pub fn favours(self) -> Layout {
        match self {
            Self::PowerCurve | Self::Threshold => Layout::BySensor,
            Self::Correlation | Self::Steps => Layout::ByRegion,
            Self::Percentiles | Self::Export => Layout::ByTime,
        }
    }

    fn seconds(self) -> Range<i64> {
        match self {
            Self::PowerCurve => 1_200..3_600,
            Self::Threshold => 600..3_600,
            Self::Correlation => 20..90,
            Self::Steps => 600..1_800,
            Self::Percentiles => 1..2,
            Self::Export => 2..5,
        }
    }
}

impl From<Kind> for &'static str {
    fn from(kind: Kind) -> Self {
        kind.name()
    }
}

/// One analyst's query.
#[derive(Clone, Debug)]
pub struct Study {
    pub scope: Scope,
    pub times: RangeInclusive<Micros>,
    pub question: Question,
}

/// What a study makes of the rows that it covers.
#[derive(Clone, Copy, Debug)]
pub enum Question {
    /// A model's power in a region, by the wind that each turbine had in the same second.
    PowerCurve { wind: usize, power: usize, bins_per_unit: u8 },
    /// The turbines of the fleet on which a sensor went highest above a limit.
    Threshold { limit: f64 },
    /// How each sensor of a model in a region moves with this one.
    Correlation { with: usize },
    /// The greatest rise and fall of each of a turbine's sensors, from one reading to the next.
    Steps,
    /// The spread of each sensor across the fleet at one moment. The fraction is a binary one, so
    /// that the rank that it picks depends on nobody's rounding.
    Percentiles { fraction: f64 },
    /// Every reading of a site.
    Export,
}

/// The endless series of studies that a seed stands for.
pub struct Analysts<'a> {
    fleet: &'a Fleet,
    chance: Chance,
    popularity: Popularity,
}

impl<'a> Analysts<'a> {
    pub fn new(fleet: &'a Fleet, seed: u64) -> Self {
        let chance = Chance::new(seed).named("analysts");
        Self { fleet, chance, popularity: Popularity::new(fleet, seed) }
    }

    /// How long after the one before this study comes, when so many come each second. Analysts do
    /// not wait for one another, so the gaps are exponential.
    pub fn gap(&self, number: usize, rate: f64) -> Micros {
        let gap = -(1.0 - self.chance.named("gaps").unit(number as i64)).ln() / rate;
        (gap * SECOND as f64) as Micros
    }

    /// A study of a table that holds these times. Each six in a row are one of each kind.
    pub fn study(&self, number: usize, history: Range<Micros>) -> Study {
        let mut kinds = Kind::ALL;
        self.chance.named("kinds").at((number / kinds.len()) as i64).dice().shuffle(&mut kinds);
        let kind = kinds[number % kinds.len()];
        let dice = &mut self.chance.at(number as i64).dice();

        let stretch = ((history.end - history.start) / (3_600 * SECOND)).clamp(1, MOST_STRETCH);
        let seconds = kind.seconds();
        let span = dice.within(seconds.start * SECOND..seconds.end * SECOND) * stretch;
        let end = dice.within((history.start + span).min(history.end)..history.end);
        let times = end - span..=end;

        let all = Scope::default();
        let Scope { region, site, model, turbine, .. } = self.popularity.turbine(self.fleet, dice);
        let (scope, question) = match kind {
            Kind::PowerCurve => {
                let (wind, power) =
                    (self.sensor("wind_speed", dice), self.sensor("active_power", dice));
                let scope = Scope { region, model, sensors: Some(vec![wind, power]), ..all };
                (scope, Question::PowerCurve { wind, power, bins_per_unit: 1 << dice.below(3) })
            }
            Kind::Threshold => {
                let sensor = self.sensor(WATCHED[dice.below(WATCHED.len())], dice);
                let limit = self.high_reading(sensor, &times, dice);
                (Scope { sensors: Some(vec![sensor]), ..all }, Question::Threshold { limit })
            }
            Kind::Correlation => {
                let with = self.sensor(["active_power", "vibration"][dice.below(2)], dice);
                (Scope { region, model, ..all }, Question::Correlation { with })
            }
            Kind::Steps => (Scope { site, turbine, ..all }, Question::Steps),
            Kind::Percentiles => {
                (all, Question::Percentiles { fraction: dice.within(112..128) as f64 / 128.0 })
            }
            Kind::Export => (Scope { site, ..all }, Question::Export),
        };
        Study { scope, times, question }
    }

    fn sensor(&self, family: &str, dice: &mut Dice) -> usize {
        let is_member = |&sensor: &usize| self.fleet.sensors[sensor].name.starts_with(family);
        let members: Vec<usize> = (0..self.fleet.sensors.len()).filter(is_member).collect();
        members[dice.below(members.len())]
    }

    fn high_reading(&self, sensor: usize, times: &RangeInclusive<Micros>, dice: &mut Dice) -> f64 {
        let sample = |_| {
            let turbine = dice.below(self.fleet.turbines.len());
            let second = dice.within(*times.start()..*times.end()) / SECOND;
            let moment = self.fleet.moment(self.fleet.turbines[turbine].site, second);
            moment.turbine(turbine)?.reading(sensor, Version::Original)
        };
        let greatest = (0..THRESHOLD_SAMPLES).filter_map(sample).fold(0.0, f64::max);
        ((greatest - 0.01 * dice.unit()) * 10_000.0).round() / 10_000.0
    }
}

impl Study {
    pub fn kind(&self) -> Kind {
        match self.question {
            Question::PowerCurve { .. } => Kind::PowerCurve,
            Question::Threshold { .. } => Kind::Threshold,
            Question::Correlation { .. } => Kind::Correlation,
            Question::Steps => Kind::Steps,
            Question::Percentiles { .. } => Kind::Percentiles,
            Question::Export => Kind::Export,
        }
    }

    pub fn sql(&self, fleet: &Fleet) -> String {
        let rows = |scope: &Scope| {
            let (from, to) = (clock::iso(*self.times.start()), clock::iso(*self.times.end()));
            let mut filters = scope.sql(fleet);
            filters.push(format!("time BETWEEN '{from}' AND '{to}'"));
            format!("readings WHERE {}", filters.join(" AND "))
        };
        let only = |sensor| {
            let scope = Scope { sensors: Some(vec![sensor]), ..self.scope.clone() };
            format!("(SELECT time, turbine, value FROM {})", rows(&scope))
        };
        let all = rows(&self.scope);
        match self.question {
            Question::PowerCurve { wind, power, bins_per_unit: bins } => format!(
                "SELECT floor(w.value * {bins}) / {bins} AS wind, avg(p.value), count(*) \
                 FROM {} AS w JOIN {} AS p ON p.time = w.time AND p.turbine = w.turbine \
                 GROUP BY 1 ORDER BY 1",
                only(wind),
                only(power)
            ),
            Question::Threshold { limit } => format!(
                "SELECT turbine, max(value), count(*), min(time) FROM {all} AND value > {limit:.4} \
                 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {WORST_TURBINES}"
            ),
            Question::Correlation { with } => format!(
                "SELECT s.sensor, corr(s.value, r.value), count(*) FROM {} AS r \
                 JOIN (SELECT time, turbine, sensor, value FROM {all}) AS s \
                 ON s.time = r.time AND s.turbine = r.turbine GROUP BY 1 ORDER BY 1",
                only(with)
            ),
            Question::Steps => format!(
                "SELECT sensor, max(step), min(step), count(*) FROM (SELECT sensor, \
                 value - lag(value) OVER (PARTITION BY sensor ORDER BY time) AS step FROM {all}) \
                 AS steps WHERE step IS NOT NULL GROUP BY 1 ORDER BY 1"
            ),
            Question::Percentiles { fraction } => format!(
                "SELECT sensor, percentile_disc(0.5) WITHIN GROUP (ORDER BY value), \
                 percentile_disc({fraction}) WITHIN GROUP (ORDER BY value), count(*) FROM {all} \
                 GROUP BY 1 ORDER BY 1"
            ),
            Question::Export => {
                format!("SELECT time, turbine, sensor, value FROM {all} ORDER BY 1, 2, 3")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const HOUR: Range<Micros> = 1_800_000_000 * SECOND..1_800_003_600 * SECOND;

    #[test]
    fn studies_never_repeat_lie_within_the_history_and_favour_each_layout_alike() {
        let fleet = Fleet::new(1, 100, 10).unwrap();
        let analysts = Analysts::new(&fleet, 1);
        let studies: Vec<Study> = (0..600).map(|number| analysts.study(number, HOUR)).collect();
        assert_eq!(studies.iter().map(|s| s.sql(&fleet)).collect::<BTreeSet<_>>().len(), 600);
        assert!(
            studies.iter().all(|s| HOUR.start <= *s.times.start() && *s.times.end() < HOUR.end)
        );
        for layout in Layout::ALL {
            assert_eq!(studies.iter().filter(|s| s.kind().favours() == layout).count(), 200);
        }
    }

    #[test]
    fn studies_come_at_the_stated_rate() {
        let fleet = Fleet::new(1, 1, 1).unwrap();
        let analysts = Analysts::new(&fleet, 1);
        let total: Micros = (0..50_000).map(|number| analysts.gap(number, 5.0)).sum();
        assert!((9_800.0..10_200.0).contains(&clock::seconds(total)));
    }
}
