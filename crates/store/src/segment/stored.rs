//! Reading rows as they are stored, replaced or not, with their visibilities: for merges and audits.

use std::fs::File;

use trefoil_model::Result;

use super::{Reader, Segment, page, read_each};
use crate::files::directory::unreadable;
use crate::predicate::Predicate;
use crate::replacements::{Absorber, WithReplacements};
use crate::rowset::RowSet;

/// The rows of a segment that have a predicate's times and series, in stored order. Their visibilities are as
/// they were known at its stamp.
pub struct Stored<'a> {
    segment: &'a Segment,
    predicate: &'a Predicate,
    reader: Reader,
    replacements: Absorber<'a>,
}

impl WithReplacements<Segment> {
    /// `blocks` must include all that have such rows.
    pub fn stored<'a>(
        &'a self,
        predicate: &'a Predicate,
        blocks: Vec<u32>,
        like: &RowSet,
    ) -> Result<Stored<'a>> {
        let segment = &*self.data;
        let reader = Reader::open(&segment.index, &segment.file.path, blocks, like)?;
        Ok(Stored {
            segment,
            predicate,
            reader,
            replacements: Absorber::new(&self.replacements, predicate),
        })
    }

    /// Gives `visit` every row, a block at a time, with its visibility as it is known now.
    pub fn for_each_block(
        &self,
        rows: &mut RowSet,
        mut visit: impl FnMut(&RowSet) -> Result<()>,
    ) -> Result<()> {
        let (predicate, blocks) = (Predicate::ALL, 0..self.data.index.blocks.len() as u32);
        let mut stored = self.stored(&predicate, blocks.collect(), rows)?;
        while stored.read(rows)? {
            visit(rows)?;
            rows.clear();
        }
        Ok(())
    }
}

impl Stored<'_> {
    /// Appends those of the next block, or says that there is none left.
    pub fn read(&mut self, out: &mut RowSet) -> Result<bool> {
        let start = out.len();
        if self.reader.read_with_visibilities(&self.segment.index, self.predicate, out)? {
            self.replacements.absorb(out, start);
            return Ok(true);
        }
        self.replacements
            .finish()
            .map(|()| false)
            .map_err(|e| e.context(self.segment.file.path.display()))
    }
}

impl Segment {
    /// Gives `visit` every series that it has rows of.
    pub fn for_each_series(&self, mut visit: impl FnMut(u32)) -> Result<()> {
        let (index, path) = (&self.index, &*self.file.path);
        let file = (&File::open(path).map_err(unreadable(path))?, path);
        let mut all: Vec<usize> = (0..index.series.rosters()).collect();
        read_each(file, &self.places(index.series)?.rosters, &mut all, |at, bytes| {
            let roster = page::decode_roster((index, index.series), at, bytes, None)?;
            roster.into_iter().for_each(|(_, id)| visit(id));
            Some(())
        })
    }
}
