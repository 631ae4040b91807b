//! When to ask a second replica, without giving up on the first.
//!
//! Replicas do not cost the same, so there is no one delay. A request is hedged once it is overdue
//! by as long as the second replica would take. One of similar cost is then asked almost at once,
//! and one that is over twice as dear only when the first is really stuck.
//!
//! Hedges add work just when things are slow, so they have an allowance: a small share of the time
//! of the node's threads.

use std::time::{Duration, Instant};

use crate::UsualWait;

/// Hedges may have one part in so many of the threads' time...
const SHARE: u32 = 20;
/// ...and save up for this long.
const SAVING: Duration = Duration::from_secs(1);
/// What a hedge costs even if it reads nothing.
const REQUEST_TIME: Duration = Duration::from_micros(500);

/// Whether a replica at the price `other` may race one that is still working, at the price `first`. One that is over twice
/// as dear would seldom win, and would push other panels' files and tiles out of memory.
pub fn is_worth_racing(first: Duration, other: Duration) -> bool {
    other <= first.saturating_mul(2).saturating_add(REQUEST_TIME)
}

/// How long to wait before asking a replica at this price.
pub fn hedge_delay(usual: UsualWait, price: Duration) -> Duration {
    usual.tolerated() + price
}

/// What one node may still spend on hedges.
#[derive(Debug)]
pub struct Allowance {
    threads: u32,
    /// When all that has been spent will have been earned.
    even_at: Option<Instant>,
}

impl Allowance {
    /// That of a node with so many threads.
    pub fn new(threads: usize) -> Self {
        Self { threads: threads.max(1) as u32, even_at: None }
    }

    /// Pays for a hedge of this price, if it can.
    pub fn spend(&mut self, price: Duration, now: Instant) -> bool {
        let to_earn = (REQUEST_TIME + price) * SHARE / self.threads;
        let even_at = self.even_at.map_or(now, |at| at.max(now)) + to_earn;
        let can = even_at <= now + SAVING;
        if can {
            self.even_at = Some(even_at);
        }
        can
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_replica_that_is_at_most_twice_as_dear_races_the_first() {
        let races =
            |other| is_worth_racing(Duration::from_millis(10), Duration::from_millis(other));
        assert_eq!([5, 20, 21].map(races), [true, true, false]);
    }

    #[test]
    fn hedges_take_a_twentieth_of_the_threads_however_many_are_wanted() {
        for (case, micros, expected) in
            [("cheap", 500, 2_199), ("dear", 49_500, 43), ("too dear ever", 250_000, 0)]
        {
            let (mut allowance, start) = (Allowance::new(4), Instant::now());
            let wanted = (0..10_000).map(|ms| start + Duration::from_millis(ms));
            assert_eq!(
                wanted.filter(|&now| allowance.spend(Duration::from_micros(micros), now)).count(),
                expected,
                "{case}"
            );
        }
    }
}
