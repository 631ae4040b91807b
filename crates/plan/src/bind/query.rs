//! Whole queries: set operations, `VALUES`, and the `ORDER BY` and `LIMIT` that follow any of them.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::{
    Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result, ScalarValue,
};
use datafusion::functions_window::rank::rank_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Distinct, Expr, Join, Limit, LogicalPlan, SortExpr, Union, Values, Window, WindowFrame, cast,
    lit,
};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::RANK;
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;

use super::decorrelate::or_else;
use super::scope::{Named, Scope};
use super::{
    Binder, Label, Relation, columns_of, contains, error, filter, foreign, named, one_row, project,
    refusal,
};
use crate::table::UserTable;

impl Binder<'_> {
    /// A query within another.
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Relation> {
        let mut relation = self.outermost(query)?;
        // Its order is to reach the query around it, and with that the way in which it breaks ties.
        if query.order_by.is_some() {
            self.break_ties(&mut relation.order, &relation.columns)?;
        }
        Ok(relation)
    }

    /// Adds keys to an order, so that rows tie in it only if they are the same in these columns.
    pub(super) fn break_ties(&self, order: &mut Vec<SortExpr>, columns: &[Named]) -> Result<()> {
        for Named { expr, .. } in columns {
            let is_float = self.type_of(expr)?.is_floating();
            let key = if is_float { RANK.call(vec![expr.clone()]) } else { expr.clone() };
            if order.iter().all(|known| known.expr != key) {
                order.push(key.sort(true, false));
            }
        }
        Ok(())
    }

    pub(super) fn outermost(&mut self, query: &ast::Query) -> Result<Relation> {
        if let Some(query) = without_brackets(query) {
            return self.outermost(&query);
        }
        let ast::Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause: None,
            settings: None,
            format_clause: None,
            pipe_operators,
        } = query
        else {
            return Err(foreign("query"));
        };
        if !pipe_operators.is_empty() {
            return Err(foreign("query"));
        }
        if !locks.is_empty() {
            return Err(refusal(
                "locking rows",
                "Leave out FOR UPDATE: a query reads one snapshot.",
            ));
        }
        let order = match order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None }) => {
                keys
            }
            Some(_) => return Err(foreign("ORDER BY")),
        };
        let (offset, count) = match limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by })
                if limit_by.is_empty() =>
            {
                (offset.as_ref().map(|ast::Offset { value, rows: _ }| value), limit.as_ref())
            }
            Some(_) => return Err(foreign("LIMIT")),
        };
        let one = ast::Expr::value(ast::Value::Number("1".into(), false));
        let (count, with_ties) = match fetch {
            None => (count, false),
            Some(ast::Fetch { with_ties, percent: false, quantity }) if count.is_none() => {
                (Some(quantity.as_ref().unwrap_or(&one)), *with_ties)
            }
            Some(_) => return Err(foreign("FETCH")),
        };
        if with_ties && order.is_empty() {
            return Err(error(ErrorKind::Syntax, "WITH TIES needs an ORDER BY"));
        }
        self.with(with.as_ref(), |this| {
            let relation = this.body(body, order)?;
            let (offset, count) = (this.row_count(offset)?, this.row_count(count)?);
            match (offset, count) {
                (None, None) => Ok(relation),
                (offset, Some(count)) if with_ties => this.with_ties(relation, offset, count),
                (offset, count) => match earliest_first(&relation)? {
                    Some(rows) => Ok(Relation { order: Vec::new(), ..limit(rows, offset, count) }),
                    None => Ok(limit(relation, offset, count)),
                },
            }
        })
    }

    pub(super) fn body(
        &mut self,
        body: &ast::SetExpr,
        order: &[ast::OrderByExpr],
    ) -> Result<Relation> {
        use ast::SetExpr as S;
        let relation = match body {
            S::Select(select) => return self.select(select, order),
            S::Query(query) if order.is_empty() => return self.outermost(query),
            S::Query(query) if is_bare(query) => return self.body(&query.body, order),
            S::Query(query) => self.query(query)?,
            S::SetOperation {
                op: ast::SetOperator::Union,
                set_quantifier: ast::SetQuantifier::All,
                ..
            } => {
                let mut branches = Vec::new();
                self.branches(body, &mut branches)?;
                self.union_all(branches)?
            }
            S::SetOperation { left, op, set_quantifier, right } => {
                let sides = [self.body(left, &[])?, self.body(right, &[])?];
                self.set_operation(*op, keeps_copies(*set_quantifier)?, sides)?
            }
            S::Values(ast::Values { explicit_row: false, value_keyword: false, rows }) => {
                self.within(Scope::default(), |this| this.values(rows))?
            }
            S::Values(_) => return Err(foreign("VALUES")),
            S::Table(_) => return Err(foreign("TABLE")),
            S::Insert(_) | S::Update(_) | S::Delete(_) | S::Merge(_) => {
                return Err(refusal(
                    "a write inside a query",
                    "Send it as a statement of its own.",
                ));
            }
        };
        if order.is_empty() {
            return Ok(relation);
        }
        self.within(Scope::of(None, relation.columns.clone()), |this| {
            this.level().outputs.clone_from(&relation.columns);
            let order = this.output_keys(order)?;
            this.output(relation.plan, relation.columns, order)
        })
    }

    /// The number in a `LIMIT` or an `OFFSET`.
    fn row_count(&mut self, syntax: Option<&ast::Expr>) -> Result<Option<Expr>> {
        let Some(syntax) = syntax else { return Ok(None) };
        let count = self.within(Scope::default(), |this| this.expression(syntax))?;
        if count.is_volatile() || count.any_column_refs() {
            return Err(refusal(
                "this expression in LIMIT or OFFSET",
                "Use a constant or a column.",
            ));
        }
        self.convert(count, &DataType::Int64).map(Some)
    }

    /// `FETCH ... WITH TIES`: the rows whose rank is within the count.
    fn with_ties(
        &mut self,
        mut relation: Relation,
        offset: Option<Expr>,
        count: Expr,
    ) -> Result<Relation> {
        let mut rank = WindowFunction::new(rank_udwf(), Vec::new());
        rank.params.order_by.clone_from(&relation.order);
        rank.params.window_frame = WindowFrame::new(Some(true));
        let (column, rank) = self.define("rank", rank.into())?;
        let ranked = LogicalPlan::Window(Window::try_new(vec![rank], Arc::new(relation.plan))?);
        // The sum of the offset and the count could overflow.
        let rank = cast(column.into(), DataType::Int64);
        let skipped = offset.iter().map(|offset| or_else(offset.clone(), lit(0i64)));
        let is_within = skipped.fold(rank, |rank, skipped| rank - skipped).lt_eq(count.clone());
        relation.plan = filter(ranked, [is_within, count.gt(lit(0i64))])?;
        Ok(if offset.is_some() { limit(relation, offset, None) } else { relation })
    }

    pub(super) fn set_operation(
        &mut self,
        op: ast::SetOperator,
        keeps_copies: bool,
        sides: [Relation; 2],
    ) -> Result<Relation> {
        let [left, right] = sides;
        if left.columns.len() != right.columns.len() {
            let message = format!("each {op} query must have the same number of columns");
            return Err(error(ErrorKind::Syntax, message));
        }
        let rows = [values_of(&left), values_of(&right)];
        let (types, labels) = self.common_columns(&rows)?;
        let left = self.conform(left, &types, &labels)?;
        self.inherit_paddings(&left.columns, &rows);
        let mut right = self.conform(right, &types, &labels)?;
        let values = values_of(&right);
        self.unpad(&left.columns, &mut right.columns)?;
        if right.columns.iter().zip(&values).any(|(column, value)| column.expr != *value) {
            right = self.conform(right, &types, &labels)?;
        }
        let distinct = |plan| {
            if keeps_copies { plan } else { LogicalPlan::Distinct(Distinct::All(Arc::new(plan))) }
        };
        if types.is_empty() && !(keeps_copies && op == ast::SetOperator::Union) {
            return Err(refusal(&format!("{op} of rows without columns"), "Select a constant."));
        }
        let kind = match op {
            ast::SetOperator::Union => {
                let plan = distinct(union(vec![left.plan, right.plan])?);
                return Ok(Relation { plan, ..left });
            }
            ast::SetOperator::Intersect => JoinType::LeftSemi,
            ast::SetOperator::Except => JoinType::LeftAnti,
            ast::SetOperator::Minus => return Err(foreign("EXCEPT")),
        };
        // The dialect recognises such a join, and counts the copies of each row if they are kept.
        let on =
            left.columns.iter().zip(right.columns).map(|(a, b)| (a.expr.clone(), b.expr)).collect();
        let (rows, others) = (Arc::new(distinct(left.plan)), Arc::new(right.plan));
        let nulls = NullEquality::NullEqualsNull;
        let join = Join::try_new(rows, others, on, None, kind, JoinConstraint::On, nulls, false)?;
        Ok(Relation { plan: LogicalPlan::Join(join), ..left })
    }

    /// Binds the queries that a chain of `UNION ALL` has.
    fn branches(&mut self, body: &ast::SetExpr, branches: &mut Vec<Relation>) -> Result<()> {
        match body {
            ast::SetExpr::SetOperation {
                left,
                op: ast::SetOperator::Union,
                set_quantifier: ast::SetQuantifier::All,
                right,
            } => {
                self.branches(left, branches)?;
                self.branches(right, branches)?;
            }
            ast::SetExpr::Query(query) => branches.push(self.query(query)?),
            other => branches.push(self.body(other, &[])?),
        }
        Ok(())
    }

    /// PostgreSQL gives one branch after another. That is kept to if each has a certain order, as one row has.
    pub(super) fn union_all(&mut self, mut branches: Vec<Relation>) -> Result<Relation> {
        let width = branches[0].columns.len();
        if branches.iter().any(|branch| branch.columns.len() != width) {
            return Err(error(
                ErrorKind::Syntax,
                "each UNION query must have the same number of columns",
            ));
        }
        let mut order = Vec::new();
        if branches.iter().all(|branch| !branch.order.is_empty() || is_one_row(&branch.plan)) {
            let keys = branches
                .iter()
                .enumerate()
                .flat_map(|(at, it)| it.order.iter().map(move |key| (at, key.clone())));
            let keys: Vec<_> = keys.collect();
            self.grow(keys.len())?;
            for (at, branch) in branches.iter_mut().enumerate() {
                let mut hidden = vec![lit(at as i64)];
                for (owner, key) in &keys {
                    let null = lit(ScalarValue::try_new_null(&self.type_of(&key.expr)?)?);
                    hidden.push(if *owner == at { key.expr.clone() } else { null });
                }
                branch
                    .columns
                    .extend(hidden.into_iter().map(|expr| Named { name: "key".into(), expr }));
            }
            order.push(lit(0).sort(true, false));
            order.extend(keys.into_iter().map(|(_, key)| key));
        }
        let rows = Vec::from_iter(branches.iter().map(values_of));
        let (types, labels) = self.common_columns(&rows)?;
        let branches = self.through_reals(branches, &types)?;
        let branches = branches.into_iter().map(|branch| self.conform(branch, &types, &labels));
        let (plans, mut columns): (Vec<_>, Vec<_>) =
            branches.map(|it| it.map(|it| (it.plan, it.columns))).collect::<Result<_>>()?;
        let mut columns: Vec<Named> = columns.swap_remove(0);
        self.inherit_paddings(&columns, &rows);
        order
            .iter_mut()
            .zip(columns.split_off(width))
            .for_each(|(key, column)| key.expr = column.expr);
        let plan = <[_; 1]>::try_from(plans).map_or_else(union, |[only]| Ok(only))?;
        Ok(Relation { plan, columns, order })
    }

    /// PostgreSQL joins two branches at a time. So an integer that meets a `real` before any double is
    /// rounded to one on the way. No other conversion loses anything that the last would keep.
    fn through_reals(
        &mut self,
        mut branches: Vec<Relation>,
        types: &[Type],
    ) -> Result<Vec<Relation>> {
        for (at, ty) in types.iter().enumerate() {
            let real = match ty {
                Type::Float8 => Type::Float4,
                _ if *ty == Type::Float8.array() => Type::Float4.array(),
                _ => continue,
            };
            let own = |branch: &Relation| self.common_sql_type(&[&values_of(branch)[at]]);
            let own = branches.iter().map(own).collect::<Result<Vec<_>>>()?;
            let before = own.iter().take_while(|it| *it != ty).count();
            if before < 2 || !own[..before].contains(&real) {
                continue;
            }
            for branch in &mut branches[..before] {
                let value =
                    self.convert(values_of(branch).swap_remove(at), &self.typer.arrow(real))?;
                branch.columns[at].expr = value;
            }
        }
        Ok(branches)
    }

    /// The type and the label that rows have in common, for each of their columns.
    fn common_columns(&self, rows: &[Vec<Expr>]) -> Result<(Vec<Type>, Vec<Option<Label>>)> {
        let common = |at| {
            let values = Vec::from_iter(rows.iter().map(|row| &row[at]));
            Ok((self.common_sql_type(&values)?, self.common_label(&values)?))
        };
        (0..rows[0].len()).map(common).collect()
    }

    pub(super) fn inherit_paddings(&self, columns: &[Named], rows: &[Vec<Expr>]) {
        for (at, column) in columns.iter().enumerate() {
            self.inherit_padding(&column.expr, rows.iter().map(|row| &row[at]));
        }
    }

    /// A relation with only the columns that it shows, as new columns of these types, and any labels.
    pub(super) fn conform(
        &mut self,
        relation: Relation,
        types: &[Type],
        labels: &[Option<Label>],
    ) -> Result<Relation> {
        let (mut columns, mut exprs) = (Vec::new(), Vec::new());
        for ((value, Named { name, .. }), ty) in
            values_of(&relation).into_iter().zip(relation.columns).zip(types)
        {
            let arrow = self.typer.arrow(*ty);
            let column = self.new_column(&name, arrow.clone());
            self.note_type(&column.clone().into(), *ty);
            let label = labels.get(columns.len()).copied().flatten();
            let value = self.for_column(&column, self.convert(value, &arrow)?, label)?;
            exprs.push(named(value, &column));
            columns.push(Named { name, expr: column.into() });
        }
        Ok(Relation { plan: project(relation.plan, exprs)?, columns, order: Vec::new() })
    }

    fn values(&mut self, syntax: &[ast::Parens<Vec<ast::Expr>>]) -> Result<Relation> {
        let rows = syntax.iter().map(|row| self.expressions(row.iter().collect()));
        let mut rows: Vec<Vec<Expr>> = rows.collect::<Result<_>>()?;
        let width = rows.first().map_or(0, Vec::len);
        if width == 0 || rows.iter().any(|row| row.len() != width) {
            return Err(error(ErrorKind::Syntax, "VALUES lists must all be the same length"));
        }
        let (mut shown, mut columns) = (Vec::new(), Vec::new());
        for at in 0..width {
            let values = Vec::from_iter(rows.iter().map(|row| &row[at]));
            let (common, label) = (self.common_sql_type(&values)?, self.common_label(&values)?);
            let ty = self.typer.arrow(common);
            let name = format!("column{}", at + 1);
            columns.push((self.new_column(&name, ty.clone()), ty.clone()));
            self.inherit_padding(&columns[at].0.clone().into(), values);
            for (row, written) in rows.iter_mut().zip(syntax) {
                // Only its syntax still has the digits of a literal such as 2.50.
                let is_literal = matches!(row[at], Expr::Literal(..) | Expr::Placeholder(_));
                if common == Type::Numeric
                    && is_literal
                    && self.type_of(&row[at])? == DataType::Float64
                {
                    row[at] = self
                        .expression(&super::expression::call("numeric", [written[at].clone()]))?;
                }
                row[at] = self.convert(std::mem::take(&mut row[at]), &ty)?;
            }
            self.note_type(&columns[at].0.clone().into(), common);
            for row in &mut rows {
                row[at] = self.for_column(&columns[at].0, std::mem::take(&mut row[at]), label)?;
            }
            shown.push(Named { name, expr: columns[at].0.clone().into() });
        }
        let position = self.new_column("position", DataType::Int64);
        columns.push((position.clone(), DataType::Int64));
        rows.iter_mut().zip(1i64..).for_each(|(row, number)| row.push(lit(number)));

        let needs_a_plan = |expr: &Expr| {
            matches!(
                expr,
                Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)
            )
        };
        let plan = if rows.iter().flatten().any(|expr| contains(expr, needs_a_plan)) {
            let mut plans = Vec::new();
            for row in rows {
                self.grow(1)?;
                let plan = self.provide(one_row()?, &row)?;
                plans.push(project(
                    plan,
                    row.into_iter().zip(&columns).map(|(it, (to, _))| named(it, to)).collect(),
                )?);
            }
            union(plans)?
        } else {
            // DataFusion may rebuild this node, and then calls its columns `column1` and so on.
            let fields = columns
                .iter()
                .zip(1..)
                .map(|((_, ty), at)| Field::new(format!("column{at}"), ty.clone(), true));
            let schema = DFSchema::from_unqualified_fields(fields.collect(), Default::default())?;
            let plan = LogicalPlan::Values(Values { schema: Arc::new(schema), values: rows });
            let renamed =
                columns_of(&plan).into_iter().zip(&columns).map(|(it, (to, _))| named(it, to));
            project(plan, renamed.collect())?
        };
        Ok(Relation { plan, columns: shown, order: vec![Expr::from(position).sort(true, false)] })
    }
}

