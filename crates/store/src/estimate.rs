//! What a scan would read, without planning it.
//!
//! A small scan's blocks are counted. Those of a large one are judged by samples, so that an estimate
//! costs about the same over an hour as over a day: some of the segments, some of their stripes,
//! and only one list of blocks that has to be read for it.

use std::cmp::Reverse;
use std::ops::Range;

use trefoil_model::{Estimate, Filter, Result, TimeRange};

use crate::View;
use crate::rowset::Life;
use crate::scan::{Pruner, Sieve};
use crate::segment::Segment;
use crate::series::Selection;

/// An estimate looks into about so many blocks' bounds, and judges any others by them.
const BLOCKS: usize = 4096;
/// The same for the segments that lie wholly in its time.
const SEGMENTS: usize = 12;
/// A list of up to this many blocks is always worth reading.
const SHORT_LIST: usize = 256;

impl View {
    /// What a scan with this filter would read, from the indexes alone.
    pub fn estimate(&self, filter: &Filter) -> Result<Estimate> {
        let version = &self.0.awake()?;
        let sieve = Sieve::new(version, Life::NEVER, filter);
        let (time, mut estimate) = (sieve.time, Estimate::default());
        let is_foreign = |segment: &Segment| *segment.index.layout.order != *version.order;
        let segments = version.segments.iter().map(|segment| &*segment.data);
        let segments = segments.filter(|segment| segment.index.time.overlaps(time)).collect();
        for (segment, blocks) in matching(segments, is_foreign, time, &mut sieve.pruner(version)) {
            if blocks > 0 {
                segment.note_demand();
            }
            if is_foreign(segment) {
                estimate.unsorted_blocks += blocks;
            }
            let index = &segment.index;
            estimate.blocks += blocks;
            estimate.rows += index.rows.min(blocks * u64::from(index.blocks.most_rows));
        }
        let segment_blocks = estimate.blocks;
        for chunk in version.buffer.iter().filter(|chunk| chunk.may_match(&sieve)) {
            estimate.blocks += 1;
            estimate.rows += chunk.data.len() as u64;
        }

        // Suppose that rows are spread evenly over the series, and over each segment's time.
        let segments = version.segments.iter().map(|segment| &segment.data.index);
        let chunks = version.buffer.iter().map(|chunk| (chunk.time, chunk.data.len() as u64));
        let in_time = |(time, rows): (TimeRange, u64)| match time.overlaps(sieve.time) {
            true => rows as f64 * length(time.intersect(sieve.time)) / length(time),
            false => 0.0,
        };
        let flushed: f64 = segments.clone().map(|index| in_time((index.time, index.rows))).sum();
        let in_time = flushed + chunks.map(in_time).sum::<f64>();
        estimate.flushed_blocks = (segment_blocks > 0 && flushed > in_time / 4.0)
            .then(|| (segment_blocks as f64 * in_time / flushed) as u64);
        let share = |series: Selection| series.len() as f64 / version.dictionary.len() as f64;
        let matching = in_time * sieve.series.map_or(1.0, share);
        estimate.matching_rows = (matching.ceil() as u64).min(estimate.rows);
        estimate.total_blocks =
            (segments.map(|index| index.blocks.len()).sum::<usize>() + version.buffer.len()) as u64;
        Ok(estimate)
    }
}

/// About how many blocks of each segment a scan would read.
fn matching<'a>(
    all: Vec<&'a Segment>,
    is_foreign: impl Fn(&Segment) -> bool,
    time: TimeRange,
    pruner: &mut Pruner,
) -> Vec<(&'a Segment, u64)> {
    let size = |segment: &Segment| segment.index.blocks.len();
    let is_inner =
        |it: &&Segment| !it.index.stray && time.intersect(it.index.time) == it.index.time;
    let (inner, mut looked_at): (Vec<_>, Vec<_>) = all.into_iter().partition(is_inner);
    let (foreign, own): (Vec<_>, Vec<_>) = inner.into_iter().partition(|it| is_foreign(it));

    // The largest of each few that are alike speaks for the others.
    let mut spoken_for = Vec::new();
    for mut alike in [own, foreign] {
        let is_large = alike.iter().map(|it| size(it)).sum::<usize>() > BLOCKS;
        let few = if is_large { (alike.len() / SEGMENTS).max(1) } else { 1 };
        alike.sort_by_key(|it| Reverse(size(it)));
        for some in alike.chunks(few) {
            spoken_for.extend(some[1..].iter().map(|&other| (other, looked_at.len())));
            looked_at.push(some[0]);
        }
    }
    let mut found: Vec<_> =
        looked_at.iter().copied().zip(count(&looked_at, time, pruner)).collect();
    for (segment, by) in spoken_for {
        let (speaker, blocks) = found[by];
        found.push((segment, (blocks * size(segment) as u64).div_ceil(size(speaker) as u64)));
    }
    found
}

/// The same, looking at each. Of the long lists that are not in memory, it reads only the one with
/// the most to say, and takes the others' stripes to be as full as that one's.
fn count(segments: &[&Segment], time: TimeRange, pruner: &mut Pruner) -> Vec<u64> {
    let stripes = |segment: &&Segment| segment.stripes(time, pruner.ranks_in(segment));
    let stripes: Vec<_> = segments.iter().map(stripes).collect();
    let within: Vec<usize> = stripes.iter().map(|all| all.iter().map(Range::len).sum()).collect();
    let stride = within.iter().sum::<usize>().div_ceil(BLOCKS).max(1);
    let is_short = |at: usize| segments[at].index.blocks.len() <= SHORT_LIST;
    let mut judge = |at: usize, may_read: bool| {
        let (segment, sample) = (segments[at], (&stripes[at][..], stride));
        segment.share_matching(sample, may_read, time, pruner.ranks_in(segment))
    };
    let long = (0..segments.len()).filter(|&at| !is_short(at));
    let usual = long.max_by_key(|&at| within[at]).and_then(|at| judge(at, true));
    let blocks = |at: usize| {
        let (found, tried) = judge(at, is_short(at)).or(usual).unwrap_or((1, 1));
        (within[at] * found).div_ceil(tried) as u64
    };
    (0..segments.len()).map(blocks).collect()
}

fn length(time: TimeRange) -> f64 {
    time.last.abs_diff(time.first) as f64 + 1.0
}
