//! Bounding the series that branches add to a replica's dictionary. They are *bare*, without a row, unless their part is published.

use foldhash::HashMap;
use trefoil_model::{PartNumbers, TransactionId};

/// Bare series may make a dictionary larger by one part in so many.
const GROWTH: u64 = 16;

/// The memory of one dictionary's bare series. It is not saved, so those from before a restart count as any others.
#[derive(Default)]
pub struct BareSeries {
    bytes: u64,
    /// How much of that each part has brought, for the transactions that have not ended.
    open: HashMap<TransactionId, Vec<(u32, u64)>>,
}

impl BareSeries {
    /// Whether a dictionary of `all` bytes may have so many `more`.
    pub fn has_room(&self, more: u64, all: u64) -> bool {
        self.bytes + more <= all.saturating_sub(self.bytes) / GROWTH
    }

    pub fn add(&mut self, (transaction, part): (TransactionId, u32), bytes: u64) {
        self.bytes += bytes;
        self.open.entry(transaction).or_default().push((part, bytes));
    }

    /// Ends a transaction. The series of all but its `published` parts stay bare.
    pub fn settle(&mut self, transaction: TransactionId, published: Option<&PartNumbers>) {
        for (part, bytes) in self.open.remove(&transaction).unwrap_or_default() {
            if published.is_some_and(|all| all.iter().any(|it| it == part)) {
                self.bytes -= bytes;
            }
        }
    }
}
