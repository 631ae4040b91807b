//! Files that keep the entries which a log gives up.
//!
//! Raft overwrites entries that never committed. But their holder cannot tell those from entries that a client was
//! told are saved, and that another disk has lost since. So it first writes them to a file. Nothing replays them.
//!
//! ```text
//! GROUP-INDEX-HASH.tail = header (index:u64 term:u64 length:u64 hash_of_data:u64 data)*
//! ```

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use trefoil_model::format::{HEADER_LEN, check_version, header};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, PartitionId, Result, Term};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::Entry;
use crate::disk::Disk;

/// The folder that has the files, beside that of the log.
pub const SET_ASIDE: &str = "set-aside";

/// A file with entries that a log has given up.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tail {
    /// Where it is.
    pub path: PathBuf,
    /// Whose entries they were.
    pub group: PartitionId,
    /// The first of them.
    pub first: LogIndex,
}

impl Tail {
    /// The tail at `path`, if that is named like one.
    pub fn at(path: &Path) -> Option<Self> {
        let mut fields = path.file_name()?.to_str()?.strip_suffix(".tail")?.split('-');
        let (group, first) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(Self { path: path.into(), group: PartitionId(group), first: LogIndex(first) })
    }

    /// Durably writes those of the entries that have data to a file in `dir`, if any has.
    pub fn write(
        dir: &Path,
        group: PartitionId,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Option<Self>> {
        let mut entries = entries.filter(|it| !it.as_ref().is_ok_and(|it| it.data.is_empty()));
        let Some(head) = entries.next().transpose()? else { return Ok(None) };
        let LogPosition { index: first, term } = head.position;
        // The log may write one tail of a group while its owner shortens another.
        let draft = dir.join(format!("{}-{}-{}.tail.new", group.0, first.0, term.0));
        fs::create_dir_all(dir)?;
        let (mut file, mut all) = (BufWriter::new(File::create(&draft)?), Xxh3::new());
        file.write_all(&header())?;
        for entry in [Ok(head)].into_iter().chain(entries) {
            let Entry { position, data } = entry?;
            let fields = [position.index.0, position.term.0, data.len() as u64, xxh3_64(&data)];
            let fields = fields.map(u64::to_le_bytes);
            all.update(fields.as_flattened());
            file.write_all(fields.as_flattened())?;
            file.write_all(&data)?;
        }
        file.flush()?;
        file.get_ref().sync_all()?;
        let path = dir.join(format!("{}-{}-{:016x}.tail", group.0, first.0, all.digest()));
        fs::rename(draft, &path)?;
        [dir, &dir.join("..")].iter().try_for_each(|dir| File::open(dir)?.sync_all())?;
        Ok(Some(Self { path, group, first }))
    }

    /// The same for entries that are in a log.
    pub(crate) fn copy(
        disk: &dyn Disk,
        dir: &Path,
        group: PartitionId,
        indexes: Range<u64>,
    ) -> Result<()> {
        let entries = indexes.filter_map(|index| disk.entry(group, index).transpose());
        if let Some(tail) = Self::write(dir, group, entries.map(|entry| entry.map(Entry::of)))? {
            tracing::info!(%group, "entries that it gives up are kept in {}", tail.path.display());
        }
        Ok(())
    }

    /// Reads its entries, one at a time.
    pub fn entries(&self) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
        let (mut file, mut header) = (BufReader::new(File::open(&self.path)?), [0; HEADER_LEN]);
        file.read_exact(&mut header)?;
        check_version(self.path.display(), &header)?;
        let damage = ErrorKind::Corrupt.error(format!("{} is damaged", self.path.display()));
        let mut next = move || {
            if file.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let (mut fields, mut data) = ([[0; 8]; 4], Vec::new());
            file.read_exact(fields.as_flattened_mut())?;
            let [index, term, length, hash] = fields.map(u64::from_le_bytes);
            (&mut file).take(length).read_to_end(&mut data)?;
            if xxh3_64(&data) != hash {
                return Err(damage.clone());
            }
            let position = LogPosition { index: LogIndex(index), term: Term(term) };
            Ok(Some(Entry { position, data: data.into() }))
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_tails_of_one_group_can_be_written_at_once() {
        let (dir, group) = (tempfile::tempdir().unwrap(), PartitionId(7));
        let entry = |index, term| {
            let position = LogPosition { index: LogIndex(index), term: Term(term) };
            Ok(Entry { position, data: format!("{index} of {term}").into() })
        };
        let mut inner = None;
        let meanwhile = std::iter::once_with(|| {
            inner = Tail::write(dir.path(), group, [entry(3, 2)].into_iter()).unwrap();
            entry(4, 1)
        });
        let outer = Tail::write(dir.path(), group, [entry(3, 1)].into_iter().chain(meanwhile));
        let data = |tail: Tail| Vec::from_iter(tail.entries().unwrap().map(|it| it.unwrap().data));
        assert_eq!(data(inner.unwrap()), ["3 of 2"]);
        assert_eq!(data(outer.unwrap().unwrap()), ["3 of 1", "4 of 1"]);
    }
}
