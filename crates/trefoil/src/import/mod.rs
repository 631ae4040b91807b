//! `trefoil import`: CSV and Parquet files into a table.
//!
//! One thread reads a file in chunks, several convert and encode those, and the [`Loader`] sends the batch before.

mod batcher;
mod columns;
mod create;
mod csv_file;
mod date_forms;
mod declared;
mod encoder;
mod guessed_key;
mod lake;
mod nulls;
mod numbers;
mod parquet_file;
mod passes;
mod periods;
mod repeats;
mod source;
mod time_format;
mod times;
mod values;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use console::style;
use serde_json::json;
use tokio::sync::mpsc;
use trefoil_model::{ColumnType, OnDuplicate};

use self::batcher::{Batch, Batcher};
use self::encoder::{Conventions, Encoder};
use self::guessed_key::Key;
use self::nulls::Nulls;
use self::times::Times;
use crate::client::{self, Client, quoted_text};
use crate::definition::Definition;
use crate::display::{self, count, counted};
use crate::file_format::{Format, is_standard_stream};
use crate::loader::{BadRow, Loader, Shape};
use crate::table_name::TableName;

#[derive(clap::Args)]
pub struct Options {
    /// The table
    table: String,

    /// Files whose columns are named like the table's: NAME.csv, NAME.csv.gz, NAME.parquet, a folder of
    /// those, or - for CSV on the standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,

    /// The files' format, if their names do not say
    #[arg(long)]
    format: Option<Format>,

    /// What stands for null, in files and in their folders' names. It may be given several times [default: a field of
    /// CSV with nothing in it]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Vec<String>,

    /// What a row does to a stored one with its key and other values [default: as the table says; match for an
    /// ordinary table]
    #[arg(long, value_name = "RULE", value_parser = ["replace", "match"])]
    on_duplicate: Option<String>,

    #[command(flatten)]
    client: client::Options,

    #[command(flatten)]
    csv: csv_file::CsvOptions,

    #[command(flatten)]
    columns: columns::ColumnOptions,

    #[command(flatten)]
    numbers: numbers::NumberOptions,

    #[command(flatten)]
    times: times::TimeOptions,

    #[command(flatten)]
    create: create::CreateOptions,
}

