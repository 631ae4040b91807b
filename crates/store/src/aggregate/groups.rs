//! Which group each series belongs to, and all else about a question that depends only on tags.
//!
//! A formula of tags is worked out once for each combination of them that the wanted series have.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::row::{RowConverter, SortField};
use foldhash::HashMap;
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{ColumnRole, ColumnType, Operand, Result, ShardKey, Tag};

use super::constants::Constants;
use super::formulas::declined;
use super::names::Names;
use super::parts::{Kind, Part};
use super::question::Question;
use super::scope::Scope;
use super::spans::SpanIndex;
use crate::read::scan::bug;
use crate::series::Selection;
use crate::version::Version;

/// Up to so many combinations of codes are looked up in a table, and more by hashing.
const MAX_TABLE: usize = 1 << 16;
/// A table has at most so many places for each series.
const MAX_SPARSENESS: usize = 8;
const MAX_WARMED: usize = 16 << 10;
/// Up to so many groups keep their names. More are mostly those of a ranking, which names only a few.
const MAX_NAMED: usize = 256;
const UNSEEN: u32 = u32::MAX;

/// A question's series, and what it makes of each.
#[derive(Clone)]
pub struct Resolved {
    /// Those that pass its filter and its condition on tags, and have a span if they need one, unless all do.
    pub series: Option<Selection>,
    pub groups: Arc<Groups>,
    /// For each of the measures' conditions, its part on tags.
    pub tests: Arc<[Option<TagMask>]>,
    /// One for each of the grouping's.
    pub constants: Arc<[Constants]>,
    pub spans: Option<Arc<SpanIndex>>,
    /// Those of its outer aggregate, if it has one.
    pub outer: Option<Arc<Groups>>,
    /// For each part that counts the values of a tag, those values.
    members: Arc<[Option<Arc<Groups>>]>,
}

impl Resolved {
    /// `scope` is that of the question's filter.
    pub fn new(question: &Question, scope: &mut Scope) -> Result<Self> {
        let (version, grouping) = (&*question.version, question.grouping());
        let (mut narrower, mut scope) = (None, scope);
        if let Some(formula) = grouping.condition.on_tags {
            let test = TagMask::new(question, scope, formula)?;
            let bound = test.classes.series_bound;
            let all = || Selection::of(bound, (0..bound as u32).collect());
            let series = scope.series.clone().unwrap_or_else(all).only(|&id| test.passes(id));
            scope = narrower.insert(Scope::with(Some(series)));
        }
        let mut test = |formula| TagMask::new(question, scope, formula);
        let tests = grouping.conditions.iter().map(|it| it.on_tags.map(&mut test).transpose());
        let tests = tests.collect::<Result<_>>()?;
        let members = |part: &Part| match (part.kind, part.of) {
            (Kind::Members, Operand::Column(tag)) => Some(scope.groups(version, &[tag])),
            _ => None,
        };
        let members = question.parts.iter().map(members).collect();
        let mut groups = scope.groups(version, &grouping.tags);
        if !grouping.tag_keys.is_empty() && groups.len() > 1 {
            Arc::make_mut(&mut groups).join_by_keys(question)?;
        }
        let outer = grouping.outer.as_ref().map(|it| scope.groups(version, &it.grouping.tags));
        let constants = grouping.constants.iter().map(|&it| Constants::new(question, scope, it));
        let constants = constants.collect();
        let spans = grouping.spans.as_ref().map(|it| SpanIndex::new(question, scope, it));
        let spans = spans.transpose()?.map(Arc::new);
        groups.warm();
        match &outer {
            Some(outer) => {
                let last = question.filter.time.last.min(question.now());
                let window = version.window.unwrap_or_else(|| version.table.window_of(last));
                groups.keep_hashes(version, window.first);
                outer.keep_names(version);
            }
            None if question.aggregate.shortening.best.is_none() => groups.keep_names(version),
            None => {}
        }
        let series = spans.iter().fold(scope.series.clone(), |series, it| it.narrow(series));
        Ok(Self { series, groups, tests, constants, spans, outer, members })
    }

    /// The same, for only some of its series.
    pub fn narrowed(&self, series: Selection) -> Self {
        Self { series: Some(series), ..self.clone() }
    }

