//! `trefoil import`: CSV and Parquet files into a table, by `COPY`.
//!
//! A file is sent in batches, each of which the cluster checks whole before it saves any of it. A row that
//! is sent again replaces itself, so a batch is simply sent again if its node or its leader fails. Each
//! `COPY` is a numbered [`Attempt`], so that one which was given up cannot land after a later batch. The
//! server reads CSV's fields itself, so that they mean just what they mean to `COPY`. Parquet's values are
//! converted here, by the server's own code.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, Schema, TimeUnit};
use bytes::Bytes;
use console::style;
use futures::SinkExt;
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use serde_json::json;
use tokio::sync::mpsc;
use tokio_postgres::types::Type;
use trefoil_model::{Attempt, ColumnType};

use crate::client::{self, Client, explain, quoted_name, quoted_text};
use crate::display::{self, count, counted};
use crate::file_format::{
    COPY_HEADER, COPY_TRAILER, Format, is_gzip, is_standard_stream, put_field,
};

/// Well below the 64 MiB that a `COPY` checks whole, even with the longest row at its end.
const BATCH_BYTES: usize = 16 << 20;
const MAX_ROW_BYTES: usize = 16 << 20;
/// Room for new series comes back only when earlier partitions have rested for over a minute.
const RETRY_TIMEOUT: Duration = Duration::from_secs(150);
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Options {
    /// The table, which must exist
    table: String,

    /// Files whose columns are named like the table's: NAME.csv, NAME.csv.gz, NAME.parquet, or - for
    /// CSV on the standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,

    /// The files' format, if their names do not say
    #[arg(long)]
    format: Option<Format>,

    #[command(flatten)]
    csv: CsvOptions,

    #[command(flatten)]
    client: client::Options,
}

#[derive(Clone, clap::Args)]
struct CsvOptions {
    /// CSV has no header, and all the table's columns in their order
    #[arg(long)]
    no_header: bool,

    /// What separates CSV's fields
    #[arg(long, default_value_t = ',', value_name = "CHARACTER")]
    delimiter: char,

    /// What stands for null in CSV [default: a field with nothing in it]
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
}

/// Some rows of one file, ready to be sent.
struct Batch {
    /// What follows `COPY table`, up to the last of its options.
    clauses: String,
    data: Bytes,
    /// For each row, its line in a CSV file, or its number in a Parquet file, from 1.
    places: Vec<u64>,
}

/// The names and types of a table's columns.
type TableColumns = Vec<(String, ColumnType)>;

pub async fn run(options: Options) -> Result<()> {
    let Options { table, files, format, csv, client: client::Options { url, json } } = options;
    let formats = files.iter().map(|file| Format::of(file, format)).collect::<Result<Vec<_>>>()?;
    let size = |file: &PathBuf| match is_standard_stream(file) {
        true => Ok(0),
        false => {
            Ok(file.metadata().with_context(|| format!("cannot read {}", file.display()))?.len())
        }
    };
    let bar = display::progress_bar(files.iter().map(size).sum::<Result<u64>>()?);
    let attempt = Attempt { client: RandomState::new().hash_one(()), number: 0 };
    let table_name = client::quoted_table(&table);
    let mut sender =
        Sender { client: Client::connect(&url).await?, url, table: table_name, attempt };
    let columns = sender.columns().await?;

    let (started, mut saved) = (Instant::now(), 0);
    for (file, format) in files.iter().zip(formats) {
        let (batches, mut ready) = mpsc::channel(1);
        let (path, csv, columns, bar) = (file.clone(), csv.clone(), columns.clone(), bar.clone());
        let reading = tokio::task::spawn_blocking(move || {
            let send = |batch| batches.blocking_send(batch).context("nothing more is wanted");
            match format {
                Format::Csv => read_csv(&path, &csv, &bar, send),
                Format::Parquet => read_parquet(&path, &columns, &bar, send),
            }
        });
        let unit = if format == Format::Csv { "line" } else { "row" };
        let sending = async {
            while let Some(batch) = ready.recv().await {
                saved += sender.send(&batch).await.map_err(|it| locate(it, unit, &batch.places))?;
            }
            reading.await?
        };
        sending.await.map_err(|error| {
            let advice = "Importing the same rows again duplicates nothing.";
            let before = format!("{} rows of earlier batches were saved.", count(saved));
            anyhow!("{}: {error:#}\n{before} {advice}", file.display())
        })?;
    }
    bar.finish_and_clear();
    if json {
        say!("{:#}", json!({ "table": table, "files": files.len(), "rows": saved }));
    } else {
        let (files, took) = (counted(files.len(), "file"), display::duration(started.elapsed()));
        say!("{} saved {} rows of {files} in {took}", style("ok:").green().bold(), count(saved));
    }
    Ok(())
}

