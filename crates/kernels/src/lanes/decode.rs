//! Decoding up to 16 [packed](crate::rice) sequences into the lanes of some rows.
//!
//! Each value is predicted from the two before it, so one sequence cannot be decoded with vectors. Sixteen
//! can. Their residuals are spread over the rows that they belong in, and turned so that each sequence is a
//! lane. All four predictors then run at once, on each value's distance from its sequence's first, which
//! nearly always fits 32 bits.

use std::ops::Range;

use trefoil_model::ColumnType;

use super::heads::Heads;
use super::places::{Bits, Places};
use super::simd::Simd;
use super::sums::Magnitudes;
use super::unpack::Residuals;
use super::{LANES, Row, lanes_in};
use crate::rice::{Predictor, Unpacker};
use crate::scale::{Meaning, float, ladder};

/// While distances are below this, no step of a predictor can overflow.
const MAX_DISTANCE: i32 = 1 << 28;
/// A decimal's integer is then below 2^51, where a double holds it as a [scale](crate::scale) does.
const MAX_FIRST_DECIMAL: u64 = 1 << 50;

/// A cell as a lane has it, where every float is a double.
#[inline]
pub fn number(ty: ColumnType, cell: u64) -> u64 {
    if ty == ColumnType::Float32 { float(ty, cell).to_bits() } else { cell }
}

/// The first `count` values, at least one, of the sequence at a position among some [`Heads`].
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct Take {
    pub sequence: u32,
    pub count: u32,
}

