//! Which few nodes of a large cluster keep wide panels waiting, second after second.
//!
//! A wide panel waits for every node, so one machine that cannot keep up delays them all, while the others idle.
//! [Lateness](crate::RecentWait) misses such a *straggler*: it excuses the time that large requests spend in a queue, and
//! a probe, which does not queue, soon clears it. Here nothing is excused, and a node is compared only with the others.
//! At most a tenth of the nodes can straggle, which bounds the work that leaving them adds. See journal/a-day-and-ten-fleets.md.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use trefoil_model::NodeId;

use crate::lateness::whole_wait_in;

/// Nodes are compared by their mean waits in each such period.
const PERIOD: Duration = Duration::from_secs(1);
/// One node in so many may straggle.
const ONE_IN: usize = 10;
/// A straggler's wait is over so many times that of every node outside the slowest tenth.
const FACTOR: u32 = 2;
/// A node is quick again once its scans have left, so its delay is forgotten slowly: by half in this time.
/// The scans then return a few at a time, beginning with those that are dearest elsewhere.
const HALF_LIFE: Duration = Duration::from_secs(15);
const LONGEST_DELAY: Duration = Duration::from_secs(1);

/// What one node has seen of the waits at all the others.
#[derive(Debug)]
pub struct Stragglers {
    tolerated: Duration,
    period_began: Instant,
    /// The sum and the number of each node's waits in this period.
    waits: BTreeMap<NodeId, (Duration, u32)>,
    /// By how much some nodes were too slow in the last period. That may have been a single stall.
    slow: BTreeMap<NodeId, Duration>,
    /// The delay of each node that has been too slow twice in a row, and when that was.
    delays: BTreeMap<NodeId, (Duration, Instant)>,
}

impl Stragglers {
    /// A delay of no more than `tolerated` says nothing against a node.
    pub fn new(tolerated: Duration, now: Instant) -> Self {
        let (waits, slow, delays) = Default::default();
        Self { tolerated, period_began: now, waits, slow, delays }
    }

    /// Notes a reply to a panel's request, which took `elapsed`, and so much processor time.
    pub fn note(&mut self, node: NodeId, (elapsed, work): (Duration, Duration), now: Instant) {
        if now.saturating_duration_since(self.period_began) >= PERIOD {
            self.end_period(now);
        }
        let (sum, count) = self.waits.entry(node).or_default();
        (*sum, *count) = (*sum + whole_wait_in(elapsed, work), *count + 1);
    }

    /// How much later than the others the node is expected to answer. Zero unless it straggles.
    pub fn delay(&self, node: NodeId, now: Instant) -> Duration {
        let Some(&(delay, seen)) = self.delays.get(&node) else { return Duration::ZERO };
        let halvings = now.saturating_duration_since(seen).div_duration_f64(HALF_LIFE);
        delay.mul_f64((-halvings).exp2()).saturating_sub(self.tolerated)
    }

    fn end_period(&mut self, now: Instant) {
        let waits = std::mem::take(&mut self.waits).into_iter();
        let mut means = Vec::from_iter(waits.map(|(node, (sum, count))| (sum / count, node)));
        means.sort_unstable_by(|one, other| other.cmp(one));
        let (slowest, others) = means.split_at(means.len() / ONE_IN);
        let bar = others.first().map_or(Duration::ZERO, |&(mean, _)| mean * FACTOR);
        let slow = slowest.iter().filter_map(|&(mean, node)| Some((node, mean.checked_sub(bar)?)));
        let before = std::mem::replace(&mut self.slow, slow.collect());
        for (&node, &excess) in &self.slow {
            let lasting = before.get(&node).map_or(Duration::ZERO, |&it| it.min(excess));
            let lasting = lasting.min(LONGEST_DELAY);
            if lasting > self.delay(node, now) + self.tolerated {
                self.delays.insert(node, (lasting, now));
            }
        }
        // The bound on stragglers holds over time too: the least delayed make room for new ones.
        let mut kept = Vec::from_iter(self.delays.keys().map(|&it| (self.delay(it, now), it)));
        kept.sort_unstable_by(|one, other| other.cmp(one));
        let room = if slowest.is_empty() { kept.len() } else { slowest.len() };
        for (rank, (delay, node)) in kept.into_iter().enumerate() {
            if rank >= room || delay.is_zero() {
                self.delays.remove(&node);
            }
        }
        self.period_began = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Each node's delay in ms after some seconds, given the wait in ms at a node in a second.
    fn delays(nodes: u32, seconds: u32, wait: impl Fn(u32, u32) -> u32) -> Vec<u128> {
        let began = Instant::now();
        let mut stragglers = Stragglers::new(20 * MS, began);
        for (second, node) in (0..=seconds).flat_map(|it| (0..nodes).map(move |node| (it, node))) {
            stragglers.note(
                NodeId(node),
                (MS * (wait(node, second) + 4), MS),
                began + PERIOD * second,
            );
        }
        let delay = |node| stragglers.delay(NodeId(node), began + PERIOD * seconds).as_millis();
        (0..nodes).map(delay).collect()
    }

    #[test]
    fn only_a_node_that_stays_far_slower_than_nearly_all_others_straggles() {
        type Wait = fn(u32, u32) -> u32;
        let one_slow: Wait = |node, _| if node == 0 { 500 } else { 40 };
        let stall: Wait = |node, second| if (node, second) == (0, 1) { 900 } else { 40 };
        let third_slow: Wait = |node, _| if node % 3 == 0 { 500 } else { 40 };
        for (case, nodes, wait, expected) in [
            ("one of many", 48, one_slow, 400),
            ("one of few, whose work the others would feel", 9, one_slow, 0),
            ("a single stall", 48, stall, 0),
            ("a zone", 48, third_slow, 0),
            ("an overloaded cluster", 48, |node, _| 900 - 10 * node, 0),
            ("slower, but quick enough", 48, |node, _| if node == 0 { 20 } else { 1 }, 0),
        ] {
            let delays = delays(nodes, 3, wait);
            assert_eq!((delays[0], delays[1..].iter().sum()), (expected, 0), "{case}");
        }
    }

    #[test]
    fn a_node_that_is_quick_again_is_trusted_by_degrees() {
        let wait = |node, second| if node == 0 && second < 2 { 480 } else { 40 };
        assert_eq!([2, 17, 32, 77].map(|seconds| delays(20, seconds, wait)[0]), [380, 180, 80, 0]);
    }

    #[test]
    fn nodes_that_are_slow_in_turn_never_make_over_a_tenth_straggle() {
        let delays = delays(20, 30, |node, second| if node == second / 3 { 500 } else { 40 });
        assert_eq!(Vec::from_iter((0..20).filter(|&node| delays[node] > 0)), [8, 9]);
    }
}
