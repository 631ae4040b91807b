//! Adding rows to a partial aggregate.
//!
//! Each row's cell is found once. A condition then leaves a list of the rows that pass, and an operand
//! is worked out for just those, so that `1 / value` can be guarded by `value <> 0`. Neighbouring rows
//! are mostly of one cell, so each state is updated once for each [stretch](super::stretches) of them.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, TimestampMicrosecondArray, UInt32Array,
};
use arrow::compute::take;
use arrow::row::{RowConverter, SortField};
use trefoil_exact::{Sum, unrank};
use trefoil_kernels::scale::float;
use trefoil_model::{ColumnRole, ColumnType, Condition, Formula, Operand, Result, ValueSet};

use super::calls::Running;
use super::constants::{ranks_equal_to, ranks_within};
use super::formulas::declined;
use super::groups::{Resolved, TagMask};
use super::partial::Partial;
use super::parts::{Kind, Part};
use super::question::Question;
use super::sheet::{Column, Latest, Sheet};
use super::stretches::Stretches;
use crate::read::scan::bug;
use crate::rowset::{RowSet, runs};
use crate::value_column::{ValueColumn, is_float, key};

/// A stretch of at least so many rows is summed with vector instructions.
const LONG_STRETCH: usize = 48;

/// Adds rows for one question, and holds the accumulators of its calls until it is finished.
pub struct Adder {
    question: Arc<Question>,
    resolved: Arc<Resolved>,
    /// One for each part, once a call has had rows.
    running: Vec<Option<Running>>,
    /// A time of which it will have been given all the rows when it is next finished, and no others.
    pub whole: Option<trefoil_model::TimeRange>,
}

impl Adder {
    pub fn new(question: &Arc<Question>, resolved: &Arc<Resolved>) -> Self {
        let running = question.parts.iter().map(|_| None).collect();
        Self {
            question: Arc::clone(question),
            resolved: Arc::clone(resolved),
            running,
            whole: None,
        }
    }

    /// About the memory that its accumulators take.
    pub fn bytes(&self) -> usize {
        self.running.iter().flatten().map(Running::bytes).sum()
    }

    /// Adds rows that lie in the intervals of `partial`. If they `are_counted` already, they are added
    /// only to the parts that can take a row any number of times.
    pub fn add(&mut self, rows: &RowSet, partial: &mut Partial, are_counted: bool) -> Result<()> {
        if rows.len() == 0 {
            return Ok(());
        }
        let places = Stretches::of_places(rows, partial, &self.resolved.groups);
        self.add_placed((rows, places, None), partial, are_counted)
    }

    /// The same for rows whose places are known, and each of which may stand for several.
    pub fn add_placed(
        &mut self,
        (rows, stretches, repeats): (&RowSet, Stretches, Option<&[u32]>),
        partial: &mut Partial,
        are_counted: bool,
    ) -> Result<()> {
        let question = &Arc::clone(&self.question);
        let grouping = &*question.aggregate.grouping;
        let resolved = &Arc::clone(&self.resolved);
        let mut all = Batch { question, resolved, rows, picks: None, stretches };
        let spans = resolved.spans.as_ref().map(|it| (it, it.of_rows(&rows.series, &rows.times)));
        if let Some((spans, positions)) = &spans {
            all = all.only(|row| spans.wants(positions[row] as usize)).unwrap_or(all);
        }
        let mut all = all.passing(&grouping.condition, None)?.unwrap_or(all);
        let spans = spans.as_ref().map(|(spans, positions)| (&***spans, all.picked(positions)));
        match (&grouping.row_keys[..], spans) {
            ([], _) => {}
            _ if all.len() == 0 => {}
            (&[key], Some((spans, positions))) if grouping.is_span_key(key) => {
                let mut cells = Stretches::default();
                for (place, rows) in all.stretches.iter() {
                    for run in runs(&positions[rows.clone()]) {
                        let key = spans.key(positions[rows.start + run.start] as usize);
                        let mut cell = [place as u32];
                        partial.find_cells(&mut cell, key.into_iter());
                        cells.extend(cell[0], rows.start + run.end);
                    }
                }
                all.stretches = cells;
            }
            (keys, spans) => {
                let of = |&key: &usize| match spans.as_ref().filter(|_| grouping.is_span_key(key)) {
                    Some((spans, positions)) => {
                        let positions = UInt32Array::from(positions.to_vec());
                        take(spans.keys().expect("it has a key"), &positions, None).map_err(bug)
                    }
                    None => all.evaluate(key),
                };
                let keys = keys.iter().map(of).collect::<Result<Vec<_>>>()?;
                let keys = key_converter(question)?.convert_columns(&keys).map_err(declined)?;
                let mut cells = all.stretches.cells();
                partial.find_cells(&mut cells, keys.iter().map(|key| key.data()));
                all.stretches = Stretches::of_cells(cells.into_iter());
            }
        }
        if let Some(repeats) = repeats {
            all = all.repeated(repeats);
        }
        let sheet = &mut partial.sheet;
        if !are_counted {
            all.stretches.count(&mut sheet.rows);
        }

        let is_wanted = |at: usize| !are_counted || question.parts[at].kind.ignores_repeats();
        self.add_batch(&all, sheet, is_wanted)
    }

