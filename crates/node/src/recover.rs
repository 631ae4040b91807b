//! `trefoil recover`: carrying on without nodes that are gone for good.
//!
//! A group that has lost its majority waits, because a saved write may be only on the disks that are
//! away. Only an operator can know that they will never return. Each group that is stuck is then cut
//! down to its most advanced survivor, and grows back to three by the usual repairs. The catalog goes
//! first, since everything else is recorded in it. Every step can be repeated.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{Action, Catalog, Change, Step};
use trefoil_log::Group;
use trefoil_model::{ErrorKind, LogPosition, MemberId, NodeId, PartitionId, Result};

use crate::catalog::client::CatalogClient;
use crate::catalog::voter::Voter;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;
use crate::replica::host::Host;

/// Time for a woken leader to miss its majority, and for a woken majority to replace its leader.
const WAKING_UP: Duration = Duration::from_secs(3);

/// Asks where each of a node's members stands.
#[derive(Serialize, Deserialize)]
struct Survey;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Standing {
    leading: bool,
    last: LogPosition,
}

impl Call for Survey {
    type Reply = HashMap<PartitionId, Standing>;
    const NAME: &'static str = "survey";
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

struct Members {
    voter: Arc<Voter>,
    host: Arc<Host>,
}

impl Members {
    fn groups(&self) -> HashMap<PartitionId, Group> {
        let catalog = self.voter.group().map(|group| (PartitionId::CATALOG, group));
        self.host.groups().into_iter().chain(catalog).collect()
    }
}

pub(crate) fn serve(voter: Arc<Voter>, host: Arc<Host>, handlers: &mut Handlers) {
    let members = Arc::new(Members { voter, host });
    handlers.serve(&members, |members, Survey| async move {
        let sleeping = members.groups().into_values().filter(|it| it.status().borrow().asleep);
        if sleeping.inspect(Group::wake).count() > 0 {
            tokio::time::sleep(WAKING_UP).await;
        }
        let standing = |(id, group): (PartitionId, Group)| {
            let status = group.status().borrow().clone();
            (id, Standing { leading: status.leading, last: status.last })
        };
        members.groups().into_iter().map(standing).collect()
    });
    handlers.serve(&members, |members, Force { group, revision }| async move {
        let stopped = || ErrorKind::Unavailable.error(format!("group {group} is not running"));
        members.groups().get(&group).ok_or_else(stopped)?.force_alone(revision).await
    });
}

/// Returns what it did, a line for each group.
pub(crate) async fn recover(
    client: &CatalogClient,
    peers: &Arc<Peers>,
    lost: &[NodeId],
) -> Result<Vec<String>> {
    let known = client.copy.get();
    let recovery = Recovery::survey(peers, &known, lost).await?;
    let mut done = Vec::new();
    let voters = known.voters.iter().chain(&known.leaving_voters).copied().collect();
    done.extend(recovery.revive(&known, PartitionId::CATALOG, voters, known.version).await?);

    client.stamp().await?;
    let catalog = client.copy.get();
    let mut steps = Vec::new();
    for partition in catalog.partitions() {
        let members: Vec<MemberId> =
            partition.replicas.iter().chain(&partition.leaving).map(|old| old.member).collect();
        let (gone, left): (Vec<_>, Vec<_>) = (partition.replicas.iter())
            .map(|replica| replica.member)
            .partition(|&member| recovery.is_gone(&catalog, member));
        done.extend(recovery.revive(&catalog, partition.id, members, partition.revision).await?);
        if !gone.is_empty() && !left.is_empty() {
            steps.push(partition.step(Action::WriteOff(gone)));
        }
    }
    steps.extend(lost.iter().map(|node| Step::WriteOff(catalog.nodes[node].member)));
    client.change(Change::Repair(steps)).await?;
    Ok(done)
}

struct Recovery<'a> {
    peers: &'a Arc<Peers>,
    lost: &'a [NodeId],
    /// What each node that answered said.
    standings: HashMap<NodeId, HashMap<PartitionId, Standing>>,
}

impl<'a> Recovery<'a> {
    async fn survey(peers: &'a Arc<Peers>, catalog: &Catalog, lost: &'a [NodeId]) -> Result<Self> {
        let ask = async |&node: &NodeId| Some((node, peers.call(node, &Survey).await.ok()?));
        let standings: HashMap<_, _> =
            join_all(catalog.nodes.keys().map(ask)).await.into_iter().flatten().collect();
        for node in lost {
            if !catalog.nodes.contains_key(node) {
                return Err(ErrorKind::UndefinedObject.error(format!("there is no node {node}")));
            }
            if standings.contains_key(node) {
                return Err(ErrorKind::InvalidParameter
                    .error(format!("node {node} is answering"))
                    .with_hint("Name only nodes that are gone for good."));
            }
        }
        Ok(Self { peers, lost, standings })
    }

    fn is_gone(&self, catalog: &Catalog, member: MemberId) -> bool {
        self.lost.contains(&member.node) || !catalog.is_current(member)
    }

    /// Gives a group a leader again, if it has none because some of its members are gone.
    async fn revive(
        &self,
        catalog: &Catalog,
        group: PartitionId,
        members: Vec<MemberId>,
        revision: u64,
    ) -> Result<Option<String>> {
        let name = group.describe();
        if !members.iter().any(|&member| self.is_gone(catalog, member)) {
            return Ok(None);
        }
        let survivors = members.into_iter().filter(|&member| !self.is_gone(catalog, member));
        let standing = |node: NodeId| self.standings.get(&node).map(|all| all.get(&group).copied());
        let survivors: Vec<_> =
            survivors.map(|member| (member.node, standing(member.node))).collect();
        if survivors.iter().any(|(_, standing)| standing.flatten().is_some_and(|it| it.leading)) {
            return Ok(None);
        }
        if let Some((silent, _)) = survivors.iter().find(|(_, standing)| standing.is_none()) {
            return Err(ErrorKind::Unavailable
                .error(format!("node {silent} does not answer, and may have the most of {name}"))
                .with_hint("Start it, or name it too if it is gone for good."));
        }

        let logs = survivors.into_iter().filter_map(|(node, it)| Some((node, it.flatten()?.last)));
        let Some((node, last)) = logs.max_by_key(|(_, last)| (last.term, last.index)) else {
            return Ok(Some(format!("{name} has no replica left, and stays unavailable")));
        };
        self.peers.call(node, &Force { group, revision }).await??;
        Ok(Some(format!("{name} carries on from node {node}, at entry {}", last.index)))
    }
}
