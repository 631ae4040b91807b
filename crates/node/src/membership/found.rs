//! Founding a cluster, which takes an operator's `trefoil init`.
//!
//! The command only leaves an order on the disk. The node carries it out when it starts, once every other node
//! on its join list has said that it is in no cluster. So running the command on several nodes, or again on a
//! founder that has lost its disk, gives no second cluster: such a node joins like any other.

use std::path::Path;

use trefoil_catalog::ClusterId;
use trefoil_model::{ErrorKind, Result};

use super::identity;
use super::join::Answer;
use crate::Config;
use crate::disk::{Disk, exists};

pub(crate) const FILE: &str = "founding";

/// Has the node found a cluster when it first starts, and returns that cluster's id.
pub fn init(config: &Config) -> Result<ClusterId> {
    let disk = Disk::open(&config.data_dir)?;
    if has_cluster(disk.root())? || !disk.stored_partitions()?.is_empty() {
        let owner = identity::cluster_of(disk.root()).map(|id| format!("cluster {id}"));
        let (dir, owner) = (disk.root().display(), owner.unwrap_or("a cluster".into()));
        return Err(ErrorKind::InvalidParameter
            .error(format!("{dir} already belongs to {owner}"))
            .with_hint("Start it with `trefoil node`. A new cluster needs an empty folder."));
    }
    let cluster = config.cluster.unwrap_or_else(|| ClusterId(rand::random()));
    disk.save(FILE, &cluster)?;
    // The order stands either way, and the node labels its disk when it starts.
    let _ = identity::label(&disk, cluster);
    Ok(cluster)
}

/// Whether a data directory belongs to a cluster, however damaged it may be.
pub fn has_cluster(data_dir: &Path) -> Result<bool> {
    let signs = [FILE, "identity", "catalog", "log", "retired"];
    signs.iter().try_fold(false, |found, name| Ok(found || exists(&data_dir.join(name))?))
}

/// Says why the node with this `disk` may not carry out its order yet, given what its other seeds have said.
pub(crate) fn obstacle(disk: u128, others: &[Answer]) -> Option<String> {
    others.iter().find_map(|(seed, answer)| match answer {
        Err(_) => Some(format!("it founds one once {seed} has said that it is in none")),
        Ok(other) if other.cluster.is_some() => {
            Some(format!("it founds none, since {seed} is in one"))
        }
        Ok(other) => (other.is_founding && other.disk < disk)
            .then(|| format!("`trefoil init` was run for {seed} too, which goes first")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::connection::Affiliation;

    #[test]
    fn a_node_founds_only_if_no_seed_can_be_in_a_cluster_or_about_to_found_one() {
        let seed = |cluster, disk, is_founding| Ok(Affiliation { cluster, disk, is_founding });
        for (answer, founds) in [
            (seed(None, 1, false), true),
            (seed(None, 9, true), true),
            (seed(None, 1, true), false),
            (seed(Some(ClusterId(7)), 9, false), false),
            (Err(std::io::ErrorKind::TimedOut.into()), false),
        ] {
            let others = [("a:1".into(), seed(None, 2, false)), ("b:1".into(), answer)];
            assert_eq!(obstacle(5, &others).is_none(), founds, "{others:?}");
        }
    }
}
