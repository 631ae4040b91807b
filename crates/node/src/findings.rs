//! What only the catalog's leader knows of the cluster, for `status`, the console and the metrics.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use trefoil_catalog::{HeldBack, zone_risks};
use trefoil_model::Problem;

use crate::catalog::copy::CatalogCopy;
use crate::net::peers::Peers;
use crate::report::Report;
use crate::runtime::threads::blocking;

/// The pause between two verdicts on the zones, and what each partition adds to it.
const ROUND: Duration = Duration::from_secs(2);
const ROUND_PER_PARTITION: Duration = Duration::from_millis(1);

/// It is empty on every other node.
#[derive(Default)]
pub(crate) struct Findings {
    pub held_back: HeldBack,
    /// Why zones cannot be lost, once that has been judged. It never is in a cluster without zones.
    pub zone_risks: Option<Vec<Problem>>,
}

/// `system.problems` asks every node for each verdict. The metrics and the console must not, so they show
/// the last of these.
pub(super) async fn keep_judging_zones(
    findings: &Mutex<Findings>,
    peers: &Arc<Peers>,
    copy: &CatalogCopy,
) {
    loop {
        let catalog = copy.get();
        let mut risks = None;
        if catalog.nodes.values().any(|entry| entry.zone.is_some()) {
            let ask = async |&node| Some((node, peers.call(node, &Report).await.ok()?.memberships));
            let (reports, catalog) = (join_all(catalog.nodes.keys().map(ask)).await, copy.get());
            let judge = move || {
                let answers = reports.iter().flatten().map(|(node, report)| (*node, report));
                zone_risks(&catalog, &answers.collect())
            };
            risks = Some(blocking(judge).await);
        }
        findings.lock().zone_risks = risks;
        tokio::time::sleep(ROUND + ROUND_PER_PARTITION * catalog.partitions().count() as u32).await;
    }
}
