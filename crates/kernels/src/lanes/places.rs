//! Which rows have a value of each lane.

use std::ops::Range;

use super::simd::Simd;
use super::{LANES, lanes_in};

/// For 16 rows: in each lane, a bit for each row.
pub(super) type Bits = [i32; LANES];

/// Each lane is given a range of rows, and then the few that it lacks.
#[derive(Default)]
pub struct Places {
    starts: [i32; LANES],
    ends: [i32; LANES],
    /// The rows that are left out, until [`present`](super::Isa::present) makes them those that are not.
    bits: Vec<Bits>,
}

impl Places {
    /// Gives some rows, at least one, to a lane that has none.
    #[inline(always)]
    pub fn set(&mut self, lane: usize, rows: Range<u32>) {
        (self.starts[lane], self.ends[lane]) = (rows.start as i32, rows.end as i32);
        if self.bits.len() * LANES < rows.end as usize {
            self.bits.resize((rows.end as usize).div_ceil(LANES), Bits::default());
        }
    }

    /// Takes some of a lane's rows away again.
    #[inline(always)]
    pub fn leave_out(&mut self, lane: usize, mut rows: Range<u32>) {
        while !rows.is_empty() {
            let (chunk, bit) = (rows.start as usize / LANES, rows.start % LANES as u32);
            let len = (rows.end - rows.start).min(LANES as u32 - bit);
            self.bits[chunk][lane] |= ((1 << len) - 1) << bit;
            rows.start += len;
        }
    }

    /// The same for one.
    #[inline(always)]
    pub fn leave_out_one(&mut self, lane: usize, row: u32) {
        self.bits[row as usize / LANES][lane] |= 1 << (row as usize % LANES);
    }

    /// A range around the rows of all lanes, of which one has some.
    #[inline]
    pub fn rows(&self) -> Range<usize> {
        let starts = self.starts.iter().zip(&self.ends);
        let starts = starts.map(|(&start, &end)| if end > 0 { start } else { i32::MAX });
        starts.fold(i32::MAX, i32::min) as usize..self.ends.into_iter().fold(0, i32::max) as usize
    }

    /// Starts again, given its [rows](Self::rows).
    #[inline]
    pub fn clear(&mut self, rows: Range<usize>) {
        self.bits[rows.start / LANES..rows.end.div_ceil(LANES)].fill(Bits::default());
        self.ends = [0; LANES];
    }

    /// The rows of a lane, once they are [complete](super::Isa::present), before an `end`.
    pub fn of_lane(&self, lane: usize, end: usize) -> impl Iterator<Item = usize> {
        let chunks = self.up_to(end).iter().zip((0..).step_by(LANES));
        let all =
            chunks.flat_map(move |(bits, row)| lanes_in(bits[lane] as u16).map(move |at| row + at));
        all.take_while(move |&row| row < end)
    }

    /// The bits of each 16 rows from row zero on, up to the end of some.
    #[inline(always)]
    pub(super) fn up_to(&self, end: usize) -> &[Bits] {
        &self.bits[..end.div_ceil(LANES)]
    }
}

kernel!(
    /// Completes some places, given their [rows](Places::rows), and replaces `out` by a mask of the lanes that have a
    /// value in each of those from the `first` on.
    pub fn present(places: &mut Places, rows: Range<usize>, first: usize, out: &mut Vec<u16>) = present
);

#[inline(always)]
fn present<S: Simd>(
    simd: S,
    places: &mut Places,
    rows: Range<usize>,
    first: usize,
    out: &mut Vec<u16>,
) {
    let chunks = rows.start / LANES..rows.end.div_ceil(LANES);
    out.clear();
    for (at, chunk) in chunks.clone().zip(&mut places.bits[chunks]) {
        let begun = from_on(simd, &places.starts, at);
        let lacking = simd.or32(from_on(simd, &places.ends, at), simd.load32(chunk));
        let bits = simd.xor32(begun, simd.and32(begun, lacking));
        *chunk = simd.store32(bits);
        match first.saturating_sub(LANES * at) {
            0 => out.extend_from_slice(&masks_of(simd, bits)),
            early @ ..LANES => out.extend_from_slice(&masks_of(simd, bits)[early..]),
            _ => {}
        }
    }
    out.truncate(rows.end - first);
}

/// The bits of a chunk's rows from one of each lane on, and all higher ones.
#[inline(always)]
fn from_on<S: Simd>(simd: S, rows: &[i32; LANES], chunk: usize) -> S::Narrow {
    let own = simd.minus32(simd.load32(rows), simd.splat32((LANES * chunk) as i32));
    let own = simd.min32(simd.max32(own, simd.splat32(0)), simd.splat32(LANES as i32));
    simd.left32(simd.splat32(-1), own)
}

/// For each of 16 rows, the lanes that have its bit.
#[inline(always)]
fn masks_of<S: Simd>(simd: S, bits: S::Narrow) -> [u16; LANES] {
    let mut masks = [0; LANES];
    for (row, mask) in masks.iter_mut().enumerate() {
        *mask = simd.negative32(simd.left32(bits, simd.splat32(31 - row as i32)));
    }
    masks
}
