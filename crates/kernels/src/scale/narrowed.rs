//! Rows of numbers in a form that is small, and that any row can be read from at once.

use std::ops::Range;

use multiversion::multiversion;
use trefoil_model::ColumnType;

use super::{Form, Scale, ladder};
use crate::lanes::{LANES, Row};
use crate::prefetch::{prefetch, prefetch_each};

/// A lane has a floor of its own in blocks of at least so many rows.
const FLOORS_FROM: usize = 5;

/// Some *blocks* of equally many rows. Each number is kept as what its integer, on one scale, has above the
/// least of its lane in its block.
#[derive(Clone)]
pub struct Narrowed {
    scale: Scale,
    least: i64,
    height: usize,
    /// For each block, what each lane's least has above the least of all. Blocks of few rows have none.
    floors: Box<[[u32; LANES]]>,
    /// For each block, the lanes whose decimals went through a float.
    widened: Box<[u16]>,
    rows: Rows,
}

#[derive(Clone)]
enum Rows {
    One(Box<[[u8; LANES]]>),
    Two(Box<[[u16; LANES]]>),
    Four(Box<[[u32; LANES]]>),
    Eight(Box<[[u64; LANES]]>),
}

macro_rules! for_each_width {
    ($of:expr, $rows:ident => $body:expr) => {
        match $of {
            Rows::One($rows) => $body,
            Rows::Two($rows) => $body,
            Rows::Four($rows) => $body,
            Rows::Eight($rows) => $body,
        }
    };
}

impl Narrowed {
    /// Blocks of so many rows of doubles, or else of integers. Only the lanes in each row's mask are kept.
    pub fn of((rows, masks): (&[Row], &[u16]), height: usize, are_doubles: bool) -> Self {
        let ladder = ladder(if are_doubles { ColumnType::Float64 } else { ColumnType::Int64 });
        let mut scales = ladder.iter().filter(|scale| scale.0 != Form::Widened);
        let integers = &mut Vec::with_capacity(rows.len());
        scales
            .find_map(|&scale| narrow(scale, rows, masks, height, integers))
            .expect("the last scale fits everything")
    }

    /// The memory that it takes besides its own size.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.floors)
            + size_of_val(&*self.widened)
            + for_each_width!(&self.rows, rows => size_of_val(&**rows))
    }

    /// Whether all its numbers, and whatever it gives for the lanes that were not kept, are decimals of at most 15 digits.
    #[inline]
    pub fn are_decimals(&self) -> bool {
        self.scale.0 == Form::Double
            && self.least.unsigned_abs() < 1 << 48
            && !matches!(self.rows, Rows::Eight(_))
    }

    /// Changes one of its numbers, and says whether the new one fits.
    pub fn set(&mut self, [block, row, lane]: [usize; 3], number: u64) -> bool {
        let (floors, widened, row) =
            (*self.floors_of(block), self.widened[block], block * self.height + row);
        let scale =
            if widened >> lane & 1 == 1 { Scale(Form::Widened, self.scale.1) } else { self.scale };
        let is_usual = scale.0 == Form::Bits || !f64::from_bits(number).is_nan();
        let Some(integer) = is_usual.then(|| scale.integer(number)).flatten() else { return false };
        let above = integer.wrapping_sub(self.least).wrapping_sub(floors[lane].into());
        let above = u128::from(above as u64);
        for_each_width!(&mut self.rows, rows => above.try_into().map(|it| rows[row][lane] = it).is_ok())
    }

    /// Begins to load some rows of some blocks into the processor's cache.
    #[inline]
    pub fn warm(&self, blocks: Range<usize>, rows: Range<usize>) {
        prefetch(&self.widened[blocks.clone()]);
        prefetch(self.floors.get(blocks.clone()).unwrap_or_default());
        for_each_width!(&self.rows, all => prefetch_each(all, self.height, blocks, rows));
    }

    #[inline(always)]
    fn floors_of(&self, block: usize) -> &[u32; LANES] {
        self.floors.get(block).unwrap_or(&[0; LANES])
    }

    /// Fills `out` with the first of some rows of each of some blocks, then with the second of each, and so on.
    pub fn widen(&self, blocks: Range<usize>, rows: Range<usize>, out: &mut [Row]) {
        widen(self, blocks, rows, out);
    }
}

/// All ones in the lanes of a mask.
#[inline(always)]
fn spread(mask: u16) -> [u64; LANES] {
    let mut all = [0; LANES];
    for (lane, own) in all.iter_mut().enumerate() {
        *own = (u64::from(mask) >> lane & 1).wrapping_neg();
    }
    all
}

#[inline(always)]
fn through_single(number: u64) -> u64 {
    f64::from(f64::from_bits(number) as f32).to_bits()
}

