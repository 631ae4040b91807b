//! Reads InfluxDB's line protocol, in which each line is one point:
//!
//! ```text
//! measurement,tag=value,tag=value field=1.5,field="text" 1799056801000000000
//! ```
//!
//! Names and values are borrowed from the input unless they have escapes, so that they can go straight
//! into a table's columns as the fields of a `COPY` do.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::literal::{self, excerpt};

use super::above::{Above, find};
use super::builder::{Field, short_decimal};

/// The unit of a request's timestamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
pub enum Precision {
    /// Nanoseconds, which are rounded to the nearest microsecond.
    #[default]
    #[serde(rename = "ns")]
    Nanoseconds,
    /// Microseconds.
    #[serde(rename = "us")]
    Microseconds,
    /// Milliseconds.
    #[serde(rename = "ms")]
    Milliseconds,
    /// Seconds.
    #[serde(rename = "s")]
    Seconds,
    /// Minutes, which only InfluxDB 1 has.
    #[serde(skip)]
    Minutes,
    /// Hours, likewise.
    #[serde(skip)]
    Hours,
    /// The longest of the first four units that gives a time before 2128, as InfluxDB 3 guesses it.
    #[serde(skip)]
    Guessed,
}

impl Precision {
    /// The nearest microsecond, and the nanoseconds that are rounded off. A time that overflows saturates,
    /// and no table accepts that.
    pub(super) fn split(self, ticks: i64) -> (i64, i16) {
        match self {
            Self::Nanoseconds => {
                let micros = trefoil_scalar::time::micros_of_nanos(ticks);
                (micros, ticks.wrapping_sub(micros.wrapping_mul(1000)) as i16)
            }
            Self::Microseconds => (ticks, 0),
            Self::Milliseconds => (ticks.saturating_mul(1000), 0),
            Self::Seconds => (ticks.saturating_mul(1_000_000), 0),
            Self::Minutes => (ticks.saturating_mul(60_000_000), 0),
            Self::Guessed => match ticks.unsigned_abs() / 1_000_000_000 {
                ..5 => Self::Seconds.split(ticks),
                5..5_000 => Self::Milliseconds.split(ticks),
                5_000..5_000_000 => Self::Microseconds.split(ticks),
                _ => Self::Nanoseconds.split(ticks),
            },
            Self::Hours => (ticks.saturating_mul(3_600_000_000), 0),
        }
    }
}

/// The value of a tag or a field.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Value<'a> {
    Text(Cow<'a, str>),
    Integer(&'a str),
    Number(&'a str),
    Boolean(bool),
}

impl Value<'_> {
    /// Whether it is an integer that no double equals.
    pub fn is_rounded_by_doubles(&self) -> bool {
        matches!(self, Self::Integer(digits) if digits.len() > f64::DIGITS as usize
            && digits.parse().is_ok_and(|it: i128| it as f64 as i128 != it))
    }

    pub fn is_fraction(&self) -> bool {
        matches!(self, Self::Number(digits)
            if digits.parse().is_ok_and(|it: f64| it.is_finite() && it.fract() != 0.0))
    }

    pub fn as_field(&self) -> Field<'_> {
        match self {
            Self::Text(text) => Field::Text(text.as_bytes()),
            Self::Integer(number) | Self::Number(number) => Field::Number(number),
            Self::Boolean(value) => Field::Boolean(*value),
        }
    }
}

/// One line.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Point<'a> {
    pub measurement: Cow<'a, str>,
    /// The tags, and then the fields.
    pub pairs: Vec<(Cow<'a, str>, Value<'a>)>,
    pub tags: usize,
    pub timestamp: Option<i64>,
}

impl Point<'_> {
    /// The length of the texts in its fields.
    pub fn text_bytes(&self) -> usize {
        let length =
            |(_, value): &(_, Value)| if let Value::Text(text) = value { text.len() } else { 0 };
        self.pairs[self.tags..].iter().map(length).sum()
    }
}

