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

use super::encoder::Encoder;

pub fn read(file: &Path, bar: &ProgressBar, encoder: &mut Encoder) -> Result<()> {
    let file = File::open(file)?;
    let (bytes, start) = (file.metadata()?.len(), bar.position());
    let reader = open(file)?;
    let total = reader.metadata().file_metadata().num_rows().max(1);
    encoder.begin(reader.schema().fields().iter().map(|it| it.name().clone()).collect(), "row")?;
    let mut read = 0;
    for batch in reader.with_batch_size(super::CHUNK_ROWS).build()? {
        let batch = batch.with_context(|| format!("after row {read}"))?;
        encoder.push(batch.columns(), &Vec::from_iter((read + 1..).take(batch.num_rows())))?;
        read += batch.num_rows() as u64;
        bar.set_position(start + (bytes as f64 * read as f64 / total as f64) as u64);
    }
    Ok(())
}

/// Times in the old type INT96 are read as microseconds. As nanoseconds, those after 2262 would wrap around.
fn open(file: File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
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
