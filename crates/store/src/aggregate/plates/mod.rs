//! The rows that many aggregates want, decoded once for them all.
//!
//! A refresh wants a few seconds at each *edge* of its window. To find those in a segment costs nearly as much as to read
//! minutes, and dozens of panels want the same seconds of one sensor. So a replica keeps a [rack] for each value of
//! the last tag, with [plates](plate) of the seconds that edges have just reached, or soon will. Whatever room is left
//! goes to the minutes that first sights want most. Questions about very many of those values, such as an overview of all sensors,
//! have [other racks](lanes::Shelf), since each rack costs some microseconds.
//!
//! A plate has the rows that were live at a stamp, wherever they lay. So a flush or a merge does nothing to it, and a
//! write takes out only the seconds that it [touches](crate::changes).

mod draft;
mod lanes;
mod making;
mod plate;
mod rack;

use std::sync::Arc;

use lanes::{Lanes, MAX_LANES, Shelf};
use making::MAX_CELLS;
pub use plate::PlateReader;
use plate::Reading;
use rack::{Found, Piece, Use};
pub use rack::{Label, Rack};
use trefoil_kernels::lanes::LANES;
use trefoil_model::{ColumnType, Cost, Grid, Result, TimeRange};

use super::question::Question;
use super::strips::Room;
use super::tiles::{SECOND, SECONDS, last_settled};
use super::workspace::Workspace;
use crate::series::Selection;
use crate::strip::{Strip, TimeOf};

/// A longer time is no edge, but a first sight. At most the last so much of that is read from plates.
const MAX_EDGE: i64 = 70 * SECOND;
const MAX_SIGHT: i64 = 3_600 * SECOND;
/// The newest plates end where one of these buckets does.
const NEWEST: Grid = Grid { width: 5 * SECOND, origin: 0 };
/// A question uses at most so many racks, and only if it wants one in so many of their lanes.
const MAX_RACKS: usize = 32;
const WANTED_SHARE: usize = 32;
/// So many readings of a plate are added in the time of one row.
const READINGS_PER_ROW: u64 = 12;

/// The reading of some edges from plates.
pub struct Edges {
    racks: Vec<Wanted>,
    edges: Vec<Edge>,
}

/// A rack, and the lanes that are wanted of each of its blocks.
type Wanted = (Arc<Rack>, Vec<u16>);

/// Some of one span in the rack at a position.
struct Edge {
    rack: usize,
    found: Found,
}

/// A time that must be read in another way, for these series or else for all that are wanted.
pub type Rest = (TimeRange, Option<Selection>);

impl Edges {
    /// Divides the rows of some series in some ranges into those that are better read from plates, and the rest.
    /// The question has groups for the first `known` series.
    pub fn take(
        question: &Question,
        is_refresh: bool,
        (series, known): (Option<&Selection>, usize),
        ranges: &[TimeRange],
    ) -> (Self, Vec<Rest>) {
        let reach = |time: TimeRange, is_wide: bool| {
            let settled = last_plated(question, is_wide);
            let time =
                time.intersect(TimeRange { first: i64::MIN / 4, last: settled.min(i64::MAX / 4) });
            match time.last.checked_sub(time.first)? {
                ..0 => None,
                0..=MAX_EDGE => is_refresh.then_some((time, Use::Edge)),
                _ if is_wide || question.suits_summaries() => None,
                length => Some((
                    TimeRange { first: time.last - length.min(MAX_SIGHT), ..time },
                    Use::sight(question.cache.as_ref()?),
                )),
            }
        };
        let racks = ranges
            .iter()
            .find_map(|&it| reach(it, false))
            .and_then(|_| racks_for(question, series, known));
        let (racks, is_wide) = racks.unwrap_or_default();
        let (settled, mut rest) = (last_plated(question, is_wide), Vec::new());
        let mut all = Self { racks, edges: Vec::new() };
        for &range in ranges {
            let Some((time, how)) = reach(range, is_wide).filter(|_| !all.racks.is_empty()) else {
                rest.push((range, None));
                continue;
            };
            // From when on each rack is read from plates.
            let mut starts = Vec::with_capacity(all.racks.len());
            for (at, (rack, masks)) in all.racks.iter().enumerate() {
                let found = rack.find(question, (time, lanes_in(masks), how), settled);
                starts.push((found.last().map_or(time.last + 1, |it| it.time.first), at));
                all.edges.extend(found.into_iter().map(|found| Edge { rack: at, found }));
            }
            starts.sort_unstable();
            if starts[0].0 > time.last {
                rest.push((range, None));
                continue;
            }
            for alike in starts.chunk_by(|a, b| a.0 == b.0).filter(|it| it[0].0 > range.first) {
                let some = (alike.len() < starts.len())
                    .then(|| all.series_of(question, alike.iter().map(|it| it.1)));
                rest.push((TimeRange { last: alike[0].0 - 1, ..range }, some));
            }
            rest.extend(
                (time.last < range.last)
                    .then(|| (TimeRange { first: time.last + 1, ..range }, None)),
            );
        }
        (all, rest)
    }

