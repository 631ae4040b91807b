//! `GROUP BY`.
//!
//! Several grouping sets become the union of one aggregate for each. That reads the input once for each
//! set, but each is then an ordinary aggregate, which the store can answer from its summaries.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit, when};
use datafusion::sql::sqlparser::ast;
use trefoil_model::ErrorKind;

use super::expression::{Call, positional, without_brackets};
use super::lists::order_lists;
use super::query::union;
use super::scope::{Named, as_written, find};
use super::search::any_expression;
use super::select::Clauses;
use super::{Binder, contains, error, extend, folded, foreign, named, project, refusal, replace};

const MAX_SETS: usize = 64;

type Set = Vec<Expr>;

fn check_count(sets: usize) -> Result<()> {
    if sets <= MAX_SETS {
        return Ok(());
    }
    Err(refusal(
        &format!("a GROUP BY with over {MAX_SETS} grouping sets"),
        "List those that you need in GROUPING SETS.",
    ))
}

/// Whether a `GROUP BY` has the name or the position of an output.
fn names_output(items: &Vec<ast::Expr>, at: usize, output: &Named) -> bool {
    any_expression(items, |expr| match expr {
        ast::Expr::Identifier(name) => folded(name) == output.name,
        ast::Expr::Value(number) => number.to_string() == (at + 1).to_string(),
        _ => false,
    })
}

