//! Getting stamps in one round trip, by having the asker confirm the lead and not the leader.
//!
//! A stamp is fresh if no later leader had been elected when its request *began*. Such a leader would
//! have had the votes of a majority. So it is enough that a majority of the voters, each at some
//! moment after that, has seen no later term, and it does not matter who asks them. The asker does,
//! while it asks the leader, and it asks only as many as it needs: the leader is one, and it may be
//! one itself. A stamp that fails this *term check* is thrown away, and the leader is asked to confirm.
//!
//! A machine that is resumed from a snapshot may still lead in the latest term. The log's packets would give it away,
//! so these calls carry what those do: each witness's memory of the asker, and the asker's of the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::Catalog;
use trefoil_log::{Recollection, Status};
use trefoil_model::{MemberId, NodeId, Term};

use super::copy::Update;
use super::oracle::{CatalogRequest, CatalogResponse};
use super::voter::{Seat, Voter};
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, Leaders};

/// How much later than the leader another voter may answer.
const PATIENCE: Duration = Duration::from_millis(10);

/// A request for stamps, which the leader answers without confirming that it leads, unless the asker's
/// recollection gives it away.
#[derive(Serialize, Deserialize)]
pub(super) struct OnTrust(pub CatalogRequest, pub Option<Recollection>);

impl Call for OnTrust {
    type Reply = Result<(Claim, CatalogResponse, Update), LeaderError>;
    const NAME: &'static str = "on-trust";
    const TIMEOUT: Duration = Duration::from_secs(1);
}

/// What a leader believed of itself after a request had reached it.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim {
    pub leader: MemberId,
    pub term: Term,
    pub voters: Vec<MemberId>,
}

impl Claim {
    fn is_borne_out_by(&self, voters_terms: &[(MemberId, Term)]) -> bool {
        let confirms = |&&voter: &&MemberId| {
            voter == self.leader
                || voters_terms.iter().any(|&(by, term)| by == voter && term <= self.term)
        };
        self.voters.iter().filter(confirms).count() > self.voters.len() / 2
    }
}

/// Asks a voter of the catalog for the latest term that it has seen, and what it remembers of this member.
#[derive(Serialize, Deserialize)]
struct GetTerm(MemberId);

impl Call for GetTerm {
    /// Nothing, if it may have forgotten a term, or no leader's packets have been reaching it.
    type Reply = Option<(Recollection, Term)>;
    const NAME: &'static str = "testify";
}

pub(super) fn serve(voter: &Arc<Voter>, handlers: &mut Handlers) {
    handlers.serve(voter, |voter, GetTerm(asker)| async move {
        let group = voter.group()?;
        let term = {
            let status = group.status();
            let status = status.borrow();
            status.leader.and(latest_term(&status))?
        };
        Some((group.recall(asker), term))
    });
}

/// A member's status shows a term before any vote in that term has left it.
pub(crate) fn latest_term(status: &Status) -> Option<Term> {
    (status.doubt.is_none() && status.stopped.is_none()).then_some(status.term)
}

/// One task's way to stamps.
pub(super) struct TermCheck {
    leaders: Arc<Leaders>,
    seat: Seat,
    traffic_class: TrafficClass,
    /// Where among the voters it begins to look. It moves on whenever they have let it down.
    turn: usize,
    /// The leader and the voters that have borne it out, until this is taken.
    pub answered: Vec<NodeId>,
}

impl TermCheck {
    pub fn new(leaders: Arc<Leaders>, seat: Seat, traffic_class: TrafficClass) -> Self {
        Self {
            turn: leaders.peers.me.node.0 as usize,
            leaders,
            seat,
            traffic_class,
            answered: Vec::new(),
        }
    }

