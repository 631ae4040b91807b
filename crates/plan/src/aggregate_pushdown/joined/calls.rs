//! Divides each call of an aggregate into parts that the store works out below the joins, and a call above them.
//!
//! A call of the scan's own values takes a part from each group. A call of anything else has the same arguments for all the
//! rows of a group, and takes those as many times as the group has rows. Sums are exact, so both give the bits of the plain call.

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, lit};
use trefoil_dialect::fill::Filler;
use trefoil_dialect::{MAX, MIN, SUM, in_parts};

use crate::aggregate_pushdown::constants::steadiness;
use crate::aggregate_pushdown::functions::skips_nulls;
use crate::aggregate_pushdown::inline::with_columns;
use crate::aggregate_pushdown::position_in;
use crate::joins::path::{Path, is_foreign};

/// These give the same for their own results as for the rows, and for a row that comes twice.
const IDEMPOTENT: [&str; 7] =
    ["min", "max", "any_value", "bool_and", "bool_or", "bit_and", "bit_or"];

/// The name of the column that holds a part. It starts with an invisible character, as no column of a query would.
pub(super) fn part_name(at: usize) -> String {
    format!("\u{2063}part {at}")
}

pub(super) struct Divided {
    pub above: Expr,
    /// Whether that is a sum, where the call is a count.
    counts: bool,
}

impl Divided {
    /// The call's result, given that of the call above the joins.
    pub fn finished(&self, result: Expr) -> Expr {
        if self.counts { or_else(result, lit(0i64)) } else { result }
    }
}

pub(super) struct Calls<'a> {
    path: &'a Path<'a>,
    input: &'a DFSchema,
    /// The calls for the store, in terms of the scan's columns.
    pub parts: Vec<Expr>,
    /// What the calls above read of the joined rows.
    pub read_above: Vec<Expr>,
    /// Whether one has an argument of tags, which the store by itself would work out for each row.
    pub spares_formulas: bool,
}

impl<'a> Calls<'a> {
    pub fn new(path: &'a Path<'a>, input: &'a DFSchema) -> Self {
        Self { path, input, parts: Vec::new(), read_above: Vec::new(), spares_formulas: false }
    }

    /// The position of a call among the parts.
    pub fn part(&mut self, call: Expr) -> usize {
        position_in(&mut self.parts, call)
    }

    /// The position of the part that counts a group's rows.
    pub fn count(&mut self) -> usize {
        self.part(count(lit(1i64)))
    }

    /// How many rows a joined row stands for. One that an outer join has made up stands for itself.
    fn repeats(&mut self) -> Expr {
        let rows = Column::from_name(part_name(self.count())).into();
        if self.path.padded_levels().next().is_some() { or_else(rows, lit(1i64)) } else { rows }
    }

    pub fn divide(&mut self, call: &Expr) -> Option<Divided> {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
        let mut own = call.clone();
        let filter = own.params.filter.take();
        let (mut below, mut above) = (Vec::new(), Vec::new());
        for condition in filter.iter().flat_map(|it| split_conjunction(it)) {
            if self.varies(condition)? { &mut below } else { &mut above }.push(condition.clone());
        }
        self.read_above.extend(above.iter().cloned());
        let varies = self.varies(&Expr::AggregateFunction(own.clone()))?;
        own.params.filter = conjunction(below).map(Box::new);

        let mut above = conjunction(above);
        let (mut whole, counts) = match varies {
            true => self.of_values(own, &mut above)?,
            false => self.of_constants(own, &mut above)?,
        };
        whole.params.filter = above.map(Box::new);
        Some(Divided { above: Expr::AggregateFunction(whole), counts })
    }

    /// Whether an expression reads a value of the scan, or its time other than by buckets.
    fn varies(&self, expr: &Expr) -> Option<bool> {
        Some(steadiness(&self.path.traced(expr, 0)?, self.path.table).is_none())
    }

    /// For a call whose arguments are the same throughout a group.
    fn of_constants(
        &mut self,
        mut call: AggregateFunction,
        filter: &mut Option<Expr>,
    ) -> Option<(AggregateFunction, bool)> {
        let mut passing = None;
        if let Some(test) = call.params.filter.take() {
            let mut counted = plain(count(lit(1i64)))?;
            counted.params.filter = Some(test);
            let rows = passing.insert(self.below(counted)?).clone();
            *filter = conjunction(filter.take().into_iter().chain([rows.gt(lit(0i64))]));
        }
        let whole = Expr::AggregateFunction(call.clone());
        self.read_above.push(whole.clone());
        let (name, params) = (call.func.name(), &call.params);
        let reads_columns = self.path.traced(&whole, 0)?.any_column_refs();
        self.spares_formulas |= reads_columns && !params.distinct;
        if params.distinct || IDEMPOTENT.contains(&name) || ["first", "last"].contains(&name) {
            return Some((call, false));
        }
        if let ("count", [counted]) = (name, &params.args[..]) {
            let is_there = counted.as_literal().is_some_and(|it| !it.is_null());
            let test = (!is_there).then(|| counted.clone().is_not_null());
            *filter = conjunction(filter.take().into_iter().chain(test));
            return Some((plain(SUM.call(vec![passing.unwrap_or_else(|| self.repeats())]))?, true));
        }
        params.order_by.iter().all(|key| key.asc).then_some(())?;
        let rest = [passing.unwrap_or_else(|| self.repeats()), lit(ScalarValue::LargeBinary(None))];
        Some((plain(in_parts(name)?.whole.call([&params.args[..], &rest].concat()))?, false))
    }

