//! The leaves of a plan: the operators where a query leaves the gateway and reaches the replicas.
//!
//! [`PushIntoLeaves`] moves as much of the plan as it can into the fragment of a [`LeafExec`], which
//! the replicas run, and [`localize`] moves joins and windows too. An aggregate over a scan is left to the store instead, by a [`TotalsExec`].

mod excerpts;
mod exec;
mod local;
mod pushdown;
mod totals;

pub use excerpts::Excerpts;
pub use exec::{LeafCodec, LeafExec, Source};
pub use local::{Localized, localize};
pub use pushdown::PushIntoLeaves;
pub use totals::TotalsExec;
