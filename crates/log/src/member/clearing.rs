//! A member's part in settling a [doubt](crate::doubt), its own or a peer's.
//!
//! A sole voter has nobody to ask. It is *held* until its node has asked those that may have joined the
//! group since the disk was copied.

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use rand::Rng;
use trefoil_model::{ErrorKind, LogIndex, LogPosition, PartitionId, Result, Term};

use super::{Context, Member, internal};
use crate::doubt::{Doubt, Finding, Report, reaches};
use crate::election::ELECTION_TICKS;
use crate::membership::{Membership, member_id, raft_id};
use crate::packet::Note;
use crate::refound::FORCED_TERMS;

impl Member {
    pub(super) fn begin(&mut self, context: &mut Context) {
        let is_marked = self.is_marked(context);
        let is_alone = self.raft.store().record().membership.voters == [context.me];
        if is_alone && (self.raft.term > 0 || !is_marked) && context.options.holds_sole_voters {
            self.hold = Some("it is the only voter, and asks whether others have joined".into());
        }
        if !self.may_have_forgotten(context) {
            return self.enter(context);
        }
        if !is_marked && context.lineage.read().own_mark().is_none() {
            // Peers know a run by its batches, so there must be one before the doubt can end.
            self.raft.mut_store().amend();
        }
        self.doubt = Some(Doubt::new(context.rng.random()));
        self.survey(true, context);
    }

    /// Whether a mark or a receipt speaks for the disk.
    pub(super) fn is_marked(&self, context: &Context) -> bool {
        let cleared = self.raft.store().record().cleared;
        !self.is_newcomer() && !context.reboots.doubts(self.group, cleared)
    }

    fn may_have_forgotten(&self, context: &Context) -> bool {
        let is_new = context.lineage.read().is_first_run()
            || context.last_old_group.is_some_and(|last| self.group > last);
        !is_new || !self.is_marked(context)
    }

