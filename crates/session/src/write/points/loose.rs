//! Keeps apart the lines that share a key, although to their senders they are of different series.
//!
//! A line's tags are *loose* if they are not just its key: a tag names a value column, a field names a column of the
//! key, or a tag loses something as it is stored, as `07` does in an integer. Such a line may change no stored value. Nor may any later line of its series, which the table's feeds note
//! once the line is saved, and before it is confirmed.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use trefoil_catalog::Feeds;
use trefoil_model::{ColumnType, Result, ShardKey, Table, Tag};

use super::Target;
use super::feed::hash;
use crate::write::Load;
use crate::write::declared::is_padded;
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

/// Whether several texts may be stored as one value of a column.
pub(super) fn respells(table: &Table, column: usize) -> bool {
    table.columns[column].ty != ColumnType::Text || table.converted(column).is_some()
}

impl Load {
    /// Whether a tag of the key is stored as a text with another meaning would be too.
    fn is_respelt(&self, column: usize, text: &str) -> bool {
        match self.rules.as_ref().filter(|it| it.converts(column)) {
            Some(rules) => !rules.keeps_all_of(column, text),
            None => column != self.table.time && respells(&self.table, column) && is_padded(text),
        }
    }

    /// Adds to the table's `feeds` each of these series that has one of its loose lines among the `saved`.
    pub(super) async fn note_loose_series(
        &mut self,
        feeds: &Feeds,
        series: BTreeMap<ShardKey, Vec<u32>>,
        mut saved: Vec<u32>,
    ) -> Result<()> {
        saved.sort_unstable();
        let is_saved = |line: &u32| saved.binary_search(line).is_ok();
        let mut new = Vec::from_iter(
            series.into_iter().filter(|it| it.1.iter().any(is_saved)).map(|it| it.0),
        );
        if new.is_empty() {
            return Ok(());
        }
        new.truncate(MOST_NOTED.saturating_sub(feeds.names.len()));
        let names = new.into_iter().chain([any_series()]).map(|it| (it, it)).collect();
        self.noted(&Arc::new(Feeds { names, ..Feeds::default() }), i64::MIN).await.map(drop)
    }
}

impl Target {
    /// The same number for lines with the same loose tags, given the point that was just pushed.
    pub(super) fn number_loose_tags(&mut self, point: &Point, line: u32) -> i16 {
        let (hasher, pairs) = (self.loose_tags.hasher(), point.pairs.iter().zip(&self.columns));
        let hashes = pairs.enumerate().filter_map(|(at, ((_, value), &column))| {
            match (at < point.tags, self.rows.is_key(column), value) {
                (true, false, Value::Text(text)) => Some(hasher.hash_one((column, text))),
                (true, true, Value::Text(text)) if self.load.is_respelt(column, text) => {
                    Some(hasher.hash_one((column, text)))
                }
                (false, true, _) => Some(hasher.hash_one(column)),
                _ => None,
            }
        });
        let own = hashes.reduce(u64::wrapping_add);
        if own.is_none() && !self.has_loose_series {
            return 0;
        }
        let series = self.last_series();
        let is_noted = self.feeds.names.contains_key(&series)
            || self.feeds.names.len() >= MOST_NOTED && are_noted_in(&self.feeds);
        if !is_noted {
            if own.is_some() {
                self.new_loose_series.entry(series).or_default().push(line);
            } else if !self.new_loose_series.contains_key(&series) {
                return 0;
            }
        }
        self.has_loose_series = true;
        let next = (self.loose_tags.len() % usize::from(u16::MAX) + 1) as i16;
        *self.loose_tags.entry(own.unwrap_or(0)).or_insert(next)
    }

    /// The entry for the series of the last row. It stays the same when a tag is added.
    fn last_series(&self) -> ShardKey {
        let tags = self.load.table.tags.iter().map(|&at| self.rows.last_tag(at));
        ShardKey::of([&Tag::Integer(1)].into_iter().chain(tags.filter(|it| !it.is_empty())))
    }
}
