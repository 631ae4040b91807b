//! Partial aggregates on their way from the replicas to the client.

use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use trefoil_model::{Result, TimeRange};

use super::formulas::Aggregate;
use super::groups::Resolved;
use super::members::Renumbering;
use super::names::Names;
use super::partial::Partial;
use super::question::Question;
use super::sheet::{Column, Sheet};
use crate::rowset::range_of;

/// The state of a [`Grouping`](trefoil_model::Grouping) over some rows. It names groups by their
/// tags, so it means the same on every node. The default is that of no rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub(super) cells: Option<Box<Cells>>,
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
    /// The cells of a replica that have rows.
    pub(super) fn of(partial: &Partial, question: &Question, resolved: &Resolved) -> Self {
        let (grid, sheet) = (question.grouping().grid, &partial.sheet);
        let cells: Vec<usize> = (0..sheet.len()).filter(|&cell| sheet.rows[cell] > 0).collect();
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
        let mut names = resolved.groups.names_of(&question.version, seen.iter().map(|it| it.0));
        if !keyed.is_empty() {
            let tags = std::mem::take(&mut names);
            (0..).zip(&seen).for_each(|(at, it)| names.push(&[tags.get(at), it.1].concat()));
        }
        let members = resolved.names_of_members(&question.version);
        let cells = Cells { names, keys, sheet: sheet.select(cells.into_iter()), members };
        Self { cells: Some(cells.into()), changed: None }
    }

    /// How many pairs of a bucket and a group have rows.
    pub fn len(&self) -> usize {
        self.cells.as_ref().map_or(0, |cells| cells.keys.len())
    }

    /// Whether they are of no rows.
    pub fn is_empty(&self) -> bool {
        self.cells.is_none()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.cells.as_deref().map_or(0, |Cells { names, keys, sheet, members }| {
            let members = members.iter().map(Names::bytes).sum::<usize>();
            names.bytes() + size_of_val(&keys[..]) + sheet.bytes() + members
        })
    }

    /// A range around all that may have changed in any of these.
    pub fn changed_in(all: &[Self]) -> Option<TimeRange> {
        around(all.iter().filter_map(|totals| totals.changed))
    }

    /// The totals of all the rows of some others, which are of one grouping.
    pub fn merge(all: Vec<Self>) -> Self {
        let changed = Self::changed_in(&all);
        let mut all: Vec<Cells> =
            all.into_iter().filter_map(|totals| Some(*totals.cells?)).collect();
        if all.len() < 2 {
            return Self { cells: all.pop().map(Box::new), changed };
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
        Self { cells: Some(Cells { names, keys, sheet, members }.into()), changed }
    }

    /// The same totals, made as small as they can be for their journey.
    pub fn compacted(mut self, aggregate: &Aggregate) -> Result<Self> {
        if let Some(cells) = &mut self.cells {
            cells.sheet.compact(aggregate)?;
        }
        Ok(self)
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
