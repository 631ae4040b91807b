//! One term as leader: the callers who wait on it, the roster it steers to, and whom it yields to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use raft::eraftpb::{Entry, EntryType};
use raft::{Raft, StateRole};
use trefoil_model::{Fence, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Term};

use crate::budget::Reply;
use crate::chain::{self, Payload};
use crate::election::ELECTION_TICKS;
use crate::fences::Fences;
use crate::followers::{Floor, Followers, matched};
use crate::handover::{Handover, Urge};
use crate::health::Condition;
use crate::membership::{Membership, Swap, member_id, raft_id};
use crate::packet::{Note, Outbox};
use crate::reserve::fits_the_reserve;
use crate::stall::{Progress, Report, Stall};
use crate::steering::{Presence, Step};
use crate::storage::Storage;
use crate::{Failure, Options, Roster, RunMark};

/// What only a leader can do.
pub(crate) enum Request {
    Propose(Payload, Reply<LogIndex>),
    Fence(Reply<Fence>),
}

impl Request {
    fn failure_of_prerequisite(&self) -> Option<Failure> {
        match self {
            Self::Propose(_, reply) => reply.dependency.refusal(),
            Self::Fence(reply) => reply.dependency.refusal(),
        }
    }

    pub fn refuse(self, failure: Failure) {
        match self {
            Self::Propose(_, reply) => reply.send(Err(failure)),
            Self::Fence(reply) => reply.send(Err(failure)),
        }
    }
}

struct Proposal {
    index: u64,
    bytes: usize,
    reply: Reply<LogIndex>,
}

pub(crate) struct Lead {
    group: PartitionId,
    term: u64,
    pub preferred: Option<NodeId>,
    /// This member's own.
    pub condition: Condition,
    pub has_stalled_disk: bool,
    pub overdue: Vec<NodeId>,
    pub stall: Stall,
    proposals: VecDeque<Proposal>,
    pub uncommitted_bytes: usize,
    uncommitted_limit: usize,
    pub fences: Fences,
    pub followers: Followers,
    /// The marked members that wait to be vouched for.
    surveyors: BTreeSet<u64>,
    /// The ticks since each voter without a mark first asked to be vouched for, and since it last did.
    unvouched: BTreeMap<u64, [usize; 2]>,
    /// The round of fences that the remaining voters must answer before a demotion, and the entry that they must have.
    shrink_round: Option<(u64, u64)>,
    handover: Handover,
    /// Proposals that wait for a handover or a change of voters, and the fences that came after them.
    held: Vec<Request>,
    roster: Option<Roster>,
    /// The last entry that changes the voters. No proposal follows it until it is in effect, so that
    /// whoever holds a proposal knows which voters committed it, and can say so in a survey.
    voters_change_at: u64,
    /// The commit index that the followers have been told.
    announced: u64,
    has_news: bool,
}

fn membership(raft: &Raft<Storage>) -> &Membership {
    &raft.store().record().membership
}

fn voters(raft: &Raft<Storage>) -> impl Iterator<Item = u64> {
    membership(raft).voters.iter().copied().map(raft_id)
}

fn peers(raft: &Raft<Storage>) -> impl Iterator<Item = u64> {
    membership(raft).members().copied().map(raft_id).filter(|peer| *peer != raft.id)
}

/// Names the run that it vouches for. Its data is empty, as the state machine expects.
fn vouching_entry(peer: u64, RunMark { run, batches }: RunMark) -> Entry {
    let context = [peer, run, batches].map(u64::to_le_bytes).concat().into();
    Entry { context, ..Entry::default() }
}

/// The member and the run that an entry vouches for, if it does.
pub(crate) fn vouched_for(entry: &Entry) -> Option<(MemberId, RunMark)> {
    let (&[peer, run, batches], []) = chain::split(entry).0.as_chunks() else { return None };
    let [peer, run, batches] = [peer, run, batches].map(u64::from_le_bytes);
    let is_normal = entry.entry_type == EntryType::EntryNormal;
    is_normal.then_some((member_id(peer), RunMark { run, batches }))
}

