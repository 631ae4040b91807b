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
//! A few new series go into the replica's own dictionary, where a series without rows does no harm. So a small transaction
//! costs the same in a table of any size. The dictionary is copied once rollbacks could leave many series
//! behind, or for a new value of a [listed](crate::ListedValues) tag, which all replicas must learn from the log alike.
//!
//! A branch takes room in the account [`BRANCHES`] before each part, and its views keep it charged. Its own chunks are
//! written to segments once they are as large as a memtable, or room is scarce. No manifest names those.

use std::sync::Arc;

use trefoil_model::{
    ErrorKind, PartChange, PartNumbers, Result, Rows, Stamp, Table, TimeRange, TransactionId,
};
use trefoil_resources::Charge;
use trefoil_resources::accounts::BRANCHES;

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
/// Applying a part takes so many times the memory of its decoded rows.
const PART_TIMES: usize = 4;
/// What is kept of each series once a branch is seated. That is worth it from one row for so many series on.
const SEAT_BYTES: usize = 16;
const SERIES_PER_ROW: usize = 64;
/// Fewer bytes of chunks than this are not worth a file.
const LEAST_SPILLED: usize = 64 << 10;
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
    /// Once it has new series in a dictionary of its own, the id of the first.
    pub(super) first_new_series: Option<usize>,
    /// Whether range deletions read their rows, to take them off its count and digest.
    pub(super) counts_deletions: bool,
    /// Covers the times of all its parts.
    pub(super) time: TimeRange,
    /// The memory of the replacements that the parts have made.
    pub(super) replacement_bytes: u64,
    /// Whether it may add series to the replica's dictionary.
    pub(super) may_share: bool,
    /// The rows that its parts have written.
    rows: usize,
    /// For the part that is being applied.
    room: Charge,
}