pub async fn run(options: Options) -> Result<()> {
    let Options {
        table,
        files,
        format,
        null,
        on_duplicate,
        client,
        csv,
        columns,
        numbers,
        times,
        create,
    } = options;
    numbers.check()?;
    let on_duplicate = on_duplicate.as_deref().map(str::parse::<OnDuplicate>).transpose()?;
    let nulls = Nulls::new(null, numbers);
    let files = lake::files_in(files)?;
    let formats = files.iter().map(|file| Format::of(file, format)).collect::<Result<Vec<_>>>()?;
    csv.check_for(&formats)?;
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
    let conventions = Arc::new(Conventions { times, numbers });
    let name = &TableName::meant_by(&table, &loader.client).await?;
    let (paths, progress) = (files.clone(), bar.clone());
    let open = move |at: usize, table: Option<&Definition>, columns: &_| {
        let mut source = match formats[at] {
            Format::Csv => csv_file::open(&paths[at], (&csv, &nulls), (table, columns), &progress),
            Format::Parquet => parquet_file::open(&paths[at], &nulls, &progress),
        }?;
        lake::add_partitions(&mut source, &paths[at], table, (columns, &nulls)).map(|()| source)
    };
    let (definition, mut first) = match Definition::read_any(&loader.client, name).await {
        Err(error) if format!("{error:#}").contains("42P01") => {
            anyhow::ensure!(create.create, "{error:#}\nTo make it from the file, give --create.");
            let in_file = |error| anyhow!("{}: {error:#}", files[0].display());
            let mut source = open(0, None, &columns).map_err(in_file)?;
            let statement =
                create.statement(name, &mut source, &columns, &conventions).map_err(in_file)?;
            loader.client.run(&statement).await?;
            bar.suspend(|| eprintln!("{statement}"));
            (Definition::read_any(&loader.client, name).await?, Some(source))
        }
        definition => (definition?, None),
    };

    loader.key = unsteady_key(&definition, &loader.client).await?;
    let mut advice = match definition.has_key() {
        true => "Importing the same rows again duplicates nothing.",
        false => "The table has no key, so importing them again would duplicate them.",
    };
    let (definition, (batches, mut ready), count_of_files) =
        (Arc::new(definition), mpsc::channel(1), files.len());
    let (into, encoded_for) = (name.quoted(), definition.clone());
    let key = create.key(&columns, &[]);
    let key = Key::of(&encoded_for, &key, create.create, on_duplicate, &loader.client).await?;
    let reading = tokio::task::spawn_blocking(move || {
        let mut batcher = Batcher::new(definition.clone(), batches);
        for at in 0..count_of_files {
            let source = first.take().map_or_else(|| open(at, Some(&definition), &columns), Ok)?;
            let mapping = columns.map(&definition, &source.names, &source.not_a_header)?;
            let encoder = Encoder::new(definition.clone(), conventions.clone(), mapping, &source);
            batcher.add_file(source, encoder)?;
        }
        batcher.finish()
    });
    let (started, mut saved, mut files_saved) = (Instant::now(), 0, 0);
    let sending = async {
        while let Some(batch) = ready.recv().await {
            if loader.key.iter().any(|it| !batch.columns.contains(it)) {
                advice = "A default fills the key, so importing them again may duplicate them.";
            }
            let (columns, types) = (&batch.columns, &encoded_for.sql_types_of(&batch.columns));
            let shape = Shape {
                table: &into,
                columns,
                types,
                on_duplicate: key.rule(&batch.lacking).map(OnDuplicate::name),
            };
            let sent = loader.send(&shape, &batch.rows).await;
            saved +=
                sent.map_err(|error| key.explain(locate(error, &batch), &batch, &encoded_for))?;
            files_saved += usize::from(batch.ends_file);
        }
        reading.await?
    };
    let replaced = sending.await.map_err(|error| {
        let file = files[files_saved.min(files.len() - 1)].display();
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

/// The columns that tell a table's rows apart, but for those whose default is the same each time.
async fn unsteady_key(table: &Definition, client: &Client) -> Result<Vec<String>> {
    let query = format!(
        "SELECT column_name FROM information_schema.columns WHERE table_schema = {} AND table_name = {}
        AND column_default ~ {}",
        quoted_text(&table.name.schema),
        quoted_text(&table.name.own),
        quoted_text("^('([^']|'')*'(::[a-z ]+)?|-?[0-9.]+|true|false)$")
    );
    let constant = Vec::from_iter(client.run(&query).await?.rows.into_iter().flatten().flatten());
    // A hypertable without a key also tells its rows apart by their times. To a time, 'now' is no constant.
    let is_unsteady = |&(name, ty): &(&String, &ColumnType)| {
        (table.is_key(name) || *name == table.time)
            && (*ty == ColumnType::Timestamp || !constant.contains(name))
    };
    Ok(table.columns.iter().zip(&table.types).filter(is_unsteady).map(|it| it.0.clone()).collect())
}

/// Turns the row of a batch that the server names into a place in the file.
fn locate(error: anyhow::Error, batch: &Batch) -> anyhow::Error {
    let located = BadRow::of(&error).and_then(|BadRow { row, fault }| {
        let place = |row: usize| Some(format!("{} {}", batch.unit, batch.places.get(row)?));
        // The fault may name an earlier row with the same key.
        let other = ["the tags of ", "primary key: "].iter().find_map(|words| {
            let (before, rest) = fault.split_once(&format!("{words}line "))?;
            let (line, after) = rest.split_at(rest.find([',', ' '])?);
            let other = place(line.parse::<usize>().ok()?.checked_sub(1)?)?;
            Some(format!("{before}{words}{other}{after}"))
        });
        Some(anyhow!("{}{}", place(row)?, other.unwrap_or(fault)))
    });
    located.unwrap_or_else(|| match format!("{error:#}") {
        text if text.contains("23502") => {
            anyhow!("{text}\nIf the file lacks it, give --set COLUMN=VALUE. If it has another name there, give --rename.")
        }
        _ => error,
    })
}
