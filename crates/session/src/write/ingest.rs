//! Writes Arrow batches: those of a bulk ingest, and those of `INSERT ... SELECT`.
//!
//! Batches are brought to the table's types a [slice](super::slices) at a time. They are handed on whenever
//! they are enough for a part.
//!
//! With a large dictionary, they may come to more than a log entry holds. That is an error if the statement is
//! short enough to be all or nothing, and a reason to save a batch early if it is not. So the slices that might not fit
//! wait as they were sent, until it is known which.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::TimestampMicrosecondType;
use trefoil_model::{ErrorKind, Expectation, Nulls, OnConflict, PART_BYTES, Result, Rows};
use trefoil_resources::Budget;
use trefoil_sql::off_the_reactor;

use super::builder::in_column;
use super::conform::conform;
use super::slices::slices;
use super::waiting::{KeyHash, key_hash, only};
use super::{BATCH_BYTES, Load, target_columns};

/// What an array costs however short it is.
const ARRAY_BYTES: usize = 256;
/// The most that a query's answer may come to, and still be one write although it is longer than a batch.
const MOST_WHOLE_BYTES: usize = 1 << 30;
const MOST_WHOLE_ROWS: usize = 4_000_000;
/// Of a longer answer, one key is remembered at a time for so many bytes of `--memory`.
const BUDGET_FOR_A_KEY: u64 = 1024;

/// A write that is waiting for its Arrow batches. Dropping it saves nothing that is not yet saved.
pub struct Ingest {
    pub(super) load: Load,
    /// The table's column for each of a batch's.
    pub(super) columns: Vec<usize>,
    /// Not handed on yet, and already in the table's types.
    batches: Vec<RecordBatch>,
    /// About what those take.
    batch_bytes: usize,
    /// The slices that follow them, each with what it will take.
    waiting: VecDeque<(RecordBatch, usize)>,
    /// What all that is not yet saved took as it was sent.
    sent_bytes: usize,
    /// Rows taken so far, saved or not.
    rows: usize,
    /// Whether it goes on past [`BATCH_BYTES`] for as long as its rows fit in one write. It then saves nothing
    /// before its end, since its query may have to run again.
    pub(super) keeps_whole: bool,
    /// The rows whose keys this pass of a check remembers. Earlier passes have dealt with those before them.
    remembered: Range<usize>,
}

impl Ingest {
    pub(crate) fn new(mut load: Load, names: &[String], width: usize) -> Result<Self> {
        let columns = target_columns(&load.table, names, width)?;
        load.assign(&columns);
        Ok(Self::of_columns(load, columns))
    }

    /// For a load that has its rule, and batches that have these of its table's columns.
    pub(super) fn of_columns(load: Load, columns: Vec<usize>) -> Self {
        let (batches, batch_bytes, waiting, sent_bytes, rows) = Default::default();
        Self {
            load,
            columns,
            batches,
            batch_bytes,
            waiting,
            sent_bytes,
            rows,
            keeps_whole: false,
            remembered: 0..most_keys(),
        }
    }

    /// The memory that it holds.
    pub fn memory(&self) -> &super::Reservation {
        &self.load.memory
    }

    /// Waits for room for so many more bytes, which are about to be inflated.
    pub async fn make_room(&mut self, bytes: usize) -> Result<()> {
        let sent =
            if self.keeps_whole { self.sent_bytes.min(BATCH_BYTES) } else { self.sent_bytes };
        self.load.reserve(self.batch_bytes.max(sent) + bytes).await
    }

    /// Takes the next batch, which was sent as this many bytes.
    pub async fn append(&mut self, batch: &RecordBatch, bytes: usize) -> Result<()> {
        self.sent_bytes += if self.waiting.is_empty() { bytes } else { as_held(batch, bytes) };
        self.make_room(0).await?;
        self.waiting.extend(self.slices(batch)?);
        self.take_in(false).await?;
        if !self.keeps_whole && self.is_full_at(self.sent_bytes) {
            self.sent_bytes = 0;
            let rows = self.take()?;
            self.load.save(rows).await?;
        }
        Ok(())
    }

