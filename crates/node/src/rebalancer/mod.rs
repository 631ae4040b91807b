//! Seeing repairs through, on whichever node leads the catalog.
//!
//! The rebalancer watches which nodes answer and how full they are, asks [`plan_repairs`] what to begin, and
//! takes each move that the catalog shows one stage further. It keeps nothing that a successor would need,
//! and two rebalancers at once do no harm: every step and every roster names the revision that it was made for.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use trefoil_catalog::{
    Action, Catalog, Change, Health, LossCosts, Partition, Plan, REPLICAS, Step, plan_repairs,
};
use trefoil_log::Roster;
use trefoil_model::{ErrorKind, MemberId, NodeId, PartitionId, ReplicaState, Result, Task};

use self::disks::Disks;
use self::stuck::{Headway, Stuck};
use crate::catalog::client::CatalogClient;
use crate::catalog::voter::Voter;
use crate::findings::{Findings, keep_judging_zones};
use crate::net::leaders::{GroupMembers, Leaders};
use crate::queries::GetLossCosts;
use crate::replica::audit::{DigestAt, VouchAt};
use crate::replica::damage::Suspect;
use crate::replica::lead::Mark;
use crate::replica::roster::{Inspect, Steer};
use crate::runtime::threads::blocking;

const ROUND: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// By then a node that was lost has heard what was moved, and has reported its spares.
const RETURN_TAKES: Duration = Duration::from_secs(5);
/// For how long it goes by the same [`LossCosts`], and how many nodes it asks for them.
const COSTS_LIFE: Duration = Duration::from_secs(60);
const COSTS_SAMPLE: usize = 32;

pub(crate) struct Rebalancer {
    pub voter: Arc<Voter>,
    pub catalog: Arc<CatalogClient>,
    pub leaders: Arc<Leaders>,
    pub grace: Duration,
    pub findings: Arc<Mutex<Findings>>,
}

impl Rebalancer {
    pub async fn run(self) -> Result<()> {
        let (me, mut catalog) = (self.leaders.peers.me, self.catalog.copy.watch());
        loop {
            let has_seat =
                |it: &Arc<Catalog>| it.voters.contains(&me) || it.leaving_voters.contains(&me);
            drop(catalog.wait_for(has_seat).await);
            tokio::time::sleep(ROUND).await;
            tokio::select! {
                biased;
                () = self.serve_while_leading() => {}
                () = keep_judging_zones(&self.findings, &self.leaders.peers, &self.catalog.copy) => {}
            }
            *self.findings.lock() = Findings::default();
        }
    }

    async fn serve_while_leading(&self) {
        let (mut absences, mut stuck) = (Absences::default(), Stuck::default());
        let (mut planned_for, mut costs, mut disks) = (None, None, Disks::default());
        let (mut moves, mut moving) = (JoinSet::new(), HashSet::<PartitionId>::new());
        let (mut seen, mut unfinished) = (Arc::<Catalog>::default(), BTreeSet::new());
        while self.voter.role().1 {
            let catalog = self.catalog.copy.get();
            let mut health =
                absences.observe(self.silent_nodes(&catalog), Instant::now(), self.grace);
            health.stuck.extend(stuck.nodes(Instant::now()));
            disks.add_to(&mut health, &self.leaders.peers, &catalog).await;
            let situation = (catalog.revision(), health.clone());
            let mut steps = Vec::new();
            if planned_for.as_ref() != Some(&situation) {
                let plan = self.plan(&catalog, &health, &mut costs).await;
                (steps, self.findings.lock().held_back) = (plan.steps, plan.held_back);
                planned_for = steps.is_empty().then_some(situation);
            }

            let is_moving = |it: &&Arc<Partition>| it.incoming.is_some() || it.unsettled;
            unfinished.extend(
                catalog.partitions_changed_since(&seen).filter(is_moving).map(|it| it.key()),
            );
            unfinished.retain(|&key| catalog.partition(key).filter(is_moving).is_some());
            seen = catalog.clone();
            for partition in unfinished.iter().filter_map(|&key| catalog.partition(key)) {
                if moving.insert(partition.id) {
                    let members = partition.placements().map(|placement| placement.member);
                    let is_lost =
                        |it: &MemberId| health.lost.contains(&it.node) || !catalog.is_current(*it);
                    let lost = members.filter(is_lost).collect();
                    moves.spawn(advance(
                        self.leaders.clone(),
                        catalog.clone(),
                        partition.clone(),
                        lost,
                    ));
                }
            }
            while let Some(advanced) = moves.try_join_next() {
                let (partition, step, headway) = advanced.expect("a move is never aborted here");
                moving.remove(&partition.id);
                // A node that is down has its grace time.
                let node = partition.incoming.map(|incoming| incoming.placement.member.node);
                match node.filter(|it| step.is_none() && !health.down.contains(it)).zip(headway) {
                    Some((node, headway)) => {
                        stuck.note(
                            (partition.id, partition.revision),
                            node,
                            headway,
                            Instant::now(),
                        );
                    }
                    None => stuck.forget(partition.id),
                }
                steps.extend(step);
            }

            if !steps.is_empty()
                && let Err(error) = self.catalog.change(Change::Repair(steps)).await
            {
                tracing::warn!("cannot record the progress of repairs: {error}");
            }
            tokio::time::sleep(ROUND).await;
        }
    }

