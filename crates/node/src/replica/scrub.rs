//! Looking for damage before a query or a rebuild does.
//!
//! A pass takes the node's replicas one at a time. It compares the digest that each has kept with
//! its peers', which reads no file, and then recomputes each segment's digest from its rows. After
//! each file it rests, so that it takes a fixed share of one thread however much there is to read. A pass
//! may take weeks, so it leaves a bookmark, and goes on from there after a restart.
//!
//! A replica that the others outvote is replaced. Replicas that differ without a majority are *disputed*, and
//! serve nothing until there is one.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trefoil_catalog::Partition;
use trefoil_model::{LogIndex, NodeId, PartitionId, ReplicaState, Result};
use trefoil_store::Scrub;

use super::audit::{DigestAt, outvote};
use super::lead::Mark;
use super::local::LocalReplicas;
use super::roster::Inspect;
use crate::disk::Disk;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{GroupMembers, Leaders};
use crate::runtime::threads::blocking;

/// It rests for this many times as long as it has worked.
const REST: u32 = 19;
/// Files are most often swapped while their node is stopped, so digests are compared this soon.
const FIRST_COMPARISON_AFTER: Duration = Duration::from_secs(5);
/// The first pass comes this many times sooner, or a node that is often restarted would make none.
const FIRST_PASS_SOONER: u32 = 6;
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);

/// Tells a replica that it differs from a peer, and that no third could say which is right.
#[derive(Serialize, Deserialize)]
struct Dispute(PartitionId);

impl Call for Dispute {
    type Reply = ();
    const NAME: &'static str = "dispute";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Dispute(id)| async move {
        if local.member_of(id).is_ok_and(|replica| !replica.is_disputed.swap(true, Relaxed)) {
            tracing::error!("the replicas of partition {id} differ, and no two agree");
        }
    });
}

pub(crate) async fn keep_scrubbing(
    local: Arc<LocalReplicas>,
    leaders: Arc<Leaders>,
    interval: Duration,
) -> Result<()> {
    let interval = interval.max(SHORTEST_INTERVAL);
    let pause = FIRST_COMPARISON_AFTER.min(interval);
    let passes = async {
        let mut bookmark = Bookmark::load(&local.context.disk).await;
        let is_resuming = bookmark.last_done.is_some();
        sleep(pause + if is_resuming { Duration::ZERO } else { interval / FIRST_PASS_SOONER })
            .await;
        local.until_all_started().await;
        loop {
            let next_pass = sleep(interval);
            for id in running(&local) {
                if Some(id) > bookmark.last_done {
                    compare_with_peers(&local, &leaders, id).await;
                    scrub(&local, id).await;
                    bookmark.advance(id).await;
                }
            }
            bookmark.clear().await;
            next_pass.await;
        }
    };
    tokio::join!(keep_comparing(&local, &leaders, pause), passes).1
}

/// Oldest first. Only ids are held while the scrub waits, since a replica cannot be removed until everyone
/// has let go of it.
fn running(local: &LocalReplicas) -> Vec<PartitionId> {
    let mut ids = Vec::from_iter(local.running().iter().map(|replica| replica.id));
    ids.sort_unstable();
    ids
}

/// How far the pass has come. Its file holds a partition's id as text, and is there only during a pass.
///
/// Losing it only has replicas checked twice. So it is never synced, and its errors are ignored.
struct Bookmark {
    file: PathBuf,
    last_done: Option<PartitionId>,
}

impl Bookmark {
    async fn load(disk: &Disk) -> Self {
        let file = disk.root().join("scrub");
        blocking(move || {
            let id = fs::read_to_string(&file).ok().and_then(|text| text.trim().parse().ok());
            Self { file, last_done: id.map(PartitionId) }
        })
        .await
    }

    async fn advance(&mut self, done: PartitionId) {
        self.last_done = Some(done);
        let file = self.file.clone();
        let _ = blocking(move || fs::write(file, format!("{done}\n"))).await;
    }

    async fn clear(&mut self) {
        self.last_done = None;
        let file = self.file.clone();
        let _ = blocking(move || fs::remove_file(file)).await;
    }
}

