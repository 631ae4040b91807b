//! Reading [frames](super::Frame) as [strips](crate::strip), whether they are packed or not. The slots of one of a
//! roster's strips are the lanes, and each frame is a row. Lanes that are not wanted are left out of the masks.

mod lists;
mod stack;

use std::ops::Range;

pub use lists::{FrameList, chunks_in, take_frames};
use stack::{Layer, Stack};
use trefoil_kernels::lanes::LANES;
use trefoil_model::{Result, Stamp};

use super::packed::spans_in;
use super::{Chunk, MADE_FROM_ITS_ROWS, Roster};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Visit};
use crate::value_column::ValueColumn;

/// About so many readings are read at a time.
const READINGS: usize = 16 << 10;

type Memtable = [WithReplacements<Chunk>];

/// Reads one list of frames after another, in the same memory.
#[derive(Default)]
pub struct FrameReader {
    frames: Frames,
    /// The roster's strips with the lanes that are still to be read, and how many have none left.
    strips: Vec<(usize, u16)>,
    done: usize,
    /// So many of those are on their way into the processor's cache.
    prefetched: usize,
    telling: Tags,
    layers: Vec<Layer>,
    strip: Strip,
}

/// The frames that are read.
#[derive(Default)]
struct Frames {
    pieces: Vec<Piece>,
    /// For each, its piece and its position in that one's chunk.
    sources: Vec<[u8; 2]>,
    /// Those that the predicate's stamp does not have, or that are not of the only write that is wanted.
    unwritten: Vec<usize>,
    /// The slot and the frame of each reading that has been replaced or deleted, in order.
    hidden: Vec<(usize, usize)>,
}

/// The frames that are read of one chunk.
struct Piece {
    /// Its position in the memtable.
    chunk: usize,
    rows: Range<usize>,
    /// How many frames are read before them.
    start: usize,
}

impl FrameReader {
    /// Begins with a list, which has been [prefetched](FrameList::prefetch), and the values that `like` has. Series that
    /// agree in the `telling` tags may be stacked.
    pub fn open(
        &mut self,
        all: &Memtable,
        list: &FrameList,
        (wanted, telling): (&Predicate, Tags),
        like: &[ValueColumn],
    ) {
        self.strip.set_values(like);
        self.frames.find((all, &list.chunks), (wanted, list.only), &mut self.strip);
        self.strips.clear();
        (self.done, self.prefetched, self.telling) = (0, list.early_strips(all), telling);
        if self.frames.unwritten.len() < self.frames.sources.len() {
            self.strips.extend_from_slice(&list.strips);
        }
    }

    /// Gives `visit` some more strips, and says whether any are left after those.
    pub fn read(&mut self, all: &Memtable, visit: Visit) -> Result<bool> {
        let chunks = Vec::from_iter(self.frames.pieces.iter().map(|it| &*all[it.chunk].data));
        let Some(roster) = chunks.first().map(|it| roster_of(it)) else { return Ok(false) };
        let (len, mut excerpts) = (self.frames.sources.len(), Vec::new());
        let end = self.strips.len().min(self.done + READINGS / LANES / len);
        while self.done < end {
            let most = (STACK_ROWS / len).max(1);
            self.prefetch(&chunks, self.strips.len().min(self.done + 2 * most));
            let are_alike = self.take_layers(roster, most);
            self.strip.shared_tags = if are_alike { self.telling } else { 0 };
            let stack =
                Stack { roster, chunks: &chunks, frames: &self.frames, layers: &self.layers };
            stack.fill(&mut self.strip, &mut excerpts);
            visit(&mut self.strip, &stack)?;
        }
        Ok(self.done < self.strips.len())
    }

    /// Asks for the values of the strips before a position. They lie in too many places for the processor to follow.
    fn prefetch(&mut self, chunks: &[&Chunk], end: usize) {
        if end > self.prefetched {
            let strips = &self.strips[std::mem::replace(&mut self.prefetched, end)..end];
            let values = self.strip.columns.iter().map(|it| it.value);
            stack::prefetch(chunks.iter().copied(), strips, values);
        }
    }

    /// Takes the next strip, or as much of the next few as has only series that are like its first. Says whether
    /// all that it has taken are.
    fn take_layers(&mut self, roster: &Roster, most: usize) -> bool {
        let (strip, lanes) = self.strips[self.done];
        let slots = roster.slots_of(strip);
        let first = slots.start + lanes.trailing_zeros() as usize;
        let alike = first + roster.alike_from(first as u32, self.telling, most * LANES);
        let end = slots.end.max(alike);
        self.layers.clear();
        while self.layers.len() < most
            && let Some((strip, lanes)) = self.strips.get_mut(self.done)
            && let first_slot = roster.slots_of(*strip).start
            && let own @ 1.. =
                *lanes & ((1u32 << end.saturating_sub(first_slot).min(LANES)) - 1) as u16
        {
            self.layers.push(Layer { strip: *strip, first_slot, lanes: own });
            *lanes &= !own;
            if *lanes != 0 {
                break;
            }
            self.done += 1;
        }
        alike >= slots.start + LANES - lanes.leading_zeros() as usize
    }
}

fn roster_of(chunk: &Chunk) -> &Roster {
    chunk.ticks().expect("it was found to have frames").0
}

impl Frames {
    /// Becomes those that some chunks have in the predicate's time, and gives the strip their spans.
    fn find(
        &mut self,
        (all, chunks): (&Memtable, &[usize]),
        (wanted, only): (&Predicate, Option<Stamp>),
        strip: &mut Strip,
    ) {
        self.pieces.clear();
        self.sources.clear();
        self.unwritten.clear();
        self.hidden.clear();
        strip.clear_spans();
        let mut latest = i64::MIN;
        for &chunk in chunks {
            let (held @ WithReplacements { time, .. }, start) = (&all[chunk], self.sources.len());
            let (_, ticks) = held.data.ticks().expect("it was found to have frames");
            let (spans, last_stamp) = match held.data.packed() {
                Some(packed) => (&packed.spans[..], packed.last_stamp),
                None => (std::slice::from_ref(time), ticks[0].stamp),
            };
            let is_whole = time.intersect(wanted.time) == *time;
            let rows = if is_whole {
                0..spans.len()
            } else {
                spans_in(spans.iter().copied(), wanted.time)
            };
            if rows.is_empty() {
                continue;
            }
            let frame_of = |row: usize| start + row - rows.start;
            if last_stamp > wanted.stamp || only.is_some() {
                let is_unwanted = |&row: &usize| {
                    ticks[row].stamp > wanted.stamp || only.is_some_and(|it| it != ticks[row].stamp)
                };
                self.unwritten.extend(rows.clone().filter(is_unwanted).map(frame_of));
            }
            if !held.replacements.hide_nothing() {
                let ended = held.ended(wanted).expect(MADE_FROM_ITS_ROWS).into_iter();
                self.hidden.extend(ended.map(|it| (it.slot as usize, frame_of(it.row as usize))));
            }
            // A late frame is packed with those that came after it, and the clocks of a frame's lines may be far apart.
            strip.breaks.extend((start > 0 && time.first <= latest).then_some(start));
            latest = latest.max(time.last);
            strip.spans.extend_from_slice(&spans[rows.clone()]);
            self.sources.extend(rows.clone().map(|row| [self.pieces.len() as u8, row as u8]));
            self.pieces.push(Piece { chunk, rows, start });
        }
        self.hidden.sort_unstable();
    }
}
