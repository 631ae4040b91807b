//! Checks the answer to a mixed query as a varied panel's is: against what was sent, and against a scan.

mod evaluate;
mod joined;

use self::evaluate::{Expected, Times};
use self::joined::Tables;
use super::ledger::{Ledger, Span, in_flight};
use super::scan::{Row, SiteScan};
use super::varied::covered_times;
use super::{Cell, Verdict, plausible_now};
use crate::clock::Micros;
use crate::data::Fleet;
use crate::traffic::Edges;
use crate::traffic::mixed::{Query, Shape};
use crate::traffic::varied::Window;

/// A query is not worked out again if its rows, times the choices of writes in flight, are more than this.
const MOST_ROWS: usize = 10_000_000;
const MOST_CHOICES: usize = 64;

/// One query, and what came back.
pub struct MixedSample {
    pub query: Query,
    /// The time that its SQL was written for.
    pub due: Micros,
    pub span: Span,
    pub answer: Cells,
}

/// An answer that has outlived its reply.
pub struct Cells(Vec<Vec<Owned>>);

#[derive(Debug)]
enum Owned {
    Text(String),
    Other(Cell<'static>),
}

impl Owned {
    fn cell(&self) -> Cell<'_> {
        match self {
            Self::Text(text) => Cell::Text(text),
            Self::Other(cell) => *cell,
        }
    }
}

impl Cells {
    pub fn new<'a>(rows: impl Iterator<Item = Vec<Cell<'a>>>) -> Self {
        let own = |cell| match cell {
            Cell::Text(text) => Owned::Text(String::from(text)),
            Cell::Null => Owned::Other(Cell::Null),
            Cell::Integer(it) => Owned::Other(Cell::Integer(it)),
            Cell::Float(it) => Owned::Other(Cell::Float(it)),
            Cell::Time(it) => Owned::Other(Cell::Time(it)),
        };
        Self(rows.map(|row| row.into_iter().map(own).collect()).collect())
    }

    /// Its snapshot and its `now()`, if there is a row to carry them.
    pub fn as_of(&self) -> Option<(u64, Micros)> {
        let [snapshot, now] = self.0.first()?.last_chunk()?;
        Some((snapshot.cell().count()?, now.cell().time()?))
    }

    /// At one snapshot a query has one answer, bit for bit. The scan's comes as text.
    pub fn compare(&self, scanned: &Self) -> Verdict {
        let agree = |own: Cell, scanned: &Owned| match own {
            Cell::Null => matches!(scanned.cell(), Cell::Null),
            Cell::Text(text) => scanned.cell().text() == Some(text),
            Cell::Integer(_) => scanned.cell().count() == own.count(),
            Cell::Float(it) => scanned.cell().float().map(f64::to_bits) == Some(it.to_bits()),
            Cell::Time(time) => scanned.cell().time() == Some(time),
        };
        let why = self.difference(&scanned.0, 0, agree);
        why.map_or(Verdict::Right, |why| Verdict::Wrong(format!("beside a scan, {why}")))
    }

    /// Its rows must have so many `more` cells than those expected.
    fn difference<T: std::fmt::Debug>(
        &self,
        expected: &[Vec<T>],
        more: usize,
        agree: impl Fn(Cell, &T) -> bool,
    ) -> Option<String> {
        let differ = |(own, other): &(&Vec<Owned>, &Vec<T>)| {
            own.len() != other.len() + more
                || own.iter().zip(*other).any(|(a, b)| !agree(a.cell(), b))
        };
        if let Some((found, expected)) = self.0.iter().zip(expected).find(differ) {
            return Some(format!("it has {found:?} in place of {expected:?}"));
        }
        let (found, expected) = (self.0.len(), expected.len());
        (found != expected).then(|| format!("it has {found} rows in place of {expected}"))
    }
}

impl MixedSample {
    /// Checks it against what was sent.
    pub fn check(&self, fleet: &Fleet, ledger: &Ledger) -> Verdict {
        let Self { query, span, answer, .. } = self;
        let now = match answer.as_of().map(|(_, now)| plausible_now(now, *span)).transpose() {
            Ok(now) => now,
            Err(why) => return Verdict::Wrong(why),
        };
        let (times, is_exact) = self.times(now);
        let shift = if let Shape::Overlay { shift, .. } = query.shape { shift } else { 0 };
        let wanted = *times.earlier(shift).start()..=*times.rows.end();
        let covers = |turbine| !query.sensors.is_empty() && query.covers(fleet, turbine);
        let scans = SiteScan::of(fleet, ledger, covers, &query.sensors);
        let size: usize = scans.iter().map(|scan| scan.most_rows(&wanted, *span)).sum();
        if size > MOST_ROWS {
            return Verdict::Skipped;
        }
        let mut settled = vec![];
        let in_doubt = scans.iter().map(|scan| scan.split(&wanted, *span, |row| settled.push(row)));
        let in_doubt = Vec::from_iter(in_doubt);
        let tables = self.tables(ledger);
        let choices =
            in_doubt.iter().fold(tables.len(), |all, site| all.saturating_mul(site.len()));
        if choices > MOST_CHOICES || choices * size > MOST_ROWS {
            return Verdict::Skipped;
        }
        let order = |row: &Row| (row.1, row.2, row.0);
        settled.sort_unstable_by_key(order);
        let difference = |mut choice: usize| {
            let mut rows = settled.clone();
            for outcomes in &in_doubt {
                rows.extend(&outcomes[choice % outcomes.len()]);
                choice /= outcomes.len();
            }
            rows.sort_by_key(order);
            let expected = evaluate::answer(fleet, query, &times, &rows, tables[choice]);
            answer.difference(&expected, 2, |cell, it: &Expected| it.allows(cell))
        };
        match (0..choices).map(difference).collect::<Option<Vec<_>>>() {
            Some(mut whys) => Verdict::Wrong(whys.swap_remove(0)),
            None if is_exact => Verdict::Right,
            None => Verdict::Undecided,
        }
    }

