//! One simulated node: what a loss of power leaves of it, and what it does not.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::MessageType::{
    MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVoteResponse,
};
use tokio::sync::oneshot;
use trefoil_model::{
    ErrorKind, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term,
};

use super::checker::{Checker, Tally, violation};
use super::{FIVE, GROWING, THREE};
use crate::disk::{Batch, Record};
use crate::doubt::Reboots;
use crate::driver::{Driver, Running};
use crate::mark::Mark;
use crate::membership::Membership;
use crate::memory::MemoryDisk;
use crate::packet::{Message, Packet};
use crate::{GroupSpec, Status};

pub const NODES: usize = 5;

pub fn member(node: usize) -> MemberId {
    MemberId { node: NodeId(node as u32 + 1), incarnation: 3 }
}

pub fn founders(group: PartitionId) -> Vec<MemberId> {
    let nodes = match group {
        THREE => 0..3,
        FIVE => 0..NODES,
        _ => 2..3,
    };
    nodes.map(member).collect()
}

pub fn node_of(member: MemberId) -> usize {
    member.node.0 as usize - 1
}

impl MemoryDisk {
    pub fn group(&self, group: PartitionId) -> Option<&Record> {
        self.groups.get(&group).map(|(record, _)| record)
    }

    pub fn changes(&self, group: PartitionId) -> impl Iterator<Item = Membership> {
        let entries = self.groups.get(&group).into_iter().flat_map(|(_, log)| log.values());
        entries.filter_map(Membership::from_entry)
    }

    /// Checks that a packet speaks of no term or vote that a crash could take back. Clients would
    /// notice only if a crash and two candidates met within one fsync, which is too rare to wait for.
    pub fn backs(&self, packet: &Packet) -> Result<()> {
        for (group, message) in &packet.messages {
            let Message::Raft(message) = message else { continue };
            let saved = self.groups.get(group).map(|(record, _)| record.ballot).unwrap_or_default();
            let is_saved = match message.msg_type {
                MsgRequestPreVote | MsgRequestPreVoteResponse => true,
                MsgRequestVoteResponse if !message.reject && saved.term == message.term => {
                    saved.vote == message.to
                }
                _ => saved.term >= message.term,
            };
            if !is_saved {
                return violation(format!(
                    "the disk has {saved:?}, yet this was sent: {message:?}"
                ));
            }
        }
        Ok(())
    }
}

/// A state machine, whose whole state is how far it has got.
#[derive(Default)]
pub struct Replica {
    pub flushed: LogPosition,
    pub applied: LogPosition,
    pub is_newcomer: bool,
    pub is_copying: bool,
    pub starting: Option<oneshot::Receiver<Result<Running>>>,
    running: Option<Running>,
}

impl Replica {
    pub fn newcomer() -> Self {
        Self { is_newcomer: true, ..Self::default() }
    }

    pub fn status(&self) -> Option<Status> {
        self.running.as_ref().map(|running| running.status.borrow().clone())
    }
}

pub struct Node {
    pub me: MemberId,
    pub driver: Option<Driver>,
    /// Counts crashes, so that what one life scheduled does not reach the next.
    pub life: u64,
    pub paused_until: Duration,
    pub disk: MemoryDisk,
    /// What a disk that only pretends to sync really holds.
    pub truly_synced: Option<MemoryDisk>,
    pub writing: Option<Batch>,
    /// Its writes never end.
    pub is_hung: bool,
    pub mark: Option<Mark>,
    /// How far its clock is ahead of the world's, in milliseconds, from its next start on.
    pub clock_offset: i64,
    is_new: bool,
    /// Whether this disk has ever gone back.
    pub has_gone_back: bool,
    /// An earlier state of the disk, and of the state machines on it.
    backup: (MemoryDisk, BTreeMap<PartitionId, LogPosition>),
    pub replicas: BTreeMap<PartitionId, Replica>,
}

impl Node {
    pub fn new(node: usize) -> Self {
        let mut new = Self::empty(member(node));
        let groups = [THREE, FIVE, GROWING].into_iter().filter(|group| *group != THREE || node < 3);
        let replica =
            |group| Replica { is_newcomer: group == GROWING && node != 2, ..Replica::default() };
        new.replicas.extend(groups.map(|group| (group, replica(group))));
        new
    }

    fn empty(me: MemberId) -> Self {
        Self {
            me,
            driver: None,
            life: 0,
            paused_until: Duration::ZERO,
            disk: MemoryDisk::default(),
            truly_synced: None,
            writing: None,
            is_hung: false,
            mark: None,
            clock_offset: 0,
            is_new: true,
            has_gone_back: false,
            backup: Default::default(),
            replicas: BTreeMap::new(),
        }
    }

    pub fn start_afresh(&mut self) {
        let me = MemberId { incarnation: self.me.incarnation + 1, ..self.me };
        *self = Self { life: self.life, ..Self::empty(me) };
    }

    pub fn back_up(&mut self) {
        let flushed = self.replicas.iter().map(|(group, replica)| (*group, replica.flushed));
        self.backup = (self.disk.clone(), flushed.collect());
    }