async fn scrub(local: &LocalReplicas, id: PartitionId) -> Option<()> {
    let mut next = Some(Scrub::default());
    while let Some(mut scrub) = next {
        let view = local.member_of(id).ok()?.view(None, Duration::ZERO).await.ok()?;
        let step = move || {
            let started = Instant::now();
            // The store's alarm passes on any damage.
            let has_more = scrub.step(&view).unwrap_or(false);
            (has_more.then_some(scrub), started.elapsed())
        };
        let (unfinished, took) = local.context.audits.run(step).await;
        sleep(took * REST).await;
        next = unfinished;
    }
    local.member_of(id).ok()?.discard_abandoned_copies().await;
    Some(())
}

/// Compares every replica soon after the start, and again and again any that could not be, or is disputed.
async fn keep_comparing(local: &LocalReplicas, leaders: &Leaders, pause: Duration) {
    sleep(pause).await;
    let mut due = running(local);
    loop {
        let mut left = Vec::new();
        for id in due {
            left.extend((!compare_with_peers(local, leaders, id).await).then_some(id));
        }
        sleep(pause).await;
        let disputed =
            local.running_where(|it| it.is_disputed.load(Relaxed) && !left.contains(&it.id));
        left.extend(disputed.iter().map(|replica| replica.id));
        due = left;
    }
}

/// Says whether that is done, which it is not while this replica or all its peers are away.
async fn compare_with_peers(local: &LocalReplicas, leaders: &Leaders, id: PartitionId) -> bool {
    let Ok(partition) = local.member_of(id).map(|replica| replica.partition.lock().clone()) else {
        return true;
    };
    let peers = &leaders.peers;
    let settle = || local.member_of(id).inspect(|it| it.is_disputed.store(false, Relaxed)).is_ok();
    if partition.nodes().count() < 2 {
        return settle();
    }
    let Some((index, digests)) = kept_digests(leaders, &partition).await else { return false };
    outvote(peers, id, index, &digests, false).await;
    let is_shared = |(_, digest): &&(NodeId, u128)| {
        2 * digests.iter().filter(|(_, other)| other == digest).count() > digests.len()
    };
    let most = Vec::from_iter(digests.iter().filter(is_shared).map(|(node, _)| *node));
    if most.is_empty() {
        let dispute = Dispute(id);
        join_all(digests.iter().map(|(node, _)| peers.call(*node, &dispute))).await;
    }
    most.contains(&peers.me.node) && settle()
}

/// The digests at one log position of the replicas that are in service, if there are two. A quiet
/// partition's replicas are at one already, so its log is left in peace.
///
/// Digests that differ count only at a new entry. Replicas that have both applied that have the same log,
/// whereas one that holds entries which the others have lost differs from them and is right.
async fn kept_digests(
    leaders: &Leaders,
    partition: &Partition,
) -> Option<(LogIndex, Vec<(NodeId, u128)>)> {
    let (peers, id) = (&leaders.peers, partition.id);
    let inspect = async |node| {
        let report = peers.call(node, &Inspect { partition: id, revision: 0 }).await.ok()?.ok()?;
        let is_whole = matches!(report.state, ReplicaState::Ready | ReplicaState::Sorting);
        is_whole.then_some((report.stats.applied, (node, report.stats.digest)))
    };
    let reports = join_all(partition.nodes().map(inspect)).await;
    let (indexes, digests): (Vec<_>, Vec<_>) = reports.into_iter().flatten().unzip();
    let [(_, first), _, ..] = digests[..] else { return None };
    if indexes.iter().all(|&it| it == indexes[0]) && digests.iter().all(|&(_, it)| it == first) {
        return Some((indexes[0], digests));
    }

    let index = leaders.ask(&GroupMembers::from(partition), &Mark(id)).await.ok()?;
    let digest = async |&(node, _): &(NodeId, u128)| {
        Some((node, peers.call(node, &DigestAt { partition: id, index }).await.ok()?.ok()?))
    };
    Some((index, join_all(digests.iter().map(digest)).await.into_iter().collect::<Option<_>>()?))
}
