//! The same rows in the same order as Parquet, given every advantage: the file and its metadata are
//! in memory, nothing is checksummed, there are no stamps, and each query is told beforehand
//! exactly which rows pass, so that it only decodes them.

use std::time::Duration;

use anyhow::Result;
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::TimestampMicrosecondType;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelection,
    RowSelectionPolicy,
};
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::properties::{WriterProperties, WriterVersion};
use trefoil_model::{Filter, Stamp, Tag};
use trefoil_store::View;

use crate::workload::Workload;
use crate::{quickest, timed};

pub fn measure(view: &View, workload: &Workload, repeats: usize) -> Result<()> {
    let all: Vec<usize> = (0..workload.table.columns.len()).collect();
    let batches = || {
        Ok::<_, anyhow::Error>(
            view.scan(Stamp(i64::MAX), &Filter::default(), &all)?.into_iter().flatten(),
        )
    };
    let mut passing: Vec<Vec<BooleanArray>> = vec![Vec::new(); workload.queries.len()];
    for batch in batches()? {
        let batch = batch?;
        for (query, passing) in workload.queries.iter().zip(&mut passing) {
            passing.push(passes(&query.filter, &batch));
        }
    }

    for (encoding, page_rows) in [
        (Encoding::RLE_DICTIONARY, 4096),
        (Encoding::RLE_DICTIONARY, 65_536),
        (Encoding::PLAIN, 65_536),
        (Encoding::BYTE_STREAM_SPLIT, 65_536),
    ] {
        let mut properties = WriterProperties::builder()
            .set_writer_version(WriterVersion::PARQUET_2_0)
            .set_compression(Compression::ZSTD(Default::default()))
            .set_data_page_row_count_limit(page_rows)
            .set_column_dictionary_enabled("time".into(), true);
        if encoding != Encoding::RLE_DICTIONARY {
            properties = properties
                .set_column_dictionary_enabled("value".into(), false)
                .set_column_encoding("value".into(), encoding);
        }
        let schema = workload.table.arrow_schema();
        let mut writer = ArrowWriter::try_new(Vec::new(), schema, Some(properties.build()))?;
        let (mut encoding_time, mut rows) = (Duration::ZERO, 0);
        for batch in batches()? {
            let batch = batch?;
            rows += batch.num_rows();
            timed(&mut encoding_time, || writer.write(&batch))?;
        }
        let file = Bytes::from(writer.into_inner()?);
        println!(
            "  Parquet, {encoding}, pages of {page_rows}: {:.3} bytes a row, {:.0} ns a row to encode",
            file.len() as f64 / rows as f64,
            encoding_time.as_nanos() as f64 / rows as f64,
        );

        let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Required);
        let metadata = ArrowReaderMetadata::load(&file, options)?;
        print!("    scan ms:");
        for (query, passing) in workload.queries.iter().zip(&passing) {
            // Row groups without a passing row are left out, as statistics would at best.
            let mut rest = RowSelection::from_filters(passing);
            let groups = metadata.metadata().row_groups().iter().enumerate();
            let groups: Vec<(usize, RowSelection)> = groups
                .map(|(at, group)| (at, rest.split_off(group.num_rows() as usize)))
                .filter(|(_, selection)| selection.selects_any())
                .collect();
            let (time, _) = quickest(repeats, || {
                let mut rows = 0;
                for (at, selection) in &groups {
                    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(
                        file.clone(),
                        metadata.clone(),
                    );
                    let columns =
                        ProjectionMask::roots(builder.parquet_schema(), query.columns.clone());
                    let reader = builder
                        .with_projection(columns)
                        .with_batch_size(8192)
                        .with_row_groups(vec![*at])
                        .with_row_selection(selection.clone())
                        .with_row_selection_policy(RowSelectionPolicy::Selectors);
                    for batch in reader.build()? {
                        rows += batch?.num_rows();
                    }
                }
                Ok(rows)
            })?;
            print!(" {:.3}", time.as_secs_f64() * 1e3);
        }
        println!();
    }
    Ok(())
}

fn passes(filter: &Filter, batch: &RecordBatch) -> BooleanArray {
    let times = batch.column(0).as_primitive::<TimestampMicrosecondType>();
    let mut passes: Vec<bool> =
        times.values().iter().map(|&time| filter.time.contains(time)).collect();
    for (&column, set) in &filter.tags {
        let wanted: Vec<String> = set.points().into_iter().flatten().map(Tag::to_string).collect();
        for (passes, text) in passes.iter_mut().zip(batch.column(column).as_string_view()) {
            *passes = *passes && wanted.iter().any(|wanted| Some(wanted.as_str()) == text);
        }
    }
    passes.into()
}
