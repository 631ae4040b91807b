//! One `SELECT`, whose steps are joining, grouping, windows, sets, and at last its columns.

use std::collections::BTreeMap;

use sqlparser::ast::{
    AccessExpr, Distinct, Expr, GroupByExpr, OrderByExpr, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TrimWhereField,
};
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::Type;

use super::from::side_by_side;
use super::join::Join;
use super::query::{Direction, Ordered, output_column};
use super::scope::{Scope, Visible};
use super::{Binder, Column, Cursor, Env, Key, Origin, Plan, Row, Scalar};
use crate::reach::{folded, relation_name};
use crate::types::TypeName;
use crate::{Value, unsupported};

/// A column of the answer, with its expression unless it comes from a `*`.
struct Item<'a> {
    name: String,
    expr: Option<&'a Expr>,
    scalar: Scalar,
}

struct Steps {
    join: Join,
    /// The keys of `GROUP BY`, if the rows are grouped at all.
    groups: Option<Vec<Scalar>>,
    having: Option<Scalar>,
    scope: Scope,
    /// The columns, and after them the keys that are only sorted by.
    outputs: Vec<Scalar>,
}

impl Binder {
    pub(super) fn select(&mut self, select: &Select, order_by: &[OrderByExpr]) -> Result<Ordered> {
        let group_by = match &select.group_by {
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => keys,
            other => return Err(unsupported(other)),
        };
        let is_plain =
            select.top.is_none() && select.qualify.is_none() && select.prewhere.is_none();
        if !is_plain || !select.sort_by.is_empty() || !select.lateral_views.is_empty() {
            return Err(unsupported("a clause that PostgreSQL does not have"));
        }
        self.open_scope();
        let join = self.join(&select.from, select.selection.as_ref())?;
        let group_by: Vec<_> =
            group_by.iter().map(|key| self.grouped_by(key, &select.projection)).collect();
        let keys = self.exprs(&group_by)?;
        (self.scope().group_by, self.scope().may_hoist) = (group_by, true);

        let items = self.items(&select.projection)?;
        let having = select.having.as_ref().map(|having| self.condition(having)).transpose()?;
        let columns: Vec<_> =
            items.iter().map(|item| Column::new(&item.name, item.scalar.ty)).collect();
        let mut outputs: Vec<_> = items.iter().map(|item| item.scalar.clone()).collect();
        let mut place = |key: &Expr| {
            let same = || items.iter().position(|item| item.expr == Some(key));
            if let Some(at) = output_column(key, &columns)?.or_else(same) {
                return Ok(at);
            }
            outputs.push(self.expr(key)?);
            Result::<_>::Ok(outputs.len() - 1)
        };
        let order = order_by.iter().map(|key| Ok(Direction::of(key, place(&key.expr)?)));
        let order = order.collect::<Result<_>>()?;
        let distinct = match &select.distinct {
            None | Some(Distinct::All) => None,
            Some(Distinct::Distinct) => Some((0..columns.len()).collect()),
            Some(Distinct::On(keys)) => Some(keys.iter().map(place).collect::<Result<_>>()?),
        };

        let scope = self.scopes.pop().expect("it was opened above");
        let is_grouped = !keys.is_empty() || having.is_some() || !scope.aggregates.calls.is_empty();
        if is_grouped {
            check_grouped(&scope, &keys)?;
        }
        let steps = Steps { join, groups: is_grouped.then_some(keys), having, scope, outputs };
        Ok(Ordered { plan: Plan::new(columns, move |env| steps.run(env)), order, distinct })
    }

    /// A key of `GROUP BY` may be the number or the alias of a column of the answer.
    fn grouped_by(&mut self, key: &Expr, items: &[SelectItem]) -> Expr {
        let columns = &self.scope().columns;
        let found = items.iter().enumerate().find_map(|(at, item)| match (item, key) {
            (SelectItem::ExprWithAlias { expr, alias }, Expr::Identifier(name)) => {
                let name = folded(name);
                (folded(alias) == name && columns.iter().all(|it| it.name != name)).then_some(expr)
            }
            (
                SelectItem::ExprWithAlias { expr, .. } | SelectItem::UnnamedExpr(expr),
                Expr::Value(number),
            ) => (number.to_string() == (at + 1).to_string()).then_some(expr),
            _ => None,
        });
        found.unwrap_or(key).clone()
    }

    fn items<'a>(&mut self, projection: &'a [SelectItem]) -> Result<Vec<Item<'a>>> {
        let mut items = Vec::new();
        for item in projection {
            let (name, expr) = match item {
                SelectItem::UnnamedExpr(expr) => {
                    (name_for(expr).unwrap_or_else(|name| name.into()), expr)
                }
                SelectItem::ExprWithAlias { expr, alias } => (folded(alias), expr),
                SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                    items.extend(self.all_columns(|column| !column.is_merged)?);
                    continue;
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if options.to_string().is_empty() => {
                    let table = relation_name(name).1;
                    items.extend(self.all_columns(|column| column.table == table)?);
                    continue;
                }
                _ => return Err(unsupported(item)),
            };
            let mut scalar = self.expr(expr)?.with_declared_type(true);
            if matches!(scalar.origin, Origin::Parameter(_)) {
                self.cast(scalar.clone(), Type::Text)?;
                scalar.origin = Origin::Computed;
            }
            items.push(Item { name, expr: Some(expr), scalar });
        }
        Ok(items)
    }

    fn all_columns(&mut self, is_wanted: impl Fn(&Visible) -> bool) -> Result<Vec<Item<'static>>> {
        let columns: Vec<_> =
            self.scope().columns.iter().filter(|it| is_wanted(it)).cloned().collect();
        if columns.is_empty() {
            return Err(ErrorKind::UndefinedTable.error("there is no table for a * to stand for"));
        }
        let depth = self.scopes.len() - 1;
        let item =
            |it: Visible| Item { name: it.name.clone(), expr: None, scalar: self.read(depth, it) };
        Ok(columns.into_iter().map(item).collect())
    }
}

