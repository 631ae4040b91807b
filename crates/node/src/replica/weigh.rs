//! Telling the catalog's leader how heavy a partition is, for the [planning](crate::catalog::windows) of
//! the next window.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{WEIGHED_KEYS, Weight};
use trefoil_model::{PartitionId, Result};

use super::host::Host;
use crate::net::call::{Call, Handlers};
use crate::threads::blocking;

#[derive(Serialize, Deserialize)]
pub(crate) struct Weigh(pub PartitionId);

impl Call for Weigh {
    type Reply = Result<Weight>;
    const NAME: &'static str = "weigh";
}

pub(super) fn serve(host: &Arc<Host>, handlers: &mut Handlers) {
    handlers.serve(host, |host, Weigh(partition)| async move {
        let replica = host.replica(partition).await?;
        let (rows, view) = (replica.store.stats().rows, replica.store.view());
        let shares = blocking(move || view.largest_keys(WEIGHED_KEYS)).await?;
        // Rows are not counted by key, so each series is taken to have as many as the next.
        let largest = shares.into_iter().map(|(key, share)| (key, (share * rows as f64) as u64));
        Ok(Weight { rows, largest: largest.collect() })
    });
}
