//! Reading [frames](super::Frame) as [strips](crate::strip), whether they are packed or not. The slots of one of a
//! roster's strips are the lanes, and each frame is a row. Lanes that are not wanted are left out of the masks.

mod stack;

use std::ops::Range;

use stack::{Layer, Stack};
use trefoil_kernels::lanes::LANES;
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{Result, Stamp};

use super::packed::spans_in;
use super::{Chunk, MADE_FROM_ITS_ROWS, Roster};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Visit};
use crate::value_column::ValueColumn;

/// The most plain frames in a strip, and the most packed chunks. It then stays near the processor.
const MAX_FRAMES: usize = 64;
const MAX_PACKED: usize = 12;
/// About so many readings are read at a time.
const READINGS: usize = 16 << 10;

type Memtable = [WithReplacements<Chunk>];

/// Takes the frames and the packed chunks out of some positions in a memtable. Returns those that a predicate may want,
/// in lists that can be read together: of one roster and one kind, and about in order of time.
pub fn take_frames(all: &Memtable, chunks: &mut Vec<usize>, wanted: &Predicate) -> Vec<Vec<usize>> {
    // Each is in other memory, and is read from here on.
    chunks.iter().for_each(|&at| prefetch(std::slice::from_ref(&*all[at].data)));
    let mut taken = Vec::with_capacity(chunks.len());
    chunks.retain(|&at| {
        let Some((roster, ticks)) = all[at].data.ticks() else { return true };
        let is_plain = all[at].data.frame().is_some();
        if !is_plain || ticks[0].stamp <= wanted.stamp {
            taken.push((2 * roster.id + u64::from(is_plain), all[at].time.last, at));
        }
        false
    });
    taken.sort_unstable();
    let families = taken.chunk_by(|a, b| a.0 == b.0).filter(|it| all[it[0].2].may_match(wanted));
    let lists = families.flat_map(|family| {
        let most = if all[family[0].2].data.frame().is_some() { MAX_FRAMES } else { MAX_PACKED };
        family.chunks(family.len().div_ceil(family.len().div_ceil(most)))
    });
    lists.map(|list| list.iter().map(|it| it.2).collect()).collect()
}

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
    /// Begins with a list from [`take_frames`], and the values that `like` has. Series that agree in the `telling` tags
    /// may be stacked. If the stamp of an `only` write is given, the frames of all others are left out.
    pub fn open(
        &mut self,
        all: &Memtable,
        (chunks, only): (Vec<usize>, Option<Stamp>),
        (wanted, telling): (&Predicate, Tags),
        like: &[ValueColumn],
    ) {
        self.strip.set_values(like);
        self.frames.find((all, &chunks), (wanted, only), &mut self.strip);
        self.strips.clear();
        (self.done, self.prefetched, self.telling) = (0, 0, telling);
        if self.frames.unwritten.len() < self.frames.sources.len() {
            roster_of(&all[chunks[0]].data).list_strips(wanted.series.as_ref(), &mut self.strips);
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
        let strips = &self.strips[std::mem::replace(&mut self.prefetched, end)..end];
        for near in strips.chunk_by(|a, b| a.0 + 1 == b.0) {
            let near = near[0].0..near[0].0 + near.len();
            stack::prefetch(chunks, near, &self.strip.columns);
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
            let ended = held.ended(wanted).expect(MADE_FROM_ITS_ROWS).into_iter();
            self.hidden.extend(ended.map(|it| (it.slot as usize, frame_of(it.row as usize))));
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
