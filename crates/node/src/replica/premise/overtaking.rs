//! Keeps a late write, whose client has hung up, from undoing that client's correction.
//!
//! A write names a stamp after which its client was still there. Any correction has a later one. So the write needs no
//! care unless another that may share a key with it has *overtaken* it, by being logged since that stamp.
//!
//! An overtaken write leaves the partition's queue, so that nothing else waits for it. The leader asks the node that sent
//! it whether the client still waits. If so, the write queues again, and names a stamp from just before the question.
//! One that is overtaken even then is saved after a second such answer, or it would starve on a busy key.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::iter::zip;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, NodeId, Parts, Stamp, TagRef, Term, TimeRange, WriteId};

use crate::net::call::Call;
use crate::net::connection::TrafficClass;
use crate::net::peers::Peers;

/// A leader remembers the extents of so many writes, and of none that is this much older than its last.
const MOST_REMEMBERED: usize = 256;
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// The keys of more decoded bytes than this take too long to look at on the thread of writes.
const MOST_OUTLINED_BYTES: usize = 2 << 20;
/// More values of a tag than this count as all values.
const MOST_HASHED_VALUES: usize = 512;

/// The client that waits for a write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Waiter {
    /// The node that it is connected to.
    pub node: NodeId,
    /// That node's own id for the write.
    pub write: WriteId,
    /// It was there after this stamp had been issued.
    pub since: Stamp,
}

/// A call of a leader that logs nothing if it is overtaken, and its client has gone.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForWaiter<C>(pub Waiter, pub C);

/// Asks a node whether the client of one of its writes still waits.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsAwaited(pub WriteId);

impl Call for IsAwaited {
    type Reply = bool;
    const NAME: &'static str = "is-awaited";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Leading;
    /// Two answers must fit in a write's first lifetime.
    const TIMEOUT: Duration = Duration::from_secs(1);
}

/// The refusal after which a write is sent again, if its client is there.
pub(crate) fn was_overtaken() -> Error {
    ErrorKind::Unavailable.error("the write was overtaken by another of the same rows")
}

impl Waiter {
    /// The same client, if its node says that it is still there now that this stamp has been issued.
    pub(in crate::replica) async fn confirm(
        self,
        since: Stamp,
        peers: &Arc<Peers>,
    ) -> Option<Self> {
        let is_there = peers.call(self.node, &IsAwaited(self.write)).await.unwrap_or(false);
        is_there.then_some(Self { since, ..self })
    }
}

/// Covers the keys of a write. The default covers all keys.
#[derive(Debug, Default)]
pub(in crate::replica) struct Extent {
    time: TimeRange,
    /// For each tag, the sorted hashes of its values. `None` covers all values.
    tags: Vec<Option<Vec<u32>>>,
}

impl Extent {
    pub fn of(parts: &Parts) -> Self {
        let ([part], ..=MOST_OUTLINED_BYTES) = (&parts[..], parts.decoded_bytes()) else {
            return Self::default();
        };
        let outline = || {
            let times = part.times_and_rule()?.0;
            let time = TimeRange { first: *times.iter().min()?, last: *times.iter().max()? };
            let tags =
                part.with_dictionaries(|all| all.iter().map(|it| hashes_of(it)).collect())?;
            Some(Self { time, tags })
        };
        outline().unwrap_or_default()
    }

    fn may_meet(&self, other: &Self) -> bool {
        let share_a_value = |tags: (&Option<Vec<u32>>, &Option<Vec<u32>>)| match tags {
            (Some(own), Some(others)) => own.iter().any(|it| others.binary_search(it).is_ok()),
            _ => true,
        };
        // An added tag goes before the last, so the tags of two definitions do not line up.
        self.time.overlaps(other.time)
            && (self.tags.len() != other.tags.len()
                || zip(&self.tags, &other.tags).all(share_a_value))
    }
}

fn hashes_of(values: &[TagRef]) -> Option<Vec<u32>> {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let hash = |value: &TagRef| match value {
        TagRef::Integer(integer) => hasher.hash_one(integer) as u32,
        TagRef::Text(text) => hasher.hash_one(text) as u32,
    };
    (values.len() <= MOST_HASHED_VALUES).then(|| {
        let mut hashes: Vec<u32> = values.iter().map(hash).collect();
        hashes.sort_unstable();
        hashes
    })
}

