//! Adds up what expressions make of one row. The [rules](super::rules) judge each operation.

use std::ops::Add;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, InListExpr, Literal, TryCastExpr};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use serde::{Deserialize, Serialize};
use trefoil_scalar::Numeric;

use super::rules::{self, Argument, NUMERIC};
use super::text::{expanded_bytes, longest};
use crate::scalar::long_arrays::lowered_array;
use crate::{ELEMENT, POSITION, SPAN};

const MAX_DEPTH: usize = 24;
/// For each row: the operations, the bytes that they make, and the copies of the row's own text.
const MAX_OPERATIONS: usize = 1024;
const MAX_BYTES: usize = 16 << 10;
const MAX_COPIES: usize = 32;
/// The constants in all `IN` lists together, and in all lookups. Neither are compared one by one.
const MAX_LISTED_BYTES: usize = 3 << 20;
const MAX_LOOKED_UP_BYTES: usize = 16 << 20;
/// What a value of a fixed width counts as.
const FIXED_BYTES: usize = 16;
/// The slowest call takes about as long as making so many bytes does.
const CALL_BYTES: usize = 256;

/// Aggregates that do a fixed amount for each row, and count what they keep in the memory pool.
/// A name that ends in an underscore stands for all that begin with it.
const AGGREGATES: &[&str] = &[
    "any_value",
    "approx_",
    "avg",
    "bit_",
    "bool_",
    "corr",
    "count",
    "covar_",
    "every",
    "first",
    "first_",
    "last",
    "last_",
    "max",
    "median",
    "min",
    "percentile_",
    "regr_",
    "stddev",
    "stddev_",
    "sum",
    "sum_or_infinity",
    "trefoil_count_distinct",
    "var_",
];

type Expression = Arc<dyn PhysicalExpr>;

/// The most bytes that something takes for one row: some, and some copies of the row's stored text.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Size {
    pub bytes: usize,
    pub copies: usize,
}

/// What some expressions, and the operators that hold them, make of one row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Footprint {
    operations: usize,
    /// Those of them that are slow for their size: functions, casts, and arithmetic on times.
    calls: usize,
    listed_bytes: usize,
    looked_up_bytes: usize,
    /// All that they make, in results and on the way.
    made: Size,
    /// The widest column that the current operator reads, and the widest that it gives.
    input: Size,
    output: Size,
    /// The longest `numeric` that earlier operators made, and that this one does. No table holds any.
    longest_numeric: usize,
    operator_numeric: usize,
}

impl Default for Footprint {
    fn default() -> Self {
        let stored = Size { bytes: 0, copies: 1 };
        Self {
            operations: 0,
            calls: 0,
            listed_bytes: 0,
            looked_up_bytes: 0,
            made: Size::default(),
            input: stored,
            output: stored,
            longest_numeric: 0,
            operator_numeric: 0,
        }
    }
}

impl Footprint {
    /// The most bytes that are made of one row, besides copies of its text.
    pub fn fixed_bytes(&self) -> usize {
        self.made.bytes
    }

    /// The most bytes that are made of these rows.
    pub fn bytes_for(&self, rows: &RecordBatch) -> usize {
        let texts = rows.columns().iter().filter(|column| !is_fixed(column.data_type()));
        let longest = || texts.map(expanded_bytes).max().unwrap_or(0);
        let copied = if self.made.copies == 0 { 0 } else { longest() };
        self.made.bytes * rows.num_rows() + self.made.copies * copied
    }

    /// The same, and as many bytes again as could be made in the time of their calls.
    pub fn work_for(&self, rows: &RecordBatch) -> usize {
        self.bytes_for(rows) + CALL_BYTES * self.calls * rows.num_rows()
    }

    /// Adds an expression over the current operator's input, unless the whole is then unbounded.
    pub fn add(&mut self, expr: &Expression, input: &Schema) -> Option<()> {
        let size = self.value(expr, input, MAX_DEPTH)?;
        self.output = self.output.max(size);
        // A constant is copied into every row.
        self.make(if expr.is::<Literal>() { size } else { Size::default() })
    }