/// A place in a request's text.
pub(super) struct Parser<'a> {
    rest: &'a [u8],
    /// The line in which the last point began, from 1.
    pub line: usize,
    /// The line that `rest` begins in, and so the one in which that point ended. A quoted field may go on over several.
    pub last_line: usize,
    /// The lines of the last text that may as well be points. Each of them is refused.
    doubted: RangeInclusive<usize>,
    /// All the text, if it is valid.
    text: Option<&'a str>,
    /// The measurement and the tags of the last point, if [`Self::next_alike`] has read it, and the text of its time.
    above: Above,
    time_above: &'a str,
}

/// What is left of one point's text.
struct Line<'a> {
    rest: &'a str,
}

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// No table is nearly so wide.
const MAX_PAIRS: usize = 4096;

impl<'a> Parser<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let (text, above) = (str::from_utf8(bytes).ok(), Above::default());
        Self { rest: bytes, line: 1, last_line: 1, doubted: 0..=0, text, above, time_above: "" }
    }

    /// Reads the next line as [`Self::next`] would, if it has the names of the `point` that has just been read, and no
    /// escape or quote. Returns how many of its first tags are known to be unchanged. Otherwise `next` must follow.
    #[inline]
    pub fn next_alike(&mut self, point: &mut Point<'a>) -> Option<usize> {
        let all = self.text?;
        let line = all[all.len() - self.rest.len()..].strip_prefix('\n')?;
        let bytes = line.as_bytes();
        // A name that was written with an escape would be read otherwise without it.
        let after = |at: usize, name: &Cow<str>, mark: u8| {
            let Cow::Borrowed(name) = name else { return None };
            let end = at + name.len();
            (bytes.get(at..end)? == name.as_bytes() && *bytes.get(end)? == mark).then_some(end + 1)
        };
        let mark_before = |pair: usize| if pair == point.tags { b' ' } else { b',' };

        let (repeated, end) = self.above.keep_those_of(bytes);
        let mut at = end.or_else(|| after(0, &point.measurement, mark_before(0)))?;
        self.above.note(0, at);
        let same_tags = repeated.saturating_sub(1);
        for tag in same_tags..point.tags {
            let start = after(at, &point.pairs[tag].0, b'=')?;
            at = start + find(&bytes[start..], *b", \n\\\"") + 1;
            (at > start + 1 && *bytes.get(at - 1)? == mark_before(tag + 1)).then_some(())?;
            point.pairs[tag].1 = Value::Text(line[start..at - 1].into());
            self.above.note(tag + 1, at);
        }
        let mut rest = Line { rest: "" };
        for (field, (name, value)) in point.pairs[point.tags..].iter_mut().enumerate() {
            if field > 0 {
                at = line.len() - rest.rest.strip_prefix(',')?.len();
            }
            rest.rest = &line[after(at, name, b'=')?..];
            *value = bare_value(rest.word())?;
        }
        let word = if rest.skip_spaces() { rest.word() } else { "" };
        if word.is_empty() || word != self.time_above {
            point.timestamp = (!word.is_empty()).then(|| timestamp(word)).transpose().ok()?;
        }
        rest.eat('\r');
        matches!(rest.rest.as_bytes(), [] | [b'\n', ..]).then_some(())?;

        self.above.finish(bytes);
        self.last_line += 1;
        (self.rest, self.line, self.time_above) = (rest.rest.as_bytes(), self.last_line, word);
        Some(same_tags)
    }

    /// Reads the next point into `point`, or says that there is none. After an error it goes on with the next.
    pub fn next(
        &mut self,
        point: &mut Point<'a>,
        is_table: &impl Fn(&str) -> bool,
    ) -> Result<bool> {
        self.above.clear();
        self.time_above = "";
        self.skip_blanks_and_comments();
        if self.rest.is_empty() {
            return Ok(false);
        }
        self.line = self.last_line;
        if !self.doubted.contains(&self.line) {
            let Extent { text, breaks, may_be_points } = first_point(self.rest, is_table);
            if !may_be_points {
                (self.rest, self.last_line) = (&self.rest[text.len()..], self.line + breaks);
                let not_text = |_| ErrorKind::BadData.error("it is not valid UTF-8");
                let rest = str::from_utf8(text).map_err(not_text)?;
                return Line { rest }.read(point).map(|()| true);
            }
            self.doubted = self.line..=self.line + breaks;
        }
        self.rest = &self.rest[first_line(self.rest).len()..];
        let (first, last) = self.doubted.clone().into_inner();
        let message = format!(
            "the quotes from line {first} to line {last} may be stray ones, since what is between them reads as points"
        );
        Err(ErrorKind::InvalidText.error(message).with_hint(
            "Close each quote on its line. If it is one text, send it with INSERT or COPY.",
        ))
    }

    fn skip_blanks_and_comments(&mut self) {
        loop {
            let skipped = match self.rest.first() {
                Some(b' ' | b'\t' | b'\r') => 1,
                // Files that were joined may each have begun with one.
                Some(0xef) if self.rest.starts_with(BYTE_ORDER_MARK) => BYTE_ORDER_MARK.len(),
                Some(b'\n') => {
                    self.last_line += 1;
                    1
                }
                // Where lines end in CR alone, all of them would otherwise be skipped as one comment.
                Some(b'#') => memchr::memchr2(b'\r', b'\n', self.rest).unwrap_or(self.rest.len()),
                _ => return,
            };
            self.rest = &self.rest[skipped..];
        }
    }
}

