//! Keeps a late write, whose client has hung up, from undoing that client's correction.
//!
//! A write names a stamp after which its client was still there. Any correction has a later one. So the write needs no
//! care unless another that may share a key with it has *overtaken* it, by being logged since that stamp.
//!
//! For an overtaken write the leader first takes the write's stamp, and then asks the node that sent it whether the client
//! still waits. If so, a correction has yet to begin, and will be stamped above the write.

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
/// More values of a tag than this would share a bit with nearly any others.
const MOST_HASHED_VALUES: usize = 32;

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
    /// The partition's later writes, and its fresh queries, wait meanwhile.
    const TIMEOUT: Duration = Duration::from_millis(200);
}

/// The refusal after which a write is sent again, if its client is there.
pub(crate) fn was_overtaken() -> Error {
    ErrorKind::Unavailable.error("the write was overtaken by another of the same rows")
}

impl Waiter {
    /// False also if its node does not say.
    pub(in crate::replica) async fn is_there(self, peers: &Arc<Peers>) -> bool {
        peers.call(self.node, &IsAwaited(self.write)).await.unwrap_or(false)
    }
}

/// Covers the keys of a write. The default covers all keys.
#[derive(Debug, Default)]
pub(in crate::replica) struct Extent {
    time: TimeRange,
    /// For each of the first tags, a bit for the hash of each of its values.
    tags: Vec<u128>,
}

impl Extent {
    pub fn of(parts: &Parts) -> Self {
        let ([part], ..=MOST_OUTLINED_BYTES) = (&parts[..], parts.decoded_bytes()) else {
            return Self::default();
        };
        let outline = || {
            let times = part.times_and_rule()?.0;
            let time = TimeRange { first: *times.iter().min()?, last: *times.iter().max()? };
            let tags = part.with_dictionaries(|all| all.iter().map(|it| bits_of(it)).collect())?;
            Some(Self { time, tags })
        };
        outline().unwrap_or_default()
    }

    fn may_meet(&self, other: &Self) -> bool {
        self.time.overlaps(other.time) && zip(&self.tags, &other.tags).all(|(a, b)| a & b != 0)
    }
}

fn bits_of(values: &[TagRef]) -> u128 {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let hash = |value: &TagRef| match value {
        TagRef::Integer(integer) => hasher.hash_one(integer),
        TagRef::Text(text) => hasher.hash_one(text),
    };
    match values.len() {
        ..=MOST_HASHED_VALUES => values.iter().fold(0, |all, it| all | 1 << (hash(it) % 128)),
        _ => u128::MAX,
    }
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