impl Lead {
    pub fn new(
        group: PartitionId,
        raft: &Raft<Storage>,
        preferred: Option<NodeId>,
        options: &Options,
    ) -> Self {
        Self {
            group,
            term: raft.term,
            preferred,
            condition: Condition::default(),
            has_stalled_disk: false,
            overdue: Vec::new(),
            stall: Stall::default(),
            proposals: VecDeque::new(),
            uncommitted_bytes: 0,
            uncommitted_limit: options.uncommitted_bytes,
            fences: Fences::default(),
            followers: Followers::new(raft),
            surveyors: BTreeSet::new(),
            unvouched: BTreeMap::new(),
            shrink_round: None,
            handover: Handover::default(),
            held: Vec::new(),
            roster: None,
            voters_change_at: 0,
            announced: raft.raft_log.committed,
            has_news: false,
        }
    }

    pub fn is_current(&self, raft: &Raft<Storage>) -> bool {
        raft.state == StateRole::Leader && raft.term == self.term
    }

    /// Until an entry of its own term commits, an earlier leader's entries beyond this one's log
    /// could still commit, and no fence would cover them.
    pub fn is_established(&self, raft: &Raft<Storage>) -> bool {
        self.is_current(raft) && raft.commit_to_current_term()
    }

    fn holds_proposals(&self, raft: &Raft<Storage>) -> bool {
        self.handover.holds_proposals() || raft.raft_log.applied < self.voters_change_at
    }

    /// Whether this member and a majority are in a condition that is `good`.
    fn enough_are(&self, raft: &Raft<Storage>, good: fn(Condition) -> bool) -> bool {
        good(self.condition)
            && membership(raft).has_majority(|voter| good(self.followers.condition(raft_id(voter))))
    }

    pub fn request(&mut self, raft: &mut Raft<Storage>, request: Request) {
        if let Some(failure) = request.failure_of_prerequisite() {
            return request.refuse(failure);
        }
        let needs_room = !matches!(&request, Request::Propose(it, _) if fits_the_reserve(&it.data));
        let has_room =
            if needs_room { Condition::has_room } else { |it: Condition| !it.is_clogged };
        match request {
            _ if !self.held.is_empty() => self.held.push(request),
            Request::Propose(..) if self.holds_proposals(raft) => self.held.push(request),
            Request::Propose(..) if needs_room && !self.enough_are(raft, |it| !it.is_full) => {
                request.refuse(Failure::DiskFull);
            }
            Request::Propose(..)
                if self.uncommitted_bytes >= self.uncommitted_limit
                    || !self.enough_are(raft, has_room) =>
            {
                request.refuse(Failure::Overloaded);
            }
            Request::Propose(payload, reply) => {
                let bytes = payload.data.len();
                let index = self.append(raft, Entry::default(), payload);
                self.uncommitted_bytes += bytes;
                self.proposals.push_back(Proposal { index, bytes, reply });
            }
            Request::Fence(reply) => {
                let index = LogIndex(raft.raft_log.last_index());
                self.fences.add(Fence { index, term: Term(self.term) }, reply);
            }
        }
    }

    fn append(&mut self, raft: &mut Raft<Storage>, entry: Entry, payload: Payload) -> u64 {
        self.has_news = true;
        chain::append(raft, entry, payload)
    }

    /// The floor for a member in doubt, once an entry has committed that was appended after it asked.
    pub fn vouch(
        &mut self,
        raft: &mut Raft<Storage>,
        peer: u64,
        nonce: u64,
        mark: RunMark,
    ) -> Option<LogPosition> {
        if voters(raft).any(|voter| voter == peer) {
            self.unvouched.entry(peer).or_default()[1] = 0;
        }
        if let Some(floor) = self.followers.floor(peer).filter(|floor| floor.nonce == nonce) {
            let position = LogPosition { index: LogIndex(floor.index), term: Term(self.term) };
            return (floor.index <= raft.raft_log.committed).then_some(position);
        }
        if self.is_established(raft)
            && !self.holds_proposals(raft)
            && raft.prs().get(peer).is_some()
        {
            let index = self.append(raft, vouching_entry(peer, mark), Payload::default());
            self.followers.doubt(raft, peer, Floor { nonce, index, round: None });
        }
        None
    }

