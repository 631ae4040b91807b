//! All the groups of a node, as one state machine that never waits.
//!
//! A round is any number of inputs and then `finish_round`, which visits only the groups that they
//! touched. It yields one packet for each peer and lane, and, if the disk is free, one batch with
//! the changes of every group. The same seed and inputs give the same outputs.

mod receipts;
mod tails;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use raft::eraftpb::Entry;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{oneshot, watch};
use trefoil_model::{
    Error, ErrorKind, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term,
};

use crate::cache::{Cache, weight};
use crate::check_in::CheckIn;
use crate::detector::Detector;
use crate::disk::{Batch, Disk, Update};
use crate::doubt::{Reboots, SILENCE_TICKS};
use crate::health::Health;
use crate::lead::Request;
use crate::lineage::{self, Lineage, RunMark, SharedLineage};
use crate::lost_time::Clock;
use crate::member::{APPEND_BYTES, Context, Member};
use crate::membership::raft_id;
use crate::packet::{Message, Note, Outbox, Packet};
use crate::receipt::{Receipt, Receipts};
use crate::storage::Storage;
use crate::{Failure, Fingerprint, GroupSpec, Options, Roster, Status, Verdict};

pub(crate) enum Input {
    Tick,
    Packet(Packet),
    Start(GroupSpec, oneshot::Sender<Result<Running>>),
    Remove(PartitionId, oneshot::Sender<Result<()>>),
    Request(PartitionId, Term, Request),
    Steer(PartitionId, Term, Roster),
    Prefer(PartitionId, Option<NodeId>),
    Rest(PartitionId, bool),
    Wake(PartitionId),
    Forked(PartitionId, NodeId),
    Hold(PartitionId, Option<String>),
    HeardFrom(MemberId, oneshot::Sender<Result<RunMark>>),
    Check(MemberId, RunMark, oneshot::Sender<Result<()>>),
    Compare(PartitionId, Fingerprint, Option<MemberId>, oneshot::Sender<Result<Verdict>>),
    ForceAlone(PartitionId, u64, oneshot::Sender<Result<()>>),
    Suspend(oneshot::Sender<Result<()>>),
    /// What to write and what to remove, of groups that have not been started.
    Refound(Vec<Update>, Vec<PartitionId>, oneshot::Sender<Result<()>>),
    BoundDoubt(PartitionId),
    Emptied(MemberId),
    Returned(MemberId),
    Removed(MemberId),
    Gone(MemberId),
    Overdue(Vec<NodeId>),
    Abdicate(oneshot::Sender<()>),
    RevokeReceipts(Vec<MemberId>),
    LeaveReceipt(Vec<MemberId>, oneshot::Sender<Result<()>>),
    /// Whether the disk is full.
    Full(bool),
    HasRoom(oneshot::Sender<Result<bool>>),
    Choked,
    Release(PartitionId, LogIndex),
    SaveCommit(PartitionId, oneshot::Sender<Result<()>>),
    /// The group's entries keep old files of the write-ahead log from being deleted.
    Shorten(PartitionId),
    Restore(PartitionId, LogPosition, oneshot::Sender<Result<()>>),
    /// The batch that was last given out is durable.
    Saved(Batch),
    Loaded(GroupSpec, Result<Box<Storage>>),
    Fetched(PartitionId, Result<Vec<Entry>>),
}

/// What a group's handle shares with its member.
pub(crate) struct Running {
    pub status: watch::Receiver<Status>,
    pub cache: Arc<Cache>,
    pub me: MemberId,
    pub lineage: SharedLineage,
}

/// What a round asks of the network and the disk.
pub(crate) struct Output {
    pub packets: Vec<Packet>,
    /// There is no other until this one comes back as [`Input::Saved`].
    pub batch: Option<Batch>,
    /// At most one is outstanding for each group.
    pub reads: Vec<Read>,
}

pub(crate) enum Read {
    Load(GroupSpec),
    Fetch { group: PartitionId, from: u64, to: u64 },
}

impl Read {
    pub fn perform(self, disk: &dyn Disk) -> Input {
        match self {
            Self::Load(spec) => {
                let storage = Storage::load(disk, &spec).map(Box::new);
                Input::Loaded(spec, storage)
            }
            Self::Fetch { group, from, to } => {
                Input::Fetched(group, disk.entries(group, from, to, APPEND_BYTES))
            }
        }
    }
}

