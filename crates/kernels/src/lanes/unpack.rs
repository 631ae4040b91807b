//! Decoding the residuals of [packed](crate::rice) sequences, 16 at a time.

use std::cell::RefCell;

use super::simd::Simd;
use super::{Isa, LANES, Set};
use crate::bits::{load, mask};
use crate::rice::{Predictor, Unpacker};
use crate::varint::zigzag;

/// A greater Rice parameter, or a greater exception, could give a residual that is too near 32 bits.
const MAX_K: u32 = 23;
const MAX_RESIDUAL: u64 = 1 << 27;

/// Residuals of 32 bits, of one sequence after another.
#[derive(Default)]
pub struct Residuals {
    /// Longer than `len`, since whole vectors are stored and loaded.
    pub all: Vec<i32>,
    pub len: usize,
    /// The unary parts of the sequences at hand.
    highs: Vec<u8>,
    /// The last bytes of a pack, with room after them.
    tail: Vec<u8>,
}

/// The start of a sequence, of which only the head has been read.
#[derive(Clone, Copy)]
pub struct Start {
    pub predictor: Predictor,
    pub first: i64,
    k: Option<u32>,
    /// How many residuals it has, and where those and their low bits begin in the pack.
    count: usize,
    residual_at: usize,
    low_at: usize,
    /// How many unary parts lie between it and the first of the sequences at hand.
    high_at: usize,
}

impl Start {
    pub const NONE: Self = Self {
        predictor: Predictor::Centre,
        first: 0,
        k: None,
        count: 0,
        residual_at: 0,
        low_at: 0,
        high_at: 0,
    };

    /// The first `count` values, at least one, of a pack's next sequence, which has `len`. It adds the
    /// sequence's unary parts to `highs`.
    #[inline(always)]
    pub fn next(pack: &mut Unpacker, len: usize, count: usize, highs: &mut usize) -> Option<Self> {
        let (residual_at, high_at, head) = (pack.residuals, *highs, pack.next_head(len));
        let (first, low_at) = head.first(pack.low)?;
        let (predictor, k) = (head.predictor, head.k);
        let count = count - predictor.unpredicted();
        *highs += head.unary_parts(len);
        Some(Self { predictor, first, k, count, residual_at, low_at, high_at })
    }
}

impl Residuals {
    /// Decodes the unary parts of the sequences at hand, which have `all` of them, up to the end of the `last`
    /// start. Says where in its own memory they begin.
    #[inline(always)]
    pub fn find_highs<S: Simd>(
        &mut self,
        simd: S,
        pack: &mut Unpacker,
        all: usize,
        last: &Start,
    ) -> Option<usize> {
        let count = last.high_at + last.k.map_or(0, |_| last.count);
        if count == 0 {
            pack.skipped += all;
            return Some(0);
        }
        let (unary, mut at) = (pack.unary, pack.unary_at / 8);
        let word_at = |at: usize| (at < unary.len()).then(|| load(unary, 8 * at));
        let mut word = word_at(at)?;
        let behind = word & mask(pack.unary_at as u32 % 8);
        let mut skipped = pack.skipped + behind.count_ones() as usize;
        while (word.count_ones() as usize) < skipped {
            (at, skipped) = (at + 8, skipped - word.count_ones() as usize);
            word = word_at(at)?;
        }
        if self.highs.len() < count + 4 * 64 {
            self.highs.resize(2 * count + 4 * 64, 0);
        }

        // First where each part ends, modulo 256, and then how far that is from the end before.
        let (ends, mut found, mut base) = (&mut self.highs[..], 0, 0u8);
        ends[0] = u8::MAX;
        loop {
            simd.list_bits(word, base, ends[found + 1..].first_chunk_mut()?);
            if found + word.count_ones() as usize >= skipped + count {
                break;
            }
            found += word.count_ones() as usize;
            (at, base) = (at + 8, base.wrapping_add(64));
            word = word_at(at)?;
        }
        for from in (skipped..skipped + count).step_by(64) {
            let some: &mut [u8; 65] = ends[from..].first_chunk_mut()?;
            let next: [u8; 64] = *some.last_chunk()?;
            for (end, next) in some.iter_mut().zip(&next) {
                *end = next.wrapping_add(!*end);
            }
        }
        (pack.unary_at, pack.skipped) = (8 * at, skipped + all - found);
        Some(skipped)
    }

    /// Appends a residual for each value of a start and says so, unless one is too large. A first value that is
    /// given has a residual of zero. `highs` is what [`find_highs`](Self::find_highs) said.
    #[inline(always)]
    pub fn append<S: Simd>(
        &mut self,
        simd: S,
        pack: &mut Unpacker,
        start: &Start,
        highs: usize,
    ) -> Option<bool> {
        let &Start { predictor, k, count, residual_at, low_at, high_at, .. } = start;
        if k > Some(MAX_K) {
            return Some(false);
        }
        if self.all.len() < self.len + count + 2 * LANES {
            self.all.resize(2 * (self.len + count + LANES), 0);
        }
        self.all[self.len] = 0;
        let residuals = &mut self.all[self.len + predictor.unpredicted()..];
        let vectors = &mut residuals.as_chunks_mut::<LANES>().0[..count.div_ceil(LANES)];
        let highs = self.highs.get(highs + high_at..).unwrap_or_default().as_chunks::<LANES>().0;
        match k {
            None => vectors.fill([0; LANES]),
            Some(0) => {
                for (out, highs) in vectors.iter_mut().zip(highs) {
                    *out = simd.store32(unzigzag(simd, simd.bytes(highs)));
                }
            }
            Some(k) => {
                let (mut low, stride) = (pack.low.get(low_at / 8..)?, 2 * k as usize);
                if low.len() < vectors.len() * stride + 64 {
                    self.tail.resize(self.tail.len().max(vectors.len() * stride + 64), 0);
                    self.tail[..low.len()].copy_from_slice(low);
                    low = &self.tail;
                }
                let fields = simd.fields(k, low_at as u32 % 8);
                let (by, bits) = (simd.splat32(k as i32), simd.splat32(mask(k) as i32));
                for (out, highs) in vectors.iter_mut().zip(highs) {
                    let lows = simd.and32(simd.read_fields(fields, low.first_chunk()?), bits);
                    let coded = simd.or32(simd.left32(simd.bytes(highs), by), lows);
                    (*out, low) = (simd.store32(unzigzag(simd, coded)), &low[stride % 64..]);
                }
            }
        }
        let mut largest = 0;
        pack.for_each_exception(residual_at..residual_at + count, |at, residual| {
            residuals[at] = residual as i32;
            largest |= residual.unsigned_abs();
        })?;
        self.len += predictor.unpredicted() + count;
        Some(largest < MAX_RESIDUAL)
    }

