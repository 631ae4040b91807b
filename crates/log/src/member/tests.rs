//! Rules whose loss needs so rare a coincidence that the simulation does not notice it.

use raft::eraftpb::MessageType::{MsgHeartbeat, MsgRequestPreVote};
use raft::eraftpb::{Entry, Message as RaftMessage};
use rand::SeedableRng;

use super::*;
use crate::membership::{Membership, member_id};
use crate::packet::{Message, Note};

const GROUP: PartitionId = PartitionId(1);

/// Member 1 of three, with two entries of term 1 of which it does not know the fate.
fn start(reboots: u64) -> (Member, Context) {
    let founders = Vec::from([1, 2, 3].map(member_id));
    let mut storage = Storage::default();
    storage.amend().membership = Membership::founded_by(&founders);
    let entries = [1, 2].map(|index| Entry { index, term: 1, ..Entry::default() });
    storage.update(GROUP, Ballot { term: 1, vote: 2 }, 0, entries.into());
    let mut context = Context {
        me: member_id(1),
        options: Options::default(),
        rng: SmallRng::seed_from_u64(0),
        outbox: Outbox::default(),
        receipts: Receipts::new(0, None),
        lineage: Lineage::default(),
        roll_call: RollCall::default(),
        reboots: Reboots { count: reboots, doubted: reboots, bound: None },
        emptied: BTreeSet::new(),
        health: Health::default(),
        detector: Default::default(),
        ticks: 0,
        uncommitted_bytes: 0,
    };
    let applied = LogPosition::default();
    let spec = GroupSpec { id: GROUP, founders, newcomer: false, preferred_leader: None, applied };
    let member = Member::start(&spec, storage, &mut context).unwrap();
    context.outbox = Outbox::default();
    (member, context)
}

/// Has member 2 say something, and returns the answers.
fn tell((member, context): &mut (Member, Context), message: Message) -> Vec<Message> {
    member.receive(2, message, context).unwrap();
    member.finish_round(context).unwrap();
    let packets = context.outbox.take_packets(context.me);
    packets.into_iter().flat_map(|packet| packet.messages).map(|(_, message)| message).collect()
}

fn raft(msg_type: MessageType, term: u64, commit: u64) -> Message {
    let message = RaftMessage { msg_type, from: 2, to: 1, term, commit, ..Default::default() };
    Message::Raft(Box::new(RaftMessage { index: 2, log_term: 1, ..message }))
}

#[test]
fn a_member_that_may_have_forgotten_a_later_term_confirms_no_fence() {
    let question = || Message::Note(Note::Confirm { term: 1, round: 1 });
    assert_eq!(tell(&mut start(0), question()).len(), 1);
    assert_eq!(tell(&mut start(1), question()), []);
}

#[test]
fn a_member_in_doubt_commits_nothing_on_the_strength_of_what_it_once_acknowledged() {
    let mut member = start(1);
    let nonce = member.0.doubt.as_ref().unwrap().nonce;
    let floor = LogPosition { index: LogIndex(9), term: Term(3) };
    tell(&mut member, Message::Note(Note::Vouch { nonce, floor }));
    tell(&mut member, raft(MsgHeartbeat, 3, 2));
    assert_eq!((member.0.raft.leader_id, member.0.raft.raft_log.committed), (2, 0));
}

#[test]
fn a_pre_vote_is_granted_only_from_the_term_before_it() {
    let mut member = start(0);
    assert_eq!(tell(&mut member, raft(MsgRequestPreVote, 2, 0)).len(), 1);
    assert_eq!(tell(&mut member, raft(MsgRequestPreVote, 9, 0)), []);
    assert_eq!(member.0.take_update().record.ballot.term, 8);
}

/// A member that has committed so many entries of term 1, which all have `data`.
fn with_history(me: u64, entries: u64, data: &'static str) -> (Member, Context) {
    let (_, mut context) = start(0);
    context.me = member_id(me);
    let founders = Vec::from([1, 2, 3].map(member_id));
    let mut storage = Storage::default();
    storage.amend().membership = Membership::founded_by(&founders);
    let entry = |index| Entry { index, term: 1, data: data.into(), ..Entry::default() };
    storage.update(GROUP, Ballot { term: 1, vote: 2 }, entries, (1..=entries).map(entry).collect());
    let applied = LogPosition { index: LogIndex(entries), term: Term(1) };
    let spec = GroupSpec { id: GROUP, founders, newcomer: false, preferred_leader: None, applied };
    (Member::start(&spec, storage, &mut context).unwrap(), context)
}

/// Has member 1 hear a heartbeat of member 2's, and says whether it knows of a fork once they have compared.
fn meet(mut one: (Member, Context), (mut other, mut context): (Member, Context)) -> bool {
    let is_note = |message: &Message| matches!(message, Message::Note(_));
    for note in tell(&mut one, raft(MsgHeartbeat, 1, 0)).into_iter().filter(is_note) {
        other.receive(1, note, &mut context).unwrap();
    }
    for packet in
        context.outbox.take_packets(context.me).into_iter().filter(|it| it.to == member_id(1))
    {
        packet.messages.into_iter().for_each(|(_, message)| _ = tell(&mut one, message));
    }
    one.0.fork().is_some()
}

#[test]
fn a_fork_within_one_term_is_noticed() {
    for entries in [5, 10, 20] {
        assert!(meet(with_history(1, 10, "saved"), with_history(2, entries, "rival")));
        assert!(!meet(with_history(1, 10, "saved"), with_history(2, entries, "saved")));
    }
}

/// A known issue. Nothing is left of the leader's entry at that position but its term.
#[test]
#[should_panic(expected = "the fork goes unseen")]
fn a_fork_within_one_term_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it() {
    let mut leader = with_history(2, 20, "rival");
    leader.0.raft.mut_store().truncate_through(15);
    let mut holder = with_history(1, 10, "saved");
    let snapshot = raft::Storage::snapshot(leader.0.raft.store(), 0, 1).unwrap();
    let mut message = RaftMessage { from: 2, to: 1, term: 1, ..Default::default() };
    (message.msg_type, message.snapshot) = (MessageType::MsgSnapshot, Some(snapshot).into());
    tell(&mut holder, Message::Raft(Box::new(message)));
    assert!(holder.0.fork().is_some() || meet(holder, leader), "the fork goes unseen");
}

#[test]
fn a_member_that_starts_after_the_roll_call_has_ended_skips_terms_too() {
    let (mut member, mut context) = start(0);
    let last = crate::lineage::RunMark { run: 1, batches: 1 };
    context.lineage = Lineage::new(2, crate::lineage::Record { last, ..Default::default() });
    [2, 3].into_iter().for_each(|peer| context.roll_call.call(member_id(peer)));
    while !context.roll_call.tick() {}
    member.begin(&mut context);
    assert!(member.raft.term > 1);
}
