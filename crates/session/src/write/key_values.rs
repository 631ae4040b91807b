//! Finds two rows that give one key different values, among any number of rows and in bounded memory.
//!
//! Each row leaves an entry of hashes. Entries are sorted and go to a temporary file in runs. At the end, the same
//! range of hashes is read from every run, one range at a time.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use trefoil_model::Result;

/// A hash of a row's key, its time, its number and a hash of its values, so that entries sort in that order.
type Entry = [u8; 32];
/// A run then takes 8 MiB.
const RUN_ENTRIES: usize = if cfg!(test) { 100 } else { 1 << 18 };
/// The first byte of an entry picks its range.
const RANGES: usize = 256;
const KEY_BYTES: usize = 16;

pub(super) struct KeyValues {
    folder: Arc<Path>,
    entries: Vec<Entry>,
    file: Option<File>,
    /// Where in the file each range of each run begins, and where its last ends.
    runs: Vec<Vec<u64>>,
}

impl KeyValues {
    /// Its file, if it needs one, is made in this folder.
    pub fn new(folder: Arc<Path>) -> Self {
        Self { folder, entries: Vec::new(), file: None, runs: Vec::new() }
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.runs.len() * RUN_ENTRIES + self.entries.len()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
    }

    /// Notes a row by its time, the hashes of its tags and its values, and its number.
    pub fn add(&mut self, (time, tags): (i64, u64), values: u128, row: usize) -> Result<()> {
        let key = tags ^ (time as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let words = [key, time as u64, row as u64, (values >> 64) as u64].map(u64::to_be_bytes);
        self.entries.push(words.as_flattened().try_into().expect("four words are an entry"));
        if self.entries.len() == RUN_ENTRIES { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> Result<()> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.folder), Ok)?;
        let file = self.file.insert(file);
        self.entries.sort_unstable();
        let first = file.stream_position()?;
        let start = |range| self.entries.partition_point(|it| usize::from(it[0]) < range);
        let starts = (0..=RANGES).map(|range| first + (start(range) * size_of::<Entry>()) as u64);
        self.runs.push(starts.collect());
        file.write_all(self.entries.as_flattened())?;
        self.entries.clear();
        Ok(())
    }

    /// Forgets all rows. Returns the number of the first that gives its key other values than an earlier one, and that one's.
    pub fn take_first_mismatch(&mut self) -> Result<Option<(usize, usize)>> {
        if self.file.is_none() {
            return Ok(first_mismatch(std::mem::take(&mut self.entries)));
        }
        self.spill()?;
        let (file, runs) =
            (self.file.take().expect("it has spilled"), std::mem::take(&mut self.runs));
        let mut found = Vec::new();
        for range in 0..RANGES {
            let mut entries = Vec::new();
            for starts in &runs {
                let (read, bytes) = (entries.len(), (starts[range + 1] - starts[range]) as usize);
                entries.resize(read + bytes / size_of::<Entry>(), Entry::default());
                file.read_exact_at(entries[read..].as_flattened_mut(), starts[range])?;
            }
            found.extend(first_mismatch(entries));
        }
        Ok(found.into_iter().min())
    }
}

fn first_mismatch(mut entries: Vec<Entry>) -> Option<(usize, usize)> {
    let word = |entry: &Entry, at: usize| u64::from_be_bytes(entry.as_chunks().0[at]);
    let (row, values) = (|it| word(it, 2) as usize, |it| word(it, 3));
    entries.sort_unstable();
    let of_keys = entries.chunk_by(|a, b| a[..KEY_BYTES] == b[..KEY_BYTES]);
    let mismatches = of_keys.filter_map(|all| {
        let other = all.iter().find(|it| values(it) != values(&all[0]))?;
        Some((row(other), row(&all[0])))
    });
    mismatches.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_may_repeat_only_with_its_values_however_far_apart() {
        for rows in [50, RUN_ENTRIES, 1234] {
            let mut seen = KeyValues::new(std::env::temp_dir().into());
            let add = |seen: &mut KeyValues, row: usize, values: usize| {
                seen.add(((row % 40 / 4) as i64, row as u64 % 4), (values as u128) << 64, row)
                    .unwrap();
            };
            (0..rows).for_each(|row| add(&mut seen, row, row % 40));
            assert_eq!(seen.take_first_mismatch().unwrap(), None);
            (0..rows)
                .for_each(|row| add(&mut seen, row, if row < rows - 2 { row % 40 } else { 99 }));
            assert_eq!(seen.take_first_mismatch().unwrap(), Some((rows - 2, (rows - 2) % 40)));
            assert_eq!(seen.len(), 0);
        }
    }
}
