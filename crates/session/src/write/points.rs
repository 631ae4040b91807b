//! Writes a request in InfluxDB's [line protocol](super::line_protocol).
//!
//! A measurement names a table, and its tags and fields name columns. A request may name several tables,
//! and all its lines are checked before any is saved.

use std::fmt::Write;

use arrow::array::UInt32Array;
use arrow::compute::take;
use foldhash::HashMap;
use trefoil_model::{Error, ErrorKind, MAX_PART_BYTES, Result, Rows, Table};
use trefoil_resources::Budget;
use trefoil_sql::literal::excerpt;
use trefoil_sql::off_the_reactor;

use super::builder::{Field, RowsBuilder, in_column, null_key};
use super::line_protocol::{Parser, Point, Precision, Value};
use super::{BATCH_BYTES, Load, Numbering, target_columns};
use crate::Session;

/// Memory is reserved for this many lines at a time.
const LINES_AT_ONCE: usize = 2048;

/// A short line makes a whole row however wide its table is, so the rows need a limit of their own. They
/// are all held at once, and copied on their way, whatever the share of loads has left.
fn max_row_bytes() -> usize {
    (Budget::current().total() as usize / 8).clamp(MAX_PART_BYTES, 4 * BATCH_BYTES)
}

/// The rows of one table.
struct Target {
    load: Load,
    rows: RowsBuilder,
    /// The column of each tag and field of the line before, which the next most likely repeats.
    columns: Vec<usize>,
    /// Which columns the current line has filled.
    filled: Vec<bool>,
}

impl Session {
    /// Saves the points of one request, and returns their number. Those without a time get `now()`.
    pub async fn write_points(&self, text: &[u8], precision: Precision) -> Result<usize> {
        let snapshot = self.engine.cluster().snapshot_to_write().await?;
        let (mut parser, mut point) = (Parser::new(text)?, Point::default());
        let (mut targets, mut memory) = (Vec::<Target>::new(), self.loads.reservation());
        let mut has_point = parser.next(&mut point).map_err(|error| at_line(error, &parser))?;
        while has_point {
            let find = |targets: &[Target], point: &Point| {
                targets.iter().position(|target| target.load.table.name == point.measurement)
            };
            if find(&targets, &point).is_none() {
                let load = self.load_at(Some(snapshot.clone()), &point.measurement).await;
                targets.push(Target::new(
                    load.map_err(|error| at_line(suggest_table(error, &point), &parser))?,
                ));
            }
            let gather = || -> Result<bool> {
                for _ in 0..LINES_AT_ONCE {
                    let Some(at) = find(&targets, &point) else { break };
                    targets[at].push(&point, precision, parser.line)?;
                    if !parser.next(&mut point).map_err(|error| at_line(error, &parser))? {
                        return Ok(false);
                    }
                }
                Ok(true)
            };
            has_point = off_the_reactor(text.len() / 8, gather)?;

            let bytes: usize = targets.iter().map(|target| target.rows.fixed_bytes()).sum();
            if bytes > max_row_bytes() {
                let most = max_row_bytes() >> 20;
                let message = format!("the request's rows take over {most} MiB in memory");
                let error = ErrorKind::TooLarge.error(message);
                return Err(error.with_hint("Send fewer lines at a time."));
            }
            memory.grow_to(bytes).await?;
        }

        // Each load carries on the count of the one before, so that a failure reports all that was saved.
        let mut saved = 0;
        for Target { mut load, mut rows, .. } in targets {
            (load.saved, load.numbering) = (saved, Numbering::Rows);
            // Or else the load could wait for an overdraft that this request holds.
            std::mem::swap(&mut load.memory, &mut memory);
            load.save_keeping_memory(off_the_reactor(text.len() / 8, || merge_fields(rows.take())))
                .await?;
            (saved, memory) = (load.saved, load.memory);
        }
        self.progress.lock().unfinished = None;
        Ok(saved)
    }
}

impl Target {
    fn new(mut load: Load) -> Self {
        load.numbering = Numbering::Lines(0);
        let all = Vec::from_iter(0..load.table.columns.len());
        let rows = RowsBuilder::new(load.table.clone(), &all, load.style);
        Self { rows, columns: Vec::new(), filled: vec![false; all.len()], load }
    }

