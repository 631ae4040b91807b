//! Rows as they travel to a leader and lie in its log.
//!
//! The gateway encodes them once and each replica decodes them once; in between they are opaque.
//! The readings of many machines are [`sheets`]. In any other rows, the bursts' ends, times and codes are [`steps`], and doubles are [`narrow`] if they can be. A column that is all null is
//! only its type. Those of a large part may be [`coded`], and the others are an Arrow IPC stream. All but the narrow
//! doubles go through LZ4. A hash covers the whole way, network included.
//!
//! What they do to rows that exist comes last, and then which were [`Rounded`], if any was. Format 12 ends before that.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::Float64Type;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Keys, Nulls, OnConflict, Rounded, Rows, Sheets, Tag, TagColumn, TagRef, arrow_failure, coded,
    is_all_null, narrow, sheets, steps,
};
use crate::{Column, ColumnType, Error, ErrorKind, Result, decode_untrusted};

/// A smaller part is short enough as it is, and live writes are spared the hashing.
const CODED_FROM: usize = 512 << 10;
/// A sheet's column is as wide as its oddest cell. Beyond so many bytes a cell, narrow doubles are better.
const WIDEST_SHEETS: usize = 5;

/// How a value column is kept.
#[derive(Serialize, Deserialize)]
enum Form<B> {
    InStream,
    Narrow(B),
    Null(ColumnType),
    /// A stream of the distinct values, and the codes.
    Coded(B, B),
    /// If the first has this form, so have all that are not null. The keys are then those of sheets, and their
    /// masks stand in the place of the stream.
    Sheets(ColumnType, B),
}

impl Form<Bytes> {
    fn of(array: &ArrayRef, is_large: bool) -> Self {
        if is_all_null(array)
            && let Some(column) = Column::unnamed(array.data_type())
        {
            return Self::Null(column.ty);
        }
        if is_large
            && let Some((distinct, codes)) = coded::put(array)
            && let Ok(distinct) = encode_values(vec![&distinct])
        {
            return Self::Coded(pack(distinct), pack(codes));
        }
        let doubles = array.as_primitive_opt::<Float64Type>().filter(|it| it.null_count() == 0);
        let narrow = doubles.and_then(|doubles| narrow::put(doubles.values()));
        narrow.map_or(Self::InStream, |bytes| Self::Narrow(bytes.into()))
    }
}

/// Compressed, checksummed [`Rows`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRows {
    hash: u64,
    decoded_bytes: usize,
    #[serde(deserialize_with = "shared_with_message")]
    bytes: Bytes,
}

thread_local! {
    /// The message that [`decode_sharing`] is reading.
    static MESSAGE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Reads a message. Any [`EncodedRows`] in it keep its buffer, where they would otherwise be copied.
pub fn decode_sharing<T: DeserializeOwned>(message: &Bytes) -> postcard::Result<T> {
    MESSAGE.set(message.clone());
    let decoded = postcard::from_bytes(message);
    MESSAGE.take();
    decoded
}

fn shared_with_message<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    Ok(MESSAGE.with_borrow(|message| match message.as_ptr_range().contains(&bytes.as_ptr()) {
        true => message.slice_ref(bytes),
        false => Bytes::copy_from_slice(bytes),
    }))
}

impl Rows {
    /// Encodes the rows for the log. Every part of a write passes here, so this refuses one that is more
    /// than a replica can be asked to apply. That also keeps the plain form far below the 4 GiB that LZ4 can count.
    pub fn encode(&self) -> Result<EncodedRows> {
        let decoded_bytes = self.checked_bytes()?;
        let bytes = self.in_sheets().map_or_else(|| self.in_columns(decoded_bytes), Ok)?;
        Ok(EncodedRows { hash: xxh3_64(&bytes), decoded_bytes, bytes })
    }

