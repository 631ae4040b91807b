//! The *core* of a window that has no buckets: most of its tiles, merged into one slab.
//!
//! A refresh then merges about ten slabs where it has thirty, which matters if they have many groups or large states.
//! A core grows at its end as tiles ripen, and is made anew when the window's start has reached it. A corrected group is
//! merged again, unless it has the states of calls, which are quicker to mend by [differences].

use std::sync::Arc;

use trefoil_model::{Result, TimeRange};

use super::differences::{self, Difference};
use super::groups::Resolved;
use super::partial::{Partial, Slab};
use super::parts::Kind;
use super::question::Question;
use super::ranking::Columns;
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
    columns: Option<Columns>,
    earlier: Option<Earlier>,
}

/// A cached core that begins where a new one does.
struct Earlier {
    slab: Arc<Slab>,
    /// The single rows that have changed in it, and the groups that have changed otherwise.
    rows: Vec<Difference>,
    groups: Vec<u32>,
}

impl Earlier {
    fn is_unchanged(&self) -> bool {
        self.rows.is_empty() && self.groups.is_empty()
    }
}

/// A core as the cache keeps it.
pub struct KeptCore {
    pub slab: Arc<Slab>,
    /// Those that it has, unless it has all.
    columns: Option<Columns>,
}

/// The time of a new core. Short tiles at the end are left out, since a longer one is about to take their place.
fn time_of(tiles: &[Tile], now: i64) -> Option<TimeRange> {
    let lasting = || tiles.iter().filter(|it| it.lasts && it.time.last < now.saturating_sub(LATE));
    let length = |tile: &Tile| tile.time.last - tile.time.first + 1;
    // Tiles that are in step with the refreshes have only about the same length.
    let longest = lasting().map(length).max()?;
    let earliest = tiles[0].time.first.saturating_add(HEAD_START);
    let first = lasting().find(|it| length(it) > longest / 2 && it.time.first >= earliest)?;
    let time =
        span([*first, *lasting().rfind(|it| length(it) > longest.min(STEP) / 2)?].into_iter());
    (lasting().filter(|it| it.time.overlaps(time)).count() >= MIN_TILES).then_some(time)
}

impl Core {
    /// That of some tiles, if they are enough. That of a [ranking](super::ranking) has only some `columns`.
    pub fn of(
        tiles: &[Tile],
        now: i64,
        reusable: &Reusable,
        columns: Option<Columns>,
    ) -> Option<Self> {
        let time = time_of(tiles, now)?;
        let fits = |kept: &&KeptCore| {
            let own = kept.slab.time;
            let within = tiles.iter().filter(|it| it.lasts && it.time.overlaps(own));
            kept.columns == columns
                && own.first <= time.first
                && time.contains(own.last)
                && span(within.copied()) == own
        };
        let earlier = reusable.0.iter().find_map(|(window, touched)| {
            let slab = Arc::clone(&window.core.as_ref().filter(fits)?.slab);
            let (groups, rows) = (touched.groups_in(slab.time)?, touched.rows_in(slab.time).into());
            Some(Earlier { slab, rows, groups })
        });
        let time = earlier.as_ref().map_or(time, |earlier| {
            let own = earlier.slab.time;
            let stays = earlier.is_unchanged() && time.last - own.last < STEP;
            if stays { own } else { TimeRange { last: time.last, ..own } }
        });
        Some(Self { time, columns, earlier })
    }

    /// Its cells, given the slabs of its window's tiles, and cells like theirs.
    pub fn finish(
        self,
        slabs: &[Arc<Slab>],
        like: &Partial,
        (question, resolved): (&Arc<Question>, &Arc<Resolved>),
    ) -> Result<KeptCore> {
        let Self { time, columns, mut earlier } = self;
        if let Some(own) = earlier.take_if(|it| it.slab.time == time && it.is_unchanged()) {
            return Ok(KeptCore { slab: own.slab, columns });
        }
        let (mut merged, only) = (like.emptied(), columns.as_deref());
        merged.add_intervals(std::iter::once(time));
        if let Some(Earlier { slab, rows, groups }) = &mut earlier {
            merged.add_columns_of(slab, only);
            let has_calls = question.parts.iter().any(|it| matches!(it.kind, Kind::Call(_)));
            if has_calls && only.is_none() && !rows.is_empty() {
                let rows = Vec::from_iter(rows.iter());
                let spoilt = differences::apply((question, resolved), &rows, &mut merged);
                groups.extend(spoilt.into_iter().map(|it| it.1));
            } else {
                groups.extend(rows.iter().map(|row| resolved.groups.of(row.series)));
            }
            groups.sort_unstable();
            groups.dedup();
            groups.iter().for_each(|&group| merged.sheet.clear(group as usize));
        }
        for slab in slabs.iter().filter(|slab| slab.time.overlaps(time)) {
            match earlier.as_ref().filter(|it| it.slab.time.overlaps(slab.time)) {
                Some(earlier) => merged.add_groups_of(slab, &earlier.groups, only),
                None => merged.add_columns_of(slab, only),
            }
        }
        merged.sheet.compact(question.aggregate.answer())?;
        let slab = merged.slabs(std::iter::once(time)).next().expect("there is one for each tile");
        Ok(KeptCore { slab: Arc::new(slab), columns })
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
