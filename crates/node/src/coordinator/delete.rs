//! A `DELETE`, from the node that took it to its partitions.
//!
//! First each partition's rows are counted and digested at the statement's snapshot, which changes nothing
//! and holds up no write. Then each partition that has any is sent an entry with the count, which is stamped,
//! logged and retried like a write, or else a part of a [transaction](super::transaction) if there are several. Replicas take the count off their digests without reading the rows again.
//! A wrong one would spoil all three, so a majority must have arrived at the same.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Change, Partition, table_was_dropped};
use trefoil_cluster::{Counted, Snapshot};
use trefoil_model::{Content, Deletion, Error, ErrorKind, PartitionId, Result, Stamp, TableId};

use super::write::{Writer, outcome_of_statement};
use crate::catalog::client::CatalogClient;
use crate::net::leaders::PATIENCE;
use crate::replica::delete::Count;
use crate::replica::local::LocalReplicas;

const LOOK_EVERY: Duration = Duration::from_secs(120);
const COUNTS_PER_NODE: usize = 2;
const RETRY_AFTER: Duration = Duration::from_millis(100);

impl Writer {
    pub(crate) async fn count_rows(
        &self,
        Snapshot { stamp, catalog }: &Snapshot,
        table: TableId,
        rows: Deletion,
    ) -> Result<Counted> {
        let entry = catalog.tables.get(&table).ok_or_else(table_was_dropped)?.as_of(*stamp);
        let (partitions, rows) = (entry.partitions_matching(&rows.filter()), Arc::new(rows));
        let counts = Vec::from_iter(
            partitions.into_iter().map(|it| self.count_in(it, rows.clone(), *stamp)),
        );
        let counts = stream::iter(counts).buffer_unordered(COUNTS_PER_NODE * catalog.nodes.len());
        let mut partitions: Vec<_> = counts.try_collect().await?;
        let is_emptied = |it: &Partition| {
            let Deletion { time, tags, listed, .. } = &*rows;
            tags.is_empty()
                && listed.is_empty()
                && time.contains(it.time.first)
                && time.contains(it.time.last)
        };
        let mut mends = entry.short_partitions();
        mends.retain(|&id| partitions.iter().any(|(it, _)| it.id == id && is_emptied(it)));
        partitions.retain(|(it, content)| content.rows > 0 || mends.contains(&it.id));
        Ok(Counted { rows, stamp: *stamp, partitions, mends, sender: None })
    }

    /// Has each partition log the deletion by itself. Once the statement is `abandoned`, nothing more is sent.
    pub(super) async fn delete(
        self: Arc<Self>,
        counted: Counted,
        abandoned: CancellationToken,
    ) -> Result<()> {
        let (total, recovered) = (counted.total() as usize, self.last_recovery());
        let Counted { rows, stamp, partitions, mends, sender } = counted;
        let mut outcomes = Vec::new();
        for (partition, content) in partitions {
            let (rows, counted) = (Deletion::clone(&rows), (stamp, content));
            let logged =
                self.log_delete(&partition, rows, counted, sender.clone(), Some(&abandoned));
            // No leader logs it after a later recovery, since its rows were counted before.
            outcomes.push(logged.await.map(|()| (content.rows as usize, recovered)));
        }
        outcome_of_statement(self.still_done(outcomes), total, "deleted")?;
        self.note_mended(mends).await;
        Ok(())
    }

    /// A partition that a recovery has left short of rows lacks none once it has been emptied.
    pub(super) async fn note_mended(&self, mended: Vec<PartitionId>) {
        if !mended.is_empty()
            && let Err(error) = self.catalog.change(Change::GiveUpFillings(mended)).await
        {
            tracing::warn!("a table that was emptied still counts as incomplete: {error}");
        }
    }

    /// Asks all the replicas, since that of the best layout may be twenty times as quick as another.
    async fn count_in(
        &self,
        partition: Arc<Partition>,
        rows: Arc<Deletion>,
        stamp: Stamp,
    ) -> Result<(Arc<Partition>, Content)> {
        let threshold = self.threshold(&partition, stamp);
        let call = Count { partition: partition.id, rows, stamp, threshold };
        let deadline = Instant::now() + PATIENCE;
        loop {
            let (nodes, replicas) =
                self.latest(&partition, |it| (Vec::from_iter(it.nodes()), it.replicas.len()));
            let mut replies = FuturesUnordered::from_iter(
                nodes.iter().map(|&node| self.ask_replica(node, &nodes, &call)),
            );
            let (mut found, mut why) = (Vec::new(), None::<Error>);
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(content) => {
                        found.push(content);
                        if 2 * found.iter().filter(|it| **it == content).count() > replicas {
                            return Ok((partition, content));
                        }
                    }
                    Err(error) if error.kind == ErrorKind::SnapshotTooOld => {
                        return Err(error.with_hint("It took too long. Delete less time at once."));
                    }
                    Err(error) => why = Some(error),
                }
            }
            if Instant::now() >= deadline {
                let why = why.map_or("they differ".into(), |error| error.message);
                let message =
                    format!("no majority of partition {} counted its rows: {why}", partition.id);
                return Err(ErrorKind::Unavailable.error(message));
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// Merging drops deleted rows once they are below the horizon, and that moves only with a partition's log.
/// So when the time has come, a partition that has had no other write is sent one that changes nothing.
pub(crate) async fn keep_moving_horizons(
    local: Arc<LocalReplicas>,
    client: Arc<CatalogClient>,
    writer: Arc<Writer>,
) -> Result<()> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let mut waiting = Vec::new();
        for replica in local.running() {
            let due = replica.store.view().deletions_expire_at();
            waiting.extend(due.map(|due| (due, replica.partition.lock().clone())));
            tokio::task::consume_budget().await;
        }
        if waiting.is_empty() {
            continue;
        }
        let Ok(now) = client.stamp().await else { continue };
        for (_, partition) in waiting.into_iter().filter(|&(due, _)| due < now) {
            // It is refused if the table is in the trash, and otherwise tried again in the next round.
            let nothing = (Deletion::of_nothing(), (now, Content::default()));
            let _ = writer.log_delete(&partition, nothing.0, nothing.1, None, None).await;
        }
    }
}
