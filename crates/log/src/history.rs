//! The [hashes](crate::chain) that a log keeps of the entries that it has dropped.
//!
//! A member that returns after its entries were dropped must be shown that they are the group's, before a
//! checkpoint replaces them. That takes the hash at the end of its log. The leader tells everyone how far each
//! member has got, and has only so many entries on their way to any. So a window of hashes from there is enough.
//!
//! A member that is beyond its window has most likely been on the other side of a fork. To show that, ever fewer
//! later hashes are kept too, at indexes that are multiples of ever higher powers of two.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_model::{LogIndex, LogPosition};

use crate::member::{APPEND_ENTRIES, APPENDS_IN_FLIGHT};

/// Twice what may be on its way to a follower, since the news of how far it has got trails too.
pub(crate) const WINDOW: u64 = 2 * APPEND_ENTRIES * APPENDS_IN_FLIGHT as u64;
/// So many removed members keep their windows, since each may come back and ask.
const FORMER_MEMBERS: usize = 4;
/// A fingerprint has the hashes of so many entries that are not known to be committed.
const UNCOMMITTED_HASHES: u64 = 256;

/// Some entries' hashes, by index.
pub type Hashes = BTreeMap<u64, u64>;
/// The last committed entry that each member is known to have had.
pub(crate) type Reached = BTreeMap<u64, u64>;

/// Enough of a member's log for another to tell whether it is of its own history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The last entry that it knows to be committed.
    pub committed: LogPosition,
    /// Its end.
    pub last: LogPosition,
    pub(crate) hashes: Hashes,
}

/// What a member makes of a [`Fingerprint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// It has yet to commit as much.
    Behind,
    /// It has forgotten the hashes that would tell.
    Unknown,
    /// It has committed all that the other has, and the other's entries up to here.
    Has(LogIndex),
    /// They have committed different entries.
    Forked,
}

impl Fingerprint {
    /// Stands for a log of which only the position of a committed entry is known.
    pub fn at(committed: LogPosition) -> Self {
        Self { committed, last: committed, hashes: Hashes::new() }
    }

    /// The entries whose hashes stand for a log.
    pub(crate) fn indexes(committed: u64, last: u64) -> impl Iterator<Item = u64> {
        let rounder = |index: &u64| Some(index & index.checked_sub(1)?);
        let uncommitted = committed + 1..last.min(committed + UNCOMMITTED_HASHES);
        std::iter::successors(Some(committed), rounder).chain(uncommitted).chain([last])
    }

    /// Zero if it is unknown.
    pub(crate) fn hash_at(&self, index: LogIndex) -> u64 {
        self.hashes.get(&index.0).copied().unwrap_or(0)
    }
}

/// The parts of a history that a disk has, or that are to replace those.
#[derive(Clone, Debug, Default)]
pub(crate) struct Saved {
    pub hashes: Option<Hashes>,
    pub reached: Option<Reached>,
}

#[derive(Clone, Default)]
pub(crate) struct History {
    hashes: Hashes,
    reached: Reached,
    has_new_hashes: bool,
    has_new_reached: bool,
}

impl History {
    pub fn new(hashes: Hashes, reached: Reached) -> Self {
        Self { hashes, reached, has_new_hashes: false, has_new_reached: true }
    }

    pub fn hashes(&self) -> &Hashes {
        &self.hashes
    }

    pub fn reached(&self) -> &Reached {
        &self.reached
    }

    /// Takes in the hashes of entries up to `base`, and keeps those that anyone may need.
    pub fn extend(&mut self, base: u64, dropped: impl IntoIterator<Item = (u64, u64)>) {
        let is_needed = |index: u64| {
            let spacing = index & index.wrapping_neg();
            let mut beyond = self.reached.values().filter_map(|it| index.checked_sub(*it));
            // The latest of each spacing is for this log's own fingerprint.
            base - index < spacing || beyond.any(|by| by < WINDOW || by / 8 < spacing)
        };
        self.hashes.retain(|index, _| is_needed(*index));
        self.hashes.extend(dropped.into_iter().filter(|it| it.0 <= base && is_needed(it.0)));
        self.has_new_hashes = true;
    }

    /// For a log that begins after `base`.
    pub fn set_reached(&mut self, base: u64, reached: Reached) {
        let before = std::mem::replace(&mut self.reached, reached);
        self.has_new_reached |= before != self.reached;
        if before.iter().any(|(member, at)| *at < base && self.reached.get(member) != Some(at)) {
            self.extend(base, []);
        }
    }

    /// The same for a leader, which knows how far the present `members` have got at least.
    pub fn advance(&mut self, base: u64, members: impl Iterator<Item = (u64, u64)>) {
        let known = |member| self.reached.get(&member).copied().unwrap_or(0);
        let mut reached = Reached::from_iter(members.map(|(id, at)| (id, at.max(known(id)))));
        let mut former =
            Vec::from_iter(self.reached.iter().filter(|it| !reached.contains_key(it.0)));
        former.sort_by_key(|(_, at)| std::cmp::Reverse(**at));
        reached.extend(former.into_iter().take(FORMER_MEMBERS));
        self.set_reached(base, reached);
    }

    /// What has changed since the last call. None of it is worth a write of its own.
    pub fn take_changes(&mut self) -> Saved {
        Saved {
            hashes: std::mem::take(&mut self.has_new_hashes).then(|| self.hashes.clone()),
            reached: std::mem::take(&mut self.has_new_reached).then(|| self.reached.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_kept_only_while_a_member_is_away() {
        let (away_since, base) = (777, 1_000_000);
        let mut history = History::new(Hashes::new(), [(1, base), (2, away_since)].into());
        for last in (10_000..=base).step_by(10_000) {
            history.extend(last, (last - 9999..=last).map(|index| (index, 7)));
        }
        assert!((away_since..away_since + WINDOW).all(|it| history.hashes.contains_key(&it)));
        assert!(history.hashes.len() < WINDOW as usize + 64);
        history.advance(base, [(1, base), (2, base)].into_iter());
        assert_eq!(history.hashes.len(), base.count_ones() as usize);
    }

    #[test]
    fn only_the_members_that_left_last_are_remembered() {
        let mut history = History::default();
        (1..=9).for_each(|member| history.advance(0, [(member, 10 * member)].into_iter()));
        assert_eq!(Vec::from_iter(history.reached.into_keys()), [5, 6, 7, 8, 9]);
    }
}