/// How far a point goes.
struct Extent<'a> {
    /// Up to the first line break outside a field's quotes.
    text: &'a [u8],
    /// How many are inside them.
    breaks: usize,
    may_be_points: bool,
}

/// It is found without parsing, so that the lines of a bad point's text are never taken for points.
///
/// Client libraries leave the line breaks of a text as they are, but escape its quotes. So the first bare quote ends
/// any text of theirs, and a quote that cannot end a field shows that the text was left open.
fn first_point<'a>(text: &'a [u8], is_table: &impl Fn(&str) -> bool) -> Extent<'a> {
    let end = memchr::memchr2(b'\n', b'"', text).unwrap_or(text.len());
    if text.get(end) != Some(&b'"') {
        return Extent { text: &text[..end], breaks: 0, may_be_points: false };
    }
    let (mut at, mut is_in_fields, mut breaks, mut may_be_points) = (0, false, 0, false);
    loop {
        at += match &text[at..] {
            [] | [b'\n', ..] => return Extent { text: &text[..at], breaks, may_be_points },
            [b'\\', b',' | b'=' | b' ', ..] => 2,
            [b'=', b'"', quoted @ ..] if is_in_fields => {
                let (inside, after) = quoted.split_at(quoted_length(quoted).unwrap_or(0));
                match memchr::memchr(b'\n', inside) {
                    None => 2 + inside.len(),
                    Some(first) if can_follow_a_field(first_line(after)) => {
                        breaks += memchr::memchr_iter(b'\n', inside).count();
                        may_be_points |=
                            reads_as_points(&inside[first..inside.len() - 1], after, is_table);
                        2 + inside.len()
                    }
                    // A quote that is left open spoils only its own line.
                    Some(first) => {
                        return Extent { text: &text[..at + 2 + first], breaks, may_be_points };
                    }
                }
            }
            [byte, ..] => {
                is_in_fields |= *byte == b' ';
                1
            }
        };
    }
}

fn first_line(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(b'\n', text).unwrap_or(text.len())]
}

/// Whether the rest of a line is another field, a time or nothing. It need not be a good one.
fn can_follow_a_field(rest: &[u8]) -> bool {
    let quote = memchr::memchr(b'"', rest);
    match rest {
        [b',', ..] => {
            // A name may have quotes in it, but a text that began at the last quote has ended at this one.
            let equals = memchr::memchr(b'=', rest);
            let ends_a_text =
                |at: usize| matches!(rest.get(at + 1), None | Some(b',' | b' ' | b'\r'));
            equals.is_some_and(|equals| !quote.is_some_and(|at| at < equals && ends_a_text(at)))
        }
        [] | [b' ' | b'\r', ..] => quote.is_none(),
        _ => false,
    }
}

