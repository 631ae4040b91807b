//! Adding rows to a partial aggregate.
//!
//! Each row's cell is found once. A condition then leaves a list of the rows that pass, and an operand
//! is worked out for just those, so that `1 / value` can be guarded by `value <> 0`. Neighbouring rows
//! are mostly of one cell, so each state is updated once for each *stretch* of them.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::row::{RowConverter, SortField};
use trefoil_exact::Sum;
use trefoil_model::{ColumnRole, ColumnType, Condition, Operand, Result, ValueSet};

use super::calls::Running;
use super::formulas::declined;
use super::groups::{Groups, Resolved, TagMask};
use super::partial::Partial;
use super::parts::{Kind, Part};
use super::question::Question;
use super::sheet::{Column, Latest};
use crate::cells::{Cells, float, key};
use crate::rowset::RowSet;
use crate::scan::bug;

/// A stretch of at least so many rows is summed with vector instructions.
const LONG_STRETCH: usize = 48;

/// Adds rows for one question, and holds the accumulators of its calls until it is finished.
pub struct Adder {
    question: Arc<Question>,
    resolved: Arc<Resolved>,
    /// One for each part, once a call has had rows.
    running: Vec<Option<Running>>,
}

impl Adder {
    pub fn new(question: &Arc<Question>, resolved: &Arc<Resolved>) -> Self {
        let running = question.parts.iter().map(|_| None).collect();
        Self { question: Arc::clone(question), resolved: Arc::clone(resolved), running }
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
        let Self { question, resolved, running } = self;
        let grouping = &*question.aggregate.grouping;
        let cells = find_places(rows, partial, &resolved.groups);
        let all = Batch { question, rows, picks: None, cells };
        let mut all = all.passing(&grouping.condition, None)?.unwrap_or(all);
        if !grouping.row_keys.is_empty() && !all.cells.is_empty() {
            let keys = grouping.row_keys.iter().map(|&key| all.evaluate(key));
            let keys = keys.collect::<Result<Vec<_>>>()?;
            let keys = key_converter(question)?.convert_columns(&keys).map_err(declined)?;
            partial.find_cells(&mut all.cells, keys.iter().map(|key| key.data()));
        }
        let (sheet, all_stretches) = (&mut partial.sheet, Stretches::of(&all.cells));
        if !are_counted {
            all_stretches.count(&mut sheet.rows);
        }

        let is_wanted = |part: &Part| {
            !are_counted
                || matches!(part.kind, Kind::Least | Kind::Greatest | Kind::First | Kind::Last)
        };
        let numbered: Vec<_> =
            question.parts.iter().enumerate().filter(|it| is_wanted(it.1)).collect();
        for parts in numbered.chunk_by(|a, b| a.1.only == b.1.only) {
            let some = match parts[0].1.only {
                None => None,
                Some(at) => all.passing(&grouping.conditions[at], resolved.tests[at].as_ref())?,
            };
            let some = some.map(|some| (Stretches::of(&some.cells), some));
            let (stretches, batch) =
                some.as_ref().map_or((&all_stretches, &all), |it| (&it.0, &it.1));
            if batch.cells.is_empty() {
                continue;
            }
            for parts in parts.chunk_by(|a, b| a.1.of == b.1.of) {
                let (at, first) = parts[0];
                match (&mut sheet.columns[at], first.of) {
                    (Column::Counts(counts), Operand::Row) => stretches.count(counts),
                    (Column::Members(sets), _) => {
                        let (values, mut before) = (resolved.members(at), None);
                        for pair @ (&cell, &series) in batch.cells.iter().zip(&*batch.series()) {
                            if before.replace(pair) != Some(pair) {
                                sets[cell as usize].add([values.of(series); 2]);
                            }
                        }
                    }
                    (&mut Column::Calls(call, _), _) => {
                        let running = match &mut running[at] {
                            Some(running) => running,
                            none => none.insert(Running::new(&*question.aggregate.formulas[call])?),
                        };
                        let lengths = stretches.iter().map(|(cell, rows)| (cell, rows.len()));
                        running.add(batch.columns_of(call)?, lengths)?;
                    }
                    _ => batch.add_values(parts, stretches, &mut sheet.columns)?,
                }
            }
        }
        Ok(())
    }

