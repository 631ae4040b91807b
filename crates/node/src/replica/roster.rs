//! A replica's part in changing who is in its group. The [rebalancer](crate::rebalancer) and
//! a [forced recovery](crate::recovery) decide; this only passes their word to the log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_log::{Group, Roster};
use trefoil_model::{MemberId, PartitionId, ReplicaReport, Result};

use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{LeaderError, leading_term};

const STEP_PATIENCE: Duration = Duration::from_millis(500);

/// Has a partition's leader take a step towards a roster.
#[derive(Serialize, Deserialize)]
pub(crate) struct Steer {
    pub partition: PartitionId,
    pub roster: Roster,
}

impl Call for Steer {
    /// The voters and the learners afterwards.
    type Reply = Result<(Vec<MemberId>, Vec<MemberId>), LeaderError>;
    const NAME: &'static str = "steer";
}

/// Asks how a replica is doing, once its node has heard of this revision of the partition.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inspect {
    pub partition: PartitionId,
    pub revision: u64,
}

impl Call for Inspect {
    type Reply = Result<ReplicaReport>;
    const NAME: &'static str = "inspect";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Inspect { partition, revision }| async move {
        Ok(local.replica_at(partition, revision).await?.report())
    });
    handlers.serve(local, |local, Steer { partition, roster }| async move {
        let group = &local.member_of(partition)?.group;
        let members =
            |status: &trefoil_log::Status| (status.voters.clone(), status.learners.clone());
        let mut status = group.status();
        let before = members(&status.borrow());
        let term = leading_term(group)?;
        group.steer(term, roster.clone());
        let is_met = |now: &trefoil_log::Status| {
            [(&now.voters, &roster.voters), (&now.learners, &roster.learners)]
                .iter()
                .all(|&(are, wanted)| BTreeSet::from_iter(are) == BTreeSet::from_iter(wanted))
        };
        let stepped = status.wait_for(|now| members(now) != before || is_met(now) || !now.leading);
        let _ = tokio::time::timeout(STEP_PATIENCE, stepped).await;
        let after = members(&status.borrow());
        // Replicas are deleted on the strength of this, and a deposed leader's may be out of date.
        group.fence(term).await.map_err(|failure| LeaderError::of(failure, group))?;
        Ok(after)
    });
}

impl LocalReplicas {
    /// This node's member of a partition's group.
    pub fn group(&self, partition: PartitionId) -> Option<Group> {
        self.member_of(partition).ok().map(|replica| replica.group.clone())
    }

    /// This node's member of each partition's group.
    pub fn groups(&self) -> Vec<(PartitionId, Group)> {
        self.running().iter().map(|replica| (replica.id, replica.group.clone())).collect()
    }
}