#[multiversion(targets(
    "x86_64+avx512f+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn narrow(
    scale: Scale,
    rows: &[Row],
    masks: &[u16],
    height: usize,
    integers: &mut Vec<[i64; LANES]>,
) -> Option<Narrowed> {
    #[inline(always)]
    fn cut<T: Copy + Default>(above: &[[i64; LANES]], cut: fn(i64) -> T) -> Box<[[T; LANES]]> {
        let mut rows = vec![[T::default(); LANES]; above.len()];
        for (own, &above) in rows.as_flattened_mut().iter_mut().zip(above.as_flattened()) {
            *own = cut(above);
        }
        rows.into()
    }

    integers.clear();
    let (mut blocks, mut leasts) = (Vec::new(), Vec::new());
    for (rows, masks) in rows.chunks(height).zip(masks.chunks(height)) {
        let (mut misfits, mut widened_misfits, mut least) =
            ([0; LANES], [0; LANES], [i64::MAX; LANES]);
        for_each_form!(
            scale,
            for (row, &mask) in rows.iter().zip(masks) {
                let (counts, mut own) = (spread(mask), [0; LANES]);
                for lane in 0..LANES {
                    own[lane] = scale.nearest(row.0[lane]);
                    // What arithmetic makes of a NaN depends on the machine.
                    let is_odd = scale.0 != Form::Bits && f64::from_bits(row.0[lane]).is_nan();
                    let misfit =
                        |back: u64| (back ^ row.0[lane] | u64::from(is_odd)) & counts[lane];
                    misfits[lane] |= misfit(scale.cell(own[lane]));
                    widened_misfits[lane] |= misfit(through_single(scale.cell(own[lane])));
                    least[lane] =
                        least[lane].min(if counts[lane] == 0 { i64::MAX } else { own[lane] });
                }
                integers.push(own);
            }
        );
        let mut widened = 0;
        for lane in (0..LANES).filter(|&lane| misfits[lane] != 0) {
            (scale.0 == Form::Double && widened_misfits[lane] == 0).then_some(())?;
            widened |= 1 << lane;
        }
        blocks.push(widened);
        leasts.push(least);
    }

    let (least, mut bits) =
        (leasts.as_flattened().iter().copied().fold(i64::MAX, i64::min), [0; LANES]);
    let mut all_floors = Vec::with_capacity(if height < FLOORS_FROM { 0 } else { leasts.len() });
    let all = leasts.into_iter().zip(integers.chunks_mut(height).zip(masks.chunks(height)));
    for (own, (rows, masks)) in all {
        let mut floors = [0u32; LANES];
        if height >= FLOORS_FROM {
            floors = own.map(|own| own.abs_diff(least).try_into().unwrap_or(0));
            all_floors.push(floors);
        }
        for (row, &mask) in rows.iter_mut().zip(masks) {
            let counts = spread(mask);
            for lane in 0..LANES {
                row[lane] = row[lane].wrapping_sub(least).wrapping_sub(floors[lane].into())
                    & counts[lane] as i64;
                bits[lane] |= row[lane];
            }
        }
    }
    let rows = match u64::BITS - bits.into_iter().fold(0, |all, it| all | it).leading_zeros() {
        ..=8 => Rows::One(cut(integers, |it| it as u8)),
        9..=16 => Rows::Two(cut(integers, |it| it as u16)),
        17..=32 => Rows::Four(cut(integers, |it| it as u32)),
        _ => Rows::Eight(cut(integers, |it| it as u64)),
    };
    Some(Narrowed { scale, least, height, floors: all_floors.into(), widened: blocks.into(), rows })
}

#[multiversion(targets(
    "x86_64+avx512f+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn widen(of: &Narrowed, blocks: Range<usize>, rows: Range<usize>, out: &mut [Row]) {
    let (scale, width) = (of.scale, blocks.len());
    for_each_width!(&of.rows, all => for_each_form!(scale, for (at, block) in blocks.enumerate() {
        let (floors, mut bases) = (of.floors_of(block), [0; LANES]);
        for lane in 0..LANES {
            bases[lane] = of.least.wrapping_add(floors[lane].into());
        }
        let widened = spread(of.widened[block]);
        for (row, out) in all[block * of.height..][rows.clone()].iter().zip(out[at..].iter_mut().step_by(width)) {
            let (row, mut own) = (*row, Row::default());
            for lane in 0..LANES {
                let number = scale.cell(bases[lane].wrapping_add(row[lane] as i64));
                own.0[lane] = number ^ (number ^ through_single(number)) & widened[lane];
            }
            *out = own;
        }
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_come_back_bit_for_bit_from_as_few_bytes_as_they_need() {
        let doubles = |values: [f64; 4]| (values.map(f64::to_bits), true);
        let integers = |values: [i64; 4]| (values.map(i64::cast_unsigned), false);
        // Even lanes have the first two by turns, and odd lanes the others.
        for ((some, are_doubles), width) in [
            (doubles([20.1, -5.4, 70_000.0, 70_000.1]), 1),
            (doubles([2_999.9, 0.1, 0.3f32.into(), 2.7f32.into()]), 2),
            (doubles([1.234_567_9f32.into(), 0.3f32.into(), 1.0, 2.0]), 4),
            (doubles([0.1, -0.0, 1e300, f64::NEG_INFINITY]), 8),
            (doubles([0.1, 0.1f32.into(), 0.0, 0.1]), 8),
            (doubles([1.0, -f64::NAN, 2.0, 3.0]), 8),
            (integers([-70_000, -5_000, 1 << 30, 1 << 30]), 2),
            (integers([i64::MIN, i64::MAX, 0, 1]), 8),
        ] {
            let row = |row: usize| Row(std::array::from_fn(|lane| some[lane % 2 * 2 + row % 2]));
            let (mut rows, mut out) = (Vec::from_iter((0..10).map(row)), [Row::default(); 4]);
            rows[0].0[5] = 0x7123_4567_89ab_cdef;
            let masks = Vec::from_iter([!(1 << 5)].into_iter().chain([!0; 9]));
            let mut narrowed = Narrowed::of((&rows, &masks), 5, are_doubles);
            assert_eq!(narrowed.bytes(), 2 * (4 * LANES + 2) + width * 10 * LANES);
            assert_eq!(narrowed.set([0, 0, 0], 1e200f64.to_bits()), width == 8);
            assert!(narrowed.set([1, 1, 3], some[3]));
            rows[6].0[3] = some[3];
            narrowed.widen(0..2, 1..3, &mut out);
            assert_eq!(out, [1, 6, 2, 7].map(|at| rows[at]));
        }
    }
}
