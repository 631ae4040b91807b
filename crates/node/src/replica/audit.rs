//! A replica's part in being compared with its peers: its content at a mark in the log, and who is outvoted.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Audit, LogIndex, NodeId, PartitionId, Result};
use trefoil_store::View;

use super::Replica;
use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::replica::damage::Outvote;

/// How long a replica may take to reach the mark.
const PATIENCE: Duration = Duration::from_secs(30);

/// Has a replica recompute its content as of the mark at `index`.
#[derive(Serialize, Deserialize)]
pub(crate) struct AuditAt {
    pub partition: PartitionId,
    pub index: LogIndex,
}

/// Asks which digest a replica had kept as of the mark at `index`. It reads no file.
#[derive(Serialize, Deserialize)]
pub(crate) struct DigestAt {
    pub partition: PartitionId,
    pub index: LogIndex,
}

/// Has a new replica give its digest as of the mark at `index`, once its files [bear that out](trefoil_store::Replica::vouch_for).
#[derive(Serialize, Deserialize)]
pub(crate) struct VouchAt {
    pub partition: PartitionId,
    pub index: LogIndex,
    pub by_rows: bool,
}

impl Call for VouchAt {
    type Reply = Result<u128>;
    const NAME: &'static str = "vouch";
    const TIMEOUT: Duration = AuditAt::TIMEOUT;
}

impl Call for DigestAt {
    type Reply = Result<u128>;
    const NAME: &'static str = "digest";
}

impl Call for AuditAt {
    type Reply = Result<Audit>;
    const NAME: &'static str = "audit";
    const TIMEOUT: Duration = Duration::from_secs(6 * 3600);
}

pub(crate) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, DigestAt { partition, index }| async move {
        Ok(local.replica(partition).await?.marked_view(index, PATIENCE).await?.digest())
    });
    handlers.serve(local, |local, AuditAt { partition, index }| {
        examine(local, (partition, index), |_, view| view.audit())
    });
    handlers.serve(local, |local, VouchAt { partition, index, by_rows }| {
        examine(local, (partition, index), move |replica, view| {
            let digest = replica.store.vouch_for(view, by_rows)?;
            // Sorting checks the rows, and this copy needs no sorting.
            if !by_rows && !replica.store.has_read_all() && !replica.is_unsorted() {
                replica.suspicion.notify_one();
            }
            Ok(digest)
        })
    });
}

/// Reads a replica as of a mark. Damage that it has come across meanwhile counts as well.
async fn examine<T: Send + 'static>(
    local: Arc<LocalReplicas>,
    (partition, index): (PartitionId, LogIndex),
    read: impl FnOnce(&Replica, &View) -> Result<T> + Send + 'static,
) -> Result<T> {
    let replica = local.replica(partition).await?;
    let (view, own) = (replica.marked_view(index, PATIENCE).await, replica.clone());
    let outcome = match view {
        Ok(view) => local.context.audits.run(move || read(&own, &view)).await,
        Err(error) => Err(error),
    };
    replica.confess().await.map_or(outcome, Err)
}

/// Has any replica repaired whose content at `index` differs from that of a majority.
pub(crate) async fn outvote<T: PartialEq>(
    peers: &Arc<Peers>,
    partition: PartitionId,
    index: LogIndex,
    contents: &[(NodeId, T)],
    is_reported: bool,
) {
    for node in outvoted(contents) {
        let why = format!("at entry {index} it differed from the other replicas, which agreed");
        let _ = peers.call(node, &Outvote { partition, why, is_reported }).await;
    }
}

fn outvoted<T: PartialEq>(contents: &[(NodeId, T)]) -> Vec<NodeId> {
    let is_held_by_most = |content: &T| {
        contents.iter().filter(|(_, other)| other == content).count() > contents.len() / 2
    };
    let (most, rest): (Vec<_>, Vec<_>) = contents.iter().partition(|(_, one)| is_held_by_most(one));
    if most.is_empty() { Vec::new() } else { rest.iter().map(|(node, _)| *node).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_can_outvote_a_replica() {
        for (digests, expected) in [
            (&[7, 7, 7][..], None),
            (&[7, 8, 7], Some(NodeId(2))),
            (&[7, 8, 9], None),
            (&[7, 8], None),
            (&[7], None),
        ] {
            let contents: Vec<_> = (1..).map(NodeId).zip(digests).collect();
            assert_eq!(outvoted(&contents), Vec::from_iter(expected), "{digests:?}");
        }
    }
}
