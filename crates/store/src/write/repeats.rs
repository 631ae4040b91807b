//! Remembers which rows have lately been written again with the values that they had.
//!
//! That leaves no trace in the rows. But it counts as a change for a transaction that [guards](crate::transaction::guard)
//! them: one that has deleted them must not take them from the later writer. The record grows vaguer instead of larger.

use std::collections::VecDeque;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::{Deletion, Result, Rows, Stamp, TimeRange};

use super::delete::predicate_of;
use crate::View;
use crate::rowset::{Visibility, range_of};

const MOST_LISTED: usize = 1024;
/// The same in a replica that has come to rest, of which a node may have thousands.
const MOST_AT_REST: usize = 64;

/// The hash of a series, and the span of its rows that one write has repeated.
pub type Repeat = (u64, TimeRange);

/// Shared by all versions of a replica.
pub struct Repeats(Mutex<Record>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    /// Up to this stamp, any row may have been repeated.
    unknown_until: Stamp,
    /// The last stamp and the span of those that are no longer listed.
    unlisted: Option<(Stamp, TimeRange)>,
    listed: VecDeque<(Stamp, Repeat)>,
}

/// The times that may have been repeated since some stamp.
#[derive(Default)]
struct Since {
    of_any_series: Option<TimeRange>,
    by_series: HashMap<u64, Vec<TimeRange>>,
}

impl Default for Repeats {
    fn default() -> Self {
        Record::unknown_until(Visibility::ALWAYS).into()
    }
}

impl From<Record> for Repeats {
    fn from(record: Record) -> Self {
        Self(Mutex::new(record))
    }
}

impl Repeats {
    /// The record of the writes up to `stamp`, for a manifest.
    pub fn until(&self, stamp: Stamp) -> Record {
        let mut record = self.0.lock().clone();
        record.listed.retain(|it| stamp.horizon() <= it.0 && it.0 <= stamp);
        record.unknown_until = record.unknown_until.min(stamp);
        record
    }

    /// Takes note of the write at `stamp`. `None` stands for any rows.
    pub fn record(&self, stamp: Stamp, repeats: Option<Vec<Repeat>>) {
        let mut record = self.0.lock();
        let Some(repeats) = repeats else { return *record = Record::unknown_until(stamp) };
        for repeat in repeats {
            record.shorten_to(MOST_LISTED - 1);
            record.listed.push_back((stamp, repeat));
        }
    }

    /// Takes note of the write at `stamp`, which repeats all the rows that a branch's record has.
    pub fn record_all_of(&self, stamp: Stamp, branch: &Self) {
        let Record { unlisted, listed, .. } = branch.0.lock().clone();
        self.record(stamp, Some(listed.into_iter().map(|it| it.1).collect()));
        unlisted.into_iter().for_each(|(_, time)| self.0.lock().unlist(stamp, time));
    }

    /// Gives back most of its memory.
    pub fn doze(&self) {
        let mut record = self.0.lock();
        record.shorten_to(MOST_AT_REST);
        record.listed.shrink_to_fit();
    }

    fn since(&self, read: Stamp) -> Since {
        let (record, mut since) = (self.0.lock(), Since::default());
        if record.unknown_until > read {
            since.of_any_series = Some(TimeRange::default());
        } else {
            since.of_any_series = record.unlisted.filter(|it| it.0 > read).map(|it| it.1);
            for &(_, (series, time)) in record.listed.iter().filter(|it| it.0 > read) {
                since.by_series.entry(series).or_default().push(time);
            }
        }
        since
    }
}

impl Record {
    pub fn unknown_until(stamp: Stamp) -> Self {
        Self { unknown_until: stamp, unlisted: None, listed: VecDeque::new() }
    }

    fn shorten_to(&mut self, length: usize) {
        while self.listed.len() > length
            && let Some((stamp, (_, time))) = self.listed.pop_front()
        {
            self.unlist(stamp, time);
        }
    }

    /// Notes that rows of any series in `time` may have been repeated at `stamp`.
    fn unlist(&mut self, stamp: Stamp, time: TimeRange) {
        let earlier = self.unlisted.filter(|it| it.0 >= stamp.horizon()).map(|it| it.1);
        let ends = earlier.into_iter().chain([time]).flat_map(|it| [it.first, it.last]);
        // After a restart, writes that the record has covered already are applied again.
        let last = self.unlisted.map_or(stamp, |it| it.0.max(stamp));
        self.unlisted = Some((last, range_of(ends)));
    }
}

impl Since {
    fn of(&self, series: u128) -> impl Iterator<Item = &TimeRange> {
        self.by_series.get(&(series as u64)).into_iter().flatten().chain(&self.of_any_series)
    }
}

impl View {
    /// False only if no write since `read` has repeated a row with one of these keys.
    pub fn may_have_repeated(&self, rows: &Rows, read: Stamp) -> Result<bool> {
        let version = &self.0.awake()?;
        let since = version.repeats.since(read);
        let mut keys = rows.keys.rows().zip(version.dictionary.find_each(rows));
        let all = version.dictionary.read();
        Ok(keys.any(|((burst, _), id)| {
            id.is_some_and(|id| {
                since.of(all.hash(id)).any(|it| it.contains(rows.keys.times[burst]))
            })
        }))
    }

    /// The same for the rows of a deletion.
    pub fn may_have_repeated_among(&self, rows: &Deletion, read: Stamp) -> Result<bool> {
        let version = &self.0.awake()?;
        let since = version.repeats.since(read);
        let series = predicate_of(version, rows, Visibility::NEVER)?.series;
        let all = version.dictionary.read();
        Ok((0..all.len() as u32)
            .filter(|&id| series.as_ref().is_none_or(|it| it.contains(id)))
            .any(|id| since.of(all.hash(id)).any(|it| it.overlaps(rows.time))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_is_never_forgotten_and_blames_other_series_only_once_it_is_unlisted() {
        let (repeats, at) = (Repeats::from(Record::unknown_until(Stamp(10))), |time| TimeRange {
            first: time,
            last: time,
        });
        let has =
            |read, series, time| repeats.since(Stamp(read)).of(series).any(|it| it.contains(time));
        assert_eq!([has(9, 1, 5), has(10, 1, 5)], [true, false]);
        repeats.record(Stamp(20), Some(vec![(1, at(5))]));
        assert!(has(9, 2, 6) && has(19, 1, 5) && !has(20, 1, 5) && !has(19, 2, 5));
        repeats.record(Stamp(30), Some(vec![(3, at(7)); MOST_LISTED]));
        assert!(has(19, 1, 5) && has(19, 2, 5) && !has(19, 1, 6) && !has(20, 1, 5));
        repeats.doze();
        assert!(has(29, 3, 7) && !has(19, 3, 8));
    }
}
