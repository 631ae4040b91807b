//! Which expressions are bounded, and by how much.
//!
//! A value of a fixed width, such as a number or a time, takes a fixed time to work out from others
//! like it. So any function of those is bounded, whoever adds it and whatever it is called. Text is
//! where a small call can make a vast result, so a function of text must be named here as linear.
//! Arrays and records are never bounded.

use std::ops::Add;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr,
    Literal, NegativeExpr, NotExpr, TryCastExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use serde::{Deserialize, Serialize};

use super::text::{expanded_bytes, is_small_pattern};

const MAX_DEPTH: usize = 24;
/// For each row: the operations, the bytes that they make, and the copies of the row's own text.
const MAX_OPERATIONS: usize = 1024;
const MAX_BYTES: usize = 16 << 10;
const MAX_COPIES: usize = 32;
/// The constants in all `IN` lists together, which are looked up and not compared one by one.
const MAX_LISTED_BYTES: usize = 1 << 20;
/// The longest unit, zone, format, or pattern of `LIKE`.
const MAX_NAME_BYTES: usize = 256;
/// What a value of a fixed width counts as, and what it may become as text.
const FIXED_BYTES: usize = 16;
const PRINTED_BYTES: usize = 64;
/// A letter of a format may become a month's name, and a capital may be longer than its small letter.
const FORMAT_GROWTH: usize = 8;
const CASE_GROWTH: usize = 3;

/// Functions of text whose time, and whose result, are at most a few times their arguments' length.
const LINEAR: &[&str] = &[
    "||",
    "ascii",
    "bit_length",
    "char_length",
    "character_length",
    "coalesce",
    "first_present",
    "concat",
    "contains",
    "ends_with",
    "greatest",
    "least",
    "left",
    "length",
    "md5",
    "nullif",
    "octet_length",
    "reverse",
    "right",
    "split_part",
    "starts_with",
    "strpos",
    "substr",
    "substring",
    "trefoil_joined",
];
/// Those that are linear only while all but their first argument are short constants.
const LINEAR_IN_FIRST: &[&str] = &["btrim", "initcap", "lower", "ltrim", "rtrim", "upper"];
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
    "var_",
];

type Expression = Arc<dyn PhysicalExpr>;

/// The most bytes that something takes for one row: some, and some copies of the row's stored text.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Size {
    bytes: usize,
    copies: usize,
}

/// What some expressions, and the operators that hold them, make of one row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Footprint {
    operations: usize,
    listed_bytes: usize,
    /// All that they make, in results and on the way.
    made: Size,
    /// The widest column that the current operator reads, and the widest that it gives.
    input: Size,
    output: Size,
}

impl Default for Footprint {
    fn default() -> Self {
        let stored = Size { bytes: 0, copies: 1 };
        Self {
            operations: 0,
            listed_bytes: 0,
            made: Size::default(),
            input: stored,
            output: stored,
        }
    }
}

impl Footprint {
    /// The most bytes that are made of these rows.
    pub fn bytes_for(&self, rows: &RecordBatch) -> usize {
        let texts = rows.columns().iter().filter(|column| !is_fixed(column.data_type()));
        let longest = || texts.map(expanded_bytes).max().unwrap_or(0);
        let copied = if self.made.copies == 0 { 0 } else { longest() };
        self.made.bytes * rows.num_rows() + self.made.copies * copied
    }

    /// Adds an expression over the current operator's input, unless the whole is then unbounded.
    pub fn add(&mut self, expr: &Expression, input: &Schema) -> Option<()> {
        let size = self.value(expr, input, MAX_DEPTH)?;
        self.output = self.output.max(size);
        // A constant is copied into every row.
        self.make(if expr.is::<Literal>() { size } else { Size::default() })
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
        AGGREGATES.iter().any(is_meant).then_some(())?;
        let order = call.order_bys().iter().map(|key| key.expr.clone());
        let mut arguments = call.expressions().into_iter().chain(order).chain(filter.cloned());
        arguments.try_for_each(|argument| self.add_key(&argument, input))
    }

