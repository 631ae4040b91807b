//! Which version of Trefoil wrote a write-ahead log.
//!
//! Its files are raft-engine's, and say nothing of what our records and entries in them mean. So a
//! file beside them has our header. Opening a log changes it, which is why this is checked first.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use trefoil_model::format::{check_version, header, readable_version, unknown_version};
use trefoil_model::{ErrorKind, Result};

const FILE: &str = "format";
/// raft-engine's files begin with this and their version, as eight bytes with the lowest last.
const ENGINE_NAME: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
const ENGINE_VERSION: u8 = 2;
/// What raft-engine puts in a header that it writes again, because a power cut left the file empty.
const ENGINE_DEFAULT_VERSION: u8 = 1;

/// Fails if the log in `dir` is of another version, and changes nothing. Damage is left for opening to find.
pub fn check_format(dir: &Path) -> Result<()> {
    let ours = dir.join(FILE);
    check_version(ours.display(), &fs::read(&ours).unwrap_or_default())?;
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let mut header = [0; ENGINE_NAME.len() + 8];
        let read = File::open(&path).and_then(|mut file| file.read_exact(&mut header));
        if let (Ok(()), Some(&[0, 0, 0, 0, 0, 0, 0, found])) =
            (read, header.strip_prefix(ENGINE_NAME))
            && found != ENGINE_DEFAULT_VERSION
        {
            // raft-engine counts its versions in ones, so the next is only one bit away.
            if found == ENGINE_VERSION + 1 || (found ^ ENGINE_VERSION).count_ones() > 1 {
                return Err(unknown_version(path.display(), found));
            }
        }
    }
    Ok(())
}

/// Fails if a file's header says that its batches are aligned, which ours never are. No checksum covers that
/// number, and raft-engine would ask for as much memory as it says, and so end the process at each start.
pub(crate) fn check_alignment(dir: &Path) -> Result<()> {
    let start = [ENGINE_NAME, &u64::from(ENGINE_VERSION).to_be_bytes()].concat();
    for path in fs::read_dir(dir)?.flatten().map(|entry| entry.path()) {
        let mut header = [0; ENGINE_NAME.len() + 16];
        let read = File::open(&path).and_then(|mut file| file.read_exact(&mut header));
        if read.is_ok() && header.strip_prefix(&start[..]).is_some_and(|it| it != [0; 8]) {
            return Err(
                ErrorKind::Corrupt.error(format!("{} has a damaged header", path.display()))
            );
        }
    }
    Ok(())
}

/// Writes the header if it is missing or damaged. Without room for it, the next start does.
pub(crate) fn note_format(dir: &Path) {
    let path = dir.join(FILE);
    if fs::read(&path).ok().is_none_or(|found| readable_version(&found).is_none()) {
        let _ = fs::write(path, header());
    }
}
