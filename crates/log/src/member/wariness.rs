//! How a member that may have led keeps its last entries from being overwritten, should its disk have lost them.
//!
//! A leader sends an entry before it has saved it, and counts its own copy before any peer has heard of the batch. So
//! its disk can go back to before that entry and still pass the [roll call](crate::roll_call). Every majority without
//! the entry then includes this member. So until a leader has reached its log it is *wary*: it asks the other voters
//! where their logs end, and helps to elect no log, not even its own, that is behind that of a voter which is up.
//!
//! It only ignores messages and puts off standing, which cannot break Raft. The most advanced log is never refused.
//!
//! Not caught: a holder that is down, or says nothing of the group, until the others have gone on.

use std::collections::BTreeMap;

use raft::INVALID_ID;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;
use trefoil_model::{LogIndex, LogPosition, MemberId, Term};

use super::{Context, Member};
use crate::doubt::{Report, reaches};
use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::membership::{member_id, raft_id};
use crate::packet::Note;
use crate::roll_call::CALLING_TICKS;

/// How long it waits for a report from a node that is up. That may have to start, and to call its own roll in vain.
const PATIENCE_TICKS: usize = 2 * CALLING_TICKS;
/// How long it waits for one that is silent. Whatever has brought one voter back may bring that one too.
const MOMENT_TICKS: usize = ELECTION_TICKS / 2;
/// How long, in all, it follows leaders whose entries do not arrive. Their links may lose every large message.
const FOLLOWING_TICKS: usize = 2 * ELECTION_TICKS;

pub(super) struct Wariness {
    /// The last term in which it may have led.
    term: u64,
    /// Tells the reports to this start from those to an earlier one.
    nonce: u64,
    /// For how many ticks it has been asking.
    ticks: usize,
    /// For how many it has had a leader.
    followed: usize,
    /// Where each voter's log ends, and the tick at which it last said so.
    logs: BTreeMap<MemberId, (LogPosition, usize)>,
}

impl Wariness {
    /// After a sleep, nothing shows who is up.
    pub fn ask_anew(&mut self) {
        self.ticks = 0;
    }
}

impl Member {
    /// Only an entry of the current term, from another leader, shows that it has not led last. Its vote for itself
    /// is gone if it has moved to a later term and restarted once more.
    pub(super) fn grow_wary(&mut self, context: &mut Context) {
        let term = self.raft.term;
        if self.raft.vote == self.raft.id || term > self.raft.raft_log.last_term() {
            let nonce = context.rng.random();
            let logs = BTreeMap::new();
            self.wariness = Some(Wariness { term, nonce, ticks: 0, followed: 0, logs });
        }
    }

    /// To hear of a leader is not enough, since that may be deposed before it has passed the lost entries on.
    pub(super) fn end_wariness(&mut self) {
        let raft = &self.raft;
        self.wariness.take_if(|it| {
            raft.leader_id != INVALID_ID
                && (raft.raft_log.last_term() == raft.term || it.followed >= FOLLOWING_TICKS)
        });
    }

    /// A doubt has stricter rules, but may yet be excused.
    fn wariness(&self) -> Option<&Wariness> {
        self.wariness.as_ref().filter(|_| self.doubt.is_none() && !self.has_leader())
    }

    fn last(&self) -> LogPosition {
        self.position(self.raft.raft_log.last_index())
    }

