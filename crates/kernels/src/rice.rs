//! Packing sequences of integers by predicting each from those before it, and Rice-coding the errors.
//!
//! A *pack* holds several sequences, whose lengths the reader must know from elsewhere. Each has a
//! predictor, a first value and a Rice parameter `k`. The error of each prediction, its *residual*, is
//! split into its low `k` bits and the rest, which is small and is written in unary.
//!
//! ```text
//! pack = widths of a head's fields | heads | exceptions | unary parts | first values and low bits
//! ```
//!
//! The unary parts and the low bits are kept in separate streams. That is what makes decoding quick:
//! a unary part is the distance between two set bits, and the low bits lie at a fixed stride, so no
//! load waits for the value before. A sequence is also skipped without decoding it, by counting set
//! bits. Residuals that would be long in unary are listed apart as *exceptions*, and a sequence
//! that hardly ever changes has nothing but those.

mod shelf;

use multiversion::multiversion;
pub use shelf::{Shelf, Shelved};

use super::bits::{BitWriter, LOAD_BITS, bits_of, load, load_wide, mask};
use crate::varint::{Cursor, put_section, put_unsigned, unzigzag, zigzag};

/// A residual whose unary part would have more bits than this is an exception.
const UNARY_BITS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Predictor {
    /// The value before.
    Last,
    /// The mean of the two before, which suits a signal with noise on it.
    Mean,
    /// The line through the two before.
    Linear,
    /// One value for the whole sequence, which takes the place of its first value.
    Centre,
}

const PREDICTORS: [Predictor; 4] =
    [Predictor::Last, Predictor::Mean, Predictor::Linear, Predictor::Centre];

impl Predictor {
    pub(crate) const ALL: [Self; 4] = PREDICTORS;

    /// The prediction that follows `before` and then `last`. Not for [`Centre`](Self::Centre).
    #[inline(always)]
    pub(crate) fn predict(self, before: i64, last: i64) -> i64 {
        match self {
            Self::Mean => last.wrapping_add(before.wrapping_sub(last) >> 1),
            Self::Linear => last.wrapping_add(last.wrapping_sub(before)),
            Self::Last | Self::Centre => last,
        }
    }

