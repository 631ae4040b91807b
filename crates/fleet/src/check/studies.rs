//! Checks an analyst's answer by working the study out again, in the plainest way.
//!
//! Most studies cover rows that no write in flight touches, and then have one right answer.
//! Otherwise each choice of those writes is tried in turn, if there are few. Unlike with panels, the
//! order of writes between sites is not checked.
//!
//! Every cell must match bit for bit, except a correlation, which is summed here in doubles.

use std::collections::BTreeMap;
use std::ops::Range;

use super::ledger::{Ledger, Span, in_flight};
use super::scan::SiteScan;
use super::tally::Tally;
use super::{Cell, Verdict};
use crate::clock::Micros;
use crate::data::{Fleet, SENSORS};
use crate::traffic::{Measure, Question, Study, WORST_TURBINES};

const MOST_CHOICES: usize = 8;
const CORRELATION_TOLERANCE: f64 = 1e-7;

/// One study, and what came back.
pub struct Inquiry {
    pub study: Study,
    pub span: Span,
    /// Row after row, with cells as in a panel's answer; or what made it unreadable.
    cells: Result<Vec<u64>, String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Time,
    Turbine,
    Sensor,
    Count,
    Float,
    /// NaN stands for null, which is the correlation with a constant.
    Correlation,
}

fn columns(question: Question) -> &'static [Column] {
    use Column::{Correlation, Count, Float, Sensor, Time, Turbine};
    match question {
        Question::PowerCurve { .. } => &[Float, Float, Count],
        Question::Threshold { .. } => &[Turbine, Float, Count, Time],
        Question::Correlation { .. } => &[Sensor, Correlation, Count],
        Question::Steps | Question::Percentiles { .. } => &[Sensor, Float, Float, Count],
        Question::Export => &[Time, Turbine, Sensor, Float],
    }
}

impl Column {
    fn read(self, fleet: &Fleet, cell: Cell) -> Option<u64> {
        match (self, cell) {
            (Self::Time, _) => cell.time()?.try_into().ok(),
            (Self::Turbine, _) => cell.turbine(fleet),
            (Self::Sensor, _) => cell.sensor(fleet),
            (Self::Count, _) => cell.count(),
            (Self::Correlation, Cell::Null) => Some(f64::NAN.to_bits()),
            (Self::Float | Self::Correlation, _) => cell.float().map(f64::to_bits),
        }
    }

    fn agrees(self, a: u64, b: u64) -> bool {
        let is_near = (f64::from_bits(a) - f64::from_bits(b)).abs() < CORRELATION_TOLERANCE;
        a == b || self == Self::Correlation && is_near
    }

    fn show(self, cell: u64) -> String {
        match self {
            Self::Float | Self::Correlation => f64::from_bits(cell).to_string(),
            _ => cell.to_string(),
        }
    }
}

