//! What a node is fit for, and what each of its members tells its leader of that.

use crate::election::ELECTION_TICKS;

/// A write that has taken this long is taken for a disk that hangs.
const HUNG_TICKS: usize = 8 * ELECTION_TICKS + 4;
/// With a write of this long a node is no better a leader than another that is in trouble.
const SLOW_TICKS: usize = ELECTION_TICKS / 4;
/// With one of this long it hands its leads to nodes that are not slow.
const STALLED_TICKS: usize = 2 * ELECTION_TICKS / 3;
/// How long each of those is held against it.
const MEMORY_TICKS: usize = 5 * ELECTION_TICKS;
/// A node that is deposed for its distance again and again is passed over for twice as long each time, up
/// to this. It may be far from the others for good.
const LONGEST_EXILE_TICKS: usize = 128 * MEMORY_TICKS;
/// It counts as again within this long after the last time was over. Handing a lead back may take several attempts.
const RELAPSE_TICKS: usize = 20 * MEMORY_TICKS;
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
    /// For how many more ticks it counts as slow, and its disk as stalled.
    slow_for: usize,
    stalled_for: usize,
    /// The same, for links that lose large messages.
    choked_for: usize,
    /// For how long it was last passed over for its distance, and the ticks since that began.
    exile: usize,
    since_exile: usize,
}

impl Health {
    pub fn tick(&mut self) {
        self.writing.iter_mut().chain(&mut self.full).for_each(|ticks| *ticks += 1);
        self.since_exile += 1;
        self.choked_for = self.choked_for.saturating_sub(1);
        for (left, limit) in
            [(&mut self.slow_for, SLOW_TICKS), (&mut self.stalled_for, STALLED_TICKS)]
        {
            *left = if self.writing >= Some(limit) { MEMORY_TICKS } else { left.saturating_sub(1) };
        }
    }

    /// Notes that it has lost a lead while it was [stalled](crate::stall). It then helps to depose no
    /// successor for a while, so trouble that all members share costs one election and not a series.
    pub fn note_deposed(&mut self, was_distant: bool) {
        self.slow_for = MEMORY_TICKS;
        if was_distant && self.since_exile >= self.exile {
            let is_relapse = self.since_exile < self.exile + RELAPSE_TICKS;
            let exile = if is_relapse { 2 * self.exile } else { 0 };
            (self.exile, self.since_exile) = (exile.clamp(MEMORY_TICKS, LONGEST_EXILE_TICKS), 0);
        }
    }

    /// Notes that its links lose large messages. Its leads then go to others, even to slow ones.
    pub fn note_choked(&mut self) {
        (self.slow_for, self.choked_for) = (MEMORY_TICKS, MEMORY_TICKS);
    }

    pub fn is_choked(&self) -> bool {
        self.choked_for > 0
    }

    /// Whether its disk is neither full nor hanging.
    pub fn has_room(&self) -> bool {
        self.full.is_none() && self.writing < Some(HUNG_TICKS)
    }

    /// Whether it may be the reason that a leader has stalled, or would do no better.
    pub fn has_just_been_slow(&self) -> bool {
        self.slow_for > 0
    }

    pub fn is_slow(&self) -> bool {
        self.has_just_been_slow() || self.since_exile < self.exile
    }

    pub fn has_stalled_disk(&self) -> bool {
        self.stalled_for > 0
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
    /// Its disk or its links have lately been slow. It can lead, but is no improvement on another.
    pub is_slow: bool,
    /// Its links lose large messages, so it can lead only for queries and the smallest writes.
    pub is_choked: bool,
}

impl Condition {
    pub fn encode(self) -> u64 {
        let Self { is_in_doubt, is_full, declines, is_clogged, is_slow, is_choked } = self;
        let flags = [is_in_doubt, is_full, declines, is_clogged, is_slow, is_choked];
        (0..).zip(flags).map(|(bit, flag)| u64::from(flag) << bit).sum()
    }

    pub fn decode(bits: u64) -> Self {
        let [is_in_doubt, is_full, declines, is_clogged, is_slow, is_choked] =
            [1, 2, 4, 8, 16, 32].map(|bit| bits & bit != 0);
        Self { is_in_doubt, is_full, declines, is_clogged, is_slow, is_choked }
    }

    pub fn has_room(self) -> bool {
        !self.is_full && !self.is_clogged
    }

    pub fn suits_a_leader(self) -> bool {
        !self.is_in_doubt && !self.declines && self.has_room()
    }
}
