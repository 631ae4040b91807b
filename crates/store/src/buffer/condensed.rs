//! A chunk, with a summary for each [set of series](crate::series::Grain) in place of its rows.
//!
//! Every panel that ends now reads the latest chunks, and a fleet-wide one picks a row here and there
//! out of all of them. The first to come condenses a chunk, and the others read a few dozen times less.

use foldhash::HashMap;
use trefoil_model::ColumnType;

use super::{Chunk, Instant, Keys, add_stretches, for_each_member};
use crate::rowset::RowSet;
use crate::scan::Sieve;
use crate::segment::Summary;
use crate::series::{Dictionary, Grain};

/// A summary takes as much memory as this many values, so must stand for no fewer.
pub const MIN_ROWS: usize = 8;

/// Its rows are sets, and its series their leaders.
pub struct Condensed {
    keys: Keys,
    /// The chunk's rows in each set.
    rows: Vec<u32>,
    /// For each value column, a summary of each set, unless it is text.
    summaries: Vec<Vec<Summary>>,
}

impl Condensed {
    /// Nothing, if there would be too many sets.
    pub(super) fn of(chunk: &Chunk, grain: Grain, dictionary: &Dictionary) -> Option<Self> {
        let (mut keys, mut rows, mut sets) = (Keys::default(), Vec::new(), Vec::new());
        let (mut numbers, mut leaders) = (HashMap::default(), Vec::new());
        let (series, mut instant_rows) = (dictionary.read(), RowSet::of(Vec::new()));
        for (instant, own, stretches) in chunk.keys.instants() {
            chunk.copy(instant.time, own, stretches, &mut instant_rows);
            sets.extend(instant_rows.series.iter().map(|&id| {
                *numbers.entry(series.leader(grain, id)).or_insert_with_key(|&leader| {
                    leaders.push(leader);
                    rows.len() + leaders.len() - 1
                })
            }));
            rows.resize(rows.len() + leaders.len(), 0);
            if rows.len() * MIN_ROWS > chunk.len() {
                return None;
            }
            add_stretches(&leaders, &mut keys.stretches);
            let (rows_end, stretches_end) = (rows.len() as u32, keys.stretches.len() as u32);
            keys.instants.push(Instant { rows_end, stretches_end, ..*instant });
            instant_rows.clear();
            numbers.clear();
            leaders.clear();
        }
        drop(series);

        sets.iter().for_each(|&set| rows[set] += 1);
        let summaries = chunk.values.iter().map(|cells| {
            let len = if cells.ty == ColumnType::Text { 0 } else { rows.len() };
            let mut summaries = vec![Summary::default(); len];
            for (row, &set) in sets.iter().enumerate() {
                cells.number(row).inspect(|&bits| summaries[set].add(cells.ty, bits));
            }
            summaries
        });
        Some(Self { keys, summaries: summaries.collect(), rows })
    }

    /// Gives `visit` the time, the leader and the position of each set whose leader passes.
    pub fn for_each(&self, sieve: &Sieve, mut visit: impl FnMut(i64, u32, usize)) {
        for (instant, sets, stretches) in self.keys.instants().filter(|it| it.0.passes(sieve)) {
            let visit = |set, leader| visit(instant.time, leader, set);
            for_each_member(sets.start, stretches, sieve.series.as_ref(), visit);
        }
    }

    pub fn rows(&self, set: usize) -> u32 {
        self.rows[set]
    }

    /// Of one of the table's values that is a number.
    pub fn summary(&self, set: usize, value: usize) -> &Summary {
        &self.summaries[value][set]
    }
}
