//! Checks that a run which lost replies did give a retry the chance to undo a correction.
//!
//! No client sees a retry. What it can see is a correction that was saved while the write before it
//! was still waiting for its reply, on a node whose replies were being lost.

use std::collections::HashMap;

use super::{Report, Violation};
use crate::history::*;

const CHANCES: &str = "writes corrected while their replies were being lost";

pub fn check(history: &[Event], report: &mut Report) {
    let faults = super::stalls::faults(history).filter(|fault| fault.name == "lose-replies");
    let faults: Vec<_> = faults.collect();
    let writes = history.iter().filter_map(|event| match event {
        Event::Write(write) => Some(((write.statement.lane, write.statement.number), write)),
        _ => None,
    });
    let writes: HashMap<_, _> = writes.collect();
    let had_the_chance = |Write { statement, call, .. }: &Write| {
        let is_hit = |fault: &&Fault| {
            fault.nodes.contains(&call.node) && call.start < fault.end && fault.start < call.end
        };
        let overtook = |next: &&Write| next.outcome() == Outcome::Saved && next.call.end < call.end;
        faults.iter().any(is_hit)
            && writes.get(&(statement.lane, statement.number + 1)).is_some_and(overtook)
    };
    let chances = writes.values().filter(|write| had_the_chance(write)).count();
    if chances > 0 {
        report.counts.insert(CHANCES.into(), chances);
    } else if !faults.is_empty() {
        report.add(Violation::Vacuous, format_args!("no {CHANCES}"));
    }
}
