//! Keeps this node's [toll](trefoil_router::Toll) up to date, and what it knows of other nodes'.
//!
//! Tolls and backlogs ride on replies. Two kinds of node may have sent none lately, and are asked: one that this node
//! avoids for its toll, and the peers that this node must compare itself with while it is short of processors.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::join_all;
use trefoil_model::{Filter, NodeId};
use trefoil_resources::metrics;
use trefoil_router::{Backlog, Load, Shortage, Toll, TollController};

use super::calls;
use super::dispatcher::Dispatcher;
use super::inquiry::PATIENCE;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A node that needs to compare itself with others hears from at least so many.
const WITNESSES: usize = 7;

impl Dispatcher {
    /// Runs for as long as the dispatcher lives.
    pub async fn keep_reviewing_toll(dispatcher: Weak<Self>) {
        let (mut controller, mut reviewed) = (TollController::default(), Instant::now());
        while let Some(dispatcher) = dispatcher.upgrade() {
            let period = std::mem::replace(&mut reviewed, Instant::now()).elapsed();
            dispatcher.review_toll(&mut controller, period);
            drop(dispatcher);
            tokio::time::sleep(REVIEW_EVERY).await;
        }
    }

    /// What the loads of this node, and of those that it reads from, say of refusing queries.
    pub fn shortage(&self) -> Shortage {
        self.health.shortage(self.scanner.load().toll)
    }

    /// The tolls of all nodes that answer.
    pub async fn tolls(&self) -> BTreeMap<NodeId, Toll> {
        let nodes = Vec::from_iter(self.cluster.catalog().nodes.keys().copied());
        let ask = |node| async move { Some((node, self.load_of(node).await?.toll)) };
        let asked = nodes.into_iter().filter(|&it| !self.is_suspect(it)).map(ask);
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// What a node says of its load now, if it answers.
    async fn load_of(&self, node: NodeId) -> Option<Load> {
        if node == self.cluster.node() {
            return Some(self.scanner.load());
        }
        let of_nothing = calls::estimates(&*self.cluster, node, Vec::new(), Filter::default());
        let load = tokio::time::timeout(PATIENCE, of_nothing).await.ok()?.ok()?.load;
        self.health.note_load(node, load);
        Some(load)
    }

    fn review_toll(self: &Arc<Self>, controller: &mut TollController, period: Duration) {
        let own = self.cluster.node();
        let scheduler = &self.scanner.pools().scheduler;
        let backlog = scheduler.take_backlog(period);
        let mut load = controller.review(backlog, self.health.review_peers(own), period);
        let must_compare = load.toll > Toll::NONE || load.backlog.is_some_and(Backlog::is_short);
        if !scheduler.is_moving() {
            // Scans should leave a node whose disk hangs, but no query should be refused for its sake.
            load.backlog = Some(Backlog::default());
        }
        if controller.is_unfit_to_lead() {
            self.cluster.give_up_leads();
        }
        self.scanner.set_load(load);
        self.health.note_load(own, load);
        metrics::TOLL.set(load.toll.factor().into());
        metrics::BACKLOG.set(load.backlog.unwrap_or_default().0.into());

        let witnesses = if must_compare { self.witnesses() } else { Vec::new() };
        for node in self.health.unheard(witnesses).into_iter().filter(|&it| !self.is_suspect(it)) {
            let dispatcher = self.clone();
            tokio::spawn(async move { dispatcher.load_of(node).await });
        }
    }

    /// The nodes that follow this one in the catalog.
    fn witnesses(&self) -> Vec<NodeId> {
        let (own, catalog) = (self.cluster.node(), self.cluster.catalog());
        let nodes = || catalog.nodes.keys().copied();
        let others = nodes().filter(|&it| it > own).chain(nodes().filter(|&it| it < own));
        others.filter(|&it| !self.is_suspect(it)).take(WITNESSES).collect()
    }
}
