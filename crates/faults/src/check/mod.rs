//! Holds a history against the promises. A pure function of the history: see docs/guarantees.md.
//!
//! It does not check what a node does inside, the text of errors, or speed.

mod answers;
mod calls;
mod changes;
mod derived;
mod ended_snapshots;
mod finals;
mod recoveries;
mod retries;
mod stalls;
mod stamps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Event, seconds};

const EXAMPLES_KEPT: usize = 5;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// A write that was acknowledged, or seen, is missing at the end.
    LostWrite,
    /// A fresh read lacks a write that was acknowledged, or seen, before it began.
    MissedWrite,
    RefusedButVisible,
    /// A row that nobody had sent, or one that came twice.
    StrangeRow,
    /// Only some of a statement's rows are visible.
    TornWrite,
    /// A key has an earlier value than its last visible write gave it.
    CorrectionUndone,
    /// Two reads at one stamp differ, or a later stamp shows less.
    TwoAnswers,
    /// A snapshot has a write, and lacks one that was saved before that was sent.
    NotACut,
    /// A read's stamp is not the pinned one, or is below one that it had to reach.
    WrongStamp,
    /// Stamps advanced much faster than time passed.
    StampsOutranTime,
    /// A stale read lacks a write from before its bound, or from its own connection.
    TooStale,
    /// After a forced recovery, answers disagree on what it kept, or have rows in the wrong window.
    Forked,
    /// After deletions and added columns, an answer has rows or columns that no moment had.
    WrongRows,
    /// A statement said that it had written or deleted more rows than it had, or fewer.
    WrongCount,
    /// A bucket of a continuous aggregate differs from its raw rows.
    StaleAggregate,
    /// A bucket has changed after its raw rows expired, or counts fewer rows than were written to it.
    LostBucket,
    UndocumentedError,
    BadInputAccepted,
    /// A request failed while another node was being restarted gracefully.
    Disturbed,
    DigestsDiffer,
    NodeDied,
    NoRecovery,
    /// Too little happened for a pass to mean anything.
    Vacuous,
}

#[derive(Default)]
pub struct Report {
    /// How often each happened, and its first examples.
    violations: BTreeMap<Violation, (usize, Vec<String>)>,
    counts: BTreeMap<String, usize>,
    stalls: Vec<stalls::Stall>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    fn add(&mut self, violation: Violation, evidence: impl fmt::Display) {
        let (count, examples) = self.violations.entry(violation).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_KEPT {
            examples.push(evidence.to_string());
        }
    }
}

pub fn check(history: &[Event]) -> Report {
    let mut report = Report { stalls: stalls::measure(history), ..Report::default() };
    let periods = recoveries::Periods::of(history);
    periods.check(&mut report, answers::check);
    let undue = ended_snapshots::without_due_refusals(history);
    calls::check(&undue, &mut report);
    retries::check(history, &mut report);
    stamps::check(history, &mut report);
    changes::check(&undue, &mut report);
    derived::check(&undue, &mut report);
    for event in history {
        let (violation, at, detail) = match event {
            Event::Died { node, at, how } => {
                (Violation::NodeDied, at, &format!("node {node}: {how}"))
            }
            Event::Diverged { at, detail } => (Violation::DigestsDiffer, at, detail),
            Event::Forked { at, detail } => (Violation::Forked, at, detail),
            Event::Stuck { at, detail } => (Violation::NoRecovery, at, detail),
            _ => continue,
        };
        report.add(violation, format_args!("by {}: {detail}", seconds(*at)));
    }
    if !history.iter().any(|event| matches!(event, Event::Recovered { .. })) {
        report.add(Violation::NoRecovery, "the run did not end with a whole cluster");
    }
    report
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(f, "{count:>9}  {what}")?;
        }
        writeln!(f, "\nlongest stall on the other nodes, of\n    writes  fresh reads")?;
        for stall in &self.stalls {
            writeln!(f, "{stall}")?;
        }
        write!(f, "{}", stalls::Spread(&self.stalls))?;
        for (violation, (count, examples)) in &self.violations {
            writeln!(f, "\nVIOLATION {violation:?}, {count} times")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        if self.passed() { writeln!(f, "\nok: every promise was kept") } else { Ok(()) }
    }
}