impl Binder<'_> {
    /// The sets of keys that a `GROUP BY` stands for, if there is one.
    pub(super) fn grouping_sets(&mut self, syntax: &ast::GroupByExpr) -> Result<Option<Vec<Set>>> {
        match syntax {
            ast::GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => {
                let mut sets = vec![Vec::new()];
                for item in items {
                    let more = self.sets_of(item)?;
                    check_count(sets.len() * more.len())?;
                    sets = sets
                        .iter()
                        .flat_map(|set| more.iter().map(move |it| [&set[..], it].concat()))
                        .collect();
                }
                // PostgreSQL then takes the two for different keys, of which a set may have only one.
                let level = &*self.level();
                let is_repeat = |(at, output): (usize, &Named)| {
                    let written = level.as_written(&output.expr);
                    names_output(items, at, output)
                        && level.outputs[..at]
                            .iter()
                            .any(|it| level.as_written(&it.expr) == written)
                };
                if sets.len() > 1 && level.outputs.iter().enumerate().any(is_repeat) {
                    let what = "naming an output that repeats another, in grouping sets,";
                    return Err(refusal(what, "Give the two columns their names in a subquery."));
                }
                Ok((!items.is_empty()).then_some(sets))
            }
            ast::GroupByExpr::All(modifiers) if modifiers.is_empty() => {
                let level = self.level();
                let is_computed = |column: &Column| {
                    level.aggregates.iter().chain(&level.windows).any(|it| it.0 == *column)
                        || level.gaps.computes(column)
                };
                // As a key, a label beside a total would take away the row that no input gives.
                let is_label = |expr: &Expr| {
                    !level.aggregates.is_empty() && !expr.any_column_refs() && !expr.is_volatile()
                };
                let outputs = level.outputs.iter().map(|output| output.expr.clone());
                Ok(Some(vec![
                    outputs
                        .filter(|expr| !is_label(expr))
                        .filter(|expr| !expr.column_refs().into_iter().any(is_computed))
                        .collect(),
                ]))
            }
            _ => Err(foreign("GROUP BY")),
        }
    }

    fn sets_of(&mut self, item: &ast::Expr) -> Result<Vec<Set>> {
        // Within GROUPING SETS, the parser takes these two for functions.
        if let ast::Expr::Function(ast::Function {
            name,
            args: ast::FunctionArguments::List(list),
            ..
        }) = item
            && let name @ ("rollup" | "cube") = name.to_string().to_lowercase().as_str()
        {
            let lists = positional(&list.args)?.into_iter().map(|key| vec![key.clone()]).collect();
            return self.sets_of(&if name == "cube" {
                ast::Expr::Cube(lists)
            } else {
                ast::Expr::Rollup(lists)
            });
        }
        let mut keys_of = |lists: &[Vec<ast::Expr>]| -> Result<Vec<Set>> {
            lists.iter().map(|list| self.group_keys(list)).collect()
        };
        Ok(match item {
            ast::Expr::Rollup(lists) => {
                check_count(lists.len() + 1)?;
                let keys = keys_of(lists)?;
                (0..=keys.len()).rev().map(|count| keys[..count].concat()).collect()
            }
            ast::Expr::Cube(lists) => {
                check_count(1 << lists.len().min(16))?;
                let keys = keys_of(lists)?;
                let chosen = |bits: usize| {
                    keys.iter().enumerate().filter(move |(at, _)| bits >> at & 1 == 0)
                };
                (0..1 << keys.len())
                    .map(|bits| chosen(bits).flat_map(|(_, it)| it.clone()).collect())
                    .collect()
            }
            ast::Expr::GroupingSets(lists) => {
                let mut sets = Vec::new();
                for list in lists {
                    match &list[..] {
                        [item] => sets.extend(self.sets_of(item)?),
                        keys => sets.push(self.group_keys(keys)?),
                    }
                    check_count(sets.len())?;
                }
                sets
            }
            key => vec![self.group_keys(std::slice::from_ref(key))?],
        })
    }

    /// Here a name means a column of the input, or else one of the output, before an outer query's.
    fn group_keys(&mut self, syntax: &[ast::Expr]) -> Result<Set> {
        let mut keys = Vec::new();
        for key in syntax {
            match without_brackets(key) {
                ast::Expr::Tuple(inner) => keys.extend(self.group_keys(inner)?),
                ast::Expr::Identifier(name) if let Some(output) = self.only_output(name)? => {
                    keys.push(output);
                }
                key => keys.push(self.key(key)?),
            }
        }
        Ok(keys)
    }

    /// The output with a name, unless the input has that name too.
    fn only_output(&mut self, name: &ast::Ident) -> Result<Option<Expr>> {
        let (level, name) = (self.level(), folded(name));
        if find(&level.scope.columns, &name)?.is_some() {
            return Ok(None);
        }
        level.output_named(&name)
    }

    /// `grouping(a, b)`: a bit for each argument, which is set if a row is not grouped by it.
    pub(super) fn grouping_call(&mut self, call: &Call) -> Result<Expr> {
        let arguments = self.expressions(positional(call.arguments)?)?;
        if arguments
            .iter()
            .any(|argument| contains(argument, |it| matches!(it, Expr::OuterReferenceColumn(..))))
        {
            return Err(refusal("grouping() of an outer query's keys", "Call it in that query."));
        }
        if !(1..32).contains(&arguments.len()) {
            return Err(error(ErrorKind::Grouping, "grouping() takes from 1 to 31 arguments"));
        }
        if let Some((column, _)) = self.level().groupings.iter().find(|known| known.1 == arguments)
        {
            return Ok(column.clone().into());
        }
        let column = self.new_column("grouping", DataType::Int32);
        self.level().groupings.push((column.clone(), arguments));
        Ok(column.into())
    }

    /// Groups a plan's rows, and restates all that comes later in terms of the groups.
    pub(super) fn group(
        &mut self,
        plan: LogicalPlan,
        mut sets: Vec<Set>,
        clauses: &mut Clauses,
    ) -> Result<LogicalPlan> {
        self.add_dependent_columns(&mut sets);
        let mut keys: Vec<(Column, Expr)> = Vec::new();
        for key in sets.iter().flatten() {
            if keys.iter().all(|known| known.1 != *key) {
                let column = match key {
                    Expr::Column(column) => column.clone(),
                    _ => self.define("key", key.clone())?.0,
                };
                keys.push((column, key.clone()));
            }
        }
        let level = self.level();
        let (order, mut calls) =
            (std::mem::take(&mut level.order), std::mem::take(&mut level.aggregates));
        order_lists(calls.iter_mut().map(|(_, call)| call), &order);
        let is_key =
            |column: &Column| keys.iter().any(|(_, key)| key.column_refs().contains(column));
        let plan = if level.sets.iter().any(|(column, _)| is_key(column)) {
            // Groups keep no order of their rows.
            let (plan, _) = self.expand_sets(plan, true)?;
            self.level().order.clear();
            plan
        } else {
            plan
        };
        let plan =
            self.provide(plan, &Vec::from_iter(keys.iter().chain(&calls).map(|it| it.1.clone())))?;

        // A constant is left alone within other expressions, where it may have to stay one.
        let repeats = self.level().repeats.clone();
        let written = |expr: &Expr| as_written(expr, &repeats);
        let key_column = |expr: &Expr| {
            let is_alike = |key: &Expr| !repeats.is_empty() && written(key) == written(expr);
            let key = keys.iter().find(|it| it.1 == *expr);
            key.or_else(|| keys.iter().find(|it| is_alike(&it.1)))
                .map(|it| Expr::from(it.0.clone()))
        };
        let restate = |expr: &mut Expr| {
            let inner = |it: &Expr| key_column(it).filter(|_| !super::is_constant(it));
            *expr = key_column(expr).map_or_else(|| replace(expr.clone(), inner), Ok)?;
            Result::<()>::Ok(())
        };
        clauses.expressions().try_for_each(restate)?;
        let level = self.level();
        level.windows.iter_mut().chain(&mut level.sets).try_for_each(|(_, call)| restate(call))?;
        level.gaps.expressions().try_for_each(restate)?;
        level.subqueries.iter_mut().flat_map(|it| it.conditions_mut()).try_for_each(restate)?;

        let groupings = std::mem::take(&mut level.groupings);
        if groupings.iter().flat_map(|it| &it.1).any(|argument| key_column(argument).is_none()) {
            return Err(error(
                ErrorKind::Grouping,
                "the arguments of grouping() must be keys of the GROUP BY",
            ));
        }
        if sets.len() == 1 && groupings.is_empty() {
            self.level().keys = keys.iter().map(|it| it.0.clone().into()).collect();
            return self.aggregate(plan, &keys, &calls);
        }
        let all = keys.iter().chain(&calls).map(|it| &it.0).chain(groupings.iter().map(|it| &it.0));
        let all: Vec<Column> = all.cloned().collect();
        let united =
            all.iter().map(|column| Ok(self.define(&column.name, column.clone().into())?.0));
        let united: Vec<Column> = united.collect::<Result<_>>()?;
        let mut branches = Vec::new();
        for set in &sets {
            let mut columns = Vec::new();
            for (column, key) in &keys {
                let null =
                    || Result::<Expr>::Ok(lit(ScalarValue::try_new_null(&self.type_of(key)?)?));
                columns.push(if set.contains(key) { column.clone().into() } else { null()? });
            }
            columns.extend(calls.iter().map(|(column, _)| Expr::from(column.clone())));
            let bits = |keys: &[Expr]| {
                keys.iter().fold(0, |bits, key| bits << 1 | i32::from(!set.contains(key)))
            };
            columns.extend(groupings.iter().map(|(_, arguments)| lit(bits(arguments))));
            let keys: Vec<_> = keys.iter().filter(|(_, key)| set.contains(key)).cloned().collect();
            let input = if sets.len() > 1 { self.copy(&plan)? } else { plan.clone() };
            let columns =
                columns.into_iter().zip(&united).map(|(expr, to)| named(expr, to)).collect();
            branches.push(project(self.aggregate(input, &keys, &calls)?, columns)?);
        }
        let columns = united.into_iter().zip(&all).map(|(from, to)| named(from.into(), to));
        project(union(branches)?, columns.collect())
    }

    /// Rows that are grouped by a table's primary key are grouped by all its columns.
    fn add_dependent_columns(&mut self, sets: &mut [Set]) {
        for table in &self.level().scope.tables {
            let is_key =
                |column: &Column| sets.iter().all(|set| set.contains(&column.clone().into()));
            if !table.key.is_empty() && table.key.iter().all(is_key) {
                for set in sets.iter_mut() {
                    set.extend(table.columns.iter().map(|column| column.expr.clone()));
                }
            }
        }
    }

    /// Makes a column of each of these expressions that has a function such as `random()`. A key is
    /// repeated as the query is planned, and each copy would be drawn anew.
    pub(super) fn draw_once<'a>(
        &mut self,
        plan: LogicalPlan,
        exprs: impl Iterator<Item = &'a mut Expr>,
    ) -> Result<LogicalPlan> {
        let (mut drawn, mut columns) = (Vec::<(Expr, Column)>::new(), Vec::new());
        for expr in exprs.filter(|expr| expr.is_volatile()) {
            let column = match drawn.iter().find(|known| known.0 == *expr) {
                Some((_, column)) => column.clone(),
                None => {
                    let (column, definition) = self.define("drawn", expr.clone())?;
                    columns.push(definition);
                    drawn.push((expr.clone(), column.clone()));
                    column
                }
            };
            *expr = column.into();
        }
        if columns.is_empty() {
            return Ok(plan);
        }
        extend(self.provide(plan, &columns)?, columns)
    }

    /// One aggregate, whose keys and calls have these columns.
    pub(super) fn aggregate(
        &mut self,
        plan: LogicalPlan,
        keys: &[(Column, Expr)],
        calls: &[(Column, Expr)],
    ) -> Result<LogicalPlan> {
        if keys.is_empty() && calls.is_empty() {
            return super::one_row();
        }
        let with_names = |list: &[(Column, Expr)]| {
            Vec::from_iter(list.iter().map(|(to, it)| named(it.clone(), to)))
        };
        let (mut keys, mut calls) = (keys.to_vec(), calls.to_vec());
        let mut plan = self.draw_once(plan, keys.iter_mut().map(|key| &mut key.1))?;
        for (_, call) in &mut calls {
            if let Expr::AggregateFunction(AggregateFunction { params, .. }) = call
                && (params.distinct
                    || params.order_by.iter().any(|it| params.args.contains(&it.expr)))
            {
                plan = self.draw_once(plan, params.filter.as_deref_mut().into_iter())?;
                // Each argument is a draw of its own, and only for the rows that pass the filter.
                for argument in params.args.iter_mut().filter(|it| it.is_volatile()) {
                    let written = argument.clone();
                    if let Some(filter) = params.filter.as_deref() {
                        *argument = when(filter.clone(), written.clone()).end()?;
                    }
                    plan = self.draw_once(plan, std::iter::once(&mut *argument))?;
                    let same = params.order_by.iter_mut().filter(|key| key.expr == written);
                    same.for_each(|key| key.expr = argument.clone());
                }
            }
        }
        let (input, keys, calls) = (Arc::new(plan), &keys[..], &calls[..]);
        // The optimiser has a quicker way to count distinct values, but knows a call only without an alias.
        let is_distinct = |(_, call): &(Column, Expr)| matches!(call, Expr::AggregateFunction(call) if call.params.distinct);
        let is_settled = |(_, call): &(Column, Expr)| {
            !contains(call, |it| {
                matches!(it, Expr::ScalarSubquery(_) | Expr::OuterReferenceColumn(..))
            })
        };
        let own_names =
            || calls.iter().map(|(_, call)| call.schema_name().to_string()).collect::<HashSet<_>>();
        if calls.iter().any(is_distinct)
            && calls.iter().all(is_settled)
            && own_names().len() == calls.len()
        {
            let bare = calls.iter().map(|(_, call)| call.clone()).collect();
            let plan = LogicalPlan::Aggregate(Aggregate::try_new(input, with_names(keys), bare)?);
            let columns = super::columns_of(&plan).into_iter().zip(keys.iter().chain(calls));
            let columns = columns.map(|(column, (to, _))| named(column, to)).collect();
            return project(plan, columns);
        }
        Aggregate::try_new(input, with_names(keys), with_names(calls)).map(LogicalPlan::Aggregate)
    }
}
