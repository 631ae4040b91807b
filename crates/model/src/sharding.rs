//! Which of a window's shards a row belongs to.
//!
//! A row's *shard key* is the hash of its `shard_by` tags, and usually that hash alone picks the shard.
//! But a hash puts large keys together as often as apart, and can do nothing for a key that is too large
//! for any one shard. So each window has a [`ShardMap`] of exceptions, which is chosen when the window
//! opens and never changes. A row therefore has one partition for ever, which replacing rows relies on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Filter, Table, Tag};

/// Beyond this many combinations of tags, nearly every shard is hit anyway.
const MAX_KEYS: usize = 4096;

/// The hash of the values of some tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardKey(u64);

impl ShardKey {
    /// Stored data depends on this function, so it can never change.
    pub fn of<'a>(tags: impl IntoIterator<Item = &'a Tag>) -> Self {
        Self(tags.into_iter().fold(0u64, |hash, tag| {
            let own = match tag {
                Tag::Integer(integer) => xxh3_64(&integer.to_le_bytes()),
                Tag::Text(text) => xxh3_64(text.as_bytes()),
            };
            hash.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(own)
        }))
    }

    /// The one of so many places that it picks.
    pub fn among(self, places: u32) -> u32 {
        (self.0 % u64::from(places)) as u32
    }

    /// The keys that rows which pass `filter` can have in these `columns`, if they are few enough to list.
    fn matching(filter: &Filter, columns: &[usize]) -> Option<Vec<Self>> {
        let mut keys: Vec<Vec<&Tag>> = vec![Vec::new()];
        for column in columns {
            let points = filter.tags.get(column)?.points()?;
            if points.len() * keys.len() > MAX_KEYS {
                return None;
            }
            keys = keys
                .iter()
                .flat_map(|key| points.iter().map(|&tag| [key.as_slice(), &[tag]].concat()))
                .collect();
        }
        Some(keys.into_iter().map(Self::of).collect())
    }
}

/// The keys of one window that are not in the shard which their hash picks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// The shards of each such key. One that has several is *split*.
    pub keys: BTreeMap<ShardKey, Vec<u32>>,
    /// The tags whose hash picks one of a split key's shards.
    pub split_by: Vec<usize>,
}

impl ShardMap {
    /// Whether it can be the map of a window of this table that has so many `shards`.
    pub fn fits(&self, table: &Table, shards: u32) -> bool {
        let exist = |own: &Vec<u32>| !own.is_empty() && own.iter().all(|&shard| shard < shards);
        self.keys.values().all(exist) && self.split_by.iter().all(|it| table.tags.contains(it))
    }

    /// Whether the rows of this key are spread over several shards.
    pub fn is_split(&self, key: ShardKey) -> bool {
        self.keys.get(&key).is_some_and(|own| own.len() > 1)
    }

    /// The shard, out of `shards`, of a row with this key. `part` is the hash of its `split_by` tags.
    pub fn shard(&self, key: ShardKey, part: impl FnOnce() -> ShardKey, shards: u32) -> u32 {
        match self.keys.get(&key).map(Vec::as_slice) {
            None | Some([]) => key.among(shards),
            Some(&[only]) => only,
            Some(several) => several[part().among(several.len() as u32) as usize],
        }
    }

    /// The shards, out of `shards`, that can hold rows which pass `filter`, in ascending order.
    pub fn shards_matching(&self, table: &Table, filter: &Filter, shards: u32) -> Vec<u32> {
        let Some(keys) = ShardKey::matching(filter, &table.shard_by) else {
            return (0..shards).collect();
        };
        let mut matching = Vec::new();
        for key in keys {
            if !self.is_split(key) {
                matching.push(self.shard(key, || key, shards));
            } else if let Some(parts) = ShardKey::matching(filter, &self.split_by) {
                matching.extend(parts.into_iter().map(|part| self.shard(key, || part, shards)));
            } else {
                matching.extend(&self.keys[&key]);
            }
        }
        matching.sort_unstable();
        matching.dedup();
        matching
    }
}
