//! Keeps scans from waiting for the disk on their threads.
//!
//! Reading what is cached is quickest done on the spot, and only its time tells whether it was. So each read is timed.
//! Once one has been slow, or if many of the node's have been lately, a scan has all that it is about to read
//! [fetched](Fetch) by other threads, many requests at once, and yields meanwhile. It stops when those are quick again.
//!
//! A failing disk may stall any read. While it [does](disk_stalls), every scan fetches ahead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Semaphore;
use trefoil_store::{Fetch, Waits, disk_stalls, unless_it_must_read};

/// The reads that one scan has under way at once, and all of a node's.
const DEPTH: usize = 32;
static THREADS: Semaphore = Semaphore::const_new(4 * DEPTH);
/// Fetching pays if one read in so many is slow.
const SLOW_SHARE: u64 = 8;
/// A gauge remembers about so many reads.
const MEMORY: u64 = 256;

/// For replicas that have no rows in memory, whose files are seldom cached, and for the others.
static GAUGES: [Gauge; 2] = [const { Gauge::new() }; 2];

/// Of the last [`MEMORY`] reads, in 1024ths so that they fade smoothly: how many were slow, and the microseconds of those.
/// With those is the number of reads so far, up to [`MEMORY`].
struct Gauge([AtomicU64; 2], AtomicU64);

impl Gauge {
    const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; 2], AtomicU64::new(0))
    }

    /// Two threads may overwrite each other's notes, which loses only a sample.
    fn note(&self, waits: Waits) {
        let weight = waits.reads.min(MEMORY / 2);
        if self.1.load(Relaxed) < MEMORY {
            self.1.fetch_add(weight, Relaxed);
        }
        for (sum, new) in
            self.0.iter().zip([waits.slow, waits.time.as_micros() as u64]).filter(|_| weight > 0)
        {
            let old = sum.load(Relaxed);
            if old | new != 0 {
                sum.store(
                    old * (MEMORY - weight) / MEMORY + (new << 10) * weight / waits.reads,
                    Relaxed,
                );
            }
        }
    }

    fn is_slow(&self) -> bool {
        self.0[0].load(Relaxed) * SLOW_SHARE >= MEMORY << 10
    }

    fn mean_wait(&self) -> Duration {
        Duration::from_micros((self.0[1].load(Relaxed) >> 10) / MEMORY)
    }
}

/// Whether one scan of one replica fetches ahead.
pub(crate) struct ReadAhead {
    gauge: &'static Gauge,
    is_on: bool,
}

impl ReadAhead {
    pub fn new(has_buffered_rows: bool) -> Self {
        let gauge = &GAUGES[usize::from(has_buffered_rows)];
        Self { gauge, is_on: gauge.is_slow() || disk_stalls() }
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// How much longer each of many reads takes than if it were cached, going by the node's last ones.
    /// That is unknown until it has read some.
    pub fn wait_for_each_read(&self) -> Option<Duration> {
        let wait = if self.is_on { self.gauge.mean_wait() / DEPTH as u32 } else { Duration::ZERO };
        (self.gauge.1.load(Relaxed) >= MEMORY).then_some(wait)
    }

    /// Does some work that may read.
    pub fn watch<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (outcome, waits) = Waits::of(work);
        // What has just been fetched says nothing of the disk.
        if !self.is_on {
            self.gauge.note(waits);
            self.is_on = waits.slow > 0;
        }
        outcome
    }

    /// The same for planning, which may be done twice.
    pub async fn plan<T>(&mut self, plan: impl Fn() -> T) -> T {
        if !self.is_on {
            return self.watch(plan);
        }
        match unless_it_must_read(&plan) {
            Ok(planned) => planned,
            Err(indexes) => {
                self.fetch(indexes).await;
                plan()
            }
        }
    }

    /// Plans, unless that is likely to wait.
    pub fn plan_at_once<T>(&mut self, plan: impl FnOnce() -> T) -> Option<T> {
        if self.is_on { unless_it_must_read(plan).ok() } else { Some(self.watch(plan)) }
    }

    pub async fn fetch(&mut self, all: Vec<Fetch>) {
        let requests: usize = all.iter().map(Fetch::requests).sum();
        if requests == 0 {
            return;
        }
        let parts = all.iter().flat_map(|fetch| fetch.split(requests.div_ceil(DEPTH)));
        let left = Arc::new(parking_lot::Mutex::new(parts.collect::<Vec<_>>().into_iter()));
        let threads = left.lock().len().min(DEPTH);
        let thread = async |_| {
            let permit = THREADS.acquire().await;
            // If the scan is given up, its threads end with the parts that they have.
            let left = Arc::downgrade(&left);
            let run = move || {
                let (_permit, next) = (permit, || left.upgrade()?.lock().next());
                Waits::of(|| std::iter::from_fn(next).for_each(|part| part.run())).1
            };
            crate::pools::fetchers().spawn_blocking(run).await.unwrap_or_default()
        };
        let waits: Waits = join_all((0..threads).map(thread)).await.into_iter().sum();
        self.gauge.note(waits);
        self.is_on = waits.slow * SLOW_SHARE >= waits.reads;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gauge_follows_the_last_reads_and_is_not_moved_by_one() {
        let gauge = Gauge::new();
        let note = |reads, slow, times| {
            (0..times)
                .for_each(|_| gauge.note(Waits { reads, slow, time: Duration::from_millis(slow) }));
            (gauge.is_slow(), gauge.mean_wait().as_micros() / 100)
        };
        assert_eq!(note(1, 1, 1), (false, 0));
        assert_eq!(note(24, 24, 100), (true, 9));
        assert_eq!(note(1000, 0, 1), (true, 4));
        assert_eq!(note(1, 0, 1000), (false, 0));
    }
}
