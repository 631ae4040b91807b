//! Keeps apart the lines that share a key, although to their senders they are of different series.
//!
//! A line's tags are *loose* if they are not just its key: a tag names a value column, or a field names a column of the
//! key. Such a line may change no stored value. Nor may any later line of its series, which the table's feeds note.

use std::hash::BuildHasher;

use trefoil_catalog::Feeds;
use trefoil_model::{ShardKey, Tag};

use super::Target;
use super::feed::hash;
use crate::write::line_protocol::{Point, Value};

/// Once a table's feeds have so many entries, any further series counts as noted.
const MOST_NOTED: usize = 2048;

/// The entry which says that there are others.
fn any_series() -> ShardKey {
    hash(&["loose"])
}

pub(super) fn are_noted_in(feeds: &Feeds) -> bool {
    !feeds.names.is_empty() && feeds.names.contains_key(&any_series())
}

impl Target {
    /// The same number for lines with the same loose tags, given the point that was just pushed.
    pub(super) fn number_loose_tags(&mut self, point: &Point) -> i16 {
        let (hasher, pairs) = (self.loose_tags.hasher(), point.pairs.iter().zip(&self.columns));
        let hashes = pairs.enumerate().filter_map(|(at, ((_, value), &column))| {
            match (at < point.tags, self.rows.is_key(column), value) {
                (true, false, Value::Text(text)) => Some(hasher.hash_one((column, text))),
                (false, true, _) => Some(hasher.hash_one(column)),
                _ => None,
            }
        });
        let own = hashes.reduce(u64::wrapping_add);
        if own.is_none() && !self.has_loose_series {
            return 0;
        }
        let series = self.last_series();
        let is_noted = self.feeds.names.len() + self.names.len() >= MOST_NOTED
            || self.feeds.names.contains_key(&series)
            || self.names.contains_key(&series);
        if own.is_none() && !is_noted {
            return 0;
        }
        let first = (!std::mem::replace(&mut self.has_loose_series, true)).then(any_series);
        let new = first.into_iter().chain((!is_noted).then_some(series));
        self.names.extend(new.map(|it| (it, it)));
        let next = (self.loose_tags.len() % usize::from(u16::MAX) + 1) as i16;
        *self.loose_tags.entry(own.unwrap_or(0)).or_insert(next)
    }

    /// The entry for the series of the last row. It stays the same when a tag is added.
    fn last_series(&self) -> ShardKey {
        let tags = self.load.table.tags.iter().map(|&at| self.rows.last_tag(at));
        ShardKey::of([&Tag::Integer(1)].into_iter().chain(tags.filter(|it| !it.is_empty())))
    }
}
