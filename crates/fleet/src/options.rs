//! What `trefoil bench` can be told, and the sizes that its profiles stand for.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde::{Serialize, Serializer};

use crate::capacity::HIGHEST;
use crate::duties::{Duty, Part};
use crate::scenario::{ANALYST_RATE, Scenario};
use crate::traffic::Layout;

/// That of 500 dashboards.
const PANEL_RATE_PER_POOL: f64 = 300.0;

/// The options of `trefoil bench`. A profile sets every size; the other flags override it.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchOptions {
    /// Any node of the cluster; the others are found through it
    #[arg(
        long,
        env = "TREFOIL_URL",
        hide_env_values = true,
        default_value = "postgres://trefoil@127.0.0.1:5432/trefoil"
    )]
    pub url: String,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Write the report to this file as JSON, whatever is printed
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// The size of the fleet, its history and its traffic
    #[arg(long, value_enum, default_value_t = Profile::Shard)]
    pub profile: Profile,
    /// What happens during the run: one scenario, or several in a row on the same table
    #[arg(long, value_enum, value_delimiter = ',', default_value = "steady")]
    pub scenario: Vec<Scenario>,
    /// What the dashboards ask
    #[arg(long, value_enum, default_value_t = Panels::Fixed)]
    pub panels: Panels,
    /// How turbines time their readings [default: uneven for varied panels, otherwise even]
    #[arg(long, value_enum)]
    pub clocks: Option<Clocks>,
    /// Decides the fleet, its readings and the panels [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How long to measure each stage
    #[arg(long, value_parser = humantime::parse_duration, default_value = "2m")]
    pub duration: Duration,
    /// How long to run the same load, unmeasured, first
    #[arg(long, value_parser = humantime::parse_duration, default_value = "20s")]
    pub warmup: Duration,
    /// How much of the past to load first [default: the profile's]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub history: Option<Duration>,
    /// Turbines in the fleet [default: the profile's]
    #[arg(long)]
    pub turbines: Option<usize>,
    /// Sites that they stand on [default: the profile's]
    #[arg(long)]
    pub sites: Option<usize>,
    /// Shards of the table [default: the profile's]
    #[arg(long)]
    pub shards: Option<usize>,
    /// Panels a second [default: the profile's]
    #[arg(long)]
    pub panel_rate: Option<f64>,
    /// Analysts' queries a second [default: the profile's]
    #[arg(long)]
    pub analyst_rate: Option<f64>,
    /// The cluster's capacity in panels a second, if an earlier run has found it
    #[arg(long)]
    pub capacity: Option<f64>,
    /// How long a search for the capacity measures each rate, after as long a warm-up
    #[arg(long, value_parser = humantime::parse_duration, default_value = "10s")]
    pub step: Duration,
    /// The layout that 80% of the panels favour in `skew`
    #[arg(long, value_enum, default_value_t = Layout::BySensor)]
    pub favour: Layout,
    /// Give the table three copies of this layout, instead of one of each
    #[arg(long, value_enum)]
    pub only_layout: Option<Layout>,
    /// A setting for every panel and study, such as trefoil.shortcuts=off
    #[arg(long, value_name = "NAME=VALUE")]
    pub set: Vec<String>,
    /// Play each scenario once more with this setting, such as trefoil.routing=round_robin
    #[arg(long, value_name = "NAME=VALUE")]
    pub versus: Vec<String>,
    /// A command that causes faults, given `lose`, `lag` or `slow` and a node: see scripts/fault.sh
    #[arg(long, value_name = "COMMAND")]
    pub fault_command: Option<String>,

    /// How many queries of each shape `cold` tries
    #[arg(long, default_value_t = 3)]
    pub draws: usize,
    /// Connections for panels. More panels than this wait in the driver, on the clock
    #[arg(long, default_value_t = 2_048)]
    pub connections: usize,
    /// Pools of 100 connections that varied panels share [default: one for each 300 panels a second]
    #[arg(long)]
    pub pools: Option<usize>,
    /// How rows are sent
    #[arg(long, value_enum, default_value_t = Ingest::Flight)]
    pub ingest: Ingest,
    /// A query that has waited this long is a miss
    #[arg(long, value_parser = humantime::parse_duration, default_value = "30s")]
    pub timeout: Duration,
    /// How long to spend checking answers after the run
    #[arg(long, value_parser = humantime::parse_duration, default_value = "1m")]
    pub check_time: Duration,
    /// Drop the table `readings` first, if there is one, and the tables that the panels join
    #[arg(long)]
    pub replace: bool,

    /// Be one of several drivers, which all have the same seed and sizes, and do only this
    #[arg(long, value_enum, requires = "seed")]
    pub duty: Option<Duty>,
    /// Which part of the sites or dashboards is this driver's, such as 2/8 [default: all]
    #[arg(long, requires = "duty")]
    pub part: Option<Part>,
    /// Play the scenarios no sooner than this, in UTC, such as 2027-01-15T07:00:00Z
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    pub start: Option<SystemTime>,
}

