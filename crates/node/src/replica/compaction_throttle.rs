//! Rate-limits background compaction.
//!
//! All busy partitions fall due at the same moment, on every node, and have minutes to spare. So a node
//! merges one at a time and, if it is being queried, rests after each for several times as long as it worked.
//! No merge is put off for long, so resting cannot run up a debt.
//!
//! Sorting a copy takes no rests, since it has only the cores that nothing else wants. Each thread that comes
//! free takes the hour that queries miss most, of any copy.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::priority_lock::{Place, PriorityLock};

/// Which copy has its next segment sorted first. See [`sort_order`].
pub(super) type SortOrder = (Reverse<(u32, i64)>, u8);

/// The copy goes first whose segment about the most queries have wanted, then that of the latest hour, and then that of
/// the layout with the least `rank`.
pub(super) fn sort_order((demand, time): (u64, i64), rank: u8) -> SortOrder {
    const HOUR: i64 = 3_600_000_000;
    (Reverse((demand.saturating_add(1).ilog(4), time.div_euclid(HOUR))), rank)
}

/// Merging then takes a fifth of one thread.
const REST_PER_WORK: u32 = 4;
/// From when a replica's merges fall due.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(90);

pub(crate) struct CompactionThrottle {
    /// When the rest after the last merge ends. Whoever holds it has the turn.
    rested: Mutex<Instant>,
    sorting: PriorityLock<SortOrder>,
    /// Since the last turn was taken to merge, and to sort.
    was_queried: [AtomicBool; 2],
}

/// The right to merge, until it is dropped.
pub(super) struct Turn<'a> {
    rested: MutexGuard<'a, Instant>,
    began: Instant,
    /// For how long the merge had no core, which counts as rest.
    pub waited: Duration,
}

impl CompactionThrottle {
    pub fn new() -> Self {
        let (sorting, was_queried) = (PriorityLock::new(), Default::default());
        Self { rested: Instant::now().into(), sorting, was_queried }
    }

    pub fn note_query(&self) {
        // Only reading leaves the cache line shared among the query threads.
        for flag in self.was_queried.iter().filter(|flag| !flag.load(Relaxed)) {
            flag.store(true, Relaxed);
        }
    }

    /// Waits for the turn of a replica that rests no longer than until `deadline`.
    pub(super) async fn turn(&self, deadline: Instant) -> Turn<'_> {
        let rested = self.rested.lock().await;
        if self.was_queried[0].swap(false, Relaxed) {
            tokio::time::sleep_until(rested.min(deadline)).await;
        }
        Turn { rested, began: Instant::now(), waited: Duration::ZERO }
    }

    /// Waits until a piece of a copy may be sorted. Others wait for as long as the result is kept.
    pub(super) async fn turn_to_sort(&self, order: SortOrder) -> Place<'_, SortOrder> {
        self.sorting.lock(order).await
    }

    /// The same, but others need not wait unless there have been queries since the last such turn.
    pub(super) async fn turn_to_sort_alone(
        &self,
        order: SortOrder,
    ) -> Option<Place<'_, SortOrder>> {
        let turn = self.turn_to_sort(order).await;
        self.was_queried[1].swap(false, Relaxed).then_some(turn)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.rested = end_of_rest(self.began, Instant::now() - self.waited);
    }
}

fn end_of_rest(began: Instant, ended: Instant) -> Instant {
    ended + (ended - began) * REST_PER_WORK
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_are_sorted_one_at_a_time_only_while_there_are_queries() {
        let throttle = CompactionThrottle::new();
        let turn =
            || futures::FutureExt::now_or_never(throttle.turn_to_sort_alone(SortOrder::default()));
        let unqueried = [turn(), turn()];
        assert!(unqueried.iter().all(Option::is_some));
        throttle.note_query();
        let (first, second) = (turn(), turn());
        assert!(first.is_some() && second.is_none());
    }

    #[test]
    fn the_most_wanted_hour_of_any_copy_is_sorted_first() {
        let hour = |count: i64| count * 3_600_000_000;
        let order = [(900, hour(3), 2), (70, hour(9), 0), (90, hour(9) + 1, 1), (0, hour(20), 0)];
        assert!(order.map(|(demand, time, rank)| sort_order((demand, time), rank)).is_sorted());
    }

    #[test]
    fn merges_that_fall_due_together_are_spread_out_but_not_put_off_for_long() {
        let due = Instant::now();
        for (seconds, starts) in [(1, [0, 5, 10, 15]), (30, [0, 90, 120, 150])] {
            let (mut ended, mut rested) = (due, due);
            for expected in starts {
                let began = rested.min(due + LONGEST_WAIT).max(ended);
                assert_eq!((began - due).as_secs(), expected);
                ended = began + Duration::from_secs(seconds);
                rested = end_of_rest(began, ended);
            }
        }
    }
}
