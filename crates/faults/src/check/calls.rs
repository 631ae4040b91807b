//! Checks how calls failed, and that enough of each kind succeeded for a pass to mean something.

use super::{Report, Violation};
use crate::history::*;
use crate::lanes::LAYOUTS;

/// A query may be refused for want of a majority or a replica, or under overload.
const READ_ERRORS: [&str; 2] = ["57P03", "53000"];
const WRITE_ERRORS: [&str; 4] = ["57P03", "53000", "53100", "40003"];
const NULL_KEY: &str = "23502";

/// The least that a run must hold, besides answers from each layout.
const NEEDED: [(&str, usize); 14] = [
    ("writes saved by Insert", 100),
    ("writes saved by CopyText", 50),
    ("writes saved by CopyCsv", 50),
    ("writes saved in several cells", 100),
    ("writes saved for Bulk", 10),
    ("writes saved for Late", 2),
    ("writes failed with 23502", 3),
    ("answers from any layout", 50),
    ("answers as Rows", 50),
    ("answers as Totals", 50),
    ("answers that are fresh", 50),
    ("answers that are pinned", ANSWERS_NEEDED),
    ("answers that may be stale", ANSWERS_NEEDED),
    ("answers for Auditor", 2 * LAYOUTS.len()),
];
const ANSWERS_NEEDED: usize = 20;

pub fn check(history: &[Event], report: &mut Report) {
    let graceful: Vec<_> = super::stalls::faults(history).filter(|fault| fault.graceful).collect();
    for (line, event) in (1..).zip(history) {
        let (call, documented, expendable) = match event {
            Event::Write(write) => {
                let spoiled = write.statement.spoiled;
                if spoiled && write.call.failure.is_none() {
                    report.add(Violation::BadInputAccepted, format_args!("line {line}"));
                }
                let null_key = spoiled.then_some(NULL_KEY);
                (&write.call, WRITE_ERRORS.into_iter().chain(null_key).collect(), spoiled)
            }
            Event::Read(read) => (&read.call, READ_ERRORS.to_vec(), read.question.layout.is_some()),
            _ => continue,
        };
        for kind in kinds(event) {
            *report.counts.entry(kind).or_default() += 1;
        }
        let Some(failure) = &call.failure else { continue };
        let evidence = format_args!("line {line}, at {}: {failure:?}", seconds(call.end));
        if failure.code.as_deref().is_some_and(|code| !documented.contains(&code)) {
            report.add(Violation::UndocumentedError, evidence);
        }
        let bystander = |fault: &&Fault| {
            !fault.nodes.contains(&call.node) && (fault.start..fault.end).contains(&call.start)
        };
        if !expendable && graceful.iter().any(bystander) {
            report.add(Violation::Disturbed, evidence);
        }
    }

    let layouts = LAYOUTS.map(|layout| (format!("answers from {layout}"), ANSWERS_NEEDED));
    for (kind, needed) in NEEDED.map(|(kind, n)| (kind.to_owned(), n)).into_iter().chain(layouts) {
        let count = report.counts.get(&kind).copied().unwrap_or(0);
        if count < needed {
            report.add(Violation::Vacuous, format_args!("{count} {kind}; {needed} are needed"));
        }
    }
}

/// The counts that a call adds to.
fn kinds(event: &Event) -> Vec<String> {
    let failed = |what, failure: &Failure| {
        vec![format!("{what} failed with {}", failure.code.as_deref().unwrap_or("no reply"))]
    };
    match event {
        Event::Write(Write { call: Call { failure: Some(failure), .. }, .. }) => {
            failed("writes", failure)
        }
        Event::Read(Read { call: Call { failure: Some(failure), .. }, .. }) => {
            failed("reads", failure)
        }
        Event::Write(Write { statement, via, call }) => {
            let cells = if statement.cells.len() > 1 { "several cells" } else { "one cell" };
            let how =
                [format!("by {via:?}"), format!("for {:?}", call.role), format!("in {cells}")];
            how.map(|how| format!("writes saved {how}")).into()
        }
        Event::Read(Read { question, answer, call }) if !answer.seen.is_empty() => {
            let snapshot = match question.snapshot {
                Snapshot::Fresh => "that are fresh",
                Snapshot::Pinned(_) => "that are pinned",
                Snapshot::Stale(_) => "that may be stale",
            };
            let layout = format!("from {}", question.layout.as_deref().unwrap_or("any layout"));
            let (form, role) = (format!("as {:?}", question.form), format!("for {:?}", call.role));
            [snapshot, &layout, &form, &role].map(|how| format!("answers {how}")).into()
        }
        _ => Vec::new(),
    }
}
