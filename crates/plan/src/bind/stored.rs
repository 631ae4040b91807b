//! Users' tables and views, as [SQL declares them](trefoil_model::Declaration).
//!
//! A scan gives what is stored, and the declared columns are computed from that. A view is bound in place, like
//! a subquery. So the optimiser, and a template, see neither.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, cast};
use datafusion::sql::sqlparser::ast;
use trefoil_catalog::TableEntry;
use trefoil_dialect::typing::{Padding, Typed};
use trefoil_dialect::with_barriers;
use trefoil_model::{ColumnType, ErrorKind, Table, View, ViewSource, stored_name};
use trefoil_scalar::{TimeStyle, Type, Zone};
use trefoil_sql::failure::into_datafusion;
use trefoil_sql::statement::{parse_query, with_cut_names};

use super::scope::Named;
use super::{Binder, Relation, error, extend, foreign, has_column, replace};
use crate::provenance::{Digits, digits_of};
use crate::statement;
use crate::table::{UserTable, scans_of};

/// How deeply views may be nested.
const MAX_DEPTH: usize = 32;

/// A table's or a view's rows.
pub(super) struct Stored {
    pub relation: Relation,
    /// The columns of the primary key, if a query can name them all. A view cannot name a tag that was added later.
    pub key: Vec<Column>,
    /// The stored key, which tells all rows apart, under its [`stored_name`]s.
    pub identity: Vec<Named>,
}

/// What the stored type of a materialized view's column does not tell.
#[derive(Clone, Copy)]
pub(super) struct Number {
    /// Whether its doubles must round as the [`Type::Decimal`]s that its query gives.
    is_decimal: bool,
    digits: Digits,
}

impl Stored {
    pub fn without_key(relation: Relation) -> Self {
        Self { relation, key: Vec::new(), identity: Vec::new() }
    }
}

