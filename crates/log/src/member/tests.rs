//! Rules whose loss needs so rare a coincidence that the simulation does not notice it.

use raft::eraftpb::MessageType::{MsgHeartbeat, MsgRequestPreVote};
use raft::eraftpb::{Entry, Message as RaftMessage};
use rand::SeedableRng;

use super::*;
use crate::budget::{Budget, Reply};
use crate::membership::{Membership, member_id};
use crate::packet::{Message, Note};
use crate::terms::{Fingerprint, MOST_TERMS, sampled_indexes};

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
    with_log(me, entries, |_| (1, data))
}

/// A member that has committed so many entries, each with the term and the data that its index is given.
fn with_log(me: u64, entries: u64, at: impl Fn(u64) -> (u64, &'static str)) -> (Member, Context) {
    let (_, mut context) = start(0);
    context.me = member_id(me);
    let founders = Vec::from([1, 2, 3].map(member_id));
    let mut storage = Storage::default();
    storage.amend().membership = Membership::founded_by(&founders);
    let entry =
        |index| Entry { index, term: at(index).0, data: at(index).1.into(), ..Entry::default() };
    let term = at(entries).0;
    storage.update(GROUP, Ballot { term, vote: 2 }, entries, (1..=entries).map(entry).collect());
    let applied = LogPosition { index: LogIndex(entries), term: Term(term) };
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

fn drop_through((member, _): &mut (Member, Context), index: u64, shared: u64) {
    member.raft.mut_store().note_shared(shared);
    member.raft.mut_store().truncate_through(index);
}

/// Has member 2 ask member 1 for a checkpoint, and says whether that stops the group.
fn forks_at_checkpoint(mut holder: (Member, Context), (leader, _): &(Member, Context)) -> bool {
    let snapshot = raft::Storage::snapshot(leader.raft.store(), 0, 1).unwrap();
    let mut message = RaftMessage { from: 2, to: 1, term: leader.raft.term, ..Default::default() };
    (message.msg_type, message.snapshot) = (MessageType::MsgSnapshot, Some(snapshot).into());
    tell(&mut holder, Message::Raft(Box::new(message)));
    assert_eq!(holder.0.fork().is_some(), holder.0.leaders_base.is_none());
    holder.0.fork().is_some()
}

fn fingerprint((member, _): &(Member, Context)) -> Fingerprint {
    let last = member.position(member.raft.raft_log.committed);
    let samples = sampled_indexes(last.index.0).filter_map(|it| member.raft.store().sample_at(it));
    Fingerprint { last, samples: samples.collect() }
}

#[test]
fn a_fork_within_one_term_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it() {
    const SHARED: u64 = 1001;
    let history = |data, until| move |index| (1, if index > until { data } else { "common" });
    for (in_flight, lost) in [(0, 1), (100, 1), (3, 500), (1000, 40), (0, 15_000)] {
        let (parting, last) = (SHARED + in_flight, SHARED + in_flight + lost);
        let mut leader = with_log(2, 20_000, history("rival", parting));
        drop_through(&mut leader, 19_000, SHARED);
        for (data, has_dropped) in [("saved", false), ("saved", true), ("rival", false)] {
            let mut holder = with_log(1, last, history(data, parting));
            drop_through(&mut holder, if has_dropped { last } else { 1 }, 1);
            assert_eq!(leader.0.may_lack(&fingerprint(&holder)), data == "saved");
            assert_eq!(
                forks_at_checkpoint(holder, &leader),
                data == "saved",
                "the fork goes unseen"
            );
        }
    }
}

#[test]
fn a_fork_within_one_term_is_noticed_after_the_holder_has_been_replaced() {
    let mut leader = with_history(2, 2000, "rival");
    drop_through(&mut leader, 1000, 9);
    drop_through(&mut leader, 2000, 2000);
    assert!(leader.0.may_lack(&fingerprint(&with_history(1, 10, "saved"))));
    assert!(!leader.0.may_lack(&fingerprint(&with_history(1, 10, "rival"))));
}

#[test]
fn a_fork_within_one_term_is_noticed_if_the_holder_was_replaced_before_any_entry_was_dropped() {
    let mut leader = with_history(2, 100, "rival");
    let store = leader.0.raft.mut_store();
    store.note_shared(9);
    let successors = Membership::founded_by(&[2, 3, 4].map(member_id));
    let change = Membership { since: 101, term: 1, ..successors }.to_entry();
    store.update(
        GROUP,
        Ballot { term: 1, vote: 2 },
        101,
        vec![Entry { index: 101, term: 1, ..change }],
    );
    store.take_change(101).unwrap();
    drop_through(&mut leader, 101, 101);
    assert!(leader.0.may_lack(&fingerprint(&with_history(1, 10, "saved"))));
    assert!(!leader.0.may_lack(&fingerprint(&with_history(1, 10, "rival"))));

    leader.0.raft.mut_store().note_shared(101);
    assert_eq!(leader.0.raft.store().record().shared, 101);
}

/// A known issue. No sample lies between the entry at which the histories part and the holder's last.
#[test]
#[should_panic(expected = "the fork goes unseen")]
fn a_fork_of_one_entry_within_one_term_is_noticed_however_far_the_holder_was_behind() {
    let mut leader = with_log(2, 2000, |index| (1, if index > 1000 { "rival" } else { "common" }));
    drop_through(&mut leader, 1900, 1);
    let holder = with_log(1, 1001, |index| (1, if index > 1000 { "saved" } else { "common" }));
    assert!(forks_at_checkpoint(holder, &leader), "the fork goes unseen");
}

/// Makes a member the leader of the term that it is in.
fn resume_as_leader((member, context): &mut (Member, Context)) {
    member.raft.term -= 1;
    member.raft.become_candidate();
    member.raft.become_leader();
    member.finish_round(context).unwrap();
    save(member);
}

fn save(member: &mut Member) -> Update {
    let update = member.take_update();
    member.saved(&update);
    update
}

fn acknowledgement(term: u64, index: u64) -> Message {
    let (msg_type, log_term) = (MessageType::MsgAppendResponse, term);
    let message = RaftMessage { msg_type, from: 2, to: 1, term, ..Default::default() };
    Message::Raft(Box::new(RaftMessage { index, log_term, ..message }))
}

/// The samples that members exchange when they meet are sent once, and may be lost.
#[test]
fn no_append_is_taken_on_top_of_another_history_of_the_same_term() {
    for (data, after, commit) in [5, 10]
        .into_iter()
        .flat_map(|after| [("rival", after, 20), ("rival", after, 5), ("saved", after, 20)])
    {
        let (mut leader, mut holder) = (with_history(2, 20, data), with_history(1, 10, "saved"));
        resume_as_leader(&mut leader);
        let entry = |index| Entry { index, term: 1, data: data.into(), ..Entry::default() };
        let mut append = RaftMessage { from: 2, to: 1, term: 1, commit, ..Default::default() };
        (append.msg_type, append.index, append.log_term) = (MessageType::MsgAppend, after, 1);
        append.entries = (after + 1..=20).map(entry).collect();
        leader.0.lead.as_mut().unwrap().followers.say(&mut leader.0.raft, &mut append);
        tell(&mut holder, Message::Raft(Box::new(append)));
        // Raft answers an append that begins among committed entries by saying where those end.
        let is_taken = data == "saved" && after == 10;
        assert_eq!(holder.0.raft.raft_log.last_index(), if is_taken { 20 } else { 10 });
        let is_rival_committed = data == "rival" && commit >= after;
        assert_eq!(holder.0.fork().is_some(), is_rival_committed);
    }
}

#[test]
fn a_leader_whose_follower_has_more_of_its_term_than_itself_stops_the_group() {
    for (acknowledged, is_fork) in [(11, false), (12, true)] {
        let mut leader = with_history(1, 10, "rival");
        resume_as_leader(&mut leader);
        tell(&mut leader, acknowledgement(1, acknowledged));
        assert_eq!(leader.0.fork().is_some(), is_fork);
    }
}

/// It would otherwise answer without a write that it has confirmed, until the next one takes that entry's place.
#[test]
fn a_leader_that_is_resumed_with_its_memory_stops_at_a_follower_that_has_its_lost_entry() {
    for (held, is_fork) in [(11, false), (12, true)] {
        let (mut leader, mut holder) = (with_history(2, 10, "row"), with_history(1, 10, "row"));
        resume_as_leader(&mut leader);
        let data = |index| if index == 11 { "" } else { "row" }.into();
        let entry = |index| Entry { index, term: 1, data: data(index), ..Entry::default() };
        holder.0.raft.raft_log.append(&Vec::from_iter((11..=held).map(entry)));
        save(&mut holder.0);
        for answer in tell(&mut holder, raft(MsgHeartbeat, 1, 0)) {
            leader.0.receive(1, answer, &mut leader.1).unwrap();
        }
        assert_eq!(leader.0.fork().is_some(), is_fork);
    }
}

/// A member that has dropped the entries of so many terms since entry 9, the last that everyone had.
fn after_elections(count: u64) -> (Member, Context) {
    let mut leader = with_log(2, 9 + count, |index| (index.saturating_sub(8).max(1), ""));
    drop_through(&mut leader, 9 + count, 9);
    leader
}

#[test]
fn a_fork_is_noticed_however_many_elections_the_holder_has_missed() {
    for elections in [10, 5000, 2 * MOST_TERMS as u64] {
        let leader = after_elections(elections);
        assert!(forks_at_checkpoint(with_history(1, 10, ""), &leader));
        let is_too_long = elections > MOST_TERMS as u64;
        assert_eq!(forks_at_checkpoint(with_history(1, 9, ""), &leader), is_too_long);
    }
}

#[test]
fn a_replaced_holder_is_not_told_that_entries_are_there_whose_terms_are_forgotten() {
    for (elections, is_forgotten) in [(1000, false), (5000, true)] {
        let mut leader = with_log(2, 9 + elections, |index| (index.saturating_sub(8).max(1), ""));
        drop_through(&mut leader, 9 + elections, 9 + elections);
        assert!(leader.0.may_lack(&fingerprint(&with_history(1, 10, ""))));
        assert_eq!(leader.0.may_lack(&fingerprint(&with_history(1, 9, ""))), is_forgotten);
    }
}

/// A known issue. If the other holder goes back in time, this one takes the write for one that never committed.
#[test]
#[should_panic(expected = "it would be overwritten without a word")]
fn a_holder_that_is_killed_as_soon_as_a_write_is_saved_knows_that_it_was() {
    let mut leader = with_history(1, 10, "earlier");
    resume_as_leader(&mut leader);
    tell(&mut leader, acknowledgement(1, 11));
    let (reply, mut outcome) = Reply::new(Budget::new(1).take(0).unwrap());
    leader.0.request(Term(1), Request::Propose("write".into(), reply), &mut leader.1);
    let (index, on_disk) = (0..10)
        .find_map(|_| {
            let on_disk = save(&mut leader.0).record;
            tell(&mut leader, acknowledgement(1, on_disk.last));
            Some((outcome.try_recv().ok()?.unwrap(), on_disk))
        })
        .unwrap();
    assert!(on_disk.commit >= index.0, "it would be overwritten without a word");
}
