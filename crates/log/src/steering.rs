//! Moves a group towards a roster, one safe change at a time.

use serde::{Deserialize, Serialize};
use trefoil_model::MemberId;

/// Who should be in a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Orders rosters: one that is older than the group's membership is ignored.
    pub epoch: u64,
    /// Who should vote. A roster without voters is ignored.
    pub voters: Vec<MemberId>,
    /// Who should only receive the log.
    pub learners: Vec<MemberId>,
}