    /// Moves the states of its calls into `partial`.
    pub fn finish(&mut self, partial: &mut Partial) -> Result<()> {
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

/// The place of each row.
fn find_places(rows: &RowSet, partial: &Partial, groups: &Groups) -> Vec<u32> {
    let (intervals, width) = (&partial.intervals[..], partial.groups as u32);
    // Neighbouring rows are nearly always of one interval, or of one and the next.
    let (mut at, mut interval) = (0, intervals[0]);
    let mut find = |time: i64| {
        if !interval.contains(time) {
            let is_next = intervals.get(at + 1).is_some_and(|next| next.contains(time));
            at = if is_next { at + 1 } else { partial.interval_at(time) };
            interval = intervals[at];
        }
        (at as u32 * width, interval.last)
    };
    let mut places = Vec::with_capacity(rows.len());
    let runs = rows.long_runs.iter().map(|run| run.start as usize..run.end as usize);
    for run in runs.chain(std::iter::once(rows.len()..rows.len())) {
        let between = places.len()..run.start;
        let singles = rows.times[between.clone()].iter().zip(&rows.series[between]);
        places.extend(singles.map(|(&time, &series)| find(time).0 + groups.of(series)));
        let mut times = &rows.times[run.clone()];
        let group = rows.series.get(run.start).map_or(0, |&series| groups.of(series));
        while let [first, .., last] | [first @ last] = *times {
            let (start, end) = find(first);
            let len = if last <= end {
                times.len()
            } else {
                times.iter().take_while(|&&it| it <= end).count()
            };
            places.resize(places.len() + len, start + group);
            times = &times[len..];
        }
    }
    places
}

/// Some of the rows of a set, each with its cell.
struct Batch<'a> {
    question: &'a Question,
    rows: &'a RowSet,
    /// Their positions, unless they are all.
    picks: Option<Vec<u32>>,
    cells: Vec<u32>,
}

impl<'a> Batch<'a> {
    fn picked<T: Copy>(&self, all: &'a [T]) -> Cow<'a, [T]> {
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
    fn value(&self, column: usize) -> Cow<'a, Cells> {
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
        self.question.aggregate.grouping.formulas[formula].columns.iter().map(column).collect()
    }

    fn evaluate(&self, formula: usize) -> Result<ArrayRef> {
        let compiled = &self.question.aggregate.formulas[formula];
        compiled.evaluate(self.columns_of(formula)?, self.cells.len())
    }

    /// Those that pass a condition, unless all do. `test` is what came of its part on tags.
    fn passing(&self, condition: &Condition, test: Option<&TagMask>) -> Result<Option<Self>> {
        let mut some = None;
        if let Some(test) = test {
            let mut before = (u32::MAX, false);
            some = self.only(self.series().iter().map(|&series| {
                before = if series == before.0 { before } else { (series, test.passes(series)) };
                before.1
            }));
        }
        for set in &condition.on_values {
            some = some.as_ref().unwrap_or(self).within(set).or(some);
        }
        let so_far = some.as_ref().unwrap_or(self);
        if let Some(formula) = condition.on_rows.filter(|_| !so_far.cells.is_empty()) {
            let results = so_far.evaluate(formula)?;
            let results = results.as_boolean_opt().ok_or_else(|| declined("no truth values"))?;
            some = match results.nulls() {
                Some(valid) => so_far.only((results.values() & valid.inner()).iter()),
                None => so_far.only(results.values().iter()),
            }
            .or(some);
        }
        Ok(some)
    }

    fn within(&self, set: &ValueSet) -> Option<Self> {
        let values = self.value(set.column);
        match set.keys[..] {
            [[least, greatest]] if values.ty == ColumnType::Float64 && !values.has_nulls() => {
                let width = greatest.abs_diff(least);
                let above = |bits: u64| key(ColumnType::Float64, bits).wrapping_sub(least) as u64;
                self.only(values.bits.iter().map(|&bits| above(bits) <= width))
            }
            _ => self.only(values.bits.iter().enumerate().map(|(row, &bits)| {
                let key = key(values.ty, bits);
                let range = set.keys.get(set.keys.partition_point(|range| range[1] < key));
                range.is_some_and(|range| range[0] <= key) & !values.is_null(row)
            })),
        }
    }

    /// Those that pass, unless all do. Whether a row passes is often random, so nothing branches on it.
    #[inline]
    fn only(&self, passes: impl Iterator<Item = bool>) -> Option<Self> {
        let (mut kept, mut len) = (vec![0u32; self.cells.len() + 1], 0);
        for (row, passes) in passes.enumerate() {
            kept[len] = row as u32;
            len += usize::from(passes);
        }
        if len == self.cells.len() {
            return None;
        }
        kept.truncate(len);
        let cells = kept.iter().map(|&row| self.cells[row as usize]).collect();
        if let Some(picks) = &self.picks {
            kept.iter_mut().for_each(|row| *row = picks[*row as usize]);
        }
        Some(Self { picks: Some(kept), cells, ..*self })
    }

    /// Adds to some parts, each given with its position, that all have one number as their operand.
    fn add_values(
        &self,
        parts: &[(usize, &Part)],
        stretches: &Stretches,
        columns: &mut [Column],
    ) -> Result<()> {
        let Part { of, ty, .. } = *parts[0].1;
        let mut computed = Cells::of_type(ty);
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
        let present = values.has_nulls().then(|| {
            let rows = (0..self.cells.len()).filter(|&row| !values.is_null(row));
            let (cells, bits): (Vec<u32>, Vec<u64>) =
                rows.map(|row| (self.cells[row], values.bits[row])).unzip();
            (Stretches::of(&cells), bits)
        });
        let present = present.as_ref().map_or((stretches, &values.bits), |it| (&it.0, &it.1));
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

/// Rows, cut wherever their cell changes: each stretch's cell, and where it ends.
struct Stretches(Vec<[u32; 2]>);

impl Stretches {
    fn of(cells: &[u32]) -> Self {
        const STRIDE: usize = 16;
        let Some(&last) = cells.last() else { return Self(Vec::new()) };
        let (mut all, mut found) = (Vec::new(), [[0; 2]; STRIDE + 1]);
        let pairs = cells[..cells.len() - 1].chunks(STRIDE).zip(cells[1..].chunks(STRIDE));
        for ((own, next), start) in pairs.zip((1..).step_by(STRIDE)) {
            if own == next {
                continue;
            }
            let mut len = 0;
            for ((&own, &next), end) in own.iter().zip(next).zip(start..) {
                found[len] = [own, end];
                len += usize::from(own != next);
            }
            all.extend_from_slice(&found[..len]);
        }
        all.push([last, cells.len() as u32]);
        Self(all)
    }

    #[inline]
    fn iter(&self) -> impl Iterator<Item = (usize, std::ops::Range<usize>)> {
        let mut start = 0;
        self.0.iter().map(move |&[cell, end]| {
            (cell as usize, std::mem::replace(&mut start, end as usize)..end as usize)
        })
    }

    fn count(&self, counts: &mut [u64]) {
        self.iter().for_each(|(cell, rows)| counts[cell] += rows.len() as u64);
    }
}

/// Adds values, none of which is null.
#[inline(always)]
fn add(column: &mut Column, ty: ColumnType, (stretches, bits): (&Stretches, &Vec<u64>)) {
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
    (times, values): (&[i64], &Cells),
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
