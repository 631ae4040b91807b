//! Cuts SQL into tokens, one at a time and without copying.
//!
//! Queries are parsed by `sqlparser`. It keeps a few hundred bytes for every literal, which a large
//! `INSERT` cannot afford, and accepts many databases' clauses that we would have to refuse one by
//! one. So the other statements, whose grammar is small, are read straight from these tokens.

use std::borrow::Cow;

use trefoil_model::{Error, ErrorKind, Result};

use crate::literal::{self, excerpt, unescape};

/// The wire protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// The keywords that PostgreSQL takes for a table's alias only in quotes.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization binary both \
    case cast check collate collation column concurrently constraint create cross current_catalog \
    current_date current_role current_schema current_time current_timestamp current_user default \
    deferrable desc distinct do else end except false fetch for foreign freeze from full grant group \
    having ilike in initially inner intersect into is isnull join lateral leading left like limit \
    localtime localtimestamp natural not notnull null offset on only or order outer overlaps placing \
    primary references returning right select session_user similar some symmetric system_user table \
    tablesample then to trailing true union unique user using variadic verbose when where window with";

pub(super) fn is_reserved(word: &str) -> bool {
    RESERVED.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}

/// A piece of SQL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Token<'a> {
    /// A keyword or a name without quotes, as it was written.
    Word(&'a str),
    /// A name in double quotes.
    Quoted(Cow<'a, str>),
    /// A string, in any of PostgreSQL's quotings.
    Text(Cow<'a, str>),
    /// A number without its sign.
    Number(&'a str),
    /// `$1` is parameter 0.
    Parameter(usize),
    /// One byte of punctuation, or of an operator.
    Symbol(u8),
    /// The end of the text.
    End,
}

impl Token<'_> {
    /// The name that it stands for, if it can be one.
    pub fn name(&self) -> Option<String> {
        match self {
            Self::Word(word) => Some(word.to_ascii_lowercase()),
            Self::Quoted(name) if !name.is_empty() => Some(name.to_string()),
            _ => None,
        }
    }
}

/// A place in some SQL. Copy it to look ahead.
#[derive(Clone, Copy, Debug)]
pub struct Lexer<'a> {
    rest: &'a str,
}

impl<'a> Lexer<'a> {
    /// The beginning of `sql`.
    pub fn new(sql: &'a str) -> Self {
        Self { rest: sql }
    }

    /// What has not been read yet.
    pub fn rest(&self) -> &'a str {
        self.rest
    }

    /// What has been read since this lexer was at `earlier`.
    pub fn since(&self, earlier: Self) -> &'a str {
        &earlier.rest[..earlier.rest.len() - self.rest.len()]
    }

    /// Reads a token.
    #[expect(clippy::should_implement_trait, reason = "the end of the text is a token too")]
    pub fn next(&mut self) -> Result<Token<'a>> {
        self.skip_space()?;
        Ok(match self.rest.as_bytes() {
            [] => Token::End,
            [b'\'', ..] => Token::Text(self.string()?),
            [b'"', ..] => Token::Quoted(self.quoted('"')?),
            [b'e' | b'E', b'\'', ..] => Token::Text(self.escaped()?.into()),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => Token::Number(self.number()),
            [b'$', b'0'..=b'9', ..] => self.parameter()?,
            [b'$', ..] => self.dollar_quoted()?,
            &[first, ..] if is_letter(first) => {
                Token::Word(self.take(self.span(0, |byte| is_letter(byte) || byte == b'$')))
            }
            &[symbol, ..] => {
                self.take(1);
                Token::Symbol(symbol)
            }
        })
    }

    /// Passes over spaces and comments, and returns the text from the next token on.
    pub fn next_start(&mut self) -> Result<&'a str> {
        self.skip_space().map(|()| self.rest)
    }

    /// The next token, without moving past it.
    pub fn peek(mut self) -> Result<Token<'a>> {
        self.next()
    }

    /// Reads these words, which are separated by spaces, if they all come next.
    pub fn keywords(&mut self, words: &str) -> bool {
        let mut ahead = *self;
        let found = words.split(' ').all(
            |word| matches!(ahead.next(), Ok(Token::Word(next)) if next.eq_ignore_ascii_case(word)),
        );
        if found {
            *self = ahead;
        }
        found
    }

    /// Reads the first of these phrases that comes next.
    pub fn any_of<'p>(&mut self, phrases: &[&'p str]) -> Option<&'p str> {
        phrases.iter().copied().find(|words| self.keywords(words))
    }

    /// Reads this symbol, if it comes next.
    pub fn symbol(&mut self, symbol: u8) -> bool {
        let found = self.skip_space().is_ok() && self.rest.as_bytes().first() == Some(&symbol);
        if found {
            self.take(1);
        }
        found
    }

    /// Reads an operator, if all of the one that comes next is among these.
    pub fn operator<T: Copy>(&mut self, known: &[(&str, T)]) -> Option<T> {
        self.skip_space().ok()?;
        let written = &self.rest[..self.span(0, |byte| b"+-*/<>=~!@#%^&|`?:".contains(&byte))];
        let &(_, operator) = known.iter().find(|(spelling, _)| *spelling == written)?;
        self.take(written.len());
        Some(operator)
    }

    /// Whether a word follows the last token without a space.
    pub fn touches_word(&self) -> bool {
        self.span(0, is_letter) > 0
    }

    /// Reads these keywords, or fails with a syntax error.
    pub fn expect_keywords(&mut self, words: &str) -> Result<()> {
        if self.keywords(words) { Ok(()) } else { Err(self.expected(&words.to_uppercase())) }
    }

    /// Reads this symbol, or fails with a syntax error.
    pub fn expect_symbol(&mut self, symbol: u8) -> Result<()> {
        if self.symbol(symbol) {
            return Ok(());
        }
        Err(self.expected(&format!("\"{}\"", char::from(symbol))))
    }

    /// Fails with a syntax error unless the statement ends here.
    pub fn expect_end(&self) -> Result<()> {
        match self.peek()? {
            Token::End => Ok(()),
            _ => Err(self.expected("the end of the statement")),
        }
    }

    /// A name, in lower case unless it is quoted.
    pub fn name(&mut self) -> Result<String> {
        let before = *self;
        let name = self.next()?.name().ok_or_else(|| before.expected("a name"))?;
        trefoil_model::check_name(&name).map(|()| name)
    }

    /// All the names and keywords from here on, in lower case unless they are quoted.
    pub fn names(mut self) -> impl Iterator<Item = String> {
        let tokens = std::iter::from_fn(move || self.next().ok().filter(|it| *it != Token::End));
        tokens.filter_map(|token| token.name())
    }

    /// The value of an option or a setting: a string, a name or a signed number.
    pub fn value(&mut self) -> Result<String> {
        let before = *self;
        let sign = if self.symbol(b'-') { "-" } else { "" };
        self.symbol(b'+');
        match (sign, self.next()?) {
            (_, Token::Number(number)) => Ok(format!("{sign}{number}")),
            ("", Token::Word(word)) => Ok(word.to_ascii_lowercase()),
            ("", Token::Text(text) | Token::Quoted(text)) => Ok(text.into_owned()),
            _ => Err(before.expected("a value")),
        }
    }

    /// One or more items with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        /// No list that is read this way can sensibly be longer than a table is wide.
        const MAX_ITEMS: usize = 4096;

        let mut items = vec![item(self)?];
        while self.symbol(b',') {
            if items.len() == MAX_ITEMS {
                return Err(ErrorKind::TooLarge.error(format!("a list has over {MAX_ITEMS} items")));
            }
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// The text of one item of a list, up to the comma or the bracket that ends it.
    pub fn list_item(&mut self) -> Result<&'a str> {
        let (start, mut depth) = (*self, 0usize);
        loop {
            let mut ahead = *self;
            match ahead.next()? {
                Token::Symbol(b',' | b')' | b']') if depth == 0 => break,
                Token::Symbol(b'(' | b'[') => depth += 1,
                Token::Symbol(b')' | b']') => depth -= 1,
                Token::End => break,
                _ => {}
            }
            *self = ahead;
        }
        match self.since(start).trim_ascii_start() {
            "" => Err(self.expected("a value")),
            text => Ok(text),
        }
    }

    /// A [`list`](Self::list) in parentheses.
    pub fn group<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect_symbol(b'(')?;
        let items = self.list(item)?;
        self.expect_symbol(b')')?;
        Ok(items)
    }

    /// The error for finding something else here.
    pub fn expected(mut self, what: &str) -> Error {
        let before = self;
        match self.next() {
            Err(error) => error,
            Ok(Token::End) => syntax(&format!("at end of input: expected {what}")),
            Ok(_) => {
                let found = excerpt(self.since(before).trim_start().as_bytes());
                syntax(&format!("at or near \"{found}\": expected {what}"))
            }
        }
    }

    fn take(&mut self, length: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(length);
        self.rest = rest;
        taken
    }

    /// Where the bytes that pass `test`, starting at `from`, end.
    fn span(&self, from: usize, test: impl Fn(u8) -> bool) -> usize {
        from + self.rest.as_bytes()[from..].iter().take_while(|&&byte| test(byte)).count()
    }

    fn skip_space(&mut self) -> Result<()> {
        loop {
            self.rest = self.rest.trim_ascii_start();
            match self.rest.as_bytes() {
                [b'-', b'-', ..] => self.take(self.span(0, |byte| !matches!(byte, b'\n' | b'\r'))),
                [b'/', b'*', ..] => self.take(self.comment_length()?),
                _ => return Ok(()),
            };
        }
    }

    /// Block comments nest.
    fn comment_length(&self) -> Result<usize> {
        let (mut at, mut depth) = (2, 1usize);
        while depth > 0 {
            (at, depth) = match &self.rest.as_bytes()[at..] {
                [b'/', b'*', ..] => (at + 2, depth + 1),
                [b'*', b'/', ..] => (at + 2, depth - 1),
                [] => return Err(syntax("in a comment that is never closed")),
                _ => (at + 1, depth),
            };
        }
        Ok(at)
    }

    fn number(&mut self) -> &'a str {
        let mut end = self.span(0, |byte| byte.is_ascii_digit() || byte == b'.');
        if let [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] | [b'e' | b'E', b'0'..=b'9', ..] =
            self.rest.as_bytes()[end..]
        {
            end = self.span(end + 2, |byte| byte.is_ascii_digit());
        }
        self.take(end)
    }

    fn parameter(&mut self) -> Result<Token<'a>> {
        let written = self.take(self.span(1, |byte| byte.is_ascii_digit()));
        match written[1..].parse() {
            Ok(number @ 1..=MAX_PARAMETERS) => Ok(Token::Parameter(number - 1)),
            _ => Err(syntax(&format!("at {}: no such parameter", excerpt(written.as_bytes())))),
        }
    }

    /// `'...'`, and the parts that continue it.
    fn string(&mut self) -> Result<Cow<'a, str>> {
        let mut text = self.quoted('\'')?;
        while self.is_continued() {
            *text.to_mut() += &self.quoted('\'')?;
        }
        Ok(text)
    }

    /// Whether a string goes on in another on a later line. If so, this moves to its quote.
    fn is_continued(&mut self) -> bool {
        let (mut ahead, mut is_later_line) = (*self, false);
        loop {
            match ahead.rest.as_bytes() {
                [b'\'', ..] if is_later_line => break,
                [b'-', b'-', ..] => {
                    ahead.take(ahead.span(0, |byte| !matches!(byte, b'\n' | b'\r')))
                }
                [space, ..] if space.is_ascii_whitespace() => {
                    is_later_line |= matches!(space, b'\n' | b'\r');
                    ahead.take(1)
                }
                _ => return false,
            };
        }
        *self = ahead;
        true
    }

    /// Text between two `quote`s, in which a doubled quote stands for one.
    fn quoted(&mut self, quote: char) -> Result<Cow<'a, str>> {
        let (mut end, mut doubled) = (1, false);
        loop {
            end += self.rest[end..].find(quote).ok_or_else(unclosed)? + 1;
            if !self.rest[end..].starts_with(quote) {
                break;
            }
            (end, doubled) = (end + 1, true);
        }
        let inside = &self.take(end)[1..end - 1];
        if !doubled {
            return Ok(inside.into());
        }
        Ok(inside.replace(&format!("{quote}{quote}"), &quote.to_string()).into())
    }

    /// `E'...'`, in which backslashes escape.
    fn escaped(&mut self) -> Result<String> {
        let mut text = Vec::new();
        let mut rest = &self.rest.as_bytes()[2..];
        loop {
            rest = match rest {
                [] => return Err(unclosed()),
                [b'\'', b'\'', after @ ..] => {
                    text.push(b'\'');
                    after
                }
                [b'\'', after @ ..] => {
                    self.take(self.rest.len() - after.len());
                    if !self.is_continued() {
                        return literal::text(&text).map(String::from);
                    }
                    &self.rest.as_bytes()[1..]
                }
                [b'\\', size @ (b'u' | b'U'), after @ ..] => {
                    let (character, after) = code_point(after, if *size == b'u' { 4 } else { 8 })
                        .ok_or_else(|| syntax("in a Unicode escape"))?;
                    text.extend(character.encode_utf8(&mut [0; 4]).bytes());
                    after
                }
                [b'\\', after @ ..] => {
                    let (byte, after) = unescape(after).ok_or_else(unclosed)?;
                    text.push(byte);
                    after
                }
                [byte, after @ ..] => {
                    text.push(*byte);
                    after
                }
            };
        }
    }

    /// `$tag$...$tag$`.
    fn dollar_quoted(&mut self) -> Result<Token<'a>> {
        let tag = self.span(1, is_letter);
        if !self.rest[tag..].starts_with('$') {
            self.take(1);
            return Ok(Token::Symbol(b'$'));
        }
        let tag = self.take(tag + 1);
        let text = self.take(self.rest.find(tag).ok_or_else(unclosed)?);
        self.take(tag.len());
        Ok(Token::Text(text.into()))
    }
}

