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
    let mut touched = Vec::from_iter(differences.iter().map(|it| partial.interval_at(it.time)));
    touched.sort_unstable();
    touched.dedup();
    let aggregate = |side: fn(&Difference) -> Option<&Cells>| -> Result<Partial> {
        let (mut own, mut rows) = (partial.emptied(), RowSet::of(question.blank_values()));
        own.add_intervals(touched.iter().map(|&at| partial.intervals[at]));
        for (difference, cells) in differences.iter().filter_map(|it| Some((it, side(it)?))) {
            rows.series.push(difference.series);
            rows.times.push(difference.time);
            for column in &mut rows.values {
                match cells.get(column.value).copied().flatten() {
                    Some(bits) => column.bits.push(bits),
                    None => column.push_nulls(1),
                }
            }
        }
        let mut adder = Adder::new(question, resolved);
        adder.add(&rows, &mut own, false)?;
        adder.finish(&mut own).map(|()| own)
    };
    // If a formula fails, reading the rows will say so.
    let sides =
        aggregate(|it| it.old.as_ref()).and_then(|old| Ok((old, aggregate(|it| Some(&it.new))?)));

    let place =
        |it: &&Difference| (partial.interval_at(it.time), resolved.groups.of(it.series), it.time);
    let mut places = Vec::from_iter(differences.iter().map(place));
    places.sort_unstable();
    places.dedup_by_key(|&mut (interval, group, _)| (interval, group));
    places.retain(|&(interval, group, _)| {
        let Ok((old, new)) = &sides else { return true };
        let cell = |interval: usize| interval * partial.groups + group as usize;
        let (to, from) = (cell(interval), cell(touched.partition_point(|&at| at < interval)));
        partial.sheet.merge(std::iter::once((to, from)), &new.sheet);
        take_out(question, (&mut partial.sheet, to), [&old.sheet, &new.sheet], from).is_none()
    });
    places.into_iter().map(|(_, group, time)| (range_of([time]), group)).collect()
}

/// Takes a cell of `old` out of one of `sheet`, to which the same of `new` has been added. If that
/// cannot be done, the cell is left wrong.
fn take_out(
    question: &Question,
    (sheet, to): (&mut Sheet, usize),
    [old, new]: [&Sheet; 2],
    from: usize,
) -> Option<()> {
    use Column::{Calls, Counts, Greatest, IntegerSums, Latest, Least, Members, Sums};
    if old.rows[from] == 0 {
        return Some(());
    }
    // The cell lacks an old row that a larger write brought meanwhile. That write has spoilt it anyway.
    sheet.rows[to] = sheet.rows[to].checked_sub(old.rows[from])?;
    for (own, sides) in sheet.columns.iter_mut().zip(old.columns.iter().zip(&new.columns)) {
        // An extreme stays if it is not an old row's, or if a new row is as good.
        let stays = match (own, sides) {
            (Counts(own), (Counts(old), _)) => {
                own[to] = own[to].checked_sub(old[from])?;
                true
            }
            (IntegerSums(own), (IntegerSums(old), _)) => {
                own[to] -= old[from];
                true
            }
            (Sums(own), (Sums(old), _)) => own[to].take_out(&old[from]),
            (Least(own), (Least(old), Least(new))) => own[to] < old[from] || new[from] <= old[from],
            (Greatest(own), (Greatest(old), Greatest(new))) => {
                own[to] > old[from] || new[from] >= old[from]
            }
            (Latest(own), (Latest(old), Latest(new))) => {
                own[to] > old[from] || new[from] >= old[from]
            }
            (Members(_), (Members(old), Members(new))) => {
                let mut both = new[from].clone();
                both.merge(&old[from]);
                both.count() == new[from].count()
            }
            (Calls(call, own), (Calls(_, old), Calls(_, new))) => {
                let call = &*question.aggregate.formulas[*call];
                calls::take_out(call, &mut own[to], [&old[from], &new[from]]).is_some()
            }
            _ => unreachable!("the sheets have the same parts"),
        };
        stays.then_some(())?;
    }
    Some(())
}
