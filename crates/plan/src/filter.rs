//! From a `WHERE` clause to a [`Filter`], which picks partitions and blocks.
//!
//! Each predicate is covered by a *box*: a range of time, and a set of values for some tags. A box
//! holds every row that passes the predicate. It is *exact* if it holds no other, and then the
//! predicate is dropped, since the store applies a filter exactly. Otherwise the predicate stays as
//! a residual, and its box only prunes. Keys are never null, so two-valued logic is enough.
//!
//! A residual that reads only tags then becomes one of the filter's [`tag_tests`], if it can.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::BTreeMap;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Like, Operator, TryCast};
use trefoil_dialect::{POSITION, array_in, called};
use trefoil_model::{Filter, Table, Tag, TimeRange};
use trefoil_scan::serve::tag_tests;

use super::tag_set::{Cut, Intervals, Side};
use super::{monotone, value_range};

const NO_TIME: TimeRange = TimeRange { first: i64::MAX, last: i64::MIN };
/// Only so many comparisons of a scan have their bounds on time found by bisection.
const MAX_SEARCHES: usize = 32;

/// Splits predicates, which must all hold, into a filter and those that remain to be checked.
pub(crate) fn split(table: &Table, zone: &str, predicates: &[Expr]) -> (Filter, Vec<Expr>) {
    let (filter, residual) = boxed(table, zone, predicates);
    let (tests, residual) = tag_tests::split(table, zone, residual);
    (Filter { tests, ..filter }, residual)
}

/// The same, but leaves among the residuals what could be tests.
pub fn boxed(table: &Table, zone: &str, predicates: &[Expr]) -> (Filter, Vec<Expr>) {
    let (mut all, mut residual) = (Cover::everything(), Vec::new());
    let keys = Keys { table, zone, searches: Cell::new(0) };
    for predicate in predicates.iter().flat_map(split_conjunction) {
        let cover = keys.cover(predicate);
        if !cover.exact {
            residual.push(predicate.clone());
        }
        all = all.and(cover);
    }
    residual.retain(|_| !all.time.is_empty());
    let tags = all.tags.into_iter().map(|(column, set)| (column, set.into())).collect();
    let value_ranges =
        residual.iter().filter_map(|predicate| value_range::of(table, predicate)).collect();
    (Filter { time: all.time, tags, value_ranges, tests: Vec::new() }, residual)
}

/// A box that holds all the rows which pass a predicate.
struct Cover {
    time: TimeRange,
    tags: BTreeMap<usize, Intervals>,
    exact: bool,
}

impl Cover {
    fn everything() -> Self {
        Self::time(TimeRange::default())
    }

    fn unknown() -> Self {
        Self::everything().loosely()
    }

    fn time(time: TimeRange) -> Self {
        Self { time, tags: BTreeMap::new(), exact: true }
    }

    fn tag(column: usize, set: Intervals) -> Self {
        Self { tags: [(column, set)].into(), ..Self::everything() }
    }

    fn loosely(self) -> Self {
        Self { exact: false, ..self }
    }

    /// The tag, if the predicate is exactly a set of that one tag's values.
    fn only_tag(&self) -> Option<usize> {
        let only = self.exact && self.time == TimeRange::default() && self.tags.len() == 1;
        self.tags.keys().next().copied().filter(|_| only)
    }

    fn and(mut self, other: Self) -> Self {
        for (column, mut set) in other.tags {
            if let Some(own) = self.tags.remove(&column) {
                set = set.intersection(own);
            }
            self.tags.insert(column, set);
        }
        Self { time: self.time.intersect(other.time), exact: self.exact && other.exact, ..self }
    }

    fn or(self, mut other: Self) -> Self {
        if self.time.is_empty() || other.time.is_empty() {
            return if self.time.is_empty() { other } else { self }.loosely();
        }
        let exact = self.only_tag().is_some() && self.only_tag() == other.only_tag();
        let time = TimeRange {
            first: self.time.first.min(other.time.first),
            last: self.time.last.max(other.time.last),
        };
        let either = |(column, set): (usize, Intervals)| {
            Some((column, set.union(other.tags.remove(&column)?)))
        };
        Self { time, tags: self.tags.into_iter().filter_map(either).collect(), exact }
    }

