//! Proof that whoever orders a recovery controls a node's machine, and does not only know a password.
//!
//! A node without a majority cannot know that a password has been replaced, and its recovery would end the
//! cluster that does know. So the operator also puts a file in that node's data directory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use trefoil_catalog::Catalog;
use trefoil_model::{Error, ErrorKind, FIRST_USER, Result};

use crate::disk::{Disk, exists};

const FILE: &str = "allow-recovery";

/// While this lasts, the node on a data directory may be recovered without the catalog's majority.
pub struct RecoveryPermit(PathBuf);

impl RecoveryPermit {
    /// Fails unless the caller may write in the folder, and a node has run there.
    pub fn grant(data_dir: &Path) -> Result<Self> {
        if !exists(&data_dir.join("identity"))? {
            let empty = format!("{} holds no node's data", data_dir.display());
            return Err(ErrorKind::InvalidParameter.error(empty));
        }
        let file = data_dir.join(FILE);
        File::create(&file).map_err(|error| Error::from(error).context(file.display()))?;
        Ok(Self(file))
    }
}

impl Drop for RecoveryPermit {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// Removes a permit that its command has left behind.
pub(super) fn revoke(disk: &Disk) {
    drop(RecoveryPermit(disk.root().join(FILE)));
}

/// Fails unless there is a permit, or the first user needs no password anyway.
pub(super) fn check(disk: &Disk, catalog: &Catalog, uses_tls: bool) -> Result<()> {
    let has_password = catalog.users.get(FIRST_USER).is_some_and(|it| it.password.is_some());
    if !(uses_tls || has_password) || exists(&disk.root().join(FILE))? {
        return Ok(());
    }
    Err(ErrorKind::Forbidden
        .error(
            "permission denied: without the catalog's majority, a password alone recovers nothing",
        )
        .with_hint(format!(
            "Run `trefoil recover` on this node's machine, and add `--data-dir {}`.",
            std::path::absolute(disk.root())?.display()
        )))
}
