//! Keeping a replica that was replaced while it was away, if it has writes that its group has lost.
//!
//! Members notice a fork when they compare what they have committed. One that has been removed in its absence is
//! told nothing more, and its node would just delete it. So the node first asks the partition's new replicas.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::Partition;
use trefoil_log::{Fingerprint, Verdict};
use trefoil_model::{ErrorKind, PartitionId, Result, Severity};

use super::local::LocalReplicas;
use super::set_aside;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::runtime::threads::blocking;

/// How often a node looks whether an operator has taken a kept replica away.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Asks a member what it makes of a former member's log.
#[derive(Serialize, Deserialize)]
struct Conflicts(PartitionId, Fingerprint);

impl Call for Conflicts {
    type Reply = Result<Verdict>;
    const NAME: &'static str = "conflicts";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Conflicts(id, theirs)| async move {
        local.log.judge(id, theirs).await
    });
}

/// What a partition's present replicas make of a former one's log. Fails until half of them have said.
pub(crate) async fn verdict_of_successors(
    peers: &Arc<Peers>,
    partition: &Partition,
    former: Fingerprint,
) -> Result<Verdict> {
    let others = partition.replicas.iter().filter(|it| it.member != peers.me);
    let call = Conflicts(partition.id, former);
    let replies = join_all(others.map(|it| peers.call(it.member.node, &call))).await;
    let asked = replies.len();
    let answers = replies.into_iter().flatten().flatten().filter(|it| *it != Verdict::Behind);
    let answers = Vec::from_iter(answers);
    let verdict = answers.iter().copied().max().unwrap_or(Verdict::Unknown);
    if verdict != Verdict::Forked && 2 * answers.len() < asked {
        let few = "too few of its successors say that they have its entries";
        return Err(ErrorKind::Unavailable.error(few));
    }
    Ok(verdict)
}

impl LocalReplicas {
    /// Whether a replica that no longer belongs here has committed entries that its partition lacks. Fails until
    /// a majority has said. One that stored its own demotion has been following a leader, and need not ask.
    ///
    /// Otherwise, whatever they cannot show that they have is [set aside](set_aside).
    pub(super) async fn has_forked(&self, id: PartitionId) -> Result<bool> {
        let (peers, log, catalog) =
            (&self.context.peers, self.log.clone(), self.catalog.copy.get());
        let me = peers.me;
        let look = move || -> Result<_> {
            let Some(partition) = catalog.partitions().find(|it| it.id == id) else {
                return Ok(None);
            };
            Ok(log.fingerprint_as_voter(id, me)?.map(|own| (partition.clone(), own)))
        };
        let Some((partition, own)) = blocking(look).await? else { return Ok(false) };
        let committed = own.committed;
        let proven = match verdict_of_successors(peers, &partition, own).await? {
            Verdict::Forked => return Ok(true),
            Verdict::Has(index) => Some(index),
            Verdict::Behind | Verdict::Unknown => None,
        };
        let (log, disk) = (self.log.clone(), self.context.disk.clone());
        blocking(move || {
            if proven.is_none() {
                set_aside::keep_folder(&disk, id, committed)?;
            }
            log.keep_tail(id, proven.unwrap_or_default(), &disk.set_aside()).map(|()| false)
        })
        .await
    }

    /// Names such a replica in `status`, and returns once an operator has taken its folder away.
    pub(super) async fn keep_until_taken(&self, id: PartitionId) {
        let dir = self.context.disk.replicas().join(id.to_string());
        let message = format!(
            "node {} keeps {}, since partition {id} has gone on without saved writes that this replica \
             has; copy the data directory to read them, and delete the folder to end this",
            self.context.peers.me.node,
            dir.display()
        );
        tracing::error!("{message}");
        self.kept.lock().insert(id, Severity::Unhealthy.problem("lost_writes", message));
        let is_gone =
            |dir: std::path::PathBuf| blocking(move || matches!(dir.try_exists(), Ok(false)));
        while !is_gone(dir.clone()).await {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        self.kept.lock().remove(&id);
    }
}
