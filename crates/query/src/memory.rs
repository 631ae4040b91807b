//! The memory that a node's queries share.
//!
//! Operators that can spill take all that they are given, and then need more to merge what they
//! hold. So they are refused, and spill, well before the pool is full. Other large operators are
//! refused a little later, and the rest is kept for small ones: an analyst's join fails before any
//! panel does.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::{Result, human_readable_size, resources_datafusion_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};

/// About what a merge needs for each run that it reads, if rows are of a usual size.
const BYTES_PER_SPILLED_RUN: usize = 3 << 20;

#[derive(Debug)]
pub(crate) struct QueryMemory {
    capacity: usize,
    used: AtomicUsize,
}

impl QueryMemory {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, used: AtomicUsize::new(0) }
    }
}

/// How many spilled runs a lane may merge at once. That cannot spill, and would take all the memory that
/// there is, while other lanes of the same sort still need some to write out what they hold.
pub(crate) fn fan_in(capacity: usize, lanes: usize) -> usize {
    (capacity / 4 / lanes.max(1) / BYTES_PER_SPILLED_RUN).max(4)
}

/// How full the pool may get for the sake of an operator that would then hold `bytes`.
fn ceiling(capacity: usize, bytes: usize, can_spill: bool) -> usize {
    match (bytes <= capacity / 64, can_spill) {
        (true, _) => capacity,
        (false, true) => capacity / 8 * 3,
        (false, false) => capacity - capacity / 8,
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [used, capacity] = [self.reserved(), self.capacity].map(human_readable_size);
        write!(f, "queries hold {used} of this node's {capacity}")
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "query memory"
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.used.fetch_add(more, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        self.used.fetch_sub(less, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let (operator, bytes) = (reservation.consumer(), reservation.size().saturating_add(more));
        let ceiling = ceiling(self.capacity, bytes, operator.can_spill());
        let grow = |used: usize| used.checked_add(more).filter(|&used| used <= ceiling);
        self.used.fetch_update(Relaxed, Relaxed, grow).map(drop).map_err(|_| {
            let (name, bytes) = (operator.name(), human_readable_size(bytes));
            resources_datafusion_err!("{name} cannot have {bytes}: {self}")
        })
    }

    fn reserved(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.capacity)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::execution::memory_pool::MemoryConsumer;

    use super::*;

    #[test]
    fn a_sort_spills_before_a_join_fails_and_a_join_fails_before_a_panel() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(6400));
        let [sort, join, panel] = [true, false, true]
            .map(|can_spill| MemoryConsumer::new("").with_can_spill(can_spill).register(&pool));
        assert!(sort.try_grow(2400).is_ok() && sort.try_grow(1).is_err());
        assert!(join.try_grow(3200).is_ok() && join.try_grow(1).is_err());
        assert!(panel.try_grow(100).is_ok());
        drop((sort, join, panel));
        assert_eq!(pool.reserved(), 0);
    }

    #[test]
    fn a_lane_that_took_all_it_could_can_still_spill_while_the_others_merge() {
        for (capacity, lanes) in [(96 << 20, 2), (1 << 30, 10), (8 << 30, 64)] {
            let held = ceiling(capacity, capacity, true);
            let merges = (lanes - 1) * fan_in(capacity, lanes) * BYTES_PER_SPILLED_RUN;
            // Putting its rows in order takes up to half as much again, for their keys.
            assert!(held + held / 2 + merges <= ceiling(capacity, capacity, false), "{lanes}");
        }
    }
}
