//! The log's part in a forced recovery: standing still, describing each group, and refounding it.
//!
//! A *suspended* log takes no part in any group until its process ends, so what it says about itself
//! stays true. From the [`Outline`]s of all nodes, someone chooses the log that each group carries on
//! from. At its next start, every member is then given the group's new membership, and is put in
//! [doubt](crate::doubt). The chosen log ends with an entry that announces this membership, in a term
//! above all others. The survey that ends the doubt therefore makes that entry the floor, so no member
//! with a shorter log can be elected, and the others catch up by the usual means.

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use trefoil_model::{
    ErrorKind, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term,
};

use crate::disk::{Ballot, Record, Update};
use crate::driver::Input;
use crate::history::History;
use crate::membership::Membership;
use crate::{Fingerprint, Hashes, Log, chain};

/// How far a forced recovery raises a group's term. Members that took no part in it cannot have got
/// so far, so their entries are never taken for those that come after it.
pub const FORCED_TERMS: u64 = 1 << 40;

/// Which entries one member's log holds, without their data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The member's current term.
    pub term: Term,
    /// The entry before the first that it keeps.
    pub base: LogPosition,
    /// The last entry that it knows to be committed.
    pub committed: LogIndex,
    /// The last entry of each term after the base, oldest first.
    pub ends: Vec<LogPosition>,
    /// Two nodes that have committed different entries, if it has heard of a fork.
    pub fork: Option<[NodeId; 2]>,
    /// The hashes at which its own log, and those of its peers, are likely to end.
    pub hashes: Hashes,
}

impl Outline {
    /// The end of the log.
    pub fn last(&self) -> LogPosition {
        self.ends.last().copied().unwrap_or(self.base)
    }

    /// The entry at `index`, if the log still knows its term.
    pub fn at(&self, index: LogIndex) -> Option<LogPosition> {
        let end = [&self.base].into_iter().chain(&self.ends).find(|end| index <= end.index)?;
        (index >= self.base.index).then_some(LogPosition { index, term: end.term })
    }

    /// Whether this member can follow the `other` log. It cannot if that lacks an entry which this
    /// member may have applied. One that is behind the other's base gets a whole checkpoint anyway.
    pub fn can_follow(&self, other: &Self) -> bool {
        let committed = self.committed.clamp(self.base.index, self.last().index);
        (committed < other.base.index || other.at(committed) == self.at(committed))
            && self.agrees_through(committed, other)
    }

    /// The same, but not where the `other` log has dropped the entries that would show it.
    pub fn is_known_to_be_within(&self, other: &Self) -> bool {
        let committed = self.committed.clamp(self.base.index, self.last().index);
        let has_hash = |log: &Self| log.hashes.contains_key(&committed.0);
        let is_known = committed == LogIndex::default() || committed >= other.base.index;
        self.can_follow(other) && (is_known || (has_hash(self) && has_hash(other)))
    }

    fn agrees_through(&self, index: LogIndex, other: &Self) -> bool {
        let mut own = self.hashes.range(..=index.0);
        own.all(|(index, hash)| other.hashes.get(index).is_none_or(|theirs| theirs == hash))
    }
}

/// What becomes of one group on one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refounding {
    /// The group.
    pub group: PartitionId,
    /// Its voters from now on. It has no learners.
    pub voters: Vec<MemberId>,
    /// The revision of the [roster](crate::Roster) that names them.
    pub revision: u64,
    /// The place of the entry that announces them.
    pub first: LogPosition,
    /// What this member starts from.
    pub origin: Origin,
}

/// What a member of a refounded group starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Its own log, which the whole group carries on from.
    Source,
    /// Nothing, and so does the whole group. Its state machine must be empty too.
    EmptySource,
    /// Its own log, which [can follow](Outline::can_follow) the source's.
    Follower,
    /// Nothing. Its state machine must be empty too.
    Empty,
    /// A state machine that holds everything up to the first entry, and no log.
    Checkpoint,
}

impl Refounding {
    /// Gives the same result if it has been written already, so a crash only means doing it again.
    fn update(&self, old: Option<Record>) -> Result<Update> {
        let Self { group, first, origin, .. } = *self;
        let reset = !matches!(origin, Origin::Source | Origin::Follower);
        let old = old.filter(|_| !reset).unwrap_or_default();
        let membership = Membership {
            since: first.index.0,
            term: first.term.0,
            revision: self.revision,
            ..Membership::founded_by(&self.voters)
        };
        let mut record = Record {
            ballot: Ballot { term: first.term.0.max(old.ballot.term), ..Ballot::default() },
            base: old.base,
            commit: old.commit,
            last: old.last,
            membership,
            ..Record::default()
        };
        let mut entries = Vec::new();
        match origin {
            Origin::Source if old.last + 1 < first.index.0 => {
                let lost = format!("the log of {} has shrunk during a recovery", group.describe());
                return Err(ErrorKind::StaleDisk.error(lost));
            }
            Origin::Source | Origin::EmptySource => {
                let (index, term) = (first.index.0, first.term.0);
                entries.push(Entry { index, term, ..record.membership.to_entry() });
                record.last = index;
            }
            Origin::Checkpoint => {
                (record.base, record.commit, record.last) = (first, first.index.0, first.index.0);
            }
            Origin::Follower | Origin::Empty => {}
        }
        let (history, given_up) = Default::default();
        Ok(Update { group, reset, entries, record, history, given_up })
    }
}