    fn push(&mut self, point: &Point, precision: Precision, line: usize) -> Result<()> {
        let time =
            point.timestamp.map_or(self.load.snapshot.now(), |ticks| precision.micros(ticks));
        self.load.check_times(&[time], line - 1)?;
        self.push_fields(point, time).map_err(|error| self.load.numbering.locate(error, line - 1))
    }

    fn push_fields(&mut self, point: &Point, time: i64) -> Result<()> {
        let table = &*self.load.table;
        self.filled.fill(false);
        self.filled[table.time] = true;
        self.rows.push(table.time, Field::Time(time))?;
        self.columns.resize(point.pairs.len(), 0);
        for ((name, value), column) in point.pairs.iter().zip(&mut self.columns) {
            if table.columns[*column].name != *name {
                *column = table.column(name).ok_or_else(|| no_such_column(table, name))?;
            }
            if std::mem::replace(&mut self.filled[*column], true) {
                return Err(in_column(ErrorKind::BadData.error("the line gives it twice"), name));
            }
            self.rows.push(*column, value.as_field())?;
        }
        for column in (0..self.filled.len()).filter(|&column| !self.filled[column]) {
            if self.rows.is_key(column) {
                return Err(in_column(null_key(), self.rows.name(column)));
            }
            self.rows.push(column, Field::Null)?;
        }
        Ok(())
    }
}

/// Collectors often send each field of a point in a line of its own. The last row of a key is the one that is kept, so
/// each row takes the values that it lacks from the one before it with that key.
fn merge_fields(mut rows: Rows) -> Rows {
    if rows.values.iter().all(|array| array.null_count() == 0) {
        return rows;
    }
    let mut last = HashMap::default();
    let key =
        |row: usize| (rows.times[row], Vec::from_iter(rows.tags.iter().map(|tag| tag.codes[row])));
    let earlier = Vec::from_iter((0..rows.len()).map(|row| last.insert(key(row), row)));
    drop(last);
    // Only the last row of a key is given values, or one long text could be copied into millions.
    let mut is_last = vec![true; earlier.len()];
    earlier.iter().flatten().for_each(|&row| is_last[row] = false);
    for array in &mut rows.values {
        let mut sources = Vec::<u32>::with_capacity(earlier.len());
        for (row, earlier) in earlier.iter().enumerate() {
            sources
                .push(earlier.filter(|_| array.is_null(row)).map_or(row as u32, |it| sources[it]));
        }
        (0..sources.len()).filter(|&row| !is_last[row]).for_each(|row| sources[row] = row as u32);
        *array =
            take(array, &UInt32Array::from(sources), None).expect("the rows are the array's own");
    }
    rows
}

fn no_such_column(table: &Table, name: &str) -> Error {
    let error =
        target_columns(table, &[excerpt(name.as_bytes())], 1).expect_err("it has no such column");
    let names = Vec::from_iter(table.columns.iter().map(|column| &*column.name));
    error.with_hint(format!("Its columns are {}.", names.join(", ")))
}

fn at_line(error: Error, parser: &Parser) -> Error {
    Numbering::Lines(0).locate(error, parser.line - 1)
}

/// InfluxDB creates a measurement when it is first written. A table's key and layouts are worth choosing,
/// so we do not, and instead say what would fit the line.
fn suggest_table(error: Error, point: &Point) -> Error {
    if error.kind != ErrorKind::UndefinedTable {
        return error;
    }
    let quoted = |name: &str| format!("\"{}\"", excerpt(name.as_bytes()).replace('"', "\"\""));
    let (mut columns, mut key) = (String::from("time timestamptz"), String::from("time"));
    for (at, (name, value)) in point.pairs.iter().enumerate() {
        let ty = match value {
            Value::Text(_) => "text",
            Value::Number(_) => "double precision",
            Value::Boolean(_) => "boolean",
        };
        let _ = write!(columns, ", {} {ty}", quoted(name));
        if at < point.tags {
            let _ = write!(key, ", {}", quoted(name));
        }
    }
    error.with_hint(format!(
        "Create it first: CREATE TABLE {} ({columns}, PRIMARY KEY ({key}))",
        quoted(&point.measurement)
    ))
}
