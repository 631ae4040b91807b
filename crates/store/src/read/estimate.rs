//! What a scan would read, without planning it.
//!
//! A small scan's blocks are counted. Those of a large one are judged by samples, so that an estimate
//! costs about the same over an hour as over a day: some of the segments, some of their stripes,
//! and only one list of blocks that has to be read for it.

use std::cmp::Reverse;
use std::ops::Range;

use foldhash::HashMap;
use trefoil_model::{Cost, Estimate, Filter, Result, TimeRange};

use super::scan::Pruner;
use crate::View;
use crate::memtable::Chunk;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::Visibility;
use crate::segment::{Price, Segment};
use crate::series::Selection;
use crate::version::Version;

/// An estimate looks into about so many blocks' bounds, and judges any others by them.
pub(crate) const BLOCKS: usize = 4096;
/// The same for the segments that lie wholly in its time.
const SEGMENTS: usize = 12;
/// A list of up to this many blocks is always worth reading.
const SHORT_LIST: usize = 256;
/// Making a row's columns for a fragment, and running that, takes about so many simple operations.
pub(crate) const SCAN_OPERATIONS: u64 = 3;
/// A row of the memtable is found in the time that it takes to decode so many values.
const BUFFERED_VALUES: u64 = 4;

impl View {
    /// What a scan with this filter would read, from the indexes alone.
    pub fn estimate(&self, filter: &Filter) -> Result<Estimate> {
        self.estimate_by_sample(filter, BLOCKS)
    }

    /// The same, judged by about `sample` blocks.
    pub fn estimate_by_sample(&self, filter: &Filter, sample: usize) -> Result<Estimate> {
        self.0.check_columns(filter.tag_columns())?;
        let version = &self.0.awake()?;
        let mut estimate =
            Survey::of(version, &Predicate::new(version, Visibility::NEVER, filter), &[0], sample)
                .estimate();
        for cost in [&mut estimate.in_files, &mut estimate.in_buffer] {
            cost.rows = cost.rows.saturating_mul(SCAN_OPERATIONS);
        }
        Ok(estimate)
    }
}

/// About how many blocks of each of a replica's segments a predicate wants.
pub(crate) struct Survey<'a> {
    version: &'a Version,
    predicate: &'a Predicate,
    /// By the segments' positions.
    blocks: Vec<u64>,
    /// What was found of the reading of one segment's blocks, which is taken to hold for the others: the
    /// bytes, over those of as many average blocks, and the requests for each block.
    reads: Option<(f64, f64)>,
}

impl<'a> Survey<'a> {
    /// For a scan of the values at these positions among the table's, judged by about `sample` blocks.
    pub fn of(
        version: &'a Version,
        predicate: &'a Predicate,
        values: &[usize],
        sample: usize,
    ) -> Self {
        let (time, mut pruner) = (predicate.time, predicate.pruner(version));
        let all = || version.segments.iter().map(|segment| &*segment.data);
        let segments = all().filter(|segment| segment.index.time.overlaps(time)).collect();
        let (found, witness) =
            matching(segments, |it| is_foreign(it, version), time, &mut pruner, sample);
        let found: HashMap<u64, u64> =
            found.iter().map(|(it, blocks)| (it.file.number, *blocks)).collect();
        let reads = witness.and_then(|segment| {
            let Price { blocks, reads } = segment.price(time, pruner.ranks_in(segment), values);
            let usual = segment.cost_of_blocks(blocks, 0.0, time).bytes;
            (usual > 0)
                .then(|| (reads.bytes as f64 / usual as f64, reads.requests as f64 / blocks as f64))
        });
        let blocks = all().map(|segment| found.get(&segment.file.number).copied().unwrap_or(0));
        Self { version, predicate, blocks: blocks.collect(), reads }
    }

    /// The cost of the rows that the segment at this position has in a part of the predicate's time.
    pub fn cost_in(&self, at: usize, time: TimeRange) -> Cost {
        let segment = &self.version.segments[at].data;
        let part = segment.share_around(time) / segment.share_around(self.predicate.time);
        let blocks = (self.blocks[at] as f64 * part).ceil();
        let cost = segment.cost_of_blocks(
            blocks as u64,
            share_of_series(self.version, self.predicate),
            time,
        );
        self.reads.map_or(cost, |(bytes, requests)| Cost {
            bytes: (cost.bytes as f64 * bytes) as u64,
            requests: (blocks * requests).ceil() as u64,
            ..cost
        })
    }

