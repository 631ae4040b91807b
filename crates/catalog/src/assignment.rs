//! Which shard each large key gets in a new window, so that no shard is much heavier than the rest.
//!
//! An earlier window says how many rows each shard and each large key will have. The keys are placed from
//! the largest down. Each stays in the shard that its hash picks if there is room, and otherwise goes to
//! the lightest. If the table has `split_by`, a key that is too large for any shard is first cut into
//! equal parts. The outcome is the window's [`ShardMap`].

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_model::{ShardKey, ShardMap, Table};

/// How many of its largest keys a partition names. That bounds a map too.
pub const WEIGHED_KEYS: usize = 16;
/// Shards that have fewer rows than this on average are left to the hash.
const LEAST_MEAN_ROWS: u64 = 10_000;
/// A shard has room until it is heavier than the mean by one part in so many.
const SLACK: u64 = 10;

/// The rows of a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    /// All of them.
    pub rows: u64,
    /// About how many of those each of its largest keys has.
    pub largest: Vec<(ShardKey, u64)>,
}

/// The map for a new window of `table`, and the rows to expect in each of its shards, given those of the
/// shards of an `earlier` window.
pub fn assign_keys(table: &Table, earlier: &[Weight]) -> (ShardMap, Vec<u64>) {
    let mut loads = vec![0u64; table.shards as usize];
    let mut keys = BTreeMap::<ShardKey, u64>::new();
    for (shard, weight) in earlier.iter().enumerate() {
        let mut rest = weight.rows;
        for &(key, rows) in &weight.largest {
            *keys.entry(key).or_default() += rows.min(rest);
            rest = rest.saturating_sub(rows);
        }
        // If shards have been multiplied since, the small keys of an old one go to a few new ones. If
        // they have changed otherwise, they go everywhere.
        let step = if loads.len().is_multiple_of(earlier.len()) { earlier.len() } else { 1 };
        let share = rest / (loads.len() / step) as u64;
        loads.iter_mut().skip(shard % step).step_by(step).for_each(|load| *load += share);
    }

    let mean = earlier.iter().map(|weight| weight.rows).sum::<u64>() / u64::from(table.shards);
    let room = if mean < LEAST_MEAN_ROWS { u64::MAX } else { mean + mean / SLACK };
    let parts = |rows: u64| if table.split_by.is_empty() { 1 } else { rows.div_ceil(room).max(1) };
    let mut keys = Vec::from_iter(keys);
    keys.sort_by_key(|&(_, rows)| Reverse(rows / parts(rows)));

    let mut map = ShardMap { split_by: table.split_by.clone(), ..ShardMap::default() };
    for (key, rows) in keys {
        let (home, part) = (key.among(table.shards), rows / parts(rows));
        let place = |_| {
            let cost = |&shard: &u32| {
                let load = loads[shard as usize];
                let stays = shard == home && load + part <= room;
                (!stays, load, shard != home)
            };
            let shard = (0..table.shards).min_by_key(cost).expect("a table has a shard");
            loads[shard as usize] += part;
            shard
        };
        let shards: Vec<u32> = (0..parts(rows)).map(place).collect();
        if shards != [home] {
            map.keys.insert(key, shards);
        }
    }
    (map, loads)
}

#[cfg(test)]
mod tests {
    use trefoil_model::Tag;

    use super::*;
    use crate::example::catalog_with_windows;

    fn table(shards: u32, split_by: &[usize]) -> Table {
        let table = catalog_with_windows(0).tables.into_values().next().unwrap().table.clone();
        Table { shards, split_by: split_by.into(), ..Table::clone(&table) }
    }

    /// 400 sites, the largest of which is forty times the smallest.
    fn fleet(number: i64) -> Vec<(ShardKey, u64)> {
        let key = |site| ShardKey::of([&Tag::Integer(1000 * number + site)]);
        (0..400).map(|site| (key(site), (1e5 * 40f64.powf(site as f64 / 400.0)) as u64)).collect()
    }

    /// What the partitions of a window with this map would say of themselves.
    fn weights(sites: &[(ShardKey, u64)], map: &ShardMap, shards: u32) -> Vec<Weight> {
        let mut weights = vec![Weight::default(); shards as usize];
        for &(key, rows) in sites {
            let own = map.keys.get(&key).cloned().unwrap_or(vec![key.among(shards)]);
            for &shard in &own {
                let (weight, rows) = (&mut weights[shard as usize], rows / own.len() as u64);
                weight.rows += rows;
                weight.largest.push((key, rows));
            }
        }
        for weight in &mut weights {
            weight.largest.sort_by_key(|&(_, rows)| Reverse(rows));
            weight.largest.truncate(WEIGHED_KEYS);
        }
        weights
    }

    fn heaviest_over_mean(weights: &[Weight]) -> f64 {
        let rows = || weights.iter().map(|weight| weight.rows);
        rows().max().unwrap() as f64 * weights.len() as f64 / rows().sum::<u64>() as f64
    }

    /// How heavy the heaviest shard is in each of some windows, which have these numbers of shards.
    fn heaviest<const N: usize>(fleet: i64, shards: [u32; N], split_by: &[usize]) -> [f64; N] {
        let (sites, mut earlier) = (self::fleet(fleet), Vec::new());
        shards.map(|shards| {
            let (map, _) = assign_keys(&table(shards, split_by), &earlier);
            assert!(map.keys.values().flatten().all(|&shard| shard < shards));
            earlier = weights(&sites, &map, shards);
            heaviest_over_mean(&earlier)
        })
    }

    #[test]
    fn shards_of_uneven_sites_are_even_from_the_second_window_on() {
        for (shards, split_by, bound) in [
            ([16; 3], &[][..], 1.15),
            ([64; 3], &[], 1.15),
            ([16, 64, 64], &[], 1.5),
            ([64, 48, 48], &[], 1.15),
            // The largest site is now over twice a shard's share, and only splitting it helps.
            ([256; 3], &[], 2.5),
            ([256; 3], &[1], 1.15),
        ] {
            let fleets: Vec<_> = (0..20).map(|fleet| heaviest(fleet, shards, split_by)).collect();
            let worst = [0, 1, 2].map(|at| fleets.iter().map(|it| it[at]).fold(0.0, f64::max));
            let mean = [0, 1, 2].map(|at| fleets.iter().map(|it| it[at]).sum::<f64>() / 20.0);
            println!("{shards:?} shards, split by {split_by:?}: {mean:.2?}, at worst {worst:.2?}");
            assert!(worst[0] > bound && worst[1].max(worst[2]) <= bound);
        }
    }

    #[test]
    fn no_key_is_split_unless_the_table_allows_it_and_small_tables_are_left_alone() {
        let sites = fleet(0);
        let earlier = weights(&sites, &ShardMap::default(), 256);
        let (map, _) = assign_keys(&table(256, &[]), &earlier);
        assert!(!map.keys.is_empty() && sites.iter().all(|&(key, _)| !map.is_split(key)));

        let small: Vec<_> = sites.iter().map(|&(key, rows)| (key, rows / 1000)).collect();
        let earlier = weights(&small, &ShardMap::default(), 256);
        let (map, loads) = assign_keys(&table(256, &[1]), &earlier);
        assert!(map.keys.is_empty());
        assert_eq!(loads, Vec::from_iter(earlier.iter().map(|weight| weight.rows)));
    }
}
