//! What changes did to views and aggregates before format 18, when those knew their tables by name.
//!
//! Only a log of such a format reaches this, as its folder is opened. It must give the state that it gave then,
//! which is then [converted](upgrade). Refusals are left out, since a leader logs no change that it refuses.

mod aggregates;
mod columns;
mod copies;
mod grants;
#[cfg(test)]
mod tests;
mod upgrade;

use serde::{Deserialize, Serialize};
use trefoil_model::Stamp;

pub(crate) use self::grants::presumed_ties;
use crate::Catalog;
use crate::ties::Tables;

/// What format 17 noted of expired windows. Format 18 takes all of them to be outdated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Missed {
    /// Their table's other rows may have been copied.
    Copy,
    /// Some of its other rows have been deleted.
    Deletion,
}

impl Catalog {
    /// What followed each change. The tables `before` it are given if it was one of format 17 that may name a table.
    pub(crate) fn replay_consequences(
        &mut self,
        stamp: Stamp,
        before: Option<Tables>,
        may_name: bool,
    ) {
        if let Some(before) = before {
            self.revoke_from_strangers(&before, stamp);
        }
        if may_name && !self.replays_before(17) {
            self.tie_views(stamp);
            self.trace_origins(stamp);
        }
        self.replay_aggregates(stamp);
    }
}