    /// With each row counted for one operation.
    pub fn estimate(&self) -> Estimate {
        let (version, predicate, mut estimate) =
            (self.version, self.predicate, Estimate::default());
        let (time, share) = (predicate.time, share_of_series(version, predicate));
        // Suppose that rows are spread evenly over the series, and over each segment's time.
        let (mut flushed, mut buffered) = (0.0, 0.0);
        for (at, (segment, &blocks)) in version.segments.iter().zip(&self.blocks).enumerate() {
            let (segment, index) = (&*segment.data, &segment.data.index);
            flushed += index.rows as f64 * segment.share_in(time);
            estimate.total_blocks += index.blocks.len() as u64;
            if blocks > 0 {
                segment.note_demand();
                estimate.unsorted_blocks += if is_foreign(segment, version) { blocks } else { 0 };
                estimate.blocks += blocks;
                estimate.rows += index.rows.min(blocks * u64::from(index.blocks.most_rows));
                estimate.in_files += self.cost_in(at, time);
            }
        }
        for chunk in &version.memtable {
            buffered += chunk.data.len() as f64 * chunk.time.share_in(time);
            estimate.total_blocks += chunk.data.parts(&Predicate::ALL).len() as u64;
            if chunk.may_match(predicate) {
                estimate.blocks += chunk.data.parts(predicate).len() as u64;
                estimate.rows += chunk.data.len() as u64;
                estimate.in_buffer += cost_of_chunk(chunk, share, time);
            }
        }
        estimate.flushed = (flushed / (flushed + buffered).max(1.0)) as f32;
        estimate.matching_rows = (((flushed + buffered) * share).ceil() as u64).min(estimate.rows);
        estimate
    }
}

impl View {
    /// Whether some of its segments are in another layout's order.
    pub fn is_unsorted(&self) -> bool {
        self.0.segments.iter().any(|segment| is_foreign(&segment.data, &self.0))
    }
}

fn is_foreign(segment: &Segment, version: &Version) -> bool {
    *segment.index.layout.order != *version.order
}

/// The share of a replica's series that a predicate wants.
pub(crate) fn share_of_series(version: &Version, predicate: &Predicate) -> f64 {
    let share = |series: &Selection| series.len() as f64 / version.dictionary.len().max(1) as f64;
    predicate.series.as_ref().map_or(1.0, share)
}

/// The cost of the rows that a chunk of the memtable has in `time`, of a `share` of the series.
pub(crate) fn cost_of_chunk(chunk: &WithReplacements<Chunk>, share: f64, time: TimeRange) -> Cost {
    let rows = (chunk.data.len() as f64 * chunk.time.share_in(time) * share) as u64;
    Cost { blocks: 1, values: rows * BUFFERED_VALUES, rows, ..Cost::default() }
}

/// About how many blocks of each segment a scan would read, and the segment that was looked into most closely.
fn matching<'a>(
    all: Vec<&'a Segment>,
    is_foreign: impl Fn(&Segment) -> bool,
    time: TimeRange,
    pruner: &mut Pruner,
    sample: usize,
) -> (Vec<(&'a Segment, u64)>, Option<&'a Segment>) {
    let size = |segment: &Segment| segment.index.blocks.len();
    let is_inner =
        |it: &&Segment| !it.index.stray && time.intersect(it.index.time) == it.index.time;
    let (inner, mut looked_at): (Vec<_>, Vec<_>) = all.into_iter().partition(is_inner);
    let (foreign, own): (Vec<_>, Vec<_>) = inner.into_iter().partition(|it| is_foreign(it));

    // The largest of each few that are alike speaks for the others.
    let mut spoken_for = Vec::new();
    for mut alike in [own, foreign] {
        let is_large = alike.iter().map(|it| size(it)).sum::<usize>() > sample;
        let few = if is_large { (alike.len() / SEGMENTS).max(1) } else { 1 };
        alike.sort_by_key(|it| Reverse(size(it)));
        for some in alike.chunks(few) {
            spoken_for.extend(some[1..].iter().map(|&other| (other, looked_at.len())));
            looked_at.push(some[0]);
        }
    }
    let (counts, witness) = count(&looked_at, time, pruner, sample);
    let mut found: Vec<_> = looked_at.iter().copied().zip(counts).collect();
    for (segment, by) in spoken_for {
        let (speaker, blocks) = found[by];
        found.push((segment, (blocks * size(segment) as u64).div_ceil(size(speaker) as u64)));
    }
    (found, witness.map(|at| looked_at[at]))
}

/// The same, looking at each. Of the long lists that are not in memory, it reads only the one with
/// the most to say, and takes the others' stripes to be as full as that one's.
fn count(
    segments: &[&Segment],
    time: TimeRange,
    pruner: &mut Pruner,
    sample: usize,
) -> (Vec<u64>, Option<usize>) {
    let stripes = |segment: &&Segment| segment.stripes(time, pruner.ranks_in(segment));
    let stripes: Vec<_> = segments.iter().map(stripes).collect();
    let within: Vec<usize> = stripes.iter().map(|all| all.iter().map(Range::len).sum()).collect();
    let stride = within.iter().sum::<usize>().div_ceil(sample).max(1);
    let is_short = |at: usize| segments[at].index.blocks.len() <= SHORT_LIST;
    let mut judge = |at: usize, may_read: bool| {
        let (segment, sample) = (segments[at], (&stripes[at][..], stride));
        segment.share_matching(sample, may_read, time, pruner.ranks_in(segment))
    };
    let witness = (0..segments.len()).max_by_key(|&at| (!is_short(at), within[at]));
    let usual = witness.filter(|&at| !is_short(at)).and_then(|at| judge(at, true));
    let blocks = |at: usize| {
        let (found, tried) = judge(at, is_short(at)).or(usual).unwrap_or((1, 1));
        (within[at] * found).div_ceil(tried) as u64
    };
    ((0..segments.len()).map(blocks).collect(), witness)
}
