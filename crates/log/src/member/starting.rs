//! What a member waits for when it starts, even if its disk is in no [doubt](crate::doubt).
//!
//! It waits for the [roll call](crate::roll_call). And a sole voter, which would otherwise have nobody to ask, is
//! *held* until its node has asked those that may have joined the group since the disk was copied.

use rand::Rng;
use trefoil_model::MemberId;

use super::{Context, Member};
use crate::membership::raft_id;
use crate::packet::Note;
use crate::roll_call::OPEN_TICKS;

/// The most terms that a member skips when it goes on without the voters that could know better.
const SKIPPED_TERMS: u64 = 1 << 24;

impl Member {
    pub(super) fn other_voters(&self, me: MemberId) -> impl Iterator<Item = MemberId> {
        self.raft.store().record().membership.voters.iter().copied().filter(move |it| *it != me)
    }

    pub(super) fn begin(&mut self, context: &mut Context) {
        let is_alone = self.raft.store().record().membership.voters == [context.me];
        let has_past = self.raft.term > 0 || self.doubt.is_some();
        if is_alone && has_past && context.options.holds_sole_voters {
            self.hold = Some("it is the only voter, and asks whether others have joined".into());
        }
        self.grow_wary(context);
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
        self.ask_for_logs(context);
        if self.is_first_in_line(context) {
            self.is_eager |= self.wariness.is_some();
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
        self.hold.clone().or(roll_call).or_else(|| self.describe_wariness(context))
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
        self.skip_terms(context);
        self.enter(context);
        self.is_eager = self.is_first_in_line(context);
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
