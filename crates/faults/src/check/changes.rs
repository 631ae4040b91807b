//! Holds the looks of `--changes` against their [scripts](crate::changes).
//!
//! A forced recovery may lose some saved steps. From then on a script that had such a step is left out,
//! and the others are checked as before. If an added column may have been lost, so may the columns' order.

use std::collections::BTreeMap;

use super::{Report, Violation};
use crate::changes::{Looked, Rows, Sent, Step, Totals, Upsert};
use crate::history::{Call, Event, Form, Micros, Outcome, Recovery, Snapshot};

const STEP_ERRORS: [&str; 4] = ["57P03", "53000", "53100", "40003"];
const LOOK_ERRORS: [&str; 2] = ["57P03", "53000"];
const UNDEFINED_COLUMN: &str = "42703";
const NEEDED: [(&str, usize); 6] = [
    ("changes: deletions that removed rows", 20),
    ("changes: columns added", 2),
    ("changes: fresh looks", 100),
    ("changes: pinned looks", 20),
    ("changes: inserts after which a row has values of several", 2),
    ("changes: inserts with DO NOTHING", 2),
];

/// The steps of one script that were not refused, and a site's rows before the first and after each.
struct Script<'a> {
    steps: Vec<&'a Call>,
    states: Vec<Rows>,
}

pub fn check(history: &[Event], report: &mut Report) {
    let recovery =
        |event: &Event| if let Event::ForcedRecovery(it) = event { Some(*it) } else { None };
    let recoveries = Vec::from_iter(history.iter().filter_map(recovery));
    // When each script ceases to be known. The columns are that of no number.
    let mut known_until = BTreeMap::<Option<u32>, Micros>::new();
    for event in history {
        let Event::Changed(Sent { step, call, .. }) = event else { continue };
        let loses = |it: &&Recovery| it.may_lose(call, [Recovery::OTHER_TABLES].into_iter());
        if let Some(recovery) = recoveries.iter().find(loses) {
            let until = known_until.entry(step.script()).or_insert(Micros::MAX);
            *until = recovery.start.min(*until);
        }
    }
    let is_known = |script, at| known_until.get(&script).is_none_or(|&until| at < until);
    let is_due = |call: &Call| {
        let code = call.failure.as_ref().and_then(|it| it.code.as_deref());
        code == Some(UNDEFINED_COLUMN) && !is_known(None, call.end)
    };
    let is_comparable = |Looked { look, call, .. }: &Looked| {
        let is_during = |it: &Recovery| it.start <= call.end && call.start <= it.end;
        let needs_columns = look.form == Form::Rows || look.column.is_some();
        is_known(Some(look.script), call.end)
            && (is_known(None, call.end) || !needs_columns)
            && !recoveries.iter().any(is_during)
    };
    let (mut steps, mut looks) = (Vec::new(), Vec::new());
    for (line, event) in (1..).zip(history) {
        match event {
            Event::Changed(it)
                if is_known(it.step.script(), it.call.start) && !is_due(&it.call) =>
            {
                steps.push((line, it));
            }
            Event::Looked(it) if is_comparable(it) && !is_due(&it.call) => looks.push((line, it)),
            _ => {}
        }
    }
    if steps.is_empty() {
        return;
    }
    steps.retain(|(line, it)| {
        note_failure(*line, &it.call, &STEP_ERRORS, report) != Outcome::Refused
    });
    looks
        .retain(|(line, it)| note_failure(*line, &it.call, &LOOK_ERRORS, report) == Outcome::Saved);

    let scripts = replay(&steps, report);
    let mut at_stamp: BTreeMap<_, (usize, &Looked)> = BTreeMap::new();
    for &(line, looked) in &looks {
        if recoveries.iter().any(|it| it.end < looked.call.start) {
            count("changes: looks after a recovery", report);
        }
        check_state(line, looked, scripts.get(&looked.look.script), report);
        check_columns(line, looked, &steps, report);
        let stamp = match looked.look.snapshot {
            Snapshot::Pinned(stamp) => Some(stamp),
            _ => looked.stamp,
        };
        let Some(stamp) = stamp else { continue };
        let &mut (first, other) =
            at_stamp.entry((looked.look.script, stamp)).or_insert((line, looked));
        let comparable =
            (looked.look.form, looked.look.column) == (other.look.form, other.look.column);
        let shown = |it: &Looked| {
            it.sites.map(|site| Totals { more: if comparable { site.more } else { 0 }, ..site })
        };
        if shown(looked) != shown(other)
            || looked.columns.zip(other.columns).is_some_and(|(a, b)| a != b)
        {
            report.add(Violation::TwoAnswers, format_args!("lines {first} and {line}"));
        }
    }
    for (kind, needed) in NEEDED {
        let count = report.counts.get(kind).copied().unwrap_or(0);
        if count < needed && recoveries.is_empty() {
            report.add(Violation::Vacuous, format_args!("{count} {kind}; {needed} are needed"));
        }
    }
}

