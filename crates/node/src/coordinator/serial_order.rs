//! Has `SERIALIZABLE` transactions commit one at a time, and know of one another, whichever holds their nodes have missed.
//!
//! Each needs the votes of most of the catalog's voters, so any two have heard from a common one. All ask in the same
//! order, so that they do not split the votes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use trefoil_cluster::Cluster;
use trefoil_cluster::turnstile::Turnstile;
use trefoil_model::{Author, ErrorKind, NodeId, Result};

use crate::cluster::ClusterHandle;
use crate::net::call::{Call, Handlers};

const PATIENCE: Duration = Duration::from_secs(15);
const ASK_EVERY: Duration = Duration::from_millis(10);

/// Asks a node for its [vote](Turnstile::vote_for).
#[derive(Serialize, Deserialize)]
struct VoteFor(Author);

impl Call for VoteFor {
    type Reply = Option<Duration>;
    const NAME: &'static str = "serial-vote";
    const TIMEOUT: Duration = Duration::from_secs(1);
    const IS_AWAITED: bool = false;
}

pub(super) fn serve(turnstile: &Arc<Turnstile>, handlers: &mut Handlers) {
    handlers.serve(turnstile, |it, VoteFor(author)| async move { it.vote_for(author) });
}

impl ClusterHandle {
    /// See [`Cluster::confirm_serial_turn`].
    pub(crate) async fn ask_for_serial_turn(&self, author: Author, since: Instant) -> Result<bool> {
        let (voters, mut votes) = (self.catalog().voters.clone(), BTreeMap::new());
        let gather = async {
            loop {
                for voter in &voters {
                    let alone_for = self.await_vote(voter.node, author).await;
                    votes.extend(alone_for.map(|it| (voter.node, it <= since.elapsed())));
                    if 2 * votes.len() > voters.len() {
                        return votes.values().any(|&has_had_another| has_had_another);
                    }
                }
                sleep(ASK_EVERY).await;
            }
        };
        timeout(PATIENCE, gather).await.map_err(|_| {
            ErrorKind::Conflict
                .error("the serializable transaction did not get its turn to commit")
                .with_hint("Run the transaction again.")
        })
    }

    /// `None` if the node does not answer.
    async fn await_vote(&self, node: NodeId, author: Author) -> Option<Duration> {
        loop {
            match self.leaders.peers.call(node, &VoteFor(author)).await.ok()? {
                None => sleep(ASK_EVERY).await,
                vote => return vote,
            }
        }
    }
}
