//! Counts the distinct values of a dictionary's tags, alone and in pairs, for the router's prices.

use std::sync::Arc;

use trefoil_model::Cardinalities;

use super::Dictionary;

/// Pairs are counted among so many of the first series, and for so many of the first tags.
const SAMPLED_SERIES: usize = 1 << 16;
const PAIRED_TAGS: usize = 12;
/// Pairs are counted by marking them in a table of two to the power of so many bits.
const TABLE_BITS: u32 = 20;
/// They are counted again once the dictionary has grown by one part in so many.
const GROWTH: f64 = 8.0;

impl Dictionary {
    /// They may be a little out of date.
    pub fn cardinalities(&self) -> Arc<Cardinalities> {
        let (series, mut known) = (self.len() as f64, self.cardinalities.lock());
        known.take_if(|it| series > it.series + it.series / GROWTH);
        known.get_or_insert_with(|| self.count_values().into()).clone()
    }

    fn count_values(&self) -> Cardinalities {
        let all = self.read();
        let (series, values) =
            (all.len(), Vec::from_iter(all.tags.iter().map(|it| it.values.len() as f64)));
        let ids = Vec::from_iter(0..series.min(SAMPLED_SERIES) as u32);
        let mut codes = vec![Vec::new(); values.len().min(PAIRED_TAGS)];
        codes.iter_mut().enumerate().for_each(|(tag, codes)| all.stems.gather(&ids, tag, codes));
        drop(all);
        // Codes are given out in order, so the greatest in the sample says how much of a tag that has.
        let growth =
            |tag: usize| values[tag] / f64::from(codes[tag].iter().max().map_or(1, |it| it + 1));
        let growth = Vec::from_iter((0..codes.len()).map(growth));
        let pairs = |one: usize, other: usize| {
            let pairs = distinct_pairs(&codes[one], &codes[other]) * growth[one].max(growth[other]);
            pairs.clamp(values[one].max(values[other]), values[one] * values[other])
        };
        let row = |one: usize| (0..one).map(|other| pairs(one, other)).collect();
        let pairs = if series == 0 { Vec::new() } else { (0..codes.len()).map(row).collect() };
        Cardinalities { series: series as f64, values, pairs }
    }
}

/// Too low by up to 3%, for pairs that share a mark.
fn distinct_pairs(one: &[u32], other: &[u32]) -> f64 {
    let mut marks = vec![0u64; 1 << TABLE_BITS >> 6];
    for (&one, &other) in one.iter().zip(other) {
        let pair = (u64::from(one) << 32 | u64::from(other)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let mark =
            ((pair ^ pair >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - TABLE_BITS)) as usize;
        marks[mark / 64] |= 1 << (mark % 64);
    }
    marks.iter().map(|word| word.count_ones()).sum::<u32>().into()
}
