//! `verify`: every replica of a partition recomputes its content at one log position.
//!
//! The leader appends a mark. Each replica keeps the view that it had when it applied the mark, and
//! audits that view while later writes go on. Damage that it finds, or that was found and repaired
//! since the last `verify`, is its result.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::Partition;
use trefoil_model::{
    Audit, ErrorKind, LogIndex, MemberId, NodeId, PartitionId, ReplicaAudit, Result,
};

use crate::net::call::{Call, Handlers};
use crate::net::leaders::{Electorate, Leaders};
use crate::net::peers::Peers;
use crate::replica::damage::Outvote;
use crate::replica::host::Host;
use crate::replica::lead::Mark;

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

impl Call for DigestAt {
    type Reply = Result<u128>;
    const NAME: &'static str = "digest";
}

impl Call for AuditAt {
    type Reply = Result<Audit>;
    const NAME: &'static str = "audit";
    const TIMEOUT: Duration = Duration::from_secs(6 * 3600);
}

pub(crate) fn serve(host: &Arc<Host>, handlers: &mut Handlers) {
    handlers.serve(host, |host, DigestAt { partition, index }| async move {
        Ok(host.replica(partition).await?.marked_view(index, PATIENCE).await?.digest())
    });
    handlers.serve(host, |host, AuditAt { partition, index }| async move {
        let replica = host.replica(partition).await?;
        let outcome = match replica.marked_view(index, PATIENCE).await {
            Ok(view) => host.workshop.audits.run(move || view.audit()).await,
            Err(error) => Err(error),
        };
        replica.confess().await.map_or(outcome, Err)
    });
}

/// One result for each replica of the partition.
pub(crate) async fn verify(leaders: Arc<Leaders>, partition: Arc<Partition>) -> Vec<ReplicaAudit> {
    let mark = leaders.ask(&Electorate::from(&*partition), &Mark(partition.id)).await;
    let audit = async |member: MemberId| {
        let node = member.node;
        let outcome = match &mark {
            // Its node would answer for the successor that is being built there, which does not count.
            _ if !leaders.peers.knows(member) => {
                Err(ErrorKind::Unavailable.error("the replica was lost with an earlier disk"))
            }
            Ok(index) => {
                let call = AuditAt { partition: partition.id, index: *index };
                leaders.peers.call(node, &call).await.unwrap_or_else(|failure| Err(failure.into()))
            }
            Err(unconfirmed) => Err(unconfirmed.error.clone()),
        };
        ReplicaAudit { partition: partition.id, node, index: mark.as_ref().ok().copied(), outcome }
    };
    let audits = join_all(partition.replicas.iter().map(|replica| audit(replica.member))).await;
    let content = |audit: &ReplicaAudit| Some((audit.node, *audit.outcome.as_ref().ok()?));
    if let (Ok(index), Some(all)) = (mark, audits.iter().map(content).collect::<Option<Vec<_>>>()) {
        outvote(&leaders.peers, partition.id, index, &all, true).await;
    }
    audits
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
