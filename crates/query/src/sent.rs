//! The rows that a query has sent, so that it can be run again and send only the others.
//!
//! At one snapshot a query has one answer, but its rows come in another order each time unless it asks for
//! one. So each row that leaves is noted by its 128-bit hash, and a later run leaves out one row for each
//! note. If a note is left over at the end, the two runs have disagreed, and the query fails.
//!
//! The notes of a long answer go to a file. When the query is run again they are sorted: in memory if they
//! are few, and otherwise by an external merge sort, into a file whose pages have an index in memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use datafusion::execution::SpillFile;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use parking_lot::Mutex;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::failure::{from_arrow, from_datafusion};

/// An answer of up to this size is kept as it is, so that a panel pays for no hashes.
const UNHASHED_BYTES: usize = 256 << 10;
/// The notes that are gathered before they are written to the file.
const UNWRITTEN_BYTES: usize = 256 << 10;
const NOTE_BYTES: usize = size_of::<u128>();
/// The notes that are sorted at once: at most so many, and this fraction of the memory for queries.
const SORTED_AT_ONCE: usize = 1 << 20;
const MEMORY_SHARE: usize = 8;
/// The notes that are read at once.
const PAGE: usize = 128;
/// An answer's notes may take this fraction of the room that is left on the disk, which the log is on too.
const DISK_SHARE: u64 = 16;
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
    file: Option<NoteFile>,
}

struct NoteFile {
    /// Appends, and counts that against the statement's limit for spilling.
    writer: Mutex<Box<dyn Write + Send>>,
    file: File,
    notes: usize,
    _deleted_on_drop: Arc<dyn SpillFile>,
}

struct Awaited {
    /// In order: all of them, or the first on each page of `file`.
    notes: Vec<u128>,
    file: Option<NoteFile>,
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

    /// Those of a run's rows that have not been sent before. They count as sent from now on. Rows are told
    /// apart by the columns of `key`, or else by all.
    pub fn pass(&mut self, mut batch: RecordBatch, key: Option<&[usize]>) -> Result<RecordBatch> {
        let key_of = |batch: &RecordBatch| match key {
            Some(key) => batch.project(key).map_err(from_arrow),
            None => Ok(batch.clone()),
        };
        if let Some(awaited) = &mut self.awaited {
            let are_new = hashes(&key_of(&batch)?)?.map(|hash| Ok(!awaited.meet(hash)?));
            let are_new = are_new.collect::<Result<Vec<_>>>().map_err(|error| {
                let why =
                    format!("a node was lost, and the rows that were sent cannot be told: {error}");
                ErrorKind::Unavailable.error(why).with_hint("Run the query again.")
            })?;
            let are_new = BooleanArray::from(are_new);
            batch = filter_record_batch(&batch, &are_new).map_err(from_arrow)?;
            self.awaited.take_if(|awaited| awaited.unmet == 0);
        }
        self.rows += batch.num_rows();
        let keys = key_of(&batch)?;
        // A full disk is no reason to fail a query that may never need its record.
        self.record.take_if(|record| record.add(keys, &self.runtime).is_err());
        Ok(batch)
    }

