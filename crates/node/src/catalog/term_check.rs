//! Getting stamps in one round trip, by having the asker confirm the lead and not the leader.
//!
//! A stamp is fresh if no later leader had been elected when its request *began*. Such a leader would
//! have had the votes of a majority. So it is enough that a majority of the voters, each at some
//! moment after that, has seen no later term, and it does not matter who asks them. The asker does,
//! while it asks the leader, and it asks only as many as it needs: the leader is one, and it may be
//! one itself. If one of those *witnesses* is late it asks all the others too, and begins with the quickest the next time.
//! A stamp that fails this *term check* is thrown away, and the leader is asked to confirm.
//!
//! A machine that is resumed from a snapshot may still lead in the latest term. The log's packets would give it away,
//! so these calls carry what those do: each witness's memory of the asker, and the asker's of the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use trefoil_catalog::Catalog;
use trefoil_log::{Recollection, Status};
use trefoil_model::{MemberId, NodeId, Term};

use super::copy::Update;
use super::oracle::{CatalogRequest, CatalogResponse};
use super::voter::{Seat, Voter};
use crate::net::call::{Call, Handlers};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, Leaders};
use crate::net::under_way::UnderWay;

/// How much later than usual the last voters that are asked may answer.
const PATIENCE: Duration = Duration::from_millis(10);
/// Witnesses are late once they have taken twice as long as usual, and at least this long.
const LEAST_LATENESS: Duration = Duration::from_millis(2);
/// No check is expected to take longer than this.
const LONGEST_USUAL: Duration = Duration::from_millis(100);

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

/// Stamps, with what brings the copy of the catalog up to them.
pub(super) struct Answer {
    pub response: CatalogResponse,
    pub update: Update,
    /// The leader and the voters that have borne it out, if this node has asked them itself.
    pub by: Vec<NodeId>,
}

impl From<(CatalogResponse, Update)> for Answer {
    fn from((response, update): (CatalogResponse, Update)) -> Self {
        Self { response, update, by: Vec::new() }
    }
}

/// One queue's way to stamps.
pub(super) struct TermCheck {
    leaders: Arc<Leaders>,
    seat: Seat,
    traffic_class: TrafficClass,
    experience: Mutex<Experience>,
}

/// What earlier checks have shown. It decides only whom to ask, and when.
#[derive(Default)]
struct Experience {
    /// The witnesses that last bore a leader out.
    quickest: Vec<NodeId>,
    /// About the median time of a check.
    usual: Duration,
}

impl Experience {
    fn note_time(&mut self, took: Duration) {
        let step = self.usual / 8 + Duration::from_micros(20);
        self.usual =
            took.clamp(self.usual.saturating_sub(step), self.usual + step).min(LONGEST_USUAL);
    }
}

impl TermCheck {
    pub fn new(leaders: Arc<Leaders>, seat: Seat, traffic_class: TrafficClass) -> Self {
        Self { leaders, seat, traffic_class, experience: Mutex::default() }
    }

    /// Asks once, of the node that is thought to be the `leader`.
    pub async fn ask(
        &self,
        catalog: &Catalog,
        leader: NodeId,
        catalog_request: CatalogRequest,
    ) -> Option<Answer> {
        let (peers, traffic_class) = (&self.leaders.peers, self.traffic_class);
        let (me, voters) = (peers.me.node, Vec::from_iter(catalog.voters.iter().map(|it| it.node)));
        let mut candidates =
            Vec::from_iter(in_turn(&voters, leader, me, me.0 as usize, |it| peers.is_suspect(it)));
        let usual = {
            let Experience { quickest, usual } = &*self.experience.lock();
            candidates.sort_by_key(|node| (*node != me, !quickest.contains(node)));
            *usual
        };

        let (group, question) = (self.seat.lock().clone(), GetTerm(peers.me));
        let known = group.as_ref().zip(catalog.nodes.get(&leader));
        let catalog_request =
            OnTrust(catalog_request, known.map(|(group, leader)| group.recall(leader.member)));
        let stamps = peers.call_on(traffic_class, leader, &catalog_request);
        let ask = |node| peers.call_on(traffic_class, node, &question).map(|it| it.ok().flatten());
        let is_borne_out = |(claim, ..): &(Claim, _, _), heard: &[(Recollection, Term)]| {
            claim
                .is_borne_out_by(&Vec::from_iter(heard.iter().map(|(said, term)| (said.by, *term))))
        };
        let (began, stamps) = (Instant::now(), stamps.map(|reply| reply.ok()?.ok()));
        let witnesses = (candidates.into_iter().map(ask), voters.len() / 2);
        let outcome = hear(stamps, witnesses, usual, is_borne_out).await;
        self.experience.lock().note_time(began.elapsed());
        let ((_, response, update), heard) = outcome?;

        if group.is_some_and(|own| heard.iter().any(|(said, _)| own.is_given_away_by(said))) {
            return None;
        }
        let mut by = Vec::from_iter(heard.iter().map(|(said, _)| said.by.node));
        self.experience.lock().quickest.clone_from(&by);
        by.push(leader);
        Some(Answer { response, update, by })
    }
}