pub(crate) struct Driver {
    context: Context,
    members: BTreeMap<PartitionId, Member>,
    /// Groups that are being read from the disk, and who waits, unless it was removed meanwhile.
    loading: BTreeMap<PartitionId, Option<oneshot::Sender<Result<Running>>>>,
    /// Groups that have stopped, and why. They stay so until they are removed.
    stopped: BTreeMap<PartitionId, Error>,
    /// In the order asked, so the first are those of the batch being written.
    removals: VecDeque<(PartitionId, oneshot::Sender<Result<()>>)>,
    /// Who waits for the next batch to be saved, and who for the one being written.
    awaiting_next: Vec<oneshot::Sender<Result<()>>>,
    awaiting_current: Vec<oneshot::Sender<Result<()>>>,
    awaiting_abdication: Vec<oneshot::Sender<()>>,
    awaiting_receipt: Vec<oneshot::Sender<Result<()>>>,
    /// The groups that tick.
    awake: BTreeSet<PartitionId>,
    touched: BTreeSet<PartitionId>,
    /// The groups with changes for the next batch, and the bytes offered to them since the last.
    unsaved: BTreeSet<PartitionId>,
    unsaved_bytes: usize,
    unsaved_reboots: Option<Reboots>,
    unsaved_refoundings: Vec<Update>,
    is_suspended: bool,
    unsaved_receipt: Option<Option<Receipt>>,
    /// The doubts that were open when the receipt that this process found was saved.
    reboots_at_stop: Reboots,
    /// What is to be said from node to node. It leaves even while the groups are mute.
    node_notes: Vec<(MemberId, Note)>,
    /// The tick at which it last started a group that has entries.
    started_at: usize,
    /// Why the disk can no longer be trusted.
    failure: Option<Error>,
    /// Whether it has failed because the machine has [lost time](crate::lost_time), so that the mark must go.
    pub has_lost_time: bool,
    reads: Vec<Read>,
    /// The last index and the bytes of each saved run of entries that is cached, oldest first.
    cached: VecDeque<(PartitionId, u64, usize)>,
    cached_bytes: usize,
}

fn removed() -> Error {
    ErrorKind::Unavailable.error("the group has been removed")
}

impl Driver {
    pub fn new(
        me: MemberId,
        options: Options,
        reboots: Reboots,
        receipt: Option<Receipt>,
        lineage: lineage::Record,
        seed: u64,
    ) -> Self {
        let reboots_at_stop = receipt.as_ref().map_or(reboots, |receipt| receipt.reboots);
        // Zero is the run of a disk that has had none.
        let run = seed.max(1);
        let receipts = Receipts::new(run, receipt.map(|receipt| receipt.serials));
        let (rng, outbox) = (SmallRng::seed_from_u64(seed), Outbox::default());
        let mut driver = Self {
            context: Context {
                me,
                options,
                rng,
                outbox,
                reboots,
                emptied: BTreeSet::new(),
                overdue: Vec::new(),
                receipts,
                lineage: Arc::new(Lineage::new(run, lineage).into()),
                last_old_group: None,
                check_in: CheckIn::default(),
                health: Health::default(),
                detector: Detector::default(),
                ticks: 0,
                uncommitted_bytes: 0,
                tail_allowance: u64::MAX,
            },
            members: BTreeMap::new(),
            loading: BTreeMap::new(),
            stopped: BTreeMap::new(),
            removals: VecDeque::new(),
            awaiting_next: Vec::new(),
            awaiting_current: Vec::new(),
            awaiting_abdication: Vec::new(),
            awaiting_receipt: Vec::new(),
            awake: BTreeSet::new(),
            touched: BTreeSet::new(),
            unsaved: BTreeSet::new(),
            unsaved_bytes: 0,
            unsaved_reboots: None,
            unsaved_refoundings: Vec::new(),
            is_suspended: false,
            unsaved_receipt: None,
            reboots_at_stop,
            node_notes: Vec::new(),
            started_at: 0,
            failure: None,
            has_lost_time: false,
            reads: Vec::new(),
            cached: VecDeque::new(),
            cached_bytes: 0,
        };
        driver.with_receipts(|receipts| receipts.advance(true));
        driver
    }