impl Log {
    /// Stops taking part in every group, until the process ends. Groups can still be started and
    /// read, but nothing is sent, received, proposed or removed. Resolves once all is on disk.
    pub async fn suspend(&self) -> Result<()> {
        self.ask(Input::Suspend).await
    }

    /// Describes what the disk holds of a group, if anything. Reads all its entries.
    pub fn outline(&self, group: PartitionId) -> Result<Option<Outline>> {
        let Some(Record { ballot, base, commit, last, fork, .. }) = self.wal.record(group)? else {
            return Ok(None);
        };
        let (mut ends, mut held) = (Vec::<LogPosition>::new(), Hashes::new());
        for index in base.index.0 + 1..=last {
            let entry = self.whole_entry(group, index)?;
            held.insert(index, chain::hash_of(&entry));
            ends.pop_if(|end| end.term.0 == entry.term);
            ends.push(crate::Entry::of(entry).position);
        }
        let own = Fingerprint::indexes(commit, last).filter_map(|it| Some((it, *held.get(&it)?)));
        let (mut hashes, saved) = (Hashes::from_iter(own), self.wal.history(group)?);
        let mut history =
            History::new(saved.hashes.unwrap_or_default(), saved.reached.unwrap_or_default());
        hashes.extend(history.hashes());
        history.extend(last, held);
        hashes.extend(history.hashes());
        let (term, fork) = (Term(ballot.term), fork.map(|fork| fork.sides));
        Ok(Some(Outline { term, base, committed: LogIndex(commit), ends, fork, hashes }))
    }

    fn whole_entry(&self, group: PartitionId, index: u64) -> Result<Entry> {
        let missing = || ErrorKind::Corrupt.error(format!("entry {index} is missing from the log"));
        self.wal.entry(group, index)?.ok_or_else(missing)
    }

    /// Reads an entry from the disk, whether or not it is committed.
    pub fn saved_entry(&self, group: PartitionId, index: LogIndex) -> Result<crate::Entry> {
        self.whole_entry(group, index.0).map(crate::Entry::of)
    }

    /// Rewrites some groups and deletes the `others`, in one batch. No group may have been started.
    pub async fn refound(&self, groups: &[Refounding], others: &[PartitionId]) -> Result<()> {
        let update = |it: &Refounding| it.update(self.wal.record(it.group)?);
        let updates = groups.iter().map(update).collect::<Result<Vec<_>>>()?;
        let mut removals = Vec::new();
        for &group in others {
            removals.extend(self.wal.record(group)?.map(|_| group));
        }
        self.ask(|reply| Input::Refound(updates, removals, reply)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log that begins after entry `base` of term 1, with one digit for the term of each entry.
    fn outline(base: u64, terms: &str, committed: u64) -> Outline {
        let position = |index, term| LogPosition { index: LogIndex(index), term: Term(term) };
        let mut ends: Vec<LogPosition> = Vec::new();
        for (index, digit) in (base + 1..).zip(terms.bytes()) {
            let next = position(index, (digit - b'0').into());
            ends.pop_if(|end| end.term == next.term);
            ends.push(next);
        }
        let base = position(base, base.min(1));
        Outline { term: Term(9), base, committed: LogIndex(committed), ends, ..Outline::default() }
    }

    #[test]
    fn a_member_cannot_follow_another_history_of_the_same_term() {
        let with = |hash, log| Outline { hashes: [(3, hash)].into(), ..log };
        for source in [outline(0, "11111", 5), outline(4, "1", 5)] {
            for hash in [7, 8] {
                let (own, source) = (with(hash, outline(0, "111", 3)), with(7, source.clone()));
                assert_eq!(
                    [own.can_follow(&source), own.is_known_to_be_within(&source)],
                    [hash == 7; 2]
                );
            }
        }
    }

    #[test]
    fn a_member_can_follow_a_log_that_has_all_that_it_may_have_applied() {
        let source = outline(4, "1133", 5);
        for (case, follower, can_follow) in [
            ("an empty log", Outline::default(), true),
            ("behind the base", outline(0, "111", 3), true),
            ("a prefix", outline(0, "111111", 6), true),
            ("another tail, not committed", outline(0, "11111122", 6), true),
            ("another tail, committed", outline(0, "11111122", 7), false),
            ("committed beyond the end", outline(4, "11333", 9), false),
            ("a checkpoint beyond the end", outline(9, "", 0), false),
        ] {
            assert_eq!(follower.can_follow(&source), can_follow, "{case}");
        }
    }
}
