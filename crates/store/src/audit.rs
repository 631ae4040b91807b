//! Recomputing a replica's digests from its stored rows.

use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::{Audit, Content, ErrorKind, Result, Stamp};

use crate::View;
use crate::compaction::rollup::Rollup;
use crate::files::directory::{MANIFEST, corrupt};
use crate::files::manifest::Manifest;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility};
use crate::segment::{Segment, check_bytes};
use crate::series::Dictionary;
use crate::version::Version;

/// Checks the manifest beside the version's files. It may be newer than the version, so only its
/// checksum can be judged.
pub fn check_manifest(version: &Version) -> Result<()> {
    let beside = version.files().next().map(|file| file.path.with_file_name(MANIFEST));
    beside.map_or(Ok(()), |path| Manifest::read(&path).map(drop))
}

/// Reads every byte of every numbered file, one segment at a time, and every row of the memtable.
pub fn audit(version: &Version) -> Result<Audit> {
    audit_onto(Tally::since(version.applied.stamp.horizon()), version, &drop)
}

/// The same where nobody will compare the history, which spares decoding the stamps.
pub fn check_rows(version: &Version) -> Result<()> {
    check_rows_beside(version, Content::default(), &drop)
}

/// The same for a version that lacks segments with this content. `checked` is told the bytes of each segment.
pub fn check_rows_beside(version: &Version, rest: Content, checked: &dyn Fn(u64)) -> Result<()> {
    let tally =
        Tally { rows: rest.rows, live: Digest(rest.digest), ..Tally::since(Visibility::NEVER) };
    audit_onto(tally, version, checked).map(drop)
}

/// The live rows of some segments of a version that is awake.
pub fn content_of_segments<'a>(
    version: &Version,
    segments: impl IntoIterator<Item = &'a WithReplacements<Segment>>,
) -> Result<Content> {
    let (mut tally, mut rows) = (Tally::since(Visibility::NEVER), RowSet::new(&version.table));
    for segment in segments {
        tally.add_segment(segment, &version.dictionary, &mut rows)?;
    }
    Ok(Content { rows: tally.rows, digest: tally.live.0 })
}

fn audit_onto(mut tally: Tally, version: &Version, checked: &dyn Fn(u64)) -> Result<Audit> {
    let mut rows = RowSet::new(&version.table);

    if let Some(series) = &version.series_file {
        let stored = series.read(&version.table)?;
        for segment in version.segments.iter() {
            tally.add_segment(segment, &stored, &mut rows)?;
            checked(segment.data.index_extent.end());
        }
    }
    version.rollups.iter().try_for_each(check_rollup)?;
    version.flushed_transactions.check()?;
    version.check_packs()?;
    for chunk in &version.memtable {
        let dictionary = version.dictionary.filled(&version.table)?;
        for part in chunk.data.parts(&Predicate::ALL) {
            chunk.read_stored_part((&Predicate::ALL, part), &mut rows)?;
            tally.add(&rows, &dictionary);
            rows.clear();
        }
    }

    let kept = version.applied;
    if (tally.rows, tally.live) != (kept.rows, kept.digest) {
        return Err(ErrorKind::Corrupt.error(format!(
            "the replica stores {} rows with digest {:032x}, but applied {} with digest {:032x}",
            tally.rows, tally.live.0, kept.rows, kept.digest.0
        )));
    }
    let history = tally.history + version.transactions.digest();
    Ok(Audit { rows: tally.rows, digest: tally.live.0, history: history.0 })
}

/// Holds every byte of every numbered file against its checksum, and decodes no row. `checked` is told the bytes
/// of each segment and rollup.
pub fn check_files(version: &Version, checked: &dyn Fn(u64)) -> Result<()> {
    version.series_file.iter().try_for_each(|series| series.read(&version.table).map(drop))?;
    version.flushed_transactions.check()?;
    version.check_packs()?;
    version.indexed_files().try_for_each(|Segment { file, index_extent, .. }| {
        check_bytes(&file.path, *index_extent).map(|()| checked(index_extent.end()))
    })
}

/// Checks one segment of a version that is awake.
pub fn check_segment(version: &Version, segment: &WithReplacements<Segment>) -> Result<()> {
    content_of_segments(version, [segment]).map(drop)
}