    /// Has the preferred leader stand without waiting for a timeout.
    fn enter(&mut self, context: &mut Context) {
        self.is_eager = self.is_first_in_line(context);
        let mut voters = self.raft.store().record().membership.voters.iter();
        if let Some(&preferred) = voters.find(|it| Some(it.node) == self.preferred)
            && !self.is_eager
        {
            context.outbox.note(self.group, raft_id(preferred), Note::Started);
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

    pub(super) fn tick_doubt(&mut self, context: &mut Context) {
        let has_leader = self.has_leader();
        if self.doubt.as_mut().is_some_and(|doubt| doubt.tick(has_leader)) {
            self.survey(true, context);
        }
        if context.ticks.is_multiple_of(ELECTION_TICKS) {
            self.fetch(context);
            self.show_log_to_keepers(context);
        }
    }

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
                if let Some(mark) = context.lineage.read().own_mark() {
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
        }
    }

    pub(super) fn report(&self, context: &Context) -> Report {
        let (store, record) = (self.raft.store(), self.raft.store().record());
        Report {
            term: self.raft.term,
            last: self.position(self.raft.raft_log.persisted),
            committed: self.position(self.raft.raft_log.applied),
            membership: record.membership.clone(),
            changes: (!record.membership_in_doubt).then(|| store.changes().cloned().collect()),
            doubted_reboot: (!self.is_marked(context)).then_some(context.reboots.doubted),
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
    pub(super) fn surveyed(&mut self, from: u64, nonce: u64, term: u64, context: &Context) {
        if !self.is_newcomer() && !self.has_leader() {
            self.raise_term(term);
            self.surveyors.insert(from, nonce);
            if !context.lineage.read().has_saved_run_of(member_id(from)) {
                self.raft.mut_store().amend();
            }
        }
    }

    pub(super) fn reported(
        &mut self,
        from: u64,
        nonce: u64,
        report: Report,
        context: &mut Context,
    ) {
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| doubt.nonce == nonce)
            && doubt.note(member_id(from), report)
        {
            self.fetch(context);
        }
    }

    /// Takes this member's survey as far as the reports allow, and `asks` for those it lacks.
    pub(super) fn survey(&mut self, mut asks: bool, context: &mut Context) {
        let is_marked = self.is_marked(context);
        self.doubt.iter_mut().for_each(|doubt| doubt.is_marked = is_marked);
        let may_survey = !self.is_newcomer() && self.hold.is_none() && self.fork().is_none();
        while may_survey && self.doubt.as_ref().is_some_and(|doubt| doubt.is_surveying) {
            let report = self.report(context);
            let doubt = self.doubt.as_mut().expect("it is surveying");
            doubt.note(context.me, report);
            if is_marked || !context.options.may_be_a_copy {
                doubt.emptied.clone_from(&context.emptied);
            }
            match doubt.finding() {
                Finding::Missing(mut missing) => {
                    missing.extend(&doubt.callers);
                    let note = Note::Survey { nonce: doubt.nonce, term: doubt.term, is_marked };
                    let me = context.me;
                    for peer in missing.into_iter().filter(|peer| asks && *peer != me) {
                        self.tell(raft_id(peer), note.clone(), context);
                    }
                    return;
                }
                _ if self.group != PartitionId::CATALOG && context.check_in.is_awaited => return,
                // Those who report in the new term must learn of this run, and save that with the term.
                Finding::Term(_) if context.lineage.read().own_mark().is_none() => return,
                Finding::Term(term) => {
                    (doubt.term, asks) = (term, true);
                    self.raise_term(term);
                }
                finding @ (Finding::Floor(floor) | Finding::Stranded(floor)) => {
                    if let Some(lapse) = doubt.lapse(self.group).filter(|_| !is_marked)
                        && context.options.lapses.as_ref().is_some_and(|all| all.holds_for(lapse))
                    {
                        return;
                    }
                    self.passed_over = doubt.passed_over().map(|emptied| emptied.node);
                    let is_found_again = doubt.floor == Some(floor);
                    doubt.set_floor(floor);
                    if is_marked {
                        let term = doubt.highest_term();
                        self.spend_vote(term);
                    }
                    match finding {
                        Finding::Stranded(_) => {
                            self.go_after_stranded(floor, is_found_again, context)
                        }
                        _ => self.enter(context),
                    }
                }
            }
        }
    }

    /// A checkpoint that came before a keeper's verdict would have this member's replica set aside.
    ///
    /// If no report names a keeper, they may only be older than the floor, and the group may have a leader by
    /// now. So a checkpoint without a verdict waits for a second survey.
    fn go_after_stranded(
        &mut self,
        floor: LogPosition,
        is_found_again: bool,
        context: &mut Context,
    ) {
        let doubt = self.doubt.as_mut().expect("it has surveyed");
        doubt.find_keepers(floor);
        if doubt.keepers.is_empty() && is_found_again {
            self.ask_for_checkpoint(floor.index);
        }
        self.show_log_to_keepers(context);
    }

    fn show_log_to_keepers(&self, context: &mut Context) {
        let me = context.me;
        for keeper in self.doubt.iter().flat_map(|it| &it.keepers).filter(|it| **it != me) {
            self.show_log(raft_id(*keeper), context);
        }
    }

    /// Gives no further vote up to `term`, in which it may have cast one that it has forgotten.
    fn spend_vote(&mut self, term: u64) {
        self.raise_term(term);
        if self.raft.vote == INVALID_ID {
            self.raft.vote = self.raft.id;
        }
    }

    /// Ends a round: reports to those who asked, and ends the doubt if the floor is on disk.
    pub(super) fn settle(&mut self, context: &mut Context) {
        let is_alone = self.raft.store().record().membership.voters == [context.me];
        if self.has_leader() || (is_alone && self.doubt.is_none()) {
            self.surveyors.clear();
        } else if self.is_saved() {
            // Whoever has helped a run to its vote must be able to give any other copy of that disk away.
            let is_known =
                |peer: &u64, _: &mut u64| context.lineage.read().has_saved_run_of(member_id(*peer));
            for (surveyor, nonce) in Vec::from_iter(self.surveyors.extract_if(.., is_known)) {
                self.tell(surveyor, Note::Report { nonce, report: self.report(context) }, context);
            }
        }
        self.survey(false, context);
        if let Some(floor) = self.doubt.as_ref().and_then(|doubt| doubt.floor)
            && reaches(self.position(self.raft.raft_log.persisted), floor)
            && !self.raft.store().record().membership_in_doubt
        {
            self.clear(context);
            // Its group knows better who votes than the node's copy of the catalog does.
            context.check_in.is_awaited &= self.group != PartitionId::CATALOG;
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
        self.doubt.iter_mut().for_each(Doubt::wait_anew);
        self.survey(true, context);
        self.is_eager = self.doubt.is_none() && self.is_first_in_line(context);
    }

    /// Drops a doubt if the group turns out to be younger than the process.
    pub fn reconsider(&mut self, context: &mut Context) {
        if self.doubt.is_some() && !self.may_have_forgotten(context) {
            self.clear(context);
            self.enter(context);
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
        (self.hold, self.leaders_base, self.is_eager) = (None, None, true);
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
