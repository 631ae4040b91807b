//! Which single operations are bounded, and how large their results can be.
//!
//! A value of a fixed width, such as a number or a time, takes a fixed time to work out from others
//! like it. So any function of those is bounded, whoever adds it and whatever it is called. Text and
//! `numeric` are where a small call can make a vast result, so a function of those must be named here.
//! Arrays and records are never bounded.

use std::ops::Add;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr, NegativeExpr,
    NotExpr, TryCastExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use trefoil_scalar::{Numeric, cast_target};

use super::expression::{Size, is_fixed, is_plain, is_text};
use super::text::is_small_pattern;

/// How Arrow holds a `numeric`.
pub(super) const NUMERIC: DataType = DataType::LargeBinary;
/// What one counts as that has no more digits than a double can need.
pub(super) const NUMERIC_BYTES: usize = 256;
/// Arithmetic takes more than linear time in the digits, so there must be few.
const MAX_NUMERIC_BYTES: usize = 8 * NUMERIC_BYTES;
pub(super) const MAX_SCALE: i64 = 100;
/// The longest unit, zone, format, or pattern of `LIKE`.
const MAX_NAME_BYTES: usize = 256;
/// What a value of a fixed width may become as text.
const PRINTED_BYTES: usize = 64;
/// A letter of a format may become a month's name, and a capital may be longer than its small letter.
const FORMAT_GROWTH: usize = 8;
const CASE_GROWTH: usize = 3;

/// Functions whose time and result are at most about their arguments' length. A cast is a function
/// with the name of its type.
const LINEAR: &str = "|| ascii bit_length char_length character_length concat ends_with left length \
    md5 octet_length reverse right split_part starts_with strpos substr position \
    bool date float4 float8 int2 int4 int8 interval text time timestamp timestamptz varchar";
/// Those that only choose among their arguments, or change how one is held.
const CHOOSING: &str =
    "coalesce first_present greatest least nullif trefoil_canonical trefoil_rank";
/// Those that are linear only while all but their first argument are short constants.
const LINEAR_IN_FIRST: &str = "btrim initcap lower ltrim rtrim upper";
/// Functions of `numeric` whose result has about as many digits as their arguments together.
const ARITHMETIC: &str =
    "% abs add ceil ceiling div divide floor mod multiply numeric sign subtract";
/// Those that do too, if their scale is a small constant.
const ROUNDING: &str = "modified round trunc";

pub(super) struct Argument<'a> {
    pub size: Size,
    pub ty: DataType,
    pub constant: Option<&'a ScalarValue>,
}

impl Argument<'_> {
    fn text(&self) -> Option<&str> {
        self.constant?.try_as_str().map(Option::unwrap_or_default)
    }

    fn is_name(&self) -> bool {
        self.text().is_some_and(|text| text.len() <= MAX_NAME_BYTES)
    }

    fn is_small(&self) -> bool {
        is_fixed(&self.ty) || self.is_name()
    }

    fn is_pattern(&self) -> bool {
        self.text().is_some_and(is_small_pattern)
    }

    fn is_scale(&self) -> bool {
        let scale = self.constant.and_then(|scale| scale.cast_to(&DataType::Int64).ok());
        matches!(scale, Some(ScalarValue::Int64(Some(scale))) if (-MAX_SCALE..=MAX_SCALE).contains(&scale))
    }

    /// The size that it has once it has been converted to this type.
    fn size_as(&self, ty: &DataType) -> Size {
        match (is_fixed(&self.ty), ty) {
            (true, &NUMERIC) => Size::of(NUMERIC_BYTES),
            (true, _) => Size::of(PRINTED_BYTES),
            (false, ty) if self.ty == NUMERIC && is_text(ty) => self.size.times(CASE_GROWTH),
            (false, _) => self.size,
        }
    }
}

fn is_among(names: &str, name: &str) -> bool {
    names.split(' ').any(|known| known == name)
}

