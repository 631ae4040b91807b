//! Gives a [`Condition`] its meaning for one run: its columns, its types, its parameters and `now()`.
//!
//! It must mean just what the planner would have made of it. So each column is compared only with
//! values of its own type, for which there is no coercion to imitate, and times are read and shifted
//! by the same functions of [`trefoil_scalar`]. Anything else is declined, and left to the planner.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_model::{ColumnType, Table};
use trefoil_scalar::time::{self, Moment};
use trefoil_scalar::{Type, Zone};

use super::condition::{Condition, Name, Test, Value, Word};
use crate::plan::bind;
use crate::session::parse_query;

/// The names that a condition on one scan can use.
pub(super) struct Scope {
    pub table: Arc<Table>,
    /// What the query calls the table.
    alias: String,
    /// Those of the names that need quotes, since the parser takes them for something else.
    reserved: Vec<String>,
    zone: (Arc<str>, Zone),
}

/// What differs from run to run.
#[derive(Clone, Copy)]
pub(super) struct Arguments<'a> {
    pub now: i64,
    pub parameters: &'a [ScalarValue],
}

impl Scope {
    pub fn new(table: Arc<Table>, alias: String, zone: Arc<str>) -> Option<Self> {
        let keys = table.tags.iter().chain([&table.time]).map(|&at| &table.columns[at].name);
        let reserved = keys.chain([&alias]).filter(|name| !is_plain(name)).cloned().collect();
        Some(Self {
            table,
            alias,
            reserved,
            zone: (zone.clone(), Zone::of_connection(&zone).ok()?),
        })
    }

    /// The condition as a predicate on the table's key, with nothing left to evaluate.
    pub fn bind(&self, condition: &Condition, arguments: Arguments) -> Option<Expr> {
        Some(match condition {
            Condition::Not(inner) => !self.bind(inner, arguments)?,
            Condition::Both(left, op, right) => {
                let (left, right) = (self.bind(left, arguments)?, self.bind(right, arguments)?);
                // A constant either decides the whole, or leaves it to the other side.
                let decisive = ScalarValue::from(*op == Operator::Or);
                match (left.as_literal(), right.as_literal()) {
                    (Some(constant), _) => {
                        if *constant == decisive {
                            left
                        } else {
                            right
                        }
                    }
                    (_, Some(constant)) => {
                        if *constant == decisive {
                            right
                        } else {
                            left
                        }
                    }
                    _ => binary_expr(left, *op, right),
                }
            }
            Condition::Same(left, right) => {
                use ScalarValue::Int64;
                lit(match (self.value(left, arguments)?, self.value(right, arguments)?) {
                    (Int64(Some(left)), Int64(Some(right))) => left == right,
                    (left, right) => left.try_as_str()?? == right.try_as_str()??,
                })
            }
            Condition::Test(name, test) => self.test(name, test, arguments)?,
        })
    }

    pub fn zone(&self) -> &Arc<str> {
        &self.zone.0
    }

    /// What `now()` gives.
    pub fn now(&self, time: i64) -> ScalarValue {
        ScalarValue::TimestampMicrosecond(Some(time), Some(self.zone.0.clone()))
    }

    fn test(&self, name: &Name, test: &Test, arguments: Arguments) -> Option<Expr> {
        let is_name = |word: &Word| word.is_quoted || !self.reserved.contains(&word.text);
        let is_ours = name.table.as_ref().is_none_or(|it| it.text == self.alias && is_name(it));
        let at =
            self.table.column(&name.column.text).filter(|_| is_ours && is_name(&name.column))?;
        let (column, ty) =
            (Expr::from(Column::from_name(&name.column.text)), self.table.columns[at].ty);
        let operand = |value| self.operand(self.value(value, arguments)?, ty);
        Some(match test {
            Test::Compare(op, value) => binary_expr(column, *op, operand(value)?),
            Test::Between(low, high) => column.between(operand(low)?, operand(high)?),
            Test::In(values) => {
                column.in_list(values.iter().map(operand).collect::<Option<_>>()?, false)
            }
            Test::Like(pattern) if ty == ColumnType::Text => column.like(operand(pattern)?),
            Test::Like(_) => return None,
            Test::Any(list) => {
                let ScalarValue::List(list) = arguments.parameters.get(*list)? else { return None };
                let items = list.iter().next()??;
                let item = |at| self.operand(ScalarValue::try_from_array(&items, at).ok()?, ty);
                column.in_list((0..items.len()).map(item).collect::<Option<_>>()?, false)
            }
        })
    }

