//! One `SELECT`: its clauses are bound, and then planned in the order in which SQL applies them.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, SortExpr, lit};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::typing::blanks;
use trefoil_model::ErrorKind;

use super::expression::without_brackets;
use super::from::Source;
use super::scope::Named;
use super::{
    Binder, Relation, columns_of, error, filter, folded, folded_parts, foreign, is_constant, names,
    project, refusal,
};
use crate::joins;
use crate::origin::{self, Origin};

/// As an aggregate, a `DISTINCT ON` keeps all of its order's keys for each of its columns. So one with
/// more columns than this numbers its rows instead, if the store will have made those few.
const MAX_CHOSEN_COLUMNS: usize = 3;

/// The expressions that are worked out after the rows have been grouped.
pub(super) struct Clauses {
    pub outputs: Vec<Named>,
    pub having: Option<Expr>,
    pub qualify: Option<Expr>,
    pub distinct_on: Vec<Expr>,
    pub order: Vec<SortExpr>,
}

impl Clauses {
    pub fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let Self { outputs, having, qualify, distinct_on, order } = self;
        let outputs = outputs.iter_mut().map(|output| &mut output.expr);
        outputs
            .chain(having)
            .chain(qualify)
            .chain(distinct_on)
            .chain(order.iter_mut().map(|key| &mut key.expr))
    }
}

