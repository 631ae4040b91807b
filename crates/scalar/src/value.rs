//! One value of any type, as the functions that work a row at a time see it.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use crate::{Interval, Numeric};

/// A value, without its exact type: that is known from the function's signature.
///
/// The accessors panic on a value of another kind, which a resolved call cannot give them.
#[derive(Clone, Debug, PartialEq)]
pub enum Value<'a> {
    /// Null.
    Null,
    /// A boolean.
    Bool(bool),
    /// An integer, a date in days since 1970, or a time or timestamp in microseconds. For dates and
    /// timestamps, the least and the greatest `i64` are the infinities.
    Int(i64),
    /// A `real` or a double.
    Float(f64),
    /// A `numeric`.
    Numeric(Numeric),
    /// A text.
    Text(Cow<'a, str>),
    /// A `bytea`.
    Bytes(Cow<'a, [u8]>),
    /// An interval.
    Interval(Interval),
    /// An array's elements.
    Array(Arc<[Value<'static>]>),
}

macro_rules! accessors {
    ($($name:ident: $variant:ident($it:ident) -> $ty:ty = $value:expr;)*) => {$(
        #[doc = concat!("The contents of a [`Self::", stringify!($variant), "`].")]
        pub fn $name(&self) -> $ty {
            match self {
                Self::$variant($it) => $value,
                _ => unreachable!("a function was given a value that its signature does not take"),
            }
        }
    )*};
}

impl Value<'_> {
    accessors! {
        bool: Bool(it) -> bool = *it;
        int: Int(it) -> i64 = *it;
        float: Float(it) -> f64 = *it;
        numeric: Numeric(it) -> &Numeric = it;
        text: Text(it) -> &str = it;
        bytes: Bytes(it) -> &[u8] = it;
        interval: Interval(it) -> Interval = *it;
        items: Array(it) -> &[Value<'static>] = it;
    }

    /// Whether it is null.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// The value, unless it is null.
    pub fn non_null(&self) -> Option<&Self> {
        (!self.is_null()).then_some(self)
    }

    /// A copy that borrows nothing.
    pub fn owned(&self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Bool(it) => Value::Bool(*it),
            Self::Int(it) => Value::Int(*it),
            Self::Float(it) => Value::Float(*it),
            Self::Numeric(it) => Value::Numeric(it.clone()),
            Self::Text(it) => Value::Text(it.to_string().into()),
            Self::Bytes(it) => Value::Bytes(it.to_vec().into()),
            Self::Interval(it) => Value::Interval(*it),
            Self::Array(it) => Value::Array(it.clone()),
        }
    }

    /// SQL's order of two values of one type, with null last.
    pub fn compare(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Self::Null, _) | (_, Value::Null) => self.is_null().cmp(&other.is_null()),
            (Self::Bool(it), _) => it.cmp(&other.bool()),
            (Self::Int(it), _) => it.cmp(&other.int()),
            (Self::Float(it), _) => (it.partial_cmp(&other.float()))
                .unwrap_or_else(|| it.is_nan().cmp(&other.float().is_nan())),
            (Self::Numeric(it), _) => it.compare(other.numeric()),
            (Self::Text(it), _) => (**it).cmp(other.text()),
            (Self::Bytes(it), _) => (**it).cmp(other.bytes()),
            (Self::Interval(it), _) => it.length().cmp(&other.interval().length()),
            (Self::Array(items), _) => (items.iter().zip(other.items()))
                .map(|(left, right)| left.compare(right))
                .find(|order| order.is_ne())
                .unwrap_or_else(|| items.len().cmp(&other.items().len())),
        }
    }

    /// About the memory that it takes beyond a fixed size.
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Text(text) => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Numeric(number) => number.heap_bytes(),
            Self::Array(items) => items.iter().map(|it| size_of::<Self>() + it.heap_bytes()).sum(),
            _ => 0,
        }
    }
}

macro_rules! conversions {
    ($($ty:ty => |$it:ident| $value:expr;)*) => {$(
        impl From<$ty> for Value<'static> {
            fn from($it: $ty) -> Self {
                $value
            }
        }
    )*};
}

conversions! {
    bool => |it| Self::Bool(it);
    i64 => |it| Self::Int(it);
    usize => |it| Self::Int(it as i64);
    f64 => |it| Self::Float(it);
    Numeric => |it| Self::Numeric(it);
    String => |it| Self::Text(it.into());
    &str => |it| Self::Text(it.to_owned().into());
    Vec<u8> => |it| Self::Bytes(it.into());
    Interval => |it| Self::Interval(it);
    Vec<Value<'static>> => |it| Self::Array(it.into());
}

impl<T: Into<Value<'static>>> From<Option<T>> for Value<'static> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}
