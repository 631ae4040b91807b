//! What a leader knows of its followers, beyond how far their logs match.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, Raft};

use crate::chain;
use crate::election::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::gate::is_acknowledgement;
use crate::health::Condition;
use crate::history::Reached;
use crate::steering::Presence;
use crate::storage::Storage;

/// What a slow network still carries between two heartbeats.
const BYTES_PER_HEARTBEAT: usize = 4 << 20;
/// A follower that lacks no more entries than this could stand in for another almost at once.
const TOLERATED_LAG: u64 = 64;
/// A follower that needs a checkpoint counts as answering for so long, so that a short pause does not void its copy.
pub(crate) const COPY_PATIENCE: usize = 16 * ELECTION_TICKS;

/// The entry by which a leader vouches for a member in doubt.
#[derive(Clone, Copy)]
pub(crate) struct Floor {
    pub nonce: u64,
    pub index: u64,
    /// For one that is marked, the round of [fences](crate::fences) that stands in for that entry's commit.
    pub round: Option<u64>,
}

/// Times are in the leader's ticks.
#[derive(Default)]
struct Follower {
    heard: Option<usize>,
    /// How long it took to answer the last heartbeat that it did answer.
    round_trip: usize,
    /// Until when the last probe may still be on its way.
    probing_until: usize,
    condition: Condition,
    /// Whether that is its own word, which only the answer to a heartbeat brings.
    has_told_condition: bool,
    floor: Option<Floor>,
}

pub(crate) struct Followers {
    known: BTreeMap<u64, Follower>,
    ticks: usize,
    listening_since: usize,
    /// The commit index of half an election timeout to a whole one ago, and the next such mark.
    marks: [u64; 2],
}

/// raft-rs never takes back what a follower has acknowledged, but this one may have lost it.
fn start_over(progress: &mut Progress, last: u64) {
    progress.matched = 0;
    progress.become_probe();
    progress.next_idx = last;
}

impl Followers {
    pub fn new(raft: &Raft<Storage>) -> Self {
        let marks = [raft.raft_log.last_index(); 2];
        Self { known: BTreeMap::new(), ticks: 0, listening_since: 0, marks }
    }