/// What a branch was made from.
struct Origin {
    /// Differs once the replica has been opened again, copied or renumbered.
    changes: u64,
    table: Arc<Table>,
    last_write: Stamp,
    last_time: i64,
    is_dormant: bool,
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
            ..Version::clone(&self.0)
        };
        (version.applied.stamp, version.applied.rows) = (Stamp(FIRST_STAMP.0 - 1), UNCOUNTED_ROWS);
        let (table, last_write) = (Arc::clone(&version.table), self.last_write());
        Ok(TransactionBranch {
            transaction,
            applied: Vec::new(),
            checked: 0,
            applier: Applier::for_branch(&version),
            version,
            origin: Origin {
                changes: self.0.changes.id,
                table,
                last_write,
                last_time: self.times().last,
                is_dormant: self.is_dormant(),
            },
            first_new_series: None,
            counts_deletions: false,
            time: range_of([]),
            replacement_bytes: 0,
            may_share: true,
            rows: 0,
            room: BRANCHES.open(),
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
    ///
    /// If the account has no room for a part, it stops, and gives the bytes that it must be [given](Self::give_room) to go on.
    pub fn extend(
        &mut self,
        replica: &Replica,
        view: &View,
        parts: &PartNumbers,
    ) -> Result<Option<usize>> {
        assert!(self.leads_to(view, parts), "a branch only gains parts");
        let mut next = parts.iter().skip(self.applied.len());
        let lack =
            next.find_map(|it| self.apply_part(replica, view, it).transpose()).transpose()?;
        // A scan holds its branches of all partitions at once.
        if self.version.buffer_bytes >= LEAST_SPILLED
            && (lack.is_some() || BRANCHES.used() > BRANCHES.limit() / 2)
        {
            self.spill(replica)?;
        }
        self.doze();
        Ok(lack)
    }

    /// Gives it the room for its next part.
    pub fn give_room(&mut self, room: Charge) {
        self.room = room;
    }

    /// Gives the bytes that it lacks, if it has not been applied for want of them.
    pub(super) fn apply_part(
        &mut self,
        replica: &Replica,
        view: &View,
        number: u32,
    ) -> Result<Option<usize>> {
        let staged = view.0.transactions.require((self.transaction, number))?;
        let dictionary = &self.version.dictionary;
        let to_read = dictionary.unkept_bytes().filter(|_| !dictionary.is_at_hand()).unwrap_or(0);
        let bytes = PART_TIMES * staged.summary.decoded_bytes + to_read as usize;
        let outcome = match self.lack_of(bytes) {
            None => {
                staged.read().and_then(|part| self.apply(replica, (number, part.change), bytes))
            }
            lack => Ok(lack),
        };
        self.room.set(0);
        let lack = outcome.inspect_err(|error| view.0.alarm.note(error))?;
        self.applied.extend(lack.is_none().then_some(number));
        Ok(lack)
    }

    /// Takes so much room for the next part, or gives the bytes to ask for. That is at most all that there can ever be.
    fn lack_of(&mut self, bytes: usize) -> Option<usize> {
        let bytes = bytes.min(2 * BRANCHES.limit());
        (!self.room.try_raise_to(bytes)).then_some(bytes)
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
        let dictionary = if self.has_own_series() { self.version.dictionary.bytes() } else { 0 };
        self.bytes_of_rows() as u64 + dictionary
    }

    fn has_own_series(&self) -> bool {
        !self.version.dictionary.is_empty() && self.version.dictionary.is_charged()
    }

    fn bytes_of_rows(&self) -> usize {
        let Version { memtable, segments, buffer_bytes, .. } = &self.version;
        let lists = size_of_val(&memtable[..]) + size_of_val(&segments[..]);
        lists + buffer_bytes + self.applier.bytes() + self.replacement_bytes as usize
    }

    fn recharge(&mut self) {
        let bytes = self.bytes_of_rows();
        let open = || Arc::new(BRANCHES.open().into());
        self.version.charge.get_or_insert_with(open).lock().set(bytes);
    }

    fn wake(&mut self) -> Result<()> {
        self.version.dictionary = self.version.dictionary.filled(&self.version.table)?;
        Ok(())
    }

    /// Lets go of a dormant replica's series, so that its readers borrow them as they do the replica's.
    fn doze(&mut self) {
        let Version { dictionary, series_file, .. } = &self.version;
        let has_all = series_file.as_ref().is_some_and(|it| it.series == self.version.series());
        if self.origin.is_dormant && has_all && !self.has_own_series() {
            self.version.dictionary = dictionary.emptied();
        }
    }

    /// The room that it has covers `bytes` for the change itself. It changes nothing if it lacks more.
    fn apply(
        &mut self,
        replica: &Replica,
        (number, change): (u32, PartChange),
        bytes: usize,
    ) -> Result<Option<usize>> {
        let stamp = Stamp(self.version.applied.stamp.0 + 1);
        self.wake()?;
        match change {
            PartChange::Rows(rows) => {
                let rows = rows.decode()?;
                if let lack @ Some(_) = self.make_ready_for(replica, (number, &rows), bytes)? {
                    return Ok(lack);
                }
                self.write(replica, &rows, stamp)?;
            }
            PartChange::Deletion { rows, .. } => {
                let removal =
                    Removal::in_branch(&self.version, &rows, stamp, self.counts_deletions)?;
                removal.commit(&mut self.version, stamp);
                self.cover([rows.time.first, rows.time.last]);
            }
        }
        self.recharge();
        if self.version.buffer_bytes >= replica.options().buffer_bytes {
            self.spill(replica)?;
        }
        if self.replacement_bytes > BRANCHES.limit() as u64 {
            return Err(ErrorKind::OutOfMemory
                .error("the transaction has changed too many stored rows to read their table again")
                .with_hint("Commit before reading the table, or give the nodes more --memory."));
        }
        Ok(None)
    }

    /// Gives it the columns, the dictionary and the seats for some rows, unless it lacks the room for those and `bytes` more.
    fn make_ready_for(
        &mut self,
        replica: &Replica,
        (number, rows): (u32, &Rows),
        bytes: usize,
    ) -> Result<Option<usize>> {
        let wider = self.version.table_for(rows);
        let has_other_tags = wider.as_ref().is_some_and(|it| it.tags != self.version.table.tags);
        let is_first_new = self.first_new_series.is_none()
            && self.version.dictionary.find(rows).is_none()
            && (has_other_tags || !self.share_series(replica, (number, rows))?);
        let copies = has_other_tags || is_first_new && !self.has_own_series();
        let series = self.version.dictionary.len();
        let seats = self.applier.is_unseated()
            && (has_other_tags || (self.rows + rows.len()) * SERIES_PER_ROW >= series);
        let more = usize::from(copies) * self.version.dictionary.bytes() as usize
            + usize::from(seats) * SEAT_BYTES * series;
        if let lack @ Some(_) = self.lack_of(bytes + more) {
            return Ok(lack);
        }

        let version = &mut self.version;
        wider.into_iter().for_each(|wider| self.applier.widen(version, wider));
        if copies && !has_other_tags {
            version.dictionary = Handle::holding(version.dictionary.copy());
        }
        if copies {
            version.dictionary.charge_to(BRANCHES.open());
        }
        if is_first_new {
            self.first_new_series = Some(version.dictionary.len());
        }
        if seats && self.applier.is_unseated() {
            let own = Some(self.time).filter(|it| !it.is_empty()).map_or(i64::MIN, |it| it.last);
            self.applier.seat_all(version.dictionary.len(), self.origin.last_time.max(own));
        }
        self.rows += rows.len();
        Ok(None)
    }

    /// Adds the new series of a part's rows to the replica's dictionary, if they may go there. Says whether it has.
    fn share_series(&self, replica: &Replica, (number, rows): (u32, &Rows)) -> Result<bool> {
        let shared = &self.version.dictionary;
        Ok(self.may_share
            && shared.lists_tags_of(rows)
            && replica.add_series_of_branch(shared, (self.transaction, number), rows)?)
    }

    fn write(&mut self, replica: &Replica, rows: &Rows, stamp: Stamp) -> Result<()> {
        self.cover(rows.keys.times.iter().copied());
        let version = &mut self.version;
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
        self.wake()?;
        let (stamp, version) = (self.version.applied.stamp, &mut self.version);
        let own = version.memtable.split_off(self.applier.frozen);
        if !own.is_empty() {
            let segments = segments_of(replica, version, &own, stamp)?;
            version.add_segments(&segments, stamp, std::iter::empty());
        }
        version.buffer_bytes = 0;
        // Earlier views still have those chunks, and keep the charge for them.
        version.charge = None;
        self.recharge();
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
