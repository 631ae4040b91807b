//! The memtable as a flush takes it: each series' cells in successive frames of a roster are a run.

use trefoil_kernels::bitset::{BitSet, ones};
use trefoil_kernels::scale::to_integers;
use trefoil_model::{ColumnType, Result};

use super::{Chunk, Frame, Times};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility};
use crate::segment::{Clock, Runs};
use crate::value_column::is_odd;

/// The frames of a reel are the bits of a mask.
const MAX_FRAMES: usize = u64::BITS as usize;
/// Runs that are shorter on average cost more than their rows would, one by one.
const MIN_FRAMES: usize = 3;
/// A frame may continue any of the last so many reels. Corrections have the same times as the rows that they replace.
const OPEN_REELS: usize = 4;

type Held<'a> = &'a WithReplacements<Chunk>;

/// Adds the rows that have the predicate's times and series, as they were known at its stamp. It gives up, and says so,
/// once `out` takes more than so many bytes. Runs end with the periods of the `grain`, where whole frames allow that.
pub fn read_runs(
    chunks: &[Held],
    (predicate, grain): (&Predicate, i64),
    out: &mut Runs,
    most_bytes: usize,
) -> Result<bool> {
    let (mut frames, mut loose) = (Vec::new(), Vec::new());
    for &chunk in chunks.iter().filter(|chunk| chunk.may_match(predicate)) {
        let values = &chunk.data.values;
        let are_numbers = values.len() == out.rows.values.len()
            && values.iter().all(|cells| cells.ty != ColumnType::Text && !cells.has_nulls());
        match chunk.data.frame().filter(|_| are_numbers) {
            Some(frame) => frames.push((chunk, frame)),
            None => loose.push(chunk),
        }
    }
    frames.sort_by_key(|(chunk, frame)| (frame.roster.id, chunk.time.first));
    for alike in frames.chunk_by(|(_, a), (_, b)| a.roster.id == b.roster.id) {
        let period = |(chunk, _): &(Held, &Frame)| chunk.time.first.div_euclid(grain);
        let reels = Vec::from_iter(alike.chunk_by(|a, b| period(a) == period(b)).flat_map(reels));
        if alike.len() < MIN_FRAMES * reels.len() {
            loose.extend(alike.iter().map(|&(chunk, _)| chunk));
            continue;
        }
        let wanted = alike[0].1.roster.select(predicate.series.as_ref());
        for reel in reels {
            if !reel.read(predicate, wanted.as_ref(), out, most_bytes)? {
                return Ok(false);
            }
        }
    }
    loose.sort_by_key(|chunk| chunk.time.first);
    for chunk in loose {
        chunk.read_stored(predicate, &mut out.rows)?;
        if out.bytes() > most_bytes {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Frames of one roster in which each line's times rise.
struct Reel<'a> {
    frames: Vec<(Held<'a>, &'a Frame)>,
    /// Of each line.
    last_times: Vec<Option<i64>>,
}

/// The time that a line has on its clock. One that lacks rows keeps in step with the others, if those are.
#[inline]
fn tick(frame: &Frame, line: usize) -> Option<i64> {
    match &frame.times {
        Times::Same(time) => Some(*time),
        Times::OfLines(times) => (frame.rows_of_lines[line] > 0).then(|| times[line]),
    }
}

/// For frames of one roster, in order of time.
fn reels<'a>(frames: &[(Held<'a>, &'a Frame)]) -> Vec<Reel<'a>> {
    let mut reels: Vec<Reel> = Vec::new();
    for &(chunk, frame) in frames {
        let continues = |&at: &usize| {
            let mut lines = reels[at].last_times.iter().enumerate();
            reels[at].frames.len() < MAX_FRAMES
                && lines.all(|(line, &last)| tick(frame, line).is_none_or(|it| last < Some(it)))
        };
        let found = (reels.len().saturating_sub(OPEN_REELS)..reels.len()).find(continues);
        let reel = match found {
            Some(at) => &mut reels[at],
            None => reels
                .push_mut(Reel { frames: Vec::new(), last_times: vec![None; frame.roster.lines] }),
        };
        reel.frames.push((chunk, frame));
        for (line, last) in reel.last_times.iter_mut().enumerate() {
            *last = tick(frame, line).or(*last);
        }
    }
    reels
}

impl Reel<'_> {
    fn read(
        &self,
        predicate: &Predicate,
        wanted: Option<&BitSet>,
        out: &mut Runs,
        most_bytes: usize,
    ) -> Result<bool> {
        let (roster, frames) = (&*self.frames[0].1.roster, self.frames.len());
        let live = self.frames.iter().map(|&it| take_ended(it, predicate, &mut out.rows));
        let live: Vec<Option<BitSet>> = live.collect::<Result<_>>()?;
        let live =
            live.iter().zip(&self.frames).map(|(own, it)| own.as_ref().unwrap_or(&it.1.present));
        let live = Vec::from_iter(live);
        let types = Vec::from_iter(out.rows.values.iter().map(|cells| cells.ty));
        let column = |at: usize| self.frames.iter().map(move |it| &it.0.data.values[at].bits[..]);
        let columns: Vec<&[u64]> = (0..types.len()).flat_map(column).collect();

        let mut clocks = Clocks::new(self, predicate);
        let (mut scales, mut integers) = (vec![0; types.len()], vec![Vec::new(); types.len()]);
        let mut cells = [0; MAX_FRAMES + 1];
        // The slots of each frame whose series has a number that no scale stands for.
        let mut odd = vec![Vec::new(); frames];
        for first in (0..roster.series.len() as u32).step_by(64) {
            let any = live.iter().fold(0, |any, live| any | live.window(first));
            let some = any & wanted.map_or(u64::MAX, |wanted| wanted.window(first));
            let mut lacking = [0u64; 64];
            for (frame, live) in live.iter().enumerate().filter(|_| some != 0) {
                ones(some & !live.window(first)).for_each(|at| lacking[at as usize] |= 1 << frame);
            }
            for at in ones(some) {
                let slot = first + at;
                let (clock, ticks) = clocks.of(slot as usize % roster.lines, out);
                let has = ticks & !lacking[at as usize];
                let mut scale = |value: usize| {
                    let cells = gather(&columns[value * frames..][..frames], slot, has, &mut cells);
                    let is_plain =
                        !cells.iter().fold(false, |any, &it| any | is_odd(types[value], it));
                    if is_plain {
                        scales[value] =
                            to_integers(types[value], cells, &mut integers[value]) as u8;
                    }
                    is_plain
                };
                if has != 0 && (0..types.len()).all(&mut scale) {
                    let place = |frame: u32| (ticks & !(u64::MAX << frame)).count_ones();
                    let columns = scales.iter().copied().zip(integers.iter().map(Vec::as_slice));
                    out.push(
                        roster.series[slot as usize],
                        clock,
                        ones(ticks & !has).map(place),
                        columns,
                    );
                } else {
                    ones(has).for_each(|frame| odd[frame as usize].push(slot));
                }
            }
            if out.bytes() > most_bytes {
                return Ok(false);
            }
        }
        for (&(chunk, frame), slots) in self.frames.iter().zip(odd).filter(|it| !it.1.is_empty()) {
            frame.copy(&slots, &chunk.data.values, &mut out.rows);
            out.rows.give_visibility(Visibility::starting(frame.stamp));
        }
        Ok(out.bytes() <= most_bytes)
    }
}

/// The clock of each line of a reel, made when it is first needed.
struct Clocks<'a> {
    reel: &'a Reel<'a>,
    predicate: &'a Predicate,
    /// With a bit for each frame that it has the time of. There is only one if all the lines keep in step.
    made: Vec<Option<(Clock, u64)>>,
}