    pub fn tick(&mut self, raft: &Raft<Storage>) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(ELECTION_TICKS / 2) {
            self.marks = [self.marks[1], raft.raft_log.committed];
        }
    }

    /// Forgets those that have left, whose names may come back.
    pub fn prune(&mut self, raft: &Raft<Storage>) {
        self.known.retain(|peer, _| raft.prs().get(*peer).is_some());
    }

    /// What was heard before a sleep says nothing of now.
    pub fn wake(&mut self) {
        self.listening_since = self.ticks;
        self.known.values_mut().for_each(|follower| follower.heard = None);
    }

    /// Notes a message of this term from a follower, and says whether raft-rs should see it.
    pub fn hear(&mut self, raft: &mut Raft<Storage>, message: &Message) -> bool {
        let last = raft.raft_log.last_index();
        if is_acknowledgement(message) && message.index >= raft.store().base() {
            // A follower acknowledges all that it knows to be committed, without comparing. It may
            // know that from a checkpoint, and this leader be deposed without either knowing.
            if !chain::has(&raft.raft_log, message.index, message.log_term, message.reject_hint) {
                return false;
            }
        }
        let Some(progress) = raft.mut_prs().get_mut(message.from) else { return false };
        let follower = self.known.entry(message.from).or_default();
        follower.heard = Some(self.ticks);
        progress.recent_active = true;
        match message.msg_type {
            MessageType::MsgHeartbeatResponse => {
                follower.condition = Condition::decode(message.index);
                follower.has_told_condition = true;
                if let Ok(sent) = <[u8; 4]>::try_from(&message.context[..]) {
                    let ticks = (self.ticks as u32).wrapping_sub(u32::from_le_bytes(sent));
                    follower.round_trip = ticks as usize;
                }
                // raft-rs repeats a probe, with its entries, on every answer to a heartbeat.
                progress.state != ProgressState::Probe || self.ticks >= follower.probing_until
            }
            // An acknowledgement from before it forgot has arrived late.
            MessageType::MsgAppendResponse
                if message.reject
                    && message.index <= progress.matched
                    && follower.floor.is_some_and(|floor| progress.matched < floor.index) =>
            {
                start_over(progress, last);
                false
            }
            _ => true,
        }
    }

    /// Notes, and completes, a message that is about to leave.
    pub fn say(&mut self, raft: &mut Raft<Storage>, message: &mut Message) {
        if message.msg_type == MessageType::MsgHeartbeat {
            // A follower sends the ticks back, and raft-rs ignores a context that it does not know.
            let ticks = (self.ticks as u32).to_le_bytes().to_vec();
            let context = postcard::to_extend(raft.store().history.reached(), ticks);
            message.context = context.expect("numbers serialise").into();
            message.index = everyone_has(raft);
            message.log_term = self.everyone_answering_has(raft);
        }
        let Some(progress) = raft.mut_prs().get_mut(message.to) else { return };
        match message.msg_type {
            MessageType::MsgAppend if progress.state == ProgressState::Probe => {
                let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
                if let Some(follower) = self.known.get_mut(&message.to) {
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

    pub fn floor(&self, peer: u64) -> Option<Floor> {
        self.known.get(&peer)?.floor
    }

    /// Forgets all that `peer` has said before its doubt.
    pub fn doubt(&mut self, raft: &mut Raft<Storage>, peer: u64, floor: Floor) {
        let condition = Condition { is_in_doubt: true, ..Condition::default() };
        let heard = Some(self.ticks);
        self.known
            .insert(peer, Follower { heard, condition, floor: Some(floor), ..Follower::default() });
        if let Some(progress) = raft.mut_prs().get_mut(peer) {
            start_over(progress, floor.index);
        }
    }

    pub fn answers(&self, peer: u64) -> bool {
        let heard = self.known.get(&peer).and_then(|follower| follower.heard);
        heard.is_some_and(|heard| self.ticks - heard <= ELECTION_TICKS)
    }

    /// For how many ticks it has listened for `peer` in vain.
    pub fn silence(&self, peer: u64) -> usize {
        let heard = self.known.get(&peer).and_then(|follower| follower.heard);
        self.ticks - heard.unwrap_or(self.listening_since)
    }

    pub fn round_trip(&self, peer: u64) -> usize {
        self.known.get(&peer).filter(|it| it.heard.is_some()).map_or(0, |it| it.round_trip)
    }

    pub fn condition(&self, peer: u64) -> Condition {
        self.known.get(&peer).map(|follower| follower.condition).unwrap_or_default()
    }

    /// What it has said of itself. A new leader has yet to hear that of anyone.
    pub fn told_condition(&self, peer: u64) -> Option<Condition> {
        self.known.get(&peer).filter(|it| it.has_told_condition).map(|it| it.condition)
    }

    pub fn presence(&self, raft: &Raft<Storage>, peer: u64) -> Presence {
        let (answers, matched) = (self.answers(peer), matched(raft, peer));
        let floor = self.floor(peer).map_or(0, |floor| floor.index);
        // An earlier leader may have vouched for it. If it were promoted, and restarted before it had saved that
        // it is no newcomer, it would wait for a leader that could not be elected without it.
        let may_be_new = raft.prs().conf().learners().contains(&peer)
            && !self.known.get(&peer).is_some_and(|follower| follower.has_told_condition);
        if peer == raft.id {
            Presence::CaughtUp
        } else if !answers && self.ticks - self.listening_since > ELECTION_TICKS {
            Presence::Silent
        } else if !answers || may_be_new || self.condition(peer).is_in_doubt || matched < floor {
            Presence::Unsure
        } else if matched < self.marks[0] {
            Presence::Answering
        } else {
            Presence::CaughtUp
        }
    }

    /// The followers that need a checkpoint, or lack many entries that committed a while ago.
    pub fn lagging(&self, raft: &Raft<Storage>) -> impl Iterator<Item = u64> {
        let least = self.marks[0].saturating_sub(TOLERATED_LAG).max(raft.store().base());
        let peers = raft.prs().iter().filter(|(peer, _)| **peer != raft.id);
        peers.filter(move |(_, progress)| progress.matched < least).map(|(peer, _)| *peer)
    }

    /// Whether `peer` needs nothing more of this leader.
    pub fn is_level(&self, raft: &Raft<Storage>, peer: u64) -> bool {
        matched(raft, peer) == raft.raft_log.last_index() && !self.condition(peer).is_in_doubt
    }

    /// One that has yet to have the time to answer counts too, and one that takes no entries does not.
    pub fn everyone_answering_has(&self, raft: &Raft<Storage>) -> u64 {
        let answering = raft.prs().iter().filter(|&(&peer, progress)| {
            let was_heard = self.known.get(&peer).is_some_and(|it| it.heard.is_some());
            let is_copying = was_heard && progress.matched < raft.store().base();
            let Condition { is_full, is_clogged, .. } = self.condition(peer);
            let patience = if is_copying { COPY_PATIENCE } else { ELECTION_TICKS };
            self.silence(peer) <= patience && !is_full && !is_clogged
        });
        answering.map(|(_, progress)| progress.matched).min().unwrap_or(u64::MAX)
    }
}

/// Takes out of a heartbeat how far each member has got.
pub(crate) fn take_reached(heartbeat: &mut Message) -> Option<Reached> {
    let ticks = size_of::<u32>().min(heartbeat.context.len());
    postcard::from_bytes(&heartbeat.context.split_off(ticks)).ok()
}

pub(crate) fn matched(raft: &Raft<Storage>, peer: u64) -> u64 {
    raft.prs().get(peer).map_or(0, |progress| progress.matched)
}

pub(crate) fn everyone_has(raft: &Raft<Storage>) -> u64 {
    raft.prs().iter().map(|(_, progress)| progress.matched).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::member::new_raft;
    use crate::membership::{Membership, member_id};

    fn leader() -> Raft<Storage> {
        let mut storage = Storage::default();
        storage.amend().membership = Membership::founded_by(&[1, 2, 3].map(member_id));
        let mut raft = new_raft(1, storage).unwrap();
        raft.become_candidate();
        raft.become_leader();
        raft
    }

    #[test]
    fn what_a_follower_acknowledged_before_its_doubt_is_sent_again() {
        let mut raft = leader();
        let mut followers = Followers::new(&raft);
        raft.mut_prs().get_mut(2).unwrap().matched = 1;
        followers.doubt(&mut raft, 2, Floor { nonce: 0, index: 2, round: None });
        assert_eq!(matched(&raft, 2), 0);

        // The same acknowledgement arrives once more, late.
        raft.mut_prs().get_mut(2).unwrap().matched = 1;
        let msg_type = MessageType::MsgAppendResponse;
        let rejection = Message { msg_type, from: 2, index: 1, reject: true, ..Message::default() };
        followers.hear(&mut raft, &rejection);
        assert_eq!(matched(&raft, 2), 0);
    }

    #[test]
    fn a_learner_has_not_caught_up_until_it_has_said_that_it_is_in_no_doubt() {
        let mut raft = leader();
        let old = raft.store().record().membership.clone();
        Membership { since: 1, learners: vec![member_id(4)], ..old }.adopt(&mut raft).unwrap();
        let mut followers = Followers::new(&raft);
        raft.mut_prs().get_mut(4).unwrap().matched = 1;
        for (msg_type, index, presence) in [
            (MessageType::MsgAppendResponse, 1, Presence::Unsure),
            (MessageType::MsgHeartbeatResponse, Condition::default().encode(), Presence::CaughtUp),
        ] {
            let message = Message { msg_type, from: 4, index, log_term: 1, ..Message::default() };
            followers.hear(&mut raft, &message);
            assert_eq!(followers.presence(&raft, 4), presence);
        }
    }

    #[test]
    fn an_acknowledgement_of_another_leaders_entry_does_not_count() {
        let mut raft = leader();
        let mut followers = Followers::new(&raft);

        for (index, log_term, counts) in [(1, 1, true), (1, 2, false), (2, 0, false)] {
            let msg_type = MessageType::MsgAppendResponse;
            let message = Message { msg_type, from: 2, index, log_term, ..Message::default() };
            assert_eq!(followers.hear(&mut raft, &message), counts);
        }
    }
}
