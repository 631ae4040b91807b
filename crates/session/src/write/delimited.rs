//! Reads `COPY`'s text and CSV formats.
//!
//! Nearly every line has no quote or backslash in it. One search finds that out along with the end
//! of the line, and its fields then go to the builder straight from the input. The other lines are
//! first searched for their real end, since a line break can be data, and then decoded byte by byte.

use memchr::{memchr_iter, memchr3};
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::literal::unescape;
use trefoil_sql::statement::{Delimited, Quoting};

use super::above::{Above, find};
use super::builder::{Field, RowsBuilder, in_column};
use super::copy::{Step, malformed};

/// A line of only this ends the data.
const END_MARK: &[u8] = b"\\.";

pub(super) struct DelimitedReader {
    format: Delimited,
    /// For each position, whether the null string means null when it is bare, and when quoted.
    nullable: Vec<[bool; 2]>,
    in_header: bool,
    past_end_mark: bool,
    above: Above,
}

impl DelimitedReader {
    pub fn new(format: &Delimited, builder: &RowsBuilder) -> Result<Self> {
        let mut nullable = vec![[true, false]; builder.width()];
        let position = |name: &String| {
            trefoil_model::find_named((0..builder.width()).map(|at| (builder.name(at), at)), name)
                .ok_or_else(|| {
                    ErrorKind::UndefinedColumn
                        .error(format!("column \"{name}\" is not being copied"))
                })
        };
        if let Some(quoting) = &format.quoting {
            for name in &quoting.force_not_null {
                nullable[position(name)?][0] = false;
            }
            for name in &quoting.force_null {
                nullable[position(name)?][1] = true;
            }
        }
        Ok(Self {
            format: format.clone(),
            nullable,
            in_header: format.header,
            past_end_mark: false,
            above: Above::default(),
        })
    }

    /// Reads the line that `input` begins with. Once the data has `ended`, it needs no line break.
    pub fn step(&mut self, input: &[u8], ended: bool, builder: &mut RowsBuilder) -> Result<Step> {
        if self.past_end_mark {
            // To PostgreSQL 18 the mark is only data in CSV, so it would not skip what follows.
            if self.format.quoting.is_some() && !input.trim_ascii().is_empty() {
                return Err(malformed("there is more data after the end mark \\."));
            }
            return Ok(Step::Skip(input.len()));
        }
        let special = self.format.quoting.as_ref().map_or(b'\\', |quoting| quoting.quote);
        let mut first = memchr3(b'\n', b'\r', special, input).unwrap_or(input.len());
        match input[first..] {
            [b'\r'] | [b'\r', b'\n', ..] => first += 1,
            [b'\r', ..] => return Err(lone_cr()),
            _ => {}
        }
        let plain = input.get(first) != Some(&special);
        let end = if plain { Some(first) } else { self.line_end(input, first) };
        let Some(end) = end.filter(|&end| ended || end < input.len()) else {
            return Ok(Step::Incomplete);
        };
        let ends_in_escape = |text: &[u8]| {
            self.format.quoting.is_none()
                && text.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
        };
        let line = input[..end].strip_suffix(b"\r").filter(|before| !ends_in_escape(before));
        let (line, length) = (line.unwrap_or(&input[..end]), input.len().min(end + 1));

        // A header's fields are not read, and all the rows of such a file would be skipped with it.
        let is_lone = |at: usize| line.get(at + 1) != Some(&b'\n');
        if self.in_header && memchr_iter(b'\r', line).any(is_lone) {
            return Err(lone_cr());
        }
        self.past_end_mark = line == END_MARK;
        if self.past_end_mark || std::mem::take(&mut self.in_header) {
            return Ok(Step::Skip(length));
        }
        if !plain || builder.is_empty() {
            self.above.clear();
        }
        let fields = match &self.format.quoting {
            _ if plain => self.plain_fields(line, builder)?,
            Some(quoting) => self.quoted_fields(line, quoting, builder)?,
            None => self.escaped_fields(line, builder)?,
        };
        if fields < builder.width() {
            return Err(in_column(malformed("its data is missing"), builder.name(fields)));
        }
        Ok(Step::Row(length))
    }

