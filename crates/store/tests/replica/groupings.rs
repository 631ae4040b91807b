//! Random groupings, a few formulas for them to use, and what the model's rows say they come to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, LargeBinaryArray};
use arrow::datatypes::DataType;
use rand::prelude::*;
use trefoil_exact::{Sum, quotient, rank};
use trefoil_model::{
    ColumnType, Condition, Filter, Formula, Function, Grid, Grouping, Measure, Operand, Result,
    Stamp, Table, ValueSet,
};
use trefoil_store::{Accumulator, Aggregate, Compiled};

use crate::model::{Cell, EPOCH, Model, Row, SECOND, cell};
use crate::random::Random;

/// A formula of one column. `odd` is a truth value, `third` an integer, and `total` an aggregate.
struct Named(Arc<str>, DataType);

/// What the formulas make of a cell. Nothing depends on the bits of a NaN.
fn digest(cell: &Cell) -> Option<i64> {
    match cell {
        Cell::Text(text) => Some(text.len() as i64),
        other => other.integer().map(|bits| (bits as u64 % 1_000) as i64),
    }
}

impl Compiled for Named {
    fn data_type(&self) -> &DataType {
        &self.1
    }

    fn evaluate(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let digests = (0..rows).map(|row| digest(&cell(&columns[0], row)));
        Ok(match &*self.0 {
            "odd" => Arc::new(digests.map(|it| Some(it? % 2 == 1)).collect::<BooleanArray>()),
            _ => Arc::new(digests.map(|it| Some(it? % 3)).collect::<Int64Array>()),
        })
    }

    fn without(&self, state: &[u8], some: &[u8]) -> Option<Vec<u8>> {
        let [all, some] = [state, some].map(|it| i64::from_le_bytes(it.try_into().unwrap()));
        Some((all - some).to_le_bytes().into())
    }

    fn accumulator(&self) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Total(Vec::new())))
    }

    fn of_nothing(&self) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(vec![0])))
    }
}

struct Total(Vec<i64>);

impl Accumulator for Total {
    fn add(&mut self, columns: Vec<ArrayRef>, groups: &[usize], count: usize) -> Result<()> {
        self.0.resize(count, 0);
        for (row, &group) in groups.iter().enumerate() {
            self.0[group] += digest(&cell(&columns[0], row)).unwrap_or(1);
        }
        Ok(())
    }

    fn merge(&mut self, states: LargeBinaryArray, groups: &[usize], count: usize) -> Result<()> {
        self.0.resize(count, 0);
        for (state, &group) in states.iter().flatten().zip(groups) {
            self.0[group] += i64::from_le_bytes(state.try_into().unwrap());
        }
        Ok(())
    }

    fn states(self: Box<Self>) -> Result<LargeBinaryArray> {
        Ok(LargeBinaryArray::from_iter_values(self.0.iter().map(|it| it.to_le_bytes())))
    }

    fn finish(self: Box<Self>) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(self.0)))
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

pub fn compiled(grouping: &Grouping) -> Aggregate {
    let compile = |Formula { text, .. }: &Formula| -> Box<dyn Compiled> {
        let ty = if &**text == "odd" { DataType::Boolean } else { DataType::Int64 };
        Box::new(Named(text.clone(), ty))
    };
    let formulas = grouping.formulas.iter().map(compile).collect();
    Aggregate { formulas, ..grouping.clone().into() }
}

pub fn by(tags: Vec<usize>, grid: Option<Grid>, measures: Vec<Measure>) -> Grouping {
    Grouping { tags, grid, measures, ..Grouping::default() }
}

pub fn formula(grouping: &mut Grouping, name: &str, column: usize) -> usize {
    let (code, zone) = Default::default();
    grouping.formulas.push(Formula {
        columns: vec![column],
        constants: Vec::new(),
        code,
        zone,
        text: name.into(),
    });
    grouping.formulas.len() - 1
}

/// An aggregate that reads every row of a column, of any type.
pub fn total_of(column: usize) -> Grouping {
    let mut grouping = Grouping::default();
    let of = Operand::Formula(formula(&mut grouping, "total", column));
    let function = Function::Call { needs_only_latest: false };
    Grouping { measures: vec![Measure { function, of, only: None }], ..grouping }
}

fn numbers(table: &Table) -> Vec<usize> {
    table.values.iter().copied().filter(|&at| table.columns[at].ty.arrow().is_numeric()).collect()
}

