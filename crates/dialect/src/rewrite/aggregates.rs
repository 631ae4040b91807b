//! `GROUP BY` and `DISTINCT ON`, and the aggregates that see their rows in an order.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{
    DFSchema, Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err,
};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Case, Distinct, DistinctOn, Expr, ExprSchemable, LogicalPlan, Projection, Sort,
    SortExpr, col,
};

use super::expressions::{bare, keeping_name, unaliased};
use super::{floats, keys};
use crate::aggregate::{FIRST_VALUE, MIN, NTH};

/// The aggregates that give one answer once their `ORDER BY` leaves no tie.
pub const ORDERED: [&str; 5] =
    ["array_agg", "string_agg", "first_value", "last_value", "nth_value"];

/// `DISTINCT`, as a `GROUP BY`. The optimiser would drop it if it believed the rows to be unique
/// already, which it wrongly does after a grouped join or an `unnest`.
pub fn distinct(input: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    if input.schema().fields().is_empty() {
        return Ok(LogicalPlan::Distinct(Distinct::All(input)));
    }
    let columns = keys::columns(input.schema()).collect();
    aggregate(Aggregate::try_new(input, columns, Vec::new())?)
}

/// The canonical form of an interval or a numeric is not one that the query gave: `1.50` would be
/// shown as `1.5`. So a group with such a key shows the least of the forms that its rows have.
pub fn aggregate(aggregate: Aggregate) -> Result<LogicalPlan> {
    let has_spellings = |at: &usize| floats::has_spellings(aggregate.schema.field(*at).data_type());
    let spelt: Vec<_> = (0..aggregate.group_expr.len()).filter(has_spellings).collect();
    if spelt.is_empty() {
        return with_canonical_keys(aggregate);
    }
    let Aggregate { input, mut group_expr, mut aggr_expr, schema, .. } = aggregate;
    let mut columns: Vec<_> = keys::columns(&schema).collect();
    for at in spelt {
        let (key, shown) =
            (unaliased(std::mem::take(&mut group_expr[at])), format!("__shown_{at}"));
        aggr_expr.push(MIN.call(vec![key.clone()]).alias(&shown));
        group_expr[at] = key.alias(format!("__key_{at}"));
        let (qualifier, field) = schema.qualified_field(at);
        columns[at] = col(shown).alias_qualified(qualifier.cloned(), field.name());
    }
    let groups = with_canonical_keys(Aggregate::try_new(input, group_expr, aggr_expr)?)?;
    Ok(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(groups))?))
}

fn with_canonical_keys(mut aggregate: Aggregate) -> Result<LogicalPlan> {
    let schema = aggregate.input.schema();
    let group = |key| floats::canonical_column(key, schema);
    aggregate.group_expr = (aggregate.group_expr.into_iter())
        .map(|key| match key {
            Expr::GroupingSet(_) => key.map_children(|key| group(key).map(Transformed::yes)).data(),
            _ => group(key),
        })
        .collect::<Result<_>>()?;
    for expr in &mut aggregate.aggr_expr {
        if let Expr::AggregateFunction(call) = bare(expr)
            && let Some(call) = behind_filter(call)
        {
            *expr = keeping_name(std::mem::take(expr), |_| Ok(Expr::AggregateFunction(call)))?;
        }
        if let Expr::AggregateFunction(call) = bare(expr)
            && (call.params.distinct || ORDERED.contains(&call.func.name()))
        {
            let settled = Expr::AggregateFunction(settle(call.clone(), schema)?);
            *expr = keeping_name(std::mem::take(expr), |_| Ok(settled))?;
        }
    }
    Ok(LogicalPlan::Aggregate(aggregate))
}

/// The same call, computing its arguments only for the rows that pass its `FILTER`, if they can fail.
/// With groups, DataFusion computes them for all rows, as in `sum(1 / n) FILTER (WHERE n <> 0)`.
fn behind_filter(call: &AggregateFunction) -> Option<AggregateFunction> {
    let filter = call.params.filter.as_ref().filter(|filter| !filter.is_volatile())?;
    let can_fail = |value: &Expr| {
        let is_call = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(_)));
        value.any_column_refs() && value.exists(is_call).unwrap_or(true)
    };
    let (mut call, mut is_changed) = (call.clone(), false);
    let keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
    for mut value in call.params.args.iter_mut().chain(keys).filter(|value| can_fail(value)) {
        // An argument may have been cast, and must still match its key.
        while let Expr::Cast(cast) = value {
            value = &mut cast.expr;
        }
        let branch = (filter.clone(), Box::new(std::mem::take(value)));
        (*value, is_changed) = (Expr::Case(Case::new(None, vec![branch], None)), true);
    }
    is_changed.then_some(call)
}

