//! This node's member of one group: raft-rs, and what surrounds it.
//!
//! Inputs only change memory. `finish_round` then sends, answers and publishes whatever follows from
//! them, and the driver collects an update whenever the disk is free. New entries stay with raft-rs
//! until then, so all that arrives during one fsync shares the next.
//!
//! Checkpoints travel outside the log. A leader that lacks the entries a follower needs only says
//! where its log begins, and the follower asks its state machine to get that far by other means.

mod clearing;
mod failover;
mod fetching;
mod fork;
mod hearing;
mod publishing;
mod sleep;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raft::eraftpb::{self, MessageType};
use raft::{Config, INVALID_ID, Raft, StateRole};
use rand::rngs::SmallRng;
use tokio::sync::watch;
use trefoil_model::{
    Error, ErrorKind, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term,
};

pub(crate) use self::fork::Fork;
use self::sleep::Sleep;
use crate::cache::Cache;
use crate::check_in::CheckIn;
use crate::detector::Detector;
use crate::disk::{Ballot, Update};
use crate::doubt::{Doubt, Reboots, reaches};
use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS, NEVER, Patience};
use crate::followers::{COPY_PATIENCE, everyone_has};
use crate::gate::{Gate, Saved, is_acknowledgement};
use crate::health::{Condition, Health};
use crate::lead::{Lead, Request};
use crate::lineage::SharedLineage;
use crate::membership::raft_id;
use crate::packet::Outbox;
use crate::receipt::Receipts;
use crate::storage::Storage;
use crate::truncation::{self, Marks};
use crate::{Failure, GroupSpec, Options, Status, chain, trace};

/// An append holds this much, or one entry.
pub(crate) const APPEND_BYTES: usize = 1 << 20;
/// For a follower that is catching up, it holds at most so many entries.
pub(crate) const APPEND_ENTRIES: u64 = 64;
/// How many appends may be on their way to one follower.
pub(crate) const APPENDS_IN_FLIGHT: usize = 32;

/// What all the members on a node share.
pub(crate) struct Context {
    pub me: MemberId,
    pub options: Options,
    pub rng: SmallRng,
    pub outbox: Outbox,
    pub reboots: Reboots,
    /// Groups above this were created after the process started.
    pub last_old_group: Option<PartitionId>,
    /// Members whose disks are known to be gone.
    pub emptied: BTreeSet<MemberId>,
    /// Nodes that have been silent for so long that they are to lose their votes.
    pub overdue: Vec<NodeId>,
    pub receipts: Receipts,
    pub lineage: SharedLineage,
    pub check_in: CheckIn,
    pub health: Health,
    pub detector: Detector,
    pub ticks: usize,
    /// What the groups that this node leads had yet to commit at the last tick.
    pub uncommitted_bytes: usize,
    /// See [`truncation::allowance`].
    pub tail_allowance: u64,
}

pub(crate) struct Member {
    group: PartitionId,
    founders: Vec<MemberId>,
    preferred: Option<NodeId>,
    raft: Raft<Storage>,
    patience: Patience,
    /// It stands as soon as it may, without waiting for a leader.
    is_eager: bool,
    /// For how many more ticks it supports no lesser rival, after giving up on a leader.
    contest: usize,
    /// For how many more ticks it ignores that leader, since it has made way for a rival. One more entry
    /// would keep it from giving the vote that the rival is about to ask for.
    awaiting_rival: usize,
    /// It withdraws at its next tick, unless it has won its pre-votes by then.
    stands_briefly: bool,
    lead: Option<Lead>,
    doubt: Option<Doubt>,
    passed_over: Option<NodeId>,
    /// What it waits for, if it is a sole voter that is held.
    hold: Option<String>,
    /// Peers in doubt that get a report once all is on disk, each with its nonce.
    surveyors: BTreeMap<u64, u64>,
    /// Peers in doubt that get the entries after an index and up to a position, once those have been read.
    fetchers: BTreeMap<u64, (u64, LogPosition)>,
    sleep: Sleep,
    gate: Gate,
    saved_ballot: Ballot,
    /// Whether a restart would find it a newcomer.
    saved_as_newcomer: bool,
    /// What had committed when it last looked whether that was saved.
    commit_to_save: u64,
    is_fetching: bool,
    /// The state machine holds the entries up to here durably.
    released: u64,
    /// So does the log of every member, as the leader last said.
    everyone_has: u64,
    everyone_answering_has: u64,
    /// For how many ticks it has been awake without a leader. What the last one said does not hold for ever.
    leaderless_ticks: usize,
    /// For how many ticks it has held more for the state machine than it may.
    clogged: Option<usize>,
    /// The latest entry that is said to be committed. It may not have arrived yet.
    announced: LogPosition,
    /// Where the leader's log begins, if that is beyond this one, or a floor that no leader will send.
    leaders_base: Option<u64>,
    /// A leader has shown that the group has this member's entries up to here.
    proven: u64,
    /// That was not all that had committed here, when it last asked for a checkpoint.
    is_unproven: bool,
    /// The write-ahead log wants the entries up to here dropped.
    overdue: u64,
    status: watch::Sender<Status>,
}

