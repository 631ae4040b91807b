//! Makes one call of [`Bucket`](crate::Bucket) from every spelling of `time_bucket` and `date_bin`.

use arrow::array::timezone::Tz;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::lit;
use trefoil_model::ErrorKind;
use trefoil_scalar::{Type, Zone};

use super::{Typed, Typer, error};

impl Typer<'_> {
    /// After the width and the time come an origin, an offset or a zone, which their types tell apart.
    pub(super) fn bucket(&self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let is_zone = |text: &str| match self.has_old_buckets {
            true => text.parse::<Tz>().is_ok(),
            false => Zone::named(text).is_ok(),
        };
        let may_be_zone = |it: &Typed| {
            let text = it.expr.as_literal().and_then(|it| it.try_as_str()?);
            text.map_or(it.ty.is_string(), is_zone)
        };
        let has = |ty| arguments[1..].iter().any(|it| it.ty == ty);
        let is_zoned = has(Type::Timestamptz)
            || (!self.has_old_buckets || arguments.len() > 3)
                && arguments[2..].iter().any(may_be_zone);
        // PostgreSQL's own form takes a date for the connection's midnight.
        let is_of_dates = arguments[1].ty == Type::Date
            && !self.has_old_buckets
            && !(is_zoned || has(Type::Timestamp) || (name, arguments.len()) == ("date_bin", 3));
        let is_local = is_of_dates || has(Type::Timestamp) && !is_zoned;
        let time = if is_local { Type::Timestamp } else { Type::Timestamptz };
        let convert = |(at, argument): (usize, Typed)| {
            let ty = match at {
                0 => Type::Interval,
                2.. if argument.ty == Type::Interval || argument.ty.is_string() => argument.ty,
                2.. if argument.literal().is_some_and(is_zone) => Type::Text,
                _ => time,
            };
            if !argument.ty.fits(ty) && !super::blanks::is_parameter(&argument.expr) {
                let given = argument.ty;
                let message =
                    format!("function {name} takes an interval and a timestamp, not {given}");
                return Err(error(ErrorKind::UndefinedFunction, message));
            }
            // As a timestamp, a parameter would make the bucket one.
            if is_of_dates && ty == time && argument.untyped_parameter().is_some() {
                return self.cast(self.cast(argument, Type::Date)?, ty);
            }
            self.cast(argument, ty)
        };
        let arguments: Vec<_> =
            arguments.into_iter().enumerate().map(convert).collect::<Result<_>>()?;
        if self.has_old_buckets && arguments.len() > 3 {
            return self.old_long_bucket(arguments);
        }
        let is_marked =
            !self.has_old_buckets && matches!(&arguments[2..], [only] if only.ty != time);
        let mark = is_marked.then(|| lit(ScalarValue::IntervalMonthDayNano(None)));
        let arguments = arguments.into_iter().map(|it| it.expr).chain(mark).collect();
        let bucket = Typed::new(self.installed(name)?.call(arguments), time);
        if is_of_dates { self.cast(bucket, Type::Date) } else { Ok(bucket) }
    }

    /// A zone with an origin or an offset, by the rules that stored views and defaults of format 15 keep.
    fn old_long_bucket(&self, mut arguments: Vec<Typed>) -> Result<Typed> {
        let (zone, offset) = (arguments.remove(2), arguments.pop_if(|it| it.ty == Type::Interval));
        let in_zone = |time| self.call("timezone", vec![self.copy(&zone)?, time]);
        let shifted = |sign, time| {
            offset.iter().try_fold(time, |time, it| self.call(sign, vec![time, self.copy(it)?]))
        };
        for (at, time) in arguments.split_off(1).into_iter().enumerate() {
            arguments.push(if at == 0 { shifted("-", in_zone(time)?)? } else { in_zone(time)? });
        }
        in_zone(shifted("+", self.bucket("time_bucket", arguments)?)?)
    }
}
