//! Hearing from whoever can be reached, before a node that has just started takes part in a group.
//!
//! A mark or a receipt may have gone back in time with the disk, and then only [peers](crate::lineage) know.
//! The one that knows must get its word in before the others make a majority with the old disk. So a
//! member waits until each of its group's voters has sent this process a packet, or has been called in
//! vain for a while. With all of them up that is one round trip.

use std::collections::BTreeMap;

use trefoil_model::MemberId;

use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS};

/// For how long a peer is called.
pub(crate) const CALLING_TICKS: usize = 3 * ELECTION_TICKS;
/// Members that start later than this in a process are new, and are not held up by a peer that is down.
pub(crate) const OPEN_TICKS: usize = 100 * ELECTION_TICKS;

#[derive(Default)]
pub(crate) struct RollCall {
    /// For how many more ticks each peer that has not answered is called.
    left: BTreeMap<MemberId, usize>,
    /// Those to call at the end of this round.
    pub due: Vec<MemberId>,
}

impl RollCall {
    /// Begins to call a peer that has not been heard from, unless that has been tried.
    pub fn call(&mut self, peer: MemberId) {
        self.left.entry(peer).or_insert_with(|| {
            self.due.push(peer);
            CALLING_TICKS
        });
    }

    pub fn awaits(&self, peer: MemberId) -> bool {
        self.left.get(&peer).is_some_and(|left| *left > 0)
    }

    pub fn is_under_way(&self) -> bool {
        self.left.values().any(|left| *left > 0)
    }

    /// Stops calling a peer, and says whether it was awaited.
    pub fn excuse(&mut self, peer: MemberId) -> bool {
        self.left.remove(&peer).is_some_and(|left| left > 0)
    }

    /// Says whether it has given up on anyone.
    pub fn tick(&mut self) -> bool {
        let mut has_given_up = false;
        for (peer, left) in self.left.iter_mut().filter(|(_, left)| **left > 0) {
            *left -= 1;
            has_given_up |= *left == 0;
            self.due.extend(left.is_multiple_of(HEARTBEAT_TICKS).then_some(peer));
        }
        has_given_up
    }
}