    /// Brings the slices that wait to the table's types, as far as it can be told where they belong.
    async fn take_in(&mut self, ended: bool) -> Result<()> {
        let is_long =
            self.load.saved > 0 || (ended || !self.keeps_whole) && self.is_full_at(self.sent_bytes);
        while (is_long || ended || !self.load.held.is_nearly_full())
            && let Some((slice, will_take)) = self.waiting.pop_front()
        {
            if self.batch_bytes + will_take > PART_BYTES {
                let rows = self.take()?;
                match is_long && self.load.held.is_nearly_full() {
                    true => self.load.save_keeping_memory(rows).await?,
                    false => self.load.hold(rows).await?,
                }
            }
            self.batch_bytes += will_take;
            self.make_room(0).await?;
            let conformed = self.conform(&slice, self.rows, will_take)?;
            self.note_rounding(&slice, &conformed);
            self.batches.push(conformed);
            self.rows += slice.num_rows();
        }
        Ok(())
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
        self.take_in(true).await?;
        let rows = self.take()?;
        self.load.finish(rows).await
    }

    /// Takes the next batch of a [round](super::rounds), and saves nothing.
    pub(super) async fn add_to_round(&mut self, batch: &RecordBatch) -> Result<()> {
        self.waiting.extend(self.slices(batch)?);
        self.take_in(true).await
    }

    /// Saves a round, and says whether another must follow.
    pub(super) async fn end_round(&mut self) -> Result<bool> {
        let rows = self.take()?;
        self.load.end_round(rows).await
    }

    /// Whether appending this many bytes would save a batch.
    pub(super) fn would_save(&self, bytes: usize) -> bool {
        self.is_full_at(self.sent_bytes + bytes) || !self.waiting.is_empty()
    }

    fn is_full_at(&self, sent_bytes: usize) -> bool {
        let fits = sent_bytes <= MOST_WHOLE_BYTES
            && self.rows <= MOST_WHOLE_ROWS
            && !self.load.held.is_nearly_full();
        sent_bytes > BATCH_BYTES && !(self.keeps_whole && fits)
    }

    /// Checks a batch in every way, and keeps only its keys.
    pub(super) async fn check(&mut self, batch: &RecordBatch) -> Result<()> {
        for (slice, will_take) in self.slices(batch)? {
            self.check_conformed(self.conform(&slice, self.rows, will_take)?, self.rows).await?;
            self.rows += slice.num_rows();
        }
        Ok(())
    }

    async fn check_conformed(&mut self, batch: RecordBatch, first: usize) -> Result<()> {
        self.check_times(&batch, first)?;
        let needs_new_keys = self.load.on_conflict == OnConflict::Fail;
        let scopes = self.load.scopes()?;
        if !needs_new_keys && scopes.is_empty() && self.load.changeable().is_none() {
            return Ok(());
        }
        let load = &self.load;
        let rows = off_the_reactor(batch.num_rows(), || Rows::from_batches(&load.table, &[batch]))?;
        if let Some(row) = off_the_reactor(rows.len(), || load.outside(&rows, &scopes).next()) {
            return Err(load.numbering.locate(load.violation(), first + row));
        } else if !needs_new_keys {
            return self.check_unchanged(rows).await;
        }
        let Load { keys, numbering, memory, .. } = &mut self.load;
        let is_taken = |&place: &(usize, usize)| match key_hash(&rows, place) {
            key if self.remembered.contains(&(first + place.1)) => !keys.insert(key),
            key => keys.contains(&key),
        };
        if let Some((_, row)) = off_the_reactor(usize::MAX, || rows.keys.rows().find(is_taken)) {
            return Err(numbering.locate(Expectation::Absent.error(), first + row));
        }
        memory.grow_to(keys.capacity() * size_of::<KeyHash>()).await?;
        if self.remembered.start == 0 { self.check_unstored(&rows).await } else { Ok(()) }
    }

