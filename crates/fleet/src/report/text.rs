//! The report, for a person: the details of each stage, and then a summary.

use std::fmt::{Display, Formatter, Result};

use indicatif::HumanCount;

use super::stage::{ClassReport, Queries, WRITE_TARGET};
use super::waits::{Waits, milliseconds};
use super::{ChoiceReport, Phase, Report, StageReport, TrialReport};
use crate::scenario::Role;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "history: {}\n", self.history)?;
        self.trials.iter().try_for_each(|trial| trial.fmt(f))?;
        self.cold.iter().try_for_each(|cold| cold.fmt(f))?;
        for example in &self.wrong_examples {
            writeln!(f, "wrong: {example}\n")?;
        }
        f.write_str(&self.summary())
    }
}

impl Display for TrialReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        for stage in &self.stages {
            write!(f, "== {}: {}, {:.0} panels/s", self.name(), stage.stage, stage.panel_rate)?;
            match stage.role {
                Role::Probe => writeln!(
                    f,
                    ": p99 {:.1} ms, writes {:.1}, driver's lag {:.1}; {}",
                    stage.panels.waits.p99_ms,
                    stage.writes.p99_ms,
                    stage.driver_lag.p99_ms,
                    if stage.holds_targets { "holds" } else { "does not hold" },
                )?,
                _ => writeln!(f, "\n{stage}")?,
            }
        }
        for class in &self.choices {
            let ChoiceReport { class: name, near_cheapest: near, queries: all, .. } = class;
            write!(f, "{:<12}{name:<15}{near:>4} of {all:<4} near the cheapest", class.way.name())?;
            write!(f, "; ms: chosen {:.1}, cheapest {:.1}", class.chosen, class.cheapest)?;
            class.forced.iter().try_for_each(|(layout, ms)| write!(f, ", {layout} {ms:.1}"))?;
            writeln!(f)?;
        }
        writeln!(f)
    }
}

impl Display for StageReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let heads =
            ["count", "p50", "p95", "p99", "max", "worst 10s", "misses", "checked", "target"];
        writeln!(f, "{:<15}{}", "wait, in ms", heads.map(|head| format!("{head:>10}")).concat())?;
        if self.panels.waits.count > 0 {
            self.classes.iter().try_for_each(|class| row(f, class, class.queries.waits.p99_ms))?;
            writeln!(f, "{:<15}{}", "all panels", self.panels)?;
            writeln!(f, "{:<15}{}", "dashboards", self.dashboards)?;
            writeln!(f, "{:<15}{}", "driver's lag", self.driver_lag)?;
            writeln!(f, "{:<15}{}", "for connection", self.connection_waits)?;
        }
        if self.studies.waits.count > 0 {
            self.kinds.iter().try_for_each(|kind| row(f, kind, kind.queries.waits.p95_ms))?;
            writeln!(f, "{:<15}{}", "all studies", self.studies)?;
        }
        writeln!(f, "{:<15}{}{:>40}", "writes", self.writes, milliseconds(WRITE_TARGET))?;
        writeln!(f, "{:<15}{}", "driver's part", self.driver_lag_of_writes)?;
        if self.classes.iter().any(|class| !class.window_filled) {
            writeln!(f, "* the history does not fill the window of some or all of these")?;
        }
        for (reason, count) in &self.misses {
            writeln!(f, "{count} missed, and count as time-outs: {reason}")?;
        }
        let p99s = self.windows.iter().map(|window| format!(" {:.0}", window.panels.p99_ms));
        writeln!(f, "panel p99 of each 10 s:{}", p99s.collect::<String>())?;
        writeln!(f, "{}", self.live)
    }
}

/// `judged_by` is the percentile that the target is for.
fn row(f: &mut Formatter<'_>, class: &ClassReport, judged_by: f64) -> Result {
    let name = format!("{}{}", class.class, if class.window_filled { "" } else { "*" });
    let over = if judged_by > class.target_ms { " over" } else { "" };
    writeln!(f, "{name:<15}{}{:>10}{over}", class.queries, class.target_ms)
}

impl Display for Waits {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(f, "{:>10}", self.count)?;
        let waits = [self.p50_ms, self.p95_ms, self.p99_ms, self.max_ms];
        waits.iter().try_for_each(|wait| write!(f, "{wait:>10.1}"))
    }
}

impl Display for Queries {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        // Rounded down, so that 100% means all.
        let checked = (self.share_checked * 1_000.0).floor() / 10.0;
        let Self { waits, worst_window_p99_ms, misses, .. } = self;
        write!(f, "{waits}{worst_window_p99_ms:>10.1}{misses:>10}{checked:>9.1}%")
    }
}

impl Display for Phase {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(
            f,
            "{} rows in {:.1} s: {} rows/s; {} writes, resent after {} refusals and {} unknown outcomes",
            HumanCount(self.rows),
            self.seconds,
            HumanCount(self.rows_per_second as u64),
            HumanCount(self.statements),
            self.refused_attempts,
            self.unknown_attempts,
        )?;
        let nodes = self.node_cpu_seconds.map_or("unknown".to_owned(), |cpu| format!("{cpu:.1}"));
        let each = Vec::from_iter(self.cpu_seconds_by_node.iter().map(|cpu| format!("{cpu:.0}")));
        write!(
            f,
            "CPU-seconds: nodes {nodes} ({}), driver {:.1}",
            each.join(" "),
            self.driver_cpu_seconds
        )
    }
}
