//! Checks the answer to a varied panel in two ways: against the panel worked out again from what
//! was sent, and against the cluster's own answer at the same snapshot without its shortcuts.
//!
//! For the first, each choice of the writes in flight is tried in turn, if there are few. As with
//! the analysts' studies, the order of writes between sites is not checked.

mod evaluate;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::ops::RangeInclusive;

use foldhash::HashMap;

use self::evaluate::{Accumulator, Evaluator, Expected, Group};
use super::ledger::{Ledger, Span};
use super::scan::{Row, SiteScan};
use super::{CLOCK_LEAD, Cell, Verdict, plausible_now};
use crate::clock::{Micros, SECOND};
use crate::data::{Fleet, SENSORS};
use crate::traffic::varied::{Key, Panel, Tag, Top, Window};
use crate::traffic::{Bucket, Edges};

const MOST_CHOICES: usize = 64;

/// A panel of more rows is not worked out again, since some measures keep every value.
const MOST_ROWS: usize = 20_000_000;

/// One varied panel, and what came back.
pub struct Sample {
    pub panel: Panel,
    /// The time that its SQL was written for.
    pub due: Micros,
    pub span: Span,
    /// The answer, or what made it unreadable.
    pub answer: Result<Table, String>,
}

/// An answer with every cell as a number: a time in microseconds, and a tag by its value's number.
#[derive(Clone, Debug, Default)]
pub struct Table {
    rows: Vec<Vec<Option<f64>>>,
    /// Its snapshot and its `now()`, if there is a row to carry them.
    pub as_of: Option<(u64, Micros)>,
}

impl Table {
    /// Fails on anything that no right answer could hold.
    pub fn parse<'a>(
        fleet: &Fleet,
        panel: &Panel,
        rows: impl Iterator<Item = Vec<Cell<'a>>>,
    ) -> Result<Self, String> {
        let mut table = Self::default();
        for row in rows {
            table.push(fleet, panel, &row).ok_or_else(|| format!("it has the row {row:?}"))?;
        }
        Ok(table)
    }

    fn push(&mut self, fleet: &Fleet, panel: &Panel, row: &[Cell]) -> Option<()> {
        let [cells @ .., snapshot, now] = row else { return None };
        let as_of = (snapshot.count()?, now.time()?);
        let read = |(place, &cell): (usize, &Cell)| match (panel.shown_keys().get(place), cell) {
            (None, Cell::Null) => Some(None),
            (None, Cell::Integer(integer)) => Some(Some(integer as f64)),
            (None, _) => cell.float().map(Some),
            (Some(&key), _) => read_key(fleet, key, cell).map(Some),
        };
        self.rows.push(cells.iter().enumerate().map(read).collect::<Option<_>>()?);
        (*self.as_of.get_or_insert(as_of) == as_of).then_some(())
    }

    /// At one snapshot a query has one answer, bit for bit.
    pub fn compare(&self, scanned: &Self) -> Verdict {
        let bits = |cell: Option<f64>| cell.map(f64::to_bits);
        let why = difference(&self.rows, &scanned.rows, |a, b| bits(a) == bits(b));
        why.map_or(Verdict::Right, |why| Verdict::Wrong(format!("beside a scan, {why}")))
    }
}

fn read_key(fleet: &Fleet, key: Key, cell: Cell) -> Option<f64> {
    Some(match key {
        Key::Bucket(_, Bucket::FloorOfEpoch) => cell.float()? * SECOND as f64,
        Key::Bucket(..) | Key::Time => cell.time()? as f64,
        Key::Tag(Tag::Turbine) => cell.turbine(fleet)? as f64,
        Key::Tag(tag) => (0..tag.count(fleet))
            .find(|&member| Some(tag.name(fleet, member)) == cell.text())?
            as f64,
    })
}

/// The rows that a panel covers.
#[derive(Default)]
struct Covered {
    /// Those that are the same whichever writes in flight it saw.
    settled: HashMap<Group, Vec<Accumulator>>,
    /// For each site that has others, what they are after each prefix of its writes in flight.
    in_doubt: Vec<Vec<Vec<(Group, Row)>>>,
}

impl Sample {
    /// Checks it against what was sent.
    pub fn check(&self, fleet: &Fleet, ledger: &Ledger) -> Verdict {
        let verdict = self.answer.as_ref().map_err(String::clone).and_then(|answer| {
            let now = answer.as_of.map(|(_, now)| plausible_now(now, self.span)).transpose()?;
            let (times, is_exact) = self.times(now);
            // A narrower window has fewer groups, but they may pass a `HAVING` that the real ones fail.
            if !is_exact && matches!(self.panel.top, Top::HavingAbove(_)) {
                return Ok(Verdict::Skipped);
            }
            let evaluator = Evaluator { fleet, panel: &self.panel };
            let covered = self.cover(&evaluator, ledger, &times);
            Ok(match covered.map_or(Verdict::Skipped, |c| c.explain(&evaluator, &answer.rows)) {
                Verdict::Right if !is_exact => Verdict::Undecided,
                verdict => verdict,
            })
        });
        verdict.unwrap_or_else(Verdict::Wrong)
    }

    fn times(&self, now: Option<Micros>) -> (RangeInclusive<Micros>, bool) {
        covered_times(self.panel.window, self.due, self.span, now)
    }

