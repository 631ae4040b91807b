//! One value column in memory, in one form for every type.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, PrimitiveArray, StringViewBuilder,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{Float32Type, Float64Type, Int16Type, Int32Type, Int64Type};
use trefoil_exact::rank;
use trefoil_kernels::scale::float;
use trefoil_model::{ColumnType, ErrorKind, Result, Table};

#[inline(always)]
pub fn is_float(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::Float32 | ColumnType::Float64)
}

/// Whether a cell is a float that no decimal stands for.
#[inline(always)]
pub fn is_odd(ty: ColumnType, bits: u64) -> bool {
    let value = float(ty, bits);
    is_float(ty) & (!value.is_finite() | (value.to_bits() == (-0.0f64).to_bits()))
}

/// An integer that sorts as a cell's number does, and gives it back.
#[inline(always)]
pub fn key(ty: ColumnType, bits: u64) -> i64 {
    if is_float(ty) { rank(float(ty, bits)) } else { bits as i64 }
}

/// A value of each of some rows.
///
/// A cell is 64 bits: an integer or a boolean sign-extended, a float's own bits, or the offset and
/// length of some text. A null is zero. Floats are never handled as floats, so no NaN changes.
#[derive(Clone, Debug)]
pub struct ValueColumn {
    /// Which of [`Table::values`] this is.
    pub value: usize,
    pub ty: ColumnType,
    pub bits: Vec<u64>,
    /// Ends at the last null, so that a column without any pays nothing.
    nulls: Vec<bool>,
    text: Vec<u8>,
}

impl ValueColumn {
    pub fn new(table: &Table, value: usize) -> Self {
        let ty = table.columns[table.values[value]].ty;
        Self { value, ty, bits: Vec::new(), nulls: Vec::new(), text: Vec::new() }
    }

    /// A column of so many cells, all zero.
    pub fn zeros(table: &Table, value: usize, len: usize) -> Self {
        Self { bits: vec![0; len], ..Self::new(table, value) }
    }

    /// An empty column for values that are computed, and so are none of a table's.
    pub fn of_type(ty: ColumnType) -> Self {
        Self { value: usize::MAX, ty, bits: Vec::new(), nulls: Vec::new(), text: Vec::new() }
    }

    /// Appends so many nulls.
    pub fn push_nulls(&mut self, rows: usize) {
        if rows > 0 {
            self.nulls.resize(self.bits.len(), false);
            self.bits.resize(self.bits.len() + rows, 0);
            self.nulls.resize(self.bits.len(), true);
        }
    }

    /// An empty column like this one.
    pub fn emptied(&self) -> Self {
        Self { bits: Vec::new(), nulls: Vec::new(), text: Vec::new(), ..*self }
    }

    pub fn clear(&mut self) {
        self.bits.clear();
        self.nulls.clear();
        self.text.clear();
    }

    pub fn has_nulls(&self) -> bool {
        !self.nulls.is_empty()
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.get(row) == Some(&true)
    }

    pub fn set_null(&mut self, row: usize) {
        if self.nulls.len() <= row {
            self.nulls.resize(row + 1, false);
        }
        self.nulls[row] = true;
        self.bits[row] = 0;
    }

    /// The cell, unless it is null or text.
    pub fn number(&self, row: usize) -> Option<u64> {
        (self.ty != ColumnType::Text && !self.is_null(row)).then(|| self.bits[row])
    }

    /// Whether a scale can stand for the cell: it is not null, text, NaN, infinite or -0.
    #[inline]
    pub fn is_plain(&self, row: usize) -> bool {
        self.number(row).is_some_and(|bits| !is_odd(self.ty, bits))
    }

    pub fn text(&self, row: usize) -> &[u8] {
        let bits = self.bits[row];
        &self.text[(bits >> 32) as usize..][..bits as u32 as usize]
    }

    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    pub fn push_text(&mut self, text: &[u8]) {
        let cell = self.add_text(text);
        self.bits.push(cell);
    }

