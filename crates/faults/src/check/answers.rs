//! Checks every answer against the writes, and against all other answers.
//!
//! The unit is a *part*: one statement's rows in one cell. A read shows each part in its scope as
//! present or absent. Every part has a stamp that clients never learn, but reads narrow it down:
//! it is above each snapshot that lacks the part, and at or below each that has it. The promises
//! hold if such stamps exist, in the order of real time:
//!
//! - no part is absent at or above a stamp where it is present. An answer is determined by the
//!   parts present, so this gives one answer for one snapshot, on whichever layout or node;
//! - a part that was *settled* (acknowledged or seen) before another was sent has the lower stamp;
//! - a part that was settled before a fresh read began is present in it;
//! - the parts of one statement have one stamp, unless a forced recovery has lost some of them, or the
//!   statement was sent to the previous release, which made no such promise.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use super::{Report, Violation};
use crate::history::*;
use crate::lanes::{Cell, Lane, Seen};

struct Part {
    ballast: u32,
    /// The history's line for its last attempt.
    line: usize,
    /// When the first attempt that was not refused began.
    sent: Option<Micros>,
    /// When it was acknowledged, and on which connection.
    saved: Option<(Micros, u64)>,
    settled: Option<Micros>,
    /// The highest stamp that lacks it and the lowest that has it, each with the read's line.
    absent: Option<(i64, usize)>,
    present: Option<(i64, usize)>,
}

/// For each lane, its cells, and for each of those the parts by their statements' numbers.
type Parts = BTreeMap<Lane, BTreeMap<Cell, BTreeMap<u32, Part>>>;

struct Name(Lane, Cell, u32, usize);

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(lane, Cell(site, window), number, line) = self;
        write!(f, "write {number} of lane {lane} to site {site}, window {window} (line {line})")
    }
}

pub fn check(history: &[Event], report: &mut Report) {
    let lines = || (1..).zip(history);
    let mut parts = Parts::new();
    for (line, event) in lines() {
        if let Event::Write(write) = event {
            note_write(&mut parts, line, write);
        }
    }
    // In the order of their ends, so that whatever was seen before a read began is known by then.
    let reads = lines().filter_map(|(line, event)| match event {
        Event::Read(read) if read.call.failure.is_none() => Some((line, read)),
        _ => None,
    });
    let mut reads: Vec<_> = reads.collect();
    reads.sort_by_key(|(_, read)| read.call.end);
    let recoveries = Vec::from_iter(history.iter().filter_map(|event| match event {
        Event::ForcedRecovery(recovery) => Some(*recovery),
        _ => None,
    }));
    let upgraded = history.iter().find_map(|event| match event {
        Event::Upgraded { at } => Some(*at),
        _ => None,
    });
    let mut sums = HashMap::new();
    for &(line, read) in &reads {
        check_content(&parts, &mut sums, line, read, report);
        check_statements_are_whole(&parts, (&recoveries, upgraded), line, read, report);
        check_visibility(&mut parts, line, read, report);
    }
    check_stamps_of_parts(&parts, report);
    check_stamps_of_reads(&reads, report);
}

fn note_write(parts: &mut Parts, line: usize, write: &Write) {
    let Write { statement, call, .. } = write;
    for &cell in &statement.cells {
        let cell = parts.entry(statement.lane).or_default().entry(cell).or_default();
        let part = cell.entry(statement.number).or_insert(Part {
            ballast: statement.ballast,
            line,
            sent: None,
            saved: None,
            settled: None,
            absent: None,
            present: None,
        });
        part.line = line;
        if write.outcome() != Outcome::Refused && !statement.spoiled {
            part.sent.get_or_insert(call.start);
        }
        if write.outcome() == Outcome::Saved {
            part.saved.get_or_insert((call.end, call.connection));
            part.settled.get_or_insert(call.end);
        }
    }
}

/// The sum of a cell's ballast when these receipts are there, and the line that first gave it.
type Sums = HashMap<(Lane, Cell, u64), (u64, usize)>;

