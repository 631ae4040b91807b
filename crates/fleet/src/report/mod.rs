//! What a run measured, as figures. The names of the fields are those of the JSON.

mod text;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;

use self::waits::{Waits, milliseconds};
use crate::audit::Finding;
use crate::check::Verdict;
use crate::client::{LayoutSize, NodeUsage, Saved};
use crate::clock::{self, Micros, SECOND};
use crate::options::Setup;
use crate::traffic::Class;
use crate::viewers::{Panel, Phases, Refresh};
use crate::writers::Receipt;

const WINDOW: Micros = 10 * SECOND;

/// How many wrong answers, and how many reasons for a miss, a report spells out.
const EXAMPLES: usize = 5;

/// All that was recorded during a run.
pub struct Run {
    pub setup: Setup,
    pub phases: Phases,
    /// The classes that have a panel whose window is longer than the history.
    pub unfilled: BTreeSet<Class>,
    pub history: Writes,
    pub history_usage: [Usage; 2],
    pub live: Writes,
    pub live_usage: [Usage; 2],
    pub refreshes: Vec<Refresh>,
    pub layouts: BTreeMap<String, LayoutSize>,
    pub table_rows: u64,
    pub findings: Vec<Finding>,
}

/// What had been used by one time.
pub struct Usage {
    pub time: Micros,
    pub driver_cpu: Duration,
    pub nodes: Vec<NodeUsage>,
}

/// The writes of one phase.
#[derive(Default)]
pub struct Writes {
    rows: u64,
    statements: u64,
    refused: u64,
    unknown: u64,
    waits: Vec<Micros>,
}

impl Writes {
    pub fn count(&mut self, saved: &Saved) {
        self.rows += saved.rows as u64;
        self.statements += u64::from(saved.rows > 0);
        self.refused += saved.refused;
        self.unknown += saved.unknown;
    }

    /// Rows count if they were saved in the measured phase, and waits if they began in it. So a
    /// cluster that falls behind shows it in both.
    pub fn measure(&mut self, Receipt { deliveries, saved, .. }: &Receipt, phases: Phases) {
        let measured = phases.measure..phases.end;
        if measured.contains(&saved.span.done) {
            self.count(saved);
        }
        let timed = deliveries.iter().filter(|d| saved.rows > 0 && measured.contains(&d.due));
        self.waits.extend(timed.map(|delivery| saved.span.done - delivery.due));
    }
}

/// What a run measured. `Display` gives the text form, and `Serialize` the JSON.
#[derive(Debug, Serialize)]
pub struct Report {
    valid: bool,
    /// The headline.
    panel_p99_ms: f64,
    setup: Setup,
    panels: Panels,
    classes: Vec<ClassReport>,
    /// Until the last of a dashboard's six panels.
    dashboards: Waits,
    /// The commonest reasons, each with its count.
    misses: Vec<(String, usize)>,
    history: Phase,
    live: Phase,
    /// From when each batch was due until it was acknowledged.
    writes: Waits,
    /// Answered panels over all of the nodes' CPU time, ingest and merging included.
    panels_per_cpu_second: Option<f64>,
    /// At the end of the measured phase.
    nodes: Vec<NodeUsage>,
    layouts: BTreeMap<String, LayoutSize>,
    /// For all the replicas together.
    bytes_per_row: f64,
    driver_lag: Waits,
    table_rows: u64,
    /// Among the panels and in the final check of the whole table.
    wrong_answers: usize,
    wrong_examples: Vec<String>,
}

#[derive(Debug, Serialize)]
struct ClassReport {
    class: Class,
    target_ms: f64,
    window_filled: bool,
    #[serde(flatten)]
    panels: Panels,
}

#[derive(Debug, Serialize)]
struct Panels {
    #[serde(flatten)]
    waits: Waits,
    misses: usize,
    /// The greatest p99 of the panels due in any one 10 s of the run.
    worst_window_p99_ms: f64,
    /// Answers found right or wrong.
    checked: usize,
    /// Answers that could be checked only where no write in flight touched them.
    partly_checked: usize,
    /// `checked`, of those answered.
    share_checked: f64,
}