    /// Has packets carry the clock of this `boot` of the machine.
    pub fn keep_time_by(&mut self, clock: Clock, boot: u32) {
        let era = boot.wrapping_add(self.context.reboots.count as u32);
        self.context.lineage.write().clocks.go_by(clock, era);
    }

    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Tick | Input::Packet(_) | Input::Steer(..) if self.is_suspended => {}
            Input::Remove(_, reply)
            | Input::ForceAlone(.., reply)
            | Input::LeaveReceipt(_, reply)
                if self.is_suspended =>
            {
                let _ = reply.send(Err(ErrorKind::Unavailable.error("the log is suspended")));
            }
            // An operator has said that the disk may be old.
            Input::Check(.., reply) if self.is_suspended => _ = reply.send(Ok(())),
            Input::Suspend(reply) => self.suspend(reply),
            Input::Refound(updates, removals, reply) => self.refound(updates, removals, reply),
            Input::Tick => {
                self.context.health.tick();
                self.context.detector.tick();
                self.context.ticks += 1;
                let awake = self.awake.iter().filter_map(|group| self.members.get(group));
                self.context.uncommitted_bytes = awake.map(Member::uncommitted_bytes).sum();
                self.bound_tails();
                self.with_receipts(Receipts::tick);
                let Context { check_in, ticks, lineage, .. } = &mut self.context;
                let voter = check_in.tick(*ticks, lineage.read().own_mark());
                self.node_notes.extend(voter.map(|voter| (voter, Note::CheckIn)));
                for group in std::mem::take(&mut self.awake) {
                    self.with(group, Member::tick);
                }
            }
            Input::Packet(packet) => self.receive(packet),
            Input::Start(spec, reply) => self.start(spec, reply),
            Input::Loaded(spec, storage) => self.loaded(&spec, storage),
            Input::Remove(group, reply) => self.remove(group, reply),
            Input::Request(group, term, request) => self.request(group, term, request),
            Input::Steer(group, term, roster) => self.with(group, |it, _| it.steer(term, roster)),
            Input::Prefer(group, leader) => self.with(group, |it, _| it.prefer(leader)),
            Input::Rest(group, is_resting) => self.with(group, |it, _| it.rest(is_resting)),
            Input::Forked(group, node) => {
                self.with(group, |it, context| it.fork_from_node(node, context))
            }
            Input::Wake(group) => self.with(group, Member::rouse),
            Input::Hold(group, why) => self.with(group, |it, context| it.hold(why, context)),
            Input::HeardFrom(peer, reply) => {
                _ = reply.send(Ok(self.context.lineage.read().heard_from(peer)))
            }
            Input::Check(peer, heard, reply) => {
                let verdict = self.context.lineage.read().check(peer, heard);
                self.failure = self.failure.take().or(verdict.clone().err());
                let _ = reply.send(verdict);
            }
            Input::Compare(group, theirs, of, reply) => {
                let member = self.members.get(&group).ok_or_else(removed);
                let _ = reply.send(member.map(|member| member.judge_former(&theirs, of)));
            }
            Input::ForceAlone(group, revision, reply) => match self.force_alone(group, revision) {
                Ok(()) => self.awaiting_next.push(reply),
                Err(error) => _ = reply.send(Err(error)),
            },
            Input::BoundDoubt(last) => self.bound_doubt(last),
            Input::Emptied(member) => {
                self.context.emptied.insert(member);
                self.with_receipts(|receipts| receipts.note_emptied(member));
            }
            Input::Removed(member) => self.with_receipts(|receipts| receipts.note_emptied(member)),
            Input::Returned(member) => _ = self.context.emptied.remove(&member),
            Input::Overdue(nodes) => self.context.overdue = nodes,
            Input::Gone(peer) => {
                for (group, member) in self.members.iter_mut().filter(|(_, it)| !it.is_asleep()) {
                    member.give_up_on(raft_id(peer));
                    self.touched.insert(*group);
                }
            }
            Input::Abdicate(reply) => {
                self.context.health.is_abdicating = true;
                self.touched.extend(&self.awake);
                self.awaiting_abdication.push(reply);
            }
            Input::RevokeReceipts(voters) => {
                let me = self.context.me;
                self.context.check_in.set_voters(me, &voters, &self.context.lineage.read());
                self.with_receipts(|receipts| receipts.revoke(me, &voters));
            }
            Input::LeaveReceipt(voters, reply) => {
                let me = self.context.me;
                self.awaiting_receipt.push(reply);
                self.with_receipts(|receipts| receipts.stop(me, &voters));
            }
            Input::Full(is_full) => {
                tracing::warn!(
                    "the log's disk {}",
                    if is_full { "is full" } else { "has room again" }
                );
                self.context.health.full = is_full.then_some(0);
                self.touched.extend(self.members.keys());
            }
            Input::HasRoom(reply) => _ = reply.send(Ok(self.context.health.has_room())),
            Input::Choked => {
                self.context.health.note_choked();
                self.touched.extend(&self.awake);
            }
            Input::Release(group, index) => {
                self.with(group, |it, context| it.release(index, context))
            }
            Input::SaveCommit(group, reply) => self.save_commit(group, reply),
            Input::Shorten(group) => self.with(group, |it, context| it.shorten(context)),
            Input::Restore(group, position, reply) => {
                let _ = reply.send(self.restore(group, position));
            }
            Input::Saved(batch) => self.saved(batch),
            Input::Fetched(group, Ok(entries)) => {
                self.with(group, |member, context| member.fetched(entries, context))
            }
            // The follower will ask again, and the disk may read by then.
            Input::Fetched(group, Err(error)) if error.kind == ErrorKind::Io => {
                tracing::warn!(%group, "cannot read entries for a follower: {error}");
                self.with(group, |member, context| member.fetched(Vec::new(), context))
            }
            Input::Fetched(group, Err(error)) => self.stop_group(group, error),
        }
    }

    /// How many ticks it has had.
    pub fn ticks(&self) -> usize {
        self.context.ticks
    }

    /// Whether a tick would do anything.
    pub fn needs_ticks(&self) -> bool {
        let Health { writing, full, .. } = self.context.health;
        !self.awake.is_empty()
            || writing.or(full).is_some()
            || self.context.receipts.needs_ticks()
            || self.context.check_in.has_news(self.context.lineage.read().own_mark())
    }

    /// Acts on a group's member, if it runs.
    fn with(&mut self, group: PartitionId, act: impl FnOnce(&mut Member, &mut Context)) {
        if let Some(member) = self.members.get_mut(&group) {
            act(member, &mut self.context);
            self.touched.insert(group);
        }
    }

    /// Whether the disk is keeping up well enough to be given more.
    fn admit(&mut self, bytes: usize) -> bool {
        let has_room = self.unsaved_bytes < self.context.options.backlog_bytes;
        self.unsaved_bytes += if has_room { bytes } else { 0 };
        has_room || bytes == 0
    }

    fn receive(&mut self, packet: Packet) {
        if packet.to != self.context.me || packet.from == self.context.me || self.failure.is_some()
        {
            return;
        }
        if let Err(stale) = self.context.lineage.write().receive(packet.from, packet.marks) {
            self.has_lost_time = stale.kind == ErrorKind::Restart;
            self.failure = Some(stale);
            return;
        }
        self.context.check_in.count_checks(self.context.me, &self.context.lineage.read());
        self.context.detector.note_packet(raft_id(packet.from));
        // A packet of an earlier run may arrive late, and the disk have lost the batch that it speaks of.
        let is_witnessed = self.context.lineage.read().remembers(packet.from, packet.marks.sender);
        for (group, message) in packet.messages {
            if message.is_a_promise() && !is_witnessed {
                continue;
            }
            if let Message::Note(Note::Receipt(message)) = message {
                let is_stopping = self.context.health.is_abdicating;
                self.with_receipts(|receipts| receipts.receive(packet.from, message, is_stopping));
            } else if let Message::Note(note @ (Note::CheckIn | Note::Present)) = message {
                self.node_notes
                    .extend((note == Note::CheckIn).then_some((packet.from, Note::Present)));
            } else if !self.context.receipts.is_mute()
                && self.admit(message.payload())
                && let Some(member) = self.members.get_mut(&group)
            {
                self.touched.insert(group);
                if let Err(error) = member.receive(raft_id(packet.from), message, &mut self.context)
                {
                    self.stop_group(group, error);
                }
            } else if matches!(message, Message::Note(Note::Survey { .. }))
                && self.context.ticks < self.started_at + SILENCE_TICKS
            {
                self.context.outbox.note(group, raft_id(packet.from), Note::Starting);
            }
        }
    }

    fn request(&mut self, group: PartitionId, term: Term, request: Request) {
        if matches!(&request, Request::Propose(it, _) if !self.admit(size_of::<Entry>() + it.data.len()))
        {
            return request.refuse(Failure::Overloaded);
        }
        self.touched.insert(group);
        match self.members.get_mut(&group).filter(|_| !self.context.receipts.is_mute()) {
            Some(member) => member.request(term, request, &mut self.context),
            None => request.refuse(Failure::NotLeader),
        }
    }

    fn start(&mut self, spec: GroupSpec, reply: oneshot::Sender<Result<Running>>) {
        let group = spec.id;
        if self.members.contains_key(&group) || self.stopped.contains_key(&group) {
            let _ = reply.send(self.restore(group, spec.applied).map(|()| self.running(group)));
        } else if self.loading.contains_key(&group)
            || self.removals.iter().any(|(id, _)| *id == group)
        {
            let _ = reply
                .send(Err(ErrorKind::Unavailable.error("the group is being started or removed")));
        } else {
            self.loading.insert(group, Some(reply));
            self.reads.push(Read::Load(spec));
        }
    }

    fn loaded(&mut self, spec: &GroupSpec, storage: Result<Box<Storage>>) {
        let Some(reply) = self.loading.remove(&spec.id).flatten() else { return };
        if storage.as_ref().is_ok_and(|it| it.record().last > 0) {
            self.started_at = self.context.ticks;
        }
        let started = storage.and_then(|storage| Member::start(spec, *storage, &mut self.context));
        let started = started.inspect_err(|error| self.distrust_disk(spec.id, error));
        let _ = reply.send(started.and_then(|member| {
            self.members.insert(spec.id, member);
            self.finish_group(spec.id)?;
            Ok(self.running(spec.id))
        }));
    }

    fn running(&self, group: PartitionId) -> Running {
        let member = &self.members[&group];
        let (me, lineage) = (self.context.me, self.context.lineage.clone());
        Running { status: member.status(), cache: member.cache(), me, lineage }
    }

    /// The status shows the outcome by the time this returns.
    fn restore(&mut self, group: PartitionId, position: LogPosition) -> Result<()> {
        let Some(member) = self.members.get_mut(&group) else {
            return Err(self.stopped.get(&group).cloned().unwrap_or_else(removed));
        };
        member.restore(position).inspect_err(|error| self.stop_group(group, error.clone()))?;
        self.finish_group(group)
    }

    fn save_commit(&mut self, group: PartitionId, reply: oneshot::Sender<Result<()>>) {
        let mut needs_batch = false;
        self.with(group, |it, context| needs_batch = it.save_commit_of(u64::MAX, context));
        let Health { writing, full, .. } = self.context.health;
        if needs_batch {
            self.awaiting_next.push(reply);
        } else if writing.is_some() && full.is_none() {
            self.awaiting_current.push(reply);
        } else {
            let _ = reply.send(Ok(()));
        }
    }

    fn force_alone(&mut self, group: PartitionId, revision: u64) -> Result<()> {
        self.with_receipts(Receipts::waive);
        let member = self.members.get_mut(&group).ok_or_else(removed)?;
        tracing::warn!(%group, "forced to carry on alone");
        member.force_alone(revision, &self.context)?;
        self.finish_group(group)
    }

    fn suspend(&mut self, reply: oneshot::Sender<Result<()>>) {
        (self.is_suspended, self.context.health.is_abdicating) = (true, true);
        self.members.values_mut().for_each(Member::suspend);
        self.touched.extend(self.members.keys());
        // This makes sure that there is a next batch to wait for.
        self.unsaved_reboots = Some(self.context.reboots);
        self.awaiting_next.push(reply);
    }

    fn refound(
        &mut self,
        updates: Vec<Update>,
        removals: Vec<PartitionId>,
        reply: oneshot::Sender<Result<()>>,
    ) {
        assert!(self.members.is_empty(), "groups are refounded before any is started");
        self.with_receipts(Receipts::waive);
        self.context.lineage.write().forget_peers();
        self.unsaved_refoundings = updates;
        self.removals.extend(removals.into_iter().map(|group| (group, oneshot::channel().0)));
        self.context.reboots =
            self.context.reboots.one_more(rand::Rng::random(&mut self.context.rng));
        self.unsaved_reboots = Some(self.context.reboots);
        self.awaiting_next.push(reply);
    }

    /// A later call may name groups that are younger than the reboot too, so the lowest bound holds.
    fn bound_doubt(&mut self, last: PartitionId) {
        let Context { reboots, last_old_group, .. } = &mut self.context;
        *last_old_group = Some(last_old_group.map_or(last, |bound| bound.min(last)));
        if reboots.bound.is_none_or(|bound| last < bound) {
            reboots.bound = Some(last);
            self.unsaved_reboots = Some(*reboots);
        }
        for (group, member) in self.members.range_mut(last..) {
            member.reconsider(&mut self.context);
            self.touched.insert(*group);
        }
    }

    /// All groups share the disk, so what one of them finds out about it ends them all.
    fn distrust_disk(&mut self, group: PartitionId, why: &Error) {
        if matches!(why.kind, ErrorKind::Corrupt | ErrorKind::StaleDisk) {
            self.failure.get_or_insert_with(|| why.clone().context(group.describe()));
        }
    }

    fn remove(&mut self, group: PartitionId, reply: oneshot::Sender<Result<()>>) {
        if let Some(member) = self.members.remove(&group) {
            member.stop(removed());
        }
        if let Some(starter) = self.loading.get_mut(&group).and_then(Option::take) {
            let _ = starter.send(Err(removed()));
        }
        self.stopped.remove(&group);
        self.removals.push_back((group, reply));
    }

    fn stop_group(&mut self, group: PartitionId, why: Error) {
        if let Some(member) = self.members.remove(&group) {
            tracing::error!(%group, "a group has stopped: {why}");
            member.stop(why.clone());
            self.distrust_disk(group, &why);
            self.stopped.insert(group, why);
        }
    }

    fn saved(&mut self, batch: Batch) {
        self.context.health.writing = None;
        batch.lineage.iter().for_each(|change| self.context.lineage.write().saved(change));
        self.awaiting_current.drain(..).for_each(|reply| _ = reply.send(Ok(())));
        for update in batch.updates {
            self.with(update.group, |member, _| member.saved(&update));
            if let Some(last) = update.entries.last() {
                let bytes = update.entries.iter().map(weight).sum();
                self.cached.push_back((update.group, last.index, bytes));
                self.cached_bytes += bytes;
            }
        }
        for (_, reply) in self.removals.drain(..batch.removals.len()) {
            let _ = reply.send(Ok(()));
        }
        while self.cached_bytes > self.context.options.cache_bytes
            && let Some((group, index, bytes)) = self.cached.pop_front()
        {
            self.cached_bytes -= bytes;
            self.members.get(&group).inspect(|member| member.evict_through(index));
        }
    }

    fn finish_group(&mut self, group: PartitionId) -> Result<()> {
        let Some(member) = self.members.get_mut(&group) else { return Ok(()) };
        let outcome = member.finish_round(&mut self.context);
        if member.has_update() {
            self.unsaved.insert(group);
        }
        if member.is_asleep() {
            self.awake.remove(&group);
        } else {
            self.awake.insert(group);
        }
        self.reads.extend(member.take_fetch().map(|(from, to)| Read::Fetch { group, from, to }));
        outcome.inspect_err(|error| self.stop_group(group, error.clone()))
    }

    /// After an error the driver must be stopped.
    pub fn finish_round(&mut self) -> Result<Output> {
        for group in std::mem::take(&mut self.touched) {
            // A group that fails says so in its status, and the others carry on.
            let _ = self.finish_group(group);
        }
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        let has_heir = |group| self.members.get(group).is_some_and(Member::has_heir);
        if !self.awaiting_abdication.is_empty() && !self.awake.iter().any(has_heir) {
            self.awaiting_abdication.drain(..).for_each(|reply| _ = reply.send(()));
        }
        self.post_node_notes();
        let mut packets = self.context.outbox.take_packets(self.context.me);
        packets.iter_mut().for_each(|it| it.marks = self.context.lineage.read().marks_for(it.to));
        Ok(Output {
            packets: if self.is_suspended { Vec::new() } else { packets },
            batch: if self.context.health.writing.is_some() { None } else { self.take_batch() },
            reads: std::mem::take(&mut self.reads),
        })
    }

    fn take_batch(&mut self) -> Option<Batch> {
        let updates: Vec<_> = std::mem::take(&mut self.unsaved)
            .iter()
            .filter_map(|group| self.members.get_mut(group).map(Member::take_update))
            .chain(std::mem::take(&mut self.unsaved_refoundings))
            .collect();
        let removals: Vec<_> = self.removals.iter().map(|(group, _)| *group).collect();
        self.unsaved_bytes = 0;
        let (reboots, receipt) = (self.unsaved_reboots.take(), self.unsaved_receipt.take());
        if updates.is_empty() && removals.is_empty() && reboots.is_none() && receipt.is_none() {
            return None;
        }
        self.context.health.writing = Some(0);
        self.awaiting_current = std::mem::take(&mut self.awaiting_next);
        let lineage = Some(self.context.lineage.write().take_change());
        Some(Batch { updates, removals, reboots, receipt, lineage })
    }

    /// Stops every group, and answers everyone who waits.
    pub fn stop(self, why: &Error) {
        self.members.into_values().for_each(|member| member.stop(why.clone()));
    }
}
