//! Coded sequences that are kept apart from any pack, so that they can be put into another undecoded.
//!
//! ```text
//! record = head | bits of the unary parts | bytes of the exceptions | exceptions | unary parts | low bits
//! ```
//!
//! Each part begins at a whole byte, and exceptions are counted from the sequence's start.

use super::{Head, PREDICTORS, Packer, Unpacker};
use crate::bits::{LOAD_BITS, load, mask};
use crate::varint::{Cursor, put_unsigned};

const HEADER_BYTES: usize = 12;

/// Where a sequence is on its shelf. Whoever has it also knows its length, which is not zero.
#[derive(Clone, Copy, Debug)]
pub struct Shelved(u32);

/// Some sequences, which take under 4 GiB in all.
#[derive(Default)]
pub struct Shelf {
    bytes: Vec<u8>,
    packer: Packer,
}

/// A record's parts. The streams run on to the shelf's end, so that whole words can be loaded.
struct Record<'a> {
    /// As [`Packer::heads`] has them, in 16 bits each.
    head: &'a [u8; 4],
    exceptions: Cursor<'a>,
    unary: &'a [u8],
    unary_bits: usize,
    low: &'a [u8],
}

impl Shelf {
    /// The memory that its sequences take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Forgets them all, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// Codes a sequence.
    #[inline]
    pub fn code(&mut self, values: &[i64]) -> Shelved {
        let (at, Self { bytes, packer }) = (self.end(), self);
        packer.push(values);
        let head = packer.heads[0];
        bytes.extend(header(head, packer.unary.bits(), packer.exceptions.len()));
        for part in [&packer.exceptions, packer.unary.bytes(), packer.low.bytes()] {
            bytes.extend_from_slice(part);
        }
        packer.clear();
        at
    }

    /// Takes the next sequence of a pack, which has `len` values, unless it is malformed.
    #[inline]
    pub fn take(&mut self, pack: &mut Unpacker, len: usize) -> Option<Shelved> {
        let (at, bytes, start) = (self.end(), &mut self.bytes, pack.residuals);
        pack.catch_up()?;
        let (Head { predictor, k, width, low_at }, unary_at) = (pack.next_head(len), pack.unary_at);
        (width <= u64::BITS && k < Some(u64::BITS)).then_some(())?;
        pack.skipped = k.map_or(0, |_| pack.residuals - start);
        pack.catch_up()?;

        let record = bytes.len();
        bytes.extend([0; HEADER_BYTES]);
        let mut listed = start;
        while pack.exception < pack.residuals {
            let residual = pack.exceptions.unsigned()?;
            if pack.exception >= start {
                put_unsigned(bytes, (pack.exception - listed) as u64);
                put_unsigned(bytes, residual);
                listed = pack.exception + 1;
            }
            let next = |gap| pack.exception + 1 + gap;
            pack.exception = pack.exceptions.size().map_or(usize::MAX, next);
        }
        let head = [k.map_or(0, |k| k + 1) << 2 | predictor as u32, width];
        let header = header(head, pack.unary_at - unary_at, bytes.len() - record - HEADER_BYTES);
        bytes[record..][..HEADER_BYTES].copy_from_slice(&header);
        copy_bits(pack.unary, unary_at, pack.unary_at - unary_at, bytes);
        copy_bits(pack.low, low_at, pack.low_at - low_at, bytes);
        Some(at)
    }

    /// Fills `out` with a sequence of that length, unless it is malformed.
    #[inline]
    pub fn read(&self, sequence: Shelved, out: &mut [i64]) -> Option<()> {
        let Record { head, mut exceptions, unary, low, .. } = self.record(sequence);
        let heads = &self.bytes[sequence.0 as usize..];
        debug_assert!(heads.starts_with(head));
        let mut pack = Unpacker {
            heads,
            widths: [u16::BITS; 2],
            unary,
            low,
            head_at: 0,
            unary_at: 0,
            low_at: 0,
            skipped: 0,
            residuals: 0,
            exception: exceptions.size().unwrap_or(usize::MAX),
            exceptions,
        };
        pack.read_start(out.len(), out)
    }

