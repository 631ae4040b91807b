//! The `cold` scenario: what a query that nobody has asked before costs on each layout.
//!
//! Nearly all of a large table is on disk and in no cache, so a layout is worth what it saves in
//! reads. Each query is drawn anew and forced to each layout in turn, after the nodes have been
//! restarted and their files dropped from the page cache. Its reads are counted from outside the
//! server, by `--fault-command`, so that every version is measured alike and none is taken at its
//! word. All the answers to one query must be the same, bit for bit.

mod reads;
mod shapes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

pub use self::reads::Reads;
pub use self::shapes::SHAPES;
use crate::chance::Chance;
use crate::client::{Cluster, Pool, Reply};
use crate::clock::Micros;
use crate::data::Fleet;
use crate::load::fault_command;
use crate::options::Setup;

/// The value of `trefoil.layout` that leaves the choice to the router.
pub const AUTO: &str = "auto";

/// One query, on one layout.
#[derive(Clone, Debug, Serialize)]
pub struct Attempt {
    pub layout: &'static str,
    pub shortcuts: bool,
    pub cold: Reads,
    /// With its files in memory, but not its answer.
    pub warm_cpu_ms: Option<f64>,
}

/// One query, on every layout.
#[derive(Clone, Debug, Serialize)]
pub struct Draw {
    pub shape: &'static str,
    pub sql: String,
    /// False if the history is shorter than the shape's window.
    pub window_filled: bool,
    pub attempts: Vec<Attempt>,
    pub answers_agree: bool,
}

/// Nothing may be written meanwhile.
pub async fn measure(
    (fleet, cluster): (&Fleet, &Arc<Cluster>),
    setup: &Setup,
    history: Range<Micros>,
) -> Result<Vec<Draw>> {
    let command = setup.fault_command.as_deref().context("no --fault-command")?;
    let nodes = Nodes { cluster, command, settings: &setup.settings };
    Pool::new(cluster.clone(), 1).ask("CHECKPOINT").await?;

    let layouts = Vec::from_iter(setup.layouts.iter().map(|layout| layout.name()));
    let mut dice = Chance::new(setup.seed).named("cold").dice();
    let mut draws = vec![];
    for shape in SHAPES.iter().cycle().take(setup.draws * SHAPES.len()) {
        eprintln!("cold: {}", shape.name);
        let sql = shape.draw(fleet, &history, &mut dice);
        let (attempts, answers) = nodes.try_everywhere(&sql, &layouts).await?;
        let (window_filled, answers_agree) = (shape.fits(&history), answers.len() == 1);
        draws.push(Draw { shape: shape.name, sql, window_filled, attempts, answers_agree });
    }
    Ok(draws)
}

struct Nodes<'a> {
    cluster: &'a Arc<Cluster>,
    command: &'a str,
    settings: &'a [String],
}

impl Nodes<'_> {
    /// Returns what the query cost in each way, and its distinct answers.
    async fn try_everywhere(
        &self,
        sql: &str,
        layouts: &[&'static str],
    ) -> Result<(Vec<Attempt>, BTreeSet<u64>)> {
        let (mut attempts, mut answers) = (vec![], BTreeSet::new());
        // No two layouts share a file, so one restart makes them all cold.
        for (layouts, shortcuts) in [(&[AUTO][..], true), (layouts, true), (layouts, false)] {
            let restart = fault_command(self.command, "restart-cold", "all").status().await?;
            ensure!(restart.success(), "restarting the nodes failed with {restart}");
            for &layout in layouts {
                let (reply, reads) = self.observe("reads", sql, layout, shortcuts).await?;
                answers.insert(reply.digest());
                let cold = Reads::parse(&reads)?;
                attempts.push(Attempt { layout, shortcuts, cold, warm_cpu_ms: None });
            }
        }
        // The last round has read the rows, and has cached no answer.
        for attempt in attempts.iter_mut().rev().filter(|attempt| attempt.layout != AUTO) {
            let (reply, cpu) = self.observe("cpu", sql, attempt.layout, attempt.shortcuts).await?;
            answers.insert(reply.digest());
            attempt.warm_cpu_ms = Some(cpu.trim().parse::<f64>().context("CPU time")? / 1e6);
        }
        Ok((attempts, answers))
    }

    /// Runs a query while the command counts something, and returns what the command then prints.
    async fn observe(
        &self,
        what: &str,
        sql: &str,
        layout: &str,
        shortcuts: bool,
    ) -> Result<(Reply, String)> {
        let shortcuts = if shortcuts { "on" } else { "off" };
        let own = [format!("trefoil.layout={layout}"), format!("trefoil.shortcuts={shortcuts}")];
        let settings = [self.settings, &own].concat();
        let pool = Pool::new(self.cluster.clone(), 1).with_settings(&settings);
        // Connecting, and starting the process that plans, are no part of the query.
        pool.ask("SELECT count(*) FROM system.nodes").await?;

        let mut counter = fault_command(self.command, what, "all");
        let mut counter = counter.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(counter.stdout.take().expect("it is piped"));
        output.read_line(&mut String::new()).await?;
        let reply = pool.ask(sql).await;
        drop(counter.stdin.take());
        let mut counted = String::new();
        output.read_to_string(&mut counted).await?;
        let status = counter.wait().await?;
        ensure!(status.success(), "`{} {what} all` failed with {status}", self.command);
        Ok((reply?, counted))
    }
}
