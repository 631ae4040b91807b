//! What a table's rows do not keep of the points that they came from: their buckets, and their long names.
//!
//! All of InfluxDB's buckets share the tables. So the catalog notes roughly where each has points, before they are
//! saved, and a line may not change a stored value where another bucket may have one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ShardKey, Stamp, TableId};

use crate::{Catalog, Change};

/// Further buckets are noted as one, which is foreign to all.
const MOST_BUCKETS: usize = 32;
/// With more values of a tag, a bucket may have any.
const MOST_VALUES: usize = 16;
/// A copy adds no names to a table that has so many.
const MOST_NAMES: usize = 8192;

/// Names and values are known by their hashes. Since format 17.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feeds {
    /// In the order in which they came.
    pub buckets: Vec<Feed>,
    /// The first use of each name that could mean several things: the whole name that a long one was cut from, the stream
    /// that has a series' key, or a series whose lines' tags have not matched its key.
    pub names: BTreeMap<ShardKey, ShardKey>,
}

/// Where one bucket may have points.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    bucket: Option<ShardKey>,
    /// The values of each tag, or none for any.
    tags: Vec<Option<BTreeSet<ShardKey>>>,
    last_time: i64,
    /// How often another bucket has been noted among its series.
    rivals: u64,
}

impl Feed {
    /// One with these values of each tag, at any time.
    pub fn new(bucket: ShardKey, tags: impl Iterator<Item = BTreeSet<ShardKey>>) -> Self {
        Self::of_copies(Some(bucket), tags, i64::MAX)
    }

    /// One with copied points that have these values of each tag, up to a time. Without a bucket, they are foreign to all.
    pub fn of_copies(
        bucket: Option<ShardKey>,
        tags: impl Iterator<Item = BTreeSet<ShardKey>>,
        last_time: i64,
    ) -> Self {
        let tags = tags.map(|it| (it.len() <= MOST_VALUES).then_some(it)).collect();
        Self { bucket, tags, last_time, rivals: 0 }
    }

    /// Its bucket, unless it stands for several.
    pub fn bucket(&self) -> Option<ShardKey> {
        self.bucket
    }

    /// Whether it may have a point with this key.
    pub fn may_have(&self, time: i64, tag: impl Fn(usize) -> ShardKey) -> bool {
        let mut tags = self.tags.iter().enumerate();
        time <= self.last_time && tags.all(|(at, it)| it.iter().all(|it| it.contains(&tag(at))))
    }

    fn meets(&self, other: &Self) -> bool {
        let mut pairs = self.tags.iter().zip(&other.tags);
        self.bucket != other.bucket
            && !pairs.any(|pair| matches!(pair, (Some(own), Some(other)) if own.is_disjoint(other)))
    }

    fn take_in(&mut self, other: &Self) {
        self.last_time = self.last_time.max(other.last_time);
        for (own, other) in self.tags.iter_mut().zip(&other.tags) {
            let both = own.as_ref().zip(other.as_ref()).map(|(own, other)| own | other);
            *own = both.filter(|it| it.len() <= MOST_VALUES);
        }
    }
}

impl Feeds {
    fn noted_as(&self, bucket: Option<ShardKey>) -> Option<ShardKey> {
        let is_known = self.buckets.iter().any(|it| it.bucket == bucket);
        bucket.filter(|_| is_known || self.buckets.len() < MOST_BUCKETS)
    }

    /// Whether `new` has been noted, as far as this time.
    pub fn cover(&self, new: &Self, last_time: i64) -> bool {
        let covers = |new: &Feed| {
            let bucket = self.noted_as(new.bucket);
            self.buckets.iter().filter(|it| it.bucket == bucket).any(|own| {
                let mut both = own.clone();
                both.take_in(new);
                both.tags == own.tags && last_time <= own.last_time
            })
        };
        new.names.iter().all(|(cut, whole)| self.names.get(cut) == Some(whole))
            && new.buckets.iter().all(covers)
    }

    /// The other buckets that may have one of its series.
    pub fn beside<'a>(&'a self, feed: &'a Feed) -> impl Iterator<Item = &'a Feed> {
        self.buckets.iter().filter(|it| it.meets(feed))
    }

    /// A number that rises whenever more of a bucket's keys may be another's too.
    pub fn rivals_of(&self, bucket: ShardKey) -> u64 {
        self.buckets.iter().find(|it| it.bucket == Some(bucket)).map_or(0, |it| it.rivals)
    }

