//! What can still be read of a write-ahead log that does not open. It may have the last copy of some writes.
//!
//! raft-engine stops at the first damage, and cuts its last file off there. So what it cuts is saved first, and this
//! looks through all the bytes for batches whose checksums hold.
//!
//! ```text
//! batch = length<<8:u64 start_of_items:u64 [entry* crc:u32] count item* crc^number_of_file:u32
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use protobuf::Message;
use raft::eraftpb;
use serde::Deserialize;
use trefoil_model::{ErrorKind, LogIndex, LogPosition, PartitionId, Result, Term};

use crate::disk::Record;
use crate::files::{APPENDED, REWRITTEN};
use crate::wal::{HASHES, RECORD};
use crate::{Entry, Fingerprint, Hashes, Tail, chain};

const CUT: &str = "cut";
const HEADER: usize = 16;

/// Saves the bytes of a file from `length` on beside it, unless nothing was written there.
pub(crate) fn save_cut(path: &Path, length: u64) -> io::Result<()> {
    let mut whole = File::open(path)?;
    whole.seek(SeekFrom::Start(length))?;
    let mut rest = Vec::new();
    whole.read_to_end(&mut rest)?;
    if rest.iter().all(|&it| it == 0) {
        return Ok(());
    }
    let mut cut = File::create(format!("{}.{length:016}.{CUT}", path.display()))?;
    cut.write_all(&rest)?;
    cut.sync_all()
}

/// Deletes those, once the log has turned out to lack nothing.
pub(crate) fn forget_cuts(dir: &Path) -> io::Result<()> {
    let paths = fs::read_dir(dir)?.flatten().map(|it| it.path());
    paths.filter(|it| it.extension().is_some_and(|it| it == CUT)).try_for_each(fs::remove_file)
}

/// The entries that are left in a damaged log. Any may be missing.
#[derive(Default)]
pub struct Remains(BTreeMap<u64, GroupRemains>);

#[derive(Default)]
struct GroupRemains {
    commit: u64,
    /// Those of the entries that the log had dropped.
    hashes: Hashes,
    entries: BTreeMap<u64, (Arc<Path>, Range<usize>)>,
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// The bytes before a checksum, if that holds. A file whose header was written again has no number in it.
fn checked(bytes: &[u8], number: u32) -> Option<&[u8]> {
    let (bytes, crc) = bytes.split_last_chunk()?;
    [0, number].contains(&(crc32fast::hash(bytes) ^ u32::from_le_bytes(*crc))).then_some(bytes)
}

fn read_entry((path, place): &(Arc<Path>, Range<usize>)) -> Result<eraftpb::Entry> {
    let mut bytes = vec![0; place.len()];
    File::open(path)?.read_exact_at(&mut bytes, place.start as u64)?;
    Message::parse_from_bytes(&bytes).map_err(|error| ErrorKind::Corrupt.error(error.to_string()))
}

impl Remains {
    /// Looks through the log in `dir`, and changes nothing.
    pub fn read(dir: &Path) -> Result<Self> {
        let placed = |path: PathBuf| {
            let mut parts = path.file_name()?.to_str()?.split('.');
            let (number, queue) = (parts.next()?.parse::<u64>().ok()?, parts.next()?);
            Some(([REWRITTEN, APPENDED].iter().position(|&it| it == queue)?, number, path))
        };
        let mut files = Vec::new();
        for file in fs::read_dir(dir)? {
            files.extend(placed(file?.path()));
        }
        files.sort();
        let mut remains = Self::default();
        for (_, number, path) in files {
            let (bytes, path, mut at) = (fs::read(&path)?, Arc::from(path), 0);
            while at < bytes.len() {
                at += remains.take_in(&bytes[at..], number as u32, (&path, at)).unwrap_or(1);
            }
        }
        Ok(remains)
    }

