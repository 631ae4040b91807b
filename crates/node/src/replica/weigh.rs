//! Telling the catalog's leader how heavy a partition is, for the [planning](crate::catalog::windows) of
//! the next window.

use std::sync::Arc;

use trefoil_catalog::{WEIGHED_KEYS, Weight};

use super::local::LocalReplicas;
use crate::catalog::windows::Weigh;
use crate::net::call::Handlers;
use crate::runtime::threads::blocking;

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Weigh(partition)| async move {
        let replica = local.replica(partition).await?;
        let (rows, view) = (replica.store.stats().rows, replica.store.view());
        let shares = blocking(move || view.largest_keys(WEIGHED_KEYS)).await?;
        // Rows are not counted by key, so each series is taken to have as many as the next.
        let largest = shares.into_iter().map(|(key, share)| (key, (share * rows as f64) as u64));
        Ok(Weight { rows, largest: largest.collect() })
    });
}
