//! The checker against a table kept as a plain list of rows, which the tests then damage.

use std::collections::BTreeMap;

use super::tally::Tally;
use super::*;
use crate::chance::Chance;
use crate::clock::MILLISECOND;
use crate::data::{Delivery, Outbox, TIME_WINDOW};
use crate::traffic::{Bucket, Key, Measure, Scope, Window, dashboards};

/// A minute before midnight, so that writes are cut at a time window.
const FIRST_SECOND: i64 = 20_833 * TIME_WINDOW - 60;
pub const NOW: Micros = (FIRST_SECOND + 90) * SECOND;
pub const QUICK: Span = Span { sent: NOW, done: NOW + MILLISECOND };
const SLOW: Span = Span { sent: NOW, done: NOW + 3 * SECOND };

/// Time, turbine, sensor and value.
type Row = (Micros, usize, usize, f64);

pub struct Write {
    pub site: usize,
    span: Span,
    deliveries: Vec<Delivery>,
    pub rows: Vec<Row>,
}

pub struct World {
    pub fleet: Fleet,
    pub ledger: Ledger,
    /// In the order in which they were sent.
    writes: Vec<Write>,
}

impl World {
    /// Sites that write as the driver's do, to a cluster that takes `latency` to acknowledge.
    fn new(turbines: usize, sites: usize, latency: Micros) -> Self {
        Self::of(Fleet::new(5, turbines, sites).unwrap(), latency)
    }

    fn of(fleet: Fleet, latency: Micros) -> Self {
        let mut ledger = Ledger::new(FIRST_SECOND, fleet.sites.len());
        let mut writes = vec![];
        for (index, site) in fleet.sites.iter().enumerate() {
            let (mut outbox, mut free) = (Outbox::new(FIRST_SECOND), 0);
            while free < NOW + 6 * SECOND {
                let sent = outbox.peek(site).due.max(free + 1);
                let (span, deliveries) =
                    (Span { sent, done: sent + latency }, outbox.take(site, sent));
                ledger.sites[index].record(span, &deliveries, &[]);
                let rows = fleet.rows(index, &deliveries);
                let rows = (0..rows.values.len()).map(|n| {
                    let turbine = site.turbines.start + usize::from(rows.turbines[n]);
                    (rows.times[n], turbine, usize::from(rows.sensors[n]), rows.values[n])
                });
                writes.push(Write { site: index, span, deliveries, rows: rows.collect() });
                free = span.done;
            }
        }
        writes.sort_by_key(|write| write.span.sent);
        Self { fleet, ledger, writes }
    }

    pub fn small() -> Self {
        Self::new(12, 4, 600 * MILLISECOND)
    }

    pub fn uneven() -> Self {
        Self::of(Fleet::new(5, 12, 4).unwrap().with_uneven_clocks(5), 600 * MILLISECOND)
    }

    /// The rows of a table that has applied these writes: the last value of each key.
    fn table(&self, applied: impl Fn(&Write) -> bool) -> Vec<Row> {
        let rows = self.writes.iter().filter(|write| applied(write)).flat_map(|write| &write.rows);
        let rows: BTreeMap<_, _> = rows.map(|&row| ((row.0, row.1, row.2), row)).collect();
        rows.into_values().collect()
    }

    pub fn acknowledged(&self) -> Vec<Row> {
        self.table(|write| write.span.done < NOW)
    }

    /// A full batch that fits the test, and is never repeated or corrected.
    pub fn batch(&self, fits: impl Fn(Span) -> bool) -> &Write {
        let is_alone = |write: &Write| {
            let plan = self.fleet.sites[write.site].plan(write.deliveries[0].second);
            write.deliveries == [plan.batch] && plan.repeat.or(plan.correction).is_none()
        };
        let mut writes = self.writes.iter();
        writes.rfind(|write| fits(write.span) && write.rows.len() > 100 && is_alone(write)).unwrap()
    }

    pub fn covers(&self, scope: &Scope, index: usize, sensor: usize) -> bool {
        let (Scope { region, site, model, turbine: only, sensors }, turbine) =
            (scope, &self.fleet.turbines[index]);
        sensors.as_ref().is_none_or(|sensors| sensors.contains(&sensor))
            && only.is_none_or(|only| only == index)
            && site.is_none_or(|site| site == turbine.site)
            && model.is_none_or(|model| model == turbine.model)
            && region.is_none_or(|region| region == self.fleet.sites[turbine.site].region)
    }

