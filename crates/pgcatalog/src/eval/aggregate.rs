//! Aggregates, and the window functions that number rows.

use std::collections::BTreeSet;

use sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArgumentClause, FunctionArgumentList, OrderByExpr,
    WindowSpec, WindowType,
};
use trefoil_model::{ErrorKind, Result};
use trefoil_scalar::{Numeric, Type};

use super::call::arguments;
use super::expr::array_of;
use super::query::{Direction, compare};
use super::{Binder, Env, Key, Scalar};
use crate::types::Ty;
use crate::{Value, unsupported};

const AGGREGATES: &[&str] =
    &["count", "sum", "min", "max", "bool_and", "every", "bool_or", "array_agg", "string_agg"];

/// The result for the arguments of each row, in order.
type Finish = fn(&[&[Value]]) -> Option<Value>;

pub(super) struct Aggregate {
    /// Its arguments, and then the keys of its `ORDER BY`.
    inputs: Vec<Scalar>,
    order: Vec<Direction>,
    filter: Option<Scalar>,
    is_distinct: bool,
    skips_nulls: bool,
    finish: Finish,
}

impl Aggregate {
    /// What the current row adds to it, if anything.
    pub fn input(&self, env: &Env) -> Result<Option<Vec<Value>>> {
        if !self.filter.as_ref().map_or(Ok(true), |filter| filter.is_true(env))? {
            return Ok(None);
        }
        let input = env.row(&self.inputs)?;
        Ok((!self.skips_nulls || !input.first().is_some_and(Value::is_null)).then_some(input))
    }

    pub fn result(&self, mut inputs: Vec<Vec<Value>>) -> Value {
        if self.is_distinct {
            let distinct: BTreeSet<_> = inputs.into_iter().map(Key).collect();
            inputs = distinct.into_iter().map(|key| key.0).collect();
        }
        inputs.sort_by(|left, right| compare(left, right, &self.order));
        (self.finish)(&inputs.iter().map(Vec::as_slice).collect::<Vec<_>>()).into()
    }
}

pub(super) struct Window {
    /// The keys of its `PARTITION BY`, and then those of its `ORDER BY`.
    pub keys: Vec<Scalar>,
    order: Vec<Direction>,
    partition_keys: usize,
    /// Picks the result among a row's number, its rank and its dense rank.
    result: usize,
}

impl Window {
    /// The result for each row, from the keys of each.
    pub fn results(&self, keys: &[Vec<Value>]) -> Vec<Value> {
        let mut sorted: Vec<_> = (0..keys.len()).collect();
        sorted.sort_by(|&left, &right| compare(&keys[left], &keys[right], &self.order));
        let agree = |order| {
            move |&left: &usize, &right: &usize| compare(&keys[left], &keys[right], order).is_eq()
        };
        let mut results = vec![Value::Null; keys.len()];
        for partition in sorted.chunk_by(agree(&self.order[..self.partition_keys])) {
            let mut before = 0;
            for (peers, dense_rank) in partition.chunk_by(agree(&self.order)).zip(1..) {
                for (&row, number) in peers.iter().zip(before + 1..) {
                    results[row] = [number, before + 1, dense_rank][self.result].into();
                }
                before += peers.len();
            }
        }
        results
    }
}

impl Binder {
    /// The result of a call, if it is of one of these kinds.
    pub(super) fn aggregate_or_window(
        &mut self,
        name: &str,
        call: &Function,
        list: &FunctionArgumentList,
    ) -> Result<Option<Scalar>> {
        if call.over.is_none() && !AGGREGATES.contains(&name) {
            return Ok(None);
        }
        if !self.scope().may_hoist {
            return Err(
                ErrorKind::InvalidQuery.error(format!("{name} is not allowed in that place"))
            );
        }
        let numbering = ["row_number", "rank", "dense_rank"].iter().position(|it| *it == name);
        let (cursor, result) = match (&call.over, numbering) {
            (None, _) => {
                let ((aggregate, ty), reads) = self.tracked(|binder| {
                    binder.row_by_row(|binder| binder.aggregate(name, call, list))
                })?;
                let aggregates = &mut self.scope().aggregates;
                if reads.last().is_some_and(|&newest| newest < aggregates.cursor) {
                    return Err(unsupported("an aggregate of an outer query's rows"));
                }
                (aggregates.cursor, aggregates.add(aggregate, ty))
            }
            (
                Some(WindowType::WindowSpec(spec @ WindowSpec { window_name: None, .. })),
                Some(result),
            ) => {
                let mut keys = self.exprs(&spec.partition_by)?;
                let mut order: Vec<_> = (0..keys.len()).map(Direction::ascending).collect();
                order.extend(self.sort_keys(&spec.order_by, &mut keys)?);
                let window =
                    Window { keys, order, partition_keys: spec.partition_by.len(), result };
                let windows = &mut self.scope().windows;
                (windows.cursor, windows.add(window, Type::Int8.into()))
            }
            _ => return Err(unsupported(call)),
        };
        self.reads.push(cursor);
        Ok(Some(result))
    }

