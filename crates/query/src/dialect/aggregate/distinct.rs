//! `DISTINCT` for any fold: keep the set of arguments, and fold it at the end.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::NullBuffer;
use arrow::datatypes::FieldRef;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::fold::{Accumulators, Fold};

#[derive(Debug)]
pub struct Distinct {
    inner: Arc<dyn Accumulators>,
    converter: RowConverter,
    arity: usize,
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
        Ok(Self { inner, converter: RowConverter::new(fields)?, arity: args.len() })
    }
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
        let rows = states.iter().flat_map(|seen| &seen.rows).map(|row| parser.parse(row));
        let args = self.converter.convert_rows(rows)?;
        let groups: Vec<usize> = (states.iter().enumerate())
            .flat_map(|(group, seen)| std::iter::repeat_n(group, seen.rows.len()))
            .collect();
        let mut inner = Arc::clone(&self.inner).grouped();
        inner.update_batch(&args, &groups, None, states.len())?;
        inner.evaluate(EmitTo::All)
    }

    fn heap_bytes(seen: &Seen) -> usize {
        seen.rows.capacity() * size_of::<Box<[u8]>>() + seen.bytes
    }
}
