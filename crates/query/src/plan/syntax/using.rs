//! `RIGHT` and `FULL JOIN ... USING (x)`, after which a bare `x` is that of whichever side has a row.
//!
//! DataFusion always takes the left side's, and its plan no longer shows that the name was bare. So
//! such a join is respelled with `ON`, and each bare `x` as `coalesce(a.x, b.x)`. One that is missed
//! here, as in a correlated subquery, is then ambiguous: an error, and not a wrong answer.

use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_datafusion_err, not_impl_err};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, ExceptSelectItem, Expr, Ident, JoinConstraint, JoinOperator, ObjectName,
    OrderByExpr, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, TableFactor,
    TableWithJoins, VisitMut, VisitorMut, WildcardAdditionalOptions,
};

use super::{call, folded, names};

/// Each use of a name grows by this much at most.
const MAX_SIDES: usize = 16;

/// A column that `USING` has made of several.
struct Merged {
    name: Ident,
    /// The tables that have it.
    owners: Vec<Ident>,
    /// Those of them whose values it takes, the first that is not null.
    sides: Vec<Ident>,
}

impl Merged {
    fn value(&self) -> Expr {
        match &self.sides[..] {
            [side] => qualified(side, &self.name),
            sides => call("coalesce", sides.iter().map(|side| qualified(side, &self.name))),
        }
    }
}

pub(super) fn merge_columns(select: &mut Select, order: &mut [OrderByExpr]) -> Result<()> {
    if !select.from.iter().any(has_outer_using) {
        return Ok(());
    }
    let (mut merged, mut all_columns) = (Vec::new(), Vec::new());
    for from in &mut select.from {
        let (tables, columns) = join_with_on(from)?;
        all_columns.extend(wildcard(&tables, &columns));
        merged.extend(columns);
    }

    let mut projection = Vec::new();
    for item in std::mem::take(&mut select.projection) {
        match item {
            SelectItem::Wildcard(options) if options == WildcardAdditionalOptions::default() => {
                projection.append(&mut all_columns.clone());
            }
            SelectItem::Wildcard(_) => return Err(unsupported()),
            other => projection.push(other),
        }
    }
    for item in &mut projection {
        names::keeping_name(item, |item| substitute(item, &merged));
    }
    // In `ORDER BY`, a name on its own means an output column, if there is one.
    let outputs: Vec<_> = projection.iter().filter_map(names::written).collect();
    for key in order {
        if !matches!(&key.expr, Expr::Identifier(name) if outputs.contains(&folded(name))) {
            substitute(key, &merged);
        }
    }
    select.projection = projection;
    substitute(&mut select.distinct, &merged);
    substitute(&mut select.selection, &merged);
    substitute(&mut select.group_by, &merged);
    substitute(&mut select.having, &merged);
    substitute(&mut select.named_window, &merged);
    substitute(&mut select.qualify, &merged);
    Ok(())
}

pub(super) fn refuse_in_brackets(table: &TableFactor) -> Result<()> {
    match table {
        TableFactor::NestedJoin { table_with_joins, .. } if has_outer_using(table_with_joins) => {
            Err(unsupported())
        }
        _ => Ok(()),
    }
}

fn has_outer_using(from: &TableWithJoins) -> bool {
    use JoinOperator::{FullOuter, Right, RightOuter};
    from.joins.iter().any(|join| {
        matches!(&join.join_operator, Right(by) | RightOuter(by) | FullOuter(by)
            if matches!(by, JoinConstraint::Using(_) | JoinConstraint::Natural))
    })
}

