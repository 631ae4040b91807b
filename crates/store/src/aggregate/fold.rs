//! Adding finished inner groups to the cells of an [outer](trefoil_model::Outer) aggregate.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch};
use arrow::compute::{FilterBuilder, cast};
use arrow::datatypes::{Float64Type, Int64Type, TimestampMicrosecondType};
use foldhash::HashMap;
use trefoil_model::{ColumnType, Condition, Operand, Result, Table, Tag};

use super::calls::Running;
use super::formulas::{Aggregate, declined};
use super::groups::number_alike;
use super::names::Names;
use super::parts::Part;
use super::rows;
use super::sheet::{Column, Sheet};
use super::stretches::Stretches;
use super::totals::{Cells, Totals};
use crate::read::scan::bug;
use crate::value_column::is_float;

/// So many groups stay in the processor's cache, and are a bounded step for any formula.
pub const FOLDED_AT_ONCE: usize = 4096;

pub struct Fold {
    outer: Arc<Aggregate>,
    /// The outer aggregate's.
    pub parts: Vec<Part>,
    /// The position of the first inner measure among the columns that the outer aggregate reads.
    first_measure: usize,
}

/// Inner groups: their measures, and the outer cell of each.
struct Groups {
    measures: Vec<ArrayRef>,
    cells: Stretches,
}

impl Fold {
    /// For an aggregate of `table` that has an outer one.
    pub fn new(table: &Table, aggregate: &Aggregate) -> Result<Self> {
        let both = aggregate.grouping.outer.as_ref().zip(aggregate.outer.clone());
        let (plan, outer) = both.ok_or_else(|| declined("it has no outer aggregate"))?;
        if !plan.fits(table, &aggregate.grouping) {
            return Err(declined("its outer aggregate cannot be folded"));
        }
        let parts = Part::all_for(&plan.table(table), &outer)?;
        Ok(Self { outer, parts, first_measure: table.columns.len() })
    }

    /// Adds each inner group, which has a row of `measures`, to its own of a sheet's `cells`.
    pub fn add(&self, measures: Vec<ArrayRef>, cells: Stretches, sheet: &mut Sheet) -> Result<()> {
        let grouping = &self.outer.grouping;
        let all = Groups { measures, cells };
        let all = self.passing(&all, &grouping.condition)?.unwrap_or(all);
        all.cells.count(&mut sheet.rows);
        let mut columns = sheet.columns.iter_mut();
        for parts in self.parts.chunk_by(|a, b| (a.only, a.of) == (b.only, b.of)) {
            let only = parts[0].only.map(|at| self.passing(&all, &grouping.conditions[at]));
            let only = only.transpose()?.flatten();
            let groups = only.as_ref().unwrap_or(&all);
            let columns = Vec::from_iter(columns.by_ref().take(parts.len()));
            if groups.cells.rows() > 0 {
                self.add_operand(parts[0], groups, columns)?;
            }
        }
        Ok(())
    }

    /// Adds groups to the columns of the parts that have one operand.
    fn add_operand(&self, part: Part, groups: &Groups, mut all: Vec<&mut Column>) -> Result<()> {
        let cells = &groups.cells;
        let values = match (part.of, &mut all[..]) {
            (_, [Column::Calls(call, states)]) => {
                let mut running = Running::new(&*self.outer.formulas[*call])?;
                running.add(
                    self.arguments(*call, groups),
                    cells.iter().map(|it| (it.0, it.1.len())),
                )?;
                return running.finish(states);
            }
            (Operand::Row, [Column::Counts(counts)]) => {
                cells.count(counts);
                return Ok(());
            }
            (Operand::Column(at), _) => groups.measures[at - self.first_measure].clone(),
            (Operand::Formula(at), _) => self.evaluate(at, groups)?,
            (Operand::Row, _) => return Err(declined("rows can only be counted")),
        };
        let of_floats = is_float(part.ty);
        let wide = if of_floats { Float64Type::DATA_TYPE } else { Int64Type::DATA_TYPE };
        let values = cast(&values, &wide).map_err(bug)?;
        let bits: &[u64] = match values.as_primitive_opt::<Float64Type>() {
            Some(floats) => floats.values().inner().typed_data(),
            None => values.as_primitive::<Int64Type>().values().inner().typed_data(),
        };
        let present = values.nulls().and_then(|nulls| cells.only(|at| nulls.is_valid(at)));
        let present = present
            .map(|(kept, cells)| (cells, Vec::from_iter(kept.iter().map(|&at| bits[at as usize]))));
        let present = present.as_ref().map_or((cells, bits), |it| (&it.0, &it.1[..]));
        for column in all {
            match column {
                Column::Latest(_) | Column::Members(_) | Column::Calls(..) => {
                    return Err(declined("this measure cannot be folded"));
                }
                _ if of_floats => rows::add(column, ColumnType::Float64, present),
                _ => rows::add(column, ColumnType::Int64, present),
            }
        }
        Ok(())
    }