/// A named size of benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// 1,000 turbines, an hour of history, 300 panels a second
    Shard,
    /// 40,000 turbines, an hour of history, 1,200 panels and 5 analysts' queries a second
    Wide,
    /// 40 turbines, 90 days of history, 300 panels a second, some over a day, a week or 90 days
    Deep,
    /// 625 turbines in one shard, a day of history, 150 panels a second
    Day,
}

/// What the dashboards ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Panels {
    /// Nine kinds of panel, the same in every version
    Fixed,
    /// Panels drawn from a grammar, on pages that are also opened and zoomed
    Varied,
    /// The same, but a third have joins, `lag`, latest values, local days and the like; and more kinds of study
    Mixed,
    /// Varied panels, but half join a register of turbines, a log of events, forecasts or prices; and studies that do
    Joined,
}

/// How turbines time their readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Clocks {
    /// All of a site's readings of a second have one time
    Even,
    /// At two sites in five, each turbine has a millisecond of its own; a few sensors are dead
    Uneven,
}

/// How rows are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Ingest {
    /// Arrow batches through Flight SQL
    Flight,
    /// Binary COPY through the PostgreSQL protocol
    Copy,
}

/// The options that decide a run's load, with the profile's sizes filled in.
#[derive(Clone, Debug, Serialize)]
pub struct Setup {
    pub profile: Profile,
    pub scenarios: Vec<Scenario>,
    pub panels: Panels,
    pub clocks: Clocks,
    pub seed: u64,
    pub turbines: usize,
    pub sites: usize,
    pub shards: usize,
    pub layouts: Vec<Layout>,
    pub panel_rate: f64,
    pub analyst_rate: f64,
    pub capacity: Option<f64>,
    pub favour: Layout,
    pub settings: Vec<String>,
    pub versus: Vec<String>,
    #[serde(skip)]
    pub fault_command: Option<String>,
    pub draws: usize,
    pub connections: usize,
    /// None for fixed panels, which are limited only by `connections`.
    pub pools: Option<usize>,
    pub ingest: Ingest,
    pub duty: Option<Duty>,
    pub part: Part,
    #[serde(rename = "history_seconds", serialize_with = "as_seconds")]
    pub history: Duration,
    #[serde(rename = "warmup_seconds", serialize_with = "as_seconds")]
    pub warmup: Duration,
    #[serde(rename = "duration_seconds", serialize_with = "as_seconds")]
    pub duration: Duration,
    #[serde(rename = "step_seconds", serialize_with = "as_seconds")]
    pub step: Duration,
    #[serde(rename = "timeout_seconds", serialize_with = "as_seconds")]
    pub timeout: Duration,
    #[serde(skip)]
    pub check_time: Duration,
}