    fn in_sheets(&self) -> Option<Bytes> {
        let sheets::Written { keys, masks, values } = sheets::put(self)?;
        let form = |(array, bytes): (&ArrayRef, Option<Vec<u8>>)| {
            let ty = Column::unnamed(array.data_type())?.ty;
            let Some(bytes) = bytes else { return Some(Form::Null(ty)) };
            let doubles = array.as_primitive_opt::<Float64Type>();
            let is_wide = bytes.len() > WIDEST_SHEETS * array.len()
                && doubles.is_some_and(|it| narrow::put(it.values()).is_some());
            (!is_wide).then(|| Form::Sheets(ty, Bytes::from(bytes)))
        };
        let forms: Vec<_> = self.values.iter().zip(values).map(form).collect::<Option<_>>()?;
        let (keys, masks) = (Bytes::from(keys), Bytes::from(masks));
        Some(encode_exactly(&(keys, masks, forms, &self.on_conflict, None::<()>)))
    }

    fn in_columns(&self, decoded_bytes: usize) -> Result<Bytes> {
        let is_large = decoded_bytes >= CODED_FROM && self.len() > 1;
        let forms = Vec::from_iter(self.values.iter().map(|array| Form::of(array, is_large)));
        let others = self.values.iter().zip(&forms).filter(|it| matches!(it.1, Form::InStream));
        let others = encode_values(others.map(|(array, _)| array).collect());
        let others = pack(others.map_err(arrow_failure)?);

        let mut plain = Vec::new();
        let Keys { ends, times, tags } = &self.keys;
        put(&mut plain, &(Vec::from_iter(tags.iter().map(|tag| &tag.dictionary)), ends.len()));
        steps::put(&mut plain, ends);
        steps::put(&mut plain, times);
        tags.iter().for_each(|tag| steps::put(&mut plain, &tag.codes));
        let rounded = (!self.rounded.is_empty()).then(|| {
            let mut numbers = Vec::new();
            steps::put(&mut numbers, &self.rounded.numbers);
            (self.rounded.skips_collisions, pack(numbers))
        });
        Ok(encode_exactly(&(pack(plain), others, forms, &self.on_conflict, rounded)))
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

    /// Whether the stored rows that have their keys can have their write refused whole. It decodes no row.
    pub fn may_be_refused_for_keys(&self) -> bool {
        let Some((.., Some((rule, rounded)))) = take_sections(&self.bytes) else { return false };
        matches!(rounded, Some((false, _))) || rule.expectation().is_some()
    }

    /// If they [stand for a deletion](OnConflict::Clear), the stamp at which its rows were counted. It decodes no row.
    pub fn counted_at(&self) -> Option<crate::Stamp> {
        let OnConflict::Clear(_, counted, _) = take_sections(&self.bytes)?.3?.0 else {
            return None;
        };
        Some(counted)
    }

    /// Shows `look` the distinct values of each tag, of rows that are not of format 12. It decodes no row.
    pub fn with_dictionaries<T>(&self, look: impl FnOnce(&[Vec<TagRef>]) -> T) -> Option<T> {
        self.check().ok()?;
        let (keys, _, forms, Some(_)) = take_sections(&self.bytes)? else { return None };
        let keys = if are_sheets(&forms) { Cow::Borrowed(keys) } else { unpack(keys)?.into() };
        Some(look(&take::<Vec<Vec<TagRef>>>(&mut &keys[..])?))
    }

    /// The time of each burst, and the rule, of rows that are not of format 12. It decodes no value.
    pub fn times_and_rule(&self) -> Option<(Vec<i64>, OnConflict)> {
        match take_sheets(&self.bytes) {
            Some(sheets) => Some((sheets.times().to_vec(), sheets.on_conflict)),
            None => self.keys_and_rule().map(|(keys, rule, _)| (keys.times, rule)),
        }
    }

    /// Likewise their keys, their rule, and whether any is [rounded](Rounded).
    pub fn keys_and_rule(&self) -> Option<(Keys, OnConflict, bool)> {
        let (keys, _, forms, Some((rule, rounded))) = take_sections(&self.bytes)? else {
            return None;
        };
        let keys = match are_sheets(&forms) {
            true => take_sheets(&self.bytes)?.keys(),
            false => take_keys(&mut &unpack(keys)?[..]),
        };
        Some((keys?, rule, rounded.is_some()))
    }

    /// Their sheets, if they are in that form and undamaged.
    pub fn sheets(&self) -> Option<Sheets<'_>> {
        take_sheets(&self.bytes).filter(|_| self.check().is_ok())
    }

