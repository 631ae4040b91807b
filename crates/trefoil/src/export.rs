//! `trefoil export`: a table or a query's answer to a CSV or Parquet file, by one `COPY`, and so at one snapshot.
//!
//! The rows come as Arrow, and are spelt here. The file gets its name only when it is whole.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options, concat_batches};
use arrow::datatypes::{DataType, Date32Type, Field, Schema, SchemaRef, TimestampMicrosecondType};
use arrow::ipc::reader::StreamDecoder;
use bytes::BytesMut;
use console::style;
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressFinish};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use serde_json::json;
use tokio_postgres::Column;
use tokio_postgres::types::Type;
use trefoil_gateway::{csv_head, csv_rows};

use crate::client::{self, Client, explain};
use crate::csv::with_spaces_quoted;
use crate::display::{self, count};
use crate::exact_numbers::{Scales, exactly, scale_key, wider};
use crate::file_format::{Format, arrow_type, is_gzip, is_standard_stream};
use crate::table_name::TableName;

/// A Parquet row group is in memory until it ends, which it does at this size if not before.
const ROW_GROUP_BYTES: usize = 128 << 20;
/// Each column's dictionary is to stay in the processor's cache for a while. So batches are joined, up to either of these.
const JOINED_ROWS: usize = 6000;
const JOINED_BYTES: usize = 16 << 20;

/// The types of those `numeric` columns that have turned out not to fit a double.
type Widened = HashMap<usize, DataType>;

#[derive(clap::Args)]
pub struct Options {
    /// A table's name, or a query such as "SELECT * FROM readings WHERE site = 's001'"
    source: String,

    /// NAME.csv, NAME.csv.gz, NAME.parquet, or - for the standard output
    file: PathBuf,

    /// The file's format, if its name does not say
    #[arg(long)]
    format: Option<Format>,

    #[command(flatten)]
    client: client::Options,
}

pub async fn run(Options { source, file, format, client: options }: Options) -> Result<()> {
    let format = Format::of(&file, format)?;
    let login = client::login_with_settings(&options.url)?;
    let (client, started) = (Client::log_in(&login).await?, Instant::now());
    let query = match source.trim().contains(char::is_whitespace) {
        true => source.trim().trim_end_matches(';').to_owned(),
        false => format!("SELECT * FROM {}", TableName::meant_by(&source, &client).await?.quoted()),
    };
    client.run("SET statement_timeout = 0").await?;
    if is_standard_stream(&file) {
        let mut out = BufWriter::new(std::io::stdout());
        if matches!(format, Format::Parquet) {
            let described = client.driver().prepare(&query).await.map_err(explain)?;
            if described.columns().iter().any(|it| *it.type_() == Type::NUMERIC) {
                let mut draft = tempfile::tempfile().context("cannot write a file in TMPDIR")?;
                fill(&draft, &client, &query, format, false).await?;
                draft.rewind()?;
                std::io::copy(&mut draft, &mut out)?;
                return Ok(out.flush()?);
            }
        }
        return write(&client, &query, format, &mut Widened::new(), out).await.map(drop);
    }

    // Renaming over a device or a pipe would destroy it, and write nothing to it. So it is with
    // /dev/stdout, which is a link to a descriptor, and seems a plain file if the output goes to one.
    let is_descriptor =
        file.read_link().is_ok_and(|to| to.parent().is_some_and(|it| it.ends_with("self/fd")));
    let replaced = file.metadata().ok();
    ensure!(
        !is_descriptor && replaced.as_ref().is_none_or(|it| it.is_file()),
        "{} is not a plain file; - stands for the standard output",
        file.display()
    );
    let folder = file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let permissions =
        replaced.map_or(std::os::unix::fs::PermissionsExt::from_mode(0o666), |it| it.permissions());
    let draft = tempfile::Builder::new().permissions(permissions).tempfile_in(folder);
    let draft = draft.with_context(|| format!("cannot write {}", file.display()))?;
    let writing = fill(draft.as_file(), &client, &query, format, is_gzip(&file));
    let rows = tokio::select! {
        rows = writing => rows?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted, and no file was written"),
    };
    draft.as_file().sync_all()?;
    let bytes = draft.persist(&file)?.metadata()?.len();
    match File::open(folder) {
        // A folder may take files and not be readable.
        Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {}
        folder => folder?.sync_all()?,
    }
    if options.json {
        say!("{:#}", json!({ "file": file, "rows": rows, "bytes": bytes }));
    } else {
        let (size, took) = (display::bytes(bytes), display::duration(started.elapsed()));
        let ok = style("ok:").green().bold();
        say!("{ok} wrote {} rows to {}, {size}, in {took}", count(rows), file.display());
    }
    Ok(())
}

