//! Which replica answers: cost and load as pure decisions.
//!
//! Every replica of a partition gives the same answer, so nothing here can make a query wrong. It
//! only decides how long the query takes. [`rank()`] orders each partition's replicas, and [`Shape`]
//! says which filters are alike enough to share their estimates. A query's predicted cost gives it
//! a [`Class`], and that class's [`Gate`] says whether it starts, waits or is refused. [`RecentWait`]
//! says which replicas are late, and [`hedge_delay`] when to ask a second one.

mod class;
mod cost;
mod gate;
mod hedge;
mod lateness;
mod rank;
mod shape;
mod starvation;

pub use class::{Class, Form, Kind, revise};
pub use cost::{Load, Loads, guessed_cost, query_cost};
pub use gate::{Budget, Gate, Ticket, Verdict};
pub use hedge::{Allowance, hedge_delay};
pub use lateness::{RecentWait, UsualWait, wait_in};
pub use rank::{Candidate, Policy, rank};
pub use shape::{Agreement, Shape};
pub use starvation::Starvation;
