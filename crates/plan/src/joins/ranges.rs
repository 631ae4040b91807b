//! Joins on ranges of time, such as of readings to the events during which they were taken.
//!
//! The small side's ends cut each key's time into *spans*, throughout which a reading matches the same rows. Those that
//! match none are left out. The join then compares the start of a reading's span in place of its time. So the store can
//! group readings by it, and passes over the series and the minutes that are in no span. A test for a match, or for none,
//! needs no join at all.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::{SortColumn, lexsort_to_indices, partition, take};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, Projection, lit, when};
use trefoil_dialect::{POSITION, ROUND_TIME, SPAN};

use super::path::{Path, with_sides};
use super::{Rewriter, Rewrites, Sides, comparison, filter, is_plain_key, select, select_beside};
use crate::inputs::{Input, Purpose, array_of, reference};
use crate::origin::{self, Origin};

/// What a time of the small side says of the times that match its row.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct End {
    is_last: bool,
    /// Whether that time itself does not match.
    is_strict: bool,
}

/// A part of a join's condition as the large side's time, how that is limited, and by what of the small side.
/// The part may also hold whatever the time is, as in `ended IS NULL OR time < ended`.
pub(super) fn end_in<'a>(part: &'a Expr, sides: &Sides) -> Option<(&'a Expr, End, Expr)> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let is_of_small =
        |it: &&Expr| it.column_refs().iter().all(|column| sides.small.schema().has_column(column));
    let (open, tests): (Vec<_>, Vec<_>) =
        split_binary(part, Operator::Or).into_iter().partition(is_of_small);
    let [test] = tests[..] else { return None };
    let (own, op @ (Gt | GtEq | Lt | LtEq), other) = comparison(test, sides.large, sides.small)?
    else {
        return None;
    };
    let DataType::Timestamp(TimeUnit::Microsecond, zone) =
        other.get_type(sides.small.schema()).ok()?
    else {
        return None;
    };
    let end = End { is_last: matches!(op, Lt | LtEq), is_strict: matches!(op, Gt | Lt) };
    let never = Some(if end.is_last { i64::MAX } else { i64::MIN });
    let time = match disjunction(open.into_iter().cloned()) {
        Some(is_open) => {
            let never = lit(ScalarValue::TimestampMicrosecond(never, zone));
            when(is_open, never).otherwise(other.clone()).ok()?
        }
        None => other.clone(),
    };
    Some((own, end, time))
}

impl End {
    /// Whether times after it fail, and not those before it.
    pub(super) fn is_last(self) -> bool {
        self.is_last
    }
}

impl Rewriter<'_> {
    /// The join by spans, if its large side's time is limited by the small side.
    pub(super) fn by_spans(&mut self, sides: &Sides) -> Result<Option<LogicalPlan>> {
        let Sides { join, small, large, keys, .. } = sides;
        let Some(path) = Path::to_largest(large) else { return Ok(None) };
        let table = &path.table.entry.table;
        let is_time = |own: &Expr| {
            own.try_as_col().is_some()
                && path.traced(own, 0)
                    == Some(Column::from_name(&table.columns[table.time].name).into())
        };
        let parts = Vec::from_iter(join.filter.iter().flat_map(split_conjunction));
        let ends =
            Vec::from_iter(parts.iter().map(|it| end_in(it, sides).filter(|it| is_time(it.0))));
        let Some(&(time, ..)) = ends.iter().flatten().next() else { return Ok(None) };
        let is_tag = |key| origin::of(key, large) == Some(Origin::Tags) && is_plain_key(key, large);
        let keys = Vec::from_iter(keys.iter().copied().filter(|it| is_tag(it.0)));
        // The null time of a row that an outer join has made up is in no span, but matches an end that is open.
        let is_padded = path.padded_levels().next().is_some();
        let is_open = |part: &Expr| split_binary(part, Operator::Or).len() > 1;
        if self.allowed < Rewrites::Filters
            || join.null_equality != NullEquality::NullEqualsNothing
            || sides.keys.iter().any(|it| is_time(it.0))
            || is_padded && parts.iter().zip(&ends).all(|(it, end)| end.is_none() || is_open(it))
        {
            return Ok(None);
        }

        let columns = keys.iter().map(|it| it.1.clone());
        let columns = columns.chain(ends.iter().flatten().map(|it| it.2.clone())).collect();
        let purpose = Purpose::Spans {
            keys: keys.len(),
            ends: ends.iter().flatten().map(|it| it.1).collect(),
        };
        let types =
            keys.iter().map(|it| it.1.get_type(small.schema())).collect::<Result<Vec<_>>>()?;
        // Only the spans are then left of the join.
        let is_a_test = matches!(sides.kind, JoinType::LeftSemi | JoinType::LeftAnti)
            && keys.len() == sides.keys.len()
            && ends.iter().all(Option::is_some);
        let plan = if is_a_test { select(small, columns) } else { select_beside(small, columns) }?;
        let input = self.add(Input { plan, purpose });
        let ty = time.get_type(large.schema())?;
        let array = |at: usize, ty: &DataType| reference(input, at, array_of(ty));
        let listed = types.iter().enumerate().map(|(at, ty)| array(at, ty));
        let owner = match keys.is_empty() {
            true => lit(0u32),
            false => POSITION.call(keys.iter().map(|it| it.0.clone()).chain(listed).collect()),
        };
        let lists = [&DataType::UInt32, &ty, &ty]
            .into_iter()
            .zip(keys.len()..)
            .map(|(ty, at)| array(at, ty));
        let start = SPAN.call([owner.clone(), time.clone()].into_iter().chain(lists).collect());

        let (mut rows, is_grouped) =
            (Arc::clone(large), self.uses.grouped.contains(&path.scan.table_name));
        if sides.may_prune() {
            let mut ends = [3, 4].map(|at| reference(input, keys.len() + at, ty.clone()));
            let mut is_owned = (!keys.is_empty()).then(|| owner.is_not_null());
            // The store goes by the spans themselves, and keeps tiles for as long as the filter stays the same.
            if is_grouped {
                let has_many = reference(input, keys.len() + 5, DataType::Boolean);
                is_owned = is_owned.map(|it| has_many.or(it));
                ends = [0, 1].map(|at| ROUND_TIME.call(vec![ends[at].clone(), lit(at == 1)]));
            }
            let [first, last] = ends;
            let within = time.clone().gt_eq(first).and(time.clone().lt_eq(last));
            let tests = is_owned.into_iter().chain([within, start.clone().is_not_null()]);
            rows = filter(&rows, conjunction(tests).unwrap_or(lit(true)))?;
        } else if is_a_test {
            rows = filter(&rows, start.clone().is_null())?;
        }
        if is_a_test {
            return Ok(Some(Arc::unwrap_or_clone(rows)));
        }
        let mut join = (*join).clone();
        // Only an aggregate gains by it.
        if is_grouped {
            let column = Column::from_name(format!("\u{2063}span {input}"));
            let all = rows.schema().columns().into_iter().map(Expr::from);
            let all = all.chain([start.alias(&column.name)]).collect();
            rows = Arc::new(LogicalPlan::Projection(Projection::try_new(all, rows)?));
            let by_span = |(part, end): (&&Expr, &Option<(&Expr, End, Expr)>)| {
                let replace = |it: Expr| match end.is_some() && it == *time {
                    true => Ok(Transformed::yes(column.clone().into())),
                    false => Ok(Transformed::no(it)),
                };
                Ok((*part).clone().transform_down(replace)?.data)
            };
            join.filter =
                conjunction(parts.iter().zip(&ends).map(by_span).collect::<Result<Vec<_>>>()?);
        }
        let joined = LogicalPlan::Join(with_sides(&join, sides.with_large(rows))?);
        let columns = join.schema.columns().into_iter().map(Expr::from).collect();
        Ok(Some(LogicalPlan::Projection(Projection::try_new(columns, joined.into())?)))
    }
}