    fn answer(&self, query: &Query, table: &[Row]) -> Answer {
        let mut groups = BTreeMap::<Vec<u64>, Tally>::new();
        for &(time, index, sensor, value) in table {
            let turbine = &self.fleet.turbines[index];
            let is_covered = self.covers(&query.scope, index, sensor)
                && query.window.is_none_or(|Window { seconds, edges }| match edges {
                    Edges::Literal => (NOW - seconds * SECOND..=NOW).contains(&time),
                    Edges::Relative => time > NOW - seconds * SECOND,
                });
            if is_covered {
                let group = query.keys.iter().map(|key| match key {
                    Key::Time(width, _) => (time / (width * SECOND) * width * SECOND) as u64,
                    Key::Site => turbine.site as u64,
                    Key::Turbine => index as u64,
                    Key::Sensor => sensor as u64,
                });
                let tally = groups.entry(group.collect()).or_default();
                tally.add(time, value);
                tally.turbines.insert(index);
            }
        }
        let row = |(mut row, tally): (Vec<u64>, Tally)| {
            row.extend(query.measures.iter().map(|&measure| tally.cell(measure)));
            row
        };
        let mut rows: Vec<Vec<u64>> = groups.into_iter().map(row).collect();
        if let Some(top) = query.top {
            rows.sort_by(|a, b| f64::from_bits(b[1]).total_cmp(&f64::from_bits(a[1])));
            rows.truncate(top);
        }
        Answer {
            now: (query.returns_now() && !rows.is_empty()).then_some(NOW),
            cells: rows.concat(),
        }
    }

    fn judge(&self, query: &Query, span: Span, answer: Answer) -> Verdict {
        let exchange = Exchange { query: query.clone(), due: NOW, span, answer: Ok(answer) };
        check(&self.fleet, &self.ledger, &exchange)
    }

    /// The verdict on the overview of a table with these rows.
    fn verdict(&self, span: Span, table: &[Row]) -> Verdict {
        self.judge(&overview(), span, self.answer(&overview(), table))
    }
}

fn overview() -> Query {
    Query {
        window: Some(Window { seconds: 600, edges: Edges::Relative }),
        keys: vec![Key::Sensor],
        measures: vec![Measure::Avg, Measure::Min, Measure::Max, Measure::Count],
        ..Query::default()
    }
}

#[track_caller]
fn assert_wrong(verdict: Verdict) {
    assert!(matches!(verdict, Verdict::Wrong(_)), "{verdict:?}");
}

#[test]
fn every_panel_is_accepted_from_any_legal_snapshot() {
    let world = World::small();
    let panels = dashboards(&world.fleet, 5, 10.0).into_iter().flat_map(|d| d.panels);
    let panels: Vec<_> = panels.collect();
    for snapshot in 0..6 {
        // Each write takes effect at some time between its sending and its acknowledgement.
        let chance = Chance::new(snapshot);
        let stamp = |span: Span| chance.at(span.sent).dice().within(span.sent..span.done);
        let table = world.table(|write| stamp(write.span) <= stamp(SLOW));
        for (class, query) in &panels {
            let verdict = world.judge(query, SLOW, world.answer(query, &table));
            assert_eq!(verdict, Verdict::Right, "{class:?} at snapshot {snapshot}");
        }
    }
}

#[test]
fn a_write_in_flight_may_be_in_or_out() {
    let world = World::small();
    let in_flight = world.batch(|span| span.sent < NOW && span.done > NOW);
    assert_eq!(world.verdict(QUICK, &world.acknowledged()), Verdict::Right);
    let with_it = [world.acknowledged(), in_flight.rows.clone()].concat();
    assert_eq!(world.verdict(QUICK, &with_it), Verdict::Right);
}

#[test]
fn a_missing_acknowledged_batch_is_wrong() {
    let world = World::small();
    let lost = world.batch(|span| span.done < NOW).span.sent;
    let table = world.table(|write| write.span.done < NOW && write.span.sent != lost);
    assert_wrong(world.verdict(SLOW, &table));
}

#[test]
fn a_duplicated_batch_is_wrong() {
    let world = World::small();
    let twice = world.batch(|span| span.done < NOW);
    assert_wrong(world.verdict(SLOW, &[world.acknowledged(), twice.rows.clone()].concat()));
}

#[test]
fn a_lost_correction_is_wrong_unless_it_was_withheld() {
    let mut world = World::new(60, 2, MILLISECOND);
    let is_correction = |write: &&Write| write.deliveries[0].is_correction && write.rows.len() == 1;
    let lost = world.writes.iter().find(is_correction).unwrap();
    assert!(lost.span.done < NOW);
    let table = world.table(|write| write.span.done < NOW && write.span.sent != lost.span.sent);
    assert_wrong(world.verdict(SLOW, &table));

    let last = world.writes.iter().rfind(|write| write.site == lost.site).unwrap();
    world.ledger.sites[lost.site].record(last.span, &last.deliveries, &[lost.deliveries[0].second]);
    assert_eq!(world.verdict(SLOW, &table), Verdict::Right);
}

#[test]
fn a_torn_write_is_wrong() {
    let world = World::small();
    let torn = &world.batch(|span| span.sent < NOW && span.done > NOW).rows;
    // Each group on its own has all of the write or none of it.
    let half = torn.iter().copied().filter(|row| row.2 < 60).collect();
    assert_wrong(world.verdict(SLOW, &[world.acknowledged(), half].concat()));
}

