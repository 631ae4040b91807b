//! Confirms that a leader still led after each fence was asked for.
//!
//! The leader asks its voters whether they have seen a later term. A successor needs the votes of a
//! majority, so if a majority says no, there was none when the question left. The answer is read off
//! the term in memory, which is never below the one on disk, and promises nothing: no fsync.
//!
//! Questions are numbered in rounds. All the fences since the last round share the next, which
//! leaves at once, and an answer counts for every earlier round too. A member leads a term only
//! once, so a term and a round never name two questions.
//!
//! This is Raft's read index, but not raft-rs's, which rides on heartbeats. raft-rs takes every
//! answer to a heartbeat as a cue to send entries again and to open its window by one, so that each
//! query would weaken the flow control of writes.

use std::collections::{BTreeMap, VecDeque};

use trefoil_model::Fence;

use crate::Failure;
use crate::budget::Reply;
use crate::membership::{Membership, raft_id};

#[derive(Default)]
pub(crate) struct Fences {
    /// In order, each with the first round that left after it came.
    waiting: VecDeque<(u64, Fence, Reply<Fence>)>,
    /// The last round that has left.
    round: u64,
    /// The last round that each peer has answered.
    answered: BTreeMap<u64, u64>,
    ask: bool,
}

impl Fences {
    pub fn add(&mut self, fence: Fence, reply: Reply<Fence>) {
        let round = self.ask();
        self.waiting.push_back((round, fence, reply));
    }

    /// Has the question put, and says in which round.
    pub fn ask(&mut self) -> u64 {
        self.ask = true;
        self.upcoming()
    }

    /// The first round that has yet to leave.
    pub fn upcoming(&self) -> u64 {
        self.round + 1
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Has the question put again, in case it or its answers were lost.
    pub fn repeat(&mut self) {
        self.ask |= !self.waiting.is_empty();
    }

    /// The round to send now, if one is due.
    pub fn next_round(&mut self) -> Option<u64> {
        std::mem::take(&mut self.ask).then(|| {
            self.round += 1;
            self.round
        })
    }

    pub fn answer(&mut self, peer: u64, round: u64) {
        let answered = self.answered.entry(peer).or_default();
        *answered = round.max(*answered);
    }

    pub fn has_answered(&self, peer: u64, round: u64) -> bool {
        self.answered.get(&peer) >= Some(&round)
    }

    /// Resolves the fences that a majority has confirmed, and returns the last such round.
    pub fn resolve(&mut self, me: u64, membership: &Membership) -> u64 {
        let answered = |voter| match raft_id(voter) {
            voter if voter == me => self.round,
            voter => self.answered.get(&voter).copied().unwrap_or(0),
        };
        let confirmed = membership.reached_by_majority(answered).unwrap_or(0);
        while let Some((_, fence, reply)) = self.waiting.pop_front_if(|next| next.0 <= confirmed) {
            reply.send(Ok(fence));
        }
        confirmed
    }

    pub fn abandon(self) {
        self.waiting.into_iter().for_each(|(_, _, reply)| reply.send(Err(Failure::NotLeader)));
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{LogIndex, Term};

    use super::*;
    use crate::budget::Budget;
    use crate::membership::member_id;

    #[test]
    fn only_voters_answering_a_later_question_confirm_a_fence() {
        let mut fences = Fences::default();
        let add = |fences: &mut Fences| {
            let (reply, outcome) = Reply::new(Budget::new(1).take(0).unwrap());
            fences.add(Fence { index: LogIndex(1), term: Term(1) }, reply);
            outcome
        };
        let (mut first, mut second) = (add(&mut fences), add(&mut fences));
        assert_eq!((fences.next_round(), fences.next_round()), (Some(1), None));
        let mut late = add(&mut fences);
        assert_eq!(fences.next_round(), Some(2));

        let (three, learner) = (Membership::founded_by(&[1, 2, 3].map(member_id)), 4);
        fences.answer(learner, 2);
        fences.resolve(1, &three);
        assert!(first.try_recv().is_err());

        fences.answer(2, 1);
        fences.resolve(1, &three);
        assert!(first.try_recv().is_ok() && second.try_recv().is_ok());
        assert!(late.try_recv().is_err());

        fences.answer(3, 2);
        fences.resolve(1, &three);
        assert!(late.try_recv().is_ok());
    }
}
