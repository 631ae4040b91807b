//! The different keys among some, in order, and how often each occurs.
//!
//! Readings repeat a great deal, so they are counted before they are sorted. They are also spread fairly evenly, so
//! most are sorted by their leading bits alone.

/// Keys are counted in a table of at most so many bits, which stays near the processor.
const MAX_TABLE_BITS: u32 = 14;
/// So few are sorted by insertion.
const FEW: usize = 24;

/// The keys with their counts, in no order. A few may be listed more than once. There are under 2^32 keys.
#[inline]
pub fn tally_roughly<K: Copy + Default + Eq + Into<i64>>(keys: &[K]) -> Vec<(K, u32)> {
    let bits = (2 * keys.len()).next_power_of_two().ilog2().clamp(1, MAX_TABLE_BITS);
    let (mut places, mut all, mut len) =
        (vec![0u32; 1 << bits], vec![(K::default(), 0); keys.len()], 0);
    for &key in keys {
        // Whether a key is new is as good as random, so nothing branches on it. One that finds its place
        // taken is listed again.
        let hash = (key.into() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let place = &mut places[(hash >> (64 - bits)) as usize];
        all[len].0 = key;
        let at =
            std::hint::select_unpredictable(all[*place as usize].0 == key, *place as usize, len);
        (*place, all[at].1) = (at as u32, all[at].1 + 1);
        len += usize::from(at == len);
    }
    all.truncate(len);
    all
}

/// Each different key with its count, in ascending order.
pub fn tally(keys: &[i64]) -> Vec<(i64, u32)> {
    let mut all = tally_roughly(keys);
    sort_roughly(&mut all, &mut Vec::new());
    for end in 1..all.len() {
        let (item, mut at) = (all[end], end);
        while at > 0 && all[at - 1].0 > item.0 {
            (all[at], at) = (all[at - 1], at - 1);
        }
        all[at] = item;
    }
    all.dedup_by(|next, kept| {
        kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
        next.0 == kept.0
    });
    all
}

/// Leaves each item among at most [`FEW`] neighbours that are out of order.
fn sort_roughly(items: &mut [(i64, u32)], room: &mut Vec<(i64, u32)>) {
    let ends = |[least, most]: [i64; 2], item: &(i64, u32)| [least.min(item.0), most.max(item.0)];
    let [least, most] = items.iter().fold([i64::MAX, i64::MIN], ends);
    if items.len() <= FEW || least == most {
        return;
    }
    let span = most.abs_diff(least);
    let shift = span.ilog2().saturating_sub(items.len().ilog2() + 1);
    let bin = |item: &(i64, u32)| (item.0.abs_diff(least) >> shift) as usize;
    let (mut starts, mut crowded) = (vec![0u32; (span >> shift) as usize + 1], Vec::new());
    items.iter().for_each(|item| starts[bin(item)] += 1);
    let mut start = 0;
    for count in &mut starts {
        crowded.extend((*count as usize > FEW).then(|| start as usize..(start + *count) as usize));
        start += std::mem::replace(count, start);
    }
    room.clear();
    room.extend_from_slice(items);
    for item in &*room {
        let next = &mut starts[bin(item)];
        (items[*next as usize], *next) = (*item, *next + 1);
    }
    crowded.into_iter().for_each(|range| sort_roughly(&mut items[range], room));
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_tally_is_that_of_a_sort(keys in prop::collection::vec((any::<i64>(), 0..64), 0..3000)) {
            let mut keys = Vec::from_iter(keys.into_iter().map(|(key, shift)| key >> shift));
            let found = tally(&keys);
            keys.sort_unstable();
            let expected = keys.chunk_by(|a, b| a == b).map(|same| (same[0], same.len() as u32));
            prop_assert_eq!(found, Vec::from_iter(expected));
        }
    }
}
