//! A member's part in settling a [doubt](crate::doubt), its own or a peer's.

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, Result, Term};

use super::{Context, Member, internal};
use crate::doubt::{Finding, Report, reaches};
use crate::membership::{Membership, member_id, raft_id};
use crate::packet::Note;
use crate::refound::FORCED_TERMS;

impl Member {
    pub(super) fn is_silent(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.floor.is_none())
    }

    fn is_newcomer(&self) -> bool {
        self.raft.store().record().is_newcomer
    }

    /// Says whether a member in doubt lets raft-rs see `message`.
    pub(super) fn screen(&self, message: &mut Message, context: &mut Context) -> bool {
        let Some(doubt) = &self.doubt else { return true };
        match (message.msg_type, doubt.floor) {
            (MessageType::MsgHeartbeat, None) => {
                if let Some(mark) = context.lineage.own_mark() {
                    let note = Note::Doubting { nonce: doubt.nonce, mark };
                    context.outbox.note(self.group, message.from, note);
                }
                false
            }
            (_, None) => false,
            (MessageType::MsgHeartbeat, Some(_)) => {
                // It may rest on acknowledgements of other entries than those that are here now.
                message.commit = 0;
                true
            }
            (MessageType::MsgRequestPreVote | MessageType::MsgRequestVote, Some(floor)) => {
                let last =
                    LogPosition { index: LogIndex(message.index), term: Term(message.log_term) };
                !self.is_newcomer() && reaches(last, floor)
            }
            _ => true,
        }
    }

    pub(super) fn vouched(&mut self, nonce: u64, floor: LogPosition) {
        if let Some(doubt) =
            self.doubt.as_mut().filter(|it| it.nonce == nonce && it.floor.is_none())
        {
            doubt.set_floor(floor);
            self.raise_term(floor.term.0);
            self.announce(floor);
        }
    }

    fn report(&self) -> Report {
        let (store, record) = (self.raft.store(), self.raft.store().record());
        Report {
            term: self.raft.term,
            last: self.position(self.raft.raft_log.persisted),
            committed: self.position(self.raft.raft_log.applied),
            membership: record.membership.clone(),
            changes: (!record.membership_in_doubt).then(|| store.changes().cloned().collect()),
        }
    }

    /// The voter with the most advanced log is to lead, and may not know yet that it is a voter.
    pub(super) fn tell(&self, to: u64, note: Note, context: &mut Context) {
        let committed = self.position(self.raft.raft_log.committed);
        context.outbox.note(self.group, to, Note::Committed(committed));
        context.outbox.note(self.group, to, note);
    }

    /// A newcomer knows that it has forgotten, so its word would make a second bad disk. And while
    /// there is a leader, that one is to vouch, and must not be unseated.
    pub(super) fn surveyed(&mut self, from: u64, nonce: u64, term: u64) {
        if !self.is_newcomer() && !self.has_leader() {
            self.raise_term(term);
            self.surveyors.insert(from, nonce);
        }
    }

    pub(super) fn reported(&mut self, from: u64, nonce: u64, report: Report) {
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| doubt.nonce == nonce) {
            doubt.note(member_id(from), report);
        }
    }

    /// Takes this member's survey as far as the reports allow, and `asks` for those it lacks.
    pub(super) fn survey(&mut self, mut asks: bool, context: &mut Context) {
        let may_survey = !self.is_newcomer() && self.hold.is_none() && self.fork().is_none();
        while may_survey && self.doubt.as_ref().is_some_and(|doubt| doubt.is_surveying) {
            let report = self.report();
            let doubt = self.doubt.as_mut().expect("it is surveying");
            doubt.note(context.me, report);
            doubt.emptied.clone_from(&context.emptied);
            match doubt.finding() {
                Finding::Missing(mut missing) => {
                    missing.extend(&doubt.callers);
                    let note = Note::Survey { nonce: doubt.nonce, term: doubt.term };
                    let me = context.me;
                    for peer in missing.into_iter().filter(|peer| asks && *peer != me) {
                        self.tell(raft_id(peer), note.clone(), context);
                    }
                    return;
                }
                // Those who report in the new term must learn of this run, and save that with the term.
                Finding::Term(_) if context.lineage.own_mark().is_none() => return,
                Finding::Term(term) => {
                    (doubt.term, asks) = (term, true);
                    self.raise_term(term);
                }
                Finding::Floor(floor) => {
                    self.passed_over = doubt.passed_over().map(|emptied| emptied.node);
                    doubt.set_floor(floor);
                    self.is_eager = self.is_first_in_line(context);
                }
                Finding::Stranded(floor) => {
                    doubt.set_floor(floor);
                    self.leaders_base = Some(floor.index.0);
                }
            }
        }
    }

    /// Ends a round: reports to those who asked, and ends the doubt if the floor is on disk.
    pub(super) fn settle(&mut self, context: &mut Context) {
        if self.is_saved() {
            for (surveyor, nonce) in std::mem::take(&mut self.surveyors) {
                self.tell(surveyor, Note::Report { nonce, report: self.report() }, context);
            }
        }
        self.survey(false, context);
        if let Some(floor) = self.doubt.as_ref().and_then(|doubt| doubt.floor)
            && reaches(self.position(self.raft.raft_log.persisted), floor)
            && !self.raft.store().record().membership_in_doubt
        {
            self.clear(context);
            (self.is_calling_roll, self.wariness) = (false, None);
        }
    }

    fn clear(&mut self, context: &Context) {
        self.doubt = None;
        let record = self.raft.mut_store().amend();
        (record.cleared, record.is_newcomer) = (context.reboots.count, false);
    }

    /// Says again what it said as it started, since the node was mute then.
    pub fn speak_up(&mut self, context: &mut Context) {
        self.wake();
        self.survey(true, context);
        self.is_eager = self.doubt.is_none() && self.is_first_in_line(context);
    }

    /// Drops a doubt if the group turns out to be younger than the last reboot, or that is excused.
    pub fn reconsider(&mut self, context: &Context) {
        let cleared = self.raft.store().record().cleared;
        if self.doubt.is_some()
            && !self.is_newcomer()
            && !context.reboots.doubts(self.group, cleared)
        {
            self.clear(context);
            self.is_eager = self.is_first_in_line(context);
        }
    }

    /// The new membership is an entry too, since that is how other survivors will learn of it.
    pub fn force_alone(&mut self, revision: u64, context: &Context) -> Result<()> {
        if self.released < self.raft.store().base() {
            let message = "this member lacks entries that its log has already dropped";
            return Err(ErrorKind::Unavailable.error(message));
        }
        self.raft.become_follower(self.raft.term + FORCED_TERMS, INVALID_ID);
        let (since, term) = (self.raft.raft_log.last_index() + 1, self.raft.term);
        let alone = Membership { since, term, revision, ..Membership::founded_by(&[context.me]) };
        assert!(self.raft.append_entry(&mut [alone.to_entry()]), "raft-rs is given no limit");
        alone.adopt(&mut self.raft).map_err(internal)?;
        let record = self.raft.mut_store().amend();
        (record.membership_in_doubt, record.fork) = (false, None);
        self.clear(context);
        (self.is_calling_roll, self.hold, self.wariness) = (false, None, None);
        (self.leaders_base, self.is_eager) = (None, true);
        self.wake();
        Ok(())
    }

    /// Gives up any lead or campaign, so that its log stays as it is.
    pub fn suspend(&mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
    }

    pub(super) fn raise_term(&mut self, term: u64) {
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
        }
    }

    pub(super) fn has_leader(&self) -> bool {
        let raft = &self.raft;
        raft.state == StateRole::Leader
            || (raft.leader_id != INVALID_ID && raft.election_elapsed < raft.election_timeout())
    }
}
