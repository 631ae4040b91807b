//! The rows of `INSERT ... VALUES`.
//!
//! They are kept as the text that was sent, which is smaller than any tree, and walked again each
//! time that they are needed.

use std::borrow::Cow;

use trefoil_model::{ColumnType, ErrorKind, Result, SqlType, Table};

use super::column_type::bare_type;
use crate::lexer::{Lexer, Token};

/// Rows that are known to be well formed, and all equally wide.
#[derive(Debug)]
pub struct Values {
    text: String,
    /// Where the rows begin in it, after any `WITH` clause.
    start: usize,
    /// How many values each row has.
    pub width: usize,
    /// The highest `$n` in them.
    pub parameters: usize,
    /// Unless a cell has an expression or a cast, a bit for each position, modulo 128, that has a number.
    numbers: Option<u128>,
}

/// One value of one row.
#[derive(Debug)]
pub struct Cell<'a> {
    /// Which row it is in.
    pub row: usize,
    /// Which of the row's values it is.
    pub position: usize,
    /// As it was written.
    pub text: &'a str,
    plain: Option<Plain<'a>>,
    cast: Option<&'static str>,
}

/// A value that needs no planning.
#[derive(Debug, PartialEq, Eq)]
pub enum Plain<'a> {
    /// `NULL`.
    Null,
    /// `DEFAULT`.
    Default,
    /// `TRUE` or `FALSE`.
    Boolean(bool),
    /// A number, with its sign.
    Number(Cow<'a, str>),
    /// A string, without its quotes.
    Text(Cow<'a, str>),
    /// A parameter.
    Parameter(usize),
}

impl<'a> Cell<'a> {
    /// The literal or the parameter that it is, whatever that is cast to.
    pub fn literal(&self) -> Option<&Plain<'a>> {
        self.plain.as_ref()
    }

    /// Its value for a column of a table, or `None` if it has to be evaluated.
    pub fn plain_in(&self, table: &Table, column: usize) -> Option<&Plain<'a>> {
        match table.converted(column) {
            Some(ty) => self.plain_as(ty),
            None => self.plain(table.columns[column].ty),
        }
    }

    /// Its value, unless that has to be evaluated or is cast to another type than this.
    pub fn plain_as(&self, ty: &SqlType) -> Option<&Plain<'a>> {
        self.plain.as_ref().filter(|_| self.cast.is_none_or(|cast| cast == ty.name))
    }

    /// Its value for a column of this type, or `None` if it has to be evaluated. A cast to the
    /// column's own type changes nothing, and drivers add one to most literals.
    fn plain(&self, ty: ColumnType) -> Option<&Plain<'a>> {
        use ColumnType::{Boolean, Int16, Int32, Int64, Text};
        let needs_converting = |plain: &Plain| match (plain, ty) {
            (Plain::Number(number), Text) => !is_written_as_shown(number),
            (Plain::Number(number), Int16 | Int32 | Int64) => {
                self.cast.is_some() && number.contains(['.', 'e', 'E'])
            }
            (Plain::Boolean(_), _) => self.cast.is_some() && ty != Boolean,
            _ => false,
        };
        self.plain.as_ref().filter(|plain| {
            self.cast.is_none_or(|cast| cast == ty.short_name()) && !needs_converting(plain)
        })
    }
}

/// Whether a number's literal is also its text, as `1.50` is, and `007`, `.5`, `-0` and `1e3` are not.
fn is_written_as_shown(number: &str) -> bool {
    let digits = number.trim_start_matches('-');
    let is_padded = matches!(digits.as_bytes(), [b'0', b'0'..=b'9', ..] | [b'.', ..] | [.., b'.']);
    let is_minus_zero = digits != number && digits.bytes().all(|byte| matches!(byte, b'0' | b'.'));
    !is_padded && !is_minus_zero && !digits.contains(['e', 'E'])
}

impl Values {
    /// One row of these expressions, which have been read before.
    pub fn of_row(expressions: &[&str]) -> Result<Self> {
        let row = Self::parse(&mut Lexer::new(&format!("({})", expressions.join(","))))?;
        row.ok_or_else(|| ErrorKind::Syntax.error("syntax error: expected an expression"))
    }

    /// Whether a cell has an expression or a cast.
    pub fn computes(&self) -> bool {
        self.numbers.is_none()
    }

    /// The `WITH` clause that its cells can use, or nothing.
    pub fn ctes(&self) -> &str {
        &self.text[..self.start]
    }

