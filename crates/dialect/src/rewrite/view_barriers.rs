//! Keeps a condition that can fail from the rows that a view hides, since its failure would tell of them.
//!
//! A *barrier* is a filter whose condition is a variable, which no query can name and no rule folds. Only conditions
//! that cannot fail are moved below one. Barriers are taken out once a plan has been optimised for the last time.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ExprSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, ScalarFunctionArgs, lit};

use super::rule::{Inner, Rewritten};
use crate::fill::has_placeholder;
use crate::{CANONICAL, ELEMENT, POSITION, RANK, ROUND_TIME, SPAN, called};

/// The barrier around a whole view, which stops the reader's own calls.
const OUTER: &str = "view";
/// One above each of its filters and joins, which stops the calls that compute its columns.
const INNER: &str = "rows of a view";

/// A view's plan, with barriers if it may leave out rows.
pub fn with_barriers(view: LogicalPlan) -> Result<LogicalPlan> {
    let behind = |plan, name: &str| {
        let field = Field::new(name, DataType::Boolean, false);
        filtered(plan, vec![Expr::ScalarVariable(field.into(), vec![name.into()])])
    };
    let view = view.transform_up(|node| match node {
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) => behind(node, INNER).map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    })?;
    if view.transformed { behind(view.data, OUTER) } else { Ok(view.data) }
}

/// An optimised plan as it can be run.
pub fn without_barriers(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Filter(Filter { predicate: Expr::ScalarVariable(..), input, .. }) => {
            Ok(Transformed::yes(Arc::unwrap_or_clone(input)))
        }
        _ => Ok(Transformed::no(node)),
    })
    .data()
}

/// The calls that have passed barriers on condition that a template works them out. It must not run if one fails.
pub fn calls_to_fill(plan: &LogicalPlan) -> Result<Vec<Expr>> {
    let (mut calls, mut has_barrier) = (Vec::new(), false);
    let mut note = |part: &Expr| {
        has_barrier |= matches!(part, Expr::ScalarVariable(..));
        if !matches!(part, Expr::ScalarFunction(_)) || !is_filled_in(part) {
            calls.extend(trial_of(part).map(Expr::ScalarFunction).filter(is_filled_in));
            return Ok(TreeNodeRecursion::Continue);
        }
        calls.push(part.clone());
        Ok(TreeNodeRecursion::Jump)
    };
    plan.apply(|node| node.apply_expressions(|it| it.apply(&mut note)))?;
    Ok(if has_barrier { calls } else { Vec::new() })
}

/// The rule that moves filters down, which takes adjacent ones in one step.
pub(super) fn around_barriers(plan: LogicalPlan, push_down: Inner) -> Rewritten {
    let (mut conditions, mut below) = (Vec::new(), &plan);
    while let LogicalPlan::Filter(Filter { predicate, input, .. }) = below {
        let Expr::ScalarVariable(barrier, _) = predicate else {
            conditions.splice(..0, split_conjunction(predicate));
            below = input;
            continue;
        };
        // A condition on a view's own buckets must still choose the partitions.
        let is_time = |column: &Column| {
            matches!(input.schema().data_type(column), Ok(DataType::Timestamp(..)))
        };
        let may_pass = |it: &&_| {
            !can_fail(it)
                || barrier.name() == INNER && Expr::column_refs(it).iter().all(|it| is_time(it))
        };
        let (passing, held): (Vec<&Expr>, _) = conditions.into_iter().partition(may_pass);
        if passing.is_empty() {
            return Ok(Transformed::no(plan));
        }
        let layers = [passing, vec![predicate], held].map(|it| it.into_iter().cloned().collect());
        return layers.into_iter().try_fold((**input).clone(), filtered).map(Transformed::yes);
    }
    push_down(plan)
}

fn filtered(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(all) => Filter::try_new(all, Arc::new(plan)).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

/// Arithmetic and casts that can fail are calls too.
fn can_fail(condition: &Expr) -> bool {
    let is_unsafe = |expr: &Expr| match expr {
        Expr::ScalarFunction(call) => {
            !([&CANONICAL, &RANK, &POSITION, &ELEMENT, &ROUND_TIME, &SPAN]
                .iter()
                .any(|it| it.name() == call.name())
                || compares_with_array(expr)
                || is_filled_in(expr)
                || trial_of(expr)
                    .is_some_and(|it| succeeds(&it) || is_filled_in(&Expr::ScalarFunction(it))))
        }
        Expr::Like(like) => like.pattern.any_column_refs(),
        _ => false,
    };
    condition.exists(|it| Ok(is_unsafe(it))).unwrap_or(true)
}

fn compares_with_array(call: &Expr) -> bool {
    let Some(("any" | "all", [_, _, operator])) = called(call) else { return false };
    matches!(operator.as_literal().and_then(|it| it.try_as_str()?), Some("=" | "<>"))
}

/// The same match against an empty text, if a call is one that fails for every text or for none.
fn trial_of(expr: &Expr) -> Option<ScalarFunction> {
    const MATCHES: &str = "~ ~* !~ !~* ~~* !~~* ^@ starts_with regexp_like";
    let (Expr::ScalarFunction(call), (name, [_, rest @ ..])) = (expr, called(expr)?) else {
        return None;
    };
    MATCHES.split(' ').any(|it| it == name).then(|| {
        let empty = lit(ScalarValue::new_utf8view(""));
        ScalarFunction::new_udf(call.func.clone(), [&[empty], rest].concat())
    })
}

/// Whether a test has only constants for its arguments, and does not fail for them.
fn succeeds(test: &ScalarFunction) -> bool {
    let args = test.args.iter().map(|it| Some(it.as_literal()?.clone().into()));
    args.collect::<Option<_>>().is_some_and(|args| {
        let call = ScalarFunctionArgs {
            args,
            arg_fields: Vec::new(),
            number_rows: 1,
            return_field: Field::new("", DataType::Boolean, true).into(),
            config_options: Arc::default(),
        };
        test.func.invoke_with_args(call).is_ok()
    })
}

/// Whether a template works a call out before it reads a row. Any other constant call has failed to be folded,
/// and fails the query only if some row reaches it.
fn is_filled_in(call: &Expr) -> bool {
    !call.any_column_refs() && !call.is_volatile() && has_placeholder(call)
}
