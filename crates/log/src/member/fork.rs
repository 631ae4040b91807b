//! How members compare their logs, and what a group does once two have committed different entries.
//!
//! Raft rules that out, so it proves that a disk forgot entries unnoticed, and that a majority went on
//! without them. Each side may hold saved writes that the other lacks, and no rule can say which to give
//! up. So every member that hears of the fork saves that, keeps its log as it is, and takes no more part
//! in the group until an operator forces it.
//!
//! A member shows its [fingerprint](crate::history) to a leader that has yet to check its log, and to a peer that
//! lacks one. Appends and acknowledgements name the [hash](crate::chain) of the entry that they rest on.
//!
//! A forced recovery gives up entries on purpose. So only terms between the same two of those are compared.

#[cfg(test)]
mod tests;

use raft::INVALID_ID;
use raft::eraftpb::{self, MessageType::MsgHeartbeat};
use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, LogIndex, LogPosition, MemberId, NodeId, Result};

use super::{Context, Member};
use crate::chain;
use crate::doubt::reaches;
use crate::election::HEARTBEAT_TICKS;
use crate::history::{Fingerprint, Verdict};
use crate::membership::{member_id, raft_id};
use crate::packet::{Message, Note};
use crate::refound::FORCED_TERMS;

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

    /// Its last committed entry, and its last.
    fn ends(&self) -> [LogPosition; 2] {
        [self.raft.raft_log.committed, self.raft.raft_log.last_index()].map(|it| self.position(it))
    }

    pub(super) fn fingerprint(&self) -> Fingerprint {
        let ([committed, last], log) = (self.ends(), &self.raft.raft_log);
        let hash = |index| Some((index, chain::hash_at(log, index)?));
        let hashes = Fingerprint::indexes(committed.index.0, last.index.0).filter_map(hash);
        Fingerprint { committed, last, hashes: hashes.collect() }
    }

    /// Holds a peer's log against the entries that have committed here.
    pub fn judge(&self, theirs: &Fingerprint) -> Verdict {
        let (log, LogPosition { index, term }) = (&self.raft.raft_log, theirs.committed);
        let mut shared = 0;
        for (&at, &hash) in theirs.hashes.range(..=log.committed) {
            match chain::hash_at(log, at) {
                Some(own) if own == hash => shared = at,
                Some(_) if at <= index.0 => return Verdict::Forked,
                _ => {}
            }
        }
        // Along one log, terms never fall.
        let nearest = self.position(index.0.clamp(log.store.base(), log.committed));
        if term != nearest.term && term.cmp(&nearest.term) != index.cmp(&nearest.index) {
            Verdict::Forked
        } else if index > nearest.index {
            Verdict::Behind
        } else if shared >= index.0 || index == nearest.index || theirs.hash_at(index) == 0 {
            // Without a hash, it has committed nothing since it copied a peer.
            Verdict::Has(index.max(LogIndex(shared)))
        } else {
            Verdict::Unknown
        }
    }

    /// A group drops the hashes that a member has been seen to pass, so an old copy of its log needs none.
    pub fn judge_former(&self, theirs: &Fingerprint, of: Option<MemberId>) -> Verdict {
        let reached = of.and_then(|it| self.raft.store().history.reached().get(&raft_id(it)));
        match self.judge(theirs) {
            Verdict::Unknown if reached > Some(&theirs.last.index.0) => {
                Verdict::Has(theirs.last.index)
            }
            verdict => verdict,
        }
    }

    pub(super) fn show_log(&self, to: u64, context: &mut Context) {
        context.outbox.note(self.group, to, Note::Holds(self.fingerprint()));
    }

    /// A heartbeat names no commit beyond what its leader has checked. A candidate sees the log if it wins.
    pub(super) fn show_log_unless_known(&self, to: u64, call: &Message, context: &mut Context) {
        let last = self.raft.raft_log.last_index();
        if !matches!(call, Message::Raft(it) if it.msg_type != MsgHeartbeat || it.commit >= last) {
            self.show_log(to, context);
        }
    }

    pub(super) fn shown_log(&mut self, from: u64, theirs: &Fingerprint, context: &mut Context) {
        let (log, term, base) =
            (&self.raft.raft_log, self.raft.term, self.raft.store().record().base);
        let lead = self.lead.as_ref().filter(|lead| lead.is_current(&self.raft));
        let lacks = |it: LogPosition| {
            it.index > base.index
                && !chain::has(log, it.index.0, it.term.0, theirs.hash_at(it.index))
        };
        // A leader has every entry of its own term, and once established, all that committed before it.
        let Fingerprint { committed, last, .. } = *theirs;
        let has_lost_own = lead.is_some() && last.term.0 == term && lacks(last);
        let knows_all =
            lead.is_some_and(|it| it.is_established(&self.raft)) && committed.term.0 <= term;
        let verdict =
            if knows_all && lacks(committed) { Verdict::Forked } else { self.judge(theirs) };
        let is_unforced =
            [committed, self.ends()[0]].iter().all(|it| forcings(it.term.0) == forcings(term));

        if has_lost_own || (verdict == Verdict::Forked && is_unforced) {
            self.fork_from(from, context);
        } else if verdict == Verdict::Behind {
            self.show_log(from, context);
        } else if lead.is_some() && (verdict == Verdict::Forked || committed.index < base.index) {
            context.outbox.note(
                self.group,
                from,
                Note::Judged { of: [committed, last], verdict, base },
            );
        } else if !self.raft.promotable() && !reaches(last, self.ends()[0]) {
            let note = Note::Compared { of: [committed, last], verdict };
            context.outbox.note(self.group, from, note);
        }
    }

    /// Only now does a member that is behind its leader's `base` ask for a checkpoint.
    pub(super) fn judged(
        &mut self,
        of: [LogPosition; 2],
        verdict: Verdict,
        base: LogPosition,
    ) -> Result<()> {
        let index = of[0].index;
        match verdict {
            _ if of != self.ends() => return Ok(()),
            Verdict::Has(shared) => {
                self.raft.raft_log.commit_to(shared.0);
                self.proven = shared.0;
            }
            Verdict::Forked if index >= base.index => {
                return Err(ErrorKind::StaleDisk.error(format!(
                    "a forced recovery has given up entry {index}, which was applied here"
                )));
            }
            _ => {}
        }
        if !self.raft.raft_log.match_term(base.index.0, base.term.0) {
            self.ask_for_checkpoint(base.index.max(LogIndex(self.leaders_base.unwrap_or(0))));
        }
        Ok(())
    }

    pub(super) fn ask_for_checkpoint(&mut self, at_least: LogIndex) {
        self.leaders_base = Some(at_least.0);
        self.is_unproven = self.proven < self.raft.raft_log.committed;
    }

    /// Takes a peer's word that an entry has committed. This log may have another at that position, which a later
    /// fingerprint would show. But none follows once a checkpoint is on its way.
    pub(super) fn commit_by_position(&mut self, index: u64, term: u64) {
        if self.lead.is_some() || self.leaders_base <= Some(self.raft.raft_log.committed) {
            self.raft.raft_log.maybe_commit(index, term);
        }
    }

    /// Whether an append may be taken. Raft would believe any entry to be its own that has the same position.
    pub(super) fn fits(&mut self, append: &eraftpb::Message, context: &mut Context) -> bool {
        let log = &self.raft.raft_log;
        let held = append.entries.iter().take_while(|entry| entry.index <= log.last_index());
        let twin = [(append.index, append.log_term, append.reject_hint)]
            .into_iter()
            .chain(held.map(|entry| (entry.index, entry.term, chain::hash_of(entry))))
            .find(|&(index, term, hash)| chain::has_twin(log, index, term, hash));
        // Until then nothing is lost, and this node's packets may give the leader's disk away.
        if twin.is_some_and(|(index, ..)| index <= append.commit) {
            self.fork_from(append.from, context);
        }
        twin.is_none()
    }

    fn fork_from(&mut self, peer: u64, context: &mut Context) {
        let mut sides = [context.me.node, member_id(peer).node];
        sides.sort();
        self.told_of_fork(peer, Fork { sides, forcings: forcings(self.raft.term) }, context);
    }

    pub(super) fn told_of_fork(&mut self, from: u64, fork: Fork, context: &mut Context) {
        if fork.forcings != forcings(self.raft.term) || !self.counts_on(from) {
            return;
        }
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
