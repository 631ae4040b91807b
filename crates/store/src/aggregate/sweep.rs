//! Adding the rows of some ranges of time to a sheet.

use std::collections::VecDeque;
use std::sync::Arc;

use trefoil_model::{Grid, Grouping, Result, Stamp, TimeRange};

use super::cache::{Cache, Slab};
use super::excerpt::{Excerpt, Label};
use super::groups::Groups;
use super::packed::Packed;
use super::sheet::{Part, Sheet};
use super::sources::{Source, Taken, segments_of};
use super::summaries::{Doubt, Skim, divide};
use super::tiles::add_gaps;
use super::totals::Totals;
use crate::bitset::BitSet;
use crate::buffer::CONDENSATION;
use crate::cells::Cells;
use crate::rowset::RowSet;
use crate::scan::Sieve;
use crate::segment::{Reader, Segment, Tier};
use crate::series::{Grain, Selection};
use crate::version::Version;

/// The blocks that one step reads. A page of summaries is about as large, and counts as one.
const STEP_BLOCKS: usize = 64;
/// Rows are gathered until there are so many, and then added.
const BATCH_ROWS: usize = 2048;

/// Something to read, for the rows that it has in a range of time.
enum Task {
    /// The chunks at these positions of the buffer, which count as one block.
    Chunks(Vec<usize>),
    /// Some blocks of the segment at this position.
    Blocks(usize, Vec<u32>),
    Skim(Skim),
    Excerpt(Arc<Excerpt>),
}

/// What may stand in for rows: summaries at all, counts of whole stems, and summaries of whole cohorts.
#[derive(Clone, Copy)]
pub struct Shortcuts {
    pub summaries: bool,
    pub stems: bool,
    pub cohorts: bool,
}

impl Shortcuts {
    /// What to condense chunks by.
    fn grain(self) -> Option<Grain> {
        self.stems.then_some(Grain::Stem).or(self.cohorts.then_some(Grain::Cohort))
    }

    /// The tiers of a file that can be used at `stamp`, the quickest to read first.
    fn tiers(self, file: &Segment, stamp: Stamp) -> impl Iterator<Item = Tier> {
        let cohorts = file.index.cohorts.iter().copied().filter(move |_| self.cohorts);
        let are_usable = self.summaries && file.is_summarised_at(stamp);
        cohorts.chain([file.index.series]).filter(move |_| are_usable)
    }
}

/// A sheet that has a cell for each group in each interval, and the reading that will fill it.
pub struct Sweep {
    version: Arc<Version>,
    /// Its time is that of the task in hand.
    sieve: Sieve,
    groups: Arc<Groups>,
    parts: Vec<Part>,
    shortcuts: Shortcuts,
    /// In order, and apart.
    intervals: Vec<TimeRange>,
    sheet: Sheet,
    tasks: VecDeque<(TimeRange, Task)>,
    /// The position of the segment that is being read, and its reader.
    reading: Option<(usize, Reader)>,
    /// They are looked into last, when the sheet has all else that could make them harmless.
    doubts: Vec<Doubt>,
    blocks: u64,
    blocks_read: u64,
    /// Rows that have been read but not yet added, and room for their cells.
    rows: RowSet,
    cells: Vec<u32>,
}

impl Sweep {
    pub fn new(
        version: &Arc<Version>,
        sieve: Sieve,
        groups: Arc<Groups>,
        parts: Vec<Part>,
        shortcuts: Shortcuts,
    ) -> Self {
        let values = parts.chunk_by(|a, b| a.value == b.value);
        Self {
            rows: RowSet::of(values.map(|of| Cells::new(&version.table, of[0].value)).collect()),
            sheet: Sheet::new(&version.table, &parts),
            shortcuts,
            version: Arc::clone(version),
            sieve,
            groups,
            parts,
            intervals: Vec::new(),
            tasks: VecDeque::new(),
            reading: None,
            doubts: Vec::new(),
            blocks: 0,
            blocks_read: 0,
            cells: Vec::new(),
        }
    }

    pub fn series(&self) -> Option<&Selection> {
        self.sieve.series.as_ref()
    }

    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn intervals(&self) -> &[TimeRange] {
        &self.intervals
    }

    pub fn sheet(&self) -> &Sheet {
        &self.sheet
    }

    pub fn blocks_left(&self) -> u64 {
        self.blocks - self.blocks_read
    }

    pub fn blocks_read(&self) -> u64 {
        self.blocks_read
    }

    pub fn is_done(&self) -> bool {
        self.tasks.is_empty() && self.reading.is_none() && self.doubts.is_empty()
    }

    /// Adds cells for intervals that come after all that it has.
    pub fn add_intervals(&mut self, intervals: impl Iterator<Item = TimeRange>) {
        self.intervals.extend(intervals);
        self.sheet.grow(self.intervals.len() * self.groups.len());
    }

