//! A power cut or a forced recovery ends the snapshots from before the cluster has got over it, and no later ones.
//! After a recovery that may have torn a transaction, queries of its table are also refused until the operator has accepted that.

use std::collections::HashMap;

use super::recoveries::NOTHING;
use crate::history::{Call, Event, Micros, Outcome, Recovery, SECOND, Snapshot};

const SNAPSHOT_TOO_OLD: &str = "72000";
const INCOMPLETE: &str = "55000";

/// What a query asked for, the stamp that it was given, and its call.
fn query(event: &Event) -> Option<(Snapshot, Option<i64>, &Call)> {
    match event {
        Event::Read(read) => Some((read.question.snapshot, read.answer.stamp, &read.call)),
        Event::Looked(looked) => Some((looked.look.snapshot, looked.stamp, &looked.call)),
        Event::Saw(sight) => Some((sight.snapshot, sight.stamp, &sight.call)),
        _ => None,
    }
}

/// Whether a recovery may have lost a part of a statement for several partitions of the clients' table.
fn may_have_torn(recovery: &Recovery, history: &[Event]) -> bool {
    let mut writes =
        history.iter().filter_map(|it| if let Event::Write(it) = it { Some(it) } else { None });
    writes.any(|write| {
        let (call, cells) = (&write.call, &write.statement.cells);
        cells.len() > 1
            && match write.outcome() {
                Outcome::Saved => recovery.may_lose(call, cells.iter().map(|cell| cell.1)),
                Outcome::Unknown => call.start <= recovery.end,
                Outcome::Refused => false,
            }
    })
}

/// The history without the refusals of those snapshots.
pub fn without_due_refusals(history: &[Event]) -> Vec<Event> {
    let mut taken = HashMap::<i64, Micros>::new();
    for (_, stamp, call) in history.iter().filter_map(query) {
        stamp.into_iter().for_each(|stamp| _ = taken.entry(stamp).or_insert(call.start));
    }
    let cuts = Vec::from_iter(history.iter().filter_map(|event| match *event {
        Event::PowerCut { start, end } | Event::ForcedRecovery(Recovery { start, end, .. }) => {
            Some(start..end)
        }
        _ => None,
    }));
    let is_due = |(snapshot, _, call): (Snapshot, _, &Call)| {
        let Snapshot::Pinned(stamp) = snapshot else { return false };
        let has_ended = |&taken| cuts.iter().any(|cut| taken < cut.end && cut.start < call.end);
        call.failure.as_ref().and_then(|failure| failure.code.as_deref()) == Some(SNAPSHOT_TOO_OLD)
            && taken.get(&stamp).is_some_and(has_ended)
    };
    let refusing = Vec::from_iter(history.iter().filter_map(|event| match *event {
        Event::ForcedRecovery(it) if may_have_torn(&it, history) => Some(it.start..it.accepted?),
        _ => None,
    }));
    let is_incomplete = |(snapshot, _, call): (Snapshot, _, &Call)| {
        let age = if let Snapshot::Stale(seconds) = snapshot { seconds * SECOND } else { 0 };
        call.failure.as_ref().and_then(|failure| failure.code.as_deref()) == Some(INCOMPLETE)
            && refusing.iter().any(|it| it.start < call.end && call.start < it.end + age)
    };
    let keep = |event: &Event| {
        // The operator accepts no other table's loss.
        let is_of_the_table = matches!(event, Event::Read(_));
        match query(event).is_some_and(|it| is_due(it) || is_of_the_table && is_incomplete(it)) {
            true => NOTHING,
            false => event.clone(),
        }
    };
    history.iter().map(keep).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::derived::{Sight, Subject};
    use crate::history::{Failure, Read, Via, Write};
    use crate::lanes::{Cell, Statement};

    #[test]
    fn a_recovery_excuses_the_refusal_of_no_later_pin() {
        let saw = |snapshot, rows: &[Vec<Option<&str>>], start, failure| {
            let call = Call { start, end: start + 1, failure, ..Call::default() };
            Event::Saw(Sight::of(Subject::Swapped(1), snapshot, rows, call).unwrap())
        };
        for (taken, refused, is_due) in [(5, 30, true), (25, 30, false), (2, 5, false)] {
            let refusal = Failure { code: Some(SNAPSHOT_TOO_OLD.into()), message: String::new() };
            let history = [
                Event::ForcedRecovery(Recovery {
                    start: 10,
                    end: 20,
                    kept_before: 8,
                    emptied: 0,
                    accepted: None,
                }),
                saw(Snapshot::Fresh, &[vec![Some("7")]], taken, None),
                saw(Snapshot::Pinned(7), &[], refused, Some(refusal)),
            ];
            assert_eq!(query(&without_due_refusals(&history)[2]).is_none(), is_due);
        }
    }

    #[test]
    fn only_a_table_that_may_be_torn_may_be_refused_and_only_until_that_has_been_accepted() {
        for (accepted, start, (cells, written), is_of_the_table, is_due) in [
            (Some(25), 22, (2, 9), true, true),
            (Some(25), 26, (2, 9), true, false),
            (None, 15, (2, 9), true, false),
            (Some(25), 22, (1, 9), true, false),
            (Some(25), 22, (2, 3), true, false),
            (Some(25), 22, (2, 9), false, false),
        ] {
            let failure = Some(Failure { code: Some(INCOMPLETE.into()), message: String::new() });
            let call = Call { start, end: start + 1, failure, ..Call::default() };
            let cells = (0..cells).map(|site| Cell(site, 0)).collect();
            let history = [
                Event::Write(Write {
                    statement: Statement {
                        lane: Default::default(),
                        number: 0,
                        cells,
                        ballast: 0,
                        spoiled: false,
                    },
                    via: Via::Insert,
                    call: Call { start: written, end: written + 1, ..Call::default() },
                }),
                Event::ForcedRecovery(Recovery {
                    start: 10,
                    end: 20,
                    kept_before: 8,
                    emptied: 0,
                    accepted,
                }),
                match is_of_the_table {
                    true => Event::Read(Read {
                        question: Default::default(),
                        answer: Default::default(),
                        call,
                    }),
                    false => Event::Saw(
                        Sight::of(Subject::Swapped(1), Snapshot::Fresh, &[], call).unwrap(),
                    ),
                },
            ];
            assert_eq!(query(&without_due_refusals(&history)[2]).is_none(), is_due);
        }
    }
}