/// A column must be the same in all of a group's rows. Grouping by a table's oid makes all its columns so.
fn check_grouped(scope: &Scope, keys: &[Scalar]) -> Result<()> {
    let is_key =
        |it: &Visible| keys.iter().any(|key| key.origin == Origin::Column(it.cursor, it.at));
    let has_key_oid = |it: &Visible| {
        let mut oids =
            scope.columns.iter().filter(|other| other.table == it.table && other.name == "oid");
        oids.any(|oid| is_key(oid) && oid.at == 0)
    };
    match scope.ungrouped.iter().find(|column| !is_key(column) && !has_key_oid(column)) {
        Some(Visible { name, .. }) => Err(ErrorKind::InvalidQuery.error(format!(
            "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
        ))),
        None => Ok(()),
    }
}

/// The name that PostgreSQL gives a column with no alias. It is an `Err` if a cast would replace it.
fn name_for(expr: &Expr) -> Result<String, &'static str> {
    match expr {
        Expr::Identifier(name) => Ok(folded(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded).ok_or("?column?"),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let mut fields = access_chain.iter().rev().filter_map(|step| match step {
                AccessExpr::Dot(field) => Some(field),
                AccessExpr::Subscript(_) => None,
            });
            name_for(fields.next().unwrap_or(root))
        }
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => name_for(inner),
        Expr::Function(call) => Ok(relation_name(&call.name).1),
        Expr::Cast { expr, data_type, .. } => name_for(expr).map_err(|_| {
            TypeName::parse(&data_type.to_string()).map_or("?column?", |it| it.entry.name)
        }),
        Expr::Case { else_result, .. } => {
            else_result.as_deref().ok_or("").and_then(name_for).map_err(|_| "case")
        }
        Expr::Subquery(query) => match &*query.body {
            SetExpr::Select(select) => match select.projection.first() {
                Some(SelectItem::ExprWithAlias { alias, .. }) => Ok(folded(alias)),
                Some(SelectItem::UnnamedExpr(expr)) => name_for(expr),
                _ => Err("?column?"),
            },
            _ => Err("?column?"),
        },
        Expr::Exists { negated: false, .. } => Ok("exists".into()),
        Expr::Array(_) => Ok("array".into()),
        Expr::Position { .. } => Ok("position".into()),
        Expr::Substring { shorthand, .. } => {
            Ok(if *shorthand { "substr" } else { "substring" }.into())
        }
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => Ok("ltrim".into()),
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => Ok("rtrim".into()),
        Expr::Trim { .. } => Ok("btrim".into()),
        _ => Err("?column?"),
    }
}

impl Steps {
    fn run(&self, env: &Env) -> Result<Vec<Row>> {
        let Scope { aggregates, windows, sets, .. } = &self.scope;
        // Each step gives the rows that all these cursors are at, for each row of its own.
        let cursors = [self.join.cursors(), vec![aggregates.cursor]].concat();
        let mut states = Vec::new();
        match &self.groups {
            Some(keys) => states = self.group(keys, &cursors, env)?,
            None => {
                self.join.run(env, &mut || env.save(&cursors).map(|state| states.push(state)))?
            }
        }

        let mut numbers = Vec::new();
        for window in &windows.calls {
            let keys = states.iter().map(|state| {
                env.restore(&cursors, state);
                env.row(&window.keys)
            });
            numbers.push(window.results(&keys.collect::<Result<Vec<_>>>()?));
        }

        let mut rows = Vec::new();
        for (at, state) in states.iter().enumerate() {
            env.restore(&cursors, state);
            env.set(windows.cursor, numbers.iter().map(|numbers| numbers[at].clone()).collect());
            let members = match &sets.calls[..] {
                [] => vec![Row::default()],
                calls => side_by_side(calls, env)?,
            };
            for member in members {
                env.set(sets.cursor, member);
                rows.push(env.row(&self.outputs)?.into());
            }
        }
        Ok(rows)
    }

    /// The state of each group that passes `HAVING`: its first row, and its aggregates.
    fn group(&self, keys: &[Scalar], cursors: &[Cursor], env: &Env) -> Result<Vec<Vec<Row>>> {
        let aggregates = &self.scope.aggregates;
        let no_inputs = || vec![Vec::new(); aggregates.calls.len()];
        let mut groups = BTreeMap::<Key, (Vec<Row>, Vec<Vec<Vec<Value>>>)>::new();
        self.join.run(env, &mut || {
            let state = env.save(cursors)?;
            let (_, inputs) =
                groups.entry(Key(env.row(keys)?)).or_insert_with(|| (state, no_inputs()));
            for (aggregate, inputs) in aggregates.calls.iter().zip(inputs) {
                inputs.extend(aggregate.input(env)?);
            }
            Ok(())
        })?;
        if keys.is_empty() {
            groups.entry(Key(Vec::new())).or_insert_with(|| (Vec::new(), no_inputs()));
        }

        let mut states = Vec::new();
        for (state, inputs) in groups.into_values() {
            env.restore(cursors, &state);
            let results = aggregates.calls.iter().zip(inputs).map(|(it, inputs)| it.result(inputs));
            env.set(aggregates.cursor, results.collect());
            if self.having.as_ref().map_or(Ok(true), |having| having.is_true(env))? {
                states.push(env.save(cursors)?);
            }
        }
        Ok(states)
    }
}