    /// No point so far is later than `last_time`.
    fn note(&mut self, new: &Self, last_time: i64) {
        let earlier = self.buckets.len();
        for new in &new.buckets {
            let mut new = Feed { bucket: self.noted_as(new.bucket), ..new.clone() };
            if let Some(own) = self.buckets.iter_mut().find(|it| it.bucket == new.bucket) {
                own.take_in(&new);
                new.clone_from(own);
            } else {
                self.buckets.push(new.clone());
            }
            for old in self.buckets[..earlier].iter_mut().filter(|it| it.meets(&new)) {
                // One that has only been renamed is then soon out of its successor's way.
                old.last_time = old.last_time.min(last_time);
                old.rivals = old.rivals.saturating_add(1);
            }
        }
        for (cut, whole) in &new.names {
            self.names.entry(*cut).or_insert(*whole);
        }
    }
}

impl Catalog {
    /// The change which notes that a table is to get another's points, unless it knows their buckets and names.
    /// Each of its tags gets the values of the other's tag at the position that `tags` has for it.
    pub fn passing_on_feeds(
        &self,
        from: TableId,
        to: TableId,
        tags: &[usize],
        stamp: Stamp,
    ) -> Option<Change> {
        let (source, target) = (self.tables.get(&from)?, self.tables.get(&to)?);
        let copied = source.lineage.feeds.buckets.iter().map(|feed| {
            let values = |&at: &usize| feed.tags.get(at)?.clone();
            Feed { tags: tags.iter().map(values).collect(), rivals: 0, ..*feed }
        });
        let only = |buckets| Feeds { buckets, ..Feeds::default() };
        let is_known = |it: &Feed| {
            target
                .lineage
                .feeds
                .cover(&only(vec![it.clone()]), it.last_time.min(self.time.at(stamp)))
        };
        let known = &target.lineage.feeds.names;
        let names = source.lineage.feeds.names.iter().filter(|it| !known.contains_key(it.0));
        let names = names.take(MOST_NAMES.saturating_sub(known.len()));
        let unknown = Feeds {
            buckets: copied.filter(|it| !is_known(it)).collect(),
            names: names.map(|(key, first)| (*key, *first)).collect(),
        };
        (unknown != Feeds::default()).then(|| Change::Feed(to, unknown.into()))
    }

    pub(crate) fn note_feeds(&mut self, stamp: Stamp, table: TableId, new: &Feeds) {
        let accepted = self.tables.get(&table).map(|it| self.accepted_times(&it.table, stamp));
        if let Some((entry, accepted)) = self.tables.get_mut(&table).zip(accepted) {
            Arc::make_mut(&mut Arc::make_mut(entry).lineage.feeds).note(new, accepted.last);
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::Tag;

    use super::*;

    fn key(number: i64) -> ShardKey {
        ShardKey::of([&Tag::Integer(number)])
    }

    fn points(bucket: i64, values: std::ops::Range<i64>) -> Feeds {
        let feed = Feed::new(key(bucket), [values.map(key).collect()].into_iter());
        Feeds { buckets: vec![feed], ..Feeds::default() }
    }

    #[test]
    fn a_bucket_that_has_stopped_is_in_the_way_only_as_far_as_it_could_have_written() {
        let (mut feeds, old, new) = (Feeds::default(), points(1, 0..100), points(2, 5..6));
        feeds.note(&old, 10);
        feeds.note(&new, 20);
        let is_shared =
            |time| feeds.beside(&new.buckets[0]).any(|it| it.may_have(time, |_| key(5)));
        assert_eq!([20, 21].map(is_shared), [true, false]);
        assert_eq!([20, 21].map(|time| feeds.cover(&old, time)), [true, false]);
    }

    #[test]
    fn buckets_past_the_limit_take_no_room_and_still_meet() {
        let mut feeds = Feeds::default();
        (0..100).for_each(|it| feeds.note(&points(it, it..it + 1), 10));
        assert_eq!(feeds.buckets.len(), MOST_BUCKETS + 1);
        assert!((0..100).all(|it| feeds.cover(&points(it, it..it + 1), 10)));
        assert!(feeds.beside(&points(99, 98..99).buckets[0]).any(|it| it.may_have(0, |_| key(98))));
    }
}
