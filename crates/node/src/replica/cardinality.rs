//! Refusing new series that the node has no room for.
//!
//! A replica that takes writes keeps all its series in memory, and must apply whatever its log has. So
//! the leader refuses a write that would add too many. It judges by its own node, and by what its peers'
//! said at most a second or so ago. Rows of series that a partition has already are never refused.

use trefoil_model::{EncodedRows, ErrorKind, Result};
use trefoil_resources::Budget;
use trefoil_store::written_series_bytes;

use super::Replica;
use super::host::Workshop;
use crate::threads::blocking;

/// Series may take this share of the budget. Flushing and merging them takes about as much again.
const BUDGET_SHARE: u64 = 3;
/// No write's series take more than so many times its own memory.
const MOST_GROWTH: u64 = 5;
/// A smaller write is looked at without waiting for a turn.
const SMALL_BYTES: usize = 1 << 20;

/// How many more bytes this node's series may take.
pub(super) fn room() -> u64 {
    (Budget::current().total() / BUDGET_SHARE).saturating_sub(written_series_bytes())
}

impl Replica {
    pub(super) async fn check_cardinality(
        &self,
        rows: &EncodedRows,
        workshop: &Workshop,
    ) -> Result<()> {
        let room = || self.peers_room_for_series().unwrap_or(u64::MAX).min(room());
        if MOST_GROWTH * rows.decoded_bytes() as u64 <= room() {
            return Ok(());
        }
        let (view, sent) = (self.store.view(), rows.clone());
        let measure = move || view.growth_of_series(&sent.decode()?);
        let growth = match rows.decoded_bytes() < SMALL_BYTES {
            true => blocking(measure).await,
            false => workshop.comparisons.run(measure).await,
        };
        // If that cannot be told, as when the store is damaged, the log goes on without it.
        if growth.unwrap_or(0) <= room() {
            return Ok(());
        }
        Err(ErrorKind::OutOfMemory
            .error(format!(
                "a node of partition {} has no room for more series: those of the partitions that \
                 are being written may take a third of its --memory",
                self.id
            ))
            .with_hint(
                "Keep ids that are new in each row out of the primary key, or give the nodes more \
                 memory. A partition stops counting a minute after its last write.",
            ))
    }
}
