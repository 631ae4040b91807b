//! What `trefoil bench` can be told, and the sizes that its profiles stand for.

use std::time::Duration;

use serde::Serialize;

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
