//! Rows as they travel to a leader and lie in its log.
//!
//! The gateway encodes them once and each replica decodes them once; in between they are opaque.
//! Before LZ4 they are the times, each tag's dictionary and codes, and the values. Times and codes
//! are [`steps`], and values are an Arrow IPC stream. A hash covers the whole way, network included.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Rows, TagColumn, arrow_failure, steps};
use crate::{Error, ErrorKind, Result};

/// Compressed, checksummed [`Rows`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRows {
    hash: u64,
    bytes: Bytes,
}

impl Rows {
    /// Encodes the rows for the log.
    pub fn encode(&self) -> Result<EncodedRows> {
        let values = encode_values(&self.values).map_err(arrow_failure)?;
        // Two bytes a step, which few columns pass, so that this seldom has to grow.
        let mut plain = Vec::with_capacity(2 * self.len() * (1 + self.tags.len()) + values.len());
        steps::put(&mut plain, &self.times);
        put(&mut plain, &self.tags.len());
        for tag in &self.tags {
            put(&mut plain, &tag.dictionary);
            steps::put(&mut plain, &tag.codes);
        }
        put(&mut plain, &Bytes::from(values));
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
        take_rows(&mut &plain[..]).ok_or_else(|| damaged("they do not decode"))
    }
}

fn damaged(why: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.error(format!("the rows of a write are damaged: {why}"))
}

fn put(out: &mut Vec<u8>, part: &impl Serialize) {
    postcard::to_io(part, out).expect("plain data serialises");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (part, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(part)
}

fn take_rows(bytes: &mut &[u8]) -> Option<Rows> {
    let (times, tags) = (steps::take(bytes)?, take::<usize>(bytes)?);
    let tag = |_| Some(TagColumn { dictionary: take(bytes)?, codes: steps::take(bytes)? });
    let tags = (0..tags).map(tag).collect::<Option<_>>()?;
    Some(Rows { times, tags, values: decode_values(take(bytes)?).ok()? })
}

fn encode_values(values: &[ArrayRef]) -> arrow::error::Result<Vec<u8>> {
    if values.is_empty() {
        return Ok(Vec::new());
    }
    let batch = RecordBatch::try_from_iter(values.iter().map(|array| ("", array.clone())))?;
    // Else the stream's last few bytes would double its buffer.
    let room = Vec::with_capacity(batch.get_array_memory_size() + batch.num_rows() + 1024);
    let mut writer = StreamWriter::try_new(room, &batch.schema())?;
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
