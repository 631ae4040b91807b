//! The memory that a node's queries share.
//!
//! Operators that can spill take all that they are given, and then need more to merge what they
//! hold. So they are refused, and spill, well before the pool is full. Other large operators are
//! refused a little later, and the rest is kept for small ones: an analyst's join fails before any
//! panel does.
//!
//! A worker's pool borrows from its node's, so the same rules hold across all of them.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::{Result, human_readable_size, resources_datafusion_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use trefoil_router::Class;

use crate::pools;

/// About what a merge needs for each run that it reads, if rows are of a usual size.
const BYTES_PER_SPILLED_RUN: usize = 3 << 20;

/// A worker borrows memory from its node in steps of this fraction of the whole.
const LOAN_STEPS: usize = 256;

/// A node's pool, or a worker's part of it.
#[derive(Debug)]
pub struct QueryMemory {
    /// The bytes that all queries together may hold.
    pub capacity: usize,
    /// In a node, this includes what its workers have borrowed.
    used: AtomicUsize,
    /// In a worker: its node, and the bytes that it has borrowed from it.
    loan: Option<(Arc<dyn Lender>, Mutex<usize>)>,
}

/// The node's pool, as a worker sees it.
pub trait Lender: fmt::Debug + Send + Sync {
    /// Sets the size of the loan, unless raising it would fill the node's pool beyond `ceiling`.
    fn lend(&self, bytes: usize, ceiling: usize) -> bool;
}

impl QueryMemory {
    /// A pool of so many bytes.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, used: AtomicUsize::new(0), loan: None }
    }

    /// A worker's pool. The first step is not borrowed, so a small query never has to ask.
    pub fn borrowed(capacity: usize, lender: Arc<dyn Lender>) -> Self {
        Self { loan: Some((lender, Mutex::default())), ..Self::new(capacity) }
    }

    /// Takes `more`, unless that would fill the pool beyond `ceiling`.
    pub fn take(&self, more: usize, ceiling: usize) -> bool {
        // A node that is about to exceed its whole budget gives more only to the small operators of panels.
        if ceiling < self.capacity && trefoil_resources::is_exhausted() {
            return false;
        }
        let grow = |used: usize| used.checked_add(more).filter(|&used| used <= ceiling);
        if self.used.fetch_update(Relaxed, Relaxed, grow).is_err() {
            return false;
        }
        let is_covered = self.adjust_loan(ceiling);
        if !is_covered {
            self.used.fetch_sub(more, Relaxed);
        }
        is_covered
    }

    /// Returns bytes that were borrowed.
    pub fn give_back(&self, less: usize) {
        self.used.fetch_sub(less, Relaxed);
        self.adjust_loan(usize::MAX);
    }

    /// Whether the node's pool is. A worker finds out by borrowing from it.
    pub fn is_nearly_empty(&self) -> bool {
        let probe = 3 * (self.capacity / LOAN_STEPS).max(1);
        let is_granted = self.take(probe, self.capacity / 16);
        if is_granted {
            self.give_back(probe);
        }
        is_granted
    }

    /// Forgets a worker's loan, as its node does when a statement has ended.
    pub fn end_loan(&self) {
        self.loan.iter().for_each(|(_, borrowed)| *borrowed.lock() = 0);
    }

    /// Grows an operator's memory. Unless it `is_spared`, one that can spill is refused early.
    fn grant(&self, reservation: &MemoryReservation, more: usize, is_spared: bool) -> Result<()> {
        let (operator, bytes) = (reservation.consumer(), reservation.size().saturating_add(more));
        // An analyst's query may have hundreds of small operators, which must not crowd out panels.
        let kept = if pools::class() == Class::Analyst { self.capacity / 32 } else { 0 };
        let spills = operator.can_spill() && !is_spared;
        let ceiling = ceiling(self.capacity, bytes, spills).min(self.capacity - kept);
        if self.take(more, ceiling) {
            return Ok(());
        }
        let (name, bytes) = (operator.name(), human_readable_size(bytes));
        let purpose = if operator.can_spill() { TO_SPILL } else { "" };
        Err(resources_datafusion_err!("{name} cannot have {bytes}{purpose}: {self}"))
    }

    /// Brings the loan to within two steps of what is used, and says whether the node agreed.
    fn adjust_loan(&self, ceiling: usize) -> bool {
        let Some((lender, borrowed)) = &self.loan else { return true };
        let (mut borrowed, step) = (borrowed.lock(), (self.capacity / LOAN_STEPS).max(1));
        let needed = self.reserved() / step * step;
        if (needed..=needed + step).contains(&*borrowed) {
            return true;
        }
        let is_granted = lender.lend(needed, ceiling);
        if is_granted {
            *borrowed = needed;
        }
        is_granted
    }
}

/// How many spilled runs a lane may merge at once. That cannot spill, and would take all the memory that
/// there is, while other lanes of the same sort still need some to write out what they hold.
pub(crate) fn fan_in(capacity: usize, lanes: usize) -> usize {
    (capacity / 4 / lanes.max(1) / BYTES_PER_SPILLED_RUN).max(4)
}

const TO_SPILL: &str = " even by spilling";

pub(crate) const REPLY: &str = "a replica's reply";

/// Whether a sort or a grouping had too little memory even to spill, or left none for a reply. Only an error's text leaves a stage.
pub fn is_for_spilling(error: &trefoil_model::Error) -> bool {
    error.kind == trefoil_model::ErrorKind::OutOfMemory
        && [TO_SPILL, REPLY].iter().any(|it| error.message.contains(it))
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
        let size = human_readable_size(self.capacity);
        write!(f, "all of this node's queries share {size}, or less while it is near its --memory")
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "query memory"
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.used.fetch_add(more, Relaxed);
        self.adjust_loan(usize::MAX);
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        self.give_back(less);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        // An operator that holds nothing cannot make room by spilling, and needs one batch to go on.
        self.grant(reservation, more, reservation.size() == 0 && more <= self.capacity / 8)
    }

    fn reserved(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.capacity)
    }
}

/// The pool, for a query that has run out of memory and now has one lane. Replicas' replies may fill all
/// the part that is for spilling, so each of its few operators can have an eighth of the pool, or one batch, beyond that.
#[derive(Debug)]
pub struct LastResort(pub Arc<QueryMemory>);

impl fmt::Display for LastResort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl MemoryPool for LastResort {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn grow(&self, reservation: &MemoryReservation, more: usize) {
        self.0.grow(reservation, more);
    }

    fn shrink(&self, reservation: &MemoryReservation, less: usize) {
        self.0.shrink(reservation, less);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let held = reservation.size();
        self.0.grant(
            reservation,
            more,
            held == 0 || held.saturating_add(more) <= self.0.capacity / 8,
        )
    }

    fn reserved(&self) -> usize {
        self.0.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.0.memory_limit()
    }
}

#[cfg(test)]
mod tests {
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
    fn a_sort_that_has_nothing_to_spill_gets_a_batch() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(6400));
        let [sort, merge] = [true, false]
            .map(|can_spill| MemoryConsumer::new("").with_can_spill(can_spill).register(&pool));
        assert!(merge.try_grow(2400).is_ok() && sort.try_grow(801).is_err());
        assert!(sort.try_grow(350).is_ok() && sort.try_grow(350).is_err());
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