/// The leader's `reply` and what witnesses have said, if that bears it out. The `first` few are asked beside the leader,
/// and the others only if those are late or do not suffice.
async fn hear<Reply, Said>(
    reply: impl Future<Output = Option<Reply>>,
    (mut witnesses, first): (impl Iterator<Item = impl Future<Output = Option<Said>>>, usize),
    usual: Duration,
    is_borne_out: impl Fn(&Reply, &[Said]) -> bool,
) -> Option<(Reply, Vec<Said>)> {
    let (began, mut reply) = (Instant::now(), std::pin::pin!(reply));
    let (mut asked, mut heard) = (UnderWay::default(), Vec::new());
    asked.extend(witnesses.by_ref().take(first));
    let reply = loop {
        tokio::select! {
            biased;
            reply = &mut reply => break reply?,
            said = asked.next() => heard.extend(said),
        }
    };
    let late_at = began + LEAST_LATENESS.max(2 * usual);
    while !asked.is_empty()
        && let Ok(said) = timeout_at(late_at, asked.next()).await
    {
        heard.extend(said);
    }
    let given_up_at = Instant::now() + 2 * usual + PATIENCE;
    while !is_borne_out(&reply, &heard) {
        asked.extend(witnesses.by_ref());
        if asked.is_empty() {
            return None;
        }
        heard.extend(timeout_at(given_up_at, asked.next()).await.ok()?);
    }
    Some((reply, heard))
}

/// The voters that may make a majority with the leader: this node, and then others in turn.
fn in_turn(
    voters: &[NodeId],
    leader: NodeId,
    me: NodeId,
    turn: usize,
    is_suspect: impl Fn(NodeId) -> bool,
) -> impl Iterator<Item = NodeId> {
    let in_turn = voters.iter().cycle().skip(turn % voters.len().max(1)).take(voters.len());
    let others = in_turn.filter(move |&&node| node != me && !is_suspect(node));
    let candidates = voters.iter().filter(move |&&node| node == me).chain(others).copied();
    candidates.filter(move |&node| node != leader)
}

/// Just enough of them.
pub(crate) fn choose(
    voters: &[NodeId],
    leader: NodeId,
    me: NodeId,
    turn: usize,
    is_suspect: impl Fn(NodeId) -> bool,
) -> impl Iterator<Item = NodeId> {
    in_turn(voters, leader, me, turn, is_suspect).take(voters.len() / 2)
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

    #[tokio::test]
    async fn other_witnesses_are_asked_only_if_the_first_are_late_or_do_not_suffice() {
        // Two must say yes. The others say no, fail, or stay silent.
        let (long, short) = (Duration::from_secs(3600), Duration::ZERO);
        for (witnesses, usual, asked, is_borne_out) in [
            ("yyyy", long, 2, true),
            ("yssy", short, 4, true),
            ("fnyy", long, 4, true),
            ("ynnf", long, 4, false),
            ("ysss", short, 4, false),
        ] {
            let count = std::cell::Cell::new(0);
            let ask = |witness| {
                count.set(count.get() + 1);
                async move {
                    match witness {
                        's' => std::future::pending().await,
                        _ => (witness != 'f').then_some(witness == 'y'),
                    }
                }
            };
            let agree = |(): &(), heard: &[bool]| heard.iter().filter(|&&it| it).count() >= 2;
            let all = (witnesses.chars().map(ask), 2);
            let outcome = hear(async { Some(()) }, all, usual, agree).await;
            assert_eq!((count.get(), outcome.is_some()), (asked, is_borne_out), "{witnesses}");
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
