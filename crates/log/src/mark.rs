//! The number of the last batch that was synced, kept outside the log.
//!
//! A mark is raised after each fsync, and before the driver hears of it. So a log that ends before a
//! mark has lost writes that others were told of. There are two marks, and neither is ever synced:
//!
//! - One on tmpfs, which no disk takes along when it goes back in time. If it is of this boot and agrees
//!   with the log, only a machine that was resumed from a snapshot can have forgotten anything.
//! - One beside the log, which mostly survives a reboot, and tells a damaged log from a torn one.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use trefoil_model::{ErrorKind, MemberId, Result};

use crate::format::read_if_present;
use crate::membership::{member_id, raft_id};

/// The name of the mark that is beside the log.
pub const MARK: &str = "mark";
const TMPFS_MAGIC: u32 = 0x0102_1994;

/// Tells this boot of the machine from its others.
pub(crate) fn boot_id() -> u32 {
    crc32fast::hash(&std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default())
}

/// This boot, if a mark in `file` would end with it. One on a disk could be put back with the log.
pub(crate) fn boot_for(file: &File) -> Option<u32> {
    rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type as u32 == TMPFS_MAGIC).then(boot_id)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub member: MemberId,
    pub batch: u64,
    /// None on a disk, where a mark can only speak against a log.
    pub boot: Option<u32>,
}

impl Mark {
    fn encode(self) -> Vec<u8> {
        let mut bytes = [raft_id(self.member).to_le_bytes(), self.batch.to_le_bytes()].concat();
        bytes.extend(self.boot.iter().flat_map(|boot| boot.to_le_bytes()));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// A mark that is missing, empty or torn reads as none. One that cannot be read is an error.
    pub fn read(path: &Path) -> Result<Option<Self>> {
        Ok(read_if_present(path)?.and_then(|bytes| Self::decode(&bytes)))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let number = |at: usize| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
        let (member, batch) = (member_id(number(0)?), number(8)?);
        // A mark is written over the one before, which may have been longer.
        let boots = [None, bytes.get(16..)?.first_chunk().copied().map(u32::from_le_bytes)];
        boots
            .map(|boot| Self { member, batch, boot })
            .into_iter()
            .find(|it| bytes.starts_with(&it.encode()))
    }

    pub fn write(self, file: &File) -> std::io::Result<()> {
        file.write_all_at(&self.encode(), 0)
    }

    /// Whether a log that ends here is known to have forgotten nothing, given the mark that was
    /// `found` off its disk. Fails if it is known to have.
    pub fn is_current(self, found: Option<Self>, is_new_disk: bool) -> Result<bool> {
        // A copy of a disk that was waiting to join seems new, and joins as the same member.
        let has_run = found.is_some_and(|it| it.member == self.member && it.batch > 0);
        if is_new_disk && self.batch == 0 && !has_run {
            return Ok(true);
        }
        let Some(found) = found.filter(|found| found.member.node == self.member.node) else {
            return Ok(false);
        };
        if (found.member, found.batch) > (self.member, self.batch) {
            return Err(ErrorKind::StaleDisk.error(format!(
                "the disk has gone back in time: its log ends at batch {} of member {}, but batch {} \
                 of member {} had been saved",
                self.batch, self.member, found.batch, found.member
            )));
        }
        // One of format 12 names no boot, but it was found on the tmpfs that this boot made.
        let is_of_this_boot = self.boot.is_some() && found.boot.or(self.boot) == self.boot;
        // The process may have died between an fsync and raising the mark.
        Ok(is_of_this_boot && found.member == self.member && found.batch + 1 >= self.batch)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::NodeId;

    use super::*;

    #[test]
    fn only_a_mark_that_agrees_with_the_log_settles_a_restart() {
        let mark = |incarnation, batch| Mark {
            member: MemberId { node: NodeId(1), incarnation },
            batch,
            boot: Some(1),
        };
        let stale = Err(ErrorKind::StaleDisk);
        let cases = [
            ("a restart", 7, Some(mark(1, 7)), false, Ok(true)),
            ("killed just after an fsync", 7, Some(mark(1, 6)), false, Ok(true)),
            ("a reboot", 7, None, false, Ok(false)),
            (
                "a mark of another boot",
                7,
                Some(Mark { boot: Some(2), ..mark(1, 7) }),
                false,
                Ok(false),
            ),
            ("a mark of format 12", 7, Some(Mark { boot: None, ..mark(1, 7) }), false, Ok(true)),
            ("a mark that was not kept up", 7, Some(mark(1, 2)), false, Ok(false)),
            ("an old copy", 7, Some(mark(1, 8)), false, stale),
            ("an emptied log", 0, Some(mark(1, 8)), false, stale),
            ("an emptied log and a reboot", 0, None, false, Ok(false)),
            ("the disk of an earlier member", 7, Some(mark(2, 1)), false, stale),
            ("the mark of an earlier member", 7, Some(mark(0, 7)), false, Ok(false)),
            ("a new disk", 0, Some(mark(0, 8)), true, Ok(true)),
            ("a copy from before it joined", 0, Some(mark(1, 8)), true, stale),
            ("a used disk that is called new", 7, None, true, Ok(false)),
        ];
        for (case, batch, found, is_new_disk, expected) in cases {
            let verdict = mark(1, batch).is_current(found, is_new_disk);
            assert_eq!(verdict.map_err(|error| error.kind), expected, "{case}");
        }
    }

    #[test]
    fn a_mark_on_a_disk_gives_an_old_log_away_but_speaks_for_none() {
        let member = MemberId { node: NodeId(1), incarnation: 1 };
        let mark = |batch| Mark { member, batch, boot: None };
        assert_eq!(mark(7).is_current(Mark::decode(&mark(7).encode()), false), Ok(false));
        assert!(mark(7).is_current(Mark::decode(&mark(8).encode()), false).is_err());
    }
}
