//! What a replica does after a failed fsync.
//!
//! The kernel may have dropped the pages, and would report success the next time. So nothing is synced
//! again: the store gives up every file that it was writing, and the flush, merge or copy starts over
//! with new ones, from the memtable, the log or a peer. Until one succeeds, the log keeps its entries.
//!
//! A disk that goes on failing is of no use. Its node stops, and is rebuilt elsewhere like any other.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trefoil_model::Result;

use super::Replica;
use crate::runtime::threads::blocking;

/// The node stops at this many failures, unless one came a long time after the last.
const MOST_FAILURES: u32 = 6;
const LONG_TIME: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(500);

impl Replica {
    /// Returns only if the node must stop.
    pub(super) async fn keep_starting_over(self: &Arc<Self>) -> Result<()> {
        let (mut failures, mut last) = (0, Instant::now());
        loop {
            self.poisoned.notified().await;
            let Some(error) = self.store.poison() else { continue };
            failures = if last.elapsed() < LONG_TIME { failures + 1 } else { 1 };
            last = Instant::now();
            if failures == MOST_FAILURES {
                return Err(error.context("the disk keeps failing"));
            }
            tracing::error!("the replica of partition {} will write anew: {error}", self.id);
            sleep(PAUSE).await;
            self.remove_staging().await;
            let replica = self.clone();
            blocking(move || replica.store.start_over()).await;
        }
    }
}