    /// The same series, in other groups.
    pub fn regrouped(&self, groups: Arc<Groups>) -> Self {
        Self { groups, ..self.clone() }
    }

    /// The groups of its series from one to another, both included.
    pub fn groups_between(&self, [first, last]: [u32; 2]) -> Vec<u32> {
        let is_ours = |&id: &u32| self.series.as_ref().is_none_or(|series| series.contains(id));
        let ids = (first..=last).take_while(|&id| (id as usize) < self.groups.series_bound);
        let mut groups = Vec::from_iter(ids.filter(is_ours).map(|id| self.groups.of(id)));
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// How many series it is of.
    pub fn len(&self) -> usize {
        self.series.as_ref().map_or(self.groups.series_bound, Selection::len)
    }

    /// The values that the part at this position counts.
    pub fn members(&self, part: usize) -> &Groups {
        self.members[part].as_ref().expect("it counts the values of a tag")
    }

    /// The names of the values that each such part counts.
    pub fn names_of_members(&self, version: &Version) -> Vec<Names> {
        let names = |all: &Arc<Groups>| all.names_of(version, 0..all.len() as u32);
        self.members.iter().flatten().map(names).collect()
    }
}

/// Whether a formula of tags is true of each series.
pub struct TagMask {
    classes: Arc<Groups>,
    results: Vec<bool>,
}

impl TagMask {
    fn new(question: &Question, scope: &mut Scope, formula: usize) -> Result<Self> {
        let columns = &question.grouping().formulas[formula].columns;
        let classes = scope.groups(&question.version, columns);
        if classes.len() == 0 {
            return Ok(Self { classes, results: Vec::new() });
        }
        let results = classes.evaluate(question, formula)?;
        let results = results.as_boolean_opt().ok_or_else(|| declined("no truth values"))?;
        Ok(Self { classes, results: results.iter().map(|it| it == Some(true)).collect() })
    }

    #[inline]
    pub fn passes(&self, series: u32) -> bool {
        self.results[self.classes.of(series) as usize]
    }
}

/// The distinct values that some tags take among some series.
///
/// Groups are numbered in the order of their first series. A dictionary only grows, so a group
/// keeps its number from one query to the next, and cached cells need not name theirs.
#[derive(Clone)]
pub struct Groups {
    /// Positions in [`Table::tags`](trefoil_model::Table::tags).
    tags: Vec<usize>,
    /// The first series of each group.
    leaders: Vec<u32>,
    of: Lookup,
    /// How many series the dictionary had.
    pub series_bound: usize,
    /// What every refresh would otherwise look up in the dictionary: all their names, and their [hashes](Self::hashes) with a seed.
    /// Only [`Resolved::new`] sets them, so that the cache of scopes counts their bytes.
    names: OnceLock<Names>,
    hashes: OnceLock<(i64, Vec<ShardKey>)>,
}

/// The group of each series.
#[derive(Clone)]
enum Lookup {
    OnlyOne,
    /// Of each from the first that is given on.
    Table(u32, Vec<u32>),
    /// Where the series are too far apart for a table to be worth filling.
    Runs(Runs),
}

impl Lookup {
    fn lists(&self) -> [&[u32]; 3] {
        match self {
            Self::OnlyOne => Default::default(),
            Self::Table(_, groups) => [groups, &[], &[]],
            Self::Runs(Runs { starts, ends, groups, .. }) => [starts, ends, groups],
        }
    }
}

/// Runs of series that are in one group, if they are in any.
#[derive(Clone)]
struct Runs {
    /// The last series of each, in order, and then [`AT_ONCE`] that are above all.
    ends: Vec<u32>,
    groups: Vec<u32>,
    /// For each block of `1 << shift` series, the first run that does not end before it.
    starts: Vec<u32>,
    shift: u32,
}

/// So many ends are compared with no branch, which a search would mispredict.
const AT_ONCE: usize = 8;

impl Runs {
    /// For series in order, of which there is at least one, and the group of each.
    fn new(ids: &[u32], groups: &[u32]) -> Self {
        let lasts =
            Vec::from_iter((0..ids.len()).filter(|&at| groups.get(at + 1) != Some(&groups[at])));
        let ends = Vec::from_iter(lasts.iter().map(|&at| ids[at]).chain([u32::MAX; AT_ONCE]));
        let last = ids[ids.len() - 1];
        let (shift, mut at) = ((last / lasts.len().div_ceil(2) as u32).max(1).ilog2(), 0);
        let start = |block: u32| {
            at += ends[at..].iter().take_while(|&&end| end < block << shift).count();
            at as u32
        };
        let (starts, groups) =
            ((0..=last >> shift).map(start).collect(), lasts.iter().map(|&at| groups[at]));
        Self { ends, groups: groups.collect(), starts, shift }
    }

