//! The `FROM` and `WHERE` clauses: their sources of rows, and the conditions that join those.

use std::collections::BTreeSet;

use sqlparser::ast::{
    BinaryOperator, Expr, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor,
    TableWithJoins,
};
use sqlparser::keywords::{ALL_KEYWORDS, ALL_KEYWORDS_INDEX, RESERVED_FOR_COLUMN_ALIAS};
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::Type;

use super::call::{Set, arguments};
use super::expr::operator_name;
use super::join::{Condition, Join, Source};
use super::scope::Visible;
use super::{Binder, Column, Cursor, Env, Plan, Row, Scalar};
use crate::reach::{built_in, folded, function_name, relation_name};
use crate::types::Alias;
use crate::{Value, contents, unsupported};

/// Sources, and the conditions of the inner joins among them.
#[derive(Default)]
struct Sources {
    sources: Vec<Source>,
    conditions: Vec<Condition>,
}

type Side = (Scalar, BTreeSet<Cursor>);

impl Binder {
    /// Binds both clauses, and makes the columns visible in the current scope.
    pub(super) fn join(
        &mut self,
        from: &[TableWithJoins],
        selection: Option<&Expr>,
    ) -> Result<Join> {
        let mut all = Sources::default();
        for item in from {
            all.append(self.joined(item)?);
        }
        all.conditions.extend(self.conditions(selection)?);
        Ok(Join::new(all.sources, all.conditions))
    }

    fn joined(&mut self, item: &TableWithJoins) -> Result<Sources> {
        use JoinOperator::*;
        let first_column = self.scope().columns.len();
        let mut left = self.factor(&item.relation)?;
        for join in &item.joins {
            let middle = self.scope().columns.len();
            let mut right = self.factor(&join.relation)?;
            match &join.join_operator {
                Join(on) | Inner(on) | CrossJoin(on) => {
                    right.conditions.extend(self.constraint(on, first_column, middle)?);
                }
                Left(on) | LeftOuter(on) => {
                    let end = self.scope().columns.len();
                    let mut source = self.single(right, middle..end);
                    source.left_join = Some(self.constraint(on, first_column, middle)?);
                    right = source.into();
                }
                Right(on @ JoinConstraint::On(_)) | RightOuter(on @ JoinConstraint::On(_))
                    if right.sources.iter().all(|source| source.reads.is_empty()) =>
                {
                    let mut source = self.single(left, first_column..middle);
                    source.left_join = Some(self.constraint(on, first_column, middle)?);
                    (left, right) = (right, source.into());
                }
                _ => return Err(unsupported(join)),
            }
            left.append(right);
        }
        Ok(left)
    }

    /// Makes the side of an outer join into one source, which has these of the scope's columns.
    fn single(&mut self, mut side: Sources, columns: std::ops::Range<usize>) -> Source {
        if side.sources.len() == 1 && side.conditions.is_empty() {
            return side.sources.remove(0);
        }
        let on = side.sources.iter().flat_map(|source| source.left_join.iter().flatten());
        let of_conditions = on.chain(&side.conditions).flat_map(|condition| &condition.reads);
        let mut reads: BTreeSet<_> =
            side.sources.iter().flat_map(|it| &it.reads).chain(of_conditions).copied().collect();
        reads.retain(|read| side.sources.iter().all(|source| source.cursor != *read));

        let (join, cursor) = (Join::new(side.sources, side.conditions), self.new_cursor());
        let moved = self.scope().columns[columns].iter_mut().enumerate().map(|(at, column)| {
            let read = Scalar::column(column.ty, column.cursor, column.at);
            (column.cursor, column.at) = (cursor, at);
            read
        });
        let values: Vec<_> = moved.collect();
        let plan = Plan::new(Vec::new(), move |env| {
            let mut rows = Vec::new();
            join.run(env, &mut || env.row(&values).map(|row| rows.push(row.into())))?;
            Ok(rows)
        });
        let rows = if reads.is_empty() { plan.cached() } else { plan }.rows;
        Source { cursor, rows, reads, left_join: None }
    }

    /// The conditions of a join whose left side has the columns from `first` to `middle`.
    fn constraint(
        &mut self,
        constraint: &JoinConstraint,
        first: usize,
        middle: usize,
    ) -> Result<Vec<Condition>> {
        match constraint {
            JoinConstraint::None => Ok(Vec::new()),
            JoinConstraint::Natural => Err(unsupported("NATURAL JOIN")),
            JoinConstraint::On(condition) => {
                // The items before a comma are not visible here.
                let earlier: Vec<_> = self.scope().columns.drain(..first).collect();
                let conditions = self.conditions(Some(condition))?;
                self.scope().columns.splice(..0, earlier);
                Ok(conditions)
            }
            JoinConstraint::Using(names) => {
                let merge = |(done, name)| self.merge(name, first + done, middle);
                names.iter().enumerate().map(merge).collect()
            }
        }
    }