    #[cfg(test)]
    pub(super) fn of_bytes(bytes: &[u8]) -> Self {
        Self { hash: xxh3_64(bytes), decoded_bytes: 0, bytes: bytes.to_vec().into() }
    }

    #[cfg(test)]
    pub(super) fn into_bytes(self) -> Bytes {
        self.bytes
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

pub(super) fn put(out: &mut Vec<u8>, part: &impl Serialize) {
    postcard::to_io(part, out).expect("plain data serialises");
}

/// Serialises a message into a buffer of just its size. One that grew would copy a long message many times.
fn encode_exactly(message: &impl Serialize) -> Bytes {
    let size = postcard::experimental::serialized_size(message).expect("plain data serialises");
    let mut bytes = Vec::with_capacity(size);
    put(&mut bytes, message);
    bytes.into()
}

fn pack(plain: Vec<u8>) -> Bytes {
    lz4_flex::compress_prepend_size(&plain).into()
}

fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (length, packed) = lz4_flex::block::uncompressed_size(packed).ok()?;
    // No byte of LZ4 stands for more than 255.
    (length <= 255 * packed.len()).then_some(())?;
    lz4_flex::decompress(packed, length).ok()
}

pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (part, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(part)
}

/// The keys, the stream and the forms. Then, unless they are of format 12, the rule and what was rounded.
type Sections<'a> = (&'a [u8], &'a [u8], Vec<Form<&'a [u8]>>, Option<Rules<'a>>);
type Rules<'a> = (OnConflict, Option<(bool, &'a [u8])>);

fn take_sections(mut bytes: &[u8]) -> Option<Sections<'_>> {
    let (keys, others, forms) = take(&mut bytes)?;
    Some((keys, others, forms, if bytes.is_empty() { None } else { Some(take(&mut bytes)?) }))
}

fn are_sheets(forms: &[Form<&[u8]>]) -> bool {
    matches!(forms.first(), Some(Form::Sheets(..)))
}

fn take_sheets(bytes: &[u8]) -> Option<Sheets<'_>> {
    let (keys, masks, forms, Some((rule, None))) = take_sections(bytes)? else { return None };
    let value = |form| match form {
        Form::Sheets(ty, bytes) => Some((ty, Some(bytes))),
        Form::Null(ty) => Some((ty, None)),
        _ => None,
    };
    are_sheets(&forms).then_some(())?;
    Sheets::new((keys, masks), forms.into_iter().map(value).collect::<Option<_>>()?, rule)
}

fn take_keys(bytes: &mut &[u8]) -> Option<Keys> {
    let (dictionaries, bursts): (Vec<Vec<Tag>>, u32) = take(bytes)?;
    let (bursts, count) = (bursts as usize, dictionaries.len());
    let (ends, times) = (steps::take(bytes, bursts)?, steps::take(bytes, bursts)?);
    let mut keys = Keys { ends, times, tags: Vec::new() };
    for dictionary in dictionaries {
        let len = if keys.tags.len() + 1 == count { keys.len() } else { bursts };
        keys.tags.push(TagColumn { dictionary, codes: steps::take(bytes, len)? });
    }
    Some(keys)
}

/// Format 12 has a time and all the codes for each row.
fn take_keys_of_12(bytes: &mut &[u8]) -> Option<Keys> {
    let (len, tags): (u32, usize) = take(bytes)?;
    let times = steps::take(bytes, len as usize)?;
    let tag =
        |_| Some(TagColumn { dictionary: take(bytes)?, codes: steps::take(bytes, times.len())? });
    Some(Keys::new(&times, (0..tags).map(tag).collect::<Option<_>>()?))
}

