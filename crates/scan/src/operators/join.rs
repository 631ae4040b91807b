//! An inner hash join on words.
//!
//! The left side's keys lie in the order of its rows, and the hash table holds only the number of a
//! row, so that it stays in the processor's cache. Both sides mostly come in order of time, and the
//! keys are then read from front to back.

use std::hash::{BuildHasher, Hasher};
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{NullEquality, Result, resources_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::JoinType;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use foldhash::quality::RandomState;
use futures::{TryStreamExt, stream};

use super::coded::{self, Batches};
use super::names::Names;
use super::stand_in::{self, Plan};
use super::{gather, words};

const MAX_KEYS: usize = 4;
const BUCKETS_PER_ROW: usize = 2;
const ROWS_PER_TURN: usize = 1 << 13;
/// Ends a chain of rows.
const NONE: u32 = u32::MAX;

pub(super) fn suits(plan: &Plan) -> bool {
    let Some(join) = plan.downcast_ref::<HashJoinExec>() else { return false };
    let (left, right) = (join.left().schema(), join.right().schema());
    let is_plain = |(a, b): &(PhysicalExprRef, PhysicalExprRef)| {
        words::is_discrete(a, &left) && a.data_type(&left).ok() == b.data_type(&right).ok()
    };
    // Otherwise the lanes share one table.
    let has_own_table = *join.partition_mode() == PartitionMode::Partitioned
        || [join.left(), join.right()].map(|it| it.output_partitioning().partition_count())
            == [1, 1];
    *join.join_type() == JoinType::Inner
        && join.null_equality() == NullEquality::NullEqualsNothing
        && (join.filter().is_none() && join.fetch().is_none() && has_own_table)
        && (join.on().len() <= MAX_KEYS && join.on().iter().all(is_plain))
}

pub(super) fn run(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let join = plan.downcast_ref::<HashJoinExec>().expect("it suits");
    match join.on().len() {
        ..=2 => run_with::<2>(join, lane, task),
        _ => run_with::<MAX_KEYS>(join, lane, task),
    }
}

fn run_with<const N: usize>(
    join: &HashJoinExec,
    lane: usize,
    task: Arc<TaskContext>,
) -> Result<Batches> {
    let (left, right) = (
        stand_in::execute(join.left(), lane, task.clone())?,
        stand_in::execute(join.right(), lane, task.clone())?,
    );
    let (left_keys, keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
    let all = 0..join.join_schema().fields().len();
    let columns = join.projection.as_ref().map_or_else(|| all.collect(), |some| some.to_vec());
    let (schema, size) = (join.schema(), task.session_config().batch_size());
    let memory = MemoryConsumer::new("a join").register(task.memory_pool());
    let output = async move {
        let table = Table::<N>::build(left, &left_keys, memory).await?;
        let batch = RecordBatch::new_empty(right.schema());
        let probe =
            Probe { table, right, keys, columns, schema, size, batch, matches: Vec::new(), row: 0 };
        Result::<_>::Ok(stream::try_unfold(probe, Probe::next))
    };
    Ok(Box::pin(RecordBatchStreamAdapter::new(join.schema(), stream::once(output).try_flatten())))
}

/// The left side. The rows of one bucket are a chain.
struct Table<const N: usize> {
    rows: RecordBatch,
    names: [Names; N],
    keys: Vec<[i64; N]>,
    hasher: RandomState,
    /// Each bucket's first row. Their number is a power of two.
    firsts: Vec<u32>,
    next: Vec<u32>,
    memory: MemoryReservation,
}

impl<const N: usize> Table<N> {
    async fn build(
        mut input: Batches,
        keys: &[PhysicalExprRef],
        memory: MemoryReservation,
    ) -> Result<Self> {
        let bytes_per_row = size_of::<[i64; N]>() + (1 + 2 * BUCKETS_PER_ROW) * size_of::<u32>();
        let (mut batches, mut count) = (vec![RecordBatch::new_empty(input.schema())], 0);
        while let Some(batch) = input.try_next().await? {
            memory.try_grow(
                get_record_batch_memory_size(&batch) + bytes_per_row * batch.num_rows(),
            )?;
            count += batch.num_rows();
            batches.push(batch);
        }
        if count >= NONE as usize {
            return resources_err!("one side of a join has {count} rows");
        }
        let schema = input.schema();
        let mut table = Self {
            rows: gather::in_one_piece(schema.clone(), batches)?,
            names: std::array::from_fn(|_| Names::default()),
            keys: Vec::with_capacity(count),
            hasher: RandomState::default(),
            firsts: vec![NONE; (BUCKETS_PER_ROW * count).next_power_of_two()],
            next: vec![NONE; count],
            memory,
        };
        for start in (0..count).step_by(ROWS_PER_TURN) {
            let rows = table.rows.slice(start, (count - start).min(ROWS_PER_TURN));
            let nulls =
                add_keys(&mut table.keys, (&rows, &schema), keys, &mut table.names, Names::learn)?;
            for row in start..table.keys.len() {
                if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row - start)) {
                    let bucket = table.bucket(table.keys[row]);
                    table.next[row] = std::mem::replace(&mut table.firsts[bucket], row as u32);
                }
            }
            tokio::task::consume_budget().await;
        }
        table.memory.try_grow(table.names.iter().map(Names::bytes).sum())?;
        Ok(table)
    }

    #[inline]
    fn bucket(&self, key: [i64; N]) -> usize {
        let mut hasher = self.hasher.build_hasher();
        key.into_iter().for_each(|word| hasher.write_i64(word));
        hasher.finish() as usize & (self.firsts.len() - 1)
    }

    /// The first row of a chain, from `row` on, that has this key.
    #[inline]
    fn seek(&self, mut row: u32, key: [i64; N]) -> u32 {
        while row != NONE && self.keys[row as usize] != key {
            row = self.next[row as usize];
        }
        row
    }

    /// The first match of each key. Neighbours often have one, such as a turbine's sensors do.
    fn find(&self, keys: &[[i64; N]], nulls: Option<NullBuffer>) -> Vec<u32> {
        let mut last = None;
        let first = |&key: &[i64; N]| match last {
            Some((same, row)) if same == key => row,
            _ => last.insert((key, self.seek(self.firsts[self.bucket(key)], key))).1,
        };
        let mut matches: Vec<u32> = keys.iter().map(first).collect();
        for (first, is_valid) in matches.iter_mut().zip(nulls.iter().flatten()) {
            *first = if is_valid { *first } else { NONE };
        }
        matches
    }
}

