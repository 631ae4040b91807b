//! Writes Arrow batches: those of a bulk ingest, and those of `INSERT ... SELECT`.
//!
//! Batches are brought to the table's types a [slice](super::slices) at a time. They are handed on whenever
//! they are enough for a part.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use trefoil_cluster::{Answer, Settings};
use trefoil_model::{ErrorKind, Nulls, PART_BYTES, Result, Rows};
use trefoil_query::Engine;
use trefoil_sql::{Query, off_the_reactor};

use super::builder::in_column;
use super::conform::conform;
use super::slices::slices;
use super::{BATCH_BYTES, Load, target_columns};

/// What an array costs however short it is.
const ARRAY_BYTES: usize = 256;

/// A write that is waiting for its Arrow batches. Dropping it saves nothing that is not yet saved.
pub(crate) struct Ingest {
    pub(crate) load: Load,
    /// The table's column for each of a batch's.
    pub(super) columns: Vec<usize>,
    /// Not handed on yet, and already in the table's types.
    batches: Vec<RecordBatch>,
    /// About what those take.
    batch_bytes: usize,
    /// What the batches that those are slices of took as they were sent.
    sent_bytes: usize,
    /// Rows taken so far, saved or not.
    rows: usize,
}

impl Ingest {
    pub(crate) fn new(mut load: Load, names: &[String], width: usize) -> Result<Self> {
        let columns = target_columns(&load.table, names, width)?;
        load.assign(&columns);
        Ok(Self::of_columns(load, columns))
    }

    /// For a load that has its rule, and batches that have these of its table's columns.
    pub(crate) fn of_columns(load: Load, columns: Vec<usize>) -> Self {
        Self { load, columns, batches: Vec::new(), batch_bytes: 0, sent_bytes: 0, rows: 0 }
    }

    /// The memory that it holds.
    pub fn memory(&self) -> &super::Reservation {
        &self.load.memory
    }

    /// Waits for room for so many more bytes, which are about to be inflated.
    pub async fn make_room(&mut self, bytes: usize) -> Result<()> {
        self.load.reserve(self.batch_bytes.max(self.sent_bytes) + bytes).await
    }

    /// Takes the next batch, which was sent as this many bytes.
    pub async fn append(&mut self, batch: &RecordBatch, bytes: usize) -> Result<()> {
        self.sent_bytes += bytes;
        self.make_room(0).await?;
        for (slice, will_take) in self.slices(batch)? {
            if self.batch_bytes + will_take > PART_BYTES {
                self.hand_on().await?;
                self.sent_bytes = bytes;
            }
            self.batch_bytes += will_take;
            self.make_room(0).await?;
            let conformed = self.conform(&slice, self.rows, will_take)?;
            self.note_rounding(&slice, &conformed);
            self.batches.push(conformed);
            self.rows += slice.num_rows();
        }
        if self.sent_bytes > BATCH_BYTES { self.hand_on().await } else { Ok(()) }
    }

    /// Takes all the batches of a query's answer. Returns how many rows it has had so far.
    pub(crate) async fn append_all(
        &mut self,
        mut answer: Answer,
        evaluator: (&Arc<Engine>, &Settings),
        query: (&Query, &[ScalarValue]),
    ) -> Result<usize> {
        let of_the_clock = self.load.outputs_of_the_clock(evaluator, query).await?;
        while let Some(batch) = answer.batches.try_next().await? {
            for &at in &of_the_clock {
                self.load.computed_times.note(batch.column(at), self.load.style);
            }
            self.append(&batch, batch_bytes(&batch)).await?;
        }
        Ok(self.rows)
    }

    async fn hand_on(&mut self) -> Result<()> {
        let rows = self.take()?;
        self.load.hold(rows).await
    }

    /// For the slice that is about to join `batches`.
    fn note_rounding(&mut self, sent: &RecordBatch, conformed: &RecordBatch) {
        let (time, first) = (self.load.table.time, self.rows - self.load.next_row());
        for (array, &column) in sent.columns().iter().zip(&self.columns) {
            if self.load.rules.as_ref().is_some_and(|it| it.rounds_tag(column)) {
                self.load.rounded_off.note_tags(first, array);
            }
        }
        let Some(position) = self.columns.iter().position(|&it| it == time) else { return };
        let times = conformed.column(time).as_primitive::<TimestampMicrosecondType>();
        self.load.rounded_off.note_array(first, sent.column(position), times.values());
    }

    /// Saves what is left, and returns the number of rows in all the batches.
    pub async fn finish(mut self) -> Result<usize> {
        let rows = self.take()?;
        self.load.finish(rows).await
    }

    /// The next batch in slices, each with what it will take.
    fn slices(&self, batch: &RecordBatch) -> Result<Vec<(RecordBatch, usize)>> {
        assert_eq!(batch.num_columns(), self.columns.len(), "a batch has its stream's schema");
        let Load { table, numbering, rules, .. } = &self.load;
        let slices = off_the_reactor(batch.num_rows(), || {
            slices(batch, table, &self.columns, rules.as_deref())
        })
        .map_err(|(row, error)| numbering.locate(error, self.rows + row))?;
        let overhead = table.columns.len() * ARRAY_BYTES;
        Ok(slices
            .into_iter()
            .map(|(at, bytes)| (batch.slice(at.start, at.len()), bytes + overhead))
            .collect())
    }

    /// A slice that begins at row `first`, with the table's columns, in its order and of its types.
    fn conform(&self, batch: &RecordBatch, first: usize, bytes: usize) -> Result<RecordBatch> {
        let Load { table, style, numbering, rules, .. } = &self.load;
        let implied = rules.as_ref().map_or(Vec::new(), |it| it.implied(&self.columns));
        let mut nulls = Nulls::new(batch.num_rows());
        let array = |column: usize| -> Result<(&str, ArrayRef)> {
            let name = &table.columns[column].name;
            let array = match self.columns.iter().position(|&target| target == column) {
                None => match rules.as_ref().filter(|_| implied.contains(&column)) {
                    Some(rules) => rules.defaults(column, batch.num_rows())?,
                    None => nulls.of(&table.columns[column].ty.arrow()),
                },
                Some(position) => {
                    let sent = batch.column(position);
                    let stored =
                        rules.as_ref().map_or(Ok(sent.clone()), |it| it.array(column, sent));
                    stored.and_then(|array| conform(&array, table, column, *style)).map_err(
                        |(row, error)| numbering.locate(in_column(error, name), first + row),
                    )?
                }
            };
            Ok((name, array))
        };
        let arrays: Result<Vec<_>> =
            off_the_reactor(bytes / 32, || (0..table.columns.len()).map(array).collect());
        RecordBatch::try_from_iter(arrays?)
            .map_err(|error| ErrorKind::Internal.error(error.to_string()))
    }

    fn take(&mut self) -> Result<Rows> {
        let batches = std::mem::take(&mut self.batches);
        let rows = batches.iter().map(RecordBatch::num_rows).sum();
        (self.batch_bytes, self.sent_bytes) = (0, 0);
        off_the_reactor(rows, || Rows::from_batches(&self.load.table, &batches))
    }
}

/// The bytes of a batch's own rows, though it may be a slice of larger arrays.
pub(super) fn batch_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &ArrayRef| {
        let own = array.to_data().get_slice_memory_size();
        // The size of a slice leaves out the texts that its views point to.
        own.unwrap_or_else(|_| array.get_buffer_memory_size())
            .max(trefoil_dialect::bounded::expanded_bytes(array))
    };
    batch.columns().iter().map(bytes).sum()
}