/// Whether the later lines of a text, up to its closing quote, are also what a quote that is left open and a stray
/// one in a later point's fields would make. No reading of those is safe: as a text they would hide points, and as
/// points they would let whoever wrote the text write rows.
fn reads_as_points(lines: &[u8], after: &[u8], is_table: &impl Fn(&str) -> bool) -> bool {
    let lines = String::from_utf8_lossy(lines);
    let (mut lines, mut point) = (lines.rsplit('\n').map(str::trim_start), Point::default());
    let last = lines.clone().next().unwrap_or_default();
    // No point goes on after its time, so a quote there with more behind it is not stray.
    let is_whole = !first_line(after).trim_ascii().is_empty()
        && Line { rest: last }.read(&mut point).is_ok()
        && point.timestamp.is_some();
    let begins_a_point = |rest| {
        let mut line = Line { rest };
        line.read_series(&mut point).is_ok()
            && line.key(&point).is_ok()
            && is_table(&point.measurement)
    };
    !last.is_empty() && !is_whole && lines.any(begins_a_point)
}

/// Up to the closing quote, which is included.
fn quoted_length(text: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        at += memchr::memchr2(b'"', b'\\', text.get(at..)?)?;
        if text[at] == b'"' {
            return Some(at + 1);
        }
        at += 2;
    }
}

impl<'a> Line<'a> {
    /// Reads up to the first field.
    fn read_series(&mut self, point: &mut Point<'a>) -> Result<()> {
        point.pairs.clear();
        point.measurement = self.name(b", ", "a measurement")?;
        while self.eat(',') {
            let key = self.key(point)?;
            point.pairs.push((key, Value::Text(self.name(b", ", "the tag's value")?)));
        }
        point.tags = point.pairs.len();
        if self.skip_spaces() { Ok(()) } else { Err(self.expected("a space and then a field")) }
    }

    fn read(mut self, point: &mut Point<'a>) -> Result<()> {
        self.read_series(point)?;
        while point.pairs.len() == point.tags || self.eat(',') {
            let key = self.key(point)?;
            point.pairs.push((key, self.field_value()?));
        }
        let word = if self.skip_spaces() { self.word() } else { "" };
        point.timestamp = (!word.is_empty()).then(|| timestamp(word)).transpose()?;
        self.skip_spaces();
        self.eat('\r');
        if self.rest.is_empty() { Ok(()) } else { Err(self.expected("the end of the line")) }
    }

