//! Applying the entries of [transactions](crate::transaction).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use trefoil_model::{
    LogPosition, Part, PartChange, PartNumbers, Result, Rows, Stamp, TransactionId,
};

use super::Replica;
use crate::View;
use crate::series::{Handle, written_series_bytes, written_series_limit};
use crate::transaction::prepared::Prepared;
use crate::transaction::staged::{Publish, StagedPart};
use crate::version::Version;
use crate::write::apply::{Change, Step, check_order};

/// From this backlog on, merges no longer wait for prepared commits. It is half of that which slows writers.
const MERGE_ANYWAY_FROM: u64 = 32;

/// The part of the backlog of merges that the last large commit has brought.
#[derive(Default)]
pub(super) struct CommitBacklog {
    /// Until it has all been flushed: its stamp, and the backlog before it.
    unflushed: Option<(Stamp, u64)>,
    own: u64,
}

impl CommitBacklog {
    /// Takes in the replica's whole backlog, and the stamp that its files have reached.
    pub fn note(&mut self, flushed: Stamp, backlog: u64) {
        self.own = self.unflushed.map_or(self.own.min(backlog), |it| backlog.saturating_sub(it.1));
        self.unflushed.take_if(|it| it.0 <= flushed);
    }
}

impl Replica {
    /// The [backlog](Self::merge_backlog) for which writers should be held back. That of the last large commit came
    /// all at once, and others' writes would be refused until it had been merged.
    pub fn merge_backlog_of_writers(&self) -> u64 {
        self.merge_backlog().saturating_sub(self.commit_backlog.lock().own)
    }

    /// Applies an entry that stages parts. One whose number it has already is ignored.
    pub fn stage(
        &self,
        position: LogPosition,
        transaction: TransactionId,
        parts: &[Part],
    ) -> Result<()> {
        let parts = Vec::from_iter(parts.iter().map(|part| (part.number, StagedPart::of(part))));
        self.finish_entry(position, |version| {
            let all = Arc::make_mut(&mut version.transactions);
            parts.into_iter().for_each(|(number, part)| all.add((transaction, number), part));
        })
    }

    /// Applies an entry that drops all of a transaction's parts.
    pub fn discard(&self, position: LogPosition, transaction: TransactionId) -> Result<()> {
        self.finish_entry(position, |version| {
            Arc::make_mut(&mut version.transactions).remove(transaction);
            version.dictionary.bare_series().settle(transaction, None);
        })?;
        self.take_prepared(transaction);
        Ok(())
    }

    /// Adds the new series of a branch's rows to the `shared` dictionary, where they have no rows yet. Says whether it could:
    /// the replica must still have that dictionary, with few such series, and the node room to keep it.
    pub(crate) fn add_series_of_branch(
        &self,
        shared: &Handle,
        part: (TransactionId, u32),
        rows: &Rows,
    ) -> Result<bool> {
        let growth = shared.growth(rows, &mut Default::default());
        let (_applying, mut applier) = (self.applying.lock(), self.applier.lock());
        let mut version = self.version();
        let has_room = version
            .dictionary
            .unkept_bytes()
            .is_none_or(|bytes| written_series_bytes() + bytes <= written_series_limit());
        let are_few = shared.bare_series().has_room(growth, shared.bytes());
        if !has_room || !are_few || !version.dictionary.is_same(shared) {
            return Ok(false);
        }
        self.wake(&mut version, &mut applier)?;
        version.dictionary.intern(rows);
        shared.bare_series().add(part, growth);
        applier.note_series(version.dictionary.len());
        Ok(true)
    }

    /// Does the work of publishing these parts ahead, for as long as that
    /// `is_wanted`. The replica must have every write up to `snapshot`, which should be fresh. No row changes.
    pub fn prepare(
        &self,
        (transaction, parts): (TransactionId, &PartNumbers),
        snapshot: Stamp,
        is_wanted: impl Fn() -> bool,
    ) -> Result<()> {
        self.prepared.lock().insert(transaction, None);
        let prepare = || {
            self.flush()?;
            let work =
                || Prepared::new((self, &self.view()), (transaction, parts), snapshot, &is_wanted);
            let first = work()?;
            if first.as_ref().is_some_and(Prepared::replaces_rows) {
                // A merge that had begun already may be rewriting the segments with those rows.
                drop(self.merging.read());
            }
            match first {
                Some(it) if !it.finds_its_segments(&self.version()) => {
                    drop(it);
                    work()
                }
                first => Ok(first),
            }
        };
        let outcome = prepare();
        let mut all = self.prepared.lock();
        match outcome {
            // The transaction may have ended meanwhile.
            Ok(Some(it)) if self.view().has_staged(transaction, parts) => {
                all.insert(transaction, Some(it));
                Ok(())
            }
            outcome => {
                all.remove(&transaction);
                outcome.map(drop)
            }
        }
    }

    /// Whether a transaction's commit has been [prepared](Self::prepare). That may yet prove void.
    pub fn has_prepared(&self, transaction: TransactionId) -> bool {
        self.prepared.lock().get(&transaction).is_some_and(Option::is_some)
    }

    fn take_prepared(&self, transaction: TransactionId) -> Option<Prepared> {
        self.prepared.lock().remove(&transaction).flatten()
    }