fn settle(mut call: AggregateFunction, schema: &DFSchema) -> Result<AggregateFunction> {
    // The planner turns `(array_agg(x))[n]` into its own `nth_value`, whatever is registered.
    if call.func.name() == NTH.name() {
        call.func = Arc::clone(&NTH);
    }
    let params = &mut call.params;
    if params.distinct {
        // DataFusion's forgets the DISTINCT when there is a GROUP BY.
        if call.func.name() == "bit_xor" {
            return not_impl_err!("bit_xor cannot be DISTINCT; use SELECT DISTINCT in a subquery");
        }
        // These show their argument's spelling, and so tell equal values apart by themselves.
        let shows_spelling =
            ["sum", "avg", "min", "max", "any_value", "array_agg"].contains(&call.func.name());
        for arg in &mut params.args {
            if !(shows_spelling && floats::has_spellings(&arg.get_type(schema)?)) {
                *arg = floats::canonical(std::mem::take(arg), schema)?;
            }
        }
    }
    if ORDERED.contains(&call.func.name()) {
        params.order_by = keys::canonical(std::mem::take(&mut params.order_by), schema)?;
        if params.distinct {
            // `string_agg` has had its argument cast to one kind of text, and its key has not.
            let mut forms = vec![params.args[0].clone()];
            if let Expr::Cast(cast) = &params.args[0] {
                forms.push((*cast.expr).clone());
            }
            let forms = forms.into_iter().map(|form| form.sort(true, false)).collect();
            let forms = keys::canonical(forms, schema)?;
            if params.order_by.iter().any(|key| forms.iter().all(|form| form.expr != key.expr)) {
                return plan_err!(
                    "with DISTINCT, {} can be ordered only by its argument",
                    call.func.name()
                );
            }
        }
        keys::break_ties(&mut params.order_by, params.args.first().cloned(), schema)?;
    }
    Ok(call)
}

/// Takes each column from the first row of its group. All go by one order, which leaves no tie
/// between rows that differ in any of them, so they all come from the same row.
pub fn distinct_on(distinct: DistinctOn) -> Result<LogicalPlan> {
    let DistinctOn { on_expr, select_expr, sort_expr, input, schema: output } = distinct;
    let schema = input.schema();
    let group_name = |index: usize| format!("__distinct_on_{index}");
    let value_name = |index: usize| format!("__distinct_value_{index}");

    // The planner has checked that an ORDER BY starts with the expressions of the ON.
    let mut outer = sort_expr.unwrap_or_default();
    let mut order = keys::canonical(outer.split_off(on_expr.len().min(outer.len())), schema)?;
    let select_expr: Vec<Expr> = select_expr.into_iter().map(unaliased).collect();
    let on_expr = on_expr.into_iter().map(|key| match unaliased(key) {
        Expr::Literal(ScalarValue::Int64(Some(position)), _) => {
            (select_expr.get((position as usize).wrapping_sub(1)).cloned()).ok_or_else(|| {
                plan_datafusion_err!("DISTINCT ON position {position} is not in the select list")
            })
        }
        key => Ok(key),
    });
    let on_expr: Vec<Expr> = on_expr.collect::<Result<_>>()?;
    keys::break_ties(&mut order, select_expr.iter().cloned(), schema)?;
    order.retain(|key| !on_expr.contains(&key.expr));

    let groups = (on_expr.into_iter().enumerate())
        .map(|(index, key)| Ok(floats::canonical(key, schema)?.alias(group_name(index))))
        .collect::<Result<_>>()?;
    let values = (select_expr.into_iter().enumerate())
        .map(|(index, value)| {
            let (function, order) = (Arc::clone(&FIRST_VALUE), order.clone());
            let call = AggregateFunction::new_udf(function, vec![value], false, None, order, None);
            Expr::AggregateFunction(call).alias(value_name(index))
        })
        .collect();
    let mut plan = LogicalPlan::Aggregate(Aggregate::try_new(input, groups, values)?);
    if !outer.is_empty() {
        let by_group = |(index, key): (usize, &SortExpr)| key.with_expr(col(group_name(index)));
        let expr = outer.iter().enumerate().map(by_group).collect();
        plan = LogicalPlan::Sort(Sort { expr, input: Arc::new(plan), fetch: None });
    }
    let columns = output.iter().enumerate().map(|(index, (qualifier, field))| {
        col(value_name(index)).alias_qualified(qualifier.cloned(), field.name())
    });
    Ok(LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::new(plan))?))
}