    /// Returns the cell that stands for it.
    fn add_text(&mut self, text: &[u8]) -> u64 {
        let end = u32::try_from(self.text.len() + text.len());
        assert!(end.is_ok(), "buffers, segments and writes are all far below 4 GiB");
        let cell = (self.text.len() as u64) << 32 | text.len() as u64;
        self.text.extend_from_slice(text);
        cell
    }

    /// Whether a cell is bit for bit the same as one of `other`.
    #[inline]
    pub fn same(&self, row: usize, other: &Self, other_row: usize) -> bool {
        self.is_null(row) == other.is_null(other_row)
            && match self.ty {
                ColumnType::Text => self.text(row) == other.text(other_row),
                _ => self.bits[row] == other.bits[other_row],
            }
    }

    /// Gives a row the cell of another. Call [`Self::trim_nulls`] after the last such change.
    pub fn copy_within(&mut self, from: usize, row: usize) {
        self.set(row, (!self.is_null(from)).then(|| self.bits[from]));
    }

    /// The same for a cell of `other`.
    pub fn copy_from(&mut self, row: usize, other: &Self, other_row: usize) {
        let cell = (!other.is_null(other_row)).then(|| match self.ty {
            ColumnType::Text => self.add_text(other.text(other_row)),
            _ => other.bits[other_row],
        });
        self.set(row, cell);
    }

    fn set(&mut self, row: usize, cell: Option<u64>) {
        let Some(bits) = cell else { return self.set_null(row) };
        self.bits[row] = bits;
        if let Some(is_null) = self.nulls.get_mut(row) {
            *is_null = false;
        }
    }

    /// Has the list of nulls end at the last one again.
    pub fn trim_nulls(&mut self) {
        self.nulls.truncate(self.nulls.iter().rposition(|&null| null).map_or(0, |last| last + 1));
    }

    /// Appends these rows of `other`.
    pub fn extend(&mut self, other: &Self, rows: impl Iterator<Item = usize> + Clone) {
        let start = self.bits.len();
        match self.ty {
            ColumnType::Text => rows.clone().for_each(|row| self.push_text(other.text(row))),
            _ => self.bits.extend(rows.clone().map(|row| other.bits[row])),
        }
        if other.has_nulls() {
            let nulls = (start..).zip(rows).filter(|&(_, row)| other.is_null(row));
            nulls.for_each(|(at, _)| self.set_null(at));
        }
    }

    /// The same for consecutive rows, which can be copied whole if they are plain numbers.
    pub fn extend_by_range(&mut self, other: &Self, rows: Range<usize>) {
        match self.ty == ColumnType::Text || other.has_nulls() {
            true => self.extend(other, rows),
            false => self.bits.extend_from_slice(&other.bits[rows]),
        }
    }

    /// A column of `len` cells, with `some` rows of this one each in its slot, and zero in the others.
    pub fn scattered(
        &self,
        some: impl Iterator<Item = Range<usize>>,
        slots: &[u16],
        len: usize,
    ) -> Self {
        let mut out = Self { bits: vec![0; len], ..self.emptied() };
        for rows in some {
            if self.ty == ColumnType::Text || self.has_nulls() {
                rows.for_each(|row| out.copy_from(slots[row].into(), self, row));
                continue;
            }
            let cells = &mut out.bits[..];
            for (&slot, &bits) in slots[rows.clone()].iter().zip(&self.bits[rows]) {
                cells[usize::from(slot)] = bits;
            }
        }
        out.trim_nulls();
        out
    }

    /// Takes out the rows at these ascending positions. Their text stays behind, unused.
    pub fn remove(&mut self, rows: &[usize]) {
        remove_at(&mut self.bits, rows);
        let listed = rows.partition_point(|&row| row < self.nulls.len());
        remove_at(&mut self.nulls, &rows[..listed]);
        self.trim_nulls();
    }

