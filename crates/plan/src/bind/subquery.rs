//! Subqueries in expressions.
//!
//! There are two primitives: a subquery's one value, and whether it has a row that meets a condition.
//! `IN`, `ANY`, `ALL` and `ARRAY` are made of those. Each becomes a column, which a join adds to the plan
//! when an expression first needs it. But a value that depends on no row is left as a subquery, which is
//! [run beforehand](crate::subqueries).

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result, ScalarValue};
use datafusion::logical_expr::{
    self, BinaryExpr, Expr, ExprSchemable, Limit, LogicalPlan, Operator, SubqueryAlias, lit, when,
};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::SINGLE;
use trefoil_model::ErrorKind;

use super::decorrelate::{correlation, note_outer_columns, or_else, outer_columns};
use super::expression::{binary, function_name, without_brackets};
use super::guard::{computes, weakened};
use super::scope::Level;
use super::search::any_expression;
use super::{
    Binder, Relation, columns_of, contains, error, filter, foreign, has_column, is_volatile, named,
    project, refusal, replace,
};

/// A subquery that has yet to be joined to the rows that it is asked about.
#[derive(Clone)]
pub(super) struct Subquery {
    /// The column that will hold the outcome.
    column: Column,
    plan: LogicalPlan,
    question: Question,
    /// Whether some values can make its plan fail.
    can_fail: bool,
    /// Whether even ordinary ones can.
    is_hazardous: bool,
    /// The condition for a row to need it: see [`super::guard`].
    guard: Option<Expr>,
}

#[derive(Clone)]
enum Question {
    /// The value of an expression, over the one row of a plan that is an aggregate without keys.
    Value(Expr),
    /// Whether a row meets a condition, if there is one. That can use the columns of both queries.
    Exists(Option<Expr>),
}

impl Subquery {
    pub fn conditions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let condition = match &mut self.question {
            Question::Exists(condition) => condition.as_mut(),
            Question::Value(_) => None,
        };
        condition.into_iter().chain(&mut self.guard)
    }

    /// The columns of the queries around it that it uses, and those of its conditions that are not its own.
    fn needs(&self) -> Result<(Vec<Column>, Vec<Column>)> {
        let (mut outer, mut own) = (outer_columns(&self.plan)?, Vec::new());
        let asked = match &self.question {
            Question::Value(value) => Some(value),
            Question::Exists(condition) => condition.as_ref(),
        };
        for expr in asked.into_iter().chain(&self.guard) {
            note_outer_columns(expr, &mut outer)?;
            let columns = expr.column_refs().into_iter();
            own.extend(columns.filter(|it| !has_column(&self.plan, it)).cloned());
        }
        own.sort();
        Ok((outer, own))
    }

    /// Whether it fails for an outer row that has several of its rows.
    fn counts_rows(&self) -> bool {
        let is_single =
            |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.func == *SINGLE);
        matches!(&self.question, Question::Value(value) if contains(value, is_single))
    }
}

/// Whether a function such as `random()` is written in an expression, or in its subqueries.
fn draws(syntax: &ast::Expr) -> bool {
    let is_volatile = |name: String| trefoil_scalar::named(&name).iter().any(|it| it.is_volatile());
    any_expression(syntax, |expr| match expr {
        ast::Expr::Function(call) => function_name(&call.name).is_ok_and(is_volatile),
        _ => false,
    })
}

