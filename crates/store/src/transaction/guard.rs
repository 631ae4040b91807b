//! Whether anybody has added, changed or deleted some rows since a stamp.
//!
//! A stored row has the stamps at which it was written and replaced, and keeps them until they pass the horizon.
//! So a row that was changed and changed back is found too. A write that left a row as it was is in the record of
//! [repeats](crate::write::repeats).

use std::cell::LazyCell;
use std::iter::zip;

use foldhash::HashSet;
use trefoil_model::{PartChange, PartNumbers, Result, Rows, Stamp, TransactionId};

use super::staged::StagedPart;
use crate::View;
use crate::predicate::Predicate;
use crate::read::content::Holder;
use crate::rowset::{RowSet, Visibility, range_of};
use crate::series::Selection;
use crate::version::Version;
use crate::write::apply::of_known_series;
use crate::write::delete::predicate_of;

/// Whether a row counts as changed if it was written again with the values that it had.
#[derive(Clone, Copy, PartialEq)]
pub enum Repeated {
    Counts,
    IsIgnored,
}

impl View {
    /// Whether the rows of each guarded part are as they were at its guard's stamp.
    ///
    /// The parts below the number in `passed` are known to have been so at its stamp, and are checked from there.
    pub fn is_unchanged(
        &self,
        transaction: TransactionId,
        parts: &PartNumbers,
        passed: Option<(u32, Stamp)>,
    ) -> Result<bool> {
        for number in parts.iter() {
            let staged = self.0.transactions.require((transaction, number))?;
            let Some(guard) = staged.summary.guard else { continue };
            let since = passed.filter(|it| number < it.0).map_or(guard, |it| guard.max(it.1));
            if self.has_part_changed(staged, since, Repeated::Counts)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether one of a part's rows has been added, changed or deleted after `since`. Always true if that is below
    /// the horizon.
    pub(crate) fn has_part_changed(
        &self,
        part: &StagedPart,
        since: Stamp,
        repeated: Repeated,
    ) -> Result<bool> {
        self.has_changed(since, |awake| match part.read()?.change {
            PartChange::Rows(rows) => awake.have_keys_changed(&rows.decode()?, since, repeated),
            PartChange::Deletion { rows, .. } => {
                let covered = predicate_of(&awake.0, &rows, Visibility::NEVER)?;
                Ok(repeated == Repeated::Counts && awake.may_have_repeated_among(&rows, since)?
                    || has_changed_row(&awake.0, &covered, since, |_| true)?)
            }
        })
    }

    /// The same for the rows with these keys.
    pub(crate) fn have_keys_changed(
        &self,
        rows: &Rows,
        since: Stamp,
        repeated: Repeated,
    ) -> Result<bool> {
        self.has_changed(since, |awake| {
            let (picked, mut series) = of_known_series(&awake.0, rows);
            let all_times = rows.keys.times_of_rows();
            let times = Vec::from_iter(picked.iter().map(|&row| all_times[row as usize]));
            let in_order = series.clone();
            let keys = LazyCell::new(|| HashSet::from_iter(zip(in_order, times.iter().copied())));
            series.sort_unstable();
            series.dedup();
            let series = Some(Selection::of(awake.0.dictionary.len(), series));
            let around =
                Predicate { time: range_of(times.iter().copied()), series, ..Predicate::ALL };
            Ok(repeated == Repeated::Counts && awake.may_have_repeated(rows, since)?
                || has_changed_row(&awake.0, &around, since, |key| keys.contains(&key))?)
        })
    }

    /// Calls `search` with the view awake, unless the stamps alone give the answer.
    fn has_changed(&self, since: Stamp, search: impl FnOnce(Self) -> Result<bool>) -> Result<bool> {
        if since >= self.last_write() {
            return Ok(false);
        } else if since < self.0.horizon() {
            return Ok(true);
        }
        search(Self(self.0.awake()?)).inspect_err(|error| self.0.alarm.note(error))
    }
}

/// Whether a row within the predicate, whose series and time are wanted, was written or replaced after `since`.
fn has_changed_row(
    version: &Version,
    around: &Predicate,
    since: Stamp,
    is_wanted: impl Fn((u32, i64)) -> bool,
) -> Result<bool> {
    let stamps = [since, version.applied.stamp];
    let touches = version.changes.between(stamps, around.time, around.series.as_ref());
    if around.time.is_empty() || touches.is_some_and(|it| it.is_empty()) {
        return Ok(false);
    }
    let is_later = |it: Visibility| it.from > since || (it.is_replaced() && it.until > since);
    let has_one = |rows: &RowSet| {
        let mut later = (0..rows.len()).filter(|&row| is_later(rows.visibility_of(row)));
        later.any(|row| is_wanted((rows.series[row], rows.times[row])))
    };
    let mut rows = RowSet::of(Vec::new());
    for holder in version.holders() {
        let Some(part) = holder.changed_after(since, version, around) else { continue };
        rows.clear();
        match holder {
            Holder::Chunk(chunk) if chunk.may_match(&part) => {
                for some in chunk.data.parts(&part) {
                    chunk.read_stored_part((&part, some), &mut rows)?;
                    if has_one(&rows) {
                        return Ok(true);
                    }
                    rows.clear();
                }
            }
            Holder::Chunk(_) => {}
            Holder::Segment(segment) => {
                let blocks = part.pruner(version).blocks_of(&segment.data);
                if blocks.is_empty() {
                    continue;
                }
                let mut stored = segment.stored(&part, blocks, &rows)?;
                while stored.read(&mut rows)? {
                    if has_one(&rows) {
                        return Ok(true);
                    }
                    rows.clear();
                }
            }
        }
    }
    Ok(false)
}
