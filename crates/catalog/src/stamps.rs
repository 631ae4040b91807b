//! How the catalog's leader picks stamps.
//!
//! Stamps must increase across leaders without an fsync each. So a leader logs a *ceiling* a little
//! ahead of the present and issues stamps only up to it, and its successor starts above the last
//! ceiling in the log. The `time` that it is given comes from its running clock, which decides how
//! closely stamps measure elapsed time, and nothing else.
//!
//! No ceiling is more than a lease ahead of that clock. So neither is any stamp, however often the leader
//! changes and however many are wanted: a leader that has used up its stamps waits for the clock.

use std::time::Duration;

use trefoil_model::Stamp;

/// How far ahead a ceiling is set, and so how far `now()` can jump when the leader changes.
pub(crate) const LEASE: Duration = Duration::from_millis(1500);
/// A ceiling is renewed while this much of it is left, so that a slow fsync delays no stamp.
const RENEW_WITHIN: Duration = Duration::from_millis(1000);
/// It is renewed sooner if stamps that are ahead of the clock have come this close to it.
const LEAST_ROOM: Duration = Duration::from_millis(50);

/// Issues the stamps of one leader's term.
#[derive(Debug)]
pub struct StampIssuer {
    last: Stamp,
}

impl StampIssuer {
    /// For a new leader that has applied every entry of earlier terms, and found this ceiling.
    pub fn above(ceiling: Stamp) -> Self {
        Self { last: ceiling }
    }

    /// What the running clock of the leader that logged `ceiling` had reached by then.
    pub fn time_behind(ceiling: Stamp) -> Stamp {
        ceiling.minus(LEASE)
    }

    /// The first of `count` consecutive new stamps, unless they would pass the committed `ceiling`.
    pub fn issue(&mut self, count: u32, time: Stamp, ceiling: Stamp) -> Option<Stamp> {
        let first = time.max(Stamp(self.last.0 + 1));
        let last = Stamp(first.0 + i64::from(count) - 1);
        (last <= ceiling).then(|| {
            self.last = self.last.max(last);
            first
        })
    }

    /// How many stamps can be issued at `time` that are below `end`.
    pub fn count_until(&self, time: Stamp, end: Stamp) -> u32 {
        u32::try_from(end.0 - time.0.max(self.last.0 + 1)).unwrap_or(0)
    }

    /// How long after `time` a ceiling can make room for `count` more stamps.
    pub fn wait_for_room(&self, count: u32, time: Stamp) -> Duration {
        let lacking = self.last.0 + i64::from(count) - time.plus(LEASE).0;
        Duration::from_micros(lacking.max(0) as u64)
    }

    /// The ceiling to log for `count` stamps that did not fit, [once there is room](Self::wait_for_room).
    pub fn ceiling_for(&self, count: u32, time: Stamp) -> Stamp {
        time.plus(LEASE).max(Stamp(self.last.max(time).0 + i64::from(count)))
    }

    /// The ceiling to log next, if the committed one is running out.
    pub fn renewal(&self, time: Stamp, ceiling: Stamp) -> Option<Stamp> {
        let is_low = ceiling < time.plus(RENEW_WITHIN).max(self.last.plus(LEAST_ROOM));
        Some(time.plus(LEASE)).filter(|&next| is_low && next > ceiling)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_follow_the_clock_but_never_go_back_with_it() {
        let mut issuer = StampIssuer::above(Stamp(100));
        let mut issue = |count, time| issuer.issue(count, Stamp(time), Stamp(1000)).map(|s| s.0);
        assert_eq!(issue(1, 50), Some(101));
        assert_eq!(issue(3, 200), Some(200));
        assert_eq!(issue(1, 150), Some(203));
        assert_eq!(issue(2, 1000), None);
        assert_eq!(issue(1, 1000), Some(1000));
        assert_eq!(issue(1, 0), None);
    }

    #[test]
    fn a_renewed_ceiling_makes_room_and_is_then_left_alone() {
        for time in [Stamp(58_600_000), Stamp(60_000_000), Stamp(99_000_000)] {
            let mut issuer = StampIssuer::above(Stamp(60_000_000));
            let ceiling = issuer.renewal(time, Stamp(60_000_000)).unwrap();
            assert!(issuer.issue(1000, time, ceiling).is_some());
            assert_eq!(issuer.renewal(time, ceiling), None);
        }
    }

    #[test]
    fn stamps_stay_within_a_lease_of_the_clock_however_often_the_leader_changes() {
        for term in [0, 1, 64].map(Duration::from_millis) {
            let (mut time, mut ceiling) = (Stamp(0), Stamp(0));
            for _ in 0..1000 {
                let mut issuer = StampIssuer::above(ceiling);
                let wait = issuer.wait_for_room(500, time);
                assert!(wait <= Duration::from_micros(500).saturating_sub(term));
                time = time.plus(wait);
                ceiling = issuer.ceiling_for(500, time);
                issuer.issue(500, time, ceiling).unwrap();
                ceiling = issuer.renewal(time, ceiling).unwrap_or(ceiling);
                assert!(ceiling <= time.plus(LEASE));
                time = time.plus(term);
            }
        }
    }
}
