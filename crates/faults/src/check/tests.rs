//! Hand-made histories: each bad one is caught, and each odd but legal one passes.

use std::ops::Range;

use super::Violation::*;
use super::*;
use crate::history::*;
use crate::lanes::{Cell, Lane, Scope, Seen, Statement};

/// Each lane has a cell, and so perhaps a partition, of its own.
fn cell(lane: Lane) -> Cell {
    Cell(lane as u8, 0)
}

fn call(time: Range<u64>) -> Call {
    let (start, end) = (time.start * SECOND, time.end * SECOND);
    Call { start, end, connection: start, node: 1, ..Call::default() }
}

fn write(time: Range<u64>, lane: Lane, number: u32) -> Write {
    let statement = Statement { lane, number, cells: vec![cell(lane)], ballast: 0, spoiled: false };
    Write { statement, via: Via::Insert, call: call(time) }
}

fn failed(code: &str, mut write: Write) -> Write {
    write.call.failure = Some(Failure { code: Some(code.into()), message: String::new() });
    write
}

/// A fresh read of lanes 0 and 1 that finds these receipts in each.
fn read(time: Range<u64>, stamp: i64, receipts: [u64; 2]) -> Read {
    let seen = |(lane, receipts): (Lane, u64)| {
        let registers = [receipts.checked_ilog2(); 2];
        (lane, cell(lane), Seen { receipts: [receipts; 2], registers, ballast: None })
    };
    let seen = (0..).zip(receipts).filter(|(_, receipts)| *receipts != 0).map(seen).collect();
    let scope = Scope { lanes: vec![0, 1], ..Scope::default() };
    let answer = Answer { stamp: Some(stamp), seen, strange: Vec::new() };
    Read { question: Question { scope, ..Question::default() }, answer, call: call(time) }
}

fn with<T>(mut thing: T, change: impl FnOnce(&mut T)) -> T {
    change(&mut thing);
    thing
}

fn at(snapshot: Snapshot, read: Read) -> Read {
    with(read, |read| read.question.snapshot = snapshot)
}

fn violations_among(events: impl IntoIterator<Item = Event>) -> Vec<Violation> {
    let history: Vec<_> = events.into_iter().chain([Event::Recovered { at: 0 }]).collect();
    check(&history).violations.into_keys().filter(|violation| *violation != Vacuous).collect()
}

fn violations<const W: usize, const R: usize>(
    writes: [Write; W],
    reads: [Read; R],
) -> Vec<Violation> {
    violations_among(writes.map(Event::Write).into_iter().chain(reads.map(Event::Read)))
}

#[test]
fn a_write_may_be_seen_or_not_while_it_is_under_way() {
    assert_eq!(violations([write(1..9, 0, 0)], [read(2..3, 5, [0, 0]), read(4..5, 6, [1, 0])]), []);
}

#[test]
fn an_unknown_write_may_land_long_after_or_never() {
    let writes = [failed("40003", write(1..2, 0, 0)), failed("40003", write(1..2, 1, 0))];
    assert_eq!(violations(writes, [read(3..4, 5, [0, 0]), read(8..9, 6, [1, 0])]), []);
}

#[test]
fn a_fresh_read_must_have_what_was_acknowledged_before_it() {
    let blind = read(3..4, 5, [0, 0]);
    assert_eq!(violations([write(1..2, 0, 0)], [blind.clone()]), [MissedWrite]);
    let last = with(blind.clone(), |read| read.call.role = Role::Auditor);
    assert_eq!(violations([write(1..2, 0, 0)], [last]), [LostWrite]);
    let elsewhere = with(blind, |read| read.question.scope.site = Some(1));
    assert_eq!(violations([write(1..2, 0, 0)], [elsewhere]), []);
}

#[test]
fn a_later_correction_does_not_hide_a_lost_write() {
    let writes = [write(1..2, 0, 0), write(3..4, 0, 1)];
    assert!(violations(writes, [read(5..6, 5, [0b10, 0])]).contains(&MissedWrite));
}

