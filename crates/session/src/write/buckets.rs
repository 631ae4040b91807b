//! Writes a continuous aggregate's own rows. No client is behind them.
//! Keeps clients' rows out of its frozen groups.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use trefoil_catalog::{Frozen, Redefinition};
use trefoil_cluster::{Answer, Snapshot, Transaction};
use trefoil_model::{
    Error, ErrorKind, Gathered, PART_BYTES, Result, Rows, Stamp, Table, TableId, TimeSet,
};
use trefoil_scalar::{TimeStyle, Zone};
use trefoil_sql::failure::from_arrow;
use trefoil_sql::off_the_reactor;

use super::conform::conform;
use super::declared::Rules;
use super::ingest::batch_bytes;
use super::{Load, Reservation};
use crate::upkeep::Watch;

/// What the aggregates of a load's table have frozen at its snapshot, and the times of the windows that its own transaction drops.
pub(super) type Finals = OnceLock<(Vec<Frozen>, TimeSet)>;

impl Load {
    /// Shows the keys of all its rows to a watch.
    pub fn watched_by(self, watch: Option<Arc<Watch>>) -> Self {
        Self { watch, ..self }
    }

    /// The same, if the rows that it deletes may be moving to other keys.
    pub fn moving_if(self, is_moving: bool) -> Self {
        Self { is_moving, ..self }
    }

    /// If its watch judges which rows may be in frozen groups, the stamp that it goes by. A move of raw rows has no watch
    /// if nothing was frozen when it read them.
    pub(super) fn judged(&self) -> Option<Stamp> {
        let watched = self.watch.as_ref().filter(|it| it.follows_moved_rows()).map(|it| it.stamp);
        watched.or(self.read_at().filter(|_| self.is_moving && self.table.continuous().is_none()))
    }

    fn finals(&self) -> &(Vec<Frozen>, TimeSet) {
        self.finals.get_or_init(|| {
            let dropped = self.uncommitted.iter().filter_map(|change| match change {
                Redefinition::DropWindows(table, windows) if *table == self.id => {
                    Some(self.committed.tables.get(table)?.times_of(windows))
                }
                _ => None,
            });
            let dropped = dropped.fold(TimeSet::default(), |all, it| all.union(&it));
            (self.snapshot.catalog.frozen(self.id), dropped)
        })
    }

    fn frozen(&self) -> impl Iterator<Item = &Frozen> {
        self.finals().0.iter().filter(|it| self.judged().is_none() && it.minds(&self.on_conflict))
    }

    /// The first of some times at which no series takes a row. A leader would refuse it too, but with all its partition's
    /// rows, and after others have saved theirs.
    pub(super) fn first_in_final_bucket(&self, times: &[i64]) -> Option<(usize, Error)> {
        let dropped = Some(&self.finals().1).filter(|it| !it.is_empty());
        if let Some(row) = dropped.and_then(|all| times.iter().position(|&it| all.contains(it))) {
            let error = ErrorKind::ActiveTransaction
                .error("the row belongs to a window that this transaction has dropped");
            return Some((row, error.with_hint("COMMIT first, and then write the row.")));
        }
        self.frozen().find_map(|frozen| {
            let row = times.iter().position(|&it| frozen.covers(it))?;
            Some((row, frozen.refusal(times[row])))
        })
    }

    /// Likewise all those of some rows whose own groups take none.
    pub(super) fn in_kept_groups<'a>(
        &'a self,
        rows: &'a Rows,
    ) -> impl Iterator<Item = (usize, Error)> + 'a {
        self.frozen().flat_map(|frozen| {
            let places = frozen.rows_among(&rows.keys).into_iter();
            places.map(|(burst, row)| (row, frozen.refusal(rows.keys.times[burst])))
        })
    }

    /// Refuses the next rows if an aggregate would ignore or lose one.
    pub(super) fn check_groups(&self, rows: &Rows) -> Result<()> {
        if self.watch.is_none() && self.frozen().next().is_none() {
            return Ok(());
        }
        off_the_reactor(rows.len(), || {
            self.watch.iter().try_for_each(|it| it.note(&rows.keys, &self.on_conflict))?;
            let locate = |(row, error)| Err(self.numbering.locate(error, self.next_row() + row));
            self.in_kept_groups(rows).next().map_or(Ok(()), locate)
        })
    }
}

/// Adds an answer that has all of a table's stored columns to a transaction. Returns the number of its rows.
pub(crate) async fn store_buckets(
    transaction: &dyn Transaction,
    mut memory: Reservation,
    (snapshot, id, table): (&Snapshot, TableId, &Arc<Table>),
    mut answer: Answer,
) -> Result<usize> {
    let (mut batches, mut bytes, mut saved) = (Vec::new(), 0, 0);
    loop {
        let batch = answer.batches.try_next().await?;
        let has_ended = batch.is_none();
        bytes += batch.as_ref().map_or(0, batch_bytes);
        batches.extend(batch.filter(|it| it.num_rows() > 0));
        if !batches.is_empty() && (has_ended || bytes > PART_BYTES) {
            memory.grow_to(bytes).await?;
            let rows = off_the_reactor(bytes, || gathered(&batches, table))?;
            saved += transaction.write(snapshot, id, rows, None).await?.rows;
            (batches, bytes) = Default::default();
            memory.release();
        }
        if has_ended {
            return Ok(saved);
        }
    }
}

fn gathered(batches: &[RecordBatch], table: &Arc<Table>) -> Result<Gathered> {
    let style = TimeStyle { zone: Zone::UTC, order: Default::default() };
    let rules = Rules::of(table, style);
    let stored = |batch: &RecordBatch| {
        let column = |(at, array)| {
            let array = rules.as_ref().map_or(Ok(Arc::clone(array)), |it| it.array(at, array));
            let array = array.and_then(|it| conform(&it, table, at, style));
            Ok((&table.columns[at].name, array.map_err(|(_, error)| error)?))
        };
        let columns: Result<Vec<_>> = batch.columns().iter().enumerate().map(column).collect();
        RecordBatch::try_from_iter(columns?).map_err(from_arrow)
    };
    let batches: Result<Vec<_>> = batches.iter().map(stored).collect();
    let rows = Rows::from_batches(table, &batches?)?;
    if rows.is_one_part() {
        return Ok(rows.into());
    }
    let mut all = Gathered::default();
    all.push(&rows).map(|()| all)
}