    /// Names the end of its log as a marked member's floor, once a majority has confirmed the lead. That
    /// takes nobody's disk.
    pub fn confirm_for(&mut self, raft: &mut Raft<Storage>, peer: u64, nonce: u64) {
        if raft.prs().get(peer).is_none() {
            return;
        }
        let (round, index) = (Some(self.fences.ask()), raft.raft_log.last_index());
        if self.followers.floor(peer).is_none_or(|it| it.nonce != nonce || it.round.is_none()) {
            self.followers.doubt(raft, peer, Floor { nonce, index, round });
        }
        self.surveyors.insert(peer);
    }

    pub fn steer(&mut self, roster: Roster) {
        if self.roster.as_ref().is_none_or(|known| known.revision <= roster.revision) {
            self.roster = Some(roster);
        }
    }

    /// The next step towards the roster, once the last has taken effect.
    pub fn next_step(&self, raft: &Raft<Storage>) -> Option<Step> {
        let roster = self.roster.as_ref()?;
        let presence = |member: MemberId| match self.followers.presence(raft, raft_id(member)) {
            Presence::Silent if self.overdue.contains(&member.node) => Presence::Overdue,
            presence => presence,
        };
        let step = roster.next_step(membership(raft), member_id(raft.id), presence);
        step.filter(|_| self.is_established(raft) && !raft.has_pending_conf())
    }

    fn change_membership(&mut self, raft: &mut Raft<Storage>) {
        let asked = self.shrink_round.take();
        // A successor is promoted only just as it answers. If it had been lost a moment before, a sound
        // voter would give way to it.
        let is_due = |step: &Step| match *step {
            Step::Promote(new) | Step::Swap(Swap { new, .. }) => {
                self.followers.silence(raft_id(new)) == 0
            }
            step => step != Step::HandOver,
        };
        if let Some(step) = self.next_step(raft).filter(is_due)
            && let Some(roster) = self.roster.as_ref().filter(|_| !self.handover.holds_proposals())
        {
            let index = raft.raft_log.last_index() + 1;
            let next = roster.take(step, membership(raft));
            let next = Membership { since: index, term: self.term, ..next };
            // Unless the rest can commit this themselves, the demoted voter could return, do so, and leave no majority.
            if matches!(step, Step::Demote(_)) && membership(raft).swap.is_none() {
                let (round, last) = asked.unwrap_or_else(|| (self.fences.ask(), index - 1));
                let can_save = |voter: MemberId| {
                    let voter = raft_id(voter);
                    let own = (voter == raft.id).then_some(self.condition);
                    let condition = own.or(self.followers.told_condition(voter));
                    matched(raft, voter) >= last && condition.is_some_and(Condition::suits_a_leader)
                };
                if !next.has_majority(can_save) {
                    self.shrink_round = Some((self.fences.upcoming(), last));
                    return;
                }
                let has_answered = |it| it == raft.id || self.fences.has_answered(it, round);
                if !next.has_majority(|voter| can_save(voter) && has_answered(raft_id(voter))) {
                    self.shrink_round = Some((round, last));
                    return;
                }
            }
            tracing::info!(group = %self.group, ?step, "changing the membership");
            self.followers.prune(raft);
            raft.pending_conf_index = self.append(raft, next.to_entry(), Payload::default());
            if step.changes_voters() {
                self.voters_change_at = index;
            }
        }
    }

