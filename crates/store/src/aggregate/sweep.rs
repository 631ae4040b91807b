//! Adding the rows of some ranges of time to a sheet.

use std::collections::VecDeque;
use std::sync::Arc;

use trefoil_model::{Grid, Grouping, Result, TimeRange};

use super::cache::Slab;
use super::groups::Groups;
use super::sheet::{Part, Sheet};
use super::totals::Totals;
use crate::cells::Cells;
use crate::rowset::RowSet;
use crate::scan::Sieve;
use crate::segment::Reader;
use crate::series::Selection;
use crate::version::Version;

/// The blocks that one step reads.
const STEP_BLOCKS: u64 = 64;
/// Rows are gathered until there are so many, and then added.
const BATCH_ROWS: usize = 2048;

/// Something to read, for the rows that it has in a range of time.
enum Task {
    /// The chunk at this position of the buffer.
    Chunk(usize),
    /// Some blocks of the segment at this position.
    Blocks(usize, Vec<u32>),
}

/// A sheet that has a cell for each group in each interval, and the reading that will fill it.
pub struct Sweep {
    version: Arc<Version>,
    /// Its time is that of the task in hand.
    sieve: Sieve,
    groups: Groups,
    parts: Vec<Part>,
    /// In order, and apart.
    intervals: Vec<TimeRange>,
    sheet: Sheet,
    tasks: VecDeque<(TimeRange, Task)>,
    /// The position of the segment that is being read, and its reader.
    reading: Option<(usize, Reader)>,
    blocks: u64,
    blocks_read: u64,
    /// Rows that have been read but not yet added, and room for their cells.
    rows: RowSet,
    cells: Vec<u32>,
}

impl Sweep {
    pub fn new(version: &Arc<Version>, sieve: Sieve, groups: Groups, parts: Vec<Part>) -> Self {
        let values = parts.chunk_by(|a, b| a.value == b.value);
        Self {
            rows: RowSet::of(values.map(|of| Cells::new(&version.table, of[0].value)).collect()),
            sheet: Sheet::new(&version.table, &parts),
            version: Arc::clone(version),
            sieve,
            groups,
            parts,
            intervals: Vec::new(),
            tasks: VecDeque::new(),
            reading: None,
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
        self.tasks.is_empty() && self.reading.is_none()
    }

    /// Adds cells for intervals that come after all that it has.
    pub fn add_intervals(&mut self, intervals: impl Iterator<Item = TimeRange>) {
        self.intervals.extend(intervals);
        self.sheet.grow(self.intervals.len() * self.groups.len());
    }

    pub fn add_slab(&mut self, slab: &Slab, grid: Option<Grid>) {
        slab.add_to(&mut self.sheet, &self.intervals, self.groups.len(), grid);
    }

    /// Plans to add the rows of these ranges, which its intervals cover.
    pub fn cover(&mut self, ranges: &[TimeRange]) {
        self.sieve.time = TimeRange::default();
        let version = &*self.version;
        let mut pruner = self.sieve.pruner(version);
        for &time in ranges {
            for (at, segment) in version.segments.iter().enumerate() {
                let blocks = pruner.blocks_in(&segment.data, time);
                if !blocks.is_empty() {
                    segment.data.note_demand();
                    self.blocks += blocks.len() as u64;
                    self.tasks.push_back((time, Task::Blocks(at, blocks)));
                }
            }
            for (at, chunk) in version.buffer.iter().enumerate() {
                if chunk.data.time.overlaps(time) && chunk.data.may_match(&self.sieve) {
                    self.blocks += 1;
                    self.tasks.push_back((time, Task::Chunk(at)));
                }
            }
        }
    }

    /// Leaves only the series of groups that have no row yet, and says whether there are any.
    pub fn narrow_to_unseen(&mut self) -> bool {
        let (rows, total) = (&self.sheet.rows, self.groups.series_bound);
        let unseen = rows.iter().filter(|&&rows| rows == 0).count();
        if (1..rows.len()).contains(&unseen) {
            let is_unseen = |&id: &u32| rows[self.groups.of(id) as usize] == 0;
            self.sieve.series = Some(match self.sieve.series.take() {
                Some(selection) => selection.only(is_unseen),
                None => Selection::of(total, (0..total as u32).filter(is_unseen).collect()),
            });
        }
        unseen > 0
    }

    pub fn step(&mut self) -> Result<()> {
        self.read_some().inspect_err(|error| self.version.alarm.note(error))?;
        self.add_rows();
        Ok(())
    }

    fn read_some(&mut self) -> Result<()> {
        let until = self.blocks_read + STEP_BLOCKS;
        while self.blocks_read < until {
            let Self { version, sieve, rows, .. } = self;
            if let Some((at, reader)) = &mut self.reading {
                match reader.read(&version.segments[*at], sieve, rows)? {
                    true => self.blocks_read += 1,
                    false => self.reading = None,
                }
            } else if let Some((time, task)) = self.tasks.pop_front() {
                sieve.time = time;
                match task {
                    Task::Chunk(at) => {
                        version.buffer[at].read(sieve, rows);
                        self.blocks_read += 1;
                    }
                    Task::Blocks(at, blocks) => {
                        let segment = &version.segments[at].data;
                        let reader = Reader::open(&segment.index, &segment.file.path, blocks, rows);
                        self.reading = Some((at, reader?));
                    }
                }
            } else {
                break;
            }
            if self.rows.len() >= BATCH_ROWS {
                self.add_rows();
            }
        }
        Ok(())
    }

    fn add_rows(&mut self) {
        let Self { rows, cells, intervals, groups, .. } = self;
        // Neighbouring rows are nearly always of one interval.
        let (mut interval, mut first_cell) = (TimeRange { first: 0, last: -1 }, 0);
        cells.clear();
        cells.extend(rows.times.iter().zip(&rows.series).map(|(&time, &series)| {
            if !interval.contains(time) {
                let at = intervals.partition_point(|interval| interval.last < time);
                (interval, first_cell) = (intervals[at], (at * groups.len()) as u32);
            }
            first_cell + groups.of(series)
        }));
        self.sheet.add(&self.parts, cells, rows);
        rows.clear();
    }

    /// A copy of the cells of the intervals that make up `time`.
    pub fn slab(&self, time: TimeRange) -> Slab {
        let first = self.intervals.partition_point(|interval| interval.last < time.first);
        let end = self.intervals.partition_point(|interval| interval.last <= time.last);
        let groups = self.groups.len();
        let sheet = self.sheet.select(first * groups..end * groups);
        Slab { time, groups, bytes: size_of::<Slab>() + sheet.bytes(), sheet }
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
        let tags = self.groups.tags_of(&self.version, &seen);
        Totals::new(grouping.tags.len(), tags, keys, sheet.select(cells.into_iter()))
    }
}