/// Every byte of a character beyond ASCII counts, so that no token ends inside one.
fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn code_point(bytes: &[u8], digits: usize) -> Option<(char, &[u8])> {
    let (hex, after) = bytes.split_at_checked(digits)?;
    let code = u32::from_str_radix(str::from_utf8(hex).ok()?, 16).ok()?;
    if let (0xD800..0xDC00, [b'\\', b'u', low @ ..]) = (code, after) {
        let (hex, after) = low.split_at_checked(4)?;
        let low = u16::from_str_radix(str::from_utf8(hex).ok()?, 16).ok()?;
        return Some((char::decode_utf16([code as u16, low]).next()?.ok()?, after));
    }
    Some((char::from_u32(code)?, after))
}

fn syntax(place: &str) -> Error {
    ErrorKind::Syntax.error(format!("syntax error {place}"))
}

fn unclosed() -> Error {
    syntax("in a quotation that is never closed")
}

/// Whether some text has this word anywhere, in any case.
pub fn mentions(text: &str, word: &str) -> bool {
    text.as_bytes().windows(word.len()).any(|place| place.eq_ignore_ascii_case(word.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_token_is_read_whole() {
        let text = |text: &'static str| Token::Text(text.into());
        for (sql, expected) in [
            ("größe$1 ", Token::Word("größe$1")),
            (r#""a ""b""""#, Token::Quoted(r#"a "b""#.into())),
            ("'it''s; \\'", text("it's; \\")),
            (r"E'a\n\'\x41\101\u00e9'''", text("a\n'AAé'")),
            ("'a' -- c\n 'b'", text("ab")),
            ("E'a'\n'\\'\\ud83d\\ude00'", text("a'\u{1f600}")),
            ("$q$a$$'$q$", text("a$$'")),
            ("/* a /* b */ */ -- c\n 1.5e-3", Token::Number("1.5e-3")),
            ("$12", Token::Parameter(11)),
        ] {
            let mut lexer = Lexer::new(sql);
            assert_eq!(lexer.next(), Ok(expected), "{sql}");
            assert_eq!(lexer.next(), Ok(Token::End), "{sql}");
        }
    }

    #[test]
    fn what_is_never_closed_is_a_syntax_error() {
        for sql in ["'a", "\"a", "'a''", r"E'a\'", "$$a$", "/* /* */", "$0", "$65536"] {
            assert_eq!(Lexer::new(sql).peek().unwrap_err().kind, ErrorKind::Syntax, "{sql}");
        }
    }
}