    /// Adds rows that have passed the question's condition, and whose cells are known, to some of its parts.
    pub fn add_to_parts(
        &mut self,
        rows: &RowSet,
        stretches: Stretches,
        partial: &mut Partial,
        parts: &[usize],
    ) -> Result<()> {
        let (question, resolved) = (&Arc::clone(&self.question), &Arc::clone(&self.resolved));
        let all = Batch { question, resolved, rows, picks: None, stretches };
        self.add_batch(&all, &mut partial.sheet, |at| parts.contains(&at))
    }

    /// The same for rows that have passed the parts' own condition too, and have only what their operand reads.
    pub fn add_passed(
        &mut self,
        rows: &RowSet,
        stretches: Stretches,
        partial: &mut Partial,
        parts: Range<usize>,
    ) -> Result<()> {
        let (question, resolved) = (&Arc::clone(&self.question), &Arc::clone(&self.resolved));
        let numbered = Vec::from_iter(parts.map(|at| (at, &question.parts[at])));
        self.add_operand(
            &Batch { question, resolved, rows, picks: None, stretches },
            &numbered,
            &mut partial.sheet,
        )
    }

    /// Adds what its formula reads to a part that is a call.
    pub fn add_to_call(
        &mut self,
        (part, formula): (usize, usize),
        columns: Vec<ArrayRef>,
        stretches: &Stretches,
    ) -> Result<()> {
        let running = match &mut self.running[part] {
            Some(running) => running,
            none => none.insert(Running::new(&*self.question.aggregate.formulas[formula])?),
        };
        running.add(columns, stretches.iter().map(|(cell, rows)| (cell, rows.len())))
    }

    fn add_batch(
        &mut self,
        all: &Batch,
        sheet: &mut Sheet,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let Batch { question, resolved, .. } = all;
        let grouping = question.grouping();
        let numbered: Vec<_> =
            question.parts.iter().enumerate().filter(|it| is_wanted(it.0)).collect();
        for parts in numbered.chunk_by(|a, b| a.1.only == b.1.only) {
            let some = match parts[0].1.only {
                None => None,
                Some(at) => all.passing(&grouping.conditions[at], resolved.tests[at].as_ref())?,
            };
            let batch = some.as_ref().unwrap_or(all);
            if batch.len() == 0 {
                continue;
            }
            for parts in parts.chunk_by(|a, b| a.1.of == b.1.of) {
                self.add_operand(batch, parts, sheet)?;
            }
        }
        Ok(())
    }

    /// Adds to some parts, each given with its position, that have one operand.
    fn add_operand(
        &mut self,
        batch: &Batch,
        parts: &[(usize, &Part)],
        sheet: &mut Sheet,
    ) -> Result<()> {
        let Batch { resolved, stretches, .. } = batch;
        let (at, first) = parts[0];
        match (&mut sheet.columns[at], first.of) {
            (Column::Counts(counts), Operand::Row) => stretches.count(counts),
            (Column::Members(sets), _) => {
                let (values, series) = (resolved.members(at), batch.series());
                for (cell, rows) in stretches.iter() {
                    for run in runs(&series[rows.clone()]) {
                        sets[cell].add([values.of(series[rows.start + run.start]); 2]);
                    }
                }
            }
            (&mut Column::Calls(call, _), _) => {
                let best = batch.best_for(call);
                let batch = best.as_ref().unwrap_or(batch);
                self.add_to_call((at, call), batch.columns_of(call)?, &batch.stretches)?;
            }
            _ => batch.add_values(parts, &mut sheet.columns)?,
        }
        Ok(())
    }

