//! The changes of rows that wait for their transaction's end.
//!
//! Most writes are saved at once. A deletion waits, so that a transaction which fails before it has put other rows in
//! their place loses none. So do rows for columns that a rollback would change, and whatever follows either,
//! in any table. They are then [saved](saving) together.
//!
//! The transaction's own queries are [shown](Unsaved) them. All are saved early if they are too many for that, or for their memory.

mod saving;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use trefoil_catalog::{Catalog, table_was_dropped};
use trefoil_cluster::{Cluster, Counted, Recency, Snapshot, Unsaved};
use trefoil_model::{
    Assignment, Deletion, EncodedRows, ErrorKind, Expectation, Gathered, OnConflict, Result, Rows,
    Scope, Sender, Stamp, TableId,
};
use trefoil_sql::off_the_reactor;

use super::guard::{MAX_OWN_KEYS, SavedEarly};
use super::waiting::{Waiting, only};
use super::{Budget, Progress, collisions, passed_over};
use crate::effects::{Effect, Moment};

/// Replicas can compare rows only with those of the last ten minutes.
const VERIFY_EVERY: Duration = Duration::from_secs(60);

/// What came of [`Deferred::add`].
pub(super) struct Added {
    /// The rows that were left out, since an earlier statement has deleted them, or by `DO NOTHING`.
    pub gone: usize,
    pub has_room: bool,
}

/// One connection's changes that wait.
pub(crate) struct Deferred {
    cluster: Arc<dyn Cluster>,
    sender: Sender,
    progress: Arc<Mutex<Progress>>,
    recency: Recency,
    memory: Budget,
    tables: Mutex<BTreeMap<TableId, Waiting>>,
    /// For each table, those that the transaction has written from it.
    copies: Mutex<BTreeMap<TableId, BTreeSet<TableId>>>,
    /// What the transaction's guard has yet to hear of.
    saved_early: Mutex<Vec<SavedEarly>>,
    /// Held while the columns of a transaction that was rolled back are on their way back to the catalog.
    pub giving_back: Arc<tokio::sync::RwLock<()>>,
}

impl Deferred {
    pub fn new(
        (cluster, sender): (Arc<dyn Cluster>, Sender),
        progress: Arc<Mutex<Progress>>,
        recency: Recency,
        memory: Budget,
    ) -> Self {
        Self {
            giving_back: Arc::default(),
            cluster,
            sender,
            progress,
            recency,
            memory,
            tables: Mutex::default(),
            copies: Mutex::default(),
            saved_early: Mutex::default(),
        }
    }

    /// The tables that have any, in the order of their saving. That has a copy saved before its source loses anything.
    pub fn tables(&self) -> Vec<TableId> {
        let tables = self.tables.lock();
        let (mut next, mut order, mut seen) =
            (Vec::from_iter(tables.keys().copied()), Vec::new(), BTreeSet::new());
        next.sort_by_cached_key(|id| {
            Reverse((
                tables[id].only_deletes(),
                tables[id].loses_values(),
                tables[id].first_change(),
            ))
        });
        while let Some(id) = next.pop() {
            if seen.insert(id) {
                next.push(id);
                let copies = self.copies.lock();
                next.extend(copies.get(&id).into_iter().flatten().filter(|it| !seen.contains(it)));
            } else if tables.contains_key(&id) && !order.contains(&id) {
                order.push(id);
            }
        }
        order
    }

    /// Takes note of a statement that writes to one table what it reads of others.
    pub fn note_copy(&self, sources: impl Iterator<Item = TableId>, target: TableId) {
        let mut copies = self.copies.lock();
        sources
            .filter(|it| *it != target)
            .for_each(|it| _ = copies.entry(it).or_default().insert(target));
    }

    pub fn writes_column(&self, table: TableId, at: usize) -> bool {
        self.has(table) && self.tables.lock()[&table].columns.contains(&at)
    }

    /// The columns that a catalog shows and whose values they may overwrite, and the tables from which they delete.
    pub fn losses(&self, catalog: &Catalog) -> Result<BTreeSet<(TableId, Option<usize>)>> {
        let mut all = BTreeSet::new();
        for (&id, waiting) in self.tables.lock().iter() {
            let table = &catalog.tables.get(&id).ok_or_else(table_was_dropped)?.table;
            let lost = off_the_reactor(waiting.bytes, || waiting.losses(table))?;
            all.extend(lost.into_iter().map(|it| (id, it)));
        }
        Ok(all)
    }

