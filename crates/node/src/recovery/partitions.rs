//! Carrying on without nodes that are gone for good, while the catalog still has its majority.
//!
//! A group that has lost its majority waits, because a saved write may be only on the disks that are
//! away. Only an operator can know that they will never return. Each group that is stuck is then cut
//! down to its most advanced survivor, and grows back to three by the usual repairs. Every step can be
//! repeated. The catalog forgets nothing, so the epoch stays the same and no node need restart: the
//! catalog writes the lost disks off, and no longer lets snapshots from before be read.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Action, Catalog, Change, Partition, Step, SurvivingWrites};
use trefoil_log::{Group, Outline, Status};
use trefoil_model::{ErrorKind, LogPosition, MemberId, NodeId, PartitionId, Result};

use super::party::{Losses, Party};
use super::sides;
use crate::catalog::client::CatalogClient;
use crate::net::call::{Call, Handlers};
use crate::net::peers::{Peers, Ping};
use crate::replica::holding::Fitness;
use crate::replica::local::LocalReplicas;
use crate::runtime::threads::blocking;

/// Time for a majority to replace its leader, if the group was asleep or the nodes were only just lost.
const SETTLING: Duration = Duration::from_secs(3);

/// How long a survey waits for a node to open its replicas.
const STARTING: Duration = Duration::from_secs(20);

/// How often to plan the dismissal of lost replicas before giving up.
const ATTEMPTS: usize = 10;

/// So many nodes are asked whether they reach one that was named.
const WITNESSES: usize = 16;

/// Asks where each of a node's members stands.
#[derive(Serialize, Deserialize)]
struct Survey;

#[derive(Clone, Serialize, Deserialize)]
struct Standing {
    /// Whether a majority has just confirmed that it leads.
    leading: bool,
    last: LogPosition,
    fitness: Fitness,
    /// Its log, if the group has forked.
    forked: Option<Outline>,
}

impl Call for Survey {
    type Reply = Result<HashMap<PartitionId, Standing>>;
    const NAME: &'static str = "survey";
    const TIMEOUT: Duration = Duration::from_secs(40);
}

/// Asks which writes a replica has, if only in its log.
#[derive(Serialize, Deserialize)]
struct WritesOf(PartitionId);

impl Call for WritesOf {
    type Reply = SurvivingWrites;
    const NAME: &'static str = "surviving-writes";
    const TIMEOUT: Duration = Survey::TIMEOUT;
}

/// Makes a node's member the only voter of its group.
#[derive(Serialize, Deserialize)]
struct Force {
    group: PartitionId,
    revision: u64,
}

impl Call for Force {
    type Reply = Result<()>;
    const NAME: &'static str = "force";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Survey| async move {
        // Those that take longer are missing from the reply, and the recovery is then refused.
        let _ = tokio::time::timeout(STARTING, local.until_all_started()).await;
        local.groups().iter().for_each(|(_, group)| group.wake());
        tokio::time::sleep(SETTLING).await;
        let standing = async |(id, group): (PartitionId, Group)| {
            let term = group.status().borrow().term;
            let leading = group.fence(term).await.is_ok();
            let Status { last, is_forked, .. } = *group.status().borrow();
            (id, leading, last, is_forked)
        };
        let all = join_all(local.groups().into_iter().map(standing)).await;
        let judge = move |(id, leading, last, is_forked)| {
            let forked = if is_forked { local.log.outline(id)? } else { None };
            Ok((id, Standing { leading, last, fitness: local.fitness(id), forked }))
        };
        blocking(move || all.into_iter().map(judge).collect()).await
    });
    handlers.serve(local, |local, WritesOf(id)| blocking(move || local.surviving_writes(id)));
    handlers.serve(local, |local, Force { group, revision }| async move {
        let stopped = || ErrorKind::Unavailable.error(format!("group {group} is not running"));
        let found = local.groups().into_iter().find(|&(id, _)| id == group);
        found.ok_or_else(stopped)?.1.force_alone(revision).await
    });
}

