//! Finds a type of Parquet that keeps every digit of a `numeric`.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, StringArray};
use arrow::datatypes::DataType;

/// It leaves 18 digits before the point.
const SCALE: i8 = 20;

/// The type to try for a column whose values do not fit this one.
pub fn wider(ty: &DataType) -> DataType {
    match ty {
        DataType::Float64 => DataType::Decimal128(38, SCALE),
        DataType::Decimal128(_, SCALE) => DataType::Decimal128(38, 0),
        _ => DataType::Utf8,
    }
}

/// The texts of a `numeric` in one of those types, if each would be read back as the same number.
pub fn exactly(texts: &StringArray, ty: &DataType) -> Option<ArrayRef> {
    fn each<T, A: FromIterator<Option<T>>>(
        texts: &StringArray,
        read: impl Fn(&str) -> Option<T>,
    ) -> Option<A> {
        texts.iter().map(|text| text.map_or(Some(None), |it| read(it).map(Some))).collect()
    }
    Some(match *ty {
        DataType::Float64 => Arc::new(each::<_, Float64Array>(texts, double)?),
        DataType::Decimal128(_, scale) => {
            let decimals: Decimal128Array = each(texts, |text| decimal(text, scale as usize))?;
            Arc::new(decimals.with_data_type(ty.clone()))
        }
        _ => Arc::new(texts.clone()),
    })
}

/// The key under which a file's footer has the fewest decimal places of a `numeric` column's values. Its type of
/// Parquet has either no scale or a wider one.
pub fn scale_key(column: &str) -> String {
    format!("trefoil.scale.{column}")
}

/// The decimal places that the values of a `numeric` have had.
#[derive(Default)]
pub struct Scales {
    /// The fewest, unless none was a finite number.
    pub least: Option<usize>,
    /// The most of those that end in a zero.
    most_padded: usize,
}

impl Scales {
    pub fn note(&mut self, texts: &StringArray) {
        for text in texts.iter().flatten().filter(|it| it.ends_with(|it: char| it.is_ascii_digit()))
        {
            let scale = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
            self.least = Some(self.least.map_or(scale, |it| it.min(scale)));
            if text.ends_with('0') {
                self.most_padded = self.most_padded.max(scale);
            }
        }
    }

    /// Whether some value has last zeros that [`with_scale`] would not give back.
    pub fn loses_zeros(&self) -> bool {
        self.least.is_some_and(|it| it < self.most_padded)
    }
}

/// A `numeric`'s text with this many decimal places, or with as many more as its value needs.
pub fn with_scale(text: &str, scale: usize) -> String {
    match parts(text) {
        _ if text.ends_with(char::is_alphabetic) => text.into(),
        (whole, "") if scale == 0 => whole.into(),
        (whole, fraction) => format!("{whole}.{fraction:0<scale$}"),
    }
}

fn parts(text: &str) -> (&str, &str) {
    text.split_once('.')
        .map_or((text, ""), |(whole, fraction)| (whole, fraction.trim_end_matches('0')))
}

fn double(text: &str) -> Option<f64> {
    let is_word = text.ends_with(char::is_alphabetic);
    text.parse::<f64>().ok().filter(|it| is_word || parts(&it.to_string()) == parts(text))
}

fn decimal(text: &str, scale: usize) -> Option<i128> {
    let (whole, fraction) = parts(text);
    let count = format!("{whole}{fraction:0<scale$}").parse::<i128>().ok();
    count.filter(|it| fraction.len() <= scale && it.unsigned_abs() < 10_u128.pow(38))
}