    pub fn is_empty(&self) -> bool {
        self.edges.is_empty()
    }

    /// Those that are wanted of the racks at some positions.
    fn series_of(&self, question: &Question, racks: impl Iterator<Item = usize>) -> Selection {
        let ids = racks.flat_map(|at| {
            let (rack, masks) = &self.racks[at];
            let lanes = rack.lanes.series.iter().enumerate();
            lanes.filter(|(lane, _)| masks[lane / LANES] >> (lane % LANES) & 1 == 1).map(|it| *it.1)
        });
        Selection::of(question.version.dictionary.len(), ids.collect())
    }

    /// About what it has yet to do, if each series has a reading a second.
    pub fn cost(&self) -> Cost {
        let cost = |Edge { rack, found: Found { time, missing, .. } }: &Edge| {
            let (rack, masks) = &self.racks[*rack];
            let made =
                missing.iter().copied().map(seconds_in).sum::<u64>() * rack.lanes.len() as u64;
            let read = lanes_in(masks) as u64 * seconds_in(*time);
            Cost { values: made, rows: made + read / READINGS_PER_ROW, ..Cost::default() }
        };
        self.edges.iter().map(cost).sum()
    }

    /// Makes the plates that its last edge lacks last. Those of other racks are made with them, since
    /// a layout may have their series in the same blocks.
    fn make_plates(
        &mut self,
        question: &Question,
        time: TimeRange,
        workspace: &mut Workspace,
    ) -> Result<(u64, Vec<Rest>)> {
        let (mut cells, mut racks) = (0, Vec::new());
        for Edge { rack: at, found } in
            self.edges.iter_mut().rev().filter(|it| it.found.missing.last() == Some(&time))
        {
            let rack = &self.racks[*at].0;
            if let Some(piece) = rack.made_meanwhile(question, time) {
                found.supply(piece);
            } else if !racks.contains(at) && cells <= MAX_CELLS / 4 {
                cells += rack.lanes.len() * seconds_in(time) as usize;
                racks.push(*at);
            }
        }
        if racks.is_empty() {
            return Ok(Default::default());
        }
        let own = Vec::from_iter(racks.iter().map(|&at| &self.racks[at].0));
        let (plates, blocks) = making::make(question, &own, time, workspace)?;
        let Some(plates) = plates else {
            own.iter().for_each(|rack| rack.pause(question));
            let lost = Vec::from_iter(
                self.edges
                    .extract_if(.., |it| racks.contains(&it.rack) && !it.found.missing.is_empty()),
            );
            let rest = lost
                .iter()
                .map(|it| (it.found.time, Some(self.series_of(question, [it.rack].into_iter()))));
            return Ok((blocks, rest.collect()));
        };
        for ((at, rack), plate) in racks.into_iter().zip(own).zip(plates.into_iter().map(Arc::new))
        {
            let lacking = self
                .edges
                .iter_mut()
                .filter(|it| it.rack == at && it.found.missing.last() == Some(&time));
            lacking.for_each(|Edge { found, .. }| {
                found.supply(rack.keep(question, &plate, time, found))
            });
            question.cache.iter().for_each(|cache| cache.weigh(rack));
        }
        Ok((blocks, Vec::new()))
    }

    /// Makes some plates for an edge, or once it has them all, gives `add` its strips and its time. Returns the blocks
    /// that it read, and whatever has turned out not to suit plates.
    pub fn step(
        &mut self,
        question: &Question,
        workspace: &mut Workspace,
        mut add: impl FnMut((&mut Strip, TimeOf), TimeRange, &mut Room) -> Result<()>,
    ) -> Result<(u64, Vec<Rest>)> {
        if let Some(&time) = self.edges.last().and_then(|it| it.found.missing.last()) {
            return self.make_plates(question, time, workspace);
        }
        let Workspace { plates: reader, room, .. } = workspace;
        let Some(Edge { rack, found: Found { time, mut pieces, .. } }) = self.edges.pop() else {
            return Ok(Default::default());
        };
        pieces.sort_by_key(|it| it.time.first);
        let ((rack, masks), telling) = (&self.racks[rack], question.telling_tags());
        let mut lines = Vec::with_capacity(seconds_in(time) as usize + 1);
        for Piece { plate, time: own, .. } in &pieces {
            let (rows, mut end) = (plate.rows_in(own.intersect(time)), 0);
            for alike in masks.chunk_by(|a, b| (*a == 0) == (*b == 0)).filter(|_| !rows.is_empty())
            {
                end += alike.len();
                if alike[0] != 0 {
                    plate.warm(end - alike.len()..end, rows.clone());
                }
            }
            lines.extend(rows.map(|row| (&**plate, row)));
        }
        reader.strip.set_values(&question.blank_values());
        let looks_into_seconds = question.looks_into_seconds();
        let reading =
            Reading { time, lanes: &rack.lanes, wanted: masks, telling, looks_into_seconds };
        reader.read(&lines, reading, &mut |strip, time_of| add((strip, time_of), time, room))?;
        Ok(Default::default())
    }
}

