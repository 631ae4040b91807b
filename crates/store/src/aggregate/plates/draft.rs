//! A [plate](super::plate) that is being filled, in any order.

use trefoil_kernels::lanes::{LANES, Row, lanes_in};

use crate::aggregate::tiles::SECOND;

/// The offset of a cell without a reading.
pub const ABSENT: u32 = u32::MAX;

/// Each second of each block has `depth` rows, which is a power of two.
pub struct Draft {
    pub first: i64,
    pub seconds: usize,
    pub depth: usize,
    /// Of each cell: the microseconds into its second, its number, and whether that is null, unless none is.
    pub offsets: Vec<u32>,
    pub numbers: Vec<Row>,
    pub nulls: Vec<bool>,
}

impl Draft {
    pub fn new(first: i64, [blocks, seconds, depth]: [usize; 3]) -> Self {
        let len = blocks * seconds * depth * LANES;
        Self {
            first,
            seconds,
            depth,
            offsets: vec![ABSENT; len],
            numbers: vec![Row::default(); len / LANES],
            nulls: Vec::new(),
        }
    }

    /// That of a lane's first reading in a second.
    #[inline(always)]
    fn cell(&self, lane: usize, second: usize) -> usize {
        (lane / LANES * self.seconds + second) * self.depth * LANES + lane % LANES
    }

    pub fn cells(&self) -> usize {
        self.offsets.len()
    }

    /// Which of its seconds a time is in, if any.
    #[inline]
    pub fn second_of(&self, time: i64) -> Option<usize> {
        Some((time.wrapping_sub(self.first) as u64 / SECOND as u64) as usize)
            .filter(|&it| it < self.seconds)
    }

    /// Puts in a reading, and says so, if it is the first that a lane gets in a second.
    #[inline(always)]
    pub fn put(&mut self, lane: usize, second: usize, offset: u32, number: u64) -> bool {
        let cell = self.cell(lane, second);
        let is_free = self.offsets[cell] == ABSENT;
        if is_free {
            (self.offsets[cell], self.numbers[cell / LANES].0[cell % LANES]) = (offset, number);
        }
        is_free
    }

    /// [Puts](Self::put) in the readings that some of a strip's `lanes` have in one second, given its own lane for each.
    /// Returns those for which it could not.
    #[inline]
    pub fn put_row(
        &mut self,
        (own, lanes): (&[usize; LANES], u16),
        second: usize,
        times: &[i64; LANES],
        numbers: &Row,
    ) -> u16 {
        let (row, block) = (self.cell(0, second), self.cell(LANES, 0));
        let (first, mut left) = (self.first + second as i64 * SECOND, 0);
        let (offsets, all) = (&mut self.offsets[..], &mut self.numbers[..]);
        for lane in lanes_in(lanes) {
            let cell = own[lane] / LANES * block + row + own[lane] % LANES;
            if offsets[cell] == ABSENT {
                (offsets[cell], all[cell / LANES].0[cell % LANES]) =
                    ((times[lane] - first) as u32, numbers.0[lane]);
            } else {
                left |= 1 << lane;
            }
        }
        left
    }

    /// Puts a reading among those that a lane has in a second, in order, and says whether there was room.
    pub fn insert(
        &mut self,
        lane: usize,
        second: usize,
        (offset, value): (u32, Option<u64>),
    ) -> bool {
        let cells = (self.cell(lane, second)..).step_by(LANES).take(self.depth);
        let Some(mut free) = cells.clone().find(|&cell| self.offsets[cell] == ABSENT) else {
            return false;
        };
        self.nulls.resize(self.offsets.len(), false);
        let Self { offsets, numbers, nulls, .. } = self;
        let own = cells.clone().find(|&cell| offsets[cell] > offset).unwrap_or(free);
        while free > own {
            let cell = free - LANES;
            (offsets[free], nulls[free]) = (offsets[cell], nulls[cell]);
            numbers[free / LANES].0[lane % LANES] = numbers[cell / LANES].0[lane % LANES];
            free = cell;
        }
        (offsets[own], nulls[own]) = (offset, value.is_none());
        numbers[own / LANES].0[lane % LANES] = value.unwrap_or(0);
        true
    }

    /// The same, with twice the rows in each second.
    pub fn deepened(&self) -> Self {
        fn spread<T: Copy>(cells: &[T], len: usize, blank: T) -> Vec<T> {
            let blanks = std::iter::repeat_n(blank, len);
            cells.chunks(len).flat_map(|own| own.iter().copied().chain(blanks.clone())).collect()
        }
        let len = self.depth * LANES;
        let (offsets, numbers) =
            (spread(&self.offsets, len, ABSENT), spread(&self.numbers, self.depth, Row::default()));
        Self {
            depth: 2 * self.depth,
            offsets,
            numbers,
            nulls: spread(&self.nulls, len, false),
            ..*self
        }
    }
}
