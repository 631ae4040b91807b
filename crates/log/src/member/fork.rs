//! What a group does once two of its members turn out to have committed different entries.
//!
//! Raft rules that out, so it proves that a disk forgot entries unnoticed, and that a majority went on
//! without them. Each side may hold saved writes that the other lacks, and no rule can say which to give
//! up. So every member that hears of the fork saves that, keeps its log as it is, and takes no more part
//! in the group until an operator forces it.
//!
//! A forced recovery gives up entries on purpose. So only terms between the same two of those are compared.

use raft::INVALID_ID;
use raft::eraftpb::{self, MessageType::MsgHeartbeat};
use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, NodeId, Result, Term};

use super::{Context, Member};
use crate::election::HEARTBEAT_TICKS;
use crate::membership::{member_id, raft_id};
use crate::packet::{Message, Note};
use crate::refound::FORCED_TERMS;
use crate::terms::{Fingerprint, Sample, Terms, sample_of, sampled_indexes};

/// The finding that two members' committed entries differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    pub sides: [NodeId; 2],
    /// How often the group had been forced by then.
    forcings: u64,
}

impl Fork {
    pub fn describe(&self) -> String {
        let [one, other] = self.sides;
        format!(
            "nodes {one} and {other} have committed different entries, since some disk lost saved \
             writes; stop the nodes whose side is to be given up, and name them in `trefoil recover --lost`"
        )
    }
}

fn forcings(term: u64) -> u64 {
    term / FORCED_TERMS
}

impl Member {
    pub(super) fn fork(&self) -> Option<Fork> {
        self.raft.store().record().fork
    }

    fn counts_on(&self, peer: u64) -> bool {
        let mut members = self.raft.store().record().membership.members();
        peer == self.raft.leader_id || members.any(|member| raft_id(*member) == peer)
    }

    /// The committed entry here that cannot be of one log with `theirs`, which is committed too.
    fn rival_of(&self, theirs: LogPosition) -> Option<LogPosition> {
        let log = &self.raft.raft_log;
        let index = theirs.index.0.clamp(log.store.remembered_from(), log.committed);
        let ours = log.store.dropped(index).unwrap_or_else(|| self.position(index));
        let differs = match theirs.index.cmp(&ours.index) {
            std::cmp::Ordering::Less => theirs.term > ours.term,
            std::cmp::Ordering::Equal => theirs.term != ours.term,
            std::cmp::Ordering::Greater => theirs.term < ours.term,
        };
        differs.then_some(ours)
    }

    /// Whether an entry that a peer knows to be committed shows a fork.
    fn conflicts_with(&self, theirs: LogPosition) -> bool {
        let now = forcings(self.raft.term);
        self.rival_of(theirs).is_some_and(|it| [it.term.0, theirs.term.0].map(forcings) == [now; 2])
    }

    /// Whether it has an entry at that very position with other data, as only a leader that was resumed with its
    /// memory can bring about.
    fn contradicts(&self, (position, checksum): Sample) -> bool {
        let ours = self.raft.store().sample_at(position.index.0);
        ours.is_some_and(|ours| ours.0 == position && ours.1 != checksum)
            && forcings(position.term.0) == forcings(self.raft.term)
    }

    /// Whether a former member's entries show a fork, or are so old that they would not.
    pub fn may_lack(&self, Fingerprint { last, samples }: &Fingerprint) -> bool {
        self.conflicts_with(*last)
            || samples.iter().any(|&sample| self.contradicts(sample))
            || self.raft.store().has_forgotten(last.index)
    }

    /// Stops the group unless its committed entries are among those that a leader has dropped, up to `base`.
    pub(super) fn compare_dropped(
        &mut self,
        from: u64,
        (base, terms): (LogPosition, &Terms),
        context: &mut Context,
    ) -> Result<()> {
        let shared = LogIndex(base.index.0.min(self.raft.raft_log.committed));
        let mut samples = sampled_indexes(shared.0).filter_map(|index| terms.sample_at(index));
        let differs = samples.any(|sample| self.contradicts(sample))
            || terms.at(shared).is_some_and(|it| self.conflicts_with(it));
        // Nothing shows that a checkpoint would not overwrite the only copy of some writes.
        let is_unproven = terms.is_full()
            && terms.has_forgotten(shared)
            && forcings(base.term.0) == forcings(self.position(shared.0).term.0);
        if (differs || is_unproven) && self.counts_on(from) {
            self.fork_from(from, context);
            return Ok(());
        }
        self.compare(from, base, context)
    }

    /// Whether an append may be taken. Raft would believe any entry to be its own that has the same position.
    pub(super) fn fits(&mut self, append: &eraftpb::Message, context: &mut Context) -> bool {
        let before = LogPosition { index: LogIndex(append.index), term: Term(append.log_term) };
        let before = (append.reject_hint > 0).then_some((before, append.reject_hint as u32));
        let last = self.raft.raft_log.last_index();
        let held = append.entries.iter().take_while(|entry| entry.index <= last).map(sample_of);
        let Some((rival, _)) = before.into_iter().chain(held).find(|it| self.contradicts(*it))
        else {
            return true;
        };
        // Until then nothing is lost, and this node's packets will give the leader's disk away.
        if rival.index.0 <= append.commit && self.counts_on(append.from) {
            self.fork_from(append.from, context);
        }
        false
    }