    /// For a call that reads the scan's values.
    fn of_values(
        &mut self,
        mut call: AggregateFunction,
        filter: &mut Option<Expr>,
    ) -> Option<(AggregateFunction, bool)> {
        (!call.params.distinct).then_some(())?;
        let choice = self.without_choice(&mut call)?;
        if let Some((guard, None)) = &choice {
            *filter = conjunction(filter.take().into_iter().chain([guard.clone()]));
        }
        let otherwise = choice.and_then(|(guard, otherwise)| Some((guard, otherwise?)));
        let (function, params) = (call.func.clone(), call.params.clone());
        let is_exact = |it: &Expr| {
            matches!(it.get_type(self.input), Ok(DataType::Int64 | DataType::Decimal128(..)))
        };
        let whole = match (function.name(), &params.args[..], &otherwise) {
            ("count", _, None) => return Some((plain(SUM.call(vec![self.below(call)?]))?, true)),
            ("sum", [number], None) if is_exact(number) => SUM.call(vec![self.below(call)?]),
            (name, _, None) if IDEMPOTENT.contains(&name) => function.call(vec![self.below(call)?]),
            (name @ ("first" | "last"), [_, time], None) => {
                matches!(time.get_type(self.input), Ok(DataType::Timestamp(..))).then_some(())?;
                let mut end = call.clone();
                end.func = if name == "first" { MIN.clone() } else { MAX.clone() };
                end.params.args.remove(0);
                function.call(vec![self.below(call)?, self.below(end)?])
            }
            (name, arguments, _) => {
                let steps = in_parts(name).filter(|_| params.order_by.iter().all(|it| it.asc))?;
                let blank = |it: &Expr| match it.as_literal() {
                    Some(_) => Some(it.clone()),
                    None => ScalarValue::try_new_null(&it.get_type(self.input).ok()?).ok().map(lit),
                };
                let mut arguments: Vec<_> = arguments.iter().map(blank).collect::<Option<_>>()?;
                let part = self.below(AggregateFunction { func: steps.part.clone(), ..call })?;
                match otherwise {
                    None => arguments.extend([lit(0i64), part]),
                    Some((guard, otherwise)) => {
                        let nothing = arguments.pop()?;
                        let other = choose(guard.clone(), nothing, Some(otherwise));
                        arguments = vec![other, self.repeats(), choose(guard, part, None)];
                    }
                }
                steps.whole.call(arguments)
            }
        };
        Some((plain(whole)?, false))
    }

    /// Takes the `CASE` from around a call's only argument, if the other sides of the joins decide it. Returns its
    /// condition, and what it gives otherwise unless that is null.
    fn without_choice(
        &mut self,
        call: &mut AggregateFunction,
    ) -> Option<Option<(Expr, Option<Expr>)>> {
        let [Expr::Case(Case { expr: None, when_then_expr, else_expr })] = &call.params.args[..]
        else {
            return Some(None);
        };
        let [(guard, value)] = &when_then_expr[..] else { return Some(None) };
        if !is_foreign(&self.path.traced(guard, 0)?) || self.varies(guard)? {
            return Some(None);
        }
        let (guard, value) = ((**guard).clone(), (**value).clone());
        let otherwise = else_expr.as_deref().filter(|it| !is_null(it)).cloned();
        // What it gives otherwise counts for each row of a group, and so no row may be left out by its value.
        (skips_nulls(call) && (otherwise.is_none() || call.params.filter.is_none()))
            .then_some(())?;
        let is_padded = self.path.padded_levels().next().is_some();
        (!is_padded || otherwise.is_none()).then_some(())?;
        self.read_above.extend([guard.clone()].into_iter().chain(otherwise.clone()));
        call.params.args[0] = value;
        Some(Some((guard, otherwise)))
    }

    /// Asks for a call as a part, and returns its column.
    fn below(&mut self, call: AggregateFunction) -> Option<Expr> {
        let call = Expr::AggregateFunction(call);
        self.path.padded_levels().all(|level| self.ignores_padding(&call, level)).then_some(())?;
        let traced = self.path.traced(&call, 0).filter(|it| !is_foreign(it))?;
        Some(Column::from_name(part_name(self.part(traced))).into())
    }

    /// Whether a call is none the wiser for the rows that an outer join makes up, which will have no part.
    fn ignores_padding(&self, call: &Expr, level: usize) -> bool {
        let null = |column: &Column| {
            ScalarValue::try_new_null(&self.path.type_at(column, level)?).ok().map(lit)
        };
        let padded = self.path.traced_between(call, 0, level).and_then(|it| with_columns(it, null));
        let Some(Ok(Expr::AggregateFunction(call))) =
            padded.map(|it| Filler::new(&|_| None).expr(it))
        else {
            return false;
        };
        let (params, name) = (&call.params, call.func.name());
        let fails = |test: &Expr| is_null(test) || *test == lit(false);
        params.filter.as_deref().is_some_and(fails)
            || params.args.first().is_some_and(is_null) && skips_nulls(&call)
            || params.args.last().is_some_and(is_null) && ["first", "last"].contains(&name)
    }
}

fn plain(call: Expr) -> Option<AggregateFunction> {
    if let Expr::AggregateFunction(call) = call { Some(call) } else { None }
}

fn is_null(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(ScalarValue::is_null)
}

fn choose(guard: Expr, value: Expr, otherwise: Option<Expr>) -> Expr {
    Expr::Case(Case::new(None, vec![(guard.into(), value.into())], otherwise.map(Box::new)))
}

fn or_else(value: Expr, otherwise: Expr) -> Expr {
    choose(value.clone().is_not_null(), value, Some(otherwise))
}
