//! What a member does with each message from a peer.

use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, Result, Term};

use super::{Context, Member, internal};
use crate::doubt::Doubt;
use crate::lead::vouched_for;
use crate::membership::member_id;
use crate::packet::{Message, Note};
use crate::terms::Terms;

impl Member {
    pub fn receive(&mut self, from: u64, message: Message, context: &mut Context) -> Result<()> {
        if self.is_deaf_to(from, &message, context) {
            return Ok(());
        }
        if self.is_disturbed_by(from, &message) {
            self.wake();
        }
        if message.is_a_call() {
            self.called_by(from, context);
        }
        match message {
            Message::Raft(message) => self.receive_raft(*message, context),
            Message::Note(note) => self.receive_note(from, note, context),
        }
    }

    /// A member whose idea of the membership is old learns who else there is from their calls.
    fn called_by(&mut self, from: u64, context: &mut Context) {
        let record = self.raft.store().record();
        if record.membership_in_doubt {
            context.outbox.note(self.group, from, Note::AskMembership(record.base));
        }
        if self.doubt.as_mut().is_some_and(|doubt| doubt.callers.insert(member_id(from))) {
            self.survey(true, context);
        }
    }

    fn receive_raft(&mut self, mut message: eraftpb::Message, context: &mut Context) -> Result<()> {
        use MessageType::*;
        let is_current = message.term >= self.raft.term;
        let (record, last) = (self.raft.store().record(), self.raft.raft_log.last_index());
        // A leader names no commit beyond what it was told that this member has. But a newcomer may
        // hear what was meant for the removed member of the same name.
        if message.msg_type == MsgHeartbeat
            && is_current
            && message.commit > last
            && !record.is_newcomer
        {
            return Err(ErrorKind::StaleDisk.error(format!(
                "the disk has lost writes: entry {} was acknowledged, but the log ends at {last}",
                message.commit
            )));
        }
        // One that has committed may be for a process long before the one that left the receipt.
        let pending = message.entries.iter().filter(|entry| entry.index > message.commit);
        for (term, (member, mark)) in pending.filter_map(|it| Some((it.term, vouched_for(it)?))) {
            context.receipts.note_start(member, mark.run);
            // One of an earlier term vouches for nobody now, and may be from before a forced recovery.
            if term == message.term && member != context.me {
                context.lineage.write().note_vouched(member, mark);
            }
        }
        if message.msg_type == MsgAppend && !message.context.is_empty() {
            self.take_fetched(&message, context);
            return Ok(());
        }
        if !self.screen(&mut message, context) {
            return Ok(());
        }
        if message.msg_type == MsgAppend && is_current && !self.fits(&message, context) {
            return Ok(());
        }
        let record = self.raft.store().record();
        if matches!(message.msg_type, MsgHeartbeat | MsgAppend) {
            if self.follows(message.from) {
                context.detector.note_gap(message.from, self.raft.election_elapsed);
            } else if is_current {
                self.send_sample(message.from, context);
                self.send_last(message.from, message.term, context);
            }
        }
        match message.msg_type {
            MsgAppend | MsgHeartbeat
                if self.awaiting_rival > 0 && message.term == self.raft.term =>
            {
                return Ok(());
            }
            // It cannot stand, so it must not get ahead of those who can.
            MsgAppend | MsgSnapshot if record.membership_in_doubt => return Ok(()),
            MsgAppend if !self.has_room_for(&message, context) => return Ok(()),
            // So a campaign is never more than one term ahead of a majority. Surveys rely on that.
            MsgRequestPreVote if !self.has_leader() => {
                self.raise_term(message.term - 1);
                if self.outranks(&message, context) {
                    return Ok(());
                }
            }
            MsgRequestVote
                if (self.raft.state, self.raft.term) == (StateRole::Candidate, message.term)
                    && (message.log_term, message.index, message.from)
                        < (self.raft.raft_log.last_term(), last, self.raft.id) =>
            {
                self.patience.note_lesser_rival();
            }
            MsgHeartbeat if is_current => self.everyone_has = message.index,
            // Only this leader can have written that entry, so it has been resumed from before it did.
            MsgAppendResponse
                if !message.reject
                    && (self.raft.state, self.raft.term)
                        == (StateRole::Leader, message.log_term)
                    && message.index > last =>
            {
                self.fork_from(message.from, context);
                return Ok(());
            }
            // It acknowledges what it knows to be committed, and this log has something else there.
            MsgAppendResponse
                if !message.reject
                    && self.raft.state == StateRole::Leader
                    && message.index >= record.base.index.0
                    && !self.raft.raft_log.match_term(message.index, message.log_term) =>
            {
                let own = self.position(message.index.min(self.raft.raft_log.committed));
                context.outbox.note(self.group, message.from, Note::Committed(own));
            }
            MsgTimeoutNow => {
                // It may have been told only now that it is a voter.
                self.apply()?;
                if !self.may_stand(context) {
                    return Ok(());
                }
            }
            MsgSnapshot => {
                // As an empty append, it is acknowledged if this log reaches that far after all.
                let mut snapshot = message.take_snapshot();
                let base = snapshot.take_metadata();
                let position = LogPosition { index: LogIndex(base.index), term: Term(base.term) };
                let terms: Terms = postcard::from_bytes(&snapshot.data).unwrap_or_default();
                self.compare_dropped(message.from, (position, &terms), context)?;
                if self.fork().is_some() {
                    return Ok(());
                }
                let log = &self.raft.raft_log;
                let reaches = base.index < log.committed || log.match_term(base.index, base.term);
                if reaches {
                    (message.msg_type, message.commit) = (MsgAppend, base.index);
                    (message.index, message.log_term) = (base.index, base.term);
                } else {
                    self.leaders_base = self.leaders_base.max(is_current.then_some(base.index));
                    return Ok(());
                }
            }
            _ => {}
        }
        if self.lead_in(message.term).is_none_or(|(lead, raft)| lead.followers.hear(raft, &message))
        {
            let (term, kind) = (self.raft.term, message.msg_type);
            self.step(message);
            self.note_campaign_after(term, kind);
        }
        Ok(())
    }

