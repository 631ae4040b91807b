//! Counting and digesting some of a replica's rows at a stamp, a block at a time.
//!
//! A replica keeps the [`Content`] only of all its rows as they are now. That of another stamp is found
//! from a known one, by reading just the places in which the two stamps can differ.

use trefoil_model::{Content, ErrorKind, Result, Stamp, TimeRange};

use crate::buffer::Chunk;
use crate::marks::{Marked, Marks};
use crate::predicate::Sieve;
use crate::rowset::{RowSet, range_of};
use crate::segment::{Reader, Segment};
use crate::series::Selection;
use crate::version::Version;

/// A place that holds rows.
#[derive(Clone, Copy)]
pub enum Holder<'a> {
    Chunk(&'a Marked<Chunk>),
    Segment(&'a Marked<Segment>),
}

impl Holder<'_> {
    /// Gives `visit` the rows that pass the sieve, about a block at a time.
    pub fn read(
        self,
        version: &Version,
        sieve: &Sieve,
        mut visit: impl FnMut(RowSet) -> Result<()>,
    ) -> Result<()> {
        let mut rows = RowSet::new(&version.table);
        let mut hand_over = |rows: &mut RowSet| match rows.len() {
            0 => Ok(()),
            _ => visit(std::mem::replace(rows, rows.emptied())),
        };
        match self {
            Self::Chunk(chunk) if chunk.may_match(sieve) => chunk.read(sieve, &mut rows),
            Self::Chunk(_) => {}
            Self::Segment(segment) => {
                let blocks = sieve.pruner(version).blocks_of(&segment.data);
                if blocks.is_empty() {
                    return Ok(());
                }
                let Segment { index, file, .. } = &*segment.data;
                let mut reader = Reader::open(index, &file.path, blocks, &rows)?;
                while reader.read(segment, sieve, &mut rows)? {
                    hand_over(&mut rows)?;
                }
            }
        }
        hand_over(&mut rows)
    }

    fn content(self, version: &Version, sieve: &Sieve) -> Result<Content> {
        if let Self::Segment(Marked { data, marks, time }) = self
            && sieve.series.is_none()
            && sieve.time.intersect(*time) == *time
            && data.is_summarised_at(sieve.stamp)
            && data.index.replaced_rows == 0
            && marks.iter().next().is_none()
            && marks.tombstones.is_empty()
        {
            return Ok(Content { rows: data.index.rows, digest: data.index.digest.0 });
        }
        let mut sum = Content::default();
        self.read(version, sieve, |rows| {
            let digest = rows.digest(&version.dictionary).0;
            sum = sum + Content { rows: rows.len() as u64, digest };
            Ok(())
        })?;
        Ok(sum)
    }

    /// A part of `sieve` outside which it has the same rows at `stamp` as at every later one. `None` if
    /// there is no difference at all.
    fn changed_after(self, stamp: Stamp, version: &Version, sieve: &Sieve) -> Option<Sieve> {
        let narrowed = |time: TimeRange, series| {
            Some(Sieve { time: time.intersect(sieve.time), series, ..Sieve::ALL })
        };
        let is_deleted_later = |marks: &Marks| {
            marks.tombstones.iter().any(|it| it.until > stamp && it.hides_from(sieve, sieve.time))
        };
        let marks = match self {
            Self::Segment(Marked { data, marks, .. })
                if data.is_summarised_at(stamp) && !is_deleted_later(marks) =>
            {
                marks
            }
            _ => return narrowed(sieve.time, sieve.series.clone()),
        };
        let later = || {
            let in_time = marks.within(sieve.time).iter();
            in_time.filter(|mark| mark.until > stamp && sieve.wants(mark.series))
        };
        later().next()?;
        let mut ids: Vec<u32> = later().map(|mark| mark.series).collect();
        ids.sort_unstable();
        ids.dedup();
        let series = Selection::of(version.dictionary.len(), ids);
        narrowed(range_of(later().map(|mark| mark.time)), Some(series))
    }
}

impl Version {
    fn holders(&self) -> impl Iterator<Item = Holder<'_>> {
        self.segments.iter().map(Holder::Segment).chain(self.buffer.iter().map(Holder::Chunk))
    }

    /// The content of all the rows now.
    pub fn content(&self) -> Content {
        Content { rows: self.applied.rows, digest: self.applied.digest.0 }
    }

    /// The content of a sieve's rows, in a version that is awake.
    pub fn content_of(&self, sieve: &Sieve, is_wanted: impl Fn() -> bool) -> Result<Content> {
        self.holders().try_fold(Content::default(), |sum, holder| match is_wanted() {
            true => Ok(sum + holder.content(self, sieve)?),
            false => Err(ErrorKind::Cancelled.error("nobody waits for the count")),
        })
    }

    /// What must be added to the content of a sieve's rows at `earlier` to give that at the sieve's own
    /// stamp. The version must be awake, and readable at both.
    pub fn change_since(&self, earlier: Stamp, sieve: &Sieve) -> Result<Content> {
        let mut change = Content::default();
        for holder in self.holders().filter(|_| earlier < self.applied.stamp) {
            if let Some(mut part) = holder.changed_after(earlier, self, sieve) {
                part.stamp = sieve.stamp;
                change = change + holder.content(self, &part)?;
                part.stamp = earlier;
                change = change - holder.content(self, &part)?;
            }
        }
        Ok(change)
    }
}
