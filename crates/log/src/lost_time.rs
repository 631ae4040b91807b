//! Noticing that this machine has lost time against a peer, as one does that is resumed from a snapshot.
//!
//! Its [mark](crate::mark) has then gone back with its disk, and must not count. Each packet has its sender's monotonic
//! clock, and the receiver notes its own beside that, which makes a *sighting*, and says it back. However late that
//! packet was, the peer's clock can since have run for no longer than this one. If it has, this one was stopped or put back.
//!
//! This proves nothing when it finds nothing: a hypervisor may move the clock on, and drift hides a short gap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use trefoil_model::MemberId;

/// More than a live migration takes, and less than any restore of a snapshot.
const TOLERATED_MILLIS: i64 = 1000;
/// Two crystals differ by far less than one part in this many.
const DRIFT: i64 = 2000;
/// An old sighting is as good as a new one, but for the drift.
const SAVE_EVERY_MILLIS: i64 = 60_000;

/// Reads a machine's monotonic clock, in milliseconds.
pub(crate) type Clock = Arc<dyn Fn() -> i64 + Send + Sync>;

/// No time daemon speeds this one up or slows it down.
pub(crate) fn raw_millis() -> i64 {
    #[cfg(target_os = "linux")]
    let now = clock_gettime(ClockId::MonotonicRaw);
    #[cfg(not(target_os = "linux"))]
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec * 1000 + now.tv_nsec / 1_000_000
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reading {
    /// Changes whenever the node loses its mark. Only readings of one era are compared.
    era: u32,
    millis: i64,
}

/// When a packet left, by its sender's clock, and when it arrived, by its receiver's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sighting {
    sent: Reading,
    seen: Reading,
}

impl Sighting {
    fn eras(self) -> (u32, u32) {
        (self.sent.era, self.seen.era)
    }
}

pub(crate) type Sightings = BTreeMap<MemberId, Sighting>;

/// What a packet says of clocks: its sender's, and the sender's last sighting of the receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Times {
    now: Reading,
    sighting: Option<Sighting>,
}

#[derive(Default)]
pub(crate) struct Clocks {
    own: Option<(Clock, u32)>,
    of_peers: Sightings,
    /// Each peer's last sighting of this node. A peer that hears from a resumed machine replaces its own.
    by_peers: Sightings,
    saved_at: Option<i64>,
}

impl Clocks {
    pub fn new(of_peers: Sightings) -> Self {
        Self { of_peers, ..Self::default() }
    }

    pub fn go_by(&mut self, clock: Clock, era: u32) {
        self.own = Some((clock, era));
    }

    fn now(&self) -> Option<Reading> {
        self.own.as_ref().map(|&(ref clock, era)| Reading { era, millis: clock() })
    }

    pub fn times_for(&self, peer: MemberId) -> Option<Times> {
        Some(Times { now: self.now()?, sighting: self.of_peers.get(&peer).copied() })
    }

    /// How much time this machine has lost against `peer`, if that is more than is tolerated.
    pub fn loss(&self, peer: MemberId, theirs: Times) -> Option<Duration> {
        let now = self.now()?;
        let sightings = theirs.sighting.iter().chain(self.by_peers.get(&peer));
        sightings.filter(|it| it.eras() == (now.era, theirs.now.era)).find_map(|then| {
            let there = theirs.now.millis - then.seen.millis;
            let lost = there - (now.millis - then.sent.millis);
            (lost > TOLERATED_MILLIS + there.abs() / DRIFT)
                .then(|| Duration::from_millis(lost as u64))
        })
    }

    /// A sighting is kept until the peer's process `has_heard` from this one, and so has checked its clock by it.
    pub fn receive(&mut self, peer: MemberId, theirs: Times, has_heard: bool) {
        let Some(seen) = self.now() else { return };
        self.by_peers.extend(theirs.sighting.map(|sighting| (peer, sighting)));
        let sighting = Sighting { sent: theirs.now, seen };
        let is_first = self.of_peers.get(&peer).is_none_or(|old| old.eras() != sighting.eras());
        if is_first || has_heard {
            self.of_peers.insert(peer, sighting);
        }
        self.saved_at.take_if(|at| is_first || seen.millis > *at + SAVE_EVERY_MILLIS);
    }

    /// What the next batch is to save, so that this node's restart loses no evidence.
    pub fn take_unsaved(&mut self) -> Option<Sightings> {
        self.saved_at.is_none().then_some(())?;
        self.saved_at = Some(self.now()?.millis);
        Some(self.of_peers.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

    use trefoil_model::NodeId;

    use super::*;

    /// There are only two machines, so each may know the other by the same name.
    const PEER: MemberId = MemberId { node: NodeId(1), incarnation: 0 };

    struct Machine(Clocks, Arc<AtomicI64>);

    impl Machine {
        fn at(millis: i64) -> Self {
            let mut machine = Self(Clocks::default(), Arc::new(millis.into()));
            machine.restart(0);
            machine
        }

        fn restart(&mut self, era: u32) {
            let time = self.1.clone();
            self.0 = Clocks::new(self.0.take_unsaved().unwrap_or_default());
            self.0.go_by(Arc::new(move || time.load(Relaxed)), era);
        }

        fn run(&self, millis: i64) {
            self.1.fetch_add(millis, Relaxed);
        }

        fn says(&self) -> Times {
            self.0.times_for(PEER).unwrap()
        }

        fn has_lost_time(&self, theirs: Times) -> bool {
            self.0.loss(PEER, theirs).is_some()
        }
    }

    fn acquainted() -> (Machine, Machine) {
        let (mut node, mut peer) = (Machine::at(50_000), Machine::at(7));
        peer.0.receive(PEER, node.says(), false);
        node.0.receive(PEER, peer.says(), true);
        (node, peer)
    }

    #[test]
    fn only_a_loss_beyond_a_second_and_the_drift_counts() {
        const DAY: i64 = 86_400_000;
        for (here, there, counts) in [
            (0, 1000, false),
            (0, 1001, true),
            (-2000, 0, true),
            (60_000, 0, false),
            (DAY - 40_000, DAY, false),
            (DAY - 50_000, DAY, true),
        ] {
            let (node, peer) = acquainted();
            node.run(here);
            peer.run(there);
            assert_eq!(node.has_lost_time(peer.says()), counts, "{here} against {there}");
        }
    }

    #[test]
    fn no_delay_of_any_packet_is_taken_for_lost_time() {
        let (mut node, mut peer) = acquainted();
        let (late, late_answer) = (node.says(), peer.says());
        [&node, &peer].into_iter().for_each(|machine| machine.run(600_000));
        peer.0.receive(PEER, late, true);
        assert!(!node.has_lost_time(peer.says()));
        peer.0.receive(PEER, node.says(), true);
        node.0.receive(PEER, peer.says(), true);
        assert!(!node.has_lost_time(late_answer));
    }

    #[test]
    fn a_resumed_machine_is_found_out_whoever_restarts_or_speaks_first_until_it_drops_its_mark() {
        for (node_restarts, peer_restarts) in [(false, false), (false, true), (true, true)] {
            let (mut node, mut peer) = acquainted();
            peer.run(5000);
            node_restarts.then(|| node.restart(0));
            peer_restarts.then(|| peer.restart(0));
            peer.0.receive(PEER, node.says(), !node_restarts);
            assert!(node.has_lost_time(peer.says()) && !peer.has_lost_time(node.says()));
            node.restart(1);
            assert!(!node.has_lost_time(peer.says()));
        }
    }
}
