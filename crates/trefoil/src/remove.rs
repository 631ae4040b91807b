//! `trefoil remove`: `REMOVE NODE`.

use anyhow::Result;
use console::style;
use serde_json::json;

use crate::client::{self, Client};

#[derive(clap::Args)]
pub struct Options {
    /// The node's number
    node: u32,

    #[command(flatten)]
    client: client::Options,
}

pub async fn run(Options { node, client: options }: Options) -> Result<()> {
    Client::connect(&options.url).await?.run(&format!("REMOVE NODE {node}")).await?;
    match options.json {
        true => say!("{:#}", json!({ "node": node, "removed": true })),
        false => say!("{} node {node} is no longer in the cluster", style("ok:").green().bold()),
    }
    Ok(())
}
