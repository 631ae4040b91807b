//! Turns a subquery that depends on the rows around it into a join.
//!
//! The method is that of Neumann and Kemper, "Unnesting Arbitrary Queries" (2015). The *domain* is the
//! set of distinct values that the subquery takes from outside. The subquery is computed for all of them
//! at once, with those values as further columns, its *keys*: aggregates group by them, windows partition
//! by them, and a `LIMIT` counts within them. The result is then joined to the outer rows by the keys.
//!
//! Finding the domain reads the outer rows a second time. The usual subqueries are spared that. A
//! condition at the top becomes the join's own, and `inner.x = outer.x` makes `inner.x` the key.
//!
//! A subquery that calls `random()` has no one result for a value. Outer rows that agree are then
//! numbered, and the number is one more key. Both readings find the same numbers for each value.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result, ScalarValue};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Case, Distinct, Expr, Join, Limit, LogicalPlan, Operator, SortExpr,
    SubqueryAlias, Window, WindowFrame, binary_expr, cast, lit, when,
};
use trefoil_dialect::{BYTES, can_be_raw};

use super::guard::{behind, weakened};
use super::query::union;
use super::{
    Binder, columns_of, contains, extend, filter, has_column, is_volatile, join, named, nodes_in,
    project, refusal, replace,
};

/// How much larger a guard may make the plan that a domain is read from.
const MAX_REPEATED_NODES: usize = 100;

/// The columns of the queries around it that a plan uses.
pub(super) fn outer_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    plan.apply(|node| node.apply_expressions(|expr| note_outer_columns(expr, &mut columns)))?;
    Ok(columns)
}

