//! What entries would do that no running log has: those of a [`Tail`], or of the log on a disk that is kept.

use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};

use serde::Serialize;
use trefoil_log::{Entry, Remains, Tail};
use trefoil_model::{
    Deletion, Error, ErrorKind, LogIndex, Part, PartChange, PartNumbers, PartitionId, Parts,
    Result, TransactionId,
};

use super::{Command, apply};
use crate::catalog::voter::requested_change;

/// What an entry does.
pub enum Logged {
    /// It writes these rows, or deletes them by their keys.
    Rows(Parts),
    /// It deletes a range of rows.
    Deletion(Deletion),
    /// It keeps parts of a transaction, which count only if that commits them.
    Staged(TransactionId, Vec<Part>),
    /// It ends a transaction, which has committed these parts. There is none if it was rolled back.
    Ended(TransactionId, PartNumbers),
    /// It changes the catalog.
    Catalog(String),
}

impl Logged {
    /// Nothing, for an entry that nobody could miss.
    pub(super) fn of(group: PartitionId, entry: &Entry) -> Result<Option<Self>> {
        if group == PartitionId::CATALOG {
            return Ok(requested_change(entry).map(|change| Self::Catalog(format!("{change:?}"))));
        }
        Ok(apply::decode(entry)?.and_then(|command| match command {
            Command::Write { rows, .. } => Some(Self::Rows(rows)),
            Command::Delete { delete, .. } | Command::DeleteAsCounted { delete, .. } => {
                Some(Self::Deletion(delete.rows))
            }
            Command::Stage { transaction, parts } => Some(Self::Staged(transaction, parts)),
            Command::Publish { transaction, parts, .. } => Some(Self::Ended(transaction, parts)),
            Command::Discard { transaction } => {
                Some(Self::Ended(transaction, PartNumbers::default()))
            }
            Command::Verify | Command::Install { .. } => None,
        }))
    }

    /// A hash of its changes, which is the same if they are sent again. The end of a transaction has none, since
    /// leaders log that again from what the catalog says.
    pub(super) fn key(&self) -> Option<u64> {
        fn add(hasher: &mut DefaultHasher, change: &impl Serialize) {
            hasher.write(&postcard::to_stdvec(change).expect("plain data serialises"));
        }
        let hasher = &mut DefaultHasher::new();
        match self {
            Self::Rows(parts) => parts.iter().for_each(|rows| add(hasher, rows)),
            Self::Deletion(rows) => add(hasher, rows),
            Self::Staged(_, parts) => parts.iter().for_each(|part| match &part.change {
                PartChange::Rows(rows) => add(hasher, rows),
                PartChange::Deletion { rows, .. } => add(hasher, rows),
            }),
            Self::Catalog(change) => add(hasher, change),
            Self::Ended(..) => return None,
        }
        Some(hasher.finish())
    }
}

/// Some entries of one group.
pub struct Excerpt {
    /// The tail, or the log's folder.
    pub path: PathBuf,
    /// The group.
    pub partition: PartitionId,
    /// Those that could be read, in order.
    pub entries: Vec<(LogIndex, Logged)>,
    /// Why the others could not.
    pub failures: Vec<Error>,
}

impl Excerpt {
    fn new(path: &Path, partition: PartitionId) -> Self {
        Self { path: path.into(), partition, entries: Vec::new(), failures: Vec::new() }
    }

    /// Reads a tail, if `path` is named like one.
    pub fn of_tail(path: &Path) -> Option<Self> {
        let tail = Tail::at(path)?;
        let mut excerpt = Self::new(path, tail.group);
        match tail.entries() {
            Ok(entries) => entries.for_each(|entry| excerpt.add(entry)),
            Err(error) => excerpt.add(Err(error)),
        }
        Some(excerpt)
    }

    /// Reads the log in `dir`, damaged or not, and changes nothing. It has one excerpt for each partition
    /// for which `flushed` gives the index up to which a replica's files have its entries.
    pub fn of_log(
        dir: &Path,
        mut flushed: impl FnMut(PartitionId) -> Option<LogIndex>,
    ) -> Result<Vec<Self>> {
        let remains = Remains::read(dir).map_err(|error| error.context(dir.display()))?;
        let groups = remains.groups().filter(|it| it.0 != PartitionId::CATALOG);
        let of_group = |(partition, last): (PartitionId, LogIndex)| {
            let (mut excerpt, flushed) = (Self::new(dir, partition), flushed(partition)?);
            // A group's first index is not known, so nothing is missed before the first flush.
            let mut next = (flushed.0 > 0).then_some(flushed.0 + 1);
            for entry in remains.entries_after(partition, flushed) {
                if let Ok(Entry { position, .. }) = &entry {
                    excerpt.note_gap(next.replace(position.index.0 + 1), position.index.0);
                }
                excerpt.add(entry);
            }
            excerpt.note_gap(next, last.0 + 1);
            Some(excerpt)
        };
        Ok(groups.filter_map(of_group).collect())
    }

    fn add(&mut self, entry: Result<Entry>) {
        let read = |entry: Entry| {
            Ok(Logged::of(self.partition, &entry)?.map(|it| (entry.position.index, it)))
        };
        match entry.and_then(read) {
            Ok(logged) => self.entries.extend(logged),
            Err(error) => self.failures.push(error.context(self.path.display())),
        }
    }

    fn note_gap(&mut self, expected: Option<u64>, found: u64) {
        if let Some(first) = expected.filter(|&it| it < found) {
            let (last, partition) = (found - 1, self.partition);
            let gap = format!("entries {first} to {last} of partition {partition} are damaged");
            self.add(Err(ErrorKind::Corrupt.error(gap)));
        }
    }
}