#[test]
fn an_unknown_write_that_was_seen_must_stay() {
    let reads = [read(3..4, 5, [1, 0]), read(5..6, 6, [0, 0])];
    assert_eq!(violations([failed("40003", write(1..2, 0, 0))], reads), [MissedWrite, TwoAnswers]);
}

#[test]
fn a_refused_write_is_never_seen_unless_another_attempt_was_not_refused() {
    let (refused, seen) = (failed("57P03", write(3..4, 0, 0)), read(5..6, 5, [1, 0]));
    assert_eq!(violations([refused.clone()], [seen.clone()]), [RefusedButVisible]);
    assert_eq!(violations([failed("40003", write(1..2, 0, 0)), refused], [seen]), []);
}

#[test]
fn rows_that_nobody_had_sent_are_caught() {
    assert_eq!(violations([], [read(1..2, 5, [1, 0])]), [StrangeRow]);
    assert_eq!(violations([write(3..4, 0, 0)], [read(1..2, 5, [1, 0])]), [StrangeRow]);
    let odd = with(read(1..2, 5, [0, 0]), |read| read.answer.strange.push("?".into()));
    assert_eq!(violations([], [odd]), [StrangeRow]);
}

#[test]
fn a_write_is_seen_whole_and_its_correction_stays() {
    let broken = |change: fn(&mut Seen)| {
        let read = with(read(5..6, 5, [0b11, 0]), |read| change(&mut read.answer.seen[0].2));
        violations([write(1..2, 0, 0), write(3..4, 0, 1)], [read])
    };
    assert_eq!(broken(|seen| seen.receipts[1] = 0b01), [TornWrite]);
    assert_eq!(broken(|seen| seen.registers[1] = Some(0)), [TornWrite]);
    assert_eq!(broken(|seen| seen.registers = [None; 2]), [TornWrite]);
    assert_eq!(broken(|seen| seen.registers = [Some(0); 2]), [CorrectionUndone]);
}

#[test]
fn a_statement_is_seen_in_all_its_partitions_or_in_none() {
    let second = Cell(7, 0);
    let wide = || [with(write(1..9, 0, 0), |write| write.statement.cells.push(second))];
    let half = read(2..3, 5, [1, 0]);
    assert_eq!(violations(wide(), [half.clone()]), [TornWrite]);
    for (at, expected) in [(SECOND, &[TornWrite][..]), (2 * SECOND, &[])] {
        let history =
            [Event::Write(wide()[0].clone()), Event::Upgraded { at }, Event::Read(half.clone())];
        assert_eq!(violations_among(history), expected);
    }
    for (accepted, is_torn) in [(None, true), (Some(2 * SECOND), false)] {
        let recovery =
            Recovery { start: SECOND, end: SECOND, kept_before: 0, emptied: 0, accepted };
        let events = [Event::Write(wide()[0].clone()), Event::ForcedRecovery(recovery)];
        let found = violations_among(events.into_iter().chain([Event::Read(half.clone())]));
        assert_eq!(found.contains(&TornWrite), is_torn);
    }
    let one_site = with(half.clone(), |read| read.question.scope.site = Some(0));
    assert_eq!(violations(wide(), [one_site]), []);
    let seen = half.answer.seen[0].2.clone();
    let whole = with(half, |read| read.answer.seen.push((0, second, seen)));
    assert_eq!(violations(wide(), [whole]), []);
}

#[test]
fn ballast_is_all_there_and_has_one_sum() {
    let bulk = || [with(write(1..2, 0, 0), |write| write.statement.ballast = 10)];
    let totals = |ballast| {
        with(read(3..4, 5, [1, 0]), |read| {
            (read.question.form, read.answer.seen[0].2.ballast) = (Form::Totals, Some(ballast));
        })
    };
    assert_eq!(violations(bulk(), [totals((10, 7)), totals((10, 7))]), []);
    assert_eq!(violations(bulk(), [totals((9, 7))]), [TornWrite]);
    assert_eq!(violations(bulk(), [totals((10, 7)), totals((10, 8))]), [TwoAnswers]);
}

