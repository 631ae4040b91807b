//! A query's text, with the literals of its conditions taken out.
//!
//! This reads only tokens. Each literal in a `WHERE`, `ON` or `VALUES` clause, each date, and each
//! bucket's width, which changes as a chart is zoomed, is replaced by a blank, which the planner types just as it would the literal but
//! cannot see into. Which literals are taken out therefore decides how widely a plan is shared, and
//! never what it means. Where the grammar needs a literal, the text fails to parse and has no template.

use std::fmt::Write;
use std::sync::Arc;

use crate::blank::{Blank, MAX_WIDTH, as_double};
use crate::lexer::{Lexer, Token};

/// Longer queries are not worth keeping.
const MAX_BYTES: usize = 32 << 10;
const MAX_NUMBER_BYTES: usize = 40;
/// A text that is the same as one of the first so many literals gets the same blank.
const MAX_SHARED: usize = 16;

const CONDITIONS: &str = "where on values";
/// The words that end a condition.
const CLAUSES: &str =
    "select join group having window qualify order limit offset fetch union intersect except";
/// The words whose brackets hold the modifiers of a type.
const TYPES: &str =
    "numeric decimal varchar char character varying float time timestamp timestamptz";
/// The functions whose first argument is a width.
const BUCKETS: &str = "date_bin time_bucket";
const DATE: &str = "0000-00-00";
const UNITS: &str = "year month week day hour minute second";

/// What queries that can share a plan have in common, and what one of them has of its own.
#[derive(Clone, Debug)]
pub struct Shape {
    /// The query, with a blank for each of the literals.
    pub text: Arc<str>,
    /// The literals that the blanks stand for.
    pub literals: Arc<[Box<str>]>,
    /// The parameters that it has outside its conditions, whose values are planned with.
    pub parameters: Vec<usize>,
}

impl Shape {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        const LITERAL_BYTES: usize = 32;
        let literals = self.literals.iter().map(|literal| LITERAL_BYTES + literal.len());
        self.text.len() + literals.sum::<usize>() + size_of_val(&*self.parameters)
    }

    /// The shape of a `SELECT`.
    pub fn of(sql: &str) -> Option<Self> {
        let mut lexer = Lexer::new(sql);
        lexer.any_of(&["select", "with"]).filter(|_| sql.len() <= MAX_BYTES)?;
        let (mut text, mut copied) = (String::with_capacity(sql.len()), 0);
        let (mut literals, mut parameters) = (Vec::<Box<str>>::new(), Vec::new());
        // Whether the tokens are within a condition, here and outside each open bracket.
        let (mut is_condition, mut outside) = (false, Vec::new());
        let (mut previous, mut is_signed) = (Token::End, false);
        // Whether a text would be a bucket's width, and how many of the next numbers are.
        let (mut is_width, mut widths) = (false, 0);
        loop {
            let start = lexer.next_start().ok()?;
            let (token, start) = (lexer.next().ok()?, sql.len() - start.len());
            let literal = match &token {
                Token::End => break,
                // It would be taken for a blank.
                Token::Symbol(b'$') => return None,
                // Blanks are read in the connection's zone.
                Token::Quoted(name) if name == crate::bucket_zones::IN_UTC => return None,
                Token::Symbol(b'(') => {
                    outside.push(is_condition);
                    is_condition &= !is_among(TYPES, &previous);
                    None
                }
                Token::Symbol(b')') => {
                    is_condition = outside.pop()?;
                    None
                }
                Token::Word(_) if is_among(CONDITIONS, &token) => {
                    // These are `FILTER (WHERE` and `DISTINCT ON`, which belong to the select list.
                    let is_filter = previous == Token::Symbol(b'(') && is_among("where", &token);
                    is_condition = !is_filter && !is_among("distinct", &previous);
                    None
                }
                Token::Word(_) => {
                    widths +=
                        2 * usize::from(is_among("epoch", &token) && has_width(lexer).is_some());
                    is_condition = is_condition && !is_among(CLAUSES, &token);
                    None
                }
                &Token::Parameter(parameter) if !is_condition => {
                    parameters.push(parameter);
                    None
                }
                &Token::Number(digits) if widths > 0 => {
                    widths -= 1;
                    Some((Blank::Width, digits))
                }
                _ if sql[..start].ends_with(is_prefix) => None,
                Token::Text(literal)
                    if sql[start..].starts_with('\'')
                        && (is_condition || is_width || is_date(literal)) =>
                {
                    let has_unit = is_among(UNITS, &lexer.peek().ok()?);
                    (!has_unit).then_some((Blank::Text, &**literal))
                }
                // A number's sign is part of it, and decides its type.
                &Token::Number(digits) if is_condition && !is_signed && !lexer.touches_word() => {
                    blank_for(digits).map(|blank| (blank, digits))
                }
                _ => None,
            };
            if let Some((blank, literal)) = literal {
                // The planner is to see that a subquery has the same condition as its query.
                let shared = match blank {
                    // A key of `GROUP BY` must stay the same as its output.
                    Blank::Text if is_width => literals.len(),
                    Blank::Width => literals.len(),
                    Blank::Text => MAX_SHARED,
                    _ => 0,
                };
                let known = literals.iter().take(shared).position(|known| **known == *literal);
                let name = blank.name(known.unwrap_or(literals.len()));
                write!(text, "{} {name} ", &sql[copied..start]).ok()?;
                copied = sql.len() - lexer.rest().len();
                literals.extend(known.is_none().then(|| literal.into()));
            }
            is_signed = token == Token::Symbol(b'-') || is_signed && token == Token::Symbol(b'(');
            is_width = token == Token::Symbol(b'(') && is_among(BUCKETS, &previous)
                || is_width && is_among("interval", &token);
            previous = token;
        }
        text.push_str(&sql[copied..]);
        Some(Self { text: text.into(), literals: literals.into(), parameters })
    }
}