#[derive(Debug, Serialize)]
struct Phase {
    seconds: f64,
    rows: u64,
    rows_per_second: f64,
    statements: u64,
    refused_attempts: u64,
    unknown_attempts: u64,
    /// None unless every node said, both before and after.
    node_cpu_seconds: Option<f64>,
    driver_cpu_seconds: f64,
}

impl Report {
    pub(crate) fn new(run: Run) -> Self {
        let panels = Panels::new(&run, |_| true);
        let class = |(class, _): (Class, usize)| ClassReport {
            class,
            target_ms: milliseconds(class.target()),
            window_filled: !run.unfilled.contains(&class),
            panels: Panels::new(&run, |other| other == class),
        };
        let every_panel = || run.refreshes.iter().flat_map(|refresh| &refresh.panels);
        let slowest = |refresh: &Refresh| refresh.panels.iter().map(|panel| panel.wait).max();
        let wrong = run.findings.iter().filter_map(|finding| match &finding.verdict {
            Verdict::Wrong(why) => Some(why.clone()),
            Verdict::Right | Verdict::Undecided => None,
        });
        let wrong: Vec<String> = wrong.collect();
        let live = Phase::new(&run.live, &run.live_usage);
        let answered = (panels.waits.count - panels.misses) as f64;
        Self {
            valid: wrong.is_empty(),
            panel_p99_ms: panels.waits.p99_ms,
            panels,
            classes: Class::MIX.into_iter().map(class).collect(),
            dashboards: run.refreshes.iter().filter_map(slowest).collect(),
            misses: commonest(every_panel().filter_map(|panel| panel.miss.as_deref())),
            history: Phase::new(&run.history, &run.history_usage),
            writes: run.live.waits.iter().copied().collect(),
            panels_per_cpu_second: live.node_cpu_seconds.map(|cpu| answered / cpu),
            live,
            nodes: run.live_usage[1].nodes.clone(),
            bytes_per_row: run.layouts.values().map(|layout| layout.bytes_per_row).sum(),
            driver_lag: every_panel().map(|panel| panel.lag).collect(),
            table_rows: run.table_rows,
            wrong_answers: wrong.len(),
            wrong_examples: wrong.into_iter().take(EXAMPLES).collect(),
            layouts: run.layouts,
            setup: run.setup,
        }
    }

    /// False if any answer was wrong, which voids the run.
    pub fn is_valid(&self) -> bool {
        self.valid
    }
}

impl Panels {
    fn new(run: &Run, includes: impl Fn(Class) -> bool) -> Self {
        let mut windows = BTreeMap::<i64, Vec<&Panel>>::new();
        for Refresh { due, panels } in &run.refreshes {
            let window = windows.entry((due - run.phases.measure) / WINDOW).or_default();
            window.extend(panels.iter().filter(|panel| includes(panel.class)));
        }
        let p99 = |window: &Vec<&Panel>| window.iter().map(|p| p.wait).collect::<Waits>().p99_ms;
        let waits: Waits = windows.values().flatten().map(|panel| panel.wait).collect();
        let misses = windows.values().flatten().filter(|panel| panel.miss.is_some()).count();
        let findings = run.findings.iter().filter(|finding| finding.class.is_some_and(&includes));
        let (partly, checked): (Vec<_>, Vec<_>) =
            findings.partition(|f| f.verdict == Verdict::Undecided);
        Self {
            waits,
            misses,
            worst_window_p99_ms: windows.values().map(p99).fold(0.0, f64::max),
            checked: checked.len(),
            partly_checked: partly.len(),
            share_checked: checked.len() as f64 / (waits.count - misses).max(1) as f64,
        }
    }
}

