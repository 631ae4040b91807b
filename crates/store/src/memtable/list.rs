//! The keys of any rows, in the order in which they came: as *instants* of one time, and their [stretches](super::stretches).

use std::ops::Range;

use super::stretches::{Stretch, add_stretches, are_all_wanted, ends, for_each_member};
use crate::rowset::{RowSet, Visibility};
use crate::series::Selection;
use crate::value_column::{ValueColumn, find};

/// The series that a stretch writes at a time, however few it has.
const STRIDE: usize = 16;

pub struct List {
    instants: Vec<Instant>,
    stretches: Box<[Stretch]>,
}

/// Consecutive rows of one time and visibility.
pub struct Instant {
    pub time: i64,
    pub visibility: Visibility,
    /// Where its rows and its stretches end.
    rows_end: u32,
    stretches_end: u32,
}

impl List {
    /// `instants` are the rows and the visibility of each.
    pub fn new(rows: &RowSet, instants: impl Iterator<Item = (Range<usize>, Visibility)>) -> Self {
        let mut stretches = Vec::new();
        let instant = |(own, visibility): (Range<usize>, Visibility)| {
            add_stretches(&rows.series[own.clone()], &mut stretches);
            let (rows_end, stretches_end) = (own.end as u32, stretches.len() as u32);
            Instant { time: rows.times[own.start], visibility, rows_end, stretches_end }
        };
        Self { instants: instants.map(instant).collect(), stretches: stretches.as_slice().into() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.instants) + size_of_val(&*self.stretches)
    }

    /// The least and the greatest of its series.
    pub fn ends(&self) -> [u32; 2] {
        ends(&self.stretches)
    }

    /// Each instant, with its rows and its stretches.
    pub fn instants(&self) -> impl Iterator<Item = (&Instant, Range<usize>, &[Stretch])> {
        self.instants.iter().scan((0, 0), |starts, instant| {
            let ends = (instant.rows_end as usize, instant.stretches_end as usize);
            let (row, stretch) = std::mem::replace(starts, ends);
            Some((instant, row..ends.0, &self.stretches[stretch..ends.1]))
        })
    }

    /// Appends the rows of these series in those instants that pass, and calls `after` with each instant.
    pub fn select(
        &self,
        values: &[ValueColumn],
        series: Option<&Selection>,
        passes: impl Fn(&Instant) -> bool,
        out: &mut RowSet,
        mut after: impl FnMut(&Instant, &mut RowSet),
    ) {
        // A write tends to come from one source, of which a query wants either little or all.
        let series = series.filter(|series| !are_all_wanted(&self.stretches, series));
        let mut picks = Vec::new();
        for (instant, rows, stretches) in self.instants().filter(|(instant, ..)| passes(instant)) {
            match series {
                None => copy(instant.time, (rows, stretches), values, out),
                Some(_) => for_each_member(rows.start, stretches, series, |row, id| {
                    picks.push(row as u32);
                    out.series.push(id);
                }),
            }
            out.times.resize(out.len(), instant.time);
            after(instant, out);
        }
        out.extend_values(values, &picks);
    }
}

/// Appends one whole instant, without its visibility.
fn copy(
    time: i64,
    (rows, stretches): (Range<usize>, &[Stretch]),
    values: &[ValueColumn],
    out: &mut RowSet,
) {
    let mut end = out.len();
    out.series.resize(end + rows.len() + STRIDE, 0);
    for &(first, len) in stretches {
        for done in (0..len).step_by(STRIDE) {
            let ids: [u32; STRIDE] = std::array::from_fn(|at| first + done + at as u32);
            out.series[end + done as usize..][..STRIDE].copy_from_slice(&ids);
        }
        end += len as usize;
    }
    out.series.truncate(end);
    out.times.resize(end, time);
    for cells in &mut out.values {
        match find(values, cells.value) {
            Some(own) => cells.extend_by_range(own, rows.clone()),
            None => cells.push_nulls(rows.len()),
        }
    }
}