    /// Moves the states of its calls into `partial`.
    pub fn finish(&mut self, partial: &mut Partial) -> Result<()> {
        if let Some(time) = self.whole.take() {
            let time_of = |cell| partial.intervals[partial.describe(cell).0].intersect(time);
            self.running.iter_mut().flatten().try_for_each(|it| it.close(time_of))?;
        }
        for (running, column) in self.running.iter_mut().zip(&mut partial.sheet.columns) {
            if let (Some(running), Column::Calls(_, states)) = (running.take(), column) {
                running.finish(states)?;
            }
        }
        partial.sheet.compact(&self.question.aggregate)
    }
}

fn key_converter(question: &Question) -> Result<RowConverter> {
    let aggregate = &question.aggregate;
    let field = |&key: &usize| SortField::new(aggregate.formulas[key].data_type().clone());
    RowConverter::new(aggregate.grouping.row_keys.iter().map(field).collect()).map_err(declined)
}

/// Some of the rows of a set, each with its cell.
struct Batch<'a> {
    question: &'a Question,
    resolved: &'a Resolved,
    rows: &'a RowSet,
    /// Their positions, unless they are all.
    picks: Option<Vec<u32>>,
    stretches: Stretches,
}

impl<'a> Batch<'a> {
    fn len(&self) -> usize {
        self.stretches.rows()
    }

