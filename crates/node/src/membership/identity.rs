//! Which cluster a disk belongs to, and which member of it the disk is.

use std::fs::{self, File};
use std::path::Path;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, ClusterId};
use trefoil_model::format::since_15;
use trefoil_model::{ErrorKind, MemberId, Result};

use super::suspension;
use crate::Config;
use crate::catalog::copy::{self, CatalogCopy};
use crate::disk::{Disk, entries_named};

/// An empty file has the cluster's id in its name, where it can be seen even if no file can be read.
const LABEL: &str = "cluster-";

/// Who a node is. Its cluster and member never change while it keeps its disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// Drawn when the cluster was founded. Nodes know one another by this, and not by the id in their
    /// configs, with which an operator may found a second cluster.
    pub cluster: ClusterId,
    pub member: MemberId,
    /// What its config named when it joined, or when an operator last trusted the disk.
    #[serde(deserialize_with = "since_15")]
    pub named: Option<ClusterId>,
    /// The id that `trefoil init` gave the cluster.
    #[serde(deserialize_with = "since_15")]
    pub founded_as: Option<ClusterId>,
}

impl Identity {
    #[cfg(test)]
    pub fn of(member: MemberId) -> Self {
        Self { cluster: ClusterId(0), member, named: None, founded_as: None }
    }

    /// The cluster's id in its first epoch.
    pub fn first_id(&self) -> ClusterId {
        self.founded_as.unwrap_or(self.cluster)
    }

    pub fn load(disk: &Disk) -> Result<Option<Self>> {
        let identity = disk.load("identity")?;
        if identity.is_some() && !disk.has_log()? {
            let missing =
                format!("{} is missing, and with it this node's votes", disk.log().display());
            return Err(ErrorKind::Corrupt.error(missing));
        }
        Ok(identity)
    }

    /// Makes the disk this member's. The identity goes last, since it says that the rest is there.
    pub fn save(self, disk: &Disk, catalog: &Catalog) -> Result<Self> {
        fs::create_dir_all(disk.log())?;
        copy::save(disk, catalog)?;
        disk.save("identity", &self).map(|()| self)
    }
}

/// The data directory's random id. It is saved before it is used, so that a node which crashes while
/// joining is known the next time.
pub(crate) fn disk_id(disk: &Disk) -> Result<u128> {
    match disk.load("disk")? {
        Some(id) => Ok(id),
        None => set_disk_id(disk, rand::random()),
    }
}

pub(crate) fn has_disk_id(disk: &Disk) -> Result<bool> {
    Ok(disk.load::<u128>("disk")?.is_some())
}

pub(crate) fn set_disk_id(disk: &Disk, id: u128) -> Result<u128> {
    disk.save("disk", &id).map(|()| id)
}

/// The id of the cluster that a data directory was made for, or has last run in.
pub fn cluster_of(data_dir: &Path) -> Option<ClusterId> {
    let id = |label: &Path| label.file_name()?.to_str()?.strip_prefix(LABEL)?.parse().ok();
    entries_named(data_dir, LABEL).iter().find_map(|label| id(label))
}

/// Sets what [`cluster_of`] says.
pub(crate) fn label(disk: &Disk, cluster: ClusterId) -> Result<()> {
    let path = |id: ClusterId| disk.root().join(format!("{LABEL}{id}"));
    match cluster_of(disk.root()) {
        Some(old) if old == cluster => return Ok(()),
        Some(old) => fs::rename(path(old), path(cluster))?,
        None => drop(File::create(path(cluster))?),
    }
    Ok(File::open(disk.root())?.sync_all()?)
}

/// Fails if the config names one cluster and the disk belongs to another, as when the wrong volume is mounted.
pub(crate) fn check_is_named(config: &Config, disk: &Disk) -> Result<()> {
    // A disk whose files cannot be read does not start anyway.
    let (Some(named), Ok(Some(own))) = (config.cluster, disk.load::<Identity>("identity")) else {
        return Ok(());
    };
    // One that waits for a recovery may have yet to enter the epoch that is named.
    if own.named == Some(named) || suspension::is_suspended(disk)? {
        return Ok(());
    }
    let Ok(catalog) = CatalogCopy::load(disk).map(|copy| copy.get()) else { return Ok(()) };
    if catalog.epoch.succeeds(own.first_id(), named) {
        return Ok(());
    }
    let (dir, own) = (disk.root().display(), catalog.epoch.cluster_id(own.first_id()));
    Err(ErrorKind::InvalidParameter.error(format!(
        "{dir} belongs to cluster {own}, and the config names cluster {named}; \
         mount the right volume, correct `cluster`, or move the folder away"
    )))
}
