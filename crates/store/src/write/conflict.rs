//! Merging two rows of one key, by a write's [`OnConflict`].
//!
//! The later row is completed in place. So the memtable, the files, the summaries and the digests only ever
//! see whole rows.

use trefoil_model::{ColumnType, OnConflict};

use crate::rowset::RowSet;
use crate::value_column::{ValueColumn, find};

impl RowSet {
    /// Gives a row of a write what it keeps of an `earlier` one of the same write.
    pub fn keep_of_own(&mut self, row: usize, earlier: usize, rule: &OnConflict) {
        for cells in &mut self.values {
            if rule.of(cells.value).keeps(cells.is_null(earlier), cells.is_null(row)) {
                cells.copy_within(earlier, row);
            }
        }
    }

    /// Whether a row of a write changes any bit of a stored one.
    #[inline]
    pub fn changes(&self, row: usize, (stored, old): (&Self, usize), rule: &OnConflict) -> bool {
        stored
            .values
            .iter()
            .any(|theirs| self.differs(row, (theirs, old)) && !self.keeps(row, (theirs, old), rule))
    }

    /// Whether it changes a value that is not null.
    pub fn overwrites(&self, row: usize, (stored, old): (&Self, usize), rule: &OnConflict) -> bool {
        let mut held = stored.values.iter().filter(|theirs| !theirs.is_null(old));
        held.any(|theirs| self.differs(row, (theirs, old)) && !self.keeps(row, (theirs, old), rule))
    }

    /// The bytes of a stored row's texts that a row of a write does not assign.
    pub fn kept_text(&self, row: usize, (stored, old): (&Self, usize), rule: &OnConflict) -> usize {
        let is_kept = |theirs: &&ValueColumn| {
            theirs.ty == ColumnType::Text && self.keeps(row, (theirs, old), rule)
        };
        stored.values.iter().filter(is_kept).map(|theirs| theirs.text(old).len()).sum()
    }

    #[inline]
    fn keeps(&self, row: usize, (theirs, old): (&ValueColumn, usize), rule: &OnConflict) -> bool {
        let is_null = find(&self.values, theirs.value).is_none_or(|own| own.is_null(row));
        rule.of(theirs.value).keeps(theirs.is_null(old), is_null)
    }

    /// Whether a cell has other bits than a stored one. The write is null in the columns that it lacks.
    #[inline]
    fn differs(&self, row: usize, (theirs, old): (&ValueColumn, usize)) -> bool {
        match find(&self.values, theirs.value) {
            Some(own) => !own.same(row, theirs, old),
            None => !theirs.is_null(old),
        }
    }

    /// Gives a row of a write what it keeps of a stored one.
    pub fn keep_of_stored(&mut self, row: usize, (stored, old): (&Self, usize), rule: &OnConflict) {
        for theirs in &stored.values {
            if !self.keeps(row, (theirs, old), rule) || !self.differs(row, (theirs, old)) {
                continue;
            }
            let place = self.values.binary_search_by_key(&theirs.value, |own| own.value);
            let at = place.unwrap_or_else(|at| {
                let mut own = theirs.emptied();
                own.push_nulls(self.series.len());
                self.values.insert(at, own);
                at
            });
            self.values[at].copy_from(row, theirs, old);
        }
    }
}
