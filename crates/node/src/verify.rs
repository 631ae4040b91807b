//! `verify`: every replica of a partition recomputes its content at one log position.
//!
//! The leader appends a mark. Each replica keeps the view that it had when it applied the mark, and
//! audits that view while later writes go on.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::Partition;
use trefoil_model::{Audit, LogIndex, PartitionId, ReplicaAudit, Result};

use crate::net::call::{Call, Handlers};
use crate::net::leaders::{Electorate, Leaders};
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
        let view = host.replica(partition).await?.marked_view(index, PATIENCE).await?;
        host.workshop.audits.run(move || view.audit()).await
    });
}

/// One result for each replica of the partition.
pub(crate) async fn verify(leaders: Arc<Leaders>, partition: Arc<Partition>) -> Vec<ReplicaAudit> {
    let mark = leaders.ask(&Electorate::from(&*partition), &Mark(partition.id)).await;
    let audit = async |node| {
        let outcome = match &mark {
            Ok(index) => {
                let call = AuditAt { partition: partition.id, index: *index };
                leaders.peers.call(node, &call).await.unwrap_or_else(|failure| Err(failure.into()))
            }
            Err(unconfirmed) => Err(unconfirmed.error.clone()),
        };
        ReplicaAudit { partition: partition.id, node, index: mark.as_ref().ok().copied(), outcome }
    };
    join_all(partition.nodes().map(audit)).await
}
