//! `FROM`: tables, subqueries and joins.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, JoinType, Result, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, TableSource, cast, lit,
};
use datafusion::sql::sqlparser::ast;
use trefoil_dialect::SAMPLE;
use trefoil_dialect::typing::Label;
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;

use super::decorrelate::correlation;
use super::expression::{binary, call, function_name, positional};
use super::scope::{Named, Scope, find};
use super::stored::Stored;
use super::{
    Binder, Relation, columns_of, error, extend, filter, folded, folded_parts, foreign, has_column,
    is_constant, one_row, project, refusal,
};
use crate::logical::Found;

/// A `FROM` clause, or a part of one.
pub(super) struct Source {
    pub plan: LogicalPlan,
    pub scope: Scope,
    /// As in [`Relation`].
    pub order: Vec<SortExpr>,
}

impl Source {
    pub fn of(
        relation: Relation,
        name: Option<String>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Self> {
        let Relation { plan, columns, order } = relation;
        Ok(Self { plan, scope: Scope::aliased(name, columns, alias)?, order })
    }
}

impl Binder<'_> {
    pub(super) fn from(&mut self, items: &[ast::TableWithJoins]) -> Result<Source> {
        let Some((first, rest)) = items.split_first() else {
            return Ok(Source { plan: one_row()?, scope: Scope::default(), order: Vec::new() });
        };
        let mut source = self.joins(first, &Scope::default())?;
        for item in rest {
            let right = self.joins(item, &source.scope)?;
            source =
                self.joined(source, right, JoinType::Inner, &ast::JoinConstraint::None, false)?;
        }
        Ok(source)
    }

    /// `before` has the tables to the left, which `LATERAL` subqueries and functions can name.
    fn joins(&mut self, syntax: &ast::TableWithJoins, before: &Scope) -> Result<Source> {
        let ast::TableWithJoins { relation, joins } = syntax;
        let mut left = self.table(relation, before)?;
        // `ASOF` reaches the parser as `GLOBAL`, which no query can write.
        for ast::Join { relation, global: is_as_of, join_operator } in joins {
            use ast::JoinOperator as J;
            let (kind, constraint) = match join_operator {
                J::CrossJoin(constraint @ ast::JoinConstraint::None) => {
                    (JoinType::Inner, constraint)
                }
                J::Join(ast::JoinConstraint::None) | J::Inner(ast::JoinConstraint::None) => {
                    return Err(refusal(
                        "a JOIN whose ON does not follow it at once",
                        "Put the inner join in brackets.",
                    ));
                }
                J::Join(constraint) | J::Inner(constraint) => (JoinType::Inner, constraint),
                J::Left(constraint) | J::LeftOuter(constraint) => (JoinType::Left, constraint),
                J::Right(constraint) | J::RightOuter(constraint) => (JoinType::Right, constraint),
                J::FullOuter(constraint) => (JoinType::Full, constraint),
                _ => return Err(foreign("join")),
            };
            if kind != JoinType::Inner && *constraint == ast::JoinConstraint::None {
                return Err(refusal(
                    "a JOIN whose ON does not follow it at once",
                    "Put the inner join in brackets.",
                ));
            }
            let mut visible = left.scope.clone();
            visible.tables.extend(before.tables.iter().cloned());
            visible.columns.extend(before.columns.iter().cloned());
            let right = self.table(relation, &visible)?;
            left = self.joined(left, right, kind, constraint, *is_as_of)?;
        }
        Ok(left)
    }

