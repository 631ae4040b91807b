//! Turning rows on their side, so that each lane's cells lie together.

use super::simd::Simd;
use super::{LANES, Row};

/// The cells of some rows, lane by lane, in *blocks* of 16 rows.
#[derive(Clone, Default)]
pub struct Columns {
    blocks: usize,
    /// The blocks of the first lane, then those of the next. A mask has a bit for each row in which the lane has a cell.
    cells: Vec<Row>,
    masks: Vec<u16>,
}

impl Columns {
    /// Those of a lane's blocks.
    #[inline]
    pub fn masks(&self, lane: usize) -> &[u16] {
        &self.masks[lane * self.blocks..][..self.blocks]
    }
}

kernel!(
    /// Replaces `out` by the rows at these positions, in that order.
    pub fn turn(rows: &[Row], masks: &[u16], order: &[u16], out: &mut Columns) = turn
);

#[inline(always)]
fn turn<S: Simd>(simd: S, rows: &[Row], masks: &[u16], order: &[u16], out: &mut Columns) {
    let blocks = order.len().div_ceil(LANES);
    out.blocks = blocks;
    out.cells.resize(LANES * blocks, Row::default());
    out.masks.resize(LANES * blocks, 0);
    for (block, some) in order.chunks(LANES).enumerate() {
        let ([mut lower, mut upper], mut own) = ([[simd.splat32(0); LANES]; 2], [0; LANES]);
        for (at, &row) in some.iter().enumerate().take(LANES) {
            let cells = simd.load(&rows[usize::from(row)]);
            (lower[at], upper[at]) = (simd.lower(cells), simd.lower(simd.upper(cells)));
            own[at] = masks[usize::from(row)].into();
        }
        let (lower, upper, own) = (simd.transpose(lower), simd.transpose(upper), simd.load32(&own));
        for lane in 0..LANES {
            let at = lane * blocks + block;
            out.cells[at] = simd.store(simd.joined(lower[lane], upper[lane]));
            out.masks[at] = simd.negative32(simd.left32(own, simd.splat32(31 - lane as i32)));
        }
    }
}

kernel!(
    /// Lists the cells that a lane has in the `wanted` rows of its blocks from the `first` on, and says how many those are.
    /// `out` has room for a block more than that.
    pub fn list_column(columns: &Columns, lane: usize, first: usize, wanted: &[u16], out: &mut [u64]) -> usize = list_column
);

#[inline(always)]
fn list_column<S: Simd>(
    simd: S,
    columns: &Columns,
    lane: usize,
    first: usize,
    wanted: &[u16],
    out: &mut [u64],
) -> usize {
    let (cells, mut len) = (&columns.cells[lane * columns.blocks + first..][..wanted.len()], 0);
    for ((cells, has), wanted) in cells.iter().zip(&columns.masks(lane)[first..]).zip(wanted) {
        let out = out[len..].first_chunk_mut::<LANES>().expect("it is that long");
        // SAFETY: doubles and integers of 64 bits are laid out alike, and any bits are either.
        #[allow(unsafe_code)]
        simd.compress(has & wanted, simd.load(cells), unsafe {
            &mut *std::ptr::from_mut(out).cast()
        });
        len += (has & wanted).count_ones() as usize;
    }
    len
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::lanes::Isa;

    #[test]
    fn a_lane_gives_its_wanted_cells_in_order_bit_for_bit() {
        let (mut rng, mut columns) = (StdRng::seed_from_u64(1), Columns::default());
        for (len, isa) in (0..70u16).flat_map(|len| Isa::all().map(move |isa| (len, isa))) {
            let mut cell =
                |_| *[rng.random(), 0x7ff0_0000_0000_0001, 1 << 63].choose(&mut rng).unwrap();
            let rows = Vec::from_iter((0..len).map(|_| Row(std::array::from_fn(&mut cell))));
            let masks = Vec::from_iter((0..len).map(|_| rng.random::<u16>()));
            let mut order = Vec::from_iter(0..len);
            order.shuffle(&mut rng);
            isa.turn(&rows, &masks, &order, &mut columns);
            let (blocks, mut out) = (usize::from(len).div_ceil(LANES), [0; 100]);
            for lane in 0..LANES {
                let first = rng.random_range(0..=blocks);
                let wanted = Vec::from_iter((first..blocks).map(|_| rng.random::<u16>()));
                let later =
                    order.iter().map(|&row| usize::from(row)).skip(LANES * first).enumerate();
                let own = later.filter(|&(at, row)| {
                    wanted[at / LANES] >> (at % LANES) & masks[row] >> lane & 1 == 1
                });
                let count = isa.list_column(&columns, lane, first, &wanted, &mut out);
                assert_eq!(out[..count], Vec::from_iter(own.map(|(_, row)| rows[row].0[lane])));
            }
        }
    }
}
