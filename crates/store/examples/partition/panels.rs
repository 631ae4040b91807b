//! What a replica is asked for one of the benchmark's varied panels.

use std::sync::Arc;

use trefoil_exact::{Distinct, Moments, Sketch, rank};
use trefoil_fleet::data::Fleet;
use trefoil_fleet::traffic::varied::{self, Expression, Guard, Key, Panel, Tag, Test, Top};
use trefoil_model::{
    ColumnType, Condition, Filter, Formula, Function, Grid, Grouping, Measure, Operand, Outer,
    TagSet, ValueSet,
};
use trefoil_store::{Aggregate, Best, Compiled, Outline, Shortening, Step};

use crate::formulas::{Equals, OfValue};
use crate::workload::{SECOND, position};

/// Its filter, but for the time.
pub fn filter(fleet: &Fleet, panel: &Panel) -> Filter {
    let set = |varied::Selection { tag, members, .. }: &varied::Selection| {
        let values = members.iter().map(|&member| tag.name(fleet, member).into());
        (position(tag.column_name()), TagSet::of(values))
    };
    Filter { tags: panel.selections.iter().map(set).collect(), ..Filter::default() }
}

pub fn aggregate(fleet: &Fleet, panel: &Panel) -> Aggregate {
    let mut all = Builder { fleet, grouping: by(&panel.keys), formulas: Vec::new() };
    all.grouping.condition = panel.condition.map(|it| all.condition(it)).unwrap_or_default();
    all.grouping.measures = panel.measures.iter().map(|it| all.measure(it)).collect();
    let Builder { mut grouping, formulas, .. } = all;
    let mut outer = None;
    if let Top::Aggregate(function) = panel.top {
        let measures = vec![Measure::of(simple(function), position("value") + 1)];
        let own = Aggregate::from(Grouping { measures, ..by(panel.shown_keys()) });
        let (types, of_groups) = (vec![ColumnType::Float64], own.grouping.clone());
        grouping.outer = Some(Arc::new(Outer { grouping: of_groups, types, ..Outer::default() }));
        outer = Some(Arc::new(own));
    }
    let best = match (panel.top, panel.keys.first()) {
        (Top::Ranking { rows, is_descending }, Some(Key::Tag(Tag::Turbine | Tag::Site))) => {
            Some(Best {
                groups: rows,
                measure: 0,
                is_descending,
                nulls_first: false,
                then_by_tags: true,
            })
        }
        _ => None,
    };
    let shortening = Shortening { best, counts_members: outer.is_none() };
    Aggregate { formulas: formulas.into(), outer, shortening, ..grouping.into() }
}

fn by(keys: &[Key]) -> Grouping {
    let mut grouping = Grouping::default();
    for key in keys {
        match *key {
            Key::Bucket(it, _) => grouping.grid = Some(Grid { width: it * SECOND, origin: 0 }),
            Key::Tag(tag) => grouping.tags.push(position(tag.column_name())),
            Key::Time => {}
        }
    }
    grouping
}

fn simple(function: varied::Function) -> Function {
    match function {
        varied::Function::Count => Function::Count,
        varied::Function::Sum => Function::Sum,
        varied::Function::Avg => Function::Mean,
        varied::Function::Min => Function::Min,
        varied::Function::Max => Function::Max,
        varied::Function::First => Function::First,
        varied::Function::Last => Function::Last,
        varied::Function::DistinctTurbines => Function::Distinct,
        _ => Function::Call { needs_only_latest: false },
    }
}

struct Builder<'a> {
    fleet: &'a Fleet,
    grouping: Grouping,
    formulas: Vec<Box<dyn Compiled>>,
}

impl Builder<'_> {
    fn formula(&mut self, column: &str, text: String, compiled: impl Compiled + 'static) -> usize {
        let (columns, code) = (vec![position(column)], format!("{text:300}").into());
        self.grouping.formulas.push(Formula {
            constants: Vec::new(),
            columns,
            code,
            zone: "UTC".into(),
            text: text.into(),
        });
        self.formulas.push(Box::new(compiled));
        self.formulas.len() - 1
    }

    fn condition(&mut self, test: Test) -> Condition {
        let keys = match test {
            Test::Above(limit) => [rank(limit) + 1, i64::MAX],
            Test::Below(limit) => [i64::MIN, rank(limit) - 1],
            Test::Between(low, high) => [rank(low), rank(high)],
            Test::Is(tag, member) => {
                let equals = Equals(tag.name(self.fleet, member).into());
                let on_tags = Some(self.formula(tag.column_name(), format!("{test:?}"), equals));
                return Condition { on_tags, ..Condition::default() };
            }
        };
        let on_values = vec![ValueSet { column: position("value"), keys: vec![keys] }];
        Condition { on_values, ..Condition::default() }
    }

    fn measure(&mut self, measure: &varied::Measure) -> Measure {
        let only = measure.only.map(|(test, _)| {
            let condition = self.condition(test);
            self.grouping.conditions.push(condition);
            self.grouping.conditions.len() - 1
        });
        let steps = match measure.of {
            Expression::One => return Measure { only, ..Measure::ROWS },
            Expression::Value => vec![],
            Expression::Times(it) => vec![Step::Multiply(it)],
            Expression::Over(it) => vec![Step::Divide(it)],
            Expression::Fahrenheit => vec![Step::Multiply(1.8), Step::Add(32.0)],
            Expression::Absolute => vec![Step::Absolute],
            Expression::DistanceFrom(it) => vec![Step::Add(-it), Step::Absolute],
            Expression::AtLeast(it) => vec![Step::AtLeast(it)],
            Expression::Clipped(low, high) => vec![Step::AtLeast(low), Step::AtMost(high)],
        };
        let function = match (simple(measure.function), measure.only) {
            (Function::Sum, Some((_, Guard::CaseElseZero))) => Function::SumElseZero,
            (Function::Mean, Some((_, Guard::CaseElseZero))) => Function::MeanElseZero,
            (function, _) => function,
        };
        let text = format!("{:?} {steps:?}", measure.function);
        let of = match (measure.function, function) {
            (_, Function::Distinct) => Operand::Column(position("turbine")),
            (varied::Function::Deviation, _) => {
                let call = OfValue::<Moments>::new(&steps, Some(Outline::Moments));
                Operand::Formula(self.formula("value", text, call))
            }
            (varied::Function::DistinctValues, _) => {
                let call = OfValue::<Distinct>::new(&steps, Some(|_| Outline::Distinct));
                Operand::Formula(self.formula("value", text, call))
            }
            (_, Function::Call { .. }) => Operand::Formula(self.formula(
                "value",
                text,
                OfValue::<Sketch>::new(&steps, Some(Outline::Sketch)),
            )),
            _ if steps.is_empty() => Operand::Column(position("value")),
            _ => {
                let expression = OfValue::<Moments>::new(&steps, Some(Outline::Value));
                Operand::Formula(self.formula("value", text, expression))
            }
        };
        Measure { function, of, only }
    }
}