    /// Each state of the operator's tables that it may have seen, as far as that matters to it.
    fn tables(&self, ledger: &Ledger) -> Vec<Option<Tables>> {
        let (Shape::Joined(question), Some(book)) = (self.query.shape, &ledger.logbook) else {
            return vec![None];
        };
        let open = in_flight(&book.spans, self.span);
        let ends =
            &book.ends[open.start..=if question.reads_events() { open.end } else { open.start }];
        ends.iter().map(|&as_of| Some(Tables { operations: book.operations, as_of })).collect()
    }

    /// The times that it covered, and whether those are exact.
    fn times(&self, now: Option<Micros>) -> (Times, bool) {
        let (rows, is_exact) = covered_times(self.query.window, self.due, self.span, now);
        let ends = match self.query.window {
            Some(Window::Moving { delay, edges: Edges::Relative, .. }) => {
                [rows.start() - 1, now.unwrap_or(self.span.sent - super::CLOCK_LEAD) - delay]
            }
            _ => [*rows.start(), *rows.end()],
        };
        (Times { rows, ends }, is_exact)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::check::Logbook;
    use crate::check::tests::{NOW, QUICK, World};
    use crate::clock::SECOND;
    use crate::data::operations::Operations;
    use crate::options::Panels;
    use crate::traffic::mixed::Mixer;
    use crate::traffic::varied::Grammar;

    fn cell(expected: &Expected) -> Cell<'_> {
        match *expected {
            Expected::Null => Cell::Null,
            Expected::Text(ref text) => Cell::Text(text),
            Expected::Time(time) => Cell::Time(time),
            Expected::Exactly(it) | Expected::About(it) => Cell::Float(it),
            Expected::Rounded(it, n) => {
                Cell::Float(format!("{it:.0$}", n as usize).parse().unwrap())
            }
        }
    }

    #[test]
    fn an_answer_with_a_wrong_cell_or_a_row_too_few_fails_both_checks() {
        [Panels::Mixed, Panels::Joined].into_iter().for_each(damage_answers);
    }

    fn damage_answers(panels: Panels) {
        let (mut world, operations) = (World::uneven(), Operations::new(5, NOW - 90 * SECOND));
        world.ledger.logbook = Some(Logbook { operations, spans: vec![], ends: vec![NOW] });
        let (fleet, mut rows) = (Arc::new(Fleet::new(5, 12, 4).unwrap()), world.acknowledged());
        rows.sort_by_key(|row| (row.1, row.2, row.0));
        let (grammar, mixer) = (
            Grammar::new(fleet.clone(), 5, 0),
            Mixer::of(panels, fleet.clone(), 5, 90 * SECOND).unwrap(),
        );
        let panels =
            (0..40).flat_map(|number| mixer.replace(number, &mut grammar.page(number, NOW)));
        let studies = (0..44).filter_map(|number| mixer.study(number, NOW - 90 * SECOND..NOW).ok());
        let mut damaged = 0;
        for query in panels.chain(studies) {
            let is_covered = |&(_, turbine, sensor, _): &Row| {
                let scope = query.scope.as_ref();
                query.sensors.contains(&sensor)
                    && scope.is_none_or(|it| it.members.contains(&it.tag.of(&fleet, turbine, 0)))
            };
            let mut rows = Vec::from_iter(rows.iter().copied().filter(is_covered));
            let mut sample = MixedSample { query, due: NOW, span: QUICK, answer: Cells(vec![]) };
            let (times, _) = sample.times(Some(NOW));
            rows.retain(|row| times.rows.contains(&row.0));
            let expected = evaluate::answer(
                &fleet,
                &sample.query,
                &times,
                &rows,
                sample.tables(&world.ledger)[0],
            );
            let as_of = [Cell::Integer(1), Cell::Time(NOW)];
            let right = || {
                Cells::new(expected.iter().map(|row| row.iter().map(cell).chain(as_of).collect()))
            };
            let mut verdicts = |answer| {
                sample.answer = answer;
                [sample.check(&world.fleet, &world.ledger), sample.answer.compare(&right())]
                    .map(|verdict| matches!(verdict, Verdict::Wrong(_)))
            };
            assert_eq!(verdicts(right()), [false; 2]);
            for column in 0..expected.get(1).map_or(0, |row| row.len() + 1) {
                let mut wrong = right();
                match column < expected[1].len() {
                    true => wrong.0[1][column] = Owned::Other(Cell::Float(-12_345.6)),
                    false => drop(wrong.0.pop()),
                }
                assert_eq!(verdicts(wrong), [true; 2]);
                damaged += 1;
            }
        }
        assert!(damaged > 150, "{damaged}");
    }
}
