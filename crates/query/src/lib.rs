//! SQL on DataFusion.
//!
//! A client's statements go to a [`Session`]. It answers settings itself, hands definitions and
//! writes to the [`Cluster`](trefoil_cluster::Cluster), and hands queries to the node's one [`Engine`].

mod admission;
mod bounded;
mod bulk;
pub mod dialect;
mod engine;
mod execution;
mod explain;
mod failure;
mod host;
mod leaf;
mod memory;
mod meter;
mod monitor;
mod operators;
mod pg_catalog;
mod plan;
mod query;
mod scheduler;
mod sent;
pub mod session;
mod stages;
mod system;
mod template;
mod worker;

pub use engine::{Engine, PreparedQuery};
pub use monitor::Overview;
pub use query::Query;
pub use session::Session;
pub use worker::{WorkerCommand, run_worker};