/// Returns the number of rows. It starts over whenever a `numeric` turns out to need a wider type.
async fn fill(
    mut draft: &File,
    client: &Client,
    query: &str,
    format: Format,
    is_gzip: bool,
) -> Result<u64> {
    let mut attempt = async |widened: &mut Widened| {
        draft.set_len(0)?;
        draft.rewind()?;
        let out = BufWriter::new(draft);
        if !is_gzip {
            return write(client, query, format, widened, out).await;
        }
        let mut out = flate2::write::GzEncoder::new(out, flate2::Compression::fast());
        let rows = write(client, query, format, widened, BufWriter::new(&mut out)).await?;
        out.finish()?.flush()?;
        Ok(rows)
    };
    let mut widened = Widened::new();
    loop {
        let before = widened.clone();
        match attempt(&mut widened).await {
            Err(_) if widened != before => {}
            outcome => return outcome,
        }
    }
}

/// Returns the number of rows. If it fails and has changed `widened`, it may be run again.
async fn write(
    client: &Client,
    query: &str,
    format: Format,
    widened: &mut Widened,
    out: impl Write + Send,
) -> Result<u64> {
    match format {
        Format::Csv => write_csv(client, query, out).await,
        Format::Parquet => write_parquet(client, query, widened, out).await,
    }
}

/// Gives each batch of a query's answer to `take`, with about its bytes. Returns the answer's schema, and its rows.
async fn read(
    client: &Client,
    query: &str,
    mut take: impl FnMut(RecordBatch, usize) -> Result<()>,
) -> Result<(SchemaRef, u64)> {
    let progress = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let statement = format!("COPY ({query}\n) TO STDOUT (FORMAT arrow)");
    let messages = client.driver().copy_out(&statement).await.map_err(explain)?;
    let (mut messages, mut decoder, mut rows) = (pin!(messages), StreamDecoder::new(), 0);
    while let Some(message) = messages.try_next().await.map_err(explain)? {
        let (size, mut bytes) = (message.len(), message.into());
        while let Some(batch) = decoder.decode(&mut bytes)? {
            rows += batch.num_rows() as u64;
            take(batch, size)?;
            progress.set_message(format!("{} rows", count(rows)));
        }
    }
    decoder.finish()?;
    Ok((decoder.schema().context("the node's answer is empty")?, rows))
}

async fn write_csv(client: &Client, query: &str, mut out: impl Write) -> Result<u64> {
    let (zone, mut lines, mut is_first) = ("UTC".parse()?, BytesMut::new(), true);
    let write = |batch: RecordBatch, _| {
        lines.clear();
        if std::mem::take(&mut is_first) {
            lines.extend_from_slice(&csv_head(batch.schema_ref()));
        }
        csv_rows(&batch, zone, &mut lines)?;
        Ok(out.write_all(&with_spaces_quoted(&lines))?)
    };
    let (schema, rows) = read(client, query, write).await?;
    if is_first {
        out.write_all(&with_spaces_quoted(&csv_head(&schema)))?;
    }
    out.flush()?;
    Ok(rows)
}

