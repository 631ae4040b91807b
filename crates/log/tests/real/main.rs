//! The log on its real threads and raft-engine, with nodes joined by calls instead of sockets.

mod cluster;
mod disks;
mod recovery;
mod replication;
mod witnesses;
