//! What `trefoil bench` can be told, and the sizes that its profiles stand for.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Serialize, Serializer};

/// The options of `trefoil bench`. A profile sets every size; the other flags override it.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchOptions {
    /// Any node of the cluster; the others are found through it
    #[arg(long, env = "TREFOIL_URL", default_value = "postgres://trefoil@127.0.0.1:5432/trefoil")]
    pub url: String,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// The size of the fleet, its history and its traffic
    #[arg(long, value_enum, default_value_t = Profile::Shard)]
    pub profile: Profile,
    /// What happens during the run
    #[arg(long, value_enum, default_value_t = Scenario::Steady)]
    pub scenario: Scenario,
    /// Decides the fleet, its readings and the panels [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How long to measure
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
    /// How rows are sent
    #[arg(long, value_enum, default_value_t = Ingest::Flight)]
    pub ingest: Ingest,
    /// A panel that has waited this long is a miss
    #[arg(long, value_parser = humantime::parse_duration, default_value = "30s")]
    pub timeout: Duration,
    /// How long to spend checking answers after the run
    #[arg(long, value_parser = humantime::parse_duration, default_value = "1m")]
    pub check_time: Duration,
    /// Drop the table `readings` first, if there is one
    #[arg(long)]
    pub replace: bool,
}

/// A named size of benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// 1,000 turbines, an hour of history, 300 panels a second
    Shard,
    /// 40,000 turbines, an hour of history, 1,200 panels a second
    Wide,
    /// 40 turbines, 90 days of history, 300 panels a second
    Deep,
}

/// What happens during a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Scenario {
    /// The fleet writes and the dashboards refresh, at even rates
    Steady,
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
    pub scenario: Scenario,
    pub seed: u64,
    pub turbines: usize,
    pub sites: usize,
    pub shards: usize,
    pub panel_rate: f64,
    pub ingest: Ingest,
    #[serde(rename = "history_seconds", serialize_with = "as_seconds")]
    pub history: Duration,
    #[serde(rename = "warmup_seconds", serialize_with = "as_seconds")]
    pub warmup: Duration,
    #[serde(rename = "duration_seconds", serialize_with = "as_seconds")]
    pub duration: Duration,
}

impl Setup {
    pub fn new(options: &BenchOptions) -> Result<Self> {
        let (turbines, sites, shards, panel_rate, hours) = match options.profile {
            Profile::Shard => (1_000, 72, 12, 300.0, 1),
            Profile::Wide => (40_000, 400, 64, 1_200.0, 1),
            Profile::Deep => (40, 24, 4, 300.0, 90 * 24),
        };
        let turbines = options.turbines.unwrap_or(turbines);
        let setup = Self {
            profile: options.profile,
            scenario: options.scenario,
            // Short enough to type, and for any reader of JSON to hold.
            seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            turbines,
            sites: options.sites.unwrap_or(sites.min(turbines)),
            shards: options.shards.unwrap_or(shards),
            panel_rate: options.panel_rate.unwrap_or(panel_rate),
            ingest: options.ingest,
            history: options.history.unwrap_or(Duration::from_secs(hours * 3_600)),
            warmup: options.warmup,
            duration: options.duration,
        };
        ensure!((0.0..=1e5).contains(&setup.panel_rate), "--panel-rate is from 0 to 100,000");
        ensure!(setup.duration >= Duration::from_secs(1), "--duration is at least a second");
        Ok(setup)
    }
}

fn as_seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}
