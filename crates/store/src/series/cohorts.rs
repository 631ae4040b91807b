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

use foldhash::HashMap;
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
    /// The positions of the tags of a stem that they keep, and whether they keep the last tag.
    tags: Vec<usize>,
    keeps_last: bool,
    /// For each stem, the first series whose stem is the same in those tags.
    like_stems: Vec<u32>,
    by_codes: HashTable<u32>,
    hasher: RandomState,
    /// The leader for each of those series and each last code.
    by_last: HashMap<(u32, u32), u32>,
    /// That of each series.
    leaders: Vec<u32>,
}

impl Cohorts {
    /// The positions of the tags that they keep, unless that is all.
    pub fn tags_of(table: &Table) -> Option<Vec<usize>> {
        let is_kept = |&tag: &usize| SeriesGrouping::Cohort.keeps(table, table.tags[tag]);
        let tags: Vec<usize> = (0..table.tags.len()).filter(is_kept).collect();
        (tags.len() < table.tags.len()).then_some(tags)
    }

    /// Those of all the series so far.
    #[cold]
    pub fn of(stems: &Stems, kept: &[usize]) -> Self {
        let tags = Vec::from_iter(kept.iter().copied().filter(|&tag| tag < stems.width()));
        let (keeps_last, leaders) = (tags.len() < kept.len(), Vec::with_capacity(stems.len()));
        let (like_stems, by_codes, hasher, by_last) = Default::default();
        let mut cohorts = Self { tags, keeps_last, like_stems, by_codes, hasher, by_last, leaders };
        (0..stems.len() as u32).for_each(|id| cohorts.add(stems, id));
        cohorts
    }

    /// Takes in the next series.
    #[inline]
    pub fn add(&mut self, stems: &Stems, id: u32) {
        let (stem, last) = stems.series()[id as usize];
        if stem as usize == self.like_stems.len() {
            self.add_stem(stems, id);
        }
        let like = self.like_stems[stem as usize];
        self.leaders.push(if self.keeps_last {
            *self.by_last.entry((like, last)).or_insert(id)
        } else {
            like
        });
    }

    fn add_stem(&mut self, stems: &Stems, leader: u32) {
        let codes = |id: u32| self.tags.iter().map(move |&tag| stems.code(id, tag));
        let hash = |&id: &u32| {
            let mut hasher = self.hasher.build_hasher();
            codes(id).for_each(|code| code.hash(&mut hasher));
            hasher.finish()
        };
        let entry =
            self.by_codes.entry(hash(&leader), |&other| codes(other).eq(codes(leader)), hash);
        self.like_stems.push(*entry.or_insert(leader).get());
    }

    #[inline]
    pub fn leader(&self, id: u32) -> u32 {
        self.leaders[id as usize]
    }
}