impl Binder<'_> {
    /// What an expression means, if it is a subquery or a test of one.
    pub(super) fn subquery(&mut self, syntax: &ast::Expr) -> Result<Option<Expr>> {
        use ast::BinaryOperator::{Eq, NotEq};
        use ast::Expr as E;
        let query_of = |syntax| match without_brackets(syntax) {
            E::Subquery(query) => Some(&**query),
            _ => None,
        };
        let is_subquery = match syntax {
            E::Subquery(_) | E::Exists { .. } | E::InSubquery { .. } | E::Function(_) => true,
            E::AnyOp { right, .. } | E::AllOp { right, .. } => query_of(right).is_some(),
            E::InList { list, .. } => matches!(&list[..], [only] if query_of(only).is_some()),
            E::Like { any: true, pattern, .. } | E::ILike { any: true, pattern, .. }
                if query_of(pattern).is_some() =>
            {
                return Err(refusal("LIKE ANY with a subquery", "Use EXISTS."));
            }
            _ => false,
        };
        if !is_subquery {
            return Ok(None);
        }
        let known = self.level().known.iter().find(|known| known.0 == *syntax).cloned();
        if let Some((_, expr, name)) = known.clone().filter(|_| !draws(syntax)) {
            self.subquery_name = name;
            return Ok(Some(expr));
        }
        let (risks, earlier) = (self.typer.risks(), self.level().subqueries.len());
        let hazards = self.typer.hazards();
        let query_of = |syntax| query_of(syntax).ok_or_else(|| foreign("subquery"));
        let (expr, is_negated) = match syntax {
            E::Subquery(query) => (self.only_value(query)?, false),
            E::Exists { subquery, negated } => (self.exists(subquery)?, *negated),
            E::InSubquery { expr, subquery, negated } => {
                (self.any(expr, &Eq, false, subquery)?, *negated)
            }
            E::InList { expr, list, negated } => {
                (self.any(expr, &Eq, false, query_of(&list[0])?)?, *negated)
            }
            E::AnyOp { left, compare_op, right, is_some: _ } => {
                (self.any(left, compare_op, false, query_of(right)?)?, false)
            }
            E::AllOp { left, compare_op: NotEq, right } => {
                (self.any(left, &Eq, false, query_of(right)?)?, true)
            }
            E::AllOp { left, compare_op, right } => {
                (self.any(left, compare_op, true, query_of(right)?)?, true)
            }
            E::Function(ast::Function {
                name,
                uses_odbc_syntax: false,
                parameters: ast::FunctionArguments::None,
                args: ast::FunctionArguments::Subquery(query),
                filter: None,
                null_treatment: None,
                over: None,
                within_group,
            }) if name.to_string().eq_ignore_ascii_case("array") && within_group.is_empty() => {
                (self.array(query)?, false)
            }
            _ => return Err(foreign("subquery")),
        };
        let (expr, name) = (if is_negated { !expr } else { expr }, self.subquery_name.clone());
        let can_fail = self.planner.is_to_run && self.typer.risks() > risks;
        let is_hazardous = can_fail && self.typer.hazards() > hazards;
        let level = self.level();
        for subquery in &mut level.subqueries[earlier..] {
            (subquery.can_fail, subquery.is_hazardous) = (can_fail, is_hazardous);
        }
        let counts_rows = level.subqueries[earlier..].iter().any(Subquery::counts_rows);
        match known {
            Some((_, first, _)) => level.repeats.push((expr.clone(), first)),
            None => level.known.push((syntax.clone(), expr.clone(), name)),
        }
        self.typer.note_hazard(counts_rows);
        Ok(Some(expr))
    }

    /// Whether a column is that of a subquery which can fail, and is computed for every row.
    pub(super) fn needs_guard(&self, column: &Column) -> bool {
        let mut all = self.levels.last().into_iter().flat_map(|level| &level.subqueries);
        all.any(|it| {
            it.column == *column && it.guard.is_none() && (it.can_fail || it.counts_rows())
        })
    }

    /// A column that is a subquery's own for the rows that meet a guard, and anything for the others.
    pub(super) fn guarded(&mut self, column: &Column, guard: Expr) -> Result<Column> {
        let Some(subquery) = self.pending(column) else { return Ok(column.clone()) };
        let (plain, level) = (Expr::from(column.clone()), self.level());
        let is_same = |it: &&Subquery| {
            it.guard.as_ref() == Some(&guard)
                && level.repeats.contains(&(it.column.clone().into(), plain.clone()))
        };
        if let Some(same) = level.subqueries.iter().find(is_same) {
            return Ok(same.column.clone());
        }
        let (column, _) = self.define("guarded", plain.clone())?;
        self.grow(1)?;
        let level = self.level();
        level.repeats.push((column.clone().into(), plain));
        level.subqueries.push(Subquery { column: column.clone(), guard: Some(guard), ..subquery });
        Ok(column)
    }

    /// Leaves of a subquery's guard only what can be tested on the side of a join that the subquery uses.
    pub(super) fn confine_guard(
        &mut self,
        column: &Column,
        sides: [&LogicalPlan; 2],
    ) -> Result<()> {
        let Some(mut subquery) = self.pending(column) else { return Ok(()) };
        let guard = subquery.guard.take();
        let (outer, own) = subquery.needs()?;
        let is_of = |side, it: &Column| has_column(side, it) || self.needs_columns_of(it, side);
        let other = sides[usize::from(outer.iter().chain(&own).any(|it| is_of(sides[0], it)))];
        let is_usable = |test: &Expr| !test.column_refs().iter().any(|it| is_of(other, it));
        let guard = guard.and_then(|guard| weakened(guard, is_usable));
        let all = self.level().subqueries.iter_mut();
        all.filter(|it| it.column == *column).for_each(|it| it.guard.clone_from(&guard));
        Ok(())
    }

    fn one_column(&mut self, query: &ast::Query) -> Result<(Relation, Expr)> {
        let relation = self.query(query)?;
        let [column] = &relation.columns[..] else {
            return Err(refusal("a subquery of several columns as a value", "Select one column."));
        };
        let value = column.expr.clone();
        self.subquery_name.clone_from(&column.name);
        Ok((relation, value))
    }

    fn only_value(&mut self, query: &ast::Query) -> Result<Expr> {
        let (Relation { plan, .. }, value) = self.one_column(query)?;
        let result = self.value_in_only_row(plan, value.clone())?;
        self.inherit_meaning(&result, &value);
        Ok(result)
    }

    fn value_in_only_row(&mut self, plan: LogicalPlan, value: Expr) -> Result<Expr> {
        if outer_columns(&plan)?.is_empty() {
            return constant(plan, value);
        }
        if let LogicalPlan::Projection(projection) = &plan
            && matches!(&*projection.input, LogicalPlan::Aggregate(it) if it.group_expr.is_empty())
            && !(is_volatile(&projection.input)? && outer_columns(&projection.input)?.is_empty())
            && let Some(at) =
                value.try_as_col().and_then(|it| projection.schema.maybe_index_of_column(it))
        {
            return self.value((*projection.input).clone(), projection.expr[at].clone().unalias());
        }
        let calls = [
            self.plain_aggregate("any_value", value, Vec::new())?,
            self.plain_aggregate("count", lit(1i64), Vec::new())?,
        ];
        self.total(plan, calls, |[value, count]| SINGLE.call(vec![value, count]))
    }

    /// The value of an expression over aggregates of all a plan's rows.
    fn total<const N: usize>(
        &mut self,
        plan: LogicalPlan,
        calls: [Expr; N],
        value: impl FnOnce([Expr; N]) -> Expr,
    ) -> Result<Expr> {
        let calls = calls
            .into_iter()
            .map(|call| Ok((self.new_column("total", self.type_of(&call)?), call)));
        let calls: Vec<_> = calls.collect::<Result<_>>()?;
        let plan = self.aggregate(plan, &[], &calls)?;
        let value = value(std::array::from_fn(|at| calls[at].0.clone().into()));
        if outer_columns(&plan)?.is_empty() {
            constant(plan, value)
        } else {
            self.value(plan, value)
        }
    }

    fn value(&mut self, plan: LogicalPlan, value: Expr) -> Result<Expr> {
        let column = self.new_column("subquery", self.type_of(&value)?);
        self.inherit_type(&column, &value)?;
        Ok(self.ask(column, plan, Question::Value(value)))
    }

    fn ask(&mut self, column: Column, plan: LogicalPlan, question: Question) -> Expr {
        let outcome = column.clone().into();
        let subquery =
            Subquery { column, plan, question, can_fail: false, is_hazardous: false, guard: None };
        self.level().subqueries.push(subquery);
        outcome
    }

    fn array(&mut self, query: &ast::Query) -> Result<Expr> {
        let (Relation { plan, order, .. }, value) = self.one_column(query)?;
        self.check_can_be_element(&value)?;
        let empty =
            lit(ScalarValue::List(ScalarValue::new_list_nullable(&[], &self.type_of(&value)?)));
        let (is_decimal, label) = (self.is_decimal(&value), self.label_of(&value));
        let call = self.plain_aggregate("array_agg", value, order)?;
        let array = self.total(plan, [call], |[list]| or_else(list, empty))?;
        self.decimals.get_mut().extend(is_decimal.then(|| array.clone()));
        self.labels.get_mut().extend(label.map(|_| (array.clone(), super::Label::Names)));
        Ok(array)
    }

    fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let plan = self.query(query)?.plan;
        if !outer_columns(&plan)?.is_empty() {
            return Ok(self.test(plan, None));
        }
        let (column, found) = self.define("found", lit(true))?;
        let input = Arc::new(project(plan, vec![found])?);
        let first =
            LogicalPlan::Limit(Limit { skip: None, fetch: Some(Box::new(lit(1i64))), input });
        Ok(constant(first, column.into())?.is_not_null())
    }

    fn test(&mut self, plan: LogicalPlan, condition: Option<Expr>) -> Expr {
        let column = self.new_column("exists", DataType::Boolean);
        self.ask(column, plan, Question::Exists(condition))
    }

    /// Whether a comparison is true (or false, if `is_inverted`) for any of a query's rows. If it is for
    /// none, but is null for some, the outcome is null.
    fn any(
        &mut self,
        left: &ast::Expr,
        op: &ast::BinaryOperator,
        is_inverted: bool,
        query: &ast::Query,
    ) -> Result<Expr> {
        let left = self.resolved(without_brackets(left))?;
        let Relation { plan, columns, .. } = self.query(query)?;
        let right: Vec<_> = columns.iter().map(|column| self.embed(column.expr.clone())).collect();
        let comparison = match (&left, &right[..]) {
            (ast::Expr::Tuple(row), _)
                if row.len() == right.len() && *op == ast::BinaryOperator::Eq =>
            {
                let pairs = row
                    .iter()
                    .zip(right)
                    .map(|(a, b)| self.scalar(binary(a.clone(), op.clone(), b)));
                pairs
                    .collect::<Result<Vec<_>>>()?
                    .into_iter()
                    .reduce(Expr::and)
                    .unwrap_or(lit(true))
            }
            (ast::Expr::Tuple(row), _) if row.len() == right.len() => {
                self.scalar(binary(left.clone(), op.clone(), ast::Expr::Tuple(right)))?
            }
            (_, [only]) => self.scalar(binary(left.clone(), op.clone(), only.clone()))?,
            _ => {
                return Err(error(
                    ErrorKind::Syntax,
                    "the subquery has another number of columns than it is compared with",
                ));
            }
        };
        if comparison.is_volatile() {
            return Err(refusal(
                "comparing a volatile value with a subquery",
                "Work it out in a subquery in FROM.",
            ));
        }
        let again = self.copy(&plan)?;
        let is_unknown = match &columns[..] {
            // One pass over the subquery shows whether it has a null, and whether it has any row.
            [column] => {
                let call =
                    self.plain_aggregate("max", column.expr.clone().is_null(), Vec::new())?;
                let has_null = self.total(again, [call], |[has_null]| has_null)?;
                let is_null = self.scalar(left)?.is_null();
                has_null.clone().is_true().or(is_null.and(has_null.is_not_null()))
            }
            _ => self.test(again, Some(comparison.clone().is_null())),
        };
        let is_found = self.test(plan, Some(if is_inverted { !comparison } else { comparison }));
        Ok(is_found.or(is_unknown.and(lit(ScalarValue::Boolean(None)))))
    }

    pub(super) fn is_subquery(&self, column: &Column) -> bool {
        self.levels.last().is_some_and(|it| it.subqueries.iter().any(|it| it.column == *column))
    }

    /// Whether a column is that of a subquery which can fail for the values of a query further out.
    pub(super) fn reaches_further_out(&self, column: &Column) -> bool {
        let outer = self.pending(column).filter(|it| it.can_fail).and_then(|it| it.needs().ok());
        outer.is_some_and(|(outer, _)| outer.iter().any(|it| !self.is_in_scope(it)))
    }

    /// The subquery and the kind of join that filter by a condition, if it only tests for that one's rows.
    pub(super) fn as_test(&self, condition: &Expr) -> Option<(Subquery, JoinType)> {
        let (tested, kind) = match condition {
            Expr::Not(inner) => (&**inner, JoinType::LeftAnti),
            other => (other, JoinType::LeftSemi),
        };
        let subquery = self.pending(tested.try_as_col()?)?;
        let is_test = matches!(subquery.question, Question::Exists(_)) && subquery.guard.is_none();
        is_test.then_some((subquery, kind))
    }

    fn pending(&self, column: &Column) -> Option<Subquery> {
        self.levels.last()?.subqueries.iter().find(|it| it.column == *column).cloned()
    }

    /// Whether an expression uses columns of the queries around this one, and none of this one's.
    pub(super) fn is_of_outer_query(&self, expr: &Expr) -> Result<bool> {
        let (mut outer, mut own) =
            (Vec::new(), Vec::from_iter(expr.column_refs().into_iter().cloned()));
        note_outer_columns(expr, &mut outer)?;
        while let Some(column) = own.pop() {
            let Some(subquery) = self.pending(&column) else { return Ok(false) };
            let needs = subquery.needs()?;
            outer.extend(needs.0);
            own.extend(needs.1);
        }
        Ok(!outer.is_empty() && !outer.iter().any(|column| self.is_in_scope(column)))
    }

    fn is_in_scope(&self, column: &Column) -> bool {
        let Some(Level { scope, .. }) = self.levels.last() else { return false };
        let mut names = scope.columns.iter().chain(scope.tables.iter().flat_map(|it| &it.columns));
        names.any(|it| it.expr.column_refs().contains(column))
    }

    /// Whether a column that is yet to be joined needs any column of a plan.
    pub(super) fn needs_columns_of(&self, column: &Column, plan: &LogicalPlan) -> bool {
        let Some(Ok((outer, own))) = self.pending(column).map(|it| it.needs()) else {
            return false;
        };
        outer.iter().chain(&own).any(|it| has_column(plan, it) || self.needs_columns_of(it, plan))
    }

    /// The rows of a plan that meet a condition.
    pub(super) fn keep(&mut self, plan: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let mut conditions = Vec::new();
        split(condition, &mut conditions);
        let (plain, rest): (Vec<_>, Vec<_>) = conditions
            .into_iter()
            .partition(|it| it.column_refs().iter().all(|it| has_column(&plan, it)));
        let (mut plan, mut later) = (filter(plan, plain)?, Vec::new());
        for condition in rest {
            match self.as_test(&condition) {
                Some((subquery, kind)) => plan = self.attach(plan, subquery, kind)?,
                None => later.push(condition),
            }
        }
        filter(self.provide(plan, &later)?, later)
    }

    /// Joins to a plan the subqueries that some expressions need, and checks that it has all else.
    pub(super) fn provide(&mut self, mut plan: LogicalPlan, exprs: &[Expr]) -> Result<LogicalPlan> {
        for expr in exprs {
            let mut columns: Vec<_> = expr.column_refs().into_iter().collect();
            columns.sort();
            for column in columns {
                if !has_column(&plan, column) {
                    let subquery = self.pending(column).ok_or_else(|| self.misplaced(column))?;
                    plan = self.attach(plan, subquery, JoinType::LeftMark)?;
                }
            }
        }
        Ok(plan)
    }

    /// The error for a column that the rows do not have at the place where a query uses it.
    fn misplaced(&self, column: &Column) -> datafusion::common::DataFusionError {
        let mut names = self.levels.last().into_iter().flat_map(|level| &level.scope.columns);
        let message = match names.find(|it| it.expr.column_refs().contains(column)) {
            Some(it) => format!(
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                it.name
            ),
            None if self
                .levels
                .last()
                .is_some_and(|level| level.sets.iter().any(|set| set.0 == *column)) =>
            {
                return refusal("a set-returning function here", "Call it in FROM.");
            }
            None => "an aggregate or a window function cannot be called here".into(),
        };
        error(ErrorKind::Grouping, message)
    }

    /// Joins a subquery to a plan. A test either adds its column or filters the rows, as `kind` says.
    fn attach(
        &mut self,
        plan: LogicalPlan,
        subquery: Subquery,
        kind: JoinType,
    ) -> Result<LogicalPlan> {
        let (outer, own) = subquery.needs()?;
        let plan = self.provide(plan, &Vec::from_iter(own.into_iter().map(Expr::Column)))?;
        if let Some(lost) = outer.iter().find(|it| self.is_in_scope(it) && !has_column(&plan, it)) {
            return Err(self.misplaced(lost));
        }
        let Subquery { column, plan: mut rows, question, can_fail, is_hazardous, guard } = subquery;
        let needed_if = guard.clone().filter(|_| can_fail);
        if let Some(guard) = &needed_if {
            rows = self.tied_to_guard(rows, &plan, guard)?;
        }
        match question {
            Question::Value(mut value) => {
                if let Some(guard) = guard {
                    value = when(guard, value).end()?;
                }
                // Without any guard, it may be computed for groups that no row asks for.
                let needed_if = needed_if.or((is_hazardous && computes(&rows)?).then(|| lit(true)));
                self.join_total(plan, rows, named(value, &column), needed_if)
            }
            Question::Exists(condition) if kind != JoinType::LeftMark => {
                self.dependent_join(plan, rows, kind, condition.into_iter().collect())
            }
            Question::Exists(mut condition) => {
                // What is compared with the subquery's rows may be what fails.
                if let Some(guard) = &needed_if {
                    let guarded = |part: &Expr| {
                        let columns = part.column_refs();
                        let is_outer =
                            !columns.is_empty() && columns.iter().all(|it| has_column(&plan, it));
                        is_outer.then(|| when(guard.clone(), part.clone()).end().ok())?
                    };
                    condition = condition.map(|it| replace(it, guarded)).transpose()?;
                }
                let (plan, rows, conditions) =
                    self.independent(plan, rows, condition.into_iter().collect(), needed_if)?;
                self.mark(plan, rows, conditions, &column)
            }
        }
    }

    /// A subquery is computed only for the values that it takes from the rows which meet its guard. So
    /// those that it takes from queries further out are made to depend on the guard as well.
    fn tied_to_guard(
        &mut self,
        subquery: LogicalPlan,
        rows: &LogicalPlan,
        guard: &Expr,
    ) -> Result<LogicalPlan> {
        let guard = self.as_outer(guard.clone(), |_| true)?;
        let tie = |expr: &Expr| match expr {
            Expr::OuterReferenceColumn(_, column) if !has_column(rows, column) => {
                when(guard.clone(), expr.clone()).end().ok()
            }
            _ => None,
        };
        let is_tied = |column: &Column| has_column(rows, column);
        if outer_columns(&subquery)?.iter().all(is_tied)
            || self.reads_last_round(rows)
            || is_volatile(rows)?
        {
            return Ok(subquery);
        }
        let tied = subquery.transform_up(|node| {
            node.map_expressions(|expr| replace(expr, tie).map(Transformed::yes))
        });
        Ok(tied?.data)
    }

    /// Adds a column that says whether any of `rows` meets the conditions.
    fn mark(
        &mut self,
        plan: LogicalPlan,
        rows: LogicalPlan,
        conditions: Vec<Expr>,
        column: &Column,
    ) -> Result<LogicalPlan> {
        debug_assert!(correlation(&rows, &plan)?.is_empty());
        // DataFusion names that column after the right side's table, so this must have just one.
        let table = self.new_qualifier("subquery");
        let (mut exprs, mut renamed) = (vec![self.define("found", lit(true))?.1], Vec::new());
        for old in rows.schema().columns() {
            if conditions.iter().any(|condition| condition.column_refs().contains(&old)) {
                let (new, expr) = self.define(&old.name, old.clone().into())?;
                exprs.push(expr);
                renamed.push((
                    Expr::Column(old),
                    Expr::Column(Column::new(Some(table.clone()), new.name)),
                ));
            }
        }
        let rows = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(
            Arc::new(project(rows, exprs)?),
            table,
        )?);
        let rename = |expr: &Expr| renamed.iter().find(|it| it.0 == *expr).map(|it| it.1.clone());
        let conditions =
            conditions.into_iter().map(|it| replace(it, rename)).collect::<Result<_>>()?;
        let marked = super::join(plan, rows, JoinType::LeftMark, conditions)?;
        let mut columns = columns_of(&marked);
        let mark = columns.pop().map(|mark| named(mark, column));
        project(marked, columns.into_iter().chain(mark).collect())
    }
}