/// The size of a constant `numeric`, if that is what this is and it has few digits.
pub(super) fn numeric_constant(value: &ScalarValue) -> Option<usize> {
    let ScalarValue::LargeBinary(bytes) = value else { return None };
    let has_few_digits = |bytes: &Vec<u8>| {
        let number = (bytes.len() <= NUMERIC_BYTES).then(|| Numeric::decode(bytes));
        number.is_some_and(|it| it.to_float().is_finite() && it.scale() <= Some(MAX_SCALE))
    };
    bytes.as_ref().is_none_or(has_few_digits).then_some(NUMERIC_BYTES)
}

/// If one operation is bounded, the size that its result has unless that is of a fixed width.
pub(super) fn result(
    expr: &Arc<dyn PhysicalExpr>,
    arguments: &[Argument],
    ty: &DataType,
) -> Option<Size> {
    // A few letters of text can spell a number of thousands of digits.
    let reads_digits = *ty == NUMERIC && arguments.iter().any(|it| is_text(&it.ty));
    (arguments.iter().all(|it| is_plain(&it.ty)) && !reads_digits).then_some(())?;
    let sizes = || arguments.iter().map(|argument| argument.size_as(ty));
    let (sum, widest) = (sizes().fold(Size::default(), Size::add), sizes().reduce(Size::max));
    let size = if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>() {
        let name = call.name().trim_start_matches("decimal_");
        match is_among(CHOOSING, name) {
            true => widest,
            false => growth(name, arguments, ty).map(|times| sum.times(times)),
        }
    } else if let Some(binary) = expr.downcast_ref::<BinaryExpr>() {
        use Operator::*;
        Some(sum).filter(|_| match binary.op() {
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => arguments[1].is_pattern(),
            LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => arguments[1].is_name(),
            _ => true,
        })
    } else if expr.is::<LikeExpr>() {
        Some(sum).filter(|_| arguments[1].is_name())
    } else {
        widest.filter(|_| {
            expr.is::<CaseExpr>()
                || expr.is::<CastExpr>()
                || expr.is::<TryCastExpr>()
                || expr.is::<InListExpr>()
                || expr.is::<IsNullExpr>()
                || expr.is::<IsNotNullExpr>()
                || expr.is::<NotExpr>()
                || expr.is::<NegativeExpr>()
        })
    };
    size.filter(|size| *ty != NUMERIC || size.bytes <= MAX_NUMERIC_BYTES)
}

/// If a call is bounded, how many times as long as its arguments its result may be.
fn growth(name: &str, arguments: &[Argument], result: &DataType) -> Option<usize> {
    let rest = arguments.get(1..).unwrap_or_default();
    if is_fixed(result) && arguments.iter().all(|argument| is_fixed(&argument.ty)) {
        // These two loop, up to ninety times for each row.
        return (!is_among("gcd lcm", name)).then_some(1);
    }
    if *result == NUMERIC {
        let rounds = is_among(ROUNDING, name) && rest.iter().all(Argument::is_scale);
        return (rounds || is_among(ARITHMETIC, name)).then_some(1);
    }
    let has_time = result.is_temporal() || arguments.iter().any(|it| it.ty.is_temporal());
    match (name, rest) {
        _ if is_among(LINEAR, cast_target(name).map_or(name, |ty| ty.name())) => Some(1),
        // Beside a time, a short constant is a unit or a zone.
        _ if has_time && is_fixed(result) && arguments.iter().all(Argument::is_small) => Some(1),
        ("like_escape" | "similar_to_escape", _) => Some(FORMAT_GROWTH),
        ("to_char", [format]) => format.is_name().then_some(FORMAT_GROWTH),
        _ if is_among(LINEAR_IN_FIRST, name) => {
            rest.iter().all(Argument::is_small).then_some(CASE_GROWTH)
        }
        ("~" | "~*" | "!~" | "!~*", [pattern]) => pattern.is_pattern().then_some(1),
        ("~~*" | "!~~*", [pattern]) => pattern.is_name().then_some(1),
        ("replace", [from, to]) if from.is_name() && to.is_name() => {
            Some(to.text()?.len().div_ceil(from.text()?.len().max(1)).max(1))
        }
        // With a text for its second argument, it matches a pattern.
        ("substring", _) => rest.iter().all(|argument| is_fixed(&argument.ty)).then_some(1),
        _ => None,
    }
}
