//! Keeps long work from holding up the other tasks of its thread.

use tokio::runtime::{Handle, RuntimeFlavor};

/// Runs `work`, which takes some nanoseconds for each of `units`. If that is long enough to delay
/// other connections, this thread's tasks move to another thread meanwhile.
pub fn off_the_reactor<T>(units: usize, work: impl FnOnce() -> T) -> T {
    const BRIEF: usize = 64 << 10;
    let can_move =
        || Handle::try_current().is_ok_and(|it| it.runtime_flavor() == RuntimeFlavor::MultiThread);
    if units > BRIEF && can_move() { tokio::task::block_in_place(work) } else { work() }
}