/// Returns what it did, a line for each group, and the partitions that are still stuck.
///
/// Only a new epoch can begin a group anew that has no replica left to carry on from, or is stuck in the
/// middle of a move. If there is one and an epoch `can_follow`, everything is left to that.
pub(super) async fn recover(
    client: &CatalogClient,
    peers: &Arc<Peers>,
    party: &Party,
    can_follow: bool,
) -> Result<(Vec<String>, Vec<PartitionId>)> {
    let catalog = client.copy.get();
    let lost = Vec::from_iter(party.losses.nodes.iter().copied().filter(|&it| !party.has(it)));
    let ask = async |&node: &NodeId| Some((node, peers.call(node, &Survey).await.ok()?.ok()?));
    let answers = join_all(catalog.nodes.keys().map(ask)).await;
    let standings = HashMap::from_iter(answers.into_iter().flatten());
    check_are_silent(&lost, party, peers).await?;
    let (losses, stuck) = (&party.losses, Vec::new());
    let mut survivors = Survivors { catalog: &catalog, lost: &lost, losses, standings, stuck };

    // Moves go on during the survey.
    let now = client.copy.get();
    let has_moved =
        |old: &Partition| now.partition(old.key()).is_some_and(|it| it.replicas != old.replicas);
    let mut forced = Vec::new();
    for partition in catalog.partitions() {
        match survivors.verdict(partition)? {
            Verdict::Unharmed => {}
            Verdict::Force(..) if has_moved(partition) => survivors.stuck.push(partition.id),
            Verdict::Force(node, _)
                if survivors.is_short((partition, &now), node, peers).await? =>
            {
                survivors.stuck.push(partition.id);
            }
            Verdict::Force(node, last) => forced.push((partition, node, last)),
            Verdict::NeedsEpoch => survivors.stuck.push(partition.id),
        }
    }
    if !survivors.stuck.is_empty() && (can_follow || forced.is_empty()) {
        return Ok((Vec::new(), survivors.stuck));
    }
    if !forced.is_empty() {
        client.change(Change::Recover).await?;
        // Replicas then refuse the queries that began before it.
        client.spread().await;
    }
    // That has ended any restore from a backup, and its partitions.
    forced.retain(|(partition, ..)| client.copy.get().partition(partition.key()).is_some());
    let mut done = Vec::new();
    for (partition, node, last) in forced {
        let (group, revision) = (partition.id, partition.revision);
        // Until the barrier was raised, a transaction could still commit parts that only the lost disks have.
        if survivors.is_short((partition, &client.copy.get()), node, peers).await? {
            survivors.stuck.push(group);
            continue;
        }
        match peers.call(node, &Force { group, revision }).await? {
            Ok(()) => done.push(format!(
                "partition {group} carries on from node {node}, at entry {}",
                last.index
            )),
            Err(error) => {
                tracing::warn!("partition {group} cannot carry on from node {node}: {error}");
                survivors.stuck.push(group);
            }
        }
    }
    let mut steps = survivors.write_offs(&catalog);
    steps.extend(lost.iter().map(|node| Step::WriteOff(catalog.nodes[node].member)));
    // The catalog ignores a step for a partition that has changed since the step was planned, and
    // repairs go on meanwhile. Nothing else would dismiss a majority of a group.
    for _ in 0..ATTEMPTS {
        client.change(Change::Repair(steps)).await?;
        steps = survivors.write_offs(&client.copy.get());
        if steps.is_empty() {
            return Ok((done, survivors.stuck));
        }
    }
    Err(ErrorKind::Unavailable
        .error("partitions kept changing while the lost nodes were being written off")
        .with_hint("Run the recovery again."))
}

