//! Counting and digesting some of a replica's rows at a stamp, a block at a time.
//!
//! A replica keeps the [`Content`] only of all its rows as they are now. That of another stamp is found
//! from a known one, by reading just the places in which the two stamps can differ.

use trefoil_model::{Content, ErrorKind, Result, Stamp, TimeRange};

use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::replacements::{Replacements, WithReplacements};
use crate::rowset::{RowSet, range_of};
use crate::segment::{Reader, Segment};
use crate::series::Selection;
use crate::version::Version;

/// A place that holds rows.
#[derive(Clone, Copy)]
pub enum Holder<'a> {
    Chunk(&'a WithReplacements<Chunk>),
    Segment(&'a WithReplacements<Segment>),
}

impl Holder<'_> {
    /// Gives `visit` the rows that pass the predicate, about a block at a time.
    pub fn read(
        self,
        version: &Version,
        predicate: &Predicate,
        mut visit: impl FnMut(RowSet) -> Result<()>,
    ) -> Result<()> {
        let mut rows = RowSet::new(&version.table);
        let mut hand_over = |rows: &mut RowSet| match rows.len() {
            0 => Ok(()),
            _ => visit(std::mem::replace(rows, rows.emptied())),
        };
        match self {
            Self::Chunk(chunk) if chunk.may_match(predicate) => {
                for part in chunk.data.parts(predicate) {
                    chunk.read((predicate, part), &mut rows);
                    hand_over(&mut rows)?;
                }
            }
            Self::Chunk(_) => {}
            Self::Segment(segment) => {
                let blocks = predicate.pruner(version).blocks_of(&segment.data);
                if blocks.is_empty() {
                    return Ok(());
                }
                let Segment { index, file, .. } = &*segment.data;
                let mut reader = Reader::open(index, &file.path, blocks, &rows)?;
                while reader.read(segment, predicate, &mut rows)? {
                    hand_over(&mut rows)?;
                }
            }
        }
        hand_over(&mut rows)
    }

    fn content(self, version: &Version, predicate: &Predicate) -> Result<Content> {
        let (time, replacements, whole) = match self {
            Self::Segment(WithReplacements { data, replacements, time }) => {
                let is_whole =
                    data.is_summarised_at(predicate.stamp) && data.index.replaced_rows == 0;
                (time, replacements, is_whole.then_some((data.index.rows, data.index.digest)))
            }
            Self::Chunk(WithReplacements { data, replacements, time }) => {
                let is_whole = data.is_written_by(predicate.stamp);
                (time, replacements, is_whole.then_some((data.len() as u64, data.digest)))
            }
        };
        if let Some((rows, digest)) = whole
            && predicate.series.is_none()
            && predicate.time.intersect(*time) == *time
            && replacements.iter().next().is_none()
            && replacements.tombstones.is_empty()
        {
            return Ok(Content { rows, digest: digest.0 });
        }
        let mut sum = Content::default();
        self.read(version, predicate, |rows| {
            let digest = rows.digest(&version.dictionary).0;
            sum = sum + Content { rows: rows.len() as u64, digest };
            Ok(())
        })?;
        Ok(sum)
    }

    /// A part of `predicate` outside which it has the same rows at `stamp` as at every later one. `None` if
    /// there is no difference at all.
    pub fn changed_after(
        self,
        stamp: Stamp,
        version: &Version,
        predicate: &Predicate,
    ) -> Option<Predicate> {
        let narrowed = |time: TimeRange, series| {
            Some(Predicate { time: time.intersect(predicate.time), series, ..Predicate::ALL })
        };
        let is_deleted_later = |replacements: &Replacements| {
            replacements
                .tombstones
                .iter()
                .any(|it| it.until > stamp && it.hides_from(predicate, predicate.time))
        };
        let replacements = match self {
            Self::Segment(WithReplacements { data, replacements, .. })
                if data.is_summarised_at(stamp) && !is_deleted_later(replacements) =>
            {
                replacements
            }
            Self::Chunk(WithReplacements { data, replacements, .. })
                if data.is_written_by(stamp) && !is_deleted_later(replacements) =>
            {
                replacements
            }
            _ => return narrowed(predicate.time, predicate.series.clone()),
        };
        let later = || {
            let in_time = replacements.within(predicate.time);
            in_time.filter(|replacement| {
                replacement.until > stamp && predicate.wants(replacement.series)
            })
        };
        later().next()?;
        let mut ids: Vec<u32> = later().map(|replacement| replacement.series).collect();
        ids.sort_unstable();
        ids.dedup();
        let series = Selection::of(version.dictionary.len(), ids);
        narrowed(range_of(later().map(|replacement| replacement.time)), Some(series))
    }
}

impl Version {
    pub fn holders(&self) -> impl Iterator<Item = Holder<'_>> {
        self.segments.iter().map(Holder::Segment).chain(self.memtable.iter().map(Holder::Chunk))
    }

    /// The content of all the rows now.
    pub fn content(&self) -> Content {
        Content { rows: self.applied.rows, digest: self.applied.digest.0 }
    }

    /// The content of a predicate's rows, in a version that is awake.
    pub fn content_of(
        &self,
        predicate: &Predicate,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Content> {
        self.holders().try_fold(Content::default(), |sum, holder| match is_wanted() {
            true => Ok(sum + holder.content(self, predicate)?),
            false => Err(ErrorKind::Cancelled.error("nobody waits for the count")),
        })
    }

    /// Whether a row that a predicate passes may have been deleted or replaced by a `later` stamp, in a version that is awake.
    pub fn may_lose(&self, mut predicate: Predicate, later: Stamp) -> Result<bool> {
        let earlier = predicate.stamp;
        predicate.stamp = later;
        for chunk in self.memtable.iter().filter(|it| it.may_match(&predicate)) {
            let Some(changed) = Holder::Chunk(chunk).changed_after(earlier, self, &predicate)
            else {
                continue;
            };
            let changed = Predicate { stamp: later, ..changed };
            for part in chunk.data.parts(&changed) {
                let mut rows = RowSet::new(&self.table);
                chunk.read_stored_part((&changed, part), &mut rows)?;
                let mut each = (0..rows.len()).map(|row| rows.visibility_of(row));
                if each.any(|it| it.covers(earlier) && !it.covers(later)) {
                    return Ok(true);
                }
            }
        }
        for segment in self.segments.iter() {
            let (replacements, absorbed) =
                (&segment.replacements, segment.data.index.last_replaced);
            let replaced = replacements.within(predicate.time).map(|it| it.until);
            let deleted = replacements.tombstones.iter().map(|it| it.until);
            if replaced.chain(deleted).chain([absorbed]).all(|until| until <= earlier) {
                continue;
            }
            let mut content_at = |stamp| {
                predicate.stamp = stamp;
                Holder::Segment(segment).content(self, &predicate)
            };
            let before = content_at(earlier)?;
            if before.rows > 0 && before != content_at(later)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What must be added to the content of a predicate's rows at `earlier` to give that at the predicate's own
    /// stamp. The version must be awake, and readable at both.
    pub fn change_since(&self, earlier: Stamp, predicate: &Predicate) -> Result<Content> {
        let mut change = Content::default();
        for holder in self.holders().filter(|_| earlier < self.applied.stamp) {
            if let Some(mut part) = holder.changed_after(earlier, self, predicate) {
                part.stamp = predicate.stamp;
                change = change + holder.content(self, &part)?;
                part.stamp = earlier;
                change = change - holder.content(self, &part)?;
            }
        }
        Ok(change)
    }
}
