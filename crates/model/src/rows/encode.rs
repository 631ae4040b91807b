//! Rows as they travel to a leader and lie in its log.
//!
//! The gateway encodes them once and each replica decodes them once; in between they are opaque.
//! Times and codes are [`steps`], and doubles are [`narrow`] if they can be. Other values are an
//! Arrow IPC stream. All but the narrow doubles go through LZ4. A hash covers the whole way, network
//! included.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::Float64Type;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Rows, TagColumn, arrow_failure, narrow, steps};
use crate::{Error, ErrorKind, Result, decode_untrusted};

/// Compressed, checksummed [`Rows`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRows {
    hash: u64,
    decoded_bytes: usize,
    bytes: Bytes,
}

impl Rows {
    /// Encodes the rows for the log. Every write passes here, so this refuses one that is more than a
    /// replica can be asked to apply. That also keeps the plain form far below the 4 GiB that LZ4 can count.
    pub fn encode(&self) -> Result<EncodedRows> {
        let decoded_bytes = self.checked_bytes()?;
        let narrow = |array: &ArrayRef| {
            let doubles = array.as_primitive_opt::<Float64Type>();
            narrow::put(doubles.filter(|_| array.null_count() == 0)?.values())
        };
        let narrow: Vec<Option<Vec<u8>>> = self.values.iter().map(narrow).collect();
        let others = self.values.iter().zip(&narrow).filter(|(_, narrow)| narrow.is_none());
        let others = encode_values(others.map(|(array, _)| array).collect());

        let mut plain = Vec::new();
        put(&mut plain, &(self.len(), self.tags.len()));
        steps::put(&mut plain, &self.times);
        for tag in &self.tags {
            put(&mut plain, &tag.dictionary);
            steps::put(&mut plain, &tag.codes);
        }
        put(&mut plain, &Bytes::from(others.map_err(arrow_failure)?));

        let packed = Bytes::from(lz4_flex::compress_prepend_size(&plain));
        let narrow: Vec<Option<Bytes>> = narrow.into_iter().map(|it| it.map(Bytes::from)).collect();
        let parts = narrow.iter().flatten().chain([&packed]);
        let mut bytes = Vec::with_capacity(parts.map(|part| part.len() + 16).sum());
        put(&mut bytes, &(packed, narrow));
        let bytes = Bytes::from(bytes);
        Ok(EncodedRows { hash: xxh3_64(&bytes), decoded_bytes, bytes })
    }
}

impl EncodedRows {
    /// The encoded size in bytes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// What the rows [take in memory](Rows::bytes).
    pub fn decoded_bytes(&self) -> usize {
        self.decoded_bytes
    }

    /// Fails if the bytes are not the ones that were encoded.
    pub fn check(&self) -> Result<()> {
        if xxh3_64(&self.bytes) == self.hash { Ok(()) } else { Err(damaged("wrong checksum")) }
    }

    /// The rows again, bit for bit.
    pub fn decode(&self) -> Result<Rows> {
        self.check()?;
        take_rows(&self.bytes).ok_or_else(|| damaged("they do not decode"))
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

fn take_rows(mut bytes: &[u8]) -> Option<Rows> {
    let (packed, narrow): (&[u8], Vec<Option<&[u8]>>) = take(&mut bytes)?;
    let (length, packed) = lz4_flex::block::uncompressed_size(packed).ok()?;
    // No byte of LZ4 stands for more than 255.
    (length <= 255 * packed.len()).then_some(())?;
    let plain = lz4_flex::decompress(packed, length).ok()?;
    let bytes = &mut &plain[..];
    let (len, tags): (u32, usize) = take(bytes)?;
    let len = len as usize;
    let times = steps::take(bytes, len)?;
    let tag = |_| Some(TagColumn { dictionary: take(bytes)?, codes: steps::take(bytes, len)? });
    let tags = (0..tags).map(tag).collect::<Option<_>>()?;

    let others = take(bytes)?;
    let mut others = decode_untrusted(|| decode_values(others))?.ok()?.into_iter();
    let array = |narrow: Option<&[u8]>| match narrow {
        Some(bytes) => Some(Arc::new(Float64Array::from(narrow::take(bytes, len)?)) as ArrayRef),
        None => others.next(),
    };
    Some(Rows { times, tags, values: narrow.into_iter().map(array).collect::<Option<_>>()? })
}

fn encode_values(values: Vec<&ArrayRef>) -> arrow::error::Result<Vec<u8>> {
    if values.is_empty() {
        return Ok(Vec::new());
    }
    let batch = RecordBatch::try_from_iter(values.into_iter().map(|array| ("", compacted(array))))?;
    // Else the stream's last few bytes would double its buffer.
    let room = Vec::with_capacity(batch.get_array_memory_size() + batch.num_rows() + 1024);
    let mut writer = StreamWriter::try_new(room, &batch.schema())?;
    writer.write(&batch)?;
    writer.into_inner()
}

/// Views may have come with buffers of any size, which the stream would carry whole.
fn compacted(array: &ArrayRef) -> ArrayRef {
    let Some(texts) = array.as_string_view_opt() else { return array.clone() };
    let held: usize = texts.data_buffers().iter().map(|buffer| buffer.len()).sum();
    if held > texts.total_buffer_bytes_used() { Arc::new(texts.gc()) } else { array.clone() }
}

fn decode_values(bytes: &[u8]) -> arrow::error::Result<Vec<ArrayRef>> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    // Unlike `StreamReader`, this takes no memory for lengths that are only announced.
    let batch = StreamDecoder::new().decode(&mut Buffer::from(bytes))?;
    Ok(batch.map(|batch| batch.columns().to_vec()).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;

    #[test]
    fn fuzz_the_rows_of_a_write() {
        let tag = TagColumn { dictionary: vec!["a".into(), "b".into()], codes: vec![0, 1, 1] };
        let doubles: ArrayRef = Arc::new(Float64Array::from(vec![1.5, 0.1, 1e300]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec![Some("x"), None, Some("")]));
        let valid = [vec![doubles.clone()], vec![doubles, texts]].map(|values| {
            Rows { times: vec![5, 6, 9], tags: vec![tag.clone()], values }.encode().unwrap().bytes
        });
        trefoil_fuzz::Fuzzer::new(100_000).run(&valid, |_, bytes| {
            EncodedRows { hash: xxh3_64(bytes), decoded_bytes: 0, bytes: bytes.to_vec().into() }
                .decode()
        });
    }
}
