//! When to fill the cache of a panel's second replica, in case its first is lost.
//!
//! When a node is lost, every panel that used it must read its whole window from another replica, in a worse
//! order, and all within one refresh. A busy cluster cannot do that in time. But the work can be done beforehand, a
//! little at a time and at a low priority: each row then costs a panel one more reading, and its refreshes cost no more.
//!
//! That is wasted on a cluster which could take the loss anyway. So each node adds up what its dashboards'
//! panels would cost on their second replicas, which is its *exposure*, and warms only the dearest, and only while that is too high.

use std::time::{Duration, Instant};

/// Exposure is that of one round of refreshes, which take about this long.
const ROUND: Duration = Duration::from_secs(10);
/// The loss of a node may add so much work to each thread of the others.
const TOLERATED: Duration = Duration::from_millis(500);
/// Warming may have one part in so many of the threads' time.
const SHARE: u32 = 6;

/// One node's exposure, and what it has spent on warming.
#[derive(Debug)]
pub struct Standby {
    threads: u32,
    /// In seconds, and over how many refreshes. Both decay.
    exposure: f64,
    refreshes: f64,
    noted: Option<Instant>,
    /// When all that has been spent will have been earned.
    even_at: Option<Instant>,
}

impl Standby {
    /// For a node with so many threads.
    pub fn new(threads: usize) -> Self {
        Self {
            threads: threads.max(1) as u32,
            exposure: 0.0,
            refreshes: 0.0,
            noted: None,
            even_at: None,
        }
    }

    /// Notes a refresh whose second replicas would take so long to `fill` their caches, in a cluster
    /// of so many nodes. Says whether to have them do that now, and if so pays for it.
    pub fn wants(&mut self, fill: Duration, nodes: usize, now: Instant) -> bool {
        let elapsed = self.noted.replace(now).map_or(Duration::ZERO, |noted| now - noted);
        let left = (-elapsed.div_duration_f64(ROUND)).exp();
        self.exposure = self.exposure * left + fill.as_secs_f64();
        self.refreshes = self.refreshes * left + 1.0;

        // A lost node had one part in `nodes` of every node's panels, and the rest share them.
        let tolerated = (TOLERATED * self.threads).as_secs_f64() * nodes.saturating_sub(1) as f64;
        let is_wanted = self.exposure > tolerated
            && fill.as_secs_f64() * self.refreshes >= self.exposure
            && self.even_at.is_none_or(|at| at <= now);
        if is_wanted {
            self.even_at =
                Some(now + fill.min(ROUND * ROUND.as_secs() as u32) * SHARE / self.threads);
        }
        is_wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fills that are left after ten minutes of refreshes, and how many were warmed.
    fn run(mut fills: Vec<Duration>) -> (Vec<Duration>, usize) {
        let (mut standby, start, count) = (Standby::new(4), Instant::now(), fills.len());
        let mut warmed = 0;
        for refresh in 0..60 * count {
            let now = start + ROUND * refresh as u32 / count as u32;
            if standby.wants(fills[refresh % count], 6, now) {
                (fills[refresh % count], warmed) = (Duration::ZERO, warmed + 1);
            }
        }
        (fills, warmed)
    }

    fn panels(count: usize) -> Vec<Duration> {
        (0..count).map(|at| Duration::from_millis(if at % 10 == 0 { 200 } else { 2 })).collect()
    }

    #[test]
    fn nothing_is_warmed_on_a_cluster_that_could_take_the_loss() {
        assert_eq!(run(panels(300)).1, 0);
    }

    #[test]
    fn the_dearest_are_warmed_until_it_could() {
        let (left, warmed) = run(panels(3_000));
        assert!(left.iter().sum::<Duration>() <= Duration::from_secs(10));
        assert!((270..=300).contains(&warmed), "{warmed}");
    }
}
