//! Applying a write straight from its [sheets](Sheets), as nearly all of a fleet's are.

use trefoil_model::{ColumnType, OnConflict, Result, Sheets, Stamp, Table, WriteId};

use super::apply::{Applier, Change, Step, check_order};
use crate::version::Version;

impl Applier {
    /// What [`Self::resolve`] would work out from the write's rows. Nothing if that takes the rows themselves.
    pub fn resolve_sheets(
        &mut self,
        version: &Version,
        (id, stamp): (WriteId, Stamp),
        sheets: &Sheets,
        block_rows: usize,
    ) -> Result<Option<Change>> {
        check_order(version.applied.stamp, stamp)?;
        if !self.writers.admit(id) || !is_plain(&version.table, sheets) {
            return Ok(None);
        }
        let rule = &sheets.on_conflict;
        let last_wins = (sheets.values().enumerate())
            .all(|(value, (_, has_cells))| !has_cells || !rule.of(value).keeps(false, false));
        let (write, dictionary) = ((sheets, &*version.table), &version.dictionary);
        let Some((frames, others)) = self.seating.frame_sheets(write, last_wins, stamp, dictionary)
        else {
            return Ok(None);
        };
        let mut change = Change::default();
        change.add(frames);
        let others = Step { id: Some(id), stamp, rows: &others };
        self.resolve_rest(version, others, true, block_rows, change).map(Some)
    }
}

/// Whether the rows fit the table as it is, and no stored row can have them refused.
fn is_plain(table: &Table, sheets: &Sheets) -> bool {
    let types = || table.values.iter().map(|&column| table.columns[column].ty);
    let keeps_no_text = match sheets.on_conflict {
        OnConflict::Replace | OnConflict::Nothing => true,
        OnConflict::Update(_) => types().all(|ty| ty != ColumnType::Text),
        _ => return false,
    };
    keeps_no_text
        && sheets.dictionaries().len() == table.tags.len()
        && sheets.values().map(|it| it.0).eq(types().take(sheets.values().len()))
}
