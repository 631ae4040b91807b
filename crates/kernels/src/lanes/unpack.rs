//! Decoding the residuals of one [packed](crate::rice) sequence, 16 at a time.

use std::cell::RefCell;

use super::simd::Simd;
use super::{Isa, LANES, Set};
use crate::bits::{LOAD_BITS, load, mask};
use crate::rice::{Predictor, Unpacker};

/// A greater Rice parameter, or a greater exception, could give a residual that is too near 32 bits.
const MAX_K: u32 = 23;
const MAX_RESIDUAL: u64 = 1 << 27;

/// Residuals of 32 bits, of one sequence after another.
#[derive(Default)]
pub struct Residuals {
    /// Longer than `len`, since whole vectors are stored and loaded.
    pub all: Vec<i32>,
    pub len: usize,
    /// Where each unary part ends, modulo 256.
    ends: Vec<u8>,
    /// The last bytes of a pack, with room after them.
    tail: Vec<u8>,
}

/// What the residuals of a sequence are added to.
#[derive(Clone, Copy)]
pub struct Origin {
    pub predictor: Predictor,
    pub first: i64,
}

kernel!(
    /// Appends a residual for each of the first `count` values of the next sequence, which has `len`, unless
    /// one is too large. A first value that is given has a residual of zero.
    pub(super) fn unpack(pack: &mut Unpacker, len: usize, count: usize, out: &mut Residuals)
        -> Option<Option<Origin>> = unpack
);

/// Does what [`Unpacker::read_start`] does and says so, unless that would be no quicker, or a residual is too large.
#[inline]
pub fn read_start(pack: &mut Unpacker, len: usize, out: &mut [i64]) -> Option<bool> {
    thread_local!(static RESIDUALS: RefCell<Residuals> = RefCell::default());
    let isa = Isa::chosen();
    if out.len() < LANES || matches!(isa.0, Set::Portable) {
        return Some(false);
    }
    let before = pack.clone();
    let is_read = RESIDUALS.with_borrow_mut(|residuals| isa.read(pack, len, residuals, out))?;
    if !is_read {
        *pack = before;
    }
    Some(is_read)
}

kernel!(fn read(pack: &mut Unpacker, len: usize, residuals: &mut Residuals, out: &mut [i64]) -> Option<bool> = read);

#[inline(always)]
fn read<S: Simd>(
    simd: S,
    pack: &mut Unpacker,
    len: usize,
    residuals: &mut Residuals,
    out: &mut [i64],
) -> Option<bool> {
    residuals.len = 0;
    let Some(Origin { predictor, first }) = unpack(simd, pack, len, out.len(), residuals)? else {
        return Some(false);
    };
    predictor
        .follow(first, out.iter_mut().zip(&residuals.all).map(|(value, &it)| (value, it.into())));
    Some(true)
}

#[inline(always)]
fn unpack<S: Simd>(
    simd: S,
    pack: &mut Unpacker,
    len: usize,
    count: usize,
    out: &mut Residuals,
) -> Option<Option<Origin>> {
    let start = pack.residuals;
    let head = pack.next_head(len);
    let (first, low_at) = head.first(pack.low)?;
    let given = head.predictor.unpredicted();
    let (all, count) = (len - given, count - given);
    if head.k > Some(MAX_K) {
        pack.skipped += all;
        return Some(None);
    }
    if out.all.len() < out.len + count + 2 * LANES {
        out.all.resize(2 * (out.len + count + LANES), 0);
    }
    out.all[out.len] = 0;
    let residuals = &mut out.all[out.len + given..];
    match head.k {
        None => residuals[..count].fill(0),
        Some(_) if count == 0 => pack.skipped += all,
        Some(k) => {
            let ends = find_ends(simd, pack, all, count, &mut out.ends)?;
            let (vectors, stride) = (count.div_ceil(LANES), 2 * k as usize);
            let (mut low, needed) = (pack.low.get(low_at / 8..)?, vectors * stride + 64);
            if low.len() < needed {
                out.tail.resize(out.tail.len().max(needed), 0);
                out.tail[..low.len()].copy_from_slice(low);
                low = &out.tail;
            }
            let fields = simd.fields(k, low_at as u32 % 8);
            let (by, bits) = (simd.splat32(k as i32), simd.splat32(mask(k) as i32));
            let (zero, one, byte) = (simd.splat32(0), simd.splat32(1), simd.splat32(255));
            for (at, residuals) in residuals.as_chunks_mut().0[..vectors].iter_mut().enumerate() {
                let ends: &[u8; LANES + 1] = ends[LANES * at..].first_chunk()?;
                let lengths =
                    simd.minus32(simd.bytes(ends.last_chunk()?), simd.bytes(ends.first_chunk()?));
                let high = simd.and32(simd.minus32(lengths, one), byte);
                let low = simd.read_fields(fields, low[at * stride..].first_chunk()?);
                let zigzag = simd.or32(simd.left32(high, by), simd.and32(low, bits));
                let sign = simd.minus32(zero, simd.and32(zigzag, one));
                *residuals = simd.store32(simd.xor32(simd.right32(zigzag, one), sign));
            }
        }
    }
    let mut largest = 0;
    pack.for_each_exception(start..start + count, |at, residual| {
        residuals[at] = residual as i32;
        largest |= residual.unsigned_abs();
    })?;
    if largest >= MAX_RESIDUAL {
        return Some(None);
    }
    out.len += given + count;
    Some(Some(Origin { predictor: head.predictor, first }))
}

/// Where the unary part before a sequence ends, and then the first `count` of its own, of which it has
/// `all`. A vector more can be read after those.
#[inline(always)]
fn find_ends<'a, S: Simd>(
    simd: S,
    pack: &mut Unpacker,
    all: usize,
    count: usize,
    ends: &'a mut Vec<u8>,
) -> Option<&'a [u8]> {
    let (mut at, mut skipped) = (pack.unary_at, pack.skipped);
    let mut word = load(pack.unary, at) & mask(LOAD_BITS);
    // No unary part is as long as a load, so a word without bits is beyond the end.
    while (word.count_ones() as usize) < skipped && word != 0 {
        (at, skipped) = (at + LOAD_BITS as usize, skipped - word.count_ones() as usize);
        word = load(pack.unary, at) & mask(LOAD_BITS);
    }
    if ends.len() < count + 3 * 64 {
        ends.resize(2 * count + 3 * 64, 0);
    }
    ends[0] = u8::MAX;
    let (mut found, mut base) = (0, 0u8);
    loop {
        (word != 0).then_some(())?;
        simd.list_bits(word, base, ends[found + 1..].first_chunk_mut()?);
        if found + word.count_ones() as usize >= skipped + count {
            break;
        }
        found += word.count_ones() as usize;
        (at, base) = (at + LOAD_BITS as usize, base.wrapping_add(LOAD_BITS as u8));
        word = load(pack.unary, at) & mask(LOAD_BITS);
    }
    (pack.unary_at, pack.skipped) = (at, skipped + all - found);
    Some(&ends[skipped..])
}
