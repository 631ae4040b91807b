//! The leaves of a plan: where a query leaves the gateway and reaches the replicas.
//!
//! On the gateway, each scan gets a [`route`]: for each partition a threshold, and its replicas in
//! the order in which to ask them, by their [`quotes`], of which it keeps [`estimates`], and by the [`weather`] on their nodes. The
//! [`pushdown`] rule moves as much of the plan as it can into the leaf's [`fragment`]. Running the
//! leaf ([`exec`]) sends that to each chosen node ([`fetch`], over the [`wire`]), whose [`scanner`]
//! runs it over its replicas' [`morsels`]. A request that is overdue gets a [`hedge`].
//!
//! An aggregate over a scan is left to the store, which caches its tiles. Whatever the store cannot
//! compute by itself goes with it as a [`formula`]. Its leaf ([`totals`]) takes
//! the same route and the same fetch, and the scanner runs the store's [`aggregations`] for it.
//! The gateway keeps a chart's finished [`buckets`], and asks only for the others.
//!
//! A plan that runs in a worker reaches all of this through its node, behind the trait in [`replicas`].
//!
//! A condition on tags travels in the filter, as one of its [`tag_tests`] if it is not a set of intervals.
//!
//! A scan of many windows is estimated from a [`sample`] of them, and treats the [`past`] apart.
//! It holds old partitions' series only under [`loans`].

mod aggregations;
pub mod batches;
mod buckets;
mod cancellation;
mod estimates;
mod exec;
mod fetch;
mod formula;
mod fragment;
mod hedge;
mod inquiry;
mod loans;
mod morsels;
mod past;
mod pushdown;
mod quotes;
mod replicas;
mod route;
mod sample;
mod savings;
mod scanner;
pub mod tag_tests;
mod tally;
mod totals;
mod weather;
mod wire;

pub use buckets::Buckets;
pub use cancellation::CancellationId;
pub use exec::{LeafCodec, LeafExec, Source};
pub use formula::{Encoded, encode as encode_formula};
pub use morsels::ScanExec;
pub use pushdown::PushIntoLeaves;
pub use replicas::Replicas;
pub use route::{Dispatcher, Route, Target};
pub use scanner::{Scan, Scanner};
pub use tally::{Reading, Tally, TallyId};
pub use totals::{FEW_GROUPS, Groups, TotalsExec};
