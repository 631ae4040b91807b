//! Keeps the process within its budget when the shares alone do not.
//!
//! The shares bound what can be counted. Much cannot be: the scratch space of flushes and merges, the dictionaries of
//! replicas that take writes, and above all what the allocator keeps after it was freed. So a [`Governor`] is told
//! again and again what the process really holds, and as the headroom runs out it does four things, cheapest first:
//!
//! 1. it has the allocator give back what is free, which costs page faults later, and takes back what caches have [borrowed](Share::loan);
//! 2. it declares memory [short](is_short), so that buffers are flushed sooner and large loads go one at a time;
//! 3. it shrinks every cache, and lets them grow again slowly once there is room;
//! 4. it declares memory [exhausted](is_exhausted), so that large queries and analysts' scans get no more.
//!
//! If it passes its budget all the same, the [guard](crate::is_overfull) trips. While it has room, a large budget's heap is [kept whole](Governor::keeps_heap_whole).

use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::{Budget, Share};

/// The caches always keep this fraction of their size, since a node without them does little but read the disk.
const LEAST_SCALE: f64 = 0.125;
/// The fraction of their full size by which caches shrink, or grow, in a second. Freed memory takes a while to
/// leave the process, so shrinking all at once would overshoot.
const SHRINK_RATE: f64 = 1.0;
const GROW_RATE: f64 = 0.05;
/// The governor looks again before memory could have run out at this many bytes a second, within these bounds.
const FASTEST_GROWTH: f64 = 4e9;
const PAUSES: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(1));

/// What a few large writes can leave with the allocator between two looks, whatever the budget.
const TIGHT_BELOW: u64 = 512 << 20;

/// A whole heap may have so many times as much free as is in use, up to one part in so many of the budget.
const FREE_TIMES: u64 = 2;
const FREE_SHARE: u64 = 4;

static PRESSURE: AtomicU8 = AtomicU8::new(Pressure::None as u8);
static WORKER_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Pressure {
    None,
    Short,
    Exhausted,
}

/// Whether the process is close to its budget, so that whatever can wait or make do with less should.
pub fn is_short() -> bool {
    PRESSURE.load(Relaxed) >= Pressure::Short as u8
}

/// Whether it is about to exceed its budget, so that whatever can be refused without losing data should be.
pub fn is_exhausted() -> bool {
    PRESSURE.load(Relaxed) == Pressure::Exhausted as u8
}

/// Says how much memory the process's workers hold, which counts against its budget too.
pub fn note_worker_bytes(bytes: u64) {
    WORKER_BYTES.store(bytes, Relaxed);
}

/// Decides what to do about the memory that is in use.
pub struct Governor {
    total: u64,
    /// The headroom below which memory is short.
    reserve: u64,
    /// The most headroom since the allocator last gave memory back.
    most_headroom: u64,
    scale: f64,
    lent: f64,
    pause: Duration,
    is_tight: bool,
    is_whole: bool,
}

impl Governor {
    /// A governor for this budget.
    pub fn new(budget: &Budget) -> Self {
        let (total, reserve) = (budget.total(), budget.of(Share::Runtime));
        Self {
            total,
            reserve,
            most_headroom: total,
            scale: 1.0,
            lent: 1.0,
            pause: Duration::ZERO,
            is_tight: false,
            is_whole: false,
        }
    }

    /// Whether the allocator should keep no free memory at all. To ask for it back is not enough, since much has
    /// by then gone into pages that are hardly used.
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    /// Whether the heap should be in huge pages, and keep its free memory until it is purged, since giving any of
    /// a huge page back breaks it up. That saves a busy node a tenth of its CPU time (journal/huge-pages.md).
    pub fn keeps_heap_whole(&self) -> bool {
        self.is_whole
    }

    /// Takes one look, and says how long to wait for the next. `resident` reads the process's own memory, and
    /// `purge` has the allocator give back so many bytes of what is `free`, at least.
    pub fn step(
        &mut self,
        resident: impl Fn() -> u64,
        free: u64,
        purge: impl FnOnce(u64),
    ) -> Duration {
        let pressure = self.decide(|| resident() + WORKER_BYTES.load(Relaxed), free, purge);
        PRESSURE.store(pressure as u8, Relaxed);
        let own = is_exhausted().then(crate::machine::anonymous_memory).flatten();
        crate::guard::note(self.total, own.map_or(0, |own| own + WORKER_BYTES.load(Relaxed)));
        crate::cache::scale_caches(self.scale, self.lent);
        crate::metrics::MEMORY_SHORT.inc_by(if is_short() {
            self.pause.as_secs_f64()
        } else {
            0.0
        });
        self.pause
    }

