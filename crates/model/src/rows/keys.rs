//! The times and tags of some rows.
//!
//! A machine sends its readings one after another, all with one time. Consecutive rows like that, which differ only in
//! their last tag, are a *burst*. Its time and its other tags are kept, checked, routed and looked up once.

use std::borrow::Cow;
use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Tag;
use crate::place_of_tag;

/// One tag of many rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TagColumn {
    /// Distinct values, in no particular order.
    pub dictionary: Vec<Tag>,
    /// Positions in the dictionary.
    pub codes: Vec<u32>,
}

/// The keys of some rows, in bursts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keys {
    /// The row at which each burst ends. None is empty.
    pub ends: Vec<u32>,
    /// That of each burst.
    pub times: Vec<i64>,
    /// One column for each of [`Table::tags`](crate::Table::tags). The last has a code for each row, and the
    /// others one for each burst.
    pub tags: Vec<TagColumn>,
}

impl Keys {
    /// From a time and a code of each tag for each row. It has as many rows as the shortest of those.
    pub fn new(times: &[i64], mut tags: Vec<TagColumn>) -> Self {
        let len = tags.iter().map(|tag| tag.codes.len()).fold(times.len(), usize::min);
        tags.iter_mut().for_each(|tag| tag.codes.truncate(len));
        let (mut breaks, stem) = (Breaks::new(len), tags.len().saturating_sub(1));
        breaks.add(times);
        tags[..stem].iter().for_each(|tag| breaks.add(&tag.codes));
        let starts = breaks.starts();
        for tag in &mut tags[..stem] {
            tag.codes = starts.iter().map(|&row| tag.codes[row as usize]).collect();
        }
        let times = starts.iter().map(|&row| times[row as usize]).collect();
        Self { ends: ends_of(&starts, len).collect(), times, tags }
    }

    /// The number of rows.
    #[inline]
    pub fn len(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Whether its parts fit one another, as they do unless it is damaged.
    pub fn is_sound(&self) -> bool {
        let fits = |(at, tag): (usize, &TagColumn)| {
            let (bound, len) = (tag.dictionary.len() as u32, tag.codes.len());
            len == if self.is_last(at) { self.len() } else { self.ends.len() }
                && tag.codes.iter().fold(true, |all, &code| all & (code < bound))
        };
        self.times.len() == self.ends.len()
            && self.ends.first() != Some(&0)
            && self.ends.is_sorted_by(|end, next| end < next)
            && self.tags.iter().enumerate().all(fits)
    }

    #[inline]
    pub(super) fn is_last(&self, tag: usize) -> bool {
        tag + 1 == self.tags.len()
    }

    /// The rows of a burst.
    #[inline]
    pub fn rows_of(&self, burst: usize) -> Range<usize> {
        burst.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
            ..self.ends[burst] as usize
    }

    /// Each row, as its burst and its position.
    pub fn rows(&self) -> impl Iterator<Item = (usize, usize)> + '_ {
        (0..self.ends.len()).flat_map(|burst| self.rows_of(burst).map(move |row| (burst, row)))
    }

    /// The burst that has a row.
    #[inline]
    pub fn burst_of(&self, row: usize) -> usize {
        self.ends.partition_point(|&end| end as usize <= row)
    }

    /// The code of a tag in a row of a burst.
    #[inline]
    pub fn code(&self, tag: usize, (burst, row): (usize, usize)) -> u32 {
        self.tags[tag].codes[if self.is_last(tag) { row } else { burst }]
    }

    /// The value of a tag in a row of a burst.
    #[inline]
    pub fn tag(&self, tag: usize, place: (usize, usize)) -> &Tag {
        &self.tags[tag].dictionary[self.code(tag, place) as usize]
    }

    /// A number for all the tags of a burst but the last, unless their dictionaries are too large for one.
    #[inline]
    pub(super) fn stem_number(&self, burst: usize) -> Option<u64> {
        self.tags.split_last()?.1.iter().try_fold(0u64, |number, tag| {
            number.checked_mul(tag.dictionary.len() as u64)?.checked_add(tag.codes[burst].into())
        })
    }

    /// A hash of each row's key, which is the same on every node, and before and after a tag is added.
    pub fn hashes(&self) -> Vec<u64> {
        let of_column = |(at, column): (usize, &TagColumn)| {
            let seed = if self.is_last(at) { u64::MAX } else { at as u64 };
            Vec::from_iter(column.dictionary.iter().map(|tag| match tag {
                Tag::Integer(integer) => Some(xxh3_64_with_seed(&integer.to_le_bytes(), seed)),
                Tag::Text(text) if text.is_empty() => None,
                Tag::Text(text) => Some(xxh3_64_with_seed(text.as_bytes(), seed)),
            }))
        };
        let tags = Vec::from_iter(self.tags.iter().enumerate().map(of_column));
        let of_row = |place: (usize, usize)| {
            let own = tags.iter().enumerate();
            let own = own.filter_map(|(tag, all)| all[self.code(tag, place) as usize]);
            let time = xxh3_64(&self.times[place.0].to_le_bytes());
            own.fold(time, |hash, tag| xxh3_64_with_seed(&tag.to_le_bytes(), hash))
        };
        self.rows().map(of_row).collect()
    }

