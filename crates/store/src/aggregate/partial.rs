//! A partial aggregate of one replica: a cell for each group in each of some intervals of time.
//!
//! A *place* is an interval and a group of series. Usually each place has one cell, at the same
//! position, so that finding a row's cell takes no hashing. If the grouping has keys that differ from
//! row to row, a place has a cell for each key that it has met.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use trefoil_model::{Grid, TimeRange};

use super::names::Names;
use super::packed::Packed;
use super::parts::Part;
use super::sheet::Sheet;

/// Room is made for so many intervals at once.
const USUAL_INTERVALS: usize = 32;

pub struct Partial {
    /// In order, and apart. Each lies within one bucket.
    pub intervals: Vec<TimeRange>,
    /// The places in each interval.
    pub groups: usize,
    pub sheet: Sheet,
    index: Option<Index>,
}

/// The place and the key of each of some cells.
#[derive(Default)]
struct Keys {
    places: Vec<u32>,
    keys: Names,
}

#[derive(Default)]
struct Index {
    of_cells: Keys,
    cells: HashTable<u32>,
    hasher: RandomState,
}

impl Index {
    fn cell(&mut self, place: u32, key: &[u8]) -> u32 {
        let Self { of_cells: Keys { places, keys }, cells, hasher } = self;
        let entry = cells.entry(
            hasher.hash_one((place, key)),
            |&cell| places[cell as usize] == place && is_same(keys.get(cell), key),
            |&cell| hasher.hash_one((places[cell as usize], keys.get(cell))),
        );
        let cell = *entry.or_insert(places.len() as u32).get();
        if cell as usize == places.len() {
            places.push(place);
            keys.push(key);
        }
        cell
    }
}

/// The cells of one tile, as the cache keeps them. Its intervals are its time, cut by the grid.
pub struct Slab {
    pub time: TimeRange,
    /// How many there then were.
    groups: usize,
    cells: Packed,
    /// In order of place.
    keys: Option<Box<Keys>>,
    pub bytes: usize,
}

impl Slab {
    /// Begins to load its first cells into the processor's cache.
    pub fn warm(&self) {
        self.cells.warm();
    }
}

impl Partial {
    pub fn new(parts: &[Part], groups: usize, has_row_keys: bool) -> Self {
        let index = has_row_keys.then(Index::default);
        Self { intervals: Vec::new(), groups, sheet: Sheet::new(parts), index }
    }

    /// One of the same parts and groups, with no intervals.
    pub fn emptied(&self) -> Self {
        let index = self.index.as_ref().map(|_| Index::default());
        Self { intervals: Vec::new(), groups: self.groups, sheet: self.sheet.emptied(0), index }
    }

    /// The cells that have rows.
    pub fn occupied(&self) -> Vec<usize> {
        let mut cells = Vec::from_iter(0..self.sheet.len());
        cells.retain(|&cell| self.sheet.rows[cell] > 0);
        cells
    }

    /// Adds intervals that come after all that it has.
    pub fn add_intervals(&mut self, intervals: impl Iterator<Item = TimeRange>) {
        self.intervals.reserve(USUAL_INTERVALS);
        intervals.for_each(|interval| self.intervals.push(interval));
        if self.index.is_none() {
            self.sheet.grow(self.intervals.len() * self.groups);
        }
    }

    /// The position of the interval that holds a time.
    #[inline]
    pub fn interval_at(&self, time: i64) -> usize {
        self.intervals.partition_point(|interval| interval.last < time)
    }

    /// Takes all rows out of its intervals in `time`. It has no row keys.
    pub fn clear(&mut self, time: TimeRange) {
        let [first, last] = [time.first, time.last].map(|time| self.interval_at(time));
        (first * self.groups..(last + 1) * self.groups).for_each(|cell| self.sheet.clear(cell));
    }

