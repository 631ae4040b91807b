//! Values of any type as keys that sort as the dialect sorts them, and that give the values back.

use std::cmp::Ordering;
use std::fmt::Debug;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, new_null_array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Float64Type, Int64Type, ToByteSlice};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_exact::{greatest_rank, least_rank, rank, unrank};

use crate::has_spellings;

/// Turns one type's values into keys and back. Equal keys are equal values, bit for bit.
pub trait Keys: Debug + Send + Sync + 'static {
    type Key: Clone + Debug + Ord + Hash + Send + Sync + Listed;
    type Column;

    fn read(&self, array: &ArrayRef) -> Result<Self::Column>;

    /// The key of a row that is not null.
    fn key(column: &Self::Column, row: usize) -> Self::Key;

    #[inline]
    fn compare(column: &Self::Column, row: usize, key: &Self::Key) -> Ordering {
        Self::key(column, row).cmp(key)
    }

    /// The greatest or the least key in a run of rows.
    fn extreme<const GREATEST: bool>(
        column: &Self::Column,
        mut run: Range<usize>,
    ) -> Option<Self::Key> {
        let first = Self::key(column, run.next()?);
        Some(run.fold(first, |best, row| {
            if wins::<GREATEST>(Self::compare(column, row, &best)) {
                Self::key(column, row)
            } else {
                best
            }
        }))
    }

    fn values<'a>(&self, keys: impl Iterator<Item = Option<&'a Self::Key>>) -> Result<ArrayRef>;
}

/// A key of which a state may hold very many.
pub trait Listed: Serialize + DeserializeOwned {
    #[inline]
    fn heap_bytes(&self) -> usize {
        0
    }

    fn write_list<S: Serializer>(keys: &[Self], to: S) -> Result<S::Ok, S::Error> {
        keys.serialize(to)
    }

    fn read_list<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Self>, D::Error> {
        Vec::deserialize(from)
    }
}

impl Listed for Box<[u8]> {
    fn heap_bytes(&self) -> usize {
        self.len()
    }
}

/// As plain bytes. A float's rank would take ten as a varint, and far longer.
impl Listed for i64 {
    fn write_list<S: Serializer>(keys: &[Self], to: S) -> Result<S::Ok, S::Error> {
        const { assert!(cfg!(target_endian = "little")) };
        to.serialize_bytes(keys.to_byte_slice())
    }

    fn read_list<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Self>, D::Error> {
        let (keys, _) = <&[u8]>::deserialize(from)?.as_chunks();
        Ok(keys.iter().copied().map(Self::from_le_bytes).collect())
    }
}

/// Whether something that compares so with the best so far takes its place.
#[inline]
pub fn wins<const GREATEST: bool>(ordering: Ordering) -> bool {
    if GREATEST { ordering.is_gt() } else { ordering.is_lt() }
}

/// Evaluates `$body` with `$keys` bound to the quickest [`Keys`] for a type.
macro_rules! with_keys {
    ($data_type:expr, |$keys:ident| $body:expr) => {{
        use arrow::datatypes::DataType;
        use $crate::aggregate::keys::{Bytes, Floats, Words};
        let data_type: DataType = $data_type.clone();
        if data_type.is_floating() {
            let $keys = Floats(data_type);
            $body
        } else if data_type.is_signed_integer() || matches!(data_type, DataType::Timestamp(..)) {
            let $keys = Words(data_type);
            $body
        } else {
            let $keys = Bytes::new(data_type)?;
            $body
        }
    }};
}
pub(super) use with_keys;

/// Floating-point numbers, by their [`rank`].
#[derive(Debug)]
pub struct Floats(pub DataType);

impl Keys for Floats {
    type Key = i64;
    type Column = ScalarBuffer<f64>;

    fn read(&self, array: &ArrayRef) -> Result<Self::Column> {
        Ok(cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().values().clone())
    }

    #[inline]
    fn key(column: &Self::Column, row: usize) -> i64 {
        rank(column[row])
    }

    fn extreme<const GREATEST: bool>(column: &Self::Column, run: Range<usize>) -> Option<i64> {
        let values = &column[run];
        (!values.is_empty())
            .then(|| if GREATEST { greatest_rank(values) } else { least_rank(values) })
    }

    fn values<'a>(&self, keys: impl Iterator<Item = Option<&'a i64>>) -> Result<ArrayRef> {
        Ok(cast(&keys.map(|key| key.copied().map(unrank)).collect::<Float64Array>(), &self.0)?)
    }
}

/// Signed integers and times, as themselves.
#[derive(Debug)]
pub struct Words(pub DataType);

impl Keys for Words {
    type Key = i64;
    type Column = ScalarBuffer<i64>;

    fn read(&self, array: &ArrayRef) -> Result<Self::Column> {
        Ok(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone())
    }

    #[inline]
    fn key(column: &Self::Column, row: usize) -> i64 {
        column[row]
    }

    fn values<'a>(&self, keys: impl Iterator<Item = Option<&'a i64>>) -> Result<ArrayRef> {
        Ok(cast(&keys.map(|key| key.copied()).collect::<Int64Array>(), &self.0)?)
    }
}

/// Anything else, in Arrow's row format. A value that has other spellings, as an interval has, comes after
/// its canonical form, by which it is ordered.
#[derive(Debug)]
pub struct Bytes {
    converter: RowConverter,
    null: Rows,
}

impl Bytes {
    pub fn new(data_type: DataType) -> Result<Self> {
        let null = Self::columns(&new_null_array(&data_type, 1))?;
        // A null within an array comes after all values.
        let field = SortField::new_with_options(data_type, SortOptions::default().nulls_last());
        let converter = RowConverter::new(vec![field; null.len()])?;
        Ok(Self { null: converter.convert_columns(&null)?, converter })
    }

    fn columns(array: &ArrayRef) -> Result<Vec<ArrayRef>> {
        // The bytes of a lone numeric are in order as they are.
        let ty = array.data_type();
        let needs_key = has_spellings(ty) && *ty != DataType::LargeBinary;
        Ok(needs_key
            .then(|| trefoil_scalar::key(array))
            .transpose()
            .map_err(trefoil_sql::failure::into_datafusion)?
            .into_iter()
            .chain([Arc::clone(array)])
            .collect())
    }
}

impl Keys for Bytes {
    type Key = Box<[u8]>;
    type Column = Rows;

    fn read(&self, array: &ArrayRef) -> Result<Rows> {
        Ok(self.converter.convert_columns(&Self::columns(array)?)?)
    }

    fn key(column: &Rows, row: usize) -> Self::Key {
        column.row(row).data().into()
    }

    fn compare(column: &Rows, row: usize, key: &Self::Key) -> Ordering {
        column.row(row).data().cmp(key)
    }

    fn values<'a>(&self, keys: impl Iterator<Item = Option<&'a Self::Key>>) -> Result<ArrayRef> {
        let parser = self.converter.parser();
        let rows = keys.map(|key| key.map_or(self.null.row(0), |key| parser.parse(key)));
        Ok(self.converter.convert_rows(rows)?.pop().expect("the value is the last column"))
    }
}
