//! Rows as they travel to a leader and lie in its log.
//!
//! The gateway encodes them once and each replica decodes them once; in between they are opaque.
//! Times and codes are stored as differences, which are nearly all 0 or 1: a byte each, and long
//! runs for LZ4. Values are an Arrow IPC stream. A hash covers the whole way, network included.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Rows, Tag, TagColumn, arrow_failure};
use crate::{Error, ErrorKind, Result};

/// Compressed, checksummed [`Rows`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRows {
    hash: u64,
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Columns {
    time_steps: Vec<i64>,
    tags: Vec<(Vec<Tag>, Vec<i32>)>,
    values: Bytes,
}

impl Rows {
    /// Encodes the rows for the log.
    pub fn encode(&self) -> Result<EncodedRows> {
        let tag = |tag: &TagColumn| {
            let steps = steps(&tag.codes, |code, before| code.wrapping_sub(before) as i32);
            (tag.dictionary.clone(), steps)
        };
        let columns = Columns {
            time_steps: steps(&self.times, i64::wrapping_sub),
            tags: self.tags.iter().map(tag).collect(),
            values: encode_values(&self.values).map_err(arrow_failure)?.into(),
        };
        let plain = postcard::to_stdvec(&columns).expect("columns always serialise");
        let bytes = Bytes::from(lz4_flex::compress_prepend_size(&plain));
        Ok(EncodedRows { hash: xxh3_64(&bytes), bytes })
    }
}

impl EncodedRows {
    /// The encoded size in bytes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Fails if the bytes are not the ones that were encoded.
    pub fn check(&self) -> Result<()> {
        if xxh3_64(&self.bytes) == self.hash { Ok(()) } else { Err(damaged("wrong checksum")) }
    }

    /// The rows again, bit for bit.
    pub fn decode(&self) -> Result<Rows> {
        self.check()?;
        let plain = lz4_flex::decompress_size_prepended(&self.bytes).map_err(damaged)?;
        let columns: Columns = postcard::from_bytes(&plain).map_err(damaged)?;
        let tag = |(dictionary, steps): (Vec<Tag>, Vec<i32>)| TagColumn {
            dictionary,
            codes: walk(steps, u32::wrapping_add_signed),
        };
        Ok(Rows {
            times: walk(columns.time_steps, i64::wrapping_add),
            tags: columns.tags.into_iter().map(tag).collect(),
            values: decode_values(&columns.values).map_err(damaged)?,
        })
    }
}

fn damaged(why: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.error(format!("the rows of a write are damaged: {why}"))
}

/// Each item's difference from the one before it.
fn steps<T: Copy + Default, S>(items: &[T], minus: impl Fn(T, T) -> S) -> Vec<S> {
    let mut before = T::default();
    items.iter().map(|&item| minus(item, std::mem::replace(&mut before, item))).collect()
}

/// The inverse of [`steps`].
fn walk<T: Copy + Default, S>(steps: Vec<S>, plus: impl Fn(T, S) -> T) -> Vec<T> {
    let mut at = T::default();
    let advance = |step| {
        at = plus(at, step);
        at
    };
    steps.into_iter().map(advance).collect()
}

fn encode_values(values: &[ArrayRef]) -> arrow::error::Result<Vec<u8>> {
    if values.is_empty() {
        return Ok(Vec::new());
    }
    let batch = RecordBatch::try_from_iter(values.iter().map(|array| ("", array.clone())))?;
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
    writer.write(&batch)?;
    writer.into_inner()
}

fn decode_values(bytes: &[u8]) -> arrow::error::Result<Vec<ArrayRef>> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let batch = StreamReader::try_new(bytes, None)?.next().transpose()?;
    Ok(batch.map(|batch| batch.columns().to_vec()).unwrap_or_default())
}
