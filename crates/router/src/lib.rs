//! Which replica answers, and when: prices and load as pure decisions.
//!
//! Every replica of a partition gives the same answer, so nothing here can make a query wrong. It
//! only decides how long the query takes. Each replica gives a [`Quote`] for a scan, [`rank()`] orders
//! a partition's replicas by those, and [`FilterFingerprint`] says which scans are alike enough to share them.
//! A query's [`price`] gives it a [`Class`], and that class's [`Gate`] says whether it starts, waits
//! or is refused. On the replica's node, a [`Queue`] runs the cheapest work first, and under overload
//! a [`Shedder`] gives up dashboards' dearest queries. [`RecentWait`] says which
//! replicas are late, and [`hedge_delay`] when to ask a second one.

mod class;
mod cost;
mod fingerprint;
mod gate;
mod hedge;
mod lateness;
mod queue;
mod rank;
mod shedding;
mod starvation;

pub use class::{Class, Kind, QueryFingerprint};
pub use cost::{Quote, price};
pub use fingerprint::{Agreement, FilterFingerprint, is_refresh};
pub use gate::{Budget, Gate, Ticket, Verdict};
pub use hedge::{Allowance, hedge_delay};
pub use lateness::{RecentWait, UsualWait, wait_in};
pub use queue::{Load, Queue, RequestId, SMALL};
pub use rank::{Candidate, Policy, is_displaced, rank};
pub use shedding::{QueryId, Shedder};
pub use starvation::Starvation;
