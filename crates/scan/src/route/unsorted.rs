//! Which partitions have a replica that was copied from a peer, and is yet to be sorted into its own order.
//!
//! No [witness](super::sample) can speak for one of those. So while a node routes scans by witnesses, it has
//! the replicas of those scans say every few seconds whether they are sorted.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use trefoil_catalog::Partition;
use trefoil_model::{Filter, PartitionId, TimeRange};

use super::dispatcher::Dispatcher;
use super::inquiry::PATIENCE;
use crate::messages::Subject;

const ASK_EVERY: Duration = Duration::from_secs(4);
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// Whether each partition is such, and when that was last asked.
#[derive(Default)]
pub(super) struct Unsorted(Mutex<HashMap<PartitionId, (bool, Instant)>>);

impl Dispatcher {
    /// What was last heard of each partition. It waits for nothing.
    pub(super) fn are_unsorted(self: &Arc<Self>, partitions: &[Arc<Partition>]) -> Vec<bool> {
        let (mut known, now) = (self.unsorted.0.lock(), Instant::now());
        let mut is_due = false;
        let recall = |partition: &Arc<Partition>| {
            let heard = known.get(&partition.id);
            is_due |= heard.is_none_or(|&(_, asked)| now - asked > ASK_EVERY);
            heard.is_some_and(|&(is_unsorted, _)| is_unsorted)
        };
        let all = Vec::from_iter(partitions.iter().map(recall));
        if is_due {
            known.retain(|_, (_, asked)| now - *asked < FORGET_AFTER);
            known.extend(partitions.iter().zip(&all).map(|(it, &was)| (it.id, (was, now))));
            tokio::spawn(self.clone().ask_whether_sorted(partitions.into()));
        }
        all
    }

    async fn ask_whether_sorted(self: Arc<Self>, partitions: Vec<Arc<Partition>>) {
        let filter = Filter { time: TimeRange { first: 0, last: -1 }, ..Filter::default() };
        let nothing = Subject { filter, grouping: None, shortcuts: false, tiles: false };
        let quotes = self.inquire(&partitions, &nothing).wait(PATIENCE).await;
        let mut known = self.unsorted.0.lock();
        for (partition, quotes) in partitions.iter().zip(quotes) {
            let is_unsorted = quotes.values().any(|quote| quote.is_unsorted);
            known.entry(partition.id).and_modify(|heard| heard.0 = is_unsorted);
        }
    }
}
