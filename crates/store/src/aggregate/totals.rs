//! Partial aggregates on their way from the replicas to the client.

use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use trefoil_model::{Grid, Result, ShardKey, TimeRange};

use super::formulas::Aggregate;
use super::groups::{Groups, Resolved};
use super::members::Renumbering;
use super::names::Names;
use super::partial::Partial;
use super::question::Question;
use super::sheet::{Column, Sheet};
use crate::rowset::range_of;
use crate::version::Version;

/// The state of a [`Grouping`](trefoil_model::Grouping) over some rows. It names groups by their
/// tags, so it means the same on every node. The default is that of no rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Those of the outer aggregate, if there is one.
    pub(super) cells: Option<Box<Cells>>,
    /// The inner groups that are not in those, since other partitions may have rows of them too.
    pub(super) loose: Option<Box<Cells>>,
    /// A hash of the window and the tags of each other inner group. If one comes twice, the cells are wrong.
    pub claims: Vec<ShardKey>,
    /// A range around those of the [known](super::Known) times in which rows may have changed.
    pub changed: Option<TimeRange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Cells {
    /// Of each group: its tags, and then its row keys in Arrow's row format.
    pub names: Names,
    /// The bucket and the group of each cell. There is at least one, and each has rows.
    pub keys: Vec<(i64, u32)>,
    pub sheet: Sheet,
    /// For each column of members, the values that their numbers stand for.
    pub members: Vec<Names>,
}

/// Numbers names as they first come.
struct Numbering<'a> {
    names: Names,
    numbers: HashMap<&'a [u8], u32>,
}

impl<'a> Numbering<'a> {
    /// Gives all that are in any of some lists, and the new number of each item of each list.
    fn of(lists: impl Iterator<Item = &'a Names> + Clone) -> (Names, Vec<Vec<u32>>) {
        let numbers = HashMap::with_capacity(lists.clone().map(Names::len).sum());
        let mut all = Self { names: Names::default(), numbers };
        let mut number = |list: &'a Names| {
            (0..list.len() as u32).map(|at| all.number(list.get(at))).collect::<Vec<u32>>()
        };
        let numbers = lists.map(&mut number).collect();
        (all.names, numbers)
    }

    fn number(&mut self, name: &'a [u8]) -> u32 {
        *self.numbers.entry(name).or_insert_with(|| {
            self.names.push(name);
            self.names.len() as u32 - 1
        })
    }
}

impl Totals {
    /// Some of a replica's cells, which all have rows.
    pub(super) fn of_cells(
        partial: &Partial,
        cells: Vec<usize>,
        question: &Question,
        resolved: &Resolved,
    ) -> Self {
        let (grid, version) = (question.grouping().grid, &*question.version);
        let mut totals = Self::of_groups(partial, cells, grid, (&resolved.groups, version));
        totals.cells.iter_mut().for_each(|it| it.members = resolved.names_of_members(version));
        totals
    }

    /// The same, for cells that count no members.
    pub(super) fn of_groups(
        partial: &Partial,
        cells: Vec<usize>,
        grid: Option<Grid>,
        (groups, version): (&Groups, &Version),
    ) -> Self {
        if cells.is_empty() {
            return Self::default();
        }
        let bucket = |time| grid.map_or(0, |grid| grid.bucket(time).first);
        let buckets: Vec<i64> = partial.intervals.iter().map(|it| bucket(it.first)).collect();
        let (mut plain, mut keyed) = (vec![None; partial.groups], HashMap::new());
        let mut seen: Vec<(u32, &[u8])> = Vec::new();
        let key = |&cell: &usize| {
            let (interval, group, key) = partial.describe(cell);
            let number = match key {
                [] => &mut plain[group],
                _ => keyed.entry((group, key)).or_default(),
            };
            let number = *number.get_or_insert_with(|| {
                seen.push((group as u32, key));
                seen.len() as u32 - 1
            });
            (buckets[interval], number)
        };
        let keys = cells.iter().map(key).collect();
        let mut names = groups.names_of(version, seen.iter().map(|it| it.0));
        if !keyed.is_empty() {
            let tags = std::mem::take(&mut names);
            (0..).zip(&seen).for_each(|(at, it)| names.push(&[tags.get(at), it.1].concat()));
        }
        let sheet = partial.sheet.select(cells.into_iter());
        let cells = Cells { names, keys, sheet, members: Vec::new() };
        Self { cells: Some(cells.into()), ..Self::default() }
    }

