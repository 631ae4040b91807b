//! `count(DISTINCT number)`, with a state that is quick to keep in tiles and to merge.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use trefoil_exact::Distinct;

use super::fold::{Accumulators, Fold, decode};
use super::function::Definition;
use super::keys::{Floats, Keys, Words};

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

#[derive(Debug)]
struct Counting<K>(K);

impl<K: Keys<Key = i64>> Fold for Counting<K> {
    type State = Distinct;
    type Rows = K::Column;
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<K::Column> {
        self.0.read(&args[0])
    }

    fn add(&self, set: &mut Distinct, column: &K::Column, row: usize) {
        self.add_run(set, column, row..row + 1);
    }

    fn add_run(&self, set: &mut Distinct, column: &K::Column, run: Range<usize>) {
        set.extend(run.map(|row| K::key(column, row)));
    }

    fn merge(&self, set: &mut Distinct, other: &Distinct) {
        set.merge(other.clone());
    }

    fn merge_encoded<'a>(
        &self,
        set: &mut Distinct,
        others: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        set.merge_all(&others.map(decode).collect::<Result<Vec<_>>>()?);
        Ok(())
    }

    fn tidy(&self, set: &mut Distinct) {
        set.tidy();
    }

    fn finish(&self, states: &mut [Distinct]) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from_iter_values(states.iter_mut().map(|set| set.count() as i64))))
    }

    fn heap_bytes(set: &Distinct) -> usize {
        set.heap_bytes()
    }
}