pub(crate) fn new_raft(id: u64, storage: Storage) -> Result<Raft<Storage>> {
    let config = Config {
        id,
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: ELECTION_TICKS,
        min_election_tick: NEVER,
        max_election_tick: NEVER + 1,
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: APPEND_BYTES as u64,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        skip_bcast_commit: true,
        ..Config::default()
    };
    Raft::new(&config, storage, &trace::logger()).map_err(internal)
}

fn internal(error: raft::Error) -> Error {
    ErrorKind::Internal.error(format!("Raft refused the group's state: {error}"))
}

impl Member {
    pub fn start(spec: &GroupSpec, storage: Storage, context: &mut Context) -> Result<Self> {
        let record = storage.record();
        let mut member = Self {
            group: spec.id,
            founders: spec.founders.clone(),
            preferred: spec.preferred_leader,
            saved_ballot: record.ballot,
            saved_as_newcomer: record.is_newcomer,
            raft: new_raft(raft_id(context.me), storage)?,
            patience: Patience::draw(&mut context.rng),
            is_eager: false,
            contest: 0,
            awaiting_rival: 0,
            stands_briefly: false,
            lead: None,
            doubt: None,
            passed_over: None,
            hold: None,
            surveyors: BTreeMap::new(),
            fetchers: BTreeMap::new(),
            sleep: Sleep::default(),
            gate: Gate::default(),
            commit_to_save: 0,
            is_fetching: false,
            released: 0,
            everyone_has: 0,
            everyone_answering_has: 0,
            leaderless_ticks: 0,
            clogged: None,
            announced: LogPosition::default(),
            leaders_base: None,
            proven: 0,
            is_unproven: false,
            overdue: 0,
            status: watch::Sender::default(),
        };
        member.restore(spec.applied)?;
        member.apply()?;
        member.begin(context);
        Ok(member)
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub fn cache(&self) -> Arc<Cache> {
        self.raft.store().cache.clone()
    }

    fn ballot(&self) -> Ballot {
        Ballot { term: self.raft.term, vote: self.raft.vote }
    }

    fn position(&self, index: u64) -> LogPosition {
        LogPosition {
            index: LogIndex(index),
            term: Term(self.raft.raft_log.term(index).unwrap_or(0)),
        }
    }

    fn is_saved(&self) -> bool {
        let log = &self.raft.raft_log;
        self.ballot() == self.saved_ballot && log.persisted == log.last_index()
    }

    /// The catalog's entries are few and small, and without them nobody could read or drop a table.
    fn minds_room(&self) -> bool {
        self.group != PartitionId::CATALOG
    }

    fn condition(&self, context: &Context) -> Condition {
        Condition {
            is_in_doubt: self.doubt.is_some() || self.saved_as_newcomer,
            is_full: context.health.full.is_some() && self.minds_room(),
            declines: !context.health.may_lead(),
            is_clogged: self.clogged.is_some(),
            is_slow: context.health.is_slow(),
            is_choked: context.health.is_choked(),
        }
    }

    fn has_room_for(&self, append: &eraftpb::Message, context: &Context) -> bool {
        context.health.takes_entries(self.clogged)
            || !self.minds_room()
            || append.entries.iter().all(|entry| crate::reserve::fits_the_reserve(&entry.data))
    }

    /// Only what is committed counts. The rest may have to be overwritten before anything can go.
    fn unreleased_bytes(&self) -> usize {
        self.raft.store().bytes_between(self.released, self.raft.raft_log.applied) as usize
    }

    fn is_first_in_line(&self, context: &Context) -> bool {
        self.preferred == Some(context.me.node)
            || self.raft.store().record().membership.voters == [context.me]
    }

    fn may_stand(&self, context: &Context) -> bool {
        let store = self.raft.store();
        self.raft.promotable()
            && self.doubt.is_none()
            && self.hold.is_none()
            && self.fork().is_none()
            && !store.record().membership_in_doubt
            && self.released >= store.base()
            && self.is_saved()
            && context.health.may_lead()
            && !context.receipts.is_mute()
    }

    fn stand(&mut self, context: &mut Context) {
        if self.may_stand(context) {
            self.is_eager = false;
            self.patience = Patience::draw(&mut context.rng);
            self.raft.election_elapsed = 0;
            self.step(eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    fn step(&mut self, message: eraftpb::Message) {
        let has_led = self.raft.state == StateRole::Leader;
        self.raft
            .step(message)
            .expect("raft-rs refuses only proposals, which do not come this way");
        if !has_led && self.raft.state == StateRole::Leader {
            chain::begin_term(&mut self.raft);
        }
    }

    /// The lead, with raft-rs to act on, if this member leads in `term`.
    fn lead_in(&mut self, term: u64) -> Option<(&mut Lead, &mut Raft<Storage>)> {
        let lead = self.lead.as_mut().filter(|lead| lead.is_current(&self.raft))?;
        (self.raft.term == term).then_some((lead, &mut self.raft))
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.clogged = self.clogged.map(|ticks| ticks + 1);
        // All groups do this on the same tick, and so share one fsync.
        if context.ticks.is_multiple_of(ELECTION_TICKS / 2) {
            self.save_commit(context);
        }
        if self.repeats_fork(context) || self.doze(context) {
            return;
        }
        if let Some((lead, raft)) = self.lead_in(self.raft.term) {
            lead.tick(raft, context.uncommitted_bytes);
            // raft-rs looks only once in each timeout, and so can take two. This comes before its tick,
            // or a last heartbeat would follow the resignation.
            if lead.is_deserted(raft) {
                raft.become_follower(raft.term, INVALID_ID);
            }
        }
        // All the leaders on a node beat on the same ticks, and so share their packets. One that is
        // out of step lets a tick pass.
        if self.raft.state != StateRole::Leader
            || self.raft.heartbeat_elapsed() == context.ticks % HEARTBEAT_TICKS
        {
            self.raft.tick();
        }
        self.watch_leader(context);
        self.tick_doubt(context);
        let waited = self.raft.election_elapsed;
        if self.patience.has_run_out(self.raft.state, waited) {
            if !self.may_stand(context) && waited.is_multiple_of(2 * ELECTION_TICKS) {
                // The others may be asleep, and no request for their votes will wake them.
                self.call_out(context);
            }
            self.stand(context);
        }
        self.leaderless_ticks = if self.has_leader() { 0 } else { self.leaderless_ticks + 1 };
        if self.leaderless_ticks > COPY_PATIENCE {
            self.everyone_answering_has = u64::MAX;
        }
        self.truncate(context);
    }

    /// After a crash, a log that has forgotten that its last entries committed would give them up to the other
    /// side of a [fork] without a word. So a commit that no later entry has taken along is saved by itself, unless
    /// the disk is full.
    fn save_commit(&mut self, context: &Context) {
        let overdue = std::mem::replace(&mut self.commit_to_save, self.raft.raft_log.committed);
        self.save_commit_of(overdue, context);
    }

    /// Has the next batch say that the entry at `index` has committed. Returns whether that needs a batch.
    pub fn save_commit_of(&mut self, index: u64, context: &Context) -> bool {
        let log = &self.raft.raft_log;
        let is_due =
            log.store.record().commit < index.min(log.committed) && context.health.full.is_none();
        if is_due {
            self.raft.mut_store().amend();
        }
        is_due
    }

    /// The bytes of entries that it holds only for other members.
    pub fn kept_bytes(&self) -> u64 {
        self.raft.store().bytes_between(0, self.released.min(self.raft.raft_log.applied))
    }

    pub fn truncate(&mut self, context: &Context) {
        let released = self.released.min(self.raft.raft_log.applied);
        let mut marks = Marks {
            released,
            everyone: self.everyone_has,
            everyone_answering: self.everyone_answering_has,
            overdue: self.overdue,
        };
        if let Some((lead, raft)) = self.lead_in(self.raft.term) {
            marks.everyone = everyone_has(raft);
            marks.everyone_answering = lead.followers.everyone_answering_has(raft);
            let (base, committed) = (raft.store().base(), raft.raft_log.committed);
            let reached =
                Vec::from_iter(raft.prs().iter().map(|(id, it)| (*id, it.matched.min(committed))));
            raft.mut_store().history.advance(base, reached.into_iter());
        }
        let Context { tail_allowance, options, .. } = context;
        if let Some(index) = truncation::cut(self.raft.store(), marks, *tail_allowance, options) {
            self.raft.mut_store().truncate_through(index);
        }
    }

    pub fn request(&mut self, term: Term, request: Request, context: &mut Context) {
        self.rouse(context);
        let condition = self.condition(context);
        match self.lead_in(term.0) {
            Some((lead, raft)) if lead.is_established(raft) => {
                lead.condition = condition;
                lead.request(raft, request);
            }
            _ => request.refuse(Failure::NotLeader),
        }
    }

    pub fn prefer(&mut self, leader: Option<NodeId>) {
        self.preferred = leader;
        if let Some(lead) = &mut self.lead {
            lead.preferred = leader;
        }
    }

    /// Whether it leads, and has a peer to hand the lead to.
    pub fn has_heir(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.heir(&self.raft).is_some())
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.lead.as_ref().map_or(0, |lead| lead.uncommitted_bytes)
    }

    pub fn release(&mut self, index: LogIndex, context: &Context) {
        self.released = self.released.max(index.0);
        if self.is_asleep() {
            self.truncate(context);
        }
    }

    pub fn shorten(&mut self, context: &Context) {
        self.overdue = self.overdue.max(self.released.min(self.raft.raft_log.applied));
        self.truncate(context);
        // A flush would free little of a log that is mostly kept for others.
        if self.kept_bytes() <= self.unreleased_bytes() as u64 {
            self.overdue = self.raft.raft_log.applied;
        }
    }

    fn announce(&mut self, committed: LogPosition) {
        if reaches(committed, self.announced) {
            self.announced = committed;
        }
    }

    /// Lines the log up with a state machine that durably holds everything up to `position`.
    ///
    /// Nothing here waits for the disk: after a crash, starting the group does it all again.
    pub fn restore(&mut self, position: LogPosition) -> Result<()> {
        let (index, term) = (position.index.0, position.term.0);
        let log = &self.raft.raft_log;
        if index < log.store.base() {
            // The status will ask for a checkpoint.
        } else if index <= log.last_index() && log.match_term(index, term) {
            self.raft.raft_log.commit_to(index);
        } else if index <= log.committed || (log.store.was_always_alone() && self.raft.promotable())
        {
            let message =
                format!("the log lacks entry {index} of term {term}, which has been applied");
            return Err(ErrorKind::Corrupt.error(message));
        } else {
            // The log ends before a committed entry or contradicts it, so nothing that it holds
            // beyond can ever commit.
            let unproven = log.unstable.offset.min(log.committed + 1);
            let ballot = if term > self.raft.term {
                Ballot { term, vote: INVALID_ID }
            } else {
                self.ballot()
            };
            let mut storage = std::mem::take(self.raft.mut_store());
            storage.give_up(unproven);
            storage.reset(position, ballot);
            self.raft = new_raft(self.raft.id, storage)?;
            self.wake();
        }
        self.released = index;
        self.leaders_base = None;
        Ok(())
    }

    pub fn has_update(&self) -> bool {
        let log = &self.raft.raft_log;
        !log.unstable_entries().is_empty()
            || log.store.is_amended()
            || self.ballot() != log.store.record().ballot
    }

    /// All that has changed since the last update, which must be on disk by now.
    pub fn take_update(&mut self) -> Update {
        let ballot = self.ballot();
        let log = &mut self.raft.raft_log;
        let entries = log.unstable_entries().to_vec();
        if let Some(last) = entries.last() {
            log.stable_entries(last.index, last.term);
        }
        log.store.update(self.group, ballot, log.committed, entries)
    }

    pub fn saved(&mut self, update: &Update) {
        if self.saved_ballot != update.record.ballot && self.raft.state == StateRole::Candidate {
            // Its requests for votes leave only now.
            self.raft.election_elapsed = 0;
        }
        self.saved_ballot = update.record.ballot;
        self.saved_as_newcomer = update.record.is_newcomer;
        if let Some(last) = update.entries.last() {
            self.raft.on_persist_entries(last.index, last.term);
            self.doubt.iter_mut().filter(|it| it.floor.is_some()).for_each(Doubt::wait_anew);
        }
    }

    pub fn evict_through(&self, index: u64) {
        self.raft.store().cache.evict_through(index.min(self.raft.raft_log.persisted));
    }

    /// The entries to read back from the disk for a follower, if any and none are being read.
    pub fn take_fetch(&mut self) -> Option<(u64, u64)> {
        let from = self.raft.store().wanted.take().filter(|_| !self.is_fetching)?;
        self.is_fetching = true;
        Some((from, self.raft.raft_log.persisted.min(from + APPEND_ENTRIES - 1)))
    }

    pub fn fetched(&mut self, entries: Vec<eraftpb::Entry>, context: &mut Context) {
        self.is_fetching = false;
        if entries.is_empty() {
            return;
        }
        self.raft.mut_store().fetched = entries;
        if let Some((lead, raft)) = self.lead_in(self.raft.term) {
            lead.replicate(raft);
        }
        self.serve_fetchers(context);
        self.raft.mut_store().fetched = Vec::new();
    }

    /// Puts the entries that are committed and on this disk into effect.
    fn apply(&mut self) -> Result<()> {
        if self.raft.state == StateRole::Follower {
            // Two entries of one term are from one leader's log, so the earlier is committed too.
            let index = self.announced.index.0.min(self.raft.raft_log.last_index());
            self.commit_by_position(index, self.announced.term.0);
        }
        loop {
            let index = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
            let Some(change) = self.raft.mut_store().take_change(index) else {
                self.raft.commit_apply(index);
                return Ok(());
            };
            change.adopt(&mut self.raft).map_err(internal)?;
        }
    }

    pub fn finish_round(&mut self, context: &mut Context) -> Result<()> {
        self.apply()?;
        self.settle(context);
        let is_clogged =
            self.minds_room() && self.unreleased_bytes() > context.options.unreleased_bytes;
        self.clogged = is_clogged.then(|| self.clogged.unwrap_or(0));
        self.is_eager &= !self.has_leader();
        if self.is_eager {
            self.stand(context);
        }
        let condition = self.condition(context);
        let ended = self.lead.take_if(|lead| !lead.is_current(&self.raft));
        if self.raft.state == StateRole::Leader && self.lead.is_none() {
            tracing::debug!(group = %self.group, term = self.raft.term, "elected");
            let group = if self.group == PartitionId::CATALOG { "catalog" } else { "partition" };
            trefoil_resources::metrics::ELECTIONS.with([group]).inc();
            self.lead = Some(Lead::new(self.group, &self.raft, self.preferred, &context.options));
        }
        // Before anyone is answered, so that the status already agrees with the answer.
        self.publish(context);
        if let Some(lead) = ended {
            if lead.stall.is_stalled() || lead.stall.is_far() {
                context.health.note_deposed(lead.stall.is_distant() || lead.stall.is_far());
            }
            lead.resign(&self.raft, &mut context.outbox);
            lead.end(&self.raft);
        }
        if let Some(lead) = &mut self.lead {
            (lead.condition, lead.has_stalled_disk) =
                (condition, context.health.has_stalled_disk());
            lead.overdue.clone_from(&context.overdue);
            lead.finish_round(&mut self.raft, &mut context.outbox);
        }

        let saved = Saved {
            ballot: self.ballot() == self.saved_ballot,
            index: self.raft.raft_log.persisted,
        };
        for mut message in
            self.gate.pass(std::mem::take(&mut self.raft.msgs), self.raft.term, saved)
        {
            if message.msg_type == MessageType::MsgHeartbeatResponse {
                message.index = condition.encode();
            } else if let Some(lead) = &mut self.lead {
                lead.followers.say(&mut self.raft, &mut message);
            } else if is_acknowledgement(&message) {
                message.log_term = self.raft.raft_log.term(message.index).unwrap_or(0);
            }
            chain::add_hash(&self.raft.raft_log, &mut message);
            context.outbox.raft(self.group, message);
        }
        if let Some(lead) = &mut self.lead {
            lead.report_stall(&self.raft, &mut context.outbox);
        }
        Ok(())
    }
}