/// The starts of some sequences, half decoded.
#[derive(Default)]
pub struct Sequences {
    residuals: Residuals,
    /// The lanes that have one, and of each where its residuals begin. All else is left over in the others.
    lanes: u16,
    starts: [i32; LANES],
    firsts: Row,
    predictors: [i32; LANES],
    /// Whether any residual may be other than zero.
    is_any_changing: bool,
    /// Positions on the ladder of a type, plus one.
    scales: [u32; LANES],
    ty: Option<ColumnType>,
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
        (self.lanes, self.residuals.len, self.is_any_changing) = (0, 0, false);
    }

    /// A lane mostly has the scale that it had before.
    #[inline(never)]
    fn set_scale(&mut self, lane: usize, position: i32, ty: ColumnType) -> Option<()> {
        let (bit, scale) = (1 << lane, ladder(ty).get(position as usize)?);
        self.scales[lane] = position as u32 + 1;
        for lanes in [&mut self.singles, &mut self.plain, &mut self.rounded] {
            *lanes &= !bit;
        }
        match scale.meaning(ty) {
            Meaning::Itself => self.plain |= bit,
            Meaning::SingleBits => self.singles |= bit,
            Meaning::Decimal { places, is_single } => {
                self.rounded |= if is_single { bit } else { 0 };
                for (row, number) in self.powers.iter_mut().zip(POWERS[usize::from(places)]) {
                    row.0[lane] = number.to_bits();
                }
            }
        }
        Some(())
    }

    /// Decodes one lane by itself, in 64 bits.
    #[cold]
    fn decode_far(&self, lane: usize, places: &Places, rows: Range<usize>, out: &mut [Row]) {
        let predictor = Predictor::ALL[self.predictors[lane] as usize];
        let first = self.firsts.0[lane] as i64;
        let ty = self.ty.expect("it has one");
        let scale = ladder(ty)[self.scales[lane] as usize - 1];
        let (mut before, mut last) = (first, first);
        let own = places.of_lane(lane, rows.end);
        for (row, &residual) in own.zip(&self.residuals.all[self.starts[lane] as usize..]) {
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

pub(super) static POWERS: [[f64; 3]; 10] = {
    let (mut table, mut power, mut at) = ([[0.0; 3]; 10], 1.0f64, 0);
    while at < table.len() {
        table[at] = [power, 1.0 / power, (-1.0 / power).mul_add(power, 1.0) / power];
        (power, at) = (power * 10.0, at + 1);
    }
    table
};

kernel!(
    /// Puts some sequences of a pack, which come after any that it has given, into the lanes from `lane` on. All its
    /// sequences have the position of their scale on the type's ladder. It gives the lanes whose values are too
    /// far apart for that, or nothing if the pack is malformed.
    pub fn take(
        pack: (&mut Unpacker, &mut Heads),
        takes: &[Take],
        scales: (&[i32], ColumnType),
        lane: usize,
        into: &mut Sequences,
    ) -> Option<u16> = take
);

#[inline(always)]
fn take<S: Simd>(
    simd: S,
    (pack, heads): (&mut Unpacker, &mut Heads),
    takes: &[Take],
    (scales, ty): (&[i32], ColumnType),
    first_lane: usize,
    into: &mut Sequences,
) -> Option<u16> {
    let Some((first, last)) = takes.first().zip(takes.last()) else { return Some(0) };
    let first = heads.start(first.sequence as usize, 1)?.highs().start;
    let end = heads.start(last.sequence as usize, last.count as usize)?.highs().end;
    pack.skipped += first - std::mem::replace(&mut heads.highs_passed, end);
    let found = into.residuals.find_highs(simd, pack, end - first, end - first)?;
    if into.ty.replace(ty) != Some(ty) {
        into.scales = [0; LANES];
    }
    let mut values = 0;
    for (lane, take) in (first_lane..LANES).zip(takes) {
        let scale = scales[take.sequence as usize];
        if u64::from(into.scales[lane]) != u64::from(scale as u32) + 1 {
            into.set_scale(lane, scale, ty)?;
        }
        values += take.count as usize;
    }
    into.residuals.reserve(values);

    let (all, highs) = (&mut into.residuals.all[..], &into.residuals.highs[found..]);
    let (mut len, mut refused, exception) = (into.residuals.len, 0u16, pack.exception);
    for (lane, take) in (first_lane..LANES).zip(takes) {
        let start = heads.start(take.sequence as usize, take.count as usize)?;
        (into.starts[lane], into.firsts.0[lane]) = (len as i32, start.first as u64);
        into.predictors[lane] = start.predictor as i32;
        let streams = [&highs[start.highs().start - first..], &heads.low[start.low_at / 8..]];
        if !start.decode(simd, pack, streams, &mut all[len..])?
            || start.first.unsigned_abs() >= MAX_FIRST_DECIMAL
                && (into.plain | into.singles) >> lane & 1 == 0
        {
            refused |= 1 << lane;
        }
        len += take.count as usize;
    }
    into.is_any_changing |= end > first || pack.exception != exception;
    into.lanes |= u16::MAX >> (LANES - takes.len()) << first_lane & !refused;
    into.residuals.len = len;
    Some(refused)
}

kernel!(
    /// Fills `out` with these `rows` of some sequences: doubles for floats, and otherwise integers. Up to the
    /// end of those rows, a lane has no more `places` than values. Where it has no value, `out` has anything.
    ///
    /// If all are known to be decimals, of which none is -0, it gives bounds on those that are not zero.
    pub fn decode(of: &Sequences, places: &Places, rows: Range<usize>, out: &mut [Row]) -> Option<Magnitudes> = decode
);

#[inline(always)]
fn decode<S: Simd>(
    simd: S,
    of: &Sequences,
    places: &Places,
    rows: Range<usize>,
    out: &mut [Row],
) -> Option<Magnitudes> {
    (of.lanes != 0 && !rows.is_empty()).then_some(())?;
    // Machines' states hardly ever change, and then one row stands for all.
    let (bits, own) = match of.is_any_changing {
        true => (places.up_to(rows.end), rows.clone()),
        false => (&[[1; LANES]][..], 0..1),
    };
    let are_decimals = (of.plain | of.singles) & of.lanes == 0;
    let reaches = match (are_decimals, of.rounded & of.lanes) {
        (true, 0) => decode_near::<S, false, false>(simd, of, bits, own, out),
        (true, _) => decode_near::<S, true, false>(simd, of, bits, own, out),
        (false, _) => decode_near::<S, true, true>(simd, of, bits, own, out),
    };
    if !of.is_any_changing {
        let first = simd.load(&out[0]);
        for row in &mut out[1..rows.len()] {
            *row = simd.store(first);
        }
    }
    let far = simd.negative32(simd.minus32(simd.splat32(MAX_DISTANCE - 1), reaches)) & of.lanes;
    for lane in lanes_in(far) {
        of.decode_far(lane, places, rows.clone(), out);
    }
    if !are_decimals || far != 0 {
        return None;
    }
    let (mut firsts, zero) = (Row::default(), simd.splat(0));
    for (own, &first) in firsts.0.iter_mut().zip(&of.firsts.0) {
        *own = ((first as i64 as f64).abs() + 1.0).to_bits();
    }
    let wholes = simd.add(simd.load(&firsts), simd.doubles(reaches));
    let most =
        simd.greatest(simd.select(of.lanes, simd.mul(wholes, simd.load(&of.powers[1])), zero));
    let power = simd.greatest(simd.select(of.lanes, simd.load(&of.powers[0]), zero));
    Some(Magnitudes::of_decimals(1.0 / f64::from_bits(power as u64), f64::from_bits(most as u64)))
}

/// Gives about the greatest distance in each lane, which is no use if that is too great. Any lane may have been `ROUNDED`, or have `OTHERS` than decimals.
#[inline(always)]
fn decode_near<S: Simd, const ROUNDED: bool, const OTHERS: bool>(
    simd: S,
    of: &Sequences,
    places: &[Bits],
    rows: Range<usize>,
    out: &mut [Row],
) -> S::Narrow {
    let (zero, residuals) = (simd.splat32(0), &of.residuals.all[..]);
    let (mut used, mut whole_firsts, mut single_firsts) = ([0; LANES], Row::default(), [0; LANES]);
    for lane in 0..LANES {
        used[lane] = -(i32::from(of.lanes) >> lane & 1);
        whole_firsts.0[lane] = (of.firsts.0[lane] as i64 as f64).to_bits();
        single_firsts[lane] = of.firsts.0[lane] as i32;
    }
    let (used, whole_firsts) = (simd.load32(&used), simd.load(&whole_firsts));
    let powers = [simd.load(&of.powers[0]), simd.load(&of.powers[1]), simd.load(&of.powers[2])];
    let mut taken = simd.and32(simd.load32(&of.starts), used);
    let mut predictors = Predictors::new(simd, &of.predictors);

    for (at, bits) in places.iter().enumerate() {
        let mut bits = simd.and32(simd.load32(bits), used);
        if simd.negative32(simd.minus32(zero, bits)) == 0 {
            continue;
        }
        // Left in registers, each lane would take several instructions to get at.
        let lanes = [simd.store32(bits), simd.store32(taken)];
        let ([masks, starts], mut block) = (std::hint::black_box(&lanes), [zero; LANES]);
        for lane in 0..LANES {
            let start = starts[lane] as u32 as usize;
            let next = residuals[start..start + LANES].first_chunk().expect("it is that long");
            block[lane] = simd.expand(next, masks[lane] as u16);
        }
        (block, taken) = (simd.transpose(block), simd.plus32(taken, count_bits(simd, bits)));

        let wanted = rows.start.max(LANES * at)..rows.end.min(LANES * (at + 1));
        let (early, block) = block.split_at((wanted.start - LANES * at).min(LANES));
        for &residuals in early {
            predictors.next(simd, residuals, &mut bits);
        }
        for (out, &residuals) in
            out[wanted.start - rows.start..][..wanted.len()].iter_mut().zip(block)
        {
            let distances = predictors.next(simd, residuals, &mut bits);
            let whole = simd.add(simd.doubles(distances), whole_firsts);
            let mut numbers = simd.over_power(whole, powers);
            if ROUNDED {
                numbers = simd.select(of.rounded, simd.through_single(numbers), numbers);
            }
            if OTHERS {
                let bits = simd.plus32(distances, simd.load32(&single_firsts));
                let integers = simd.plus(simd.extended(distances), simd.load(&of.firsts));
                numbers = simd.select(of.singles, simd.singles(bits), numbers);
                numbers = simd.select(of.plain, integers, numbers);
            }
            *out = simd.store(numbers);
        }
    }
    simd.max32(predictors.most, simd.xor32(predictors.least, simd.splat32(-1)))
}

/// How many of its 16 low bits each lane has set. The others are not.
#[inline(always)]
fn count_bits<S: Simd>(simd: S, mut bits: S::Narrow) -> S::Narrow {
    for (by, mask) in [(1, 0x5555), (2, 0x3333), (4, 0x0f0f), (8, 0x00ff)] {
        let (upper, mask) = (simd.right32(bits, simd.splat32(by)), simd.splat32(mask));
        bits = simd.plus32(simd.and32(bits, mask), simd.and32(upper, mask));
    }
    bits
}

/// The predictor of each lane, as it goes from row to row.
struct Predictors<S: Simd> {
    /// All ones in the lanes of the mean, in those of the line, and in all but those of the centre.
    mean: S::Narrow,
    linear: S::Narrow,
    moves: S::Narrow,
    /// The last value, the one before it less the last, and the extremes so far.
    last: S::Narrow,
    fall: S::Narrow,
    least: S::Narrow,
    most: S::Narrow,
}

impl<S: Simd> Predictors<S> {
    #[inline(always)]
    fn new(simd: S, of_lanes: &[i32; LANES]) -> Self {
        let (mut all, zero) = ([[0; LANES]; 3], simd.splat32(0));
        for (lane, &own) in of_lanes.iter().enumerate() {
            all[0][lane] = -i32::from(own == Predictor::Mean as i32);
            all[1][lane] = -i32::from(own == Predictor::Linear as i32);
            all[2][lane] = -i32::from(own != Predictor::Centre as i32);
        }
        let (mean, linear) = (simd.load32(&all[0]), simd.load32(&all[1]));
        Self {
            mean,
            linear,
            moves: simd.load32(&all[2]),
            last: zero,
            fall: zero,
            least: zero,
            most: zero,
        }
    }

    /// The values of the next row, in the lanes that have the lowest of some `bits`, which it takes away.
    #[inline(always)]
    fn next(&mut self, simd: S, residuals: S::Narrow, bits: &mut S::Narrow) -> S::Narrow {
        let one = simd.splat32(1);
        let half = simd.and32(simd.right32(self.fall, one), self.mean);
        let fall = simd.minus32(simd.minus32(simd.and32(self.fall, self.linear), residuals), half);
        let values = simd.minus32(self.last, fall);
        self.fall = simd.select_odd32(*bits, fall, self.fall);
        self.last = simd.select_odd32(simd.and32(*bits, self.moves), values, self.last);
        (self.least, self.most) = (simd.min32(self.least, values), simd.max32(self.most, values));
        *bits = simd.right32(*bits, one);
        values
    }
}
