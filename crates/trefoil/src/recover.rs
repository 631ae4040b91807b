//! `trefoil recover`: the two decisions that only an operator can make, since both may lose writes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::style;
use serde_json::json;
use trefoil_node::{NEW_ID, RecoveryPermit};

use crate::client::{self, Client};
use crate::settings::Settings;

const RESTART_PATIENCE: Duration = Duration::from_secs(120);
/// The flags that are meant for a running node.
const RUNNING: [&str; 3] = ["lost", "lost_partitions", "data_dir"];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
#[command(group = clap::ArgGroup::new("purpose").requires("trust_disk"))]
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
    /// same. For restoring a cluster from copies; writes that no copy holds are lost. It needs
    /// --replace or --clone.
    #[arg(long, group = "what", value_name = "FILE", requires = "purpose")]
    #[arg(conflicts_with_all = RUNNING)]
    trust_disk: Option<PathBuf>,

    /// The copies succeed the cluster that they came from. Any node of that one which they meet stops
    /// serving, and sets its disk aside.
    #[arg(long, group = "purpose", conflicts_with_all = RUNNING)]
    replace: bool,

    /// The copies become a cluster of their own, which has nothing to do with the original. For
    /// rehearsing a restore, or for reading an old disk.
    #[arg(long, alias = "rehearsal", group = "purpose", conflicts_with_all = RUNNING)]
    clone: bool,

    /// The data directory of the node at --url, on this machine. Without the catalog's majority, a
    /// cluster that has passwords is recovered only by someone who may write there.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,

    #[command(flatten)]
    client: client::Options,
}

/// Nodes restart to enter a new epoch, and whoever runs the command expects them to serve when it ends.
/// Returns the users who can then log in.
async fn until_serving(url: &str) -> Result<Vec<String>> {
    let deadline = Instant::now() + RESTART_PATIENCE;
    loop {
        let attempt = async {
            let client = Client::connect(url).await?;
            client.run("SELECT trefoil_snapshot()").await?;
            client.run("SELECT rolname FROM pg_catalog.pg_roles WHERE rolcanlogin ORDER BY 1").await
        };
        match attempt.await {
            Ok(users) => return Ok(users.rows.into_iter().flatten().flatten().collect()),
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
    Options { lost, lost_partitions, trust_disk, replace: _, clone, data_dir, client: options }: Options,
) -> Result<()> {
    let done: Vec<String> = match trust_disk {
        Some(file) => {
            let config = Settings::read(&file)?.config()?;
            trefoil_node::trust_disk(&config, clone)?;
            let (dir, kind) =
                (config.data_dir.display(), if clone { "clone" } else { "replacement" });
            vec![format!("the node will start from {dir} as it is, as part of a {kind}")]
        }
        None => {
            let (nodes, partitions) =
                (clause("NODE", &lost), clause("PARTITION", &lost_partitions));
            let statement = format!("RECOVER WITHOUT{nodes}{partitions}");
            let _permit = data_dir.as_deref().map(RecoveryPermit::grant).transpose()?;
            let client = Client::connect(&options.url).await?;
            let before = client.show("trefoil.cluster").await?;
            let answer = client.run(&statement).await?;
            let mut done = Vec::from_iter(answer.rows.into_iter().flatten().flatten());
            let renamed = done.iter().find_map(|line| line.strip_prefix(NEW_ID));
            // The URL may name the cluster.
            let url = options.url.replace(&before, renamed.unwrap_or(&before));
            let users = until_serving(&url).await?.join(", ");
            if renamed.is_some() {
                done.push(format!(
                    "users, passwords and grants are as the survivors knew them, so repeat any recent \
                     change; these can log in: {users}"
                ));
                done.push("clients that set trefoil.cluster need the new id".into());
            }
            done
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
