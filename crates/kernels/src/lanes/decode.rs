//! Decoding up to 16 [packed](crate::rice) sequences into the lanes of some rows.
//!
//! Each value is predicted from the two before it, so one sequence cannot be decoded with vectors. Sixteen
//! can. Their residuals are spread over the rows that they belong in, and turned so that each sequence is a
//! lane. All four predictors then run at once, on each value's distance from its sequence's first, which
//! nearly always fits 32 bits.

use std::ops::Range;

use trefoil_model::ColumnType;

use super::simd::Simd;
use super::unpack::Residuals;
use super::{Isa, LANES, Row, lanes_in};
use crate::rice::{Predictor, Unpacker};
use crate::scale::{Meaning, Scale, float};

/// While distances are below this, no step of a predictor can overflow.
const MAX_DISTANCE: i32 = 1 << 28;
/// A decimal's integer is then below 2^51, where a double holds it as [`Scale`] does.
const MAX_FIRST_DECIMAL: u64 = 1 << 50;

/// For 16 rows: in each lane, a bit for each row that has one of its sequence's values.
pub type Places = [i32; LANES];

/// A cell as a lane has it, where every float is a double.
#[inline]
pub fn number(ty: ColumnType, cell: u64) -> u64 {
    if ty == ColumnType::Float32 { float(ty, cell).to_bits() } else { cell }
}

/// The starts of some sequences, half decoded.
#[derive(Default)]
pub struct Sequences {
    residuals: Residuals,
    /// The lanes that have one, and of each where its residuals begin.
    lanes: u16,
    starts: [usize; LANES],
    firsts: Row,
    scales: [Option<(Scale, ColumnType)>; LANES],
    /// For each predictor, all ones in the lanes that have it.
    predictors: [[i32; LANES]; 4],
    /// The lanes whose integers stand for floats' bits, for themselves, and for decimals that were floats.
    singles: u16,
    plain: u16,
    rounded: u16,
    /// Of decimals: the power of ten, and its inverse as the sum of two doubles.
    powers: [Row; 3],
}

impl Sequences {
    /// Starts again, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        (self.lanes, self.singles, self.plain, self.rounded) = (0, 0, 0, 0);
        (self.residuals.len, self.predictors) = (0, Default::default());
    }

    /// Takes the next sequence of a pack, which has `len` values, and gives a lane the first `count`, at
    /// least one. It is false if they are too far apart for that, and nothing if the pack is malformed.
    #[inline]
    pub fn take(
        &mut self,
        isa: Isa,
        (pack, len, count): (&mut Unpacker, usize, usize),
        lane: usize,
        (scale, ty): (Scale, ColumnType),
    ) -> Option<bool> {
        let start = self.residuals.len;
        let Some(origin) = isa.unpack(pack, len, count, &mut self.residuals)? else {
            return Some(false);
        };
        let bit = 1 << lane;
        match scale.meaning(ty) {
            Meaning::Itself => self.plain |= bit,
            Meaning::SingleBits => self.singles |= bit,
            Meaning::Decimal { .. } if origin.first.unsigned_abs() >= MAX_FIRST_DECIMAL => {
                return Some(false);
            }
            Meaning::Decimal { places, is_single } => {
                self.rounded |= if is_single { bit } else { 0 };
                for (row, number) in self.powers.iter_mut().zip(POWERS[usize::from(places)]) {
                    row.0[lane] = number.to_bits();
                }
            }
        }
        self.lanes |= bit;
        self.scales[lane] = Some((scale, ty));
        (self.starts[lane], self.firsts.0[lane]) = (start, origin.first as u64);
        self.predictors[origin.predictor as usize][lane] = -1;
        Some(true)
    }

    /// Decodes one lane by itself, in 64 bits.
    #[cold]
    fn decode_far(&self, lane: usize, places: &[Places], rows: Range<usize>, out: &mut [Row]) {
        let has = |predictor: Predictor| self.predictors[predictor as usize][lane] != 0;
        let predictor = Predictor::ALL.into_iter().find(|&it| has(it)).expect("it has one");
        let first = self.firsts.0[lane] as i64;
        let (scale, ty) = self.scales[lane].expect("it has one");
        let (mut before, mut last) = (first, first);
        let own = (0..rows.end).filter(|row| places[row / LANES][lane] >> (row % LANES) & 1 == 1);
        for (row, &residual) in own.zip(&self.residuals.all[self.starts[lane]..]) {
            let value = predictor.predict(before, last).wrapping_add(residual.into());
            if predictor != Predictor::Centre {
                (before, last) = (last, value);
            }
            if let Some(row) = row.checked_sub(rows.start) {
                out[row].0[lane] = number(ty, scale.cell(value));
            }
        }
    }
}

