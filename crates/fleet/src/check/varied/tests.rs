//! The checker against answers made from a plain list of rows, which the tests then damage.

use std::sync::Arc;

use super::*;
use crate::check::tests::{NOW, QUICK, World};
use crate::traffic::Class;
use crate::traffic::varied::{Function, Grammar, Measure, Running};

fn answer(fleet: &Fleet, sample: &Sample, rows: &[Row]) -> Table {
    let (evaluator, times) = (Evaluator { fleet, panel: &sample.panel }, sample.times(Some(NOW)).0);
    let mut groups = HashMap::<Group, Vec<Accumulator>>::default();
    for &row @ (time, turbine, sensor, _) in rows {
        let mut selections = sample.panel.selections.iter();
        if times.contains(&time)
            && selections.all(|s| s.members.contains(&s.tag.of(fleet, turbine, sensor)))
            && let Some(group) = evaluator.group(row)
        {
            evaluator.add(groups.entry(group).or_insert_with(|| evaluator.empty()), row);
        }
    }
    let rows =
        evaluator.answer(groups.iter().map(|(g, all)| (*g, evaluator.finish(all))).collect());
    let rows = rows.iter().map(|row| row.iter().map(|cell| cell.value).collect()).collect();
    Table { rows, as_of: Some((1, NOW)) }
}

#[test]
fn right_answers_pass_both_checks_and_damaged_ones_fail_both() {
    let world = World::uneven();
    let (fleet, rows) = (&world.fleet, world.acknowledged());
    let grammar = Grammar::new(Arc::new(Fleet::new(5, 12, 4).unwrap()), 5, 0);
    type Damage = fn(&mut Vec<Vec<Option<f64>>>);
    let damages: [Damage; 3] = [
        |rows| drop(rows.remove(0)),
        |rows| rows.push(rows[0].clone()),
        |rows| rows[0].iter_mut().rev().take(1).for_each(|cell| *cell = Some(-12_345.6)),
    ];
    let mut damaged = 0;
    for panel in (0..30).flat_map(|number| grammar.page(number, NOW)) {
        let mut sample = Sample { panel, due: NOW, span: QUICK, answer: Ok(Table::default()) };
        let right = answer(fleet, &sample, &rows);
        sample.answer = Ok(right.clone());
        assert_eq!(sample.check(fleet, &world.ledger), Verdict::Right, "{:?}", sample.panel);
        assert_eq!(right.compare(&right), Verdict::Right);
        for damage in damages.iter().filter(|_| !right.rows.is_empty()) {
            let mut wrong = right.clone();
            damage(&mut wrong.rows);
            assert!(matches!(wrong.compare(&right), Verdict::Wrong(_)));
            sample.answer = Ok(wrong);
            let verdict = sample.check(fleet, &world.ledger);
            assert!(matches!(verdict, Verdict::Wrong(_)), "{:?}", sample.panel);
            damaged += 1;
        }
    }
    assert!(damaged > 300);
}

#[test]
fn with_too_many_writes_in_flight_a_chart_is_still_checked_in_its_older_buckets() {
    let world = World::uneven();
    let (fleet, span) = (&world.fleet, Span { sent: NOW, done: NOW + 5 * SECOND });
    let panel = Panel {
        class: Class::OfFleet,
        selections: vec![],
        window: None,
        condition: None,
        keys: vec![Key::Bucket(1, Bucket::DateBin)],
        measures: vec![Measure::plain(Function::Avg)],
        top: Top::Running(Running::Total),
        is_sampled: true,
    };
    let mut sample = Sample { panel, due: NOW, span, answer: Ok(Table::default()) };
    let mut table = answer(fleet, &sample, &world.acknowledged());
    sample.answer = Ok(table.clone());
    assert_eq!(sample.check(fleet, &world.ledger), Verdict::Undecided);
    table.rows[0][1] = None;
    sample.answer = Ok(table);
    assert!(matches!(sample.check(fleet, &world.ledger), Verdict::Wrong(_)));
}

#[test]
fn a_scan_must_agree_to_the_last_bit() {
    let table = |value: f64| Table { rows: vec![vec![Some(value)]], as_of: None };
    assert!(matches!(table(0.1).compare(&table(0.1_f64.next_up())), Verdict::Wrong(_)));
}
