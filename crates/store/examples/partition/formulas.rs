//! The formulas of varied panels, as the SQL layer would compile them.

use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array, LargeBinaryArray};
use arrow::datatypes::{DataType, Float64Type};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_exact::{Distinct, Divisor, Moments, Sketch};
use trefoil_model::Result;
use trefoil_store::{Accumulator, Arithmetic, Compiled, Outline, Step, declined};

/// Whether a tag has this value.
pub struct Equals(pub String);

impl Compiled for Equals {
    fn data_type(&self) -> &DataType {
        &DataType::Boolean
    }

    fn evaluate(&self, columns: Vec<ArrayRef>, _: usize) -> Result<ArrayRef> {
        Ok(Arc::new(BooleanArray::from_unary(columns[0].as_string_view(), |it| it == self.0)))
    }

    fn accumulator(&self) -> Result<Box<dyn Accumulator>> {
        Err(declined("it is no call"))
    }

    fn of_nothing(&self) -> Result<ArrayRef> {
        Err(declined("it is no call"))
    }
}

/// The state of an aggregate function.
pub trait State: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    fn add(&mut self, values: &[f64]);
    fn merge(&mut self, others: &[&[u8]]) -> Option<()>;
    fn without(self, some: &Self) -> Option<Self>;
    fn tidy(&mut self) {}
    fn result(&self) -> Option<f64>;
}

impl State for Moments {
    fn add(&mut self, values: &[f64]) {
        self.add_all(values.iter().copied());
    }

    fn merge(&mut self, others: &[&[u8]]) -> Option<()> {
        others.iter().try_for_each(|it| postcard::from_bytes(it).ok().map(|it| self.merge(&it)))
    }

    fn result(&self) -> Option<f64> {
        self.deviation(Divisor::Sample)
    }

    fn without(self, some: &Self) -> Option<Self> {
        self.without(some)
    }
}

impl State for Sketch {
    fn add(&mut self, values: &[f64]) {
        self.add_all(values);
    }

    fn merge(&mut self, others: &[&[u8]]) -> Option<()> {
        self.merge_all(&decoded(others)?)
    }

    fn tidy(&mut self) {
        self.tidy();
    }

    fn result(&self) -> Option<f64> {
        self.percentile(0.9)
    }

    fn without(self, some: &Self) -> Option<Self> {
        self.without(some)
    }
}

impl State for Distinct {
    fn add(&mut self, values: &[f64]) {
        self.add_doubles(values);
    }

    fn merge(&mut self, others: &[&[u8]]) -> Option<()> {
        self.merge_all(&decoded(others)?);
        Some(())
    }

    fn without(self, _: &Self) -> Option<Self> {
        None
    }

    fn result(&self) -> Option<f64> {
        Some(self.clone().count() as f64)
    }
}

fn decoded<'a, T: Deserialize<'a>>(states: &[&'a [u8]]) -> Option<Vec<T>> {
    states.iter().map(|it| postcard::from_bytes(it).ok()).collect()
}

/// Arithmetic on the value, or a call of that which has states like `S`.
pub struct OfValue<S> {
    steps: Arc<[Step]>,
    outline: Option<Outline>,
    state: PhantomData<S>,
}

impl<S> OfValue<S> {
    pub fn new(steps: &[Step], outline: Option<fn(Arithmetic) -> Outline>) -> Self {
        let arithmetic = steps.iter().copied().try_fold(Arithmetic::default(), Arithmetic::then);
        let outline = outline.zip(arithmetic).map(|(outline, it)| outline(it));
        Self { steps: steps.into(), outline, state: PhantomData }
    }
}

fn compute(steps: &[Step], values: &ArrayRef) -> Float64Array {
    let next = |values: Float64Array, step: &Step| match *step {
        Step::Add(it) => values.unary(|value| value + it),
        Step::Multiply(it) => values.unary(|value| value * it),
        Step::Divide(it) => values.unary(|value| value / it),
        Step::Absolute => values.unary(f64::abs),
        Step::AtLeast(it) => values.unary(|value| value.max(it)),
        Step::AtMost(it) => values.unary(|value| value.min(it)),
    };
    steps.iter().fold(values.as_primitive::<Float64Type>().clone(), next)
}

impl<S: State> Compiled for OfValue<S> {
    fn data_type(&self) -> &DataType {
        &DataType::Float64
    }

    fn evaluate(&self, columns: Vec<ArrayRef>, _: usize) -> Result<ArrayRef> {
        Ok(Arc::new(compute(&self.steps, &columns[0])))
    }

    fn outline(&self) -> Option<&Outline> {
        self.outline.as_ref()
    }

    fn without(&self, state: &[u8], some: &[u8]) -> Option<Vec<u8>> {
        let [state, some] = [state, some].map(|bytes| postcard::from_bytes::<S>(bytes).ok());
        postcard::to_stdvec(&state?.without(&some?)?).ok()
    }

    fn accumulator(&self) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(States::<S>(self.steps.clone(), Vec::new())))
    }

    fn of_nothing(&self) -> Result<ArrayRef> {
        Ok(Arc::new(Float64Array::new_null(1)))
    }
}

struct States<S>(Arc<[Step]>, Vec<S>);

impl<S: State> Accumulator for States<S> {
    fn add(&mut self, columns: Vec<ArrayRef>, groups: &[usize], count: usize) -> Result<()> {
        self.1.resize_with(count, S::default);
        let values = compute(&self.0, &columns[0]);
        let mut rest = &values.values()[..];
        for same in groups.chunk_by(|a, b| a == b) {
            self.1[same[0]].add(rest.split_off(..same.len()).unwrap_or_default());
        }
        Ok(())
    }

    fn merge(&mut self, states: LargeBinaryArray, groups: &[usize], count: usize) -> Result<()> {
        self.1.resize_with(count, S::default);
        let mut states = states.iter().flatten();
        for same in groups.chunk_by(|a, b| a == b) {
            let others = Vec::from_iter(states.by_ref().take(same.len()));
            self.1[same[0]].merge(&others).ok_or_else(|| declined("a state is garbled"))?;
        }
        Ok(())
    }

    fn states(mut self: Box<Self>) -> Result<LargeBinaryArray> {
        self.1.iter_mut().for_each(S::tidy);
        let states = self.1.iter().map(|state| postcard::to_stdvec(state).map_err(declined));
        Ok(LargeBinaryArray::from_iter_values(states.collect::<Result<Vec<_>>>()?))
    }

    fn finish(self: Box<Self>) -> Result<ArrayRef> {
        Ok(Arc::new(Float64Array::from_iter(self.1.iter().map(S::result))))
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.1[..])
    }
}
