//! The memtable as a flush takes it: each series' cells in successive frames of a roster are a run.

use std::cmp::Reverse;

use foldhash::HashMap;
use trefoil_kernels::bitset::{BitSet, ones};
use trefoil_kernels::scale::{has_odd, to_integers};
use trefoil_model::{ColumnType, Result};

use super::{Chunk, Frame, Roster, Times};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::rowset::{RowSet, Visibility};
use crate::segment::{Clock, Runs};

/// The frames of a reel are the bits of a mask.
type Mask = [u64; MAX_FRAMES / 64];
const MAX_FRAMES: usize = 320;
/// So many slots are fetched from all the frames together, since those misses of the cache overlap.
const TILE: usize = 16;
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
    let heirs = heirs(frames.iter().map(|(_, frame)| &*frame.roster).collect());
    let heir = |frame: &Frame| heirs[&frame.roster.id];
    frames.sort_by_cached_key(|(chunk, frame)| (heir(frame).id, chunk.time.first));
    for alike in frames.chunk_by(|(_, a), (_, b)| heir(a).id == heir(b).id) {
        let period = |(chunk, _): &(Held, &Frame)| chunk.time.first.div_euclid(grain);
        let reels = Vec::from_iter(alike.chunk_by(|a, b| period(a) == period(b)).flat_map(reels));
        if alike.len() < MIN_FRAMES * reels.len() {
            loose.extend(alike.iter().map(|&(chunk, _)| chunk));
            continue;
        }
        let roster = heir(alike[0].1);
        let wanted = roster.select(predicate.series.as_ref());
        for reel in reels {
            if !reel.read(predicate, (roster, wanted.as_ref()), out, most_bytes)? {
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

/// For each of some rosters, by its id, a later one that has only filled its vacant slots, or else itself.
fn heirs(mut rosters: Vec<&Roster>) -> HashMap<u64, &Roster> {
    rosters.sort_unstable_by_key(|roster| Reverse(roster.id));
    rosters.dedup_by_key(|roster| roster.id);
    let mut latest = HashMap::default();
    let all = rosters.into_iter().map(|roster| {
        let heir: &mut &Roster = latest.entry(roster.ends()[0]).or_insert(roster);
        *heir = if heir.id != roster.id && heir.extends(roster) { *heir } else { roster };
        (roster.id, *heir)
    });
    all.collect()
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
        (roster, wanted): (&Roster, Option<&BitSet>),
        out: &mut Runs,
        most_bytes: usize,
    ) -> Result<bool> {
        let (frames, words) = (self.frames.len(), self.frames.len().div_ceil(64));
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
        let (mut cells, mut tile, mut absent) =
            ([0; MAX_FRAMES], vec![[0; TILE]; columns.len()], Vec::new());
        // The slots of each frame whose series has a number that no scale stands for.
        let mut odd = vec![Vec::new(); frames];
        for first in (0..roster.series.len()).step_by(64) {
            let window = |slots: &BitSet| slots.window(first as u32);
            let some = wanted.map_or(u64::MAX, window);
            let some = if some == 0 {
                0
            } else {
                some & live.iter().fold(0, |any, live| any | window(live))
            };
            if some == 0 {
                continue;
            }
            let (mut lacking, mut fetched) = ([Mask::default(); 64], usize::MAX);
            for (frame, live) in live.iter().enumerate() {
                ones(some & !window(live))
                    .for_each(|at| lacking[at as usize][frame / 64] |= 1 << (frame % 64));
            }
            for slot in ones(some).map(|at| first + at as usize) {
                if std::mem::replace(&mut fetched, slot / TILE) != fetched {
                    fetch(&columns, fetched * TILE, &mut tile);
                }
                let ((clock, ticks), mut has) =
                    (clocks.of(slot % roster.lines, out), Mask::default());
                let mut before = 0;
                absent.clear();
                for ((has, ticks), lacking) in
                    has[..words].iter_mut().zip(ticks).zip(&lacking[slot - first])
                {
                    let place = |frame: u32| before + (ticks & !(u64::MAX << frame)).count_ones();
                    absent.extend(ones(ticks & lacking).map(place));
                    (*has, before) = (ticks & !lacking, before + ticks.count_ones());
                }
                let scale = |value: usize| {
                    let cells = gather(&tile[value * frames..][..frames], slot, &has, &mut cells);
                    let is_plain = !has_odd(types[value], cells);
                    if is_plain {
                        scales[value] =
                            to_integers(types[value], cells, &mut integers[value]) as u8;
                    }
                    is_plain
                };
                if absent.len() < before as usize && (0..types.len()).all(scale) {
                    let columns = scales.iter().copied().zip(integers.iter().map(Vec::as_slice));
                    out.push(roster.series[slot], *clock, absent.iter().copied(), columns);
                } else {
                    let own = (0..frames).filter(|frame| has[frame / 64] >> (frame % 64) & 1 == 1);
                    own.for_each(|frame| odd[frame].push(slot as u32));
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
    made: Vec<Option<(Clock, Mask)>>,
}

impl<'a> Clocks<'a> {
    fn new(reel: &'a Reel<'a>, predicate: &'a Predicate) -> Self {
        let are_even = reel.frames.iter().all(|(_, frame)| matches!(frame.times, Times::Same(_)));
        Self { reel, predicate, made: vec![None; if are_even { 1 } else { reel.last_times.len() }] }
    }

    #[inline]
    fn of(&mut self, line: usize, out: &mut Runs) -> &(Clock, Mask) {
        let line = line.min(self.made.len() - 1);
        self.made[line].get_or_insert_with(|| {
            let (mut times, mut stamps, mut ticks) =
                ([0; MAX_FRAMES], [0; MAX_FRAMES], Mask::default());
            let mut len = 0;
            for (at, (_, frame)) in self.reel.frames.iter().enumerate() {
                if let Some(time) = tick(frame, line).filter(|&it| self.predicate.time.contains(it))
                {
                    (times[len], stamps[len]) = (time, frame.stamp.0);
                    ticks[at / 64] |= 1 << (at % 64);
                    len += 1;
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

/// Copies the cells of each column from a slot on.
fn fetch(columns: &[&[u64]], first: usize, tile: &mut [[u64; TILE]]) {
    for (own, cells) in tile.iter_mut().zip(columns) {
        match cells[first..].first_chunk() {
            Some(all) => *own = *all,
            None => own[..cells.len() - first].copy_from_slice(&cells[first..]),
        }
    }
}

/// The cells in a slot of those of a tile's frames that have a bit in `has`.
#[inline]
fn gather<'a>(
    tile: &[[u64; TILE]],
    slot: usize,
    has: &Mask,
    out: &'a mut [u64; MAX_FRAMES],
) -> &'a [u64] {
    let mut len = 0;
    for (frames, &(mut has)) in tile.chunks(64).zip(has) {
        for cells in frames {
            out[len] = cells[slot % TILE];
            (len, has) = (len + (has & 1) as usize, has >> 1);
        }
    }
    &out[..len]
}
