//! Branches: a replica's rows at a snapshot, with one transaction's staged parts applied to them.
//!
//! A branch is a copy of a [`Version`], which shares all chunks and segments with the replica. Later writes are not
//! taken out of it. Instead, the parts are applied with stamps *below* all real ones, they look up the rows that
//! were live at the snapshot, and the branch is read at the snapshot. So making one costs the same however much has
//! been written, flushed or merged since.
//!
//! A row may thus have two replacements, one from the branch and one from a later write. Readers go by the stamp, and
//! see only the first. A merge or an audit would not, so neither is ever run on the shared chunks and segments.
//!
//! The replica's dictionary is shared until a part brings a new series, and is then copied. The branch's own chunks
//! are written to segments once they are as large as a memtable. No manifest names those.

use std::sync::Arc;

use trefoil_model::{
    ErrorKind, PartChange, PartNumbers, Result, Rows, Stamp, Table, TimeRange, TransactionId,
};
use trefoil_resources::Budget;

use super::guard::Repeated;
use crate::memtable::Chunk;
use crate::replacements::WithReplacements;
use crate::rowset::{Visibility, range_of};
use crate::segment::Segment;
use crate::series::Handle;
use crate::version::Version;
use crate::write::apply::{Applier, Step};
use crate::write::delete::Removal;
use crate::{Replica, View};

/// The stamp of a branch's first part. Stamps that are issued are not negative.
pub(super) const FIRST_STAMP: Stamp = Stamp(-(1 << 40));
/// The replacements of one branch may take this share of the node's budget.
const REPLACEMENTS_SHARE: u64 = 8;
/// A branch does not know how many rows its snapshot has. Its count starts here, so that it stays above zero.
pub(super) const UNCOUNTED_ROWS: u64 = u64::MAX / 2;

/// A replica's rows at a snapshot, with some of one transaction's parts applied.
pub struct TransactionBranch {
    transaction: TransactionId,
    /// The numbers of the parts that have been applied.
    applied: Vec<u32>,
    /// How many of those have passed [`Self::check_guards`].
    checked: usize,
    /// Its `present` is the snapshot, and its last stamp is that of the last part.
    pub(super) version: Version,
    /// Its `frozen` chunks are the replica's.
    applier: Applier,
    origin: Origin,
    /// Once it has a dictionary of its own, the id of the first series that a part has added to that.
    pub(super) first_new_series: Option<usize>,
    /// Whether range deletions read their rows, to take them off its count and digest.
    pub(super) counts_deletions: bool,
    /// Covers the times of all its parts.
    pub(super) time: TimeRange,
    /// The memory of the replacements that the parts have made.
    pub(super) replacement_bytes: u64,
}

/// What a branch was made from.
struct Origin {
    /// Differs once the replica has been opened again, copied or renumbered.
    changes: u64,
    table: Arc<Table>,
    last_write: Stamp,
}

impl View {
    /// A branch without any part yet. The view must have every write up to `snapshot`.
    pub fn branch(&self, transaction: TransactionId, snapshot: Stamp) -> Result<TransactionBranch> {
        self.0.check_readable(snapshot)?;
        assert!(snapshot.0 >= 0, "a snapshot is above the stamps of a branch's parts");
        let mut version = Version {
            present: snapshot,
            buffer_bytes: 0,
            donors_horizon: Visibility::ALWAYS,
            midway: Arc::default(),
            transactions: Arc::default(),
            flushed_transactions: Arc::default(),
            changes: Arc::default(),
            repeats: Arc::default(),
            ..Version::clone(&*self.0.awake()?)
        };
        (version.applied.stamp, version.applied.rows) = (Stamp(FIRST_STAMP.0 - 1), UNCOUNTED_ROWS);
        let (table, last_write) = (Arc::clone(&version.table), self.last_write());
        Ok(TransactionBranch {
            transaction,
            applied: Vec::new(),
            checked: 0,
            applier: Applier::for_branch(&version, self.times().last),
            version,
            origin: Origin { changes: self.0.changes.id, table, last_write },
            first_new_series: None,
            counts_deletions: false,
            time: range_of([]),
            replacement_bytes: 0,
        })
    }
}

impl TransactionBranch {
    /// The stamp of the replica's rows that it has.
    pub fn snapshot(&self) -> Stamp {
        self.version.present
    }

    /// Whether it can be [extended](Self::extend) to these parts, by a later view of the same replica.
    pub fn leads_to(&self, view: &View, parts: &PartNumbers) -> bool {
        view.0.changes.id == self.origin.changes
            && Arc::ptr_eq(&view.0.table, &self.origin.table)
            && parts.iter().take(self.applied.len()).eq(self.applied.iter().copied())
    }

    /// Whether the view's rows at `snapshot` are known to be those that it began with.
    pub fn is_based_on(&self, view: &View, snapshot: Stamp) -> bool {
        self.snapshot().min(self.origin.last_write) == snapshot.min(view.last_write())
    }

    /// Applies those of `parts` that it lacks, from a view of `replica`. After an error it must be dropped.
    pub fn extend(&mut self, replica: &Replica, view: &View, parts: &PartNumbers) -> Result<()> {
        assert!(self.leads_to(view, parts), "a branch only gains parts");
        parts.iter().skip(self.applied.len()).try_for_each(|it| self.apply_part(replica, view, it))
    }

