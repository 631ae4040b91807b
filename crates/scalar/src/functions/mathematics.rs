//! The mathematical functions.

use std::f64::consts::PI;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::Float64Type;
use num_bigint::BigInt;
use trefoil_model::{ErrorKind, Result};

use super::Table;
use super::arithmetic::each_double;
use crate::number::{check_power, out_of_range, overflow, underflow};
use crate::{Argument, Numeric, Rounding, Type, Value};

pub(super) fn add_to(table: &mut Table) {
    rounding(table);
    powers(table);
    angles(table);
    table.batch("random() float8", |_, rows| {
        Ok(Arc::new(Float64Array::from_iter_values((0..rows).map(|_| rand::random()))))
    });
    table.strict("gcd(int4, int4) int4; gcd(int8, int8) int8", |a, cx| {
        fitted(gcd(a[0].int().into(), a[1].int().into()), cx.result)
    });
    table.strict("lcm(int4, int4) int4; lcm(int8, int8) int8", |a, cx| {
        let product = BigInt::from(a[0].int()) * a[1].int();
        let divisor = gcd(a[0].int().into(), a[1].int().into()).max(1.into());
        fitted(BigInt::from(product.magnitude().clone()) / divisor, cx.result)
    });
    table.strict("factorial(int8) numeric", |a, _| match a[0].int() {
        ..0 => {
            Err(ErrorKind::NumberOutOfRange.error("factorial of a negative number is undefined"))
        }
        count => {
            Ok((2..=count).try_fold(Numeric::from(1), |all, it| all.times(&it.into()))?.into())
        }
    });
    table.strict("scale(numeric) int4", |a, _| Ok(a[0].numeric().scale().into()));
    table.strict("min_scale(numeric) int4", |a, _| Ok(a[0].numeric().trimmed().scale().into()));
    table.strict("trim_scale(numeric) numeric", |a, _| Ok(a[0].numeric().trimmed().into()));
    table.strict("width_bucket(float8, float8, float8, int4) int4", |a, _| {
        width_bucket(a, Value::float, |count| {
            let [value, low, high] = [0, 1, 2].map(|at| a[at].float() / 2.0);
            Ok((count as f64 * ((value - low) / (high - low))) as i64)
        })
    });
    table.strict("width_bucket(numeric, numeric, numeric, int4) int4", |a, _| {
        width_bucket(
            a,
            |it| it.numeric().to_float(),
            |count| {
                let [value, low, high] = [0, 1, 2].map(|at| a[at].numeric());
                let scaled = value.minus(low)?.times(&count.into())?;
                let bucket = scaled.quotient(&high.minus(low)?, 0, Rounding::Truncate)?;
                Ok(bucket.to_integer().unwrap_or(0))
            },
        )
    });
    table.strict("width_bucket(T, T[]) int4", |a, _| match a[1].items() {
        bounds if bounds.iter().any(Value::is_null) => {
            Err(ErrorKind::NullValue.error("thresholds array must not contain NULLs"))
        }
        bounds => Ok(bounds.partition_point(|bound| bound.compare(&a[0]).is_le()).into()),
    });
}

fn rounding(table: &mut Table) {
    table
        .batch("abs @(float8) float8; abs @(decimal) decimal", |a, _| each_double(&a[0], f64::abs));
    table.batch("floor(float8) float8; floor(decimal) decimal", |a, _| {
        each_double(&a[0], f64::floor)
    });
    table.batch("ceil ceiling(float8) float8", |a, _| each_double(&a[0], f64::ceil));
    table.batch("trunc(float8) float8", |a, _| each_double(&a[0], f64::trunc));
    table.batch("round(float8) float8", |a, _| each_double(&a[0], f64::round_ties_even));
    table.batch("sign(float8) float8", |a, _| {
        each_double(&a[0], |it| f64::from(i8::from(it > 0.0) - i8::from(it < 0.0)))
    });
    // A numeric has no negative zero, which adding zero removes.
    table.batch("ceil ceiling(decimal) decimal", |a, _| each_double(&a[0], |it| it.ceil() + 0.0));
    table.batch("trunc(decimal) decimal", |a, _| each_double(&a[0], |it| it.trunc() + 0.0));
    table.batch("round(decimal) decimal", |a, _| each_double(&a[0], |it| it.round() + 0.0));

    fn round(a: &[Value], rounding: Rounding) -> Result<Value<'static>> {
        Ok(a[0].numeric().round(a.get(1).map_or(0, Value::int), rounding)?.into())
    }
    table.strict("floor(numeric) numeric", |a, _| round(a, Rounding::Floor));
    table.strict("ceil ceiling(numeric) numeric", |a, _| round(a, Rounding::Ceiling));
    table.strict("trunc(numeric) numeric; trunc(numeric, int4) numeric", |a, _| {
        round(a, Rounding::Truncate)
    });
    table.strict("round(numeric) numeric; round(numeric, int4) numeric", |a, _| {
        round(a, Rounding::Nearest)
    });
    table.strict("sign(numeric) numeric", |a, _| Ok(a[0].numeric().sign().into()));
}