    /// Fills in values, each from its residual. That of a first value which is given is zero.
    #[inline(always)]
    pub(crate) fn follow<'a, T: 'a>(
        self,
        first: i64,
        values: impl Iterator<Item = (&'a mut T, i64)>,
        convert: impl Fn(i64) -> T,
    ) {
        #[inline(always)]
        fn by<'a, T: 'a>(
            predictor: Predictor,
            first: i64,
            values: impl Iterator<Item = (&'a mut T, i64)>,
            convert: impl Fn(i64) -> T,
        ) {
            let (mut before, mut last) = (first, first);
            for (value, residual) in values {
                (before, last) = (last, residual.wrapping_add(predictor.predict(before, last)));
                *value = convert(last);
            }
        }
        // Each arm is a loop of its own, without a branch in it.
        match self {
            Self::Last => by(Self::Last, first, values, convert),
            Self::Mean => by(Self::Mean, first, values, convert),
            Self::Linear => by(Self::Linear, first, values, convert),
            Self::Centre => {
                values.for_each(|(value, residual)| *value = convert(residual.wrapping_add(first)))
            }
        }
    }

    /// The values at the start of a sequence that have no residual.
    #[inline(always)]
    pub(crate) fn unpredicted(self) -> usize {
        usize::from(self != Self::Centre)
    }
}

/// Gathers sequences into one pack after another, in the same memory.
#[derive(Default)]
pub struct Packer {
    /// For each sequence, its predictor and parameter as one number, and the bits of its first value.
    heads: Vec<[u32; 2]>,
    exceptions: Vec<u8>,
    unary: BitWriter,
    low: BitWriter,
    /// How many residuals there have been since the last exception.
    since_exception: usize,
    residuals: Vec<u64>,
}

impl Packer {
    /// Adds a sequence.
    #[inline]
    pub fn push(&mut self, values: &[i64]) {
        if !values.is_empty() {
            push(self, values, None);
        }
    }

    /// Adds numbers that are the commoner the smaller they are, and tell nothing of one another.
    pub fn push_counts(&mut self, counts: impl Iterator<Item = u32>) {
        let values: Vec<i64> = counts.map(|count| unzigzag(count.into())).collect();
        if !values.is_empty() {
            push(self, &values, Some((Predictor::Centre, 0)));
        }
    }

    /// Appends the pack, and starts another. A reader must be told where it ends.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let all = self.heads.iter().fold([0; 2], |[a, b], head| [a | head[0], b | head[1]]);
        let widths = all.map(|field| bits_of(field.into()));
        let mut heads = BitWriter::default();
        for [code, width] in self.heads.drain(..) {
            heads.put((code | width << widths[0]).into(), widths[0] + widths[1]);
        }
        out.push((widths[0] << 4 | widths[1]) as u8);
        for stream in [heads.bytes(), &self.exceptions, self.unary.bytes()] {
            put_section(out, stream);
        }
        out.extend_from_slice(self.low.bytes());
        self.clear();
    }

    #[inline]
    fn clear(&mut self) {
        self.heads.clear();
        self.exceptions.clear();
        self.unary.clear();
        self.low.clear();
        self.since_exception = 0;
    }
}

#[multiversion(targets(
    "x86_64+avx512f+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
fn push(packer: &mut Packer, values: &[i64], chosen: Option<(Predictor, i64)>) {
    let Packer { heads, exceptions, unary, low, since_exception, residuals } = packer;
    let (predictor, first) = match chosen {
        Some(chosen) => chosen,
        None => choose_predictor(values),
    };
    find_residuals(predictor, first, values, residuals);
    let (k, has_exceptions) = choose_parameter(residuals);

    let width = bits_of(zigzag(first));
    heads.push([k.map_or(0, |k| k + 1) << 2 | predictor as u32, width]);
    // The top bit goes without saying.
    low.put_wide(zigzag(first) & mask(width.saturating_sub(1)), width.saturating_sub(1));

    let mut listed = 0;
    if has_exceptions {
        let most = k.map_or(0, |k| mask(k + UNARY_BITS));
        for (at, residual) in residuals.iter_mut().enumerate().filter(|(_, it)| **it > most) {
            put_unsigned(exceptions, (std::mem::take(since_exception) + at - listed) as u64);
            put_unsigned(exceptions, std::mem::take(residual));
            listed = at + 1;
        }
    }
    *since_exception += residuals.len() - listed;

    let Some(k) = k else { return };
    unary.put_all(residuals.iter().map(|residual| {
        let high = (residual >> k) as u32;
        (1 << high, high + 1)
    }));
    match k {
        0 => {}
        1..=LOAD_BITS => low.put_all(residuals.iter().map(|residual| (residual & mask(k), k))),
        _ => residuals.iter().for_each(|residual| low.put_wide(residual & mask(k), k)),
    }
}

/// The predictor whose residuals are least, and the first value that goes with it.
#[inline(always)]
fn choose_predictor(values: &[i64]) -> (Predictor, i64) {
    let len = values.len();
    if len < 3 {
        return (Predictor::Last, values[0]);
    }
    let mut samples = [0, len / 4, len / 2, len * 3 / 4, len - 1].map(|at| values[at]);
    for (a, b) in [(0, 1), (3, 4), (0, 3), (1, 4), (1, 2), (2, 3), (1, 2)] {
        (samples[a], samples[b]) = (samples[a].min(samples[b]), samples[a].max(samples[b]));
    }
    let centre = samples[2];

    // An overflow can only lead to a poorer choice.
    let size = |value: i64, prediction: i64| zigzag(value.wrapping_sub(prediction));
    let mut sums = [size(values[1], values[0]); 4];
    sums[3] = size(values[0], centre).wrapping_add(size(values[1], centre));
    for ((&before, &last), &value) in values.iter().zip(&values[1..]).zip(&values[2..]) {
        for (sum, predictor) in sums.iter_mut().zip(PREDICTORS) {
            let is_centre = predictor == Predictor::Centre;
            let prediction = if is_centre { centre } else { predictor.predict(before, last) };
            *sum = sum.wrapping_add(size(value, prediction));
        }
    }
    let best = (1..4).fold(0, |best, at| if sums[at] < sums[best] { at } else { best });
    (PREDICTORS[best], if PREDICTORS[best] == Predictor::Centre { centre } else { values[0] })
}

#[inline(always)]
fn find_residuals(predictor: Predictor, first: i64, values: &[i64], out: &mut Vec<u64>) {
    #[inline(always)]
    fn after_two(predictor: Predictor, values: &[i64], out: &mut Vec<u64>) {
        out.extend(values.get(1).map(|second| zigzag(second.wrapping_sub(values[0]))));
        let Some(later) = values.get(2..) else { return };
        out.extend(values.iter().zip(&values[1..]).zip(later).map(|((&before, &last), value)| {
            zigzag(value.wrapping_sub(predictor.predict(before, last)))
        }));
    }

    out.clear();
    // Each arm is a loop of its own, without a branch in it.
    match predictor {
        Predictor::Last => after_two(Predictor::Last, values, out),
        Predictor::Mean => after_two(Predictor::Mean, values, out),
        Predictor::Linear => after_two(Predictor::Linear, values, out),
        Predictor::Centre => out.extend(values.iter().map(|it| zigzag(it.wrapping_sub(first)))),
    }
}

/// The Rice parameter, or none if only exceptions should be written, and whether there are any.
#[inline(always)]
fn choose_parameter(residuals: &[u64]) -> (Option<u32>, bool) {
    let len = residuals.len() as u64;
    let (sum, all, nonzero) = residuals.iter().fold((0u64, 0, 0), |(sum, all, nonzero), &it| {
        (sum.wrapping_add(it), all | it, nonzero + u64::from(it != 0))
    });
    if nonzero * 16 <= len {
        return (None, nonzero > 0);
    }
    // One more low bit costs a bit a value, and halves the unary parts.
    let k = bits_of((sum / 2).saturating_add(len / 4) / len);
    if bits_of(all) < k + UNARY_BITS && bits_of(all) + bits_of(len) <= u64::BITS {
        return (Some(k), false);
    }

    // A few large residuals have misled the mean, so each parameter is priced.
    let mut counts = [0u32; 65];
    residuals.iter().for_each(|&it| counts[bits_of(it) as usize] += 1);
    let widths = || (1..=bits_of(all)).zip(&counts[1..]).filter(|(_, count)| **count > 0);
    let listed = |width: u32| 8 + 8 * u64::from(width.div_ceil(7));
    let price = |k: Option<u32>| {
        let each = |width: u32| match k {
            Some(k) if width <= k + UNARY_BITS => (3 << width.saturating_sub(k) >> 2) as u64,
            _ => listed(width),
        };
        let rest: u64 = widths().map(|(width, &count)| each(width) * u64::from(count)).sum();
        rest + k.map_or(0, |k| len * u64::from(k + 1))
    };
    let candidates = widths().map(|(width, _)| Some(width - 1)).chain([Some(0), None]);
    (candidates.min_by_key(|&k| price(k)).flatten(), true)
}

/// Goes through the sequences of a pack, reading or skipping each.
#[derive(Clone)]
pub struct Unpacker<'a> {
    pub(crate) heads: &'a [u8],
    pub(crate) widths: [u32; 2],
    pub(crate) unary: &'a [u8],
    pub(crate) low: &'a [u8],
    /// Positions in those three streams.
    pub(crate) head_at: usize,
    pub(crate) unary_at: usize,
    pub(crate) low_at: usize,
    /// The unary parts from `unary_at` on that belong to values which were skipped.
    pub(crate) skipped: usize,
    /// The residuals of the sequences so far.
    pub(crate) residuals: usize,
    /// The next exception's position among the residuals, and the bytes that follow that.
    pub(crate) exception: usize,
    exceptions: Cursor<'a>,
}

