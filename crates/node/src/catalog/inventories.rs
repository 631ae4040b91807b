//! The calls by which the catalog's leader asks a node for its [inventory](crate::inventory).

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_catalog::DiskReport;

use crate::net::call::Call;
use crate::net::connection::TrafficClass;
use crate::net::peers::Ping;

/// What a node says about its disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Whether its log takes entries now. It does not while the disk is full, or hangs.
    pub is_writable: bool,
    pub disk: Arc<DiskReport>,
}

/// Asks for an inventory without its lists. It stands for a ping too.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetDiskSummary;

impl Call for GetDiskSummary {
    type Reply = Inventory;
    const NAME: &'static str = "disk-summary";
    const TIMEOUT: Duration = Ping::TIMEOUT;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetInventory;

impl Call for GetInventory {
    type Reply = Inventory;
    const NAME: &'static str = "inventory";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const TIMEOUT: Duration = Duration::from_secs(3);
}
