//! What a member does with each message from a peer.

use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use trefoil_model::{ErrorKind, Result};

use super::{Context, Member, internal};
use crate::doubt::Doubt;
use crate::followers::take_reached;
use crate::lead::vouched_for;
use crate::membership::member_id;
use crate::packet::{Message, Note};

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
            self.show_log_unless_known(from, &message, context);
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
        if matches!(message.msg_type, MsgHeartbeat | MsgAppend) && self.follows(message.from) {
            context.detector.note_gap(message.from, self.raft.election_elapsed);
        }
        match message.msg_type {
            MsgAppend | MsgHeartbeat
                if self.awaiting_rival > 0 && message.term == self.raft.term =>
            {
                return Ok(());
            }
            // Each late answer to a heartbeat draws one, which would take it back to the leader that it has given up.
            MsgAppend
                if self.contest > 0
                    && !self.has_leader()
                    && message.term == self.raft.term
                    && message.entries.is_empty() =>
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
            MsgHeartbeat if is_current => {
                (self.everyone_has, self.everyone_answering_has) =
                    (message.index, message.log_term);
                if let Some(reached) = take_reached(&mut message) {
                    let base = record.base.index.0;
                    self.raft.mut_store().history.set_reached(base, reached);
                }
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
                let (base, log) = (message.take_snapshot().take_metadata(), &self.raft.raft_log);
                if base.index >= log.committed && !log.match_term(base.index, base.term) {
                    self.show_log(message.from, context);
                    return Ok(());
                }
                (message.msg_type, message.commit) = (MsgAppend, base.index);
                (message.index, message.log_term) = (base.index, base.term);
                if !self.fits(&message, context) {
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
            Note::Committed(position) => self.announce(position),
            Note::Holds(theirs) => self.shown_log(from, &theirs, context),
            Note::Judged { of, verdict, base }
                if self.follows(from) && !record.membership_in_doubt =>
            {
                self.judged(of, verdict, base)?;
            }
            Note::Compared { of, verdict } => {
                let doubt = self.doubt.as_ref().filter(|it| it.keepers.contains(&member_id(from)));
                if let Some(floor) = doubt.and_then(|it| it.floor) {
                    self.judged(of, verdict, floor)?;
                }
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
            Note::Stalled { term, is_choked } if term == self.raft.term => {
                self.challenge(from, is_choked, context)
            }
            Note::Far(term) if term == self.raft.term => self.challenge_briefly(from, context),
            Note::Sleep(last) => self.told_to_sleep(last),
            Note::Started if self.raft.state == StateRole::PreCandidate => self.stand(context),
            Note::Started => self.raft.ping(),
            Note::AskMembership(skipped_to)
                if !record.membership_in_doubt && !record.is_newcomer =>
            {
                // A new leader may not know yet that this much is committed, and may be unable to
                // commit anything without the member that asks.
                self.commit_by_position(skipped_to.index.0, skipped_to.term.0);
                self.apply()?;
                let log = &self.raft.raft_log;
                let (as_of, membership) = (log.applied, log.store.record().membership.clone());
                // A log that has missed a forced recovery has other entries than those that were skipped.
                let is_same =
                    as_of >= skipped_to.index.0 && self.position(as_of).term >= skipped_to.term;
                // By the time that this arrives, it may have skipped further.
                let ends = [skipped_to.index.0, as_of].into_iter().filter(|_| is_same);
                let hashes =
                    ends.flat_map(|it| log.store.history_through(it).hashes().clone()).collect();
                context.outbox.note(
                    self.group,
                    from,
                    Note::Membership {
                        as_of,
                        membership,
                        hashes,
                        reached: log.store.history.reached().clone(),
                    },
                );
            }
            Note::Membership { as_of, membership, hashes, reached }
                if record.membership_in_doubt && as_of >= record.base.index.0 =>
            {
                let base = record.base.index.0;
                membership.adopt(&mut self.raft).map_err(internal)?;
                self.raft.mut_store().amend().membership_in_doubt = false;
                let history = &mut self.raft.mut_store().history;
                history.set_reached(base, reached);
                history.extend(base, hashes);
            }
            _ => {}
        }
        Ok(())
    }
}