pub fn check_rollup(Rollup { data, .. }: &Rollup) -> Result<()> {
    check_bytes(&data.file.path, data.index_extent)
}

/// A pass over a replica's files, one at a time. Unlike an audit it pins nothing between steps, so
/// it may be as slow as its caller likes. Files that are written after it began are left out.
#[derive(Default)]
pub struct Scrub {
    /// The numbers of the segments and rollups to go, once the first step has listed them.
    left: Option<Vec<u64>>,
}

impl Scrub {
    /// Checks the next file of the replica as it now is, and says whether there are more.
    pub fn step(&mut self, View(version): &View) -> Result<bool> {
        self.check_next(version).inspect_err(|error| version.alarm.note(error))?;
        Ok(self.left.as_ref().is_some_and(|left| !left.is_empty()))
    }

    fn check_next(&mut self, version: &Arc<Version>) -> Result<()> {
        let number = |segment: &WithReplacements<Segment>| segment.data.file.number;
        let Some(left) = &mut self.left else {
            self.left = Some(version.indexed_files().map(|it| it.file.number).collect());
            check_manifest(version)?;
            version.flushed_transactions.check()?;
            version.check_packs()?;
            let mut series = version.series_file.iter();
            return series.try_for_each(|series| series.read(&version.table).map(drop));
        };
        // If it has gone, the merge that took it has checked it.
        let next = left.pop();
        if let Some(rollup) = version.rollups.iter().find(|it| Some(it.data.file.number) == next) {
            return check_rollup(rollup);
        }
        let Some(segment) = version.segments.iter().find(|one| Some(number(one)) == next) else {
            return Ok(());
        };
        check_segment(&*version.awake()?, segment)
    }
}

#[derive(Default)]
struct Tally {
    horizon: Stamp,
    rows: u64,
    live: Digest,
    history: Digest,
}

impl Tally {
    fn since(horizon: Stamp) -> Self {
        Self { horizon, ..Self::default() }
    }

    /// Counts a segment in, by way of the empty `rows`, and checks it against its own digest.
    fn add_segment(
        &mut self,
        segment: &WithReplacements<Segment>,
        dictionary: &Dictionary,
        rows: &mut RowSet,
    ) -> Result<()> {
        segment.data.check_index()?;
        let mut digest = Digest::default();
        if segment.is_unchanged_since(self.horizon) {
            let live;
            (digest, live) = segment.content(dictionary, rows)?;
            self.rows += live.rows;
            self.live += Digest(live.digest);
        } else {
            segment.for_each_block(rows, |rows| {
                digest += self.add(rows, dictionary);
                Ok(())
            })?;
        }
        if digest != segment.data.index.digest {
            return Err(corrupt(&segment.data.file.path, "does not match its digest"));
        }
        Ok(())
    }

    /// Counts `rows` in, and returns the digest of them all, replaced or not.
    fn add(&mut self, rows: &RowSet, dictionary: &Dictionary) -> Digest {
        let mut by_visibility = vec![(0, Digest::default()); rows.visibilities.len()];
        rows.for_each_digest(dictionary, |row, digest| {
            let (count, sum) = &mut by_visibility[rows.visibility[row] as usize];
            (*count, *sum) = (*count + 1, *sum + digest);
        });
        for (&visibility, &(count, digest)) in rows.visibilities.iter().zip(&by_visibility) {
            if !visibility.is_replaced() {
                self.rows += count;
                self.live += digest;
            }
            // Merges forget what is below the horizon whenever they happen to run, so history
            // must not depend on it.
            if let Some(visibility) = visibility.above(self.horizon)
                && visibility != Visibility::starting(Visibility::ALWAYS)
            {
                self.history += Digest(digest.0.wrapping_mul(weight(visibility)));
            }
        }
        by_visibility.into_iter().map(|(_, digest)| digest).sum()
    }
}

/// An odd multiplier for the digests of rows with this visibility. Multiplying distributes over their
/// sum, so it does not matter how a layout groups them.
fn weight(visibility: Visibility) -> u128 {
    Digest::of([visibility.from.0.to_le_bytes(), visibility.until.0.to_le_bytes()].as_flattened()).0
        | 1
}
