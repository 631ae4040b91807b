//! The scenarios, each as the stages that it is made of.
//!
//! A *stage* is a stretch of time with one load. An *act* is stages that follow one another without
//! a pause, so that what one leaves behind is felt in the next. Every scenario starts with a steady
//! stage to compare the others with, since only figures from one run can be compared.

use serde::Serialize;

use crate::clock::{self, Micros, SECOND};
use crate::load::Fault;
use crate::options::Setup;
use crate::traffic::Mix;

/// The analysts' queries a second, for the whole fleet.
pub const ANALYST_RATE: f64 = 5.0;

/// The share of its capacity at which a cluster is taken to run, where the capacity is known.
const WORKING_LOAD: f64 = 0.6;

/// As fast as the cluster takes it, in effect.
pub const FLAT_OUT: i64 = 1_000;

/// What happens during a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// The fleet writes and the dashboards refresh, at even rates
    Steady,
    /// Three times the panels
    Burst,
    /// Once, twice, three and four times the panels, each after a warm-up
    Ramp,
    /// Twice the varied panels for a minute, the extra ones all of newly opened pages
    Opening,
    /// Every dashboard turns to a new page of varied panels, as at a change of shifts
    Shift,
    /// Half of the dashboards show varied panels of one site
    Hot,
    /// The capacity when 80% of panels favour one layout, and that of an even mix
    Skew,
    /// One node's replicas apply their logs seconds late
    Lag,
    /// One node runs for only a part of the time
    Slow,
    /// One node loses most of its cores, and then gets them back
    Starved,
    /// A node is lost for good, and its replicas are rebuilt
    Loss,
    /// All the nodes of one zone are lost
    Zone,
    /// Every node is restarted in turn
    Restart,
    /// The largest site sends its history again
    Backfill,
    /// Analysts ask at ten times their rate
    Analysts,
    /// The sites are held back for a minute, and then write at twice their rate
    Double,
    /// The highest rate of panels at which the targets hold
    Capacity,
    /// Three times that rate
    Overload,
    /// The CPU time of panels and of ingest, together and apart
    Cost,
    /// How near the router's choice comes to the cheapest replica, on an idle cluster
    Routing,
    /// What new queries read from disk on each layout, once the writes have ended
    Cold,
}

#[derive(Clone, Copy, Debug)]
pub struct Stage {
    pub name: &'static str,
    pub role: Role,
    /// A stage goes on beyond this until a lost node's replicas are rebuilt, or all nodes have restarted.
    pub length: Micros,
    pub mix: Mix,
    pub panel_rate: f64,
    pub analyst_rate: f64,
    pub event: Option<Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Not reported.
    WarmUp,
    /// One step of a search for the capacity.
    Probe,
    Measured,
    /// Measured, and what its scenario is about.
    Headline,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Fault(Fault),
    Backfill,
    /// The dashboards turn to new pages, one after another.
    Shift,
    /// No site writes. Afterwards they catch up at this multiple of their rate.
    Outage(i64),
    /// All merging that is due is finished before its CPU time is read, at either end.
    Merged,
}

impl Stage {
    fn steady(setup: &Setup) -> Self {
        Self {
            name: "steady",
            role: Role::Measured,
            length: clock::micros(setup.duration),
            mix: Mix::Usual,
            panel_rate: setup.panel_rate,
            analyst_rate: setup.analyst_rate,
            event: None,
        }
    }

    fn warm_up(self, setup: &Setup) -> Self {
        Self { role: Role::WarmUp, length: clock::micros(setup.warmup), event: None, ..self }
    }
}

/// The act that tries one rate.
pub fn probe(setup: &Setup, mix: Mix, panel_rate: f64) -> Vec<Stage> {
    let name = match mix {
        Mix::Usual | Mix::Opening | Mix::HotSite => "probe",
        Mix::Even => "probe even",
        Mix::Favouring(_) => "probe skewed",
    };
    let length = clock::micros(setup.step);
    let probe = Stage { name, role: Role::Probe, length, mix, panel_rate, ..Stage::steady(setup) };
    vec![Stage { role: Role::WarmUp, ..probe }, probe]
}

impl Scenario {
    pub(crate) fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub(crate) fn needs_faults(self) -> bool {
        matches!(
            self,
            Self::Lag
                | Self::Slow
                | Self::Starved
                | Self::Loss
                | Self::Zone
                | Self::Restart
                | Self::Cold
        )
    }