    fn negated_if(mut self, negated: bool) -> Self {
        if !negated {
            return self;
        }
        match (self.only_tag(), self.tags.pop_first()) {
            (Some(_), Some((column, set))) => Self::tag(column, set.complement()),
            _ => Self::unknown(),
        }
    }
}

struct Keys<'a> {
    table: &'a Table,
    zone: &'a str,
    searches: Cell<usize>,
}

impl Keys<'_> {
    fn cover(&self, predicate: &Expr) -> Cover {
        self.try_cover(predicate).unwrap_or_else(Cover::unknown)
    }

    fn try_cover(&self, predicate: &Expr) -> Option<Cover> {
        Some(match predicate {
            Expr::Literal(ScalarValue::Boolean(Some(true)), _) => Cover::everything(),
            // Not exact, since the negation of a null does not pass either.
            Expr::Literal(ScalarValue::Boolean(_), _) => Cover::time(NO_TIME).loosely(),
            Expr::Not(inner) => self.cover(inner).negated_if(true),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (op, &**left, &**right) {
                (Operator::And, ..) => self.cover(left).and(self.cover(right)),
                (Operator::Or, ..) => self.cover(left).or(self.cover(right)),
                (_, _, Expr::Literal(value, _)) => self.comparison(left, *op, value)?,
                (_, Expr::Literal(value, _), _) => self.comparison(right, op.swap()?, value)?,
                _ => return None,
            },
            Expr::Between(between) => {
                let end = |op, end: &Expr| self.comparison(&between.expr, op, end.as_literal()?);
                let both =
                    end(Operator::GtEq, &between.low)?.and(end(Operator::LtEq, &between.high)?);
                both.negated_if(between.negated)
            }
            Expr::InList(list) => {
                let values = list.list.iter().map(Expr::as_literal).collect::<Option<Vec<_>>>()?;
                self.any_of(&list.expr, &values)?.negated_if(list.negated)
            }
            Expr::IsNotNull(position) => self.among(position)?,
            Expr::IsNull(position) => self.among(position)?.negated_if(true),
            Expr::Like(like) => self.like(like)?.negated_if(like.negated),
            other => self.pattern(called(other)?)?,
        })
    }

    fn comparison(&self, key: &Expr, op: Operator, value: &ScalarValue) -> Option<Cover> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        // This is what the bounds of an empty subquery come to.
        if value.is_null() && matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq) {
            return Some(Cover::time(NO_TIME).loosely());
        }
        if let Some(column) = self.tag_column(key) {
            return Some(Cover::tag(column, tags_where(op, tag(value)?)?));
        }
        if self.is_time(key) {
            return times_where(op, value).map(Cover::time);
        }
        let time = &self.table.columns[self.table.time].name;
        (self.searches.get() < MAX_SEARCHES).then_some(())?;
        let (time, exact) = monotone::times_where(key, op, value, time, self.zone)?;
        self.searches.set(self.searches.get() + 1);
        Some(Cover { exact, ..Cover::time(time) })
    }

    fn any_of(&self, key: &Expr, values: &[&ScalarValue]) -> Option<Cover> {
        if let Some(column) = self.tag_column(key) {
            let tags = values.iter().map(|value| tag(value)).collect::<Option<Vec<_>>>()?;
            return Some(Cover::tag(column, Intervals::points(tags)));
        }
        let mut values: Vec<_> = values.iter().filter(|value| !value.is_null()).collect();
        values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Ordering::Equal));
        let from = self.comparison(key, Operator::GtEq, values.first()?)?;
        Some(from.and(self.comparison(key, Operator::LtEq, values.last()?)?).loosely())
    }

    /// The rows whose keys a lookup finds. Many keys are better left to a test, which is one constant.
    fn among(&self, position: &Expr) -> Option<Cover> {
        const MAX_POINTS: usize = 128;
        let (_, arguments) = called(position).filter(|(name, _)| *name == POSITION.name())?;
        let (keys, lists) = arguments.split_at(arguments.len() / 2);
        let points = |(key, list): (&Expr, &Expr)| {
            let items = array_in(list).filter(|items| items.len() <= MAX_POINTS)?;
            let tags =
                (0..items.len()).map(|at| tag(&ScalarValue::try_from_array(&items, at).ok()?));
            Some(Cover::tag(
                self.tag_column(key)?,
                Intervals::points(tags.collect::<Option<Vec<_>>>()?),
            ))
        };
        let cover = keys.iter().zip(lists).filter_map(points).reduce(Cover::and)?;
        Some(if keys.len() == 1 { cover } else { cover.loosely() })
    }

    fn like(&self, like: &Like) -> Option<Cover> {
        let column = self.tag_column(&like.expr)?;
        let pattern = like.pattern.as_literal()?.try_as_str()??;
        if like.case_insensitive || like.escape_char.is_some_and(|escape| escape != '\\') {
            return None;
        }
        let (mut prefix, mut rest) = (String::new(), pattern.chars().peekable());
        while let Some(next) = rest.next_if(|next| !matches!(next, '%' | '_')) {
            prefix.push(match next {
                '\\' => rest.next_if(|escaped| matches!(escaped, '%' | '_' | '\\'))?,
                plain => plain,
            });
        }
        if rest.peek().is_none() {
            return Some(Cover::tag(column, Intervals::points([prefix.as_str().into()])));
        }
        Some(Cover {
            exact: rest.eq(['%']),
            ..Cover::tag(column, Intervals::starting_with(&prefix))
        })
    }

    /// A test of how a tag starts, or a regular expression that lists tags, as `^(a|b)$` does.
    fn pattern(&self, (name, arguments): (&str, &[Expr])) -> Option<Cover> {
        let [key, Expr::Literal(pattern, _)] = arguments else { return None };
        let (column, pattern) = (self.tag_column(key)?, pattern.try_as_str()??);
        if matches!(name, "starts_with" | "^@") {
            return Some(Cover::tag(column, Intervals::starting_with(pattern)));
        }
        let rest = pattern.strip_prefix('^').filter(|_| matches!(name, "~" | "!~"))?;
        let group = rest
            .strip_prefix("(?:")
            .or(rest.strip_prefix('('))
            .and_then(|it| it.strip_suffix(")$"));
        let listed = group.or(rest.strip_suffix('$').filter(|it| !it.contains('|')));
        if let Some(tags) = listed.and_then(alternatives) {
            return Some(Cover::tag(column, Intervals::points(tags)).negated_if(name == "!~"));
        }
        let rest = group.filter(|it| !it.contains(['(', ')'])).unwrap_or(rest);
        let (prefix, after) = rest.split_at(rest.find(|it| !is_plain(it)).unwrap_or(rest.len()));
        // A quantifier may leave out the character before it.
        let mut prefix = prefix.chars();
        after.starts_with(['*', '?', '{']).then(|| prefix.next_back());
        let cover = Cover::tag(column, Intervals::starting_with(prefix.as_str()));
        let cover = Cover { exact: after.is_empty() && group.is_none(), ..cover };
        (!rest.contains('|')).then(|| cover.negated_if(name == "!~"))
    }

    /// The tag that `expr` is, but for a cast that changes no value.
    fn tag_column(&self, expr: &Expr) -> Option<usize> {
        let (name, cast) = column_under_cast(expr)?;
        let column = self.table.column(name).filter(|column| self.table.tags.contains(column))?;
        let own = self.table.columns[column].ty.arrow();
        let lossless = |to: &DataType| match own {
            DataType::Utf8View => to.is_string(),
            _ => to.is_signed_integer() && to.primitive_width() >= own.primitive_width(),
        };
        cast.is_none_or(lossless).then_some(column)
    }

    /// Whether `expr` is the time column, but for a cast that changes no instant.
    fn is_time(&self, expr: &Expr) -> bool {
        use TimeUnit::{Microsecond, Nanosecond};
        column_under_cast(expr).is_some_and(|(name, cast)| {
            self.table.column(name) == Some(self.table.time)
                && matches!(
                    cast,
                    None | Some(DataType::Timestamp(Microsecond | Nanosecond, Some(_)))
                )
        })
    }
}