/// Whether a plan plainly has at most one row.
pub(super) fn is_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Values(values) => values.values.len() == 1,
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => is_one_row(plan.inputs()[0]),
        _ => false,
    }
}

/// The one query that `(SELECT ... LIMIT 2) ORDER BY x` is to PostgreSQL, which therefore sorts first.
/// It rejects a clause that is both inside the brackets and after them, and we take those for two queries.
fn without_brackets(outer: &ast::Query) -> Option<ast::Query> {
    fn either<T: Clone>(one: Option<&T>, other: Option<&T>) -> Option<Option<T>> {
        (one.is_none() || other.is_none()).then(|| one.or(other).cloned())
    }
    fn limits(query: &ast::Query) -> Option<(Option<&ast::Expr>, Option<&ast::Offset>)> {
        match &query.limit_clause {
            None => Some((None, None)),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) => {
                limit_by.is_empty().then_some((limit.as_ref(), offset.as_ref()))
            }
            Some(_) => None,
        }
    }
    let ast::SetExpr::Query(inner) = &*outer.body else { return None };
    let ast::Query {
        locks,
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators,
        ..
    } = outer
    else {
        return None;
    };
    (!has_no_tail(outer) && locks.is_empty() && pipe_operators.is_empty()).then_some(())?;
    let (own, inners) = (limits(outer)?, limits(inner)?);
    let (limit, offset) = (either(own.0, inners.0)?, either(own.1, inners.1)?);
    let fetch = either(outer.fetch.as_ref(), inner.fetch.as_ref())?;
    (limit.is_none() || fetch.is_none()).then_some(())?;
    Some(ast::Query {
        with: either(outer.with.as_ref(), inner.with.as_ref())?,
        order_by: either(outer.order_by.as_ref(), inner.order_by.as_ref())?,
        limit_clause: (limit.is_some() || offset.is_some())
            .then(|| ast::LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() }),
        fetch,
        ..(**inner).clone()
    })
}

