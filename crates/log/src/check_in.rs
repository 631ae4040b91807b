//! Telling the catalog's voters how far this node's disk has got.
//!
//! [Peers remember](crate::lineage) only what packets have told them, and a node that has no vote in the catalog may
//! exchange packets with just the two others of one group. Were one of those away, and the other to go back in
//! time too, nobody would know, however many nodes the cluster has. So such a node calls one of the voters each second
//! while it saves batches. Their answers to its next process's [revocations](crate::receipt) then give an old disk away.

use trefoil_model::MemberId;

use crate::election::ELECTION_TICKS;
use crate::lineage::RunMark;

const PAUSE_TICKS: usize = 3 * ELECTION_TICKS / 2;

#[derive(Default)]
pub(crate) struct CheckIn {
    /// Each voter, and the mark that it was last called with. The next to be called is the first.
    voters: Vec<(MemberId, Option<RunMark>)>,
}

impl CheckIn {
    /// The catalog's own group tells them of a node that is among them.
    pub fn new(me: MemberId, voters: &[MemberId]) -> Self {
        let others = voters.iter().filter(|_| !voters.contains(&me));
        let mut voters = Vec::from_iter(others.map(|&voter| (voter, None)));
        let turn = (me.node.0 as usize).checked_rem(voters.len()).unwrap_or(0);
        voters.rotate_left(turn);
        Self { voters }
    }

    pub fn has_news(&self, mark: Option<RunMark>) -> bool {
        self.voters.iter().any(|(_, told)| *told != mark)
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
