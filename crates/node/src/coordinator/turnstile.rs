//! Gives a transaction's hold on some tables to the [`Turnstile`] of every node.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use trefoil_cluster::Cluster;
use trefoil_cluster::turnstile::{DRAIN_PATIENCE, Hold, Turnstile};

use crate::cluster::ClusterHandle;
use crate::net::call::{Call, Handlers};

impl Call for Hold {
    type Reply = ();
    const NAME: &'static str = "hold-back";
    const TIMEOUT: Duration = DRAIN_PATIENCE.saturating_add(Duration::from_millis(500));
    const IS_AWAITED: bool = false;
}

pub(crate) fn serve(handlers: &mut Handlers) -> Arc<Turnstile> {
    let turnstile = Arc::<Turnstile>::default();
    handlers.serve(&turnstile, |turnstile, hold: Hold| async move { turnstile.hold(hold).await });
    turnstile
}

impl ClusterHandle {
    pub(crate) async fn spread_hold(&self, hold: Hold) {
        let (catalog, peers) = (self.catalog(), &self.leaders.peers);
        join_all(catalog.nodes.keys().map(|&node| peers.call(node, &hold))).await;
    }
}
