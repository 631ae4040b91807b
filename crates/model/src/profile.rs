//! A replica's statistics, from which another node can price any scan of it without asking.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Stamp, TimeRange};

/// What a replica holds, in a few hundred bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The stamp of the last write that it counts.
    pub last_write: Stamp,
    /// The orders that its files have. The first is the replica's own, and any other is that of a copy.
    pub orders: Vec<Vec<usize>>,
    /// Its rows. Those of the memtable are described as they will be once they are flushed.
    pub stretches: Vec<Stretch>,
    /// Those of its tags, unless its dictionary would have had to be read.
    pub cardinalities: Option<Arc<Cardinalities>>,
    /// How much longer a read of its disk has lately taken than one that is cached, if its node has read any.
    pub read_wait: Option<Duration>,
}

impl Profile {
    /// About how many rows it has.
    pub fn rows(&self) -> f64 {
        self.stretches.iter().map(|stretch| stretch.rows).sum()
    }
}

/// Some files of one order that are alike. Their rows are taken to be spread evenly over time and series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    /// A position in [`Profile::orders`].
    pub order: usize,
    /// The times of their rows.
    pub time: TimeRange,
    /// The length of the periods by which their order sorts time, in microseconds.
    pub grain: i64,
    /// How many they are.
    pub files: f64,
    /// The mean microseconds from a file's first row to its last.
    pub file_span: f64,
    /// The mean series of a file.
    pub file_series: f64,
    /// The rows of all the files together.
    pub rows: f64,
    /// Likewise, the blocks.
    pub blocks: f64,
    /// Likewise, the bytes.
    pub bytes: f64,
    /// The share of the rows that are stored as pages, of which an aggregate decodes only what it wants.
    pub paged: f64,
    /// The microseconds that a summary of a series covers. Zero if there are none.
    pub series_period: i64,
    /// The same for each tier of summaries of cohorts, the finest first.
    pub cohort_periods: [i64; 4],
    /// The mean cohorts of a file.
    pub file_cohorts: f64,
}

/// How many values a replica's tags have, alone and in pairs. Tags are named by their positions in [`Table::tags`](crate::Table::tags).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cardinalities {
    /// How many series it has.
    pub series: f64,
    /// The distinct values of each tag.
    pub values: Vec<f64>,
    /// `pairs[a][b]`, for `b < a`, counts the distinct pairs of two tags. Those that it lacks are taken to be independent.
    pub pairs: Vec<Vec<f64>>,
}

impl Cardinalities {
    /// A guess for so many series, whose tags are independent and have equally many values.
    pub fn guessed(series: f64, tags: usize) -> Self {
        let series = series.max(1.0);
        Self { series, values: vec![series.powf(1.0 / tags as f64); tags], pairs: Vec::new() }
    }

    /// How many values of the tag `to` go with one value of the tag `from`, on average.
    pub fn fanout(&self, from: usize, to: usize) -> f64 {
        let pairs = self.pairs.get(from.max(to)).and_then(|row| row.get(from.min(to)));
        match pairs {
            _ if from == to => 1.0,
            Some(pairs) => (pairs / self.values[from].max(1.0)).max(1.0),
            None => self.values[to].max(1.0),
        }
    }

    /// About how many combinations some tags have. The finest comes first, and each further one
    /// multiplies them by its least fanout from those before it.
    pub fn distinct(&self, mut tags: Vec<usize>) -> f64 {
        tags.sort_by(|&one, &other| self.values[other].total_cmp(&self.values[one]));
        let factor = |(at, &tag): (usize, &usize)| {
            let fanouts = tags[..at].iter().map(|&earlier| self.fanout(earlier, tag));
            fanouts.fold(self.values[tag].max(1.0), f64::min)
        };
        tags.iter().enumerate().map(factor).product::<f64>().min(self.series.max(1.0))
    }
}
