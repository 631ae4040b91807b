//! Numbers the groups of some keys, one key at a time: a group is a group of the earlier keys, and one more word.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use foldhash::HashMap;

use super::names::Names;
use super::words;

const RECENT_BITS: u32 = 9;
/// No batch leaves so many groups.
const NO_GROUP: u32 = u32::MAX;

/// Groups, numbered from zero in the order in which they were first met. Floats are told apart by their bits.
pub(super) struct Keys(Vec<Level>);

/// Twice the group of the earlier keys, with one more if this key is null, and otherwise its word.
type Entry = (u32, i64);

struct Level {
    names: Names,
    entries: Vec<Entry>,
    numbers: HashMap<Entry, u32>,
    /// Neighbouring rows have few groups, which are found here without a search.
    recent: Box<[(Entry, u32); 1 << RECENT_BITS]>,
}

impl Keys {
    /// For at least one key.
    pub fn new(count: usize) -> Self {
        let level = |_| {
            let (names, entries, numbers) = Default::default();
            Level { names, entries, numbers, recent: Box::new([((NO_GROUP, 0), 0); _]) }
        };
        Self((0..count).map(level).collect())
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |level| level.entries.len())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |it: &Level| {
            it.names.bytes()
                + size_of::<Entry>() * it.entries.capacity()
                + size_of::<(Entry, u32)>() * it.numbers.capacity()
        };
        self.0.iter().map(bytes).sum()
    }

    /// The group of each row, given an array for each key, which is [ordered](words::is_ordered).
    pub fn learn(&mut self, keys: &[ArrayRef]) -> Result<Vec<usize>> {
        let mut groups = vec![0; keys[0].len()];
        for (level, key) in self.0.iter_mut().zip(keys) {
            if let Some(floats) = key.as_primitive_opt::<Float64Type>() {
                level.refine(
                    &mut groups,
                    key,
                    floats.values().iter().map(|it| it.to_bits() as i64),
                );
            } else if words::has_names(key) {
                let numbers = level.names.learn(key);
                level.refine(&mut groups, key, numbers.into_iter().map(i64::from));
            } else {
                level.refine(&mut groups, key, words::of_integers(key)?.iter().copied());
            }
        }
        Ok(groups)
    }

    /// A column for each key, which has that type, with a row for each group.
    pub fn to_columns(&self, types: &[&DataType]) -> Result<Vec<ArrayRef>> {
        let (mut groups, mut columns) = (Vec::from_iter(0..self.len() as u32), Vec::new());
        for (level, &ty) in self.0.iter().zip(types).rev() {
            let word = |group: &mut u32| {
                let (earlier, word) = level.entries[*group as usize];
                *group = earlier / 2;
                (earlier % 2 == 0).then_some(word)
            };
            let words = Int64Array::from_iter(groups.iter_mut().map(word));
            columns.push(match ty {
                DataType::Utf8View => take(&level.names.to_array(), &words, None)?,
                DataType::Float64 => {
                    Arc::<Float64Array>::new(words.unary(|it| f64::from_bits(it as u64)))
                }
                _ => cast(&words, ty)?,
            });
        }
        columns.reverse();
        Ok(columns)
    }
}

impl Level {
    fn refine(&mut self, groups: &mut [usize], key: &ArrayRef, words: impl Iterator<Item = i64>) {
        let rows = groups.iter_mut().zip(words);
        let Some(nulls) = key.nulls().filter(|nulls| nulls.null_count() > 0) else {
            return rows.for_each(|(group, word)| *group = self.number((2 * *group as u32, word)));
        };
        for ((group, word), is_valid) in rows.zip(nulls) {
            *group =
                self.number((2 * *group as u32 + u32::from(!is_valid), word * i64::from(is_valid)));
        }
    }

    #[inline(always)]
    fn number(&mut self, entry: Entry) -> usize {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let word = entry.1 as u64;
        let mixed = (word ^ word >> 32).wrapping_add(u64::from(entry.0) << 20).wrapping_mul(ODD);
        let slot = (mixed >> (u64::BITS - RECENT_BITS)) as usize;
        if self.recent[slot].0 != entry {
            self.recent[slot] = (entry, self.search(entry));
        }
        self.recent[slot].1 as usize
    }

    #[inline(never)]
    fn search(&mut self, entry: Entry) -> u32 {
        *self.numbers.entry(entry).or_insert_with(|| {
            self.entries.push(entry);
            self.entries.len() as u32 - 1
        })
    }
}
