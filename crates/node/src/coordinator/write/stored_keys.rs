//! Asks the replicas which keys they have, for rows that are saved partition by partition.

use futures::{StreamExt, TryStreamExt, stream};
use trefoil_model::{Expectation, Result, Rows, Stamp, TableId};
use trefoil_store::Verdict;

use super::{WRITES_AT_ONCE, Write, Writer};
use crate::replica::branches::Judge;
use crate::replica::questions::FindStored;

impl Writer {
    /// Fails if a partition would now refuse its write for a duplicate key, so that no other saves its own in vain.
    pub(super) async fn check_keys_are_new(&self, writes: &[Write]) -> Result<()> {
        let stamp = self.catalog.stamp().await?;
        let mut checks = Vec::new();
        for Write { partition, rows, .. } in writes.iter().filter(|it| it.needs_new_keys) {
            let (at, rows) = ((self.threshold(partition, stamp), stamp), rows.clone());
            let call = Judge { partition: partition.id, at, staged: None, since: None, rows };
            checks.push(async move {
                match self.ask_a_replica(partition, &call).await?.verdict {
                    Verdict::Unexpected => Err(Expectation::Absent.error()),
                    _ => Ok(()),
                }
            });
        }
        stream::iter(checks).buffer_unordered(WRITES_AT_ONCE).try_collect().await
    }

    /// See [`trefoil_cluster::Cluster::find_stored`].
    pub async fn find_stored(
        &self,
        stamp: Stamp,
        table: TableId,
        rows: &Rows,
    ) -> Result<Vec<bool>> {
        let mut keys = Rows::new(rows.keys.clone(), Vec::new());
        keys.rounded.numbers = (1..=rows.len() as u32).collect();
        let writes = self.split(stamp, table, keys.into()).await?;
        let (fresh, mut is_stored) = (self.catalog.stamp().await?, vec![false; rows.len()]);
        for Write { partition, rows, .. } in writes {
            let call = FindStored(partition.id, self.threshold(&partition, fresh), rows);
            for number in self.ask_a_replica(&partition, &call).await? {
                is_stored[number as usize - 1] = true;
            }
        }
        Ok(is_stored)
    }
}
