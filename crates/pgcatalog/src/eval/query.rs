//! What surrounds a `SELECT`: `WITH`, `UNION` and its kin, `VALUES`, `ORDER BY` and `LIMIT`.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::rc::Rc;

use sqlparser::ast::{
    self, Expr, LimitClause, OrderByExpr, OrderByKind, Query, SetExpr, SetOperator, SetQuantifier,
    Values,
};
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::Type;

use super::convert::common;
use super::from::renamed;
use super::{Binder, Column, Cursor, Env, Key, Plan, Row, Rows, Scalar};
use crate::reach::folded;
use crate::{Value, unsupported};

pub(super) struct Cte {
    name: String,
    plan: Plan,
    /// The cursors that its rows depend on.
    reads: BTreeSet<Cursor>,
}

/// One key of a sort.
#[derive(Clone, Copy)]
pub(super) struct Direction {
    column: usize,
    is_descending: bool,
    nulls_first: bool,
}

impl Direction {
    pub fn ascending(column: usize) -> Self {
        Self { column, is_descending: false, nulls_first: false }
    }

    pub fn of(key: &OrderByExpr, column: usize) -> Self {
        let is_descending = key.options.asc == Some(false);
        Self {
            column,
            is_descending,
            nulls_first: key.options.nulls_first.unwrap_or(is_descending),
        }
    }
}

