//! The last guard: a node that has passed its budget, although the [governor](crate::Governor) has done all it can, takes no new
//! loads or queries until it has fallen back.
//!
//! It goes by what the process and its workers really hold, so a miss in the accounts costs refusals, and not the node.
//! Whatever lets memory fall must never ask it: Raft, applying, flushes, commits, and statements such as `DROP` and `REVOKE`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::metrics::MEMORY_GUARD_TRIPS;

/// The guard trips this share above the budget, and at least so many bytes, which one large write may take on its way.
const SLACK_SHARE: u64 = 8;
const LEAST_SLACK: u64 = 128 << 20;
/// How long new work waits for the node to fall back, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

/// What to tell a client whose work the guard has kept out.
pub const OVERFULL: &str =
    "a node has passed its --memory, and takes no new loads or queries until it has fallen back";

static IS_OVERFULL: AtomicBool = AtomicBool::new(false);

/// Whether the guard has tripped. It reads one flag, which changes only then.
pub fn is_overfull() -> bool {
    IS_OVERFULL.load(Relaxed)
}

/// Waits a while for the node to fall back, and says whether it is still overfull.
pub async fn stays_overfull() -> bool {
    let began = tokio::time::Instant::now();
    while is_overfull() && began.elapsed() < PATIENCE {
        tokio::time::sleep(PAUSE).await;
    }
    is_overfull()
}

/// Takes note that a node with a budget of `total` bytes holds so many that no file backs.
pub(crate) fn note(total: u64, held: u64) {
    let was = is_overfull();
    if passes(total, held, was) != was {
        IS_OVERFULL.store(!was, Relaxed);
        MEMORY_GUARD_TRIPS.inc_by(u64::from(!was));
    }
}

/// Once it has tripped, the guard holds until half of the slack is free again.
fn passes(total: u64, held: u64, has_tripped: bool) -> bool {
    held > total + (total / SLACK_SHARE).max(LEAST_SLACK) / if has_tripped { 2 } else { 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_trips_above_the_slack_and_holds_until_half_of_that_is_free() {
        for (total, held, expected) in [
            (512, 576, [false, false]),
            (512, 640, [false, true]),
            (512, 641, [true, true]),
            (8192, 8704, [false, false]),
            (8192, 9216, [false, true]),
            (8192, 9217, [true, true]),
        ] {
            assert_eq!([false, true].map(|it| passes(total << 20, held << 20, it)), expected);
        }
    }
}
