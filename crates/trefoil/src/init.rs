//! `trefoil init`: the only way in which a new cluster begins.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use trefoil_catalog::ClusterId;
use trefoil_model::ErrorKind;
use trefoil_node::Config;

use crate::claim;
use crate::settings::Settings;

/// A disk may be full only for a moment.
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    /// The first node's config file. Flags override it, as they do for `trefoil node`.
    #[arg(long, env = "TREFOIL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,

    #[command(flatten)]
    settings: Settings,
}

/// Prints only the id, so that a script can pass it on.
pub async fn run(options: Options) -> Result<()> {
    let from_file = options.config.as_deref().map(Settings::read).transpose()?;
    // The other settings may be incomplete without the flags that the node is started with.
    let Settings { data_dir, cluster, .. } = options.settings.or(from_file.unwrap_or_default());
    let config = Settings { data_dir, cluster, ..Settings::default() }.config()?;
    say!("{}", found(&config).await?);
    Ok(())
}

/// Founds a cluster on a stopped node's empty disk.
pub async fn found(config: &Config) -> Result<ClusterId> {
    let Some(_claimed) = claim::directory(&config.data_dir).await? else {
        bail!(
            "{} is in use by a node that is still running; stop it first",
            config.data_dir.display()
        );
    };
    if claim::keep_private(&config.data_dir).is_err() {
        claim::keep_new_files_private();
    }
    let began = Instant::now();
    loop {
        match trefoil_node::init(config) {
            Err(error) if error.kind == ErrorKind::DiskFull && began.elapsed() < ROOM_TIMEOUT => {
                tokio::time::sleep(ROOM_TIMEOUT / 10).await;
            }
            outcome => return Ok(outcome?),
        }
    }
}
