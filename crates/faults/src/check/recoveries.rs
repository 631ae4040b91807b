//! Checks what is promised around a forced recovery, which may lose saved writes.
//!
//! The recoveries divide a history into periods. Each period's answers are checked in full, as a
//! history of their own in which the writes that a recovery was allowed to lose have an unknown outcome.
//! In addition:
//!
//! - whether such a write was lost is decided once, so every answer of a period agrees on it;
//! - a snapshot from before is refused, or else has the answer that it had;
//! - stamps do not go back.

use std::collections::{BTreeMap, HashMap};

use super::{Report, Violation};
use crate::history::*;
use crate::lanes::{Cell, Lane};

/// Keeps the lines of a history where they are.
pub const NOTHING: Event = Event::Recovered { at: 0 };

pub struct Periods<'a> {
    history: &'a [Event],
    recoveries: Vec<Recovery>,
    /// For each stamp, the period in which it was first given, or none if that was during a recovery.
    stamps: HashMap<i64, Option<usize>>,
}

fn reads(history: &[Event]) -> impl Iterator<Item = (usize, &Read)> {
    (1..).zip(history).filter_map(|(line, event)| match event {
        Event::Read(read) => Some((line, read)),
        _ => None,
    })
}

impl<'a> Periods<'a> {
    pub fn of(history: &'a [Event]) -> Self {
        let recoveries = history.iter().filter_map(|event| match event {
            Event::ForcedRecovery(recovery) => Some(*recovery),
            _ => None,
        });
        let mut periods =
            Self { history, recoveries: recoveries.collect(), stamps: HashMap::new() };
        for (_, read) in reads(history) {
            if let Some(stamp) = read.answer.stamp {
                let period = periods.during(&read.call);
                periods.stamps.entry(stamp).or_insert(period);
            }
        }
        periods
    }

    /// The period in which a call began and ended.
    fn during(&self, call: &Call) -> Option<usize> {
        let period = self.recoveries.partition_point(|recovery| recovery.end < call.start);
        self.recoveries.get(period).is_none_or(|next| call.end < next.start).then_some(period)
    }

    /// A pinned read belongs to the period of its stamp, whenever it is made.
    fn period_of(&self, read: &Read) -> Option<usize> {
        match read.question.snapshot {
            Snapshot::Pinned(stamp) => self.stamps.get(&stamp).copied().unwrap_or(Some(0)),
            _ => self.during(&read.call),
        }
    }

    /// Whether some recovery before `period` was allowed to lose a write.
    fn may_be_lost(&self, Write { call, statement, .. }: &Write, period: usize) -> bool {
        let risks = |it: &Recovery| it.may_lose(call, statement.cells.iter().map(|cell| cell.1));
        self.recoveries[..period].iter().any(risks)
    }

    /// Has `check_answers` judge each period, and judges what lies between them.
    pub fn check(&self, report: &mut Report, check_answers: fn(&[Event], &mut Report)) {
        let mut highest: Option<(i64, usize)> = None;
        for period in 0..=self.recoveries.len() {
            let seen_from_here = |event: &Event| match event {
                Event::Read(read) if self.period_of(read) != Some(period) => NOTHING,
                Event::Write(write)
                    if write.outcome() == Outcome::Saved && self.may_be_lost(write, period) =>
                {
                    let failure = Some(Failure { code: None, message: "perhaps lost".into() });
                    Event::Write(Write {
                        call: Call { failure, ..write.call.clone() },
                        ..write.clone()
                    })
                }
                other => other.clone(),
            };
            let history: Vec<_> = self.history.iter().map(seen_from_here).collect();
            check_answers(&history, report);
            if period > 0 {
                self.check_losses_are_final(&history, self.recoveries[period - 1], report);
            }

            let stamps = || reads(&history).filter_map(|(line, it)| Some((it.answer.stamp?, line)));
            if let (Some(before), Some(after)) = (highest, stamps().min())
                && after.0 <= before.0
            {
                let evidence = format!("line {} reads at or below line {}", after.1, before.1);
                report.add(Violation::WrongStamp, evidence);
            }
            highest = highest.max(stamps().max());
        }
    }

    fn check_losses_are_final(&self, period: &[Event], recovery: Recovery, report: &mut Report) {
        // For each lane and cell, the statements that were over by the recovery, and those that were not.
        let mut statements = BTreeMap::<(Lane, Cell), [u64; 2]>::new();
        for event in self.history {
            let Event::Write(write @ Write { statement, call, .. }) = event else { continue };
            let is_open = call.end > recovery.start || write.outcome() == Outcome::Unknown;
            for &cell in &statement.cells {
                let both = statements.entry((statement.lane, cell)).or_default();
                both[usize::from(is_open)] |= 1 << statement.number;
            }
        }
        let mut first = HashMap::new();
        for (line, Read { question, answer, call }) in reads(period) {
            let scope = &question.scope;
            for &lane in scope.lanes.iter().filter(|_| call.failure.is_none()) {
                let cells = statements.range((lane, Cell(0, 0))..(lane + 1, Cell(0, 0)));
                for (&(_, cell), [over, open]) in cells.filter(|((_, cell), _)| scope.covers(*cell))
                {
                    let seen = answer.seen.iter().find(|it| (it.0, it.1) == (lane, cell));
                    let kept = seen.map_or(0, |(.., seen)| seen.receipts[0]) & over & !open;
                    let (earlier, other) = *first.entry((lane, cell)).or_insert((kept, line));
                    if earlier != kept {
                        let evidence = format!(
                            "lines {other} and {line} differ on what the recovery kept of lane {lane}, {cell:?}"
                        );
                        report.add(Violation::Forked, evidence);
                    }
                }
            }
        }
    }
}
