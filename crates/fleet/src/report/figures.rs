//! What each scenario is about: a few figures, most of which compare a stage with the steady one.

use std::collections::BTreeSet;

use serde::Serialize;

use super::stage::{Phase, StageReport, Write, worst_window};
use super::waits::milliseconds;
use super::{ChoiceReport, Run};
use crate::clock::{self, Micros, SECOND};
use crate::conductor::{Played, Trial};
use crate::load::{Ending, Subject};
use crate::routing::Way;
use crate::scenario::{Role, Scenario};
use crate::traffic::Mix;

/// A steady p99 below this counts as this, in milliseconds: nobody sees twice next to nothing.
const LEAST_STEADY_P99: f64 = 25.0;

/// How long things may stall for when a node is lost.
const STALL: Micros = 2 * SECOND;

/// A cluster has not recovered while more than this share of a second's panels miss their targets.
const SHARE_OFF_TARGET: f64 = 0.05;

#[derive(Clone, Debug, Serialize)]
pub struct Figure {
    pub name: &'static str,
    /// None if it could not be measured, or never happened.
    pub value: Option<f64>,
    pub bar: Option<Bar>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bar {
    AtMost(f64),
    AtLeast(f64),
}

impl Figure {
    pub fn new(name: &'static str, value: impl Into<Option<f64>>) -> Self {
        Self { name, value: value.into().filter(|value| value.is_finite()), bar: None }
    }

    fn at_most(self, most: f64) -> Self {
        Self { bar: Some(Bar::AtMost(most)), ..self }
    }

    pub fn at_least(self, least: f64) -> Self {
        Self { bar: Some(Bar::AtLeast(least)), ..self }
    }

