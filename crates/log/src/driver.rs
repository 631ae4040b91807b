//! All the groups of a node, as one state machine that never waits.
//!
//! A round is any number of inputs and then `finish_round`, which visits only the groups that they
//! touched. It yields one packet for each peer and lane, and, if the disk is free, one batch with
//! the changes of every group. The same seed and inputs give the same outputs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use raft::eraftpb::Entry;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{oneshot, watch};
use trefoil_model::{Error, ErrorKind, LogIndex, LogPosition, MemberId, PartitionId, Result, Term};

use crate::cache::{Cache, weight};
use crate::disk::{Batch, Disk};
use crate::lead::Request;
use crate::member::{APPEND_BYTES, Context, Member};
use crate::membership::raft_id;
use crate::packet::{Outbox, Packet};
use crate::storage::Storage;
use crate::{Failure, GroupSpec, Options, Status};

pub(crate) enum Input {
    Tick,
    Packet(Packet),
    Start(GroupSpec, oneshot::Sender<Result<Running>>),
    Remove(PartitionId, oneshot::Sender<Result<()>>),
    Request(PartitionId, Term, Request),
    AddVoter(PartitionId, Term, MemberId),
    Release(PartitionId, LogIndex),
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
    touched: BTreeSet<PartitionId>,
    /// The groups with changes for the next batch, and the bytes offered to them since the last.
    unsaved: BTreeSet<PartitionId>,
    unsaved_bytes: usize,
    is_writing: bool,
    reads: Vec<Read>,
    /// The last index and the bytes of each saved run of entries that is cached, oldest first.
    cached: VecDeque<(PartitionId, u64, usize)>,
    cached_bytes: usize,
}

fn removed() -> Error {
    ErrorKind::Unavailable.error("the group has been removed")
}

impl Driver {
    pub fn new(me: MemberId, options: Options, seed: u64) -> Self {
        let (rng, outbox) = (SmallRng::seed_from_u64(seed), Outbox::default());
        Self {
            context: Context { me, options, rng, outbox },
            members: BTreeMap::new(),
            loading: BTreeMap::new(),
            stopped: BTreeMap::new(),
            removals: VecDeque::new(),
            touched: BTreeSet::new(),
            unsaved: BTreeSet::new(),
            unsaved_bytes: 0,
            is_writing: false,
            reads: Vec::new(),
            cached: VecDeque::new(),
            cached_bytes: 0,
        }
    }

    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Tick => {
                self.members.values_mut().for_each(|member| member.tick(&mut self.context));
                self.touched = self.members.keys().copied().collect();
            }
            Input::Packet(packet) => self.receive(packet),
            Input::Start(spec, reply) => self.start(spec, reply),
            Input::Loaded(spec, storage) => self.loaded(&spec, storage),
            Input::Remove(group, reply) => self.remove(group, reply),
            Input::Request(group, term, request) => self.request(group, term, request),
            Input::AddVoter(group, term, voter) => {
                self.with(group, |member| member.add_voter(term, voter));
            }
            Input::Release(group, index) => self.with(group, |member| member.release(index)),
            Input::Restore(group, position, reply) => {
                let _ = reply.send(self.restore(group, position));
            }
            Input::Saved(batch) => self.saved(batch),
            Input::Fetched(group, Ok(entries)) => {
                self.with(group, |member| member.fetched(entries))
            }
            Input::Fetched(group, Err(error)) => self.stop_group(group, error),
        }
    }

    /// Acts on a group's member, if it runs.
    fn with(&mut self, group: PartitionId, act: impl FnOnce(&mut Member)) {
        if let Some(member) = self.members.get_mut(&group) {
            act(member);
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
        if packet.to != self.context.me || packet.from == self.context.me {
            return;
        }
        for (group, message) in packet.messages {
            if self.admit(message.payload())
                && let Some(member) = self.members.get_mut(&group)
            {
                self.touched.insert(group);
                if let Err(error) = member.receive(raft_id(packet.from), message, &mut self.context)
                {
                    self.stop_group(group, error);
                }
            }
        }
    }

    fn request(&mut self, group: PartitionId, term: Term, request: Request) {
        if matches!(&request, Request::Propose(data, _) if !self.admit(size_of::<Entry>() + data.len()))
        {
            return request.refuse(Failure::Overloaded);
        }
        self.touched.insert(group);
        match self.members.get_mut(&group) {
            Some(member) => member.request(term, request),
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
        let started = storage.and_then(|storage| Member::start(spec, *storage, &mut self.context));
        let _ = reply.send(started.and_then(|member| {
            self.members.insert(spec.id, member);
            self.finish_group(spec.id)?;
            Ok(self.running(spec.id))
        }));
    }

    fn running(&self, group: PartitionId) -> Running {
        let member = &self.members[&group];
        Running { status: member.status(), cache: member.cache() }
    }

    /// The status shows the outcome by the time this returns.
    fn restore(&mut self, group: PartitionId, position: LogPosition) -> Result<()> {
        let Some(member) = self.members.get_mut(&group) else {
            return Err(self.stopped.get(&group).cloned().unwrap_or_else(removed));
        };
        member.restore(position).inspect_err(|error| self.stop_group(group, error.clone()))?;
        self.finish_group(group)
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
            self.stopped.insert(group, why);
        }
    }

    fn saved(&mut self, batch: Batch) {
        self.is_writing = false;
        for update in batch.updates {
            self.with(update.group, |member| member.saved(&update));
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
        self.reads.extend(member.take_fetch().map(|(from, to)| Read::Fetch { group, from, to }));
        outcome.inspect_err(|error| self.stop_group(group, error.clone()))
    }

    pub fn finish_round(&mut self) -> Output {
        for group in std::mem::take(&mut self.touched) {
            // A group that fails says so in its status, and the others carry on.
            let _ = self.finish_group(group);
        }
        Output {
            packets: self.context.outbox.take_packets(self.context.me),
            batch: if self.is_writing { None } else { self.take_batch() },
            reads: std::mem::take(&mut self.reads),
        }
    }

    fn take_batch(&mut self) -> Option<Batch> {
        let updates: Vec<_> = std::mem::take(&mut self.unsaved)
            .iter()
            .filter_map(|group| self.members.get_mut(group).map(Member::take_update))
            .collect();
        let removals: Vec<_> = self.removals.iter().map(|(group, _)| *group).collect();
        self.unsaved_bytes = 0;
        self.is_writing = !updates.is_empty() || !removals.is_empty();
        self.is_writing.then_some(Batch { updates, removals })
    }

    /// Stops every group, and answers everyone who waits.
    pub fn stop(self, why: &Error) {
        self.members.into_values().for_each(|member| member.stop(why.clone()));
    }
}
