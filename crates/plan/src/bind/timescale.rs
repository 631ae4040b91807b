//! TimescaleDB's calls that are no plain functions: accessors of its summaries, and `time_bucket` with named arguments.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, cast, lit};
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr};
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;

use super::expression::{Call, call, positional, without_brackets};
use super::{Binder, error, folded, refusal};

/// Each aggregate, and what can be taken from it.
const SUMMARIES: [(&str, &[&str]); 2] = [
    ("time_weight", &["average", "integral"]),
    ("counter_agg", &["delta", "rate", "time_delta", "num_resets", "num_changes"]),
];

/// A call's arguments in the order of `names`, whether they were given by position or by name.
pub(super) fn by_name<'a, const N: usize>(
    call: &Call<'a>,
    names: [&str; N],
) -> Result<[Option<&'a ast::Expr>; N]> {
    let mut found = [None; N];
    let place = |name: &ast::Ident| names.iter().position(|it| *it == folded(name));
    for (at, argument) in call.arguments.iter().enumerate() {
        let (at, argument) = match argument {
            FunctionArg::Unnamed(arg) => (Some(at), arg),
            FunctionArg::Named { name, arg, .. }
            | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => {
                (place(name), arg)
            }
            FunctionArg::ExprNamed { arg, .. } => (None, arg),
        };
        match (at.and_then(|at| found.get_mut(at)), argument) {
            (Some(slot @ None), FunctionArgExpr::Expr(argument)) => *slot = Some(argument),
            _ => return Err(takes(call, &names)),
        }
    }
    Ok(found)
}

pub(super) fn takes(call: &Call, names: &[&str]) -> datafusion::common::DataFusionError {
    error(
        ErrorKind::UndefinedFunction,
        format!("function {} takes {}", call.name, names.join(", ")),
    )
}

/// Whether a call is of `time_bucket`, with names or over three arguments.
pub(super) fn is_long_bucket(call: &Call) -> bool {
    call.name == "time_bucket" && (call.arguments.len() > 3 || positional(call.arguments).is_err())
}

pub(super) fn is_null(syntax: &ast::Expr) -> bool {
    syntax.to_string().eq_ignore_ascii_case("null")
}

pub(super) fn is_summary(name: &str) -> bool {
    SUMMARIES.iter().any(|it| it.0 == name)
}

pub(super) fn is_accessor(name: &str) -> bool {
    SUMMARIES.iter().any(|it| it.1.contains(&name))
}

/// The error for a summary or an accessor without the other.
pub(super) fn apart(name: &str) -> datafusion::common::DataFusionError {
    let instead = "Nest the two calls, as in average(time_weight('LOCF', time, x)) or delta(counter_agg(time, x)).";
    refusal(&format!("this use of {name}"), instead)
}

impl Binder<'_> {
    /// A default from before format 17, which is the call's one argument.
    pub(super) fn with_old_buckets(&mut self, syntax: &Call) -> Result<Expr> {
        let [default] = positional(syntax.arguments)?[..] else {
            return Err(takes(syntax, &["a default"]));
        };
        let around = std::mem::replace(&mut self.typer.has_old_buckets, true);
        let bound = self.expression(default);
        self.typer.has_old_buckets = around;
        bound
    }

    /// A default with literals, which is the call's one argument.
    pub(super) fn with_literals_in_utc(&mut self, syntax: &Call) -> Result<Expr> {
        let [default] = positional(syntax.arguments)?[..] else {
            return Err(takes(syntax, &["a default"]));
        };
        let around = self.typer.literal_style.replace(trefoil_scalar::TimeStyle::UTC);
        let bound = self.expression(default);
        self.typer.literal_style = around;
        bound
    }

    /// The same call with its arguments by position, and of the types that say what they are.
    pub(super) fn named_bucket(&mut self, syntax: &Call) -> Result<Expr> {
        let names = ["bucket_width", "ts", "timezone", "origin", "offset"];
        let [Some(width), Some(time), zone, origin, offset] = by_name(syntax, names)? else {
            return Err(takes(syntax, &names));
        };
        let [origin, offset] = [origin, offset].map(|it| it.filter(|it| !is_null(it)));
        if zone.is_none() && origin.is_some() && offset.is_some() {
            return Err(refusal(
                "an origin with an offset and no zone",
                "Add the offset to the origin.",
            ));
        }
        // In 0.2.0 a zone alone is read otherwise than one that is named. An origin alone may not be null.
        let zero = if self.typer.has_old_buckets { zone } else { origin }
            .is_some()
            .then(|| self.embed(lit(ScalarValue::new_interval_mdn(0, 0, 0))));
        let offset = offset.or(zero.as_ref());
        let mut arguments = vec![self.resolved(width)?, self.resolved(time)?];
        arguments.extend(zone.map(|it| self.zone_argument(it)).transpose()?);
        arguments.extend(origin.map(|it| self.resolved(it)).transpose()?);
        arguments.extend(offset.map(|it| self.argument_as(it, Type::Interval)).transpose()?);
        self.scalar(call("time_bucket", arguments))
    }

    /// An interval counts eastwards, and a text westwards.
    pub(super) fn zone_argument(&mut self, syntax: &ast::Expr) -> Result<ast::Expr> {
        let bound = self.expression(syntax)?;
        let is_interval = matches!(self.type_of(&bound)?, arrow::datatypes::DataType::Interval(_));
        let zone = self.embed(bound);
        let westwards =
            || ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: zone.clone().into() };
        self.argument_as(&if is_interval { westwards() } else { zone.clone() }, Type::Text)
    }

    fn argument_as(&mut self, syntax: &ast::Expr, ty: Type) -> Result<ast::Expr> {
        let bound = self.expression(syntax)?;
        let bound = self.convert(bound, &self.typer.arrow(ty))?;
        Ok(self.embed(bound))
    }

    /// An accessor and the summary within it, as one aggregate.
    pub(super) fn accessor(&mut self, syntax: &Call) -> Result<Expr> {
        let name = syntax.name.as_str();
        let summary = match positional(syntax.arguments)?[..] {
            [argument] if let ast::Expr::Function(inner) = without_brackets(argument) => {
                Call::of(inner)?
            }
            _ => return Err(apart(name)),
        };
        let fits = SUMMARIES.iter().any(|it| it.0 == summary.name && it.1.contains(&name));
        if !fits
            || summary.over.is_some()
            || (Call { filter: None, name: String::new(), ..summary }).has_clauses()
        {
            return Err(apart(name));
        }
        let (time, value, method) = match (&*summary.name, &positional(summary.arguments)?[..]) {
            ("time_weight", &[method, time, value]) => (time, value, Some(method)),
            ("counter_agg", &[time, value]) => (time, value, None),
            _ => return Err(apart(name)),
        };
        let (time, value) = (self.expression(time)?, self.expression(value)?);
        let mut arguments = vec![time, self.convert(value, &DataType::Float64)?];
        if let Some(method) = method {
            let method = self.expression(method)?;
            arguments.push(self.convert(method, &DataType::Utf8View)?);
        }
        let filter = summary.filter.map(|it| self.condition(it)).transpose()?.map(Box::new);
        let function = self.aggregate_named(&format!("trefoil_{name}"))?;
        let call = AggregateFunction::new_udf(function, arguments, false, filter, Vec::new(), None);
        let column = self.gather(Expr::AggregateFunction(call))?;
        Ok(if name.starts_with("num_") { cast(column, DataType::Int64) } else { column })
    }
}
