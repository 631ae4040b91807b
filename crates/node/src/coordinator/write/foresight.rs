//! Asks partitions' leaders [about rows](crate::replica::foresight) that are not being saved yet.

use futures::{StreamExt, TryStreamExt};
use trefoil_catalog::Partition;
use trefoil_cluster::Counted;
use trefoil_model::{Gathered, Result, Rows, Stamp, TableId};

use super::{WRITES_AT_ONCE, Write, Writer};
use crate::net::call::Call;
use crate::net::leaders::{GroupMembers, LeaderError};
use crate::replica::foresight::{FindStored, FindUnmet, Holds, MayHaveRepeated};

impl Writer {
    /// See [`trefoil_cluster::Cluster::check_ahead`].
    pub async fn check_ahead(&self, stamp: Stamp, table: TableId, rows: Gathered) -> Result<()> {
        let writes = self.split(stamp, table, rows).await?;
        self.check_expectations(writes.iter().filter(|it| it.expectation.is_some()).collect()).await
    }

    pub(super) async fn check_expectations(&self, writes: Vec<&Write>) -> Result<()> {
        let calls =
            writes.iter().map(|it| to(&it.partition, FindUnmet(it.partition.id, it.rows.clone())));
        let unmet = self.ask_each(calls.collect()).await?.into_iter().flatten().next();
        unmet.map_or(Ok(()), |it| Err(it.error()))
    }

    /// See [`trefoil_cluster::Cluster::holds`].
    pub async fn holds(&self, stamp: Stamp, table: TableId, rows: Gathered) -> Result<bool> {
        let writes = self.split(stamp, table, rows).await?;
        let calls = writes.into_iter().map(|it| to(&it.partition, Holds(it.partition.id, it.rows)));
        Ok(!self.ask_each(calls.collect()).await?.contains(&false))
    }

    /// See [`trefoil_cluster::Cluster::find_stored`].
    pub async fn find_stored(
        &self,
        stamp: Stamp,
        table: TableId,
        rows: &Rows,
    ) -> Result<Vec<bool>> {
        let mut keys = match rows.rounded.is_empty() {
            true => Rows::new(rows.keys.clone(), Vec::new()),
            false => rows.clone(),
        };
        keys.rounded.numbers = (1..=rows.len() as u32).collect();
        let writes = self.split(stamp, table, keys.into()).await?;
        let calls =
            writes.into_iter().map(|it| to(&it.partition, FindStored(it.partition.id, it.rows)));
        let mut is_stored = vec![false; rows.len()];
        for number in self.ask_each(calls.collect()).await?.concat() {
            is_stored[number as usize - 1] = true;
        }
        Ok(is_stored)
    }

    /// See [`trefoil_cluster::Cluster::may_have_repeated`].
    pub async fn may_have_repeated(&self, counted: &Counted) -> Result<bool> {
        let call =
            |it: &Partition| to(it, MayHaveRepeated(it.id, counted.rows.clone(), counted.stamp));
        let calls = Vec::from_iter(counted.partitions.iter().map(|it| call(&it.0)));
        Ok(self.ask_each(calls).await?.contains(&true))
    }

    async fn ask_each<T, C: Call<Reply = Result<T, LeaderError>>>(
        &self,
        calls: Vec<(GroupMembers, C)>,
    ) -> Result<Vec<T>> {
        let mut asking = Vec::new();
        for (members, call) in &calls {
            asking.push(self.leaders.ask(members, call));
        }
        let replies = futures::stream::iter(asking).buffer_unordered(WRITES_AT_ONCE);
        replies.try_collect().await.map_err(|it| it.error)
    }
}

fn to<C>(partition: &Partition, call: C) -> (GroupMembers, C) {
    (partition.into(), call)
}
