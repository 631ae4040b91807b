//! Asking other replicas for what a panel's request is slow to bring.
//!
//! The request stays open meanwhile. Its partitions' second replicas may be on several nodes, and a
//! reply cannot be taken apart, so the hedge wins only as a whole. Nothing of it is used until then,
//! and nothing of the request is used after: no row is counted twice.
//!
//! A node that is working on the request would have its work done twice, so that hedge must be paid for,
//! and there is none while processors are short. Nor is there any to replicas that are over twice as dear or would wait for the disk, until the request seems stuck.
//! A node that is *silent* is doing nothing, and its
//! hedges are free. To tell which it is, the node is sent a [probe](super::probes).
//!
//! A node can stay silent here and never be suspected, if only its small messages get out. So after a long
//! silence every other replica is tried in turn, also one that has been late and is otherwise left alone.

use std::future::pending;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::try_join_all;
use trefoil_model::NodeId;
use trefoil_resources::metrics;
use trefoil_router::{Class, is_worth_racing};

use super::fetch::{Fetch, Held, Reply, by_node};
use super::target::{Choice, Target};
use crate::messages::Piece;
use crate::pools;

/// After a silence of this long, a late replica is better than none.
const LONG_SILENCE: Duration = Duration::from_millis(400);
/// A request that is overdue by this much may be waiting for a disk that has stalled, though its node is not silent.
const STUCK: Duration = Duration::from_millis(400);

impl Fetch {
    /// Whole replies for all of `targets`, from replicas other than their first. If there are to be
    /// none, for whatever reason, it never ends.
    pub(super) async fn hedge(&self, node: NodeId, targets: &[Target]) -> Vec<Reply> {
        if pools::class() != Class::Panel {
            return pending().await;
        }
        if let Some(replies) = self.try_hedge(node, targets).await {
            return replies;
        }
        let mut turn = 0;
        loop {
            self.until_long_silent(node).await;
            let other = |target: &Target| target.replicas[1..].iter().cycle().nth(turn).copied();
            if let Some(replies) = self.ask_instead(targets, other).await {
                return replies;
            }
            turn += 1;
        }
    }

    async fn try_hedge(&self, node: NodeId, targets: &[Target]) -> Option<Vec<Reply>> {
        let price = targets.iter().map(|target| target.stand_in()?.hedge_price);
        let first = targets.iter().map(|target| target.replicas[0].price).sum();
        let other = targets.iter().filter_map(|target| Some(target.stand_in()?.price)).sum();
        // The wait for a disk varies too much to say when it is overdue, and a second replica would wait as long.
        let is_from_disk = targets.iter().any(|it| it.stand_in().is_some_and(|it| it.is_from_disk));
        let may_race = is_worth_racing(first, other) && !is_from_disk;
        self.until_worth_hedging(node, price.sum::<Option<Duration>>()?, may_race).await;
        self.ask_instead(targets, Target::stand_in).await
    }

    /// Whole replies from the `other` replica of each target.
    async fn ask_instead(
        &self,
        targets: &[Target],
        other: impl Fn(&Target) -> Option<Choice>,
    ) -> Option<Vec<Reply>> {
        let moved = |target| Some(Target { replicas: vec![other(target)?], ..*target });
        let moved: Vec<Target> = targets.iter().map(moved).collect::<Option<_>>()?;
        metrics::HEDGES.inc();
        let ask = |(node, targets): (NodeId, Vec<Target>)| self.whole_reply(node, targets);
        try_join_all(by_node(moved).map(ask)).await.ok()
    }

    async fn until_worth_hedging(&self, node: NodeId, price: Duration, may_race: bool) {
        let (dispatcher, health, began) =
            (&self.dispatcher, &self.dispatcher.health, Instant::now());
        loop {
            tokio::time::sleep(health.hedge_delay(Duration::ZERO).max(Duration::from_millis(1)))
                .await;
            let (silence, delay) = (health.silence(node), health.hedge_delay(price));
            let long = LONG_SILENCE.max(health.hedge_delay(Duration::ZERO));
            if silence >= health.tolerated_lag(price).min(long)
                || began.elapsed() >= delay + if may_race { Duration::ZERO } else { STUCK }
                    && !dispatcher.is_busy()
                    && health.pay_for_hedge(price)
            {
                return tracing::debug!(%node, ?price, ?silence, "hedging a request");
            }
            dispatcher.probe_node(node);
        }
    }

    async fn until_long_silent(&self, node: NodeId) {
        let health = &self.dispatcher.health;
        let long = LONG_SILENCE.max(health.hedge_delay(Duration::ZERO));
        loop {
            tokio::time::sleep(long / 4).await;
            if health.silence(node) >= long {
                return;
            }
            self.dispatcher.probe_node(node);
        }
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
