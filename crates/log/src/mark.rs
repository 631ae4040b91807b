//! The number of the last batch that was synced, kept outside the log.
//!
//! A mark is raised after each fsync, and before the driver hears of it. So a log that ends before a
//! mark has lost writes that others were told of. There are two marks, and neither is ever synced:
//!
//! - One in memory-backed storage, which no disk takes along when it goes back in time. If it agrees
//!   with the log, nothing has been forgotten. A reboot loses it, and leaves every group in doubt.
//! - One beside the log, which mostly survives a reboot, and tells a damaged log from a torn one.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use trefoil_model::{ErrorKind, MemberId, Result};

use crate::format::read_if_present;
use crate::membership::{member_id, raft_id};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub member: MemberId,
    pub batch: u64,
}

impl Mark {
    fn encode(self) -> Vec<u8> {
        let mut bytes = [raft_id(self.member).to_le_bytes(), self.batch.to_le_bytes()].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// A mark that is missing, empty or torn reads as none. One that cannot be read is an error.
    pub fn read(path: &Path) -> Result<Option<Self>> {
        Ok(read_if_present(path)?.and_then(|bytes| Self::decode(&bytes)))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let number = |at: usize| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
        let mark = Self { member: member_id(number(0)?), batch: number(8)? };
        (bytes == mark.encode()).then_some(mark)
    }

    pub fn write(self, file: &File) -> std::io::Result<()> {
        file.write_all_at(&self.encode(), 0)
    }

    /// Whether a log that ends here is known to have forgotten nothing, given the mark that was
    /// `found` off its disk. Fails if it is known to have.
    pub fn is_current(self, found: Option<Self>, is_new_disk: bool) -> Result<bool> {
        if is_new_disk && self.batch == 0 {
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
        // The process may have died between an fsync and raising the mark.
        Ok(found.member == self.member && found.batch + 1 >= self.batch)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::NodeId;

    use super::*;

    #[test]
    fn only_a_mark_that_agrees_with_the_log_settles_a_restart() {
        let mark =
            |incarnation, batch| Mark { member: MemberId { node: NodeId(1), incarnation }, batch };
        let stale = Err(ErrorKind::StaleDisk);
        let cases = [
            ("a restart", 7, Some(mark(1, 7)), false, Ok(true)),
            ("killed just after an fsync", 7, Some(mark(1, 6)), false, Ok(true)),
            ("a reboot", 7, None, false, Ok(false)),
            ("a mark that was not kept up", 7, Some(mark(1, 2)), false, Ok(false)),
            ("an old copy", 7, Some(mark(1, 8)), false, stale),
            ("an emptied log", 0, Some(mark(1, 8)), false, stale),
            ("an emptied log and a reboot", 0, None, false, Ok(false)),
            ("the disk of an earlier member", 7, Some(mark(2, 1)), false, stale),
            ("the mark of an earlier member", 7, Some(mark(0, 7)), false, Ok(false)),
            ("a new disk", 0, Some(mark(0, 8)), true, Ok(true)),
            ("a used disk that is called new", 7, None, true, Ok(false)),
        ];
        for (case, batch, found, is_new_disk, expected) in cases {
            let verdict = mark(1, batch).is_current(found, is_new_disk);
            assert_eq!(verdict.map_err(|error| error.kind), expected, "{case}");
        }
    }
}