    /// The keys as a definition of their table with so many tags has them. A tag that they lack is empty.
    pub fn with_tags(&self, count: usize) -> Cow<'_, Self> {
        if count == self.tags.len() {
            return Cow::Borrowed(self);
        }
        let column = |tag| match place_of_tag(tag, count, self.tags.len()) {
            Some(own) => self.tags[own].clone(),
            None => {
                let codes = vec![0; if tag + 1 == count { self.len() } else { self.ends.len() }];
                TagColumn { dictionary: vec!["".into()], codes }
            }
        };
        let (ends, times) = (self.ends.clone(), self.times.clone());
        Cow::Owned(Self { ends, times, tags: (0..count).map(column).collect() })
    }

    /// Whether a row has nothing in the tags that a definition with only so many lacks.
    pub fn fits_tags(&self, count: usize, place: (usize, usize)) -> bool {
        let mut lost =
            (0..self.tags.len()).filter(|&it| place_of_tag(it, self.tags.len(), count).is_none());
        lost.all(|tag| self.tag(tag, place).is_empty())
    }

    /// The time of each row.
    pub fn times_of_rows(&self) -> Vec<i64> {
        let mut times = Vec::with_capacity(self.len());
        self.ends
            .iter()
            .zip(&self.times)
            .for_each(|(&end, &time)| times.resize(end as usize, time));
        times
    }

    /// The rows in these ranges, with dictionaries of only what they use.
    pub(super) fn take(&self, ranges: &[Range<u32>]) -> Self {
        let (mut bursts, mut ends, mut burst, mut len) = (Vec::new(), Vec::new(), 0, 0);
        for Range { mut start, end } in ranges.iter().cloned() {
            while start < end {
                let has_it = |&at: &usize| {
                    at < self.ends.len() && self.rows_of(at).contains(&(start as usize))
                };
                burst = (burst..burst + 2)
                    .find(has_it)
                    .unwrap_or_else(|| self.burst_of(start as usize));
                let count = end.min(self.ends[burst]) - start;
                (start, len) = (start + count, len + count);
                if bursts.last() == Some(&burst) {
                    ends.pop();
                } else {
                    bursts.push(burst);
                }
                ends.push(len);
            }
        }
        let tag = |(at, tag): (usize, &TagColumn)| match self.is_last(at) {
            true => tag.take(ranges.iter().map(|rows| rows.start as usize..rows.end as usize)),
            false => tag.take(bursts.iter().map(|&burst| burst..burst + 1)),
        };
        let times = bursts.iter().map(|&burst| self.times[burst]).collect();
        Self { ends, times, tags: self.tags.iter().enumerate().map(tag).collect() }
    }
}

impl TagColumn {
    /// The codes in these ranges, with a dictionary of only what they use.
    fn take(&self, ranges: impl Iterator<Item = Range<usize>>) -> Self {
        let (mut dictionary, mut codes) = (Vec::new(), Vec::new());
        let mut recoded = vec![None; self.dictionary.len()];
        let mut code = |&old: &u32| {
            *recoded[old as usize].get_or_insert_with(|| {
                dictionary.push(self.dictionary[old as usize].clone());
                dictionary.len() as u32 - 1
            })
        };
        ranges.for_each(|range| codes.extend(self.codes[range].iter().map(&mut code)));
        Self { codes, dictionary }
    }
}

/// Finds the rows that begin a burst, a column at a time.
pub(super) struct Breaks(Vec<u8>);

impl Breaks {
    pub fn new(rows: usize) -> Self {
        let mut breaks = vec![0; rows];
        breaks.iter_mut().take(1).for_each(|first| *first = 1);
        Self(breaks)
    }

    /// Takes in a column that has at least as many rows.
    pub fn add<T: Copy + PartialEq>(&mut self, items: &[T]) {
        let Some(breaks) = self.0.get_mut(1..) else { return };
        for (is_break, (before, item)) in breaks.iter_mut().zip(items.iter().zip(&items[1..])) {
            *is_break |= u8::from(before != item);
        }
    }

    pub fn set(&mut self, row: usize) {
        self.0[row] = 1;
    }

    pub fn starts(mut self) -> Vec<u32> {
        self.0.resize(self.0.len().next_multiple_of(16), 0);
        let mut starts = Vec::new();
        for (first, &some) in (0..).step_by(16).zip(self.0.as_chunks().0) {
            let mut rest = u128::from_le_bytes(some);
            while rest != 0 {
                starts.push(first + rest.trailing_zeros() / 8);
                rest &= rest - 1;
            }
        }
        starts
    }
}

/// Where the bursts of so many rows end, given where they begin.
pub(super) fn ends_of(starts: &[u32], rows: usize) -> impl Iterator<Item = u32> {
    starts.iter().skip(1).copied().chain((rows > 0).then_some(rows as u32))
}
