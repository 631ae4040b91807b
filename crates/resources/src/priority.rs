//! Which threads get the cores when there are too few (journal/who-gets-the-cores.md).

use std::sync::OnceLock;
use std::time::Duration;

use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};

static PREPARE: OnceLock<fn(i32)> = OnceLock::new();
/// The niceness that the node was started with.
static BASE: OnceLock<i32> = OnceLock::new();
const MAX_NICENESS: i32 = 19;

/// The kinds of thread, each with how much nicer it is than its node. Three steps halve a thread's share of a core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Stamps, the log and small writes: a dozen short steps, each on another thread.
    Writes = 0,
    /// Clients' connections, queries' messages, and flushes.
    Queries = 3,
    /// The scheduler's threads for small scans.
    Scans = 6,
    /// Planning in a worker.
    Bulk = 7,
    /// Those for large scans.
    LargeScans = 9,
    /// Merges, checks and backups.
    Background = 10,
    /// The scheduler's threads for huge scans.
    HugeScans = 14,
    /// What analysts' queries do above the replicas. They get a twentieth of a core that queries want.
    Analysts = 16,
    /// Sorting copies. It gets a third of what a huge scan does: little, but its work does end.
    Lowest = 19,
}

impl Priority {
    /// Gives it to this thread, and to those that it starts. No thread gets back a priority that it has given up.
    pub fn take(self) {
        // Only Linux has a priority for each thread; elsewhere this would lower the whole process.
        if cfg!(target_os = "linux") {
            PREPARE.get().filter(|_| self >= Self::Scans).inspect(|prepare| prepare(self as i32));
            let niceness = self.niceness().max(getpriority_process(None).unwrap_or(0));
            let _ = setpriority_process(None, niceness);
            set_time_slice(niceness, self.time_slice());
        }
    }

    /// As the system counts it.
    pub fn niceness(self) -> i32 {
        (base_from(getpid()) + self as i32).min(MAX_NICENESS)
    }

    /// Has this process, which has taken no priority yet, count them from that of its parent.
    pub fn count_from_parent() {
        rustix::process::getppid().map(base_from);
    }

    /// A thread that wakes takes its core at once from one with a longer slice. Niceness alone would have it wait
    /// for up to 3 ms. A thread with no slice of its own interrupts nobody.
    fn time_slice(self) -> Option<Duration> {
        match self {
            Self::Writes => Some(Duration::from_micros(500)),
            Self::Queries => Some(Duration::from_millis(1)),
            Self::Scans => Some(Duration::from_micros(1500)),
            _ => None,
        }
    }
}

/// Has each thread of [`Priority::Scans`] or lower call this with its niceness, just before it gets that.
pub fn before_stepping_aside(prepare: fn(i32)) {
    let _ = PREPARE.set(prepare);
}

fn base_from(process: Pid) -> i32 {
    *BASE.get_or_init(|| getpriority_process(Some(process)).unwrap_or(0))
}

/// This needs no privilege. Kernels before 6.12 ignore the slice. Any other policy that the operator has chosen is kept.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_time_slice(niceness: i32, slice: Option<Duration>) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: if slice.is_some() { libc::SCHED_OTHER } else { libc::SCHED_BATCH } as u32,
        sched_flags: 0,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.unwrap_or_default().as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: both calls concern only this thread, and the one pointer is to as many bytes as its `size` says.
    unsafe {
        if matches!(libc::sched_getscheduler(0), libc::SCHED_OTHER | libc::SCHED_BATCH) {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn set_time_slice(_niceness: i32, _slice: Option<Duration>) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn priorities_do_not_add_up_and_none_is_got_back() {
        let before = getpriority_process(None).unwrap();
        let after = |priority: Priority| {
            priority.take();
            getpriority_process(None).unwrap()
        };
        let taken = [Priority::Queries, Priority::Bulk, Priority::Writes];
        let found = std::thread::spawn(move || taken.map(after)).join().unwrap();
        assert_eq!(found, [3, 7, 7].map(|steps| MAX_NICENESS.min(before + steps)));
        assert_eq!(getpriority_process(None).unwrap(), before);
    }
}
