//! Which of PostgreSQL's types stands for which of Arrow's.

use arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use pgwire::api::Type;
use trefoil_model::ColumnType;

/// Each type that can be an element, and the type of its arrays.
const ARRAYS: &[(Type, Type)] = &[
    (Type::BOOL, Type::BOOL_ARRAY),
    (Type::INT2, Type::INT2_ARRAY),
    (Type::INT4, Type::INT4_ARRAY),
    (Type::INT8, Type::INT8_ARRAY),
    (Type::OID, Type::OID_ARRAY),
    (Type::FLOAT4, Type::FLOAT4_ARRAY),
    (Type::FLOAT8, Type::FLOAT8_ARRAY),
    (Type::NUMERIC, Type::NUMERIC_ARRAY),
    (Type::TEXT, Type::TEXT_ARRAY),
    (Type::VARCHAR, Type::VARCHAR_ARRAY),
    (Type::BPCHAR, Type::BPCHAR_ARRAY),
    (Type::BYTEA, Type::BYTEA_ARRAY),
    (Type::DATE, Type::DATE_ARRAY),
    (Type::TIME, Type::TIME_ARRAY),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY),
    (Type::INTERVAL, Type::INTERVAL_ARRAY),
];

/// The type that a client sees. What PostgreSQL has no type for is shown as text.
pub(crate) fn postgres(ty: &DataType) -> Type {
    use DataType::*;
    match ty {
        Boolean => Type::BOOL,
        Int8 | Int16 | UInt8 => Type::INT2,
        Int32 | UInt16 => Type::INT4,
        // Ranks and row numbers are unsigned in Arrow, and clients expect them as bigint.
        Int64 | UInt64 => Type::INT8,
        UInt32 => Type::OID,
        Float16 | Float32 => Type::FLOAT4,
        Float64 => Type::FLOAT8,
        Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => Type::NUMERIC,
        LargeBinary => Type::NUMERIC,
        LargeUtf8 => Type::VARCHAR,
        Binary | BinaryView | FixedSizeBinary(_) => Type::BYTEA,
        Date32 | Date64 => Type::DATE,
        Time32(_) | Time64(_) => Type::TIME,
        Timestamp(_, None) => Type::TIMESTAMP,
        Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        Interval(_) | Duration(_) => Type::INTERVAL,
        Dictionary(_, values) => postgres(values),
        List(item) | LargeList(item) | FixedSizeList(item, _) => {
            let item = postgres(item.data_type());
            ARRAYS
                .iter()
                .find(|(element, _)| *element == item)
                .map_or(Type::TEXT, |it| it.1.clone())
        }
        _ => Type::TEXT,
    }
}

/// The type of a column. Those of `pg_catalog` may name one that Arrow holds as text, such as `name`.
pub(super) fn of_column(column: &Field) -> Type {
    let named = column
        .metadata()
        .get(trefoil_pgcatalog::TYPE_OID)
        .filter(|_| column.data_type().is_string());
    named
        .and_then(|oid| Type::from_oid(oid.parse().ok()?))
        .unwrap_or_else(|| postgres(column.data_type()))
}

/// The type that `pg_typeof` calls by a name.
pub(super) fn named(name: &str) -> Type {
    let ours = trefoil_scalar::Type::scalars().filter(|ty| *ty != trefoil_scalar::Type::Decimal);
    let ours = ours.flat_map(|ty| [ty, ty.array()]).find(|ty| ty.to_string() == name);
    match (ours, name) {
        (Some(ty), _) => postgres(&ty.arrow(&"UTC".into())),
        (_, "name") => Type::NAME,
        (_, "regtype") => Type::REGTYPE,
        (_, "\"char\"") => Type::CHAR,
        _ => Type::UNKNOWN,
    }
}

/// The type of a parameter that the client has declared, if Arrow has one for it.
pub(crate) fn arrow(ty: &Type) -> Option<DataType> {
    Some(match *ty {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 => DataType::Int64,
        Type::OID => DataType::UInt32,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::NUMERIC => DataType::LargeBinary,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => DataType::Utf8,
        Type::BYTEA => DataType::Binary,
        Type::DATE => DataType::Date32,
        Type::TIME => DataType::Time64(TimeUnit::Microsecond),
        Type::TIMESTAMP => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TIMESTAMPTZ => ColumnType::Timestamp.arrow(),
        Type::INTERVAL => DataType::Interval(IntervalUnit::MonthDayNano),
        _ => DataType::new_list(arrow(element(ty)?)?, true),
    })
}

/// The same, for the planner. It must tell a `varchar` from a `text`, since only that gives way to a `name`.
pub(super) fn declared(ty: &Type) -> Option<DataType> {
    // By this it knows a text whose padding does not count. No other parameter is a dictionary.
    let padded = || DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into());
    match *ty {
        Type::BPCHAR => Some(padded()),
        Type::BPCHAR_ARRAY => Some(DataType::new_list(padded(), true)),
        Type::VARCHAR => Some(DataType::LargeUtf8),
        Type::NAME_ARRAY | Type::CHAR_ARRAY => arrow(&Type::TEXT_ARRAY),
        _ => arrow(ty),
    }
}

/// The type of an array's elements.
pub(super) fn element(ty: &Type) -> Option<&'static Type> {
    ARRAYS.iter().find(|(_, array)| array == ty).map(|(element, _)| element)
}

/// The bytes that a value takes in the binary format, or -1 if that varies.
pub(super) fn size(ty: &Type) -> i16 {
    match *ty {
        Type::BOOL | Type::CHAR => 1,
        Type::INT2 => 2,
        Type::INT4 | Type::OID | Type::REGTYPE | Type::FLOAT4 | Type::DATE => 4,
        Type::INT8 | Type::FLOAT8 | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
        Type::INTERVAL => 16,
        Type::NAME => 64,
        _ => -1,
    }
}