    /// Goes on to the next operator, which reads what this one gives.
    pub fn end_operator(&mut self) {
        self.input = self.output;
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
            return Some(if is_fixed(ty) { Size::of(FIXED_BYTES) } else { self.input });
        }
        if let Some(literal) = expr.downcast_ref::<Literal>() {
            let bytes = match literal.value().try_as_str() {
                Some(text) => FIXED_BYTES + text.map_or(0, str::len),
                None => is_fixed(&literal.value().data_type()).then_some(FIXED_BYTES)?,
            };
            return (bytes <= MAX_BYTES).then_some(Size::of(bytes));
        }
        let mut operands = expr.children();
        if let Some(list) = expr.downcast_ref::<InListExpr>()
            && let Some(bytes) = constant_bytes(list.list())
        {
            self.listed_bytes += bytes;
            (self.listed_bytes <= MAX_LISTED_BYTES).then_some(())?;
            operands = vec![list.expr()];
        }
        let mut arguments = Vec::with_capacity(operands.len());
        for operand in operands {
            let size = self.value(operand, input, depth - 1)?;
            let constant = operand.downcast_ref::<Literal>().map(|it| it.value().try_as_str());
            let constant = constant.flatten().map(Option::unwrap_or_default);
            arguments.push(Argument { size, ty: operand.data_type(input).ok()?, constant });
        }
        let ty = expr.data_type(input).ok()?;
        let size = result(expr, &arguments, &ty)?;
        // Searching a text makes nothing, but is counted as a copy so that it is done in short steps.
        self.made.copies = self.made.copies.max(size.copies.min(1));
        let size =
            if is_fixed(&ty) { Size::of(FIXED_BYTES) } else { is_text(&ty).then_some(size)? };
        self.make(size).map(|()| size)
    }
}

struct Argument<'a> {
    size: Size,
    ty: DataType,
    /// Its value, if it is a constant text.
    constant: Option<&'a str>,
}

impl Argument<'_> {
    fn is_name(&self) -> bool {
        self.constant.is_some_and(|text| text.len() <= MAX_NAME_BYTES)
    }

    fn as_text(&self) -> Size {
        if is_fixed(&self.ty) { Size::of(PRINTED_BYTES) } else { self.size }
    }
}

/// If one operation is bounded, the size that its result has if that is text.
fn result(expr: &Expression, arguments: &[Argument], ty: &DataType) -> Option<Size> {
    arguments.iter().all(|it| is_fixed(&it.ty) || is_text(&it.ty)).then_some(())?;
    let sizes = || arguments.iter().map(Argument::as_text);
    let (sum, widest) = (sizes().fold(Size::default(), Size::add), sizes().reduce(Size::max));
    if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>() {
        return growth(call.name(), arguments, ty).map(|times| sum.times(times));
    }
    if let Some(binary) = expr.downcast_ref::<BinaryExpr>() {
        use Operator::*;
        return match binary.op() {
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => {
                arguments[1].constant.is_some_and(is_small_pattern).then_some(sum)
            }
            LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => {
                arguments[1].is_name().then_some(sum)
            }
            _ => Some(sum),
        };
    }
    if expr.is::<LikeExpr>() {
        return arguments[1].is_name().then_some(sum);
    }
    let only_chooses_or_converts = expr.is::<CaseExpr>()
        || expr.is::<CastExpr>()
        || expr.is::<TryCastExpr>()
        || expr.is::<InListExpr>()
        || expr.is::<IsNullExpr>()
        || expr.is::<IsNotNullExpr>()
        || expr.is::<NotExpr>()
        || expr.is::<NegativeExpr>();
    widest.filter(|_| only_chooses_or_converts)
}

/// If a call is bounded, how many times as long as its arguments a text that it gives may be.
fn growth(name: &str, arguments: &[Argument], result: &DataType) -> Option<usize> {
    let is_small = |argument: &Argument| is_fixed(&argument.ty) || argument.is_name();
    if LINEAR.contains(&name) {
        return Some(1);
    }
    if LINEAR_IN_FIRST.contains(&name) {
        return arguments.iter().skip(1).all(is_small).then_some(CASE_GROWTH);
    }
    if is_fixed(result) && arguments.iter().all(|argument| is_fixed(&argument.ty)) {
        return Some(1);
    }
    // Beside a time, a short constant is a unit, a zone or a format.
    let has_time = result.is_temporal() || arguments.iter().any(|it| it.ty.is_temporal());
    (has_time && arguments.iter().all(is_small)).then_some(FORMAT_GROWTH)
}

/// The memory of some expressions, if all are constants of a fixed width or texts.
fn constant_bytes(list: &[Expression]) -> Option<usize> {
    let bytes = |item: &Expression| {
        let value = item.downcast_ref::<Literal>()?.value();
        (is_fixed(&value.data_type()) || is_text(&value.data_type())).then(|| value.size())
    };
    list.iter().map(bytes).sum()
}

fn is_fixed(ty: &DataType) -> bool {
    ty.is_primitive() || matches!(ty, DataType::Boolean | DataType::Null)
}

fn is_text(ty: &DataType) -> bool {
    ty.is_string()
}

impl Size {
    fn of(bytes: usize) -> Self {
        Self { bytes, copies: 0 }
    }

    fn max(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), copies: self.copies.max(other.copies) }
    }

    fn times(self, factor: usize) -> Self {
        Self { bytes: self.bytes * factor, copies: self.copies * factor }
    }
}

impl Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, copies: self.copies + other.copies }
    }
}
