//! Reading [frames](super::Frame) as [strips](crate::strip): 16 slots are the lanes, and each frame is a row.

use trefoil_kernels::lanes::{LANES, Row, number};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{ColumnType, Result};

use super::packed::PageReader;
use super::{Chunk, Frame};
use crate::predicate::Predicate;
use crate::replacements::WithReplacements;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Times, Visit};
use crate::value_column::ValueColumn;

/// The most frames in a strip.
const MAX_FRAMES: usize = 64;
/// The most packed chunks in a strip, which then stays in the processor's nearest cache.
const MAX_PACKED: usize = 12;
/// About so many readings are read at a time.
pub const READINGS: usize = 16 << 10;

pub type Memtable = [WithReplacements<Chunk>];

/// Takes the frames out of some positions in a memtable. Returns those that a predicate may want, in
/// lists that can be read together: of one roster, and each later than the one before. Packed chunks are in
/// lists of their own, and may overlap.
pub fn take_frames(all: &Memtable, chunks: &mut Vec<usize>, wanted: &Predicate) -> Vec<Vec<usize>> {
    let (mut frames, mut packed) = (Vec::with_capacity(chunks.len()), Vec::new());
    chunks.retain(|&at| {
        if let Some(own) = all[at].data.packed() {
            packed.push((own.roster.id, all[at].time.last, at));
            return false;
        }
        let Some(frame) = all[at].data.frame() else { return true };
        frames.extend((frame.tick.stamp <= wanted.stamp).then_some((
            frame.roster.id,
            all[at].time,
            at,
        )));
        false
    });
    frames.sort_unstable_by_key(|&(roster, time, _)| (roster, time.first));
    let lists = frames.chunk_by(|a, b| a.0 == b.0 && a.1.last < b.1.first);
    let lists = lists.flat_map(|list| list.chunks(MAX_FRAMES));
    let has_wanted = |list: &&[(_, _, usize)]| {
        let roster = &frame_at(all, list[0].2).roster;
        wanted.series.as_ref().is_none_or(|series| {
            series.admits(&roster.shared_codes) && series.any_in(roster.ends())
        })
    };
    packed.sort_unstable();
    let rosters = packed.chunk_by(|a, b| a.0 == b.0).filter(|it| all[it[0].2].may_match(wanted));
    let packed = rosters.flat_map(|it| it.chunks(it.len().div_ceil(it.len().div_ceil(MAX_PACKED))));
    let packed = packed.map(|list| list.iter().map(|it| it.2).collect());
    packed
        .chain(lists.filter(has_wanted).map(|list| list.iter().map(|it| it.2).collect()))
        .collect()
}

fn frame_at(all: &Memtable, at: usize) -> &Frame {
    all[at].data.frame().expect("it was found to be a frame")
}

/// Reads one list of frames after another, in the same memory.
#[derive(Default)]
pub struct FrameReader {
    frames: Vec<usize>,
    /// Those of the wanted series, ascending, and how many of them have been read.
    slots: Vec<u32>,
    done: usize,
    /// The slot and the row of each reading that has been replaced or deleted, in order.
    hidden: Vec<(u32, usize)>,
    telling: Tags,
    pages: PageReader,
    strip: Strip,
}

impl FrameReader {
    /// Begins with a list from [`take_frames`], and the values that `like` has. Series that agree in the `telling` tags
    /// may be stacked.
    pub fn open(
        &mut self,
        all: &Memtable,
        frames: Vec<usize>,
        (wanted, telling): (&Predicate, Tags),
        like: &[ValueColumn],
    ) {
        self.strip.set_values(like);
        (self.frames, self.done, self.telling) = (frames, 0, telling);
        self.strip.clear_spans();
        if all[self.frames[0]].data.packed().is_some() {
            return self.pages.open((all, &self.frames), wanted, &mut self.strip);
        }
        self.strip.spans.extend(self.frames.iter().map(|&at| all[at].time));
        self.slots.clear();
        frame_at(all, self.frames[0]).roster.list(wanted.series.as_ref(), &mut self.slots);
        self.hidden.clear();
        for (row, &at) in self.frames.iter().enumerate() {
            let hidden = all[at].hidden_slots(frame_at(all, at), wanted);
            self.hidden.extend(hidden.into_iter().map(|slot| (slot, row)));
        }
        self.hidden.sort_unstable();
    }

