//! One term as leader: the callers who wait on it, and what it knows of its followers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{ProgressState, Raft, StateRole};
use trefoil_model::{Fence, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Term};

use crate::budget::Reply;
use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::fences::Fences;
use crate::gate::is_acknowledgement;
use crate::handover::Handover;
use crate::membership::raft_id;
use crate::packet::{Note, Outbox};
use crate::storage::Storage;
use crate::{Failure, Options};

/// What a slow network still carries between two heartbeats.
const BYTES_PER_HEARTBEAT: usize = 4 << 20;

/// What only a leader can do.
pub(crate) enum Request {
    Propose(Bytes, Reply<LogIndex>),
    Fence(Reply<Fence>),
}

impl Request {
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

/// Times, in the leader's ticks.
#[derive(Default)]
struct Follower {
    heard: usize,
    /// Until when the last probe may still be on its way.
    probing_until: usize,
}

pub(crate) struct Lead {
    group: PartitionId,
    term: u64,
    preferred: Option<NodeId>,
    ticks: usize,
    proposals: VecDeque<Proposal>,
    uncommitted_bytes: usize,
    uncommitted_limit: usize,
    pub fences: Fences,
    handover: Handover,
    /// Proposals that wait for the outcome of a handover, and the fences that came after them.
    held: Vec<Request>,
    /// Members that it has been asked to make voters.
    newcomers: BTreeSet<MemberId>,
    /// Those that have been heard from.
    followers: BTreeMap<u64, Follower>,
    /// The commit index that the followers have been told.
    announced: u64,
    /// The commit index of half an election timeout to a whole one ago, and the next such mark.
    marks: [u64; 2],
    has_news: bool,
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
            ticks: 0,
            proposals: VecDeque::new(),
            uncommitted_bytes: 0,
            uncommitted_limit: options.uncommitted_bytes,
            fences: Fences::default(),
            handover: Handover::default(),
            held: Vec::new(),
            newcomers: BTreeSet::new(),
            followers: BTreeMap::new(),
            announced: raft.raft_log.committed,
            marks: [raft.raft_log.last_index(); 2],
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

    pub fn request(&mut self, raft: &mut Raft<Storage>, request: Request) {
        match request {
            Request::Propose(..) if self.handover.holds_proposals() => self.held.push(request),
            Request::Fence(_) if !self.held.is_empty() => self.held.push(request),
            Request::Propose(..) if self.uncommitted_bytes >= self.uncommitted_limit => {
                request.refuse(Failure::Overloaded);
            }
            Request::Propose(data, reply) => {
                let bytes = data.len();
                let index = self.append(raft, Entry { data, ..Entry::default() });
                self.uncommitted_bytes += bytes;
                self.proposals.push_back(Proposal { index, bytes, reply });
            }
            Request::Fence(reply) => {
                let index = LogIndex(raft.raft_log.last_index());
                self.fences.add(Fence { index, term: Term(self.term) }, reply);
            }
        }
    }

    fn append(&mut self, raft: &mut Raft<Storage>, entry: Entry) -> u64 {
        assert!(raft.append_entry(&mut [entry]), "raft-rs is given no limit of its own");
        self.has_news = true;
        raft.raft_log.last_index()
    }

    pub fn add_voter(&mut self, member: MemberId) {
        self.newcomers.insert(member);
    }

    /// Takes one newcomer one step further, once the last change has taken effect.
    fn admit_newcomers(&mut self, raft: &mut Raft<Storage>) {
        if raft.has_pending_conf() || self.handover.holds_proposals() {
            return;
        }
        let (membership, index) =
            (&raft.store().record().membership, raft.raft_log.last_index() + 1);
        self.newcomers.retain(|member| !membership.voters.contains(member));
        let step = |member: &MemberId| {
            membership.towards_voter(*member, self.keeps_up(raft, raft_id(*member)), index)
        };
        if let Some(next) = self.newcomers.iter().find_map(step) {
            raft.pending_conf_index = self.append(raft, next.to_entry());
        }
    }

    /// Notes a message of this term from a follower, and says whether raft-rs should see it.
    pub fn hear(&mut self, raft: &mut Raft<Storage>, message: &Message) -> bool {
        if is_acknowledgement(message) && message.index >= raft.store().base() {
            // A follower acknowledges all that it knows to be committed, without comparing. It may
            // know that from a checkpoint, and this leader be deposed without either knowing.
            let log = &raft.raft_log;
            if message.index > log.last_index() || !log.match_term(message.index, message.log_term)
            {
                return false;
            }
        }
        let Some(progress) = raft.mut_prs().get_mut(message.from) else { return false };
        let follower = self.followers.entry(message.from).or_default();
        follower.heard = self.ticks;
        progress.recent_active = true;
        // raft-rs repeats a probe, with its entries, on every answer to a heartbeat.
        let would_repeat = message.msg_type == MessageType::MsgHeartbeatResponse
            && progress.state == ProgressState::Probe;
        !(would_repeat && self.ticks < follower.probing_until)
    }

