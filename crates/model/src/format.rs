//! The version of the format on disk, and how another version is told from a damaged header.
//!
//! The two call for opposite things. A damaged file is replaced from the other replicas. A file of
//! another version is sound, and is there because the wrong program was started: the node must stop and
//! leave it alone. No checksum can decide between them, since another version may keep its checksums
//! elsewhere. So any two version numbers differ in at least two bits, and one that is a single bit away
//! from ours is damage. Worse damage that spares the name before it only stops a node needlessly.

use std::fmt::Display;

use crate::{ErrorKind, Result};

/// The version of every file that a node writes. It must have an even number of one bits, so the
/// next are 12, 15 and 17.
pub const VERSION: u8 = 10;
const _: () = assert!(VERSION.count_ones().is_multiple_of(2));

/// What a file begins with: a name, and the version.
pub const HEADER: [u8; 8] = [b't', b'r', b'e', b'f', b'o', b'i', b'l', VERSION];

/// Fails if a file that begins with `bytes` is of another version. A damaged header passes.
pub fn check_version(file: impl Display, bytes: &[u8]) -> Result<()> {
    match bytes.strip_prefix(&HEADER[..7]).and_then(<[u8]>::first) {
        Some(&found) if (found ^ VERSION).count_ones() > 1 => Err(unknown_version(file, found)),
        _ => Ok(()),
    }
}

/// What is said of a file that is of another version.
pub fn unknown_version(file: impl Display, found: u8) -> crate::Error {
    let message = format!(
        "{file} has format version {found}, which this version of Trefoil does not know; it has been \
         left as it is, so run the version that wrote it"
    );
    ErrorKind::UnknownFormat.error(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_passes_for_another_version_and_no_other_version_for_damage() {
        for bit in 0..64 {
            let flipped = (u64::from_le_bytes(HEADER) ^ (1 << bit)).to_le_bytes();
            assert_eq!(check_version("file", &flipped), Ok(()));
        }
        assert_eq!(check_version("file", &HEADER[..7]), Ok(()));
        for version in (0..=u8::MAX).filter(|it| it.count_ones() % 2 == 0 && *it != VERSION) {
            let refusal = check_version("file", &[&HEADER[..7], &[version]].concat()).unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::UnknownFormat);
        }
    }
}