/// Turns the row of a batch that the server names into a place in the file.
fn locate(error: anyhow::Error, unit: &str, places: &[u64]) -> anyhow::Error {
    let text = format!("{error:#}").replace("; 0 rows were saved", "");
    let located = text.strip_prefix("line ").and_then(|rest| {
        let (row, rest) = rest.split_at(rest.find([',', ':'])?);
        let place = places.get(row.parse::<usize>().ok()?.checked_sub(1)?)?;
        Some(format!("{unit} {place}{rest}"))
    });
    anyhow!(located.unwrap_or(text))
}

struct Sender {
    client: Client,
    url: String,
    table: String,
    attempt: Attempt,
}

impl Sender {
    async fn columns(&self) -> Result<TableColumns> {
        let query = format!("SELECT * FROM {}", self.table);
        let described = self.client.driver().prepare(&query).await.map_err(explain)?;
        described
            .columns()
            .iter()
            .map(|it| Ok((it.name().into(), column_type(it.type_())?)))
            .collect()
    }

    /// Saves a batch, through elections and restarts, and returns the number of its rows.
    async fn send(&mut self, batch: &Batch) -> Result<u64> {
        let mut first_failure = None;
        loop {
            self.attempt.number += 1;
            let error = match self.copy(batch).await {
                Ok(rows) => return Ok(rows),
                Err(error) => error,
            };
            let may_pass = error.code().is_none_or(|code| {
                ["57P01", "57P03", "53000", "53200", "40003"].contains(&code.code())
            });
            if !may_pass || first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT
            {
                return Err(explain(error));
            }
            tokio::time::sleep(RETRY_AFTER).await;
            if self.client.driver().is_closed()
                && let Ok(client) = Client::connect(&self.url).await
            {
                self.client = client;
            }
        }
    }

    async fn copy(&self, batch: &Batch) -> Result<u64, tokio_postgres::Error> {
        const MESSAGE_BYTES: usize = 256 << 10;
        let statement =
            format!("COPY {} {}, ATTEMPT '{}')", self.table, batch.clauses, self.attempt);
        let mut sink = pin!(self.client.driver().copy_in(&statement).await?);
        for piece in batch.data.chunks(MESSAGE_BYTES) {
            sink.send(batch.data.slice_ref(piece)).await?;
        }
        sink.finish().await
    }
}

fn column_type(ty: &Type) -> Result<ColumnType> {
    Ok(match *ty {
        Type::TIMESTAMPTZ => ColumnType::Timestamp,
        Type::TEXT => ColumnType::Text,
        Type::INT2 => ColumnType::Int16,
        Type::INT4 => ColumnType::Int32,
        Type::INT8 => ColumnType::Int64,
        Type::FLOAT4 => ColumnType::Float32,
        Type::FLOAT8 => ColumnType::Float64,
        Type::BOOL => ColumnType::Boolean,
        _ => bail!("rows cannot be imported into a column of type {ty}"),
    })
}

fn column_list(names: impl Iterator<Item = impl AsRef<str>>) -> String {
    format!("({})", Vec::from_iter(names.map(|name| quoted_name(name.as_ref()))).join(", "))
}

