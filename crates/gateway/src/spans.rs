//! Copies short pieces of one text, by moves of a fixed length. A call of `memcpy` would cost several times as much.

/// What one move takes. Both the text and the place that it is copied to need so many spare bytes at their ends.
pub(crate) const SLACK: usize = 32;

/// Where a piece lies in its text.
#[derive(Clone, Copy, Default)]
pub(crate) struct Span {
    pub start: u32,
    pub length: u32,
}

impl Span {
    pub fn of(bytes: std::ops::Range<usize>) -> Self {
        let end = u32::try_from(bytes.end).expect("no row comes near 4 GiB");
        Self { start: bytes.start as u32, length: end - bytes.start as u32 }
    }

    /// Copies it to `out[at..]`, and returns where it ends there. What lies behind that is spoilt.
    #[inline(always)]
    pub fn copy(self, text: &[u8], out: &mut [u8], at: usize) -> usize {
        let (start, length) = (self.start as usize, self.length as usize);
        if length <= SLACK {
            let piece: [u8; SLACK] = text[start..start + SLACK].try_into().expect("it is as long");
            *out[at..].first_chunk_mut().expect("there is slack") = piece;
        } else {
            out[at..at + length].copy_from_slice(&text[start..start + length]);
        }
        at + length
    }
}
