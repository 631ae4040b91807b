//! Choosing the catalog's voters. They are kept apart like a partition's replicas, and take no room.

use trefoil_model::MemberId;

use super::Step;
use super::plan::Planner;
use crate::{Catalog, REPLICAS};

const MOST_VOTERS: usize = 5;

impl Planner<'_> {
    /// Replaces one voter at a time, and adds as many as are missing.
    pub fn voters(&self) -> Option<Step> {
        let (Catalog { voters, leaving_voters, .. }, topology) =
            (self.catalog, &self.census.topology);
        let members = topology.nodes.iter().map(|entry| entry.member);
        let staying = self.positions(members.filter(|&member| !self.must_go(member)));
        // Three voters in three zones outlive any of them, and five of which one zone has three do not.
        let least_exposure = |size| topology.exposure(&topology.widest_group(&staying, size));
        let are_more_safer =
            staying.len() >= MOST_VOTERS && least_exposure(MOST_VOTERS) <= least_exposure(REPLICAS);
        let wanted = if are_more_safer { MOST_VOTERS } else { REPLICAS };

        let first = |test: &dyn Fn(MemberId) -> bool| voters.iter().position(|&voter| test(voter));
        let must_go = first(&|voter| self.is_gone(voter)).or(first(&|voter| self.must_go(voter)));
        let silent = first(&|voter| !self.answers(voter));
        let is_changing = must_go.is_some() || !leaving_voters.is_empty();
        let goes = if is_changing {
            // While the voters become fewer, a silent one goes before a sound one, or it would weigh more.
            silent.filter(|_| voters.len() > wanted).or(must_go)
        } else if silent.is_none() && voters.len() >= wanted {
            let exposure = topology.exposure(&self.positions(voters.iter().copied()));
            self.misplaced_voter(voters.len() > wanted && exposure > least_exposure(wanted))
        } else {
            None
        };

        let mut to = voters.clone();
        goes.map(|at| to.remove(at));
        while to.len() < wanted
            && let Some(next) = self.best_voter(&to)
        {
            to.push(topology.nodes[next].member);
        }
        // A voter that is away may come back, so it is not dropped below three with no successor.
        let keeps_enough = to.len() >= voters.len().min(REPLICAS);
        (to != *voters && keeps_enough).then(|| Step::Voters { from: voters.clone(), to })
    }

    /// The taker that is furthest from these voters. One that is leaving is taken back as a last resort,
    /// since it may be waiting for a lost successor.
    fn best_voter(&self, voters: &[MemberId]) -> Option<usize> {
        let (topology, others) = (&self.census.topology, self.positions(voters.iter().copied()));
        let member = |node: usize| topology.nodes[node].member;
        let cost = |&node: &usize| {
            let is_leaving = self.catalog.leaving_voters.contains(&member(node));
            (is_leaving, topology.crowding(node, &others), self.census.accounts[node].is_stuck)
        };
        self.takers.iter().copied().filter(|&node| !voters.contains(&member(node))).min_by_key(cost)
    }

    /// The most crowded voter of those that a taker would improve on, or of all if there `are_too_many`.
    /// Among equals it is the latest, which is the least likely to lead.
    fn misplaced_voter(&self, are_too_many: bool) -> Option<usize> {
        let (voters, topology) = (&self.catalog.voters, &self.census.topology);
        let if_misplaced = |at: usize| {
            let rest = [&voters[..at], &voters[at + 1..]].concat();
            let crowding = |node| topology.crowding(node, &self.positions(rest.iter().copied()));
            let own = crowding(topology.position(voters[at].node));
            (are_too_many || crowding(self.best_voter(&rest)?) < own).then_some((own, at))
        };
        (0..voters.len()).filter_map(if_misplaced).max().map(|(_, at)| at)
    }
}
