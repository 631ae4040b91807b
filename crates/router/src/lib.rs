//! Which replica answers: cost and load as pure decisions.
//!
//! Every replica of a partition gives the same answer, so nothing here can make a query wrong. It
//! only decides how long the query takes. [`rank()`] orders each partition's replicas, and [`Shape`]
//! says which filters are alike enough to share their estimates.

mod cost;
mod rank;
mod shape;

pub use cost::{Load, NOTABLE_LAG};
pub use rank::{Candidate, Policy, rank};
pub use shape::Shape;
