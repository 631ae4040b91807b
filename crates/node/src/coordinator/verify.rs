//! `verify`: every replica of a partition recomputes its content at one log position.
//!
//! The leader appends a mark. Each replica keeps the view that it had when it applied the mark, and
//! audits that view while later writes go on. Damage that it finds, or that was found and repaired
//! since the last `verify`, is its result.

use std::sync::Arc;

use futures::future::join_all;
use trefoil_catalog::Partition;
use trefoil_model::{ErrorKind, MemberId, ReplicaAudit};

use crate::net::leaders::{GroupMembers, Leaders};
use crate::replica::audit::{AuditAt, outvote};
use crate::replica::lead::Mark;

/// One result for each replica of the partition.
pub(crate) async fn verify(leaders: Arc<Leaders>, partition: Arc<Partition>) -> Vec<ReplicaAudit> {
    let mark = leaders.ask(&GroupMembers::from(&*partition), &Mark(partition.id)).await;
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
