//! Asks the replicas which keys they have, for rows that are saved partition by partition.

use futures::{StreamExt, TryStreamExt, stream};
use trefoil_model::{Expectation, PartitionId, Parts, Result, Rows, Stamp, TableId, Threshold};
use trefoil_store::Verdict;

use super::{WRITES_AT_ONCE, Write, Writer};
use crate::net::call::Call;
use crate::replica::branches::Judge;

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

    /// For each row, whether a replica of its partition names it in the reply to a `question`.
    pub async fn find<C: Call<Reply = Result<Vec<u32>>>>(
        &self,
        (stamp, table, rows): (Stamp, TableId, &Rows),
        question: fn(PartitionId, Threshold, Parts) -> C,
    ) -> Result<Vec<bool>> {
        let mut keys = Rows::new(rows.keys.clone(), Vec::new());
        keys.rounded.numbers = (1..=rows.len() as u32).collect();
        let writes = self.split(stamp, table, keys.into()).await?;
        let (fresh, mut is_found) = (self.catalog.stamp().await?, vec![false; rows.len()]);
        for Write { partition, rows, .. } in writes {
            let call = question(partition.id, self.threshold(&partition, fresh), rows);
            for number in self.ask_a_replica(&partition, &call).await? {
                is_found[number as usize - 1] = true;
            }
        }
        Ok(is_found)
    }
}
