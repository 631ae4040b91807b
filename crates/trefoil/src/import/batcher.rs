//! Has a file's chunks encoded on several threads, and gathers their rows into batches, in order.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::encoder::{Encoded, Encoder};
use super::passes::Passes;
use super::repeats::Repeats;
use super::source::Source;
use crate::definition::Definition;
use crate::loader::BATCH_BYTES;

/// More would only wait for the cluster.
const MOST_THREADS: usize = 6;
const NO_ROOM: &str = "cannot keep the rows' keys in a temporary file; TMPDIR names its folder";

/// Some rows of one file, ready to be sent.
pub struct Batch {
    pub columns: Vec<String>,
    pub rows: Bytes,
    /// What the file's rows are counted in: `line` or `row`.
    pub unit: &'static str,
    /// The number of that for each row, from 1.
    pub places: Vec<u64>,
    pub ends_file: bool,
    /// See [`Source::lacking`].
    pub lacking: Vec<String>,
}

pub struct Batcher {
    table: Arc<Definition>,
    repeats: Repeats,
    passes: Passes,
    batches: mpsc::Sender<Batch>,
    batches_sent: u128,
    file: OpenFile,
}

#[derive(Default)]
struct OpenFile {
    columns: Vec<String>,
    unit: &'static str,
    /// Whether it leaves the key's time to a default, which each batch works out anew.
    lacks_time: bool,
    lacking: Vec<String>,
    rows: Vec<u8>,
    places: Vec<u64>,
}

impl Batcher {
    pub fn new(table: Arc<Definition>, batches: mpsc::Sender<Batch>) -> Self {
        let (passes, file) = Default::default();
        Self { table, batches, batches_sent: 0, repeats: Repeats::new(), passes, file }
    }

    /// For a thread that may block.
    pub fn add_file(&mut self, mut source: Source, encoder: Encoder) -> Result<()> {
        let (table, columns) = (&self.table, encoder.columns());
        let values = Vec::from_iter(columns.iter().filter(|it| !table.is_key(it)).cloned());
        self.passes.begin(&values);
        self.repeats.begin(values);
        let lacks_time = !table.time.is_empty() && !columns.contains(&table.time);
        let (unit, lacking) = (source.unit, source.lacking.clone());
        self.file = OpenFile { columns, unit, lacks_time, lacking, ..OpenFile::default() };

        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let (runtime, encoder, mut jobs) = (Handle::current(), Arc::new(encoder), VecDeque::new());
        let mut is_reading = true;
        loop {
            while is_reading && jobs.len() < threads {
                let (chunk, encoder) = (source.chunks.next(), encoder.clone());
                is_reading = matches!(chunk, Some(Ok(_)));
                jobs.extend(
                    chunk.map(|chunk| runtime.spawn_blocking(move || encoder.encode(chunk?))),
                );
            }
            // Even a batch without rows is sent, so that the cluster checks the columns and the right to write.
            let Some(job) = jobs.pop_front() else { return self.send(true) };
            self.add(runtime.block_on(job)??)?;
        }
    }

    fn add(&mut self, Encoded { bytes, rows, clocks, later }: Encoded) -> Result<()> {
        let (mut start, mut later) = (0, later.iter().peekable());
        for (at, row) in rows.iter().enumerate() {
            let pass = clocks.get(at).map_or(Ok(0), |it| self.passes.choose(it.0, it.1));
            let pass =
                pass.map_err(|why| anyhow::anyhow!("{} {}: {why}", self.file.unit, row.place))?;
            let (bytes, key) = match later.next_if(|it| it.0 == at) {
                Some((_, bytes, key)) if pass == 1 => (&bytes[..], *key),
                _ => (&bytes[start..row.end], row.key),
            };
            start = row.end;
            if bytes.is_empty() {
                continue;
            }
            if self.table.has_key() {
                let batch = if self.file.lacks_time { self.batches_sent } else { 0 };
                self.repeats.add(key ^ batch).context(NO_ROOM)?;
            }
            if self.file.rows.is_empty() {
                self.file.rows.reserve(BATCH_BYTES + BATCH_BYTES / 16);
            }
            self.file.rows.extend_from_slice(bytes);
            self.file.places.push(row.place);
            if self.file.rows.len() >= BATCH_BYTES {
                self.send(false)?;
            }
        }
        Ok(())
    }

    fn send(&mut self, ends_file: bool) -> Result<()> {
        let OpenFile { columns, unit, rows, places, lacking, .. } = &mut self.file;
        let (rows, places) = (std::mem::take(rows).into(), std::mem::take(places));
        let batch = Batch {
            columns: columns.clone(),
            rows,
            unit,
            places,
            ends_file,
            lacking: lacking.clone(),
        };
        self.batches.blocking_send(batch).context("nothing more is wanted")
    }

    /// Returns how many rows replaced values of earlier ones.
    pub fn finish(self) -> Result<u64> {
        drop(self.batches);
        self.repeats.count().context(NO_ROOM)
    }
}
