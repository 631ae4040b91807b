//! Which orders are worth trying, and which three of them cost least. Pure decisions.

use std::collections::BTreeMap;

use trefoil_model::{Filter, Layout, Table, TimeRange, cut_name};

/// The most orders that are tried besides the present ones. They come from so many of the sets of tags that scans
/// filter by, and from so many single tags.
const MAX_CANDIDATES: usize = 21;
const SETS: usize = 8;
const TAGS: usize = 5;
/// The share of the time for which the replica that would be missed most is taken to be lost. That is far more than it
/// will be, since a cluster must be large enough for that time.
const LOST_SHARE: f64 = 0.1;
/// Each layout that changes must save this share, since it has a third of the table sorted again.
const PRICE_OF_CHANGE: f64 = 0.03;
/// Advice must leave at most this share of the cost.
const WORTHWHILE: f64 = 0.8;
const GRIDS: [i64; 5] = [86_400_000_000, 3_600_000_000, 300_000_000, 60_000_000, 1_000_000];

/// The table's layouts, and then others that may suit scans with these filters and weights.
pub(super) fn candidates<'a>(
    table: &Table,
    scans: impl Iterator<Item = (f64, &'a Filter)>,
) -> Vec<Layout> {
    let (mut sets, mut tags) = (BTreeMap::<Vec<usize>, f64>::new(), BTreeMap::<usize, f64>::new());
    for (weight, filter) in scans {
        let is_named = |tag: &usize| filter.tag_columns().any(|it| it == *tag);
        let set = Vec::from_iter(table.tags.iter().copied().filter(is_named));
        set.iter().for_each(|&tag| *tags.entry(tag).or_default() += weight);
        if !set.is_empty() {
            *sets.entry(set).or_default() += weight;
        }
    }
    let (sets, tags, time) = (heaviest(sets), heaviest(tags), &[table.time][..]);
    let by_use =
        |set: &Vec<usize>| Vec::from_iter(tags.iter().copied().filter(|tag| set.contains(tag)));
    let mut starts =
        Vec::from_iter(sets.iter().take(SETS).map(|set| [&by_use(set), time].concat()));
    let popular = &tags[..tags.len().min(TAGS)];
    for tag in popular.chunks(1) {
        starts.extend([[tag, time].concat(), [tag, time, popular].concat()]);
    }
    starts.extend(sets.iter().map(|set| [time, &by_use(set)].concat()));

    let mut all = table.layouts.clone();
    for start in starts {
        let order = table.order_beginning(&start);
        if all.len() < table.layouts.len() + MAX_CANDIDATES
            && all.iter().all(|it| it.order != order)
        {
            all.push(Layout { name: String::new(), order, grain: None });
        }
    }
    all
}

fn heaviest<T>(weights: BTreeMap<T, f64>) -> Vec<T> {
    let mut all = Vec::from_iter(weights);
    all.sort_by(|one, other| other.1.total_cmp(&one.1));
    all.into_iter().map(|it| it.0).collect()
}

/// Names the new ones among some layouts after their leading columns.
pub(super) fn named(table: &Table, mut layouts: Vec<Layout>) -> Vec<Layout> {
    for at in 0..layouts.len() {
        let order = &layouts[at].order;
        let leading =
            order.iter().position(|&it| it == table.time).filter(|&it| it > 0).unwrap_or(2);
        let columns =
            order.iter().take(leading).filter_map(|&it| Some(table.declared_at(it)?.name));
        let plain = format!("by_{}", Vec::from_iter(columns).join("_"));
        let others = (2..).map(|number| plain.replacen("by", &format!("by{number}"), 1));
        let mut names =
            [plain.clone()].into_iter().chain(others).map(|it| cut_name(&it).to_owned());
        let free =
            names.find(|name| table.layouts.iter().chain(&layouts).all(|it| it.name != *name));
        if layouts[at].name.is_empty() {
            layouts[at].name = free.expect("there are more numbers than layouts");
        }
    }
    layouts
}

/// Ranges within a `sample` of the times that a replica has `held`, which together are like a scan of `time`: as long,
/// and with ends that cut summaries and grains likewise. Each comes with how often it counts.
pub(super) fn stand_ins(
    time: TimeRange,
    sample: TimeRange,
    held: TimeRange,
) -> Vec<(TimeRange, f64)> {
    let length =
        if time.overlaps(held) { time.intersect(held) } else { time }.length().min(held.length());
    let grid = GRIDS.into_iter().find(|&it| it as f64 <= sample.length() / 4.0).unwrap_or(1);
    let phase =
        |end: i64, from: i64| (end.rem_euclid(grid) - from.rem_euclid(grid)).rem_euclid(grid);
    let is_open = |beyond: bool| beyond && time.overlaps(held);
    let first = sample.first
        + if is_open(time.first <= held.first) { 0 } else { phase(time.first, sample.first) };
    let last = sample.last
        - if is_open(time.last >= held.last) { 0 } else { phase(sample.last, time.last) };
    let ragged = TimeRange { first, last: last.min(first + (length as i64 - 1)) };
    let rest = (length - ragged.length()) / sample.length();
    [(ragged, 1.0), (sample, rest)].into_iter().filter(|it| it.1 > 0.0).collect()
}