    /// What to do now. Only if that begins a move does it ask the nodes for `costs`.
    async fn plan(
        &self,
        catalog: &Arc<Catalog>,
        health: &Health,
        costs: &mut Option<(LossCosts, Instant)>,
    ) -> Plan {
        costs.take_if(|(_, asked)| asked.elapsed() > COSTS_LIFE);
        loop {
            let known = costs.as_ref().map(|(costs, _)| costs.clone()).unwrap_or_default();
            let situation = (catalog.clone(), health.clone());
            let plan = blocking(move || plan_repairs(&situation.0, &situation.1, &known)).await;
            let begins =
                |step: &Step| matches!(step, Step::Partition { action: Action::Begin(_), .. });
            if costs.is_some() || !plan.steps.iter().any(begins) {
                return plan;
            }
            let up = catalog.nodes.keys().filter(|node| !health.down.contains(node));
            let asked = up.step_by(catalog.nodes.len().div_ceil(COSTS_SAMPLE));
            let replies = join_all(asked.map(|&node| self.leaders.peers.call(node, &GetLossCosts)));
            let mut sum = LossCosts::default();
            replies.await.into_iter().flatten().for_each(|costs| sum.merge(costs));
            *costs = Some((sum, Instant::now()));
        }
    }

    fn silent_nodes(&self, catalog: &Catalog) -> Vec<NodeId> {
        let peers = &self.leaders.peers;
        catalog.nodes.keys().copied().filter(|&node| peers.clock(node).is_none()).collect()
    }
}

/// Since when each silent node has been so. A new leader starts counting afresh.
#[derive(Default)]
struct Absences {
    since: BTreeMap<NodeId, Instant>,
    /// When a node that was lost last came back.
    last_return: Option<Instant>,
}

impl Absences {
    fn observe(&mut self, silent: Vec<NodeId>, now: Instant, grace: Duration) -> Health {
        let mut others = std::mem::take(&mut self.since);
        self.since
            .extend(silent.into_iter().map(|node| (node, others.remove(&node).unwrap_or(now))));
        let is_lost = |since: &Instant| now - *since > grace;
        if others.values().any(is_lost) {
            self.last_return = Some(now);
        }
        let lost = self.since.iter().filter(|(_, since)| is_lost(since));
        Health {
            down: self.since.keys().copied().collect(),
            lost: lost.map(|(&node, _)| node).collect(),
            is_any_returning: self.last_return.is_some_and(|it| now - it < RETURN_TAKES),
            ..Health::default()
        }
    }
}

/// Takes a partition's move as far as it can go now, and says what to record of it. It also says how far
/// a new replica has come, unless the rest of its group is what holds it up.
async fn advance(
    leaders: Arc<Leaders>,
    catalog: Arc<Catalog>,
    partition: Arc<Partition>,
    lost: Vec<MemberId>,
) -> (Arc<Partition>, Option<Step>, Option<Headway>) {
    let mut headway = None;
    let outcome = match partition.incoming {
        Some(incoming) => {
            let ends_a_copy = incoming.replaces.is_some_and(|old| !lost.contains(&old));
            build(&leaders, &partition, incoming.placement.member, ends_a_copy, &mut headway).await
        }
        None => settle(&leaders, &catalog, &partition, &lost).await,
    };
    let action = outcome.unwrap_or_else(|error| {
        tracing::debug!("partition {} cannot move yet: {error}", partition.id);
        None
    });
    if action.is_none() {
        tokio::time::sleep(RETRY_AFTER).await;
    }
    let step = action.map(|action| partition.step(action));
    (partition, step, headway)
}

