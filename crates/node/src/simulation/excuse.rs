//! The one condition under which a storm's cluster need not recover by itself.
//!
//! A voter that is being replaced, and is silent, is demoted before its successor is promoted. If a wipe
//! meets that moment, a group is left with two voters of which one is gone, and must wait for an
//! operator. Nothing else is excused: the disks must show exactly that, the cluster must say so, and
//! every other group must have a leader.

use std::collections::BTreeMap;

use trefoil_model::{MemberId, PartitionId, Severity};
use trefoil_query::Cluster;

use super::world::World;

impl World {
    /// The groups whose latest voters, on any disk, are no majority without the disk that was wiped.
    fn groups_without_a_majority(&self) -> Vec<PartitionId> {
        let Some(&node) = self.wiped.get() else { return Vec::new() };
        let lost = MemberId { node, incarnation: 0 };
        let mut all: Vec<_> = self.machines.iter().flat_map(|it| it.voters()).collect();
        all.sort_by_key(|(_, order, voters)| (*order, voters.len()));
        let latest: BTreeMap<_, _> = all.into_iter().map(|(id, _, voters)| (id, voters)).collect();
        let is_stuck = |voters: &Vec<MemberId>| voters.len() == 2 && voters.contains(&lost);
        latest.into_iter().filter(|(_, voters)| is_stuck(voters)).map(|(id, _)| id).collect()
    }

    /// Panics unless the cluster, which has not got to `what`, has a right to wait for an operator.
    pub async fn assert_excused(&self, what: &str) {
        let stuck = self.groups_without_a_majority();
        assert!(!stuck.is_empty(), "no recovery: waited for {what}");

        let nodes = self.machines.iter().filter_map(|machine| machine.node());
        let node = nodes.max_by_key(|it| it.cluster.catalog().version).expect("some node runs");
        let (catalog, asked) = (node.cluster.catalog(), node.clone());
        let problems = node.run(async move { trefoil_query::find_problems(&asked.cluster).await });
        let gravest = problems.await.and_then(|mut all| all.pop()).map(|it| it.severity);
        assert_eq!(
            gravest,
            Some(Severity::Unavailable),
            "{stuck:?} wait, and status does not say so"
        );

        let (waiting, others): (Vec<_>, Vec<_>) =
            catalog.partitions().cloned().partition(|partition| stuck.contains(&partition.id));
        for partition in waiting {
            assert!(partition.unsettled, "partition {} had two voters for no reason", partition.id);
        }
        let asked = node.clone();
        for audit in node.run(async move { asked.cluster.verify(&others).await }).await.unwrap() {
            assert!(audit.index.is_some(), "partition {} waits for no reason", audit.partition);
        }
    }
}