impl Binder<'_> {
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
    ) -> Result<Relation> {
        let ast::Select {
            select_token: _,
            // To PostgreSQL, these are comments.
            optimizer_hints: _,
            distinct,
            select_modifiers: None,
            top: None,
            top_before_distinct: _,
            projection,
            exclude: None,
            into: None,
            from,
            lateral_views,
            prewhere: None,
            selection,
            connect_by,
            group_by,
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify,
            window_before_qualify: _,
            value_table_mode: None,
            flavor: ast::SelectFlavor::Standard,
        } = select
        else {
            return Err(foreign("SELECT"));
        };
        if lateral_views.len()
            + connect_by.len()
            + cluster_by.len()
            + distribute_by.len()
            + sort_by.len()
            > 0
        {
            return Err(foreign("SELECT"));
        }

        let Source { mut plan, scope, order: source_order } = self.from(from)?;
        self.within(scope, |this| {
            this.level().order = source_order;
            this.name_windows(named_window)?;
            if let Some(condition) = selection {
                let condition = this.filter_condition(condition, true)?;
                plan = this.keep(plan, condition)?;
            }
            let outputs = this.select_list(projection)?;
            this.level().outputs.clone_from(&outputs);
            let sets = this.grouping_sets(group_by)?;
            let mut clauses = Clauses {
                outputs,
                having: having.as_ref().map(|it| this.filter_condition(it, true)).transpose()?,
                qualify: qualify.as_ref().map(|it| this.filter_condition(it, true)).transpose()?,
                distinct_on: match distinct {
                    Some(ast::Distinct::On(keys)) => {
                        keys.iter().map(|it| this.output_key(it)).collect::<Result<_>>()?
                    }
                    Some(ast::Distinct::All | ast::Distinct::Distinct) | None => Vec::new(),
                },
                order: this.output_keys(order)?,
            };

            let level = this.level();
            if sets.is_some() || having.is_some() || !level.aggregates.is_empty() {
                plan = this.group(plan, sets.unwrap_or_else(|| vec![Vec::new()]), &mut clauses)?;
            }
            let Clauses { outputs, having, qualify, distinct_on, order } = clauses;
            let grouped = plan.schema().clone();
            if let Some(condition) = having {
                plan = this.keep(plan, condition)?;
            }
            plan = this.fill_gaps(plan, &grouped, selection.as_ref())?;
            plan = this.compute_windows(plan)?;
            if let Some(condition) = qualify {
                plan = this.keep(plan, condition)?;
            }
            plan = this.expand_sets(plan, from.is_empty())?.0;
            match distinct {
                Some(ast::Distinct::Distinct) => this.distinct(plan, outputs, order),
                Some(ast::Distinct::On(_)) => this.distinct_on(plan, outputs, distinct_on, order),
                _ if order.is_empty() => {
                    let order = std::mem::take(&mut this.level().order);
                    this.output(plan, outputs, order)
                }
                _ => this.output(plan, outputs, order),
            }
        })
    }

    fn select_list(&mut self, items: &[ast::SelectItem]) -> Result<Vec<Named>> {
        let mut outputs = Vec::new();
        for item in items {
            match item {
                ast::SelectItem::UnnamedExpr(syntax) if ends_in_unit_or_alias(syntax) => {
                    return Err(refusal(
                        "this word after an interval",
                        "Put a unit within the quotes, or AS before an alias.",
                    ));
                }
                ast::SelectItem::UnnamedExpr(syntax) => {
                    let expr = self.select_item(syntax)?;
                    outputs.push(Named { name: names::of(syntax, &self.subquery_name), expr });
                }
                ast::SelectItem::ExprWithAlias { expr, alias } => {
                    outputs.push(Named { name: folded(alias), expr: self.select_item(expr)? });
                }
                ast::SelectItem::Wildcard(options) if is_plain(options) => {
                    outputs.extend(self.level().scope.columns.iter().cloned());
                }
                ast::SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if is_plain(options) => {
                    outputs.extend(self.columns_of_table(&folded_parts(name)?)?);
                }
                _ => return Err(foreign("select list")),
            }
        }
        outputs.iter().for_each(|it: &Named| self.note_use(&it.expr));
        // Keys are told apart by their expressions, so each draw must have another.
        let mut drawn = HashSet::new();
        for (at, output) in outputs.iter_mut().enumerate() {
            if output.expr.is_volatile() && !drawn.insert(output.expr.clone()) {
                let written = output.expr.clone();
                output.expr = written.clone().alias(format!("output {}", at + 1));
                self.inherit_meaning(&output.expr, &written);
                self.level().repeats.push((output.expr.clone(), written));
            }
        }
        Ok(outputs)
    }

    fn select_item(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        let expr = self.expression(syntax)?;
        let is_modified = matches!(trefoil_dialect::called(&expr), Some(("modified", _)));
        self.has_modifiers |= is_modified;
        if let ast::Expr::Cast { data_type, .. } = without_brackets(syntax)
            && self.has_modifiers
            && (is_modified || matches!(expr, Expr::Column(_) | Expr::ScalarSubquery(_)))
            && !data_type.to_string().contains('(')
        {
            self.unmodified.insert(expr.clone());
        }
        Ok(expr)
    }

    /// The output column that an expression means, if it is a number.
    fn by_position(&mut self, syntax: &ast::Expr) -> Result<Option<Expr>> {
        let ast::Expr::Value(literal) = without_double_signs(syntax) else { return Ok(None) };
        let number = match &literal.value {
            ast::Value::Number(number, _) => number,
            // The tokens after a column that is called `values` pass for those of a condition.
            ast::Value::Placeholder(name) if blanks::is_blank(name) => {
                return Err(refusal("a blank for a position", "Plan the query in full."));
            }
            _ => return Ok(None),
        };
        let output = number
            .parse::<usize>()
            .ok()
            .and_then(|at| self.level().outputs.get(at.wrapping_sub(1)).cloned());
        let missing = || {
            error(ErrorKind::InvalidQuery, format!("position {number} is not in the select list"))
        };
        Ok(Some(output.ok_or_else(missing)?.expr))
    }

    /// A key of `ORDER BY` or `DISTINCT ON`, where a bare name means an output column before any other.
    fn output_key(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        if let ast::Expr::Identifier(name) = without_brackets(syntax)
            && let Some(output) = self.level().output_named(&folded(name))?
        {
            return Ok(output);
        }
        self.key(syntax)
    }

    /// A key that is the position of an output, or an expression, which may repeat one.
    pub(super) fn key(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        if let Some(output) = self.by_position(syntax)? {
            return Ok(output);
        }
        let key = self.expression(syntax)?;
        Ok(self.level().output_like(&key).unwrap_or(key))
    }

    pub(super) fn output_keys(&mut self, keys: &[ast::OrderByExpr]) -> Result<Vec<SortExpr>> {
        keys.iter().map(|key| self.sort_key(key, Self::output_key)).collect()
    }

    /// Works out the columns to show, and beside them any sort keys that are not among them.
    pub(super) fn output(
        &mut self,
        plan: LogicalPlan,
        mut outputs: Vec<Named>,
        order: Vec<SortExpr>,
    ) -> Result<Relation> {
        let (mut exprs, mut made) = (Vec::new(), Vec::<(Expr, Expr)>::new());
        let mut add = |this: &mut Self, made: &mut Vec<(Expr, Expr)>, hint: &str, expr: Expr| {
            let (column, named) = match &expr {
                // The cast is for `provenance` to see.
                _ if this.unmodified.contains(&expr) => {
                    let (column, _) = this.define(hint, expr.clone())?;
                    let same = datafusion::logical_expr::cast(expr.clone(), this.type_of(&expr)?);
                    (column.clone(), super::named(same, &column))
                }
                Expr::Column(column) if !exprs.contains(&expr) => (column.clone(), expr.clone()),
                _ => this.define(hint, expr.clone())?,
            };
            exprs.push(named);
            made.push((expr, column.clone().into()));
            Result::<Expr>::Ok(column.into())
        };
        for output in &mut outputs {
            output.expr = add(self, &mut made, &output.name, std::mem::take(&mut output.expr))?;
        }
        let mut keys: Vec<SortExpr> = Vec::new();
        for key in order {
            let column = match made.iter().find(|(expr, _)| *expr == key.expr) {
                Some((_, column)) => column.clone(),
                None => add(self, &mut made, "key", key.expr.clone())?,
            };
            if keys.iter().all(|known| known.expr != column) {
                keys.push(key.with_expr(column));
            }
        }
        let plan = self.provide(plan, &exprs)?;
        Ok(Relation { plan: project(plan, exprs)?, columns: outputs, order: keys })
    }

    fn distinct(
        &mut self,
        plan: LogicalPlan,
        outputs: Vec<Named>,
        order: Vec<SortExpr>,
    ) -> Result<Relation> {
        let relation = self.output(plan, outputs, order)?;
        if relation.columns.is_empty() {
            return Err(refusal("DISTINCT without columns", "Select a constant."));
        }
        if columns_of(&relation.plan).len() > relation.columns.len() {
            let message =
                "for SELECT DISTINCT, ORDER BY expressions must appear in the select list";
            return Err(error(ErrorKind::InvalidQuery, message));
        }
        Ok(Relation {
            plan: LogicalPlan::Distinct(Distinct::All(Arc::new(relation.plan))),
            ..relation
        })
    }

    /// The leading keys of the order are among `on`, and sort the result. The rest choose each row.
    fn distinct_on(
        &mut self,
        plan: LogicalPlan,
        mut outputs: Vec<Named>,
        mut on: Vec<Expr>,
        mut order: Vec<SortExpr>,
    ) -> Result<Relation> {
        // An output is the same draw as a key that it repeats, but not as another output.
        let keys = on.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr));
        let keys = Vec::from_iter(keys);
        let shown = outputs.iter_mut().map(|output| &mut output.expr);
        let shown = Vec::from_iter(shown.filter(|expr| keys.iter().any(|key| **key == **expr)));
        let mut plan = self.draw_once(plan, keys.into_iter().chain(shown))?;
        for output in &mut outputs {
            plan = self.draw_once(plan, [&mut output.expr].into_iter())?;
        }
        let leading = order.iter().take_while(|key| on.contains(&key.expr)).count();
        let mut choice = order.split_off(leading);
        if !choice.is_empty() && !on.iter().all(|on| order.iter().any(|key| key.expr == *on)) {
            let message =
                "SELECT DISTINCT ON expressions must match the first ORDER BY expressions";
            return Err(error(ErrorKind::InvalidQuery, message));
        }
        if choice.is_empty() {
            choice = std::mem::take(&mut self.level().order);
        }
        // Every column comes from the first row by one order, in which only identical rows tie.
        self.break_ties(&mut choice, &outputs)?;
        choice.retain(|key| !on.contains(&key.expr) && !is_constant(&key.expr));
        if outputs.len() > MAX_CHOSEN_COLUMNS && wants_latest_rows(&plan, &on, &choice, &outputs) {
            let keys = on.iter().chain(choice.iter().map(|key| &key.expr)).cloned();
            let plan = self.provide(plan, &Vec::from_iter(keys))?;
            let (plan, number) = self.numbered(plan, on, choice)?;
            return self.output(filter(plan, [number.eq(lit(1i64))])?, outputs, order);
        }
        let (mut keys, mut calls) = (Vec::<(Column, Expr)>::new(), Vec::new());
        for key in on {
            if keys.iter().all(|known| known.1 != key) {
                keys.push((self.define("key", key.clone())?.0, key));
            }
        }
        for output in &mut outputs {
            let call = self.plain_aggregate("first_value", output.expr.clone(), choice.clone())?;
            let column = self.new_column(&output.name, self.type_of(&output.expr)?);
            self.inherit_type(&column, &output.expr)?;
            output.expr = column.clone().into();
            calls.push((column, call));
        }
        for key in &mut order {
            let column = keys.iter().find(|known| known.1 == key.expr).map(|it| it.0.clone());
            key.expr = column.map_or_else(|| key.expr.clone(), Expr::Column);
        }
        let needed: Vec<_> = keys.iter().chain(&calls).map(|it| it.1.clone()).collect();
        let plan = self.provide(plan, &needed)?;
        let plan = self.aggregate(plan, &keys, &calls)?;
        self.output(plan, outputs, order)
    }
}