    /// Binds the keys of an `ORDER BY` at the end of `scalars`.
    fn sort_keys(
        &mut self,
        keys: &[OrderByExpr],
        scalars: &mut Vec<Scalar>,
    ) -> Result<Vec<Direction>> {
        let direction = |key: &OrderByExpr| {
            scalars.push(self.expr(&key.expr)?);
            Ok(Direction::of(key, scalars.len() - 1))
        };
        keys.iter().map(direction).collect()
    }

    fn aggregate(
        &mut self,
        name: &str,
        call: &Function,
        list: &FunctionArgumentList,
    ) -> Result<(Aggregate, Ty)> {
        let mut inputs = self.exprs(arguments(&list.args)?)?;
        for input in &mut inputs {
            if input.ty.is_unknown() || name == "string_agg" {
                *input = self.coerce(input.clone(), Type::Text)?;
            }
        }
        let (ty, finish): (Ty, Finish) =
            match (name, &inputs.iter().map(|it| it.ty).collect::<Vec<_>>()[..]) {
                ("count", [] | [_]) => (Type::Int8.into(), |rows| Some(rows.len().into())),
                ("sum", [ty]) if matches!(ty.base, Type::Int2 | Type::Int4) => {
                    (Type::Int8.into(), |rows| {
                        firsts(rows).map(Value::int).reduce(|a, b| a + b).map(Value::Int)
                    })
                }
                ("sum", [ty]) if ty.base == Type::Int8 => (Type::Numeric.into(), |rows| {
                    let sum = firsts(rows).map(|it| i128::from(it.int())).reduce(|a, b| a + b)?;
                    Some(Numeric::parse(&sum.to_string()).ok()?.into())
                }),
                ("min", &[ty]) => {
                    (plain(ty), |rows| firsts(rows).min_by(|a, b| a.compare(b)).cloned())
                }
                ("max", &[ty]) => {
                    (plain(ty), |rows| firsts(rows).max_by(|a, b| a.compare(b)).cloned())
                }
                ("bool_and" | "every", &[ty]) if ty.base == Type::Bool => {
                    (ty, |rows| firsts(rows).map(Value::bool).min().map(Value::Bool))
                }
                ("bool_or", &[ty]) if ty.base == Type::Bool => {
                    (ty, |rows| firsts(rows).map(Value::bool).max().map(Value::Bool))
                }
                ("array_agg", &[ty]) => (array_of(ty)?, |rows| {
                    (!rows.is_empty()).then(|| firsts(rows).cloned().collect::<Vec<_>>().into())
                }),
                ("string_agg", [_, _]) => (Type::Text.into(), |rows| {
                    let later = rows.iter().skip(1).flat_map(|row| [&row[1], &row[0]]);
                    let texts =
                        [&rows.first()?[0]].into_iter().chain(later).filter_map(Value::non_null);
                    Some(texts.map(Value::text).collect::<String>().into())
                }),
                _ => return Err(unsupported(call)),
            };
        let ty = ty.made_from(inputs.iter().map(|it| it.ty));
        let order = match &list.clauses[..] {
            [] => Vec::new(),
            [FunctionArgumentClause::OrderBy(keys)] => self.sort_keys(keys, &mut inputs)?,
            _ => return Err(unsupported(call)),
        };
        let filter = call.filter.as_ref().map(|filter| self.condition(filter)).transpose()?;
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let skips_nulls = name != "array_agg";
        Ok((Aggregate { inputs, order, filter, is_distinct, skips_nulls, finish }, ty))
    }
}

fn firsts<'a>(rows: &'a [&[Value]]) -> impl Iterator<Item = &'a Value> {
    rows.iter().map(|row| &row[0])
}

fn plain(ty: Ty) -> Ty {
    let holds_names = ty.element().is_some() && ty.alias == Some(crate::types::Alias::Name);
    if holds_names { ty } else { ty.base.into() }
}