    /// Those that pass a condition, unless all do.
    fn passing(&self, groups: &Groups, condition: &Condition) -> Result<Option<Groups>> {
        let Some(formula) = condition.on_rows.filter(|_| groups.cells.rows() > 0) else {
            return Ok(None);
        };
        let results = self.evaluate(formula, groups)?;
        let results = results.as_boolean_opt().ok_or_else(|| declined("no truth values"))?;
        let Some((_, cells)) = groups.cells.only(|at| results.is_valid(at) && results.value(at))
        else {
            return Ok(None);
        };
        let filter = FilterBuilder::new(results).build();
        let measures = groups.measures.iter().map(|it| filter.filter(it).map_err(bug));
        Ok(Some(Groups { measures: measures.collect::<Result<_>>()?, cells }))
    }

    fn evaluate(&self, formula: usize, groups: &Groups) -> Result<ArrayRef> {
        self.outer.formulas[formula].evaluate(self.arguments(formula, groups), groups.cells.rows())
    }

    fn arguments(&self, formula: usize, groups: &Groups) -> Vec<ArrayRef> {
        let columns = self.outer.grouping.formulas[formula].columns.iter();
        columns.map(|at| groups.measures[at - self.first_measure].clone()).collect()
    }
}

impl Totals {
    /// The totals of an aggregate's outer one, given the answer of the [inner](Aggregate::inner).
    pub fn folding(inner: &RecordBatch, table: &Table, aggregate: &Aggregate) -> Result<Self> {
        let (fold, rows) = (Fold::new(table, aggregate)?, inner.num_rows());
        if rows == 0 {
            return Ok(Self::default());
        }
        let (inner_tags, outer) = (&aggregate.grouping.tags, &fold.outer.grouping);
        let (keys, measures) = inner.columns().split_at(1 + inner_tags.len());
        let column = |tag| inner_tags.iter().position(|it| it == tag).map(|at| &keys[1 + at]);
        let tags = Vec::from_iter(outer.tags.iter().filter_map(column).cloned());
        let (groups, firsts) =
            if tags.is_empty() { (vec![0; rows], vec![0]) } else { number_alike(&tags)? };
        let mut names = Names::default();
        for row in firsts {
            let tags = tags.iter().map(|column| tag_at(column, row as usize));
            names.push_tags(tags.collect::<Result<Vec<_>>>()?.iter());
        }

        let starts = keys[0].as_primitive::<TimestampMicrosecondType>().values();
        let (mut keys, mut known) = (Vec::new(), HashMap::default());
        let cell = |(&start, group): (&i64, u32)| {
            *known.entry((outer.grid.map_or(0, |_| start), group)).or_insert_with_key(|&key| {
                keys.push(key);
                keys.len() - 1
            })
        };
        let cells: Vec<usize> = starts.iter().zip(groups).map(cell).collect();
        let mut sheet = Sheet::new(&fold.parts).emptied(keys.len());
        for (cells, at) in cells.chunks(FOLDED_AT_ONCE).zip((0..).step_by(FOLDED_AT_ONCE)) {
            let measures = Vec::from_iter(measures.iter().map(|it| it.slice(at, cells.len())));
            fold.add(measures, Stretches::of_cells(cells.iter().map(|&it| it as u32)), &mut sheet)?;
        }
        let occupied = Vec::from_iter((0..keys.len()).filter(|&cell| sheet.rows[cell] > 0));
        let keys = Vec::from_iter(occupied.iter().map(|&cell| keys[cell]));
        let sheet = sheet.select(occupied.iter().copied());
        let cells = Cells { names, keys, sheet, members: Vec::new() };
        Ok(Self { cells: (!occupied.is_empty()).then(|| cells.into()), ..Self::default() })
    }
}

fn tag_at(column: &ArrayRef, row: usize) -> Result<Tag> {
    if let Some(texts) = column.as_string_view_opt() {
        return Ok(texts.value(row).into());
    }
    let wide = cast(&column.slice(row, 1), &Int64Type::DATA_TYPE).map_err(bug)?;
    Ok(Tag::Integer(wide.as_primitive::<Int64Type>().value(0)))
}
