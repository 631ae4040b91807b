//! The operators on numbers. All fail on overflow and on division by zero.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Datum, Float64Array};
use arrow::compute::kernels::numeric;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type};
use arrow::error::ArrowError;
use trefoil_model::Result;

use super::{MIXED_NUMBERS, Table};
use crate::column::internal;
use crate::function::Context;
use crate::number::decimal::{Decimal, is_whole};
use crate::number::short::Short;
use crate::number::{division_by_zero, out_of_range, overflow, short, underflow};
use crate::{Argument, Rounding, Type, Value};

type Kernel = fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>;

pub(super) fn add_to(table: &mut Table) {
    table.batch("-(decimal) decimal", |a, _| each_double(&a[0], |it| 0.0 - it));
    table.batch("+(decimal) decimal", |a, _| Ok(a[0].values.clone()));
    table.batch("+(decimal, decimal) decimal", |a, _| decimal(a, numeric::add, '+'));
    table.batch("-(decimal, decimal) decimal", |a, _| decimal(a, numeric::sub, '-'));
    table.batch("*(decimal, decimal) decimal", |a, _| decimal(a, numeric::mul, '*'));
    table.batch("/(decimal, decimal) decimal", |a, _| decimal(a, numeric::div, '/'));
    for ty in ["int2", "int4", "int8", "float4", "float8"] {
        let binary = |names: &str| format!("{names}({ty}, {ty}) {ty}");
        table.batch(&binary("+"), |a, _| checked(a, numeric::add, '+'));
        table.batch(&binary("-"), |a, _| checked(a, numeric::sub, '-'));
        table.batch(&binary("*"), |a, _| checked(a, numeric::mul, '*'));
        table.batch(&binary("/"), |a, _| checked(a, numeric::div, '/'));
        table.batch(&format!("+({ty}) {ty}"), |a, _| Ok(a[0].values.clone()));
        table.batch(&format!("-({ty}) {ty}"), |a, _| {
            numeric::neg(&a[0].values).map_err(|error| explain(error, &a[0]))
        });
    }
    for (narrow, wide) in MIXED_NUMBERS {
        let both = format!("+ - * /({narrow}, {wide}) {wide}; + - * /({wide}, {narrow}) {wide}");
        table.widened(&both, &format!("{wide}, {wide}"));
    }
    for ty in ["int2", "int4", "int8"] {
        let binary = |names: &str| format!("{names}({ty}, {ty}) {ty}");
        table.batch(&binary("% mod"), |a, _| checked(a, numeric::rem, '%'));
        table.strict(&binary("&"), |a, _| Ok((a[0].int() & a[1].int()).into()));
        table.strict(&binary("|"), |a, _| Ok((a[0].int() | a[1].int()).into()));
        table.strict(&binary("#"), |a, _| Ok((a[0].int() ^ a[1].int()).into()));
        table.strict(&format!("~({ty}) {ty}"), |a, _| Ok((!a[0].int()).into()));
        table.strict(&format!("<<({ty}, int4) {ty}"), |a, cx| Ok(shift(a, cx, |it, by| it << by)));
        table.strict(&format!(">>({ty}, int4) {ty}"), |a, cx| Ok(shift(a, cx, |it, by| it >> by)));
        table.strict(&format!("abs @({ty}) {ty}"), |a, cx| {
            Ok(a[0].int().checked_abs().ok_or_else(|| out_of_range(cx.result))?.into())
        });
    }
    table.strict("abs @(float4) float4", |a, _| Ok(a[0].float().abs().into()));
    table.batch("% mod(decimal, decimal) decimal", |a, _| decimal(a, numeric::rem, '%'));

    table.strict("+(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().plus(a[1].numeric())?.into())
    });
    table.strict("-(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().minus(a[1].numeric())?.into())
    });
    table.strict("*(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().times(a[1].numeric())?.into())
    });
    table.strict("/(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().over(a[1].numeric())?.into())
    });
    table.strict("% mod(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().modulo(a[1].numeric())?.into())
    });
    table.strict("div(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().quotient(a[1].numeric(), 0, Rounding::Truncate)?.into())
    });
    table.strict("+(numeric) numeric", |a, _| Ok(a[0].owned()));
    table.strict("-(numeric) numeric", |a, _| Ok(a[0].numeric().negated().into()));
    table.strict("abs @(numeric) numeric", |a, _| Ok(a[0].numeric().abs().into()));
    table.quick("+", |a, rows| short::apply(a, rows, Short::plus));
    table.quick("-", |a, rows| short::apply(a, rows, Short::minus));
    table.quick("*", |a, rows| short::apply(a, rows, Short::times));
}

