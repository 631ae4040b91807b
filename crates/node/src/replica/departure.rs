//! The one rule for giving up a replica: its partition must show that it has the replica's entries.
//!
//! Members notice a fork when they compare what they have committed. But one that has been removed, is damaged or is
//! on a retired disk may never do so. So its node asks the partition's other replicas before it lets the files go.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::Partition;
use trefoil_log::{Fingerprint, Log, Remains, Verdict};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, MemberId, PartitionId, Result, Severity};
use trefoil_store::{Owner, Reach};

use super::local::LocalReplicas;
use super::set_aside;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::runtime::threads::blocking;

/// How often a node looks whether an operator has taken a kept replica away.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Asks a member what it makes of a former member's log, and says whose that is, if known.
#[derive(Serialize, Deserialize)]
struct Conflicts(PartitionId, Fingerprint, Option<MemberId>);

impl Call for Conflicts {
    type Reply = Result<Verdict>;
    const NAME: &'static str = "conflicts";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Conflicts(id, theirs, member)| async move {
        local.log.judge(id, theirs, member).await
    });
}

/// The log of a replica that is to be given up.
#[derive(Clone)]
pub(crate) enum FormerLog {
    Whole(Arc<Log>),
    Damaged(Arc<Remains>),
}

impl FormerLog {
    /// Keeps a group's entries after `index` in `dir`. Blocks.
    pub fn keep_tail(&self, group: PartitionId, index: LogIndex, dir: &Path) -> Result<()> {
        match self {
            Self::Whole(log) => log.keep_tail(group, index, dir),
            Self::Damaged(remains) => remains.keep_tail(group, index, dir),
        }
    }
}

/// What a partition's other replicas make of one that is to be deleted or replaced, and how far that one had got.
/// Fails until half of them have said. Its files must be kept unless that is [`Verdict::Has`].
///
/// Without a `log`, it goes by the last entry that was flushed to the `folder`.
pub(crate) async fn compare_with_successors(
    peers: &Arc<Peers>,
    partition: &Partition,
    (member, log): (Option<MemberId>, Option<FormerLog>),
    folder: PathBuf,
) -> Result<(Verdict, LogPosition)> {
    let owner = Owner { cluster: peers.cluster.0, partition: partition.id };
    let read = move || {
        if let Some(FormerLog::Whole(log)) = &log
            && let Some(logged) = log.fingerprint(owner.partition)?
        {
            return Ok(logged);
        }
        let flushed = match Reach::read(&folder, owner) {
            Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
            reach => reach.unwrap_or_default().position,
        };
        match log {
            Some(FormerLog::Damaged(remains)) => remains.fingerprint(owner.partition, flushed),
            _ => Ok(Fingerprint::at(flushed)),
        }
    };
    let former = blocking(read).await?;
    let committed = former.committed;
    let others = partition.replicas.iter().filter(|it| it.member != peers.me);
    let call = Conflicts(partition.id, former, member);
    let replies = join_all(others.map(|it| peers.call(it.member.node, &call))).await;
    let asked = replies.len();
    let answers = replies.into_iter().flatten().flatten().filter(|it| *it != Verdict::Behind);
    let answers = Vec::from_iter(answers);
    let verdict = answers.iter().copied().max().unwrap_or(Verdict::Unknown);
    if verdict != Verdict::Forked && 2 * answers.len() < asked {
        let few = "too few of its successors say that they have its entries";
        return Err(ErrorKind::Unavailable.error(few));
    }
    Ok((verdict, committed))
}

impl LocalReplicas {
    /// Whether a voter that no longer belongs here has committed entries that its partition lacks. Fails until
    /// its successors have said.
    ///
    /// Otherwise, whatever they cannot show that they have is [set aside](set_aside). No write has been
    /// confirmed on the word of a replica without a vote, so its uncommitted entries are not.
    pub(super) async fn has_forked(&self, id: PartitionId) -> Result<bool> {
        let (peers, catalog) = (&self.context.peers, self.catalog.copy.get());
        let find = move || catalog.partitions().find(|it| it.id == id).cloned();
        let Some(partition) = blocking(find).await else { return Ok(false) };
        let (log, disk, me) = (self.log.clone(), self.context.disk.clone(), peers.me);
        let folder = disk.replicas().join(id.to_string());
        let own = (Some(me), Some(FormerLog::Whole(log.clone())));
        let (verdict, committed) = compare_with_successors(peers, &partition, own, folder).await?;
        blocking(move || {
            let proven = match (verdict, log.has_voter(id, me)?) {
                (Verdict::Forked, true) => return Ok(true),
                (Verdict::Has(index), true) => index,
                (Verdict::Has(_), false) => return Ok(false),
                _ => set_aside::keep_folder(&disk, id, committed).map(|()| LogIndex(0))?,
            };
            log.keep_tail(id, proven, &disk.set_aside()).map(|()| false)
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
