//! What an answer's columns are made of, as far as that says more of them than Arrow's types do.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use trefoil_dialect::called;
use trefoil_model::{ColumnType, SqlType, TableId};
use trefoil_scalar::{Numeric, Type};

use crate::table::UserTable;

/// Is in the qualifier of a table with changes that have yet to be saved.
pub(crate) const CHANGED: &str = "#changed";
const MODIFIERS: &str = "trefoil.modifiers";
const ROUNDED: &str = "trefoil.rounded";
const MIXED: &str = "trefoil.mixed";
const OF_THE_CLOCK: &str = "trefoil.of_the_clock";
const ORIGIN: &str = "trefoil.origin";

/// The functions whose numerics have only as many digits as they choose.
const INEXACT: [&str; 16] = [
    "/",
    "^",
    "avg",
    "exp",
    "ln",
    "log",
    "log10",
    "pow",
    "power",
    "sqrt",
    "stddev",
    "stddev_pop",
    "stddev_samp",
    "var_pop",
    "var_samp",
    "variance",
];

/// How a number compares with a double.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Digits {
    /// It is made of numbers that doubles hold.
    Short,
    /// It may have more digits, all of which count.
    Long,
    /// It comes of a quotient, a mean or the like.
    Rounded,
    /// Some of its values are rounded, and others long.
    Mixed,
}

/// The digits of materialized views' columns, by their tables and positions. Only the views' queries tell them.
pub type StoredDigits = HashMap<(TableId, usize), Digits>;

/// The digits of some expressions over a plan, which must be as it was bound.
pub(crate) fn digits_of<'a>(
    exprs: impl Iterator<Item = &'a Expr>,
    plan: &LogicalPlan,
    stored: &StoredDigits,
) -> Vec<Digits> {
    let definitions = Definitions::of(plan, stored);
    let digits = |expr| match () {
        () if definitions.is_mixed(expr) => Digits::Mixed,
        () if definitions.is_rounded(expr) => Digits::Rounded,
        () if definitions.is_long(expr) => Digits::Long,
        () => Digits::Short,
    };
    exprs.map(digits).collect()
}

/// The numbers in the brackets of a [described] column's type, as in `numeric(10, 2)`.
pub fn modifiers(field: &Field) -> Vec<i32> {
    let numbers = field.metadata().get(MODIFIERS).into_iter().flat_map(|it| it.split(','));
    numbers.filter_map(|it| it.parse().ok()).collect()
}

/// Whether a [described] column of numerics comes of a quotient, a mean or the like.
pub fn is_rounded(field: &Field) -> bool {
    field.metadata().contains_key(ROUNDED)
}

/// Whether only some of its values do, and others may have more digits than a double, all of which count.
pub fn is_mixed(field: &Field) -> bool {
    field.metadata().contains_key(MIXED)
}

/// Whether a [described] column of times is computed from `now()` or the like.
pub fn is_of_the_clock(field: &Field) -> bool {
    field.metadata().contains_key(OF_THE_CLOCK)
}

/// The table and the position of the stored column whose values a [described] column has, if it only passes those on.
pub fn origin(field: &Field) -> Option<(TableId, usize)> {
    let (table, column) = field.metadata().get(ORIGIN)?.split_once(',')?;
    Some((TableId(table.parse().ok()?), column.parse().ok()?))
}

/// The schema of a plan's answer, with all of those. The plan must be as it was bound.
pub fn described(schema: &Schema, plan: &LogicalPlan, stored: &StoredDigits) -> Schema {
    let definitions = Definitions::of(plan, stored);
    let fields = schema.fields().iter().zip(plan.schema().columns()).map(|(field, column)| {
        let (mut metadata, column) = (field.metadata().clone(), Expr::Column(column));
        if let Some(numbers) = definitions.modifiers(&column) {
            let numbers = Vec::from_iter(numbers.iter().map(i32::to_string));
            metadata.insert(MODIFIERS.into(), numbers.join(","));
        }
        if let Some((table, at)) = definitions.origin(&column) {
            metadata.insert(ORIGIN.into(), format!("{},{at}", table.0));
        }
        let ty = Type::of(field.data_type()).map(|it| it.element().unwrap_or(it));
        if ty == Some(Type::Numeric) && definitions.is_rounded(&column) {
            metadata.insert(ROUNDED.into(), String::new());
            if definitions.is_mixed(&column) {
                metadata.insert(MIXED.into(), String::new());
            }
        }
        let is_clock = |it: &Expr| matches!(called(it), Some(("now" | "statement_timestamp", _)));
        if field.data_type().is_temporal() && definitions.comes_of(&column, is_clock) {
            metadata.insert(OF_THE_CLOCK.into(), String::new());
        }
        Field::clone(field).with_metadata(metadata)
    });
    Schema::new(Vec::from_iter(fields))
}

