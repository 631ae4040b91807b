//! Which replicas are late, judged by the clock of the node that asks them.
//!
//! A replica may be behind its log, or on a node that is slow, paused or far away. It cannot always
//! tell, and the asker need not know which: it times each reply, less the work that it reports.
//! A replica is *late* by as much as its recent waits exceed what is tolerated, and that follows the
//! median of all replicas. So nobody is late on a cluster that is slow or overloaded as a whole,
//! where moving queries to worse layouts would only add to the work.

use std::time::Duration;

const MEDIANS_TOLERATED: u32 = 3;
/// A longer wait counts as this, so that a replica which has recovered is soon trusted again.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// The wait in a reply that took `elapsed`, and so much processor time.
pub fn wait_in(elapsed: Duration, work: Duration) -> Duration {
    // On a busy node, work takes longer than it needs. A replica must not look late for having much.
    elapsed.saturating_sub(4 * work).min(LONGEST_WAIT)
}

/// The running median of all replicas' waits.
#[derive(Clone, Copy, Debug)]
pub struct UsualWait {
    median: Duration,
    least_tolerated: Duration,
}

impl UsualWait {
    /// However quick the others are, a wait of `least_tolerated` says nothing against a replica.
    pub fn new(least_tolerated: Duration) -> Self {
        Self { median: Duration::ZERO, least_tolerated }
    }

    /// Takes a small step towards `wait`. Steps up and down balance at the median.
    pub fn note(&mut self, wait: Duration) {
        let (median, step) = (self.median, self.median / 32 + Duration::from_micros(10));
        self.median = if wait > median { median + step } else { median.saturating_sub(step) };
    }

    /// The longest wait that says nothing against a replica.
    pub fn tolerated(self) -> Duration {
        (self.median * MEDIANS_TOLERATED).max(self.least_tolerated)
    }
}

/// The mean of one replica's last few waits.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecentWait(Duration);

impl RecentWait {
    /// Adds one.
    pub fn note(&mut self, wait: Duration) {
        self.0 = (self.0 * 3 + wait) / 4;
    }

    /// Adds that of a reply which does not say what it waited for. It may have been for something that
    /// held up every replica, such as an election, so one such wait never makes a replica late.
    pub fn note_unexplained(&mut self, wait: Duration, usual: UsualWait) {
        self.note(wait.min(4 * self.0.max(usual.tolerated())));
    }

    /// How much later than the others it is expected to answer.
    pub fn lateness(self, usual: UsualWait) -> Duration {
        self.0.saturating_sub(usual.tolerated())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_late_only_while_it_keeps_waiting_longer_than_the_others() {
        let recovered = [&[9_000; 50][..], &[1; 15]].concat();
        for (case, others, own, work, is_late) in [
            ("prompt", 1, &[1, 5, 1, 7][..], 0, false),
            ("a hiccup", 1, &[1, 1, 25], 0, false),
            ("slow", 1, &[25, 25], 0, true),
            ("an election", 1, &[3_000], 0, false),
            ("seconds behind", 1, &[3_000, 3_000], 0, true),
            ("it had much to read", 1, &[90, 90, 90], 45, false),
            ("all are slow", 40, &[60, 90, 70, 90], 0, false),
            ("recovered", 1, &recovered, 0, false),
        ] {
            let (mut usual, mut recent) =
                (UsualWait::new(Duration::from_millis(8)), RecentWait::default());
            (0..500).for_each(|_| usual.note(Duration::from_millis(others)));
            own.iter().for_each(|&ms| {
                let wait = wait_in(Duration::from_millis(ms), Duration::from_millis(work));
                recent.note_unexplained(wait, usual)
            });
            assert_eq!(!recent.lateness(usual).is_zero(), is_late, "{case}");
        }
    }
}
