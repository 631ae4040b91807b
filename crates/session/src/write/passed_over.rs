//! The stored rows for which `DO NOTHING` has left out a serializable transaction's own.
//!
//! The transaction has read that they exist, so they must still exist at its commit.

use tokio::sync::OwnedSemaphorePermit;
use trefoil_cluster::Cluster;
use trefoil_model::{EncodedRows, Error, ErrorKind, Gathered, Result, Rows, Stamp, TableId};
use trefoil_sql::off_the_reactor;

use super::Budget;
use super::waiting::joined;

const MOST_BYTES: usize = 4 << 20;
const PART_BYTES: usize = 256;

/// Their keys, in one table.
#[derive(Default)]
pub(super) struct PassedOver {
    parts: Vec<(EncodedRows, OwnedSemaphorePermit)>,
    bytes: usize,
    /// If so, the whole table counts as read.
    are_too_many: bool,
}

impl PassedOver {
    pub fn add(&mut self, keys: &Rows, memory: &Budget) -> Result<()> {
        if keys.is_empty() || self.are_too_many {
            return Ok(());
        }
        let part = off_the_reactor(keys.len(), || keys.encode())?;
        let bytes = part.size() + PART_BYTES;
        self.bytes += bytes;
        match memory.try_keep(bytes).filter(|_| self.bytes <= MOST_BYTES) {
            Some(room) => self.parts.push((part, room)),
            None => *self = Self { are_too_many: true, ..Self::default() },
        }
        Ok(())
    }

    /// The keys to [check](check_still_stored), once others have written to the table.
    pub fn keys(&self) -> Result<Gathered> {
        if self.are_too_many {
            return Err(conflict());
        }
        off_the_reactor(self.bytes, || joined(self.parts.iter().map(|it| it.0.decode())))
    }
}

pub(super) async fn check_still_stored(
    cluster: &dyn Cluster,
    (table, stamp): (TableId, Stamp),
    keys: Gathered,
) -> Result<()> {
    for part in keys.earlier {
        let keys = off_the_reactor(part.size(), || part.decode())?;
        if cluster.find_stored(stamp, table, &keys).await?.contains(&false) {
            return Err(conflict());
        }
    }
    Ok(())
}

fn conflict() -> Error {
    ErrorKind::Conflict
        .error("others may have deleted a row that DO NOTHING has passed over")
        .with_hint("Run the transaction again.")
}
