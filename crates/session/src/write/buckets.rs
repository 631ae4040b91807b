//! Writes a continuous aggregate's own rows. No client is behind them.
//! Keeps clients' rows out of its final buckets.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use trefoil_catalog::bucket_is_final;
use trefoil_cluster::{Answer, Snapshot, Transaction};
use trefoil_model::{
    Error, Gathered, OnConflict, PART_BYTES, Result, Rows, Table, TableId, TimeSet,
};
use trefoil_scalar::{TimeStyle, Zone};
use trefoil_sql::failure::from_arrow;
use trefoil_sql::off_the_reactor;

use super::conform::conform;
use super::declared::Rules;
use super::ingest::batch_bytes;
use super::{Load, Reservation};

/// The final buckets of each aggregate of a load's table at its snapshot, with the error for a row of them.
pub(super) type Finals = OnceLock<Vec<(TimeSet, Error)>>;

impl Load {
    /// A leader would refuse it too, but with all its partition's rows, and after others have saved theirs.
    pub(super) fn first_in_final_bucket(&self, times: &[i64]) -> Option<(usize, Error)> {
        (!matches!(self.on_conflict, OnConflict::DeleteAsRead(_))).then_some(())?;
        let finals = self.finals.get_or_init(|| {
            let all = self.snapshot.catalog.final_buckets(self.id);
            all.map(|(aggregate, buckets)| (buckets, bucket_is_final(aggregate))).collect()
        });
        finals.iter().find_map(|(buckets, error)| {
            Some((times.iter().position(|&it| buckets.contains(it))?, error.clone()))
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
