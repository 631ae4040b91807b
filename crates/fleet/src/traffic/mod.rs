//! What is asked of the cluster, as pure functions of a seed.

mod dashboards;
mod query;

pub use self::dashboards::{Class, Dashboard, REFRESH, dashboards};
pub use self::query::{Bucket, Edges, Key, Measure, Query, Scope, Window};
