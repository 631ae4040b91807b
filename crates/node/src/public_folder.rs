//! A node's files in a folder that any local account can write to, as `/dev/shm` is.
//!
//! Their names can be guessed. Another account could put a mark there that retires a sound disk, or a link
//! through which the node would write to its own data. Such a folder lets nobody replace another's file, so one
//! that is found to be the node's stays so.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

const OTHERS_MAY_WRITE: u32 = 0o002;

/// Fails unless there is a file that no other account can have put in place, or changed.
pub(crate) fn check_is_own(file: &Path) -> io::Result<()> {
    let found = fs::symlink_metadata(file)?;
    let folder = fs::metadata(std::path::absolute(file)?.with_file_name(""))?;
    let is_own = found.is_file()
        && found.mode() & OTHERS_MAY_WRITE == 0
        && [0, rustix::process::geteuid().as_raw()].contains(&found.uid());
    if is_own || folder.mode() & OTHERS_MAY_WRITE == 0 {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::PermissionDenied, "another account may have written it"))
}

/// Sees to it that `file` is there and is the node's own. Another's is replaced with an empty one, if it can be.
pub(crate) fn claim(file: &Path) -> io::Result<()> {
    match check_is_own(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => fs::remove_file(file)?,
        outcome => return outcome,
    }
    File::options().write(true).create_new(true).mode(0o644).open(file).map(drop)
}
