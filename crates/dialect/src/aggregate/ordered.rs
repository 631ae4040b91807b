//! Aggregates that keep their values in an order: `array_agg`, `string_agg`, `mode` and the `_value`s.
//!
//! Each keeps its values with their sort keys, and sorts them at the end. So they need no sorted
//! input, and two of them in one query can ask for different orders, which DataFusion's cannot.
//! Its `first_value` and `last_value` also mix up their keys if two of them turn out to be the same.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, LargeStringArray, ListArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, plan_err, resources_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use serde::{Deserialize, Serialize};

use super::distinct::first_spellings;
use super::fold::{Accumulators, Fold};
use super::function::{Definition, Order, constant};
use super::keys::{Bytes, Keys};
use crate::has_spellings;

/// Each row of a window gets its own copy of its frame, in memory that nothing accounts for.
const MAX_FRAME: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ordered {
    /// `array_agg(value ORDER BY ...)`.
    Array,
    /// `string_agg(value, delimiter ORDER BY ...)`.
    Text,
    /// `first_value(value ORDER BY ...)`.
    First,
    /// `last_value(value ORDER BY ...)`.
    Last,
    /// `nth_value(value, n ORDER BY ...)`. A negative `n` counts from the end.
    Nth,
    /// `mode(value ORDER BY value)`: the first of the most frequent values.
    Mode,
    /// `trefoil_in_order(value, limit, position)`: the first values by position, as an array.
    /// It is for windows, where an aggregate cannot have an `ORDER BY` of its own.
    ByPosition,
}

impl Definition for Ordered {
    fn takes(&self) -> &'static str {
        match self {
            Self::Array | Self::Mode | Self::First | Self::Last => "one value",
            Self::Text => "a value and a delimiter",
            Self::Nth => "a value and a number",
            Self::ByPosition => "a value, a limit and a position",
        }
    }

    fn coerce(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        use DataType::{Int64, LargeUtf8, Utf8};
        match (self, types) {
            (Self::Array | Self::Mode | Self::First | Self::Last, [value]) => {
                Some(vec![value.clone()])
            }
            (Self::Text, [_, _]) => Some(vec![LargeUtf8, Utf8]),
            (Self::Nth, [value, _]) => Some(vec![value.clone(), Int64]),
            (Self::ByPosition, [value, _, _]) => Some(vec![value.clone(), Int64, Int64]),
            _ => None,
        }
    }

    fn returns(&self, types: &[DataType]) -> DataType {
        match self {
            Self::Array | Self::ByPosition => DataType::new_list(types[0].clone(), true),
            Self::Text | Self::First | Self::Last | Self::Nth | Self::Mode => types[0].clone(),
        }
    }

    fn order(&self) -> Order {
        if *self == Self::ByPosition { Order::None } else { Order::Inside }
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Arc<dyn Accumulators>> {
        let (mut limit, mut from_end, mut delimiter) = (usize::MAX, false, String::new());
        let is_unary = matches!(self, Self::Array | Self::Mode | Self::First | Self::Last);
        match (self, (!is_unary).then(|| constant(args, 1)).transpose()?) {
            (Self::Array | Self::Mode, _) => {}
            (Self::First | Self::Last, _) => (limit, from_end) = (1, *self == Self::Last),
            (Self::Text, Some(ScalarValue::Utf8(text))) => delimiter = text.unwrap_or_default(),
            (_, Some(ScalarValue::Int64(Some(n)))) if n != 0 => {
                (limit, from_end) = (n.unsigned_abs() as usize, n < 0);
            }
            _ => return plan_err!("the second argument of {} cannot be zero or null", args.name),
        }
        let mut keys = Vec::new();
        if *self == Self::ByPosition {
            keys.push(SortField::new(DataType::Int64));
        }
        for key in args.order_bys {
            keys.push(SortField::new_with_options(key.expr.data_type(args.schema)?, key.options));
        }
        Ok(Arc::new(Collect {
            kind: *self,
            first_key: if is_unary { 1 } else { 2 },
            keys: (!keys.is_empty()).then(|| RowConverter::new(keys)).transpose()?,
            values: Bytes::new(args.expr_fields[0].data_type().clone())?,
            skips_nulls: args.ignore_nulls || matches!(self, Self::Text | Self::Mode),
            distinct: args.is_distinct,
            limit,
            from_end,
            delimiter,
        }))
    }
}

#[derive(Debug)]
struct Collect {
    kind: Ordered,
    /// Sort keys come after the other arguments.
    first_key: usize,
    keys: Option<RowConverter>,
    values: Bytes,
    skips_nulls: bool,
    distinct: bool,
    limit: usize,
    from_end: bool,
    delimiter: String,
}