/// As the processor does, a shift takes its count modulo the width, and drops the bits that leave.
fn shift(a: &[Value], cx: &Context, shift: fn(i64, i64) -> i64) -> Value<'static> {
    Value::Int(match cx.result {
        Type::Int2 => (shift(a[0].int(), a[1].int() & 31) as i16).into(),
        Type::Int4 => (shift(a[0].int(), a[1].int() & 31) as i32).into(),
        _ => shift(a[0].int(), a[1].int() & 63),
    })
}

fn explain(error: ArrowError, operand: &Argument) -> trefoil_model::Error {
    match (&error, Type::of(operand.values.data_type())) {
        (ArrowError::DivideByZero, _) => division_by_zero(),
        (ArrowError::ArithmeticOverflow(_), Some(ty)) => out_of_range(ty),
        _ => internal(error),
    }
}

/// Applies one of Arrow's kernels, which check integers by themselves.
fn checked(operands: &[Argument], kernel: Kernel, operator: char) -> Result<ArrayRef> {
    let result = kernel(&operands[0], &operands[1]).map_err(|it| explain(it, &operands[0]))?;
    match result.data_type() {
        DataType::Float32 => check_floats::<Float32Type>(operands, &result, operator)?,
        DataType::Float64 => check_floats::<Float64Type>(operands, &result, operator)?,
        _ => {}
    }
    Ok(result)
}

/// The same for [decimals](Decimal). A numeric has no negative zero, which adding zero removes.
fn decimal(operands: &[Argument], kernel: Kernel, operator: char) -> Result<ArrayRef> {
    let values = checked(operands, kernel, operator)?;
    let [lefts, rights] =
        [0, 1].map(|at| operands[at].values.as_primitive::<Float64Type>().values());
    // Doubles are as good for whole operands, and for the `floor` of a quotient by a whole number.
    let suits_doubles = |left, right| is_whole(right) && (operator == '/' || is_whole(left));
    let all_whole = |all: &[f64]| all.iter().all(|&it| is_whole(it));
    if all_whole(rights) && (operator == '/' || all_whole(lefts)) {
        return each_double(&Argument { values, is_constant: false }, |it| it + 0.0);
    }
    // A constant, or a time that several rows share, is read once.
    let mut known = [(f64::NAN, None); 2];
    let mut read = |side: usize, value: f64| {
        if known[side].0 != value {
            known[side] = (value, Decimal::of(value).map(Decimal::trimmed));
        }
        known[side].1
    };
    let doubles = values.as_primitive::<Float64Type>();
    let results = doubles.values().iter().enumerate().map(|(row, &double)| {
        let (left, right) = (lefts[row.min(lefts.len() - 1)], rights[row.min(rights.len() - 1)]);
        let mut exact = || read(0, left)?.apply(operator, read(1, right)?);
        if suits_doubles(left, right) { None } else { exact() }.unwrap_or(double) + 0.0
    });
    Ok(Arc::new(Float64Array::new(results.collect(), doubles.nulls().cloned())))
}

/// Only a result that is zero or not finite can be an error, so one quick pass looks for those.
fn check_floats<T>(operands: &[Argument], result: &ArrayRef, operator: char) -> Result<()>
where
    T: ArrowPrimitiveType<Native: Into<f64>>,
{
    let can_vanish = matches!(operator, '*' | '/');
    let is_suspect = |value: f64| !value.is_finite() | (can_vanish & (value == 0.0));
    let values = result.as_primitive::<T>().values();
    if !values.iter().fold(false, |any, &value| any | is_suspect(value.into())) {
        return Ok(());
    }
    let [lefts, rights] = [0, 1].map(|at| operands[at].values.as_primitive::<T>().values());
    let nulls = result.nulls();
    for (row, value) in values.iter().map(|&value| value.into()).enumerate() {
        if !is_suspect(value) || nulls.is_some_and(|it| it.is_null(row)) {
            continue;
        }
        let left: f64 = lefts[row.min(lefts.len() - 1)].into();
        let right: f64 = rights[row.min(rights.len() - 1)].into();
        if matches!(operator, '/' | '%') && right == 0.0 && !left.is_nan() {
            return Err(division_by_zero());
        } else if value.is_infinite() && left.is_finite() && right.is_finite() {
            return Err(overflow());
        } else if value == 0.0 && left != 0.0 && right != 0.0 && right.is_finite() {
            return Err(underflow());
        }
    }
    Ok(())
}

/// Applies a function that cannot fail to a batch of doubles.
pub(super) fn each_double(argument: &Argument, apply: impl Fn(f64) -> f64) -> Result<ArrayRef> {
    let doubles: &Float64Array = argument.values.as_primitive();
    Ok(Arc::new(doubles.unary::<_, Float64Type>(apply)))
}
