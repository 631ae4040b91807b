//! Turning rows into segments: the work that flushing, merging and re-sorting have in common.
//!
//! The output is cut into *plots*, each some ranks over some time, that take a bounded amount of memory.
//! Each plot in turn is read from all the inputs, as [runs](crate::segment::Runs) that are mostly still coded,
//! and is handed to the [writer](crate::segment::Writer). So memory does not depend on the size of a segment.
//! Nor does the input's order matter, which is why a peer's files need no code of their own.
//!
//! Plots are halved until they should fit, supposing rows to be spread evenly, and again if they
//! turn out not to. They are halved as the rows are sorted: by group, then by period of the grain, then
//! by rank, and last by time. The versions of one key cannot be halved, but may be in any order, so they
//! are written as they are read.

use std::ops::Range;
use std::sync::Arc;

use trefoil_exact::Digest;
use trefoil_model::{ErrorKind, Result, Stamp, TimeRange};

use super::cuts::{Cut, cut};
use super::policy::{MANY_GROUPS, slice_micros, slice_of};
use crate::files::directory::Directory;
use crate::files::salvage::Sources;
use crate::memtable::{self, Chunk};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, range_of};
use crate::segment::{
    COHORT_PERIODS, Muster, Outline, Paging, Periods, Plan, Ranks, Runs, Segment, Writer, grain,
};
use crate::series::{Ranking, Selection};
use crate::version::Version;
use crate::{Arrangement, Options};

/// The share of the largest segment that a plot should be, and the blocks that it always may be.
const PLOT_SHARE: usize = 128;
const LEAST_PLOT_BLOCKS: usize = 4;
/// Unless those blocks would take more than this.
const LEAST_PLOT_BYTES: usize = 8 << 20;
/// The share of the largest segment that the summaries of its series may take while they are added up.
const CENSUS_SHARE: usize = 16;
/// A plot of another order's rows has some in most of their blocks, and one of a gathered segment needs
/// most of its time vectors. So there must be fewer plots.
const FOREIGN_PLOTS: usize = 8;
/// Rows of pages are held decoded. Larger plots of those lose more to page faults and to the cache than they save.
const FOREIGN_PLOTS_OF_PAGES: usize = 3;
/// About how many times its bytes in a file a run takes in memory.
const CODED_GROWTH: f64 = 3.0;

/// Makes segments for one replica.
pub struct Rewriter<'a> {
    pub directory: &'a Directory,
    pub arrangement: Arc<Arrangement>,
    pub options: &'a Options,
    pub version: &'a Version,
    /// The segments hold the rows as they were known at this stamp. It must be flushed by the time
    /// they are in the manifest: a crash must not leave a row replaced by one that is lost.
    pub stamp: Stamp,
}

/// What one segment is made from.
#[derive(Default)]
struct Inputs<'a> {
    chunks: Vec<&'a WithReplacements<Chunk>>,
    segments: &'a [&'a WithReplacements<Segment>],
    /// Where the rows are read instead, if some of `segments` are damaged.
    salvage: Option<&'a Sources>,
    /// Whether those rows may be of series that none of `segments` has.
    has_any_series: bool,
    /// How many rows lie in each of some ranges of time, which may overlap.
    spread: Vec<(TimeRange, u64)>,
    /// What a row takes in memory, on average.
    row_bytes: usize,
    stray: bool,
}