    fn all_cells(&self) -> impl Iterator<Item = &Cells> {
        [&self.cells, &self.loose].into_iter().filter_map(Option::as_deref)
    }

    /// How many pairs of a bucket and a group have rows.
    pub fn len(&self) -> usize {
        self.all_cells().map(|cells| cells.keys.len()).sum()
    }

    /// Whether they are of no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        let bytes = |Cells { names, keys, sheet, members }: &Cells| {
            let members = members.iter().map(Names::bytes).sum::<usize>();
            names.bytes() + size_of_val(&keys[..]) + sheet.bytes() + members
        };
        size_of_val(&self.claims[..]) + self.all_cells().map(bytes).sum::<usize>()
    }

    /// A range around all that may have changed in any of these.
    pub fn changed_in(all: &[Self]) -> Option<TimeRange> {
        around(all.iter().filter_map(|totals| totals.changed))
    }

    /// The totals of all the rows of some others, which are of one grouping.
    pub fn merge(all: Vec<Self>) -> Self {
        let changed = Self::changed_in(&all);
        let (mut cells, mut loose, mut claims) = (Vec::new(), Vec::new(), Vec::new());
        for totals in all {
            cells.extend(totals.cells.map(|it| *it));
            loose.extend(totals.loose.map(|it| *it));
            claims.extend(totals.claims);
        }
        Self { cells: Cells::merge(cells), loose: Cells::merge(loose), claims, changed }
    }

    /// The same totals, made as small as they can be for their journey.
    pub fn compacted(mut self, aggregate: &Aggregate) -> Result<Self> {
        for (cells, of) in [(&mut self.cells, aggregate.answer()), (&mut self.loose, aggregate)] {
            cells.iter_mut().try_for_each(|cells| cells.sheet.compact(of))?;
        }
        Ok(self)
    }
}

impl Cells {
    fn merge(mut all: Vec<Self>) -> Option<Box<Self>> {
        if all.len() < 2 {
            return all.pop().map(Box::new);
        }
        let members = (0..all[0].members.len()).map(|at| unite_members(&mut all, at)).collect();
        let (names, groups) = Numbering::of(all.iter().map(|it| &it.names));
        let (mut keys, mut sheet) = (Vec::new(), all[0].sheet.emptied(0));
        let mut cells =
            HashMap::with_capacity(all.iter().map(|it| it.keys.len()).max().unwrap_or(0));
        for (other, groups) in all.iter().zip(groups) {
            let cell = |&(bucket, group): &(i64, u32)| {
                *cells.entry((bucket, groups[group as usize])).or_insert_with_key(|&key| {
                    keys.push(key);
                    keys.len() - 1
                })
            };
            let own_cells: Vec<usize> = other.keys.iter().map(cell).collect();
            sheet.grow(keys.len());
            sheet.merge(own_cells.iter().copied().zip(0..), &other.sheet);
        }
        Some(Self { names, keys, sheet, members }.into())
    }
}

/// The least range that holds some others, unless they hold no time.
pub(super) fn around(all: impl Iterator<Item = TimeRange>) -> Option<TimeRange> {
    let ends = all.filter(|time| !time.is_empty()).flat_map(|time| [time.first, time.last]);
    Some(range_of(ends)).filter(|time| !time.is_empty())
}

/// Gives one column of members the same numbers in all the totals, and returns what they stand for.
fn unite_members(all: &mut [Cells], at: usize) -> Names {
    let (names, numbers) = Numbering::of(all.iter().map(|it| &it.members[at]));
    for (cells, numbers) in all.iter_mut().zip(numbers) {
        let mut columns = cells.sheet.columns.iter_mut().filter_map(|column| match column {
            Column::Members(sets) => Some(sets),
            _ => None,
        });
        let renumbering = Renumbering::new(numbers);
        columns.nth(at).into_iter().flatten().for_each(|set| renumbering.apply(set));
    }
    names
}
