//! How long a replica's store has been behind its own log.
//!
//! A query that waits for a write cannot tell whether all replicas lack it, or only this one. The
//! replica can: whatever it knows to be committed and has not applied, another may well have.

use std::time::{Duration, Instant};

use trefoil_model::LogIndex;

/// Nothing, while all that is committed has been applied.
#[derive(Default)]
pub(super) struct ApplyLag(Option<Debt>);

#[derive(Clone, Copy)]
struct Debt {
    /// What was committed when this was `noted`.
    committed: LogIndex,
    noted: Instant,
    /// No entry that is owed was known to be committed before this.
    since: Instant,
}

impl ApplyLag {
    /// To be called between any two batches of entries.
    pub fn note(&mut self, applied: LogIndex, committed: LogIndex, now: Instant) {
        self.0 = match self.0 {
            _ if applied >= committed => None,
            Some(debt) if applied < debt.committed => Some(debt),
            paid => {
                Some(Debt { committed, noted: now, since: paid.map_or(now, |paid| paid.noted) })
            }
        };
    }

    pub fn lag(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |debt| now - debt.since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_is_the_age_of_what_is_owed_and_not_the_time_for_which_anything_has_been() {
        for (case, each_second, lag) in [
            ("level", &[(1, 2), (2, 2)][..], 0),
            ("stuck", &[(1, 1), (1, 2), (1, 3), (1, 4)], 2),
            ("always a batch behind", &[(1, 2), (2, 3), (3, 4), (4, 5)], 1),
            ("a slow batch, and those that came meanwhile", &[(1, 2), (1, 3), (1, 4), (2, 5)], 3),
        ] {
            let (mut apply_lag, mut now) = (ApplyLag::default(), Instant::now());
            for &(applied, committed) in each_second {
                now += Duration::from_secs(1);
                apply_lag.note(LogIndex(applied), LogIndex(committed), now);
            }
            assert_eq!(apply_lag.lag(now).as_secs(), lag, "{case}");
        }
    }
}
