//! The end of the report: the whole run on one screen. Its last line is the headline, or says that
//! there is none.

use humantime::format_duration;
use indicatif::{HumanBytes, HumanCount};

use super::figures::{Bar, Figure};
use super::stage::Queries;
use super::{Report, StageReport, TrialReport};
use crate::monitor::Sample;
use crate::options::Clocks;
use crate::scenario::Role;

/// A summary that would be longer leaves out the stages that are only there to compare with,
/// then all of them, and then the figures that have no bar.
const MOST_CHARACTERS: usize = 1_900;

const HEADS: &str =
    "waits in ms  panels/s    p50     p99 worst10s missed study95 write99  lag99 cores driver";

impl Report {
    pub(super) fn summary(&self) -> String {
        let with = |roles: &[Role], only_bars| {
            let trials = self.trials.iter().flat_map(|trial| trial.summary(roles, only_bars));
            let heads = (!roles.is_empty()).then(|| HEADS.to_owned());
            let lines = [self.describe_setup()].into_iter().chain(heads).chain(trials);
            lines.chain(self.costs()).chain(self.verdict()).collect::<Vec<_>>().join("\n")
        };
        let summaries = [&[Role::Measured, Role::Headline][..], &[Role::Headline], &[]]
            .map(|roles| with(roles, false));
        summaries
            .into_iter()
            .find(|text| text.len() <= MOST_CHARACTERS)
            .unwrap_or_else(|| with(&[], true))
    }

    fn describe_setup(&self) -> String {
        let setup = &self.setup;
        let mut text = format!(
            "{}, seed {}: {} turbines, {} of history, {} studies/s, stages of {}",
            format!("{:?}", setup.profile).to_lowercase(),
            setup.seed,
            setup.turbines,
            format_duration(setup.history),
            setup.analyst_rate,
            format_duration(setup.duration),
        );
        if let Some(pools) = setup.pools {
            let panels = format!("{:?}", setup.panels).to_lowercase();
            text += &format!(", {panels} panels in {pools} x 100 connections");
        }
        if setup.clocks == Clocks::Uneven {
            text += ", uneven clocks";
        }
        if let [only] = setup.layouts[..] {
            text += &format!(", only {}", only.name());
        }
        setup.settings.iter().fold(text, |text, setting| format!("{text}, {setting}"))
    }

    fn costs(&self) -> [String; 3] {
        let StageReport { stage, live, classes, panels_per_cpu_second, .. } = &self.headline;
        let mut work = format!(
            "{stage}: {} rows/s, {} panels per CPU-second with ingest",
            HumanCount(live.rows_per_second as u64),
            number(*panels_per_cpu_second),
        );
        let unfilled = classes.iter().filter(|class| !class.window_filled).count();
        if unfilled > 0 {
            work += &format!("; history is too short for {unfilled} of {} classes", classes.len());
        }
        let peak = self.nodes.iter().filter_map(|node| node.peak_memory_bytes).max();
        let room = format!(
            "{:.2} bytes a row; fullest node's peak {}",
            self.bytes_per_row,
            HumanBytes(peak.unwrap_or(0))
        );
        let by_third = |of: fn(&Sample) -> u64| {
            let thirds = self.samples.chunks(self.samples.len().div_ceil(3).max(1));
            let mean = |third: &[Sample]| {
                let sum: u64 = third.iter().map(of).sum();
                number(Some((sum as f64 / third.len() as f64).round()))
            };
            thirds.map(mean).collect::<Vec<_>>().join(" ")
        };
        let debts = format!(
            "by thirds of the run: merge backlog {}; segments {}; MiB {}",
            by_third(|sample| sample.merge_backlog),
            by_third(|sample| sample.segments),
            by_third(|sample| sample.memory_bytes >> 20),
        );
        [work, room, debts]
    }

    fn verdict(&self) -> [String; 2] {
        let stages = || self.trials.iter().flat_map(|trial| &trial.stages);
        let checked = |of: fn(&StageReport) -> &Queries| {
            let sum = |count: fn(&Queries) -> usize| stages().map(of).map(count).sum::<usize>();
            (sum(|queries| queries.checked), sum(Queries::answered))
        };
        let (panels, studies) = (checked(|stage| &stage.panels), checked(|stage| &stage.studies));
        let partly: usize = stages().map(|stage| stage.panels.partly_checked).sum();
        let scanned = match stages().map(|stage| stage.panels.compared_with_scan).sum::<usize>() {
            0 => String::new(),
            count => format!("; {count} beside a scan"),
        };
        let rows = match self.setup.duty {
            None => format!(", all {} rows", HumanCount(self.table_rows)),
            Some(_) => String::new(),
        };
        let checked = format!(
            "checked {} of {} panels ({partly} more in part{scanned}), {} of {} studies{rows}: {} wrong",
            panels.0, panels.1, studies.0, studies.1, self.wrong_answers,
        );
        let headline = match self.valid {
            true => format!("panel p99: {:.1} ms", self.panel_p99_ms),
            false => "VOID: a wrong answer voids the run".to_owned(),
        };
        [checked, headline]
    }
}

impl TrialReport {
    fn summary(&self, roles: &[Role], only_bars: bool) -> Vec<String> {
        let stages = self.stages.iter().filter(|stage| roles.contains(&stage.role));
        let mut lines: Vec<String> = stages.map(StageReport::summary).collect();
        let shown = self.figures.iter().filter(|figure| !only_bars || figure.bar.is_some());
        let figures: Vec<String> = shown.map(Figure::summary).collect();
        if !figures.is_empty() || self.versus.is_some() {
            lines.push(format!("> {}: {}", self.name(), figures.join("; ")));
        }
        lines
    }
}

impl StageReport {
    fn summary(&self) -> String {
        let Self { stage, panel_rate, panels, live, .. } = self;
        format!(
            "{stage:<11}{} {panel_rate:>8.0} {:>6.1} {:>7.1} {:>8.1} {:>6} {:>7.0} {:>7.1} {:>6.1} {:>5.1} {:>6.2}",
            if self.holds_targets { ' ' } else { '!' },
            panels.waits.p50_ms,
            panels.waits.p99_ms,
            panels.worst_window_p99_ms,
            panels.misses,
            self.studies.waits.p95_ms,
            self.writes.p99_ms,
            self.driver_lag.p99_ms,
            live.cores().unwrap_or(f64::NAN),
            live.driver_cpu_seconds / live.seconds,
        )
    }
}

impl Figure {
    fn summary(&self) -> String {
        let bar = match self.bar.filter(|_| self.misses_its_bar()) {
            Some(Bar::AtMost(most)) => format!(" (MISSES <={most})"),
            Some(Bar::AtLeast(least)) => format!(" (MISSES >={least})"),
            None => String::new(),
        };
        format!("{} {}{bar}", self.name, number(self.value))
    }
}

fn number(value: Option<f64>) -> String {
    match value {
        None => "-".to_owned(),
        Some(value) if value >= 100.0 || value.fract() == 0.0 => {
            HumanCount(value as u64).to_string()
        }
        Some(value) => format!("{value:.2}"),
    }
}
