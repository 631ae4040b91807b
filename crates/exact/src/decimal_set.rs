//! Which short [decimals](crate::decimals) occur, as a bit for each code.
//!
//! Only the words that have any bit are listed. A counter takes a million values in an hour, which lie close together, and
//! are then stored and merged 32 at a time.

use serde::{Serialize, Serializer};

use crate::decimals::{decoded, ends_of, is_usual, recoded, with_codes};
use crate::entries::{self, Encoded, Entry};

/// A word has the codes that differ only in so many of their last bits.
const WORD_SHIFT: u32 = u32::BITS.ilog2();
/// A float tells apart all decimals whose codes are smaller than this.
const SHORT_CODES: i32 = 1 << 23;
/// Words are tidied once at least so many wait.
const WAITING: usize = 16 << 10;

#[derive(Clone, Debug)]
pub struct DecimalSet {
    places: u8,
    /// The first so many are tidy.
    words: Vec<Entry>,
    tidy: usize,
}

#[inline(always)]
fn either(a: u32, b: u32) -> u32 {
    a | b
}

#[inline(always)]
fn entry_of(code: i32) -> Entry {
    (code >> WORD_SHIFT, 1u32.wrapping_shl(code as u32))
}

fn codes_in((index, mut word): Entry) -> impl Iterator<Item = i32> {
    (0..word.count_ones()).map(move |_| {
        let bit = word.trailing_zeros();
        word &= word - 1;
        index << WORD_SHIFT | bit as i32
    })
}

impl DecimalSet {
    /// That of some values, unless there are none or one is no short decimal. Nor is -0.
    pub fn of(values: &[f64]) -> Option<Self> {
        with_codes(values, Self::between)
    }

    /// That of at least one code.
    pub fn of_codes(places: u8, codes: &[i32]) -> Self {
        Self::between(places, codes, ends_of(codes))
    }

    fn between(places: u8, codes: &[i32], ends: [i32; 2]) -> Self {
        match entries::of_each(codes, ends.map(|it| it >> WORD_SHIFT), entry_of, either) {
            Some(words) => Self { places, tidy: words.len(), words },
            None => Self { places, tidy: 0, words: codes.iter().copied().map(entry_of).collect() },
        }
    }

    pub fn decode(encoded: Encoded) -> Self {
        Self { places: encoded.places, words: encoded.list(), tidy: encoded.len() }
    }

    /// All of some that have the same places, if they are near enough to be joined straight from their bytes.
    pub fn of_all(all: &[Encoded]) -> Option<Self> {
        let words = entries::of_encoded(all, either)?;
        Some(Self { places: all[0].places, tidy: words.len(), words })
    }

    fn codes(&self) -> impl Iterator<Item = i32> {
        self.words.iter().copied().flat_map(codes_in)
    }

    /// Some may come more than once.
    pub fn values(&self) -> impl Iterator<Item = f64> {
        self.codes().map(|code| decoded(code, self.places))
    }

    /// Takes in another and says so, unless its codes would grow too large.
    pub fn merge(&mut self, other: &Self) -> bool {
        let places = self.places.max(other.places);
        let words_of = |of: &Self| -> Option<Vec<Entry>> {
            of.codes().map(|code| recoded(code, places - of.places).map(entry_of)).collect()
        };
        let mut merge = || {
            if self.places < places {
                *self = Self { places, words: words_of(self)?, tidy: 0 };
            }
            match other.places < places {
                true => self.words.extend(words_of(other)?),
                false => self.words.extend_from_slice(&other.words),
            }
            Some(())
        };
        let is_merged = merge().is_some();
        if self.words.len() - self.tidy >= self.tidy.max(WAITING) {
            self.tidy();
        }
        is_merged
    }

    pub fn is_tidy(&self) -> bool {
        self.tidy == self.words.len()
    }

    pub fn tidy(&mut self) {
        entries::tidy(&mut self.words, self.tidy, either);
        self.tidy = self.words.len();
        self.words.shrink_to(2 * self.tidy);
    }

    /// How many values it has, unless two of its codes may stand for one. It is tidy.
    pub fn count(&self) -> Option<usize> {
        let short = -SHORT_CODES >> WORD_SHIFT..SHORT_CODES >> WORD_SHIFT;
        let long = self.words.iter().copied().filter(|it| !short.contains(&it.0));
        let are_different = long.flat_map(codes_in).all(|code| is_usual(code, self.places));
        are_different.then(|| self.words.iter().map(|it| it.1.count_ones() as usize).sum())
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.words.capacity() * size_of::<Entry>()
    }
}

/// It is tidy.
impl Serialize for DecimalSet {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        entries::serialize(self.places, &self.words, to)
    }
}
