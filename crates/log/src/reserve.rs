//! Room on the disk that is kept for when it is full.
//!
//! The log counts the disk as full well before a write would fail, and then takes no more entries.
//! Votes, commit indexes and truncation must go on, though, and others may use up what is left. So a
//! ballast file holds some room, and gives up only as much at a time as the next batch needs.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use trefoil_model::Result;

/// Ends the data of an entry that asks for the reserve, and the longest that such an entry may be.
const MARK: &[u8] = b"\0reserve";
const LONGEST_MARKED: usize = 4096;

/// The data of a small entry with a mark at its end, by which a full disk still takes it. It is for entries that free
/// room, or that finish what has been promised. Their reader must ignore the bytes that follow its own.
pub fn for_the_reserve(data: &[u8]) -> Bytes {
    [data, MARK].concat().into()
}

/// Whether an entry's data may go into the reserve: none, one byte, or a little that is [marked](for_the_reserve).
/// Moving a replica takes only such entries, so a full disk can still be emptied.
pub(crate) fn fits_the_reserve(data: &[u8]) -> bool {
    data.len() <= 1 || (data.len() <= LONGEST_MARKED && data.ends_with(MARK))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Plan {
    ballast: u64,
    is_full: bool,
}

impl Plan {
    /// What to do before writing `bytes`. The disk is full unless as much again as the reserve would
    /// be left, and stays so until there is half as much more.
    fn next(self, reserve: u64, free: u64, bytes: u64) -> Self {
        let left = (free + self.ballast).saturating_sub(bytes);
        let is_full = left / 2 < reserve + if self.is_full { reserve / 4 } else { 0 };
        Self { ballast: if is_full { self.ballast.min(left) } else { reserve }, is_full }
    }
}

pub(crate) struct Reserve {
    file: File,
    size: u64,
    plan: Plan,
    /// The ballast before room was last made.
    before: u64,
}

impl Reserve {
    pub fn open(dir: &Path, size: u64) -> Result<Self> {
        let path = dir.join("ballast");
        let file = File::options().create(true).write(true).truncate(false).open(&path)?;
        let plan = Plan { ballast: file.metadata()?.len(), is_full: false };
        Ok(Self { file, size, plan, before: 0 })
    }

    pub fn is_full(&self) -> bool {
        self.plan.is_full
    }

    /// Looks at the disk, and says whether a write that takes `bytes` fits now.
    /// If the disk does not say, the write itself will.
    pub fn make_room(&mut self, bytes: u64) -> bool {
        let Ok(disk) = rustix::fs::fstatvfs(&self.file) else { return true };
        let (free, held) = (disk.f_frsize * disk.f_bavail, self.plan.ballast);
        (self.plan, self.before) = (self.plan.next(self.size, free, bytes), held);
        if self.plan.ballast < held {
            // A file system that copies on write needs room even for that.
            if self.file.set_len(self.plan.ballast).is_err() {
                self.plan.ballast = held;
            }
        } else if self.plan.ballast > held && allocate(&self.file, held..self.plan.ballast).is_err()
        {
            // Another writer was quicker, or the file system cannot set room aside.
            self.plan.ballast = held;
        }
        free + held >= bytes
    }

    /// Takes back what it gave up for a write that has not used it, before another program does. The first half of the ballast is left to
    /// the node's other files, such as the catalog's, without which it can remove no replica.
    pub fn take_back(&mut self) {
        let held = self.plan.ballast;
        if self.plan.is_full
            && held < self.size / 2
            && let Ok(disk) = rustix::fs::fstatvfs(&self.file)
        {
            let wanted = (held + disk.f_frsize * disk.f_bavail).min(self.before);
            if wanted > held && allocate(&self.file, held..wanted).is_ok() {
                self.plan.ballast = wanted;
            }
        }
    }
}

/// Has the disk set room aside for a file that grows by these bytes.
fn allocate(file: &File, bytes: Range<u64>) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), 0, bytes.end) {
        Err(Errno::OPNOTSUPP) => write_zeros(file, bytes),
        outcome => Ok(outcome?),
    }
}

fn write_zeros(file: &File, bytes: Range<u64>) -> io::Result<()> {
    let (zeros, end) = (vec![0; 64 << 10], bytes.end);
    bytes
        .step_by(zeros.len())
        .try_for_each(|at| file.write_all_at(&zeros[..zeros.len().min((end - at) as usize)], at))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_fallocate_the_ballast_still_grows_to_its_exact_size() {
        let file = tempfile::tempfile().unwrap();
        for bytes in [0..10, 10..200_001] {
            write_zeros(&file, bytes.clone()).unwrap();
            assert_eq!(file.metadata().unwrap().len(), bytes.end);
        }
    }

    #[test]
    fn a_reserve_takes_back_no_room_that_it_has_not_given_up() {
        let dir = tempfile::tempdir().unwrap();
        let mut reserve = Reserve::open(dir.path(), 1 << 20).unwrap();
        (reserve.plan.is_full, reserve.before) = (true, 4096);
        reserve.take_back();
        assert_eq!(reserve.file.metadata().unwrap().len(), 4096);
    }

    #[test]
    fn the_ballast_is_spent_a_write_at_a_time_and_comes_back_with_room_to_spare() {
        let story = [
            ("plenty", 1000, 1, 32, false),
            ("nearly full", 30, 1, 32, true),
            ("someone took the rest", 0, 1, 31, true),
            ("nothing to write", 0, 0, 31, true),
            ("a little room", 40, 0, 31, true),
            ("enough", 60, 0, 32, false),
            ("a write that is larger than all", 60, 100, 0, true),
        ];
        let mut plan = Plan::default();
        for (case, free, bytes, ballast, is_full) in story {
            plan = plan.next(32 << 20, free << 20, bytes << 20);
            assert_eq!(plan, Plan { ballast: ballast << 20, is_full }, "{case}");
        }
    }
}