    fn receive_note(&mut self, from: u64, note: Note, context: &mut Context) -> Result<()> {
        let record = self.raft.store().record();
        match note {
            Note::Confirm { term, round } if self.raft.term <= term && !self.is_silent() => {
                context.outbox.note(self.group, from, Note::Confirmed { term, round });
            }
            Note::Confirmed { term, round } => {
                if let Some((lead, _)) = self.lead_in(term) {
                    lead.fences.answer(from, round);
                }
            }
            Note::Committed(position) => {
                self.compare(from, position, context)?;
                if self.fork().is_none() {
                    self.announce(position);
                }
            }
            Note::Sample(position, checksum) => {
                self.compare_sample(from, (position, checksum), context)
            }
            Note::Forked(fork) => self.told_of_fork(from, fork, context),
            Note::Doubting { nonce, mark } => {
                context.receipts.note_start(member_id(from), mark.run);
                if let Some((lead, raft)) = self.lead_in(self.raft.term)
                    && let Some(floor) = lead.vouch(raft, from, nonce, mark)
                {
                    self.tell(from, Note::Vouch { nonce, floor }, context);
                }
            }
            Note::Vouch { nonce, floor } => self.vouched(nonce, floor),
            Note::Survey { nonce, term, is_marked } => match self.lead_in(self.raft.term) {
                Some((lead, raft)) if is_marked => lead.confirm_for(raft, from, nonce),
                _ => self.surveyed(from, nonce, term, context),
            },
            Note::Report { nonce, report } => self.reported(from, nonce, report, context),
            Note::Fetch { after, last } => {
                self.fetchers.insert(from, (after, last));
                self.serve_fetchers(context);
            }
            Note::Starting if self.is_silent() => self.doubt.iter_mut().for_each(Doubt::wait_anew),
            Note::Resigned(term) if term == self.raft.term => self.give_up_on(from),
            Note::Stalled(term) if term == self.raft.term => self.challenge(from, context),
            Note::Sleep(last) => self.told_to_sleep(last),
            Note::Started if self.raft.state == StateRole::PreCandidate => self.stand(context),
            Note::Started => self.raft.ping(),
            Note::AskMembership(skipped_to)
                if !record.membership_in_doubt && !record.is_newcomer =>
            {
                // A new leader may not know yet that this much is committed, and may be unable to
                // commit anything without the member that asks.
                self.raft.raft_log.maybe_commit(skipped_to.index.0, skipped_to.term.0);
                self.apply()?;
                let log = &self.raft.raft_log;
                let (as_of, membership) = (log.applied, log.store.record().membership.clone());
                let terms = log.store.terms_through(as_of);
                context.outbox.note(
                    self.group,
                    from,
                    Note::Membership { as_of, membership, terms },
                );
            }
            Note::Membership { as_of, membership, terms }
                if record.membership_in_doubt && as_of >= record.base.index.0 =>
            {
                membership.adopt(&mut self.raft).map_err(internal)?;
                self.raft.mut_store().amend().membership_in_doubt = false;
                self.raft.mut_store().recall(terms);
            }
            _ => {}
        }
        Ok(())
    }
}