    pub fn add_slab(&mut self, slab: &Slab, grid: Option<Grid>) {
        slab.add_to(&mut self.sheet, &self.intervals, self.groups.len(), grid);
    }

    /// For the edges of a window, in order: the `known` excerpts that hold them, or else new ones.
    /// They are in order too, and apart.
    pub fn excerpts_for(
        &self,
        edges: impl Iterator<Item = TimeRange>,
        known: &[Label],
        cache: &Cache,
    ) -> (Vec<Label>, Vec<Arc<Excerpt>>) {
        let (mut labels, mut excerpts) = (Vec::<Label>::new(), Vec::new());
        let series = self.series().map_or(self.groups.series_bound, Selection::len);
        let mut pruner = self.sieve.pruner(&self.version);
        for edge in edges {
            let found = match known.iter().find(|label| label.time.intersect(edge) == edge) {
                Some(&label) => Some((label, cache.excerpt(label))),
                None => Excerpt::plan(
                    &self.version,
                    (&mut pruner, series),
                    edge,
                    self.version.time_of(self.sieve.stamp),
                )
                .map(|(label, excerpt)| (label, excerpt.map(Arc::new))),
            };
            if let Some((label, excerpt)) = found
                && labels.last().is_none_or(|before| before.time.last < label.time.first)
            {
                labels.push(label);
                excerpts.extend(excerpt);
            }
        }
        (labels, excerpts)
    }

    /// As [`cover`](Self::cover), but from `excerpts` as far as they go.
    pub fn cover_from(&mut self, ranges: &[TimeRange], excerpts: &[Arc<Excerpt>]) {
        let mut rest = Vec::new();
        for &range in ranges {
            let parts = excerpts.iter().map(|it| (it.label.time.intersect(range), it));
            let parts = parts.filter(|(part, _)| !part.is_empty());
            add_gaps(range, parts.clone().map(|(part, _)| part), &mut rest);
            self.tasks.extend(parts.map(|(part, it)| (part, Task::Excerpt(Arc::clone(it)))));
        }
        let is_used = |it: &&Arc<Excerpt>| ranges.iter().any(|range| range.overlaps(it.label.time));
        self.blocks += excerpts.iter().filter(is_used).map(|it| it.blocks()).sum::<u64>();
        self.cover(&rest);
    }

    /// Plans to add the rows of these ranges, which its intervals cover.
    pub fn cover(&mut self, ranges: &[TimeRange]) {
        self.sieve.time = TimeRange::default();
        let Self { version, sieve, intervals, rows, .. } = &*self;
        let (mut pruner, mut tasks) = (sieve.pruner(version), Vec::new());
        for &time in ranges {
            let mut taken = Taken::default();
            for source in Source::all_in(version, time, self.shortcuts.summaries.then_some(sieve)) {
                let (file, before) = (source.file(version), tasks.len());
                for time in taken.left_to(source, version, time) {
                    let tiers = self.shortcuts.tiers(file, sieve.stamp);
                    let marked = source.marked(version, sieve, time);
                    let division = divide(&marked, tiers, time, intervals, (sieve, &rows.values));
                    for time in division.scanned {
                        if let Source::Segment(at) = source
                            && let blocks = pruner.blocks_in(file, time)
                            && !blocks.is_empty()
                        {
                            tasks.push((time, Task::Blocks(at, blocks)));
                        }
                    }
                    for (tier, periods) in division.summarised {
                        let time_of = |period| tier.periods.time(period);
                        let (first, last) =
                            (time_of(periods.start).first, time_of(periods.end - 1).last);
                        let time = time.intersect(TimeRange { first, last });
                        taken.add(source, time);
                        let rosters = file.rosters_matching(tier, pruner.ranks_in(file));
                        for some in rosters.chunks(STEP_BLOCKS.div_ceil(periods.len())) {
                            let (rosters, periods) = (some.into(), periods.clone());
                            let skim = Skim { source, tier, rosters, periods, is_counted: false };
                            tasks.push((time, Task::Skim(skim)));
                        }
                    }
                }
                if tasks.len() > before {
                    file.note_demand();
                }
            }
            let wanted = |&at: &usize| {
                version.buffer[at].time.overlaps(time) && version.buffer[at].may_match(sieve)
            };
            let chunks: Vec<usize> = (0..version.buffer.len()).filter(wanted).collect();
            let at_once = self.shortcuts.grain().map_or(1, |_| CONDENSATION);
            tasks.extend(chunks.chunks(at_once).map(|some| (time, Task::Chunks(some.into()))));
        }
        let blocks = |(_, task): &(TimeRange, Task)| match task {
            Task::Chunks(_) => 1,
            Task::Blocks(_, blocks) => blocks.len() as u64,
            Task::Skim(skim) => skim.pages(),
            Task::Excerpt(excerpt) => excerpt.blocks(),
        };
        self.blocks += tasks.iter().map(blocks).sum::<u64>();
        self.tasks.extend(tasks);
    }