impl Binder<'_> {
    /// The rows of a table or a view. A view that is being bound sees them `as_then`, when it was made.
    pub(super) fn stored(
        &mut self,
        name: &str,
        entry: Arc<TableEntry>,
        as_then: Option<&ViewSource>,
    ) -> Result<Stored> {
        let table = entry.table.clone();
        // 0.2.0 restored aggregates onto dropped columns, and their final buckets cannot be made again.
        let is_for_aggregate = self.views.last().is_some_and(|it| it.continuous().is_some());
        let shown: Vec<_> = match as_then {
            None => table.declared().into_iter().map(|(at, it)| (at, it.name)).collect(),
            Some(source)
                if table.columns.starts_with(&source.stored)
                    && (is_for_aggregate || !source.used.iter().any(|&at| table.hides(at))) =>
            {
                source.columns.clone()
            }
            Some(_) => return Err(is_another(&table)),
        };
        if let Some(materialized) = table.materialized() {
            let rows = self.materialized(name, (&entry, materialized), &shown)?;
            for ((at, _), Named { expr, .. }) in shown.iter().zip(&rows.relation.columns) {
                let ty = self.common_sql_type(&[expr])?;
                let ty = ty.element().unwrap_or(ty);
                if let Type::Float8 | Type::Numeric = ty
                    && let Some(number) =
                        self.numbers_of(&entry, &materialized.view).get(*at).copied()
                {
                    self.planner.named.borrow_mut().digits.insert((entry.id, *at), number.digits);
                    if number.is_decimal && ty == Type::Float8 {
                        self.note_type(expr, Type::Decimal);
                    }
                }
            }
            return Ok(rows);
        } else if let Some(view) = table.view() {
            return self.view_as(&table, view, &shown, 1).map(Stored::without_key);
        }
        let rows = self.declared(name, entry, shown)?;
        match self.raw_rows.take() {
            Some(selection) => self.selected(&table, rows, &selection),
            None => Ok(rows),
        }
    }

    /// What a materialized view's query tells of each of its columns. Nothing is known if that has lost its tables.
    fn numbers_of(&mut self, entry: &TableEntry, view: &View) -> &[Number] {
        if !self.stored_numbers.contains_key(&entry.id) {
            // The plan is thrown away, and must leave no trace.
            let (planner, mut apart) = (self.planner, Binder::new(self.planner, &[]));
            let (named, reads_catalog) = (planner.named.take(), planner.reads_catalog.get());
            apart.views.clone_from(&self.views);
            apart.stored_numbers = std::mem::take(&mut self.stored_numbers);
            let relation = apart.view(&entry.table, view);
            let stored = planner.named.replace(named).digits;
            planner.reads_catalog.set(reads_catalog);
            let numbers = relation.map(|Relation { plan, columns, .. }| {
                let exprs = columns.iter().map(|it| &it.expr);
                let each = exprs.clone().zip(digits_of(exprs, &plan, &stored));
                each.map(|(it, digits)| Number { is_decimal: apart.is_decimal(it), digits })
                    .collect()
            });
            self.stored_numbers = apart.stored_numbers;
            self.stored_numbers.insert(entry.id, numbers.unwrap_or_default());
        }
        &self.stored_numbers[&entry.id]
    }

    /// A view's query, with the columns that are `shown`. The `first` of its own has this position in the view.
    pub(super) fn view_as(
        &mut self,
        table: &Arc<Table>,
        view: &View,
        shown: &[(usize, String)],
        first: usize,
    ) -> Result<Relation> {
        let mut relation = self.view(table, view)?;
        let column = |(at, name): &(usize, String)| {
            let own = relation.columns.get(at - first).ok_or_else(|| is_another(table))?;
            Ok(Named { name: name.clone(), expr: own.expr.clone() })
        };
        relation.columns = shown.iter().map(column).collect::<Result<_>>()?;
        Ok(relation)
    }

    pub(super) fn declared(
        &mut self,
        name: &str,
        entry: Arc<TableEntry>,
        shown: Vec<(usize, String)>,
    ) -> Result<Stored> {
        let table = entry.table.clone();
        let source = provider_as_source(self.planner.provider(entry));
        let scan = self.scan(name, source)?;
        let stored = scan.plan.schema().columns();
        stored.iter().for_each(|column| self.typer.collation.define(column, None));
        let (mut columns, mut key, mut computed) = (Vec::new(), Vec::new(), Vec::new());
        let (in_key, mut is_renamed) = (table.key(), false);
        let shows_key = in_key.iter().all(|at| shown.iter().any(|it| it.0 == *at));
        for (at, name) in shown {
            let mut column = stored[at].clone();
            self.has_modifiers |= table.converted(at).is_some_and(|it| !it.modifiers.is_empty());
            if table.declared_at(at).is_some_and(|it| it.ty.name == "varchar") {
                self.note_padding(&column.clone().into(), Padding::Varchar);
            }
            is_renamed |= name != column.name;
            if let Some(value) = self.converted(&table, at, column.clone().into())? {
                let (new, definition) = self.define(&name, value)?;
                self.note_stored_text(&new, column)?;
                column = new;
                computed.push(definition);
            }
            key.extend((shows_key && in_key.contains(&at)).then(|| column.clone()));
            columns.push(Named { name, expr: column.into() });
        }
        // A template takes a condition that lies directly on a scan to use the table's own names.
        let is_bare = computed.is_empty() && !is_renamed;
        let plan = if is_bare { scan.plan } else { extend(scan.plan, computed)? };
        let named =
            |&at: &usize| Named { name: stored_name(&table, at), expr: stored[at].clone().into() };
        let identity = [table.time].iter().chain(&table.tags).map(named).collect();
        Ok(Stored { relation: Relation { plan, columns, order: Vec::new() }, key, identity })
    }

    /// 0.2.0 stored values of these types that are out of range. Only as text can those be read, and so found.
    fn note_stored_text(&mut self, declared: &Column, stored: Column) -> Result<()> {
        use Type::{Array, Date, Int2, Int4, Interval, Time, Timestamp};
        let declared = Expr::from(declared.clone());
        let value = Typed::of(declared.clone(), self.type_of(&declared)?)?;
        if let Interval | Array(Int2 | Int4 | Interval | Date | Time | Timestamp) = value.ty {
            self.stored_texts.insert(self.typer.cast(value, Type::Text)?.expr, stored);
        }
        Ok(())
    }

    /// Has such casts read the stored text, wherever that is at hand.
    pub(super) fn with_stored_texts(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if self.stored_texts.is_empty() {
            return Ok(plan);
        }
        let changed = plan.transform_up_with_subqueries(|node| {
            let input = match &node {
                LogicalPlan::Filter(it) => it.input.clone(),
                LogicalPlan::Projection(it) => it.input.clone(),
                _ => return Ok(Transformed::no(node)),
            };
            let stored = |expr: &Expr| {
                self.stored_texts
                    .get(expr)
                    .filter(|it| has_column(&input, it))
                    .cloned()
                    .map(Expr::Column)
            };
            node.map_expressions(|expr| replace(expr, stored).map(Transformed::yes))
        });
        Ok(changed?.data)
    }

    /// A stored column in its declared type, unless it has that already.
    fn converted(&self, table: &Table, at: usize, column: Expr) -> Result<Option<Expr>> {
        let Some(ty) = table.converted(at).and_then(|it| Type::named(&it.name)) else {
            return Ok(None);
        };
        Ok(match table.columns[at].ty {
            ColumnType::Text if ty.is_string() => None,
            text @ ColumnType::Text => {
                Some(self.typer.cast(Typed::of(column, text.arrow())?, ty)?.expr)
            }
            _ => Some(cast(column, self.typer.arrow(ty))),
        })
    }

    /// Binds a view's query, which sees nothing of the query around it.
    fn view(&mut self, table: &Arc<Table>, view: &View) -> Result<Relation> {
        if self.views.len() == MAX_DEPTH || self.views.contains(table) {
            let message = format!("view \"{}\" reads itself, or is nested too deeply", table.name);
            return Err(error(ErrorKind::InvalidTableDefinition, message));
        }
        let snapshot = self.planner.snapshot.expect("the view was found in it");
        let tree = parse_query(&with_cut_names(&view.text, snapshot)).map_err(into_datafusion)?;
        let ast::Statement::Query(query) = statement::admit(&tree).map_err(into_datafusion)?.query
        else {
            return Err(foreign("view"));
        };
        let zone = Zone::of_connection(&view.zone).map_err(into_datafusion)?;
        let style = self.typer.literal_style.replace(TimeStyle { zone, order: view.date_order });
        let around = (std::mem::take(&mut self.ctes), std::mem::take(&mut self.levels));
        let had_old_buckets =
            std::mem::replace(&mut self.typer.has_old_buckets, view.has_old_buckets);
        self.views.push(table.clone());
        let relation = self.query(query);
        self.views.pop();
        self.typer.has_old_buckets = had_old_buckets;
        ((self.ctes, self.levels), self.typer.literal_style) = (around, style);
        let mut relation = relation?;
        // The text around it is a user's too if that is a view with an owner.
        let is_within_users_text =
            self.views.last().is_none_or(|it| it.declaration.rights.owner.is_some());
        if is_within_users_text && self.reads_ungranted(&relation.plan) {
            relation.plan = with_barriers(relation.plan)?;
        }
        Ok(relation)
    }

    fn reads_ungranted(&self, plan: &LogicalPlan) -> bool {
        let is_granted = |it: &UserTable| self.planner.clearance.is_granted(it.entry.id, it.stamp);
        !scans_of(plan).iter().filter_map(UserTable::of).all(is_granted)
    }
}

fn is_another(table: &Table) -> datafusion::common::DataFusionError {
    let message = format!("a view was made for another {} \"{}\"", table.noun(), table.name);
    into_datafusion(ErrorKind::UndefinedTable.error(message).with_hint("Create the view again."))
}
