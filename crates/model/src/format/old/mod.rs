//! Reads records of formats 12, 15 and 17 into today's types, as a folder or a backup is opened.
//!
//! Postcard stores a struct's fields in order and without names, so it cannot tell that one is missing.
//! A frozen copy of each old type would have to include every type that contains one. Instead, a field
//! that has come or gone says so where it is declared, and [`decode`] tells it which version is being
//! read. Serde passes no context down to a field, so that goes through a thread-local variable.
//!
//! So the fields and variants that those formats have must keep their order, and new variants go last.

mod declaration;

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{OLDEST, VERSION};

thread_local! {
    static READING: Cell<u8> = const { Cell::new(VERSION) };
}

/// Runs a decoder on a record that was written in some version.
pub fn reading<T>(version: u8, read: impl FnOnce() -> T) -> T {
    struct Restore(u8);
    impl Drop for Restore {
        fn drop(&mut self) {
            READING.set(self.0);
        }
    }
    let _restore = Restore(READING.replace(version));
    read()
}

/// Whether the record that this thread is decoding is older than a format: for a type whose whole form has changed.
pub fn is_reading_before(version: u8) -> bool {
    READING.get() < version
}

/// Decodes a record that was written in some version.
pub fn decode<'de, T: Deserialize<'de>>(version: u8, bytes: &'de [u8]) -> postcard::Result<T> {
    reading(version, || postcard::from_bytes(bytes))
}

/// For `deserialize_with`, on a field that format 12 lacks. There it has its default.
pub fn since_15<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    if is_reading_before(15) { Ok(T::default()) } else { T::deserialize(from) }
}

/// For `deserialize_with`, on a field that formats 12 to 17 lack. There it has its default.
pub fn since_18<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    if is_reading_before(18) { Ok(T::default()) } else { T::deserialize(from) }
}

/// For `deserialize_with`, on a field that is always in format 12. A log's entries have no header, so
/// there a variant stands for the version.
pub fn as_12<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    reading(OLDEST, || T::deserialize(from))
}

/// As [`as_12`], on a field that is always in format 15 or 17. The latter only added variants to the former.
pub fn as_17<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    reading(17, || T::deserialize(from))
}

/// Implements serde's traits for a type that had another form before format 18.
///
/// The type derives them with `#[serde(remote = "Self")]`. The old form only deserializes, and converts into it.
#[macro_export]
macro_rules! with_old_form {
    ($type:ty, $old:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(
                &self,
                to: S,
            ) -> std::result::Result<S::Ok, S::Error> {
                <$type>::serialize(self, to)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(
                from: D,
            ) -> std::result::Result<Self, D::Error> {
                match $crate::format::is_reading_before(18) {
                    true => <$old as serde::Deserialize>::deserialize(from).map(Self::from),
                    false => <$type>::deserialize(from),
                }
            }
        }
    };
}

/// The place of a `T` that only format 12 has. It is passed over there, and takes no bytes now.
pub struct Until15<T>(PhantomData<fn() -> T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Until15<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let read = if is_reading_before(15) {
            T::deserialize(from).map(drop)
        } else {
            <()>::deserialize(from)
        };
        read.map(|()| Self::default())
    }
}

impl<T> Serialize for Until15<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_unit()
    }
}

// Deriving these would ask the same of `T`.

impl<T> Default for Until15<T> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T> Clone for Until15<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Until15<T> {}

impl<T> PartialEq for Until15<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Until15<T> {}

impl<T> fmt::Debug for Until15<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("_")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Record {
        first: u8,
        gone: Until15<String>,
        #[serde(default, deserialize_with = "since_15")]
        added: Option<u64>,
        last: u8,
    }

    fn bytes(value: impl Serialize) -> Vec<u8> {
        postcard::to_stdvec(&value).unwrap()
    }

    #[test]
    fn an_old_record_loses_the_field_that_has_gone_and_gains_a_default() {
        let record = Record { first: 1, last: 2, ..Record::default() };
        assert_eq!(decode(OLDEST, &bytes((1u8, "gone", 2u8))), Ok(record));
    }

    #[test]
    fn a_new_record_has_no_bytes_for_the_field_that_has_gone() {
        let record = Record { first: 1, added: Some(7), last: 2, ..Record::default() };
        assert_eq!(bytes(&record), bytes((1u8, Some(7u64), 2u8)));
        assert_eq!(decode(VERSION, &bytes(&record)), Ok(record));
    }

    #[test]
    fn what_follows_an_old_part_is_read_as_new() {
        #[derive(Deserialize)]
        struct Mixed(#[serde(deserialize_with = "as_12")] Record, Record);
        let both = bytes(((1u8, "gone", 2u8), (3u8, Some(7u64), 4u8)));
        let Mixed(old, new) = postcard::from_bytes(&both).unwrap();
        assert_eq!((old.last, new.added, new.last), (2, Some(7), 4));
    }
}
