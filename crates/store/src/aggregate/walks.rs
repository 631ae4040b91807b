//! Giving [strips](crate::strip) to a call that [goes from row to row](super::Compiled::is_walk).
//!
//! Such a call pays much for each row, but few steps count for it: states seldom change, and counters seldom fall. So it is
//! asked which steps [may count](super::Compiled::notable_steps), for all lanes at once, and gets only the rows at the ends of
//! those, and of each lane's runs.
//!
//! A series may have rows elsewhere too, between two of a strip. So the call is told of each *leap* over rows, and fails if one
//! turns out to have a row within it. The aggregation then begins again, and [makes no leaps](Question::may_leap).

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, TimestampMicrosecondArray};
use trefoil_kernels::lanes::{LANES, Row, lanes_in};
use trefoil_model::{ColumnType, Result};

use super::bands::Bands;
use super::groups::Resolved;
use super::parts::{Kind, Part};
use super::question::Question;
use super::rows::Adder;
use super::stretches::Stretches;
use crate::strip::{Strip, TimeOf};

/// Asking the call costs more than the rows of a shorter strip do.
const LEAST_ROWS: usize = 4;

/// A part that is a walk over the time and one value of doubles, in groups of one series each.
pub struct Walker {
    pub part: usize,
    formula: usize,
    /// The position of its value among those that are read.
    value: usize,
    is_time_first: bool,
    /// For each row of the strip at hand, the lanes that the call is given, and their times.
    kept: Vec<u16>,
    times: Vec<Row>,
}

impl Walker {
    /// One for each of a question's parts that suits.
    pub fn all_for(question: &Question, resolved: &Resolved) -> Vec<Self> {
        let table = &*question.version.table;
        let walker = |(part, own): (usize, &Part)| {
            let Part { kind: Kind::Call(formula), only: None, .. } = *own else { return None };
            let read = &question.grouping().formulas[formula];
            let &[first, second] = &read.columns[..] else { return None };
            let (time, value) = if first == table.time { (first, second) } else { (second, first) };
            let suits = question.aggregate.formulas[formula].is_walk()
                && read.constants.is_empty()
                && time == table.time
                && table.values.contains(&value)
                && table.columns[value].ty == ColumnType::Float64
                && resolved.len() == resolved.groups.len();
            let (is_time_first, (kept, times)) = (first == time, Default::default());
            let value = suits.then(|| question.position_of(value))?;
            Some(Self { part, formula, value, is_time_first, kept, times })
        };
        question.parts.iter().enumerate().filter_map(walker).collect()
    }

    /// Adds a strip whose values are doubles, unless it must go row by row. Says how many rows the call was given.
    pub fn add(
        &mut self,
        (strip, time_of, bands): (&Strip, TimeOf, &Bands),
        (question, adder): (&Question, &mut Adder),
    ) -> Result<Option<usize>> {
        let (numbers, present) = (&strip.columns[self.value], &strip.present[..]);
        if strip.is_stack() || !numbers.nulls.is_empty() || present.len() < LEAST_ROWS {
            return Ok(None);
        }
        let rows = &numbers.rows[..present.len()];
        self.kept.clear();
        self.kept.extend_from_slice(present);
        if question.may_leap {
            self.leave_out_rows(question, (rows, present), bands);
        }
        self.times.resize(self.times.len().max(rows.len()), Row::default());
        let mut count = 0;
        for (row, &lanes) in self.kept.iter().enumerate().filter(|it| *it.1 != 0) {
            time_of.of_row(row, lanes, &mut self.times[row]);
            count += lanes.count_ones() as usize;
        }

        let (mut times, mut values) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let (mut leaps, mut cells) = (Vec::with_capacity(count), Stretches::default());
        let mut wanted = Vec::new();
        for (band, first) in bands.iter() {
            wanted.clear();
            wanted.extend(band.rows.clone().map(|it| it as usize).filter(|&it| self.kept[it] != 0));
            let lanes = wanted.iter().fold(0, |any, &row| any | self.kept[row]) & band.lanes;
            for lane in lanes_in(lanes) {
                let mut before = None;
                for &row in wanted.iter().filter(|&&row| self.kept[row] >> lane & 1 == 1) {
                    let time = self.times[row].0[lane] as i64;
                    let has_leapt = |&(last, _): &(usize, i64)| {
                        last + 1 < row && present[row - 1] >> lane & 1 == 1
                    };
                    leaps.push(
                        before.replace((row, time)).filter(has_leapt).map_or(time, |it| it.1),
                    );
                    times.push(time);
                    values.push(f64::from_bits(rows[row].0[lane]));
                }
                cells.extend(first as u32 + bands.groups[lane], times.len());
            }
        }
        let mut columns = self.columns(times.into(), values.into());
        columns.push(Arc::new(Int64Array::from(leaps)));
        adder.add_to_call((self.part, self.formula), columns, &cells).map(|()| Some(count))
    }

    /// Leaves out the rows between two neighbours in their band, if neither step to those counts.
    fn leave_out_rows(
        &mut self,
        question: &Question,
        (rows, present): (&[Row], &[u16]),
        bands: &Bands,
    ) {
        let mut values = Vec::with_capacity(LANES * rows.len());
        rows.iter().for_each(|row| values.extend(row.0.map(f64::from_bits)));
        let values = Float64Array::from(values);
        // The call does not look at the times, so any will do.
        let times = TimestampMicrosecondArray::new(values.values().inner().clone().into(), None);
        let call = &question.aggregate.formulas[self.formula];
        let Some(steps) = call.notable_steps(self.columns(times, values), LANES) else { return };
        let steps = steps.sliced();
        let step_from = |row: usize| u16::from_le_bytes([steps[2 * row], steps[2 * row + 1]]);
        for (band, _) in bands.iter().filter(|it| it.0.lanes == u16::MAX) {
            for row in band.rows.start as usize + 1..(band.rows.end as usize).saturating_sub(1) {
                let is_inner = present[row - 1] & present[row + 1];
                self.kept[row] &= !is_inner | step_from(row - 1) | step_from(row);
            }
        }
    }

    /// What the call reads.
    fn columns(&self, times: TimestampMicrosecondArray, values: Float64Array) -> Vec<ArrayRef> {
        let times: ArrayRef = Arc::new(times.with_data_type(ColumnType::Timestamp.arrow()));
        let values = Arc::new(values);
        if self.is_time_first { vec![times, values] } else { vec![values, times] }
    }
}
