//! Folders of files, and the columns that Hive, Spark and DuckDB keep in their names, as in `turbine=T1/0.parquet`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{ArrayRef, StringViewArray};
use percent_encoding::percent_decode_str;
use trefoil_model::ColumnType;
use walkdir::{DirEntry, WalkDir};

use super::columns::{Column, ColumnOptions, plain_name};
use super::nulls::Nulls;
use super::source::{Chunk, Source};
use crate::definition::Definition;
use crate::file_format::Format;

/// What a folder's name has for a null.
const NULL: &str = "__HIVE_DEFAULT_PARTITION__";
/// The logs of Delta Lake and Hudi, whose folders keep the files of deleted and replaced rows too.
const LOGS: [&str; 2] = ["_delta_log", ".hoodie"];

/// The files that some paths name. A folder stands for all the files below it, in the order of their names.
pub fn files_in(paths: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push(path);
            continue;
        }
        let (before, mut walk) = (
            files.len(),
            WalkDir::new(&path).min_depth(1).follow_links(true).sort_by_file_name().into_iter(),
        );
        while let Some(entry) = walk.next().transpose()? {
            match (is_hidden(&entry), entry.file_type().is_dir()) {
                (true, true) => walk.skip_current_dir(),
                (false, false) => files.push(entry.into_path()),
                _ => {}
            }
        }
        ensure!(files.len() > before, "the folder {} has no files", path.display());
    }
    check_have_no_log(&files).map(|()| files)
}

/// Refuses files anywhere within a table that has a log, however they were named. No such table keeps its rows as CSV.
fn check_have_no_log(files: &[PathBuf]) -> Result<()> {
    let mut seen = HashSet::new();
    for file in files.iter().filter(|it| !matches!(Format::of(it, None), Ok(Format::Csv))) {
        // The file may be a link into such a table, or out of one. If it is missing, reading it will say so.
        let places = [file, file.parent().unwrap_or(file)].map(|it| it.canonicalize().ok());
        for folder in places.iter().flatten().flat_map(|it| it.ancestors()) {
            if seen.insert(folder.to_owned())
                && let Some(log) = log_in(folder)
            {
                bail!(
                    "{} is the log of a table whose files include deleted rows\nWrite that table to plain Parquet first, \
                     outside its folder.",
                    log.display()
                );
            }
        }
    }
    Ok(())
}

fn log_in(folder: &Path) -> Option<PathBuf> {
    let of_iceberg = || {
        let entries = folder.join("metadata").read_dir().ok()?;
        let is_log =
            |it: &std::fs::DirEntry| it.file_name().to_string_lossy().contains(".metadata.json");
        entries.flatten().find(is_log).map(|it| it.path())
    };
    LOGS.iter().map(|log| folder.join(log)).find(|it| it.exists()).or_else(of_iceberg)
}

/// Spark leaves markers, checksums and unfinished files beside its data, as in `_SUCCESS` and `_temporary`.
fn is_hidden(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

/// The name and the value that each of a file's folders has, if it has a `=`.
fn partitions(file: &Path) -> Result<Vec<(String, Option<String>)>> {
    let decoded = |text: &str| {
        let text = percent_decode_str(text).decode_utf8();
        text.map(String::from).context("the name of one of its folders is not UTF-8")
    };
    let folders = file.parent().into_iter().flatten().filter_map(|it| it.to_str()?.split_once('='));
    let named = folders.filter(|(name, _)| !plain_name(name).is_empty());
    named
        .map(|(name, value)| {
            Ok((decoded(name)?, (value != NULL).then(|| decoded(value)).transpose()?))
        })
        .collect()
}

/// Gives a file's rows the columns of its folders, except those that the `table` lacks, and those that the file, a flag or
/// an inner folder gives.
pub fn add_partitions(
    source: &mut Source,
    file: &Path,
    table: Option<&Definition>,
    (flags, nulls): (&ColumnOptions, &Nulls),
) -> Result<()> {
    let (own, mut values) = (source.names.len(), Vec::new());
    for (name, value) in partitions(file)?.into_iter().rev() {
        let target = |name: &str| flags.name_of(name, &source.names).map(plain_name);
        let Some(column) = target(&name) else { continue };
        let of_flags = flags.set.iter().map(|it| plain_name(&it.0));
        if source.names.iter().filter_map(|it| target(it)).chain(of_flags).any(|it| it == column) {
            continue;
        } else if table.is_some_and(|it| flags.find(it, &name, &source.names).is_none()) {
            source.lacking.push(name);
            continue;
        }
        let ty = table.and_then(|it| Some(it.types[flags.find(it, &name, &source.names)?]));
        let value = value.filter(|it| !nulls.has(it, ty.unwrap_or(ColumnType::Text)));
        // DuckDB up to 1.4 names the folder of a null so, and that of such a text too.
        ensure!(
            value.as_deref() != Some("NULL"),
            "its folder {name}=NULL is ambiguous\nGive --null NULL if that is no value, or --set {column}=NULL for a text."
        );
        source.names.insert(own, name);
        values.insert(0, value);
    }
    source.from_path = values.len();
    let values = Arc::new(values);
    let widened = move |chunk: Chunk| -> Chunk {
        let values = values.clone();
        Box::new(move |columns: &[Column]| {
            let mut rows = chunk(&columns[..own])?;
            let count = rows.places.len();
            let constant = |value: &Option<String>| -> ArrayRef {
                Arc::new(StringViewArray::from_iter(std::iter::repeat_n(value.as_deref(), count)))
            };
            rows.columns.extend(values.iter().map(constant));
            Ok(rows)
        })
    };
    let chunks = std::mem::replace(&mut source.chunks, Box::new(std::iter::empty()));
    source.chunks = Box::new(chunks.map(move |chunk| chunk.map(&widened)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folders_give_decoded_values_and_nulls() {
        let file = format!("/data/=x/site=North%2FEast 1/blade={NULL}/note=a=b/kw=1.parquet");
        let expected = [("site", Some("North/East 1")), ("blade", None), ("note", Some("a=b"))];
        let expected = expected.map(|(name, value)| (name.into(), value.map(String::from)));
        assert_eq!(partitions(file.as_ref()).unwrap(), expected);
    }
}
