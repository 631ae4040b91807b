//! Checks the continuous aggregate, the ordinary tables and the transactions of [`--derived`](crate::derived).

use std::collections::BTreeMap;

use super::{Report, Violation, finals};
use crate::derived::{
    Act, CONFLICT, DUPLICATE_KEY, Done, Race, SWAPPED_ROWS, Sight, Subject, Tally, code_of,
};
use crate::history::{Event, Outcome, Recovery, Snapshot};

const READ_ERRORS: &[&str] = &["57P03", "53000"];
/// A row may pass out of the retention while its statement waits, and an update may keep meeting others.
const WRITE_ERRORS: &[&str] = &["57P03", "53000", "53100", "40003", "22008", CONFLICT];
const NEEDED: [&str; 6] = [
    "derived: Raise saved",
    "derived: Race saved",
    "derived: Swap saved",
    "derived: Refresh saved",
    "derived: buckets that equal their raw rows",
    "derived: buckets that have outlived their raw rows",
];

pub fn check(history: &[Event], report: &mut Report) {
    let recoveries = Vec::from_iter(history.iter().filter_map(|event| match event {
        Event::ForcedRecovery(recovery) => Some(recovery),
        _ => None,
    }));
    let (mut acts, mut sights) = (Vec::new(), Vec::new());
    for (line, event) in (1..).zip(history) {
        let (call, errors, due) = match event {
            Event::Did(done @ Done { act, call, .. }) => {
                acts.push(done);
                let is_claim = matches!(act, Act::Race(Race::InsertKey, _));
                (call, WRITE_ERRORS, is_claim.then_some(DUPLICATE_KEY))
            }
            Event::Saw(sight) => {
                sights.push((line, sight));
                (&sight.call, READ_ERRORS, None)
            }
            _ => continue,
        };
        if code_of(call).is_some_and(|code| !errors.contains(&code) && Some(code) != due) {
            report
                .add(Violation::UndocumentedError, format_args!("line {line}: {:?}", call.failure));
        }
    }
    if acts.is_empty() {
        return;
    }
    let may_lose =
        |by: &Recovery, it: &Done| by.may_lose(&it.call, [Recovery::OTHER_TABLES].into_iter());
    let is_kept = |it: &Done| {
        it.call.outcome() == Outcome::Saved && !recoveries.iter().any(|by| may_lose(by, it))
    };
    acts.retain(|it| it.may_have_landed());

    let mut winners = BTreeMap::new();
    for done in acts.iter().filter(|it| is_kept(it)) {
        let kind = format!("{:?}", done.act);
        count(report, &format!("{} saved", kind.split('(').next().unwrap_or_default()), 1);
        if let (Act::Race(race, number), 1..) = (done.act, done.rows)
            && winners.insert((race, number), ()).is_some()
        {
            report.add(Violation::WrongCount, format_args!("{race:?} of {number} succeeded twice"));
        }
    }

    let mut by_stamp = BTreeMap::new();
    for (line, sight) in sights.into_iter().filter(|it| it.1.call.failure.is_none()) {
        let sent = acts.iter().filter(|it| it.call.start < sight.call.end);
        let saved = sent.clone().filter(|it| is_kept(it) && it.call.end < sight.call.start);
        let (sent, saved) = (sent.map(|it| it.act), saved.map(|it| it.act));
        let violation = match (sight.subject, &sight.numbers[..]) {
            (Subject::Tally(tally), &[seen]) => {
                let is_own = |act: &Act| *act == Act::Raise(tally);
                let (least, most) = (saved.filter(is_own).count(), sent.filter(is_own).count());
                (seen < least as u64)
                    .then_some(Violation::MissedWrite)
                    .or((seen > most as u64).then_some(Violation::StrangeRow))
            }
            (Subject::Swapped(node), all @ &[_, seen, ..])
                if all == [SWAPPED_ROWS, seen, seen].repeat(2) =>
            {
                let is_later = |act| matches!(act, Act::Swap(of, it) if of == node && it > seen);
                let was_sent = seen == 0 || { sent }.any(|act| act == Act::Swap(node, seen));
                { saved }
                    .any(is_later)
                    .then_some(Violation::MissedWrite)
                    .or((!was_sent).then_some(Violation::RefusedButVisible))
            }
            (Subject::Buckets, _) => {
                // An answer without rows does not say its stamp.
                let stamp = match (sight.stamp, sight.snapshot) {
                    (Some(stamp), _) | (None, Snapshot::Pinned(stamp)) => Some(stamp),
                    _ => None,
                };
                let first = stamp.map(|it| by_stamp.entry(it).or_insert((line, sight)).1);
                let differs = first.is_some_and(|it| it.aggregate != sight.aggregate);
                let is_emptied = sight.aggregate.is_empty() && { saved }
                    .any(|act| act == Act::Raise(Tally::Aggregated));
                check_buckets(sight, report)
                    .or(differs.then_some(Violation::TwoAnswers))
                    .or(is_emptied.then_some(Violation::MissedWrite))
            }
            _ => Some(Violation::WrongRows),
        };
        if let Some(violation) = violation {
            report.add(
                violation,
                format_args!("line {line}: {:?} {:?}", sight.subject, sight.numbers),
            );
        }
    }
    finals::check(by_stamp.into_values(), &recoveries, report);
    for kind in NEEDED {
        if report.counts.get(kind).is_none_or(|&count| count == 0) {
            report.add(Violation::Vacuous, format_args!("no {kind}"));
        }
    }
}

