//! The small pieces that files are made of: variable-length integers and sections of bytes.
//!
//! Reading returns `None` where the bytes make no sense. Whoever knows which file they came from
//! turns that into an error.

use std::cell::RefCell;
use std::ops::Range;

use zstd::bulk::{Compressor, Decompressor};

/// Below this, a compressed frame's own header eats the saving.
const MIN_COMPRESSED: usize = 64;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    // Setting up a context costs more than compressing a block with it.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends an integer, seven bits to a byte.
#[inline]
pub fn put_unsigned(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Appends an integer that may be negative, as its [`zigzag`].
#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_unsigned(out, zigzag(value));
}

/// Numbers the integers from zero outwards.
#[inline]
pub fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// Undoes [`zigzag`].
#[inline]
pub fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Appends numbers in one width, so that any can be read without the others.
pub fn put_numbers(out: &mut Vec<u8>, numbers: &[u32]) {
    let base = numbers.iter().copied().min().unwrap_or(0);
    let spread = numbers.iter().fold(0, |all, number| all | (number - base));
    let width = (u32::BITS - spread.leading_zeros()).div_ceil(8) as usize;
    out.push(width as u8);
    put_unsigned(out, base.into());
    numbers.iter().for_each(|number| out.extend(&(number - base).to_le_bytes()[..width]));
}

/// What [`put_numbers`] wrote: the least, and by how much each exceeds it.
#[derive(Clone, Copy)]
pub struct Numbers<'a> {
    base: u32,
    width: usize,
    bytes: &'a [u8],
}

impl Numbers<'_> {
    /// As many zeros as are asked for.
    pub const ZEROS: Self = Self { base: 0, width: 0, bytes: &[] };

    /// The number at a position.
    #[inline]
    pub fn get(self, at: usize) -> u32 {
        self.base.wrapping_add(match self.width {
            1 => self.bytes[at].into(),
            width => {
                let bytes = self.bytes[at * width..][..width].iter();
                bytes.rev().fold(0, |number, &byte| number << 8 | u32::from(byte))
            }
        })
    }

    /// The sum of the numbers at some positions.
    #[inline]
    pub fn sum(self, some: Range<usize>) -> usize {
        if self.width != 1 {
            return some.map(|at| self.get(at) as usize).sum();
        }
        let excess: u32 = self.bytes[some.clone()].iter().map(|&byte| u32::from(byte)).sum();
        excess as usize + some.len() * self.base as usize
    }
}

/// Appends bytes that a reader can step over.
pub fn put_section(out: &mut Vec<u8>, bytes: &[u8]) {
    put_unsigned(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// Appends a section, compressed if that makes it smaller.
pub fn put_compressed(out: &mut Vec<u8>, bytes: &[u8]) {
    let compressed = (bytes.len() >= MIN_COMPRESSED)
        .then(|| COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes).ok()))
        .flatten()
        .filter(|compressed| compressed.len() < bytes.len());
    put_unsigned(out, bytes.len() as u64);
    put_section(out, compressed.as_deref().unwrap_or(bytes));
}

/// Bytes that are yet to be read.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    /// Reads one byte.
    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// Reads so many bytes.
    #[inline]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    /// Reads what [`put_unsigned`] wrote.
    #[inline(always)]
    pub fn unsigned(&mut self) -> Option<u64> {
        let (mut value, mut shift) = (0, 0);
        loop {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f).checked_shl(shift)?;
            if byte < 0x80 {
                return Some(value);
            }
            shift += 7;
        }
    }

    /// Reads what [`put_signed`] wrote.
    #[inline(always)]
    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(unzigzag)
    }

    /// A count or a position. None is anywhere near 2^32.
    #[inline]
    pub fn size(&mut self) -> Option<usize> {
        u32::try_from(self.unsigned()?).ok().map(|size| size as usize)
    }

    /// The length of some bytes, which may be any that was written.
    #[inline]
    fn length(&mut self) -> Option<usize> {
        usize::try_from(self.unsigned()?).ok()
    }

    /// Reads what [`put_section`] wrote.
    #[inline]
    pub fn section(&mut self) -> Option<&'a [u8]> {
        let len = self.length()?;
        self.bytes(len)
    }

    /// Reads what [`put_numbers`] wrote.
    #[inline]
    pub fn numbers(&mut self, count: usize) -> Option<Numbers<'a>> {
        let (width, base) = (self.byte().filter(|&width| width <= 4)?.into(), self.size()? as u32);
        Some(Numbers { base, width, bytes: self.bytes(width * count)? })
    }

    /// Steps over what [`put_compressed`] wrote, leaving the choice to expand it for later.
    #[inline]
    pub fn compressed(&mut self) -> Option<Compressed<'a>> {
        Some(Compressed { len: self.length()?, stored: self.section()? })
    }
}

/// A section that may be compressed.
#[derive(Clone, Copy)]
pub struct Compressed<'a> {
    len: usize,
    stored: &'a [u8],
}

impl<'a> Compressed<'a> {
    /// The original bytes, in `scratch` if they need a place.
    pub fn expand<'b>(self, scratch: &'b mut Vec<u8>) -> Option<Cursor<'b>>
    where
        'a: 'b,
    {
        if self.stored.len() == self.len {
            return Some(Cursor(self.stored));
        }
        // The frame says its length too. A wrong one must not be given its memory.
        let framed = zstd::zstd_safe::get_frame_content_size(self.stored).ok()??;
        (framed == self.len as u64).then_some(())?;
        scratch.clear();
        scratch.try_reserve(self.len).ok()?;
        let len = DECOMPRESSOR.with_borrow_mut(|d| d.decompress_to_buffer(self.stored, scratch));
        (len.ok()? == self.len).then_some(Cursor(scratch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The zeros are never touched, and so take no memory.
    #[test]
    fn a_section_may_be_longer_than_4_gib() {
        let (len, mut head) = ((1 << 32) + 5, Vec::new());
        put_unsigned(&mut head, len as u64);
        put_unsigned(&mut head, len as u64);
        let mut bytes = vec![0; head.len() + len];
        bytes[..head.len()].copy_from_slice(&head);
        let section = Cursor(&bytes).compressed().unwrap();
        assert_eq!(section.expand(&mut Vec::new()).unwrap().0.len(), len);
    }
}
