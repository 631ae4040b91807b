//! Reading rows as they are stored, replaced or not, with their visibilities: for merges and audits.

use std::fs::File;

use trefoil_exact::Digest;
use trefoil_model::{Content, Result, Stamp};

use super::hidden::Hidden;
use super::{Reader, Segment, page, read_each};
use crate::files::directory::{corrupt, unreadable};
use crate::predicate::Predicate;
use crate::replacements::{Absorber, WithReplacements};
use crate::rowset::RowSet;
use crate::series::Dictionary;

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

impl WithReplacements<Segment> {
    /// The digest of all its rows, and the content of those that are live now. It decodes no stamps.
    pub fn content(&self, dictionary: &Dictionary, rows: &mut RowSet) -> Result<(Digest, Content)> {
        let (index, path, all) = (&*self.data.index, &self.data.file.path, Predicate::ALL);
        let mut reader = Reader::open(index, path, (0..index.blocks.len() as u32).collect(), rows)?;
        let hidden = Hidden::new(&self.replacements, &all);
        let (mut digest, mut dead, mut live_rows, mut found) =
            (Digest::default(), Digest::default(), 0, 0);
        while reader.read_all(index, rows)? {
            let runs = &reader.keys().runs;
            let mut gone = hidden.among(rows, 0);
            gone.retain(|&row| {
                !runs[runs.partition_point(|run| run.row as usize <= row) - 1].is_replaced
            });
            found += gone.len();
            gone.extend(runs.iter().filter(|run| run.is_replaced).flat_map(|run| run.rows()));
            gone.extend(
                self.replacements.tombstones.find(rows, 0, all.stamp).into_iter().map(|it| it.0),
            );
            gone.sort_unstable();
            gone.dedup();
            digest += rows.digest(dictionary);
            dead += rows.digest_of(&gone, dictionary);
            live_rows += (rows.len() - gone.len()) as u64;
            rows.clear();
        }
        let expected = self.replacements.iter().count();
        if found != expected {
            return Err(corrupt(path, &format!("has {found} rows for {expected} replacements")));
        }
        Ok((digest, Content { rows: live_rows, digest: digest.0.wrapping_sub(dead.0) }))
    }

    /// Whether snapshots from this stamp on all see the same rows in it.
    pub fn is_unchanged_since(&self, stamp: Stamp) -> bool {
        self.data.is_summarised_at(stamp)
            && self.replacements.iter().all(|it| it.until <= stamp)
            && self.replacements.tombstones.iter().all(|it| it.until <= stamp)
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
