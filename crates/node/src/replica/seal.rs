//! Sealing the quiet partitions that this node leads, and letting its sealed replicas rest.
//!
//! The protocol is the catalog's ([`Phase`]), and all its state is there: a new leader that finds a
//! partition closing just carries on. Stamps wait for each change of the catalog, so one task does
//! this for the whole node, and makes one change a round. Reopening is in [lead](super::lead).

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use trefoil_catalog::{Catalog, Partition, Phase, Transition, is_current};
use trefoil_model::Result;

use super::Replica;
use super::local::LocalReplicas;
use crate::catalog::client::CatalogClient;
use crate::net::peers::Ping;

const ROUND: Duration = Duration::from_millis(500);
/// After a change it rests for so many times as long as that took, so that a slow catalog has time for writes.
const REST_PER_CHANGE: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(10);
const STRAGGLERS_EVERY: Duration = Duration::from_secs(5);
const FENCES_AT_ONCE: usize = 256;
/// A replica that is awake costs processor time. With more of them than this, as while history is loaded,
/// a node seals the windows of the past and the future much sooner.
const CROWDED: usize = 2048;
const SEAL_AFTER_IF_CROWDED: Duration = Duration::from_secs(3);

/// Seals each partition once its leader has seen no write for the time `after`.
pub(crate) async fn keep_sealing(
    local: Arc<LocalReplicas>,
    client: Arc<CatalogClient>,
    after: Duration,
) -> Result<()> {
    let (mut catalog, mut rest) = (Arc::<Catalog>::default(), ROUND);
    loop {
        tokio::time::sleep(rest).await;
        let before = std::mem::replace(&mut catalog, client.copy.get());
        let changed: HashSet<_> =
            catalog.partitions_changed_since(&before).map(|it| it.id).collect();
        let awake =
            local.running_where(|it| !it.is_resting.load(Relaxed) || changed.contains(&it.id));
        let is_crowded = awake.len() > CROWDED;
        // If the wall clock is wrong, a current window is merely sealed and reopened more often.
        let now = local.context.peers.running_clock.reading().wall;
        let mut due = Vec::new();
        for replica in awake {
            let key = replica.partition.lock().key();
            let Some(partition) = catalog.partition(key) else { continue };
            replica.rest_if_sealed(partition);
            if partition.seal().is_none() {
                let is_urgent = is_crowded && !is_current(partition.time, now);
                let after = if is_urgent { after.min(SEAL_AFTER_IF_CROWDED) } else { after };
                due.push(replica.step_towards_seal(partition.clone(), after));
            }
        }
        let steps = futures::stream::iter(due).buffer_unordered(FENCES_AT_ONCE);
        let steps: Vec<_> = steps.filter_map(std::future::ready).collect().await;
        let began = tokio::time::Instant::now();
        if !steps.is_empty()
            && let Err(error) = client.make_transitions(steps).await
        {
            tracing::debug!("cannot seal quiet partitions yet: {error}");
        }
        rest = (began.elapsed() * REST_PER_CHANGE).clamp(ROUND, LONGEST_REST);
    }
}

/// Wakes each sleeping group that this node leads, if a member that it left behind answers again. One
/// that slept through an election never stands for another, and so nothing else would bring it level.
pub(crate) async fn keep_fetching_stragglers(local: Arc<LocalReplicas>) -> Result<()> {
    let peers = &local.context.peers;
    loop {
        tokio::time::sleep(STRAGGLERS_EVERY).await;
        let mut left_behind = BTreeMap::<_, Vec<_>>::new();
        for replica in local.running_where(|it| it.is_resting.load(Relaxed)) {
            let status = replica.group.status();
            let status = status.borrow();
            for member in status.lagging.iter().filter(|_| status.leading && status.asleep) {
                left_behind.entry(*member).or_default().push(replica.group.clone());
            }
        }
        for (member, groups) in left_behind {
            if peers.knows(member) && peers.call(member.node, &Ping).await.is_ok() {
                groups.iter().for_each(|group| group.wake());
            }
        }
    }
}

impl Replica {
    /// A replica that is short of the seal keeps ticking, so that it finds a leader to catch up from.
    fn rest_if_sealed(&self, partition: &Partition) {
        let applied = self.progress.borrow().applied;
        let may_rest = partition.seal().is_some_and(|fence| fence.is_passed_by(applied));
        if self.is_resting.swap(may_rest, Relaxed) != may_rest {
            self.group.rest(may_rest);
        }
    }

    async fn step_towards_seal(
        self: Arc<Self>,
        partition: Arc<Partition>,
        after: Duration,
    ) -> Option<Transition> {
        if !self.group.status().borrow().leading {
            // Writes go to the leader, so a new one does not know how long they have paused.
            self.inbox.note_activity();
            return None;
        }
        match partition.phase {
            Phase::Open { .. } => {
                (self.inbox.quiet_for()? >= after).then(|| partition.to_closing())
            }
            Phase::Closing => Some(partition.to_sealed(self.committed_fence().await.ok()?)),
            Phase::Sealed(_) => None,
        }
    }
}
