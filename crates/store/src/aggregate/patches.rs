//! The cells of cached tiles that a write to a few series has spoilt.
//!
//! Where no [difference](super::differences) will do, working out those tiles again would cost an overview
//! of every sensor half its window at each refresh. So only the cells of the corrected groups are emptied, and only those groups' series are read.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_model::TimeRange;

use super::groups::Resolved;
use super::partial::Partial;
use super::reuse::Piece;
use crate::series::Selection;

/// For some intervals of a partial aggregate: their emptied groups, and the times that came from slabs.
#[derive(Default)]
pub struct Patches(BTreeMap<usize, (Vec<u32>, Vec<TimeRange>)>);

/// Some series, and the times in which their rows must be added.
pub type Patch = (Arc<Resolved>, Vec<TimeRange>);

fn spoilt_in<'a>(
    piece: &'a Piece<'a>,
    more: &'a [(TimeRange, u32)],
) -> impl Iterator<Item = (TimeRange, u32)> {
    piece.touched.groups.iter().chain(more).copied().filter(|it| it.0.overlaps(piece.time))
}

impl Patches {
    /// Whether any of one tile's pieces has a spoilt cell, or one among some `more`.
    pub fn are_needed(pieces: &[Piece], more: &[(TimeRange, u32)]) -> bool {
        pieces.iter().any(|piece| spoilt_in(piece, more).next().is_some())
    }

    /// Empties the spoilt cells of one tile, and some `more`, once `partial` has been given all its pieces.
    pub fn add(&mut self, pieces: &[Piece], more: &[(TimeRange, u32)], partial: &mut Partial) {
        for piece in pieces {
            for (time, group) in spoilt_in(piece, more) {
                let time = time.intersect(piece.time);
                for at in partial.interval_at(time.first)..=partial.interval_at(time.last) {
                    partial.sheet.clear(at * partial.groups + group as usize);
                    let times = || {
                        let own = pieces.iter().map(|it| it.time.intersect(partial.intervals[at]));
                        (Vec::new(), own.filter(|time| !time.is_empty()).collect())
                    };
                    self.0.entry(at).or_insert_with(times).0.push(group);
                }
            }
        }
    }

    /// The reading that fills them again. Intervals that lack the same groups share one patch.
    pub fn plan(self, resolved: &Resolved) -> Vec<Patch> {
        let mut times_of = BTreeMap::<Vec<u32>, Vec<TimeRange>>::new();
        for (mut groups, times) in self.0.into_values() {
            groups.sort_unstable();
            groups.dedup();
            let all = times_of.entry(groups).or_default();
            all.extend(times);
            all.dedup_by(|next, kept| {
                let meets = kept.last + 1 == next.first;
                kept.last = if meets { next.last } else { kept.last };
                meets
            });
        }
        if times_of.is_empty() {
            return Vec::new();
        }
        let mut members: Vec<Option<Vec<u32>>> = vec![None; resolved.groups.len()];
        times_of.keys().flatten().for_each(|&group| members[group as usize] = Some(Vec::new()));
        let (groups, bound) = (&resolved.groups, resolved.groups.series_bound);
        let ids =
            resolved.series.as_ref().map_or_else(|| (0..bound as u32).collect(), Selection::sorted);
        for &id in ids.iter() {
            members[groups.of(id) as usize].iter_mut().for_each(|own| own.push(id));
        }
        let patch = |(groups, times): (Vec<u32>, _)| {
            let ids = groups.iter().flat_map(|&group| members[group as usize].iter().flatten());
            let series = match &resolved.series {
                Some(all) => all.some(ids.copied().collect()),
                None => Selection::of(bound, ids.copied().collect()),
            };
            (Arc::new(resolved.narrowed(series)), times)
        };
        times_of.into_iter().map(patch).collect()
    }
}
