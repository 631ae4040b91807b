//! Decoding the residuals of [packed](crate::rice) sequences, 16 at a time.

use std::cell::RefCell;
use std::ops::Range;

use super::simd::Simd;
use super::{Isa, LANES, Set};
use crate::bits::{load, mask};
use crate::rice::{Head, Predictor, Unpacker};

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
    pub highs: Vec<u8>,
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
    pub low_at: usize,
    /// How many unary parts lie between it and the first of the sequences at hand.
    high_at: usize,
}

impl Start {
    /// The first `count` values, at least one, of a sequence that follows so many residuals and unary parts.
    #[inline(always)]
    pub fn new(
        head: &Head,
        low: &[u8],
        count: usize,
        [residual_at, high_at]: [usize; 2],
    ) -> Option<Self> {
        let ((first, low_at), &Head { predictor, k, .. }) = (head.first(low)?, head);
        let count = count - predictor.unpredicted();
        Some(Self { predictor, first, k, count, residual_at, low_at, high_at })
    }

    /// Where its unary parts are.
    #[inline(always)]
    pub fn highs(&self) -> Range<usize> {
        self.high_at..self.high_at + self.k.map_or(0, |_| self.count)
    }

    /// Begins `out` with a residual for each of its values and says so, unless one is too large. A first value that
    /// is given has a residual of zero. `highs` begins with its unary parts, and has a vector more, as has `out`.
    /// `low` begins with the byte of its first low bit, and goes on for 64 bytes beyond a vector more.
    #[inline(always)]
    pub fn decode<S: Simd>(
        &self,
        simd: S,
        pack: &mut Unpacker,
        [highs, mut low]: [&[u8]; 2],
        out: &mut [i32],
    ) -> Option<bool> {
        let &Self { predictor, k, count, residual_at, low_at, .. } = self;
        out[0] = 0;
        let residuals = &mut out[predictor.unpredicted()..];
        let vectors = &mut residuals.as_chunks_mut::<LANES>().0[..count.div_ceil(LANES)];
        let highs = highs.as_chunks::<LANES>().0;
        match k {
            None => vectors.fill([0; LANES]),
            Some(0) => {
                for (out, highs) in vectors.iter_mut().zip(highs) {
                    *out = simd.store32(unzigzag(simd, simd.bytes(highs)));
                }
            }
            Some(k @ ..=MAX_K) => {
                let fields = simd.fields(k, low_at as u32 % 8);
                let (by, bits) = (simd.splat32(k as i32), simd.splat32(mask(k) as i32));
                for (out, highs) in vectors.iter_mut().zip(highs) {
                    let lows = simd.and32(simd.read_fields(fields, low.first_chunk()?), bits);
                    let coded = simd.or32(simd.left32(simd.bytes(highs), by), lows);
                    (*out, low) = (simd.store32(unzigzag(simd, coded)), &low[2 * k as usize..]);
                }
            }
            Some(_) => return Some(false),
        }
        let mut largest = 0;
        pack.for_each_exception(residual_at..residual_at + count, |at, residual| {
            residuals[at] = residual as i32;
            largest |= residual.unsigned_abs();
        })?;
        Some(largest < MAX_RESIDUAL)
    }
}

