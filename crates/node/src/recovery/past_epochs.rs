//! Which stamps the epochs that have run on this machine read at, written down off its data disk.
//!
//! A restore puts back a disk that knows nothing of earlier restores of the same copy. With slow clocks it then
//! goes over their stamps again, so it must not [read at](trefoil_catalog::ReadStamps) the same ones. The file
//! lies beside the list of peers, and has a line for each epoch: its cluster's id, and its stamps' remainder.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use trefoil_catalog::Epoch;

use crate::net::lane::ClusterId;
use crate::public_folder::{check_is_own, claim};

/// Adds the present `epoch` beside each of these lists, and returns all remainders, the latest last.
pub(crate) fn note(peers_files: &[PathBuf], cluster: ClusterId, epoch: &Epoch) -> Vec<i64> {
    let note_in = |list: &PathBuf| {
        let file = list.with_added_extension("epochs");
        let text = check_is_own(&file).and_then(|()| fs::read_to_string(&file)).unwrap_or_default();
        let prefix = format!("{:032x} ", cluster.0);
        let own = text.lines().filter_map(|line| line.strip_prefix(&prefix)?.parse().ok());
        let (mut remainders, now) = (Vec::from_iter(own), epoch.read_stamps().remainder);
        if epoch.number() > 0 && remainders.last() != Some(&now) {
            remainders.push(now);
            if let Err(error) = append(&file, &format!("{prefix}{now}\n")) {
                tracing::warn!("cannot write {}: {error}", file.display());
            }
        }
        remainders
    };
    peers_files.iter().map(note_in).max_by_key(Vec::len).unwrap_or_default()
}

fn append(file: &Path, line: &str) -> io::Result<()> {
    claim(file)?;
    let mut out = File::options().append(true).open(file)?;
    out.write_all(line.as_bytes())?;
    out.sync_all()?;
    File::open(std::path::absolute(file)?.with_file_name(""))?.sync_all()
}
