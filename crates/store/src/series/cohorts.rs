//! Sets of series that most queries do not tell apart.
//!
//! A table's layouts and its sharding name the tags that its queries are expected to filter and group
//! by. Series that differ only in the others are a *cohort*: one reading, say, of all the like
//! machines in one place. Series that differ only in the last tag have one [stem](super::stems).
//!
//! Either kind of set is named by its first series, its *leader*. A query that looks at no other tags
//! wants all of a set or none, and puts it all in one group. So it can take a summary of the whole
//! set for one of the leader's, and need know nothing else about it.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use trefoil_model::Table;

use super::stems::Stems;

/// A way to take series together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeriesGrouping {
    Stem,
    Cohort,
}

impl SeriesGrouping {
    /// Whether all the series of a set have the same value in this column, which is a tag.
    pub fn keeps(self, table: &Table, column: usize) -> bool {
        let leads = |order: &[usize]| {
            order.iter().take_while(|&&other| other != table.time).any(|&other| other == column)
        };
        match self {
            Self::Stem => table.tags.last() != Some(&column),
            Self::Cohort => {
                table.shard_by.contains(&column) || table.layouts.iter().any(|it| leads(&it.order))
            }
        }
    }
}

pub struct Cohorts {
    /// The positions of the tags that they keep. None if that is all, and each series is on its own.
    tags: Option<Vec<usize>>,
    by_codes: HashTable<u32>,
    hasher: RandomState,
    /// That of each series.
    leaders: Vec<u32>,
}

impl Cohorts {
    pub fn new(table: &Table) -> Self {
        let is_kept = |&tag: &usize| SeriesGrouping::Cohort.keeps(table, table.tags[tag]);
        let tags: Vec<usize> = (0..table.tags.len()).filter(is_kept).collect();
        let (by_codes, hasher, leaders) = Default::default();
        Self { tags: (tags.len() < table.tags.len()).then_some(tags), by_codes, hasher, leaders }
    }

    /// Takes in the series that `stems` has just been given.
    pub fn add(&mut self, stems: &Stems, id: u32) {
        let Some(tags) = &self.tags else { return };
        let codes = |id: u32| tags.iter().map(move |&tag| stems.code(id, tag));
        let hash = |&id: &u32| {
            let mut hasher = self.hasher.build_hasher();
            codes(id).for_each(|code| code.hash(&mut hasher));
            hasher.finish()
        };
        let entry = self.by_codes.entry(hash(&id), |&other| codes(other).eq(codes(id)), hash);
        self.leaders.push(*entry.or_insert(id).get());
    }

    #[inline]
    pub fn leader(&self, id: u32) -> u32 {
        if self.tags.is_some() { self.leaders[id as usize] } else { id }
    }
}