/// How one sequence is coded, and where its first value and low bits begin.
pub(crate) struct Head {
    pub(crate) predictor: Predictor,
    pub(crate) k: Option<u32>,
    width: u32,
    low_at: usize,
}

impl Head {
    #[inline(always)]
    pub(crate) fn new(code: u32, width: u32, low_at: usize) -> Self {
        Self {
            predictor: PREDICTORS[code as usize % 4],
            k: (code >> 2).checked_sub(1),
            width,
            low_at,
        }
    }

    /// How many a sequence of `len` values has.
    #[inline(always)]
    pub(crate) fn unary_parts(&self, len: usize) -> usize {
        (len - self.predictor.unpredicted()) * usize::from(self.k.is_some())
    }

    /// The first value, and where the low bits begin after it, unless it is malformed.
    #[inline(always)]
    pub(crate) fn first(&self, low: &[u8]) -> Option<(i64, usize)> {
        (self.width <= u64::BITS && self.k < Some(u64::BITS)).then_some(())?;
        let rest = self.width.saturating_sub(1);
        let first = load_wide(low, self.low_at, rest) | u64::from(self.width > 0) << rest;
        Some((unzigzag(first), self.low_at + rest as usize))
    }
}

impl<'a> Unpacker<'a> {
    /// Begins at a pack's first sequence, unless the pack is malformed.
    pub fn new(pack: &'a [u8]) -> Option<Self> {
        let mut bytes = Cursor(pack);
        let widths = u32::from(bytes.byte()?);
        let (heads, mut exceptions, unary) =
            (bytes.section()?, Cursor(bytes.section()?), bytes.section()?);
        Some(Self {
            heads,
            widths: [widths >> 4, widths % 16],
            unary,
            low: bytes.0,
            head_at: 0,
            unary_at: 0,
            low_at: 0,
            skipped: 0,
            residuals: 0,
            exception: exceptions.size().unwrap_or(usize::MAX),
            exceptions,
        })
    }