#[test]
fn one_snapshot_has_one_answer() {
    let again =
        |receipts| [read(2..3, 5, [0, 0]), at(Snapshot::Pinned(5), read(8..9, 5, receipts))];
    assert_eq!(violations([write(1..4, 0, 0)], again([0, 0])), []);
    assert_eq!(violations([write(1..4, 0, 0)], again([1, 0])), [TwoAnswers]);
}

#[test]
fn a_snapshot_with_a_later_write_has_the_earlier_ones() {
    let in_turn = || [write(2..3, 0, 0), write(4..5, 1, 0)];
    assert_eq!(violations(in_turn(), [read(1..9, 5, [0, 1])]), [NotACut]);
    assert_eq!(violations([write(2..5, 0, 0), write(4..6, 1, 0)], [read(1..9, 5, [0, 1])]), []);
    // No one read need show both.
    let only = |lane, read| with(read, |read: &mut Read| read.question.scope.lanes = vec![lane]);
    let apart = [only(0, read(1..9, 6, [0, 0])), only(1, read(1..9, 5, [0, 1]))];
    assert_eq!(violations(in_turn(), apart), [NotACut]);
}

#[test]
fn a_stale_read_keeps_its_bound_and_its_connections_writes() {
    let stale = |bound| at(Snapshot::Stale(bound), read(6..7, 5, [0, 0]));
    assert_eq!(violations([write(1..2, 0, 0)], [stale(5)]), []);
    assert_eq!(violations([write(1..2, 0, 0)], [stale(3)]), [TooStale]);
    let own = with(stale(5), |read| read.call.connection = call(1..2).connection);
    assert_eq!(violations([write(1..2, 0, 0)], [own]), [TooStale]);
}

#[test]
fn stamps_go_back_only_where_that_was_asked_for() {
    let (first, second) = (read(1..2, 9, [0, 0]), read(3..4, 8, [0, 0]));
    assert_eq!(violations([], [first.clone(), second.clone()]), [WrongStamp]);
    assert_eq!(violations([], [at(Snapshot::Pinned(7), second.clone())]), [WrongStamp]);
    let stale = at(Snapshot::Stale(5), second);
    assert_eq!(violations([], [first.clone(), stale.clone()]), []);
    let same_connection = with(stale, |read| read.call.connection = first.call.connection);
    assert_eq!(violations([], [first, same_connection]), [WrongStamp]);
}

#[test]
fn errors_are_the_documented_ones() {
    let spoiled = with(write(1..2, 0, 0), |write| write.statement.spoiled = true);
    assert_eq!(violations([failed("XX000", write(1..2, 0, 0))], []), [UndocumentedError]);
    assert_eq!(violations([failed("23502", write(1..2, 0, 0))], []), [UndocumentedError]);
    assert_eq!(violations([failed("23502", spoiled.clone())], []), []);
    assert_eq!(violations([spoiled], []), [BadInputAccepted]);
}

#[test]
fn a_graceful_restart_fails_no_request_on_another_node() {
    let restart = |node| {
        let fault = Fault {
            name: String::new(),
            nodes: vec![node],
            start: 0,
            end: 9 * SECOND,
            graceful: true,
        };
        violations_among([Event::Fault(fault), Event::Write(failed("57P03", write(1..2, 0, 0)))])
    };
    assert_eq!(restart(1), []);
    assert_eq!(restart(2), [Disturbed]);
}

#[test]
fn deaths_divergence_and_getting_stuck_fail_the_run() {
    let events = [
        Event::Diverged { at: 0, detail: String::new() },
        Event::Died { node: 1, at: 0, how: String::new() },
        Event::Stuck { at: 0, detail: String::new() },
    ];
    assert_eq!(violations_among(events), [DigestsDiffer, NodeDied, NoRecovery]);
}

#[test]
fn a_run_in_which_nothing_happened_does_not_pass() {
    assert!(check(&[]).violations.into_keys().eq([NoRecovery, Vacuous]));
}

#[test]
fn stamps_may_run_a_tenth_faster_than_time_and_no_more() {
    let first = read(0..1, 0, [0, 0]);
    let later = |seconds: i64| read(99..100, seconds * SECOND as i64, [0, 0]);
    assert_eq!(violations([], [first.clone(), later(115)]), []);
    assert_eq!(violations([], [first, later(116)]), [StampsOutranTime]);
}

