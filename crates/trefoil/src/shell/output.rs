//! Prints answers as they arrive, in memory that does not depend on their size.

use std::collections::HashSet;
use std::io::{self, Write};

use console::{measure_text_width, style};
use serde_json::json;

use crate::display::{Columns, counted};

/// A table's columns are aligned over this many rows at a time.
const ROWS_ALIGNED: usize = 1_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Table,
    /// Each row as a list of its columns.
    Expanded,
    Csv,
    /// An object on a line for each row, with the values as text.
    Json,
}

impl Format {
    pub fn is_for_people(self) -> bool {
        matches!(self, Self::Table | Self::Expanded)
    }
}

/// One statement's rows, on their way out.
pub struct Listing {
    format: Format,
    names: Vec<String>,
    held: Vec<Vec<String>>,
    rows: usize,
}

impl Listing {
    pub fn begin(format: Format, names: Vec<String>, out: &mut impl Write) -> io::Result<Self> {
        if format == Format::Csv {
            writeln!(out, "{}", csv_line(names.iter().map(|name| Some(name.as_str()))))?;
        }
        let names = if format == Format::Json { distinct(names) } else { names };
        Ok(Self { format, names, held: Vec::new(), rows: 0 })
    }

    pub fn row(&mut self, cells: &[Option<&str>], out: &mut impl Write) -> io::Result<()> {
        self.rows += 1;
        let named = self.names.iter().zip(cells);
        match self.format {
            Format::Csv => writeln!(out, "{}", csv_line(cells.iter().copied())),
            Format::Json => {
                let fields = named.map(|(name, cell)| format!("{}:{}", json!(name), json!(cell)));
                writeln!(out, "{{{}}}", Vec::from_iter(fields).join(","))
            }
            Format::Expanded => {
                let width = self.names.iter().map(|name| measure_text_width(name)).max();
                for (name, cell) in named {
                    let name = style(format!("{name:<0$}", width.unwrap_or(0))).dim();
                    writeln!(out, "  {name}  {}", shown(*cell))?;
                }
                writeln!(out)
            }
            Format::Table => {
                self.held.push(cells.iter().map(|cell| shown(*cell)).collect());
                if self.held.len() < ROWS_ALIGNED { Ok(()) } else { self.print_held(out) }
            }
        }
    }

    pub fn end(mut self, out: &mut impl Write) -> io::Result<()> {
        if self.format == Format::Table && (self.rows == 0 || !self.held.is_empty()) {
            self.print_held(out)?;
        }
        if self.format.is_for_people() {
            writeln!(out, "{}", style(format!("({})", counted(self.rows, "row"))).dim())?;
        }
        Ok(())
    }

    fn print_held(&mut self, out: &mut impl Write) -> io::Result<()> {
        let mut table = Columns::new(self.names.iter().map(|name| shown(Some(name))));
        self.held.drain(..).for_each(|row| table.row(row));
        writeln!(out, "{table}")
    }
}

/// Numbers the repeats of a name, since a reader of JSON keeps only one value for a key.
fn distinct(mut names: Vec<String>) -> Vec<String> {
    let (mut taken, mut seen) = (HashSet::<String>::from_iter(names.clone()), HashSet::new());
    for name in names.iter_mut().filter(|it| !seen.insert(String::clone(it))) {
        let mut numbered = (2..).map(|number| format!("{name}_{number}"));
        *name = numbered
            .find(|it| taken.insert(it.clone()))
            .expect("there are fewer names than numbers");
    }
    names
}

/// Stored text must not be able to send commands to the terminal.
fn shown(cell: Option<&str>) -> String {
    let safe =
        |it: char| if it.is_control() { it.escape_default().collect() } else { String::from(it) };
    cell.unwrap_or_default().chars().map(safe).collect()
}

/// As `COPY` writes it: null is nothing, and an empty text is a pair of quotes.
fn csv_line<'a>(cells: impl Iterator<Item = Option<&'a str>>) -> String {
    let field = |cell: Option<&str>| match cell {
        Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        cell => cell.unwrap_or_default().to_owned(),
    };
    Vec::from_iter(cells.map(field)).join(",")
}