impl Rewriter<'_> {
    pub fn flush(&self, chunks: &[WithReplacements<Chunk>]) -> Result<Vec<Arc<Segment>>> {
        let mut instants: Vec<_> = chunks.iter().flat_map(|chunk| chunk.data.counts()).collect();
        instants.sort_unstable();
        let sum = |same: &[(i64, usize)]| (same[0].0, same.iter().map(|&(_, rows)| rows).sum());
        let instants: Vec<_> = instants.chunk_by(|a, b| a.0 == b.0).map(sum).collect();
        let rows: usize = chunks.iter().map(|chunk| chunk.data.len()).sum();
        let text: usize = chunks.iter().map(|chunk| chunk.data.text_bytes()).sum();
        let row_bytes = RowSet::new(&self.version.table).fixed_bytes(1) + text / rows.max(1);

        let slice = slice_micros(&self.version.table, self.options.window);
        let cuts = cut(&instants, slice, self.options.segment_bytes / row_bytes);
        let inputs = cuts.into_iter().map(|Cut { time, rows, stray }| {
            let chunks = chunks.iter().filter(|chunk| chunk.data.time.overlaps(time)).collect();
            Inputs {
                chunks,
                spread: vec![(time, rows as u64)],
                row_bytes,
                stray,
                ..Inputs::default()
            }
        });
        self.write_all(inputs, chunks.iter().map(|chunk| chunk.data.digest).sum())
    }

    pub fn merge(&self, segments: &[&WithReplacements<Segment>]) -> Result<Vec<Arc<Segment>>> {
        let digest = segments.iter().map(|input| input.data.index.digest).sum();
        // A series' rows then come mostly in order of time, and need no sorting.
        let mut segments = segments.to_vec();
        segments.sort_by_key(|segment| segment.time.first);
        self.write_all([Inputs::of(&segments)], digest)
    }

    /// Writes again all the segments and packed chunks that lie in `time`, from `sources`. Those may have forgotten other
    /// replaced rows than the segments have, so it is left to the caller to check the result.
    pub fn salvage(&self, time: TimeRange, sources: &Sources) -> Result<Vec<Arc<Segment>>> {
        let segments: Vec<_> =
            self.version.segments.iter().filter(|it| it.time.overlaps(time)).collect();
        let packed: u64 = self.packed_in(time).map(|(_, rows)| rows).sum();
        let bytes = RowSet::new(&self.version.table).fixed_bytes(packed as usize) as u64
            + segments.iter().map(|input| input.data.index.row_bytes).sum::<u64>();
        let parts = bytes.div_ceil(self.options.segment_bytes as u64);
        let step = (time.last.abs_diff(time.first) + 1).div_ceil(parts);
        let mut outputs = Vec::new();
        for first in (time.first..=time.last).step_by(step as usize) {
            let part = TimeRange { first, last: time.last.min(first + step as i64 - 1) };
            outputs.extend(self.write_part(&segments, part, Some(sources))?);
        }
        Ok(outputs)
    }

    /// The time and the rows of each packed chunk, read or not, that has some of `time`.
    fn packed_in(&self, time: TimeRange) -> impl Iterator<Item = (TimeRange, u64)> {
        let read = self.version.packed().iter().map(|it| (it.time, it.data.len() as u64));
        let all = read.chain(self.version.unread.iter().map(|it| (it.time, it.rows)));
        all.filter(move |it| it.0.overlaps(time))
    }

    /// Writes one segment of the rows that the segments have in `time`, if they have any. Nothing checks it.
    pub fn excerpt(&self, time: TimeRange) -> Result<Option<Arc<Segment>>> {
        match &Vec::from_iter(self.version.segments.iter().filter(|it| it.time.overlaps(time)))[..]
        {
            [] => Ok(None),
            segments => self.write_part(segments, time, None),
        }
    }

    fn write_part(
        &self,
        segments: &[&WithReplacements<Segment>],
        part: TimeRange,
        salvage: Option<&Sources>,
    ) -> Result<Option<Arc<Segment>>> {
        let mut inputs = Inputs { salvage, ..Inputs::of(segments) };
        inputs.spread.retain(|(time, _)| time.overlaps(part));
        if salvage.is_some() {
            let segments = inputs.spread.len();
            inputs.spread.extend(self.packed_in(part));
            inputs.has_any_series = inputs.spread.len() > segments;
        }
        for (time, rows) in &mut inputs.spread {
            *rows = (*rows as f64 * share(part, *time)).ceil() as u64;
            *time = time.intersect(part);
        }
        Ok(self.write(&inputs)?.0.map(Arc::new))
    }

    /// Writes segments, and checks that what was written and left out adds up to `digest`.
    fn write_all<'a>(
        &self,
        all: impl IntoIterator<Item = Inputs<'a>>,
        digest: Digest,
    ) -> Result<Vec<Arc<Segment>>> {
        let (mut segments, mut written) = (Vec::new(), Digest::default());
        for inputs in all {
            let (segment, left_out) = self.write(&inputs)?;
            written += left_out + segment.iter().map(|segment| segment.index.digest).sum();
            segments.extend(segment.map(Arc::new));
        }
        if written != digest {
            let place = self.directory.path.display();
            let message = format!("{place}: new segments do not hold the rows that went into them");
            return Err(ErrorKind::Corrupt.error(message));
        }
        Ok(segments)
    }

    fn write(&self, inputs: &Inputs) -> Result<(Option<Segment>, Digest)> {
        let (dictionary, layout, block_rows) =
            (&*self.version.dictionary, &self.arrangement.layout, self.options.block_rows);
        let time = range_of(inputs.spread.iter().flat_map(|(time, _)| [time.first, time.last]));
        let ranking = dictionary.ranking(&layout.order, dictionary.len());
        let ranks = inputs.ranks(&ranking, time)?;
        let rows = inputs.spread.iter().map(|&(_, rows)| rows).sum();
        let periods = Periods::choose(time, rows, ranks.series.len(), block_rows);
        let (is_recent, series) = (self.version.is_recent(time, self.stamp), ranks.series.len());
        let are_read_narrowly = !is_recent && ranks.group_count() >= MANY_GROUPS;
        let contents = grain::Contents { time, rows, series, block_rows, are_read_narrowly };
        let grain = grain::choose(&self.version.table, layout, contents);
        let (stray, horizon) = (inputs.stray, self.stamp.horizon());
        let (table, cohort_tags) = (&*self.version.table, self.arrangement.cohort_tags);
        let paging =
            Paging::of((table, layout), cohort_tags, self.options.page_lanes).filter(|_| is_recent);
        let outline =
            Outline { layout, grain, stray, ranks: &ranks, periods, block_rows, horizon, paging };
        let blank = RowSet::new(&self.version.table);
        let types: Vec<_> = blank.values.iter().map(|cells| cells.ty).collect();
        let tiers = (&types[..], &COHORT_PERIODS[..]);
        let muster = Muster::new(
            (dictionary, &ranking, self.arrangement.cohort_tags),
            &ranks.series,
            (time, rows),
            tiers,
        );
        let room = self.options.segment_bytes / CENSUS_SHARE;
        let mut writer =
            Writer::create(self.directory, outline, muster, dictionary, blank.clone(), room)?;

        let is_foreign =
            inputs.segments.iter().any(|it| it.data.index.layout.order != layout.order);
        let plot_bytes = self.options.segment_bytes / PLOT_SHARE;
        let is_gathering =
            rows.saturating_mul(inputs.row_bytes as u64) > self.options.segment_bytes as u64;
        let has_pages =
            paging.is_some() || inputs.segments.iter().any(|it| it.data.index.paged_rows > 0);
        let plot_bytes = match (is_foreign, is_gathering) {
            (true, false) if has_pages => plot_bytes * FOREIGN_PLOTS_OF_PAGES,
            (false, false) => plot_bytes,
            _ => plot_bytes * FOREIGN_PLOTS,
        };
        // Columns may have been added since the inputs were written.
        let row_bytes = inputs.row_bytes.max(blank.fixed_bytes(1));
        let least_rows = (LEAST_PLOT_BLOCKS * block_rows).min(LEAST_PLOT_BYTES / row_bytes);
        let mut plots = Plots {
            rewriter: self,
            inputs,
            ranks: &ranks,
            grain,
            plot_bytes: plot_bytes.max(least_rows.max(1) * row_bytes),
            most_bytes: 2 * plot_bytes.max(LEAST_PLOT_BYTES),
            row_bytes: if inputs.segments.is_empty() || inputs.salvage.is_some() {
                row_bytes as f64
            } else {
                inputs.coded_bytes()
            },
            staged_bytes: if paging.is_some() && is_foreign {
                size_of::<u64>() * types.len()
            } else {
                0
            },
            runs: Runs::new(blank),
        };
        plots.write(Plot { ranks: 0..ranks.series.len() as u32, time }, &mut writer)?;
        drop(plots);
        writer.finish(self.directory)
    }
}