fn count(kind: &str, report: &mut Report) {
    *report.counts.entry(kind.into()).or_default() += 1;
}

fn note_failure(line: usize, call: &Call, documented: &[&str], report: &mut Report) -> Outcome {
    if let Some(failure) = &call.failure {
        let code = failure.code.as_deref();
        count(&format!("changes: calls failed with {}", code.unwrap_or("no reply")), report);
        if code.is_some_and(|code| !documented.contains(&code)) {
            report.add(Violation::UndocumentedError, format_args!("line {line}: {failure:?}"));
        }
    }
    call.outcome()
}

fn replay<'a>(steps: &[(usize, &'a Sent)], report: &mut Report) -> BTreeMap<u32, Script<'a>> {
    let mut scripts = BTreeMap::new();
    for &(line, Sent { step, rows, call }) in steps {
        let Some(script) = step.script() else {
            call.failure.is_none().then(|| count(NEEDED[1].0, report));
            continue;
        };
        let script = scripts
            .entry(script)
            .or_insert(Script { steps: Vec::new(), states: vec![Rows::new()] });
        let mut state = script.states[script.steps.len()].clone();
        let expected = 2 * step.apply(&mut state);
        if let (Step::Insert { form, .. }, None) = (step, &call.failure) {
            if state.values().any(|(value, added)| added.iter().any(|it| it.1 != *value)) {
                count(NEEDED[4].0, report);
            }
            if *form == Upsert::DoNothing {
                count(NEEDED[5].0, report);
            }
        }
        script.steps.push(call);
        script.states.push(state);
        if call.failure.is_none() && *rows != expected {
            report.add(
                Violation::WrongCount,
                format_args!("line {line}: {rows} rows, not {expected}"),
            );
        } else if matches!(step, Step::Delete { .. }) && *rows > 0 {
            count(NEEDED[0].0, report);
        }
    }
    scripts
}

/// Each site must be as after some step that had been sent, and in a fresh look, none before the last that was saved.
fn check_state(line: usize, looked: &Looked, script: Option<&Script>, report: &mut Report) {
    let (Looked { look, call, .. }, is_fresh) = (looked, looked.look.snapshot == Snapshot::Fresh);
    count(NEEDED[if is_fresh { 2 } else { 3 }].0, report);
    let unbegun = Script { steps: Vec::new(), states: vec![Rows::new()] };
    let Script { steps, states } = script.unwrap_or(&unbegun);
    let saved =
        steps.iter().filter(|it| is_fresh && it.failure.is_none() && it.end < call.start).count();
    let sent = steps.iter().filter(|it| it.start < call.end).count();
    for (site, found) in looked.sites.iter().enumerate() {
        match (0..=sent).rfind(|&at| Totals::of(&states[at], look.form, look.column) == *found) {
            Some(at) if at >= saved => {}
            Some(at) => report.add(
                Violation::MissedWrite,
                format_args!(
                    "line {line}: site {site} is as after {at} steps, and {saved} were saved"
                ),
            ),
            None => report.add(
                Violation::WrongRows,
                format_args!("line {line}: site {site} is as after none of its {sent} steps"),
            ),
        }
    }
}

