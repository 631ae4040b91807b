//! Proof that whoever orders a recovery controls a node's machine, and does not only know a password.
//!
//! A node without a majority cannot know that a password has been replaced, and its recovery would end the
//! cluster that does know. So the operator also puts a file in that node's data directory. It counts only while
//! it is locked, since a command that is killed leaves it behind.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use trefoil_catalog::Catalog;
use trefoil_model::{Error, ErrorKind, FIRST_USER, Result};

use crate::disk::{Disk, exists};

const FILE: &str = "allow-recovery";

/// While this lasts, the node on a data directory may be recovered without the catalog's majority.
pub struct RecoveryPermit {
    path: PathBuf,
    _locked: File,
}

impl RecoveryPermit {
    /// Fails unless the caller may write in the folder, and a node has run there.
    pub fn grant(data_dir: &Path) -> Result<Self> {
        if !exists(&data_dir.join("identity"))? {
            let empty = format!("{} holds no node's data", data_dir.display());
            return Err(ErrorKind::InvalidParameter.error(empty));
        }
        let path = data_dir.join(FILE);
        let create = || -> io::Result<File> {
            let _ = fs::remove_file(&path);
            let file = File::create_new(&path)?;
            // The node may run under another account.
            file.set_permissions(Permissions::from_mode(0o644))?;
            file.lock().map(|()| file)
        };
        let locked = create().map_err(|error| Error::from(error).context(path.display()))?;
        Ok(Self { path, _locked: locked })
    }
}

impl Drop for RecoveryPermit {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn is_granted(disk: &Disk) -> bool {
    let file = File::open(disk.root().join(FILE));
    file.is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Fails unless there is a permit, or the first user needs no password anyway.
pub(super) fn check(disk: &Disk, catalog: &Catalog, uses_tls: bool) -> Result<()> {
    let has_password = catalog.users.get(FIRST_USER).is_some_and(|it| it.password.is_some());
    if !(uses_tls || has_password) || is_granted(disk) {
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
