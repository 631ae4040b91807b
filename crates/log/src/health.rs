//! What a node is fit for, and what each of its members tells its leader of that.

use crate::election::ELECTION_TICKS;

/// A write that has taken this long is taken for a disk that hangs.
const HUNG_TICKS: usize = 8 * ELECTION_TICKS + 4;
/// A full follower takes entries for this long, by when its leader has heard. Otherwise those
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

    pub fn takes_entries(&self) -> bool {
        self.full < Some(GRACE_TICKS)
    }
}

/// Rides on the answer to each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Condition {
    pub is_in_doubt: bool,
    pub is_full: bool,
    /// It would rather not lead.
    pub declines: bool,
}

impl Condition {
    pub fn encode(self) -> u64 {
        u64::from(self.is_in_doubt) | u64::from(self.is_full) << 1 | u64::from(self.declines) << 2
    }

    pub fn decode(bits: u64) -> Self {
        Self { is_in_doubt: bits & 1 != 0, is_full: bits & 2 != 0, declines: bits & 4 != 0 }
    }

    pub fn suits_a_leader(self) -> bool {
        self == Self::default()
    }
}
