//! Reads a CSV file as columns of text.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::{ArrayRef, StringViewBuilder};
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use indicatif::ProgressBar;
use trefoil_model::ColumnType;
use trefoil_sql::literal::Charset;

use super::columns::{Column, ColumnOptions, Fate};
use super::nulls::Nulls;
use super::source::{Chunk, Source, Values};
use crate::csv::{Rows, bare_fields, fields, has_stray_quote, is_padded, unquoted};
use crate::definition::Definition;
use crate::file_format::{Format, is_gzip, is_standard_stream};

const CHUNK_BYTES: usize = 512 << 10;
/// Those that are looked for in a header. Of two that do as well, the later is taken.
const DELIMITERS: [u8; 4] = *b"|\t;,";
const OTHER_ENCODING: &str = "give the file's own with --encoding, such as windows-1252";

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "CSV")]
pub struct CsvOptions {
    /// There is no header, and the file has all the table's columns in their order
    #[arg(long)]
    no_header: bool,

    /// Passes over so many lines before the header
    #[arg(long, default_value_t = 0, value_name = "LINES")]
    skip: u64,

    /// Passes over so many rows below the header, such as one of units. Empty ones count
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    skip_after_header: u16,

    /// Leaves out so many rows at the end, such as one of totals. Empty ones count, but for the file's last empty lines
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    skip_footer: u16,

    /// What separates fields [default: the comma, semicolon, tab or bar between the header's names]
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,

    /// How the text is encoded, such as windows-1252 or shift_jis [default: UTF-8, or as a byte order mark says]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<Charset>,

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
        b"\\t" | b"tab" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => bail!("it must be one ASCII character, and not a quote or a line break"),
    }
}

fn encoding(name: &str) -> Result<Charset> {
    Charset::named(name).context("no encoding has that name")
}

/// `table` is none if it is still to be made.
pub fn open(
    file: &Path,
    (options, nulls): (&CsvOptions, &Nulls),
    (table, columns): (Option<&Definition>, &ColumnOptions),
    bar: &ProgressBar,
) -> Result<Source> {
    let (mut rows, mut options) = (rows_of(file, options, bar)?, options.clone());
    rows.skip(options.skip)?;
    let (mut waiting, mut not_a_header) = (Lines::default(), String::new());
    let is_empty = if options.skip > 0 {
        "the file has no more lines than --skip"
    } else {
        "the file is empty"
    };
    // In a table without a time, a row may well have no value.
    let mut least = match table.is_none_or(|table| table.columns.contains(&table.time)) {
        true => Content::Value,
        false => Content::Delimiters,
    };
    // An empty line is how `COPY` and an export write a null, if there is only one column.
    let is_plain = options.skip_footer == 0 && options.skip_after_header == 0;
    let takes_empty_lines =
        |columns| is_plain && columns == 1 && table.is_some_and(|it| !it.has_key());
    if options.no_header && takes_empty_lines(table.map_or(0, |it| it.columns.len())) {
        least = Content::Nothing;
    }
    let in_title =
        |error| anyhow!("{error}\nIf that is a title, give --skip with the number of such lines.");
    ensure!(waiting.read(&mut rows, least).map_err(in_title)?, is_empty);
    let names = if options.no_header {
        table.context("a table cannot be made without a header")?.columns.clone()
    } else {
        let Lines { text, rows, .. } = std::mem::take(&mut waiting);
        let line = rows[0].1;
        let header =
            options.text(&text).map_err(|(_, why)| anyhow!("line {line}: the header {why}"))?;
        let names = |delimiter| {
            let name =
                |field: &[u8]| String::from_utf8_lossy(&unquoted(field.trim_ascii())).into_owned();
            Vec::from_iter(fields(header.as_bytes(), delimiter).map(name))
        };
        let fit = |&delimiter: &u8| {
            let names = names(delimiter);
            (
                names.iter().filter_map(|name| columns.find(table?, name, &names)).count(),
                names.len(),
            )
        };
        options.delimiter = options.delimiter.or_else(|| DELIMITERS.into_iter().max_by_key(fit));
        let is_padded = fields(&text, options.delimiter()).any(is_padded);
        options.spaces = options.spaces.or(is_padded.then_some(Spaces::Trim));
        not_a_header = format!(
            " If line {line} is not the header, give --skip with the number of lines above that, or --no-header."
        );
        names(options.delimiter())
    };
    if takes_empty_lines(names.len()) {
        least = Content::Nothing;
    }
    for _ in 0..options.skip_after_header {
        rows.next(&mut Vec::new())?;
    }

    let (options, mut has_ended) = (Arc::new((options, nulls.clone())), false);
    let mut next = move || -> Result<Option<Chunk>> {
        let footer = usize::from(options.0.skip_footer);
        while !has_ended && (waiting.text.len() < CHUNK_BYTES || waiting.rows.len() <= footer) {
            has_ended = !waiting.read(&mut rows, least)?;
        }
        let (lines, options) = (waiting.take_all_but(footer), options.clone());
        Ok((!lines.rows.is_empty())
            .then(|| Box::new(move |columns: &_| lines.parse(&options, columns)) as Chunk))
    };
    let chunks = Box::new(std::iter::from_fn(move || next().transpose()));
    Ok(Source {
        names,
        unit: "line",
        has_types: false,
        scales: Default::default(),
        from_path: 0,
        lacking: Vec::new(),
        not_a_header,
        chunks,
    })
}

