//! Which summaries to read for a range of time: those of the highest [rollup](crate::compaction::rollup) that
//! will do, and for whatever time is left, those of the next, down to the segments.

use std::sync::Arc;

use trefoil_model::TimeRange;

use super::tiles::add_gaps;
use crate::compaction::rollup::Rollup;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::segment::Segment;
use crate::version::Version;

/// A file of summaries, by its position in a version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Segment(usize),
    Rollup(usize),
}

impl Source {
    /// Those that have rows in `time` and are of use at the predicate's stamp, the highest first.
    pub fn all_in<'a>(
        version: &'a Version,
        time: TimeRange,
        summaries_of: Option<&'a Predicate>,
    ) -> impl Iterator<Item = Self> + 'a {
        let is_usable = move |it: &Rollup| {
            it.data.index.time.overlaps(time)
                && summaries_of.is_some_and(|predicate| it.data.is_summarised_at(predicate.stamp))
        };
        let rollups = (0..version.rollups.len()).filter(move |&at| is_usable(&version.rollups[at]));
        let overlaps = move |&at: &usize| version.segments[at].time.overlaps(time);
        let segments = (0..version.segments.len()).filter(overlaps);
        rollups.map(Self::Rollup).chain(segments.map(Self::Segment))
    }

    pub fn file(self, version: &Version) -> &Arc<Segment> {
        match self {
            Self::Segment(at) => &version.segments[at].data,
            Self::Rollup(at) => &version.rollups[at].data,
        }
    }

    /// The file, with at least those replacements on its rows that are of the predicate's series, in `time`.
    pub fn marked(
        self,
        version: &Version,
        predicate: &Predicate,
        time: TimeRange,
    ) -> WithReplacements<Segment> {
        match self {
            Self::Segment(at) => version.segments[at].clone(),
            Self::Rollup(at) => {
                let segments = segments_of(version, at, time).map(|at| &version.segments[at]);
                let replacements = segments.flat_map(|segment| segment.replacements.within(time));
                let replacements = replacements
                    .filter(|replacement| predicate.wants(replacement.series))
                    .collect();
                WithReplacements::with(Arc::clone(self.file(version)), replacements)
            }
        }
    }
}

/// The positions of those of a rollup's segments that have rows in `time`.
pub fn segments_of(
    version: &Version,
    rollup: usize,
    time: TimeRange,
) -> impl Iterator<Item = usize> {
    (0..version.segments.len()).filter(move |&at| {
        let Segment { index, file, .. } = &*version.segments[at].data;
        index.time.overlaps(time) && version.rollups[rollup].has(file.number)
    })
}

/// The times for which rollups stand in, in order, each with the position of its rollup.
#[derive(Default)]
pub struct Taken(Vec<(TimeRange, usize)>);

impl Taken {
    pub fn add(&mut self, source: Source, time: TimeRange) {
        if let Source::Rollup(at) = source {
            self.0
                .insert(self.0.partition_point(|(other, _)| other.first < time.first), (time, at));
        }
    }

    /// The parts of `time` in which `source` has rows that no higher one stands for.
    pub fn left_to(&self, source: Source, version: &Version, time: TimeRange) -> Vec<TimeRange> {
        let own = source.file(version).index.time;
        let segment = match source {
            Source::Segment(at) => version.segments[at].data.file.number,
            Source::Rollup(at) => version.rollups[at].segments[0],
        };
        let is_ours = |(taken, by): &&(TimeRange, usize)| {
            taken.overlaps(own) && version.rollups[*by].has(segment)
        };
        let mut left = Vec::new();
        add_gaps(time, self.0.iter().filter(is_ours).map(|&(taken, _)| taken), &mut left);
        left.retain(|time| time.overlaps(own));
        left
    }
}
