//! Reporting the peers that this node cannot reach, although others can.
//!
//! Two followers that cannot reach each other both look sound, and make no majority once their leader is lost.
//! Such a peer is not [overdue](crate::replica::overdue), since the others need its vote if this node is lost.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use trefoil_catalog::Catalog;
use trefoil_model::{NodeId, Result, Severity};

use super::call::Call;
use super::peers::{Peers, Ping};
use crate::notices::Notices;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A peer that has just returned answers some nodes a little sooner than others.
const LOOKS: usize = 4;
const MOST_TRIED: usize = 8;
const KEY: &str = "cut link";

pub(crate) async fn keep_reporting(
    peers: Arc<Peers>,
    catalog: watch::Receiver<Arc<Catalog>>,
    notices: Arc<Notices>,
    on_cut: impl Fn(NodeId),
) -> Result<()> {
    let (me, mut looks) = (peers.me.node, 0);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let catalog = catalog.borrow().clone();
        let cut = find(&peers, &catalog).await;
        looks = if cut.is_some() { looks + 1 } else { 0 };
        match cut.filter(|_| looks >= LOOKS) {
            Some(node) => {
                on_cut(node);
                let message = format!("cannot lose a node: node {me} cannot reach node {node}");
                notices.post(KEY, Severity::AtRisk.problem("redundancy", message));
            }
            None => notices.withdraw(KEY),
        }
    }
}

async fn find(peers: &Arc<Peers>, catalog: &Catalog) -> Option<NodeId> {
    let me = peers.me.node;
    if catalog.voters.contains(&peers.me) {
        // Followers send each other nothing, so their silence shows only if they are watched.
        catalog.voters.iter().for_each(|voter| _ = peers.clock(voter.node));
    }
    let mut silent = Some(peers.suspects()).filter(|all| !all.is_empty())?;
    silent.sort();
    let others = catalog.nodes.iter().filter(|(node, it)| {
        **node != me && it.disk != 0 && !it.draining && !silent.contains(node)
    });
    let (&via, _) = others.choose(&mut rand::rng())?;
    let answers = async |node| {
        let relayed = tokio::time::timeout(Ping::TIMEOUT, peers.call_via(via, node, &Ping));
        relayed.await.ok()?.ok()?;
        peers.note_relayed_answer(node);
        Some(node)
    };
    let answering = join_all(silent.into_iter().take(MOST_TRIED).map(answers)).await;
    answering.into_iter().flatten().find(|&node| peers.is_suspect(node))
}