/// What some scans cost under some layouts, as a share of what they have cost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Costs {
    /// With every replica there.
    pub usual: f64,
    /// Without the replica that would be missed most.
    pub with_one_lost: f64,
}

impl Costs {
    /// Given each scan's cost on each of three replicas.
    pub(super) fn of(replicas: [&[f64]; 3]) -> Self {
        let without = |lost: usize| {
            let least = |scan: usize| {
                (0..3)
                    .filter(|&at| at != lost)
                    .map(|at| replicas[at][scan])
                    .fold(f64::MAX, f64::min)
            };
            (0..replicas[0].len()).map(least).sum::<f64>()
        };
        Self { usual: without(3), with_one_lost: (0..3).map(without).fold(0.0, f64::max) }
    }

    /// One figure to compare by, if so many layouts would change.
    pub(super) fn score(self, changes: usize) -> f64 {
        let mean = (1.0 - LOST_SHARE) * self.usual + LOST_SHARE * self.with_one_lost;
        mean * (1.0 + PRICE_OF_CHANGE * changes as f64)
    }

    pub(super) fn are_worth_leaving(self, advised: Self) -> bool {
        advised.score(0) <= WORTHWHILE * self.score(0)
            && advised.usual <= self.usual * (1.0 + PRICE_OF_CHANGE)
    }
}

/// The three candidates that cost least and are `allowed` together, given each scan's cost under each. The first so
/// many are the `present` layouts.
pub(super) fn best(
    costs: &[&[f64]],
    present: usize,
    allowed: impl Fn([usize; 3]) -> bool,
) -> Option<[usize; 3]> {
    let count = costs.len();
    let triples = (0..count)
        .flat_map(|a| (a + 1..count).flat_map(move |b| (b + 1..count).map(move |c| [a, b, c])));
    let scored = |triple: [usize; 3]| {
        let changes = triple.iter().filter(|&&at| at >= present).count();
        (Costs::of(triple.map(|at| costs[at])).score(changes), triple)
    };
    triples
        .filter(|&it| allowed(it))
        .map(scored)
        .min_by(|one, other| one.0.total_cmp(&other.0))
        .map(|it| it.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_three_leave_no_dear_scan_to_one_replica_and_change_no_more_than_pays() {
        let present: [&[f64]; 3] = [&[9.0, 1.0], &[9.0, 1.0], &[9.0, 9.0]];
        let choose = |new: &[&[f64]]| best(&[&present[..], new].concat(), 3, |_| true).unwrap();
        assert_eq!(choose(&[&[8.9, 1.0]]), [0, 1, 2]);
        assert_eq!(choose(&[&[1.0, 9.0]]), [0, 1, 3]);
        assert_eq!(choose(&[&[1.0, 9.0], &[2.0, 2.0]]), [0, 3, 4]);
    }

    #[test]
    fn a_small_gain_is_no_reason_to_change() {
        let costs = |usual, with_one_lost| Costs { usual, with_one_lost };
        let verdicts = [costs(0.9, 1.9), costs(0.5, 2.0), costs(1.0, 1.0)]
            .map(|it| costs(1.0, 2.0).are_worth_leaving(it));
        assert_eq!(verdicts, [false, true, false]);
        assert!(costs(1.0, 20.0).are_worth_leaving(costs(1.0, 2.0)));
        assert!(!costs(1.0, 20.0).are_worth_leaving(costs(1.5, 2.0)));
    }

    #[test]
    fn a_scan_is_moved_into_the_sample_with_its_length_and_its_ragged_ends() {
        let seconds = |first: i64, end: i64| TimeRange {
            first: first * 1_000_000,
            last: end * 1_000_000 - 1,
        };
        let moved = |time| stand_ins(time, seconds(600, 900), seconds(0, 3600));
        assert_eq!(moved(seconds(7210, 7240)), [(seconds(610, 640), 1.0)]);
        assert_eq!(moved(seconds(10, 850)), [(seconds(610, 850), 1.0), (seconds(600, 900), 2.0)]);
        assert_eq!(
            moved(TimeRange::default()),
            [(seconds(600, 900), 1.0), (seconds(600, 900), 11.0)]
        );
    }
}
