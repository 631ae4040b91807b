//! The part of a `GROUP BY` that a replica can answer by itself: tags, a grid of time, and plain
//! aggregates of values.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::TimeRange;

/// The type of a sum of `bigint`s, which no number of rows can overflow.
pub const WHOLE_NUMBER: DataType = DataType::Decimal128(38, 0);

/// Groups rows by some of their tags and perhaps by time, and measures each group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grouping {
    /// The tags to group by, as positions in the table.
    pub tags: Vec<usize>,
    /// The buckets of time to group by.
    pub grid: Option<Grid>,
    /// What to find for each group. With none, the answer is just the groups that have rows.
    pub measures: Vec<Measure>,
}

/// Buckets of time of one width.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid {
    /// In microseconds, and positive.
    pub width: i64,
    /// A time at which a bucket begins.
    pub origin: i64,
}

impl Grid {
    /// The bucket that holds `time`, as far as times can be counted.
    pub fn bucket(self, time: i64) -> TimeRange {
        let before = time.rem_euclid(self.width) - self.origin.rem_euclid(self.width);
        let before = before.rem_euclid(self.width);
        TimeRange {
            first: time.saturating_sub(before),
            last: time.saturating_add(self.width - 1 - before),
        }
    }
}

/// An aggregate, of the numeric value column at some position in the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Measure {
    /// `count(*)`.
    Rows,
    /// `count(column)`.
    Count(usize),
    /// `sum(column)`.
    Sum(usize),
    /// `avg(column)`.
    Mean(usize),
    /// `min(column)`.
    Min(usize),
    /// `max(column)`.
    Max(usize),
    /// `last(column, time)`.
    Last(usize),
    /// `max(time)`, which comes with the last value of any column.
    LastTime(usize),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_holds_its_time_wherever_the_origin_is() {
        for (width, origin, time, expected) in [
            (10, 0, 25, (20, 29)),
            (10, 0, -1, (-10, -1)),
            (10, 1003, 22, (13, 22)),
            (10, -7, 23, (23, 32)),
            (i64::MAX, i64::MIN, 5, (-1, i64::MAX - 2)),
            (10, 0, i64::MAX, (i64::MAX - 7, i64::MAX)),
        ] {
            let bucket = Grid { width, origin }.bucket(time);
            assert_eq!((bucket.first, bucket.last), expected);
        }
    }
}
