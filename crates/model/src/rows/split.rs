//! Splitting a statement's rows by partition. Rows keep their order, which decides among those of one key.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;

use super::{Nulls, Rows, is_all_null};
use crate::{ColumnRole, ShardKey, ShardMap, Table, TimeRange, place_of_tag};

impl Rows {
    /// Whether these and the `next` can be [joined](Self::join).
    pub fn can_join(&self, next: &Self) -> bool {
        let types =
            |rows: &Self| Vec::from_iter(rows.values.iter().map(|it| it.data_type().clone()));
        self.on_conflict == next.on_conflict
            && types(self) == types(next)
            && self.keys.tags.len() == next.keys.tags.len()
            && self.rounded.is_empty()
            && next.rounded.is_empty()
    }

    /// The rows of one or more pieces, in turn.
    pub fn join(mut pieces: Vec<Self>) -> crate::Result<Self> {
        if pieces.len() == 1 {
            return Ok(pieces.remove(0));
        }
        let tag = |tag| {
            let (mut known, mut dictionary, mut codes) =
                (std::collections::HashMap::new(), Vec::new(), Vec::new());
            for value in pieces.iter().flat_map(|it| it.keys.rows().map(|at| it.keys.tag(tag, at)))
            {
                codes.push(*known.entry(value).or_insert_with(|| {
                    dictionary.push(value.clone());
                    dictionary.len() as u32 - 1
                }));
            }
            super::TagColumn { dictionary, codes }
        };
        let value = |value: usize| {
            arrow::compute::concat(&Vec::from_iter(pieces.iter().map(|it| &*it.values[value])))
                .map_err(|error| crate::ErrorKind::Internal.error(error.to_string()))
        };
        let times = Vec::from_iter(pieces.iter().flat_map(|it| it.keys.times_of_rows()));
        let keys = super::Keys::new(&times, (0..pieces[0].keys.tags.len()).map(tag).collect());
        let values = (0..pieces[0].values.len()).map(value).collect::<crate::Result<_>>()?;
        Ok(Self { on_conflict: pieces[0].on_conflict.clone(), ..Self::new(keys, values) })
    }

    /// The windows that the rows fall in, oldest first, given the window of each time.
    pub fn windows(&self, window_of: impl Fn(i64) -> TimeRange) -> Vec<TimeRange> {
        let mut windows = BTreeMap::new();
        let mut current: Option<TimeRange> = None;
        for &time in &self.keys.times {
            if !current.is_some_and(|window| window.contains(time)) {
                let window = *current.insert(window_of(time));
                windows.insert(window.first, window);
            }
        }
        windows.into_values().collect()
    }

    /// The rows of each partition, by its window's first microsecond and its shard.
    /// `window_of` gives the bounds, the number of shards and the map of the window that holds a time.
    pub fn split<'a>(
        self,
        table: &Table,
        window_of: impl Fn(i64) -> (TimeRange, u32, &'a ShardMap),
    ) -> Vec<((i64, u32), Self)> {
        let (keys, mut partitions) = (&self.keys, BTreeMap::<_, Vec<Range<u32>>>::new());
        let tag = |column: &usize| match table.role(*column) {
            ColumnRole::Tag(tag) => place_of_tag(tag, table.tags.len(), keys.tags.len())
                .expect("no added tag picks a shard"),
            _ => unreachable!("only tags pick a shard"),
        };
        let key_at = |columns: &[usize], place| {
            ShardKey::of(columns.iter().map(|column| keys.tag(tag(column), place)))
        };
        // The tags that picked the last row's partition, each with its code there.
        let (mut picked_by, mut place) = (Vec::new(), (0, 0));
        while place.1 < self.len() {
            let (window, shards, map) = window_of(keys.times[place.0]);
            let key = key_at(&table.shard_by, place);
            let shard = map.shard(key, || key_at(&map.split_by, place), shards);
            let split_by = if map.is_split(key) { &map.split_by[..] } else { &[] };
            picked_by.clear();
            picked_by.extend(
                table.shard_by.iter().chain(split_by).map(tag).map(|it| (it, keys.code(it, place))),
            );
            let (start, is_by_row) = (place.1, picked_by.iter().any(|&(tag, _)| keys.is_last(tag)));
            while place.1 < self.len()
                && window.contains(keys.times[place.0])
                && picked_by.iter().all(|&(tag, code)| keys.code(tag, place) == code)
            {
                let end = keys.ends[place.0] as usize;
                place = if is_by_row && place.1 + 1 < end {
                    (place.0, place.1 + 1)
                } else {
                    (place.0 + 1, end)
                };
            }
            partitions.entry((window.first, shard)).or_default().push(start as u32..place.1 as u32);
        }

        if let (1, Some(&only)) = (partitions.len(), partitions.keys().next()) {
            return vec![(only, self)];
        }
        partitions.into_iter().map(|(partition, rows)| (partition, self.take(&rows))).collect()
    }

    /// Some consecutive rows.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        self.take(std::slice::from_ref(&(rows.start as u32..rows.end as u32)))
    }

    /// The rows at these positions.
    pub fn select(&self, rows: Vec<u32>) -> Self {
        let ranges = rows.chunk_by(|row, next| row + 1 == *next);
        self.take(&Vec::from_iter(ranges.map(|rows| rows[0]..rows[0] + rows.len() as u32)))
    }

    fn take(&self, ranges: &[Range<u32>]) -> Self {
        let (keys, mut rows) = (self.keys.take(ranges), Vec::new());
        ranges.iter().for_each(|range| rows.extend(range.clone()));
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
        Self { keys, values, on_conflict: self.on_conflict.clone(), rounded }
    }
}