#[test]
fn a_write_sent_after_the_answer_is_wrong() {
    let world = World::small();
    let table = world.table(|write| write.span.sent < NOW + 2 * SECOND);
    assert_eq!(world.verdict(SLOW, &table), Verdict::Right);
    assert_wrong(world.verdict(QUICK, &table));
}

#[test]
fn a_later_write_of_one_site_without_an_earlier_one_of_another_is_wrong() {
    let world = World::small();
    let ahead = world.batch(|span| span.sent < SLOW.done);
    let is_in = |write: &Write| write.site == ahead.site && write.span.sent <= ahead.span.sent;
    assert_wrong(world.verdict(SLOW, &world.table(|write| write.span.done < NOW || is_in(write))));
}

#[test]
fn an_error_in_the_last_bit_of_any_measure_of_any_panel_is_wrong() {
    let world = World::small();
    let table = world.acknowledged();
    for (_, query) in dashboards(&world.fleet, 5, 4.0).into_iter().flat_map(|d| d.panels) {
        let right = world.answer(&query, &table);
        // In the last row, where the writes in flight are.
        for cell in (0..right.cells.len()).rev().take(query.measures.len()) {
            let mut answer = right.clone();
            answer.cells[cell] ^= 1;
            assert_wrong(world.judge(&query, QUICK, answer));
        }
    }
}

#[test]
fn a_top_list_must_be_in_order_whole_and_really_the_top() {
    let world = World::small();
    let top =
        |top| Query { keys: vec![Key::Turbine], measures: vec![Measure::Avg], top, ..overview() };
    let four = world.answer(&top(Some(4)), &world.acknowledged());
    let verdict = |rows: &[usize]| {
        let cells = rows.iter().flat_map(|row| &four.cells[row * 2..][..2]).copied().collect();
        world.judge(&top(Some(3)), QUICK, Answer { cells, now: four.now })
    };
    assert_eq!(verdict(&[0, 1, 2]), Verdict::Right);
    for rows in [&[1, 0, 2][..], &[0, 1], &[0, 1, 3], &[0, 1, 1], &[0, 1, 2, 3], &[]] {
        assert_wrong(verdict(rows));
    }
}

#[test]
fn a_window_holds_exactly_the_rows_within_its_edges() {
    let world = World::small();
    let query = |seconds, edges| Query { window: Some(Window { seconds, edges }), ..overview() };
    let table = world.acknowledged();
    let verdict = |asked: &Query, answered: &Query| {
        world.judge(asked, QUICK, Answer { now: Some(NOW), ..world.answer(answered, &table) })
    };
    let (literal, relative) = (query(20, Edges::Literal), query(20, Edges::Relative));
    assert_eq!(verdict(&literal, &literal), Verdict::Right);
    assert_eq!(verdict(&relative, &relative), Verdict::Right);
    // They differ only in whether the rows at the very start are in.
    assert_wrong(verdict(&literal, &relative));
    assert_wrong(verdict(&relative, &literal));
}

#[test]
fn too_many_writes_in_flight_leave_their_groups_undecided_but_no_others() {
    let world = World::new(40, 40, 5 * SECOND);
    let query = Query {
        scope: Scope { sensors: Some(vec![0]), ..Scope::default() },
        keys: vec![Key::Time(60, Bucket::DateBin)],
        measures: vec![Measure::Avg],
        ..Query::default()
    };
    let mut answer = world.answer(&query, &world.acknowledged());
    *answer.cells.last_mut().unwrap() ^= 1 << 50;
    assert_eq!(world.judge(&query, QUICK, answer.clone()), Verdict::Undecided);
    answer.cells.splice(0..0, [0, 0]);
    assert_wrong(world.judge(&query, QUICK, answer));
}

#[test]
fn text_is_read_exactly_and_anything_unexpected_is_refused() {
    let fleet = Fleet::new(1, 2, 1).unwrap();
    let parse = |bucket, row: &[Option<&str>]| {
        let keys = vec![Key::Time(60, bucket), Key::Turbine];
        let query = Query { keys, measures: vec![Measure::Last], ..overview() };
        Answer::parse(
            &fleet,
            &query,
            [row.iter().map(|text| text.map_or(Cell::Null, Cell::Text)).collect()].into_iter(),
        )
        .map(|a| (a.cells, a.now))
    };
    let now = "2027-01-15 09:00:00.25+01";
    let mut row = ["2027-01-15 08:00:00+00", "wt-000001", "161.1999969482422", now].map(Some);
    let cells = vec![1_800_000_000_000_000, 1, f64::from(161.2f32).to_bits()];
    let expected = Ok((cells, Some(1_800_000_000_250_000)));
    assert_eq!(parse(Bucket::DateBin, &row), expected);
    row[0] = Some("1.8e+09");
    assert_eq!(parse(Bucket::FloorOfEpoch, &row), expected);
    assert!(parse(Bucket::FloorOfEpoch, &row[..3]).is_err());
    for (column, text) in [(0, Some("0.5")), (1, Some("wt-000002")), (2, None)] {
        let mut row = row;
        row[column] = text;
        assert!(parse(Bucket::FloorOfEpoch, &row).is_err());
    }
}
