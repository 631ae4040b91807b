//! A replica's part in changing who is in its group. The [steward](crate::steward) and
//! a [forced recovery](crate::recovery) decide; this only passes their word to the log.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_log::{Group, Roster};
use trefoil_model::{MemberId, PartitionId, ReplicaReport, Result};

use super::host::Host;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{Rebuff, leading_term};

const STEP_PATIENCE: Duration = Duration::from_millis(500);

/// Has a partition's leader take a step towards a roster.
#[derive(Serialize, Deserialize)]
pub(crate) struct Steer {
    pub partition: PartitionId,
    pub roster: Roster,
}

impl Call for Steer {
    /// The voters and the learners afterwards.
    type Reply = Result<(Vec<MemberId>, Vec<MemberId>), Rebuff>;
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

pub(super) fn serve(host: &Arc<Host>, handlers: &mut Handlers) {
    handlers.serve(host, |host, Inspect { partition, revision }| async move {
        Ok(host.replica_at(partition, revision).await?.report())
    });
    handlers.serve(host, |host, Steer { partition, roster }| async move {
        let group = &host.member_of(partition)?.group;
        let members =
            |status: &trefoil_log::Status| (status.voters.clone(), status.learners.clone());
        let mut status = group.status();
        let before = members(&status.borrow());
        let term = leading_term(group)?;
        group.steer(term, roster);
        let stepped = status.wait_for(|now| members(now) != before);
        let _ = tokio::time::timeout(STEP_PATIENCE, stepped).await;
        let after = members(&status.borrow());
        // Replicas are deleted on the strength of this, and a deposed leader's may be out of date.
        group.fence(term).await.map_err(|failure| Rebuff::of(failure, group))?;
        Ok(after)
    });
}

impl Host {
    /// This node's member of a partition's group.
    pub fn group(&self, partition: PartitionId) -> Option<Group> {
        self.member_of(partition).ok().map(|replica| replica.group.clone())
    }

    /// This node's member of each partition's group.
    pub fn groups(&self) -> Vec<(PartitionId, Group)> {
        self.running().iter().map(|replica| (replica.id, replica.group.clone())).collect()
    }
}