    /// A table's changes for a statement to read, unless they are too many.
    pub fn show(&self, table: TableId, scope: Option<&Scope>) -> Result<Option<Unsaved>> {
        let show = |it: &mut Waiting| off_the_reactor(it.bytes, || it.shown(table, scope));
        self.tables.lock().get_mut(&table).map_or(Ok(None), show)
    }

    pub fn is_empty(&self) -> bool {
        self.tables.lock().is_empty()
    }

    /// Those of several that could refuse a new key when another has been saved.
    pub fn tables_to_hold(&self) -> Vec<TableId> {
        let tables = self.tables.lock();
        let changed = tables.iter().filter(|it| it.1.first_change().is_some());
        let are_several = changed.clone().count() > 1;
        changed.filter(|it| are_several && it.1.adds_keys()).map(|it| *it.0).collect()
    }

    /// Whether they do more than delete.
    pub fn adds_values(&self) -> bool {
        !self.tables.lock().values().all(Waiting::only_deletes)
    }

    /// Whether a deletion or an update is among them.
    pub fn loses_values(&self) -> bool {
        self.tables.lock().values().any(Waiting::loses_values)
    }

    /// Whether any that a query would see wait for a table.
    pub fn has(&self, table: TableId) -> bool {
        self.tables.lock().get(&table).is_some_and(|it| it.first_change().is_some())
    }

    /// Whether any came before the statement that is running.
    pub(super) fn had_changes(&self, table: TableId) -> bool {
        let now = self.progress.lock().effects.now;
        self.tables.lock().get(&table).and_then(Waiting::first_change).is_some_and(|it| it < now)
    }

    /// Whether the table's rows are the stored ones, but for some whose keys are listed.
    pub fn only_deletes_keys(&self, table: TableId) -> bool {
        self.tables.lock().get(&table).is_none_or(|it| it.series.is_none() && it.only_deletes())
    }

    /// Gives up those for a table that is being dropped, unless they would add to what the trash gets.
    pub fn forget_dropped(&self, table: TableId) {
        self.tables.lock().retain(|id, it| *id != table || !it.only_deletes());
    }

    /// Gives up all from this moment on.
    pub fn roll_back(&self, to: Moment) {
        if to == Moment::default() {
            self.copies.lock().clear();
            self.saved_early.lock().clear();
        }
        self.tables.lock().retain(|_, it| {
            if it.began < to {
                off_the_reactor(it.bytes, || it.roll_back(to));
            }
            it.began < to
        });
    }

    /// Has the writes that follow a deletion wait, even if that finds no row.
    pub fn begin(&self, table: TableId, seen: Stamp) -> Result<()> {
        self.change((table, seen), |_, _| Ok(()))
    }

    fn change<T>(
        &self,
        (table, seen): (TableId, Stamp),
        change: impl FnOnce(&mut Waiting, Moment) -> Result<T>,
    ) -> Result<T> {
        let catalog = self.cluster.catalog();
        let entry = catalog.tables.get(&table).ok_or_else(table_was_dropped)?;
        let now = self.progress.lock().effects.now;
        let mut tables = self.tables.lock();
        let waiting = tables
            .entry(table)
            .or_insert_with(|| Waiting::new(now, (seen, entry.table_as_of(seen))));
        change(waiting, now)
    }

    /// Has the commit give this error, if it finds that a row would change a value which was stored meanwhile.
    pub(super) fn note_collision(
        &self,
        table: (TableId, Stamp),
        error: trefoil_model::Error,
    ) -> Result<()> {
        self.change(table, |waiting, _| {
            waiting.collision = error;
            Ok(())
        })
    }

    /// Keeps the deletion of whole series from a table for which [only deletions](Self::only_deletes_keys) wait.
    /// Returns how many of its rows those have left.
    pub async fn add_series(&self, table: TableId, counted: Counted) -> Result<u64> {
        if self.has(table) {
            // Their rows must have been there to be counted.
            Box::pin(self.verify()).await?;
        }
        self.change((table, counted.stamp), |waiting, now| {
            let gone = off_the_reactor(waiting.bytes, || waiting.keys_within(&counted.rows))?;
            let left = counted.total().saturating_sub(gone as u64);
            waiting.series = Some((now, counted));
            Ok(left)
        })
    }

