//! `trefoil import`: CSV and Parquet files into a table.
//!
//! One thread reads the files as columns, converts them and encodes batches, while the [`Loader`] sends
//! the batch before.

mod csv_file;
mod encoder;
mod parquet_file;
mod repeats;
mod times;
mod values;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use console::style;
use serde_json::json;
use tokio::sync::mpsc;

use self::encoder::{Batch, Encoder};
use self::times::Times;
use crate::client;
use crate::definition::Definition;
use crate::display::{self, count, counted};
use crate::file_format::{Format, is_standard_stream};
use crate::loader::{BadRow, Loader};

/// How many rows are converted at a time.
const CHUNK_ROWS: usize = 8192;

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
    csv: csv_file::CsvOptions,

    #[command(flatten)]
    times: times::TimeOptions,

    #[command(flatten)]
    client: client::Options,
}

pub async fn run(Options { table, files, format, csv, times, client }: Options) -> Result<()> {
    let formats = files.iter().map(|file| Format::of(file, format)).collect::<Result<Vec<_>>>()?;
    let size = |file: &PathBuf| match is_standard_stream(file) {
        true => Ok(0),
        false => {
            Ok(file.metadata().with_context(|| format!("cannot read {}", file.display()))?.len())
        }
    };
    let bar = display::progress_bar(files.iter().map(size).sum::<Result<u64>>()?);
    let login = client::login_with_settings(&client.url)?;
    let mut loader = Loader::connect(login.clone()).await?;
    let settings = login.postgres.get_options().unwrap_or_default();
    let times = Times::new(times, &loader.client, settings).await?;
    let name = client::without_schema(&table);
    let definition = Arc::new(Definition::read(&loader.client, name).await?);

    let (batches, mut ready) = mpsc::channel(1);
    let (paths, progress) = (files.clone(), bar.clone());
    let reading = tokio::task::spawn_blocking(move || {
        let mut encoder = Encoder::new(definition, times, batches);
        for (path, format) in paths.iter().zip(formats) {
            match format {
                Format::Csv => csv_file::read(path, &csv, &progress, &mut encoder)?,
                Format::Parquet => parquet_file::read(path, &progress, &mut encoder)?,
            }
            encoder.end_file()?;
        }
        encoder.finish()
    });
    let (started, mut saved, mut files_saved) = (Instant::now(), 0, 0);
    let sending = async {
        while let Some(batch) = ready.recv().await {
            let sent = loader.send(name, &batch.columns, &batch.rows).await;
            saved += sent.map_err(|error| locate(error, &batch))?;
            files_saved += usize::from(batch.ends_file);
        }
        reading.await?
    };
    let replaced = sending.await.map_err(|error| {
        let file = files[files_saved.min(files.len() - 1)].display();
        let advice = "Importing the same rows again duplicates nothing.";
        anyhow!("{file}: {error:#}\n{} rows of earlier batches were saved. {advice}", count(saved))
    })?;
    bar.finish_and_clear();
    if client.json {
        let files = files.len();
        say!(
            "{:#}",
            json!({ "table": table, "files": files, "rows": saved, "replaced": replaced })
        );
        return Ok(());
    }
    let (files, took) = (counted(files.len(), "file"), display::duration(started.elapsed()));
    let repeats = match replaced {
        0 => String::new(),
        rows => {
            format!("; {} replaced an earlier row of this import with the same key", count(rows))
        }
    };
    let ok = style("ok:").green().bold();
    say!("{ok} saved {} rows of {files} in {took}{repeats}", count(saved));
    Ok(())
}

/// Turns the row of a batch that the server names into a place in the file.
fn locate(error: anyhow::Error, batch: &Batch) -> anyhow::Error {
    let located = BadRow::of(&error).and_then(|BadRow { row, fault }| {
        let place = |row: usize| Some(format!("{} {}", batch.unit, batch.places.get(row)?));
        let other = fault.split_once("the tags of line ").and_then(|(before, rest)| {
            let (line, after) = rest.split_once(',')?;
            let other = place(line.parse::<usize>().ok()?.checked_sub(1)?)?;
            Some(format!("{before}the tags of {other},{after}"))
        });
        Some(anyhow!("{}{}", place(row)?, other.unwrap_or(fault)))
    });
    located.unwrap_or(error)
}
