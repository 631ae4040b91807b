//! Splitting a statement's rows by partition. Rows keep their order, which decides among those of one key.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;

use super::{Nulls, Rows, TagColumn, is_all_null};
use crate::{ColumnRole, ShardKey, ShardMap, Table, TimeRange};

impl Rows {
    /// The windows that the rows fall in, oldest first. The table must accept their times.
    pub fn windows(&self, table: &Table) -> Vec<TimeRange> {
        let mut windows = BTreeMap::new();
        let mut current: Option<TimeRange> = None;
        for &time in &self.times {
            if !current.is_some_and(|window| window.contains(time)) {
                let window = *current.insert(table.window_of(time));
                windows.insert(window.first, window);
            }
        }
        windows.into_values().collect()
    }

    /// The rows of each partition, by its window's first microsecond and its shard.
    /// `shards_of` gives the number of shards and the map of the window that starts at a given time.
    pub fn split<'a>(
        self,
        table: &Table,
        shards_of: impl Fn(i64) -> (u32, &'a ShardMap),
    ) -> Vec<((i64, u32), Self)> {
        let tag = |column: &usize| match table.role(*column) {
            ColumnRole::Tag(tag) => &self.tags[tag],
            _ => unreachable!("only tags pick a shard"),
        };
        let key_at = |columns: &[usize], row: usize| {
            let tags = columns.iter().map(tag);
            ShardKey::of(tags.map(|tag| &tag.dictionary[tag.codes[row] as usize]))
        };
        let shard_by: Vec<&TagColumn> = table.shard_by.iter().map(tag).collect();

        let mut partitions: BTreeMap<(i64, u32), Vec<Range<u32>>> = BTreeMap::new();
        // Where each tag next changes.
        let (mut start, mut changes) = (0, vec![0; shard_by.len()]);
        while start < self.len() {
            for (change, tag) in changes.iter_mut().zip(&shard_by) {
                if *change == start {
                    *change += tag.run_at(start);
                }
            }
            let window = table.window_of(self.times[start]);
            let ((shards, map), key) = (shards_of(window.first), key_at(&table.shard_by, start));
            let mut end = changes.iter().copied().min().unwrap_or(self.len());
            if map.is_split(key) {
                let differs = |row: &usize| {
                    map.split_by.iter().map(tag).any(|tag| tag.codes[*row] != tag.codes[start])
                        || !window.contains(self.times[*row])
                };
                end = (start..end).find(differs).unwrap_or(end);
            }
            let times = &self.times[start..end];
            let end = start + times.iter().take_while(|&&time| window.contains(time)).count();
            let shard = map.shard(key, || key_at(&map.split_by, start), shards);
            partitions.entry((window.first, shard)).or_default().push(start as u32..end as u32);
            start = end;
        }

        if let (1, Some(&only)) = (partitions.len(), partitions.keys().next()) {
            return vec![(only, self)];
        }
        partitions.into_iter().map(|(partition, rows)| (partition, self.take(rows))).collect()
    }

    /// Some consecutive rows.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        self.take(std::iter::once(rows.start as u32..rows.end as u32).collect())
    }

    fn take(&self, ranges: Vec<Range<u32>>) -> Self {
        self.select(ranges.into_iter().flatten().collect())
    }

    /// The rows at these positions.
    pub fn select(&self, rows: Vec<u32>) -> Self {
        let times = rows.iter().map(|&row| self.times[row as usize]).collect();
        let tags = self.tags.iter().map(|tag| tag.take(&rows)).collect();
        let rounded = self.rounded.select(&rows);
        let (mut nulls, rows) = (Nulls::new(rows.len()), UInt32Array::from(rows));
        let value = |array: &ArrayRef| -> ArrayRef {
            if is_all_null(array) {
                return nulls.of(array.data_type());
            }
            let taken = take(array, &rows, None).expect("the rows are in range");
            // Views would otherwise drag the other partitions' text into this one's log.
            match taken.as_string_view_opt() {
                Some(texts) => std::sync::Arc::new(texts.gc()),
                None => taken,
            }
        };
        let values = self.values.iter().map(value).collect();
        Self { times, tags, values, on_conflict: self.on_conflict.clone(), rounded }
    }
}

impl TagColumn {
    /// These rows, with a dictionary of only what they use.
    fn take(&self, rows: &[u32]) -> Self {
        let mut dictionary = Vec::new();
        let mut recoded = vec![None; self.dictionary.len()];
        let code = |&row: &u32| {
            let old = self.codes[row as usize] as usize;
            *recoded[old].get_or_insert_with(|| {
                dictionary.push(self.dictionary[old].clone());
                dictionary.len() as u32 - 1
            })
        };
        Self { codes: rows.iter().map(code).collect(), dictionary }
    }
}