/// Whether a `DISTINCT ON` chooses among the latest rows of series, or of what is joined to them.
fn wants_latest_rows(
    plan: &LogicalPlan,
    on: &[Expr],
    choice: &[SortExpr],
    outputs: &[Named],
) -> bool {
    let is_latest = |key: &SortExpr| !key.asc && origin::of(&key.expr, plan) == Some(Origin::Time);
    let names_series = |key: &Expr| match origin::of(key, plan) {
        Some(origin) => origin == Origin::Tags,
        None => joins::has_any(plan),
    };
    choice.first().is_some_and(is_latest)
        && on.iter().all(names_series)
        && !outputs.iter().map(|it| &it.expr).chain(on).any(Expr::is_volatile)
}

/// A sign is part of its number, so to PostgreSQL `-(-2)` is a position like `2`.
fn without_double_signs(syntax: &ast::Expr) -> &ast::Expr {
    fn negated(syntax: &ast::Expr) -> Option<&ast::Expr> {
        match without_brackets(syntax) {
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => Some(expr),
            _ => None,
        }
    }
    negated(syntax).and_then(negated).map_or_else(|| without_brackets(syntax), without_double_signs)
}

fn is_plain(options: &ast::WildcardAdditionalOptions) -> bool {
    *options == ast::WildcardAdditionalOptions::default()
}

/// To PostgreSQL, `SELECT interval '5' minutes` is five seconds in a column that is called `minutes`.
fn ends_in_unit_or_alias(syntax: &ast::Expr) -> bool {
    use ast::DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    use ast::Expr as E;
    match syntax {
        E::Interval(it) => {
            !matches!(it.leading_field, None | Some(Year | Month | Day | Hour | Minute | Second))
        }
        E::BinaryOp { right: last, .. }
        | E::UnaryOp { expr: last, .. }
        | E::Between { high: last, .. }
        | E::AtTimeZone { time_zone: last, .. }
        | E::IsDistinctFrom(_, last)
        | E::IsNotDistinctFrom(_, last) => ends_in_unit_or_alias(last),
        _ => false,
    }
}