/// Fails if a node that was named has come back, or is only cut off from this one.
async fn check_are_silent(lost: &[NodeId], party: &Party, peers: &Arc<Peers>) -> Result<()> {
    let mut witnesses = Vec::from_iter(&party.nodes);
    witnesses.sort_by_key(|it| (it.member != peers.me, !it.leads_catalog));
    witnesses.truncate(WITNESSES);
    let mut pings = Vec::new();
    for &node in lost {
        for via in witnesses.iter().map(|it| it.member.node) {
            pings.push(async move { peers.call_via(via, node, &Ping).await.map(|_| (node, via)) });
        }
    }
    match join_all(pings).await.into_iter().flatten().next() {
        Some((node, via)) => Err(ErrorKind::InvalidParameter
            .error(format!("node {node} is answering node {via}"))
            .with_hint("Name only nodes that are gone for good.")),
        None => Ok(()),
    }
}

struct Survivors<'a> {
    catalog: &'a Catalog,
    /// The nodes that were named, and do not answer.
    lost: &'a [NodeId],
    losses: &'a Losses,
    /// The partitions that are left as they are.
    stuck: Vec<PartitionId>,
    /// What each node that answered said.
    standings: HashMap<NodeId, HashMap<PartitionId, Standing>>,
}

enum Verdict {
    /// It has a leader, or lacks one for some other reason.
    Unharmed,
    /// It must carry on from this node, whose log ends here.
    Force(NodeId, LogPosition),
    NeedsEpoch,
}

