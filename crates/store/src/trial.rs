//! Trying a layout out: a sample of a replica's rows, written in that order to files that are soon thrown away.
//!
//! What a scan costs depends on grains, blocks, summaries and how the tags go together. Writing real segments gets all
//! of that right, and lets the usual estimates price them.

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ColumnRole, Filter, Result, TagSet, TimeRange};

use crate::compaction::policy::{slice_micros, slice_of};
use crate::compaction::rewrite::Rewriter;
use crate::compaction::roll::roll_up;
use crate::compaction::rollup;
use crate::files::directory::Directory;
use crate::replacements::{Replacements, WithReplacements};
use crate::rowset::range_of;
use crate::series::Selection;
use crate::version::Version;
use crate::{Arrangement, Options, View};

/// A sample has about so many bytes of rows, as [`Options::segment_bytes`] counts them, in at most so many parts.
const SAMPLE_BYTES: f64 = 128e6;
const MAX_PARTS: usize = 24;
/// A part is as long as a settled segment, or else the first of these that keeps it within so many bytes.
const SHORTER_PARTS: [i64; 5] = [86_400_000_000, 3_600_000_000, 300_000_000, 60_000_000, 1_000_000];
const MAX_PART_BYTES: f64 = 640e6;
/// Sorting takes a sixth of the largest segment in memory, which is to be at most this share of the node's.
const SEGMENTS_IN_MEMORY: u64 = 8;

/// The rows of a replica that stand for the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// Ranges of time, end to end. Each becomes one segment.
    parts: Vec<TimeRange>,
    /// All of those, as far as the replica has rows.
    pub time: TimeRange,
    /// The times of all the replica's files.
    pub held: TimeRange,
    /// About what the rows take in memory.
    pub bytes: u64,
}

impl View {
    /// The time around the fullest part of its files, unless it has none.
    pub fn sample(&self) -> Option<Sample> {
        let indexes = || self.0.segments.iter().map(|segment| &segment.data.index);
        let bytes =
            |time| indexes().map(|it| it.row_bytes as f64 * it.time.share_in(time)).sum::<f64>();
        let fullest = |length| {
            let parts = indexes().map(|it| slice_of(it.time.first.midpoint(it.time.last), length));
            parts.max_by_key(|&part| (bytes(part) as u64, part.first)).map(|part| (part, length))
        };
        let lengths = [slice_micros(&self.0.table, self.0.window)].into_iter().chain(SHORTER_PARTS);
        let (mut time, length) =
            lengths.filter_map(fullest).find(|it| bytes(it.0) <= MAX_PART_BYTES)?;
        let (held, mut parts) =
            (range_of(indexes().flat_map(|it| [it.time.first, it.time.last])), vec![time]);
        while parts.len() < MAX_PARTS
            && let Some(next) =
                [time.first - 1, time.last + 1].into_iter().find(|&it| held.contains(it))
            && bytes(time) + bytes(slice_of(next, length)) <= SAMPLE_BYTES
        {
            let part = parts.push_mut(slice_of(next, length));
            time = range_of([time.first, time.last, part.first, part.last]);
        }
        Some(Sample { parts, time: time.intersect(held), held, bytes: bytes(time) as u64 })
    }

    /// A filter that is to this replica what `filter` is to its own: if no series here has the values that it names,
    /// they become those of some that are here. `seed` decides which.
    pub fn counterpart(&self, mut filter: Filter, seed: usize) -> Result<Filter> {
        const STRIDE: usize = 1_000_003;
        self.0.check_columns(filter.tag_columns())?;
        let version = self.0.awake()?;
        let listed = Filter { tags: filter.tags.clone(), ..Filter::default() };
        if Selection::matching(&version.dictionary, &listed).is_some_and(|it| it.len() == 0) {
            let series = version.dictionary.read();
            for (&column, set) in &mut filter.tags {
                if let (ColumnRole::Tag(tag), Some(points)) =
                    (version.table.role(column), set.points())
                {
                    let ids =
                        (0..points.len()).map(|nth| ((seed + nth) * STRIDE % series.len()) as u32);
                    *set = TagSet::of(ids.map(|id| series.value(id, tag).clone()));
                }
            }
        }
        Ok(filter)
    }

    /// A replica that has only the sample's rows, so arranged, and the bytes of its files. Those are in `dir` until
    /// it is dropped. It is good for estimates, and for nothing else.
    pub fn tried(
        &self,
        sample: &Sample,
        arrangement: Arrangement,
        dir: &Path,
    ) -> Result<(Self, u64)> {
        let (version, directory) = (&*self.0.awake()?, &Directory::open(dir)?.0);
        let mut options = Options::default();
        let room = trefoil_resources::Budget::current().total() / SEGMENTS_IN_MEMORY;
        options.segment_bytes = options.segment_bytes.min(room as usize);
        let (arrangement, stamp) = (Arc::new(arrangement), version.flushed.stamp);
        let rewriter = Rewriter {
            directory,
            arrangement: arrangement.clone(),
            options: &options,
            version,
            stamp,
        };
        let mut segments = Vec::new();
        for &part in &sample.parts {
            let segment = rewriter.excerpt(part)?;
            segments.extend(segment.map(|it| WithReplacements::with(it, Replacements::default())));
        }

        let (order, segments) = (arrangement.layout.order[..].into(), segments.into());
        let (memtable, rollups, alarm) = Default::default();
        let mut tried = Version { order, segments, memtable, rollups, alarm, ..version.clone() };
        while let Some(plan) = rollup::next(&tried, i64::MAX, options.block_rows as u64) {
            tried.add_rollup(roll_up(directory, &tried, &arrangement, &plan)?.into(), &plan);
        }
        let bytes = tried.indexed_files().map(|file| file.index_extent.end()).sum();
        Ok((Self(tried.into()), bytes))
    }
}