impl Inquiry {
    pub fn new<'a>(
        fleet: &Fleet,
        study: Study,
        span: Span,
        mut rows: impl Iterator<Item = Vec<Cell<'a>>>,
    ) -> Self {
        let columns = columns(study.question);
        let cells = rows.try_fold(vec![], |mut cells, row| {
            let before = cells.len();
            cells.extend(columns.iter().zip(&row).filter_map(|(c, &cell)| c.read(fleet, cell)));
            let is_whole = row.len() == columns.len() && cells.len() - before == columns.len();
            if is_whole { Ok(cells) } else { Err(format!("it has the row {row:?}")) }
        });
        Self { study, span, cells }
    }

    pub fn check(&self, fleet: &Fleet, ledger: &Ledger) -> Verdict {
        let found = match &self.cells {
            Ok(found) => found,
            Err(why) => return Verdict::Wrong(why.clone()),
        };
        let scans = SiteScan::all(fleet, ledger, &self.study.scope);
        let prefixes: Vec<Vec<usize>> = scans.iter().map(|scan| self.prefixes(scan)).collect();
        let choices = prefixes.iter().fold(1_usize, |all, site| all.saturating_mul(site.len()));
        let mut first_difference = None;
        for choice in 0..if choices > MOST_CHOICES { 1 } else { choices } {
            let rows = |visit: &mut Visit| {
                let mut choice = choice;
                for (scan, prefixes) in scans.iter().zip(&prefixes) {
                    let writes = prefixes[choice % prefixes.len()];
                    choice /= prefixes.len();
                    for second in scan.seconds(&self.study.times, writes) {
                        scan.rows(
                            second,
                            &self.study.times,
                            scan.version(second, writes),
                            &mut *visit,
                        );
                    }
                }
            };
            let expected = work_out(self.study.question, rows);
            match difference(columns(self.study.question), found, &expected) {
                None => return Verdict::Right,
                Some(difference) => first_difference.get_or_insert(difference),
            };
        }
        first_difference
            .filter(|_| choices <= MOST_CHOICES)
            .map_or(Verdict::Skipped, Verdict::Wrong)
    }

    /// The numbers of a site's writes that the study may have seen, and that differ for it.
    fn prefixes(&self, scan: &SiteScan) -> Vec<usize> {
        let Range { start, end } = in_flight(&scan.written.spans, self.span);
        let seconds = scan.seconds(&self.study.times, end);
        let in_doubt = seconds.filter(|&s| scan.version(s, start) != scan.version(s, end));
        let in_doubt: Vec<i64> = in_doubt.collect();
        let rows = |writes| {
            let mut rows = vec![];
            for &second in &in_doubt {
                let version = scan.version(second, writes);
                scan.rows(second, &self.study.times, version, |_, _, _, value| rows.push(value));
            }
            rows
        };
        (start..=end)
            .filter(|&writes| writes == start || rows(writes) != rows(writes - 1))
            .collect()
    }
}

fn difference(columns: &[Column], found: &[u64], expected: &[u64]) -> Option<String> {
    let rows = |cells| <[u64]>::chunks(cells, columns.len());
    let show = |row: &[u64]| columns.iter().zip(row).map(|(c, &x)| c.show(x)).collect::<Vec<_>>();
    let agree = |a: &[u64], b: &[u64]| (0..a.len()).all(|n| columns[n].agrees(a[n], b[n]));
    if let Some((found, expected)) = rows(found).zip(rows(expected)).find(|(a, b)| !agree(a, b)) {
        return Some(format!("it has {:?} in place of {:?}", show(found), show(expected)));
    }
    let (found, expected) = (rows(found).len(), rows(expected).len());
    (found != expected).then(|| format!("it has {found} rows in place of {expected}"))
}

/// Is shown the time, turbine, sensor and value of each row. The rows of a turbine's second come
/// together, and a turbine's seconds in order.
type Visit<'a> = dyn FnMut(Micros, usize, usize, f64) + 'a;

fn work_out(question: Question, rows: impl Fn(&mut Visit)) -> Vec<u64> {
    match question {
        Question::PowerCurve { wind, bins_per_unit, .. } => {
            power_curve(wind, f64::from(bins_per_unit), rows)
        }
        Question::Threshold { limit } => threshold(limit, rows),
        Question::Correlation { with } => correlation(with, rows),
        Question::Steps => steps(rows),
        Question::Percentiles { fraction } => percentiles(fraction, rows),
        Question::Export => {
            let mut all = vec![];
            rows(&mut |time, turbine, sensor, value| {
                all.push([time as u64, turbine as u64, sensor as u64, value.to_bits()]);
            });
            all.sort_unstable();
            all.concat()
        }
    }
}

/// Shows `visit` each reading with that of one sensor of the same turbine and second.
fn join(with: usize, rows: impl Fn(&mut Visit), mut visit: impl FnMut(usize, f64, f64)) {
    let mut pair = |readings: &mut Vec<(usize, f64)>| {
        if let Some(&(_, other)) = readings.iter().find(|reading| reading.0 == with) {
            readings.iter().for_each(|&(sensor, value)| visit(sensor, value, other));
        }
        readings.clear();
    };
    let (mut key, mut readings) = (None, vec![]);
    rows(&mut |time, turbine, sensor, value| {
        if key.replace((time, turbine)) != key {
            pair(&mut readings);
        }
        readings.push((sensor, value));
    });
    pair(&mut readings);
}

