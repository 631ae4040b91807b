//! `trefoil recover`: the two decisions that only an operator can make, since both may lose writes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::style;
use serde_json::json;

use crate::client::{self, Client};
use crate::settings::Settings;

const RESTART_PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct Options {
    /// Nodes that are gone for good. Every partition that is waiting for them carries on from its
    /// most advanced survivor, and writes that only they held are lost. One that returns after all
    /// starts afresh, as soon as it reaches any survivor.
    #[arg(long, group = "what", value_name = "NODE", value_delimiter = ',')]
    lost: Vec<u32>,

    /// Partitions of which no disk has a whole replica, as a waiting recovery names them. They carry on
    /// with what there is, which is usually nothing.
    #[arg(long, group = "what", value_name = "PARTITION", value_delimiter = ',')]
    lost_partitions: Vec<u64>,

    /// The config file of a stopped node whose disk is known to be old, and is to be used all the
    /// same. For restoring a cluster from copies; writes that no copy holds are lost.
    #[arg(long, group = "what", value_name = "FILE", conflicts_with_all = ["lost", "lost_partitions"])]
    trust_disk: Option<PathBuf>,

    /// With --trust-disk, for every copy: these are only to rehearse a restore. They deal only with
    /// one another, and the cluster that they came from never gives way to them or waits for them.
    #[arg(long, requires = "trust_disk", conflicts_with_all = ["lost", "lost_partitions"])]
    rehearsal: bool,

    #[command(flatten)]
    client: client::Options,
}

/// Nodes restart to enter a new epoch, and whoever runs the command expects them to serve when it ends.
async fn until_serving(url: &str) -> Result<()> {
    let deadline = Instant::now() + RESTART_PATIENCE;
    loop {
        let attempt = async { Client::connect(url).await?.run("SELECT trefoil_snapshot()").await };
        match attempt.await {
            Ok(_) => return Ok(()),
            Err(error) if Instant::now() > deadline => {
                return Err(error.context("the recovery was made, but the node does not serve yet"));
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

fn clause(keyword: &str, numbers: &[impl ToString]) -> String {
    let numbers: Vec<String> = numbers.iter().map(ToString::to_string).collect();
    if numbers.is_empty() { String::new() } else { format!(" {keyword} {}", numbers.join(", ")) }
}

pub async fn run(
    Options { lost, lost_partitions, trust_disk, rehearsal, client: options }: Options,
) -> Result<()> {
    let done: Vec<String> = match trust_disk {
        Some(file) => {
            let config = Settings::read(&file)?.config()?;
            trefoil_node::trust_disk(&config, rehearsal)?;
            vec![format!("the node will start from {} as it is", config.data_dir.display())]
        }
        None => {
            let (nodes, partitions) =
                (clause("NODE", &lost), clause("PARTITION", &lost_partitions));
            let statement = format!("RECOVER WITHOUT{nodes}{partitions}");
            let answer = Client::connect(&options.url).await?.run(&statement).await?;
            until_serving(&options.url).await?;
            answer.rows.into_iter().flatten().flatten().collect()
        }
    };
    if options.json {
        say!("{:#}", json!({ "done": done }));
    } else {
        done.iter().for_each(|line| say!("{line}"));
        say!("{} `trefoil status` shows the repairs that follow", style("ok:").green().bold());
    }
    Ok(())
}