    #[inline]
    fn group_of(&self, series: u32) -> u32 {
        self.groups[self.run_of(series)]
    }

    /// A strip's series are mostly as many runs apart as the two before them.
    #[inline]
    fn groups_of(&self, series: &[u32], out: &mut [u32]) {
        let (mut run, mut step) = (0usize, 0);
        for (&series, out) in series.iter().zip(out) {
            let guess = run.wrapping_add(step);
            let next = match self.ends.get(guess.wrapping_sub(1)..) {
                Some(&[before, own, ..]) if before < series && series <= own => guess,
                None if guess == 0 && series <= self.ends[0] => 0,
                _ => self.run_of(series),
            };
            (run, step, *out) = (next, next.wrapping_sub(run), self.groups[next]);
        }
    }

    #[inline]
    fn run_of(&self, series: u32) -> usize {
        let block = (series >> self.shift) as usize;
        let first = self.starts[block] as usize;
        let before = self.ends[first..][..AT_ONCE].iter().filter(|&&end| end < series).count();
        if before < AT_ONCE {
            return first + before;
        }
        let last = self.starts.get(block + 1).map_or(self.groups.len() - 1, |&it| it as usize);
        first + self.ends[first..last].partition_point(|&end| end < series)
    }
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
                _ => Lookup::Runs(Runs::new(ids, &groups)),
            },
            _ => Lookup::OnlyOne,
        };
        let (names, hashes) = Default::default();
        Self { tags, leaders, of, series_bound: series.len(), names, hashes }
    }

    /// A formula of the tags, for each group.
    pub fn evaluate(&self, question: &Question, formula: usize) -> Result<ArrayRef> {
        self.evaluate_at(question, formula, 0)
    }

    /// The same for one that may read the time too.
    pub fn evaluate_at(&self, question: &Question, formula: usize, time: i64) -> Result<ArrayRef> {
        let version = &question.version;
        let tag = |column: &usize| match version.table.tags.iter().position(|tag| tag == column) {
            Some(tag) => version.dictionary.gather(tag, &self.leaders, false).map_err(bug),
            None => {
                let times = TimestampMicrosecondArray::from_value(time, self.len());
                Ok(Arc::new(times.with_data_type(ColumnType::Timestamp.arrow())) as ArrayRef)
            }
        };
        let columns = question.grouping().formulas[formula].columns.iter().map(tag);
        question.aggregate.formulas[formula].evaluate(columns.collect::<Result<_>>()?, self.len())
    }

    /// Makes one group of those that agree in the question's keys of tags.
    fn join_by_keys(&mut self, question: &Question) -> Result<()> {
        let keys = &question.grouping().tag_keys;
        let keys = keys.iter().map(|&key| self.evaluate(question, key));
        let (numbers, firsts) = number_alike(&keys.collect::<Result<Vec<_>>>()?)?;
        self.leaders = firsts.iter().map(|&first| self.leaders[first as usize]).collect();
        (self.names, self.hashes) = Default::default();
        let renumber = |group: &mut u32| *group = numbers[*group as usize];
        match &mut self.of {
            Lookup::OnlyOne => {}
            Lookup::Table(_, groups) | Lookup::Runs(Runs { groups, .. }) => {
                groups.iter_mut().for_each(renumber)
            }
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.leaders.len()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        let lookup: usize = self.of.lists().into_iter().map(size_of_val).sum();
        let names = self.names.get().map_or(0, Names::bytes);
        let hashes = self.hashes.get().map_or(0, |it| size_of_val(&it.1[..]));
        size_of::<Self>() + size_of::<u32>() * self.leaders.capacity() + lookup + names + hashes
    }

    /// Begins to load into the processor's cache what finds the group of a series, unless that is large.
    fn warm(&self) {
        self.of.lists().into_iter().filter(|it| it.len() <= MAX_WARMED).for_each(prefetch);
    }

    /// One group of all their series.
    pub fn united(&self) -> Self {
        let leaders = Vec::from_iter(self.leaders.first().copied());
        let (tags, names, hashes) = Default::default();
        Self { tags, leaders, of: Lookup::OnlyOne, series_bound: self.series_bound, names, hashes }
    }

    /// The group of one of the series that they were made for.
    #[inline]
    pub fn of(&self, series: u32) -> u32 {
        match &self.of {
            Lookup::OnlyOne => 0,
            Lookup::Table(first, groups) => groups[(series - first) as usize],
            Lookup::Runs(runs) => runs.group_of(series),
        }
    }

    /// The same for several.
    #[inline]
    pub fn of_all(&self, series: &[u32], out: &mut [u32]) {
        match &self.of {
            Lookup::OnlyOne => out.fill(0),
            Lookup::Table(first, groups) => {
                series
                    .iter()
                    .zip(out)
                    .for_each(|(series, out)| *out = groups[(series - first) as usize]);
            }
            Lookup::Runs(runs) => runs.groups_of(series, out),
        }
    }

    /// The first series of each.
    pub fn leaders(&self) -> &[u32] {
        &self.leaders
    }

    /// Gives `visit` the tags of each of some groups.
    fn for_each_name(
        &self,
        version: &Version,
        groups: impl Iterator<Item = u32>,
        mut visit: impl FnMut(&[&Tag]),
    ) {
        let (series, mut count) = (version.dictionary.read(), 0);
        let leaders = Vec::from_iter(groups.map(|group| self.leaders[group as usize]));
        // Each lookup misses the processor's cache. In a loop of their own the misses overlap.
        let mut tags = vec![&Tag::Integer(0); leaders.len() * self.tags.len()];
        for &tag in &self.tags {
            let own = tags.iter_mut().skip(count).step_by(self.tags.len());
            own.zip(&leaders).for_each(|(own, &leader)| *own = series.value(leader, tag));
            count += 1;
        }
        (0..leaders.len()).for_each(|at| visit(&tags[at * count..][..count]));
    }

    /// A hash of `seed` and each one's tags, which is the same on every node.
    pub fn hashes(&self, version: &Version, seed: i64) -> Vec<ShardKey> {
        if let Some((_, known)) = self.hashes.get().filter(|it| it.0 == seed) {
            return known.clone();
        }
        let (seed, mut hashes) = (Tag::Integer(seed), Vec::with_capacity(self.len()));
        self.for_each_name(version, 0..self.len() as u32, |tags| {
            hashes.push(ShardKey::of([&seed].into_iter().chain(tags.iter().copied())));
        });
        hashes
    }

    pub fn names_of(&self, version: &Version, groups: impl Iterator<Item = u32>) -> Names {
        let mut names = Names::with_capacity(groups.size_hint().0);
        match self.names.get() {
            Some(all) => groups.for_each(|group| names.push(all.get(group))),
            None => self.for_each_name(version, groups, |it| names.push_tags(it.iter().copied())),
        }
        names
    }

    fn keep_names(&self, version: &Version) {
        if (1..=MAX_NAMED).contains(&self.len())
            && !self.tags.is_empty()
            && self.names.get().is_none()
        {
            _ = self.names.set(self.names_of(version, 0..self.len() as u32));
        }
    }

    fn keep_hashes(&self, version: &Version, seed: i64) {
        if self.hashes.get().is_none() {
            _ = self.hashes.set((seed, self.hashes(version, seed)));
        }
    }
}

/// Numbers the distinct rows of some columns as they first come. Returns the number of each row, and
/// the first row of each number.
pub fn number_alike(columns: &[ArrayRef]) -> Result<(Vec<u32>, Vec<u32>)> {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let rows = RowConverter::new(fields.collect()).and_then(|it| it.convert_columns(columns));
    let (rows, mut known, mut firsts) = (rows.map_err(declined)?, HashMap::default(), Vec::new());
    let number = |(row, at)| {
        *known.entry(row).or_insert_with(|| {
            firsts.push(at);
            firsts.len() as u32 - 1
        })
    };
    Ok((rows.iter().zip(0..).map(number).collect(), firsts))
}
