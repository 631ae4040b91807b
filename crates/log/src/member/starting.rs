//! What a member waits for when it starts, even if its disk is in no [doubt](crate::doubt).
//!
//! It waits for the [roll call](crate::roll_call). And a sole voter, which would otherwise have nobody to ask, is
//! *held* until its node has asked those that may have joined the group since the disk was copied.
//!
//! A leader counts its own copy of an entry before any peer has heard of the batch that holds it. So its disk can lose
//! its last entries unnoticed, and one follower be their only holder. A member that may have led is therefore *wary* for
//! a moment, if the others can elect without it: it votes for nobody, and goes for the lead only once all of them have
//! granted it a pre-vote, which shows that none has a longer log.

use std::collections::BTreeSet;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::Rng;
use trefoil_model::MemberId;

use super::{Context, Member};
use crate::membership::raft_id;
use crate::packet::Note;
use crate::roll_call::{CALLING_TICKS, OPEN_TICKS};

/// The most terms that a member skips when it goes on without the voters that could know better.
const SKIPPED_TERMS: u64 = 1 << 24;

pub(super) struct Wariness {
    /// The term in which it may have led.
    term: u64,
    /// The tick at which it stops waiting.
    until: usize,
    /// The voters that are up, and may have a longer log.
    awaited: BTreeSet<u64>,
}

impl Member {
    fn other_voters(&self, me: MemberId) -> impl Iterator<Item = MemberId> {
        self.raft.store().record().membership.voters.iter().copied().filter(move |it| *it != me)
    }

    pub(super) fn begin(&mut self, context: &mut Context) {
        let is_alone = self.raft.store().record().membership.voters == [context.me];
        let has_past = self.raft.term > 0 || self.doubt.is_some();
        if is_alone && has_past && context.options.holds_sole_voters {
            self.hold = Some("it is the only voter, and asks whether others have joined".into());
        }
        if !context.lineage.is_first_run() && context.ticks < OPEN_TICKS {
            for peer in self.other_voters(context.me) {
                if !context.lineage.has_checked_with(peer) && !context.emptied.contains(&peer) {
                    context.roll_call.call(peer);
                }
            }
            let is_awaited = |peer| context.roll_call.awaits(peer);
            let awaits_any = self.other_voters(context.me).any(is_awaited);
            self.is_calling_roll = awaits_any;
            if !awaits_any && self.doubt.is_none() {
                self.grow_wary(context);
                self.skip_terms(context);
            }
        }
        if self.doubt.is_some() {
            if context.lineage.own_mark().is_none() {
                // Peers know a run by its batches, so there must be one before the doubt can end.
                self.raft.mut_store().amend();
            }
            self.survey(true, context);
        } else if !self.is_calling_roll {
            self.enter(context);
        }
    }

    fn enter(&mut self, context: &mut Context) {
        let preferred = self.other_voters(context.me).find(|it| Some(it.node) == self.preferred);
        if self.is_first_in_line(context) {
            self.stand(context);
        } else if let Some(preferred) = preferred.filter(|_| self.raft.term == 0) {
            context.outbox.note(self.group, raft_id(preferred), Note::Started);
        }
    }

    /// A member in doubt must hear what it is told, and is silent by stricter rules.
    pub(super) fn is_hushed(&self) -> bool {
        self.is_calling_roll && self.doubt.is_none()
    }

    /// What it waits for, for an operator.
    pub(super) fn describe_wait(&self, context: &Context) -> Option<String> {
        let awaited = self.other_voters(context.me).filter(|it| context.roll_call.awaits(*it));
        let roll_call = self.is_hushed().then(|| {
            let nodes = Vec::from_iter(awaited.map(|peer| format!("node {}", peer.node)));
            format!("it has just started, and gives {} a moment to answer", nodes.join(" and "))
        });
        self.hold.clone().or(roll_call)
    }

    pub(super) fn finish_roll_call(&mut self, context: &mut Context) {
        let (me, is_awaited) = (context.me, |peer| context.roll_call.awaits(peer));
        if !self.is_calling_roll || self.other_voters(me).any(is_awaited) {
            return;
        }
        self.is_calling_roll = false;
        if self.doubt.is_some() {
            return;
        }
        self.grow_wary(context);
        self.skip_terms(context);
        self.enter(context);
        self.is_eager = self.is_first_in_line(context);
    }

    fn grow_wary(&mut self, context: &Context) {
        let has_answered = |peer: &MemberId| context.lineage.has_checked_with(*peer);
        let awaited: BTreeSet<_> =
            self.other_voters(context.me).filter(has_answered).map(raft_id).collect();
        let voters = self.raft.store().record().membership.voters.len();
        if self.raft.vote == self.raft.id && awaited.len() > voters / 2 {
            let (term, until) = (self.raft.term, context.ticks + CALLING_TICKS);
            self.wariness = Some(Wariness { term, until, awaited });
        }
    }

    /// Whether it keeps `message` from raft-rs, as if it had been lost.
    pub(super) fn is_wary_of(&mut self, message: &Message, context: &Context) -> bool {
        use MessageType::{MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote};
        let follows = self.raft.leader_id != INVALID_ID;
        self.wariness.take_if(|it| follows || it.until <= context.ticks);
        let Some(wariness) = &mut self.wariness else { return false };
        match message.msg_type {
            // A later leader had all that this one committed.
            MsgRequestPreVote | MsgRequestVote => message.log_term <= wariness.term,
            MsgRequestPreVoteResponse if !message.reject => {
                if (self.raft.state, self.raft.term + 1) == (StateRole::PreCandidate, message.term)
                {
                    wariness.awaited.remove(&message.from);
                }
                if wariness.awaited.is_empty() {
                    // It asks again, since raft-rs has seen none of the answers.
                    (self.wariness, self.is_eager) = (None, true);
                }
                true
            }
            _ => false,
        }
    }

    /// For a member that goes on without some of its voters.
    fn skip_terms(&mut self, context: &mut Context) {
        let has_answered = |peer: &MemberId| context.lineage.has_checked_with(*peer);
        let answered = self.other_voters(context.me).filter(has_answered).count();
        let voters = self.raft.store().record().membership.voters.len();
        if answered + 1 < voters && answered <= voters / 2 && self.raft.term > 0 {
            // Should the disk be old after all, the next term may have been used with the silent voters.
            // Two histories in one term would pass for one, where two terms show as a fork. No leader is
            // disturbed, since those who answered are no majority.
            self.raise_term(self.raft.term + context.rng.random_range(1..=SKIPPED_TERMS));
        }
    }

    /// Says what a held member waits for, or lets it go.
    pub fn hold(&mut self, why: Option<String>, context: &mut Context) {
        if self.hold.is_some() {
            self.hold = why;
            if self.hold.is_none() {
                self.speak_up(context);
            }
        }
    }
}