    /// Takes in the batch that some bytes begin with, if they do, and returns its length.
    fn take_in(
        &mut self,
        bytes: &[u8],
        number: u32,
        (path, at): (&Arc<Path>, usize),
    ) -> Option<usize> {
        let field = |at| Some(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
        let (length, start) = (field(0).filter(|it| it % 256 == 0)? >> 8, field(8)?);
        let entries = bytes.get(HEADER..start)?;
        let items = &mut checked(bytes.get(start..length)?, number)?;
        let (are_sound, mut next) = (checked(entries, 0).is_some(), at + HEADER);
        for _ in 0..take::<u64>(items)? {
            let group = self.0.entry(take(items)?).or_default();
            match take::<(u8, u64)>(items)? {
                (1, 0) => {}
                (1, count) => {
                    let first: u64 = take(items)?;
                    group.entries.split_off(&first);
                    for index in first..first.checked_add(count)? {
                        let end = (at + HEADER)
                            .checked_add(take(items)?)
                            .filter(|&it| it <= at + start)?;
                        group.entries.extend(are_sound.then(|| (index, (path.clone(), next..end))));
                        next = end;
                    }
                }
                // These two are the commands to drop all entries, and those before an index.
                (2, 1) => *group = GroupRemains::default(),
                (2, 2) => group.entries = group.entries.split_off(&take(items)?),
                (3, 1) => match take::<(&[u8], &[u8])>(items)? {
                    (RECORD, mut value) => group.commit = take::<Record>(&mut value)?.commit,
                    (HASHES, mut value) => group.hashes = take(&mut value)?,
                    _ => {}
                },
                _ => return None,
            }
        }
        Some(length)
    }

    /// Stands for what is left of a group's log, whose store had `flushed` so far.
    pub fn fingerprint(&self, group: PartitionId, flushed: LogPosition) -> Result<Fingerprint> {
        let mut print = Fingerprint::at(flushed);
        let Some(GroupRemains { commit, hashes, entries }) = self.0.get(&group.0) else {
            return Ok(print);
        };
        let last_up_to =
            |end| entries.range(..=end).next_back().map_or(0, |it| *it.0).max(flushed.index.0);
        let (committed, last) = (last_up_to(*commit), last_up_to(u64::MAX));
        for index in Fingerprint::indexes(committed, last) {
            print.hashes.extend(hashes.get_key_value(&index));
            let Some(entry) = entries.get(&index).map(read_entry).transpose()? else { continue };
            let position = LogPosition { index: LogIndex(index), term: Term(entry.term) };
            print.hashes.insert(index, chain::hash_of(&entry));
            if index == committed && index > flushed.index.0 {
                print.committed = position;
            }
            if index == last && index > flushed.index.0 {
                print.last = position;
            }
        }
        Ok(print)
    }

    /// Its groups, each with the last index that it is known to have had.
    pub fn groups(&self) -> impl Iterator<Item = (PartitionId, LogIndex)> {
        self.0.iter().map(|(&group, GroupRemains { commit, entries, .. })| {
            let last = entries.keys().next_back().map_or(*commit, |last| *last.max(commit));
            (PartitionId(group), LogIndex(last))
        })
    }

    /// What is left of a group's entries after `index`.
    pub fn entries_after(
        &self,
        group: PartitionId,
        index: LogIndex,
    ) -> impl Iterator<Item = Result<Entry>> {
        let group = self.0.get(&group.0).into_iter();
        let later = group.flat_map(move |it| it.entries.range(index.0 + 1..));
        later.map(|it| read_entry(it.1).map(Entry::of))
    }

    /// Keeps those as a [`Tail`] in `dir`.
    pub fn keep_tail(&self, group: PartitionId, index: LogIndex, dir: &Path) -> Result<()> {
        Tail::write(dir, group, self.entries_after(group, index)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{MemberId, NodeId};

    use super::*;
    use crate::Options;
    use crate::disk::{Batch, Update};
    use crate::wal::Wal;

    #[test]
    fn damage_anywhere_costs_only_the_entries_of_its_batch() {
        let (me, group) = (MemberId { node: NodeId(1), incarnation: 0 }, PartitionId(300));
        for at in (0..1500).step_by(37) {
            let root = tempfile::tempdir().unwrap();
            let dir = root.path().join("log");
            let wal = Wal::open(&dir, me, &Options::default()).unwrap();
            for index in 1..=20 {
                let entry = eraftpb::Entry {
                    index,
                    term: 1,
                    data: vec![7; 50].into(),
                    ..Default::default()
                };
                let record = Record { commit: index - 1, last: index, ..Record::default() };
                let (reset, history, given_up) = Default::default();
                let updates =
                    vec![Update { group, reset, entries: vec![entry], record, history, given_up }];
                wal.write(&Batch { updates, ..Batch::default() }).unwrap();
            }
            drop(wal);
            let file = dir.join(format!("{:016}.{APPENDED}", 1));
            let mut bytes = fs::read(&file).unwrap();
            bytes[at] ^= 0x10;
            fs::write(file, bytes).unwrap();
            drop(Wal::open(&dir, me, &Options::default()));

            let remains = Remains::read(&dir).unwrap();
            let print = remains.fingerprint(group, LogPosition::default()).unwrap();
            assert_eq!((print.committed.index.0, print.last.index.0), (19, 20), "byte {at}");
            // Two sides of a fork may have one term, so a position alone would not do.
            assert_ne!(remains.fingerprint(group, print.last).unwrap().hash_at(LogIndex(20)), 0);
            let entries = &remains.0[&group.0].entries;
            assert!(entries.len() >= 19, "byte {at}");
            assert!(entries.iter().all(|(&index, it)| read_entry(it).unwrap().index == index));
        }
    }
}
