//! The tags in which neighbouring series differ. A question that reads none of those need not tell them apart.

use trefoil_model::Table;

use super::Series;

/// A bit for each of a table's tags, by its [ordinal](Table::ordinal_of_tag). The last stands for all from there on.
pub type Tags = u32;

pub fn bit_of(table: &Table, tag: usize) -> Tags {
    1 << table.ordinal_of_tag(tag).min(Tags::BITS as usize - 1)
}

impl Series {
    /// Those in which any two of some series differ.
    pub fn differing_tags(&self, ids: &[u32]) -> Tags {
        let differs = |&tag: &usize| {
            let first = self.code(ids[0], tag);
            ids[1..].iter().any(|&id| self.code(id, tag) != first)
        };
        (0..self.tag_count()).filter(differs).fold(0, |all, tag| all | bit_of(&self.table, tag))
    }

    /// For each of some series, those of the first so many `tags` in which it differs from the one before.
    pub fn differences(&self, ids: &[u32], tags: usize) -> Box<[Tags]> {
        let differing = |pair: &[u32]| {
            let differs = |&tag: &usize| self.code(pair[0], tag) != self.code(pair[1], tag);
            (0..tags).filter(differs).fold(0, |all, tag| all | bit_of(&self.table, tag))
        };
        [0].into_iter().chain(ids.windows(2).map(differing)).collect()
    }
}
