//! `trefoil drain`: `DRAIN NODE`, and then waiting until the node holds nothing.

use std::time::Duration;

use anyhow::{Result, bail};
use console::style;
use indicatif::ProgressBar;
use serde_json::json;

use crate::client::{self, Client};
use crate::display::counted;

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Options {
    /// The node's number
    node: u32,

    /// Call it off: the node takes its share again
    #[arg(long)]
    undo: bool,

    #[command(flatten)]
    client: client::Options,
}

pub async fn run(Options { node, undo, client: options }: Options) -> Result<()> {
    let client = Client::connect(&options.url).await?;
    client.run(&format!("{} NODE {node}", if undo { "UNDRAIN" } else { "DRAIN" })).await?;
    if !undo {
        until_drained(&client, node).await?;
    }
    if options.json {
        say!("{:#}", json!({ "node": node, "drained": !undo }));
    } else if undo {
        say!("{} node {node} takes its share again", style("ok:").green().bold());
    } else {
        say!(
            "{} node {node} holds nothing, and can be stopped and removed",
            style("ok:").green().bold()
        );
    }
    Ok(())
}

/// The cluster carries on if this is interrupted.
async fn until_drained(client: &Client, node: u32) -> Result<()> {
    let query = format!(
        "SELECT state, (SELECT count(*) FROM system.replicas WHERE node = {node}) AS replicas \
         FROM system.nodes WHERE node = {node}"
    );
    let progress = ProgressBar::new_spinner();
    loop {
        let records = client.records(&query).await?;
        let Some(record) = records.first() else { bail!("there is no node {node}") };
        match record["state"].as_str() {
            Some("drained") => break,
            Some("up") => bail!("someone has called the drain off"),
            _ => {}
        }
        let replicas = record["replicas"].as_u64().unwrap_or(0) as usize;
        progress.set_message(format!("{} left to move", counted(replicas, "replica")));
        tokio::time::sleep(LOOK_EVERY).await;
    }
    progress.finish_and_clear();
    Ok(())
}