pub(super) fn note_outer_columns(
    expr: &Expr,
    columns: &mut Vec<Column>,
) -> Result<TreeNodeRecursion> {
    expr.apply(|expr| {
        if let Expr::OuterReferenceColumn(_, column) = expr
            && !columns.contains(column)
        {
            columns.push(column.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })
}

/// The columns of `outer` that `plan` uses.
pub(super) fn correlation(plan: &LogicalPlan, outer: &LogicalPlan) -> Result<Vec<Column>> {
    Ok(outer_columns(plan)?.into_iter().filter(|column| has_column(outer, column)).collect())
}

/// `value`, unless that is null.
pub(super) fn or_else(value: Expr, otherwise: Expr) -> Expr {
    let cases = vec![(Box::new(value.clone().is_null()), Box::new(otherwise))];
    Expr::Case(Case::new(None, cases, Some(Box::new(value))))
}

/// The values that a subquery takes from outside.
struct Domain<'a> {
    columns: Vec<Column>,
    /// Those of them whose equal values a subquery can tell apart, as it can '1 month' and '30 days'.
    spelt: Vec<Column>,
    /// The rows that have them.
    rows: &'a LogicalPlan,
    /// The condition for a row to need the subquery, if that could fail for the others.
    guard: Option<Expr>,
    /// What tells rows with the same values apart, if the subquery draws for each.
    number: Option<Expr>,
    /// See [`Binder::random_ctes`].
    random_ctes: Vec<LogicalPlan>,
}

impl<'a> Domain<'a> {
    fn of(plan: &LogicalPlan, rows: &'a LogicalPlan, binder: &Binder) -> Result<Self> {
        let columns = correlation(plan, rows)?;
        let is_spelt = |column: &&Column| {
            let field = rows.schema().qualified_field_from_column(column);
            field.is_ok_and(|(_, field)| can_be_raw(field.data_type()))
        };
        let spelt = columns.iter().filter(is_spelt).cloned().collect();
        let random_ctes = binder.random_ctes.clone();
        Ok(Self { columns, spelt, rows, guard: None, number: None, random_ctes })
    }

    /// The same for only the rows that meet a condition, unless they cannot be read twice.
    fn guarded(mut self, guard: Option<Expr>, binder: &Binder) -> Result<Self> {
        let plain = self.source(true);
        // A recursion's last round can be read only once.
        self.guard =
            guard.filter(|_| !self.columns.is_empty() && !binder.reads_last_round(self.rows));
        // The subqueries that a guard tests are run again, so a chain of them doubles the plan with each.
        if self.guard.is_some()
            && nodes_in(self.source(true))? > MAX_REPEATED_NODES + nodes_in(plain)?
        {
            let is_usable = |test: &Expr| test.column_refs().iter().all(|it| has_column(plain, it));
            self.guard = self.guard.and_then(|guard| weakened(guard, is_usable));
        }
        // So does a chain of queries that each read the one before twice, for a guard that stops no row.
        let is_too_dear = self.guard == Some(lit(true)) && nodes_in(plain)? > MAX_REPEATED_NODES;
        if is_too_dear || self.guard.is_some() && is_volatile(self.source(true))? {
            self.guard = None;
        }
        Ok(self)
    }

    /// Rows that have all its values, and perhaps more. If it `counts`, they have each at least as often.
    ///
    /// Earlier subqueries have only added columns or removed rows, and need not be run again.
    fn source(&self, counts: bool) -> &'a LogicalPlan {
        use JoinType::{Left, LeftAnti, LeftMark, LeftSemi};
        let needed = self.guard.iter().flat_map(Expr::column_refs).chain(&self.columns);
        let (needed, mut rows) = (Vec::from_iter(needed), self.rows);
        loop {
            let below = match rows {
                // Only a subquery's total is a bare aggregate, which matches no row twice.
                LogicalPlan::Join(Join { left, right, join_type: Left, .. })
                    if !counts || matches!(**right, LogicalPlan::Aggregate(_)) =>
                {
                    left
                }
                LogicalPlan::Join(Join {
                    left, join_type: LeftSemi | LeftAnti | LeftMark, ..
                }) => left,
                // Gap filling gives new values under the old names.
                LogicalPlan::Projection(it)
                    if needed.iter().all(|&column| {
                        it.expr.iter().any(|it| it.try_as_col() == Some(column))
                    }) =>
                {
                    &it.input
                }
                LogicalPlan::Window(window) => &window.input,
                _ => return rows,
            };
            if !needed.iter().all(|column| has_column(below, column)) {
                return rows;
            }
            rows = below;
        }
    }

    fn keys(&self) -> Vec<Expr> {
        self.values().into_iter().chain(self.number.clone()).collect()
    }

    /// An outer row's columns, and then the bits of those that are spelt.
    fn values(&self) -> Vec<Expr> {
        let bits = exprs(&self.spelt).into_iter().map(|column| BYTES.call(vec![column]));
        exprs(&self.columns).into_iter().chain(bits).collect()
    }

    /// Whether an expression can differ from one outer row to the next.
    fn is_in(&self, expr: &Expr) -> bool {
        let is_own = |it: &Expr| matches!(it, Expr::OuterReferenceColumn(_, column) if self.columns.contains(column));
        contains(expr, is_own) || !self.columns.is_empty() && expr.is_volatile()
    }

    /// Whether a plan's rows can differ from one outer row to the next.
    fn reaches(&self, plan: &LogicalPlan) -> Result<bool> {
        Ok(self.is_used_by(plan)? || self.draws_in(plan)?)
    }

    fn is_used_by(&self, plan: &LogicalPlan) -> Result<bool> {
        Ok(outer_columns(plan)?.iter().any(|column| self.columns.contains(column)))
    }

    /// Whether a plan calls `random()` anew for each outer row. A CTE does only if it uses that row.
    fn draws_in(&self, plan: &LogicalPlan) -> Result<bool> {
        let walk = plan.apply(|node| {
            if self.columns.is_empty()
                || self.random_ctes.contains(node) && !self.is_used_by(node)?
            {
                return Ok(TreeNodeRecursion::Jump);
            }
            node.apply_expressions(|expr| match expr.is_volatile() {
                true => Ok(TreeNodeRecursion::Stop),
                false => Ok(TreeNodeRecursion::Continue),
            })
        })?;
        Ok(walk == TreeNodeRecursion::Stop)
    }

    /// An expression with `keys` in place of the outer columns.
    fn restate(&self, expr: &Expr, keys: &[Column]) -> Result<Expr> {
        replace(expr.clone(), |expr| {
            let Expr::OuterReferenceColumn(_, column) = expr else { return None };
            let key = Expr::from(keys[self.columns.iter().position(|it| it == column)?].clone());
            Some(self.with_sign(column, &key, keys).unwrap_or(key))
        })
    }

    /// A float's key has been grouped, which makes -0 into 0. Its bits say which it was.
    fn with_sign(&self, column: &Column, key: &Expr, keys: &[Column]) -> Option<Expr> {
        let bits = keys.get(self.columns.len() + self.spelt.iter().position(|it| it == column)?)?;
        let zero =
            lit(match self.rows.schema().qualified_field_from_column(column).ok()?.1.data_type() {
                DataType::Float32 => ScalarValue::from(-0f32),
                DataType::Float64 => ScalarValue::from(-0f64),
                _ => return None,
            });
        let is_negative = Expr::from(bits.clone()).eq(BYTES.call(vec![zero.clone()]));
        let cases = vec![(Box::new(is_negative), Box::new(zero))];
        Some(Expr::Case(Case::new(None, cases, Some(Box::new(key.clone())))))
    }

    fn restate_all(&self, exprs: &[Expr], keys: &[Column]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.restate(expr, keys)).collect()
    }

    fn restate_order(&self, order: &[SortExpr], keys: &[Column]) -> Result<Vec<SortExpr>> {
        order.iter().map(|key| Ok(key.with_expr(self.restate(&key.expr, keys)?))).collect()
    }

    /// The conditions for two rows to be for the same outer values, of which null is one.
    fn pair(&self, left: Vec<Expr>, right: &[Column]) -> Vec<Expr> {
        let schema = self.rows.schema();
        let is_never_null =
            |outer| schema.qualified_field_from_column(outer).is_ok_and(|it| !it.1.is_nullable());
        let never_null = self.columns.iter().chain(&self.spelt).map(is_never_null);
        let pair = |((is_never_null, a), b): ((bool, Expr), &Column)| {
            let op = if is_never_null { Operator::Eq } else { Operator::IsNotDistinctFrom };
            binary_expr(a, op, b.clone().into())
        };
        never_null.chain([true]).zip(left).zip(right).map(pair).collect()
    }
}

