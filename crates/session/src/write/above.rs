//! The key of the row above, as it was written.
//!
//! A row mostly begins as the one above did, with its time and its broader tags. Those bytes are compared in one go,
//! and their fields are repeated without being read.

/// The first fields of a row.
#[derive(Default)]
pub(super) struct Above {
    bytes: Vec<u8>,
    /// Where each ends, with whatever shows that it does.
    ends: Vec<usize>,
}

impl Above {
    /// Keeps only the fields that `row` begins with too. Returns their number, and where the last of them ends.
    #[inline]
    pub fn keep_those_of(&mut self, row: &[u8]) -> (usize, Option<usize>) {
        let same = common_prefix(&self.bytes, row);
        while self.ends.pop_if(|end| *end > same).is_some() {}
        (self.ends.len(), self.ends.last().copied())
    }

    /// Notes where a field of the current row ends, unless one before it has not been noted.
    #[inline]
    pub fn note(&mut self, position: usize, end: usize) {
        if position == self.ends.len() {
            self.ends.push(end);
        }
    }

    /// Takes the row whose fields have been noted.
    #[inline]
    pub fn finish(&mut self, row: &[u8]) {
        self.bytes.clear();
        self.bytes.extend_from_slice(&row[..self.ends.last().copied().unwrap_or(0)]);
    }

    /// Has the next row repeat nothing.
    pub fn clear(&mut self) {
        self.ends.clear();
    }
}

/// How many bytes the two begin with in common.
#[inline]
fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let mut same = 0;
    for (&a, &b) in words {
        let differences = u64::from_le_bytes(a) ^ u64::from_le_bytes(b);
        if differences != 0 {
            return same + differences.trailing_zeros() as usize / 8;
        }
        same += 8;
    }
    same + a[same..].iter().zip(&b[same..]).take_while(|(a, b)| a == b).count()
}

/// The place of the first of these `marks`, or else the length. Fields are too short to repay the start of `memchr`.
#[inline(always)]
pub(super) fn find<const N: usize>(bytes: &[u8], marks: [u8; N]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    let (words, rest) = bytes.as_chunks::<8>();
    for (at, &word) in words.iter().enumerate() {
        // The lowest bit that is set is exact. A borrow can only set higher ones in error.
        let zeros = |mark: u8| {
            let others = u64::from_le_bytes(word) ^ (ONES * u64::from(mark));
            others.wrapping_sub(ONES) & !others
        };
        let found = marks.into_iter().fold(0, |all, mark| all | zeros(mark)) & (ONES << 7);
        if found != 0 {
            return 8 * at + found.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + rest.iter().position(|byte| marks.contains(byte)).unwrap_or(rest.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_mark_is_found_where_a_plain_search_finds_it(
            bytes in prop::collection::vec(prop::sample::select(b"\0\x01+,-\n\x0b\x80\xac\xff".to_vec()), 0..30),
        ) {
            let plainly = bytes.iter().position(|byte| b",\n".contains(byte));
            prop_assert_eq!(super::find(&bytes, *b",\n"), plainly.unwrap_or(bytes.len()));
        }
    }
}