/// Parquet has no infinite times. DuckDB takes the largest count and its negative for them, and the smallest for a date.
fn with_usual_infinities(array: ArrayRef) -> ArrayRef {
    if let Some(days) = array.as_primitive_opt::<Date32Type>() {
        return Arc::new(days.unary::<_, Date32Type>(|it| it.max(-i32::MAX)));
    }
    let Some(times) = array.as_primitive_opt::<TimestampMicrosecondType>() else { return array };
    let raised = times.unary::<_, TimestampMicrosecondType>(|it| it.max(-i64::MAX));
    Arc::new(raised.with_data_type(array.data_type().clone()))
}

async fn write_parquet(
    client: &Client,
    query: &str,
    widened: &mut Widened,
    out: impl Write + Send,
) -> Result<u64> {
    let described = client.driver().prepare(query).await.map_err(explain)?;
    let field = |(at, it): (usize, &Column)| {
        Ok(Field::new(it.name(), widened.get(&at).cloned().unwrap_or(arrow_type(it)?), true))
    };
    let fields = described.columns().iter().enumerate().map(field).collect::<Result<Vec<_>>>()?;
    let schema = SchemaRef::new(Schema::new(fields));
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    // Parquet's own types say all there is to say, and readers would keep its dictionaries.
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(out, schema.clone(), options)?;
    let (mut waiting, mut waiting_bytes, mut scales) = (Vec::new(), 0, BTreeMap::new());
    let write = |batch: RecordBatch, bytes| {
        let names = [batch.schema_ref(), &schema].map(|it| it.fields().iter().map(|it| it.name()));
        let [sent, expected] = names;
        ensure!(sent.eq(expected), "the table was altered as the export began: try again");
        let as_written = |(at, array): (usize, &ArrayRef)| {
            let (name, ty) = (schema.field(at).name(), schema.field(at).data_type());
            if *described.columns()[at].type_() != Type::NUMERIC || array.data_type().is_floating()
            {
                let strictly = CastOptions { safe: false, ..CastOptions::default() };
                return cast_with_options(array, ty, &strictly)
                    .map(with_usual_infinities)
                    .with_context(|| format!("column \"{name}\""));
            }
            let texts = arrow::compute::cast(array, &DataType::Utf8)?;
            scales.entry(at).or_insert_with(Scales::default).note(texts.as_string());
            exactly(texts.as_string(), ty).with_context(|| {
                widened.insert(at, wider(ty));
                format!("column \"{name}\" needs a wider type")
            })
        };
        // Every column has its turn, so that one more run does for all.
        let columns = Vec::from_iter(batch.columns().iter().enumerate().map(as_written));
        waiting.push(RecordBatch::try_new(
            schema.clone(),
            columns.into_iter().collect::<Result<_>>()?,
        )?);
        waiting_bytes += bytes;
        let rows: usize = waiting.iter().map(RecordBatch::num_rows).sum();
        if rows >= JOINED_ROWS || waiting_bytes >= JOINED_BYTES {
            writer.write(&concat_batches(&schema, &std::mem::take(&mut waiting))?)?;
            waiting_bytes = 0;
            if writer.memory_size() > ROW_GROUP_BYTES {
                writer.flush()?;
            }
        }
        Ok(())
    };
    let (_, rows) = read(client, query, write).await?;
    writer.write(&concat_batches(&schema, &waiting)?)?;
    for (at, scales) in scales.into_iter().filter(|it| !schema.field(it.0).data_type().is_string())
    {
        let (name, Some(least)) = (schema.field(at).name(), scales.least) else { continue };
        writer.append_key_value_metadata(KeyValue::new(scale_key(name), least.to_string()));
        if scales.loses_zeros() {
            eprintln!(
                "{} column \"{name}\" has several scales, and a number in Parquet has none of its own. Its values are \
                 exact, but 1.50 may come back as 1.5; to keep such zeros, cast it to text",
                style("note:").yellow().bold()
            );
        }
    }
    writer.into_inner()?.flush()?;
    Ok(rows)
}
