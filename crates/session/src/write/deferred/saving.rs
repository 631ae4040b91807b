//! Saves the changes that have waited. All new rows, of every table, are saved before any row that nothing replaces is
//! deleted. So an interruption leaves too many rows, and never too few.
//!
//! A tombstone covers all that came before it. So the new rows that a deletion of whole series covers are sent a
//! second time, in one write with that deletion. It is refused if others have changed one of them since the first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use trefoil_catalog::{TableEntry, table_was_dropped};
use trefoil_cluster::{Cluster, Counted, Snapshot};
use trefoil_model::{
    Assignment, Error, ErrorKind, Gathered, OnConflict, PartitionId, Result, Rows, Sender,
    ShardMap, Stamp, TableId,
};
use trefoil_sql::off_the_reactor;

use super::Deferred;
use crate::effects::{Effect, Moment};
use crate::write::Progress;
use crate::write::waiting::Meaning;

/// For how long a client that has cancelled its commit is kept waiting, if that goes on.
const LONGEST_SAVING: Duration = Duration::from_secs(120);

/// For each write of a table's new rows to a partition, its stamp and one of its keys.
type Receipts = Vec<(Stamp, Rows)>;

/// One write to one table.
struct Stage {
    table: TableId,
    /// Unless the transaction has just redefined the table.
    meaning: Option<Meaning>,
    rows: Gathered,
    /// The series that are deleted just before those rows, which are saved already.
    series: Option<Counted>,
    adds_keys: bool,
    collision: Error,
    effects: Vec<(Effect, Moment)>,
}

impl Deferred {
    /// Saves all, once they are [verified](Self::verify). The tables that the transaction has just redefined are not checked again.
    pub async fn save(&self, is_redefined: impl Fn(TableId) -> bool) -> Result<()> {
        let (turnstile, mut passes) = (self.cluster.turnstile(), Vec::new());
        for table in self.tables() {
            turnstile.until_open(table, self.sender.author).await;
        }
        self.tables().into_iter().for_each(|it| self.sender.note_write(it));
        passes.extend(self.tables().into_iter().map(|it| turnstile.enter(it)));
        let (stages, cluster) = (self.stages(is_redefined)?, self.cluster.clone());
        let outcome = if stages.iter().any(|it| it.series.is_some()) {
            // A cancel or a hang-up would leave a large table with both its old rows and its new.
            let effects = stages.iter().flat_map(|it| it.effects.clone()).collect();
            let unhurried = Sender::new(self.sender.author);
            let kept = (passes, self.sender.note_on_its_way(LONGEST_SAVING));
            let saving = tokio::spawn(async move {
                let (_kept, progress) = (kept, Mutex::<Progress>::default());
                let outcome = save_in_turn(&*cluster, stages, &unhurried, &progress).await;
                outcome.map_err(|error| progress.lock().account_for(error))
            });
            let ended = |_| Err(ErrorKind::OutcomeUnknown.error("the commit was broken off"));
            self.accounting_for(effects, async { saving.await.unwrap_or_else(ended) }).await
        } else {
            save_in_turn(&*cluster, stages, &self.sender, &self.progress).await
        };
        self.recency.note_write();
        // After a failure they still wait, so that no commit can pass over them.
        outcome?;
        self.tables.lock().clear();
        Ok(())
    }

    fn stages(&self, is_redefined: impl Fn(TableId) -> bool) -> Result<Vec<Stage>> {
        let (order, tables) = (self.tables(), self.tables.lock());
        let last_to_add = order.iter().rfind(|it| !tables[it].only_deletes());
        let (mut additions, mut deletions) = (Vec::new(), Vec::new());
        for &table in &order {
            let waiting = &tables[&table];
            let stage = |rows, series, adds_keys| Stage {
                table,
                meaning: (!is_redefined(table)).then(|| waiting.meaning()),
                rows,
                series,
                adds_keys,
                collision: waiting.collision.clone(),
                effects: waiting.effects(table),
            };
            off_the_reactor(waiting.bytes, || {
                let (mut kept, removed) = (waiting.kept()?, waiting.removed()?);
                // One write has its deletions last by itself.
                match last_to_add == Some(&table) {
                    true => kept.append(removed)?,
                    false => deletions.push(stage(removed, None, false)),
                }
                additions.push(stage(kept, None, waiting.adds_keys()));
                if let Some((_, counted)) = &waiting.series {
                    deletions.push(stage(waiting.refill()?, Some(counted.clone()), false));
                }
                Ok::<_, Error>(())
            })?;
        }
        let all = additions.into_iter().chain(deletions);
        Ok(all.filter(|it| it.rows.rows() > 0 || it.series.is_some()).collect())
    }
}

