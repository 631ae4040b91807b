//! Which cached cells are still true at a query's stamp, and which of them serve each of its tiles.
//!
//! A tile is best served by a slab of just its time. Failing that, it is put together from the
//! intervals of any slabs: smaller ones that it has outgrown, a larger one that the window's edge has
//! entered, or its own earlier slab less the buckets that a correction touched. If that was of only a few
//! groups, the rest of those buckets is kept too, and is [patched](super::patches). Single rows are
//! mended by their [differences](super::differences), and late batches are [added](super::arrivals).

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use trefoil_model::{Grid, Grouping, TimeRange};

use super::arrivals::Arrival;
use super::cache::{Entry, Window};
use super::differences::Difference;
use super::groups::Resolved;
use super::partial::{Slab, count_intervals, intervals};
use super::question::Question;
use crate::changes::{Edit, Touch};

/// A write spoils single cells if it spans at most so many series, in at most one in so many groups.
const NARROW_SERIES: u32 = 1024;
const NARROW_SHARE: usize = 2;
/// Each patch opens its files again, so beyond this many spoilt groups whole intervals are read.
const MAX_SPOILT: usize = 256;
/// Each arrival is found and read by itself, so the same goes for this many of those.
const MAX_ARRIVALS: usize = 16;

/// Cached windows, each with where its rows may differ from those at the query's stamp.
pub struct Reusable<'a>(pub Vec<(&'a Window, Touched)>);

#[derive(Default)]
pub struct Touched {
    /// The times in which any group may differ.
    times: Vec<TimeRange>,
    /// Those in which one may.
    pub groups: Vec<(TimeRange, u32)>,
    /// The single rows that differ, by time and series.
    rows: Vec<Difference>,
    /// The frames that it lacks.
    arrivals: Vec<Arrival>,
}

/// Neighbouring intervals of a slab.
pub struct Piece<'a> {
    pub slab: &'a Slab,
    pub intervals: Range<usize>,
    pub time: TimeRange,
    /// What has changed since its cells were true.
    pub touched: &'a Touched,
}

impl Piece<'_> {
    pub fn differences(&self) -> &[Difference] {
        self.touched.rows_in(self.time)
    }

    /// What it lacks of the frames that have come since.
    pub fn arrivals(&self) -> impl Iterator<Item = Arrival> {
        let own = self.touched.arrivals.iter().filter(|it| it.time.overlaps(self.time));
        own.map(|it| Arrival { time: it.time.intersect(self.time), ..it.clone() })
    }
}

impl Touched {
    /// What has been written to a question's series since a window was true, if that is known.
    fn since(window: &Window, question: &Question, resolved: &Resolved) -> Option<Self> {
        let (changes, stamp) = (&question.version.changes, question.effective_stamp());
        let Grouping { row_keys, outer, .. } = question.grouping();
        let (can_patch, mut touched) = (row_keys.is_empty(), Self::default());
        let last = window.slabs.last().map_or(i64::MIN, |slab| slab.time.last);
        let touches = changes.between(
            [window.stamp, stamp],
            TimeRange { first: i64::MIN, last },
            resolved.series.as_ref(),
        )?;
        touched.times.extend(resolved.spans.iter().flat_map(|it| it.changes_since(&window.spans)));
        let can_mend =
            can_patch && outer.is_none() && window.stamp <= stamp && !question.aggregate.has_walk();
        for touch @ &Touch { time, series, ref edit, new_rows, .. } in &touches {
            if let Some(Edit { old, new }) = edit.as_deref().filter(|_| can_mend).cloned() {
                touched.rows.push(Difference { time: time.first, series: series[0], old, new });
                continue;
            }
            // A difference is applied before any frame is read, and so must not be of that frame's rows.
            if can_mend
                && new_rows.is_some()
                && touched.arrivals.len() < MAX_ARRIVALS
                && !touches.iter().any(|other| other.edit.is_some() && other.meets(touch))
                && question.suits_strips()
                && let Some(arrival) = Arrival::of(touch, &question.version)
            {
                touched.arrivals.push(arrival);
                continue;
            }
            let most =
                (resolved.groups.len() / NARROW_SHARE).min(MAX_SPOILT - touched.groups.len());
            let is_narrow = can_patch && most > 0 && series[1] - series[0] < NARROW_SERIES;
            match is_narrow.then(|| resolved.groups_between(series)).filter(|it| it.len() <= most) {
                Some(groups) => touched.groups.extend(groups.into_iter().map(|it| (time, it))),
                None => touched.times.push(time),
            }
        }
        // A key's edits stay in their order.
        touched.rows.sort_by_key(|row| (row.time, row.series));
        touched.rows.dedup_by(|later, kept| {
            let is_same = (later.time, later.series) == (kept.time, kept.series);
            if is_same {
                kept.new = later.new.clone();
            }
            is_same
        });
        Some(touched)
    }