    /// Equates the two columns of this name, and puts the left one first to stand for both.
    fn merge(&mut self, name: &ObjectName, first: usize, middle: usize) -> Result<Condition> {
        let (name, depth) = (relation_name(name).1, self.scopes.len() - 1);
        let columns = &mut self.scope().columns;
        let find = |mut range: std::ops::Range<usize>| {
            let message = format!("column \"{name}\" of USING is not on both sides of the join");
            let found = range.find(|&at| columns[at].name == name && !columns[at].is_merged);
            found.ok_or_else(|| ErrorKind::UndefinedColumn.error(message))
        };
        let (left, right) = (find(first..middle)?, find(middle..columns.len())?);
        columns[right].is_merged = true;
        columns[first..=left].rotate_right(1);
        let [left, right] = [first, right].map(|at| columns[at].clone());
        let left = self.tracked(|binder| Ok(binder.read(depth, left)))?;
        let right = self.tracked(|binder| Ok(binder.read(depth, right)))?;
        self.equality(left, right)
    }

    fn conditions(&mut self, whole: Option<&Expr>) -> Result<Vec<Condition>> {
        let (mut conditions, mut terms) = (Vec::new(), Vec::from_iter(whole));
        while let Some(term) = terms.pop() {
            match term {
                Expr::Nested(inner) => terms.push(inner),
                Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                    terms.extend([&**right, left])
                }
                Expr::BinaryOp { left, op, right } if operator_name(op) == "=" => {
                    let left = self.tracked(|binder| binder.expr(left))?;
                    let right = self.tracked(|binder| binder.expr(right))?;
                    conditions.push(self.equality(left, right)?);
                }
                _ => {
                    let (test, reads) = self.tracked(|binder| binder.condition(term))?;
                    conditions.push(Condition { test, reads, sides: None });
                }
            }
        }
        Ok(conditions)
    }

    fn equality(
        &mut self,
        (left, left_reads): Side,
        (right, right_reads): Side,
    ) -> Result<Condition> {
        let [left, right] = self.comparable(left, right)?;
        let (test, reads) =
            (self.operator(left.clone(), "=", right.clone())?, &left_reads | &right_reads);
        Ok(Condition { test, reads, sides: Some([(left, left_reads), (right, right_reads)]) })
    }

    fn factor(&mut self, factor: &TableFactor) -> Result<Sources> {
        if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
            return self.joined(table_with_joins);
        }
        let ((plan, name, alias), reads) = self.tracked(|binder| binder.source(factor))?;
        let plan = renamed(plan, alias.as_ref())?;
        let (table, cursor) =
            (alias.as_ref().map_or(name, |alias| folded(&alias.name)), self.new_cursor());
        if let TableFactor::Table { name, args: None, .. } = factor
            && let (schema, name) = relation_name(name)
            && let Some(relation) = built_in(schema.as_deref(), &name)
        {
            self.scope().relations.push((table.clone(), relation.oid));
        }
        let visible = plan.columns.iter().cloned().enumerate().map(|(at, Column { name, ty })| {
            Visible { table: table.clone(), name, ty, cursor, at, is_merged: false }
        });
        self.scope().columns.extend(visible);
        let rows = if reads.is_empty() { plan.cached() } else { plan }.rows;
        Ok(Source { cursor, rows, reads, left_join: None }.into())
    }

    /// An item's rows, its own name and its alias.
    fn source<'a>(
        &mut self,
        factor: &'a TableFactor,
    ) -> Result<(Plan, String, &'a Option<TableAlias>)> {
        let (name, given, is_numbered, alias) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: None,
                sample: None,
                with_ordinality: false,
                ..
            } => {
                let (schema, name) = relation_name(name);
                let cte = schema.is_none().then(|| self.cte(&name)).flatten();
                return Ok((
                    cte.map_or_else(|| self.relation(schema.as_deref(), &name), Ok)?,
                    name,
                    alias,
                ));
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let visible = if *lateral { self.scope().columns.len() } else { 0 };
                let hidden = self.scope().columns.split_off(visible);
                let plan = self.subquery(subquery)?;
                self.scope().columns.extend(hidden);
                return Ok((plan, String::new(), alias));
            }
            TableFactor::Table {
                name,
                alias,
                args: Some(args),
                with_ordinality,
                sample: None,
                ..
            } => (function_name(name), arguments(&args.args)?, with_ordinality, alias),
            TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                (function_name(name), arguments(args)?, with_ordinality, alias)
            }
            TableFactor::UNNEST {
                alias, array_exprs, with_offset: false, with_ordinality, ..
            } => ("unnest".into(), array_exprs.iter().collect(), with_ordinality, alias),
            _ => return Err(unsupported(factor)),
        };
        let given = self.exprs(given)?;
        // A function's one column is named for the function's alias.
        let column = alias.as_ref().map_or_else(|| name.clone(), |alias| folded(&alias.name));
        let mut plan = self.table_function(&name, given, &column)?;
        if *is_numbered {
            let columns = [plan.columns, vec![Column::new("ordinality", Type::Int8)]].concat();
            let number =
                |(row, number): (&Row, i64)| row.iter().cloned().chain([number.into()]).collect();
            plan = Plan::new(columns, move |env| {
                Ok((plan.rows)(env)?.iter().zip(1..).map(number).collect())
            });
        }
        Ok((plan, name, alias))
    }

    pub fn relation(&mut self, schema: Option<&str>, name: &str) -> Result<Plan> {
        let missing =
            || ErrorKind::UndefinedTable.error(format!("relation \"{name}\" does not exist"));
        let relation = built_in(schema, name).ok_or_else(missing)?;
        Ok(Plan::new(relation.columns.clone(), |env| {
            let rows = contents::rows(relation, &env.catalog);
            env.spend(rows.len() * relation.columns.len() * super::STEPS_PER_VALUE / 2)
                .map(|()| rows)
        }))
    }

    fn table_function(&mut self, name: &str, given: Vec<Scalar>, column: &str) -> Result<Plan> {
        match name {
            "pg_available_extensions" => return self.relation(None, name),
            "pg_get_keywords" => return Ok(keywords()),
            // It splits the options of foreign servers, and there are none.
            "pg_options_to_table" => {
                let columns =
                    ["option_name", "option_value"].map(|name| Column::new(name, Type::Text));
                return Ok(Plan::new(columns.into(), |_| Err(unsupported("pg_options_to_table"))));
            }
            _ => {}
        }
        let calls = if name == "unnest" { given.chunks(1).collect() } else { vec![&given[..]] };
        let sets = calls
            .into_iter()
            .map(|given| self.set(name, given))
            .collect::<Result<Option<Vec<Set>>>>()?;
        let Some(sets) = sets else {
            let scalar = self.function(name, given)?;
            let columns = vec![Column::new(column, scalar.ty)];
            return Ok(Plan::new(columns, move |env| Ok(vec![[scalar.eval(env)?].into()])));
        };
        if let [(ty, pairs)] = &sets[..]
            && let (Some(Alias::Numbered), Some(element)) = (ty.alias, ty.base.element())
        {
            let (columns, pairs) =
                (vec![Column::new("x", element), Column::new("n", Type::Int4)], pairs.clone());
            return Ok(Plan::new(columns, move |env| {
                Ok(pairs(env)?.iter().map(|it| it.items().into()).collect())
            }));
        }
        let column = if sets.len() == 1 { column } else { name };
        let (columns, sets): (_, Vec<_>) =
            sets.into_iter().map(|(ty, set)| (Column::new(column, ty), set)).unzip();
        Ok(Plan::new(columns, move |env| side_by_side(&sets, env)))
    }
}

