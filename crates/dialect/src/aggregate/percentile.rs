//! Percentiles: exact ones, which [keep](super::kept) every value, and approximate ones, which keep a sketch.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, plan_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use trefoil_exact::{Sketch, interpolate, rank, unrank};

use super::fold::{Accumulators, Fold, decode};
use super::function::{Definition, Order, constant};
use super::kept::Kept;
use super::keys::{Keys, Listed, with_keys};
use super::parts::{Divisible, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Method {
    /// Between the two nearest values.
    Continuous,
    /// The first value at or past the fraction.
    Discrete,
    /// As `Continuous`, from a sketch.
    Approximate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Percentile {
    /// `f(value)`.
    Median(Method),
    /// `f(fraction) WITHIN GROUP (ORDER BY value)`, which reaches here as `f(value, fraction)`.
    At(Method),
}

impl Definition for Percentile {
    fn takes(&self) -> &'static str {
        match self {
            Self::Median(_) => "one number",
            Self::At(_) => "one fraction, followed by WITHIN GROUP (ORDER BY a number)",
        }
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        let number = |t: &DataType| (t.is_numeric() || t.is_null()).then_some(DataType::Float64);
        match (self, types) {
            (Self::At(Method::Discrete), [any, fraction]) => {
                Some(vec![any.clone(), number(fraction)?])
            }
            (Self::Median(_), [_]) | (Self::At(_), [_, _]) => types.iter().map(number).collect(),
            _ => None,
        }
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        self.fold_in(Step::AtOnce, args)
    }

    fn order(&self) -> Order {
        if matches!(self, Self::At(_)) { Order::WithinGroup } else { Order::None }
    }
}

/// Only the approximate ones are ever divided.
impl Divisible for Percentile {
    fn fold_in(&self, step: Step, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        let (method, fraction) = match *self {
            Self::Median(method) => (method, 0.5),
            Self::At(method) => match constant(args, 1)? {
                ScalarValue::Float64(Some(fraction @ 0.0..=1.0)) => (method, fraction),
                other => return plan_err!("percentile value {other} is not between 0 and 1"),
            },
        };
        let descending = args.order_bys.first().is_some_and(|key| key.options.descending);
        let place = Place { fraction, descending };
        Ok(match method {
            Method::Continuous => Arc::new(Continuous(place)),
            Method::Discrete => {
                with_keys!(args.return_type(), |keys| Arc::new(Discrete(keys, place)))
            }
            Method::Approximate => {
                step.of(Approximate(if descending { 1.0 - fraction } else { fraction }))
            }
        })
    }
}

/// Whether two calls are exact percentiles that differ only in where they look among the values.
pub fn keep_the_same(a: &AggregateFunctionExpr, b: &AggregateFunctionExpr) -> bool {
    ["percentile_cont", "percentile_disc"].contains(&a.fun().name())
        && a.fun() == b.fun()
        && (a.is_distinct(), b.is_distinct()) == (false, false)
        && a.expressions().first() == b.expressions().first()
}

#[derive(Clone, Copy, Debug)]
struct Place {
    fraction: f64,
    descending: bool,
}

impl Place {
    /// The key that would be at `index` if they were sorted.
    fn select<K: Listed + Clone + Ord + std::hash::Hash>(
        self,
        keys: &mut Kept<K>,
        index: usize,
    ) -> &K {
        keys.select(if self.descending { keys.len() - 1 - index } else { index })
    }
}

fn doubles(args: &[ArrayRef]) -> ScalarBuffer<f64> {
    args[0].as_primitive::<Float64Type>().values().clone()
}

#[derive(Debug)]
struct Continuous(Place);

impl Fold for Continuous {
    /// The ranks of the values.
    type State = Kept<i64>;
    type Rows = ScalarBuffer<f64>;
    const GROWS: bool = true;
    const PICKS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok(doubles(args))
    }

    fn add(&self, kept: &mut Kept<i64>, rows: &Self::Rows, row: usize) {
        kept.extend([rank(rows[row])]);
    }

    fn add_run(&self, kept: &mut Kept<i64>, rows: &Self::Rows, run: Range<usize>) {
        kept.extend(rows[run].iter().copied().map(rank));
    }

    fn add_picked(&self, kept: &mut Kept<i64>, rows: &Self::Rows, picks: &[u32]) {
        kept.extend(picks.iter().map(|&row| rank(rows[row as usize])));
    }

    fn merge(&self, kept: &mut Kept<i64>, other: &Kept<i64>) {
        kept.merge(other);
    }

    fn tidy(&self, kept: &mut Kept<i64>) {
        kept.tidy();
    }

    fn finish(&self, states: &mut [Kept<i64>]) -> Result<ArrayRef> {
        let results = states.iter_mut().map(|ranks| {
            let position = self.0.fraction * ranks.len().checked_sub(1)? as f64;
            let [from, to] = [position.floor(), position.ceil()]
                .map(|index| unrank(*self.0.select(ranks, index as usize)));
            Some(interpolate(from, to, position.fract()))
        });
        Ok(Arc::new(results.collect::<Float64Array>()))
    }

    fn heap_bytes(kept: &Kept<i64>) -> usize {
        kept.bytes()
    }
}

