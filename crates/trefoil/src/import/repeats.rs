//! Counts the rows of an import that replace values of earlier ones, in bounded memory.
//!
//! Each row leaves 72 bits of its key's hash: eight pick a bucket, and the rest are kept in it. Full buckets
//! go to a temporary file. At the end, one bucket at a time is sorted.

use std::fs::File;
use std::io::{Result, Seek, Write};
use std::os::unix::fs::FileExt;

/// A hash, and the number of the set of columns that its row has.
type Entry = [u8; 12];
/// All buckets together then take 48 MiB.
const BUCKET_ENTRIES: usize = if cfg!(test) { 4 } else { 1 << 14 };

#[derive(Clone, Default)]
struct Bucket {
    /// Where each earlier [`BUCKET_ENTRIES`] are in the file.
    spilled: Vec<u64>,
    entries: Vec<Entry>,
}

pub struct Repeats {
    buckets: Vec<Bucket>,
    file: Option<File>,
    /// The different sets of value columns that the files have had.
    column_sets: Vec<Vec<String>>,
    current: u32,
}

impl Repeats {
    pub fn new() -> Self {
        Self {
            buckets: vec![Bucket::default(); 256],
            file: None,
            column_sets: Vec::new(),
            current: 0,
        }
    }

    /// The rows from here on have these value columns.
    pub fn begin(&mut self, values: Vec<String>) {
        let known = self.column_sets.iter().position(|it| *it == values);
        self.current = known.unwrap_or(self.column_sets.len()) as u32;
        self.column_sets.extend(known.is_none().then_some(values));
    }

    pub fn add(&mut self, key: u128) -> Result<()> {
        let bucket = &mut self.buckets[(key >> 120) as usize];
        let mut entry = Entry::default();
        entry[..8].copy_from_slice(&(key as u64).to_le_bytes());
        entry[8..].copy_from_slice(&self.current.to_le_bytes());
        bucket.entries.push(entry);
        if bucket.entries.len() == BUCKET_ENTRIES {
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            let file = self.file.insert(file);
            bucket.spilled.push(file.stream_position()?);
            file.write_all(bucket.entries.as_flattened())?;
            bucket.entries.clear();
        }
        Ok(())
    }

    /// Rows of one key that have no value column in common replace nothing of each other.
    pub fn count(self) -> Result<u64> {
        let hash = |entry: &Entry| u64::from_le_bytes(*entry.first_chunk().expect("it has 12"));
        let set = |entry: &Entry| u32::from_le_bytes(*entry.last_chunk().expect("it has 12"));
        let overlap = |a: u32, b: u32| {
            let [ours, theirs] = [a, b].map(|it| &self.column_sets[it as usize]);
            a == b || ours.iter().any(|it| theirs.contains(it))
        };
        let mut count = 0;
        for bucket in &self.buckets {
            let mut entries = vec![Entry::default(); bucket.spilled.len() * BUCKET_ENTRIES];
            for (piece, &at) in entries.chunks_mut(BUCKET_ENTRIES).zip(&bucket.spilled) {
                let file = self.file.as_ref().expect("it has been written");
                file.read_exact_at(piece.as_flattened_mut(), at)?;
            }
            entries.extend(&bucket.entries);
            // Few keys come twice, so only those that share a slot are sorted.
            let mut slots = vec![0u8; (8 * entries.len()).next_power_of_two()];
            let mask = slots.len() - 1;
            let slot = |entry: &Entry| hash(entry) as usize & mask;
            entries.iter().map(slot).for_each(|at| slots[at] = slots[at].saturating_add(1));
            entries.retain(|entry| slots[slot(entry)] > 1);
            entries.sort_by_key(hash);
            for of_key in entries.chunk_by(|a, b| hash(a) == hash(b)).filter(|it| it.len() > 1) {
                let mut earlier = std::collections::BTreeSet::new();
                for set in of_key.iter().map(set) {
                    count += u64::from(earlier.iter().any(|&it| overlap(it, set)));
                    earlier.insert(set);
                }
            }
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn a_row_counts_if_it_shares_its_key_and_a_column_with_one_that_may_have_been_spilled() {
        let mut repeats = Repeats::new();
        let files = [("kw", 0..3000u32), ("wind", 0..4000), ("kw wind", 2900..4500), ("kw", 7..9)];
        for (columns, keys) in files {
            repeats.begin(columns.split(' ').map(String::from).collect());
            keys.for_each(|key| repeats.add(xxh3_128(&key.to_le_bytes())).unwrap());
        }
        assert!(repeats.file.is_some());
        assert_eq!(repeats.count().unwrap(), 1100 + 2);
    }
}