    pub(super) fn fork_from(&mut self, peer: u64, context: &mut Context) {
        let mut sides = [context.me.node, member_id(peer).node];
        sides.sort();
        self.note_fork(Fork { sides, forcings: forcings(self.raft.term) }, context);
    }

    /// A leader that was resumed with its memory may have given one position to two entries. Only their data shows that.
    pub(super) fn send_sample(&self, to: u64, context: &mut Context) {
        let log = &self.raft.raft_log;
        if let Some((position, checksum)) = log.store.sample(log.applied) {
            context.outbox.note(self.group, to, Note::Sample(position, checksum));
        }
    }

    /// Such a leader may also lack its own last entries, which it confirmed without telling this member so.
    pub(super) fn send_last(&self, leader: u64, term: u64, context: &mut Context) {
        let log = &self.raft.raft_log;
        let last = log.store.sample(log.last_index());
        if let Some((position, checksum)) =
            last.filter(|(at, _)| at.term.0 == term && at.index.0 > log.applied)
        {
            context.outbox.note(self.group, leader, Note::Sample(position, checksum));
        }
    }

    pub(super) fn compare_sample(&mut self, from: u64, sample: Sample, context: &mut Context) {
        let LogPosition { index, term } = sample.0;
        let is_own = self.lead_in(term.0).is_some();
        if is_own && index.0 > self.raft.raft_log.last_index() && self.counts_on(from) {
            self.fork_from(from, context);
        } else if index.0 > self.raft.raft_log.applied {
            self.send_sample(from, context);
        } else if self.contradicts(sample) && self.counts_on(from) {
            self.fork_from(from, context);
        }
    }

    /// Holds an entry that a peer knows to be committed against those that this member does.
    pub(super) fn compare(
        &mut self,
        from: u64,
        theirs: LogPosition,
        context: &mut Context,
    ) -> Result<()> {
        if self.conflicts_with(theirs) && self.counts_on(from) {
            self.fork_from(from, context);
        } else if let Some(LogPosition { index, term }) = self.rival_of(theirs)
            && forcings(term.0) < forcings(self.raft.term)
            && theirs.index <= index
            && self.follows(from)
        {
            return Err(ErrorKind::StaleDisk.error(format!(
                "a forced recovery has given up entry {index}, which was applied here"
            )));
        }
        Ok(())
    }

    pub(super) fn told_of_fork(&mut self, from: u64, fork: Fork, context: &mut Context) {
        if fork.forcings == forcings(self.raft.term) && self.counts_on(from) {
            self.note_fork(fork, context);
        }
    }

    fn note_fork(&mut self, fork: Fork, context: &mut Context) {
        tracing::error!(group = %self.group, "the group has forked: {}", fork.describe());
        let leader = Some(self.raft.leader_id).filter(|leader| *leader != INVALID_ID);
        let members = self.raft.store().record().membership.members().copied().map(raft_id);
        for peer in members.chain(leader).filter(|peer| *peer != self.raft.id) {
            context.outbox.note(self.group, peer, Note::Forked(fork));
        }
        self.raft.mut_store().amend().fork = Some(fork);
        self.raft.become_follower(self.raft.term, INVALID_ID);
    }

    /// For a node that need not be a member.
    pub fn fork_from_node(&mut self, node: NodeId, context: &mut Context) {
        if self.fork().is_none() && node != context.me.node {
            let sides = [context.me.node.min(node), context.me.node.max(node)];
            let fork = Fork { sides, forcings: forcings(self.raft.term) };
            self.told_of_fork(self.raft.id, fork, context);
        }
    }

    /// Says whether it has forked. It then tells the members for ever, since one that sleeps would never ask.
    pub(super) fn repeats_fork(&self, context: &mut Context) -> bool {
        let Some(fork) = self.fork() else { return false };
        let (me, is_due) = (context.me, context.ticks.is_multiple_of(HEARTBEAT_TICKS));
        for peer in
            self.raft.store().record().membership.members().filter(|it| is_due && **it != me)
        {
            context.outbox.note(self.group, raft_id(*peer), Note::Forked(fork));
        }
        true
    }

    /// Says whether a fork keeps the member from hearing `message`. The leader of a forced group ends that.
    pub(super) fn is_deaf_to(
        &mut self,
        from: u64,
        message: &Message,
        context: &mut Context,
    ) -> bool {
        let Some(fork) = self.fork() else { return false };
        if let Message::Raft(message) = message
            && message.msg_type == MsgHeartbeat
            && forcings(message.term) > fork.forcings
        {
            self.raft.mut_store().amend().fork = None;
            return false;
        }
        if message.is_a_call() {
            context.outbox.note(self.group, from, Note::Forked(fork));
        }
        true
    }
}
