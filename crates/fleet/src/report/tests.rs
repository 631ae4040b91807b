//! Reports of made-up runs.

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;

use super::*;
use crate::check::{Exchange, Span, Verdict};
use crate::clock::{MILLISECOND, SECOND};
use crate::conductor::Played;
use crate::load::{Ending, Evidence, Outcomes, Timed};
use crate::monitor::Usage;
use crate::scenario::Stage;
use crate::traffic::{Class, Query};

const PANEL: Subject = Subject::Panel(Class::Latest);

/// The nodes keep two cores busy.
fn usage(time: Micros) -> Usage {
    let node = NodeUsage {
        node: "1".to_owned(),
        state: "up".to_owned(),
        cpu_seconds: Some((100 + time / SECOND * 2) as f64),
        memory_bytes: None,
        peak_memory_bytes: None,
    };
    Usage { time, driver_cpu: Duration::ZERO, nodes: vec![node] }
}

/// Stages of a minute, with a panel every 50 ms. `fate` gives each its wait from when it is due, or
/// has it refused at once.
fn run(scenarios: &[Scenario], fate: impl Fn(Micros) -> Option<Micros>) -> Run {
    let setup = Setup::parse(&["--duration=1m"]).unwrap();
    let mut end = 0;
    let mut play = |stage: Stage| {
        let (start, outcomes) = (end, Arc::new(Outcomes::new(30 * SECOND)));
        end += stage.length;
        for due in (start..end).step_by(50 * MILLISECOND as usize) {
            let ending = if fate(due).is_some() { Ending::Answered } else { Ending::Refused };
            let done = due + fate(due).unwrap_or(MILLISECOND);
            let (subject, begun, sent, rerouted) = (PANEL, due, due, false);
            outcomes.record(Timed { subject, due, begun, sent, done, ending, rerouted }, None);
        }
        let (usage, (unfilled, aftermath)) = ([start, end].map(usage), Default::default());
        Played { stage, start, end, outcomes, usage, unfilled, aftermath }
    };
    let trial = |&scenario: &Scenario| {
        let stages = scenario.acts(&setup, Some(10.0)).concat().into_iter();
        let stages = stages.filter(|stage| stage.role != Role::WarmUp).map(&mut play).collect();
        Trial { scenario, versus: None, stages, capacities: vec![], choices: vec![] }
    };
    Run {
        trials: scenarios.iter().map(trial).collect(),
        setup,
        sent: Sent { first_second: 0, until: 0 },
        history: Phase::new(&[], &[0, SECOND].map(usage)),
        cold: vec![],
        writes: vec![],
        samples: vec![],
        nodes: vec![],
        replicas: vec![],
        table_rows: 0,
        wrong: vec![],
    }
}

fn quick(_: Micros) -> Option<Micros> {
    Some(7 * MILLISECOND)
}

/// Its value, and whether that misses its bar.
fn figure(report: &Report, name: &str) -> (Option<f64>, bool) {
    let figure = report.trials[0].figures.iter().find(|figure| figure.name == name).unwrap();
    (figure.value, figure.misses_its_bar())
}

#[test]
fn a_short_stall_shows_in_the_worst_window_though_not_in_the_headline() {
    let stall = 25 * SECOND..25 * SECOND + 250 * MILLISECOND;
    let fate = |due| if stall.contains(&due) { Some(SECOND) } else { quick(due) };
    let report = Report::new(run(&[Scenario::Steady], fate));
    assert_eq!((report.panel_p99_ms, report.headline.panels.worst_window_p99_ms), (7.0, 1_000.0));
    assert_eq!(report.headline.panels_per_cpu_second, Some(10.0));
    assert!(report.is_valid() && report.headline.holds_targets);
    assert!(report.to_string().ends_with("panel p99: 7.0 ms"));
}

#[test]
fn a_refusal_counts_as_a_whole_time_out_and_not_as_goodput() {
    let fate = |due| quick(due).filter(|_| due % SECOND != 0);
    let stage = Report::new(run(&[Scenario::Steady], fate)).headline;
    assert_eq!((stage.panels.waits.p99_ms, stage.refusals.p99_ms), (30_000.0, 1.0));
    assert_eq!((stage.goodput, stage.holds_targets), (19.0, false));
}

#[test]
fn one_wrong_answer_voids_the_run_and_takes_the_place_of_the_headline() {
    let wrong = vec!["a bit is off".to_owned()];
    let report = Report::new(Run { wrong, ..run(&[Scenario::Steady], quick) });
    assert!(!report.is_valid());
    assert!(report.to_string().contains("a bit is off"));
    assert!(!report.summary().contains("panel p99"));
}

#[test]
fn an_undecided_answer_does_not_count_as_checked() {
    let run = run(&[Scenario::Steady], quick);
    let (outcomes, span) = (&run.trials[0].stages[0].outcomes, Span { sent: 0, done: 0 });
    let exchange = Exchange { query: Query::default(), due: 0, span, answer: Err(String::new()) };
    outcomes.keep(PANEL, Evidence::Panel(exchange));
    outcomes.kept.lock()[0].verdict.set(Verdict::Undecided).unwrap();
    let panels = Report::new(run).headline.panels;
    assert_eq!((panels.checked, panels.partly_checked), (0, 1));
}

#[test]
fn a_loss_is_charged_with_what_was_under_way_and_excused_only_its_first_two_seconds() {
    let fate = |due| match due / MILLISECOND {
        59_950 => Some(2_500 * MILLISECOND),
        60_000..62_000 => Some(SECOND),
        80_000..81_000 => Some(50 * MILLISECOND),
        _ => quick(due),
    };
    let report = Report::new(run(&[Scenario::Loss], fate));
    assert_eq!(figure(&report, "longest panel, ms"), (Some(2_500.0), true));
    assert_eq!(figure(&report, "over steady's"), (Some(2.0), false));
    assert_eq!(figure(&report, "ended, s"), (None, false));
}

#[test]
fn an_overload_has_recovered_after_its_last_bad_second() {
    let until = |end: i64| {
        let fate = |due| quick(due).filter(|_| !(60 * SECOND..end * SECOND).contains(&due));
        Report::new(run(&[Scenario::Overload], fate))
    };
    assert_eq!(figure(&until(123), "recovered after, s").0, Some(3.0));
    assert_eq!(figure(&until(123), "goodput over capacity"), (Some(0.0), true));
    assert_eq!(figure(&until(180), "recovered after, s").0, None);
}

#[test]
fn the_summary_of_every_scenario_together_fits_two_thousand_characters() {
    let summary = Report::new(run(Scenario::value_variants(), quick)).summary();
    assert!(summary.len() < 2_000, "{summary}");
}
