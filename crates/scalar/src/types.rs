//! The types that an expression can have, and which of them convert to which.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

/// One of PostgreSQL's types.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Type {
    /// A quoted literal, a bare `NULL` or an undeclared parameter, which takes its type from its use.
    #[default]
    Unknown,
    /// `boolean`.
    Bool,
    /// `smallint`.
    Int2,
    /// `integer`.
    Int4,
    /// `bigint`.
    Int8,
    /// `oid`, which the tables of `pg_catalog` use.
    Oid,
    /// What is a `numeric` in PostgreSQL but is held as a double here, such as what `extract` gives.
    /// It chooses functions and rounds as a `numeric` does. Clients see a `double precision`.
    Decimal,
    /// `numeric`, which is exact. See [`Numeric`](crate::Numeric) for how Arrow holds it.
    Numeric,
    /// `real`.
    Float4,
    /// `double precision`.
    Float8,
    /// `text`.
    Text,
    /// `character varying`.
    Varchar,
    /// `bytea`.
    Bytea,
    /// `date`.
    Date,
    /// `time without time zone`.
    Time,
    /// `timestamp without time zone`.
    Timestamp,
    /// `timestamp with time zone`.
    Timestamptz,
    /// `interval`.
    Interval,
    /// An array with one dimension.
    Array(&'static Type),
}

/// Where a cast applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coercion {
    /// Wherever the other type is wanted.
    Implicit,
    /// Only where the query writes it.
    Explicit,
}

/// PostgreSQL's groups of types, within which one may stand for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Category {
    Unknown,
    Bool,
    Number,
    String,
    Bytes,
    Time,
    Span,
    Array,
}

/// Each type that can be an array's element, with its short name and its name in messages.
static SCALARS: [(Type, &str, &str); 18] = [
    (Type::Unknown, "unknown", "unknown"),
    (Type::Bool, "bool", "boolean"),
    (Type::Int2, "int2", "smallint"),
    (Type::Int4, "int4", "integer"),
    (Type::Int8, "int8", "bigint"),
    (Type::Oid, "oid", "oid"),
    (Type::Decimal, "decimal", "numeric"),
    (Type::Numeric, "numeric", "numeric"),
    (Type::Float4, "float4", "real"),
    (Type::Float8, "float8", "double precision"),
    (Type::Text, "text", "text"),
    (Type::Varchar, "varchar", "character varying"),
    (Type::Bytea, "bytea", "bytea"),
    (Type::Date, "date", "date"),
    (Type::Time, "time", "time without time zone"),
    (Type::Timestamp, "timestamp", "timestamp without time zone"),
    (Type::Timestamptz, "timestamptz", "timestamp with time zone"),
    (Type::Interval, "interval", "interval"),
];

impl Type {
    /// Every type but arrays and `unknown`.
    pub fn scalars() -> impl Iterator<Item = Self> {
        SCALARS[1..].iter().map(|entry| entry.0)
    }

    /// The type with this short name, such as `int4` or `text[]`.
    pub fn named(name: &str) -> Option<Self> {
        match name.strip_suffix("[]") {
            Some(element) => Some(Self::named(element)?.array()),
            None => SCALARS.iter().find(|entry| entry.1 == name).map(|entry| entry.0),
        }
    }

