//! `trefoil up`: a cluster on this host, for as long as the command runs.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::display::{self, Columns, counted};
use crate::local::{LocalCluster, Plan};
use crate::settings::{DEFAULT_DIR, Service, Tuning};
use crate::signal::StopRequests;

#[derive(clap::Args)]
pub struct Options {
    /// How many nodes to run [default: 3, or as many as DIR holds]
    #[arg(long, value_name = "N")]
    nodes: Option<NonZeroUsize>,

    /// Deal new nodes to this many zones, to rehearse the loss of one
    #[arg(long, value_name = "N")]
    zones: Option<NonZeroUsize>,

    /// Where the nodes live, as node-1, node-2 and so on. A cluster that is there is resumed.
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,

    /// Node 1's PostgreSQL port. Each node takes four: PostgreSQL, HTTP, Flight SQL and peers
    /// [default: 5432, or as in DIR]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,

    /// Require TLS and passwords. The certificates and the first password are made in DIR/certs.
    #[arg(long)]
    secure: bool,

    #[command(flatten, next_help_heading = "Written into each new node's config.toml")]
    tuning: Tuning,
}

pub async fn run(options: Options) -> Result<()> {
    let Options { nodes, zones, dir, base_port, secure, tuning } = options;
    let mut stop = StopRequests::listen()?;
    let mut cluster =
        LocalCluster::start(Plan { dir: dir.clone(), nodes, zones, base_port, secure, tuning })
            .await?;

    let outcome = tokio::select! {
        // Ctrl-C reaches the nodes too. Their end is then no news.
        biased;
        _ = stop.next() => Ok(()),
        outcome = supervise(&mut cluster, &dir) => outcome,
    };
    cluster.stop().await;
    if outcome.is_ok() {
        say!("Stopped. The same command resumes the cluster in {}.", dir.display());
    }
    outcome
}

async fn supervise(cluster: &mut LocalCluster, dir: &Path) -> Result<()> {
    let verb = if cluster.resumed { "Resuming" } else { "Starting" };
    say!("{verb} {} in {}\n", counted(cluster.nodes.len(), "node"), dir.display());
    say!("{}\n", listing(cluster));
    cluster.until_ready().await?;
    if let Some(warning) = display::redundancy_warning(cluster.nodes.len()) {
        display::warn(warning);
    }
    say!("The console is at {}", cluster.console_url());
    match cluster.password_file() {
        Some(file) => {
            say!("The first password of the user trefoil is in {}.", file.display());
            say!("ready: psql '{}'", cluster.url());
        }
        None => say!("ready: psql {}", cluster.url()),
    }
    match cluster.watch().await {}
}

/// Each node's process and ports.
pub fn listing(cluster: &LocalCluster) -> Columns {
    let mut listing =
        Columns::new(["node", "pid"].into_iter().chain(Service::ALL.map(Service::name)));
    for node in &cluster.nodes {
        let pid = node.pid().map(|pid| pid.to_string()).unwrap_or_default();
        let addresses = Service::ALL.map(|service| node.ports.of(service).to_string());
        listing.row([node.number.to_string(), pid].into_iter().chain(addresses));
    }
    listing
}
