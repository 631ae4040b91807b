//! How nodes talk to each other.
//!
//! A node has one port for its peers. Each connection opens with a [greeting](lane) that says which
//! cluster it belongs to and which *lane* it is, so that a stamp never queues behind a checkpoint,
//! nor a heartbeat behind a scan. After that it speaks [`trefoil_wire`], except that the stages of
//! large queries speak gRPC.

pub(crate) mod call;
pub(crate) mod door;
pub(crate) mod echo;
pub(crate) mod hedge;
pub(crate) mod lane;
pub(crate) mod leaders;
pub(crate) mod packets;
mod peer;
pub(crate) mod peers;
pub(crate) mod versions;
pub(crate) mod vigil;