impl<'a> Inputs<'a> {
    fn of(segments: &'a [&'a WithReplacements<Segment>]) -> Self {
        let indexes = || segments.iter().map(|input| &input.data.index);
        let (bytes, rows) = indexes().fold((0, 0), |(a, b), it| (a + it.row_bytes, b + it.rows));
        Self {
            segments,
            spread: indexes().map(|index| (index.time, index.rows)).collect(),
            row_bytes: (bytes / rows.max(1)) as usize,
            stray: rows > 0 && indexes().all(|index| index.stray),
            ..Self::default()
        }
    }

    /// About the memory of a row of the segments, if it stays coded.
    fn coded_bytes(&self) -> f64 {
        let files = || self.segments.iter().map(|input| &input.data);
        let (bytes, rows) =
            files().fold((0, 0), |(a, b), it| (a + it.index_extent.end(), b + it.index.rows));
        let cells: u64 = files().map(|it| it.index.paged_rows * it.index.values as u64).sum();
        (CODED_GROWTH * bytes as f64 + (size_of::<u64>() as u64 * cells) as f64) / rows as f64
    }

    /// The series that they have in `time`.
    fn ranks(&self, ranking: &Ranking, time: TimeRange) -> Result<Ranks> {
        let mut present = vec![self.has_any_series; ranking.len()];
        memtable::for_each_series(&self.chunks, time, |some| present[some].fill(true));
        let mut note = |id: u32| {
            if let Some(id) = self.salvage.map_or(Some(id), |sources| sources.id_of_own(id)) {
                present[id as usize] = true;
            }
        };
        for segment in self.segments {
            match segment.data.for_each_series(&mut note) {
                Err(_) if self.salvage.is_some() => {
                    (0..segment.data.index.series_bound).for_each(&mut note)
                }
                outcome => outcome?,
            }
        }
        Ok(Ranks::new(ranking, |id| present[id as usize]))
    }
}

