//! Brings cached cells up to date with single corrected rows, and reads nothing for that.
//!
//! Corrections fall anywhere in the last minutes, and each would have all the rows of its cell read again.
//! But our aggregates are exact, so the new row can be added and the old one taken out. That fails only
//! if the old one may have been an extreme, and the cell is then [patched](super::patches).

use std::sync::Arc;

use trefoil_model::{Result, TimeRange};

use super::calls;
use super::groups::Resolved;
use super::partial::Partial;
use super::question::Question;
use super::rows::Adder;
use super::sheet::{Column, Sheet};
use super::stretches::Stretches;
use crate::changes::Cells;
use crate::rowset::{RowSet, range_of};

/// A key whose row has changed, with what it held before, if anything, and what it holds now.
#[derive(Clone)]
pub struct Difference {
    pub time: i64,
    pub series: u32,
    pub old: Option<Cells>,
    pub new: Cells,
}

/// Makes cells that have the old rows have the new ones. Returns the times and groups for which it could not.
pub fn apply(
    (question, resolved): (&Arc<Question>, &Arc<Resolved>),
    differences: &[&Difference],
    partial: &mut Partial,
) -> Vec<(TimeRange, u32)> {
    let cell_of = |it: &Difference| {
        partial.interval_at(it.time) * partial.groups + resolved.groups.of(it.series) as usize
    };
    let mut all = Vec::from_iter(differences.iter().map(|&it| (cell_of(it), it)));
    all.sort_unstable_by_key(|it| it.0);
    let of_cells = || all.chunk_by(|a, b| a.0 == b.0);
    // If a formula fails, reading the rows will say so.
    let sides = sides_of((question, resolved), of_cells());
    let mut spoilt = Vec::new();
    for (own, old) in of_cells().zip((0..).step_by(2)) {
        let (cell, Difference { time, .. }) = own[0];
        let is_mended = sides.as_ref().is_ok_and(|sides| {
            partial.sheet.merge(std::iter::once((cell, old + 1)), sides);
            take_out(question, (&mut partial.sheet, cell), sides, [old, old + 1]).is_some()
        });
        if !is_mended {
            spoilt.push((range_of([*time]), (cell % partial.groups) as u32));
        }
    }
    spoilt
}

/// Two cells for each of some lists of differences: that of its old rows, and then that of its new ones.
fn sides_of<'a>(
    (question, resolved): (&Arc<Question>, &Arc<Resolved>),
    lists: impl Iterator<Item = &'a [(usize, &'a Difference)]>,
) -> Result<Sheet> {
    let (mut rows, mut cells) = (RowSet::of(question.blank_values()), Stretches::default());
    let mut count = 0;
    for list in lists {
        for is_new in [false, true] {
            for (_, Difference { time, series, old, new }) in list {
                let Some(values) = (if is_new { Some(new) } else { old.as_ref() }) else {
                    continue;
                };
                rows.series.push(*series);
                rows.times.push(*time);
                for column in &mut rows.values {
                    match values.get(column.value).copied().flatten() {
                        Some(bits) => column.bits.push(bits),
                        None => column.push_nulls(1),
                    }
                }
                cells.extend(count, rows.len());
            }
            count += 1;
        }
    }
    let mut sides = Partial::new(&question.parts, count as usize, false);
    sides.add_intervals(std::iter::once(TimeRange::default()));
    let mut adder = Adder::new(question, resolved);
    adder.add_placed((&rows, cells, None), &mut sides, false)?;
    adder.finish(&mut sides).map(|()| sides.sheet)
}

/// Takes the `old` one of some `sides` out of a cell of `sheet`, to which the `new` one has been added. If that
/// cannot be done, the cell is left wrong.
fn take_out(
    question: &Question,
    (sheet, to): (&mut Sheet, usize),
    sides: &Sheet,
    [old, new]: [usize; 2],
) -> Option<()> {
    use Column::{Calls, Counts, Greatest, IntegerSums, Latest, Least, Members, Sums};
    if sides.rows[old] == 0 {
        return Some(());
    }
    // The cell lacks an old row that a larger write brought meanwhile. That write has spoilt it anyway.
    sheet.rows[to] = sheet.rows[to].checked_sub(sides.rows[old])?;
    for columns in sheet.columns.iter_mut().zip(&sides.columns) {
        // An extreme stays if it is not an old row's, or if a new row is as good.
        let stays = match columns {
            (Counts(own), Counts(sides)) => {
                own[to] = own[to].checked_sub(sides[old])?;
                true
            }
            (IntegerSums(own), IntegerSums(sides)) => {
                own[to] -= sides[old];
                true
            }
            (Sums(own), Sums(sides)) => own[to].take_out(&sides[old]),
            (Least(own), Least(sides)) => own[to] < sides[old] || sides[new] <= sides[old],
            (Greatest(own), Greatest(sides)) => own[to] > sides[old] || sides[new] >= sides[old],
            (Latest(own), Latest(sides)) => own[to] > sides[old] || sides[new] >= sides[old],
            (Members(_), Members(sides)) => {
                let mut both = sides[new].clone();
                both.merge(&sides[old]);
                both.count() == sides[new].count()
            }
            (Calls(call, own), Calls(_, sides)) => {
                let call = &*question.aggregate.formulas[*call];
                calls::take_out(call, &mut own[to], [&sides[old], &sides[new]]).is_some()
            }
            _ => unreachable!("the sheets have the same parts"),
        };
        stays.then_some(())?;
    }
    Some(())
}
