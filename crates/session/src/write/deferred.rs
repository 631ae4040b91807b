//! The changes of rows that wait for their transaction's end.
//!
//! Most writes are saved at once. A deletion waits, so that a transaction which fails before it has put other rows in
//! their place loses none. So do rows for columns that a rollback would change, and whatever follows either in the
//! same table. They are then saved as one write in each partition.
//!
//! No query can see them. So a table's are saved early if a statement reads it, or if they outgrow their memory.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use trefoil_catalog::table_was_dropped;
use trefoil_cluster::{Cluster, Counted, Recency, Snapshot, recency};
use trefoil_model::{
    Deletion, EncodedRows, Error, ErrorKind, Expectation, Gathered, OnConflict, PART_BYTES, Result,
    Rows, Sender, Stamp, Table, TableId, TableKind,
};
use trefoil_sql::off_the_reactor;

use super::{Budget, Progress, collisions};
use crate::effects::{Effect, Moment};
use crate::modification::expired;

/// With one more batch, a table's changes must still fit in one write.
const MOST_BYTES: usize = 48 << 20;
const KEY_BYTES: usize = 2 * size_of::<(KeyHash, Moment)>();
const STEP_BYTES: usize = 256;

pub(super) type KeyHash = [u64; 2];

pub(super) fn key_hash(rows: &Rows, place: (usize, usize)) -> KeyHash {
    [1, 2].map(|seed| {
        let mut hasher = foldhash::quality::FixedState::with_seed(seed).build_hasher();
        rows.keys.times[place.0].hash(&mut hasher);
        (0..rows.keys.tags.len()).for_each(|tag| rows.keys.tag(tag, place).hash(&mut hasher));
        hasher.finish()
    })
}

/// What waits for one table.
struct Waiting {
    /// The snapshot of its first statement, and the table's committed definition then.
    seen: (Stamp, Arc<Table>),
    columns: BTreeSet<usize>,
    /// A deletion of too many rows to list their keys. It comes before the steps, and is a write of its own.
    series: Option<(Moment, Counted)>,
    steps: Vec<Step>,
    /// The deletions of whole series that have yet to reach its expired windows.
    trash: Vec<(Moment, Arc<Deletion>)>,
    bytes: usize,
    deleted: HashMap<KeyHash, Moment>,
    /// Only if the table refuses a key that it has.
    added: HashMap<KeyHash, Moment>,
}

struct Step {
    at: Moment,
    effect: Effect,
    rows: EncodedRows,
    _room: Option<OwnedSemaphorePermit>,
}

/// What came of [`Deferred::add`].
pub(super) struct Added {
    /// The rows that were left out, since an earlier statement has deleted them.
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
}

impl Deferred {
    pub fn new(
        (cluster, sender): (Arc<dyn Cluster>, Sender),
        progress: Arc<Mutex<Progress>>,
        recency: Recency,
        memory: Budget,
    ) -> Self {
        Self { cluster, sender, progress, recency, memory, tables: Mutex::default() }
    }

    /// The tables that have any: one at most, since a write to another first saves them.
    pub fn tables(&self) -> Vec<TableId> {
        self.tables.lock().keys().copied().collect()
    }

    /// Those of them that do not only lose rows.
    pub fn tables_with_copies(&self) -> Vec<TableId> {
        self.tables().into_iter().filter(|id| !self.tables.lock()[id].only_deletes()).collect()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.tables.lock().contains_key(&table)
    }

    /// Whether the table's rows are the stored ones, but for some whose keys are listed.
    pub fn only_deletes_keys(&self, table: TableId) -> bool {
        self.tables.lock().get(&table).is_none_or(|it| it.series.is_none() && it.only_deletes())
    }

    pub fn forget(&self, table: TableId) {
        self.tables.lock().remove(&table);
    }

    /// Gives up all from this moment on.
    pub fn roll_back(&self, to: Moment) {
        self.tables.lock().retain(|_, it| {
            it.series.take_if(|series| series.0 >= to);
            it.steps.retain(|step| step.at < to);
            it.bytes = it.steps.iter().map(|step| step.rows.size()).sum();
            it.deleted.retain(|_, at| *at < to);
            it.added.retain(|_, at| *at < to);
            it.trash.retain(|it| it.0 < to);
            it.series.is_some() || !it.steps.is_empty() || !it.trash.is_empty()
        });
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
        let waiting = tables.entry(table).or_insert_with(|| {
            let (columns, series, steps, trash, bytes, deleted, added) = Default::default();
            let seen = (seen, entry.table_as_of(seen));
            Waiting { seen, columns, series, steps, trash, bytes, deleted, added }
        });
        change(waiting, now)
    }

