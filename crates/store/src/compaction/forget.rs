//! Forgetting the series whose rows are all gone.
//!
//! A dictionary only grows, and a table without a time never gets a new partition. So once many of a replica's
//! series have no stored row, it makes a new dictionary of the others, and writes all its segments again with that.
//! Each replica does so by itself, and nothing is applied to it meanwhile.

use std::sync::Arc;

use trefoil_model::Result;
use trefoil_resources::Budget;

use super::policy::CHEAP_SHARE;
use super::rewrite::Rewriter;
use crate::Options;
use crate::audit::check_rows;
use crate::files::directory::Kind;
use crate::files::salvage::{Sources, damaged_times};
use crate::rowset::RowSet;
use crate::series::Handle;
use crate::version::{SeriesFile, Version};

/// A dictionary that takes this share of the node's budget is worth a pause of any length.
const PRESSING_SHARE: u64 = 12;

/// Whether a quarter of the series, and as many as a block has rows, are sure to have no row.
pub fn is_due(version: &Version, options: &Options) -> bool {
    let Some(file) = &version.series_file else { return false };
    let indexes = || version.segments.iter().map(|segment| &segment.data.index);
    let buffered = version.memtable.iter().map(|chunk| chunk.data.len() as u64);
    let rows: u64 = indexes().map(|index| index.rows).chain(buffered).sum();
    let bytes: u64 = indexes().map(|index| index.row_bytes).sum();
    file.series.saturating_sub(rows as usize) >= options.block_rows.max(file.series / 4)
        && (bytes <= options.segment_bytes as u64 / CHEAP_SHARE
            || file.memory >= Budget::current().total() / PRESSING_SHARE)
}

impl Rewriter<'_> {
    /// Its version, which must be all flushed, in new files and with only the series that have rows.
    pub fn without_unused_series(&self) -> Result<Version> {
        let before = Arc::new(self.version.clone());
        let (mut is_used, mut rows) = (vec![false; before.series()], RowSet::new(&before.table));
        for segment in before.segments.iter() {
            segment.for_each_block(&mut rows, |rows| {
                rows.series.iter().for_each(|&id| is_used[id as usize] = true);
                Ok(())
            })?;
        }
        let dictionary =
            before.dictionary.only((0..is_used.len() as u32).filter(|&id| is_used[id as usize]));
        let (file, bytes) = SeriesFile::of(&dictionary, self.directory.claim(Kind::Series));
        self.directory.write(&file.file.path, &bytes)?;
        let sources = Sources::of(&dictionary, self.stamp, [Arc::clone(&before)].into_iter());

        // Cached answers go by the id of the changes.
        let (dictionary, series_file) = (Handle::holding(dictionary), Some(Arc::new(file)));
        let mut after =
            Version { dictionary, series_file, changes: Arc::default(), ..self.version.clone() };
        let rewriter =
            Rewriter { version: &after, arrangement: Arc::clone(&self.arrangement), ..*self };
        let mut outputs = Vec::new();
        for time in damaged_times(before.segments.iter().map(|it| (it.time, true)).collect()) {
            outputs.extend(rewriter.salvage(time, &sources)?);
        }
        after.replace_segments(&Vec::from_iter(before.segments.iter()), &outputs, self.stamp);
        check_rows(&after).map(|_| after)
    }
}