/// Whether a query is its body and no more.
pub(super) fn is_bare(query: &ast::Query) -> bool {
    query.with.is_none() && has_no_tail(query)
}

/// Whether nothing follows a query's body.
pub(super) fn has_no_tail(query: &ast::Query) -> bool {
    let ast::Query {
        with: _,
        body: _,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    (order_by, limit_clause, fetch) == (&None, &None, &None)
        && (for_clause, settings, format_clause) == (&None, &None, &None)
        && locks.is_empty()
        && pipe_operators.is_empty()
}

pub(super) fn keeps_copies(quantifier: ast::SetQuantifier) -> Result<bool> {
    match quantifier {
        ast::SetQuantifier::All => Ok(true),
        ast::SetQuantifier::Distinct | ast::SetQuantifier::None => Ok(false),
        _ => Err(foreign("set operation")),
    }
}

/// The rows of all the plans, under the first one's names.
pub(super) fn union(mut plans: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    if plans.len() == 1 {
        return Ok(plans.remove(0));
    }
    Union::try_new_with_loose_types(plans.into_iter().map(Arc::new).collect())
        .map(LogicalPlan::Union)
}

/// A relation in the order of its table's time, if it has no order and selects from just one table.
///
/// A `LIMIT` may take any rows of such a one. The earliest can be found without reading the rest.
fn earliest_first(relation: &Relation) -> Result<Option<Relation>> {
    let LogicalPlan::Projection(projection) = &relation.plan else { return Ok(None) };
    let mut below = std::iter::successors(Some(&*projection.input), |it| it.inputs().pop());
    let Some(LogicalPlan::TableScan(scan)) = below.find(|it| !matches!(it, LogicalPlan::Filter(_)))
    else {
        return Ok(None);
    };
    let needs_order =
        relation.order.is_empty() && projection.expr.iter().any(Expr::any_column_refs);
    let Some(table) = UserTable::of(scan).filter(|_| needs_order) else { return Ok(None) };
    let time =
        Expr::from(Column::from(scan.projected_schema.qualified_field(table.entry.table.time)));
    let mut columns = projection.expr.clone();
    columns.extend((!columns.contains(&time)).then(|| time.clone()));
    let plan = project((*projection.input).clone(), columns)?;
    Ok(Some(Relation {
        plan,
        columns: relation.columns.clone(),
        order: vec![time.sort(true, false)],
    }))
}

fn limit(mut relation: Relation, offset: Option<Expr>, count: Option<Expr>) -> Relation {
    let (columns, order) = (std::mem::take(&mut relation.columns), relation.order.clone());
    let input = Arc::new(relation.sorted());
    let limit = Limit { skip: offset.map(Box::new), fetch: count.map(Box::new), input };
    Relation { plan: LogicalPlan::Limit(limit), columns, order }
}

/// A relation's columns. One that is a quoted literal, a null or a parameter is given as that, since
/// its type is still open.
pub(super) fn values_of(relation: &Relation) -> Vec<Expr> {
    let literal = |column: &Column| {
        let LogicalPlan::Projection(projection) = &relation.plan else { return None };
        let expr =
            projection.expr[projection.schema.maybe_index_of_column(column)?].clone().unalias();
        matches!(
            expr,
            Expr::Literal(ScalarValue::Utf8(_) | ScalarValue::Null, _) | Expr::Placeholder(_)
        )
        .then_some(expr)
    };
    let value =
        |it: &Named| it.expr.try_as_col().and_then(literal).unwrap_or_else(|| it.expr.clone());
    relation.columns.iter().map(value).collect()
}
