//! The binder: from a query's syntax tree to a logical plan, by PostgreSQL's rules.
//!
//! DataFusion has a binder of its own, but it follows no one dialect. It passes over clauses that it
//! does not know, and resolves names, windows and subqueries in ways that give other answers than
//! PostgreSQL. So the structure of a query is bound here, and only its `scalar` expressions are not.
//!
//! Three habits keep it simple:
//!
//! - Every node of the syntax tree is taken apart field by field, and whatever is not understood is
//!   refused. A new field in the parser fails to compile, and cannot be ignored.
//! - Every column of the plan has a name that no other has. The names that a query can use are kept
//!   apart from the plan, in a `scope`, so nothing in the plan is ever hidden or ambiguous.
//! - The plan has only joins, never a subquery that depends on a row: see `decorrelate`.

mod aggregate;
mod cte;
mod decorrelate;
mod expression;
mod from;
mod gaps;
mod grouping;
mod guard;
mod lists;
mod materialized;
pub mod names;
mod nearest;
mod query;
mod scalar;
mod scope;
mod search;
mod select;
mod set_function;
mod stored;
mod subquery;
mod timescale;
mod uses;
mod window;

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{
    Column, DataFusionError, ExprSchema, JoinConstraint, JoinType, NullEquality, Result,
    TableReference, internal_datafusion_err,
};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
    SortExpr, cast,
};
use datafusion::sql::sqlparser::ast;
use scope::{Level, Named};
use trefoil_dialect::series_column;
use trefoil_dialect::typing::{Label, Padding, Typer};
use trefoil_model::ErrorKind;
use trefoil_sql::failure::into_datafusion;

use super::logical::Planner;

/// How many tables a plan may read, and how many nodes may be copied to make it.
const MAX_SIZE: usize = 5000;

/// The plan of a query, whose parameters have these types, as far as they are known.
pub(super) fn bind(
    planner: &Planner,
    query: &ast::Query,
    parameters: &[Option<DataType>],
) -> Result<LogicalPlan> {
    let mut binder = Binder::new(planner, parameters);
    binder.typer.current_schema = planner.current_schema();
    let relation = binder.outermost(query)?;
    if let Some(parameters) = binder.typer.with_exact_decimals() {
        return bind(planner, query, &parameters);
    }
    binder.uses.check_allowed().map_err(trefoil_sql::failure::into_datafusion)?;
    planner.first_uses.replace(binder.typer.first_uses());
    binder.uses.note_in(&mut planner.named.borrow_mut().sources);
    let times = binder.typer.time_literals.take().into_iter();
    planner.named.borrow_mut().loose.times = times.map(|(it, ty)| (it, ty.to_string())).collect();
    let outputs = relation.columns.iter().enumerate();
    let types = outputs.filter_map(|(at, it)| Some((at, binder.hidden_type(&it.expr)?.into())));
    planner.named.borrow_mut().loose.types = types.collect();
    let oid = |column: &Named| binder.label_of(&column.expr).map(Label::oid);
    let names = names::marked(relation.columns.iter().map(|it| (it.name.as_str(), oid(it))));
    let columns = relation.columns.iter().zip(names).map(|(it, name)| it.expr.clone().alias(name));
    let columns = columns.collect();
    binder.with_stored_texts(project(relation.sorted(), columns)?)
}

struct Binder<'a> {
    planner: &'a Planner<'a>,
    typer: Typer<'a>,
    /// The doubles that stand for what is a `numeric` in PostgreSQL, and so round as that does.
    decimals: RefCell<HashSet<Expr>>,
    /// What is known of the columns of the materialized views that have been met.
    stored_numbers: HashMap<trefoil_model::TableId, Vec<stored::Number>>,
    /// The texts that stand for a type of PostgreSQL's catalog, such as `name`.
    labels: RefCell<HashMap<Expr, Label>>,
    /// The texts that are a `varchar` or padded, each with whether the columns that are defined as it are too.
    paddings: RefCell<HashMap<Expr, (Padding, bool)>>,
    types: Types,
    /// The names that scans have in the plan.
    qualifiers: HashSet<String>,
    /// The `SELECT`s around what is being bound, outermost first.
    levels: Vec<Level>,
    /// The CTEs that it can name, outermost first.
    ctes: Vec<Rc<cte::Cte>>,
    /// The plans of those that call `random()`, which a subquery reads without drawing again.
    random_ctes: Vec<LogicalPlan>,
    /// The work tables of the recursive terms around it, outermost first.
    recursions: Vec<String>,
    /// The views around it, outermost first.
    views: Vec<Arc<trefoil_model::Table>>,
    uses: uses::Uses,
    /// What the first use of a materialized view stands for, until that has been bound.
    aggregate_part: Option<(trefoil_model::TableId, trefoil_model::AggregatePart)>,
    /// The time to which the next table is narrowed, since it is a continuous aggregate's raw table.
    raw_rows: Option<materialized::Selection>,
    /// Casts of columns to text, each with the stored column that holds that text.
    stored_texts: HashMap<Expr, Column>,
    /// Whether a column so far has a type such as `numeric(10, 2)`.
    has_modifiers: bool,
    /// The outputs whose casts do nothing but take such modifiers off.
    unmodified: HashSet<Expr>,
    /// Bound expressions that stand in syntax trees: see [`Binder::embed`].
    bound: Vec<Expr>,
    /// The name of the column of the last subquery that was used as a value.
    subquery_name: String,
    size: usize,
}