    pub(super) fn apply_part(&mut self, replica: &Replica, view: &View, number: u32) -> Result<()> {
        let staged = view.0.transactions.require((self.transaction, number))?;
        let outcome = staged.read().and_then(|part| self.apply(replica, part.change));
        outcome.inspect_err(|error| view.0.alarm.note(error))?;
        self.applied.push(number);
        Ok(())
    }

    /// Fails with `Conflict` if a part was worked out from rows that are older than the snapshot's, and have changed.
    /// The transaction could not commit, and its queries would see a state that no order of transactions gives.
    pub fn check_guards(&mut self, view: &View) -> Result<()> {
        for &number in &self.applied[self.checked..] {
            let part = view.0.transactions.require((self.transaction, number))?;
            // The coordinator has checked older changes, since it does so every minute.
            if let Some(guard) = part.summary.guard.filter(|&it| it < self.snapshot())
                && view.has_part_changed(part, guard.max(view.0.horizon()), Repeated::IsIgnored)?
            {
                return Err(ErrorKind::Conflict
                    .error("another write has changed rows that the transaction has changed too")
                    .with_hint("Run the transaction again."));
            }
        }
        self.checked = self.applied.len();
        Ok(())
    }

    /// Its rows, which are to be read at the view's [`last_write`](View::last_write).
    pub fn view(&self) -> View {
        // Cached answers go by the id of the changes, and every extension has the same stamp.
        let mut version = Version { changes: Arc::default(), ..self.version.clone() };
        version.applied.stamp = version.present;
        View(Arc::new(version))
    }

    /// About the memory that it does not share with the replica.
    pub fn bytes(&self) -> u64 {
        let dictionary = self.first_new_series.map_or(0, |_| self.version.dictionary.bytes());
        let shared =
            size_of_val(&self.version.memtable[..]) + size_of_val(&self.version.segments[..]);
        let own = self.version.buffer_bytes + self.applier.bytes();
        (shared + own) as u64 + dictionary + self.replacement_bytes
    }

    fn apply(&mut self, replica: &Replica, change: PartChange) -> Result<()> {
        let stamp = Stamp(self.version.applied.stamp.0 + 1);
        match change {
            PartChange::Rows(rows) => self.write(replica, &rows.decode()?, stamp)?,
            PartChange::Deletion { rows, .. } => {
                let removal =
                    Removal::in_branch(&self.version, &rows, stamp, self.counts_deletions)?;
                removal.commit(&mut self.version, stamp);
                self.cover([rows.time.first, rows.time.last]);
            }
        }
        if self.version.buffer_bytes >= replica.options().buffer_bytes {
            self.spill(replica)?;
        }
        if self.replacement_bytes > Budget::current().total() / REPLACEMENTS_SHARE {
            return Err(ErrorKind::OutOfMemory
                .error("the transaction has changed too many stored rows to read their table again")
                .with_hint("Commit before reading the table, or give the nodes more --memory."));
        }
        Ok(())
    }

    fn write(&mut self, replica: &Replica, rows: &Rows, stamp: Stamp) -> Result<()> {
        self.cover(rows.keys.times.iter().copied());
        let version = &mut self.version;
        if let Some(wider) = version.table_for(rows) {
            self.applier.widen(version, wider);
        }
        if self.first_new_series.is_none() && version.dictionary.find(rows).is_none() {
            version.dictionary = Handle::holding(version.dictionary.copy());
            self.first_new_series = Some(version.dictionary.len());
        }
        let (step, block_rows) = (Step { id: None, stamp, rows }, replica.options().block_rows);
        let mut change = self.applier.resolve(version, step, false, block_rows)?;
        let mut segments = Vec::new();
        if let Some(rows) = change.oversize.take() {
            change =
                self.applier.resolve_in_slices(version, (&rows, stamp), block_rows, |chunks| {
                    segments_of(replica, version, chunks, stamp)
                        .map(|written| segments.extend(written))
                })?;
        }
        self.replacement_bytes += change.replacement_bytes();
        change.commit(version, stamp);
        if !segments.is_empty() {
            version.add_segments(&segments, stamp, std::iter::empty());
        }
        Ok(())
    }

    fn cover(&mut self, times: impl IntoIterator<Item = i64>) {
        let so_far =
            [self.time.first, self.time.last].into_iter().filter(|_| !self.time.is_empty());
        self.time = range_of(so_far.chain(times));
    }

    /// Turns its own chunks into segments.
    pub(super) fn spill(&mut self, replica: &Replica) -> Result<()> {
        let (stamp, version) = (self.version.applied.stamp, &mut self.version);
        let own = version.memtable.split_off(self.applier.frozen);
        if !own.is_empty() {
            let segments = segments_of(replica, version, &own, stamp)?;
            version.add_segments(&segments, stamp, std::iter::empty());
        }
        version.buffer_bytes = 0;
        Ok(())
    }
}

/// Writes chunks of a branch's `version` into the replica's folder. The files go with their last reader.
fn segments_of(
    replica: &Replica,
    version: &Version,
    chunks: &[WithReplacements<Chunk>],
    stamp: Stamp,
) -> Result<Vec<Arc<Segment>>> {
    replica.prepare_folder()?;
    replica.rewriter(version, stamp).flush(chunks)
}
