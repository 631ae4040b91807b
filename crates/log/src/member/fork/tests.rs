//! Forks that the simulation cannot bring about: those of a leader that is resumed with its memory, and long ones.

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};

use super::*;
use crate::GroupSpec;
use crate::disk::Ballot;
use crate::history::WINDOW;
use crate::member::tests::{GROUP, start};
use crate::membership::Membership;

type Node = (Member, Context);

/// The entries up to `last`, each with the term and the data that its index is given.
fn entries(last: u64, at: impl Fn(u64) -> (u64, &'static str)) -> Vec<Entry> {
    let mut log = Vec::<Entry>::new();
    for index in 1..=last {
        let mut entry = Entry { index, term: at(index).0, ..Entry::default() };
        chain::seal(&mut entry, log.last().map_or(0, chain::hash_of), at(index).1.into());
        log.push(entry);
    }
    log
}

/// Of one term, in which only the entry after `parting` has `data`.
fn history(data: &'static str, parting: u64) -> impl Fn(u64) -> (u64, &'static str) {
    move |index| (1, if index == parting + 1 { data } else { "common" })
}

fn member(me: u64, log: Vec<Entry>, committed: u64) -> Node {
    let (_, mut context) = start(0);
    context.me = member_id(me);
    let founders = Vec::from([1, 2, 3].map(member_id));
    let mut storage = crate::storage::Storage::default();
    storage.amend().membership = Membership::founded_by(&founders);
    let applied = crate::Entry::of(log[committed as usize - 1].clone()).position;
    storage.update(GROUP, Ballot { term: log[log.len() - 1].term, vote: 2 }, committed, log);
    let spec = GroupSpec { id: GROUP, founders, newcomer: false, preferred_leader: None, applied };
    let mut member = Member::start(&spec, storage, &mut context).unwrap();
    (member.doubt, context.outbox) = Default::default();
    (member, context)
}

/// Member 1, which has committed all its entries.
fn holder(last: u64, at: impl Fn(u64) -> (u64, &'static str)) -> Node {
    member(1, entries(last, at), last)
}

/// Member 2, which leads the term of its last entry, and has appended one more.
fn leader(last: u64, at: impl Fn(u64) -> (u64, &'static str)) -> Node {
    let (mut member, mut context) = member(2, entries(last, at), last);
    member.raft.term -= 1;
    member.raft.become_candidate();
    member.raft.become_leader();
    member.finish_round(&mut context).unwrap();
    (member, context)
}

/// With member 1 known to have got to `reached`.
fn drop_through((member, _): &mut Node, index: u64, reached: u64) {
    member.raft.mut_store().history.advance(0, [(1, reached)].into_iter());
    member.raft.mut_store().truncate_through(index);
}

/// Lets the two talk, and loses what is `lost`. Returns the entries that the holder has given up and kept.
fn meet_but(holder: &mut Node, leader: &mut Node, lost: fn(&Message) -> bool) -> Vec<u64> {
    let speak = |(member, context): &mut Node, to: &mut Node| {
        let update = member.take_update();
        member.saved(&update);
        member.finish_round(context).unwrap();
        let (packets, peer) = (context.outbox.take_packets(context.me), to.1.me);
        for (_, message) in
            packets.into_iter().filter(|it| it.to == peer).flat_map(|it| it.messages)
        {
            if !lost(&message) {
                to.0.receive(member.raft.id, message, &mut to.1).unwrap();
            }
        }
        update.given_up.indexes
    };
    let round = |_| {
        leader.0.raft.ping();
        speak(leader, holder);
        speak(holder, leader)
    };
    (0..8).flat_map(round).collect()
}

/// Says whether both then know of a fork.
fn meet(holder: &mut Node, leader: &mut Node) -> bool {
    assert_eq!(meet_but(holder, leader, |_| false), [0; 0]);
    assert_eq!(holder.0.fork(), leader.0.fork());
    holder.0.fork().is_some()
}

#[test]
fn a_fork_within_one_term_is_noticed() {
    for last in [5, 10, 20] {
        assert!(meet(&mut holder(10, history("saved", 2)), &mut leader(last, history("rival", 2))));
        // A leader that lacks entries of its own term has lost them.
        let is_seen =
            meet(&mut holder(10, history("saved", 2)), &mut leader(last, history("saved", 2)));
        assert_eq!(is_seen, last < 10);
    }
}

#[test]
fn a_fork_within_one_term_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it() {
    const REACHED: u64 = 1001;
    for (in_flight, lost) in [(0, 1), (100, 1), (3, 500), (1000, 40), (0, 15_000), (WINDOW / 2, 1)]
    {
        let (parting, last) = (REACHED + in_flight, REACHED + in_flight + lost);
        for (data, has_dropped) in [("saved", false), ("saved", true), ("rival", false)] {
            let mut leader = leader(20_000, history("rival", parting));
            drop_through(&mut leader, 19_000, REACHED);
            let mut holder = holder(last, history(data, parting));
            drop_through(&mut holder, if has_dropped { last } else { 1 }, last);
            assert_eq!(meet(&mut holder, &mut leader), data == "saved", "the fork goes unseen");
            let status = holder.0.status.borrow();
            assert_eq!(status.needs_checkpoint.is_some(), data == "rival");
            assert_eq!(status.is_unproven, data == "rival" && lost > WINDOW);
        }
    }
}

#[test]
fn a_fork_of_one_entry_within_one_term_is_noticed_however_far_the_holder_was_behind() {
    for parting in [1000, WINDOW - 2, 3 * WINDOW] {
        let mut leader = leader(20_000, history("rival", parting));
        drop_through(&mut leader, 19_000, 1);
        let mut holder = holder(parting + 1, history("saved", parting));
        assert_eq!(meet(&mut holder, &mut leader), parting < WINDOW);
        assert_eq!(holder.0.status.borrow().is_unproven, parting > WINDOW);
    }
}

#[test]
fn a_follower_that_is_catching_up_is_sent_no_more_than_its_window_covers() {
    let (mut member, _) = leader(20_000, history("row", 0));
    let progress = member.raft.mut_prs().get_mut(1).unwrap();
    progress.become_replicate();
    member.lead.as_mut().unwrap().replicate(&mut member.raft);
    let sent = member.raft.msgs.iter().filter(|it| it.to == 1).map(|it| it.entries.len() as u64);
    assert_eq!(sent.sum::<u64>(), WINDOW / 2);
}

#[test]
fn a_fork_within_one_term_is_noticed_after_the_holder_has_been_replaced() {
    for dropped_before in [1, 1000] {
        let mut leader = leader(2000, history("rival", 9));
        drop_through(&mut leader, dropped_before, 9);
        let store = leader.0.raft.mut_store();
        store.history.advance(dropped_before, [2, 3, 4].map(|it| (it, 2000)).into_iter());
        store.truncate_through(2000);
        let verdict = |data| leader.0.judge(&holder(10, history(data, 9)).0.fingerprint());
        assert_eq!(["saved", "rival"].map(verdict), [Verdict::Forked, Verdict::Has(LogIndex(10))]);
    }
}

#[test]
fn a_fork_is_noticed_however_many_elections_the_holder_has_missed() {
    for elections in [10, 5000, 40_000] {
        for held in [9, 10] {
            let mut leader = leader(9 + elections, |index| (index.saturating_sub(8).max(1), ""));
            drop_through(&mut leader, 9 + elections, 9);
            assert_eq!(meet(&mut holder(held, |_| (1, "")), &mut leader), held == 10);
        }
    }
}

#[test]
fn nothing_is_appended_or_acknowledged_across_a_fork_even_if_every_fingerprint_is_lost() {
    for (last, committed) in [(10, 10), (10, 2), (20, 20), (21, 21), (25, 21)] {
        let mut holder = member(1, entries(last, history("saved", 2)), committed);
        let mut leader = leader(20, history("rival", 2));
        meet_but(&mut holder, &mut leader, |it| matches!(it, Message::Note(_)));
        assert_eq!(holder.0.raft.raft_log.last_index(), last);
        assert_eq!(crate::followers::matched(&leader.0.raft, 1), 0);
        assert!(holder.0.fork().is_some());
    }
}

#[test]
fn an_append_of_another_history_stops_the_group_only_once_that_has_committed() {
    for (data, commit, last, is_fork) in
        [("rival", 20, 10, true), ("rival", 2, 10, false), ("saved", 20, 20, false)]
    {
        let (mut holder, mut context) = holder(10, history("saved", 2));
        let mut append = RaftMessage { from: 2, to: 1, term: 1, commit, ..Default::default() };
        (append.msg_type, append.index, append.log_term) = (MessageType::MsgAppend, 10, 1);
        append.entries = entries(20, history(data, 2)).split_off(10).into();
        chain::add_hash(&leader(20, history(data, 2)).0.raft.raft_log, &mut append);
        holder.receive(2, Message::Raft(append.into()), &mut context).unwrap();
        assert_eq!((holder.raft.raft_log.last_index(), holder.fork().is_some()), (last, is_fork));
    }
}

#[test]
fn an_acknowledgement_of_another_entry_at_the_same_position_does_not_count() {
    for data in ["saved", "rival"] {
        let (mut leader, mut context) = leader(20, history("rival", 2));
        let msg_type = MessageType::MsgAppendResponse;
        let mut ack = RaftMessage { msg_type, from: 1, to: 2, term: 1, ..Default::default() };
        (ack.index, ack.log_term) = (10, 1);
        chain::add_hash(&holder(10, history(data, 2)).0.raft.raft_log, &mut ack);
        leader.receive(1, Message::Raft(ack.into()), &mut context).unwrap();
        assert_eq!(crate::followers::matched(&leader.raft, 1) == 10, data == "rival");
    }
}

/// It would otherwise answer without a write that it has confirmed, until the next one takes that entry's place.
#[test]
fn a_leader_that_is_resumed_with_its_memory_stops_at_a_follower_that_has_its_lost_entry() {
    for held in [10, 11, 12] {
        let mut holder = member(1, entries(held, history("row", 0)), 9);
        assert_eq!(meet(&mut holder, &mut leader(10, history("row", 0))), held > 10);
    }
}

/// If the other holder goes back in time, this one takes the write for one that never committed.
#[test]
fn a_holder_that_is_killed_as_soon_as_a_write_is_saved_keeps_it_when_it_is_overwritten() {
    for base in [1, 15] {
        let mut holder = member(1, entries(12, history("saved", 10)), 5);
        let mut leader = leader(20, |index| (1 + index / 11, "common"));
        drop_through(&mut leader, base, 8);
        let mut kept = meet_but(&mut holder, &mut leader, |_| false);
        assert!(!holder.0.status.borrow().is_unproven);
        holder.0.restore(leader.0.position(20)).unwrap();
        kept.extend(holder.0.take_update().given_up.indexes);
        assert_eq!(kept, [11, 12]);
    }
}

#[test]
fn a_former_voter_that_alone_has_the_floor_shows_that_it_has_the_rest_too() {
    let mut behind = holder(10, history("row", 0));
    let mut keeper = member(2, entries(20, history("row", 0)), 20);
    let rest = Membership { since: 15, term: 1, ..Membership::founded_by(&[1, 3].map(member_id)) };
    rest.adopt(&mut keeper.0.raft).unwrap();
    drop_through(&mut keeper, 20, 10);
    behind.0.doubt = Some(crate::doubt::Doubt::new(7));
    for (peer, report) in [(2, keeper.0.report(&keeper.1)), (3, behind.0.report(&behind.1))] {
        behind.0.reported(peer, 7, report, &mut behind.1);
    }
    assert!(!meet(&mut behind, &mut keeper));
    let status = behind.0.status.borrow();
    assert_eq!((status.needs_checkpoint, status.is_unproven), (Some(LogIndex(20)), false));
}

#[test]
fn a_floor_that_no_report_has_committed_calls_for_a_checkpoint_only_after_a_second_survey() {
    let (mut behind, mut context) = holder(10, history("row", 0));
    let mut report = behind.report(&context);
    (report.membership.since, report.membership.term) = (15, 1);
    behind.doubt = Some(crate::doubt::Doubt::new(7));
    [2, 3].into_iter().for_each(|peer| behind.reported(peer, 7, report.clone(), &mut context));
    for wanted in [None, Some(15)] {
        behind.doubt.as_mut().unwrap().is_surveying = true;
        behind.survey(false, &mut context);
        assert_eq!(behind.leaders_base, wanted);
    }
}

/// A known issue: such a replica is set aside, although the group has all of it.
#[test]
#[should_panic(expected = "Unknown")]
fn a_member_is_vouched_for_although_format_12_kept_no_hashes_of_what_it_dropped() {
    let (holder, mut leader) = (holder(10, history("saved", 2)), leader(20, history("saved", 2)));
    drop_through(&mut leader, 15, 10);
    leader.0.raft.mut_store().history = Default::default();
    assert_eq!(leader.0.judge(&holder.0.fingerprint()), Verdict::Has(LogIndex(10)));
}