    /// Whether merges should wait, since a prepared commit may replace rows in the segments as they are.
    pub(super) fn spares_segments(&self) -> bool {
        self.prepared.lock().values().any(|it| it.as_ref().is_none_or(Prepared::replaces_rows))
            && self.merge_backlog() < MERGE_ANYWAY_FROM
    }

    /// Applies all the parts of a commit at once and durably, if what was prepared for it is still valid. Says whether it was.
    fn adopt(&self, mut prepared: Prepared, parts: &PartNumbers, last: Stamp) -> Result<bool> {
        self.directory.check_healthy()?;
        let _applying = self.applying.lock();
        let view = View(self.version().awake()?);
        check_order(view.last_write(), Stamp(last.0 + 1 - parts.len() as i64))?;
        if !prepared.is_valid(&view, parts)? {
            return Ok(false);
        }
        drop(view);
        // Segments hold nothing that is newer than the last flush.
        let _flushing = self.flushing.lock();
        self.flush_alone()?;
        let mut saved = self.saved.lock();
        let before = {
            // Waking and growing under one lock keeps the dictionary from being put away in between.
            let mut applier = self.applier.lock();
            let mut version = self.version();
            self.wake(&mut version, &mut applier)?;
            if !prepared.finds_its_segments(&version) {
                return Ok(false);
            }
            prepared.add_series(&version);
            version
        };
        self.widen_to(&prepared.table);
        let series_file = self.save_series(&before)?;
        prepared.shift_to(last);
        // These records only ever cause work to be done again, so they may be ahead if the commit fails.
        prepared.record_in(&before, last);
        self.is_at_rest.store(false, Relaxed);
        self.replacements_made.fetch_add(prepared.replacement_bytes(), Relaxed);
        self.commit_holding(&mut saved, None, |version, applier| {
            prepared.apply_to(version, last);
            version.series_file.clone_from(&series_file);
            version.flushed = version.applied;
            applier.into_iter().for_each(|it| it.note_last_times(&prepared.last_times));
        })?;
        Ok(true)
    }

    /// Applies the next part of an entry that publishes a commit. Says whether the entry is now applied, and the
    /// transaction's parts are dropped. The replica's last stamp tells which part is next, as for a
    /// [large write](Self::apply_part).
    ///
    /// A commit that is not above the last write changes no row. Nor does one of which a part is missing.
    pub fn publish_next(&self, position: LogPosition, publish: Publish) -> Result<bool> {
        let Publish { transaction, stamp: last, parts, tables } = publish;
        if position.index <= self.applied().index {
            return Ok(true);
        }
        let view = self.view();
        let is_due = view.last_write() < last
            && view.unfinished_write().is_none()
            && view.has_staged(transaction, parts);
        if is_due && view.staged_bytes(transaction, parts) >= self.options.buffer_bytes {
            let before = self.merge_backlog();
            *self.commit_backlog.lock() = CommitBacklog { unflushed: Some((last, before)), own: 0 };
        }
        drop(view);
        if let Some(prepared) = self.take_prepared(transaction).filter(|_| is_due) {
            let outcome = if self.adopt(prepared, parts, last)? { "adopted" } else { "void" };
            trefoil_resources::metrics::PREPARED_COMMITS.with([outcome]).inc();
        }
        let view = self.view();
        let (reached, first) = (view.last_write(), Stamp(last.0 + 1 - parts.len() as i64));
        let is_begun = view.unfinished_write() == Some(last);
        if reached < last && !parts.is_empty() && (is_begun || view.has_staged(transaction, parts))
        {
            let stamp = if is_begun { Stamp(reached.0 + 1) } else { first };
            check_order(reached, stamp)?;
            let number = parts.iter().nth((stamp.0 - first.0) as usize).expect("a part is left");
            let part = view.0.transactions.require((transaction, number))?.read()?;
            // A version that is still referred to would be copied.
            drop(view);
            match part.change {
                PartChange::Rows(rows) => {
                    let step = Step { id: None, stamp, rows: &rows.decode()? };
                    self.apply_rows(position, Some(step), Some(last))?;
                }
                PartChange::Deletion { rows, counted } => {
                    self.delete(position, (None, stamp), (&rows, counted), Some(last))?;
                }
            }
            if stamp < last {
                return Ok(false);
            }
        } else {
            drop(view);
        }
        self.finish_entry(position, |version| {
            let is_whole = version.transactions.has_all(transaction, parts);
            let published = (version.applied.stamp == last).then_some(parts);
            version.dictionary.bare_series().settle(transaction, published);
            let all = Arc::make_mut(&mut version.transactions);
            all.remove(transaction);
            if version.applied.stamp <= last && is_whole && !tables.is_empty() {
                Arc::make_mut(&mut all.last_commits).extend(tables.iter().map(|&it| (it, last)));
            }
            if version.applied.stamp < last {
                Change::default().commit(version, last);
            }
        })?;
        self.take_prepared(transaction);
        Ok(true)
    }

    /// Makes an edit that cannot fail, and moves past the entry, unless that has been applied already.
    fn finish_entry(&self, position: LogPosition, edit: impl FnOnce(&mut Version)) -> Result<()> {
        self.directory.check_healthy()?;
        let (_applying, _applier) = (self.applying.lock(), self.applier.lock());
        let mut current = self.current.write();
        if position.index > current.applied.position.index {
            let version = Arc::make_mut(&mut current);
            edit(version);
            version.applied.position = position;
        }
        Ok(())
    }
}