impl Sources {
    fn append(&mut self, other: Self) {
        self.sources.extend(other.sources);
        self.conditions.extend(other.conditions);
    }
}

impl From<Source> for Sources {
    fn from(source: Source) -> Self {
        Self { sources: vec![source], conditions: Vec::new() }
    }
}

/// Rows with a column for each set. A set that ends early is filled up with nulls.
pub(super) fn side_by_side(sets: &[super::Compute<Vec<Value>>], env: &Env) -> Result<Vec<Row>> {
    let sets: Vec<_> = sets.iter().map(|set| set(env)).collect::<Result<_>>()?;
    let row = |at| sets.iter().map(|set| env.keep(set.get(at).cloned().into())).collect();
    (0..sets.iter().map(Vec::len).max().unwrap_or(0)).map(row).collect()
}

/// Gives the first columns the names that an alias lists.
pub(super) fn renamed(mut plan: Plan, alias: Option<&TableAlias>) -> Result<Plan> {
    let names = alias.map_or(&[][..], |alias| &alias.columns);
    if names.len() > plan.columns.len() {
        return Err(ErrorKind::InvalidQuery.error("an alias names more columns than there are"));
    }
    plan.columns
        .iter_mut()
        .zip(names)
        .for_each(|(column, given)| column.name = folded(&given.name));
    Ok(plan)
}

/// The words that the parser knows. Clients quote the reserved ones.
fn keywords() -> Plan {
    let columns = ["word", "catcode", "catdesc"].map(|name| Column::new(name, Type::Text));
    Plan::new(columns.into(), |_| {
        let rows = ALL_KEYWORDS.iter().zip(ALL_KEYWORDS_INDEX).map(|(word, keyword)| {
            let word = word.to_lowercase();
            let is_reserved =
                RESERVED_FOR_COLUMN_ALIAS.contains(keyword) || crate::catalog::quote(&word) != word;
            let (code, description) =
                if is_reserved { ("R", "reserved") } else { ("U", "unreserved") };
            Row::from([word.into(), code.into(), description.into()])
        });
        Ok(rows.collect())
    })
}
