//! Puts readings that were sent in another order, such as series by series, into [bursts](super::keys).
//!
//! That is done once, where they come in. Each replica would otherwise take them a row at a time.

use arrow::array::UInt32Array;
use arrow::compute::take;
use foldhash::HashMap;

use super::{Keys, Rows, TagColumn};

/// Fewer rows make no frame.
const LEAST_ROWS: usize = 256;
/// Bursts of so many rows on average are worth having.
const LONG_BURST: usize = 8;

impl Rows {
    /// The same rows by time, machine and last tag, if they have long bursts only then. Those of one key keep their order.
    pub fn regrouped(&self) -> Option<Self> {
        let (keys, (last, stem)) = (&self.keys, self.keys.tags.split_last()?);
        let most = self.len() / LONG_BURST;
        if self.len() < LEAST_ROWS || keys.ends.len() <= most || !self.rounded.numbers.is_empty() {
            return None;
        }
        // The time, the name and the first burst of each new burst, and the new burst of each row.
        let (mut moments, mut of_rows) = (Vec::<((i64, u64), usize)>::new(), Vec::new());
        let (mut known, mut at) = (HashMap::default(), 0);
        for (burst, (&time, &end)) in keys.times.iter().zip(&keys.ends).enumerate() {
            let moment = (time, keys.stem_number(burst)?);
            // One series after another has the same times, and one sensor after another the same machines.
            at += 1;
            if moments.get(at).is_none_or(|next| next.0 != moment) {
                at = *known.entry(moment).or_insert_with(|| {
                    moments.push((moment, burst));
                    moments.len() - 1
                });
                (moments.len() <= most).then_some(())?;
            }
            of_rows.resize(end as usize, at as u32);
        }
        let mut order = Vec::from_iter(0..moments.len());
        order.sort_unstable_by_key(|&at| moments[at].0);
        let mut ranks = vec![0; moments.len()];
        (0..).zip(&order).for_each(|(rank, &at)| ranks[at] = rank);

        let by_code = |row: u32| last.codes[row as usize];
        let (rows, _) = sorted(0..self.len() as u32, last.dictionary.len(), by_code);
        let by_burst = |row: u32| ranks[of_rows[row as usize] as usize];
        let (rows, ends) = sorted(rows.iter().copied(), moments.len(), by_burst);

        let column =
            |tag: &TagColumn, codes| TagColumn { dictionary: tag.dictionary.clone(), codes };
        let of_stem = |tag: &TagColumn| {
            column(tag, order.iter().map(|&at| tag.codes[moments[at].1]).collect())
        };
        let of_last = column(last, rows.iter().copied().map(by_code).collect());
        let tags = stem.iter().map(of_stem).chain([of_last]).collect();
        let times = order.iter().map(|&at| moments[at].0.0).collect();
        let rows = UInt32Array::from(rows);
        let values = self.values.iter().map(|array| match super::is_all_null(array) {
            true => Some(array.clone()),
            false => take(array, &rows, None).ok(),
        });
        let (keys, values) = (Keys { ends, times, tags }, values.collect::<Option<_>>()?);
        Some(Self {
            keys,
            values,
            on_conflict: self.on_conflict.clone(),
            rounded: self.rounded.clone(),
        })
    }
}

/// Some rows in the stable order of a key below `bound`, and where those of each key end.
fn sorted(
    rows: impl ExactSizeIterator<Item = u32> + Clone,
    bound: usize,
    key: impl Fn(u32) -> u32,
) -> (Vec<u32>, Vec<u32>) {
    let (mut next, mut sorted, mut start) = (vec![0; bound], vec![0; rows.len()], 0);
    rows.clone().for_each(|row| next[key(row) as usize] += 1);
    next.iter_mut().for_each(|count| start += std::mem::replace(count, start));
    for row in rows {
        let at = &mut next[key(row) as usize];
        sorted[*at as usize] = row;
        *at += 1;
    }
    (sorted, next)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{AsArray, Int64Array};
    use arrow::datatypes::Int64Type;

    use super::*;
    use crate::Tag;

    /// From the time, the machine and the sensor of each row, whose value is its position.
    fn rows(keys: &[(i64, u32, u32)]) -> Rows {
        let tag = |of: fn(&(i64, u32, u32)) -> u32| TagColumn {
            dictionary: (0..20).map(Tag::Integer).collect(),
            codes: keys.iter().map(of).collect(),
        };
        let times = Vec::from_iter(keys.iter().map(|key| key.0));
        let values = Arc::new(Int64Array::from_iter_values(0..keys.len() as i64));
        Rows::new(Keys::new(&times, vec![tag(|key| key.1), tag(|key| key.2)]), vec![values])
    }

    #[test]
    fn rows_in_any_order_become_bursts_and_a_key_keeps_the_order_of_its_own() {
        let by_series =
            Vec::from_iter((0..1200).map(|at| (i64::from(at % 6), at / 120, at / 6 % 20)));
        let shuffled = Vec::from_iter((0..2000).map(|at| by_series[at * 7919 % 1200]));
        for keys in [by_series, shuffled] {
            let regrouped = rows(&keys).regrouped().unwrap();
            let mut expected = Vec::from_iter(0..keys.len());
            expected.sort_by_key(|&row| keys[row]);
            let found = regrouped.values[0].as_primitive::<Int64Type>().values();
            assert!(found.iter().map(|&it| it as usize).eq(expected.iter().copied()));
            assert_eq!(
                regrouped.keys,
                rows(&Vec::from_iter(expected.iter().map(|&it| keys[it]))).keys
            );
            assert_eq!(regrouped.regrouped(), None);
        }
        let own_times = Vec::from_iter((0..1200).map(|at| (i64::from(at), at % 20, at / 60)));
        assert_eq!(rows(&own_times).regrouped(), None);
    }
}