    /// Its acts, apart from any search. `capacity` is in panels a second.
    pub(crate) fn acts(self, setup: &Setup, capacity: Option<f64>) -> Vec<Vec<Stage>> {
        let peak = Stage::steady(setup);
        let at =
            |share| Stage { panel_rate: capacity.map_or(peak.panel_rate, |c| c * share), ..peak };
        let steady = if matches!(self, Self::Loss | Self::Zone | Self::Restart | Self::Overload) {
            at(WORKING_LOAD)
        } else {
            peak
        };
        let warm_up = steady.warm_up(setup);
        let main = |name| Stage { name, role: Role::Headline, ..steady };
        let during = |name, event| Stage { event: Some(event), ..main(name) };
        let briefly = |seconds: i64, stage: Stage| Stage {
            length: stage.length.min(seconds * SECOND),
            ..stage
        };
        let after = briefly(30, Stage { name: "after", ..steady });
        let ingest_only =
            Stage { name: "ingest only", panel_rate: 0.0, analyst_rate: 0.0, ..steady };
        let beside_steady = |stages: &[Stage]| vec![[&[warm_up, steady], stages].concat()];
        match self {
            Self::Steady => vec![vec![warm_up, main("steady")]],
            Self::Capacity => {
                vec![vec![
                    at(1.0).warm_up(setup),
                    Stage { panel_rate: at(1.0).panel_rate, ..main("capacity") },
                ]]
            }
            Self::Burst => beside_steady(&[
                Stage { panel_rate: 3.0 * steady.panel_rate, ..main("burst") },
                after,
            ]),
            Self::Ramp => {
                let times = |name, factor: f64| Stage {
                    name,
                    panel_rate: factor * steady.panel_rate,
                    ..steady
                };
                let last = Stage { role: Role::Headline, ..times("four times", 4.0) };
                let stages = [steady, times("twice", 2.0), times("three times", 3.0), last];
                stages.map(|stage| vec![stage.warm_up(setup), stage]).into()
            }
            Self::Opening => {
                let (mix, panel_rate) = (Mix::Opening, 2.0 * steady.panel_rate);
                beside_steady(&[briefly(60, Stage { mix, panel_rate, ..main("opening") }), after])
            }
            Self::Lag => beside_steady(&[during("lag", Event::Fault(Fault::Lag))]),
            Self::Slow => beside_steady(&[during("slow", Event::Fault(Fault::Slow))]),
            Self::Starved => {
                beside_steady(&[during("starved", Event::Fault(Fault::Starve)), after])
            }
            Self::Loss => beside_steady(&[during("loss", Event::Fault(Fault::Lose))]),
            Self::Zone => beside_steady(&[during("zone", Event::Fault(Fault::LoseZone))]),
            Self::Restart => beside_steady(&[during("restart", Event::Fault(Fault::Restart))]),
            Self::Shift => beside_steady(&[during("shift", Event::Shift)]),
            Self::Hot => {
                let hot = Stage { mix: Mix::HotSite, ..main("hot") };
                beside_steady(&[hot.warm_up(setup), hot])
            }
            Self::Backfill => beside_steady(&[during("backfill", Event::Backfill)]),
            Self::Analysts => {
                let usual =
                    if steady.analyst_rate > 0.0 { steady.analyst_rate } else { ANALYST_RATE };
                beside_steady(&[Stage { analyst_rate: 10.0 * usual, ..main("analysts") }])
            }
            Self::Double => {
                let outage = Stage { role: Role::Measured, ..during("outage", Event::Outage(2)) };
                beside_steady(&[briefly(60, outage), briefly(60, main("double")), after])
            }
            Self::Overload => {
                let overload = Stage { panel_rate: at(3.0).panel_rate, ..main("overload") };
                beside_steady(&[overload, Stage { name: "after", ..steady }])
            }
            Self::Skew => {
                let even = Stage { name: "even", mix: Mix::Even, ..steady };
                let skewed = Stage { mix: Mix::Favouring(setup.favour), ..main("skewed") };
                let act = |stage: Stage| vec![stage.warm_up(setup), stage];
                vec![act(even), act(skewed), vec![ingest_only]]
            }
            Self::Cost => {
                let merged = Stage { event: Some(Event::Merged), ..ingest_only };
                // Any longer, and the panels' shorter windows would be mostly empty.
                let quiet = briefly(20, during("panels only", Event::Outage(FLAT_OUT)));
                let quiet = Stage { role: Role::Measured, ..quiet };
                vec![vec![warm_up, main("steady"), quiet], vec![merged]]
            }
            Self::Routing | Self::Cold => vec![vec![warm_up, briefly(10, main("steady"))]],
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_scenario_has_one_headline() {
        for scenario in Scenario::value_variants() {
            let stages = scenario.acts(&Setup::parse(&[]).unwrap(), None).concat();
            assert_eq!(stages.iter().filter(|stage| stage.role == Role::Headline).count(), 1);
        }
    }

    #[test]
    fn loads_follow_the_peak_or_the_capacity() {
        let setup = Setup::parse(&["--profile=wide"]).unwrap();
        for (scenario, capacity, rates) in [
            (Scenario::Burst, Some(5_000.0), &[1_200.0, 1_200.0, 3_600.0, 1_200.0][..]),
            (
                Scenario::Ramp,
                None,
                &[1.0, 1.0, 2.0, 2.0, 3.0, 3.0, 4.0, 4.0].map(|it| it * 1_200.0),
            ),
            (Scenario::Loss, None, &[1_200.0; 3]),
            (Scenario::Loss, Some(5_000.0), &[3_000.0; 3]),
            (Scenario::Overload, Some(5_000.0), &[3_000.0, 3_000.0, 15_000.0, 3_000.0]),
        ] {
            let stages = scenario.acts(&setup, capacity).concat();
            assert_eq!(stages.iter().map(|stage| stage.panel_rate).collect::<Vec<_>>(), rates);
        }
    }
}