    /// Adds a sequence of `len` values to a pack, just as if those were [pushed](Packer::push).
    #[inline]
    pub fn put(&self, sequence: Shelved, len: usize, packer: &mut Packer) {
        let Record { head, mut exceptions, unary, unary_bits, low } = self.record(sequence);
        let [code, width] =
            [0, 2].map(|at| u32::from(u16::from_le_bytes([head[at], head[at + 1]])));
        packer.heads.push([code, width]);
        let residuals = len - PREDICTORS[code as usize % 4].unpredicted();
        let k = (code >> 2).saturating_sub(1) as usize;
        packer.unary.put_stream(unary, unary_bits);
        packer.low.put_stream(low, width.saturating_sub(1) as usize + residuals * k);

        let mut listed = 0;
        while let Some((gap, residual)) = exceptions.size().zip(exceptions.unsigned()) {
            let since = std::mem::take(&mut packer.since_exception);
            put_unsigned(&mut packer.exceptions, (since + gap) as u64);
            put_unsigned(&mut packer.exceptions, residual);
            listed += gap + 1;
        }
        packer.since_exception += residuals - listed;
    }

    #[inline]
    fn end(&self) -> Shelved {
        Shelved(self.bytes.len().try_into().expect("a shelf is far below 4 GiB"))
    }

    #[inline(always)]
    fn record(&self, Shelved(at): Shelved) -> Record<'_> {
        let (header, rest) = self.bytes[at as usize..].split_at(HEADER_BYTES);
        let fields: &[[u8; 4]] = header.as_chunks().0;
        let [unary_bits, exceptions] = [1, 2].map(|at| u32::from_le_bytes(fields[at]) as usize);
        let (exceptions, unary) = rest.split_at(exceptions);
        let (head, low) = (&fields[0], &unary[unary_bits.div_ceil(8)..]);
        Record { head, exceptions: Cursor(exceptions), unary, unary_bits, low }
    }
}

#[inline(always)]
fn header([code, width]: [u32; 2], unary_bits: usize, exceptions: usize) -> [u8; HEADER_BYTES] {
    let fields = [code | width << u16::BITS, unary_bits as u32, exceptions as u32];
    let mut bytes = [0; HEADER_BYTES];
    bytes.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
    bytes
}

/// Appends some bits of a stream, and fills up their last byte with zeros.
#[inline(always)]
fn copy_bits(stream: &[u8], from: usize, bits: usize, out: &mut Vec<u8>) {
    for done in (0..bits).step_by(LOAD_BITS as usize) {
        let width = (bits - done).min(LOAD_BITS as usize);
        let end = out.len() + width.div_ceil(8);
        out.extend((load(stream, from + done) & mask(width as u32)).to_le_bytes());
        out.truncate(end);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::tests::{packed, sequence};
    use super::*;

    #[test]
    fn sequences_that_are_moved_make_the_same_pack_as_their_values() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let sequences: Vec<_> = (0..12).map(|_| sequence(&mut rng)).collect();
            let (bytes, mut shelf, mut kept) = (packed(&sequences), Shelf::default(), Vec::new());
            let mut pack = Unpacker::new(&bytes).unwrap();
            for values in sequences.iter().filter(|values| !values.is_empty()) {
                if rng.random() {
                    kept.push((shelf.take(&mut pack, values.len()).unwrap(), values.clone()));
                } else {
                    pack.skip(values.len());
                    kept.extend(rng.random::<bool>().then(|| (shelf.code(values), values.clone())));
                }
            }
            kept.shuffle(&mut rng);
            let (mut packer, mut moved) = (Packer::default(), Vec::new());
            for (at, values) in &kept {
                let mut back = vec![7; values.len()];
                shelf.read(*at, &mut back).unwrap();
                assert_eq!(back, *values);
                shelf.put(*at, values.len(), &mut packer);
            }
            packer.finish(&mut moved);
            assert_eq!(moved, packed(&Vec::from_iter(kept.into_iter().map(|it| it.1))));
        }
    }
}
