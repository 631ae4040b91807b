//! The order of series in a layout.
//!
//! Every layout is (prefix tags, time, suffix tags). Sort the series once by (prefix, suffix), call
//! a series' place its *rank* and the series that share a prefix a *group*, and the layout's order
//! becomes (group, time, rank): three integers, and no string is compared again.

use trefoil_model::{ColumnRole, Table};

use super::Series;

/// The ranks of the series that a dictionary had at some moment. New series shift ranks but never
/// reorder them, so files name series, and any later ranking will do to compare them.
pub struct Ranking {
    /// The layout's columns.
    pub order: Vec<usize>,
    /// The series of each rank.
    pub series: Vec<u32>,
    /// The rank of each series.
    pub ranks: Vec<u32>,
    /// The group of each rank. Never decreases.
    pub groups: Vec<u32>,
}

impl Ranking {
    pub(super) fn new(table: &Table, order: &[usize], all: &Series) -> Self {
        let tag_of = |&column: &usize| match table.role(column) {
            ColumnRole::Tag(tag) => Some(tag),
            _ => None,
        };
        let prefix: Vec<usize> = order.iter().map_while(tag_of).collect();

        // One stable counting sort for each tag, the least significant first.
        let mut series: Vec<u32> = (0..all.len() as u32).collect();
        for tag in order.iter().rev().filter_map(tag_of) {
            let values = &all.tags[tag];
            let mut codes: Vec<usize> = (0..values.values.len()).collect();
            codes.sort_unstable_by_key(|&code| &values.values[code]);
            let (mut next, mut taken) = (vec![0; codes.len()], 0);
            for code in codes {
                next[code] = taken;
                taken += values.postings[code].len();
            }
            for id in series.clone() {
                let place = &mut next[all.code(id, tag) as usize];
                series[*place] = id;
                *place += 1;
            }
        }

        let (mut ranks, mut groups) = (vec![0; series.len()], vec![0; series.len()]);
        for rank in 1..series.len() {
            let differs =
                |&tag: &usize| all.code(series[rank], tag) != all.code(series[rank - 1], tag);
            ranks[series[rank] as usize] = rank as u32;
            groups[rank] = groups[rank - 1] + u32::from(prefix.iter().any(differs));
        }
        Self { order: order.to_vec(), series, ranks, groups }
    }

    pub fn len(&self) -> usize {
        self.series.len()
    }
}