/// Whether a character stands for itself in a regular expression.
fn is_plain(character: char) -> bool {
    character.is_alphanumeric() || "_- /,:".contains(character)
}

/// The texts that `a|b\.c` lists, if it does nothing else. Dashboards escape all punctuation so.
fn alternatives(pattern: &str) -> Option<Vec<Tag>> {
    let is_escaped = |it: &char| it.is_ascii_punctuation() && !"<>".contains(*it);
    let (mut texts, mut rest) = (vec![String::new()], pattern.chars());
    while let Some(next) = rest.next() {
        match next {
            '|' => texts.push(String::new()),
            '\\' => texts.last_mut()?.push(rest.next().filter(is_escaped)?),
            plain => texts.last_mut()?.push(Some(plain).filter(|&it| is_plain(it))?),
        }
    }
    Some(texts.iter().map(|text| text.as_str().into()).collect())
}

fn column_under_cast(expr: &Expr) -> Option<(&str, Option<&DataType>)> {
    match expr {
        Expr::Column(column) => Some((&column.name, None)),
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            Some((&expr.try_as_col()?.name, Some(field.data_type())))
        }
        _ => None,
    }
}

/// The tag that a constant is, if it can be one.
pub(crate) fn tag(value: &ScalarValue) -> Option<Tag> {
    match *value {
        ScalarValue::Int16(integer) => Some(Tag::Integer(integer?.into())),
        ScalarValue::Int32(integer) => Some(Tag::Integer(integer?.into())),
        ScalarValue::Int64(integer) => Some(Tag::Integer(integer?)),
        _ => Some(value.try_as_str()??.into()),
    }
}