/// Appends each row's keys, with zeros after them, and returns the rows in which any is null.
fn add_keys<const N: usize>(
    rows: &mut Vec<[i64; N]>,
    (batch, schema): (&RecordBatch, &SchemaRef),
    keys: &[PhysicalExprRef],
    names: &mut [Names; N],
    number: fn(&mut Names, &dyn Array) -> Vec<u32>,
) -> Result<Option<NullBuffer>> {
    let (start, mut nulls) = (rows.len(), None);
    rows.resize(start + batch.num_rows(), [0; N]);
    for (at, (key, names)) in keys.iter().zip(names).enumerate() {
        let array = words::evaluate(key, batch, schema)?;
        nulls = NullBuffer::union(nulls.as_ref(), array.nulls());
        let slots = rows[start..].iter_mut().map(|row| &mut row[at]);
        match words::has_names(&array) {
            true => slots.zip(number(names, &array)).for_each(|(slot, n)| *slot = n.into()),
            false => slots.zip(&words::of_integers(&array)?).for_each(|(slot, word)| *slot = *word),
        }
    }
    Ok(nulls)
}

/// The right side, part of the way through.
struct Probe<const N: usize> {
    table: Table<N>,
    right: Batches,
    keys: Vec<PhysicalExprRef>,
    /// Those to output, of the left side's followed by the right's.
    columns: Vec<usize>,
    schema: SchemaRef,
    size: usize,
    batch: RecordBatch,
    /// The next match of each of the batch's rows. Those before `row` have none.
    matches: Vec<u32>,
    row: usize,
}

impl<const N: usize> Probe<N> {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        // The right side need not even be read.
        while !self.table.keys.is_empty() {
            if let Some(batch) = self.joined()? {
                tokio::task::consume_budget().await;
                return Ok(Some((batch, self)));
            }
            let Some(batch) = self.right.try_next().await? else { break };
            let (mut keys, names) = (Vec::new(), &mut self.table.names);
            let nulls = add_keys(
                &mut keys,
                (&batch, &self.right.schema()),
                &self.keys,
                names,
                Names::recognise,
            )?;
            (self.batch, self.matches, self.row) = (batch, self.table.find(&keys, nulls), 0);
        }
        Ok(None)
    }

    /// The next matches of the current batch, in its order, unless there are no more.
    fn joined(&mut self) -> Result<Option<RecordBatch>> {
        let room = self.size.min(self.matches.len() - self.row);
        let (mut lefts, mut rights) = (Vec::with_capacity(room), Vec::with_capacity(room));
        while lefts.len() < self.size
            && let Some(left) = self.matches.get_mut(self.row)
        {
            if *left != NONE {
                lefts.push(*left);
                rights.push(self.row as u32);
                let Table { next, keys, .. } = &self.table;
                *left = self.table.seek(next[*left as usize], keys[*left as usize]);
            }
            self.row += usize::from(*left == NONE);
        }
        if lefts.is_empty() {
            return Ok(None);
        }
        let (lefts, rights) = (UInt32Array::from(lefts), UInt32Array::from(rights));
        let column = |&at: &usize| match at.checked_sub(self.table.rows.num_columns()) {
            None => take(self.table.rows.column(at), &lefts, None),
            Some(at) => take(self.batch.column(at), &rights, None),
        };
        let columns = self.columns.iter().map(column).collect::<Result<_, _>>()?;
        Ok(Some(coded::batch(&self.schema, columns, lefts.len())?))
    }
}