/// The distinct keys that have spans, in order. Then for each span, the position of its key, its first time and its last.
pub(crate) fn spans(rows: &RecordBatch, keys: usize, ends: &[End]) -> Result<Vec<ArrayRef>> {
    let (keys, times) = rows.columns()[..keys + ends.len()].split_at(keys);
    let range_of = |row: usize| {
        let (mut first, mut last) = (i64::MIN, i64::MAX);
        keys.iter().chain(times).all(|it| it.is_valid(row)).then_some(())?;
        for (end, times) in ends.iter().zip(times) {
            let (time, gap) =
                (times.as_primitive::<TimestampMicrosecondType>().value(row), end.is_strict.into());
            match end.is_last {
                true => last = last.min(time.checked_sub(gap)?),
                false => first = first.max(time.checked_add(gap)?),
            }
        }
        (first <= last).then_some((first, last))
    };
    let (mut order, mut runs) =
        (UInt32Array::from_iter_values(0..rows.num_rows() as u32), Vec::new());
    if keys.is_empty() {
        runs.push(0..order.len());
    } else {
        let key = |values: &ArrayRef| SortColumn { values: values.clone(), options: None };
        order = lexsort_to_indices(&Vec::from_iter(keys.iter().map(key)), None)?;
        let sorted = keys.iter().map(|values| take(values, &order, None));
        runs = partition(&sorted.collect::<Result<Vec<_>, _>>()?)?.ranges();
    }

    let (mut leaders, mut owners, mut firsts, mut lasts) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for run in runs {
        // Each time at which more or fewer rows match than just before.
        let ranges = order.values()[run.clone()].iter().filter_map(|&row| range_of(row as usize));
        let changes =
            ranges.flat_map(|(first, last)| [(i128::from(first), 1), (i128::from(last) + 1, -1)]);
        let (mut changes, mut matches) = (Vec::from_iter(changes), 0);
        changes.sort_unstable();
        for (&(time, change), &(next, _)) in changes.iter().zip(changes.iter().skip(1)) {
            matches += change;
            if matches > 0 && time < next {
                owners.push(leaders.len() as u32);
                firsts.push(time as i64);
                lasts.push((next - 1) as i64);
            }
        }
        leaders.extend((!changes.is_empty()).then(|| order.value(run.start)));
    }
    let (leaders, ty) = (UInt32Array::from(leaders), times[0].data_type());
    let mut columns =
        keys.iter().map(|it| take(it, &leaders, None)).collect::<Result<Vec<_>, _>>()?;
    let as_times =
        |all| Arc::new(TimestampMicrosecondArray::from(all).with_data_type(ty.clone())) as ArrayRef;
    columns.extend([Arc::new(UInt32Array::from(owners)), as_times(firsts), as_times(lasts)]);
    Ok(columns)
}
