//! How many threads a tier of the [queue](crate::Queue) uses: about twice the cores that it is getting.
//!
//! Further threads would get no more done. They would take the order of the work from the queue and give it to the
//! operating system, and by their number outweigh the few threads that carry writes (journal/who-gets-the-cores.md).

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(20);
/// A limit lapses if no turn has ended for this long, so that a few turns which never end hold up no others.
const LIFE: Duration = Duration::from_millis(200);
/// A tier keeps so many threads, and this fraction of them, since those are its claim to cores that others want too.
const FEWEST: (usize, usize) = (4, 8);

/// An adaptive limit on one tier's threads.
#[derive(Clone, Copy, Debug)]
pub struct Concurrency {
    threads: usize,
    limit: usize,
    began: Instant,
    work: Duration,
    took: Duration,
}

impl Concurrency {
    /// For a tier that has so many threads.
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { threads, limit: threads, began: now, work: Duration::ZERO, took: Duration::ZERO }
    }

    /// A turn has ended that did so much `work`, and `took` so long.
    pub fn note(&mut self, work: Duration, took: Duration, now: Instant) {
        self.work += work;
        self.took += took;
        if now - self.began >= WINDOW && self.took >= WINDOW / 4 {
            let wanted = 2.0 * self.limit(now) as f64 * self.work.div_duration_f64(self.took);
            let limit = (wanted as usize).max(FEWEST.0).max(self.threads / FEWEST.1);
            *self = Self { limit: limit.min(self.threads), ..Self::new(self.threads, now) };
        }
    }

    /// How many threads may work.
    pub fn limit(&self, now: Instant) -> usize {
        if now - self.began < LIFE { self.limit } else { self.threads }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_cores_that_the_threads_get_and_lapses() {
        let mut now = Instant::now();
        let mut concurrency = Concurrency::new(32, now);
        let limits = [32, 8, 8, 1, 32, 32, 32, 8].map(|cores| {
            let threads = concurrency.limit(now) as u32;
            now += WINDOW;
            concurrency.note(WINDOW * threads.min(cores), WINDOW * threads, now);
            concurrency.limit(now)
        });
        assert_eq!(limits, [32, 16, 16, 4, 8, 16, 32, 16]);
        assert_eq!(concurrency.limit(now + LIFE), 32);
    }
}
