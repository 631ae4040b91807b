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
        let (stems, width) = (all.stems.series(), all.stems.width());
        let prefix: Vec<usize> = order.iter().map_while(tag_of).collect();
        let tags = table.tags_sorted_by(order);

        // Stems are far fewer than series. So the tags on each side of the last are made one key on them, and
        // the series are sorted at most three times, the least significant key first.
        let mut series: Vec<u32> = (0..all.len() as u32).collect();
        for tags in tags.chunk_by(|&one, &other| one < width && other < width).rev() {
            series = match tags[0] < width {
                true => sorted(&series, &ranks_of_stems(all, tags), |id| stems[id as usize].0),
                false => sorted(&series, &ranks_of_values(all, width), |id| stems[id as usize].1),
            };
        }

        let of_stems = Vec::from_iter(prefix.iter().copied().filter(|&tag| tag < width));
        let (has_last, of_stems) = (of_stems.len() < prefix.len(), ranks_of_stems(all, &of_stems));
        let (mut ranks, mut groups) = (vec![0; series.len()], Vec::with_capacity(series.len()));
        let (mut group, mut before) = (0, None);
        for (rank, &id) in (0..).zip(&series) {
            let (stem, last) = stems[id as usize];
            let key = (of_stems[stem as usize], if has_last { last } else { 0 });
            group += u32::from(before.replace(key).is_some_and(|before| before != key));
            ranks[id as usize] = rank;
            groups.push(group);
        }
        Self { order: order.to_vec(), series, ranks, groups }
    }

    pub fn len(&self) -> usize {
        self.series.len()
    }
}

/// The place of each of a tag's codes in the order of its values.
pub(super) fn ranks_of_values(all: &Series, tag: usize) -> Vec<u32> {
    let values = &all.tags[tag].values;
    let mut codes = Vec::from_iter(0..values.len());
    codes.sort_unstable_by_key(|&code| &values[code]);
    let mut ranks = vec![0; codes.len()];
    (0..).zip(codes).for_each(|(rank, code)| ranks[code] = rank);
    ranks
}

/// The place of each stem in the order of some of its tags. Stems that agree in those share one.
pub(super) fn ranks_of_stems(all: &Series, tags: &[usize]) -> Vec<u32> {
    let leaders = all.stems.leaders();
    let code = |stem: u32, tag: usize| all.code(leaders[stem as usize], tag);
    let mut stems = Vec::from_iter(0..leaders.len() as u32);
    for &tag in tags.iter().rev() {
        stems = sorted(&stems, &ranks_of_values(all, tag), |stem| code(stem, tag));
    }
    let mut ranks = vec![0; stems.len()];
    let alike =
        stems.chunk_by(|&one, &other| tags.iter().all(|&tag| code(one, tag) == code(other, tag)));
    for (rank, alike) in (0..).zip(alike) {
        alike.iter().for_each(|&stem| ranks[stem as usize] = rank);
    }
    ranks
}

/// A stable counting sort of some items, by the ranks of their keys.
fn sorted(items: &[u32], ranks: &[u32], key: impl Fn(u32) -> u32) -> Vec<u32> {
    let rank = |item: u32| ranks[key(item) as usize] as usize;
    let (mut next, mut taken) = (vec![0u32; ranks.len()], 0);
    items.iter().for_each(|&item| next[rank(item)] += 1);
    next.iter_mut().for_each(|count| taken += std::mem::replace(count, taken));
    let mut sorted = vec![0; items.len()];
    for &item in items {
        let place = &mut next[rank(item)];
        sorted[*place as usize] = item;
        *place += 1;
    }
    sorted
}
