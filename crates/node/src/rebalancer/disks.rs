//! What the [rebalancer](crate::rebalancer) knows of the nodes' disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use trefoil_catalog::{Catalog, Health};
use trefoil_model::MemberId;

use crate::catalog::inventories::{GetInventory, Inventory};
use crate::net::peers::Peers;

/// The pause between two rounds of asking, and what each node and each partition adds to it. Every round is
/// followed by a plan, which looks at all of them.
const ROUND: Duration = Duration::from_secs(1);
const ROUND_PER_NODE: Duration = Duration::from_millis(20);
const ROUND_PER_PARTITION: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct Disks {
    /// The last answer of each member that has been asked since it was last down, if it gave any.
    answers: BTreeMap<MemberId, Option<Inventory>>,
    due: Option<Instant>,
}

impl Disks {
    /// Adds the disks to `health`, after asking about those that it has no fresh word of.
    ///
    /// A node that has never answered is given a disk without room.
    pub async fn add_to(&mut self, health: &mut Health, peers: &Arc<Peers>, catalog: &Catalog) {
        let is_up = |it: &MemberId| catalog.is_current(*it) && !health.down.contains(&it.node);
        self.answers.retain(|member, _| is_up(member));
        let is_due = self.due.is_none_or(|due| Instant::now() >= due);
        let members = catalog.nodes.values().map(|entry| entry.member).filter(is_up);
        let asked = members.filter(|member| is_due || !self.answers.contains_key(member));
        let ask =
            async |member: MemberId| (member, peers.call(member.node, &GetInventory).await.ok());
        for (member, answer) in join_all(asked.map(ask)).await {
            let known = self.answers.entry(member).or_default();
            *known = answer.or(known.take());
        }
        if is_due {
            let (nodes, partitions) =
                (catalog.nodes.len() as u32, catalog.partitions().count() as u32);
            self.due = Some(
                Instant::now() + ROUND + ROUND_PER_NODE * nodes + ROUND_PER_PARTITION * partitions,
            );
        }
        for (member, answer) in &self.answers {
            health
                .disks
                .insert(member.node, answer.as_ref().map(|it| it.disk.clone()).unwrap_or_default());
            health.stuck.extend(answer.as_ref().filter(|it| !it.is_writable).map(|_| member.node));
        }
    }
}