/// What a partition's leader has lately stamped.
#[derive(Default)]
pub(in crate::replica) struct RecentWrites {
    term: Term,
    /// Any key may have been written up to this stamp.
    floor: Stamp,
    /// In the order of their stamps.
    extents: VecDeque<(Stamp, Extent)>,
}

impl RecentWrites {
    /// Begins a batch whose stamps start at `first`, and whose partition last had a transaction's `commit` then.
    pub fn begin(&mut self, term: Term, first: Stamp, commit: Stamp) {
        if std::mem::replace(&mut self.term, term) != term {
            self.floor = first;
        }
        self.floor = self.floor.max(commit);
    }

    /// Whether a write of one of these keys may have a stamp above `since`.
    pub fn may_have_overtaken(&self, keys: &Extent, since: Stamp) -> bool {
        let mut later = self.extents.iter().rev().take_while(|it| it.0 > since);
        self.floor > since || later.any(|it| it.1.may_meet(keys))
    }

    pub fn note(&mut self, stamp: Stamp, keys: Extent) {
        self.extents.push_back((stamp, keys));
        while let Some(&(oldest, _)) = self.extents.front()
            && (self.extents.len() > MOST_REMEMBERED || oldest.plus(REMEMBERED_FOR) < stamp)
        {
            self.floor = self.floor.max(oldest);
            self.extents.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Keys, Rows, TagColumn};

    use super::*;

    fn extent(time: i64, site: &str) -> Extent {
        let tag = TagColumn { dictionary: vec![site.into()], codes: vec![0] };
        Extent::of(&Rows::new(Keys::new(&[time], vec![tag]), Vec::new()).encode().unwrap().into())
    }

    #[test]
    fn only_a_later_write_that_may_share_a_key_overtakes() {
        let mut recent = RecentWrites::default();
        recent.begin(Term(1), Stamp(10), Stamp(0));
        recent.note(Stamp(20), extent(5, "north"));
        for (keys, since, expected) in [
            (extent(5, "north"), 19, true),
            (extent(5, "north"), 20, false),
            (extent(6, "north"), 19, false),
            (extent(5, "south"), 19, false),
            (Extent::default(), 19, true),
            // An earlier leader may have logged anything.
            (extent(5, "south"), 9, true),
        ] {
            assert_eq!(
                recent.may_have_overtaken(&keys, Stamp(since)),
                expected,
                "{keys:?} {since}"
            );
        }
    }

    #[test]
    fn batches_meet_if_they_share_a_value_of_each_tag_or_differ_in_their_tags() {
        let batch = |tags: &[(usize, usize)]| {
            let hashes = |&(first, end): &(usize, usize)| {
                hashes_of(&Vec::from_iter((first..end).map(|it| TagRef::Integer(it as i64))))
            };
            Extent { tags: tags.iter().map(hashes).collect(), ..Extent::default() }
        };
        let fleet = batch(&[(0, 100), (0, 120)]);
        for (other, expected) in [
            (batch(&[(100, 200), (0, 120)]), false),
            (batch(&[(99, 200), (119, 120)]), true),
            (batch(&[(100, 101 + MOST_HASHED_VALUES), (0, 120)]), true),
            (batch(&[(0, 100), (500, 501), (0, 120)]), true),
        ] {
            assert_eq!([fleet.may_meet(&other), other.may_meet(&fleet)], [expected; 2]);
        }
    }

    #[test]
    fn commits_other_terms_and_forgotten_writes_may_have_any_key() {
        let steps: [fn(&mut RecentWrites); 4] = [
            |it| it.begin(Term(1), Stamp(30), Stamp(25)),
            |it| it.begin(Term(2), Stamp(30), Stamp(0)),
            |it| it.note(Stamp(21).plus(REMEMBERED_FOR), extent(7, "north")),
            |it| (21..).take(MOST_REMEMBERED).for_each(|at| it.note(Stamp(at), extent(7, "north"))),
        ];
        for step in steps {
            let mut recent = RecentWrites::default();
            recent.begin(Term(1), Stamp(10), Stamp(0));
            recent.note(Stamp(20), extent(5, "north"));
            assert!(!recent.may_have_overtaken(&extent(6, "north"), Stamp(19)));
            step(&mut recent);
            assert!(recent.may_have_overtaken(&extent(6, "north"), Stamp(19)));
        }
    }
}