fn power_curve(wind: usize, bins_per_unit: f64, rows: impl Fn(&mut Visit)) -> Vec<u64> {
    let mut bins = BTreeMap::<i64, Tally>::new();
    join(wind, rows, |sensor, power, speed| {
        if sensor != wind {
            bins.entry((speed * bins_per_unit).floor() as i64).or_default().add(0, power);
        }
    });
    let row = |(bin, tally): (i64, Tally)| {
        [(bin as f64 / bins_per_unit).to_bits(), tally.cell(Measure::Avg), tally.count]
    };
    bins.into_iter().flat_map(row).collect()
}

fn threshold(limit: f64, rows: impl Fn(&mut Visit)) -> Vec<u64> {
    let mut turbines = BTreeMap::<usize, (f64, u64, Micros)>::new();
    rows(&mut |time, turbine, _, value| {
        if value > limit {
            let (greatest, count, _first) = turbines.entry(turbine).or_insert((value, 0, time));
            (*greatest, *count) = (greatest.max(value), *count + 1);
        }
    });
    let mut worst: Vec<_> = turbines.into_iter().collect();
    worst.sort_by(|(_, a), (_, b)| b.0.total_cmp(&a.0));
    let row = |(turbine, (greatest, count, first)): (usize, (f64, u64, Micros))| {
        [turbine as u64, greatest.to_bits(), count, first as u64]
    };
    worst.into_iter().take(WORST_TURBINES).flat_map(row).collect()
}

fn correlation(with: usize, rows: impl Fn(&mut Visit)) -> Vec<u64> {
    let mut pairs = vec![vec![]; SENSORS];
    join(with, rows, |sensor, x, y| pairs[sensor].push((x, y)));
    by_sensor(pairs, |pairs| {
        // Counted from the first pair, so that a constant is exactly zero, and so is its mean.
        let (x0, y0) = pairs[0];
        let mean = |term: &dyn Fn(f64, f64) -> f64| {
            pairs.iter().map(|&(x, y)| term(x - x0, y - y0)).sum::<f64>() / pairs.len() as f64
        };
        let (mx, my) = (mean(&|x, _| x), mean(&|_, y| y));
        let spread = mean(&|x, _| (x - mx) * (x - mx)) * mean(&|_, y| (y - my) * (y - my));
        let together = mean(&|x, y| (x - mx) * (y - my));
        vec![if spread == 0.0 { f64::NAN } else { together / spread.sqrt() }]
    })
}

fn steps(rows: impl Fn(&mut Visit)) -> Vec<u64> {
    let (mut last, mut steps) = ([None; SENSORS], vec![vec![]; SENSORS]);
    rows(&mut |_, _, sensor, value| {
        steps[sensor].extend(last[sensor].replace(value).map(|last: f64| value - last));
    });
    by_sensor(steps, |steps| {
        steps.sort_unstable_by(f64::total_cmp);
        vec![steps[steps.len() - 1], steps[0]]
    })
}

fn percentiles(fraction: f64, rows: impl Fn(&mut Visit)) -> Vec<u64> {
    let mut values = vec![vec![]; SENSORS];
    rows(&mut |_, _, sensor, value| values[sensor].push(value));
    by_sensor(values, |values| {
        values.sort_unstable_by(f64::total_cmp);
        let at = |fraction: f64| values[(fraction * values.len() as f64).ceil() as usize - 1];
        vec![at(0.5), at(fraction)]
    })
}

/// A row for each sensor that has items: the sensor, their measures and their count.
fn by_sensor<T>(items: Vec<Vec<T>>, measures: impl Fn(&mut [T]) -> Vec<f64>) -> Vec<u64> {
    let mut cells = vec![];
    for (sensor, mut items) in items.into_iter().enumerate().filter(|(_, all)| !all.is_empty()) {
        cells.push(sensor as u64);
        cells.extend(measures(&mut items).into_iter().map(f64::to_bits));
        cells.push(items.len() as u64);
    }
    cells
}