impl Setup {
    pub fn new(options: &BenchOptions) -> Result<Self> {
        let (turbines, sites, shards, panel_rate, analyst_rate, hours) = match options.profile {
            Profile::Shard => (1_000, 72, 12, 300.0, 0.0, 1),
            Profile::Wide => (40_000, 400, 64, 1_200.0, ANALYST_RATE, 1),
            Profile::Deep => (40, 24, 4, 300.0, 0.0, 90 * 24),
            Profile::Day => (625, 6, 1, 150.0, 0.0, 24),
        };
        let turbines = options.turbines.unwrap_or(turbines);
        let panel_rate = options.panel_rate.unwrap_or(panel_rate);
        let is_varied = options.panels != Panels::Fixed;
        ensure!(
            is_varied || options.pools.is_none(),
            "--pools is for --panels varied, mixed or joined"
        );
        let pools = ((panel_rate / PANEL_RATE_PER_POOL).ceil() as usize).max(1);
        let setup = Self {
            panels: options.panels,
            clocks: options.clocks.unwrap_or(if is_varied { Clocks::Uneven } else { Clocks::Even }),
            pools: is_varied.then(|| options.pools.unwrap_or(pools)),
            check_time: options.check_time,
            profile: options.profile,
            scenarios: options.scenario.clone(),
            // Short enough to type, and for any reader of JSON to hold.
            seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            turbines,
            sites: options.sites.unwrap_or(sites.min(turbines)),
            shards: options.shards.unwrap_or(shards),
            panel_rate,
            analyst_rate: match options.duty {
                Some(Duty::Watch) => 0.0,
                _ => options.analyst_rate.unwrap_or(analyst_rate),
            },
            duty: options.duty,
            part: options.part.unwrap_or(Part::WHOLE),
            layouts: options.only_layout.map_or(Layout::ALL.to_vec(), |layout| vec![layout]),
            capacity: options.capacity,
            favour: options.favour,
            settings: options.set.clone(),
            versus: options.versus.clone(),
            draws: options.draws,
            fault_command: options.fault_command.clone(),
            connections: options.connections,
            step: options.step,
            timeout: options.timeout,
            ingest: options.ingest,
            history: options.history.unwrap_or(Duration::from_secs(hours * 3_600)),
            warmup: options.warmup,
            duration: options.duration,
        };
        setup.check()?;
        Ok(setup)
    }

    fn check(&self) -> Result<()> {
        let is_a_rate = |rate| (0.0..=HIGHEST).contains(&rate);
        ensure!(is_a_rate(self.panel_rate), "--panel-rate is from 0 to {HIGHEST}");
        ensure!(self.capacity.is_none_or(is_a_rate), "--capacity is from 0 to {HIGHEST}");
        ensure!((0.0..=1e3).contains(&self.analyst_rate), "--analyst-rate is from 0 to 1000");
        ensure!(self.connections > 0, "--connections is at least 1");
        ensure!(
            self.pools.is_none_or(|pools| (1..=10_000).contains(&pools)),
            "--pools is from 1 to 10000"
        );
        ensure!(
            self.duty.is_none() || self.panels != Panels::Joined,
            "--panels joined needs a single driver"
        );
        ensure!(
            self.duty != Some(Duty::Watch) || self.scenarios == [Scenario::Steady],
            "--duty watch plays only the scenario steady"
        );
        let has_pages =
            |it: &&Scenario| matches!(it, Scenario::Opening | Scenario::Shift | Scenario::Hot);
        if let Some(name) = self.scenarios.iter().find(has_pages).map(|it| it.name()) {
            ensure!(
                self.panels != Panels::Fixed,
                "{name} is played only with --panels varied, mixed or joined"
            );
        }
        ensure!(self.duration.min(self.step).as_secs() > 0, "--duration and --step are 1s or more");
        if let Some(scenario) = self.scenarios.iter().find(|scenario| scenario.needs_faults()) {
            ensure!(self.fault_command.is_some(), "{} needs --fault-command", scenario.name());
        }
        if let Some(loss) =
            self.scenarios.iter().position(|it| matches!(it, Scenario::Loss | Scenario::Zone))
        {
            ensure!(
                loss + 1 == self.scenarios.len() && self.versus.is_empty(),
                "a node is lost for good, so loss or zone comes last, and only once: without --versus"
            );
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn parse(arguments: &[&str]) -> Result<Self> {
        use clap::{Args, Command, FromArgMatches};
        let command = BenchOptions::augment_args(Command::new("bench").no_binary_name(true));
        Self::new(&BenchOptions::from_arg_matches(&command.try_get_matches_from(arguments)?)?)
    }
}

fn as_seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_could_not_finish_is_refused_before_it_starts() {
        let faults = "--fault-command=true";
        assert!(Setup::parse(&["--scenario=capacity,loss", faults]).is_ok());
        for arguments in [
            &["--scenario=lag"][..],
            &["--scenario=loss,steady", faults],
            &["--scenario=loss", faults, "--versus=trefoil.shortcuts=off"],
            &["--panel-rate=NaN"],
            &["--step=0s"],
            &["--duty=load"],
            &["--duty=watch", "--seed=1", "--scenario=burst"],
            &["--duty=lead", "--seed=1", "--panels=joined"],
            &["--scenario=opening"],
            &["--panels=varied", "--pools=0"],
        ] {
            assert!(Setup::parse(arguments).is_err(), "{arguments:?}");
        }
    }
}