    fn picked<'b, T: Copy>(&self, all: &'b [T]) -> Cow<'b, [T]> {
        match &self.picks {
            None => all.into(),
            Some(picks) => picks.iter().map(|&row| all[row as usize]).collect(),
        }
    }

    fn times(&self) -> Cow<'a, [i64]> {
        self.picked(&self.rows.times)
    }

    fn series(&self) -> Cow<'a, [u32]> {
        self.picked(&self.rows.series)
    }

    /// The value column at this position in the table.
    fn value(&self, column: usize) -> Cow<'a, ValueColumn> {
        let all = &self.rows.values[self.question.position_of(column)];
        let Some(picks) = &self.picks else { return Cow::Borrowed(all) };
        let mut some = all.emptied();
        some.extend(all, picks.iter().map(|&row| row as usize));
        Cow::Owned(some)
    }

    /// What a formula reads.
    fn columns_of(&self, formula: usize) -> Result<Vec<ArrayRef>> {
        let version = &self.question.version;
        let column = |&column: &usize| match version.table.role(column) {
            ColumnRole::Time => {
                let times = TimestampMicrosecondArray::from(self.times().into_owned());
                Ok(Arc::new(times.with_data_type(ColumnType::Timestamp.arrow())) as ArrayRef)
            }
            ColumnRole::Tag(tag) => {
                version.dictionary.gather(tag, &self.series(), false).map_err(bug)
            }
            ColumnRole::Value(_) => self.value(column).into_owned().into_arrow(),
        };
        let Formula { columns, constants, .. } = &self.question.grouping().formulas[formula];
        let constant = |&at: &usize| Ok(Arc::new(self.constant(at)?) as ArrayRef);
        columns.iter().map(column).chain(constants.iter().map(constant)).collect()
    }

    fn constant(&self, at: usize) -> Result<Float64Array> {
        let has_grid = self.question.grouping().constants[at].grid.is_some();
        let times = if has_grid { self.times() } else { Cow::default() };
        self.resolved.constants[at].of_rows(self.question, &self.series(), &times)
    }

    fn evaluate(&self, formula: usize) -> Result<ArrayRef> {
        let compiled = &self.question.aggregate.formulas[formula];
        compiled.evaluate(self.columns_of(formula)?, self.len())
    }

    /// Those that pass a condition, unless all do. `mask` is what came of its part on tags.
    fn passing(&self, condition: &Condition, mask: Option<&TagMask>) -> Result<Option<Self>> {
        let mut some = None;
        if let Some(mask) = mask {
            let (series, mut before) = (&self.series()[..], (u32::MAX, false));
            some = self.only(|row| {
                if series[row] != before.0 {
                    before = (series[row], mask.passes(series[row]));
                }
                before.1
            });
        }
        for set in &condition.on_values {
            some = some.as_ref().unwrap_or(self).within(set).or(some);
        }
        for &limit in &condition.on_limits {
            let so_far = some.as_ref().unwrap_or(self);
            let (values, constants) =
                (so_far.value(limit.column), so_far.constant(limit.constant)?);
            let keeps = |row: usize| {
                let constant = constants.is_valid(row).then(|| constants.value(row));
                let [least, greatest] = ranks_within(limit, constant);
                (least..=greatest).contains(&key(values.ty, values.bits[row]))
                    & !values.is_null(row)
            };
            some = so_far.only(keeps).or(some);
        }
        let so_far = some.as_ref().unwrap_or(self);
        if let Some(formula) = condition.on_rows.filter(|_| so_far.len() > 0) {
            let results = so_far.evaluate(formula)?;
            let results = results.as_boolean_opt().ok_or_else(|| declined("no truth values"))?;
            let are_true = match results.nulls() {
                Some(valid) => results.values() & valid.inner(),
                None => results.values().clone(),
            };
            if are_true.count_set_bits() < so_far.len() {
                some = so_far.only(|row| are_true.value(row));
            }
        }
        Ok(some)
    }

    fn within(&self, set: &ValueSet) -> Option<Self> {
        let values = self.value(set.column);
        let bits = &values.bits[..];
        match set.keys[..] {
            [[least, greatest]] if values.ty == ColumnType::Float64 && !values.has_nulls() => {
                let width = greatest.abs_diff(least);
                let above = |bits: u64| key(ColumnType::Float64, bits).wrapping_sub(least) as u64;
                self.only(|row| above(bits[row]) <= width)
            }
            _ => self.only(|row| {
                let key = key(values.ty, bits[row]);
                let range = set.keys.get(set.keys.partition_point(|range| range[1] < key));
                range.is_some_and(|range| range[0] <= key) & !values.is_null(row)
            }),
        }
    }

    /// The rows of each stretch that a call [may pick](super::Compiled::picks_by), unless all may be.
    fn best_for(&self, call: usize) -> Option<Self> {
        let (at, is_greatest) = self.question.aggregate.formulas[call].picks_by()?;
        let (table, flip) = (&self.question.version.table, i64::from(is_greatest) - 1);
        let column = *self.question.grouping().formulas[call].columns.get(at)?;
        let is_number =
            table.values.contains(&column) && table.columns[column].ty.arrow().is_numeric();
        let values = is_number.then(|| self.value(column))?;
        let (ty, has_nulls) = (values.ty, values.has_nulls());
        let is_null = |row: usize| has_nulls && values.is_null(row);
        let (mut picks, mut stretches) = (Vec::new(), Stretches::default());
        for (cell, rows) in self.stretches.iter() {
            let keys =
                rows.clone().filter(|&row| !is_null(row)).map(|row| key(ty, values.bits[row]));
            let best = keys.map(|key| key ^ flip).max().unwrap_or(0) ^ flip;
            let [least, greatest] =
                if is_float(ty) { ranks_equal_to(unrank(best)) } else { [best; 2] };
            let kept = rows.filter(|&row| {
                (least..=greatest).contains(&key(ty, values.bits[row])) || is_null(row)
            });
            picks.extend(kept.map(|row| self.picks.as_ref().map_or(row as u32, |all| all[row])));
            stretches.extend(cell as u32, picks.len());
        }
        Some(Self { picks: Some(picks), stretches, ..*self })
    }

    /// With each row as many times as `repeats` has for it.
    fn repeated(self, repeats: &[u32]) -> Self {
        let reads_rows =
            self.question.parts.iter().any(|it| (it.only, it.of) != (None, Operand::Row));
        let (mut picks, mut stretches, mut len) = (Vec::new(), Stretches::default(), 0);
        for (cell, rows) in self.stretches.iter() {
            for row in rows.map(|at| self.picks.as_ref().map_or(at as u32, |all| all[at])) {
                len += repeats[row as usize] as usize;
                if reads_rows {
                    picks.resize(len, row);
                }
            }
            stretches.extend(cell as u32, len);
        }
        Self { picks: Some(picks), stretches, ..self }
    }

    /// Those that pass, unless all do.
    #[inline]
    fn only(&self, passes: impl FnMut(usize) -> bool) -> Option<Self> {
        let (mut kept, stretches) = self.stretches.only(passes)?;
        if let Some(picks) = &self.picks {
            kept.iter_mut().for_each(|row| *row = picks[*row as usize]);
        }
        Some(Self { picks: Some(kept), stretches, ..*self })
    }

    /// Adds to some parts, each given with its position, that all have one number as their operand.
    fn add_values(&self, parts: &[(usize, &Part)], columns: &mut [Column]) -> Result<()> {
        let Part { of, ty, .. } = *parts[0].1;
        let mut computed = ValueColumn::of_type(ty);
        let values = match of {
            Operand::Column(column) if ty != ColumnType::Timestamp => self.value(column),
            Operand::Formula(formula) => {
                computed.extend_from_arrow(&self.evaluate(formula)?);
                Cow::Owned(computed)
            }
            Operand::Column(_) | Operand::Row => {
                computed.bits.extend(self.times().iter().map(|&time| time as u64));
                Cow::Owned(computed)
            }
        };
        let stretches = &self.stretches;
        let present = values.has_nulls().then(|| stretches.only(|row| !values.is_null(row)));
        let present = present.flatten().map(|(rows, stretches)| {
            (stretches, Vec::from_iter(rows.iter().map(|&row| values.bits[row as usize])))
        });
        let present =
            present.as_ref().map_or((stretches, &values.bits[..]), |it| (&it.0, &it.1[..]));
        for &(at, part) in parts {
            match &mut columns[at] {
                Column::Latest(latest) => {
                    let flip = -i64::from(part.kind == Kind::First);
                    add_latest(latest, stretches, (&self.times(), &values), flip);
                }
                // Said twice, so that the commonest type gets loops of its own.
                column if ty == ColumnType::Float64 => add(column, ColumnType::Float64, present),
                column => add(column, ty, present),
            }
        }
        Ok(())
    }
}