    /// Turns each of some places into its cell for the key that goes with it.
    pub fn find_cells<'a>(&mut self, places: &mut [u32], keys: impl Iterator<Item = &'a [u8]>) {
        let index = self.index.as_mut().expect("it has row keys");
        let mut before = (u32::MAX, &[][..], 0);
        for (place, key) in places.iter_mut().zip(keys) {
            if *place != before.0 || !is_same(key, before.1) {
                before = (*place, key, index.cell(*place, key));
            }
            *place = before.2;
        }
        self.sheet.grow(index.of_cells.places.len());
    }

    /// The interval, the group and the row key of a cell.
    #[inline]
    pub fn describe(&self, cell: usize) -> (usize, usize, &[u8]) {
        let (place, key) = match &self.index {
            None => (cell as u32, &[][..]),
            Some(Index { of_cells, .. }) => (of_cells.places[cell], of_cells.keys.get(cell as u32)),
        };
        let groups = self.groups as u32;
        ((place / groups) as usize, (place % groups) as usize, key)
    }

    /// About the memory that it takes, without looking at any cell.
    pub fn bytes(&self) -> usize {
        let keys = self.index.as_ref().map_or(0, |it| 2 * it.of_cells.bytes());
        self.sheet.len() * self.cell_bytes() + keys
    }

    /// About the memory of one cell, without its key.
    pub fn cell_bytes(&self) -> usize {
        size_of::<u64>() + self.sheet.columns.len().max(1) * size_of::<trefoil_exact::Sum>()
    }

    /// A copy of the cells of each of some tiles, which are made up of its intervals.
    pub fn slabs(&self, tiles: impl Iterator<Item = TimeRange>) -> impl Iterator<Item = Slab> {
        let by_place = self.index.as_ref().map(|Index { of_cells, .. }| {
            let mut cells: Vec<usize> = (0..of_cells.places.len()).collect();
            cells.sort_by_key(|&cell| of_cells.places[cell]);
            (of_cells, cells)
        });
        tiles.map(move |time| {
            let groups = self.groups;
            let first = self.interval_at(time.first) * groups;
            let end = (self.interval_at(time.last) + 1) * groups;
            let (cells, keys) = match &by_place {
                None => (Packed::of(&self.sheet, first..end), None),
                Some((Keys { places, keys }, cells)) => {
                    let from = |place| cells.partition_point(|&it| (places[it] as usize) < place);
                    let (cells, mut own) = (&cells[from(first)..from(end)], Keys::default());
                    for &cell in cells {
                        own.places.push(places[cell] - first as u32);
                        own.keys.push(keys.get(cell as u32));
                    }
                    (Packed::of(&self.sheet, cells.iter().copied()), Some(Box::new(own)))
                }
            };
            let bytes =
                size_of::<Slab>() + cells.bytes() + keys.as_ref().map_or(0, |it| it.bytes());
            Slab { time, groups, cells, keys, bytes }
        })
    }

    /// Adds a slab, or only some of its `columns` if neither has row keys. Each of the two has one interval.
    pub fn add_columns_of(&mut self, slab: &Slab, columns: Option<&[bool]>) {
        if columns.is_none() {
            return self.add_slab(slab, 0..1, slab.time.first);
        }
        let cells = 0..slab.groups.min(self.groups);
        slab.cells.add_to(cells.map(|cell| (cell, cell)), &mut self.sheet, columns);
    }

    /// The same for some of its groups, if neither has row keys.
    pub fn add_groups_of(&mut self, slab: &Slab, groups: &[u32], columns: Option<&[bool]>) {
        let cells = groups.iter().map(|&group| group as usize).filter(|&it| it < slab.groups);
        if !groups.is_empty() {
            slab.cells.add_to(cells.map(|cell| (cell, cell)), &mut self.sheet, columns);
        }
    }

    /// Adds the intervals that another has in `time`. Each lies within one of its own, and no two within the same.
    pub fn add_part(&mut self, other: &Self, time: TimeRange) {
        let [first, last] = [time.first, time.last].map(|time| other.interval_at(time));
        if self.index.is_some() {
            let slabs = other.slabs(std::iter::once(time));
            return slabs.for_each(|slab| self.add_slab(&slab, 0..last + 1 - first, time.first));
        }
        let (to, from) = (self.interval_at(time.first) * self.groups, first * self.groups);
        let pairs = (0..(last + 1 - first) * self.groups).map(|at| (to + at, from + at));
        self.sheet.merge(pairs, &other.sheet);
    }

    /// Adds some neighbouring intervals of a slab, the first of which begins at `time`. Each lies
    /// within one of its own intervals, and no two within the same.
    pub fn add_slab(&mut self, slab: &Slab, intervals: Range<usize>, time: i64) {
        let (groups, first) = (self.groups, self.interval_at(time));
        // A slab can have more groups only by series that came as it was planned, and had no rows.
        let len = slab.groups.min(groups);
        match (&mut self.index, &slab.keys) {
            (Some(index), Some(keys)) => {
                let Keys { places, keys } = &**keys;
                let from =
                    |at: usize| places.partition_point(|&it| (it as usize) < at * slab.groups);
                let pair = |cell: usize| {
                    let place = places[cell] as usize;
                    let at = first + place / slab.groups - intervals.start;
                    let place = at * groups + place % slab.groups;
                    (index.cell(place as u32, keys.get(cell as u32)) as usize, cell)
                };
                let pairs: Vec<_> =
                    (from(intervals.start)..from(intervals.end)).map(pair).collect();
                self.sheet.grow(index.of_cells.places.len());
                slab.cells.add_to(pairs.iter().copied(), &mut self.sheet, None);
            }
            _ if slab.groups == groups => {
                let (to, from) = (first * groups, intervals.start * groups);
                let pairs = (0..intervals.len() * groups).map(|at| (to + at, from + at));
                slab.cells.add_to(pairs, &mut self.sheet, None);
            }
            _ => {
                for (to, from) in (first..).zip(intervals) {
                    let pairs = (0..len).map(|at| (to * groups + at, from * slab.groups + at));
                    slab.cells.add_to(pairs, &mut self.sheet, None);
                }
            }
        }
    }
}

/// Most keys are one number, which takes nine bytes, and a call of `memcmp` would cost more than the rest.
#[inline]
fn is_same(a: &[u8], b: &[u8]) -> bool {
    match (<&[u8; 9]>::try_from(a), <&[u8; 9]>::try_from(b)) {
        (Ok(a), Ok(b)) => a == b,
        _ => a == b,
    }
}

impl Keys {
    fn bytes(&self) -> usize {
        size_of_val(&self.places[..]) + self.keys.bytes()
    }
}

/// `time`, cut wherever a bucket begins.
pub fn intervals(time: TimeRange, grid: Option<Grid>) -> impl Iterator<Item = TimeRange> {
    let count = if time.is_empty() { 0 } else { count_intervals(time, grid) };
    let (mut next, width) =
        grid.map_or((time, 0), |it| (it.bucket(time.first).intersect(time), it.width));
    (0..count).map(move |_| {
        let (own, first) = (next, next.last.wrapping_add(1));
        next = TimeRange { first, last: next.last.saturating_add(width).min(time.last) };
        own
    })
}

/// The number of [`intervals`] in a time that is not empty.
pub fn count_intervals(time: TimeRange, grid: Option<Grid>) -> u64 {
    let Some(grid) = grid else { return 1 };
    let rest = time.last.abs_diff(grid.bucket(time.first).last.min(time.last));
    rest.div_ceil(grid.width as u64).saturating_add(1)
}