/// A subquery that depends on no row.
fn constant(plan: LogicalPlan, mut value: Expr) -> Result<Expr> {
    // Without a row the subquery is null, but DataFusion says that it can be only if its column can.
    if !value.nullable(plan.schema())? {
        value = when(lit(true), value).end()?;
    }
    let subquery = Arc::new(project(plan, vec![value.alias("value")])?);
    Ok(Expr::ScalarSubquery(logical_expr::Subquery {
        subquery,
        outer_ref_columns: Vec::new(),
        spans: Default::default(),
    }))
}

/// When an `IN` or an `ANY` is true, and when it is otherwise null, if the expression is one.
pub(super) fn outcomes_of_any(expr: &Expr) -> Option<(Expr, Expr)> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left: found, op: Operator::Or, right }) => match &**right {
            Expr::BinaryExpr(BinaryExpr { left: unknown, op: Operator::And, right })
                if right.as_literal() == Some(&ScalarValue::Boolean(None)) =>
            {
                Some(((**found).clone(), (**unknown).clone()))
            }
            _ => None,
        },
        _ => None,
    }
}

/// Splits a condition into parts that must all be true. There, null is as good as false, which leaves
/// of an `IN` only its test for a row.
pub(super) fn split(condition: Expr, parts: &mut Vec<Expr>) {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            split(*left, parts);
            split(*right, parts);
        }
        Expr::Not(inner) => match outcomes_of_any(&inner) {
            Some((found, unknown)) => parts.extend([!found, !unknown]),
            None => parts.push(Expr::Not(inner)),
        },
        other => parts.push(outcomes_of_any(&other).map_or(other, |(found, _)| found)),
    }
}
