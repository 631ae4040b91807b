//! The engine on several nodes in one process, with real replicas and real sockets.

mod answers;
mod cluster;
mod failover;
mod joins;
mod lateness;
mod link;
mod overload;
mod pruning;
mod recoveries;
mod spellings;
mod statements;
mod templates;
mod threads;
mod top_n;
mod transaction;