    /// None if there are too many rows.
    fn cover(
        &self,
        evaluator: &Evaluator,
        ledger: &Ledger,
        times: &RangeInclusive<Micros>,
    ) -> Option<Covered> {
        let fleet = evaluator.fleet;
        let selects = |of_sensors: bool, turbine, sensor| {
            let selections = self.panel.selections.iter();
            let mut selections = selections.filter(|s| (s.tag == Tag::Sensor) == of_sensors);
            selections.all(|s| s.members.contains(&s.tag.of(fleet, turbine, sensor)))
        };
        let sensors: Vec<usize> = (0..SENSORS).filter(|&sensor| selects(true, 0, sensor)).collect();
        let scans = SiteScan::of(fleet, ledger, |turbine| selects(false, turbine, 0), &sensors);
        if scans.iter().map(|scan| scan.most_rows(times, self.span)).sum::<usize>() > MOST_ROWS {
            return None;
        }

        let mut covered = Covered::default();
        let grouped = |row| Some((evaluator.group(row)?, row));
        for scan in &scans {
            let outcomes = scan.split(times, self.span, |row| {
                if let Some(group) = evaluator.group(row) {
                    let settled = covered.settled.entry(group);
                    evaluator.add(settled.or_insert_with(|| evaluator.empty()), row);
                }
            });
            let outcomes =
                outcomes.into_iter().map(|it| Vec::from_iter(it.into_iter().filter_map(grouped)));
            let mut outcomes = Vec::from_iter(outcomes);
            outcomes.dedup();
            covered.in_doubt.push(outcomes);
        }
        Some(covered)
    }
}

/// The times that a window covered, and whether those are exact. An answer with no rows cannot give
/// `now()`, and is held to the times that it covered by any plausible clock.
pub(super) fn covered_times(
    window: Option<Window>,
    due: Micros,
    span: Span,
    now: Option<Micros>,
) -> (RangeInclusive<Micros>, bool) {
    match window {
        None => (0..=Micros::MAX, true),
        Some(Window::Moving { length, delay, edges: Edges::Relative }) => {
            let earliest = now.unwrap_or(span.sent - CLOCK_LEAD);
            let latest = now.unwrap_or(span.done + CLOCK_LEAD);
            let end = if delay == 0 { Micros::MAX } else { earliest - delay };
            (latest - delay - length + 1..=end, now.is_some())
        }
        Some(window) => {
            let (from, to) = window.literal_bounds(due);
            (from..=to, true)
        }
    }
}

impl Covered {
    fn explain(&self, evaluator: &Evaluator, found: &[Vec<Option<f64>>]) -> Verdict {
        let finish = |(group, all): (&Group, &Vec<Accumulator>)| (*group, evaluator.finish(all));
        let settled: HashMap<Group, Vec<Expected>> = self.settled.iter().map(finish).collect();
        let answer = |mut choice: usize| {
            let mut touched = HashMap::<Group, Vec<Accumulator>>::default();
            for outcomes in &self.in_doubt {
                for &(group, row) in &outcomes[choice % outcomes.len()] {
                    let start = || self.settled.get(&group).cloned().unwrap_or(evaluator.empty());
                    evaluator.add(touched.entry(group).or_insert_with(start), row);
                }
                choice /= outcomes.len();
            }
            evaluator
                .answer(settled.clone().into_iter().chain(touched.iter().map(finish)).collect())
        };
        let allows = |found, expected: Expected| expected.allows(found);

        let choices =
            self.in_doubt.iter().fold(1_usize, |all, site| all.saturating_mul(site.len()));
        if choices <= MOST_CHOICES {
            let whys = (0..choices).map(|choice| difference(found, &answer(choice), allows));
            let whys: Option<Vec<String>> = whys.collect();
            return whys.map_or(Verdict::Right, |mut whys| Verdict::Wrong(whys.swap_remove(0)));
        }
        if !matches!(evaluator.panel.shown_keys().first(), Some(Key::Bucket(..))) {
            return Verdict::Skipped;
        }
        // No row of a chart depends on a later bucket, so those before any doubt have one value.
        let doubt = self.in_doubt.iter().flatten().flatten().map(|(group, _)| group[0]).min();
        let is_sure = |bucket: Option<f64>| bucket < doubt.map(|doubt| doubt as f64);
        let found: Vec<_> = found.iter().filter(|row| is_sure(row[0])).cloned().collect();
        let expected: Vec<_> = answer(0).into_iter().filter(|row| is_sure(row[0].value)).collect();
        difference(&found, &expected, allows).map_or(Verdict::Undecided, Verdict::Wrong)
    }
}

fn difference<T: Copy + Debug>(
    found: &[Vec<Option<f64>>],
    expected: &[Vec<T>],
    agree: impl Fn(Option<f64>, T) -> bool,
) -> Option<String> {
    let differ = |(a, b): &(&Vec<Option<f64>>, &Vec<T>)| {
        a.len() != b.len() || a.iter().zip(*b).any(|(&a, &b)| !agree(a, b))
    };
    if let Some((found, expected)) = found.iter().zip(expected).find(differ) {
        return Some(format!("it has {found:?} in place of {expected:?}"));
    }
    let (found, expected) = (found.len(), expected.len());
    (found != expected).then(|| format!("it has {found} rows in place of {expected}"))
}