fn read_csv(
    file: &Path,
    options: &CsvOptions,
    bar: &ProgressBar,
    send: impl Fn(Batch) -> Result<()>,
) -> Result<()> {
    let mut source: Box<dyn Read> = match is_standard_stream(file) {
        true => Box::new(std::io::stdin()),
        false => Box::new(bar.wrap_read(File::open(file)?)),
    };
    if is_gzip(file) {
        source = Box::new(flate2::read::MultiGzDecoder::new(source));
    }
    let mut rows = CsvRows { source: BufReader::with_capacity(1 << 20, source), lines: 0 };
    if rows.source.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        rows.source.consume('\u{feff}'.len_utf8());
    }
    let (mut header, mut columns) = (Vec::new(), String::new());
    if !options.no_header && rows.next(&mut header)?.is_some() {
        let header = String::from_utf8(header).context("line 1: the header is not UTF-8")?;
        columns = column_list(header_names(header.trim_end(), options.delimiter).iter());
    }
    let clauses = format!(
        "{columns} FROM STDIN (FORMAT csv, DELIMITER {}, NULL {}",
        quoted_text(&options.delimiter.to_string()),
        quoted_text(options.null.as_deref().unwrap_or_default())
    );
    loop {
        let (mut data, mut places) = (Vec::new(), Vec::new());
        while data.len() < BATCH_BYTES
            && let Some(line) = rows.next(&mut data)?
        {
            places.push(line);
        }
        // Even a batch without rows is sent, so that a first line which is no header is never passed over.
        let is_last = data.len() < BATCH_BYTES;
        send(Batch { clauses: clauses.clone(), data: data.into(), places })?;
        if is_last {
            return Ok(());
        }
    }
}

/// Finds where the rows of CSV end. A line break within quotes is data.
struct CsvRows<R> {
    source: R,
    /// How many have been read.
    lines: u64,
}

impl<R: BufRead> CsvRows<R> {
    /// Appends the next row to `out`, and returns the line that it begins on. Empty lines are passed over.
    fn next(&mut self, out: &mut Vec<u8>) -> Result<Option<u64>> {
        let (start, mut line, mut is_quoted) = (out.len(), self.lines + 1, false);
        loop {
            let (before, most) = (out.len(), MAX_ROW_BYTES as u64 + 1);
            if (&mut self.source).take(most).read_until(b'\n', out)? == 0 {
                ensure!(!is_quoted, "line {line}: a quotation is never closed");
                return Ok(None);
            }
            self.lines += 1;
            for &byte in without_line_end(&out[before..]) {
                is_quoted ^= byte == b'"';
                ensure!(
                    byte != b'\r' || is_quoted,
                    "line {}: a carriage return is outside quotes; lines must end in LF or CR LF",
                    self.lines
                );
            }
            match without_line_end(&out[start..]) {
                _ if out.len() - start > MAX_ROW_BYTES => {
                    bail!("line {line}: the row is too long; is a quotation never closed?")
                }
                _ if is_quoted => {}
                b"" => {
                    out.truncate(start);
                    line += 1;
                }
                // `COPY` would take it for the end of its data, and drop the rest of the batch.
                b"\\." => bail!("line {line}: \\. is not a row"),
                _ => return Ok(Some(line)),
            }
        }
    }
}

fn without_line_end(line: &[u8]) -> &[u8] {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.strip_suffix(b"\r").unwrap_or(line)
}

fn header_names(header: &str, delimiter: char) -> Vec<String> {
    let mut is_quoted = false;
    let names = header.split(|letter| {
        is_quoted ^= letter == '"';
        letter == delimiter && !is_quoted
    });
    let unquoted = |name: &str| match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(inside) => inside.replace("\"\"", "\""),
        None => name.into(),
    };
    names.map(str::trim).map(unquoted).collect()
}

fn read_parquet(
    file: &Path,
    table: &TableColumns,
    bar: &ProgressBar,
    send: impl Fn(Batch) -> Result<()>,
) -> Result<()> {
    let file = File::open(file)?;
    let (bytes, start) = (file.metadata()?.len(), bar.position());
    let reader = open_parquet(file)?;
    let total = reader.metadata().file_metadata().num_rows().max(1);
    let names = Vec::from_iter(reader.schema().fields().iter().map(|field| field.name().clone()));
    let type_of = |name: &String| {
        let column = table.iter().find(|(own, _)| own == name);
        column.map(|(_, ty)| *ty).with_context(|| format!("the table has no column \"{name}\""))
    };
    let types = names.iter().map(type_of).collect::<Result<Vec<_>>>()?;
    let clauses = format!("{} FROM STDIN (FORMAT binary", column_list(names.iter()));

    let (mut data, mut places, mut read) = (COPY_HEADER.to_vec(), Vec::new(), 0);
    let flush = |data: &mut Vec<u8>, places: &mut Vec<u64>| {
        data.extend(COPY_TRAILER);
        let data = std::mem::replace(data, COPY_HEADER.to_vec()).into();
        send(Batch { clauses: clauses.clone(), data, places: std::mem::take(places) })
    };
    for batch in reader.with_batch_size(8192).build()? {
        let batch = batch.with_context(|| format!("after row {read}"))?;
        let column = |at: usize| convert(batch.column(at), types[at], &names[at], read);
        let columns = (0..names.len()).map(column).collect::<Result<Vec<_>>>()?;
        for row in 0..batch.num_rows() {
            data.extend((columns.len() as u16).to_be_bytes());
            columns.iter().for_each(|column| put_field(column, row, &mut data));
            read += 1;
            places.push(read);
            if data.len() >= BATCH_BYTES {
                flush(&mut data, &mut places)?;
            }
        }
        bar.set_position(start + (bytes as f64 * read as f64 / total as f64) as u64);
    }
    flush(&mut data, &mut places)
}