    /// Prepares for another run, unless that could send a row twice.
    pub async fn rewind(&mut self) -> Result<()> {
        self.awaited = None;
        if self.rows == 0 {
            return Ok(());
        }
        let unrecorded =
            || ErrorKind::Unavailable.error("the rows that were sent are not on record");
        let record = self.record.as_mut().ok_or_else(unrecorded)?;
        let memory =
            MemoryConsumer::new("the rows that were sent").register(&self.runtime.memory_pool);
        let at_once = match self.runtime.memory_pool.memory_limit() {
            MemoryLimit::Finite(bytes) => bytes / MEMORY_SHARE / NOTE_BYTES,
            _ => usize::MAX,
        };
        let at_once = at_once.clamp(PAGE, SORTED_AT_ONCE);
        record.hash()?;
        let (notes, file) = if self.rows <= at_once {
            memory.try_grow(self.rows * NOTE_BYTES).map_err(from_datafusion)?;
            let written = record.file.as_ref().map(|file| file.read(0..file.notes));
            let mut notes = written.transpose()?.unwrap_or_default();
            notes.extend(decode(&record.unwritten));
            notes.sort_unstable();
            (notes, None)
        } else {
            let (index, merged) = (self.rows.div_ceil(PAGE), self.rows.div_ceil(at_once) * PAGE);
            memory.try_grow((index + at_once.max(merged)) * NOTE_BYTES).map_err(from_datafusion)?;
            let sorted = NoteFile::create(&self.runtime)?;
            let (notes, file) = record.write(&self.runtime)?.sort(at_once, sorted).await?;
            memory.resize(index * NOTE_BYTES);
            (notes, Some(file))
        };
        self.awaited = Some(Awaited { notes, file, unmet: self.rows, _memory: memory });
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
    fn add(&mut self, batch: RecordBatch, runtime: &RuntimeEnv) -> Result<()> {
        self.bytes = self.bytes.saturating_add(batch.get_array_memory_size() + batch.num_rows());
        self.unhashed.push(batch);
        if self.bytes > UNHASHED_BYTES {
            self.hash()?;
        }
        if self.unwritten.len() >= UNWRITTEN_BYTES {
            self.write(runtime)?;
        }
        Ok(())
    }

    fn write(&mut self, runtime: &RuntimeEnv) -> Result<&NoteFile> {
        let file = self.file.take().map_or_else(|| NoteFile::create(runtime), Ok)?;
        let file = self.file.insert(file);
        file.writer.get_mut().write_all(&self.unwritten)?;
        file.writer.get_mut().flush()?;
        file.notes += self.unwritten.len() / NOTE_BYTES;
        self.unwritten.clear();
        let disk = rustix::fs::fstatvfs(&file.file).map_err(std::io::Error::from)?;
        if offset_of(file.notes) > disk.f_bavail * disk.f_frsize / DISK_SHARE {
            return Err(
                ErrorKind::DiskFull.error("there is no room to note the rows that were sent")
            );
        }
        Ok(file)
    }

    fn hash(&mut self) -> Result<()> {
        while let Some(batch) = self.unhashed.last() {
            self.unwritten.extend(hashes(batch)?.flat_map(u128::to_le_bytes));
            self.unhashed.pop();
        }
        Ok(())
    }
}

impl NoteFile {
    fn create(runtime: &RuntimeEnv) -> Result<Self> {
        let spill = runtime.disk_manager.create_tmp_file("noting the rows that were sent");
        let spill = spill.map_err(from_datafusion)?;
        let path = spill.path().ok_or_else(|| ErrorKind::Internal.error("a file has no path"))?;
        let file = File::options().read(true).write(true).open(path)?;
        let writer = Mutex::new(spill.open_writer().map_err(from_datafusion)? as _);
        Ok(Self { writer, file, notes: 0, _deleted_on_drop: spill })
    }

    /// Those of these notes that it has.
    fn read(&self, notes: Range<usize>) -> Result<Vec<u128>> {
        let (end, mut read) = (notes.end.min(self.notes), Vec::with_capacity(notes.len()));
        let mut page = [0; PAGE * NOTE_BYTES];
        for first in (notes.start..end).step_by(PAGE) {
            let page = &mut page[..PAGE.min(end - first) * NOTE_BYTES];
            self.file.read_exact_at(page, offset_of(first))?;
            read.extend(decode(page));
        }
        Ok(read)
    }

    fn overwrite(&self, first: usize, notes: &[u128]) -> Result<()> {
        for (first, page) in (first..).step_by(PAGE).zip(notes.chunks(PAGE)) {
            let bytes = Vec::from_iter(page.iter().flat_map(|note| note.to_le_bytes()));
            self.file.write_all_at(&bytes, offset_of(first))?;
        }
        Ok(())
    }

    /// Sorts runs of `at_once` notes where they are, and merges them into `sorted`. Also returns the first
    /// note on each of its pages. It yields often, since this may take minutes, and can be cancelled.
    async fn sort(&self, at_once: usize, mut sorted: Self) -> Result<(Vec<u128>, Self)> {
        let mut runs = Vec::new();
        for first in (0..self.notes).step_by(at_once) {
            let mut run = self.read(first..first + at_once)?;
            run.sort_unstable();
            self.overwrite(first, &run)?;
            runs.push((Vec::new().into_iter(), first..first + run.len()));
            tokio::task::yield_now().await;
        }
        let count = runs.len();
        let mut next_of = |run: usize| -> Result<_> {
            let (page, unread) = &mut runs[run];
            if page.as_slice().is_empty() {
                let end = unread.end.min(unread.start + PAGE);
                *page = self.read(std::mem::replace(&mut unread.start, end)..end)?.into_iter();
            }
            Ok(page.next().map(|note| Reverse((note, run))))
        };
        let (mut heads, mut index) =
            (BinaryHeap::new(), Vec::with_capacity(self.notes.div_ceil(PAGE)));
        for run in 0..count {
            heads.extend(next_of(run)?);
        }
        let mut output = BufWriter::new(sorted.writer.get_mut());
        while let Some(Reverse((note, run))) = heads.pop() {
            if sorted.notes.is_multiple_of(PAGE) {
                index.push(note);
                tokio::task::coop::consume_budget().await;
            }
            output.write_all(&note.to_le_bytes())?;
            sorted.notes += 1;
            heads.extend(next_of(run)?);
        }
        output.flush()?;
        drop(output);
        Ok((index, sorted))
    }
}

fn offset_of(note: usize) -> u64 {
    (note * NOTE_BYTES) as u64
}

fn decode(bytes: &[u8]) -> impl Iterator<Item = u128> {
    bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes)
}

