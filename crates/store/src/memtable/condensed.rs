//! A chunk, with a summary for each [set of series](crate::series::SeriesGrouping) in place of its rows.
//!
//! Every panel that ends now reads the latest chunks, and a fleet-wide one picks a row here and there
//! out of all of them. The first to come condenses a chunk, and the others read a few dozen times less.

use std::sync::LazyLock;

use foldhash::HashMap;
use trefoil_model::ColumnType;

use super::{Chunk, Instant, Keys, add_stretches, for_each_member};
use crate::predicate::Predicate;
use crate::segment::Summary;
use crate::series::{Dictionary, SeriesGrouping};

/// A summary takes as much memory as this many values, so must stand for no fewer.
pub const MIN_ROWS: usize = 8;

/// Its rows are sets, and its series their leaders.
pub struct Condensed {
    keys: Keys,
    /// The chunk's rows in each set.
    rows: Vec<u32>,
    /// For each value column, a summary of each set, unless it is text or the chunk lacks it. Stems have
    /// none: they are for asking which sources there are, and their values have nothing in common.
    summaries: Vec<Vec<Summary>>,
}

impl Condensed {
    /// Nothing, if there would be too many sets.
    pub(super) fn of(
        chunk: &Chunk,
        series_grouping: SeriesGrouping,
        dictionary: &Dictionary,
    ) -> Option<Self> {
        let (mut keys, mut rows) = (Keys::default(), Vec::new());
        let (series, mut numbering) = (dictionary.read(), Numbering::default());
        let mut sets = Vec::with_capacity(chunk.len());
        for (instant, _, stretches) in chunk.keys.instants() {
            for &(first, len) in stretches {
                let set = |id| rows.len() + numbering.number(series.leader(series_grouping, id));
                sets.extend((first..first + len).map(set));
            }
            let leaders = std::mem::take(&mut numbering).leaders;
            rows.resize(rows.len() + leaders.len(), 0);
            if rows.len() * MIN_ROWS > chunk.len() {
                return None;
            }
            add_stretches(&leaders, &mut keys.stretches);
            let (rows_end, stretches_end) = (rows.len() as u32, keys.stretches.len() as u32);
            keys.instants.push(Instant { rows_end, stretches_end, ..*instant });
        }
        drop(series);

        sets.iter().for_each(|&set| rows[set] += 1);
        let mut summaries = Vec::new();
        let numbers = chunk.values.iter().filter(|cells| cells.ty != ColumnType::Text);
        for cells in numbers.filter(|_| series_grouping == SeriesGrouping::Cohort) {
            summaries.resize(cells.value, Vec::new());
            let of_sets = summaries.push_mut(vec![Summary::default(); rows.len()]);
            for (row, &set) in sets.iter().enumerate() {
                cells.number(row).inspect(|&bits| of_sets[set].add(cells.ty, bits));
            }
        }
        Some(Self { keys, summaries, rows })
    }

    /// Gives `visit` the time, the leader and the position of each set whose leader passes.
    pub fn for_each(&self, predicate: &Predicate, mut visit: impl FnMut(i64, u32, usize)) {
        for (instant, sets, stretches) in self.keys.instants().filter(|it| it.0.passes(predicate)) {
            let visit = |set, leader| visit(instant.time, leader, set);
            for_each_member(sets.start, stretches, predicate.series.as_ref(), visit);
        }
    }

    pub fn rows(&self, set: usize) -> u32 {
        self.rows[set]
    }

    /// Of a cohort, in one of the table's values that is a number.
    pub fn summary(&self, set: usize, value: usize) -> &Summary {
        static OF_NULLS: LazyLock<Summary> = LazyLock::new(Summary::default);
        self.summaries.get(value).and_then(|all| all.get(set)).unwrap_or(&OF_NULLS)
    }
}

/// Numbers the leaders of one instant as they first come.
#[derive(Default)]
struct Numbering {
    leaders: Vec<u32>,
    numbers: HashMap<u32, usize>,
    last: usize,
}

impl Numbering {
    /// Like sources send like series in like order, so a row is mostly in the last one's set or the next.
    #[inline]
    fn number(&mut self, leader: u32) -> usize {
        let Self { leaders, numbers, last } = self;
        let guess = [*last + 1, *last].into_iter().find(|&at| leaders.get(at) == Some(&leader));
        *last = guess.unwrap_or_else(|| {
            *numbers.entry(leader).or_insert_with(|| {
                leaders.push(leader);
                leaders.len() - 1
            })
        });
        *last
    }
}
