//! The version of the formats on disk and between nodes.
//!
//! A release writes the *active* version, which the catalog names for the whole cluster. During a rolling upgrade
//! that is the [previous](PREVIOUS) release's, until every node runs the new one and an operator finishes the upgrade.
//! Code that reads a file goes by the version in its header. Files of versions 12, 15 and 17 are [read](decode) too,
//! but those versions are neither written nor spoken, so a cluster leaves them by a full stop.
//!
//! A file of an unknown version must be told from one with a damaged header. The two call for opposite
//! things. A damaged file is replaced from the other replicas. A file of
//! another version is sound, and is there because the wrong program was started: the node must stop and
//! leave it alone. No checksum can decide between them, since another version may keep its checksums
//! elsewhere. So any two version numbers differ in at least two bits, and one that is a single bit away
//! from ours is damage. Worse damage that spares the name before it only stops a node needlessly.

pub mod named;
mod old;

use std::fmt::Display;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

pub use self::old::{
    Until15, as_12, as_17, decode, is_reading_before, reading, since_15, since_18,
};
use crate::{ErrorKind, Result};

/// This release's own version. It must have an even number of one bits, so the
/// next are 23, 24 and 27.
pub const VERSION: u8 = 20;
const _: () = assert!(VERSION.count_ones().is_multiple_of(2));

/// The oldest version that this release can write, and so share a cluster with.
pub const PREVIOUS: u8 = 18;

/// The oldest version whose files can be read.
pub const OLDEST: u8 = 12;

const READABLE: [u8; 5] = [OLDEST, 15, 17, PREVIOUS, VERSION];

/// What a file begins with. Its version follows.
pub const NAME: [u8; 7] = *b"trefoil";
/// The length of the name and the version.
pub const HEADER_LEN: usize = NAME.len() + 1;

static ACTIVE: AtomicU8 = AtomicU8::new(PREVIOUS);

/// The version in which this process writes files and greets its peers.
///
/// It is [`PREVIOUS`] at each start until the node has read its catalog, and always in a worker. So what a change
/// does must never depend on it, but on the catalog's own version.
pub fn active() -> u8 {
    ACTIVE.load(SeqCst)
}

/// Raises the active version, once the whole cluster has agreed to. It never goes down.
pub fn activate(version: u8) {
    ACTIVE.fetch_max(version.min(VERSION), SeqCst);
}

/// What a file of some version begins with.
pub fn header_of(version: u8) -> [u8; HEADER_LEN] {
    std::array::from_fn(|at| NAME.get(at).copied().unwrap_or(version))
}

/// What a new file begins with.
pub fn header() -> [u8; HEADER_LEN] {
    header_of(active())
}

/// The version of a file that begins with `bytes`, if it is one that can be read.
pub fn readable_version(bytes: &[u8]) -> Option<u8> {
    let found = *bytes.strip_prefix(&NAME)?.first()?;
    READABLE.contains(&found).then_some(found)
}

/// Fails if a file that begins with `bytes` is of a version that cannot be read. A damaged header passes.
pub fn check_version(file: impl Display, bytes: &[u8]) -> Result<()> {
    match bytes.strip_prefix(&NAME).and_then(<[u8]>::first) {
        Some(&found) if READABLE.iter().all(|known| (found ^ known).count_ones() > 1) => {
            Err(unknown_version(file, found))
        }
        _ => Ok(()),
    }
}

/// What is said of a file that is of another version.
pub fn unknown_version(file: impl Display, found: u8) -> crate::Error {
    let message = format!(
        "{file} has format version {found}, which this version of Trefoil does not know; it has been \
         left as it is, so run the version that wrote it"
    );
    let way_forward = ". To bring its tables here, start or restore it with that version, and copy them \
                       to a new cluster with `trefoil migrate --from URL`";
    ErrorKind::UnknownFormat.error(if found < OLDEST { message + way_forward } else { message })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_passes_for_another_version_and_no_other_version_for_damage() {
        for bit in 0..64 {
            let flipped = (u64::from_le_bytes(header()) ^ (1 << bit)).to_le_bytes();
            assert_eq!(check_version("file", &flipped), Ok(()));
        }
        assert_eq!(check_version("file", &NAME), Ok(()));
        for version in (0..=u8::MAX).filter(|it| it.count_ones() % 2 == 0 && !READABLE.contains(it))
        {
            let refusal = check_version("file", &header_of(version)).unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::UnknownFormat);
        }
    }
}