    /// Appends an array of the column's Arrow type.
    pub fn extend_from_arrow(&mut self, array: &dyn Array) {
        fn bits<T: ArrowPrimitiveType>(
            array: &dyn Array,
            of: fn(T::Native) -> u64,
        ) -> impl Iterator<Item = u64> {
            array.as_primitive::<T>().values().iter().map(move |&value| of(value))
        }

        let start = self.bits.len();
        match self.ty {
            ColumnType::Float64 => {
                let doubles = array.as_primitive::<Float64Type>().values();
                self.bits.extend_from_slice(doubles.inner().typed_data());
            }
            ColumnType::Float32 => {
                self.bits.extend(bits::<Float32Type>(array, |value| value.to_bits().into()));
            }
            ColumnType::Int64 => self.bits.extend(bits::<Int64Type>(array, |value| value as u64)),
            ColumnType::Int32 => self.bits.extend(bits::<Int32Type>(array, |value| value as u64)),
            ColumnType::Int16 => self.bits.extend(bits::<Int16Type>(array, |value| value as u64)),
            ColumnType::Boolean => {
                self.bits.extend(array.as_boolean().values().iter().map(u64::from));
            }
            ColumnType::Text => {
                for text in array.as_string_view() {
                    self.push_text(text.unwrap_or_default().as_bytes());
                }
            }
            ColumnType::Timestamp => unreachable!("only the time column is a timestamp"),
        }
        if array.null_count() > 0 {
            let nulls = (0..array.len()).filter(|&row| array.is_null(row));
            nulls.for_each(|row| self.set_null(start + row));
        }
    }

    pub fn into_arrow(mut self) -> Result<ArrayRef> {
        fn array<T: ArrowPrimitiveType>(
            bits: Vec<u64>,
            nulls: Option<NullBuffer>,
            of: impl Fn(u64) -> T::Native,
        ) -> ArrayRef {
            Arc::new(PrimitiveArray::<T>::new(bits.into_iter().map(of).collect(), nulls))
        }

        let nulls = self.has_nulls().then(|| {
            self.nulls.resize(self.bits.len(), false);
            self.nulls.iter().map(|null| !null).collect::<NullBuffer>()
        });
        Ok(match self.ty {
            ColumnType::Float64 => array::<Float64Type>(self.bits, nulls, f64::from_bits),
            ColumnType::Float32 => {
                array::<Float32Type>(self.bits, nulls, |bits| f32::from_bits(bits as u32))
            }
            ColumnType::Int64 => array::<Int64Type>(self.bits, nulls, |bits| bits as i64),
            ColumnType::Int32 => array::<Int32Type>(self.bits, nulls, |bits| bits as i32),
            ColumnType::Int16 => array::<Int16Type>(self.bits, nulls, |bits| bits as i16),
            ColumnType::Boolean => {
                let values = self.bits.iter().map(|&bits| bits != 0).collect();
                Arc::new(BooleanArray::new(values, nulls))
            }
            ColumnType::Text => {
                let mut builder = StringViewBuilder::with_capacity(self.bits.len());
                for row in 0..self.bits.len() {
                    let text = str::from_utf8(self.text(row))
                        .map_err(|_| ErrorKind::Corrupt.error("stored text is not UTF-8"))?;
                    builder.append_option((!self.is_null(row)).then_some(text));
                }
                Arc::new(builder.finish())
            }
            ColumnType::Timestamp => unreachable!("only the time column is a timestamp"),
        })
    }
}

/// One of a table's values among some of them, which are in its order.
#[inline]
pub fn find(some: &[ValueColumn], value: usize) -> Option<&ValueColumn> {
    let search = || some.binary_search_by_key(&value, |it| it.value).ok().map(|at| &some[at]);
    some.get(value).filter(|cells| cells.value == value).or_else(search)
}

/// Takes the items at these ascending positions out of `list`.
pub fn remove_at<T: Copy>(list: &mut Vec<T>, positions: &[usize]) {
    let ends = positions.iter().copied().skip(1).chain([list.len()]);
    for (closed, (&hole, end)) in positions.iter().zip(ends).enumerate() {
        list.copy_within(hole + 1..end, hole - closed);
    }
    list.truncate(list.len() - positions.len());
}
