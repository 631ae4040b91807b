//! Whether a listing of a partition's tags, which a replica made earlier, is still whole for a query.
//!
//! A node asks no partition whose listing lacks the values that a query names. So a listing may have more
//! values than the query's snapshot, and must never have fewer. That rests on four rules:
//!
//! 1. A replica's dictionary has the values of exactly the writes that it has applied. After a forced recovery it
//!    may also have those of lost ones, such as a write of which it took back some parts.
//! 2. A write's stamp is asked for as one that [may add tags](crate::Stamped), unless its leader's dictionary has
//!    all its values and the group has never been recovered by force. So the first write of each value in a log was.
//! 3. A query is told of the last such stamp of each partition, as a
//!    [threshold](crate::WriteWatermarks::tags_threshold), or else of its seal. The listing must have reached that.
//! 4. Only a recovery takes values away, and it raises the [barrier](crate::Catalog::barrier). No listing is used across one.

#[cfg(test)]
mod model;

use trefoil_model::{Fence, Stamp, Threshold};

/// The writes that a listing has taken in.
#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    /// All up to this stamp.
    through: Stamp,
    /// All behind this fence.
    seal: Option<Fence>,
    barrier: Stamp,
}

impl Coverage {
    /// That of a replica which had `reached` a threshold, and applied `last_write`. It was asked by a node whose
    /// catalog had this `barrier`, for a stamp that was above its own.
    pub fn new(reached: Threshold, last_write: Stamp, barrier: Stamp) -> Self {
        match reached {
            Threshold::Fence(fence) => Self { through: last_write, seal: Some(fence), barrier },
            Threshold::Write(stamp) | Threshold::Stamp(stamp) => {
                Self { through: stamp.max(last_write), seal: None, barrier }
            }
        }
    }

    /// Whether it will do for a query that has this threshold, and whose stamp is above `barrier`.
    pub fn reaches(&self, threshold: Threshold, barrier: Stamp) -> bool {
        self.barrier == barrier
            && match threshold {
                Threshold::Fence(fence) => self.seal == Some(fence),
                Threshold::Write(stamp) | Threshold::Stamp(stamp) => stamp <= self.through,
            }
    }
}
