//! Writing and reading streams of bits, a word at a time.

/// The most bits that one load yields, wherever in a byte they begin.
pub const LOAD_BITS: u32 = 56;

/// How many bits a value needs.
#[inline(always)]
pub fn bits_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// So many of the lowest bits.
#[inline(always)]
pub fn mask(bits: u32) -> u64 {
    !u64::MAX.unbounded_shl(bits)
}

/// A stream of bits, the lowest of each byte first.
#[derive(Default)]
pub struct BitWriter {
    /// Longer than the stream, since whole words are stored.
    buffer: Vec<u8>,
    len: usize,
}

impl BitWriter {
    /// Appends values, each with its width, which is at most [`LOAD_BITS`].
    #[inline(always)]
    pub fn put_all(&mut self, values: impl ExactSizeIterator<Item = (u64, u32)>) {
        let (mut at, mut used) = (self.len / 8, self.len as u32 % 8);
        if self.buffer.len() < at + 8 * (values.len() + 1) {
            self.buffer.resize(2 * (at + 8 * (values.len() + 1)), 0);
        }
        let buffer = &mut self.buffer[..];
        let mut word = u64::from(buffer[at]) & mask(used);
        for (value, width) in values {
            word |= value << used;
            buffer[at..at + 8].copy_from_slice(&word.to_le_bytes());
            used += width;
            (at, word, used) = (at + used as usize / 8, word >> (used & 56), used % 8);
        }
        self.len = at * 8 + used as usize;
    }

    /// Appends a value of at most [`LOAD_BITS`] bits.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        self.put_all(std::iter::once((value, width)));
    }

    /// The same for any width.
    #[inline(always)]
    pub fn put_wide(&mut self, value: u64, width: u32) {
        self.put(value & mask(LOAD_BITS), width.min(LOAD_BITS));
        if width > LOAD_BITS {
            self.put(value >> LOAD_BITS, width - LOAD_BITS);
        }
    }

    /// Appends the first so many bits of a stream.
    #[inline(always)]
    pub fn put_stream(&mut self, stream: &[u8], bits: usize) {
        self.put_all((0..bits).step_by(LOAD_BITS as usize).map(|done| {
            let width = (bits - done).min(LOAD_BITS as usize) as u32;
            (load(stream, done) & mask(width), width)
        }));
    }

    /// How many have been written.
    #[inline]
    pub fn bits(&self) -> usize {
        self.len
    }

    /// What has been written.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.len.div_ceil(8)]
    }

    /// Starts again, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.len = 0;
    }
}

/// At least [`LOAD_BITS`] of a stream from a position on, with zeros beyond its end.
#[inline(always)]
pub fn load(stream: &[u8], bit: usize) -> u64 {
    #[cold]
    fn load_end(stream: &[u8], at: usize) -> u64 {
        stream.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }

    let whole = stream.get(bit / 8..bit / 8 + 8).and_then(|bytes| bytes.try_into().ok());
    whole.map_or_else(|| load_end(stream, bit / 8), u64::from_le_bytes) >> (bit % 8)
}

/// The `width` bits from `bit` on, which may be up to 64.
#[inline(always)]
pub fn load_wide(stream: &[u8], bit: usize, width: u32) -> u64 {
    let mut word = load(stream, bit);
    if width > LOAD_BITS {
        word = word & mask(LOAD_BITS) | load(stream, bit + LOAD_BITS as usize) << LOAD_BITS;
    }
    word & mask(width)
}