    /// Gives `visit` some more strips, and says whether any are left after those.
    pub fn read(&mut self, all: &Memtable, visit: Visit) -> Result<bool> {
        let Self { frames, slots, done, hidden, telling, pages, strip } = self;
        if all[frames[0]].data.packed().is_some() {
            return pages.read(all, (strip, *telling), visit);
        }
        let rows = Vec::from_iter(frames.iter().map(|&at| frame_at(all, at)));
        let of_value = |value| frames.iter().map(move |&at| all[at].data.column(value));
        let mut columns = Vec::with_capacity(strip.columns.len() * rows.len());
        strip.columns.iter().for_each(|it| columns.extend(of_value(it.value)));
        let mut next =
            &slots[*done..slots.len().min(*done + READINGS / LANES / rows.len() * LANES)];
        *done += next.len();
        // The stretches of a frame are too short for the processor to read ahead by itself.
        for near in next.chunk_by(|a, b| b - a < LANES as u32) {
            let near = near[0] as usize..=near[near.len() - 1] as usize;
            columns.iter().flatten().for_each(|cells| prefetch(&cells.bits[near.clone()]));
        }
        let (roster, mut blocks) = (&*rows[0].roster, Vec::with_capacity(STACK_ROWS / rows.len()));
        while let Some(&first) = next.first() {
            let reach = roster.alike_from(first, *telling, STACK_ROWS / rows.len() * LANES);
            let alike =
                next[..reach.min(next.len())].partition_point(|&slot| slot - first < reach as u32);
            let own = next.split_off(..alike.max(LANES).min(next.len())).expect("it has so many");
            blocks.clear();
            blocks.extend(own.chunks(LANES));
            strip.series.clear();
            strip.series.extend(blocks[0].iter().map(|&slot| roster.series[slot as usize]));
            fill(strip, &blocks, &rows, &columns);
            let from = &hidden[hidden.partition_point(|it| it.0 < first)..];
            for (slot, row) in from.iter().take_while(|it| it.0 <= own[own.len() - 1]) {
                if let Ok(at) = own.binary_search(slot) {
                    strip.present[row * blocks.len() + at / LANES] &= !(1 << (at % LANES));
                }
            }
            visit(strip, &Stack { frames: &rows, blocks: &blocks })?;
        }
        Ok(*done < slots.len())
    }
}

/// The frames and the blocks of slots that a strip has been filled from.
struct Stack<'a> {
    frames: &'a [&'a Frame],
    blocks: &'a [&'a [u32]],
}

impl Stack<'_> {
    #[inline]
    fn source_of(&self, row: usize) -> (&Frame, &[u32]) {
        let (row, width) = (row as u32, self.blocks.len() as u32);
        (self.frames[(row / width) as usize], self.blocks[(row % width) as usize])
    }
}

impl Times for Stack<'_> {
    fn of(&self, row: usize, lane: usize) -> i64 {
        let (frame, slots) = self.source_of(row);
        frame.time_of(slots.get(lane).copied().unwrap_or(0))
    }

    fn of_row(&self, row: usize, _: u16, out: &mut Row) {
        let (frame, slots) = self.source_of(row);
        if (slots[slots.len() - 1] - slots[0]) as usize + 1 == slots.len() {
            return frame.tick.times.of_slots(slots[0], frame.roster.lines as u32, out);
        }
        out.0.iter_mut().zip(slots).for_each(|(own, &slot)| *own = frame.time_of(slot) as u64);
    }
}

/// Gives a strip the readings that some frames have in some `blocks` of slots. `columns` has each value of each frame.
fn fill(strip: &mut Strip, blocks: &[&[u32]], frames: &[&Frame], columns: &[Option<&ValueColumn>]) {
    let (width, len) = (blocks.len(), blocks.len() * frames.len());
    strip.set_width(width);
    strip.shared_tags = 0;
    strip.present.resize(len, 0);
    strip.columns.iter_mut().for_each(|numbers| numbers.reset(len));
    for (block, &slots) in blocks.iter().enumerate() {
        let (first, reach) = (slots[0], (slots[slots.len() - 1] - slots[0]) as usize + 1);
        let is_whole = reach == slots.len();
        for (Frame { present, .. }, own) in
            frames.iter().zip(strip.present[block..].iter_mut().step_by(width))
        {
            let window = present.window(first);
            *own = match reach {
                _ if is_whole => window as u16 & u16::MAX >> (LANES - slots.len()),
                ..=64 => mask_of(slots, |slot| window >> (slot - first) & 1 == 1),
                _ => mask_of(slots, |slot| present.contains(slot)),
            };
        }
        for (numbers, columns) in strip.columns.iter_mut().zip(columns.chunks(frames.len())) {
            for (cells, row) in columns.iter().zip((block..).step_by(width)) {
                let Some(cells) = cells else {
                    numbers.set_nulls(row, u16::MAX, len);
                    continue;
                };
                let (own, bits) = (&mut numbers.rows[row].0, &cells.bits[..]);
                match bits[first as usize..].first_chunk().filter(|_| is_whole) {
                    Some(bits) => *own = *bits,
                    None => own.iter_mut().zip(slots).for_each(|(it, &at)| *it = bits[at as usize]),
                }
                if numbers.ty == ColumnType::Float32 {
                    *own = own.map(|cell| number(numbers.ty, cell));
                }
                if cells.has_nulls()
                    && let nulls @ 1.. = mask_of(slots, |slot| cells.is_null(slot as usize))
                {
                    numbers.set_nulls(row, nulls, len);
                }
            }
        }
    }
}

#[inline]
fn mask_of(slots: &[u32], has: impl Fn(u32) -> bool) -> u16 {
    slots.iter().rfold(0, |mask, &slot| mask << 1 | u16::from(has(slot)))
}