/// A bound query.
struct Relation {
    /// It may have more columns than the query shows.
    plan: LogicalPlan,
    /// Those that it shows. Each is one of the plan's.
    columns: Vec<Named>,
    /// The order that its rows have in PostgreSQL, if that is certain.
    ///
    /// Plans run in parallel, so an order is not kept by moving rows in it. It is kept as keys, which
    /// reach whatever depends on it: a `LIMIT`, a window, an aggregate that lists values, or the client.
    order: Vec<SortExpr>,
}

impl Relation {
    /// The plan, with its rows in their order.
    fn sorted(self) -> LogicalPlan {
        // A series is left to stream. No query can name its own column, so that is never a client's key.
        let is_series = matches!(&self.order[..], [key] if series_column(&self.plan).as_ref() == Some(&key.expr));
        if self.order.is_empty() || is_series || matches!(self.plan, LogicalPlan::Limit(_)) {
            return self.plan;
        }
        let (expr, input) = (self.order, Arc::new(self.plan));
        LogicalPlan::Sort(datafusion::logical_expr::Sort { expr, input, fetch: None })
    }
}

/// The type of every column that has been made. All can be null, since a later join may make them so.
#[derive(Debug, Default)]
struct Types(HashMap<Column, FieldRef>);

impl ExprSchema for Types {
    fn field_from_column(&self, column: &Column) -> Result<&FieldRef> {
        self.0.get(column).ok_or_else(|| internal_datafusion_err!("{column} was never declared"))
    }
}

impl<'a> Binder<'a> {
    fn new(planner: &'a Planner<'a>, parameters: &'a [Option<DataType>]) -> Self {
        Self {
            planner,
            typer: Typer::new(
                planner,
                parameters,
                planner.is_generic(),
                planner.user(),
                planner.conventions,
            ),
            decimals: RefCell::default(),
            labels: RefCell::default(),
            paddings: RefCell::default(),
            types: Types::default(),
            qualifiers: HashSet::new(),
            levels: Vec::new(),
            ctes: Vec::new(),
            random_ctes: Vec::new(),
            recursions: Vec::new(),
            views: Vec::new(),
            uses: Default::default(),
            aggregate_part: planner.aggregate_part(),
            raw_rows: None,
            stored_texts: HashMap::new(),
            has_modifiers: false,
            unmodified: HashSet::new(),
            bound: Vec::new(),
            subquery_name: String::new(),
            stored_numbers: HashMap::new(),
            size: 0,
        }
    }

    fn type_of(&self, expr: &Expr) -> Result<DataType> {
        expr.get_type(&self.types)
    }

    fn declare(&mut self, column: Column, ty: DataType) -> Column {
        self.types.0.insert(column.clone(), Arc::new(Field::new(&column.name, ty, true)));
        self.typer.collation.declare(&column);
        column
    }

    /// A new column, with a name that helps a reader of the plan.
    fn new_column(&mut self, hint: &str, ty: DataType) -> Column {
        let hint = hint.split('#').next().unwrap_or_default();
        self.declare(Column::from_name(format!("{hint}#{}", self.types.0.len())), ty)
    }

    /// A new column for an expression, and the expression under that name.
    fn define(&mut self, hint: &str, expr: Expr) -> Result<(Column, Expr)> {
        let column = self.new_column(hint, self.type_of(&expr)?);
        self.inherit_type(&column, &expr)?;
        Ok((column.clone(), named(expr, &column)))
    }

    /// A name for a table in the plan: the one that the query gave it, if that is still free.
    fn new_qualifier(&mut self, name: &str) -> TableReference {
        let mut name = name.to_owned();
        while !self.qualifiers.insert(name.clone()) {
            name = format!("{name}#{}", self.qualifiers.len());
        }
        TableReference::bare(name)
    }

    fn grow(&mut self, by: usize) -> Result<()> {
        self.size += by;
        if self.size <= MAX_SIZE {
            return Ok(());
        }
        Err(refusal("a query that expands to a plan this large", "Split it into several."))
    }

