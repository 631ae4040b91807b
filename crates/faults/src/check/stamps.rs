//! Checks that stamps do not outrun elapsed time, whatever the clocks say.
//!
//! The documents also allow five minutes for a restart of all nodes, if their clocks are wrong together
//! by less than that. No fault here makes them so, and nothing is allowed for it.
//!
//! What clients see of stamps leaps in a power cut and in a forced recovery, so the count begins anew after each.

use std::ops::Range;

use super::{Report, Violation};
use crate::history::{Event, Micros, SECOND, Snapshot, seconds};

/// For changes of leader, and for a first stamp that was itself a little behind.
const SLACK: Micros = 5 * SECOND;

pub fn check(history: &[Event], report: &mut Report) {
    let leaps = Vec::from_iter(history.iter().filter_map(|event| match *event {
        Event::ForcedRecovery(it) => Some(it.start..it.end),
        Event::PowerCut { start, end } => Some(start..end),
        _ => None,
    }));
    let mut reads = (1..).zip(history).filter_map(|(line, event)| match event {
        Event::Read(read) if read.question.snapshot == Snapshot::Fresh => {
            Some((line, read.answer.stamp?, &read.call))
        }
        _ => None,
    });
    let Some((mut first_line, mut first, mut began)) = reads.next() else { return };
    for (line, stamp, call) in reads {
        let may_have_leapt = |it: &Range<Micros>| began.start <= it.end && it.start <= call.end;
        if leaps.iter().any(may_have_leapt) {
            (first_line, first, began) = (line, stamp, call);
        }
        let elapsed = call.end.saturating_sub(began.start);
        let advance = Micros::try_from(stamp - first).unwrap_or(0);
        if advance > elapsed + elapsed / 10 + SLACK {
            let (advance, elapsed) = (seconds(advance), seconds(elapsed));
            let evidence =
                format!("stamps advanced {advance} in {elapsed}, from line {first_line} to {line}");
            report.add(Violation::StampsOutranTime, evidence);
        }
    }
}