    /// Keeps a batch of a statement whose snapshot is `seen`.
    pub(super) async fn add(
        &self,
        effect: Effect,
        seen: Stamp,
        rows: Gathered,
        is_serializable: bool,
    ) -> Result<Added> {
        let table = (effect.table().expect("rows have a table"), seen);
        let mut added = Added { gone: rows.rows(), has_room: true };
        let decode = |part: EncodedRows| off_the_reactor(part.size(), || part.decode());
        for part in rows.earlier.into_iter().map(decode).chain(rows.last.map(Ok)) {
            let part = self.sift(table, effect, part?, is_serializable).await?;
            self.check_stored_values(table, &part).await?;
            added.gone -= part.len();
            added.has_room &= self.change(table, |waiting, at| {
                waiting.columns.extend(&rows.columns);
                off_the_reactor(part.len() + waiting.bytes, || {
                    waiting.push(&part, (effect, at), &self.memory)
                })
            })?;
        }
        Ok(added)
    }

    /// Fails if a [rounded](trefoil_model::Rounded) row would change a stored value that the transaction has left alone.
    async fn check_stored_values(&self, table: (TableId, Stamp), rows: &Rows) -> Result<()> {
        if rows.rounded.is_empty() || rows.values.is_empty() {
            return Ok(());
        }
        let suspects = self.change(table, |it, _| {
            Ok(off_the_reactor(rows.len() + it.bytes, || it.rounded_and_untouched(rows)))
        })?;
        if !suspects.is_empty()
            && self.cluster.find_stored(table.1, table.0, &suspects).await?.contains(&true)
        {
            return Err(collisions::collision_with_stored());
        }
        Ok(())
    }

    /// For each of these rows, whether the transaction sees one with its key. The stored ones may have to stay until its commit.
    pub(super) async fn are_taken(
        &self,
        table: (TableId, Stamp),
        rows: &Rows,
        must_stay: bool,
    ) -> Result<Vec<bool>> {
        let known = self.change(table, |it, _| {
            Ok(off_the_reactor(rows.len() + it.bytes, || it.are_taken(rows)))
        })?;
        let unknown =
            only(&Rows::new(rows.keys.clone(), Vec::new()), |(_, row)| known[row].is_none());
        let stored = match unknown.is_empty() {
            true => Vec::new(),
            false => self.cluster.find_stored(table.1, table.0, &unknown).await?,
        };
        if must_stay && stored.contains(&true) {
            let found = only(&unknown, |(_, row)| stored[row]);
            self.change(table, |it, _| it.passed_over.add(&found, &self.memory))?;
        }
        let mut stored = stored.into_iter();
        Ok(known.into_iter().map(|it| it.or_else(|| stored.next()) == Some(true)).collect())
    }

    /// The rows that their statement does not pass over. Fails if one must be new, and is not.
    async fn sift(
        &self,
        table: (TableId, Stamp),
        effect: Effect,
        rows: Rows,
        is_serializable: bool,
    ) -> Result<Rows> {
        if matches!(effect, Effect::Deleted(_) | Effect::Updated(_)) {
            return self
                .change(table, |it, _| Ok(off_the_reactor(rows.len(), || it.not_deleted(&rows))));
        } else if !matches!(rows.on_conflict, OnConflict::Fail | OnConflict::Nothing) {
            return Ok(rows);
        }
        let must_stay = is_serializable && rows.on_conflict == OnConflict::Nothing;
        let are_taken = self.are_taken(table, &rows, must_stay).await?;
        let new = only(&rows, |(_, row)| !are_taken[row]);
        match rows.on_conflict {
            OnConflict::Fail if new.len() < rows.len() => Err(Expectation::Absent.error()),
            // They are counted as new, so the commit must not pass over them.
            OnConflict::Nothing => {
                let rules = vec![Assignment::New; new.values.len()].into();
                Ok(Rows { on_conflict: OnConflict::UpdateAsRead(table.1, rules), ..new })
            }
            _ => Ok(new),
        }
    }

    /// Fails if others have written what would have a partition refuse its share. Nothing is saved yet.
    pub async fn verify(&self) -> Result<()> {
        for table in self.tables() {
            let snapshot = self.check(table).await?;
            let of = |it: &Waiting| (it.verified, it.series.clone());
            let (verified, mut series) = of(&self.tables.lock()[&table]);
            if let Some((_, counted)) = &mut series {
                *counted = self.count_again(table, counted.clone(), &snapshot).await?;
                counted.has_waited = true;
            }
            if self.is_written_since(table, verified, &snapshot) {
                let of = |it: &Waiting| off_the_reactor(it.bytes, || it.expectations());
                let keys = of(&self.tables.lock()[&table])?;
                self.cluster.check_ahead(snapshot.stamp, table, keys).await?;
                let keys = self.tables.lock()[&table].passed_over.keys()?;
                passed_over::check_still_stored(&*self.cluster, (table, snapshot.stamp), keys)
                    .await?;
            }
            let note = |it: &mut Waiting| (it.verified, it.series) = (snapshot.stamp, series);
            self.tables.lock().entry(table).and_modify(note);
        }
        Ok(())
    }

