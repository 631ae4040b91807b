//! The rows at the edges of sliding windows, decoded once for all the panels and refreshes that want them.
//!
//! A refresh wants a few seconds at each end of its window. To find those in a segment costs nearly as much as to read
//! minutes, and dozens of panels want the same seconds of one sensor. So a replica keeps a [rack] for each value of
//! the last tag, with [plates](plate) of the seconds that edges have just reached, or soon will.
//!
//! A plate has the rows that were live at a stamp, wherever they lay. So a flush or a merge does nothing to it, and a
//! write takes out only the seconds that it [touches](crate::changes).

mod lanes;
mod making;
mod plate;
mod rack;

use std::sync::Arc;

use lanes::{Lanes, bit_of};
use making::MAX_CELLS;
use plate::Plate;
pub use plate::PlateReader;
use rack::Piece;
pub use rack::{Label, Rack};
use trefoil_model::{ColumnType, Cost, Grid, Result, TimeRange};

use super::parts::tags_read;
use super::question::Question;
use super::strips::Room;
use super::tiles::{SECOND, SECONDS, last_settled};
use super::workspace::Workspace;
use crate::series::Selection;
use crate::strip::{Strip, TimeOf};

/// A longer time is no edge.
const MAX_EDGE: u64 = 70 * SECOND as u64;
/// The newest plates end where one of these buckets does.
const NEWEST: Grid = Grid { width: 5 * SECOND, origin: 0 };
/// All series share one rack, unless a value of the last tag has at least so many on average.
const MIN_LANES: usize = 8;
const MAX_LANES: usize = 16 << 10;
/// A question uses at most so many racks, and only if it wants one in so many of their lanes.
const MAX_RACKS: usize = 32;
const WANTED_SHARE: usize = 32;
/// The most bytes of plates that one question makes.
const MAX_MADE_BYTES: usize = 32 << 20;
/// So many readings of a plate are added in the time of one row.
const READINGS_PER_ROW: u64 = 12;

/// The reading of some edges from plates.
pub struct Edges {
    /// Each with the lanes that are wanted of each of its blocks.
    racks: Vec<(Arc<Rack>, Vec<u16>)>,
    edges: Vec<Edge>,
    made_bytes: usize,
}

/// A range of time in the rack at some position.
struct Edge {
    time: TimeRange,
    rack: usize,
    pieces: Vec<Piece>,
    /// The times of the plates that it lacks.
    missing: Vec<TimeRange>,
}

/// How a step of [`Edges`] has ended.
pub enum Progress {
    /// After reading so many blocks.
    Going(u64),
    Done,
    /// Nothing has been added, and these times must be read in another way.
    GivenUp(Vec<TimeRange>),
}

impl Edges {
    /// Takes out of `ranges` the times in which some series are better read from plates, if there are any.
    pub fn take(
        question: &Question,
        series: Option<&Selection>,
        ranges: &mut Vec<TimeRange>,
    ) -> Option<Self> {
        let settled = last_plated(question);
        let usual = TimeRange { first: i64::MIN / 2, last: settled.min(i64::MAX / 2) };
        let is_edge = |time: &TimeRange| {
            usual.contains(time.first) && time.last.min(usual.last).abs_diff(time.first) <= MAX_EDGE
        };
        ranges.retain(|time| !time.is_empty());
        ranges.iter().any(is_edge).then_some(())?;
        let (racks, mut edges) = (racks_for(question, series)?, Vec::new());
        for range in ranges.iter_mut().filter(|it| is_edge(it)) {
            let (time, before, mut is_worth_it) = (range.intersect(usual), edges.len(), true);
            for (at, (rack, masks)) in racks.iter().enumerate() {
                let (mut pieces, mut missing) = Default::default();
                let lanes = masks.iter().map(|mask| mask.count_ones() as usize).sum();
                is_worth_it &=
                    rack.find((question, lanes), (time, settled), (&mut pieces, &mut missing));
                edges.push(Edge { time, rack: at, pieces, missing });
            }
            match is_worth_it {
                true => range.first = time.last + 1,
                false => edges.truncate(before),
            }
        }
        ranges.retain(|time| !time.is_empty());
        (!edges.is_empty()).then_some(Self { racks, edges, made_bytes: 0 })
    }

    /// About what it has yet to do, if each series has a reading a second.
    pub fn cost(&self) -> Cost {
        let cost = |Edge { time, rack, missing, .. }: &Edge| {
            let (rack, masks) = &self.racks[*rack];
            let wanted: u64 = masks.iter().map(|mask| u64::from(mask.count_ones())).sum();
            let made =
                missing.iter().copied().map(seconds_in).sum::<u64>() * rack.lanes.len() as u64;
            Cost {
                values: made,
                rows: made + wanted * seconds_in(*time) / READINGS_PER_ROW,
                ..Cost::default()
            }
        };
        self.edges.iter().map(cost).sum()
    }