    /// Keeps the deletion of whole series from a table for which nothing waits yet.
    pub fn add_series(&self, table: TableId, counted: Counted) -> Result<()> {
        self.change((table, counted.stamp), |waiting, now| {
            waiting.series = Some((now, counted));
            Ok(())
        })
    }

    /// Has a deletion of whole series reach the table's expired windows, now or once it is saved.
    pub async fn delete_expired(
        &self,
        (table, seen): (TableId, Stamp),
        rows: Arc<Deletion>,
        waits: bool,
    ) -> Result<()> {
        let trashed = expired::times(&self.cluster.catalog(), table);
        if trashed.intersect(&rows.time.into()).is_empty() {
            return Ok(());
        } else if !waits {
            let deleted = expired::delete_series(&*self.cluster, table, &rows);
            return self.in_doubt_during(table, None, deleted).await;
        }
        self.change((table, seen), |waiting, now| {
            waiting.trash.push((now, rows));
            Ok(())
        })
    }

    /// Runs the last step of a deletion, which says whether it found rows. If it is cancelled, the others are gone already.
    pub async fn in_doubt_during(
        &self,
        table: TableId,
        at: Option<Moment>,
        step: impl Future<Output = Result<bool>>,
    ) -> Result<()> {
        let at = at.unwrap_or_else(|| self.progress.lock().effects.now);
        self.progress.lock().in_doubt = vec![(Effect::Deleted(table), at)];
        let outcome = step.await;
        self.progress.lock().end_doubt(outcome != Ok(false));
        outcome.map(drop)
    }

    /// Keeps a batch of a statement whose snapshot is `seen`.
    pub(super) fn add(&self, effect: Effect, seen: Stamp, rows: Gathered) -> Result<Added> {
        self.change((effect.table().expect("rows have a table"), seen), |waiting, at| {
            let mut added = Added { gone: rows.rows(), has_room: true };
            waiting.columns.extend(&rows.columns);
            for part in rows.earlier.iter().map(EncodedRows::decode).chain(rows.last.map(Ok)) {
                for rows in waiting.follow(part?, effect, at)?.iter().filter(|it| !it.is_empty()) {
                    added.gone -= rows.len();
                    let keys = if waiting.lists_keys_of(effect) { rows.len() } else { 0 };
                    let rows = rows.encode()?;
                    let room = self.memory.try_keep(STEP_BYTES + rows.size() + keys * KEY_BYTES);
                    waiting.bytes += rows.size();
                    added.has_room &= room.is_some() && waiting.bytes <= MOST_BYTES;
                    waiting.steps.push(Step { at, effect, rows, _room: room });
                }
            }
            Ok(added)
        })
    }

    /// A fresh snapshot that has been [checked](Self::check_at), once no other transaction holds a table.
    pub async fn check(&self, table: TableId) -> Result<Snapshot> {
        self.cluster.turnstile().until_open(table, self.sender.author).await;
        let snapshot = self.cluster.snapshot(None).await?;
        self.check_at(&snapshot, Some(table)).map(|()| snapshot)
    }

    /// Fails if others have changed what the statements meant that wait for one table, or for any.
    pub fn check_at(
        &self,
        Snapshot { stamp, catalog }: &Snapshot,
        only: Option<TableId>,
    ) -> Result<()> {
        let tables = self.tables.lock();
        for (table, waiting) in tables.iter().filter(|it| only.is_none_or(|only| only == *it.0)) {
            let Waiting { seen: (seen, before), columns, .. } = waiting;
            catalog.check_barrier(*seen).map_err(recency::for_unpinned)?;
            let entry = catalog.tables.get(table).filter(|it| it.dropped.is_none());
            let now = entry.ok_or_else(table_was_dropped)?.table_as_of(*stamp);
            if now.name != before.name {
                let message = format!("table \"{}\" was renamed meanwhile", before.name);
                return Err(ErrorKind::Conflict.error(message));
            }
            now.check_takes_rows_of(before, &Vec::from_iter(columns.iter().copied()))?;
        }
        Ok(())
    }

    /// Saves a table's changes before the commit, if it has any.
    pub async fn save_early(&self, table: TableId) -> Result<()> {
        match self.has(table) {
            true => Box::pin(async { self.save_at(table, self.check(table).await?).await }).await,
            false => Ok(()),
        }
    }