fn condition(random: &mut Random, table: &Table, grouping: &mut Grouping) -> Condition {
    let mut condition = Condition::default();
    if let Some(&tag) = table.tags.choose(&mut random.rng).filter(|_| random.rng.random_bool(0.4)) {
        condition.on_tags = Some(formula(grouping, "odd", tag));
    }
    if let Some(&column) = numbers(table).choose(&mut random.rng)
        && random.rng.random_bool(0.6)
    {
        let mut any = || key(table.columns[column].ty, &random.row(table, EPOCH, 0)[column]);
        let mut ends = BTreeSet::from_iter([any(), any(), any()].into_iter().flatten());
        ends.extend([i64::MIN, i64::MAX].into_iter().filter(|_| random.rng.random_bool(0.7)));
        let ends = Vec::from_iter(ends);
        let keys = ends.chunks(2).map(|pair| [pair[0], pair[pair.len() - 1]]).collect();
        let keys = if random.rng.random_bool(0.2) { vec![[i64::MIN, i64::MAX]] } else { keys };
        condition.on_values.push(ValueSet { column, keys });
    }
    if random.rng.random_bool(0.15) {
        let column = random.rng.random_range(0..table.columns.len());
        condition.on_rows = Some(formula(grouping, "odd", column));
    }
    condition
}

/// A filter, a grouping, and the length of a window. Half are plain, and most others fit summaries.
pub fn panel(random: &mut Random, table: &Table) -> (Filter, Grouping, i64) {
    let (filter, rng) = (random.filter(table), &mut random.rng);
    let tags = table.tags.iter().copied().filter(|_| rng.random_bool(0.35)).collect();
    let width = *[7, 10, 60, 120, 3_600].choose(rng).unwrap() * SECOND;
    let origin = *[0, 0, 0, -3 * SECOND, EPOCH + 1].choose(rng).unwrap();
    let grid = rng.random_bool(0.5).then_some(Grid { width, origin });
    let mut grouping = by(tags, grid, Vec::new());

    use Function::{Count, Distinct, First, Last, Max, Mean, Min, Sum};
    let mut choices = vec![Measure::ROWS];
    for column in numbers(table) {
        choices.extend([Count, Sum, Mean, Min, Max, Last].map(|it| Measure::of(it, column)));
    }
    choices.extend(table.tags.choose(rng).map(|&tag| Measure::of(Distinct, tag)));
    if rng.random_bool(0.15) {
        choices.retain(|measure| measure.function == Last);
    }
    let count = rng.random_range(0..4);
    grouping.measures = choices.choose_multiple(rng, count).copied().collect();
    let length = *[15, 100, 700, 5_000].choose(rng).unwrap() * SECOND;

    if rng.random_bool(0.25) {
        let mut any = |name| formula(&mut grouping, name, rng.random_range(0..table.columns.len()));
        let (total, third, key) = (any("total"), any("third"), any("third"));
        let call = Function::Call { needs_only_latest: false };
        let choices = [(call, total), (Min, third), (Mean, third), (First, third)];
        let choices = choices.map(|(function, at)| Measure {
            function,
            of: Operand::Formula(at),
            only: None,
        });
        grouping.measures.extend(choices.choose_multiple(rng, 2));
        grouping.measures.extend(rng.random_bool(0.3).then_some(Measure::of(First, table.time)));
        grouping.row_keys.extend(rng.random_bool(0.5).then_some(key));
    }
    if random.rng.random_bool(0.3) {
        grouping.condition = condition(random, table, &mut grouping);
    }
    for at in 0..grouping.measures.len() {
        if random.rng.random_bool(0.2) {
            let condition = condition(random, table, &mut grouping);
            grouping.measures[at].only = Some(grouping.conditions.len());
            grouping.conditions.push(condition);
        }
    }
    (filter, grouping, length)
}

fn float(ty: ColumnType, bits: i64) -> Option<f64> {
    match ty {
        ColumnType::Float32 => Some(f64::from(f32::from_bits(bits as u32))),
        ColumnType::Float64 => Some(f64::from_bits(bits as u64)),
        _ => None,
    }
}

fn key(ty: ColumnType, cell: &Cell) -> Option<i64> {
    cell.integer().map(|bits| float(ty, bits).map_or(bits, rank))
}

fn digest_for(grouping: &Grouping, formula: usize, row: &Row) -> Option<i64> {
    digest(&row[grouping.formulas[formula].columns[0]])
}

fn third(grouping: &Grouping, formula: usize, row: &Row) -> Cell {
    digest_for(grouping, formula, row).map_or(Cell::Null, |it| Cell::Integer(it % 3))
}