    /// That and the rows, as they were written.
    pub(super) fn text(&self) -> &str {
        &self.text
    }

    /// Reads the source of an `INSERT`, unless that is a query, in which each column has one type.
    pub(super) fn of_insert(lexer: &mut Lexer, ctes: &str) -> Result<Option<Self>> {
        let brackets = std::iter::from_fn(|| lexer.symbol(b'(').then_some(())).count();
        if lexer.keywords("values") { Self::within(lexer, ctes, brackets) } else { Ok(None) }
    }

    /// Reads the rows that follow `VALUES`. `None` if they go on as a query, with `ORDER BY`, say.
    pub(super) fn parse(lexer: &mut Lexer) -> Result<Option<Self>> {
        Self::within(lexer, "", 0)
    }

    fn within(lexer: &mut Lexer, ctes: &str, brackets: usize) -> Result<Option<Self>> {
        let (mut parameters, mut numbers) = (last_parameter(ctes)?, ctes.is_empty().then_some(0));
        // One row after `WITH` is just as well a query, of which more is known.
        let mut is_query = !ctes.is_empty();
        let (width, after) = walk(lexer.rest(), |cell| {
            is_query &= cell.row == 0;
            let is_number = matches!(cell.plain, Some(Plain::Number(_)));
            numbers = numbers.filter(|_| cell.plain.is_some() && cell.cast.is_none());
            numbers = numbers.map(|bits| bits | u128::from(is_number) << (cell.position % 128));
            if is_number || matches!(cell.plain, Some(Plain::Text(_))) {
                return Ok(());
            }
            parameters = parameters.max(last_parameter(cell.text)?);
            Ok(())
        })?;
        let rows = after.since(std::mem::replace(lexer, after));
        let are_all = (0..brackets).all(|_| lexer.symbol(b')'))
            && (lexer.peek()? == Token::End || { *lexer }
                .any_of(&["on conflict", "returning"])
                .is_some());
        let values =
            || Self { text: [ctes, rows].concat(), start: ctes.len(), width, parameters, numbers };
        Ok((are_all && !is_query).then(values))
    }

    /// The same rows, with each expression respelled. A bare parameter or literal is left as it is.
    pub(super) fn respelled(&self, respell: impl Fn(&str) -> Result<String>) -> Result<Self> {
        let mut text = respell(self.ctes())?;
        let start = text.len();
        self.for_each(|cell| {
            text += match (cell.row, cell.position) {
                (0, 0) => "(",
                (_, 0) => "),(",
                _ => ",",
            };
            let is_bare = cell.plain.is_some() && cell.cast.is_none();
            text += &if is_bare { cell.text.into() } else { respell(cell.text)? };
            Ok(())
        })?;
        Ok(Self { text: text + ")", start, ..*self })
    }

    /// Whether it is known without reading them that every cell is [plain](Cell::plain_in) in these columns.
    pub fn are_surely_plain_in(&self, table: &Table, columns: &[usize]) -> bool {
        let mut texts =
            (0..columns.len()).filter(|&at| table.columns[columns[at]].ty == ColumnType::Text);
        self.numbers.is_some_and(|bits| texts.all(|at| bits >> (at % 128) & 1 == 0))
    }

    /// The length of their text.
    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    /// Visits every cell, row by row.
    pub fn for_each<'a>(&'a self, visit: impl FnMut(Cell<'a>) -> Result<()>) -> Result<()> {
        walk(&self.text[self.start..], visit).map(drop)
    }
}

/// The highest `$n` in some SQL.
fn last_parameter(sql: &str) -> Result<usize> {
    let (mut lexer, mut last) = (Lexer::new(if sql.contains('$') { sql } else { "" }), 0);
    loop {
        match lexer.next()? {
            Token::Parameter(index) => last = last.max(index + 1),
            Token::End => return Ok(last),
            _ => {}
        }
    }
}

/// Returns the rows' width, and the place after the last of them.
fn walk<'a>(
    text: &'a str,
    mut visit: impl FnMut(Cell<'a>) -> Result<()>,
) -> Result<(usize, Lexer<'a>)> {
    let mut lexer = Lexer::new(text);
    let (mut row, mut width) = (0, None);
    loop {
        lexer.expect_symbol(b'(')?;
        let mut position = 0;
        while position == 0 || lexer.symbol(b',') {
            visit(cell(&mut lexer, row, position)?)?;
            position += 1;
        }
        lexer.expect_symbol(b')')?;
        row += 1;
        if *width.get_or_insert(position) != position {
            let message = format!("row {row}: VALUES lists must all be the same length");
            return Err(ErrorKind::Syntax.error(message));
        }
        if !lexer.symbol(b',') {
            return Ok((position, lexer));
        }
    }
}

