//! The parts that a node opens first, and starts all others on.

use std::sync::Arc;

use trefoil_log::Log;

use crate::catalog::copy::CatalogCopy;
use crate::disk::Disk;
use crate::net::peers::Peers;

/// What a node stands on, once it has a name. The simulation brings its own.
pub(crate) struct NodeContext {
    pub disk: Arc<Disk>,
    pub copy: Arc<CatalogCopy>,
    pub peers: Arc<Peers>,
    pub log: Arc<Log>,
}
