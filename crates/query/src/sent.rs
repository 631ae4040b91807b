//! The rows that a query has sent, so that it can be run again and send only the others.
//!
//! At one snapshot a query has one answer, but its rows come in another order each time unless it asks for
//! one. So each row that leaves is noted by its 128-bit hash, and a later run leaves out one row for each
//! note. If a note is left over at the end, the two runs have disagreed, and the query fails.
//!
//! The notes of a long answer go to a file, and take memory only when the query is run again. No more are
//! kept than could then be loaded.

use std::io::{Read, Write};
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::SpillFile;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use trefoil_exact::Digest;
use trefoil_model::{ErrorKind, Result};

use crate::bounded::expanded_bytes;
use crate::failure::{from_arrow, from_datafusion};

/// An answer of up to this size is kept as it is, so that a panel pays for no hashes.
const UNHASHED_BYTES: usize = 256 << 10;
/// The notes that are gathered before they are written to the file.
const UNWRITTEN_BYTES: usize = 256 << 10;
const NOTE_BYTES: usize = size_of::<u128>();
/// Rows are copied to be hashed: at most so many at a time, and so many bytes unless one has more.
const STEP_ROWS: usize = 256;
const STEP_BYTES: usize = 1 << 20;
/// The bit of a note that is set once a later run has come to its row.
const MET: u128 = 1;

pub(crate) struct Sent {
    runtime: Arc<RuntimeEnv>,
    rows: usize,
    /// Unless it has been given up.
    record: Option<Record>,
    /// While a later run has yet to come to some rows that were sent.
    awaited: Option<Awaited>,
}

#[derive(Default)]
struct Record {
    unhashed: Vec<RecordBatch>,
    bytes: usize,
    unwritten: Vec<u8>,
    file: Option<(Arc<dyn SpillFile>, Box<dyn Write + Send>)>,
}

struct Awaited {
    /// In order.
    notes: Vec<u128>,
    unmet: usize,
    _memory: MemoryReservation,
}

impl Sent {
    pub fn new(runtime: Arc<RuntimeEnv>) -> Self {
        Self { runtime, rows: 0, record: Some(Record::default()), awaited: None }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Keeps no record, so that the query cannot be run again once a row has left.
    pub fn give_up(&mut self) {
        self.record = None;
    }

    /// Those of a run's rows that have not been sent before. They count as sent from now on.
    pub fn pass(&mut self, mut batch: RecordBatch) -> Result<RecordBatch> {
        if let Some(awaited) = &mut self.awaited {
            let are_new = hashes(&batch)?.into_iter().map(|hash| !awaited.meet(hash));
            let are_new = BooleanArray::from(Vec::from_iter(are_new));
            batch = filter_record_batch(&batch, &are_new).map_err(from_arrow)?;
            self.awaited.take_if(|awaited| awaited.unmet == 0);
        }
        self.rows += batch.num_rows();
        let is_too_long = match self.runtime.memory_pool.memory_limit() {
            MemoryLimit::Finite(bytes) => self.rows > bytes / NOTE_BYTES,
            _ => false,
        };
        // A full disk is no reason to fail a query that may never need its record.
        self.record.take_if(|record| is_too_long || record.add(&batch, &self.runtime).is_err());
        Ok(batch)
    }

    /// Prepares for another run, unless that could send a row twice.
    pub fn rewind(&mut self) -> Result<()> {
        self.awaited = None;
        if self.rows == 0 {
            return Ok(());
        }
        let unrecorded =
            || ErrorKind::Unavailable.error("the rows that were sent are not on record");
        let record = self.record.as_mut().ok_or_else(unrecorded)?;
        let memory =
            MemoryConsumer::new("the rows that were sent").register(&self.runtime.memory_pool);
        memory.try_grow(self.rows * NOTE_BYTES).map_err(from_datafusion)?;
        let mut notes = record.load(self.rows)?;
        notes.sort_unstable();
        self.awaited = Some(Awaited { notes, unmet: self.rows, _memory: memory });
        Ok(())
    }

    /// Fails unless a run that has ended had every row that was sent.
    pub fn check_end(&self) -> Result<()> {
        let differs = "a node was lost, and the query gave other rows when it was run again";
        let error = || ErrorKind::Unavailable.error(differs).with_hint("Run the query again.");
        self.awaited.as_ref().map_or(Ok(()), |_| Err(error()))
    }
}

impl Record {
    fn add(&mut self, batch: &RecordBatch, runtime: &RuntimeEnv) -> Result<()> {
        self.bytes = self.bytes.saturating_add(batch.get_array_memory_size() + batch.num_rows());
        self.unhashed.push(batch.clone());
        if self.bytes > UNHASHED_BYTES {
            self.hash()?;
        }
        if self.unwritten.len() >= UNWRITTEN_BYTES {
            if self.file.is_none() {
                let file = runtime.disk_manager.create_tmp_file("noting the rows that were sent");
                let file = file.map_err(from_datafusion)?;
                self.file = Some((file.clone(), file.open_writer().map_err(from_datafusion)?));
            }
            let (_, writer) = self.file.as_mut().expect("it was just made");
            writer.write_all(&self.unwritten)?;
            writer.flush()?;
            self.unwritten.clear();
        }
        Ok(())
    }