fn is_among(words: &str, token: &Token) -> bool {
    let Token::Word(word) = token else { return false };
    words.as_bytes().split(|&it| it == b' ').any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

/// Gives something if `epoch` is followed by `FROM column) / n) * n`, for an `n` that can be a [`Blank::Width`].
fn has_width(mut lexer: Lexer) -> Option<()> {
    lexer.keywords("from").then_some(())?;
    while lexer.next().ok()?.name().map(|_| lexer.symbol(b'.'))? {}
    let [divisor, factor] = [b'/', b'*'].map(|operator| {
        (lexer.symbol(b')') && lexer.symbol(operator)).then_some(())?;
        let Ok(Token::Number(digits)) = lexer.next() else { return None };
        let is_width = digits.parse::<i64>().is_ok_and(|it| (1..=MAX_WIDTH).contains(&it));
        (is_width && !lexer.touches_word()).then_some(digits)
    });
    (divisor? == factor?).then_some(())
}

/// Whether a character, just before a literal, may make another kind of it, as in `x'1F'` or `U&'a'`.
fn is_prefix(character: char) -> bool {
    character.is_alphanumeric() || "_&\"'".contains(character)
}

/// Whether a text begins as a dashboard's times do. Those change with each refresh, wherever they are.
fn is_date(text: &str) -> bool {
    let fits =
        |(form, byte): (u8, u8)| if form == b'0' { byte.is_ascii_digit() } else { byte == form };
    text.len() >= DATE.len() && DATE.bytes().zip(text.bytes()).all(fits)
}

fn blank_for(digits: &str) -> Option<Blank> {
    let is_decimal = digits.len() <= MAX_NUMBER_BYTES
        && digits.bytes().filter(|byte| !byte.is_ascii_digit()).eq([b'.']);
    match digits.parse::<i64>() {
        Ok(integer) if i32::try_from(integer).is_ok() => Some(Blank::Integer),
        Ok(_) => Some(Blank::Bigint),
        Err(_) => (is_decimal && as_double(digits).is_some()).then_some(Blank::Decimal),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_literals_of_conditions_are_taken_out() {
        for (sql, literals) in [
            ("select 1, 'a' from r where a = 'it''s' and b > 2.5 group by 1 limit 3", "it's 2.5"),
            ("select count(*) filter (where a = 1) from r join s on r.a = 2 where b = 3", "2 3"),
            (
                "select distinct on (a + 1) a from r where a in (select 2 where b = 3 limit 4, 5)",
                "3",
            ),
            (
                "select 1 from r where a in (select a from s order by 1) and b = 99999999999",
                "99999999999",
            ),
            ("select 1 from (values ('a', 1)) v join f(2) on true order by 3", "a 1"),
            (
                "select 1 where a = -1 and b = -(2) and c = 3e4 and d = 0x5 and e = 6::numeric(7, 8)",
                "6",
            ),
            ("select 1 where a = e'a' and b = x'1F' and c = $$c$$ and d > interval '1' day", ""),
            (
                "select '2027-01-05T00:00', '2027' from r where t > '2027-01-05T00:00'",
                "2027-01-05T00:00",
            ),
            (
                "select date_bin(interval '5 s', t), time_bucket('1h', t, 'UTC'), f('2s') from r",
                "5 s 1h",
            ),
            ("select floor(extract(epoch from r.t) / 60) * 60 + 1, 60 from r where a > 7", "60 7"),
            (
                "select floor(extract(epoch from t) / 60) * 30, floor(extract(epoch from t) / 0) * 0",
                "",
            ),
            ("select 1 where /* 'a' */ t > timestamptz 'b' -- 3", "b"),
        ] {
            assert_eq!(Shape::of(sql).unwrap().literals.join(" "), literals, "{sql}");
        }
    }

    #[test]
    fn queries_have_one_shape_if_their_literals_are_of_the_same_kinds() {
        let text = |value| Shape::of(&format!("select $2 from r where a = {value}")).unwrap().text;
        assert_eq!(text("'x'"), text("'another'"));
        assert_eq!(text("1"), text("2147483647"));
        for other in ["'1'", "1.0", "2147483648", "$1"] {
            assert_ne!(text("1"), text(other));
        }
        assert_eq!(Shape::of("select $2 where a = $1 limit $3").unwrap().parameters, [1, 2]);
        assert!(Shape::of("select 1 where a = $t0").is_none());
    }
}
