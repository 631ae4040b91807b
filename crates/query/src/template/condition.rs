//! The `WHERE` clauses that dashboards write, read straight from their tokens.
//!
//! ```text
//! condition   [NOT] test | [NOT] ( condition ) | condition AND condition | condition OR condition
//! test        column op value | column [NOT] BETWEEN value AND value | column [NOT] LIKE value
//!             | column [NOT] IN ( value, ... ) | column = ANY ( parameter | ARRAY [ value, ... ] )
//!             | value = value | TRUE
//! value       constant | value + constant | value - constant
//! constant    'text' | integer | parameter | now() | current_timestamp | ( value )
//!             | to_timestamp( number [/ number] ) | date_trunc( 'unit', value )
//!             | type 'text' | interval 'digits' unit | constant::type | CAST ( value AS type )
//! type        timestamptz | timestamp | interval
//! ```
//!
//! Whatever is not plainly one of these is not read at all.

use datafusion::logical_expr::Operator;

use crate::session::{Lexer, Token};

/// With these, a condition is well within the depth that any query is allowed.
const MAX_TESTS: usize = 32;
const MAX_NESTING: usize = 8;
const MAX_STEPS: usize = 4;
const MAX_BRACKETS: usize = 3;

/// Units of time, and the seconds that each has in UTC.
const UNITS: [(&str, i64); 4] = [("second", 1), ("minute", 60), ("hour", 3_600), ("day", 86_400)];

#[derive(Clone, Debug)]
pub(super) enum Condition {
    Not(Box<Self>),
    /// The operator is `AND` or `OR`.
    Both(Box<Self>, Operator, Box<Self>),
    Test(Name, Test),
    /// As in `1 = 1`, or `'All' = 'All'`, which is how a dashboard leaves a test out.
    Same(Value, Value),
}

/// A column, and perhaps its table.
#[derive(Clone, Debug)]
pub(super) struct Name {
    pub table: Option<Word>,
    pub column: Word,
}

#[derive(Clone, Debug)]
pub(super) struct Word {
    /// In lower case, unless it was quoted.
    pub text: String,
    pub is_quoted: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Test {
    Compare(Operator, Value),
    Between(Value, Value),
    In(Vec<Value>),
    /// In the list that this parameter is.
    Any(usize),
    Like(Value),
}

#[derive(Clone, Debug)]
pub(super) enum Value {
    Text(String),
    Integer(i64),
    Parameter(usize),
    Now,
    /// The time that is so many seconds after 1970 began.
    Epoch(f64),
    /// A time, rounded down to a unit of so many seconds.
    Truncated(i64, Box<Self>),
    AsTime(Box<Self>),
    /// A time without a zone.
    AsClock(Box<Self>),
    AsInterval(Box<Self>),
    /// The operator is `+` or `-`.
    Shifted(Box<Self>, Operator, Box<Self>),
}

impl Condition {
    /// Reads as much as makes a condition. The caller must check that nothing continues it.
    pub fn read(lexer: &mut Lexer) -> Option<Self> {
        Reader { lexer, tests: 0 }.either(0)
    }
}

struct Reader<'a, 'sql> {
    lexer: &'a mut Lexer<'sql>,
    tests: usize,
}

impl Reader<'_, '_> {
    fn either(&mut self, nesting: usize) -> Option<Condition> {
        let mut left = self.all(nesting)?;
        while self.lexer.keywords("or") {
            left = Condition::Both(left.into(), Operator::Or, self.all(nesting)?.into());
        }
        Some(left)
    }

    fn all(&mut self, nesting: usize) -> Option<Condition> {
        let mut left = self.one(nesting)?;
        while self.lexer.keywords("and") {
            left = Condition::Both(left.into(), Operator::And, self.one(nesting)?.into());
        }
        Some(left)
    }

    fn one(&mut self, nesting: usize) -> Option<Condition> {
        if nesting > MAX_NESTING || self.tests == MAX_TESTS {
            return None;
        }
        if self.lexer.keywords("not") {
            return Some(Condition::Not(self.one(nesting + 1)?.into()));
        }
        if self.lexer.symbol(b'(') {
            return self.either(nesting + 1).filter(|_| self.lexer.symbol(b')'));
        }
        self.tests += 1;
        if self.lexer.keywords("true") {
            return Some(Condition::Same(Value::Integer(1), Value::Integer(1)));
        }
        if let Ok(Token::Text(_) | Token::Number(_) | Token::Parameter(_)) = self.lexer.peek() {
            let (left, ()) = (self.value(0)?, self.lexer.operator(&[("=", ())])?);
            return Some(Condition::Same(left, self.value(0)?));
        }
        let name = match (self.word()?, self.lexer.symbol(b'.')) {
            (table, true) => Name { table: Some(table), column: self.word()? },
            (column, false) => Name { table: None, column },
        };
        if let Some(test) = self.comparison() {
            return Some(Condition::Test(name, test?));
        }
        let is_negated = self.lexer.keywords("not");
        let test = Condition::Test(name, self.negatable()?);
        Some(if is_negated { Condition::Not(test.into()) } else { test })
    }

    /// `None` if no operator comes next, and `Some(None)` if what follows one cannot be read.
    fn comparison(&mut self) -> Option<Option<Test>> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let operators = [
            ("=", Eq),
            ("<>", NotEq),
            ("!=", NotEq),
            ("<", Lt),
            ("<=", LtEq),
            (">", Gt),
            (">=", GtEq),
        ];
        let op = self.lexer.operator(&operators)?;
        if op == Eq && self.lexer.keywords("any") {
            return Some(self.bracketed(Self::array));
        }
        Some(self.value(0).map(|value| Test::Compare(op, value)))
    }

