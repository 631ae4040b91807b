//! A node's handle on all its groups.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use trefoil_model::{Error, ErrorKind, LogIndex, MemberId, NodeId, PartitionId, Result};

use crate::budget::Budget;
use crate::disk::{Disk, Record};
use crate::driver::Input;
use crate::packet::Packet;
use crate::threads::{Threads, closed, without_panic};
use crate::wal::Wal;
use crate::{
    Fingerprint, Group, GroupSpec, Hashes, Lane, Lapses, Options, RunMark, Tail, Transport,
    Verdict, chain,
};

/// Room for control packets, fences and the like, which entries cannot crowd out.
const CONTROL_BYTES: usize = 64 << 20;

/// A node's Raft groups. Dropping it stops them, and waits for the write in progress.
pub struct Log {
    pub(crate) threads: Threads,
    pub(crate) wal: Arc<dyn Disk + Send + Sync>,
    pub(crate) proposals: Budget,
    pub(crate) requests: Budget,
    bulk_packets: Budget,
    control_packets: Budget,
    is_abdicating: AtomicBool,
    lapses: Lapses,
    read_ahead_bytes: usize,
}

impl Log {
    /// Opens or creates the write-ahead log in `dir`. No group runs until it is started. Fails with
    /// `StaleDisk` or `Corrupt` if the log is known to have lost writes.
    pub fn open(
        dir: &Path,
        me: MemberId,
        options: Options,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        // raft-engine asserts on some kinds of damage.
        let wal = Arc::new(without_panic(|| Wal::open(dir, me, &options))?);
        Ok(Self::new(Threads::spawn(me, options.clone(), &wal, transport)?, wal, &options))
    }

    pub(crate) fn new(
        threads: Threads,
        wal: Arc<dyn Disk + Send + Sync>,
        options: &Options,
    ) -> Self {
        Self {
            proposals: Budget::new(options.backlog_bytes),
            requests: Budget::new(CONTROL_BYTES),
            bulk_packets: Budget::new(options.backlog_bytes),
            control_packets: Budget::new(CONTROL_BYTES),
            is_abdicating: AtomicBool::new(false),
            lapses: options.lapses.clone().unwrap_or_default(),
            read_ahead_bytes: options.read_ahead_bytes,
            threads,
            wal,
        }
    }

    /// See [`Options::read_ahead_bytes`].
    pub fn read_ahead_bytes(&self) -> usize {
        self.read_ahead_bytes
    }

    /// The driver's thread, on which to read packets and to propose. Nothing that takes long
    /// may run there, and its tasks end with the log. A stepped log has none.
    pub fn runtime(&self) -> Option<&tokio::runtime::Handle> {
        self.threads.runtime.as_ref()
    }

    /// Takes a packet from a peer, and checks it on the caller's thread. It is dropped if it is
    /// damaged, is for another incarnation of this node, or finds the inbox full; and so are
    /// messages for groups that are not running here.
    pub fn receive(&self, packet: Bytes) {
        let bytes = packet.len();
        let Some(packet) = Packet::decode(packet) else {
            return tracing::debug!(bytes, "dropped a malformed packet");
        };
        let budget = match packet.lane() {
            Lane::Control => &self.control_packets,
            Lane::Bulk => &self.bulk_packets,
        };
        if let Some(permit) = budget.take(bytes) {
            self.threads.inbox.send(Input::Packet(packet), Some(permit));
        }
    }

    /// Starts a group from what the disk holds of it, or afresh. If it runs already, this is
    /// [`Group::restore`] and another handle.
    pub async fn start(&self, spec: GroupSpec) -> Result<Group> {
        let id = spec.id;
        if spec.founders.is_empty() {
            return Err(ErrorKind::InvalidParameter.error(format!("group {id} has no founders")));
        }
        let running = self.ask(|reply| Input::Start(spec, reply)).await;
        Ok(Group::new(self, id, running.map_err(|error| error.context(format!("group {id}")))?))
    }

    /// Stops a group, if it runs, and deletes its log for good.
    pub async fn remove(&self, id: PartitionId) -> Result<()> {
        self.ask(|reply| Input::Remove(id, reply)).await
    }

    /// Says that groups with ids above `last` were created after this log was opened, so that its
    /// disk cannot have forgotten anything of them.
    pub fn bound_doubt(&self, last: PartitionId) {
        self.threads.inbox.send(Input::BoundDoubt(last), None);
    }

    /// The most that this node has heard of a peer's disk.
    pub async fn heard_from(&self, peer: MemberId) -> Result<RunMark> {
        self.ask(|reply| Input::HeardFrom(peer, reply)).await
    }

    /// Holds the disk against what `peer` has [`heard`](Self::heard_from) of it. If it has gone back in time,
    /// this and the log fail with `StaleDisk`.
    pub async fn check_against(&self, peer: MemberId, heard: RunMark) -> Result<()> {
        self.ask(|reply| Input::Check(peer, heard, reply)).await
    }

    /// Whether the disk's log of a group has `member` for a voter. May read the disk, on the caller's thread.
    pub fn has_voter(&self, group: PartitionId, member: MemberId) -> Result<bool> {
        Ok(self.wal.record(group)?.is_some_and(|it| it.membership.voters.contains(&member)))
    }

    /// Stands for the disk's log of a group. May read the disk, on the caller's thread.
    pub fn fingerprint(&self, group: PartitionId) -> Result<Option<Fingerprint>> {
        let Some(Record { base, commit, last, .. }) = self.wal.record(group)? else {
            return Ok(None);
        };
        let position = |index| match LogIndex(index) {
            index if index <= base.index => Ok(base),
            index => self.saved_entry(group, index).map(|entry| entry.position),
        };
        let (committed, last) = (position(commit.min(last))?, position(last)?);
        let (dropped, mut hashes) =
            (self.wal.history(group)?.hashes.unwrap_or_default(), Hashes::new());
        for index in Fingerprint::indexes(committed.index.0, last.index.0) {
            let hash = match index > base.index.0 {
                true => self.wal.entry(group, index)?.as_ref().map(chain::hash_of),
                false => dropped.get(&index).copied(),
            };
            hashes.extend(hash.map(|hash| (index, hash)));
        }
        Ok(Some(Fingerprint { committed, last, hashes }))
    }

