//! `trefoil inspect`: rows as they lie on disk. It needs no running node, and disturbs none.
//!
//! It is the last means of a rescue, so it shows all that it can read, and then fails if there was more.

mod changes;
mod legend;
mod survey;
mod text;

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use console::style;
use serde::Serialize;
use serde_json::Value;
use trefoil_model::{ColumnRole, PartitionId};
use trefoil_node::{Excerpt, Logged};
use trefoil_store::{FileDescription, Inspection};

use changes::Sink;
use legend::Legend;
use survey::Survey;

#[derive(clap::Args)]
pub struct Options {
    /// A data directory or any folder in it, or one .segment, .pack, .staged or .tail file
    path: PathBuf,

    /// How many of each file's rows to show, in stored order, or "all". A tail that is named by itself is shown whole.
    #[arg(long, value_name = "N", default_value = "8", value_parser = count_or_all)]
    rows: usize,

    /// How many of each segment's blocks to list. JSON has them all.
    #[arg(long, value_name = "N", default_value_t = 4)]
    blocks: usize,

    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

fn count_or_all(text: &str) -> Result<usize, std::num::ParseIntError> {
    if text == "all" { Ok(usize::MAX) } else { text.parse() }
}

/// A segment or a pack, under the names that SQL has for its table and its columns.
#[derive(Serialize)]
struct SavedFile {
    table: String,
    partition: PartitionId,
    order: Vec<String>,
    columns: Vec<String>,
    #[serde(flatten)]
    file: FileDescription,
}

/// One partition's changes in a staged file, a tail or a log.
#[derive(Serialize)]
struct ChangesFile {
    path: PathBuf,
    kind: &'static str,
    table: String,
    partition: PartitionId,
    /// It has no saved rows, and says so to whoever goes through those of all files.
    rows: u64,
    columns: [(); 0],
    stored_rows: [(); 0],
    all_changes: usize,
    /// The first of those.
    changes: Vec<Value>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Listed<'a> {
    Saved(&'a SavedFile),
    Changes(&'a ChangesFile),
}

pub fn run(options: Options) -> Result<()> {
    let failed = || format!("cannot inspect {}", options.path.display());
    let mut survey = Survey::of(&options.path, options.rows).with_context(failed)?;
    let shown = match &survey.excerpts[..] {
        [(tail, legend)] if options.path.is_file() => {
            show_tail(&survey, tail, legend, options.json)
        }
        _ if options.path.is_file() && survey.replicas.is_empty() => Ok(()),
        _ => show_files(&mut survey, &options),
    };
    // Whoever has closed the pipe has seen enough. A full disk must not pass for the end of the rows.
    let is_closed = |it: &io::Error| it.kind() == io::ErrorKind::BrokenPipe;
    shown.or_else(|error| match error.downcast_ref().is_some_and(is_closed) {
        true => Ok(()),
        false => Err(error.context(failed())),
    })?;
    if survey.lacks_catalog {
        eprintln!(
            "Some columns have the names that their replica stores, which may have changed since. \
             For the present ones, inspect the replica inside its data directory."
        );
    }
    let mut failures = Vec::from_iter(survey.failures.iter().map(|it| format!("\n  {it}")));
    failures.dedup();
    if !failures.is_empty() {
        bail!("cannot read all of {}:{}", options.path.display(), failures.concat());
    }
    Ok(())
}

/// One line for each change.
fn show_tail(survey: &Survey, tail: &Excerpt, legend: &Legend, as_json: bool) -> Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    changes_of(survey, tail, legend, &mut |mut change| {
        if let Some(entry) = (!as_json).then(|| change.remove("entry")).flatten() {
            write!(out, "{}  ", style(format!("entry {entry}")).dim())?;
        }
        Ok(writeln!(out, "{}", Value::from(change))?)
    })?;
    Ok(out.flush()?)
}

fn changes_of(survey: &Survey, excerpt: &Excerpt, legend: &Legend, sink: Sink) -> Result<()> {
    for (index, logged) in &excerpt.entries {
        let sink: Sink = &mut |mut change| {
            change.insert("entry".into(), index.0.into());
            sink(change)
        };
        match logged {
            Logged::Rows(parts) => {
                parts.iter().try_for_each(|it| changes::of_rows(&it.decode()?, legend, sink))?;
            }
            Logged::Deletion(rows) => sink(changes::of_deletion(rows, legend))?,
            Logged::Staged(transaction, parts) => {
                let committed = survey.outcomes.get(&(excerpt.partition, *transaction));
                for part in parts {
                    changes::of_part((*transaction, part), committed, legend, sink)?;
                }
            }
            // Its changes take effect here, and not where they were staged.
            Logged::Ended(transaction, parts) if !parts.is_empty() => {
                sink(changes::object([("commit", transaction.to_string().into())]))?;
            }
            Logged::Ended(..) => {}
            Logged::Catalog(change) => sink(changes::object([("change", change.as_str().into())]))?,
        }
    }
    Ok(())
}

fn show_files(survey: &mut Survey, options: &Options) -> Result<()> {
    let mut saved = Vec::new();
    for (replica, legend) in &mut survey.replicas {
        let files = std::mem::take(&mut replica.files);
        saved.extend(files.into_iter().map(|file| SavedFile::new(file, replica, legend)));
    }
    let unsaved = ChangesFile::all(survey, options.rows)?;
    if !options.json {
        saved.iter().for_each(|file| text::show_saved(file, options.blocks));
        unsaved.iter().for_each(text::show_changes);
        match saved.len() {
            0 => say!(
                "No segments in {}. New rows wait in the log; the SQL statement CHECKPOINT flushes them.",
                options.path.display()
            ),
            1 => {}
            _ => say!("{}\n{}", style("All together").bold(), text::summary(&saved)),
        }
        return Ok(());
    }
    let all = saved.iter().map(Listed::Saved).chain(unsaved.iter().map(Listed::Changes));
    let mut out = BufWriter::new(io::stdout().lock());
    serde_json::to_writer_pretty(&mut out, &Vec::from_iter(all)).map_err(io::Error::from)?;
    writeln!(out).and_then(|()| out.flush())?;
    let sizes = saved.iter().map(|it| it.file.rows as usize);
    if sizes.chain(unsaved.iter().map(|it| it.all_changes)).any(|it| it > options.rows) {
        eprintln!("Some files have more than {} rows. --rows all shows the rest.", options.rows);
    }
    Ok(())
}

impl SavedFile {
    fn new(mut file: FileDescription, replica: &Inspection, legend: &Legend) -> Self {
        let heading = |role: &ColumnRole| legend.heading(*role, replica.table.tags.len());
        let headings = Vec::from_iter(file.columns.iter().map(heading));
        for row in &mut file.stored_rows {
            for (cell, heading) in row.cells.iter_mut().zip(&headings) {
                *cell = cell.take().map(|stored| heading.text(stored));
            }
        }
        let keys = file.blocks.iter_mut().flat_map(|it| [&mut it.first_key, &mut it.last_key]);
        for (cell, heading) in keys.flat_map(|key| key.iter_mut().zip(&headings)) {
            *cell = heading.text(std::mem::take(cell));
        }
        Self {
            table: legend.table_name().into(),
            partition: replica.partition,
            order: file.order.iter().map(|role| heading(role).name).collect(),
            columns: headings.into_iter().map(|it| it.name).collect(),
            file,
        }
    }
}

impl ChangesFile {
    /// The staged files, and then the logs and tails.
    fn all(survey: &Survey, max_rows: usize) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for (Inspection { partition, staged, .. }, legend) in &survey.replicas {
            for parts in staged.chunk_by(|a, b| a.0 == b.0) {
                let mut file = Self::new((&parts[0].0, "staged"), *partition, legend);
                for (_, transaction, part) in parts {
                    let committed = survey.outcomes.get(&(*partition, *transaction));
                    let sink: Sink = &mut |change| file.add(change.into(), max_rows);
                    changes::of_part((*transaction, part), committed, legend, sink)?;
                }
                all.push(file);
            }
        }
        for (excerpt, legend) in &survey.excerpts {
            let kind = if excerpt.path.is_dir() { "log" } else { "tail" };
            let mut file = Self::new((&excerpt.path, kind), excerpt.partition, legend);
            changes_of(survey, excerpt, legend, &mut |change| file.add(change.into(), max_rows))?;
            all.push(file);
        }
        Ok(all)
    }

    fn new((path, kind): (&Path, &'static str), partition: PartitionId, legend: &Legend) -> Self {
        Self {
            path: path.into(),
            kind,
            table: legend.table_name().into(),
            partition,
            rows: 0,
            columns: [],
            stored_rows: [],
            all_changes: 0,
            changes: Vec::new(),
        }
    }

    fn add(&mut self, change: Value, max_rows: usize) -> Result<()> {
        self.all_changes += 1;
        self.changes.extend((self.changes.len() < max_rows).then_some(change));
        Ok(())
    }
}
