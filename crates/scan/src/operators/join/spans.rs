//! Finds the kept rows that can meet a join's inequalities, without trying each.
//!
//! Each row of either side is a span, with an end left open if the condition does not bound it. A
//! reading's time is a span of one instant. Two rows can match only if their spans overlap. That may
//! find too many, since the whole condition is tested afterwards.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::JoinSide;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNullExpr};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::utils::JoinFilter;

use super::table::NONE;
use crate::operators::words;

/// The expressions that one side's spans begin and end with.
#[derive(Default)]
pub(super) struct Ends {
    first: Option<PhysicalExprRef>,
    last: Option<PhysicalExprRef>,
}

impl Ends {
    /// Each row's span. An end is open if it is null, or cannot be computed: the pair that would
    /// show the error may never be tested.
    pub fn evaluate(&self, rows: &RecordBatch, schema: &SchemaRef) -> Vec<(i64, i64)> {
        let end = |expr: &Option<PhysicalExprRef>, open: i64| {
            let known = || {
                let array = words::evaluate(expr.as_ref()?, rows, schema).ok()?;
                let mut words = words::of_integers(&array).ok()?.to_vec();
                for (word, is_valid) in words.iter_mut().zip(array.nulls().into_iter().flatten()) {
                    *word = if is_valid { *word } else { open };
                }
                Some(words)
            };
            known().unwrap_or_else(|| vec![open; rows.num_rows()])
        };
        end(&self.first, i64::MIN).into_iter().zip(end(&self.last, i64::MAX)).collect()
    }
}

/// The spans that a join's condition needs to overlap.
#[derive(Default)]
pub(super) struct Overlap {
    pub left: Ends,
    pub right: Ends,
}

impl Overlap {
    /// There are none unless the condition compares times or integers of the two sides.
    pub fn of(filter: &JoinFilter) -> Option<Self> {
        let mut overlap = Self::default();
        let parts = split_conjunction(filter.expression()).into_iter();
        for [less, greater] in parts.filter_map(inequality) {
            let (Some(less), Some(greater)) = (of_side(less, filter), of_side(greater, filter))
            else {
                continue;
            };
            let Self { left, right } = &mut overlap;
            let (begins, ends) = match (less.0, greater.0) {
                (JoinSide::Left, JoinSide::Right) => (left, right),
                (JoinSide::Right, JoinSide::Left) => (right, left),
                _ => continue,
            };
            if begins.first.is_none() {
                (begins.first, ends.last) = (Some(less.1), Some(greater.1));
            }
        }
        let bounds_any = overlap.left.first.is_some() || overlap.left.last.is_some();
        (bounds_any && !is_volatile(filter.expression())).then_some(overlap)
    }
}

/// Two expressions of which the first is at most the second, or one is null, if a test is to pass.
fn inequality(test: &PhysicalExprRef) -> Option<[&PhysicalExprRef; 2]> {
    let test = test.downcast_ref::<BinaryExpr>()?;
    let (left, right) = (test.left(), test.right());
    match test.op() {
        Operator::Lt | Operator::LtEq => Some([left, right]),
        Operator::Gt | Operator::GtEq => Some([right, left]),
        Operator::Or => [(left, right), (right, left)].into_iter().find_map(|(null, other)| {
            let null = null.downcast_ref::<IsNullExpr>()?.arg();
            inequality(other).filter(|ends| ends.contains(&null))
        }),
        _ => None,
    }
}

/// A time or an integer within a condition, as an expression over the one side that it reads.
fn of_side(expr: &PhysicalExprRef, filter: &JoinFilter) -> Option<(JoinSide, PhysicalExprRef)> {
    let (places, schema) = (filter.column_indices(), filter.schema());
    let mut sides = collect_columns(expr).into_iter().map(|column| places[column.index()].side);
    let side = sides.next()?;
    let is_number = words::is_discrete(expr, schema) && !words::is_text(expr, schema);
    (is_number && sides.all(|other| other == side)).then_some(())?;
    let moved = expr.clone().transform_up(|part| {
        let Some(column) = part.downcast_ref::<Column>() else { return Ok(Transformed::no(part)) };
        Ok(Transformed::yes(Arc::new(Column::new(column.name(), places[column.index()].index))))
    });
    Some((side, moved.ok()?.data))
}

/// A kept row's span.
struct Span {
    first: i64,
    last: i64,
    row: u32,
    /// The place of the span before it that has the same keys.
    previous: u32,
    /// The place of the nearest such span that ends later.
    later_end: u32,
}

/// The kept rows' spans, by their keys and then by where they begin.
pub(super) struct Spans {
    spans: Vec<Span>,
    /// The places of those with the same keys, by the first such row.
    by_head: Vec<Range<u32>>,
}

impl Spans {
    pub const BYTES_PER_ROW: usize = size_of::<(Span, Range<u32>, (i64, i64), u32)>();

    /// `heads` has the first row with each row's keys.
    pub fn new(ends: &[(i64, i64)], heads: &[u32]) -> Self {
        let span =
            |(row, &(first, last))| Span { first, last, row, previous: NONE, later_end: NONE };
        let head_of = |span: &Span| heads[span.row as usize];
        let mut spans: Vec<Span> =
            (0..).zip(ends).map(span).filter(|span| head_of(span) != NONE).collect();
        spans.sort_unstable_by_key(|span| (head_of(span), span.first));
        let mut by_head = vec![0..0; heads.len()];
        for at in 0..spans.len() as u32 {
            let places = &mut by_head[head_of(&spans[at as usize]) as usize];
            let previous = if places.start == places.end { NONE } else { at - 1 };
            *places = if previous == NONE { at } else { places.start }..at + 1;
            let mut later_end = previous;
            while later_end != NONE && spans[later_end as usize].last <= spans[at as usize].last {
                later_end = spans[later_end as usize].later_end;
            }
            (spans[at as usize].previous, spans[at as usize].later_end) = (previous, later_end);
        }
        Self { spans, by_head }
    }

    /// The place of one span with the keys of `head` that overlaps another. The rest lie before it.
    pub fn find(&self, head: u32, (first, last): (i64, i64)) -> u32 {
        let Some(places) = self.by_head.get(head as usize) else { return NONE };
        let spans = &self.spans[places.start as usize..places.end as usize];
        match spans.partition_point(|span| span.first <= last) as u32 {
            0 => NONE,
            begun => self.reaching(places.start + begun - 1, first),
        }
    }

    /// The row at a place, and the place of the next span that lasts until `first`.
    #[inline]
    pub fn step(&self, at: u32, first: i64) -> (u32, u32) {
        let span = &self.spans[at as usize];
        (span.row, self.reaching(span.previous, first))
    }

    #[inline]
    fn reaching(&self, mut at: u32, first: i64) -> u32 {
        while at != NONE && self.spans[at as usize].last < first {
            at = self.spans[at as usize].later_end;
        }
        at
    }
}