/// Windows expire oldest first, so every bucket after the first that has raw rows has all of its own.
fn check_buckets(Sight { aggregate, raw, .. }: &Sight, report: &mut Report) -> Option<Violation> {
    let ((oldest, _), whole) = raw.split_first()?;
    let (older, later) = aggregate.split_at(aggregate.partition_point(|it| it.0 <= *oldest));
    count(report, "buckets that equal their raw rows", whole.len());
    count(report, "buckets that have outlived their raw rows", older.len().saturating_sub(1));
    (later != whole).then_some(Violation::StaleAggregate)
}

fn count(report: &mut Report, what: &str, more: usize) {
    *report.counts.entry(format!("derived: {what}")).or_default() += more;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Call;

    #[test]
    fn each_wrong_sight_is_found() {
        let call = |start| Call { start, end: start + 1, ..Call::default() };
        let did = |act| Event::Did(Done { act, rows: 1, call: call(0) });
        let saw = |subject, numbers: &[u64], stored: &str| {
            let rows = |last: &str| vec![(0, "a".into()), (3, last.into())];
            let (numbers, aggregate, raw) = (numbers.into(), rows(stored), rows("b"));
            Event::Saw(Sight {
                subject,
                snapshot: Snapshot::Fresh,
                stamp: Some(1),
                numbers,
                aggregate,
                raw,
                call: call(5),
            })
        };
        let (tally, claim) = (Subject::Tally(Tally::Aggregated), Act::Race(Race::InsertKey, 1));
        for (event, expected) in [
            (saw(tally, &[1], ""), None),
            (saw(tally, &[0], ""), Some(Violation::MissedWrite)),
            (saw(tally, &[2], ""), Some(Violation::StrangeRow)),
            (saw(Subject::Swapped(1), &[20, 7, 7, 20, 7, 7], ""), None),
            (saw(Subject::Swapped(1), &[20, 7, 7, 20, 0, 0], ""), Some(Violation::WrongRows)),
            (saw(Subject::Swapped(1), &[20, 0, 0, 20, 0, 0], ""), Some(Violation::MissedWrite)),
            (
                saw(Subject::Swapped(1), &[20, 8, 8, 20, 8, 8], ""),
                Some(Violation::RefusedButVisible),
            ),
            (saw(Subject::Swapped(1), &[20, 7, 7, 0, 0, 0], ""), Some(Violation::WrongRows)),
            (saw(Subject::Buckets, &[], "b"), None),
            (saw(Subject::Buckets, &[], "c"), Some(Violation::StaleAggregate)),
            (did(claim), Some(Violation::WrongCount)),
        ] {
            let mut report = Report::default();
            let acts = [Act::Raise(Tally::Aggregated), Act::Swap(1, 7), claim].map(did);
            check(&[&acts[..], &[event]].concat(), &mut report);
            let found = report.violations.into_keys().find(|&it| it != Violation::Vacuous);
            assert_eq!(found, expected);
        }
    }

    #[test]
    fn no_recovery_lets_a_counter_or_a_swapped_table_vanish() {
        let call = |start| Call { start, end: start + 1, ..Call::default() };
        let none = [0, u64::MAX, u64::MAX];
        for (subject, numbers) in [
            (Subject::Tally(Tally::Updated), vec![]),
            (Subject::Swapped(1), none.repeat(2)),
            (Subject::Swapped(1), [[20, 7, 7], none].concat()),
        ] {
            let recovery =
                Recovery { start: 10, end: 20, kept_before: 8, emptied: u64::MAX, accepted: None };
            let history = [
                Event::Did(Done { act: Act::Swap(1, 7), rows: 0, call: call(9) }),
                Event::ForcedRecovery(recovery),
                Event::Saw(Sight {
                    subject,
                    snapshot: Snapshot::Fresh,
                    stamp: None,
                    numbers,
                    aggregate: vec![],
                    raw: vec![],
                    call: call(30),
                }),
            ];
            let mut report = Report::default();
            check(&history, &mut report);
            assert!(report.violations.contains_key(&Violation::WrongRows), "{subject:?}");
        }
    }
}
