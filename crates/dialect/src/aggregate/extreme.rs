//! `min` and `max`, and `first` and `last`, which give the value that goes with an extreme time.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::function::AccumulatorArgs;

use super::fold::{Accumulators, Fold};
use super::function::Definition;
use super::keys::{Keys, Listed, wins, with_keys};

/// `max(value)` or `min(value)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Extreme<const GREATEST: bool>;

impl<const GREATEST: bool> Definition for Extreme<GREATEST> {
    fn takes(&self) -> &'static str {
        "one value"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        (types.len() == 1).then(|| types.to_vec())
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(with_keys!(args.return_type(), |keys| Arc::new(Best::<_, GREATEST>(keys))))
    }
}

#[derive(Debug)]
struct Best<K, const GREATEST: bool>(K);

impl<K: Keys, const GREATEST: bool> Fold for Best<K, GREATEST> {
    type State = Option<K::Key>;
    type Rows = K::Column;

    fn read(&self, args: &[ArrayRef]) -> Result<K::Column> {
        self.0.read(&args[0])
    }

    #[inline]
    fn add(&self, best: &mut Self::State, column: &K::Column, row: usize) {
        if best.as_ref().is_none_or(|best| wins::<GREATEST>(K::compare(column, row, best))) {
            *best = Some(K::key(column, row));
        }
    }

    fn add_run(&self, best: &mut Self::State, column: &K::Column, run: Range<usize>) {
        self.merge(best, &K::extreme::<GREATEST>(column, run));
    }

    fn merge(&self, best: &mut Self::State, other: &Self::State) {
        if let Some(key) = other
            && best.as_ref().is_none_or(|best| wins::<GREATEST>(key.cmp(best)))
        {
            best.clone_from(other);
        }
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        self.0.values(states.iter().map(Option::as_ref))
    }

    #[inline]
    fn heap_bytes(best: &Self::State) -> usize {
        best.as_ref().map_or(0, Listed::heap_bytes)
    }
}

/// `last(value, time)` or `first(value, time)`. The time can be of any type.
///
/// Of the rows at the extreme time, `last` gives `max(value)` and `first` gives `min(value)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AtExtreme<const GREATEST: bool>;

impl<const GREATEST: bool> Definition for AtExtreme<GREATEST> {
    fn takes(&self) -> &'static str {
        "a value and the time to order it by"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        (types.len() == 2).then(|| types.to_vec())
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(with_keys!(args.expr_fields[1].data_type(), |times| {
            with_keys!(args.return_type(), |values| {
                Arc::new(BestAt { times, values: Best::<_, GREATEST>(values) })
            })
        }))
    }
}

#[derive(Debug)]
struct BestAt<T, V, const GREATEST: bool> {
    times: T,
    values: Best<V, GREATEST>,
}

impl<T: Keys, V: Keys, const GREATEST: bool> Fold for BestAt<T, V, GREATEST> {
    /// The extreme time, and the extreme value at that time.
    type State = (Option<T::Key>, Option<V::Key>);
    type Rows = (T::Column, V::Column, Option<NullBuffer>);

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        Ok((self.times.read(&args[1])?, self.values.read(args)?, args[0].logical_nulls()))
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        args[1].logical_nulls()
    }

    #[inline]
    fn add(
        &self,
        (time, value): &mut Self::State,
        (times, values, nulls): &Self::Rows,
        row: usize,
    ) {
        match time.as_ref().map(|time| T::compare(times, row, time)) {
            Some(Ordering::Equal) => {}
            Some(ordering) if !wins::<GREATEST>(ordering) => return,
            _ => (*time, *value) = (Some(T::key(times, row)), None),
        }
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            self.values.add(value, values, row);
        }
    }

    fn merge(&self, state: &mut Self::State, other: &Self::State) {
        let Some(other_time) = &other.0 else { return };
        match state.0.as_ref().map(|time| other_time.cmp(time)) {
            Some(Ordering::Equal) => self.values.merge(&mut state.1, &other.1),
            Some(ordering) if !wins::<GREATEST>(ordering) => {}
            _ => state.clone_from(other),
        }
    }

    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef> {
        self.values.0.values(states.iter().map(|(_, value)| value.as_ref()))
    }

    #[inline]
    fn heap_bytes((time, value): &Self::State) -> usize {
        time.as_ref().map_or(0, Listed::heap_bytes) + value.as_ref().map_or(0, Listed::heap_bytes)
    }
}
