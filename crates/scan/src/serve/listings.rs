//! The replicas' side of the directory of tags.

use futures::TryFutureExt;
use futures::future::{join_all, ready};
use trefoil_model::{PartitionId, Stamp, Threshold};

use super::scanner::Scanner;
use crate::messages::Listed;

impl Scanner {
    /// The tags of each replica that reaches its threshold for a query at `stamp`.
    pub(crate) async fn list(
        &self,
        partitions: &[(PartitionId, Threshold)],
        stamp: Stamp,
    ) -> Vec<Option<Listed>> {
        let view =
            |&(id, threshold): &(PartitionId, Threshold)| self.cluster.view(id, Some(threshold));
        // A view that was held while the others are awaited would keep its memtable, so each is taken again.
        let reached = join_all(partitions.iter().map(|it| view(it).map_ok(drop))).await;
        let mut all = Vec::with_capacity(partitions.len());
        for (partition, reached) in partitions.iter().zip(reached) {
            let view = ready(reached).and_then(|()| view(partition)).await;
            // A forced recovery may have taken values that the asker's snapshot had.
            let view = self.cluster.catalog().check_barrier(stamp).and(view);
            let list = async move {
                let view = view?;
                Ok(Listed { last_write: view.last_write(), tags: view.tag_values()? })
            };
            all.push(self.pools().run(list).await.ok());
        }
        all
    }
}