#[derive(Debug)]
struct Discrete<K>(K, Place);

impl<K: Keys> Fold for Discrete<K> {
    type State = Kept<K::Key>;
    type Rows = K::Column;
    const GROWS: bool = true;
    const PICKS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<K::Column> {
        self.0.read(&args[0])
    }

    fn add(&self, kept: &mut Self::State, column: &K::Column, row: usize) {
        kept.extend([K::key(column, row)]);
    }

    fn add_picked(&self, kept: &mut Self::State, column: &K::Column, picks: &[u32]) {
        kept.extend(picks.iter().map(|&row| K::key(column, row as usize)));
    }

    fn merge(&self, kept: &mut Self::State, other: &Self::State) {
        kept.merge(other);
    }

    fn tidy(&self, kept: &mut Self::State) {
        kept.tidy();
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        self.0.values(states.iter_mut().map(|keys| {
            let index = ((self.1.fraction * keys.len() as f64).ceil() as usize).saturating_sub(1);
            (index < keys.len()).then(|| self.1.select(keys, index))
        }))
    }

    fn heap_bytes(kept: &Self::State) -> usize {
        kept.bytes()
    }
}

#[derive(Debug)]
struct Approximate(f64);

impl Fold for Approximate {
    type State = Sketch;
    type Rows = ScalarBuffer<f64>;
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok(doubles(args))
    }

    #[inline]
    fn add(&self, sketch: &mut Sketch, rows: &Self::Rows, row: usize) {
        sketch.add(rows[row]);
    }

    fn add_run(&self, sketch: &mut Sketch, rows: &Self::Rows, run: Range<usize>) {
        sketch.add_all(&rows[run]);
    }

    fn merge(&self, sketch: &mut Sketch, other: &Sketch) {
        sketch.merge(other.clone());
    }

    fn merge_encoded<'a>(
        &self,
        sketch: &mut Sketch,
        others: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        let merged = sketch.merge_all(&others.map(decode).collect::<Result<Vec<_>>>()?);
        merged.ok_or_else(|| exec_datafusion_err!("a percentile's state is garbled"))
    }

    fn tidy(&self, sketch: &mut Sketch) {
        sketch.tidy();
    }

    fn finish(&self, states: &mut [Sketch]) -> Result<ArrayRef> {
        let results = states.iter_mut().map(|sketch| {
            sketch.tidy();
            sketch.percentile(self.0)
        });
        Ok(Arc::new(results.collect::<Float64Array>()))
    }

    #[inline]
    fn heap_bytes(sketch: &Sketch) -> usize {
        sketch.heap_bytes()
    }
}