/// That of the function which an expression calls, if any.
fn name_of(expr: &Expr) -> &str {
    match expr {
        Expr::AggregateFunction(call) => call.func.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => called(expr).map_or("", |it| it.0),
    }
}

/// The table that a bound plan stands for, with or without changes that have yet to be saved.
fn table_of(plan: &LogicalPlan) -> Option<&UserTable> {
    let is_changed =
        matches!(plan, LogicalPlan::SubqueryAlias(it) if it.alias.table().contains(CHANGED));
    let first_inputs = std::iter::successors(Some(plan), |it| {
        is_changed.then(|| it.inputs().first().copied()).flatten()
    });
    let LogicalPlan::TableScan(scan) = first_inputs.last()? else { return None };
    UserTable::of(scan)
}

/// The binder gives each column of a query a name of its own, which only a union shares with its first branch.
#[derive(Default)]
struct Definitions {
    computed: HashMap<Column, Vec<Expr>>,
    /// For a column of an `INTERSECT` or an `EXCEPT`, its counterpart, which has a say in its type but gives no values.
    compared: HashMap<Expr, Vec<Expr>>,
    /// The stored columns that have another type in SQL.
    stored: HashMap<Column, SqlType>,
    /// The table and the position of each stored column.
    origins: HashMap<Column, (TableId, usize)>,
    /// The stored columns that can hold a number which no double does.
    long: HashSet<Column>,
    /// The stored columns that may hold quotients.
    derived: HashSet<Column>,
    /// Those of them that may hold long numbers too.
    mixed: HashSet<Column>,
    /// The casts of floats to numerics, which round them.
    of_floats: HashSet<Expr>,
    /// The divisions of integers, which have no digits to choose.
    whole: HashSet<Expr>,
}

impl Definitions {
    fn of(plan: &LogicalPlan, stored: &StoredDigits) -> Self {
        let mut all = Self::default();
        let _ = plan.apply_with_subqueries(|node| {
            all.note(node, stored);
            Ok(table_of(node).map_or(TreeNodeRecursion::Continue, |_| TreeNodeRecursion::Jump))
        });
        all
    }

