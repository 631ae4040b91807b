//! A node's query engine: admits queries, and runs them from cached plans or in worker processes.
//!
//! Sessions hand their queries to the node's one [`Engine`]. It also keeps the record of them that
//! operators see, and computes the `system` tables.

mod admission;
mod engine;
mod execution;
mod host;
mod monitor;
mod prepared;
pub mod row_hashes;
mod sent;
mod sockets;
mod stages;
mod statement;
mod system;
mod template;
mod time_limit;
mod worker;

pub use engine::Engine;
pub use monitor::{Overview, is_refusal};
pub use prepared::PreparedQuery;
pub use system::{ConnectionState, Connections, ListedConnection, Queries, Running};
pub use time_limit::timed_out;
pub use worker::{WorkerCommand, run_worker};