    /// Steps over the next sequence, which has `len` values.
    #[inline]
    pub fn skip(&mut self, len: usize) {
        if len > 0 {
            self.skipped += self.next_head(len).unary_parts(len);
        }
    }

    /// Replaces `out` by the whole of the next sequence, which has `len` values.
    #[inline]
    pub fn read(&mut self, len: usize, out: &mut Vec<i64>) -> Option<()> {
        out.resize(len, 0);
        self.read_start(len, out)
    }

    /// The same for what [`Packer::push_counts`] added.
    #[inline]
    pub fn read_counts(&mut self, len: usize, out: &mut Vec<i64>) -> Option<()> {
        self.read(len, out)?;
        out.iter_mut().for_each(|count| *count = zigzag(*count) as i64);
        Some(())
    }

    /// Fills `out` with the start of the next sequence, which has `len` values and is no shorter.
    #[inline]
    pub fn read_start(&mut self, len: usize, out: &mut [i64]) -> Option<()> {
        if out.is_empty() {
            self.skip(len);
            return Some(());
        }
        if crate::lanes::read_start(self, len, out)? {
            Some(())
        } else {
            read_start(self, len, out)
        }
    }

    #[inline(always)]
    pub(crate) fn next_head(&mut self, len: usize) -> Head {
        let word = load(self.heads, self.head_at);
        let code = (word & mask(self.widths[0])) as u32;
        let width = (word >> self.widths[0] & mask(self.widths[1])) as u32;
        let head = Head::new(code, width, self.low_at);
        let residuals = len - head.predictor.unpredicted();
        self.head_at += (self.widths[0] + self.widths[1]) as usize;
        self.low_at += width.saturating_sub(1) as usize + residuals * head.k.unwrap_or(0) as usize;
        self.residuals += residuals;
        head
    }

    /// Gives `visit` the exceptions among some residuals, each with its position in those.
    #[inline(always)]
    pub(crate) fn for_each_exception(
        &mut self,
        among: std::ops::Range<usize>,
        mut visit: impl FnMut(usize, i64),
    ) -> Option<()> {
        while self.exception < among.end {
            let residual = self.exceptions.signed()?;
            if let Some(at) = self.exception.checked_sub(among.start) {
                visit(at, residual);
            }
            let next = |gap| self.exception + 1 + gap;
            self.exception = self.exceptions.size().map_or(usize::MAX, next);
        }
        Some(())
    }

    /// Moves past the unary parts of the values that were skipped.
    #[inline(always)]
    fn catch_up(&mut self) -> Option<()> {
        while self.skipped > 0 {
            (self.unary_at / 8 < self.unary.len()).then_some(())?;
            let mut word = load(self.unary, self.unary_at) & mask(LOAD_BITS);
            if (word.count_ones() as usize) < self.skipped {
                self.skipped -= word.count_ones() as usize;
                self.unary_at += LOAD_BITS as usize;
                continue;
            }
            (1..std::mem::take(&mut self.skipped)).for_each(|_| word &= word - 1);
            self.unary_at += word.trailing_zeros() as usize + 1;
        }
        Some(())
    }