    /// Leaves only the series of groups that have no row yet, and says whether there are any.
    pub fn narrow_to_unseen(&mut self) -> bool {
        let (rows, total) = (&self.sheet.rows, self.groups.series_bound);
        let unseen = rows.iter().filter(|&&rows| rows == 0).count();
        if (1..rows.len()).contains(&unseen) {
            let is_unseen = |&id: &u32| rows[self.groups.of(id) as usize] == 0;
            self.sieve.series = Some(match self.sieve.series.take() {
                Some(selection) => selection.only(is_unseen),
                None => {
                    let mut ids: Vec<u32> = (0..total as u32).collect();
                    ids.retain(is_unseen);
                    Selection::of(total, ids)
                }
            });
        }
        unseen > 0
    }

    pub fn step(&mut self) -> Result<()> {
        let until = self.blocks_read + STEP_BLOCKS as u64;
        while self.blocks_read < until && !self.is_done() {
            self.read_next().inspect_err(|error| self.version.alarm.note(error))?;
            if self.rows.len() >= BATCH_ROWS {
                self.add_rows();
            }
        }
        self.add_rows();
        Ok(())
    }

    fn read_next(&mut self) -> Result<()> {
        let Self { version, sieve, rows, .. } = self;
        if let Some((at, reader)) = &mut self.reading {
            match reader.read(&version.segments[*at], sieve, rows)? {
                true => self.blocks_read += 1,
                false => self.reading = None,
            }
            return Ok(());
        }
        let Some((time, task)) = self.tasks.pop_front() else { return self.settle_a_doubt() };
        sieve.time = time;
        match task {
            Task::Chunks(chunks) => {
                chunks.into_iter().for_each(|at| self.read_chunk(at));
                self.blocks_read += 1;
            }
            Task::Blocks(at, blocks) => {
                let segment = &version.segments[at].data;
                let reader = Reader::open(&segment.index, &segment.file.path, blocks, rows)?;
                self.reading = Some((at, reader));
            }
            Task::Excerpt(excerpt) => {
                self.blocks_read += excerpt.blocks();
                excerpt.read(version, sieve, rows)?;
            }
            Task::Skim(skim) => {
                self.blocks_read += skim.pages();
                let segment = &skim.source.marked(version, sieve, time);
                let target = (&mut self.sheet, &self.parts[..], &rows.values[..]);
                let cell_of = cell_finder(&self.intervals, &self.groups);
                self.doubts.extend(skim.add(
                    (segment, &version.dictionary),
                    sieve,
                    target,
                    cell_of,
                )?);
            }
        }
        Ok(())
    }

    fn read_chunk(&mut self, at: usize) {
        let Self { version, sieve, parts, sheet, .. } = self;
        let chunk = &version.buffer[at];
        let condense = |grain| chunk.condensed(grain, &version.dictionary, sieve);
        let Some(sets) = self.shortcuts.grain().and_then(condense) else {
            return chunk.read(sieve, &mut self.rows);
        };
        let mut cell_of = cell_finder(&self.intervals, &self.groups);
        sets.for_each(sieve, |time, leader, set| {
            let summaries = parts.iter().map(|part| sets.summary(set, part.value));
            sheet.add_summaries(cell_of(time, leader) as usize, sets.rows(set), summaries);
        });
    }

    /// Drops the doubts that do not matter, and reads the rows of one period for the others there.
    fn settle_a_doubt(&mut self) -> Result<()> {
        self.add_rows();
        let Self { version, sheet, doubts, rows, cells, .. } = self;
        let matters = |doubt: &Doubt| sheet.would_change(doubt.part, doubt.cell, doubt.bound);
        while doubts.pop_if(|doubt| !matters(doubt)).is_some() {}
        let Some(&Doubt { source, time, is_leader, .. }) = doubts.last() else { return Ok(()) };
        let is_alike =
            |it: &mut Doubt| (it.source, it.time, it.is_leader) == (source, time, is_leader);
        let series = doubts.extract_if(.., is_alike).filter(matters).map(|doubt| doubt.series);

        let Segment { index, file, .. } = &**source.file(version);
        let (mut series, bound): (Vec<u32>, _) = (series.collect(), index.series_bound);
        if is_leader {
            let (leaders, all) = (BitSet::of(bound as usize, series), version.dictionary.read());
            series =
                (0..bound).filter(|&id| leaders.contains(all.leader(Grain::Cohort, id))).collect();
        }
        let series = Some(Selection::of(bound as usize, series));
        let sieve = Sieve { stamp: self.sieve.stamp, time, series, ..Sieve::ALL };
        let has_finer =
            is_leader && index.series.periods.nest_in(time.last - time.first + 1, index.time);
        let segment = match source {
            Source::Segment(at) if has_finer => return self.look_beneath(vec![at], &sieve),
            Source::Segment(at) => &version.segments[at],
            Source::Rollup(at) => {
                let segments = segments_of(version, at, time).collect();
                return self.look_beneath(segments, &sieve);
            }
        };
        let blocks = sieve.pruner(version).blocks_of(&segment.data);
        self.blocks += blocks.len() as u64;
        self.blocks_read += blocks.len() as u64;
        let mut reader = Reader::open(index, &file.path, blocks, rows)?;
        while reader.read(segment, &sieve, rows)? {}
        find_cells(&self.intervals, &self.groups, rows, cells);
        sheet.add_extremes(&self.parts, cells, rows);
        rows.clear();
        Ok(())
    }

