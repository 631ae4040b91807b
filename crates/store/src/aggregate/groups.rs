//! Which group each series belongs to.

use foldhash::HashMap;
use trefoil_model::ColumnRole;

use super::names::Names;
use crate::bitset::{BitSet, CountedBitSet};
use crate::series::Selection;
use crate::version::Version;

/// Up to so many combinations of codes are looked up in a table, and more by hashing.
const MAX_TABLE: usize = 1 << 16;
/// A table has at most so many places for each series.
const MAX_SPARSENESS: usize = 8;
const UNSEEN: u32 = u32::MAX;

/// The distinct values that some tags take among some series.
///
/// Groups are numbered in the order of their first series. A dictionary only grows, so a group
/// keeps its number from one query to the next, and cached cells need not name theirs.
pub struct Groups {
    /// Positions in [`Table::tags`](trefoil_model::Table::tags).
    tags: Vec<usize>,
    /// The first series of each group.
    leaders: Vec<u32>,
    of: Lookup,
    /// How many series the dictionary had.
    pub series_bound: usize,
}

/// The group of each series.
enum Lookup {
    OnlyOne,
    /// Of each from the first that is given on.
    Table(u32, Vec<u32>),
    /// Of each member in turn, where they are too far apart for a table to be worth filling.
    Members(CountedBitSet, Vec<u32>),
}

impl Groups {
    /// `columns` are tags, by their positions in the table.
    pub fn new(version: &Version, selection: Option<&Selection>, columns: &[usize]) -> Self {
        let tag = |&column: &usize| match version.table.role(column) {
            ColumnRole::Tag(tag) => tag,
            _ => panic!("column {column} was checked to be a tag"),
        };
        let tags: Vec<usize> = columns.iter().map(tag).collect();
        let series = version.dictionary.read();
        let all = if tags.is_empty() { series.len().min(1) } else { series.len() };
        let ids = selection.map_or_else(|| (0..all as u32).collect(), Selection::sorted);
        let ids = if tags.is_empty() { &ids[..ids.len().min(1)] } else { &ids[..] };

        // Each tag in turn splits the groups that the earlier ones have made.
        let mut groups = vec![0; ids.len()];
        let mut leaders: Vec<u32> = ids.first().copied().into_iter().collect();
        for &tag in &tags {
            let codes = series.codes_of(tag);
            let size = leaders.len() * codes;
            let mut table = vec![UNSEEN; if size <= MAX_TABLE { size } else { 0 }];
            let mut hashed: HashMap<usize, u32> = HashMap::default();
            leaders.clear();
            for (group, &id) in groups.iter_mut().zip(ids) {
                let key = *group as usize * codes + series.code(id, tag) as usize;
                let split = table.get_mut(key);
                let split = split.unwrap_or_else(|| hashed.entry(key).or_insert(UNSEEN));
                if *split == UNSEEN {
                    *split = leaders.len() as u32;
                    leaders.push(id);
                }
                *group = *split;
            }
        }

        let of = match ids[..] {
            [first, .., last] if leaders.len() > 1 => match (last - first) as usize + 1 {
                len if len == ids.len() => Lookup::Table(first, groups),
                len if len <= MAX_SPARSENESS * ids.len() => {
                    let mut table = vec![0; len];
                    ids.iter().zip(groups).for_each(|(id, of)| table[(id - first) as usize] = of);
                    Lookup::Table(first, table)
                }
                _ => Lookup::Members(
                    BitSet::of(last as usize + 1, ids.iter().copied()).counted(),
                    groups,
                ),
            },
            _ => Lookup::OnlyOne,
        };
        Self { tags, leaders, of, series_bound: series.len() }
    }

    pub fn len(&self) -> usize {
        self.leaders.len()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        let lookup = match &self.of {
            Lookup::OnlyOne => 0,
            Lookup::Table(_, groups) => size_of_val(&groups[..]),
            Lookup::Members(_, groups) => size_of_val(&groups[..]) + self.series_bound / 4,
        };
        size_of_val(&self.leaders[..]) + lookup
    }

    /// The group of one of the series that they were made for.
    #[inline]
    pub fn of(&self, series: u32) -> u32 {
        match &self.of {
            Lookup::OnlyOne => 0,
            Lookup::Table(first, groups) => groups[(series - first) as usize],
            Lookup::Members(members, groups) => groups[members.before(series)],
        }
    }

    pub fn names_of(&self, version: &Version, groups: &[u32]) -> Names {
        let (series, mut names) = (version.dictionary.read(), Names::default());
        for &group in groups {
            let leader = self.leaders[group as usize];
            names.push_tags(self.tags.iter().map(|&tag| series.value(leader, tag)));
        }
        names
    }
}