    /// Fills `out` with the next residuals, given a way to find the low bits of each.
    #[inline(always)]
    fn read_residuals(
        &mut self,
        k: u32,
        mut low_bits: impl FnMut() -> u64,
        mut out: &mut [i64],
    ) -> Option<()> {
        // No unary part is as long as a load, so each load has at least one whole.
        while !out.is_empty() {
            let (mut word, mut used) = (load(self.unary, self.unary_at), 0);
            let count = (word.count_ones() as usize).min(out.len());
            (count > 0).then_some(())?;
            for residual in out.split_off_mut(..count)? {
                let end = word.trailing_zeros();
                *residual = unzigzag(u64::from(end - used) << k | low_bits());
                (word, used) = (word & (word - 1), end + 1);
            }
            self.unary_at += used as usize;
        }
        Some(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn read_start(pack: &mut Unpacker, len: usize, out: &mut [i64]) -> Option<()> {
    let start = pack.residuals;
    let head @ Head { predictor, k, .. } = pack.next_head(len);
    let (first, low_at) = head.first(pack.low)?;

    let unread = len - out.len();
    let residuals = &mut out[predictor.unpredicted()..];
    if let Some(k) = k {
        pack.catch_up()?;
        let (low, mut at) = (pack.low, low_at);
        let mut next = || {
            at += k as usize;
            at - k as usize
        };
        match k {
            0 => pack.read_residuals(0, || 0, residuals),
            1..=LOAD_BITS => pack.read_residuals(k, || load(low, next()) & mask(k), residuals),
            _ => pack.read_residuals(k, || load_wide(low, next(), k), residuals),
        }?;
        pack.skipped = unread;
    } else {
        residuals.fill(0);
    }
    pack.for_each_exception(start..start + residuals.len(), |at, it| residuals[at] = it)?;

    out[..predictor.unpredicted()].fill(0);
    predictor.follow(
        first,
        out.iter_mut().map(|value| {
            let residual = *value;
            (value, residual)
        }),
        |value| value,
    );
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    pub fn packed(sequences: &[Vec<i64>]) -> Vec<u8> {
        let (mut packer, mut bytes) = (Packer::default(), Vec::new());
        sequences.iter().for_each(|values| packer.push(values));
        packer.finish(&mut bytes);
        bytes
    }

    /// A walk or noise of any magnitude, with some pauses and some wild values.
    pub fn sequence(rng: &mut StdRng) -> Vec<i64> {
        let (shift, len) = (rng.random_range(0..64), *[0, 1, 2, 3, 30, 300].choose(rng).unwrap());
        let [pauses, wild] = [(); 2].map(|()| *[0.0, 0.03, 0.5, 0.97].choose(rng).unwrap());
        let (walks, mut value) = (rng.random(), rng.random::<i64>() >> rng.random_range(0..64));
        let next = |_| {
            let step = if rng.random_bool(pauses) { 0 } else { rng.random::<i64>() >> shift };
            value = if walks { value.wrapping_add(step) } else { step };
            let extreme = *[i64::MIN, i64::MAX, rng.random()].choose(rng).unwrap();
            if rng.random_bool(wild / 4.0) { extreme } else { value }
        };
        (0..len).map(next).collect()
    }

    #[test]
    fn any_start_of_any_sequence_comes_back_whatever_was_skipped() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let sequences: Vec<_> = (0..8).map(|_| sequence(&mut rng)).collect();
            let bytes = packed(&sequences);
            let mut pack = Unpacker::new(&bytes).unwrap();
            for values in &sequences {
                let lens = [0, values.len(), rng.random_range(0..=values.len())];
                let mut out = vec![7; *lens.choose(&mut rng).unwrap()];
                pack.read_start(values.len(), &mut out).unwrap();
                assert_eq!(out, values[..out.len()]);
            }
        }
    }

    #[test]
    fn a_sequence_takes_about_the_bits_that_its_surprises_need() {
        let noise = |at: i64| at * at * 7919 % 13;
        for (case, value, most_bytes) in [
            ("a constant", &(|_| 5_000i64) as &dyn Fn(i64) -> i64, 10),
            ("a state that changes once", &|at| i64::from(at > 100), 10),
            ("a counter", &|at| 1_000_000 + 17 * at, 14),
            ("noise of four bits", &|at| 900 + noise(at), 180),
            ("the same with a spike", &|at| if at == 77 { 1 << 40 } else { noise(at) }, 200),
        ] {
            let bytes = packed(&[(0..300).map(value).collect()]).len();
            assert!(bytes <= most_bytes, "{case}: {bytes} bytes");
        }
    }
}
