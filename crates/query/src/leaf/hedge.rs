//! Asking other replicas for what a panel's request is slow to bring.
//!
//! The request stays open meanwhile. Its partitions' second replicas may be on several nodes, and a
//! reply cannot be taken apart, so the hedge wins only as a whole. Nothing of it is used until then,
//! and nothing of the request is used after: no row is counted twice.

use std::future::pending;

use futures::StreamExt;
use futures::future::try_join_all;
use trefoil_model::NodeId;
use trefoil_router::Class;

use super::fetch::{Fetch, Held, Reply, by_node};
use super::route::Target;
use super::scanner::Piece;
use crate::bulk;

impl Fetch {
    /// Whole replies for all of `targets`, from replicas other than their first. If there are to be
    /// none, for whatever reason, it never ends.
    pub(super) async fn hedge(&self, targets: &[Target]) -> Vec<Reply> {
        match self.try_hedge(targets).await {
            Some(replies) => replies,
            None => pending().await,
        }
    }

    async fn try_hedge(&self, targets: &[Target]) -> Option<Vec<Reply>> {
        if bulk::class() != Class::Panel {
            return None;
        }
        let most = |most: u64, target: &Target| Some(most.max(target.stand_in()?.hedge_blocks?));
        let (weather, blocks) = (&self.dispatcher.weather, targets.iter().try_fold(0, most)?);
        tokio::time::sleep(weather.hedge_delay(blocks)).await;
        if !weather.pay_for_hedge(blocks) {
            return None;
        }
        let moved =
            |target: &Target| Target { replicas: Vec::from_iter(target.stand_in()), ..*target };
        let ask = |(node, targets): (NodeId, Vec<Target>)| self.whole_reply(node, targets);
        try_join_all(by_node(targets.iter().map(moved)).map(ask)).await.ok()
    }

    async fn whole_reply(&self, node: NodeId, targets: Vec<Target>) -> Result<Reply, ()> {
        let (mut pieces, mut held) = (self.ask(node, &targets), Held::default());
        while !held.is_streaming() {
            match pieces.next().await.ok_or(())? {
                Piece::Batch(batch) => self.hold(&batch, &mut held).map_err(drop)?,
                Piece::End(end) => {
                    return Ok(Reply::new(node, &targets, end.map_err(drop)?, held));
                }
            }
        }
        Err(())
    }
}
