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
/// A peer that has sent nothing for this long counts as down. An election must fit into what is left of 2 s.
const SILENT_TICKS: usize = 5 * ELECTION_TICKS / 2;

#[derive(Default)]
pub(crate) struct RollCall {
    /// For how many more ticks each peer that has not answered is called.
    left: BTreeMap<MemberId, usize>,
    /// The ticks of each peer's first packet since it was last down, and of its latest.
    heard: BTreeMap<MemberId, (usize, usize)>,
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

    /// Calls a peer once, to learn whether it is up.
    pub fn ping(&mut self, peer: MemberId) {
        if !self.due.contains(&peer) {
            self.due.push(peer);
        }
    }

    pub fn note_packet(&mut self, peer: MemberId, now: usize) {
        let first = now - self.has_been_up_for(peer, now).unwrap_or(0);
        self.heard.insert(peer, (first, now));
    }

    /// In ticks, if it is up. One that has answered has no less time than one that is called in vain.
    pub fn has_been_up_for(&self, peer: MemberId, now: usize) -> Option<usize> {
        let (first, latest) = self.heard.get(&peer)?;
        (now < (latest + SILENT_TICKS).max(CALLING_TICKS)).then_some(now - first)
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
