//! Turns the columns that files are read as into batches of binary `COPY`.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use arrow::array::ArrayRef;
use bytes::Bytes;
use tokio::sync::mpsc;
use trefoil_model::{ColumnType, Error, find_named};
use xxhash_rust::xxh3::xxh3_128;

use super::repeats::Repeats;
use super::times::Times;
use super::values::{convert, plain};
use crate::definition::Definition;
use crate::file_format::{put_field, put_time};
use crate::loader::BATCH_BYTES;

/// Some rows of one file, ready to be sent.
pub struct Batch {
    pub columns: Vec<String>,
    pub rows: Bytes,
    /// What the file's rows are counted in: `line` or `row`.
    pub unit: &'static str,
    /// The number of that for each row, from 1.
    pub places: Vec<u64>,
    pub ends_file: bool,
}

/// A column of a file.
#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub ty: ColumnType,
    pub is_tag: bool,
}

pub struct Encoder {
    pub table: Arc<Definition>,
    times: Times,
    repeats: Repeats,
    batches: mpsc::Sender<Batch>,
    file: OpenFile,
}

#[derive(Default)]
struct OpenFile {
    columns: Vec<Column>,
    /// Where the tags are among those, in the table's order.
    tags: Vec<usize>,
    unit: &'static str,
    /// The keys that it has had with a time that comes twice.
    seen_once: HashSet<u128>,
    rows: Vec<u8>,
    places: Vec<u64>,
}

const NO_ROOM: &str = "cannot keep the rows' keys in a temporary file; TMPDIR names its folder";

impl Encoder {
    pub fn new(table: Arc<Definition>, times: Times, batches: mpsc::Sender<Batch>) -> Self {
        Self { table, times, batches, repeats: Repeats::new(), file: OpenFile::default() }
    }

    /// Begins a file that has columns of these names, and whose rows are counted in `unit`.
    pub fn begin(&mut self, names: Vec<String>, unit: &'static str) -> Result<Vec<Column>> {
        let table = &self.table;
        let column = |name: &String| {
            let at = find_named(table.columns.iter().map(String::as_str).zip(0_usize..), name);
            let at = at.with_context(|| format!("column \"{name}\" is not in the table"))?;
            let name = table.columns[at].clone();
            Ok(Column { ty: table.types[at], is_tag: table.tags.contains(&name), name })
        };
        let columns = names.iter().map(column).collect::<Result<Vec<_>>>()?;
        let names = Vec::from_iter(columns.iter().map(|it| it.name.clone()));
        let tags = table.tags.iter().filter_map(|tag| names.iter().position(|it| it == tag));
        self.file = OpenFile { columns, tags: tags.collect(), unit, ..OpenFile::default() };
        self.repeats.begin(names.into_iter().filter(|it| !table.is_key(it)).collect());
        Ok(self.file.columns.clone())
    }

    /// Adds some rows, each of which has a place in its file.
    pub fn push(&mut self, read: &[ArrayRef], places: &[u64]) -> Result<()> {
        let (mut arrays, mut times) = (Vec::new(), vec![None; places.len()]);
        let mut rounded_off = trefoil_session::RoundedOff::default();
        for (array, Column { name, ty, .. }) in read.iter().zip(&self.file.columns) {
            let bad_row = |(row, error): (usize, Error)| {
                let place = format!("{} {}, column \"{name}\"", self.file.unit, places[row]);
                let hint = error.hint.as_ref().map(|it| format!("\n{it}")).unwrap_or_default();
                anyhow!("{place}: {} (SQLSTATE {}){hint}", error.message, error.kind.sqlstate())
            };
            let plain = plain(array, *ty).map_err(bad_row)?;
            if *ty == ColumnType::Timestamp {
                times = self.times.read(&plain).map_err(bad_row)?;
                let read = Vec::from_iter(times.iter().map(|it| it.unwrap_or_default()[0]));
                let sent = if plain.data_type().is_string() { &plain } else { array };
                rounded_off.note_array(0, sent, &read);
                arrays.push(None);
            } else {
                arrays.push(Some(convert(&plain, *ty).map_err(bad_row)?));
            }
        }
        let mut key = Vec::new();
        for (row, (instants, &place)) in times.into_iter().zip(places).enumerate() {
            key.resize(size_of::<i64>(), 0);
            for tag in self.file.tags.iter().flat_map(|&at| &arrays[at]) {
                put_field(tag.as_ref(), row, &mut key);
            }
            let mut hash_at = |time: i64| {
                key[..size_of::<i64>()].copy_from_slice(&time.to_le_bytes());
                xxh3_128(&key)
            };
            let time = instants.map(|[first, later]| {
                if first == later || self.file.seen_once.insert(hash_at(first)) {
                    first
                } else {
                    later
                }
            });
            self.repeats.add(hash_at(time.unwrap_or_default())).context(NO_ROOM)?;

            let rows = &mut self.file.rows;
            rows.extend((arrays.len() as u16).to_be_bytes());
            for array in &arrays {
                match array {
                    Some(array) => put_field(array.as_ref(), row, rows),
                    None => put_time(time, rounded_off.of(row), rows),
                }
            }
            self.file.places.push(place);
            if rows.len() >= BATCH_BYTES {
                self.send(false)?;
            }
        }
        Ok(())
    }

    /// Even a batch without rows is sent, so that the cluster checks the columns and the right to write.
    pub fn end_file(&mut self) -> Result<()> {
        self.send(true)
    }

    fn send(&mut self, ends_file: bool) -> Result<()> {
        let OpenFile { columns, unit, rows, places, .. } = &mut self.file;
        let batch = Batch {
            columns: columns.iter().map(|it| it.name.clone()).collect(),
            rows: std::mem::take(rows).into(),
            unit,
            places: std::mem::take(places),
            ends_file,
        };
        self.batches.blocking_send(batch).context("nothing more is wanted")
    }

    /// Returns how many rows replaced values of earlier ones.
    pub fn finish(self) -> Result<u64> {
        self.repeats.count().context(NO_ROOM)
    }
}