    /// Holds a former member's log against that of this node's member. It may say whom the log is `of`.
    pub async fn judge(
        &self,
        group: PartitionId,
        theirs: Fingerprint,
        of: Option<MemberId>,
    ) -> Result<Verdict> {
        self.ask(|reply| Input::Compare(group, theirs, of, reply)).await
    }

    /// What its members are held back by. See [`Options::lapses`].
    pub fn lapses(&self) -> Lapses {
        self.lapses.clone()
    }

    /// Keeps the entries of a group after `index` as a [`Tail`] in `dir`, before the group is removed. Blocks.
    pub fn keep_tail(&self, group: PartitionId, index: LogIndex, dir: &Path) -> Result<()> {
        let Some(Record { base, last, .. }) = self.wal.record(group)? else { return Ok(()) };
        Tail::copy(&*self.wal, dir, group, index.max(base.index).0 + 1..last + 1)
    }

    /// Says that a member's disk is gone, so that members in doubt stop waiting for its report.
    pub fn note_emptied(&self, member: MemberId) {
        self.threads.inbox.send(Input::Emptied(member), None);
    }

    /// Takes that back, since the disk has returned.
    pub fn note_returned(&self, member: MemberId) {
        self.threads.inbox.send(Input::Returned(member), None);
    }

    /// Says that a member's node has been removed, so that no receipt waits for it to answer.
    pub fn note_removed(&self, member: MemberId) {
        self.threads.inbox.send(Input::Removed(member), None);
    }

    /// Says that a peer's process seems to have ended, so that the groups which it led need not wait
    /// out their timeouts. A mistake costs at most an election.
    pub fn note_gone(&self, peer: MemberId) {
        self.threads.inbox.send(Input::Gone(peer), None);
    }

    /// Names all the nodes that have been silent for the grace time. A leader that is [steered](Group::steer)
    /// makes learners of their voters, as long as two others are left.
    pub fn note_overdue(&self, nodes: Vec<NodeId>) {
        self.threads.inbox.send(Input::Overdue(nodes), None);
    }

    /// Says that this node's links lose large messages. For a few seconds it then hands its leads to
    /// voters that are in no trouble themselves, and is handed none.
    pub fn note_choked(&self) {
        self.threads.inbox.send(Input::Choked, None);
    }

    /// Whether the disk takes entries now: it is not full, and does not hang.
    pub async fn has_room(&self) -> bool {
        self.ask(Input::HasRoom).await.unwrap_or(false)
    }

    /// Whether a batch is waiting because the disk has refused it for want of room. A quota can do so to a
    /// disk that does not look full.
    pub fn awaits_room(&self) -> bool {
        self.wal.lacks_room()
    }

    /// Hands every lead to another voter, leaving no proposal in doubt, and takes none from now on.
    /// Resolves once no lead is left that a peer could take. Sleeping groups are left asleep.
    pub fn abdicate(&self) -> BoxFuture<'static, ()> {
        let (reply, done) = oneshot::channel();
        self.is_abdicating.store(true, Relaxed);
        self.threads.inbox.send(Input::Abdicate(reply), None);
        done.map(drop).boxed()
    }

    /// The last thing that a node does as it stops. It leaves a receipt with the catalog's other
    /// `voters`, by which it can prove that its disk is current if it starts without its mark. If that
    /// succeeds, its groups send and hear nothing more. Resolves within three election timeouts and
    /// an fsync.
    pub async fn leave_receipt(&self, voters: Vec<MemberId>) -> Result<()> {
        self.ask(|reply| Input::LeaveReceipt(voters, reply)).await
    }

    /// Names the catalog's voters, as the node starts and whenever they change. They are told to
    /// honour no receipt that another copy of this node's disk may have, and now and then how far this one has got.
    pub fn revoke_receipts(&self, voters: Vec<MemberId>) {
        self.threads.inbox.send(Input::RevokeReceipts(voters), None);
    }

    /// Whether [`abdicate`](Self::abdicate) has been called, which means that the node is about to stop.
    pub fn is_abdicating(&self) -> bool {
        self.is_abdicating.load(Relaxed)
    }

    /// One of its files in which a read has failed since this was last asked.
    pub fn take_unreadable(&self) -> Option<PathBuf> {
        self.wal.take_unreadable()
    }

    /// Resolves if the log fails: when an fsync does or a write keeps doing so, with `Restart` when it must
    /// be opened again, or with `StaleDisk` or `Corrupt` when
    /// it turns out to have lost entries. All its groups have then stopped. It never resolves for a
    /// log that is simply dropped.
    pub fn failed(&self) -> BoxFuture<'static, Error> {
        let mut failure = self.threads.failure.clone();
        async move {
            match failure.wait_for(Option::is_some).await.ok().and_then(|error| error.clone()) {
                Some(error) => error,
                None => std::future::pending().await,
            }
        }
        .boxed()
    }

    pub(crate) async fn ask<T>(
        &self,
        input: impl FnOnce(oneshot::Sender<Result<T>>) -> Input,
    ) -> Result<T> {
        let (reply, outcome) = oneshot::channel();
        self.threads.inbox.send(input(reply), None);
        outcome.await.map_err(|_| self.threads.failure.borrow().clone().unwrap_or_else(closed))?
    }
}
