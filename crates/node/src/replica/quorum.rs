//! Looking for a majority before writes are appended.
//!
//! A leader that has just lost its followers does not know it for a while, and what it appends meanwhile
//! is left in doubt. If it looks first, those writes can be refused outright. No promise rests on this.
//!
//! A fence would do, but asks every voter, through the log's driver at both ends. So the leader first
//! asks just enough of them itself, and places a fence only if one lets it down. It asks nobody if
//! enough of them answer its request for stamps, as the catalog's voters.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use trefoil_model::{NodeId, PartitionId, Stamp, Term};

use super::Replica;
use super::local::LocalReplicas;
use crate::catalog::client::CatalogClient;
use crate::catalog::term_check::{choose, latest_term};
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::LeaderError;
use crate::net::peers::Peers;

const PATIENCE: Duration = Duration::from_millis(10);

/// Asks whether a member would take entries of this term.
#[derive(Serialize, Deserialize)]
struct Follows(PartitionId, Term);

impl Call for Follows {
    type Reply = bool;
    const NAME: &'static str = "follows";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Leading;
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Follows(id, term)| async move {
        local.member_of(id).is_ok_and(|it| latest_term(&it.group.status().borrow()) == Some(term))
    });
}

impl Replica {
    /// Waits for a write's `stamps`, and for a majority that has been there since they were asked for.
    pub(super) async fn with_majority(
        &self,
        stamps: impl Future<Output = Result<Stamp, LeaderError>>,
        term: Term,
        client: &CatalogClient,
    ) -> Result<Stamp, LeaderError> {
        let peers = client.peers();
        let have_enough_answered = || {
            let (answered, status) = (client.answered_for_writes.lock(), self.group.status());
            let voters = &status.borrow().voters;
            let present =
                voters.iter().filter(|it| **it == peers.me || answered.contains(&it.node));
            present.count() > voters.len() / 2
        };
        if !have_enough_answered() {
            return Ok(tokio::try_join!(stamps, self.find_majority(term, peers))?.0);
        }
        let first = stamps.await?;
        if !have_enough_answered() {
            self.find_majority(term, peers).await?;
        }
        Ok(first)
    }

    async fn find_majority(&self, term: Term, peers: &Arc<Peers>) -> Result<(), LeaderError> {
        let (me, turn) = (peers.me.node, self.quorum_turn.load(Relaxed));
        let voters: Vec<NodeId> =
            self.group.status().borrow().voters.iter().map(|voter| voter.node).collect();
        let question = Follows(self.id, term);
        let chosen = choose(&voters, me, me, turn, |node| peers.is_suspect(node));
        let answers = join_all(chosen.map(|node| peers.call(node, &question)));
        let are_enough = answers.map(|answers| {
            answers.into_iter().flatten().filter(|&follows| follows).count() == voters.len() / 2
        });
        let mut are_enough = pin!(are_enough.fuse());
        if timeout(PATIENCE, &mut are_enough).await == Ok(true) {
            return Ok(());
        }
        self.quorum_turn.fetch_add(1, Relaxed);
        tokio::select! {
            biased;
            true = are_enough => Ok(()),
            fence = self.group.fence(term) => {
                fence.map(drop).map_err(|failure| LeaderError::of(failure, &self.group))
            }
        }
    }
}