    /// The first line break from `at` on that is not data, or else the end of the input. `None` if
    /// the input ends inside a quotation or an escape.
    fn line_end(&self, input: &[u8], mut at: usize) -> Option<usize> {
        let mut quoted = false;
        loop {
            at += match (&input[at..], &self.format.quoting) {
                ([], _) if quoted => return None,
                ([] | [b'\n', ..], _) if !quoted => return Some(at),
                ([b'\\'], None) => return None,
                ([b'\\', ..], None) => 2,
                (rest, Some(quoting)) if quoted && is_escape(rest, quoting) => 2,
                (rest, Some(quoting)) if rest[0] == quoting.quote => {
                    quoted = !quoted;
                    1
                }
                _ => 1,
            };
        }
    }

    fn plain_fields(&mut self, line: &[u8], builder: &mut RowsBuilder) -> Result<usize> {
        let (mut position, end) = self.above.keep_those_of(line);
        (0..position).for_each(|position| builder.repeat(position));
        let mut start = end.unwrap_or(0);
        loop {
            let end = start + find(&line[start..], [self.format.delimiter]);
            self.push(builder, position, &line[start..end], &line[start..end], false)?;
            if end == line.len() {
                self.above.finish(line);
                return Ok(position + 1);
            } else if builder.may_repeat(position) {
                self.above.note(position, end + 1);
            }
            (start, position) = (end + 1, position + 1);
        }
    }

    fn quoted_fields(
        &self,
        mut line: &[u8],
        quoting: &Quoting,
        builder: &mut RowsBuilder,
    ) -> Result<usize> {
        let mut text = Vec::with_capacity(line.len());
        let (mut position, mut inside, mut quoted) = (0, false, false);
        loop {
            match line.first() {
                Some(_) if inside && is_escape(line, quoting) => {
                    line = &line[1..];
                    text.push(line[0]);
                }
                Some(&byte) if byte == quoting.quote => (inside, quoted) = (!inside, true),
                Some(b'\r') if !inside => return Err(lone_cr()),
                Some(&byte) if inside || byte != self.format.delimiter => text.push(byte),
                delimiter => {
                    self.push(builder, position, &text, &text, quoted)?;
                    (position, quoted) = (position + 1, false);
                    text.clear();
                    if delimiter.is_none() {
                        return Ok(position);
                    }
                }
            }
            line = &line[1..];
        }
    }

    fn escaped_fields(&self, mut line: &[u8], builder: &mut RowsBuilder) -> Result<usize> {
        let mut text = Vec::with_capacity(line.len());
        let (mut position, mut start) = (0, line);
        loop {
            line = match line.split_first() {
                Some((b'\\', rest)) => {
                    let (byte, rest) =
                        unescape(rest).ok_or_else(|| malformed("it ends in a backslash"))?;
                    text.push(byte);
                    rest
                }
                Some((b'\r', _)) => return Err(lone_cr()),
                Some((&byte, rest)) if byte != self.format.delimiter => {
                    text.push(byte);
                    rest
                }
                delimiter => {
                    self.push(builder, position, &start[..start.len() - line.len()], &text, false)?;
                    position += 1;
                    text.clear();
                    let Some((_, rest)) = delimiter else { return Ok(position) };
                    start = rest;
                    rest
                }
            };
        }
    }

    /// Adds a field. It is `written` that is compared with the null string, and `text` that is kept.
    #[inline]
    fn push(
        &self,
        builder: &mut RowsBuilder,
        position: usize,
        written: &[u8],
        text: &[u8],
        quoted: bool,
    ) -> Result<()> {
        let Some(nullable) = self.nullable.get(position) else {
            return Err(malformed("there is extra data after the last column"));
        };
        let null = written == self.format.null.as_bytes() && nullable[usize::from(quoted)];
        builder.push(position, if null { Field::Null } else { Field::Text(text) })
    }
}

fn lone_cr() -> Error {
    malformed("lines must end in LF or CRLF, and not in CR alone")
        .with_hint("Quote a CR that is data in CSV, and write it as \\r in the text format.")
}

/// Whether `bytes`, inside a quotation, begin with an escaped quote or an escaped escape.
fn is_escape(bytes: &[u8], &Quoting { quote, escape, .. }: &Quoting) -> bool {
    matches!(*bytes, [first, second, ..] if first == escape && (second == quote || second == escape))
}