static POWERS: [[f64; 3]; 10] = {
    let (mut table, mut power, mut at) = ([[0.0; 3]; 10], 1.0f64, 0);
    while at < table.len() {
        table[at] = [power, 1.0 / power, (-1.0 / power).mul_add(power, 1.0) / power];
        (power, at) = (power * 10.0, at + 1);
    }
    table
};

kernel!(
    /// Fills `out` with these `rows` of some sequences: doubles for floats, and otherwise integers. Up to the
    /// end of those rows, a lane has no more `places` than values. Where it has no value, `out` has anything.
    pub fn decode(of: &Sequences, places: &[Places], rows: Range<usize>, out: &mut [Row]) = decode
);

#[inline(always)]
fn decode<S: Simd>(
    simd: S,
    of: &Sequences,
    places: &[Places],
    rows: Range<usize>,
    out: &mut [Row],
) {
    if of.lanes == 0 {
        return;
    }
    let [_, mean, linear, centre] = &of.predictors;
    let (mean, linear, centre) = (simd.load32(mean), simd.load32(linear), simd.load32(centre));
    let (zero, one, sign) = (simd.splat32(0), simd.splat32(1), simd.splat32(31));
    let (ones, bias) = (simd.splat32(-1), simd.splat32(MAX_DISTANCE));
    let (forgets, moves) = (simd.xor32(linear, ones), simd.xor32(centre, ones));
    let (mut taken, mut used) = ([0; LANES], [0; LANES]);
    let (mut whole_firsts, mut single_firsts) = (Row::default(), [0; LANES]);
    for lane in 0..LANES {
        used[lane] = -i32::from(of.lanes >> lane & 1);
        taken[lane] = if used[lane] == 0 { 0 } else { of.starts[lane] };
        whole_firsts.0[lane] = (of.firsts.0[lane] as i64 as f64).to_bits();
        single_firsts[lane] = of.firsts.0[lane] as i32;
    }
    let powers = [simd.load(&of.powers[0]), simd.load(&of.powers[1]), simd.load(&of.powers[2])];

    // The last value, the one before it less the last, and all the bits that any value has had.
    let (mut last, mut fall, mut seen) = (zero, zero, zero);
    for (at, places) in places[..rows.end.div_ceil(LANES)].iter().enumerate() {
        let places = simd.and32(simd.load32(places), simd.load32(&used));
        let (masks, mut block) = (simd.store32(places), [zero; LANES]);
        for lane in 0..LANES {
            let next = of.residuals.all[taken[lane]..].first_chunk().expect("there is room");
            block[lane] = simd.expand(next, masks[lane] as u16);
            taken[lane] += masks[lane].count_ones() as usize;
        }
        block = simd.transpose(block);
        for (row, vector) in block.iter_mut().enumerate() {
            let present = simd.right32(simd.left32(places, simd.splat32(31 - row as i32)), sign);
            let kept = simd.and32(fall, simd.xor32(simd.and32(present, forgets), ones));
            let half = simd.and32(simd.right32(fall, one), simd.and32(present, mean));
            fall = simd.minus32(simd.minus32(kept, simd.and32(*vector, present)), half);
            let down = simd.and32(fall, present);
            *vector = simd.minus32(last, down);
            last = simd.minus32(last, simd.and32(down, moves));
            seen = simd.or32(seen, simd.plus32(*vector, bias));
        }

        for row in rows.start.max(LANES * at)..rows.end.min(LANES * (at + 1)) {
            let distances = block[row % LANES];
            let whole = simd.add(simd.doubles(distances), simd.load(&whole_firsts));
            let mut numbers = simd.over_power(whole, powers);
            if of.rounded != 0 {
                numbers = simd.select(of.rounded, simd.through_single(numbers), numbers);
            }
            if of.singles != 0 {
                let bits = simd.plus32(distances, simd.load32(&single_firsts));
                numbers = simd.select(of.singles, simd.singles(bits), numbers);
            }
            if of.plain != 0 {
                let integers = simd.plus(simd.extended(distances), simd.load(&of.firsts));
                numbers = simd.select(of.plain, integers, numbers);
            }
            out[row - rows.start] = simd.store(numbers);
        }
    }
    let beyond = simd.minus32(simd.splat32(2 * MAX_DISTANCE - 1), seen);
    for lane in lanes_in(simd.negative32(simd.or32(seen, beyond))) {
        of.decode_far(lane, places, rows.clone(), out);
    }
}

kernel!(
    /// Replaces `out` by a mask of the lanes that have a value in each of these rows.
    pub fn present(places: &[Places], rows: Range<usize>, out: &mut Vec<u16>) = present
);

#[inline(always)]
fn present<S: Simd>(simd: S, places: &[Places], rows: Range<usize>, out: &mut Vec<u16>) {
    out.resize(rows.len(), 0);
    for (mask, row) in out.iter_mut().zip(rows) {
        let by = simd.splat32(31 - (row % LANES) as i32);
        *mask = simd.negative32(simd.left32(simd.load32(&places[row / LANES]), by));
    }
}
