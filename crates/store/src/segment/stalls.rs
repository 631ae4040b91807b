//! Whether this process's reads have lately stalled, as on a failing disk.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

/// A read that takes this long has stalled.
const STALL: Duration = Duration::from_millis(100);
const DISTRUST: Duration = Duration::from_secs(10);

static LAST_STALL: RwLock<Option<Instant>> = RwLock::new(None);

thread_local! {
    static HAS_JUST_STALLED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the disk has stalled reads within the last ten seconds.
pub fn disk_stalls() -> bool {
    LAST_STALL.read().is_some_and(|at| at.elapsed() < DISTRUST)
}

/// Notes how long a read took. One long read may only have lost its core, so it takes two in a row on one thread.
pub(super) fn note_read(time: Duration) {
    let has_stalled = time >= STALL;
    if HAS_JUST_STALLED.replace(has_stalled) && has_stalled {
        *LAST_STALL.write() = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_long_reads_in_a_row_are_a_stall() {
        [STALL, STALL / 2, STALL].into_iter().for_each(note_read);
        assert!(!disk_stalls());
        note_read(STALL);
        assert!(disk_stalls());
    }
}
