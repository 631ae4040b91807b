//! Which version of Trefoil wrote a write-ahead log.
//!
//! Its files are raft-engine's, and say nothing of what our records and entries in them mean. So a
//! file beside them has our header. Opening a log changes it, which is why this is checked first.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use trefoil_model::format::{check_version, header, readable_version, unknown_version};
use trefoil_model::{Error, ErrorKind, Result};

use crate::files::is_engines;

const FILE: &str = "format";
/// raft-engine's files begin with this and their version, as eight bytes with the lowest last.
const ENGINE_NAME: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
pub(crate) const ENGINE_HEADER_LEN: usize = ENGINE_NAME.len() + 16;
const ENGINE_VERSION: u8 = 2;
/// What raft-engine puts in a header that it writes again, because a power cut left the file empty.
const ENGINE_DEFAULT_VERSION: u8 = 1;

/// The bytes of a file, unless it is known not to exist.
pub(crate) fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(|error| Error::from(error).context(path.display())),
    }
}

/// Each of raft-engine's files in `dir` that is long enough, with the numbers in its header: its version, and
/// the alignment of its batches.
fn engine_headers(dir: &Path) -> Result<Vec<(PathBuf, [u64; 2])>> {
    let at = |path: &Path, error| Error::from(error).context(path.display());
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        outcome => outcome.map_err(|error| at(dir, error))?,
    };
    let mut headers = Vec::new();
    for entry in entries {
        let (path, mut header) = (entry.map_err(|error| at(dir, error))?.path(), Vec::new());
        if is_engines(&path) {
            let read = |file: File| file.take(ENGINE_HEADER_LEN as u64).read_to_end(&mut header);
            File::open(&path).and_then(read).map_err(|error| at(&path, error))?;
        }
        if let Some(numbers) = header.strip_prefix(ENGINE_NAME)
            && let ([version, rest @ ..], _) = numbers.as_chunks()
        {
            let alignment = rest.first().copied().unwrap_or_default();
            headers.push((path, [*version, alignment].map(u64::from_be_bytes)));
        }
    }
    Ok(headers)
}

/// Fails if the log in `dir` is of another version, and changes nothing. Damage is left for opening to find.
pub fn check_format(dir: &Path) -> Result<()> {
    let ours = dir.join(FILE);
    check_version(ours.display(), &read_if_present(&ours)?.unwrap_or_default())?;
    for (path, [version, _]) in engine_headers(dir)? {
        if let Ok(found) = u8::try_from(version)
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
    for (path, [version, alignment]) in engine_headers(dir)? {
        if version == u64::from(ENGINE_VERSION) && alignment != 0 {
            return Err(
                ErrorKind::Corrupt.error(format!("{} has a damaged header", path.display()))
            );
        }
    }
    Ok(())
}

/// Writes the header if it is missing or damaged. Without room for it, the next start does.
pub(crate) fn note_format(dir: &Path) -> Result<()> {
    let path = dir.join(FILE);
    if read_if_present(&path)?.is_none_or(|found| readable_version(&found).is_none()) {
        let _ = fs::write(path, header());
    }
    Ok(())
}