    /// The same, if that was last done a while before this stamp.
    pub async fn keep_verified(&self, now: Stamp) -> Result<()> {
        let is_due = self.tables.lock().values().any(|it| it.verified.plus(VERIFY_EVERY) < now);
        if is_due { Box::pin(self.verify()).await } else { Ok(()) }
    }

    /// A fresh snapshot that has been [checked](Self::check_at), once no other transaction holds a table.
    pub async fn check(&self, table: TableId) -> Result<Snapshot> {
        self.cluster.turnstile().until_open(table, self.sender.author).await;
        let snapshot = self.cluster.snapshot(None).await?;
        self.check_at(&snapshot, Some(table)).map(|()| snapshot)
    }

    /// Fails if others have changed what the statements meant that wait for one table, or for any.
    pub fn check_at(&self, snapshot: &Snapshot, only: Option<TableId>) -> Result<()> {
        let tables = self.tables.lock();
        let mut meant = tables.iter().filter(|it| only.is_none_or(|only| only == *it.0));
        meant.try_for_each(|(table, waiting)| waiting.meaning().check(*table, snapshot))
    }

    /// Saves all before the commit. What stays after a failure must be the first statements, and no others.
    pub async fn save_early(&self) -> Result<()> {
        Box::pin(self.verify()).await?;
        let changed = self.tables().into_iter().filter(|&it| self.has(it));
        let deleted = |it| (it, self.tables.lock()[&it].deleted_keys(MAX_OWN_KEYS));
        let changed = Vec::from_iter(changed.map(deleted));
        Box::pin(self.save(|_| false)).await?;
        let stamp = self.cluster.snapshot(None).await?.stamp;
        let saved =
            changed.into_iter().map(|(table, deleted)| SavedEarly { table, stamp, deleted });
        self.saved_early.lock().extend(saved);
        Ok(())
    }

    pub fn take_saved_early(&self) -> Vec<SavedEarly> {
        std::mem::take(&mut self.saved_early.lock())
    }

    /// Deletes whole series at once, for the statement of this moment.
    pub async fn delete(&self, (table, at): (TableId, Moment), counted: Counted) -> Result<()> {
        let effects = Vec::from_iter((counted.total() > 0).then_some((Effect::Deleted(table), at)));
        let delete = self.cluster.delete(Counted { sender: Some(self.sender.clone()), ..counted });
        self.accounting_for(effects, delete).await
    }

    async fn accounting_for(
        &self,
        effects: Vec<(Effect, Moment)>,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.progress.lock().in_doubt = effects;
        let outcome = write.await;
        self.recency.note_write();
        let is_refused = outcome.as_ref().is_err_and(|it| it.kind != ErrorKind::OutcomeUnknown);
        self.progress.lock().end_doubt(!is_refused);
        outcome
    }

    /// False only if the table has had no write between a stamp and a snapshot.
    fn is_written_since(&self, table: TableId, since: Stamp, now: &Snapshot) -> bool {
        let partitions = now.catalog.tables.get(&table).into_iter().flat_map(|it| it.partitions());
        self.cluster.last_write(&Vec::from_iter(partitions.map(|it| it.id)), now.stamp) > since
    }

    /// Fails if the deletion would now remove other rows than those that it has reported.
    pub async fn count_again(
        &self,
        table: TableId,
        counted: Counted,
        now: &Snapshot,
    ) -> Result<Counted> {
        if !self.is_written_since(table, counted.stamp, now) {
            return Ok(Counted { stamp: now.stamp, ..counted });
        }
        let again =
            self.cluster.count_to_delete(now, table, Deletion::clone(&counted.rows)).await?;
        let contents =
            |it: &Counted| BTreeMap::from_iter(it.partitions.iter().map(|it| (it.0.id, it.1)));
        let is_repeated = self.cluster.may_have_repeated(&counted).await?;
        match contents(&again) == contents(&counted) && !is_repeated {
            true => Ok(again),
            false => Err(ErrorKind::Conflict
                .error("others have written meanwhile among the rows that are being deleted")
                .with_hint("Run the transaction again, or delete them outside a transaction.")),
        }
    }
}