    /// Fails if a row would change a stored value that its user may not.
    async fn check_unchanged(&self, mut rows: Rows) -> Result<()> {
        let Load { cluster, snapshot, id, on_conflict, deferred, .. } = &self.load;
        rows.on_conflict = on_conflict.clone();
        self.load.spare_stored_values(&mut rows, |_| 1);
        let rows = only(&rows, |(_, row)| rows.rounded.numbers.get(row) == Some(&1));
        if !rows.is_empty()
            && !rows.values.is_empty()
            && !deferred.as_ref().is_some_and(|it| it.has(*id))
            && cluster.find_stored(snapshot.stamp, *id, &rows).await?.contains(&true)
        {
            return Err(self.load.collision());
        }
        Ok(())
    }

    /// Ends a pass of a check. Says whether keys are left that could come twice, and so need another.
    pub(super) fn needs_another_pass(&mut self) -> bool {
        let (rows, next) = (std::mem::take(&mut self.rows), self.remembered.end);
        self.remembered = next..next + most_keys();
        self.load.keys.clear();
        self.load.on_conflict == OnConflict::Fail && next < rows
    }

    /// Fails if a stored row has the key of one that must be new. Changes that wait may have deleted it, and then it is found later.
    async fn check_unstored(&self, rows: &Rows) -> Result<()> {
        let Load { cluster, snapshot, id, on_conflict, deferred, .. } = &self.load;
        let can_tell = !deferred.as_ref().is_some_and(|it| it.has(*id));
        if *on_conflict == OnConflict::Fail
            && can_tell
            && cluster.find_stored(snapshot.stamp, *id, rows).await?.contains(&true)
        {
            return Err(Expectation::Absent.error());
        }
        Ok(())
    }

    /// Checks what has been appended, none of which may be saved yet, and forgets all but its keys.
    pub(super) async fn check_and_forget(&mut self) -> Result<()> {
        let mut first = self.load.next_row();
        let held = std::mem::take(&mut self.load.held).earlier;
        for part in held.into_iter().filter(|_| self.load.on_conflict == OnConflict::Fail) {
            self.check_unstored(&off_the_reactor(part.size(), || part.decode())?).await?;
        }
        for batch in std::mem::take(&mut self.batches) {
            let rows = batch.num_rows();
            self.check_conformed(batch, first).await?;
            first += rows;
        }
        for (slice, _) in std::mem::take(&mut self.waiting) {
            self.check(&slice).await?;
        }
        (self.load.rounded_off, self.load.traces, self.load.oldest) = Default::default();
        self.load.duplicates.forget()?;
        (self.batch_bytes, self.sent_bytes) = (0, 0);
        self.load.memory.release();
        Ok(())
    }

    /// Numbers the rows that follow from 1 again, and saves them in batches.
    pub(super) fn rewind(&mut self) {
        (self.rows, self.keeps_whole, self.load.keys) = Default::default();
        self.load.memory.release();
    }

    fn check_times(&self, batch: &RecordBatch, first: usize) -> Result<()> {
        let times = batch.column(self.load.table.time).as_primitive::<TimestampMicrosecondType>();
        self.load.check_times(times.values(), first)
    }

    /// The next batch in slices, each with what it will take.
    fn slices(&self, batch: &RecordBatch) -> Result<Vec<(RecordBatch, usize)>> {
        assert_eq!(batch.num_columns(), self.columns.len(), "a batch has its stream's schema");
        let Load { table, numbering, rules, .. } = &self.load;
        let slices = off_the_reactor(batch.num_rows(), || {
            slices(batch, table, &self.columns, rules.as_deref())
        })
        .map_err(|(row, error)| {
            let waiting: usize = self.waiting.iter().map(|it| it.0.num_rows()).sum();
            numbering.locate(error, self.rows + waiting + row)
        })?;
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
        self.batch_bytes = 0;
        off_the_reactor(rows, || Rows::from_batches(&self.load.table, &batches))
    }
}

/// A batch of one row takes far more than its buffers, for as long as it is kept as it is.
fn as_held(batch: &RecordBatch, bytes: usize) -> usize {
    bytes.max(batch.num_columns() * ARRAY_BYTES)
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

fn most_keys() -> usize {
    MOST_WHOLE_ROWS.max((Budget::current().total() / BUDGET_FOR_A_KEY) as usize)
}