#[cfg(test)]
mod tests {
    use super::super::tests::{NOW, QUICK, World};
    use super::*;
    use crate::clock::SECOND;
    use crate::traffic::{Analysts, Scope};

    /// The answer to a study of a plain list of rows.
    fn answer(world: &World, study: &Study, table: &[(Micros, usize, usize, f64)]) -> Vec<u64> {
        work_out(study.question, |visit| {
            for &(time, turbine, sensor, value) in table {
                if study.times.contains(&time) && world.covers(&study.scope, turbine, sensor) {
                    visit(time, turbine, sensor, value);
                }
            }
        })
    }

    fn verdict(world: &World, study: &Study, cells: Vec<u64>) -> Verdict {
        let inquiry = Inquiry { study: study.clone(), span: QUICK, cells: Ok(cells) };
        inquiry.check(&world.fleet, &world.ledger)
    }

    #[test]
    fn each_question_has_the_answer_worked_out_by_hand() {
        // Sensor 1 is twice sensor 0, which misses second 3. Sensor 2 is constant.
        let series = [(1, 1.0), (2, 4.0), (3, 9.0), (4, 1.25)];
        let rows = |visit: &mut Visit| {
            for (time, value) in series {
                let readings = [value, 2.0 * value, 0.1].into_iter().enumerate();
                readings.skip(usize::from(time == 3)).for_each(|(s, v)| visit(time, 7, s, v));
            }
        };
        let two =
            |visit: &mut Visit| rows(&mut |t, w, s, v| _ = (s < 2).then(|| visit(t, w, s, v)));
        let f = f64::to_bits;
        assert_eq!(power_curve(0, 2.0, two), [f(1.0), f(2.25), 2, f(4.0), f(8.0), 1]);
        assert_eq!(threshold(4.0, rows), [7, f(18.0), 2, 2]);
        assert_eq!(steps(two), [0, f(3.0), f(-2.75), 2, 1, f(10.0), f(-15.5), 3]);
        assert_eq!(percentiles(0.75, two), [0, f(1.25), f(4.0), 3, 1, f(2.5), f(8.0), 4]);
        let expected = [0, f(1.0), 3, 1, f(1.0), 3, 2, f(f64::NAN), 3];
        let columns = columns(Question::Correlation { with: 0 });
        assert_eq!(difference(columns, &correlation(0, rows), &expected), None);
    }

    #[test]
    fn a_right_study_is_accepted_and_one_with_a_cell_or_a_row_amiss_is_not() {
        let world = World::small();
        let (table, analysts) = (world.acknowledged(), Analysts::new(&world.fleet, 1));
        let mut kinds = std::collections::BTreeSet::new();
        for number in 0..18 {
            let study = analysts.study(number, NOW - 90 * SECOND..NOW - 10 * SECOND);
            let right = answer(&world, &study, &table);
            assert_eq!(verdict(&world, &study, right.clone()), Verdict::Right);
            if right.is_empty() {
                continue;
            }
            kinds.insert(study.kind());
            let width = columns(study.question).len();
            let mut wrong = vec![right[width..].to_vec()];
            wrong.extend((0..width).map(|cell| {
                let mut cells = right.clone();
                cells[cell] ^= 1 << 40;
                cells
            }));
            for cells in wrong {
                assert!(matches!(verdict(&world, &study, cells), Verdict::Wrong(_)), "{study:?}");
            }
        }
        assert_eq!(kinds.len(), 6);
    }

    #[test]
    fn a_study_may_see_a_write_in_flight_but_not_half_of_it() {
        let world = World::small();
        let write = world.batch(|span| span.sent < NOW && span.done > NOW);
        let scope = Scope { site: Some(write.site), ..Scope::default() };
        let study = Study { scope, times: NOW - 5 * SECOND..=NOW, question: Question::Export };
        let with = |rows: usize| {
            let table = [&world.acknowledged(), &write.rows[..rows]].concat();
            verdict(&world, &study, answer(&world, &study, &table))
        };
        assert_eq!([with(0), with(write.rows.len())], [Verdict::Right, Verdict::Right]);
        assert!(matches!(with(50), Verdict::Wrong(_)));
    }
}