/// Some ranks over some time, whose rows are consecutive in the segment.
#[derive(Clone)]
struct Plot {
    ranks: Range<u32>,
    time: TimeRange,
}

impl Plot {
    /// Its two parts before and from `time`, if both have some.
    fn parted_at(&self, time: i64) -> Option<[Self; 2]> {
        let part = |first, last| Self { time: TimeRange { first, last }, ..self.clone() };
        let TimeRange { first, last } = self.time;
        (first < time && time <= last).then(|| [part(first, time - 1), part(time, last)])
    }
}

/// Reads the plots of one segment, one after another into the same memory.
struct Plots<'a> {
    rewriter: &'a Rewriter<'a>,
    inputs: &'a Inputs<'a>,
    ranks: &'a Ranks,
    grain: i64,
    /// The memory that a plot should take, and what it may: some rows are far longer than the average.
    plot_bytes: usize,
    most_bytes: usize,
    /// What a row is expected to take, going by the last plot.
    row_bytes: f64,
    /// What it takes besides, once it has been decoded for the writer.
    staged_bytes: usize,
    runs: Runs,
}

impl Plots<'_> {
    /// Writes a plot, in parts that are small enough.
    fn write(&mut self, plot: Plot, writer: &mut Writer) -> Result<()> {
        let (halves, rows) = (self.halve(&plot), self.expected_rows(&plot));
        let periods = plot.time.last.abs_diff(plot.time.first) / self.grain as u64 + 1;
        let runs = (plot.ranks.len() as f64 * periods as f64).min(rows);
        let planned = runs * Plan::bytes_of_a_run(self.runs.rows.values.len()) as f64
            + rows * self.staged_bytes as f64;
        if halves.is_none() || rows * self.row_bytes + planned <= self.plot_bytes as f64 {
            let fits = self.read(&plot, halves.is_none().then_some(&mut *writer))?;
            if rows >= 1.0 {
                // One outsize plot must not make crumbs of all the others.
                let most = if fits { 2.0 } else { 4.0 } * self.row_bytes;
                self.row_bytes =
                    (self.runs.bytes() as f64 / rows).clamp(self.row_bytes / 2.0, most);
            }
            if fits {
                return writer.append(&mut self.runs, plot.ranks, plot.time);
            }
        }
        halves.into_iter().flatten().try_for_each(|half| self.write(half, writer))
    }

    /// Two plots, the rows of the first of which all belong before those of the second.
    fn halve(&self, plot: &Plot) -> Option<[Plot; 2]> {
        let (Range { start, end }, TimeRange { first, last }) = (plot.ranks.clone(), plot.time);
        let by_grain = || {
            let TimeRange { first, last } = slice_of(first.midpoint(last), self.grain);
            plot.parted_at(last.saturating_add(1)).or_else(|| plot.parted_at(first))
        };
        let by_rank = || {
            let halves = [start..start.midpoint(end), start.midpoint(end)..end];
            (end - start > 1).then(|| halves.map(|ranks| Plot { ranks, time: plot.time }))
        };
        let by_time = || plot.parted_at(first.midpoint(last).max(first.saturating_add(1)));
        self.halve_by_group(plot).or_else(by_grain).or_else(by_rank).or_else(by_time)
    }

    fn halve_by_group(&self, plot: &Plot) -> Option<[Plot; 2]> {
        let Range { start, end } = plot.ranks;
        let groups = &self.ranks.groups[start as usize..end as usize];
        let middle = groups.len() / 2;
        let central = *groups.get(middle)?;
        let bounds = [
            groups.partition_point(|&group| group < central),
            groups.partition_point(|&group| group <= central),
        ];
        let inside = bounds.into_iter().filter(|&at| 0 < at && at < groups.len());
        let at = start + inside.min_by_key(|at| at.abs_diff(middle))? as u32;
        Some([start..at, at..end].map(|ranks| Plot { ranks, time: plot.time }))
    }

    /// Reads a plot and says that it did, unless it takes too much memory. One of a single key comes with the writer,
    /// which takes what does not fit.
    fn read(&mut self, plot: &Plot, mut writer: Option<&mut Writer>) -> Result<bool> {
        // A key's versions in the memtable are in memory already.
        let most_bytes = if writer.is_some() { usize::MAX } else { self.most_bytes };
        let mut drain = |runs: &mut Runs| {
            let Some(writer) = &mut writer else { return Ok(false) };
            runs.settle(plot.time, most_bytes)?;
            writer.append(runs, plot.ranks.clone(), plot.time)?;
            runs.clear();
            Ok(true)
        };
        let ids = &self.ranks.series[plot.ranks.start as usize..plot.ranks.end as usize];
        let series = (ids.len() < self.ranks.series.len())
            .then(|| Selection::of(self.ranks.of.len(), ids.to_vec()));
        let predicate =
            Predicate { stamp: self.rewriter.stamp, time: plot.time, series, ..Predicate::ALL };

        self.runs.clear();
        if !memtable::read_runs(
            &self.inputs.chunks,
            (&predicate, self.grain),
            &mut self.runs,
            most_bytes,
        )? {
            return Ok(false);
        }
        let mut segments = self.inputs.segments;
        if let Some(sources) = self.inputs.salvage {
            if !sources.read(ids, plot.time, &mut self.runs, self.most_bytes, &mut drain)? {
                return Ok(false);
            }
            segments = &[];
        }
        let mut pruner = predicate.pruner(self.rewriter.version);
        for segment in segments {
            let blocks = pruner.blocks_of(&segment.data);
            if !blocks.is_empty()
                && !segment.read_runs(
                    &predicate,
                    blocks,
                    &mut self.runs,
                    self.most_bytes,
                    &mut drain,
                )?
            {
                return Ok(false);
            }
        }
        self.runs.settle(plot.time, most_bytes)
    }

    fn expected_rows(&self, plot: &Plot) -> f64 {
        let overlapping = self.inputs.spread.iter().filter(|(time, _)| time.overlaps(plot.time));
        let in_time: f64 =
            overlapping.map(|&(time, rows)| rows as f64 * share(plot.time, time)).sum();
        in_time * plot.ranks.len() as f64 / self.ranks.series.len() as f64
    }
}

/// How much of `whole` lies in `part`, which overlaps it.
fn share(part: TimeRange, whole: TimeRange) -> f64 {
    let length = |time: TimeRange| time.last.abs_diff(time.first) as f64 + 1.0;
    length(whole.intersect(part)) / length(whole)
}
