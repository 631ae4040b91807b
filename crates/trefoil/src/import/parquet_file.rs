//! Reads a Parquet file as columns.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::{DataType, Schema, TimeUnit, TimestampMicrosecondType};
use indicatif::ProgressBar;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};

use super::columns::Column;
use super::source::{Chunk, Source, Values};

/// How many values are converted at a time.
const CHUNK_VALUES: usize = 64 << 10;

pub fn open(file: &Path, bar: &ProgressBar) -> Result<Source> {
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
    let batches =
        reader.with_batch_size((CHUNK_VALUES / names.len().max(1)).clamp(1, 8192)).build()?;
    let mut read = 0;
    let chunks = batches.map(move |batch| {
        let batch = batch.with_context(|| format!("after row {read}"))?;
        let places = Vec::from_iter((read + 1..).take(batch.num_rows()));
        read += batch.num_rows() as u64;
        bar.set_position(start + (bytes as f64 * read as f64 / total as f64) as u64);
        let values = move |_: &[Column]| {
            Ok(Values { columns: batch.columns().to_vec(), places: places.clone() })
        };
        Ok(Box::new(values) as Chunk)
    });
    Ok(Source {
        names,
        unit: "row",
        has_types: true,
        not_a_header: String::new(),
        chunks: Box::new(chunks),
    })
}

/// Times in the old type INT96 are read as nanoseconds, in which those after 2262 would wrap around. So they
/// are first read as microseconds, and stay so in a column that has such a time.
fn reader(file: File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let in_microseconds = |columns: &[usize]| -> Result<_> {
        let (mut fields, mut metadata) = (metadata.schema().fields().to_vec(), metadata.clone());
        for &at in columns {
            Arc::make_mut(&mut fields[at])
                .set_data_type(DataType::Timestamp(TimeUnit::Microsecond, None));
        }
        if !columns.is_empty() {
            let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
            metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
        }
        Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, metadata))
    };
    let mut far = Vec::new();
    for (at, stored) in metadata.parquet_schema().root_schema().get_fields().iter().enumerate() {
        if stored.is_primitive() && stored.get_physical_type() == parquet::basic::Type::INT96 {
            let only = ProjectionMask::roots(metadata.parquet_schema(), [at]);
            for batch in in_microseconds(&[at])?.with_projection(only).build()? {
                let times = batch?.column(0).as_primitive::<TimestampMicrosecondType>().clone();
                if times.iter().flatten().any(|time| time.unsigned_abs() >= i64::MAX as u64 / 1000)
                {
                    far.push(at);
                    break;
                }
            }
        }
    }
    in_microseconds(&far)
}