/// A plan that is computed for a whole domain, and the columns that say for which values each row is.
struct Keyed {
    plan: LogicalPlan,
    keys: Vec<Column>,
}

fn exprs(columns: &[Column]) -> Vec<Expr> {
    columns.iter().cloned().map(Expr::Column).collect()
}

impl Binder<'_> {
    /// A join whose right side may use the columns of its left.
    pub(super) fn dependent_join(
        &mut self,
        left: LogicalPlan,
        right: LogicalPlan,
        kind: JoinType,
        on: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let domain = Domain::of(&right, &left, self)?;
        if domain.columns.is_empty() {
            return join(left, right, kind, on);
        }
        if matches!(kind, JoinType::Right | JoinType::Full) {
            return Err(refusal(
                "a LATERAL reference across a RIGHT or FULL JOIN",
                "Use a LEFT JOIN.",
            ));
        }
        if kind == JoinType::Inner
            && let Some(plan) = graft(&right, &domain)?
        {
            return filter(plan, on);
        }
        let (left, right, on) = self.independent(left, right, on, None)?;
        join(left, right, kind, on)
    }

    /// The outer rows, a plan that uses none of their columns, and the conditions on which to join it
    /// in place of `plan`. It is right only for the rows that meet the guard.
    pub(super) fn independent(
        &mut self,
        outer: LogicalPlan,
        plan: LogicalPlan,
        mut on: Vec<Expr>,
        guard: Option<Expr>,
    ) -> Result<(LogicalPlan, LogicalPlan, Vec<Expr>)> {
        let domain = Domain::of(&plan, &outer, self)?;
        if let Some((plan, conditions)) = lift_conditions(&plan, &domain)? {
            let is_outer = |it: &Expr| it.column_refs().iter().all(|it| has_column(&outer, it));
            for condition in domain.restate_all(&conditions, &domain.columns)? {
                on.push(match &guard {
                    Some(guard) => behind(guard, &condition, &is_outer)?,
                    None => condition,
                });
            }
            return Ok((outer, plan, on));
        }
        let mut domain = domain.guarded(guard, self)?;
        let outer = self.outer_rows(&plan, &mut domain)?;
        let Keyed { plan, keys } = self.keyed(&plan, &domain)?;
        on.extend(domain.pair(domain.keys(), &keys));
        Ok((outer, plan, on))
    }

    /// The rows to join a subquery to, numbered if it draws for each.
    fn outer_rows(&mut self, plan: &LogicalPlan, domain: &mut Domain) -> Result<LogicalPlan> {
        if !domain.draws_in(plan)? {
            return Ok(domain.rows.clone());
        }
        let partition = domain.values().into_iter().chain(domain.guard.clone()).collect();
        let (rows, number) = self.numbered(domain.rows.clone(), partition, Vec::new())?;
        domain.number = Some(number);
        Ok(rows)
    }

    /// Adds a column to `outer`: the value of an expression over the one row of an aggregate without keys.
    pub(super) fn join_total(
        &mut self,
        outer: LogicalPlan,
        total: LogicalPlan,
        value: Expr,
        guard: Option<Expr>,
    ) -> Result<LogicalPlan> {
        let mut domain = Domain::of(&total, &outer, self)?.guarded(guard, self)?;
        let mut columns = columns_of(&outer);
        let mut value = replace(value, |expr| match expr {
            Expr::OuterReferenceColumn(_, column) if has_column(&outer, column) => {
                Some(column.clone().into())
            }
            _ => None,
        })?;
        let joined = match &total {
            LogicalPlan::Aggregate(aggregate) if !domain.columns.is_empty() => {
                let outer = self.outer_rows(&total, &mut domain)?;
                let Keyed { plan, keys } = self.keyed_groups(aggregate, &domain)?;
                let results = results_or_defaults(aggregate, &plan)?;
                value = replace(value, |expr| {
                    results
                        .iter()
                        .find(|it| expr.try_as_col() == Some(&it.0))
                        .map(|it| it.1.clone())
                })?;
                join(outer, plan, JoinType::Left, domain.pair(domain.keys(), &keys))?
            }
            _ => self.dependent_join(outer.clone(), total, JoinType::Inner, Vec::new())?,
        };
        columns.push(value);
        project(joined, columns)
    }

    /// The domain itself. It may have more values than are needed.
    fn domain(&mut self, domain: &Domain) -> Result<Keyed> {
        let source = self.copy(domain.source(domain.number.is_some()))?;
        let (mut rows, mut values) = (filter(source, domain.guard.clone())?, domain.values());
        if domain.number.is_some() {
            let number;
            (rows, number) = self.numbered(rows, values.clone(), Vec::new())?;
            values.push(number);
        }
        // The optimiser may move a condition of the subquery's here, and test it before the guard.
        if let Some(guard) = &domain.guard {
            for value in &mut values[..domain.columns.len()] {
                *value = when(guard.clone(), value.clone()).end()?;
            }
        }
        let (keys, columns) = self.new_keys(values)?;
        Ok(Keyed {
            plan: LogicalPlan::Distinct(Distinct::All(Arc::new(project(rows, columns)?))),
            keys,
        })
    }

    fn new_keys(&mut self, values: Vec<Expr>) -> Result<(Vec<Column>, Vec<Expr>)> {
        values.into_iter().map(|value| self.define("outer", value)).collect()
    }

    fn keyed(&mut self, plan: &LogicalPlan, domain: &Domain) -> Result<Keyed> {
        if !domain.reaches(plan)? {
            let Keyed { plan: values, keys } = self.domain(domain)?;
            return Ok(Keyed {
                plan: join(values, plan.clone(), JoinType::Inner, Vec::new())?,
                keys,
            });
        }
        match plan {
            LogicalPlan::Filter(node) if !domain.reaches(&node.input)? => {
                if let Some(values) = self.equated(&node.predicate, domain)? {
                    let (keys, columns) = self.new_keys(values)?;
                    let plan = extend((*node.input).clone(), columns)?;
                    return Ok(Keyed {
                        plan: filter(plan, [domain.restate(&node.predicate, &keys)?])?,
                        keys,
                    });
                }
            }
            LogicalPlan::Aggregate(aggregate) => return self.keyed_aggregate(aggregate, domain),
            LogicalPlan::Join(join) => return self.keyed_join(join, domain),
            LogicalPlan::Limit(limit) => return self.keyed_limit(limit, domain),
            LogicalPlan::Union(node) => {
                let (keys, _) = self.new_keys(domain.keys())?;
                let mut branches = Vec::new();
                for input in &node.inputs {
                    let branch = self.keyed(input, domain)?;
                    let own_keys =
                        branch.keys.into_iter().zip(&keys).map(|(own, to)| named(own.into(), to));
                    branches.push(project(
                        branch.plan,
                        columns_of(input).into_iter().chain(own_keys).collect(),
                    )?);
                }
                return Ok(Keyed { plan: union(branches)?, keys });
            }
            _ => {}
        }

        let unsupported = || {
            refusal(
                "a recursive CTE that uses the columns of a query around it",
                "Move it to the outermost WITH.",
            )
        };
        let [input] = plan.inputs()[..] else {
            if domain.is_used_by(plan)? {
                return Err(unsupported());
            }
            let what = "random() in VALUES or a recursive CTE, within a correlated subquery,";
            return Err(refusal(what, "Call it in a select list."));
        };
        let Keyed { plan: input, mut keys } = self.keyed(input, domain)?;
        let with_keys = |list: &[Expr]| {
            Result::<_>::Ok([domain.restate_all(list, &keys)?, exprs(&keys)].concat())
        };
        let plan = match plan {
            LogicalPlan::Filter(node) => filter(input, [domain.restate(&node.predicate, &keys)?])?,
            LogicalPlan::Projection(node) => project(input, with_keys(&node.expr)?)?,
            LogicalPlan::Distinct(Distinct::All(_)) => {
                LogicalPlan::Distinct(Distinct::All(Arc::new(input)))
            }
            LogicalPlan::Window(node) => {
                let mut calls = domain.restate_all(&node.window_expr, &keys)?;
                for call in &mut calls {
                    if let Expr::Alias(alias) = call
                        && let Expr::WindowFunction(call) = &mut *alias.expr
                    {
                        call.params.partition_by.splice(..0, exprs(&keys));
                    }
                }
                LogicalPlan::Window(Window::try_new(calls, Arc::new(input))?)
            }
            LogicalPlan::Unnest(node) => {
                unnest_with_options(input, node.exec_columns.clone(), node.options.clone())?
            }
            LogicalPlan::SubqueryAlias(node) => {
                for key in &mut keys {
                    let ty = self.type_of(&key.clone().into())?;
                    *key = self.declare(Column::new(Some(node.alias.clone()), &key.name), ty);
                }
                LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(
                    Arc::new(input),
                    node.alias.clone(),
                )?)
            }
            _ => return Err(unsupported()),
        };
        Ok(Keyed { plan, keys })
    }

    /// For each column of the domain, an expression of the subquery's own that a condition equates with it.
    fn equated(&self, condition: &Expr, domain: &Domain) -> Result<Option<Vec<Expr>>> {
        if !domain.spelt.is_empty() || domain.guard.is_some() || domain.number.is_some() {
            return Ok(None);
        }
        let mut values = Vec::new();
        for column in &domain.columns {
            let ty = self.type_of(&column.clone().into())?;
            let equals = |outer: &Expr, inner: &Expr| {
                matches!(outer, Expr::OuterReferenceColumn(_, it) if it == column)
                    && !domain.is_in(inner)
                    && self.type_of(inner).is_ok_and(|it| it == ty)
            };
            let found = split_conjunction(condition).into_iter().find_map(|part| {
                let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = part else {
                    return None;
                };
                [(left, right), (right, left)]
                    .into_iter()
                    .find(|(a, b)| equals(a, b))
                    .map(|it| (**it.1).clone())
            });
            let Some(value) = found else { return Ok(None) };
            values.push(value);
        }
        Ok(Some(values))
    }

    /// An aggregate that is also grouped by the keys. It has no row for values that have no input.
    fn keyed_groups(&mut self, aggregate: &Aggregate, domain: &Domain) -> Result<Keyed> {
        let Keyed { plan, keys } = self.keyed(&aggregate.input, domain)?;
        let groups = [domain.restate_all(&aggregate.group_expr, &keys)?, exprs(&keys)].concat();
        let calls = domain.restate_all(&aggregate.aggr_expr, &keys)?;
        Ok(Keyed {
            plan: LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(plan), groups, calls)?),
            keys,
        })
    }

    fn keyed_aggregate(&mut self, aggregate: &Aggregate, domain: &Domain) -> Result<Keyed> {
        let groups = self.keyed_groups(aggregate, domain)?;
        if !aggregate.group_expr.is_empty() {
            return Ok(groups);
        }
        let Keyed { plan: values, keys } = self.domain(domain)?;
        let results = results_or_defaults(aggregate, &groups.plan)?;
        let columns = results.into_iter().map(|(column, result)| named(result, &column));
        let columns = columns.chain(exprs(&keys)).collect();
        let plan =
            join(values, groups.plan, JoinType::Left, domain.pair(exprs(&keys), &groups.keys))?;
        Ok(Keyed { plan: project(plan, columns)?, keys })
    }

    fn keyed_join(&mut self, node: &Join, domain: &Domain) -> Result<Keyed> {
        let kind = node.join_type;
        // A side needs keys if it uses the domain, or if its rows are kept without a match.
        let on_right =
            domain.reaches(&node.right)? || matches!(kind, JoinType::Right | JoinType::Full);
        let on_left = domain.reaches(&node.left)?
            || !on_right
            || !matches!(kind, JoinType::Inner | JoinType::Right);
        let mut side = |plan: &LogicalPlan, is_keyed| match is_keyed {
            true => self.keyed(plan, domain),
            false => Ok(Keyed { plan: plan.clone(), keys: Vec::new() }),
        };
        let (left, right) = (side(&node.left, on_left)?, side(&node.right, on_right)?);
        let keys =
            if on_left && kind != JoinType::Right { &left.keys } else { &right.keys }.clone();
        let mut conditions = domain.pair(exprs(&left.keys), &right.keys);
        conditions.extend(domain.restate_all(node.filter.as_slice(), &keys)?);
        let plan = LogicalPlan::Join(Join::try_new(
            Arc::new(left.plan),
            Arc::new(right.plan),
            node.on.clone(),
            conditions.into_iter().reduce(Expr::and),
            kind,
            node.join_constraint,
            node.null_equality,
            false,
        )?);
        if kind != JoinType::Full {
            return Ok(Keyed { plan, keys });
        }
        let either =
            exprs(&left.keys).into_iter().zip(exprs(&right.keys)).map(|(a, b)| or_else(a, b));
        let (keys, columns) = self.new_keys(either.collect())?;
        Ok(Keyed { plan: extend(plan, columns)?, keys })
    }

    /// A plan with a column that numbers the rows of each partition in an order, and that as a `bigint`.
    pub(super) fn numbered(
        &mut self,
        plan: LogicalPlan,
        partition: Vec<Expr>,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Expr)> {
        let mut call = WindowFunction::new(row_number_udwf(), Vec::new());
        call.params.partition_by = partition;
        call.params.order_by = order;
        call.params.window_frame = WindowFrame::new(Some(true));
        let (number, call) = self.define("row_number", call.into())?;
        let plan = LogicalPlan::Window(Window::try_new(vec![call], Arc::new(plan))?);
        Ok((plan, cast(number.into(), DataType::Int64)))
    }

    /// Numbers the rows for each outer value, and keeps those that are within the limit.
    fn keyed_limit(&mut self, limit: &Limit, domain: &Domain) -> Result<Keyed> {
        if let Some(plan) = self.without_limit(limit)? {
            return self.keyed(&plan, domain);
        }
        let (input, order) = match &*limit.input {
            LogicalPlan::Sort(sort) => (&*sort.input, &sort.expr[..]),
            other => (other, &[][..]),
        };
        let Keyed { plan, keys } = self.keyed(input, domain)?;
        let (plan, number) =
            self.numbered(plan, exprs(&keys), domain.restate_order(order, &keys)?)?;
        let restate =
            |it: &Option<Box<Expr>>| it.as_ref().map(|it| domain.restate(it, &keys)).transpose();
        let conditions = match (restate(&limit.skip)?, restate(&limit.fetch)?) {
            // In this form the store can find the latest rows by itself.
            (None, Some(count)) if self.value_of(&count)? == Some(1i64.into()) => {
                vec![number.eq(lit(1i64))]
            }
            (skip, count) => {
                let place = number - or_else(skip.unwrap_or(lit(0i64)), lit(0i64));
                let within = count.map(|count| place.clone().lt_eq(count).is_not_false());
                within.into_iter().chain([place.gt(lit(0i64))]).collect()
            }
        };
        Ok(Keyed { plan: filter(plan, conditions)?, keys })
    }
}