    fn key(&mut self, point: &Point) -> Result<Cow<'a, str>> {
        if point.pairs.len() == MAX_PAIRS {
            return Err(
                ErrorKind::TooLarge.error(format!("it has over {MAX_PAIRS} tags and fields"))
            );
        }
        let key = self.name(b",= ", "the name of a tag or a field")?;
        if self.eat('=') { Ok(key) } else { Err(self.expected("\"=\"")) }
    }

    /// Reads up to one of `ends`. A backslash before a comma, a space or `=` makes it part of the name.
    fn name(&mut self, ends: &[u8], what: &str) -> Result<Cow<'a, str>> {
        let name = self.escaped(|byte| byte == b'\n' || ends.contains(&byte), b",= ");
        if name.is_empty() { Err(self.expected(what)) } else { Ok(name) }
    }

    fn field_value(&mut self) -> Result<Value<'a>> {
        if self.eat('"') {
            let text = self.escaped(|byte| byte == b'"', b"\"\\");
            return if self.eat('"') {
                Ok(Value::Text(text))
            } else {
                Err(self.expected("a closing quote"))
            };
        }
        let word = self.word();
        bare_value(word).ok_or_else(|| {
            let word = excerpt(word.as_bytes());
            malformed(format!("\"{word}\" is not a number, a boolean or a quoted string"))
        })
    }

    /// Reads up to the first byte that `is_end` and is not among the `escapable` ones after a backslash.
    fn escaped(&mut self, is_end: impl Fn(u8) -> bool, escapable: &[u8]) -> Cow<'a, str> {
        let (mut unescaped, mut length) = (None::<String>, 0);
        loop {
            match self.rest.as_bytes()[length..] {
                [b'\\', next, ..] if escapable.contains(&next) => {
                    *unescaped.get_or_insert_default() += self.take(length);
                    self.take(1);
                    length = 1;
                }
                [byte, ..] if !is_end(byte) => length += 1,
                _ => break,
            }
        }
        let last = self.take(length);
        unescaped.map_or(last.into(), |start| (start + last).into())
    }

    #[inline]
    fn word(&mut self) -> &'a str {
        self.take(find(self.rest.as_bytes(), *b", \r\n"))
    }

    /// Says whether there were any.
    fn skip_spaces(&mut self) -> bool {
        !self.take(self.rest.bytes().take_while(|&byte| byte == b' ').count()).is_empty()
    }

    fn eat(&mut self, symbol: char) -> bool {
        self.rest.strip_prefix(symbol).inspect(|rest| self.rest = rest).is_some()
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(bytes);
        taken
    }

    fn expected(&self, what: &str) -> Error {
        malformed(match self.rest.lines().next().unwrap_or_default() {
            "" => format!("expected {what}, but the line ends"),
            rest => format!("expected {what} at \"{}\"", excerpt(rest.as_bytes())),
        })
    }
}

/// The value of a field that has no quotes.
#[inline]
fn bare_value(word: &str) -> Option<Value<'_>> {
    if short_decimal(word.as_bytes()).is_some() {
        return Some(Value::Number(word));
    }
    let whole = word.strip_suffix(['i', 'u']).filter(|digits| is_integer(digits));
    let is_float = || word.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte));
    match (word, whole) {
        (_, Some(digits)) => Some(Value::Integer(digits)),
        ("t" | "T" | "true" | "True" | "TRUE", _) => Some(Value::Boolean(true)),
        ("f" | "F" | "false" | "False" | "FALSE", _) => Some(Value::Boolean(false)),
        _ => (is_float() && word.parse::<f64>().is_ok()).then_some(Value::Number(word)),
    }
}

fn is_integer(text: &str) -> bool {
    let digits = text.strip_prefix('-').unwrap_or(text);
    !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
}

fn timestamp(word: &str) -> Result<i64> {
    match is_integer(word) {
        true => literal::integer(word),
        false => Err(malformed(format!(
            "the timestamp \"{}\" is not a whole number",
            excerpt(word.as_bytes())
        ))),
    }
}

