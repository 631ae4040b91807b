//! `count(DISTINCT number)`, with a state that is quick to keep in tiles and to merge.
//!
//! DataFusion's keeps a hash set for each group, which every refresh would fill again from each tile.
//! This keeps the numbers in order, so that merging tiles is merging sorted lists.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_exact::tally;

use super::fold::{Accumulators, Fold};
use super::function::Definition;
use super::keys::{Floats, Keys, Listed, Words};

/// Numbers are sorted in once at least so many wait.
const WAITING: usize = 1024;
const FEW_RUNS: usize = 16;

/// Floats are told apart by their bits, so they must have been made canonical.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CountDistinct;

impl Definition for CountDistinct {
    fn takes(&self) -> &'static str {
        "one float, integer or time"
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        let [ty] = types else { return None };
        let fits =
            ty.is_floating() || ty.is_signed_integer() || matches!(ty, DataType::Timestamp(..));
        fits.then(|| types.to_vec())
    }

    fn returns(&self, _: &[DataType]) -> DataType {
        DataType::Int64
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        Ok(match args.expr_fields[0].data_type().clone() {
            ty if ty.is_floating() => Arc::new(Counting(Floats(ty))),
            ty => Arc::new(Counting(Words(ty))),
        })
    }

    fn of_nothing(&self) -> Option<ScalarValue> {
        Some(0i64.into())
    }
}

/// The first `sorted` keys are in order, and differ.
#[derive(Clone, Debug, Default)]
struct Set {
    keys: Vec<i64>,
    sorted: usize,
}

impl Set {
    fn extend(&mut self, keys: impl Iterator<Item = i64>) {
        self.keys.extend(keys);
        if self.keys.len() - self.sorted >= self.sorted.max(WAITING) {
            self.tidy();
        }
    }

    fn tidy(&mut self) {
        let new = &self.keys[self.sorted..];
        if new.is_empty() {
            return;
        }
        // What comes from other states is in a few runs, which the sort only merges.
        if new.windows(2).filter(|pair| pair[0] > pair[1]).count() > FEW_RUNS {
            let new = tally(new);
            self.keys.splice(self.sorted.., new.into_iter().map(|(key, _)| key));
        }
        self.keys.sort();
        self.keys.dedup();
        self.keys.shrink_to(2 * self.keys.len());
        self.sorted = self.keys.len();
    }
}

impl Serialize for Set {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tidied = Cow::Borrowed(self);
        if self.sorted < self.keys.len() {
            tidied.to_mut().tidy();
        }
        i64::write_list(&tidied.keys, to)
    }
}

impl<'de> Deserialize<'de> for Set {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        i64::read_list(from).map(|keys| Self { sorted: keys.len(), keys })
    }
}

#[derive(Debug)]
struct Counting<K>(K);

impl<K: Keys<Key = i64>> Fold for Counting<K> {
    type State = Set;
    type Rows = K::Column;
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<K::Column> {
        self.0.read(&args[0])
    }

    fn add(&self, set: &mut Set, column: &K::Column, row: usize) {
        self.add_run(set, column, row..row + 1);
    }

    fn add_run(&self, set: &mut Set, column: &K::Column, run: Range<usize>) {
        set.extend(run.map(|row| K::key(column, row)));
    }

    fn merge(&self, set: &mut Set, other: &Set) {
        set.extend(other.keys.iter().copied());
    }

    fn absorb(&self, set: &mut Set, mut other: Set) {
        if other.sorted > set.keys.len() {
            std::mem::swap(set, &mut other);
        }
        self.merge(set, &other);
    }

    fn tidy(&self, set: &mut Set) {
        set.tidy();
    }

    fn finish(&self, states: &mut [Set]) -> Result<ArrayRef> {
        states.iter_mut().for_each(Set::tidy);
        Ok(Arc::new(Int64Array::from_iter_values(states.iter().map(|set| set.sorted as i64))))
    }

    fn heap_bytes(set: &Set) -> usize {
        set.keys.capacity() * size_of::<i64>()
    }
}
