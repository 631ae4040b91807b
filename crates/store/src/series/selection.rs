//! From a filter on tags to the series that pass it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use trefoil_kernels::bitset::{BitSet, IndexedBitSet};
use trefoil_model::{ColumnRole, Filter, TagSet, place_of_tag};

use super::outline::{self, Outline, Place};
use super::verdicts::Failures;
use super::{Dictionary, Ranking, TagValues};

/// So many runs of a posting are read in the time that finding one series' code takes.
const RUNS_PER_LOOKUP: usize = 8;
/// A longer list of values is not looked through just for a bound.
const MAX_LOOKED_UP: usize = 64;
/// Members' ranks are remembered if they make at most so many runs, as they do in a layout that suits them.
const MAX_RANK_RUNS: usize = 32;
/// A search looks at so many items at once, so that their misses of the processor's cache overlap.
const PROBES: usize = 8;

/// Some series, but in general not all. It is cheap to clone.
#[derive(Clone)]
pub struct Selection {
    ids: Arc<[u32]>,
    members: Arc<BitSet>,
    /// Tags, each with the codes that a member can have there.
    allowed: Arc<[(usize, BitSet)]>,
    /// How many tags the table had when those were found.
    tags: usize,
    /// Each series below this that has such codes is a member.
    complete_below: u32,
    /// Shared by the copies of a filter's selection.
    rank_runs: Option<Arc<OnceLock<Option<RankRuns>>>>,
}

/// The ranks of some series in the ranking of so many series in an order.
struct RankRuns {
    series: usize,
    order: Box<[usize]>,
    runs: Box<[Range<u32>]>,
}

/// A selection without its set of members, which has a bit for every series of the replica.
#[derive(Clone)]
pub struct ListedSelection {
    ids: Arc<[u32]>,
    allowed: Arc<[(usize, BitSet)]>,
    /// How many tags the table had when those were found.
    tags: usize,
    complete_below: u32,
    rank_runs: Option<Arc<OnceLock<Option<RankRuns>>>>,
}

impl ListedSelection {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// The selection again, out of `total` series.
    pub fn selection(&self, total: usize) -> Selection {
        let total = if self.ids.is_empty() { 0 } else { total };
        let members = BitSet::of(total, self.ids.iter().copied()).into();
        let Self { ids, allowed, tags, complete_below, rank_runs } = self.clone();
        Selection { ids, members, allowed, tags, complete_below, rank_runs }
    }
}

impl Selection {
    /// The form in which it is kept for long.
    pub fn listed(&self) -> ListedSelection {
        let Self { ids, allowed, tags, complete_below, rank_runs, .. } = self.clone();
        ListedSelection { ids, allowed, tags, complete_below, rank_runs }
    }

    /// The series that pass `filter`, or `None` if all do.
    pub fn matching(dictionary: &Dictionary, filter: &Filter) -> Option<Self> {
        Self::matching_with(dictionary, filter, Failures::Exclude)
    }

    /// The series on whose tags a test of `filter` fails with an error, and which nothing else in it
    /// rules out, if there are any.
    pub fn failing(dictionary: &Dictionary, filter: &Filter) -> Option<Self> {
        let verdicts: Vec<_> = filter.tests.iter().map(|it| dictionary.verdicts(it)).collect();
        verdicts.iter().any(|it| it.has_failures()).then_some(())?;
        let allowed = Self::matching_with(dictionary, filter, Failures::Include);
        let series = dictionary.read();
        let mut ids =
            allowed.map_or_else(|| (0..series.len() as u32).collect(), |it| it.ids.to_vec());
        ids.retain(|&id| verdicts.iter().any(|it| it.fails_on(&series, id)));
        (!ids.is_empty()).then(|| Self::of(series.len(), ids))
    }

