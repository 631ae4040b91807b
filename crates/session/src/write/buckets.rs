//! Writes a continuous aggregate's own rows. No client is behind them, and they need not be saved all or nothing.
//! Keeps clients' rows out of its final buckets.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::{Arc, OnceLock};

use arrow::array::{BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{cast, filter_record_batch};
use futures::TryStreamExt;
use trefoil_catalog::bucket_is_final;
use trefoil_cluster::{Answer, Cluster, Snapshot};
use trefoil_model::{
    Assignment, Error, Gathered, Keys, OnConflict, PART_BYTES, Result, Rows, Table, TableId,
    TimeSet,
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

/// The keys that have been saved, as hashes. A collision can only spare a row.
#[derive(Default)]
pub(crate) struct StoredKeys {
    seed: RandomState,
    hashes: HashSet<u64>,
}

fn hashes<'a>(seed: &'a RandomState, keys: &'a Keys) -> impl Iterator<Item = u64> + 'a {
    keys.rows().map(|place| {
        let mut hasher = seed.build_hasher();
        keys.times[place.0].hash(&mut hasher);
        (0..keys.tags.len()).for_each(|tag| keys.tag(tag, place).hash(&mut hasher));
        hasher.finish()
    })
}

/// Deletes the rows that an answer has the stored times and tags of, but for those that are `kept`.
pub(crate) async fn delete_other_groups(
    cluster: &dyn Cluster,
    (snapshot, id, table): (&Snapshot, TableId, &Arc<Table>),
    mut answer: Answer,
    kept: &StoredKeys,
) -> Result<()> {
    let key = [&[table.time], &table.tags[..]].concat();
    while let Some(batch) = answer.batches.try_next().await? {
        let column = |at: usize| {
            let (name, ty) = (&table.columns[at].name, table.columns[at].ty.arrow());
            Ok(match key.iter().position(|&it| it == at) {
                Some(place) => (name, cast(batch.column(place), &ty).map_err(from_arrow)?),
                None => (name, new_null_array(&ty, batch.num_rows())),
            })
        };
        let columns: Result<Vec<_>> = (0..table.columns.len()).map(column).collect();
        let all = [RecordBatch::try_from_iter(columns?).map_err(from_arrow)?];
        let keys = Rows::from_batches(table, &all)?.keys;
        let has_gone = hashes(&kept.seed, &keys).map(|it| Some(!kept.hashes.contains(&it)));
        let gone = filter_record_batch(&all[0], &BooleanArray::from_iter(has_gone));
        let mut rows = Rows::from_batches(table, &[gone.map_err(from_arrow)?])?;
        if !rows.is_empty() {
            rows.on_conflict = OnConflict::DeleteAsRead(snapshot.stamp);
            cluster.write(snapshot, id, in_parts(rows)?).await?;
        }
    }
    Ok(())
}

/// Saves an answer that has all of a table's stored columns, and was computed at a snapshot. Returns the number of its rows.
pub(crate) async fn store_buckets(
    cluster: &dyn Cluster,
    mut memory: Reservation,
    (snapshot, id, table): (&Snapshot, TableId, &Arc<Table>),
    mut answer: Answer,
    mut keys: Option<&mut StoredKeys>,
) -> Result<usize> {
    let (mut batches, mut bytes, mut saved) = (Vec::new(), 0, 0);
    loop {
        let batch = answer.batches.try_next().await?;
        let has_ended = batch.is_none();
        bytes += batch.as_ref().map_or(0, batch_bytes);
        batches.extend(batch.filter(|it| it.num_rows() > 0));
        if !batches.is_empty() && (has_ended || bytes > PART_BYTES) {
            memory.grow_to(bytes).await?;
            let rows = off_the_reactor(bytes, || {
                gathered(&batches, table, snapshot, keys.as_deref_mut())
            })?;
            saved += cluster.write(snapshot, id, rows).await?.rows;
            (batches, bytes) = Default::default();
            memory.release();
        }
        if has_ended {
            return Ok(saved);
        }
    }
}

fn gathered(
    batches: &[RecordBatch],
    table: &Arc<Table>,
    snapshot: &Snapshot,
    keys: Option<&mut StoredKeys>,
) -> Result<Gathered> {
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
    let mut rows = Rows::from_batches(table, &batches?)?;
    // Its leader tells by this stamp whether the job still had the buckets.
    let assignments = table.values.iter().map(|_| Assignment::New).collect();
    rows.on_conflict = OnConflict::UpdateAsRead(snapshot.stamp, assignments);
    if let Some(keys) = keys {
        keys.hashes.extend(hashes(&keys.seed, &rows.keys));
    }
    in_parts(rows)
}

fn in_parts(rows: Rows) -> Result<Gathered> {
    if rows.is_one_part() {
        return Ok(rows.into());
    }
    let mut all = Gathered::default();
    all.push(&rows).map(|()| all)
}
