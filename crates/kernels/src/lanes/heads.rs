//! The heads of many [packed](crate::rice) sequences at once, so that any of them can be read without passing over the others.

use super::LANES;
use super::simd::Simd;
use super::unpack::{Start, running_totals};
use crate::bits::mask;
use crate::rice::{Head, Predictor, Unpacker};

/// The most bits in the two fields of a head.
const MAX_WIDTHS: [u32; 2] = [9, 7];
/// A stream is read up to so many bytes past its end.
const PADDING: usize = 128;

/// Those of one pack after another, in the same memory.
#[derive(Default)]
pub struct Heads {
    /// Those of each 16 sequences. There may be more than the pack has.
    all: Vec<Sixteen>,
    /// The pack's first values and low bits, and then anything.
    pub(super) low: Vec<u8>,
    /// How many of their unary parts the pack has passed.
    pub(super) highs_passed: usize,
}

/// Each one's predictor and parameter, the width of its first value, and where that, its residuals and its unary parts begin.
#[derive(Clone, Copy, Default)]
struct Sixteen {
    codes: [i32; LANES],
    widths: [i32; LANES],
    starts: [[i32; LANES]; 3],
}

impl Heads {
    /// The first `count` values, at least one, of the sequence at a position.
    #[inline(always)]
    pub(super) fn start(&self, at: usize, count: usize) -> Option<Start> {
        let (Sixteen { codes, widths, starts }, lane) = (&self.all[at / LANES], at % LANES);
        let start = |stream: usize| starts[stream][lane] as u32 as usize;
        let head = Head::new(codes[lane] as u32, widths[lane] as u32, start(0));
        Start::new(&head, &self.low, count, [start(1), start(2)])
    }

    #[inline(always)]
    fn copy(&mut self, stream: &[u8]) {
        if self.low.len() < stream.len() + PADDING {
            self.low.resize(2 * stream.len() + PADDING, 0);
        }
        self.low[..stream.len()].copy_from_slice(stream);
    }
}

kernel!(
    /// Reads the heads of a pack's next sequences, unless it is malformed. They have these lengths, which add up to
    /// under 2^24 and are not zero but to fill the last vector. The pack is then only for [`take`](Self::take).
    pub fn read_heads(pack: &Unpacker, lens: &[[i32; LANES]], out: &mut Heads) -> Option<()> = read_heads
);

#[inline(always)]
fn read_heads<S: Simd>(
    simd: S,
    pack: &Unpacker,
    lens: &[[i32; LANES]],
    out: &mut Heads,
) -> Option<()> {
    let [code_bits, width_bits] = pack.widths;
    (code_bits <= MAX_WIDTHS[0] && width_bits <= MAX_WIDTHS[1]).then_some(())?;
    out.copy(pack.heads.get(pack.head_at / 8..)?);
    out.all.resize(out.all.len().max(lens.len()), Sixteen::default());
    let (fields, stride) = (
        simd.fields(code_bits + width_bits, pack.head_at as u32 % 8),
        2 * (code_bits + width_bits) as usize,
    );
    let (zero, one) = (simd.splat32(0), simd.splat32(1));
    let mut totals = [simd.splat32(pack.low_at as i32), simd.splat32(pack.residuals as i32), zero];
    for (at, (own, lens)) in out.all.iter_mut().zip(lens).enumerate() {
        let (heads, lens) = (
            simd.read_fields(fields, out.low.get(at * stride..)?.first_chunk()?),
            simd.load32(lens),
        );
        let heads = simd.and32(heads, simd.minus32(zero, simd.min32(lens, one)));
        let codes = simd.and32(heads, simd.splat32(mask(code_bits) as i32));
        let widths = simd.right32(heads, simd.splat32(code_bits as i32));
        let widths = simd.and32(widths, simd.splat32(mask(width_bits) as i32));
        const { assert!(Predictor::Centre as u32 == 3) };
        let is_centre = simd.and32(simd.and32(codes, simd.right32(codes, one)), one);
        let residuals = simd.minus32(simd.plus32(lens, is_centre), one);
        let parameters = simd.right32(codes, simd.splat32(2));
        let highs = simd.times32(residuals, simd.min32(parameters, one));
        let lows = simd.minus32(simd.times32(residuals, parameters), highs);
        let lows = simd.plus32(lows, simd.max32(simd.minus32(widths, one), zero));
        (own.codes, own.widths) = (simd.store32(codes), simd.store32(widths));
        for ((starts, total), &sizes) in
            own.starts.iter_mut().zip(&mut totals).zip(&[lows, residuals, highs])
        {
            *starts = simd.store32(simd.minus32(running_totals(simd, sizes, total), sizes));
        }
    }
    out.copy(pack.low);
    out.highs_passed = 0;
    (simd.store32(totals[0])[0] as u32 as usize <= 8 * pack.low.len()).then_some(())
}
