//! Which cached cells are still true at a query's stamp, and which of them serve each of its tiles.
//!
//! A tile is best served by a slab of just its time. Failing that, it is put together from the
//! intervals of any slabs: smaller ones that it has outgrown, a larger one that the window's edge has
//! entered, or its own earlier slab less the buckets that a correction touched.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use trefoil_model::{Grid, TimeRange};

use super::cache::{Entry, Window};
use super::partial::{Slab, intervals};
use super::question::Question;
use crate::series::Selection;

/// Cached windows, each with the times in which its rows may differ from those at the query's stamp.
pub struct Reusable<'a>(pub Vec<(&'a Window, Vec<TimeRange>)>);

/// Neighbouring intervals of a slab.
pub struct Piece<'a> {
    pub slab: &'a Slab,
    pub intervals: Range<usize>,
    pub time: TimeRange,
}

fn is_untouched(time: TimeRange, touched: &[TimeRange]) -> bool {
    !touched.iter().any(|other| other.overlaps(time))
}

impl<'a> Reusable<'a> {
    /// The windows of an entry, as far as it is known what has been written to these series since.
    pub fn of(entry: Option<&'a Entry>, question: &Question, series: Option<&Selection>) -> Self {
        let (changes, stamp) = (&question.version.changes, question.effective_stamp());
        let windows = entry.into_iter().flat_map(|entry| entry.iter());
        let with_touches = |window: &'a Arc<Window>| {
            Some((&**window, changes.between(window.stamp, stamp, series)?))
        };
        Self(windows.filter_map(with_touches).collect())
    }

    /// The slabs that have some of `time`, each with what has been touched since it was true.
    fn within(&self, time: TimeRange) -> impl Iterator<Item = (&'a Arc<Slab>, &[TimeRange])> {
        self.0.iter().flat_map(move |&(Window { slabs, .. }, ref touched)| {
            let from = &slabs[slabs.partition_point(|slab| slab.time.last < time.first)..];
            let some = from.iter().take_while(move |slab| slab.time.first <= time.last);
            some.map(|slab| (slab, &touched[..]))
        })
    }

    pub fn slab_of(&self, tile: TimeRange) -> Option<&'a Arc<Slab>> {
        let mut found = self.within(tile);
        Some(found.find(|(slab, touched)| slab.time == tile && is_untouched(tile, touched))?.0)
    }

    pub fn middle_of(&self, time: TimeRange) -> Option<&'a Arc<Slab>> {
        let windows = self.0.iter().filter(|(_, touched)| is_untouched(time, touched));
        windows.filter_map(|&(window, _)| window.middle.as_ref()).find(|slab| slab.time == time)
    }

    /// Pieces that lie within a tile, in order and apart.
    pub fn pieces_of(&self, tile: TimeRange, grid: Option<Grid>) -> Vec<Piece<'a>> {
        let mut pieces = Vec::new();
        for (slab, touched) in self.within(tile) {
            let is_usable = |time| tile.intersect(time) == time && is_untouched(time, touched);
            let usable = intervals(slab.time, grid).enumerate().filter(|it| is_usable(it.1));
            pieces.extend(usable.map(|(at, time)| Piece { slab, intervals: at..at + 1, time }));
        }
        pieces.sort_by_key(|piece| (piece.time.first, Reverse(piece.time.last)));
        pieces.dedup_by(|next, kept| {
            let continues =
                std::ptr::eq(next.slab, kept.slab) && next.intervals.start == kept.intervals.end;
            if continues {
                (kept.intervals.end, kept.time.last) = (next.intervals.end, next.time.last);
            }
            next.time.first <= kept.time.last
        });
        pieces
    }
}
