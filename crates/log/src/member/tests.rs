//! Rules whose loss needs so rare a coincidence that the simulation does not notice it.

use raft::eraftpb::MessageType::{MsgHeartbeat, MsgRequestPreVote};
use raft::eraftpb::{Entry, Message as RaftMessage};
use rand::SeedableRng;

use super::*;
use crate::membership::{Membership, member_id};
use crate::packet::{Message, Note};

pub(super) const GROUP: PartitionId = PartitionId(1);

/// Member 1 of three, with two entries of term 1 of which it does not know the fate.
pub(super) fn start(reboots: u64) -> (Member, Context) {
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
        lineage: SharedLineage::default(),
        last_old_group: None,
        check_in: CheckIn::default(),
        reboots: Reboots { count: reboots, doubted: reboots, bound: None },
        emptied: BTreeSet::new(),
        overdue: Vec::new(),
        health: Health::default(),
        detector: Default::default(),
        ticks: 0,
        uncommitted_bytes: 0,
        tail_allowance: u64::MAX,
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

/// Member 2's second entry is of term 2, and its log ends at this index of this term.
fn fetched(term: u64, index: u64) -> Message {
    let last = LogPosition { index: LogIndex(index), term: Term(term) };
    let mut append =
        RaftMessage { from: 2, to: 1, term: 5, index: 1, log_term: 1, ..Default::default() };
    append.msg_type = MessageType::MsgAppend;
    append.entries.push(Entry { index: 2, term: 2, ..Entry::default() });
    append.context = postcard::to_stdvec(&last).unwrap().into();
    Message::Raft(Box::new(append))
}

#[test]
fn only_a_more_advanced_log_overwrites_entries_and_no_leader_that_was_told_of_them_is_heard_again()
{
    let mut member = start(1);
    member.0.raise_term(5);
    for (message, last_term, term) in [(fetched(1, 2), 1, 5), (fetched(2, 2), 2, 6)] {
        tell(&mut member, message);
        assert_eq!((member.0.raft.raft_log.last_term(), member.0.raft.term), (last_term, term));
    }
}

#[test]
fn a_member_that_has_its_mark_casts_no_second_vote_in_a_term_that_it_has_forgotten() {
    let mut member = start(0);
    member.0.doubt = Some(Doubt::new(7));
    let report = crate::doubt::Report { term: 4, ..member.0.report(&member.1) };
    for peer in [2, 3] {
        member.0.reported(peer, 7, report.clone(), &mut member.1);
    }
    member.0.finish_round(&mut member.1).unwrap();
    for (term, vote) in [(4, 1), (5, 2)] {
        tell(&mut member, raft(MessageType::MsgRequestVote, term, 0));
        assert_eq!(member.0.ballot(), Ballot { term, vote });
    }
}

#[test]
fn a_pre_vote_is_granted_only_from_the_term_before_it() {
    let mut member = start(0);
    assert_eq!(tell(&mut member, raft(MsgRequestPreVote, 2, 0)).len(), 1);
    assert_eq!(tell(&mut member, raft(MsgRequestPreVote, 9, 0)), []);
    assert_eq!(member.0.take_update().record.ballot.term, 8);
}
