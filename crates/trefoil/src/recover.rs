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
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Options {
    /// Nodes that are gone for good. Every partition that is waiting for them carries on from its
    /// most advanced survivor, and writes that only they held are lost. One that returns after all
    /// starts afresh, as soon as it reaches any survivor.
    #[arg(long, group = "what", value_name = "NODE", value_delimiter = ',')]
    lost: Vec<u32>,

    /// The config file of a stopped node whose disk is known to be old, and is to be used all the
    /// same. For restoring a cluster from copies; writes that no copy holds are lost.
    #[arg(long, group = "what", value_name = "FILE")]
    trust_disk: Option<PathBuf>,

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

pub async fn run(Options { lost, trust_disk, client: options }: Options) -> Result<()> {
    let done: Vec<String> = match trust_disk {
        Some(file) => {
            let config = Settings::read(&file)?.config()?;
            trefoil_node::trust_disk(&config)?;
            vec![format!("the node will start from {} as it is", config.data_dir.display())]
        }
        None => {
            let nodes: Vec<String> = lost.iter().map(u32::to_string).collect();
            let statement = format!("RECOVER WITHOUT NODE {}", nodes.join(", "));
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
