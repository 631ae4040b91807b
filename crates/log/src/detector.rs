//! The failure detector: how long a follower bears with a leader that has fallen silent.
//!
//! A short timeout makes a lost leader cheap, and a long one spares a busy leader. So the timeout is short
//! for a node whose heartbeats have been coming on time, and grows with the longest gap that it has lately
//! come back from. A node that keeps hesitating gets the whole [election timeout](crate::election).
//!
//! A follower that gives up too soon does no harm by itself. A new leader needs a majority that has given
//! up, and the old one's next heartbeat takes each of them back.

use std::collections::BTreeMap;

use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS, LONGEST_TICKS};

/// Three heartbeats in a row must be missing.
pub(crate) const SHORTEST_TICKS: usize = 3 * HEARTBEAT_TICKS + 1;
/// A gap is remembered for between this long and twice as long.
const MEMORY_TICKS: usize = 25 * ELECTION_TICKS;

/// What one node has seen of the others' punctuality. Times are in its ticks.
#[derive(Default)]
pub(crate) struct Detector {
    /// The longest gap between each peer's heartbeats, in this period and the one before.
    gaps: [BTreeMap<u64, usize>; 2],
    /// The peers that were given up on lately, and how long each has been silent by now.
    missing: BTreeMap<u64, usize>,
    ticks: usize,
}

impl Detector {
    pub fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(MEMORY_TICKS) {
            self.gaps = [BTreeMap::new(), std::mem::take(&mut self.gaps[0])];
        }
        // Any timeout would have replaced a leader that is away for longer.
        self.missing.retain(|_, silence| {
            *silence += 1;
            *silence <= LONGEST_TICKS
        });
    }

    /// Notes that a leader was heard from after a gap.
    pub fn note_gap(&mut self, peer: u64, gap: usize) {
        if 2 * gap > SHORTEST_TICKS {
            let longest = self.gaps[0].entry(peer).or_default();
            *longest = gap.max(*longest);
        }
    }

    /// Notes any packet from a peer. If it was given up on just now, that was too soon.
    pub fn note_packet(&mut self, peer: u64) {
        if let Some(silence) = self.missing.remove(&peer) {
            self.note_gap(peer, silence);
        }
    }

    /// Whether to give up on a leader that has been silent for so long, ahead of the election timeout.
    pub fn gives_up_on(&mut self, peer: u64, silence: usize) -> bool {
        let longest = self.gaps.iter().filter_map(|gaps| gaps.get(&peer)).max();
        let timeout = longest.map_or(SHORTEST_TICKS, |longest| 2 * longest);
        let gives_up = silence >= timeout && timeout <= ELECTION_TICKS;
        if gives_up {
            self.missing.entry(peer).or_insert(silence);
        }
        gives_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timeout(detector: &mut Detector, peer: u64) -> Option<usize> {
        (0..100).find(|&silence| detector.gives_up_on(peer, silence))
    }

    #[test]
    fn a_peer_that_has_been_late_is_given_longer_for_a_while() {
        for (gap, expected) in [(2, Some(7)), (3, Some(7)), (4, Some(8)), (6, Some(12)), (7, None)]
        {
            let mut detector = Detector::default();
            detector.note_gap(1, gap);
            assert_eq!([1, 2].map(|peer| timeout(&mut detector, peer)), [expected, Some(7)]);
            (0..2 * MEMORY_TICKS).for_each(|_| detector.tick());
            assert_eq!(timeout(&mut detector, 1), Some(7));
        }
    }

    #[test]
    fn a_peer_that_returns_soon_after_it_was_given_up_was_only_late() {
        for (away, expected) in [(2, None), (LONGEST_TICKS, Some(7))] {
            let mut detector = Detector::default();
            timeout(&mut detector, 1);
            (0..away).for_each(|_| detector.tick());
            detector.note_packet(1);
            assert_eq!(timeout(&mut detector, 1), expected);
        }
    }
}