    fn hash(&mut self) -> Result<()> {
        while let Some(batch) = self.unhashed.last() {
            self.unwritten.extend(hashes(batch)?.into_iter().flat_map(u128::to_le_bytes));
            self.unhashed.pop();
        }
        Ok(())
    }

    fn load(&mut self, rows: usize) -> Result<Vec<u128>> {
        self.hash()?;
        let written: Box<dyn Read> = match self.file.as_ref().and_then(|(file, _)| file.path()) {
            Some(path) => Box::new(std::io::BufReader::new(std::fs::File::open(path)?)),
            None => Box::new(std::io::empty()),
        };
        let (mut all, mut notes) = (written.chain(&self.unwritten[..]), Vec::with_capacity(rows));
        for _ in 0..rows {
            let mut note = [0; NOTE_BYTES];
            all.read_exact(&mut note)?;
            notes.push(u128::from_le_bytes(note));
        }
        Ok(notes)
    }
}

impl Awaited {
    /// Uses up a note of this row, if one is left. Taking the last of equal ones keeps them in order.
    fn meet(&mut self, hash: u128) -> bool {
        let end = self.notes.partition_point(|&note| note <= hash);
        let Some(note) = self.notes[..end].last_mut().filter(|note| **note == hash) else {
            return false;
        };
        *note |= MET;
        self.unmet -= 1;
        true
    }
}

/// Equal rows have equal hashes, however their columns are coded and their batches cut.
fn hashes(batch: &RecordBatch) -> Result<Vec<u128>> {
    let rows = batch.num_rows();
    if batch.num_columns() == 0 {
        return Ok(vec![0; rows]);
    }
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let converter = RowConverter::new(fields.collect()).map_err(from_arrow)?;
    // Many rows may share one long value in the batch, but each gets its own copy here.
    let bytes = |part: &RecordBatch| {
        part.columns().iter().map(expanded_bytes).fold(0, usize::saturating_add)
    };
    let mut hashes = Vec::with_capacity(rows);
    while hashes.len() < rows {
        let mut part = batch.slice(hashes.len(), STEP_ROWS.min(rows - hashes.len()));
        while part.num_rows() > 1 && bytes(&part) > STEP_BYTES {
            part = part.slice(0, part.num_rows() / 2);
        }
        let encoded = converter.convert_columns(part.columns()).map_err(from_arrow)?;
        hashes.extend(encoded.iter().map(|row| Digest::of(row.data()).0 & !MET));
    }
    Ok(hashes)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, AsArray, Int32Array};
    use arrow::datatypes::Int32Type;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use rand::prelude::*;

    use super::*;
    use crate::memory::QueryMemory;

    fn with_memory(bytes: usize) -> Sent {
        let pool = Arc::new(QueryMemory::new(bytes));
        Sent::new(RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap())
    }

    fn pass(sent: &mut Sent, rows: &[Option<i32>]) -> Vec<Option<i32>> {
        let column: ArrayRef = Arc::new(Int32Array::from(rows.to_vec()));
        let batch = sent.pass(RecordBatch::try_from_iter([("n", column)]).unwrap()).unwrap();
        batch.column(0).as_primitive::<Int32Type>().iter().collect()
    }

    #[test]
    fn runs_that_break_off_anywhere_send_each_row_as_often_as_the_answer_has_it() {
        let mut random = StdRng::seed_from_u64(1);
        for (rows, distinct) in [(10, 3), (3000, 3000), (200_000, 7), (200_000, 150_000)] {
            let row = |n: i32| Some(n % distinct).filter(|&it| it != 0);
            let (mut answer, mut got) = (Vec::from_iter((0..rows).map(row)), Vec::new());
            let mut sent = with_memory(64 << 20);
            for runs_left in (0..5).rev() {
                sent.rewind().unwrap();
                answer.shuffle(&mut random);
                let end = if runs_left == 0 { rows } else { random.random_range(0..rows / 2) };
                for batch in answer[..end as usize].chunks(random.random_range(1..9000)) {
                    got.extend(pass(&mut sent, batch));
                }
            }
            sent.check_end().unwrap();
            answer.sort();
            got.sort();
            assert!(got == answer, "{rows} rows of {distinct} kinds");
        }
    }

    #[test]
    fn a_run_that_lacks_a_row_which_was_sent_does_not_pass_for_whole() {
        let mut sent = with_memory(1 << 20);
        pass(&mut sent, &[Some(1), Some(1)]);
        sent.rewind().unwrap();
        assert_eq!(pass(&mut sent, &[Some(1), Some(2)]), [Some(2)]);
        assert!(sent.check_end().is_err());
    }

    #[test]
    fn an_answer_that_is_too_long_to_record_goes_on_but_is_not_run_again() {
        let mut sent = with_memory(1 << 10);
        assert_eq!(pass(&mut sent, &[None; 100]).len(), 100);
        assert!(sent.rewind().is_err());
    }
}