impl Phase {
    fn new(writes: &Writes, [before, after]: &[Usage; 2]) -> Self {
        let seconds = clock::seconds(after.time - before.time);
        let used = |node: &NodeUsage| {
            let earlier = before.nodes.iter().find(|earlier| earlier.node == node.node)?;
            // A node that restarted has begun to count again.
            Some(node.cpu_seconds? - earlier.cpu_seconds?).filter(|&used| used >= 0.0)
        };
        let node_cpu_seconds: Option<f64> = after.nodes.iter().map(used).sum();
        Self {
            seconds,
            rows: writes.rows,
            rows_per_second: writes.rows as f64 / seconds,
            statements: writes.statements,
            refused_attempts: writes.refused,
            unknown_attempts: writes.unknown,
            node_cpu_seconds: node_cpu_seconds.filter(|&used| used > 0.0),
            driver_cpu_seconds: (after.driver_cpu - before.driver_cpu).as_secs_f64(),
        }
    }
}

fn commonest<'a>(reasons: impl Iterator<Item = &'a str>) -> Vec<(String, usize)> {
    let mut counts = BTreeMap::<&str, usize>::new();
    reasons.for_each(|reason| *counts.entry(reason).or_default() += 1);
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    counts.into_iter().take(EXAMPLES).map(|(reason, count)| (reason.to_owned(), count)).collect()
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::BenchOptions;
    use crate::clock::MILLISECOND;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        options: BenchOptions,
    }

    /// A minute of panels, one every 50 ms, each with the wait that `wait` gives its number.
    fn run(wait: impl Fn(i64) -> Micros, verdict: Verdict) -> Run {
        let usage = |seconds: u32| {
            let node = NodeUsage {
                node: "1".to_owned(),
                state: "up".to_owned(),
                cpu_seconds: Some(100.0 + f64::from(seconds) * 2.0),
                memory_bytes: None,
                peak_memory_bytes: None,
            };
            Usage {
                time: i64::from(seconds) * SECOND,
                driver_cpu: Duration::ZERO,
                nodes: vec![node],
            }
        };
        let refresh = |n| {
            let panel =
                Panel { class: Class::Latest, lag: 0, wait: wait(n), miss: None, exchange: None };
            Refresh { due: n * 50 * MILLISECOND, panels: vec![panel] }
        };
        Run {
            setup: Setup::new(&Command::parse_from(["bench"]).options).unwrap(),
            phases: Phases { warm_up: 0, measure: 0, end: 60 * SECOND },
            unfilled: BTreeSet::new(),
            history: Writes::default(),
            history_usage: [usage(0), usage(1)],
            live: Writes::default(),
            live_usage: [usage(0), usage(60)],
            refreshes: (0..1_200).map(refresh).collect(),
            layouts: BTreeMap::new(),
            table_rows: 0,
            findings: vec![Finding { class: Some(Class::Latest), verdict }],
        }
    }

    #[test]
    fn a_short_stall_shows_in_the_worst_window_though_not_in_the_headline() {
        let wait = |n| if (500..505).contains(&n) { SECOND } else { 7 * MILLISECOND };
        let report = Report::new(run(wait, Verdict::Right));
        assert_eq!((report.panel_p99_ms, report.panels.worst_window_p99_ms), (7.0, 1_000.0));
        assert_eq!(report.panels_per_cpu_second, Some(10.0));
        assert!(report.is_valid());
        assert!(report.to_string().ends_with("panel p99: 7.0 ms"));
    }

    #[test]
    fn one_wrong_answer_voids_the_run_and_takes_the_place_of_the_headline() {
        let report = Report::new(run(|_| MILLISECOND, Verdict::Wrong("a bit is off".to_owned())));
        assert!(!report.is_valid());
        assert!(report.to_string().contains("a bit is off"));
        assert!(!report.to_string().contains("panel p99"));
    }

    #[test]
    fn an_undecided_answer_does_not_count_as_checked() {
        let report = Report::new(run(|_| MILLISECOND, Verdict::Undecided));
        assert_eq!((report.panels.checked, report.panels.partly_checked), (0, 1));
    }
}