    fn table(&mut self, syntax: &ast::TableFactor, before: &Scope) -> Result<Source> {
        use ast::TableFactor as T;
        self.grow(1)?;
        let (name, arguments, with_ordinality, alias) = match syntax {
            T::Table {
                name,
                alias,
                args,
                with_hints,
                version: None,
                with_ordinality,
                partitions,
                json_path: None,
                sample,
                index_hints,
            } if with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty() => {
                match (args, sample) {
                    (None, sample) if !with_ordinality => {
                        return self.named_table(name, alias.as_ref(), sample.as_ref());
                    }
                    (Some(ast::TableFunctionArgs { args, settings: None }), None) => {
                        (function_name(name)?, positional(args)?, with_ordinality, alias)
                    }
                    _ => return Err(foreign("FROM")),
                }
            }
            T::Function { lateral: _, name, args, with_ordinality, alias } => {
                (function_name(name)?, positional(args)?, with_ordinality, alias)
            }
            T::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: None,
                with_ordinality,
            } => ("unnest".into(), array_exprs.iter().collect(), with_ordinality, alias),
            T::Derived { lateral, subquery, alias, sample: None } => {
                let visible = if *lateral { before.clone() } else { Scope::default() };
                return Source::of(
                    self.within(visible, |this| this.query(subquery))?,
                    None,
                    alias.as_ref(),
                );
            }
            T::NestedJoin { table_with_joins, alias } => {
                let mut source = self.joins(table_with_joins, before)?;
                if alias.is_some() {
                    source.scope = Scope::aliased(None, source.scope.columns, alias.as_ref())?;
                }
                return Ok(source);
            }
            _ => return Err(foreign("FROM")),
        };
        self.within(before.clone(), |this| {
            this.within(Scope::default(), |this| {
                this.table_function(&name, arguments, *with_ordinality, alias.as_ref())
            })
        })
    }

    fn named_table(
        &mut self,
        name: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
        sample: Option<&ast::TableSampleKind>,
    ) -> Result<Source> {
        let reference = match &folded_parts(name)?[..] {
            [name] => TableReference::bare(name.as_str()),
            [schema, name] => TableReference::partial(schema.as_str(), name.as_str()),
            [catalog, schema, name] => {
                TableReference::full(catalog.as_str(), schema.as_str(), name.as_str())
            }
            _ => {
                return Err(error(
                    ErrorKind::Syntax,
                    format!("the name {name} has too many parts"),
                ));
            }
        };
        let name = reference.table().to_owned();
        let cte = if reference.schema().is_none() { self.cte(&name)? } else { None };
        let (Stored { relation, key, identity }, schema) = match cte {
            Some(relation) => (Stored::without_key(relation), None),
            None => self.table_in_schema(reference, alias)?,
        };
        let stored_key =
            Vec::from_iter(identity.iter().filter_map(|it| it.expr.try_as_col().cloned()));
        let mut source = Source::of(relation, Some(name), alias)?;
        if let Some(sample) = sample {
            let condition = self.sample(sample, &stored_key)?;
            source.plan = filter(source.plan, [condition])?;
        }
        // A template takes a condition that lies directly on a scan to use the table's own names.
        if alias.is_some_and(|alias| !alias.columns.is_empty()) {
            source.plan = project(source.plan.clone(), columns_of(&source.plan))?;
        }
        source.scope.tables[0].presence = stored_key.first().cloned();
        source.scope.tables[0].schema = schema.filter(|_| alias.is_none());
        source.scope.tables[0].key = key;
        source.scope.tables[0].stored_key = stored_key;
        source.scope.tables[0].synonyms = identity;
        Ok(source)
    }

    /// What a name means that is not a CTE's, and the schema that it is in.
    fn table_in_schema(
        &mut self,
        reference: TableReference,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Stored, Option<String>)> {
        let name = reference.table().to_owned();
        let qualifier = alias.map_or(name.clone(), |alias| folded(&alias.name));
        let within = self.views.last().cloned();
        let found = self.planner.find(&reference, within.as_ref().and_then(|it| it.query()))?;
        let (schema, table) = match found {
            Found::Users(entry, as_then) => {
                let schema = reference.schema().unwrap_or(entry.table.schema()).to_owned();
                let stored = self.stored(&qualifier, entry.clone(), as_then)?;
                if within.is_none() {
                    self.uses.offer(&entry, &stored, &self.planner.clearance);
                }
                return Ok((stored, Some(schema)));
            }
            Found::Computed(schema, table) => (Some(schema.name()), table),
        };
        self.check_may_describe()?;
        let is_of_catalog = trefoil_pgcatalog::is_catalog_relation(schema, &name);
        let scan = self.scan(&qualifier, provider_as_source(table))?;
        for column in scan.plan.schema().columns() {
            if is_of_catalog && trefoil_pgcatalog::holds_names(schema, &name, &column.name) {
                self.labels.get_mut().insert(column.clone().into(), Label::Name);
            }
            match is_of_catalog {
                true => self.typer.collation.give(&column),
                false => self.typer.collation.define(&column, None),
            }
        }
        Ok((Stored::without_key(scan), schema.map(Into::into)))
    }

    /// Fails if the views that are being bound may not read a table that describes the cluster or the connection.
    pub(super) fn check_may_describe(&self) -> Result<()> {
        let checked = self.planner.clearance.check_may_describe(self.planner.snapshot, &self.views);
        checked.map_err(trefoil_sql::failure::into_datafusion)
    }

    pub(super) fn scan(&mut self, name: &str, table: Arc<dyn TableSource>) -> Result<Relation> {
        let plan = LogicalPlanBuilder::scan(self.new_qualifier(name), table, None)?.build()?;
        Ok(Relation { columns: self.declare_all(&plan), plan, order: Vec::new() })
    }

    /// The columns of a scan, under their own names.
    pub(super) fn declare_all(&mut self, plan: &LogicalPlan) -> Vec<Named> {
        let declare = |(table, field): (Option<&TableReference>, &arrow::datatypes::FieldRef)| {
            let column = self.declare(Column::from((table, field)), field.data_type().clone());
            Named { name: field.name().clone(), expr: column.into() }
        };
        plan.schema().iter().map(declare).collect()
    }

    /// The condition for a row to be in a `TABLESAMPLE`. It depends only on the row's key and the seed.
    fn sample(&mut self, syntax: &ast::TableSampleKind, key: &[Column]) -> Result<Expr> {
        let ast::TableSampleKind::AfterTableAlias(sample) = syntax else {
            return Err(foreign("TABLESAMPLE"));
        };
        let ast::TableSample {
            modifier: ast::TableSampleModifier::TableSample,
            name: Some(ast::TableSampleMethod::Bernoulli | ast::TableSampleMethod::System),
            quantity: Some(ast::TableSampleQuantity { parenthesized: true, value, unit: None }),
            seed,
            bucket: None,
            offset: None,
        } = &**sample
        else {
            return Err(refusal(
                "this form of TABLESAMPLE",
                "Write TABLESAMPLE BERNOULLI (percent).",
            ));
        };
        let seed = match seed {
            Some(ast::TableSampleSeed { modifier: _, value }) => ast::Expr::Value(value.clone()),
            // Every node, and a query that is run again at its snapshot, must draw the same rows.
            None => {
                let epoch = ast::Expr::value(ast::Value::SingleQuotedString("epoch".into()));
                call("date_part", [epoch, call("now", [])])
            }
        };
        let mut arguments = Vec::new();
        for syntax in [value, &seed] {
            let number = self.within(Scope::default(), |this| this.expression(syntax))?;
            arguments.push(self.convert(number, &DataType::Float64)?);
        }
        if key.is_empty() || !arguments.iter().all(is_constant) {
            return Err(refusal(
                "this TABLESAMPLE",
                "Sample a stored table, by a constant percentage.",
            ));
        }
        arguments.extend(key.iter().cloned().map(Expr::Column));
        Ok(SAMPLE.call(arguments))
    }

    fn joined(
        &mut self,
        mut left: Source,
        mut right: Source,
        kind: JoinType,
        constraint: &ast::JoinConstraint,
        is_as_of: bool,
    ) -> Result<Source> {
        if matches!(kind, JoinType::Right | JoinType::Full) {
            left = self.with_presence(left)?;
        }
        if matches!(kind, JoinType::Left | JoinType::Full) {
            right = self.with_presence(right)?;
        }
        // The rows of a lateral subquery or function keep their order, for each row to their left.
        let lateral = correlation(&right.plan, &left.plan)?;
        let mut order = Vec::new();
        if !lateral.is_empty() && !right.order.is_empty() {
            order = left.order;
            order.extend(lateral.into_iter().map(|column| Expr::from(column).sort(true, false)));
            order.extend(right.order);
        }

        let mut scope = left.scope.clone().beside(right.scope.clone())?;
        let (left_columns, right_columns) = (&left.scope.columns, &right.scope.columns);
        let (left, right) = (left.plan, right.plan);
        let shared: Vec<String> = match constraint {
            ast::JoinConstraint::On(condition) => {
                let plan = self.within(scope.clone(), |this| {
                    let condition = this.filter_condition(condition, kind == JoinType::Inner)?;
                    if is_as_of {
                        let (right, on) = this.as_of(&left, right, &condition)?;
                        return this.dependent_join(left, right, kind, on);
                    }
                    this.join_on(left, right, kind, condition)
                })?;
                return Ok(Source { plan, scope, order });
            }
            ast::JoinConstraint::None => Vec::new(),
            ast::JoinConstraint::Using(names) => {
                names.iter().map(|name| Ok(folded_parts(name)?.join("."))).collect::<Result<_>>()?
            }
            ast::JoinConstraint::Natural => {
                let names = left_columns.iter().map(|column| column.name.clone());
                names.filter(|name| right_columns.iter().any(|it| it.name == *name)).collect()
            }
        };
        let (mut merged, mut conditions, mut time) = (Vec::new(), Vec::new(), None);
        for name in &shared {
            let side = |columns| -> Result<Expr> {
                let missing = format!("column \"{name}\" of USING is not in both tables");
                Ok(find(columns, name)?
                    .ok_or_else(|| error(ErrorKind::UndefinedColumn, missing))?
                    .expr
                    .clone())
            };
            let sides = [side(left_columns)?, side(right_columns)?];
            sides.iter().for_each(|it| self.note_use(it));
            if is_as_of
                && let Type::Timestamptz | Type::Timestamp | Type::Date =
                    self.common_sql_type(&[&sides[0]])?
            {
                time = Some(name);
            }
            let (value, condition) = match is_as_of && Some(name) == shared.last() {
                true => {
                    let [a, b] = sides.clone().map(|side| self.embed(side));
                    let [value, _] = sides;
                    (value, self.scalar(binary(a, ast::BinaryOperator::GtEq, b))?)
                }
                false => self.merge(sides, kind)?,
            };
            merged.push(Named { name: name.clone(), expr: value });
            conditions.push(condition);
        }
        if let Some((time, last)) = time.zip(shared.last()).filter(|(time, last)| time != last) {
            let what =
                format!("an ASOF JOIN whose last shared column is \"{last}\", and not its time,");
            return Err(refusal(&what, &format!("Name \"{time}\" last in USING, or write ON.")));
        }
        scope.columns.retain(|column| !shared.contains(&column.name));
        scope.columns.splice(..0, merged);
        let (right, conditions) = match conjunction(conditions.clone()).filter(|_| is_as_of) {
            Some(on) => self.as_of(&left, right, &on)?,
            None => (right, conditions),
        };
        Ok(Source { plan: self.dependent_join(left, right, kind, conditions)?, scope, order })
    }

    /// The value of a column that `USING` makes of two, and the condition that they are equal.
    fn merge(&mut self, [left, right]: [Expr; 2], kind: JoinType) -> Result<(Expr, Expr)> {
        let ty = self.common_sql_type(&[&left, &right])?;
        let label = self.common_label(&[&left, &right])?;
        let [a, b] = [&left, &right].map(|side| self.embed(side.clone()));
        let condition = self.scalar(binary(a.clone(), ast::BinaryOperator::Eq, b.clone()))?;
        let value = match kind {
            JoinType::Full => self.scalar(call("coalesce", [a, b]))?,
            JoinType::Right => right,
            // PostgreSQL shows the side that needs no conversion, and so its spelling.
            JoinType::Inner
                if self.common_sql_type(&[&left])? != ty
                    && self.common_sql_type(&[&right])? == ty =>
            {
                right
            }
            _ => left,
        };
        // A decimal is held as a double too, and rounds otherwise. So it must be an expression of its own.
        let changes = self.is_decimal(&value) != (ty.element().unwrap_or(ty) == Type::Decimal);
        let arrow = self.typer.arrow(ty);
        let value = self.convert(value, &arrow)?;
        let value = if changes { cast(value, arrow) } else { value };
        self.note_type(&value, ty);
        Ok((self.relabelled(value, label)?, condition))
    }

    /// A join whose condition may have subqueries.
    fn join_on(
        &mut self,
        left: LogicalPlan,
        right: LogicalPlan,
        kind: JoinType,
        on: Expr,
    ) -> Result<LogicalPlan> {
        let is_given = |column: &&Column| has_column(&left, column) || has_column(&right, column);
        if on.column_refs().iter().all(is_given) {
            return self.dependent_join(left, right, kind, vec![on]);
        }
        if kind == JoinType::Inner {
            let pairs = self.dependent_join(left, right, kind, Vec::new())?;
            return self.keep(pairs, on);
        }
        // Each subquery is joined to the one side whose columns it needs.
        let (mut sides, both) = ([left, right], std::slice::from_ref(&on));
        for column in on.column_refs() {
            if sides.iter().any(|side| has_column(side, column)) {
                continue;
            }
            let wanted = [Expr::Column(column.clone())];
            let [left, right] = &sides;
            if self.needs_columns_of(column, left) && self.needs_columns_of(column, right) {
                self.confine_guard(column, [left, right])?;
            }
            let Some(side) = [(0, right), (1, left)]
                .into_iter()
                .find_map(|(side, other)| (!self.needs_columns_of(column, other)).then_some(side))
            else {
                let what = "a subquery that uses both sides of an outer join, in its ON,";
                return Err(refusal(what, "Move the condition into a LATERAL subquery."));
            };
            sides[side] = self.provide(sides[side].clone(), &wanted)?;
        }
        let [left, right] = sides;
        self.dependent_join(left, right, kind, both.to_vec())
    }

    /// The same source, in which each table has a column that shows whether an outer join found it.
    fn with_presence(&mut self, mut source: Source) -> Result<Source> {
        if source.scope.tables.iter().all(|table| table.presence.is_some()) {
            return Ok(source);
        }
        let (column, marker) = self.define("found", lit(true))?;
        for table in &mut source.scope.tables {
            table.presence.get_or_insert_with(|| column.clone());
        }
        Ok(Source { plan: extend(source.plan, [marker])?, ..source })
    }
}