/// Times in the old type INT96 are read as microseconds. As nanoseconds, those after 2262 would wrap around.
fn open_parquet(file: File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let mut metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let mut fields = metadata.schema().fields().to_vec();
    for (field, stored) in
        fields.iter_mut().zip(metadata.parquet_schema().root_schema().get_fields())
    {
        if stored.is_primitive() && stored.get_physical_type() == parquet::basic::Type::INT96 {
            Arc::make_mut(field).set_data_type(DataType::Timestamp(TimeUnit::Microsecond, None));
        }
    }
    if fields != metadata.schema().fields().as_ref() {
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata))
}

/// Converts a column whose first row comes after `before` others, by the rules of `COPY`.
fn convert(array: &ArrayRef, to: ColumnType, name: &str, before: u64) -> Result<ArrayRef> {
    let unfit = |row: usize, why: &dyn std::fmt::Display| {
        let value = arrow::util::display::array_value_to_string(array, row).unwrap_or_default();
        let row = before + row as u64 + 1;
        anyhow!("row {row}, column \"{name}\": {value} does not fit the table's column: {why}")
    };
    let plain = simplified(array, to).with_context(|| {
        format!("column \"{name}\" is of type {}, which the table's cannot take", array.data_type())
    })?;
    // Arrow's casts make a null of what they cannot convert.
    if plain.logical_null_count() != array.logical_null_count() {
        let nulls = array.logical_nulls();
        let was_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        let row = (0..array.len()).position(|row| plain.is_null(row) && !was_null(row));
        return Err(unfit(row.unwrap_or(0), &"it is not valid text"));
    }
    trefoil_query::session::convert(&plain, to, "+00:00".parse()?)
        .map_err(|(row, error)| unfit(row, &error.message))
}

/// Unpacks a dictionary, drops nanoseconds, and makes text of what `COPY` would take only as text.
fn simplified(array: &ArrayRef, to: ColumnType) -> Result<ArrayRef> {
    use DataType::*;
    Ok(match (array.data_type(), to) {
        (Dictionary(_, values), _) => simplified(&cast(array, values)?, to)?,
        (Binary | LargeBinary | BinaryView, _) => cast(&cast(array, &LargeBinary)?, &LargeUtf8)?,
        // Arrow would write the list ["a, b"] just as it does ["a", "b"].
        (from, _) if from.is_nested() => bail!("a column holds single values"),
        (_, ColumnType::Text) => cast(array, &Utf8View)?,
        (from, ColumnType::Boolean) if from.is_numeric() => {
            let digits =
                trefoil_query::session::convert(array, ColumnType::Int64, "+00:00".parse()?);
            cast(digits.as_ref().unwrap_or(array), &Utf8View)?
        }
        (Boolean, to) if to != ColumnType::Boolean => cast(array, &Int64)?,
        (Timestamp(TimeUnit::Nanosecond, _), _) => {
            let nanos = cast(array, &Int64)?;
            let micros =
                nanos.as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| it.div_euclid(1000));
            cast(&micros, &Timestamp(TimeUnit::Microsecond, None))?
        }
        _ => array.clone(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_known_by_the_line_on_which_it_begins() {
        let text = "a,b\r\n\n\"x\ny\"\"\n\",1\n\r\nlast,2";
        let (mut rows, mut out) = (CsvRows { source: text.as_bytes(), lines: 0 }, Vec::new());
        let lines = Vec::from_iter(std::iter::from_fn(|| rows.next(&mut out).unwrap()));
        assert_eq!((lines, &out[..]), (vec![1, 3, 7], &b"a,b\r\n\"x\ny\"\"\n\",1\nlast,2"[..]));
        assert_eq!(header_names("a; \"b;\"\"\" ;c", ';'), ["a", "b;\"", "c"]);
    }
}