    /// A value that a column of this type can be compared with as it is.
    fn operand(&self, value: ScalarValue, ty: ColumnType) -> Option<Expr> {
        use ColumnType::{Int16, Int32, Int64, Text, Timestamp};
        let fits = match ty {
            Timestamp => return self.time(value).map(lit),
            Text => value.data_type().is_string(),
            Int16 | Int32 | Int64 => value.data_type().is_signed_integer(),
            _ => false,
        };
        (fits && !value.is_null()).then(|| lit(value))
    }

    fn value(&self, value: &Value, arguments: Arguments) -> Option<ScalarValue> {
        let inner = |value| self.value(value, arguments);
        Some(match value {
            Value::Text(text) => text.as_str().into(),
            Value::Integer(integer) => (*integer).into(),
            Value::Parameter(at) => arguments.parameters.get(*at)?.clone(),
            Value::Now => self.now(arguments.now),
            Value::Epoch(seconds) => self.instant(time::of_epoch(*seconds).ok()?),
            Value::Truncated(seconds, time) => match inner(time).filter(|_| self.is_utc())? {
                ScalarValue::TimestampMicrosecond(Some(time), Some(_)) if time::is_finite(time) => {
                    self.instant(time - time.rem_euclid(seconds * time::SECOND))
                }
                _ => return None,
            },
            Value::AsClock(value) if self.is_utc() => match inner(value)? {
                ScalarValue::Utf8(Some(text)) => self.instant(self.read(&text, Type::Timestamp)?),
                other => self.time(other)?,
            },
            Value::AsClock(_) => return None,
            Value::AsTime(value) => self.time(inner(value)?)?,
            Value::AsInterval(value) => interval(inner(value)?)?,
            Value::Shifted(time, op, by) => {
                let ScalarValue::TimestampMicrosecond(Some(time), Some(_)) = inner(time)? else {
                    return None;
                };
                let ScalarValue::IntervalMonthDayNano(Some(by)) = inner(by)? else { return None };
                let by = time::Interval::from(by);
                let by = if *op == Operator::Plus { by } else { by.negated().ok()? };
                self.instant(time::shift(time, by, self.zone.1).ok()?)
            }
        })
    }

    fn instant(&self, micros: i64) -> ScalarValue {
        ScalarValue::TimestampMicrosecond(Some(micros), Some(self.zone.0.clone()))
    }

    fn read(&self, text: &str, ty: Type) -> Option<i64> {
        Moment::parse(text, ty).and_then(|it| it.value(ty, self.zone.1)).ok()
    }

    /// Only then is a time without a zone plainly the instant that it looks like.
    fn is_utc(&self) -> bool {
        &*self.zone.0 == "+00:00"
    }

    /// The instant that a value is or spells.
    fn time(&self, value: ScalarValue) -> Option<ScalarValue> {
        Some(self.instant(match &value {
            ScalarValue::TimestampMicrosecond(micros, Some(_)) => (*micros)?,
            ScalarValue::TimestampNanosecond(Some(nanos), Some(_)) if nanos % 1000 == 0 => {
                nanos / 1000
            }
            ScalarValue::TimestampMicrosecond(micros, None) => {
                self.zone.1.to_instant((*micros)?).ok()?
            }
            text => self.read(text.try_as_str()??, Type::Timestamptz)?,
        }))
    }
}

fn interval(value: ScalarValue) -> Option<ScalarValue> {
    if let ScalarValue::IntervalMonthDayNano(_) = value {
        return Some(value);
    }
    let length = time::parse_interval(value.try_as_str()??, None).ok()?;
    Some(ScalarValue::IntervalMonthDayNano(Some(length.try_into().ok()?)))
}

/// Whether the parser takes a name without quotes for a column, in each test that a condition has.
fn is_plain(name: &str) -> bool {
    let tests = ["= 1", "in (1)", "not in (1)", "between 1 and 1", "like 'a'"];
    let tests = tests.map(|test| format!("{name} {test} and ({name} {test})"));
    let query = parse_query(&format!("select 1 where {}", tests.join(" or ")));
    let mut columns = 0;
    let _ = ast::visit_expressions(&query.ok(), |expr| {
        let is_ours = |found: &ast::Ident| found.value == name && bind::is_column(found);
        columns += usize::from(matches!(expr, ast::Expr::Identifier(found) if is_ours(found)));
        ControlFlow::<()>::Continue(())
    });
    columns == 2 * tests.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_that_sql_has_a_use_for_is_not_taken_for_a_column() {
        for name in ["time", "value", "model", "region", "site"] {
            assert!(is_plain(name), "{name}");
        }
        for name in ["user", "true", "null", "current_date", "current_schema", "select", "a b"] {
            assert!(!is_plain(name), "{name}");
        }
    }
}
