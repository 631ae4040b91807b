//! Has `SERIALIZABLE` transactions commit one at a time, and know of one another, whichever holds their nodes have missed.
//!
//! Each needs the word of most of the catalog's voters, so any two have heard from a common one.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use trefoil_cluster::Cluster;
use trefoil_cluster::turnstile::{DRAIN_PATIENCE, HOLD_LASTS, Turnstile};
use trefoil_model::{Author, ErrorKind, MemberId, Result};

use crate::cluster::ClusterHandle;
use crate::net::call::{Call, Handlers};

/// It outlasts a hold whose end was lost.
const PATIENCE: Duration = HOLD_LASTS.saturating_add(DRAIN_PATIENCE.saturating_mul(2));
const ASK_EVERY: Duration = Duration::from_millis(5);

/// Asks a node [for how long](Turnstile::alone_in_serial_order) an author has had no rival.
#[derive(Serialize, Deserialize)]
struct IsAlone(Author);

impl Call for IsAlone {
    type Reply = Option<Duration>;
    const NAME: &'static str = "alone-in-serial-order";
    const IS_AWAITED: bool = false;
}

pub(super) fn serve(turnstile: &Arc<Turnstile>, handlers: &mut Handlers) {
    handlers
        .serve(turnstile, |it, IsAlone(author)| async move { it.alone_in_serial_order(author) });
}

impl ClusterHandle {
    /// See [`Cluster::confirm_serial_turn`].
    pub(crate) async fn ask_for_serial_turn(&self, author: Author, since: Instant) -> Result<bool> {
        let ask = |voter: MemberId| async move {
            loop {
                match self.leaders.peers.call(voter.node, &IsAlone(author)).await {
                    Ok(Some(alone_for)) => return alone_for <= since.elapsed(),
                    _ => sleep(ASK_EVERY).await,
                }
            }
        };
        let voters = self.catalog().voters.clone();
        let majority = voters.len() / 2 + 1;
        let replies = FuturesUnordered::from_iter(voters.into_iter().map(ask)).take(majority);
        let replies = timeout(PATIENCE, replies.collect::<Vec<_>>()).await.map_err(|_| {
            ErrorKind::Conflict
                .error("the serializable transaction did not get its turn to commit")
                .with_hint("Run the transaction again.")
        })?;
        Ok(replies.contains(&true))
    }
}