    /// The same, but says whether it could, and changes nothing if not.
    pub fn try_add(&mut self, expr: &Expression, input: &Schema) -> bool {
        let mut grown = *self;
        grown.add(expr, input).map(|()| *self = grown).is_some()
    }

    /// The same for a key of a sort or a grouping, which is copied once more.
    pub fn add_key(&mut self, key: &Expression, input: &Schema) -> Option<()> {
        let size = self.value(key, input, MAX_DEPTH)?;
        self.output = self.output.max(size);
        self.make(size)
    }

    /// The same for a call of an aggregate function.
    pub fn add_aggregate(
        &mut self,
        call: &AggregateFunctionExpr,
        filter: Option<&Expression>,
        input: &Schema,
    ) -> Option<()> {
        let name = call.fun().name();
        let is_meant =
            |known: &&str| *known == name || known.ends_with('_') && name.starts_with(known);
        (AGGREGATES.iter().any(is_meant) || crate::is_walk(name) || crate::is_of_parts(name))
            .then_some(())?;
        let order = call.order_bys().iter().map(|key| key.expr.clone());
        let mut arguments = call.expressions().into_iter().chain(order).chain(filter.cloned());
        arguments.try_for_each(|argument| self.add_key(&argument, input))?;
        // A sum or a variance has up to twice the digits of what it is of.
        if *call.field().data_type() == NUMERIC {
            self.note_numeric(2 * self.longest_numeric.max(rules::NUMERIC_BYTES));
        }
        Some(())
    }

    /// Goes on to the next operator, which reads what this one gives.
    pub fn end_operator(&mut self) {
        self.input = self.output;
        self.longest_numeric = self.longest_numeric.max(self.operator_numeric);
    }

    /// An empty footprint, for a step that is given what this one's operators made, and measures it.
    pub fn successor(&self) -> Self {
        Self::default().after(self)
    }

    /// The same, if its input may also come from another's operators.
    pub fn after(self, other: &Self) -> Self {
        let longest = other.longest_numeric.max(other.operator_numeric);
        Self { longest_numeric: self.longest_numeric.max(longest), ..self }
    }

    /// Takes note of some constants, and gives the size of the longest. A `numeric` must have few digits.
    pub fn add_constants(&mut self, values: &ArrayRef) -> Option<usize> {
        let Some(numerics) = values.as_binary_opt::<i64>() else { return Some(longest(values)) };
        let is_short = |bytes| Numeric::digits_of(bytes) <= rules::MAX_SCALE as usize;
        numerics.iter().flatten().all(is_short).then(|| self.note_numeric(rules::NUMERIC_BYTES))
    }

    /// The size of a lookup's value. It searches its arrays, and takes one element.
    fn lookup(&mut self, call: &ScalarFunctionExpr, input: &Schema, depth: usize) -> Option<Size> {
        let ((keys, arrays), mut widest) = (call.args().split_at(call.args().len() / 2), 0);
        for key in keys {
            let size = self.value(key, input, depth - 1)?;
            self.make(size)?;
        }
        for array in arrays {
            let values = lowered_array(array)?.values();
            self.looked_up_bytes += expanded_bytes(values);
            widest = widest.max(self.add_constants(values)?);
        }
        (self.looked_up_bytes <= MAX_LOOKED_UP_BYTES).then_some(())?;
        let size = Size::of(FIXED_BYTES + if is_fixed(call.return_type()) { 0 } else { widest });
        self.make(size).map(|()| size)
    }

    fn note_numeric(&mut self, bytes: usize) -> usize {
        self.operator_numeric = self.operator_numeric.max(bytes);
        bytes
    }

    fn make(&mut self, size: Size) -> Option<()> {
        self.made = self.made + size;
        (self.made.bytes <= MAX_BYTES && self.made.copies <= MAX_COPIES).then_some(())
    }