impl Question {
    /// Whether it matters when in its second a reading was taken, other than at the ends of the window.
    fn looks_into_seconds(&self) -> bool {
        let cuts = |grid: Grid| grid.width % SECOND != 0 || grid.origin % SECOND != 0;
        self.grouping().has_ends() || self.grouping().grid.is_some_and(cuts)
    }

    /// Whether summaries are likely to stand in for most of a long range's rows.
    fn suits_summaries(&self) -> bool {
        let (shortcuts, grid) = (self.shortcuts(), self.grouping().grid);
        let period = if shortcuts.cohorts {
            10 * SECOND
        } else {
            60 * SECOND * shortcuts.periods_in_interval as i64
        };
        shortcuts.summaries
            && !shortcuts.are_uncertain
            && grid.is_none_or(|it| it.width % period == 0)
    }
}

/// The newest seconds are read from frames until there are several to make a plate of, unless they have been flushed.
/// A wide question reads frames nearly as quickly as plates.
fn last_plated(question: &Question, is_wide: bool) -> i64 {
    let (settled, version) = (last_settled(question.now()), &question.version);
    let flushed = SECONDS.bucket(version.time_of(version.flushed.stamp)).last;
    let newest = NEWEST.bucket(settled.saturating_add(1)).first.saturating_sub(1);
    settled.min(if is_wide { flushed } else { flushed.max(newest) })
}

fn lanes_in(masks: &[u16]) -> usize {
    masks.iter().map(|mask| mask.count_ones() as usize).sum()
}

fn seconds_in(time: TimeRange) -> u64 {
    time.last.abs_diff(time.first) / SECOND as u64 + 1
}

/// The racks that have a question's series, each with the lanes of those, unless it wants too little of them. It says too
/// whether the question is *wide*: of so many sensors that plates pay only for its edges in files.
fn racks_for(
    question: &Question,
    wanted: Option<&Selection>,
    known: usize,
) -> Option<(Vec<Wanted>, bool)> {
    let (version, cache) =
        (&*question.version, question.cache.as_ref().filter(|it| it.has_tiles())?);
    let (table, replica) = (&*version.table, version.changes.id);
    let value = match question.values[..] {
        // Those that only count rows share the plates of the others.
        [] => table.values.iter().position(|&it| table.columns[it].ty != ColumnType::Text),
        [only] => Some(only),
        _ => return None,
    };
    let all = version.dictionary.read();
    // A series that has come since would be wanted too, and have no group.
    (wanted.is_some() || all.len() <= known).then_some(())?;
    let label = |shelf: Shelf| Label { replica, shelf, series: shelf.len(&all), value };
    let suits = |labels: &Vec<Label>| {
        let sizes = labels.iter().map(|it| it.series);
        labels.len() <= MAX_RACKS
            && wanted.is_none_or(|it| it.len() * WANTED_SHARE >= sizes.clone().sum())
            && sizes.max() <= Some(MAX_LANES)
    };
    let labels = |shelves: Vec<Shelf>| Some(shelves.into_iter().map(label).collect()).filter(suits);
    let (labels, is_wide) =
        match Shelf::by_last_tag(&all, wanted, all.len() / WANTED_SHARE).map(labels) {
            Some(Some(labels)) => (labels, false),
            by_last_tag => (labels(Shelf::by_number(&all, wanted))?, by_last_tag.is_some()),
        };
    // They have all that are wanted, so then they have no others.
    let wanted = wanted.filter(|it| it.len() != labels.iter().map(|it| it.series).sum::<usize>());
    let with_masks = |label: Label| {
        let rack = cache.rack(label, || Rack::new(label, Lanes::of(&all, label.shelf)));
        let masks = rack.lanes.masks(wanted);
        masks.iter().any(|&mask| mask != 0).then_some((rack, masks))
    };
    Some((labels.into_iter().filter(|it| it.series > 0).filter_map(with_masks).collect(), is_wide))
}
