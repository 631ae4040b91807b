//! Entering a new epoch: rewriting the disk as a plan says, when the node starts.
//!
//! Nothing else runs yet, and every step can be repeated. The suspension is removed last, so a
//! crash on the way means doing it all again.

use std::collections::BTreeSet;
use std::fs::File;

use trefoil_log::{Origin, Refounding};
use trefoil_model::{LogPosition, MemberId, PartitionId, Result};

use super::plan::Plan;
use crate::catalog::voter::State;
use crate::context::NodeContext;
use crate::disk::remove_dir_if_present;
use crate::membership::former;
use crate::membership::suspension::{PLAN, SUSPENSION, Suspension};
use crate::replica::set_aside;

/// Adopts a plan if there is one for this disk. Otherwise suspends the log if the disk is to wait for
/// one, and says so. Must come before any group is started.
pub(crate) async fn prepare(node_context: &NodeContext) -> Result<Option<Suspension>> {
    let NodeContext { disk, log, .. } = node_context;
    let Some(suspension) = disk.load::<Suspension>(SUSPENSION)? else { return Ok(None) };
    match disk.load::<Plan>(PLAN)?.filter(|plan| plan.tickets.contains(&suspension.ticket)) {
        Some(plan) => adopt(&plan, node_context).await.map(|()| None),
        None => log.suspend().await.map(|()| Some(suspension)),
    }
}

async fn adopt(
    plan: &Plan,
    NodeContext { disk, copy, peers, log, .. }: &NodeContext,
) -> Result<()> {
    let groups = refoundings(plan, peers.me);
    let is_kept = |it: &&Refounding| matches!(it.origin, Origin::Source | Origin::Follower);
    let mut kept: BTreeSet<_> = groups.iter().filter(is_kept).map(|it| it.group).collect();
    kept.retain(|id| !(plan.partitions[id].replays && plan.partitions[id].source == peers.me.node));
    let stored = disk.stored_partitions()?;
    let mut others: BTreeSet<_> = stored.iter().chain(plan.partitions.keys()).copied().collect();
    others.insert(PartitionId::CATALOG);
    groups.iter().for_each(|it| _ = others.remove(&it.group));
    let is_left_out = |id: &PartitionId| plan.left_out.contains(&(peers.me.node, *id));
    let (left_out, unused): (Vec<_>, Vec<_>) =
        stored.iter().copied().filter(|id| !kept.contains(id)).partition(is_left_out);
    let is_unlisted = |id: &PartitionId| !plan.partitions.contains_key(id);
    former::set_aside((disk, log), plan.catalog.epoch.id(), &left_out, is_unlisted)?;
    // The plan compares logs, so it has not seen a spare, which has none.
    for id in unused {
        if let Some(beginning) = plan.partitions.get(&id)
            && log.outline(id)?.is_none()
        {
            set_aside::keep_spare_unless_below(disk, (peers.cluster, id), beginning.first)?;
        }
        #[cfg(all(test, target_os = "linux"))]
        if plan.partitions.contains_key(&id) {
            crate::simulation::check_is_no_last_copy(id);
        }
    }
    log.refound(&groups, &Vec::from_iter(others)).await?;

    for id in stored.iter().filter(|id| !kept.contains(id)) {
        remove_dir_if_present(&disk.replicas().join(id.to_string()))?;
    }
    File::open(disk.replicas())?.sync_all()?;
    let (applied, ceiling) = (plan.catalog_position(), plan.catalog.recovered);
    State { applied, ceiling, catalog: plan.catalog.clone() }.save(disk)?;
    copy.replace(disk, plan.catalog.clone()).await?;
    disk.forget(SUSPENSION)?;
    tracing::info!("this node has entered {}", plan.catalog.epoch);
    Ok(())
}

/// The groups that `me` is a member of from now on.
fn refoundings(plan: &Plan, me: MemberId) -> Vec<Refounding> {
    let catalog = Refounding {
        group: PartitionId::CATALOG,
        voters: plan.catalog.voters.clone(),
        revision: plan.catalog.version,
        first: plan.catalog_position(),
        origin: Origin::Checkpoint,
    };
    let partitions = plan.catalog.partitions().map(|partition| {
        let beginning = &plan.partitions[&partition.id];
        let origin = match (beginning.source == me.node, beginning.kept.contains(&me.node)) {
            (true, true) => Origin::Source,
            (true, false) => Origin::EmptySource,
            (false, true) => Origin::Follower,
            (false, false) => Origin::Empty,
        };
        Refounding {
            group: partition.id,
            voters: partition.founders.clone(),
            revision: partition.revision,
            first: LogPosition { index: beginning.first, term: plan.term },
            origin,
        }
    });
    [catalog].into_iter().chain(partitions).filter(|it| it.voters.contains(&me)).collect()
}