/// Adds values, none of which is null.
#[inline(always)]
pub fn add(column: &mut Column, ty: ColumnType, (stretches, bits): (&Stretches, &[u64])) {
    let each = stretches.iter().map(|(cell, rows)| (cell, &bits[rows]));
    let keys = |bits: &u64| key(ty, *bits);
    match column {
        Column::Counts(counts) => stretches.count(counts),
        Column::Sums(sums) => {
            let mut floats = Vec::new();
            each.for_each(|(cell, bits)| add_floats(&mut sums[cell], ty, bits, &mut floats));
        }
        Column::IntegerSums(sums) => each.for_each(|(cell, bits)| {
            sums[cell] += bits.iter().map(|&bits| i128::from(bits as i64)).sum::<i128>();
        }),
        Column::Least(all) => {
            each.for_each(|(cell, bits)| {
                all[cell] = bits.iter().map(keys).fold(all[cell], i64::min)
            });
        }
        Column::Greatest(all) => {
            each.for_each(|(cell, bits)| {
                all[cell] = bits.iter().map(keys).fold(all[cell], i64::max)
            });
        }
        Column::Latest(_) | Column::Members(_) | Column::Calls(..) => {
            unreachable!("these are added elsewhere")
        }
    }
}

#[inline(always)]
fn add_floats(sum: &mut Sum, ty: ColumnType, bits: &[u64], room: &mut Vec<f64>) {
    let floats = bits.iter().map(|&bits| float(ty, bits));
    if bits.len() < LONG_STRETCH {
        return floats.for_each(|value| sum.add(value));
    }
    room.clear();
    room.extend(floats);
    sum.add_all(room);
}

/// `flip` has all its bits set for a first value, and none for a last.
fn add_latest(
    all: &mut [Latest],
    stretches: &Stretches,
    (times, values): (&[i64], &ValueColumn),
    flip: i64,
) {
    for (cell, rows) in stretches.iter() {
        let best = times[rows.clone()].iter().fold(i64::MIN, |best, &time| best.max(time ^ flip));
        if best < all[cell].0 {
            continue;
        }
        let tied = rows.filter(|&row| times[row] ^ flip == best && !values.is_null(row));
        let value = tied.map(|row| key(values.ty, values.bits[row]) ^ flip).max();
        all[cell] = all[cell].max((best, value));
    }
}
