//! What a process has only one of: its memory, and the metrics that describe it.
//!
//! - [`Budget`] cuts the one `--memory` setting into a [`Share`] for each thing that holds memory.
//! - An [`Account`] bounds memory that is taken before it is allocated, by a [`Charge`] that lives as long as it does.
//! - [`Governor`] keeps the whole within the budget, including what no share counts.
//! - [`Cache`] is the one type of cache. Each has a name, is bounded by its bytes, and counts its hits.
//! - [`metrics`] lists everything that is counted or timed, and writes it out for Prometheus.
//!
//! The budget and the metrics are process-wide, since a node is a process and the kernel limits its memory
//! as one. Nothing here starts a thread or knows what a row is.

mod account;
pub mod accounts;
mod budget;
mod cache;
#[cfg(target_os = "linux")]
mod ceiling;
mod guard;
mod machine;
pub mod metrics;
mod pressure;
mod priority;
mod spare_time;
mod usage;

pub use account::{Account, Charge};
pub use budget::{Budget, Share};
pub use cache::{Cache, CacheReport, cache_reports};
#[cfg(target_os = "linux")]
pub use ceiling::{exit_above, free_memory_of_killed};
pub use guard::{OVERFULL, is_overfull, stays_overfull};
pub use machine::{available_memory, open_files_limit, page_bytes, resident_memory};
pub use pressure::{Governor, is_exhausted, is_short, note_worker_bytes};
pub use priority::{Priority, before_stepping_aside};
pub use spare_time::{give_way, in_spare_time, note_cores_wanted};
pub use usage::usage;