/// If the move `ends_a_copy`, which may be the last without a fault, the new replica must have read all its rows.
async fn build(
    leaders: &Leaders,
    partition: &Partition,
    new: MemberId,
    ends_a_copy: bool,
    headway: &mut Option<Headway>,
) -> Result<Option<Action>> {
    let (id, revision) = (partition.id, partition.revision);
    *headway = Some(Headway::default());
    let report = leaders.peers.call(new.node, &Inspect { partition: id, revision }).await??;
    *headway = None;
    let (_, learners) = steer(leaders, partition, vec![new]).await?;
    let (bytes, applied) = (report.progress.map_or(0, |it| it.done_bytes), report.stats.applied.0);
    let is_checking = report.progress.is_some_and(|it| it.task == Task::Checking);
    *headway = Some(if is_checking { [0, bytes, applied] } else { [bytes, 0, applied] });
    let is_whole = matches!(report.state, ReplicaState::Ready | ReplicaState::Sorting);
    if !is_whole || !learners.contains(&new) {
        return Ok(None);
    }
    if agrees_with_a_replica(leaders, partition, new.node, ends_a_copy).await? {
        tracing::info!("node {} has built a replica of partition {id}", new.node);
        return Ok(Some(Action::Finish));
    }
    tracing::error!("the replica of partition {id} that node {} built is wrong", new.node);
    // The fault may have come with the copy, and the next would have it too.
    let suspect = Suspect(id);
    join_all(partition.nodes().map(|node| leaders.peers.call(node, &suspect))).await;
    Ok(Some(Action::Abandon))
}

/// The new replica's digest must be borne out by its files. The others are busy standing in for the one
/// that is missing, so they only say which digest they had at that position.
async fn agrees_with_a_replica(
    leaders: &Leaders,
    partition: &Partition,
    new: NodeId,
    by_rows: bool,
) -> Result<bool> {
    let mark = leaders.ask(&GroupMembers::from(partition), &Mark(partition.id)).await;
    let (id, index) = (partition.id, mark.map_err(|unconfirmed| unconfirmed.error)?);
    let (audit, digest) =
        (VouchAt { partition: id, index, by_rows }, DigestAt { partition: id, index });
    let others = partition.nodes().filter(|&node| node != new);
    let (audit, digests) = tokio::join!(
        leaders.peers.call(new, &audit),
        join_all(others.map(|node| leaders.peers.call(node, &digest))),
    );
    let digests: Vec<u128> = digests.into_iter().flatten().flatten().collect();
    match audit? {
        Ok(_) if digests.is_empty() => {
            Err(ErrorKind::Unavailable.error("no replica to compare with"))
        }
        Ok(digest) => Ok(digests.contains(&digest)),
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(false),
        Err(error) => Err(error),
    }
}

async fn settle(
    leaders: &Leaders,
    catalog: &Catalog,
    partition: &Partition,
    lost: &[MemberId],
) -> Result<Option<Action>> {
    let (mut voters, mut learners) = steer(leaders, partition, Vec::new()).await?;
    if let Some(action) = partition.take_back(&voters, |member| lost.contains(&member), catalog) {
        return Ok(Some(action));
    }
    // A lost replica has no vote until it returns, which is for long if its repair is held back. The move of
    // another replica must end all the same.
    let members = partition.replicas.iter().map(|replica| replica.member);
    if let [absent] = Vec::from_iter(members.filter(|it| !voters.contains(it)))[..]
        && partition.replicas.len() == REPLICAS
        && lost.contains(&absent)
        && learners.contains(&absent)
    {
        (voters, learners) = steer(leaders, partition, vec![absent]).await?;
        voters.push(absent);
    }
    let is_in = |member| voters.contains(member) || learners.contains(member);
    let one_has_left = partition.leaving.iter().any(|old| !is_in(&old.member));
    let all_vote = partition.replicas.iter().all(|replica| voters.contains(&replica.member));
    let is_news = one_has_left || (all_vote && partition.leaving.is_empty());
    Ok(is_news.then_some(Action::Settle { voters, learners }))
}

async fn steer(
    leaders: &Leaders,
    partition: &Partition,
    learners: Vec<MemberId>,
) -> Result<(Vec<MemberId>, Vec<MemberId>)> {
    let members = partition.replicas.iter().map(|replica| replica.member);
    let voters = members.filter(|member| !learners.contains(member)).collect();
    let roster = Roster { revision: partition.revision, voters, learners };
    let call = Steer { partition: partition.id, roster };
    leaders
        .ask(&GroupMembers::from(partition), &call)
        .await
        .map_err(|unconfirmed| unconfirmed.error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_lost_only_after_an_unbroken_silence_longer_than_the_grace_time() {
        let (mut absences, start) = (Absences::default(), Instant::now());
        let mut is_lost_at = |second, silent: bool| {
            let silent = Vec::from_iter(silent.then_some(NodeId(2)));
            let now = start + Duration::from_secs(second);
            !absences.observe(silent, now, Duration::from_secs(10)).lost.is_empty()
        };
        let story = [(0, true), (9, true), (10, false), (11, true), (20, true), (22, true)];
        let lost = story.map(|(second, silent)| is_lost_at(second, silent));
        assert_eq!(lost, [false, false, false, false, false, true]);
    }
}

pub(crate) mod disks;
pub(crate) mod stuck;