    /// Such a member has nobody to ask. Its node must do that for it, which is not simulated here.
    pub fn was_alone_in_backup(&self) -> bool {
        self.replicas.iter().any(|(&group, replica)| match self.backup.0.group(group) {
            Some(record) => record.membership.voters == [self.me],
            None => !replica.is_newcomer && founders(group) == [self.me],
        })
    }

    pub fn go_back(&mut self) {
        (self.disk, self.has_gone_back) = (self.backup.0.clone(), true);
        for (group, replica) in &mut self.replicas {
            replica.flushed = self.backup.1.get(group).copied().unwrap_or_default();
            replica.applied = replica.flushed;
        }
    }

    /// As a machine does that is resumed from a snapshot.
    pub fn go_back_with_mark(&mut self) {
        self.go_back();
        self.mark = Some(self.end());
    }

    fn end(&self) -> Mark {
        Mark { member: self.me, batch: self.disk.batches, boot: Some(0) }
    }

    pub fn sync(&mut self, batch: &Batch) {
        self.disk.write(batch);
        self.mark = Some(self.end());
    }

    /// Does what opening the write-ahead log does, and finishes any removal that was cut short.
    pub fn open(&mut self, trusts_any_disk: bool) -> Result<Reboots> {
        let is_new = std::mem::take(&mut self.is_new);
        let is_current = trusts_any_disk || self.end().is_current(self.mark, is_new)?;
        let reboots = (!is_current).then_some(self.disk.reboots.one_more(0));
        let mut removals = Vec::from_iter(self.disk.groups.keys().copied());
        removals.retain(|group| !self.replicas.contains_key(group));
        self.sync(&Batch { removals, reboots, ..Batch::default() });
        Ok(self.disk.reboots)
    }

    pub fn spec(&self, id: PartitionId) -> GroupSpec {
        let preferred = match id {
            THREE => Some(0),
            FIVE => Some(4),
            _ => None,
        };
        GroupSpec {
            id,
            founders: founders(id),
            newcomer: self.replicas[&id].is_newcomer,
            preferred_leader: preferred.map(|node| member(node).node),
            applied: self.replicas[&id].flushed,
        }
    }

    pub fn lose_power(&mut self, write_got_through: bool) {
        self.driver = None;
        self.life += 1;
        self.paused_until = Duration::ZERO;
        self.writing.take().filter(|_| write_got_through).inspect(|batch| self.disk.write(batch));
        if let Some(disk) = self.truly_synced.take() {
            self.disk = disk;
        }
        for replica in self.replicas.values_mut() {
            *replica = Replica {
                flushed: replica.flushed,
                applied: replica.flushed,
                is_newcomer: replica.is_newcomer,
                ..Replica::default()
            };
        }
    }

    /// Has each state machine look at its status, and apply all that this says it can.
    pub fn apply(&mut self, me: usize, checker: &mut Checker) -> Result<()> {
        for (&group, replica) in &mut self.replicas {
            if let Some(started) = replica.starting.as_mut().and_then(|reply| reply.try_recv().ok())
            {
                replica.starting = None;
                let running = match started {
                    // It is still being removed.
                    Err(error) if error.kind == ErrorKind::Unavailable => continue,
                    started => started?,
                };
                if running.status.borrow().committed < replica.applied.index {
                    return violation(format!("group {group} starts behind its state machine"));
                }
                replica.running = Some(running);
            }
            let Some(running) = &replica.running else { continue };
            let status = running.status.borrow();
            if let Some(why) = &status.stopped {
                return violation(format!("group {group} stopped on node {me}: {why}"));
            }
            if status.is_forked && checker.outsider.is_none() {
                return violation(format!("group {group} says that it has forked, on node {me}"));
            }
            let Tally { old_disks, forced, .. } = checker.tally;
            if status.is_unproven
                && old_disks + forced == 0
                && !self.has_gone_back
                && checker.outsider.is_none()
            {
                return violation(format!(
                    "group {group} cannot show that it has node {me}'s entries"
                ));
            }
            if status.leading {
                checker.leads(group, status.term, me)?;
            }
            // A removal was cut short after the state machine had gone, and the group came back.
            let has_gap = replica.applied.index.0 + 1 < status.first_index.0;
            if has_gap && replica.applied.index.0 == 0 && status.needs_checkpoint.is_some() {
                continue;
            }
            while !replica.is_copying && replica.applied.index < status.committed {
                let next = replica.applied.index.0 + 1;
                let entries = running.cache.read(&self.disk, group, next, 500)?;
                if entries.is_empty()
                    || !entries.iter().map(|entry| entry.index).eq((next..).take(entries.len()))
                {
                    return violation(format!("group {group} cannot read on from {next}"));
                }
                for entry in entries {
                    replica.applied =
                        LogPosition { index: LogIndex(entry.index), term: Term(entry.term) };
                    let id = entry.data.first_chunk().copied().map(u64::from_le_bytes);
                    if checker.outsider != Some(me) {
                        checker.committed(group, replica.applied, id)?;
                    }
                }
            }
        }
        Ok(())
    }
}
