//! The *core* of a window that has no buckets: most of its tiles, merged into one slab.
//!
//! A refresh then merges about ten slabs where it has thirty, which matters if they have many groups or large states.
//! A core grows at its end as tiles ripen, and has only the groups that were corrected merged again. It is made anew
//! when the window's start has reached it.

use std::sync::Arc;

use trefoil_model::{Result, TimeRange};

use super::formulas::Aggregate;
use super::groups::Groups;
use super::partial::{Partial, Slab};
use super::reuse::Reusable;
use super::tiles::{SECOND, Tile, span};

/// A new core begins at least so long after its window, and none has a time in which whole batches still come late.
const HEAD_START: i64 = 45 * SECOND;
const LATE: i64 = 30 * SECOND;
/// It has at least so many tiles, and grows by at least so much time.
const MIN_TILES: usize = 4;
const STEP: i64 = 60 * SECOND;

pub struct Core {
    pub time: TimeRange,
    /// A cached one that begins with it, and the groups that have changed in that, in order.
    earlier: Option<(Arc<Slab>, Vec<u32>)>,
}

/// The time of a new core. Short tiles at the end are left out, since a longer one is about to take their place.
fn time_of(tiles: &[Tile], now: i64) -> Option<TimeRange> {
    let lasting = || tiles.iter().filter(|it| it.lasts && it.time.last < now.saturating_sub(LATE));
    let length = |tile: &Tile| tile.time.last - tile.time.first + 1;
    let longest = lasting().map(length).max()?;
    let earliest = tiles[0].time.first.saturating_add(HEAD_START);
    let first = lasting().find(|it| length(it) == longest && it.time.first >= earliest)?;
    let time = span([*first, *lasting().rfind(|it| length(it) >= longest.min(STEP))?].into_iter());
    (lasting().filter(|it| it.time.overlaps(time)).count() >= MIN_TILES).then_some(time)
}

impl Core {
    /// That of some tiles, if they are enough.
    pub fn of(tiles: &[Tile], now: i64, reusable: &Reusable, groups: &Groups) -> Option<Self> {
        let time = time_of(tiles, now)?;
        let fits = |own: &&Arc<Slab>| {
            let within = tiles.iter().filter(|it| it.lasts && it.time.overlaps(own.time));
            own.time.first <= time.first
                && time.contains(own.time.last)
                && span(within.copied()) == own.time
        };
        let earlier = reusable.0.iter().find_map(|(window, touched)| {
            let own = window.core.as_ref().filter(fits)?;
            Some((Arc::clone(own), touched.groups_in(own.time, groups)?))
        });
        let time = earlier.as_ref().map_or(time, |(own, changed)| {
            let stays = changed.is_empty() && time.last - own.time.last < STEP;
            if stays { own.time } else { TimeRange { last: time.last, ..own.time } }
        });
        Some(Self { time, earlier })
    }

    /// Its slab, given those of its window's tiles, and cells like theirs.
    pub fn finish(
        self,
        slabs: &[Arc<Slab>],
        like: &Partial,
        aggregate: &Aggregate,
    ) -> Result<Arc<Slab>> {
        let Self { time, earlier } = self;
        if let Some((own, _)) =
            earlier.as_ref().filter(|(own, changed)| own.time == time && changed.is_empty())
        {
            return Ok(Arc::clone(own));
        }
        let (mut merged, earlier) = (like.emptied(), earlier.filter(|it| it.1.len() < like.groups));
        merged.add_intervals(std::iter::once(time));
        if let Some((own, changed)) = &earlier {
            merged.add_slab(own, 0..1, time.first);
            changed.iter().for_each(|&group| merged.sheet.clear(group as usize));
        }
        for slab in slabs.iter().filter(|slab| slab.time.overlaps(time)) {
            match earlier.as_ref().filter(|(own, _)| own.time.overlaps(slab.time)) {
                Some((_, changed)) => merged.add_groups_of(slab, changed),
                None => merged.add_slab(slab, 0..1, time.first),
            }
        }
        merged.sheet.compact(aggregate)?;
        Ok(Arc::new(
            merged.slabs(std::iter::once(time)).next().expect("there is one for each tile"),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::tiles::cover;

    #[test]
    fn a_core_keeps_clear_of_both_ends() {
        let seconds =
            |first: i64, end: i64| TimeRange { first: first * SECOND, last: end * SECOND - 1 };
        let core = |window: TimeRange| {
            time_of(&cover((false, 0), window, window, window.last), window.last)
        };
        assert_eq!(core(seconds(163, 3_075)), Some(seconds(300, 3_000)));
        assert_eq!(core(seconds(163, 463)), Some(seconds(210, 430)));
        assert_eq!(core(seconds(163, 255)), None);
    }
}