    fn note(&mut self, node: &LogicalPlan, stored: &StoredDigits) {
        let has_type = |expr: &Expr, test: fn(&DataType) -> bool| {
            node.inputs().iter().any(|it| expr.get_type(it.schema()).is_ok_and(|it| test(&it)))
        };
        let is_float = |expr: &Expr| has_type(expr, DataType::is_floating);
        // A numeric that is only held as a double has a cast of another name.
        let is_plain = |it: &Expr| matches!(it, Expr::ScalarFunction(it) if it.name() == "numeric");
        let mut note_cast = |expr: &Expr| {
            if matches!(called(expr), Some(("numeric", [value])) if is_float(value) && is_plain(expr))
            {
                self.of_floats.insert(expr.clone());
            } else if matches!(called(expr), Some(("/", _))) && has_type(expr, DataType::is_integer)
            {
                self.whole.insert(expr.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        };
        let _ = node.apply_expressions(|it| it.apply(&mut note_cast));
        let columns = node.schema().columns();
        if let Some(source) = table_of(node) {
            let table = &source.entry.table;
            for (at, column) in columns.iter().enumerate() {
                self.origins.insert(column.clone(), (source.entry.id, at));
                let is_short = match table.converted(at) {
                    Some(ty) => matches!((&*ty.name, &ty.modifiers[..]), ("numeric", [..=15, _])),
                    None => !matches!(table.columns[at].ty, ColumnType::Int64 | ColumnType::Text),
                };
                let own = match () {
                    () if table.declaration.rounded.contains(&at) => Digits::Rounded,
                    () if is_short => Digits::Short,
                    () => Digits::Long,
                };
                match stored.get(&(source.entry.id, at)).unwrap_or(&own) {
                    Digits::Rounded => self.derived.extend([column.clone()]),
                    Digits::Long => self.long.extend([column.clone()]),
                    Digits::Mixed => {
                        self.derived.insert(column.clone());
                        self.mixed.insert(column.clone());
                    }
                    Digits::Short => {}
                }
            }
            let declared = |(at, column)| Some((column, source.entry.table.converted(at)?.clone()));
            return self.stored.extend(columns.into_iter().enumerate().filter_map(declared));
        }
        let mut define_last = |exprs: &[Expr]| {
            for (column, expr) in columns.iter().rev().zip(exprs.iter().rev()) {
                if expr.try_as_col() != Some(column) {
                    self.computed.entry(column.clone()).or_default().push(expr.clone());
                }
            }
        };
        match node {
            LogicalPlan::Projection(it) => define_last(&it.expr),
            LogicalPlan::Window(it) => define_last(&it.window_expr),
            LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
                define_last(&it.aggr_expr);
            }
            LogicalPlan::Aggregate(_) => define_last(&node.expressions()),
            LogicalPlan::Values(it) => it.values.iter().for_each(|row| define_last(row)),
            LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull => {
                for (own, other) in it.on.clone() {
                    self.compared.entry(own).or_default().push(other);
                }
            }
            LogicalPlan::Union(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::RecursiveQuery(_) => {
                for input in node.inputs() {
                    define_last(&Vec::from_iter(
                        input.schema().columns().into_iter().map(Expr::Column),
                    ));
                }
            }
            _ => {}
        }
    }

    /// The expressions that give an expression its values, if it only names those. Each is given once.
    fn behind(&self, expr: &Expr, seen: &mut HashSet<Column>) -> Option<&[Expr]> {
        let column = match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => column.clone(),
            Expr::ScalarSubquery(it) => it.subquery.schema().columns().into_iter().next()?,
            _ => return None,
        };
        self.computed.get(&column).map(|exprs| if seen.insert(column) { &exprs[..] } else { &[] })
    }

    /// As in PostgreSQL, only a column and a cast have any, and a set operation if its sides agree.
    fn modifiers(&self, expr: &Expr) -> Option<Vec<i32>> {
        let (mut left, mut seen, mut found) = (vec![expr], HashSet::new(), None);
        let mut met = HashSet::new();
        let stored = |expr: &Expr| self.stored.get(expr.try_as_col()?);
        // No query can name what is stored for another type than text, so any function of that is its conversion.
        let converted = |expr| stored(expr).filter(|it| it.name != "varchar");
        let number = |expr: &Expr| match expr.as_literal()? {
            ScalarValue::Int32(number) => *number,
            _ => None,
        };
        while let Some(expr) = left.pop() {
            left.extend(self.compared.get(expr).filter(|_| met.insert(expr)).into_iter().flatten());
            let own = match (expr, called(expr)) {
                (Expr::Alias(alias), _) => {
                    left.push(&alias.expr);
                    continue;
                }
                _ if let Some(exprs) = self.behind(expr, &mut seen) => {
                    left.extend(exprs);
                    continue;
                }
                (_, Some(("modified", [_, numbers @ ..]))) => {
                    numbers.iter().map(number).collect::<Option<_>>()?
                }
                (_, Some((_, [inner]))) => converted(inner)?.modifiers.clone(),
                (Expr::Cast(cast), _) => converted(&cast.expr)?.modifiers.clone(),
                _ => stored(expr)?.modifiers.clone(),
            };
            (*found.get_or_insert_with(|| own.clone()) == own).then_some(())?;
        }
        found.filter(|it| !it.is_empty())
    }

    fn origin(&self, expr: &Expr) -> Option<(TableId, usize)> {
        let (mut left, mut seen, mut found) = (vec![expr], HashSet::new(), None);
        while let Some(expr) = left.pop() {
            match (expr, self.behind(expr, &mut seen)) {
                (Expr::Alias(alias), _) => left.push(&alias.expr),
                (_, Some(exprs)) => left.extend(exprs),
                _ => {
                    let own = *self.origins.get(expr.try_as_col()?)?;
                    (*found.get_or_insert(own) == own).then_some(())?;
                }
            }
        }
        found
    }

    /// Whether it comes of a number that no double may hold.
    fn is_long(&self, expr: &Expr) -> bool {
        self.takes_value_of(expr, |part| match part {
            Expr::Column(column) => self.long.contains(column),
            Expr::Literal(ScalarValue::LargeBinary(Some(bytes)), _) => {
                !Numeric::decode(bytes).is_a_double()
            }
            Expr::Literal(value, _) => {
                matches!(value, ScalarValue::Int64(_) | ScalarValue::List(_))
            }
            Expr::Placeholder(_) => true,
            _ => false,
        })
    }

    /// Whether it is a product of numbers that doubles hold. Any further digits come only of multiplying.
    fn is_product_of_short_numbers(&self, expr: &Expr) -> bool {
        self.takes_value_of(expr, |it| matches!(called(it), Some(("*", _)))) && !self.is_long(expr)
    }

    fn is_rounded(&self, expr: &Expr) -> bool {
        self.is_product_of_short_numbers(expr)
            || self.takes_value_of(expr, |part| self.rounds(part))
    }

    /// Whether its outermost step chooses its digits.
    fn rounds(&self, expr: &Expr) -> bool {
        expr.try_as_col().is_some_and(|it| self.derived.contains(it))
            || self.of_floats.contains(expr)
            || !self.whole.contains(expr) && INEXACT.contains(&name_of(expr))
    }

    /// Whether it is rounded, but a long number can also reach it past all that rounds.
    fn is_mixed(&self, expr: &Expr) -> bool {
        let (mut left, mut seen) = (vec![expr], HashSet::new());
        let mut has_long = false;
        while let Some(part) = left.pop().filter(|_| !has_long) {
            has_long = part.try_as_col().is_some_and(|it| self.mixed.contains(it));
            // No count has more digits than a double.
            if self.rounds(part) || name_of(part) == "count" {
                continue;
            }
            let mut sources = self.sources(part, &mut seen);
            let chooses = matches!(part, Expr::Case(_) | Expr::Column(_) | Expr::WindowFunction(_))
                || ["first_present", "greatest", "least"].contains(&name_of(part));
            if !chooses {
                sources.retain(|it| it.as_literal().is_none());
            }
            match sources.len() {
                1 => left.extend(sources),
                2.. if chooses => left.extend(sources),
                _ => has_long |= !self.is_rounded(part) && self.is_long(part),
            }
        }
        has_long && self.is_rounded(expr)
    }

    /// Whether any part that gives an expression its value passes a test. Conditions and keys only choose among values.
    fn takes_value_of(&self, expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
        let (mut left, mut seen) = (vec![expr], HashSet::new());
        while let Some(expr) = left.pop() {
            if test(expr) {
                return true;
            }
            left.extend(self.sources(expr, &mut seen));
        }
        false
    }

    /// The parts that give an expression its value directly.
    fn sources<'a>(&'a self, expr: &'a Expr, seen: &mut HashSet<Column>) -> Vec<&'a Expr> {
        let mut all = Vec::from_iter(self.behind(expr, seen).unwrap_or_default());
        match expr {
            Expr::Case(it) => {
                all.extend(it.when_then_expr.iter().map(|it| &*it.1));
                all.extend(it.else_expr.as_deref());
            }
            Expr::AggregateFunction(it) => all.extend(it.params.args.first()),
            // The third is the default of `lag` and `lead`.
            Expr::WindowFunction(it) => all.extend(it.params.args.iter().step_by(2)),
            _ => {
                let _ = expr.apply_children(|child| {
                    all.push(child);
                    Ok(TreeNodeRecursion::Continue)
                });
            }
        }
        all
    }

    /// Whether any part of what an expression is computed from passes a test.
    fn comes_of(&self, expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
        let (mut left, mut seen) = (vec![expr], HashSet::new());
        while let Some(expr) = left.pop() {
            let passes = |part: &Expr| {
                left.extend(self.behind(part, &mut seen).unwrap_or_default());
                Ok(test(part))
            };
            if expr.exists(passes).unwrap_or(false) {
                return true;
            }
        }
        false
    }
}