impl Awaited {
    /// Uses up a note of this row, if one is left. Taking the last of equal ones keeps them in order.
    fn meet(&mut self, hash: u128) -> Result<bool> {
        let last_up_to = |notes: &[u128]| notes.partition_point(|&it| it <= hash).checked_sub(1);
        let Some(at) = last_up_to(&self.notes) else { return Ok(false) };
        if let Some(file) = &self.file {
            let page = file.read(at * PAGE..(at + 1) * PAGE)?;
            let Some(on_page) = last_up_to(&page).filter(|&it| page[it] == hash) else {
                return Ok(false);
            };
            file.overwrite(at * PAGE + on_page, &[hash | MET])?;
            if on_page == 0 {
                self.notes[at] |= MET;
            }
        } else if self.notes[at] == hash {
            self.notes[at] |= MET;
        } else {
            return Ok(false);
        }
        self.unmet -= 1;
        Ok(true)
    }
}

fn hashes(batch: &RecordBatch) -> Result<impl Iterator<Item = u128> + use<>> {
    Ok(crate::row_hashes::of(batch)?.into_iter().map(|hash| hash & !MET))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, AsArray, Int32Array};
    use arrow::datatypes::Int32Type;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use rand::prelude::*;
    use trefoil_scan::memory::QueryMemory;

    use super::*;

    fn with_memory(bytes: usize) -> Sent {
        let pool = Arc::new(QueryMemory::new(bytes));
        Sent::new(RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap())
    }

    fn pass(sent: &mut Sent, rows: &[Option<i32>]) -> Vec<Option<i32>> {
        let column: ArrayRef = Arc::new(Int32Array::from(rows.to_vec()));
        let batch = sent.pass(RecordBatch::try_from_iter([("n", column)]).unwrap(), None).unwrap();
        batch.column(0).as_primitive::<Int32Type>().iter().collect()
    }

    #[tokio::test]
    async fn runs_that_break_off_anywhere_send_each_row_as_often_as_the_answer_has_it() {
        let mut random = StdRng::seed_from_u64(1);
        let shapes = [(10, 3), (3000, 3000), (200_000, 7), (200_000, 150_000)];
        // The smaller memory has room for the notes of 16,384 rows.
        for ((rows, distinct), memory) in
            shapes.into_iter().flat_map(|it| [(it, 64 << 20), (it, 256 << 10)])
        {
            let row = |n: i32| Some(n % distinct).filter(|&it| it != 0);
            let (mut answer, mut got) = (Vec::from_iter((0..rows).map(row)), Vec::new());
            let mut sent = with_memory(memory);
            for runs_left in (0..5).rev() {
                sent.rewind().await.unwrap();
                answer.shuffle(&mut random);
                let end = if runs_left == 0 { rows } else { random.random_range(0..rows / 2) };
                for batch in answer[..end as usize].chunks(random.random_range(1..9000)) {
                    got.extend(pass(&mut sent, batch));
                }
            }
            sent.check_end().unwrap();
            answer.sort();
            got.sort();
            assert!(got == answer, "{rows} rows of {distinct} kinds, in {memory} bytes");
        }
    }

    #[tokio::test]
    async fn a_run_that_lacks_a_row_which_was_sent_does_not_pass_for_whole() {
        for rows in [2, 100_000] {
            let (mut sent, mut answer) = (with_memory(1 << 20), vec![Some(1); rows]);
            pass(&mut sent, &answer);
            sent.rewind().await.unwrap();
            answer[1] = Some(2);
            assert_eq!(pass(&mut sent, &answer), [Some(2)]);
            assert!(sent.check_end().is_err());
        }
    }

    fn after_an_answer_without_room_on_the_disk() -> Sent {
        let mut sent = with_memory(64 << 20);
        sent.runtime.disk_manager.set_max_temp_directory_size(1 << 10).unwrap();
        assert_eq!(pass(&mut sent, &vec![None; 100_000]).len(), 100_000);
        sent
    }

    #[tokio::test]
    async fn an_answer_that_is_too_long_to_record_goes_on_but_is_not_run_again() {
        assert!(after_an_answer_without_room_on_the_disk().rewind().await.is_err());
    }

    #[tokio::test]
    #[should_panic(expected = "the rows that were sent are not on record")]
    async fn an_answer_can_be_run_again_although_the_disk_has_no_room_for_its_notes() {
        after_an_answer_without_room_on_the_disk().rewind().await.unwrap();
    }
}
