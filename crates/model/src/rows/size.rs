//! What rows take in a replica's memory, and the limits on that.
//!
//! The bytes that a client sends say little about it: a column that is left out still has a cell in
//! each row, and one text may stand in a million rows. So does the size of a log entry, which is
//! compressed. Every replica must apply an entry, at every start until it is flushed, so this is
//! the size by which a write is cut into [parts](super::Parts).

use std::ops::Range;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType;

use super::{Rows, Tag, is_all_null};
use crate::{Error, ErrorKind, Result, Table};

/// The most that one part of a write may take in memory. Applying it takes about three times as much.
pub const MAX_PART_BYTES: usize = 80 << 20;
/// Rows are cut into parts of this size. Only a long row makes a much larger one.
pub const PART_BYTES: usize = 16 << 20;
/// The longest value of a tag.
pub const MAX_TAG_BYTES: usize = 4096;
/// What each distinct value of a tag takes, apart from its text.
pub const DISTINCT_TAG_BYTES: usize = 80;
/// A longer tag counts in every row that has it, since it is hashed for each new series.
const SHORT_TAG_BYTES: usize = 128;

impl Table {
    /// What each of its rows takes in memory, apart from text.
    pub fn row_bytes(&self) -> usize {
        let values = self.values.iter().map(|&column| cell_bytes(&self.columns[column].ty.arrow()));
        key_bytes(self.tags.len()) + values.sum::<usize>()
    }
}

impl Tag {
    /// The length of its text.
    pub fn text_bytes(&self) -> usize {
        match self {
            Self::Integer(_) => 0,
            Self::Text(text) => text.len(),
        }
    }

    /// Refuses a tag of this length, if it is too long.
    pub fn check_length(bytes: usize) -> Result<()> {
        if bytes <= MAX_TAG_BYTES {
            return Ok(());
        }
        Err(ErrorKind::TooLarge
            .error(format!("a tag has at most {MAX_TAG_BYTES} bytes, and this has {bytes}"))
            .with_hint("Keep long text in a column that is not part of the primary key."))
    }

    fn bytes_once(&self) -> usize {
        DISTINCT_TAG_BYTES + self.text_bytes()
    }

    fn bytes_in_each_row(&self) -> usize {
        self.text_bytes().saturating_sub(SHORT_TAG_BYTES)
    }
}

impl Rows {
    /// About the memory that they take in a replica, where no cell is shared or left out.
    pub fn bytes(&self) -> usize {
        let mut bytes = self.len() * self.row_bytes() + self.text_bytes();
        for (at, tag) in self.keys.tags.iter().enumerate() {
            bytes += tag.dictionary.iter().map(Tag::bytes_once).sum::<usize>();
            if tag.dictionary.iter().any(|value| value.bytes_in_each_row() > 0) {
                let of_row = |place| self.keys.tag(at, place).bytes_in_each_row();
                bytes += self.keys.rows().map(of_row).sum::<usize>();
            }
        }
        bytes
    }

    /// Whether they are few enough to need no cutting. Those who gather rows stop only once they have passed
    /// a part's size, so this allows more.
    pub fn is_one_part(&self) -> bool {
        self.bytes() <= PART_BYTES + PART_BYTES / 2
    }

    /// The first row whose values have more than so many bytes of text.
    pub fn first_longer_than(&self, bytes: usize) -> Option<usize> {
        let texts = Vec::from_iter(self.texts());
        let text =
            |row: usize| texts.iter().map(|it| it.views()[row] as u32 as usize).sum::<usize>();
        (0..self.len()).find(|&row| text(row) > bytes)
    }

    /// The length of all the texts among their values.
    pub(super) fn text_bytes(&self) -> usize {
        self.texts().flat_map(|texts| texts.lengths()).map(|length| length as usize).sum()
    }

    fn texts(&self) -> impl Iterator<Item = &StringViewArray> {
        self.values.iter().filter(|it| !is_all_null(it)).filter_map(|it| it.as_string_view_opt())
    }

    /// Consecutive ranges of about [`PART_BYTES`] each. Fails if one row is too large for any part.
    pub fn cuts(&self) -> Result<Vec<Range<usize>>> {
        let texts = Vec::from_iter(self.texts());
        // For each distinct tag, where the last range that has it begins.
        let mut seen =
            Vec::from_iter(self.keys.tags.iter().map(|it| vec![None; it.dictionary.len()]));
        let fixed = self.row_bytes();
        let mut bytes_of = |(burst, row): (usize, usize), start: usize| {
            let text = texts.iter().map(|it| it.views()[row] as u32 as usize).sum::<usize>();
            let tags = self.keys.tags.iter().zip(&mut seen).enumerate().map(|(at, (tag, seen))| {
                let code = self.keys.code(at, (burst, row)) as usize;
                let (value, is_new) = (&tag.dictionary[code], seen[code] != Some(start));
                seen[code] = Some(start);
                value.bytes_in_each_row() + if is_new { value.bytes_once() } else { 0 }
            });
            fixed + text + tags.sum::<usize>()
        };

        let (mut cuts, mut start, mut bytes) = (Vec::new(), 0, 0);
        for (burst, row) in self.keys.rows() {
            bytes += bytes_of((burst, row), start);
            if bytes > PART_BYTES && row > start {
                cuts.push(start..row);
                (start, bytes) = (row, bytes_of((burst, row), row));
            }
            if bytes > MAX_PART_BYTES {
                return Err(row_too_large());
            }
        }
        cuts.push(start..self.len());
        Ok(cuts)
    }

