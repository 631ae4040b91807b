//! What is done to the cluster during a stage, besides the sites' writing, and the record of it.

mod analysts;
mod backfill;
mod clerk;
mod fault;
mod outcomes;
mod rescan;
mod viewers;

use std::sync::atomic::{AtomicI64, Ordering};

pub use self::analysts::{Desk, ask_studies};
pub use self::backfill::{Resent, backfill};
pub use self::clerk::Clerk;
pub use self::fault::{Fault, fault_command, inflict, victim};
pub use self::outcomes::{Ending, Evidence, Kept, Outcomes, Subject, Timed};
pub use self::rescan::rescan;
pub use self::viewers::Viewers;
use crate::clock::{self, Micros, SECOND};

/// When a stage starts and ends. An end can be left open, and decided while the stage runs.
pub struct Period {
    pub start: Micros,
    end: AtomicI64,
}

impl Period {
    pub fn new(start: Micros, end: Option<Micros>) -> Self {
        Self { start, end: AtomicI64::new(end.unwrap_or(Micros::MAX)) }
    }

    pub fn end(&self) -> Micros {
        self.end.load(Ordering::Relaxed)
    }

    /// Ends it then, or else as soon as is safe: nothing due after the end may have begun.
    pub fn close(&self, end: Micros) {
        self.end.fetch_min(end.max(clock::now() + SECOND), Ordering::Relaxed);
    }

    /// Waits until that time and returns true, or until the end if that comes first.
    pub async fn reaches(&self, time: Micros) -> bool {
        while let left = time.min(self.end()) - clock::now()
            && left > 0
        {
            tokio::time::sleep(clock::until(clock::now() + left.min(SECOND))).await;
        }
        time < self.end()
    }

    pub async fn ended(&self) {
        self.reaches(Micros::MAX).await;
    }
}