async fn save_in_turn(
    cluster: &dyn Cluster,
    stages: Vec<Stage>,
    sender: &Sender,
    progress: &Mutex<Progress>,
) -> Result<()> {
    let refilled = stages.iter().filter(|it| it.series.is_some() && it.rows.rows() > 0);
    let mut receipts = BTreeMap::from_iter(refilled.map(|it| (it.table, Receipts::new())));
    for (done, stage) in stages.into_iter().enumerate() {
        let snapshot = cluster.snapshot(None).await?;
        stage.meaning.iter().try_for_each(|it| it.check(stage.table, &snapshot))?;
        progress.lock().in_doubt.extend(&stage.effects);
        let receipts = receipts.get_mut(&stage.table);
        stage.save(cluster, &snapshot, sender, receipts).await.inspect_err(|error| {
            if done == 0 {
                progress.lock().end_doubt(error.kind == ErrorKind::OutcomeUnknown);
            }
        })?;
    }
    progress.lock().end_doubt(true);
    Ok(())
}

impl Stage {
    async fn save(
        self,
        cluster: &dyn Cluster,
        snapshot: &Snapshot,
        sender: &Sender,
        receipts: Option<&mut Receipts>,
    ) -> Result<()> {
        let Self { table, mut rows, mut series, adds_keys, collision, .. } = self;
        let (stamped, shares) = std::sync::mpsc::channel();
        if let Some(counted) = &mut series {
            let (bytes, saved) =
                (rows.earlier.size(), receipts.as_deref().map_or(&[][..], |it| it));
            rows = off_the_reactor(bytes, || {
                with_deletion((rows, saved), counted, (table, snapshot))
            })?;
        } else if receipts.is_some() {
            rows.stamped = Some(stamped);
        }
        if rows.rows() > 0 {
            rows.sender = Some(sender.clone());
            match cluster.write(snapshot, table, rows).await {
                Ok(saved) if saved.collisions.count == 0 => {}
                Ok(saved) if saved.rows == 0 => return Err(collision),
                Ok(_) => return Err(ErrorKind::OutcomeUnknown.error(collision.message)),
                // A partition does not say which of a write's expectations was not met.
                Err(error) if error.kind == ErrorKind::Conflict && adds_keys => {
                    let message = format!("{error}, or a new row's key is taken");
                    return Err(Error { message, ..error });
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(receipts) = receipts {
            for (stamp, parts) in shares.try_iter() {
                let Some(part) = parts.into_iter().next() else { continue };
                let keys = off_the_reactor(part.size(), || part.decode())?.keys;
                let key = Rows::new(keys, Vec::new()).select(vec![0]);
                receipts.push((stamp, key));
            }
        }
        match series {
            Some(rest) => cluster.delete(Counted { sender: Some(sender.clone()), ..rest }).await,
            None => Ok(()),
        }
    }
}

/// The rows for the partitions that a deletion reaches, behind their shares of it. Those are taken out of it.
fn with_deletion(
    (rows, receipts): (Gathered, &[(Stamp, Rows)]),
    counted: &mut Counted,
    (table, Snapshot { stamp, catalog }): (TableId, &Snapshot),
) -> Result<Gathered> {
    let entry = catalog.tables.get(&table).ok_or_else(table_was_dropped)?.as_of(*stamp);
    let mut saved = BTreeMap::new();
    for (stamp, key) in receipts {
        for (partition, _) in by_partition(&entry, key.clone()) {
            saved.entry(partition).or_insert(*stamp);
        }
    }
    let share = |it: &(Arc<trefoil_catalog::Partition>, _)| (it.0.id, Some(it.1));
    let mut shares = BTreeMap::from_iter(counted.partitions.iter().map(share));
    let mut all = Gathered::default();
    all.columns = rows.columns;
    for part in rows.earlier {
        for (partition, mut rows) in by_partition(&entry, part.decode()?) {
            let Some(share) = shares.get_mut(&partition) else { continue };
            if let Some(content) = share.take() {
                let on_conflict =
                    OnConflict::Clear(counted.rows.clone(), counted.stamp, content.into());
                all.push(&Rows { on_conflict, ..rows.select(vec![0]) })?;
            }
            if let Some(&stamp) = saved.get(&partition) {
                expect_unchanged(&mut rows, stamp);
            }
            all.push(&rows)?;
        }
    }
    counted.partitions.retain(|it| shares[&it.0.id].is_some());
    Ok(all)
}

/// Leaves out the rows whose windows do not exist.
fn by_partition(entry: &TableEntry, rows: Rows) -> Vec<(PartitionId, Rows)> {
    let unsplit = ShardMap::default();
    let shards = |time| match entry.window_at(time) {
        Some(window) => (window.time, window.partitions.len() as u32, &*window.map),
        None => (entry.window_of(time), 1, &unsplit),
    };
    let split = rows.split(&entry.table, shards).into_iter();
    Vec::from_iter(split.filter_map(|((_, shard), rows)| {
        Some((entry.window_at(rows.keys.times[0])?.partitions[shard as usize].id, rows))
    }))
}

/// A partition checks all parts of a write before it applies the first, which here deletes these rows.
fn expect_unchanged(rows: &mut Rows, since: Stamp) {
    let rules = match &rows.on_conflict {
        OnConflict::Replace => vec![Assignment::New; rows.values.len()].into(),
        OnConflict::Update(rules) | OnConflict::UpdateAsRead(_, rules) => rules.clone(),
        _ => return,
    };
    rows.on_conflict = OnConflict::UpdateAsRead(since, rules);
}
