//! Which replica answers, and when: prices and load as pure decisions.
//!
//! Every replica of a partition gives the same answer, so nothing here can make a query wrong. It
//! only decides how long the query takes. A [`Pricer`] gives a [`Quote`] for a scan of a replica, [`rank()`] orders
//! a partition's replicas by those and by their nodes' [`Toll`]s, and a [`ScanFingerprint`] says which scans are the same panel's.
//! A query's [`price`] gives it a [`Class`], and an analyst's waits at the [`Gate`].
//! On the replica's node, a [`Queue`] runs the cheapest work first, and under overload
//! a [`Shedder`] refuses the dearest queries. [`RecentWait`] says which
//! replicas are late, and [`hedge_delay`] when to ask a second one.

mod class;
mod cost;
mod fingerprint;
mod gate;
mod hedge;
mod lateness;
mod pricing;
mod queue;
mod rank;
mod shedding;
mod starvation;
mod toll;

pub use class::{Class, Kind, QueryFingerprint};
pub use cost::{Quote, price};
pub use fingerprint::{ScanFingerprint, is_refresh};
pub use gate::{Gate, Ticket, Verdict};
pub use hedge::{Allowance, hedge_delay, is_worth_racing};
pub use lateness::{RecentWait, UsualWait, wait_in};
pub use pricing::{Pricer, Selectivity, Wish};
pub use queue::{Account, Queue, RequestId, SMALL, Tier, Turn};
pub use rank::{BUSY_PATIENCE, Candidate, Policy, Reason, rank};
pub use shedding::{Demand, Magnitude, QueryId, Shedder};
pub use starvation::Starvation;
pub use toll::{Backlog, Load, Shortage, Toll, TollController};
