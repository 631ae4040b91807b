//! One simulated node: what a loss of power leaves of it, and what it does not.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::Entry;
use raft::eraftpb::MessageType::{
    MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVoteResponse,
};
use tokio::sync::oneshot;
use trefoil_model::{LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term};

use super::checker::{Checker, violation};
use super::{FIVE, GROWING, THREE};
use crate::disk::{Batch, Disk, Record};
use crate::driver::{Driver, Running};
use crate::packet::{Message, Packet};
use crate::{GroupSpec, Status};

pub const NODES: usize = 5;

pub fn member(node: usize) -> MemberId {
    MemberId { node: NodeId(node as u32 + 1), incarnation: 3 }
}

#[derive(Clone, Default)]
pub struct MemoryDisk(BTreeMap<PartitionId, (Record, BTreeMap<u64, Entry>)>);

impl MemoryDisk {
    pub fn write(&mut self, batch: &Batch) {
        for update in &batch.updates {
            let (record, entries) = self.0.entry(update.group).or_default();
            let kept = update.record.base.index.0 + 1
                ..update.entries.first().map_or(u64::MAX, |first| first.index);
            entries.retain(|index, _| !update.reset && kept.contains(index));
            entries.extend(update.entries.iter().map(|entry| (entry.index, entry.clone())));
            *record = update.record.clone();
        }
    }

    /// Checks that a packet speaks of no term or vote that a crash could take back. Clients would
    /// notice only if a crash and two candidates met within one fsync, which is too rare to wait for.
    pub fn backs(&self, packet: &Packet) -> Result<()> {
        for (group, message) in &packet.messages {
            let Message::Raft(message) = message else { continue };
            let saved = self.0.get(group).map(|(record, _)| record.ballot).unwrap_or_default();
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

impl Disk for MemoryDisk {
    fn record(&self, group: PartitionId) -> Result<Option<Record>> {
        Ok(self.0.get(&group).map(|(record, _)| record.clone()))
    }

    fn entry(&self, group: PartitionId, index: u64) -> Result<Option<Entry>> {
        Ok(self.0.get(&group).and_then(|(_, entries)| entries.get(&index).cloned()))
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
    pub fn status(&self) -> Option<Status> {
        self.running.as_ref().map(|running| running.status.borrow().clone())
    }
}

#[derive(Default)]
pub struct Node {
    pub driver: Option<Driver>,
    /// Counts crashes, so that what one life scheduled does not reach the next.
    pub life: u64,
    pub paused_until: Duration,
    pub disk: MemoryDisk,
    /// What a disk that only pretends to sync really holds.
    pub truly_synced: Option<MemoryDisk>,
    pub writing: Option<Batch>,
    pub replicas: BTreeMap<PartitionId, Replica>,
}

impl Node {
    pub fn new(node: usize) -> Self {
        let groups = [THREE, FIVE, GROWING].into_iter().filter(|group| *group != THREE || node < 3);
        Self {
            replicas: groups
                .map(|group| {
                    (
                        group,
                        Replica {
                            is_newcomer: group == GROWING && node != 2,
                            ..Replica::default()
                        },
                    )
                })
                .collect(),
            ..Self::default()
        }
    }

    pub fn spec(&self, id: PartitionId) -> GroupSpec {
        let (founders, preferred) = match id {
            THREE => (0..3, Some(0)),
            FIVE => (0..NODES, Some(4)),
            _ => (2..3, None),
        };
        GroupSpec {
            id,
            founders: founders.map(member).collect(),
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
                let running = started?;
                if running.status.borrow().committed < replica.applied.index {
                    return violation(format!("group {group} starts behind its state machine"));
                }
                (replica.starting, replica.running) = (None, Some(running));
            }
            let Some(running) = &replica.running else { continue };
            let status = running.status.borrow();
            if let Some(why) = &status.stopped {
                return violation(format!("group {group} stopped on node {me}: {why}"));
            }
            if status.leading {
                checker.leads(group, status.term, me)?;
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
                    checker.committed(group, replica.applied, id)?;
                }
            }
        }
        Ok(())
    }
}