fn tags_where(op: Operator, tag: Tag) -> Option<Intervals> {
    let (before, after) = (Cut::At(tag.clone(), Side::Before), Cut::At(tag, Side::After));
    Some(match op {
        Operator::Eq => Intervals::new([(before, after)]),
        Operator::NotEq => Intervals::new([(Cut::Bottom, before), (after, Cut::Top)]),
        Operator::Lt => Intervals::new([(Cut::Bottom, before)]),
        Operator::LtEq => Intervals::new([(Cut::Bottom, after)]),
        Operator::Gt => Intervals::new([(after, Cut::Top)]),
        Operator::GtEq => Intervals::new([(before, Cut::Top)]),
        _ => return None,
    })
}

fn times_where(op: Operator, value: &ScalarValue) -> Option<TimeRange> {
    // The microseconds at or just before the value, and at or just after it.
    let (floor, ceiling) = match *value {
        ScalarValue::TimestampMicrosecond(micros, _) => (micros?, micros?),
        ScalarValue::TimestampNanosecond(nanos, _) => {
            let floor = nanos?.div_euclid(1000);
            (floor, floor + i64::from(nanos? % 1000 != 0))
        }
        _ => return None,
    };
    let all = TimeRange::default();
    Some(match op {
        Operator::Eq => TimeRange { first: ceiling, last: floor },
        Operator::Lt => TimeRange { last: ceiling.checked_sub(1)?, ..all },
        Operator::LtEq => TimeRange { last: floor, ..all },
        Operator::Gt => TimeRange { first: floor.checked_add(1)?, ..all },
        Operator::GtEq => TimeRange { first: ceiling, ..all },
        _ => return None,
    })
}
