//! The gateway's side of a scan: chooses replicas, and fetches from them.
//!
//! The [`Dispatcher`] gives each scan a [`Route`]: for each partition that its `directory` of tags does not
//! rule out a [`Target`], with its replicas in the order in which to ask them. That order goes by their
//! `prices`, which this node works out from their `profiles` and from what it remembers of a scan's `repeats`, and by their `health`, which
//! `probes` keep fresh, and their nodes' `tolls`. A scan of many days is priced from a `sample` of them. Replicas give `estimates` of their own only for large raw scans.
//!
//! `fetch` sends one request to each chosen node (`calls`), and turns to the next replica if that
//! fails. A request that is overdue gets a `hedge`. The gateway keeps a chart's finished [`Buckets`],
//! and asks only for the others. For an aggregate of aggregates, it checks the `sharing` of groups.
//!
//! A search for the latest rows reads the `newest` windows first, and stops when it has them.
//!
//! A plan that runs in a worker reaches all of this through its node, behind [`Replicas`].

mod apart;
pub mod batches;
mod buckets;
pub(crate) mod calls;
mod cancellation;
mod directory;
mod dispatcher;
mod estimates;
mod fetch;
mod health;
mod hedge;
mod inquiry;
mod newest;
mod prices;
mod probes;
mod profiles;
mod repeats;
mod replicas;
mod routed;
mod sample;
mod savings;
mod sharing;
mod shortening;
mod stats;
mod steps;
mod target;
mod tolls;
mod touched;
mod warmth;

pub use apart::Apart;
pub use buckets::Buckets;
pub use cancellation::CancellationId;
pub use dispatcher::Dispatcher;
pub use routed::{FEW_GROUPS, Groups, Replicas, Route, Routing};
pub use stats::{Reading, ScanStats, StatsId};
pub use steps::Steps;
pub use target::Target;
