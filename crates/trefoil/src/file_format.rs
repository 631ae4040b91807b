//! The files that `import` and `export` know, and their columns in Parquet and in binary `COPY`.

use std::path::Path;

use anyhow::{Result, bail};
use arrow::array::{Array, AsArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    TimeUnit,
};
use tokio_postgres::types::Type;
use trefoil_scalar::time::is_finite;
use trefoil_sql::literal::POSTGRES_EPOCH;

/// What binary `COPY` begins with: a signature, no flags and no extension.
pub const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// And what it ends with, in place of a row's count of fields.
pub const COPY_TRAILER: [u8; 2] = [0xff; 2];

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Parquet,
}

impl Format {
    /// The format that was asked for, or else the one that the file's name suggests.
    pub fn of(file: &Path, asked: Option<Self>) -> Result<Self> {
        let name = file.to_string_lossy().to_ascii_lowercase();
        let is_any = |ends: &[&str]| ends.iter().any(|end| name.ends_with(end));
        match asked {
            Some(format) => Ok(format),
            None if is_any(&[".parquet", ".pq"]) => Ok(Self::Parquet),
            None if is_any(&[".csv", ".csv.gz"]) || is_standard_stream(file) => Ok(Self::Csv),
            None => bail!("cannot tell the format of {}: give --format", file.display()),
        }
    }
}

/// Whether a file's name stands for the standard input or output.
pub fn is_standard_stream(file: &Path) -> bool {
    file.as_os_str() == "-"
}

pub fn is_gzip(file: &Path) -> bool {
    file.extension().is_some_and(|it| it.eq_ignore_ascii_case("gz"))
}

/// The Arrow type in which a column is kept on its way to Parquet.
pub fn arrow_type(column: &tokio_postgres::Column) -> Result<DataType> {
    Ok(match *column.type_() {
        Type::TIMESTAMPTZ => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Type::TIMESTAMP => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::DATE => DataType::Date32,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => {
            DataType::Dictionary(DataType::UInt32.into(), DataType::Utf8.into())
        }
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 | Type::NUMERIC => DataType::Float64,
        Type::BOOL => DataType::Boolean,
        ref other => bail!(
            "column \"{}\" is of type {other}, which is not written to Parquet: cast it to \
             bigint, double precision or text",
            column.name()
        ),
    })
}

/// Appends one field of a row of binary `COPY`.
#[inline(always)]
pub fn put_bytes(bytes: Option<&[u8]>, out: &mut Vec<u8>) {
    out.extend_from_slice(&bytes.map_or(-1, |it| it.len() as i32).to_be_bytes());
    out.extend_from_slice(bytes.unwrap_or_default());
}

/// PostgreSQL counts time from 2000, and Arrow from 1970. No finite time becomes an infinity.
pub fn since_2000(time: i64) -> i64 {
    if is_finite(time) { time.saturating_sub(POSTGRES_EPOCH).max(i64::MIN + 1) } else { time }
}

/// Appends a row's time, with any nanoseconds that were rounded off it.
pub fn put_time(time: Option<i64>, nanoseconds: i16, out: &mut Vec<u8>) {
    let Some(time) = time else { return put_bytes(None, out) };
    let mut bytes = [0; 10];
    bytes[..8].copy_from_slice(&since_2000(time).to_be_bytes());
    bytes[8..].copy_from_slice(&nanoseconds.to_be_bytes());
    put_bytes(Some(&bytes[..if nanoseconds == 0 { 8 } else { 10 }]), out);
}

/// Appends a row's field to a row of binary `COPY`.
pub type PutField<'a> = Box<dyn Fn(usize, &mut Vec<u8>) + 'a>;

/// For any other field, from an array of a table's column.
pub fn field_writer(array: &dyn Array) -> PutField<'_> {
    fn numbers<T: ArrowPrimitiveType, const N: usize>(
        array: &dyn Array,
        bytes: impl Fn(T::Native) -> [u8; N] + 'static,
    ) -> PutField<'_> {
        let array = array.as_primitive::<T>();
        Box::new(move |row, out| match array.is_valid(row) {
            true => put_bytes(Some(&bytes(array.value(row))), out),
            false => put_bytes(None, out),
        })
    }
    match array.data_type() {
        DataType::Int16 => numbers::<Int16Type, _>(array, i16::to_be_bytes),
        DataType::Int32 => numbers::<Int32Type, _>(array, i32::to_be_bytes),
        DataType::Int64 => numbers::<Int64Type, _>(array, i64::to_be_bytes),
        DataType::Float32 => numbers::<Float32Type, _>(array, f32::to_be_bytes),
        DataType::Float64 => numbers::<Float64Type, _>(array, f64::to_be_bytes),
        DataType::Boolean => {
            let flags = array.as_boolean();
            Box::new(|row, out| {
                put_bytes(flags.is_valid(row).then_some(&[flags.value(row).into()]), out)
            })
        }
        DataType::BinaryView => {
            let values = array.as_binary_view();
            Box::new(|row, out| put_bytes(values.is_valid(row).then(|| values.value(row)), out))
        }
        _ => {
            let texts = array.as_string_view();
            Box::new(|row, out| {
                put_bytes(texts.is_valid(row).then(|| texts.value(row).as_bytes()), out)
            })
        }
    }
}