    /// Makes the plates that the edge at a position lacks first. Those of other racks are made with them, since
    /// a layout may have their series in the same blocks.
    fn make_plates(
        &mut self,
        question: &Question,
        first: usize,
        workspace: &mut Workspace,
    ) -> Result<Progress> {
        let (time, mut cells) = (self.edges[first].missing[0], 0);
        let fits = |edge: &&mut Edge| {
            let more = self.racks[edge.rack].0.lanes.len() * seconds_in(time) as usize;
            cells += more;
            cells == more || cells <= MAX_CELLS / 2
        };
        let lacking = self.edges[first..].iter_mut().filter(|it| it.missing.first() == Some(&time));
        let lacking = Vec::from_iter(lacking.take_while(fits));
        let mut racks = Vec::from_iter(lacking.iter().map(|it| it.rack));
        racks.sort_unstable();
        racks.dedup();
        let own = Vec::from_iter(racks.iter().map(|&at| &self.racks[at].0));
        let (plates, blocks) = making::make(question, &own, time, workspace)?;
        self.made_bytes += plates.iter().flatten().map(Plate::bytes).sum::<usize>();
        let Some(plates) = plates.filter(|_| self.made_bytes <= MAX_MADE_BYTES) else {
            own.iter().for_each(|rack| rack.pause(question));
            let all = self.edges.iter().filter(|it| it.rack == 0);
            return Ok(Progress::GivenUp(all.map(|it| it.time).collect()));
        };
        let plates = Vec::from_iter(plates.into_iter().map(Arc::new));
        for edge in lacking {
            let at = racks.partition_point(|&rack| rack < edge.rack);
            edge.pieces.push(own[at].keep(
                question,
                &plates[at],
                edge.missing.remove(0),
                edge.time.last,
            ));
            question.cache.iter().for_each(|cache| cache.weigh(own[at]));
        }
        Ok(Progress::Going(blocks))
    }

    /// Makes some plates, or once it has them all, gives `add` the strips of one edge, and its time.
    pub fn step(
        &mut self,
        question: &Question,
        workspace: &mut Workspace,
        mut add: impl FnMut((&mut Strip, TimeOf), TimeRange, &mut Room) -> Result<()>,
    ) -> Result<Progress> {
        if let Some(first) = self.edges.iter().position(|it| !it.missing.is_empty()) {
            return self.make_plates(question, first, workspace);
        }
        let Workspace { plates: reader, room, .. } = workspace;
        let Some(Edge { time, rack, mut pieces, .. }) = self.edges.pop() else {
            return Ok(Progress::Done);
        };
        pieces.sort_by_key(|it| it.time.first);
        let (table, grouping, (rack, masks)) =
            (&*question.version.table, question.grouping(), &self.racks[rack]);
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
        let tags = tags_read(table, grouping)
            .filter_map(|it| table.tags.iter().position(|&tag| tag == it));
        // A first or last value is looked for only at one end of each lane.
        let telling = (!grouping.has_ends()).then(|| tags.fold(0, |all, tag| all | bit_of(tag)));
        reader.strip.set_values(&question.blank_values());
        reader.read(&lines, (&rack.lanes, masks), telling, &mut |strip, time_of| {
            add((strip, time_of), time, room)
        })?;
        Ok(Progress::Going(0))
    }
}

/// The newest seconds are read from frames until there are several to make a plate of, unless they have been flushed.
fn last_plated(question: &Question) -> i64 {
    let (settled, version) = (last_settled(question.now()), &question.version);
    let flushed = SECONDS.bucket(version.time_of(version.flushed.stamp)).last;
    NEWEST.bucket(settled.saturating_add(1)).first.saturating_sub(1).max(flushed).min(settled)
}

fn seconds_in(time: TimeRange) -> u64 {
    time.last.abs_diff(time.first) / SECOND as u64 + 1
}

/// The racks that have a question's series, each with the lanes of those, unless it wants too little of them.
fn racks_for(
    question: &Question,
    wanted: Option<&Selection>,
) -> Option<Vec<(Arc<Rack>, Vec<u16>)>> {
    let (version, cache) = (&*question.version, question.cache.as_ref()?);
    let (table, replica) = (&*version.table, version.changes.id);
    let value = match question.values[..] {
        // Those that only count rows share the plates of the others.
        [] => table.values.iter().position(|&it| table.columns[it].ty != ColumnType::Text),
        [only] => Some(only),
        _ => return None,
    };
    let all = version.dictionary.read();
    let count = all.tag_count().checked_sub(1).map(|last| all.codes_of(last));
    let codes = match count.filter(|count| count * MIN_LANES <= all.len()) {
        None => vec![None],
        Some(count) => {
            let some = wanted.and_then(|it| it.last_codes(&all, all.len() / WANTED_SHARE));
            some.unwrap_or_else(|| (0..count as u32).collect()).into_iter().map(Some).collect()
        }
    };
    let label = |&code: &Option<u32>| Label {
        replica,
        code,
        series: all.count_with_last_code(code),
        value,
    };
    let sizes = codes.iter().map(|code| label(code).series);
    let wants_enough = wanted.is_none_or(|it| it.len() * WANTED_SHARE >= sizes.clone().sum());
    (codes.len() <= MAX_RACKS && wants_enough && sizes.max()? <= MAX_LANES).then_some(())?;
    let with_masks = |label: Label| {
        let rack = cache.rack(label, || Rack::new(label, Lanes::of(&all, label.code)));
        let masks = rack.lanes.masks(wanted);
        masks.iter().any(|&mask| mask != 0).then_some((rack, masks))
    };
    Some(codes.iter().map(label).filter(|it| it.series > 0).filter_map(with_masks).collect())
}