    pub(super) fn tick_wariness(&mut self, context: &mut Context) {
        let has_leader = self.has_leader();
        self.wariness.iter_mut().for_each(|it| it.followed += usize::from(has_leader));
        let is_asking = self.wariness().is_some() && !context.receipts.is_mute();
        let Some(wariness) = self.wariness.as_mut().filter(|_| is_asking) else { return };
        wariness.ticks += 1;
        if context.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.ask_for_logs(context);
        }
    }

    /// A voter with a longer log is asked again and again, since it is waited for only while it takes part.
    pub(super) fn ask_for_logs(&self, context: &mut Context) {
        let Some(Wariness { nonce, logs, .. }) = self.wariness() else { return };
        for peer in self.other_voters(context.me) {
            context.roll_call.ping(peer);
            if !self.is_hushed() && logs.get(&peer).is_none_or(|it| !reaches(self.last(), it.0)) {
                self.tell(raft_id(peer), Note::Survey { nonce: *nonce, term: 0 }, context);
            }
        }
    }

    pub(super) fn note_log(&mut self, from: u64, nonce: u64, report: &Report, context: &Context) {
        let (peer, own) = (member_id(from), &self.raft.store().record().membership);
        // It will never lead, and knows of a commit that took its vote.
        let has_left =
            report.membership.order() > own.order() && !report.membership.voters.contains(&peer);
        let last = if has_left { LogPosition::default() } else { report.last };
        if let Some(wariness) = self.wariness.as_mut().filter(|it| it.nonce == nonce) {
            wariness.logs.insert(peer, (last, context.ticks));
        }
    }

    /// A voter that may have entries which `candidate` lacks, whose log ends at `last`, and is still waited for.
    fn holder_beyond(
        &self,
        candidate: u64,
        last: LogPosition,
        context: &Context,
    ) -> Option<MemberId> {
        // A later leader had all that this one committed.
        let wariness = self.wariness().filter(|it| last.term.0 <= it.term)?;
        let (now, voters) = (context.ticks, || self.other_voters(context.me));
        // The time without a majority does not count, since the holder could not have been elected in it.
        let stays = voters().filter_map(|peer| context.roll_call.has_been_up_for(peer, now));
        let waited = stays.fold(wariness.ticks, usize::min);
        voters().filter(|it| raft_id(*it) != candidate && !context.emptied.contains(it)).find(
            |it| {
                let is_up = context.roll_call.has_been_up_for(*it, now).is_some();
                let limit = if is_up { PATIENCE_TICKS } else { MOMENT_TICKS };
                match wariness.logs.get(it) {
                    Some(&(theirs, said)) => {
                        !reaches(last, theirs) && waited.min(now - said) < limit
                    }
                    None => waited < limit,
                }
            },
        )
    }

    /// A voter that it waits for before it stands.
    pub(super) fn awaited_holder(&self, context: &Context) -> Option<MemberId> {
        self.wariness.as_ref().and_then(|_| self.holder_beyond(self.raft.id, self.last(), context))
    }

    /// Whether it keeps `message` from raft-rs, as if it had been lost.
    pub(super) fn is_wary_of(&self, message: &Message, context: &Context) -> bool {
        use MessageType::*;
        match message.msg_type {
            MsgRequestPreVote | MsgRequestVote => {
                let last =
                    LogPosition { index: LogIndex(message.index), term: Term(message.log_term) };
                self.holder_beyond(message.from, last, context).is_some()
            }
            // The holder may have turned up since it stood.
            MsgRequestPreVoteResponse | MsgRequestVoteResponse => {
                !message.reject && self.awaited_holder(context).is_some()
            }
            _ => false,
        }
    }

    /// What it waits for, for an operator, once that is more than an election.
    pub(super) fn describe_wariness(&self, context: &Context) -> Option<String> {
        let wariness = self.wariness().filter(|it| it.ticks > PATIENCE_TICKS)?;
        let node = self.awaited_holder(context).filter(|it| wariness.logs.contains_key(it))?.node;
        let is_up = |it: &MemberId| context.roll_call.has_been_up_for(*it, context.ticks).is_some();
        let rest =
            1 + self.other_voters(context.me).filter(|it| it.node != node && is_up(it)).count();
        // Otherwise the group lacks a majority anyway, and to stop the holder would only make that worse.
        if rest <= self.raft.store().record().membership.voters.len() / 2 {
            return None;
        }
        Some(format!(
            "its disk may have lost entries that node {node} has: waiting for that node to lead \
             (to stop it ends the wait, and gives those entries up)"
        ))
    }
}