fn take_rows(bytes: &[u8]) -> Option<Rows> {
    let (keys, others, forms, rules) = take_sections(bytes)?;
    if are_sheets(&forms) {
        return take_sheets(bytes)?.to_rows();
    }
    let take_keys = if rules.is_some() { take_keys } else { take_keys_of_12 };
    let keys = take_keys(&mut &unpack(keys)?[..]).filter(Keys::is_sound)?;
    let (len, (on_conflict, rounded)) = (keys.len(), rules.unwrap_or_default());

    let stream = |packed: &[u8]| {
        let bytes = Buffer::from_vec(unpack(packed)?);
        decode_untrusted(|| decode_values(bytes))?.ok()
    };
    let mut others = stream(others)?.into_iter();
    let mut nulls = Nulls::new(len);
    let array = |form: Form<&[u8]>| match form {
        Form::InStream => others.next(),
        Form::Narrow(bytes) => Some(Arc::new(Float64Array::from(narrow::take(bytes, len)?)) as _),
        Form::Coded(distinct, codes) => {
            coded::take_all(stream(distinct)?.first()?, &unpack(codes)?)
        }
        Form::Null(ty) => Some(nulls.of(&ty.arrow())),
        Form::Sheets(..) => None,
    };
    let values = forms.into_iter().map(array).collect::<Option<_>>()?;
    let rounded = rounded.map_or(Some(Rounded::default()), |(skips_collisions, numbers)| {
        Some(Rounded { numbers: steps::take(&mut &unpack(numbers)?[..], len)?, skips_collisions })
    })?;
    Some(Rows { keys, values, on_conflict, rounded })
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

fn decode_values(mut bytes: Buffer) -> arrow::error::Result<Vec<ArrayRef>> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    // Unlike `StreamReader`, this takes no memory for lengths that are only announced.
    let batch = StreamDecoder::new().decode(&mut bytes)?;
    Ok(batch.map(|batch| batch.columns().to_vec()).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;
    use crate::Assignment;

    #[test]
    fn rows_of_format_12_replace_whole_rows_and_later_ones_say_what_they_do() {
        let values = vec![Nulls::new(3).of(&ColumnType::Text.arrow())];
        let on_conflict = OnConflict::Update([Assignment::Old].into());
        let rounded = Rounded { numbers: vec![7, 0, 0], skips_collisions: true };
        let tag = |value: &str| TagColumn { dictionary: vec![value.into()], codes: vec![0; 3] };
        let (times, tags) = ([5, 5, 6], vec![tag("a"), tag("b")]);
        let rows = Rows { keys: Keys::new(&times, tags.clone()), values, on_conflict, rounded };
        let encoded = rows.encode().unwrap();
        assert_eq!(encoded.decode().as_ref(), Ok(&rows));
        let distinct = [b"a", b"b"].map(|it| vec![TagRef::Text(it)]);
        assert_eq!(encoded.with_dictionaries(|all| all == distinct), Some(true));

        let (_, stream, forms): (Bytes, Bytes, Vec<Form<Bytes>>) =
            take(&mut &encoded.bytes[..]).unwrap();
        let mut plain = Vec::new();
        put(&mut plain, &(times.len(), tags.len()));
        steps::put(&mut plain, &times);
        for tag in &tags {
            put(&mut plain, &tag.dictionary);
            steps::put(&mut plain, &tag.codes);
        }
        let of_12 = encode_exactly(&(pack(plain), stream, forms));
        assert_eq!(take_rows(&of_12), Some(Rows::new(rows.keys, rows.values)));
    }

    #[test]
    fn fuzz_the_rows_of_a_write() {
        let tag = TagColumn { dictionary: vec!["a".into(), "b".into()], codes: vec![0, 1, 1] };
        let doubles: ArrayRef = Arc::new(Float64Array::from(vec![1.5, 0.1, 1e300]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec![Some("x"), None, Some("")]));
        let nulls = Nulls::new(3).of(doubles.data_type());
        let valid = [vec![doubles.clone()], vec![doubles, nulls, texts]].map(|values| {
            let on_conflict = OnConflict::Update([Assignment::NewUnlessNull].into());
            let rounded = Rounded { numbers: vec![1, 0, 3], skips_collisions: false };
            let rows = Rows {
                keys: Keys::new(&[5, 5, 9], vec![tag.clone(), tag.clone()]),
                values,
                on_conflict,
                rounded,
            };
            rows.encode().unwrap().bytes
        });
        trefoil_fuzz::Fuzzer::new(100_000)
            .run(&valid, |_, bytes| EncodedRows::of_bytes(bytes).decode());
    }
}
