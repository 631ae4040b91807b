//! Turning rows into segments: the work that flushing, merging and re-sorting have in common.
//!
//! All three read their input into memory, forget what the horizon has passed, cut the rest by
//! time, and sort each part into the replica's layout. The input's order does not matter, which is
//! why a peer's files need no code of their own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::{ErrorKind, Layout, Result, Stamp};

use crate::Options;
use crate::buffer::Chunk;
use crate::directory::Directory;
use crate::marks::Marked;
use crate::policy::{Cuts, slice_micros};
use crate::rowset::RowSet;
use crate::segment::{Draft, Segment};
use crate::version::Version;

/// The rows whose times are looked at to choose cuts.
const SAMPLE: usize = 4096;

/// Makes segments for one replica.
pub struct Rewriter<'a> {
    pub directory: &'a Directory,
    pub layout: &'a Layout,
    pub options: &'a Options,
    pub version: &'a Version,
    /// The segments hold the rows as they were known at this stamp. It must be flushed by the time
    /// they are in the manifest: a crash must not leave a row replaced by one that is lost.
    pub stamp: Stamp,
}

/// What to do about strays.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Strays {
    Find,
    All,
    None,
}

impl Rewriter<'_> {
    pub fn flush(&self, chunks: &[Marked<Chunk>]) -> Result<Vec<Arc<Segment>>> {
        let mut rows = self.room_for(chunks.iter().map(|chunk| chunk.data.len()).sum());
        for chunk in chunks {
            chunk.read_all(self.stamp, &mut rows)?;
        }
        let parts = rows.bytes().div_ceil(self.options.segment_bytes);
        self.write(rows, chunks.iter().map(|chunk| chunk.data.digest).sum(), parts, Strays::Find)
    }

    pub fn merge(&self, inputs: &[&Marked<Segment>]) -> Result<Vec<Arc<Segment>>> {
        let indexes = || inputs.iter().map(|input| &input.data.index);
        let mut rows = self.room_for(indexes().map(|index| index.rows as usize).sum());
        for input in inputs {
            input.read_all(self.stamp, &mut rows)?;
        }
        // Cutting strays off can make three segments, and a merge must leave fewer than it found.
        let strays = match inputs.len() {
            _ if indexes().all(|index| index.stray) => Strays::All,
            0..=3 => Strays::None,
            _ => Strays::Find,
        };
        self.write(rows, indexes().map(|index| index.digest).sum(), 1, strays)
    }

    fn room_for(&self, count: usize) -> RowSet {
        let mut rows = RowSet::new(&self.version.table);
        rows.reserve(count);
        rows.life.reserve(count);
        rows
    }

    /// Writes `rows`, and checks that what was written and dropped adds up to `digest`.
    fn write(
        &self,
        mut rows: RowSet,
        digest: Digest,
        parts: usize,
        strays: Strays,
    ) -> Result<Vec<Arc<Segment>>> {
        let dictionary = &*self.version.dictionary;
        let horizon = self.stamp.horizon();
        rows.lives.iter_mut().for_each(|life| *life = life.above(horizon).unwrap_or(*life));
        let expired = |row: usize| rows.life_of(row).until <= horizon;

        let step = rows.len().div_ceil(SAMPLE).max(1);
        let mut sample: Vec<i64> = rows.times.iter().step_by(step).copied().collect();
        sample.sort_unstable();
        let cuts = Cuts::new(&sample, parts, strays == Strays::Find);

        let slice = slice_micros(&self.version.table);
        let mut pieces: BTreeMap<i64, Vec<Range<usize>>> = BTreeMap::new();
        let (mut written, mut start) = (Digest::default(), 0);
        while start < rows.len() {
            let (piece, dropped) = (cuts.piece_of(rows.times[start], slice), expired(start));
            let differs =
                |&row: &usize| !piece.contains(rows.times[row]) || expired(row) != dropped;
            let end = (start + 1..rows.len()).find(differs).unwrap_or(rows.len());
            match dropped {
                true => written += rows.digest_of(&Vec::from_iter(start..end), dictionary),
                false => pieces.entry(piece.first).or_default().push(start..end),
            }
            start = end;
        }

        let mut segments = Vec::new();
        for members in pieces.into_values() {
            let stray = strays == Strays::All || !cuts.body.contains(rows.times[members[0].start]);
            let (layout, block_rows) = (self.layout, self.options.block_rows);
            let draft = Draft { rows: &rows, members, stray, layout, dictionary, block_rows };
            let segment = draft.write(self.directory)?;
            written += segment.index.digest;
            segments.push(Arc::new(segment));
        }
        if written != digest {
            let place = self.directory.path.display();
            let message = format!("{place}: new segments do not hold the rows that went into them");
            return Err(ErrorKind::Corrupt.error(message));
        }
        Ok(segments)
    }
}