/// The C library's, which PostgreSQL calls too, as both do for `ln` and `sin`. Rust has its own function
/// by the name `cbrt`, whose last digit often differs, so this is glibc's other name for it.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
fn cube_root(value: f64) -> f64 {
    // SAFETY: it takes any double, gives a double, and touches no memory.
    unsafe extern "C" {
        safe fn cbrtf64(value: f64) -> f64;
    }
    cbrtf64(value)
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn cube_root(value: f64) -> f64 {
    value.cbrt()
}

fn powers(table: &mut Table) {
    table.batch("sqrt |/(float8) float8; sqrt(decimal) decimal", |a, _| {
        let negative =
            || ErrorKind::InvalidPower.error("cannot take square root of a negative number");
        try_each(&a[0], |it| if it < 0.0 { Err(negative()) } else { Ok(it.sqrt()) })
    });
    table.batch("cbrt ||/(float8) float8", |a, _| each_double(&a[0], cube_root));
    table.batch("ln(float8) float8; ln(decimal) decimal", |a, _| {
        try_each(&a[0], |it| Ok(positive(it)?.ln()))
    });
    table.batch("log log10(float8) float8; log log10(decimal) decimal", |a, _| {
        try_each(&a[0], |it| Ok(positive(it)?.log10()))
    });
    table.batch("exp(float8) float8; exp(decimal) decimal", |a, _| {
        try_each(&a[0], |it| in_range(it.exp(), it.is_finite(), it.is_finite()))
    });
    table.strict(
        "power pow ^(float8, float8) float8; power pow ^(decimal, decimal) decimal",
        |a, _| {
            let (base, exponent) = (a[0].float(), a[1].float());
            if !base.is_nan() {
                check_power(base, exponent, exponent.floor() == exponent)?;
            }
            let are_finite = base.is_finite() && exponent.is_finite();
            Ok(in_range(base.powf(exponent), are_finite, are_finite && base != 0.0)?.into())
        },
    );

    table.strict("sqrt(numeric) numeric", |a, _| Ok(a[0].numeric().sqrt()?.into()));
    table.strict("ln(numeric) numeric", |a, _| Ok(a[0].numeric().ln()?.into()));
    table.strict("log log10(numeric) numeric", |a, _| Ok(a[0].numeric().log(&10.into())?.into()));
    table.strict("log(numeric, numeric) numeric", |a, _| {
        Ok(a[1].numeric().log(a[0].numeric())?.into())
    });
    table.strict("exp(numeric) numeric", |a, _| Ok(a[0].numeric().exp()?.into()));
    table.strict("power pow ^(numeric, numeric) numeric", |a, _| {
        Ok(a[0].numeric().power(a[1].numeric())?.into())
    });
}

fn angles(table: &mut Table) {
    const DEGREE: f64 = PI / 180.0;
    macro_rules! within {
        ($($name:literal, $domain:expr => $function:expr;)*) => {$(
            table.batch(concat!($name, "(float8) float8"), |a, _| {
                let outside = || ErrorKind::NumberOutOfRange.error("input is out of range");
                try_each(&a[0], |it| match it.is_nan() || $domain.contains(&it) {
                    true => Ok($function(it)),
                    false => Err(outside()),
                })
            });
        )*};
    }
    const FINITE: std::ops::RangeInclusive<f64> = f64::MIN..=f64::MAX;
    const ALL: std::ops::RangeInclusive<f64> = f64::NEG_INFINITY..=f64::INFINITY;
    within! {
        "sin", FINITE => f64::sin;
        "cos", FINITE => f64::cos;
        "tan", FINITE => f64::tan;
        "cot", FINITE => |it: f64| 1.0 / it.tan();
        "asin", (-1.0..=1.0) => f64::asin;
        "acos", (-1.0..=1.0) => f64::acos;
        "atan", ALL => f64::atan;
        "sinh", ALL => f64::sinh;
        "cosh", ALL => f64::cosh;
        "tanh", ALL => f64::tanh;
        "sind", FINITE => sine;
        "cosd", FINITE => |it| sine_and_cosine(it).1;
        "tand", FINITE => |it| ratio(sine_and_cosine(it));
        "asind", (-1.0..=1.0) => |it: f64| arcsine(it.abs()).copysign(it);
        "acosd", (-1.0..=1.0) => arccosine;
        "atand", ALL => |it: f64| it.atan() / 1f64.atan() * 45.0;
    }
    table
        .strict("atan2(float8, float8) float8", |a, _| Ok(a[0].float().atan2(a[1].float()).into()));
    table.strict("atan2d(float8, float8) float8", |a, _| {
        Ok((a[0].float().atan2(a[1].float()) / 1f64.atan() * 45.0).into())
    });
    table.strict("pi() float8", |_, _| Ok(PI.into()));
    table.batch("degrees(float8) float8", |a, _| {
        try_each(&a[0], |it| in_range(it / DEGREE, it.is_finite(), false))
    });
    table.batch("radians(float8) float8", |a, _| {
        try_each(&a[0], |it| in_range(it * DEGREE, false, it != 0.0))
    });
}

/// Of an angle in degrees. Whole turns give a zero that has the angle's sign.
fn sine(degrees: f64) -> f64 {
    let within_turn = degrees % 360.0;
    if within_turn == 0.0 { within_turn } else { sine_and_cosine(degrees).0 }
}

/// Of an angle in degrees. Each is scaled so that it is exact at 0, 30, 60 and 90 degrees.
fn sine_and_cosine(degrees: f64) -> (f64, f64) {
    let sine = |it: f64| it.to_radians().sin() / 30f64.to_radians().sin() / 2.0;
    let cosine =
        |it: f64| 1.0 - (1.0 - it.to_radians().cos()) / (1.0 - 60f64.to_radians().cos()) / 2.0;
    let turn = (degrees % 360.0).abs();
    let half = if turn > 180.0 { 360.0 - turn } else { turn };
    let acute = if half > 90.0 { 180.0 - half } else { half };
    let sine_sign = if (degrees % 360.0 < 0.0) != (turn > 180.0) { -1.0 } else { 1.0 };
    (
        sine_sign * if acute <= 30.0 { sine(acute) } else { cosine(90.0 - acute) },
        if half > 90.0 { -1.0 } else { 1.0 }
            * if acute <= 60.0 { cosine(acute) } else { sine(90.0 - acute) },
    )
}

/// The tangent, scaled so that it is exact at 45 degrees.
fn ratio((sine, cosine): (f64, f64)) -> f64 {
    let (sine_45, cosine_45) = sine_and_cosine(45.0);
    sine / cosine / (sine_45 / cosine_45) + 0.0
}

/// In degrees, of a value from 0 to 1.
fn arcsine(value: f64) -> f64 {
    if value <= 0.5 {
        value.asin() / 0.5f64.asin() * 30.0
    } else {
        90.0 - value.acos() / 0.5f64.acos() * 60.0
    }
}

fn arccosine(value: f64) -> f64 {
    match value {
        ..0.0 => 90.0 + arcsine(-value),
        ..=0.5 => 90.0 - arcsine(value),
        _ => value.acos() / 0.5f64.acos() * 60.0,
    }
}

fn try_each(argument: &Argument, apply: impl Fn(f64) -> Result<f64>) -> Result<ArrayRef> {
    Ok(Arc::new(
        argument.values.as_primitive::<Float64Type>().try_unary::<_, Float64Type, _>(apply)?,
    ))
}

fn in_range(result: f64, should_be_finite: bool, should_not_be_zero: bool) -> Result<f64> {
    match result {
        _ if should_be_finite && result.is_infinite() => Err(overflow()),
        0.0 if should_not_be_zero => Err(underflow()),
        _ => Ok(result),
    }
}

fn positive(value: f64) -> Result<f64> {
    let of = match value {
        0.0 => "zero",
        ..0.0 => "a negative number",
        _ => return Ok(value),
    };
    Err(ErrorKind::InvalidLogarithm.error(format!("cannot take logarithm of {of}")))
}

fn gcd(left: BigInt, right: BigInt) -> BigInt {
    if right == BigInt::ZERO {
        left.magnitude().clone().into()
    } else {
        gcd(right.clone(), left % right)
    }
}

fn fitted(integer: BigInt, ty: Type) -> Result<Value<'static>> {
    Ok(i64::try_from(integer).map_err(|_| out_of_range(ty))?.into())
}

/// `within` gives the bucket, counted from 0, of a value that lies between the bounds.
fn width_bucket<'a>(
    a: &[Value<'a>],
    float: fn(&Value<'a>) -> f64,
    within: impl FnOnce(i64) -> Result<i64>,
) -> Result<Value<'static>> {
    let (count, direction) = (a[3].int(), a[1].compare(&a[2]));
    let problem = match () {
        _ if count <= 0 => "count must be greater than zero",
        _ if a[..3].iter().any(|it| float(it).is_nan()) => "operand and bounds cannot be NaN",
        _ if a[1..3].iter().any(|it| float(it).is_infinite()) => "bounds must be finite",
        _ if direction.is_eq() => "lower bound cannot equal upper bound",
        _ if a[0].compare(&a[1]) == direction => return Ok(Value::Int(0)),
        _ if a[0].compare(&a[2]) != direction => return Ok(Value::Int(count + 1)),
        _ => return Ok(Value::Int(within(count)?.min(count - 1) + 1)),
    };
    Err(ErrorKind::InvalidBucket.error(problem))
}