    /// Saves a table's changes, once they are checked. After a failure they still wait, so that no commit can pass over them.
    pub async fn save_at(&self, table: TableId, mut snapshot: Snapshot) -> Result<()> {
        let _pass = self.cluster.turnstile().enter(table);
        let (series, effects, mut rows) = {
            let waiting = &self.tables.lock()[&table];
            let effects = Vec::from_iter(waiting.steps.iter().map(|it| (it.effect, it.at)));
            (waiting.series.clone(), effects, off_the_reactor(waiting.bytes, || waiting.gather())?)
        };
        let of = |it: &Waiting| (it.seen.0, !it.added.is_empty());
        let (seen, adds_keys) = of(&self.tables.lock()[&table]);
        if let Some((at, counted)) = series {
            self.delete((table, at), self.count_again(table, counted, &snapshot).await?).await?;
            self.tables.lock().entry(table).and_modify(|it| it.series = None);
            snapshot = self.cluster.snapshot_to_write().await?;
        }
        if rows.rows() > 0 {
            rows.sender = Some(self.sender.clone());
            let write = async {
                match self.cluster.write(&snapshot, table, rows).await? {
                    saved if saved.collisions.count == 0 => Ok(()),
                    saved if saved.rows == 0 => Err(collisions::collision_with_stored()),
                    _ => Err(ErrorKind::OutcomeUnknown
                        .error(collisions::collision_with_stored().message)),
                }
            };
            let is_disturbed = self.is_written_since(table, seen, &snapshot);
            let outcome = self.accounting_for(effects, write).await;
            // A partition does not say which of a write's expectations was not met.
            outcome.map_err(|error| match error.kind {
                ErrorKind::Conflict
                    if adds_keys && !is_disturbed && seen >= snapshot.stamp.horizon() =>
                {
                    Expectation::Absent.error()
                }
                ErrorKind::Conflict if adds_keys => {
                    Error { message: format!("{error}, or a new row's key is taken"), ..error }
                }
                _ => error,
            })?;
        }
        let saved = self.tables.lock().remove(&table);
        for (at, rows) in saved.map(|it| it.trash).unwrap_or_default() {
            let deleted = expired::delete_series(&*self.cluster, table, &rows);
            self.in_doubt_during(table, Some(at), deleted).await?;
        }
        Ok(())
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
    async fn count_again(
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
        match contents(&again) == contents(&counted) {
            true => Ok(again),
            false => Err(ErrorKind::Conflict
                .error("others have written meanwhile among the rows that are being deleted")
                .with_hint("Run the transaction again, or delete them outside a transaction.")),
        }
    }
}

impl Waiting {
    fn only_deletes(&self) -> bool {
        // No deletion follows a step of another kind.
        self.steps.last().is_none_or(|it| matches!(it.effect, Effect::Deleted(_)))
    }

    fn lists_keys_of(&self, effect: Effect) -> bool {
        matches!(effect, Effect::Deleted(_)) || self.seen.1.declaration.kind == TableKind::Keyed
    }

    /// Makes rows fit to follow the steps so far. A partition holds each part of a write against what it had before them all.
    fn follow(&mut self, rows: Rows, effect: Effect, at: Moment) -> Result<Vec<Rows>> {
        let (mut others, mut deleted) = (Vec::new(), Vec::new());
        for place in rows.keys.rows() {
            let key = key_hash(&rows, place);
            if self.deleted.contains_key(&key) { &mut deleted } else { &mut others }
                .push(place.1 as u32);
            match effect {
                Effect::Deleted(_) => _ = self.deleted.entry(key).or_insert(at),
                Effect::Updated(_) => {}
                _ if rows.on_conflict == OnConflict::Fail && self.added.contains_key(&key) => {
                    return Err(Expectation::Absent.error());
                }
                _ if self.lists_keys_of(effect) => _ = self.added.entry(key).or_insert(at),
                _ => {}
            }
        }
        if deleted.is_empty() {
            return Ok(vec![rows]);
        } else if matches!(effect, Effect::Deleted(_) | Effect::Updated(_)) {
            return Ok(vec![rows.select(others)]);
        }
        let mut heirs = Rows { rounded: Default::default(), ..rows.select(deleted) };
        if heirs.on_conflict == OnConflict::Fail {
            heirs.on_conflict = OnConflict::Replace;
        }
        Ok(vec![rows.select(others), heirs])
    }

    /// The steps as one write, in which those of small statements are joined.
    fn gather(&self) -> Result<Gathered> {
        let (mut all, mut run, mut bytes) = (Gathered::default(), Vec::<Rows>::new(), 0);
        for Step { rows: part, .. } in &self.steps {
            let rows = part.decode()?;
            bytes += part.decoded_bytes();
            if run.last().is_some_and(|last| bytes > PART_BYTES || !last.can_join(&rows)) {
                all.push(&Rows::join(std::mem::take(&mut run))?)?;
                bytes = part.decoded_bytes();
            }
            run.push(rows);
        }
        if !run.is_empty() {
            all.push(&Rows::join(run)?)?;
        }
        all.columns = self.columns.iter().copied().collect();
        Ok(all)
    }
}
