//! Applying a part that keeps more text than fits in memory.
//!
//! A part is admitted by what it keeps of the rows that were there before its write. But the earlier parts of that
//! write may have stored gigabytes of text, all of which one part of short rows can keep. Such a part is looked up in
//! *slices* that share no key, and each slice's rows are written to segments before the next is looked up.

use trefoil_model::{MAX_KEPT_TEXT_BYTES, Result, Rows, Stamp};

use super::apply::{Applier, Change, row_set};
use super::lookup::look_up;
use crate::memtable::Chunk;
use crate::replacements::WithReplacements;
use crate::version::Version;

/// The most kept text that is in memory at once, unless one row has more.
pub(super) const SLICE_TEXT_BYTES: usize = 4 * MAX_KEPT_TEXT_BYTES;

impl Applier {
    /// Works out what the [oversize](Change::oversize) rows change. Their chunks go to `write`, and not into the result.
    pub fn resolve_in_slices(
        &mut self,
        version: &Version,
        (sent, stamp): (&Rows, Stamp),
        block_rows: usize,
        mut write: impl FnMut(&[WithReplacements<Chunk>]) -> Result<()>,
    ) -> Result<Change> {
        let all = row_set(&version.table, sent, version.dictionary.intern(sent));
        self.suspects(&all, version.dictionary.len());
        let key = |&row: &u32| (all.times[row as usize], all.series[row as usize]);
        let mut order = Vec::from_iter(0..all.len() as u32);
        order.sort_by_key(key);

        let (mut change, mut rest, mut wanted) = (Change::default(), &order[..], order.len());
        while !rest.is_empty() {
            wanted = wanted.clamp(1, rest.len());
            let last = key(&rest[wanted - 1]);
            let (slice, later) = rest.split_at(rest.partition_point(|row| key(row) <= last));
            let mut rows = all.emptied();
            (rows.times, rows.series) = slice.iter().map(key).unzip();
            rows.extend_values(&all.values, slice);

            let most_text = if key(&slice[0]) == last { usize::MAX } else { SLICE_TEXT_BYTES };
            let suspects = Vec::from_iter(0..slice.len() as u32);
            let found =
                look_up(version, (&mut rows, &sent.on_conflict), &suspects, stamp, most_text)?;
            if found.kept_text > most_text {
                wanted /= 2;
                continue;
            } else if found.kept_text <= SLICE_TEXT_BYTES / 2 {
                wanted *= 2;
            }
            self.seat((rows, &found.dropped), (version, stamp), block_rows, &mut change);
            change.found.add(found);
            if let chunks @ [_, ..] = &std::mem::take(&mut change.chunks)[..] {
                write(chunks)?;
            }
            rest = later;
        }
        Ok(change)
    }
}
