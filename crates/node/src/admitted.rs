//! The peers of a node whose join list does not name them, in a file beside its data directory.
//!
//! That is the sole survivor of a recovery, or a founder of format 12, which could grow without a list. A disk that
//! is old, empty or unreadable may not know of those peers. Each line has a cluster's id and an address.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use trefoil_catalog::ClusterId;

use crate::Config;
use crate::membership::identity;
use crate::public_folder::{check_is_own, claim};
use crate::runtime::threads::blocking;

pub(crate) struct Admitted(Option<PathBuf>);

impl Admitted {
    pub fn beside(data_dir: &Path) -> Self {
        let data: PathBuf = data_dir.components().collect();
        Self(data.file_name().map(|_| data.with_added_extension("admitted")))
    }

    pub fn addresses(&self, cluster: ClusterId) -> BTreeSet<String> {
        let read = |file| check_is_own(file).and_then(|()| fs::read_to_string(file)).ok();
        let text = self.0.as_deref().and_then(read).unwrap_or_default();
        let own = format!("{cluster} ");
        text.lines().filter_map(|line| line.strip_prefix(&own)).map(String::from).collect()
    }

    pub async fn note(&self, cluster: ClusterId, addresses: BTreeSet<String>) {
        let new = &addresses - &self.addresses(cluster);
        let lines = String::from_iter(new.iter().map(|address| format!("{cluster} {address}\n")));
        if let Some(file) = self.0.clone().filter(|_| !new.is_empty())
            && let Err(error) = blocking(move || append(&file, &lines)).await
        {
            tracing::warn!("cannot note its peers beside the data directory: {error}");
        }
    }
}

/// The join list, and the peers that are noted for the cluster of this config's disk.
pub(crate) fn with_join_list(config: &Config) -> Vec<String> {
    let cluster = identity::cluster_of(&config.data_dir);
    let noted = cluster.map(|id| Admitted::beside(&config.data_dir).addresses(id));
    config.join.iter().cloned().chain(noted.unwrap_or_default()).collect()
}

fn append(file: &Path, lines: &str) -> io::Result<()> {
    claim(file)?;
    let mut out = File::options().append(true).open(file)?;
    out.write_all(lines.as_bytes())?;
    out.sync_all()?;
    File::open(std::path::absolute(file)?.with_file_name(""))?.sync_all()
}
