//! Work that runs in the processors' spare time, and sleeps while panels wait for them.
//!
//! A low priority is not enough. The kernel wakes a short task beside other short tasks if no core is idle, and moves it only
//! much later. So a long job keeps a core nearly to itself while scans queue on the others. See journal/cheap-panels-in-a-loss.md.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// For so long after a panel has waited for a core, there is taken to be no spare time.
const WANTED_FOR: Duration = Duration::from_millis(10);
/// A job rests at most so many times as long as it has worked, so it always ends.
const MOST_REST_PER_WORK: u32 = 7;
/// It looks up from its work, and from its rest, about this often.
const STEP: Duration = Duration::from_millis(1);

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
/// In microseconds from [`START`].
static WANTED_UNTIL: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// While this thread has a job for spare time: its processor time when that began, or last looked up.
    static LOOKED_UP: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Notes that a panel's scan has had to wait for a core.
pub fn note_cores_wanted() {
    WANTED_UNTIL.store((START.elapsed() + WANTED_FOR).as_micros() as u64, Relaxed);
}

/// Runs a job that sleeps wherever it calls [`give_way`], while panels want the cores.
pub fn in_spare_time<T>(job: impl FnOnce() -> T) -> T {
    struct Restore(Option<Duration>);
    impl Drop for Restore {
        fn drop(&mut self) {
            LOOKED_UP.set(self.0);
        }
    }
    let _restore = Restore(LOOKED_UP.replace(Some(thread_time())));
    job()
}

/// Marks a point in long work at which no lock is held that a query or a write needs. It does nothing outside [`in_spare_time`].
pub fn give_way() {
    let Some(last) = LOOKED_UP.get().filter(|_| WANTED_UNTIL.load(Relaxed) > 0) else { return };
    let work = thread_time().saturating_sub(last);
    if work >= STEP {
        let are_wanted = || (START.elapsed().as_micros() as u64) < WANTED_UNTIL.load(Relaxed);
        rest_after(work, are_wanted, std::thread::sleep);
        LOOKED_UP.set(Some(thread_time()));
    }
}

fn rest_after(work: Duration, mut are_wanted: impl FnMut() -> bool, sleep: impl FnMut(Duration)) {
    let naps = (work * MOST_REST_PER_WORK).div_duration_f64(WANTED_FOR / 2).ceil() as u32;
    (0..naps)
        .take_while(|_| are_wanted())
        .map(|_| work * MOST_REST_PER_WORK / naps)
        .for_each(sleep);
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_rests_only_while_the_cores_are_wanted_and_never_for_ever() {
        for (times_wanted, ms) in [(0, 0), (3, 15), (usize::MAX, 70)] {
            let (mut wanted, mut rested) = (0..times_wanted, Duration::ZERO);
            rest_after(10 * STEP, || wanted.next().is_some(), |nap| rested += nap);
            assert_eq!(rested, Duration::from_millis(ms));
        }
    }

    #[test]
    fn only_a_job_for_spare_time_gives_way_and_its_thread_does_not_afterwards() {
        let is_spare = || LOOKED_UP.get().is_some();
        assert_eq!([is_spare(), in_spare_time(is_spare), is_spare()], [false, true, false]);
    }
}