    /// Adds the extremes that some segments' series have in the sieve's time, which their periods fit.
    fn look_beneath(&mut self, segments: Vec<usize>, sieve: &Sieve) -> Result<()> {
        let mut pruner = sieve.pruner(&self.version);
        for at in segments {
            let segment = &self.version.segments[at];
            let index = &segment.data.index;
            let time = sieve.time.intersect(index.time);
            let skim = Skim {
                source: Source::Segment(at),
                tier: index.series,
                rosters: segment
                    .data
                    .rosters_matching(index.series, pruner.ranks_in(&segment.data)),
                periods: index.series.periods.of(time.first)
                    ..index.series.periods.of(time.last) + 1,
                is_counted: true,
            };
            self.blocks += skim.pages();
            self.blocks_read += skim.pages();
            let target = (&mut self.sheet, &self.parts[..], &self.rows.values[..]);
            let cell_of = cell_finder(&self.intervals, &self.groups);
            self.doubts.extend(skim.add(
                (segment, &self.version.dictionary),
                sieve,
                target,
                cell_of,
            )?);
        }
        Ok(())
    }

    fn add_rows(&mut self) {
        find_cells(&self.intervals, &self.groups, &self.rows, &mut self.cells);
        self.sheet.add(&self.parts, &self.cells, &self.rows);
        self.rows.clear();
    }

    /// A copy of the cells of the intervals that make up `time`.
    pub fn slab(&self, time: TimeRange) -> Slab {
        let first = self.intervals.partition_point(|interval| interval.last < time.first);
        let end = self.intervals.partition_point(|interval| interval.last <= time.last);
        let groups = self.groups.len();
        let cells = Packed::of(&self.sheet, first * groups..end * groups);
        Slab { time, groups, bytes: size_of::<Slab>() + cells.bytes(), cells }
    }

    /// The cells that have rows, of a sheet that has these intervals.
    pub fn totals(&self, intervals: &[TimeRange], sheet: &Sheet, grouping: &Grouping) -> Totals {
        let (mut keys, mut cells, mut seen) = (Vec::new(), Vec::new(), Vec::new());
        let mut numbers = vec![None; self.groups.len()];
        for (at, interval) in intervals.iter().enumerate() {
            let bucket = grouping.grid.map_or(0, |grid| grid.bucket(interval.first).first);
            for (group, number) in numbers.iter_mut().enumerate() {
                let cell = at * self.groups.len() + group;
                if sheet.rows[cell] > 0 {
                    let number = *number.get_or_insert_with(|| {
                        seen.push(group as u32);
                        seen.len() as u32 - 1
                    });
                    keys.push((bucket, number));
                    cells.push(cell);
                }
            }
        }
        let names = self.groups.names_of(&self.version, &seen);
        Totals::new(names, keys, sheet.select(cells.into_iter()))
    }
}

/// Finds the cell of a time and a series.
fn cell_finder(intervals: &[TimeRange], groups: &Groups) -> impl FnMut(i64, u32) -> u32 {
    // Neighbouring rows are nearly always of one interval.
    let (mut interval, mut first_cell) = (TimeRange { first: 0, last: -1 }, 0);
    move |time, series| {
        if !interval.contains(time) {
            let at = intervals.partition_point(|interval| interval.last < time);
            (interval, first_cell) = (intervals[at], (at * groups.len()) as u32);
        }
        first_cell + groups.of(series)
    }
}

fn find_cells(intervals: &[TimeRange], groups: &Groups, rows: &RowSet, cells: &mut Vec<u32>) {
    let mut cell_of = cell_finder(intervals, groups);
    cells.clear();
    cells.extend(rows.times.iter().zip(&rows.series).map(|(&time, &series)| cell_of(time, series)));
}
