//! Partial aggregates on their way from the replicas to the client.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashMapExt};
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use trefoil_model::{Grid, Result, ShardKey, TimeRange};

use super::formulas::Aggregate;
use super::groups::{Groups, Resolved};
use super::known::united;
use super::members::Renumbering;
use super::names::Names;
use super::partial::Partial;
use super::question::Question;
use super::sheet::{Column, Sheet};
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
    /// Those of the [known](super::Known) buckets in which rows may have changed, in order and apart.
    pub changed: Vec<TimeRange>,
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

/// Numbers names as they first come. Gives all that are in any of some lists, and the new number of each item of each list.
fn number<'a>(lists: impl Iterator<Item = &'a Names> + Clone) -> (Names, Vec<Vec<u32>>) {
    let mut table = HashTable::with_capacity(lists.clone().map(Names::len).sum());
    let (mut all, hasher) = (Names::default(), RandomState::default());
    let mut number = |name: &[u8]| {
        let rehash = |&at: &u32| hasher.hash_one(all.get(at));
        let entry = table.entry(hasher.hash_one(name), |&at| all.get(at) == name, rehash);
        let number = *entry.or_insert(all.len() as u32).get();
        if number as usize == all.len() {
            all.push(name);
        }
        number
    };
    let numbers = lists.map(|list| list.iter().map(&mut number).collect()).collect();
    (all, numbers)
}

/// The [names](Cells::names) and the [keys](Cells::keys) of some of a replica's cells.
fn keys_of(
    partial: &Partial,
    cells: &[usize],
    grid: Option<Grid>,
    (groups, version): (&Groups, &Version),
) -> (Names, Vec<(i64, u32)>) {
    let bucket = |time| grid.map_or(0, |grid| grid.bucket(time).first);
    let buckets: Vec<i64> = partial.intervals.iter().map(|it| bucket(it.first)).collect();
    let (mut plain, mut keyed) = (vec![None; partial.groups], HashMap::new());
    let mut seen: Vec<(u32, &[u8])> = Vec::with_capacity(partial.groups.min(cells.len()));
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
    (names, keys)
}

impl Totals {
    /// All of a replica's cells that have rows, or only the best of those.
    pub(super) fn of_all(partial: Partial, question: &Question, resolved: &Resolved) -> Self {
        let (cells, groups) = (partial.occupied(), &*resolved.groups);
        let best = question.aggregate.shortening.best.filter(|_| partial.intervals.len() == 1);
        let cells = best.and_then(|it| it.of(&cells, &partial, question, groups)).unwrap_or(cells);
        let keys = keys_of(&partial, &cells, question.grouping().grid, (groups, &question.version));
        Self::of_sheet(keys, partial.sheet.into_some(&cells)).with_members(question, resolved)
    }

    /// Some of a replica's cells, which all have rows.
    pub(super) fn of_cells(
        partial: &Partial,
        cells: Vec<usize>,
        question: &Question,
        resolved: &Resolved,
    ) -> Self {
        let groups = (&*resolved.groups, &*question.version);
        Self::of_groups(partial, cells, question.grouping().grid, groups)
            .with_members(question, resolved)
    }

    /// The same, for cells that count no members.
    pub(super) fn of_groups(
        partial: &Partial,
        cells: Vec<usize>,
        grid: Option<Grid>,
        groups: (&Groups, &Version),
    ) -> Self {
        Self::of_sheet(
            keys_of(partial, &cells, grid, groups),
            partial.sheet.select(cells.into_iter()),
        )
    }

    fn of_sheet((names, keys): (Names, Vec<(i64, u32)>), sheet: Sheet) -> Self {
        let cells = (!keys.is_empty()).then(|| Cells { names, keys, sheet, members: Vec::new() });
        Self { cells: cells.map(Box::new), ..Self::default() }
    }

    /// The same, with the names of its members, or with only their counts if that is asked for.
    fn with_members(mut self, question: &Question, resolved: &Resolved) -> Self {
        let shortening = question.aggregate.shortening;
        if let Some(cells) = self.cells.as_mut().filter(|_| !shortening.counts_members) {
            cells.members = resolved.names_of_members(&question.version);
        }
        self.shortened(shortening)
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

    /// All that may have changed in any of these.
    pub fn changed_in(all: &[Self]) -> Vec<TimeRange> {
        united(all.iter().flat_map(|totals| &totals.changed).copied())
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
        let (names, groups) = number(all.iter().map(|it| &it.names));
        let (keys, cells) = place(&all, &groups, names.len());
        let (empty, mut all) = (all[0].sheet.emptied(0), all.into_iter().zip(cells).peekable());
        let first = all.next_if(|(_, cells)| cells.iter().copied().eq(0..cells.len() as u32));
        let mut sheet = first.map_or(empty, |(first, _)| first.sheet);
        sheet.grow(keys.len());
        all.for_each(|(other, cells)| {
            sheet.merge(cells.iter().map(|&it| it as usize).zip(0..), &other.sheet)
        });
        Some(Self { names, keys, sheet, members }.into())
    }
}

/// The keys of the cells of all, and the place of each one's cells among those, given the new numbers of its
/// groups, of which there are `count`.
fn place(all: &[Cells], groups: &[Vec<u32>], count: usize) -> (Vec<(i64, u32)>, Vec<Vec<u32>>) {
    const NONE: u32 = u32::MAX;
    let (mut buckets, mut cells) = (HashMap::new(), 0);
    for run in all.iter().flat_map(|it| it.keys.chunk_by(|a, b| a.0 == b.0)) {
        let first = buckets.len() * count;
        buckets.entry(run[0].0).or_insert(first);
        cells += run.len();
    }
    // Most groups have rows in most buckets, and then nothing need be hashed for a cell.
    let places = Some(buckets.len() * count).filter(|&places| places <= 8 * cells);
    let (mut dense, mut sparse, mut keys) =
        (vec![NONE; places.unwrap_or(0)], HashMap::new(), Vec::new());
    let of_one = |(one, groups): (&Cells, &Vec<u32>)| {
        let mut own = Vec::with_capacity(one.keys.len());
        for run in one.keys.chunk_by(|a, b| a.0 == b.0) {
            let first = buckets[&run[0].0];
            own.extend(run.iter().map(|&(bucket, group)| {
                let group = groups[group as usize];
                let place = first + group as usize;
                let cell =
                    dense.get_mut(place).unwrap_or_else(|| sparse.entry(place).or_insert(NONE));
                if *cell == NONE {
                    *cell = keys.len() as u32;
                    keys.push((bucket, group));
                }
                *cell
            }));
        }
        own
    };
    let cells = all.iter().zip(groups).map(of_one).collect();
    (keys, cells)
}

/// Gives one column of members the same numbers in all the totals, and returns what they stand for.
fn unite_members(all: &mut [Cells], at: usize) -> Names {
    let (names, numbers) = number(all.iter().map(|it| &it.members[at]));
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
