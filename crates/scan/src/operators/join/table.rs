//! The side of a join that is kept, by its keys.
//!
//! Its keys lie in the order of its rows, and the hash table holds only the number of a row, so that
//! it stays in the processor's cache. Both sides mostly come in order of time, and the keys are then
//! read from front to back.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use arrow::array::{Array, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use foldhash::quality::RandomState;
use futures::TryStreamExt;

use super::Shape;
use super::timelines::Timelines;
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
    /// If it has these, `keys` and the buckets' chains are those of timelines, and this is the next row of each row's time.
    timelines: Option<(Timelines, Vec<u32>)>,
    /// Whether it is known that no two rows have the same keys.
    pub is_unique: bool,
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
        shape: &Shape,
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
            keys: Vec::new(),
            hasher: RandomState::default(),
            firsts: Vec::new(),
            next: Vec::new(),
            keyless: Vec::new(),
            timelines: None,
            is_unique: false,
            memory,
        };
        let (mut keys, mut keyless) = (Vec::with_capacity(count), Vec::new());
        let mut times = Vec::with_capacity(if shape.time.0.is_some() { count } else { 0 });
        for start in (0..count).step_by(ROWS_PER_TURN) {
            let rows = (&table.rows.slice(start, (count - start).min(ROWS_PER_TURN)), &schema);
            let mut nulls =
                add_keys(&mut keys, rows, &shape.keys.0, &mut table.names, Names::learn)?;
            if let Some(time) = &shape.time.0 {
                times.extend_from_slice(&times_of(time, rows, &mut nulls)?);
            }
            let valid = (start as u32..).zip(nulls.iter().flatten());
            keyless.extend(valid.filter_map(|(row, is_valid)| (!is_valid).then_some(row)));
            tokio::task::consume_budget().await;
        }
        table.keyless = keyless;
        match shape.time.0 {
            Some(_) => table.chain_timelines(&keys, &times).await,
            None => table.chain_rows(keys).await,
        }
        table.memory.try_grow(table.names.iter().map(Names::bytes).sum())?;
        Ok(table)
    }

    /// The stretches of rows that have all their keys, none of them longer than a turn.
    fn keyed(&self) -> Vec<Range<usize>> {
        let keyless = self.keyless.iter().map(|&row| row as usize);
        let starts = [0].into_iter().chain(keyless.clone().map(|row| row + 1));
        let turns = |(start, end): (usize, usize)| {
            (start..end)
                .step_by(ROWS_PER_TURN)
                .map(move |start| start..end.min(start + ROWS_PER_TURN))
        };
        starts.zip(keyless.chain([self.rows.num_rows()])).flat_map(turns).collect()
    }

    async fn chain_rows(&mut self, keys: Vec<[i64; N]>) {
        self.firsts = vec![NONE; (BUCKETS_PER_ROW * keys.len()).next_power_of_two()];
        (self.next, self.keys) = (vec![NONE; keys.len()], keys);
        for rows in self.keyed() {
            for row in rows {
                let bucket = self.bucket(self.keys[row]);
                self.next[row] = std::mem::replace(&mut self.firsts[bucket], row as u32);
            }
            tokio::task::consume_budget().await;
        }
    }

    async fn chain_timelines(&mut self, keys: &[[i64; N]], times: &[i64]) {
        let changes = keys.iter().zip(keys.iter().skip(1)).filter(|(a, b)| a != b).count();
        self.firsts = vec![NONE; (BUCKETS_PER_ROW * changes).next_power_of_two()];
        let mut runs = Vec::new();
        for rows in self.keyed() {
            let mut start = rows.start as u32;
            for run in keys[rows].chunk_by(|a, b| a == b) {
                let bucket = self.bucket(run[0]);
                let mut line = self.seek(self.firsts[bucket], run[0]);
                if line == NONE {
                    line = self.keys.len() as u32;
                    self.keys.push(run[0]);
                    self.next.push(std::mem::replace(&mut self.firsts[bucket], line));
                }
                runs.push((line, start..start + run.len() as u32));
                start += run.len() as u32;
            }
            tokio::task::consume_budget().await;
        }
        let mut next = vec![NONE; keys.len()];
        let timelines = Timelines::new(times, &runs, self.keys.len(), &mut next);
        self.is_unique = next.iter().fold(NONE, |all, it| all & it) == NONE;
        self.timelines = Some((timelines, next));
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
        match &self.timelines {
            Some((_, next)) => next[row as usize],
            None => self.seek(self.next[row as usize], self.keys[row as usize]),
        }
    }

    /// For each row, the first that has its keys, unless one of them is null.
    pub fn heads(&self) -> Vec<u32> {
        let mut heads = self.find(&self.keys);
        self.keyless.iter().for_each(|&row| heads[row as usize] = NONE);
        heads
    }

    /// The first match of each of the other side's rows.
    pub fn matches(&mut self, rows: (&RecordBatch, &SchemaRef), shape: &Shape) -> Result<Vec<u32>> {
        let mut keys = Vec::new();
        let mut nulls =
            add_keys(&mut keys, rows, &shape.keys.1, &mut self.names, Names::recognise)?;
        let mut matches = match self.timelines.as_ref().zip(shape.time.1.as_ref()) {
            Some(((timelines, _), time)) => {
                self.find_in(timelines, &keys, &times_of(time, rows, &mut nulls)?)
            }
            None => self.find(&keys),
        };
        for (first, is_valid) in matches.iter_mut().zip(nulls.iter().flatten()) {
            *first = if is_valid { *first } else { NONE };
        }
        Ok(matches)
    }

    fn find_in(&self, timelines: &Timelines, keys: &[[i64; N]], times: &[i64]) -> Vec<u32> {
        let mut found = Vec::with_capacity(keys.len());
        for run in keys.chunk_by(|a, b| a == b) {
            match self.seek(self.firsts[self.bucket(run[0])], run[0]) {
                NONE => found.resize(found.len() + run.len(), NONE),
                line => timelines.find(line, &times[found.len()..][..run.len()], &mut found),
            }
        }
        found
    }

    /// The first match of each key. Neighbours often have one, such as a turbine's sensors do.
    fn find(&self, keys: &[[i64; N]]) -> Vec<u32> {
        let mut last = None;
        let first = |&key: &[i64; N]| match last {
            Some((same, row)) if same == key => row,
            _ => last.insert((key, self.seek(self.firsts[self.bucket(key)], key))).1,
        };
        keys.iter().map(first).collect()
    }
}

/// Each row's time. The rows in which it is null are added to `nulls`.
fn times_of(
    time: &PhysicalExprRef,
    (batch, schema): (&RecordBatch, &SchemaRef),
    nulls: &mut Option<NullBuffer>,
) -> Result<words::Words> {
    let times = words::evaluate(time, batch, schema)?;
    *nulls = NullBuffer::union(nulls.as_ref(), times.nulls());
    words::of_integers(&times)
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
