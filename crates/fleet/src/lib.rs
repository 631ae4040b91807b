//! Generated turbines, a load driver and an answer checker: a client only.
#![allow(clippy::todo, unused_variables)]

mod options;

use std::time::Duration;

pub use options::{BenchOptions, Ingest, Profile, Scenario};

/// Runs the benchmark. Progress goes to standard error; the caller prints the report.
pub async fn bench(options: BenchOptions) -> anyhow::Result<Report> {
    todo!()
}

/// What a run measured. `Display` gives the text form, and `Serialize` the JSON.
#[derive(Debug, serde::Serialize)]
pub struct Report {}

impl Report {
    /// False if any answer was wrong, which voids the run.
    pub fn is_valid(&self) -> bool {
        todo!()
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}

/// The size of the demo's fleet.
#[derive(Clone, Debug, clap::Args)]
pub struct DemoOptions {
    /// Turbines in the fleet
    #[arg(long, default_value_t = 200)]
    pub turbines: usize,
    /// How much of the past to load first
    #[arg(long, value_parser = humantime::parse_duration, default_value = "30m")]
    pub history: Duration,
}

/// A query that shows what one layout is for.
#[derive(Clone, Debug)]
pub struct Example {
    /// What it asks, in a few words.
    pub title: String,
    /// The layout that should serve it.
    pub layout: &'static str,
    /// The query.
    pub sql: String,
}

/// A small fleet that writes to the table `readings`.
pub struct Demo {}

impl Demo {
    /// Connects to any node, and creates `readings` unless it is there.
    pub async fn connect(url: &str, options: &DemoOptions) -> anyhow::Result<Self> {
        todo!()
    }

    /// Loads whatever the table lacks of the history, up to the present, with a progress bar on
    /// standard error. Returns the number of rows sent.
    pub async fn load_history(&mut self) -> anyhow::Result<u64> {
        todo!()
    }

    /// Writes every site's batch each second, until this future is dropped. It outlasts lost nodes,
    /// and ends only on an error that sending again cannot cure.
    pub async fn keep_writing(&self) -> anyhow::Result<std::convert::Infallible> {
        todo!()
    }

    /// The rows that the fleet writes each second.
    pub fn rows_per_second(&self) -> u64 {
        todo!()
    }

    /// Three queries, one for each layout.
    pub fn examples(&self) -> [Example; 3] {
        todo!()
    }
}