    /// Replaces them by those of the first `count` values of the next sequence, which has `len`, unless one is
    /// too large. The pack has then not moved.
    #[inline(always)]
    fn of_next<S: Simd>(
        &mut self,
        simd: S,
        pack: &mut Unpacker,
        len: usize,
        count: usize,
    ) -> Option<Option<Start>> {
        let (before, mut all) = (pack.clone(), 0);
        let start = Start::next(pack, len, count, &mut all)?;
        let highs = self.find_highs(simd, pack, all, &start)?;
        self.len = 0;
        let is_read = self.append(simd, pack, &start, highs)?;
        if !is_read {
            *pack = before;
        }
        Some(is_read.then_some(start))
    }
}

#[inline(always)]
fn unzigzag<S: Simd>(simd: S, coded: S::Narrow) -> S::Narrow {
    let one = simd.splat32(1);
    simd.xor32(simd.right32(coded, one), simd.minus32(simd.splat32(0), simd.and32(coded, one)))
}

/// Does what [`Unpacker::read_start`] does and says so, unless that would be no quicker, or a residual is too large.
#[inline]
pub fn read_start(pack: &mut Unpacker, len: usize, out: &mut [i64]) -> Option<bool> {
    thread_local!(static RESIDUALS: RefCell<Residuals> = RefCell::default());
    let isa = Isa::chosen();
    if out.len() < LANES || matches!(isa.0, Set::Portable) {
        return Some(false);
    }
    RESIDUALS.with_borrow_mut(|residuals| isa.read(pack, len, residuals, out))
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
    let Some(Start { predictor, first, .. }) = residuals.of_next(simd, pack, len, out.len())?
    else {
        return Some(false);
    };
    let values = out.iter_mut().zip(&residuals.all).map(|(value, &it)| (value, it.into()));
    predictor.follow(first, values, |value| value);
    Some(true)
}

/// Reads one sequence after another whose values fit 32 bits, in the same memory.
#[derive(Default)]
pub struct SmallIntegers(Residuals);

impl SmallIntegers {
    /// The next sequence of a pack, which has `len` values.
    #[inline]
    pub fn read(&mut self, pack: &mut Unpacker, len: usize) -> Option<&mut [i32]> {
        self.read_with(Isa::chosen(), pack, len, false)
    }

    /// The same for what [`Packer::push_counts`](crate::rice::Packer::push_counts) added.
    #[inline]
    pub fn read_counts(&mut self, pack: &mut Unpacker, len: usize) -> Option<&mut [i32]> {
        self.read_with(Isa::chosen(), pack, len, true)
    }

    #[inline]
    pub(super) fn read_with(
        &mut self,
        isa: Isa,
        pack: &mut Unpacker,
        len: usize,
        are_counts: bool,
    ) -> Option<&mut [i32]> {
        if len > 0 && !isa.read_small(pack, len, are_counts, &mut self.0)? {
            self.read_widely(pack, len, are_counts)?;
        }
        Some(&mut self.0.all[..len])
    }

    #[cold]
    fn read_widely(&mut self, pack: &mut Unpacker, len: usize, are_counts: bool) -> Option<()> {
        let mut values = Vec::new();
        pack.read(len, &mut values)?;
        let small = |&value: &i64| if are_counts { zigzag(value) as i32 } else { value as i32 };
        self.0.all = values.iter().map(small).collect();
        Some(())
    }
}

kernel!(
    fn read_small(pack: &mut Unpacker, len: usize, are_counts: bool, out: &mut Residuals) -> Option<bool> = read_small
);

#[inline(always)]
fn read_small<S: Simd>(
    simd: S,
    pack: &mut Unpacker,
    len: usize,
    are_counts: bool,
    out: &mut Residuals,
) -> Option<bool> {
    let Some(Start { predictor, first, .. }) = out.of_next(simd, pack, len, len)? else {
        return Some(false);
    };
    let mut centre = simd.splat32(first as i32);
    if predictor != Predictor::Centre {
        let values = out.all[..len].iter_mut().map(|value| {
            let residual = i64::from(*value);
            (value, residual)
        });
        predictor.follow(first, values, |value| value as i32);
        centre = simd.splat32(0);
    }
    for vector in &mut out.all.as_chunks_mut().0[..len.div_ceil(LANES)] {
        let mut values = simd.plus32(simd.load32(vector), centre);
        if are_counts {
            values =
                simd.xor32(simd.plus32(values, values), simd.right32(values, simd.splat32(31)));
        }
        *vector = simd.store32(values);
    }
    Some(true)
}
