//! What a run measured, as figures. The names of the fields are those of the JSON.

mod cold;
mod figures;
mod stage;
mod summary;
#[cfg(test)]
mod tests;
mod text;
mod waits;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use self::cold::ColdReport;
use self::figures::{Figure, figures};
pub use self::stage::{Phase, StageReport, Write};
use crate::client::system::{NodeUsage, Replica};
use crate::clock::Micros;
use crate::cold::Draw;
use crate::conductor::Trial;
use crate::load::Subject;
use crate::monitor::Sample;
use crate::options::Setup;
use crate::routing::{Choice, Way};
use crate::scenario::{Role, Scenario};

/// How many wrong answers a report spells out.
const EXAMPLES: usize = 5;

/// All that was recorded during a run.
pub struct Run {
    pub setup: Setup,
    pub sent: Sent,
    pub history: Phase,
    pub trials: Vec<Trial>,
    pub cold: Vec<Draw>,
    /// All since history was loaded.
    pub writes: Vec<Write>,
    pub samples: Vec<Sample>,
    /// At the end, as are the replicas.
    pub nodes: Vec<NodeUsage>,
    pub replicas: Vec<Replica>,
    pub table_rows: u64,
    /// What is wrong with each answer that is.
    pub wrong: Vec<String>,
}

/// With the setup, this decides every row of the table.
#[derive(Debug, Serialize)]
pub struct Sent {
    pub first_second: i64,
    pub until: Micros,
}

/// What a run measured. `Display` gives the text form, and `Serialize` the JSON.
#[derive(Debug, Serialize)]
pub struct Report {
    valid: bool,
    /// Of the headline stage.
    panel_p99_ms: f64,
    setup: Setup,
    sent: Sent,
    /// That of the last scenario, with the run's own settings.
    #[serde(flatten)]
    headline: StageReport,
    trials: Vec<TrialReport>,
    cold: Option<ColdReport>,
    history: Phase,
    samples: Vec<Sample>,
    nodes: Vec<NodeUsage>,
    layouts: BTreeMap<String, LayoutSize>,
    /// For all the replicas together.
    bytes_per_row: f64,
    table_rows: u64,
    /// Among the panels, the studies and the final check of the whole table.
    wrong_answers: usize,
    wrong_examples: Vec<String>,
}

#[derive(Debug, Serialize)]
struct TrialReport {
    scenario: Scenario,
    versus: Option<String>,
    figures: Vec<Figure>,
    stages: Vec<StageReport>,
    choices: Vec<ChoiceReport>,
}

/// What the queries of one class cost in one way, in milliseconds in all.
#[derive(Debug, Serialize)]
struct ChoiceReport {
    class: &'static str,
    way: Way,
    queries: usize,
    /// Those for which the router's choice cost within 10% of the cheapest layout.
    near_cheapest: usize,
    chosen: f64,
    /// With the cheapest layout for each query.
    cheapest: f64,
    forced: BTreeMap<&'static str, f64>,
}

/// All the replicas of one layout.
#[derive(Debug, Default, Serialize)]
struct LayoutSize {
    /// Rows in files. Those still in a buffer have no bytes yet, and would flatter the ratio.
    rows: u64,
    bytes: u64,
    bytes_per_row: f64,
}

impl Report {
    pub(crate) fn new(run: Run) -> Self {
        let trial = |trial: &Trial| {
            let stages = trial.stages.iter().map(|played| StageReport::new(played, &run.writes));
            let (stages, choices) = (stages.collect::<Vec<_>>(), by_class(&trial.choices));
            let figures = figures(&run, trial, &stages, &choices);
            let (scenario, versus) = (trial.scenario, trial.versus.clone());
            TrialReport { scenario, versus, figures, stages, choices }
        };
        let trials: Vec<TrialReport> = run.trials.iter().map(trial).collect();
        let own = trials.iter().filter(|trial| trial.versus.is_none());
        let headline = own.flat_map(|trial| &trial.stages).rfind(|s| s.role == Role::Headline);
        let headline = headline.expect("every scenario has a headline").clone();

        let layouts = layout_sizes(&run.replicas);
        let partitions: BTreeSet<_> =
            run.replicas.iter().map(|replica| &replica.partition).collect();
        let copies_of_each = run.replicas.len() as f64 / (partitions.len() * layouts.len()) as f64;
        Self {
            valid: run.wrong.is_empty(),
            panel_p99_ms: headline.panels.waits.p99_ms,
            headline,
            trials,
            cold: ColdReport::new(&run.cold),
            bytes_per_row: layouts.values().map(|size| size.bytes_per_row * copies_of_each).sum(),
            layouts,
            wrong_answers: run.wrong.len(),
            wrong_examples: run.wrong.into_iter().take(EXAMPLES).collect(),
            setup: run.setup,
            sent: run.sent,
            history: run.history,
            samples: run.samples,
            nodes: run.nodes,
            table_rows: run.table_rows,
        }
    }

    /// False if any answer was wrong, which voids the run.
    pub fn is_valid(&self) -> bool {
        self.valid
    }
}

impl TrialReport {
    fn name(&self) -> String {
        let name = self.scenario.name();
        self.versus.as_ref().map_or(name.clone(), |setting| format!("{name}, {setting}"))
    }
}

fn by_class(choices: &[Choice]) -> Vec<ChoiceReport> {
    let mut classes = BTreeMap::<(Way, Subject), ChoiceReport>::new();
    for &Choice { subject, way, chosen, ref forced } in choices {
        let class = classes.entry((way, subject)).or_insert(ChoiceReport {
            class: subject.name(),
            way,
            queries: 0,
            near_cheapest: 0,
            chosen: 0.0,
            cheapest: 0.0,
            forced: BTreeMap::new(),
        });
        let cheapest = forced.iter().map(|&(_, cost)| cost).fold(f64::MAX, f64::min);
        class.queries += 1;
        class.near_cheapest += usize::from(chosen <= 1.1 * cheapest);
        class.chosen += chosen;
        class.cheapest += cheapest;
        for (layout, cost) in forced {
            *class.forced.entry(layout.name()).or_default() += cost;
        }
    }
    classes.into_values().collect()
}

fn layout_sizes(replicas: &[Replica]) -> BTreeMap<String, LayoutSize> {
    let mut sizes = BTreeMap::<String, LayoutSize>::new();
    for replica in replicas {
        let size = sizes.entry(replica.layout.clone()).or_default();
        size.rows += replica.rows.saturating_sub(replica.buffered_rows);
        size.bytes += replica.bytes;
        size.bytes_per_row = size.bytes as f64 / size.rows.max(1) as f64;
    }
    sizes
}
