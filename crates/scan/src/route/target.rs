//! One partition of a scan: its threshold, and its replicas in the order to ask them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{NodeId, PartitionId, Threshold};

use super::health::ReplicaHealth;
use crate::messages::Patience;

pub(super) const FIRST_WAIT: Duration = Duration::from_millis(300);

/// One partition of a scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    /// The partition.
    pub partition: PartitionId,
    /// How far a replica must be to answer.
    pub threshold: Threshold,
    /// The replicas that may still be asked, best first. Never empty.
    pub replicas: Vec<Choice>,
    /// Whether it is in the far past of a long scan, and was left out of the `Sample`.
    pub is_long_ago: bool,
}

impl Target {
    /// How long the first replica may take to reach the threshold, if another could be asked. It may be
    /// cut off from its leader, or have no room for its log. When all are behind they take turns, since
    /// nothing shows which will catch up.
    ///
    /// One that merely lags is allowed as much as its stand-in would take. If that lags about as much,
    /// the write is slow to apply anywhere, and the first is waited for after all.
    pub(crate) fn patience(&self, health: &ReplicaHealth) -> Option<Patience> {
        let lag = self.relief().and_then(|at| match self.replicas[at] {
            Choice { lag: Some(lag), .. } => Some(lag / 2),
            Choice { hedge_price, .. } => hedge_price.map(|price| health.tolerated_lag(price)),
        });
        let wait = FIRST_WAIT * (self.replicas[0].passes + 1);
        (self.replicas.len() > 1).then_some(Patience { wait, lag })
    }

    /// Has the replica of the node that asks go first, if it is sound, and costs less than the first does with `shipping`.
    ///
    /// About half of that is the receiver's own work. So however busy it is, reading the rows instead adds little to that.
    pub(crate) fn avoid_shipping(&mut self, asker: NodeId, shipping: Duration) {
        let Some(first) = self.replicas[0].hedge_price else { return };
        let is_cheaper = |it: &Choice| it.hedge_price.is_some_and(|price| price < first + shipping);
        if let Some(at) = self.replicas.iter().position(|it| it.node == asker && is_cheaper(it)) {
            self.replicas[..=at].rotate_right(1);
        }
    }

    /// Notes that the first replica lags, and has another asked.
    pub(crate) fn step_aside(&mut self, lag: Duration) {
        let relief = self.relief().unwrap_or(0);
        self.replicas[0].lag = Some(lag);
        self.replicas.swap(0, relief);
    }

    /// Which replica to ask if the first says that it lags. None may say so twice.
    fn relief(&self) -> Option<usize> {
        let lagging = self.replicas.iter().position(|choice| choice.lag.is_some());
        let stand_in = || Some(1 + self.replicas[1..].iter().position(Choice::may_stand_in)?);
        lagging.or_else(stand_in).filter(|&at| at > 0)
    }

    /// The replica that a hedge would go to.
    pub(crate) fn stand_in(&self) -> Option<Choice> {
        self.replicas[1..].iter().copied().find(Choice::may_stand_in)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Choice {
    pub node: NodeId,
    pub layout: usize,
    /// How often it has been passed over for being behind, or for having just gone.
    pub passes: u32,
    /// What the scan is to take there.
    pub price: Duration,
    /// Whether it is likely to wait for the disk there.
    pub is_from_disk: bool,
    /// Its price as a hedge, if it may be one.
    pub hedge_price: Option<Duration>,
    /// The lag that it has told this scan of.
    pub lag: Option<Duration>,
}

impl Choice {
    fn may_stand_in(&self) -> bool {
        self.hedge_price.is_some() && self.passes == 0 && self.lag.is_none()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::Stamp;

    use super::*;

    #[test]
    fn rows_are_read_where_they_are_wanted_if_that_is_cheaper_than_sending_them() {
        for (case, first_ms, own_ms, expected) in [
            ("a little dearer", Some(10), Some(29), [3, 1, 2]),
            ("far dearer", Some(10), Some(31), [1, 2, 3]),
            ("late or suspect", Some(10), None, [1, 2, 3]),
            ("routed by another policy", None, None, [1, 2, 3]),
        ] {
            let choice = |(node, price): (u32, Option<u64>)| {
                let hedge_price = price.map(Duration::from_millis);
                Choice {
                    node: NodeId(node),
                    layout: 0,
                    passes: 0,
                    price: Duration::ZERO,
                    is_from_disk: false,
                    hedge_price,
                    lag: None,
                }
            };
            let mut target = Target {
                partition: PartitionId::default(),
                threshold: Threshold::Stamp(Stamp(1)),
                replicas: [(1, first_ms), (2, Some(12)), (3, own_ms)].map(choice).into(),
                is_long_ago: false,
            };
            target.avoid_shipping(NodeId(3), Duration::from_millis(20));
            assert!(target.replicas.iter().map(|it| it.node.0).eq(expected), "{case}");
        }
    }
}