pub(super) fn compare(left: &[Value], right: &[Value], order: &[Direction]) -> Ordering {
    let mut orders = order.iter().map(|&Direction { column, is_descending, nulls_first }| {
        let (left, right) = (&left[column], &right[column]);
        let is_reversed =
            if left.is_null() || right.is_null() { nulls_first } else { is_descending };
        if is_reversed { right.compare(left) } else { left.compare(right) }
    });
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// Rows that are still to be sorted. They may have keys after the plan's columns.
pub(super) struct Ordered {
    pub plan: Plan,
    pub order: Vec<Direction>,
    /// The columns in which no two rows of the answer are all equal.
    pub distinct: Option<Vec<usize>>,
}

/// The column that a key of `ORDER BY` stands for, if it is a number or the name of one.
pub(super) fn output_column(key: &Expr, columns: &[Column]) -> Result<Option<usize>> {
    match key {
        Expr::Identifier(name) => Ok(columns.iter().position(|column| column.name == folded(name))),
        Expr::Value(number) if matches!(number.value, ast::Value::Number(..)) => {
            let at = number.to_string().parse().ok().filter(|at| (1..=columns.len()).contains(at));
            let message = || format!("position {number} is not in select list");
            at.map(|at: usize| Some(at - 1)).ok_or_else(|| ErrorKind::InvalidQuery.error(message()))
        }
        _ => Ok(None),
    }
}

impl Binder {
    /// A query within another. It is run once, unless it reads an outer row.
    pub(super) fn subquery(&mut self, query: &Query) -> Result<Plan> {
        let (plan, reads) = self.tracked(|binder| binder.query(query))?;
        let plan = self.settled(plan)?;
        Ok(if reads.is_empty() { plan.cached() } else { plan })
    }

    pub(super) fn query(&mut self, query: &Query) -> Result<Plan> {
        if !query.pipe_operators.is_empty() || query.for_clause.is_some() {
            return Err(unsupported("a clause that PostgreSQL does not have"));
        }
        // For the expressions that belong to no `SELECT`, such as that of `LIMIT`.
        self.open_scope();
        let outer_ctes = self.ctes.len();
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            let may_recur = query.with.as_ref().is_some_and(|with| with.recursive);
            let (plan, reads) = self.tracked(|binder| binder.define(cte, may_recur))?;
            let plan = if reads.is_empty() { plan.cached() } else { plan };
            self.ctes.push(Cte { name: folded(&cte.alias.name), plan, reads });
        }
        let keys = match query.order_by.as_ref().map(|order| &order.kind) {
            None => &[][..],
            Some(OrderByKind::Expressions(keys)) => keys,
            Some(OrderByKind::All(_)) => return Err(unsupported("ORDER BY ALL")),
        };
        let Ordered { plan, order, distinct } = self.body(&query.body, keys)?;
        let (offset, limit) = self.limits(query)?;
        self.ctes.truncate(outer_ctes);
        self.scopes.pop();

        let width = plan.columns.len();
        Ok(Plan::new(plan.columns, move |env| {
            let (offset, limit) = (count(&offset, env)?.unwrap_or(0), count(&limit, env)?);
            let mut rows = Rc::unwrap_or_clone((plan.rows)(env)?);
            env.spend(rows.len())?;
            rows.sort_by(|left, right| compare(left, right, &order));
            if let Some(columns) = &distinct {
                let mut seen = BTreeSet::new();
                rows.retain(|row| {
                    seen.insert(Key(columns.iter().map(|&at| row[at].clone()).collect()))
                });
            }
            let rows = rows.into_iter().skip(offset).take(limit.unwrap_or(usize::MAX));
            Ok(rows.map(|row| if row.len() == width { row } else { row[..width].into() }).collect())
        }))
    }

    /// The rows of the innermost `WITH` item of this name.
    pub(super) fn cte(&mut self, name: &str) -> Option<Plan> {
        let cte = self.ctes.iter().rfind(|cte| cte.name == name)?;
        self.reads.extend(&cte.reads);
        Some(cte.plan.clone())
    }

    fn define(&mut self, cte: &ast::Cte, may_recur: bool) -> Result<Plan> {
        let Query { with, body, order_by, limit_clause, fetch, .. } = &*cte.query;
        let is_bare =
            with.is_none() && order_by.is_none() && limit_clause.is_none() && fetch.is_none();
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = &**body
        else {
            return renamed(self.subquery(&cte.query)?, Some(&cte.alias));
        };
        if !may_recur || !is_bare {
            return renamed(self.subquery(&cte.query)?, Some(&cte.alias));
        }
        let first = self.operand(left)?;
        let first = renamed(self.settled(first)?, Some(&cte.alias))?;

        // The second operand reads the last round's rows. It is made to depend on a cursor, so that
        // nothing which reads them is cached.
        let (last_round, cursor) = (Rc::new(RefCell::new(Rows::default())), self.new_cursor());
        let shared = last_round.clone();
        let plan = Plan {
            columns: first.columns.clone(),
            rows: Rc::new(move |_| Ok(shared.borrow().clone())),
        };
        self.ctes.push(Cte { name: folded(&cte.alias.name), plan, reads: [cursor].into() });
        let (next, reads) = self.tracked(|binder| binder.operand(right))?;
        self.ctes.pop();
        if !reads.contains(&cursor) {
            return self.combine(first, &SetOperator::Union, set_quantifier, next);
        }
        check_widths(first.columns.len(), next.columns.len())?;
        let next = self.conform(next, &first.columns.iter().map(|it| it.ty).collect::<Vec<_>>())?;
        let keeps_repeats = *set_quantifier == SetQuantifier::All;
        Ok(Plan::new(first.columns, move |env| {
            let (mut all, mut seen, mut round) = (Vec::new(), BTreeSet::new(), (first.rows)(env)?);
            loop {
                Rc::make_mut(&mut round)
                    .retain(|row| keeps_repeats || seen.insert(Key(row.to_vec())));
                if round.is_empty() {
                    return Ok(all);
                }
                env.spend(round.len() * super::STEPS_PER_VALUE)?;
                all.extend_from_slice(&round);
                last_round.replace(round);
                round = (next.rows)(env)?;
            }
        }))
    }

    fn body(&mut self, body: &SetExpr, keys: &[OrderByExpr]) -> Result<Ordered> {
        let plan = match body {
            SetExpr::Select(select) => return self.select(select, keys),
            SetExpr::Query(query) => self.query(query)?,
            SetExpr::Values(values) => self.values(values)?,
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let (left, right) = (self.operand(left)?, self.operand(right)?);
                self.combine(left, op, set_quantifier, right)?
            }
            _ => return Err(unsupported(body)),
        };
        let direction = |key: &OrderByExpr| match output_column(&key.expr, &plan.columns)? {
            Some(column) => Ok(Direction::of(key, column)),
            None => Err(unsupported(format_args!("ORDER BY {key} after a UNION or VALUES"))),
        };
        Ok(Ordered {
            order: keys.iter().map(direction).collect::<Result<_>>()?,
            plan,
            distinct: None,
        })
    }

    fn operand(&mut self, body: &SetExpr) -> Result<Plan> {
        self.query(&Query {
            with: None,
            body: Box::new(body.clone()),
            order_by: None,
            limit_clause: None,
            fetch: None,
            locks: Vec::new(),
            for_clause: None,
            settings: None,
            format_clause: None,
            pipe_operators: Vec::new(),
        })
    }

    fn combine(
        &mut self,
        left: Plan,
        op: &SetOperator,
        quantifier: &SetQuantifier,
        right: Plan,
    ) -> Result<Plan> {
        let (op, keeps_repeats) = match (op, quantifier) {
            (SetOperator::Union, SetQuantifier::All) => (*op, true),
            (_, SetQuantifier::None | SetQuantifier::Distinct) => (*op, false),
            _ => return Err(unsupported(format_args!("{op} {quantifier}"))),
        };
        check_widths(left.columns.len(), right.columns.len())?;
        let pairs = left.columns.iter().zip(&right.columns);
        let types = pairs.map(|(left, right)| common("UNION", [left.ty, right.ty].into_iter()));
        let types: Vec<_> = types.collect::<Result<_>>()?;
        let (left, right) = (self.conform(left, &types)?, self.conform(right, &types)?);
        Ok(Plan::new(left.columns, move |env| {
            let (mut rows, others) = (Rc::unwrap_or_clone((left.rows)(env)?), (right.rows)(env)?);
            let key = |row: &Row| Key(row.to_vec());
            if op == SetOperator::Union {
                rows.extend_from_slice(&others);
            } else {
                let others: BTreeSet<_> = others.iter().map(key).collect();
                rows.retain(|row| others.contains(&key(row)) == (op == SetOperator::Intersect));
            }
            let mut seen = BTreeSet::new();
            rows.retain(|row| keeps_repeats || seen.insert(key(row)));
            Ok(rows)
        }))
    }

    fn values(&mut self, values: &Values) -> Result<Plan> {
        let width = values.rows.first().map_or(0, |row| row.content.len());
        values.rows.iter().try_for_each(|row| check_widths(width, row.content.len()))?;
        let (mut columns, mut rows) = (Vec::new(), vec![Vec::new(); values.rows.len()]);
        for at in 0..width {
            let cells = self.exprs(values.rows.iter().map(|row| &row.content[at]))?;
            let (ty, cells) = self.unify("VALUES", cells)?;
            columns.push(Column::new(&format!("column{}", at + 1), ty));
            rows.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
        }
        Ok(Plan::new(columns, move |env| rows.iter().map(|row| Ok(env.row(row)?.into())).collect()))
    }

    fn limits(&mut self, query: &Query) -> Result<(Option<Scalar>, Option<Scalar>)> {
        if let Some(lock) = query.locks.first() {
            return Err(unsupported(lock));
        }
        let (offset, limit) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (offset.as_ref().map(|offset| &offset.value), limit.as_ref())
            }
            Some(other) => return Err(unsupported(other)),
        };
        let one = Expr::value(ast::Value::Number("1".into(), false));
        let limit = match &query.fetch {
            None => limit,
            Some(fetch) if fetch.with_ties || fetch.percent || limit.is_some() => {
                return Err(unsupported(fetch));
            }
            Some(fetch) => fetch.quantity.as_ref().or(Some(&one)),
        };
        let mut bind =
            |expr: &Expr| self.expr(expr).and_then(|scalar| self.coerce(scalar, Type::Int8));
        Ok((offset.map(&mut bind).transpose()?, limit.map(bind).transpose()?))
    }
}

fn count(scalar: &Option<Scalar>, env: &Env) -> Result<Option<usize>> {
    let negative = |_| ErrorKind::InvalidParameter.error("LIMIT and OFFSET must not be negative");
    let value = scalar.as_ref().map_or(Ok(Value::Null), |scalar| scalar.eval(env))?;
    value.non_null().map(|number| number.int().try_into().map_err(negative)).transpose()
}

fn check_widths(one: usize, other: usize) -> Result<()> {
    let message = "each part of a UNION or of VALUES must have the same number of columns";
    if one == other { Ok(()) } else { Err(ErrorKind::Syntax.error(message)) }
}
