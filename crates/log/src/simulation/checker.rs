//! Holds what callers saw against the log's promises.
//!
//! - All members read the same entry at an index, and it is the one acknowledged there.
//! - A proposal is in the log at most once, and never if it was refused.
//! - A term has one leader.
//! - A fence covers every entry that anyone knew to be committed before it was asked for, and every
//!   proposal, to any member, that was made before and ever commits.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{ErrorKind, Fence, LogIndex, LogPosition, PartitionId, Result, Term};

/// Proposals are numbered in the order in which they are made.
pub type ProposalId = u64;

pub fn violation<T>(message: String) -> Result<T> {
    Err(ErrorKind::Internal.error(message))
}

/// How much happened, to show that a run tested something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub acknowledged: u64,
    pub refused: u64,
    pub unknown: u64,
    pub fences: u64,
    pub terms: u64,
    pub crashes: u64,
    pub checkpoints: u64,
    pub old_disks: u64,
    pub wipes: u64,
    /// How many receipts were left, and how many old disks came back with one.
    pub receipts: u64,
    pub old_receipts: u64,
    /// How often a node was told of an emptied disk while one of its members was in doubt.
    pub losses_told: u64,
    pub removals: u64,
    pub forced: u64,
    pub naps: u64,
    /// A checksum of every packet, in order.
    pub packets: u32,
}

impl Tally {
    pub fn plus(self, other: Self) -> Self {
        Self {
            acknowledged: self.acknowledged + other.acknowledged,
            refused: self.refused + other.refused,
            unknown: self.unknown + other.unknown,
            fences: self.fences + other.fences,
            terms: self.terms + other.terms,
            crashes: self.crashes + other.crashes,
            checkpoints: self.checkpoints + other.checkpoints,
            old_disks: self.old_disks + other.old_disks,
            wipes: self.wipes + other.wipes,
            receipts: self.receipts + other.receipts,
            old_receipts: self.old_receipts + other.old_receipts,
            losses_told: self.losses_told + other.losses_told,
            removals: self.removals + other.removals,
            forced: self.forced + other.forced,
            naps: self.naps + other.naps,
            packets: self.packets ^ other.packets,
        }
    }

    pub fn covers_everything(&self) -> bool {
        let Self { acknowledged, refused, unknown, fences, terms, crashes, checkpoints, .. } =
            *self;
        [acknowledged, refused, unknown, fences, terms, crashes, checkpoints]
            .iter()
            .all(|count| *count > 1000)
    }

    pub fn covers_upheavals(&self) -> bool {
        let upheavals = [self.old_disks, self.wipes, self.removals, self.forced, self.naps];
        self.covers_everything() && upheavals.iter().all(|count| *count > 100)
    }
}

/// What was so when a fence was asked for.
#[derive(Clone, Copy, Debug)]
pub struct Before {
    pub committed: LogPosition,
    pub next_proposal: ProposalId,
}

#[derive(Default)]
struct History {
    entries: BTreeMap<LogIndex, (Term, Option<ProposalId>)>,
    leaders: BTreeMap<Term, usize>,
    fences: Vec<(Before, Fence)>,
}

#[derive(Default)]
pub struct Checker {
    groups: BTreeMap<PartitionId, History>,
    refused: BTreeSet<ProposalId>,
    /// A node that may have entries which its group has lost. Only then may a group fork.
    pub outsider: Option<usize>,
    pub tally: Tally,
}

impl Checker {
    pub fn last_committed(&self, group: PartitionId) -> LogPosition {
        let last = self.groups.get(&group).and_then(|history| history.entries.last_key_value());
        last.map_or_else(LogPosition::default, |(&index, &(term, _))| LogPosition { index, term })
    }

    pub fn entry(&self, group: PartitionId, index: u64) -> Option<(Term, Option<ProposalId>)> {
        self.groups.get(&group)?.entries.get(&LogIndex(index)).copied()
    }

    /// A member read this entry, or a leader acknowledged it.
    pub fn committed(
        &mut self,
        group: PartitionId,
        at: LogPosition,
        id: Option<ProposalId>,
    ) -> Result<()> {
        let entries = &mut self.groups.entry(group).or_default().entries;
        match entries.insert(at.index, (at.term, id)) {
            Some(other) if other != (at.term, id) => violation(format!(
                "group {group} has two different entries: {id:?} at {at:?}, and {other:?}"
            )),
            _ => Ok(()),
        }
    }

    pub fn refused(&mut self, id: ProposalId) {
        self.tally.refused += 1;
        self.refused.insert(id);
    }

    pub fn leads(&mut self, group: PartitionId, term: Term, node: usize) -> Result<()> {
        let other = self.groups.entry(group).or_default().leaders.insert(term, node);
        self.tally.terms += u64::from(other.is_none());
        if other.is_some_and(|other| other != node) {
            return violation(format!("group {group} has two leaders in term {term}"));
        }
        Ok(())
    }

    pub fn fenced(&mut self, group: PartitionId, before: Before, fence: Fence) {
        self.tally.fences += 1;
        self.groups.entry(group).or_default().fences.push((before, fence));
    }

    /// Checks what can only be judged in hindsight.
    pub fn finish(&self) -> Result<Tally> {
        for (group, history) in &self.groups {
            let mut proposals = BTreeMap::new();
            for (&index, &(term, id)) in &history.entries {
                let Some(id) = id else { continue };
                if self.refused.contains(&id) {
                    return violation(format!(
                        "proposal {id} was refused, yet is in group {group}"
                    ));
                }
                if proposals.insert(id, LogPosition { index, term }).is_some() {
                    return violation(format!("proposal {id} is in group {group} twice"));
                }
            }
            for (before, fence) in &history.fences {
                let earlier = proposals.range(..before.next_proposal).map(|(_, position)| position);
                let is_beyond = |at: &&LogPosition| at.index > fence.index || at.term > fence.term;
                if let Some(missed) = earlier.chain([&before.committed]).find(is_beyond) {
                    return violation(format!(
                        "in group {group} a fence misses {missed:?}: {fence:?}"
                    ));
                }
            }
        }
        Ok(self.tally)
    }
}
