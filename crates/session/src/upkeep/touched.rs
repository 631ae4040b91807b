//! Sums up which groups of which buckets a statement has touched, in bounded memory.
//!
//! What it gives always covers them. It is exact for a few groups, and otherwise has all combinations of their keys' values.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_model::{Groups, Holdings, Tag, TagSet, TimeRange, TimeSet};

const MOST_EXACT_GROUPS: usize = 32;
/// A key with more values than this is taken to have any.
const MOST_VALUES: usize = 4096;
const MOST_RANGES: usize = 256;
/// What an aggregate's kept groups may add to the catalog. The second half is for those of a few values of one key,
/// which later statements are likely to name again.
const MOST_BYTES: usize = 256 << 10;
const COARSE_BYTES: usize = 1 << 10;

/// Some buckets, and perhaps others between them.
#[derive(Clone, Debug, Default)]
pub(super) struct Times(Vec<TimeRange>);

impl Times {
    pub fn add(&mut self, bucket: TimeRange) {
        if self.0.last() != Some(&bucket) {
            self.0.push(bucket);
        }
        if self.0.len() > 16 * MOST_RANGES {
            self.0 = self.all().iter().collect();
        }
    }

    pub fn all(&self) -> TimeSet {
        TimeSet::from_iter(self.0.iter().copied()).coarsened(MOST_RANGES, |_| true)
    }
}

#[derive(Debug)]
pub(super) struct Touched {
    /// The positions of the tags by which it tells groups apart.
    columns: Vec<usize>,
    buckets: Times,
    values: Vec<Option<BTreeSet<Tag>>>,
    groups: Option<BTreeMap<Vec<Tag>, Times>>,
}

impl Touched {
    pub fn new(columns: Vec<usize>) -> Self {
        let values = vec![Some(BTreeSet::new()); columns.len()];
        Self { columns, buckets: Times::default(), values, groups: Some(BTreeMap::new()) }
    }

    /// Takes a value for each of its columns.
    pub fn add(&mut self, bucket: TimeRange, group: &[Tag]) {
        self.buckets.add(bucket);
        for (all, value) in self.values.iter_mut().zip(group) {
            all.iter_mut().for_each(|it| _ = it.insert(value.clone()));
            all.take_if(|it| it.len() > MOST_VALUES);
        }
        self.groups.iter_mut().for_each(|it| it.entry(group.into()).or_default().add(bucket));
        self.groups.take_if(|it| it.len() > MOST_EXACT_GROUPS);
    }

    pub fn buckets(&self) -> TimeSet {
        self.buckets.all()
    }

    /// The values of each column, unless it has had too many.
    pub fn values(&self) -> BTreeMap<usize, TagSet> {
        let values = self.columns.iter().zip(&self.values);
        values.filter_map(|(&at, all)| Some((at, TagSet::of(all.clone()?)))).collect()
    }

    /// What an aggregate must keep of some buckets.
    pub fn to_keep(&self, buckets: &TimeSet, holdings: &Holdings) -> Vec<(Groups, TimeSet)> {
        let exact = self.groups.iter().flatten().map(|(group, own)| {
            let values = group.iter().map(|it| TagSet::of([it.clone()]));
            (
                Groups(self.columns.iter().copied().zip(values).collect()),
                own.all().intersect(buckets),
            )
        });
        let exact = Vec::from_iter(exact.filter(|it| !it.1.is_empty()));
        let combinations =
            self.values.iter().flatten().map(BTreeSet::len).fold(1, usize::saturating_mul);
        let is_product = exact.len() == combinations && exact.iter().all(|it| it.1 == *buckets);
        if self.groups.is_some() && !is_product && holdings.bytes_with(&exact) <= MOST_BYTES / 2 {
            return exact;
        }
        vec![fitting(Groups(self.values()), buckets.clone(), holdings)]
    }
}

/// Some groups, or more if the catalog has no room to name those. Whole buckets take none.
pub(super) fn fitting(
    mut groups: Groups,
    buckets: TimeSet,
    holdings: &Holdings,
) -> (Groups, TimeSet) {
    loop {
        let is_coarse = groups.0.len() == 1 && groups.bytes() <= COARSE_BYTES;
        let most = if is_coarse { MOST_BYTES } else { MOST_BYTES / 2 };
        // Of equals, the last key stays, which is usually the sensor.
        let largest = groups.0.iter().rev().max_by_key(|it| it.1.0.len()).map(|it| *it.0);
        match largest.filter(|_| holdings.bytes_with(&[(groups.clone(), buckets.clone())]) > most) {
            Some(key) => groups.0.remove(&key),
            None => return (groups, buckets),
        };
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use trefoil_model::{Grid, Stamp};

    use super::*;

    const GRID: Grid = Grid { width: 10, origin: 0 };

    fn has(all: &[(Groups, TimeSet)], time: i64, group: &[Tag]) -> bool {
        let is_among = |it: &Groups| it.0.iter().all(|(&at, values)| values.contains(&group[at]));
        all.iter().any(|it| it.1.contains(time) && is_among(&it.0))
    }

    fn kept_for(rows: &[(i64, [Tag; 2])], holdings: &Holdings) -> Vec<(Groups, TimeSet)> {
        let mut touched = Touched::new(vec![0, 1]);
        rows.iter().for_each(|(time, group)| touched.add(GRID.bucket(*time), group));
        touched.to_keep(&touched.buckets(), holdings)
    }

    #[test]
    fn a_few_groups_are_kept_exactly() {
        let row = |time, turbine: &str, sensor: &str| (time, [turbine.into(), sensor.into()]);
        let rows = [row(0, "T1", "pitch"), row(0, "T2", "wind"), row(50, "T2", "wind")];
        let kept = kept_for(&rows, &Holdings::new(GRID.into()));
        assert!(rows.iter().all(|it| has(&kept, it.0, &it.1)));
        let others = [row(0, "T1", "wind"), row(50, "T1", "pitch"), row(20, "T2", "wind")];
        assert!(!others.iter().any(|it| has(&kept, it.0, &it.1)));
    }

    #[test]
    fn years_of_thinning_a_changing_fleet_cover_every_row_in_bounded_room_and_spare_other_sensors()
    {
        let (mut holdings, rng) = (Holdings::new(GRID.into()), &mut StdRng::seed_from_u64(1));
        for night in 0..600 {
            let count = if night % 100 == 0 { 6000 } else { rng.random_range(1..60) };
            let row = |_| (10 * night, [Tag::Integer(rng.random_range(0..9000)), "pitch".into()]);
            let rows = Vec::from_iter((0..count).map(row));
            let kept = kept_for(&rows, &holdings);
            assert!(rows.iter().all(|it| has(&kept, it.0, &it.1)));
            assert!(
                !has(&kept, 10 * night, &[rows[0].1[0].clone(), "wind".into()]),
                "night {night}"
            );
            let stamp =
                Stamp::default().plus(std::time::Duration::from_secs(86_400 * night as u64));
            kept.iter().for_each(|it| holdings.keep_groups(stamp, &it.0, &it.1));
            assert!(holdings.bytes_with(&[]) <= MOST_BYTES);
        }
    }
}
