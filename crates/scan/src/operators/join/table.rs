//! The side of a join that is kept, by its keys.
//!
//! Its keys lie in the order of its rows, and the hash table holds only the number of a row, so that
//! it stays in the processor's cache. Both sides mostly come in order of time, and the keys are then
//! read from front to back.

use std::hash::{BuildHasher, Hasher};

use arrow::array::{Array, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use foldhash::quality::RandomState;
use futures::TryStreamExt;

use crate::operators::coded::Batches;
use crate::operators::names::Names;
use crate::operators::{gather, words};

const BUCKETS_PER_ROW: usize = 2;
const ROWS_PER_TURN: usize = 1 << 13;
/// Ends a chain of rows.
pub(super) const NONE: u32 = u32::MAX;

/// The left side. The rows of one bucket are a chain.
pub(super) struct Table<const N: usize> {
    pub rows: RecordBatch,
    names: [Names; N],
    keys: Vec<[i64; N]>,
    hasher: RandomState,
    /// Each bucket's first row. Their number is a power of two.
    firsts: Vec<u32>,
    next: Vec<u32>,
    /// The rows with a null key, which are in no chain.
    keyless: Vec<u32>,
    pub memory: MemoryReservation,
}

impl<const N: usize> Table<N> {
    /// What some more rows would take in it.
    pub fn bytes_for(batch: &RecordBatch) -> usize {
        let per_row = size_of::<[i64; N]>() + (1 + 2 * BUCKETS_PER_ROW) * size_of::<u32>();
        get_record_batch_memory_size(batch) + per_row * batch.num_rows()
    }

    pub async fn build(
        mut input: Batches,
        keys: &[PhysicalExprRef],
        memory: MemoryReservation,
    ) -> Result<Self> {
        let (mut batches, mut count) = (vec![RecordBatch::new_empty(input.schema())], 0);
        while let Some(batch) = input.try_next().await? {
            memory.try_grow(Self::bytes_for(&batch))?;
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
            keyless: Vec::new(),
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
                } else {
                    table.keyless.push(row as u32);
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

    /// The next row that has the same keys.
    #[inline]
    pub fn after(&self, row: u32) -> u32 {
        self.seek(self.next[row as usize], self.keys[row as usize])
    }

    /// For each row, the first that has its keys, unless one of them is null.
    pub fn heads(&self) -> Vec<u32> {
        let mut heads = self.find(&self.keys, None);
        self.keyless.iter().for_each(|&row| heads[row as usize] = NONE);
        heads
    }

    /// The first match of each of the other side's rows.
    pub fn matches(
        &mut self,
        rows: (&RecordBatch, &SchemaRef),
        keys: &[PhysicalExprRef],
    ) -> Result<Vec<u32>> {
        let mut words = Vec::new();
        let nulls = add_keys(&mut words, rows, keys, &mut self.names, Names::recognise)?;
        Ok(self.find(&words, nulls))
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