/// Turns each `USING` of a chain of joins into an `ON`. Returns its tables and its merged columns.
fn join_with_on(from: &mut TableWithJoins) -> Result<(Vec<Ident>, Vec<Merged>)> {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let (mut tables, mut merged) = (vec![table_name(&from.relation)?], Vec::<Merged>::new());
    for join in &mut from.joins {
        let right = table_name(&join.relation)?;
        let (constraint, from_left, from_right) = match &mut join.join_operator {
            Join(by) | Inner(by) | Left(by) | LeftOuter(by) | CrossJoin(by) => (by, true, false),
            Right(by) | RightOuter(by) => (by, false, true),
            FullOuter(by) => (by, true, true),
            _ => return Err(unsupported()),
        };
        match constraint {
            JoinConstraint::Natural => return Err(unsupported()),
            JoinConstraint::None => {}
            JoinConstraint::On(condition) => substitute(condition, &merged),
            JoinConstraint::Using(keys) => {
                let (mut columns, mut tests) = (Vec::new(), Vec::new());
                if keys.len() > MAX_SIDES {
                    return Err(unsupported());
                }
                for key in keys {
                    let mut column = left_column(key, &tables, &mut merged)?;
                    let theirs = qualified(&right, &column.name);
                    tests.push(binary(column.value(), BinaryOperator::Eq, theirs));
                    column.owners.push(right.clone());
                    column.sides.retain(|_| from_left);
                    column.sides.extend(from_right.then(|| right.clone()));
                    columns.push(column);
                }
                let all = tests.into_iter().reduce(|a, b| binary(a, BinaryOperator::And, b));
                *constraint = all.map_or(JoinConstraint::None, JoinConstraint::On);
                merged.splice(..0, columns);
            }
        }
        tables.push(right);
    }
    Ok((tables, merged))
}

/// The left side's column for a key. Tables' columns are not known yet, so the syntax must show it.
fn left_column(key: &ObjectName, tables: &[Ident], merged: &mut Vec<Merged>) -> Result<Merged> {
    let [name] = &key.0[..] else { return not_impl_err!("USING takes names without a table") };
    let name = name.as_ident().ok_or_else(unsupported)?;
    match merged.iter().position(|column| folded(&column.name) == folded(name)) {
        Some(at) if merged[at].sides.len() < MAX_SIDES => Ok(merged.remove(at)),
        None if tables.len() == 1 => {
            Ok(Merged { name: name.clone(), owners: tables.to_vec(), sides: tables.to_vec() })
        }
        _ => Err(unsupported()),
    }
}

/// What `*` stands for: the merged columns, and then each table's others.
fn wildcard(tables: &[Ident], merged: &[Merged]) -> Vec<SelectItem> {
    let others = |table: &Ident| {
        let owned = merged.iter().filter(|column| column.owners.contains(table));
        let mut owned = owned.map(|column| column.name.clone());
        let opt_except = owned.next().map(|first_element| ExceptSelectItem {
            first_element,
            additional_elements: owned.collect(),
        });
        let table = SelectItemQualifiedWildcardKind::ObjectName(vec![table.clone()].into());
        let options = WildcardAdditionalOptions { opt_except, ..Default::default() };
        SelectItem::QualifiedWildcard(table, options)
    };
    let keys = merged.iter().map(|column| SelectItem::ExprWithAlias {
        expr: column.value(),
        alias: column.name.clone(),
    });
    keys.chain(tables.iter().map(others)).collect()
}

fn table_name(table: &TableFactor) -> Result<Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::Function { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. } => Some(alias.name.clone()),
        TableFactor::Table { name, args: None, .. } => {
            name.0.last().and_then(|part| part.as_ident()).cloned()
        }
        _ => None,
    }
    .ok_or_else(unsupported)
}

fn unsupported() -> datafusion::common::DataFusionError {
    not_impl_datafusion_err!(
        "a RIGHT or FULL JOIN cannot be NATURAL, and can have USING only in a plain chain of named \
         tables: write ON, and coalesce(a.x, b.x) for the shared column"
    )
}

fn qualified(table: &Ident, column: &Ident) -> Expr {
    Expr::CompoundIdentifier(vec![table.clone(), column.clone()])
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

/// Replaces the bare names of merged columns, except in subqueries, which have names of their own.
fn substitute(clause: &mut impl VisitMut, merged: &[Merged]) {
    let _ = clause.visit(&mut Substitute { merged, subqueries: 0 });
}

struct Substitute<'a> {
    merged: &'a [Merged],
    subqueries: usize,
}

impl VisitorMut for Substitute<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (0, Expr::Identifier(name)) = (self.subqueries, &*expr)
            && let Some(column) = self.merged.iter().find(|it| folded(&it.name) == folded(name))
        {
            *expr = column.value();
        }
        ControlFlow::Continue(())
    }
}
