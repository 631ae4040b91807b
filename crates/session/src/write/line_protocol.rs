//! Reads InfluxDB's line protocol, in which each line is one point:
//!
//! ```text
//! measurement,tag=value,tag=value field=1.5,field="text" 1799056801000000000
//! ```
//!
//! Names and values are borrowed from the input unless they have escapes, so that they can go straight
//! into a table's columns as the fields of a `COPY` do.

use std::borrow::Cow;

use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::literal::{self, excerpt};

use super::builder::Field;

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
}

impl Precision {
    /// A time that overflows saturates, and no table accepts that.
    pub(super) fn micros(self, ticks: i64) -> i64 {
        match self {
            Self::Nanoseconds => trefoil_scalar::time::micros_of_nanos(ticks),
            Self::Microseconds => ticks,
            Self::Milliseconds => ticks.saturating_mul(1000),
            Self::Seconds => ticks.saturating_mul(1_000_000),
        }
    }
}

/// The value of a tag or a field.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Value<'a> {
    Text(Cow<'a, str>),
    Number(&'a str),
    Boolean(bool),
}

impl Value<'_> {
    pub fn as_field(&self) -> Field<'_> {
        match self {
            Self::Text(text) => Field::Text(text.as_bytes()),
            Self::Number(number) => Field::Number(number),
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

/// A place in a request's text.
pub(super) struct Parser<'a> {
    rest: &'a str,
    /// The line that `rest` begins in, from 1.
    next_line: usize,
    /// The line in which the last point began. A quoted field may go on over several.
    pub line: usize,
}

/// No table is nearly so wide.
const MAX_PAIRS: usize = 4096;

impl<'a> Parser<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self> {
        let rest = str::from_utf8(bytes).map_err(|error| {
            let line = 1 + memchr::memchr_iter(b'\n', &bytes[..error.valid_up_to()]).count();
            ErrorKind::BadData.error(format!("line {line}: it is not valid UTF-8"))
        })?;
        Ok(Self { rest, next_line: 1, line: 1 })
    }

    /// Reads the next point into `point`, or says that there is none.
    pub fn next(&mut self, point: &mut Point<'a>) -> Result<bool> {
        self.skip_blanks_and_comments();
        if self.rest.is_empty() {
            return Ok(false);
        }
        self.line = self.next_line;
        point.pairs.clear();
        point.measurement = self.name(b", ", "a measurement")?;
        while self.eat(',') {
            let key = self.key(point)?;
            point.pairs.push((key, Value::Text(self.name(b", ", "the tag's value")?)));
        }
        point.tags = point.pairs.len();
        if !self.skip_spaces() {
            return Err(self.expected("a space and then a field"));
        }
        while point.pairs.len() == point.tags || self.eat(',') {
            let key = self.key(point)?;
            point.pairs.push((key, self.field_value()?));
        }
        let word = if self.skip_spaces() { self.word() } else { "" };
        point.timestamp = (!word.is_empty()).then(|| timestamp(word)).transpose()?;
        self.skip_spaces();
        self.eat('\r');
        if !self.rest.is_empty() && !self.rest.starts_with('\n') {
            return Err(self.expected("the end of the line"));
        }
        Ok(true)
    }

    fn skip_blanks_and_comments(&mut self) {
        loop {
            self.rest = self.rest.trim_start_matches([' ', '\t', '\r']);
            if self.rest.starts_with('#') {
                // Where lines end in CR alone, all of them would otherwise be skipped as one comment.
                self.take(self.rest.find(['\r', '\n']).unwrap_or(self.rest.len()));
                continue;
            }
            if !self.eat('\n') {
                return;
            }
            self.next_line += 1;
        }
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
            self.next_line += text.matches('\n').count();
            return if self.eat('"') {
                Ok(Value::Text(text))
            } else {
                Err(self.expected("a closing quote"))
            };
        }
        let word = self.word();
        let whole = word.strip_suffix(['i', 'u']).filter(|digits| is_integer(digits));
        let is_float =
            || word.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte));
        Ok(match (word, whole) {
            (_, Some(digits)) => Value::Number(digits),
            ("t" | "T" | "true" | "True" | "TRUE", _) => Value::Boolean(true),
            ("f" | "F" | "false" | "False" | "FALSE", _) => Value::Boolean(false),
            _ if is_float() && word.parse::<f64>().is_ok() => Value::Number(word),
            _ => {
                return Err(malformed(format!(
                    "\"{}\" is not a number, a boolean or a quoted string",
                    excerpt(word.as_bytes())
                )));
            }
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

    fn word(&mut self) -> &'a str {
        self.take(
            self.rest.bytes().position(|byte| b", \r\n".contains(&byte)).unwrap_or(self.rest.len()),
        )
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

    /// Each point with its line, or else the line of the first error.
    fn parse(text: &str) -> Result<Vec<(usize, Point<'_>)>, usize> {
        let (mut parser, mut points) = (Parser::new(text.as_bytes()).unwrap(), Vec::new());
        let mut point = Point::default();
        while parser.next(&mut point).map_err(|_| parser.line)? {
            points.push((parser.line, std::mem::take(&mut point)));
        }
        Ok(points)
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
            ("i", Value::Number("-1")),
            ("u", Value::Number("2")),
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
    fn a_bad_line_is_named() {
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
            assert_eq!(parse(&format!("m f=1\n{bad}\nm f=1")), Err(2), "{bad}");
        }
    }

    #[test]
    fn a_comment_does_not_hide_the_lines_after_it_that_end_in_cr() {
        assert_eq!(parse("# a\rm f=1\rm f=2\r"), Err(1));
        assert!(matches!(parse("# a\r\n# b\r\nm f=1\r\n").unwrap()[..], [(3, _)]));
    }

    proptest! {
        #[test]
        fn no_text_makes_it_panic(text in "[mé1 ,=\"\\\\\n\r#it.-]{0,40}") {
            let _ = parse(&text);
        }
    }

    #[test]
    fn fuzz_line_protocol() {
        let valid =
            ["# c\nm\\ 1,a=b\\,c,d=é x=1.5e3,y=-2i,z=3u,s=\"q\\\"\n\",t=true -7\r\n\nm v=f"];
        trefoil_fuzz::Fuzzer::new(100_000).run(&valid, |_, bytes| {
            let (mut parser, mut point) = (Parser::new(bytes)?, Point::default());
            while parser.next(&mut point)? {}
            Result::<()>::Ok(())
        });
    }
}
