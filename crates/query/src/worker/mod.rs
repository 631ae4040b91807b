//! Worker processes, which stand between a client's SQL and the node.
//!
//! Parsing, planning and running SQL can overflow a stack, ask for a terabyte or loop for hours,
//! inside libraries that cannot be interrupted. Nothing in a process can be protected from that, so a
//! node does none of it. It starts copies of its own program as *workers*, and gives each one
//! statement at a time. To cancel a statement is to kill its worker, which frees everything at once
//! and touches no other statement. Only what is known to be [bounded](trefoil_dialect::bounded) runs in the node.
//!
//! A worker has no data, no state worth keeping and no network. It asks its node for snapshots,
//! routes and rows, over socket pairs.
//!
//! In the node, the [`pool`] lends out workers, each a [`process`], the [`watchdog`] holds them to
//! their memory, and the [`service`] answers their calls. In a worker, [`entry`] takes the node's
//! orders, [`planning`] carries them out, and [`remote`] makes the calls. The two ends share
//! [`messages`], [`columns`] and [`sockets`](crate::sockets).

mod columns;
mod entry;
mod messages;
mod planning;
mod pool;
mod process;
mod relay;
mod remote;
mod service;
mod spilling;
mod watchdog;

pub(crate) use columns::{decode_batch, decode_schema, encode_scalars, encode_types};
pub use entry::run_worker;
pub(crate) use messages::{Order, Report, Task};
pub(crate) use pool::{Job, Pool};
pub use process::WorkerCommand;
pub(crate) use relay::Relay;