    /// Sets the scale, what is lent, and the pause.
    fn decide(
        &mut self,
        used: impl Fn() -> u64,
        mut free: u64,
        purge: impl FnOnce(u64),
    ) -> Pressure {
        let mut headroom = self.total.saturating_sub(used());
        // Being tight makes room, so it ends only once there is more.
        self.is_tight = headroom < TIGHT_BELOW + if self.is_tight { TIGHT_BELOW / 4 } else { 0 };
        // Full caches keep a node here for good, and what it gives back is soon faulted in again.
        let has_grown = headroom + self.reserve / 4 < self.most_headroom;
        let in_use = self.total.saturating_sub(headroom + free);
        let has_too_much = match self.is_whole {
            true => free > (FREE_TIMES * in_use).min(self.total / FREE_SHARE),
            false => has_grown && headroom < 2 * self.reserve,
        };
        if headroom < self.reserve / 4 * 5 || has_too_much {
            let wanted = match self.is_whole {
                true if has_too_much => free / 2 + (self.reserve / 4 * 6).saturating_sub(headroom),
                true => self.reserve / 4 * 6 - headroom,
                false => u64::MAX,
            };
            purge(wanted);
            let before = std::mem::replace(&mut headroom, self.total.saturating_sub(used()));
            free = free.saturating_sub(wanted.max(headroom.saturating_sub(before)));
            self.most_headroom = 0;
        }
        let quarters = if self.is_whole { 6 } else { 7 };
        self.is_whole = self.reserve / 4 * 5 >= TIGHT_BELOW
            && !self.is_tight
            && headroom + free >= self.reserve / 4 * quarters;
        // A whole heap does not shrink with its caches. Their loans leave it half a reserve to have free.
        let spare = if self.is_whole { free.saturating_sub(self.reserve / 2) } else { 0 };
        self.most_headroom = self.most_headroom.max(headroom);
        // Between so many quarters of the reserve, nothing changes.
        let change = |headroom: u64, [least, most]: [u64; 2]| match headroom {
            _ if headroom < self.reserve / 4 * least => -SHRINK_RATE * self.pause.as_secs_f64(),
            _ if headroom > self.reserve / 4 * most => GROW_RATE * self.pause.as_secs_f64(),
            _ => 0.0,
        };
        self.scale = (self.scale + change(headroom, [3, 5])).clamp(LEAST_SCALE, 1.0);
        self.lent = (self.lent + change(headroom + spare, [6, 7])).clamp(0.0, 1.0);
        let safe = headroom.saturating_sub(self.reserve) as f64 / FASTEST_GROWTH;
        self.pause = Duration::from_secs_f64(safe).clamp(PAUSES.0, PAUSES.1);
        match headroom {
            _ if headroom < self.reserve / 2 => Pressure::Exhausted,
            _ if headroom < self.reserve => Pressure::Short,
            _ => Pressure::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MB: u64 = 1_000_000;

    /// Runs for a minute with so many megabytes that are live, in full caches, and free but not given back. Gives
    /// the caches' scale, the pressure, and whether the allocator was asked.
    fn settle(governor: &mut Governor, live: u64, cached: u64, free: u64) -> (f64, Pressure, bool) {
        let (left, mut time, mut pressure) = (Cell::new(free), Duration::ZERO, Pressure::None);
        while time < Duration::from_secs(60) {
            let cached = (cached as f64 * governor.scale) as u64;
            pressure = governor.decide(
                || (live + cached + left.get()) * MB,
                left.get() * MB,
                |bytes| left.set(left.get().saturating_sub(bytes / MB)),
            );
            time += governor.pause;
        }
        ((governor.scale * 10.0).round() / 10.0, pressure, left.get() < free)
    }

    #[test]
    fn a_process_that_keeps_its_size_with_room_to_spare_is_purged_once() {
        let (mut governor, mut purges) = (Governor::new(&Budget::new(1000 * MB)), 0);
        for (used, expected) in
            [(700, 1), (700, 1), (730, 1), (750, 2), (750, 2), (810, 3), (810, 4)]
        {
            governor.decide(|| used * MB, 0, |_| purges += 1);
            assert_eq!(purges, expected, "{used}");
        }
    }

    #[test]
    fn the_cheapest_remedy_that_is_enough_is_used_and_caches_recover() {
        let governor = &mut Governor::new(&Budget::new(1000 * MB));
        for (case, live, cached, free, expected) in [
            ("there is room", 200, 300, 100, (1.0, Pressure::None, false)),
            ("the allocator holds it", 200, 300, 450, (1.0, Pressure::None, true)),
            ("it is close", 560, 300, 0, (1.0, Pressure::Short, false)),
            ("caches must make room", 730, 300, 0, (0.5, Pressure::Short, false)),
            ("nothing helps", 1200, 300, 0, (0.1, Pressure::Exhausted, false)),
            ("it is over", 200, 300, 0, (1.0, Pressure::None, false)),
        ] {
            assert_eq!(settle(governor, live, cached, free), expected, "{case}");
        }
    }

    #[test]
    fn a_large_nodes_heap_is_kept_whole_until_its_free_memory_is_needed_or_out_of_proportion() {
        let governor = &mut Governor::new(&Budget::new(10_000 * MB));
        for (case, live, free, expected) in [
            ("there is room", 1_000, 1_900, (true, false)),
            ("a burst is over", 1_000, 2_100, (true, true)),
            ("its caches are full", 6_000, 1_800, (true, false)),
            ("it nears its budget", 6_200, 2_300, (true, true)),
            ("giving back makes little room", 8_200, 300, (false, true)),
            ("there is room again", 100, 0, (true, false)),
        ] {
            let (scale, pressure, is_purged) = settle(governor, live, 0, free);
            assert_eq!((scale, pressure), (1.0, Pressure::None), "{case}");
            assert_eq!((governor.keeps_heap_whole(), is_purged), expected, "{case}");
            assert_eq!(governor.lent == 1.0, live < 7_000, "{case}");
        }
        let small = &mut Governor::new(&Budget::new(2_000 * MB));
        settle(small, 600, 0, 0);
        assert!(!small.keeps_heap_whole());
    }

    #[test]
    fn loans_are_taken_back_before_any_share_is_cut_and_return_with_room() {
        let governor = &mut Governor::new(&Budget::new(1_000 * MB));
        for (live, lent) in [(500, 1.0), (790, 0.0), (500, 1.0)] {
            let (scale, pressure, _) = settle(governor, live, 0, 0);
            assert_eq!((scale, pressure, governor.lent), (1.0, Pressure::None, lent));
        }
    }
}