    /// Walks the postings of the most selective tag. Looking up a code misses the cache, so another
    /// tag is checked by its own postings if those are short.
    fn matching_with(dictionary: &Dictionary, filter: &Filter, failures: Failures) -> Option<Self> {
        let (verdicts, series) = dictionary.read_with_verdicts(&filter.tests);
        let restriction = |(&column, set): (&usize, &TagSet)| match dictionary.table.role(column) {
            ColumnRole::Tag(tag) => (tag, codes_in(&series.tags[tag], set)),
            _ => panic!("a filter restricts column {column}, which is not a tag"),
        };
        let mut allowed: Vec<(usize, BitSet)> = filter.tags.iter().map(restriction).collect();
        let mut allowed_series = Vec::new();
        for verdicts in verdicts {
            match verdicts.tag {
                Some(tag) => allowed.push((tag, verdicts.passing(failures))),
                None => allowed_series.push(verdicts.passing(failures)),
            }
        }
        let postings = |tag: usize, code: u32| &series.postings(tag)[code as usize];
        allowed.sort_by_cached_key(|(tag, codes)| {
            codes.iter().map(|code| series.tags[*tag].counts[code as usize]).sum::<u32>()
        });

        let complete_below = if allowed_series.is_empty() { series.len() as u32 } else { 0 };
        let mut ids: Vec<u32> = Vec::new();
        match allowed.first() {
            Some((tag, codes))
                if let Some(runs) =
                    series.runs.as_ref().filter(|_| *tag + 1 == series.tags.len())
                    && series.tags[*tag].postings.get().is_none()
                    && codes.iter().count() * runs.len() <= series.len() =>
            {
                codes.iter().for_each(|code| ids.extend(outline::having(runs, code)))
            }
            Some((tag, codes)) => {
                codes.iter().for_each(|code| ids.extend(postings(*tag, code).runs().flatten()))
            }
            None => ids.extend(allowed_series.pop()?.iter()),
        }
        allowed_series.iter().for_each(|passing| ids.retain(|&id| passing.contains(id)));
        for (tag, codes) in allowed.iter().skip(1) {
            let runs = || codes.iter().map(|code| postings(*tag, code).runs());
            // The postings of the last tag have a run for each series, and take long to make.
            let is_last = *tag + 1 == series.tags.len();
            if !is_last
                && runs().map(|runs| runs.len()).sum::<usize>() <= RUNS_PER_LOOKUP * ids.len()
            {
                let having = BitSet::of_runs(series.len(), runs().flatten());
                ids.retain(|&id| having.contains(id));
            } else {
                ids.retain(|&id| codes.contains(series.code(id, *tag)));
            }
        }
        (ids.len() < series.len()).then(|| Self {
            allowed: allowed.into(),
            tags: series.tags.len(),
            complete_below,
            rank_runs: Some(Arc::default()),
            ..Self::of(series.len(), ids)
        })
    }

    /// A bound on how many series pass `filter`, which is quicker to find than they are.
    pub fn most_matching(dictionary: &Dictionary, filter: &Filter) -> usize {
        let series = dictionary.read();
        let having = |(&column, set): (&usize, &TagSet)| {
            let ColumnRole::Tag(tag) = dictionary.table.role(column) else { return None };
            (set.0.len() <= MAX_LOOKED_UP).then_some(())?;
            let TagValues { codes, counts, .. } = &series.tags[tag];
            let codes = set.points()?.into_iter().filter_map(|point| codes.get(point));
            Some(codes.map(|&code| counts[code as usize] as usize).sum())
        };
        filter.tags.iter().filter_map(having).fold(series.len(), usize::min)
    }

    /// These series, out of `total`.
    pub fn of(total: usize, ids: Vec<u32>) -> Self {
        ListedSelection {
            ids: ids.into(),
            allowed: Arc::default(),
            tags: 0,
            complete_below: 0,
            rank_runs: None,
        }
        .selection(total)
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    #[inline]
    pub fn contains(&self, id: u32) -> bool {
        self.members.contains(id)
    }

    /// The members, in ascending order.
    pub fn sorted(&self) -> Cow<'_, [u32]> {
        if self.ids.is_sorted() { self.ids[..].into() } else { self.members.iter().collect() }
    }

    /// Whether a member lies from one series to another, both included.
    pub fn any_in(&self, ends: [u32; 2]) -> bool {
        self.members.any_in(ends)
    }

    /// Those of the members that are wanted.
    pub fn only(self, is_wanted: impl Fn(&u32) -> bool) -> Self {
        let ids = Vec::from_iter(self.ids.iter().copied().filter(is_wanted));
        self.some(ids)
    }

    /// Only these of the members.
    pub fn some(&self, ids: Vec<u32>) -> Self {
        let bound = ids.iter().max().map_or(0, |&id| id as usize + 1);
        Self { allowed: Arc::clone(&self.allowed), tags: self.tags, ..Self::of(bound, ids) }
    }

