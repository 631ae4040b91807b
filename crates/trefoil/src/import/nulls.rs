//! What stands for no value in a file of any format.

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use trefoil_model::ColumnType;
use trefoil_scalar::time::{DateOrder, Moment};
use trefoil_scalar::{Type, Zone};

use super::numbers::NumberOptions;
use super::values::plain;

/// The marks of `--null`.
#[derive(Clone)]
pub struct Nulls {
    marks: Vec<String>,
    /// Those that are numbers.
    numbers: Vec<Number>,
    spelling: NumberOptions,
}

/// A double does not tell all large integers apart.
#[derive(Clone, Copy)]
struct Number(f64, Option<i64>);

impl Number {
    fn of(text: &str, spelling: NumberOptions) -> Option<Self> {
        let read = |text: &str| Some(Self(text.parse().ok()?, text.parse().ok()));
        match spelling == NumberOptions::PLAIN {
            true => read(text.trim()),
            false => read(&spelling.respelt(text.trim(), false)?),
        }
    }

    fn equals(self, other: Self) -> bool {
        let doubles = self.0 == other.0 || self.0.is_nan() && other.0.is_nan();
        self.1.zip(other.1).map_or(doubles, |(ours, theirs)| ours == theirs)
    }
}

/// What a mark means as a time, in UTC unless it names a zone.
fn time_of(mark: &str) -> Option<i64> {
    let moment = Moment::parse_in(mark.trim(), Type::Timestamptz, DateOrder::Ymd).ok()?;
    matches!(moment, Moment::At(..) | Moment::Infinite(_)).then_some(())?;
    moment.value(Type::Timestamptz, Zone::UTC).ok()
}

impl Nulls {
    pub fn new(marks: Vec<String>, spelling: NumberOptions) -> Self {
        let read = |it: &String| Number::of(it, spelling).or(Number::of(it, NumberOptions::PLAIN));
        Self { numbers: marks.iter().filter_map(read).collect(), marks, spelling }
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// Whether a text for a column of this type is a mark. A number is one in any spelling, as -9999.0 is for -9999.
    pub fn has(&self, text: &str, ty: ColumnType) -> bool {
        use ColumnType::*;
        let is_number = matches!(ty, Int16 | Int32 | Int64 | Float32 | Float64);
        self.marks.iter().any(|it| it == text) || is_number && self.has_number(text, self.spelling)
    }

    fn has_number(&self, text: &str, spelling: NumberOptions) -> bool {
        let is_mark = |own: Number| self.numbers.iter().any(|it| it.equals(own));
        !self.numbers.is_empty() && Number::of(text, spelling).is_some_and(is_mark)
    }

    /// A file's typed values for a column of this type, with nulls for the marks.
    pub fn apply(&self, values: &ArrayRef, ty: ColumnType) -> Result<ArrayRef> {
        let marked: BooleanArray = match values.data_type() {
            _ if self.is_empty() => return Ok(values.clone()),
            DataType::Timestamp(..) | DataType::Date32 | DataType::Date64 => {
                let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
                let marks = Vec::from_iter(self.marks.iter().filter_map(|it| time_of(it)));
                let times = cast(values, &micros)?;
                BooleanArray::from_unary(times.as_primitive::<TimestampMicrosecondType>(), |time| {
                    marks.contains(&time)
                })
            }
            own => {
                // What has no text is refused later, with its place.
                let Ok(texts) = plain(values, ColumnType::Text) else { return Ok(values.clone()) };
                BooleanArray::from_unary(texts.as_string_view(), |text| match own.is_numeric() {
                    true => self.has_number(text, NumberOptions::PLAIN),
                    false => self.has(text, ty),
                })
            }
        };
        Ok(nullif(values, &marked)?)
    }
}
