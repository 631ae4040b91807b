//! Lets a group that expects no more entries stop ticking.
//!
//! Its leader waits until it has been idle for a while, and tells the others to sleep. Members that
//! do not answer are not waited for. Sleep is never needed for safety, and whoever misses the word
//! merely stands for election, which wakes the rest for another while.
//!
//! Nothing watches a sleeping leader. If it dies, that is noticed by the next request, which wakes
//! the group.

use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, StateRole};
use trefoil_model::{LogPosition, Term};

use super::{Context, Member};
use crate::Roster;
use crate::election::ELECTION_TICKS;
use crate::health::Condition;
use crate::membership::{member_id, raft_id};
use crate::packet::{Message, Note};

/// Long enough for a leader to know who answers.
const IDLE_TICKS: usize = 2 * ELECTION_TICKS;
/// After this long without a leader, a resting member gives up until it is woken.
const LEADERLESS_TICKS: usize = 20 * ELECTION_TICKS;

#[derive(Default)]
pub(super) struct Sleep {
    is_resting: bool,
    is_asleep: bool,
    /// Since the last time that anyone wanted anything.
    idle_ticks: usize,
}

impl Member {
    pub fn is_asleep(&self) -> bool {
        self.sleep.is_asleep
    }

    pub fn rest(&mut self, is_resting: bool) {
        if std::mem::replace(&mut self.sleep.is_resting, is_resting) && !is_resting {
            self.wake();
        }
    }

    pub(super) fn wake(&mut self) {
        self.sleep.idle_ticks = 0;
        if !std::mem::take(&mut self.sleep.is_asleep) {
            return;
        }
        match &mut self.lead {
            Some(lead) => {
                lead.followers.wake();
                self.raft.ping();
            }
            // A leader that lives was woken at the same time, and the failure detector watches for it.
            None if self.raft.leader_id != INVALID_ID => {}
            None => self.raft.election_elapsed = self.raft.election_elapsed.max(ELECTION_TICKS / 2),
        }
    }

    /// Wakes this member and, if that is news to it, the voters.
    pub fn rouse(&mut self, context: &mut Context) {
        if self.is_asleep() && self.lead.is_none() {
            self.call_out(context);
        }
        self.wake();
    }

    pub(super) fn call_out(&self, context: &mut Context) {
        let voters = &self.raft.store().record().membership.voters;
        for voter in if voters.is_empty() { &self.founders } else { voters } {
            if *voter != context.me {
                context.outbox.note(self.group, raft_id(*voter), Note::Wake);
            }
        }
    }

    /// Whether a message is more than an echo of falling asleep, or the noise of a removed member.
    pub(super) fn is_disturbed_by(&self, from: u64, message: &Message) -> bool {
        use MessageType::*;
        let is_member =
            || self.raft.store().record().membership.members().any(|it| *it == member_id(from));
        match message {
            Message::Note(Note::Sleep(_) | Note::Committed(_) | Note::Confirmed { .. }) => false,
            Message::Note(Note::Holds(_) | Note::Compared { .. } | Note::Judged { .. }) => false,
            Message::Note(Note::Wake | Note::Survey { .. }) => is_member(),
            Message::Note(_) => true,
            Message::Raft(message) => match (message.msg_type, &self.lead) {
                (MsgHeartbeatResponse | MsgAppendResponse, Some(lead)) => {
                    let is_in_doubt = message.msg_type == MsgHeartbeatResponse
                        && Condition::decode(message.index).is_in_doubt;
                    message.term > self.raft.term
                        || is_in_doubt
                        || !lead.followers.is_level(&self.raft, from)
                }
                (MsgRequestPreVote, _) => is_member(),
                (MsgRequestPreVoteResponse, _) => self.is_asleep(),
                _ => true,
            },
        }
    }

    /// A sleeping leader wakes if it has a step to take. Otherwise it only calls on the members that
    /// it left behind, so that one which is dead keeps nobody awake.
    pub fn steer(&mut self, term: Term, roster: Roster) {
        let is_asleep = self.is_asleep();
        let Some((lead, raft)) = self.lead_in(term.0) else { return };
        for to in roster.members().copied().map(raft_id).filter(|_| is_asleep) {
            if raft.prs().get(to).is_some() && !lead.followers.is_level(raft, to) {
                let (msg_type, from, term) = (MessageType::MsgHeartbeat, raft.id, raft.term);
                raft.msgs.push(eraftpb::Message { msg_type, from, to, term, ..Default::default() });
            }
        }
        lead.steer(roster);
        if lead.next_step(raft).is_some() {
            self.wake();
        }
    }

    /// Counts a tick, and says whether the member has fallen asleep instead.
    pub(super) fn doze(&mut self, context: &mut Context) -> bool {
        self.sleep.idle_ticks += 1;
        if !self.sleep.is_resting || self.doubt.is_some() || self.sleep.idle_ticks < IDLE_TICKS {
            return false;
        }
        self.sleep.is_asleep = match &self.lead {
            Some(lead) => lead.is_established(&self.raft) && lead.is_idle(&self.raft),
            None => self.sleep.idle_ticks >= LEADERLESS_TICKS,
        };
        if self.sleep.is_asleep && self.lead.is_some() {
            let last = self.position(self.raft.raft_log.last_index());
            for peer in self.raft.store().record().membership.members() {
                if *peer != context.me {
                    context.outbox.note(self.group, raft_id(*peer), Note::Sleep(last));
                }
            }
        }
        self.sleep.is_asleep
    }

    pub(super) fn told_to_sleep(&mut self, last: LogPosition) {
        self.announce(last);
        self.sleep.is_asleep |= self.raft.state == StateRole::Follower
            && self.raft.term == last.term.0
            && self.position(self.raft.raft_log.last_index()) == last
            && self.doubt.is_none();
    }
}
