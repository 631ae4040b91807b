//! The encoding of the catalog, its changes and tables' definitions: MessagePack with the names of fields and variants,
//! compressed with LZ4.
//!
//! A reader passes over a field that it does not know, and gives a missing one its `#[serde(default)]`. So a later
//! format can add fields. Use this module as `#[serde(with = "named")]`, within a record that postcard encodes.

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::is_reading_before;

/// No LZ4 block expands by more.
const MOST_EXPANSION: usize = 255;

/// Writes a value as one string of bytes.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let plain = rmp_serde::to_vec_named(value).map_err(S::Error::custom)?;
    to.serialize_bytes(&lz4_flex::compress_prepend_size(&plain))
}

/// Reads what [`serialize`] wrote, or the fields by position that stand there before format 18.
pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    if is_reading_before(18) {
        return T::deserialize(from);
    }
    let bytes = <&[u8]>::deserialize(from)?;
    let (size, block) = lz4_flex::block::uncompressed_size(bytes).map_err(D::Error::custom)?;
    if size > block.len().saturating_mul(MOST_EXPANSION) {
        return Err(D::Error::custom("its size is impossible"));
    }
    let plain = lz4_flex::decompress(block, size).map_err(D::Error::custom)?;
    rmp_serde::from_slice(&plain).map_err(D::Error::custom)
}

/// For an `Option` within an `Option`, since MessagePack has one nil for `None` and `Some(None)`.
///
/// The inner one goes into a tuple, which takes no bytes in postcard.
pub mod nested {
    use super::{Deserialize, Deserializer, Serialize, Serializer, is_reading_before};

    /// Writes such a field.
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &Option<Option<T>>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        value.as_ref().map(|inner| (inner,)).serialize(to)
    }

    /// Reads such a field.
    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<Option<T>>, D::Error> {
        Ok(Option::deserialize(from)?.map(|(inner,)| inner))
    }

    /// The same, for one that format 12 lacks.
    pub fn since_15<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<Option<T>>, D::Error> {
        if is_reading_before(15) { Ok(None) } else { deserialize(from) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::TableChanges;
    use crate::format::{decode, since_18};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(bound = "T: Serialize + DeserializeOwned")]
    struct Record<T>(#[serde(with = "super")] T, u8);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        first: u8,
        last: u128,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        first: u8,
        #[serde(default, deserialize_with = "since_18")]
        added: u64,
        last: u128,
    }

    const EARLIER: Earlier = Earlier { first: 1, last: u128::MAX };

    fn later(added: u64) -> Later {
        Later { first: 1, added, last: u128::MAX }
    }

    fn read_as<T: Serialize + DeserializeOwned>(value: impl Serialize + DeserializeOwned) -> T {
        let bytes = postcard::to_stdvec(&Record(value, 9)).unwrap();
        let Record(value, 9) = postcard::from_bytes(&bytes).unwrap() else {
            panic!("it ends elsewhere")
        };
        value
    }

    #[test]
    fn a_field_can_be_added() {
        assert_eq!(read_as::<Later>(EARLIER), later(0));
        assert_eq!(read_as::<Later>(later(7)), later(7));
        assert_eq!(read_as::<Earlier>(later(7)), EARLIER);
    }

    #[test]
    fn an_earlier_format_is_read_by_position() {
        let bytes = postcard::to_stdvec(&(EARLIER, 9_u8)).unwrap();
        assert_eq!(decode(17, &bytes), Ok(Record(later(0), 9)));
    }

    #[test]
    fn an_option_that_is_reset_differs_from_one_that_is_left_alone() {
        for it in [None, Some(None), Some(Some(Duration::from_secs(1)))] {
            let changes = TableChanges {
                retention: it,
                trash_retention: it,
                max_ahead: it,
                time_window: it,
                ..TableChanges::default()
            };
            assert_eq!(read_as::<TableChanges>(changes.clone()), changes);
        }
    }

    #[test]
    fn fuzz_a_named_record() {
        let valid = [postcard::to_stdvec(&Record(later(7), 9)).unwrap()];
        trefoil_fuzz::Fuzzer::new(20_000)
            .run(&valid, |_, bytes| postcard::from_bytes::<Record<Later>>(bytes).map(drop));
    }
}