#[test]
fn a_power_cut_excuses_one_leap_and_the_refusal_of_earlier_snapshots_and_no_more() {
    const LEAPT: i64 = 1 << 50;
    let around_a_cut = |last: Read| {
        let reads = [read(3..4, 10, [1, 0]), read(21..22, LEAPT, [1, 0]), last];
        let cut = Event::PowerCut { start: 10 * SECOND, end: 20 * SECOND };
        violations_among(
            reads.map(Event::Read).into_iter().chain([cut, Event::Write(write(0..1, 0, 0))]),
        )
    };
    let refused = |time, stamp| {
        with(at(Snapshot::Pinned(stamp), read(time, stamp, [0, 0])), |read| {
            read.answer = Answer::default();
            read.call.failure =
                Some(Failure { code: Some("72000".into()), message: String::new() });
        })
    };
    assert_eq!(around_a_cut(refused(23..24, 10)), []);
    assert_eq!(around_a_cut(refused(5..6, 10)), [UndocumentedError]);
    assert_eq!(around_a_cut(refused(23..24, LEAPT)), [UndocumentedError]);
    assert_eq!(around_a_cut(read(23..24, 2 * LEAPT, [1, 0])), [StampsOutranTime]);
    assert!(around_a_cut(at(Snapshot::Pinned(10), read(23..24, 10, [0, 0]))).contains(&TwoAnswers));
    assert!(around_a_cut(read(23..24, LEAPT + 1, [0, 0])).contains(&MissedWrite));
}

/// The same, with a recovery from second 10 to second 20 that must keep what was saved by second 3.
fn violations_around_recovery<const W: usize, const R: usize>(
    writes: [Write; W],
    reads: [Read; R],
) -> Vec<Violation> {
    let recovery = Recovery {
        start: 10 * SECOND,
        end: 20 * SECOND,
        kept_before: 3 * SECOND,
        emptied: 0,
        accepted: None,
    };
    let events = writes.map(Event::Write).into_iter().chain(reads.map(Event::Read));
    violations_among(events.chain([Event::ForcedRecovery(recovery)]))
}

#[test]
fn a_recovery_may_lose_only_the_writes_since_its_copies_and_only_once() {
    let writes = || [write(0..1, 0, 0), write(4..5, 0, 1), write(21..22, 1, 0)];
    let before = || read(6..7, 10, [0b11, 0]);
    let after = |receipts| read(23..24, 20, receipts);
    assert_eq!(violations_around_recovery(writes(), [before(), after([0b01, 1])]), []);
    assert_eq!(violations_around_recovery(writes(), [after([0, 1])]), [MissedWrite, NotACut]);
    assert_eq!(violations_around_recovery(writes(), [after([0b01, 0])]), [MissedWrite]);
    assert_eq!(violations_around_recovery(writes(), [read(6..7, 10, [0b01, 0])]), [MissedWrite]);
    let returns = [after([0b01, 1]), read(25..26, 30, [0b11, 1])];
    assert_eq!(violations_around_recovery(writes(), returns), [Forked]);
    let goes_back = [before(), read(23..24, 9, [0b01, 1])];
    assert_eq!(violations_around_recovery(writes(), goes_back), [WrongStamp]);
}

#[test]
fn a_snapshot_from_before_a_recovery_is_refused_or_keeps_its_answer() {
    let pinned = |time, receipts| at(Snapshot::Pinned(10), read(time, 10, receipts));
    let refused = |time| {
        with(pinned(time, [0, 0]), |read| {
            read.answer = Answer::default();
            read.call.failure =
                Some(Failure { code: Some("72000".into()), message: String::new() });
        })
    };
    let after =
        |again| violations_around_recovery([write(4..5, 0, 0)], [read(6..7, 10, [1, 0]), again]);
    assert_eq!(after(refused(21..22)), []);
    assert_eq!(after(pinned(21..22, [1, 0])), []);
    assert_eq!(after(pinned(21..22, [0, 0])), [TwoAnswers]);
    assert_eq!(after(refused(8..9)), [UndocumentedError]);
}