    /// Whether each of the 64 series from `first` on is a member, lowest bit first.
    #[inline]
    pub fn window(&self, first: u32) -> u64 {
        self.members.window(first)
    }

    /// Whether a member might have these codes, of which only some are given. They may be from before a tag was added.
    pub fn admits(&self, codes: &[Option<u32>]) -> bool {
        let code = |tag: usize| codes[place_of_tag(tag, self.tags, codes.len())?];
        let allowed =
            |(tag, set): &(usize, BitSet)| code(*tag).is_none_or(|code| set.contains(code));
        !self.ids.is_empty() && self.allowed.iter().all(allowed)
    }

    /// Whether a series up to `last` that has these codes, of which only some are given, is a member just if its last
    /// tag has one of [those](Self::last_codes) that members may have.
    pub fn goes_by_last_tag(&self, codes: &[Option<u32>], last: u32) -> bool {
        let passes =
            |(tag, set): &(usize, BitSet)| codes[*tag].is_some_and(|code| set.contains(code));
        let mut open = self.allowed.iter().filter(|it| it.0 + 1 == codes.len() || !passes(it));
        codes.len() == self.tags
            && last < self.complete_below
            && open.next().is_some_and(|it| it.0 + 1 == codes.len())
            && open.next().is_none()
    }

    /// The codes that members may have as the last tag's, if their filter names those.
    pub fn last_codes(&self) -> Option<&BitSet> {
        self.allowed.iter().find(|it| it.0 + 1 == self.tags).map(|it| &it.1)
    }

    /// The members as they lie in a layout's order. Only the first so many series need to.
    pub fn ranks(&self, dictionary: &Dictionary, order: &[usize], series: usize) -> SelectedRanks {
        if let Some(outline) = dictionary.outline(order, self.len()) {
            let mut places = Vec::from_iter(self.ids.iter().filter_map(|&id| outline.places(id)));
            places.sort_unstable();
            return SelectedRanks::Outlined(outline, places);
        }
        let ranking = dictionary.ranking(order, series);
        let is_alike = |it: &&RankRuns| it.series == ranking.len() && *it.order == *order;
        let known = self.rank_runs.as_ref().and_then(|it| it.get()?.as_ref()).filter(is_alike);
        if let Some(RankRuns { runs, .. }) = known {
            let hull = [runs[0].start, runs[runs.len() - 1].end - 1];
            let runs = runs.iter().map(|run| run.start - hull[0]..run.end - hull[0]);
            let members = BitSet::of_runs((hull[1] - hull[0]) as usize + 1, runs).indexed();
            return SelectedRanks::Ranked(Ranked { members, hull, ranking });
        }
        let ranks = self.ids.iter().filter_map(|&id| ranking.ranks.get(id as usize).copied());
        let ranks = Vec::from_iter(ranks);
        let hull =
            ranks.iter().fold([u32::MAX, 0], |[least, most], &it| [least.min(it), most.max(it)]);
        let len = hull[1].saturating_sub(hull[0]) as usize + 1;
        let members = BitSet::of(len, ranks.into_iter().map(|rank| rank - hull[0]));
        if let Some(shared) = &self.rank_runs {
            shared.get_or_init(|| RankRuns::of(members.iter().map(|it| it + hull[0]), &ranking));
        }
        SelectedRanks::Ranked(Ranked { members: members.indexed(), hull, ranking })
    }
}

impl RankRuns {
    /// For some ranks in order, unless there are none or they make too many runs.
    fn of(ranks: impl Iterator<Item = u32>, ranking: &Ranking) -> Option<Self> {
        let mut runs: Vec<Range<u32>> = Vec::new();
        for rank in ranks {
            match runs.last_mut() {
                Some(run) if run.end == rank => run.end += 1,
                _ => runs.push(rank..rank + 1),
            }
            (runs.len() <= MAX_RANK_RUNS).then_some(())?;
        }
        let (series, order) = (ranking.len(), ranking.order[..].into());
        (!runs.is_empty()).then(|| Self { series, order, runs: runs.into() })
    }
}

/// A selection as it lies in one order.
pub enum SelectedRanks {
    Ranked(Ranked),
    /// With the members' places, in order.
    Outlined(Arc<Outline>, Vec<[Place; 2]>),
}