impl Residuals {
    /// Decodes the first `count` of a pack's next unary parts, and passes `all`. Says where in its own memory they begin.
    #[inline(always)]
    pub fn find_highs<S: Simd>(
        &mut self,
        simd: S,
        pack: &mut Unpacker,
        count: usize,
        all: usize,
    ) -> Option<usize> {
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

    /// Makes room for so many more.
    #[inline(always)]
    pub fn reserve(&mut self, count: usize) {
        if self.all.len() < self.len + count + 2 * LANES {
            self.all.resize(2 * (self.len + count + LANES), 0);
        }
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
        let (before, head) = (pack.clone(), pack.next_head(len));
        let start = Start::new(&head, pack.low, count, [before.residuals, 0])?;
        let highs = self.find_highs(simd, pack, start.highs().end, head.unary_parts(len))?;
        self.reserve(count);
        let mut low = pack.low.get(start.low_at / 8..)?;
        if let Some(k @ 1..) = start.k
            && let needed = count.div_ceil(LANES) * 2 * k as usize + 64
            && low.len() < needed
        {
            self.tail.resize(self.tail.len().max(needed), 0);
            self.tail[..low.len()].copy_from_slice(low);
            low = &self.tail;
        }
        let is_read = start.decode(simd, pack, [&self.highs[highs..], low], &mut self.all)?;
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

/// Each lane's sum with those before it and with a `total`, which is in all lanes and takes them in.
#[inline(always)]
pub fn running_totals<S: Simd>(simd: S, values: S::Narrow, total: &mut S::Narrow) -> S::Narrow {
    let (own, before) = (simd.running32(values), *total);
    *total = simd.plus32(before, simd.splat32(simd.store32(own)[LANES - 1]));
    simd.plus32(before, own)
}

/// Reads one sequence after another whose values fit 32 bits, in the same memory.
#[derive(Default)]
pub struct SmallIntegers {
    values: Residuals,
    len: usize,
    totals: Vec<i32>,
}

/// What a sequence's values are.
#[derive(Clone, Copy)]
pub enum Small {
    /// Just integers.
    Plain,
    /// Steps from this number on.
    Steps(i32),
    /// What [`Packer::push_counts`](crate::rice::Packer::push_counts) added. Only the bits of this mask are kept.
    Counts(i32),
}

impl SmallIntegers {
    /// Reads the next sequence of a pack, which has `len` values.
    #[inline]
    pub fn read(&mut self, pack: &mut Unpacker, len: usize, kind: Small) -> Option<&[i32]> {
        self.read_with(Isa::chosen(), pack, len, kind)
    }

    /// Has so many zeros instead.
    #[inline]
    pub fn set_to_zeros(&mut self, len: usize) {
        self.values.reserve(len);
        self.values.all[..len].fill(0);
        self.len = len;
    }

    /// Those that it has read.
    #[inline]
    pub fn values(&self) -> &[i32] {
        &self.values.all[..self.len]
    }

    /// For steps or counts: their sum before each, and after the last.
    #[inline]
    pub fn totals(&self) -> &[i32] {
        &self.totals[..=self.len]
    }

    #[inline]
    pub(super) fn read_with(
        &mut self,
        isa: Isa,
        pack: &mut Unpacker,
        len: usize,
        kind: Small,
    ) -> Option<&[i32]> {
        self.len = 0;
        if len > 0 || !matches!(kind, Small::Plain) {
            isa.read_small(pack, len, kind, self)?;
        }
        Some(self.values())
    }

    #[cold]
    fn read_widely(&mut self, pack: &mut Unpacker, len: usize) -> Option<()> {
        let mut values = Vec::new();
        pack.read(len, &mut values)?;
        self.values.all.iter_mut().zip(values).for_each(|(own, value)| *own = value as i32);
        Some(())
    }
}

kernel!(
    fn read_small(pack: &mut Unpacker, len: usize, kind: Small, out: &mut SmallIntegers) -> Option<()> = read_small
);

#[inline(always)]
fn read_small<S: Simd>(
    simd: S,
    pack: &mut Unpacker,
    len: usize,
    kind: Small,
    out: &mut SmallIntegers,
) -> Option<()> {
    // Each value is its residual and this, which for one predictor takes in the residuals.
    let (mut level, mut moves) = (simd.splat32(0), false);
    if len > 0 {
        match out.values.of_next(simd, pack, len, len)? {
            Some(Start {
                predictor: it @ (Predictor::Centre | Predictor::Last), first, ..
            }) => {
                (level, moves) = (simd.splat32(first as i32), it == Predictor::Last);
            }
            Some(Start { predictor, first, .. }) => {
                let values = out.values.all[..len].iter_mut().map(|value| {
                    let residual = i64::from(*value);
                    (value, residual)
                });
                predictor.follow(first, values, |value| value as i32);
            }
            None => out.read_widely(pack, len)?,
        }
    }
    if out.totals.len() <= len + LANES {
        out.totals.resize(2 * (len + LANES), 0);
    }
    out.totals[0] = if let Small::Steps(first) = kind { first } else { 0 };
    let mut total = simd.splat32(out.totals[0]);
    let vectors = &mut out.values.all.as_chunks_mut().0[..len.div_ceil(LANES)];
    for (vector, totals) in vectors.iter_mut().zip(out.totals[1..].as_chunks_mut().0) {
        let mut values = match moves {
            true => running_totals(simd, simd.load32(vector), &mut level),
            false => simd.plus32(simd.load32(vector), level),
        };
        if let Small::Counts(mask) = kind {
            values =
                simd.xor32(simd.plus32(values, values), simd.right32(values, simd.splat32(31)));
            values = simd.and32(values, simd.splat32(mask));
        }
        if !matches!(kind, Small::Plain) {
            *totals = simd.store32(running_totals(simd, values, &mut total));
        }
        *vector = simd.store32(values);
    }
    out.len = len;
    Some(())
}