fn rows_of(
    file: &Path,
    options: &CsvOptions,
    bar: &ProgressBar,
) -> Result<Rows<impl BufRead + Send + use<>>> {
    let mut source: Box<dyn Read + Send> = match is_standard_stream(file) {
        true => Box::new(std::io::stdin()),
        false => Box::new(bar.wrap_read(File::open(file)?)),
    };
    if is_gzip(file) {
        source = Box::new(flate2::read::MultiGzDecoder::new(source));
    }
    let mut decoder = DecodeReaderBytesBuilder::new();
    decoder
        .encoding(options.other_encoding())
        .utf8_passthru(true)
        .bom_override(true)
        .strip_bom(true);
    Ok(Rows::new(BufReader::with_capacity(1 << 20, decoder.build(source))))
}

/// What a row has in it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Content {
    Nothing,
    Delimiters,
    Value,
}

impl Content {
    fn of(row: &[u8]) -> Self {
        let mut marks = row.iter().filter(|it| !it.is_ascii_whitespace() && **it != b'"');
        match marks.next() {
            _ if row.is_empty() => Self::Nothing,
            Some(first) if !DELIMITERS.contains(first) || marks.any(|it| it != first) => {
                Self::Value
            }
            _ => Self::Delimiters,
        }
    }
}

/// Some rows as they are written.
#[derive(Default)]
struct Lines {
    /// Each is followed by a line break.
    text: Vec<u8>,
    /// Where each is in that, and the line that it begins on.
    rows: Vec<(Range<usize>, u64)>,
    /// The number of each among all that have been `read`, which counts those that were passed over.
    numbers: Vec<usize>,
    read: usize,
    /// The number of the row at which the footer ends, if no more come.
    last: usize,
}

impl Lines {
    /// Adds the next row that has at `least` so much in it, and says whether there was one.
    fn read(&mut self, rows: &mut Rows<impl BufRead>, least: Content) -> Result<bool> {
        let start = self.text.len();
        while let Some(line) = rows.next(&mut self.text)? {
            let content = Content::of(&self.text[start..]);
            self.read += 1;
            if content >= least || content > Content::Nothing {
                self.last = self.read;
            }
            if content >= least {
                self.rows.push((start..self.text.len(), line));
                self.numbers.push(self.read);
                self.text.push(b'\n');
                return Ok(true);
            }
            self.text.truncate(start);
        }
        Ok(false)
    }

    fn take_all_but(&mut self, footer: usize) -> Self {
        let taken = self.numbers.partition_point(|it| it + footer <= self.last);
        let (mut rows, numbers) = (self.rows.split_off(taken), self.numbers.split_off(taken));
        let start = rows.first().map_or(self.text.len(), |it| it.0.start);
        rows.iter_mut().for_each(|(at, _)| *at = at.start - start..at.end - start);
        let mut text = Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 8);
        text.extend(self.text.drain(start..));
        std::mem::replace(self, Self { text, rows, numbers, ..*self })
    }

    fn parse(&self, (options, nulls): &(CsvOptions, Nulls), columns: &[Column]) -> Result<Values> {
        let text = options.text(&self.text).map_err(|(at, why)| {
            let (row, line) = &self.rows[self.rows.partition_point(|it| it.0.end <= at)];
            let column =
                columns.get(fields(&self.text[row.start..at], options.delimiter()).count() - 1);
            anyhow!("line {line}, column \"{}\": it {why}", column.map_or("", |it| &it.name))
        })?;
        let room = |column: &Column| if column.is_read() { self.rows.len() } else { 0 };
        let mut texts =
            Vec::from_iter(columns.iter().map(|it| StringViewBuilder::with_capacity(room(it))));
        let (mut written, has_any_quotes) =
            (Vec::new(), memchr::memchr(b'"', &self.text).is_some());
        for (at, line) in &self.rows {
            let (row, mut start) = (&text[at.clone()], 0);
            let has_quotes = has_any_quotes && memchr::memchr(b'"', row.as_bytes()).is_some();
            written.clear();
            if has_quotes {
                written.extend(fields(row.as_bytes(), options.delimiter()).map(|field| {
                    start += field.len() + 1;
                    &row[start - 1 - field.len()..start - 1]
                }));
            } else {
                bare_fields(row, options.delimiter(), &mut written);
            }
            if let Err(fault) = options.add_row(&written, has_quotes, (columns, nulls), &mut texts)
            {
                bail!("line {line}{fault}");
            }
        }
        let columns = texts.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef).collect();
        Ok(Values { columns, places: self.rows.iter().map(|it| it.1).collect() })
    }
}