pub struct Ranked {
    ranking: Arc<Ranking>,
    /// Counted from the least, since those of a layout that suits them lie close together.
    members: IndexedBitSet,
    /// The least and the greatest, if there are any.
    hull: [u32; 2],
}

impl SelectedRanks {
    /// Whether it is in this order, and is still the cheapest way to compare series in it.
    pub fn serves(&self, order: &[usize]) -> bool {
        match self {
            Self::Ranked(ranked) => ranked.ranking.order == order,
            Self::Outlined(outline, _) => outline.order == order && outline.is_worth(0),
        }
    }

    /// The positions of those `items` that lie among the members' groups. They are in the layout's
    /// order, and `ends` gives the first and the last series of one.
    pub fn among<T>(&self, items: &[T], ends: impl Fn(&T) -> [u32; 2]) -> Range<usize> {
        let (outline, members) = match self {
            Self::Ranked(ranked) => return ranked.among(items, ends),
            Self::Outlined(outline, members) => (outline, members),
        };
        let Some(([_, first], [_, last])) = members.first().zip(members.last()) else {
            return 0..0;
        };
        let group = |series: u32| places_of(outline, series)[1];
        items.partition_point(|item| group(ends(item)[1]) < *first)
            ..items.partition_point(|item| group(ends(item)[0]) <= *last)
    }

    /// Whether a member lies from one series to another, both included.
    #[inline]
    pub fn any_in(&self, ends: [u32; 2]) -> bool {
        match self {
            Self::Ranked(ranked) => ranked.any_in(ends),
            Self::Outlined(outline, members) => {
                let [first, last] = ends.map(|series| places_of(outline, series)[0]);
                members
                    .get(members.partition_point(|it| it[0] < first))
                    .is_some_and(|it| it[0] <= last)
            }
        }
    }
}

#[inline(never)]
fn places_of(outline: &Outline, series: u32) -> [Place; 2] {
    outline.places(series).expect("the dictionary had every series of the version's files")
}

impl Ranked {
    fn among<T>(&self, items: &[T], ends: impl Fn(&T) -> [u32; 2]) -> Range<usize> {
        let Ranking { ranks, groups, .. } = &*self.ranking;
        let Some(&first) = groups.get(self.hull[0] as usize) else { return 0..0 };
        let group = |series: u32| groups[ranks[series as usize] as usize];
        // Each look misses the cache twice, and the end is mostly near.
        let start = count_leading(items, |item| group(ends(item)[1]) < first);
        let is_within = |item: &T| group(ends(item)[0]) <= groups[self.hull[1] as usize];
        let (mut known, mut reach) = (start, 4);
        while items.get(known + reach).is_some_and(is_within) {
            (known, reach) = (known + reach, 4 * reach);
        }
        start..known + count_leading(&items[known..items.len().min(known + reach)], is_within)
    }

    #[inline]
    fn any_in(&self, ends: [u32; 2]) -> bool {
        let [first, last] = ends.map(|series| self.ranking.ranks[series as usize]);
        let [least, most] = self.hull;
        first.max(least) <= last.min(most)
            && self.members.next_from(first.saturating_sub(least)) <= last - least
    }
}

/// As `partition_point`, in fewer rounds.
fn count_leading<T>(mut items: &[T], is_leading: impl Fn(&T) -> bool) -> usize {
    let mut count = 0;
    while !items.is_empty() {
        let step = items.len().div_ceil(PROBES);
        let passed = items.chunks_exact(step).map(|some| usize::from(is_leading(&some[step - 1])));
        let passed = step * passed.sum::<usize>();
        (count, items) = (count + passed, &items[passed..items.len().min(passed + step - 1)]);
    }
    count
}

fn codes_in(tag: &TagValues, set: &TagSet) -> BitSet {
    let bound = tag.values.len();
    match set.points() {
        Some(points) => {
            BitSet::of(bound, points.iter().filter_map(|&at| tag.codes.get(at).copied()))
        }
        None => {
            let contains = set.searcher();
            BitSet::of(bound, (0..bound as u32).filter(|&at| contains(&tag.values[at as usize])))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_of_several_probes_finds_every_place() {
        for len in 0..140 {
            let items = Vec::from_iter(0..len);
            (0..=len).for_each(|end| assert_eq!(count_leading(&items, |&it| it < end), end));
        }
    }
}