    /// The voter to hand the lead to, if any, and how soon.
    pub fn heir(&self, raft: &Raft<Storage>) -> Option<(u64, Urge)> {
        let is_preferred = |voter: &u64| Some(member_id(*voter).node) == self.preferred;
        let is_wanted = |voter| match &self.roster {
            Some(roster) => roster.voters.contains(&voter),
            // A new leader has none yet. The old voter of a swap could not end it, and would only hand over again.
            None => membership(raft).swap.is_none_or(|swap| swap.old != voter),
        };
        // A member without room may stand, so two would hand the lead back and forth before either had told the other.
        let is_fit = |voter: &u64| {
            let told = self.followers.told_condition(*voter);
            *voter != raft.id
                && self.followers.presence(raft, *voter) == Presence::CaughtUp
                && told.map_or(self.condition.has_room(), Condition::suits_a_leader)
        };
        let is_slow =
            |voter: &u64| self.followers.told_condition(*voter).is_none_or(|it| it.is_slow);
        let is_choked =
            |voter: &u64| self.followers.told_condition(*voter).is_none_or(|it| it.is_choked);
        let mut fit = voters(raft).filter(is_fit);
        if !self.condition.suits_a_leader() {
            let rank = |it: &u64| (matched(raft, *it), is_wanted(member_id(*it)), is_preferred(it));
            Some((fit.max_by_key(rank)?, Urge::Now))
        } else if self.next_step(raft) == Some(Step::HandOver) {
            let rank = |voter: &u64| (is_preferred(voter), matched(raft, *voter));
            Some((fit.filter(|voter| is_wanted(member_id(*voter))).max_by_key(rank)?, Urge::Now))
        } else if self.has_stalled_disk || self.condition.is_choked {
            let is_better =
                |it: &u64| if self.condition.is_choked { !is_choked(it) } else { !is_slow(it) };
            let better = fit.filter(|voter| is_better(voter) && is_wanted(member_id(*voter)));
            Some((
                better.max_by_key(|it| (!is_slow(it), is_preferred(it), matched(raft, *it)))?,
                Urge::Now,
            ))
        } else {
            let heir = fit.find(|voter| is_preferred(voter) && is_wanted(member_id(*voter)));
            let is_no_slower =
                |heir: &u64| !is_slow(heir) || (self.condition.is_slow && !is_choked(heir));
            Some((heir.filter(is_no_slower).filter(|_| !is_preferred(&raft.id))?, Urge::OnceSteady))
        }
    }

    /// `bytes_ahead` is what all the node's groups have yet to commit.
    pub fn tick(&mut self, raft: &Raft<Storage>, bytes_ahead: usize) {
        self.followers.tick(raft);
        self.unvouched.values_mut().flatten().for_each(|ticks| *ticks += 1);
        self.unvouched.retain(|_, [_, last]| *last < ELECTION_TICKS);
        // The worst among the best followers that make a majority with this member.
        let of_majority = |ticks: fn(&Followers, u64) -> usize| {
            let ticks = |voter| if voter == raft.id { 0 } else { ticks(&self.followers, voter) };
            let worst = membership(raft).reached_by_majority(|it| Reverse(ticks(raft_id(it))));
            worst.unwrap_or_default().0
        };
        let (silence, round_trip) =
            (of_majority(Followers::silence), of_majority(Followers::round_trip));
        let (committed, last) = (raft.raft_log.committed, raft.raft_log.last_index());
        self.stall.tick(Progress { committed, last, bytes_ahead, silence, round_trip });
        self.fences.repeat();
        if self.shrink_round.is_some() {
            self.fences.ask();
        }
        self.handover.tick(self.heir(raft).map(|(_, urge)| urge));
    }

    /// Whether no majority has been heard from for an election timeout.
    ///
    /// Followers without room do not count while a voter waits to be vouched for. They cannot commit that entry, and
    /// its survey is answered only when nobody leads.
    pub fn is_deserted(&self, raft: &Raft<Storage>) -> bool {
        let needs_room = self.unvouched.values().any(|[first, last]| first - last > ELECTION_TICKS);
        let is_present = |voter| {
            self.followers.presence(raft, raft_id(voter)) != Presence::Silent
                && (!needs_room || self.followers.condition(raft_id(voter)).has_room())
        };
        !membership(raft).has_majority(is_present)
    }

    /// Spares the followers a timeout of their own. If only this member is deaf, they have had its
    /// heartbeats until now.
    pub fn resign(&self, raft: &Raft<Storage>, outbox: &mut Outbox) {
        if raft.term == self.term {
            peers(raft).for_each(|peer| outbox.note(self.group, peer, Note::Resigned(self.term)));
        }
    }