    fn entry(self) -> &'static (Type, &'static str, &'static str) {
        let element = self.element().unwrap_or(self);
        SCALARS.iter().find(|entry| entry.0 == element).expect("every element type is listed")
    }

    /// The short name of the type, or of an array's elements.
    pub fn name(self) -> &'static str {
        self.entry().1
    }

    /// The type of arrays of this type. As in PostgreSQL, that of an array is itself.
    pub fn array(self) -> Self {
        Self::Array(&self.entry().0)
    }

    /// The type of the elements, if this is an array.
    pub fn element(self) -> Option<Self> {
        if let Self::Array(element) = self { Some(*element) } else { None }
    }

    /// The type that an Arrow type stands for. Several may stand for one.
    pub fn of(arrow: &DataType) -> Option<Self> {
        use DataType::*;
        Some(match arrow {
            Null => Self::Unknown,
            Boolean => Self::Bool,
            Int8 | Int16 | UInt8 => Self::Int2,
            Int32 | UInt16 => Self::Int4,
            Int64 | UInt64 => Self::Int8,
            UInt32 => Self::Oid,
            LargeBinary | Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => {
                Self::Numeric
            }
            Float16 | Float32 => Self::Float4,
            Float64 => Self::Float8,
            Utf8 | Utf8View => Self::Text,
            LargeUtf8 => Self::Varchar,
            Binary | BinaryView | FixedSizeBinary(_) => Self::Bytea,
            Date32 | Date64 => Self::Date,
            Time32(_) | Time64(_) => Self::Time,
            Timestamp(_, None) => Self::Timestamp,
            Timestamp(_, Some(_)) => Self::Timestamptz,
            Interval(_) | Duration(_) => Self::Interval,
            Dictionary(_, values) => Self::of(values)?,
            List(item) | LargeList(item) | FixedSizeList(item, _) => {
                Self::of(item.data_type()).filter(|item| item.element().is_none())?.array()
            }
            _ => return None,
        })
    }

    /// The Arrow type that functions take and give, for a connection in this time zone.
    pub fn arrow(self, zone: &Arc<str>) -> DataType {
        match self {
            Self::Unknown => DataType::Null,
            Self::Bool => DataType::Boolean,
            Self::Int2 => DataType::Int16,
            Self::Int4 => DataType::Int32,
            Self::Int8 => DataType::Int64,
            Self::Oid => DataType::UInt32,
            Self::Decimal | Self::Float8 => DataType::Float64,
            Self::Numeric => DataType::LargeBinary,
            Self::Float4 => DataType::Float32,
            Self::Text => DataType::Utf8View,
            Self::Varchar => DataType::LargeUtf8,
            Self::Bytea => DataType::Binary,
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some(zone.clone())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Array(element) => DataType::new_list(element.arrow(zone), true),
        }
    }

    /// Whether it is `smallint`, `integer` or `bigint`.
    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    /// Whether it is `text` or `character varying`.
    pub fn is_string(self) -> bool {
        self.category() == Category::String
    }

    /// Whether it is any kind of number.
    pub fn is_number(self) -> bool {
        self.rank().is_some()
    }

    pub(crate) fn category(self) -> Category {
        match self {
            Self::Unknown => Category::Unknown,
            Self::Bool => Category::Bool,
            Self::Text | Self::Varchar => Category::String,
            Self::Bytea => Category::Bytes,
            Self::Date | Self::Time | Self::Timestamp | Self::Timestamptz => Category::Time,
            Self::Interval => Category::Span,
            Self::Array(_) => Category::Array,
            _ => Category::Number,
        }
    }

    /// Whether a call that could take several types of its category takes this one.
    pub(crate) fn is_preferred(self) -> bool {
        use Type::*;
        matches!(self, Bool | Float8 | Oid | Text | Timestamptz | Interval)
    }

    /// A number converts implicitly to any of a higher rank.
    fn rank(self) -> Option<usize> {
        use Type::*;
        [Int2, Int4, Int8, Decimal, Numeric, Float4, Float8].iter().position(|&it| it == self)
    }

    /// The table of casts: whether values of this type convert to the other, and where.
    pub fn coercion(self, to: Self) -> Option<Coercion> {
        use Coercion::{Explicit, Implicit};
        use Type::*;
        if let (Some(from), Some(to)) = (self.rank(), to.rank()) {
            return Some(if from <= to { Implicit } else { Explicit });
        }
        Some(match (self, to) {
            _ if self == to => Implicit,
            (Unknown, _) | (Text, Varchar) | (Varchar, Text) | (Int2 | Int4 | Int8, Oid) => {
                Implicit
            }
            (Date, Timestamp | Timestamptz) | (Timestamp, Timestamptz) | (Time, Interval) => {
                Implicit
            }
            (Array(from), Array(to)) => from.coercion(*to)?,
            (Text | Varchar, _) | (_, Text | Varchar) => Explicit,
            (Oid, Int4 | Int8) | (Bool, Int4) | (Int4, Bool) => Explicit,
            (Timestamp | Timestamptz, Date | Time | Timestamp) | (Interval, Time) => Explicit,
            _ => return None,
        })
    }

    /// Whether a value of this type may be given for a parameter of the other.
    pub fn can_be_assigned_to(self, to: Self) -> bool {
        match (self, to) {
            (Self::Array(from), Self::Array(to)) => from.can_be_assigned_to(*to),
            _ if to.is_string() => true,
            (Self::Text | Self::Varchar, _)
            | (Self::Bool, Self::Int4)
            | (Self::Int4, Self::Bool) => false,
            _ => self.coercion(to).is_some(),
        }
    }

    /// Whether a value of this type is accepted where the other is wanted.
    pub fn fits(self, wanted: Self) -> bool {
        self.coercion(wanted) == Some(Coercion::Implicit)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.entry().2, if self.element().is_some() { "[]" } else { "" })
    }
}