    /// The size of an expression's value. What it takes to work that out is added to the whole.
    fn value(&mut self, expr: &Expression, input: &Schema, depth: usize) -> Option<Size> {
        self.operations += 1;
        (depth > 0 && self.operations <= MAX_OPERATIONS).then_some(())?;
        if let Some(column) = expr.downcast_ref::<Column>() {
            let ty = input.fields().get(column.index())?.data_type();
            return Some(match ty {
                &NUMERIC => Size::of(self.longest_numeric),
                ty if is_fixed(ty) => Size::of(FIXED_BYTES),
                _ => self.input,
            });
        }
        if let Some(literal) = expr.downcast_ref::<Literal>() {
            let bytes = match literal.value().try_as_str() {
                Some(text) => FIXED_BYTES + text.map_or(0, str::len),
                None if is_fixed(&literal.value().data_type()) => FIXED_BYTES,
                None => self.note_numeric(rules::numeric_constant(literal.value())?),
            };
            return (bytes <= MAX_BYTES).then_some(Size::of(bytes));
        }
        if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>()
            && [POSITION.name(), ELEMENT.name(), SPAN.name()].contains(&call.name())
        {
            return self.lookup(call, input, depth);
        }
        let mut operands = expr.children();
        if let Some(list) = expr.downcast_ref::<InListExpr>()
            && let Some(bytes) = listed_bytes(list.list())
        {
            self.listed_bytes += bytes;
            (self.listed_bytes <= MAX_LISTED_BYTES).then_some(())?;
            operands = vec![list.expr()];
        }
        let mut arguments = Vec::with_capacity(operands.len());
        for operand in operands {
            let size = self.value(operand, input, depth - 1)?;
            let constant = operand.downcast_ref::<Literal>().map(Literal::value);
            arguments.push(Argument { size, ty: operand.data_type(input).ok()?, constant });
        }
        let ty = expr.data_type(input).ok()?;
        let size = rules::result(expr, &arguments, &ty)?;
        let is_cast = expr.is::<CastExpr>() || expr.is::<TryCastExpr>();
        self.calls += usize::from(is_cast || expr.is::<ScalarFunctionExpr>() || ty.is_temporal());
        // Searching a text makes nothing, but is counted as a copy so that it is done in short steps.
        self.made.copies = self.made.copies.max(size.copies.min(1));
        let size = match ty {
            NUMERIC => Size::of(self.note_numeric(size.bytes)),
            ty if is_fixed(&ty) => Size::of(FIXED_BYTES),
            ty => is_text(&ty).then_some(size)?,
        };
        self.make(size).map(|()| size)
    }
}

/// The memory of some expressions, if all are constants of a fixed width or texts.
fn listed_bytes(list: &[Expression]) -> Option<usize> {
    let bytes = |item: &Expression| {
        let value = item.downcast_ref::<Literal>()?.value();
        (is_fixed(&value.data_type()) || is_text(&value.data_type())).then(|| value.size())
    };
    list.iter().map(bytes).sum()
}

/// Whether every value of this type takes the same room.
pub fn is_fixed(ty: &DataType) -> bool {
    ty.is_primitive() || matches!(ty, DataType::Boolean | DataType::Null)
}

/// Whether it is a type that bounded expressions can work on.
pub fn is_plain(ty: &DataType) -> bool {
    is_fixed(ty) || is_text(ty) || *ty == NUMERIC
}

pub(super) fn is_text(ty: &DataType) -> bool {
    ty.is_string()
}

impl Size {
    pub fn of(bytes: usize) -> Self {
        Self { bytes, copies: 0 }
    }

    pub fn max(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), copies: self.copies.max(other.copies) }
    }

    pub fn times(self, factor: usize) -> Self {
        Self { bytes: self.bytes * factor, copies: self.copies * factor }
    }
}

impl Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, copies: self.copies + other.copies }
    }
}