    /// Their [size](Self::bytes), if every replica can apply them as one part.
    pub(super) fn checked_bytes(&self) -> Result<usize> {
        let mut tags = self.keys.tags.iter().flat_map(|tag| &tag.dictionary);
        tags.try_for_each(|tag| Tag::check_length(tag.text_bytes()))?;
        Some(self.bytes()).filter(|&bytes| bytes <= MAX_PART_BYTES).ok_or_else(row_too_large)
    }

    fn row_bytes(&self) -> usize {
        let values = self.values.iter().map(|array| cell_bytes(array.data_type()));
        key_bytes(self.keys.tags.len()) + values.sum::<usize>()
    }
}

/// The error for a row that is larger than [`MAX_PART_BYTES`].
pub fn row_too_large() -> Error {
    ErrorKind::TooLarge.error(format!("a row takes over {} MiB", MAX_PART_BYTES >> 20))
}

/// A time, a series, and a code for each tag.
fn key_bytes(tags: usize) -> usize {
    12 + 4 * tags
}

fn cell_bytes(ty: &DataType) -> usize {
    if ty.is_string() { 16 } else { 8 }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringViewArray, UInt32Array, new_null_array};

    use super::*;
    use crate::{Keys, TagColumn};

    fn rows(count: usize, tag: &str, values: Vec<ArrayRef>) -> Rows {
        let tag = TagColumn { dictionary: vec![tag.into()], codes: vec![0; count] };
        Rows::new(Keys::new(&Vec::from_iter(0..count as i64), vec![tag]), values)
    }

    /// One text of so many bytes, which every row shares.
    fn repeated(count: usize, bytes: usize) -> ArrayRef {
        let one = StringViewArray::from_iter_values(["x".repeat(bytes)]);
        arrow::compute::take(&one, &UInt32Array::from(vec![0; count]), None).unwrap()
    }

    #[test]
    fn rows_that_are_small_only_as_they_are_sent_are_no_part_until_they_are_cut() {
        for large in [
            rows(50_000, "k", vec![new_null_array(&DataType::Float64, 50_000); 254]),
            rows(100, "k", vec![repeated(100, 1 << 20)]),
            rows(30_000, &"k".repeat(MAX_TAG_BYTES), Vec::new()),
        ] {
            assert_eq!(large.encode().err().map(|it| it.kind), Some(ErrorKind::TooLarge));
            let cuts = large.cuts().unwrap();
            assert!(cuts.iter().cloned().flatten().eq(0..large.len()));
            for part in cuts.into_iter().map(|cut| large.slice(cut)) {
                assert!(part.bytes() <= PART_BYTES);
                assert_eq!(part.encode().unwrap().decode().unwrap(), part);
            }
        }
    }

    #[test]
    fn what_cannot_be_cut_is_refused() {
        assert!(rows(1, &"k".repeat(MAX_TAG_BYTES + 1), Vec::new()).encode().is_err());
        assert_eq!(rows(2, "k", vec![repeated(2, 1 << 20); 81]).cuts(), Err(row_too_large()));
    }

    #[test]
    fn columns_that_are_left_out_take_no_room_in_the_log() {
        let nulls = [DataType::Float64, DataType::Utf8View].map(|ty| new_null_array(&ty, 5000));
        let wide = rows(5000, "k", nulls.iter().cycle().take(254).cloned().collect());
        let encoded = wide.encode().unwrap();
        assert!(encoded.size() < 1500, "{}", encoded.size());
        assert_eq!(encoded.decode().unwrap(), wide);
    }

    #[test]
    fn a_text_that_many_rows_have_is_logged_once_in_a_part() {
        let hash = |n: u64| format!("{:x}", xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()));
        let text = String::from_iter((0..10_000).map(hash));
        let texts = StringViewArray::from_iter([Some(&text), None].into_iter().cycle().take(100));
        let alike = rows(100, "k", vec![Arc::new(texts)]);
        let encoded = alike.encode().unwrap();
        assert!(encoded.size() < 2 * text.len());
        assert_eq!(encoded.decode().unwrap(), alike);
    }

    #[test]
    fn digits_and_categories_are_logged_in_about_as_few_bytes_as_they_were_sent_in() {
        let digits = || (0..100_000u64).map(|n| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()) % 10);
        let doubles = arrow::array::Float64Array::from_iter_values(digits().map(|it| it as f64));
        let texts = StringViewArray::from_iter_values(digits().map(|it| format!("{it:30}")));
        let sent = rows(100_000, "k", vec![Arc::new(doubles), Arc::new(texts)]);
        let encoded = sent.encode().unwrap();
        assert!(encoded.size() < 3 * sent.len(), "{}", encoded.size());
        assert_eq!(encoded.decode().unwrap(), sent);
    }

    #[test]
    fn no_length_in_a_part_comes_near_4_gib() {
        let long = rows(4400, "k", vec![repeated(4400, 1 << 20)]);
        assert!(long.bytes() > u32::MAX as usize);
        assert_eq!(long.encode().err().map(|it| it.kind), Some(ErrorKind::TooLarge));
    }

    #[test]
    fn text_that_no_row_has_stays_out_of_the_log() {
        let texts = StringViewArray::from_iter_values(["x".repeat(20), "y".repeat(10 << 20)]);
        let one = rows(1, "k", vec![Arc::new(texts.slice(0, 1))]);
        assert!(one.encode().unwrap().size() < 1000);
    }
}
