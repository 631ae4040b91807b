//! Checks that stamps do not outrun elapsed time, whatever the clocks say.
//!
//! The documents also allow five minutes for a restart of all nodes, if their clocks are wrong together
//! by less than that. No fault here makes them so, and nothing is allowed for it.

use super::{Report, Violation};
use crate::history::{Event, Micros, SECOND, Snapshot, seconds};

/// For changes of leader, and for a first stamp that was itself a little behind.
const SLACK: Micros = 5 * SECOND;

pub fn check(history: &[Event], report: &mut Report) {
    let mut reads = (1..).zip(history).filter_map(|(line, event)| match event {
        Event::Read(read) if read.question.snapshot == Snapshot::Fresh => {
            Some((line, read.answer.stamp?, &read.call))
        }
        _ => None,
    });
    let Some((first_line, first, began)) = reads.next() else { return };
    for (line, stamp, call) in reads {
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