    /// Asks once, of the node that is thought to be the `leader`.
    pub async fn ask(
        &mut self,
        catalog: &Catalog,
        leader: NodeId,
        catalog_request: CatalogRequest,
    ) -> Option<(CatalogResponse, Update)> {
        let (peers, traffic_class) = (&self.leaders.peers, self.traffic_class);
        let voters: Vec<_> = catalog.voters.iter().map(|voter| voter.node).collect();
        let chosen = choose(&voters, leader, peers.me.node, self.turn, |it| peers.is_suspect(it));

        let (group, question) = (self.seat.lock().clone(), GetTerm(peers.me));
        let known = group.as_ref().zip(catalog.nodes.get(&leader));
        let catalog_request =
            OnTrust(catalog_request, known.map(|(group, leader)| group.recall(leader.member)));
        let voters_terms =
            join_all(chosen.map(|node| peers.call_on(traffic_class, node, &question)));
        let mut voters_terms = std::pin::pin!(futures::future::maybe_done(voters_terms));
        let hearing = async {
            voters_terms.as_mut().await;
            std::future::pending().await
        };
        let (claim, response, update) = tokio::select! {
            biased;
            reply = peers.call_on(traffic_class, leader, &catalog_request) => reply.ok()?.ok()?,
            never = hearing => never,
        };
        let _ = tokio::time::timeout(PATIENCE, voters_terms.as_mut()).await;
        let voters_terms = voters_terms.take_output().into_iter().flatten().flatten().flatten();
        let is_damning =
            |it: &Recollection| group.as_ref().is_some_and(|own| own.is_given_away_by(it));
        let terms =
            voters_terms.map(|(said, term)| (!is_damning(&said)).then_some((said.by, term)));
        let terms = terms.collect::<Option<Vec<_>>>().filter(|terms| claim.is_borne_out_by(terms));
        self.turn += usize::from(terms.is_none());
        self.answered = terms?.iter().map(|(by, _)| by.node).chain([leader]).collect();
        Some((response, update))
    }
}

/// Just enough voters to make a majority with the leader: this node, and then others in turn.
pub(crate) fn choose(
    voters: &[NodeId],
    leader: NodeId,
    me: NodeId,
    turn: usize,
    is_suspect: impl Fn(NodeId) -> bool,
) -> impl Iterator<Item = NodeId> {
    let in_turn = voters.iter().cycle().skip(turn % voters.len().max(1)).take(voters.len());
    let others = in_turn.filter(move |&&node| node != me && !is_suspect(node));
    let candidates = voters.iter().filter(move |&&node| node == me).chain(others).copied();
    candidates.filter(move |&node| node != leader).take(voters.len() / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(node: u32) -> MemberId {
        MemberId { node: NodeId(node), incarnation: 0 }
    }

    #[test]
    fn a_claim_needs_a_majority_of_its_own_voters_who_have_seen_no_later_term() {
        let reborn = MemberId { incarnation: 1, ..member(3) };
        for (leader, voters_terms, holds) in [
            (1, vec![(member(2), 7), (member(3), 6)], true),
            (1, vec![(member(2), 7), (member(3), 8)], false),
            (1, vec![(member(2), 7), (member(2), 7), (member(1), 7)], false),
            (1, vec![(member(2), 7), (member(6), 7), (reborn, 7)], false),
            (6, vec![(member(2), 7), (member(3), 7)], false),
        ] {
            let voters = (1..=5).map(member).collect();
            let claim = Claim { leader: member(leader), term: Term(7), voters };
            let voters_terms: Vec<_> =
                voters_terms.into_iter().map(|(by, t)| (by, Term(t))).collect();
            assert_eq!(claim.is_borne_out_by(&voters_terms), holds, "{voters_terms:?}");
        }
    }

    #[test]
    fn a_voter_that_may_have_forgotten_a_term_is_no_witness() {
        let sound = Status { term: Term(7), ..Status::default() };
        assert_eq!(latest_term(&sound), Some(Term(7)));
        assert_eq!(latest_term(&Status { doubt: Some("rebooted".into()), ..sound }), None);
    }

    #[test]
    fn a_node_is_its_own_first_witness_and_asks_no_more_than_it_needs() {
        // Node 1 leads, and node 4 is suspect.
        for (voters, me, turn, chosen) in [
            (1, 1, 0, vec![]),
            (3, 3, 0, vec![3]),
            (3, 1, 2, vec![3]),
            (5, 2, 3, vec![2, 5]),
            (5, 9, 9, vec![5, 2]),
        ] {
            let voters: Vec<_> = (1..=voters).map(NodeId).collect();
            let found = choose(&voters, NodeId(1), NodeId(me), turn, |node| node == NodeId(4));
            assert_eq!(found.map(|node| node.0).collect::<Vec<_>>(), chosen);
        }
    }
}
