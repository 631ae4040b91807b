//! Finds a roster's line or column by its tags, in a few kilobytes that lie together.
//!
//! A replica sees each source once a second, and by then its dictionary has left the processor's cache. A lookup there
//! follows several pointers for each tag.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use trefoil_model::{Tag, TagRef};

/// A number for each of some lists of tags.
#[derive(Default)]
pub struct Names {
    bytes: Vec<u8>,
    /// Where each name is in those, and its number.
    table: HashTable<(Range<u32>, u16)>,
    hasher: RandomState,
}

/// Appends the bytes that stand for some tags. No other tags of the same types have those.
#[inline]
fn spell<'a>(tags: impl IntoIterator<Item: Into<TagRef<'a>>>, out: &mut Vec<u8>) {
    for tag in tags {
        match tag.into() {
            TagRef::Integer(integer) => out.extend_from_slice(&integer.to_le_bytes()),
            TagRef::Text(text) => {
                out.extend_from_slice(text);
                // No UTF-8 has this byte.
                out.push(u8::MAX);
            }
        }
    }
}

impl Names {
    /// The number of these tags, if they have one.
    #[inline]
    pub fn find<'a>(
        &self,
        tags: impl IntoIterator<Item: Into<TagRef<'a>>>,
        scratch: &mut Vec<u8>,
    ) -> Option<u16> {
        scratch.clear();
        spell(tags, scratch);
        let is_it = |(own, _): &_| name_at(&self.bytes, own) == &scratch[..];
        self.table.find(self.hasher.hash_one(&scratch[..]), is_it).map(|it| it.1)
    }

    /// Begins to load them into the processor's cache.
    pub fn prefetch(&self) {
        trefoil_kernels::prefetch::prefetch(&self.bytes);
    }
}

#[inline]
fn name_at<'a>(bytes: &'a [u8], at: &Range<u32>) -> &'a [u8] {
    &bytes[at.start as usize..at.end as usize]
}

impl<'a, T: IntoIterator<Item = &'a Tag>> FromIterator<(usize, T)> for Names {
    /// Leaves out the names beyond `MAX_BYTES`, whose rows then take the way of all others.
    fn from_iter<I: IntoIterator<Item = (usize, T)>>(all: I) -> Self {
        const MAX_BYTES: usize = 1 << 20;
        let Self { mut bytes, mut table, hasher } = Self::default();
        for (number, tags) in all {
            let start = bytes.len();
            spell(tags, &mut bytes);
            if bytes.len() > MAX_BYTES {
                bytes.truncate(start);
                break;
            }
            let entry = (start as u32..bytes.len() as u32, number as u16);
            let hash_of = |(own, _): &_| hasher.hash_one(name_at(&bytes, own));
            table.insert_unique(hash_of(&entry), entry, hash_of);
        }
        bytes.shrink_to_fit();
        Self { bytes, table, hasher }
    }
}
