//! Keeping three replicas of everything, evenly spread, as nodes come and go.
//!
//! Rebuilding a lost replica, emptying a node and evening out a grown cluster are all one *move*:
//!
//! 1. `Begin`: a node starts a replica, which joins the group as a learner and copies a peer.
//! 2. `Finish`: it has caught up and its digest agrees, so it takes the old replica's place here.
//! 3. `Settle`: the group has made it a voter and let the old one go, which may now be deleted.
//!
//! The whole state of a move is in the catalog, so a new leader carries on where the last stopped.
//! [`plan_repairs`] decides what to begin; the steps themselves are in `step`.

mod even_out;
mod exchange;
mod held_back;
mod loss;
mod plan;
mod step;
#[cfg(test)]
pub(crate) mod story;
#[cfg(test)]
mod tests;
mod voters;

pub use held_back::HeldBack;
pub use loss::LossCosts;
pub use plan::{Plan, plan_repairs};
pub use step::{Action, Step};
