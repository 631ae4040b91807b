//! Telling the catalog's voters how far this node's disk has got.
//!
//! [Peers remember](crate::lineage) only what packets have told them, and a node that has no vote in the catalog may
//! exchange packets with just the two others of one group. Were one of those away, and the other to go back in
//! time too, nobody would know, however many nodes the cluster has. So such a node calls one of the voters each second
//! while it saves batches. Their answers to its next process's [revocations](crate::receipt) then give an old disk away.
//! No survey of a partition ends before a majority of them has answered.

use trefoil_model::MemberId;

use crate::election::ELECTION_TICKS;
use crate::lineage::{Lineage, RunMark};

const PAUSE_TICKS: usize = 3 * ELECTION_TICKS / 2;

#[derive(Default)]
pub(crate) struct CheckIn {
    /// Each voter, and the mark that it was last called with. The next to be called is the first.
    voters: Vec<(MemberId, Option<RunMark>)>,
    /// Whether a majority of them has yet to check the disk.
    pub is_awaited: bool,
    /// The catalog's own group tells them of a node that is among them.
    is_voter: bool,
}

impl CheckIn {
    pub fn set_voters(&mut self, me: MemberId, voters: &[MemberId], lineage: &Lineage) {
        self.is_awaited |= self.voters.is_empty() && !voters.is_empty();
        self.is_voter = voters.contains(&me);
        self.voters = voters.iter().map(|&voter| (voter, None)).collect();
        self.voters.rotate_left((me.node.0 as usize).checked_rem(voters.len()).unwrap_or(0));
        self.count_checks(me, lineage);
    }

    pub fn count_checks(&mut self, me: MemberId, lineage: &Lineage) {
        let checks =
            self.voters.iter().filter(|(it, _)| *it == me || lineage.has_checked_with(*it));
        self.is_awaited = self.is_awaited && checks.count() <= self.voters.len() / 2;
    }

    pub fn has_news(&self, mark: Option<RunMark>) -> bool {
        !self.is_voter && self.voters.iter().any(|(_, told)| *told != mark)
    }

    /// The voter to call at this tick, if any.
    pub fn tick(&mut self, ticks: usize, mark: Option<RunMark>) -> Option<MemberId> {
        if !ticks.is_multiple_of(PAUSE_TICKS) || !self.has_news(mark) {
            return None;
        }
        let (voter, _) = self.voters.remove(0);
        self.voters.push((voter, mark));
        Some(voter)
    }
}