impl CsvOptions {
    /// Refuses a flag that one of an import's files would ignore. Every other flag applies to all formats.
    pub fn check_for(&self, formats: &[Format]) -> Result<()> {
        let Self { no_header, skip, skip_after_header, skip_footer, delimiter, encoding, spaces } =
            self;
        // These only say how a text is laid out, so Parquet files may stand beside those that need them.
        let of_layout = [
            ("--no-header", *no_header),
            ("--skip", *skip > 0),
            ("--delimiter", delimiter.is_some()),
            ("--encoding", encoding.is_some()),
        ];
        let of_rows = [
            ("--skip-after-header", *skip_after_header > 0),
            ("--skip-footer", *skip_footer > 0),
            ("--spaces", spaces.is_some()),
        ];
        let has_csv = formats.contains(&Format::Csv);
        for format in formats {
            let ignored = match format {
                Format::Csv => None,
                Format::Parquet => {
                    of_layout.iter().filter(|_| !has_csv).chain(&of_rows).find(|it| it.1)
                }
            };
            if let Some((flag, _)) = ignored {
                bail!("{flag} is only for CSV; import Parquet files without it");
            }
        }
        Ok(())
    }

    fn delimiter(&self) -> u8 {
        self.delimiter.unwrap_or(b',')
    }

    fn other_encoding(&self) -> Option<&'static Encoding> {
        self.encoding.map(|it| it.web).filter(|it| *it != encoding_rs::UTF_8)
    }

    /// Decoded bytes as text, or where and why they are none.
    fn text<'a>(&self, bytes: &'a [u8]) -> Result<&'a str, (usize, String)> {
        let refusal = |at, encoding: &'static Encoding| {
            (at, format!("is not {}; {OTHER_ENCODING}", encoding.name()))
        };
        let text =
            str::from_utf8(bytes).map_err(|it| refusal(it.valid_up_to(), encoding_rs::UTF_8))?;
        // `COPY` would read a control character there, which the file's writer hardly meant.
        if let Some(charset) = self.encoding
            && let Some((at, it)) = charset.first_of_windows(text)
        {
            let wider = charset.web.name();
            return Err((
                at,
                format!(
                    "has a byte that is no letter in that encoding; if it is {it}, give --encoding {wider}"
                ),
            ));
        }
        // The decoder puts this in the place of what it cannot read.
        let replaced =
            self.other_encoding().and_then(|it| Some(refusal(text.find('\u{fffd}')?, it)));
        replaced.map_or(Ok(text), Err)
    }

    /// Its error is to follow the row's place.
    fn add_row(
        &self,
        fields: &[&str],
        has_quotes: bool,
        (columns, nulls): (&[Column], &Nulls),
        texts: &mut [StringViewBuilder],
    ) -> Result<()> {
        let is_blank = |field: &str| matches!(field.trim_ascii(), "" | "\"\"");
        ensure!(
            fields.iter().skip(columns.len()).all(|it| is_blank(it)),
            ": there is extra data after the last column\nA text or a number that has a {:?} in it must be in quotes.",
            char::from(self.delimiter())
        );
        if let Some(Column { name, .. }) =
            columns.iter().skip(fields.len()).find(|it| it.fate != Fate::Blank)
        {
            bail!(", column \"{name}\": its data is missing\n{}", super::times::NOT_DATA);
        }
        let shows_padding = |(field, column): (&&str, &Column)| {
            column.ty != ColumnType::Text && is_padded(field.as_bytes())
        };
        let spaces = self
            .spaces
            .or_else(|| fields.iter().zip(columns).any(shows_padding).then_some(Spaces::Trim));
        for (at, ((&written, column), texts)) in fields.iter().zip(columns).zip(texts).enumerate() {
            let name = &column.name;
            let field = if spaces == Some(Spaces::Trim) { written.trim_ascii() } else { written };
            // Even in a column that is left out, one could swallow other rows.
            ensure!(
                !(has_quotes && has_stray_quote(field.as_bytes())),
                ", column \"{name}\": it has a stray quote; put the whole field in quotes, and double those within it"
            );
            if !column.is_read() {
                ensure!(
                    column.fate != Fate::Blank || is_blank(field),
                    ": column {} has a value, and no name\nGive --ignore-unknown, or --rename \"=COLUMN\".",
                    at + 1
                );
                continue;
            }
            let is_null = |text: &str| nulls.has(text, column.ty);
            let bytes =
                if has_quotes { unquoted(field.as_bytes()) } else { field.as_bytes().into() };
            let text = if has_quotes { str::from_utf8(&bytes)? } else { field };
            // Only a text can be empty, or be what stands for null.
            let is_null = match column.ty {
                ColumnType::Text if nulls.is_empty() => field.is_empty(),
                ColumnType::Text => is_null(field) || is_null(written),
                _ => text.is_empty() || is_null(text) || written != text && is_null(written),
            };
            ensure!(
                is_null || !(column.is_tag && spaces.is_none() && is_padded(field.as_bytes())),
                ", column \"{name}\": there are spaces around {:?}, which may or may not be part of \
                 the tag; give --spaces trim or --spaces keep",
                trefoil_scalar::text::excerpt(text.trim())
            );
            texts.append_option((!is_null).then_some(text));
        }
        Ok(())
    }
}
