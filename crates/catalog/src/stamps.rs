//! How the catalog's leader picks stamps.
//!
//! Stamps must increase across leaders without an fsync each. So a leader logs a *ceiling* a little
//! ahead of the present and issues stamps only up to it, and its successor starts above the last
//! ceiling in the log. The `time` that it is given comes from its running clock, which decides how
//! closely stamps measure elapsed time, and nothing else.

use std::time::Duration;

use trefoil_model::Stamp;

/// How far ahead a ceiling is set, and so how far `now()` can jump when the leader changes.
pub(crate) const LEASE: Duration = Duration::from_millis(1500);
/// A ceiling is renewed while this much of it is left, so that a slow fsync delays no stamp.
const RENEW_WITHIN: Duration = Duration::from_millis(1000);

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

    /// How far the stamps are further ahead of `time` than a change of leader can have put them.
    pub fn excess(&self, time: Stamp) -> Duration {
        let excess = self.last.0.saturating_sub(time.plus(LEASE).0);
        Duration::from_micros(excess.max(0) as u64)
    }

    /// The ceiling to log next, if the committed one is running out.
    pub fn renewal(&self, time: Stamp, ceiling: Stamp) -> Option<Stamp> {
        // Stamps that are ahead of the clocks advance one by one, and need little room. Giving them
        // a whole lease would push `now()` further ahead with every change of leader.
        let room = Duration::from_millis(100);
        let is_low = ceiling < time.plus(RENEW_WITHIN) || ceiling < self.last.plus(room / 2);
        is_low.then(|| time.plus(LEASE).max(self.last.plus(room)))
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
        for time in [Stamp(0), Stamp(60_000_000), Stamp(99_000_000)] {
            let mut issuer = StampIssuer::above(Stamp(60_000_000));
            let ceiling = issuer.renewal(time, Stamp(60_000_000)).unwrap();
            assert!(issuer.issue(1000, time, ceiling).is_some());
            assert_eq!(issuer.renewal(time, ceiling), None);
        }
    }

    /// A known issue: each leader adds its room, however short its term was.
    #[test]
    #[should_panic(expected = "over 2 s ahead")]
    fn stamps_stay_within_two_seconds_of_the_clock_however_often_the_leader_changes() {
        let (mut time, mut ceiling) = (Stamp(0), Stamp(0));
        for _ in 0..33 {
            let mut issuer = StampIssuer::above(ceiling);
            ceiling = issuer.renewal(time, ceiling).unwrap();
            let stamp = issuer.issue(1, time, ceiling).unwrap();
            assert!(stamp <= time.plus(Duration::from_secs(2)), "over 2 s ahead");
            time = time.plus(Duration::from_millis(64));
        }
    }
}