    /// Must follow the round's other messages, each of which would take a follower back.
    pub fn report_stall(&mut self, raft: &Raft<Storage>, outbox: &mut Outbox) {
        let (term, is_choked) = (self.term, self.condition.is_choked);
        let Some(report) = self.stall.take_report() else { return };
        for voter in voters(raft).filter(|voter| *voter != raft.id) {
            let note = match report {
                Report::Stalled => Note::Stalled { term, is_choked },
                Report::Far => Note::Far(term),
            };
            outbox.note(self.group, voter, note);
        }
    }

    /// Whether nobody waits for anything: no caller, no roster, and no follower that answers.
    pub fn is_idle(&self, raft: &Raft<Storage>) -> bool {
        let followers = &self.followers;
        raft.raft_log.applied == raft.raft_log.last_index()
            && self.fences.is_empty()
            && self.held.is_empty()
            && !self.handover.holds_proposals()
            && self.next_step(raft).is_none()
            && peers(raft).all(|peer| followers.is_level(raft, peer) || !followers.answers(peer))
    }

    /// Has the next round send each follower what it lacks, as far as its window allows.
    pub fn replicate(&mut self, raft: &mut Raft<Storage>) {
        let last = raft.raft_log.last_index();
        for peer in Vec::from_iter(peers(raft)) {
            let next = |raft: &Raft<Storage>| raft.prs().get(peer).map_or(0, |peer| peer.next_idx);
            let mut tried = 0;
            while (tried + 1..=last).contains(&next(raft)) {
                tried = next(raft);
                raft.send_append(peer);
            }
        }
        self.has_news = false;
    }

    /// Ends a round: sends what its requests call for, and answers those that are settled.
    pub fn finish_round(&mut self, raft: &mut Raft<Storage>, outbox: &mut Outbox) {
        if !self.holds_proposals(raft) {
            std::mem::take(&mut self.held).into_iter().for_each(|it| self.request(raft, it));
        }
        self.change_membership(raft);
        if self.has_news {
            self.replicate(raft);
        }
        self.resolve_proposals(raft);

        let (me, term, committed) = (raft.id, self.term, raft.raft_log.committed);
        if let Some(round) = self.fences.next_round() {
            for voter in voters(raft).filter(|voter| *voter != me) {
                outbox.note(self.group, voter, Note::Confirm { term, round });
            }
        }
        let confirmed = self.fences.resolve(me, membership(raft));
        self.surveyors.retain(|&peer| match self.followers.floor(peer) {
            Some(Floor { nonce, index, round: Some(round) }) if round <= confirmed => {
                let floor = LogPosition { index: LogIndex(index), term: Term(term) };
                outbox.note(self.group, peer, Note::Vouch { nonce, floor });
                raft.ping();
                false
            }
            floor => floor.is_some_and(|it| it.round.is_some()),
        });

        // Queries wait for followers to apply, so this goes by the control lane, and needs no answer.
        if committed > self.announced && raft.commit_to_current_term() {
            self.announced = committed;
            let position = LogPosition { index: LogIndex(committed), term: Term(term) };
            peers(raft).for_each(|peer| outbox.note(self.group, peer, Note::Committed(position)));
        }

        if self.handover.holds_proposals()
            && committed == raft.raft_log.last_index()
            && let Some((heir, _)) = self.heir(raft)
            && matched(raft, heir) == committed
            && self.handover.offer()
        {
            raft.send_timeout_now(heir);
        }
    }

    /// The lead may be lost by now, so an entry counts only if it is still this term's.
    fn resolve_proposals(&mut self, raft: &Raft<Storage>) {
        let (log, term) = (&raft.raft_log, self.term);
        let is_saved =
            |next: &mut Proposal| next.index <= log.committed && log.match_term(next.index, term);
        while let Some(proposal) = self.proposals.pop_front_if(is_saved) {
            self.uncommitted_bytes -= proposal.bytes;
            proposal.reply.send(Ok(LogIndex(proposal.index)));
        }
    }

    /// Answers everyone who still waits.
    pub fn end(mut self, raft: &Raft<Storage>) {
        self.resolve_proposals(raft);
        self.proposals.into_iter().for_each(|proposal| proposal.reply.send(Err(Failure::Unknown)));
        self.held.into_iter().for_each(|request| request.refuse(Failure::NotLeader));
        self.fences.abandon();
    }
}
