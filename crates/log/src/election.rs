//! When a member stands for election.
//!
//! raft-rs would draw its timeouts from the thread's generator, which no simulation can replay. So
//! its own are set out of reach, and these, from the driver's seed, are used instead.
//!
//! Time is counted in the ticks that the driver has really run. A process that was paused does not
//! make up for them, so it hears from its leaders before it gives up on them.

use raft::StateRole;
use rand::Rng;
use rand::rngs::SmallRng;

pub(crate) const HEARTBEAT_TICKS: usize = 2;
/// For this long after hearing from its leader, a member helps nobody to replace it, unless it has
/// [given up](crate::detector) on it. A leader that hears from no majority in as long steps down.
pub(crate) const ELECTION_TICKS: usize = 12;
pub(crate) const LONGEST_TICKS: usize = 20;
/// For this long after giving up on a leader, a member supports no rival that is less than itself. Not
/// for longer, since it may be unable to reach a majority that the rival can.
pub(crate) const CONTEST_TICKS: usize = 2 * HEARTBEAT_TICKS;
pub(crate) const NEVER: usize = usize::MAX / 2;

/// How long a member waits, in ticks, drawn anew each time it stands.
pub(crate) struct Patience {
    for_leader: usize,
    for_pre_votes: usize,
    has_lesser_rival: bool,
}

impl Patience {
    pub fn draw(rng: &mut SmallRng) -> Self {
        Self {
            for_leader: rng.random_range(ELECTION_TICKS + 1..=LONGEST_TICKS),
            for_pre_votes: rng.random_range(HEARTBEAT_TICKS..=2 * HEARTBEAT_TICKS),
            has_lesser_rival: false,
        }
    }

    /// Two candidates of one term have most likely split the vote, since a voter is missing. They
    /// agree on which is the greater, and that one stands again soon while the other waits.
    pub fn note_lesser_rival(&mut self) {
        self.has_lesser_rival = true;
    }

    /// How long a follower counts as having waited once it has given up on its leader, or has made way
    /// for a rival. It stands if nothing comes of that in what is left.
    pub fn nearly_out(&self) -> usize {
        self.for_leader - self.for_pre_votes
    }

    pub fn has_run_out(&self, role: StateRole, waited: usize) -> bool {
        match role {
            StateRole::Leader => false,
            // A pre-vote disturbs nobody, and the others may only now be giving up on the leader.
            StateRole::PreCandidate => waited >= self.for_pre_votes,
            StateRole::Candidate if self.has_lesser_rival => waited >= self.for_pre_votes,
            StateRole::Follower | StateRole::Candidate => waited >= self.for_leader,
        }
    }
}