fn passes(table: &Table, grouping: &Grouping, condition: &Condition, row: &Row) -> bool {
    let is_odd =
        |&formula: &usize| digest_for(grouping, formula, row).is_some_and(|it| it % 2 == 1);
    let is_in = |ValueSet { column, keys }: &ValueSet| {
        let key = key(table.columns[*column].ty, &row[*column]);
        key.is_some_and(|key| keys.iter().any(|it| (it[0]..=it[1]).contains(&key)))
    };
    condition.on_tags.iter().chain(&condition.on_rows).all(is_odd)
        && condition.on_values.iter().all(is_in)
}

/// The answer, or nothing if a sum is out of range.
pub fn expected(
    model: &Model,
    stamp: Stamp,
    filter: &Filter,
    grouping: &Grouping,
) -> Option<Vec<Row>> {
    let (table, mut groups) = (&*model.table, BTreeMap::<Row, Vec<Row>>::new());
    if grouping.tags.is_empty() && grouping.grid.is_none() && grouping.row_keys.is_empty() {
        groups.insert(Vec::new(), Vec::new());
    }
    let all = model.expected(stamp, filter, &Vec::from_iter(0..table.columns.len()));
    for row in all.into_iter().filter(|row| passes(table, grouping, &grouping.condition, row)) {
        let time = row[0].integer().unwrap();
        let start = |grid: Grid| Cell::Integer(time - (time - grid.origin).rem_euclid(grid.width));
        let tags = grouping.tags.iter().map(|&column| row[column].clone());
        let keys = grouping.row_keys.iter().map(|&key| third(grouping, key, &row));
        let key = grouping.grid.map(start).into_iter().chain(tags).chain(keys).collect();
        groups.entry(key).or_default().push(row);
    }
    let finish = |(key, rows): (Row, Vec<Row>)| {
        let measures = grouping.measures.iter().map(|&one| measure(table, grouping, one, &rows));
        key.into_iter().map(Some).chain(measures).collect()
    };
    groups.into_iter().map(finish).collect()
}

fn measure(table: &Table, grouping: &Grouping, measure: Measure, rows: &[Row]) -> Option<Cell> {
    use Function::{Call, Count, Distinct, First, Last, Max, Mean, Min};
    let Measure { function, of, only } = measure;
    let is_wanted =
        |row: &&Row| only.is_none_or(|at| passes(table, grouping, &grouping.conditions[at], row));
    let rows: Vec<&Row> = rows.iter().filter(is_wanted).collect();
    let times = || rows.iter().map(|row| &row[0]);
    let time = if function == First { times().min() } else { times().max() };
    let some = rows.iter().filter(|row| !matches!(function, First | Last) || Some(&row[0]) == time);
    let (ty, cells): (_, Vec<Cell>) = match (function, of) {
        (_, Operand::Row) => return Some(Cell::Integer(rows.len() as i64)),
        (Call { .. }, Operand::Formula(at)) => {
            return Some(Cell::Integer(
                some.map(|row| digest_for(grouping, at, row).unwrap_or(1)).sum(),
            ));
        }
        (_, Operand::Formula(at)) => {
            (ColumnType::Int64, some.map(|it| third(grouping, at, it)).collect())
        }
        (_, Operand::Column(at)) => (table.columns[at].ty, some.map(|it| it[at].clone()).collect()),
    };
    let values: Vec<i64> = cells.iter().filter_map(Cell::integer).collect();
    let order = |&bits: &i64| float(ty, bits).map_or(bits, rank);
    // A float's NaN may change on its way through a double, as it does in every query.
    let extreme = |bits: i64| match (ty, float(ty, bits)) {
        (ColumnType::Float32, Some(wide)) => (std::hint::black_box(wide) as f32).to_bits().into(),
        _ => bits,
    };
    let (count, mut sum) = (values.len() as u64, Sum::default());
    values.iter().filter_map(|&bits| float(ty, bits)).for_each(|value| sum.add(value));
    let whole: i128 = values.iter().map(|&value| i128::from(value)).sum();
    Some(match (function, float(ty, 0)) {
        (Distinct, _) => Cell::Integer(BTreeSet::from_iter(&cells).len() as i64),
        (Count, _) => Cell::Integer(count as i64),
        _ if values.is_empty() => Cell::Null,
        (Min | First, _) => Cell::Integer(extreme(values.into_iter().min_by_key(order)?)),
        (Max | Last, _) => Cell::Integer(extreme(values.into_iter().max_by_key(order)?)),
        (Mean, Some(_)) => Cell::double(sum.mean(count)),
        (Mean, None) => Cell::double(quotient(whole, count)),
        (_, Some(_)) => Cell::double(sum.checked_value()?),
        (_, None) if ty == ColumnType::Int64 => Cell::Text(whole.to_string()),
        (_, None) => Cell::Integer(whole.try_into().ok()?),
    })
}
