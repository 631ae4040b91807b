//! A follower's part in replacing its leader quickly.
//!
//! It gives up on a leader that is [silent](crate::detector), [stalled](crate::stall), known to be dead or
//! that has resigned, and stands at once. The other followers do the same at about the same moment. Where
//! Raft would keep them apart by random waits, they agree on which of them is the greatest, and the others
//! make way. All this only decides who asks for votes and when, so no promise rests on it.

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::{Context, Member};
use crate::election::{CONTEST_TICKS, HEARTBEAT_TICKS};
use crate::health::Condition;

impl Member {
    pub(super) fn follows(&self, peer: u64) -> bool {
        peer == self.raft.leader_id && peer != INVALID_ID && self.raft.state == StateRole::Follower
    }

    /// Stops waiting for `peer`, if that is its leader. Should it live after all, its next heartbeat
    /// undoes this, and it cannot be replaced unless a majority has given up on it.
    pub fn give_up_on(&mut self, peer: u64) {
        if self.follows(peer) {
            self.step_back();
            (self.is_eager, self.contest) = (true, CONTEST_TICKS);
        }
    }

    fn step_back(&mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.raft.election_elapsed = self.patience.nearly_out();
    }

    /// Follows a message that may have moved this member on from `term`, which means that somebody has
    /// become a candidate. To stand at once would only disturb that one.
    ///
    /// But if this member has the longer log and does not vote, the candidate may lose, and this member had
    /// better not wait a whole timeout.
    pub(super) fn note_campaign_after(&mut self, term: u64, kind: MessageType) {
        use MessageType::{MsgRequestPreVoteResponse, MsgRequestVote};
        if self.raft.term == term {
            return;
        }
        self.awaiting_rival = 0;
        if self.contest > 0 {
            (self.is_eager, self.contest) = (false, 0);
        }
        if matches!(kind, MsgRequestVote | MsgRequestPreVoteResponse)
            && self.raft.vote == INVALID_ID
        {
            self.raft.election_elapsed = self.patience.nearly_out();
        }
    }

    /// Counts a tick of its leader's silence.
    pub(super) fn watch_leader(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.stands_briefly)
            && !self.has_leader()
            && self.raft.state != StateRole::Candidate
        {
            self.raft.become_follower(self.raft.term, INVALID_ID);
            (self.is_eager, self.contest) = (false, 0);
        }
        self.contest = self.contest.saturating_sub(1);
        self.awaiting_rival = self.awaiting_rival.saturating_sub(1);
        let (leader, silence) = (self.raft.leader_id, self.raft.election_elapsed);
        if self.follows(leader) && context.detector.gives_up_on(leader, silence) {
            self.give_up_on(leader);
        }
    }

    /// Gives up on a leader that has stalled, unless this member may be the reason.
    ///
    /// One in doubt that has its floor takes entries, and may be waiting for just those that the leader cannot send.
    /// It does not stand, but no other member could be elected without its vote.
    pub(super) fn challenge(&mut self, leader: u64, is_choked: bool, context: &Context) {
        let health = &context.health;
        let may_be_reason =
            if is_choked { health.is_choked() } else { health.has_just_been_slow() };
        let condition = Condition { is_in_doubt: self.is_silent(), ..self.condition(context) };
        if condition.suits_a_leader() && !may_be_reason {
            self.give_up_on(leader);
        }
    }

    /// The same for a leader that is only [far](crate::stall), which members that are as far apart must not replace.
    pub(super) fn challenge_briefly(&mut self, leader: u64, context: &Context) {
        self.stands_briefly = self.follows(leader);
        self.challenge(leader, false, context);
    }

    /// Settles which of two members goes on that have just given up on one leader, and says whether that
    /// is this one. The rival's request for a pre-vote then goes unanswered.
    pub(super) fn outranks(&mut self, rival: &Message, context: &Context) -> bool {
        if self.contest == 0 || rival.term != self.raft.term + 1 {
            return false;
        }
        // Ties fall differently in each group, so that one node does not inherit all the leads.
        let draw = |id: u64| SmallRng::seed_from_u64(id ^ self.group.0.rotate_left(16)).next_u64();
        let log = &self.raft.raft_log;
        let own = (log.last_term(), log.last_index(), draw(self.raft.id), self.raft.id);
        let is_greater = own > (rival.log_term, rival.index, draw(rival.from), rival.from);
        if is_greater && self.may_stand(context) {
            // The rival may have ignored its last request, while it still had a leader.
            self.is_eager = true;
            return true;
        }
        if !is_greater && self.raft.state != StateRole::Candidate {
            self.step_back();
            (self.is_eager, self.awaiting_rival) = (false, HEARTBEAT_TICKS);
        }
        false
    }
}