/// Checks that an answer is made of whole parts.
fn check_content(parts: &Parts, sums: &mut Sums, line: usize, read: &Read, report: &mut Report) {
    let Read { question, answer, .. } = read;
    for row in &answer.strange {
        report.add(Violation::StrangeRow, format_args!("line {line} has the row {row}"));
    }
    for &(lane, cell, ref seen) in &answer.seen {
        let mut flag = |violation, why: &str| {
            report
                .add(violation, format_args!("line {line}, lane {lane}, {cell:?}: {why}: {seen:?}"))
        };
        let Seen { receipts: [receipts, twins], registers: [register, twin], ballast } = *seen;
        let written = parts.get(&lane).and_then(|cells| cells.get(&cell));
        let visible = || written.into_iter().flatten().filter(|(n, _)| receipts >> **n & 1 == 1);
        let last = receipts.checked_ilog2();
        let rows: u64 = visible().map(|(_, part)| u64::from(part.ballast)).sum();
        if !question.scope.lanes.contains(&lane) || !question.scope.covers(cell) {
            flag(Violation::StrangeRow, "not asked for");
        } else if visible().count() != receipts.count_ones() as usize {
            flag(Violation::StrangeRow, "never sent");
        } else if receipts != twins || register != twin || register.is_none() || register > last {
            flag(Violation::TornWrite, "its rows disagree");
        } else if register < last {
            flag(Violation::CorrectionUndone, "the registers are behind the receipts");
        } else if question.form == Form::Totals && ballast.map_or(0, |(count, _)| count) != rows {
            flag(Violation::TornWrite, &format!("{rows} rows of ballast were expected"));
        } else if let Some((_, sum)) = ballast {
            let (first, first_line) = *sums.entry((lane, cell, receipts)).or_insert((sum, line));
            if first != sum {
                flag(
                    Violation::TwoAnswers,
                    &format!("line {first_line} sums the same rows otherwise"),
                );
            }
        }
    }
}

/// Checks that an answer has a statement's rows in all the cells that it covers, or in none.
fn check_statements_are_whole(
    parts: &Parts,
    (recoveries, upgraded): (&[Recovery], Option<Micros>),
    line: usize,
    Read { question, answer, call }: &Read,
    report: &mut Report,
) {
    let receipts = receipts_of(answer);
    let may_be_torn = |part: &Part| {
        let is_between = |it: &Recovery| {
            it.accepted.is_some() && part.sent <= Some(it.end) && it.start <= call.end
        };
        recoveries.iter().any(is_between)
            || part.sent.zip(upgraded).is_some_and(|(sent, at)| sent < at)
    };
    for &lane in &question.scope.lanes {
        let (mut present, mut absent) = (0_u64, 0_u64);
        let cells = parts.get(&lane).into_iter().flatten();
        for (&cell, written) in cells.filter(|(cell, _)| question.scope.covers(**cell)) {
            let receipts = receipts.get(&(lane, cell)).copied().unwrap_or(0);
            for (number, _) in written.iter().filter(|(_, part)| !may_be_torn(part)) {
                present |= receipts & 1 << number;
                absent |= !receipts & 1 << number;
            }
        }
        if let Some(number) = (present & absent).checked_ilog2() {
            let evidence = format!("line {line} has write {number} of lane {lane} in some cells");
            report.add(Violation::TornWrite, evidence);
        }
    }
}

/// For each lane and cell, the set of the statements that the answer has there.
fn receipts_of(answer: &Answer) -> HashMap<(Lane, Cell), u64> {
    answer.seen.iter().map(|(lane, cell, seen)| ((*lane, *cell), seen.receipts[0])).collect()
}

/// Checks which parts a read has against real time, and notes what it tells of their stamps.
fn check_visibility(parts: &mut Parts, line: usize, read: &Read, report: &mut Report) {
    let Read { question, answer, call } = read;
    let pinned = if let Snapshot::Pinned(stamp) = question.snapshot { Some(stamp) } else { None };
    let at = answer.stamp.or(pinned).map(|stamp| (stamp, line));
    let receipts = receipts_of(answer);
    for &lane in &question.scope.lanes {
        let cells = parts.get_mut(&lane).into_iter().flatten();
        for (&cell, written) in cells.filter(|(cell, _)| question.scope.covers(**cell)) {
            let receipts = receipts.get(&(lane, cell)).copied().unwrap_or(0);
            for (&number, part) in written {
                let present = receipts >> number & 1 == 1;
                let broken = if present { forbidden(part, call) } else { required(part, read) };
                if let Some(violation) = broken {
                    let name = Name(lane, cell, number, part.line);
                    let (verb, began) =
                        (if present { "has" } else { "lacks" }, seconds(call.start));
                    report.add(
                        violation,
                        format_args!("line {line}, begun at {began}, {verb} {name}"),
                    );
                }
                if present {
                    part.settled = Some(part.settled.map_or(call.end, |at| at.min(call.end)));
                    part.present = [part.present, at].into_iter().flatten().min();
                } else {
                    part.absent = part.absent.max(at);
                }
            }
        }
    }
}