    pub fn misses_its_bar(&self) -> bool {
        self.bar.is_some_and(|bar| match bar {
            Bar::AtMost(most) => self.value.is_none_or(|value| value > most),
            Bar::AtLeast(least) => self.value.is_none_or(|value| value < least),
        })
    }
}

/// `stages` and `choices` are the reports of the trial's.
pub fn figures(
    run: &Run,
    trial: &Trial,
    stages: &[StageReport],
    choices: &[ChoiceReport],
) -> Vec<Figure> {
    let find = |fits: &dyn Fn(&StageReport) -> bool| {
        let position = stages.iter().position(fits).expect("the scenario has such a stage");
        (&trial.stages[position], &stages[position])
    };
    let named = |name: &str| find(&|stage| stage.stage == name);
    let (played, main) = find(&|stage| stage.role == Role::Headline);
    let steady_p99 = || named("steady").1.panels.waits.p99_ms.max(LEAST_STEADY_P99);
    let slowdown = || Figure::new("p99 over steady's", main.panels.waits.p99_ms / steady_p99());
    let victim = played.aftermath.victim.as_ref().and_then(|node| node.parse::<f64>().ok());
    let victim = Figure::new("node", victim);
    let samples = run.samples.iter().filter(|s| (played.start..played.end).contains(&s.time));
    let capacity = |mix| trial.capacities.iter().find(|found| found.0 == mix).map(|found| found.1);
    // The CPU time that a stage's panels added to that of ingest, for each of them.
    let panel_cost = |stage: &StageReport| {
        let cores = stage.live.cores()? - named("ingest only").1.live.cores()?;
        Some(cores * stage.live.seconds / stage.panels.answered() as f64).filter(|&cost| cost > 0.0)
    };

    match trial.scenario {
        Scenario::Steady | Scenario::Ramp => vec![],
        Scenario::Cold => super::cold::figures(&run.cold),
        Scenario::Burst => vec![slowdown(), recovery(named("after").0)],
        Scenario::Opening => [targets(main), vec![recovery(named("after").0)]].concat(),
        Scenario::Shift | Scenario::Hot => targets(main),
        Scenario::Slow | Scenario::Starved => vec![victim, slowdown()],
        Scenario::Lag => {
            let behind = samples.map(|sample| sample.entries_behind as f64).reduce(f64::max);
            vec![victim, Figure::new("most entries behind", behind), slowdown().at_most(1.5)]
        }
        Scenario::Analysts => vec![slowdown().at_most(2.0)],
        Scenario::Backfill => {
            let resent = played.aftermath.resent;
            vec![
                Figure::new("hours resent", resent.seconds as f64 / 3_600.0),
                Figure::new("rows/s resent", resent.rows as f64 / main.live.seconds),
                Figure::new("its writes refused", resent.refused as f64),
                slowdown().at_most(2.0),
            ]
        }
        Scenario::Double => vec![
            Figure::new("rows/s", main.live.rows_per_second),
            Figure::new("write p99, ms", main.writes.p99_ms).at_most(100.0),
            slowdown(),
        ],
        Scenario::Loss | Scenario::Zone | Scenario::Restart => {
            [vec![victim], loss(named("steady").0, played, &run.writes, steady_p99())].concat()
        }
        Scenario::Capacity => vec![Figure::new("capacity, panels/s", capacity(Mix::Usual))],
        Scenario::Overload => {
            let capacity = main.panel_rate / 3.0;
            let refusals = main.refusals;
            vec![
                Figure::new("capacity, panels/s", capacity),
                Figure::new("goodput over capacity", main.goodput / capacity).at_least(0.8),
                Figure::new("refused", refusals.count as f64),
                Figure::new(
                    "p99 until refused, ms",
                    (refusals.count > 0).then_some(refusals.p99_ms),
                ),
                Figure::new(
                    "once sent",
                    (refusals.count > 0).then_some(main.refusals_once_sent.p99_ms),
                ),
                Figure::new("abandoned", (main.panels.misses - refusals.count) as f64).at_most(0.0),
                recovery(named("after").0),
            ]
        }
        Scenario::Skew => {
            let [even, skewed] = [Mix::Even, Mix::Favouring(run.setup.favour)].map(capacity);
            let dearer = panel_cost(main).zip(panel_cost(named("even").1)).map(|(a, b)| a / b);
            let ratio = || Some(skewed? * dearer? / even?);
            vec![
                Figure::new("even capacity", even),
                Figure::new("skewed capacity", skewed),
                Figure::new("skewed panel's cost over even's", dearer),
                Figure::new("skewed over even, at the same cost", ratio()).at_least(0.8),
            ]
        }
        Scenario::Cost => vec![
            Figure::new("panels/CPU-s with ingest", main.panels_per_cpu_second),
            Figure::new("less ingest's CPU", panel_cost(main).map(f64::recip)),
            Figure::new("with ingest stopped", named("panels only").1.panels_per_cpu_second),
            Figure::new("rows/CPU-s live", named("ingest only").1.live.rows_per_cpu_second()),
            Figure::new("in bulk", Phase::rows_per_cpu_second(&run.history)),
        ],
        Scenario::Routing => {
            let sum = |way, of: fn(&ChoiceReport) -> f64| {
                choices.iter().filter(|class| class.way == way).map(of).sum::<f64>()
            };
            let queries = sum(Way::Scan, |class| class.queries as f64);
            let near = |way| sum(way, |class| class.near_cheapest as f64) / queries;
            let excess = |way| sum(way, |class| class.chosen) / sum(way, |class| class.cheapest);
            vec![
                Figure::new("queries", queries),
                Figure::new(
                    "share within 10% of the cheapest, at first sight",
                    near(Way::FirstSight),
                )
                .at_least(0.95),
                Figure::new("as scans", near(Way::Scan)).at_least(0.95),
                Figure::new("cost over the cheapest's, at first sight", excess(Way::FirstSight)),
                Figure::new("and as scans", excess(Way::Scan)),
            ]
        }
    }
}

fn targets(stage: &StageReport) -> Vec<Figure> {
    let over = stage.classes.iter().map(|it| it.queries.waits.p99_ms / it.target_ms);
    vec![
        Figure::new("worst class's p99 over its target", over.reduce(f64::max)).at_most(1.0),
        Figure::new("missed", stage.panels.misses as f64).at_most(0.0),
    ]
}

/// What was under way when the node was lost had fallen due in the steady stage, and counts here too.
fn loss(steady: &Played, lost: &Played, writes: &[Write], steady_p99: f64) -> Vec<Figure> {
    let queries = [steady, lost].map(|played| played.outcomes.queries.lock());
    let hit = queries.iter().flat_map(|all| all.iter()).filter(|query| query.done >= lost.start);
    let panels = hit.filter(|query| query.subject.is_panel());
    let writes = writes.iter().filter(|write| write.saved.span.done >= lost.start);
    let write_waits = writes.clone().flat_map(|w| w.due.iter().map(|due| w.saved.span.done - due));
    let longest = |waits: &mut dyn Iterator<Item = Micros>| waits.max().map(milliseconds);
    let worst_of = |includes: &dyn Fn(Subject) -> bool| {
        let panels = panels.clone().filter(|panel| includes(panel.subject));
        worst_window(lost.start + STALL..lost.end, panels.map(|p| (p.due, lost.outcomes.wait(p))))
    };
    let worst = worst_of(&|_| true);
    let classes = BTreeSet::from_iter(panels.clone().map(|panel| panel.subject)).into_iter();
    let over_target = classes.map(|own| worst_of(&|it| it == own) / milliseconds(own.target()));
    let after = |time: Option<Micros>| time.map(|time| clock::seconds(time - lost.start));
    let stall = milliseconds(STALL);
    vec![
        Figure::new("longest panel, ms", longest(&mut panels.clone().map(|p| p.done - p.due)))
            .at_most(stall),
        Figure::new("longest write, ms", longest(&mut write_waits.clone())).at_most(stall),
        Figure::new("worst 10 s p99 after 2 s, ms", worst),
        Figure::new("over steady's", worst / steady_p99).at_most(3.0),
        Figure::new("worst class's, over its target", over_target.reduce(f64::max)).at_most(3.0),
        Figure::new("panels rerouted", panels.clone().filter(|p| p.rerouted).count() as f64),
        Figure::new("missed", panels.filter(|p| p.ending != Ending::Answered).count() as f64)
            .at_most(0.0),
        Figure::new("writes refused", writes.clone().map(|w| w.saved.refused).sum::<u64>() as f64)
            .at_most(0.0),
        Figure::new("of unknown outcome", writes.map(|w| w.saved.unknown).sum::<u64>() as f64),
        Figure::new("rebuild began, s", after(lost.aftermath.rebuild.began)),
        Figure::new("ended, s", after(lost.aftermath.rebuild.ended)),
    ]
}

/// How far into a stage the last bad second ended. None if that was the stage's last.
fn recovery(after: &Played) -> Figure {
    let mut seconds = vec![(0.0, 0.0); ((after.end - after.start - 1) / SECOND + 1) as usize];
    for panel in after.outcomes.queries.lock().iter().filter(|query| query.subject.is_panel()) {
        let (all, off_target) = &mut seconds[((panel.due - after.start) / SECOND) as usize];
        *all += 1.0;
        *off_target += f64::from(!panel.is_on_target());
    }
    let last_bad = seconds.iter().rposition(|&(all, off)| off > all * SHARE_OFF_TARGET);
    let took = last_bad.map_or(0, |second| second + 1);
    Figure::new("recovered after, s", (took < seconds.len()).then_some(took as f64))
}
