//! What a node is fit for, and what each of its members tells its leader of that.

use crate::election::ELECTION_TICKS;

/// A write that has taken this long is taken for a disk that hangs.
const HUNG_TICKS: usize = 8 * ELECTION_TICKS + 4;
/// A full or clogged follower takes entries for this long, by when its leader has heard. Otherwise those
/// already appended might not commit until there is room, and every fence would wait for them.
const GRACE_TICKS: usize = ELECTION_TICKS / 2;

#[derive(Default)]
pub(crate) struct Health {
    pub is_abdicating: bool,
    /// For how many ticks the current write has been under way.
    pub writing: Option<usize>,
    /// For how many ticks the disk has been full.
    pub full: Option<usize>,
}

impl Health {
    pub fn tick(&mut self) {
        self.writing.iter_mut().chain(&mut self.full).for_each(|ticks| *ticks += 1);
    }

    /// A full disk is no bar: queries need a leader too.
    pub fn may_lead(&self) -> bool {
        !self.is_abdicating && self.writing < Some(HUNG_TICKS)
    }

    /// Given for how many ticks the member has been clogged.
    pub fn takes_entries(&self, clogged: Option<usize>) -> bool {
        self.full.max(clogged) < Some(GRACE_TICKS)
    }
}

/// Rides on the answer to each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Condition {
    pub is_in_doubt: bool,
    pub is_full: bool,
    /// It would rather not lead.
    pub declines: bool,
    /// Its state machine is too far behind its log.
    pub is_clogged: bool,
}

impl Condition {
    pub fn encode(self) -> u64 {
        let flags = [self.is_in_doubt, self.is_full, self.declines, self.is_clogged];
        (0..).zip(flags).map(|(bit, flag)| u64::from(flag) << bit).sum()
    }

    pub fn decode(bits: u64) -> Self {
        let [is_in_doubt, is_full, declines, is_clogged] = [1, 2, 4, 8].map(|bit| bits & bit != 0);
        Self { is_in_doubt, is_full, declines, is_clogged }
    }

    pub fn has_room(self) -> bool {
        !self.is_full && !self.is_clogged
    }

    pub fn suits_a_leader(self) -> bool {
        self == Self::default()
    }
}