fn malformed(message: String) -> Error {
    ErrorKind::InvalidText
        .error(message)
        .with_hint("A line is: table,tag=value field=1.5 timestamp")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn is_table(name: &str) -> bool {
        name == "m"
    }

    /// Each point with its line, or else the line of the first error.
    fn parse(text: &str) -> Result<Vec<(usize, Point<'_>)>, usize> {
        let (mut parser, mut points) = (Parser::new(text.as_bytes()), Vec::new());
        let mut point = Point::default();
        while parser.next(&mut point, &is_table).map_err(|_| parser.line)? {
            points.push((parser.line, std::mem::take(&mut point)));
        }
        Ok(points)
    }

    /// The line of each point, good or bad.
    fn lines(text: &[u8]) -> Vec<Result<usize, usize>> {
        let (mut parser, mut point) = (Parser::new(text), Point::default());
        let next = || match parser.next(&mut point, &is_table) {
            Ok(has_one) => has_one.then_some(Ok(parser.line)),
            Err(_) => Some(Err(parser.line)),
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn every_kind_of_value_and_escape_is_read() {
        let text = "# a=\"\n\n m\\ 1,k\\==a\\,b\\c,é=x=y s=\"q\\\"\\\\\n,\",i=-1i,u=2u,f=-1.5e3,b=T  -7 \r\nm f=1";
        let [(3, first), (5, second)] = &parse(text).unwrap()[..] else { panic!() };
        let text = |text: &'static str| Value::Text(text.into());
        let pairs = [
            ("k=", text("a,b\\c")),
            ("é", text("x=y")),
            ("s", text("q\"\\\n,")),
            ("i", Value::Integer("-1")),
            ("u", Value::Integer("2")),
            ("f", Value::Number("-1.5e3")),
            ("b", Value::Boolean(true)),
        ];
        let pairs = pairs.map(|(key, value)| (key.into(), value)).into();
        assert_eq!(
            *first,
            Point { measurement: "m 1".into(), pairs, tags: 2, timestamp: Some(-7) }
        );
        assert_eq!((second.tags, second.timestamp), (0, None));
    }

    #[test]
    fn a_line_with_the_names_of_the_one_above_repeats_its_first_tags() {
        let mut parser =
            Parser::new(b"m,a=1,b=1 f=1 7\nm,a=1,b=2 f=2 7\nm,a=1,b=3 f=3 8\nm,a=1 f=4");
        let mut point = Point::default();
        parser.next(&mut point, &is_table).unwrap();
        assert_eq!([(); 3].map(|()| parser.next_alike(&mut point)), [Some(0), Some(1), None]);
    }

    #[test]
    fn a_bad_line_is_named_and_the_next_is_read() {
        for bad in [
            "m",
            "m,t=1",
            "m,t f=1",
            "m,t= f=1",
            ",t=1 f=1",
            "m f=",
            "m f=x",
            "m f=1,",
            "m f=1.5i",
            "m f=\"a",
            "m f=\"a\"b",
            "m f=1 1.5",
            "m f=1 1 1",
            "m f=1 99999999999999999999",
            "m f=nan",
        ] {
            assert_eq!(
                lines(format!("m f=1\n{bad}\nm f=1").as_bytes()),
                [Ok(1), Err(2), Ok(3)],
                "{bad}"
            );
        }
        assert_eq!(lines(b"m,k=\xff f=1\n#\xff\nm f=1"), [Err(1), Ok(3)]);
    }

    #[test]
    fn the_text_of_a_bad_point_is_not_read_as_points() {
        assert_eq!(lines(b"m f=x,s=\"\\\"\nm f=1\n\"\nm f=2"), [Err(1), Ok(4)]);
        assert_eq!(lines(b"m s=\"\xff\nm f=1\n\"\nm f=2"), [Err(1), Ok(4)]);
        assert_eq!(lines(b"m,k=\"a f=1\nm,k=\"b f=1"), [Ok(1), Ok(2)]);
    }

    #[test]
    fn a_quote_that_is_left_open_costs_only_its_own_line() {
        for next in ["shut", "", " a", " 1", ",a", ",a b", "\\\"", "a\",t=\"b", ",a\",t=\"b"] {
            let text = format!("m s=\"open 1\nm f=2 2\nm s=\"{next}\" 3\nm f=4");
            assert_eq!(lines(text.as_bytes()), [Err(1), Ok(2), Ok(3), Ok(4)], "{next}");
        }
        assert_eq!(lines(b"m s=\"a\nb\",t=\"open\nm s=\"shut\""), [Err(1), Ok(3)]);
        assert_eq!(lines(b"m s=\"open\nm s=\"open\nm s=\"a\nb\""), [Err(1), Err(2), Ok(3)]);
    }

    #[test]
    fn lines_between_two_stray_quotes_are_neither_a_text_nor_points() {
        for stray in
            ["m s=a\" 3", "m,k=x s=a b\",f=1", "m f=1\"", "m f=1 3\"", "other s=a\"", "# 5\""]
        {
            let text = format!("m s=\"open 1\nm f=2 2\n\n{stray}\nm f=5");
            let found = lines(text.as_bytes());
            assert_eq!(
                (&found[..2], found.last()),
                (&[Err(1), Err(2)][..], Some(&Ok(5))),
                "{stray}"
            );
            assert_eq!(found.contains(&Err(4)), !stray.starts_with('#'));
        }
        assert_eq!(lines(b"m s=\"open 1\nm s=a\" 2\nm f=3"), [Err(1), Err(2), Ok(3)]);
    }

    #[test]
    fn a_text_may_have_line_breaks() {
        for text in ["a\nb", "a\r\n", "\nINFO msg=hello\nWARN x=1", "a\nm f=1\n", "a\nm x"] {
            for after in ["", " 1", " 1\r", ",a\"b=1", ",t=\"x\" 1"] {
                let line = format!("m s=\"{text}\"{after}");
                let [(1, point)] = &parse(&line).unwrap()[..] else { panic!("{line}") };
                assert_eq!(point.pairs[0].1, Value::Text(text.into()));
            }
        }
        assert_eq!(lines(b"m s=\"a\nm f=1 1\" 2"), [Ok(1)]);
    }

    #[test]
    fn a_comment_does_not_hide_the_lines_after_it_that_end_in_cr() {
        assert_eq!(parse("# a\rm f=1\rm f=2\r"), Err(1));
        assert!(matches!(parse("# a\r\n# b\r\nm f=1\r\n").unwrap()[..], [(3, _)]));
    }

    proptest! {
        #[test]
        fn a_text_that_a_client_has_escaped_never_becomes_points(
            text in "(m|m f=1|m s=| 1|[ ,=\"\\\\\n\r#]){0,12}",
            before in "(f=nan,)?",
            after in "(,f=nan|,t=\"x\")?( 1)?",
        ) {
            let escaped = text.replace('\\', "\\\\").replace('"', "\\\"");
            let found = lines(format!("m {before}s=\"{escaped}\"{after}\nm f=1").as_bytes());
            let last = text.matches('\n').count() + 2;
            prop_assert_eq!(found.last(), Some(&Ok(last)));
            prop_assert!(found.iter().flatten().all(|&line| line == 1 || line == last));
        }

        #[test]
        fn a_line_that_is_like_the_one_above_is_read_as_it_would_be_alone(
            text in r#"((m|m|m|m|mm|m\\ |m\\,a=1)(,a=(1|1|1|1|12|é|=|\\,|\\|"|\r|),(b|b|b|b|b|c|b\\=)=[12]| ?) (f=(1|1|-2\.5|3i|t|"x"|"|x|)|f=1,[gggf"]=[1 ])( 7| 7| 8||  7 | x)\r?\n){0,12}"#,
        ) {
            let read = |takes_shortcuts: bool| {
                let (mut parser, mut point) = (Parser::new(text.as_bytes()), Point::default());
                let (mut all, mut is_good) = (Vec::new(), false);
                loop {
                    let before = point.pairs.clone();
                    match (takes_shortcuts && is_good).then(|| parser.next_alike(&mut point)).flatten() {
                        Some(same) => assert_eq!(point.pairs[..same], before[..same]),
                        None => match parser.next(&mut point, &is_table) {
                            Ok(false) => return all,
                            outcome => is_good = outcome.is_ok(),
                        },
                    }
                    all.push((parser.line, is_good.then(|| format!("{point:?}"))));
                }
            };
            prop_assert_eq!(read(true), read(false));
        }

        #[test]
        fn no_text_makes_it_panic(text in "[mé1 ,=\"\\\\\n\r#it.-]{0,40}") {
            lines(text.as_bytes());
        }
    }

    #[test]
    fn fuzz_line_protocol() {
        let valid =
            ["# c\nm\\ 1,a=b\\,c,d=é x=1.5e3,y=-2i,z=3u,s=\"q\\\"\n\",t=true -7\r\n\nm v=f"];
        trefoil_fuzz::Fuzzer::new(100_000).run(&valid, |_, bytes| {
            let (mut parser, mut point) = (Parser::new(bytes), Point::default());
            while parser.next(&mut point, &is_table)? {}
            Result::<()>::Ok(())
        });
    }
}
