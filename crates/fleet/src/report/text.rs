//! The report, for a person. Its last line is the headline, or says that there is none.

use std::fmt::{Display, Formatter, Result};

use humantime::format_duration;
use indicatif::{HumanBytes, HumanCount};

use super::{Panels, Phase, Report, Waits};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        self.write_setup(f)?;
        self.write_panels(f)?;
        self.write_costs(f)?;
        self.write_verdict(f)
    }
}

impl Report {
    fn write_setup(&self, f: &mut Formatter<'_>) -> Result {
        let setup = &self.setup;
        let names = format!("{:?}, {:?}, {:?}", setup.profile, setup.scenario, setup.ingest);
        writeln!(f, "{}, seed {}", names.to_lowercase(), setup.seed)?;
        writeln!(
            f,
            "{} turbines on {} sites, {} shards, {} of history; {} panels/s for {}, after {}\n",
            setup.turbines,
            setup.sites,
            setup.shards,
            format_duration(setup.history),
            setup.panel_rate,
            format_duration(setup.duration),
            format_duration(setup.warmup),
        )
    }

    fn write_panels(&self, f: &mut Formatter<'_>) -> Result {
        let heads = ["count", "p50", "p99", "max", "worst 10s", "misses", "checked", "target"];
        writeln!(f, "{:<15}{}", "wait, in ms", heads.map(|head| format!("{head:>10}")).concat())?;
        for class in &self.classes {
            let name =
                format!("{}{}", class.class.name(), if class.window_filled { "" } else { "*" });
            let over = if class.panels.waits.p99_ms > class.target_ms { " over" } else { "" };
            writeln!(f, "{name:<15}{}{:>10}{over}", class.panels, class.target_ms)?;
        }
        writeln!(f, "{:<15}{}", "all panels", self.panels)?;
        writeln!(f, "{:<15}{}", "dashboards", self.dashboards)?;
        writeln!(f, "{:<15}{}", "writes", self.writes)?;
        writeln!(f, "{:<15}{}", "driver's lag", self.driver_lag)?;
        if self.classes.iter().any(|class| !class.window_filled) {
            writeln!(f, "* the history does not fill the window of some or all of these")?;
        }
        for (reason, count) in &self.misses {
            writeln!(f, "{count} missed, and count as time-outs: {reason}")?;
        }
        writeln!(f)
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "history   {}", self.history)?;
        writeln!(f, "measured  {}", self.live)?;
        if let Some(rate) = self.panels_per_cpu_second {
            writeln!(f, "          {rate:.1} panels per CPU-second of the nodes, ingest included")?;
        }
        let peaks = self.nodes.iter().map(|node| match node.peak_memory_bytes {
            Some(bytes) => HumanBytes(bytes).to_string(),
            None => node.state.clone(),
        });
        writeln!(f, "memory    peak of each node: {}", peaks.collect::<Vec<_>>().join(", "))?;
        write!(f, "disk      {:.2} bytes a row", self.bytes_per_row)?;
        for (layout, size) in &self.layouts {
            write!(f, ", {layout} {:.2}", size.bytes_per_row)?;
        }
        writeln!(f)
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(
            f,
            "checked   {} answers, {} more in part, and the table's {} rows: {} wrong\n",
            HumanCount(self.panels.checked as u64),
            self.panels.partly_checked,
            HumanCount(self.table_rows),
            self.wrong_answers,
        )?;
        if self.valid {
            return write!(f, "panel p99: {:.1} ms", self.panel_p99_ms);
        }
        for example in &self.wrong_examples {
            writeln!(f, "wrong: {example}\n")?;
        }
        write!(f, "VOID: a wrong answer voids the run")
    }
}

impl Display for Waits {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(
            f,
            "{:>10}{:>10.1}{:>10.1}{:>10.1}",
            self.count, self.p50_ms, self.p99_ms, self.max_ms
        )
    }
}

impl Display for Panels {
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
        write!(f, "          CPU-seconds: nodes {nodes}, driver {:.1}", self.driver_cpu_seconds)
    }
}