impl<'a> Clocks<'a> {
    fn new(reel: &'a Reel<'a>, predicate: &'a Predicate) -> Self {
        let are_even = reel.frames.iter().all(|(_, frame)| matches!(frame.times, Times::Same(_)));
        Self { reel, predicate, made: vec![None; if are_even { 1 } else { reel.last_times.len() }] }
    }

    #[inline]
    fn of(&mut self, line: usize, out: &mut Runs) -> (Clock, u64) {
        let line = line.min(self.made.len() - 1);
        *self.made[line].get_or_insert_with(|| {
            let (mut times, mut stamps, mut ticks) = ([0; MAX_FRAMES], [0; MAX_FRAMES], 0u64);
            let mut len = 0;
            for (at, (_, frame)) in self.reel.frames.iter().enumerate() {
                if let Some(time) = tick(frame, line).filter(|&it| self.predicate.time.contains(it))
                {
                    (times[len], stamps[len]) = (time, frame.stamp.0);
                    (ticks, len) = (ticks | 1 << at, len + 1);
                }
            }
            (out.add_clock(&times[..len], &stamps[..len]), ticks)
        })
    }
}

/// Appends those of a frame's rows that the predicate would pass if they had not been replaced or deleted. If there are
/// any, it returns the slots of all the others.
fn take_ended(
    (chunk, frame): (Held, &Frame),
    predicate: &Predicate,
    out: &mut RowSet,
) -> Result<Option<BitSet>> {
    let ended = frame.ended(&chunk.replacements, predicate)?;
    if ended.is_empty() {
        return Ok(None);
    }
    let mut live = frame.present.clone();
    frame.copy(&Vec::from_iter(ended.iter().map(|it| it.0)), &chunk.data.values, out);
    for (slot, until) in ended {
        live.remove(slot);
        let visibility = out.add_visibility(Visibility { from: frame.stamp, until });
        out.visibility.push(visibility);
    }
    Ok(Some(live))
}

/// The cells in a slot of those of some frames that have a bit in `has`.
#[inline]
fn gather<'a>(
    frames: &[&[u64]],
    slot: u32,
    mut has: u64,
    out: &'a mut [u64; MAX_FRAMES + 1],
) -> &'a [u64] {
    let mut len = 0;
    for cells in frames {
        out[len] = cells[slot as usize];
        (len, has) = (len + (has & 1) as usize, has >> 1);
    }
    &out[..len]
}