    pub fn rows_in(&self, time: TimeRange) -> &[Difference] {
        let from = &self.rows[self.rows.partition_point(|row| row.time < time.first)..];
        &from[..from.partition_point(|row| row.time <= time.last)]
    }

    /// The groups that may differ in some time by more than its [single rows](Self::rows_in), unless any may.
    pub fn groups_in(&self, time: TimeRange) -> Option<Vec<u32>> {
        let spoilt = self.groups.iter().filter(|it| it.0.overlaps(time)).map(|it| it.1);
        (self.spares_some(time) && !self.has_arrivals_in(time)).then(|| spoilt.collect())
    }

    fn has_arrivals_in(&self, time: TimeRange) -> bool {
        self.arrivals.iter().any(|it| it.time.overlaps(time))
    }

    fn spares_some(&self, time: TimeRange) -> bool {
        !self.times.iter().any(|other| other.overlaps(time))
    }

    fn spares_all(&self, time: TimeRange) -> bool {
        self.spares_some(time)
            && self.rows_in(time).is_empty()
            && !self.has_arrivals_in(time)
            && !self.groups.iter().any(|it| it.0.overlaps(time))
    }
}

impl<'a> Reusable<'a> {
    /// The windows of an entry, as far as it is known what has been written to these series since.
    pub fn of(entry: Option<&'a Entry>, question: &Question, resolved: &Resolved) -> Self {
        let windows = entry.into_iter().flat_map(|entry| entry.iter());
        let with_touches =
            |it: &'a Arc<Window>| Some((&**it, Touched::since(it, question, resolved)?));
        Self(windows.filter_map(with_touches).collect())
    }

    /// The slabs that have some of `time`, each with what has been touched since it was true.
    fn within(&self, time: TimeRange) -> impl Iterator<Item = (&'a Arc<Slab>, &Touched)> {
        self.0.iter().flat_map(move |&(Window { slabs, .. }, ref touched)| {
            let from = &slabs[slabs.partition_point(|slab| slab.time.last < time.first)..];
            let some = from.iter().take_while(move |slab| slab.time.first <= time.last);
            some.map(move |slab| (slab, touched))
        })
    }

    pub fn slab_of(&self, tile: TimeRange) -> Option<&'a Arc<Slab>> {
        let mut found = self.within(tile);
        Some(found.find(|(slab, touched)| slab.time == tile && touched.spares_all(tile))?.0)
    }

    /// Pieces that lie within a tile, in order and apart.
    pub fn pieces_of(&self, tile: TimeRange, grid: Option<Grid>) -> Vec<Piece<'_>> {
        let mut pieces = Vec::new();
        for (slab, touched) in self.within(tile) {
            let is_usable = |time| tile.intersect(time) == time && touched.spares_some(time);
            if is_usable(slab.time) {
                let intervals = 0..count_intervals(slab.time, grid) as usize;
                pieces.push(Piece { slab, intervals, time: slab.time, touched });
                continue;
            }
            let usable = intervals(slab.time, grid).enumerate().filter(|it| is_usable(it.1));
            pieces.extend(usable.map(|(at, time)| Piece {
                slab,
                intervals: at..at + 1,
                time,
                touched,
            }));
        }
        pieces.sort_by_key(|piece| (piece.time.first, Reverse(piece.time.last)));
        pieces.dedup_by(|next, kept| {
            let continues = std::ptr::eq(next.slab, kept.slab)
                && std::ptr::eq(next.touched, kept.touched)
                && next.intervals.start == kept.intervals.end;
            if continues {
                (kept.intervals.end, kept.time.last) = (next.intervals.end, next.time.last);
            }
            next.time.first <= kept.time.last
        });
        pieces
    }
}
