//! The memtable as a flush takes it: each series' cells in successive frames of a roster are a run.

use std::ops::Range;

use trefoil_kernels::lanes::{Columns, Isa, LANES, Row, lanes_in};
use trefoil_model::{ColumnType, Result, TimeRange};

use super::packed::{copy_lanes, ticks_in};
use super::{Chunk, Ended, Keys, Roster, Tick, Times};
use crate::compaction::policy::slice_of;
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility};
use crate::segment::{Clock, Runs};
use crate::value_column::is_odd;

/// A reel has about so many frames at most, and fewer down to the second number if they have many values.
const MAX_FRAMES: [usize; 2] = [1024, 64];
const MAX_ROWS_OF_CELLS: usize = 8192;
/// Runs that are shorter on average cost more than their rows would, one by one.
const MIN_FRAMES: usize = 3;
/// A frame may continue any of a line's last so many runs. Corrections have the same times as the rows that they replace.
const OPEN_RUNS: usize = 4;

type Held<'a> = &'a WithReplacements<Chunk>;

/// Adds the rows that have the predicate's times and series, as they were known at its stamp. It gives up, and says so,
/// once `out` takes more than so many bytes. Runs end with the periods of the `grain`.
pub fn read_runs(
    chunks: &[Held],
    (predicate, grain): (&Predicate, i64),
    out: &mut Runs,
    most_bytes: usize,
) -> Result<bool> {
    let (mut framed, mut loose, width) = (Vec::new(), Vec::new(), out.rows.values.len());
    for &chunk in chunks.iter().filter(|chunk| chunk.may_match(predicate)) {
        let are_numbers = chunk.data.values.len() == width && chunk.data.has_only_numbers();
        match chunk.data.ticks().filter(|_| are_numbers) {
            Some((roster, ticks)) => framed.push((chunk, roster, ticks)),
            None => loose.push(chunk),
        }
    }
    let most_frames = (MAX_ROWS_OF_CELLS / width.max(1)).clamp(MAX_FRAMES[1], MAX_FRAMES[0]);
    framed.sort_by_key(|(chunk, roster, _)| (roster.id, chunk.time.first));
    for mut alike in framed.chunk_by(|a, b| a.1.id == b.1.id) {
        let (roster, strips) = (alike[0].1, alike[0].1.strips_with(predicate.series.as_ref()));
        while !alike.is_empty() && !strips.is_empty() {
            let (time, (chunks, ticks, order)) = (predicate.time, Default::default());
            let mut reel = Reel { roster, time, grain, chunks, ticks, order };
            while reel.ticks.len() < most_frames
                && let Some(&(chunk, _, ticks)) = alike.split_off_first()
            {
                let rows = ticks_in(ticks, time);
                reel.ticks.extend(&ticks[rows.clone()]);
                reel.chunks.extend((!rows.is_empty()).then_some((chunk, rows)));
            }
            reel.order.extend(0..reel.ticks.len() as u16);
            reel.order.sort_by_key(|&row| reel.ticks[usize::from(row)].time.first);
            let runs = reel.runs(|tick| Some(tick.time.first.max(time.first)));
            // The wanted times may all lie between two frames of a pack.
            if reel.ticks.len() < MIN_FRAMES * runs.len().max(1) {
                loose.extend(reel.chunks.iter().map(|it| it.0));
            } else if !reel.read(predicate, &strips, out, most_bytes)? {
                return Ok(false);
            }
        }
    }
    loose.sort_by_key(|chunk| chunk.time.first);
    for chunk in loose {
        for part in chunk.data.parts(predicate) {
            chunk.read_stored_part((predicate, part), &mut out.rows)?;
            if out.bytes() > most_bytes {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Frames of one roster, packed or not, that are read together. Each is a *row*.
struct Reel<'a> {
    roster: &'a Roster,
    /// No other times are wanted.
    time: TimeRange,
    grain: i64,
    /// Each with those of its frames that are rows.
    chunks: Vec<(Held<'a>, Range<usize>)>,
    ticks: Vec<&'a Tick>,
    /// The rows by time. A row's *place* is its position here.
    order: Vec<u16>,
}

/// One strip of all a reel's rows.
struct Tile {
    first_slot: usize,
    masks: Vec<u16>,
    /// Those of the first value, then those of the next.
    cells: Vec<Row>,
    /// The same for each value, by lane and by place.
    columns: Vec<Columns>,
}

/// The times and the places of some rows.
type Timed = (Vec<i64>, Vec<usize>);

/// A line's rows in one period.
#[derive(Clone)]
struct Span {
    clock: Clock,
    /// A bit for each of their places, in blocks of 16 from this one on.
    first_block: usize,
    places: Vec<u16>,
    /// For each of those bits, its position on the clock.
    positions: Vec<u16>,
}

impl Reel<'_> {
    /// Deals the times and places of the rows that have a wanted time to lists in which the times rise, and lie in one
    /// period.
    fn runs(&self, time_of: impl Fn(&Tick) -> Option<i64>) -> Vec<Timed> {
        // Each with its last time and the end of its period.
        let mut runs: Vec<(TimeRange, Timed)> = Vec::new();
        for (place, &row) in self.order.iter().enumerate() {
            let time = time_of(self.ticks[usize::from(row)]);
            let Some(time) = time.filter(|&time| self.time.contains(time)) else { continue };
            let continues = |&at: &usize| runs[at].0.first < time && time <= runs[at].0.last;
            let (next, (times, places)) =
                match (runs.len().saturating_sub(OPEN_RUNS)..runs.len()).find(continues) {
                    Some(at) => &mut runs[at],
                    None => runs.push_mut((slice_of(time, self.grain), Default::default())),
                };
            next.first = time;
            times.push(time);
            places.push(place);
        }
        runs.into_iter().map(|it| it.1).collect()
    }

    /// A line that lacks rows in a frame keeps in step with the others, if those are.
    fn spans(&self, line: usize, out: &mut Runs) -> Vec<Span> {
        let time_of = |tick: &Tick| match tick.times {
            Times::Same(time) => Some(time),
            Times::OfLines(_) => tick.of_line(line),
        };
        let span = |(times, own): Timed| {
            let stamp = |&place: &usize| self.ticks[usize::from(self.order[place])].stamp.0;
            let clock = out.add_clock(&times, &Vec::from_iter(own.iter().map(stamp)));
            let first_block = own[0] / LANES;
            let blocks = own[own.len() - 1] / LANES + 1 - first_block;
            let (mut places, mut positions) = (vec![0; blocks], vec![0; LANES * blocks]);
            for (position, place) in (0..).zip(own.iter().map(|it| it - LANES * first_block)) {
                places[place / LANES] |= 1 << (place % LANES);
                positions[place] = position;
            }
            Span { clock, first_block, places, positions }
        };
        self.runs(time_of).into_iter().map(span).collect()
    }

    fn read(
        &self,
        predicate: &Predicate,
        strips: &[(usize, u16)],
        out: &mut Runs,
        most_bytes: usize,
    ) -> Result<bool> {
        let (roster, len, width) = (self.roster, self.ticks.len(), out.rows.values.len());
        let ended = self.ended(predicate)?;
        let are_even = self.ticks.iter().all(|tick| matches!(tick.times, Times::Same(_)));
        let mut spans: Vec<Option<Vec<Span>>> = vec![None; if are_even { 1 } else { roster.lines }];
        // A table without values needs the masks of one.
        let (cells, columns) =
            (vec![Row::default(); width.max(1) * len], vec![Columns::default(); width.max(1)]);
        let mut tile = Tile { first_slot: 0, masks: vec![0; len], cells, columns };
        let (mut rest, mut scratch) = (&ended[..], Scratch::new(len, width));
        for &(strip, lanes) in strips {
            self.fill(strip, &mut tile);
            let end = roster.slots_of(strip).end as u32;
            while let Some(&Ended { slot, row, until }) = rest.first().filter(|it| it.slot < end) {
                let (row, lane) = (row as usize, slot as usize - tile.first_slot);
                let visibility = Visibility { from: self.ticks[row].stamp, until };
                self.add_loose(&tile, (row, lane), visibility, &mut out.rows);
                tile.masks[row] &= !(1 << lane);
                rest = &rest[1..];
            }
            for (cells, columns) in tile.cells.chunks(len).zip(&mut tile.columns) {
                Isa::chosen().turn(cells, &tile.masks, &self.order, columns);
            }
            for lane in lanes_in(lanes & tile.masks.iter().fold(0, |any, mask| any | mask)) {
                let line = if are_even { 0 } else { (tile.first_slot + lane) % roster.lines };
                for span in spans[line].get_or_insert_with(|| self.spans(line, out)) {
                    self.add_run(&tile, (span, lane), &mut scratch, out);
                }
            }
            if out.bytes() > most_bytes {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Those of all its chunks, by slot, with their rows among the reel's.
    fn ended(&self, predicate: &Predicate) -> Result<Vec<Ended>> {
        let (mut all, mut start) = (Vec::new(), 0);
        for (chunk, rows) in &self.chunks {
            let moved = |it: Ended| Ended { row: start + it.row - rows.start as u32, ..it };
            all.extend(chunk.ended(predicate)?.into_iter().map(moved));
            start += rows.len() as u32;
        }
        all.sort_unstable();
        Ok(all)
    }

    fn fill(&self, strip: usize, tile: &mut Tile) {
        let (slots, len, mut start) = (self.roster.slots_of(strip), self.ticks.len(), 0);
        tile.first_slot = slots.start;
        for (chunk, rows) in &self.chunks {
            let values = chunk.data.values.iter().zip(tile.cells.chunks_mut(len));
            match &chunk.data.keys {
                Keys::Frame(frame) => {
                    tile.masks[start] = frame.mask_of(slots.clone());
                    values
                        .for_each(|(own, out)| copy_lanes(&own.bits, slots.start, &mut out[start]));
                }
                Keys::Packed(packed) => {
                    packed.page(0, strip).masks(
                        rows.clone(),
                        u16::MAX,
                        &mut tile.masks[start..],
                        1,
                    );
                    for (at, (own, out)) in values.enumerate() {
                        let page = packed.page(at, strip);
                        Isa::chosen().unpack_cells(&page, own.ty, rows.clone(), &mut out[start..]);
                    }
                }
                Keys::List(_) => unreachable!("a reel has only frames"),
            }
            start += rows.len();
        }
    }

    /// Adds the rows that a lane has in a span, as a piece unless one has a number that no scale stands for.
    #[inline]
    fn add_run(
        &self,
        tile: &Tile,
        (Span { clock, first_block, places, positions }, lane): (&Span, usize),
        Scratch { absent, cells: all }: &mut Scratch,
        out: &mut Runs,
    ) {
        let blocks = || places.iter().zip(&tile.columns[0].masks(lane)[*first_block..]).enumerate();
        let mut len = 0;
        for (value, (columns, cells)) in tile.columns.iter().zip(&mut *all).enumerate() {
            len = Isa::chosen().list_column(columns, lane, *first_block, places, cells);
            let (ty, cells) = (out.rows.values[value].ty, &cells[..len]);
            if cells.is_empty() || has_odd(ty, cells) {
                for (block, (places, has)) in blocks() {
                    for at in lanes_in(places & has) {
                        let row = usize::from(self.order[LANES * (first_block + block) + at]);
                        let visibility = Visibility::starting(self.ticks[row].stamp);
                        self.add_loose(tile, (row, lane), visibility, &mut out.rows);
                    }
                }
                return;
            }
        }
        absent.clear();
        for (block, (places, has)) in blocks() {
            absent
                .extend(lanes_in(places & !has).map(|at| u32::from(positions[LANES * block + at])));
        }
        let columns = all.iter().map(|cells| &cells[..len]);
        out.push(
            self.roster.series[tile.first_slot + lane],
            *clock,
            absent.iter().copied(),
            columns,
        );
    }

    fn add_loose(
        &self,
        tile: &Tile,
        (row, lane): (usize, usize),
        visibility: Visibility,
        out: &mut RowSet,
    ) {
        let slot = tile.first_slot + lane;
        out.series.push(self.roster.series[slot]);
        out.times.push(self.ticks[row].times.of(slot % self.roster.lines));
        out.give_visibility(visibility);
        for (cells, own) in out.values.iter_mut().zip(tile.cells.chunks(self.ticks.len())) {
            cells.bits.push(own[row].0[lane]);
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn has_odd(ty: ColumnType, cells: &[u64]) -> bool {
    match ty {
        ColumnType::Float64 => {
            cells.iter().fold(false, |any, &it| any | is_odd(ColumnType::Float64, it))
        }
        ColumnType::Float32 => {
            cells.iter().fold(false, |any, &it| any | is_odd(ColumnType::Float32, it))
        }
        _ => false,
    }
}

/// The memory in which one run after another is made.
struct Scratch {
    /// Its clock's positions that it lacks.
    absent: Vec<u32>,
    /// For each value.
    cells: Vec<Vec<u64>>,
}

impl Scratch {
    fn new(rows: usize, values: usize) -> Self {
        Self { absent: Vec::new(), cells: vec![vec![0; rows + LANES]; values] }
    }
}
