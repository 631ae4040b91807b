//! The failure detector: how long a follower bears with a leader that has fallen silent.
//!
//! A short timeout makes a lost leader cheap, and a long one spares a busy leader. So the timeout is short
//! for a node whose heartbeats have been coming on time, and grows with the longest gap that it has lately
//! come back from. A node that keeps hesitating gets the whole [election timeout](crate::election).
//!
//! A link that loses packets makes gaps too, but is nothing to bear with. It shows in heartbeats that were
//! *held up*: they come in a bunch after the gap, where a leader that hesitated has sent none.
//!
//! A follower that gives up too soon does no harm by itself. A new leader needs a majority that has given
//! up, and the old one's next heartbeat takes each of them back.

use std::collections::BTreeMap;

use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS, LONGEST_TICKS};

/// Three heartbeats in a row must be missing.
pub(crate) const SHORTEST_TICKS: usize = 3 * HEARTBEAT_TICKS + 1;
/// A gap is remembered for between this long and twice as long.
const MEMORY_TICKS: usize = 25 * ELECTION_TICKS;
/// A link counts as lossy for this long after it has held up heartbeats.
const LOSSY_TICKS: usize = 3 * ELECTION_TICKS;
/// Over a lossy link, one late heartbeat is enough.
const LOSSY_TIMEOUT_TICKS: usize = HEARTBEAT_TICKS + 1;

/// When one group's heartbeats come, against when they were sent.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// Of the last one: the follower's ticks less the leader's.
    delay: Option<u32>,
    /// When one last came much later than the one before, and its delay.
    late: Option<(usize, u32)>,
}

impl Arrivals {
    /// Notes a heartbeat, and says whether it shows that the one before was held up.
    pub fn note(&mut self, sent: u32, now: usize) -> bool {
        let delay = (now as u32).wrapping_sub(sent);
        let rise = |from: u32| delay.wrapping_sub(from) as i32;
        if self.delay.replace(delay).is_some_and(|last| rise(last) > HEARTBEAT_TICKS as i32) {
            self.late = Some((now, delay));
        }
        self.late
            .is_some_and(|(came, late)| now <= came + 1 && rise(late) <= -(HEARTBEAT_TICKS as i32))
    }
}

/// What one node has seen of the others' punctuality. Times are in its ticks.
#[derive(Default)]
pub(crate) struct Detector {
    /// The longest gap between each peer's heartbeats, in this period and the one before.
    gaps: [BTreeMap<u64, usize>; 2],
    /// The peers that were given up on lately, and how long each has been silent by now.
    missing: BTreeMap<u64, usize>,
    /// For how many more ticks the link from each of some peers counts as lossy.
    lossy: BTreeMap<u64, usize>,
    ticks: usize,
}

impl Detector {
    pub fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(MEMORY_TICKS) {
            self.gaps = [BTreeMap::new(), std::mem::take(&mut self.gaps[0])];
        }
        self.lossy.retain(|_, left| {
            *left -= 1;
            *left > 0
        });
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

    pub fn note_held_up(&mut self, peer: u64) {
        self.lossy.insert(peer, LOSSY_TICKS);
    }

    /// Whether to give up on a leader because another follower has. Lossy links are seldom silent at the same moment.
    pub fn supports_rival_of(&self, peer: u64, silence: usize) -> bool {
        self.lossy.contains_key(&peer) || silence > LOSSY_TIMEOUT_TICKS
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
        let timeout = match self.lossy.contains_key(&peer) {
            true => LOSSY_TIMEOUT_TICKS,
            false => longest.map_or(SHORTEST_TICKS, |longest| 2 * longest),
        };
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
    fn heartbeats_were_held_up_only_if_they_come_in_a_bunch_after_a_gap() {
        for (case, came, expected) in [
            ("on time", [10, 13, 14, 16, 19], false),
            ("one was sent again", [10, 16, 16, 16, 18], true),
            ("the leader hesitated", [10, 19, 20, 22, 24], false),
            ("the follower did", [10, 11, 11, 11, 13], false),
        ] {
            let mut arrivals = Arrivals::default();
            let found = (0..).step_by(2).zip(came).any(|(sent, now)| arrivals.note(sent, now));
            assert_eq!(found, expected, "{case}");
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
