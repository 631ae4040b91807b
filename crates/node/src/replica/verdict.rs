//! Finding out what came of a write.
//!
//! Most writes are done once they are logged. But only applying tells how many rows `DO NOTHING` added, whether a
//! later [attempt](trefoil_model::Attempt) came first, and whether rows collide or keep too much text.
//! The [`Verdict`] is a
//! function of the log, and is kept with the memory of retries. So any replica can give it, after any restart or copy.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trefoil_model::{Error, ErrorKind, LogIndex, NodeId, PartitionId, Result, WriteId};
use trefoil_store::Verdict;

use super::Replica;
use super::lead::APPLYING_PATIENCE;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::PATIENCE;
use crate::net::peers::Peers;
use crate::runtime::threads::blocking;

/// A leader applies a small write well within this, and can then give the verdict in its reply.
const LEADERS_PATIENCE: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Asks a replica about a write that is committed at an index.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetVerdict(pub PartitionId, pub WriteId, pub LogIndex);

impl Call for GetVerdict {
    /// `None` if it is still at work on that entry or earlier ones.
    type Reply = Result<Option<Verdict>>;
    const NAME: &'static str = "verdict";
    const TIMEOUT: Duration = Duration::from_secs(30);
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, GetVerdict(partition, id, index)| async move {
        let replica = local.counted_replica(partition).await?;
        let before = replica.store.view().last_write();
        match replica.wait_until(|applied| applied.index >= index, APPLYING_PATIENCE).await {
            Err(_) if replica.store.view().last_write() > before => return Ok(None),
            Err(_) if replica.activity.is_computing().await => return Ok(None),
            outcome => outcome?,
        }
        let verdict = verdict_in(&replica, id).await;
        verdict
            .map(Some)
            .ok_or_else(|| replica.unavailable("has another entry in the write's place"))
    });
}

/// The verdict on a write that a leader has just committed, if it has that soon.
pub(super) async fn if_prompt(
    leader: &Arc<Replica>,
    id: WriteId,
    index: LogIndex,
) -> Option<Verdict> {
    leader.wait_until(|applied| applied.index >= index, LEADERS_PATIENCE).await.ok()?;
    leader.store.verdict_unless_busy(id)
}

async fn verdict_in(replica: &Arc<Replica>, id: WriteId) -> Option<Verdict> {
    let replica = replica.clone();
    blocking(move || replica.store.verdict(id)).await
}

/// Whether a leader can tell that every replica would ignore a write, so that it is refused and not logged.
pub(super) async fn is_superseded(leader: &Arc<Replica>, id: WriteId) -> bool {
    leader.up_to_date_view().await.is_some()
        && verdict_in(leader, id).await == Some(Verdict::Superseded)
}

pub(crate) fn attempt_is_stale() -> Error {
    ErrorKind::InvalidParameter
        .error("an ATTEMPT with the same digits and a higher number has been saved")
        .with_hint("If these rows are still wanted, send them with a higher number.")
}

impl GetVerdict {
    /// The first answer of any of these nodes.
    pub async fn ask(&self, peers: &Arc<Peers>, nodes: &[NodeId]) -> Result<Verdict> {
        let ask = |node: NodeId| async move {
            let mut deadline = Instant::now() + PATIENCE;
            loop {
                match peers.call(node, self).await.unwrap_or_else(|failure| Err(failure.into())) {
                    Ok(Some(verdict)) => return Ok(verdict),
                    Ok(None) => deadline = Instant::now() + PATIENCE,
                    Err(error) if Instant::now() > deadline => return Err(error),
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
        };
        let asking = Vec::from_iter(nodes.iter().copied().map(ask).map(Box::pin));
        select_ok(asking).await.map(|(verdict, _)| verdict)
    }
}