fn check_columns(line: usize, looked: &Looked, steps: &[(usize, &Sent)], report: &mut Report) {
    let Some(found) = looked.columns else { return };
    let added = |counts: &dyn Fn(&Call) -> bool| {
        let numbers = steps.iter().filter_map(|(_, sent)| match sent.step {
            Step::AddColumn(number) if counts(&sent.call) => Some(number + 1),
            _ => None,
        });
        numbers.max().unwrap_or(0)
    };
    let is_fresh = looked.look.snapshot == Snapshot::Fresh;
    let saved = added(&|call| is_fresh && call.failure.is_none() && call.end < looked.call.start);
    let sent = added(&|call| call.start < looked.call.end);
    if !(saved..=sent).contains(&found) {
        let evidence =
            format_args!("line {line}: {found} added columns, of {saved} saved and {sent} sent");
        report.add(Violation::WrongRows, evidence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changes::Look;
    use crate::history::Failure;

    /// The violations if, after an insert and a deletion that ended so, a look finds so many rows.
    fn violations(deletion: Option<&str>, said: u64, seconds_found: u32) -> Vec<Violation> {
        violations_around(None, deletion, said, seconds_found)
    }

    /// The same, with a recovery before the look.
    fn violations_around(
        recovery: Option<Recovery>,
        deletion: Option<&str>,
        said: u64,
        seconds_found: u32,
    ) -> Vec<Violation> {
        let call = |start, code: Option<&str>| {
            let failure =
                code.map(|code| Failure { code: Some(code.into()), message: String::new() });
            Call { start, end: start + 1, failure, ..Call::default() }
        };
        let insert = |end| Step::Insert {
            script: 0,
            sensors: 0..1,
            seconds: 0..end,
            value: 1,
            column: None,
            form: Upsert::Plain,
        };
        let delete = Step::Delete { script: 0, sensors: 0..1, seconds: 6..10, spelling: 0 };
        let mut rows = Rows::new();
        insert(seconds_found).apply(&mut rows);
        let (form, snapshot) = (Form::Rows, Snapshot::Fresh);
        let look = Look { script: 0, form, snapshot, layout: None, column: None };
        let sites = [Totals::of(&rows, form, None); 2];
        let history = [
            Event::Changed(Sent { step: insert(10), rows: 20, call: call(0, None) }),
            Event::Changed(Sent { step: delete, rows: said, call: call(10, deletion) }),
            Event::Looked(Looked {
                look,
                stamp: Some(1),
                columns: Some(0),
                sites,
                call: call(20, None),
            }),
        ];
        let mut report = Report::default();
        check(
            &Vec::from_iter(history.into_iter().chain(recovery.map(Event::ForcedRecovery))),
            &mut report,
        );
        report.violations.into_keys().filter(|it| *it != Violation::Vacuous).collect()
    }

    #[test]
    fn a_value_that_an_insert_should_have_kept_or_changed_is_missed() {
        use Violation::{MissedWrite, WrongCount, WrongRows};
        let call = |start| Call { start, end: start + 1, ..Call::default() };
        let insert = |value, column, form, rows| {
            let (sensors, seconds, column) = (0..1, 0..1, Some(column));
            let step = Step::Insert { script: 0, sensors, seconds, value, column, form };
            Event::Changed(Sent { step, rows, call: call(2 * value as u64) })
        };
        for (column, form, said, value, added, expected) in [
            (1, Upsert::Plain, 2, 2, &[(0, 1), (1, 2)][..], None),
            (1, Upsert::Plain, 2, 2, &[(1, 2)], Some(WrongRows)),
            (0, Upsert::Clear, 2, 2, &[], None),
            (0, Upsert::Clear, 2, 2, &[(0, 1)], Some(WrongRows)),
            (0, Upsert::DoUpdate, 2, 1, &[(0, 2)], None),
            (0, Upsert::DoUpdate, 2, 2, &[(0, 2)], Some(WrongRows)),
            (0, Upsert::DoUpdate, 2, 1, &[(0, 1)], Some(MissedWrite)),
            (0, Upsert::DoNothing, 0, 1, &[(0, 1)], None),
            (0, Upsert::DoNothing, 2, 1, &[(0, 1)], Some(WrongCount)),
        ] {
            let rows = Rows::from([((0, 0), (value, added.into()))]);
            let sites = [Totals::of(&rows, Form::Rows, None); 2];
            let snapshot = Snapshot::Fresh;
            let look = Look { script: 0, form: Form::Rows, snapshot, layout: None, column: None };
            let looked = Looked { look, stamp: Some(1), columns: None, sites, call: call(9) };
            let mut report = Report::default();
            let steps = [insert(1, 0, Upsert::Plain, 2), insert(2, column, form, said)];
            check(&Vec::from_iter(steps.into_iter().chain([Event::Looked(looked)])), &mut report);
            report.violations.remove(&Violation::Vacuous);
            assert!(report.violations.into_keys().eq(expected), "{form:?} {added:?}");
        }
    }

    #[test]
    fn a_deletion_that_a_recovery_had_to_keep_is_missed() {
        let recovery = |kept_before| {
            Some(Recovery { start: 14, end: 16, kept_before, emptied: 0, accepted: None })
        };
        assert_eq!(violations_around(recovery(12), None, 8, 6), []);
        assert_eq!(violations_around(recovery(12), None, 8, 10), [Violation::MissedWrite]);
        assert_eq!(violations_around(recovery(5), None, 8, 10), []);
    }

    #[test]
    fn a_deletion_that_is_lost_torn_miscounted_or_refused_and_done_is_found() {
        use Violation::{MissedWrite, WrongCount, WrongRows};
        assert_eq!(violations(None, 8, 6), []);
        assert_eq!(violations(Some("40003"), 0, 6), []);
        assert_eq!(violations(Some("40003"), 0, 10), []);
        assert_eq!(violations(None, 8, 10), [MissedWrite]);
        assert_eq!(violations(None, 8, 8), [WrongRows]);
        assert_eq!(violations(None, 6, 6), [WrongCount]);
        assert_eq!(violations(Some("57P03"), 0, 6), [WrongRows]);
    }
}
