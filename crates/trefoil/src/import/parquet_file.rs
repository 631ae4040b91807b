//! Reads a Parquet file as columns.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Schema, TimeUnit, TimestampMicrosecondType};
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ProjectionMask};
use parquet::file::metadata::ParquetMetaData;

use super::columns::Column;
use super::nulls::Nulls;
use super::source::{Chunk, Source, Values};
use crate::exact_numbers::scale_key;

/// How many values are converted at a time.
const CHUNK_VALUES: usize = 64 << 10;

pub fn open(file: &Path, nulls: &Nulls, bar: &ProgressBar) -> Result<Source> {
    let file = File::open(file)?;
    let (bytes, start, bar) = (file.metadata()?.len(), bar.position(), bar.clone());
    let reader = reader(file)?;
    // The reader goes by the first of these, and other programs by the second.
    let total = reader.metadata().file_metadata().num_rows();
    let groups = reader.metadata().row_groups().iter();
    let in_groups: i128 = groups.map(|it| i128::from(it.num_rows())).sum();
    ensure!(
        i128::from(total) == in_groups,
        "its footer counts {total} rows, and its row groups {in_groups}; write it anew with another program"
    );
    let names = Vec::from_iter(reader.schema().fields().iter().map(|it| it.name().clone()));
    let scale = |name: &String| {
        Some((name.clone(), note(reader.metadata(), &scale_key(name))?.parse().ok()?))
    };
    let scales = names.iter().filter_map(scale).collect();
    let batches =
        reader.with_batch_size((CHUNK_VALUES / names.len().max(1)).clamp(1, 8192)).build()?;
    let (mut read, nulls) = (0, Arc::new(nulls.clone()));
    let chunks = batches.map(move |batch| {
        let batch = batch.with_context(|| format!("after row {read}"))?;
        let places = Vec::from_iter((read + 1..).take(batch.num_rows()));
        read += batch.num_rows() as u64;
        bar.set_position(start + (bytes as f64 * read as f64 / total as f64) as u64);
        let nulls = nulls.clone();
        let values = move |columns: &[Column]| {
            let read = |(values, column): (&ArrayRef, &Column)| match column.is_read() {
                true => nulls.apply(values, column.ty),
                false => Ok(values.clone()),
            };
            let columns = batch.columns().iter().zip(columns).map(read).collect::<Result<_>>()?;
            Ok(Values { columns, places: places.clone() })
        };
        Ok(Box::new(values) as Chunk)
    });
    Ok(Source {
        names,
        unit: "row",
        has_types: true,
        scales,
        from_path: 0,
        lacking: Vec::new(),
        not_a_header: String::new(),
        chunks: Box::new(chunks),
    })
}

/// Times in the old type INT96 are instants, as Spark writes them, unless the file's Arrow schema gives them no zone.
///
/// They are read as nanoseconds, in which those after 2262 would wrap around. So they are first read as
/// microseconds, and stay so in a column that has such a time.
fn reader(file: File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let has_arrow_schema = note(metadata.metadata(), ARROW_SCHEMA_META_KEY).is_some();
    let in_units = |units: &[(usize, TimeUnit)]| -> Result<_> {
        let (mut fields, mut metadata) = (metadata.schema().fields().to_vec(), metadata.clone());
        for &(at, unit) in units {
            let has_no_zone = matches!(fields[at].data_type(), DataType::Timestamp(_, None));
            let zone = (!(has_arrow_schema && has_no_zone)).then(|| "+00:00".into());
            Arc::make_mut(&mut fields[at]).set_data_type(DataType::Timestamp(unit, zone));
        }
        if !units.is_empty() {
            let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
            metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
        }
        Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, metadata))
    };
    let unit_of = |at: usize| -> Result<_> {
        let only = ProjectionMask::roots(metadata.parquet_schema(), [at]);
        for batch in in_units(&[(at, TimeUnit::Microsecond)])?.with_projection(only).build()? {
            let times = batch?.column(0).as_primitive::<TimestampMicrosecondType>().clone();
            if times.iter().flatten().any(|time| time.unsigned_abs() >= i64::MAX as u64 / 1000) {
                return Ok((at, TimeUnit::Microsecond));
            }
        }
        Ok((at, TimeUnit::Nanosecond))
    };
    let stored = metadata.parquet_schema().root_schema().get_fields().iter().enumerate();
    let old = stored.filter(|(_, it)| {
        it.is_primitive() && it.get_physical_type() == parquet::basic::Type::INT96
    });
    in_units(&old.map(|(at, _)| unit_of(at)).collect::<Result<Vec<_>>>()?)
}

/// What the file's footer says under a key.
fn note<'a>(metadata: &'a ParquetMetaData, key: &str) -> Option<&'a str> {
    let notes = metadata.file_metadata().key_value_metadata()?;
    notes.iter().find(|it| it.key == key)?.value.as_deref()
}
