//! A leader that is alive, but gets nothing done.
//!
//! Its heartbeats may get out while its entries do not, or what it is sent may come late or never. It
//! cannot tell that from trouble that any leader would have, such as slow disks or a slow network
//! everywhere, and resigning would then only add elections to the trouble. So it leaves the decision to
//! its followers. It tells them that it has *stalled*, and goes on leading. Those whose own disks are
//! prompt give up on it and stand, until its next heartbeat takes them back. If a majority without it can
//! exchange pre-votes in that short time, they are better placed than it is, and one of them takes over.
//!
//! A leader that is a whole tick from a majority is only *far*. Members at distant sites are as far from one
//! another, so it is replaced only by followers that exchange pre-votes within a tick.

use crate::detector::SHORTEST_TICKS;
use crate::election::HEARTBEAT_TICKS;

/// How long an entry may take to commit, besides the time for its bytes.
const COMMIT_TICKS: usize = 3 * HEARTBEAT_TICKS;
/// A majority that takes this long to answer heartbeats, for as long as an entry may take, is too far away.
/// A write crosses that distance several times.
const ROUND_TRIP_TICKS: usize = HEARTBEAT_TICKS;
/// What a slow network still carries in a tick.
const BYTES_PER_TICK: usize = 256 << 10;
/// Between two reports the followers are mostly back with their leader. So a pre-vote that takes longer
/// than a heartbeat to arrive finds no support.
const REPORT_EVERY_TICKS: usize = 3 * HEARTBEAT_TICKS;
/// A leader says that it is far during these ticks of each [`FAR_PERIOD_TICKS`] for which it has been so.
const FAR_REPORTS: std::ops::Range<usize> = 12..60;
const FAR_PERIOD_TICKS: usize = 1200;

/// What a leader tells its followers of itself.
pub(crate) enum Report {
    Stalled,
    Far,
}

/// Times one of a leader's entries after another.
#[derive(Default)]
pub(crate) struct Stall {
    /// The entry that is being timed, and the ticks that it has left.
    timed: Option<(u64, usize)>,
    /// For how many ticks a majority has been too far away, and for how many it has been far.
    distant_for: usize,
    far_for: usize,
    /// For how many ticks the leader has been stalled.
    ticks: usize,
    report: Option<Report>,
}

/// What a leader sees at a tick.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub committed: u64,
    pub last: u64,
    /// The uncommitted bytes of all the node's groups, which share its connections.
    pub bytes_ahead: usize,
    /// For how many ticks it has not heard from a majority.
    pub silence: usize,
    /// How many ticks a majority took to answer its last heartbeats.
    pub round_trip: usize,
}

impl Stall {
    pub fn tick(&mut self, progress: Progress) {
        let Progress { committed, last, bytes_ahead, silence, round_trip } = progress;
        self.distant_for = if round_trip >= ROUND_TRIP_TICKS { self.distant_for + 1 } else { 0 };
        self.timed = match self.timed {
            Some((index, left)) if index > committed => Some((index, left.saturating_sub(1))),
            _ => (last > committed).then_some((last, COMMIT_TICKS + bytes_ahead / BYTES_PER_TICK)),
        };
        let is_stalled =
            silence >= SHORTEST_TICKS || self.is_distant() || matches!(self.timed, Some((_, 0)));
        self.far_for = if round_trip > 0 { (self.far_for + 1) % FAR_PERIOD_TICKS } else { 0 };
        let is_due = |ticks: usize| ticks.is_multiple_of(REPORT_EVERY_TICKS);
        self.report = match is_stalled {
            true => is_due(self.ticks).then_some(Report::Stalled),
            false => {
                (FAR_REPORTS.contains(&self.far_for) && is_due(self.far_for)).then_some(Report::Far)
            }
        };
        self.ticks = if is_stalled { self.ticks + 1 } else { 0 };
    }

    pub fn is_stalled(&self) -> bool {
        self.ticks > 0
    }

    pub fn is_distant(&self) -> bool {
        self.distant_for >= COMMIT_TICKS
    }

    pub fn is_far(&self) -> bool {
        self.far_for >= FAR_REPORTS.start
    }

    /// What to tell the followers now.
    pub fn take_report(&mut self) -> Option<Report> {
        self.report.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which a leader reports, if it appends an entry in each and commits it `delay` later.
    fn reports(delay: u64, bytes_ahead: usize) -> Vec<u64> {
        let mut stall = Stall::default();
        let reports_at = |&last: &u64| {
            let committed = last.saturating_sub(delay);
            stall.tick(Progress { committed, last, bytes_ahead, silence: 0, round_trip: 0 });
            stall.take_report().is_some()
        };
        (1..20).filter(reports_at).collect()
    }

    #[test]
    fn a_leader_reports_entries_that_are_slow_for_their_size_even_if_they_keep_committing() {
        assert!(reports(6, 100).is_empty());
        assert_eq!(reports(8, 100), [7, 15]);
        assert_eq!(reports(99, 100), [7, 13, 19]);
        assert_eq!(reports(99, 2 << 20), [15]);
    }
}