    fn array(&mut self) -> Option<Test> {
        if self.lexer.keywords("array") {
            return self.list(b'[', b']');
        }
        let Token::Parameter(list) = self.lexer.next().ok()? else { return None };
        Some(Test::Any(list))
    }

    fn list(&mut self, open: u8, close: u8) -> Option<Test> {
        self.lexer.symbol(open).then_some(())?;
        let mut values = vec![self.value(0)?];
        while self.lexer.symbol(b',') {
            values.push(self.value(0)?);
        }
        self.lexer.symbol(close).then_some(Test::In(values))
    }

    fn negatable(&mut self) -> Option<Test> {
        Some(match self.lexer.any_of(&["in", "between", "like"])? {
            "in" => self.list(b'(', b')')?,
            "between" => {
                let low = self.value(0).filter(|_| self.lexer.keywords("and"))?;
                Test::Between(low, self.value(0)?)
            }
            _ => Test::Like(self.value(0)?),
        })
    }

    /// A value that is already inside so many brackets of its own.
    fn value(&mut self, brackets: usize) -> Option<Value> {
        let mut value = self.cast(brackets)?;
        for _ in 0..MAX_STEPS {
            let Some(op) = self.lexer.operator(&[("+", Operator::Plus), ("-", Operator::Minus)])
            else {
                break;
            };
            value = Value::Shifted(value.into(), op, self.cast(brackets)?.into());
        }
        Some(value)
    }

    fn cast(&mut self, brackets: usize) -> Option<Value> {
        let value = self.constant(brackets)?;
        match self.lexer.operator(&[("::", ())]) {
            Some(()) => self.type_name().map(|cast| cast(value.into())),
            None => Some(value),
        }
    }

    fn constant(&mut self, brackets: usize) -> Option<Value> {
        if let Some(text) = self.lexer.plain_text() {
            return Some(Value::Text(text.into_owned()));
        }
        if let Some(cast) = self.type_name() {
            let text = self.lexer.plain_text()?.into_owned();
            let Some(unit) = self.lexer.any_of(&UNITS.map(|(unit, _)| unit)) else {
                return Some(cast(Value::Text(text).into()));
            };
            let is_count = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
            let length = cast(Value::Text(format!("{text} {unit}")).into());
            return (is_count && matches!(length, Value::AsInterval(_))).then_some(length);
        }
        if brackets < MAX_BRACKETS && { *self.lexer }.symbol(b'(') {
            return self.bracketed(|inside| inside.value(brackets + 1));
        }
        let is_negative = self.lexer.operator(&[("-", ())]).is_some();
        match (is_negative, self.lexer.next().ok()?) {
            (_, Token::Number(digits)) if !self.lexer.touches_word() => {
                let number: i64 = digits.parse().ok()?;
                Some(Value::Integer(if is_negative { -number } else { number }))
            }
            (false, Token::Parameter(parameter)) if !self.lexer.touches_word() => {
                Some(Value::Parameter(parameter))
            }
            (false, Token::Word(word)) => self.function(&word.to_ascii_lowercase(), brackets),
            _ => None,
        }
    }

    fn function(&mut self, name: &str, brackets: usize) -> Option<Value> {
        match name {
            "current_timestamp" => Some(Value::Now),
            "now" => self.bracketed(|_| Some(Value::Now)),
            "to_timestamp" => self.bracketed(Self::seconds).map(Value::Epoch),
            "date_trunc" if brackets < MAX_BRACKETS => self.bracketed(|inside| {
                let name = inside.lexer.plain_text().filter(|_| inside.lexer.symbol(b','))?;
                let (_, seconds) = UNITS.into_iter().find(|(unit, _)| *unit == name)?;
                Some(Value::Truncated(seconds, inside.value(brackets + 1)?.into()))
            }),
            "cast" if brackets < MAX_BRACKETS => self.bracketed(|inside| {
                let value = inside.value(brackets + 1).filter(|_| inside.lexer.keywords("as"))?;
                inside.type_name().map(|cast| cast(value.into()))
            }),
            _ => None,
        }
    }

    /// A number, or a quotient, which is rounded down if both are integers.
    fn seconds(&mut self) -> Option<f64> {
        let Token::Number(number) = self.lexer.next().ok()? else { return None };
        if self.lexer.operator(&[("/", ())]).is_none() {
            return number.parse().ok();
        }
        let Token::Number(divisor) = self.lexer.next().ok()? else { return None };
        let whole: i64 = number.parse().ok()?;
        match divisor.contains('.') {
            true => Some(whole as f64 / divisor.parse::<f64>().ok()?),
            false => Some(whole.checked_div(divisor.parse().ok()?)? as f64),
        }
    }

    fn type_name(&mut self) -> Option<fn(Box<Value>) -> Value> {
        let names = ["interval", "timestamptz", "timestamp with time zone", "timestamp"];
        Some(match self.lexer.any_of(&names)? {
            "interval" => Value::AsInterval,
            "timestamp" => Value::AsClock,
            _ => Value::AsTime,
        })
    }

    fn bracketed<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        self.lexer.symbol(b'(').then_some(())?;
        read(self).filter(|_| self.lexer.symbol(b')'))
    }

    fn word(&mut self) -> Option<Word> {
        match self.lexer.next().ok()? {
            Token::Word(word) if word.is_ascii() => {
                Some(Word { text: word.to_ascii_lowercase(), is_quoted: false })
            }
            Token::Quoted(name) => Some(Word { text: name.into_owned(), is_quoted: true }),
            _ => None,
        }
    }
}
