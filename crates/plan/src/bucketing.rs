//! Whether a query can be a continuous aggregate.
//!
//! Each row of its answer must follow from the raw rows of one bucket and from nothing else: not from another table,
//! the time, chance or the connection. Then a bucket that was stored earlier is what any reader would compute.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Volatility};
use trefoil_dialect::{Bucket, called};
use trefoil_model::{
    Bucketing, Buckets, Error, ErrorKind, Grid, GroupKey, Result, Table, TableKind,
};
use trefoil_scalar::Zone;

use crate::logical::Planner;
use crate::table::UserTable;

/// Functions of times that give the same in every zone.
const ZONELESS: [&str; 10] =
    ["coalesce", "nullif", "least", "greatest", "=", "<>", "<", "<=", ">", ">="];

/// How a plan that has just been bound groups its rows, or why it cannot be a continuous aggregate.
pub fn of(plan: &LogicalPlan, planner: &Planner) -> Result<Bucketing> {
    let (mut node, mut aggregates) = (plan, Vec::new());
    let table = loop {
        match node {
            LogicalPlan::TableScan(scan) if let Some(table) = UserTable::of(scan) => {
                break &*table.entry.table;
            }
            LogicalPlan::Aggregate(aggregate) => aggregates.push(aggregate),
            _ if passes_rows_on(node) => {}
            _ => {
                return Err(refusal("with a join, a subquery, a window, DISTINCT, UNION or LIMIT"));
            }
        }
        let input = node.inputs()[0];
        node.expressions().iter().try_for_each(|it| check(it, input.schema(), planner))?;
        node = input;
    };
    let ([aggregate], TableKind::Readings) = (&aggregates[..], &table.declaration.kind) else {
        return Err(needs_buckets());
    };
    let outputs =
        Vec::from_iter(plan.schema().columns().into_iter().map(|it| origin(it.into(), plan)));
    let (mut buckets, mut keys) = (None, Vec::new());
    for (key, own) in aggregate.group_expr.iter().zip(aggregate.schema.columns()) {
        if matches!(key, Expr::GroupingSet(_)) {
            return Err(refusal("with grouping sets"));
        }
        let column = outputs.iter().position(|it| it.try_as_col() == Some(&own));
        let column = column.ok_or_else(|| refusal("that does not select all that it groups by"))?;
        let key = origin(key.clone(), &aggregate.input);
        match grid_of(&key, aggregate, table, planner).filter(|_| buckets.is_none()) {
            Some(grid) => buckets = Some((grid, column)),
            None => {
                let tag = key.try_as_col().and_then(|it| table.column(&it.name));
                keys.push(GroupKey { column, tag: tag.filter(|it| table.tags.contains(it)) });
            }
        }
    }
    let (grid, column) = buckets.ok_or_else(needs_buckets)?;
    Ok(Bucketing { grid, column, keys })
}

fn passes_rows_on(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Sort(_))
}

/// What an expression over a plan's columns stands for, as far down as it is only passed on.
fn origin(expr: Expr, plan: &LogicalPlan) -> Expr {
    let expr = expr.unalias_nested().data;
    match (expr.try_as_col().and_then(|it| plan.schema().maybe_index_of_column(it)), plan) {
        (Some(at), LogicalPlan::Projection(it)) => origin(it.expr[at].clone(), &it.input),
        (Some(_), _) if passes_rows_on(plan) => origin(expr, plan.inputs()[0]),
        _ => expr,
    }
}

fn grid_of(key: &Expr, aggregate: &Aggregate, table: &Table, planner: &Planner) -> Option<Buckets> {
    let Expr::ScalarFunction(call) = key else { return None };
    let [width, time, rest @ ..] = &call.args[..] else { return None };
    let ty = time.get_type(aggregate.input.schema()).ok()?;
    let is_time = |it: &Column| table.column(&it.name) == Some(table.time);
    origin(time.clone(), &aggregate.input).try_as_col().filter(|it| is_time(it))?;
    let rest: Vec<_> = rest.iter().map(|it| value_of(it, planner)).collect::<Option<_>>()?;
    let bucket = call.func.inner().downcast_ref::<Bucket>()?;
    let width = &value_of(width, planner)?;
    Some(match bucket.even_grid(width, &rest, &ty) {
        Some((width, origin)) => Grid { width, origin }.into(),
        None => Buckets::starting_at(&bucket.calendar(width, &rest, &ty)?),
    })
}

