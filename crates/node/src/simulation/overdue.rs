//! The one wait that a storm may leave to an operator: a disk was emptied while it was one of a group's two voters,
//! since the third was [overdue](crate::replica::overdue). No saved write may be lost by ending it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use trefoil_log::Status;
use trefoil_model::{MemberId, PartitionId};

use super::world::World;

/// By then every fault has run its course, and a group that can elect a leader has.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(15);

impl World {
    pub async fn force_groups_that_lost_one_of_two_voters(&self) -> Option<()> {
        let emptied = MemberId { node: *self.wiped.get()?, incarnation: 0 };
        (self.setup.grace < OPERATORS_PATIENCE).then_some(())?;
        sleep(OPERATORS_PATIENCE).await;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for node in self.machines.iter().filter_map(|machine| machine.node()) {
            let catalog = node.cluster.reporter.voter.group().map(|it| (PartitionId::CATALOG, it));
            for (id, group) in node.cluster.local.groups().into_iter().chain(catalog) {
                let status = group.status().borrow().clone();
                // A recovery never carries on from a replica that is being built, whose move could then not end.
                if status.voters.contains(&node.me) {
                    groups.entry(id).or_default().push((status, group));
                }
            }
        }
        groups.retain(|_, members| !members.iter().any(|(status, _)| status.leading));
        // The emptied disk may have been the only one to know that the demotion had committed.
        let is_stuck = |it: &Status| {
            let mut rolls = [&it.voters].into_iter().chain(&it.next_voters);
            rolls.any(|voters| voters.len() == 2 && voters.contains(&emptied))
        };
        for members in groups.values().filter(|all| all.iter().any(|(it, _)| is_stuck(it))) {
            let (_, foremost) =
                members.iter().max_by_key(|(it, _)| (it.last.term, it.last.index))?;
            foremost.force_alone(0).await.ok()?;
            self.checker.count("groups of two voters that lost one", 1);
        }
        Some(())
    }
}
