//! `DISTINCT` for any fold: keep the set of arguments, and fold it at the end.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::FieldRef;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use trefoil_sql::failure::into_datafusion;

use super::fold::{Accumulators, Fold};
use crate::has_spellings;

#[derive(Debug)]
pub struct Distinct {
    inner: Arc<dyn Accumulators>,
    converter: RowConverter,
    arity: usize,
    /// Whether its one argument can have equal values that differ in their bits, as 1.0 and 1.00 do.
    has_spellings: bool,
}

/// Arguments in Arrow's row format, and the total of their lengths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    rows: HashSet<Box<[u8]>>,
    bytes: usize,
}

impl Seen {
    fn insert(&mut self, row: &[u8]) {
        if !self.rows.contains(row) {
            self.rows.insert(row.into());
            self.bytes += row.len();
        }
    }
}

impl Distinct {
    pub fn new(inner: Arc<dyn Accumulators>, args: &[FieldRef]) -> Result<Self> {
        let fields = args.iter().map(|arg| SortField::new(arg.data_type().clone())).collect();
        let has_spellings = matches!(args, [only] if has_spellings(only.data_type()));
        Ok(Self { inner, converter: RowConverter::new(fields)?, arity: args.len(), has_spellings })
    }
}

/// Some values and their groups, without those that equal an earlier one of the same group.
pub fn first_spellings(values: &ArrayRef, groups: &[usize]) -> Result<(ArrayRef, Vec<usize>)> {
    let keys = trefoil_scalar::key(values).map_err(into_datafusion)?;
    let converter = RowConverter::new(vec![SortField::new(keys.data_type().clone())])?;
    let (keys, mut seen) = (converter.convert_columns(&[keys])?, HashSet::default());
    let is_first = Vec::from_iter(groups.iter().zip(&keys).map(|pair| seen.insert(pair)));
    let groups = groups.iter().zip(&is_first).filter(|it| *it.1).map(|it| *it.0).collect();
    Ok((arrow::compute::filter(values, &BooleanArray::from(is_first))?, groups))
}

impl Fold for Distinct {
    type State = Seen;
    type Rows = Rows;
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Rows> {
        // The keys of an ORDER BY follow the arguments.
        Ok(self.converter.convert_columns(&args[..self.arity])?)
    }

    fn nulls(&self, _: &[ArrayRef]) -> Option<NullBuffer> {
        None
    }

    fn add(&self, seen: &mut Seen, rows: &Rows, row: usize) {
        seen.insert(rows.row(row).data());
    }

    fn merge(&self, seen: &mut Seen, other: &Seen) {
        other.rows.iter().for_each(|row| seen.insert(row));
    }

    fn finish(&self, states: &mut [Seen]) -> Result<ArrayRef> {
        let parser = self.converter.parser();
        let mut rows = Vec::from_iter(
            (states.iter().enumerate())
                .flat_map(|(group, seen)| seen.rows.iter().map(move |row| (group, row))),
        );
        if self.has_spellings {
            rows.sort_unstable();
        }
        let mut args =
            self.converter.convert_rows(rows.iter().map(|(_, row)| parser.parse(row)))?;
        let mut groups = Vec::from_iter(rows.iter().map(|&(group, _)| group));
        if self.has_spellings {
            (args[0], groups) = first_spellings(&args[0], &groups)?;
        }
        let mut inner = Arc::clone(&self.inner).grouped();
        inner.update_batch(&args, &groups, None, states.len())?;
        inner.evaluate(EmitTo::All)
    }

    fn heap_bytes(seen: &Seen) -> usize {
        seen.rows.capacity() * size_of::<Box<[u8]>>() + seen.bytes
    }
}
