//! Reads a CSV file as columns of text.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{ArrayRef, StringViewBuilder};
use indicatif::ProgressBar;
use trefoil_model::ColumnType;

use super::encoder::{Column, Encoder};
use crate::csv::{Rows, fields, has_stray_quote, is_padded, unquoted};
use crate::file_format::{is_gzip, is_standard_stream};

const CHUNK_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct CsvOptions {
    /// CSV has no header, and all the table's columns in their order
    #[arg(long)]
    no_header: bool,

    /// What separates CSV's fields
    #[arg(long, default_value = ",", value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: u8,

    /// What stands for null in CSV [default: a field with nothing in it]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Option<String>,

    /// What to do with spaces around a field, outside quotes [default: trim if the header has them too, or
    /// a number or a time in the same row]
    #[arg(long)]
    spaces: Option<Spaces>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Spaces {
    Trim,
    Keep,
}

fn delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => bail!("it must be one ASCII character, and not a quote or a line break"),
    }
}

pub fn read(
    file: &Path,
    options: &CsvOptions,
    bar: &ProgressBar,
    encoder: &mut Encoder,
) -> Result<()> {
    let (mut rows, mut row, mut spaces) = (open(file, bar)?, Vec::new(), options.spaces);
    let mut line = Some(rows.next(&mut row)?.context("the file is empty")?);
    let mut names = encoder.table.columns.clone();
    if !options.no_header {
        let header = std::mem::take(&mut row);
        let header = Vec::from_iter(fields(&header, options.delimiter));
        let name = |field: &&[u8]| String::from_utf8(unquoted(field.trim_ascii()).into());
        let read = header.iter().map(name).collect::<Result<_, _>>();
        names = read.context("line 1: the header is not UTF-8")?;
        spaces = spaces.or(header.iter().any(|it| is_padded(it)).then_some(Spaces::Trim));
        line = rows.next(&mut row)?;
    }
    let columns = encoder.begin(names, "line")?;
    let mut texts = Vec::from_iter(columns.iter().map(|_| StringViewBuilder::with_capacity(0)));
    let (mut lines, mut bytes) = (Vec::new(), 0);
    while let Some(number) = line {
        if let Err(fault) = add_row(&row, options, spaces, &columns, &mut texts) {
            bail!("line {number}{fault}");
        }
        lines.push(number);
        bytes += row.len();
        row.clear();
        line = rows.next(&mut row)?;
        if line.is_none() || lines.len() == super::CHUNK_ROWS || bytes >= CHUNK_BYTES {
            let arrays = texts.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef);
            encoder.push(&Vec::from_iter(arrays), &std::mem::take(&mut lines))?;
            bytes = 0;
        }
    }
    Ok(())
}

fn open(file: &Path, bar: &ProgressBar) -> Result<Rows<impl BufRead + use<>>> {
    let mut source: Box<dyn Read> = match is_standard_stream(file) {
        true => Box::new(std::io::stdin()),
        false => Box::new(bar.wrap_read(File::open(file)?)),
    };
    if is_gzip(file) {
        source = Box::new(flate2::read::MultiGzDecoder::new(source));
    }
    let mut source = BufReader::with_capacity(1 << 20, source);
    if source.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        source.consume('\u{feff}'.len_utf8());
    }
    Ok(Rows::new(source))
}

/// Its error is to follow the row's place.
fn add_row(
    row: &[u8],
    options: &CsvOptions,
    spaces: Option<Spaces>,
    columns: &[Column],
    texts: &mut [StringViewBuilder],
) -> Result<()> {
    let fields = Vec::from_iter(fields(row, options.delimiter));
    ensure!(fields.len() <= columns.len(), ": there is extra data after the last column");
    if let Some(Column { name, .. }) = columns.get(fields.len()) {
        bail!(", column \"{name}\": its data is missing");
    }
    let shows_padding =
        |(field, column): (&&[u8], &Column)| column.ty != ColumnType::Text && is_padded(field);
    let spaces = spaces.or(fields.iter().zip(columns).any(shows_padding).then_some(Spaces::Trim));
    let null = options.null.as_deref().unwrap_or_default().as_bytes();
    for ((written, Column { name, is_tag, .. }), texts) in
        fields.into_iter().zip(columns).zip(texts)
    {
        let field = if spaces == Some(Spaces::Trim) { written.trim_ascii() } else { written };
        if field == null || written == null {
            texts.append_null();
            continue;
        }
        ensure!(
            !has_stray_quote(field),
            ", column \"{name}\": it has a stray quote; put the whole field in quotes, and double those within it"
        );
        let text = unquoted(field);
        let Ok(text) = str::from_utf8(&text) else { bail!(", column \"{name}\": it is not UTF-8") };
        ensure!(
            !(*is_tag && spaces.is_none() && is_padded(field)),
            ", column \"{name}\": there are spaces around {:?}, which may or may not be part of \
             the tag; give --spaces trim or --spaces keep",
            trefoil_scalar::text::excerpt(text.trim())
        );
        texts.append_value(text);
    }
    Ok(())
}
