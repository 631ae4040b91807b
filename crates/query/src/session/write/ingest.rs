//! Writes Arrow batches: those of a bulk ingest, and those of `INSERT ... SELECT`.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::datatypes::TimestampMicrosecondType;
use trefoil_model::{ErrorKind, Result, Rows};

use super::builder::in_column;
use super::conform::conform;
use super::{BATCH_BYTES, Load, target_columns};
use crate::session::off_the_reactor;

/// A write that is waiting for its Arrow batches. Dropping it saves nothing that is not yet saved.
pub struct Ingest {
    load: Load,
    /// The table's column for each of a batch's.
    columns: Vec<usize>,
    /// Not saved yet, and already in the table's types.
    batches: Vec<RecordBatch>,
    /// What they took as they were sent, and about what they take now.
    sent_bytes: usize,
    held_bytes: usize,
    /// Rows taken so far, saved or not.
    rows: usize,
}

impl Ingest {
    pub(in crate::session) fn new(load: Load, names: &[String], width: usize) -> Result<Self> {
        let columns = target_columns(&load.table, names, width)?;
        Ok(Self { load, columns, batches: Vec::new(), sent_bytes: 0, held_bytes: 0, rows: 0 })
    }

    /// Takes the next batch, which was sent as this many bytes.
    pub async fn append(&mut self, batch: &RecordBatch, bytes: usize) -> Result<()> {
        /// What an array costs however short it is.
        const ARRAY_BYTES: usize = 256;

        let width = self.load.table.columns.len();
        self.sent_bytes += bytes;
        self.held_bytes += bytes.max(batch.num_rows() * width * 4) + width * ARRAY_BYTES;
        self.load.memory.grow_to(self.held_bytes).await?;
        let batch = self.conform(batch)?;
        self.batches.push(batch);
        if self.sent_bytes > BATCH_BYTES {
            let rows = self.take()?;
            self.load.save(rows).await?;
        }
        Ok(())
    }

    /// Saves what is left, and returns the number of rows in all the batches.
    pub async fn finish(mut self) -> Result<usize> {
        let rows = self.take()?;
        self.load.finish(rows).await
    }

    /// Whether appending this many bytes would save a batch.
    pub(super) fn would_save(&self, bytes: usize) -> bool {
        self.sent_bytes + bytes > BATCH_BYTES
    }

    /// Checks a batch in every way, and keeps nothing of it.
    pub(super) fn check(&mut self, batch: &RecordBatch) -> Result<()> {
        let first = self.rows;
        let batch = self.conform(batch)?;
        self.check_times(&batch, first)
    }

    /// Checks what has been appended, none of which may be saved yet, and forgets it.
    pub(super) fn check_and_forget(&mut self) -> Result<()> {
        let mut first = 0;
        for batch in std::mem::take(&mut self.batches) {
            self.check_times(&batch, first)?;
            first += batch.num_rows();
        }
        (self.sent_bytes, self.held_bytes) = (0, 0);
        self.load.memory.release();
        Ok(())
    }

    /// Numbers the rows that follow from 1 again.
    pub(super) fn rewind(&mut self) {
        self.rows = 0;
    }

    fn check_times(&self, batch: &RecordBatch, first: usize) -> Result<()> {
        let times = batch.column(self.load.table.time).as_primitive::<TimestampMicrosecondType>();
        self.load.check_times(times.values(), first)
    }

    /// The batch with the table's columns, in its order and of its types.
    fn conform(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Load { table, zone, numbering, .. } = &self.load;
        assert_eq!(batch.num_columns(), self.columns.len(), "a batch has its stream's schema");
        let array = |column: usize| -> Result<(&str, ArrayRef)> {
            let name = &table.columns[column].name;
            let array = match self.columns.iter().position(|&target| target == column) {
                None => new_null_array(&table.columns[column].ty.arrow(), batch.num_rows()),
                Some(position) => conform(batch.column(position), table, column, *zone).map_err(
                    |(row, error)| numbering.locate(in_column(error, name), self.rows + row),
                )?,
            };
            Ok((name, array))
        };
        let arrays: Result<Vec<_>> =
            off_the_reactor(batch.num_rows(), || (0..table.columns.len()).map(array).collect());
        self.rows += batch.num_rows();
        RecordBatch::try_from_iter(arrays?)
            .map_err(|error| ErrorKind::Internal.error(error.to_string()))
    }

    fn take(&mut self) -> Result<Rows> {
        let batches = std::mem::take(&mut self.batches);
        let rows = batches.iter().map(RecordBatch::num_rows).sum();
        (self.sent_bytes, self.held_bytes) = (0, 0);
        off_the_reactor(rows, || Rows::from_batches(&self.load.table, &batches))
    }
}

/// The bytes of a batch's own rows, though it may be a slice of larger arrays.
pub(super) fn batch_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &ArrayRef| {
        let own = array.to_data().get_slice_memory_size();
        // The size of a slice leaves out the texts that its views point to.
        own.unwrap_or_else(|_| array.get_buffer_memory_size())
            .max(crate::bounded::expanded_bytes(array))
    };
    batch.columns().iter().map(bytes).sum()
}
