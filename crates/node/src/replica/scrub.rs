//! Looking for damage before a query or a rebuild does.
//!
//! A pass takes the node's replicas one at a time. It compares the digest that each has kept with
//! its peers', which reads no file, and then recomputes each segment's digest from its rows. After
//! each file it rests, so that it takes a fixed share of one thread however much there is to read.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use trefoil_catalog::Partition;
use trefoil_model::{LogIndex, NodeId, PartitionId, ReplicaState, Result};
use trefoil_store::Scrub;

use super::host::Host;
use super::lead::Mark;
use super::roster::Inspect;
use crate::net::leaders::{Electorate, Leaders};
use crate::verify::{DigestAt, outvote};

/// It rests for this many times as long as it has worked.
const REST: u32 = 19;
/// Files are most often swapped while their node is stopped, so digests are compared this soon.
const FIRST_COMPARISON_AFTER: Duration = Duration::from_secs(5);
/// The first pass comes this many times sooner, or a node that is often restarted would make none.
const FIRST_PASS_SOONER: u32 = 6;
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn keep_scrubbing(
    host: Arc<Host>,
    leaders: Arc<Leaders>,
    interval: Duration,
) -> Result<()> {
    let interval = interval.max(SHORTEST_INTERVAL);
    sleep(FIRST_COMPARISON_AFTER.min(interval)).await;
    for id in running(&host) {
        compare_with_peers(&host, &leaders, id).await;
    }
    sleep(interval / FIRST_PASS_SOONER).await;
    loop {
        let next_pass = sleep(interval);
        for id in running(&host) {
            compare_with_peers(&host, &leaders, id).await;
            scrub(&host, id).await;
        }
        next_pass.await;
    }
}

/// In an order that differs from one process to the next. Only ids are held while the scrub waits,
/// since a replica cannot be removed until everyone has let go of it.
fn running(host: &Host) -> Vec<PartitionId> {
    host.running().iter().map(|replica| replica.id).collect()
}

async fn scrub(host: &Host, id: PartitionId) -> Option<()> {
    let mut next = Some(Scrub::default());
    while let Some(mut scrub) = next {
        let view = host.member_of(id).ok()?.view(None, Duration::ZERO).await.ok()?;
        let step = move || {
            let started = Instant::now();
            // The store's alarm passes on any damage.
            let has_more = scrub.step(&view).unwrap_or(false);
            (has_more.then_some(scrub), started.elapsed())
        };
        let (unfinished, took) = host.workshop.audits.run(step).await;
        sleep(took * REST).await;
        next = unfinished;
    }
    host.member_of(id).ok()?.discard_abandoned_copies().await;
    Some(())
}

async fn compare_with_peers(host: &Host, leaders: &Leaders, id: PartitionId) {
    let Ok(partition) = host.member_of(id).map(|replica| replica.partition.lock().clone()) else {
        return;
    };
    if let Some((index, digests)) = kept_digests(leaders, &partition).await {
        outvote(&leaders.peers, id, index, &digests, false).await;
    }
}

/// Every replica's digest at one log position, if all are in service. A quiet partition's replicas
/// are at one already, so its log is left in peace.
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
    let (indexes, digests): (Vec<_>, Vec<_>) = reports.into_iter().collect::<Option<_>>()?;
    if indexes.iter().all(|&index| index == indexes[0]) {
        return Some((*indexes.first()?, digests));
    }

    let index = leaders.ask(&Electorate::from(partition), &Mark(id)).await.ok()?;
    let digest = async |node| {
        Some((node, peers.call(node, &DigestAt { partition: id, index }).await.ok()?.ok()?))
    };
    Some((index, join_all(partition.nodes().map(digest)).await.into_iter().collect::<Option<_>>()?))
}