impl Survivors<'_> {
    fn is_gone(&self, member: MemberId) -> bool {
        self.lost.contains(&member.node) || !self.catalog.is_current(member)
    }

    /// Whether a survivor may lack rows that a catalog counts on. Only a plan can [do without](super::fillings) those.
    async fn is_short(
        &self,
        (partition, catalog): (&Partition, &Catalog),
        node: NodeId,
        peers: &Arc<Peers>,
    ) -> Result<bool> {
        let (id, key) = (partition.id, partition.key());
        let filling = catalog.tables.get(&partition.table).and_then(|entry| entry.filling(id));
        let filling = filling.filter(|it| !it.is_only_renamed);
        if self.losses.partitions.contains(&id)
            || filling.is_none() && !catalog.counts_on_commits(key)
        {
            return Ok(false);
        }
        let writes = peers.call(node, &WritesOf(id)).await?;
        Ok(catalog.lacks_a_commit(key, &writes)
            || filling
                .is_some_and(|it| catalog.last_write_after_publishing(id, &writes) < it.last_write))
    }

    /// A step for each partition of `catalog` that lists both a lost replica and a surviving one.
    fn write_offs(&self, catalog: &Catalog) -> Vec<Step> {
        // A disk that has taken a lost node's place since the survey is not itself lost.
        let is_gone = |member: MemberId| {
            let surveyed = self.catalog.nodes.get(&member.node);
            self.is_gone(member)
                && surveyed.is_some_and(|it| member.incarnation <= it.member.incarnation)
        };
        let step = |partition: &Arc<Partition>| {
            let members = partition.replicas.iter().map(|replica| replica.member);
            let gone: Vec<_> = members.filter(|&member| is_gone(member)).collect();
            let partly = !gone.is_empty() && gone.len() < partition.replicas.len();
            partly.then(|| partition.step(Action::WriteOff(gone)))
        };
        catalog.partitions().filter(|it| !self.stuck.contains(&it.id)).filter_map(step).collect()
    }

    fn verdict(&self, partition: &Partition) -> Result<Verdict> {
        let members = partition.replicas.iter().chain(&partition.leaving).map(|old| old.member);
        let (gone, left): (Vec<_>, Vec<_>) = members.partition(|&member| self.is_gone(member));
        let standing = |node| self.standings.get(&node).map(|all| all.get(&partition.id));
        let left: Vec<_> = left.iter().map(|member| (member.node, standing(member.node))).collect();
        // Its leader may be one that has only just joined.
        let mut all = self.standings.values().filter_map(|all| all.get(&partition.id));
        if gone.is_empty() || all.any(|it| it.leading) {
            return Ok(Verdict::Unharmed);
        }
        if let Some((silent, _)) = left.iter().find(|(_, standing)| standing.is_none()) {
            let name = partition.id.describe();
            return Err(ErrorKind::Unavailable
                .error(format!("node {silent} does not answer, and may have the most of {name}"))
                .with_hint("Start it, or name it too if it is gone for good."));
        }
        if partition.incoming.is_some() || partition.unsettled {
            return Ok(Verdict::NeedsEpoch);
        }
        if let Some((late, _)) = left.iter().find(|(_, standing)| standing.flatten().is_none()) {
            let name = partition.id.describe();
            return Err(ErrorKind::Unavailable
                .error(format!(
                    "node {late} has yet to open its replica of {name}, which may have the most"
                ))
                .with_hint(
                    "Try again. If `trefoil status` shows that it cannot, stop it and name it too.",
                ));
        }
        let standings = left.into_iter().filter_map(|(node, it)| Some((node, it.flatten()?)));
        let standings = Vec::from_iter(standings);
        let forked = standings.iter().filter_map(|(node, it)| Some((*node, it.forked.as_ref()?)));
        let forked = Vec::from_iter(forked);
        // Only a plan sets a side aside, or looks into the logs of members that have not heard of the fork.
        let is_given_up = self.losses.partitions.contains(&partition.id);
        if !forked.is_empty() && (is_given_up || forked.len() < standings.len()) {
            return Ok(Verdict::NeedsEpoch);
        }
        sides::check_one_is_left(partition.id, &forked)?;
        let best = standings.iter().max_by_key(|(_, it)| (it.last.term, it.last.index, it.fitness));
        // Only a plan can put one replica's log together with another's store.
        let soundest = standings.iter().map(|(_, it)| it.fitness).max();
        let is_usable =
            |it: &Standing| it.fitness > Fitness::Hollow && Some(it.fitness) == soundest;
        let Some(&(node, best)) = best.filter(|(_, it)| is_usable(it)) else {
            return Ok(Verdict::NeedsEpoch);
        };
        // The real disk of a node that is back with an empty one may only be unmounted.
        let unnamed = gone.iter().find(|it| !self.losses.has_disk_of(it.node, self.catalog));
        if let Some(&MemberId { node: emptied, .. }) = unnamed {
            let name = partition.id.describe();
            return Err(ErrorKind::Unavailable
                .error(format!(
                    "node {emptied} has an empty disk, and its real one may have the most of {name}"
                ))
                .with_hint(self.losses.advice([emptied].into_iter())));
        }
        Ok(Verdict::Force(node, best.last))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Phase, Placement};
    use trefoil_model::{Stamp, TableId, TimeRange};

    use super::*;

    #[test]
    fn a_group_is_not_forced_while_a_member_that_joined_during_the_survey_leads_it() {
        let member = |node| MemberId { node: NodeId(node), incarnation: 0 };
        let place = |node| Placement { member: member(node), layout: 0, newcomer: false };
        let id = PartitionId(7);
        let partition = Partition {
            id,
            table: TableId(1),
            time: TimeRange { first: 0, last: 1 },
            shard: 0,
            replicas: vec![place(1), place(4)],
            preferred_leader: NodeId(1),
            founders: Vec::new(),
            incoming: None,
            leaving: Vec::new(),
            unsettled: false,
            revision: 0,
            phase: Phase::Open { since: Stamp(0) },
            reopenings: 0,
        };
        let standing = |leading| {
            let (last, fitness) = (LogPosition::default(), Fitness::Whole);
            HashMap::from([(id, Standing { leading, last, fitness, forked: None })])
        };
        let standings = HashMap::from([(NodeId(2), standing(true)), (NodeId(4), standing(false))]);
        let (catalog, losses) = (&Catalog::default(), &Losses::default());
        let survivors =
            Survivors { catalog, lost: &[NodeId(1)], losses, stuck: Vec::new(), standings };
        assert!(matches!(survivors.verdict(&partition), Ok(Verdict::Unharmed)));
    }
}