/// Each call's column in `groups`, with its result for no rows wherever an outer join has left it null.
fn results_or_defaults(aggregate: &Aggregate, groups: &LogicalPlan) -> Result<Vec<(Column, Expr)>> {
    let columns =
        groups.schema().iter().skip(groups.schema().fields().len() - aggregate.aggr_expr.len());
    let result = |((table, field), call): ((_, &arrow::datatypes::FieldRef), &Expr)| {
        let column = Column::from((table, field));
        let mut result = Expr::Column(column.clone());
        if let Expr::AggregateFunction(call) = call.clone().unalias() {
            let default = call.func.default_value(field.data_type())?;
            if !default.is_null() {
                result = or_else(result, lit(default));
            }
        }
        Ok((column, result))
    };
    columns.zip(&aggregate.aggr_expr).map(result).collect()
}

/// The plan without its conditions on the domain, and those, if it uses the domain for nothing else.
fn lift_conditions(
    plan: &LogicalPlan,
    domain: &Domain,
) -> Result<Option<(LogicalPlan, Vec<Expr>)>> {
    if !domain.reaches(plan)? {
        return Ok(Some((plan.clone(), Vec::new())));
    }
    let (LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) = plan else { return Ok(None) };
    let Some((input, mut lifted)) = lift_conditions(plan.inputs()[0], domain)? else {
        return Ok(None);
    };
    let plan = match plan {
        LogicalPlan::Filter(node) => {
            let (outer, own): (Vec<_>, Vec<_>) = split_conjunction(&node.predicate)
                .into_iter()
                .cloned()
                .partition(|it| domain.is_in(it));
            lifted.extend(outer);
            filter(input, own)?
        }
        LogicalPlan::Projection(node) if !node.expr.iter().any(|expr| domain.is_in(expr)) => {
            let is_needed = |column: &Column| {
                !has_column(plan, column)
                    && lifted.iter().any(|it| it.column_refs().contains(column))
            };
            let needed: Vec<_> = input.schema().columns().into_iter().filter(is_needed).collect();
            project(input, [node.expr.clone(), exprs(&needed)].concat())?
        }
        _ => return Ok(None),
    };
    Ok(Some((plan, lifted)))
}

/// The subquery computed directly on the outer rows, if it has no `FROM` of its own but arrays.
fn graft(plan: &LogicalPlan, domain: &Domain) -> Result<Option<LogicalPlan>> {
    let input = match plan {
        LogicalPlan::EmptyRelation(it) if it.produce_one_row => {
            return Ok(Some(domain.rows.clone()));
        }
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Unnest(_) => {
            graft(plan.inputs()[0], domain)?
        }
        _ => None,
    };
    let Some(input) = input else { return Ok(None) };
    let restated = domain.restate_all(&plan.expressions(), &domain.columns)?;
    Ok(Some(match plan {
        LogicalPlan::Unnest(node) => {
            unnest_with_options(input, node.exec_columns.clone(), node.options.clone())?
        }
        LogicalPlan::Filter(_) => filter(input, restated)?,
        _ => project(input, [columns_of(domain.rows), restated].concat())?,
    }))
}
