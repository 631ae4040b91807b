//! Reads a Parquet file as columns.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::datatypes::{DataType, Schema, TimeUnit};
use indicatif::ProgressBar;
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
    let total = reader.metadata().file_metadata().num_rows().max(1);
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
    Ok(Source { names, unit: "row", not_a_header: String::new(), chunks: Box::new(chunks) })
}

/// Times in the old type INT96 are read as microseconds. As nanoseconds, those after 2262 would wrap around.
fn reader(file: File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let mut metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let mut fields = metadata.schema().fields().to_vec();
    for (field, stored) in
        fields.iter_mut().zip(metadata.parquet_schema().root_schema().get_fields())
    {
        if stored.is_primitive() && stored.get_physical_type() == parquet::basic::Type::INT96 {
            Arc::make_mut(field).set_data_type(DataType::Timestamp(TimeUnit::Microsecond, None));
        }
    }
    if fields != metadata.schema().fields().as_ref() {
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata))
}
