//! Where replicas and the catalog's voters go.
//!
//! One [rule](rule) ranks the nodes for a vacancy, whether that is in a new window, was left by a lost
//! node, or is opened by a move. Its first concern is to keep a group's members in different failure
//! domains, and that part also chooses the [voters](crate::repair).
//!
//! | file | what it knows |
//! | --- | --- |
//! | `topology` | which nodes may fail together, and what follows from that alone: shares and cells |
//! | `health` | which nodes answer, and how full their disks are |
//! | `census` | who holds how much |
//! | `rule` | which node is best for a vacancy |
//! | `window` | a new window, as a series of vacancies |

pub(crate) mod census;
#[cfg(test)]
mod copysets;
pub(crate) mod health;
pub(crate) mod rule;
#[cfg(test)]
mod tests;
pub(crate) mod topology;
mod window;

use serde::{Deserialize, Serialize};
use trefoil_model::NodeId;

pub use self::health::{DiskReport, Health};
pub use self::topology::check_zone;
pub use self::window::place;
use crate::Placement;

/// The replicas of a partition, in a cluster that has the nodes for them.
pub const REPLICAS: usize = 3;

/// Where one shard of a new window goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan {
    /// Its replicas, each on a different node.
    pub replicas: Vec<Placement>,
    /// The node that should lead.
    pub leader: NodeId,
}