/// Sort keys and a value, both in Arrow's row format.
type Entry = (Box<[u8]>, Box<[u8]>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Collected {
    entries: Vec<Entry>,
    /// The total length of the entries.
    bytes: usize,
    /// How many entries were left when they were last sorted.
    tidied: usize,
}

impl Collect {
    fn push(&self, state: &mut Collected, entry: Entry) {
        state.bytes += entry.0.len() + entry.1.len();
        state.entries.push(entry);
        let can_shrink = self.distinct || state.entries.len() > self.limit;
        if can_shrink && (self.limit == 1 || state.entries.len() > 2 * state.tidied) {
            self.tidy(state);
        }
    }

    /// Sorts the entries, and drops those that cannot be in the result.
    fn tidy(&self, state: &mut Collected) {
        state.entries.sort_by(|a, b| if self.from_end { b.cmp(a) } else { a.cmp(b) });
        if self.distinct {
            state.entries.dedup();
        }
        state.entries.truncate(self.limit);
        state.bytes = state.entries.iter().map(|(key, value)| key.len() + value.len()).sum();
        state.tidied = state.entries.len();
    }
}

impl Fold for Collect {
    type State = Collected;
    type Rows = (Option<Rows>, Rows);
    const GROWS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Rows> {
        let keys = self.keys.as_ref().map(|keys| keys.convert_columns(&args[self.first_key..]));
        Ok((keys.transpose()?, self.values.read(&args[0])?))
    }

    fn nulls(&self, args: &[ArrayRef]) -> Option<NullBuffer> {
        match self.kind {
            Ordered::ByPosition => args[2].logical_nulls(),
            _ => args[0].logical_nulls().filter(|_| self.skips_nulls),
        }
    }

    fn add(&self, state: &mut Collected, (keys, values): &Self::Rows, row: usize) {
        // Where only one row is wanted, most lose to the best so far, and need not be copied.
        if let (1, Some(keys), [(best, _)]) = (self.limit, keys, &state.entries[..]) {
            let loses = if self.from_end { Ordering::Less } else { Ordering::Greater };
            if Bytes::compare(keys, row, best) == loses {
                return;
            }
        }
        let key = keys.as_ref().map(|keys| Bytes::key(keys, row)).unwrap_or_default();
        self.push(state, (key, Bytes::key(values, row)));
    }

    fn merge(&self, state: &mut Collected, other: &Collected) {
        other.entries.iter().for_each(|entry| self.push(state, entry.clone()));
    }

    fn finish(&self, states: &mut [Collected]) -> Result<ArrayRef> {
        states.iter_mut().for_each(|state| self.tidy(state));
        if self.kind == Ordered::ByPosition && states.iter().any(|s| s.entries.len() > MAX_FRAME) {
            return resources_err!(
                "a window function can gather at most {MAX_FRAME} values for a row; use GROUP BY"
            );
        }
        if matches!(self.kind, Ordered::First | Ordered::Last | Ordered::Nth) {
            let nth = states.iter().map(|state| Some(&state.entries.get(self.limit - 1)?.1));
            return self.values.values(nth);
        }
        if self.kind == Ordered::Mode {
            let modes = states.iter().map(|state| {
                let runs = state.entries.chunk_by(|a, b| a.0 == b.0);
                Some(&runs.rev().max_by_key(|run| run.len())?[0].1)
            });
            return self.values.values(modes);
        }
        let entries = states.iter().flat_map(|state| &state.entries);
        let mut values = self.values.values(entries.map(|(_, value)| Some(value)))?;
        let mut lengths = Vec::from_iter(states.iter().map(|state| state.entries.len()));
        if self.distinct && has_spellings(values.data_type()) {
            let groups =
                lengths.iter().enumerate().flat_map(|(at, &it)| std::iter::repeat_n(at, it));
            let (firsts, groups) = first_spellings(&values, &Vec::from_iter(groups))?;
            values = firsts;
            lengths.fill(0);
            groups.into_iter().for_each(|group| lengths[group] += 1);
        }
        let lengths = lengths.into_iter();
        if self.kind == Ordered::Text {
            let mut texts = values.as_string::<i64>().iter().flatten();
            let joined = lengths.map(|length| {
                let parts: Vec<&str> = texts.by_ref().take(length).collect();
                (length > 0).then(|| parts.join(&self.delimiter))
            });
            return Ok(Arc::new(joined.collect::<LargeStringArray>()));
        }
        i32::try_from(values.len()).map_err(|_| exec_datafusion_err!("an array is too long"))?;
        let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        let nulls = lengths.clone().map(|length| length > 0).collect();
        let offsets = OffsetBuffer::from_lengths(lengths);
        Ok(Arc::new(ListArray::try_new(field, offsets, values, Some(nulls))?))
    }

    fn heap_bytes(state: &Collected) -> usize {
        state.entries.capacity() * size_of::<Entry>() + state.bytes
    }
}
