//! How nodes talk to each other.
//!
//! A node has one port for its peers. Each connection opens with a [handshake](connection) that says which
//! cluster it belongs to and which *traffic class* it carries, so that a stamp never queues behind a checkpoint,
//! nor a heartbeat behind a scan. After that it speaks [`trefoil_wire`], except that the stages of
//! large queries speak gRPC.

pub(crate) mod call;
pub(crate) mod connection;
pub(crate) mod cuts;
pub(crate) mod echo;
pub(crate) mod hedge;
pub(crate) mod leaders;
pub(crate) mod listener;
mod names;
pub(crate) mod packets;
mod peer;
pub(crate) mod peers;
pub(crate) mod ping_schedule;
pub(crate) mod slow_links;
pub(crate) mod under_way;
pub(crate) mod versions;