fn value_of(expr: &Expr, planner: &Planner) -> Option<ScalarValue> {
    planner.constant(expr.clone()).ok()?.as_literal().cloned()
}

fn check(expr: &Expr, schema: &DFSchema, planner: &Planner) -> Result<()> {
    let has = |test: &dyn Fn(&Expr) -> bool| expr.exists(|it| Ok(test(it))).unwrap_or(true);
    use Expr::{Exists, InSubquery, ScalarFunction, ScalarSubquery, SetComparison};
    if has(&|it| matches!(it, Exists(_) | InSubquery(_) | ScalarSubquery(_) | SetComparison(_))) {
        Err(refusal("with a subquery"))
    } else if has(
        &|it| matches!(it, ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable),
    ) {
        Err(refusal("with a function such as now() or random()"))
    } else if has(&|it| depends_on_zone(it, schema, planner)) {
        Err(refusal("that depends on the connection's time zone")
            .with_hint("Give time_bucket a zone, and write time AT TIME ZONE '...' elsewhere."))
    } else {
        Ok(())
    }
}

fn depends_on_zone(expr: &Expr, schema: &DFSchema, planner: &Planner) -> bool {
    fn is_zoned(ty: &DataType) -> bool {
        matches!(ty, DataType::Timestamp(_, Some(_)))
            || matches!(ty, DataType::List(item) if is_zoned(item.data_type()))
    }
    let zoned = |it: &Expr| it.get_type(schema).is_ok_and(|ty| is_zoned(&ty));
    let has_no_days = |it| matches!(value_of(it, planner), Some(ScalarValue::IntervalMonthDayNano(Some(it))) if it.months == 0 && it.days == 0);
    let is_epoch =
        |it| value_of(it, planner).is_some_and(|it| it.to_string().eq_ignore_ascii_case("epoch"));
    match (expr, called(expr)) {
        // Only the scan of a stored time casts an integer so.
        (Expr::Cast(cast), _) if matches!(cast.expr.get_type(schema), Ok(DataType::Int64)) => false,
        (Expr::Cast(cast), _) => {
            zoned(expr) != zoned(&cast.expr)
                && cast.expr.as_literal().is_none_or(|it| !it.is_null())
        }
        (_, None) => false,
        (_, Some(("time_bucket" | "date_bin", [_, _, rest @ ..]))) => {
            let is_offset = |it: &Expr| matches!(it.get_type(schema), Ok(DataType::Interval(_)));
            // An abbreviation such as CST may mean something else to another connection.
            let is_zone = |it| {
                let zone = value_of(it, planner).and_then(|it| Zone::named(&it.to_string()).ok());
                zone.is_some_and(|it| !matches!(it, Zone::Abbreviation(_, offset) if offset != 0))
            };
            zoned(expr) && !rest.iter().all(|it| zoned(it) || is_offset(it) || is_zone(it))
        }
        (_, Some(("timezone", [_]))) => true,
        (_, Some(("timezone", [zone, _]))) => value_of(zone, planner)
            .is_some_and(|it| Zone::named(&it.to_string()).is_ok_and(Zone::depends_on_connection)),
        (_, Some((name, _))) if ZONELESS.contains(&name) => false,
        (_, Some(("-", [later, earlier]))) if zoned(later) && zoned(earlier) => false,
        (_, Some(("+" | "-", operands))) if operands.iter().any(has_no_days) => false,
        (_, Some(("extract" | "date_part", [part, _]))) if is_epoch(part) => false,
        (_, Some((_, arguments))) => zoned(expr) || arguments.iter().any(zoned),
    }
}

/// The error for a query that is no plain aggregate of one table.
pub fn refusal(what: &str) -> Error {
    ErrorKind::Unsupported
        .error(format!("a continuous aggregate {what} is not supported"))
        .with_hint("Aggregate one table, and put the rest in a plain view of the aggregate.")
}

fn needs_buckets() -> Error {
    ErrorKind::Unsupported
        .error("a continuous aggregate must group its table once, by time_bucket of the key's time")
        .with_hint("Give it a time zone only with whole days.")
}