    /// Notes, and completes, a message that is about to leave.
    pub fn say(&mut self, raft: &mut Raft<Storage>, message: &mut Message) {
        let everyone = self.everyone_has(raft);
        let Some(progress) = raft.mut_prs().get_mut(message.to) else { return };
        match message.msg_type {
            MessageType::MsgHeartbeat => message.index = everyone,
            MessageType::MsgAppend if progress.state == ProgressState::Probe => {
                let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
                if let Some(follower) = self.followers.get_mut(&message.to) {
                    follower.probing_until =
                        self.ticks + bytes / BYTES_PER_HEARTBEAT * HEARTBEAT_TICKS;
                }
            }
            // A snapshot holds no data, so rather than follow its fate, send one with every
            // heartbeat until the follower acknowledges something.
            MessageType::MsgSnapshot if progress.state == ProgressState::Snapshot => {
                progress.snapshot_failure();
                progress.become_probe();
                progress.pause();
            }
            _ => {}
        }
    }

    fn answers(&self, peer: u64) -> bool {
        self.followers
            .get(&peer)
            .is_some_and(|follower| self.ticks - follower.heard <= ELECTION_TICKS)
    }

    fn keeps_up(&self, raft: &Raft<Storage>, peer: u64) -> bool {
        self.answers(peer) && raft.prs().get(peer).is_some_and(|peer| peer.matched >= self.marks[0])
    }

    pub fn everyone_has(&self, raft: &Raft<Storage>) -> u64 {
        raft.prs().iter().map(|(_, progress)| progress.matched).min().unwrap_or(0)
    }

    pub fn everyone_answering_has(&self, raft: &Raft<Storage>) -> Option<u64> {
        let answering = raft.prs().iter().filter(|(peer, _)| self.answers(**peer));
        answering.map(|(_, progress)| progress.matched).min()
    }

    /// The preferred leader, if that is another voter.
    fn heir(&self, raft: &Raft<Storage>) -> Option<u64> {
        let voters = raft.store().record().membership.voters.iter();
        let heir = voters.filter(|voter| Some(voter.node) == self.preferred).max()?;
        Some(raft_id(*heir)).filter(|heir| *heir != raft.id)
    }

    pub fn tick(&mut self, raft: &mut Raft<Storage>) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(ELECTION_TICKS / 2) {
            self.marks = [self.marks[1], raft.raft_log.committed];
        }
        self.fences.repeat();
        self.handover.tick(self.heir(raft).is_some_and(|heir| self.keeps_up(raft, heir)));
        if !self.handover.holds_proposals() {
            std::mem::take(&mut self.held)
                .into_iter()
                .for_each(|request| self.request(raft, request));
        }
    }

    /// Has the next round send each follower what it lacks, as far as its window allows.
    pub fn replicate(&mut self, raft: &mut Raft<Storage>) {
        let (me, last) = (raft.id, raft.raft_log.last_index());
        let peers: Vec<u64> =
            raft.prs().iter().map(|(peer, _)| *peer).filter(|peer| *peer != me).collect();
        for peer in peers {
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
        self.admit_newcomers(raft);
        if self.has_news {
            self.replicate(raft);
        }
        self.resolve_proposals(raft);

        let (me, term, committed) = (raft.id, self.term, raft.raft_log.committed);
        let voters = raft.store().record().membership.voters.iter().copied().map(raft_id);
        if let Some(round) = self.fences.next_round() {
            for voter in voters.clone().filter(|voter| *voter != me) {
                outbox.note(self.group, voter, Note::Confirm { term, round });
            }
        }
        self.fences.resolve(me, voters);

        // Queries wait for followers to apply, so this goes by the control lane, and needs no answer.
        if committed > self.announced && raft.commit_to_current_term() {
            self.announced = committed;
            let position = LogPosition { index: LogIndex(committed), term: Term(term) };
            for (peer, _) in raft.prs().iter().filter(|(peer, _)| **peer != me) {
                outbox.note(self.group, *peer, Note::Committed(position));
            }
        }

        if let Some(heir) = self.heir(raft)
            && committed == raft.raft_log.last_index()
            && raft.prs().get(heir).is_some_and(|heir| heir.matched == committed)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::member::new_raft;
    use crate::membership::{Membership, member_id};

    #[test]
    fn an_acknowledgement_of_another_leaders_entry_does_not_count() {
        let mut storage = Storage::default();
        storage.amend().membership = Membership::founded_by(&[1, 2, 3].map(member_id));
        let mut raft = new_raft(1, storage).unwrap();
        raft.become_candidate();
        raft.become_leader();
        let mut lead = Lead::new(PartitionId(1), &raft, None, &Options::default());

        for (index, log_term, counts) in [(1, 1, true), (1, 2, false), (2, 0, false)] {
            let msg_type = MessageType::MsgAppendResponse;
            let message = Message { msg_type, from: 2, index, log_term, ..Message::default() };
            assert_eq!(lead.hear(&mut raft, &message), counts);
        }
    }
}
