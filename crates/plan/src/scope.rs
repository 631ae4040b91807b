//! Narrows a scan to the rows that its user's policies show.
//!
//! This is no part of a plan. It goes into the scan's [`Filter`] as that is routed, so that no other row leaves the
//! store, and none can fail an expression and be quoted by its error.

use std::collections::BTreeMap;
use std::ops::Bound;

use arrow::datatypes::DataType;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{Expr, cast, lit};
use trefoil_model::{ErrorKind, Filter, Result, Scope, Table, Tag, TagRange, TagSet, TimeRange};
use trefoil_scan::serve::tag_tests;

use crate::tag_set::Intervals;

/// The rows of `filter` that are in `scope`.
pub fn narrowed(table: &Table, filter: &Filter, scope: &Scope) -> Result<Filter> {
    let boxes = &scope.0;
    let Some(first) = boxes.first() else {
        return Ok(Filter { time: TimeRange { first: 1, last: 0 }, ..filter.clone() });
    };
    let mut filter = filter.clone();
    for &tag in first.keys().filter(|tag| boxes.iter().all(|it| it.contains_key(tag))) {
        let mut values = Intervals::of_ranges(boxes.iter().flat_map(|it| &it[&tag].0));
        if let Some(own) = filter.tags.get(&tag) {
            values = values.intersection(Intervals::of_ranges(&own.0));
        }
        filter.tags.insert(tag, values.into());
    }
    let is_of_one_tag = first.len() == 1 && boxes.iter().all(|it| it.keys().eq(first.keys()));
    if boxes.len() > 1 && !is_of_one_tag {
        let any = balanced(boxes.iter().map(|it| in_box(table, it)).collect(), Expr::or, false);
        let quick = tag_tests::split(table, "+00:00", vec![any]).0.pop();
        let test = quick.or_else(|| tag_tests::of_scope(scope));
        let test = test.ok_or_else(|| {
            ErrorKind::TooLarge
                .error(format!("your policies on \"{}\" are too involved", table.name))
        })?;
        filter.tests.push(test);
    }
    Ok(filter)
}

fn in_box(table: &Table, sets: &BTreeMap<usize, TagSet>) -> Expr {
    let of_tag = |(&at, set): (&usize, &TagSet)| {
        let column = Column::new_unqualified(&table.columns[at].name).into();
        in_set(column, &table.columns[at].ty.arrow(), set)
    };
    balanced(sets.iter().map(of_tag).collect(), Expr::and, true)
}

/// Whether a tag, which is stored as `ty`, has one of some values.
pub(crate) fn in_set(mut column: Expr, ty: &DataType, set: &TagSet) -> Expr {
    if ty.is_integer() {
        column = cast(column, DataType::Int64);
    }
    match set.points().filter(|it| !it.is_empty()) {
        Some(points) => column.in_list(points.into_iter().map(literal).collect(), false),
        None => balanced(set.0.iter().map(|it| within(&column, it)).collect(), Expr::or, false),
    }
}

fn within(column: &Expr, (low, high): &TagRange) -> Expr {
    type Comparison = fn(Expr, Expr) -> Expr;
    let end = |bound: &Bound<Tag>, including: Comparison, excluding: Comparison| match bound {
        Bound::Included(tag) => including(column.clone(), literal(tag)),
        Bound::Excluded(tag) => excluding(column.clone(), literal(tag)),
        Bound::Unbounded => lit(true),
    };
    end(low, Expr::gt_eq, Expr::gt).and(end(high, Expr::lt_eq, Expr::lt))
}

fn literal(tag: &Tag) -> Expr {
    match tag {
        Tag::Integer(integer) => lit(*integer),
        Tag::Text(text) => lit(ScalarValue::Utf8View(Some(text.to_string()))),
    }
}

/// Joins conditions into a shallow tree. `of_none` is its value if there is none.
pub(crate) fn balanced(mut terms: Vec<Expr>, join: fn(Expr, Expr) -> Expr, of_none: bool) -> Expr {
    if terms.len() < 2 {
        return terms.pop().unwrap_or(lit(of_none));
    }
    let later = terms.split_off(terms.len() / 2);
    join(balanced(terms, join, of_none), balanced(later, join, of_none))
}