/// What it violates for this call to show the part.
fn forbidden(part: &Part, call: &Call) -> Option<Violation> {
    match part.sent {
        None => Some(Violation::RefusedButVisible),
        Some(sent) => (sent > call.end).then_some(Violation::StrangeRow),
    }
}

/// What it violates for this read to lack the part.
fn required(part: &Part, Read { question, call, .. }: &Read) -> Option<Violation> {
    let settled = part.settled.filter(|&settled| settled < call.start)?;
    match question.snapshot {
        Snapshot::Fresh if call.role == Role::Auditor => Some(Violation::LostWrite),
        Snapshot::Fresh => Some(Violation::MissedWrite),
        Snapshot::Stale(bound) => {
            let own = part.saved.is_some_and(|(at, on)| on == call.connection && at < call.start);
            (own || settled + bound * SECOND < call.start).then_some(Violation::TooStale)
        }
        Snapshot::Pinned(_) => None,
    }
}

fn check_stamps_of_parts(parts: &Parts, report: &mut Report) {
    let mut all = Vec::new();
    for (&lane, cells) in parts {
        for (&cell, written) in cells {
            all.extend(written.iter().map(|(&n, part)| (Name(lane, cell, n, part.line), part)));
        }
    }
    let lacking = all.iter().filter_map(|(name, part)| Some((part.settled?, (part.absent?, name))));
    let lacking = Highest::by(lacking.collect(), |(absent, _)| *absent);
    for (name, part) in &all {
        let Some((stamp, line)) = part.present else { continue };
        let has = format_args!("line {line} has {name} at stamp {stamp}");
        if let Some((above, line)) = part.absent.filter(|(absent, _)| *absent >= stamp) {
            report
                .add(Violation::TwoAnswers, format_args!("{has}; line {line} lacks it at {above}"));
        } else if let Some(((above, line), earlier)) = part.sent.and_then(|at| lacking.before(at))
            && above >= stamp
        {
            let lacks = format_args!("line {line} lacks the earlier {earlier} at {above}");
            report.add(Violation::NotACut, format_args!("{has}; {lacks}"));
        }
    }
}

fn check_stamps_of_reads(reads: &[(usize, &Read)], report: &mut Report) {
    let stamped =
        || reads.iter().filter_map(|&(line, read)| Some((read, (read.answer.stamp?, line))));
    let issued = Highest::by(stamped().map(|(read, at)| (read.call.end, at)).collect(), |at| *at);
    let mut on_connection = HashMap::new();
    for (read, (stamp, line)) in stamped() {
        let floor = match read.question.snapshot {
            Snapshot::Pinned(pinned) => {
                if stamp != pinned {
                    report.add(Violation::WrongStamp, format_args!("line {line} ignores its pin"));
                }
                continue;
            }
            Snapshot::Fresh => issued.before(read.call.start),
            Snapshot::Stale(_) => on_connection.get(&read.call.connection).copied(),
        };
        if let Some((floor, earlier)) = floor.filter(|(floor, _)| stamp < *floor) {
            let evidence =
                format_args!("line {line} reads at {stamp}, after line {earlier} at {floor}");
            report.add(Violation::WrongStamp, evidence);
        }
        on_connection.insert(read.call.connection, (stamp, line));
    }
}

/// Tells, for any time, the highest of the items from before it.
struct Highest<T>(Vec<(Micros, T)>);

impl<T: Copy> Highest<T> {
    fn by<K: Ord>(mut items: Vec<(Micros, T)>, key: impl Fn(&T) -> K) -> Self {
        items.sort_by_key(|(time, _)| *time);
        items.dedup_by(|(_, item), (_, highest)| key(item) <= key(highest));
        Self(items)
    }

    fn before(&self, time: Micros) -> Option<T> {
        self.0[..self.0.partition_point(|(at, _)| *at < time)].last().map(|(_, item)| *item)
    }
}