    /// A plan that is to be run once more, and must then give the same rows.
    fn copy(&mut self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        if is_volatile(plan)? {
            let what = "a volatile function such as random() in rows that the query reads twice";
            return Err(refusal(what, "Call it in the outermost SELECT, or use TABLESAMPLE."));
        }
        self.grow(nodes_in(plan)?)?;
        Ok(plan.clone())
    }
}

fn nodes_in(plan: &LogicalPlan) -> Result<usize> {
    let mut nodes = 0;
    plan.apply_with_subqueries(|_| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(nodes)
}

/// Whether a plan or any of its subqueries calls a function such as `random()`.
fn is_volatile(plan: &LogicalPlan) -> Result<bool> {
    let walk = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| match expr.is_volatile() {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        })
    })?;
    Ok(walk == TreeNodeRecursion::Stop)
}

/// An error for a query that PostgreSQL would not accept either.
fn error(kind: ErrorKind, message: impl Into<String>) -> DataFusionError {
    into_datafusion(kind.error(message.into()))
}

/// An error for a query that PostgreSQL may accept. `instead` says what to write.
fn refusal(what: &str, instead: &str) -> DataFusionError {
    into_datafusion(
        ErrorKind::Unsupported.error(format!("{what} is not supported")).with_hint(instead),
    )
}

/// An error for what the parser knows from other dialects.
fn foreign(what: &str) -> DataFusionError {
    refusal(&format!("this form of {what}"), "Write it as PostgreSQL would have it.")
}

/// What an identifier stands for: as written if it is quoted, and otherwise in lower case.
fn folded(name: &ast::Ident) -> String {
    match name.quote_style {
        Some(_) => name.value.clone(),
        None => name.value.to_ascii_lowercase(),
    }
}

fn folded_parts(name: &ast::ObjectName) -> Result<Vec<String>> {
    name.0.iter().map(|part| part.as_ident().map(folded).ok_or_else(|| foreign("name"))).collect()
}

fn named(expr: Expr, column: &Column) -> Expr {
    if expr.try_as_col() == Some(column) {
        return expr;
    }
    expr.alias_qualified(column.relation.clone(), &column.name)
}

fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

fn has_column(plan: &LogicalPlan, column: &Column) -> bool {
    let mut columns = plan.schema().iter();
    columns.any(|(table, field)| *field.name() == column.name && table == column.relation.as_ref())
}

fn one_row() -> Result<LogicalPlan> {
    LogicalPlanBuilder::empty(true).build()
}

fn project(plan: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(columns, Arc::new(plan)).map(LogicalPlan::Projection)
}

/// The same plan with more columns.
fn extend(plan: LogicalPlan, more: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    let columns = columns_of(&plan).into_iter().chain(more).collect();
    project(plan, columns)
}

/// The conditions as one. An equality with `random()` in it is hidden from the optimiser, which would
/// make it the key of a join, and so draw for each row of one side instead of each pair.
fn all_of(conditions: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    let hidden = |part: &Expr| {
        let is_equality = matches!(part, Expr::BinaryExpr(it) if matches!(it.op, Operator::Eq | Operator::IsNotDistinctFrom));
        let is_drawn = is_equality && part.is_volatile();
        is_drawn.then(|| cast(cast(part.clone(), DataType::Int32), DataType::Boolean))
    };
    let all = conditions.into_iter().reduce(Expr::and)?;
    if all.is_volatile() { replace(all.clone(), hidden).ok().or(Some(all)) } else { Some(all) }
}

fn filter(plan: LogicalPlan, conditions: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    match all_of(conditions) {
        Some(condition) => Filter::try_new(condition, Arc::new(plan)).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

fn join(
    left: LogicalPlan,
    right: LogicalPlan,
    kind: JoinType,
    on: Vec<Expr>,
) -> Result<LogicalPlan> {
    let (left, right, on) = (Arc::new(left), Arc::new(right), all_of(on));
    let (constraint, nulls) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
    Join::try_new(left, right, Vec::new(), on, kind, constraint, nulls, false)
        .map(LogicalPlan::Join)
}

/// An expression with each outermost part for which `with` has a replacement replaced.
fn replace(expr: Expr, with: impl Fn(&Expr) -> Option<Expr>) -> Result<Expr> {
    let replaced = expr.transform_down(|expr| {
        Ok(match with(&expr) {
            Some(other) => Transformed::new(other, true, TreeNodeRecursion::Jump),
            None => Transformed::no(expr),
        })
    });
    Ok(replaced?.data)
}

fn contains(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    expr.exists(|expr| Ok(test(expr))).unwrap_or(true)
}

/// Whether an expression has one value for the whole query. It may have parameters.
fn is_constant(expr: &Expr) -> bool {
    !expr.is_volatile()
        && !contains(expr, |it| matches!(it, Expr::Column(_) | Expr::OuterReferenceColumn(..)))
}