fn cell<'a>(lexer: &mut Lexer<'a>, row: usize, position: usize) -> Result<Cell<'a>> {
    let start = *lexer;
    if let Some((plain, rest)) = simple(lexer.rest()) {
        *lexer = Lexer::new(rest);
        return Ok(Cell {
            row,
            position,
            text: lexer.since(start),
            plain: Some(plain),
            cast: None,
        });
    }
    if let Some((plain, cast)) = plain(lexer)
        && ({ *lexer }.symbol(b',') || { *lexer }.symbol(b')'))
    {
        return Ok(Cell { row, position, text: lexer.since(start), plain: Some(plain), cast });
    }

    *lexer = start;
    Ok(Cell { row, position, text: lexer.list_item()?, plain: None, cast: None })
}

/// The usual cell, which needs no tokens: a string with no quote in it or a decimal number, and then its end.
#[inline]
fn simple(text: &str) -> Option<(Plain<'_>, &str)> {
    let text = text.strip_prefix(' ').unwrap_or(text);
    let digits = |from: usize| {
        from + text.as_bytes()[from..].iter().take_while(|it| it.is_ascii_digit()).count()
    };
    let (plain, length) = match text.as_bytes() {
        [b'\'', inside @ ..] => {
            let length = inside.iter().position(|&byte| byte == b'\'')?;
            (Plain::Text(text[1..=length].into()), length + 2)
        }
        [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..] => {
            let whole = digits(1);
            let length =
                if text.as_bytes().get(whole) == Some(&b'.') { digits(whole + 1) } else { whole };
            (Plain::Number(text[..length].into()), length)
        }
        _ => return None,
    };
    matches!(text.as_bytes().get(length), Some(b',' | b')')).then(|| (plain, &text[length..]))
}

/// A literal or a parameter, and the type that it is cast to.
fn plain<'a>(lexer: &mut Lexer<'a>) -> Option<(Plain<'a>, Option<&'static str>)> {
    let start = *lexer;
    let is = |word: &str, keyword| word.eq_ignore_ascii_case(keyword);
    let plain = match lexer.next().ok()? {
        Token::Text(text) => Plain::Text(text),
        Token::Number(number) => Plain::Number(number.into()),
        Token::Parameter(index) => Plain::Parameter(index),
        Token::Symbol(sign @ (b'-' | b'+')) => match lexer.next().ok()? {
            Token::Number(number) if sign == b'-' => Plain::Number(format!("-{number}").into()),
            Token::Number(number) => Plain::Number(number.into()),
            _ => return None,
        },
        Token::Word(word) if is(word, "null") => Plain::Null,
        Token::Word(word) if is(word, "default") => Plain::Default,
        Token::Word(word) if is(word, "true") => Plain::Boolean(true),
        Token::Word(word) if is(word, "false") => Plain::Boolean(false),
        _ => {
            *lexer = start;
            let ty = bare_type(lexer)?;
            let Token::Text(text) = lexer.next().ok()? else { return None };
            return Some((Plain::Text(text), Some(ty)));
        }
    };
    if !lexer.symbol(b':') {
        return Some((plain, None));
    }
    lexer.symbol(b':').then(|| bare_type(lexer))?.map(|ty| (plain, Some(ty)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_are_told_from_expressions() {
        let text = "(-0, 'NaN'::float8, double precision '1', DEFAULT, $2), \
                    ('1'::real, 1 + 1, f($3, ')'), - - 1, 1::numeric)";
        let values = Values::parse(&mut Lexer::new(text)).unwrap().unwrap();
        assert_eq!((values.width, values.parameters), (5, 3));

        let mut seen = Vec::new();
        let describe = |cell: &Cell| match cell.plain(ColumnType::Float64) {
            Some(plain) => format!("{plain:?}"),
            None => cell.text.trim().to_owned(),
        };
        values
            .for_each(|cell| {
                seen.push(describe(&cell));
                Ok(())
            })
            .unwrap();
        let plain =
            [r#"Number("-0")"#, r#"Text("NaN")"#, r#"Text("1")"#, "Default", "Parameter(1)"];
        assert_eq!(seen[..5], plain);
        assert_eq!(seen[5..], ["'1'::real", "1 + 1", "f($3, ')')", "- - 1", "1::numeric"]);
    }
}
